//! When a vehicle is inside a secure zone, and so may not leave it.
//!
//! It is inside from a fix in the zone that the next fixes bear out. Where those cannot come in time, because the
//! tracker has fallen silent or the plan is newer than its last fixes, that fix counts unless the others refute it.
//! So a doubt secures the truck, and does so at once: nothing that is learned of its theft can then undo that.

use convoy_core::rest::SAME_PLACE_M;
use convoy_core::{Fix, Millis, Point};
use serde::{Deserialize, Serialize};

use super::crossing::speed_mps;
use super::scene::{Scene, WILD_MS};
use super::track::{LEAP_M, is_jerk};
use crate::machine::WATCHED_BEFORE_MS;

/// A gap of this length is a silence, however slow the tracker.
pub const SLEEP_MS: Millis = 120_000;
/// No truck gathers speed faster.
const PULL_MPS2: f64 = 1.5;
/// Nor does one brake or turn harder, but in an emergency.
const GRIP_MPS2: f64 = 3.0;
/// One that keeps its course strays from it by this part of the way at most, and by a fix's error.
pub const STRAY_PART: f64 = 0.25;
const ERROR_M: f64 = Fix::USUAL_ERROR_M as f64;

/// What is known of a vehicle besides its track.
#[derive(Clone, Copy)]
pub struct Hints<'a> {
    /// Where its guard last saw it stand, unless it has driven on since.
    pub stood_at: Option<Point>,
    /// Its latest late position, if it is silent.
    pub late: Option<&'a Fix>,
}

/// One position outside a zone, of a vehicle that is taken to be inside. The next fixes tell if that was the true one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alibi {
    place: Point,
    /// How near to it a fix bears it out.
    reach_m: u32,
    /// Whether it is later than the fixes inside.
    is_latest: bool,
}

impl Alibi {
    /// Whether the last fix of a scene bears it out, or refutes it.
    ///
    /// A thief passes the place from which the truck drove in, so that takes two fixes, like any place.
    pub fn holds(&self, scene: &Scene, zone: &str) -> Option<bool> {
        let is_there = |fix: &Fix| {
            fix.point.distance_m(self.place) <= f64::from(self.reach_m)
                && scene.is_clear_of(zone, fix.point)
        };
        if !is_there(scene.track.last()?) {
            return Some(false);
        }
        (self.is_latest || scene.last_few()?.iter().all(is_there)).then_some(true)
    }
}

/// Whether a truck can have driven on from the end of a track to a later fix.
fn can_reach(track: &[Fix], fix: &Fix) -> bool {
    let [.., before, last] = track else { return true };
    let span_s = (fix.time_ms - last.time_ms) as f64 / 1e3;
    let mean_mps = speed_mps(before, last) + PULL_MPS2 * span_s / 2.0;
    !is_jerk(last, fix) && last.point.distance_m(fix.point) <= SAME_PLACE_M + mean_mps * span_s
}

/// Where steady travel through two fixes leads by the time of a third.
pub fn reckoned(first: &Fix, second: &Fix, third: &Fix) -> Point {
    let legs = (third.time_ms - second.time_ms) as f64 / (second.time_ms - first.time_ms) as f64;
    second.point.moved_m(first.point.offset_m(second.point).map(|m| m * legs))
}

/// Whether a track ends on a steady course, from which no truck can swerve to a later fix.
fn is_thrown_off(track: &[Fix], fix: &Fix) -> bool {
    let Some((last, older)) = track.split_last() else { return false };
    // Between fixes that are much closer in time than the later one, noise would pass for a course.
    let before_ms = last.time_ms - (fix.time_ms - last.time_ms) / 2;
    let older = &older[..older.partition_point(|it| it.time_ms <= before_ms)];
    let [.., earlier, before] = older else { return false };
    let stray_m = ERROR_M + STRAY_PART * before.point.distance_m(last.point);
    let is_steady = reckoned(earlier, before, last).distance_m(last.point) <= stray_m;
    let since_s = |it: &Fix| (fix.time_ms - it.time_ms) as f64 / 1e3;
    // It may have begun to swerve between the two fixes that give its course.
    let swerve_m = ERROR_M + GRIP_MPS2 * since_s(last) * since_s(before) / 2.0;
    is_steady && reckoned(before, last, fix).distance_m(fix.point) > swerve_m
}

/// Whether a track ends on the move, and a later fix lies straight ahead. A reflection seldom throws it there.
fn heads_for(track: &[Fix], fix: &Fix) -> bool {
    let Some((last, earlier)) = track.split_last() else { return false };
    let Some(before) = earlier.iter().rfind(|it| last.time_ms - it.time_ms >= WILD_MS) else {
        return false;
    };
    let (leg_m, way_m) = (before.point.distance_m(last.point), last.point.distance_m(fix.point));
    let ahead_m = before.point.offset_m(last.point).map(|m| m * way_m / leg_m);
    leg_m > ERROR_M
        && last.point.moved_m(ahead_m).distance_m(fix.point) <= ERROR_M.max(STRAY_PART * way_m)
}

/// Whether some fixes show a truck under way: one between the first and the last is away from both, and on the
/// way from one to the other. A reflection leaves each fix at one end.
fn is_under_way(few: &[Fix]) -> bool {
    let [first, between @ .., last] = few else { return false };
    let since_s = |it: &Fix| (last.time_ms - it.time_ms) as f64 / 1e3;
    between.iter().any(|fix| {
        let pulled_m = ERROR_M + PULL_MPS2 * since_s(fix) * since_s(first) / 2.0;
        [first, last].iter().all(|end| end.point.distance_m(fix.point) > ERROR_M)
            && reckoned(first, fix, last).distance_m(last.point) <= pulled_m
    })
}

impl Scene<'_> {
    /// A fix that puts the vehicle in a secure zone, and the position that speaks against it, if any.
    pub fn inside(&self, zone: &str, hints: Hints) -> Option<(Fix, Option<Alibi>)> {
        let inside = self.within(zone).or_else(|| self.unrefuted_in(zone, hints.stood_at))?;
        let late = hints.late.filter(|it| self.may_have_left_unheard(zone, it));
        let late_m = late.map_or(0.0, |it| it.point.distance_m(inside.point));
        // One position may be wild, but not by more than this.
        if late_m > LEAP_M {
            return None;
        }
        // A late one mostly ends a backlog and is sound, so the truck may wake some way on.
        let reach_m = SAME_PLACE_M.max(late_m / 2.0) as u32;
        let alibi =
            |it: &Fix| Alibi { place: it.point, reach_m, is_latest: it.time_ms > inside.time_ms };
        let few = self.last_few().unwrap_or(self.track);
        let outside = late.or_else(|| few.iter().rfind(|it| self.is_clear_of(zone, it.point)));
        Some((inside, outside.map(alibi)))
    }

    /// Whether its tracker has missed a fix, if it has not been heard for so long.
    pub fn is_silence(&self, unheard_ms: Millis) -> bool {
        let every_ms = self.last_two().map_or(WATCHED_BEFORE_MS, |[a, b]| b.time_ms - a.time_ms);
        unheard_ms > (3 * every_ms / 2).clamp(WILD_MS, SLEEP_MS)
    }

    /// Whether a zone was secure at the time of a fix, and had its present outline.
    fn was_secure(&self, zone: &str, fix: &Fix) -> bool {
        self.at(fix.time_ms).secure_zones().any(|it| it == zone)
            && self.redrawn_ms(zone).is_none_or(|it| it <= fix.time_ms)
    }

    /// Whether a late position lies outside a zone, and may be from before that was secure.
    /// If it already was at the last fix, that position is of the theft.
    fn may_have_left_unheard(&self, zone: &str, late: &Fix) -> bool {
        let Some(last) = self.track.last() else { return false };
        let are_rules_known = self.round.ruled_ms().contains(&last.time_ms);
        (last.time_ms + 1..=self.now_ms).contains(&late.time_ms)
            && self.is_clear_of(zone, late.point)
            && !(are_rules_known && self.was_secure(zone, last))
    }

    /// The last of its last fixes that is in a zone, if no more can bear that out, and the others allow it.
    fn unrefuted_in(&self, zone: &str, stood_at: Option<Point>) -> Option<Fix> {
        let (last, few) = (self.track.last()?, self.last_few().unwrap_or(self.track));
        let is_inside = |fix: &&Fix| self.holds(zone, fix.point);
        let is_near = |fix: &&Fix| !self.is_clear_of(zone, fix.point);
        // If the last fix before a plan is outside, the next one tells whether it was wild.
        let is_plan_newer = || !self.was_secure(zone, &few[0]) && is_near(&last);
        if !self.is_silence(self.now_ms - last.time_ms) && !is_plan_newer() {
            return None;
        }
        if few.iter().all(|it| is_near(&it)) {
            // Beside the fence, noise puts some fixes outside.
            return self.track.iter().rev().take_while(is_near).find(is_inside).copied();
        }
        let inside = few.iter().rfind(is_inside)?;
        self.may_have_stayed_at(zone, inside, stood_at).then_some(*inside)
    }

    /// Whether a truck may still be at a fix in a zone, though some of its last fixes are outside: it
    /// was there for some time or can have driven in, and it is not seen to drive off.
    fn may_have_stayed_at(&self, zone: &str, inside: &Fix, stood_at: Option<Point>) -> bool {
        let Some(few @ [.., last]) = self.last_few() else { return false };
        let is_last_outside = self.is_clear_of(zone, last.point);
        let until_inside =
            &self.track[..self.track.partition_point(|it| it.time_ms <= inside.time_ms)];
        let has_jumped = (until_inside.len()..self.track.len())
            .any(|next| !can_reach(&self.track[..next], &self.track[next]));
        let is_seen_leaving =
            is_last_outside && !has_jumped && (heads_for(until_inside, last) || is_under_way(few));
        let is_last_sound = is_seen_leaving || inside.point.distance_m(last.point) > LEAP_M;
        if is_last_sound && !is_jerk(inside, last) && can_reach(until_inside, last) {
            return false;
        }
        let came = self.track.iter().take_while(|it| !self.holds(zone, it.point)).count();
        let (approach, first) = (&self.track[..came], &self.track[came]);
        let began_inside = approach.is_empty() && stood_at.is_none_or(|it| self.holds(zone, it));
        let has_stayed = began_inside || inside.time_ms - first.time_ms >= WILD_MS;
        // Two fixes inside outweigh one outside that it cannot have reached.
        let is_last_wild = first != inside && (has_jumped || !can_reach(until_inside, last));
        // A slow tracker has time for only one. That is wild if those before and after it are of one place.
        let may_last_be_wild = approach.last().is_some_and(|it| {
            first.time_ms - it.time_ms >= WILD_MS && it.point.distance_m(last.point) > SAME_PLACE_M
        });
        let has_arrived = (!is_last_outside || is_last_wild || may_last_be_wild)
            && can_reach(approach, first)
            && !is_thrown_off(approach, first);
        has_stayed || has_arrived
    }
}
