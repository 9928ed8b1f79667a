//! The copies on this node, started and discarded as the topology says.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_replica::{GroupId, Members, Replica};
use futures::FutureExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::ClusterNode;
use super::founding::remember;
use crate::chunks::{Proposer, Reassembled};
use crate::control::annex::{AnnexCopy, AnnexMachine};
use crate::control::{ControlCopy, ControlMachine};
use crate::history::logs::Archivist;
use crate::history::machine::WithHistory;
use crate::history::{self, History, former};
use crate::rpc::{Call, Fault, Result};
use crate::shard::{ShardCopy, ShardMachine};
use crate::topology::{CONTROL, Placement, Role, Standing, Topology, View};

const RESTART_PAUSE: Duration = Duration::from_secs(10);
const COUNT_PAUSE: Duration = Duration::from_secs(1);
/// So long after its start, a node has been given the first of any logs that are to come back to it.
const RETURN_TIME: Duration = Duration::from_secs(30);
/// It keeps their files no longer than this, although other moves go on.
const RETURN_TIME_MAX: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct Copies {
    /// Dropping a guard ends the tasks that serve the copy.
    guards: BTreeMap<GroupId, DropGuard>,
    /// By group, the epochs of the latest topology that is on disk and whose discards are done.
    epochs: Vec<u64>,
    /// By group, the term and the epoch in which this node had the wanted voters, and a majority
    /// then confirmed its lead. A leader that wakes from a pause knows only of older voters.
    pub(super) confirmed: BTreeMap<GroupId, (u64, u64)>,
    /// The first group that is known not to have existed when this node started.
    pub(super) younger_from: Option<GroupId>,
}

/// Asks which placement of a group a node has acted on. No earlier one can cost it its copy.
#[derive(Serialize, Deserialize)]
pub struct AskEpoch(pub GroupId);

impl Call for AskEpoch {
    type Reply = u64;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<u64> {
        node.copies.lock().epochs.get(self.0 as usize).copied().ok_or(Fault::Elsewhere(None))
    }
}

/// Asks the coordinator which placement of a group is the latest.
#[derive(Serialize, Deserialize)]
pub struct AskLatestEpoch(pub GroupId);

impl Call for AskLatestEpoch {
    type Reply = u64;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<u64> {
        node.control.governing()?.replica.read_barrier().await?;
        let epoch = node.view()?.topology.groups.get(self.0 as usize).map(|it| it.epoch);
        epoch.ok_or(Fault::Elsewhere(None))
    }
}

/// Asks the coordinator how many logs there are.
#[derive(Serialize, Deserialize)]
pub struct CountLogs;

impl Call for CountLogs {
    type Reply = GroupId;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<GroupId> {
        node.control.governing()?.replica.read_barrier().await?;
        Ok(node.view()?.topology.groups.len() as GroupId)
    }
}

pub async fn run(node: Arc<ClusterNode>) {
    tokio::join!(keep_naming_holders(&node), keep_conforming(&node), date_logs(&node));
}

/// Finds out which logs are younger than this run of the node. It cannot have forgotten anything of
/// those, so they begin with a majority of their founders, where an older log would wait for all.
async fn date_logs(node: &ClusterNode) {
    while node.copies.lock().younger_from.is_none() {
        match node.ask(CONTROL, &CountLogs).await {
            Ok(count) => _ = node.copies.lock().younger_from.get_or_insert(count),
            Err(_) => tokio::time::sleep(COUNT_PAUSE).await,
        }
    }
}

pub(super) fn name_holders(node: &ClusterNode, topology: &Topology) {
    let holders = |group| (group, Members::from_iter(topology.holders(group)));
    node.host.set_holders((0..topology.groups.len() as GroupId).map(holders).collect());
}

/// This cannot be a step of conforming, which may be waiting for a file from one of these holders.
async fn keep_naming_holders(node: &ClusterNode) {
    let mut views = node.view.subscribe();
    loop {
        let Some(view) = views.borrow_and_update().clone() else { return };
        name_holders(node, &view.topology);
        views.changed().await.ok();
    }
}

async fn keep_conforming(node: &Arc<ClusterNode>) {
    if let Err(error) = follow_views(node).await {
        node.fail(format!("cannot use the data folder: {error}"));
    }
}

async fn follow_views(node: &Arc<ClusterNode>) -> io::Result<()> {
    let (mut views, mut is_returning) = (node.view.subscribe(), true);
    let mut check_at = Instant::now();
    loop {
        let Some(view) = views.borrow_and_update().clone() else { return Ok(()) };
        // Logs that left while this node was away come back one by one, and its files spare their copying.
        let is_at_rest = view.topology.groups.iter().all(Placement::is_settled);
        is_returning &= (node.started.elapsed() < RETURN_TIME || !is_at_rest)
            && node.started.elapsed() < RETURN_TIME_MAX;
        let keeps_files = is_returning
            && view.topology.is_active(node.id)
            && !node.histories.disk_is_nearly_full();
        let held = Vec::from_iter(node.replicas().into_iter().map(|(group, _)| group));
        conform(node, &view).await?;
        if held.into_iter().any(|group| node.replica(group).is_none()) {
            // A node that returns learns only after its start that logs have left it.
            check_at = Instant::now();
        }
        if !keeps_files {
            former::discard_all(&node.histories, &view.topology).await?;
        }
        let check = async {
            sleep_until(check_at).await;
            former::ask_holders(&node.histories, &view.topology).await
        };
        // A new view waits for no other node, and starts no copy while files are being deleted.
        tokio::select! {
            biased;
            _ = views.changed() => {}
            in_use = check, if keeps_files => {
                former::discard_unused(&node.histories, in_use?).await?;
                check_at = Instant::now() + former::CHECK_EVERY;
            }
        }
    }
}

async fn conform(node: &Arc<ClusterNode>, view: &View) -> io::Result<()> {
    remember(node, view).await?;
    let topology = &view.topology;
    let held: BTreeMap<_, _> = topology.held_by(node.id).collect();
    if topology.nodes.get(&node.id).is_none_or(|it| it.standing != Standing::Active) {
        // Some have left this node before its drain.
        for group in (0..topology.groups.len() as GroupId).filter(|it| !held.contains_key(it)) {
            if let Err(error) = history::journal::stop_vouching(&node.histories, group).await {
                tracing::warn!(%error, "cannot mark the journal as incomplete");
            }
        }
    }
    // A copy whose move was called off early is running, but has stored nothing.
    let running = node.replicas().into_iter().map(|(group, _)| group);
    for group in BTreeSet::from_iter(running.chain(node.host.stored_groups())) {
        // A group that this view has never heard of belongs to a newer one.
        if !held.contains_key(&group) && (group as usize) < topology.groups.len() {
            tracing::info!(group = topology.name(group), "discarding a copy that has moved");
            discard(node, group).await;
        }
    }
    node.copies.lock().epochs = topology.groups.iter().map(|placement| placement.epoch).collect();
    let missing = held.into_iter().filter(|(group, _)| node.replica(*group).is_none());
    let starts = missing.map(|(group, placement)| {
        let founders = &placement.founders;
        start(node, view, group, founders.contains(&node.id).then(|| topology.members(founders)))
    });
    try_join_all(starts).await.map(drop)
}

async fn discard(node: &ClusterNode, group: GroupId) {
    forget(node, group);
    node.host.discard(group).await;
}

async fn stir_at_changes(node: Arc<ClusterNode>, replica: Arc<Replica>) {
    loop {
        let changed = replica.changed();
        node.stir();
        changed.await;
    }
}

/// Has a copy that gave up a snapshot started again, to try the leader's next one.
async fn restart_if_given_up(node: Arc<ClusterNode>, group: GroupId, replica: Arc<Replica>) {
    replica.given_up().await;
    tokio::time::sleep(RESTART_PAUSE).await;
    forget(&node, group);
    node.view.send_modify(|_| ());
}

/// Lets go of every copy, as the node stops.
pub fn forget_all(node: &ClusterNode) {
    node.replicas.lock().clear();
    *node.copies.lock() = Copies::default();
    *node.control.copy.lock() = None;
    node.control.annexes.lock().clear();
    node.shards.copies.lock().clear();
    node.histories.forget_all();
}

fn forget(node: &ClusterNode, group: GroupId) {
    node.histories.forget(group);
    let role = node.view().ok().and_then(|view| view.topology.role(group));
    node.replicas.lock().remove(&group);
    node.copies.lock().guards.remove(&group);
    node.control.annexes.lock().remove(&group);
    match role {
        Some(Role::Control) => *node.control.copy.lock() = None,
        Some(Role::Shard(shard)) => drop(node.shards.copies.lock().remove(&shard)),
        Some(Role::Partition(_)) | None => {}
    }
}

/// Starts a machine's log and its history.
async fn replicate(
    node: &Arc<ClusterNode>,
    group: GroupId,
    machine: Arc<dyn Archivist>,
    founders: Option<Members>,
    stop: &CancellationToken,
) -> io::Result<Arc<Replica>> {
    let history = History::new(&node.histories, group, machine, stop.clone());
    let machine = Reassembled::new(WithHistory::new(&node.histories, history.clone()));
    let is_younger = node.copies.lock().younger_from.is_some_and(|first| group >= first);
    let replica = node.host.start_aged(group, machine, founders, is_younger).await?;
    node.histories.add(history.clone());
    let serve = history.run(node.histories.clone(), replica.clone());
    node.spawn(stop.clone().run_until_cancelled_owned(serve).map(drop));
    Ok(replica)
}

async fn start(
    node: &Arc<ClusterNode>,
    view: &View,
    group: GroupId,
    founders: Option<Members>,
) -> io::Result<()> {
    let stop = node.stop.child_token();
    let replica;
    let role = view.topology.role(group).expect("a held log has a role");
    match role {
        Role::Control => {
            let machine = Arc::new(ControlMachine::new(&node.base));
            replica = replicate(node, group, machine.clone(), founders, &stop).await?;
            let proposer = Proposer::new(replica.clone(), &node.env);
            *node.control.copy.lock() =
                Some(Arc::new(ControlCopy::new(replica.clone(), machine, proposer)));
        }
        Role::Partition(_) => {
            let charter = view.topology.charter.as_ref().expect("annexes come with a charter");
            let machine = Arc::new(AnnexMachine::new(&node.control, charter.first_slice));
            replica = replicate(node, group, machine.clone(), founders, &stop).await?;
            let proposer = Proposer::new(replica.clone(), &node.env);
            let copy = Arc::new(AnnexCopy { replica: replica.clone(), machine, proposer });
            node.control.annexes.lock().insert(group, copy);
        }
        Role::Shard(shard) => {
            let charter = view.topology.charter.clone().expect("shards come with a charter");
            let machine = Arc::new(ShardMachine::new(
                &node.shards,
                charter,
                shard,
                view.topology.shard_maps.founders,
            ));
            replica = replicate(node, group, machine.clone(), founders, &stop).await?;
            let copy = Arc::new(ShardCopy::new(replica.clone(), machine, &node.env));
            let lead = crate::ingest::leader::seal_slices(node.ingest.clone(), copy.clone());
            node.spawn(stop.clone().run_until_cancelled_owned(lead).map(drop));
            node.shards.copies.lock().insert(shard, copy);
        }
    }
    let voters = super::leadership::move_voters(node.clone(), group, replica.clone());
    node.spawn(stop.clone().run_until_cancelled_owned(voters).map(drop));
    let restart = restart_if_given_up(node.clone(), group, replica.clone());
    node.spawn(stop.clone().run_until_cancelled_owned(restart).map(drop));
    let stir = stir_at_changes(node.clone(), replica.clone());
    node.spawn(stop.clone().run_until_cancelled_owned(stir).map(drop));
    node.replicas.lock().insert(group, replica);
    node.replica_started.notify_waiters();
    node.copies.lock().guards.insert(group, stop.drop_guard());
    Ok(())
}
