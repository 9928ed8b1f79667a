//! Which timeline each of a cluster's slices comes from.

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

use crate::{Epoch, EpochCause};

/// The restores that have led to a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descent {
    /// The charter's ID.
    pub founder: String,
    /// Oldest first: each restore's ID, and its backup's last slice, if that is known.
    pub restores: Vec<(String, Option<Slice>)>,
    /// Whether the last restore has yet to take over. Its original may be running.
    pub is_drill: bool,
}

impl Descent {
    /// That of a cluster which was never restored.
    pub fn of_founder(founder: String) -> Self {
        Self { founder, restores: Vec::new(), is_drill: false }
    }

    /// Adds the times at which the control log has gone on from a stale copy. To a webhook, each is a restore.
    pub fn with_stale_copies(mut self, epochs: &[Epoch]) -> Self {
        let name = |epoch: &Epoch| format!("{:016x}", epoch.id);
        // Restores by earlier releases have no epoch, and come first.
        self.restores.retain(|(timeline, _)| epochs.iter().all(|it| name(it) != *timeline));
        let went_back = epochs.iter().filter(|it| it.cause != EpochCause::TakeOver);
        self.restores.extend(went_back.map(|it| (name(it), Some(it.lost_from - 1))));
        self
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
}
