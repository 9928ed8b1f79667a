//! Closing up a page's tracks, less their expired fixes and with room for their new ones.
//!
//! It works in place, a few tracks at a time, so that each line is written while it is still in the nearest cache.

use convoy_core::Millis;
use fearless_simd::{prelude::*, u64x8};

use super::fixes::{Rule, Stored};
use super::form::{NARROW_STAMP_END, STAMP_SHIFT};
use super::page::{PAGE_SLOTS, Page, Preload, WORDS_AFTER, WORDS_BEFORE};

/// A track is copied in runs of so many words, whatever its length. The next overwrites the excess.
const RUN_WORDS: usize = 32;
/// So many tracks are copied out before they are written back.
const GROUP: usize = 32;
/// A spare word for so many fixes, or part of that, lasts a track for 2 s or more.
const FIXES_A_SPARE_WORD: u32 = 64;

pub struct Repack<'a> {
    rule: &'a Rule,
    floor_ms: Millis,
    /// Whether each track gets room for a few more fixes than it is known to need.
    pub leaves_spare: bool,
    /// The words that cannot be written back yet, since those in their place are still to be read.
    copied: Vec<u64>,
}

impl<'a> Repack<'a> {
    pub fn new(rule: &'a Rule, floor_ms: Millis) -> Self {
        Self { rule, floor_ms, leaves_spare: false, copied: Vec::new() }
    }

    /// Whether a page must be repacked before it takes so many fixes, or had better be.
    pub fn is_due(&self, page: &Page, fixes: usize) -> bool {
        page.base_ms != self.floor_ms || 2 * fixes > page.room
    }

    /// `bounds` says where each place's new fixes start in some list, and where the last's end.
    #[inline(always)]
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        page: &mut Page,
        bounds: &[u32; PAGE_SLOTS + 1],
        next: &mut Preload,
    ) {
        let Self { rule, floor_ms, .. } = *self;
        assert!(page.base_ms <= floor_ms, "the floor never sinks");
        let slices = rule.settings.slice_of(floor_ms) - rule.settings.slice_of(page.base_ms);
        let slices = u32::try_from(slices).unwrap_or(u32::MAX);
        page.places.heard.iter_mut().for_each(|bits| *bits = bits.unbounded_shr(slices));
        self.repack_narrow(simd, page, bounds, next);
        let former_ms = std::mem::replace(&mut page.base_ms, floor_ms);
        if former_ms < floor_ms && !page.wide.is_empty() {
            self.expire_wide(page, rule.stamps_before(floor_ms, former_ms));
        }
    }

    #[inline(always)]
    fn repack_narrow<S: Simd>(
        &mut self,
        simd: S,
        page: &mut Page,
        bounds: &[u32; PAGE_SLOTS + 1],
        next: &mut Preload,
    ) {
        let shift_ms = u32::try_from(self.floor_ms - page.base_ms).unwrap_or(u32::MAX);
        let mut floor = self.rule.stamps_before(self.floor_ms, page.base_ms);
        if floor >= NARROW_STAMP_END.into() {
            page.places.tracks.iter_mut().for_each(|track| track.len = 0);
            floor = 0;
        }
        let mut rooms = [0; PAGE_SLOTS];
        for (place, room) in rooms.iter_mut().enumerate() {
            *room = bounds[place + 1] - bounds[place];
        }
        if self.leaves_spare {
            for (room, track) in rooms.iter_mut().zip(&page.places.tracks) {
                *room += u32::from(track.len).div_ceil(FIXES_A_SPARE_WORD);
            }
        }
        page.room = rooms.iter().sum::<u32>() as usize;
        let words_max = page.words.len() + page.room;
        if self.copied.len() < words_max {
            self.copied.resize(words_max + words_max / 4, 0);
        }
        let (copied, floor) = (&mut self.copied[..], floor << STAMP_SHIFT);
        let (mut written, mut waiting) = (0, 0);
        for first in (0..PAGE_SLOTS).step_by(GROUP) {
            next.step_places(first..first + GROUP);
            let old = &page.words[WORDS_BEFORE..];
            let tracks = &mut page.places.tracks[first..first + GROUP];
            for (track, &room) in tracks.iter_mut().zip(&rooms[first..]) {
                next.step(2);
                let own = (&old[track.start as usize..], usize::from(track.len));
                let len = copy_unexpired(simd, own, floor, &mut copied[waiting..]);
                (track.start, track.len) = ((written + waiting) as u32, len as u16);
                track.rebase(shift_ms);
                waiting += len + room as usize;
            }
            let read = match page.places.tracks.get(first + GROUP) {
                Some(unread) => unread.start as usize,
                None => {
                    page.resize(WORDS_BEFORE + written + waiting + WORDS_AFTER);
                    written + waiting
                }
            };
            let count = waiting.min(read - written);
            page.words[WORDS_BEFORE + written..][..count].copy_from_slice(&copied[..count]);
            copied.copy_within(count..waiting, 0);
            (written, waiting) = (written + count, waiting - count);
        }
    }

    /// Drops the wide tracks' fixes below a stamp. Those tracks that then fit the narrow form take it.
    fn expire_wide(&self, page: &mut Page, floor: u64) {
        let mut wide = std::mem::take(&mut page.wide);
        wide.retain(|&place, fixes| {
            fixes.drain(..Stored::Wide(fixes).count_below(floor));
            fixes.iter_mut().for_each(|fix| fix.stamp -= floor as u32);
            fixes.shrink_to(fixes.len() + fixes.len() / 4);
            !page.try_narrow(place, fixes)
        });
        page.wide = wide;
        for place in 0..PAGE_SLOTS {
            if page.places.tracks[place].is_rough_far_on() {
                page.test_smoothness(place, self.rule);
            }
        }
    }
}

/// Copies those of the first `len` words that are not below `floor`, less that. Returns how many they are.
#[inline(always)]
fn copy_unexpired<S: Simd>(
    simd: S,
    (words, len): (&[u64], usize),
    floor: u64,
    to: &mut [u64],
) -> usize {
    let near: &[u64; 16 + RUN_WORDS] = words.first_chunk().expect("words follow");
    let are_old = u64x8::from_slice(simd, &near[..8]).simd_lt(floor).to_bitmask()
        | u64x8::from_slice(simd, &near[8..16]).simd_lt(floor).to_bitmask() << 8;
    let mut expired = ((are_old as u16).trailing_ones() as usize).min(len);
    if expired < 16 {
        copy_run(simd, &near[expired..], floor, to);
    } else {
        expired = words[..len].partition_point(|&word| word < floor);
        copy_run(simd, &words[expired..], floor, to);
    }
    let mut done = RUN_WORDS;
    while expired + done < len {
        copy_run(simd, &words[expired + done..], floor, &mut to[done..]);
        done += RUN_WORDS;
    }
    len - expired
}

#[inline(always)]
fn copy_run<S: Simd>(simd: S, from: &[u64], floor: u64, to: &mut [u64]) {
    let from: &[u64; RUN_WORDS] = from.first_chunk().expect("words follow");
    let to: &mut [u64; RUN_WORDS] = to.first_chunk_mut().expect("it has room");
    for at in (0..RUN_WORDS).step_by(8) {
        (u64x8::from_slice(simd, &from[at..at + 8]) - floor).store_slice(&mut to[at..at + 8]);
    }
}
