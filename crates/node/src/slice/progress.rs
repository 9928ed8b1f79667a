//! The tasks of an attempt, as the coordinator follows them.
//!
//! Stages overlap, but each waits only for earlier ones. So whoever is still busy with the earliest
//! stage that is unfinished is holding up the slice, and nobody else can be blamed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use super::SliceNode;
use super::layout::Layout;
use super::mailbox::Run;
use super::patience;
use super::suspicion::{self, Suspicion};
use super::task::{Done, Stage, Task};
use crate::rpc::{Fault, Result, unavailable};

/// A stage that most of its nodes have not finished in this many patiences is given up, at first.
const PATIENCES_MAX: u32 = 8;
/// The least wait for stragglers in a small cluster, in an attempt that starts on time.
const STRAGGLING_MIN: Duration = Duration::from_millis(250);

const SLOWNESS_POLL: Duration = Duration::from_millis(50);

type Reply = (Stage, Address, Result<Vec<Done>>);

/// How far a stage has come.
#[derive(Default)]
struct Tally {
    nodes: usize,
    busy: BTreeSet<Address>,
    done: Vec<Done>,
}

pub struct Progress<'a> {
    node: &'a SliceNode,
    suspicion: &'a mut Suspicion,
    run: Run,
    layout: Arc<Layout>,
    /// The nodes that were known to be slow at the start. If they have a part, they are needed.
    were_slow: BTreeSet<Address>,
    /// No task is late before this: at first the close, or the attempt's start if that is later.
    due: Instant,
    calls: FuturesUnordered<BoxFuture<'a, Reply>>,
    tallies: BTreeMap<Stage, Tally>,
    /// When the last stage ended.
    lap_began: Instant,
    /// By how many milliseconds each stage ended after the one before.
    pub laps: Vec<(String, f64)>,
}

impl<'a> Progress<'a> {
    pub fn new(
        node: &'a SliceNode,
        suspicion: &'a mut Suspicion,
        run: Run,
        layout: Arc<Layout>,
        close: Instant,
    ) -> Self {
        let (calls, tallies, laps) = Default::default();
        let were_slow = node.cluster.slow_nodes();
        Self {
            node,
            suspicion,
            run,
            layout,
            were_slow,
            due: close,
            calls,
            tallies,
            lap_began: close,
            laps,
        }
    }

    /// Gives out the tasks of some stages. `body` makes a node's from its shards or parts.
    pub fn start(&mut self, stages: &[Stage], body: impl Fn(Stage, &[usize]) -> Bytes) {
        let (node, run, mut briefed) = (self.node, self.run, BTreeSet::new());
        for &stage in stages {
            let workers = self.layout.workers(stage);
            let busy = workers.keys().copied().cloned().collect();
            self.tallies.insert(stage, Tally { nodes: workers.len(), busy, done: Vec::new() });
            for (address, indices) in workers {
                let layout = briefed.insert(address).then(|| self.layout.clone());
                let (address, body) = (address.clone(), body(stage, &indices));
                let call = async move {
                    let task = Task { run, stage, indices, layout };
                    let reply = node.insist(run.slice, &address, &task, body).await;
                    (stage, address, reply)
                };
                self.calls.push(call.boxed());
            }
        }
    }

    /// Lets the tasks in hand take this long before any counts as late.
    pub fn allow(&mut self, span: Duration) {
        self.due = Instant::now() + span;
    }

    /// Ends a lap.
    pub fn note(&mut self, name: &str) {
        let now = Instant::now().max(self.due);
        let took = now - std::mem::replace(&mut self.lap_began, now);
        self.laps.push((name.to_lowercase(), took.as_secs_f64() * 1e3));
    }

    /// Waits for a stage's replies, and returns them by shard or part. Earlier stages are thereby
    /// over, so their replies must have been asked for already.
    pub async fn finish(&mut self, stage: Stage) -> Result<Vec<Done>> {
        loop {
            let (&front, _) = self.tallies.first_key_value().expect("the stage has been started");
            self.wait_for(front, stage).await?;
            self.note(&format!("{front:?}"));
            let mut done = self.tallies.remove(&front).unwrap_or_default().done;
            if front == stage {
                done.sort_by_key(|done| done.index);
                return Ok(done);
            }
        }
    }

    /// Waits until either stage is finished. It fails as soon as any task does, and also when most
    /// nodes are through the `front` and no other has been for long. The rest are then blamed,
    /// unless another attempt would need them too.
    async fn wait_for(&mut self, front: Stage, stage: Stage) -> Result<()> {
        let began = Instant::now().max(self.due);
        let (mut moved, mut reprieved, mut straggling_max) = (began, began, None);
        while [front, stage].iter().all(|stage| !self.tallies[stage].busy.is_empty()) {
            let Tally { nodes, busy, .. } = &self.tallies[&front];
            // From here on the alerts are out, and another attempt would only repeat the work.
            if 2 * busy.len() <= *nodes && front < Stage::Assign {
                straggling_max.get_or_insert_with(|| self.straggling_max(front, began));
            }
            let last = moved + PATIENCES_MAX * self.run.patience * self.suspicion.allowance();
            let deadline = straggling_max.map_or(last, |span| moved.max(reprieved) + span);
            let look_again = deadline.min(Instant::now() + SLOWNESS_POLL);
            let Ok(Some((of, worker, reply))) = timeout_at(look_again, self.calls.next()).await
            else {
                if let Some(slow) = self.slow_worker().filter(|_| front != Stage::Commit) {
                    self.suspicion.blame(&slow);
                    return Err(unavailable(format!("{slow} has become slow")));
                } else if look_again < deadline {
                    continue;
                } else if deadline < last && !self.can_do_without(busy) {
                    reprieved = deadline;
                    continue;
                }
                match straggling_max {
                    None => self.suspicion.note_overrun(),
                    Some(_) => self.suspicion.note_stragglers(self.run.patience),
                }
                let stragglers = busy.iter().filter(|_| straggling_max.is_some());
                stragglers.for_each(|node| self.suspicion.blame(node));
                return Err(unavailable(format!("the {front:?} stage took too long")));
            };
            let done = reply.inspect_err(|fault| self.account_for(&worker, fault))?;
            if let Some(tally) = self.tallies.get_mut(&of) {
                tally.busy.remove(&worker);
                tally.done.extend(done);
            }
            if of == front {
                moved = Instant::now().max(began);
            }
        }
        Ok(())
    }

    /// How long most nodes wait for the next of the rest. Starting again would cost about as much
    /// as has passed since the close, and would repeat the work that was done before it.
    fn straggling_max(&self, stage: Stage, stage_began: Instant) -> Duration {
        let is_small = self.node.view().is_ok_and(|view| view.is_small());
        // A node that stores events may only be waiting for an election.
        let is_hasty = is_small && self.run.patience == patience::FIRST && stage != Stage::Store;
        let least = if is_hasty { STRAGGLING_MIN } else { self.run.patience };
        let least = least * self.suspicion.straggling_allowance();
        least.max(2 * stage_began.elapsed()).max(self.due.elapsed()).max(self.layout.early_work)
    }

    /// A worker that has become slow since it got its part, and that another attempt could spare.
    fn slow_worker(&self) -> Option<Address> {
        let mut slow = self.node.cluster.slow_nodes();
        slow.retain(|at| self.layout.sources.contains(at) || self.layout.owners.contains(at));
        slow.retain(|at| !self.were_slow.contains(at));
        slow.first().filter(|_| self.can_do_without(&slow)).cloned()
    }

    fn can_do_without(&self, stragglers: &BTreeSet<Address>) -> bool {
        let Ok(view) = self.node.view() else { return true };
        let nodes = view.topology.nodes.values().map(|member| &member.address);
        let up = nodes.filter(|at| stragglers.contains(*at) || self.node.is_up(at));
        suspicion::spare(up.count()) > 0
    }

    fn account_for(&mut self, worker: &str, fault: &Fault) {
        self.suspicion.doubt(worker);
        if let Fault::Unreachable(silent) = fault {
            self.suspicion.blame(silent);
        }
    }
}
