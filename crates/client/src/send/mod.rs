//! Sends fixes until each is saved or finally refused.
//!
//! Every batch is its own task, so one that is stuck delays no other. Sending a fix twice is
//! harmless, which allows both retries on another node and a second try while the first still
//! hangs. What waits for an answer is bounded in bytes.

mod backlog;
mod lane;
mod link;
mod nodes;
mod parcel;
mod precedence;
mod tally;
mod window;

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::FixBatch;
use convoy_formats::body::{self, BodyFormat};
use convoy_service::{IngestAnswer, RefusalStatus, ServiceError};
use futures::{FutureExt, poll};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, StatusCode, header};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::backlog::Backlog;
use self::lane::{Lane, WAITING_BYTES_MAX, weight};
use self::link::{Link, Room};
use self::nodes::Nodes;
pub use self::parcel::Receipt;
use self::parcel::{Parcel, cut};
use self::precedence::{Aside, Precedence};
pub use self::tally::SendTally;
use crate::connect::parse;
use crate::{Client, ClientError};

/// For an answer to begin, and for each piece of it.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that has read a request waits longer than this for its shards' leaders.
const UNREAD_TIME_MAX: Duration = Duration::from_millis(1_500);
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

/// Leave to send a batch's first request.
struct Start<'a> {
    /// Its place among the batches on their way, unless it was counted by its bytes.
    turn: Option<SemaphorePermit<'a>>,
    room: Room,
    place: SemaphorePermit<'a>,
}

struct Shared {
    nodes: Arc<Nodes>,
    options: SendOptions,
    in_flight: Semaphore,
    /// Held by the first of the offered batches that wait.
    line: tokio::sync::Mutex<()>,
    backlog: Mutex<Backlog>,
    fresh: Lane,
    put_off: Lane,
    precedence: Precedence,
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
            line: Default::default(),
            backlog: Mutex::default(),
            fresh: Lane::new(options.in_flight as usize),
            put_off: Lane::new(options.in_flight as usize),
            precedence: Precedence::default(),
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
    /// sets the pace. Fails if an earlier batch met a final error, or was given up on
    /// without having been put off.
    pub async fn send(&self, fixes: FixBatch) -> Result<(), ClientError> {
        let share = WAITING_BYTES_MAX / self.shared.options.in_flight;
        let room =
            self.shared.fresh.bytes.clone().acquire_many_owned(weight(&fixes).max(share)).await;
        self.shared.precedence.give_way().await;
        // The time for retries does not run while the batch waits for the link.
        let on_link = self.shared.link.room(fixes.len()).await;
        self.check()?;
        let (shared, parcel) = (self.shared.clone(), Parcel::new(fixes, Instant::now()));
        let bytes = room.expect("the semaphore is never closed");
        tokio::spawn(async move {
            let place = shared.fresh.window.place().await;
            shared.see_through(parcel, bytes, Start { turn: None, room: on_link, place }).await;
        });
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
        let place = self.shared.fresh.window.place().await;
        self.shared.attempt(node, fixes, place, false).await
    }

    /// Starts a batch without waiting, whatever has become of earlier ones. If too much is
    /// waiting already, the batch is counted as unsent. Fails if a batch met a final error.
    pub fn offer(&self, fixes: FixBatch, due: Instant) -> Result<(), ClientError> {
        self.check()?;
        let (shared, Some(bytes)) = (self.shared.clone(), self.shared.fresh.try_hold(&fixes))
        else {
            self.shared.tally.lock().unsent += fixes.len() as u64;
            return Ok(());
        };
        tokio::spawn(async move {
            let (parcel, start) = shared.line_up(fixes, due).await;
            shared.see_through(parcel, bytes, start).await;
        });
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
}

/// Whether this is a 503 such as a node that is starting or leaving gives before it reads the body.
fn may_be_unread(answer: &Result<IngestAnswer, ClientError>, took: Duration) -> bool {
    answer.as_ref().is_err_and(|error| {
        error.status() == Some(StatusCode::SERVICE_UNAVAILABLE)
            && took < UNREAD_TIME_MAX
            && !error.is_put_off()
    })
}

/// Whether a row's reason is that its shard is unavailable, and not overloaded.
fn is_outage(reason: &str) -> bool {
    reason.starts_with(&ServiceError::Unavailable(String::new()).to_string())
}

impl Shared {
    /// Waits until an offered batch may start, and gives the fixes that it is to carry.
    async fn line_up(&self, fixes: FixBatch, due: Instant) -> (Parcel, Start<'_>) {
        let count = fixes.len();
        let mut start = pin!(async {
            // The others wait here, so that no repeat queues behind them.
            let _first = self.line.lock().await;
            let turn = self.in_flight.acquire().await.expect("the semaphore is never closed");
            self.precedence.give_way().await;
            let room = self.link.room(count).await;
            Start { turn: Some(turn), room, place: self.fresh.window.place().await }
        });
        if let Poll::Ready(start) = poll!(&mut start) {
            return (Parcel::new(fixes, due), start);
        }
        self.backlog.lock().add(&fixes, due);
        drop(fixes);
        let start = start.await;
        (self.backlog.lock().take(count), start)
    }

    /// Delivers a batch or gives up on it. That ends the sender, unless this is a live load or the
    /// cluster has put off just these fixes.
    async fn see_through(
        &self,
        mut parcel: Parcel,
        mut bytes: OwnedSemaphorePermit,
        start: Start<'_>,
    ) {
        let (give_up_s, is_offered) = (self.options.give_up_s, start.turn.is_some());
        let Some(due) = parcel.last_due() else { return };
        let deadline = due + Duration::from_secs(give_up_s.into());
        let mut is_put_off = false;
        let delivery = self.deliver(&mut parcel, &mut bytes, &mut is_put_off, start);
        let failure = match timeout_at(deadline, delivery).await {
            Ok(delivered) => delivered.err(),
            Err(_) if is_offered || is_put_off => None,
            Err(_) => {
                let cause = self.tally.lock().retry_cause.clone();
                Some(ClientError::GaveUp { after_s: give_up_s, cause })
            }
        };
        self.tally.lock().unsent += parcel.fixes.len() as u64;
        if let Some(failure) = failure {
            self.failure.lock().get_or_insert(failure);
        }
    }

    /// Sends until the parcel is empty, leaving in it what is not yet settled. `bytes` is its room
    /// in the lane that it is in.
    async fn deliver(
        &self,
        parcel: &mut Parcel,
        bytes: &mut OwnedSemaphorePermit,
        is_put_off: &mut bool,
        Start { mut turn, room, place }: Start<'_>,
    ) -> Result<(), ClientError> {
        let (is_offered, mut first) = (turn.is_some(), Some((room, place)));
        let (mut node, mut failures, mut pause) = (None, Vec::new(), PAUSE_MIN);
        let mut aside: Option<Aside> = None;
        while !parcel.fixes.is_empty() {
            let count = parcel.fixes.len();
            let (room, place) = match first.take() {
                Some(first) => first,
                // Before the link's queue, which is shared with new batches.
                None if *is_put_off => {
                    let ticket = self.precedence.turn(parcel.oldest_ms()).await;
                    let place = self.put_off.window.place().await;
                    drop(ticket);
                    (self.link.room(count).await, place)
                }
                None => (self.link.room(count).await, self.fresh.window.place().await),
            };
            let asked = node.unwrap_or_else(|| self.nodes.next());
            let (sent, _) = cut(&parcel.fixes, room.fixes.min(self.nodes.fixes_max(asked)));
            let (began, saved_before) = (Instant::now(), self.tally.lock().saved);
            let (answer, sent) = (self.attempt(asked, &sent, place, *is_put_off).await, sent.len());
            drop(room);
            if let Some(aside) = &aside {
                let (saved, settled) = answer.as_ref().map_or((0, 0), |it| {
                    let finals = it.refused.iter().filter(|it| it.status != RefusalStatus::Retry);
                    (it.saved, it.saved + finals.count())
                });
                aside.repeated(sent, saved, settled);
            }
            let was_read = !may_be_unread(&answer, began.elapsed());
            // An outage is that of some shards only if other fixes are saved meanwhile.
            let others_are_saved = || self.tally.lock().saved > saved_before;
            let (wait, is_passed_over) = match answer {
                Ok(answer) => {
                    self.tally.lock().count(&answer);
                    parcel.settle(&answer).into_iter().for_each(&self.observe);
                    if parcel.fixes.is_empty() {
                        break;
                    }
                    let to_retry = parcel.fixes.len() - (count - sent);
                    let is_passed_over = answer.refused.iter().any(|it| {
                        ServiceError::is_put_off(&it.reason)
                            || (is_outage(&it.reason) && others_are_saved())
                    });
                    if is_passed_over {
                        parcel.rotate(to_retry);
                    }
                    ((to_retry > 0).then_some(pause), sent == count && is_passed_over)
                }
                Err(error) if error.is_retryable() => {
                    self.tally.lock().retry(sent, error.to_string());
                    let is_partial_outage = was_read
                        && error.status() == Some(StatusCode::SERVICE_UNAVAILABLE)
                        && others_are_saved();
                    if error.is_put_off() || is_partial_outage {
                        parcel.rotate(sent);
                    }
                    failures.push(error);
                    // Another node may take it at once. Wait only when several have not.
                    if failures.len() < self.nodes.count().min(3) {
                        (None, false)
                    } else {
                        let round = std::mem::take(&mut failures);
                        let asked = round.iter().filter_map(ClientError::retry_after).max();
                        let mut wait = pause.max(asked.unwrap_or_default());
                        // The first repeats may be of fixes with little time left.
                        if pause == PAUSE_MAX {
                            wait += self.nodes.stagger();
                        }
                        (Some(wait), is_partial_outage || round.iter().any(ClientError::is_put_off))
                    }
                }
                Err(error) => return Err(error),
            };
            if is_passed_over && !*is_put_off {
                match self.put_off.try_hold(&parcel.fixes) {
                    Some(held) => {
                        (*bytes, *is_put_off) = (held, true);
                        aside = Some(self.precedence.set_aside());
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

    /// `place` is in the window of the fixes' lane.
    async fn attempt(
        &self,
        node: usize,
        fixes: &FixBatch,
        place: SemaphorePermit<'_>,
        is_put_off: bool,
    ) -> Result<IngestAnswer, ClientError> {
        let window = if is_put_off { &self.put_off.window } else { &self.fresh.window };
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
                if !may_be_unread(&answer, asked.elapsed()) {
                    self.link.carried(fixes.len(), asked.elapsed());
                }
                // A slow refusal in an outage has waited for a leader, and needs no brake.
                let is_no_outage = answer.as_ref().is_err_and(ClientError::is_put_off);
                if rest.is_some_and(|rest| is_no_outage || asked.elapsed() < rest) {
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
        self.nodes.note_shut(node, may_be_unread(&answer, asked.elapsed()));
        let answer = answer?;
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
}
