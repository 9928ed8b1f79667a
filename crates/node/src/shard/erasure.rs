//! The order to erase a vehicle.
//!
//! Its bound is found first and logged by a second call, so a copy of either that arrives late
//! erases nothing more. Every shard that has held the vehicle logs the same bound.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Vehicle};
use convoy_history::{Edit, Erasure, JournalEntry};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::ShardNode;
use super::handover::fresh_maps;
use crate::health::ReadStatus;
use crate::history::keeper;
use crate::history::machine::commit;
use crate::rpc::{Call, PATIENCE, Result, unavailable};
use crate::shard::State;
use crate::topology::CONTROL;

/// How long a running export may go by what it last heard of a shard's erasures.
pub const NOTICE: Duration = Duration::from_millis(250);

/// Returns once no read gives the vehicle's fixes any more, the nodes' journals have the order, and
/// status, which is made of heartbeats, shows it. The files follow in the background.
pub async fn erase(node: &ShardNode, vehicle: Vehicle) -> Result<()> {
    let mut maps = node.view()?.topology.shard_maps.clone();
    loop {
        let shards = maps.shards_ever(vehicle.as_bytes());
        erase_in(node, &shards, &vehicle).await?;
        // A release that comes later takes the erasure along.
        maps = fresh_maps(node, maps.founder_of(vehicle.as_bytes()), PATIENCE).await?;
        if maps.shards_ever(vehicle.as_bytes()) == shards {
            return Ok(());
        }
    }
}

async fn erase_in(node: &ShardNode, shards: &BTreeSet<usize>, vehicle: &Vehicle) -> Result<()> {
    let find = async |shard| node.ask(node.log_of(shard)?, &FindBound { shard }).await;
    let bounds = try_join_all(shards.iter().copied().map(find)).await?;
    let before_ms = bounds.into_iter().max().expect("a vehicle has a shard");
    let erase = async |shard| {
        let (group, erasure) =
            (node.log_of(shard)?, Erasure { vehicle: vehicle.clone(), before_ms });
        let entry = JournalEntry::Erased(erasure.record());
        node.ask(group, &EraseBefore { shard, erasure }).await?;
        let noticed = Instant::now() + NOTICE;
        keeper::record(&node.histories, group, vec![entry]).await?;
        while node.ask(CONTROL, &ReadStatus).await?.replicas[group as usize]
            .history
            .erased_before_ms
            < Some(before_ms)
        {
            sleep(Duration::from_millis(50)).await;
        }
        sleep_until(noticed).await;
        Ok(())
    };
    try_join_all(shards.iter().copied().map(erase)).await.map(drop)
}

/// Asks a shard's leader for an instant after the present, and after every `received` time so far.
/// It is later than that of the last erasure, so that status tells the two apart.
#[derive(Serialize, Deserialize)]
pub struct FindBound {
    shard: usize,
}

impl Call for FindBound {
    type Reply = Millis;

    async fn serve(self, node: &Arc<ShardNode>, _: Bytes) -> Result<Millis> {
        let copy = node.copy(self.shard)?;
        let history = node.histories.of(node.log_of(self.shard)?)?;
        copy.replica.read_barrier().await?;
        history.require_replayed(&node.histories)?;
        let wall_ms = node.agreed_wall_ms(&copy.replica.state().voters);
        let wall_ms =
            wall_ms.ok_or_else(|| unavailable("no majority of a shard's clocks agree"))?;
        let stamp_ms = copy.machine.note_stamp(copy.machine.charter.clock_ms(wall_ms));
        // Checkpoints of releases up to 0.4.0 have no stamp.
        let look = |state: &State| (state.archive.span(), history.catalog());
        let (recent_ms, catalog) = copy.machine.peek(look).await;
        let spans_ms = catalog.segments.iter().map(|segment| segment.span_ms).chain(recent_ms);
        Ok(spans_ms.map(|(_, last_ms)| last_ms).fold(stamp_ms, Millis::max) + 1)
    }
}

/// Asks a shard's leader to log an erasure.
#[derive(Serialize, Deserialize)]
pub struct EraseBefore {
    shard: usize,
    erasure: Erasure,
}

impl Call for EraseBefore {
    type Reply = ();

    async fn serve(self, node: &Arc<ShardNode>, _: Bytes) -> Result<()> {
        log(node, self.shard, self.erasure).await
    }
}

/// Only the shard's leader can.
pub(super) async fn log(node: &ShardNode, shard: usize, erasure: Erasure) -> Result<()> {
    let copy = node.copy(shard)?;
    let history = node.histories.of(node.log_of(shard)?)?;
    loop {
        copy.replica.read_barrier().await?;
        let catalog = history.catalog();
        if catalog.erasures.contains(&erasure)
            || commit(&copy.replica, catalog.version, Edit::Erase(erasure.clone())).await?
        {
            return Ok(());
        }
    }
}
