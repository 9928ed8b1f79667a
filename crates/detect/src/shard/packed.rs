//! A batch of fixes as a shard's log holds it, at about 11 bytes a fix.
//!
//! Slots are the same on every replica, so the leader replaces each vehicle's ID by its slot. It
//! only compresses: every replica still judges every fix, once the entry is committed. Other entries
//! may come between the state that the leader saw and its own. So it uses only slots that
//! the next half minute's seals cannot free. After more than those, their fixes get [`Verdict::Retry`].
//!
//! An entry is a [`Header`]; the fixes that have a slot, as columns in [`crate::blocks`]; and the
//! *named* rest, as rows of a [`FixBatch`]. No vehicle is among both.

use bytes::Bytes;
use convoy_core::{Alarms, Fix, FixBatch, Millis, Point, Slice, Verdict};
use fearless_simd::dispatch;
use serde::{Deserialize, Serialize};

use super::fleet::Slot;
use super::{REPEAT_MS, Shard};
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};

/// Slot, time, lat, lon, speed, heading, and the two halves of the alarms, inverted. So -1 stands for
/// none of the last four, and a block leaves out the last pairs of columns that have nothing else.
const COLUMNS: usize = 8;
const WITHOUT_ALARMS: usize = 6;
const WITHOUT_MOTION: usize = 4;
/// A row of a [`FixBatch`] takes at least this much.
const NAMED_BYTES_MIN: usize = 17;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Header {
    /// The latest slice that the leader had seen sealed. Times count from its close.
    sealed: Slice,
    /// How many fixes have a slot, and the bytes that they take.
    len: usize,
    bytes: usize,
}

/// An entry's fixes, and the leader's reading of the clock.
#[derive(Clone)]
pub struct PackedFixes {
    header: Header,
    columns: Bytes,
    named: Bytes,
    stamped_ms: Millis,
}

impl PackedFixes {
    /// Opens what [`Shard::pack`] gave.
    pub fn open(entry: &Bytes, stamped_ms: Millis) -> Self {
        let (header, rest): (Header, _) = postcard::take_from_bytes(entry).expect("a whole entry");
        let mut named = entry.slice_ref(rest);
        Self { header, columns: named.split_to(header.bytes), named, stamped_ms }
    }

    /// Takes the bytes of a [`FixBatch`] as they are.
    pub fn named(batch: Bytes, stamped_ms: Millis) -> Self {
        Self { header: Header::default(), columns: Bytes::new(), named: batch, stamped_ms }
    }

    /// It has at most this many fixes.
    pub fn len_max(&self) -> usize {
        self.header.len + self.named.len() / NAMED_BYTES_MIN
    }

    /// Puts the verdicts of [`Shard::judge_packed`] in the order of the batch that was packed.
    pub fn reorder(mut verdicts: Vec<Verdict>, named_rows: &[usize]) -> Vec<Verdict> {
        let named = verdicts.split_off(verdicts.len() - named_rows.len());
        let mut all = Vec::with_capacity(verdicts.len() + named.len());
        let mut others = verdicts.into_iter();
        for (&row, verdict) in named_rows.iter().zip(named) {
            all.extend(others.by_ref().take(row - all.len()));
            all.push(verdict);
        }
        all.extend(others);
        all
    }

    /// How many fixes have a slot.
    pub(super) fn slotted(&self) -> usize {
        self.header.len
    }

    pub(super) fn named_rows(&self) -> impl Iterator<Item = (&[u8], Fix)> {
        FixBatch::rows_of(&self.named)
    }
}

/// Some of an entry's fixes that have a slot, by column.
pub(super) struct Block<'a> {
    columns: [Column; COLUMNS],
    rows: usize,
    /// How many columns it has.
    count: usize,
    from_ms: Millis,
    /// The rows and the bytes of the blocks that follow.
    rest: (usize, &'a [u8]),
}

impl Block<'_> {
    /// Moves on to the next block, or to the first.
    #[inline(always)]
    pub fn next(&mut self) -> Option<&Self> {
        let (left, bytes) = &mut self.rest;
        self.rows = Some(BLOCK_LEN.min(*left)).filter(|&rows| rows > 0)?;
        *left -= self.rows;
        self.count = bytes::Buf::get_u8(bytes).into();
        for column in &mut self.columns[..self.count] {
            get_block(bytes, &mut column[..self.rows]);
        }
        Some(self)
    }

    /// The slots of the block that follows, and then zeros.
    #[inline(always)]
    pub fn coming_slots(&self) -> [Slot; BLOCK_LEN] {
        let ((left, bytes), mut slots) = (self.rest, [0; BLOCK_LEN]);
        if left > 0 {
            get_block(&mut &bytes[1..], &mut slots[..BLOCK_LEN.min(left)]);
        }
        bytemuck::cast(slots)
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.rows.min(BLOCK_LEN)
    }

    #[inline(always)]
    pub fn slot(&self, row: usize) -> Slot {
        self.columns[0][row] as Slot
    }

    #[inline(always)]
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.columns[0][..self.len()].iter().map(|&slot| slot as Slot)
    }

    /// Whether none of its fixes has more than a time and a position.
    #[inline(always)]
    pub fn is_bare(&self) -> bool {
        self.count == WITHOUT_MOTION
    }

    /// A row's time and position.
    #[inline(always)]
    pub fn bare_fix(&self, row: usize) -> Fix {
        let [_, after_ms, lat_e7, lon_e7, ..] = &self.columns;
        let point = Point { lat_e7: lat_e7[row], lon_e7: lon_e7[row] };
        Fix::new(self.from_ms + Millis::from(after_ms[row]), point)
    }

    #[inline(always)]
    pub fn fix(&self, row: usize) -> Fix {
        let (mut fix, [.., speed, heading, low, high]) = (self.bare_fix(row), &self.columns);
        if self.count > WITHOUT_MOTION {
            fix.speed_cms = speed[row].try_into().ok();
            fix.heading_cdeg = heading[row].try_into().ok();
        }
        if self.count > WITHOUT_ALARMS {
            let quiet = u64::from(low[row] as u32) | u64::from(high[row] as u32) << 32;
            fix.alarms = Alarms::from_bits(!quiet).expect("they were packed");
        }
        fix
    }
}

/// Packs fixes as they come.
struct Packer {
    columns: [Column; COLUMNS],
    /// How many of them this block needs. The others are all -1.
    count: usize,
    len: usize,
    from_ms: Millis,
    bytes: Vec<u8>,
}

impl Packer {
    /// A time that is weeks away is late or ahead by any reading, so it need not be exact.
    #[inline(always)]
    fn push(&mut self, slot: Slot, fix: &Fix) {
        let after_ms = (fix.time_ms - self.from_ms).clamp(i32::MIN.into(), i32::MAX.into());
        let (at, Point { lat_e7, lon_e7 }) = (self.len % BLOCK_LEN, fix.point);
        let [slots, times, lats, lons, speeds, headings, lows, highs] = &mut self.columns;
        (slots[at], times[at], lats[at], lons[at]) = (slot as i32, after_ms as i32, lat_e7, lon_e7);
        if fix.speed_cms.is_some() | fix.heading_cdeg.is_some() {
            speeds[at] = fix.speed_cms.map_or(-1, i32::from);
            headings[at] = fix.heading_cdeg.map_or(-1, i32::from);
            self.count = self.count.max(WITHOUT_ALARMS);
        }
        if fix.alarms.bits() != 0 {
            let quiet = !fix.alarms.bits();
            (lows[at], highs[at], self.count) = (quiet as i32, (quiet >> 32) as i32, COLUMNS);
        }
        self.len += 1;
        if self.len.is_multiple_of(BLOCK_LEN) {
            self.flush(BLOCK_LEN);
        }
    }

    #[inline(always)]
    fn flush(&mut self, rows: usize) {
        let count = std::mem::replace(&mut self.count, WITHOUT_MOTION);
        self.bytes.push(count as u8);
        for column in &self.columns[..count] {
            put_block(&column[..rows], &mut self.bytes);
        }
        self.columns[WITHOUT_MOTION..count].fill([-1; BLOCK_LEN]);
    }
}

impl Shard {
    /// Packs the bytes of a [`FixBatch`] for an entry that follows all that this replica has
    /// applied, at the end of `entry`. It says which rows stay named, for [`PackedFixes::reorder`].
    pub fn pack(&self, batch: &[u8], entry: &mut Vec<u8>) -> Vec<usize> {
        dispatch!(self.level, _simd => self.pack_with_vectors(batch, entry))
    }

    #[inline(always)]
    fn pack_with_vectors(&self, batch: &[u8], entry: &mut Vec<u8>) -> Vec<usize> {
        let kept_from_ms = self.repeats_from_ms() + self.seals_max() * self.settings().slice_ms;
        let is_stable = !self.is_renumbered_since(self.sealed);
        let reaches = |slot: Slot| match &self.heads {
            Some(heads) => heads.reaches(slot, kept_from_ms),
            None => self.fleet.fixes(slot, &self.rule).reaches(kept_from_ms),
        };
        let mut packer = Packer {
            columns: [[-1; BLOCK_LEN]; COLUMNS],
            count: WITHOUT_MOTION,
            len: 0,
            from_ms: self.settings().close_of(self.sealed),
            bytes: Vec::with_capacity(batch.len() / 2),
        };
        let (mut named, mut named_rows) = (FixBatch::default(), Vec::new());
        self.fleet.look_up_each(
            batch,
            #[inline(always)]
            |vehicle, fix, slot| {
                if let Some(slot) = slot
                    && is_stable
                    && (self.fleet.surely_reaches(slot, kept_from_ms) || reaches(slot))
                {
                    packer.push(slot, fix);
                } else {
                    named_rows.push(packer.len + named.len());
                    named.push(vehicle, fix).expect("a batch has been checked");
                }
            },
        );
        if !packer.len.is_multiple_of(BLOCK_LEN) {
            packer.flush(packer.len % BLOCK_LEN);
        }
        let header = Header { sealed: self.sealed, len: packer.len, bytes: packer.bytes.len() };
        let header = postcard::to_stdvec(&header).expect("a header is plain data");
        let parts = [&header, &packer.bytes, named.as_bytes()];
        entry.reserve_exact(parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| entry.extend_from_slice(part));
        named_rows
    }

    /// Whether a release may have changed the slots since a slice was the latest sealed.
    fn is_renumbered_since(&self, sealed: Slice) -> bool {
        Some(sealed) <= self.holding.renumbered_at
    }

    /// How many slices may be sealed between an entry's packing and its turn.
    fn seals_max(&self) -> Slice {
        (REPEAT_MS / 2 / self.settings().slice_ms).max(1)
    }

    /// It is held between the last sealed close and the next, so that the export's times tell the
    /// same story as the log's order.
    pub(super) fn received_ms(&self, fixes: &PackedFixes) -> Millis {
        let closes = [self.sealed, self.sealed + 1].map(|slice| self.settings().close_of(slice));
        fixes.stamped_ms.clamp(closes[0], closes[1] - 1)
    }

    /// The fixes that have a slot, or none if those slots may have been freed.
    #[inline(always)]
    pub(super) fn unpack<'a>(&self, fixes: &'a PackedFixes) -> Block<'a> {
        let Header { sealed, len, .. } = fixes.header;
        let is_void = self.sealed > sealed + self.seals_max() || self.is_renumbered_since(sealed);
        Block {
            columns: [[0; BLOCK_LEN]; COLUMNS],
            rows: 0,
            count: 0,
            from_ms: self.settings().close_of(sealed),
            rest: (if is_void { 0 } else { len }, &fixes.columns),
        }
    }

    /// What those fixes then get.
    pub(super) fn void_verdict(&self, fixes: &PackedFixes) -> Verdict {
        if self.is_renumbered_since(fixes.header.sealed) { Verdict::Moved } else { Verdict::Retry }
    }
}
