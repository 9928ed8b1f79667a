//! A mobile carrier that drops out, and whose trackers then send their backlog all at once.

use std::ops::Range;
use std::sync::Arc;

use convoy_core::Millis;
use convoy_formats::body::BodyFormat;
use tokio_util::task::TaskTracker;
use xxhash_rust::xxh3::xxh3_64;

use super::Recorder;
use super::row::Row;

/// With these, the backlog makes nine times the usual rate, as under `convoy bench --outage-s 35`.
const OUTAGE_MS: Millis = 35_000;
const SHARE_PERCENT: u64 = 91;
const BACKLOG_SENT_IN_MS: Millis = 4_000;

#[derive(Default)]
pub struct Carrier {
    outages_ms: Vec<Range<Millis>>,
    backlog: Vec<Vec<Row>>,
}

impl Carrier {
    pub fn failing_at(starts_ms: impl Iterator<Item = Millis>) -> Self {
        let outages_ms = starts_ms.map(|from_ms| from_ms..from_ms + OUTAGE_MS).collect();
        Self { outages_ms, backlog: Vec::new() }
    }

    /// Returns the rows that get through at an instant, and sends the backlog once the outage is over.
    pub fn pass(
        &mut self,
        rows: Vec<Row>,
        now_ms: Millis,
        recorder: &Arc<Recorder>,
        under_way: &TaskTracker,
    ) -> Vec<Row> {
        if self.outages_ms.iter().any(|outage| outage.contains(&now_ms)) {
            let is_held = |row: &Row| xxh3_64(row.vehicle.as_bytes()) % 100 < SHARE_PERCENT;
            let (held, passed) = rows.into_iter().partition(is_held);
            self.backlog.push(held);
            return passed;
        }
        let batches = self.backlog.len() as Millis;
        for (turn, batch) in (0..).zip(self.backlog.drain(..).rev()) {
            let (recorder, due_ms) =
                (recorder.clone(), now_ms + BACKLOG_SENT_IN_MS * turn / batches);
            under_way.spawn(async move {
                recorder.clock.sleep_until(due_ms).await;
                recorder
                    .ended
                    .run_until_cancelled(recorder.deliver(batch, BodyFormat::Binary))
                    .await
            });
        }
        rows
    }
}
