//! Which fixes a segment is worked out from.

use convoy_core::{Millis, Settings};
use fearless_simd::{Level, dispatch, i32x8, prelude::*};

use super::{Instants, Legs};

/// Dead reckoning takes its velocity over at least this long, where the legs allow.
pub(super) const RECKON_BASE_MS: Millis = 5_000;

/// Two fixes for each end, whose line it lies on. Then four for each position of the mean: those of its
/// line, between the far ends of the legs on either side. Where there is no such leg, its fix is a repeat.
pub const PICKS: usize = 2 * 2 + 5 * 4;

/// The indexes of those fixes: for each of the four, that of each instant.
pub struct Picks([[i32; 8]; 4]);

impl Picks {
    #[inline(always)]
    pub fn get(&self, pick: usize) -> usize {
        let (which, instant) =
            if pick < 4 { (1 + pick % 2, pick / 2) } else { (pick % 4, pick / 4 + 1) };
        self.0[which][instant] as u32 as usize
    }
}

/// A track's picks, if it has a position at both ends.
#[inline(always)]
pub fn pick(settings: &Settings, track: &impl Legs, instants: &Instants) -> Option<Picks> {
    let passed = |at: usize| instants.0.get(at).map_or(0, |&it| track.passed(it) as i32);
    let passed: [i32; 8] = std::array::from_fn(passed);
    dispatch!(Level::baseline(), simd => pick_by(simd, settings, track, instants, &passed))
}

/// The same, given how many fixes are at or before each instant. An eighth count fills a vector.
#[inline(always)]
pub fn pick_by<S: Simd>(
    simd: S,
    settings: &Settings,
    track: &impl Legs,
    instants: &Instants,
    passed: &[i32; 8],
) -> Option<Picks> {
    let start = pick_end(settings, track, passed[0] as usize, instants.0[0])?;
    let end = pick_end(settings, track, passed[1] as usize, instants.0[1])?;
    let [first, last] = track.run(passed[1] as usize - 1);
    // Only a frequent tracker that has just begun, or stopped, needs more than its outer leg.
    let (mut after_first, mut before_last) = (first as i32 + 1, last as i32 - 1);
    if (passed[2] as usize <= first) & is_short(track, first) {
        after_first = base(track, first, first + 1..=last) as i32;
    }
    if passed[6] as usize > last && is_short(track, last - 1) {
        before_last = base(track, last, (first..last).rev()) as i32;
    }
    // Written out as vectors, since the compiler would merge a loop into the scalar loads that follow.
    let counts = i32x8::from_slice(simd, passed);
    let (first, last) = (i32x8::splat(simd, first as i32), i32x8::splat(simd, last as i32));
    let (is_before, is_after) = (counts.simd_le(first), counts.simd_gt(last));
    let a = is_before.select(first, is_after.select(i32x8::splat(simd, before_last), counts - 1));
    let b = is_before.select(i32x8::splat(simd, after_first), counts.min(last));
    let is_off_legs = is_before | is_after;
    let before = is_off_legs.select(a, (counts - 2).max(first));
    let after = is_off_legs.select(b, (counts + 1).min(last));
    let mut picks = [before.to_array(), a.to_array(), b.to_array(), after.to_array()];
    for (at, [a, b]) in [start, end].into_iter().enumerate() {
        (picks[1][at], picks[2][at]) = (a as i32, b as i32);
    }
    Some(Picks(picks))
}

#[inline(always)]
fn is_short(track: &impl Legs, from: usize) -> bool {
    track.fix(from + 1).time_ms - track.fix(from).time_ms < RECKON_BASE_MS
}

/// The two fixes whose line an end lies on. `passed` counts the fixes at or before it.
#[inline(always)]
pub fn pick_end(
    settings: &Settings,
    track: &impl Legs,
    passed: usize,
    instant_ms: Millis,
) -> Option<[usize; 2]> {
    let at = passed.checked_sub(1)?;
    if track.has_leg(at) {
        return Some([at, at + 1]);
    }
    let [first, _] = track.run(at);
    (first < at && instant_ms - track.fix(at).time_ms <= settings.reckon_ms_max)
        .then(|| [base(track, at, (first..at).rev()), at])
}

/// The first of `others` that is far enough in time from the fix `at` to reckon by, or else the last.
#[inline(always)]
pub fn base(track: &impl Legs, at: usize, others: impl Iterator<Item = usize>) -> usize {
    let (from_ms, mut base) = (track.fix(at).time_ms, at);
    for other in others {
        base = other;
        if (track.fix(other).time_ms - from_ms).abs() >= RECKON_BASE_MS {
            break;
        }
    }
    base
}
