//! How near a close is. Batching, admission and heavy reads all go by this.
//!
//! Each stage of a slice waits for the slowest machine. So while a close is *near*, gateways send
//! fewer and larger batches, and exports stand still. If the alerts are *overdue* all the same, ingest
//! pauses: it has the more urgent threads, and an overloaded cluster always has more of it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_core::{FixBatch, Millis, Settings, Slice};
use tokio::time::{Instant, sleep};

use super::BaseNode;
use crate::clock::until_close;

/// A close is near from this long before it, so that work under way can end.
const LEAD_MS: Millis = 300;
/// It stays near for so long, or a fifth of a slice, unless its alerts are out sooner.
const NEAR_MS_MAX: Millis = 2_000;
const POLL: Duration = Duration::from_millis(20);
/// Ingest goes on for this long after a close, and for as much of each [`ROUND`] after that. So
/// neither a backlog of slices nor one that never ends can starve it.
const GRACE: Duration = Duration::from_secs(3);
const ROUND: Duration = Duration::from_secs(10);
/// Spans the gaps between stages, and those between heartbeats.
const BUSY_FOR: Duration = Duration::from_millis(1_500);

fn is_near(settings: &Settings, now_ms: Millis, published: Slice) -> bool {
    let near_ms = NEAR_MS_MAX.min(settings.slice_ms / 5);
    let ahead_ms = now_ms + LEAD_MS * near_ms / NEAR_MS_MAX;
    let slice = settings.closed_at(ahead_ms);
    slice > published && ahead_ms - settings.close_of(slice) < near_ms
}

/// The coordinator's account of whether ingest should pause.
#[derive(Default)]
pub struct Overdue {
    /// When some node last had work that would go faster without ingest.
    busy_at: Option<Instant>,
    /// Since when the next slice to publish has been overdue, whichever slice that was.
    since: Option<Instant>,
}

impl Overdue {
    /// Takes one node's word, and says whether ingest should pause for a slice that closed so long
    /// ago. A slice that waits for a dead machine keeps no node at work, and pauses nothing.
    pub fn should_pause(&mut self, is_busy: bool, since_close: Duration) -> bool {
        let now = Instant::now();
        self.busy_at = is_busy.then_some(now).or(self.busy_at);
        self.since = (since_close >= GRACE).then(|| self.since.unwrap_or(now));
        let is_its_turn = |since: Instant| {
            (GRACE + (now - since)).as_millis() % ROUND.as_millis() >= GRACE.as_millis()
        };
        self.since.is_some_and(is_its_turn) && self.busy_at.is_some_and(|at| now - at < BUSY_FOR)
    }
}

impl BaseNode {
    pub(crate) fn close_is_near(&self) -> bool {
        self.known_charter().is_ok_and(|charter| {
            let now_ms = charter.clock_ms(self.guessed_wall_ms());
            is_near(&charter.settings, now_ms, self.meters.published.load(Relaxed))
        })
    }

    /// For heavy reads. A low priority is not enough, since their bytes also cost the kernel, the
    /// network and the runtimes' threads.
    pub(crate) async fn give_way_to_alerts(&self) {
        // Counted, since a fast clock may be near another close at each look.
        for _ in 0..NEAR_MS_MAX as u128 / POLL.as_millis() {
            if !self.close_is_near() {
                break;
            }
            sleep(POLL).await;
        }
    }

    /// The real time until the first of these fixes becomes late, of those that are not late yet.
    pub(crate) fn time_left(&self, fixes: &FixBatch) -> Duration {
        let Ok(charter) = self.known_charter() else { return Duration::MAX };
        let (settings, now_ms) = (&charter.settings, charter.clock_ms(self.guessed_wall_ms()));
        let open_from_ms = settings.end_of(settings.closed_at(now_ms));
        let is_open = |time_ms: &Millis| *time_ms >= open_from_ms;
        let first_ms = (fixes.span_ms().map(|(first_ms, _)| first_ms).filter(is_open))
            .or_else(|| fixes.iter().map(|(_, fix)| fix.time_ms).filter(is_open).min());
        first_ms.map_or(Duration::MAX, |ms| until_close(&charter, settings.slice_of(ms), now_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_close_is_near_from_just_before_it_until_its_alerts_or_a_limit() {
        let settings = Settings::default();
        let at =
            |after_ms, published| is_near(&settings, settings.close_of(9) + after_ms, published);
        assert_eq!([-301, -300, 1_699, 1_700].map(|ms| at(ms, 8)), [false, true, true, false]);
        assert!(!at(400, 9));
    }

    #[test]
    fn most_of_the_time_is_far_from_a_close_even_if_no_alerts_come() {
        let settings = Settings { slice_ms: 1_000, ..Settings::default() };
        assert_eq!((60_000..70_000).filter(|&ms| is_near(&settings, ms, 0)).count(), 2_000);
    }

    /// The seconds, of the first 20, in which ingest pauses for a slice that is so many seconds late.
    async fn paused(is_busy: impl Fn(u64) -> bool, late_s: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut overdue, mut seconds) = (Overdue::default(), Vec::new());
        for second in 0..20 {
            let since_close = Duration::from_secs(late_s(second));
            seconds.extend(overdue.should_pause(is_busy(second), since_close).then_some(second));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn ingest_gives_way_only_to_work_and_never_for_good() {
        assert!(paused(|second| second < 2, |second| second).await.is_empty());
        assert_eq!(paused(|second| second < 5, |second| second).await, [3, 4, 5]);
        assert_eq!(paused(|_| true, |second| second).await, Vec::from_iter((3..10).chain(13..20)));
    }

    #[tokio::test(start_paused = true)]
    async fn ingest_has_its_turns_while_one_slice_after_another_is_equally_late() {
        assert_eq!(paused(|_| true, |_| 5).await, Vec::from_iter((0..7).chain(10..17)));
    }
}
