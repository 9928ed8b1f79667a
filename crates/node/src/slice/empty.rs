//! The short way to find that a slice has nothing in it: one question to each shard.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Slice;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::SliceNode;
use super::patience::STRICT_FOR;
use crate::rpc::{Call, Result};

/// Waits for a shard's seal, and asks whether the slice can have no event there and changes nothing.
#[derive(Serialize, Deserialize)]
pub struct AskIfEmpty {
    shard: usize,
    slice: Slice,
}

impl Call for AskIfEmpty {
    type Reply = bool;

    async fn serve(self, node: &Arc<SliceNode>, _: Bytes) -> Result<bool> {
        let (machine, slice) = (&node.shards.copy(self.shard)?.machine, self.slice);
        machine.progress.subscribe().wait_for(|progress| progress.sealed >= slice).await.ok();
        Ok(machine
            .peek_sealed(|state| state.shard.next() == slice && state.idle_until() > slice)
            .await)
    }
}

/// Whether every shard promptly says so.
pub async fn is_empty(node: &SliceNode, slice: Slice) -> bool {
    let Ok(view) = node.view() else { return false };
    let logs = view.topology.shard_logs.iter().take(view.topology.shard_maps.at(slice).shards());
    let answers = logs.copied().enumerate().map(async |(shard, log)| {
        node.call_group(log, &AskIfEmpty { shard, slice }, Bytes::new(), STRICT_FOR).await
    });
    join_all(answers).await.into_iter().all(|answer| answer.unwrap_or(false))
}
