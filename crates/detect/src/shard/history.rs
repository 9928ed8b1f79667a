//! Each slot's cluster labels over the last `D` slices, where `D` slices make a group.
//!
//! Chaining reads only the oldest label and sums over the others, and most labels are the same as
//! in the slice before. So the history is the oldest column plus each later slice's changes, just as
//! they came through the log. The sums roll: a slice adds its own share and takes away the oldest.
//!
//! Where a second judgement counts from `R` slices later, there are two chains: the second marks up to
//! slice `n-R`, and the first marks from there on. The groups of `n-1` went by the first mark of
//! `n-R`, and those of `n` go by the second. So the sums leave that slice out.

mod keyed;
mod legacy;
mod table;

use std::collections::VecDeque;
use std::iter::repeat_n;

use serde::{Deserialize, Serialize};

pub use self::keyed::Digests;
pub use self::table::Table;
use crate::cells::{Label, NO_LABEL};
use bytes::Bytes;
use convoy_core::{Settings, Slice};

/// Keys, and so labels, are below this.
pub const KEYS_MAX: usize = (1 << 31) - 1;

/// A vehicle's part in one slice: its label, and whether it was moving.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Mark(u32);

impl Mark {
    /// No segment, or one with [`NO_LABEL`], which is the largest label and so wraps to this.
    pub const NONE: Self = Self(0);

    #[inline]
    pub fn new(label: Label, moving: bool) -> Self {
        Self(label.wrapping_add(1) << 1 | u32::from(moving & (label != NO_LABEL)))
    }

    #[inline]
    pub fn is_some(self) -> bool {
        self != Self::NONE
    }

    #[inline]
    pub fn label(self) -> Label {
        (self.0 >> 1).wrapping_sub(1)
    }

    #[inline]
    pub fn moving(self) -> u8 {
        (self.0 & 1) as u8
    }
}

/// The marks that differ from the slice before's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Changes {
    /// A bit for each slot, in little-endian words, up to the last change.
    slots: Bytes,
    /// The new marks, little-endian.
    marks: Bytes,
}

impl Changes {
    /// `changed` has a bit for each slot.
    pub fn of(mut changed: Vec<u64>, marks: &[Mark]) -> Self {
        changed.truncate(changed.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1));
        let mut new =
            Vec::with_capacity(changed.iter().map(|word| word.count_ones() as usize).sum());
        for (&word, marks) in changed.iter().zip(marks.chunks(64)) {
            new.extend(set_bits(word).map(|bit| marks[bit].0.to_le_bytes()));
        }
        let words: Vec<_> = changed.into_iter().map(u64::to_le_bytes).collect();
        Self { slots: words.into_flattened().into(), marks: new.into_flattened().into() }
    }

    /// What turns one column into the next.
    pub fn between(before: impl Fn(usize) -> Mark, marks: &[Mark]) -> Self {
        let word = |(index, marks): (usize, &[Mark])| {
            let differs = |(bit, &mark)| u64::from(mark != before(index * 64 + bit)) << bit;
            marks.iter().enumerate().map(differs).sum()
        };
        Self::of(marks.chunks(64).enumerate().map(word).collect(), marks)
    }

    fn each(&self, mut visit: impl FnMut(usize, Mark)) {
        let mut marks = self.marks.as_chunks().0.iter();
        for (index, &word) in self.slots.as_chunks().0.iter().enumerate() {
            for (bit, &mark) in set_bits(u64::from_le_bytes(word)).zip(&mut marks) {
                visit(index * 64 + bit, Mark(u32::from_le_bytes(mark)));
            }
        }
    }

    /// Brings the marks of some slots, which ascend, up to this slice.
    fn update(&self, slots: &[usize], marks: &mut [Mark]) {
        let (words, new) = (self.slots.as_chunks().0, self.marks.as_chunks().0);
        let (mut passed, mut before) = (0, 0);
        for (&slot, mark) in slots.iter().zip(marks) {
            let Some(word) = words.get(slot / 64).copied().map(u64::from_le_bytes) else { return };
            let ones = |&word| u64::from_le_bytes(word).count_ones() as usize;
            before += words[passed..slot / 64].iter().map(ones).sum::<usize>();
            passed = slot / 64;
            if word >> (slot % 64) & 1 == 1 {
                let rank = (word & ((1 << (slot % 64)) - 1)).count_ones() as usize;
                *mark = Mark(u32::from_le_bytes(new[before + rank]));
            }
        }
    }

    /// One more than the highest slot that changes.
    fn slots(&self) -> usize {
        let last = self.slots.iter().rposition(|byte| *byte != 0);
        last.map_or(0, |at| 8 * at + self.slots[at].ilog2() as usize + 1)
    }

    fn fits(&self, slots: usize) -> bool {
        let mut fits = true;
        self.each(|slot, mark| fits &= slot < slots && mark.0 != 1);
        fits
    }
}

/// A word of one bit from each byte.
#[inline]
fn gather_bits(flags: &[u8; 64], bit: usize) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| {
        let ones = u64::from_le_bytes(flags.as_chunks().0[at]) >> bit & (u64::MAX / 255);
        (ones.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    }))
}

/// The positions of a word's ones, from the lowest.
#[inline]
pub fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then_some(word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}

/// One slot's past, when slice `n` is next. The sums are over slices `n-D+1` to `n-1`, without `n-R`.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Past {
    /// The mark of slice `n-D`.
    pub oldest: Mark,
    /// The mark of slice `n-D+1`.
    pub anchor: Mark,
    /// The first and the second mark of slice `n-R`. Where there is no such slice, both are `newest`.
    pub first: Mark,
    pub second: Mark,
    /// The mark of slice `n-1`.
    pub newest: Mark,
    pub labelled: u8,
    pub moving: u8,
}

impl Past {
    /// Whether a mark of slice `n` only repeats the labels in the sums.
    #[inline]
    pub fn holds_on(&self, mark: Mark) -> bool {
        (mark.label() == self.newest.label()) & (self.second.label() == self.newest.label())
    }

    /// Whether the groups of slice `n-1` went by nothing but the labels in the sums.
    #[inline]
    pub fn held_on(&self) -> bool {
        (self.oldest.label() == self.anchor.label()) & (self.first.label() == self.newest.label())
    }

    #[inline(always)]
    fn exchange(&mut self, new: Mark, old: Mark) {
        self.labelled = self.labelled + u8::from(new.is_some()) - u8::from(old.is_some());
        self.moving = self.moving + new.moving() - old.moving();
    }
}

/// A slot that had a label in each of the latest slices, and moved in a quarter of them.
pub struct Runner {
    pub slot: usize,
    /// Of those labels.
    pub digest: u64,
    /// Of its labels in all `D` slices, if it has them.
    pub whole_digest: Option<u64>,
    /// In how many of the latest slices it moved.
    pub moving: u8,
}

/// What one slice adds to a history.
#[derive(Clone, Default)]
pub struct Judgements {
    /// To the slice's own marks.
    pub first: Changes,
    /// To the second marks of the slice that was judged again, if any was.
    pub second: Changes,
}

#[derive(Clone)]
pub struct History {
    /// By slot. Slots beyond its end have never had a label.
    pub pasts: Vec<Past>,
    /// The changes of the final marks, from slice `n-D+1` on.
    settled: VecDeque<Changes>,
    /// The changes of the first marks of slices `n-R+1` to `n-1`.
    fresh: VecDeque<Changes>,
    /// How many labels slice `n-1` has, and the second judgement of `n-R`.
    labels: usize,
}

/// The final marks.
#[derive(Serialize, Deserialize)]
pub struct SavedHistory {
    oldest: Changes,
    later: VecDeque<Changes>,
}

/// The first marks, from slice `n-R` on, or nothing where no slice is judged again.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedFirsts(Vec<Changes>);

impl History {
    pub fn new(settings: &Settings) -> Self {
        let (lag, empty) =
            (settings.rejudge_lag(), |slices| vec![Changes::default(); slices].into());
        let settled = empty(settings.duration_slices() - 1 - lag);
        Self { pasts: Vec::new(), settled, fresh: empty(lag), labels: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        let bytes = |changes: &Changes| changes.slots.len() + changes.marks.len();
        super::allocated(&self.pasts)
            + self.settled.iter().chain(&self.fresh).map(bytes).sum::<usize>()
    }

    /// One more than the highest slot that it knows anything of, or will once it has `coming`.
    pub fn slots_in_use(&self, coming: &Judgements) -> usize {
        let marked = self.pasts.iter().rposition(|past| *past != Past::default());
        let changes = self.settled.iter().chain(&self.fresh).chain([&coming.first, &coming.second]);
        changes.map(Changes::slots).fold(marked.map_or(0, |at| at + 1), usize::max)
    }

    pub fn has_labels(&self) -> bool {
        self.labels > 0
    }

    #[inline]
    fn rejudges(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// How many slices the sums cover.
    #[inline]
    pub fn whole(&self) -> u8 {
        (self.settled.len() + self.fresh.len() - usize::from(self.rejudges())) as u8
    }

    /// In how many of the slices `n-D+1` to `n` a slot was moving, given its mark in `n`.
    #[inline]
    pub fn moving(&self, past: &Past, mark: Mark) -> u8 {
        past.moving + mark.moving() + (past.second.moving() & u8::from(self.rejudges()))
    }

    pub fn newest(&self, slot: u32) -> Mark {
        self.pasts.get(slot as usize).map_or(Mark::NONE, |past| past.newest)
    }

    /// Three sets with a bit for each slot, given the marks of slice `n`. The first two share the
    /// slots that may be in a group of `n` or `n-1`: the second has those whose labels hold at both
    /// ends, and that moved at most so often. The third has the slots whose mark has changed.
    pub fn classify(&self, marks: &[Mark], moving_max: u8) -> [Vec<u64>; 3] {
        let whole = self.whole();
        let mut sets = [(); 3].map(|()| Vec::with_capacity(marks.len().div_ceil(64)));
        let mut pasts = self.pasts.chunks(64);
        for marks in marks.chunks(64) {
            let (pasts, mut flags) = (pasts.next().unwrap_or_default(), [0; 64]);
            // Without a branch, since about half of all slots are candidates, in no order.
            for ((flags, mark), past) in flags.iter_mut().zip(marks).zip(pasts) {
                let is_new = mark.is_some() & past.second.is_some();
                let is_old = past.oldest.is_some() & past.first.is_some();
                let is_candidate = (past.labelled == whole) & (is_new | is_old);
                let is_quiet = past.holds_on(*mark)
                    & past.held_on()
                    & (self.moving(past, *mark) <= moving_max);
                *flags = u8::from(is_candidate)
                    | u8::from(is_quiet) << 1
                    | u8::from(*mark != past.newest) << 2;
            }
            for (flags, mark) in flags.iter_mut().zip(marks).skip(pasts.len()) {
                *flags = u8::from(mark.is_some()) << 2;
            }
            let [candidates, quiet, changed] = [0, 1, 2].map(|bit| gather_bits(&flags, bit));
            for (set, word) in
                sets.iter_mut().zip([candidates & !quiet, candidates & quiet, changed])
            {
                set.push(word);
            }
        }
        sets
    }

    /// The runners of the `D - lead` slices up to `n`, whose marks are given. None for no lead.
    pub fn runners(&self, marks: &[Mark], digests: &Digests, lead: usize) -> Vec<Runner> {
        if lead == 0 {
            return Vec::new();
        }
        let duration = self.settled.len() + self.fresh.len() + 1;
        let span = (duration - lead) as u8;
        let may_run = |&slot: &usize| {
            let (past, mark) = (&self.pasts[slot], marks[slot]);
            (self.moving(past, mark) >= span.div_ceil(4))
                & (past.labelled + lead as u8 >= self.whole())
        };
        let slots = Vec::from_iter((0..self.pasts.len().min(marks.len())).filter(may_run));
        let sum_up = |&slot: &usize| {
            let mut sums = self.pasts[slot];
            sums.exchange(marks[slot], Mark::NONE);
            if self.rejudges() {
                sums.exchange(sums.second, Mark::NONE);
            }
            (sums, usize::from(sums.labelled) == duration)
        };
        let mut sums = Vec::from_iter(slots.iter().map(sum_up));
        let mut early = Vec::from_iter(sums.iter().map(|(sums, _)| sums.anchor));
        for changes in self.settled.iter().take(lead) {
            changes.update(&slots, &mut early);
            sums.iter_mut()
                .zip(&early)
                .for_each(|((sums, _), &mark)| sums.exchange(Mark::NONE, mark));
        }
        let runner = |(slot, (sums, is_whole)): (usize, (Past, _))| {
            let runs = sums.labelled == span && sums.moving >= span.div_ceil(4);
            runs.then(|| {
                let [digest, whole] = digests.of_runner(slot, &sums, marks[slot]);
                Runner {
                    slot,
                    digest,
                    whole_digest: bool::then_some(is_whole, whole),
                    moving: sums.moving,
                }
            })
        };
        slots.into_iter().zip(sums).filter_map(runner).collect()
    }

    /// Takes in a slice, for a fleet of `slots` slots.
    pub fn push(&mut self, judgements: Judgements, slots: usize) {
        self.mark(&judgements, slots);
        self.roll(judgements);
    }

    /// The quick half of [`Self::push`], which puts [`Self::newest`] and [`Self::has_labels`] right.
    pub fn mark(&mut self, judgements: &Judgements, slots: usize) {
        if slots > self.pasts.capacity() {
            self.pasts.reserve_exact(slots + slots / 16 - self.pasts.len());
        }
        self.pasts.resize(slots, Past::default());
        let mut count = |mark: Mark, before: Mark| {
            self.labels = self.labels + usize::from(mark.is_some()) - usize::from(before.is_some());
        };
        let pasts = &mut self.pasts;
        judgements
            .first
            .each(|slot, mark| count(mark, std::mem::replace(&mut pasts[slot].newest, mark)));
        judgements.second.each(|slot, mark| count(mark, pasts[slot].second));
    }

    /// The other half.
    pub fn roll(&mut self, Judgements { first, second }: Judgements) {
        if self.rejudges() {
            self.fresh.push_back(first);
            let due = self.fresh.pop_front().expect("one was just added");
            due.each(|slot, mark| self.pasts[slot].first = mark);
            for past in &mut self.pasts {
                past.exchange(past.newest, past.anchor);
                past.exchange(past.second, past.first);
                past.oldest = past.anchor;
            }
            second.each(|slot, mark| self.pasts[slot].second = mark);
            self.settled.push_back(second);
        } else {
            for past in &mut self.pasts {
                past.exchange(past.newest, past.anchor);
                (past.oldest, past.first, past.second) = (past.anchor, past.newest, past.newest);
            }
            self.settled.push_back(first);
        }
        self.settled.pop_front();
        self.settled[0].each(|slot, mark| self.pasts[slot].anchor = mark);
    }

    /// The second judgement that leaves the next slice's first marks as they are, if the one before did.
    pub fn unrevised(&self) -> Changes {
        self.fresh.front().cloned().unwrap_or_default()
    }

    /// The slots that had all the labels that the groups of slice `next - 1` went by, with a digest of those.
    pub fn old_digests(&self, next: Slice, key: Option<u64>) -> Vec<(u32, u64)> {
        let digests = match key {
            // A group may still linger under a tag of an earlier change, with the same labels.
            Some(key) => self.digests(key.wrapping_add(next as u64), 0).of_old_groups(&self.pasts),
            None => legacy::old_digests(self, next),
        };
        let is_whole = |past: &Past| {
            past.labelled == self.whole() && past.oldest.is_some() && past.first.is_some()
        };
        let whole = (0..).zip(digests).zip(&self.pasts).filter(|(_, past)| is_whole(past));
        whole.map(|(tagged, _)| tagged).collect()
    }

    /// Each slot's marks in the slices `n-D` to `n-1`, by the latest judgement of each.
    fn columns(&self) -> VecDeque<Vec<Mark>> {
        let mut marks = Vec::from_iter(self.pasts.iter().map(|past| past.oldest));
        let mut columns = VecDeque::from([marks.clone()]);
        for (index, changes) in self.settled.iter().chain(&self.fresh).enumerate() {
            if index == self.settled.len() {
                marks = self.pasts.iter().map(|past| past.first).collect();
            }
            changes.each(|slot, mark| marks[slot] = mark);
            columns.push_back(marks.clone());
        }
        columns
    }

    /// The same marks, all final, under other settings. A longer duration repeats the oldest.
    pub fn reshaped(&self, settings: &Settings) -> Self {
        let (columns, duration, slots) =
            (self.columns(), settings.duration_slices(), self.pasts.len());
        let column = |step: usize| &columns[(step + columns.len()).saturating_sub(duration)];
        let changes_of = |step: usize| match step {
            0 => Changes::between(|_| Mark::NONE, column(0)),
            _ => Changes::between(|slot| column(step - 1)[slot], column(step)),
        };
        let chain = Vec::from_iter((0..duration).map(changes_of));
        let (mut history, lag) = (Self::new(settings), settings.rejudge_lag());
        for (step, first) in chain.iter().cloned().enumerate() {
            let second = step.checked_sub(lag).filter(|_| lag > 0).map(|step| chain[step].clone());
            let judgements = Judgements { first, second: second.unwrap_or_default() };
            history.push(judgements, slots);
        }
        history
    }

    /// The changes from nothing to a column.
    fn column(&self, mark: impl Fn(&Past) -> Mark) -> Changes {
        Changes::between(|_| Mark::NONE, &Vec::from_iter(self.pasts.iter().map(mark)))
    }

    pub fn save(&self) -> (SavedHistory, SavedFirsts) {
        let due = self.rejudges().then(|| self.column(|past| past.first));
        (
            SavedHistory { oldest: self.column(|past| past.oldest), later: self.settled.clone() },
            SavedFirsts(due.into_iter().chain(self.fresh.iter().cloned()).collect()),
        )
    }

    /// Replays a saved history. `None` if it does not fit the fleet.
    pub fn load(
        (saved, SavedFirsts(firsts)): (SavedHistory, SavedFirsts),
        settings: &Settings,
        slots: usize,
    ) -> Option<Self> {
        let (mut history, duration) = (Self::new(settings), settings.duration_slices());
        let finals = Vec::from_iter([saved.oldest].into_iter().chain(saved.later));
        let fits = finals.len() == history.settled.len() + 1
            && firsts.len() == history.fresh.len() + usize::from(history.rejudges())
            && finals.iter().chain(&firsts).all(|changes| changes.fits(slots));
        let padded =
            |chain: Vec<_>| repeat_n(Changes::default(), duration - chain.len()).chain(chain);
        let chains = if history.rejudges() { [firsts, finals] } else { [finals, firsts] };
        let [firsts, seconds] = fits.then(|| chains.map(padded))?;
        for (first, second) in firsts.zip(seconds) {
            history.push(Judgements { first, second }, slots);
        }
        Some(history)
    }
}
