//! Which fixes of a view are dropped as wild.

use std::ops::Range;

use convoy_core::{Fix, Settings};

use super::{excess_m, is_leg, is_possible, off_line_m};

/// The most fixes in an excursion.
const EXCURSION_FIXES_MAX: usize = 10;

/// Drops the excursions, then the spikes, and then the glitches, from fixes in time order.
pub fn clean(settings: &Settings, view: &[Fix]) -> Vec<Fix> {
    let mut fixes = view.to_vec();
    // Inner ones go first, or a sound fix between one and the view's end would pass for another.
    for at_an_end in [false, true] {
        let Some(is_rough) = rough_steps(settings, &fixes) else { return fixes };
        fixes = without_excursions(settings, &fixes, &is_rough, at_an_end);
    }
    without_lone_fixes(settings, &fixes)
}

/// Whether the step to each fix is impossible, or has an excess at either end. `None` if none is.
fn rough_steps(settings: &Settings, view: &[Fix]) -> Option<Vec<bool>> {
    let excesses_m = excesses_m(settings, view);
    let is_rough = |to: usize| {
        (1..view.len()).contains(&to)
            && (excesses_m[to].max(excesses_m[to + 1]) > 0.0
                || !is_possible(settings, &view[to - 1], &view[to]))
    };
    Some(Vec::from_iter((0..=view.len()).map(is_rough))).filter(|it| it.contains(&true))
}

/// Shorter ones go first, or the sound fixes between two would pass for a third.
fn without_excursions(
    settings: &Settings,
    view: &[Fix],
    is_rough: &[bool],
    at_an_end: bool,
) -> Vec<Fix> {
    let mut is_wild = vec![false; view.len() + 1];
    for len in 1..=EXCURSION_FIXES_MAX.min(view.len() / 2) {
        for (start, end) in (0..).zip(len..=view.len()) {
            if (is_rough[start] || is_rough[end])
                && at_an_end == (start == 0 || end == view.len())
                && !is_wild[start.saturating_sub(1)..=end].contains(&true)
                && is_excursion(settings, view, start..end, is_rough[start] && is_rough[end])
            {
                is_wild[start..end].fill(true);
            }
        }
    }
    view.iter().zip(is_wild).filter(|(_, is_wild)| !is_wild).map(|(fix, _)| *fix).collect()
}

/// Whether the track is smooth without some fixes, and each of them stands out from it.
///
/// Leaving out sound fixes also eases a true jump or a sharp turn. But they lie hardly further from
/// the new line than the track bends at its ends, so they stay.
fn is_excursion(
    settings: &Settings,
    view: &[Fix],
    stretch: Range<usize>,
    is_rough_at_both_ends: bool,
) -> bool {
    let (before, after) = (&view[..stretch.start], &view[stretch.end..]);
    // At an end of the view it may be a true jump, so the others must outweigh it by far.
    let is_outweighed = 3 * stretch.len() <= view.len();
    let is_apart = |[a, b]: [&Fix; 2]| {
        let (wild, between_m) = (view[stretch.start].point, a.point.distance_m(b.point));
        wild.distance_m(a.point).min(wild.distance_m(b.point)) > between_m
    };
    let ([a, b], bends) = match (before, after) {
        // Any of three fixes is off the line of the other two. The wild one is that furthest from both.
        ([a], [b]) if is_apart([a, b]) && (stretch.len() == 1 || is_rough_at_both_ends) => {
            ([a, b], [None; 2])
        }
        // That is a jump, and the first fix is in no run.
        ([], [a, _]) if !is_possible(settings, &view[0], a) => return false,
        ([], [a, b]) | ([a, b], []) if is_outweighed && is_apart([a, b]) => ([a, b], [None; 2]),
        ([_], [_]) => return false,
        ([earlier @ .., a], [b, later @ ..]) => {
            ([a, b], [earlier.last().map(|it| [it, a, b]), later.first().map(|it| [a, b, it])])
        }
        ([], [a, b, c, ..]) if is_outweighed => ([a, b], [Some([a, b, c]), None]),
        ([.., a, b, c], []) if is_outweighed => ([b, c], [Some([a, b, c]), None]),
        _ => return false,
    };
    let are_beyond =
        |limit_m| view[stretch.clone()].iter().all(|it| off_line_m(a, it, b) > limit_m);
    // A tracker without GPS repeats its place, and the true fixes after that are off the line.
    let is_stale = (before.is_empty() || after.is_empty()) && a.point == b.point;
    !is_stale
        && is_possible(settings, a, b)
        && are_beyond(settings.radius_m)
        && bends.into_iter().flatten().all(|[from, at, to]| {
            excess_m(settings, from, at, to) <= 0.0
                && are_beyond(settings.radius_m + 2.0 * off_line_m(from, at, to))
        })
}

/// This also works where wild fixes come too often for the track around one to be smooth.
fn without_lone_fixes(settings: &Settings, view: &[Fix]) -> Vec<Fix> {
    let impossible_in = |at: usize| at > 0 && !is_possible(settings, &view[at - 1], &view[at]);
    let is_spike = |at: usize| impossible_in(at) && (at + 1 == view.len() || impossible_in(at + 1));
    let mut fixes = Vec::with_capacity(view.len());
    fixes.extend((0..view.len()).filter(|&at| !is_spike(at)).map(|at| view[at]));

    let excesses_m = excesses_m(settings, &fixes);
    let mut around = excesses_m.windows(3);
    fixes.retain(|_| around.next().is_some_and(|e| e[1] <= 0.0 || e[1] <= e[0] || e[1] <= e[2]));
    fixes
}

/// Each fix's excess, or 0 unless it is between two legs, with a further 0 at either end.
fn excesses_m(settings: &Settings, fixes: &[Fix]) -> Vec<f64> {
    let mut excesses_m = vec![0.0; fixes.len() + 2];
    for (excess, three) in excesses_m.iter_mut().skip(2).zip(fixes.windows(3)) {
        if is_leg(settings, &three[0], &three[1]) && is_leg(settings, &three[1], &three[2]) {
            *excess = excess_m(settings, &three[0], &three[1], &three[2]);
        }
    }
    excesses_m
}
