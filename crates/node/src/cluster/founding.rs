//! How a node finds its cluster.
//!
//! A node with no memory of a cluster asks every seed, and whoever has [invited](super::invitations)
//! it. If any knows one, the node joins it. Otherwise it waits for one to be [founded](super::init).
//!
//! A node whose folder has the only copy of a log cannot tell whether that folder is from
//! before the cluster grew. It starts no copy until every seed and member has said what it knows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::{NodeId, Store};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::ClusterNode;
use super::{init, restore};
use crate::base::version;
use crate::codec::encode;
use crate::rpc::{Call, Result, unavailable};
use crate::topology::{Member, Standing, View};
use crate::{Founding, NodeConfig};

/// The note that holds the view. Its name carries the format's version.
pub(super) const VIEW_NOTE: &str = "view-2";

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long the answer is waited for at an address that a node claims.
const GREETING_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Hello;

#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub id: NodeId,
    pub(super) member: Member,
    pub(super) seeds: Vec<Address>,
    pub(super) founding: Founding,
    /// From a node without a cluster: its folders of damaged data.
    pub(super) set_aside: Vec<String>,
    pub view: Option<Arc<View>>,
}

impl Call for Hello {
    const IS_FOR_STRANGERS: bool = true;
    type Reply = Greeting;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<Greeting> {
        // Such a node must pass neither for an empty seed nor for one that has a cluster to join.
        if restore::is_pending(node.host.store()) {
            return Err(unavailable("it is looking for its cluster"));
        }
        let set_aside = match node.view() {
            Ok(_) => Vec::new(),
            Err(_) => node.host.store().set_aside().await.map_err(unavailable)?,
        };
        Ok(Greeting {
            id: node.id,
            member: node.config.member(),
            seeds: node.config.seeds.clone(),
            founding: node.config.founding.clone(),
            set_aside,
            view: node.view().ok(),
        })
    }
}

impl NodeConfig {
    pub(crate) fn member(&self) -> Member {
        Member {
            address: self.address.clone(),
            url: self.url.clone(),
            machine: self.machine.clone(),
            zone: self.zone.clone(),
            cores: self.cores,
            standing: Standing::Active,
        }
    }
}

/// The view on this disk, if it has one and the configuration fits it.
pub fn recall(store: &Store, config: &NodeConfig) -> anyhow::Result<Option<View>> {
    let Some(note) = store.note(VIEW_NOTE) else { return Ok(None) };
    let view: View = postcard::from_bytes(&note).context("the stored topology is unreadable")?;
    check_same_rules(config, &view)?;
    if let Some(known) = view.topology.nodes.get(&store.node_id())
        && restore::is_pending(store)
    {
        let (was, is) = (&known.address, &config.address);
        ensure!(
            was == is,
            "this backup belongs to the node at {was}, and cannot be restored at {is}"
        );
    }
    let other = view
        .topology
        .by_address()
        .into_iter()
        .find(|(at, id)| *id != store.node_id() && !config.expects(at));
    if let Some((other, _)) = other.filter(|_| config.stands_alone()) {
        bail!(
            "this node is its own only seed, but its cluster also has {other}. On an empty folder \
             it would found a second cluster: name three of the members in `seeds`"
        );
    }
    Ok(Some(view))
}

pub async fn remember(node: &ClusterNode, view: &View) -> std::io::Result<()> {
    node.host.store().set_note(VIEW_NOTE, encode(view)).await
}

fn check_same_rules(config: &NodeConfig, view: &View) -> anyhow::Result<()> {
    let (ours, theirs) = (&config.founding, &view.founding);
    let mut settings = ours.settings.with_defaults_of(&theirs.settings);
    // A lingering that was given must be one that the cluster has had. But `convoy up` writes today's
    // defaults into the files of a cluster with the first rule.
    let mut changes = view.topology.charter.iter().flat_map(|charter| &charter.changes);
    if config.names_lingering
        && theirs.settings != theirs.settings.with_first_rule()
        && !changes.any(|change| change.settings.linger_slices == ours.settings.linger_slices)
    {
        settings.linger_slices = ours.settings.linger_slices;
    }
    let ours = &Founding { settings, ..ours.clone() };
    let describe = |founding: &Founding| -> Vec<String> {
        let text = format!("{:?}", founding.settings);
        let fields = text.trim_start_matches("Settings { ").trim_end_matches(" }").split(", ");
        fields.map(String::from).chain([format!("clock_speed: {}", founding.clock_speed)]).collect()
    };
    match describe(ours).iter().zip(describe(theirs)).find(|(ours, theirs)| *ours != theirs) {
        Some((ours, theirs)) => bail!(
            "this node's settings differ from its cluster's: it has `{ours}`, the cluster `{theirs}`"
        ),
        None => Ok(()),
    }
}

/// Returns once the node has a view, and a folder that it may use.
pub async fn enter(node: Arc<ClusterNode>) {
    let is_recalled = node.view().is_ok();
    while node.view().is_err() {
        match seek(&node).await {
            Ok(None) => {}
            Ok(Some(obstacle)) => {
                *node.meters.isolation.lock() = Some(obstacle);
                sleep(Duration::from_millis(node.config.founding.nodes.max(100) as u64)).await;
            }
            Err(error) => {
                node.fail(error);
                std::future::pending().await
            }
        }
    }
    if let Err(error) = restore::check(&node).await {
        node.fail(error);
        std::future::pending().await
    }
    super::whereabouts::begin(&node).await;
    if is_recalled {
        rule_out_growth(&node).await;
    }
    let view = node.view().expect("it has a view");
    super::hosting::name_holders(&node, &view.topology);
    node.host.set_cluster(view.cluster);
}

/// Asks each address for its greeting.
pub(super) async fn greet<'a>(
    node: &ClusterNode,
    addresses: impl IntoIterator<Item = &'a Address>,
) -> Vec<(&'a Address, Option<Greeting>)> {
    let ask = |at: &'a Address| node.call(at, &Hello, Bytes::new()).map(move |it| (at, it.ok()));
    join_all(Vec::from_iter(addresses.into_iter().map(ask))).await
}

/// Whether the node with this ID answers at an address, and calls it its own.
pub(super) async fn answers_as(node: &ClusterNode, address: &str, id: NodeId) -> bool {
    greet_at(node, address).await.is_some_and(|it| it.id == id)
}

/// The greeting of the node that calls an address its own, if one promptly answers there.
pub(super) async fn greet_at(node: &ClusterNode, address: &str) -> Option<Greeting> {
    let greeting = timeout(GREETING_TIME_MAX, node.call(address, &Hello, Bytes::new())).await;
    greeting.ok()?.ok().filter(|it| it.member.address == address)
}

/// Returns once no seed, member or caller can know of more copies than this node does.
async fn rule_out_growth(node: &ClusterNode) {
    let is_alone = |view: &Arc<View>| view.topology.groups.iter().any(|it| it.holders == [node.id]);
    let mut heard = BTreeSet::from([node.config.address.clone()]);
    while let Some(view) = node.view().ok().filter(is_alone) {
        let members = view.topology.by_address().into_iter().filter(|(_, id)| *id != node.id);
        let moved = super::whereabouts::sighted(node, &view.topology);
        let mut awaited =
            BTreeSet::from_iter(members.map(|(at, id)| moved.get(&id).unwrap_or(at).clone()));
        awaited.extend(node.config.seeds.iter().cloned());
        awaited.extend(node.inviter.lock().clone());
        awaited.retain(|address| !heard.contains(address));
        if awaited.is_empty() || node.host.is_disk_trusted() {
            return;
        }
        *node.meters.isolation.lock() = Some(format!(
            "restarted with the only copy, and waiting to hear from {}, since the cluster may have \
             grown (if one is lost for good, see `convoy admin trust-disk`)",
            Vec::from_iter(awaited.iter().cloned()).join(", ")
        ));
        for (address, greeting) in greet(node, &awaited).await {
            let Some(greeting) = greeting else { continue };
            heard.insert(address.clone());
            if let Some(theirs) = greeting.view.filter(|theirs| theirs.cluster == view.cluster) {
                node.learn(&theirs.topology);
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// The newest view among some greetings, or else the nodes whose clusters differ.
pub(super) fn common_view(
    greetings: &[Greeting],
) -> std::result::Result<Option<&Arc<View>>, String> {
    let views = greetings.iter().filter_map(|it| Some((&it.member.address, it.view.as_ref()?)));
    let Some((at, newest)) = views.clone().max_by_key(|(_, view)| view.topology.version) else {
        return Ok(None);
    };
    match views.clone().find(|(_, view)| view.cluster != newest.cluster) {
        Some((other, _)) => Err(format!("{at} and {other} are in different clusters")),
        None => Ok(Some(newest)),
    }
}

/// The greetings of the seeds that answer and, if none of them has a cluster, the inviter's.
pub(super) async fn ask_seeds(node: &ClusterNode) -> Vec<Greeting> {
    let answers = greet(node, &node.config.seeds).await.into_iter();
    let mut greetings = Vec::from_iter(answers.filter_map(|(_, greeting)| greeting));
    let inviter = node.inviter.lock().clone();
    if greetings.iter().all(|greeting| greeting.view.is_none()) {
        let answers = greet(node, &inviter).await.into_iter();
        greetings.extend(answers.filter_map(|(_, it)| it.filter(|it| it.view.is_some())));
    }
    greetings
}

/// Makes a view this node's first, unless it has found one meanwhile.
pub(super) async fn adopt(node: &ClusterNode, view: View) -> std::io::Result<()> {
    let _turn = node.joining.lock().await;
    if node.view().is_err() {
        remember(node, &view).await?;
        node.view.send_replace(Some(Arc::new(view)));
    }
    Ok(())
}

/// Joins a cluster, or founds one if that needs no order. Otherwise says what it waits for.
async fn seek(node: &ClusterNode) -> anyhow::Result<Option<String>> {
    let (config, greetings) = (&node.config, ask_seeds(node).await);
    match common_view(&greetings) {
        Ok(Some(view)) => {
            version::check(view, node.env.newest_version)?;
            check_same_rules(config, view)?;
            adopt(node, View::clone(view)).await?;
        }
        Ok(None) => match init::agreeing(config, &greetings) {
            Ok(seeds) if config.founds_unasked() => init::found(node, &seeds).await?,
            Ok(_) => {
                let advice = "if this is a new one, found it with `convoy admin init`";
                return Ok(Some(format!("no seed knows a cluster: {advice}")));
            }
            Err(obstacle) => return Ok(Some(obstacle)),
        },
        Err(split) => return Ok(Some(format!("waiting for the seeds: {split}"))),
    }
    Ok(None)
}
