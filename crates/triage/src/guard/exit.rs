//! Leaving a secure zone.
//!
//! The plans that a vehicle has by its tenant's tags may add secure zones, but must lift none. So it is
//! followed with and without those plans, and each side has its own alert.

use convoy_core::{Fix, Point};
use serde::{Deserialize, Serialize};

use super::accuracy::may_be_in;
use super::rule::Finding::{self, Broken, Kept};
use super::scene::Scene;
use super::sides::{Returns, Sides};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stay {
    pub zone: String,
    /// Where it last stood there, or else was first seen. If its plan gives way to another, a secure zone that holds this takes over.
    /// Release 0.6.0 stored none.
    pub place: Option<Point>,
}

/// The secure zone that a vehicle was last in, by some of its plans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Secured(pub Option<Stay>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exits {
    /// Without the plans of its tenant's tags.
    own: Secured,
    /// With them, while it has any.
    with_declared: Option<Secured>,
    /// In that order.
    pub alerts: Sides,
}

/// Earlier releases had one side.
impl From<Secured> for Exits {
    fn from(secured: Secured) -> Self {
        Self { own: secured.clone(), with_declared: Some(secured), alerts: Sides::default() }
    }
}

impl Exits {
    /// Whether every side knows a zone that it has been in.
    pub fn is_secured(&self) -> bool {
        self.with_declared.iter().chain([&self.own]).all(|it| it.0.is_some())
    }

    /// Notes the zones that its last fixes are in, and gives what each side finds.
    pub fn see(&mut self, scene: &Scene) -> [Option<Finding>; 2] {
        let own_scene = Scene { with_declared: false, ..*scene };
        if scene.plans().any(|it| it.is_declared) {
            let with_declared = self.with_declared.get_or_insert_with(|| {
                self.alerts.0[1] = self.alerts.0[0];
                self.own.clone()
            });
            let finding = with_declared.follow(scene);
            return [self.own.follow(&own_scene), finding];
        }
        // The service may have taken that tag's zone into a plan of its own.
        if let Some(secured) = self.with_declared.take().filter(|_| self.own.0.is_none()) {
            self.own = secured;
            self.alerts.0 = [self.alerts.0[1], None];
        }
        [self.own.follow(&own_scene), Some(Kept)]
    }

    /// What a fix shows of the sides that were found broken in this slice.
    pub fn judge_again(&mut self, scene: &Scene) -> Option<Finding> {
        let findings = self.see(scene).into_iter().zip(self.alerts.0);
        let new = findings.filter(|it| it.1 == Some(scene.round.slice));
        new.filter_map(|it| it.0).find(|it| matches!(it, Broken(..)))
    }

    /// Gives a breach that no alert tells of. Only a new fix can be one.
    pub fn follow(
        &mut self,
        scene: &Scene,
        is_new_fix: bool,
        returns: &mut Returns,
    ) -> Option<Finding> {
        let findings = self.see(scene);
        self.alerts.take(scene, findings, is_new_fix, returns)
    }
}

/// Whether its last fixes show it standing, away from a place.
fn stands_elsewhere(scene: &Scene, place: Point) -> bool {
    let Some([first, later @ ..]) = scene.last_few() else { return false };
    let is_there = |point| first.point.distance_m(point) <= f64::from(Fix::USUAL_ERROR_M);
    !is_there(place) && later.iter().all(|it| is_there(it.point))
}

impl Secured {
    fn follow(&mut self, scene: &Scene) -> Option<Finding> {
        let zones = || scene.plans().flat_map(|it| &it.secure_zones);
        if let Some(Stay { place, .. }) = self.0.take_if(|stay| zones().all(|it| *it != stay.zone))
        {
            let heir = zones().find(|zone| place.is_none_or(|it| scene.holds(zone, it)));
            self.0 = heir.map(|zone| Stay { zone: zone.clone(), place });
        }
        let mut possible = zones().filter(|zone| !scene.has_left_unheard(zone));
        // It takes more to show that it is back, which ends an alert.
        let is_secured = self.0.is_some();
        let inside = |zone| match scene.within(zone) {
            None if !is_secured => scene.asleep_in(zone).or_else(|| scene.slept_in(zone)),
            within => within,
        };
        if let Some((zone, fix)) = possible.find_map(|it| Some((it, inside(it)?))) {
            let known = self.0.as_ref().filter(|it| it.zone == *zone).and_then(|it| it.place);
            let is_current = |it| scene.holds(zone, it) && !stands_elsewhere(scene, it);
            if !known.is_some_and(is_current) {
                self.0 = Some(Stay { zone: zone.clone(), place: Some(fix.point) });
            }
            return Some(Kept);
        }
        let Some(Stay { zone, place }) = &self.0 else { return Some(Kept) };
        let is_out = |fix: &Fix| {
            zones().all(|it| scene.is_clear_of(it, fix.point) && !may_be_in(scene, it, fix, *place))
        };
        let few = scene.last_few().filter(|it| it.iter().all(is_out))?;
        Some(Broken(few[0], format!("it has left {}", scene.rules().zone_name(zone))))
    }
}
