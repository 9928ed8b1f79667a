//! The saved fixes that are in no archive file yet.
//!
//! Their IDs and positions are in the fleet anyway. So each has only a *receipt* of about 5 bytes: its
//! slot, its two times, and any speed, heading and accuracy. A fix is kept *whole* if it has alarms, or if
//! its track is about to lose it, as when its vehicle moves to another shard.

use convoy_core::{Fix, Millis, Point, Vehicle};

use super::Shard;
use super::fixes::{Fixes, Rule};
use super::fleet::{Fleet, Slot};
use super::page::PAGE_SLOTS;
use super::tracks::Tracks;
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};

/// The receipts of so many slots lie together. A minute's are sorted within a core's cache.
const BUCKET_SLOTS: usize = 4_096;
/// The slot within its bucket, `received` from the base, the delay, and the rest of a [`Receipt`].
const COLUMNS: usize = 6;
const BLOCK_BYTES_MAX: usize = COLUMNS * (size_of::<Column>() + 5);
const CHUNK_BYTES: usize = 16 << 10;
/// How many slots ahead a track is fetched. Its place is fetched twice as far ahead.
const PREFETCH_AHEAD: Slot = 16;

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
    /// This and the heading are one more than their values, or 0 for none.
    speed: u32,
    heading: u16,
    /// 0 for none.
    accuracy_m: u16,
}

impl Receipt {
    #[inline(always)]
    fn at(columns: &[Column; COLUMNS], row: usize) -> Self {
        let [_, received_ms, delay_ms, speed, heading, accuracy_m] = columns;
        Self {
            time_ms: received_ms[row] - delay_ms[row],
            received_ms: received_ms[row],
            speed: speed[row] as u32,
            heading: heading[row] as u16,
            accuracy_m: accuracy_m[row] as u16,
        }
    }

    /// Its row, but for the position.
    #[inline(always)]
    fn row(self, base_ms: Millis) -> Row {
        let mut fix = Fix::new(base_ms + Millis::from(self.time_ms), Point::default());
        fix.speed_cms = self.speed.checked_sub(1).map(|speed| speed as u16);
        fix.heading_cdeg = self.heading.checked_sub(1);
        fix.state_accuracy(100 * i64::from(self.accuracy_m));
        (fix, base_ms + Millis::from(self.received_ms))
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
    /// In the order of their arrival, each with its place in the bucket.
    unsorted: Vec<Receipt>,
    places: Vec<u16>,
}

impl Sorted {
    /// A counting sort.
    fn fill(&mut self, bucket: &Bucket) {
        let Self { ends, receipts, unsorted, places } = self;
        unsorted.clear();
        places.clear();
        bucket.each_block(|columns, rows| {
            places.extend(columns[0][..rows].iter().map(|&place| place as u16));
            unsorted.extend((0..rows.min(BLOCK_LEN)).map(|row| Receipt::at(columns, row)));
        });
        ends.clear();
        ends.resize(BUCKET_SLOTS, 0);
        places.iter().for_each(|&place| ends[usize::from(place)] += 1);
        let mut total = 0;
        ends.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        receipts.resize(unsorted.len(), Receipt::default());
        for (&place, &receipt) in places.iter().zip(&*unsorted) {
            let end = &mut ends[usize::from(place)];
            receipts[*end as usize] = receipt;
            *end += 1;
        }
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
        let code = |value: Option<u16>| value.map_or(0, |value| i32::from(value) + 1);
        let (speed, heading) = (code(fix.speed_cms), code(fix.heading_cdeg));
        let accuracy = fix.accuracy_m().map_or(0, i32::from);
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
        former.each_slot(&old.tracks, rule, |slot, rows| {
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
    fn each_slot(self, tracks: &Tracks, rule: &Rule, mut visit: impl FnMut(Slot, &[Row])) {
        let (mut sorted, mut rows) = (Sorted::default(), Vec::new());
        let slots = (tracks.pages().len() * PAGE_SLOTS) as Slot;
        for (first, bucket) in (0..).step_by(BUCKET_SLOTS).zip(self.buckets) {
            sorted.fill(&bucket);
            let mut start = 0;
            for (slot, &end) in (first..).zip(&sorted.ends) {
                if slot + 2 * PREFETCH_AHEAD < slots {
                    tracks.prefetch_place(slot + 2 * PREFETCH_AHEAD);
                    tracks.prefetch_fixes(slot + PREFETCH_AHEAD);
                }
                let own = &mut sorted.receipts[start..end as usize];
                if !own.is_empty() {
                    complete(tracks.fixes(slot, rule), self.base_ms, own, &mut rows);
                    visit(slot, &rows);
                }
                start = end as usize;
            }
        }
    }
}

/// Makes `rows` the fixes that a slot's receipts stand for, in time order.
#[inline(always)]
fn complete(track: Fixes, base_ms: Millis, receipts: &mut [Receipt], rows: &mut Vec<Row>) {
    receipts.sort_unstable_by_key(|receipt| receipt.time_ms);
    rows.clear();
    rows.extend(receipts.iter().map(|receipt| receipt.row(base_ms)));
    // They are nearly always the track's last fixes, so from its end nothing has to be sought.
    let mut stored = track.latest_first();
    for (fix, _) in rows.iter_mut().rev() {
        let found = stored.find(|it| it.time_ms == fix.time_ms);
        fix.point = found.expect("a receipt's fix is stored").point;
    }
}

/// Saved fixes as they were at some instant, with the slow part of gathering them still to do.
pub struct Unfiled {
    rule: Rule,
    /// It shares its pages with the shard, until that changes them.
    tracks: Tracks,
    /// Each slot's ID, side by side, and where each starts and the last ends.
    ids: Vec<u8>,
    id_bounds: Vec<usize>,
    receipts: Receipts,
}

impl Unfiled {
    pub fn count(&self) -> usize {
        self.receipts.len + self.receipts.whole.len()
    }

    /// Visits each fix once, in runs of one vehicle's. Nearly every vehicle has one run, in time order.
    pub fn each_run(self, mut visit: impl FnMut(&[u8], &[Row])) {
        let Self { rule, tracks, ids, id_bounds, mut receipts } = self;
        let mut whole = std::mem::take(&mut receipts.whole);
        receipts.each_slot(&tracks, &rule, |slot, rows| {
            let (start, end) = (id_bounds[slot as usize], id_bounds[slot as usize + 1]);
            visit(&ids[start..end], rows);
        });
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
    /// last call.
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
            complete(self.fleet.fixes(slot, &self.rule), *base_ms, &mut own, &mut rows);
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
        let (tracks, records) = match receipts.len {
            0 => (Tracks::default(), &[][..]),
            _ => (self.fleet.tracks.clone(), &self.fleet.records[..]),
        };
        let mut ids = Vec::with_capacity(records.len() * 16);
        let mut id_bounds = Vec::with_capacity(records.len() + 1);
        id_bounds.push(0);
        for record in records {
            ids.extend_from_slice(record.vehicle.as_bytes());
            id_bounds.push(ids.len());
        }
        Unfiled { rule: self.rule, tracks, ids, id_bounds, receipts }
    }

    /// Lets the fixes before an instant expire.
    pub(super) fn set_floor(&mut self, floor_ms: Millis) {
        if self.receipts.reaches_below(floor_ms) {
            self.receipts.carry_over(&self.rule, [&self.fleet; 2], floor_ms);
        }
        self.floor_ms = floor_ms;
    }
}
