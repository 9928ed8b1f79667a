//! Connections to the peer port that have not yet shown that they come from a node.
//!
//! Anyone who can reach the port can open them, so they get a small part of the open files. A node
//! greets at once. So when there are too many, the oldest is closed, and never a peer kept waiting.

use std::collections::VecDeque;

use rustix::process::{Resource, getrlimit};
use tokio::task::{AbortHandle, JoinSet};

/// Every node of a large cluster may connect at once.
const COUNT_MAX: u64 = 4_096;
const FILES_DIVISOR: u64 = 8;

pub struct Greetings<T> {
    tasks: JoinSet<T>,
    oldest_first: VecDeque<AbortHandle>,
    count_max: usize,
}

impl<T: Send + 'static> Greetings<T> {
    pub fn new() -> Self {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let count_max = (files / FILES_DIVISOR).clamp(1, COUNT_MAX) as usize;
        Self { tasks: JoinSet::new(), oldest_first: VecDeque::new(), count_max }
    }

    /// False only until the one that was closed has let go of its socket.
    pub fn has_room(&self) -> bool {
        self.tasks.len() <= self.count_max
    }

    pub fn begin(&mut self, greeting: impl Future<Output = T> + Send + 'static) {
        self.oldest_first.push_back(self.tasks.spawn(greeting));
        if self.oldest_first.len() > self.count_max {
            self.oldest_first.retain(|task| !task.is_finished());
        }
        if self.oldest_first.len() > self.count_max {
            self.oldest_first.pop_front().inspect(|oldest| oldest.abort());
        }
    }

    /// The next to end, or `None` for one that was closed. With none under way, it waits for ever.
    pub async fn next(&mut self) -> Option<T> {
        match self.tasks.join_next().await {
            Some(ended) => ended.ok(),
            None => std::future::pending().await,
        }
    }
}
