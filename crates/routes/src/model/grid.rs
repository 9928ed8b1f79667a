//! The map as square *cells*, sixteen to a *tile*, and the four directions in which one is driven.

use convoy_core::Point;
use convoy_core::geo::{LON_E7_MAX, METRES_PER_E7, cos_lat, wrap_lon};

use crate::plane::Spot;

pub(crate) const CELL_M: f32 = 250.0;
const CELL_E7: i32 = (CELL_M as f64 / METRES_PER_E7) as i32;
const TILE_E7: i32 = 4 * CELL_E7;
/// A move also has a second heading if it goes this share as far that way.
const SIDEWAYS_SHARE: f32 = 0.35;

/// A tile's row, above its column.
pub(crate) type TileId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cell {
    pub tile: TileId,
    /// Its row within the tile, above its column.
    pub index: u8,
}

/// How many cells of a row of tiles there are to a point's unit of longitude.
#[inline]
fn squeeze(tile_row: i32) -> f64 {
    cos_lat(f64::from(tile_row) * f64::from(TILE_E7)) * (1.0 / CELL_E7 as f64)
}

impl Cell {
    /// The cell of a point that is moved so far east and north, and where in that it lies. All are in
    /// 256ths of a cell.
    #[inline]
    pub fn beside(point: Point, [east, north]: [i32; 2]) -> (Self, [u8; 2]) {
        let row = (i64::from(point.lat_e7) << 8).div_euclid(CELL_E7.into()) as i32 + north;
        let east_e7 = f64::from(point.lon_e7) + f64::from(LON_E7_MAX);
        let column = ((east_e7 * squeeze(row >> 10) * 256.0) as i32 + east).max(0);
        let tile = ((row >> 10) << 16 | column >> 10) as u32;
        (Self { tile, index: (row >> 6 & 12 | column >> 8 & 3) as u8 }, [column as u8, row as u8])
    }

    #[inline]
    pub fn locate(point: Point) -> (Self, [u8; 2]) {
        Self::beside(point, [0; 2])
    }

    #[inline]
    pub fn of(point: Point) -> Self {
        Self::locate(point).0
    }

    /// The inverse of [`Self::locate`].
    pub fn point(self, [east, north]: [u8; 2]) -> Point {
        let (tile_row, index) = (self.tile as i32 >> 16, i32::from(self.index));
        let row = tile_row << 10 | (index & 12) << 6 | i32::from(north);
        let column = (self.tile as i32 & 0xffff) << 10 | (index & 3) << 8 | i32::from(east);
        let east_e7 = (f64::from(column) / 256.0 / squeeze(tile_row)) as i64;
        Point {
            lat_e7: ((i64::from(row) * i64::from(CELL_E7)) >> 8) as i32,
            lon_e7: wrap_lon(east_e7 - i64::from(LON_E7_MAX)) as i32,
        }
    }

    /// The four cells within half a cell of a point, its own first. A road that noise or a sparse
    /// tracker has moved by less is in one of them.
    #[inline]
    pub fn around(point: Point) -> [Self; 4] {
        let (own, within) = Self::locate(point);
        let [east, north] = within.map(|at| if at < 128 { -128 } else { 128 });
        let [a, b, c] =
            [[east, 0], [-east, north], [east, north]].map(|by| Self::beside(point, by).0);
        [own, a, b, c]
    }
}

/// A cell has sixteen *patches*. Returns the bit of the one that holds a place within it.
#[inline]
pub(crate) fn patch([east, north]: [u8; 2]) -> u16 {
    1 << (north >> 6 << 2 | east >> 6)
}

/// The place within a cell that lies amid some patches.
pub(crate) fn middle(patches: u16) -> [u8; 2] {
    let bits = (0..16).filter(|bit| patches >> bit & 1 == 1);
    [0, 2].map(|shift| {
        (bits.clone().map(|bit| (bit >> shift & 3) * 64 + 32).sum::<u32>() / patches.count_ones())
            as u8
    })
}

/// The nearest of east, north, west and south, as 0 to 3.
pub(crate) fn heading([east, north]: Spot) -> u8 {
    if east.abs() >= north.abs() { 2 * u8::from(east < 0.0) } else { 1 + 2 * u8::from(north < 0.0) }
}

/// Where a line through a place within a cell crosses the cell's middle, sideways to a heading, in 256ths
/// of a cell. That tells parallel streets apart.
pub(crate) fn across(within: [i32; 2], direction: Spot, heading: u8) -> i16 {
    let [along, aside] = if heading.is_multiple_of(2) { [0, 1] } else { [1, 0] };
    let slope = (direction[aside] / direction[along]).clamp(-3.0, 3.0);
    (within[aside] as f32 - slope * (within[along] - 128) as f32) as i16
}

/// The headings that the road of a move may have, a bit for each.
pub(crate) fn headings([east, north]: Spot) -> u8 {
    let least = SIDEWAYS_SHARE * east.abs().max(north.abs());
    (0..)
        .zip([east, north, -east, -north])
        .map(|(bit, metres)| u8::from(metres >= least) << bit)
        .sum()
}

/// The opposites of a set of headings.
pub(crate) fn opposite(headings: u8) -> u8 {
    (headings << 2 | headings >> 2) & 15
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plane;

    #[test]
    fn a_point_is_found_again_and_its_cells_cover_its_surroundings_anywhere() {
        for (lat, lon) in [(0.0, 0.0), (52.2, 21.0), (-41.0, 179.98), (84.9, -179.9)] {
            for step in 0..200 {
                let by = [step as f32 * 17.0, step as f32 * -13.0];
                let point = plane::point(Point::from_degrees(lat, lon), by);
                let (cell, within) = Cell::locate(point);
                assert!(cell.point(within).distance_m(point) < 2.0);
                for by in [[100.0, 100.0], [-100.0, 100.0], [100.0, -100.0], [-100.0, 0.0]] {
                    let near = plane::point(point, by);
                    let is_seam = near.lon_e7.abs() > LON_E7_MAX - 100_000;
                    assert!(is_seam || Cell::around(point).contains(&Cell::of(near)));
                }
            }
        }
    }
}
