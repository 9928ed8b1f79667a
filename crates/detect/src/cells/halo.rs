//! Which parts need a ghost of a segment.
//!
//! A one-sided halo covers only face value. The few *wide* segments, whose means reach further, go to
//! the parts on every side.

use std::cell::OnceCell;

use convoy_core::Segment;
use convoy_core::geo::LON_E7_MAX;

use super::plan::Area;
use super::{Plan, lat_span_e7, lon_span_e7};

pub struct Halos<'a> {
    plan: &'a Plan,
    areas: Vec<Area>,
    /// For each part, an area in which no segment is anyone's ghost.
    interiors: Vec<Area>,
    /// For each part, those that may need its ghosts, and its wide ones.
    adjacent: Vec<[OnceCell<Vec<usize>>; 2]>,
}

impl<'a> Halos<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let areas = plan.areas();
        let interior = |area: &Area| {
            let ([[south, north], [west, east]], [lat_e7, lon_e7]) =
                (*area, spans_e7(plan.halo_m, area));
            // A higher part is north or east of some cut, or else across the antimeridian.
            let south = if plan.one_sided { south } else { south + lat_e7 };
            let west = if plan.one_sided {
                west.max(lon_e7 - i64::from(LON_E7_MAX))
            } else {
                west + lon_e7
            };
            [[south, north - lat_e7], [west, east - lon_e7]]
        };
        let (interiors, adjacent) =
            (areas.iter().map(interior).collect(), vec![Default::default(); areas.len()]);
        Self { plan, areas, interiors, adjacent }
    }

    /// Whether a segment is surely too far from its cell's edges to be a ghost.
    #[inline(always)]
    pub fn is_interior(&self, segment: &Segment, owner: usize) -> bool {
        let ([[south, north], [west, east]], mean) = (self.interiors[owner], segment.mean);
        (south..north).contains(&mean.lat_e7.into())
            && (west..east).contains(&mean.lon_e7.into())
            && !self.is_wide(segment)
    }

    #[inline(always)]
    fn is_wide(&self, segment: &Segment) -> bool {
        self.plan.one_sided & (segment.slack[2] > Segment::FACE_VALUE[2])
    }

    /// The parts that need a ghost of a segment.
    pub fn holders(&self, segment: &Segment, owner: usize) -> impl Iterator<Item = usize> {
        let is_wide = self.is_wide(segment);
        let widening = Segment::mean_reach_m(1.0) / Segment::reach_m(1.0, Segment::FACE_VALUE[2]);
        let halo_m = self.plan.halo_m * if is_wide { widening } else { 1.0 };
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
