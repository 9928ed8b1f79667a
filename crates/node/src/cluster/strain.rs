//! Whether this node keeps up with its logs.
//!
//! The slowest leader sets the pace of all ingest. So a node that has been labouring for some
//! seconds, beside two fellows that have not, gives them its leads. The shard then goes at their
//! pace, and this copy catches up when it can. Only one copy in three can fall behind that way.

use std::time::Duration;

use tokio::time::Instant;

use crate::Node;

/// A copy with more entries to apply is behind, and will be late to see a seal.
const BACKLOG_MAX: u64 = 8;
/// A leader whose commits take longer has a standing queue.
const COMMIT_DELAY_MAX: Duration = Duration::from_millis(100);
/// The work around a close holds up a sound node for less than this.
const UNEASY_AFTER: Duration = Duration::from_secs(3);
/// Longer, so that nodes which are overloaded together know it of each other first.
const OUTPACED_AFTER: Duration = Duration::from_secs(5);
/// Without its leads a slow node may keep up, so that alone must not bring them back.
const REST: Duration = Duration::from_secs(120);

/// How much longer the node has lately been labouring than not.
#[derive(Default)]
pub struct Strain {
    level: Duration,
    noted: Option<Instant>,
    relieved: Option<Instant>,
}

impl Strain {
    fn note(&mut self, is_labouring: bool, now: Instant) {
        // A pause of the process is no labour.
        let span = self.noted.replace(now).map_or(Duration::ZERO, |last| now - last);
        let span = span.min(UNEASY_AFTER / 3);
        self.level = match is_labouring {
            true => (self.level + span).min(OUTPACED_AFTER + UNEASY_AFTER),
            false => self.level.saturating_sub(span),
        };
    }

    pub fn is_uneasy(&self) -> bool {
        self.level >= UNEASY_AFTER || self.relieved.is_some_and(|at| at.elapsed() < REST)
    }

    pub fn note_relief(&mut self) {
        self.relieved = Some(Instant::now());
    }

    pub fn is_outpaced(&self) -> bool {
        self.level >= OUTPACED_AFTER
    }
}

impl Node {
    pub(crate) fn has_backlog(&self) -> bool {
        self.replicas().iter().any(|(_, replica)| replica.backlog() > BACKLOG_MAX)
    }

    pub(crate) fn note_strain(&self) {
        let is_slow = self.shard_copies().iter().any(|copy| copy.queue.delay() > COMMIT_DELAY_MAX);
        let is_labouring = is_slow || self.has_backlog();
        self.strain.lock().note(is_labouring, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is ever uneasy, and ever outpaced, if it labours for so long in each slice.
    fn with_labour(seconds: u64) -> [bool; 2] {
        let (mut strain, start, mut ever) = (Strain::default(), Instant::now(), [false; 2]);
        for tick in 0..400 {
            strain.note(tick % 40 < 4 * seconds, start + Duration::from_millis(250 * tick));
            ever = [ever[0] || strain.is_uneasy(), ever[1] || strain.is_outpaced()];
        }
        ever
    }

    #[test]
    fn only_a_node_that_labours_most_of_the_time_is_outpaced() {
        assert_eq!([2, 4, 6].map(with_labour), [[false, false], [true, false], [true, true]]);
    }
}
