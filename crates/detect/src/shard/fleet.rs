//! A shard's vehicles, each in a numbered slot.
//!
//! A new vehicle takes the lowest free slot, so the numbering follows from the log alone and is the
//! same on every replica. The hash is seeded at random, and the index's order is never seen.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{BuildHasher, Hasher};

use convoy_core::{Fix, Millis, Point, Vehicle};
use foldhash::quality::RandomState;

use super::allocated;
use super::fixes::{Fixes, INSERT_LINES, Rule, Shelf};
use super::form::Stamped;
use super::index::Index;
use super::page::{PAGE_SLOTS, Page};
use convoy_core::prefetch::{load_together, prefetch_slice};

pub type Slot = u32;

/// How many vehicles are looked up together.
pub const RUN: usize = 64;
/// How many slots ahead a sweep fetches memory.
const SWEEP_AHEAD: usize = 16;

/// One cache line. A free slot has an empty ID. The ID comes first because `memcmp` reads 32 bytes,
/// and from any later offset would wait for the next line too.
#[derive(Clone, Default)]
#[repr(C, align(64))]
pub struct Record {
    pub vehicle: Vehicle,
    pub shelf: Shelf,
}

#[derive(Clone, Default)]
pub struct Fleet {
    pub records: Vec<Record>,
    pages: Vec<Page>,
    index: Index,
    hasher: RandomState,
    free: BinaryHeap<Reverse<Slot>>,
    swept: usize,
    /// The most slots that it had before it last shrank.
    slots_before: usize,
    /// The sum of [`long_id_bytes`].
    pub long_id_bytes: usize,
}

/// What each copy of an ID takes on the heap.
fn long_id_bytes(vehicle: &Vehicle) -> usize {
    if vehicle.is_heap_allocated() { vehicle.len() } else { 0 }
}

impl Fleet {
    /// Rebuilds a fleet, without fixes, from the ID in each slot.
    pub fn from_slots(vehicles: &[&str]) -> Self {
        let record = |&vehicle: &&str| Record { vehicle: vehicle.into(), ..Record::default() };
        let free = (0..).zip(vehicles).filter(|(_, vehicle)| vehicle.is_empty());
        let mut fleet = Self {
            records: vehicles.iter().map(record).collect(),
            pages: vec![Page::default(); vehicles.len().div_ceil(PAGE_SLOTS)],
            free: free.map(|(slot, _)| Reverse(slot)).collect(),
            ..Self::default()
        };
        fleet.long_id_bytes = fleet.records.iter().map(|it| long_id_bytes(&it.vehicle)).sum();
        fleet.reindex();
        fleet
    }

    pub fn len(&self) -> usize {
        self.records.len() - self.free.len()
    }

    /// How many slots it would have, had it never shrunk.
    pub fn slots_ever(&self) -> usize {
        self.slots_before.max(self.records.len())
    }

    /// One more than the highest slot that has a vehicle.
    pub fn slots_in_use(&self) -> usize {
        self.records.iter().rposition(|record| !record.vehicle.is_empty()).map_or(0, |at| at + 1)
    }

    /// Gives back all but so many slots. The others must be free. They are the last that a new
    /// vehicle would take, so the numbering stays as it would have been.
    pub fn shrink_to(&mut self, slots: usize) {
        self.slots_before = self.slots_ever();
        self.records.truncate(slots);
        self.records.shrink_to_fit();
        self.pages.truncate(slots.div_ceil(PAGE_SLOTS));
        self.free.retain(|Reverse(slot)| (*slot as usize) < slots);
        self.free.shrink_to_fit();
        self.swept = self.swept.min(slots);
        self.reindex();
    }

    pub fn memory_bytes(&self) -> usize {
        let pages: usize = self.pages.iter().map(Page::memory_bytes).sum();
        allocated(&self.records) + pages + self.index.memory_bytes()
    }

    #[inline]
    fn hash(&self, vehicle: &[u8]) -> u64 {
        let mut state = self.hasher.build_hasher();
        state.write(vehicle);
        state.finish()
    }

    #[inline]
    fn holds(&self, slot: Slot, vehicle: &[u8]) -> bool {
        self.records[slot as usize].vehicle.as_bytes() == vehicle
    }

    pub fn find(&self, vehicle: &[u8]) -> Option<Slot> {
        self.index.find(self.hash(vehicle), |slot| !vehicle.is_empty() && self.holds(slot, vehicle))
    }

    /// Gives a slot to a vehicle that has none.
    pub fn add(&mut self, vehicle: &[u8]) -> Slot {
        if self.index.is_full() {
            self.reindex();
        }
        let slot = self.free.pop().map(|Reverse(slot)| slot).unwrap_or_else(|| {
            if self.records.len() == self.records.capacity() {
                self.records.reserve_exact(self.records.len() / 32 + 16);
            }
            self.records.push(Record::default());
            self.pages.resize_with(self.records.len().div_ceil(PAGE_SLOTS), Page::default);
            self.records.len() as Slot - 1
        });
        self.records[slot as usize].vehicle =
            Vehicle::from_utf8(vehicle).expect("a checked ID is text");
        self.long_id_bytes += long_id_bytes(&self.records[slot as usize].vehicle);
        self.index.insert(self.hash(vehicle), slot);
        slot
    }

    fn reindex(&mut self) {
        self.index = Index::with_room(self.records.len());
        for (slot, record) in (0..).zip(&self.records) {
            if !record.vehicle.is_empty() {
                self.index.insert(self.hash(record.vehicle.as_bytes()), slot);
            }
        }
    }

    /// A slot's shelf, and its words.
    #[inline(always)]
    fn shelf(&self, slot: Slot) -> (&Shelf, &[u32]) {
        let shelf = &self.records[slot as usize].shelf;
        (shelf, self.pages[slot as usize / PAGE_SLOTS].words(shelf))
    }

    #[inline(always)]
    pub fn fixes<'a>(&'a self, slot: Slot, rule: &'a Rule) -> Fixes<'a> {
        let (shelf, words) = self.shelf(slot);
        shelf.read(words, rule)
    }

    /// The position that a slot has for an instant. For one after all its fixes, only the record is read.
    #[inline(always)]
    pub fn at(&self, slot: Slot, rule: &Rule, time_ms: Millis) -> Option<Point> {
        if !self.records[slot as usize].shelf.reaches(time_ms) {
            return None;
        }
        self.fixes(slot, rule).at(time_ms)
    }

    /// Starts loading what storing a fix would touch.
    #[inline(always)]
    pub fn prefetch_for_store(&self, slot: Slot, time_ms: Millis) {
        let (shelf, words) = self.shelf(slot);
        shelf.prefetch_for_insert(words, time_ms);
    }

    /// Lays out the page that starts at a slot, if one does, and that would free a little memory.
    #[inline]
    pub fn tidy_page_at(&mut self, slot: usize, rule: &Rule, floor_ms: Millis) {
        if slot.is_multiple_of(PAGE_SLOTS) && self.pages[slot / PAGE_SLOTS].is_untidy(64) {
            self.lay_out_page(slot / PAGE_SLOTS, rule, floor_ms);
        }
    }

    /// Guesses the slots of at most [`RUN`] vehicles, and loads their records. [`Self::confirm`]
    /// turns a guess into an answer.
    #[inline]
    pub fn guess<'a>(&self, run: impl ExactSizeIterator<Item = &'a [u8]>) -> [Option<Slot>; RUN] {
        let (mut hashes, mut guesses, mut lines) = ([0; RUN], [None; RUN], [&0; RUN]);
        let len = run.len();
        for (at, vehicle) in run.enumerate() {
            hashes[at] = self.hash(vehicle);
            lines[at] = self.index.home_of(hashes[at]);
        }
        load_together(&lines[..len]);
        for at in 0..len {
            guesses[at] = self.index.find(hashes[at], |_| true);
        }
        self.load_records(guesses[..len].iter().flatten().copied());
        guesses
    }

    /// Loads the records of at most [`RUN`] slots.
    #[inline]
    fn load_records(&self, run: impl Iterator<Item = Slot>) {
        let (mut lines, mut len) = ([&0; RUN], 0);
        for slot in run {
            lines[len] = self.records[slot as usize].shelf.word();
            len += 1;
        }
        load_together(&lines[..len]);
    }

    /// Loads what storing a fix at some time would touch, for at most [`RUN`] slots.
    #[inline]
    pub fn load_shelves(&self, run: impl Iterator<Item = (Slot, Millis)>) {
        // This loop does nothing but load, so its misses in the lists of blocks overlap too.
        let (empty, mut len) = (Shelf::default(), 0);
        let mut shelves = [((&empty, &[][..]), 0); RUN];
        for (slot, time_ms) in run {
            shelves[len] = (self.shelf(slot), time_ms);
            len += 1;
        }
        let (mut lines, mut count) = ([&0; RUN * INSERT_LINES], 0);
        for &((shelf, words), time_ms) in &shelves[..len] {
            let (all, wanted) = shelf.lines_for_insert(words, time_ms);
            lines[count..][..INSERT_LINES].copy_from_slice(&all);
            count += wanted;
        }
        load_together(&lines[..count]);
    }

    #[inline]
    pub fn confirm(&self, guess: Option<Slot>, vehicle: &[u8]) -> Option<Slot> {
        guess.filter(|&slot| self.holds(slot, vehicle)).or_else(|| self.find(vehicle))
    }

    #[inline(always)]
    pub fn prefetch_fixes(&self, slot: Slot) {
        let (shelf, words) = self.shelf(slot);
        shelf.prefetch_for_segment(words);
    }

    /// For a pass over all the slots.
    #[inline(always)]
    pub fn prefetch_start(&self, slot: Slot) {
        Shelf::prefetch_start(self.shelf(slot).1);
    }

    pub fn prefetch_view(&self, slot: Slot) {
        let (shelf, words) = self.shelf(slot);
        shelf.prefetch_for_view(words);
    }

    pub fn prefetch_whole(&self) {
        self.pages.iter().flat_map(Page::blocks).for_each(|block| prefetch_slice(block));
        prefetch_slice(&self.records);
    }

    /// Stores a fix at a time that the vehicle has none for, and returns its index. It must be
    /// within [`Rule::span_ms`] from `floor_ms`, before which fixes may be dropped.
    #[inline(always)]
    pub fn store(
        &mut self,
        slot: Slot,
        rule: &Rule,
        fix: &Fix,
        lead: u32,
        floor_ms: Millis,
    ) -> usize {
        let (slot, number) = (slot as usize, slot as usize / PAGE_SLOTS);
        let new = self.records[slot].shelf.admit(rule, fix, lead).unwrap_or_else(|| {
            if self.pages[number].is_untidy(12) {
                self.lay_out_page(number, rule, floor_ms);
            }
            let new = rule.stamp(fix, lead, floor_ms);
            self.pages[number].make_room(&mut self.records[slot].shelf, rule, floor_ms, &[new]);
            new
        });
        let shelf = &mut self.records[slot].shelf;
        shelf.insert(self.pages[number].words_mut(shelf), rule, new)
    }

    /// Stores fixes that are stamped from `floor_ms`, at times that the vehicle has none for.
    /// [`Self::lay_out`] must follow before each slot is given more than a few such tracks.
    #[inline]
    pub fn store_track(&mut self, slot: Slot, rule: &Rule, track: &[Stamped], floor_ms: Millis) {
        let shelf = &mut self.records[slot as usize].shelf;
        let page = &mut self.pages[slot as usize / PAGE_SLOTS];
        page.make_room(shelf, rule, floor_ms, track);
        let words = page.words_mut(shelf);
        track.iter().for_each(|&new| _ = shelf.insert(words, rule, new));
    }

    /// Drops the expired fixes of the next so many slots, from the shelves that would soon be full.
    /// In slot order that costs far less than when each one's next fix comes. It also lays out the
    /// pages that it enters, if that would free a little memory.
    pub fn sweep(&mut self, rule: &Rule, floor_ms: Millis, count: usize) {
        let slots = self.swept..self.records.len().min(self.swept + count);
        self.swept = slots.end;
        for slot in slots {
            self.tidy_page_at(slot, rule, floor_ms);
            if slot + SWEEP_AHEAD < self.records.len() {
                self.prefetch_fixes((slot + SWEEP_AHEAD) as Slot);
            }
            let shelf = &mut self.records[slot].shelf;
            if shelf.len() + shelf.len() / 12 >= shelf.capacity() {
                shelf.expire(self.pages[slot / PAGE_SLOTS].words_mut(shelf), rule, floor_ms);
            }
        }
    }

    pub fn test_smoothness(&mut self, rule: &Rule) {
        for (slot, Record { shelf, .. }) in self.records.iter_mut().enumerate() {
            shelf.test_smoothness(self.pages[slot / PAGE_SLOTS].words(shelf), rule);
        }
    }

    pub fn lay_out(&mut self, rule: &Rule, floor_ms: Millis) {
        (0..self.pages.len()).for_each(|number| self.lay_out_page(number, rule, floor_ms));
    }

    fn lay_out_page(&mut self, number: usize, rule: &Rule, floor_ms: Millis) {
        let records = self.records.chunks_mut(PAGE_SLOTS).nth(number).expect("it has slots");
        self.pages[number].lay_out(records, rule, floor_ms);
    }

    /// Frees the slots that have no fix from `floor_ms` on, unless `is_needed` says otherwise.
    pub fn evict(&mut self, rule: &Rule, floor_ms: Millis, is_needed: impl Fn(Slot) -> bool) {
        self.swept = 0;
        let firsts = (0..).step_by(PAGE_SLOTS);
        for (first, (records, page)) in
            firsts.zip(self.records.chunks_mut(PAGE_SLOTS).zip(&mut self.pages))
        {
            for (slot, record) in (first..).zip(&mut *records) {
                if !record.shelf.reaches(floor_ms) && !record.vehicle.is_empty() && !is_needed(slot)
                {
                    page.leave(&record.shelf);
                    self.long_id_bytes -= long_id_bytes(&record.vehicle);
                    *record = Record::default();
                    self.free.push(Reverse(slot));
                }
            }
            if page.is_untidy(2) {
                page.lay_out(records, rule, floor_ms);
            }
        }
    }
}
