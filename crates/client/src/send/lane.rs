//! The limits on batches that wait.
//!
//! The cluster may put some fixes off for a minute, such as those of vehicles that it has no room
//! for, while it saves all others. Their batches move to a lane with limits of its own, so that
//! they take nothing from new batches, and their refusals do not count as overload.
//!
//! So do the fixes of a shard that is down, while other fixes are saved. But when none are, a batch
//! stays where it is. New batches would fare no better, and afterwards they would take the link from
//! the oldest fixes, which have the least time left.

use std::sync::Arc;

use convoy_core::FixBatch;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::window::Window;

/// For each lane.
pub const WAITING_BYTES_MAX: u32 = 512 << 20;
/// About what a batch's task takes beside its fixes.
const TASK_BYTES: usize = 4_096;

pub struct Lane {
    pub bytes: Arc<Semaphore>,
    pub window: Window,
}

impl Lane {
    pub fn new(width: usize) -> Self {
        let bytes = Arc::new(Semaphore::new(WAITING_BYTES_MAX as usize));
        Self { bytes, window: Window::new(width) }
    }

    /// Room for the fixes, unless too much is waiting.
    pub fn try_hold(&self, fixes: &FixBatch) -> Option<OwnedSemaphorePermit> {
        self.bytes.clone().try_acquire_many_owned(weight(fixes)).ok()
    }

    pub async fn emptied(&self) {
        drop(self.bytes.acquire_many(WAITING_BYTES_MAX).await);
    }
}

pub fn weight(fixes: &FixBatch) -> u32 {
    (fixes.as_bytes().len() + TASK_BYTES).min(WAITING_BYTES_MAX as usize) as u32
}
