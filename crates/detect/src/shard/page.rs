//! The tracks of a run of slots, end to end, with no room between them.
//!
//! A page never takes a single fix. A [merge](super::merge) writes it afresh, while it is in the cache.

use std::collections::BTreeMap;

use convoy_core::prefetch::{prefetch_far, prefetch_slice};
use convoy_core::{Millis, Slice};

use super::allocated;
use super::fixes::{Fixes, Rule, Stored, Window};
use super::form::{Form, Stamped};

/// At the usual rates, their tracks take about 40 KB.
pub const PAGE_SLOTS: usize = 256;
/// How many words before the first track a vector may read, and how many after the last.
pub const WORDS_BEFORE: usize = 2;
pub const WORDS_AFTER: usize = 36;
/// Before any floor, and far from overflowing.
const NO_BASE_MS: Millis = Millis::MIN / 4;

/// Where in its page a vehicle's fixes are, and what is known of them.
#[derive(Clone, Copy, Default)]
pub struct Track {
    /// Its first word, from [`WORDS_BEFORE`].
    pub start: u32,
    /// 0 for a wide one.
    pub len: u32,
    pub form: Form,
    /// The fixes from this offset on are smooth. It may be later than it needs to be.
    pub smooth_from: u32,
    /// A bit for each slice from that of the base on. If it is set, the track has had a fix in that slice.
    pub heard: u32,
}

#[derive(Clone)]
pub struct Page {
    /// The shard's floor at the last merge.
    pub base_ms: Millis,
    pub words: Vec<u64>,
    /// The tracks that have the wide form, by their places in the page.
    pub wide: BTreeMap<usize, Vec<Stamped>>,
    pub tracks: [Track; PAGE_SLOTS],
}

impl Default for Page {
    fn default() -> Self {
        Self {
            base_ms: NO_BASE_MS,
            words: vec![0; WORDS_BEFORE + WORDS_AFTER],
            wide: BTreeMap::new(),
            tracks: [Track::default(); PAGE_SLOTS],
        }
    }
}

impl Page {
    pub fn memory_bytes(&self) -> usize {
        let wide: usize = self.wide.values().map(|it| allocated(it) + 2 * size_of_val(it)).sum();
        size_of::<Self>() + allocated(&self.words) + wide
    }

    #[inline(always)]
    fn words_of(&self, track: &Track) -> &[u64] {
        &self.words[WORDS_BEFORE + track.start as usize..][..track.len as usize]
    }

    #[inline(always)]
    pub fn fixes<'a>(&'a self, place: usize, rule: &'a Rule) -> Fixes<'a> {
        let track = &self.tracks[place];
        let stored = if track.form.is_wide() {
            Stored::Wide(&self.wide[&place])
        } else {
            Stored::Narrow(track.form, self.words_of(track))
        };
        Fixes { stored, base_ms: self.base_ms, smooth_from: track.smooth_from, rule }
    }

    /// Gives a track's [`Track::heard`] from a slice on. A bit that is not set proves nothing.
    #[inline(always)]
    pub fn heard_from(&self, rule: &Rule, slice: Slice) -> impl Fn(&Track) -> u32 + use<> {
        let shift = slice - rule.settings.slice_of(self.base_ms);
        let shift = u32::try_from(shift).unwrap_or(u32::MAX);
        move |track| track.heard.unbounded_shr(shift)
    }

    #[inline(always)]
    pub fn is_smooth(&self, place: usize, window: &Window) -> bool {
        window.is_smooth(self.base_ms, self.tracks[place].smooth_from)
    }

    /// Whether no merge has written it.
    pub fn is_new(&self) -> bool {
        self.base_ms == NO_BASE_MS
    }

    pub fn clear(&mut self, place: usize) {
        self.tracks[place] = Track::default();
        self.wide.remove(&place);
    }

    /// Tests every fix again, after the rule has become stricter.
    pub fn test_smoothness(&mut self, rule: &Rule) {
        for place in 0..PAGE_SLOTS {
            let stored = self.fixes(place, rule).stored;
            let smooth_from = (1..stored.len()).map(|last| stored.smooth_from(rule, last)).max();
            self.tracks[place].smooth_from = smooth_from.unwrap_or(0);
        }
    }

    #[inline(always)]
    pub fn prefetch_track(&self, place: usize) {
        prefetch_slice(self.words_of(&self.tracks[place]));
    }

    /// For a pass over all pages, which calls this for each place of the page before. That spreads the
    /// loads over the time in which they can be hidden.
    #[inline(always)]
    pub fn prefetch_share(&self, place: usize) {
        const LINE_WORDS: usize = 8;
        let share = self.words.as_ptr().wrapping_add(place * self.words.len() / PAGE_SLOTS);
        for line in 0..3 {
            prefetch_far(share.wrapping_add(line * LINE_WORDS));
        }
        prefetch_far(&raw const self.tracks[place]);
    }
}
