//! Sends generated traffic to a cluster as it happens on the cluster's clock.
//!
//! The load is open-loop: each batch leaves at its scheduled time, however the earlier ones fared.
//! A thread makes batches some seconds ahead, so making them never delays sending them.

use std::ops::Range;

use convoy_client::{ClientError, Clock, Rows, Sender};
use convoy_core::{FixBatch, Millis};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::mpsc;

use crate::{Outage, Report, Stream, World};

/// Reports that arrive within this much real time share a request.
const TICK_MS: Millis = 20;
const SECONDS_AHEAD: usize = 6;
/// How many vehicles one thread keeps up with, in a backlog too.
const VEHICLES_A_THREAD: usize = 3_000_000;
/// The span of a run with no end: ten years.
const ENDLESS_S: u32 = 315_360_000;

/// A run that is about to start.
pub struct Live {
    stream: Stream,
    pool: ThreadPool,
    clock: Clock,
    span_ms: Range<Millis>,
}

impl Live {
    /// Lays the paths, which blocks for about a second for each million vehicles, and schedules the
    /// run to start just after. Without a duration, it never ends.
    pub fn new(world: &World, clock: Clock, duration_s: Option<u32>) -> Self {
        Self::scheduled(world, clock, |lead_ms| {
            let from_ms = clock.now_ms() + lead_ms;
            from_ms..from_ms + Millis::from(duration_s.unwrap_or(ENDLESS_S)) * 1_000
        })
    }

    /// Like [`Self::new`], for a run at a time of the caller's choice.
    pub fn during(world: &World, clock: Clock, span_ms: Range<Millis>) -> Self {
        Self::scheduled(world, clock, |_| span_ms)
    }

    pub fn with_outage(self, outage: Option<Outage>) -> Self {
        Self { stream: self.stream.with_outage(outage), ..self }
    }

    /// `schedule` is told how long the first batches take to make.
    fn scheduled(
        world: &World,
        clock: Clock,
        schedule: impl FnOnce(Millis) -> Range<Millis>,
    ) -> Self {
        let depots = world.lay_paths();
        let vehicles = world.vehicles() as usize / world.part().count;
        let threads = 1 + vehicles * clock.speed() as usize / VEHICLES_A_THREAD;
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "traffic".into());
        let pool = pool.build().expect("threads can be started");
        let lead_ms = (50 + vehicles / threads / 1_000) as Millis * Millis::from(clock.speed());
        let span_ms = schedule(lead_ms);
        Self { stream: world.stream_on(depots, span_ms.clone()), pool, clock, span_ms }
    }

    /// When the run starts and ends, on the cluster's clock.
    pub fn span_ms(&self) -> Range<Millis> {
        self.span_ms.clone()
    }

    /// Offers every report that arrives within the span, and stops if the future is dropped. It
    /// does not wait for the last answers: [`Sender::finish`] does. A fix's tag is the time
    /// at which it was due.
    pub async fn drive(self, sender: &Sender) -> Result<(), ClientError> {
        let offer = |fixes, due_ms| sender.offer(Rows::new(fixes, due_ms as u64));
        self.drive_into(sender.options().batch, offer).await
    }

    /// Like [`Self::drive`], but hands each batch of at most `batch` fixes to a function.
    pub async fn drive_into<E>(
        self,
        batch: u32,
        offer: impl Fn(FixBatch, Millis) -> Result<(), E>,
    ) -> Result<(), E> {
        let Self { stream, pool, clock, span_ms } = self;
        let tick_ms = TICK_MS * Millis::from(clock.speed());
        let seconds = ((span_ms.end - span_ms.start) / 1_000) as usize;
        let (made, mut to_send) = mpsc::channel(SECONDS_AHEAD);
        pool.spawn(move || {
            for reports in stream.take(seconds) {
                if made.blocking_send(batches(&reports, tick_ms, batch as usize)).is_err() {
                    return;
                }
            }
        });
        while let Some(second) = to_send.recv().await {
            for (due_ms, fixes) in second {
                tokio::time::sleep_until(clock.instant_of(due_ms)).await;
                offer(fixes, due_ms)?;
            }
        }
        Ok(())
    }
}

/// Cuts reports into batches, each due when its last report arrives.
fn batches(reports: &[Report], tick_ms: Millis, batch: usize) -> Vec<(Millis, FixBatch)> {
    let ticks = reports.chunk_by(|a, b| a.received_ms / tick_ms == b.received_ms / tick_ms);
    let chunks = Vec::from_iter(ticks.flat_map(|tick| tick.chunks(batch))).into_par_iter();
    chunks.map(|chunk| (chunk[chunk.len() - 1].received_ms, Report::pack(chunk).fixes)).collect()
}
