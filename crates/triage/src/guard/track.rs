//! Stops, frozen trackers and leaps, which are followed fix by fix. One bad fix makes none of them.

use convoy_core::{Fix, Millis, Point};
use serde::{Deserialize, Serialize};

use super::calls::CALL_MS;
use super::crossing::speed_mps;
use super::rule::Finding::{self, Broken, IfLonely, Kept};
use super::rule::in_words;
use super::scene::Scene;
use crate::last_leg;

pub const STOP_MS_DEFAULT: Millis = 900_000;
/// A vehicle stands while it stays this near to one place, once it has for [`STANDS_MS`].
const STANDS_M: f64 = 100.0;
const STANDS_MS: Millis = 30_000;
const FROZEN_MS: Millis = 60_000;
/// No vehicle gets further than this, plus what this speed allows.
const LEAP_M: f64 = 2_000.0;
const LEAP_MPS: f64 = 70.0;
/// A leap that is undone sooner was a few bad fixes.
const LEAP_MS: Millis = 20_000;

/// What these rules remember. None of it changes while a vehicle drives as it should.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// Where it stands, and since when.
    pub stand: Option<Fix>,
    /// How much sooner it may have come there, between two fixes.
    pub unseen_ms: Millis,
    pub has_driven: bool,
    /// Until then, where it was first seen, and whether a second fix bears that out.
    pub origin: Option<(Point, bool)>,
    /// Where and when it last set off after a call.
    pub departure: Option<Fix>,
    /// The first of the fixes that repeat one place, and whether they are frozen, once that is known.
    pub repeats: Option<(Fix, Option<bool>)>,
    /// The fixes on both sides of a step that no vehicle makes, and whether it has lasted.
    pub leap: Option<([Fix; 2], bool)>,
}

fn is_at(place: Point, fix: &Fix) -> bool {
    place.distance_m(fix.point) <= STANDS_M
}

fn is_possible(from: &Fix, to: &Fix) -> bool {
    from.point.distance_m(to.point) <= LEAP_M + LEAP_MPS * (to.time_ms - from.time_ms) as f64 / 1e3
}

/// Whether one of two fixes must be wrong, though they may be too near for a leap.
pub fn is_jerk(from: &Fix, to: &Fix) -> bool {
    !is_at(from.point, to) && speed_mps(from, to) > LEAP_MPS
}

/// Whether the last step of a track only returns from a few bad fixes.
fn is_return(scene: &Scene) -> bool {
    let [earlier @ .., from, to] = scene.track else { return false };
    let steps = earlier.iter().zip(&scene.track[1..]).rev();
    steps.take_while(|it| from.time_ms - it.1.time_ms < LEAP_MS).any(|(good, bad)| {
        // The first fix after a gap is often far off, and then nothing is near enough to compare.
        let gap_ms = scene.round.settings.gap_ms_max.max(2 * (to.time_ms - from.time_ms));
        (bad == from && bad.time_ms - good.time_ms > gap_ms)
            || good.point.distance_m(to.point) < good.point.distance_m(from.point)
    })
}

impl Trace {
    fn note_driving(&mut self, scene: &Scene, both @ [before, last]: [Fix; 2]) {
        let (origin, is_sure) = self.origin.get_or_insert_with(|| {
            (scene.track[0].point, is_at(scene.track[0].point, &scene.track[1]))
        });
        *is_sure |= is_at(*origin, &last);
        if both.iter().all(|it| !is_at(*origin, it)) {
            self.has_driven = *is_sure || !is_at(before.point, &last);
            self.origin = (!self.has_driven).then_some((before.point, true));
        }
    }

    /// Takes a fix. Returns whether the vehicle has left the place where it stood.
    pub fn follow_stand(&mut self, scene: &Scene) -> bool {
        let Some(both @ [_, last]) = scene.last_two() else { return false };
        let left = self.stand.take_if(|stand| both.iter().all(|it| !is_at(stand.point, it)));
        let call = left.filter(|it| last.time_ms - it.time_ms >= CALL_MS || !self.has_driven);
        self.departure = call.map(|it| Fix::new(both[0].time_ms, it.point)).or(self.departure);
        self.has_driven |= left.is_some();
        if self.stand.is_none() {
            if !self.has_driven {
                self.note_driving(scene, both);
            }
            let here = scene.track.iter().rev().take_while(|it| is_at(last.point, it)).count();
            // A slice's evidence may have only two fixes of a slow tracker.
            let needed_ms = if here == scene.track.len() { 2 * STANDS_MS / 3 } else { STANDS_MS };
            if let [first, second, ..] = scene.track[scene.track.len() - here..]
                && last.time_ms - first.time_ms >= needed_ms
            {
                self.stand = Some(Fix::new(first.time_ms, last.point));
                self.unseen_ms = (3 * (second.time_ms - first.time_ms) / 2).min(STANDS_MS);
            }
        }
        left.is_some()
    }

    pub fn stop(&self, scene: &Scene) -> Option<Finding> {
        let Some(stand) = self.stand else { return Some(Kept) };
        let planned_ms = scene.plans().filter_map(|it| it.stop_ms_max).min();
        let limit_ms = planned_ms.or(self.has_driven.then_some(STOP_MS_DEFAULT));
        let close_ms = scene.round.settings.close_of(scene.round.slice);
        let limit_ms = limit_ms.filter(|it| close_ms - stand.time_ms > *it);
        let Some(limit_ms) = limit_ms.filter(|_| !scene.may_stand_at(stand.point)) else {
            return Some(Kept);
        };
        let finding = if planned_ms.is_some() { Broken } else { IfLonely };
        // A frozen tracker does not tell whether it stands.
        let is_frozen = matches!(self.repeats, Some((_, Some(true))));
        (!is_frozen && scene.track.last()?.time_ms - stand.time_ms > limit_ms)
            .then(|| finding(stand, format!("it has stood for over {}", in_words(limit_ms))))
    }

    /// Takes a fix.
    pub fn follow_repeats(&mut self, scene: &Scene) {
        let Some([before, last]) = scene.last_two() else { return };
        self.repeats.take_if(|(it, _)| it.time_ms < last.time_ms && it.point != last.point);
        if self.repeats.is_none() && before.point == last.point {
            let was_parked = !self.has_driven
                || self.stand.is_some_and(|it| before.time_ms - it.time_ms > STANDS_MS);
            let frozen = last_leg::frozen_since(scene.track).map(|it| (it, Some(true)));
            self.repeats = frozen.or(Some((before, was_parked.then_some(false))));
        }
    }

    /// The first of the repeats and what is known of them, if they have lasted until this fix.
    pub fn lasting_repeats(&self, last: &Fix) -> Option<(Fix, Option<bool>)> {
        self.repeats.filter(|it| last.time_ms - it.0.time_ms >= FROZEN_MS)
    }

    pub fn frozen(&self, last: &Fix) -> Option<Finding> {
        let Some((first, Some(true))) = self.repeats else { return Some(Kept) };
        let words = "it stopped dead from full speed, and its tracker repeats that position";
        self.lasting_repeats(last).map(|_| Broken(first, words.into()))
    }

    /// Takes a fix. `is_first` says that the one before it is the first that is known, and may be wrong.
    pub fn leap(&mut self, scene: &Scene, is_first: bool) -> Option<Finding> {
        let step @ [before, last] = scene.last_two()?;
        let Some(([from, to], has_lasted)) = self.leap else {
            // A vehicle drives on while its tracker is frozen.
            let frozen = self.repeats.filter(|it| it.0.point == before.point && it.1 == Some(true));
            let leaps = !is_possible(&frozen.map_or(before, |it| it.0), &last);
            self.leap = (leaps && !is_first && !is_return(scene)).then_some((step, false));
            return Some(Kept);
        };
        let is_back = last.point.distance_m(from.point) < last.point.distance_m(to.point);
        if is_possible(&from, &last) && (has_lasted || is_back) {
            self.leap = None;
            return Some(Kept);
        } else if last.time_ms - to.time_ms < LEAP_MS {
            return None;
        }
        self.leap = Some(([from, to], true));
        let (km, s) = (from.point.distance_m(to.point) / 1e3, (to.time_ms - from.time_ms) / 1_000);
        Some(Broken(from, format!("its position has leapt {km:.0} km in {s} s")))
    }
}
