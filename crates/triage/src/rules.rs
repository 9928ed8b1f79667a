//! The rules as they held at one instant.

use std::sync::Arc;

use convoy_core::{Alarms, Millis, Point, Vehicle};

use crate::{Plan, Rules, Weights};

/// One vehicle's tags. A word that is not known is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tags<'a> {
    pub owner: &'a str,
    pub cargo: &'a str,
    pub watched: bool,
}

#[derive(Clone, Copy)]
pub struct At<'a> {
    rules: &'a dyn Rules,
    time_ms: Millis,
}

impl dyn Rules + '_ {
    pub fn at(&self, time_ms: Millis) -> At<'_> {
        At { rules: self, time_ms }
    }
}

impl<'a> At<'a> {
    pub fn weights(self) -> &'a Weights {
        self.rules.weights()
    }

    pub fn tags(self, vehicle: &str) -> Tags<'a> {
        let [owner, cargo] = self.rules.words(vehicle);
        Tags { owner, cargo, watched: self.rules.is_watched(vehicle) }
    }

    /// Those in force, whether they name the vehicle or one of its tags.
    pub fn plans(self, vehicle: &str) -> Vec<Arc<Plan>> {
        let mut plans = self.rules.plans().get(vehicle).cloned().unwrap_or_default();
        plans.retain(|it| it.span_ms.contains(&self.time_ms));
        plans
    }

    pub fn is_guarded(self, vehicle: &str) -> bool {
        self.tags(vehicle).watched || !self.plans(vehicle).is_empty()
    }

    /// The alarms that its plans ask for.
    pub fn planned_alarms(self, vehicle: &str) -> Alarms {
        self.plans(vehicle).iter().fold(Alarms::NONE, |all, it| all.union(it.alarms))
    }

    /// The IDs of the zones that held a place, in order.
    pub fn zones_of(self, place: Point) -> Vec<String> {
        self.rules.zones_of(place, self.time_ms)
    }

    /// What people called the zone of this ID.
    pub fn zone_name(self, zone: &'a str) -> &'a str {
        zone
    }

    pub fn mutes_vehicle(self, vehicle: &Vehicle) -> bool {
        self.rules.mutes_vehicle(vehicle, self.time_ms)
    }
}
