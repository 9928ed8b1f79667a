//! Which fixes a segment is worked out from.

use convoy_core::{Millis, Settings};

use super::{Instants, Legs};

/// Dead reckoning takes its velocity over at least this long, where the legs allow.
pub const RECKON_BASE_MS: Millis = 5_000;

/// Two fixes for each end, whose line it lies on. Then four for each position of the mean: those of its
/// line, between the far ends of the legs on either side. Where there is no such leg, its fix is a repeat.
pub const PICKS: usize = 2 * 2 + 5 * 4;

/// The indexes of a track's picks, if it has a position at both ends.
#[inline(always)]
pub fn pick(settings: &Settings, track: &impl Legs, instants: &Instants) -> Option<[usize; PICKS]> {
    let passed = instants.0.map(|instant_ms| track.passed(instant_ms));
    let mut picks = [0; PICKS];
    picks[..2].copy_from_slice(&pick_end(settings, track, passed[0], instants.0[0])?);
    picks[2..4].copy_from_slice(&pick_end(settings, track, passed[1], instants.0[1])?);
    let [first, last] = track.run(passed[1] - 1);
    for (four, &passed) in picks[4..].as_chunks_mut().0.iter_mut().zip(&passed[2..]) {
        *four = if passed <= first {
            let other = base(track, first, first + 1..=last);
            [first, first, other, other]
        } else if passed > last {
            let other = base(track, last, (first..last).rev());
            [other, other, last, last]
        } else {
            [passed.saturating_sub(2).max(first), passed - 1, passed, (passed + 1).min(last)]
        };
    }
    Some(picks)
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
