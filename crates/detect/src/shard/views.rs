//! The recent fixes as they were at an earlier close, for triage.

use std::ops::Range;

use convoy_core::evidence::{Ask, Collector};
use convoy_core::{Fix, Millis, Slice, Vehicle};
use fearless_simd::{Simd, dispatch};

use super::Shard;
use super::fixes::{Stored, Window};
use super::fleet::Slot;
use super::lanes::count_from_end;
use super::page::PAGE_SLOTS;

/// A vehicle's last fix before a slice's end and its first from then on, of which it has `len`.
struct Nearest {
    slot: Slot,
    fixes: [Fix; 2],
    len: usize,
}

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

    /// Those of a vehicle's fixes that a question allows.
    pub fn track_for(&self, vehicle: &Vehicle, ask: &Ask) -> Vec<Fix> {
        let Some(slot) = self.fleet.find(vehicle.as_bytes()) else { return Vec::new() };
        let mut view = self.fleet.fixes(slot, &self.rule).view(&self.window_for(ask));
        view.truncate(view.partition_point(|fix| fix.time_ms < ask.times_ms.end));
        view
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

    /// Counts the vehicles in some slots that are [aside](Collector::count_if_aside), and gives the others.
    pub fn count_those_aside(
        &self,
        slots: Range<usize>,
        collector: &mut Collector,
    ) -> Vec<Vehicle> {
        let mut others = Vec::new();
        let (window, until_ms) = (self.window_for(collector.ask()), collector.ask().times_ms.end);
        let (mut slots, mut found) = (slots.start..slots.end.min(self.slots()), Vec::new());
        while !slots.is_empty() {
            let of_page =
                slots.start..slots.end.min((slots.start + 1).next_multiple_of(PAGE_SLOTS));
            slots.start = of_page.end;
            found.clear();
            dispatch!(self.level, simd => self.find_nearest(simd, of_page, &window, until_ms, &mut found));
            // In a loop of their own, the collector's misses of the cache overlap.
            for Nearest { slot, fixes, len } in &found {
                let vehicle = &self.fleet.records[*slot as usize].vehicle;
                if !collector.count_if_aside(&fixes[..*len], vehicle) {
                    others.push(vehicle.clone());
                }
            }
        }
        others
    }

    /// Adds to `found` those of some slots of one page that have a fix in the view before `until_ms`.
    #[inline(always)]
    fn find_nearest(
        &self,
        simd: impl Simd,
        slots: Range<usize>,
        window: &Window,
        until_ms: Millis,
        found: &mut Vec<Nearest>,
    ) {
        let (pages, number) = (self.fleet.tracks.pages(), slots.start / PAGE_SLOTS);
        let (page, next) = (&*pages[number], &**pages.get(number + 1).unwrap_or(&pages[number]));
        let end_ms = window.seen_end_ms.min(until_ms).max(window.view_from_ms);
        let stamp = self.rule.stamps_before(end_ms, page.base_ms);
        for slot in slots {
            let place = slot % PAGE_SLOTS;
            next.prefetch_share(place);
            let track = page.fixes(place, &self.rule);
            let passed = match track.stored {
                Stored::Narrow(..) => count_from_end(simd, page, place, stamp),
                Stored::Wide(_) => track.stored.count_below(stamp),
            };
            let [before, after] = track.around(window, passed);
            let (fixes, len) = match (before, after.filter(|fix| fix.time_ms < until_ms)) {
                (Some(before), Some(after)) => ([before, after], 2),
                (Some(only), None) | (None, Some(only)) => ([only; 2], 1),
                (None, None) => continue,
            };
            found.push(Nearest { slot: slot as Slot, fixes, len });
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
