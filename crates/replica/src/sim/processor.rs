//! A processor that simulated nodes share, so that each one's work delays all the others.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// It does its work in the order of arrival.
#[derive(Clone)]
pub struct Processor {
    /// What it takes to receive a call, an answer or a note, or to run a job.
    a_message: Duration,
    /// And for each byte that is received.
    a_byte: Duration,
    free_at: Arc<Mutex<Instant>>,
    lent: Arc<Mutex<Vec<Range<Instant>>>>,
}

impl Processor {
    pub fn new(a_message: Duration, a_byte: Duration) -> Self {
        let free_at = Arc::new(Mutex::new(Instant::now()));
        Self { a_message, a_byte, free_at, lent: Arc::default() }
    }

    /// Queues so much work, and returns how long it is until that is done.
    fn take(&self, work: Duration) -> Duration {
        let (mut free_at, now) = (self.free_at.lock(), Instant::now());
        *free_at = now.max(*free_at) + work;
        *free_at - now
    }

    /// Gives another program a turn, during which the nodes are silent.
    pub fn lend(&self, span: Duration) {
        let end = Instant::now() + self.take(span);
        self.lent.lock().push(end - span..end);
    }

    /// For how long another program has had it.
    pub(super) fn silence(&self) -> Duration {
        let (lent, now) = (self.lent.lock(), Instant::now());
        lent.iter().find(|turn| turn.contains(&now)).map_or(Duration::ZERO, |turn| now - turn.start)
    }

    pub fn run_job(&self) -> Duration {
        self.receive(0)
    }

    pub(super) fn receive(&self, bytes: usize) -> Duration {
        self.take(self.a_message + self.a_byte * bytes as u32)
    }
}
