//! One guarded vehicle at one instant, and whether it is in its corridor then.

use std::sync::Arc;

use convoy_core::{Fix, Millis, Point};

use super::accuracy::circle;
use super::memo::{Memo, Question};
use super::plan::{Corridor, Plan};
use super::rule::Finding::{self, Broken, Kept};
use super::rule::graver;
use crate::last_leg::LEG_MS;
use crate::machine::Round;
use crate::{At, Orders};

/// A vehicle is out of a zone only this far from it, so that noise at the fence raises nothing.
pub const FENCE_M: f64 = Fix::USUAL_ERROR_M as f64;
/// Nearer to the fence than this, it is inside only once it has stayed for [`LEG_MS`].
pub const DEEP_M: f64 = 20.0;
/// It is back in its corridor only within this part of the width.
const BACK_PART: f64 = 0.8;
/// Reflections can throw all fixes off for nearly this long.
pub const WILD_MS: Millis = 8_000;

#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub round: &'a Round,
    /// Those of the whole round.
    pub orders: &'a Orders,
    /// Whether the plans that it has by its tenant's tags count.
    pub with_declared: bool,
    /// That of its last fix, or the slice's end.
    pub now_ms: Millis,
    /// Its latest fixes until then.
    pub track: &'a [Fix],
    /// Whoever judges many fixes of one vehicle gives it one.
    pub memo: Option<&'a Memo>,
}

/// A place, and four that are so far from it.
fn around(place: Point, away_m: f64) -> impl Iterator<Item = Point> {
    let steps = [[0.0, 0.0], [1.0, 0.0], [-1.0, 0.0], [0.0, 1.0], [0.0, -1.0]];
    steps.into_iter().map(move |step| place.moved_m(step.map(|it| it * away_m)))
}

impl<'a> Scene<'a> {
    /// With all its plans, at the end of the slice.
    pub fn new(round: &'a Round, orders: &'a Orders, track: &'a [Fix]) -> Self {
        let now_ms = round.end_ms();
        Self { round, orders, with_declared: true, now_ms, track, memo: None }
    }

    /// The same fixes under the rules of another instant.
    pub fn at(self, now_ms: Millis) -> Self {
        Self { now_ms, ..self }
    }

    /// The instant whose rules hold. An older one's may have been forgotten, and no answer may hang on that.
    fn ruled_ms(&self) -> Millis {
        self.now_ms.max(self.round.ruled_ms().start)
    }

    pub fn rules(&self) -> At<'a> {
        self.round.rules.at(self.ruled_ms())
    }

    /// Those in force.
    pub fn plans(self) -> impl Iterator<Item = &'a Arc<Plan>> + Clone {
        self.orders
            .plans_at(self.ruled_ms())
            .filter(move |it| self.with_declared || !it.is_declared)
    }

    pub fn secure_zones(self) -> impl Iterator<Item = &'a String> {
        self.plans().flat_map(|it| &it.secure_zones)
    }

    pub fn is_guarded(&self) -> bool {
        self.orders.is_guarded_at(self.ruled_ms())
    }

    /// Whether the service guards it, and not only its tenant.
    pub fn is_services(&self) -> bool {
        let mut watches = self.orders.services_watches.iter();
        self.plans().any(|it| !it.is_tenants) || watches.any(|it| it.contains(&self.ruled_ms()))
    }

    /// The same without the plans that its tenant's tags give it, if it has any and the service guards it anyway.
    pub fn undeclared(self) -> Option<Self> {
        let rest = Self { with_declared: false, ..self };
        (self.plans().any(|it| it.is_declared) && rest.is_services()).then_some(rest)
    }

    /// Judges with and without those plans, so that a tenant's tag adds to the service's guard and lifts none of it.
    pub fn strictly(&self, judge: impl Fn(&Self) -> Option<Finding>) -> Option<Finding> {
        match self.undeclared() {
            Some(rest) => graver(judge(&rest), judge(self)),
            None => judge(self),
        }
    }

    /// Judges by the shortest of its plans' limits, or else by the default, for which `judge` gets `None`.
    /// A tenant's limit does not take the default away from a vehicle that the service guards.
    pub fn by_limits(
        &self,
        of: fn(&Plan) -> Option<Millis>,
        judge: impl Fn(&Self, Option<Millis>) -> Option<Finding>,
    ) -> Option<Finding> {
        self.strictly(|scene| {
            let planned_ms = scene.plans().filter_map(|it| of(it)).min();
            let has_both = planned_ms.is_some()
                && scene.plans().all(|it| it.is_tenants || of(it).is_none())
                && scene.is_services();
            let planned = judge(scene, planned_ms);
            if has_both { graver(judge(scene, None), planned) } else { planned }
        })
    }

    pub fn last_two(&self) -> Option<[Fix; 2]> {
        self.track.last_chunk().copied()
    }

    /// The fewest of its last fixes that are not all wild: two or more, which span [`WILD_MS`].
    pub fn last_few(&self) -> Option<&'a [Fix]> {
        let last_ms = self.track.last()?.time_ms;
        Some(&self.track[self.track.iter().rposition(|it| last_ms - it.time_ms >= WILD_MS)?..])
    }

    /// By the outline that the zone had at this instant.
    fn ask(&self, zone: &str, question: Question, place: Point) -> bool {
        let holds = |it| self.rules().zone_holds(zone, it);
        let work = || match question {
            Question::Holds => holds(place),
            Question::HoldsDeep => around(place, DEEP_M).all(holds),
            Question::Reaches => around(place, FENCE_M).any(holds),
        };
        let Some(memo) = self.memo else { return work() };
        memo.of_zone((&*self.round.rules, zone, self.ruled_ms()), (question, place), work)
    }

    pub fn holds(&self, zone: &str, place: Point) -> bool {
        self.ask(zone, Question::Holds, place)
    }

    /// When the zone got that outline, if it had another before.
    pub fn redrawn_ms(&self, zone: &str) -> Option<Millis> {
        self.rules().zone_redrawn_ms(zone).filter(|it| *it > self.round.ruled_ms().start)
    }

    pub fn holds_deep(&self, zone: &str, place: Point) -> bool {
        self.ask(zone, Question::HoldsDeep, place)
    }

    pub fn is_clear_of(&self, zone: &str, place: Point) -> bool {
        !self.ask(zone, Question::Reaches, place)
    }

    /// The first of its last fixes, if those show that it is in a zone.
    pub fn within(&self, zone: &str) -> Option<Fix> {
        let (few, last) = (self.last_few()?, self.track.last()?);
        if few.iter().rev().all(|it| self.holds_deep(zone, it.point)) {
            return Some(few[0]);
        }
        let mut inside = self.track.iter().rev().take_while(|it| self.holds(zone, it.point));
        inside.find(|it| last.time_ms - it.time_ms >= LEG_MS).copied()
    }

    pub fn may_stand_at(&self, place: Point) -> bool {
        let mut zones = self.plans().flat_map(|it| it.stop_zones.iter().chain(&it.secure_zones));
        zones.any(|it| !self.is_clear_of(it, place))
    }

    pub fn corridors(self, of_tenant: bool) -> impl Iterator<Item = &'a Corridor> {
        let plans = self.plans().filter(move |it| it.is_tenants == of_tenant);
        plans.filter_map(|it| it.corridor.as_ref())
    }

    /// Whether a place is within some part of the width of one of them.
    pub fn is_in_corridor(&self, of_tenant: bool, place: Point, part: f64) -> bool {
        self.corridors(of_tenant).any(|it| match self.memo {
            Some(memo) => memo.corridor_holds(it, place, part),
            None => it.holds(place, part),
        })
    }

    /// It must keep to one of the service's corridors, and to one of its tenant's.
    pub fn corridor(&self, of_tenant: bool) -> Option<Finding> {
        let Some(width_m) = self.corridors(of_tenant).map(|it| it.width_m).min() else {
            return Some(Kept);
        };
        let is_in =
            |place, part| self.is_in_corridor(of_tenant, place, part) || self.may_stand_at(place);
        let few = self.last_few()?;
        if few.iter().all(|it| is_in(it.point, BACK_PART)) {
            return Some(Kept);
        }
        let words = || format!("it is over {} m from its planned route", width_m / 2);
        let is_out = |fix: &Fix| !is_in(fix.point, 1.0) && !circle(fix).any(|it| is_in(it, 1.0));
        few.iter().all(is_out).then(|| Broken(few[0], words()))
    }
}
