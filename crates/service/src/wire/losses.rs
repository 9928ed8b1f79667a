//! What a reader of the feed must know once a log has gone on from a stale or empty copy.

use std::ops::RangeInclusive;

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

/// More than any slice has events.
const NUMBERING_INDEXES: u32 = 10_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Each run of slices whose events some log has lost.
    pub slices: Vec<RangeInclusive<Slice>>,
    /// In rising order, the slices by which all older groups have ended, with or without an event.
    pub restarts: Vec<Slice>,
}

impl Losses {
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
