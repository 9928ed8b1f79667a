//! When the cluster last saved a position, so that a page just opened can tell of a silent feed.

use std::time::Duration;

use convoy_core::Millis;
use convoy_service::{ClusterStatus, Service};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// A node's rate of saving covers this long, so an answer that is no older misses nothing.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(5);
const ASK_TIME_MAX: Duration = Duration::from_millis(500);

/// When this node last asked the shards in the present silence, and the latest save that it knows of.
#[derive(Default)]
pub struct LastSaved(Mutex<Option<(Option<Instant>, Millis)>>);

impl LastSaved {
    pub async fn get(&self, service: &dyn Service, status: &ClusterStatus) -> Millis {
        if status.nodes.iter().any(|node| node.health.saved_per_s > 0.0) {
            return self.0.lock().await.insert((None, status.now_ms)).1;
        }
        let (mut known, charter) = (self.0.lock().await, &status.charter);
        if let Some((Some(asked), found)) = *known
            && asked.elapsed() < ANSWER_AGE_MAX
        {
            return found;
        }
        let found = match timeout(ASK_TIME_MAX, service.last_saved_ms()).await {
            Ok(Ok(found)) => found.unwrap_or(charter.settings.close_of(charter.first_slice)),
            _ => known.map_or(status.now_ms, |it| it.1),
        };
        known.insert((Some(Instant::now()), found)).1
    }
}
