//! One vehicle's recent fixes, at 8 bytes each, or 12 where they need the wide [`Form`].
//!
//! The fixes lie in time order on the vehicle's shelf. A fix's *stamp* holds its time, as an offset from
//! the vehicle's base, above its *lead*: how many slices before its own it came into view. That is
//! all that a view needs of `received`.
//!
//! Two things are done when a fix is stored, so that no slice has to. Expired fixes are dropped only
//! when room is needed. And the fix is tested against its neighbours once, so that a track known to
//! be *smooth* (all legs, no excess) gives its segment with no cleaning.

use convoy_core::{Fix, Millis, Point, Segment, Settings, Slice};
use fearless_simd::{i32x8, prelude::*};

use super::form::{Form, NARROW_STAMP_END, Stamped};
use super::lanes::Lanes;
use super::page::Place;
use crate::track::{self, Legs};
use convoy_core::prefetch::{prefetch, prefetch_slice};

/// The most cache lines that are loaded ahead for one new fix.
pub const INSERT_LINES: usize = 6;

/// The settings, with the layout of stamps that follows from them.
#[derive(Clone, Copy)]
pub struct Rule {
    pub settings: Settings,
    /// What tracks are tested for smoothness by. Its radius may be smaller.
    pub strictest: Settings,
    lead_bits: u32,
}

impl Rule {
    pub fn new(settings: Settings) -> Self {
        let open_ms = settings.slice_ms + settings.lateness_ms + settings.ahead_ms_max;
        let lead_bits = (open_ms / settings.slice_ms).ilog2() + 1;
        Self { settings, strictest: settings, lead_bits }
    }

    /// The time that one vehicle's fixes can span: 3 days by default, and never below 34 minutes.
    #[inline]
    pub fn span_ms(&self) -> Millis {
        1 << (u32::BITS - self.lead_bits)
    }

    /// A stamp's time from the base.
    #[inline(always)]
    pub fn offset_ms(&self, stamp: u32) -> u32 {
        stamp >> self.lead_bits
    }

    /// A fix as it is stored. It must be within [`Self::span_ms`] from the base.
    #[inline(always)]
    pub fn stamp(&self, fix: &Fix, lead: u32, base_ms: Millis) -> Stamped {
        let offset = (fix.time_ms - base_ms) as u32;
        Stamped { stamp: offset << self.lead_bits | lead, point: fix.point }
    }
}

/// The instants that bound one slice's views.
#[derive(Clone, Copy)]
pub struct Window {
    pub view_from_ms: Millis,
    pub instants: track::Instants,
    /// The end of the slice whose close bounds the view: a later one's, for a second judgement.
    pub seen_end_ms: Millis,
    /// Whether any stored fix may have been received after that close.
    pub hides: bool,
}

/// Where in its page a vehicle's fixes are, and what is known of them. Its methods take the page's
/// words from its place on.
#[derive(Clone, Copy, Default)]
pub struct Shelf {
    base_ms: Millis,
    pub place: Place,
    form: Form,
    len: u32,
    capacity: u32,
    /// One more than the latest fix's offset; 0 without any.
    end: u32,
    /// The fixes from this offset on are smooth. It may be later than it needs to be.
    smooth_from: u32,
}

impl Shelf {
    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    pub fn capacity(&self) -> usize {
        self.capacity as usize
    }

    #[inline]
    pub fn form(&self) -> Form {
        self.form
    }

    pub fn move_to(&mut self, place: Place, capacity: usize, form: Form) {
        (self.place, self.capacity, self.form) = (place, capacity as u32, form);
    }

    pub fn stamped(&self, words: &[u32]) -> impl Iterator<Item = Stamped> {
        (0..self.len()).map(|at| self.form.read(words, at))
    }

    /// A fix as it would be stored, if the shelf can take it as it is.
    #[inline]
    pub fn admit(&self, rule: &Rule, fix: &Fix, lead: u32) -> Option<Stamped> {
        let new = rule.stamp(fix, lead, self.base_ms);
        let has_room = (self.len < self.capacity) & (fix.time_ms - self.base_ms < rule.span_ms());
        (has_room & self.form.holds(new)).then_some(new)
    }

    /// Whether any fix is at or after an instant.
    #[inline]
    pub fn reaches(&self, time_ms: Millis) -> bool {
        self.len > 0 && time_ms < self.base_ms + Millis::from(self.end)
    }

    #[inline(always)]
    pub fn read<'a>(&'a self, words: &'a [u32], rule: &'a Rule) -> Fixes<'a> {
        let (form, len) = (self.form, self.len());
        Fixes { shelf: self, form, words: &words[..len * form.stride()], len, rule }
    }

    /// Drops the fixes before `floor_ms`, and makes that the base.
    #[inline]
    pub fn expire(&mut self, words: &mut [u32], rule: &Rule, floor_ms: Millis) {
        if self.base_ms == floor_ms {
            return;
        }
        // Few have expired, and all will be read anyway, so a search would only wait for memory.
        let fixes = self.read(words, rule);
        let expired = (0..self.len()).take_while(|&at| fixes.fix(at).time_ms < floor_ms).count();
        let kept = self.len() - expired;
        let shift_ms = (floor_ms - self.base_ms).clamp(0, rule.span_ms() - 1) as u32;
        let less = shift_ms << (rule.lead_bits + self.form.stamp_shift());
        if self.form.is_wide() {
            shift_down(&mut words.as_chunks_mut::<3>().0[..self.len()], expired, less);
        } else {
            shift_down(&mut words.as_chunks_mut::<2>().0[..self.len()], expired, less);
        }
        (self.base_ms, self.len) = (floor_ms, kept as u32);
        self.end = if kept == 0 { 0 } else { self.end - shift_ms };
        self.smooth_from = self.smooth_from.saturating_sub(shift_ms).min(self.end);
    }

    /// Stores a fix that is new, and for which there is room. Returns its index.
    #[inline(always)]
    pub fn insert(&mut self, words: &mut [u32], rule: &Rule, new: Stamped) -> usize {
        let (len, stride, offset) = (self.len(), self.form.stride(), new.stamp >> rule.lead_bits);
        let mut at = len;
        if offset < self.end {
            at = self.form.count_below(&words[..len * stride], new.stamp.into());
            words.copy_within(at * stride..len * stride, (at + 1) * stride);
        }
        self.form.write(words, at, new);
        self.len += 1;
        self.end = self.end.max(offset + 1);
        for last in at.max(1)..(at + 3).min(len + 1) {
            if let Some(rough_ms) = self.read(words, rule).rough_from_ms(last) {
                self.smooth_from = self.smooth_from.max((rough_ms - self.base_ms) as u32 + 1);
            }
        }
        at
    }

    /// Tests every fix again, after the rule has become stricter.
    pub fn test_smoothness(&mut self, words: &[u32], rule: &Rule) {
        let fixes = self.read(words, rule);
        let rough_ms = (1..self.len()).filter_map(|last| fixes.rough_from_ms(last)).max();
        self.smooth_from = rough_ms.map_or(0, |rough_ms| (rough_ms - self.base_ms) as u32 + 1);
    }

    /// A word that is in the same cache line as the rest of the shelf's record.
    #[inline]
    pub fn word(&self) -> &u32 {
        &self.len
    }

    /// Words in the lines that storing a fix is likely to touch, and how many of them count: the
    /// tail, or for a fix that will move others, all of a usual track and a spread of a long one.
    #[inline]
    pub fn lines_for_insert<'a>(
        &self,
        words: &'a [u32],
        time_ms: Millis,
    ) -> ([&'a u32; INSERT_LINES], usize) {
        let Some(last) = words.len().checked_sub(1) else { return ([&0; INSERT_LINES], 0) };
        let stride = self.form.stride();
        let used = self.len() * stride;
        let places =
            [used.saturating_sub(2 * stride), used + 1, 0, used / 4, used / 2, used * 3 / 4];
        let moves_others = (self.len == self.capacity) | self.reaches(time_ms);
        (places.map(|at| &words[at.min(last)]), if moves_others { INSERT_LINES } else { 2 })
    }

    /// Starts loading the tail, and all the fixes if a new one will move them.
    #[inline(always)]
    pub fn prefetch_for_insert(&self, words: &[u32], time_ms: Millis) {
        let used = self.len() * self.form.stride();
        prefetch(words.as_ptr().wrapping_add(used.saturating_sub(4)));
        prefetch(words.as_ptr().wrapping_add(used + 1));
        if (self.len == self.capacity) | self.reaches(time_ms) {
            self.prefetch_for_segment(words);
        }
    }

    /// Starts loading all the fixes.
    #[inline]
    pub fn prefetch_for_view(&self, words: &[u32]) {
        prefetch_slice(&words[..self.len() * self.form.stride()]);
    }

    /// Starts loading the first few lines, after which the processor follows by itself.
    #[inline(always)]
    pub fn prefetch_start(words: &[u32]) {
        for line in 0..4 {
            prefetch(words.as_ptr().wrapping_add(16 * line));
        }
    }

    /// Starts loading the fixes that a segment is likely to need: all of a usual track, and a spread of a long one.
    #[inline]
    pub fn prefetch_for_segment(&self, words: &[u32]) {
        for eighth in [0, 1, 2, 3, 4, 5, 6, 8] {
            prefetch(words.as_ptr().wrapping_add(self.len() * self.form.stride() * eighth / 8));
        }
    }
}

/// Drops the first `count` fixes, and takes `less` from the first word of the others.
#[inline(always)]
fn shift_down<const STRIDE: usize>(fixes: &mut [[u32; STRIDE]], count: usize, less: u32) {
    for at in count..fixes.len() {
        let mut fix = fixes[at];
        fix[0] -= less;
        fixes[at - count] = fix;
    }
}

/// A vehicle's stored fixes, some of which may have expired.
#[derive(Clone, Copy)]
pub struct Fixes<'a> {
    shelf: &'a Shelf,
    form: Form,
    words: &'a [u32],
    len: usize,
    rule: &'a Rule,
}

impl<'a> Fixes<'a> {
    #[inline(always)]
    fn fix(&self, at: usize) -> Fix {
        let Stamped { stamp, point } = self.form.read(self.words, at);
        Fix::new(self.shelf.base_ms + Millis::from(self.rule.offset_ms(stamp)), point)
    }

    /// How many fixes are earlier than an instant.
    #[inline(always)]
    fn count_before(&self, time_ms: Millis) -> usize {
        let stamp = (time_ms - self.shelf.base_ms) << self.rule.lead_bits;
        self.form.count_below(self.words, stamp)
    }

    /// The position stored for an instant.
    #[inline]
    pub fn at(&self, time_ms: Millis) -> Option<Point> {
        let fix = self.shelf.reaches(time_ms).then(|| self.fix(self.count_before(time_ms)))?;
        (fix.time_ms == time_ms).then_some(fix.point)
    }

    pub fn since(self, from_ms: Millis) -> impl DoubleEndedIterator<Item = Fix> {
        (self.count_before(from_ms)..self.len).map(move |at| self.fix(at))
    }

    /// The same, each with the first slice whose view has it.
    pub fn seen_since(self, from_ms: Millis) -> impl Iterator<Item = (Fix, Slice)> {
        (self.count_before(from_ms)..self.len).map(move |at| {
            let fix = self.fix(at);
            (fix, self.rule.settings.slice_of(fix.time_ms) - self.lead(at))
        })
    }

    #[inline]
    fn lead(&self, at: usize) -> Slice {
        (self.form.read(self.words, at).stamp & ((1 << self.rule.lead_bits) - 1)).into()
    }

    /// Tests the step, and the three fixes, that end at an index. Returns when the one that is not
    /// smooth starts.
    #[inline(always)]
    fn rough_from_ms(&self, last: usize) -> Option<Millis> {
        let (settings, b, c) = (&self.rule.strictest, self.fix(last - 1), self.fix(last));
        let a = last.checked_sub(2).map(|at| self.fix(at));
        if a.is_some_and(|a| track::is_plainly_smooth(settings, &a, &b, &c)) {
            return None;
        }
        if !track::is_leg(settings, &b, &c) {
            return Some(b.time_ms);
        }
        a.filter(|a| track::excess_m(settings, a, &b, &c) > 0.0).map(|a| a.time_ms)
    }

    #[inline]
    fn is_smooth(&self, window: &Window) -> bool {
        let Shelf { base_ms, smooth_from, .. } = *self.shelf;
        (smooth_from == 0) | (base_ms + Millis::from(smooth_from) <= window.view_from_ms)
    }

    /// Whether the fix just stored at an index can have changed the segment.
    #[inline]
    pub fn bears_on(&self, at: usize, window: &Window) -> bool {
        !self.is_smooth(window)
            | (at < 2)
            | (self.fix(at.saturating_sub(2)).time_ms <= window.instants.horizon_ms())
    }

    /// Whether a fix was received after the slice's close.
    #[inline]
    fn is_hidden(&self, at: usize, window: &Window) -> bool {
        self.fix(at).time_ms - self.lead(at) * self.rule.settings.slice_ms >= window.seen_end_ms
    }

    /// The view, if it is smooth.
    #[inline(always)]
    fn smooth(self, window: &Window) -> Option<Smooth<'a>> {
        let fixes = self.visible(window)?;
        Some(Smooth { fixes, first: fixes.count_before(window.view_from_ms) })
    }

    /// The fixes up to the end of the view, if that is smooth.
    #[inline(always)]
    fn visible(mut self, window: &Window) -> Option<Self> {
        if !self.is_smooth(window) {
            return None;
        }
        if window.hides {
            // What is left of a smooth track is smooth if only its tail is hidden.
            let passed = self.count_before(window.instants.end_ms() + 1);
            let open = passed.saturating_sub(1)..self.len;
            let seen = self.len - open.filter(|&at| self.is_hidden(at, window)).count();
            if seen < passed || !(seen..self.len).all(|at| self.is_hidden(at, window)) {
                return None;
            }
            (self.len, self.words) = (seen, &self.words[..seen * self.form.stride()]);
        }
        Some(self)
    }

    /// Appends the segment, if there is one, and says so. That of a usual track is left to `lanes`.
    #[inline(always)]
    pub fn add_segment<S: Simd>(
        self,
        simd: S,
        window: &Window,
        lanes: &mut Lanes,
        segments: &mut Vec<Segment>,
    ) -> bool {
        let usual = if self.form.is_wide() { None } else { self.visible(window) };
        let Some(fixes) = usual else {
            return self.segment(window).map(|it| segments.push(it)).is_some();
        };
        // A narrow track that starts further off than this has no fix near the slice.
        const FAR_MS: Millis = 1 << 30;
        let base_ms = (self.shelf.base_ms - window.instants.end_ms()).clamp(-FAR_MS, FAR_MS) as i32;
        let lead_bits = self.rule.lead_bits;
        let offsets_ms = i32x8::from_slice(simd, &lanes.bounds_ms) - base_ms;
        let stamps = offsets_ms.max(0).min(NARROW_STAMP_END >> lead_bits) << lead_bits;
        let counts = self.form.count_each_below(simd, fixes.words, stamps);
        let track = Smooth { fixes, first: counts[7] as usize };
        let Some(picks) =
            track::pick_by(simd, &self.rule.settings, &track, &window.instants, &counts)
        else {
            return false;
        };
        let [south, west] = self.form.corner_e7();
        lanes.push(segments.len(), [south, west, base_ms], self.words, &picks);
        segments.push(Segment::default());
        true
    }

    #[inline(never)]
    pub fn segment(self, window: &Window) -> Option<Segment> {
        let Some(track) = self.smooth(window) else { return self.segment_by_cleaning(window) };
        track::segment_on(&self.rule.settings, &track, &window.instants)
    }

    #[cold]
    fn segment_by_cleaning(&self, window: &Window) -> Option<Segment> {
        track::segment_at(&self.rule.settings, &window.instants, &self.cleaned_view(window))
    }

    pub fn cleaned_view(&self, window: &Window) -> Vec<Fix> {
        track::clean(&self.rule.settings, &self.view(window))
    }

    pub fn view(&self, window: &Window) -> Vec<Fix> {
        let recent = self.count_before(window.view_from_ms)..self.len;
        let mut view = Vec::with_capacity(recent.len());
        view.extend(recent.filter(|&at| !self.is_hidden(at, window)).map(|at| self.fix(at)));
        view
    }

    /// The view, if it is known to be smooth.
    pub fn smooth_view(self, window: &Window) -> Option<Vec<Fix>> {
        let Smooth { fixes, first } = self.smooth(window)?;
        Some((first..fixes.len).map(|at| fixes.fix(at)).collect())
    }
}

/// The visible fixes of a smooth track. Those before the view start no leg, and so never count.
struct Smooth<'a> {
    fixes: Fixes<'a>,
    /// The first fix of the view.
    first: usize,
}

impl Legs for Smooth<'_> {
    #[inline(always)]
    fn fix(&self, at: usize) -> Fix {
        self.fixes.fix(at)
    }

    #[inline(always)]
    fn has_leg(&self, at: usize) -> bool {
        (self.first <= at) & (at + 1 < self.fixes.len)
    }

    #[inline(always)]
    fn passed(&self, instant_ms: Millis) -> usize {
        self.fixes.count_before(instant_ms + 1)
    }

    #[inline(always)]
    fn run(&self, at: usize) -> [usize; 2] {
        if at < self.first { [at, at] } else { [self.first, self.fixes.len - 1] }
    }
}
