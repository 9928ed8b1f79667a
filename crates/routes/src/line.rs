//! Paths as polylines in metres east and north of their origin, with a time at each waypoint.
//!
//! Lines are most of the model, so a waypoint is kept in eight bytes, in units that suit its line:
//! under half a metre and a fiftieth of a second for a trip of 15 km and 20 minutes.

use convoy_core::Point;
use convoy_core::geo::{METRES_PER_E7, cos_lat, wrap_lon};
use convoy_core::prefetch::prefetch_slice;
use serde::{Deserialize, Serialize};

use crate::format::{append, fold, write_list};

/// Metres east and north of a frame's zero.
pub(crate) type Spot = [f32; 2];

/// Where a path passes a spot twice, a metre of unexpected progress weighs this much distance.
const PROGRESS_WEIGHT: f32 = 0.2;
/// A thinned line is this near the whole one, in space and in time, and gains no longer legs.
const THIN_M: f32 = 20.0;
const THIN_S: f32 = 8.0;
const THIN_LEG_M: f32 = 1_200.0;

pub(crate) fn spot(zero: Point, point: Point) -> Spot {
    zero.offset_m(point).map(|metres| metres as f32)
}

/// The inverse of [`spot`].
pub(crate) fn point(zero: Point, [east, north]: Spot) -> Point {
    let north_e7 = f64::from(north) / METRES_PER_E7;
    let middle_e7 = f64::from(zero.lat_e7) + north_e7 * 0.5;
    let east_e7 = f64::from(east) / METRES_PER_E7 / cos_lat(middle_e7);
    Point {
        lat_e7: (f64::from(zero.lat_e7) + north_e7) as i32,
        lon_e7: wrap_lon(i64::from(zero.lon_e7) + i64::from(east_e7 as i32)) as i32,
    }
}

pub(crate) fn distance_m(a: Spot, b: Spot) -> f32 {
    let (east, north) = (a[0] - b[0], a[1] - b[1]);
    (east * east + north * north).sqrt()
}

pub(crate) fn is_within(a: Spot, b: Spot, distance_m: f32) -> bool {
    let (east, north) = (a[0] - b[0], a[1] - b[1]);
    east * east + north * north <= distance_m * distance_m
}

pub(crate) fn between(a: Spot, b: Spot, share: f32) -> Spot {
    [a[0] + (b[0] - a[0]) * share, a[1] + (b[1] - a[1]) * share]
}

/// How far from `a` to `b` the line between them comes nearest to a spot, from 0 to 1.
fn nearest_share(a: Spot, b: Spot, to: Spot) -> f32 {
    let (east, north) = (b[0] - a[0], b[1] - a[1]);
    let dot = (to[0] - a[0]) * east + (to[1] - a[1]) * north;
    (dot / (east * east + north * north).max(1.0)).clamp(0.0, 1.0)
}

/// Adds the indexes, strictly between the two given, that keep a path within the tolerance
/// (Douglas and Peucker, 1973).
pub(crate) fn simplify(spots: &[Spot], ends: [usize; 2], tolerance_m: f32, kept: &mut Vec<usize>) {
    let [a, b] = ends.map(|end| spots[end]);
    let off_m = |at: usize| distance_m(spots[at], between(a, b, nearest_share(a, b, spots[at])));
    let furthest =
        (ends[0] + 1..ends[1]).map(|at| (off_m(at), at)).max_by(|a, b| a.0.total_cmp(&b.0));
    if let Some((_, at)) = furthest.filter(|(off_m, _)| *off_m > tolerance_m) {
        simplify(spots, [ends[0], at], tolerance_m, kept);
        kept.push(at);
        simplify(spots, [at, ends[1]], tolerance_m, kept);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Waypoint {
    pub spot: Spot,
    pub along_m: f32,
    pub time_s: f32,
}

/// A waypoint in its line's units.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Knot {
    spot: [i16; 2],
    along: u16,
    time: u16,
}

/// At least two waypoints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Line {
    knots: Box<[Knot]>,
    unit_m: f32,
    unit_s: f32,
}

/// The part of a line to search, and where on it the answer is expected.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    pub from_m: f32,
    pub expected_m: f32,
    pub to_m: f32,
}

impl Window {
    pub const WHOLE: Self = Self { from_m: 0.0, expected_m: 0.0, to_m: f32::INFINITY };
}

/// Where a line passes a spot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pass {
    pub along_m: f32,
    pub off_m: f32,
}

impl Line {
    pub fn new(timed: impl Iterator<Item = (Spot, f32)>) -> Option<Self> {
        let mut waypoints: Vec<Waypoint> = Vec::with_capacity(timed.size_hint().1.unwrap_or(64));
        for (spot, time_s) in timed {
            let along_m = waypoints.last().map_or(0.0, |w| w.along_m + distance_m(w.spot, spot));
            waypoints.push(Waypoint { spot, along_m, time_s });
        }
        let [first, .., last] = waypoints[..] else { return None };
        // No spot is further from the zero than this.
        let unit_m = (distance_m(first.spot, [0.0; 2]) + last.along_m).max(1.0) / 32_000.0;
        let units = |metres: f32| (metres / unit_m + 0.5f32.copysign(metres)) as i16;
        let knot = |w: &Waypoint| Knot {
            spot: w.spot.map(units),
            along: units(w.along_m) as u16,
            time: 0,
        };
        let mut line = Self { knots: waypoints.iter().map(knot).collect(), unit_m, unit_s: 0.0 };
        line.retime(waypoints.iter().map(|waypoint| waypoint.time_s));
        Some(line)
    }

    /// Gives each waypoint a new time.
    pub fn retime(&mut self, times_s: impl Iterator<Item = f32> + Clone) {
        self.unit_s = times_s.clone().fold(1.0, f32::max) / 65_000.0;
        for (knot, time_s) in self.knots.iter_mut().zip(times_s) {
            knot.time = (time_s / self.unit_s + 0.5) as u16;
        }
    }

    /// The memory that its waypoints take.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.knots)
    }

    /// Appends what serialising it gives.
    pub fn write(&self, out: &mut Vec<u8>) {
        let Self { knots, unit_m, unit_s } = self;
        write_list(knots, out, |&Knot { spot, along, time }| {
            let [east, north] = spot.map(|units| fold(units.into()) as u16);
            [east, north, along, time]
        });
        append(&(unit_m, unit_s), out);
    }

    /// Starts to load its waypoints, or the first of many.
    pub fn prefetch(&self) {
        prefetch_slice(&self.knots[..self.knots.len().min(48)]);
    }

    #[inline]
    fn unpack(&self, knot: &Knot) -> Waypoint {
        Waypoint {
            spot: knot.spot.map(|units| f32::from(units) * self.unit_m),
            along_m: f32::from(knot.along) * self.unit_m,
            time_s: f32::from(knot.time) * self.unit_s,
        }
    }

    pub fn waypoints(&self) -> impl ExactSizeIterator<Item = Waypoint> + Clone {
        self.knots.iter().map(|knot| self.unpack(knot))
    }

    pub fn waypoint(&self, at: usize) -> Waypoint {
        self.unpack(&self.knots[at])
    }

    pub fn end(&self) -> Waypoint {
        self.waypoint(self.knots.len() - 1)
    }

    /// The index of the leg that holds a distance along the line, or of the nearer end's leg.
    fn leg_at(&self, along_m: f32) -> usize {
        let along = (along_m / self.unit_m) as u16;
        let inner = &self.knots[1..self.knots.len() - 1];
        // Many searches start at the start, and need not wait for the rest of the line to load.
        if along == 0 {
            return inner.iter().take_while(|knot| knot.along == 0).count();
        }
        inner.partition_point(|knot| knot.along <= along)
    }

    /// The line without the waypoints that say little of its path or its pace.
    pub fn thinned(&self) -> Self {
        let all: Vec<_> = self.waypoints().collect();
        let spans = |from: usize, to: usize| {
            let (a, b) = (all[from], all[to]);
            let is_implied = |w: &Waypoint| {
                let share = (w.along_m - a.along_m) / (b.along_m - a.along_m).max(1.0);
                distance_m(w.spot, between(a.spot, b.spot, share)) <= THIN_M
                    && (a.time_s + (b.time_s - a.time_s) * share - w.time_s).abs() <= THIN_S
            };
            b.along_m - a.along_m <= THIN_LEG_M && all[from + 1..to].iter().all(is_implied)
        };
        let next = |&from: &usize| {
            let later = (from + 2..all.len()).take_while(|&to| spans(from, to)).last();
            later.or(Some(from + 1).filter(|&to| to < all.len()))
        };
        let kept = std::iter::successors(Some(0), next).map(|at| (all[at].spot, all[at].time_s));
        Self::new(kept).expect("both ends are kept")
    }

    /// The line at a distance along it, kept within its ends.
    pub fn at(&self, along_m: f32) -> Waypoint {
        let leg = self.leg_at(along_m);
        let (a, b) = (self.waypoint(leg), self.waypoint(leg + 1));
        let share = ((along_m - a.along_m) / (b.along_m - a.along_m).max(1.0)).clamp(0.0, 1.0);
        let time_s = a.time_s + (b.time_s - a.time_s) * share;
        Waypoint { spot: between(a.spot, b.spot, share), along_m, time_s }
    }

    /// The rest of the line from a distance along it, timed from there.
    pub fn after(&self, along_m: f32) -> Option<Self> {
        let (start, later) = (self.at(along_m), self.waypoints().skip(self.leg_at(along_m) + 1));
        Self::new(std::iter::once(start).chain(later).map(|w| (w.spot, w.time_s - start.time_s)))
    }

    /// Calls `each` with the nearest pass of every leg in the window that may be within the
    /// distance that its last call returned. That also says how far along a leg may still start.
    fn passes(
        &self,
        to: Spot,
        window: Window,
        mut within_m: f32,
        mut each: impl FnMut(Pass) -> (f32, f32),
    ) {
        let (mut clear_m, mut last_m) = (window.from_m, window.to_m);
        for leg in self.knots[self.leg_at(window.from_m)..].windows(2) {
            if f32::from(leg[1].along) * self.unit_m < clear_m {
                continue;
            }
            let (a, b) = (self.unpack(&leg[0]), self.unpack(&leg[1]));
            if a.along_m > last_m {
                break;
            }
            let length_m = (b.along_m - a.along_m).max(1.0);
            let along_m = a.along_m + nearest_share(a.spot, b.spot, to) * length_m;
            let along_m = along_m.max(window.from_m).min(window.to_m);
            let off_m = distance_m(to, between(a.spot, b.spot, (along_m - a.along_m) / length_m));
            if off_m <= within_m {
                (within_m, last_m) = each(Pass { along_m, off_m });
            }
            // The line cannot close the gap faster than it runs.
            clear_m = b.along_m + off_m - within_m;
        }
    }

    /// The likeliest pass within a distance of the spot.
    pub fn locate(&self, to: Spot, window: Window, within_m: f32) -> Option<Pass> {
        let mut best = (f32::INFINITY, None);
        self.passes(to, window, within_m, |pass| {
            let cost = pass.off_m + PROGRESS_WEIGHT * (pass.along_m - window.expected_m).abs();
            if cost < best.0 {
                best = (cost, Some(pass));
            }
            // Further on, progress alone costs more. The metres added outweigh any rounding.
            let hopeless_m = window.expected_m + best.0 / PROGRESS_WEIGHT;
            (within_m, window.to_m.min(hopeless_m + 1.0 + hopeless_m.abs() * 1e-5))
        });
        best.1
    }

    /// The nearest pass, however far it is.
    pub fn nearest(&self, to: Spot, window: Window) -> Pass {
        let mut best = Pass { along_m: window.expected_m, off_m: f32::INFINITY };
        self.passes(to, window, f32::INFINITY, |pass| {
            best = pass;
            (pass.off_m, window.to_m)
        });
        best
    }

    /// Follows this line along another, for as long as it stays within the tolerance. Calls `each`
    /// with every waypoint's distance along the other, and returns how far along this line it got.
    /// Waypoints within `yard_m` of either end always pass.
    pub fn shadow(
        &self,
        other: &Self,
        tolerance_m: f32,
        yard_m: f32,
        mut each: impl FnMut(f32),
    ) -> f32 {
        const REFINE_STEP_M: f32 = 100.0;
        let (mut own_m, mut other_m) = (0.0, 0.0f32);
        let find = |spot: Spot, other_m: f32, step_m: f32| {
            let window = Window {
                from_m: other_m - tolerance_m,
                expected_m: other_m + step_m,
                to_m: other_m + 2.0 * (step_m + yard_m) + tolerance_m,
            };
            other.locate(spot, window, tolerance_m)
        };
        let length_m = self.end().along_m;
        for waypoint in self.waypoints() {
            let in_yard = waypoint.along_m.min(length_m - waypoint.along_m) <= yard_m;
            match find(waypoint.spot, other_m, waypoint.along_m - own_m) {
                Some(pass) => other_m = other_m.max(pass.along_m),
                None if in_yard => {}
                None => {
                    let mut step_m = REFINE_STEP_M;
                    while own_m + step_m < waypoint.along_m
                        && find(self.at(own_m + step_m).spot, other_m, step_m).is_some()
                    {
                        step_m += REFINE_STEP_M;
                    }
                    return own_m + step_m - REFINE_STEP_M;
                }
            }
            own_m = waypoint.along_m;
            each(other_m);
        }
        own_m
    }
}
