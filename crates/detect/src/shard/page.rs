//! The memory for the fixes of a run of slots.
//!
//! Each vehicle has a *shelf* in the page: its fixes, and a little room. Shelves lie in slot order,
//! so a pass over the fleet reads memory in sequence, which costs a tenth of reading it at random.
//! A vehicle whose shelf is full drops its expired fixes. If that is not enough it moves to a larger
//! shelf at the page's end, and when enough have left theirs, all are laid out afresh.
//!
//! A page is made of blocks of one size, and grows by adding one. So it never leaves the allocator
//! a hole that the next page cannot use.

use convoy_core::Millis;

use super::allocated;
use super::fixes::{Rule, Shelf};
use super::fleet::Record;
use super::form::{Form, Stamped};

pub const PAGE_SLOTS: usize = 8_192;
/// 56 KiB, of which mimalloc fits nine in 512 KiB. A longer shelf has a block to itself.
const BLOCK_WORDS: usize = 14_336;

/// Where a shelf starts.
#[derive(Clone, Copy, Default)]
pub struct Place {
    block: u16,
    word: u16,
}

#[derive(Clone, Default)]
pub struct Page {
    blocks: Vec<Vec<u32>>,
    /// The words of all shelves since the last layout, and of those that were left.
    placed_words: usize,
    left_words: usize,
}

/// The shelf for that many fixes: room for about 15 s more, with the default settings.
fn shelf_for(fixes: usize) -> usize {
    fixes + fixes / 8 + 1
}

impl Page {
    pub fn memory_bytes(&self) -> usize {
        self.blocks.iter().map(allocated).sum()
    }

    pub fn blocks(&self) -> &[Vec<u32>] {
        &self.blocks
    }

    /// The words from a shelf's start to the end of its block.
    #[inline(always)]
    pub fn words(&self, shelf: &Shelf) -> &[u32] {
        let Place { block, word } = shelf.place;
        self.blocks.get(usize::from(block)).map_or(&[], |block| &block[word.into()..])
    }

    #[inline(always)]
    pub fn words_mut(&mut self, shelf: &Shelf) -> &mut [u32] {
        let Place { block, word } = shelf.place;
        self.blocks.get_mut(usize::from(block)).map_or(&mut [], |block| &mut block[word.into()..])
    }

    /// Moves a shelf's base to `floor_ms`, and leaves room for some fixes stamped from there.
    #[inline]
    pub fn make_room(&mut self, shelf: &mut Shelf, rule: &Rule, floor_ms: Millis, new: &[Stamped]) {
        shelf.expire(self.words_mut(shelf), rule, floor_ms);
        let len = shelf.len() + new.len();
        let is_roomy = len + len / 32 <= shelf.capacity();
        if !is_roomy || !new.iter().all(|&fix| shelf.form().holds(fix)) {
            self.rewrite(shelf, new, (!is_roomy).then_some(len + len / 4 + 2));
        }
    }

    /// Gives a shelf a form that also holds some new fixes, and perhaps a new capacity.
    fn rewrite(&mut self, shelf: &mut Shelf, new: &[Stamped], capacity: Option<usize>) {
        let old: Vec<Stamped> = shelf.stamped(self.words(shelf)).collect();
        let form = Form::fitting(old.iter().chain(new).copied());
        let (mut place, is_as_wide) = (shelf.place, form.stride() == shelf.form().stride());
        let moves = capacity.is_some() || !is_as_wide;
        let capacity = capacity.unwrap_or(shelf.capacity());
        if moves {
            self.leave(shelf);
            place = self.place(capacity * form.stride(), &mut Vec::new());
        }
        shelf.move_to(place, capacity, form);
        let words = self.words_mut(shelf);
        old.into_iter().enumerate().for_each(|(at, fix)| form.write(words, at, fix));
    }

    /// Notes that a shelf is no longer used.
    pub fn leave(&mut self, shelf: &Shelf) {
        self.left_words += shelf.capacity() * shelf.form().stride();
    }

    /// Whether over one part in so many is unused, and that is enough to pay for a layout.
    #[inline]
    pub fn is_untidy(&self, parts: usize) -> bool {
        (self.left_words * parts > self.placed_words && self.left_words > BLOCK_WORDS / 4)
            || self.blocks.len() > usize::from(u16::MAX / 2)
    }

    /// Adds so many words at the end.
    fn place(&mut self, words: usize, spare_blocks: &mut Vec<Vec<u32>>) -> Place {
        if self.blocks.last().is_none_or(|block| block.len() + words > BLOCK_WORDS) {
            let mut block = spare_blocks.pop().unwrap_or_default();
            block.clear();
            block.reserve_exact(words.max(BLOCK_WORDS));
            self.blocks.push(block);
        }
        let last = self.blocks.len() - 1;
        let word = self.blocks[last].len();
        self.blocks[last].resize(word + words, 0);
        self.placed_words += words;
        Place { block: last.try_into().expect("a page is laid out in time"), word: word as u16 }
    }

    /// Puts the shelves back in slot order, each as small as it should be. `records` are the
    /// page's own.
    pub fn lay_out(&mut self, records: &mut [Record], rule: &Rule, floor_ms: Millis) {
        let mut kept = Vec::with_capacity(self.placed_words - self.left_words);
        for Record { shelf, .. } in &mut *records {
            shelf.expire(self.words_mut(shelf), rule, floor_ms);
            let (words, start) = (self.words(shelf), kept.len());
            if !shelf.form().is_wide() {
                kept.extend_from_slice(&words[..shelf.len() * shelf.form().stride()]);
                continue;
            }
            let form = Form::fitting(shelf.stamped(words));
            kept.resize(start + shelf.len() * form.stride(), 0);
            for (at, fix) in shelf.stamped(words).enumerate() {
                form.write(&mut kept[start..], at, fix);
            }
            shelf.move_to(Place::default(), 0, form);
        }
        let (mut spare_blocks, mut kept) = (std::mem::take(self).blocks, &kept[..]);
        spare_blocks.retain(|block| block.capacity() == BLOCK_WORDS);
        spare_blocks.reverse();
        for Record { shelf, .. } in records {
            if shelf.len() == 0 {
                *shelf = Shelf::default();
                continue;
            }
            let (capacity, form) = (shelf_for(shelf.len()), shelf.form());
            shelf.move_to(self.place(capacity * form.stride(), &mut spare_blocks), capacity, form);
            let words = kept.split_off(..shelf.len() * form.stride()).expect("they were kept");
            self.words_mut(shelf)[..words.len()].copy_from_slice(words);
        }
    }
}
