//! A vehicle's positions over all that a close can see, for confirming a new convoy.
//!
//! A missing fix leaves a vehicle anywhere within 200 m for a minute, which links two roads as well as it
//! holds a convoy together. But over a longer time, two vehicles are both sure at some instants. Their
//! offset is averaged with most weight on those, and then needs no slack. See `journal/slow-trackers.md`.

use convoy_core::{Fix, Millis, Point, Segment, Settings, Slice};
use serde::{Deserialize, Serialize};

use super::position::Line;
use super::{Cleaned, Legs, base, first_mean, spot};

/// How many steps a trace reaches back from the slice's end, and how many on.
const STEPS_BACK: usize = 10;
const STEPS_ON: usize = 2;
const STEP_MS_MAX: Millis = 10_000;
/// A shorter duration shortens the steps.
const STEPS_A_DURATION_MIN: Millis = 18;
/// How long the mean offset of two that are close may be.
const REACH_RADII: f64 = 1.125;
/// A shorter way round a step does not show the road's direction.
const TRAVEL_M_MIN: f64 = 40.0;
/// The steps that show it must have more than this share of the weight.
const DRIVING_SHARE_MIN: f64 = 0.25;

/// Positions at even steps, each with its slack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace([(Point, u16); STEPS_BACK + 1 + STEPS_ON]);

impl Trace {
    /// `fixes` is the longest view that is taken at the slice's close, cleaned. `None` if it gives no segment.
    pub fn new(settings: &Settings, slice: Slice, fixes: &[Fix]) -> Option<Self> {
        let (track, end_ms) = (Cleaned { settings, fixes }, settings.end_of(slice));
        let mean = first_mean(&track, slice)?;
        let [first, last] = track.run(track.passed(end_ms) - 1);
        let step_ms = STEP_MS_MAX.min(settings.duration_ms / STEPS_A_DURATION_MIN);
        Some(Self(std::array::from_fn(|step| {
            let at_ms = end_ms + (step as Millis - STEPS_BACK as Millis) * step_ms;
            let [a, b] = match track.passed(at_ms) {
                passed if passed <= first => [first, base(&track, first, first + 1..=last)],
                passed if passed > last => [base(&track, last, (first..last).rev()), last],
                passed => [passed - 1, passed],
            };
            let line = Line::new(spot(&fixes[a], at_ms), spot(&fixes[b], at_ms), 0.0);
            (line.point(), line.slack(&mean))
        })))
    }

    /// Whether two vehicles kept close on average.
    pub fn is_close_to(&self, other: &Self, radius_m: f64) -> bool {
        self.is_close_on_the_map(other, radius_m) && self.is_close_along_the_road(other, radius_m)
    }

    fn is_close_on_the_map(&self, other: &Self, radius_m: f64) -> bool {
        let (mut east_m, mut north_m, mut weights) = (0.0, 0.0, 0.0);
        for (weight, [east, north]) in self.offsets(other) {
            east_m += weight * east;
            north_m += weight * north;
            weights += weight;
        }
        let reach_m = REACH_RADII * radius_m * weights;
        east_m * east_m + north_m * north_m <= reach_m * reach_m
    }

    /// On a winding road, a gap points every way on the map, and so averages out there.
    fn is_close_along_the_road(&self, other: &Self, radius_m: f64) -> bool {
        let (mut ahead_m, mut driving, mut weights) = (0.0, 0.0, 0.0);
        for (step, (weight, [east, north])) in self.offsets(other).enumerate() {
            let (own, others) = (self.travel_m(step), other.travel_m(step));
            let way = [0, 1].map(|axis| own[axis].midpoint(others[axis]));
            let way_m = (way[0] * way[0] + way[1] * way[1]).sqrt();
            if way_m > TRAVEL_M_MIN {
                ahead_m += weight * (east * way[0] + north * way[1]) / way_m;
                driving += weight;
            }
            weights += weight;
        }
        driving <= DRIVING_SHARE_MIN * weights || ahead_m.abs() <= REACH_RADII * radius_m * driving
    }

    /// At each step, how sure both positions are, and the way from one to the other.
    fn offsets(&self, other: &Self) -> impl Iterator<Item = (f64, [f64; 2])> {
        self.0.iter().zip(&other.0).map(|(&(a, a_slack), &(b, b_slack))| {
            let slack_radii = f64::from(a_slack.max(b_slack)) / f64::from(Segment::STEPS_A_RADIUS);
            (1.0 / (1.0 + slack_radii * slack_radii), a.offset_m(b))
        })
    }

    /// The way from the step before to the step after.
    fn travel_m(&self, step: usize) -> [f64; 2] {
        self.0[step.saturating_sub(1)].0.offset_m(self.0[(step + 1).min(self.0.len() - 1)].0)
    }
}
