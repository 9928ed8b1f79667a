//! Reads that go on without a shard which has no leader, and say how much of the fleet that leaves out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::ReadNode;
use crate::base::replicas::require_current;
use crate::rpc::{Call, Fault, Result};

/// Most reads have ended by then, and cost no further call.
const FIRST_CHECK: Duration = Duration::from_millis(100);

/// Succeeds on a copy that may answer readers.
#[derive(Serialize, Deserialize)]
pub struct IsThere {
    shard: usize,
}

impl Call for IsThere {
    type Reply = ();

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<()> {
        require_current(&node.shards.copy(self.shard)?.replica)
    }
}

/// The outcome of a shard's read, however long it takes. None if meanwhile the shard has had no copy
/// that could answer for the length of `patience`.
pub async fn unless_absent<T>(
    node: &ReadNode,
    shard: usize,
    patience: Duration,
    read: impl Future<Output = Result<T>>,
) -> Result<Option<T>> {
    let log = node.log_of(shard)?;
    let absence = async {
        sleep(FIRST_CHECK).await;
        // A copy that has taken the call and is slow about it is still there.
        while let Ok(()) | Err(Fault::Slow(_)) =
            node.call_group(log, &IsThere { shard }, Bytes::new(), patience).await
        {
            sleep(patience).await;
        }
    };
    tokio::select! {
        biased;
        reply = read => reply.map(Some),
        () = absence => Ok(None),
    }
}
