//! Which fixes of a view are dropped as wild.

use std::ops::Range;

use convoy_core::{Fix, Settings};

use super::chart::Chart;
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
    for drop_excursions in [drop_inner_excursions, drop_outer_excursions] {
        let is_rough = rough_steps(settings, fixes);
        if !is_rough.contains(&true) {
            return;
        }
        drop_excursions(settings, fixes, &is_rough);
    }
    drop_lone_fixes(settings, fixes);
}

/// For each fix, whether the step to it is impossible, or has an excess at either end.
fn rough_steps(settings: &Settings, view: &[Fix]) -> Vec<bool> {
    let mut is_rough = vec![false; view.len()];
    if let [a, b, ..] = view {
        is_rough[1] = !is_possible(settings, a, b);
    }
    for (middle, three @ [a, b, c]) in (1..).zip(view.array_windows()) {
        if is_plainly_smooth(settings, steps(a, b, c)) {
            continue;
        }
        if !is_possible(settings, b, c) {
            is_rough[middle + 1] = true;
        } else if excess_between_legs_m(settings, three) > 0.0 {
            is_rough[middle..=middle + 1].fill(true);
        }
    }
    is_rough
}

/// An excursion starts or ends with a rough step. Shorter ones go first, or the sound fixes between two
/// would pass for a third.
fn drop_inner_excursions(settings: &Settings, fixes: &mut Vec<Fix>, is_rough: &[bool]) {
    let first = is_rough.iter().position(|it| *it).unwrap_or(0);
    let last = is_rough.iter().rposition(|it| *it).unwrap_or(0);
    // A chart pays only where much of the view is rough.
    let is_scattered = is_rough.iter().filter(|it| **it).count() > EXCURSION_FIXES_MAX;
    let chart = is_scattered.then(|| Chart::new(fixes)).flatten();
    let (mut is_wild, mut is_suspect) = (vec![false; fixes.len()], vec![true; fixes.len()]);
    for len in 1..=EXCURSION_FIXES_MAX.min(fixes.len() / 2) {
        let starts = first.saturating_sub(len).max(1)..(last + 1).min(fixes.len() - len);
        if let Some(chart) = &chart {
            chart.mark_suspects(settings, starts.clone(), len, &mut is_suspect);
        }
        for start in starts.filter(|&start| is_suspect[start]) {
            let end = start + len;
            if (is_rough[start] || is_rough[end])
                && !is_wild[start - 1..=end].contains(&true)
                && is_excursion(settings, fixes, start..end, is_rough[start] && is_rough[end])
            {
                is_wild[start..end].fill(true);
            }
        }
    }
    drop_marked(fixes, is_wild);
}

/// The same for those with which the view starts or ends.
fn drop_outer_excursions(settings: &Settings, fixes: &mut Vec<Fix>, is_rough: &[bool]) {
    let (count, mut is_wild) = (fixes.len(), vec![false; fixes.len() + 1]);
    for len in 1..=EXCURSION_FIXES_MAX.min(count / 2) {
        for (start, is_rough) in [(0, is_rough[len]), (count - len, is_rough[count - len])] {
            if is_rough
                && !is_wild[start.saturating_sub(1)..=start + len].contains(&true)
                && is_excursion(settings, fixes, start..start + len, false)
            {
                is_wild[start..start + len].fill(true);
            }
        }
    }
    drop_marked(fixes, is_wild);
}

fn drop_marked(fixes: &mut Vec<Fix>, is_wild: Vec<bool>) {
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
    let is_impossible = |[a, b]: &[Fix; 2]| !is_possible(settings, a, b);
    // The step from the last fix counts as impossible, and that to the first does not.
    let is_out = Vec::from_iter(fixes.array_windows().map(is_impossible).chain([true]));
    let mut is_spike =
        [false].into_iter().chain(is_out.array_windows().map(|[to, from]| to & from));
    fixes.retain(|_| is_spike.next() == Some(false));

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

#[cfg(test)]
mod tests {
    use convoy_core::Point;
    use rand::prelude::*;

    use super::*;

    /// Tries every stretch, as the definition has it.
    fn clean_plainly(settings: &Settings, mut fixes: Vec<Fix>) -> Vec<Fix> {
        for at_an_end in [false, true] {
            let (count, mut is_wild) = (fixes.len(), vec![false; fixes.len() + 1]);
            let has_excess = |at: usize| {
                let three = at.checked_sub(1).and_then(|from| fixes[from..].first_chunk());
                three.is_some_and(|it| excess_between_legs_m(settings, it) > 0.0)
            };
            let is_rough = |to: usize| {
                (1..count).contains(&to)
                    && (!is_possible(settings, &fixes[to - 1], &fixes[to])
                        || has_excess(to - 1)
                        || has_excess(to))
            };
            for len in 1..=EXCURSION_FIXES_MAX.min(count / 2) {
                for (start, end) in (0..=count - len).map(|start| (start, start + len)) {
                    if (is_rough(start) || is_rough(end))
                        && at_an_end == (start == 0 || end == count)
                        && !is_wild[start.saturating_sub(1)..=end].contains(&true)
                        && is_excursion(
                            settings,
                            &fixes,
                            start..end,
                            is_rough(start) && is_rough(end),
                        )
                    {
                        is_wild[start..end].fill(true);
                    }
                }
            }
            drop_marked(&mut fixes, is_wild);
        }
        drop_lone_fixes(settings, &mut fixes);
        fixes
    }

    /// A drive whose fixes scatter, and now and then lie elsewhere for a while.
    fn rough_track(rng: &mut StdRng, count: usize, scatter_m: f64) -> Vec<Fix> {
        let [lat, lon] =
            [[0.0, 52.0, -84.0], [0.0, 8.0, 179.999]].map(|it| *it.choose(rng).unwrap());
        let (origin, mut time_ms, mut away_m) = (Point::from_degrees(lat, lon), 0, [0.0; 2]);
        let velocity = [(); 2].map(|()| rng.random_range(-20.0..20.0));
        let span_ms_max = *[1_000, 8_000, 40_000].choose(rng).unwrap();
        let fix = |_| {
            time_ms += rng.random_range(span_ms_max / 4..=span_ms_max);
            if rng.random_bool(if away_m == [0.0; 2] { 0.05 } else { 0.3 }) {
                let far_m = if away_m == [0.0; 2] { 30_000_f64.powf(rng.random()) } else { 0.0 };
                away_m = [(); 2].map(|()| far_m * rng.random_range(-1.0..1.0));
            }
            let way_m = [0, 1].map(|axis| {
                let noise_m = scatter_m * rng.random_range(-1.0..1.0);
                velocity[axis] * time_ms as f64 / 1e3 + away_m[axis] + noise_m
            });
            Fix::new(time_ms, origin.moved_m(way_m))
        };
        (0..count).map(fix).collect()
    }

    /// The reference cleans with the same shortcuts, so no comparison with that would show a fault in them.
    #[test]
    fn the_shortcuts_drop_what_trying_every_stretch_does() {
        let (settings, mut rng, mut dropped) = (Settings::default(), StdRng::seed_from_u64(0), 0);
        for round in 0..20_000 {
            let view = rough_track(&mut rng, round % 50, [3.0, 60.0, 150.0, 400.0][round / 50 % 4]);
            let cleaned = clean(&settings, &view);
            dropped += view.len() - cleaned.len();
            assert_eq!(cleaned, clean_plainly(&settings, view.clone()), "{view:?}");
        }
        assert!(dropped > 20_000, "{dropped}");
    }

    #[test]
    fn few_stretches_of_a_scattered_track_need_a_close_look() {
        let (settings, mut rng) = (Settings::default(), StdRng::seed_from_u64(0));
        for scatter_m in [60.0, 150.0, 400.0, 5_000.0] {
            let fix = |second: i64| {
                let noise_m = [(); 2].map(|()| scatter_m * rng.random_range(-1.0..1.0));
                Fix::new(1_000 * second, Point::from_degrees(52.0, 8.0).moved_m(noise_m))
            };
            let chart = Chart::new(&Vec::from_iter((0..1_000).map(fix))).unwrap();
            let count = |len| {
                let mut is_suspect = [false; 1_000];
                chart.mark_suspects(&settings, 1..1_000 - len, len, &mut is_suspect);
                is_suspect.iter().filter(|it| **it).count()
            };
            let suspects: usize = (1..=EXCURSION_FIXES_MAX).map(count).sum();
            assert!(suspects < 1_000, "{suspects} of 10,000 at a scatter of {scatter_m} m");
        }
    }
}
