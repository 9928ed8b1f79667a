//! A fixed number of threads that take jobs from one queue, and sleep while it is empty.
//!
//! An idle thread must not spin or yield, as rayon's do. On a busy core each yield sends it to the back
//! of the line, and the next job waits there with it. A thread that wakes from sleep runs soon.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

type Job = Box<dyn FnOnce() + Send>;

/// They end once this is dropped and their jobs are done.
pub struct Threads {
    shared: Arc<Shared>,
    count: usize,
}

/// The locks are the standard library's, since those of `parking_lot` yield too.
#[derive(Default)]
struct Shared {
    /// `None` ends a thread.
    queue: Mutex<VecDeque<Option<Job>>>,
    filled: Condvar,
}

impl Shared {
    fn queue(&self) -> MutexGuard<'_, VecDeque<Option<Job>>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn put(&self, job: Option<Job>) {
        self.queue().push_back(job);
        self.filled.notify_one();
    }

    fn take(&self) -> Option<Job> {
        let queue = self.filled.wait_while(self.queue(), |queue| queue.is_empty());
        queue.unwrap_or_else(PoisonError::into_inner).pop_front().flatten()
    }
}

impl Threads {
    /// They are `niceness` less urgent than the thread that starts them.
    pub fn start(name: &str, count: usize, niceness: i32) -> Self {
        let shared = Arc::<Shared>::default();
        for index in 0..count {
            let shared = shared.clone();
            let work = move || {
                // Only Linux has a priority for each thread.
                if cfg!(target_os = "linux") {
                    rustix::process::nice(niceness).ok();
                }
                while let Some(job) = shared.take() {
                    if catch_unwind(AssertUnwindSafe(job)).is_err() {
                        std::process::abort();
                    }
                }
            };
            let thread = std::thread::Builder::new().name(format!("{name}-{index}"));
            thread.spawn(work).expect("the system can start threads");
        }
        Self { shared, count }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// A panic in the job aborts the process.
    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        self.shared.put(Some(Box::new(job)));
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        (0..self.count).for_each(|_| self.shared.put(None));
    }
}
