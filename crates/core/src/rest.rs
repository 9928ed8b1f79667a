//! Where a vehicle fell silent. A new guard begins with that, and so never searches history.
//!
//! A *rest* is a few of the fixes before some slices in a row that have none. It follows from the timely
//! fixes alone, and from no more of them than a shard has in memory when it folds in the last of
//! those slices. So a shard's table and a whole track give the same rests.

use std::ops::Range;

use crate::{Fix, Millis, Settings, Slice};

/// How long a rest is given out: a long weekend.
pub const KEPT_MS: Millis = 4 * 86_400_000;
/// A vehicle that is heard more often has fixes in each slice's evidence, and needs no rest.
const QUIET_MS: Millis = 30_000;
/// It takes fixes that are this far apart to tell a place from a reflection.
const PLACE_MS: Millis = 10_000;
/// A speed over this long is not that of one bad fix.
const SPEED_MS: Millis = 40_000;
/// Two sound fixes of one place are at most this far apart.
pub const SAME_PLACE_M: f64 = 2.0 * Fix::USUAL_ERROR_M as f64;

/// How many slices without a fix make a rest.
pub fn quiet_slices(settings: &Settings) -> Slice {
    (QUIET_MS / settings.slice_ms).max(1)
}

/// The instant that a slice asks about. Any rest that lasts through it was noted in an earlier slice.
pub fn silent_at_ms(settings: &Settings, slice: Slice) -> Millis {
    settings.start_of(slice - quiet_slices(settings))
}

/// The earliest time that a shard is sure to remember when it folds in a slice.
pub fn remembered_from_ms(settings: &Settings, slice: Slice) -> Millis {
    settings.start_of(slice) - settings.look_back_ms
}

/// The slice at whose end a vehicle is at rest, if this fix stays its last.
pub fn noted_in(settings: &Settings, last: &Fix) -> Slice {
    settings.slice_of(last.time_ms) + quiet_slices(settings)
}

/// The fix that best tells how a quick tracker got from an earlier place to its last, if those differ.
///
/// It is the latest that is less than half as far from that place. That lies midway if the vehicle drove, and is the
/// last sound one if a reflection threw the rest. If none is, the earlier fix may be wild, and the one before it tells.
fn witness(track: &[Fix], place: usize) -> Option<usize> {
    let [from, between @ .., last] = &track[place..] else { return None };
    let way_m = from.point.distance_m(last.point);
    if between.is_empty() || way_m <= SAME_PLACE_M {
        return None;
    }
    let near = between.iter().rposition(|fix| from.point.distance_m(fix.point) < way_m / 2.0);
    near.map(|index| place + 1 + index).or(place.checked_sub(1))
}

/// At most four of a track's last fixes, and a [`witness`]: enough to tell where it ends, and whether on the move.
pub fn last_fixes(track: &[Fix]) -> Vec<Fix> {
    let Some(last) = track.last() else { return Vec::new() };
    let for_speed = track.partition_point(|fix| fix.time_ms < last.time_ms - SPEED_MS);
    let for_place = track.partition_point(|fix| fix.time_ms <= last.time_ms - PLACE_MS);
    let for_place = for_place.saturating_sub(1);
    let mut chosen = Vec::with_capacity(5);
    chosen.extend([for_speed, for_place, track.len().saturating_sub(2), track.len() - 1]);
    chosen.extend(witness(track, for_place));
    chosen.sort_unstable();
    chosen.dedup();
    chosen.into_iter().map(|index| Fix::new(track[index].time_ms, track[index].point)).collect()
}

/// The rest of a vehicle that falls silent after this track. `earlier` is the last fix of its rest before,
/// which counts if no fix can lie between that and those that a shard remembers.
pub fn after(settings: &Settings, track: &[Fix], earlier: Option<Fix>) -> Vec<Fix> {
    let Some(last) = track.last() else { return Vec::new() };
    let from_ms = remembered_from_ms(settings, noted_in(settings, last));
    let remembered = &track[track.partition_point(|fix| fix.time_ms < from_ms)..];
    let Some(first) = remembered.first() else { return Vec::new() };
    let has_woken = silent_at_ms(settings, settings.slice_of(first.time_ms)) >= from_ms;
    let earlier = earlier.filter(|fix| has_woken && fix.time_ms < from_ms);
    last_fixes(&[earlier.as_slice(), remembered].concat())
}

/// Whether there is a rest between two fixes in a row, or after a last one.
pub fn lies_between(settings: &Settings, fix: &Fix, next: Option<&Fix>) -> bool {
    next.is_none_or(|next| settings.slice_of(next.time_ms) > noted_in(settings, fix))
}

/// The rest that a slice is given, from a whole track. It is empty if the vehicle was not silent.
pub fn of_track(settings: &Settings, track: &[Fix], slice: Slice) -> Vec<Fix> {
    let silent_at_ms = silent_at_ms(settings, slice);
    let (before, later) = track.split_at(track.partition_point(|fix| fix.time_ms < silent_at_ms));
    let Some(last) = before.last().filter(|last| lies_between(settings, last, later.first()))
    else {
        return Vec::new();
    };
    let from_ms = remembered_from_ms(settings, noted_in(settings, last));
    let earlier = before.iter().rfind(|fix| fix.time_ms < from_ms).copied();
    let mut rest = after(settings, before, earlier);
    rest.retain(|fix| given_ms(settings, slice).contains(&fix.time_ms));
    rest
}

/// The times of the fixes that a slice is given, timely or late.
pub fn given_ms(settings: &Settings, slice: Slice) -> Range<Millis> {
    settings.end_of(slice) - KEPT_MS..Millis::MAX
}

/// What a late row tells of its vehicle's place, unless it has no position or a wrong clock.
pub fn late_position(settings: &Settings, fix: Fix, received_ms: Millis) -> Option<Fix> {
    let is_placed = !fix.on_track(received_ms, settings.ahead_ms_max).is_unplaced();
    is_placed.then(|| Fix::new(fix.time_ms, fix.point))
}

/// The order in which late positions overrule one another. Several may have one time.
pub fn recency(fix: &Fix) -> impl Ord + use<> {
    (fix.time_ms, fix.point)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Point;

    /// The seconds of the rest that slice 100, which starts at 1,000 s, is given.
    fn rest(times_s: impl IntoIterator<Item = i64>) -> Vec<i64> {
        let fix = |s: i64| Fix::new(1_000 * s, Point::from_degrees(1.0, 1.0));
        let track = Vec::from_iter(times_s.into_iter().map(fix));
        of_track(&Settings::default(), &track, 100).iter().map(|it| it.time_ms / 1_000).collect()
    }

    #[test]
    fn a_rest_spans_enough_time_at_any_rate() {
        assert_eq!(rest(0..=500), [460, 490, 499, 500]);
        assert_eq!(rest((0..=510).step_by(30)), [480, 510]);
        assert_eq!(rest((0..=600).step_by(300)), [300, 600]);
    }

    #[test]
    fn only_a_quick_tracker_whose_place_changes_at_the_end_has_a_fifth_fix() {
        let kept = |every_s: usize, east_m: fn(i64) -> i64| {
            let point = |s| Point::from_degrees(0.0, east_m(s) as f64 / 111_195.0);
            let track = (0..=40).step_by(every_s).map(|s| Fix::new(1_000 * s, point(s)));
            Vec::from_iter(last_fixes(&Vec::from_iter(track)).iter().map(|it| it.time_ms / 1_000))
        };
        assert_eq!(kept(1, |s| 10 * s.min(33)), [0, 30, 39, 40]);
        assert_eq!(kept(10, |s| 10 * s), [0, 30, 40]);
        assert_eq!(kept(1, |s| s * s / 2), [0, 30, 35, 39, 40]);
        assert_eq!(kept(1, |s| if s > 37 { 200 } else { 0 }), [0, 30, 37, 39, 40]);
        assert_eq!(kept(5, |s| if s > 30 { 200 } else { 0 }), [0, 25, 30, 35, 40]);
        assert_eq!(kept(1, |s| if s == 30 { 200 } else { 0 }), [0, 29, 30, 39, 40]);
    }

    #[test]
    fn only_the_silence_that_a_slice_begins_in_counts() {
        assert_eq!(rest((0..1_100).step_by(30)), [0; 0]);
        assert_eq!(rest([100, 110, 975]), [100, 110]);
        assert_eq!(rest([100, 110].into_iter().chain((900..1_100).step_by(10))), [0; 0]);
    }
}
