//! What a node holds between the stages of an attempt. Only the newest slice is kept, and of
//! that, the coordinator's newest attempt and each hedger's.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_detect::cells::{Clustered, Routing};
use convoy_detect::chain::Reducer;
use convoy_detect::{Draft, Motions};
use convoy_replica::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::layout::Layout;
use super::post::Post;
use super::task::{Done, Stage};
pub use crate::base::run::{Run, superseded};
use crate::rpc::Result;

/// The term and number of a coordinator's attempt.
pub type AttemptId = (u64, u64);

#[derive(Default)]
pub struct Desk {
    run: Run,
    pub layout: Option<Arc<Layout>>,
    /// The steps that have begun. Each stops with its guard.
    pub steps: BTreeMap<Stage, (CancellationToken, DropGuard)>,
    pub outcomes: BTreeMap<Stage, Result<Vec<Done>>>,
    /// By kind and recipient, then by sender. Each is a shard or a part.
    pub mail: BTreeMap<(Post, usize), BTreeMap<usize, Bytes>>,
    /// By shard.
    pub routings: BTreeMap<usize, Routing>,
    pub drafts: BTreeMap<usize, Draft>,
    /// What is kept of the segments of the slice that is judged again.
    pub second_segments: BTreeMap<usize, (Motions, Routing)>,
    /// By part.
    pub clusters: BTreeMap<usize, Clustered>,
    pub reducers: BTreeMap<usize, Reducer>,
    pub has_deferred: BTreeMap<usize, bool>,
    /// By round and part: chunks of events, each with its annex.
    pub events: BTreeMap<(Post, usize), Vec<(usize, Bytes)>>,
}

#[derive(Default)]
pub struct Mailbox {
    /// By hedger.
    desks: Mutex<BTreeMap<Option<NodeId>, Desk>>,
    changed: Notify,
}

impl Mailbox {
    pub fn with<T>(&self, run: Run, work: impl FnOnce(&mut Desk) -> Option<T>) -> Result<T> {
        let mut desks = self.desks.lock();
        let in_hand = desks.values().next().map(|desk| desk.run.slice);
        if in_hand > Some(run.slice) {
            return Err(superseded());
        } else if in_hand < Some(run.slice) {
            desks.clear();
            self.changed.notify_waiters();
        }
        let desk = desks.entry(run.hedger).or_insert_with(|| Desk { run, ..Desk::default() });
        if run > desk.run {
            *desk = Desk { run, ..Desk::default() };
            self.changed.notify_waiters();
        }
        (run == desk.run).then(|| work(desk)).flatten().ok_or_else(superseded)
    }

    /// Keeps something for a later stage.
    pub fn keep<T>(&self, run: Run, put: impl FnOnce(&mut Desk) -> T) -> Result<()> {
        self.with(run, |desk| Some(put(desk)))?;
        self.changed.notify_waiters();
        Ok(())
    }

    /// Waits until `take` finds what it needs.
    pub async fn until<T>(&self, run: Run, take: impl Fn(&mut Desk) -> Option<T>) -> Result<T> {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = self.with(run, |desk| Some(take(desk)))? {
                return Ok(found);
            }
            changed.await;
        }
    }

    /// Waits for this node's share of a stage to end.
    pub async fn outcome(&self, run: Run, stage: Stage) -> Result<Vec<Done>> {
        self.until(run, |desk| desk.outcomes.get(&stage).cloned()).await?
    }

    pub fn latest_layout(&self) -> Option<Arc<Layout>> {
        self.desks.lock().values().find_map(|desk| desk.layout.clone())
    }

    /// An annex drops one attempt's parts when another's come. So an attempt that has been given up, and
    /// still waits for an annex's leader, must not store beside the hedge that takes its place.
    pub fn stop_storing(&self, given_up: AttemptId) {
        if let Some(Desk { run, steps, .. }) = self.desks.lock().get(&None)
            && (run.term, run.number) <= given_up
            && let Some((stop, _)) = steps.get(&Stage::Store)
        {
            stop.cancel();
        }
    }

    /// The coordinator's latest attempt at a slice, if this node has a part in it.
    pub fn main_attempt(&self, slice: Slice) -> Option<(Run, Arc<Layout>)> {
        let desks = self.desks.lock();
        let desk = desks.get(&None).filter(|desk| desk.run.slice == slice)?;
        Some((desk.run, desk.layout.clone()?))
    }
}
