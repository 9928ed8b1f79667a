//! Plants anomalies in real trips. The sizes are the generator's.

use convoy_core::geo::{METRES_PER_E7, cos_lat};
use convoy_core::{Fix, Millis, Point};
use convoy_traffic::{Anomaly, AnomalyKind};
use rand::Rng;

/// The planted fixes come as often as the real ones.
const INTERVAL_MS: Millis = 3_000;
const NOISE_M: f64 = 5.0;
const DETOUR_MPS: f64 = 9.0;

fn moved(point: Point, [east_m, north_m]: [f64; 2]) -> Point {
    let east_e7 = east_m / (METRES_PER_E7 * cos_lat(f64::from(point.lat_e7)));
    Point {
        lat_e7: point.lat_e7 + (north_m / METRES_PER_E7) as i32,
        lon_e7: point.lon_e7 + east_e7 as i32,
    }
}

/// A copy of the trip with an anomaly, if there is room for one.
pub fn plant(trip: &[Fix], kind: AnomalyKind, rng: &mut impl Rng) -> Option<(Vec<Fix>, Anomaly)> {
    let mut index =
        |least: f64, most: f64| (trip.len() as f64 * rng.random_range(least..most)) as usize;
    let (onset, rejoin) = match kind {
        AnomalyKind::Detour => (index(0.2, 0.45), index(0.55, 0.8)),
        AnomalyKind::Halt => (index(0.3, 0.7), 0),
        AnomalyKind::Slow => (index(0.05, 0.3), 0),
        AnomalyKind::Fast => (index(0.0, 0.1), 0),
        AnomalyKind::Switch => return None,
    };
    let (mut fixes, from_ms) = (trip[..=onset].to_vec(), trip[onset].time_ms);
    let (rest, stretch) = match kind {
        AnomalyKind::Detour => {
            let ends = [onset, rejoin].map(|at| trip[at].point);
            let corners = corners(ends, rng.random_range(600.0..1_000.0), rng);
            for to in [corners[0], corners[1], trip[rejoin].point] {
                let span_s = fixes[fixes.len() - 1].point.distance_m(to) / DETOUR_MPS;
                drive(&mut fixes, to, span_s, rng);
            }
            (&trip[rejoin..], 1.0)
        }
        AnomalyKind::Halt => {
            drive(&mut fixes, trip[onset].point, rng.random_range(420.0..900.0), rng);
            (&trip[onset..], 1.0)
        }
        AnomalyKind::Slow => (&trip[onset..], rng.random_range(2.0..2.7)),
        _ => (&trip[onset..], rng.random_range(0.5..0.6)),
    };
    let resumed_ms = fixes[fixes.len() - 1].time_ms;
    let retimed =
        |fix: &Fix| resumed_ms + ((fix.time_ms - rest[0].time_ms) as f64 * stretch) as Millis;
    fixes.extend(rest[1..].iter().map(|fix| Fix::new(retimed(fix), fix.point)));
    let span_ms = match kind {
        AnomalyKind::Detour => {
            let is_off =
                |fix: &&Fix| trip.iter().all(|real| real.point.distance_m(fix.point) >= 500.0);
            [fixes.iter().find(is_off)?.time_ms, fixes.iter().rfind(is_off)?.time_ms]
        }
        AnomalyKind::Halt => [from_ms, resumed_ms],
        _ => [from_ms, fixes[fixes.len() - 1].time_ms],
    };
    Some((fixes, Anomaly { kind, from_ms: span_ms[0], until_ms: span_ms[1] }))
}

/// Goes straight from the last fix to a point.
pub fn drive(fixes: &mut Vec<Fix>, to: Point, span_s: f64, rng: &mut impl Rng) {
    let from = fixes[fixes.len() - 1];
    let (steps, offset) = ((span_s * 1e3) as Millis / INTERVAL_MS + 1, from.point.offset_m(to));
    for step in 1..=steps {
        let noisy =
            offset.map(|m| m * step as f64 / steps as f64 + rng.random_range(-NOISE_M..NOISE_M));
        fixes.push(Fix::new(from.time_ms + step * INTERVAL_MS, moved(from.point, noisy)));
    }
}

/// The corners of a way between two points that runs so far to one side.
pub fn corners(ends: [Point; 2], aside_m: f64, rng: &mut impl Rng) -> [Point; 2] {
    let [east, north] = ends[0].offset_m(ends[1]);
    let aside_m = if rng.random() { aside_m } else { -aside_m };
    ends.map(|end| moved(end, [-north, east].map(|m| m * aside_m / east.hypot(north).max(1.0))))
}
