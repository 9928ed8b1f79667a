//! Sends fixes until each is saved or finally refused.
//!
//! Every batch is its own task, so one that is stuck delays no other. Sending a fix twice is
//! harmless, which allows both retries on another node and a second try while the first still
//! hangs. What waits for an answer is bounded in bytes.

mod lane;
mod link;
mod nodes;
mod tally;
mod window;

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{FixBatch, Millis};
use convoy_formats::body::{self, BodyFormat};
use convoy_service::{IngestAnswer, RefusalStatus, ServiceError};
use futures::FutureExt;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, StatusCode, header};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::lane::{Lane, WAITING_BYTES_MAX, weight};
use self::link::{Link, Room};
use self::nodes::Nodes;
pub use self::tally::SendTally;
use crate::connect::parse;
use crate::{Client, ClientError};

/// For an answer to begin, and for each piece of it.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const HEDGE_CHECK: Duration = Duration::from_millis(50);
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
    /// The most batches on their way at once, beside as many that the cluster has put off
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
    fresh: Lane,
    put_off: Lane,
    link: Arc<Link>,
    tally: Mutex<SendTally>,
    /// The first answer that no retry can mend, such as a wrong token.
    failure: Mutex<Option<ClientError>>,
    observe: Box<dyn Fn(Receipt) + Send + Sync>,
}

/// Clones share their queue and their tally.
#[derive(Clone)]
pub struct Sender {
    shared: Arc<Shared>,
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
            fresh: Lane::new(options.in_flight as usize),
            put_off: Lane::new(options.in_flight as usize),
            link: Arc::default(),
            tally: Mutex::default(),
            failure: Mutex::default(),
            observe: Box::new(observe),
        };
        Self { shared: Arc::new(shared) }
    }

    pub fn options(&self) -> SendOptions {
        self.shared.options
    }

    pub fn tally(&self) -> SendTally {
        self.shared.tally.lock().clone()
    }

    /// Starts a batch once one of those on their way has ended or been put off, so the cluster
    /// sets the pace. Fails if an earlier batch met a final error, or was given up on.
    pub async fn send(&self, fixes: FixBatch) -> Result<(), ClientError> {
        let share = WAITING_BYTES_MAX / self.shared.options.in_flight;
        let room =
            self.shared.fresh.bytes.clone().acquire_many_owned(weight(&fixes).max(share)).await;
        // The time for retries does not run while the batch waits for the link.
        let on_link = self.shared.link.room(fixes.len()).await;
        self.check()?;
        self.spawn(
            fixes,
            Instant::now(),
            room.expect("the semaphore is never closed"),
            Some(on_link),
        );
        Ok(())
    }

    /// How many fixes the link to the cluster is known to carry at once.
    pub fn allowance(&self) -> usize {
        self.shared.link.allowance()
    }

    /// Makes one attempt, for a caller that keeps track of each fix and retries by itself. It
    /// should hold no more than the [`Self::allowance`].
    pub async fn attempt(&self, fixes: &FixBatch) -> Result<IngestAnswer, ClientError> {
        let _room = self.shared.link.whole_room(fixes.len()).await;
        let node = self.shared.nodes.next();
        self.shared.attempt(node, fixes, None).await
    }

    /// Starts a batch without waiting, whatever has become of earlier ones. If too much is
    /// waiting already, the batch is counted as unsent. Fails if a batch met a final error.
    pub fn offer(&self, fixes: FixBatch, due: Instant) -> Result<(), ClientError> {
        self.check()?;
        match self.shared.fresh.try_hold(&fixes) {
            Some(room) => self.spawn(fixes, due, room, None),
            None => self.shared.tally.lock().unsent += fixes.len() as u64,
        }
        Ok(())
    }

    /// Waits until every batch has ended.
    pub async fn finish(&self) -> Result<(), ClientError> {
        self.shared.fresh.emptied().await;
        self.shared.put_off.emptied().await;
        self.check()
    }

    fn check(&self) -> Result<(), ClientError> {
        self.shared.failure.lock().clone().map_or(Ok(()), Err)
    }

    /// A batch that has waited for its room on the link must not be given up on in silence.
    fn spawn(
        &self,
        mut fixes: FixBatch,
        due: Instant,
        mut room: OwnedSemaphorePermit,
        on_link: Option<Room>,
    ) {
        let (shared, strict) = (self.shared.clone(), on_link.is_some());
        tokio::spawn(async move {
            let give_up_s = shared.options.give_up_s;
            let deadline = due + Duration::from_secs(give_up_s.into());
            let delivery = shared.deliver(&mut fixes, due, &mut room, on_link);
            let failure = match timeout_at(deadline, delivery).await {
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

fn late_times_ms(fixes: &FixBatch, answer: &IngestAnswer) -> Vec<Millis> {
    let late = answer.refused.iter().filter(|refusal| refusal.status == RefusalStatus::Late);
    let times_ms = LazyCell::new(|| fixes.iter().map(|(_, fix)| fix.time_ms).collect::<Vec<_>>());
    late.map(|refusal| times_ms[refusal.index]).collect()
}

/// The first so many fixes, and the rest.
fn cut(fixes: &FixBatch, count: usize) -> (Cow<'_, FixBatch>, FixBatch) {
    if count >= fixes.len() {
        return (Cow::Borrowed(fixes), FixBatch::default());
    }
    let mut rows = 0..;
    let mut parts = fixes.split(2, |_| usize::from(rows.next() >= Some(count)));
    (Cow::Owned(parts.swap_remove(0)), parts.swap_remove(0))
}

impl Shared {
    /// Sends until `fixes` is empty, leaving in it what is not yet settled. `bytes` is its room
    /// in the lane that it is in.
    async fn deliver(
        &self,
        fixes: &mut FixBatch,
        due: Instant,
        bytes: &mut OwnedSemaphorePermit,
        mut room: Option<Room>,
    ) -> Result<(), ClientError> {
        // One that has its room was counted when it was sent.
        let is_offered = room.is_none();
        let mut turn = if is_offered { Some(self.in_flight.acquire().await) } else { None };
        let mut is_put_off = false;
        let (mut node, mut failures, mut pause) = (None, 0, PAUSE_MIN);
        while !fixes.is_empty() {
            // Before the link's queue, which is shared with new batches.
            let place = if is_put_off { Some(self.put_off.window.place().await) } else { None };
            let room = match room.take() {
                Some(room) => room,
                None => self.link.room(fixes.len()).await,
            };
            let (sent, rest) = cut(fixes, room.fixes);
            let asked = node.unwrap_or_else(|| self.nodes.next());
            let answer = self.attempt(asked, &sent, place).await;
            drop(room);
            let (wait, is_passed_over) = match answer {
                Ok(answer) => {
                    let late_ms = late_times_ms(&sent, &answer);
                    *fixes = self.settle(&sent, &answer);
                    let wait = (!fixes.is_empty()).then_some(pause);
                    fixes.append(&rest);
                    (self.observe)(Receipt {
                        due,
                        saved: answer.saved,
                        late_ms,
                        settled: fixes.is_empty(),
                    });
                    if fixes.is_empty() {
                        break;
                    }
                    let mut reasons = answer.refused.iter().map(|it| it.reason.as_str());
                    (wait, rest.is_empty() && reasons.any(ServiceError::is_put_off))
                }
                Err(error) if error.is_retryable() => {
                    self.tally.lock().retry(sent.len(), error.to_string());
                    failures += 1;
                    // Another node may take it at once. Wait only when several have not.
                    let asked = error.retry_after().unwrap_or_default();
                    let wait =
                        (failures % self.nodes.count().min(3) == 0).then_some(pause.max(asked));
                    // That is the answer if every fix of a request is put off.
                    (wait, wait.is_some() && ServiceError::is_put_off(&error.to_string()))
                }
                Err(error) => return Err(error),
            };
            if is_passed_over && !is_put_off {
                match self.put_off.try_hold(fixes) {
                    Some(held) => {
                        (*bytes, is_put_off) = (held, true);
                        drop(turn.take());
                    }
                    None if is_offered => break,
                    None => {}
                }
            }
            if let Some(wait) = wait {
                sleep(wait).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
            node = self.nodes.after(asked).or(Some((asked + 1) % self.nodes.count()));
        }
        Ok(())
    }

    /// Fixes that were put off bring their place in that lane's window.
    async fn attempt(
        &self,
        node: usize,
        fixes: &FixBatch,
        place: Option<SemaphorePermit<'_>>,
    ) -> Result<IngestAnswer, ClientError> {
        let is_put_off = place.is_some();
        let (window, place) = match place {
            Some(place) => (&self.put_off.window, place),
            None => (&self.fresh.window, self.fresh.window.place().await),
        };
        let asked = Instant::now();
        let answer = self.hedged(node, fixes, is_put_off).await;
        // Such batches can be thousands, and would be refused as fast as a node can read them.
        let rest = answer.as_ref().err().and_then(ClientError::retry_after).filter(|_| is_put_off);
        match answer.as_ref().map_err(ClientError::status) {
            Ok(_) => {
                window.answered();
                self.link.carried(fixes.len(), asked.elapsed());
            }
            Err(Some(StatusCode::SERVICE_UNAVAILABLE)) => {
                self.link.carried(fixes.len(), asked.elapsed());
                // A slow refusal has waited for a leader, and needs no brake.
                if rest.is_some_and(|rest| asked.elapsed() < rest) {
                    window.refused(place, rest);
                }
            }
            Err(Some(StatusCode::TOO_MANY_REQUESTS)) => window.refused(place, rest),
            Err(_) if asked.elapsed() >= ATTEMPT_TIMEOUT => self.link.timed_out(),
            Err(_) => {}
        }
        answer
    }

    /// Posts to a node, and also to another if that one has fallen silent. The first answer wins.
    async fn hedged(
        &self,
        node: usize,
        fixes: &FixBatch,
        is_put_off: bool,
    ) -> Result<IngestAnswer, ClientError> {
        let (body, began) = (Bytes::from(body::encode(self.options.body, fixes)), Instant::now());
        let rescuers = |asked: &[usize]| {
            let mut others = self.nodes.rescuers(asked);
            // A slow link makes every node silent, and a repeat would only slow it further.
            if !others.is_empty() && began.elapsed() < 2 * self.link.round_trip() {
                others.clear();
            }
            others
        };
        let post = |to| {
            if to != node {
                self.tally.lock().hedges += 1;
            }
            // A failure ends the race too, since the batch then goes on to the next fit node.
            self.post(to, body.clone(), fixes.len(), is_put_off).map(Ok)
        };
        self.nodes.client().race(&[node], HEDGE_CHECK, rescuers, post).await?
    }

    async fn post(
        &self,
        node: usize,
        body: Bytes,
        rows: usize,
        is_put_off: bool,
    ) -> Result<IngestAnswer, ClientError> {
        let client = self.nodes.client();
        self.nodes.asked(node);
        let asked = Instant::now();
        let answer = self.exchange(node, body).await;
        // To refuse such fixes again says nothing about the node.
        let fault = answer.as_ref().err().filter(|it| !is_put_off || it.status().is_none());
        self.nodes.answered(node, asked.elapsed(), fault);
        let answer: IngestAnswer = answer?;
        if !answer.accounts_for(rows) {
            let cause = format!("it does not account for each of the {rows} fixes");
            return Err(ClientError::Unexpected { url: client.url(node).into(), cause });
        }
        Ok(answer)
    }

    /// An answer that lists many refusals is longer than its request, and may take any time.
    async fn exchange(&self, node: usize, body: Bytes) -> Result<IngestAnswer, ClientError> {
        let (client, content_type) = (self.nodes.client(), self.options.body.content_type());
        let url = client.url(node);
        let silent = |_| ClientError::unanswered(url, "no answer in time");
        let build = |it: RequestBuilder| it.header(header::CONTENT_TYPE, content_type).body(body);
        let request = client.request_once(node, Method::POST, "/v1/positions", build);
        let (mut response, mut json) =
            (timeout(ATTEMPT_TIMEOUT, request).await.map_err(silent)??, Vec::new());
        loop {
            let piece = timeout(ATTEMPT_TIMEOUT, response.chunk()).await.map_err(silent)?;
            match piece.map_err(|error| ClientError::transport(url, error))? {
                Some(piece) => json.extend_from_slice(&piece),
                None => return parse(url, &json),
            }
        }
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
