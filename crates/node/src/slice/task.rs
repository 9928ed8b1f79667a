//! A node's share of one stage, as the coordinator asks for it.
//!
//! The coordinator asks for most stages at once, before the close, and each waits for its own
//! letters. So no data waits for the coordinator, which still sees how far every node has come.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_net::Address;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::SliceNode;
use super::layout::Layout;
use super::mailbox::{Run, superseded};
use super::stages::Step;
use crate::rpc::{Call, Result};

/// The stages. Each waits only for earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// A source sends its segments to the owners, and after the seal what has changed.
    Scatter,
    /// An owner clusters its cell, and replies with the boundary.
    Cluster,
    /// An owner takes the stitched boundary, and sends the labels to the sources.
    Label,
    /// A source sends the vehicles that may be in a group to the owners.
    Nominate,
    /// An owner finds groups and IDs, and tells the sources which blocks it had to defer.
    Reduce,
    /// A source sends the owners the rest of those blocks' vehicles.
    Recall,
    /// An owner then decides those blocks.
    Resume,
    /// A source replies with its route and pace events. No other node waits for them, so it looks for
    /// them in the gaps between the stages above.
    Report,
    /// With annexes, an owner commits its events as it finds them, and replies with the latest slice
    /// that each annex then had whole. Without, they are in the replies to `Reduce` and `Resume`.
    Store,
    /// An owner sends the changed IDs to the sources.
    Assign,
    /// A source sends the owners its segments of the earlier slice that is judged again.
    Rescatter,
    /// As [`Self::Cluster`], for those.
    Recluster,
    /// As [`Self::Label`], for those.
    Relabel,
    /// A source commits the outcome to its shard's log, and replies with its part of the lesson.
    Commit,
}

impl Layout {
    /// The nodes that run a stage, each with its shards or parts.
    pub fn workers(&self, stage: Stage) -> BTreeMap<&Address, Vec<usize>> {
        use Stage::*;
        let places = match stage {
            Scatter | Nominate | Recall | Report | Rescatter | Commit => &self.sources,
            Cluster | Label | Reduce | Resume | Store | Assign | Recluster | Relabel => {
                &self.owners
            }
        };
        let mut workers = BTreeMap::<_, Vec<_>>::new();
        for (index, address) in places.iter().enumerate() {
            workers.entry(address).or_default().push(index);
        }
        workers
    }
}

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub run: Run,
    pub stage: Stage,
    /// The shards or parts.
    pub indices: Vec<usize>,
    /// Of the tasks that a node is sent together, only the first has it.
    pub layout: Option<Arc<Layout>>,
}

/// What a shard or part tells the coordinator.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Done {
    pub index: usize,
    /// The segments that an owner clustered, or the events that it found.
    pub count: usize,
    /// The [digest](crate::control::continuity::digest) of those events.
    pub digest: u64,
    pub bytes: Bytes,
}

/// Stops a step when its call is dropped, unless the call may come again.
struct Attendance<'a> {
    node: &'a SliceNode,
    slice: Slice,
    stop: CancellationToken,
}

impl Drop for Attendance<'_> {
    fn drop(&mut self) {
        if self.node.grace(self.slice).is_zero() {
            self.stop.cancel();
        }
    }
}

impl Call for Task {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = Vec<Done>;

    /// The work is done once, apart from the call, so that a repeated call finds it under way.
    async fn serve(self, node: &Arc<SliceNode>, body: Bytes) -> Result<Vec<Done>> {
        let Self { run, stage, indices, layout } = self;
        if layout.is_some() {
            node.mailbox.keep(run, |desk| desk.layout = layout)?;
        }
        let fresh = CancellationToken::new();
        let (stop, is_new) = node.mailbox.with(run, |desk| {
            let is_new = !desk.steps.contains_key(&stage);
            let step = desk.steps.entry(stage).or_insert((fresh.clone(), fresh.drop_guard()));
            Some((step.0.clone(), is_new))
        })?;
        if is_new {
            let (worker, stop) = (node.clone(), stop.clone());
            node.spawn(async move {
                let work = async {
                    let layout = worker.mailbox.until(run, |desk| desk.layout.clone()).await?;
                    Step { node: &worker, run, layout, indices }.take(stage, body).await
                };
                let outcome = stop.run_until_cancelled(work).await;
                let outcome = outcome.unwrap_or_else(|| Err(superseded()));
                tracing::debug!(run.slice, run.number, ?stage, ok = outcome.is_ok(), "done");
                worker.mailbox.keep(run, |desk| desk.outcomes.insert(stage, outcome)).ok();
            });
        }
        let _attendance = Attendance { node, slice: run.slice, stop };
        node.mailbox.outcome(run, stage).await
    }
}
