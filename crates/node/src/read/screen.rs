//! Keeps the fixes of a vehicle that is erased during an export out of the rest of it.
//!
//! An export goes on reading the files that it has listed. So before it gives out a batch, it asks the
//! shard's leader for new erasures, unless it has within [`NOTICE`]. An erasure waits that long to answer.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::ReceivedBatch;
use convoy_history::Tombstones;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::ReadNode;
use super::export::PATIENCE;
use crate::cluster::lost_logs;
use crate::rpc::{Call, Result, unavailable};
use crate::shard::erasure::NOTICE;

/// Asks a shard's leader for its count of erasures and its tombstones, unless the count is still this.
#[derive(Serialize, Deserialize)]
pub struct ReadErased {
    shard: usize,
    count: usize,
}

impl Call for ReadErased {
    type Reply = Option<(usize, Tombstones)>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        node.shards.copy(self.shard)?.replica.read_barrier().await?;
        let catalog = node.histories.of(node.log_of(self.shard)?)?.catalog();
        let count = catalog.erased.len();
        Ok((count != self.count).then(|| (count, catalog.tombstones.clone())))
    }
}

/// What an export knows of one shard's erasures.
pub(super) struct Screen(Mutex<Known>);

struct Known {
    call: ReadErased,
    asked: Instant,
    /// `None` while there has been no erasure since the listing.
    tombstones: Option<Arc<Tombstones>>,
}

impl Screen {
    /// For a listing that was `asked` for then, and found this `count` of erasures.
    pub(super) fn new(shard: usize, asked: Instant, count: usize) -> Arc<Self> {
        let known = Known { call: ReadErased { shard, count }, asked, tombstones: None };
        Arc::new(Self(Mutex::new(known)))
    }

    async fn tombstones(&self, node: &ReadNode) -> Result<Option<Arc<Tombstones>>> {
        let mut known = self.0.lock().await;
        if known.asked.elapsed() >= NOTICE {
            let (asked, log) = (Instant::now(), node.log_of(known.call.shard)?);
            let news = node.call_group(log, &known.call, Bytes::new(), PATIENCE);
            if let Some((count, all)) = lost_logs::unless_lost(&node.cluster, log, news).await? {
                (known.call.count, known.tombstones) = (count, Some(Arc::new(all)));
            }
            known.asked = asked;
        }
        Ok(known.tombstones.clone())
    }

    pub(super) async fn sift(
        &self,
        node: &ReadNode,
        batch: ReceivedBatch,
    ) -> Result<ReceivedBatch> {
        let Some(erased) = self.tombstones(node).await? else { return Ok(batch) };
        let sift = move || {
            let mut rest = ReceivedBatch::default();
            for (vehicle, fix, received_ms) in batch.iter().filter(|it| !erased.covers(it.0, it.2))
            {
                rest.push(vehicle, &fix, received_ms).map_err(unavailable)?;
            }
            Ok(rest)
        };
        node.env.background.run(sift).await
    }
}
