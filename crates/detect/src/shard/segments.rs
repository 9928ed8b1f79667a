//! A shard's segments for one slice, made early and put right after the seal.

use std::borrow::Cow;
use std::sync::Arc;

use convoy_core::{Fix, Segment, Slice};
use fearless_simd::{Simd, dispatch};

use super::Shard;
use super::fixes::Window;
use super::fleet::Slot;
use super::history::set_bits;
use super::lanes::{LANES, Lanes};
use super::page::{PAGE_SLOTS, Preload};
use crate::track::Judgement;

/// The segments of one shard's vehicles in one slice, in the order of their keys.
#[derive(Clone, Debug)]
pub struct Segments {
    slice: Slice,
    segments: Vec<Segment>,
    keys: Vec<u32>,
    /// How much of which list of touched slots these take in.
    seen: (Arc<()>, usize),
    /// The keys whose segments have been replaced since these were made, and what stands for that list.
    replaced: (Arc<()>, Vec<u32>),
}

/// Enough of some [`Segments`] to tell later which have changed, in a ninth of their memory.
pub struct SegmentsMark {
    pub keys: Vec<u32>,
    /// How much of which list of replaced keys they had taken in.
    replaced: (Arc<()>, usize),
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

    pub fn mark(&self) -> SegmentsMark {
        let (identity, replaced) = &self.replaced;
        SegmentsMark { keys: self.keys.clone(), replaced: (identity.clone(), replaced.len()) }
    }

    /// In order: every key that had a segment then, and may have another now. Some may come twice.
    pub fn replaced_since(&self, mark: &SegmentsMark) -> Vec<u32> {
        if !Arc::ptr_eq(&self.replaced.0, &mark.replaced.0) {
            return mark.keys.clone();
        }
        let mut keys = self.replaced.1[mark.replaced.1..].to_vec();
        // Each revision has added an ascending run, which this sort merges.
        keys.sort();
        keys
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
        Self {
            slice: self.slice,
            segments,
            keys,
            seen: self.seen.clone(),
            replaced: self.replaced.clone(),
        }
    }
}

/// Does what [`Segments::spliced`] does to one list, in place. `item` gives that of a key and its new segment.
fn splice<T: Copy + Default>(
    items: &mut Vec<T>,
    edits: &[(usize, u32, Option<Segment>)],
    item: impl Fn(u32, Segment) -> T,
) {
    // The items that follow each edit, and where they go.
    let (mut runs, mut len) = (Vec::new(), edits.first().map_or(items.len(), |edit| edit.0));
    for (index, &(at, _, segment)) in edits.iter().enumerate() {
        let end = edits.get(index + 1).map_or(items.len(), |next| next.0);
        let (run, to) =
            (at + usize::from(segment.is_none())..end, len + usize::from(segment.is_some()));
        len = to + run.len();
        runs.push((run, to));
    }
    items.resize(len.max(items.len()), T::default());
    // In this order, none is written over before it has moved.
    let down = runs.iter().filter(|(run, to)| *to < run.start);
    for (run, to) in down.chain(runs.iter().rev().filter(|(run, to)| *to > run.start)) {
        items.copy_within(run.clone(), *to);
    }
    for (&(_, key, segment), (_, to)) in edits.iter().zip(&runs) {
        if let Some(segment) = segment {
            items[to - 1] = item(key, segment);
        }
    }
    items.truncate(len);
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

    /// How many fixes that view has.
    pub fn view_len_of(&self, key: u32) -> usize {
        self.fleet.fixes(key / self.shards, &self.rule).view_len(&self.window())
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
        let mut lanes = Lanes::new(&self.rule, &window);
        for (number, page) in pages.iter().enumerate() {
            let (first_slot, page) = (number * PAGE_SLOTS, &**page);
            let mut next = Preload::new(pages.get(number + 1).map_or(page, |next| next));
            for first in (0..PAGE_SLOTS.min(self.slots() - first_slot)).step_by(LANES) {
                next.step_places(first..first + LANES);
                let (mut found, exist) =
                    lanes.segments(simd, |lane| (page, first + lane), |_| next.step(3));
                let (mut found_keys, mut count) = ([0; LANES], 0);
                for lane in 0..LANES {
                    found_keys[count % LANES] = self.key_of((first_slot + first + lane) as Slot);
                    found[count % LANES] = found[lane];
                    count += (exist >> lane & 1) as usize;
                }
                keys.extend_from_slice(&found_keys[..count]);
                segments.extend_from_slice(&found[..count]);
            }
        }
        let seen = (self.touched_identity.clone(), self.touched.len());
        Segments { slice, segments, keys, seen, replaced: Default::default() }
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
        let (mut edits, mut at, replaced_before) = (Vec::new(), 0, earlier.replaced.1.len());
        let put_right = |slot, segment| {
            let key = self.key_of(slot);
            at += earlier.keys[at..].iter().take_while(|&&before| before < key).count();
            let had_one = earlier.keys.get(at) == Some(&key);
            match segment {
                Some(segment) if had_one => {
                    if std::mem::replace(&mut earlier.segments[at], segment) != segment {
                        earlier.replaced.1.push(key);
                    }
                }
                None if !had_one => {}
                segment => {
                    // A key may lose its segment in one revision, and get another in the next.
                    earlier.replaced.1.push(key);
                    edits.push((at, key, segment));
                }
            }
        };
        dispatch!(self.level, simd => self.each_segment(simd, &slots, put_right));
        splice(&mut earlier.keys, &edits, |key, _| key);
        splice(&mut earlier.segments, &edits, |_, segment| segment);
        earlier.replaced.1.len() > replaced_before
    }

    /// Hands over the segment of each of some slots, in their order.
    #[inline(always)]
    fn each_segment(
        &self,
        simd: impl Simd,
        mut slots: &[Slot],
        mut each: impl FnMut(Slot, Option<Segment>),
    ) {
        let (tracks, window) = (&self.fleet.tracks, self.window());
        let mut lanes = Lanes::new(&self.rule, &window);
        let base_ms = |&slot: &Slot| tracks.place_of(slot).0.base_ms;
        while let Some(first) = slots.first() {
            let count =
                slots.iter().take(LANES).take_while(|it| base_ms(it) == base_ms(first)).count();
            let slot_at = |at: usize| slots[at.min(slots.len() - 1)];
            let (found, exist) = lanes.segments(
                simd,
                |lane| tracks.place_of(slots[lane.min(count - 1)]),
                |lane| {
                    tracks.prefetch_place(slot_at(lane + 2 * LANES));
                    tracks.prefetch_fixes(slot_at(lane + LANES));
                },
            );
            for lane in 0..count {
                each(slots[lane], (exist >> lane & 1 == 1).then_some(found[lane]));
            }
            slots = &slots[count..];
        }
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
