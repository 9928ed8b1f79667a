//! A gateway's batch interval.
//!
//! A call costs about as much as a few hundred fixes in it, so a gateway calls each leader at most
//! once an interval. Intervals are counted on the cluster's clock. A leader therefore gets one wave
//! of calls from all gateways, and its shards share a write, an fsync and a packet.

use std::time::Duration;

use convoy_core::Millis;

const SHORTEST: Duration = Duration::from_millis(20);
pub const LONGEST: Duration = Duration::from_millis(200);
/// A fix with less time left waits for no batch. Any other is in the log with over half of it to spare.
pub const URGENT: Duration = Duration::from_millis(900);
/// Bounds the calls that a gateway makes in a second, however many nodes there are.
const A_NODE: Duration = Duration::from_millis(1);
/// Likewise while a close is near, when those calls would delay the alerts.
const A_NODE_NEAR_CLOSE: Duration = Duration::from_micros(2_500);

#[derive(Default)]
pub struct Interval {
    /// How long calls take: a moving mean that falls faster than it rises.
    latency: Duration,
    /// When the last batch left, or the next one will.
    sent_ms: Millis,
}

impl Interval {
    /// It grows when calls are slow, which leaves busy machines more time for the fixes themselves.
    pub fn length(&self, nodes: usize, close_is_near: bool) -> Duration {
        let a_node = if close_is_near { A_NODE_NEAR_CLOSE } else { A_NODE };
        (a_node * nodes as u32).max(self.latency / 2).clamp(SHORTEST, LONGEST)
    }

    /// One slow answer counts for little, since it may have met a failover.
    pub fn note_answer(&mut self, took: Duration) {
        self.latency = match took.checked_sub(self.latency) {
            Some(excess) => self.latency + excess.min(self.latency.max(SHORTEST)) / 16,
            None => (3 * self.latency + took) / 4,
        };
    }

    /// The wait for a request that comes now: none if nothing has left in this interval.
    pub fn wait(&mut self, length: Duration, now_ms: Millis) -> Duration {
        let length_ms = length.as_millis() as Millis;
        let began_ms = now_ms - now_ms.rem_euclid(length_ms);
        self.sent_ms = if self.sent_ms < began_ms { now_ms } else { began_ms + length_ms };
        Duration::from_millis((self.sent_ms - now_ms) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits<const N: usize>(arrivals_ms: [Millis; N]) -> [u128; N] {
        let mut interval = Interval::default();
        arrivals_ms.map(|ms| interval.wait(SHORTEST, 1_000 + ms).as_millis())
    }

    #[test]
    fn sparse_requests_go_at_once_even_after_one_odd_gap() {
        assert_eq!(waits([5, 65, 66, 125, 185]), [0, 0, 14, 0, 0]);
    }

    #[test]
    fn a_burst_after_a_lull_is_gathered_on_round_times() {
        assert_eq!(waits([505, 506, 519, 521, 530, 545]), [0, 14, 1, 19, 10, 15]);
    }

    #[test]
    fn it_follows_a_standing_delay_and_ignores_a_passing_one() {
        let mut interval = Interval::default();
        let mut after = |answers, took_ms| {
            (0..answers).for_each(|_| interval.note_answer(Duration::from_millis(took_ms)));
            interval.length(3, false).as_millis()
        };
        assert_eq!(after(100, 15), 20);
        assert_eq!(after(5, 2_000), 20);
        assert_eq!(after(150, 121), 60);
        assert_eq!(after(40, 2_000), 200);
        assert_eq!(after(15, 15), 20);
    }

    #[test]
    fn it_grows_with_the_cluster_and_more_so_near_a_close() {
        let lengths = |is_near| {
            [3, 8, 16, 30, 1_000]
                .map(|nodes| Interval::default().length(nodes, is_near).as_millis())
        };
        assert_eq!(lengths(false), [20, 20, 20, 30, 200]);
        assert_eq!(lengths(true), [20, 20, 40, 75, 200]);
    }
}
