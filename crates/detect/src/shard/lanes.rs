//! Working out many segments at once, with the widest vector instructions that the machine has.
//!
//! On a smooth track, nearly all of an instant's picks lie among the four fixes around it, which are one
//! load. The few tracks for which they do not are left to the plain rule. The arithmetic is the same.

#![allow(clippy::needless_range_loop, reason = "a lane is one index into many columns")]

use convoy_core::{Millis, Point, Segment};
use fearless_simd::{prelude::*, u32x16};

use super::fixes::{Rule, Window};
use super::form::{NARROW_STAMP_END, STAMP_SHIFT, fields, stamp_of};
use super::page::{PAGE_SLOTS, Page, WORDS_BEFORE};
use crate::track::{Corner, PICKS, RECKON_BASE_MS, Spot, segment_of};

pub const LANES: usize = 16;
/// A segment's start, its end, and the five of its mean.
const INSTANTS: usize = 7;
/// So many of a track's fixes are compared with an instant at once.
const RUN: usize = 32;
/// A page whose base is further from the slice than this has no narrow fix near it.
const FAR_MS: i64 = 1 << 30;

/// What a lane's track gives: no segment, that of the lanes, or one that only the plain rule finds.
const NO_SEGMENT: i32 = 1;
const UNUSUAL: i32 = 2;

/// Some narrow tracks, by column.
#[repr(align(64))]
pub struct Lanes<'a> {
    rule: &'a Rule,
    window: &'a Window,
    /// The base of the pages that the bounds are for.
    base_ms: Option<Millis>,
    /// The stamps of just after each instant, and then that of the view's start.
    bounds: [u32; INSTANTS + 1],
    /// For each instant, the two fixes through it and the two after. Those that the view lacks are anything.
    around: [[[u64; 4]; LANES]; INSTANTS],
    picks: [[u64; LANES]; PICKS],
    /// How many of the view's fixes are at or before each instant, and how many of the track's are before the view.
    passed: [[i32; LANES]; INSTANTS + 1],
    /// How many it has.
    lens: [i32; LANES],
    corners: [[i32; LANES]; 2],
    flags: [i32; LANES],
}

/// The stamps of sixteen narrow fixes, but the highest there is for those from an index on.
#[inline(always)]
fn stamps<S: Simd>(simd: S, words: &[u64], end: usize) -> u32x16<S> {
    let halves: &[u32] = bytemuck::cast_slice(&words[..16]);
    let (first, second) =
        (u32x16::from_slice(simd, &halves[..16]), u32x16::from_slice(simd, &halves[16..]));
    let high = if cfg!(target_endian = "little") {
        first.unzip_high(second)
    } else {
        first.unzip_low(second)
    };
    let are_own = u32x16::from_fn(simd, |at| at as u32).simd_lt(end as u32);
    are_own.select(high >> (STAMP_SHIFT - u32::BITS), u32x16::splat(simd, u32::MAX))
}

/// Gives how many of the first `len` of some narrow fixes are below a stamp.
#[inline(always)]
fn counter<S: Simd>(simd: S, run: &[u64; RUN], len: usize) -> impl Fn(u32) -> usize {
    let (low, high) = (stamps(simd, run, len), stamps(simd, &run[16..], len.saturating_sub(16)));
    #[inline(always)]
    move |stamp| {
        let below = low.simd_lt(stamp).to_bitmask() | high.simd_lt(stamp).to_bitmask() << 16;
        (below as u32).count_ones() as usize
    }
}

impl<'a> Lanes<'a> {
    pub fn new(rule: &'a Rule, window: &'a Window) -> Self {
        Self {
            rule,
            window,
            base_ms: None,
            bounds: [0; INSTANTS + 1],
            around: [[[0; 4]; LANES]; INSTANTS],
            picks: [[0; LANES]; PICKS],
            passed: [[0; LANES]; INSTANTS + 1],
            lens: [0; LANES],
            corners: [[0; LANES]; 2],
            flags: [0; LANES],
        }
    }

    /// Some tracks' segments, and whether each has one. `track_of` gives a lane's page and place, and all those
    /// pages have one base. `preload` is called once for each lane, while that is loaded.
    #[inline(always)]
    pub fn segments<'p, S: Simd>(
        &mut self,
        simd: S,
        track_of: impl Fn(usize) -> (&'p Page, usize),
        preload: impl FnMut(usize),
    ) -> ([Segment; LANES], [bool; LANES]) {
        let (rule, window, base_ms) = (self.rule, self.window, track_of(0).0.base_ms);
        if self.base_ms.replace(base_ms) != Some(base_ms) {
            self.bounds = std::array::from_fn(|at| {
                let bound_ms = window.instants.0.get(at).map_or(Millis::MIN, |it| it + 1);
                let bound = rule.stamps_before(bound_ms.max(window.view_from_ms), base_ms);
                bound.min(NARROW_STAMP_END.into()) as u32
            });
        }
        let base_ms = (base_ms - window.instants.end_ms()).clamp(-FAR_MS, FAR_MS) as i32;
        self.load(simd, &track_of, preload);
        self.pick(rule, window, base_ms);
        let (mut segments, mut exist) = (self.work_out(rule, window, base_ms), [false; LANES]);
        let mut all_flags = 0;
        for lane in 0..LANES {
            exist[lane] = self.flags[lane] == 0;
            all_flags |= self.flags[lane];
        }
        if all_flags & UNUSUAL != 0 {
            for lane in (0..LANES).filter(|&lane| self.flags[lane] & UNUSUAL != 0) {
                let (page, place) = track_of(lane);
                if let Some(segment) = page.fixes(place, rule).segment(window) {
                    segments[lane] = segment.allowing_for_noise(rule.settings.radius_m);
                    exist[lane] = true;
                }
            }
        }
        (segments, exist)
    }

    /// Finds the fixes around each instant.
    #[inline(always)]
    fn load<'p, S: Simd>(
        &mut self,
        simd: S,
        track_of: &impl Fn(usize) -> (&'p Page, usize),
        mut preload: impl FnMut(usize),
    ) {
        let Self { rule, window, bounds, .. } = *self;
        let highest = bounds.into_iter().fold(0, u32::max);
        for lane in 0..LANES {
            preload(lane);
            let (page, place) = track_of(lane);
            let track = &page.places.tracks[place % PAGE_SLOTS];
            let (mut len, mut is_usual) = (
                track.len.into(),
                !track.form.is_wide() & page.is_smooth(place % PAGE_SLOTS, window),
            );
            if window.hides && is_usual {
                match page.fixes(place, rule).visible(window) {
                    Some(visible) => len = visible.len(),
                    None => is_usual = false,
                }
            }
            [self.corners[0][lane], self.corners[1][lane]] = track.form.corner_e7();
            self.lens[lane] = len as i32;
            self.flags[lane] = if is_usual { 0 } else { UNUSUAL };
            let words = &page.words[track.start as usize..];
            let near: &[u64; RUN + 4] = words.first_chunk().expect("words follow");
            let run: &[u64; RUN] = near[WORDS_BEFORE..].first_chunk().expect("it is longer");
            if (len <= RUN) | (stamp_of(run[RUN - 1]) >= highest) {
                let count_below = counter(simd, run, len);
                for at in 0..=INSTANTS {
                    self.note(lane, at, near, count_below(bounds[at]));
                }
                continue;
            }
            let (fixes, mut counts) = (&words[WORDS_BEFORE..], [0; INSTANTS + 1]);
            for done in (0..len).step_by(RUN).take_while(|&at| stamp_of(fixes[at]) < highest) {
                let run = fixes[done..].first_chunk().expect("words follow");
                let count_below = counter(simd, run, len - done);
                for at in 0..=INSTANTS {
                    counts[at] += count_below(bounds[at]);
                }
            }
            for at in 0..=INSTANTS {
                self.note(lane, at, words, counts[at]);
            }
        }
        let [passed @ .., before_view] = &mut self.passed;
        for counts in passed.iter_mut().chain([&mut self.lens]) {
            for lane in 0..LANES {
                counts[lane] -= before_view[lane];
            }
        }
    }

    /// Notes how many of a track's fixes are below a bound. Its words start [`WORDS_BEFORE`] before it.
    #[inline(always)]
    fn note(&mut self, lane: usize, bound: usize, words: &[u64], count: usize) {
        self.passed[bound][lane] = count as i32;
        if bound < INSTANTS {
            let around = words[WORDS_BEFORE + count - 2..].first_chunk().expect("words follow");
            self.around[bound][lane] = *around;
        }
    }

    /// Does what `track::pick` does, unless a vehicle must be reckoned over more than one leg.
    #[inline(always)]
    fn pick(&mut self, rule: &Rule, window: &Window, base_ms: i32) {
        let time_ms = |word: u64| base_ms + rule.offset_ms(stamp_of(word)) as i32;
        let is_short = |a: u64, b: u64| time_ms(b) - time_ms(a) < RECKON_BASE_MS as i32;
        let mut are_far_reckoned = [0; LANES];
        let mut lack_an_end = [0; LANES];
        for at in 0..2 {
            let instant_ms = window.instants.0[at] - window.instants.end_ms();
            let heard_from_ms = (instant_ms - rule.settings.reckon_ms_max) as i32;
            for lane in 0..LANES {
                let ([earlier, before, after, _], passed) =
                    (self.around[at][lane], self.passed[at][lane]);
                let has_after = passed < self.lens[lane];
                let can_reckon = (passed >= 2) & (time_ms(before) >= heard_from_ms);
                self.picks[2 * at][lane] = if has_after { before } else { earlier };
                self.picks[2 * at + 1][lane] = if has_after { after } else { before };
                lack_an_end[lane] |= i32::from(!((passed >= 1) & (has_after | can_reckon)));
                are_far_reckoned[lane] |= i32::from(!has_after & is_short(earlier, before));
            }
        }
        for at in 2..INSTANTS {
            let first = 4 * (at - 1);
            for lane in 0..LANES {
                let [earlier, before, after, later] = self.around[at][lane];
                let (passed, len) = (self.passed[at][lane], self.lens[lane]);
                let (has_before, has_after) = (passed >= 1, passed < len);
                let (a, b) = if has_after { (before, after) } else { (earlier, before) };
                let (a, b) = if has_before { (a, b) } else { (after, later) };
                self.picks[first][lane] = if (passed >= 2) & has_after { earlier } else { a };
                self.picks[first + 1][lane] = a;
                self.picks[first + 2][lane] = b;
                self.picks[first + 3][lane] =
                    if has_before & (passed + 1 < len) { later } else { b };
                are_far_reckoned[lane] |= i32::from(!(has_before & has_after) & is_short(a, b));
            }
        }
        for lane in 0..LANES {
            let flag =
                if lack_an_end[lane] != 0 { NO_SEGMENT } else { are_far_reckoned[lane] * UNUSUAL };
            self.flags[lane] |= flag;
        }
    }

    #[inline(always)]
    fn work_out(&self, rule: &Rule, window: &Window, base_ms: i32) -> [Segment; LANES] {
        let from_base = |after_end_ms| Corner::time_ms(after_end_ms - f64::from(base_ms));
        let instants_ms = window.instants.after_end_ms().map(from_base);
        let (radius_m, mut columns) = (rule.settings.radius_m, [[0_u64; LANES]; 4]);
        for lane in 0..LANES {
            let corner = Point { lat_e7: self.corners[0][lane], lon_e7: self.corners[1][lane] };
            let segment = segment_of(
                radius_m,
                instants_ms,
                Corner(corner),
                #[inline(always)]
                |pick| {
                    let [stamp, north, east] = fields(self.picks[pick][lane]);
                    Spot::from_corner([stamp >> rule.lead_bits, north, east])
                },
            );
            // Whole words by column are what the compiler can store from vectors.
            [columns[0][lane], columns[1][lane], columns[2][lane], columns[3][lane]] =
                bytemuck::cast(segment.allowing_for_noise(radius_m));
        }
        let mut rows = [[0; 4]; LANES];
        for lane in 0..LANES {
            rows[lane] = [columns[0][lane], columns[1][lane], columns[2][lane], columns[3][lane]];
        }
        bytemuck::cast(rows)
    }
}
