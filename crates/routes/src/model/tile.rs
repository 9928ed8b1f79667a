//! All that is known of one square kilometre, in one block of memory.
//!
//! A large model is far from the processor, and a block can be loaded before it is read. A look asks
//! for dozens of lists, most of them empty, so the block begins with a directory of its slots.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use convoy_core::prefetch::{prefetch, prefetch_slice};

use super::calls::Call;
use super::cell::{Flow, Posting, Road, Visit, kind};
use super::pair::Pair;

/// What a tile counts for without its lists, with what the allocator and the model's table add.
const TILE_BYTES: usize = 112;
const CELLS: usize = 16;
/// Most tiles have no more.
const PREFETCHED_WORDS: usize = 160;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    /// For each cell, the kinds that have postings, and how many slots with postings come before it.
    kinds: [u8; CELLS],
    slots_before: [u8; CELLS],
    postings: u32,
    calls: u16,
    pairs: u8,
    slots: u8,
}

/// A slot that has postings. Its road means nothing unless its kind is a heading.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    road: Road,
    /// How many postings it and the slots before it have.
    end: u32,
}

/// A tile's lists, in the order in which they follow its head. All but the calls are sorted.
#[derive(Clone, Copy)]
enum List {
    Entries,
    Postings,
    Pairs,
    Calls,
}

const fn words_of<T>() -> usize {
    size_of::<T>() / size_of::<u32>()
}

fn is_heading(slot: u8) -> bool {
    slot & 7 < kind::START
}

/// [`u8::count_ones`], for which the plainest x86-64 has no instruction.
const ONES: [u8; 256] = {
    let (mut ones, mut byte) = ([0; 256], 0);
    while byte < 256 {
        ones[byte] = byte.count_ones() as u8;
        byte += 1;
    }
    ones
};

impl Head {
    /// The words that a list takes.
    #[inline]
    fn span(&self, list: List) -> Range<usize> {
        let entries = words_of::<Head>();
        let postings = entries + usize::from(self.slots) * words_of::<Entry>();
        let pairs = postings + self.postings as usize;
        let calls = pairs + usize::from(self.pairs) * words_of::<Pair>();
        match list {
            List::Entries => entries..postings,
            List::Postings => postings..pairs,
            List::Pairs => pairs..calls,
            List::Calls => calls..calls + usize::from(self.calls) * words_of::<Call>(),
        }
    }

    fn used(&self) -> usize {
        self.span(List::Calls).end
    }

    /// Where a slot's entry is, or else where it belongs.
    #[inline]
    fn find(&self, slot: u8) -> Result<usize, usize> {
        let (cell, bit) = (usize::from(slot >> 3) % CELLS, 1 << (slot & 7));
        let at = self.slots_before[cell] + ONES[usize::from(self.kinds[cell] & (bit - 1))];
        if self.kinds[cell] & bit != 0 { Ok(at.into()) } else { Err(at.into()) }
    }

    fn add_slot(&mut self, slot: u8) {
        let cell = usize::from(slot >> 3);
        self.kinds[cell] |= 1 << (slot & 7);
        for (later, before) in self.slots_before.iter_mut().enumerate() {
            *before += u8::from(later > cell);
        }
        self.slots += 1;
    }
}

/// The postings of an entry.
#[inline]
fn span_of(entries: &[Entry], at: usize) -> Range<usize> {
    let start = at.checked_sub(1).map_or(0, |before| entries[before].end);
    start as usize..entries[at].end as usize
}

/// A [`Head`], its lists and some spare room. Versions of the model share it until one changes it.
#[derive(Clone, Debug)]
pub(super) struct Tile(Arc<[u32]>);

impl Default for Tile {
    fn default() -> Self {
        /// A trip that crosses a tile leaves about so many words.
        const FIRST_WORDS: usize = 18;
        Self([0; words_of::<Head>() + FIRST_WORDS].into())
    }
}

impl PartialEq for Tile {
    fn eq(&self, other: &Self) -> bool {
        self.0[..self.head().used()] == other.0[..other.head().used()]
    }
}

impl Tile {
    /// It leaves out the roads and pairs that have no postings.
    pub fn new(roads: &[Road], pairs: &[Pair], postings: &[Posting], calls: &[Call]) -> Self {
        let (mut head, mut entries) = (Head::zeroed(), Vec::with_capacity(roads.len() + 4));
        for of_slot in postings.chunk_by(|a, b| a.slot() == b.slot()) {
            let slot = of_slot[0].slot();
            let road = roads.binary_search_by_key(&slot, Road::slot).map(|at| roads[at]);
            head.add_slot(slot);
            head.postings += of_slot.len() as u32;
            entries.push(Entry { road: road.unwrap_or(Road::new(slot)), end: head.postings });
        }
        let pairs = Vec::from_iter(pairs.iter().copied().filter(|it| head.find(it.slot()).is_ok()));
        (head.pairs, head.calls) = (pairs.len() as u8, calls.len() as u16);
        let lists: [&[u32]; 5] = [
            cast_slice(std::slice::from_ref(&head)),
            cast_slice(&entries),
            cast_slice(postings),
            cast_slice(&pairs),
            cast_slice(calls),
        ];
        Self(lists.concat().into())
    }

    #[inline]
    fn head(&self) -> &Head {
        &cast_slice(&self.0[..words_of::<Head>()])[0]
    }

    #[inline]
    fn list<T: Pod>(&self, list: List) -> &[T] {
        cast_slice(&self.0[self.head().span(list)])
    }

    /// Starts to load the block, or the start of a large one.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_slice(&self.0[..self.0.len().min(PREFETCHED_WORDS)]);
    }

    #[inline]
    pub fn prefetch_head(&self) {
        prefetch(self.0.as_ptr());
    }

    #[inline]
    pub fn is_large(&self) -> bool {
        self.0.len() > PREFETCHED_WORDS
    }

    /// Starts to load what a large one has on a cell and those round it.
    #[inline]
    pub fn prefetch_near(&self, index: u8) {
        let (entries, index) = (self.list::<Entry>(List::Entries), usize::from(index));
        let postings_before = |cell: usize| {
            let slots = self.head().slots_before.get(cell).unwrap_or(&self.head().slots);
            slots.checked_sub(1).map_or(0, |last| entries[usize::from(last)].end as usize)
        };
        let near = postings_before(index.saturating_sub(5))..postings_before(index + 6);
        let own = postings_before(index)..postings_before(index + 1);
        let postings =
            &self.postings()[if near.len() <= 2 * PREFETCHED_WORDS { near } else { own }];
        prefetch_slice(&postings[..postings.len().min(2 * PREFETCHED_WORDS)]);
        prefetch_slice(self.pairs());
    }

    pub fn roads(&self) -> Vec<Road> {
        let roads = self.list::<Entry>(List::Entries).iter().map(|entry| entry.road);
        roads.filter(|road| is_heading(road.slot())).collect()
    }

    #[inline]
    pub fn pairs(&self) -> &[Pair] {
        self.list(List::Pairs)
    }

    #[inline]
    pub fn postings(&self) -> &[Posting] {
        self.list(List::Postings)
    }

    pub fn calls(&self) -> &[Call] {
        self.list(List::Calls)
    }

    /// About the memory that it takes. What a full model forgets depends on that, so it is the same on
    /// every node, and for a lesson of any release.
    pub fn bytes(&self) -> usize {
        let driven = self.head().kinds.map(|kinds| kinds & kind::DRIVING);
        let roads = u128::from_ne_bytes(driven).count_ones() as usize;
        let lists =
            size_of_val(self.postings()) + roads * size_of::<Road>() + size_of_val(self.pairs());
        TILE_BYTES + lists * 9 / 8 + size_of_val(self.calls())
    }

    /// A slot's postings, in order of flow.
    #[inline]
    fn postings_of(&self, slot: u8) -> &[Posting] {
        match self.head().find(slot) {
            Ok(at) => &self.postings()[span_of(self.list(List::Entries), at)],
            Err(_) => &[],
        }
    }

    /// Those of a set of kinds that any trip has done in a cell.
    #[inline]
    pub fn kinds(&self, index: u8, among: u8) -> u8 {
        self.head().kinds[usize::from(index) % CELLS] & among
    }

    #[inline]
    pub fn trips(&self, slot: u8, flow: Flow) -> u8 {
        let postings = self.postings_of(slot);
        postings.binary_search_by_key(&flow, |it| it.flow()).map_or(0, |at| postings[at].trips())
    }

    /// Calls `each` with a cell's postings of each of some kinds, in order of flow.
    #[inline]
    pub fn lists(&self, index: u8, kinds: u8, mut each: impl FnMut(&[Posting])) {
        for kind in super::kinds_in(self.kinds(index, kinds)) {
            each(self.postings_of(super::cell::slot(index, kind)));
        }
    }

    /// The slot's kind must be a heading.
    #[inline]
    pub fn road(&self, slot: u8) -> Option<&Road> {
        debug_assert!(is_heading(slot));
        self.head().find(slot).ok().map(|at| &self.list::<Entry>(List::Entries)[at].road)
    }

    #[inline]
    pub fn pair(&self, slot: u8) -> Option<&Pair> {
        let pairs = self.pairs();
        pairs.binary_search_by_key(&slot, Pair::slot).ok().map(|at| &pairs[at])
    }

    /// Learns the visits that so many trips of a flow made, each to a slot of its own. A time also goes
    /// to its road's pair, if that has or needs one and the rules tell streets apart.
    pub fn add(&mut self, visits: &[Visit], flow: Flow, trips: u8, tells_streets_apart: bool) {
        let mut rest = visits;
        while !rest.is_empty() {
            let mut editor = self.edit();
            while let [visit, later @ ..] = rest
                && editor.add(*visit, flow, trips, tells_streets_apart)
            {
                rest = later;
            }
            if !rest.is_empty() {
                self.grow(words_of::<Pair>() + rest.len() * (words_of::<Entry>() + 1));
            }
        }
    }

    pub fn set_calls(&mut self, calls: &[Call]) {
        let more = calls.len().saturating_sub(self.calls().len()) * words_of::<Call>();
        if self.head().used() + more > self.0.len() {
            self.grow(more);
        }
        let mut editor = self.edit();
        editor.head.calls = calls.len() as u16;
        editor.list(List::Calls).copy_from_slice(calls);
    }

    /// Makes the block its own.
    fn edit(&mut self) -> Editor<'_> {
        let (head, lists) = Arc::make_mut(&mut self.0).split_at_mut(words_of::<Head>());
        Editor { head: &mut cast_slice_mut(head)[0], lists }
    }

    /// Makes room for so many more words.
    fn grow(&mut self, more: usize) {
        let used = self.head().used();
        // A million blocks that doubled would waste a third of their room.
        let spare = std::iter::repeat_n(0, more.max(used / 12));
        self.0 = self.0[..used].iter().copied().chain(spare).collect();
    }

    /// The same with a new count for each posting, and without what no trip is left for.
    pub fn recounted(&self, trips: impl Fn(Posting) -> u8) -> Self {
        let recounted = |mut posting: Posting| {
            posting.set_trips(trips(posting).into());
            Some(posting).filter(|it| it.trips() > 0)
        };
        let postings = Vec::from_iter(self.postings().iter().copied().filter_map(recounted));
        let call = |call: &Call| Some(Call { posting: recounted(call.posting)?, ..*call });
        let calls = Vec::from_iter(self.calls().iter().filter_map(call));
        Self::new(&self.roads(), self.pairs(), &postings, &calls)
    }
}

/// A tile that is being changed.
struct Editor<'a> {
    head: &'a mut Head,
    /// The words after the head.
    lists: &'a mut [u32],
}

impl Editor<'_> {
    #[inline]
    fn span(&self, list: List) -> Range<usize> {
        let Range { start, end } = self.head.span(list);
        start - words_of::<Head>()..end - words_of::<Head>()
    }

    #[inline]
    fn list<T: Pod>(&mut self, list: List) -> &mut [T] {
        let span = self.span(list);
        cast_slice_mut(&mut self.lists[span])
    }

    /// The caller has seen to the room, and then counts the item in the head.
    #[inline]
    fn insert<T: Pod>(&mut self, list: List, index: usize, item: T) {
        let at = self.span(list).start + index * words_of::<T>();
        self.lists.copy_within(at..self.span(List::Calls).end, at + words_of::<T>());
        cast_slice_mut(&mut self.lists[at..at + words_of::<T>()])[0] = item;
    }

    /// [`Tile::add`] for one visit. Returns false, and changes nothing, if there is no room.
    #[inline]
    fn add(&mut self, visit: Visit, flow: Flow, trips: u8, tells_streets_apart: bool) -> bool {
        let Visit { slot, patches, passage } = visit;
        let found = self.head.find(slot);
        let (Ok(at) | Err(at)) = found;
        let entries = self.list::<Entry>(List::Entries);
        let first = at.checked_sub(1).map_or(0, |before| entries[before].end);
        let entry = found.map_or(Entry { road: Road::new(slot), end: first }, |at| entries[at]);
        let postings = &self.list::<Posting>(List::Postings)[first as usize..entry.end as usize];
        let posting = postings.binary_search_by_key(&flow, |it| it.flow());
        let sorted = passage.filter(|_| tells_streets_apart).map(|passage| {
            (passage, self.list(List::Pairs).binary_search_by_key(&slot, Pair::slot))
        });
        let new_pair = match sorted {
            Some((passage, Err(_))) => Pair::begun_by(entry.road, passage),
            _ => None,
        };
        let more = usize::from(found.is_err()) * words_of::<Entry>()
            + usize::from(posting.is_err())
            + usize::from(new_pair.is_some()) * words_of::<Pair>();
        if self.span(List::Calls).end + more > self.lists.len() {
            return false;
        }

        if found.is_err() {
            self.insert(List::Entries, at, entry);
            self.head.add_slot(slot);
        }
        let road = &mut self.list::<Entry>(List::Entries)[at].road;
        road.patches |= patches;
        passage.inspect(|it| road.time(it.took_s, trips));

        let (Ok(within) | Err(within)) = posting;
        if posting.is_err() {
            self.insert(List::Postings, first as usize + within, Posting::new(slot, flow));
            self.head.postings += 1;
            self.list::<Entry>(List::Entries)[at..].iter_mut().for_each(|entry| entry.end += 1);
        }
        let posting = &mut self.list::<Posting>(List::Postings)[first as usize + within];
        posting.set_trips(u32::from(posting.trips()) + u32::from(trips));

        match (sorted, new_pair) {
            (Some((passage, Ok(at))), _) => self.list::<Pair>(List::Pairs)[at].add(passage),
            (Some((passage, Err(at))), Some(mut pair)) => {
                pair.add(passage);
                self.insert(List::Pairs, at, pair);
                self.head.pairs += 1;
            }
            _ => {}
        }
        true
    }
}
