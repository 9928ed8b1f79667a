//! What a group's leader owes the topology: the wanted voters, and the lead in the right place.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use convoy_replica::{GroupId, Members, NodeId, Replica};
use futures::future::join_all;

use super::ClusterNode;
use super::hosting::{AskEpoch, AskLatestEpoch};
use crate::clock::real_span;
use crate::topology::{CONTROL, Placement};

const INTERVAL: Duration = Duration::from_millis(200);

impl ClusterNode {
    pub(super) fn has_confirmed(&self, group: GroupId, term: u64, epoch: u64) -> bool {
        self.copies.lock().confirmed.get(&group) == Some(&(term, epoch))
    }

    /// Whether the last close's alerts are out, and the next is far enough off, so that a handover
    /// delays none. For the control log the slice must be settled too, or the next coordinator would
    /// run it again.
    fn is_between_closes(&self, group: GroupId) -> bool {
        let Ok(charter) = self.known_charter() else { return false };
        let (settings, now_ms) = (&charter.settings, self.guessed_ms());
        let since_ms = now_ms - settings.close_of(settings.closed_at(now_ms));
        let brief = real_span(settings.slice_ms, charter.clock_speed) < 12 * INTERVAL;
        let done = match self.control.copy() {
            Ok(control) if group == CONTROL => *control.machine.settled.borrow(),
            _ => self.meters.published.load(Relaxed),
        };
        let is_out = done >= settings.closed_at(now_ms);
        // Only the coordinator hears of so brief a slice's alerts in time to wait for them.
        (brief && (is_out || self.control.leading().is_err()))
            || (is_out && (6..8).contains(&(10 * since_ms / settings.slice_ms)))
    }
}

pub async fn run(node: Arc<ClusterNode>) {
    loop {
        tokio::select! {
         biased;
         () = node.peers.pace_changed.notified() => {}
         () = node.next_tick(INTERVAL) => {}
        }
        hand_over_misplaced(&node).await;
    }
}

/// Passes on each lead that another node should have, and counts them.
pub async fn hand_over_misplaced(node: &ClusterNode) -> usize {
    let Ok(view) = node.view() else { return 0 };
    let handovers = view.topology.held_by(node.id).filter_map(|(group, placement)| {
        let replica = node.replica(group)?;
        let heir = better_leader(node, group, placement, &replica)?;
        tracing::info!(
            group = view.topology.name(group),
            to = view.topology.nodes[&heir].address,
            "handing over"
        );
        Some(async move { replica.hand_over(heir).await })
    });
    join_all(handovers).await.len()
}

fn better_leader(
    node: &ClusterNode,
    group: GroupId,
    placement: &Placement,
    replica: &Replica,
) -> Option<NodeId> {
    let state = replica.state();
    if !state.leading || state.joint {
        return None;
    }
    let fit = node.is_fit_to_lead();
    let may_wait = node.can_go_on_leading();
    // Every node must follow a coordinator, so in a large cluster any wanted holder will do.
    let has_crowd = group == CONTROL && !node.view().ok()?.is_small();
    if fit && has_crowd && placement.wanted.contains(&node.id) {
        return None;
    }
    // A peer that has just become slow still seems steady, since its word on that is slow too.
    let is_doubtful = |at: &str| if may_wait { !node.is_up(at) } else { node.is_down(at) };
    let is_able = |id: &NodeId| {
        state.voters.get(id).is_some_and(|at| !is_doubtful(at) && node.detour(at).is_none())
            && replica.keeps_up(*id)
            && node.peers.able_to_lead(*id).is_some_and(|is_steady| is_steady || !may_wait)
    };
    let heir =
        placement.wanted.iter().copied().take_while(|id| !fit || *id != node.id).find(is_able)?;
    node.stir();
    // An election waits for the disks, and a new leader must first read all its vehicles. A lead that
    // is only misplaced, or on a node that is a little short of memory, can wait for a better time.
    let is_calm = node.disk_is_prompt() && !node.ingest.is_in_a_burst();
    if may_wait && !(node.is_between_closes(group) && is_calm) {
        return None;
    }
    Some(heir)
}

/// Whether each newcomer has acted on this placement, and there is no later one.
/// A node that an earlier placement left out may still run its old copy, and be about to delete it.
async fn is_agreed(
    node: &ClusterNode,
    group: GroupId,
    epoch: u64,
    voters: &Members,
    wanted: &Members,
) -> bool {
    let newcomers = wanted.iter().filter(|(id, _)| !voters.contains_key(id));
    let answers = voters.iter().chain(newcomers).map(async |(id, address)| {
        let theirs = node.call(address, &AskEpoch(group), Bytes::new()).await.ok();
        if voters.contains_key(id) { theirs <= Some(epoch) } else { theirs == Some(epoch) }
    });
    // All who answer may have missed a later placement together.
    let is_latest = async || {
        node.known_charter().is_err()
            || node.ask(CONTROL, &AskLatestEpoch(group)).await.is_ok_and(|latest| latest == epoch)
    };
    join_all(answers).await.into_iter().all(|agrees| agrees) && is_latest().await
}

/// Whenever this replica leads, makes the group's voters the wanted ones.
pub async fn move_voters(node: Arc<ClusterNode>, group: GroupId, replica: Arc<Replica>) {
    let mut views = node.view.subscribe();
    loop {
        node.next_tick(INTERVAL).await;
        let Some(view) = views.borrow_and_update().clone() else { return };
        let placement = &view.topology.groups[group as usize];
        let (state, wanted) = (replica.state(), view.topology.members(&placement.wanted));
        // Even with the right voters, a move that was called off may have left a learner.
        let in_place = !state.joint && *state.voters == wanted;
        if !state.leading || (in_place && node.has_confirmed(group, state.term, placement.epoch)) {
            continue;
        }
        if node.histories.of(group).is_ok_and(|it| it.awaits_recall(&node.histories)) {
            continue;
        }
        if !in_place && !is_agreed(&node, group, placement.epoch, &state.voters, &wanted).await {
            continue;
        }
        // Another leader may have made a later move meanwhile.
        if replica.state().term != state.term {
            continue;
        }
        let outdated = views.wait_for(|view| {
            view.as_ref()
                .is_none_or(|view| view.topology.groups[group as usize].epoch != placement.epoch)
        });
        let confirm = async {
            replica.reconfigure(wanted).await?;
            replica.read_barrier().await
        };
        tokio::select! {
            biased;
            outcome = confirm => {
                if outcome.is_ok() {
                    node.copies.lock().confirmed.insert(group, (state.term, placement.epoch));
                }
                if !in_place {
                    tracing::info!(group = view.topology.name(group), ?outcome, "changed voters");
                }
            }
            _ = outdated => {}
        }
    }
}
