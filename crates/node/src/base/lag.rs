//! The one measure of whether a node is slow: a pure function of its lag and its peers'.
//!
//! A node's *lag* is what it adds to any work that it takes part in: the round trip to its nearest
//! peer, the waits for its disk and its processors, and how far it is behind with its logs.
//! Lag is judged only against the peers', since a node
//! can be spared only if others do better. Nodes that are all far apart, or all overloaded, are
//! not slow.
//!
//! A slow node gives up its leads, stands last in elections, and gets no part in a slice.

use std::time::Duration;

use tokio::time::Instant;

/// A node lags if its lag is over this many times its peers', plus [`SLACK`].
const FACTOR: u32 = 2;
const SLACK: Duration = Duration::from_millis(50);
/// A round trip up to this long may be the distance between two zones, which is no slowness.
pub const DISTANCE_MAX: Duration = Duration::from_millis(100);
/// It is slow once it has lagged for this long, less a quarter of the time that it has not.
const PROOF: Duration = Duration::from_millis(400);
/// A node that uses this share of its cores lags in bursts of its own making, and each peer's
/// bursts come at other times. Its proof takes [`BUSY_PROOFS`] times as long.
const BUSY_SHARE: f64 = 0.4;
const BUSY_PROOFS: u32 = 8;
/// A coordinator lags whenever all nodes turn to it, and so would its heir. It needs one more proof for
/// each so many nodes, up to a busy node's.
const CROWD_A_PROOF: u32 = 128;
/// The share is a mean over about this long.
const SHARE_MEMORY: Duration = Duration::from_secs(10);
/// The work around a close keeps a sound node from its logs for less than this.
const BACKLOG_EXCUSED: Duration = Duration::from_secs(4);
/// Without its leads a slow node may keep up, so each relapse doubles its rest.
const REST_MIN: Duration = Duration::from_secs(10);
const REST_MAX: Duration = Duration::from_secs(160);

/// Whether a lag stands out against most of the others. With no others, none does.
pub fn stands_out(lag: Duration, mut others: Vec<Duration>) -> bool {
    others.sort_unstable();
    others.get(others.len() / 2).is_some_and(|usual| lag > FACTOR * *usual + SLACK)
}

/// Whether a lag, which has a round trip in it, is more than distance explains.
pub fn exceeds_distance(lag: Duration, round_trip: Duration) -> bool {
    lag > round_trip.min(DISTANCE_MAX) + SLACK
}

/// What a node measures of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// To its nearest peer.
    pub round_trip: Duration,
    pub disk_delay: Duration,
    pub processor_delay: Duration,
    /// Whether some copy has many committed entries still to apply.
    pub has_backlog: bool,
    /// The processor time that it has used since its start, for each core.
    pub cpu: Duration,
    /// How many nodes it coordinates.
    pub crowd: u32,
    /// So much lag is the [whole cluster's](super::slack), and falls on each node in turn.
    pub slack: Duration,
}

#[derive(Default)]
pub struct Lag {
    noted: Option<Instant>,
    /// How much longer it has lately had a backlog than not.
    backlog: Duration,
    cpu: Duration,
    /// The share of its cores that it has lately used.
    share: f64,
    latest: Duration,
    evidence: Duration,
    slow_since: Option<Instant>,
    /// When it last stopped being slow, and how long it rests from then.
    recovery: Option<(Instant, Duration)>,
}

impl Lag {
    /// Takes a sample, and the latest lags of the peers that answer.
    pub fn note(&mut self, sample: Sample, peers: Vec<Duration>, now: Instant) {
        // A pause of the process is one sample, however long it was.
        let span = self.noted.replace(now).map_or(Duration::ZERO, |at| (now - at).min(PROOF / 2));
        self.backlog = match sample.has_backlog {
            true => (self.backlog + span).min(2 * BACKLOG_EXCUSED),
            false => self.backlog.saturating_sub(span),
        };
        let behind = self.backlog.saturating_sub(BACKLOG_EXCUSED) * u32::from(sample.has_backlog);
        self.latest = sample.round_trip + sample.disk_delay + sample.processor_delay + behind;
        let used = sample.cpu.saturating_sub(std::mem::replace(&mut self.cpu, sample.cpu));
        self.share += (used.min(span).as_secs_f64() - self.share * span.as_secs_f64())
            / SHARE_MEMORY.as_secs_f64();
        let proofs = match self.share > BUSY_SHARE {
            true => BUSY_PROOFS,
            false => BUSY_PROOFS.min(1 + sample.crowd / CROWD_A_PROOF),
        };
        // With a single peer left, that one would get all the work.
        let lags = peers.len() > 1
            && exceeds_distance(self.latest.saturating_sub(sample.slack), sample.round_trip)
            && stands_out(self.latest, peers);
        self.evidence = match lags {
            true => (self.evidence + span / proofs).min(PROOF),
            false => self.evidence.saturating_sub(span / 4),
        };
        if self.evidence == PROOF {
            self.slow_since.get_or_insert(now);
        } else if self.evidence.is_zero() && self.slow_since.take().is_some() {
            let relapse = self.recovery.filter(|(at, rest)| now < *at + 3 * *rest);
            self.recovery = Some((now, relapse.map_or(REST_MIN, |it| REST_MAX.min(2 * it.1))));
        }
    }

    pub fn latest(&self) -> Duration {
        self.latest
    }

    pub fn is_slow(&self) -> bool {
        self.slow_since.is_some()
    }

    /// Whether it has lately lagged at all.
    pub fn is_in_doubt(&self) -> bool {
        !self.evidence.is_zero()
    }

    pub fn slow_since(&self) -> Option<Instant> {
        self.slow_since
    }

    /// Whether it is not slow, and has rested since it last was.
    pub fn is_rested(&self, now: Instant) -> bool {
        !self.is_slow() && self.recovery.is_none_or(|(at, rest)| now >= at + rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_MS: u64 = 100;

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn link(round_trip_ms: u64) -> Sample {
        Sample { round_trip: ms(round_trip_ms), ..Sample::default() }
    }

    /// Whether it is slow, and whether it is rested, at each tick of five minutes.
    fn run(peers_ms: &[u64], sample_at: impl Fn(u64) -> Sample) -> Vec<(bool, bool)> {
        let (mut lag, start) = (Lag::default(), Instant::now());
        let note = |at_ms| {
            let (peers, now) = (peers_ms.iter().copied().map(ms).collect(), start + ms(at_ms));
            lag.note(sample_at(at_ms), peers, now);
            (lag.is_slow(), lag.is_rested(now))
        };
        (0..300_000).step_by(TICK_MS as usize).map(note).collect()
    }

    fn slow_from_ms(peers_ms: &[u64], sample_at: impl Fn(u64) -> Sample) -> Option<u64> {
        run(peers_ms, sample_at).iter().position(|it| it.0).map(|tick| tick as u64 * TICK_MS)
    }

    #[test]
    fn only_a_node_that_does_worse_than_its_peers_is_slow() {
        assert_eq!(slow_from_ms(&[1, 1], |_| link(250)), Some(400));
        assert_eq!(slow_from_ms(&[1, 1], |_| link(40)), None);
        assert_eq!(slow_from_ms(&[1, 1], |_| link(110)), None, "alone at its site");
        assert_eq!(slow_from_ms(&[30, 30], |_| link(100)), None, "three sites");
        assert_eq!(slow_from_ms(&[1, 900], |_| link(900)), None, "two of three");
        assert_eq!(slow_from_ms(&[1], |_| link(900)), None, "one of two");
        assert_eq!(slow_from_ms(&[], |_| link(900)), None);
    }

    #[test]
    fn lag_that_comes_and_goes_counts_but_a_moment_of_it_does_not() {
        let now_and_then = |of_ms| move |at_ms| link(if at_ms % 1_000 < of_ms { 300 } else { 1 });
        assert_eq!(slow_from_ms(&[1, 1], now_and_then(100)), None);
        assert!(slow_from_ms(&[1, 1], now_and_then(400)).is_some_and(|ms| ms < 2_000));
    }

    #[test]
    fn a_busy_node_is_slow_only_if_its_lag_lasts() {
        let bursts = |percent: u64, of_ms| {
            move |at_ms: u64| Sample {
                cpu: ms(at_ms * percent / 100),
                ..link(if at_ms >= 30_000 && at_ms % 10_000 < of_ms { 700 } else { 1 })
            }
        };
        assert_eq!(slow_from_ms(&[1, 1], bursts(25, 2_000)), Some(30_300));
        assert_eq!(slow_from_ms(&[1, 1], bursts(65, 2_000)), None);
        assert_eq!(slow_from_ms(&[1, 1], bursts(65, 10_000)), Some(33_100));
    }

    #[test]
    fn a_large_clusters_coordinator_is_slow_only_if_its_lag_outlasts_a_rush() {
        let rush = |crowd, of_ms| {
            move |at_ms| Sample { crowd, ..link(if at_ms < of_ms { 400 } else { 1 }) }
        };
        assert_eq!(slow_from_ms(&[1, 1], rush(100, 2_500)), Some(400));
        assert_eq!(slow_from_ms(&[1, 1], rush(990, 2_500)), None);
        assert_eq!(slow_from_ms(&[1, 1], rush(990, 10_000)), Some(3_200));
    }

    #[test]
    fn a_backlog_counts_only_if_it_stands_for_most_of_the_time() {
        let for_ms = |span_ms| {
            move |at_ms| Sample { has_backlog: at_ms % 10_000 < span_ms, ..Sample::default() }
        };
        assert_eq!(slow_from_ms(&[1, 1], for_ms(4_000)), None);
        assert!(slow_from_ms(&[1, 1], for_ms(6_000)).is_some());
    }

    #[test]
    fn each_relapse_doubles_the_rest() {
        let states = run(&[1, 1], |at_ms| link(if at_ms % 25_000 < 1_000 { 300 } else { 1 }));
        let rested_at = |s: u64| states[(s * 1_000 / TICK_MS) as usize].1;
        assert_eq!([5, 20, 40, 49, 74].map(rested_at), [false, true, false, true, false]);
    }
}
