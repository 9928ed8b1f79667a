//! Sixteen segments with each field in a vector.

use convoy_core::Segment;
use fearless_simd::{i32x8, i32x16, prelude::*};

pub const LANES: usize = 16;

/// A latitude and a longitude.
pub type Points<S> = [i32x16<S>; 2];

pub struct Fields<S: Simd> {
    pub start: Points<S>,
    pub end: Points<S>,
    pub mean: Points<S>,
    pub slack: [i32x16<S>; 3],
}

impl<S: Simd> Fields<S> {
    /// Those of the segments with these indexes.
    #[inline(always)]
    pub fn gather(simd: S, segments: &[Segment], indexes: &[u32; LANES]) -> Self {
        let mut rows = [i32x16::splat(simd, 0); 8];
        for (row, pair) in rows.iter_mut().zip(indexes.as_chunks::<2>().0) {
            let low = words(simd, &segments[pair[0] as usize]);
            *row = low.combine(words(simd, &segments[pair[1] as usize]));
        }
        Self::from_rows(rows)
    }

    #[inline(always)]
    pub fn load(simd: S, segments: &[Segment; LANES]) -> Self {
        let mut rows = [i32x16::splat(simd, 0); 8];
        for (row, pair) in rows.iter_mut().zip(segments.as_chunks::<2>().0) {
            *row = i32x16::load_array_ref(simd, bytemuck::cast_ref(pair));
        }
        Self::from_rows(rows)
    }

    /// A row is two segments of eight words. Three perfect shuffles transpose them.
    #[inline(always)]
    fn from_rows(mut rows: [i32x16<S>; 8]) -> Self {
        for _ in 0..3 {
            let before = rows;
            for at in 0..4 {
                (rows[at], rows[at + 4]) = before[2 * at].deinterleave(before[2 * at + 1]);
            }
        }
        Self {
            start: [rows[0], rows[1]],
            end: [rows[2], rows[3]],
            mean: [rows[4], rows[5]],
            slack: [rows[6] & 0xffff, (rows[6] >> 16) & 0xffff, rows[7] & 0xffff],
        }
    }

    /// The segments, with no jumps.
    #[inline(always)]
    pub fn store(self, segments: &mut [Segment; LANES]) {
        let Self { start, end, mean, slack } = self;
        let ends_slack = slack[0] | slack[1] << 16;
        let mut rows = [start[0], start[1], end[0], end[1], mean[0], mean[1], ends_slack, slack[2]];
        for _ in 0..3 {
            let before = rows;
            for at in 0..4 {
                (rows[2 * at], rows[2 * at + 1]) = before[at].interleave(before[at + 4]);
            }
        }
        for (row, pair) in rows.into_iter().zip(segments.as_chunks_mut::<2>().0) {
            row.store_array(bytemuck::cast_mut(pair));
        }
    }
}

#[inline(always)]
fn words<S: Simd>(simd: S, segment: &Segment) -> i32x8<S> {
    const { assert!(cfg!(target_endian = "little"), "two slacks are read as one word") };
    i32x8::load_array_ref(simd, bytemuck::cast_ref(segment))
}
