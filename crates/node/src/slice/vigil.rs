//! A follower's wait for the seal.
//!
//! No work on a slice can end before every shard has sealed it. So once a seal is due, a leader is
//! given up after a third of the usual silence. It takes both followers to replace it, and a false
//! alarm costs one election in a shard that was holding up the slice anyway.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::SliceNode;
use super::patience::STRICT_FOR;
use crate::clock::{since_close, until_close};

const POLL: Duration = Duration::from_millis(10);
/// The agreed time can jump, so it is read again this often.
const IDLE_POLL: Duration = Duration::from_secs(1);

pub async fn run(node: Arc<SliceNode>) {
    loop {
        let Ok(charter) = node.known_charter() else {
            sleep(IDLE_POLL).await;
            continue;
        };
        let now_ms = node.guessed_ms();
        let closed = charter.settings.closed_at(now_ms);
        let mut waiting = node.shards.copies();
        waiting.retain(|copy| copy.machine.progress.borrow().sealed < closed);
        if waiting.is_empty() || since_close(&charter, closed, now_ms) > STRICT_FOR {
            // A resting node lets a prompt seal come first, which spares it a question to the leader.
            let left = until_close(&charter, closed + 1, now_ms).max(POLL)
                + POLL * u32::from(node.is_resting());
            timeout(left, node.next_tick(IDLE_POLL)).await.ok();
        } else {
            waiting.iter().for_each(|copy| copy.replica.desert_quiet_leader());
            sleep(POLL).await;
        }
    }
}
