//! Putting new fixes in a page's tracks.
//!
//! A fix that is stored by itself misses the cache several times. A merge takes them in the order of their slots,
//! so it pays to gather a slice's fixes first. The first merge of a slice [repacks](super::repack) each page,
//! and a later one with few fixes uses the room that this has left. See `journal/the-store.md`.

use std::cmp::Reverse;

use convoy_core::Millis;
use convoy_core::prefetch::prefetch_far;
use fearless_simd::{Level, dispatch, prelude::*};

use super::fixes::Rule;
use super::form::{Form, STAMP_SHIFT, Stamped, fields, stamp_of};
use super::history::set_bits;
use super::page::{PAGE_SLOTS, Page, Places, Preload, Track, WORDS_AFTER, WORDS_BEFORE};
use super::repack::Repack;
use crate::track::{self, Step};

/// So many triples wait for their test at most, and so many are tested at once.
const TRIPLES: usize = 128;
const LANES: usize = 32;

/// A new fix, stamped from the floor.
#[derive(Clone, Copy, Default)]
pub struct Arrival {
    pub fix: Stamped,
    /// By which its source knows it.
    pub number: u32,
    /// Its place among the slots that are merged together.
    pub place: u16,
    /// How many slices after the floor's it lies, or any number that is too large for a bit of [`Page::heard_from`].
    pub slice: u16,
    /// How long after its epoch's close it was received.
    pub after_close_ms: u16,
}

impl Arrival {
    #[inline(always)]
    pub fn place_in_page(&self) -> usize {
        usize::from(self.place) % PAGE_SLOTS
    }

    #[inline(always)]
    fn slice_bit(&self) -> u32 {
        1_u32.unbounded_shl(self.slice.into())
    }
}

/// An arrival that is not simply appended.
#[derive(Clone, Copy)]
struct Insert {
    fix: Stamped,
    number: u32,
    /// How many of its track's stored fixes are earlier.
    at: u32,
}

/// Three narrow fixes in a row that have yet to be tested, by column.
struct Triples {
    words: [[u64; TRIPLES]; 3],
    /// Those of their tracks, which must keep their forms meanwhile.
    places: [u8; TRIPLES],
    len: usize,
}

impl Triples {
    #[inline(always)]
    fn set(&mut self, at: usize, [a, b, c]: [u64; 3], place: usize) {
        [self.words[0][at], self.words[1][at], self.words[2][at]] = [a, b, c];
        self.places[at] = place as u8;
    }
}

/// One merge, which goes from page to page.
pub struct Merge<'a> {
    level: Level,
    rule: &'a Rule,
    repack: Repack<'a>,
    /// A fix bears on no smooth track's segment if the two before it have at least this stamp.
    horizon: u64,
    triples: Triples,
    /// One track's, the latest first.
    inserts: Vec<Insert>,
    /// A track whose form changes.
    unpacked: Vec<Stamped>,
    /// The places of the last page that got a fix that may bear on a smooth track's segment. Some may repeat.
    pub bearing: Vec<u8>,
    /// The numbers of the arrivals whose vehicles had a fix for their time already.
    pub repeats: Vec<u32>,
}

impl<'a> Merge<'a> {
    /// `horizon_ms` is [`track::Instants::horizon_ms`] of the next slice.
    pub fn new(level: Level, rule: &'a Rule, floor_ms: Millis, horizon_ms: Millis) -> Self {
        Self {
            level,
            rule,
            repack: Repack::new(rule, floor_ms),
            horizon: rule.stamps_before(horizon_ms + 1, floor_ms),
            triples: Triples { words: [[0; TRIPLES]; 3], places: [0; TRIPLES], len: 0 },
            inserts: Vec::new(),
            unpacked: Vec::new(),
            bearing: Vec::new(),
            repeats: Vec::new(),
        }
    }

    /// Has it leave room for the fixes of a few more seconds.
    pub fn leave_spare(&mut self) {
        self.repack.leaves_spare = true;
    }

    /// `arrivals` are by place, and `bounds` says where each place's start in some list, and the last's end.
    /// Of two fixes with one time, the earlier in the list stays. It may start to load the `next` page meanwhile.
    pub fn add_to(
        &mut self,
        page: &mut Page,
        arrivals: (&[Arrival], &[u32; PAGE_SLOTS + 1]),
        next: Option<&Page>,
    ) {
        dispatch!(self.level, simd => self.add_with(simd, page, arrivals, next));
    }

    #[inline(always)]
    fn add_with<S: Simd>(
        &mut self,
        simd: S,
        page: &mut Page,
        (mut arrivals, bounds): (&[Arrival], &[u32; PAGE_SLOTS + 1]),
        next: Option<&Page>,
    ) {
        let mut next = if self.repack.is_due(page, arrivals.len()) {
            let mut next = Preload::new(next.unwrap_or(page));
            self.repack.run(simd, page, bounds, &mut next);
            next
        } else {
            prefetch_ends(page, arrivals);
            Preload::done(page)
        };
        page.room = page.room.saturating_sub(arrivals.len());
        self.bearing.clear();
        while !arrivals.is_empty() {
            arrivals = &arrivals[self.append(page, arrivals, &mut next)..];
            if self.triples.len == TRIPLES {
                self.test_triples(page);
            } else if let Some(unusual) = arrivals.first() {
                // Once a new track has two fixes, the rest are likely to be appended.
                let is_new = page.fixes(unusual.place_in_page(), self.rule).len() < 2;
                let own = arrivals.iter().take_while(|it| it.place == unusual.place);
                let count = own.take(if is_new { 2 } else { usize::MAX }).count();
                self.insert(page, &arrivals[..count]);
                arrivals = &arrivals[count..];
            }
        }
        self.test_triples(page);
    }

    /// Stores fixes until the triples are full, and says how many. It stops at one that is out of order, is among
    /// a track's first two, or lacks room in its form or its page.
    #[inline(always)]
    fn append(&mut self, page: &mut Page, arrivals: &[Arrival], next: &mut Preload) -> usize {
        let (Places { tracks, heard }, words) = (&mut *page.places, &mut page.words[..]);
        let last_end = words.len() - WORDS_BEFORE - WORDS_AFTER;
        let time_bits = u64::MAX << (STAMP_SHIFT + self.rule.lead_bits);
        let (first, mut at) = (self.triples.len, self.triples.len);
        for arrival in arrivals.iter().take(TRIPLES - first) {
            next.step(1);
            let place = arrival.place_in_page();
            let room_end = tracks.get(place + 1).map_or(last_end, |it| it.start as usize);
            let (end, track) = (tracks[place].end(), &mut tracks[place]);
            let Some(word) = track.form.write(arrival.fix) else { break };
            let Some([a, b, c]) = words.get_mut(WORDS_BEFORE + end - 2..=WORDS_BEFORE + end) else {
                unreachable!("words follow each track")
            };
            if word & time_bits <= *b || end >= room_end || !(2..u16::MAX).contains(&track.len) {
                break;
            }
            (*c, track.len) = (word, track.len + 1);
            heard[place] |= arrival.slice_bit();
            self.triples.set(at % TRIPLES, [*a, *b, word], place);
            at += 1;
        }
        self.triples.len = at;
        at - first
    }

    /// Marks the tracks that turn out rough, and notes those whose new fixes are early enough to bear on a segment.
    #[inline(always)]
    fn test_triples(&mut self, page: &mut Page) {
        let len = std::mem::take(&mut self.triples.len);
        let (rule, Triples { words: [a, b, c], places, .. }) = (self.rule, &self.triples);
        let step = |from: u64, to: u64| -> Step {
            let (mut from, mut to) = (fields(from), fields(to));
            from[0] >>= rule.lead_bits;
            to[0] >>= rule.lead_bits;
            [0, 1, 2].map(|at| f64::from(to[at].wrapping_sub(from[at]) as i32))
        };
        for first in (0..len.min(TRIPLES)).step_by(LANES) {
            let (mut doubtful, mut bearing) = (0_u64, 0_u64);
            for lane in 0..LANES {
                let at = first / LANES % (TRIPLES / LANES) * LANES + lane;
                let steps = [step(a[at], b[at]), step(b[at], c[at])];
                doubtful |= u64::from(!track::is_plainly_smooth(&rule.strictest, steps)) << lane;
                bearing |= u64::from(u64::from(stamp_of(a[at])) < self.horizon) << lane;
            }
            let filled = !u64::MAX.unbounded_shl((len - first) as u32);
            for at in set_bits(doubtful & filled).map(|lane| first + lane) {
                let track = &mut page.places.tracks[usize::from(places[at])];
                let [a, b, c] = [a[at], b[at], c[at]].map(|word| track.form.read(word));
                track.note_rough_before(rule.smooth_from(Some(a), b, c));
            }
            for lane in set_bits(bearing & filled) {
                self.bearing.push(places[first + lane]);
            }
        }
    }

    /// Stores any fixes of one track. A backlog brings many, and often the newest first.
    #[inline(always)]
    fn insert(&mut self, page: &mut Page, arrivals: &[Arrival]) {
        let place = arrivals[0].place_in_page();
        if !self.find_indexes(page, place, arrivals) {
            return;
        }
        if !self.insert_narrow(page, place) {
            self.test_triples(page);
            self.insert_unpacked(page, place);
        }
        self.test_inserts(page, place);
    }

    /// Fills [`Self::inserts`], but for the repeats. It says whether there are any others.
    #[inline(always)]
    fn find_indexes(&mut self, page: &mut Page, place: usize, arrivals: &[Arrival]) -> bool {
        let Self { rule, inserts, repeats, .. } = self;
        let offset_ms = |fix: Stamped| rule.offset_ms(fix.stamp);
        inserts.clear();
        for arrival in arrivals {
            page.places.heard[place] |= arrival.slice_bit();
            inserts.push(Insert { fix: arrival.fix, number: arrival.number, at: 0 });
        }
        if inserts.len() > 1 {
            inserts.sort_by_key(|insert| Reverse(offset_ms(insert.fix)));
        }
        // They are timely, and so belong near the track's end.
        let stored = page.fixes(place, rule).stored;
        let (mut at, mut kept, mut later_ms) = (stored.len(), 0, None);
        for index in 0..inserts.len() {
            let Insert { fix, number, .. } = inserts[index];
            while at > 0 && rule.offset_ms(stored.stamp(at - 1)) >= offset_ms(fix) {
                at -= 1;
                later_ms = Some(rule.offset_ms(stored.stamp(at)));
            }
            if later_ms.replace(offset_ms(fix)) == Some(offset_ms(fix)) {
                repeats.push(number);
            } else {
                inserts[kept] = Insert { fix, number, at: at as u32 };
                kept += 1;
            }
        }
        inserts.truncate(kept);
        let Some(at) = inserts.last().map(|earliest| earliest.at as usize) else { return false };
        if at < 2 || u64::from(stored.stamp(at - 2)) < self.horizon {
            self.bearing.push(place as u8);
        }
        true
    }

    /// Stores the inserts in the form that their track has, if that is narrow and they all fit.
    #[inline(always)]
    fn insert_narrow(&self, page: &mut Page, place: usize) -> bool {
        let Track { start, len, form, .. } = page.places.tracks[place];
        let all_fit = self.inserts.iter().all(|insert| form.write(insert.fix).is_some());
        let new_len = u16::try_from(usize::from(len) + self.inserts.len());
        let Some(new_len) = new_len.ok().filter(|_| all_fit) else { return false };
        page.make_room(place, self.inserts.len());
        let words = &mut page.words[WORDS_BEFORE + start as usize..][..new_len.into()];
        interleave(words, &self.inserts, |fix| form.write(fix).expect("it fits"));
        page.places.tracks[place].len = new_len;
        true
    }

    /// Stores the inserts in a wide track, or in one that needs another form.
    fn insert_unpacked(&mut self, page: &mut Page, place: usize) {
        if let Some(fixes) = page.wide.get_mut(&place) {
            if fixes.len() + self.inserts.len() > fixes.capacity() {
                fixes.reserve_exact(self.inserts.len() + fixes.len() / 8 + 1);
            }
            fixes.resize(fixes.len() + self.inserts.len(), Stamped::default());
            return interleave(fixes, &self.inserts, |fix| fix);
        }
        let (stored, fixes) = (page.fixes(place, self.rule).stored, &mut self.unpacked);
        fixes.clear();
        fixes.extend((0..stored.len()).map(|at| stored.get(at)));
        fixes.resize(fixes.len() + self.inserts.len(), Stamped::default());
        interleave(fixes, &self.inserts, |fix| fix);
        if !page.try_narrow(place, fixes) {
            let track = &mut page.places.tracks[place];
            (track.len, track.form) = (0, Form::WIDE);
            page.wide.insert(place, fixes.clone());
        }
    }

    /// Has each insert tested for smoothness with the two fixes before it, and so the two after it.
    #[inline(always)]
    fn test_inserts(&mut self, page: &mut Page, place: usize) {
        let (track, len) = (page.places.tracks[place], page.fixes(place, self.rule).len());
        let mut untested = len;
        for index in 0..self.inserts.len() {
            let at = self.inserts[index].at as usize + self.inserts.len() - 1 - index;
            for last in at.max(1)..untested.min(at + 3) {
                if track.form.is_wide() || last < 2 {
                    let from = page.fixes(place, self.rule).stored.smooth_from(self.rule, last);
                    page.places.tracks[place].note_rough_before(from);
                    continue;
                }
                let triple =
                    page.words[WORDS_BEFORE + track.start as usize + last - 2..].first_chunk();
                self.triples.set(self.triples.len, *triple.expect("they are stored"), place);
                self.triples.len += 1;
                if self.triples.len == TRIPLES {
                    self.test_triples(page);
                }
            }
            untested = at;
        }
    }
}

/// Starts to load the ends of the tracks that get fixes.
#[inline(always)]
fn prefetch_ends(page: &Page, arrivals: &[Arrival]) {
    for place in arrivals.iter().map(Arrival::place_in_page) {
        prefetch_far(&raw const page.places.tracks[place]);
        prefetch_far(&raw const page.places.heard[place]);
    }
    for place in arrivals.iter().map(Arrival::place_in_page) {
        let end = page.words.as_ptr().wrapping_add(WORDS_BEFORE + page.places.tracks[place].end());
        prefetch_far(end.wrapping_sub(2));
        prefetch_far(end);
    }
}

/// Puts new fixes among those of a track, at whose end there is just the room for them.
#[inline(always)]
fn interleave<T: Copy>(track: &mut [T], inserts: &[Insert], write: impl Fn(Stamped) -> T) {
    let (mut unmoved, mut filled_from) = (track.len() - inserts.len(), track.len());
    for insert in inserts {
        while unmoved > insert.at as usize {
            (unmoved, filled_from) = (unmoved - 1, filled_from - 1);
            track[filled_from] = track[unmoved];
        }
        filled_from -= 1;
        track[filled_from] = write(insert.fix);
    }
}
