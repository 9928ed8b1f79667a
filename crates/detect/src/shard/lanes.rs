//! Working out many segments at once, with the widest vector instructions that the machine has.
//!
//! On a smooth track, nearly all of an instant's picks lie among the four fixes around it, which are one
//! load. The few tracks for which they do not are left to the plain rule. The arithmetic is the same.

#![allow(clippy::needless_range_loop, reason = "a lane is one index into many columns")]

use convoy_core::{Millis, Point, Segment};
use fearless_simd::{i64x8, prelude::*, u32x16, u64x8};

use super::fixes::{Rule, Window};
use super::form::{NARROW_STAMP_END, STAMP_SHIFT, fields, stamp_of};
use super::history::set_bits;
use super::page::{PAGE_SLOTS, Page, WORDS_BEFORE};
use crate::track::{Corner, PICKS, RECKON_BASE_MS, Spot, segment_of};

pub const LANES: usize = 16;
/// A segment's start, its end, and the five of its mean.
const INSTANTS: usize = 7;
/// So many of a track's fixes are compared with an instant at once.
const RUN: usize = 32;
/// A page whose base is further from the slice than this has no narrow fix near it.
const FAR_MS: i64 = 1 << 30;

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
    /// How many of the track's fixes are below each bound.
    passed: [[i64; LANES]; INSTANTS + 1],
    /// How many it has.
    lens: [i64; LANES],
    corners: [[i32; LANES]; 2],
    /// A bit for each lane whose track gives no segment, if it is usual.
    lacking: u32,
    /// And for each whose segment only the plain rule finds.
    unusual: u32,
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

/// How many of a narrow track's fixes are below a stamp. It searches from the end, and most tracks take one step.
#[inline(always)]
pub fn count_from_end(simd: impl Simd, page: &Page, place: usize, stamp: u64) -> usize {
    let track = &page.places.tracks[place];
    let words = &page.words[WORDS_BEFORE + track.start as usize..];
    let (stamp, mut end) = (stamp.min(NARROW_STAMP_END.into()) as u32, usize::from(track.len));
    loop {
        let first = end.saturating_sub(RUN);
        let run = words[first..].first_chunk().expect("words follow");
        let below = counter(simd, run, end - first)(stamp);
        if (below > 0) | (first == 0) {
            return first + below;
        }
        end = first;
    }
}

/// Turns eight rows of four words into four columns.
#[inline(always)]
fn columns<S: Simd>(simd: S, rows: &[[u64; 4]]) -> [u64x8<S>; 4] {
    let words = rows.as_flattened();
    let (low_evens, low_odds) =
        u64x8::from_slice(simd, &words[..8]).deinterleave(u64x8::from_slice(simd, &words[8..16]));
    let (high_evens, high_odds) = u64x8::from_slice(simd, &words[16..24])
        .deinterleave(u64x8::from_slice(simd, &words[24..32]));
    let ((first, third), (second, fourth)) =
        (low_evens.deinterleave(high_evens), low_odds.deinterleave(high_odds));
    [first, second, third, fourth]
}

/// Some narrow fixes' times from their page's base.
#[inline(always)]
pub fn offsets_ms<S: Simd>(rule: &Rule, words: u64x8<S>) -> i64x8<S> {
    (words >> (STAMP_SHIFT + rule.lead_bits)).bitcast()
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
            lacking: 0,
            unusual: 0,
        }
    }

    /// Some tracks' segments, and a bit for each that has one. `track_of` gives a lane's page and place, and all those
    /// pages have one base. `preload` is called once for each lane, while that is loaded.
    #[inline(always)]
    pub fn segments<'p, S: Simd>(
        &mut self,
        simd: S,
        track_of: impl Fn(usize) -> (&'p Page, usize),
        preload: impl FnMut(usize),
    ) -> ([Segment; LANES], u32) {
        let (rule, window, base_ms) = (self.rule, self.window, track_of(0).0.base_ms);
        if self.base_ms.replace(base_ms) != Some(base_ms) {
            self.bounds = std::array::from_fn(|at| {
                let bound_ms = window.instants.0.get(at).map_or(Millis::MIN, |it| it + 1);
                let bound = rule.stamps_before(bound_ms.max(window.view_from_ms), base_ms);
                bound.min(NARROW_STAMP_END.into()) as u32
            });
        }
        (self.lacking, self.unusual) = (0, 0);
        self.load(simd, &track_of, preload);
        for first in (0..LANES).step_by(8) {
            self.pick(simd, first, base_ms);
        }
        let mut segments = self.work_out(base_ms);
        let mut exist = !(self.lacking | self.unusual);
        for lane in set_bits(self.unusual.into()) {
            let (page, place) = track_of(lane);
            if let Some(segment) = page.fixes(place, rule).segment(window) {
                segments[lane] = segment.allowing_for_noise(rule.settings.radius_m);
                exist |= 1 << lane;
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
            self.lens[lane] = len as i64;
            self.unusual |= u32::from(!is_usual) << lane;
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
    }

    /// Notes how many of a track's fixes are below a bound. Its words start [`WORDS_BEFORE`] before it.
    #[inline(always)]
    fn note(&mut self, lane: usize, bound: usize, words: &[u64], count: usize) {
        self.passed[bound][lane] = count as i64;
        if bound < INSTANTS {
            let around = words[WORDS_BEFORE + count - 2..].first_chunk().expect("words follow");
            self.around[bound][lane] = *around;
        }
    }

    /// Does what `track::pick` does for eight lanes, unless a vehicle must be reckoned over more than one leg.
    #[inline(always)]
    fn pick<S: Simd>(&mut self, simd: S, first: usize, base_ms: Millis) {
        let (lanes, rule) = (first..first + 8, self.rule);
        let before_view = i64x8::from_slice(simd, &self.passed[INSTANTS][lanes.clone()]);
        let len = i64x8::from_slice(simd, &self.lens[lanes.clone()]) - before_view;
        let (mut lack_an_end, mut are_far_reckoned) = (len.simd_lt(0), len.simd_lt(0));
        for at in 0..INSTANTS {
            let [earlier, before, after, later] = columns(simd, &self.around[at][lanes.clone()]);
            let passed = i64x8::from_slice(simd, &self.passed[at][lanes.clone()]) - before_view;
            let (has_earlier, has_before) = (passed.simd_ge(2), passed.simd_ge(1));
            let (has_after, has_later) = (passed.simd_lt(len), (passed + 1).simd_lt(len));
            let (mut a, mut b) =
                (has_after.select(before, earlier), has_after.select(after, before));
            if at < 2 {
                let heard_from_ms =
                    self.window.instants.0[at] - rule.settings.reckon_ms_max - base_ms;
                let can_reckon = has_earlier & offsets_ms(rule, before).simd_ge(heard_from_ms);
                lack_an_end |= !(has_before & (has_after | can_reckon));
                a.store_slice(&mut self.picks[2 * at][lanes.clone()]);
                b.store_slice(&mut self.picks[2 * at + 1][lanes.clone()]);
            } else {
                (a, b) = (has_before.select(a, after), has_before.select(b, later));
                let outer = [
                    (has_earlier & has_after).select(earlier, a),
                    (has_before & has_later).select(later, b),
                ];
                for (pick, words) in [outer[0], a, b, outer[1]].into_iter().enumerate() {
                    words.store_slice(&mut self.picks[4 * (at - 1) + pick][lanes.clone()]);
                }
            }
            let is_short = (offsets_ms(rule, b) - offsets_ms(rule, a)).simd_lt(RECKON_BASE_MS);
            are_far_reckoned |= !(has_before & has_after) & is_short;
        }
        self.lacking |= (lack_an_end.to_bitmask() as u32) << first;
        self.unusual |= ((are_far_reckoned & !lack_an_end).to_bitmask() as u32) << first;
    }

    #[inline(always)]
    fn work_out(&self, base_ms: Millis) -> [Segment; LANES] {
        let (rule, instants) = (self.rule, self.window.instants.0);
        let instants_ms =
            instants.map(|it| Corner::time_ms((it - base_ms).clamp(-FAR_MS, FAR_MS) as f64));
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
