//! How many late rows a gateway lets through.
//!
//! A trickle always passes. More pass only while the gateway has time for them, and the shards have room.
//! Nearly all that cannot pass are deferred at once: a sender has few connections, and one that waits here
//! carries none of its timely rows meanwhile.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::base::account::{Charge, Tally};

/// So many rows may set out in [`TRICKLE_SPAN`], however busy the gateway is. Beyond the fleet's limit,
/// every refused fix comes back as a late one.
const TRICKLE_ROWS: usize = 2_000;
const TRICKLE_SPAN: Duration = Duration::from_millis(100);
/// Further requests set out while fewer rows than this are under way, for each core.
const BULK_ROWS_A_CORE: usize = 20_000;
/// Each bulk of rows that the shards defer counts as being busy for so long. So few are sent on in vain.
const REFUSAL_SPAN: Duration = Duration::from_secs(1);
/// So many requests may wait for their turn, so that a lone sender does not notice a close.
const WAITING_MAX: usize = 8;
const WAIT_MAX: Duration = Duration::from_millis(1_500);
const POLL: Duration = Duration::from_millis(20);

pub struct LateLane {
    bulk_rows: usize,
    under_way: Tally,
    /// When the rows that have trickled will have had their time.
    trickled_until: Mutex<Instant>,
    refused_until: Mutex<Instant>,
    waiting: Semaphore,
}

/// Counts its rows as under way until it is dropped.
pub type Turn = Charge;

impl LateLane {
    pub fn new(cores: usize) -> Self {
        Self {
            bulk_rows: BULK_ROWS_A_CORE * cores,
            under_way: Tally::default(),
            trickled_until: Mutex::new(Instant::now()),
            refused_until: Mutex::new(Instant::now()),
            waiting: Semaphore::new(WAITING_MAX),
        }
    }

    /// A turn for so many rows, if they may have one now.
    pub fn try_turn(&self, rows: usize, is_busy: bool) -> Option<Turn> {
        let is_open = !is_busy
            && self.under_way.sum() < self.bulk_rows as u64
            && *self.refused_until.lock() <= Instant::now();
        (is_open || self.may_trickle(rows)).then(|| self.under_way.charge(rows))
    }

    /// The same, if they may have one soon and few others wait.
    pub async fn wait_for_turn(&self, rows: usize, is_busy: impl Fn() -> bool) -> Option<Turn> {
        let (_place, began) = (self.waiting.try_acquire().ok()?, Instant::now());
        while began.elapsed() < WAIT_MAX {
            sleep(POLL).await;
            if let Some(turn) = self.try_turn(rows, is_busy()) {
                return Some(turn);
            }
        }
        None
    }

    /// Notes that the shards have had no room for so many rows.
    pub fn note_refused(&self, rows: usize) {
        let (now, mut until) = (Instant::now(), self.refused_until.lock());
        let span = REFUSAL_SPAN.mul_f64(rows as f64 / self.bulk_rows as f64);
        *until = (now.max(*until) + span).min(now + REFUSAL_SPAN);
    }

    /// Books so many rows against the pace of the trickle, unless they would pass it.
    fn may_trickle(&self, rows: usize) -> bool {
        let (now, mut until) = (Instant::now(), self.trickled_until.lock());
        let end = now.max(*until) + TRICKLE_SPAN * rows as u32 / TRICKLE_ROWS as u32;
        let fits = end <= now + TRICKLE_SPAN;
        if fits {
            *until = end;
        }
        fits
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// How many rows pass in ten seconds, of requests that come every 10 ms.
    async fn rows_passed(lane: &LateLane, is_busy: bool, are_refused: bool) -> usize {
        let mut rows = 0;
        for _ in 0..1_000 {
            if lane.try_turn(TRICKLE_ROWS, is_busy).is_some() {
                rows += TRICKLE_ROWS;
                lane.note_refused(TRICKLE_ROWS * usize::from(are_refused));
            }
            sleep(Duration::from_millis(10)).await;
        }
        rows
    }

    #[tokio::test(start_paused = true)]
    async fn little_more_than_a_trickle_passes_while_the_gateway_is_busy_or_the_shards_are_full() {
        let lane = LateLane::new(1);
        assert_eq!(rows_passed(&lane, false, false).await, 1_000 * TRICKLE_ROWS);
        assert_eq!(rows_passed(&lane, true, false).await, 100 * TRICKLE_ROWS);
        assert!(rows_passed(&lane, false, true).await <= 200 * TRICKLE_ROWS);
        sleep(REFUSAL_SPAN).await;
        assert_eq!(rows_passed(&lane, false, false).await, 1_000 * TRICKLE_ROWS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_requests_wait_out_a_close_and_the_rest_are_answered_at_once() {
        let (lane, began) = (LateLane::new(1), Instant::now());
        let calm_at = began + WAIT_MAX / 2;
        let wait = async |_| {
            let turn = lane.wait_for_turn(TRICKLE_ROWS + 1, || Instant::now() < calm_at).await;
            (turn.is_some(), Instant::now())
        };
        let answers = join_all((0..100).map(wait)).await;
        let (waited, refused) = answers.split_at(WAITING_MAX);
        assert!(waited.iter().all(|&(has_turn, at)| has_turn && at >= calm_at));
        assert!(refused.iter().all(|it| *it == (false, began)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_of_any_size_gets_its_turn_and_then_shares_the_lane_only_with_the_trickle() {
        let lane = LateLane::new(1);
        let huge = lane.try_turn(1_000_000, false);
        assert!(huge.is_some());
        assert!(lane.wait_for_turn(TRICKLE_ROWS + 1, || false).await.is_none());
        assert!(lane.try_turn(TRICKLE_ROWS, false).is_some());
    }
}
