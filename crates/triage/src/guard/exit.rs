//! Leaving a secure zone.
//!
//! The plans that a vehicle has by its tenant's tags may add secure zones, but must lift none. So it is
//! followed with and without those plans, and each side has its own alert.

use convoy_core::{Fix, Point};
use serde::{Deserialize, Serialize};

use super::accuracy::may_be_in;
use super::presence::{Alibi, Hints, SLEEP_MS};
use super::rule::Finding::{self, Broken, Kept};
use super::scene::Scene;
use super::sides::{Returns, Sides};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stay {
    /// It is no longer a secure one while the vehicle may be on its way out through a part that no plan names.
    pub zone: String,
    /// Where it last stood there, or else was first seen. If its plan gives way to another, a secure zone that holds this takes over.
    /// Release 0.6.0 stored none.
    pub place: Option<Point>,
    /// Where it may have been instead, until its next fixes tell.
    pub alibi: Option<Alibi>,
}

/// The secure zone that a vehicle was last in, by some of its plans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Secured(pub Option<Stay>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exits {
    /// Without the plans of its tenant's tags.
    pub(super) own: Secured,
    /// With them, while it has any.
    pub(super) with_declared: Option<Secured>,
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

    /// Begins or ends the side of its tenant's tags, as the plans of a scene have it.
    fn choose_sides(&mut self, scene: &Scene) {
        if scene.plans().any(|it| it.is_declared) {
            self.with_declared.get_or_insert_with(|| {
                self.alerts.0[1] = self.alerts.0[0];
                self.own.clone()
            });
        } else if let Some(secured) = self.with_declared.take().filter(|_| self.own.0.is_none()) {
            // The service may have taken that tag's zone into a plan of its own.
            self.own = secured;
            self.alerts.0 = [self.alerts.0[1], None];
        }
    }

    /// Each side, and a scene with only its plans.
    fn sides<'a>(&mut self, scene: &Scene<'a>) -> impl Iterator<Item = (&mut Secured, Scene<'a>)> {
        let own = (&mut self.own, Scene { with_declared: false, ..*scene });
        [own].into_iter().chain(self.with_declared.as_mut().map(|it| (it, *scene)))
    }

    /// Secures it in a zone that it is [inside](Scene::inside), on each side that has none.
    pub fn secure(&mut self, scene: &Scene, hints: Hints) {
        self.choose_sides(scene);
        for (secured, scene) in self.sides(scene) {
            secured.hand_over(&scene);
            if secured.0.is_none() {
                secured.0 = scene.secure_zones().find_map(|zone| {
                    let (fix, alibi) = scene.inside(zone, hints)?;
                    Some(Stay { zone: zone.clone(), place: Some(fix.point), alibi })
                });
            }
        }
    }

    /// What each side finds of its last fixes.
    fn see(&mut self, scene: &Scene) -> [Option<Finding>; 2] {
        self.choose_sides(scene);
        let mut findings = self.sides(scene).map(|(secured, scene)| secured.follow(&scene));
        [(); 2].map(|()| findings.next().unwrap_or(Some(Kept)))
    }

    /// Takes a fix, and lets go of a vehicle that it shows never to have been inside.
    pub fn check_alibis(&mut self, scene: &Scene) {
        for (Secured(secured), scene) in self.sides(scene) {
            let Some(Stay { zone, alibi, .. }) = secured else { continue };
            match alibi.and_then(|it| it.holds(&scene, zone)) {
                Some(true) => *secured = None,
                Some(false) => *alibi = None,
                None => {}
            }
        }
    }

    /// Lets go of a vehicle that has stayed for [`SLEEP_MS`] where its plans no longer secure it: it wakes there,
    /// or has had that `stand` there. Silence alone shows nothing, for a thief may have jammed it on the way out.
    pub fn settle(&mut self, scene: &Scene, stand: Option<Fix>) {
        let Some(few @ [first, .., last]) = scene.last_few() else { return };
        let is_long_ago = |fix: &Fix| last.time_ms - fix.time_ms >= SLEEP_MS;
        for (secured, scene) in self.sides(scene) {
            secured.0.take_if(|stay| {
                let is_there = |fix: &Fix| stay.is_in_lapsed_part(&scene, fix);
                let mut arrivals = stand.iter().chain([first]);
                arrivals.any(|it| is_long_ago(it) && is_there(it)) && few.iter().all(is_there)
            });
        }
    }

    /// What a fix shows of the sides that were found broken in this slice.
    pub fn judge_again(&mut self, scene: &Scene) -> Option<Finding> {
        let findings = self.see(scene);
        self.alerts.new_breach(scene, findings)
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

impl Stay {
    /// Whether the plans no longer name its zone.
    fn has_lapsed(&self, scene: &Scene) -> bool {
        scene.secure_zones().all(|it| *it != self.zone)
    }

    /// Whether a fix is in a part of that zone which is no longer secure.
    fn is_in_lapsed_part(&self, scene: &Scene, fix: &Fix) -> bool {
        self.has_lapsed(scene)
            && !scene.is_clear_of(&self.zone, fix.point)
            && scene.secure_zones().all(|it| scene.is_clear_of(it, fix.point))
    }
}

impl Secured {
    /// Puts the secure zone that holds its place in the stead of one that has lapsed.
    ///
    /// That waits while the vehicle is elsewhere in the old zone. It may have been shunted, or be on its way out,
    /// and only what it does next can tell: it leaves, or [`Exits::settle`] lets it go.
    fn hand_over(&mut self, scene: &Scene) {
        let Some(stay) = self.0.take_if(|it| it.has_lapsed(scene)) else { return };
        let holds_place = |zone: &&String| stay.place.is_none_or(|it| scene.holds(zone, it));
        let Some(heir) = scene.secure_zones().find(holds_place) else { return };
        let few = scene.last_few().unwrap_or(scene.track);
        let waits = few.iter().any(|it| stay.is_in_lapsed_part(scene, it));
        self.0 = Some(if waits { stay } else { Stay { zone: heir.clone(), ..stay } });
    }

    fn follow(&mut self, scene: &Scene) -> Option<Finding> {
        self.hand_over(scene);
        let Some(stay @ Stay { zone, place, .. }) = &self.0 else { return Some(Kept) };
        let zones = || scene.secure_zones();
        // No doubt ends an alert, so it is back only once its fixes bear that out.
        if let Some((holder, fix)) = zones().find_map(|it| Some((it, scene.within(it)?))) {
            let is_current = |it| scene.holds(holder, it) && !stands_elsewhere(scene, it);
            if holder != zone || !place.is_some_and(is_current) {
                self.0 = Some(Stay { zone: holder.clone(), place: Some(fix.point), alibi: None });
            }
            return Some(Kept);
        }
        if stay.has_lapsed(scene) {
            return None;
        }
        let is_out = |fix: &Fix| {
            zones().all(|it| scene.is_clear_of(it, fix.point) && !may_be_in(scene, it, fix, *place))
        };
        let few = scene.last_few().filter(|it| it.iter().all(is_out))?;
        Some(Broken(few[0], format!("it has left {}", scene.rules().zone_name(zone))))
    }
}
