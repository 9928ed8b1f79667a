//! The latest positions in an area, for the live map.
//!
//! A shard answers from a snapshot that is at most a few seconds old, so any number of maps cost
//! its state one pass. That is made in short steps, between which fixes are applied.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Fix, Millis, Point, Vehicle};
use convoy_service::{Area, Sighting};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::ReadNode;
use crate::base::replicas::require_current;
use crate::clock::real_span;
use crate::rpc::{Call, Result};
use crate::shard::ShardCopy;
pub use crate::shard::Snapshot;

const VEHICLES_MAX: usize = 100_000;
/// A snapshot is kept for this much of the cluster's time, or for a second if that is longer.
const SNAPSHOT_AGE_MS: Millis = 5_000;
/// Under a millisecond of work.
const STEP_SLOTS: usize = 4_096;

impl Snapshot {
    pub async fn of(node: &ReadNode, copy: &ShardCopy) -> Arc<Self> {
        let age_max = real_span(SNAPSHOT_AGE_MS, copy.machine.charter.clock_speed)
            .max(Duration::from_secs(1));
        let age_max = if node.close_is_near() { age_max * 3 / 2 } else { age_max };
        let mut kept = copy.snapshot.lock().await;
        if let Some(snapshot) = kept.as_ref().filter(|snapshot| snapshot.taken.elapsed() < age_max)
        {
            return snapshot.clone();
        }
        let slots = copy.machine.glance(|state| state.shard.slots()).await;
        let mut found = (Vec::with_capacity(slots), Vec::with_capacity(slots));
        for first in (0..slots).step_by(STEP_SLOTS) {
            let step = copy.machine.glance(|state| {
                found.extend(state.shard.latest(first..first + STEP_SLOTS).map(
                    |(vehicle, fix)| (fix.point, (Vehicle::from_utf8_lossy(vehicle), fix.time_ms)),
                ));
            });
            step.await;
            tokio::task::yield_now().await;
        }
        let (points, vehicles) = found;
        kept.insert(Arc::new(Self { taken: Instant::now(), points, vehicles })).clone()
    }

    fn sight(&self, area: Area, limit: usize, prefix: &str) -> Sighting {
        let Area { south_west: low, north_east: high } = area;
        // An area whose west edge is the greater crosses the antimeridian.
        let wraps = low.lon_e7 > high.lon_e7;
        let inside = |point: &Point| {
            let (east_of, west_of) = (point.lon_e7 >= low.lon_e7, point.lon_e7 <= high.lon_e7);
            (point.lat_e7 >= low.lat_e7)
                & (point.lat_e7 <= high.lat_e7)
                & ((east_of & west_of) | (wraps & (east_of | west_of)))
        };
        let found = self.points.iter().zip(&self.vehicles).filter(|(point, _)| inside(point));
        let found = found.filter(|(_, (id, _))| prefix.is_empty() || id.starts_with(prefix));
        let total = found.clone().count();
        let chosen = found.step_by(total.div_ceil(limit.max(1)).max(1));
        let vehicles =
            chosen.map(|(point, (vehicle, time_ms))| (vehicle.clone(), Fix::new(*time_ms, *point)));
        Sighting { vehicles: vehicles.collect(), total: total as u64 }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Sight {
    shard: usize,
    area: Area,
    limit: usize,
    prefix: String,
}

impl Call for Sight {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Sighting;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Sighting> {
        let copy = node.shards.copy(self.shard)?;
        require_current(&copy.replica)?;
        let snapshot = Snapshot::of(node, &copy).await;
        Ok(node
            .env
            .background
            .run(move || snapshot.sight(self.area, self.limit, &self.prefix))
            .await)
    }
}

pub async fn gather(node: &ReadNode, area: Area, limit: usize, prefix: &str) -> Result<Sighting> {
    node.known_charter()?;
    let (shards, limit) = (node.view()?.topology.shard_maps.holding(), limit.min(VEHICLES_MAX));
    // Shards are uneven in a small area, so each may give more than its share.
    let share = (limit.div_ceil(shards) * 3 / 2 + 16).min(limit);
    let calls = (0..shards).map(async |shard| {
        node.ask(node.log_of(shard)?, &Sight { shard, area, limit: share, prefix: prefix.into() })
            .await
    });
    let mut all = Sighting::default();
    for mut part in try_join_all(calls).await? {
        all.vehicles.append(&mut part.vehicles);
        all.total += part.total;
    }
    all.vehicles.truncate(limit);
    Ok(all)
}
