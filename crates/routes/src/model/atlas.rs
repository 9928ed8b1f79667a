//! Finds the places round a point.
//!
//! Every departure, arrival and long stop asks. So the zeros lie in rows, each one sorted list, which
//! a search crosses in a few cache lines.

use convoy_core::Point;
use convoy_core::geo::{LON_E7_MAX, METRES_PER_E7, cos_lat};
use rustc_hash::FxHashMap;

use super::{PLACE_M, PlaceId};

/// A place is found from up to twice its radius away from its zero. Rows are that high.
const ROW_E7: i32 = (2.0 * PLACE_M as f64 / METRES_PER_E7) as i32 + 1;

/// For each row that has places, the longitudes of their zeros in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Atlas(FxHashMap<i32, Vec<(i32, PlaceId)>>);

fn row_of(point: Point) -> i32 {
    point.lat_e7.div_euclid(ROW_E7)
}

impl Atlas {
    pub fn insert(&mut self, zero: Point, id: PlaceId) {
        let row = self.0.entry(row_of(zero)).or_default();
        if let Err(at) = row.binary_search(&(zero.lon_e7, id)) {
            row.insert(at, (zero.lon_e7, id));
        }
    }

    pub fn remove(&mut self, zero: Point, id: PlaceId) {
        let row = self.0.get_mut(&row_of(zero)).expect("the place was inserted");
        row.retain(|&(_, other)| other != id);
        if row.is_empty() {
            self.0.remove(&row_of(zero));
        }
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Calls `each` with every place that a point may be at, in a fixed order.
    #[inline]
    pub fn around(&self, point: Point, mut each: impl FnMut(PlaceId)) {
        let (lon, half_turn) = (i64::from(point.lon_e7), i64::from(LON_E7_MAX));
        let reach = (f64::from(ROW_E7) * 1.01 / cos_lat(f64::from(point.lat_e7))) as i64;
        let wrapped = (lon.abs() + reach >= half_turn).then(|| lon - lon.signum() * 2 * half_turn);
        let rows = [-1, 0, 1].map(|up| self.0.get(&(row_of(point) + up)).map_or(&[][..], |r| r));
        for lon in std::iter::once(lon).chain(wrapped) {
            let is_west = |&(of, _): &(i32, PlaceId)| i64::from(of) < lon - reach;
            for rest in rows.map(|row| &row[row.partition_point(is_west)..]) {
                let near = rest.iter().take_while(|&&(of, _)| i64::from(of) <= lon + reach);
                near.for_each(|&(_, id)| each(id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::geo::wrap_lon;

    use super::*;

    #[test]
    fn every_place_in_reach_is_found_also_across_the_antimeridian() {
        let at = |number: u32| Point {
            lat_e7: 600_000_000 + (number * 7_919 % 300_000) as i32,
            lon_e7: wrap_lon(i64::from(LON_E7_MAX) - 300_000 + i64::from(number) * 997) as i32,
        };
        let mut atlas = Atlas::default();
        (0..600).for_each(|id| atlas.insert(at(id), id));
        (0..600).step_by(2).for_each(|id| atlas.remove(at(id), id));
        for from in (0..600).map(at) {
            let is_near = |id: &PlaceId| at(*id).distance_m(from) <= 2.0 * f64::from(PLACE_M);
            let mut found = Vec::new();
            atlas.around(from, |id| found.extend(Some(id).filter(is_near)));
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter((1..600).step_by(2).filter(is_near)));
        }
    }
}
