//! A shard's vehicles, each in a numbered slot.
//!
//! A new vehicle takes the lowest free slot, so the numbering follows from the log alone and is the
//! same on every replica. The hash is seeded at random, and the index's order is never seen.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{BuildHasher, Hasher};

use convoy_core::prefetch::{load_together, prefetch_far};
use convoy_core::{Millis, Vehicle};
use foldhash::quality::RandomState;

use super::allocated;
use super::fixes::{Fixes, Rule};
use super::heads::Heads;
use super::index::Index;
use super::page::PAGE_SLOTS;
use super::tracks::Tracks;

pub type Slot = u32;

/// How many vehicles are looked up together.
pub const RUN: usize = 64;

/// A free slot has an empty ID.
#[derive(Clone, Default)]
pub struct Record {
    pub vehicle: Vehicle,
}

#[derive(Clone, Default)]
pub struct Fleet {
    pub records: Vec<Record>,
    pub tracks: Tracks,
    index: Index,
    hasher: RandomState,
    free: BinaryHeap<Reverse<Slot>>,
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
        let record = |&vehicle: &&str| Record { vehicle: vehicle.into() };
        let free = (0..).zip(vehicles).filter(|(_, vehicle)| vehicle.is_empty());
        let mut fleet = Self {
            records: vehicles.iter().map(record).collect(),
            free: free.map(|(slot, _)| Reverse(slot)).collect(),
            ..Self::default()
        };
        fleet.long_id_bytes = fleet.records.iter().map(|it| long_id_bytes(&it.vehicle)).sum();
        fleet.tracks.resize(vehicles.len());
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
        self.tracks.resize(slots);
        self.free.retain(|Reverse(slot)| (*slot as usize) < slots);
        self.free.shrink_to_fit();
        self.reindex();
    }

    pub fn memory_bytes(&self) -> usize {
        allocated(&self.records) + self.tracks.memory_bytes() + self.index.memory_bytes()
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
            self.tracks.resize(self.records.len());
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

    #[inline(always)]
    pub fn fixes<'a>(&'a self, slot: Slot, rule: &'a Rule) -> Fixes<'a> {
        self.tracks.fixes(slot, rule)
    }

    /// Guesses the slots of at most [`RUN`] vehicles, and starts to load their records and `heads`.
    /// [`Self::confirm`] turns a guess into an answer.
    #[inline]
    pub fn guess<'a>(
        &self,
        run: impl ExactSizeIterator<Item = &'a [u8]>,
        heads: Option<&Heads>,
    ) -> [Option<Slot>; RUN] {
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
        for &slot in guesses[..len].iter().flatten() {
            // A record may lie across two lines.
            let record = self.records.as_ptr().wrapping_add(slot as usize);
            prefetch_far(record);
            prefetch_far(record.wrapping_byte_add(size_of::<Record>() - 1));
            heads.inspect(|heads| heads.prefetch(slot));
        }
        guesses
    }

    #[inline]
    pub fn confirm(&self, guess: Option<Slot>, vehicle: &[u8]) -> Option<Slot> {
        guess.filter(|&slot| self.holds(slot, vehicle)).or_else(|| self.find(vehicle))
    }

    #[inline(always)]
    pub fn prefetch_fixes(&self, slot: Slot) {
        self.tracks.prefetch_fixes(slot);
    }

    pub fn test_smoothness(&mut self, rule: &Rule) {
        for number in 0..self.tracks.pages().len() {
            self.tracks.page_mut(number).test_smoothness(rule);
        }
    }

    /// Frees the slots that have no stored fix from `floor_ms` on, unless `is_needed` says otherwise.
    pub fn evict(&mut self, rule: &Rule, floor_ms: Millis, is_needed: impl Fn(Slot) -> bool) {
        let mut silent = Vec::new();
        let heard = self.tracks.heard_from(rule, rule.settings.slice_of(floor_ms) + 1);
        heard.for_each(|(slot, heard)| {
            if heard == 0
                && self.records.get(slot as usize).is_some_and(|it| !it.vehicle.is_empty())
                && !self.fixes(slot, rule).reaches(floor_ms)
                && !is_needed(slot)
            {
                silent.push(slot);
            }
        });
        for slot in silent {
            self.tracks.page_mut(slot as usize / PAGE_SLOTS).clear(slot as usize % PAGE_SLOTS);
            self.long_id_bytes -=
                long_id_bytes(&std::mem::take(&mut self.records[slot as usize]).vehicle);
            self.free.push(Reverse(slot));
        }
        self.tracks.expire(rule, floor_ms);
    }
}
