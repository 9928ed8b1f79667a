//! When a queue's batches go on their way.
//!
//! A call or a log entry costs about as much as a thousand fixes in it, so what fills a machine
//! is the number of messages. A queue whose loads are answered slowly therefore gathers for longer:
//! the beat stretches until the machines on the way have time to spare, and shrinks when they do.
//!
//! Beats are counted on the cluster's clock. So a leader gets one wave from all gateways, and
//! the shards on a node share a write, an fsync and a packet.

use std::time::Duration;

use convoy_core::Millis;
use tokio::time::Instant;

/// The beat of a cluster at ease.
pub const SHORTEST: Duration = Duration::from_millis(20);
/// Each divides the next, and a second.
const STRETCHED_MS: [u64; 3] = [50, 100, 200];
/// After this many beats without a batch, the earlier gaps say nothing.
const LULL_BEATS: u32 = 5;

pub struct Beat {
    /// A stretched beat lasts up to this many times as long as an answer takes.
    restraint: f64,
    /// How long answers take: a moving mean that falls faster than it rises.
    delay: Duration,
    last_batch: Option<Instant>,
    /// A moving mean, so that one early batch does not make a sparse stream wait.
    gap: Duration,
}

impl Beat {
    pub fn new(restraint: f64) -> Self {
        Self { restraint, delay: Duration::ZERO, last_batch: None, gap: Duration::ZERO }
    }

    pub fn length(&self) -> Duration {
        let allowed = self.delay.mul_f64(self.restraint);
        let stretched = STRETCHED_MS.into_iter().map(Duration::from_millis);
        stretched.rev().find(|length| *length <= allowed).unwrap_or(SHORTEST)
    }

    pub fn note_batch(&mut self, now: Instant) {
        let lull = LULL_BEATS * self.length();
        let gap = self.last_batch.replace(now).map_or(lull, |last| now - last);
        self.gap = if gap < lull { (3 * self.gap + gap) / 4 } else { lull };
    }

    /// One slow answer counts for little, since it may have met a failover.
    pub fn note_answer(&mut self, took: Duration) {
        self.delay = match took.checked_sub(self.delay) {
            Some(excess) => self.delay + excess.min(self.delay.max(SHORTEST)) / 8,
            None => (3 * self.delay + took) / 4,
        };
    }

    /// Whether batches come so far apart that they seldom meet within a beat.
    pub fn is_sparse(&self) -> bool {
        4 * self.gap > 7 * self.length()
    }
}

/// The wait for the next beat, if they come `lead_ms` before each round time.
pub fn until_next(length: Duration, lead_ms: Millis, wall_ms: Millis) -> Duration {
    length - Duration::from_millis((wall_ms + lead_ms).rem_euclid(length.as_millis() as _) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether each batch goes at once, after a long run of batches that were `usual_ms` apart.
    fn at_once<const N: usize>(usual_ms: u64, gaps_ms: [u64; N]) -> [bool; N] {
        let (mut beat, mut now) = (Beat::new(1.0), Instant::now());
        let mut arrive = |gap_ms| {
            now += Duration::from_millis(gap_ms);
            beat.note_batch(now);
            beat.is_sparse()
        };
        (0..50).for_each(|_| _ = arrive(usual_ms));
        gaps_ms.map(arrive)
    }

    /// The beat in ms, after some answers that each took as long.
    fn after(beat: &mut Beat, answers: usize, took_ms: u64) -> u128 {
        (0..answers).for_each(|_| beat.note_answer(Duration::from_millis(took_ms)));
        beat.length().as_millis()
    }

    #[test]
    fn one_odd_gap_does_not_change_a_streams_kind() {
        assert_eq!(at_once(60, [60, 1, 60]), [true; 3]);
        assert_eq!(at_once(10, [10, 60, 10]), [false; 3]);
    }

    #[test]
    fn a_burst_after_a_lull_is_soon_gathered() {
        assert_eq!(at_once(1, [500, 1, 1, 1, 1]), [true, true, true, true, false]);
    }

    #[test]
    fn the_beat_follows_a_standing_delay_and_ignores_a_passing_one() {
        let beat = &mut Beat::new(1.0);
        assert_eq!(after(beat, 100, 15), 20);
        assert_eq!(after(beat, 5, 2_000), 20);
        assert_eq!(after(beat, 40, 120), 100);
        assert_eq!(after(beat, 40, 2_000), 200);
        assert_eq!(after(beat, 15, 15), 20);
    }
}
