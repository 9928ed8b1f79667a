//! The way from a client's batch to its shards' logs.
//!
//! The [`gateway`] on the node that took the request deals its fixes out by shard, and sends each
//! shard's to its [`leader`], which stamps and commits them. Both ends gather what is waiting into
//! one batch ([`queue`]), so the cost of calls and log entries does not grow with the requests.
//!
//! Under load they gather for longer (`beat`), and past what the cluster can take, requests wait
//! or are refused before they reach it (`gate`). Overdue alerts stop them for a while
//! ([`precedence`]). In a large cluster they also gather for longer around each close (`hush`).
//! The fleet has a limit too (`newcomers`).

mod beat;
mod close;
mod gate;
pub mod gateway;
mod hush;
pub mod leader;
mod newcomers;
pub mod precedence;
pub mod queue;

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{FixBatch, Verdict};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::rpc::{Call, Result, unavailable};

/// Hands a batch, the call's body, to a shard's leader.
#[derive(Serialize, Deserialize)]
pub struct Append {
    shard: usize,
}

impl Call for Append {
    type Reply = Vec<Verdict>;

    /// Only a fix that is ahead of the clock can be refused now and saved later.
    fn hedge(verdicts: Vec<Verdict>) -> Vec<Verdict> {
        let hedge = |verdict| if verdict == Verdict::Ahead { Verdict::Retry } else { verdict };
        verdicts.into_iter().map(hedge).collect()
    }

    async fn serve(self, node: &Arc<Node>, body: Bytes) -> Result<Vec<Verdict>> {
        let copy = node.shard_copy(self.shard)?;
        leader::admit(node, &copy)?;
        let batch = FixBatch::from_bytes(body.into()).map_err(unavailable)?;
        let is_urgent = node.is_urgent(&batch);
        if node.is_full(&copy) {
            return newcomers::turn_away(&copy, batch, is_urgent).await;
        }
        copy.queue.push(batch, is_urgent).await
    }
}
