//! A road whose times fall into two heaps.
//!
//! One direction of a cell may hold a motorway and a street, or a road that is slow every morning. One
//! mean then fits nobody. So once a trip is far from the mean, the times are also sorted into two heaps,
//! each with where in the cell and at what hours its trips drove. They replace the mean only if the place
//! or the hour tells them apart. Red lights make two heaps as well, and the spread stands for those.

use bytemuck::{Pod, Zeroable};
use convoy_core::Millis;

use super::cell::{Road, Usual};

/// Times that differ by this factor belong to different heaps.
const APART_FACTOR: f32 = 1.3;
/// Two heaps are two streets if, by so many trips each, they run so far apart, in 256ths of a cell.
const PLACED_TRIPS_MIN: u16 = 3;
const STREETS_APART: u16 = 25;
/// A vehicle is plainly on a street if it is this share of the way to the other, or less.
const ON_STREET_SHARE: u16 = 4;
/// A heap's place follows about so many of the latest trips.
const PLACED_TRIPS_MAX: u16 = 8;
/// A heap belongs to its hours if it has had so many trips for each. Fewer may be there by chance.
const TRIPS_AN_HOUR: u32 = 4;

/// Where in a cell, when, and how quickly one trip drove.
#[derive(Clone, Copy)]
pub(crate) struct Passage {
    /// See [`across`](super::grid::across).
    pub across: i16,
    pub time_ms: Millis,
    /// For a stretch.
    pub took_s: f32,
}

impl Passage {
    /// A bit for its hour of the day, or for one so many later.
    fn hour(self, later: i64) -> u32 {
        1 << (self.time_ms.div_euclid(3_600_000) + later).rem_euclid(24)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Heap {
    times: Road,
    across: i16,
    placed_trips: u16,
    hours: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Pair([Heap; 2]);

fn factor(a_s: f32, b_s: f32) -> f32 {
    a_s.max(b_s) / a_s.min(b_s).max(1.0)
}

impl Heap {
    fn factor(&self, took_s: f32) -> f32 {
        factor(self.times.mean_s(), took_s)
    }

    fn add(&mut self, passage: Passage) {
        self.times.time(passage.took_s, 1);
        self.placed_trips = (self.placed_trips + 1).min(PLACED_TRIPS_MAX);
        self.across += (passage.across - self.across) / self.placed_trips as i16;
        self.hours |= passage.hour(0);
    }
}

impl Pair {
    /// The pair that a road needs, if a passage is unlike those so far. It has yet to learn that one.
    pub fn begun_by(road: Road, passage: Passage) -> Option<Self> {
        let [known, empty] = [road, road.untimed()].map(|times| Heap { times, ..Heap::zeroed() });
        (road.timed_trips() > 0 && known.factor(passage.took_s) > APART_FACTOR)
            .then_some(Self([known, empty]))
    }

    pub fn slot(&self) -> u8 {
        self.0[0].times.slot()
    }

    fn nearest(&self, took_s: f32) -> usize {
        usize::from(self.0[1].factor(took_s) < self.0[0].factor(took_s))
    }

    pub fn add(&mut self, passage: Passage) {
        let [a, b] = self.0;
        let (nearest, lesser) = (
            self.nearest(passage.took_s),
            usize::from(b.times.timed_trips() <= a.times.timed_trips()),
        );
        // An odd trip or two must not keep the place from a second street.
        let is_spare =
            self.0[lesser].times.usual().is_none() || a.factor(b.times.mean_s()) < APART_FACTOR;
        if is_spare && self.0[nearest].factor(passage.took_s) > APART_FACTOR {
            self.0[lesser] = Heap { times: a.times.untimed(), ..Heap::zeroed() };
            self.0[lesser].add(passage);
        } else {
            self.0[nearest].add(passage);
        }
    }

    /// The usual time for a passage, if it is not the whole road's.
    pub fn usual(&self, passage: Passage) -> Option<Usual> {
        let ([a, b], usual) = (self.0, [self.0[0].times.usual()?, self.0[1].times.usual()?]);
        if a.factor(usual[1].mean_s) < APART_FACTOR {
            return None;
        }
        let (apart, likelier) = (a.across.abs_diff(b.across), usual[self.nearest(passage.took_s)]);
        if apart >= STREETS_APART && a.placed_trips.min(b.placed_trips) >= PLACED_TRIPS_MIN {
            let is_on =
                |heap: &Heap| heap.across.abs_diff(passage.across) <= apart / ON_STREET_SHARE;
            return Some(self.0.iter().position(is_on).map_or(likelier, |at| usual[at]));
        }
        let [quick, slow] = if usual[0].mean_s < usual[1].mean_s { [a, b] } else { [b, a] };
        let about_now = passage.hour(-1) | passage.hour(0) | passage.hour(1);
        if u32::from(slow.times.timed_trips()) < TRIPS_AN_HOUR * slow.hours.count_ones() {
            None
        } else if quick.hours & about_now == 0 {
            Some(likelier)
        } else {
            quick.times.usual().filter(|_| slow.hours & about_now == 0)
        }
    }
}
