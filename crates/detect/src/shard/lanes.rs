//! Working out many segments at once, with the widest vector instructions that the machine has.
//!
//! On a smooth track, nearly all of an instant's picks lie among the four fixes around it, which are one
//! load. The few tracks for which they do not are left to the plain rule. The arithmetic is the same.

#![allow(clippy::needless_range_loop, reason = "a lane is one index into many columns")]

use convoy_core::{Point, Segment};
use fearless_simd::{prelude::*, u32x16};

use super::fixes::{Rule, Window};
use super::form::{NARROW_STAMP_END, STAMP_SHIFT, fields, stamp_of};
use super::page::{PAGE_SLOTS, Page, WORDS_BEFORE};
use crate::track::{PICKS, RECKON_BASE_MS, Spot, segment_of};

const LANES: usize = 32;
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
pub struct Lanes {
    /// For each instant, the two fixes through it and the two after. Those that the view lacks are anything.
    around: [[[u64; 4]; LANES]; INSTANTS],
    picks: [[u64; LANES]; PICKS],
    /// How many of the view's fixes are at or before each instant.
    passed: [[i32; LANES]; INSTANTS],
    /// How many it has.
    lens: [i32; LANES],
    corners: [[i32; LANES]; 2],
    flags: [i32; LANES],
}

/// The stamps of sixteen narrow fixes.
#[inline(always)]
fn stamps<S: Simd>(simd: S, words: &[u64]) -> u32x16<S> {
    let halves: &[u32] = bytemuck::cast_slice(&words[..16]);
    let (first, second) =
        (u32x16::from_slice(simd, &halves[..16]), u32x16::from_slice(simd, &halves[16..]));
    let high = if cfg!(target_endian = "little") {
        first.unzip_high(second)
    } else {
        first.unzip_low(second)
    };
    high >> (STAMP_SHIFT - u32::BITS)
}

/// Gives how many of the first `len` fixes, but of [`RUN`] at most, are below a stamp.
#[inline(always)]
fn counter<S: Simd>(simd: S, words: &[u64], len: usize) -> impl Fn(u32) -> usize {
    let run: &[u64; RUN] = words.first_chunk().expect("words follow");
    let (low, high) = (stamps(simd, &run[..16]), stamps(simd, &run[16..]));
    let past_the_end = 1 << len.min(RUN);
    #[inline(always)]
    move |stamp| {
        let later = low.simd_ge(stamp).to_bitmask() | high.simd_ge(stamp).to_bitmask() << 16;
        (later | past_the_end).trailing_zeros() as usize
    }
}

impl Lanes {
    pub fn new() -> Self {
        Self {
            around: [[[0; 4]; LANES]; INSTANTS],
            picks: [[0; LANES]; PICKS],
            passed: [[0; LANES]; INSTANTS],
            lens: [0; LANES],
            corners: [[0; LANES]; 2],
            flags: [0; LANES],
        }
    }

    /// Hands over the place and the segment of each of a page's first `slots` tracks that has one, in order.
    /// It starts to load the `next` page meanwhile.
    #[inline(always)]
    pub fn each_segment<S: Simd>(
        &mut self,
        simd: S,
        (page, slots, next): (&Page, usize, Option<&Page>),
        (rule, window): (&Rule, &Window),
        mut each: impl FnMut(usize, Segment),
    ) {
        let radius_m = rule.settings.radius_m;
        let base_ms = (page.base_ms - window.instants.end_ms()).clamp(-FAR_MS, FAR_MS) as i32;
        // Just after each instant, and then the view's start.
        let bounds = std::array::from_fn(|at| {
            let bound_ms = window.instants.0.get(at).map_or(window.view_from_ms, |it| it + 1);
            rule.stamps_before(bound_ms, page.base_ms).min(NARROW_STAMP_END.into()) as u32
        });
        for first in (0..slots.min(PAGE_SLOTS)).step_by(LANES) {
            self.load(simd, (page, first, next), (rule, window), &bounds);
            self.pick(rule, window, base_ms);
            let out = self.columns(rule, window, base_ms);
            for lane in 0..LANES {
                let point = |at: usize| Point { lat_e7: out[at][lane], lon_e7: out[at + 1][lane] };
                if self.flags[lane] == 0 {
                    let slack = [out[6][lane] as u16, out[7][lane] as u16, out[8][lane] as u16];
                    each(
                        first + lane,
                        Segment { ends: [point(0), point(2)], mean: point(4), slack, jumps: 0 },
                    );
                } else if self.flags[lane] & UNUSUAL != 0
                    && let Some(segment) = page.fixes(first + lane, rule).segment(window)
                {
                    each(first + lane, segment.allowing_for_noise(radius_m));
                }
            }
        }
    }

    /// Finds the fixes around each instant, for the tracks from a place on.
    #[inline(always)]
    fn load<S: Simd>(
        &mut self,
        simd: S,
        (page, first, next): (&Page, usize, Option<&Page>),
        (rule, window): (&Rule, &Window),
        bounds: &[u32; 8],
    ) {
        let highest = bounds.iter().copied().fold(0, u32::max);
        for (lane, track) in page.tracks[first..first + LANES].iter().enumerate() {
            let place = first + lane;
            if let Some(next) = next {
                next.prefetch_share(place);
            }
            let (mut len, mut is_usual) =
                (track.len as usize, !track.form.is_wide() & page.is_smooth(place, window));
            if window.hides && is_usual {
                match page.fixes(place, rule).visible(window) {
                    Some(visible) => len = visible.len(),
                    None => is_usual = false,
                }
            }
            let words = &page.words[track.start as usize..];
            let fixes = &words[WORDS_BEFORE..];
            if (len <= RUN) | (stamp_of(fixes[RUN - 1]) >= highest) {
                let count_below = counter(simd, fixes, len);
                self.fill(
                    lane,
                    (words, len),
                    #[inline(always)]
                    |at| count_below(bounds[at]),
                );
            } else {
                let mut counts = [0; INSTANTS + 1];
                for done in (0..len).step_by(RUN).take_while(|&at| stamp_of(fixes[at]) < highest) {
                    let count_below = counter(simd, &fixes[done..], len - done);
                    for at in 0..counts.len() {
                        counts[at] += count_below(bounds[at]);
                    }
                }
                self.fill(lane, (words, len), |at| counts[at]);
            }
            [self.corners[0][lane], self.corners[1][lane]] = track.form.corner_e7();
            self.flags[lane] = if is_usual { 0 } else { UNUSUAL };
        }
    }

    /// `count` gives how many of the track's `len` fixes are below each bound.
    #[inline(always)]
    fn fill(&mut self, lane: usize, (words, len): (&[u64], usize), count: impl Fn(usize) -> usize) {
        let before_view = count(INSTANTS);
        for at in 0..INSTANTS {
            let passed = count(at).max(before_view);
            self.around[at][lane] =
                *words[WORDS_BEFORE + passed - 2..].first_chunk().expect("words follow");
            self.passed[at][lane] = (passed - before_view) as i32;
        }
        self.lens[lane] = (len - before_view) as i32;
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
    fn columns(&self, rule: &Rule, window: &Window, base_ms: i32) -> [[i32; LANES]; 9] {
        let (mut out, after_ms) = ([[0; LANES]; 9], window.instants.after_end_ms());
        let radius_m = rule.settings.radius_m;
        for lane in 0..LANES {
            let corner = Spot::new(
                base_ms,
                Point { lat_e7: self.corners[0][lane], lon_e7: self.corners[1][lane] },
            );
            let Segment { ends: [start, end], mean, slack, .. } = segment_of(
                radius_m,
                after_ms,
                #[inline(always)]
                |pick| {
                    let [stamp, north, east] = fields(self.picks[pick][lane]);
                    corner.plus([stamp >> rule.lead_bits, north, east])
                },
            )
            .allowing_for_noise(radius_m);
            [out[0][lane], out[1][lane]] = [start.lat_e7, start.lon_e7];
            [out[2][lane], out[3][lane]] = [end.lat_e7, end.lon_e7];
            [out[4][lane], out[5][lane]] = [mean.lat_e7, mean.lon_e7];
            [out[6][lane], out[7][lane], out[8][lane]] =
                [slack[0].into(), slack[1].into(), slack[2].into()];
        }
        out
    }
}
