//! Finds the legs of a long line that pass near a place, for zones' outlines and corridors.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use convoy_core::Point;
use convoy_core::geo::LON_E7_MAX;
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, RTree};

/// So many legs in a row share a box. The tree then takes less memory than the line.
const RUN_LEGS: usize = 8;

/// A line's key, and which of its corners make a run.
type Run<K> = (K, Range<usize>);

/// An R-tree of runs of legs. Its callers keep the lines, and make the exact tests.
pub struct LegIndex<K>(RTree<GeomWithData<Rectangle<[f64; 2]>, Run<K>>>);

fn planar(point: Point) -> [f64; 2] {
    [point.lon_e7, point.lat_e7].map(f64::from)
}

/// The south-west and north-east corners of the least box around some places.
pub fn bounds(places: impl IntoIterator<Item = Point>) -> Option<[Point; 2]> {
    let corner = |a: Point, b: Point, pick: fn(i32, i32) -> i32| Point {
        lat_e7: pick(a.lat_e7, b.lat_e7),
        lon_e7: pick(a.lon_e7, b.lon_e7),
    };
    let boxes = places.into_iter().map(|it| [it; 2]);
    boxes.reduce(|[low, high], [it, _]| [corner(low, it, i32::min), corner(high, it, i32::max)])
}

/// A box that has every place within some metres of another box.
pub fn widened([low, high]: [Point; 2], by_m: f64) -> [Point; 2] {
    // A metre is most degrees of longitude on the side that is nearer to a pole. One more covers rounding.
    let lat_e7 = if low.lat_e7.abs() > high.lat_e7.abs() { low.lat_e7 } else { high.lat_e7 };
    let by = |point: Point, m: f64| Point {
        lat_e7: point.moved_m([0.0, m]).lat_e7,
        lon_e7: Point { lat_e7, ..point }.moved_m([m, 0.0]).lon_e7,
    };
    let wide = [by(low, -by_m - 1.0), by(high, by_m + 1.0)];
    let wraps = wide[0].lon_e7 > low.lon_e7 || wide[1].lon_e7 < high.lon_e7;
    if wraps { round_the_globe(wide) } else { wide }
}

/// Stands in for a box across the antimeridian.
fn round_the_globe([low, high]: [Point; 2]) -> [Point; 2] {
    [Point { lon_e7: -LON_E7_MAX, ..low }, Point { lon_e7: LON_E7_MAX, ..high }]
}

impl<K: Copy> LegIndex<K> {
    /// Each leg goes the shorter way round.
    pub fn new<'a>(lines: impl IntoIterator<Item = (K, &'a [Point])>) -> Self {
        let mut runs = Vec::new();
        for (key, line) in lines {
            for first in (0..line.len().saturating_sub(1)).step_by(RUN_LEGS) {
                let corners = first..line.len().min(first + RUN_LEGS + 1);
                let area = bounds(line[corners.clone()].iter().copied()).expect("it has a leg");
                let wraps = area[1].lon_e7.abs_diff(area[0].lon_e7) >= LON_E7_MAX as u32;
                let [low, high] = if wraps { round_the_globe(area) } else { area }.map(planar);
                runs.push(GeomWithData::new(Rectangle::from_corners(low, high), (key, corners)));
            }
        }
        Self(RTree::bulk_load(runs))
    }

    /// The runs that may meet the area between two corners, in no order.
    pub fn near(&self, corners: [Point; 2]) -> impl Iterator<Item = Run<K>> {
        let [low, high] = corners.map(planar);
        let found = self.0.locate_in_envelope_intersecting(&AABB::from_corners(low, high));
        found.map(|it| it.data.clone())
    }
}

/// An index that is built when it is first needed, which on most nodes is never. It is no part of
/// its owner's value.
#[derive(Clone, Default)]
pub struct LazyLegIndex<K>(Arc<OnceLock<LegIndex<K>>>);

impl<K> LazyLegIndex<K> {
    pub fn get_or_init(&self, build: impl FnOnce() -> LegIndex<K>) -> &LegIndex<K> {
        self.0.get_or_init(build)
    }
}

impl<K> PartialEq for LazyLegIndex<K> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<K> std::fmt::Debug for LazyLegIndex<K> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("..")
    }
}
