//! A second attempt, begun as soon as a node falls silent or lags, long before it is given up.
//!
//! The coordinator's node hedges against a silent worker. Against a silent coordinator, the first
//! of the control log's other voters does. A hedge only detects, beside the attempt that is held
//! up, and writes to no log. So a false alarm costs only CPU: the hedge is dropped as soon as the
//! node is heard again. Otherwise the coordinator's next survey finds it, whichever node is the
//! coordinator by then, and [`Adopt`]s it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_net::Address;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::SliceNode;
use super::attempt::{Attempt, Detected};
use super::layout::Layout;
use super::mailbox::{Run, superseded};
use super::survey;
use super::suspicion::Suspicion;
use crate::clock::until_close;
use crate::control::ControlCopy;
use crate::rpc::{Call, Result};

const POLL: Duration = Duration::from_millis(10);
const IDLE_POLL: Duration = Duration::from_millis(200);
/// How long before a close the watch begins.
const WATCH_AHEAD: Duration = Duration::from_millis(100);
/// A slice that is later than this has a worse trouble than one silent node.
const WATCH_FOR: Duration = Duration::from_secs(3);
const FALSE_ALARMS_A_SLICE_MAX: u32 = 2;

/// What a hedge hands to the coordinator, which publishes it and commits the outcome.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub run: Run,
    pub layout: Arc<Layout>,
    pub detected: Detected,
}

/// This node's hedge, running or finished, until it is adopted or dropped.
#[derive(Default)]
pub struct Hedge(Mutex<Option<(Slice, oneshot::Receiver<Offer>)>>);

impl Hedge {
    pub fn is_on_offer(&self, slice: Slice) -> bool {
        self.0.lock().as_ref().is_some_and(|(of, _)| *of == slice)
    }

    /// Drops the hedge, unless it has been adopted.
    fn withdraw(&self) {
        *self.0.lock() = None;
    }
}

/// Takes a node's hedge of a slice, and waits for it to finish.
#[derive(Serialize, Deserialize)]
pub struct Adopt(pub Slice);

impl Call for Adopt {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = Offer;

    async fn serve(self, node: &Arc<SliceNode>, _: Bytes) -> Result<Offer> {
        let offer = node.hedge.0.lock().take_if(|(slice, _)| *slice == self.0);
        offer.ok_or_else(superseded)?.1.await.map_err(|_| superseded())
    }
}

pub async fn run(node: Arc<SliceNode>) {
    let mut watched = None;
    loop {
        match due(&node).filter(|(_, slice, _)| watched < Some(*slice)) {
            Some((control, slice, left)) if left <= WATCH_AHEAD => {
                watched = Some(slice);
                watch(&node, &control, slice).await;
            }
            Some((_, _, left)) if left < WATCH_AHEAD + IDLE_POLL => sleep(left - WATCH_AHEAD).await,
            _ => node.next_tick(IDLE_POLL).await,
        }
    }
}

/// The slice that is to be published next, and the time until it closes.
fn due(node: &SliceNode) -> Option<(Arc<ControlCopy>, Slice, Duration)> {
    let (control, charter) = (node.control.copy().ok()?, node.known_charter().ok()?);
    let slice = *control.machine.settled.borrow() + 1;
    let left = until_close(&charter, slice, node.readers_ms());
    let is_due = slice > *control.machine.published.borrow() && control.replica.state().current;
    (is_due && !node.is_resting() && node.view().ok()?.is_small()).then_some((control, slice, left))
}

/// Starts hedges as they are called for, until one has run its course or the slice is published.
async fn watch(node: &SliceNode, control: &ControlCopy, slice: Slice) {
    let (until, mut false_alarms) = (Instant::now() + WATCH_FOR, 0);
    while *control.machine.published.borrow() < slice && Instant::now() < until {
        let Some(silent) = culprit(node, control, slice) else {
            sleep(POLL).await;
            continue;
        };
        tracing::info!(slice, silent, "hedging");
        let (mut sender, receiver) = oneshot::channel();
        *node.hedge.0.lock() = Some((slice, receiver));
        let outcome = tokio::select! {
            biased;
            () = sender.closed() => None,
            () = withdraw_when_needless(node, slice, &silent) => None,
            outcome = detect(node, control, slice, &silent) => Some(outcome),
        };
        match outcome {
            Some(Ok(offer)) => return drop(sender.send(offer)),
            Some(Err(fault)) => {
                tracing::info!(slice, %fault, "the hedge failed");
                return node.hedge.withdraw();
            }
            None => tracing::info!(slice, "dropped the hedge"),
        }
        false_alarms += 1;
        if false_alarms == FALSE_ALARMS_A_SLICE_MAX {
            return;
        }
    }
}

/// The one silent node that it falls to this node to hedge against.
fn culprit(node: &SliceNode, control: &ControlCopy, slice: Slice) -> Option<Address> {
    let state = control.replica.state();
    if state.leading {
        let (_, layout) = node.mailbox.main_attempt(slice)?;
        let workers = layout.sources.iter().chain(&layout.owners);
        let mut silent: BTreeSet<_> = workers.filter(|at| !node.is_up(at)).collect();
        // A worker that is known to be down fails the attempt by itself.
        silent.pop_first().filter(|at| silent.is_empty() && !node.is_down(at)).cloned()
    } else {
        let leader = state.leader?;
        let deputy = state.voters.keys().find(|id| **id != leader);
        let address = state.voters.get(&leader).filter(|_| deputy == Some(&node.id))?;
        (!node.is_up(address)).then(|| address.clone())
    }
}

/// Never returns. The hedge is needless once the node is heard, or another attempt has begun.
async fn withdraw_when_needless(node: &SliceNode, slice: Slice, silent: &str) {
    let main_run = || node.mailbox.main_attempt(slice).map(|(run, _)| run);
    let held_up = main_run();
    while !node.is_up(silent) && main_run() == held_up {
        sleep(POLL).await;
    }
    node.hedge.withdraw();
    std::future::pending().await
}

async fn detect(
    node: &SliceNode,
    control: &ControlCopy,
    slice: Slice,
    silent: &Address,
) -> Result<Offer> {
    let (view, charter) = (node.view()?, node.known_charter()?);
    let (inputs, continuity) = {
        let state = control.machine.state.lock();
        let is_in_hand = state.alerts.settled + 1 == slice;
        is_in_hand
            .then(|| (state.school.inputs.current.clone(), state.continuity))
            .ok_or_else(superseded)?
    };
    let began = Instant::now();
    let avoid = [silent.clone()].into();
    let findings = survey::take(node, &view.topology, slice, &avoid, None).await;
    let findings = findings.whole(&view.topology)?;
    if !findings.all_at(slice) {
        return Err(superseded());
    }
    let (term, number) = (control.replica.state().term, node.meters.calls.load(Relaxed));
    let left = until_close(&charter, slice, node.readers_ms());
    let run = Run { slice, term, number, hedger: Some(node.id), patience: node.patience(slice) };
    let layout = Arc::new(Layout::choose(&findings, &view.topology, &charter, slice, continuity));
    let (survey_ms, mut suspicion) = (began.elapsed().as_secs_f64() * 1e3, Suspicion::default());
    let mut attempt = Attempt::new(node, &mut suspicion, run, layout.clone(), inputs, left);
    attempt.progress.laps.push(("survey".into(), survey_ms));
    Ok(Offer { run, layout, detected: attempt.detect().await? })
}
