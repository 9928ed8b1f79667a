//! The tracks of a run of slots, end to end and in the order of their slots.
//!
//! A [repack](super::repack) drops their expired fixes and leaves room after each for its new ones, which a
//! [merge](super::merge) then puts there.

use std::collections::BTreeMap;
use std::ops::Range;

use convoy_core::prefetch::prefetch_far;
use convoy_core::{Millis, Slice};

use super::allocated;
use super::fixes::{Fixes, Rule, Stored, Window};
use super::form::{Form, Stamped};

/// At the usual rates, their tracks take about 40 KB.
pub const PAGE_SLOTS: usize = 256;
/// How many words before the first track a vector may read, and how many after the last.
pub const WORDS_BEFORE: usize = 2;
pub const WORDS_AFTER: usize = 48;
const LINE_WORDS: usize = 8;
/// Before any floor, and far from overflowing.
const NO_BASE_MS: Millis = Millis::MIN / 4;

/// A tick of [`Track::smooth_from`] is 2^8 ms.
const TICK_SHIFT: u32 = 8;
/// It stands for any later tick, too. Only a wide track spans so long.
const LAST_TICK: u16 = u16::MAX;

/// Where in its page a vehicle's fixes are, and what is known of them.
#[derive(Clone, Copy, Default)]
pub struct Track {
    /// Its first word, from [`WORDS_BEFORE`].
    pub start: u32,
    /// 0 for a wide one. A track with more fixes than this can count is wide.
    pub len: u16,
    /// The fixes from this tick on are smooth. It may be later than it needs to be.
    smooth_from: u16,
    pub form: Form,
}

impl Track {
    #[inline(always)]
    pub fn end(&self) -> usize {
        self.start as usize + usize::from(self.len)
    }

    /// The offset from which its fixes are smooth.
    #[inline(always)]
    fn smooth_from_ms(&self) -> u32 {
        let offset_ms = u32::from(self.smooth_from) << TICK_SHIFT;
        if self.smooth_from == LAST_TICK { u32::MAX } else { offset_ms }
    }

    #[inline(always)]
    pub fn note_rough_before(&mut self, offset_ms: u32) {
        let tick = u16::try_from(offset_ms.div_ceil(1 << TICK_SHIFT)).unwrap_or(LAST_TICK);
        self.smooth_from = self.smooth_from.max(tick);
    }

    /// Follows its page's base to one that is so much later.
    #[inline(always)]
    pub fn rebase(&mut self, shift_ms: u32) {
        if self.smooth_from != 0 && self.smooth_from != LAST_TICK {
            let ticks = u16::try_from(shift_ms >> TICK_SHIFT).unwrap_or(LAST_TICK);
            self.smooth_from = self.smooth_from.saturating_sub(ticks);
        }
    }

    /// Whether it is rough further on than it can say.
    pub fn is_rough_far_on(&self) -> bool {
        self.smooth_from == LAST_TICK
    }
}

/// What a page knows of each place. It takes 4 KiB, which an allocator does not round up.
#[derive(Clone)]
pub struct Places {
    pub tracks: [Track; PAGE_SLOTS],
    /// A bit for each slice from that of the base on. If it is set, the track has had a fix in that slice.
    pub heard: [u32; PAGE_SLOTS],
}

#[derive(Clone)]
pub struct Page {
    /// The shard's floor at the last merge.
    pub base_ms: Millis,
    pub words: Vec<u64>,
    /// About how many words between the tracks are free.
    pub room: usize,
    /// The tracks that have the wide form, by their places in the page.
    pub wide: BTreeMap<usize, Vec<Stamped>>,
    pub places: Box<Places>,
}

impl Default for Page {
    fn default() -> Self {
        let places = Places { tracks: [Track::default(); PAGE_SLOTS], heard: [0; PAGE_SLOTS] };
        Self {
            base_ms: NO_BASE_MS,
            words: vec![0; WORDS_BEFORE + WORDS_AFTER],
            room: 0,
            wide: BTreeMap::new(),
            places: Box::new(places),
        }
    }
}

impl Page {
    pub fn memory_bytes(&self) -> usize {
        let wide: usize = self.wide.values().map(|it| allocated(it) + 2 * size_of_val(it)).sum();
        size_of::<Self>() + size_of::<Places>() + allocated(&self.words) + wide
    }

    #[inline(always)]
    fn words_of(&self, track: &Track) -> &[u64] {
        &self.words[WORDS_BEFORE + track.start as usize..][..track.len as usize]
    }

    #[inline(always)]
    pub fn fixes<'a>(&'a self, place: usize, rule: &'a Rule) -> Fixes<'a> {
        let track = &self.places.tracks[place];
        let stored = if track.form.is_wide() {
            Stored::Wide(&self.wide[&place])
        } else {
            Stored::Narrow(track.form, self.words_of(track))
        };
        Fixes { stored, base_ms: self.base_ms, smooth_from: track.smooth_from_ms(), rule }
    }

    /// Each track's [`Places::heard`] from a slice on. A bit that is not set proves nothing.
    #[inline(always)]
    pub fn heard_from(&self, rule: &Rule, slice: Slice) -> [u32; PAGE_SLOTS] {
        let shift = slice - rule.settings.slice_of(self.base_ms);
        let shift = u32::try_from(shift).unwrap_or(u32::MAX);
        let mut heard = self.places.heard;
        heard.iter_mut().for_each(|bits| *bits = bits.unbounded_shr(shift));
        heard
    }

    #[inline(always)]
    pub fn is_smooth(&self, place: usize, window: &Window) -> bool {
        let track = &self.places.tracks[place];
        track.smooth_from == 0 || window.is_smooth(self.base_ms, track.smooth_from_ms())
    }

    /// Whether no merge has written it.
    pub fn is_new(&self) -> bool {
        self.base_ms == NO_BASE_MS
    }

    pub fn clear(&mut self, place: usize) {
        let track = &mut self.places.tracks[place];
        *track = Track { start: track.start, ..Track::default() };
        self.places.heard[place] = 0;
        self.wide.remove(&place);
    }

    /// Tests every fix of a track again.
    pub fn test_smoothness(&mut self, place: usize, rule: &Rule) {
        let stored = self.fixes(place, rule).stored;
        let smooth_from = (1..stored.len()).map(|last| stored.smooth_from(rule, last)).max();
        let track = &mut self.places.tracks[place];
        track.smooth_from = 0;
        track.note_rough_before(smooth_from.unwrap_or(0));
    }

    /// How many free words follow a track.
    #[inline(always)]
    pub fn room_after(&self, place: usize) -> usize {
        let next_start = match self.places.tracks.get(place + 1) {
            Some(next) => next.start as usize,
            None => self.words.len() - WORDS_BEFORE - WORDS_AFTER,
        };
        next_start - self.places.tracks[place].end()
    }

    /// Frees so many words after a track. The tracks that follow move up, as far as the first that has the room.
    #[inline(always)]
    pub fn make_room(&mut self, place: usize, words: usize) {
        let lacking = words.saturating_sub(self.room_after(place));
        if lacking > 0 {
            self.move_up(place, lacking);
        }
    }

    fn move_up(&mut self, place: usize, lacking: usize) {
        let last = (place + 1..PAGE_SLOTS).find(|&later| self.room_after(later) >= lacking);
        if last.is_none() {
            self.resize(self.words.len() + lacking);
        }
        let moved = &mut self.places.tracks[place + 1..last.map_or(PAGE_SLOTS, |last| last + 1)];
        if let (Some(first), Some(last)) = (moved.first(), moved.last()) {
            let start = first.start as usize;
            self.words[WORDS_BEFORE..].copy_within(start..last.end(), start + lacking);
        }
        moved.iter_mut().for_each(|track| track.start += lacking as u32);
    }

    /// Gives it so many words in all, and a little more memory, so that it seldom has to move. It keeps what a
    /// checkpoint's merge frees, which drops a slice's fixes before the next slice's have come.
    pub fn resize(&mut self, len: usize) {
        if !(len..len + len / 9).contains(&self.words.capacity()) {
            let mut words = Vec::with_capacity(len + len / 48);
            words.extend_from_slice(&self.words[..len.min(self.words.len())]);
            self.words = words;
        }
        self.words.resize(len, 0);
    }

    /// Gives a track these fixes, in the narrow form if they fit one. It says whether they do.
    pub fn try_narrow(&mut self, place: usize, fixes: &[Stamped]) -> bool {
        let form =
            if fixes.is_empty() { Form::default() } else { Form::fitting(fixes.iter().copied()) };
        let Some(len) = u16::try_from(fixes.len()).ok().filter(|_| !form.is_wide()) else {
            return false;
        };
        self.places.tracks[place].len = 0;
        self.make_room(place, fixes.len());
        let track = &mut self.places.tracks[place];
        (track.len, track.form) = (len, form);
        for (word, &fix) in self.words[WORDS_BEFORE + track.start as usize..].iter_mut().zip(fixes)
        {
            *word = form.write(fix).expect("the form fits");
        }
        true
    }

    #[inline(always)]
    pub fn prefetch_track(&self, place: usize) {
        // A processor drops most of a long run of prefetches into its nearest cache.
        let track = &self.places.tracks[place];
        let words = self.words.as_ptr().wrapping_add(WORDS_BEFORE + track.start as usize);
        let mut at = 0;
        while at < LINE_WORDS + usize::from(track.len) {
            prefetch_far(words.wrapping_add(at));
            prefetch_far(words.wrapping_add(at + LINE_WORDS));
            prefetch_far(words.wrapping_add(at + 2 * LINE_WORDS));
            at += 3 * LINE_WORDS;
        }
    }

    /// For a pass over all pages, which calls this for each place of the page before. That spreads the
    /// loads over the time in which they can be hidden.
    #[inline(always)]
    pub fn prefetch_share(&self, place: usize) {
        let share = self.words.as_ptr().wrapping_add(place * self.words.len() / PAGE_SLOTS);
        for line in 0..3 {
            prefetch_far(share.wrapping_add(line * LINE_WORDS));
        }
        prefetch_far(&raw const self.places.tracks[place]);
    }
}

/// Loads a page's words line by line, while the page before it is worked on.
#[derive(Clone, Copy)]
pub struct Preload {
    next: *const u64,
    end: *const u64,
    places: *const Places,
}

impl Preload {
    #[inline(always)]
    pub fn new(page: &Page) -> Self {
        let words = page.words.as_ptr_range();
        Self { next: words.start, end: words.end, places: &raw const *page.places }
    }

    /// One with nothing left to load.
    #[inline(always)]
    pub fn done(page: &Page) -> Self {
        Self { end: page.words.as_ptr(), ..Self::new(page) }
    }

    /// Starts to load so many more lines.
    #[inline(always)]
    pub fn step(&mut self, lines: usize) {
        (0..lines).for_each(|line| prefetch_far(self.next.wrapping_add(LINE_WORDS * line)));
        self.next = self.next.wrapping_add(LINE_WORDS * lines).min(self.end);
    }

    /// Starts to load the share of its [`Places`] that goes with some places of the page before.
    #[inline(always)]
    pub fn step_places(&self, places: Range<usize>) {
        let bytes = size_of::<Places>() / PAGE_SLOTS;
        for offset in (places.start * bytes..places.end * bytes).step_by(LINE_WORDS * 8) {
            prefetch_far(self.places.wrapping_byte_add(offset));
        }
    }
}
