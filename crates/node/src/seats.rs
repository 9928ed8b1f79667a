//! Keeps a node's pressing jobs on different processors, while there is one job for each.
//!
//! Linux may wake two threads on one processor. If the process is confined to a few of a busy machine's,
//! it then leaves them together for tenths of a second, while the next is idle or does upkeep. Fewer jobs
//! are left to the system, which knows what else runs. See `journal/the-kills-slice.md`.

use std::sync::Mutex;

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// The threads that are at work.
#[derive(Default)]
pub struct Seats(Mutex<Vec<Worker>>);

struct Worker {
    thread: Pid,
    /// The processor that it is bound to, and those that it could use before.
    seat: Option<(usize, CpuSet)>,
}

impl Seats {
    /// Runs a job on this thread, which is one of so many.
    pub fn run<T>(&self, threads: usize, job: impl FnOnce() -> T) -> T {
        let thread = gettid();
        {
            let mut workers = self.0.lock().expect("a panic aborts");
            workers.push(Worker { thread, seat: None });
            if threads > 1 && workers.len() == threads {
                seat_all(&mut workers);
            }
        }
        let outcome = job();
        let mut workers = self.0.lock().expect("a panic aborts");
        let at = workers.iter().position(|it| it.thread == thread).expect("it is at work");
        if let Some((_, allowed)) = workers.swap_remove(at).seat {
            sched_setaffinity(None, &allowed).ok();
        }
        outcome
    }
}

/// The last worker is the caller. If the system refuses, they stay where they are.
fn seat_all(workers: &mut [Worker]) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    // With more processors, the system has room to part them.
    if allowed.count() as usize != workers.len() {
        return;
    }
    let is_taken = |cpu| workers.iter().any(|it| it.seat.is_some_and(|seat| seat.0 == cpu));
    let mut free: Vec<_> =
        (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu) && !is_taken(cpu)).collect();
    // The caller keeps its own if it can, since the others are then most likely on theirs.
    let own = sched_getcpu();
    free.sort_by_key(|&cpu| cpu != own);
    for (worker, cpu) in workers.iter_mut().rev().filter(|it| it.seat.is_none()).zip(free) {
        let mut only = CpuSet::new();
        only.set(cpu);
        if sched_setaffinity(Some(worker.thread), &only).is_ok() {
            worker.seat = Some((cpu, allowed));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn jobs_have_a_processor_each_only_while_they_need_them_all() {
        let own = || sched_getaffinity(None).unwrap();
        let (all, seats) = (own(), Seats::default());
        let threads = all.count() as usize;
        seats.run(threads, || assert_eq!(own(), all));

        let (together, seen) = (Barrier::new(threads), Mutex::new(Vec::new()));
        let job = || {
            together.wait();
            seen.lock().unwrap().push((sched_getcpu(), own().count()));
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    seats.run(threads, job);
                    assert_eq!(own(), all);
                });
            }
        });
        let mut seen = seen.into_inner().unwrap();
        seen.sort_unstable();
        let each = (0..CpuSet::MAX_CPU).filter(|&cpu| all.is_set(cpu)).map(|cpu| (cpu, 1));
        assert_eq!(seen, Vec::from_iter(each));
    }
}
