//! Reads of history that may lie in the object store, which no new alert must wait for.

use std::time::Duration;

use convoy_core::Millis;
use convoy_service::{Result, Service, ServiceError};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// Long enough for a shard's failover. A dead object store holds alerts no longer.
pub const WAIT: Duration = Duration::from_secs(5);
/// After a failure none is tried for so long, so that the waits do not add up.
const REST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct StoreReads {
    failed: Mutex<Option<Instant>>,
}

impl StoreReads {
    /// Awaits a read of history from this time on. It gives none if that may need the store, and the store fails.
    pub async fn unless_failing<T>(
        &self,
        service: &dyn Service,
        from_ms: Millis,
        read: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if !service.may_be_in_store(from_ms) {
            return read.await.map(Some);
        } else if self.failed.lock().is_some_and(|it| it.elapsed() < REST) {
            return Ok(None);
        }
        match timeout(WAIT, read).await {
            Err(_) | Ok(Err(ServiceError::Unavailable(_) | ServiceError::Overloaded(_))) => {
                *self.failed.lock() = Some(Instant::now());
                Ok(None)
            }
            Ok(outcome) => outcome.map(Some),
        }
    }
}
