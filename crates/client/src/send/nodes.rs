//! Which node to send to next.
//!
//! A node is *silent* when it owes an answer and has given none at all for a while. That tells a
//! hung node from a busy one, which a timeout on one request cannot: hedging against a busy cluster
//! would only double its load. A silent node gets no fixes until it answers a health check.
//!
//! One slow shard makes every node silent, since each batch has fixes for it. So a batch is repeated
//! only on a node that has not lately been slow itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::choice::SILENCE;
use crate::{Client, ClientError};

/// How long a slow node is not worth a repeat, unless it answers promptly meanwhile.
const SLOW_FOR: Duration = Duration::from_secs(1);
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// A body goes on crossing the link after it has been refused unread. So few cross it with the headers.
const SHUT_FIXES_MAX: usize = 50;
const STAGGER_MAX: Duration = Duration::from_secs(1);
/// The fractions of its multiples spread evenly, and never repeat.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

#[derive(Default)]
struct Standing {
    /// The first request since its last answer.
    owing_since: Option<Instant>,
    /// Its last request got no answer.
    broken: bool,
    /// The end of its `Retry-After`.
    resting_until: Option<Instant>,
    /// How many requests in a row it has refused without reading them.
    unread: u32,
    /// How many such runs have cut batches and then ended. Behind a balancer they keep ending,
    /// since only some nodes refuse. So after each, it takes a longer one.
    unread_runs: u32,
    probed_at: Option<Instant>,
    /// When it was last found silent, or answered slowly, if no prompt answer has come since.
    slow_at: Option<Instant>,
}

impl Standing {
    fn is_silent(&self) -> bool {
        self.broken || self.owing_since.is_some_and(|since| since.elapsed() >= SILENCE)
    }
}

pub struct Nodes {
    client: Client,
    standings: Vec<Mutex<Standing>>,
    last: AtomicUsize,
    staggers: AtomicU32,
}

impl Nodes {
    pub fn new(client: Client) -> Self {
        let standings = (0..client.node_count()).map(|_| Mutex::default()).collect();
        let last = AtomicUsize::new(client.node_count() - 1);
        Self { last, client, standings, staggers: AtomicU32::new(0) }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn count(&self) -> usize {
        self.standings.len()
    }

    /// The node for a new batch: each fit one in turn, or each in turn if none is fit.
    pub fn next(self: &Arc<Self>) -> usize {
        let last = self.last.load(Ordering::Relaxed);
        let node = self.after(last).or_else(|| self.is_fit(last).then_some(last));
        let node = node.unwrap_or((last + 1) % self.count());
        self.last.store(node, Ordering::Relaxed);
        node
    }

    /// The next other node that is fit to take fixes.
    pub fn after(self: &Arc<Self>, node: usize) -> Option<usize> {
        self.fit_after(node).next()
    }

    /// The other nodes that may answer sooner than those asked, if all of those are silent.
    pub fn rescuers(self: &Arc<Self>, asked: &[usize]) -> Vec<usize> {
        if !asked.iter().all(|&node| self.standings[node].lock().is_silent()) {
            return Vec::new();
        }
        let is_prompt = |node: usize| {
            self.standings[node].lock().slow_at.is_none_or(|at| at.elapsed() >= SLOW_FOR)
        };
        self.fit_after(asked[0]).filter(|&other| is_prompt(other)).collect()
    }

    fn fit_after(self: &Arc<Self>, node: usize) -> impl Iterator<Item = usize> {
        self.client.nodes_from(node).skip(1).filter(|&other| self.is_fit(other))
    }

    /// What to add to a wait at a lone URL. It may be a balancer's that deals requests in turn, and
    /// repeats that kept step with new batches would always get the same node.
    pub fn stagger(&self) -> Duration {
        if self.count() > 1 {
            return Duration::ZERO;
        }
        let turn = self.staggers.fetch_add(1, Ordering::Relaxed);
        STAGGER_MAX.mul_f64((f64::from(turn) * GOLDEN_RATIO).fract())
    }

    /// The most fixes that are worth sending to a node.
    pub fn fixes_max(&self, node: usize) -> usize {
        let standing = self.standings[node].lock();
        if standing.unread > standing.unread_runs { SHUT_FIXES_MAX } else { usize::MAX }
    }

    pub fn note_shut(&self, node: usize, is_shut: bool) {
        let mut standing = self.standings[node].lock();
        standing.unread_runs += u32::from(!is_shut && standing.unread > standing.unread_runs);
        standing.unread = if is_shut { standing.unread.saturating_add(1) } else { 0 };
    }

    pub fn asked(&self, node: usize) {
        self.standings[node].lock().owing_since.get_or_insert_with(Instant::now);
    }

    pub fn answered(&self, node: usize, took: Duration, error: Option<&ClientError>) {
        let mut standing = self.standings[node].lock();
        standing.slow_at = (took >= SILENCE).then(Instant::now);
        standing.owing_since = None;
        standing.broken = matches!(error, Some(ClientError::Unavailable { status: None, .. }));
        let rest = error.and_then(ClientError::retry_after);
        standing.resting_until = rest.map(|rest| Instant::now() + rest);
    }

    fn is_fit(self: &Arc<Self>, node: usize) -> bool {
        let mut standing = self.standings[node].lock();
        if !standing.is_silent() {
            return standing.resting_until.is_none_or(|until| until <= Instant::now());
        }
        if standing.probed_at.is_none_or(|at| at.elapsed() >= PROBE_EVERY) {
            standing.probed_at = Some(Instant::now());
            tokio::spawn(self.clone().probe(node));
        }
        false
    }

    async fn probe(self: Arc<Self>, node: usize) {
        // It may need a new connection, which takes several round trips.
        if self.client.is_alive(node).await {
            // It lives, but its batches are as late as before.
            self.answered(node, SILENCE, None);
        }
    }
}
