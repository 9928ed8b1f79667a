//! Gives a guard the last fixes of a vehicle that was already silent. The shards keep those.
//!
//! They come with each slice's evidence for as long as they can matter, so a guard stores none of them.

use std::collections::BTreeSet;

use convoy_core::rest::{self, SAME_PLACE_M};
use convoy_core::{Fix, Millis, Point, Vehicle};

use super::Guard;
use super::crossing::speed_mps;
use super::scene::{Scene, WILD_MS};
use super::track::is_jerk;
use crate::machine::Round;
use crate::state::{State, walk};

/// One that was heard this lately has gone dark. One that was not has been left somewhere.
const DARK_WITHIN_MS: Millis = 3_600_000;
/// A silence is a sleep once it has lasted this long, and three of the tracker's intervals.
pub const SLEEP_MS: Millis = 120_000;
/// A reflection throws a fix about this far at most.
const THROWN_M: f64 = 300.0;
/// No truck gathers speed faster.
const PULL_MPS2: f64 = 1.5;
/// Nor does one brake or turn harder, but in an emergency.
const GRIP_MPS2: f64 = 3.0;
/// One that keeps its course strays from it by this part of the way at most, and by a fix's error.
const STRAY_PART: f64 = 0.25;
const ERROR_M: f64 = Fix::USUAL_ERROR_M as f64;

/// The end of a silence.
#[derive(Clone, Copy)]
pub struct Waking {
    pub fix: Fix,
    /// Where its guard last saw it stand, unless it has driven on since.
    pub stood_at: Option<Point>,
}

/// Whether a truck can have driven on from the end of a track to a later fix.
fn can_reach(track: &[Fix], fix: &Fix) -> bool {
    let [.., before, last] = track else { return true };
    let span_s = (fix.time_ms - last.time_ms) as f64 / 1e3;
    let mean_mps = speed_mps(before, last) + PULL_MPS2 * span_s / 2.0;
    !is_jerk(last, fix) && last.point.distance_m(fix.point) <= SAME_PLACE_M + mean_mps * span_s
}

/// Where steady travel through two fixes leads by the time of a third.
fn reckoned(first: &Fix, second: &Fix, third: &Fix) -> Point {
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
    /// A fix in a zone, of a vehicle that wakes from a sleep before which only some of its last fixes were
    /// there. One of them was wild, or it had only just driven in. No more fixes came to tell.
    pub(super) fn slept_in(&self, zone: &str) -> Option<Fix> {
        let Waking { fix: waking, stood_at } = self.waking?;
        let (few, [before, last]) = (self.last_few()?, self.last_two()?);
        if waking.time_ms - last.time_ms < SLEEP_MS.max(3 * (last.time_ms - before.time_ms)) {
            return None;
        }
        let is_inside = |fix: &Fix| self.holds(zone, fix.point);
        let is_outside = |fix: &Fix| self.is_clear_of(zone, fix.point);
        let inside = *few.iter().rfind(|it| is_inside(it))?;
        let wakes_at = |fix: &Fix| fix.point.distance_m(waking.point) <= SAME_PLACE_M;
        let was_parked_outside = few.iter().any(|it| is_outside(it) && wakes_at(it));
        let until_inside =
            &self.track[..self.track.partition_point(|it| it.time_ms <= inside.time_ms)];
        let has_jumped = (until_inside.len()..self.track.len())
            .any(|next| !can_reach(&self.track[..next], &self.track[next]));
        let is_seen_leaving = is_outside(&last)
            && !has_jumped
            && (heads_for(until_inside, &last) || is_under_way(few));
        let is_no_reflection = inside.point.distance_m(last.point) > THROWN_M || is_seen_leaving;
        let has_driven_off =
            is_no_reflection && !is_jerk(&inside, &last) && can_reach(until_inside, &last);
        if was_parked_outside || has_driven_off {
            return None;
        }
        let (approach, since) = self.track.split_at(self.track.iter().position(is_inside)?);
        let began_inside = approach.is_empty() && stood_at.is_none_or(|it| self.holds(zone, it));
        let has_stayed = began_inside || inside.time_ms - since[0].time_ms >= WILD_MS;
        // Two fixes inside outweigh one outside that it cannot have reached.
        let is_last_wild = since[0] != inside && (has_jumped || !can_reach(until_inside, &last));
        let has_arrived = (!is_outside(&last) || is_last_wild)
            && can_reach(approach, &since[0])
            && !is_thrown_off(approach, &since[0]);
        (has_stayed || has_arrived).then_some(inside)
    }
}

impl Guard {
    /// Whether it has fallen silent, in no zone that a plan has secured so far.
    fn sleeps_unsecured(&self, silent_at_ms: Millis) -> bool {
        let is_silent = self.contact.last.last().is_some_and(|fix| fix.time_ms < silent_at_ms);
        is_silent && !self.exits.is_secured()
    }

    /// Begins with a recent rest, as if it had seen those fixes.
    pub(super) fn begin_with(&mut self, rest: &[Fix], now_ms: Millis) {
        let is_recent = rest.last().is_some_and(|fix| now_ms - fix.time_ms <= DARK_WITHIN_MS);
        if is_recent && !self.has_past {
            self.clues.append(&mut self.contact.last);
            self.clues.extend(rest);
            self.has_past = rest.len() > 1;
        }
    }

    /// Shows where it was last to the plans of a scene, which may have begun since. A rest of any age counts.
    pub(super) fn secure_where_it_was(&mut self, scene: &Scene, rest: &[Fix]) {
        if self.exits.is_secured() {
            return;
        }
        if rest.is_empty() {
            self.exits.see(scene);
            return;
        }
        // A guard that saw the last fixes has kept fewer than the rest has.
        let mut track = [scene.track, rest].concat();
        track.sort_by_key(|it| it.time_ms);
        track.dedup_by_key(|it| it.time_ms);
        self.exits.see(&Scene { track: &track, ..*scene });
    }
}

impl State {
    /// The guarded vehicles whose rests a slice needs: those that lack a past, and those that a plan
    /// may secure where they sleep, unless a late position shows that they have left.
    pub fn sleepers(&self, round: &Round) -> BTreeSet<Vehicle> {
        let silent_at_ms = rest::silent_at_ms(&round.settings, round.slice);
        let has_secure_zones = |vehicle| {
            round.orders(vehicle).plans.iter().any(|(_, plan)| !plan.secure_zones.is_empty())
        };
        let (mut guards, mut sleepers) = (walk(&self.guards), BTreeSet::new());
        for vehicle in &round.patrol.vehicles {
            let known = guards(vehicle).filter(|guard| guard.has_past);
            if known.is_none_or(|it| it.sleeps_unsecured(silent_at_ms) && has_secure_zones(vehicle))
            {
                sleepers.insert(vehicle.clone());
            }
        }
        sleepers
    }
}
