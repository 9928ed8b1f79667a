//! Storing many entries' fixes at once, in slot order, on a replica whose verdicts nobody awaits.
//!
//! One entry's fixes lie far apart, and each misses the cache twice. A few seconds' worth touch
//! much of the fleet, so in slot order they read memory nearly in sequence. The result is the same:
//! a verdict depends only on the vehicle's own earlier fixes, and new vehicles keep their order.

use convoy_core::{Fix, Millis, Verdict};

use super::Shard;
use super::ingest::{SlotRow, take_run};
use super::packed::PackedFixes;

/// The records and fixes of so many slots fit a core's cache.
const BUCKET_SLOTS: usize = 512;

/// Committed entries that a shard has yet to take in. It must do so before it is sealed or advanced.
#[derive(Default)]
pub struct Backlog {
    entries: Vec<PackedFixes>,
    len_max: usize,
}

impl Backlog {
    pub fn push(&mut self, fixes: PackedFixes) {
        self.len_max += fixes.len_max();
        self.entries.push(fixes);
    }

    /// It has at most this many fixes.
    pub fn len_max(&self) -> usize {
        self.len_max
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

impl Shard {
    /// Empties a backlog, with the same effect as [`Self::ingest_packed`] for each entry.
    pub fn ingest_backlog(
        &mut self,
        backlog: &mut Backlog,
        mut saved: impl FnMut(&[u8], &mut u64, &Fix, Millis),
    ) {
        if backlog.is_empty() {
            return;
        }
        let mut each = |vehicle: &[u8], fix: &Fix, at_ms, _: Verdict, memo: Option<&mut u64>| {
            if let Some(memo) = memo {
                saved(vehicle, memo, fix, at_ms);
            }
        };
        let Backlog { entries, len_max } = std::mem::take(backlog);
        let mut buckets = Buckets::new(self.slots(), len_max);
        for fixes in entries {
            self.unpack(&fixes, |row| buckets.push(row));
            self.deal_named(&fixes, &mut buckets, &mut each);
        }
        for (number, rows) in buckets.0.into_iter().enumerate() {
            let unswept = ((number + 1) * BUCKET_SLOTS).saturating_sub(self.fleet.swept());
            self.fleet.sweep(&self.rule, self.floor_ms, unswept);
            self.ingest_slots(&rows, &mut each);
        }
    }

    /// Judges the fixes of vehicles that have no slot, and puts the other named ones in buckets.
    fn deal_named(
        &mut self,
        fixes: &PackedFixes,
        buckets: &mut Buckets,
        each: &mut impl FnMut(&[u8], &Fix, Millis, Verdict, Option<&mut u64>),
    ) {
        let at_ms = self.received_ms(fixes);
        let received_after_ms = (at_ms - self.settings().close_of(self.sealed)) as u32;
        let (mut rows, mut run, mut new) = (fixes.named_rows(), Vec::new(), Vec::new());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0));
            for (&(vehicle, fix), guess) in run.iter().zip(guesses) {
                match self.fleet.confirm(guess, vehicle) {
                    Some(slot) => buckets.push(SlotRow { slot, received_after_ms, fix }),
                    None => new.push((vehicle, fix, at_ms)),
                }
            }
        }
        self.ingest_rows(new.into_iter(), |id, fix, verdict, memo| {
            each(id, fix, at_ms, verdict, memo)
        });
    }
}

/// Fixes by ranges of slots, each in the log's order.
struct Buckets(Vec<Vec<SlotRow>>);

impl Buckets {
    fn new(slots: usize, fixes: usize) -> Self {
        let count = slots.div_ceil(BUCKET_SLOTS);
        Self((0..count).map(|_| Vec::with_capacity(fixes / count * 5 / 4)).collect())
    }

    #[inline]
    fn push(&mut self, row: SlotRow) {
        let number = row.slot as usize / BUCKET_SLOTS;
        if number >= self.0.len() {
            self.0.resize_with(number + 1, Vec::new);
        }
        self.0[number].push(row);
    }
}
