//! What is known of one cell: who drove it in each direction, and how fast.

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64;

use super::grid::Cell;
use super::pair::Passage;

/// The trips from one tile to another, known by a hash. It is never 0, and need only differ from
/// those of most flows nearby.
pub(crate) type Flow = u32;
pub(crate) const FLOW_BITS: u32 = 19;
const TRIPS_BITS: u32 = 6;
const TRIPS_MAX: u32 = (1 << TRIPS_BITS) - 1;
const SLOT_SHIFT: u32 = FLOW_BITS + TRIPS_BITS;

/// A road's times follow about so many of the latest trips.
const TIMED_TRIPS_MAX: u8 = 32;
/// The fewest trips whose times are trusted.
const TIMED_TRIPS_MIN: u8 = 4;
/// One trip counts as at most so many times the usual time.
const TAUGHT_FACTOR_MAX: f32 = 3.0;
/// The unit of a road's times.
const UNIT_S: f32 = 1.0 / 16.0;

/// What trips did in a cell. Kinds 0 to 3 are to drive through with that heading.
pub(crate) mod kind {
    pub const START: u8 = 4;
    /// To end there and be seen to stand.
    pub const STAY: u8 = 5;
    /// To end there in silence.
    pub const FADE: u8 = 6;
    /// To drive through, with any heading, on a trip that was reported for its route.
    pub const REPORTED: u8 = 7;
    /// The set of every heading, a bit for each.
    pub const DRIVING: u8 = 15;
}

/// The flow from one cell's tile to another's.
pub(super) fn flow_of(ends: [Cell; 2]) -> Flow {
    (xxh3_64(bytemuck::bytes_of(&ends.map(|cell| cell.tile))) as Flow >> (32 - FLOW_BITS)).max(1)
}

/// A cell's index and a kind.
pub(super) fn slot(index: u8, kind: u8) -> u8 {
    index << 3 | kind
}

/// How many trips of a flow did one thing in one cell: the slot, the flow and the count, from the top.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Posting(u32);

impl Posting {
    pub(super) fn new(slot: u8, flow: Flow) -> Self {
        Self(u32::from(slot) << SLOT_SHIFT | flow << TRIPS_BITS)
    }

    pub(super) fn slot(self) -> u8 {
        (self.0 >> SLOT_SHIFT) as u8
    }

    pub fn flow(self) -> Flow {
        self.0 >> TRIPS_BITS & ((1 << FLOW_BITS) - 1)
    }

    pub fn trips(self) -> u8 {
        (self.0 & TRIPS_MAX) as u8
    }

    pub(super) fn set_trips(&mut self, trips: u32) {
        self.0 = self.0 & !TRIPS_MAX | trips.min(TRIPS_MAX);
    }
}

/// One direction of one cell, as the whole fleet drives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(4))]
pub(crate) struct Road {
    slot: u8,
    timed_trips: u8,
    /// The patches of the cell that it runs through, a bit for each.
    pub patches: u16,
    /// The mean and the standard deviation of the time for the stretch that ends here.
    mean: u16,
    deviation: u16,
}

/// The usual time for a stretch.
#[derive(Clone, Copy)]
pub(crate) struct Usual {
    pub mean_s: f32,
    pub variance_s2: f32,
    /// How many of the latest trips it rests on.
    pub trips: u8,
}

impl Road {
    pub(super) fn slot(&self) -> u8 {
        self.slot
    }

    pub(super) fn timed_trips(&self) -> u8 {
        self.timed_trips
    }

    pub(super) fn mean_s(&self) -> f32 {
        self.times().mean_s
    }

    pub(super) fn new(slot: u8) -> Self {
        Self { slot, ..Self::zeroed() }
    }

    pub(super) fn untimed(&self) -> Self {
        Self::new(self.slot)
    }

    fn times(&self) -> Usual {
        let [mean_s, deviation_s] = [self.mean, self.deviation].map(|it| f32::from(it) * UNIT_S);
        Usual { mean_s, variance_s2: deviation_s * deviation_s, trips: self.timed_trips }
    }

    pub fn usual(&self) -> Option<Usual> {
        let (usual, trips) = (self.times(), f32::from(self.timed_trips));
        // A spread measured on few trips is often too small.
        let variance_s2 = usual.variance_s2 * (1.0 + 4.0 / trips);
        (self.timed_trips >= TIMED_TRIPS_MIN).then_some(Usual { variance_s2, ..usual })
    }

    pub(super) fn time(&mut self, took_s: f32, trips: u8) {
        let Usual { mean_s, variance_s2, .. } = self.times();
        let took_s = if self.timed_trips == 0 {
            took_s
        } else {
            took_s.min(TAUGHT_FACTOR_MAX * mean_s.max(1.0))
        };
        self.timed_trips = self.timed_trips.saturating_add(trips).min(TIMED_TRIPS_MAX);
        let (share, off_s) =
            ((f32::from(trips) / f32::from(self.timed_trips)).min(1.0), took_s - mean_s);
        let deviation_s = ((1.0 - share) * (variance_s2 + share * off_s * off_s)).sqrt();
        [self.mean, self.deviation] =
            [mean_s + share * off_s, deviation_s].map(|it| (it / UNIT_S + 0.5) as u16);
    }
}

/// What one trip did in one cell.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    pub slot: u8,
    pub patches: u16,
    /// Unless its time is not to be learned.
    pub passage: Option<Passage>,
}
