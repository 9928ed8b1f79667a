//! Threads for long CPU work, so that it never holds up heartbeats or acknowledgements.
//!
//! Detection waits for a [`Turn`] before it takes any lock. So a lock is held only while its work
//! runs, and work whose caller has given up never starts.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

#[derive(Clone)]
pub struct Compute {
    pool: Option<Arc<rayon::ThreadPool>>,
    turns: Arc<Semaphore>,
}

/// The right to one thread.
pub(crate) struct Turn {
    pool: Option<Arc<rayon::ThreadPool>>,
    permit: OwnedSemaphorePermit,
}

impl Compute {
    /// Threads that are `niceness` less urgent than the one that makes them.
    pub fn threads(name: &'static str, count: usize, niceness: i32) -> Self {
        let count = count.max(1);
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(count)
            .thread_name(move |index| format!("{name}-{index}"))
            .start_handler(move |_| {
                // Only Linux has a priority for each thread.
                if cfg!(target_os = "linux") {
                    rustix::process::nice(niceness).ok();
                }
            })
            .build()
            .expect("the system can start threads");
        Self { pool: Some(Arc::new(pool)), turns: Arc::new(Semaphore::new(count)) }
    }

    /// Runs work on the caller's thread, as a simulation needs.
    pub fn inline() -> Self {
        Self { pool: None, turns: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)) }
    }

    pub(crate) async fn turn(&self) -> Turn {
        let permit = self.turns.clone().acquire_owned().await.expect("it is never closed");
        Turn { pool: self.pool.clone(), permit }
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.turn().await.run(work).await
    }

    /// Whether any of its threads is at work.
    pub(crate) fn is_busy(&self) -> bool {
        let idle = self.turns.available_permits();
        self.pool.as_ref().is_some_and(|pool| idle < pool.current_num_threads())
    }
}

impl Turn {
    /// A panic in `work` aborts the process: a node stops rather than diverge.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Self { pool: Some(pool), permit } = self else { return work() };
        let (sender, receiver) = oneshot::channel();
        pool.spawn(move || {
            sender.send(work()).ok();
            drop(permit);
        });
        receiver.await.expect("work ends or aborts")
    }
}
