//! Which of some thousands of places a vehicle may be near, asked for every vehicle of a fleet.

use crate::Point;
use crate::geo::{LON_E7_MAX, METRES_PER_E7};

/// So about one vehicle in thirty that is near no place needs the map all the same.
const BITS_A_SQUARE: usize = 32;

/// A row and a column.
type Square = [i32; 2];

/// Places, each listed in the squares of a grid that it reaches.
pub struct Vicinities {
    reach_e7: i32,
    /// A square's side is 2 to this power, in a point's units.
    side_bits: u32,
    /// The places' latitudes and numbers, from south to north.
    squares: foldhash::HashMap<Square, Vec<(i32, usize)>>,
    /// A bit for each square of the map, by a hash. A pass over a fleet pushes the map out of the
    /// cache, but not these (journal/triage-at-eight-million.md).
    occupied: Vec<u64>,
}

impl Vicinities {
    pub fn new(places: impl IntoIterator<Item = Point>, reach_m: f64) -> Self {
        let reach_e7 = (reach_m / METRES_PER_E7) as i32;
        let side_bits = (2 * reach_e7).ilog2() + 1;
        let mut squares = foldhash::HashMap::<_, Vec<_>>::default();
        for (number, place) in places.into_iter().enumerate() {
            let [[south, west], [north, east]] =
                [-reach_m, reach_m].map(|m| square_of(place.moved_m([m; 2]), side_bits));
            for column in columns(west, east, side_bits) {
                for row in south..=north {
                    squares.entry([row, column]).or_default().push((place.lat_e7, number));
                }
            }
        }
        let words = (squares.len() * BITS_A_SQUARE).div_ceil(64).next_power_of_two();
        let mut occupied = vec![0; words];
        for (square, places) in &mut squares {
            places.sort_unstable();
            let (word, bit) = bit_of(*square, words);
            occupied[word] |= bit;
        }
        Self { reach_e7, side_bits, squares, occupied }
    }

    pub fn is_empty(&self) -> bool {
        self.squares.is_empty()
    }

    /// The numbers of all places within reach of a point, and of some that are a little further off.
    #[inline]
    pub fn near(&self, point: Point) -> impl Iterator<Item = usize> {
        let square = square_of(point, self.side_bits);
        let (word, bit) = bit_of(square, self.occupied.len());
        let places = if self.occupied[word] & bit == 0 { &[] } else { self.listed(square, point) };
        places.iter().map(|(_, number)| *number)
    }

    #[inline]
    pub fn has_near(&self, point: Point) -> bool {
        self.near(point).next().is_some()
    }

    fn listed(&self, square: Square, point: Point) -> &[(i32, usize)] {
        let Some(places) = self.squares.get(&square) else { return &[] };
        let first = places.partition_point(|it| it.0 < point.lat_e7 - self.reach_e7);
        &places[first..places.partition_point(|it| it.0 <= point.lat_e7 + self.reach_e7)]
    }
}

#[inline]
fn square_of(point: Point, side_bits: u32) -> Square {
    [point.lat_e7 >> side_bits, point.lon_e7 >> side_bits]
}

/// From west to east, across the antimeridian if that lies between.
fn columns(west: i32, east: i32, side_bits: u32) -> impl Iterator<Item = i32> {
    let (first, last) = (-LON_E7_MAX >> side_bits, LON_E7_MAX >> side_bits);
    let (end, beyond) = if west <= east { (east, 0..0) } else { (last, first..east + 1) };
    (west..=end).chain(beyond)
}

/// Its word among so many, which are a power of two, and its bit in that.
#[inline]
fn bit_of([row, column]: Square, words: usize) -> (usize, u64) {
    const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
    let hash = (u64::from(row as u32) << 20 ^ u64::from(column as u32)).wrapping_mul(GOLDEN_RATIO);
    ((hash >> 32) as usize & (words - 1), 1 << (hash >> 58))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_place_within_reach_is_named_once_and_no_far_one_anywhere_on_the_map() {
        let centres = [(0.0, 0.0), (52.5, 13.4), (-84.9, -70.0), (84.9, 179.99), (10.0, -180.0)];
        for ((lat, lon), reach_m) in centres.into_iter().flat_map(|it| [(it, 300.0), (it, 1_350.0)])
        {
            // A spiral that reaches evenly to six times the reach.
            let spiral = |count: usize| {
                Vec::from_iter((0..count).map(|at| {
                    let radius_m = 6.0 * reach_m * (at as f64 / count as f64).sqrt();
                    let (north, east) = (at as f64 * 2.4).sin_cos();
                    Point::from_degrees(lat, lon).moved_m([east * radius_m, north * radius_m])
                }))
            };
            let places = spiral(60);
            let vicinities = Vicinities::new(places.iter().copied(), reach_m * 1.01);
            for point in spiral(3_000) {
                for (number, place) in places.iter().enumerate() {
                    let named = vicinities.near(point).filter(|it| *it == number).count();
                    let allowed = match place.distance_m(point) / reach_m {
                        ..=1.0 => 1..=1,
                        ..=4.0 => 0..=1,
                        _ => 0..=0,
                    };
                    assert!(allowed.contains(&named), "{place:?} for {point:?}: {named} times");
                }
            }
        }
    }
}
