//! Where vehicles usually stand, learnt from the fleet's standing groups.
//!
//! The map is cut into squares of about 180 m. A square gains a point for each new group that has
//! stood in it, and all its points at once for one that stays an hour or is plainly part of a depot.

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

impl Use {
    fn is_kept(&self, now_ms: Millis) -> bool {
        self.day + KEPT_DAYS >= day_of(now_ms)
    }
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
    /// The part that was saved last.
    saved: usize,
}

fn square(place: Point) -> Square {
    [place.lat_e7 >> SQUARE_BITS, place.lon_e7 >> SQUARE_BITS]
}

/// A place's square and the eight around it.
fn around(place: Point) -> impl Iterator<Item = Square> {
    let [row, column] = square(place);
    (0..9).map(move |step| [row + step / 3 - 1, column + step % 3 - 1])
}

fn day_of(time_ms: Millis) -> u32 {
    (time_ms / DAY_MS) as u32
}

fn part_of([row, column]: Square) -> usize {
    (row * 8 + column).rem_euclid(PARTS as i32) as usize
}

impl Places {
    pub fn new(since_ms: Millis) -> Self {
        Self {
            parts: vec![Part { since_ms, ..Part::default() }; PARTS],
            changed: [false; PARTS],
            saved: 0,
        }
    }

    pub async fn load(service: &dyn Service) -> Result<Self> {
        let mut places = Self::new(service.now_ms());
        // Until some part has been saved, nothing records when learning began.
        places.changed[0] = true;
        for (number, part) in places.parts.iter_mut().enumerate() {
            if let Some(saved) = store::get(service, &format!("{PREFIX}{number:02}")).await? {
                (*part, places.changed[0]) = (saved.value, false);
            }
        }
        Ok(places)
    }

    /// Saves the next part that has changed.
    pub async fn save(&mut self, service: &dyn Service) -> Result<()> {
        let mut turns = (1..=PARTS).map(|step| (self.saved + step) % PARTS);
        if let Some(number) = turns.find(|number| self.changed[*number]) {
            let (part, now_ms) = (&mut self.parts[number], service.now_ms());
            part.squares.retain(|_, usage| usage.is_kept(now_ms));
            service.change_records(vec![store::put(format!("{PREFIX}{number:02}"), part)]).await?;
            (self.changed[number], self.saved) = (false, number);
        }
        Ok(())
    }

    /// Whether it has yet to see a whole day of the fleet.
    pub fn is_young(&self, now_ms: Millis) -> bool {
        self.parts.iter().all(|part| now_ms - part.since_ms < DAY_MS)
    }

    pub fn is_usual(&self, place: Point, now_ms: Millis) -> bool {
        let known = around(place).filter_map(|near| self.parts[part_of(near)].squares.get(&near));
        known.filter(|usage| usage.is_kept(now_ms)).map(|usage| usage.points).sum::<u8>() >= USUAL
    }

    /// Notes a group that stands. Without a `visitor`, the place is usual at once.
    pub fn learn(&mut self, place: Point, visitor: Option<&Vehicle>, now_ms: Millis) {
        let (square, day) = (square(place), day_of(now_ms));
        // The points that make this place usual may lie next door.
        for near in around(place) {
            let squares = &mut self.parts[part_of(near)].squares;
            let Some(usage) = squares.get_mut(&near).filter(|it| it.day < day) else { continue };
            match usage.is_kept(now_ms) {
                true => usage.day = day,
                false => _ = squares.remove(&near),
            }
            self.changed[part_of(near)] = true;
        }
        let squares = &mut self.parts[part_of(square)].squares;
        if squares.len() >= SQUARES_MAX / PARTS && !squares.contains_key(&square) {
            // Saving it drops what has been forgotten.
            self.changed[part_of(square)] = true;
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
    use crate::board::tests::memory::Memory;
    use crate::testing::*;

    #[tokio::test]
    async fn the_first_day_does_not_begin_again_at_a_restart_though_nothing_was_learnt() {
        let cluster = Memory::new();
        let began_ms = cluster.now_ms();
        Places::load(&*cluster).await.unwrap().save(&*cluster).await.unwrap();
        for _restart in 0..2 {
            cluster.publish(cluster.latest() + 100, Vec::new());
            let mut places = Places::load(&*cluster).await.unwrap();
            assert!(places.is_young(began_ms + DAY_MS - 1) && !places.is_young(began_ms + DAY_MS));
            places.save(&*cluster).await.unwrap();
        }
    }

    #[test]
    fn three_different_groups_make_a_place_usual_but_one_that_returns_does_not() {
        let (mut places, visitors) = (Places::new(0), five("a"));
        (0..5).for_each(|_| places.learn(at(ROAD), Some(&visitors[0]), 0));
        assert!(!places.is_usual(at(ROAD), 0));
        visitors[1..3].iter().for_each(|visitor| places.learn(at(ROAD), Some(visitor), 0));
        assert!(places.is_usual(at(ROAD + 0.001), 0) && !places.is_usual(at(ROAD + 0.01), 0));
    }

    #[test]
    fn a_place_is_forgotten_after_thirty_days_without_a_group_in_it_or_next_to_it() {
        let (mut places, visitor) = (Places::new(0), &five("a")[0]);
        [ROAD, DEPOT].into_iter().for_each(|lon| places.learn(at(lon), None, 0));
        places.learn(at(DEPOT + 0.0016), Some(visitor), 20 * DAY_MS);
        let is_usual = |places: &Places, lon, days| places.is_usual(at(lon), days * DAY_MS);
        assert!(is_usual(&places, ROAD, 30) && !is_usual(&places, ROAD, 31));
        assert!(is_usual(&places, DEPOT, 50) && !is_usual(&places, DEPOT, 51));
        places.learn(at(ROAD), Some(visitor), 40 * DAY_MS);
        assert!(!is_usual(&places, ROAD, 40), "one visit brings no old points back");
    }
}
