//! A shard's segments for one slice, made early and put right after the seal.

use std::borrow::Cow;
use std::sync::Arc;

use convoy_core::{Fix, Segment, Slice};
use fearless_simd::{Simd, dispatch};

use super::Shard;
use super::fixes::Window;
use super::fleet::Slot;
use super::history::set_bits;
use super::lanes::Lanes;
use super::page::PAGE_SLOTS;
use crate::track::Judgement;

/// How many vehicles ahead memory is fetched.
const PREFETCH_AHEAD: usize = 8;

/// The segments of one shard's vehicles in one slice, in the order of their keys.
#[derive(Clone, Debug)]
pub struct Segments {
    slice: Slice,
    segments: Vec<Segment>,
    keys: Vec<u32>,
    /// How much of which list of touched slots these take in.
    seen: (Arc<()>, usize),
}

impl Segments {
    pub fn slice(&self) -> Slice {
        self.slice
    }

    #[inline]
    pub fn segments(&self) -> &[Segment] {
        &self.segments
    }

    /// For each segment, a number that no other vehicle of any shard has in this slice.
    #[inline]
    pub fn keys(&self) -> &[u32] {
        &self.keys
    }

    /// A copy with segments added and removed. `edits` are in key order, each with the index at which it belongs.
    fn spliced(&self, edits: &[(usize, u32, Option<Segment>)]) -> Self {
        let capacity = self.keys.len() + edits.len();
        let (mut keys, mut segments) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut copied = 0;
        for &(at, key, segment) in edits {
            keys.extend_from_slice(&self.keys[copied..at]);
            segments.extend_from_slice(&self.segments[copied..at]);
            keys.extend(segment.map(|_| key));
            segments.extend(segment);
            copied = at + usize::from(segment.is_none());
        }
        keys.extend_from_slice(&self.keys[copied..]);
        segments.extend_from_slice(&self.segments[copied..]);
        Self { slice: self.slice, segments, keys, seen: self.seen.clone() }
    }
}

impl Shard {
    #[inline]
    pub(super) fn key_of(&self, slot: Slot) -> u32 {
        slot * self.shards + self.shard
    }

    /// The ID of the vehicle with one of [`Segments::keys`].
    #[inline]
    pub fn vehicle_of(&self, key: u32) -> &[u8] {
        self.fleet.records[(key / self.shards) as usize].vehicle.as_bytes()
    }

    /// That vehicle's view for slice [`Self::next`], uncleaned.
    pub fn view_of(&self, key: u32) -> Vec<Fix> {
        self.fleet.fixes(key / self.shards, &self.rule).view(&self.window())
    }

    /// The same view, if it is known to be *smooth*: all its steps are legs, and cleaning drops nothing.
    pub fn smooth_view_of(&self, key: u32) -> Option<Vec<Fix>> {
        self.fleet.fixes(key / self.shards, &self.rule).smooth_view(&self.window())
    }

    /// Its view from as far back as any that is taken at that slice's close, uncleaned.
    pub fn longest_view_of(&self, key: u32) -> Vec<Fix> {
        self.fleet.fixes(key / self.shards, &self.rule).view(&self.stragglers_window())
    }

    /// Adds the *stragglers* to up-to-date segments, and gives their keys. Those have a segment only by
    /// their longest view, since their latest leg began so long ago.
    pub fn with_stragglers<'a>(&self, found: &'a Segments) -> (Cow<'a, Segments>, Vec<u32>) {
        let (window, mut edits, mut at) = (self.stragglers_window(), Vec::new(), 0);
        for slot in 0..self.fleet.records.len() as Slot {
            if found.keys.get(at) == Some(&self.key_of(slot)) {
                at += 1;
            } else if let segment @ Some(_) = self.segment_in(slot, &window) {
                edits.push((at, self.key_of(slot), segment));
            }
        }
        let all =
            if edits.is_empty() { Cow::Borrowed(found) } else { Cow::Owned(found.spliced(&edits)) };
        (all, edits.iter().map(|&(_, key, _)| key).collect())
    }

    /// Starts to load some vehicles' views.
    pub fn prefetch_views(&self, keys: impl Iterator<Item = u32> + Clone) {
        let slots = keys.map(|key| key / self.shards);
        slots.clone().for_each(|slot| self.fleet.tracks.prefetch_place(slot));
        slots.for_each(|slot| self.fleet.prefetch_fixes(slot));
    }

    /// The segments of slice [`Self::next`], from the fixes that are merged. They are final once it is sealed.
    pub fn segments(&self) -> Segments {
        self.segments_of(self.next, Judgement::First)
    }

    /// The segments of the earlier slice that is judged again once [`Self::next`] is sealed, if any is.
    pub fn second_segments(&self) -> Option<Segments> {
        self.latest_change()
            .rejudged_at(self.next)
            .map(|slice| self.segments_of(slice, Judgement::Second))
    }

    fn stragglers_window(&self) -> Window {
        let view_from_ms = self.stragglers_from_ms(self.next).max(self.floor_ms);
        Window { view_from_ms, ..self.window() }
    }

    /// That of the slice, from where the view of its second judgement starts.
    pub(super) fn earlier_window(&self) -> Window {
        Window { view_from_ms: self.views_from_ms(self.next), ..self.window() }
    }

    #[inline]
    fn segment_in(&self, slot: Slot, window: &Window) -> Option<Segment> {
        self.fleet.fixes(slot, &self.rule).segment(window).map(|it| self.finished(it))
    }

    #[inline(always)]
    fn finished(&self, segment: Segment) -> Segment {
        segment.allowing_for_noise(self.rule.settings.radius_m)
    }

    fn require_views(&self) {
        assert!(
            self.sealed < self.next || self.has_views(),
            "a sealed slice's fixes are merged first"
        );
    }

    fn segments_of(&self, slice: Slice, judgement: Judgement) -> Segments {
        dispatch!(self.level, simd => self.segments_with(simd, slice, judgement))
    }

    #[inline(always)]
    fn segments_with(&self, simd: impl Simd, slice: Slice, judgement: Judgement) -> Segments {
        self.require_views();
        let (pages, window) = (self.fleet.tracks.pages(), self.window_on(slice, judgement));
        let mut segments = Vec::with_capacity(self.vehicles());
        let mut keys = Vec::with_capacity(self.vehicles());
        let mut lanes = Lanes::new();
        for (number, page) in pages.iter().enumerate() {
            let (first, next) = (number * PAGE_SLOTS, pages.get(number + 1).map(|next| &**next));
            lanes.each_run(
                simd,
                (page, self.slots() - first, next),
                (&self.rule, &window),
                #[inline(always)]
                |places, found| {
                    keys.extend(places.iter().map(|place| self.key_of(first as Slot + place)));
                    segments.extend_from_slice(found);
                },
            );
        }
        let seen = (self.touched_identity.clone(), self.touched.len());
        Segments { slice, segments, keys, seen }
    }

    /// Makes earlier segments equal to what [`Self::segments`] would give now, by redoing only the
    /// vehicles whose new fixes can matter. Returns whether anything changed.
    pub fn revise(&self, earlier: &mut Segments) -> bool {
        let (identity, seen) = &earlier.seen;
        if !Arc::ptr_eq(identity, &self.touched_identity) {
            *earlier = self.segments();
            return true;
        }
        self.require_views();
        let slots = self.touched_since(*seen);
        earlier.seen.1 = self.touched.len();
        let window = self.window();
        let (mut edits, mut at, mut changed) = (Vec::new(), 0, false);
        for (index, &slot) in slots.iter().enumerate() {
            if let Some(&far) = slots.get(index + 2 * PREFETCH_AHEAD) {
                self.fleet.tracks.prefetch_place(far);
                self.fleet.prefetch_fixes(slots[index + PREFETCH_AHEAD]);
            }
            let key = self.key_of(slot);
            at += earlier.keys[at..].iter().take_while(|&&before| before < key).count();
            let had_one = earlier.keys.get(at) == Some(&key);
            match self.segment_in(slot, &window) {
                Some(segment) if had_one => {
                    changed |= std::mem::replace(&mut earlier.segments[at], segment) != segment;
                }
                None if !had_one => {}
                segment => edits.push((at, key, segment)),
            }
        }
        if !edits.is_empty() {
            *earlier = earlier.spliced(&edits);
        }
        changed || !edits.is_empty()
    }

    /// The slots in the list of touched ones from an index on, each once and in order.
    fn touched_since(&self, seen: usize) -> Vec<Slot> {
        let mut words = vec![0_u64; self.fleet.records.len().div_ceil(64)];
        for &slot in &self.touched[seen..] {
            words[slot as usize / 64] |= 1 << (slot % 64);
        }
        let slots = |(index, word)| set_bits(word).map(move |bit| (index * 64 + bit) as Slot);
        words.into_iter().enumerate().flat_map(slots).collect()
    }
}
