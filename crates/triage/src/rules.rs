//! What people have told the cluster, and when: tags, plans, zones, mutes and weights.
//!
//! Every question names a time, and a later change never alters its answer. So it does not matter
//! when triage reads the rules, as long as they have all changes up to its slice's close.
//! A zone is known by an ID, which stays when it is renamed or redrawn.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Alarms, Millis, Point, Vehicle};

use crate::{Plan, Weights};

/// Implement this, and read it through `at`.
pub trait Rules: Send + Sync {
    fn weights(&self, time_ms: Millis) -> &Weights;

    /// All that were zones of risk within some time, and perhaps more.
    fn risk_zones(&self, span_ms: Range<Millis>) -> BTreeSet<String>;

    fn tags(&self, vehicle: &str, time_ms: Millis) -> Tags<'_>;

    /// How many owners some vehicles had. Names that match the same tags are one.
    fn count_owners(&self, _vehicles: &[Vehicle], _time_ms: Millis) -> usize {
        0
    }

    /// All that were guarded within some time, and perhaps more, in any order.
    fn guardable(&self, span_ms: Range<Millis>) -> Vec<Vehicle>;

    /// They need be right only within that time.
    fn orders(&self, vehicle: &str, span_ms: Range<Millis>) -> Orders;

    /// The zones that held a place, by name.
    fn zones_of(&self, place: Point, time_ms: Millis) -> Vec<String>;

    fn zone_holds(&self, zone: &str, place: Point, time_ms: Millis) -> bool {
        self.zones_of(place, time_ms).iter().any(|it| it == zone)
    }

    /// How the outline that a zone had at some time lies to the area between two corners.
    fn zone_cover(&self, _zone: &str, _corners: [Point; 2], time_ms: Millis) -> Cover {
        Cover { span_ms: time_ms..time_ms + 1, holds_all: None }
    }

    fn zone_name<'a>(&'a self, zone: &'a str, _time_ms: Millis) -> &'a str {
        zone
    }

    /// When a zone got the outline that it had at some time, if it is known to have had another before.
    fn zone_redrawn_ms(&self, _zone: &str, _time_ms: Millis) -> Option<Millis> {
        None
    }

    /// All zones that ever held a place between a south-west and a north-east corner, and perhaps
    /// more, in order.
    fn zones_between(&self, corners: [Point; 2]) -> Vec<String>;

    /// Whether one muted zone holds both places.
    fn mutes_places(&self, raised: Point, now: Point, time_ms: Millis) -> bool;

    /// Whether it has a mute that names no alarms, and so hides all its other alerts.
    fn mutes_vehicle(&self, vehicle: &Vehicle, time_ms: Millis) -> bool;

    /// Those that the vehicle's mutes name.
    fn muted_alarms(&self, _vehicle: &Vehicle, _time_ms: Millis) -> Alarms {
        Alarms::NONE
    }
}

impl dyn Rules + '_ {
    pub fn at(&self, time_ms: Millis) -> At<'_> {
        At { rules: self, time_ms }
    }

    pub(crate) fn mutes_place(&self, place: Point, time_ms: Millis) -> bool {
        self.mutes_places(place, place, time_ms)
    }

    /// Whether every vehicle is muted. One muted escort must not hide the trucks that follow it.
    pub fn mutes_all<'a>(&self, all: impl IntoIterator<Item = &'a Vehicle>, at_ms: Millis) -> bool {
        let mut all = all.into_iter().peekable();
        all.peek().is_some() && all.all(|it| self.mutes_vehicle(it, at_ms))
    }
}

/// How one outline of a zone lies to an area.
pub struct Cover {
    /// A time in which the zone had this outline.
    pub span_ms: Range<Millis>,
    /// Whether it holds all of the area or none. `None` if its edge may pass through.
    pub holds_all: Option<bool>,
}

/// One vehicle's tags. A word that is not known is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tags<'a> {
    pub owner: &'a str,
    pub cargo: &'a str,
    pub watched: bool,
}

/// The time that two spans have in common. It may be empty.
pub fn overlap(a: &Range<Millis>, b: &Range<Millis>) -> Range<Millis> {
    a.start.max(b.start)..a.end.min(b.end)
}

/// One vehicle's plans and watches, each with the time in which it held for that vehicle.
#[derive(Clone, Debug, Default)]
pub struct Orders {
    pub plans: Vec<(Range<Millis>, Arc<Plan>)>,
    pub watches: Vec<Range<Millis>>,
    /// Those of them that are not its tenant's.
    pub services_watches: Vec<Range<Millis>>,
}

impl Orders {
    pub fn plans_at(&self, time_ms: Millis) -> impl Iterator<Item = &Arc<Plan>> + Clone {
        self.plans.iter().filter(move |it| it.0.contains(&time_ms)).map(|it| &it.1)
    }

    /// The first instant of a span at which it had a watch or a plan.
    pub fn first_guarded_ms(&self, span_ms: &Range<Millis>) -> Option<Millis> {
        let all = self.watches.iter().chain(self.plans.iter().map(|it| &it.0));
        all.map(|it| overlap(it, span_ms)).filter(|it| !it.is_empty()).map(|it| it.start).min()
    }

    pub fn is_guarded_at(&self, time_ms: Millis) -> bool {
        self.first_guarded_ms(&(time_ms..time_ms + 1)).is_some()
    }
}

/// The rules as they held at one instant.
#[derive(Clone, Copy)]
pub struct At<'a> {
    rules: &'a dyn Rules,
    time_ms: Millis,
}

impl<'a> At<'a> {
    pub fn weights(self) -> &'a Weights {
        self.rules.weights(self.time_ms)
    }

    pub fn tags(self, vehicle: &str) -> Tags<'a> {
        self.rules.tags(vehicle, self.time_ms)
    }

    pub fn count_owners(self, vehicles: &[Vehicle]) -> usize {
        self.rules.count_owners(vehicles, self.time_ms)
    }

    fn orders(self, vehicle: &str) -> Orders {
        self.rules.orders(vehicle, self.time_ms..self.time_ms + 1)
    }

    /// Those in force, whether they name the vehicle or one of its tags.
    pub fn plans(self, vehicle: &str) -> Vec<Arc<Plan>> {
        self.orders(vehicle).plans_at(self.time_ms).cloned().collect()
    }

    pub fn is_guarded(self, vehicle: &str) -> bool {
        self.orders(vehicle).is_guarded_at(self.time_ms)
    }

    /// The alarms that its plans ask for.
    pub fn planned_alarms(self, vehicle: &str) -> Alarms {
        self.plans(vehicle).iter().fold(Alarms::NONE, |all, it| all.union(it.alarms))
    }

    /// The IDs of the zones that held a place.
    pub fn zones_of(self, place: Point) -> Vec<String> {
        self.rules.zones_of(place, self.time_ms)
    }

    pub fn zone_holds(self, zone: &str, place: Point) -> bool {
        self.rules.zone_holds(zone, place, self.time_ms)
    }

    /// When a zone got this outline, if it had another before.
    pub fn zone_redrawn_ms(self, zone: &str) -> Option<Millis> {
        self.rules.zone_redrawn_ms(zone, self.time_ms)
    }

    /// What people called the zone of this ID.
    pub fn zone_name(self, zone: &'a str) -> &'a str {
        self.rules.zone_name(zone, self.time_ms)
    }

    pub fn mutes_vehicle(self, vehicle: &Vehicle) -> bool {
        self.rules.mutes_vehicle(vehicle, self.time_ms)
    }
}
