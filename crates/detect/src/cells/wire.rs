//! The messages between sources and cell owners.
//!
//! Numbers go in [`crate::blocks`]. A segment is ten such columns, with its start relative to
//! its mean, its end relative to its start and its key relative to the key before. Over half of a fleet stands still and needs
//! fewer bits, so a parcel keeps the *calm* segments apart from the rest. Everything is little-endian.

use std::num::NonZeroU32;

use bytes::{Buf, Bytes};
use convoy_core::{Point, Segment};

use super::amend::Struck;
use super::{Label, NO_LABEL};
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};

const VERSION: u8 = 3;
const COLUMNS: usize = 10;
/// Room for a typical packed segment, with some to spare.
const SEGMENT_BYTES: usize = 20;

/// A segment with its key or, for a ghost, with the part that owns it.
#[derive(Clone, Copy)]
pub struct Tagged {
    pub segment: Segment,
    pub tag: u32,
}

/// 0 for a segment that barely moves, and 1 for any other.
#[inline(always)]
pub fn class_of(&Segment { ends: [start, end], mean, .. }: &Segment) -> usize {
    const BITS: u32 = 12;
    let moved = |from: i32, to: i32| to.wrapping_sub(from).wrapping_add(1 << (BITS - 1)) as u32;
    let step =
        |from: Point, to: Point| moved(from.lat_e7, to.lat_e7) | moved(from.lon_e7, to.lon_e7);
    usize::from((step(mean, start) | step(start, end)) >> BITS != 0)
}

/// A source's keys, as places in an arithmetic series that holds them all.
#[derive(Clone, Copy)]
pub struct Series {
    first: u32,
    step: NonZeroU32,
}

impl Series {
    pub const WHOLE: Self = Self { first: 0, step: NonZeroU32::MIN };

    pub fn of(keys: &[u32]) -> Self {
        let mut step = 0;
        for pair in keys.windows(2) {
            let mut gap = pair[0].abs_diff(pair[1]);
            while gap != step && gap != 0 {
                (step, gap) = (gap, step % gap);
            }
        }
        NonZeroU32::new(step).map_or(Self::WHOLE, |step| Self { first: keys[0] % step, step })
    }
}

/// Packs segments as they come.
struct Packer {
    columns: [Column; COLUMNS],
    len: usize,
    last_tag: u32,
    bytes: Vec<u8>,
}

impl Packer {
    fn new(expected: usize) -> Self {
        let bytes = Vec::with_capacity(expected * SEGMENT_BYTES);
        Self { columns: [[0; BLOCK_LEN]; COLUMNS], len: 0, last_tag: 0, bytes }
    }

    #[inline(always)]
    fn push(&mut self, &Segment { ends: [start, end], mean, slack, .. }: &Segment, tag: u32) {
        let values = [
            mean.lat_e7,
            mean.lon_e7,
            start.lat_e7.wrapping_sub(mean.lat_e7),
            start.lon_e7.wrapping_sub(mean.lon_e7),
            end.lat_e7.wrapping_sub(start.lat_e7),
            end.lon_e7.wrapping_sub(start.lon_e7),
            slack[0].into(),
            slack[1].into(),
            slack[2].into(),
            tag.wrapping_sub(self.last_tag) as i32,
        ];
        for (column, value) in self.columns.iter_mut().zip(values) {
            column[self.len % BLOCK_LEN] = value;
        }
        (self.len, self.last_tag) = (self.len + 1, tag);
        if self.len.is_multiple_of(BLOCK_LEN) {
            self.flush(BLOCK_LEN);
        }
    }

    fn flush(&mut self, rows: usize) {
        self.columns.iter().for_each(|column| put_block(&column[..rows], &mut self.bytes));
    }
}

/// Packed segments.
pub struct Packed<'a> {
    len: usize,
    tags: Series,
    bytes: &'a [u8],
    /// The places of those that are left out, in order.
    struck: Vec<usize>,
}

impl Packed<'_> {
    pub fn len(&self) -> usize {
        self.len - self.struck.len()
    }

    /// Appends the segments to `out`.
    pub fn unpack(&self, out: &mut Vec<Tagged>) {
        let (mut bytes, mut columns, mut tag) = (self.bytes, [[0; BLOCK_LEN]; COLUMNS], 0u32);
        let base = out.len();
        for first in (0..self.len).step_by(BLOCK_LEN) {
            let rows = BLOCK_LEN.min(self.len - first);
            columns.iter_mut().for_each(|column| get_block(&mut bytes, &mut column[..rows]));
            out.extend((0..rows).map(|row| {
                let step = |from: Point, column: usize| Point {
                    lat_e7: from.lat_e7.wrapping_add(columns[column][row]),
                    lon_e7: from.lon_e7.wrapping_add(columns[column + 1][row]),
                };
                let mean = step(Point::default(), 0);
                let start = step(mean, 2);
                let slack =
                    [columns[6][row] as u16, columns[7][row] as u16, columns[8][row] as u16];
                tag = tag.wrapping_add(columns[9][row] as u32);
                Tagged {
                    segment: Segment { ends: [start, step(start, 4)], mean, slack, jumps: 0 },
                    tag: self.tags.first + tag * self.tags.step.get(),
                }
            }));
        }
        for (gone, &at) in self.struck.iter().enumerate() {
            let end = self.struck.get(gone + 1).copied().unwrap_or(self.len);
            out[base..].copy_within(at + 1..end, at - gone);
        }
        out.truncate(base + self.len());
    }
}

/// Builds what one source sends to one part.
pub struct ParcelWriter {
    keys: Series,
    /// By class.
    owned: [Packer; 2],
    ghosts: Packer,
    exports: Vec<Export>,
}

/// An owned segment's index in its class, twice, plus the class; and a part that has a ghost of it.
type Export = (u32, u32);

impl ParcelWriter {
    /// `expected` is about how many segments the part will own.
    pub fn new(keys: Series, expected: usize) -> Self {
        let owned = [Packer::new(expected), Packer::new(expected / 2)];
        Self { keys, owned, ghosts: Packer::new(0), exports: Vec::new() }
    }

    #[inline(always)]
    pub fn own(&mut self, class: usize, segment: &Segment, key: u32) {
        self.owned[class].push(segment, key / self.keys.step);
    }

    /// Notes that `holder` has a ghost of the segment that this part will own next.
    pub fn export_next(&mut self, class: usize, holder: usize) {
        self.exports.push(((2 * self.owned[class].len + class) as u32, holder as u32));
    }

    pub fn haunt(&mut self, segment: &Segment, owner: usize) {
        self.ghosts.push(segment, owner as u32);
    }

    /// How many segments of each class the part owns.
    pub fn sizes(&self) -> [usize; 2] {
        self.owned.each_ref().map(|class| class.len)
    }

    /// Both classes, the ghosts and the exports; then the keys' series, the first three sections'
    /// counts and lengths, and the version.
    pub fn finish(self) -> Bytes {
        let Self { keys, owned: [mut calm, mut lively], mut ghosts, exports } = self;
        let mut trailer = vec![keys.first, keys.step.get()];
        for packer in [&mut calm, &mut lively, &mut ghosts] {
            packer.flush(packer.len % BLOCK_LEN);
            trailer.extend([packer.len as u32, packer.bytes.len() as u32]);
        }
        let mut bytes = calm.bytes;
        bytes.extend_from_slice(&lively.bytes);
        bytes.extend_from_slice(&ghosts.bytes);
        bytes.extend_from_slice(&postcard::to_stdvec(&exports).expect("exports are numbers"));
        trailer.into_iter().for_each(|number| bytes.extend_from_slice(&number.to_le_bytes()));
        bytes.push(VERSION);
        bytes.into()
    }
}

/// What one source sent to one part.
pub struct Parcel<'a> {
    /// By class.
    pub owned: [Packed<'a>; 2],
    pub ghosts: Packed<'a>,
    exports: &'a [u8],
}

impl<'a> Parcel<'a> {
    pub fn open(bytes: &'a [u8]) -> Self {
        assert_eq!(bytes.last(), Some(&VERSION), "a parcel of this version");
        let (mut rest, mut trailer) = bytes.split_at(bytes.len() - size_of::<[u32; 8]>() - 1);
        let (first, step) = (trailer.get_u32_le(), trailer.get_u32_le());
        let keys = Series { first, step: step.try_into().expect("a step is not 0") };
        let mut section = |tags| {
            let (len, length) = (trailer.get_u32_le() as usize, trailer.get_u32_le() as usize);
            Packed {
                len,
                tags,
                bytes: rest.split_off(..length).expect("a whole parcel"),
                struck: Vec::new(),
            }
        };
        Self {
            owned: [section(keys), section(keys)],
            ghosts: section(Series::WHOLE),
            exports: rest,
        }
    }

    pub fn without(mut self, struck: Struck) -> Self {
        [self.owned[0].struck, self.owned[1].struck, self.ghosts.struck] = struck;
        self
    }

    pub fn owned_len(&self) -> usize {
        self.owned[0].len() + self.owned[1].len()
    }

    /// The index of an owned segment among both classes, and a part that has a ghost of it.
    pub fn exports(&self) -> impl Iterator<Item = (usize, u32)> {
        let exports: Vec<Export> = postcard::from_bytes(self.exports).expect("a list of exports");
        exports.into_iter().filter_map(|(place, holder)| {
            let (class, at) = (place as usize % 2, place as usize / 2);
            let gone = self.owned[class].struck.binary_search(&at).err()?;
            Some((class * self.owned[0].len() + at - gone, holder))
        })
    }
}

/// The count, one bit for each label that is not [`NO_LABEL`], and those labels in blocks.
pub fn encode_labels(labels: &[Label]) -> Bytes {
    let mut bytes = Vec::with_capacity(3 * labels.len() + 4);
    bytes.extend_from_slice(&(labels.len() as u32).to_le_bytes());
    let (mut present, mut count) = (vec![0; labels.len()], 0);
    for chunk in labels.chunks(64) {
        let mut bits = 0;
        for (bit, &label) in chunk.iter().enumerate() {
            present[count] = label as i32;
            count += usize::from(label != NO_LABEL);
            bits |= u64::from(label != NO_LABEL) << bit;
        }
        bytes.extend_from_slice(&bits.to_le_bytes());
    }
    present[..count].chunks(BLOCK_LEN).for_each(|block| put_block(block, &mut bytes));
    bytes.into()
}

pub fn decode_labels(mut bytes: &[u8]) -> Vec<Label> {
    let len = bytes.get_u32_le() as usize;
    let words: Vec<u64> = (0..len.div_ceil(64)).map(|_| bytes.get_u64_le()).collect();
    let mut present = vec![0; words.iter().map(|word| word.count_ones() as usize).sum()];
    present.chunks_mut(BLOCK_LEN).for_each(|block| get_block(&mut bytes, block));
    let (mut labels, mut present) = (vec![NO_LABEL; len], present.into_iter());
    for (chunk, mut bits) in labels.chunks_mut(64).zip(words) {
        for label in present.by_ref().take(bits.count_ones() as usize) {
            chunk[bits.trailing_zeros() as usize] = label as Label;
            bits &= bits - 1;
        }
    }
    labels
}
