//! Orders segments by where they start: in rows from south to north, and by column in a row.
//!
//! A row is at least one longest reach high, so a segment's neighbours are in its own row and the
//! two beside it. A cell is far larger than a core's cache. So its segments are first dealt to
//! *bands* of whole rows that fit, and each band is sorted, by counting, just before it is used.

use std::ops::Range;

use convoy_core::Point;
use convoy_core::prefetch::prefetch;

use super::wire::Tagged;
use super::{lat_span_e7, lon_span_e7};

const INDEX_BITS: u32 = 28;
/// The bits of a row's number, and of a column's.
const LINE_BITS: u32 = 18;
/// A column's number is sorted by in two halves.
const DIGIT_BITS: u32 = LINE_BITS / 2;
/// A column is no narrower than this share of the reach.
const COLUMNS_A_REACH: i64 = 8;
/// A band ends with the row that brings it to so many segments, or more in a very large cell.
const BAND_LEN: usize = 6_000;
const BANDS_MAX: usize = 256;
/// How many segments ahead a band's memory is fetched.
const PREFETCH_AHEAD: usize = 6;

/// A segment's row and index, both within its band, and its column.
#[derive(Clone, Copy)]
pub struct Entry(u64);

impl Entry {
    #[inline]
    fn row(self) -> u32 {
        (self.0 >> (INDEX_BITS + LINE_BITS)) as u32
    }

    #[inline]
    pub fn column(self) -> u32 {
        (self.0 >> INDEX_BITS) as u32 % (1 << LINE_BITS)
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize % (1 << INDEX_BITS)
    }
}

/// Rows and columns that fit the extent of some segments.
pub struct Grid {
    corner: Point,
    rows: usize,
    /// With 40 bits after the point.
    rows_per_e7: u64,
    column_shift: u32,
    reach_m: f64,
}

pub struct Band {
    rows: Range<usize>,
    /// Each tagged with its index in the cell.
    pub segments: Vec<Tagged>,
}

/// The order of one band. It is kept for the next, for its memory.
#[derive(Default)]
pub struct Order {
    /// By row, then column.
    pub entries: Vec<Entry>,
    /// Where each row ends in `entries`.
    pub row_ends: Vec<u32>,
    spare: Vec<Entry>,
}

impl Grid {
    /// For at least one segment.
    pub fn new(reach_m: f64, segments: &[Tagged]) -> Self {
        assert!(segments.len() < 1 << INDEX_BITS, "a part has fewer than 2^28 segments");
        let (mut south, mut north, mut west, mut east) = (i32::MAX, i32::MIN, i32::MAX, i32::MIN);
        for start in segments.iter().map(|tagged| tagged.segment.ends[0]) {
            (south, north) = (south.min(start.lat_e7), north.max(start.lat_e7));
            (west, east) = (west.min(start.lon_e7), east.max(start.lon_e7));
        }
        let lines_max = (4 * segments.len() as u64).clamp(1 << 12, 1 << LINE_BITS);
        let (height, width) = (u64::from(north.abs_diff(south)), u64::from(east.abs_diff(west)));
        let row_e7 = (lat_span_e7(reach_m) as u64).max(height / lines_max + 1);
        let column_e7 =
            ((lat_span_e7(reach_m) / COLUMNS_A_REACH) as u64).max(width / lines_max + 1);
        // Rounding the reciprocal down can only make a row higher.
        let rows_per_e7 = (1 << 40) / row_e7;
        Self {
            corner: Point { lat_e7: south, lon_e7: west },
            rows: ((height * rows_per_e7) >> 40) as usize + 1,
            rows_per_e7,
            column_shift: column_e7.next_power_of_two().ilog2(),
            reach_m,
        }
    }

    #[inline]
    fn row_of(&self, tagged: &Tagged) -> usize {
        let from_south = tagged.segment.ends[0].lat_e7.wrapping_sub(self.corner.lat_e7) as u32;
        ((u64::from(from_south) * self.rows_per_e7) >> 40) as usize
    }

    #[inline]
    fn column_of(&self, tagged: &Tagged) -> u64 {
        let from_west = tagged.segment.ends[0].lon_e7.wrapping_sub(self.corner.lon_e7) as u32;
        u64::from(from_west) >> self.column_shift
    }

    /// Deals the grid's own segments to bands, from south to north, that cover every row.
    pub fn bands(&self, segments: &[Tagged]) -> Vec<Band> {
        let mut counts = vec![0_u32; self.rows];
        segments.iter().for_each(|tagged| counts[self.row_of(tagged)] += 1);
        let (mut bands, mut band_of) = (Vec::new(), Vec::with_capacity(self.rows));
        let (full, mut first, mut len) = (BAND_LEN.max(segments.len() / BANDS_MAX), 0, 0);
        for (end, count) in (1..).zip(counts) {
            band_of.push(bands.len() as u16);
            len += count as usize;
            if len >= full || end == self.rows {
                bands.push(Band { rows: first..end, segments: Vec::with_capacity(len) });
                (first, len) = (end, 0);
            }
        }
        for (tagged, tag) in segments.iter().zip(0..) {
            let band = &mut bands[usize::from(band_of[self.row_of(tagged)])].segments;
            prefetch(band.as_ptr_range().end.wrapping_add(PREFETCH_AHEAD));
            band.push(Tagged { tag, ..*tagged });
        }
        bands
    }

    pub fn sort(&self, band: &Band, Order { entries, row_ends, spare }: &mut Order) {
        let low = |entry: Entry| entry.column() % (1 << DIGIT_BITS);
        let high = |entry: Entry| entry.column() >> DIGIT_BITS;
        let [mut lows, mut highs] = [[0; 1 << DIGIT_BITS]; 2];
        row_ends.clear();
        row_ends.resize(band.rows.len(), 0);
        spare.clear();
        spare.extend(band.segments.iter().enumerate().map(|(index, tagged)| {
            let row = (self.row_of(tagged) - band.rows.start) as u64;
            Entry((row << LINE_BITS | self.column_of(tagged)) << INDEX_BITS | index as u64)
        }));
        for &entry in &*spare {
            lows[low(entry) as usize] += 1;
            highs[high(entry) as usize] += 1;
            row_ends[entry.row() as usize] += 1;
        }
        entries.resize(spare.len(), Entry(0));
        deal(spare, entries, &mut lows, low);
        deal(entries, spare, &mut highs, high);
        deal(spare, entries, row_ends, Entry::row);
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
