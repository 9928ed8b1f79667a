//! Finding vehicles by name in the live map's snapshots.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Fix;
use convoy_service::{NAMED_MAX, Partial, Phrase, Sighting};
use serde::{Deserialize, Serialize};

use super::ReadNode;
use super::snapshot::{self, Seen};
use crate::rpc::{Call, Result};
use crate::shard::Snapshot;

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
    type Reply = Seen;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Seen> {
        let Self { shard, phrase, prefix } = self;
        snapshot::consult(node, shard, move |it| named(it, &phrase, &prefix)).await
    }
}

pub async fn gather(node: &ReadNode, phrase: Phrase, prefix: &str) -> Result<Partial<Sighting>> {
    let call_for = |shard, _| Find { shard, phrase: phrase.clone(), prefix: prefix.into() };
    let Partial { found: parts, missing_share } = snapshot::gather(node, call_for).await?;
    let mut found = Sighting::default();
    for mut part in parts {
        found.total += part.total;
        found.vehicles.append(&mut part.vehicles);
        keep_shortest(&mut found);
    }
    Ok(Partial { found, missing_share })
}
