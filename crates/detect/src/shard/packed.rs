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
use serde::{Deserialize, Serialize};

use super::fleet::{RUN, Slot};
use super::ingest::take_run;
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

    #[inline(always)]
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.columns[0][..self.rows].iter().map(|&slot| slot as Slot)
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
    len: usize,
    from_ms: Millis,
    bytes: Vec<u8>,
}

impl Packer {
    /// A time that is weeks away is late or ahead by any reading, so it need not be exact.
    #[inline]
    fn push(&mut self, slot: Slot, fix: &Fix) {
        let after_ms = (fix.time_ms - self.from_ms).clamp(i32::MIN.into(), i32::MAX.into());
        let [speed, heading] = [fix.speed_cms, fix.heading_cdeg].map(|it| it.map_or(-1, i32::from));
        let (Point { lat_e7, lon_e7 }, quiet) = (fix.point, !fix.alarms.bits());
        let [low, high] = [quiet as i32, (quiet >> 32) as i32];
        let row = [slot as i32, after_ms as i32, lat_e7, lon_e7, speed, heading, low, high];
        for (column, value) in self.columns.iter_mut().zip(row) {
            column[self.len % BLOCK_LEN] = value;
        }
        self.len += 1;
        if self.len.is_multiple_of(BLOCK_LEN) {
            self.flush(BLOCK_LEN);
        }
    }

    fn flush(&mut self, rows: usize) {
        let is_empty = |column: &Column| column[..rows].iter().fold(-1, |all, it| all & it) == -1;
        let suffices = |count: &usize| self.columns[*count..].iter().all(is_empty);
        let count = [WITHOUT_MOTION, WITHOUT_ALARMS].into_iter().find(suffices).unwrap_or(COLUMNS);
        self.bytes.push(count as u8);
        self.columns[..count].iter().for_each(|column| put_block(&column[..rows], &mut self.bytes));
    }
}

impl Shard {
    /// Packs the bytes of a [`FixBatch`] for an entry that follows all that this replica has
    /// applied, at the end of `entry`. It says which rows stay named, for [`PackedFixes::reorder`].
    pub fn pack(&self, batch: &[u8], entry: &mut Vec<u8>) -> Vec<usize> {
        let kept_from_ms = self.repeats_from_ms() + self.seals_max() * self.settings().slice_ms;
        let is_stable = !self.is_renumbered_since(self.sealed);
        let is_kept = |&slot: &Slot| {
            is_stable
                && match &self.heads {
                    Some(heads) => heads.reaches(slot, kept_from_ms),
                    None => self.fleet.fixes(slot, &self.rule).reaches(kept_from_ms),
                }
        };
        let mut packer = Packer {
            columns: [[0; BLOCK_LEN]; COLUMNS],
            len: 0,
            from_ms: self.settings().close_of(self.sealed),
            bytes: Vec::with_capacity(batch.len() / 2),
        };
        let (mut named, mut named_rows) = (FixBatch::default(), Vec::new());
        let (mut rows, mut run) = (FixBatch::rows_of(batch), Vec::with_capacity(RUN));
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0), self.heads.as_ref());
            for ((vehicle, fix), guess) in run.iter().zip(guesses) {
                if let Some(slot) = self.fleet.confirm(guess, vehicle).filter(is_kept) {
                    packer.push(slot, fix);
                } else {
                    named_rows.push(packer.len + named.len());
                    named.push(vehicle, fix).expect("a batch has been checked");
                }
            }
        }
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
