//! The recorded path of one trip, from which the model learns.
//!
//! Trails are built from real fixes, never from interpolated or reckoned positions, and are
//! simplified as they grow: a straight half minute takes one step of about five bytes.

use convoy_core::geo::wrap_lon;
use convoy_core::{Fix, Millis, Point};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::knowledge::LOOK_MS;
use crate::plane;
use crate::trips::change::{read_number, read_signed, write_number, write_signed};

/// A step's unit of latitude and longitude: under 3 m.
const STEP_E7: i64 = 256;
const TOLERANCE_M: f32 = 30.0;
/// A vehicle that has moved less adds no step.
const STEP_M_MIN: f64 = 60.0;
/// About twelve hours of driving. A longer trip is not learned.
const STEPS_MAX: usize = 2_048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub time_ms: Millis,
    pub point: Point,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Step {
    span_s: u16,
    north: i16,
    east: i16,
}

/// What one look adds to a trail. That is seldom more than two.
pub(crate) type Steps = SmallVec<[Step; 4]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trail {
    pub first: Mark,
    pub last: Mark,
    steps: Vec<Step>,
}

/// All that growing a trail depends on: its last mark, and how many steps it has.
#[derive(Clone, Copy)]
pub(crate) struct Tip {
    pub last: Mark,
    pub steps: usize,
}

impl Step {
    pub fn write(self, out: &mut Vec<u8>) {
        write_number(self.span_s.into(), out);
        write_signed(self.north, out);
        write_signed(self.east, out);
    }

    pub fn read(input: &mut &[u8]) -> Self {
        let span_s = read_number(input) as u16;
        Self { span_s, north: read_signed(input), east: read_signed(input) }
    }
}

impl Mark {
    pub fn after(self, step: Step) -> Self {
        let lat_e7 = i64::from(self.point.lat_e7) + i64::from(step.north) * STEP_E7;
        let lon_e7 = wrap_lon(i64::from(self.point.lon_e7) + i64::from(step.east) * STEP_E7);
        Self {
            time_ms: self.time_ms + i64::from(step.span_s) * 1_000,
            point: Point { lat_e7: lat_e7 as i32, lon_e7: lon_e7 as i32 },
        }
    }

    fn step_to(self, fix: &Fix) -> Option<Step> {
        let north_e7 = i64::from(fix.point.lat_e7) - i64::from(self.point.lat_e7);
        let east_e7 = wrap_lon(i64::from(fix.point.lon_e7) - i64::from(self.point.lon_e7));
        Some(Step {
            span_s: ((fix.time_ms - self.time_ms) / 1_000).try_into().ok()?,
            north: (north_e7 / STEP_E7).try_into().ok()?,
            east: (east_e7 / STEP_E7).try_into().ok()?,
        })
    }
}

impl Tip {
    /// The steps that take the trail through the fixes after its end, or `None` if it cannot hold
    /// them.
    pub fn steps_through(self, fixes: &[Fix]) -> Option<Steps> {
        // The last mark's time is its fix's, rounded down by less than a second.
        let fixes = &fixes[fixes.partition_point(|fix| fix.time_ms < self.last.time_ms + 1_000)..];
        if fixes.last().is_none_or(|fix| fix.point.distance_m(self.last.point) < STEP_M_MIN) {
            return Some(Steps::new());
        }
        let later = fixes.iter().map(|fix| plane::spot(self.last.point, fix.point));
        let spots: SmallVec<[_; 16]> = std::iter::once([0.0; 2]).chain(later).collect();
        let mut kept = SmallVec::<[usize; 8]>::new();
        plane::simplify(&spots, [0, fixes.len()], TOLERANCE_M, &mut |at| kept.push(at));
        kept.push(fixes.len());
        if self.steps + kept.len() > STEPS_MAX {
            return None;
        }
        let (mut mark, mut steps) = (self.last, Steps::new());
        for at in kept {
            let step = mark.step_to(&fixes[at - 1])?;
            mark = mark.after(step);
            steps.push(step);
        }
        Some(steps)
    }
}

impl Trail {
    pub fn new(first: Mark) -> Self {
        Self { first, last: first, steps: Vec::new() }
    }

    /// The trail of a whole trip, simplified half a minute at a time, as a live one is.
    pub fn through(points: &[(Millis, Point)]) -> Option<Self> {
        let (&(time_ms, point), rest) = points.split_first()?;
        let mut trail = Self::new(Mark { time_ms, point });
        let fixes: Vec<_> = rest.iter().map(|&(time_ms, point)| Fix::new(time_ms, point)).collect();
        for part in fixes.chunk_by(|a, b| a.time_ms / LOOK_MS == b.time_ms / LOOK_MS) {
            trail.extend(&trail.tip().steps_through(part)?);
        }
        Some(trail)
    }

    pub fn from_parts(first: Mark, last: Mark, steps: Vec<Step>) -> Self {
        Self { first, last, steps }
    }

    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    pub fn tip(&self) -> Tip {
        Tip { last: self.last, steps: self.steps.len() }
    }

    pub fn extend(&mut self, steps: &[Step]) {
        self.last = steps.iter().fold(self.last, |mark, &step| mark.after(step));
        self.steps.extend_from_slice(steps);
    }

    pub fn points(&self) -> usize {
        1 + self.steps.len()
    }

    /// Its mean speed, or 0 if it took no time.
    pub fn mps(&self) -> f32 {
        let legs = self.marks().zip(self.marks().skip(1));
        let length_m: f64 = legs.map(|(from, to)| from.point.distance_m(to.point)).sum();
        let took_ms = self.last.time_ms - self.first.time_ms;
        if took_ms > 0 { (1e3 * length_m / took_ms as f64) as f32 } else { 0.0 }
    }

    pub fn marks(&self) -> impl Iterator<Item = Mark> {
        let later = self.steps.iter().scan(self.first, |mark, &step| {
            *mark = mark.after(step);
            Some(*mark)
        });
        std::iter::once(self.first).chain(later)
    }
}

/// A finished trip, or a piece of a long one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journey {
    /// The vehicle's hash, which orders a slice's journeys.
    pub vehicle: u64,
    pub trail: Trail,
    /// Whether it met a delay that everyone shared.
    pub held_up: bool,
    pub ends: Ends,
}

/// How a journey's trail began and ended, in two bits. Others say that it was reported, or guarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ends(u8);

impl Ends {
    pub fn new(resumed: bool, stayed: bool) -> Self {
        Self(u8::from(resumed) << 1 | u8::from(stayed))
    }

    pub fn with_report(self, was_reported: bool) -> Self {
        Self(self.0 | u8::from(was_reported) << 2)
    }

    pub fn with_guard(self, is_guarded: bool) -> Self {
        Self(self.0 | u8::from(is_guarded) << 4)
    }

    pub fn is_guarded(self) -> bool {
        self.0 & 16 != 0
    }

    /// Whether release 0.5.0 has marked it as a piece of a trip that was still under way.
    pub fn goes_on(self) -> bool {
        self.0 & 8 != 0
    }

    /// Whether it was reported for leaving its route.
    pub fn was_reported(self) -> bool {
        self.0 & 4 != 0
    }

    /// Whether it goes on from an earlier piece of the same trip.
    pub fn resumed(self) -> bool {
        self.0 & 2 != 0
    }

    /// Whether the vehicle was seen to stand at its end, and did not just fall silent or drive on.
    pub fn stayed(self) -> bool {
        self.0 & 1 != 0
    }
}
