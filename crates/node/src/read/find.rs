//! Finding vehicles by name in the live map's snapshots.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Fix;
use convoy_service::{NAMED_MAX, Phrase, Sighting};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::ReadNode;
use super::sight::Snapshot;
use crate::base::replicas::require_current;
use crate::rpc::{Call, Result};

/// The shortest IDs, so that one which is the whole phrase comes first.
fn keep_shortest(sighting: &mut Sighting) {
    sighting.vehicles.sort_by(|(a, _), (b, _)| (a.len(), a).cmp(&(b.len(), b)));
    sighting.vehicles.truncate(NAMED_MAX);
}

fn named(snapshot: &Snapshot, phrase: &Phrase, prefix: &str) -> Sighting {
    let mut found = Sighting::default();
    for (&point, (vehicle, time_ms)) in snapshot.points.iter().zip(&snapshot.vehicles) {
        if vehicle.strip_prefix(prefix).is_some_and(|rest| !rest.is_empty() && phrase.is_in(rest)) {
            found.total += 1;
            found.vehicles.push((vehicle.clone(), Fix::new(*time_ms, point)));
            if found.vehicles.len() >= 64 * NAMED_MAX {
                keep_shortest(&mut found);
            }
        }
    }
    keep_shortest(&mut found);
    found
}

#[derive(Serialize, Deserialize)]
pub struct Find {
    shard: usize,
    phrase: Phrase,
    prefix: String,
}

impl Call for Find {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Sighting;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Sighting> {
        let copy = node.shards.copy(self.shard)?;
        require_current(&copy.replica)?;
        let snapshot = Snapshot::of(node, &copy).await;
        Ok(node.env.background.run(move || named(&snapshot, &self.phrase, &self.prefix)).await)
    }
}

pub async fn gather(node: &ReadNode, phrase: Phrase, prefix: &str) -> Result<Sighting> {
    node.known_charter()?;
    let calls = (0..node.view()?.topology.shard_maps.holding()).map(async |shard| {
        node.ask(
            node.log_of(shard)?,
            &Find { shard, phrase: phrase.clone(), prefix: prefix.into() },
        )
        .await
    });
    let mut all = Sighting::default();
    for mut part in try_join_all(calls).await? {
        all.total += part.total;
        all.vehicles.append(&mut part.vehicles);
        keep_shortest(&mut all);
    }
    Ok(all)
}
