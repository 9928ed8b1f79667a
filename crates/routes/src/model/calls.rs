//! Where trips call, and where trackers fall silent.
//!
//! A trail ends for many reasons: a call, a piece of a long trip, a report or a jammer. So calls are
//! taught apart, by a stay that was seen or by a gap that only a stay explains. The tile of an origin
//! lists its calls, and the tile of a place the silences that began there.

use bytemuck::{Pod, Zeroable};
use convoy_core::Point;
use serde::{Deserialize, Serialize};

use super::cell::{Posting, flow_of, kind, slot};
use super::grid::Cell;
use super::tile::Tile;
use super::{Habits, Model};

/// Stays this near each other are at one place.
const PLACE_M: f64 = 400.0;
/// Trackers are switched off at a place once so many have fallen silent there. Fewer may share a jammer.
const SWITCHED_OFF_TRIPS: u32 = 8;
/// A tile that lists so many places takes another only for one that a single trip has been to.
const TILE_CALLS_MAX: usize = 256;

/// What a trip teaches when it stops being seen to drive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stop {
    /// It stayed at a place, to which it drove at a mean speed, or 0 if that is unknown.
    Call {
        origin: Point,
        place: Point,
        mps: f32,
    },
    Silence(Point),
    /// Takes back such a silence.
    DroveOn(Point),
}

/// A place, and how many trips have stopped there.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Call {
    /// It ages and is forgotten as the roads' postings are.
    pub(super) posting: Posting,
    pub place: Point,
    /// The highest mean speed at which a trip has driven there.
    pub mps: f32,
}

impl Stop {
    /// The point whose tile lists it.
    pub fn listed_at(self) -> Point {
        match self {
            Self::Call { origin: at, .. } | Self::Silence(at) | Self::DroveOn(at) => at,
        }
    }
}

impl Call {
    pub fn trips(&self) -> u32 {
        self.posting.trips().into()
    }
}

impl Model {
    /// Learns a stop, unless no trip has been learned in the tile that would list it.
    pub(crate) fn learn_stop(&mut self, stop: Stop) {
        let (kind, place, mps) = match stop {
            Stop::Call { place, mps, .. } => (kind::STAY, place, mps),
            Stop::Silence(place) | Stop::DroveOn(place) => (kind::FADE, place, 0.0),
        };
        let cell = Cell::of(stop.listed_at());
        let Some(tile) = self.tiles.get_mut(cell.tile) else { return };
        let mut posting = Posting::new(slot(cell.index, kind), flow_of([cell, Cell::of(place)]));
        posting.set_trips(1);
        let is_same = |call: &&mut Call| {
            call.posting.slot() == posting.slot() && call.place.distance_m(place) <= PLACE_M
        };
        let more = if matches!(stop, Stop::DroveOn(_)) { -1 } else { 1 };
        let mut calls = Vec::with_capacity(tile.calls().len() + 1);
        calls.extend_from_slice(tile.calls());
        if let Some(call) = calls.iter_mut().find(is_same) {
            call.posting.set_trips(call.trips().saturating_add_signed(more));
            call.mps = call.mps.max(mps);
            calls.retain(|call| call.trips() > 0);
        } else if more > 0 {
            calls.push(Call { posting, place, mps });
            if calls.len() > TILE_CALLS_MAX {
                let oldest = calls.iter().position(|call| call.trips() == 1);
                calls.remove(oldest.expect("the new one has one trip"));
            }
        }
        self.bytes -= tile.bytes();
        tile.set_calls(&calls);
        self.bytes += tile.bytes();
    }

    /// The calls of the trips from a point. A place may come several times.
    pub(crate) fn calls(&self, origin: Point) -> impl Iterator<Item = &Call> {
        Cell::around(origin).into_iter().flat_map(|cell| {
            let calls = self.tiles.get(cell.tile).into_iter().flat_map(Tile::calls);
            calls.filter(move |call| call.posting.slot() == slot(cell.index, kind::STAY))
        })
    }

    /// Whether the trips from a point call at the same few places.
    pub(crate) fn has_usual_calls(&self, origin: Point) -> bool {
        let mut habits = Habits::default();
        self.calls(origin).for_each(|call| habits.add(call.posting.trips()));
        habits.prevail()
    }

    /// Whether trackers are switched off within a distance of a place, of up to a tile's side. It
    /// takes at least so many silences.
    pub(crate) fn silences_trackers(&self, place: Point, within_m: f64, trips_min: u32) -> bool {
        let beside = (0..9).map(|at| [at % 3 - 1, at / 3 - 1].map(|tiles| tiles * 1_024));
        let tiles = beside.filter_map(|by| self.tiles.get(Cell::beside(place, by).0.tile));
        let is_here = |call: &&Call| {
            call.posting.slot() & 7 == kind::FADE && call.place.distance_m(place) <= within_m
        };
        let silences = tiles.flat_map(Tile::calls).filter(is_here);
        silences.map(Call::trips).sum::<u32>() >= trips_min.max(SWITCHED_OFF_TRIPS)
    }
}
