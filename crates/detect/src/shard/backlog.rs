//! Storing many entries' fixes at once, in slot order.
//!
//! One entry's fixes lie far apart, and each misses the cache twice. A few seconds' worth touch
//! much of the fleet, so in slot order they read memory nearly in sequence. The result is the same:
//! a verdict depends only on the vehicle's own earlier fixes, and new vehicles keep their order.

use convoy_core::prefetch::prefetch;
use convoy_core::{Fix, Millis, Verdict};

use super::Shard;
use super::fleet::Slot;
use super::ingest::take_run;
use super::packed::PackedFixes;

/// The rows of so many slots are sorted within a core's cache.
const BUCKET_SLOTS: usize = 4_096;
/// How many rows ahead a track is fetched. Its record is fetched twice as far ahead.
const PREFETCH_AHEAD: usize = 12;

/// Committed entries that a shard has yet to take in. It must do so before it is sealed or advanced.
#[derive(Default)]
pub struct Backlog {
    entries: Vec<PackedFixes>,
    len_max: usize,
    /// Whether some entry has not been through [`Shard::judge_packed`].
    pub(super) has_unjudged: bool,
}

impl Backlog {
    /// Adds an entry whose verdicts nobody awaits. For any other, there is [`Shard::judge_packed`].
    pub fn push(&mut self, fixes: PackedFixes) {
        self.len_max += fixes.len_max();
        self.entries.push(fixes);
        self.has_unjudged = true;
    }

    /// It has at most this many fixes.
    pub fn len_max(&self) -> usize {
        self.len_max
    }

    /// At most how many fixes [`Shard::judge_packed`] would go through for an entry.
    pub fn len_to_judge(&self, fixes: &PackedFixes) -> usize {
        fixes.len_max() + if self.has_unjudged { self.len_max } else { 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

/// A fix whose vehicle has a slot.
#[derive(Clone, Copy)]
struct Row {
    slot: Slot,
    /// How long after the close of the sealed slice it was received.
    received_after_ms: u32,
    fix: Fix,
}

impl Shard {
    /// Empties a backlog: judges its fixes, and stores those that are [`Verdict::Saved`]. `saved` gets
    /// each one's vehicle, fix and `received` time.
    pub fn ingest_backlog(
        &mut self,
        backlog: &mut Backlog,
        mut saved: impl FnMut(&[u8], &Fix, Millis),
    ) {
        if backlog.is_empty() {
            return;
        }
        self.pending.clear();
        if std::mem::take(&mut backlog.has_unjudged) {
            self.pending.forget();
        }
        let mut buckets = Buckets::new(self.slots(), std::mem::take(&mut backlog.len_max));
        let closed_ms = self.settings().close_of(self.sealed);
        for fixes in std::mem::take(&mut backlog.entries) {
            let received_after_ms = (self.received_ms(&fixes) - closed_ms) as u32;
            let mut blocks = self.unpack(&fixes);
            while let Some(block) = blocks.next() {
                for (row, slot) in block.slots().enumerate() {
                    buckets.push(Row { slot, received_after_ms, fix: block.fix(row) });
                }
            }
            let deal = |slot, fix| buckets.push(Row { slot, received_after_ms, fix });
            self.deal_named(&fixes, deal, &mut saved);
        }
        let mut order = Vec::new();
        for (number, rows) in buckets.0.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
            self.fleet.tidy_page_at(number * BUCKET_SLOTS, &self.rule, self.floor_ms);
            sort_by_slot(&rows, &mut order);
            self.store_rows(&rows, &order, &mut saved);
        }
    }

    /// Judges the named fixes of vehicles that have no slot, and hands over the others.
    fn deal_named(
        &mut self,
        fixes: &PackedFixes,
        mut deal: impl FnMut(Slot, Fix),
        saved: &mut impl FnMut(&[u8], &Fix, Millis),
    ) {
        let (epoch, at_ms) = (self.epoch(), self.received_ms(fixes));
        let (mut rows, mut run) = (fixes.named_rows(), Vec::new());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0));
            for (&(vehicle, fix), guess) in run.iter().zip(guesses) {
                match self.fleet.confirm(guess, vehicle) {
                    Some(slot) => deal(slot, fix),
                    None => _ = self.welcome(&epoch, &(vehicle, fix, at_ms), saved),
                }
            }
        }
    }

    fn store_rows(
        &mut self,
        rows: &[Row],
        order: &[u32],
        saved: &mut impl FnMut(&[u8], &Fix, Millis),
    ) {
        let (epoch, closed_ms) = (self.epoch(), self.settings().close_of(self.sealed));
        let (mut latest_ms, mut stored) = (Millis::MIN, 0);
        for at in 0..order.len() {
            let ahead = |by: usize| &rows[order[(at + by).min(order.len() - 1)] as usize];
            let (near, far) = (ahead(PREFETCH_AHEAD), ahead(2 * PREFETCH_AHEAD));
            prefetch(self.fleet.records.as_ptr().wrapping_add(far.slot as usize));
            self.fleet.prefetch_for_store(near.slot, near.fix.time_ms);
            let Row { slot, received_after_ms, fix } = *ahead(0);
            let received_ms = closed_ms + Millis::from(received_after_ms);
            if self.judge(&epoch, &mut Some(slot), &(&[], fix, received_ms)) == Verdict::Saved {
                (latest_ms, stored) = (latest_ms.max(fix.time_ms), stored + 1);
                self.receipts.push(&self.fleet, slot, &fix, received_ms);
                saved(self.fleet.records[slot as usize].vehicle.as_bytes(), &fix, received_ms);
            }
        }
        if stored > 0 {
            self.note_arrival(epoch.open, latest_ms, stored);
        }
    }
}

/// Lists one bucket's rows by slot, and each slot's in the log's order. A few are left as they are.
fn sort_by_slot(rows: &[Row], order: &mut Vec<u32>) {
    order.clear();
    order.extend(0..rows.len() as u32);
    if rows.len() < BUCKET_SLOTS / 16 {
        return;
    }
    let (mut next, mut total) = ([0_u32; BUCKET_SLOTS], 0);
    rows.iter().for_each(|row| next[row.slot as usize % BUCKET_SLOTS] += 1);
    next.iter_mut().for_each(|count| total += std::mem::replace(count, total));
    for (row, at) in rows.iter().zip(0..) {
        let next = &mut next[row.slot as usize % BUCKET_SLOTS];
        order[*next as usize] = at;
        *next += 1;
    }
}

/// Fixes by ranges of slots, each in the log's order.
struct Buckets(Vec<Vec<Row>>);

impl Buckets {
    fn new(slots: usize, fixes: usize) -> Self {
        let room = fixes * BUCKET_SLOTS / slots.max(BUCKET_SLOTS) * 9 / 8;
        Self((0..slots.div_ceil(BUCKET_SLOTS)).map(|_| Vec::with_capacity(room)).collect())
    }

    #[inline(always)]
    fn push(&mut self, row: Row) {
        let number = row.slot as usize / BUCKET_SLOTS;
        if number >= self.0.len() {
            self.0.resize_with(number + 1, Vec::new);
        }
        // The processor cannot follow so many streams by itself.
        prefetch(self.0[number].as_ptr_range().end.wrapping_add(4));
        self.0[number].push(row);
    }
}
