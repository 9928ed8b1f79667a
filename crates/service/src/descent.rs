//! Which timeline each of a cluster's slices comes from.

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochCause};

/// The restores that have led to a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descent {
    /// The charter's ID.
    pub founder: String,
    /// Oldest first: each restore's ID, and its backup's last slice, if that is known.
    pub restores: Vec<(String, Option<Slice>)>,
    /// The first slices of those `restores` in which the cluster took its place back from a rival.
    pub returns: Vec<Slice>,
    /// Whether the last restore has yet to take over. Its original may be running.
    pub is_drill: bool,
}

impl Descent {
    /// That of a cluster which was never restored.
    pub fn of_founder(founder: String) -> Self {
        Self { founder, restores: Vec::new(), returns: Vec::new(), is_drill: false }
    }

    /// Adds the times at which the control log has gone on from a stale copy, and those at which the cluster
    /// has taken its place back. To a webhook, each is a restore.
    pub fn with_epochs(mut self, epochs: &[Epoch]) -> Self {
        let name = |epoch: &Epoch| format!("{:016x}", epoch.id);
        // Restores by earlier releases have no epoch, and come first.
        self.restores.retain(|(timeline, _)| epochs.iter().all(|it| name(it) != *timeline));
        let mut is_drill = false;
        for epoch in epochs {
            match epoch.cause {
                EpochCause::Restore => is_drill = true,
                EpochCause::StaleCopy => {}
                // The timeline began at the restore, and has told no webhook anything yet.
                EpochCause::TakeOver if is_drill => {
                    is_drill = false;
                    continue;
                }
                EpochCause::TakeOver => self.returns.push(epoch.lost_from),
            }
            self.restores.push((name(epoch), Some(epoch.lost_from - 1)));
        }
        self
    }

    /// From which slice on others may have told what the timeline that begins at `first` does not know.
    /// A cluster has no record of where a rival parted from it.
    pub fn differs_from(&self, first: Slice) -> Slice {
        if self.returns.contains(&first) { 0 } else { first }
    }

    /// Whether a slice is of the last timeline.
    pub fn is_present(&self, slice: Slice) -> bool {
        self.timeline_of(slice) == self.timeline_of(Slice::MAX)
    }

    /// Two clusters give one name for a slice only if it is from before they parted.
    pub fn timeline_of(&self, slice: Slice) -> &str {
        let restore = self.restores.iter().rfind(|(_, shared)| *shared < Some(slice));
        restore.map_or(&self.founder, |(timeline, _)| timeline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_goes_by_the_latest_restore_that_may_have_published_it() {
        let mut descent = Descent::of_founder("a".into());
        descent.restores = vec![("b".into(), Some(5)), ("c".into(), Some(9))];
        assert_eq!([5, 6, 9, 10].map(|it| descent.timeline_of(it)), ["a", "b", "b", "c"]);
        descent.restores.push(("d".into(), None));
        assert_eq!(descent.timeline_of(5), "d");
    }

    #[test]
    fn a_takeover_begins_a_timeline_unless_it_ends_a_drill() {
        use EpochCause::{Restore, StaleCopy, TakeOver};
        let epochs = (1..).zip([TakeOver, Restore, StaleCopy, TakeOver, TakeOver]);
        let epochs = epochs.map(|(id, cause)| Epoch { id, cause, lost_from: 10 * id as Slice });
        let descent = Descent::of_founder("a".into()).with_epochs(&Vec::from_iter(epochs));
        let firsts = Vec::from_iter(descent.restores.iter().map(|it| it.1.unwrap() + 1));
        assert_eq!(firsts, [10, 20, 30, 50]);
        assert_eq!([10, 20, 30, 50].map(|it| descent.differs_from(it)), [0, 20, 30, 0]);
    }
}
