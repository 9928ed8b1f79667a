//! Each slot's cluster labels over the last `D` slices, where `D` slices make a group.
//!
//! Most labels are the same as in the slice before. So the history is the oldest column plus each later
//! slice's changes, just as they came through the log, and nothing that follows from those. A source
//! [replays](History::replay) them for each slice. Other copies only keep them.
//!
//! Where a second judgement counts from `R` slices later, there are two chains: the second marks up to
//! slice `n-R`, and the first marks from there on. The groups of `n-1` went by the first mark of
//! `n-R`, and those of `n` go by the second. See `journal/replayed-labels.md`.

mod changes;
mod replay;
mod table;
mod tags;

use std::collections::VecDeque;
use std::iter::repeat_n;

use convoy_core::Settings;
use serde::{Deserialize, Serialize};

pub use self::changes::Changes;
pub use self::replay::{Past, Question, Replay};
pub use self::table::Table;
use crate::cells::{Label, NO_LABEL};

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
    pub fn has_label_of(self, other: Self) -> bool {
        self.0 ^ other.0 <= 1
    }

    #[inline]
    pub fn moving(self) -> u8 {
        (self.0 & 1) as u8
    }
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

/// What one slice adds to a history.
#[derive(Clone, Default)]
pub struct Judgements {
    /// To the slice's own marks.
    pub first: Changes,
    /// To the second marks of the slice that was judged again, if any was.
    pub second: Changes,
}

/// A bit for each slot, up to the last that has had a label in a chain, set if it has one now.
#[derive(Clone, Default)]
struct Labelled(Vec<u64>);

impl Labelled {
    fn apply(&mut self, changes: &Changes) {
        self.0.resize(self.0.len().max(changes.slots().div_ceil(64)), 0);
        changes.each(|slot, mark| {
            let word = &mut self.0[slot / 64];
            *word = *word & !(1 << (slot % 64)) | u64::from(mark.is_some()) << (slot % 64);
        });
    }

    fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }
}

/// When slice `n` is next. A slot beyond the end of a column has no mark there.
#[derive(Clone)]
pub struct History {
    /// The final marks of slice `n-D`.
    oldest: Vec<Mark>,
    /// The changes of the final marks, from slice `n-D+1` on.
    settled: VecDeque<Changes>,
    /// The first marks of slice `n-R`, if there is such a slice.
    first: Vec<Mark>,
    /// The changes of the first marks of slices `n-R+1` to `n-1`.
    fresh: VecDeque<Changes>,
    /// Who has a label in slice `n-1`, and in the second judgement of `n-R`.
    labelled: [Labelled; 2],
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
        let lag = settings.rejudge_lag();
        let empty = |slices| vec![Changes::default(); slices].into();
        Self {
            oldest: Vec::new(),
            settled: empty(settings.duration_slices() - 1 - lag),
            first: Vec::new(),
            fresh: empty(lag),
            labelled: Default::default(),
        }
    }

    fn changes(&self) -> impl Iterator<Item = &Changes> {
        self.settled.iter().chain(&self.fresh)
    }

    pub fn memory_bytes(&self) -> usize {
        let columns = super::allocated(&self.oldest) + super::allocated(&self.first);
        let labelled: usize = self.labelled.iter().map(|it| super::allocated(&it.0)).sum();
        columns + labelled + self.changes().map(Changes::memory_bytes).sum::<usize>()
    }

    /// One more than the highest slot that it knows anything of, or will once it has `coming`.
    pub fn slots_in_use(&self, coming: &Judgements) -> usize {
        let marked =
            |column: &[Mark]| column.iter().rposition(|it| it.is_some()).map_or(0, |at| at + 1);
        let changes = self.changes().chain([&coming.first, &coming.second]);
        changes.map(Changes::slots).fold(marked(&self.oldest).max(marked(&self.first)), usize::max)
    }

    /// Gives back the memory of the slots from one on, none of which is [in use](Self::slots_in_use).
    pub fn shrink_to(&mut self, slots: usize) {
        for column in [&mut self.oldest, &mut self.first] {
            column.truncate(slots);
            column.shrink_to_fit();
        }
    }

    pub fn has_labels(&self) -> bool {
        self.labelled.iter().flat_map(|it| &it.0).any(|&word| word != 0)
    }

    /// Whether a slot has a label in slice `n-1`.
    pub fn is_labelled(&self, slot: u32) -> bool {
        self.labelled[0].0.get(slot as usize / 64).is_some_and(|word| word >> (slot % 64) & 1 == 1)
    }

    #[inline]
    fn rejudges(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// How many slices a block's labels are from.
    fn whole(&self) -> usize {
        self.settled.len() + self.fresh.len() - usize::from(self.rejudges())
    }

    /// Takes in a slice.
    pub fn push(&mut self, Judgements { first, second }: Judgements) {
        self.labelled[0].apply(&first);
        if self.rejudges() {
            self.labelled[1].apply(&second);
            self.fresh.push_back(first);
            self.fresh.pop_front().expect("one was just added").apply(&mut self.first);
            self.settled.push_back(second);
        } else {
            self.settled.push_back(first);
        }
        self.settled.pop_front().expect("one was just added").apply(&mut self.oldest);
    }

    /// The second judgement that leaves the next slice's first marks as they are, if the one before did.
    pub fn unrevised(&self) -> Changes {
        self.fresh.front().cloned().unwrap_or_default()
    }

    /// A column, and what each of some changes makes of it. All have as many slots.
    fn chain<'a>(
        &self,
        start: &[Mark],
        later: impl IntoIterator<Item = &'a Changes>,
    ) -> Vec<Vec<Mark>> {
        let mut marks = start.to_vec();
        marks.resize(self.slots_in_use(&Judgements::default()), Mark::NONE);
        let mut columns = vec![marks.clone()];
        for changes in later {
            changes.apply(&mut marks);
            columns.push(marks.clone());
        }
        columns
    }

    /// Each slot's marks in the slices `n-D` to `n-1`, by the latest judgement of each.
    fn columns(&self) -> Vec<Vec<Mark>> {
        let mut columns = self.chain(&self.oldest, &self.settled);
        columns.extend(self.chain(&self.first, &self.fresh).into_iter().skip(1));
        columns
    }

    /// The same marks, all final, under other settings. A longer duration repeats the oldest.
    pub fn reshaped(&self, settings: &Settings) -> Self {
        let (columns, duration) = (self.columns(), settings.duration_slices());
        let column = |step: usize| &columns[(step + columns.len()).saturating_sub(duration)][..];
        let changes_of =
            |step: usize| Changes::between(step.checked_sub(1).map_or(&[], column), column(step));
        let chain = Vec::from_iter((0..duration).map(changes_of));
        let (mut history, lag) = (Self::new(settings), settings.rejudge_lag());
        for (step, first) in chain.iter().cloned().enumerate() {
            let second = step.checked_sub(lag).filter(|_| lag > 0).map(|step| chain[step].clone());
            history.push(Judgements { first, second: second.unwrap_or_default() });
        }
        history
    }

    pub fn save(&self) -> (SavedHistory, SavedFirsts) {
        let due = self.rejudges().then(|| Changes::between(&[], &self.first));
        (
            SavedHistory {
                oldest: Changes::between(&[], &self.oldest),
                later: self.settled.clone(),
            },
            SavedFirsts(due.into_iter().chain(self.fresh.iter().cloned()).collect()),
        )
    }

    /// Reads a saved history. `None` if it does not fit the fleet.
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
            history.push(Judgements { first, second });
        }
        Some(history)
    }
}
