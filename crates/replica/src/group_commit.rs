//! When a sync starts.
//!
//! Under load all leaders propose their bulk at the same round times, so a node gets one *wave* of
//! entries from itself and from each leader that it follows, within a few milliseconds. A sync costs
//! as much as thousands of fixes. So it waits for the leaders that were in the last wave, and one
//! serves them all. Nothing waits unless several have been coming together, and nothing urgent does.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::NodeId;

/// How long after a wave's first entry its sync starts at the latest.
const WAIT_MAX: Duration = Duration::from_millis(4);
/// Bulk that comes so long after a wave's first entry begins the next wave.
const WAVE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct GroupCommit {
    /// When a sync must start, if any is needed.
    due: Option<Instant>,
    began: Option<Instant>,
    /// The leaders in this wave so far, and those of the last.
    present: BTreeSet<NodeId>,
    expected: BTreeSet<NodeId>,
}

impl GroupCommit {
    /// Takes note that a sync is needed: for that leader's bulk, or else at once.
    pub fn need(&mut self, bulk_of: Option<NodeId>, now: Instant) {
        let due = bulk_of.map_or(now, |leader| self.join(leader, now));
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    fn join(&mut self, leader: NodeId, now: Instant) -> Instant {
        self.began.take_if(|began| now >= *began + WAVE);
        let began = *self.began.get_or_insert_with(|| {
            self.expected = std::mem::take(&mut self.present);
            now
        });
        self.present.insert(leader);
        let awaits_others =
            self.expected.contains(&leader) && !self.present.is_superset(&self.expected);
        if awaits_others { began + WAIT_MAX } else { now }
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Whether the caller must start a sync now.
    pub fn take_due(&mut self, now: Instant) -> bool {
        self.due.take_if(|due| *due <= now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which syncs start, for entries at these from these leaders.
    fn syncs(entries: &[(u64, Option<NodeId>)]) -> Vec<u64> {
        let (mut commit, start) = (GroupCommit::default(), Instant::now());
        let starts_sync = |ms: &u64| {
            let now = start + Duration::from_millis(*ms);
            for (_, bulk_of) in entries.iter().filter(|entry| entry.0 == *ms) {
                commit.need(*bulk_of, now);
            }
            commit.take_due(now)
        };
        (0..300).filter(starts_sync).collect()
    }

    const FIRST_WAVE: [(u64, Option<NodeId>); 3] = [(0, Some(1)), (1, Some(2)), (2, Some(3))];

    #[test]
    fn leaders_that_have_come_together_share_a_sync() {
        let second = [(60, Some(3)), (61, Some(1)), (62, Some(2))];
        assert_eq!(syncs(&[FIRST_WAVE, second].concat()), [0, 1, 2, 62]);
    }

    #[test]
    fn a_leader_that_is_gone_is_waited_for_briefly_and_once() {
        let later = [(60, Some(1)), (61, Some(2)), (120, Some(1)), (121, Some(2))];
        assert_eq!(syncs(&[&FIRST_WAVE[..], &later].concat()), [0, 1, 2, 64, 121]);
    }

    #[test]
    fn lone_and_urgent_entries_do_not_wait() {
        assert_eq!(syncs(&[(0, Some(1)), (20, Some(2)), (40, Some(2))]), [0, 20, 40]);
        let urgent = [(60, Some(1)), (61, None)];
        assert_eq!(syncs(&[&FIRST_WAVE[..], &urgent].concat()), [0, 1, 2, 61]);
    }
}
