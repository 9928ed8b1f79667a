//! Giving fixes their verdicts before they are stored.
//!
//! Storing a fix alone costs several cache misses, and storing many in slot order costs almost none. So
//! a leader lets its entries wait in a [`Backlog`] too, and only notes which fixes they will save.
//! It keeps 16 bytes a vehicle, which show for nearly every fix that its time is new. Only a repeat, or a
//! fix that comes out of order within a second of another, needs the track or the notes.
//!
//! The notes are no part of the state. Every replica judges an entry when it stores it, by the same rule.

use convoy_core::{Fix, Millis, Point, Verdict};
use foldhash::HashMap;

use super::fleet::Slot;
use super::ingest::{Epoch, take_run};
use super::{Backlog, PackedFixes, Shard};
use convoy_core::prefetch::prefetch;

/// A vehicle's further notes are hashed, so that no search is long.
const CHAIN_MAX: u32 = 31;

/// A bit of [`Head::ticks`] stands for 2^10 ms.
const TICK_SHIFT: u32 = 10;
/// Heads start afresh before their times or numbers can overflow.
const AGE_MS_MAX: Millis = 1 << 30;
const CLEARED_MAX: u32 = 1 << 26;

/// The fixes that a backlog will save.
#[derive(Clone, Default)]
pub(super) struct Pending {
    /// Times count from here, which is before any that is told from a repeat.
    base_ms: Millis,
    /// By slot.
    heads: Vec<Head>,
    notes: Vec<Note>,
    /// How many notes there were before these. Numbering runs on, so that no head need be cleared.
    cleared: u32,
    overflow: HashMap<(Slot, u32), Point>,
}

/// When a vehicle may have fixes, stored or pending.
#[derive(Clone, Copy, Default)]
#[repr(align(16))]
struct Head {
    /// A bit for each tick, back from the latest time. 0 until the track has been read.
    ticks: u64,
    latest_ms: u32,
    /// The number of its last note, from 1, above the length of its chain.
    chain: u32,
}

impl Head {
    #[inline(always)]
    fn ticks_back(&self, time_ms: u32) -> u32 {
        (self.latest_ms >> TICK_SHIFT).wrapping_sub(time_ms >> TICK_SHIFT)
    }

    #[inline(always)]
    fn may_have(&self, time_ms: u32) -> bool {
        (time_ms <= self.latest_ms)
            & ((!self.ticks).unbounded_shr(self.ticks_back(time_ms)) & 1 == 0)
    }

    #[inline(always)]
    fn mark(&mut self, time_ms: u32) {
        let before_ms = self.latest_ms;
        self.latest_ms = before_ms.max(time_ms);
        self.ticks = self.ticks.unbounded_shl(self.ticks_back(before_ms))
            | 1_u64.unbounded_shl(self.ticks_back(time_ms));
    }
}

#[derive(Clone)]
struct Note {
    time_ms: u32,
    point: Point,
    before: u32,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.notes.len() + self.overflow.len()
    }

    pub fn memory_bytes(&self) -> usize {
        super::allocated(&self.heads) + super::allocated(&self.notes)
    }

    /// Drops the notes, whose fixes are being stored.
    pub fn clear(&mut self) {
        self.cleared += std::mem::take(&mut self.notes).len() as u32;
        self.overflow = HashMap::default();
    }

    /// Drops all, for fixes are being stored that it has not seen.
    pub fn forget(&mut self) {
        assert!(self.notes.is_empty(), "the backlog is stored first");
        if !self.heads.is_empty() {
            *self = Self::default();
        }
    }

    /// Gets ready for times from `from_ms` on. That moves only while there are no notes.
    fn begin(&mut self, from_ms: Millis) {
        let is_old = from_ms - self.base_ms > AGE_MS_MAX || self.cleared > CLEARED_MAX;
        if self.heads.is_empty() || is_old {
            self.forget();
            self.base_ms = from_ms - 1;
        }
    }

    /// A head's last note, and how many it has.
    #[inline(always)]
    fn chain(&self, slot: Slot) -> (u32, u32) {
        let chain = self.heads[slot as usize].chain;
        let note = chain / (CHAIN_MAX + 1);
        (note, chain % (CHAIN_MAX + 1) * u32::from(note > self.cleared))
    }

    fn at(&self, slot: Slot, time_ms: u32) -> Option<Point> {
        let (mut number, chained) = self.chain(slot);
        for _ in 0..chained {
            let note = &self.notes[(number - self.cleared - 1) as usize];
            if note.time_ms == time_ms {
                return Some(note.point);
            }
            number = note.before;
        }
        self.overflow.get(&(slot, time_ms)).copied()
    }

    #[inline(always)]
    fn add(&mut self, slot: Slot, time_ms: u32, point: Point) {
        let ((before, chained), head) = (self.chain(slot), &mut self.heads[slot as usize]);
        head.mark(time_ms);
        if chained < CHAIN_MAX {
            self.notes.push(Note { time_ms, point, before });
            head.chain = (self.cleared + self.notes.len() as u32) * (CHAIN_MAX + 1) + chained + 1;
        } else {
            self.overflow.insert((slot, time_ms), point);
        }
    }

    #[cold]
    fn read_track(&mut self, slot: Slot, track: impl Iterator<Item = Fix>) {
        if slot as usize >= self.heads.len() {
            let len = slot as usize + slot as usize / 32 + 16;
            self.heads.reserve_exact(len - self.heads.len());
            self.heads.resize(len, Head::default());
        }
        track.for_each(|fix| self.heads[slot as usize].mark((fix.time_ms - self.base_ms) as u32));
    }
}

impl Shard {
    /// Adds an entry to the backlog, and returns the verdicts that its fixes will get. Those of the
    /// named ones come last. A new vehicle's first fix is stored at once, and `saved` gets it as in
    /// [`Self::ingest_backlog`].
    pub fn judge_packed(
        &mut self,
        backlog: &mut Backlog,
        fixes: PackedFixes,
        mut saved: impl FnMut(&[u8], &Fix, Millis),
    ) -> Vec<Verdict> {
        if backlog.has_unjudged {
            self.ingest_backlog(backlog, &mut saved);
        }
        let (epoch, at_ms) = (self.epoch(), self.received_ms(&fixes));
        self.pending.begin(epoch.repeats_from_ms);
        let (mut verdicts, mut blocks) = (Vec::with_capacity(fixes.len_max()), self.unpack(&fixes));
        while let Some(block) = blocks.next() {
            for slot in block.slots() {
                prefetch(self.pending.heads.as_ptr().wrapping_add(slot as usize));
            }
            for (row, slot) in block.slots().enumerate() {
                verdicts.push(self.foresee(&epoch, slot, &block.bare_fix(row), at_ms));
            }
        }
        verdicts.resize(fixes.slotted(), self.void_verdict(&fixes));

        let (mut rows, mut run) = (fixes.named_rows(), Vec::new());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0));
            for (&(vehicle, fix), guess) in run.iter().zip(guesses) {
                verdicts.push(match self.fleet.confirm(guess, vehicle) {
                    Some(slot) => self.foresee(&epoch, slot, &fix, at_ms),
                    None => self.welcome(&epoch, &(vehicle, fix, at_ms), &mut saved),
                });
            }
        }
        backlog.push(fixes.clone());
        backlog.has_unjudged = false;
        verdicts
    }

    /// Judges and stores the fix of a vehicle that has no slot.
    pub(super) fn welcome(
        &mut self,
        epoch: &Epoch,
        row: &(&[u8], Fix, Millis),
        saved: &mut impl FnMut(&[u8], &Fix, Millis),
    ) -> Verdict {
        let mut added = None;
        let verdict = self.judge(epoch, &mut added, row);
        if let Some(slot) = added {
            if let Some(head) = self.pending.heads.get_mut(slot as usize) {
                *head = Head::default();
            }
            self.note_arrival(epoch.open, row.1.time_ms, 1);
            self.receipts.push(&self.fleet, slot, &row.1, row.2);
            saved(row.0, &row.1, row.2);
        }
        verdict
    }

    #[inline(always)]
    fn foresee(&mut self, epoch: &Epoch, slot: Slot, fix: &Fix, received_ms: Millis) -> Verdict {
        if self.pending.heads.get(slot as usize).is_none_or(|head| head.ticks == 0) {
            let track = self.fleet.fixes(slot, &self.rule).since(epoch.repeats_from_ms);
            self.pending.read_track(slot, track);
        }
        let time_ms = (fix.time_ms - self.pending.base_ms) as u32;
        let known = || {
            self.pending.heads[slot as usize].may_have(time_ms).then_some(())?;
            self.pending.at(slot, time_ms).or_else(|| self.fleet.at(slot, &self.rule, fix.time_ms))
        };
        match self.screen(epoch, fix, received_ms, known) {
            Ok(_) => self.pending.add(slot, time_ms, fix.point),
            Err(verdict) => return verdict,
        }
        Verdict::Saved
    }
}
