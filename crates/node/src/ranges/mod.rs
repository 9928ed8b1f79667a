//! The coordinator's side of splitting and merging shards.
//!
//! [`steer`] puts at most one handover at a time in the topology. Before its slice, [`hand_over`] has the
//! donors see it through ([`crate::shard::handover`]), and records that they have. It keeps nothing: a
//! new coordinator finds the handover pending, and repeats it.

pub mod policy;

pub mod steer;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Handover, Slice};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::base::BaseNode;
use crate::control::ControlCopy;
use crate::rpc::{Result, unavailable};
use crate::shard::handover::Give;

/// For a donor to release its ranges, and the receivers to adopt them.
const PATIENCE: Duration = Duration::from_secs(20);

/// Carries out the handover that is due before a slice. Every shard must have advanced to that.
pub async fn hand_over(node: &BaseNode, control: &ControlCopy, slice: Slice) -> Result<()> {
    let (maps, began) = (node.view()?.topology.shard_maps.clone(), Instant::now());
    let Some(Handover { moves, map, .. }) = maps.due_at(slice) else { return Ok(()) };
    let mut by_donor = BTreeMap::<_, Vec<_>>::new();
    moves.iter().for_each(|it| by_donor.entry(it.from).or_default().push(*it));
    let give = async |(shard, moves)| {
        let call = Give { shard, slice, moves };
        node.call_group(node.log_of(shard)?, &call, Bytes::new(), PATIENCE).await
    };
    let sealed = try_join_all(by_donor.into_iter().map(give)).await;
    let sealed = sealed.map_err(|fault| unavailable(format!("moving ranges: {fault}")))?;
    let mut next = node.view()?.topology.clone();
    if next.shard_maps.pending == maps.pending {
        Arc::make_mut(&mut next.shard_maps)
            .finish(sealed.into_iter().fold(slice - 1, Slice::max) + 1);
        control.change_topology(next).await?;
    }
    let (version, shards, took) = (map.version(), map.shards(), began.elapsed());
    tracing::info!(slice, version, shards, moves = moves.len(), ?took, "ranges have moved");
    Ok(())
}
