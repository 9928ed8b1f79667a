//! How much more time every peer gets while the whole cluster is late.
//!
//! Each suspicion makes work: repeated calls, elections, detours, hedges and handovers. Where all nodes
//! are short of processors, that work makes them later still. So every limit on a peer's silence grows
//! by the *slack*, which follows how late most peers have proved to be. Heartbeats and polls grow rarer
//! with it, since they are most of a late node's work.
//!
//! One faulty machine or zone gives none, and is replaced as fast as ever. Others see most of their peers
//! on time. It sees all of them late, but they do not say the same.

use std::time::Duration;

use tokio::time::Instant;

use super::lag::DISTANCE_MAX;

/// A smaller cluster has none. There, most of a node's peers may be one or two faulty machines. And the
/// work that a suspicion makes grows with the nodes that share it, so a few do not feed on it.
pub const NODES_MIN: usize = 5;
/// The slack is this many times the lateness. The next answer may be later than the last, and a rare
/// pulse meets only a part of each stall.
const FACTOR: u32 = 3;
/// It leaves a failover most of the time that alerts may take.
const SLACK_MAX: Duration = Duration::from_secs(2);
/// What each answer leaves of the lateness of earlier ones. It fades quickly, so that faults of one
/// machine after another do not add up to a late cluster.
const LATENESS_KEPT: f64 = 0.875;
const SLACK_HALF_LIFE: Duration = Duration::from_secs(3);

/// How long one peer has lately kept this node waiting. Only an answer proves that it was late, and not dead.
#[derive(Default)]
pub struct Lateness {
    awaited_since: Option<Instant>,
    peak: Duration,
}

impl Lateness {
    pub fn note_question(&mut self, now: Instant) {
        self.awaited_since.get_or_insert(now);
    }

    /// A longer wait is an absence.
    fn wait_max(&self) -> Duration {
        SLACK_MAX + self.peak.min(SLACK_MAX) * FACTOR
    }

    pub fn note_answer(&mut self, now: Instant) {
        let wait = self.awaited_since.take().map(|since| now - since);
        let wait = wait.filter(|wait| *wait <= self.wait_max()).unwrap_or_default();
        self.peak = wait.max(self.peak.mul_f64(LATENESS_KEPT));
    }

    /// A peer that is absent has none.
    pub fn at(&self, now: Instant) -> Option<Duration> {
        self.awaited_since.is_none_or(|since| now - since <= self.wait_max()).then_some(self.peak)
    }
}

/// What over two thirds of the spans reach.
pub fn of_most(spans: impl Iterator<Item = Duration>) -> Duration {
    let mut spans = Vec::from_iter(spans);
    spans.sort_unstable();
    spans.get(spans.len().saturating_sub(1) / 3).copied().unwrap_or_default()
}

/// The period of a poll. It is a multiple of the usual one, so that duties still share their wake-ups.
pub fn stretch(period: Duration, slack: Duration) -> Duration {
    period * ((slack / FACTOR).div_duration_f64(period) as u32).max(1)
}

/// Its latest peak, and when that was.
#[derive(Default)]
pub struct Slack(Option<(Duration, Instant)>);

impl Slack {
    /// Takes the lateness that this node sees in most of its peers, and that most of them see in theirs.
    pub fn note(&mut self, seen: Duration, told: Duration, now: Instant) {
        let [seen, told] = [seen, told].map(|it| it.saturating_sub(DISTANCE_MAX));
        // Their word is older, and need only bear out what this node sees.
        let due = FACTOR * seen.min(FACTOR * told);
        self.0 = Some((due.min(SLACK_MAX).max(self.at(now)), now));
    }

    /// In whole milliseconds, so that it ends.
    pub fn at(&self, now: Instant) -> Duration {
        let Some((peak, at)) = self.0 else { return Duration::ZERO };
        let faded = peak.mul_f64((-(now - at).div_duration_f64(SLACK_HALF_LIFE)).exp2());
        Duration::from_millis(faded.as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn slack_ms(seen_ms: &[u64], told_ms: &[u64]) -> u128 {
        let [seen, told] = [seen_ms, told_ms].map(|it| of_most(it.iter().copied().map(ms)));
        let (mut slack, now) = (Slack::default(), Instant::now());
        slack.note(seen, told, now);
        slack.at(now).as_millis()
    }

    #[test]
    fn only_a_cluster_that_is_late_as_a_whole_has_slack() {
        assert_eq!(slack_ms(&[1, 600, 900, 900], &[700; 4]), 1_500);
        assert_eq!(slack_ms(&[1, 1, 1, 900], &[1, 1, 1, 900]), 0, "one peer is slow");
        assert_eq!(slack_ms(&[900; 4], &[1; 4]), 0, "this node is");
        assert_eq!(slack_ms(&[1, 1, 900, 900, 900], &[1, 1, 900, 900, 900]), 0, "one zone is");
        assert_eq!(slack_ms(&[100; 4], &[100; 4]), 0, "distant sites");
    }

    #[test]
    fn a_peer_that_was_away_was_not_late() {
        let (mut lateness, start) = (Lateness::default(), Instant::now());
        lateness.note_question(start);
        assert_eq!(lateness.at(start + ms(4_000)), None);
        lateness.note_answer(start + ms(4_000));
        assert_eq!(lateness.at(start + ms(4_000)), Some(ms(0)));
    }
}
