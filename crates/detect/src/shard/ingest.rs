//! Giving each fix its verdict, and putting the timely ones in the inbox.
//!
//! A verdict depends only on the vehicle's own earlier fixes, and new vehicles get their slots in the log's
//! order. So a copy that gives no verdicts can leave the repeats to the merge, and ends up with the same.

use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};

use super::fleet::{RUN, Slot};
use super::heads::{Heads, Marker};
use super::history::KEYS_MAX;
use super::inbox::{Epoch, Inbox, TooLong};
use super::packed::Block;
use super::tracks::BUCKET_SLOTS;
use super::{PackedFixes, Shard};
use crate::blocks::BLOCK_LEN;

/// Appending so many fixes takes about as long as judging one.
const APPENDS_A_FIX: usize = 4;

/// A fix, its vehicle and its `received` time.
type Row<'a> = (&'a [u8], Fix, Millis);

/// What is the same for all fixes that were received at one time.
#[derive(Clone, Copy)]
struct Intake {
    epoch: Epoch,
    received_ms: Millis,
    /// A fix is saved if its time is new and among these.
    timely_ms: [Millis; 2],
    /// Whether the saved ones get receipts.
    is_filed: bool,
}

impl Intake {
    #[inline(always)]
    fn is_timely(&self, fix: &Fix) -> bool {
        (self.timely_ms[0] <= fix.time_ms) && (fix.time_ms <= self.timely_ms[1])
    }
}

/// Refills `run`, and says whether there was anything left.
#[inline]
pub(super) fn take_run<T>(items: &mut impl Iterator<Item = T>, run: &mut Vec<T>) -> bool {
    run.clear();
    run.extend(items.take(RUN));
    !run.is_empty()
}

/// Appends a block's timely fixes.
#[inline(never)]
fn append_block(inbox: &mut Inbox, intake: Intake, block: &Block) {
    let (mut buckets, is_bare) =
        (inbox.appender(intake.epoch, intake.received_ms), block.is_bare());
    for (row, slot) in block.slots().enumerate() {
        let fix = block.bare_fix(row);
        if intake.is_timely(&fix) {
            let bucket = buckets.push(slot, &fix, None);
            if !is_bare {
                bucket.describe_last(&block.fix(row));
            }
        }
    }
}

/// Appends those of a block's fixes that are timely and surely new. It lists the rows of the others, and says how
/// many they are. No fix with the vehicle and the time of one of those is appended after it.
#[inline(never)]
fn append_new(
    inbox: &mut Inbox,
    (intake, mut heads): (Intake, Marker),
    block: &Block,
    doubtful: &mut [u8; BLOCK_LEN],
) -> usize {
    let (mut buckets, is_bare) =
        (inbox.appender(intake.epoch, intake.received_ms), block.is_bare());
    let (coming, mut count) = (block.coming_slots(), 0);
    for (row, slot) in block.slots().enumerate() {
        heads.prefetch(coming[row], block.slot((row + 8) % BLOCK_LEN));
        let fix = block.bare_fix(row);
        if intake.is_timely(&fix)
            && let Some(head) = heads.mark_if_new(slot, fix.time_ms)
        {
            let bucket = buckets.push(slot, &fix, Some(&mut head.last_row));
            if !is_bare {
                bucket.describe_last(&block.fix(row));
            }
        } else {
            doubtful[count] = row as u8;
            count += 1;
        }
    }
    count
}

impl Shard {
    /// Judges a batch in order, and stores the fixes that are [`Verdict::Saved`]. They get no receipts.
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
        self.merge();
        let (epoch, mut heads) = (self.epoch(), self.take_heads());
        let between_closes = epoch.closed_ms..self.settings().close_of(epoch.open);
        let (mut rows, mut run) = (rows.fuse(), Vec::with_capacity(RUN));
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0), Some(&heads));
            for (&(vehicle, fix, received_ms), guess) in run.iter().zip(guesses) {
                assert!(between_closes.contains(&received_ms), "received outside the open epoch");
                let intake = self.intake(epoch, received_ms, false);
                let verdict = match self.slot_for(&intake, (vehicle, &fix), guess, Some(&mut heads))
                {
                    Ok(slot) => self.judge(&intake, &mut heads, slot, &fix),
                    Err(verdict) => verdict,
                };
                each(vehicle, &fix, verdict);
            }
        }
        heads.is_in_use = true;
        self.heads = Some(heads);
        self.merge_buckets(0..self.inbox.buckets.len(), false);
    }

    /// Takes an entry, and returns its fixes' verdicts. Those of the named ones come last. The saved ones wait
    /// for a merge.
    pub fn judge_packed(&mut self, fixes: &PackedFixes) -> Vec<Verdict> {
        let intake = self.intake(self.epoch(), self.received_ms(fixes), true);
        let (mut heads, mut blocks) = (self.take_heads(), self.unpack(fixes));
        let mut verdicts = Vec::with_capacity(fixes.len_max());
        blocks.coming_slots()[..fixes.slotted().min(BLOCK_LEN)]
            .iter()
            .for_each(|&it| heads.prefetch(it));
        while let Some(block) = blocks.next() {
            let first = verdicts.len();
            verdicts.resize(first + block.len(), Verdict::Saved);
            self.judge_block(&intake, &mut heads, block, &mut verdicts[first..]);
        }
        verdicts.resize(fixes.slotted(), self.void_verdict(fixes));

        let (mut rows, mut run) = (fixes.named_rows(), Vec::new());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0), Some(&heads));
            for ((vehicle, fix), guess) in run.iter().zip(guesses) {
                verdicts.push(
                    match self.slot_for(&intake, (vehicle, fix), guess, Some(&mut heads)) {
                        Ok(slot) => self.judge(&intake, &mut heads, slot, fix),
                        Err(verdict) => verdict,
                    },
                );
            }
        }
        heads.is_in_use = true;
        self.heads = Some(heads);
        if self.overfills_inbox(0) {
            self.merge();
        }
        verdicts
    }

    /// Takes an entry whose verdicts nobody awaits. It reads nothing of the vehicles that have a slot in it.
    pub fn take_packed(&mut self, fixes: &PackedFixes) {
        // A leader's caller may have given up. Its heads would have to be made again for the next.
        if let Some(is_in_use) = self.heads.as_ref().map(|heads| heads.is_in_use) {
            self.judge_packed(fixes);
            return self.heads.iter_mut().for_each(|heads| heads.is_in_use = is_in_use);
        }
        let intake = self.intake(self.epoch(), self.received_ms(fixes), true);
        let mut blocks = self.unpack(fixes);
        while let Some(block) = blocks.next() {
            append_block(&mut self.inbox, intake, block);
        }
        let (mut rows, mut run) = (fixes.named_rows(), Vec::new());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0), None);
            for ((vehicle, fix), guess) in run.iter().zip(guesses) {
                if let Ok(slot) = self.slot_for(&intake, (vehicle, fix), guess, None) {
                    self.append(&intake, slot, fix);
                }
            }
        }
        if self.overfills_inbox(0) {
            self.merge();
        }
    }

    /// About how long it takes to take an entry, with or without its verdicts, as a count of fixes.
    pub fn entry_cost(&self, fixes: &PackedFixes, with_verdicts: bool) -> usize {
        match self.heads {
            _ if self.overfills_inbox(fixes.len_max()) => usize::MAX,
            Some(_) => fixes.len_max(),
            None if with_verdicts => fixes.len_max() + self.slots(),
            None => fixes.len_max() - fixes.slotted() + fixes.slotted() / APPENDS_A_FIX,
        }
    }

    /// Whether each row's vehicle has a slot.
    pub fn holds_each(&self, batch: &FixBatch) -> Vec<bool> {
        let (mut rows, mut run) = (batch.iter(), Vec::with_capacity(RUN));
        let mut are_held = Vec::with_capacity(batch.len());
        while take_run(&mut rows, &mut run) {
            let guesses = self.fleet.guess(run.iter().map(|row| row.0), None);
            let slots = run.iter().zip(guesses).map(|(row, it)| self.fleet.confirm(it, row.0));
            are_held.extend(slots.map(|slot| slot.is_some()));
        }
        are_held
    }

    pub(super) fn epoch(&self) -> Epoch {
        Epoch::after(self.settings(), self.sealed)
    }

    #[inline(always)]
    fn intake(&self, epoch: Epoch, received_ms: Millis, is_filed: bool) -> Intake {
        let stamped_through_ms = self.floor_ms + self.rule.span_ms() - 1;
        let last_ms = stamped_through_ms.min(received_ms + self.settings().ahead_ms_max);
        Intake { epoch, received_ms, timely_ms: [epoch.open_ms, last_ms], is_filed }
    }

    /// The slot of a named fix's vehicle, or the fix's verdict. A new vehicle gets a slot only for a fix that is saved.
    #[inline(always)]
    fn slot_for(
        &mut self,
        intake: &Intake,
        (vehicle, fix): (&[u8], &Fix),
        guess: Option<Slot>,
        heads: Option<&mut Heads>,
    ) -> Result<Slot, Verdict> {
        if let Some(slot) = self.fleet.confirm(guess, vehicle) {
            return Ok(slot);
        }
        if !self.holding.ranges.has(vehicle) {
            return Err(Verdict::Moved);
        }
        if !intake.is_timely(fix) {
            return Err(self.refusal(intake, fix));
        }
        if (self.fleet.len() + 1) * self.shards as usize > KEYS_MAX {
            return Err(Verdict::Retry);
        }
        let slot = self.fleet.add(vehicle);
        self.inbox.resize(self.slots());
        heads.into_iter().for_each(|heads| heads.resize(self.slots()));
        Ok(slot)
    }

    #[inline(always)]
    fn append(&mut self, intake: &Intake, slot: Slot, fix: &Fix) {
        if intake.is_timely(fix) {
            self.inbox.push(&intake.epoch, slot, (fix, intake.received_ms), None);
        }
    }

    /// Puts right those of a block's verdicts that are not [`Verdict::Saved`].
    fn judge_block(
        &mut self,
        intake: &Intake,
        heads: &mut Heads,
        block: &Block,
        verdicts: &mut [Verdict],
    ) {
        let mut rows = [0; BLOCK_LEN];
        let count = append_new(&mut self.inbox, (*intake, heads.marker()), block, &mut rows);
        let doubtful = rows[..count].iter().map(|&row| (usize::from(row), block.slot(row.into())));
        // After an outage they are many, and each search alone would wait for memory three times.
        for (_, slot) in doubtful.clone() {
            self.fleet.tracks.prefetch_place(slot);
            self.inbox.prefetch(slot, heads.last_row(slot));
        }
        doubtful.clone().for_each(|(_, slot)| self.fleet.prefetch_fixes(slot));
        for (row, slot) in doubtful {
            verdicts[row] = self.judge(intake, heads, slot, &block.fix(row));
        }
    }

    /// Puts a fix in the inbox if it is to be saved.
    #[inline(always)]
    fn judge(&mut self, intake: &Intake, heads: &mut Heads, slot: Slot, fix: &Fix) -> Verdict {
        if (!intake.is_timely(fix) | heads.may_have(slot, fix.time_ms))
            && let Some(verdict) = self.objection(intake, heads, slot, *fix)
        {
            return verdict;
        }
        let last_row = &mut heads.mark(slot, fix.time_ms).last_row;
        self.inbox.push(&intake.epoch, slot, (fix, intake.received_ms), Some(last_row));
        Verdict::Saved
    }

    /// Why a fix is not to be saved, if it is not.
    #[inline(never)]
    fn objection(
        &mut self,
        intake: &Intake,
        heads: &Heads,
        slot: Slot,
        fix: Fix,
    ) -> Option<Verdict> {
        let told_ms = self.repeats_from_ms()..=intake.received_ms + self.settings().ahead_ms_max;
        if told_ms.contains(&fix.time_ms)
            && heads.may_have(slot, fix.time_ms)
            && let Some(known) = self.position_at(intake, (slot, heads.last_row(slot)), fix.time_ms)
        {
            return Some(if known == fix.point { Verdict::Repeat } else { Verdict::Conflict });
        }
        (!intake.is_timely(&fix)).then(|| self.refusal(intake, &fix))
    }

    /// The verdict of a fix that is neither timely nor known.
    fn refusal(&self, intake: &Intake, fix: &Fix) -> Verdict {
        if fix.time_ms > intake.received_ms + self.settings().ahead_ms_max {
            Verdict::Ahead
        } else if fix.time_ms < intake.epoch.open_ms {
            Verdict::Late
        } else {
            Verdict::Retry
        }
    }

    /// The position that a slot has for an instant, stored or waiting.
    fn position_at(
        &mut self,
        intake: &Intake,
        (slot, last_row): (Slot, u32),
        time_ms: Millis,
    ) -> Option<Point> {
        let waiting =
            self.inbox.find(&intake.epoch, (slot, last_row), time_ms).unwrap_or_else(|TooLong| {
                let bucket = slot as usize / BUCKET_SLOTS;
                self.merge_buckets(bucket..bucket + 1, intake.is_filed);
                None
            });
        self.fleet.fixes(slot, &self.rule).at(time_ms).or(waiting)
    }
}
