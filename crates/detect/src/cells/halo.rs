//! Which parts need a ghost of a segment.
//!
//! A one-sided halo covers only face value. The few *wide* segments, whose means reach further, go to
//! the parts on every side.

use std::cell::OnceCell;

use convoy_core::Segment;
use convoy_core::geo::LON_E7_MAX;
use fearless_simd::{f32x16, i32x16, mask32x16, prelude::*};

use super::fields::Fields;
use super::plan::Area;
use super::{Plan, lat_span_e7, lon_span_e7};

const POLE_E7: i32 = 900_000_000;

pub struct Halos<'a> {
    plan: &'a Plan,
    areas: Vec<Area>,
    /// The latitude that the halo spans, and that of a wide segment.
    lat_spans_e7: [i32; 2],
    /// For each part, those that may need its ghosts, and its wide ones.
    adjacent: Vec<[OnceCell<Vec<usize>>; 2]>,
}

impl<'a> Halos<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let areas = plan.areas();
        let lat_spans_e7 = [false, true].map(|is_wide| lat_span_e7(halo_m(plan, is_wide)) as i32);
        let adjacent = vec![Default::default(); areas.len()];
        Self { plan, areas, lat_spans_e7, adjacent }
    }

    /// The part that owns each segment, and whether it is near enough to an edge that it may have ghosts.
    #[inline(always)]
    pub fn locate<S: Simd>(&self, fields: &Fields<S>) -> (i32x16<S>, mask32x16<S>) {
        let [lat, lon] = fields.mean;
        let splat = |value: i32| i32x16::splat(lat.simd, value);
        let is_wide = fields.slack[2].simd_gt(i32::from(Segment::FACE_VALUE[2]));
        let lat_span = is_wide.select(splat(self.lat_spans_e7[1]), splat(self.lat_spans_e7[0]));
        // A cosine is at least the share of the way that is left to the pole. That bound needs no series.
        let to_pole = (splat(POLE_E7) - lat.abs() - lat_span).max(POLE_E7 / 1_000);
        let secant =
            f32x16::splat(lat.simd, 1.001 * POLE_E7 as f32) / to_pole.to_float::<f32x16<S>>();
        let lon_span =
            (lat_span.to_float::<f32x16<S>>() * secant).min(1e8).to_int::<i32x16<S>>() + 2;
        // Where ghosts go only to higher parts, a high side needs none for its cut.
        let looks_down = is_wide | mask32x16::splat(lat.simd, !self.plan.one_sided);
        let down = [looks_down.select(lat_span, splat(0)), looks_down.select(lon_span, splat(0))];
        let (owners, is_at_cut) = self.plan.find_owners(fields.mean, [[lat_span, lon_span], down]);
        (owners, is_at_cut | (lon.abs() + lon_span).simd_ge(LON_E7_MAX))
    }

    #[inline(always)]
    fn is_wide(&self, segment: &Segment) -> bool {
        self.plan.one_sided & (segment.slack[2] > Segment::FACE_VALUE[2])
    }

    /// The parts that need a ghost of a segment.
    pub fn holders(&self, segment: &Segment, owner: usize) -> impl Iterator<Item = usize> {
        let is_wide = self.is_wide(segment);
        let halo_m = halo_m(self.plan, is_wide);
        let adjacent = self.adjacent[owner][usize::from(is_wide)].get_or_init(|| {
            let spans_e7 = spans_e7(halo_m, &self.areas[owner]);
            let first = if self.plan.one_sided && !is_wide { owner } else { 0 };
            let others = (first..self.areas.len()).filter(|&part| part != owner);
            others
                .filter(|&part| are_within(&self.areas[owner], &self.areas[part], spans_e7))
                .collect()
        });
        let mean = segment.mean;
        let mean = [[mean.lat_e7.into(); 2], [mean.lon_e7.into(); 2]];
        let spans_e7 = spans_e7(halo_m, &mean);
        adjacent.iter().copied().filter(move |&part| are_within(&mean, &self.areas[part], spans_e7))
    }
}

/// How far from its mean a segment is copied. A two-sided halo covers wide segments too.
fn halo_m(plan: &Plan, is_wide: bool) -> f64 {
    let widening = Segment::mean_reach_m(1.0) / Segment::reach_m(1.0, Segment::FACE_VALUE[2]);
    plan.halo_m * if is_wide && plan.one_sided { widening } else { 1.0 }
}

/// The most latitude and longitude that a distance can span from anywhere in an area.
fn spans_e7(distance_m: f64, [[south, north], _]: &Area) -> [i64; 2] {
    [lat_span_e7(distance_m), lon_span_e7(distance_m, (*north).max(-south))]
}

/// Whether two areas are no further apart than a span of latitude and one of longitude.
fn are_within(a: &Area, b: &Area, [lat_e7, lon_e7]: [i64; 2]) -> bool {
    let gap = |axis: usize| (a[axis][0] - b[axis][1]).max(b[axis][0] - a[axis][1]);
    let around = 2 * i64::from(LON_E7_MAX) - (a[1][1] - b[1][0]).max(b[1][1] - a[1][0]);
    (gap(0) <= lat_e7) & (gap(1).min(around) <= lon_e7)
}
