//! One vehicle's geometry: from the fixes of its view to its segment.
//!
//! This is section 2 of `docs/definition.md`, and the only detection code, apart from the neighbour
//! test, that the reference shares. [`segment`] is the whole rule. A shard skips [`clean`] for the
//! tracks that it knows to be smooth, and then runs the same arithmetic on its packed fixes.

mod chart;
mod cleaning;
mod outlook;
mod picks;
mod position;
mod trace;

use convoy_core::geo::METRES_PER_E7;
use convoy_core::{Fix, Millis, Segment, Settings, Slice};

pub use cleaning::clean;
pub(crate) use cleaning::drop_wild;
pub use outlook::Outlook;
use picks::pick;
pub(crate) use picks::{PICKS, RECKON_BASE_MS, base};
pub(crate) use position::{Corner, Spot, segment_of};
use position::{Globe, Line, Mean, mean_of};
pub use trace::Trace;

/// How far a step may go in no time at all.
const STEP_ALLOWANCE_M: f64 = 100.0;
/// Twice the acceleration that a fix may show before it has an excess.
const GLITCH_ALLOWANCE_MPS2: f64 = 1.0;
/// The time between the five positions that make a mean.
const MEAN_STEP_MS: Millis = 15_000;
/// How long before a slice's end the middle of its mean is, if the slice is judged for good. Otherwise the
/// mean keeps clear of the fixes that are still to come.
const MEAN_AGE_MS: Millis = 15_000;
const MEAN_AGE_PROVISIONAL_MS: Millis = 35_000;
/// A segment's ends show a vehicle moving from this speed on, in a slice of this length.
const MOVING_MPS: f64 = 2.0;
const MOVING_SLICE_MS: Millis = 10_000;

/// Whether a slice is judged at its own close, or again at a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judgement {
    First,
    Second,
}

/// The instants at which a slice's segments place a vehicle: its start, its end, and the five of the mean.
#[derive(Clone, Copy)]
pub(crate) struct Instants(pub [Millis; 7]);

impl Instants {
    pub fn new(settings: &Settings, slice: Slice, judgement: Judgement) -> Self {
        let age_ms = mean_age_ms(settings, judgement);
        let (start_ms, end_ms) = (settings.start_of(slice), settings.end_of(slice));
        let [a, b, c, d, e] = [-2, -1, 0, 1, 2].map(|steps| end_ms - age_ms + steps * MEAN_STEP_MS);
        Self([start_ms, end_ms, a, b, c, d, e])
    }

    #[inline(always)]
    pub fn end_ms(&self) -> Millis {
        self.0[1]
    }

    /// Each one's time from the end.
    #[inline(always)]
    pub fn after_end_ms(&self) -> [f64; 7] {
        self.0.map(|instant_ms| (instant_ms - self.end_ms()) as f64)
    }

    /// On a smooth track, no fix counts but those up to this instant and the two after it.
    #[inline]
    pub fn horizon_ms(&self) -> Millis {
        let [start_ms, end_ms, .., last_ms] = self.0;
        end_ms.max(last_ms).max(start_ms + RECKON_BASE_MS)
    }
}

/// How long before its slice's end a mean is centred.
fn mean_age_ms(settings: &Settings, judgement: Judgement) -> Millis {
    let is_provisional = judgement == Judgement::First && settings.rejudge_lag() > 0;
    if is_provisional { MEAN_AGE_PROVISIONAL_MS } else { MEAN_AGE_MS }
}

/// A short slice's ends show only a fast vehicle [moving](Segment::is_moving). A slower one is moving too if
/// it is so far [ahead of its mean](Segment::is_ahead_of_its_mean), which lies long enough ago for noise.
pub fn moving_lead_m(settings: &Settings, judgement: Judgement) -> Option<f64> {
    let lead_m = MOVING_MPS * mean_age_ms(settings, judgement) as f64 / 1e3;
    (settings.slice_ms < MOVING_SLICE_MS).then_some(lead_m)
}

/// The segment of a track, if it has a position at both ends.
pub(crate) fn segment_on(
    settings: &Settings,
    track: &impl Legs,
    instants: &Instants,
) -> Option<Segment> {
    let picks = pick(settings, track, instants)?;
    let spot = |pick: usize| spot(&track.fix(picks[pick]), instants.end_ms());
    Some(segment_of(settings.radius_m, instants.after_end_ms(), Globe, spot))
}

/// The mean of a track in a slice's first judgement, which gives its pace.
fn first_mean(track: &Cleaned, slice: Slice) -> Option<Mean> {
    let instants = Instants::new(track.settings, slice, Judgement::First);
    let picks = pick(track.settings, track, &instants)?;
    let picked = |pick: usize| spot(&track.fixes[picks[pick]], instants.end_ms());
    Some(mean_of(track.settings.radius_m, instants.after_end_ms(), Globe, &picked))
}

/// A fix as seen from an instant, which is at most a few legs away.
#[inline(always)]
fn spot(fix: &Fix, instant_ms: Millis) -> Spot {
    Spot::new((fix.time_ms - instant_ms) as i32, fix.point)
}

/// A vehicle's segment in a slice. `view` is its view for that slice, in time order.
pub fn segment(
    settings: &Settings,
    slice: Slice,
    judgement: Judgement,
    view: &[Fix],
) -> Option<Segment> {
    segment_at(settings, &Instants::new(settings, slice, judgement), &clean(settings, view))
        .map(|it| it.allowing_for_noise(settings.radius_m))
}

/// The same, from a view that has been cleaned.
pub(crate) fn segment_at(
    settings: &Settings,
    instants: &Instants,
    fixes: &[Fix],
) -> Option<Segment> {
    if fixes.array_windows().all(|[a, b]| is_leg(settings, a, b)) {
        return segment_on(settings, &Unbroken(fixes), instants);
    }
    let track = Cleaned { settings, fixes };
    let segment = segment_on(settings, &track, instants)?;
    // A view's first fix may be a spike, so a jump counts only from the end of a leg.
    let is_jump =
        |to: usize| track.has_leg(to - 2) && !is_possible(settings, &fixes[to - 1], &fixes[to]);
    let jumps = (2..track.passed(instants.end_ms())).any(is_jump).into();
    Some(Segment { jumps, ..segment })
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
    off_line_m(a, b, c) - allowed_m
}

/// How far `b` is from where steady travel through `a` and the later `c` puts it.
#[inline]
fn off_line_m(a: &Fix, b: &Fix, c: &Fix) -> f64 {
    b.point.distance_m(Line::new(spot(a, b.time_ms), spot(c, b.time_ms), 0.0).point())
}

/// A step's time in milliseconds, and how far north and east it goes in 1e-7 degrees.
pub(crate) type Step = [f64; 3];

/// The steps to `b` and from it.
#[inline(always)]
pub(crate) fn steps(a: &Fix, b: &Fix, c: &Fix) -> [Step; 2] {
    let step = |from: &Fix, to: &Fix| {
        let north = f64::from(to.point.lat_e7) - f64::from(from.point.lat_e7);
        let east = f64::from(to.point.lon_e7) - f64::from(from.point.lon_e7);
        [(to.time_ms - from.time_ms) as f64, north, east]
    };
    [step(a, b), step(b, c)]
}

/// Whether both steps are surely possible, the second is a leg, and the fix between them has no excess. It
/// may miss some that are so.
///
/// It takes a degree of longitude to be as long as one of latitude, which errs on the safe side and
/// needs no cosine, division or root. It has no branch, so a loop over it compiles to vector instructions.
#[inline(always)]
pub(crate) fn is_plainly_smooth(settings: &Settings, [into, out]: [Step; 2]) -> bool {
    /// Covers the rounding of a position.
    const MARGIN_M: f64 = 0.1;
    let in_metres = |[span_ms, north, east]: Step| {
        (east * METRES_PER_E7, north * METRES_PER_E7, span_ms * 1e-3)
    };
    let is_within =
        |east: f64, north: f64, reach: f64| east * east + north * north <= reach * reach;
    let reach_m = |span_s| STEP_ALLOWANCE_M - MARGIN_M + settings.speed_mps_max * span_s;
    let ((east_in, north_in, in_s), (east_out, north_out, out_s)) =
        (in_metres(into), in_metres(out));
    let allowed_m = settings.radius_m - MARGIN_M + GLITCH_ALLOWANCE_MPS2 * in_s * out_s;
    // How far the fix is off the line, times the two steps' time.
    let off = (east_in * out_s - east_out * in_s, north_in * out_s - north_out * in_s);
    (out[0] <= settings.gap_ms_max as f64)
        & is_within(east_in, north_in, reach_m(in_s))
        & is_within(east_out, north_out, reach_m(out_s))
        & is_within(off.0, off.1, allowed_m * (in_s + out_s))
}

/// Fixes in time order, with neither spikes nor glitches.
pub(crate) trait Legs {
    fn fix(&self, at: usize) -> Fix;
    /// Whether a leg starts at that fix.
    fn has_leg(&self, at: usize) -> bool;
    /// How many fixes are at or before an instant.
    fn passed(&self, instant_ms: Millis) -> usize;
    /// The first and the last fix that legs join to that one.
    fn run(&self, at: usize) -> [usize; 2];
}

pub(crate) struct Cleaned<'a> {
    pub settings: &'a Settings,
    pub fixes: &'a [Fix],
}

impl Legs for Cleaned<'_> {
    fn fix(&self, at: usize) -> Fix {
        self.fixes[at]
    }

    fn has_leg(&self, at: usize) -> bool {
        self.fixes.get(at + 1).is_some_and(|next| is_leg(self.settings, &self.fixes[at], next))
    }

    fn passed(&self, instant_ms: Millis) -> usize {
        self.fixes.partition_point(|fix| fix.time_ms <= instant_ms)
    }

    fn run(&self, at: usize) -> [usize; 2] {
        let before = (0..at).rev().take_while(|&from| self.has_leg(from)).count();
        [at - before, at + (at..).take_while(|&from| self.has_leg(from)).count()]
    }
}

/// Fixes of which each makes a leg with the next.
struct Unbroken<'a>(&'a [Fix]);

impl Legs for Unbroken<'_> {
    fn fix(&self, at: usize) -> Fix {
        self.0[at]
    }

    fn has_leg(&self, at: usize) -> bool {
        at + 1 < self.0.len()
    }

    fn passed(&self, instant_ms: Millis) -> usize {
        self.0.partition_point(|fix| fix.time_ms <= instant_ms)
    }

    fn run(&self, _: usize) -> [usize; 2] {
        [0, self.0.len() - 1]
    }
}

#[inline(always)]
fn seconds(span_ms: Millis) -> f64 {
    span_ms as f64 * 1e-3
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;
    use rand::prelude::*;

    use super::*;

    /// The reference cleans with this shortcut too, so no comparison with that would show a fault in it.
    #[test]
    fn what_is_plainly_smooth_is_smooth_by_the_rule() {
        let (settings, mut rng, mut plain) = (Settings::default(), StdRng::seed_from_u64(0), 0);
        for _ in 0..200_000 {
            let lat = *[0.0, 52.0, -84.0].choose(&mut rng).unwrap();
            let mut fix =
                Fix::new(0, Point::from_degrees(lat, *[0.0, 179.999].choose(&mut rng).unwrap()));
            let velocity = [(); 2].map(|()| rng.random_range(-70.0..70.0));
            let [a, b, c] = [(); 3].map(|()| {
                let span_ms = 70_000_f64.powf(rng.random()) as Millis;
                let way_m =
                    velocity.map(|mps| mps * seconds(span_ms) + rng.random_range(-90.0..90.0));
                fix = Fix::new(fix.time_ms + span_ms, fix.point.moved_m(way_m));
                fix
            });
            if is_plainly_smooth(&settings, steps(&a, &b, &c)) {
                assert!(is_possible(&settings, &a, &b) && is_leg(&settings, &b, &c));
                assert!(excess_m(&settings, &a, &b, &c) <= 0.0, "{a:?} {b:?} {c:?}");
                plain += 1;
            }
        }
        assert!((20_000..180_000).contains(&plain), "{plain}");
    }
}
