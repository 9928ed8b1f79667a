//! The neighbour test of releases up to 0.5.0, for the slices that a cluster had begun when it was upgraded.
//!
//! Such a slice may be published, or staged on some shards, so running it again must give the same clusters.
//! Its segments have today's ends, another slack and no mean. No second judgement need be the same.

use convoy_core::geo::{METRES_PER_E7, cos_lat, wrap_lon};
use convoy_core::{Fix, Millis, Segment, Settings, Slice};

use crate::track::{self, Cleaned, Legs};

/// In place of the mean's slack, this marks a segment of the old rule.
const MARK: u16 = u16::MAX;
/// A slack of one radius, which is the most.
const SLACK_FULL: f64 = u16::MAX as f64;
const RECKON_DRIFT_MPS_MAX: f64 = 8.0;

pub fn is_old(segment: &Segment) -> bool {
    segment.slack[2] == MARK
}

/// The test on the squares of the distances at the two ends, and the sums of the slacks there.
pub fn is_in_reach(distances_m2: [f64; 2], slack: [u32; 2], radius_m: f64) -> bool {
    (0..2).all(|end| {
        let reach_m = radius_m * (1.0 + f64::from(slack[end]) * (1.0 / SLACK_FULL));
        distances_m2[end] <= reach_m * reach_m
    })
}

pub fn is_neighbour(a: &Segment, b: &Segment, radius_m: f64) -> bool {
    let slack = [0, 1].map(|end| u32::from(a.slack[end]) + u32::from(b.slack[end]));
    is_in_reach([0, 1].map(|end| a.ends[end].distance_m2(b.ends[end])), slack, radius_m)
}

/// The old form of the segment that a view has given.
pub fn segment(settings: &Settings, slice: Slice, view: &[Fix], new: &Segment) -> Segment {
    let fixes = &track::Cleaning::LoneFixes.apply(settings, view);
    let [start, end] = [settings.start_of(slice), settings.end_of(slice)].map(|instant_ms| {
        let steps =
            slack_m(&Cleaned { settings, fixes }, instant_ms) * (SLACK_FULL / settings.radius_m);
        steps.min(SLACK_FULL).round_ties_even() as u16
    });
    Segment { mean: new.ends[0], slack: [start, end, MARK], ..*new }
}

fn slack_m(track: &Cleaned, instant_ms: Millis) -> f64 {
    let at = track.passed(instant_ms) - 1;
    let ([first, last], a) = (track.run(at), track.fix(at));
    let passed_ms = (instant_ms - a.time_ms) as f64;
    if at == last {
        let [east, north, _] = leg(&track.fix(track::base(track, at, (first..at).rev())), &a);
        return passed_ms
            * (2.0 * (east * east + north * north).sqrt()).min(RECKON_DRIFT_MPS_MAX * 1e-3);
    }
    let leg_from = |from: usize| leg(&track.fix(from), &track.fix(from + 1));
    let own = leg_from(at);
    let bend = |other: [f64; 3]| {
        let (east, north, span_ms) = (own[0] - other[0], own[1] - other[1], own[2] + other[2]);
        (east * east + north * north) / (span_ms * span_ms)
    };
    let others = [(at > first).then(|| at - 1), (at + 1 < last).then_some(at + 1)];
    let bend = others.into_iter().flatten().map(leg_from).map(bend).fold(0.0, f64::max);
    bend.sqrt() * passed_ms * (own[2] - passed_ms)
}

/// The velocity east and north in metres a millisecond, and the time.
fn leg(a: &Fix, b: &Fix) -> [f64; 3] {
    let (span_ms, [from, to]) = ((b.time_ms - a.time_ms) as f64, [a.point, b.point]);
    let (scale, [from_lat, to_lat]) =
        (METRES_PER_E7 / span_ms, [from.lat_e7, to.lat_e7].map(f64::from));
    let east_e7 = wrap_lon(i64::from(to.lon_e7) - i64::from(from.lon_e7)) as f64;
    [east_e7 * cos_lat((from_lat + to_lat) * 0.5) * scale, (to_lat - from_lat) * scale, span_ms]
}
