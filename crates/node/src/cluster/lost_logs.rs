//! Logs without a majority: naming them to those who need them, trusting the disks that are left, and
//! starting one empty if every copy is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::GroupId;
use convoy_service::ServiceError;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::founding::greet_at;
use super::hosting::AskLatestEpoch;
use super::{ClusterNode, lost_control};
use crate::base::replicas::require_leading;
use crate::codec::encode;
use crate::control::ControlCopy;
use crate::rpc::{Call, Fault, PATIENCE, Result, unavailable};
use crate::topology::{CONTROL, Placement, Topology, View};

/// Outlasts a failover, and the restart of a node.
const LEADER_TIME_MAX: Duration = Duration::from_secs(10);
const PASSING_ON_MAX: Duration = Duration::from_secs(30);
/// How long an order waits for the first node that obeys it. That is within a client's patience.
const OBEYING_TIME_MAX: Duration = Duration::from_secs(10);

fn rejected(why: String) -> Fault {
    ServiceError::Rejected(why).into()
}

/// How many of a log's holders have had their disks replaced.
fn replaced(topology: &Topology, group: GroupId) -> usize {
    topology.groups[group as usize].holders.len() - topology.holders(group).len()
}

/// Whether so many of a log's disks are gone that it cannot elect a leader without an order.
fn has_lost_majority(topology: &Topology, group: GroupId) -> bool {
    2 * replaced(topology, group) > topology.groups[group as usize].wanted.len()
}

fn advice(names: &[String]) -> String {
    format!(
        "most disks of {} are lost: see `convoy admin trust-disk`, or `start-empty` if all are",
        names.join(", ")
    )
}

/// A line for status, if any of the logs without a leader needs an order.
pub fn problem(topology: &Topology, leaderless: impl Iterator<Item = GroupId>) -> Option<String> {
    let lost = leaderless.filter(|group| has_lost_majority(topology, *group));
    let names = Vec::from_iter(lost.map(|group| topology.name(group)));
    (!names.is_empty()).then(|| advice(&names))
}

/// Succeeds on a log's leader.
#[derive(Serialize, Deserialize)]
pub struct FindLeader(GroupId);

impl Call for FindLeader {
    type Reply = ();

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<()> {
        require_leading(&*node.replica(self.0).ok_or(Fault::Elsewhere(None))?)
    }
}

/// Fails with the names of those logs that stay without a leader. That is final if one needs an order.
pub async fn require_leaders(node: &ClusterNode, groups: Vec<GroupId>) -> Result<()> {
    let topology = &node.view()?.topology;
    let doubtful = groups.into_iter().filter(|group| !node.was_led_within(*group, PATIENCE));
    let searches = doubtful.map(async |group| {
        let patience = if has_lost_majority(topology, group) { PATIENCE } else { LEADER_TIME_MAX };
        let found = node.call_group(group, &FindLeader(group), Bytes::new(), patience).await;
        found.is_err().then_some(group)
    });
    let leaderless = Vec::from_iter(join_all(searches).await.into_iter().flatten());
    if leaderless.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(leaderless.iter().map(|group| topology.name(*group)));
    let lack = format!("no leader for {}", names.join(", "));
    Err(match problem(topology, leaderless.into_iter()) {
        Some(advice) => rejected(format!("{lack}; {advice}")),
        None => unavailable(lack),
    })
}

/// Waits for what needs a log's leader, unless that log cannot get one without an order.
pub async fn unless_lost<T>(
    node: &ClusterNode,
    group: GroupId,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        fault = until_lost(node, group) => Err(fault),
    }
}

async fn until_lost(node: &ClusterNode, group: GroupId) -> Fault {
    let mut views = node.view.subscribe();
    loop {
        let is_lost = |view: &Option<Arc<View>>| {
            view.as_ref().is_some_and(|it| has_lost_majority(&it.topology, group))
        };
        views.wait_for(is_lost).await.map(drop).ok();
        if let Err(fault) = require_leaders(node, vec![group]).await {
            return fault;
        }
        sleep(PATIENCE).await;
    }
}

/// Has a node trust its disk, if one of its logs is waiting, and it has run since the order was given.
/// The reply says whether it has.
#[derive(Serialize, Deserialize)]
pub struct TrustDisk {
    given_ago: Duration,
}

impl Call for TrustDisk {
    type Reply = bool;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<bool> {
        let waits = |log| node.replica(log).is_none_or(|copy| copy.state().leader.is_none());
        let is_meant = node.started.elapsed() >= self.given_ago;
        let obeys = is_meant && node.view()?.topology.held_by(node.id).any(|(log, _)| waits(log));
        if obeys {
            tracing::warn!("trusting this disk on the operator's order");
            node.host.trust_disk();
        }
        Ok(obeys)
    }
}

/// The order for one node. An empty one has nothing to go on from, so the order was meant for another.
pub fn trust_own_disk(node: &ClusterNode) -> Result<()> {
    if node.host.stored_groups().is_empty() {
        let why = "no disk was trusted: this node has no log. Give the order to the node that has kept its disk";
        return Err(rejected(why.to_owned()));
    }
    tracing::warn!("trusting this disk on the operator's order");
    node.host.trust_disk();
    Ok(())
}

/// Passes that order to every member. It needs no coordinator. Machines that have just started are busy, and
/// often taken for dead, so one that gives no answer is tried for a while longer.
/// It fails if nobody obeys, and is then passed on no further.
pub async fn trust_disks(node: &ClusterNode) -> Result<()> {
    let mut topology = node.view()?.topology.clone();
    super::whereabouts::record(node, &mut topology);
    let (given, mut silent) =
        (Instant::now(), topology.by_address().into_keys().cloned().collect());
    while !pass_on(node, &mut silent, given).await {
        if silent.is_empty() || given.elapsed() >= OBEYING_TIME_MAX {
            let why = "no disk was trusted: on the nodes that answered, every log has a leader";
            let unheard = silent.iter().map(|at| format!("; {at} did not answer"));
            return Err(rejected(format!("{why}{}", String::from_iter(unheard.take(10)))));
        }
        sleep(node.config.silence / 3).await;
    }
    let sender = node.shared();
    node.spawn(async move {
        while given.elapsed() < PASSING_ON_MAX && !silent.is_empty() {
            sleep(sender.config.silence / 3).await;
            pass_on(&sender, &mut silent, given).await;
        }
    });
    Ok(())
}

/// Strikes those that answer from the list, and says whether any has obeyed.
async fn pass_on(node: &ClusterNode, silent: &mut Vec<Address>, given: Instant) -> bool {
    let order = TrustDisk { given_ago: given.elapsed() };
    let answers = join_all(silent.iter().map(|at| node.call(at, &order, Bytes::new()))).await;
    let mut lacks = answers.iter().map(Result::is_err);
    silent.retain(|_| lacks.next() == Some(true));
    answers.iter().any(|it| matches!(it, Ok(true)))
}

/// One try at giving a stale or empty control log the members' newest topology.
pub async fn recover_topology(node: &ClusterNode, control: &ControlCopy) -> Result<()> {
    if control.has_started_empty() {
        lost_control::begin_catalog(node, control).await?;
    }
    if let Some((known, has_witness)) = hear_members(node).await? {
        tracing::warn!(known.version, "the control log takes its members' topology");
        control.adopt(known, has_witness, xxh3_64(&encode(&node.token()))).await?;
    }
    Ok(())
}

/// The members' newest topology, and whether some shard has kept its majority. No log moves unless most of
/// its holders know of it, so it is `None` unless those answer. Otherwise its only copies might be told to go.
pub(super) async fn hear_members(node: &ClusterNode) -> Result<Option<(Topology, bool)>> {
    let asked = node.view()?.topology.version;
    let heard = ask_members(node).await?;
    // A newer topology may have other members.
    if node.view()?.topology.version == asked { Ok(heard) } else { ask_members(node).await }
}

async fn ask_members(node: &ClusterNode) -> Result<Option<(Topology, bool)>> {
    let view = node.view()?;
    let mut known = view.topology.clone();
    super::whereabouts::record(node, &mut known);
    let ask = async |at: &Address| {
        let greeting = greet_at(node, at).await?;
        let theirs = greeting.view.filter(|it| it.cluster == view.cluster);
        theirs.inspect(|it| node.learn(&it.topology));
        Some((at.clone(), greeting.id))
    };
    let heard = join_all(known.by_address().into_keys().map(ask)).await;
    let heard = BTreeMap::from_iter(heard.into_iter().flatten());
    let is_heard = |log: &Placement| {
        let holders = log.holders.iter().filter(|id| heard.contains_key(&known.nodes[id].address));
        !log.is_minority(holders.filter(|id| !log.is_moving_to(**id)).count())
    };
    let is_whole = |log: &Placement| {
        let is_there = |id: &&_| heard.get(&known.nodes[*id].address) == Some(*id);
        !log.is_minority(
            log.holders.iter().filter(is_there).filter(|id| !log.is_moving_to(**id)).count(),
        )
    };
    let has_witness =
        known.shard_placements().take(known.shard_maps.current.shards()).any(is_whole);
    let is_newest = node.view()?.topology.version == known.version;
    Ok((is_newest && known.groups.iter().all(is_heard)).then_some((known, has_witness)))
}

/// Asks a holder whether its copy of a log has no entry, and may have it begin that log.
#[derive(Serialize, Deserialize)]
pub struct StartEmpty {
    pub(super) group: GroupId,
    pub(super) is_trial: bool,
}

impl Call for StartEmpty {
    type Reply = bool;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<bool> {
        if self.is_trial {
            return Ok(!node.host.stored_groups().contains(&self.group));
        }
        let replica = node.replica(self.group).ok_or_else(|| unavailable("it is starting"))?;
        Ok(replica.start_empty(0))
    }
}

/// Begins all of the logs anew, or none if any may still have a copy.
pub async fn start_empty(node: &ClusterNode, names: &[String]) -> Result<()> {
    let topology = &node.view()?.topology;
    if names.is_empty() {
        return Err(rejected("name the logs that are to start empty".into()));
    }
    match names {
        [name] if *name == topology.name(CONTROL) => return lost_control::start_empty(node).await,
        _ if names.contains(&topology.name(CONTROL)) => {
            let why = "start the control log alone, and status then names the other logs";
            return Err(rejected(why.into()));
        }
        _ => {}
    }
    let checks = names.iter().map(|name| check_lost(node, topology, name));
    for group in BTreeSet::from_iter(try_join_all(checks).await?) {
        // Every node picks the same holder, so two orders begin one log.
        let (_, first) = &topology.holders(group)[0];
        if !node.call(first, &StartEmpty { group, is_trial: false }, Bytes::new()).await? {
            return Err(rejected(format!("{first} has a copy of {}", topology.name(group))));
        }
        tracing::warn!(log = topology.name(group), "started empty on the operator's order");
    }
    Ok(())
}

/// Every node that may have voted is a holder, so each must be replaced or have nothing.
async fn check_lost(node: &ClusterNode, topology: &Topology, name: &str) -> Result<GroupId> {
    let group = (0..topology.groups.len() as GroupId).find(|group| topology.name(*group) == name);
    let group = group.ok_or_else(|| ServiceError::NotFound(format!("no log is named {name}")))?;
    let holders = topology.holders(group);
    for (_, at) in &holders {
        match node.call(at, &StartEmpty { group, is_trial: true }, Bytes::new()).await {
            Ok(true) => {}
            Ok(false) => return Err(rejected(format!("{at} has a copy of {name}"))),
            Err(_) => {
                let advice = "if it is gone for good, start an empty node at its address";
                return Err(rejected(format!("{at} may have a copy of {name}: {advice}")));
            }
        }
    }
    let epoch = node.ask(CONTROL, &AskLatestEpoch(group)).await?;
    if epoch != topology.groups[group as usize].epoch || holders.is_empty() {
        return Err(unavailable(format!("{name} is being placed")));
    }
    if replaced(topology, group) == 0 {
        return Err(rejected(format!("{name} has lost no disk")));
    }
    Ok(group)
}
