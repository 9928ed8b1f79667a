//! Which fixes a segment is worked out from.

use std::hint::select_unpredictable;

use convoy_core::{Millis, Settings};

use super::{Instants, Legs};

/// Dead reckoning takes its velocity over at least this long, where the legs allow.
pub(super) const RECKON_BASE_MS: Millis = 5_000;

/// Two fixes for each end, whose line it lies on. Then four for each position of the mean: those of its
/// line, between the far ends of the legs on either side. Where there is no such leg, its fix is a repeat.
pub const PICKS: usize = 2 * 2 + 5 * 4;

/// The indexes of those fixes, if the track has a position at both ends.
#[inline(always)]
pub fn pick(settings: &Settings, track: &impl Legs, instants: &Instants) -> Option<[usize; PICKS]> {
    pick_by(settings, track, instants, &instants.0.map(|instant_ms| track.passed(instant_ms)))
}

/// The same, given how many fixes are at or before each instant.
#[inline(always)]
pub fn pick_by(
    settings: &Settings,
    track: &impl Legs,
    instants: &Instants,
    passed: &[usize; 7],
) -> Option<[usize; PICKS]> {
    let mut picks = [0; PICKS];
    [picks[0], picks[1]] = pick_end(settings, track, passed[0], instants.0[0])?;
    [picks[2], picks[3]] = pick_end(settings, track, passed[1], instants.0[1])?;
    let [first, last] = track.run(passed[1] - 1);
    // Only a frequent tracker that has just begun, or stopped, needs more than its outer leg.
    let (mut after_first, mut before_last) = (first + 1, last - 1);
    if (passed[2] <= first) & is_short(track, first) {
        after_first = base(track, first, first + 1..=last);
    }
    if (passed[6] > last) && is_short(track, last - 1) {
        before_last = base(track, last, (first..last).rev());
    }
    for which in 1..6 {
        let passed = passed[which + 1];
        let (a, b) = select_unpredictable(
            passed > last,
            (before_last, last),
            (passed.wrapping_sub(1), passed),
        );
        let (a, b) = select_unpredictable(passed <= first, (first, after_first), (a, b));
        let is_on_leg = (first < passed) & (passed <= last);
        picks[4 * which] = a - usize::from(is_on_leg & (a > first));
        picks[4 * which + 1] = a;
        picks[4 * which + 2] = b;
        picks[4 * which + 3] = b + usize::from(is_on_leg & (b < last));
    }
    Some(picks)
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
