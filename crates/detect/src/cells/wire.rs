//! The messages between sources and cell owners.
//!
//! Numbers go in [`crate::blocks`]. A segment is ten such columns, with its start relative to its mean, its end
//! relative to its start and its key relative to the key before. Over half of a fleet stands still and needs
//! fewer bits, so a parcel keeps the *calm* segments apart from the rest. Each list of segments is in the order
//! of their strips, so that an owner unpacks only the strip that it works on. Everything is little-endian.

use std::num::NonZeroU32;
use std::ops::Range;

use bytes::{Buf, Bytes};
use convoy_core::Segment;
use convoy_core::prefetch::{prefetch_far, prefetch_slice};
use fearless_simd::{i32x16, mask32x16, prelude::*};

use super::fields::{Fields, LANES};
use super::scale::Scale;
use super::{Label, NO_LABEL};
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};

const VERSION: u8 = 4;
const COLUMNS: usize = 10;
const KEY_COLUMN: usize = COLUMNS - 1;
/// Room for a typical packed segment, with some to spare.
const SEGMENT_BYTES: usize = 21;
/// How many segments ahead memory is fetched.
const PREFETCH_AHEAD: usize = 4 * LANES;

/// The lanes whose segments are not calm.
#[inline(always)]
pub fn are_lively<S: Simd>(Fields { start, end, mean, .. }: &Fields<S>) -> mask32x16<S> {
    const CALM_E7_MAX: i32 = (1 << 11) - 1;
    let north = (start[0] - mean[0]).abs().max((end[0] - start[0]).abs());
    let east = (start[1] - mean[1]).abs().max((end[1] - start[1]).abs());
    north.max(east).simd_gt(CALM_E7_MAX)
}

/// A source's keys, as places in an arithmetic series that holds them all.
#[derive(Clone, Copy)]
pub struct Series {
    first: u32,
    step: NonZeroU32,
}

impl Series {
    /// That of ghosts, which have no key. All take its first place.
    const NONE: Self = Self { first: NO_LABEL, step: NonZeroU32::MIN };

    pub fn of(keys: &[u32]) -> Self {
        let mut step = 0;
        for pair in keys.windows(2) {
            let mut gap = pair[0].abs_diff(pair[1]);
            while gap != step && gap != 0 {
                (step, gap) = (gap, step % gap);
            }
        }
        let step = NonZeroU32::new(step).unwrap_or(NonZeroU32::MIN);
        Self { first: keys.first().map_or(0, |&key| key % step), step }
    }
}

/// A segment of which there is a ghost, as its owner or the ghost's holder is told of it.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
pub struct Shared {
    /// Its origin in the parcel.
    pub origin: u32,
    /// The other of the two parts.
    pub part: u32,
    /// What both sort it by in their boundary summaries.
    pub rank: u32,
}

/// What one source has for one part. Segments are given by their indexes, in the order of their strips.
/// A segment's *origin* is its place in the three lists, end to end.
#[derive(Default)]
pub struct Contents<'a> {
    pub calm: &'a [u32],
    pub lively: &'a [u32],
    pub ghosts: Vec<u32>,
    pub exports: Vec<Shared>,
    pub imports: Vec<Shared>,
}

impl Contents<'_> {
    /// The three lists, an import for each ghost, and the exports. Then the keys' series, each list's count
    /// and length, and the version.
    #[inline(always)]
    pub fn pack<S: Simd>(
        &self,
        simd: S,
        segments: &[Segment],
        keys: &[u32],
        series: Series,
    ) -> Bytes {
        let count = self.calm.len() + self.lively.len() + self.ghosts.len();
        let mut bytes = Vec::with_capacity(
            count * SEGMENT_BYTES + size_of_val(&*self.imports) + size_of_val(&*self.exports),
        );
        let mut trailer = vec![series.first, series.step.get()];
        for (indexes, keys) in [(self.calm, keys), (self.lively, keys), (&self.ghosts, &[])] {
            let before = bytes.len();
            pack_list(simd, segments, keys, series, indexes, &mut bytes);
            trailer.extend([indexes.len() as u32, (bytes.len() - before) as u32]);
        }
        bytes.extend_from_slice(bytemuck::cast_slice(&self.imports));
        bytes.extend_from_slice(bytemuck::cast_slice(&self.exports));
        bytes.extend(trailer.into_iter().flat_map(u32::to_le_bytes));
        bytes.push(VERSION);
        bytes.into()
    }
}

/// `keys` is empty for ghosts.
#[inline(always)]
fn pack_list<S: Simd>(
    simd: S,
    segments: &[Segment],
    keys: &[u32],
    series: Series,
    indexes: &[u32],
    out: &mut Vec<u8>,
) {
    let mut columns: [Column; COLUMNS] = [[0; BLOCK_LEN]; COLUMNS];
    let mut last_place = 0;
    let mut ahead = indexes.iter().skip(PREFETCH_AHEAD);
    for block in indexes.chunks(BLOCK_LEN) {
        for (row, indexes) in (0..).step_by(LANES).zip(block.chunks(LANES)) {
            for &index in ahead.by_ref().take(LANES) {
                prefetch_far(segments.as_ptr().wrapping_add(index as usize));
                prefetch_far(keys.as_ptr().wrapping_add(index as usize));
            }
            let padded = indexes.try_into().unwrap_or_else(|_| {
                std::array::from_fn(|lane| indexes[lane.min(indexes.len() - 1)])
            });
            let Fields { start, end, mean, slack } = Fields::gather(simd, segments, &padded);
            let values = [
                mean[0],
                mean[1],
                start[0] - mean[0],
                start[1] - mean[1],
                end[0] - start[0],
                end[1] - start[1],
                slack[0],
                slack[1],
                slack[2],
            ];
            for (column, values) in columns.iter_mut().zip(values) {
                values.store_slice(&mut column[row..][..LANES]);
            }
        }
        if !keys.is_empty() {
            for (step, &index) in columns[KEY_COLUMN].iter_mut().zip(block) {
                let place = keys[index as usize] / series.step;
                *step = place.wrapping_sub(last_place) as i32;
                last_place = place;
            }
        }
        for column in &columns {
            put_block(&column[..block.len()], out);
        }
    }
}

/// Unpacked segments.
#[derive(Default)]
pub struct Rows {
    pub segments: Vec<Segment>,
    /// Those of the last segments. A ghost's key is [`NO_LABEL`].
    pub keys: Vec<u32>,
    pub origins: Vec<u32>,
}

impl Rows {
    pub fn with_capacity(rows: usize) -> Self {
        Self {
            segments: Vec::with_capacity(rows),
            keys: Vec::with_capacity(rows),
            origins: Vec::with_capacity(rows),
        }
    }

    /// Drops the row that is so far from the end, and puts the last in its place.
    fn swap_remove_back(&mut self, from_end: usize) {
        self.segments.swap_remove(self.segments.len() - from_end);
        self.keys.swap_remove(self.keys.len() - from_end);
        self.origins.swap_remove(self.origins.len() - from_end);
    }
}

/// Unpacks one list of a parcel, a block at a time.
pub struct Stream<'a> {
    bytes: &'a [u8],
    series: Series,
    last_place: u32,
    /// The origins of the next segment, and of the one after the last.
    next: u32,
    end: u32,
    /// The origins from `next` on that are left out, in order.
    struck: &'a [u32],
    /// The block in hand, and how much of it has been read.
    segments: Vec<Segment>,
    keys: Vec<u32>,
    read: usize,
}

impl Stream<'_> {
    /// The strip that follows a stream's last.
    pub const END: i32 = i32::MAX;

    /// Appends the segments of the strips below `limit`, and gives the next one's strip.
    #[inline(always)]
    pub fn read_below<S: Simd>(
        &mut self,
        simd: S,
        scale: Scale,
        limit: i32,
        out: &mut Rows,
    ) -> i32 {
        while self.next < self.end {
            if self.read == self.keys.len() {
                simd.vectorize(
                    #[inline(always)]
                    || self.unpack_block(simd),
                );
            }
            let rest = &self.segments[self.read..self.keys.len()];
            let count = rest.partition_point(|it| scale.strip_of(it.mean.lat_e7) < limit);
            out.segments.extend_from_slice(&rest[..count]);
            out.keys.extend_from_slice(&self.keys[self.read..][..count]);
            out.origins.extend(self.next..self.next + count as u32);
            self.read += count;
            self.next += count as u32;
            let struck = self.struck.iter().take_while(|&&origin| origin < self.next).count();
            let struck = self.struck.split_off(..struck).expect("they have been counted");
            for (removed, &origin) in struck.iter().rev().enumerate() {
                out.swap_remove_back((self.next - origin) as usize - removed);
            }
            if let Some(segment) = rest.get(count) {
                return scale.strip_of(segment.mean.lat_e7);
            }
        }
        Self::END
    }

    #[inline(always)]
    fn unpack_block<S: Simd>(&mut self, simd: S) {
        let rows = BLOCK_LEN.min((self.end - self.next) as usize);
        let mut columns: [Column; COLUMNS] = [[0; BLOCK_LEN]; COLUMNS];
        let bytes_before = self.bytes.len();
        for column in &mut columns {
            get_block(&mut self.bytes, &mut column[..rows]);
        }
        // The processor cannot follow so many streams by itself.
        prefetch_slice(&self.bytes[..self.bytes.len().min(bytes_before - self.bytes.len())]);
        self.segments.resize(rows.next_multiple_of(LANES), Segment::default());
        for (row, segments) in (0..).step_by(LANES).zip(self.segments.as_chunks_mut().0) {
            let mut values = [i32x16::splat(simd, 0); KEY_COLUMN];
            for (values, column) in values.iter_mut().zip(&columns) {
                *values = i32x16::from_slice(simd, &column[row..][..LANES]);
            }
            let mean = [values[0], values[1]];
            let start = [mean[0] + values[2], mean[1] + values[3]];
            let end = [start[0] + values[4], start[1] + values[5]];
            Fields { start, end, mean, slack: [values[6], values[7], values[8]] }.store(segments);
        }
        let (Series { first, step }, mut place) = (self.series, self.last_place);
        self.keys.resize(rows, 0);
        for (key, &more) in self.keys.iter_mut().zip(&columns[KEY_COLUMN]) {
            place = place.wrapping_add(more as u32);
            *key = first + place * step.get();
        }
        self.last_place = place;
        self.read = 0;
    }
}

/// What one source sent to one part.
pub struct Parcel<'a> {
    series: Series,
    /// The count and the bytes of the calm segments, of the lively ones and of the ghosts.
    lists: [(u32, &'a [u8]); 3],
    /// Added to each origin, which so becomes one among all of a part's parcels.
    pub first: u32,
    /// The origins that are left out, in order.
    struck: Vec<u32>,
    /// As they were sent.
    pub exports: &'a [Shared],
    pub imports: &'a [Shared],
}

impl<'a> Parcel<'a> {
    /// `struck` are the origins in it to leave out, in order.
    pub fn open(bytes: &'a [u8], first: u32, mut struck: Vec<u32>) -> Self {
        assert_eq!(bytes.last(), Some(&VERSION), "a parcel of this version");
        let (mut rest, mut trailer) = bytes.split_at(bytes.len() - size_of::<[u32; 8]>() - 1);
        let first_key = trailer.get_u32_le();
        let step = trailer.get_u32_le().try_into().expect("a step is not 0");
        let lists = [(); 3].map(|()| {
            let count = trailer.get_u32_le();
            (count, rest.split_off(..trailer.get_u32_le() as usize).expect("a whole parcel"))
        });
        let (imports, exports) = bytemuck::cast_slice(rest).split_at(lists[2].0 as usize);
        struck.iter_mut().for_each(|origin| *origin += first);
        Self { series: Series { first: first_key, step }, lists, first, struck, exports, imports }
    }

    /// The origin after the segments that the part owns, even if they are struck.
    pub fn owned_end(&self) -> u32 {
        self.first + self.lists[0].0 + self.lists[1].0
    }

    /// The origins of the calm segments, and of the lively ones.
    pub fn owned_lists(&self) -> [Range<u32>; 2] {
        let lively = self.first + self.lists[0].0;
        [self.first..lively, lively..self.owned_end()]
    }

    pub fn end(&self) -> u32 {
        self.owned_end() + self.lists[2].0
    }

    /// How many segments the part owns, without the struck ones.
    pub fn owned(&self) -> usize {
        let end = self.owned_end();
        (end - self.first) as usize - self.struck.partition_point(|&origin| origin < end)
    }

    /// The origin of one of its exports or imports, unless that is struck.
    #[inline]
    pub fn origin_of(&self, shared: Shared) -> Option<u32> {
        Some(self.first + shared.origin).filter(|origin| self.struck.binary_search(origin).is_err())
    }

    /// One for each list that is not empty.
    pub fn streams(&self) -> impl Iterator<Item = Stream<'_>> {
        let mut end = self.first;
        let lists = self.lists.into_iter().zip([self.series, self.series, Series::NONE]);
        lists.filter(|((count, _), _)| *count > 0).map(move |((count, bytes), series)| {
            let next = end;
            end += count;
            Stream {
                bytes,
                series,
                last_place: 0,
                next,
                end,
                struck: &self.struck[self.struck.partition_point(|&origin| origin < next)..],
                segments: Vec::new(),
                keys: Vec::new(),
                read: 0,
            }
        })
    }
}

/// Appends their count, one bit for each label that is not [`NO_LABEL`], and those labels in blocks.
pub fn write_labels<T>(items: &[T], label_of: impl Fn(&T) -> Label, out: &mut Vec<u8>) {
    out.reserve(2 * items.len() + 4);
    out.extend_from_slice(&(items.len() as u32).to_le_bytes());
    let mut present = Vec::with_capacity(items.len() + 64);
    for items in items.chunks(64) {
        let (mut labels, mut count, mut bits) = ([0; 64], 0, 0);
        for (bit, item) in items.iter().enumerate() {
            let label = label_of(item);
            labels[count % 64] = label as i32;
            count += usize::from(label != NO_LABEL);
            bits |= u64::from(label != NO_LABEL) << bit;
        }
        present.extend_from_slice(&labels[..count]);
        out.extend_from_slice(&bits.to_le_bytes());
    }
    present.chunks(BLOCK_LEN).for_each(|block| put_block(block, out));
}

/// Reads as many labels as there is room for, which must be all, over those that are [`NO_LABEL`].
pub fn read_labels(bytes: &mut &[u8], labels: &mut [Label]) {
    assert_eq!(bytes.get_u32_le() as usize, labels.len(), "a label for each that was asked");
    let words = Vec::from_iter((0..labels.len().div_ceil(64)).map(|_| bytes.get_u64_le()));
    let mut present = vec![0; words.iter().map(|word| word.count_ones() as usize).sum()];
    present.chunks_mut(BLOCK_LEN).for_each(|block| get_block(bytes, block));
    let mut present = present.into_iter();
    for (chunk, mut bits) in labels.chunks_mut(64).zip(words) {
        for label in present.by_ref().take(bits.count_ones() as usize) {
            chunk[bits.trailing_zeros() as usize] = label as Label;
            bits &= bits - 1;
        }
    }
}
