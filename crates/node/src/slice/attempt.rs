//! One attempt at a slice, as the coordinator runs it: stage after stage, each a barrier.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{RouteInput, Slice};
use convoy_detect::cells;
use convoy_service::SliceStatus;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use super::layout::Layout;
use super::mailbox::Run;
use super::stages::{Done, Stage, Task};
use super::suspicion::Suspicion;
use crate::codec::{decode, entry};
use crate::control::alerts::pack;
use crate::rpc::{Fault, Result, unavailable};
use crate::{Node, routes};

/// How long most nodes wait for the rest in a slice's first attempts.
pub const PATIENCE_FIRST: Duration = Duration::from_millis(600);
/// A stage that most of its nodes have not finished in this many patiences is given up.
const PATIENCES_MAX: u32 = 8;
/// The least wait for stragglers in a small cluster, until some attempt has run out of patience.
const STRAGGLING_MIN: Duration = Duration::from_millis(250);
/// With more nodes, one that lags for a moment is common, and doing without it makes work for all.
pub const SMALL_CLUSTER_NODES_MAX: usize = 16;

pub struct Attempt<'a> {
    pub node: &'a Node,
    pub suspicion: &'a mut Suspicion,
    /// Counts the attempts that ran out of patience.
    pub timeouts: &'a mut u32,
    pub run: Run,
    pub layout: Arc<Layout>,
    /// The declared destinations and past trips that the slice takes with it.
    pub inputs: Arc<Vec<RouteInput>>,
    /// When the slice closes, or the attempt's start if that is later.
    pub close: Instant,
    pub status: SliceStatus,
}

impl Attempt<'_> {
    /// Finds the slice's events, as the control log takes them.
    pub async fn detect(&mut self) -> Result<Bytes> {
        let settings = self.node.known_charter()?.settings;
        self.stage(Stage::Scatter, &[], Duration::ZERO).await?;
        let cells = self.stage(Stage::Cluster, &[], Duration::ZERO).await?;
        let (segments, most) = (
            cells.iter().map(|cell| cell.count).sum::<usize>(),
            cells.iter().map(|cell| cell.count).max(),
        );
        self.status.segments = segments as u64;
        self.status.busiest_share = most.unwrap_or(0) as f64 / segments.max(1) as f64;

        let (began, boundaries) =
            (Instant::now(), Vec::from_iter(cells.into_iter().map(|cell| cell.bytes)));
        let stitched =
            self.node.env.compute.run(move || cells::stitch(&settings, &boundaries)).await;
        self.note("stitch", began);
        self.stage(Stage::Label, &stitched, Duration::ZERO).await?;
        let reports = self.stage(Stage::Nominate, &[], Duration::ZERO).await?;
        let reports = Vec::from_iter(reports.into_iter().map(|done| done.bytes));
        let conclude = self.node.env.compute.run(move || routes::conclude(&reports));
        let ((count, bytes), reduced) = tokio::join!(biased; conclude, self.reduce());
        let mut reduced = reduced?;
        reduced.extend((count > 0).then(|| Done { count, bytes, ..Done::default() }));
        self.status.events = reduced.iter().map(|part| part.count as u64).sum();
        let chunks: Vec<_> =
            reduced.into_iter().map(|part| part.bytes).filter(|chunk| !chunk.is_empty()).collect();
        Ok(entry(&Bytes::new(), &pack(&chunks)))
    }

    /// Has the owners find the group events, in a second round for the blocks that need one.
    async fn reduce(&mut self) -> Result<Vec<Done>> {
        let mut reduced = self.stage(Stage::Reduce, &[], Duration::ZERO).await?;
        let wanted: Bytes = reduced.iter().flat_map(|part| &part.wanted).copied().collect();
        if !wanted.is_empty() {
            let wanted = vec![wanted; self.layout.sources.len()];
            self.stage(Stage::Recall, &wanted, Duration::ZERO).await?;
            reduced.extend(self.stage(Stage::Resume, &[], Duration::ZERO).await?);
        }
        Ok(reduced)
    }

    /// Gets the group events into the annexes, if there are any. Only then may they be published.
    pub async fn store(&mut self) -> Result<()> {
        let annexes = self.node.view()?.topology.annexes;
        if annexes == 0 {
            return Ok(());
        }
        let replies = self.stage(Stage::Store, &[], Duration::ZERO).await?;
        let held: Vec<Vec<Slice>> = replies.iter().map(|done| decode(&done.bytes)).collect();
        let is_whole = |annex: usize| held.iter().any(|held| held[annex] >= self.run.slice);
        let mixed = || unavailable("another attempt's events came in between");
        (0..annexes).all(is_whole).then_some(()).ok_or_else(mixed)
    }

    /// Gets the outcome into every shard's log, one shard after another over `spread`. Returns the
    /// slice's lesson.
    pub async fn commit(&mut self, spread: Duration) -> Result<Bytes> {
        self.stage(Stage::Assign, &[], Duration::ZERO).await?;
        let destinations = routes::deal(&self.inputs, self.layout.sources.len());
        let parts = self.stage(Stage::Commit, &destinations, spread).await?;
        let (parts, inputs) =
            (Vec::from_iter(parts.into_iter().map(|done| done.bytes)), self.inputs.clone());
        Ok(self.node.env.compute.run(move || routes::lesson(&parts, &inputs)).await)
    }

    pub fn note(&mut self, name: &str, began: Instant) {
        self.status.stages.push((name.to_lowercase(), began.elapsed().as_secs_f64() * 1e3));
    }

    /// Runs a stage's steps. It fails as soon as one does, and also when most nodes have long been
    /// waiting for the rest, which are then blamed.
    async fn stage(
        &mut self,
        stage: Stage,
        bodies: &[Bytes],
        spread: Duration,
    ) -> Result<Vec<Done>> {
        let (node, run, layout) = (self.node, self.run, self.layout.clone());
        let workers = layout.workers(stage);
        let step = async |index: usize| {
            if !spread.is_zero() {
                sleep(spread.mul_f64(index as f64 / workers.len() as f64)).await;
            }
            let task = Task { run, stage, index, layout: layout.clone() };
            (
                index,
                node.call(&workers[index], &task, bodies.get(index).cloned().unwrap_or_default())
                    .await,
            )
        };
        let mut steps: FuturesUnordered<_> = (0..workers.len()).map(step).collect();
        let began = Instant::now().max(self.close);
        let mut deadline = began + spread + PATIENCES_MAX * run.patience;
        let (mut done, nodes) = (BTreeMap::new(), BTreeSet::from_iter(workers).len());
        let mut stragglers = BTreeSet::new();
        loop {
            match timeout_at(deadline, steps.next()).await {
                Ok(None) => break,
                Ok(Some((index, Ok(reply)))) => drop(done.insert(index, reply)),
                Ok(Some((index, Err(fault)))) => {
                    // A letter that is not taken in time looks like silence.
                    *self.timeouts += u32::from(began.elapsed() > run.patience);
                    return Err(self.account_for(&workers[index], fault));
                }
                Err(_) => {
                    *self.timeouts += 1;
                    stragglers.into_iter().for_each(|node: &String| self.suspicion.blame(node));
                    return Err(unavailable(format!("the {stage:?} stage took too long")));
                }
            }
            let pending = (0..workers.len()).filter(|index| !done.contains_key(index));
            let busy: BTreeSet<_> = pending.map(|index| &workers[index]).collect();
            if 2 * busy.len() <= nodes && stage != Stage::Commit {
                if stragglers.is_empty() {
                    deadline = Instant::now() + self.straggling_max(stage, began);
                }
                stragglers = busy;
            }
        }
        self.note(&format!("{stage:?}"), began);
        Ok(done.into_values().collect())
    }

    /// How long most nodes wait for the rest. Starting again would cost about as much as has passed
    /// since the close.
    fn straggling_max(&self, stage: Stage, stage_began: Instant) -> Duration {
        let is_small = self.node.view().is_ok_and(|view| view.size() <= SMALL_CLUSTER_NODES_MAX);
        // A node that stores events may only be waiting for an election.
        let is_hasty = is_small && *self.timeouts == 0 && stage != Stage::Store;
        let least = if is_hasty { STRAGGLING_MIN } else { self.run.patience };
        least.max(2 * stage_began.elapsed()).max(self.close.elapsed())
    }

    fn account_for(&mut self, worker: &str, fault: Fault) -> Fault {
        self.suspicion.doubt(worker);
        if let Fault::Unreachable(silent) = &fault {
            self.suspicion.blame(silent);
        }
        fault
    }
}
