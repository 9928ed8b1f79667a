//! Which detours could not have been flagged in time without their destination?
//!
//! The generator times a detour from when it is 500 m off the paths to its own customer. By the
//! deadline, the truck may still be on the usual road to another.

use std::collections::BTreeMap;

use convoy_core::{Fix, Point};
use convoy_routes::Model;
use convoy_traffic::{AnomalyKind, Trip};

use crate::tally::IN_TIME_MS;

/// A vehicle this near a normal route is not off it.
const NEAR_M: f64 = 330.0;

/// All the fixes of the vehicles that make a detour.
pub struct Tracks(BTreeMap<Vec<u8>, Vec<Fix>>);

fn off_m(point: Point, leg: &[Point]) -> f64 {
    let ([x, y], [east, north]) = (leg[0].offset_m(point), leg[0].offset_m(leg[1]));
    let share = ((x * east + y * north) / (east * east + north * north).max(1.0)).clamp(0.0, 1.0);
    (x - share * east).hypot(y - share * north)
}

impl Tracks {
    pub fn of_detours(trips: &[Trip]) -> Self {
        let is_detour = |trip: &&Trip| trip.anomaly.is_some_and(|a| a.kind == AnomalyKind::Detour);
        Self(
            trips
                .iter()
                .filter(is_detour)
                .map(|trip| (trip.vehicle.clone().into(), Vec::new()))
                .collect(),
        )
    }

    pub fn add(&mut self, vehicle: &[u8], fix: Fix) {
        if let Some(fixes) = self.0.get_mut(vehicle) {
            fixes.push(fix);
        }
    }

    /// Whether a detour kept near its origin's normal routes from its start until its deadline.
    pub fn is_hidden(&self, trip: &Trip, model: &Model) -> bool {
        let (Some(anomaly), Some(fixes)) = (trip.anomaly, self.0.get(trip.vehicle.as_bytes()))
        else {
            return false;
        };
        let parked = fixes.iter().filter(|fix| fix.time_ms <= trip.from_ms);
        let Some(origin) = parked.max_by_key(|fix| fix.time_ms) else { return false };
        let paths = model.normal_paths(origin.point, trip.from_ms);
        let is_near = |fix: &Fix| {
            paths.iter().flat_map(|path| path.windows(2)).any(|leg| off_m(fix.point, leg) <= NEAR_M)
        };
        let span_ms = anomaly.from_ms..=anomaly.from_ms + IN_TIME_MS;
        fixes.iter().filter(|fix| span_ms.contains(&fix.time_ms)).all(is_near)
    }
}
