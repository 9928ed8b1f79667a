//! The corner or the bend that a vehicle may have taken between two fixes.
//!
//! A straight line between fixes 30 s apart can cut a corner by over 200 m, and the lines of a convoy's
//! members each cut it differently. But a winding road can look like a corner too. So a position moves
//! only part of the way towards the corner's, and gets as much more slack.
//!
//! As in `position`, nothing here branches. What a missing leg gives is NaN, and is passed over.

use super::position::{Leg, larger, smaller};

/// A way in that is much shorter than the leg says little of its direction.
const WAY_IN_SHARE_MIN: f64 = 0.25;
/// The cosine of the gentlest turn that is a corner: about 45 degrees.
const TURN_COS_MAX: f64 = 0.7;
/// A position stays on the line while the corner's is within so many radii. It moves by a share of the rest.
const IGNORED_RADII: f64 = 0.5;
const MOVED_SHARE: f64 = 0.75;
/// An offset is along a straight road if no leg goes across it at this share of the highest speed.
const ACROSS_SHARE_MAX: f64 = 0.1;

/// East and north, in metres.
type Vector = [f64; 2];

#[inline(always)]
fn dot(a: Vector, b: Vector) -> f64 {
    a[0] * b[0] + a[1] * b[1]
}

#[inline(always)]
fn cross(a: Vector, b: Vector) -> f64 {
    a[0] * b[1] - a[1] * b[0]
}

/// How far a position moves towards one that is so far off the line, if that is above 0.
#[inline(always)]
fn moved_m(off_m: f64, radius_m: f64) -> f64 {
    MOVED_SHARE * (off_m - IGNORED_RADII * radius_m)
}

/// How a position moves off a leg, after a `share` of its time: by a multiple of the way in and one of the
/// leg. Also gives that move's length.
#[inline(always)]
pub fn aside([way_in, leg, way_out]: [Leg; 3], share: f64, radius_m: f64) -> ([f64; 2], f64) {
    // Where each velocity leads in the leg's time.
    let reach = |it: &Leg| [it.east_m_per_ms * leg.span_ms, it.north_m_per_ms * leg.span_ms];
    let (ahead, line, out) = (reach(&way_in), reach(&leg), reach(&way_out));
    let (ahead_m2, along_m2) = (dot(ahead, ahead), dot(ahead, line));

    // The corner lies at the least of three shares of `ahead`.
    let at_its_speed = larger(ahead_m2 - dot(line, line), 0.0) / (2.0 * (ahead_m2 - along_m2));
    let at_a_right_angle = along_m2 / ahead_m2;
    let at_the_way_out = cross(line, out) / cross(ahead, out);
    let corner = smaller(at_the_way_out, smaller(at_a_right_angle, at_its_speed));

    let rest = [line[0] - corner * ahead[0], line[1] - corner * ahead[1]];
    let (ahead_m, rest_m) = (ahead_m2.sqrt(), dot(rest, rest).sqrt());
    let first_m = corner * ahead_m;
    let gone_m = share * (first_m + rest_m);
    let of_rest = larger((gone_m - first_m) / rest_m, 0.0);
    let (onward, across) = (smaller(gone_m, first_m) / ahead_m - corner * of_rest, of_rest - share);
    let off = [onward * ahead[0] + across * line[0], onward * ahead[1] + across * line[1]];
    let off_m = dot(off, off).sqrt();

    let moved_m = moved_m(off_m, radius_m);
    let moves = (corner > 0.0)
        & (way_in.span_ms >= WAY_IN_SHARE_MIN * leg.span_ms)
        & (dot(rest, ahead) <= TURN_COS_MAX * rest_m * ahead_m)
        & (moved_m > 0.0);
    let moved = moved_m / off_m;
    let multiples = [moved * onward * leg.span_ms / way_in.span_ms, moved * across];
    if moves { (multiples, moved_m) } else { ([0.0; 2], 0.0) }
}

/// How a position moves off a leg that has no corner, towards the cubic that leaves and joins it at the mean
/// velocities there: by a multiple of each of the three legs. Also gives the slack that it adds.
///
/// An offset along a straight road is a change of speed, which no bend can fake. It moves all that way.
#[inline(always)]
pub fn round([way_in, leg, way_out]: &[Leg; 3], share: f64, radius_m: f64) -> ([f64; 3], f64) {
    let pull_ms = share * (1.0 - share) * leg.span_ms * leg.span_ms;
    // For how long a neighbour's velocity stands in for the leg's, that as a share of its time, and the offset.
    let pull = |other: &Leg, share: f64| {
        let span_ms = share * pull_ms / (leg.span_ms + other.span_ms);
        let east_m = span_ms * (other.east_m_per_ms - leg.east_m_per_ms);
        let north_m = span_ms * (other.north_m_per_ms - leg.north_m_per_ms);
        let counts = other.span_ms >= WAY_IN_SHARE_MIN * leg.span_ms;
        if counts { [span_ms, span_ms / other.span_ms, east_m, north_m] } else { [0.0; 4] }
    };
    let (before, after) = (pull(way_in, 1.0 - share), pull(way_out, -share));
    let off = [before[2] + after[2], before[3] + after[3]];
    let off_m = dot(off, off).sqrt();
    let moved_m = larger(moved_m(off_m, radius_m), 0.0);
    // A leg that is missing, or that is only a standing tracker's noise, is no sign of a bend.
    let velocities = [way_in, leg, way_out].map(|it| [it.east_m_per_ms, it.north_m_per_ms]);
    let most = |of: [f64; 3]| larger(of[0], larger(of[1], larger(of[2], 0.0)));
    let speed = most(velocities.map(|it| dot(it, it))).sqrt();
    let is_straight =
        most(velocities.map(|it| cross(off, it).abs())) < ACROSS_SHARE_MAX * off_m * speed;
    let moved = if is_straight { 1.0 } else { larger(moved_m / off_m, 0.0) };
    let multiples = [before[1], -(before[0] + after[0]) / leg.span_ms, after[1]];
    (multiples.map(|it| moved * it), moved_m)
}
