//! Threads for long CPU work, so that it never holds up heartbeats or acknowledgements.
//!
//! Detection waits for a [`Turn`] before it takes any lock. So a lock is held only while its work
//! runs, and work whose caller has given up never starts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::threads::Threads;

/// One job counts for no more, since it may have met a pause of the process.
const STARVED_A_JOB_MAX: Duration = Duration::from_millis(300);

#[derive(Clone)]
enum Pool {
    Threads(Arc<Threads>),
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
        Self {
            pool: Pool::Threads(Arc::new(Threads::start(name, count, niceness))),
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
            Pool::Threads(pool) => cpu(ClockId::ProcessCPUTime) / pool.count() as u32,
            Pool::Inline(_) => Duration::ZERO,
        }
    }

    /// Whether any of its threads is at work.
    pub(crate) fn is_busy(&self) -> bool {
        let idle = self.turns.available_permits();
        matches!(&self.pool, Pool::Threads(pool) if idle < pool.count())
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
        let (threads, process_before) = (pool.count(), cpu(ClockId::ProcessCPUTime));
        pool.spawn(move || {
            let own_before = cpu(ClockId::ThreadCPUTime);
            sender.send(work()).ok();
            let (own, process) = (
                cpu(ClockId::ThreadCPUTime) - own_before,
                cpu(ClockId::ProcessCPUTime) - process_before,
            );
            note(lost_to_other_programs(began.elapsed(), own, process, threads));
            drop(permit);
        });
        receiver.await.expect("work ends or aborts")
    }
}

/// The part of a job's time in which neither it ran, nor the process had half of its cores. A job that
/// gives way to the node's own ingest shows that the node is busy, and not that it is slow.
fn lost_to_other_programs(
    took: Duration,
    own_cpu: Duration,
    process_cpu: Duration,
    cores: usize,
) -> Duration {
    took.saturating_sub(own_cpu.max(process_cpu / cores.div_ceil(2) as u32))
}

fn cpu(clock: ClockId) -> Duration {
    let time = rustix::time::clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity};
    use tokio::time::sleep;

    use super::*;

    const JOBS: u64 = 20;

    #[test]
    fn a_wait_for_the_nodes_own_threads_is_no_starvation() {
        let ms = Duration::from_millis;
        let lost =
            |process_ms, cores| lost_to_other_programs(ms(100), ms(10), ms(process_ms), cores);
        assert_eq!(lost(100, 2), ms(0), "busy on one of its two cores");
        assert_eq!(lost(10, 2), ms(90));
        assert_eq!(lost(100, 8), ms(75));
    }

    /// Linux counts each yield to another thread as an involuntary switch.
    #[tokio::test]
    async fn a_thread_without_work_sleeps_and_does_not_yield_to_a_busy_core() {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        let pin = move || sched_setaffinity(None, &core).map(|()| gettid()).unwrap();
        let wanted = Arc::new(());
        let rival = Arc::downgrade(&wanted);
        std::thread::spawn(move || {
            pin();
            while rival.strong_count() > 0 {}
        });

        let compute = Compute::threads("test", 1, 0);
        let path = format!("/proc/self/task/{}/status", compute.run(pin).await.as_raw_nonzero());
        let field = |name: &str| {
            let status = std::fs::read_to_string(&path).unwrap();
            status.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().to_owned()
        };
        let switches = || field("nonvoluntary_ctxt_switches:").parse::<u64>().unwrap();
        let before = switches();
        for _ in 0..JOBS {
            compute.run(|| ()).await;
            while !field("State:").starts_with('S') {
                sleep(Duration::from_millis(1)).await;
            }
        }
        let count = switches() - before;
        assert!(count < 4 * JOBS, "it gave up the core {count} times");
    }
}
