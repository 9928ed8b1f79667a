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

/// The column of a point in a row of tiles that has such a [`squeeze`], in 256ths of a cell.
#[inline]
fn column_of(lon_e7: i32, squeeze: f64) -> i32 {
    ((f64::from(lon_e7) + f64::from(LON_E7_MAX)) * squeeze * 256.0) as i32
}

#[inline]
fn row_of(lat_e7: i32) -> i32 {
    (i64::from(lat_e7) << 8).div_euclid(CELL_E7.into()) as i32
}

/// Locates the points of a path, which stays in one row of tiles for many of them.
#[derive(Default)]
pub(crate) struct Locator(Option<(i32, f64)>);

impl Locator {
    #[inline]
    pub fn locate(&mut self, Point { lat_e7, lon_e7 }: Point) -> (Cell, [u8; 2]) {
        let row = row_of(lat_e7);
        let (_, squeeze) = match self.0 {
            Some(known @ (tile_row, _)) if tile_row == row >> 10 => known,
            _ => *self.0.insert((row >> 10, squeeze(row >> 10))),
        };
        Site { row, column: column_of(lon_e7, squeeze), lon_e7 }.beside([0; 2])
    }
}

/// A point on the grid, in 256ths of a cell. Finding its column takes a cosine, which the cells beside it share.
#[derive(Clone, Copy)]
pub(crate) struct Site {
    row: i32,
    column: i32,
    lon_e7: i32,
}

impl Site {
    #[inline]
    pub fn of(Point { lat_e7, lon_e7 }: Point) -> Self {
        let row = row_of(lat_e7);
        Self { row, column: column_of(lon_e7, squeeze(row >> 10)), lon_e7 }
    }

    /// The cell that lies so far east and north, and where in it that is.
    #[inline]
    pub fn beside(self, [east, north]: [i32; 2]) -> (Cell, [u8; 2]) {
        let row = self.row + north;
        let is_in_row = row >> 10 == self.row >> 10;
        let column =
            if is_in_row { self.column } else { column_of(self.lon_e7, squeeze(row >> 10)) };
        let column = (column + east).max(0);
        let tile = ((row >> 10) << 16 | column >> 10) as u32;
        (Cell { tile, index: (row >> 6 & 12 | column >> 8 & 3) as u8 }, [column as u8, row as u8])
    }

    /// The three cells that lie within half a cell of it, beside its own.
    #[inline]
    pub fn neighbours(self) -> [Cell; 3] {
        let half = |at: i32| if (at as u8) < 128 { -128 } else { 128 };
        let (east, north) = (half(self.column.max(0)), half(self.row));
        [self.beside([east, 0]).0, self.beside([-east, north]).0, self.beside([east, north]).0]
    }

    /// Adds its own cell, and one of those for each other tile that they lie in.
    #[inline]
    pub fn add_one_cell_a_tile(self, cells: &mut Vec<Cell>) {
        let (own, first) = (self.beside([0; 2]).0, cells.len());
        cells.push(own);
        let is_inner = |at: i32| (128..1_024 - 128).contains(&(at & 1_023));
        if !is_inner(self.row) || !is_inner(self.column) {
            for cell in self.neighbours() {
                if cells[first..].iter().all(|it| it.tile != cell.tile) {
                    cells.push(cell);
                }
            }
        }
    }
}

impl Cell {
    /// [`Site::beside`] for one step from a point.
    #[inline]
    pub fn beside(point: Point, by: [i32; 2]) -> (Self, [u8; 2]) {
        Site::of(point).beside(by)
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
        let site = Site::of(point);
        let (own, [a, b, c]) = (site.beside([0; 2]).0, site.neighbours());
        [own, a, b, c]
    }
}

/// The least and the most latitude, and longitude, of the points that have a cell of a tile [round](Cell::around) them.
pub(crate) fn surroundings(tile: TileId) -> [[i32; 2]; 2] {
    /// From the tile's corner, in 256ths of a cell, with some to spare for rounding.
    const REACH: [i32; 2] = [-130, 1_024 + 130];
    let (tile_row, tile_column) = (tile as i32 >> 16, tile as i32 & 0xffff);
    let lat_e7 = |by: i32| ((i64::from((tile_row << 10) + by) * i64::from(CELL_E7)) >> 8) as i32;
    let lon_e7 = |by: i32| {
        let east_e7 = f64::from((tile_column << 10) + by) / 256.0 / squeeze(tile_row).max(0.0);
        (east_e7 - f64::from(LON_E7_MAX)) as i32
    };
    [REACH.map(lat_e7), REACH.map(lon_e7)]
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
#[inline]
pub(crate) fn heading([east, north]: Spot) -> u8 {
    if east.abs() >= north.abs() { 2 * u8::from(east < 0.0) } else { 1 + 2 * u8::from(north < 0.0) }
}

/// Where a line through a place within a cell crosses the cell's middle, sideways to a heading, in 256ths
/// of a cell. That tells parallel streets apart.
#[inline]
pub(crate) fn across(within: [i32; 2], direction: Spot, heading: u8) -> i16 {
    let [along, aside] = if heading.is_multiple_of(2) { [0, 1] } else { [1, 0] };
    let slope = (direction[aside] / direction[along]).clamp(-3.0, 3.0);
    (within[aside] as f32 - slope * (within[along] - 128) as f32) as i16
}

/// The headings that the road of a move may have, a bit for each.
#[inline]
pub(crate) fn headings([east, north]: Spot) -> u8 {
    let least = SIDEWAYS_SHARE * east.abs().max(north.abs());
    (0..)
        .zip([east, north, -east, -north])
        .map(|(bit, metres)| u8::from(metres >= least) << bit)
        .sum()
}

/// The opposites of a set of headings.
#[inline]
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
