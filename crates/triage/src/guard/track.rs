//! The rules that a vehicle's own fixes decide. One bad fix breaks none of them.

use std::sync::Arc;

use convoy_core::{Fix, Millis, Point};
use serde::{Deserialize, Serialize};

use super::calls::CALL_MS;
use super::plan::Plan;
use super::rule::Finding::{self, Broken, Kept};
use crate::last_leg;
use crate::machine::Round;

/// A vehicle is out of a zone only this far from it, so that noise at the fence raises nothing.
const FENCE_M: f64 = 30.0;
/// It is back in its corridor only within this part of the width, for the same reason.
const BACK_PART: f64 = 0.8;
/// It stands while it stays this near to one place, once it has for [`STANDS_MS`].
const STANDS_M: f64 = 100.0;
const STANDS_MS: Millis = 30_000;
const FROZEN_MS: Millis = 60_000;
/// No vehicle gets further than this, plus what this speed allows.
const LEAP_M: f64 = 2_000.0;
const LEAP_MPS: f64 = 70.0;
/// A leap that is undone sooner was a few bad fixes.
const LEAP_MS: Millis = 20_000;

/// One vehicle in one slice.
pub struct Scene<'a> {
    pub round: &'a Round,
    /// Those in force.
    pub plans: &'a [Arc<Plan>],
    /// Its latest fixes, up to the first after the slice.
    pub track: &'a [Fix],
}

impl Scene<'_> {
    fn last_two(&self) -> Option<[Fix; 2]> {
        self.track.last_chunk().copied()
    }

    pub fn zones_of(&self, place: Point) -> Vec<String> {
        self.round.rules.zones_of(place, self.round.settings.close_of(self.round.slice))
    }

    /// One of these zones that holds both fixes.
    fn zone_of_both(&self, names: &[&String], [a, b]: [Fix; 2]) -> Option<String> {
        let mut zones = self.zones_of(a.point).into_iter();
        zones.find(|it| names.contains(&it) && self.zones_of(b.point).contains(it))
    }

    fn is_clear_of(&self, names: &[&String], fixes: impl IntoIterator<Item = Fix>) -> bool {
        let steps = [[0.0, 0.0], [1.0, 0.0], [-1.0, 0.0], [0.0, 1.0], [0.0, -1.0]];
        let around = |fix: Fix| steps.map(|step| fix.point.moved_m(step.map(|it| it * FENCE_M)));
        let mut zones = fixes.into_iter().flat_map(around).flat_map(|it| self.zones_of(it));
        !zones.any(|it| names.contains(&&it))
    }

    pub fn may_stand_at(&self, place: Point) -> bool {
        let names = self.plans.iter().flat_map(|it| it.stop_zones.iter().chain(&it.secure_zones));
        let names = Vec::from_iter(names);
        !names.is_empty() && !self.is_clear_of(&names, [Fix::new(0, place)])
    }

    pub fn corridor(&self) -> Option<Finding> {
        let corridors = || self.plans.iter().filter_map(|it| it.corridor.as_ref());
        let Some(width_m) = corridors().map(|it| it.width_m).min() else { return Some(Kept) };
        let is_in = |fix: &Fix, part| {
            corridors().any(|it| it.holds(fix.point, part)) || self.may_stand_at(fix.point)
        };
        let both = self.last_two()?;
        if both.iter().all(|it| is_in(it, BACK_PART)) {
            return Some(Kept);
        }
        let words = || format!("it is over {} m from its planned route", width_m / 2);
        both.iter().all(|it| !is_in(it, 1.0)).then(|| Broken(both[0], words()))
    }

    pub fn entry(&self) -> Option<Finding> {
        let is_permitted = |name: &String| {
            self.plans
                .iter()
                .any(|it| it.stop_zones.contains(name) || it.secure_zones.contains(name))
        };
        let of_risk = self.round.rules.weights().risk_zones.iter().filter(|it| !is_permitted(it));
        let names =
            Vec::from_iter(self.plans.iter().flat_map(|it| &it.forbidden_zones).chain(of_risk));
        if names.is_empty() {
            return Some(Kept);
        }
        let both = self.last_two()?;
        match self.zone_of_both(&names, both) {
            Some(zone) => Some(Broken(both[0], format!("it has entered {zone}"))),
            None => self.is_clear_of(&names, both).then_some(Kept),
        }
    }
}

/// What these rules remember. None of it changes while a vehicle drives as it should.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// The secure zone that it was last in.
    secured_in: Option<String>,
    /// Where it stands, and since when.
    pub stand: Option<Fix>,
    pub has_driven: bool,
    /// Where and when it last set off after a call.
    pub departure: Option<Fix>,
    /// The first of the fixes that repeat one place, after a halt which no brakes allow.
    frozen: Option<Fix>,
    /// The fixes on both sides of a step that no vehicle makes.
    leap: Option<[Fix; 2]>,
}

fn is_possible(from: &Fix, to: &Fix) -> bool {
    from.point.distance_m(to.point) <= LEAP_M + LEAP_MPS * (to.time_ms - from.time_ms) as f64 / 1e3
}

impl Trace {
    pub fn exit(&mut self, scene: &Scene) -> Option<Finding> {
        let names = Vec::from_iter(scene.plans.iter().flat_map(|it| &it.secure_zones));
        self.secured_in.take_if(|it| !names.contains(&&*it));
        let both = scene.last_two().filter(|_| !names.is_empty());
        if let Some(zone) = both.and_then(|it| scene.zone_of_both(&names, it)) {
            self.secured_in = Some(zone);
            return Some(Kept);
        }
        let Some(zone) = &self.secured_in else { return Some(Kept) };
        let both = both.filter(|it| scene.is_clear_of(&names, *it))?;
        Some(Broken(both[0], format!("it has left {zone}")))
    }

    pub fn follow_stand(&mut self, scene: &Scene) {
        let Some(both @ [_, last]) = scene.last_two() else { return };
        let is_at = |place: &Fix, fix: &Fix| place.point.distance_m(fix.point) <= STANDS_M;
        let has_left = |place: &Fix| both.iter().all(|it| !is_at(place, it));
        let had_driven = self.has_driven;
        self.has_driven |= has_left(&self.stand.unwrap_or(scene.track[0]));
        let call = self
            .stand
            .take_if(|it| has_left(it))
            .filter(|it| last.time_ms - it.time_ms >= CALL_MS || !had_driven);
        self.departure = call.map(|it| Fix::new(both[0].time_ms, it.point)).or(self.departure);
        let first = scene.track.iter().rev().take_while(|it| is_at(&last, it)).last();
        self.stand = self.stand.or(first
            .copied()
            .filter(|it| last.time_ms - it.time_ms >= STANDS_MS)
            .map(|it| Fix::new(it.time_ms, last.point)));
    }

    pub fn frozen(&mut self, scene: &Scene) -> Option<Finding> {
        let last = scene.track.last()?;
        let past =
            &scene.track[..scene.track.partition_point(|it| it.time_ms < scene.round.end_ms())];
        let thaw = |first: &Fix| {
            past.iter().find(|it| it.time_ms > first.time_ms && it.point != first.point)
        };
        self.frozen.take_if(|it| thaw(it).is_some());
        self.frozen = self.frozen.or_else(|| last_leg::frozen_since(scene.track));
        let Some(first) = self.frozen else { return Some(Kept) };
        let words = "it stopped dead from full speed, and its tracker repeats that position";
        (last.point == first.point && last.time_ms - first.time_ms >= FROZEN_MS)
            .then(|| Broken(first, words.into()))
    }

    pub fn leap(&mut self, scene: &Scene) -> Option<Finding> {
        let (Round { settings, slice, .. }, mut latest_ms) = (scene.round, None);
        for step in scene.track.windows(2).filter(|it| settings.slice_of(it[1].time_ms) == *slice) {
            latest_ms = Some(step[1].time_ms);
            self.leap = match self.leap {
                Some([from, _]) if is_possible(&from, &step[1]) => None,
                // A vehicle drives on while its tracker is frozen.
                None if !is_possible(
                    &self.frozen.filter(|it| it.point == step[0].point).unwrap_or(step[0]),
                    &step[1],
                ) =>
                {
                    Some([step[0], step[1]])
                }
                same => same,
            };
        }
        let Some([from, to]) = self.leap else { return Some(Kept) };
        let (km, s) = (from.point.distance_m(to.point) / 1e3, (to.time_ms - from.time_ms) / 1_000);
        let words = format!("its position has leapt {km:.0} km in {s} s");
        (latest_ms? - to.time_ms >= LEAP_MS).then_some(Broken(from, words))
    }
}
