//! The saved fixes that are in no archive file yet.
//!
//! Their IDs and positions are in the fleet anyway. So each has only a *receipt* of about 3 bytes: its
//! slot, its two times, and any speed, heading and accuracy. A fix is kept *whole* if it has alarms, or if
//! its track is about to lose it, as when its vehicle moves to another shard.

mod runs;

use std::collections::BTreeSet;

use convoy_core::{Fix, Millis, Vehicle};

use self::runs::{Run, Sorted, Stamps};
use super::Shard;
use super::fixes::Rule;
use super::fleet::{Fleet, Slot};
use super::page::PAGE_SLOTS;
use super::tracks::{BUCKET_SLOTS, Tracks};

/// A fix and its `received` time.
type Row = (Fix, Millis);

/// A clone shares the runs, and so is cheap.
#[derive(Clone, Default)]
pub(super) struct Receipts {
    /// For each bucket of slots, a run for each merge.
    buckets: Vec<Vec<Run>>,
    stamps: Stamps,
    len: usize,
    /// The earliest time of a fix with a receipt.
    earliest_ms: Option<Millis>,
    whole: Vec<(Vehicle, Row)>,
}

impl Receipts {
    /// Notes the fixes that have just been stored in a bucket, each with its place there. They take least
    /// room in the order of their places.
    #[inline(always)]
    pub fn add(&mut self, fleet: &Fleet, bucket: usize, rows: impl Iterator<Item = (usize, Row)>) {
        let (mut run, mut earliest_ms) = (Run::writer(&mut self.stamps), Millis::MAX);
        for (place, row) in rows {
            if row.0.alarms.is_empty() {
                earliest_ms = earliest_ms.min(row.0.time_ms);
                run.push(place, &row);
            } else {
                let vehicle = &fleet.records[bucket * BUCKET_SLOTS + place].vehicle;
                self.whole.push((vehicle.clone(), row));
            }
        }
        let Some(run) = run.finish() else { return };
        self.len += run.len();
        self.earliest_ms = Some(self.earliest_ms.map_or(earliest_ms, |it| it.min(earliest_ms)));
        self.buckets.resize_with(self.buckets.len().max(bucket + 1), Vec::new);
        self.buckets[bucket].push(run);
    }

    pub fn memory_bytes(&self) -> usize {
        let runs: usize = self.buckets.iter().flatten().map(Run::memory_bytes).sum();
        runs + self.stamps.memory_bytes() + super::allocated(&self.whole)
    }

    /// Whether it needs a fix that tracks with this floor may drop.
    pub fn reaches_below(&self, floor_ms: Millis) -> bool {
        self.earliest_ms.is_some_and(|earliest_ms| earliest_ms < floor_ms)
    }

    /// Makes receipts for an `old` fleet fit a `new` one, which keeps the fixes from `floor_ms` on.
    pub fn carry_over(&mut self, rule: &Rule, [old, new]: [&Fleet; 2], floor_ms: Millis) {
        let whole = std::mem::take(&mut self.whole);
        let former = std::mem::replace(self, Self { whole, ..Self::default() });
        let (mut bucket, mut kept) = (0, Vec::new());
        former.each_slot(&old.tracks, rule, 0..old.records.len() as Slot, |slot, rows| {
            let vehicle = &old.records[slot as usize].vehicle;
            let new_slot = new.find(vehicle.as_bytes()).map(|slot| slot as usize);
            if let Some(number) = new_slot.map(|it| it / BUCKET_SLOTS).filter(|it| *it != bucket) {
                self.add(new, std::mem::replace(&mut bucket, number), kept.drain(..));
            }
            for &row in rows {
                match new_slot.filter(|_| row.0.time_ms >= floor_ms) {
                    Some(slot) => kept.push((slot % BUCKET_SLOTS, row)),
                    None => self.whole.push((vehicle.clone(), row)),
                }
            }
        });
        self.add(new, bucket, kept.into_iter());
    }

    /// Visits some slots, which are in order, with the fixes that their receipts stand for.
    #[inline]
    fn each_slot(
        mut self,
        tracks: &Tracks,
        rule: &Rule,
        slots: impl Iterator<Item = Slot>,
        mut visit: impl FnMut(Slot, &[Row]),
    ) {
        let (mut sorted, mut open, mut rows) = (Sorted::default(), None, Vec::new());
        for slot in slots {
            let (bucket, place) = (slot as usize / BUCKET_SLOTS, slot as usize % BUCKET_SLOTS);
            if open.replace(bucket) != Some(bucket) {
                let runs = self.buckets.get_mut(bucket).map(std::mem::take);
                sorted.fill(&runs.unwrap_or_default());
            }
            if let Some(next) = tracks.pages().get(slot as usize / PAGE_SLOTS + 1) {
                next.prefetch_share(slot as usize % PAGE_SLOTS);
            }
            visit(slot, sorted.rows(place, tracks.fixes(slot, rule), &self.stamps, &mut rows));
        }
    }
}

/// Saved fixes as they were at some instant, with the slow part of gathering them still to do.
pub struct Unfiled {
    rule: Rule,
    /// It shares its pages with the shard, until that changes them.
    tracks: Tracks,
    /// The slots that are wanted, in order, and each one's ID after a byte for its length.
    slots: Vec<Slot>,
    ids: Vec<u8>,
    receipts: Receipts,
    count: usize,
}

impl Unfiled {
    /// How many they are. For some vehicles' only, that is an estimate.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Those that have alarms, with their vehicles and `received` times.
    pub fn alarms(&self) -> impl Iterator<Item = (&[u8], Fix, Millis)> {
        let alarmed = self.receipts.whole.iter().filter(|(_, (fix, _))| !fix.alarms.is_empty());
        alarmed.map(|(vehicle, (fix, at_ms))| (vehicle.as_bytes(), *fix, *at_ms))
    }

    /// Visits each fix once, in runs of one vehicle's. Nearly every vehicle has one run, in time order.
    pub fn each_run(self, mut visit: impl FnMut(&[u8], &[Row])) {
        let Self { rule, tracks, slots, ids, mut receipts, .. } = self;
        let (mut whole, mut ids) = (std::mem::take(&mut receipts.whole), &ids[..]);
        receipts.each_slot(&tracks, &rule, slots.into_iter(), |_, rows| {
            let id;
            (id, ids) = ids[1..].split_at(ids[0].into());
            if !rows.is_empty() {
                visit(id, rows);
            }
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
        self.with_tracks(receipts, 0..self.slots() as Slot)
    }

    /// A copy of those fixes that are [merged](Self::merge).
    pub fn unfiled(&self) -> Unfiled {
        self.with_tracks(self.receipts.clone(), 0..self.slots() as Slot)
    }

    /// A copy of those of some vehicles, which costs less.
    pub fn unfiled_of(&self, vehicles: &[Vehicle]) -> Unfiled {
        let Receipts { ref buckets, ref stamps, len, earliest_ms, ref whole } = self.receipts;
        let vehicles = BTreeSet::from_iter(vehicles);
        let whole = whole.iter().filter(|it| vehicles.contains(&it.0)).cloned().collect();
        let (buckets, stamps) = (buckets.clone(), stamps.clone());
        let slots = vehicles.iter().filter_map(|vehicle| self.fleet.find(vehicle.as_bytes()));
        let receipts = Receipts { buckets, stamps, len, earliest_ms, whole };
        self.with_tracks(receipts, BTreeSet::from_iter(slots))
    }

    /// Those that have alarms, with their vehicles and `received` times.
    pub fn unfiled_alarms(&self) -> Vec<(Vehicle, Fix, Millis)> {
        let alarmed = self.receipts.whole.iter().filter(|(_, (fix, _))| !fix.alarms.is_empty());
        alarmed
            .map(|(vehicle, (fix, at_ms))| (vehicle.clone(), *fix, *at_ms))
            .chain(self.waiting_alarms())
            .collect()
    }

    fn with_tracks(&self, receipts: Receipts, slots: impl IntoIterator<Item = Slot>) -> Unfiled {
        let (tracks, slots) = match receipts.len {
            0 => (Tracks::default(), Vec::new()),
            _ => (self.fleet.tracks.clone(), Vec::from_iter(slots)),
        };
        let mut ids = Vec::with_capacity(slots.len() * 16);
        for &slot in &slots {
            let id = self.fleet.records[slot as usize].vehicle.as_bytes();
            ids.push(id.len() as u8);
            ids.extend_from_slice(id);
        }
        let count = receipts.whole.len() + receipts.len * slots.len() / self.slots().max(1);
        Unfiled { rule: self.rule, tracks, slots, ids, receipts, count }
    }

    /// Lets the fixes before an instant expire.
    pub(super) fn set_floor(&mut self, floor_ms: Millis) {
        if self.receipts.reaches_below(floor_ms) {
            self.receipts.carry_over(&self.rule, [&self.fleet; 2], floor_ms);
        }
        self.floor_ms = floor_ms;
    }
}
