//! What a reader of the feed must know once a log has gone on from a stale or empty copy.

use std::ops::RangeInclusive;

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

/// More than twice as many as any slice has events.
const NUMBERING_INDEXES: u32 = 10_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Each run of slices whose events some log has lost.
    pub slices: Vec<RangeInclusive<Slice>>,
    /// In rising order, the slices by which all older groups have ended, with or without an event.
    pub restarts: Vec<Slice>,
    /// In rising order.
    pub resets: Vec<Reset>,
}

/// A slice at whose end the feed tells its readers to close all that they hold, and states again what is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reset {
    pub slice: Slice,
    /// If the cluster has gone back, the first slice of which readers may have had other events.
    pub lost_from: Option<Slice>,
}

impl Reset {
    /// The type of the event that says so.
    pub const TYPE: &str = "alerts.reset";
    /// How far that event's index is above its slice's first. The restated starts follow it.
    pub const INDEX: u32 = NUMBERING_INDEXES / 2;
    /// In place of the slice, until that has been chosen.
    pub const PENDING: Slice = Slice::MAX;

    /// Whether an index is that of a reset, or of a start that it restates.
    pub fn has_index(index: u32) -> bool {
        index % NUMBERING_INDEXES >= Self::INDEX
    }
}

impl Losses {
    pub fn reset_at(&self, slice: Slice) -> Option<Reset> {
        self.resets.iter().copied().find(|reset| reset.slice == slice)
    }

    /// The slice of the first reset after this one, which may be [`Reset::PENDING`].
    pub fn reset_after(&self, slice: Slice) -> Option<Slice> {
        self.resets.iter().map(|reset| reset.slice).find(|it| *it > slice)
    }

    /// If a reader of the slices `after + 1..=through` may hold events that the cluster has lost, and has had
    /// no reset before them: the first slice of those events.
    pub fn unmended_from(&self, after: Slice, through: Slice) -> Option<Slice> {
        let ahead = self.resets.iter().filter(|reset| reset.slice > after);
        ahead.filter_map(|reset| reset.lost_from).filter(|from| *from <= through).min()
    }

    /// The index of a slice's first event. What a loss leaves of a slice is numbered anew, above all
    /// its former indexes. So no index names two events.
    pub fn first_index(&self, slice: Slice) -> u32 {
        self.slices.iter().filter(|it| it.contains(&slice)).count() as u32 * NUMBERING_INDEXES
    }

    /// What [`Self::first_index`] was when an index was given out.
    pub fn first_index_with(index: u32) -> u32 {
        index - index % NUMBERING_INDEXES
    }

    /// The latest restart up to a slice.
    pub fn restart_by(&self, slice: Slice) -> Option<Slice> {
        self.restarts.iter().copied().rfind(|it| *it <= slice)
    }

    /// The first slice whose events may have been lost since the restart before this one.
    pub fn first_lost_before(&self, restart: Slice) -> Option<Slice> {
        let earlier = self.restart_by(restart - 1);
        let runs = self.slices.iter().filter(|it| Some(*it.end()) >= earlier);
        runs.map(|it| *it.start()).filter(|it| *it < restart).min()
    }

    /// How many of some slices may have lost events.
    pub fn count_among(&self, slices: RangeInclusive<Slice>) -> i64 {
        let last = self.slices.iter().map(|it| *it.end()).max();
        let near = slices.take_while(|it| Some(*it) <= last);
        near.filter(|it| self.first_index(*it) > 0).count() as i64
    }
}
