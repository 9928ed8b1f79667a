//! A port or stadium in the largest city: a packed square in which one vehicle in ten is crawling.
//!
//! In a busy one, those come and go, and a carrier fails every five minutes.

use std::ops::Range;

use convoy_core::{Millis, Point};

use super::{on_circle, throng};
use crate::Planted;
use crate::dice::Dice;
use crate::options::Recipe;
use crate::path::moved;
use crate::stream::Mover;
use crate::tracker::Name;

const LETTER: u8 = b'h';
const CRAWLING_SHARE: f64 = 0.1;
/// Once in this time, each crawling vehicle arrives, and then switches its tracker off.
const VISIT_EVERY_MS: Millis = 600_000;
const VISIT_S: (f64, f64) = (100.0, 500.0);
/// So many of the parked vehicles send nothing in this part of each period, and keep no backlog.
const OUTAGE_SHARE: f64 = 0.8;
const OUTAGE_MS: Range<Millis> = 200_000..290_000;
const OUTAGE_EVERY_MS: Millis = 300_000;

#[derive(Clone, Copy)]
pub struct HotSpot {
    dice: Dice,
    centre: Point,
    side_m: f64,
    is_busy: bool,
    count: u32,
    first: u32,
}

impl HotSpot {
    pub fn new(recipe: &Recipe, city: Point, dice: Dice) -> Self {
        let centre = moved(city, [-2_500.0, -2_500.0]);
        let (side_m, is_busy) = (recipe.hot_spot_side_m, recipe.hot_spot_is_busy);
        Self { dice, centre, side_m, is_busy, count: recipe.hot_spot, first: 0 }
    }

    /// The mover whose member 0 is this vehicle.
    pub fn starting_at(self, first: u32) -> Box<dyn Mover> {
        Box::new(Self { first, ..self })
    }

    pub fn planted(&self) -> Option<Planted> {
        throng(LETTER, self.count, self.centre).map(Planted::HotSpot)
    }
}

impl Mover for HotSpot {
    fn locate(&mut self, member: usize, time_ms: Millis) -> Option<(Name, Point)> {
        let number = self.first + member as u32;
        let mut dice = self.dice.branch(!u64::from(number));
        let crawls = self.side_m > 0.0 && dice.chance(CRAWLING_SHARE);
        if self.is_busy && !is_heard(dice.about("tracker"), crawls, time_ms) {
            return None;
        }
        let loop_m = if crawls { self.side_m * dice.between(0.05, 0.3) } else { 0.0 };
        let room_m = self.side_m / 2.0 - loop_m;
        let mut point = moved(self.centre, [(); 2].map(|()| dice.between(-room_m, room_m)));
        if crawls {
            point = on_circle(point, loop_m, time_ms as f64 / 1_000.0 * dice.between(-4.0, 4.0));
        }
        Some((Name::default().with(LETTER, number, 7), point))
    }
}

/// Whether a tracker of a busy hot spot is on, and has a carrier.
fn is_heard(mut dice: Dice, crawls: bool, time_ms: Millis) -> bool {
    if crawls {
        let arrival_ms = dice.below(VISIT_EVERY_MS as usize) as Millis;
        let visit_ms = (1_000.0 * dice.between(VISIT_S.0, VISIT_S.1)) as Millis;
        return (time_ms - arrival_ms).rem_euclid(VISIT_EVERY_MS) < visit_ms;
    }
    !(dice.chance(OUTAGE_SHARE) && OUTAGE_MS.contains(&time_ms.rem_euclid(OUTAGE_EVERY_MS)))
}
