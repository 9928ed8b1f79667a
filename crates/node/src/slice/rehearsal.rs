//! The work on a slice that is done before it closes.
//!
//! A source works out its segments and looks at its trips early, and again just before the close.
//! Each pass redoes only the vehicles with new fixes, so little is left for after the seal. The
//! shard's other follower, its understudy, works out the segments too, in case the source is lost.
//! It does not repeat the looks: the source's [`Brief`] of them is enough to give the alerts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_detect::Segments;
use convoy_replica::{Replica, ReplicaState};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::SliceNode;
use super::layout::Layout;
use super::mailbox::{Run, superseded};
use super::patience::until_lost;
use crate::clock::until_close;
use crate::routes;
use crate::rpc::{Call, Fault, PATIENCE, Result, unavailable};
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

async fn work_out_segments(machine: &ShardMachine, slice: Slice) -> Result<()> {
    begun(machine, slice).await;
    machine.study(move |state| segments(state, slice).map(drop)).await
}

async fn pass(node: &SliceNode, machine: &ShardMachine, slice: Slice) -> Result<()> {
    work_out_segments(machine, slice).await?;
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

/// A source's part. Work that has not started by the seal is dropped.
pub async fn until_sealed(
    node: &SliceNode,
    shard: usize,
    copy: &ShardCopy,
    run: Run,
) -> Result<()> {
    let (machine, slice) = (&*copy.machine, run.slice);
    let passes = async {
        pass(node, machine, slice).await?;
        brief_understudy(node, copy, Brief { shard, slice }).await;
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

/// An understudy's part.
#[derive(Serialize, Deserialize)]
pub struct Rehearse {
    shard: usize,
    slice: Slice,
}

impl Call for Rehearse {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = ();

    async fn serve(self, node: &Arc<SliceNode>, _: Bytes) -> Result<()> {
        let machine = &node.shards.copy(self.shard)?.machine;
        tokio::select! {
            biased;
            () = sealed(machine, self.slice) => Ok(()),
            outcome = work_out_segments(machine, self.slice) => outcome,
        }
    }
}

/// Nothing waits for the understudies. They start a moment after the sources, to queue behind them.
pub fn call_understudies(node: &SliceNode, slice: Slice, layout: &Layout) {
    for (shard, address) in layout.understudies.iter().cloned() {
        let caller = node.shared();
        node.spawn(async move {
            sleep(LAST_PASS).await;
            let call = Rehearse { shard, slice };
            drop(timeout(PATIENCE, caller.call(&address, &call, Bytes::new())).await);
        });
    }
}

/// Leaves a source's brief, which is the call's body, with its understudy. It is read only if that
/// takes over. Without one, the understudy then makes all the looks itself.
#[derive(Serialize, Deserialize)]
pub struct Brief {
    shard: usize,
    slice: Slice,
}

impl Call for Brief {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = ();

    async fn serve(self, node: &Arc<SliceNode>, body: Bytes) -> Result<()> {
        let machine = &node.shards.copy(self.shard)?.machine;
        begun(machine, self.slice).await;
        let keep = |state: &State| {
            let is_in_hand = state.shard.next() == self.slice;
            is_in_hand.then(|| *state.brief.lock() = Some(body)).ok_or_else(superseded)
        };
        machine.peek(keep).await
    }
}

/// The understudy is the shard's other follower. Nothing waits for its answer. With a copy already
/// silent there is no point: the shard could not go on without this one too.
async fn brief_understudy(node: &SliceNode, copy: &ShardCopy, call: Brief) {
    let (log, slice) = (copy.replica.state(), call.slice);
    let mut others = log.voters.iter().filter(|(id, _)| **id != node.id);
    if !copy.machine.charter.settings.routes || others.clone().any(|(_, at)| !node.is_up(at)) {
        return;
    }
    let understudy = others.find(|(id, _)| Some(**id) != log.leader);
    let Some(address) = understudy.map(|(_, at)| at.clone()) else { return };
    let brief = move |state: &State| {
        Some(state.assessment.lock().as_ref().filter(|_| state.shard.next() == slice)?.brief())
    };
    let Some(brief) = copy.machine.study(brief).await else { return };
    let caller = node.shared();
    node.spawn(async move {
        drop(timeout(PATIENCE, caller.call(&address, &call, brief.into())).await);
    });
}
