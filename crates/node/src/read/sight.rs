//! The latest positions in an area, for the live map.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Fix, Point};
use convoy_service::{Area, Partial, Sighting};
use serde::{Deserialize, Serialize};

use super::ReadNode;
use super::snapshot::{self, Seen};
use crate::rpc::{Call, Result};
use crate::shard::Snapshot;

const VEHICLES_MAX: usize = 100_000;

impl Snapshot {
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
    type Reply = Seen;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Seen> {
        let Self { shard, area, limit, prefix } = self;
        snapshot::consult(node, shard, move |it| it.sight(area, limit, &prefix)).await
    }
}

pub async fn gather(
    node: &ReadNode,
    area: Area,
    wanted: usize,
    prefix: &str,
) -> Result<Partial<Sighting>> {
    let limit = wanted.min(VEHICLES_MAX);
    let call_for = |shard, shards| {
        // Shards are uneven in a small area, so each may give more than its share.
        let share = (limit.div_ceil(shards) * 3 / 2 + 16).min(limit);
        Sight { shard, area, limit: share, prefix: prefix.into() }
    };
    let Partial { found: parts, missing_share } = snapshot::gather(node, call_for).await?;
    let mut found = Sighting::default();
    for mut part in parts {
        found.vehicles.append(&mut part.vehicles);
        found.total += part.total;
    }
    found.vehicles.truncate(limit);
    Ok(Partial { found, missing_share })
}
