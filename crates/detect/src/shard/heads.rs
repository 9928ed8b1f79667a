//! What a leader keeps of each vehicle, to give verdicts without reading its track.
//!
//! It takes 16 bytes, which show for nearly every fix that its time is new. Only a repeat, or a fix that comes
//! out of order within a second of another, needs the track and the inbox. Heads are no part of the state.

use convoy_core::Millis;
use convoy_core::prefetch::{prefetch, prefetch_far};

use super::Shard;
use super::fleet::Slot;
use super::page::PAGE_SLOTS;
use super::tracks::BUCKET_SLOTS;

/// A bit of [`Head::ticks`] stands for 2^10 ms.
const TICK_SHIFT: u32 = 10;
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
        let pages = self.fleet.tracks.pages();
        for (number, own) in heads.heads.chunks_mut(PAGE_SLOTS).enumerate() {
            for (place, head) in own.iter_mut().enumerate() {
                pages.get(number + 1).inspect(|next| next.prefetch_share(place));
                let fixes = pages[number].fixes(place, &self.rule).latest_first();
                for fix in fixes.take_while(|fix| fix.time_ms >= from_ms) {
                    let time_ms = (fix.time_ms - heads.base_ms) as u32;
                    head.latest_ms = head.latest_ms.max(time_ms);
                    let Some(tick) = 1_u64.checked_shl(head.ticks_back(time_ms)) else { break };
                    head.ticks |= tick;
                }
            }
        }
        let (sealed, open) = (self.inbox.sealed_epoch, self.epoch());
        for (first, bucket) in (0..).step_by(BUCKET_SLOTS).zip(&mut self.inbox.buckets) {
            for at in 0..bucket.rows.len() {
                let (row, epoch) =
                    (bucket.rows[at], if at < bucket.sealed { &sealed } else { &open });
                let time_ms = row.time_ms(epoch);
                if time_ms >= from_ms {
                    bucket.link(at, &mut heads.mark(first + row.place() as Slot, time_ms).last_row);
                }
            }
        }
        heads
    }
}
