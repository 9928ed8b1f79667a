//! Writing a page afresh, less its expired fixes and plus its new ones.
//!
//! A fix that is stored by itself misses the cache several times. A merge reads the page once in sequence,
//! and does all else within the cache, so it pays to gather a slice's fixes first. See `journal/the-store.md`.

use convoy_core::Millis;
use fearless_simd::{Level, dispatch, prelude::*, u64x8};

use super::fixes::{Rule, Stored};
use super::form::{Form, NARROW_STAMP_END, STAMP_SHIFT, Stamped, fields, stamp_of};
use super::page::{PAGE_SLOTS, Page, Track, WORDS_AFTER, WORDS_BEFORE};
use crate::track::{self, Step};

/// A track is copied in runs of so many words, whatever its length. The next overwrites the excess.
const RUN_WORDS: usize = 32;
/// So many triples are tested together.
const TRIPLES: usize = 64;

/// A new fix, stamped from the floor.
#[derive(Clone, Copy, Default)]
pub struct Arrival {
    pub fix: Stamped,
    /// By which its source knows it.
    pub number: u32,
    /// Its place among the slots that are merged together.
    pub place: u16,
    /// How many slices after the floor's it lies, or any number that is too large for [`Track::heard`].
    pub slice: u16,
}

/// Three narrow fixes in a row that have yet to be tested for smoothness, by column.
struct Triples {
    words: [[u64; TRIPLES]; 3],
    /// Each one's place, and the form that its track had.
    owners: [(u8, Form); TRIPLES],
    len: usize,
}

impl Triples {
    #[inline(always)]
    fn push(&mut self, [a, b, c]: [u64; 3], place: usize, form: Form) {
        let at = self.len % TRIPLES;
        [self.words[0][at], self.words[1][at], self.words[2][at]] = [a, b, c];
        self.owners[at] = (place as u8, form);
        self.len += 1;
    }

    /// Whether it may lack room for those of one more fix.
    #[inline(always)]
    fn is_full(&self) -> bool {
        self.len + 3 > TRIPLES
    }

    /// Marks the tracks that turn out rough.
    #[inline(always)]
    fn drain(&mut self, rule: &Rule, tracks: &mut [Track; PAGE_SLOTS]) {
        let step = |from: u64, to: u64| -> Step {
            let (mut from, mut to) = (fields(from), fields(to));
            from[0] >>= rule.lead_bits;
            to[0] >>= rule.lead_bits;
            [0, 1, 2].map(|at| f64::from(to[at].wrapping_sub(from[at]) as i32))
        };
        let ([a, b, c], mut doubtful) = (&self.words, 0_u64);
        for at in 0..TRIPLES {
            let steps = [step(a[at], b[at]), step(b[at], c[at])];
            doubtful |= u64::from(!track::is_plainly_smooth(&rule.strictest, steps)) << at;
        }
        doubtful &= !u64::MAX.unbounded_shl(std::mem::take(&mut self.len) as u32);
        while doubtful != 0 {
            let at = doubtful.trailing_zeros() as usize;
            doubtful &= doubtful - 1;
            let (place, form) = self.owners[at];
            let from = rule.smooth_from(Some(form.read(a[at])), form.read(b[at]), form.read(c[at]));
            let track = &mut tracks[usize::from(place)];
            track.smooth_from = track.smooth_from.max(from);
        }
    }
}

/// One merge, which goes from page to page.
pub struct Merge<'a> {
    level: Level,
    rule: &'a Rule,
    floor_ms: Millis,
    /// A fix bears on no smooth track's segment if the two before it have at least this stamp.
    horizon: u64,
    /// The page as it is being written.
    words: Vec<u64>,
    triples: Triples,
    /// For each place of the last page, whether it got a fix that may bear on a smooth track's segment.
    pub bearing: [bool; PAGE_SLOTS],
    /// The numbers of the arrivals whose vehicles had a fix for their time already.
    pub repeats: Vec<u32>,
}

impl<'a> Merge<'a> {
    /// `horizon_ms` is [`track::Instants::horizon_ms`] of the next slice.
    pub fn new(level: Level, rule: &'a Rule, floor_ms: Millis, horizon_ms: Millis) -> Self {
        let owners = [(0, Form::default()); TRIPLES];
        Self {
            level,
            rule,
            floor_ms,
            horizon: rule.stamps_before(horizon_ms + 1, floor_ms),
            words: Vec::new(),
            triples: Triples { words: [[0; TRIPLES]; 3], owners, len: 0 },
            bearing: [false; PAGE_SLOTS],
            repeats: Vec::new(),
        }
    }

    /// `arrivals` are by place, and `bounds` says where each place's start in some list, and the last's end.
    /// Of two fixes with one time, the earlier in the list stays. It starts to load the `next` page meanwhile.
    pub fn rewrite(
        &mut self,
        page: &mut Page,
        arrivals: (&[Arrival], &[u32; PAGE_SLOTS + 1]),
        next: Option<&Page>,
    ) {
        dispatch!(self.level, simd => self.rewrite_with(simd, page, arrivals, next));
    }

    #[inline(always)]
    fn rewrite_with<S: Simd>(
        &mut self,
        simd: S,
        page: &mut Page,
        (arrivals, bounds): (&[Arrival], &[u32; PAGE_SLOTS + 1]),
        next: Option<&Page>,
    ) {
        assert!(page.base_ms <= self.floor_ms, "the floor never sinks");
        let room = page.words.len() + arrivals.len();
        if self.words.len() < room {
            self.words.resize(room + room / 4, 0);
        }
        let mut len = self.copy_unexpired(simd, page, bounds, next);
        self.bearing = [false; PAGE_SLOTS];
        let has_expired = page.base_ms < self.floor_ms;
        if has_expired {
            self.expire_wide(page);
        }
        page.base_ms = self.floor_ms;
        for arrival in arrivals {
            self.add(page, arrival);
            if self.triples.is_full() {
                self.triples.drain(self.rule, &mut page.tracks);
            }
        }
        self.triples.drain(self.rule, &mut page.tracks);
        if has_expired {
            len = self.narrow_again(page, len);
        }
        let len = WORDS_BEFORE + len + WORDS_AFTER;
        if !(len..len + len / 12).contains(&page.words.capacity()) {
            page.words = Vec::with_capacity(len + len / 32);
        }
        page.words.clear();
        page.words.extend_from_slice(&self.words[..len]);
    }

    /// Copies what stays of each narrow track, with room for its new fixes. Returns the words that they take.
    #[inline(always)]
    fn copy_unexpired<S: Simd>(
        &mut self,
        simd: S,
        page: &mut Page,
        bounds: &[u32; PAGE_SLOTS + 1],
        next: Option<&Page>,
    ) -> usize {
        let Self { rule, floor_ms, .. } = *self;
        let slices = rule.settings.slice_of(floor_ms) - rule.settings.slice_of(page.base_ms);
        let slices = u32::try_from(slices).unwrap_or(u32::MAX);
        let shift_ms = u32::try_from(floor_ms - page.base_ms).unwrap_or(u32::MAX);
        let mut floor = rule.stamps_before(floor_ms, page.base_ms);
        if floor >= NARROW_STAMP_END.into() {
            page.tracks.iter_mut().for_each(|track| track.len = 0);
            floor = 0;
        }
        let (floor, old) = (floor << STAMP_SHIFT, &page.words[WORDS_BEFORE..]);
        let (new, mut len) = (&mut self.words[WORDS_BEFORE..], 0);
        for (place, track) in page.tracks.iter_mut().enumerate() {
            if let Some(next) = next {
                next.prefetch_share(place);
            }
            let (start, end) = (track.start as usize, (track.start + track.len) as usize);
            let first: &[u64; 16] = old[start..].first_chunk().expect("words follow");
            let are_old = u64x8::from_slice(simd, &first[..8]).simd_lt(floor).to_bitmask()
                | u64x8::from_slice(simd, &first[8..]).simd_lt(floor).to_bitmask() << 8;
            let mut expired = are_old.trailing_ones() as usize;
            if expired == first.len() {
                expired = old[start..end].partition_point(|&word| word < floor);
            }
            let from = end.min(start + expired);
            let mut done = 0;
            loop {
                let source: &[u64; RUN_WORDS] =
                    old[from + done..].first_chunk().expect("words follow");
                let target: &mut [u64; RUN_WORDS] =
                    new[len + done..].first_chunk_mut().expect("it has room");
                for at in (0..RUN_WORDS).step_by(8) {
                    let words = u64x8::from_slice(simd, &source[at..at + 8]) - floor;
                    words.store_slice(&mut target[at..at + 8]);
                }
                done += RUN_WORDS;
                if from + done >= end {
                    break;
                }
            }
            (track.start, track.len) = (len as u32, (end - from) as u32);
            track.smooth_from = track.smooth_from.saturating_sub(shift_ms);
            track.heard = track.heard.unbounded_shr(slices);
            len += end - from + (bounds[place + 1] - bounds[place]) as usize;
        }
        len
    }

    fn expire_wide(&self, page: &mut Page) {
        let floor = self.rule.stamps_before(self.floor_ms, page.base_ms);
        for fixes in page.wide.values_mut() {
            fixes.drain(..Stored::Wide(fixes).count_below(floor));
            fixes.iter_mut().for_each(|fix| fix.stamp -= floor as u32);
        }
    }

    /// Writes the wide tracks that now fit the narrow form after the others' `len` words. Returns the new length.
    fn narrow_again(&mut self, page: &mut Page, mut len: usize) -> usize {
        page.wide.retain(|&place, fixes| {
            let form = if fixes.is_empty() {
                Form::default()
            } else {
                Form::fitting(fixes.iter().copied())
            };
            if form.is_wide() {
                fixes.shrink_to(fixes.len() + fixes.len() / 4);
                return true;
            }
            let track = &mut page.tracks[place];
            (track.start, track.len, track.form) = (len as u32, fixes.len() as u32, form);
            len += fixes.len();
            self.words.resize(self.words.len().max(WORDS_BEFORE + len + WORDS_AFTER), 0);
            write_all(form, fixes, &mut self.words[WORDS_BEFORE + track.start as usize..]);
            false
        });
        len
    }

    #[inline(always)]
    fn add(&mut self, page: &mut Page, arrival: &Arrival) {
        let place = usize::from(arrival.place) % PAGE_SLOTS;
        let track = &mut page.tracks[place];
        track.heard |= 1_u32.unbounded_shl(arrival.slice.into());
        let end = (track.start + track.len) as usize;
        let [a, b, c] =
            self.words[WORDS_BEFORE + end - 2..].first_chunk_mut().expect("it has room");
        let is_latest = self.rule.offset_ms(arrival.fix.stamp) > self.rule.offset_ms(stamp_of(*b));
        match track.form.write(arrival.fix) {
            Some(word) if is_latest & (track.len >= 2) => {
                (*c, track.len) = (word, track.len + 1);
                self.triples.push([*a, *b, word], place, track.form);
                self.bearing[place] |= u64::from(stamp_of(*a)) < self.horizon;
            }
            _ => self.insert(page, place, arrival),
        }
    }

    /// For a fix that is out of order, among a track's first two, or beyond its narrow form.
    #[inline(never)]
    fn insert(&mut self, page: &mut Page, place: usize, arrival: &Arrival) {
        let (rule, new, track) = (self.rule, arrival.fix, &mut page.tracks[place]);
        let (len, offset_ms) = (track.len as usize, rule.offset_ms(new.stamp));
        let words = &mut self.words[WORDS_BEFORE + track.start as usize..][..=len];
        let stored = if track.form.is_wide() {
            Stored::Wide(&page.wide[&place])
        } else {
            Stored::Narrow(track.form, &words[..len])
        };
        let at = stored.count_below(rule.stamp(offset_ms, 0).into());
        if at < stored.len() && rule.offset_ms(stored.get(at).stamp) == offset_ms {
            return self.repeats.push(arrival.number);
        }
        self.bearing[place] |= at < 2 || u64::from(stored.get(at - 2).stamp) < self.horizon;
        let tested = at.max(1)..(at + 3).min(stored.len() + 1);
        if let Some(word) = track.form.write(new) {
            words.copy_within(at..len, at + 1);
            words[at] = word;
        } else if track.form.is_wide() {
            let fixes = page.wide.get_mut(&place).expect("it is wide");
            if fixes.len() == fixes.capacity() {
                fixes.reserve_exact(fixes.len() / 8 + 2);
            }
            fixes.insert(at, new);
        } else {
            let mut fixes = Vec::with_capacity(len + 1);
            fixes.extend((0..len).map(|at| stored.get(at)));
            fixes.insert(at, new);
            track.form = Form::fitting(fixes.iter().copied());
            if track.form.is_wide() {
                page.wide.insert(place, fixes);
            } else {
                write_all(track.form, &fixes, words);
            }
        }
        let stored = if track.form.is_wide() {
            track.len = 0;
            Stored::Wide(&page.wide[&place])
        } else {
            track.len += 1;
            Stored::Narrow(track.form, words)
        };
        for last in tested {
            match stored {
                Stored::Narrow(form, words) if last >= 2 => {
                    self.triples.push([words[last - 2], words[last - 1], words[last]], place, form);
                }
                _ => track.smooth_from = track.smooth_from.max(stored.smooth_from(rule, last)),
            }
        }
    }
}

fn write_all(form: Form, fixes: &[Stamped], words: &mut [u64]) {
    for (word, &fix) in words.iter_mut().zip(fixes) {
        *word = form.write(fix).expect("the form fits");
    }
}
