//! Fills the shards' tables of sleepers from history, once, after the upgrade from a release without them.
//!
//! A leader goes back a stretch at a time, and logs what each has shown. So a failover repeats one stretch
//! at most, and those that fell silent last are known first.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Fix, Millis, ReceivedBatch, Settings, Vehicle, rest};
use convoy_history::Kind;
use convoy_service::ServiceError;
use futures::TryStreamExt;

use super::ReadNode;
use super::export::{ListEvidence, PATIENCE, Query, read_source};
use crate::codec::encode;
use crate::rpc::{Fault, Result};
use crate::shard::owners::Guess;
use crate::shard::sleepers::Recalled;
use crate::shard::{Command, ShardCopy, State};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A merged file spans hours, and is decoded once for each stretch that it has a part of.
const STRETCH_MS: Millis = 6 * 3_600_000;
/// So much more is read, so that a stretch's start cuts no vehicle's last fixes.
const OVERLAP_MS: Millis = 600_000;
/// The log is not applied while so many are looked up.
const STEP_VEHICLES: usize = 2_048;

pub async fn run(node: Arc<ReadNode>) {
    loop {
        let copies = Vec::from_iter(node.shards.copies.lock().clone());
        for (shard, copy) in copies {
            if let Err(fault) = fill(&node, shard, &copy).await {
                tracing::debug!(shard, %fault, "cannot recall where vehicles fell silent");
            }
        }
        node.next_tick(LOOK_EVERY).await;
    }
}

async fn fill(node: &Arc<ReadNode>, shard: usize, copy: &ShardCopy) -> Result<()> {
    let settings = copy.machine.charter.settings;
    while copy.replica.state().leading {
        let look = |it: &State| (it.sleepers.unfilled_before_ms(), it.shard.next());
        let (Some(before_ms), next) = copy.machine.glance(look).await else { break };
        let until_ms = before_ms.min(rest::silent_at_ms(&settings, next));
        let stretch_ms = until_ms - STRETCH_MS..until_ms;
        let goes_on = rest::given_ms(&settings, next).start < stretch_ms.start;
        let unfilled_before_ms = [Some(before_ms), goes_on.then_some(stretch_ms.start)];

        let mut last_fixes = BTreeMap::new();
        let found = Vec::from_iter(read_timely(node, shard, &settings, &stretch_ms).await?);
        for step in found.chunks(STEP_VEHICLES) {
            let keep_lacking = |State { shard, sleepers, .. }: &State| {
                let lacking = step.iter().filter(|(id, fixes)| sleepers.lacks(shard, id, fixes));
                last_fixes.extend(lacking.cloned());
            };
            copy.machine.glance(keep_lacking).await;
            tokio::task::yield_now().await;
        }
        let late = read_late(node, shard, &settings, stretch_ms.start..before_ms).await?;
        let recalled = Recalled { unfilled_before_ms, last_fixes, late };
        copy.propose(Command::RecallSleepers, &encode(&recalled)).await?;
    }
    Ok(())
}

/// The last fixes in a stretch of each vehicle that has any, from every shard that has held its range.
async fn read_timely(
    node: &Arc<ReadNode>,
    shard: usize,
    settings: &Settings,
    stretch_ms: &Range<Millis>,
) -> Result<BTreeMap<Vehicle, Vec<Fix>>> {
    let latest_ms = stretch_ms.end + settings.slice_ms + settings.lateness_ms;
    let window = stretch_ms.start - OVERLAP_MS..latest_ms;
    let premise = Guess::first(node, PATIENCE)?.premise(shard, settings.closed_at(window.start));
    let mut tracks = BTreeMap::<Vehicle, Vec<Fix>>::new();
    for shard in premise.donors.iter().copied().chain([shard]) {
        let query = Query { shard, kind: Kind::Fixes, window: window.clone(), vehicles: None };
        let take = |batch: &ReceivedBatch| {
            let rows = batch.fixes.iter().filter(|(_, fix)| fix.time_ms < stretch_ms.end);
            for rows in Vec::from_iter(rows).chunk_by(|a, b| a.0 == b.0) {
                let track = tracks.entry(Vehicle::from_utf8_lossy(rows[0].0)).or_default();
                track.extend(rows.iter().map(|(_, fix)| fix));
                track.sort_by_key(|fix| fix.time_ms);
                *track = rest::last_fixes(track);
            }
        };
        read(node, query, take).await?;
    }
    tracks.retain(|_, track| track.last().is_some_and(|it| stretch_ms.contains(&it.time_ms)));
    Ok(tracks)
}

/// Each vehicle's latest late position among those that were received in a window.
async fn read_late(
    node: &Arc<ReadNode>,
    shard: usize,
    settings: &Settings,
    window: Range<Millis>,
) -> Result<BTreeMap<Vehicle, (Fix, Millis)>> {
    let mut latest = BTreeMap::new();
    let take = |batch: &ReceivedBatch| {
        for (vehicle, fix, received_ms) in batch.iter() {
            if let Some(fix) = rest::late_position(settings, fix, received_ms) {
                let row = (fix, received_ms);
                let known = latest.entry(Vehicle::from_utf8_lossy(vehicle)).or_insert(row);
                *known = std::cmp::max_by_key(*known, row, |it| rest::recency(&it.0));
            }
        }
    };
    read(node, Query { shard, kind: Kind::Late, window, vehicles: None }, take).await?;
    Ok(latest)
}

/// Hands over a query's fixes a block at a time, but for those of files that every copy has lost.
async fn read(
    node: &Arc<ReadNode>,
    query: Query,
    mut take: impl FnMut(&ReceivedBatch),
) -> Result<()> {
    let (log, call) = (node.log_of(query.shard)?, ListEvidence(query.clone()));
    let listing = node.call_group(log, &call, Bytes::new(), PATIENCE).await?;
    let decode = |block: Bytes| {
        let (query, erasures) = (query.clone(), listing.erasures.clone());
        node.env.background.run(move || query.decode(&block, &erasures))
    };
    for source in listing.sources.clone() {
        let read = async {
            let mut reads = read_source(node.clone(), query.clone(), source).await?;
            while let Some(blocks) = reads.try_next().await? {
                node.give_way_to_alerts().await;
                for block in blocks.await? {
                    take(&decode(block).await?);
                }
            }
            Ok(())
        };
        match read.await {
            Err(Fault::Service(ServiceError::Rejected(_))) => {}
            outcome => outcome?,
        }
    }
    for block in listing.unfiled.clone() {
        take(&decode(block).await?);
    }
    Ok(())
}
