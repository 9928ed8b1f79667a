//! Geometry in metres east and north of a point.

use convoy_core::Point;
use convoy_core::geo::{METRES_PER_E7, cos_lat, wrap_lon};

/// Metres east and north of a frame's zero.
pub(crate) type Spot = [f32; 2];

#[inline]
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

#[inline]
pub(crate) fn distance_m(a: Spot, b: Spot) -> f32 {
    let (east, north) = (a[0] - b[0], a[1] - b[1]);
    (east * east + north * north).sqrt()
}

#[inline]
pub(crate) fn length_m(spot: Spot) -> f32 {
    distance_m(spot, [0.0; 2])
}

#[inline]
pub(crate) fn between(a: Spot, b: Spot, share: f32) -> Spot {
    [a[0] + (b[0] - a[0]) * share, a[1] + (b[1] - a[1]) * share]
}

/// How far from `a` to `b` the line between them comes nearest to a spot, from 0 to 1.
fn nearest_share(a: Spot, b: Spot, to: Spot) -> f32 {
    let (east, north) = (b[0] - a[0], b[1] - a[1]);
    let dot = (to[0] - a[0]) * east + (to[1] - a[1]) * north;
    (dot / (east * east + north * north).max(1.0)).clamp(0.0, 1.0)
}

/// Calls `keep` with the indexes, strictly between the two given, that keep a path within the tolerance
/// (Douglas and Peucker, 1973).
pub(crate) fn simplify(
    spots: &[Spot],
    ends: [usize; 2],
    tolerance_m: f32,
    keep: &mut impl FnMut(usize),
) {
    let [a, b] = ends.map(|end| spots[end]);
    let off_m = |at: usize| distance_m(spots[at], between(a, b, nearest_share(a, b, spots[at])));
    let furthest =
        (ends[0] + 1..ends[1]).map(|at| (off_m(at), at)).max_by(|a, b| a.0.total_cmp(&b.0));
    if let Some((_, at)) = furthest.filter(|(off_m, _)| *off_m > tolerance_m) {
        simplify(spots, [ends[0], at], tolerance_m, keep);
        keep(at);
        simplify(spots, [at, ends[1]], tolerance_m, keep);
    }
}

/// The point a share of the way from one to another.
#[inline]
pub(crate) fn towards(from: Point, to: Point, share: f32) -> Point {
    let east_e7 = wrap_lon(i64::from(to.lon_e7) - i64::from(from.lon_e7)) as f32 * share;
    Point {
        lat_e7: from.lat_e7 + ((to.lat_e7 - from.lat_e7) as f32 * share) as i32,
        lon_e7: wrap_lon(i64::from(from.lon_e7) + east_e7 as i64) as i32,
    }
}
