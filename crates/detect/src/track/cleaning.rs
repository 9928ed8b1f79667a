//! Which fixes of a view are dropped as wild.

use std::ops::Range;

use convoy_core::{Fix, Settings};

use super::{excess_m, is_leg, is_plainly_smooth, is_possible, off_line_m, steps};

/// The most fixes in an excursion.
const EXCURSION_FIXES_MAX: usize = 10;

/// Drops the excursions, then the spikes, and then the glitches, from fixes in time order.
pub fn clean(settings: &Settings, view: &[Fix]) -> Vec<Fix> {
    let mut fixes = view.to_vec();
    drop_wild(settings, &mut fixes);
    fixes
}

/// The same in place. Nearly all of a rough track is smooth, so only its rough steps cost much.
pub(crate) fn drop_wild(settings: &Settings, fixes: &mut Vec<Fix>) {
    // Inner ones go first, or a sound fix between one and the view's end would pass for another.
    for at_an_end in [false, true] {
        let rough = rough_steps(settings, fixes);
        if rough.is_empty() {
            return;
        }
        drop_excursions(settings, fixes, &rough, at_an_end);
    }
    drop_lone_fixes(settings, fixes);
}

/// In order, the fixes to which the step is impossible, or has an excess at either end.
fn rough_steps(settings: &Settings, view: &[Fix]) -> Vec<usize> {
    let mut rough = Vec::new();
    if let [a, b, ..] = view {
        rough.extend((!is_possible(settings, a, b)).then_some(1));
    }
    for (middle, three @ [a, b, c]) in (1..).zip(view.array_windows()) {
        if is_plainly_smooth(settings, steps(a, b, c)) {
            continue;
        }
        if excess_between_legs_m(settings, three) > 0.0 {
            rough.extend([middle, middle + 1]);
        } else if !is_possible(settings, b, c) {
            rough.push(middle + 1);
        }
    }
    rough.dedup();
    rough
}

/// An excursion starts or ends with a rough step. Shorter ones go first, or the sound fixes between two
/// would pass for a third.
fn drop_excursions(settings: &Settings, fixes: &mut Vec<Fix>, rough: &[usize], at_an_end: bool) {
    let (mut is_wild, mut starts) = (vec![false; fixes.len() + 1], Vec::new());
    let is_rough = |to: usize| rough.binary_search(&to).is_ok();
    for len in 1..=EXCURSION_FIXES_MAX.min(fixes.len() / 2) {
        starts.clear();
        starts.extend(rough.iter().filter_map(|end| end.checked_sub(len)));
        starts.extend(rough.iter().filter(|start| **start + len <= fixes.len()));
        starts.sort_unstable();
        starts.dedup();
        for (start, end) in starts.iter().map(|&start| (start, start + len)) {
            if at_an_end == (start == 0 || end == fixes.len())
                && !is_wild[start.saturating_sub(1)..=end].contains(&true)
                && is_excursion(settings, fixes, start..end, is_rough(start) && is_rough(end))
            {
                is_wild[start..end].fill(true);
            }
        }
    }
    let mut is_wild = is_wild.into_iter();
    fixes.retain(|_| is_wild.next() == Some(false));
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
fn drop_lone_fixes(settings: &Settings, fixes: &mut Vec<Fix>) {
    let view = std::mem::take(fixes);
    let impossible_in = |at: usize| at > 0 && !is_possible(settings, &view[at - 1], &view[at]);
    let is_spike = |at: usize| impossible_in(at) && (at + 1 == view.len() || impossible_in(at + 1));
    fixes.reserve(view.len());
    fixes.extend((0..view.len()).filter(|&at| !is_spike(at)).map(|at| view[at]));

    // Each fix's excess, with a further 0 at either end. Those up to 0 are all alike here.
    let mut excesses_m = vec![0.0; fixes.len() + 2];
    for (excess, three @ [a, b, c]) in excesses_m.iter_mut().skip(2).zip(fixes.array_windows()) {
        if !is_plainly_smooth(settings, steps(a, b, c)) {
            *excess = excess_between_legs_m(settings, three);
        }
    }
    let mut around = excesses_m.windows(3);
    fixes.retain(|_| around.next().is_some_and(|e| e[1] <= 0.0 || e[1] <= e[0] || e[1] <= e[2]));
}

/// The middle fix's excess, or 0 unless it is between two legs.
fn excess_between_legs_m(settings: &Settings, [a, b, c]: &[Fix; 3]) -> f64 {
    if is_leg(settings, a, b) && is_leg(settings, b, c) { excess_m(settings, a, b, c) } else { 0.0 }
}
