//! The receipts that one merge has made for one bucket of slots, and their sorting by slot.
//!
//! A run is packed in [blocks](crate::blocks). Each is a byte that says whether it has details, and a column
//! each for the step from the place before, the number of the `received` time, and the delay. The details are
//! three more: speed and heading, each one more than its value or 0 for none, and the accuracy or 0.

use std::sync::Arc;

use bytes::Buf;
use convoy_core::{Fix, Millis};

use super::Row;
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block, skip_block};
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

/// A receipt without its slot.
#[derive(Clone, Copy, Default)]
struct Receipt {
    received_ms: Millis,
    delay_ms: i32,
    /// Its index in [`Sorted::details`], or beyond those if it has none.
    details: u32,
}

impl Receipt {
    #[inline(always)]
    fn time_ms(&self) -> Millis {
        self.received_ms - Millis::from(self.delay_ms)
    }
}

/// One bucket's receipts, by place.
#[derive(Default)]
pub struct Sorted {
    /// Where each place's receipts start, and the last's end.
    bounds: Vec<u32>,
    receipts: Vec<Receipt>,
    details: Vec<[i32; 3]>,
}

/// Visits each block of some runs with its places, the bytes from its next column on, and whether it has details.
#[inline(always)]
fn each_block(runs: &[Run], mut visit: impl FnMut(&[i32], &mut &[u8], bool)) {
    let mut places = [0; BLOCK_LEN];
    for run in runs {
        let (mut bytes, mut place) = (&run.blocks[..], 0);
        for first in (0..run.len).step_by(BLOCK_LEN) {
            let places = &mut places[..BLOCK_LEN.min(run.len - first)];
            let has_details = bytes.get_u8() != 0;
            get_block(&mut bytes, places);
            for step in &mut *places {
                place += *step;
                *step = place;
            }
            visit(places, &mut bytes, has_details);
        }
    }
}

impl Sorted {
    /// A counting sort.
    pub fn fill(&mut self, runs: &[Run], stamps: &Stamps) {
        let Self { bounds, receipts, details } = self;
        bounds.clear();
        bounds.resize(BUCKET_SLOTS + 1, 0);
        let ends: &mut [u32; BUCKET_SLOTS] = bounds.last_chunk_mut().expect("it is so long");
        each_block(runs, |places, rest, has_details| {
            places.iter().for_each(|&place| ends[place as usize % BUCKET_SLOTS] += 1);
            (0..if has_details { 5 } else { 2 }).for_each(|_| skip_block(rest, places.len()));
        });
        let mut total = 0;
        ends.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        receipts.resize(receipts.len().max(total as usize), Receipt::default());
        details.clear();
        let mut columns = [[0; BLOCK_LEN]; 5];
        each_block(runs, |places, rest, has_details| {
            for column in &mut columns[..if has_details { 5 } else { 2 }] {
                get_block(rest, &mut column[..places.len()]);
            }
            let [numbers, delays_ms, speeds, headings, accuracies_m] = &columns;
            let first =
                if has_details { details.len() as u32 } else { u32::MAX - BLOCK_LEN as u32 };
            if has_details {
                details.extend(
                    (0..places.len()).map(|at| [speeds[at], headings[at], accuracies_m[at]]),
                );
            }
            let rows = places.iter().zip(numbers).zip(delays_ms).zip(first..);
            for (((&place, &number), &delay_ms), details) in rows {
                let end = &mut ends[place as usize % BUCKET_SLOTS];
                let received_ms = stamps.times_ms[number as usize];
                receipts[*end as usize] = Receipt { received_ms, delay_ms, details };
                *end += 1;
            }
        });
    }

    /// The fixes of a track that a place's receipts stand for, in time order. They are written in `room`.
    #[inline(always)]
    pub fn rows<'a>(&mut self, place: usize, track: Fixes, room: &'a mut Vec<Row>) -> &'a [Row] {
        let own = &mut self.receipts[self.bounds[place] as usize..self.bounds[place + 1] as usize];
        if room.len() < own.len() {
            room.resize(own.len(), (Fix::new(0, Default::default()), 0));
        }
        let rows = &mut room[..own.len()];
        // They are nearly always the track's last fixes, and came in order.
        let mut are_last = own.len() <= track.len();
        for ((row, receipt), fix) in rows.iter_mut().zip(&*own).rev().zip(track.latest_first()) {
            are_last &= fix.time_ms == receipt.time_ms();
            *row = (fix, receipt.received_ms);
        }
        if !are_last {
            seek(own, track, rows);
        }
        if !self.details.is_empty() {
            for ((fix, _), receipt) in rows.iter_mut().zip(&*own) {
                let details = self.details.get(receipt.details as usize);
                let [speed, heading, accuracy_m] = details.copied().unwrap_or_default();
                let value = |code: i32| (code > 0).then(|| (code - 1) as u16);
                (fix.speed_cms, fix.heading_cdeg) = (value(speed), value(heading));
                fix.state_accuracy(100 * i64::from(accuracy_m));
            }
        }
        rows
    }
}

/// Sorts some receipts, and finds each one's fix.
#[inline(never)]
fn seek(receipts: &mut [Receipt], track: Fixes, rows: &mut [Row]) {
    receipts.sort_unstable_by_key(Receipt::time_ms);
    let mut stored = track.latest_first();
    for (row, receipt) in rows.iter_mut().zip(&*receipts).rev() {
        let fix = stored.find(|fix| fix.time_ms == receipt.time_ms());
        *row = (fix.expect("a receipt's fix is stored"), receipt.received_ms);
    }
}
