//! The work on a slice that is done before it closes.
//!
//! A source works out its segments and looks at its trips early, and again just before the close.
//! Each pass redoes only the vehicles with new fixes, so little is left for after the seal.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::Slice;
use convoy_detect::Segments;
use convoy_replica::{Replica, ReplicaState};
use tokio::time::sleep;

use super::SliceNode;
use super::mailbox::{Run, superseded};
use super::patience::until_lost;
use crate::clock::until_close;
use crate::routes;
use crate::rpc::{Fault, Result, unavailable};
use crate::shard::{ShardCopy, ShardMachine, State};

/// The last pass starts this long before the close, and [`LAST_PASS_A_VEHICLE`] more for each.
const LAST_PASS: Duration = Duration::from_millis(40);
const LAST_PASS_A_VEHICLE: Duration = Duration::from_nanos(400);

/// The slice's segments as things stand, reusing what an earlier call has worked out.
pub fn segments(state: &State, slice: Slice) -> Result<Arc<Segments>> {
    if state.shard.next() != slice || state.shard.map_version().is_none() {
        return Err(superseded());
    }
    let mut kept = state.segments.lock();
    match &mut *kept {
        Some(segments) => drop(state.shard.revise(Arc::make_mut(segments))),
        None => *kept = Some(Arc::new(state.shard.segments())),
    }
    kept.clone().ok_or_else(superseded)
}

async fn pass(node: &SliceNode, machine: &ShardMachine, slice: Slice) -> Result<()> {
    machine.study(move |state| segments(state, slice).map(drop)).await?;
    let Ok(knowledge) = node.routes.knowledge(slice).await else { return Ok(()) };
    let assess = move |state: &State| {
        drop(routes::assess(state, &*segments(state, slice)?, &knowledge));
        Ok(())
    };
    machine.study(assess).await
}

async fn begun(machine: &ShardMachine, slice: Slice) {
    machine.progress.subscribe().wait_for(|progress| progress.has_reached(slice)).await.ok();
}

async fn sealed(machine: &ShardMachine, slice: Slice) {
    let mut progress = machine.progress.subscribe();
    progress
        .wait_for(|progress| progress.has_reached(slice) && progress.sealed >= slice)
        .await
        .ok();
}

/// Returns if a copy cannot expect the seal: it has moved to another node, or has heard from no
/// leader for `patience`, which an election would have ended.
async fn stranded(replica: &Replica, patience: Duration) -> Fault {
    let hold = |state: ReplicaState| state.current.then_some(state.leader.is_some());
    until_lost(replica, patience, hold).await;
    unavailable("a source no longer has its copy, or that has no leader")
}

/// Waits until a source has folded in the slice before.
pub async fn until_begun(copy: &ShardCopy, run: Run) -> Result<()> {
    tokio::select! {
        biased;
        () = begun(&copy.machine, run.slice) => Ok(()),
        fault = stranded(&copy.replica, run.patience) => Err(fault),
    }
}

/// Makes the passes. Work that has not started by the seal is dropped.
pub async fn until_sealed(node: &SliceNode, copy: &ShardCopy, run: Run) -> Result<()> {
    let (machine, slice) = (&*copy.machine, run.slice);
    let passes = async {
        pass(node, machine, slice).await?;
        let (charter, vehicles) = (&machine.charter, machine.progress.borrow().vehicles);
        let left = until_close(charter, slice, node.readers_ms());
        if let Some(idle) = left.checked_sub(LAST_PASS + LAST_PASS_A_VEHICLE * vehicles as u32) {
            sleep(idle).await;
            pass(node, machine, slice).await?;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = sealed(machine, slice) => Ok(()),
        fault = stranded(&copy.replica, run.patience) => Err(fault),
        failure = passes => failure,
    }
}
