//! The room that copying, merging and rewriting may take, which is never that of the logs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::time::Instant;

use super::HistoryNode;
use crate::Gauges;
use crate::health::disk_pressure;

impl HistoryNode {
    /// Whether history can take so much more, and leave an eighth more than the disk's reserve.
    pub(super) fn has_room_for_history(&self, bytes: u64) -> bool {
        self.has_room(bytes, |left| left / 9 * 8)
    }

    /// A further copy of a log is worth half of the reserve.
    pub(super) fn has_room_for_a_log(&self, bytes: u64) -> bool {
        let has_room = self.has_room(bytes, |left| left.saturating_mul(2));
        if !has_room {
            *self.log_refused.lock() = Some(Instant::now());
        }
        has_room
    }

    pub fn disk_is_nearly_full(&self) -> bool {
        disk_pressure(&(self.env.gauges)()).is_some()
    }

    /// It reads the gauges afresh, since a small disk fills between two of the node's readings.
    fn has_room(&self, bytes: u64, weigh: fn(u64) -> u64) -> bool {
        let (gauges, claimed) = ((self.env.gauges)(), self.claimed_bytes.load(Relaxed));
        let left = gauges.disk_free_bytes.saturating_sub(claimed.saturating_add(bytes));
        disk_pressure(&Gauges { disk_free_bytes: weigh(left), ..gauges }).is_none()
    }
}

/// Room for the rest of a file, so that the logs of one node do not each count on the same.
pub(super) struct Claim {
    node: Arc<HistoryNode>,
    bytes: u64,
}

fn require(node: &HistoryNode, bytes: u64) -> io::Result<()> {
    node.has_room_for_history(bytes).then_some(()).ok_or(io::ErrorKind::StorageFull.into())
}

impl Claim {
    pub fn new(node: &HistoryNode, bytes: u64) -> io::Result<Self> {
        require(node, bytes)?;
        node.claimed_bytes.fetch_add(bytes, Relaxed);
        Ok(Self { node: node.shared(), bytes })
    }

    /// Comes before each write, since others may have filled the disk meanwhile.
    pub fn spend(&mut self, bytes: u64) -> io::Result<()> {
        let claimed = bytes.min(self.bytes);
        self.bytes -= claimed;
        self.total().fetch_sub(claimed, Relaxed);
        require(&self.node, bytes)
    }

    fn total(&self) -> &AtomicU64 {
        &self.node.claimed_bytes
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.total().fetch_sub(self.bytes, Relaxed);
    }
}
