//! The saved fixes that are in no archive file yet.
//!
//! Their IDs and positions are in the fleet anyway. So each has only a *receipt* of about 8 bytes: its
//! slot, its two times, its speed and its heading. A fix is kept *whole* if it has alarms, or if its
//! track is about to lose it, as when its vehicle moves to another shard.

use convoy_core::prefetch::{prefetch, prefetch_slice};
use convoy_core::{Fix, Millis, Vehicle};

use super::Shard;
use super::fixes::Rule;
use super::fleet::{Fleet, Slot};
use super::page::PAGE_SLOTS;
use crate::blocks::{BLOCK_LEN, Column, get_block, put_block};

/// The slot, `received` from the base, the delay, the speed and the heading. -1 stands for none.
const COLUMNS: usize = 5;
const BLOCK_BYTES_MAX: usize = COLUMNS * (size_of::<Column>() + 5);
const CHUNK_BYTES: usize = 32 << 10;
const HEADINGS: u32 = 36_001;
/// How many vehicles ahead a track is fetched. Its record is fetched twice as far ahead.
const PREFETCH_AHEAD: usize = 6;

/// A fix and its `received` time.
type Row = (Fix, Millis);

#[derive(Clone, Default)]
pub(super) struct Receipts {
    pages: Vec<PageReceipts>,
    len: usize,
    base_ms: Millis,
    /// The earliest time of a fix with a receipt.
    earliest_ms: Millis,
    whole: Vec<(Vehicle, Row)>,
    accuracies: Vec<Accuracy>,
}

/// Of a fix that has a receipt and an accuracy: its slot, its time from the base, and the metres.
type Accuracy = (Slot, i32, u16);

/// The receipts of one page's slots.
#[derive(Clone)]
struct PageReceipts {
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
    motion: u32,
}

impl Receipt {
    #[inline(always)]
    fn at([_, received_ms, delay_ms, speed, heading]: &[Column; COLUMNS], row: usize) -> Self {
        let motion = (speed[row] + 1) as u32 * HEADINGS + (heading[row] + 1) as u32;
        Self { time_ms: received_ms[row] - delay_ms[row], received_ms: received_ms[row], motion }
    }
}

impl PageReceipts {
    const EMPTY: Self = Self { chunks: Vec::new(), open: [[0; BLOCK_LEN]; COLUMNS], open_len: 0 };

    fn close_block(&mut self) {
        if self.chunks.last().is_none_or(|chunk| chunk.len() + BLOCK_BYTES_MAX > CHUNK_BYTES) {
            self.chunks.push(Vec::with_capacity(CHUNK_BYTES));
        }
        let chunk = self.chunks.last_mut().expect("it has room");
        self.open.iter().for_each(|column| put_block(column, chunk));
        self.open_len = 0;
    }

    /// Visits each receipt, with its slot.
    #[inline(always)]
    fn each(&self, mut visit: impl FnMut(usize, Receipt)) {
        let mut visit_block = |columns: &[Column; COLUMNS], rows| {
            (0..rows).for_each(|row| visit(columns[0][row] as usize, Receipt::at(columns, row)));
        };
        let mut columns = [[0; BLOCK_LEN]; COLUMNS];
        for mut bytes in self.chunks.iter().map(Vec::as_slice) {
            while !bytes.is_empty() {
                columns.iter_mut().for_each(|column| get_block(&mut bytes, column));
                visit_block(&columns, BLOCK_LEN);
            }
        }
        visit_block(&self.open, self.open_len);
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
        if let Some(accuracy_m) = fix.accuracy_m() {
            self.accuracies.push((slot, (after_ms - delay_ms) as i32, accuracy_m));
        }
        let number = slot as usize / PAGE_SLOTS;
        if number >= self.pages.len() {
            self.pages.resize(number + 1, PageReceipts::EMPTY);
        }
        let page = &mut self.pages[number];
        let [speed, heading] = [fix.speed_cms, fix.heading_cdeg].map(|it| it.map_or(-1, i32::from));
        let values = [slot as i32, after_ms as i32, delay_ms as i32, speed, heading];
        for (column, value) in page.open.iter_mut().zip(values) {
            column[page.open_len] = value;
        }
        page.open_len += 1;
        if page.open_len == BLOCK_LEN {
            page.close_block();
        }
        (self.len, self.earliest_ms) = (self.len + 1, self.earliest_ms.min(fix.time_ms));
    }

    pub fn memory_bytes(&self) -> usize {
        let chunks: usize = self.pages.iter().map(|page| page.chunks.len()).sum();
        chunks * CHUNK_BYTES
            + super::allocated(&self.pages)
            + super::allocated(&self.whole)
            + super::allocated(&self.accuracies)
    }

    /// Whether it needs a fix that tracks with this floor may drop.
    pub fn reaches_below(&self, floor_ms: Millis) -> bool {
        self.len > 0 && self.earliest_ms < floor_ms
    }

    /// Makes receipts for an `old` fleet fit a `new` one, which keeps the fixes from `floor_ms` on.
    pub fn carry_over(&mut self, rule: &Rule, [old, new]: [&Fleet; 2], floor_ms: Millis) {
        let (mut by_slot, mut rows) = (self.by_slot(old), Vec::new());
        *self = Self { whole: std::mem::take(&mut self.whole), ..Self::default() };
        for (slot, record) in (0..).zip(&old.records) {
            rows.clear();
            by_slot.complete(old, rule, slot, &mut rows);
            let new_slot = new.find(record.vehicle.as_bytes());
            for &(fix, received_ms) in &rows {
                match new_slot.filter(|_| fix.time_ms >= floor_ms) {
                    Some(slot) => self.push(new, slot, &fix, received_ms),
                    None => self.whole.push((record.vehicle.clone(), (fix, received_ms))),
                }
            }
        }
    }

    /// A counting sort. One page's share of it stays within a core's cache.
    fn by_slot(&self, fleet: &Fleet) -> BySlot {
        let (mut bounds, mut total) = (vec![0_u32; fleet.records.len() + 1], 0);
        self.pages.iter().for_each(|page| page.each(|slot, _| bounds[slot + 1] += 1));
        bounds.iter_mut().for_each(|count| total += std::mem::replace(count, total));
        let mut receipts = vec![Receipt::default(); self.len];
        for page in &self.pages {
            page.each(|slot, receipt| {
                receipts[bounds[slot + 1] as usize] = receipt;
                bounds[slot + 1] += 1;
            });
        }
        let mut accuracies = self.accuracies.clone();
        accuracies.sort_unstable();
        BySlot { base_ms: self.base_ms, bounds, receipts, accuracies }
    }
}

struct BySlot {
    base_ms: Millis,
    /// Where each slot's receipts start, and where the last one's end.
    bounds: Vec<u32>,
    receipts: Vec<Receipt>,
    /// In order.
    accuracies: Vec<Accuracy>,
}

impl BySlot {
    #[inline]
    fn of(&mut self, slot: Slot) -> &mut [Receipt] {
        let [from, to] = [slot, slot + 1].map(|at| self.bounds[at as usize] as usize);
        &mut self.receipts[from..to]
    }

    /// Puts a slot's fixes in an empty list.
    #[inline]
    fn complete(&mut self, fleet: &Fleet, rule: &Rule, slot: Slot, rows: &mut Vec<Row>) {
        complete(fleet, rule, slot, self.base_ms, self.of(slot), rows);
        let first = self.accuracies.partition_point(|it| it.0 < slot);
        let own = self.accuracies[first..].iter().take_while(|it| it.0 == slot);
        add_accuracies(rows, self.base_ms, own);
    }
}

/// Gives one slot's fixes, which are in time order, the accuracies that they had.
fn add_accuracies<'a>(rows: &mut [Row], base_ms: Millis, own: impl Iterator<Item = &'a Accuracy>) {
    for &(_, time_ms, accuracy_m) in own {
        let found =
            rows.binary_search_by_key(&(base_ms + Millis::from(time_ms)), |it| it.0.time_ms);
        rows[found.expect("it has a receipt")].0.state_accuracy(100 * i64::from(accuracy_m));
    }
}

/// Appends the fixes that a slot's receipts stand for, in time order.
#[inline]
fn complete(
    fleet: &Fleet,
    rule: &Rule,
    slot: Slot,
    base_ms: Millis,
    receipts: &mut [Receipt],
    rows: &mut Vec<Row>,
) {
    receipts.sort_unstable_by_key(|receipt| receipt.time_ms);
    let Some(first) = receipts.first() else { return };
    let mut track = fleet.fixes(slot, rule).since(base_ms + Millis::from(first.time_ms));
    for &mut Receipt { time_ms, received_ms, motion } in receipts {
        let stored = track.find(|fix| fix.time_ms == base_ms + Millis::from(time_ms));
        let [speed_cms, heading_cdeg] = [motion / HEADINGS, motion % HEADINGS]
            .map(|code| code.checked_sub(1).map(|value| value as u16));
        let fix = Fix { speed_cms, heading_cdeg, ..stored.expect("a receipt's fix is stored") };
        rows.push((fix, base_ms + Millis::from(received_ms)));
    }
}

/// Saved fixes as they were at some instant, with the slow part of ordering them still to do.
pub struct Unfiled {
    rule: Rule,
    fleet: Fleet,
    receipts: Receipts,
}

impl Unfiled {
    pub fn count(&self) -> usize {
        self.receipts.len + self.receipts.whole.len()
    }

    /// Visits each vehicle once, in the order of the IDs. Its fixes are nearly always in time order.
    pub fn each_track(self, mut visit: impl FnMut(&[u8], &[Row])) {
        let Self { rule, fleet, mut receipts } = self;
        let (mut by_slot, mut rows) = (receipts.by_slot(&fleet), Vec::new());
        drop(receipts.pages);
        receipts.whole.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let mut whole = receipts.whole.chunk_by(|a, b| a.0 == b.0).peekable();
        let slots = (0..fleet.records.len() as Slot).filter(|&slot| !by_slot.of(slot).is_empty());
        let order = order_by_id(&fleet, slots);
        let rows_of = |track: &[(Vehicle, Row)]| Vec::from_iter(track.iter().map(|it| it.1));
        for (at, &slot) in order.iter().enumerate() {
            if let Some(&far) = order.get(at + 2 * PREFETCH_AHEAD) {
                prefetch(&raw const fleet.records[far as usize]);
                prefetch(&raw const by_slot.bounds[far as usize]);
                fleet.prefetch_view(order[at + PREFETCH_AHEAD]);
                prefetch_slice(by_slot.of(order[at + PREFETCH_AHEAD]));
            }
            let vehicle = &fleet.records[slot as usize].vehicle;
            while let Some(track) = whole.next_if(|track| track[0].0 < *vehicle) {
                visit(track[0].0.as_bytes(), &rows_of(track));
            }
            rows.clear();
            by_slot.complete(&fleet, &rule, slot, &mut rows);
            if let Some(track) = whole.next_if(|track| track[0].0 == *vehicle) {
                rows.extend(rows_of(track));
            }
            visit(vehicle.as_bytes(), &rows);
        }
        whole.for_each(|track| visit(track[0].0.as_bytes(), &rows_of(track)));
    }
}

/// Sorts copies of the IDs' first bytes, so that few comparisons read a record.
fn order_by_id(fleet: &Fleet, slots: impl Iterator<Item = Slot>) -> Vec<Slot> {
    const KEY_BYTES: usize = 24;
    let id = |slot: Slot| fleet.records[slot as usize].vehicle.as_bytes();
    let keyed = |slot| {
        let (mut bytes, length) = ([0; KEY_BYTES], id(slot).len().min(KEY_BYTES));
        bytes[..length].copy_from_slice(&id(slot)[..length]);
        let [high, middle, low] = bytemuck::cast::<_, [u64; 3]>(bytes).map(u64::from_be);
        (u128::from(high) << 64 | u128::from(middle), low, slot)
    };
    let mut order = Vec::with_capacity(fleet.len());
    order.extend(slots.map(keyed));
    order.sort_unstable_by_key(|it| it.0);
    for alike in order.chunk_by_mut(|a, b| a.0 == b.0) {
        alike.sort_unstable_by(|a, b| a.1.cmp(&b.1).then_with(|| id(a.2).cmp(id(b.2))));
    }
    order.iter().map(|it| it.2).collect()
}

impl Shard {
    /// Takes the fixes that [`Self::ingest_backlog`] and [`Self::judge_packed`] have stored since the
    /// last call. It copies the tracks.
    pub fn take_unfiled(&mut self) -> Unfiled {
        let receipts = std::mem::take(&mut self.receipts);
        self.with_tracks(receipts)
    }

    /// A copy of those fixes.
    pub fn unfiled(&self) -> Unfiled {
        self.with_tracks(self.receipts.clone())
    }

    /// A copy of those of a few vehicles, which costs far less.
    pub fn unfiled_of(&self, vehicles: &[Vehicle]) -> Unfiled {
        let Receipts { pages, whole, base_ms, accuracies, .. } = &self.receipts;
        let vehicles = std::collections::BTreeSet::from_iter(vehicles);
        let mut whole = Vec::from_iter(whole.iter().filter(|it| vehicles.contains(&it.0)).cloned());
        for vehicle in vehicles {
            let Some(slot) = self.fleet.find(vehicle.as_bytes()) else { continue };
            let Some(page) = pages.get(slot as usize / PAGE_SLOTS) else { continue };
            let (mut own, mut rows) = (Vec::new(), Vec::new());
            page.each(|of, receipt| own.extend((of == slot as usize).then_some(receipt)));
            complete(&self.fleet, &self.rule, slot, *base_ms, &mut own, &mut rows);
            add_accuracies(&mut rows, *base_ms, accuracies.iter().filter(|it| it.0 == slot));
            whole.extend(rows.into_iter().map(|row| (vehicle.clone(), row)));
        }
        self.with_tracks(Receipts { whole, ..Receipts::default() })
    }

    /// Those that have alarms, with their vehicles and `received` times.
    pub fn unfiled_alarms(&self) -> Vec<(Vehicle, Fix, Millis)> {
        let alarmed = self.receipts.whole.iter().filter(|(_, (fix, _))| !fix.alarms.is_empty());
        alarmed.map(|(vehicle, (fix, at_ms))| (vehicle.clone(), *fix, *at_ms)).collect()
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
