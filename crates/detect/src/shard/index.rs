//! A hash index from vehicle to slot, at one cache line a look-up.
//!
//! General hash tables take two dependent lines and cannot be prefetched, which made them the slowest part of
//! ingest. Here an entry is one word, with the slot in its low bits and part of the hash above, and a line of
//! them is searched at once. Nothing is ever removed: the caller checks each slot's vehicle anyway, so a stale
//! entry is harmless, and the index is built afresh when it fills.

use convoy_core::prefetch::prefetch_far;

use super::fleet::Slot;

const LINE_ENTRIES: usize = 16;
/// How many entries a line has on average, when the index is new and when it is full. At most one in
/// fifty then lies beyond its own line.
const ENTRIES_AT_FIRST: usize = 9;
const ENTRIES_WHEN_FULL: usize = 12;
/// No entry lacks this bit, so 0 is none.
const USED: u32 = 1 << 31;

/// It fills from the front, and what it has no room for goes to the next.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u32; LINE_ENTRIES]);

#[derive(Clone)]
pub struct Index {
    lines: Vec<Line>,
    /// The bits of an entry that hold its slot.
    slot_mask: u32,
    used: usize,
}

impl Default for Index {
    fn default() -> Self {
        Self::with_room(0)
    }
}

impl Index {
    /// An empty index for a third more than that many slots.
    pub fn with_room(slots: usize) -> Self {
        let lines = slots / ENTRIES_AT_FIRST + 1;
        let slots_end = (lines * ENTRIES_WHEN_FULL).next_power_of_two().min(USED as usize);
        Self { lines: vec![Line::default(); lines], slot_mask: slots_end as u32 - 1, used: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.lines[..])
    }

    pub fn is_full(&self) -> bool {
        self.used >= self.lines.len() * ENTRIES_WHEN_FULL
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.lines.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, line: usize) -> usize {
        if line + 1 == self.lines.len() { 0 } else { line + 1 }
    }

    #[inline(always)]
    fn tag(&self, hash: u64) -> u32 {
        (hash as u32 | USED) & !self.slot_mask
    }

    /// A prefetch holds up the instructions behind it until its address is translated, so only those that stand
    /// side by side overlap.
    #[inline(always)]
    pub fn prefetch(&self, hashes: &[u64]) {
        for &hash in hashes {
            prefetch_far(self.lines.as_ptr().wrapping_add(self.home(hash)));
        }
    }

    /// Some slot with a like hash, if there is any.
    #[inline(always)]
    pub fn guess(&self, hash: u64) -> Option<Slot> {
        let (tag, mut at) = (self.tag(hash), self.home(hash));
        loop {
            // The tag cancels out of a like entry, which leaves that the least.
            let (Line(entries), mut least) = (&self.lines[at], u32::MAX);
            for entry in entries {
                least = least.min(entry ^ tag);
            }
            if least <= self.slot_mask {
                return Some(least);
            }
            if entries[LINE_ENTRIES - 1] == 0 {
                return None;
            }
            at = self.after(at);
        }
    }

    /// The first slot with a like hash that `accept` takes.
    #[inline]
    pub fn find(&self, hash: u64, accept: impl Fn(Slot) -> bool) -> Option<Slot> {
        let (tag, mut at) = (self.tag(hash), self.home(hash));
        loop {
            let Line(entries) = &self.lines[at];
            let mut slots = entries.iter().map(|entry| entry ^ tag);
            let found = slots.find(|&slot| slot <= self.slot_mask && accept(slot));
            if found.is_some() || entries[LINE_ENTRIES - 1] == 0 {
                return found;
            }
            at = self.after(at);
        }
    }

    /// The index must not be full, and the slot must be one that it has room for.
    #[inline]
    pub fn insert(&mut self, hash: u64, slot: Slot) {
        assert!(slot <= self.slot_mask, "the slot does not fit an entry");
        let (entry, mut at) = (self.tag(hash) | slot, self.home(hash));
        while self.lines[at].0[LINE_ENTRIES - 1] != 0 {
            at = self.after(at);
        }
        let Line(entries) = &mut self.lines[at];
        entries[entries.iter().filter(|&&entry| entry != 0).count()] = entry;
        self.used += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_that_overflow_the_last_line_are_found_in_the_first() {
        let (mut index, mut slots) = (Index::with_room(30), 0);
        let hash = |slot: Slot| u64::MAX << 32 | u64::from(slot) << 8;
        while !index.is_full() {
            index.insert(hash(slots), slots);
            slots += 1;
        }
        assert!(slots as usize > 2 * LINE_ENTRIES);
        for slot in 0..=slots {
            let known = (slot < slots).then_some(slot);
            assert_eq!((index.guess(hash(slot)), index.find(hash(slot), |_| true)), (known, known));
        }
    }
}
