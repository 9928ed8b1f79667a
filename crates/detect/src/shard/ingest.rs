//! Giving each fix its verdict, and storing the saved ones.
//!
//! A fix costs three dependent cache misses: the index, the record and the fixes. So rows are taken
//! in runs, and each of the three is loaded for the whole run before any row is judged.

use convoy_core::{Fix, FixBatch, Millis, Point, Slice, Verdict};

use super::Shard;
use super::fixes::Window;
use super::fleet::{RUN, Slot};
use super::history::KEYS_MAX;

/// At the usual rates, this sweeps the fleet in the first half of a slice.
const SWEPT_A_ROW: usize = 2;
/// How much a core can expect to keep in its caches.
const CACHE_BYTES: usize = 4 << 20;

/// A fix, its vehicle and its `received` time.
type Row<'a> = (&'a [u8], Fix, Millis);

/// What is the same for every fix received between two seals.
pub(super) struct Epoch {
    window: Window,
    /// The earliest open slice: the first whose view holds these fixes.
    pub open: Slice,
    pub open_ms: Millis,
    pub repeats_from_ms: Millis,
}

/// Refills `run`, and says whether there was anything left.
#[inline]
pub(super) fn take_run<T>(items: &mut impl Iterator<Item = T>, run: &mut Vec<T>) -> bool {
    run.clear();
    run.extend(items.take(RUN));
    !run.is_empty()
}

impl Shard {
    /// Judges a batch in order, and stores the fixes that are [`Verdict::Saved`].
    ///
    /// `received_ms` lies from the close of [`Self::sealed`] to just before the next close.
    /// [`Verdict::Retry`] means that the shard is out of slots, or that detection is further behind
    /// than it can hold: three days with the default settings.
    pub fn ingest(
        &mut self,
        batch: &FixBatch,
        received_ms: Millis,
        each: impl FnMut(&[u8], &Fix, Verdict),
    ) {
        let rows = batch.iter().map(|(vehicle, fix)| (vehicle, fix, received_ms));
        self.ingest_rows(rows, each);
    }

    /// [`Self::ingest`] for checked fixes that each have their own `received` time.
    pub fn ingest_rows<'a>(
        &mut self,
        rows: impl Iterator<Item = Row<'a>>,
        mut each: impl FnMut(&[u8], &Fix, Verdict),
    ) {
        self.pending.forget();
        let (epoch, open) = (self.epoch(), self.sealed + 1);
        let between_closes = self.settings().close_of(self.sealed)..self.settings().close_of(open);
        let (mut rows, mut latest_ms, mut stored) = (rows.fuse(), None, 0);
        let (mut run, mut count) = (Vec::with_capacity(RUN), 0);
        while take_run(&mut rows, &mut run) {
            count += run.len();
            let guesses = self.fleet.guess(run.iter().map(|row| row.0));
            let known = guesses.iter().zip(&run);
            self.fleet.load_shelves(known.filter_map(|(&slot, row)| Some((slot?, row.1.time_ms))));
            for (row, guess) in run.iter().zip(guesses) {
                let (vehicle, fix, received_ms) = row;
                assert!(between_closes.contains(received_ms), "received outside the open epoch");
                let mut slot = self.fleet.confirm(guess, vehicle);
                let verdict = self.judge(&epoch, &mut slot, row);
                let saved = slot.filter(|_| verdict == Verdict::Saved);
                latest_ms = latest_ms.max(saved.map(|_| fix.time_ms));
                stored += usize::from(saved.is_some());
                each(vehicle, fix, verdict);
            }
        }
        self.fleet.sweep(&self.rule, self.floor_ms, count * SWEPT_A_ROW);
        if let Some(latest_ms) = latest_ms {
            self.note_arrival(open, latest_ms, stored);
        }
    }

    /// Whether each row's vehicle has a slot.
    pub fn holds_each(&self, batch: &FixBatch) -> Vec<bool> {
        let (mut rows, mut run) = (batch.iter(), Vec::with_capacity(RUN));
        let mut are_held = Vec::with_capacity(batch.len());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0));
            let slots = run.iter().zip(guesses).map(|(row, it)| self.fleet.confirm(it, row.0));
            are_held.extend(slots.map(|slot| slot.is_some()));
        }
        are_held
    }

    pub(super) fn epoch(&self) -> Epoch {
        let open = self.sealed + 1;
        Epoch {
            window: self.window(),
            open,
            open_ms: self.settings().start_of(open),
            repeats_from_ms: self.repeats_from_ms(),
        }
    }

    /// Gets ready for many fixes at once, by making room for them first. And it loads a small shard
    /// into the cache, if they would touch most of it anyway: memory is ten times as fast in
    /// sequence as at random.
    pub(crate) fn expect_fixes(&mut self, count: usize) {
        if count * 2 >= self.fleet.records.len() && self.fleet.memory_bytes() <= CACHE_BYTES {
            self.fleet.prefetch_whole();
        }
        self.fleet.sweep(&self.rule, self.floor_ms, count * SWEPT_A_ROW);
    }

    /// How far into the open slices a fix is, or why it is not to be saved. `known` gives the position
    /// that its vehicle has for its time.
    #[inline(always)]
    pub(super) fn screen(
        &self,
        epoch: &Epoch,
        fix: &Fix,
        received_ms: Millis,
        known: impl FnOnce() -> Option<Point>,
    ) -> Result<u32, Verdict> {
        if fix.time_ms > received_ms + self.rule.settings.ahead_ms_max {
            return Err(Verdict::Ahead);
        }
        if fix.time_ms < epoch.repeats_from_ms {
            return Err(Verdict::Late);
        }
        if let Some(point) = known() {
            return Err(if point == fix.point { Verdict::Repeat } else { Verdict::Conflict });
        }
        let into_open_ms = u32::try_from(fix.time_ms - epoch.open_ms).or(Err(Verdict::Late))?;
        let fits = fix.time_ms - self.floor_ms < self.rule.span_ms();
        if fits { Ok(into_open_ms) } else { Err(Verdict::Retry) }
    }

    /// Stores a fix if it is to be saved. Only then does a vehicle without a slot get one.
    #[inline(always)]
    pub(super) fn judge(&mut self, epoch: &Epoch, slot: &mut Option<Slot>, row: &Row) -> Verdict {
        let (vehicle, fix, received_ms) = row;
        let rule = &self.rule;
        if slot.is_none() && !self.holding.ranges.has(vehicle) {
            return Verdict::Moved;
        }
        let known = || self.fleet.at((*slot)?, rule, fix.time_ms);
        let into_open_ms = match self.screen(epoch, fix, *received_ms, known) {
            Ok(_) if slot.is_none() && self.is_full() => return Verdict::Retry,
            Ok(into_open_ms) => into_open_ms,
            Err(verdict) => return verdict,
        };
        let slot = *slot.get_or_insert_with(|| self.fleet.add(vehicle));
        let lead = into_open_ms / rule.settings.slice_ms as u32;
        let at = self.fleet.store(slot, rule, fix, lead, self.floor_ms);
        if epoch.open == self.next && self.fleet.fixes(slot, rule).bears_on(at, &epoch.window) {
            self.touched.push(slot);
        }
        Verdict::Saved
    }

    fn is_full(&self) -> bool {
        (self.fleet.len() + 1) * self.shards as usize > KEYS_MAX
    }

    pub(super) fn note_arrival(&mut self, open: Slice, time_ms: Millis, fixes: usize) {
        *self.arrived.entry(open).or_default() += fixes;
        let latest_ms = self.arrivals.entry(open).or_insert(time_ms);
        *latest_ms = time_ms.max(*latest_ms);
    }

    /// Fixes with an earlier time have expired.
    pub fn floor_ms(&self) -> Millis {
        self.floor_ms
    }

    /// After [`Self::load`], the saved fixes received at or after this must be reloaded.
    pub fn reload_from_ms(&self) -> Millis {
        self.floor_ms - self.settings().ahead_ms_max
    }

    /// Gives back fixes that were saved before [`Self::capture`], each once, with their `received`
    /// times. Any order will do, but a vehicle's fixes together and in time order are fastest.
    /// [`Self::tidy`] must follow, at the latest when each vehicle has had three tracks.
    ///
    /// # Panics
    /// If this shard cannot have saved a fix.
    pub fn reload<'a>(&mut self, tracks: impl Iterator<Item = (&'a [u8], &'a [(Fix, Millis)])>) {
        let (rule, floor_ms) = (&self.rule, self.floor_ms);
        let is_recent = |(fix, _): &&(Fix, Millis)| fix.time_ms >= floor_ms;
        let stamp = |(fix, received_ms): &(Fix, Millis)| {
            let settings = &rule.settings;
            let open_ms = settings.start_of(settings.closed_at(*received_ms) + 1);
            let into_open_ms = u32::try_from(fix.time_ms - open_ms).expect("it was not late");
            let in_range = fix.time_ms <= received_ms + settings.ahead_ms_max
                && fix.time_ms - floor_ms < rule.span_ms();
            assert!(in_range, "a reloaded fix is too far ahead");
            rule.stamp(fix, into_open_ms / settings.slice_ms as u32, floor_ms)
        };
        let mut tracks = tracks.filter(|(_, track)| track.iter().any(|row| is_recent(&row))).fuse();
        let (mut run, mut stamped) = (Vec::with_capacity(RUN), Vec::new());
        while take_run(&mut tracks, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|track| track.0));
            self.fleet.load_shelves(guesses.iter().flatten().map(|&slot| (slot, floor_ms)));
            for (&(vehicle, track), guess) in run.iter().zip(guesses) {
                let Some(slot) = self.fleet.confirm(guess, vehicle) else {
                    assert!(self.holding.renumbered_at.is_some(), "a recent fix has no vehicle");
                    continue;
                };
                // A range that has come back brings the fixes that were saved here before it left.
                let is_new = |(fix, _): &&(Fix, Millis)| {
                    self.holding.adopted.is_empty()
                        || self.fleet.fixes(slot, rule).at(fix.time_ms).is_none()
                };
                stamped.clear();
                stamped.extend(track.iter().filter(is_recent).filter(is_new).map(stamp));
                if stamped.is_empty() {
                    continue;
                }
                self.fleet.store_track(slot, rule, &stamped, floor_ms);
                let (_, middle_ms) = track[track.len() - stamped.len().div_ceil(2)];
                *self.arrived.entry(rule.settings.closed_at(middle_ms) + 1).or_default() +=
                    stamped.len();
            }
        }
    }

    /// Frees the memory that [`Self::reload`] has left unused.
    pub fn tidy(&mut self) {
        self.pending.forget();
        self.fleet.lay_out(&self.rule, self.floor_ms);
    }
}
