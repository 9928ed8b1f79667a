//! Threads for long CPU work, so that it never holds up heartbeats or acknowledgements.
//!
//! Detection waits for a [`Turn`] before it takes any lock. So a lock is held only while its work
//! runs, and work whose caller has given up never starts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// One job counts for no more, since it may have met a pause of the process.
const STARVED_A_JOB_MAX: Duration = Duration::from_millis(300);

#[derive(Clone)]
enum Pool {
    Threads(Arc<rayon::ThreadPool>),
    /// Gives the time that the next piece of work is to take.
    Inline(Arc<dyn Fn() -> Duration + Send + Sync>),
}

#[derive(Clone)]
pub struct Compute {
    pool: Pool,
    turns: Arc<Semaphore>,
    starved: Arc<Mutex<Duration>>,
}

/// The right to one thread.
pub(crate) struct Turn {
    pool: Pool,
    permit: OwnedSemaphorePermit,
    starved: Arc<Mutex<Duration>>,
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
        Self {
            pool: Pool::Threads(Arc::new(pool)),
            turns: Arc::new(Semaphore::new(count)),
            starved: Arc::default(),
        }
    }

    /// Runs work on the caller's thread, as a simulation needs, after the `delay` that it gives.
    pub fn inline(delay: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        let pool = Pool::Inline(Arc::new(delay));
        Self {
            pool,
            turns: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
            starved: Arc::default(),
        }
    }

    pub(crate) async fn turn(&self) -> Turn {
        let permit = self.turns.clone().acquire_owned().await.expect("it is never closed");
        Turn { pool: self.pool.clone(), permit, starved: self.starved.clone() }
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.turn().await.run(work).await
    }

    /// How long its latest jobs, on average, had a thread but no processor.
    pub(crate) fn starved(&self) -> Duration {
        *self.starved.lock()
    }

    /// The whole process's processor time so far, for each of these threads.
    pub(crate) fn cpu_a_thread(&self) -> Duration {
        match &self.pool {
            Pool::Threads(pool) => cpu(ClockId::ProcessCPUTime) / pool.current_num_threads() as u32,
            Pool::Inline(_) => Duration::ZERO,
        }
    }

    /// Whether any of its threads is at work.
    pub(crate) fn is_busy(&self) -> bool {
        let idle = self.turns.available_permits();
        matches!(&self.pool, Pool::Threads(pool) if idle < pool.current_num_threads())
    }
}

impl Turn {
    /// A panic in `work` aborts the process: a node stops rather than diverge.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Self { pool, permit, starved } = self;
        let note = move |lost: Duration| {
            let mut mean = starved.lock();
            *mean = (7 * *mean + lost.min(STARVED_A_JOB_MAX)) / 8;
        };
        let pool = match pool {
            Pool::Threads(pool) => pool,
            Pool::Inline(delay) => {
                let delay = delay();
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                note(delay);
                return work();
            }
        };
        let ((sender, receiver), began) = (oneshot::channel(), Instant::now());
        pool.spawn(move || {
            let cpu_before = cpu(ClockId::ThreadCPUTime);
            sender.send(work()).ok();
            note(began.elapsed().saturating_sub(cpu(ClockId::ThreadCPUTime) - cpu_before));
            drop(permit);
        });
        receiver.await.expect("work ends or aborts")
    }
}

fn cpu(clock: ClockId) -> Duration {
    let time = rustix::time::clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
