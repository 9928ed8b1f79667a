//! Which node a read or an order goes to.
//!
//! Any node answers any request, but one that is paused or cut off says nothing, and only a timeout
//! would tell. So a request that is harmless to repeat is also made of another node as soon as the
//! first falls silent, and the first answer wins. Silent nodes come a machine at a time, so that
//! other node is whichever first answers a health check.
//!
//! A lone URL may be a balancer's, which has given the request to a paused node. There a read
//! reaches the other node by asking the same URL again.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, Response};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, ClientError};

/// A healthy node answers a light request within this.
pub(crate) const SILENCE: Duration = Duration::from_millis(300);
/// The most living nodes that work on one request.
pub(crate) const RACERS_MAX: usize = 3;
const PROBE_TIME_MAX: Duration = Duration::from_secs(2);
const PROBES_AT_ONCE: usize = 64;
/// How often a request that has all its racers checks that one of them still lives.
const WATCH_EVERY: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(200);
/// After so many silences, a read that is overdue is made again at a lone URL.
const REPEAT_AFTER: [u32; 4] = [1, 3, 7, 15];

#[derive(Clone, Copy)]
pub(crate) enum Manner {
    /// On so many nodes at once, and on one more after each such silence.
    Raced { at_once: usize, silence: Duration },
    /// On one node at a time, for a request whose late copy could undo a later one.
    InTurn,
}

/// A node's `Retry-After` says most, and a connection that could not be made says least.
fn more_telling(earlier: Option<ClientError>, later: ClientError) -> ClientError {
    let says_more = |it: &ClientError| later.is_unreached() && !it.is_unreached();
    earlier.filter(|it| it.retry_after().is_some() || says_more(it)).unwrap_or(later)
}

/// Of a passing failure and one node's refusal. A node that has asked for patience may yet serve.
fn weightier(failure: Option<ClientError>, refusal: Option<ClientError>) -> ClientError {
    let failure = failure.filter(|it| refusal.is_none() || it.status().is_some());
    failure.or(refusal).expect("a node has been tried")
}

impl Client {
    /// Every node, in the order of the URLs, beginning at one.
    pub(crate) fn nodes_from(&self, first: usize) -> impl Iterator<Item = usize> + use<> {
        let count = self.node_count();
        (0..count).map(move |step| (first + step) % count)
    }

    /// Tries every node, beginning with the last that answered, until one gives a success or a
    /// final refusal. Only when all have failed does it wait, for as long as `Retry-After` asks.
    pub(crate) async fn fail_over<T, F>(
        &self,
        manner: Manner,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let started = Instant::now();
        loop {
            let failure = match self.try_each(manner, &attempt).await {
                Err(error) if error.is_retryable() => error,
                answer => return answer,
            };
            let pause = failure.retry_after().unwrap_or_default().max(PAUSE);
            if started.elapsed() + pause > self.patience {
                return Err(failure);
            }
            sleep(pause).await;
        }
    }

    async fn try_each<T, F>(
        &self,
        manner: Manner,
        attempt: impl Fn(usize) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let first = self.preferred.load(Relaxed);
        let untried = Mutex::new(Vec::from_iter(self.nodes_from(first)));
        let attempt = |node| {
            untried.lock().retain(|&other| other != node);
            attempt(node).inspect(move |answer| {
                if !answer.as_ref().is_err_and(|it| it.is_retryable() || it.may_be_local()) {
                    self.preferred.store(node, Relaxed);
                }
            })
        };
        let (mut failure, mut denial) = (None, None);
        loop {
            let mut nodes = untried.lock().clone();
            if denial.is_some() {
                // The token is most likely wrong, which is not worth a wait for a node that hangs.
                nodes = Vec::from_iter(self.first_alive(&nodes).await);
            }
            let answer = match manner {
                _ if nodes.is_empty() => return Err(weightier(failure, denial)),
                Manner::Raced { at_once, silence } => {
                    self.race(&nodes[..at_once.min(nodes.len())], silence, &attempt).await
                }
                Manner::InTurn => match self.living_one(&nodes).await {
                    Some(node) => attempt(node).await,
                    // Those left may hang, and one that has failed may soon do better.
                    None if failure
                        .as_ref()
                        .is_some_and(|it: &ClientError| it.status().is_some()) =>
                    {
                        return Err(failure.expect("it was just seen"));
                    }
                    None => attempt(nodes[0]).await,
                },
            };
            match answer {
                Err(error) if error.is_retryable() => failure = Some(more_telling(failure, error)),
                Err(error) if error.is_denial() => _ = denial.get_or_insert(error),
                answer => return answer,
            }
        }
    }

    /// Asks the nodes `firsts`. While one of them owes its answer, it also asks another at each
    /// `check_every`. The first success or final refusal wins, but one that may be its node's alone
    /// waits for the living.
    async fn race<T, F>(
        &self,
        firsts: &[usize],
        check_every: Duration,

        attempt: impl Fn(usize) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let start = |node| attempt(node).map(move |answer| (node, answer));
        let mut attempts = FuturesUnordered::new();
        attempts.extend(firsts.iter().copied().map(start));
        let (mut asked, mut owing) = (firsts.to_vec(), firsts.to_vec());
        let (mut rests, mut failure) = (Vec::<(usize, Instant)>::new(), None);
        let (mut refusers, mut refusal) = (Vec::new(), None);
        loop {
            let rescue = async {
                loop {
                    sleep(check_every).await;
                    let is_resting =
                        |node| rests.iter().any(|&(it, end)| it == node && Instant::now() < end);
                    let mut others = Vec::from_iter(self.nodes_from(firsts[0]));
                    others.retain(|node| !asked.contains(node) && !refusers.contains(node));
                    others.retain(|&node| !is_resting(node));
                    if let Some(node) = self.rescuer(&asked, &others).await {
                        return node;
                    }
                }
            };
            let all_hang = async {
                while self.first_alive(&asked).await.is_some() {
                    sleep(WATCH_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                ended = attempts.next() => match ended {
                    Some((node, Err(error))) if error.is_retryable() => {
                        asked.retain(|&other| other != node);
                        owing.retain(|&other| other != node);
                        rests.push((node, Instant::now() + error.retry_after().unwrap_or(PAUSE)));
                        failure = Some(more_telling(failure, error));
                    }
                    Some((node, Err(error))) if error.may_be_local() => {
                        asked.retain(|&other| other != node);
                        owing.retain(|&other| other != node);
                        refusers.push(node);
                        refusal = Some(error);
                    }
                    Some((_, answer)) => return answer,
                    None => break,
                },
                () = all_hang, if refusal.is_some() => break,
                node = rescue, if !owing.is_empty() => {
                    asked.push(node);
                    attempts.push(start(node));
                }
            }
        }
        Err(weightier(failure, refusal))
    }

    /// Waits for `first`. At a lone URL, any of the `repeats` may succeed before it. Each of those
    /// waits for its own time to start.
    async fn insist<T>(
        &self,
        first: impl Future<Output = Result<T, ClientError>>,
        repeats: impl Iterator<Item = impl Future<Output = Result<T, ClientError>>>,
    ) -> Result<T, ClientError> {
        if self.node_count() > 1 {
            return first.await;
        }
        let repeats = FuturesUnordered::from_iter(repeats);
        let mut successes = repeats.filter_map(|answer| std::future::ready(answer.ok()));
        tokio::select! {
            biased;
            answer = first => answer,
            Some(answer) = successes.next() => Ok(answer),
        }
    }

    /// Begins a read whose node may keep it for `wait`, and should then answer within `silence`.
    /// `build` is told how long each request may be kept. Only one answer's body is read.
    pub(crate) async fn begin_read(
        &self,
        node: usize,
        path: &str,
        (wait, silence): (Duration, Duration),
        build: impl Fn(RequestBuilder, Duration) -> RequestBuilder,
    ) -> Result<Response, ClientError> {
        let build = &build;
        let ask = |wait| self.request_once(node, Method::GET, path, move |it| build(it, wait));
        let repeat = |silences| sleep(wait + silence * silences).then(|()| ask(Duration::ZERO));
        self.insist(ask(wait), REPEAT_AFTER.into_iter().map(repeat)).await
    }

    /// One of the others that lives, unless the request has all its racers and one of those does.
    async fn rescuer(&self, asked: &[usize], others: &[usize]) -> Option<usize> {
        if asked.len() >= RACERS_MAX && !others.is_empty() {
            sleep(WATCH_EVERY).await;
            if self.first_alive(asked).await.is_some() {
                return None;
            }
        }
        self.first_alive(others).await
    }

    /// The first of some nodes, or if that one is silent, any that lives.
    async fn living_one(&self, nodes: &[usize]) -> Option<usize> {
        if self.node_count() == 1 || timeout(SILENCE, self.is_alive(nodes[0])).await == Ok(true) {
            return Some(nodes[0]);
        }
        self.first_alive(nodes).await
    }

    async fn first_alive(&self, nodes: &[usize]) -> Option<usize> {
        if let Some(&node) = nodes.iter().find(|&&node| self.was_heard_within(node, SILENCE)) {
            return Some(node);
        }
        let probe = |node| self.is_alive(node).map(move |is_alive| is_alive.then_some(node));
        let probes = stream::iter(nodes.to_vec()).map(probe).buffer_unordered(PROBES_AT_ONCE);
        probes.filter_map(std::future::ready).next().await
    }

    /// A proxy may refuse the path, which still shows that it is there.
    async fn is_alive(&self, node: usize) -> bool {
        let build = |request: RequestBuilder| request.timeout(PROBE_TIME_MAX);
        let answer = self.request_once(node, Method::GET, "/healthz", build).await;
        !answer.is_err_and(|error| error.is_retryable())
    }
}
