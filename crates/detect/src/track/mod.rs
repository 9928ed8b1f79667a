//! One vehicle's geometry: from the fixes of its view to its segment.
//!
//! This is section 2 of `docs/definition.md`, and the only detection code, apart from the neighbour
//! test, that the reference shares. [`segment`] is the whole rule. A shard skips [`clean`] for the
//! tracks that it knows to be smooth, and then runs the same arithmetic on its packed fixes.

mod corner;
mod outlook;
mod position;

use convoy_core::geo::METRES_PER_E7;
use convoy_core::{Fix, Millis, Segment, Settings, Slice};

pub use outlook::Outlook;
pub use position::Path;
pub(crate) use position::{Position, Spot, interpolate};
use position::{on_line, reckon};

/// How far a step may go in no time at all.
const STEP_ALLOWANCE_M: f64 = 100.0;
/// Twice the acceleration that a fix may show before it has an excess.
const GLITCH_ALLOWANCE_MPS2: f64 = 1.0;
/// Dead reckoning takes its velocity over at least this long, where the legs allow.
const RECKON_BASE_MS: Millis = 5_000;

/// A vehicle's segment in a slice. `view` is its view for that slice, in time order.
pub fn segment(settings: &Settings, slice: Slice, path: Path, view: &[Fix]) -> Option<Segment> {
    let fixes = clean(settings, view);
    let track = Cleaned { settings, fixes: &fixes };
    let instants_ms = [settings.start_of(slice), settings.end_of(slice)];
    let passed = instants_ms.map(|at_ms| fixes.partition_point(|fix| fix.time_ms <= at_ms));
    segment_on(settings, path, &track, instants_ms, passed)
}

/// Drops the spikes, and then the glitches, from fixes in time order.
pub fn clean(settings: &Settings, view: &[Fix]) -> Vec<Fix> {
    let impossible_in = |at: usize| at > 0 && !is_possible(settings, &view[at - 1], &view[at]);
    let is_spike = |at: usize| impossible_in(at) && (at + 1 == view.len() || impossible_in(at + 1));
    let mut fixes = Vec::with_capacity(view.len());
    fixes.extend((0..view.len()).filter(|&at| !is_spike(at)).map(|at| view[at]));

    let mut excesses_m = vec![0.0; fixes.len() + 2];
    for (excess, three) in excesses_m.iter_mut().skip(2).zip(fixes.windows(3)) {
        if is_leg(settings, &three[0], &three[1]) && is_leg(settings, &three[1], &three[2]) {
            *excess = excess_m(settings, &three[0], &three[1], &three[2]);
        }
    }
    let mut around = excesses_m.windows(3);
    fixes.retain(|_| around.next().is_some_and(|e| e[1] <= 0.0 || e[1] <= e[0] || e[1] <= e[2]));
    fixes
}

/// Whether a vehicle can have gone from `a` to the later fix `b`.
#[inline]
pub fn is_possible(settings: &Settings, a: &Fix, b: &Fix) -> bool {
    let reach_m = STEP_ALLOWANCE_M + settings.speed_mps_max * seconds(b.time_ms - a.time_ms);
    a.point.distance_m2(b.point) <= reach_m * reach_m
}

/// Whether two consecutive fixes make a leg.
#[inline]
pub fn is_leg(settings: &Settings, a: &Fix, b: &Fix) -> bool {
    b.time_ms - a.time_ms <= settings.gap_ms_max && is_possible(settings, a, b)
}

/// How much further `b` is from the line between its neighbours than driving can explain.
#[inline]
pub(crate) fn excess_m(settings: &Settings, a: &Fix, b: &Fix, c: &Fix) -> f64 {
    let spans_s2 = seconds(b.time_ms - a.time_ms) * seconds(c.time_ms - b.time_ms);
    let allowed_m = settings.radius_m + GLITCH_ALLOWANCE_MPS2 * spans_s2;
    b.point.distance_m(on_line(Spot::new(a, b.time_ms), Spot::new(c, b.time_ms))) - allowed_m
}

/// Whether `b` and `c` surely make a leg, and `b` surely has no excess. It may miss some that do.
///
/// It takes a degree of longitude to be as long as one of latitude, which errs on the safe side and
/// needs no cosine, division or root.
#[inline]
pub(crate) fn is_plainly_smooth(settings: &Settings, a: &Fix, b: &Fix, c: &Fix) -> bool {
    /// Covers the rounding of a position.
    const MARGIN_M: f64 = 0.1;
    let step = |from: &Fix, to: &Fix| {
        let metres = |from: i32, to: i32| (f64::from(to) - f64::from(from)) * METRES_PER_E7;
        let (from_e7, to_e7) = (from.point, to.point);
        let span_s = seconds(to.time_ms - from.time_ms);
        (metres(from_e7.lon_e7, to_e7.lon_e7), metres(from_e7.lat_e7, to_e7.lat_e7), span_s)
    };
    let is_within =
        |east: f64, north: f64, reach: f64| east * east + north * north <= reach * reach;
    let reach_m = |span_s| STEP_ALLOWANCE_M - MARGIN_M + settings.speed_mps_max * span_s;
    let ((east_in, north_in, in_s), (east_out, north_out, out_s)) = (step(a, b), step(b, c));
    let allowed_m = settings.radius_m - MARGIN_M + GLITCH_ALLOWANCE_MPS2 * in_s * out_s;
    // How far `b` is off the line, times the two steps' time.
    let off = (east_in * out_s - east_out * in_s, north_in * out_s - north_out * in_s);
    (c.time_ms - b.time_ms <= settings.gap_ms_max)
        & is_within(east_in, north_in, reach_m(in_s))
        & is_within(east_out, north_out, reach_m(out_s))
        & is_within(off.0, off.1, allowed_m * (in_s + out_s))
}

/// Fixes in time order, with neither spikes nor glitches.
pub(crate) trait Legs {
    fn fix(&self, at: usize) -> Fix;
    /// Whether a leg starts at that fix.
    fn has_leg(&self, at: usize) -> bool;
}

struct Cleaned<'a> {
    settings: &'a Settings,
    fixes: &'a [Fix],
}

impl Legs for Cleaned<'_> {
    fn fix(&self, at: usize) -> Fix {
        self.fixes[at]
    }

    fn has_leg(&self, at: usize) -> bool {
        self.fixes.get(at + 1).is_some_and(|next| is_leg(self.settings, &self.fixes[at], next))
    }
}

/// The segment between two instants. `passed` counts the fixes at or before each.
#[inline(always)]
pub(crate) fn segment_on(
    settings: &Settings,
    path: Path,
    track: &impl Legs,
    instants_ms: [Millis; 2],
    passed: [usize; 2],
) -> Option<Segment> {
    let start = position(settings, path, track, passed[0].checked_sub(1)?, instants_ms[0])?;
    let end = position(settings, path, track, passed[1].checked_sub(1)?, instants_ms[1])?;
    Some(Segment { ends: [start.point, end.point], slack: [start.slack, end.slack] })
}

/// `at` is the last fix at or before the instant.
#[inline(always)]
fn position(
    settings: &Settings,
    path: Path,
    track: &impl Legs,
    at: usize,
    instant_ms: Millis,
) -> Option<Position> {
    let spot = |at: usize| Spot::new(&track.fix(at), instant_ms);
    if track.has_leg(at) {
        let [before, a, b, after] = around_leg(track, at);
        return Some(interpolate(settings, path, [spot(before), spot(a), spot(b), spot(after)]));
    }
    let last_ms = track.fix(at).time_ms;
    let mut from = at.checked_sub(1).filter(|&from| track.has_leg(from))?;
    while last_ms - track.fix(from).time_ms < RECKON_BASE_MS && from > 0 && track.has_leg(from - 1)
    {
        from -= 1;
    }
    (instant_ms - last_ms <= settings.reckon_ms_max).then(|| reckon(settings, spot(from), spot(at)))
}

/// The fixes that [`interpolate`] takes, for the leg that starts at an index.
#[inline(always)]
pub(crate) fn around_leg(track: &impl Legs, at: usize) -> [usize; 4] {
    let before = if track.has_leg(at.saturating_sub(1)) { at.saturating_sub(1) } else { at };
    [before, at, at + 1, at + 1 + usize::from(track.has_leg(at + 1))]
}

#[inline(always)]
fn seconds(span_ms: Millis) -> f64 {
    span_ms as f64 * 1e-3
}
