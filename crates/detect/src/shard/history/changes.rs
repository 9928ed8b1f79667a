//! One slice's marks, as the changes from the slice before's. Logs and checkpoints store this form.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Mark, set_bits};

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

    /// What turns one column into the next. `before` may end early.
    pub fn between(before: &[Mark], marks: &[Mark]) -> Self {
        let mut befores = before.chunks(64);
        let word = |marks: &[Mark]| {
            let (mut padded, before) = ([Mark::NONE; 64], befores.next().unwrap_or_default());
            padded[..before.len()].copy_from_slice(before);
            let differs = |(bit, (mark, before))| u64::from(mark != before) << bit;
            marks.iter().zip(&padded).enumerate().map(differs).sum()
        };
        Self::of(marks.chunks(64).map(word).collect(), marks)
    }

    pub(super) fn cursor(&self) -> Cursor<'_> {
        Cursor { words: self.slots.as_chunks().0, marks: self.marks.as_chunks().0 }
    }

    pub(super) fn each(&self, visit: impl FnMut(usize, Mark)) {
        self.cursor().take(usize::MAX, visit);
    }

    /// Takes a column on to this slice, and lengthens it if need be.
    pub(super) fn apply(&self, column: &mut Vec<Mark>) {
        let slots = self.slots();
        if slots > column.capacity() {
            column.reserve_exact(slots + slots / 16 - column.len());
        }
        column.resize(column.len().max(slots), Mark::NONE);
        self.each(|slot, mark| column[slot] = mark);
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.slots.len() + self.marks.len()
    }

    /// One more than the highest slot that changes.
    pub(super) fn slots(&self) -> usize {
        let last = self.slots.iter().rposition(|byte| *byte != 0);
        last.map_or(0, |at| 8 * at + self.slots[at].ilog2() as usize + 1)
    }

    pub(super) fn fits(&self, slots: usize) -> bool {
        let mut fits = true;
        self.each(|slot, mark| fits &= slot < slots && mark.0 != 1);
        fits
    }
}

/// Reads changes from the lowest slot up.
pub(super) struct Cursor<'a> {
    words: &'a [[u8; 8]],
    marks: &'a [[u8; 4]],
}

impl Cursor<'_> {
    /// Hands over the changes of the next so many slots, a multiple of 64, which it counts from 0.
    #[inline(always)]
    pub fn take(&mut self, slots: usize, mut visit: impl FnMut(usize, Mark)) {
        let (words, rest) = self.words.split_at(self.words.len().min(slots / 64));
        let mut marks = self.marks.iter();
        for (index, &word) in words.iter().enumerate() {
            for (bit, &mark) in set_bits(u64::from_le_bytes(word)).zip(&mut marks) {
                visit(index * 64 + bit, Mark(u32::from_le_bytes(mark)));
            }
        }
        (self.words, self.marks) = (rest, marks.as_slice());
    }
}
