//! Gets rid of a coordinator whose network passes small packets, and drops large ones.
//!
//! Its tasks never arrive, but the heartbeats of its log do, so it would stay in office. Nor can it just
//! resign when a slice is overdue: in overload that only adds work. So it logs a large entry that changes
//! nothing. If its network cannot carry that, the log's connections stall, and the others elect a new one.

use std::time::Duration;

use convoy_service::Charter;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::SliceNode;
use crate::clock::{real_span, until_close};
use crate::control::{Command, ControlCopy};

const OVERDUE: Duration = Duration::from_secs(2);
/// More than a jumbo frame holds.
const PROBE_BYTES: u64 = 16 << 10;

pub async fn probe(node: &SliceNode, control: &ControlCopy, charter: &Charter) {
    // No compression shortens it.
    let words = (0..PROBE_BYTES / 8).map(|word| xxh3_64(&word.to_le_bytes()));
    let padding = Vec::from_iter(words.flat_map(u64::to_le_bytes));
    let a_slice = real_span(charter.settings.slice_ms, charter.clock_speed);
    let mut published = control.machine.published.subscribe();
    loop {
        let next = *published.borrow_and_update() + 1;
        let mut wait = until_close(charter, next, node.guessed_ms()).min(a_slice) + OVERDUE;
        while timeout(wait, published.changed()).await.is_err() {
            control.propose(&Command::Barrier, &padding).await.ok();
            // No checkpoint shortens the log while slices stand still, so a long outage gets few.
            wait *= 2;
        }
    }
}
