//! How a node finds its cluster, and how empty seeds found one.
//!
//! A node with no memory of a cluster asks every seed. If any knows one, the node joins it, so an
//! emptied disk never starts a second cluster. Only when all the seeds answer, all empty, does
//! each work out the same founding from their IDs. A seed that is empty because its data was
//! damaged stops instead, since a new cluster would hide the loss.
//!
//! A lone seed has nobody to ask, although its cluster may have grown since. So it founds only
//! once no cluster has called it for a moment, and a coordinator invites the nodes that it misses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::{NodeId, Store};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::topology::{Member, Placement, Standing, Topology, View};
use super::version;
use crate::codec::encode;
use crate::rpc::{Call, Result};
use crate::{Founding, Node, NodeConfig};

/// The note that holds the view. Its name carries the format's version.
pub(super) const VIEW_NOTE: &str = "view-2";

/// How long a lone seed waits for calls from a cluster. Fellow holders call far more often.
const LISTENING: Duration = Duration::from_secs(1);

/// What a node that has no cluster has heard from others.
#[derive(Default)]
pub struct Callers {
    /// When a call that was meant for a member last came.
    pub latest: Option<Instant>,
    inviter: Option<Address>,
}

#[derive(Serialize, Deserialize)]
pub struct Hello;

#[derive(Serialize, Deserialize)]
pub struct Greeting {
    id: NodeId,
    member: Member,
    seeds: Vec<Address>,
    founding: Founding,
    pub view: Option<Arc<View>>,
}

impl Call for Hello {
    type Reply = Greeting;

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Greeting> {
        Ok(Greeting {
            id: node.id,
            member: node.config.member(),
            seeds: node.config.seeds.clone(),
            founding: node.config.founding.clone(),
            view: node.view().ok(),
        })
    }
}

/// Tells a lone seed whom to ask about its cluster.
#[derive(Serialize, Deserialize)]
pub struct Invite(Address);

impl Call for Invite {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<()> {
        if node.config.seeds == [node.config.address.clone()] {
            node.callers.lock().inviter = Some(self.0);
        }
        Ok(())
    }
}

/// While this node is the coordinator, invites the holders that it does not hear. Those
/// that have a cluster take no notice.
pub async fn invite_the_silent(node: Arc<Node>) {
    let invite = Invite(node.config.address.clone());
    while let Ok(view) = node.view() {
        if node.leading_control().is_ok() {
            let reports = node.fresh_reports();
            let silent = view.topology.nodes.iter().filter(|(id, member)| {
                member.standing != Standing::Replaced
                    && !reports.contains_key(id)
                    && view.topology.held_by(**id).next().is_some()
            });
            let calls = silent.map(|(_, member)| node.call(&member.address, &invite, Bytes::new()));
            timeout(LISTENING, join_all(calls)).await.ok();
        }
        sleep(LISTENING / 2).await;
    }
}

impl NodeConfig {
    pub(crate) fn member(&self) -> Member {
        Member {
            address: self.address.clone(),
            url: self.url.clone(),
            machine: self.machine.clone(),
            cores: self.cores,
            standing: Standing::Active,
        }
    }
}

/// The view on this disk, if it has one and the configuration fits it.
pub fn recall(store: &Store, config: &NodeConfig) -> anyhow::Result<Option<View>> {
    version::check_folder(store)?;
    let Some(note) = store.note(VIEW_NOTE) else { return Ok(None) };
    let view: View = postcard::from_bytes(&note).context("the stored topology is unreadable")?;
    version::check(&view)?;
    check_same_rules(&config.founding, &view.founding)?;
    if let Some(known) = view.topology.nodes.get(&store.node_id()) {
        let (was, is) = (&known.address, &config.address);
        ensure!(was == is, "this folder belongs to the node at {was}, and cannot move to {is}");
    }
    Ok(Some(view))
}

pub async fn remember(node: &Node, view: &View) -> std::io::Result<()> {
    node.host.store().set_note(VIEW_NOTE, encode(view)).await
}

fn check_same_rules(ours: &Founding, theirs: &Founding) -> anyhow::Result<()> {
    let settings = ours.settings.with_defaults_of(&theirs.settings);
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
pub async fn enter(node: Arc<Node>) {
    while node.view().is_err() {
        let outcome = match ask_seeds(&node).await {
            Ok(Some(view)) => remember(&node, &view).await.map(|()| view).map_err(Into::into),
            Ok(None) => {
                sleep(Duration::from_millis(node.config.founding.nodes.max(100) as u64)).await;
                continue;
            }
            Err(error) => Err(error),
        };
        match outcome {
            Ok(view) => drop(node.view.send_replace(Some(Arc::new(view)))),
            Err(error) => {
                node.fail(error);
                std::future::pending().await
            }
        }
    }
    node.host.set_cluster(node.cluster_id().expect("it has a view"));
    if let Err(error) = super::restore::check(&node).await {
        node.fail(error);
        std::future::pending().await
    }
}

async fn ask_seeds(node: &Node) -> anyhow::Result<Option<View>> {
    let config = &node.config;
    let inviter = node.callers.lock().inviter.take();
    let asked = config.seeds.iter().chain(&inviter);
    let calls = asked.map(|seed| node.call(seed, &Hello, Bytes::new()));
    let greetings: Vec<Greeting> = join_all(calls).await.into_iter().flatten().collect();
    let views = greetings.iter().filter_map(|greeting| greeting.view.as_ref());
    if let Some(view) = views.max_by_key(|view| view.topology.version) {
        version::check(view)?;
        check_same_rules(&config.founding, &view.founding)?;
        return Ok(Some(View::clone(view)));
    }
    let agrees = |seed: &&Greeting| seed.seeds == config.seeds && seed.founding == config.founding;
    let agreeing: Vec<_> = greetings.iter().filter(agrees).collect();
    let quiet_since = node.callers.lock().latest.unwrap_or(node.started);
    if config.seeds == [config.address.clone()] && quiet_since.elapsed() < LISTENING {
        *node.meters.isolation.lock() = Some("listening for a cluster that knows it".into());
        return Ok(None);
    }
    if agreeing.len() == config.seeds.len() && agreeing.iter().any(|seed| seed.id == node.id) {
        if let Some(folder) = node.host.store().set_aside().await?.first() {
            bail!(
                "this node's data was damaged and is now in {folder}, and no seed has a copy. \
                 Restore a backup, or move that folder away to found an empty cluster"
            );
        }
        return found(&agreeing, &config.founding).map(Some);
    }
    *node.meters.isolation.lock() = Some(format!(
        "waiting for the seeds: of {}, {} answer, and {} have the same seeds and settings",
        config.seeds.len(),
        greetings.len(),
        agreeing.len()
    ));
    Ok(None)
}

fn found(seeds: &[&Greeting], founding: &Founding) -> anyhow::Result<View> {
    let mut machines = BTreeSet::new();
    let apart = seeds.iter().filter(|seed| machines.insert(&seed.member.machine));
    let voters: Vec<NodeId> = apart.map(|seed| seed.id).take(3).collect();
    ensure!(
        voters.len() == 3 || seeds.len() == 1,
        "a cluster is founded by one seed, for trying things out, or by seeds on at least three \
         machines; these seeds are on {}",
        voters.len()
    );
    let nodes: BTreeMap<_, _> = seeds.iter().map(|seed| (seed.id, seed.member.clone())).collect();
    let cluster = xxhash_rust::xxh3::xxh3_64(&encode(&Vec::from_iter(nodes.keys())));
    tracing::info!(cluster = format!("{cluster:016x}"), "founding a cluster");
    let topology = Topology { nodes, groups: vec![Placement::new(voters)], ..Topology::default() };
    Ok(View { cluster, founding: founding.clone(), topology })
}

impl Node {
    /// Takes a committed topology, if it is newer than the one known.
    pub(crate) fn learn(&self, topology: &Topology) {
        self.view.send_if_modified(|view| match view {
            Some(view) if view.topology.version < topology.version => {
                Arc::make_mut(view).topology = topology.clone();
                true
            }
            _ => false,
        });
    }
}
