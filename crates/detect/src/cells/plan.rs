//! The cell plan: a k-d tree over the map, with one cell for each part.
//!
//! Each cut evens out the load on its two sides, ghosts included. So a hot spot that is wide
//! enough to share is split, and one that would only be copied across the cut is kept whole.

use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX, METRES_PER_E7, cos_lat};
use convoy_core::{Point, Segment, Settings};
use fearless_simd::{i32x16, mask32x16, prelude::*};
use serde::{Deserialize, Serialize};

use super::fields::Points;
use super::is_chained;

const LAT: usize = 0;
const LON: usize = 1;
const MAP: Area =
    [[-LAT_E7_MAX as i64, LAT_E7_MAX as i64], [-LON_E7_MAX as i64, LON_E7_MAX as i64]];
/// What a ghost costs in sending and stitching, in segments, on top of being clustered.
const GHOST_COST: f64 = 1.0;

/// The least and the greatest latitude, then longitude, in 1e-7 degrees.
pub(super) type Area = [[i64; 2]; 2];

/// Which part clusters which area of the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Each part's cell, and then the cuts, with the root last. A low side has the lower parts.
    nodes: Vec<Node>,
    /// Each part's share of the sample.
    shares: Vec<f32>,
    pub(super) radius_m: f64,
    /// How far from its mean a segment is copied.
    pub(super) halo_m: f64,
    /// Whether ghosts go only to higher parts: a link needs to be seen from one side alone.
    pub(super) one_sided: bool,
}

/// A cut, with coordinates from `at_e7` up on `sides[1]`; or a cell, which is both its own sides.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Node {
    axis: u8,
    at_e7: i32,
    sides: [u32; 2],
}

/// A cell's edges in degrees, its part, and its share of the sample.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CellInfo {
    pub south: f64,
    pub west: f64,
    pub north: f64,
    pub east: f64,
    pub part: usize,
    pub share: f64,
}

fn coordinates(point: Point) -> [i32; 2] {
    [point.lat_e7, point.lon_e7]
}

impl Plan {
    /// Cuts the map into `parts` cells (at least one) with about equal loads.
    pub fn balance(settings: &Settings, sample: &[Point], parts: usize) -> Self {
        Self::weighted(settings, sample, &vec![1.0; parts.max(1)])
    }

    /// Cuts the map into a cell for each weight, with loads in about those proportions.
    pub fn weighted(settings: &Settings, sample: &[Point], weights: &[f64]) -> Self {
        let parts = weights.len();
        assert!(parts > 0 && weights.iter().all(|&weight| weight > 0.0), "each part takes a load");
        assert!(parts <= 1 << 15, "a node's number has 16 bits");
        let one_sided = is_chained(settings);
        // A neighbour is one reach away. Whether it is a core depends on its own
        // neighbours, one reach further.
        let halo_m = match one_sided {
            true => Segment::reach_m(settings.radius_m, Segment::FACE_VALUE[2]),
            false => 2.0 * Segment::mean_reach_m(settings.radius_m),
        };
        let cell = |part| Node { axis: 0, at_e7: 0, sides: [part; 2] };
        let nodes = (0..parts as u32).map(cell).collect();
        let mut plan =
            Self { nodes, shares: Vec::new(), radius_m: settings.radius_m, halo_m, one_sided };
        let mut points: Vec<_> = sample.iter().copied().map(coordinates).collect();
        plan.divide(&mut points, MAP, weights);
        plan.shares.iter_mut().for_each(|count| *count /= sample.len().max(1) as f32);
        plan
    }

    /// A plan that loses links, for showing that a test can fail.
    #[doc(hidden)]
    pub fn with_halo_scaled(self, factor: f64) -> Self {
        Self { halo_m: self.halo_m * factor, ..self }
    }

    pub fn parts(&self) -> usize {
        self.shares.len()
    }

    /// The cells, in the order of their parts.
    pub fn cells(&self) -> Vec<CellInfo> {
        let info = |(part, area): (usize, Area)| {
            let [[south, north], [west, east]] = area.map(|axis| axis.map(|e7| e7 as f64 / 1e7));
            CellInfo { south, west, north, east, part, share: f64::from(self.shares[part]) }
        };
        self.areas().into_iter().enumerate().map(info).collect()
    }

    pub(super) fn areas(&self) -> Vec<Area> {
        let mut areas = vec![MAP; self.nodes.len()];
        for (node, cut) in self.nodes.iter().enumerate().skip(self.parts()).rev() {
            let [low, high] = cut.sides.map(|side| side as usize);
            [areas[low], areas[high]] = halves(areas[node], usize::from(cut.axis), cut.at_e7);
        }
        areas.truncate(self.parts());
        areas
    }

    fn root(&self) -> u32 {
        self.nodes.len() as u32 - 1
    }

    fn divide(&mut self, points: &mut [[i32; 2]], area: Area, weights: &[f64]) -> u32 {
        if weights.len() == 1 {
            self.shares.push(points.len() as f32);
            return self.shares.len() as u32 - 1;
        }
        let (low_weights, high_weights) = weights.split_at(weights.len() / 2);
        let shares = [low_weights, high_weights].map(|weights| weights.iter().sum());
        let [by_lat, by_lon] = [LAT, LON].map(|axis| self.best_cut(points, area, axis, shares));
        let (axis, (_, at_e7)) = if by_lat.0 < by_lon.0 { (LAT, by_lat) } else { (LON, by_lon) };
        points.sort_unstable_by_key(|point| point[axis]);
        let (low, high) = points.split_at_mut(points.partition_point(|point| point[axis] < at_e7));
        let [low_area, high_area] = halves(area, axis, at_e7);
        let sides =
            [self.divide(low, low_area, low_weights), self.divide(high, high_area, high_weights)];
        self.nodes.push(Node { axis: axis as u8, at_e7, sides });
        self.root()
    }

    /// The cheapest cut along one axis, with its cost: about the load on the busiest part.
    fn best_cut(
        &self,
        points: &[[i32; 2]],
        area: Area,
        axis: usize,
        [low_weight, high_weight]: [f64; 2],
    ) -> (f64, i32) {
        let mut best = (f64::MAX, area[axis][0].midpoint(area[axis][1]) as i32);
        let mut values: Vec<i64> = points.iter().map(|point| i64::from(point[axis])).collect();
        values.sort_unstable();
        let Some(middle) = points.get(points.len() / 2) else { return best };
        let metres_per_e7 = METRES_PER_E7 * [1.0, cos_lat(f64::from(middle[LAT]))][axis];
        let halo_e7 = (self.halo_m / metres_per_e7) as i64;
        let (mut near_start, mut near_end) = (0, 0);
        for low in (1..values.len()).filter(|&low| values[low - 1] < values[low]) {
            let at_e7 = (values[low - 1] + values[low] + 1).div_euclid(2);
            near_start += values[near_start..].iter().take_while(|&&v| v < at_e7 - halo_e7).count();
            near_end += values[near_end..].iter().take_while(|&&v| v < at_e7 + halo_e7).count();
            let (up, down) = (low - near_start, if self.one_sided { 0 } else { near_end - low });
            let low_load = (low + down) as f64 / low_weight;
            let high_load = (values.len() - low + up) as f64 / high_weight;
            let ghosts = GHOST_COST * (up + down) as f64 / (low_weight + high_weight);
            if low_load.max(high_load) + ghosts < best.0 {
                best = (low_load.max(high_load) + ghosts, at_e7 as i32);
            }
        }
        // A small sample shows few ghosts, so a near tie goes to the cut across the longer side.
        let spread_e7 = values[values.len() * 3 / 4] - values[values.len() / 4];
        (best.0 * (1.0 - 0.01 * (1.0 + spread_e7 as f64 * metres_per_e7).ln()), best.1)
    }

    /// The part that owns each of some means, and whether a cut on the way there is within a span of it:
    /// `spans_e7` has those of latitude and longitude, for a low side and for a high one.
    #[inline(always)]
    pub(super) fn find_owners<S: Simd>(
        &self,
        means: Points<S>,
        spans_e7: [Points<S>; 2],
    ) -> (i32x16<S>, mask32x16<S>) {
        let simd = means[LAT].simd;
        let mut owners = i32x16::splat(simd, self.root() as i32);
        let mut is_near = mask32x16::splat(simd, false);
        // A cut comes after both its sides.
        for (number, cut) in self.nodes.iter().enumerate().skip(self.parts()).rev() {
            let is_here = owners.simd_eq(number as i32);
            let low = i32x16::splat(simd, cut.sides[0] as i32);
            let high = i32x16::splat(simd, cut.sides[1] as i32);
            let (values, low_span, high_span) = match usize::from(cut.axis) {
                LAT => (means[LAT], spans_e7[0][LAT], spans_e7[1][LAT]),
                _ => (means[LON], spans_e7[0][LON], spans_e7[1][LON]),
            };
            let sides = values.simd_ge(cut.at_e7).select(high, low);
            owners = is_here.select(sides, owners);
            is_near |= is_here
                & (values + low_span).simd_ge(cut.at_e7)
                & (values - high_span).simd_lt(cut.at_e7);
        }
        (owners, is_near)
    }
}

fn halves(area: Area, axis: usize, at_e7: i32) -> [Area; 2] {
    let (mut low, mut high) = (area, area);
    (low[axis][1], high[axis][0]) = (i64::from(at_e7), i64::from(at_e7));
    [low, high]
}
