//! The receipts that one merge has made for one bucket of slots, and their sorting by slot.
//!
//! A run is packed in [blocks](crate::blocks). Each is a byte that says whether it has details, and a column
//! each for the step from the place before, the number of the `received` time, and the delay. The details are
//! three more: speed and heading, each one more than its value or 0 for none, and the accuracy or 0.

use std::sync::Arc;

use bytes::Buf;
use convoy_core::{Fix, Millis};

use super::Row;
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};
use crate::shard::allocated;
use crate::shard::fixes::Fixes;
use crate::shard::tracks::BUCKET_SLOTS;

/// More than the milliseconds of a usual slice, so that a merge's times do not share a hint.
const HINTS: usize = 1 << 14;

/// The `received` times, by number. All fixes of a log's entry have the same, so they are few.
#[derive(Default)]
pub struct Stamps {
    times_ms: Vec<Millis>,
    /// By a time's low bits, the number of the last such time. If that is another, the time gets a new number.
    hints: Option<Box<[u32; HINTS]>>,
}

impl Clone for Stamps {
    fn clone(&self) -> Self {
        Self { times_ms: self.times_ms.clone(), hints: None }
    }
}

impl Stamps {
    pub fn memory_bytes(&self) -> usize {
        allocated(&self.times_ms) + self.hints.as_deref().map_or(0, size_of_val)
    }
}

#[derive(Clone)]
pub struct Run {
    len: usize,
    blocks: Arc<[u8]>,
}

pub struct RunWriter<'a> {
    times_ms: &'a mut Vec<Millis>,
    hints: &'a mut [u32; HINTS],
    len: usize,
    last_place: i32,
    /// Those of the open block.
    columns: [Column; 3],
    details: [Column; 3],
    has_details: bool,
    blocks: Vec<u8>,
}

impl Run {
    #[inline(always)]
    pub fn writer(Stamps { times_ms, hints }: &mut Stamps) -> RunWriter<'_> {
        let hints = hints.get_or_insert_with(|| vec![0; HINTS].try_into().expect("it is so long"));
        let (columns, blocks) = ([[0; BLOCK_LEN]; 3], Vec::new());
        RunWriter {
            times_ms,
            hints,
            len: 0,
            last_place: 0,
            columns,
            details: columns,
            has_details: false,
            blocks,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.blocks.len()
    }
}

impl RunWriter<'_> {
    /// It leaves out the fix's position and alarms.
    #[inline(always)]
    pub fn push(&mut self, place: usize, &(fix, received_ms): &Row) {
        let hint = &mut self.hints[received_ms as usize % HINTS];
        if self.times_ms.get(*hint as usize) != Some(&received_ms) {
            *hint = self.times_ms.len() as u32;
            self.times_ms.push(received_ms);
        }
        let (at, [steps, numbers, delays_ms]) = (self.len % BLOCK_LEN, &mut self.columns);
        steps[at] = place as i32 - std::mem::replace(&mut self.last_place, place as i32);
        numbers[at] = *hint as i32;
        delays_ms[at] = (received_ms - fix.time_ms).try_into().expect("the fix is timely");
        if fix.speed_cms.is_some() | fix.heading_cdeg.is_some() | (fix.alarms.bits() != 0) {
            self.has_details = true;
            let [speeds, headings, accuracies_m] = &mut self.details;
            let code = |value: Option<u16>| value.map_or(0, |value| i32::from(value) + 1);
            (speeds[at], headings[at]) = (code(fix.speed_cms), code(fix.heading_cdeg));
            accuracies_m[at] = fix.accuracy_m().map_or(0, i32::from);
        }
        self.len += 1;
        if at + 1 == BLOCK_LEN {
            self.end_block(BLOCK_LEN);
        }
    }

    fn end_block(&mut self, len: usize) {
        self.blocks.push(self.has_details.into());
        self.columns.iter().for_each(|column| put_block(&column[..len], &mut self.blocks));
        if std::mem::take(&mut self.has_details) {
            self.details.iter().for_each(|column| put_block(&column[..len], &mut self.blocks));
            self.details = [[0; BLOCK_LEN]; 3];
        }
    }

    /// `None` if it has no receipts.
    pub fn finish(mut self) -> Option<Run> {
        if !self.len.is_multiple_of(BLOCK_LEN) {
            self.end_block(self.len % BLOCK_LEN);
        }
        (self.len > 0).then(|| Run { len: self.len, blocks: self.blocks.into() })
    }
}

/// One bucket's receipts, by column and in the order of its runs, and their indexes by place.
///
/// Only the indexes are sorted. Whole receipts would be scattered over more than a core's cache holds.
#[derive(Default)]
pub struct Sorted {
    places: Vec<i32>,
    numbers: Vec<i32>,
    delays_ms: Vec<i32>,
    /// They are empty if no receipt has any.
    details: [Vec<i32>; 3],
    indexes: Vec<u32>,
    /// Where each place's indexes start, and the last's end.
    bounds: Vec<u32>,
}

impl Sorted {
    /// A counting sort.
    pub fn fill(&mut self, runs: &[Run]) {
        self.unpack(runs);
        let Self { places, indexes, bounds, .. } = self;
        bounds.clear();
        bounds.resize(BUCKET_SLOTS + 1, 0);
        let ends: &mut [u32; BUCKET_SLOTS] = bounds.last_chunk_mut().expect("it is so long");
        places.iter().for_each(|&place| ends[place as usize % BUCKET_SLOTS] += 1);
        let mut total = 0;
        ends.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        indexes.resize(places.len(), 0);
        let indexes = &mut indexes[..];
        for (&place, index) in places.iter().zip(0..) {
            let end = &mut ends[place as usize % BUCKET_SLOTS];
            indexes[std::mem::replace(end, *end + 1) as usize] = index;
        }
    }

    fn unpack(&mut self, runs: &[Run]) {
        let Self { places, numbers, delays_ms, details, .. } = self;
        let (total, mut unpacked) = (runs.iter().map(Run::len).sum(), 0);
        for column in [&mut *places, numbers, delays_ms] {
            column.resize(total, 0);
        }
        details.iter_mut().for_each(Vec::clear);
        for run in runs {
            let (mut bytes, mut place, end) = (&run.blocks[..], 0, unpacked + run.len);
            while unpacked < end {
                let block = unpacked..end.min(unpacked + BLOCK_LEN);
                let has_details = bytes.get_u8() != 0;
                for column in [&mut *places, numbers, delays_ms] {
                    get_block(&mut bytes, &mut column[block.clone()]);
                }
                for step in &mut places[block.clone()] {
                    place += *step;
                    *step = place;
                }
                for column in details.iter_mut().filter(|_| has_details) {
                    column.resize(total, 0);
                    get_block(&mut bytes, &mut column[block.clone()]);
                }
                unpacked = block.end;
            }
        }
    }

    /// The fixes of a track that a place's receipts stand for, in time order. They are written in `room`.
    #[inline(always)]
    pub fn rows<'a>(
        &mut self,
        place: usize,
        track: Fixes,
        stamps: &Stamps,
        room: &'a mut Vec<Row>,
    ) -> &'a [Row] {
        let own = &mut self.indexes[self.bounds[place] as usize..self.bounds[place + 1] as usize];
        if room.len() < own.len() {
            room.resize(own.len(), (Fix::new(0, Default::default()), 0));
        }
        let rows = &mut room[..own.len()];
        let (numbers, stamps_ms) = (&self.numbers[..], &stamps.times_ms[..]);
        let delays_ms = &self.delays_ms[..numbers.len()];
        let times_of = move |index: u32| {
            let received_ms = stamps_ms[numbers[index as usize] as usize];
            (received_ms - Millis::from(delays_ms[index as usize]), received_ms)
        };
        // They are nearly always the track's last fixes, and came in order.
        let mut are_last = own.len() <= track.len();
        for ((row, &index), fix) in rows.iter_mut().zip(&*own).rev().zip(track.latest_first()) {
            let (time_ms, received_ms) = times_of(index);
            are_last &= fix.time_ms == time_ms;
            *row = (fix, received_ms);
        }
        if !are_last {
            seek(own, times_of, track, rows);
        }
        if !self.details[0].is_empty() {
            for ((fix, _), &index) in rows.iter_mut().zip(&*own) {
                let [speed, heading, accuracy_m] =
                    self.details.each_ref().map(|column| column[index as usize]);
                let value = |code: i32| (code > 0).then(|| (code - 1) as u16);
                (fix.speed_cms, fix.heading_cdeg) = (value(speed), value(heading));
                fix.state_accuracy(100 * i64::from(accuracy_m));
            }
        }
        rows
    }
}

/// Sorts some receipts by time, and finds each one's fix. `times_of` gives its time and its `received` time.
#[inline(never)]
fn seek(
    indexes: &mut [u32],
    times_of: impl Fn(u32) -> (Millis, Millis),
    track: Fixes,
    rows: &mut [Row],
) {
    indexes.sort_unstable_by_key(|&index| times_of(index).0);
    let mut stored = track.latest_first();
    for (row, &index) in rows.iter_mut().zip(&*indexes).rev() {
        let (time_ms, received_ms) = times_of(index);
        let fix = stored.find(|fix| fix.time_ms == time_ms);
        *row = (fix.expect("a receipt's fix is stored"), received_ms);
    }
}
