//! Where vehicles usually stand, learnt from the fleet's standing groups.
//!
//! The map is cut into squares of about 180 m. A square gains a point for each new group that stands
//! in it, and all its points at once for one that stays an hour or is plainly part of a depot.

use std::collections::HashMap;

use convoy_core::{Millis, Point, Vehicle};
use convoy_service::{Result, Service};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::store;

const PREFIX: &str = "standing-places/";
const SQUARE_BITS: u32 = 14;
/// A place is usual once it and the squares around it have this many points.
const USUAL: u8 = 3;
const DAY_MS: Millis = 86_400_000;
const KEPT_DAYS: u32 = 30;
const SQUARES_MAX: usize = 1_000_000;
/// The model is saved in this many records, one at a time.
pub const PARTS: usize = 64;

type Square = [i32; 2];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Use {
    points: u8,
    day: u32,
    /// A digest of the last group's first member. The same vehicles cannot make a place usual.
    visitor: u16,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Part {
    /// When learning began.
    since_ms: Millis,
    squares: HashMap<Square, Use>,
}

pub struct Places {
    parts: Vec<Part>,
    /// Which parts have changed since they were saved.
    changed: [bool; PARTS],
}

fn square(place: Point) -> Square {
    [place.lat_e7 >> SQUARE_BITS, place.lon_e7 >> SQUARE_BITS]
}

fn part_of([row, column]: Square) -> usize {
    (row * 8 + column).rem_euclid(PARTS as i32) as usize
}

impl Places {
    pub fn new(since_ms: Millis) -> Self {
        Self { parts: vec![Part { since_ms, ..Part::default() }; PARTS], changed: [false; PARTS] }
    }

    pub async fn load(service: &dyn Service) -> Result<Self> {
        let mut places = Self::new(service.now_ms());
        for (number, part) in places.parts.iter_mut().enumerate() {
            if let Some(saved) = store::get(service, &format!("{PREFIX}{number:02}")).await? {
                *part = saved.value;
            }
        }
        Ok(places)
    }

    /// Saves one part, if it has changed.
    pub async fn save(&mut self, service: &dyn Service, number: usize) -> Result<()> {
        let (part, today) = (&mut self.parts[number], (service.now_ms() / DAY_MS) as u32);
        if self.changed[number] {
            part.squares.retain(|_, usage| usage.day + KEPT_DAYS >= today);
            service.change_records(vec![store::put(format!("{PREFIX}{number:02}"), part)]).await?;
            self.changed[number] = false;
        }
        Ok(())
    }

    /// Whether it has yet to see a whole day of the fleet.
    pub fn is_young(&self, now_ms: Millis) -> bool {
        self.parts.iter().all(|part| now_ms - part.since_ms < DAY_MS)
    }

    pub fn is_usual(&self, place: Point) -> bool {
        let [row, column] = square(place);
        let around = (0..9).map(|step| [row + step / 3 - 1, column + step % 3 - 1]);
        let known = around.filter_map(|near| self.parts[part_of(near)].squares.get(&near));
        known.map(|usage| usage.points).sum::<u8>() >= USUAL
    }

    /// Notes a group that stands. Without a `visitor`, the place is usual at once.
    pub fn learn(&mut self, place: Point, visitor: Option<&Vehicle>, now_ms: Millis) {
        let (square, day) = (square(place), (now_ms / DAY_MS) as u32);
        let squares = &mut self.parts[part_of(square)].squares;
        if squares.len() >= SQUARES_MAX / PARTS && !squares.contains_key(&square) {
            return;
        }
        let usage = squares.entry(square).or_default();
        let before = (usage.points, usage.day);
        match visitor.map(|visitor| xxh3_64(visitor.as_bytes()) as u16) {
            None => usage.points = USUAL,
            Some(visitor) if usage.points == 0 || visitor != usage.visitor => {
                (usage.points, usage.visitor) = (USUAL.min(usage.points + 1), visitor);
            }
            Some(_) => {}
        }
        usage.day = day;
        self.changed[part_of(square)] |= before != (usage.points, usage.day);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    #[test]
    fn three_different_groups_make_a_place_usual_but_one_that_returns_does_not() {
        let (mut places, visitors) = (Places::new(0), five("a"));
        (0..5).for_each(|_| places.learn(at(ROAD), Some(&visitors[0]), 0));
        assert!(!places.is_usual(at(ROAD)));
        visitors[1..3].iter().for_each(|visitor| places.learn(at(ROAD), Some(visitor), 0));
        assert!(places.is_usual(at(ROAD + 0.001)) && !places.is_usual(at(ROAD + 0.01)));
    }
}
