//! A bounded queue that merges its callers' batches, and shares out the verdicts.

use std::time::Duration;

use convoy_core::{FixBatch, Verdict};
use convoy_service::ServiceError;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use super::beat::Beat;
use crate::rpc::{Fault, Result};

/// A batch this large gains nothing by waiting for more.
const FULL_FIXES: usize = 4096;

/// Batches merged, and who waits for each.
#[derive(Default)]
pub struct Load {
    pub fixes: FixBatch,
    is_urgent: bool,
    callers: Vec<(usize, oneshot::Sender<Result<Vec<Verdict>>>)>,
}

pub struct Queue {
    fixes_max: usize,
    waiting: Mutex<Load>,
    beat: Mutex<Beat>,
    filled: Notify,
}

impl Queue {
    pub fn new(fixes_max: usize, beat: Beat) -> Self {
        Self { fixes_max, waiting: Mutex::default(), beat: Mutex::new(beat), filled: Notify::new() }
    }

    /// Queues a batch at once, and gives its verdicts later.
    pub fn push(
        &self,
        fixes: FixBatch,
        is_urgent: bool,
    ) -> impl Future<Output = Result<Vec<Verdict>>> + use<> {
        let (caller, answer) = oneshot::channel();
        self.beat.lock().note_batch(Instant::now());
        let mut waiting = self.waiting.lock();
        if waiting.fixes.len() >= self.fixes_max {
            caller
                .send(Err(ServiceError::Overloaded("a shard's queue is full".into()).into()))
                .ok();
        } else {
            waiting.callers.push((fixes.len(), caller));
            if is_urgent {
                waiting.is_urgent = true;
                self.filled.notify_one();
            }
            if waiting.fixes.is_empty() {
                waiting.fixes = fixes;
                self.filled.notify_one();
            } else {
                waiting.fixes.append(&fixes);
            }
        }
        async { answer.await.unwrap_or(Err(Fault::Elsewhere(None))) }
    }

    pub async fn until_filled(&self) {
        while self.waiting.lock().callers.is_empty() {
            self.filled.notified().await;
        }
    }

    /// Waits until it is time to [`Self::take`] a load: at once if batches are sparse or there is
    /// plenty, else for as long after its first batch as `linger` says, given the beat.
    pub async fn ripen(&self, linger: impl FnOnce(Duration) -> Duration) {
        self.until_filled().await;
        if !self.beat.lock().is_sparse() && self.waiting.lock().fixes.len() < FULL_FIXES {
            let beat = self.beat.lock().length();
            self.linger(linger(beat)).await;
        }
    }

    /// Waits for so long, or until an urgent batch is queued.
    pub async fn linger(&self, span: Duration) {
        let until_urgent = async {
            while !self.waiting.lock().is_urgent {
                self.filled.notified().await;
            }
        };
        timeout(span, until_urgent).await.ok();
    }

    pub fn take(&self) -> Load {
        std::mem::take(&mut self.waiting.lock())
    }

    /// Shares out the outcome of a load that set out at `sent`.
    pub fn answer(&self, load: Load, sent: Instant, outcome: Result<Vec<Verdict>>) {
        if outcome.is_ok() {
            self.beat.lock().note_answer(sent.elapsed());
        }
        let mut start = 0;
        for (count, caller) in load.callers {
            let share = outcome.as_ref().map(|verdicts| verdicts[start..start + count].to_vec());
            caller.send(share.map_err(Fault::clone)).ok();
            start += count;
        }
    }
}
