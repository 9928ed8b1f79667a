//! When the cluster last saved a position, so that a page just opened can tell of a silent feed.

use std::time::Duration;

use convoy_core::Millis;
use convoy_service::{ClusterStatus, Service};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::map::WORLD;

/// A node's rate of saving covers this long, so looks that are no further apart miss nothing.
const LOOK_GAP_MAX: Duration = Duration::from_secs(5);
const SAMPLE_VEHICLES: usize = 2_000;
const SAMPLE_TIME_MAX: Duration = Duration::from_millis(500);

/// When this node last looked, and what it found.
#[derive(Default)]
pub struct LastSaved(Mutex<Option<(Instant, Millis)>>);

impl LastSaved {
    pub async fn get(&self, service: &dyn Service, status: &ClusterStatus) -> Millis {
        let (mut known, charter) = (self.0.lock().await, &status.charter);
        let found = match *known {
            _ if status.nodes.iter().any(|node| node.health.saved_per_s > 0.0) => status.now_ms,
            Some((looked, found)) if looked.elapsed() < LOOK_GAP_MAX => found,
            _ => match timeout(SAMPLE_TIME_MAX, service.sight(WORLD, SAMPLE_VEHICLES, "")).await {
                Ok(Ok(sample)) => {
                    let times = sample.vehicles.iter().map(|(_, fix)| fix.time_ms);
                    let founded_ms = charter.settings.close_of(charter.first_slice);
                    times.chain(known.map(|it| it.1)).max().unwrap_or(founded_ms).min(status.now_ms)
                }
                _ => status.now_ms,
            },
        };
        known.insert((Instant::now(), found)).1
    }
}
