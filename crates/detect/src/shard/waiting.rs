//! Merging the inbox into the tracks, and reading the fixes that still wait for that.
//!
//! When a copy merges must never show: each merges when it needs to, and all end up with the same fixes.

use std::ops::Range;

use convoy_core::{Fix, Millis, Slice, Vehicle};

use super::Shard;
use super::fleet::Slot;
use super::form::Stamped;
use super::inbox::{Epoch, Row};
use super::merge::{Arrival, Merge};
use super::page::{PAGE_SLOTS, Page};
use super::tracks::{BUCKET_SLOTS, Sorted};

/// Copying so many tracks takes about as long as taking one fix.
const TRACKS_A_FIX: usize = 4;
/// A fix takes twice as much memory while it waits. So only this many may, and one for each four that are
/// stored. A steady fleet has one for each fourteen.
const WAITING_FREELY: usize = 65_536;
const STORED_A_WAITING_FIX: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Usual,
    /// Another merge will soon follow.
    Early,
    /// The fixes get no receipts.
    Unfiled,
}

impl Shard {
    /// How many fixes wait for a merge. Some may turn out to be repeats.
    pub fn waiting(&self) -> usize {
        self.inbox.len()
    }

    /// How many of them came before the latest seal.
    pub fn waiting_sealed(&self) -> usize {
        self.inbox.sealed_len()
    }

    /// About how long it takes to merge so many, as a count of fixes.
    pub fn merge_cost(&self, waiting: usize) -> usize {
        waiting + self.slots().min(waiting * PAGE_SLOTS) / TRACKS_A_FIX
    }

    /// Whether so many more fixes must be merged at once.
    pub(super) fn overfills_inbox(&self, more: usize) -> bool {
        let stored: usize = self.arrived.values().sum();
        self.waiting() + more > WAITING_FREELY + stored / STORED_A_WAITING_FIX
    }

    /// Whether no fix waits that the views of slice [`Self::next`] hold. Once that slice is sealed, all work
    /// on it needs this. Before, segments that are made without it are only less up to date.
    pub fn has_views(&self) -> bool {
        if self.sealed < self.next {
            return self.waiting() == 0;
        }
        self.first_waiting().is_none_or(|slice| slice > self.next)
    }

    /// The first slice whose view holds the fixes that wait from before the seal, if any do.
    pub(super) fn first_waiting(&self) -> Option<Slice> {
        (self.waiting_sealed() > 0).then_some(self.inbox.sealed_epoch.open)
    }

    /// Stores all fixes that wait, ahead of a seal. It leaves room for the rest, so that their merge is quick.
    pub fn merge_early(&mut self) {
        self.merge_sealed();
        self.merge_epoch(0..self.inbox.buckets.len(), self.epoch(), Purpose::Early);
    }

    /// Stores all fixes that wait.
    pub fn merge(&mut self) {
        self.merge_buckets(0..self.inbox.buckets.len(), true);
    }

    /// Stores those that came before the latest seal. The later ones would only have to be hidden from the
    /// sealed slice's views.
    pub fn merge_sealed(&mut self) {
        self.merge_epoch(0..self.inbox.buckets.len(), self.inbox.sealed_epoch, Purpose::Usual);
    }

    /// `is_filed` says whether the open epoch's fixes get receipts.
    pub(super) fn merge_buckets(&mut self, buckets: Range<usize>, is_filed: bool) {
        self.merge_epoch(buckets.clone(), self.inbox.sealed_epoch, Purpose::Usual);
        let purpose = if is_filed { Purpose::Usual } else { Purpose::Unfiled };
        self.merge_epoch(buckets, self.epoch(), purpose);
    }

    /// The first and the last `received` of the fixes that have got receipts since the last call.
    pub fn take_merged_span(&mut self) -> Option<[Millis; 2]> {
        self.merged_span_ms.take()
    }

    /// The epoch's rows must be the first in those buckets.
    fn merge_epoch(&mut self, buckets: Range<usize>, epoch: Epoch, purpose: Purpose) {
        let is_sealed = epoch.open <= self.sealed;
        if (if is_sealed { self.waiting_sealed() } else { self.waiting() }) == 0 {
            return;
        }
        let (rule, floor_ms, window) = (self.rule, self.floor_ms, self.window());
        let mut merge = Merge::new(self.level, &rule, floor_ms, window.instants.horizon_ms());
        if purpose == Purpose::Early {
            merge.leave_spare();
        }
        let mut sorted = Sorted::default();
        let open_offset_ms = (epoch.open_ms - floor_ms) as u32;
        let open_slice = (epoch.open - rule.settings.slice_of(floor_ms)).min(32) as u16;
        let slice_ms =
            std::num::NonZeroU32::new(rule.settings.slice_ms as u32).expect("it is checked");
        let arrival = move |(number, row): (usize, &Row)| {
            let lead = row.after_open_ms() / slice_ms;
            let stamp = rule.stamp(open_offset_ms + row.after_open_ms(), lead);
            Arrival {
                fix: Stamped { stamp, point: row.point },
                number: number as u32,
                place: row.place() as u16,
                slice: open_slice + lead as u16,
                after_close_ms: row.after_close_ms(),
            }
        };
        // Only segments that exist can be revised.
        let may_revise =
            epoch.open <= self.next && std::sync::Arc::strong_count(&self.touched_identity) > 1;
        for number in buckets {
            let bucket = &self.inbox.buckets[number];
            let rows = &bucket.rows[..if is_sealed { bucket.sealed } else { bucket.rows.len() }];
            if rows.is_empty() {
                continue;
            }
            let note_touched = |merge: &Merge, first: Slot, page: &Page, arrivals: &[Arrival]| {
                if may_revise {
                    let places = arrivals.iter().map(Arrival::place_in_page);
                    let rough = places.filter(|&place| !page.is_smooth(place, &window));
                    let touched = merge.bearing.iter().map(|&place| place.into()).chain(rough);
                    touched.for_each(|place| self.touched.push(first + place as Slot));
                }
            };
            let (count, arrivals) = (rows.len(), rows.iter().enumerate().map(arrival));
            self.fleet.tracks.merge(number, arrivals, (&mut merge, &mut sorted), note_touched);
            self.account(
                number,
                &epoch,
                sorted.without(&merge.repeats),
                purpose != Purpose::Unfiled,
            );
            merge.repeats.clear();
            self.inbox.buckets[number].remove(count);
        }
    }

    /// Notes some of a bucket's rows as saved. They are in the order of their slots.
    fn account(&mut self, number: usize, epoch: &Epoch, saved: &[Arrival], is_filed: bool) {
        let (rule, floor_ms) = (self.rule, self.floor_ms);
        let time_of = |stamp| floor_ms + Millis::from(rule.offset_ms(stamp));
        let received_of = |after_close_ms: u16| epoch.closed_ms + Millis::from(after_close_ms);
        if saved.is_empty() {
            return;
        }
        let (mut latest, mut first, mut last) = (0, u16::MAX, 0);
        for arrival in saved {
            latest = latest.max(arrival.fix.stamp);
            (first, last) = (first.min(arrival.after_close_ms), last.max(arrival.after_close_ms));
        }
        *self.arrived.entry(epoch.open).or_default() += saved.len();
        let known_ms = self.arrivals.entry(epoch.open).or_insert(Millis::MIN);
        *known_ms = time_of(latest).max(*known_ms);
        if !is_filed {
            return;
        }
        let [first_ms, last_ms] = self.merged_span_ms.unwrap_or([Millis::MAX, Millis::MIN]);
        self.merged_span_ms =
            Some([first_ms.min(received_of(first)), last_ms.max(received_of(last))]);
        let bucket = &self.inbox.buckets[number];
        // The pages have pushed the rows out of the cache.
        let row = |arrival: &Arrival| {
            let fix = Fix::new(time_of(arrival.fix.stamp), arrival.fix.point);
            let fix = bucket.complete(arrival.number as usize, fix);
            (arrival.place.into(), (fix, received_of(arrival.after_close_ms)))
        };
        self.receipts.add(&self.fleet, number, saved.iter().map(row));
    }

    /// The saved fixes that wait for some slots, which are in order. They are by slot and time, each with its
    /// `received`. It reads each bucket once, and merges nothing.
    fn waiting_for(&self, slots: &[Slot]) -> Vec<(Slot, Fix, Millis)> {
        let (open, mut found) = (self.epoch(), Vec::new());
        let bucket_of = |slot: &Slot| *slot as usize / BUCKET_SLOTS;
        for slots in slots.chunk_by(|a, b| bucket_of(a) == bucket_of(b)) {
            let (number, mut is_wanted) = (bucket_of(&slots[0]), [false; BUCKET_SLOTS]);
            slots.iter().for_each(|&slot| is_wanted[slot as usize % BUCKET_SLOTS] = true);
            let bucket = &self.inbox.buckets[number];
            for (at, row) in bucket.rows.iter().enumerate().filter(|it| is_wanted[it.1.place()]) {
                let epoch = self.inbox.epoch_at(&open, bucket, at);
                let slot = (number * BUCKET_SLOTS + row.place()) as Slot;
                found.push((slot, bucket.fix(at, epoch), row.received_ms(epoch)));
            }
        }
        found.sort_by_key(|(slot, fix, _)| (*slot, fix.time_ms));
        found.dedup_by_key(|(slot, fix, _)| (*slot, fix.time_ms));
        found
            .retain(|(slot, fix, _)| self.fleet.fixes(*slot, &self.rule).at(fix.time_ms).is_none());
        found
    }

    /// The saved fixes with alarms that wait, with their vehicles and `received` times.
    pub(super) fn waiting_alarms(&self) -> impl Iterator<Item = (Vehicle, Fix, Millis)> {
        let mut slots = Vec::new();
        for (first, bucket) in (0..).step_by(BUCKET_SLOTS).zip(&self.inbox.buckets) {
            slots.extend(bucket.alarmed_places().map(|place| first + place as Slot));
        }
        slots.sort_unstable();
        let alarmed = self.waiting_for(&slots).into_iter().filter(|it| !it.1.alarms.is_empty());
        alarmed.map(|(slot, fix, at_ms)| {
            (self.fleet.records[slot as usize].vehicle.clone(), fix, at_ms)
        })
    }

    /// A vehicle's recent fixes in time order, uncleaned, and without speed or heading. It searches a part of
    /// the inbox, so for many vehicles [`Self::tracks`] is far quicker.
    pub fn track(&self, vehicle: &[u8]) -> Vec<Fix> {
        self.tracks(&[vehicle]).remove(0)
    }

    /// The same for each of some vehicles.
    pub fn tracks(&self, vehicles: &[impl AsRef<[u8]>]) -> Vec<Vec<Fix>> {
        let slots =
            Vec::from_iter(vehicles.iter().map(|vehicle| self.fleet.find(vehicle.as_ref())));
        let mut in_order = Vec::from_iter(slots.iter().flatten().copied());
        in_order.sort_unstable();
        let waiting = self.waiting_for(&in_order);
        let track = |slot: Slot| {
            let own = waiting[waiting.partition_point(|it| it.0 < slot)..].iter();
            let own =
                own.take_while(|it| it.0 == slot).map(|it| Fix::new(it.1.time_ms, it.1.point));
            let mut track = Vec::from_iter(self.recent(slot).chain(own));
            track.sort_by_key(|fix| fix.time_ms);
            track.drain(..track.partition_point(|fix| fix.time_ms < self.floor_ms));
            track
        };
        slots.into_iter().map(|slot| slot.map(track).unwrap_or_default()).collect()
    }

    /// Whether a vehicle has a recent fix that is later than an instant.
    pub fn has_fix_after(&self, vehicle: &[u8], time_ms: Millis) -> bool {
        let Some(slot) = self.fleet.find(vehicle) else { return false };
        self.fleet.fixes(slot, &self.rule).reaches(self.floor_ms.max(time_ms + 1))
            || self.waiting_for(&[slot]).iter().any(|it| it.1.time_ms > time_ms)
    }

    /// The latest fix, without speed or heading, of each vehicle in some slots that has a recent one.
    pub fn latest(&self, slots: Range<usize>) -> impl Iterator<Item = (&[u8], Fix)> {
        let (slots, open) =
            (slots.start.min(self.slots())..slots.end.min(self.slots()), self.epoch());
        let stored = |slot| self.fleet.fixes(slot as Slot, &self.rule).latest_first().next();
        let mut latest = Vec::from_iter(slots.clone().map(stored));
        for number in slots.start / BUCKET_SLOTS..slots.end.div_ceil(BUCKET_SLOTS) {
            let bucket = &self.inbox.buckets[number];
            for (at, row) in bucket.rows.iter().enumerate() {
                let index = (number * BUCKET_SLOTS + row.place()).wrapping_sub(slots.start);
                let Some(known) = latest.get_mut(index) else { continue };
                let time_ms = row.time_ms(self.inbox.epoch_at(&open, bucket, at));
                if known.is_none_or(|fix| fix.time_ms < time_ms) {
                    *known = Some(Fix::new(time_ms, row.point));
                }
            }
        }
        self.fleet.records[slots].iter().zip(latest).filter_map(|(record, fix)| {
            Some((record.vehicle.as_bytes(), fix.filter(|it| it.time_ms >= self.floor_ms)?))
        })
    }

    /// Gives whether a slot has a row in the inbox.
    pub(super) fn slots_waiting(&self) -> impl Fn(Slot) -> bool + use<> {
        let mut bits = vec![0_u64; self.slots().div_ceil(64)];
        for (first, bucket) in (0..).step_by(BUCKET_SLOTS).zip(&self.inbox.buckets) {
            for slot in bucket.rows.iter().map(|row| first + row.place()) {
                bits[slot / 64] |= 1 << (slot % 64);
            }
        }
        move |slot| bits[slot as usize / 64] >> (slot % 64) & 1 == 1
    }
}
