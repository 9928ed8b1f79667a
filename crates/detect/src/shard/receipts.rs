//! The saved fixes that are in no archive file yet.
//!
//! Their IDs and positions are in the fleet anyway. So each has only a *receipt* of about 5 bytes: its
//! slot, its two times, and any speed, heading and accuracy. A fix is kept *whole* if it has alarms, or if
//! its track is about to lose it, as when its vehicle moves to another shard.

use convoy_core::{Fix, Millis, Vehicle};

use super::Shard;
use super::fixes::Rule;
use super::fleet::{Fleet, Slot};
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};

/// The receipts of so many slots lie together. A minute's are sorted within a core's cache.
const BUCKET_SLOTS: usize = 4_096;
/// The slot within its bucket, `received` from the base, the delay, the speed, the heading and the
/// accuracy. -1 stands for none.
const COLUMNS: usize = 6;
const BLOCK_BYTES_MAX: usize = COLUMNS * (size_of::<Column>() + 5);
const CHUNK_BYTES: usize = 16 << 10;

/// A fix and its `received` time.
type Row = (Fix, Millis);

#[derive(Clone, Default)]
pub(super) struct Receipts {
    buckets: Vec<Bucket>,
    len: usize,
    base_ms: Millis,
    /// The earliest time of a fix with a receipt.
    earliest_ms: Millis,
    whole: Vec<(Vehicle, Row)>,
}

#[derive(Clone)]
struct Bucket {
    /// The full blocks, packed.
    chunks: Vec<Vec<u8>>,
    open: [Column; COLUMNS],
    open_len: usize,
}

/// A receipt without its slot. Its times count from the base.
#[derive(Clone, Copy, Default)]
struct Receipt {
    time_ms: i32,
    received_ms: i32,
    speed_cms: Option<u16>,
    heading_cdeg: Option<u16>,
    /// 0 for none.
    accuracy_m: u16,
}

impl Receipt {
    #[inline(always)]
    fn at(columns: &[Column; COLUMNS], row: usize) -> Self {
        let [_, received_ms, delay_ms, speed, heading, accuracy] = columns;
        Self {
            time_ms: received_ms[row] - delay_ms[row],
            received_ms: received_ms[row],
            speed_cms: speed[row].try_into().ok(),
            heading_cdeg: heading[row].try_into().ok(),
            accuracy_m: accuracy[row].max(0) as u16,
        }
    }
}

impl Bucket {
    const EMPTY: Self = Self { chunks: Vec::new(), open: [[0; BLOCK_LEN]; COLUMNS], open_len: 0 };

    fn close_block(&mut self) {
        if self.chunks.last().is_none_or(|chunk| chunk.len() + BLOCK_BYTES_MAX > CHUNK_BYTES) {
            self.chunks.push(Vec::with_capacity(CHUNK_BYTES));
        }
        let chunk = self.chunks.last_mut().expect("it has room");
        self.open.iter().for_each(|column| put_block(column, chunk));
        self.open_len = 0;
    }

    /// Visits each block, with its number of rows.
    #[inline(always)]
    fn each_block(&self, mut visit: impl FnMut(&[Column; COLUMNS], usize)) {
        let mut columns = [[0; BLOCK_LEN]; COLUMNS];
        for mut bytes in self.chunks.iter().map(Vec::as_slice) {
            while !bytes.is_empty() {
                columns.iter_mut().for_each(|column| get_block(&mut bytes, column));
                visit(&columns, BLOCK_LEN);
            }
        }
        visit(&self.open, self.open_len);
    }
}

/// One bucket's receipts, by slot.
#[derive(Default)]
struct Sorted {
    /// Where each slot's receipts end.
    ends: Vec<u32>,
    receipts: Vec<Receipt>,
}

impl Sorted {
    /// A counting sort.
    fn fill(&mut self, bucket: &Bucket) {
        let (Self { ends, receipts }, mut total) = (self, 0);
        ends.clear();
        ends.resize(BUCKET_SLOTS, 0);
        bucket.each_block(|[slots, ..], rows| {
            slots[..rows].iter().for_each(|&slot| ends[slot as usize] += 1)
        });
        ends.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        receipts.resize(total as usize, Receipt::default());
        bucket.each_block(|columns, rows| {
            for row in 0..rows {
                let end = &mut ends[columns[0][row] as usize];
                receipts[*end as usize] = Receipt::at(columns, row);
                *end += 1;
            }
        });
    }
}

impl Receipts {
    /// Notes a fix that has just been stored in a slot.
    #[inline(always)]
    pub fn push(&mut self, fleet: &Fleet, slot: Slot, fix: &Fix, received_ms: Millis) {
        if self.len == 0 {
            (self.base_ms, self.earliest_ms) = (received_ms, fix.time_ms);
        }
        let (after_ms, delay_ms) = (received_ms - self.base_ms, received_ms - fix.time_ms);
        if after_ms.abs() | delay_ms.abs() >= 1 << 30 || !fix.alarms.is_empty() {
            let vehicle = fleet.records[slot as usize].vehicle.clone();
            return self.whole.push((vehicle, (*fix, received_ms)));
        }
        let (number, place) = (slot as usize / BUCKET_SLOTS, slot as usize % BUCKET_SLOTS);
        if number >= self.buckets.len() {
            self.buckets.resize(number + 1, Bucket::EMPTY);
        }
        let bucket = &mut self.buckets[number];
        let code = |value: Option<u16>| value.map_or(-1, i32::from);
        let [speed, heading, accuracy] =
            [code(fix.speed_cms), code(fix.heading_cdeg), code(fix.accuracy_m())];
        let values = [place as i32, after_ms as i32, delay_ms as i32, speed, heading, accuracy];
        for (column, value) in bucket.open.iter_mut().zip(values) {
            column[bucket.open_len] = value;
        }
        bucket.open_len += 1;
        if bucket.open_len == BLOCK_LEN {
            bucket.close_block();
        }
        (self.len, self.earliest_ms) = (self.len + 1, self.earliest_ms.min(fix.time_ms));
    }

    pub fn memory_bytes(&self) -> usize {
        let chunks: usize = self.buckets.iter().map(|bucket| bucket.chunks.len()).sum();
        chunks * CHUNK_BYTES + super::allocated(&self.buckets) + super::allocated(&self.whole)
    }

    /// Whether it needs a fix that tracks with this floor may drop.
    pub fn reaches_below(&self, floor_ms: Millis) -> bool {
        self.len > 0 && self.earliest_ms < floor_ms
    }

    /// Makes receipts for an `old` fleet fit a `new` one, which keeps the fixes from `floor_ms` on.
    pub fn carry_over(&mut self, rule: &Rule, [old, new]: [&Fleet; 2], floor_ms: Millis) {
        let whole = std::mem::take(&mut self.whole);
        let former = std::mem::replace(self, Self { whole, ..Self::default() });
        former.each_slot(old, rule, |slot, rows| {
            let vehicle = &old.records[slot as usize].vehicle;
            let new_slot = new.find(vehicle.as_bytes());
            for &(fix, received_ms) in rows {
                match new_slot.filter(|_| fix.time_ms >= floor_ms) {
                    Some(slot) => self.push(new, slot, &fix, received_ms),
                    None => self.whole.push((vehicle.clone(), (fix, received_ms))),
                }
            }
        });
    }

    /// Visits each slot that has receipts, in order, with the fixes that they stand for.
    #[inline]
    fn each_slot(self, fleet: &Fleet, rule: &Rule, mut visit: impl FnMut(Slot, &[Row])) {
        let (mut sorted, mut rows) = (Sorted::default(), Vec::new());
        for (first, bucket) in (0..).step_by(BUCKET_SLOTS).zip(self.buckets) {
            sorted.fill(&bucket);
            let mut start = 0;
            for (slot, &end) in (first..).zip(&sorted.ends) {
                let own = &mut sorted.receipts[start..end as usize];
                if !own.is_empty() {
                    complete(fleet, rule, slot, self.base_ms, own, &mut rows);
                    visit(slot, &rows);
                }
                start = end as usize;
            }
        }
    }
}

/// Makes `rows` the fixes that a slot's receipts stand for, in time order.
#[inline]
fn complete(
    fleet: &Fleet,
    rule: &Rule,
    slot: Slot,
    base_ms: Millis,
    receipts: &mut [Receipt],
    rows: &mut Vec<Row>,
) {
    rows.clear();
    receipts.sort_unstable_by_key(|receipt| receipt.time_ms);
    let Some(first) = receipts.first() else { return };
    let mut track = fleet.fixes(slot, rule).since(base_ms + Millis::from(first.time_ms));
    rows.extend(receipts.iter().map(
        |&Receipt { time_ms, received_ms, speed_cms, heading_cdeg, accuracy_m }| {
            let stored = track.find(|fix| fix.time_ms == base_ms + Millis::from(time_ms));
            let mut fix =
                Fix { speed_cms, heading_cdeg, ..stored.expect("a receipt's fix is stored") };
            fix.state_accuracy(100 * i64::from(accuracy_m));
            (fix, base_ms + Millis::from(received_ms))
        },
    ));
}

/// Saved fixes as they were at some instant, with the slow part of gathering them still to do.
pub struct Unfiled {
    rule: Rule,
    fleet: Fleet,
    receipts: Receipts,
}

impl Unfiled {
    pub fn count(&self) -> usize {
        self.receipts.len + self.receipts.whole.len()
    }

    /// Visits each fix once, in runs of one vehicle's. Nearly every vehicle has one run, in time order.
    pub fn each_run(self, mut visit: impl FnMut(&[u8], &[Row])) {
        let Self { rule, fleet, mut receipts } = self;
        let mut whole = std::mem::take(&mut receipts.whole);
        receipts.each_slot(&fleet, &rule, |slot, rows| {
            visit(fleet.records[slot as usize].vehicle.as_bytes(), rows);
        });
        // Their order so far depends on when this copy merged.
        whole.sort_unstable_by(|(a, a_row), (b, b_row)| {
            (a, a_row.0.time_ms).cmp(&(b, b_row.0.time_ms))
        });
        for run in whole.chunk_by(|a, b| a.0 == b.0) {
            visit(run[0].0.as_bytes(), &Vec::from_iter(run.iter().map(|it| it.1)));
        }
    }
}

impl Shard {
    /// Takes the fixes that [`Self::take_packed`] and [`Self::judge_packed`] have saved since the
    /// last call. It copies the tracks.
    pub fn take_unfiled(&mut self) -> Unfiled {
        self.merge();
        let receipts = std::mem::take(&mut self.receipts);
        self.with_tracks(receipts)
    }

    /// A copy of those fixes that are [merged](Self::merge).
    pub fn unfiled(&self) -> Unfiled {
        self.with_tracks(self.receipts.clone())
    }

    /// A copy of those of a few vehicles, which costs far less.
    pub fn unfiled_of(&self, vehicles: &[Vehicle]) -> Unfiled {
        let Receipts { buckets, whole, base_ms, .. } = &self.receipts;
        let vehicles = std::collections::BTreeSet::from_iter(vehicles);
        let mut whole = Vec::from_iter(whole.iter().filter(|it| vehicles.contains(&it.0)).cloned());
        for vehicle in vehicles {
            let Some(slot) = self.fleet.find(vehicle.as_bytes()) else { continue };
            let Some(bucket) = buckets.get(slot as usize / BUCKET_SLOTS) else { continue };
            let (mut own, mut rows) = (Vec::new(), Vec::new());
            bucket.each_block(|columns, len| {
                let is_own =
                    |row: &usize| columns[0][*row] as usize == slot as usize % BUCKET_SLOTS;
                own.extend((0..len).filter(is_own).map(|row| Receipt::at(columns, row)));
            });
            complete(&self.fleet, &self.rule, slot, *base_ms, &mut own, &mut rows);
            whole.extend(rows.into_iter().map(|row| (vehicle.clone(), row)));
        }
        self.with_tracks(Receipts { whole, ..Receipts::default() })
    }

    /// Those that have alarms, with their vehicles and `received` times.
    pub fn unfiled_alarms(&self) -> Vec<(Vehicle, Fix, Millis)> {
        let alarmed = self.receipts.whole.iter().filter(|(_, (fix, _))| !fix.alarms.is_empty());
        alarmed
            .map(|(vehicle, (fix, at_ms))| (vehicle.clone(), *fix, *at_ms))
            .chain(self.waiting_alarms())
            .collect()
    }

    fn with_tracks(&self, receipts: Receipts) -> Unfiled {
        let fleet = if receipts.len > 0 { self.fleet.clone() } else { Fleet::default() };
        Unfiled { rule: self.rule, fleet, receipts }
    }

    /// Lets the fixes before an instant expire.
    pub(super) fn set_floor(&mut self, floor_ms: Millis) {
        if self.receipts.reaches_below(floor_ms) {
            self.receipts.carry_over(&self.rule, [&self.fleet; 2], floor_ms);
        }
        self.floor_ms = floor_ms;
    }
}
