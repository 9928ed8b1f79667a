//! Positions between and beyond fixes, and the segment that they make.
//!
//! [`segment_of`] is IEEE basics in a fixed order, with no branch and no call. So a loop over it compiles
//! to vector instructions, and every machine gets the same bits.

use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX, METRES_PER_E7, cos_lat};
use convoy_core::{Point, Segment};

use super::MEAN_STEP_MS;

/// What a pace allows for driving that the fixes do not show.
const PACE_UNSEEN_M_PER_MS: f64 = 1e-3;
/// On a leg, an end's slack is the pace times its doubt times the span, over one of these. While the mean
/// lags, only the ends can tell that a pair has parted, so they get less.
const ON_LEG_SCALE_MS2: f64 = 600e6;
const ON_LEG_LAGGING_SCALE_MS2: f64 = 800e6;
/// A reckoned end's slack is the pace times its doubt, over this.
const RECKONED_SCALE_MS: f64 = 15e3;
/// The mean's slack is the pace times the mean of doubt times span, over this.
const MEAN_SCALE_MS2: f64 = 3_400e6;
/// Fixes every 30 s stay below this mean of doubt times span. The rest is due to missing fixes, whose
/// errors do not average out within the minute, so it counts four times.
const COVERED_MS3: f64 = 4_800e9;
/// In a sum with this, a number below 2^51 is rounded to a whole one, which the low bits then hold.
const ROUNDER: f64 = (3_u64 << 51) as f64;
/// The sum of this and a smaller whole number has that in its low bits.
const BIAS: f64 = (1_u64 << 52) as f64;
const TURN_E7: f64 = 2.0 * LON_E7_MAX as f64;

/// Latitude and longitude in 1e-7 degrees, or a difference of two.
type Vector = [f64; 2];

/// A fix, with its time counted from some instant near it. Each number is whole.
#[derive(Clone, Copy)]
pub struct Spot {
    time_ms: f64,
    place: Vector,
}

impl Spot {
    #[inline(always)]
    pub fn new(time_ms: i32, point: Point) -> Self {
        Self { time_ms: time_ms.into(), place: [point.lat_e7.into(), point.lon_e7.into()] }
    }

    /// One in the frame of a [`Corner`], by its time, latitude and longitude from there.
    #[inline(always)]
    pub fn from_corner(offsets: [u64; 3]) -> Self {
        let biased = |offset: u64| f64::from_bits(BIAS.to_bits() | offset);
        Self { time_ms: biased(offsets[0]), place: [biased(offsets[1]), biased(offsets[2])] }
    }
}

/// What the places of some spots count from. Whole numbers are exact, so all frames give the same segments.
pub trait Frame: Copy {
    fn between(self, from: Vector, to: Vector) -> Vector;
    /// A place's latitude and longitude.
    fn on_globe(self, place: Vector) -> Vector;
}

#[derive(Clone, Copy)]
pub struct Globe;

impl Frame for Globe {
    #[inline(always)]
    fn between(self, from: Vector, to: Vector) -> Vector {
        [to[0] - from[0], wrap(to[1] - from[1])]
    }

    #[inline(always)]
    fn on_globe(self, place: Vector) -> Vector {
        place
    }
}

/// The frame of a small area that does not cross the antimeridian. Each number of a spot is an offset plus
/// [`BIAS`], and so becomes a float by its bits alone.
#[derive(Clone, Copy)]
pub struct Corner(pub Point);

impl Corner {
    /// The time that a spot has at an offset.
    #[inline(always)]
    pub fn time_ms(offset_ms: f64) -> f64 {
        BIAS + offset_ms
    }
}

impl Frame for Corner {
    #[inline(always)]
    fn between(self, from: Vector, to: Vector) -> Vector {
        [to[0] - from[0], to[1] - from[1]]
    }

    #[inline(always)]
    fn on_globe(self, place: Vector) -> Vector {
        [place[0] + (f64::from(self.0.lat_e7) - BIAS), place[1] + (f64::from(self.0.lon_e7) - BIAS)]
    }
}

#[inline(always)]
fn plus(a: Vector, b: Vector, times: f64) -> Vector {
    [a[0] + b[0] * times, a[1] + b[1] * times]
}

/// Steady travel through two fixes, as seen from an instant.
#[derive(Clone, Copy)]
pub(super) struct Line {
    from: Vector,
    step: Vector,
    span_ms: f64,
    /// From the first fix to the instant.
    passed_ms: f64,
}

impl Line {
    #[inline(always)]
    pub fn new(a: Spot, b: Spot, instant_ms: f64) -> Self {
        Self::within(Globe, [a, b], instant_ms)
    }

    #[inline(always)]
    fn within(frame: impl Frame, [a, b]: [Spot; 2], instant_ms: f64) -> Self {
        Self {
            from: frame.on_globe(a.place),
            step: frame.between(a.place, b.place),
            span_ms: b.time_ms - a.time_ms,
            passed_ms: instant_ms - a.time_ms,
        }
    }

    #[inline(always)]
    fn share(&self) -> f64 {
        self.passed_ms / self.span_ms
    }

    /// The product of the instant's times from the two fixes.
    #[inline(always)]
    fn doubt_ms2(&self) -> f64 {
        (self.passed_ms * (self.span_ms - self.passed_ms)).abs()
    }

    /// The slack of an end on this line.
    #[inline(always)]
    pub fn slack(&self, mean: &Mean) -> u16 {
        let is_reckoned = (self.passed_ms > self.span_ms) | (self.passed_ms < 0.0);
        let scale =
            if is_reckoned { 1.0 / RECKONED_SCALE_MS } else { self.span_ms * mean.leg_scale };
        steps(mean.steps_per_ms * self.doubt_ms2() * scale, Segment::SLACK_MAX[0])
    }

    /// The position at the instant, kept on the map.
    #[inline(always)]
    pub fn point(&self) -> Point {
        on_map(plus(self.from, self.step, self.share()))
    }
}

/// The segment that the picked fixes give, at the start, the end and the five instants of the mean.
#[inline(always)]
pub fn segment_of(
    radius_m: f64,
    instants_ms: [f64; 7],
    frame: impl Frame,
    spot: impl Fn(usize) -> Spot,
) -> Segment {
    let start = Line::within(frame, [spot(0), spot(1)], instants_ms[0]);
    let end = Line::within(frame, [spot(2), spot(3)], instants_ms[1]);
    let mean = mean_of(radius_m, instants_ms, frame, &spot);
    let slack = [
        start.slack(&mean),
        end.slack(&mean),
        steps(mean.steps_per_ms * mean.unsure_ms, Segment::SLACK_MAX[2]),
    ];
    Segment { ends: [start.point(), end.point()], mean: mean.point, slack, jumps: 0 }
}

pub(super) struct Mean {
    point: Point,
    /// Its slack, as a time at the pace.
    unsure_ms: f64,
    /// The vehicle's pace, in steps of slack.
    steps_per_ms: f64,
    leg_scale: f64,
}

#[inline(always)]
pub(super) fn mean_of(
    radius_m: f64,
    instants_ms: [f64; 7],
    frame: impl Frame,
    spot: &impl Fn(usize) -> Spot,
) -> Mean {
    let origin = frame.on_globe(spot(2).place);
    let cos = cos_lat(origin[0]);
    let (a, a_ms3) = on_curve(frame, spot, 4, instants_ms[2]);
    let (b, b_ms3) = on_curve(frame, spot, 8, instants_ms[3]);
    let (c, c_ms3) = on_curve(frame, spot, 12, instants_ms[4]);
    let (d, d_ms3) = on_curve(frame, spot, 16, instants_ms[5]);
    let (e, e_ms3) = on_curve(frame, spot, 20, instants_ms[6]);
    let mean = [weigh([a[0], b[0], c[0], d[0], e[0]]), weigh([a[1], b[1], c[1], d[1], e[1]])];

    let longest_e7_2 = larger(
        larger(square(a, b, cos), square(b, c, cos)),
        larger(square(c, d, cos), square(d, e, cos)),
    );
    let pace = longest_e7_2.sqrt() * (METRES_PER_E7 / MEAN_STEP_MS as f64) + PACE_UNSEEN_M_PER_MS;
    let doubt_ms3 = weigh([a_ms3, b_ms3, c_ms3, d_ms3, e_ms3]);
    let uncovered_ms3 = larger(doubt_ms3 - COVERED_MS3, 0.0);
    let lags = instants_ms[6] < instants_ms[1];
    Mean {
        leg_scale: if lags { 1.0 / ON_LEG_LAGGING_SCALE_MS2 } else { 1.0 / ON_LEG_SCALE_MS2 },
        point: on_map(plus(origin, mean, 1.0)),
        unsure_ms: (doubt_ms3 + 3.0 * uncovered_ms3) * (1.0 / MEAN_SCALE_MS2),
        steps_per_ms: pace * (f64::from(Segment::STEPS_A_RADIUS) / radius_m),
    }
}

/// The position on the cubic through the four picks from `first` on, as an offset from the mean's origin; and
/// its doubt times its line's span.
#[inline(always)]
fn on_curve(
    frame: impl Frame,
    spot: &impl Fn(usize) -> Spot,
    first: usize,
    instant_ms: f64,
) -> (Vector, f64) {
    let (a, b) = (spot(first + 1), spot(first + 2));
    let line = Line::within(frame, [a, b], instant_ms);
    let before = Line::within(frame, [spot(first), a], instant_ms);
    let after = Line::within(frame, [b, spot(first + 3)], instant_ms);
    // Each neighbour pulls by the difference of its velocity from the line's, over their two times. A
    // missing one has no step and no span, so any divisor will do. One division serves all three.
    let spans_ms2 = |other: &Line| larger(other.span_ms * (line.span_ms + other.span_ms), 1.0);
    let (before_ms2, after_ms2) = (spans_ms2(&before), spans_ms2(&after));
    let per_ms6 = 1.0 / (line.span_ms * line.span_ms * before_ms2 * after_ms2);
    let (doubt_ms2, left_ms) = (line.doubt_ms2(), line.span_ms - line.passed_ms);
    let by_before = doubt_ms2 * per_ms6 * left_ms * after_ms2;
    let by_after = doubt_ms2 * per_ms6 * -line.passed_ms * before_ms2;
    let share = line.passed_ms * line.span_ms * before_ms2 * after_ms2 * per_ms6;
    let along = share - by_before * before.span_ms - by_after * after.span_ms;
    let offset = plus(frame.between(spot(2).place, a.place), line.step, along);
    let offset = plus(offset, before.step, by_before * line.span_ms);
    (plus(offset, after.step, by_after * line.span_ms), doubt_ms2 * line.span_ms)
}

/// The mean with the weights 1, 2, 2, 2 and 1.
#[inline(always)]
fn weigh([a, b, c, d, e]: [f64; 5]) -> f64 {
    (a + e) * 0.125 + (b + c + d) * 0.25
}

/// The square of a distance, in 1e-7 degrees of latitude.
#[inline(always)]
fn square(a: Vector, b: Vector, cos: f64) -> f64 {
    let (north, east) = (b[0] - a[0], (b[1] - a[1]) * cos);
    north * north + east * east
}

#[inline(always)]
fn steps(slack: f64, most: u16) -> u16 {
    to_whole(smaller(slack, most.into())) as u16
}

#[inline(always)]
fn on_map([lat_e7, lon_e7]: Vector) -> Point {
    let edge = f64::from(LAT_E7_MAX);
    Point { lat_e7: to_whole(larger(smaller(lat_e7, edge), -edge)), lon_e7: to_whole(wrap(lon_e7)) }
}

/// Brings a longitude, or a difference of two, within half a turn of zero.
#[inline(always)]
fn wrap(lon_e7: f64) -> f64 {
    lon_e7 - (lon_e7 * (1.0 / TURN_E7) + ROUNDER - ROUNDER) * TURN_E7
}

#[inline(always)]
fn to_whole(value: f64) -> i32 {
    (value + ROUNDER).to_bits() as i32
}

/// Quicker than [`f64::max`], which must look for NaN.
#[inline(always)]
fn larger(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

#[inline(always)]
fn smaller(a: f64, b: f64) -> f64 {
    if a < b { a } else { b }
}
