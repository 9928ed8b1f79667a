//! Every slot's recent fixes.

use std::sync::Arc;

use convoy_core::prefetch::{prefetch, prefetch_far, prefetch_slice};
use convoy_core::{Millis, Slice};

use super::fixes::{Fixes, Rule};
use super::fleet::Slot;
use super::merge::{Arrival, Merge};
use super::page::{PAGE_SLOTS, Page};

/// So many slots' new fixes are sorted together, within a core's cache. With fewer, a shard would have
/// too many lists to append to.
pub const BUCKET_SLOTS: usize = 8_192;
const BUCKET_PAGES: usize = BUCKET_SLOTS / PAGE_SLOTS;

/// A clone shares the pages, and so is cheap.
#[derive(Clone, Default)]
pub struct Tracks(Vec<Arc<Page>>);

/// One bucket's arrivals by place. Those of one place keep their order.
#[derive(Default)]
pub struct Sorted {
    arrivals: Vec<Arrival>,
    /// Where each place's start, and the last's end.
    bounds: Vec<u32>,
}

impl Sorted {
    /// A counting sort.
    #[inline(always)]
    fn fill(&mut self, places: usize, arrivals: impl ExactSizeIterator<Item = Arrival> + Clone) {
        self.bounds.resize(BUCKET_SLOTS + 1, 0);
        self.bounds[..=places].fill(0);
        self.arrivals.resize(arrivals.len(), Arrival::default());
        let ends: &mut [u32; BUCKET_SLOTS] = self.bounds.last_chunk_mut().expect("it is longer");
        let (sorted, mut total) = (&mut self.arrivals[..], 0);
        for (arrival, target) in arrivals.clone().zip(&*sorted) {
            // The last bucket's pages have pushed it out of the cache, and it is about to be written at random.
            prefetch_far(target);
            ends[usize::from(arrival.place) % BUCKET_SLOTS] += 1;
        }
        for count in &mut ends[..places] {
            total += std::mem::replace(count, total);
        }
        for arrival in arrivals {
            let end = &mut ends[usize::from(arrival.place) % BUCKET_SLOTS];
            let at = std::mem::replace(end, *end + 1);
            sorted[at as usize] = arrival;
        }
    }

    /// All of them, but for those with some numbers. It must be filled again before any other use.
    pub fn without(&mut self, numbers: &[u32]) -> &[Arrival] {
        if !numbers.is_empty() {
            let mut is_dropped = vec![false; self.arrivals.len()];
            numbers.iter().for_each(|&number| is_dropped[number as usize] = true);
            self.arrivals.retain(|arrival| !is_dropped[arrival.number as usize]);
        }
        &self.arrivals
    }

    /// Those of the bucket's page with this number, and their places' bounds.
    #[inline(always)]
    fn of_page(&self, number: usize) -> (&[Arrival], &[u32; PAGE_SLOTS + 1]) {
        let bounds = self.bounds[number * PAGE_SLOTS..].first_chunk().expect("it is a whole page");
        (&self.arrivals[bounds[0] as usize..bounds[PAGE_SLOTS] as usize], bounds)
    }
}

impl Tracks {
    pub fn pages(&self) -> &[Arc<Page>] {
        &self.0
    }

    pub fn page_mut(&mut self, number: usize) -> &mut Page {
        Arc::make_mut(&mut self.0[number])
    }

    /// Any slots that go must be empty.
    pub fn resize(&mut self, slots: usize) {
        self.0.resize_with(slots.div_ceil(PAGE_SLOTS), Arc::default);
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|page| page.memory_bytes()).sum()
    }

    /// A slot's page, and its place in that.
    #[inline(always)]
    pub fn place_of(&self, slot: Slot) -> (&Page, usize) {
        (&self.0[slot as usize / PAGE_SLOTS], slot as usize % PAGE_SLOTS)
    }

    #[inline(always)]
    pub fn fixes<'a>(&'a self, slot: Slot, rule: &'a Rule) -> Fixes<'a> {
        self.0[slot as usize / PAGE_SLOTS].fixes(slot as usize % PAGE_SLOTS, rule)
    }

    /// Starts loading where a slot's fixes are, which [`Self::prefetch_fixes`] waits for.
    #[inline(always)]
    pub fn prefetch_place(&self, slot: Slot) {
        let page = &self.0[slot as usize / PAGE_SLOTS];
        prefetch_far(&raw const page.places.tracks[slot as usize % PAGE_SLOTS]);
    }

    #[inline(always)]
    pub fn prefetch_fixes(&self, slot: Slot) {
        self.0[slot as usize / PAGE_SLOTS].prefetch_track(slot as usize % PAGE_SLOTS);
    }

    /// The slots whose bits pass a test, which few are expected to. For each of 32 slices from one on, a slot has
    /// a bit that is set only if it had a fix in that.
    pub fn select_heard(&self, rule: &Rule, slice: Slice, test: impl Fn(u32) -> bool) -> Vec<Slot> {
        const RUN: usize = 16;
        let mut slots = Vec::new();
        for (number, page) in self.0.iter().enumerate() {
            self.0.get(number + 4).inspect(|later| prefetch(Arc::as_ptr(later)));
            self.0.get(number + 2).inspect(|later| prefetch_slice(&later.places.heard));
            let heard = page.heard_from(rule, slice);
            let firsts = ((number * PAGE_SLOTS) as Slot..).step_by(RUN);
            for (first, run) in firsts.zip(heard.as_chunks::<RUN>().0) {
                // With no branch for each slot, this compiles to vector instructions.
                if run.iter().fold(false, |any, &bits| any | test(bits)) {
                    slots.extend((first..).zip(run).filter(|it| test(*it.1)).map(|it| it.0));
                }
            }
        }
        slots
    }

    /// Merges new fixes into the pages of a bucket that they are for. `merged` is told of each such page,
    /// with its first slot and its arrivals.
    #[inline(always)]
    pub fn merge(
        &mut self,
        bucket: usize,
        arrivals: impl ExactSizeIterator<Item = Arrival> + Clone,
        (merge, sorted): (&mut Merge, &mut Sorted),
        mut merged: impl FnMut(&Merge, Slot, &Page, &[Arrival]),
    ) {
        let first = bucket * BUCKET_PAGES;
        let pages = BUCKET_PAGES.min(self.0.len() - first);
        sorted.fill(pages * PAGE_SLOTS, arrivals);
        for number in 0..pages {
            let own = sorted.of_page(number);
            if own.0.is_empty() {
                continue;
            }
            let (page, later) = self.0[first + number..].split_first_mut().expect("it is a page");
            let page = Arc::make_mut(page);
            merge.add_to(page, own, later.first().map(|next| &**next));
            merged(merge, ((first + number) * PAGE_SLOTS) as Slot, page, own.0);
        }
    }

    /// Frees the pages that have only expired fixes. The others drop those when they next get a fix.
    pub fn expire(&mut self, rule: &Rule, floor_ms: Millis) {
        for page in &mut self.0 {
            let is_live = (0..PAGE_SLOTS).any(|place| page.fixes(place, rule).reaches(floor_ms));
            if !is_live && !page.is_new() {
                *page = Arc::default();
            }
        }
    }
}
