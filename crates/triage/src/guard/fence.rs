//! Entering a forbidden zone.

use convoy_core::{Fix, Millis, Point, Slice};
use serde::{Deserialize, Serialize};

use super::crossing;
use super::scene::Scene;
use crate::legs::bounds;

fn is_forbidden(scene: &Scene, zone: &String) -> bool {
    let permitting = scene.undeclared().unwrap_or(*scene).plans();
    let mut permitted = permitting.flat_map(|it| it.stop_zones.iter().chain(&it.secure_zones));
    scene.plans().any(|it| it.forbidden_zones.contains(zone))
        || (scene.rules().weights().risk_zones.contains(zone) && !permitted.any(|it| it == zone))
}

/// The zones that a track may meet, now or on its next leg, and that may be forbidden.
pub fn zones_near(scene: &Scene) -> Vec<String> {
    let named = || scene.orders.plans.iter().flat_map(|it| &it.1.forbidden_zones);
    let (rules, of_risk) = (&scene.round.rules, &scene.round.patrol.risk_zones);
    if of_risk.is_empty() && named().next().is_none() {
        return Vec::new();
    }
    // A jump is no way, and a box around it could take in all the zones of a country.
    let mut runs = scene.track.chunk_by(|from, to| crossing::is_leg(scene, from, to)).peekable();
    let mut near = Vec::new();
    while let Some(run) = runs.next() {
        let ahead = crossing::ahead(scene).filter(|_| runs.peek().is_none());
        let area = bounds(run.iter().map(|it| it.point).chain(ahead));
        near.extend(area.into_iter().flat_map(|it| rules.zones_between(it)));
    }
    near.sort_unstable();
    near.dedup();
    near.retain(|zone| of_risk.contains(zone) || named().any(|it| it == zone));
    near
}

/// The forbidden zones that a vehicle is in, each with the slice whose alert tells of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Visits {
    open: Vec<(String, Point, Slice)>,
    /// The last whose visits have ended, and when. No earlier fix enters those again.
    left: Vec<(String, Point, Millis)>,
}

impl Visits {
    /// Those of some zones that it is not known to be in.
    fn others<'a>(&self, zones: &'a [String]) -> impl Iterator<Item = &'a String> {
        zones.iter().filter(|zone| self.open.iter().all(|it| it.0 != **zone))
    }

    pub fn sustain(&self, born: Slice) -> bool {
        self.open.iter().any(|it| it.2 == born)
    }

    /// Finds the zones of an alert that release 0.6.0 raised.
    pub fn adopt(&mut self, scene: &Scene, born: Slice, place: Point) {
        let zones = scene.rules().zones_of(place);
        let found = self.others(&zones).filter(|it| is_forbidden(scene, it));
        let found = Vec::from_iter(found.map(|it| (it.clone(), place, born)));
        self.open.extend(found);
    }

    pub fn end_all(&mut self, now_ms: Millis) {
        self.left.extend(self.open.drain(..).map(|(zone, place, _)| (zone, place, now_ms)));
    }

    /// Forgets the zones that it has left, or that are no longer forbidden. An alert lasts at least one slice.
    pub fn leave(&mut self, scene: &Scene) {
        let slice = scene.round.slice;
        let lifted = self.open.extract_if(.., |it| it.2 < slice && !is_forbidden(scene, &it.0));
        self.left.extend(lifted.map(|(zone, place, _)| (zone, place, scene.now_ms)));
        let Some(few) = scene.last_few() else { return };
        let oldest_ms = scene.track[scene.track.len().saturating_sub(crossing::FIXES)].time_ms;
        self.left.retain(|it| it.2 >= oldest_ms);
        let has_left = |zone: &str| few.iter().all(|it| scene.is_clear_of(zone, it.point));
        for (zone, place, _) in self.open.extract_if(.., |it| it.2 < slice && has_left(&it.0)) {
            // Those fixes may lie in the outline that it had before.
            let left_ms = few[0].time_ms.max(scene.redrawn_ms(&zone).unwrap_or(Millis::MIN));
            self.left.push((zone, place, left_ms));
        }
    }

    /// Notes those of some zones that it has entered. Returns where it did first, if any.
    pub fn enter(&mut self, scene: &Scene, near: &[String]) -> Option<Fix> {
        let entry = |zone: &String| {
            let counts = |then: &Scene| is_forbidden(then, zone) && then.is_guarded();
            let within = counts(scene).then(|| scene.within(zone)).flatten();
            // Later fixes may bear out a crossing when the zone is no longer forbidden.
            let crossing = || {
                let left_ms = self.left.iter().filter(|it| it.0 == *zone).map(|it| it.2).max();
                let since = scene.track.partition_point(|it| Some(it.time_ms) <= left_ms);
                let unseen = Scene { track: &scene.track[since..], ..*scene };
                crossing::crossing(&unseen, zone, counts)
            };
            Some((zone.clone(), within.or_else(crossing)?))
        };
        let entries = Vec::from_iter(self.others(near).filter_map(entry));
        let first = entries.iter().map(|it| it.1).min_by_key(|it| (it.time_ms, it.point));
        self.open.extend(entries.into_iter().map(|(zone, at)| (zone, at.point, scene.round.slice)));
        first
    }

    /// What the alert of this slice says.
    pub fn words(&self, scene: &Scene) -> Option<String> {
        let entered = self.open.iter().filter(|it| it.2 == scene.round.slice);
        let mut names = Vec::from_iter(entered.map(|it| scene.rules().zone_name(&it.0)));
        names.sort_unstable();
        (!names.is_empty()).then(|| format!("it has entered {}", names.join(" and ")))
    }

    /// Whether its last fixes may yet help to show that it has crossed one of some zones.
    pub fn has_prospect(&self, scene: &Scene, near: &[String]) -> bool {
        let last = &scene.track[scene.track.len().saturating_sub(crossing::FIXES)..];
        let instants = || last.iter().map(|it| scene.at(it.time_ms)).chain([*scene]);
        self.others(near).any(|zone| {
            instants().any(|it| is_forbidden(&it, zone)) && crossing::is_in_prospect(scene, zone)
        })
    }
}
