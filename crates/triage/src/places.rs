//! Where vehicles usually stand, learnt from the fleet's standing groups.
//!
//! The map is cut into squares of about 180 m. A square gains a point for each new group that has
//! stood in it, and all its points at once for one that stays an hour or is plainly part of a depot.

use convoy_core::{Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::Table;

const SQUARE_BITS: u32 = 14;
/// A place is usual once it and the squares around it have this many points.
const USUAL: u8 = 3;
pub const DAY_MS: Millis = 86_400_000;
pub const KEPT_DAYS: u32 = 30;
pub const SQUARES_MAX: usize = 1_000_000;

pub type Square = [i32; 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    points: u8,
    day: u32,
    /// A digest of the last group's first member. The same vehicles cannot make a place usual.
    visitor: u16,
}

impl Usage {
    fn is_kept(&self, now_ms: Millis) -> bool {
        self.day + KEPT_DAYS >= day_of(now_ms)
    }
}

pub fn square(place: Point) -> Square {
    [place.lat_e7 >> SQUARE_BITS, place.lon_e7 >> SQUARE_BITS]
}

/// A place's square and the eight around it.
pub fn around(place: Point) -> impl Iterator<Item = Square> {
    let [row, column] = square(place);
    (0..9).map(move |step| [row + step / 3 - 1, column + step % 3 - 1])
}

pub fn day_of(time_ms: Millis) -> u32 {
    (time_ms / DAY_MS) as u32
}

impl Table<Square, Usage> {
    pub fn is_usual(&self, place: Point, now_ms: Millis) -> bool {
        let known = around(place).filter_map(|near| self.get(&near));
        known.filter(|usage| usage.is_kept(now_ms)).map(|usage| usage.points).sum::<u8>() >= USUAL
    }

    pub fn forget(&mut self, now_ms: Millis) {
        self.retain(|_, usage| usage.is_kept(now_ms));
    }

    /// Notes a group that stands. Without a `visitor`, the place is usual at once.
    pub fn learn(&mut self, place: Point, visitor: Option<&Vehicle>, now_ms: Millis) {
        let (square, day) = (square(place), day_of(now_ms));
        // The points that make this place usual may lie next door.
        for near in around(place) {
            match self.get(&near).copied() {
                Some(usage) if usage.is_kept(now_ms) => self.put(near, Usage { day, ..usage }),
                _ => _ = self.remove(&near),
            }
        }
        let room = (self.len() < SQUARES_MAX).then(Usage::default);
        let Some(mut usage) = self.get(&square).copied().or(room) else { return };
        match visitor.map(|visitor| xxh3_64(visitor.as_bytes()) as u16) {
            None => usage.points = USUAL,
            Some(visitor) if usage.points == 0 || visitor != usage.visitor => {
                (usage.points, usage.visitor) = (USUAL.min(usage.points + 1), visitor);
            }
            Some(_) => {}
        }
        self.put(square, Usage { day, ..usage });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROAD: f64 = 12.0;
    const DEPOT: f64 = 10.5;

    fn at(lon: f64) -> Point {
        Point::from_degrees(50.5, lon)
    }

    #[test]
    fn three_different_groups_make_a_place_usual_but_one_that_returns_does_not() {
        let (mut places, visitors) = (Table::default(), ["a0", "a1", "a2"].map(Vehicle::from));
        (0..5).for_each(|_| places.learn(at(ROAD), Some(&visitors[0]), 0));
        assert!(!places.is_usual(at(ROAD), 0));
        visitors[1..].iter().for_each(|visitor| places.learn(at(ROAD), Some(visitor), 0));
        assert!(places.is_usual(at(ROAD + 0.001), 0) && !places.is_usual(at(ROAD + 0.01), 0));
    }

    #[test]
    fn a_place_is_forgotten_after_thirty_days_without_a_group_in_it_or_next_to_it() {
        let (mut places, visitor) = (Table::default(), &Vehicle::from("a0"));
        [ROAD, DEPOT].into_iter().for_each(|lon| places.learn(at(lon), None, 0));
        places.learn(at(DEPOT + 0.0016), Some(visitor), 20 * DAY_MS);
        let is_usual = |places: &Table<_, _>, lon, days| places.is_usual(at(lon), days * DAY_MS);
        assert!(is_usual(&places, ROAD, 30) && !is_usual(&places, ROAD, 31));
        assert!(is_usual(&places, DEPOT, 50) && !is_usual(&places, DEPOT, 51));
        places.learn(at(ROAD), Some(visitor), 40 * DAY_MS);
        assert!(!is_usual(&places, ROAD, 40), "one visit brings no old points back");
    }
}
