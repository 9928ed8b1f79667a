//! Asks the [`policy`] after each slice, adds the logs that it needs, and puts one handover at a time in
//! the topology, for a slice that no node has begun.

use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_core::{Handover, Sizing, Slice};
use convoy_replica::{GroupId, NodeId};
use convoy_topology::{place_log, shard_holders};
use futures::future::try_join_all;

use super::policy::{self, Sizer};
use crate::cluster::ClusterNode;
use crate::control::ControlCopy;
use crate::rpc::{Result, unavailable};
use crate::shard::handover::{AskSlots, CanGive};
use crate::topology::{Placement, Topology};

/// Plans handovers, for as long as this node coordinates.
pub async fn run(node: &ClusterNode, control: &ControlCopy) {
    let (mut settled, mut views) = (control.machine.settled.subscribe(), node.view.subscribe());
    let (mut sizer, mut reviewed) = (Sizer::default(), None);
    loop {
        let version = views.borrow_and_update().as_ref().map(|it| it.topology.version);
        let now = Some((*settled.borrow_and_update(), version));
        if std::mem::replace(&mut reviewed, now) != now
            && let Err(fault) = review(node, control, &mut sizer).await
        {
            tracing::debug!(%fault, "planned no move of ranges");
        }
        tokio::select! {
            biased;
            _ = settled.changed() => {}
            _ = views.changed() => {}
        }
    }
}

/// The nodes that are up, and the fleet's size if every shard has told its own.
fn census(node: &ClusterNode, topology: &Topology) -> (BTreeSet<NodeId>, Option<u64>) {
    let reports = node.fresh_reports();
    let vehicles = |log| {
        let holders = topology.holders(log).into_iter();
        holders.filter_map(|(id, _)| Some(reports.get(&id)?.copies.get(&log)?.vehicles)).max()
    };
    let logs = topology.shard_logs.iter().take(topology.shard_maps.current.shards());
    (reports.keys().copied().collect(), logs.copied().map(vehicles).sum())
}

/// Adds the event partitions that the shards call for, and gives them new groups once their logs run.
fn with_more_partitions(topology: &Topology, from_slice: Slice) -> Option<Topology> {
    let (count, wanted) = (
        topology.partition_logs.len(),
        policy::partitions_for(topology.shard_maps.current.shards()),
    );
    let has_begun = |log: &GroupId| topology.groups[*log as usize].founders.is_empty();
    let is_adding = topology.partitions_before.contains_key(&Slice::MAX);
    if !(is_adding || count < wanted) || !topology.partition_logs.iter().all(has_begun) {
        return None;
    }
    let mut next = topology.clone();
    if let Some(before) = next.partitions_before.remove(&Slice::MAX) {
        next.partitions_before.entry(from_slice).or_insert(before);
    } else {
        next.partitions_before.insert(Slice::MAX, count);
        for shard in topology.shard_placements().take(wanted).skip(count) {
            next.add_partition(Placement::new(shard.is_settled().then(|| shard.wanted.clone())?));
        }
    }
    Some(next)
}

/// Takes one step: to another goal, to a log that the goal needs, or to the next handover.
async fn review(node: &ClusterNode, control: &ControlCopy, sizer: &mut Sizer) -> Result<()> {
    let (view, settings) = (node.view()?, node.known_charter()?.settings);
    let (topology, maps) = (&view.topology, &view.topology.shard_maps);
    let ((up, Some(vehicles)), None) = (census(node, topology), &maps.pending) else {
        return Ok(());
    };
    let (from_slice, now_ms) = (control.machine.state.lock().first_free_slice(), node.guessed_ms());
    // Nodes join one by one, and copies move for as long as they do.
    let is_calm = topology.groups.iter().all(Placement::is_settled);
    let goal = match (maps.sizing, view.founding.shards) {
        (Sizing::AsFounded, Some(count)) | (Sizing::Fixed(count), _) => count,

        _ if !is_calm => maps.goal,
        _ => sizer.count(maps.goal, shard_holders(topology), vehicles, now_ms),
    };
    if goal != maps.goal || topology.shard_count() < goal {
        let mut next = topology.clone();
        Arc::make_mut(&mut next.shard_maps).goal = goal;
        while next.shard_count() < goal
            && let Some(placement) = place_log(&next, &up)
        {
            next.add_shard(placement);
        }
        return if next == *topology { Ok(()) } else { control.change_topology(next).await };
    }
    if maps.current.version() > 0
        && let Some(next) = with_more_partitions(topology, from_slice)
    {
        return control.change_topology(next).await;
    }
    let placement = |shard: usize| &topology.groups[topology.shard_logs[shard] as usize];
    let shards = maps.current.shards();
    let ask_slots = async |shard| node.ask(node.log_of(shard)?, &AskSlots(shard)).await;
    let slots = match goal > shards.next_power_of_two() {
        true => try_join_all((0..shards).map(ask_slots)).await?.into_iter().fold(0, usize::max),
        false => 0,
    };
    let count = policy::next_count(shards, goal, vehicles, slots);
    let mut moves = policy::next_moves(&maps.current, (maps.founders, count), vehicles);
    // Slices need every shard up to the last that has a range.
    let begun = topology.shard_placements().take_while(|it| it.founders.is_empty()).count();
    let is_ready =
        |shard| shard < begun && placement(shard).wanted.iter().all(|id| up.contains(id));
    moves.retain(|it| is_ready(it.from) && is_ready(it.to));
    let has_majority = |it: &Placement| {
        2 * it.wanted.iter().filter(|id| up.contains(id)).count() > it.wanted.len()
    };
    // A handover needs the lull between two slices, and a cluster that is behind has none.
    let is_behind = from_slice <= settings.closed_at(now_ms) + 1;
    if moves.is_empty() || is_behind || !topology.shard_placements().all(has_majority) {
        return Ok(());
    }
    let donors = BTreeSet::from_iter(moves.iter().map(|it| it.from)).into_iter();
    let ask = async |shard| node.ask(node.log_of(shard)?, &CanGive(shard)).await;
    if try_join_all(donors.map(ask)).await?.contains(&false) {
        return Err(unavailable("trips from before the upgrade have yet to end"));
    }
    let receivers = BTreeSet::from_iter(moves.iter().map(|it| it.to));
    try_join_all(receivers.into_iter().map(ask)).await?;
    let (mut next, map) = (topology.clone(), maps.current.after(&moves).map_err(unavailable)?);
    Arc::make_mut(&mut next.shard_maps).pending = Some(Handover { from_slice, moves, map });
    control.change_topology(next).await
}
