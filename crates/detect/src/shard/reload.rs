//! Giving a shard back the fixes that its snapshot leaves out.

use convoy_core::{Fix, Millis, Slice};

use super::Shard;
use super::fleet::RUN;
use super::form::Stamped;
use super::ingest::take_run;
use super::merge::{Arrival, Merge};
use super::tracks::{BUCKET_SLOTS, Sorted};

impl Shard {
    /// Fixes with an earlier time have expired.
    pub fn floor_ms(&self) -> Millis {
        self.floor_ms
    }

    /// After [`Self::load`], the saved fixes received at or after this must be reloaded.
    pub fn reload_from_ms(&self) -> Millis {
        self.floor_ms - self.settings().ahead_ms_max
    }

    /// Gives back fixes that were saved before [`Self::capture`], with their `received` times. Any order
    /// will do, but each vehicle's in time order are fastest. They take 20 bytes each until [`Self::tidy`],
    /// which must follow before anything else.
    ///
    /// # Panics
    /// If this shard cannot have saved a fix.
    pub fn reload<'a>(&mut self, tracks: impl Iterator<Item = (&'a [u8], &'a [(Fix, Millis)])>) {
        let (rule, floor_ms) = (self.rule, self.floor_ms);
        let (settings, floor_slice) = (rule.settings, rule.settings.slice_of(floor_ms));
        let is_recent = |(fix, _): &&(Fix, Millis)| fix.time_ms >= floor_ms;
        // Both times count from just before the floor, since a division of 32 bits is the quicker.
        let closed = settings.closed_at(floor_ms - settings.ahead_ms_max);
        let slices_in = |span_ms: Millis| {
            u32::try_from(span_ms).expect("a reloaded fix is timely") / settings.slice_ms as u32
        };
        let arrival = |place: usize, (fix, received_ms): &(Fix, Millis)| {
            let in_range = fix.time_ms <= received_ms + settings.ahead_ms_max
                && fix.time_ms - floor_ms < rule.span_ms();
            assert!(in_range, "a reloaded fix is too far ahead");
            let slice = slices_in(fix.time_ms - settings.start_of(floor_slice));
            let open = closed + 1 + Slice::from(slices_in(received_ms - settings.close_of(closed)));
            let lead =
                u32::try_from(floor_slice + Slice::from(slice) - open).expect("it was not late");
            let stamp = rule.stamp((fix.time_ms - floor_ms) as u32, lead);
            let slice = slice.min(32) as u16;
            Arrival {
                fix: Stamped { stamp, point: fix.point },
                number: 0,
                place: place as u16,
                slice,
                after_close_ms: 0,
            }
        };
        self.reloaded.resize_with(self.slots().div_ceil(BUCKET_SLOTS), Vec::new);
        let mut tracks = tracks.filter(|(_, track)| track.iter().any(|row| is_recent(&row))).fuse();
        let mut run = Vec::with_capacity(RUN);
        while take_run(&mut tracks, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|track| track.0), None);
            for (&(vehicle, track), guess) in run.iter().zip(guesses) {
                let Some(slot) = self.fleet.confirm(guess, vehicle).map(|slot| slot as usize)
                else {
                    assert!(self.holding.renumbered_at.is_some(), "a recent fix has no vehicle");
                    continue;
                };
                let bucket = &mut self.reloaded[slot / BUCKET_SLOTS];
                let (before, recent) = (bucket.len(), track.iter().filter(is_recent));
                bucket.extend(recent.map(|row| arrival(slot % BUCKET_SLOTS, row)));
                let count = bucket.len() - before;
                let (_, middle_ms) = track[track.len() - count.div_ceil(2)];
                *self.arrived.entry(settings.closed_at(middle_ms) + 1).or_default() += count;
            }
        }
    }

    /// Stores what [`Self::reload`] was given. A range that has come back brings the fixes that were saved
    /// here before it left, and those are dropped as repeats.
    pub fn tidy(&mut self) {
        self.heads = None;
        let (mut merge, mut sorted) =
            (Merge::new(self.level, &self.rule, self.floor_ms, self.floor_ms), Sorted::default());
        for (number, arrivals) in
            std::mem::take(&mut self.reloaded).into_iter().enumerate().filter(|it| !it.1.is_empty())
        {
            self.fleet.tracks.merge(
                number,
                arrivals.iter().copied(),
                (&mut merge, &mut sorted),
                |_, _, _, _| {},
            );
        }
    }
}
