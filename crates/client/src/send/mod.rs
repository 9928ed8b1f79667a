//! Sends fixes until each is saved or finally refused.
//!
//! Every batch is its own task, so one that is stuck delays no other. Sending a fix twice is
//! harmless, which allows both retries on another node and a second try while the first still
//! hangs. What waits for an answer is bounded in bytes.

mod nodes;
mod tally;
mod window;

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{FixBatch, Millis};
use convoy_formats::body::{self, BodyFormat};
use convoy_service::{IngestAnswer, RefusalStatus};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, StatusCode, header};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use self::nodes::Nodes;
pub use self::tally::SendTally;
use self::window::Window;
use crate::{Client, ClientError};

const WAITING_BYTES_MAX: u32 = 512 << 20;
/// About what a batch's task takes beside its fixes.
const TASK_BYTES: usize = 4_096;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const HEDGE_CHECK: Duration = Duration::from_millis(50);
const HEDGES_MAX: usize = 2;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Sending")]
pub struct SendOptions {
    /// The format of the requests' bodies
    #[arg(long, value_enum, value_name = "FORMAT", default_value_t = Self::default().body)]
    pub body: BodyFormat,
    /// The most fixes in one request
    #[arg(long, value_name = "FIXES", default_value_t = Self::default().batch)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub batch: u32,
    /// The most batches on their way at once
    #[arg(long, value_name = "BATCHES", default_value_t = Self::default().in_flight)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub in_flight: u32,
    /// How long to retry a fix before giving up on it
    #[arg(long, default_value_t = Self::default().give_up_s)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub give_up_s: u32,
}

impl Default for SendOptions {
    fn default() -> Self {
        Self { body: BodyFormat::Binary, batch: 10_000, in_flight: 256, give_up_s: 60 }
    }
}

/// One answer from the cluster.
#[derive(Clone, Debug)]
pub struct Receipt {
    /// When the batch was meant to be sent first.
    pub due: Instant,
    pub saved: usize,
    /// The times of the fixes that were refused as `late`.
    pub late_ms: Vec<Millis>,
    /// Whether nothing of the batch is left to retry.
    pub settled: bool,
}

struct Shared {
    nodes: Arc<Nodes>,
    options: SendOptions,
    in_flight: Semaphore,
    window: Window,
    tally: Mutex<SendTally>,
    /// The first answer that no retry can mend, such as a wrong token.
    failure: Mutex<Option<ClientError>>,
    observe: Box<dyn Fn(Receipt) + Send + Sync>,
}

/// Clones share their queue and their tally.
#[derive(Clone)]
pub struct Sender {
    shared: Arc<Shared>,
    room: Arc<Semaphore>,
}

impl Sender {
    pub fn new(client: Client, options: SendOptions) -> Self {
        Self::observed(client, options, |_| {})
    }

    /// A sender that calls `observe` as each answer arrives.
    pub fn observed(
        client: Client,
        options: SendOptions,
        observe: impl Fn(Receipt) + Send + Sync + 'static,
    ) -> Self {
        let shared = Shared {
            nodes: Arc::new(Nodes::new(client)),
            options,
            in_flight: Semaphore::new(options.in_flight as usize),
            window: Window::new(options.in_flight as usize),
            tally: Mutex::default(),
            failure: Mutex::default(),
            observe: Box::new(observe),
        };
        Self {
            shared: Arc::new(shared),
            room: Arc::new(Semaphore::new(WAITING_BYTES_MAX as usize)),
        }
    }

    pub fn options(&self) -> SendOptions {
        self.shared.options
    }

    pub fn tally(&self) -> SendTally {
        self.shared.tally.lock().clone()
    }

    /// Starts a batch once one of those on their way has ended, so the cluster sets the pace.
    /// Fails if an earlier batch met a final error, or was given up on.
    pub async fn send(&self, fixes: FixBatch) -> Result<(), ClientError> {
        let share = WAITING_BYTES_MAX / self.shared.options.in_flight;
        let room = self.room.clone().acquire_many_owned(weight(&fixes).max(share)).await;
        self.check()?;
        self.spawn(fixes, Instant::now(), room.expect("the semaphore is never closed"), true);
        Ok(())
    }

    /// Starts a batch without waiting, whatever has become of earlier ones. If too much is
    /// waiting already, the batch is counted as unsent. Fails if a batch met a final error.
    pub fn offer(&self, fixes: FixBatch, due: Instant) -> Result<(), ClientError> {
        self.check()?;
        match self.room.clone().try_acquire_many_owned(weight(&fixes)) {
            Ok(room) => self.spawn(fixes, due, room, false),
            Err(_) => self.shared.tally.lock().unsent += fixes.len() as u64,
        }
        Ok(())
    }

    /// Waits until every batch has ended.
    pub async fn finish(&self) -> Result<(), ClientError> {
        drop(self.room.acquire_many(WAITING_BYTES_MAX).await);
        self.check()
    }

    fn check(&self) -> Result<(), ClientError> {
        self.shared.failure.lock().clone().map_or(Ok(()), Err)
    }

    fn spawn(&self, mut fixes: FixBatch, due: Instant, room: OwnedSemaphorePermit, strict: bool) {
        let shared = self.shared.clone();
        tokio::spawn(async move {
            let give_up_s = shared.options.give_up_s;
            let deadline = due + Duration::from_secs(give_up_s.into());
            let failure = match timeout_at(deadline, shared.deliver(&mut fixes, due)).await {
                Ok(delivered) => delivered.err(),
                Err(_) if !strict => None,
                Err(_) => {
                    let cause = shared.tally.lock().retry_cause.clone();
                    Some(ClientError::GaveUp { after_s: give_up_s, cause })
                }
            };
            shared.tally.lock().unsent += fixes.len() as u64;
            if let Some(failure) = failure {
                shared.failure.lock().get_or_insert(failure);
            }
            drop(room);
        });
    }
}

fn weight(fixes: &FixBatch) -> u32 {
    (fixes.as_bytes().len() + TASK_BYTES).min(WAITING_BYTES_MAX as usize) as u32
}

fn late_times_ms(fixes: &FixBatch, answer: &IngestAnswer) -> Vec<Millis> {
    let late = answer.refused.iter().filter(|refusal| refusal.status == RefusalStatus::Late);
    let times_ms = LazyCell::new(|| fixes.iter().map(|(_, fix)| fix.time_ms).collect::<Vec<_>>());
    late.map(|refusal| times_ms[refusal.index]).collect()
}

impl Shared {
    /// Sends until `fixes` is empty, leaving in it what is not yet settled.
    async fn deliver(&self, fixes: &mut FixBatch, due: Instant) -> Result<(), ClientError> {
        let _turn = self.in_flight.acquire().await;
        let (mut node, mut failures, mut pause) = (self.nodes.next(), 0, PAUSE_MIN);
        while !fixes.is_empty() {
            let wait = match self.attempt(node, fixes).await {
                Ok(answer) => {
                    let late_ms = late_times_ms(fixes, &answer);
                    *fixes = self.settle(fixes, &answer);
                    (self.observe)(Receipt {
                        due,
                        saved: answer.saved,
                        late_ms,
                        settled: fixes.is_empty(),
                    });
                    if fixes.is_empty() {
                        break;
                    }
                    Some(pause)
                }
                Err(error) if error.is_retryable() => {
                    self.tally.lock().retry(fixes.len(), error.to_string());
                    failures += 1;
                    // Another node may take it at once. Wait only when several have not.
                    let asked = error.retry_after().unwrap_or_default();
                    (failures % self.nodes.count().min(3) == 0).then_some(pause.max(asked))
                }
                Err(error) => return Err(error),
            };
            if let Some(wait) = wait {
                sleep(wait).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
            node = self.nodes.after(node).unwrap_or((node + 1) % self.nodes.count());
        }
        Ok(())
    }

    async fn attempt(&self, node: usize, fixes: &FixBatch) -> Result<IngestAnswer, ClientError> {
        let place = self.window.place().await;
        let answer = self.hedged(node, fixes).await;
        match &answer {
            Ok(_) => self.window.answered(),
            Err(ClientError::Unavailable {
                status: Some(StatusCode::TOO_MANY_REQUESTS), ..
            }) => self.window.refused(place),
            Err(_) => {}
        }
        answer
    }

    /// Posts to a node, and also to another if that one has fallen silent. The first answer wins.
    async fn hedged(&self, mut node: usize, fixes: &FixBatch) -> Result<IngestAnswer, ClientError> {
        let body = Bytes::from(body::encode(self.options.body, fixes));
        let mut attempts = FuturesUnordered::new();
        attempts.push(self.post(node, body.clone(), fixes.len()));
        loop {
            tokio::select! {
                Some(answer) = attempts.next() => {
                    return answer;
                }
                () = sleep(HEDGE_CHECK) => {
                    if attempts.len() <= HEDGES_MAX
                        && self.nodes.is_silent(node)
                        && let Some(other) = self.nodes.rescuer(node)
                    {
                        self.tally.lock().hedges += 1;
                        node = other;
                        attempts.push(self.post(node, body.clone(), fixes.len()));
                    }
                }
            }
        }
    }

    async fn post(
        &self,
        node: usize,
        body: Bytes,
        rows: usize,
    ) -> Result<IngestAnswer, ClientError> {
        let content_type = self.options.body.content_type();
        let build = |request: RequestBuilder| {
            request.header(header::CONTENT_TYPE, content_type).body(body).timeout(ATTEMPT_TIMEOUT)
        };
        let client = self.nodes.client();
        self.nodes.asked(node);
        let asked = Instant::now();
        let answer = client.json_once(node, Method::POST, "/v1/positions", build).await;
        self.nodes.answered(node, asked.elapsed(), answer.as_ref().err());
        let answer: IngestAnswer = answer?;
        if !answer.accounts_for(rows) {
            let cause = format!("it does not account for each of the {rows} fixes");
            return Err(ClientError::Unexpected { url: client.url(node).into(), cause });
        }
        Ok(answer)
    }

    /// Counts an answer, and returns the fixes to send again.
    fn settle(&self, fixes: &FixBatch, answer: &IngestAnswer) -> FixBatch {
        self.tally.lock().count(answer);
        let mut again = vec![0; fixes.len()];
        for refusal in &answer.refused {
            again[refusal.index] = usize::from(refusal.status == RefusalStatus::Retry);
        }
        if !again.contains(&1) {
            return FixBatch::default();
        }
        let mut again = again.into_iter();
        fixes.split(2, |_| again.next().unwrap_or_default()).swap_remove(1)
    }
}
