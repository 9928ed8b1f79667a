//! A depot and one customer: the normal paths between them, and the timetable on those paths.
//!
//! A vehicle's time is cut into *turns* of equal length, each holding one trip and the stop after
//! it. Even turns go out, and odd ones come home.

use std::borrow::Cow;

use convoy_core::{Millis, Point};

use crate::dice::Dice;
use crate::options::Recipe;
use crate::path::Path;
use crate::roads::{Junction, Roads, Step};

/// A traffic light is red for so long, and then green for as long.
const RED_S: f64 = 60.0;
const DEPARTURE_SPREAD_S: f64 = 180.0;
pub const STOP_S_MIN: f64 = 720.0;
const STOP_S_MAX: f64 = 1_200.0;
const PLATOON_SHARE: f64 = 0.04;

pub struct Pair {
    dice: Dice,
    ends: [Junction; 2],
    /// From the depot to the customer, the most used first.
    pub paths: Vec<Path>,
    pub turn_ms: Millis,
    /// How many of its vehicles drive nose to tail.
    pub platoon: usize,
    light_share: f64,
    driver_spread: f64,
}

/// One trip, as the timetable has it.
#[derive(Clone, Copy)]
pub struct Run {
    pub homeward: bool,
    pub path: usize,
    /// From the start of the turn.
    pub departure_s: f64,
    /// The trip's time over the usual time.
    pub stretch: f64,
    /// How much its speed swings on the way, as a share of the speed.
    pub swing: f64,
    /// Decides how it finds each traffic light.
    pub luck: Dice,
}

impl Pair {
    pub fn new(roads: &dyn Roads, depot: Junction, recipe: &Recipe, mut dice: Dice) -> Self {
        let &Recipe { long_haul_share, light_share, driver_spread, .. } = recipe;
        let distance_m = match dice.chance(long_haul_share) {
            true => dice.between(35_000.0, 60_000.0),
            false => dice.between(4_000.0, 13_000.0),
        };
        let ends = [depot, roads.near(depot, distance_m, dice.about("customer"))];
        let (path_count, stop_s) = (1 + dice.below(3), dice.between(STOP_S_MIN, STOP_S_MAX));
        let platoon = if dice.chance(PLATOON_SHARE) { 3 + dice.below(6) } else { 0 };
        let mut pair =
            Self { dice, ends, paths: Vec::new(), turn_ms: 0, platoon, light_share, driver_spread };
        pair.paths = (0..path_count).map(|path| Path::along(&pair.steps(roads, path))).collect();
        let slow_s = |path| pair.at_lights(path, |_| RED_S / 2.0).duration_s();
        let longest_s = pair.paths.iter().map(slow_s).fold(0.0, f64::max);
        let turn_s = DEPARTURE_SPREAD_S + longest_s * (1.0 + driver_spread) + stop_s;
        pair.turn_ms = (turn_s * 1_000.0) as Millis;
        pair
    }

    /// The time that a turn has for its trip and its stop, however late the trip leaves.
    pub fn room_s(&self) -> f64 {
        self.turn_ms as f64 / 1_000.0 - DEPARTURE_SPREAD_S
    }

    /// The junctions of a normal path, from the depot.
    pub fn steps(&self, roads: &dyn Roads, path: usize) -> Vec<Step> {
        roads.route(self.ends[0], self.ends[1], self.dice.branch(path as u64))
    }

    /// A path with a run's waits at traffic lights.
    #[inline]
    pub fn as_lit<'a>(&self, path: &'a Path, run: &Run) -> Cow<'a, Path> {
        self.at_lights(path, |light| run.luck.branch(light).between(-RED_S, RED_S))
    }

    #[inline]
    fn at_lights<'a>(&self, path: &'a Path, wait_s: impl Fn(u64) -> f64) -> Cow<'a, Path> {
        if self.light_share == 0.0 {
            return Cow::Borrowed(path);
        }
        Cow::Owned(path.with_waits(|Point { lat_e7, lon_e7 }| {
            let light = (lat_e7 as u64) << 32 | u64::from(lon_e7 as u32);
            if Dice::new(0).branch(light).chance(self.light_share) {
                wait_s(light) as f32
            } else {
                0.0
            }
        }))
    }

    /// A driver's trip in a turn.
    #[inline]
    pub fn run(&self, driver: Dice, turn: i64) -> Run {
        let mut dice = driver.branch(turn as u64);
        let choice = dice.unit();
        let path = match self.paths.len() {
            1 => 0,
            2 => usize::from(choice > 0.62),
            _ => usize::from(choice > 0.47) + usize::from(choice > 0.77),
        };
        Run {
            homeward: turn & 1 == 1,
            path,
            departure_s: dice.unit() * DEPARTURE_SPREAD_S,
            stretch: 1.0 + dice.between(-self.driver_spread, self.driver_spread),
            swing: dice.between(-0.2, 0.2),
            luck: dice,
        }
    }
}

impl Run {
    /// How far along its path the trip is, in seconds at the usual pace, so long after it left.
    #[inline]
    pub fn progress_s(&self, driven_s: f64, usual_s: f64) -> f64 {
        let swings = (usual_s / 400.0) as i32 + 1;
        let even_s = (driven_s / self.stretch).clamp(0.0, usual_s);
        // A whole number of swings, so the trip still ends on time.
        let swing_s = (usual_s / f64::from(swings)).max(1.0);
        let cycles = even_s / swing_s;
        let phase = cycles - f64::from(cycles as i32);
        even_s + self.swing * swing_s * phase * (1.0 - phase) * (1.0 - 2.0 * phase)
    }
}
