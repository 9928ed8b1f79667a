//! A shard's vehicles, each in a numbered slot.
//!
//! A new vehicle takes the lowest free slot, so the numbering follows from the log alone and is the
//! same on every replica. The hash is seeded at random, and the index's order is never seen.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{BuildHasher, Hasher};

use convoy_core::prefetch::prefetch_far;
use convoy_core::{Fix, FixBatch, Millis, Slice, Vehicle};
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
    /// A bit for each slot that is known to have a fix at or after `active_from_ms`.
    active: Vec<u64>,
    active_from_ms: Millis,
    /// The sum of [`long_id_bytes`].
    pub long_id_bytes: usize,
}

/// What each copy of an ID takes on the heap.
fn long_id_bytes(vehicle: &Vehicle) -> usize {
    if vehicle.is_heap_allocated() { vehicle.len() } else { 0 }
}

/// An ID of a usual length as three words, which overlap. So no branch depends on its exact length.
#[inline(always)]
fn id_words(vehicle: &[u8]) -> Option<[u64; 3]> {
    let (first, last) = (vehicle.first_chunk()?, vehicle.last_chunk()?);
    let middle = vehicle[(vehicle.len() - 8) / 2..].first_chunk()?;
    (vehicle.len() <= 24).then(|| [*first, *middle, *last].map(u64::from_ne_bytes))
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

    #[inline(always)]
    fn hash(&self, vehicle: &[u8]) -> u64 {
        let mut state = self.hasher.build_hasher();
        if let Some(words) = id_words(vehicle) {
            words.into_iter().for_each(|word| state.write_u64(word));
            state.write_usize(vehicle.len());
        } else {
            state.write(vehicle);
        }
        state.finish()
    }

    #[inline(always)]
    fn holds(&self, slot: Slot, vehicle: &[u8]) -> bool {
        let held = self.records[slot as usize].vehicle.as_bytes();
        held.len() == vehicle.len()
            && match (id_words(held), id_words(vehicle)) {
                (Some(a), Some(b)) => (a[0] ^ b[0]) | (a[1] ^ b[1]) | (a[2] ^ b[2]) == 0,
                _ => held == vehicle,
            }
    }

    #[inline(never)]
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
        let mut hashes = Vec::with_capacity(RUN);
        for (first, run) in (0..).step_by(RUN).zip(self.records.chunks(RUN)) {
            hashes.extend(run.iter().map(|record| self.hash(record.vehicle.as_bytes())));
            self.index.prefetch(&hashes);
            for ((slot, record), hash) in (first..).zip(run).zip(hashes.drain(..)) {
                if !record.vehicle.is_empty() {
                    self.index.insert(hash, slot);
                }
            }
        }
    }

    #[inline(always)]
    pub fn fixes<'a>(&'a self, slot: Slot, rule: &'a Rule) -> Fixes<'a> {
        self.tracks.fixes(slot, rule)
    }

    /// Guesses the slots of at most [`RUN`] vehicles, and starts to load their records and `heads`.
    /// [`Self::confirm`] turns a guess into an answer.
    #[inline(always)]
    pub fn guess<'a>(
        &self,
        run: impl ExactSizeIterator<Item = &'a [u8]>,
        heads: Option<&Heads>,
    ) -> [Option<Slot>; RUN] {
        let (mut hashes, len) = ([0; RUN], run.len());
        for (hash, vehicle) in hashes.iter_mut().zip(run) {
            *hash = self.hash(vehicle);
        }
        self.index.prefetch(&hashes[..len]);
        let guesses = self.guess_by(&hashes[..len]);
        if let Some(heads) = heads {
            guesses.iter().flatten().for_each(|&slot| heads.prefetch(slot));
        }
        guesses
    }

    /// Guesses the slots for some hashes, and starts to load their records.
    #[inline(always)]
    fn guess_by(&self, hashes: &[u64]) -> [Option<Slot>; RUN] {
        let mut guesses = [None; RUN];
        for (guess, &hash) in guesses.iter_mut().zip(hashes) {
            *guess = self.index.guess(hash);
        }
        for slot in guesses[..hashes.len()].iter().map(|guess| guess.unwrap_or(0) as usize) {
            // A record may lie across two lines.
            let record = self.records.as_ptr().wrapping_add(slot);
            prefetch_far(record);
            prefetch_far(record.wrapping_byte_add(size_of::<Record>() - 1));
            prefetch_far(self.active.as_ptr().wrapping_add(slot / 64));
        }
        guesses
    }

    /// Starts to load those slots' IDs that are not in their records.
    #[inline(always)]
    fn prefetch_long_ids(&self, guesses: &[Option<Slot>]) {
        if self.long_id_bytes > self.records.len() {
            for &slot in guesses.iter().flatten() {
                let id = self.records[slot as usize].vehicle.as_bytes().as_ptr_range();
                prefetch_far(id.start);
                prefetch_far(id.end.wrapping_sub(1));
            }
        }
    }

    #[inline(always)]
    pub fn confirm(&self, guess: Option<Slot>, vehicle: &[u8]) -> Option<Slot> {
        match guess {
            Some(slot) if self.holds(slot, vehicle) => guess,
            _ => self.find(vehicle),
        }
    }

    /// Hands over each row of a [`FixBatch`] with its vehicle's slot. While memory answers one step of a run's
    /// look-ups, it works on another run.
    #[inline(always)]
    pub fn look_up_each(&self, batch: &[u8], mut each: impl FnMut(&[u8], &Fix, Option<Slot>)) {
        let (mut unhashed, mut rest) = (batch, batch);
        let (mut hashes, mut guesses, mut guessed) = ([0; RUN], [None; RUN], 0);
        while !rest.is_empty() {
            let mut hashed = 0;
            while hashed < RUN
                && let Some((vehicle, _)) = FixBatch::read_row(&mut unhashed)
            {
                hashes[hashed] = self.hash(vehicle);
                hashed += 1;
            }
            assert!(hashed + guessed > 0, "a batch has whole rows");
            self.index.prefetch(&hashes[..hashed]);
            self.prefetch_long_ids(&guesses[..guessed]);
            for &guess in &guesses[..guessed] {
                let (vehicle, fix) = FixBatch::read_row(&mut rest).expect("it has been hashed");
                each(vehicle, &fix, self.confirm(guess, vehicle));
            }
            (guesses, guessed) = (self.guess_by(&hashes[..hashed]), hashed);
        }
    }

    #[inline(always)]
    pub fn prefetch_fixes(&self, slot: Slot) {
        self.tracks.prefetch_fixes(slot);
    }

    pub fn test_smoothness(&mut self, rule: &Rule) {
        for number in 0..self.tracks.pages().len() {
            let page = self.tracks.page_mut(number);
            (0..PAGE_SLOTS).for_each(|place| page.test_smoothness(place, rule));
        }
    }

    /// Notes which slots have had a fix from a slice on, for [`Self::surely_reaches`].
    pub fn note_active(&mut self, rule: &Rule, slice: Slice) {
        self.active_from_ms = rule.settings.start_of(slice);
        self.active.clear();
        self.active.resize(self.tracks.pages().len() * PAGE_SLOTS / 64, u64::MAX);
        for slot in self.tracks.select_heard(rule, slice, |heard| heard == 0) {
            self.active[slot as usize / 64] &= !(1 << (slot % 64));
        }
    }

    /// Whether a slot has a fix at or after an instant, as far as a bit can show that seldom misses the cache.
    #[inline(always)]
    pub fn surely_reaches(&self, slot: Slot, time_ms: Millis) -> bool {
        let bits = self.active.get(slot as usize / 64).copied().unwrap_or(0);
        (bits >> (slot % 64) & 1 == 1) & (self.active_from_ms >= time_ms)
    }

    /// Frees the slots that have no stored fix from `floor_ms` on, unless `is_needed` says otherwise.
    pub fn evict(&mut self, rule: &Rule, floor_ms: Millis, is_needed: impl Fn(Slot) -> bool) {
        let first_whole = rule.settings.slice_of(floor_ms) + 1;
        let mut silent = self.tracks.select_heard(rule, first_whole, |heard| heard == 0);
        silent.retain(|&slot| {
            self.records.get(slot as usize).is_some_and(|it| !it.vehicle.is_empty())
                && !self.fixes(slot, rule).reaches(floor_ms)
                && !is_needed(slot)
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
