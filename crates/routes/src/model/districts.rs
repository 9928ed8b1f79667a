//! How a full model forgets: by whole *districts* of the map.
//!
//! To a model that knows a place in part, a usual road looks like a detour. So a full model keeps some
//! districts whole and *gives up* the others: it drops their tiles, learns nothing there for a week, and
//! judges nobody there until it has learned them again.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::Point;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Model;
use super::grid::{Cell, TileId};

/// A district is 2^20 of a point's units across: about 12 km, so that many trips stay within one.
const DISTRICT_SHIFT: u32 = 20;
/// A district that was given up is not learned for so many days, and then not judged for so many more.
/// Only days on which the model learns count.
const CLOSED_DAYS: u8 = 7;
const RELEARNING_DAYS: u8 = 3;
/// A guarded vehicle's trip favours its districts for so many.
const GUARDED_DAYS: u8 = 28;

/// Its row and column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct District(pub [i32; 2]);

impl District {
    pub fn of(point: Point) -> Self {
        Self([point.lat_e7, point.lon_e7].map(|e7| e7 >> DISTRICT_SHIFT))
    }

    /// The one that has a tile's middle.
    fn of_tile(tile: TileId) -> Self {
        Self::of(Cell { tile, index: 10 }.point([0; 2]))
    }
}

/// The districts that are treated apart, each with the days that this still lasts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Districts {
    given_up: Arc<BTreeMap<District, u8>>,
    guarded: Arc<BTreeMap<District, u8>>,
}

impl Districts {
    /// Whether a trip may teach a tile. A guarded one always may, and has its district learned again.
    #[inline]
    pub(super) fn admit(&mut self, tile: TileId, is_guarded: bool) -> bool {
        if self.given_up.is_empty() && !is_guarded {
            return true;
        }
        let district = District::of_tile(tile);
        let is_closed = self.given_up.get(&district).is_some_and(|&days| days > RELEARNING_DAYS);
        if is_guarded && is_closed {
            Arc::make_mut(&mut self.given_up).insert(district, RELEARNING_DAYS);
        }
        if is_guarded && self.guarded.get(&district) != Some(&GUARDED_DAYS) {
            Arc::make_mut(&mut self.guarded).insert(district, GUARDED_DAYS);
        }
        is_guarded || !is_closed
    }

    pub(super) fn end_day(&mut self) {
        for days_left in [&mut self.given_up, &mut self.guarded] {
            Arc::make_mut(days_left).retain(|_, days| {
                *days -= 1;
                *days > 0
            });
        }
    }

    /// Has every district that was given up learned again.
    pub fn reopen(&mut self) {
        for days in Arc::make_mut(&mut self.given_up).values_mut() {
            *days = RELEARNING_DAYS.min(*days);
        }
    }
}

/// What a district's tiles take, and how many trips they count.
#[derive(Default)]
struct Worth {
    bytes: usize,
    trips: u64,
}

impl Model {
    /// In how many districts it judges nobody. That includes those which it is learning again.
    pub fn districts_given_up(&self) -> usize {
        self.districts.given_up.len()
    }

    /// Whether any cell round a point has been given up, so that nothing can be said of who drives there.
    #[inline]
    pub(crate) fn has_given_up(&self, point: Point) -> bool {
        let given_up = &self.districts.given_up;
        if given_up.is_empty() {
            return false;
        }
        let tiles = Cell::around(point).map(|cell| cell.tile);
        let mut distinct = tiles.chunk_by(|a, b| a == b);
        distinct.any(|same| given_up.contains_key(&District::of_tile(same[0])))
    }

    /// If it is too large, gives up districts until an eighth of the room is free. Those with the fewest trips
    /// for their memory go first, and those of guarded vehicles last.
    pub(crate) fn fit(&mut self, bytes_max: usize) {
        if self.bytes <= bytes_max {
            return;
        }
        let mut worths = FxHashMap::<District, Worth>::default();
        for (id, tile) in self.tiles.iter() {
            let worth = worths.entry(District::of_tile(*id)).or_default();
            worth.bytes += tile.bytes();
            worth.trips += tile.postings().iter().map(|it| u64::from(it.trips())).sum::<u64>();
        }
        let mut order = Vec::from_iter(worths.iter().map(|(&district, worth)| {
            let is_guarded = self.districts.guarded.contains_key(&district);
            (is_guarded, (worth.trips << 16) / worth.bytes as u64, district)
        }));
        order.sort_unstable();
        let given_up = Arc::make_mut(&mut self.districts.given_up);
        for (.., district) in order {
            if self.bytes <= bytes_max / 8 * 7 {
                break;
            }
            self.bytes -= worths.remove(&district).expect("each comes once").bytes;
            given_up.insert(district, CLOSED_DAYS + RELEARNING_DAYS);
        }
        self.tiles.retain(|id, _| worths.contains_key(&District::of_tile(id)));
    }
}
