//! Orders segments by their means: in rows from south to north, and by column in a row.
//!
//! A row is at least one reach high, so what is within that of a segment is in its own row and the
//! two beside it. The sort is two counting passes, over a grid that fits the segments' extent.

use std::ops::Range;

use convoy_core::{Point, Segment};

use super::{lat_span_e7, lon_span_e7};

const INDEX_BITS: u32 = 28;
/// The bits of a row's number, and of a column's.
const LINE_BITS: u32 = 18;
/// A column is no narrower than this share of the reach.
const COLUMNS_A_REACH: i64 = 8;

/// A segment's row, column and index.
#[derive(Clone, Copy)]
pub struct Entry(u64);

impl Entry {
    #[inline]
    pub fn row(self) -> u32 {
        (self.0 >> (INDEX_BITS + LINE_BITS)) as u32
    }

    #[inline]
    pub fn column(self) -> u32 {
        (self.0 >> INDEX_BITS) as u32 & ((1 << LINE_BITS) - 1)
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize & ((1 << INDEX_BITS) - 1)
    }
}

pub struct Grid {
    /// In order of row, then column.
    pub entries: Vec<Entry>,
    /// Where each row ends in `entries`.
    pub row_ends: Vec<u32>,
    reach_m: f64,
    column_shift: u32,
}

impl Grid {
    /// Sorts at least one segment.
    pub fn new(reach_m: f64, segments: &[Segment]) -> Self {
        let means = segments.iter().map(|segment| segment.mean);
        assert!(means.len() < 1 << INDEX_BITS, "a part has fewer than 2^28 segments");
        let (mut south, mut north, mut west, mut east) = (i32::MAX, i32::MIN, i32::MAX, i32::MIN);
        for mean in means.clone() {
            (south, north) = (south.min(mean.lat_e7), north.max(mean.lat_e7));
            (west, east) = (west.min(mean.lon_e7), east.max(mean.lon_e7));
        }
        let lines_max = (4 * means.len() as u64).clamp(1 << 12, 1 << LINE_BITS);
        let (height, width) = (u64::from(north.abs_diff(south)), u64::from(east.abs_diff(west)));
        let row_e7 = (lat_span_e7(reach_m) as u64).max(height / lines_max + 1);
        let column_e7 =
            ((lat_span_e7(reach_m) / COLUMNS_A_REACH) as u64).max(width / lines_max + 1);
        let column_shift = column_e7.next_power_of_two().ilog2();
        // Rounding the reciprocal down can only make a row higher.
        let rows_per_e7 = (1 << 40) / row_e7;
        let row_of = |from_south: u64| (from_south * rows_per_e7) >> 40;

        let mut row_ends = vec![0; row_of(height) as usize + 1];
        let mut column_ends = vec![0; (width >> column_shift) as usize + 1];
        let entry = |(index, mean): (usize, Point)| {
            let row = row_of(u64::from(mean.lat_e7.wrapping_sub(south) as u32));
            let column = u64::from(mean.lon_e7.wrapping_sub(west) as u32) >> column_shift;
            row_ends[row as usize] += 1;
            column_ends[column as usize] += 1;
            Entry((row << LINE_BITS | column) << INDEX_BITS | index as u64)
        };
        let mut entries: Vec<_> = means.enumerate().map(entry).collect();
        let mut by_column = vec![Entry(0); segments.len()];
        deal(&entries, &mut by_column, &mut column_ends, Entry::column);
        deal(&by_column, &mut entries, &mut row_ends, Entry::row);
        Self { entries, row_ends, reach_m, column_shift }
    }

    /// For each row, the IDs whose means may be within a distance of one entry's, which is at that latitude.
    pub fn around(
        &self,
        id: usize,
        lat_e7: i32,
        distance_m: f64,
    ) -> impl Iterator<Item = Range<usize>> {
        let entry = self.entries[id];
        let rows = (distance_m / self.reach_m).ceil() as usize;
        let columns = (lon_span_e7(distance_m, lat_e7.into()) >> self.column_shift) as u32 + 1;
        let own = entry.row() as usize;
        (own.saturating_sub(rows)..self.row_ends.len().min(own + rows + 1)).map(move |row| {
            let first = row.checked_sub(1).map_or(0, |below| self.row_ends[below] as usize);
            let entries = &self.entries[first..self.row_ends[row] as usize];
            let before = |column| first + entries.partition_point(|it| it.column() < column);
            before(entry.column().saturating_sub(columns))..before(entry.column() + columns + 1)
        })
    }

    /// How many columns apart two neighbours can be, if one is no further from the equator than this.
    pub fn reach_columns(&self, lat_e7: u32) -> u32 {
        (lon_span_e7(self.reach_m, lat_e7.into()) >> self.column_shift) as u32 + 1
    }
}

/// One stable pass of a counting sort. It turns each line's count into its end.
fn deal(from: &[Entry], to: &mut [Entry], counts: &mut [u32], line: impl Fn(Entry) -> u32) {
    let mut total = 0;
    for count in counts.iter_mut() {
        total += std::mem::replace(count, total);
    }
    for &entry in from {
        let next = &mut counts[line(entry) as usize];
        to[*next as usize] = entry;
        *next += 1;
    }
}
