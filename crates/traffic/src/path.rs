//! A way through the roads, with the time at which a vehicle at the usual pace passes each point.

use convoy_core::Point;
use convoy_core::geo::{METRES_PER_E7, cos_lat, wrap_lon};

use crate::roads::Step;

#[derive(Clone, Copy, Debug)]
pub struct Waypoint {
    pub point: Point,
    pub at_s: f32,
}

/// Never empty. A stop is two waypoints at one point.
#[derive(Clone, Debug)]
pub struct Path {
    waypoints: Box<[Waypoint]>,
    /// Copies of the ends, so that a parked vehicle does not load the waypoints.
    start: Point,
    end: Waypoint,
}

/// The point that lies so many metres east and north.
#[inline]
pub fn moved(point: Point, [east_m, north_m]: [f64; 2]) -> Point {
    let east_e7 = east_m / (METRES_PER_E7 * cos_lat(f64::from(point.lat_e7)));
    Point {
        lat_e7: point.lat_e7 + (north_m * (1.0 / METRES_PER_E7)) as i32,
        lon_e7: wrap_lon(i64::from(point.lon_e7) + east_e7 as i64) as i32,
    }
}

impl Path {
    pub fn along(steps: &[Step]) -> Self {
        let mut waypoints = Vec::with_capacity(steps.len() * 3 / 2);
        let (mut at_s, mut last) = (0.0, steps[0].point);
        for (index, step) in steps.iter().enumerate() {
            at_s += last.distance_m(step.point) as f32 / step.speed_mps;
            last = step.point;
            waypoints.push(Waypoint { point: last, at_s });
            if step.stop_s > 0.0 && index > 0 && index + 1 < steps.len() {
                at_s += step.stop_s;
                waypoints.push(Waypoint { point: last, at_s });
            }
        }
        Self::of(waypoints.into())
    }

    fn of(waypoints: Box<[Waypoint]>) -> Self {
        Self { start: waypoints[0].point, end: waypoints[waypoints.len() - 1], waypoints }
    }

    pub fn duration_s(&self) -> f64 {
        f64::from(self.end.at_s)
    }

    /// The position at a time; before the start and after the end, that end.
    #[inline]
    pub fn at(&self, at_s: f64) -> Point {
        if at_s <= 0.0 {
            return self.start;
        } else if at_s >= self.duration_s() {
            return self.end.point;
        }
        // Walking from a guess touches one or two cache lines; a binary search touches five.
        let waypoints = &self.waypoints;
        let mut index = (at_s / self.duration_s() * (waypoints.len() - 1) as f64) as usize;
        while f64::from(waypoints[index].at_s) > at_s {
            index -= 1;
        }
        while f64::from(waypoints[index + 1].at_s) <= at_s {
            index += 1;
        }
        let (from, to) = (waypoints[index], waypoints[index + 1]);
        let share = (at_s - f64::from(from.at_s)) / f64::from(to.at_s - from.at_s);
        let between = |a: i32, b: i32| a + ((f64::from(b) - f64::from(a)) * share) as i32;
        Point {
            lat_e7: between(from.point.lat_e7, to.point.lat_e7),
            lon_e7: between(from.point.lon_e7, to.point.lon_e7),
        }
    }

    /// The same way, driven from the other end.
    pub fn reversed(&self) -> Self {
        let end_s = self.duration_s() as f32;
        Self::of(
            self.waypoints
                .iter()
                .rev()
                .map(|way| Waypoint { at_s: end_s - way.at_s, ..*way })
                .collect(),
        )
    }

    /// Stands still for `halt_s` at `from_s`, and takes `stretch` times as long from there on.
    pub fn retimed(&self, from_s: f64, halt_s: f64, stretch: f64) -> Self {
        let later = |at_s: f64| (from_s + halt_s + (at_s - from_s) * stretch) as f32;
        let (before, after) = self
            .waypoints
            .split_at(self.waypoints.partition_point(|way| f64::from(way.at_s) <= from_s));
        let point = self.at(from_s);
        let halt = [from_s as f32, later(from_s)].map(|at_s| Waypoint { point, at_s });
        let after = after.iter().map(|way| Waypoint { at_s: later(f64::from(way.at_s)), ..*way });
        Self::of(before.iter().copied().chain(halt).chain(after).collect())
    }

    /// Also waits at each junction on the way, for as long as `wait_s` says.
    pub fn with_waits(&self, mut wait_s: impl FnMut(Point) -> f32) -> Self {
        let (mut waypoints, mut waited_s) = (Vec::with_capacity(2 * self.waypoints.len()), 0.0);
        for (index, way) in self.waypoints.iter().enumerate() {
            waypoints.push(Waypoint { at_s: way.at_s + waited_s, ..*way });
            let goes_on = self.waypoints.get(index + 1).is_some_and(|next| next.point != way.point);
            let more_s = if index > 0 && goes_on { wait_s(way.point) } else { 0.0 };
            if more_s > 0.0 {
                waited_s += more_s;
                waypoints.push(Waypoint { at_s: way.at_s + waited_s, ..*way });
            }
        }
        Self::of(waypoints.into())
    }

    /// Whether the path passes within a distance of a point.
    pub fn passes(&self, point: Point, within_m: f64) -> bool {
        let [low, high] = [-within_m, within_m].map(|by_m| moved(point, [by_m; 2]));
        let in_box = |&(a, b): &(Point, Point)| {
            (a.lat_e7.max(b.lat_e7) >= low.lat_e7 && a.lat_e7.min(b.lat_e7) <= high.lat_e7)
                && (a.lon_e7.max(b.lon_e7) >= low.lon_e7 && a.lon_e7.min(b.lon_e7) <= high.lon_e7)
        };
        let near = |(a, b): (Point, Point)| {
            let ([ax, ay], [bx, by]) = (point.offset_m(a), point.offset_m(b));
            let (dx, dy) = (bx - ax, by - ay);
            let share = (-(ax * dx + ay * dy) / (dx * dx + dy * dy).max(1e-9)).clamp(0.0, 1.0);
            (ax + share * dx).powi(2) + (ay + share * dy).powi(2) < within_m * within_m
        };
        self.waypoints
            .windows(2)
            .map(|edge| (edge[0].point, edge[1].point))
            .filter(in_box)
            .any(near)
    }
}
