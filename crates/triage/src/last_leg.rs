//! Whether a vehicle was driving when it was last heard.
//!
//! The speed is taken over a short leg, so that a stop or a start shows at once. One bad fix can fake
//! such a leg, so other fixes, or the tracker's own speed, must bear it out.

use convoy_core::evidence::Course;
use convoy_core::{Fix, Millis};

/// A vehicle that was slower than this may have parked and switched its tracker off.
const DRIVING_KMH_MIN: f64 = 15.0;
pub const LEG_MS: Millis = 10_000;
const LEG_M_MIN: f64 = DRIVING_KMH_MIN * LEG_MS as f64 / 3_600.0;
/// Noise of 10 m seldom makes a path this long of three fixes.
const PATH_M_MIN: f64 = 100.0;
/// No truck brakes harder, in metres a second each second.
const BRAKING_MAX: f64 = 5.0;
/// Over less time, noise can pass for speed.
const BRAKING_MS_MIN: Millis = 3_000;
/// None brakes harder than this to park, from a speed that towns do not allow.
const BRAKING_USUAL_MAX: f64 = 3.0;
const CRUISING_MPS_MIN: f64 = 14.0;
/// What noise can add to the distance between two fixes.
const NOISE_M: f64 = 10.0;

fn distance_m(from: &Fix, to: &Fix) -> f64 {
    from.point.distance_m(to.point)
}

pub fn are_apart(from: &Fix, to: &Fix) -> bool {
    distance_m(from, to) >= LEG_M_MIN
}

/// A tracker that has lost the satellites repeats its last place. That shows as a halt which no
/// brakes allow, and those repeats are left out.
fn thawed(track: &[Fix]) -> &[Fix] {
    let place = track.last().map(|fix| fix.point);
    let Some(before) = track.iter().rposition(|fix| Some(fix.point) != place) else { return track };
    let halt = &track[before + 1];
    let is_frozen = track[..=before].iter().any(|from| {
        let span_s = (halt.time_ms - from.time_ms).max(BRAKING_MS_MIN) as f64 / 1e3;
        distance_m(from, halt) > BRAKING_MAX * span_s * span_s / 2.0 + NOISE_M
    });
    let until_then = &track[..before + 2];
    if is_frozen && before > 0 && drives(until_then) { until_then } else { track }
}

/// The first of the fixes that a frozen tracker repeats.
pub fn frozen_since(track: &[Fix]) -> Option<Fix> {
    Some(thawed(track)).filter(|it| it.len() < track.len())?.last().copied()
}

/// Whether the position that a track ends by repeating is frozen, by more of it than a slice has.
///
/// Many trackers repeat a position while they are parked, and a slow one leaves time to brake. But
/// then it gives no speed, and braking makes its last leg shorter than the one before.
pub fn is_frozen(track: &[Fix]) -> bool {
    let Some(last) = track.last() else { return false };
    let moving = track.iter().rposition(|it| it.point != last.point).map_or(0, |it| it + 2);
    let [b, .., halt] = leg(&track[..moving]) else { return false };
    let speed_until =
        |to: &Fix| match leg(&track[..track.partition_point(|it| it.time_ms <= to.time_ms)]) {
            [from, .., _] => {
                Some((from, 1e3 * distance_m(from, to) / (to.time_ms - from.time_ms) as f64))
            }
            _ => None,
        };
    let Some((a, speed_mps)) = speed_until(b) else { return false };
    // Setting off shortens a leg just as braking does.
    let cruised =
        speed_mps >= CRUISING_MPS_MIN && speed_until(a).is_none_or(|it| 2.0 * it.1 >= speed_mps);
    let lost_m = speed_mps * (halt.time_ms - b.time_ms) as f64 / 1e3 - distance_m(b, halt);
    let braking_m = speed_mps * speed_mps / (2.0 * BRAKING_USUAL_MAX);
    says_it_drives(last) || (cruised && lost_m.abs() < braking_m - NOISE_M)
}

/// Its last fixes that span [`LEG_MS`], or all.
pub fn leg(track: &[Fix]) -> &[Fix] {
    let last_ms = track.last().map(|fix| fix.time_ms);
    &track[track.partition_point(|fix| Some(fix.time_ms + LEG_MS) <= last_ms).saturating_sub(1)..]
}

/// The fixes that give its speed.
pub fn of(track: &[Fix]) -> &[Fix] {
    leg(thawed(track))
}

pub fn was_driving(track: &[Fix]) -> bool {
    drives(thawed(track))
}

/// How far it has come at the least, if any one fix is bad. It goes by legs, so that the noise of a
/// fast tracker does not add up.
fn path_m(mut track: &[Fix]) -> f64 {
    let mut ends = Vec::from_iter(track.last());
    while let steps @ [from, _, ..] = leg(track) {
        ends.push(from);
        track = &track[..=track.len() - steps.len()];
    }
    let without = |bad| {
        let mut rest = ends.clone();
        rest.remove(bad);
        rest.windows(2).map(|it| distance_m(it[0], it[1])).sum()
    };
    (0..ends.len()).map(without).reduce(f64::min).unwrap_or(0.0)
}

/// Whether its last leg alone says that it was driving.
fn seems_to_drive(track: &[Fix]) -> bool {
    let [from, .., last] = leg(track) else { return false };
    let leg_ms = (last.time_ms - from.time_ms).max(LEG_MS);
    distance_m(from, last) * 3_600.0 / leg_ms as f64 >= DRIVING_KMH_MIN
}

/// The same, or whether its last fix alone has left the place where it stood. A slow tracker's last leg
/// may be mostly that stand.
pub fn may_drive(track: &[Fix]) -> bool {
    let [stand @ .., stood, last] = track else { return false };
    let has_stood = !stand.is_empty() && stand.iter().all(|fix| !are_apart(fix, stood));
    seems_to_drive(track) || (has_stood && are_apart(stood, last))
}

/// Whether the speed that a tracker gave is that of driving.
pub fn says_it_drives(fix: &Fix) -> bool {
    fix.speed_cms.is_some_and(|it| f64::from(it) * 0.036 >= DRIVING_KMH_MIN)
}

fn drives(track: &[Fix]) -> bool {
    let ([from, .., last], [.., last_but_one, _]) = (leg(track), track) else { return false };
    let was_under_way =
        Course::of(track, Millis::MAX).is_some_and(|it| it.speed_kmh() >= DRIVING_KMH_MIN);
    let has_set_off = are_apart(from, last_but_one) && are_apart(&track[0], last_but_one);
    // One that has turned round is back where it was, but has been far from both ends of the leg.
    let has_roamed = [from, last]
        .iter()
        .all(|end| track.iter().filter(|fix| distance_m(end, fix) >= 2.0 * LEG_M_MIN).count() >= 2);
    seems_to_drive(track)
        && (was_under_way || has_set_off || has_roamed || path_m(track) >= PATH_M_MIN)
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;

    use super::*;

    /// It reports at a rate from 70 s until `last_s`, and is so many metres east at each second.
    fn drove(every_s: usize, last_s: i64, east_m: impl Fn(f64) -> f64) -> bool {
        let point = |second| Point::from_degrees(0.0, east_m(second as f64) / 111_195.0);
        let seconds = (70..=last_s).rev().step_by(every_s);
        let mut track = Vec::from_iter(seconds.map(|it| Fix::new(it * 1_000, point(it))));
        track.reverse();
        was_driving(&track)
    }

    #[test]
    fn a_stop_or_a_start_shows_at_once() {
        let parks = |at: f64| 20.0 * at.min(90.0) + 100.0 - (100.0 - at.clamp(90.0, 100.0)).powi(2);
        let leaves = |at: f64| 12.0 * (at - 100.0).max(0.0);
        for (every_s, last_s) in [(1, 110), (5, 110), (10, 120), (25, 125)] {
            assert!(!drove(every_s, last_s, parks), "{every_s}");
            assert!(drove(every_s, last_s, leaves), "{every_s}");
            assert!(drove(every_s, last_s, |at| 5.0 * at), "{every_s}");
        }
    }

    #[test]
    fn one_bad_fix_does_not_move_a_parked_vehicle() {
        for (every_s, bad_s) in
            [1, 5, 10].into_iter().flat_map(|it| (70..=100).map(move |s| (it, s)))
        {
            let east_m = |at| if at == f64::from(bad_s) { 80.0 } else { 0.0 };
            assert!(!drove(every_s, 100, east_m), "{every_s} {bad_s}");
        }
    }

    #[test]
    fn a_vehicle_that_has_turned_round_drives() {
        for every_s in [1, 2, 5, 10] {
            assert!(drove(every_s, 100, |at| 14.0 * (at - 85.0).abs()), "{every_s}");
        }
    }

    #[test]
    fn a_slow_tracker_that_has_turned_round_drives() {
        let east_m = |at: f64| [100.0, 12.0, 80.0, 215.0][(at as usize - 70) / 10];
        assert!(drove(10, 100, east_m));
        // It brakes from 50 km/h, turns, and speeds up again.
        let from_turn_m = |s: f64| if s < 7.0 { s * s } else { 14.0 * s - 49.0 };
        for (every_s, turn_s) in
            [1, 2, 5, 10].into_iter().flat_map(|it| (70..=88).map(move |s| (it, s)))
        {
            let east_m = |at: f64| from_turn_m((at - f64::from(turn_s)).abs());
            assert!(drove(every_s, 100, east_m), "{every_s} {turn_s}");
        }
    }

    #[test]
    fn noise_does_not_add_up_to_a_path() {
        for every_s in [1, 2, 5, 10] {
            let noise_m =
                |at: f64| if (at as usize / every_s).is_multiple_of(2) { 20.0 } else { -20.0 };
            for bad_m in [0.0, 80.0] {
                let east_m = |at| if at == 100.0 { bad_m } else { noise_m(at) };
                assert!(!drove(every_s, 100, east_m), "{every_s} {bad_m}");
            }
        }
    }

    #[test]
    fn a_place_that_freezes_at_speed_is_no_stop() {
        assert!(drove(1, 110, |at| 22.0 * at.min(100.0)));
    }
}
