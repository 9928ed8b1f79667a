//! Thins a fast tracker's fixes, so that a vehicle's cost in triage does not hang on its rate.
//!
//! Each second of the clock keeps its first fix, and two others if they tell what that cannot. So a
//! track has three fixes a second at most, and one that reports once a second or less often is whole.
//! Alarms lose nothing by it, since they reach triage through their own ledger.

use crate::{Fix, Millis};

pub const SECOND_MS: Millis = 1_000;
/// A fix that no other follows for this long is kept. It may be the last before a silence, or that
/// of a tracker whose seconds are uneven.
const PAUSE_MS: Millis = 750;
/// No vehicle gets this far within a second. Either fix may be the wild one, or that of a second
/// tracker with the same ID, so neither may hide the other.
const APART_M: f64 = 100.0;

fn share_a_second(a: &Fix, b: &Fix) -> bool {
    a.time_ms.div_euclid(SECOND_MS) == b.time_ms.div_euclid(SECOND_MS)
}

/// Which of a second's fixes lie furthest south, north, west and east. Of equal ones, it is the first.
fn outermost<'a>(second: impl Iterator<Item = &'a Fix> + Clone) -> [usize; 4] {
    [[1, 0], [-1, 0], [0, 1], [0, -1]].map(|[north, east]: [i64; 2]| {
        let along =
            |it: &Fix| north * i64::from(it.point.lat_e7) + east * i64::from(it.point.lon_e7);
        second.clone().enumerate().min_by_key(|it| along(it.1)).map_or(0, |it| it.0)
    })
}

/// Takes a track in order.
pub fn thin(track: &[Fix]) -> Vec<Fix> {
    let (mut kept, mut seconds) = (Vec::new(), track.chunk_by(share_a_second).peekable());
    while let Some(second) = seconds.next() {
        kept.push(second[0]);
        let [first, .., last] = second else { continue };
        let away_m2 = |at: &usize| first.point.distance_m2(second[*at].point);
        let outer = outermost(second.iter()).into_iter();
        let far = outer.max_by(|a, b| away_m2(a).total_cmp(&away_m2(b)));
        let far = far.filter(|it| away_m2(it) > APART_M * APART_M);
        kept.extend(far.map(|it| second[it]));
        let pauses = seconds.peek().is_none_or(|next| next[0].time_ms - last.time_ms >= PAUSE_MS);
        // If two trackers took turns to begin a second, two fixes of each in a row would pass for jumps that last.
        if (pauses || far.is_some()) && kept.last() != Some(last) {
            kept.push(*last);
        }
    }
    kept
}

/// Drops the rows that [`thin`] would not look at, whichever others are yet to be added. It leaves six a second at most.
pub fn shortlist(rows: &mut Vec<(Fix, Millis)>) {
    let mut kept = Vec::new();
    for second in rows.chunk_by(|a, b| share_a_second(&a.0, &b.0)) {
        let outer = outermost(second.iter().map(|it| &it.0));
        let counts = |at: &usize| [0, second.len() - 1].contains(at) || outer.contains(at);
        kept.extend((0..second.len()).filter(counts).map(|at| second[at]));
    }
    *rows = kept;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Point;

    fn fix(time_ms: Millis, east_m: f64) -> Fix {
        Fix::new(time_ms, Point::from_degrees(50.0, 8.0).moved_m([east_m, 0.0]))
    }

    #[test]
    fn a_fast_tracker_keeps_a_fix_a_second_and_the_last_before_each_silence() {
        let track = Vec::from_iter((0..2_500).chain(9_000..9_700).map(|ms| fix(ms, 0.0)));
        let times_ms = Vec::from_iter(thin(&track).iter().map(|it| it.time_ms));
        assert_eq!(times_ms, [0, 1_000, 2_000, 2_499, 9_000, 9_699]);
    }

    #[test]
    fn a_tracker_with_uneven_seconds_keeps_all() {
        let track = [10, 990, 2_100, 2_900, 3_900, 5_050].map(|ms| fix(ms, 0.0));
        assert_eq!(thin(&track), track);
    }

    #[test]
    fn neither_of_two_trackers_with_one_id_hides_the_other() {
        let of_both = |s: Millis| [fix(1_000 * s + 100, 0.0), fix(1_000 * s + 600, 500.0)];
        let track = Vec::from_iter((0..10).flat_map(of_both));
        assert_eq!(thin(&track), track);
    }

    #[test]
    fn a_track_that_is_shortlisted_part_by_part_is_thinned_alike() {
        let track = Vec::from_iter((0..9_000).map(|at| fix(3 * at, (at * at % 211) as f64)));
        let mut rows = Vec::new();
        for part in 0..7 {
            rows.extend(track.iter().skip(part).step_by(7).map(|it| (*it, 0)));
            rows.sort_by_key(|it| it.0.time_ms);
            shortlist(&mut rows);
            assert!(rows.len() <= 6 * 27);
        }
        assert_eq!(thin(&Vec::from_iter(rows.iter().map(|it| it.0))), thin(&track));
    }
}
