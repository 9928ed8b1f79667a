//! Keeps a [`Checkpoint`] for `verify`, once routes can no longer be worked out from the first slice.
//!
//! That is after an erasure, after retention has deleted fixes, and after a change of rules. Each copy
//! of the control log takes its own, beside the slices, and keeps it in files that are not replicated:
//! one that is lost is just taken again, at a later slice.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Slice};
use convoy_replica::Disk;
use convoy_routes::{Checkpoint, LOST_MS_MAX};
use convoy_service::ClusterStatus;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::RoutesNode;
use super::was_converted;
use crate::base::run::superseded;
use crate::health::ReadStatus;
use crate::rpc::{Call, Result, unavailable};
use crate::topology::CONTROL;

/// It holds a folder for the checkpoint, named by the timeline and the slice, or this one meanwhile.
const FOLDER: &str = "data/route-checkpoint";
const UNFINISHED: &str = "data/route-checkpoint/unfinished";
const INTERVAL: Duration = Duration::from_secs(1);
/// Attempts that fail come ever more rarely, down to one in so long.
const PAUSE_MAX: Duration = Duration::from_secs(600);
/// How long a shard may take to reach the slice, and to send its trips.
const SHARD_LAG: Duration = Duration::from_secs(3);
const FETCH_PATIENCE: Duration = Duration::from_secs(60);
/// An erased vehicle's trip has ended and lapsed after this long.
const ERASED_TRIP_MS: Millis = LOST_MS_MAX + 3_600_000;

/// The first slice whose checkpoint is of use, if any is needed.
fn useful_from(status: &ClusterStatus) -> Option<Slice> {
    let (charter, settings) = (&status.charter, status.charter.settings);
    // The first slice whose views have no fix that was received before an instant.
    let whole_from = |ms| {
        settings
            .slice_of(ms + settings.longest_look_back_ms(&charter.changes) + settings.ahead_ms_max)
            + 1
    };
    let erased = status.erased_before_ms().map(|erased_ms| {
        // The first checkpoint after an erasure may hold the vehicle's trip, and so is not kept for good.
        let forgotten = whole_from(erased_ms + ERASED_TRIP_MS);
        if status.published >= forgotten { forgotten } else { whole_from(erased_ms) }
    });
    let retained = Some(status.fixes_retained_from).filter(|&from| from > charter.first_slice);
    let retained = retained.map(|from| whole_from(settings.start_of(from)));
    let ruled = charter.versions.last().map(|it| it.from_slice);
    let ruled = ruled.filter(|&from| from > charter.first_slice);
    erased.max(retained).max(ruled).filter(|_| settings.routes)
}

/// The folder of this timeline's checkpoint, and its slice.
async fn kept(node: &RoutesNode) -> Result<Option<(String, Slice)>> {
    let prefix = timeline(node)?;
    let names = node.env.disk.run(|disk| disk.list(FOLDER)).await.map_err(unavailable)?;
    let slice_of = |name: &str| name.strip_prefix(&prefix)?.parse().ok();
    Ok(names.iter().find_map(|name| Some((format!("{FOLDER}/{name}"), slice_of(name)?))))
}

fn timeline(node: &RoutesNode) -> Result<String> {
    Ok(format!("{:016x}-", node.view()?.cluster))
}

async fn on_disk(
    node: &RoutesNode,
    work: impl FnOnce(&dyn Disk) -> io::Result<()> + Send + 'static,
) -> Result<()> {
    node.env.disk.run(work).await.map_err(unavailable)
}

async fn write_part(node: &RoutesNode, number: usize, part: Vec<u8>) -> Result<()> {
    let write = move |disk: &dyn Disk| {
        let file = disk.create(&format!("{UNFINISHED}/{number}"))?;
        file.fill(&part).and_then(|()| file.sync())
    };
    on_disk(node, write).await
}

/// Takes a checkpoint at the first slice that is not settled, unless that is before `from`.
async fn take(node: &RoutesNode, from: Slice) -> Result<()> {
    let (charter, control) = (node.known_charter()?, node.control.copy()?);
    let clear = |disk: &dyn Disk| {
        disk.remove(FOLDER)?;
        disk.create_folder(FOLDER).and_then(|()| disk.create_folder(UNFINISHED))
    };
    on_disk(node, clear).await?;
    let (slice, learning) = super::pupil::latest(&control);
    let knowledge = learning.get().await;
    let is_alike = !was_converted(&charter) || knowledge.is_relayed();
    if slice < from || !is_alike || *knowledge.settings() != charter.for_routes(slice) {
        return Ok(());
    }
    let shards = node.view()?.topology.shard_maps.at(slice).shards();
    let checkpoint = Checkpoint::new(slice, shards, &knowledge);
    try_join_all((0..shards).map(async |shard| {
        let (log, call) = (node.log_of(shard)?, ReadTrips { shard, slice });
        let saved: Bytes = node.call_group(log, &call, Bytes::new(), FETCH_PATIENCE).await?;
        let part = node.env.compute.upkeep().run(move || checkpoint.wrap(&saved)).await;
        write_part(node, 1 + shard, part).await
    }))
    .await?;
    for number in std::iter::once(0).chain(1 + shards..checkpoint.parts) {
        let knowledge = knowledge.clone();
        let save = move || match number {
            0 => checkpoint.wrap(&knowledge.save_head()),
            _ => checkpoint.wrap(&knowledge.save_part(number - 1 - shards)),
        };
        write_part(node, number, node.env.compute.upkeep().run(save).await).await?;
    }
    let name = format!("{FOLDER}/{}{slice}", timeline(node)?);
    let finish = move |disk: &dyn Disk| {
        disk.sync_folder(UNFINISHED)?;
        disk.rename(UNFINISHED, &name).and_then(|()| disk.sync_folder(FOLDER))
    };
    on_disk(node, finish).await
}

/// The slice from which a new checkpoint is due, if one is. It waits for the next slice first.
async fn due(node: &RoutesNode) -> Result<Option<Slice>> {
    if !node.view()?.topology.groups[CONTROL as usize].holders.contains(&node.id) {
        if kept(node).await?.is_some() {
            on_disk(node, |disk| disk.remove(FOLDER)).await?;
        }
        sleep(PAUSE_MAX).await;
        return Ok(None);
    }
    let mut settled = node.control.copy()?.machine.settled.subscribe();
    let before = *settled.borrow();
    settled.wait_for(|&it| it > before).await.map(drop).map_err(unavailable)?;
    let Some(from) = useful_from(&node.ask(CONTROL, &ReadStatus).await?) else { return Ok(None) };
    Ok(kept(node).await?.is_none_or(|(_, slice)| slice < from).then_some(from))
}

pub async fn run(node: Arc<RoutesNode>) {
    let mut pause = INTERVAL;
    loop {
        match due(&node).await {
            Ok(None) => {}
            Ok(Some(from)) => match take(&node, from).await {
                Ok(()) => pause = INTERVAL,
                Err(error) => {
                    tracing::debug!(%error, "took no checkpoint of routes");
                    sleep(pause).await;
                    pause = PAUSE_MAX.min(2 * pause);
                }
            },
            Err(_) => sleep(INTERVAL).await,
        }
    }
}

/// Asks any copy of a shard for its trips before a slice.
#[derive(Serialize, Deserialize)]
pub struct ReadTrips {
    shard: usize,
    slice: Slice,
}

impl Call for ReadTrips {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Bytes;

    async fn serve(self, node: &Arc<RoutesNode>, _: Bytes) -> Result<Bytes> {
        let copy = node.shards.copy(self.shard)?;
        let mut progress = copy.machine.progress.subscribe();
        drop(timeout(SHARD_LAG, progress.wait_for(|it| it.has_reached(self.slice))).await);
        let trips = copy.machine.glance(|state| {
            let is_there = state.shard.next() == self.slice && state.shard.map_version().is_some();
            is_there.then(|| state.trips.clone())
        });
        let trips = trips.await.ok_or_else(superseded)?;
        Ok(node.env.compute.upkeep().run(move || trips.save()).await.into())
    }
}

/// Asks for a part of the coordinator's checkpoint. It is empty if there is no such part.
#[derive(Serialize, Deserialize)]
pub struct ReadCheckpoint(pub usize);

impl ReadCheckpoint {
    pub async fn send(self, node: &RoutesNode) -> Result<Bytes> {
        node.call_group(CONTROL, &self, Bytes::new(), FETCH_PATIENCE).await
    }
}

impl Call for ReadCheckpoint {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Bytes;

    async fn serve(self, node: &Arc<RoutesNode>, _: Bytes) -> Result<Bytes> {
        node.control.leading()?;
        let Some((folder, _)) = kept(node).await? else { return Ok(Bytes::new()) };
        let read = move |disk: &dyn Disk| match disk.open(&format!("{folder}/{}", self.0)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            file => file.and_then(|file| file.read_at(0, file.size()? as usize)),
        };
        Ok(node.env.disk.run(read).await.map_err(unavailable)?.into())
    }
}
