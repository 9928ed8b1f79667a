//! What one node takes on at once.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::ApiError;

pub(crate) const BODY_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct Limits {
    /// Of one body of positions, both as sent and unpacked.
    pub body_bytes_max: usize,
    pub body_rows_max: usize,
    /// How long one body may take to arrive.
    pub body_time_max: Duration,
    /// Bodies between their first byte and their answer.
    pub bodies_max: usize,
    /// The bytes of all those bodies, with room for their answers.
    pub bytes_in_flight_max: usize,
    /// The part of those bytes that is not parsed yet. The node's gate cannot see it, and it takes
    /// about twice its size in buffers. It must hold the largest body, packed and unpacked.
    pub unparsed_bytes_max: usize,
    /// Long polls and event streams.
    pub followers_max: usize,
    pub exports_max: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            body_bytes_max: 16 << 20,
            body_rows_max: 200_000,
            body_time_max: BODY_TIME_MAX,
            bodies_max: 8192,
            bytes_in_flight_max: 256 << 20,
            unparsed_bytes_max: 48 << 20,
            followers_max: 1024,
            exports_max: 4,
        }
    }
}

/// A number of places with no queue: when all are taken, the answer is 429.
pub struct Places {
    free: Arc<Semaphore>,
    count: usize,
    what: &'static str,
}

impl Places {
    pub fn new(count: usize, what: &'static str) -> Self {
        Self { free: Arc::new(Semaphore::new(count)), count, what }
    }

    pub fn take(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        self.free.clone().try_acquire_many_owned(count).map_err(|_| {
            ApiError::overloaded(format!("this node takes {} {} at once", self.count, self.what))
        })
    }

    pub fn taken(&self) -> usize {
        self.count - self.free.available_permits()
    }
}

/// Runs long CPU work off the async threads, a few jobs at a time and in order of arrival. Each kind
/// of work has its own lane, so that an export cannot delay an alert.
pub struct Lane(Arc<Semaphore>);

impl Lane {
    pub fn new(width: usize) -> Self {
        Self(Arc::new(Semaphore::new(width)))
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.turn().await.run(job).await
    }

    pub(crate) async fn turn(&self) -> Turn {
        Turn { _permit: self.0.clone().acquire_owned().await.expect("it is never closed") }
    }
}

/// The right to run one job in a [`Lane`].
pub(crate) struct Turn {
    _permit: OwnedSemaphorePermit,
}

impl Turn {
    pub async fn run<T: Send + 'static>(self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let running = tokio::task::spawn_blocking(move || {
            let _turn = self;
            job()
        });
        match running.await.map_err(tokio::task::JoinError::try_into_panic) {
            Ok(result) => result,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and will drop this task too.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
