//! The recent fixes as they were at an earlier close, for triage.

use std::ops::Range;

use convoy_core::evidence::{Ask, Collector};
use convoy_core::{Fix, Slice, Vehicle};

use super::Shard;
use super::fixes::Window;
use super::fleet::Slot;
use super::page::PAGE_SLOTS;

impl Shard {
    /// Whether it still has every fix that a question allows. Those of sealed slices must have been merged.
    pub fn remembers(&self, ask: &Ask) -> bool {
        ask.slice <= self.sealed && ask.times_ms.start >= self.floor_ms && !ask.with_speeds
    }

    /// Whether it saved a fix between a remembered slice's close and the one before.
    pub fn has_saved_for(&self, slice: Slice) -> bool {
        self.arrivals.contains_key(&slice)
    }

    fn window_for(&self, ask: &Ask) -> Window {
        let (view_from_ms, seen_end_ms) = (ask.times_ms.start, self.settings().end_of(ask.slice));
        Window { view_from_ms, seen_end_ms, ..self.window() }
    }

    fn view_for(&self, slot: Slot, ask: &Ask) -> Vec<Fix> {
        let mut view = self.fleet.fixes(slot, &self.rule).view(&self.window_for(ask));
        view.truncate(view.partition_point(|fix| fix.time_ms < ask.times_ms.end));
        view
    }

    /// Hands over the tracks of some vehicles.
    pub fn collect_tracks(&self, vehicles: &[Vehicle], collector: &mut Collector) {
        for vehicle in vehicles {
            let Some(slot) = self.fleet.find(vehicle.as_bytes()) else { continue };
            collector.keep(vehicle, self.view_for(slot, collector.ask()));
        }
    }

    /// The recent fixes of each vehicle that has one in some slices, and also has `quiet` of those
    /// slices in a row without any.
    pub fn pausing(
        &self,
        slices: Range<Slice>,
        quiet: Slice,
    ) -> impl Iterator<Item = (Vehicle, Vec<Fix>)> {
        assert_eq!(self.waiting_sealed(), 0, "the sealed slices' fixes are merged first");
        let settings = self.settings();
        let (count, is_remembered) =
            (slices.end - slices.start, settings.start_of(slices.start) >= self.floor_ms);
        let asked = !u32::MAX.unbounded_shl(count as u32);
        // Each shift doubles the length of the runs that are left, up to that of a pause.
        let shifts = [1, 2, 4, 8, 16].map(|length| (quiet - length).clamp(0, length) as u32);
        let are_bits_useless = count > u32::BITS.into() || !is_remembered;
        let may_pause = |heard: u32| {
            let in_a_row = shifts.iter().fold(!heard & asked, |run, shift| run & run >> shift);
            (in_a_row != 0) | are_bits_useless
        };
        let doubtful = self.fleet.tracks.select_heard(&self.rule, slices.start, may_pause);
        let pauses = move |slot: &Slot| {
            let fixes = self.fleet.fixes(*slot, &self.rule);
            let next_heard = |from: Slice| {
                let next = fixes.since(settings.start_of(from).max(self.floor_ms)).next();
                next.map_or(Slice::MAX, |fix| settings.slice_of(fix.time_ms))
            };
            let (mut from, mut heard) = (slices.start, next_heard(slices.start));
            if heard >= slices.end {
                return false;
            }
            while heard < from + quiet {
                from = heard + 1;
                if from + quiet > slices.end {
                    return false;
                }
                heard = next_heard(from);
            }
            true
        };
        let track =
            |slot| (self.fleet.records[slot as usize].vehicle.clone(), self.recent(slot).collect());
        doubtful.into_iter().filter(pauses).map(track)
    }

    /// Has the vehicles in some slots counted.
    pub fn collect_counts(&self, slots: Range<usize>, collector: &mut Collector) {
        let (window, until_ms) = (self.window_for(collector.ask()), collector.ask().times_ms.end);
        let pages = self.fleet.tracks.pages();
        for slot in slots.start..slots.end.min(self.slots()) {
            pages.get(slot / PAGE_SLOTS + 1).inspect(|next| next.prefetch_share(slot % PAGE_SLOTS));
            let (fixes, vehicle) =
                (self.fleet.fixes(slot as Slot, &self.rule), &self.fleet.records[slot].vehicle);
            let [before, after] = fixes.around(&window, window.seen_end_ms.min(until_ms));
            let nearest = match (before, after.filter(|fix| fix.time_ms < until_ms)) {
                (Some(before), Some(after)) => &[before, after][..],
                (Some(only), None) | (None, Some(only)) => &[only],
                (None, None) => continue,
            };
            if !collector.count_if_aside(nearest, vehicle) {
                collector.count(&self.view_for(slot as Slot, collector.ask()), || vehicle.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{FixBatch, Point, Settings};

    use super::*;

    #[test]
    fn a_shard_that_misses_slices_still_knows_in_which_it_saved_fixes() {
        let settings = Settings::default();
        let (mut shard, mut batch) = (Shard::new(settings, 0, 1, 100), FixBatch::default());
        let now_ms = settings.close_of(100) - 1;
        batch.push(b"truck", &Fix::new(now_ms, Point::from_degrees(1.0, 1.0))).unwrap();
        shard.ingest(&batch, now_ms, |_, _, _| {});
        for next in 101..105 {
            shard.forget_until(next);
            assert_eq!(Vec::from_iter((99..110).filter(|it| shard.has_saved_for(*it))), [100]);
            shard.seal(next);
            assert_eq!((shard.next(), shard.idle()), (next, false));
        }
    }
}
