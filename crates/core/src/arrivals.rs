//! What triage learns by its arrival and not by its time: alarms, and the late fixes that place them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Fix, Millis, Settings, Vehicle};

/// Those between two closes, by vehicle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arrivals(pub BTreeMap<Vehicle, Arrived>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arrived {
    /// The rows with alarms, timely or kept, by when they were received. One that was sent twice
    /// may be there twice.
    pub alarms: Vec<(Fix, Millis)>,
    /// Of the kept positions, the latest, and the last before each alarm that has none. In order.
    pub kept: Vec<Fix>,
}

impl Arrivals {
    /// Takes the rows in any order. [`Self::finish`] must follow.
    pub fn add(&mut self, settings: &Settings, row: (&[u8], Fix, Millis), is_kept: bool) {
        let (vehicle, fix, received_ms) = row;
        let arrived = self.0.entry(Vehicle::from_utf8_lossy(vehicle)).or_default();
        let bare = Fix::new(fix.time_ms, fix.point);
        if !fix.alarms.is_empty() {
            arrived.alarms.push((Fix { alarms: fix.alarms, ..bare }, received_ms));
        }
        if is_kept && !fix.on_track(received_ms, settings.ahead_ms_max).is_unplaced() {
            arrived.kept.push(bare);
        }
    }

    pub fn finish(&mut self) {
        for Arrived { alarms, kept } in self.0.values_mut() {
            alarms.sort_by_key(|(it, at_ms)| (*at_ms, it.time_ms, it.point, it.alarms));
            kept.sort_by_key(|it| (it.time_ms, it.point));
            let unplaced_ms = alarms.iter().filter(|it| it.0.is_unplaced()).map(|it| it.0.time_ms);
            let last_by = |ms| kept[..kept.partition_point(|it| it.time_ms <= ms)].last().copied();
            *kept = unplaced_ms.chain([Millis::MAX]).filter_map(last_by).collect();
            kept.sort_by_key(|it| it.time_ms);
            kept.dedup();
        }
    }

    /// Adds another shard's.
    pub fn merge(&mut self, other: Self) {
        for (vehicle, more) in other.0 {
            let arrived = self.0.entry(vehicle).or_default();
            arrived.alarms.extend(more.alarms);
            arrived.kept.extend(more.kept);
        }
        self.finish();
    }
}
