//! When all ingest gives way to overdue alerts.
//!
//! Ingest has the more urgent threads, and an overloaded cluster always has more of it. A fix can
//! wait for most of its lateness, but alerts are due. So the coordinator has every gateway stop
//! while a slice is overdue and some node is at work. A slice that waits for a dead machine keeps
//! no node at work, and stops nothing.

use std::time::Duration;

use tokio::time::Instant;

/// Ingest goes on for this long after a close, and for as much of each [`ROUND`] after that. So
/// neither a backlog of slices nor one that never ends can starve it.
const GRACE: Duration = Duration::from_secs(3);
const ROUND: Duration = Duration::from_secs(10);
/// Spans the gaps between stages, and those between heartbeats.
const BUSY_FOR: Duration = Duration::from_millis(1_500);

/// The coordinator's part.
#[derive(Default)]
pub struct Precedence {
    busy_at: Option<Instant>,
}

impl Precedence {
    /// Takes one node's word, and says whether to give way to a slice that closed so long ago.
    pub fn judge(&mut self, is_busy: bool, overdue: Duration) -> bool {
        if is_busy {
            self.busy_at = Some(Instant::now());
        }
        overdue.as_millis() % ROUND.as_millis() >= GRACE.as_millis()
            && self.busy_at.is_some_and(|at| at.elapsed() < BUSY_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, of the first 20 after a close, in which ingest gives way to that slice.
    async fn stopped(is_busy: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut precedence, mut seconds) = (Precedence::default(), Vec::new());
        for second in 0..20 {
            let gives_way = precedence.judge(is_busy(second), Duration::from_secs(second));
            seconds.extend(gives_way.then_some(second));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn ingest_gives_way_only_to_work_and_never_for_good() {
        assert!(stopped(|second| second < 2).await.is_empty());
        assert_eq!(stopped(|second| second < 5).await, [3, 4, 5]);
        assert_eq!(stopped(|_| true).await, Vec::from_iter((3..10).chain(13..20)));
    }
}
