//! Stops, frozen trackers and leaps, which are followed fix by fix. One bad fix makes none of them.

use convoy_core::evidence::{Course, stands_at};
use convoy_core::{Fix, Millis, Point};
use serde::{Deserialize, Serialize};

use super::calls::CALL_MS;
use super::crossing::speed_mps;
use super::rule::Finding::{self, Broken, IfLonely, Kept};
use super::rule::in_words;
use super::scene::{Scene, WILD_MS};
use crate::last_leg;
use crate::machine::WATCHED_BEFORE_MS;

pub const STOP_MS_DEFAULT: Millis = 900_000;
/// A vehicle stands while it stays this near to one place, once it has for [`STANDS_MS`].
const STANDS_M: f64 = 100.0;
const STANDS_MS: Millis = 30_000;
/// One that stands again at once, and within this distance, has only crept on.
const CREEPS_M: f64 = 3.0 * STANDS_M;
/// Noise can seem this fast, and carry one that rests at the rim of a place out of it. That is no arrival.
pub const RESTS_KMH_MAX: f64 = 3.0;
const FROZEN_MS: Millis = 60_000;
/// No vehicle gets further than this, plus what this speed allows.
pub const LEAP_M: f64 = 2_000.0;
const LEAP_MPS: f64 = 70.0;
/// No truck keeps up more than this, as the crow flies.
const TRIP_MPS: f64 = 36.0;
/// A leap, or a return from one, that is undone sooner was a few bad fixes.
const LEAP_MS: Millis = 20_000;
/// A tracker that leaps on and on gets no more open alerts than this.
const LEAPS_MAX: usize = 8;

/// What these rules remember. None of it changes while a vehicle drives as it should.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// Where it stands, and since when.
    pub stand: Option<Fix>,
    /// How much sooner it may have come near, between two fixes.
    pub unseen_ms: Millis,
    /// Where it did, if it has crept on since.
    pub crept_from: Option<Point>,
    pub has_driven: bool,
    /// Until then, where it was first seen, and whether a second fix bears that out.
    pub origin: Option<(Point, bool)>,
    /// Where and when it last set off after a call.
    pub departure: Option<Fix>,
    /// The first of the fixes that repeat one place, and whether they are frozen, once that is known.
    pub repeats: Option<(Fix, Option<bool>)>,
    /// The fixes on both sides of a step that no vehicle makes, until it has lasted.
    pub step: Option<[Fix; 2]>,
    /// The fixes before the leaps that have, while it cannot have driven from them to where it is.
    pub leaps: Vec<Fix>,
}

pub(super) fn is_at(place: Point, fix: &Fix) -> bool {
    place.distance_m(fix.point) <= STANDS_M
}

/// Its mean speed since it came to a place has far less noise than its last, but may hide that it sets off.
fn rests(scene: &Scene, stand: &Fix) -> bool {
    Course::of(scene.track, Millis::MAX).is_some_and(|it| {
        let mean_kmh = 3.6 * speed_mps(stand, &it.fix);
        it.speed_kmh() < RESTS_KMH_MAX + if mean_kmh < RESTS_KMH_MAX { mean_kmh } else { 0.0 }
    })
}

fn is_in_reach(from: &Fix, to: &Fix, mps: f64) -> bool {
    from.point.distance_m(to.point) <= LEAP_M + mps * (to.time_ms - from.time_ms) as f64 / 1e3
}

fn is_possible(from: &Fix, to: &Fix) -> bool {
    is_in_reach(from, to, LEAP_MPS)
}

/// Whether one of two fixes must be wrong, though they may be too near for a leap.
pub fn is_jerk(from: &Fix, to: &Fix) -> bool {
    !is_at(from.point, to) && speed_mps(from, to) > LEAP_MPS
}

/// Whether the last fix of a track is about where it would be, had the vehicle gone on as before the
/// gap that it ends. That may be off by a quarter of the way, but the next fix must fit worse.
fn is_expected(track: &[Fix], next: &Fix) -> bool {
    let [.., good, fix] = track else { return false };
    let course = Course::of(&track[..track.len() - 1], Millis::MAX);
    let s = (fix.time_ms - good.time_ms) as f64 / 1e3;
    let place = course.map_or(good.point, |it| good.point.moved_m(it.velocity.map(|mps| mps * s)));
    let most_m = STANDS_M + good.point.distance_m(place) / 4.0;
    place.distance_m(fix.point) <= most_m.min(place.distance_m(next.point))
}

/// Whether the last step of a track only returns from a few bad fixes.
fn is_return(scene: &Scene) -> bool {
    let [earlier @ .., from, to] = scene.track else { return false };
    let steps = earlier.iter().zip(&scene.track[1..]).rev();
    steps.take_while(|it| from.time_ms - it.1.time_ms < LEAP_MS).any(|(good, bad)| {
        // The first fix after a gap is often far off, and then nothing is near enough to compare.
        let gap_ms = scene.round.settings.gap_ms_max.max(2 * (to.time_ms - from.time_ms));
        if bad == from && bad.time_ms - good.time_ms > gap_ms {
            return !is_jerk(good, to) && !is_expected(&scene.track[..=earlier.len()], to);
        }
        good.point.distance_m(to.point) < good.point.distance_m(from.point)
    })
}

impl Trace {
    fn note_driving(&mut self, scene: &Scene) {
        let Some(few @ [before, .., last]) = scene.last_few() else { return };
        let (origin, is_sure) = self.origin.get_or_insert((scene.track[0].point, false));
        *is_sure |= scene
            .track
            .iter()
            .any(|it| is_at(*origin, it) && it.time_ms - scene.track[0].time_ms >= WILD_MS);
        if few.iter().all(|it| !is_at(*origin, it)) {
            self.has_driven = *is_sure || !is_at(before.point, last);
            self.origin = (!self.has_driven).then_some((before.point, true));
        }
    }

    fn note_standing(&mut self, track: &[Fix], last: &Fix) {
        let count = track.iter().rev().take_while(|it| is_at(last.point, it)).count();
        // A slice's evidence may have only two fixes of a slow tracker.
        let needed_ms = if count == track.len() { 2 * STANDS_MS / 3 } else { STANDS_MS };
        if let here @ [first, second, ..] = &track[track.len() - count..]
            && last.time_ms - first.time_ms >= needed_ms
        {
            let halt = here.iter().find(|it| stands_at(&[**it], last.point)).unwrap_or(last);
            self.stand = Some(Fix::new(halt.time_ms, last.point));
            self.unseen_ms = halt.time_ms - first.time_ms
                + (3 * (second.time_ms - first.time_ms) / 2).min(STANDS_MS);
        }
    }

    /// Takes a fix. Returns whether the vehicle has driven off from the place where it stood.
    ///
    /// Creeping on to the next place starts the clock anew, unless the stop `is_raised`.
    pub fn follow_stand(&mut self, scene: &Scene, is_raised: bool) -> bool {
        let Some(few @ [away, .., last]) = scene.last_few() else { return false };
        let left = self.stand.take_if(|stand| few.iter().all(|it| !is_at(stand.point, it)));
        let call = left.filter(|it| last.time_ms - it.time_ms >= CALL_MS || !self.has_driven);
        self.departure = call.map(|it| Fix::new(away.time_ms, it.point)).or(self.departure);
        self.has_driven |= left.is_some();
        let (old_unseen_ms, crept_from) =
            (self.unseen_ms, self.crept_from.take_if(|_| left.is_some()));
        if self.stand.is_none() {
            if !self.has_driven {
                self.note_driving(scene);
            }
            self.note_standing(scene.track, last);
        }
        if let (Some(old), Some(new)) = (left, &mut self.stand)
            && old.point.distance_m(new.point) <= CREEPS_M
        {
            let came_ms = if rests(scene, &old) {
                self.crept_from = crept_from.or(Some(old.point));
                old.time_ms - old_unseen_ms
            } else {
                new.time_ms - self.unseen_ms
            };
            new.time_ms = if is_raised { old.time_ms } else { new.time_ms.max(away.time_ms) };
            self.unseen_ms = new.time_ms - came_ms;
            return false;
        }
        left.is_some()
    }

    pub fn stop(&self, scene: &Scene) -> Option<Finding> {
        let Some(stand) = self.stand else { return Some(Kept) };
        scene.by_limits(
            |it| it.stop_ms_max,
            |scene, planned_ms| self.stop_by(scene, stand, planned_ms),
        )
    }

    fn stop_by(&self, scene: &Scene, stand: Fix, planned_ms: Option<Millis>) -> Option<Finding> {
        let limit_ms = planned_ms.or(self.has_driven.then_some(STOP_MS_DEFAULT));
        let close_ms = scene.round.settings.close_of(scene.round.slice);
        let limit_ms = limit_ms.filter(|it| close_ms - stand.time_ms > *it);
        let Some(limit_ms) = limit_ms.filter(|_| !scene.may_stand_at(stand.point)) else {
            return Some(Kept);
        };
        let finding = if planned_ms.is_some() { Broken } else { IfLonely };
        let last = scene.track.last().filter(|it| is_at(stand.point, it))?;
        let has_stood = last.time_ms - stand.time_ms > limit_ms;
        // Only a plan's limit counts a silence as a stop.
        if !has_stood && planned_ms.is_none() && scene.is_silence(scene.now_ms - last.time_ms) {
            return Some(Kept);
        }
        (has_stood && !self.is_frozen())
            .then(|| finding(stand, format!("it has stood for over {}", in_words(limit_ms))))
    }

    /// A frozen tracker does not tell whether it stands.
    pub fn is_frozen(&self) -> bool {
        matches!(self.repeats, Some((_, Some(true))))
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
        let Some([from, to]) = self.step else {
            // A vehicle drives on while its tracker is frozen.
            let frozen = self.repeats.filter(|it| it.0.point == before.point && it.1 == Some(true));
            let leaps = !is_possible(&frozen.map_or(before, |it| it.0), &last);
            self.step = (leaps && !is_first && !is_return(scene)).then_some(step);
            if !leaps && self.leaps.iter().all(|it| is_possible(it, &last)) {
                self.leaps.clear();
            }
            return self.leaps.is_empty().then_some(Kept);
        };
        // In a gap it may have driven to where a wild fix lay.
        let is_back = last.point.distance_m(from.point) < last.point.distance_m(to.point)
            || (last.time_ms - before.time_ms > WATCHED_BEFORE_MS && !is_jerk(&from, &last));
        if is_possible(&from, &last) && is_back {
            self.step = None;
            return None;
        } else if last.time_ms - to.time_ms < LEAP_MS {
            return None;
        }
        self.step = None;
        if let Some(undone) = self.leaps.iter().position(|it| is_in_reach(it, &last, TRIP_MPS)) {
            self.leaps.truncate(undone);
            return self.leaps.is_empty().then_some(Kept);
        }
        (self.leaps.len() < LEAPS_MAX).then(|| self.leaps.push(from))?;
        let (km, s) = (from.point.distance_m(to.point) / 1e3, (to.time_ms - from.time_ms) / 1_000);
        Some(Broken(from, format!("its position has leapt {km:.0} km in {s} s")))
    }
}
