//! What one node takes on at once.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::budget::CONNECTION_BYTES;
pub(crate) use crate::budget::Places;

pub(crate) const BODY_TIME_MAX: Duration = Duration::from_secs(30);
const BUDGET_BYTES_MIN: u64 = 64 << 20;
/// More would only make queues longer.
const BUDGET_BYTES_MAX: u64 = 1 << 30;
/// Room for the largest body of positions: packed, unpacked and answered.
const LARGEST_BODY_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct Limits {
    /// Of one body of positions, both as sent and unpacked.
    pub body_bytes_max: usize,
    pub body_rows_max: usize,
    /// How long one body may take to arrive.
    pub body_time_max: Duration,
    /// Fewer fit if their buffers have grown.
    pub connections_max: usize,
    /// The bytes of all bodies between their first byte and their answer, with room for the answers.
    pub bytes_in_flight_max: usize,
    /// The part of those bytes that is not parsed yet. It takes
    /// about twice its size in buffers. It must hold the largest body, packed and unpacked.
    pub unparsed_bytes_max: usize,
    /// The feed's answers that their clients have not taken yet.
    pub alert_bytes_max: usize,
    /// The bodies and the untaken answers of all other requests.
    pub other_bytes_max: usize,
    /// How long a client may make no progress, and still keep bytes that another needs.
    pub patience: Duration,
    /// Long polls and event streams.
    pub followers_max: usize,
    pub exports_max: usize,
}

impl Limits {
    /// For a node with so much memory, whose clients may have so many sockets.
    ///
    /// Clients get a third of the memory: half of that for connections, a quarter for positions, and
    /// an eighth each for alerts and for all else.
    pub fn within(memory_bytes: u64, sockets: usize) -> Self {
        let budget = (memory_bytes / 3).clamp(BUDGET_BYTES_MIN, BUDGET_BYTES_MAX) as usize;
        Self {
            body_bytes_max: 16 << 20,
            body_rows_max: 200_000,
            body_time_max: BODY_TIME_MAX,
            connections_max: sockets.min(budget / 2 / CONNECTION_BYTES),
            bytes_in_flight_max: (budget / 4).max(LARGEST_BODY_BYTES),
            unparsed_bytes_max: 48 << 20,
            alert_bytes_max: budget / 8,
            other_bytes_max: budget / 8,
            patience: Duration::from_secs(1),
            followers_max: 1024,
            exports_max: 4,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self::within(u64::MAX, usize::MAX)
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
