//! Has a node's copies take turns at work that needs much memory for a while.
//!
//! A node that returns finds all its copies behind at once.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Work that needs more goes alone.
const BYTES_MAX: u32 = 64 << 20;
/// Work that takes longer goes on, but no longer keeps others waiting. It may itself be waiting for
/// a slow link or a lost file.
const TURN_MAX: Duration = Duration::from_secs(10);

/// A queue for such work.
pub struct Turns(Semaphore);

impl Default for Turns {
    fn default() -> Self {
        Self(Semaphore::new(BYTES_MAX as usize))
    }
}

impl Turns {
    /// Runs work that needs about so many bytes, in its turn.
    pub async fn take<T>(&self, bytes: u64, work: impl Future<Output = T>) -> T {
        let turn = self.0.acquire_many(bytes.min(BYTES_MAX.into()) as u32).await;
        let mut work = pin!(work);
        if let Ok(done) = timeout(TURN_MAX, &mut work).await {
            return done;
        }
        drop(turn);
        work.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_work_goes_together_and_stuck_work_loses_its_turn() {
        let (turns, began) = (&Turns::default(), Instant::now());
        let start_s = |(mib, seconds): (u64, u64)| {
            turns.take(mib << 20, async move {
                let start_s = began.elapsed().as_secs();
                sleep(Duration::from_secs(seconds)).await;
                start_s
            })
        };
        let work = [(30, 1), (30, 1), (500, 1), (500, 3_600), (1, 1)];
        assert_eq!(join_all(work.map(start_s)).await, [0, 0, 1, 2, 12]);
    }
}
