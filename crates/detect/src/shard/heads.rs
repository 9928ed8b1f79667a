//! What a leader keeps of each vehicle, to give verdicts without reading its track.
//!
//! It takes 16 bytes, which show for nearly every fix that its time is new. Only a repeat, or a fix that comes
//! out of order within a second of another, needs the track and the inbox. Heads are no part of the state.

use convoy_core::Millis;
use convoy_core::prefetch::{prefetch, prefetch_far};
use fearless_simd::{dispatch, prelude::*, u64x8};

use super::Shard;
use super::fixes::Rule;
use super::fleet::Slot;
use super::form::NARROW_STAMP_END;
use super::lanes::offsets_ms;
use super::page::{PAGE_SLOTS, Page, Preload, WORDS_BEFORE};
use super::tracks::BUCKET_SLOTS;

/// A bit of [`Head::ticks`] stands for 2^10 ms.
const TICK_SHIFT: u32 = 10;
/// A new leader reads so many of each narrow track's last fixes.
const FIXES_READ: usize = 8;
/// Heads are made afresh before their times can overflow.
const AGE_MS_MAX: Millis = 1 << 30;

/// When a vehicle may have fixes, stored or waiting.
#[derive(Clone, Copy, Default)]
#[repr(align(16))]
pub struct Head {
    /// A bit for each tick, back from the latest time.
    ticks: u64,
    latest_ms: u32,
    /// The number of its last row in the inbox.
    pub last_row: u32,
}

impl Head {
    #[inline(always)]
    fn ticks_back(&self, time_ms: u32) -> u32 {
        (self.latest_ms >> TICK_SHIFT).wrapping_sub(time_ms >> TICK_SHIFT)
    }

    #[inline(always)]
    fn may_have(&self, time_ms: u32) -> bool {
        time_ms <= self.latest_ms
            && ((!self.ticks).unbounded_shr(self.ticks_back(time_ms)) & 1 == 0)
    }

    #[inline(always)]
    fn mark(&mut self, time_ms: u32) {
        let before_ms = self.latest_ms;
        self.latest_ms = before_ms.max(time_ms);
        self.ticks = self.ticks.unbounded_shl(self.ticks_back(before_ms))
            | 1_u64.unbounded_shl(self.ticks_back(time_ms));
    }
}

/// Its answers hold only for times that are told from a repeat.
#[derive(Clone)]
pub struct Heads {
    /// Times count from here.
    base_ms: Millis,
    /// By slot.
    heads: Vec<Head>,
    /// Whether a verdict has been asked for since the last seal.
    pub is_in_use: bool,
}

impl Heads {
    pub fn memory_bytes(&self) -> usize {
        super::allocated(&self.heads)
    }

    /// The head of a vehicle that is forgotten can stay for the next, since all its times are too old to matter.
    pub fn resize(&mut self, slots: usize) {
        if slots > self.heads.capacity() {
            self.heads.reserve_exact(slots + slots / 32 + 16 - self.heads.len());
        }
        self.heads.resize(slots, Head::default());
        self.heads.shrink_to(2 * slots + 16);
    }

    #[inline(always)]
    pub fn prefetch(&self, slot: Slot) {
        prefetch_far(self.heads.as_ptr().wrapping_add(slot as usize));
    }

    #[inline(always)]
    pub fn last_row(&self, slot: Slot) -> u32 {
        self.heads[slot as usize].last_row
    }

    /// Whether a slot has a fix at or after an instant.
    #[inline(always)]
    pub fn reaches(&self, slot: Slot, time_ms: Millis) -> bool {
        self.base_ms + Millis::from(self.heads[slot as usize].latest_ms) >= time_ms
    }

    #[inline(always)]
    pub fn may_have(&self, slot: Slot, time_ms: Millis) -> bool {
        self.heads[slot as usize].may_have((time_ms - self.base_ms) as u32)
    }

    #[inline(always)]
    pub fn marker(&mut self) -> Marker<'_> {
        Marker { base_ms: self.base_ms, heads: &mut self.heads }
    }

    #[inline(always)]
    pub fn mark(&mut self, slot: Slot, time_ms: Millis) -> &mut Head {
        let head = &mut self.heads[slot as usize];
        head.mark((time_ms - self.base_ms) as u32);
        head
    }
}

/// The heads, borrowed so that a loop can keep all that it needs in registers.
pub struct Marker<'a> {
    base_ms: Millis,
    heads: &'a mut [Head],
}

impl Marker<'_> {
    /// Starts to load one head into the second cache, and one that is needed sooner into the nearest.
    #[inline(always)]
    pub fn prefetch(&self, later: Slot, sooner: Slot) {
        prefetch_far(self.heads.as_ptr().wrapping_add(later as usize));
        prefetch(self.heads.as_ptr().wrapping_add(sooner as usize));
    }

    /// Marks a time, and gives the head, if the slot surely has no fix for that.
    #[inline(always)]
    pub fn mark_if_new(&mut self, slot: Slot, time_ms: Millis) -> Option<&mut Head> {
        let (head, time_ms) = (&mut self.heads[slot as usize], (time_ms - self.base_ms) as u32);
        if head.may_have(time_ms) {
            return None;
        }
        head.mark(time_ms);
        Some(head)
    }
}

impl Shard {
    /// Takes out its heads, for the time of an entry. A copy that has just begun to lead makes them, in one pass.
    pub(super) fn take_heads(&mut self) -> Heads {
        let from_ms = self.repeats_from_ms();
        if let Some(heads) = self.heads.take().filter(|it| from_ms - it.base_ms < AGE_MS_MAX) {
            return heads;
        }
        let mut heads = Heads { base_ms: from_ms - 1, heads: Vec::new(), is_in_use: true };
        heads.resize(self.slots());
        let epochs = [self.inbox.sealed_epoch, self.epoch()];
        let (pages, base_ms) = (self.fleet.tracks.pages(), heads.base_ms);
        let by_bucket = heads.heads.chunks_mut(BUCKET_SLOTS).zip(&mut self.inbox.buckets);
        for (first, (own, bucket)) in (0..).step_by(BUCKET_SLOTS / PAGE_SLOTS).zip(by_bucket) {
            for (number, own) in (first..).zip(own.chunks_mut(PAGE_SLOTS)) {
                let (page, next) =
                    (&pages[number], pages.get(number + 1).unwrap_or(&pages[number]));
                dispatch!(self.level, simd => fill(simd, own, base_ms, [page, next], &self.rule));
            }
            for at in 0..bucket.rows.len() {
                let row = bucket.rows[at];
                let time_ms = row.time_ms(&epochs[usize::from(at >= bucket.sealed)]);
                if time_ms >= from_ms {
                    let head = &mut own[row.place()];
                    head.mark((time_ms - base_ms) as u32);
                    bucket.link(at, &mut head.last_row);
                }
            }
        }
        heads
    }
}

/// Makes the heads of a page's tracks, and starts to load the next page. Their times count from `base_ms`.
#[inline(always)]
fn fill<S: Simd>(
    simd: S,
    heads: &mut [Head],
    base_ms: Millis,
    [page, next]: [&Page; 2],
    rule: &Rule,
) {
    let mut next = Preload::new(next);
    // No narrow fix reaches the base from further back.
    let page_ms = (page.base_ms - base_ms).max(-Millis::from(NARROW_STAMP_END));
    for (place, (head, track)) in heads.iter_mut().zip(&page.places.tracks).enumerate() {
        next.step(3);
        if place % 4 == 0 {
            next.step_places(place..place + 4);
        }
        let read = usize::from(track.len).min(FIXES_READ);
        let words =
            u64x8::from_slice(simd, &page.words[WORDS_BEFORE + track.end() - read..][..FIXES_READ]);
        let times: [i64; FIXES_READ] = (offsets_ms(rule, words) + page_ms).max(0).into();
        head.latest_ms = if read == 0 { 0 } else { times[read - 1] as u32 };
        let ticks_back = |at: usize| head.ticks_back(times[at] as u32);
        let mut ticks = 0;
        for at in 0..FIXES_READ {
            ticks |= u64::from(at < read).unbounded_shl(ticks_back(at));
        }
        // There may be a fix at any time before those that were read.
        head.ticks =
            ticks | if read == FIXES_READ { u64::MAX.unbounded_shl(ticks_back(0)) } else { 0 };
    }
    for (&place, fixes) in &page.wide {
        let times_ms =
            fixes.iter().map(|fix| page.base_ms + Millis::from(rule.offset_ms(fix.stamp)));
        for time_ms in times_ms.rev().take_while(|&time_ms| time_ms > base_ms) {
            heads[place].mark((time_ms - base_ms) as u32);
        }
    }
}
