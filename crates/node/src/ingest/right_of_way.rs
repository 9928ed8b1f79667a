//! Fixes wait for a large slice's alerts.
//!
//! Just after a close, every fix has a whole slice to spare, and the alerts have none. Both need the
//! same cores, so the alerts go first. A small slice is out soon anyway, and is not worth
//! the slower acknowledgements. `journal/alerts-before-fixes.md` has the figures.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::IngestNode;
use crate::clock::{real_span, since_close};

/// A core needs about half a second for so many vehicles.
const LARGE_VEHICLES_A_CORE: usize = 750_000;
/// Fixes wait only in the first of so many parts of the time between two closes.
const PARTS_OF_A_SLICE: u32 = 4;
const POLL: Duration = Duration::from_millis(10);

/// Those that wait, in order of arrival.
#[derive(Default)]
pub struct Line(Mutex<()>);

impl Line {
    /// Returns once `claim` gives nothing, or the time that it first gave has passed.
    pub async fn wait(&self, claim: impl Fn() -> Option<Duration>) {
        let Some(wait_max) = claim() else { return };
        let in_turn = async {
            let _first = self.0.lock().await;
            while claim().is_some() {
                sleep(POLL).await;
            }
        };
        timeout(wait_max, in_turn).await.ok();
    }
}

/// For how much longer at most a slice has this node's cores to itself. Only a seal counts as a close,
/// so a clock that is ahead holds up no fix in its last moments.
pub fn claim(node: &IngestNode) -> Option<Duration> {
    let (charter, slice) = (node.known_charter().ok()?, node.meters.published.load(Relaxed) + 1);
    let now_ms = node.guessed_ms();
    if charter.settings.closed_at(now_ms) != slice {
        return None;
    }
    let (mut vehicles, mut is_sealed) = (0, false);
    for copy in node.shards.copies() {
        let (progress, voters) = (*copy.machine.progress.borrow(), copy.replica.state().voters);
        let others = voters.iter().filter(|(id, at)| **id != node.id && !node.is_down(at));
        vehicles += progress.vehicles / (1 + others.count());
        is_sealed |= progress.sealed == slice;
    }
    let span = real_span(charter.settings.slice_ms, charter.clock_speed) / PARTS_OF_A_SLICE;
    span.checked_sub(since_close(&charter, slice, now_ms))
        .filter(|_| is_sealed && vehicles >= LARGE_VEHICLES_A_CORE * node.config.cores)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    /// When each request came and went on, in the order of going on.
    async fn passages(alerts_at_ms: u64) -> Vec<(u64, u128)> {
        let (line, close, ms) = (Line::default(), Instant::now(), Duration::from_millis);
        let passed = parking_lot::Mutex::new(Vec::new());
        let request = async |came_ms| {
            sleep(ms(came_ms)).await;
            line.wait(|| (close.elapsed() < ms(alerts_at_ms)).then_some(ms(2_000))).await;
            passed.lock().push((came_ms, close.elapsed().as_millis()));
        };
        join_all([9, 13, 900].map(request)).await;
        passed.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_go_on_in_order_once_the_alerts_are_out() {
        assert_eq!(passages(800).await, [(9, 809), (13, 809), (900, 900)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_that_never_ends_holds_no_request_for_good() {
        assert_eq!(passages(60_000).await, [(9, 2_009), (13, 2_013), (900, 2_900)]);
    }
}
