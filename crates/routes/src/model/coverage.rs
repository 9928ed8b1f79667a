//! Where a model may know anything: a Bloom filter of squares of latitude and longitude.
//!
//! It fits the cache, and takes no cosine to ask. Most of a large fleet is where it says no.

use convoy_core::Point;

use super::grid::{self, TileId};

/// A square is 2^17 of a point's units across: under 1.5 km.
const SQUARE_SHIFT: u32 = 17;
/// Tiles that lie together have two or three squares each.
const BITS_A_TILE: usize = 32;

#[derive(Clone, Debug, Default)]
pub(super) struct Coverage(Vec<u64>);

impl Coverage {
    pub fn with_room(tiles: usize) -> Self {
        Self(vec![0; (tiles * BITS_A_TILE).div_ceil(64)])
    }

    /// A square's word and bit. Squares that lie together share a word.
    #[inline]
    fn place(&self, row: i32, column: i32) -> (usize, u64) {
        let block = (u64::from((row >> 3) as u32) << 32) | u64::from((column >> 3) as u32);
        let hash = block.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (((hash * self.0.len() as u64) >> 32) as usize, 1 << ((row & 7) << 3 | column & 7))
    }

    pub fn add(&mut self, tile: TileId) {
        let [rows, columns] = grid::surroundings(tile).map(|e7| e7.map(|it| it >> SQUARE_SHIFT));
        for row in rows[0]..=rows[1] {
            for column in columns[0]..=columns[1] {
                let (word, bit) = self.place(row, column);
                self.0[word] |= bit;
            }
        }
    }

    /// If not, none of the [cells round](grid::Cell::around) the point has a tile.
    #[inline]
    pub fn may_have(&self, point: Point) -> bool {
        let (word, bit) = self.place(point.lat_e7 >> SQUARE_SHIFT, point.lon_e7 >> SQUARE_SHIFT);
        self.0.get(word).is_some_and(|word| word & bit != 0)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::model::grid::Cell;

    #[test]
    fn a_tile_covers_every_point_that_reads_it_anywhere_and_little_more() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..100_000 {
            let lat: f64 = rng.random_range(-90.0..90.0);
            let edge = rng.random_range(179.98..180.0);
            let lon = *[edge, -edge, rng.random_range(-180.0..180.0)].choose(rng).unwrap();
            let point = Point::from_degrees(lat, lon);
            let mut coverage = Coverage::with_room(100);
            coverage.add(Cell::around(point).choose(rng).unwrap().tile);
            assert!(coverage.may_have(point), "{point:?}");
            assert!(
                lat.abs() > 80.0 || coverage.0.iter().map(|it| it.count_ones()).sum::<u32>() < 20
            );
        }
    }
}
