//! A position and its slack, from the fixes around an instant.
//!
//! [`interpolate`] is floating-point arithmetic with no branch and no call, so a loop over it compiles
//! to vector instructions. Those give the same bits as scalar ones.

use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX, METRES_PER_E7, cos_lat};
use convoy_core::{Fix, Millis, Point, Segment, Settings};

use super::corner;
use crate::Rules;

/// The fastest that slack grows under dead reckoning.
const RECKON_DRIFT_MPS_MAX: f64 = 8.0;
/// In a sum with this, a number below 2^51 is rounded to a whole one, which the low bits then hold.
const ROUNDER: f64 = (3_u64 << 51) as f64;
const TURN_E7: f64 = 2.0 * LON_E7_MAX as f64;

/// A fix as seen from an instant. Each number is whole.
#[derive(Clone, Copy)]
pub struct Spot {
    pub after_ms: f64,
    pub lat_e7: f64,
    pub lon_e7: f64,
}

impl Spot {
    #[inline(always)]
    pub fn new(fix: &Fix, instant_ms: Millis) -> Self {
        let (lat_e7, lon_e7) = (fix.point.lat_e7.into(), fix.point.lon_e7.into());
        Self { after_ms: (fix.time_ms - instant_ms) as f64, lat_e7, lon_e7 }
    }
}

/// One end of a [`Segment`].
pub struct Position {
    pub point: Point,
    pub slack: u16,
}

impl Position {
    #[inline(always)]
    fn new(settings: &Settings, point: Point, slack_m: f64) -> Self {
        let full = f64::from(Segment::SLACK_FULL);
        Self { point, slack: to_whole(smaller(slack_m * (full / settings.radius_m), full)) as u16 }
    }
}

/// The way that a vehicle is taken to go from one fix to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Straight,
    /// Bent towards a corner, where the legs on either side point to one, and else towards a smooth curve.
    Cornered,
}

impl Path {
    /// That of a slice's second judgement.
    pub fn in_hindsight(rules: Rules) -> Self {
        if rules.are_first() { Self::Straight } else { Self::Cornered }
    }
}

/// The position on the leg from `a` to `b`. Where no leg comes before it, `before` is `a` again, and
/// likewise `after` is `b`.
#[inline(always)]
pub fn interpolate(settings: &Settings, path: Path, [before, a, b, after]: [Spot; 4]) -> Position {
    let (way_in, leg, way_out) = (Leg::new(before, a), Leg::new(a, b), Leg::new(b, after));
    // The bend to a leg that takes no time is NaN, which `larger` passes over.
    let bend = larger(leg.bend(&way_in), larger(leg.bend(&way_out), 0.0));
    let slack_m = bend.sqrt() * -a.after_ms * b.after_ms;
    if path == Path::Straight {
        return Position::new(settings, on_line(a, b), slack_m);
    }
    let share = share_between(a, b);
    let legs = [way_in, leg, way_out];
    let rounded = corner::round(&legs, share, settings.radius_m);
    let ([onward, across], aside_m) = corner::aside(legs, share, settings.radius_m);
    let ([onward, across, out], aside_m) =
        if aside_m > 0.0 { ([onward, across, 0.0], aside_m) } else { rounded };
    let along = |[inward_e7, leg_e7, outward_e7]: [f64; 3]| {
        leg_e7 * (share + across) + inward_e7 * onward + outward_e7 * out
    };
    let legs = [(before, a), (a, b), (b, after)];
    let lat_e7 = a.lat_e7 + along(legs.map(|(from, to)| to.lat_e7 - from.lat_e7));
    let lon_e7 = a.lon_e7 + along(legs.map(|(from, to)| wrap(to.lon_e7 - from.lon_e7)));
    Position::new(settings, on_map(lat_e7, lon_e7), slack_m + aside_m)
}

/// The position past the last fix `a`, at the velocity since `from`.
#[inline]
pub fn reckon(settings: &Settings, from: Spot, a: Spot) -> Position {
    let Leg { east_m_per_ms: east, north_m_per_ms: north, .. } = Leg::new(from, a);
    let drift = smaller(2.0 * (east * east + north * north).sqrt(), RECKON_DRIFT_MPS_MAX * 1e-3);
    Position::new(settings, on_line(from, a), -a.after_ms * drift)
}

/// Where steady travel through `a` and `b` is at the instant, kept on the map.
#[inline(always)]
pub fn on_line(a: Spot, b: Spot) -> Point {
    let share = share_between(a, b);
    on_map(a.lat_e7 + (b.lat_e7 - a.lat_e7) * share, a.lon_e7 + wrap(b.lon_e7 - a.lon_e7) * share)
}

/// How much of the time from `a` to `b` has passed at the instant.
#[inline(always)]
fn share_between(a: Spot, b: Spot) -> f64 {
    a.after_ms / (a.after_ms - b.after_ms)
}

#[inline(always)]
fn on_map(lat_e7: f64, lon_e7: f64) -> Point {
    let edge = f64::from(LAT_E7_MAX);
    Point { lat_e7: to_whole(larger(smaller(lat_e7, edge), -edge)), lon_e7: to_whole(wrap(lon_e7)) }
}

pub struct Leg {
    pub east_m_per_ms: f64,
    pub north_m_per_ms: f64,
    pub span_ms: f64,
}

impl Leg {
    #[inline(always)]
    fn new(a: Spot, b: Spot) -> Self {
        let span_ms = b.after_ms - a.after_ms;
        let scale = METRES_PER_E7 / span_ms;
        Self {
            east_m_per_ms: wrap(b.lon_e7 - a.lon_e7) * cos_lat((a.lat_e7 + b.lat_e7) * 0.5) * scale,
            north_m_per_ms: (b.lat_e7 - a.lat_e7) * scale,
            span_ms,
        }
    }

    /// The square of half the acceleration between two legs that meet.
    #[inline(always)]
    fn bend(&self, other: &Self) -> f64 {
        let east = self.east_m_per_ms - other.east_m_per_ms;
        let north = self.north_m_per_ms - other.north_m_per_ms;
        let span_ms = self.span_ms + other.span_ms;
        (east * east + north * north) / (span_ms * span_ms)
    }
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

/// `b`, unless `a` is a number above it.
#[inline(always)]
pub fn larger(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

#[inline(always)]
pub fn smaller(a: f64, b: f64) -> f64 {
    if a < b { a } else { b }
}
