//! A sender such as a carrier writes from the manual. It posts each batch as it arises, to the nodes
//! in turn, and repeats what it is told to after a pause.
//!
//! Unlike [`convoy_client::Sender`], it puts no backlog in order, and no batch waits for another.
//! So the cluster alone decides which fixes wait, and is offered the whole load however much it refuses.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use convoy_client::{
    Client, ClientError, Method, Receipt, RequestBuilder, Rows, SendOptions, SendTally,
};
use convoy_formats::body;
use convoy_service::IngestAnswer;
use convoy_service::stream::Answer;
use convoy_traffic::Live;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::commands::send::PROGRESS_EVERY;

const TIMEOUT: Duration = Duration::from_secs(10);
/// Before rows that were answered `retry` go again. It is what `Retry-After` says in overload.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Before a batch that had no answer goes to the next node.
const FAIL_OVER_PAUSE: Duration = Duration::from_millis(100);
/// Bounds this program's connections and memory. Further batches count as unsent.
const BATCHES_MAX: u32 = 4_000;

pub struct Unordered {
    client: Client,
    options: SendOptions,
    tries: u32,
    observe: Box<dyn Fn(Receipt) + Send + Sync>,
    room: Arc<Semaphore>,
    batches: AtomicUsize,
    tally: Mutex<SendTally>,
}

impl Unordered {
    /// A fix that is not settled after so many tries counts as unsent.
    pub fn new(
        client: Client,
        options: SendOptions,
        tries: u32,
        observe: impl Fn(Receipt) + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            client,
            options,
            tries,
            observe: Box::new(observe),
            room: Arc::new(Semaphore::new(BATCHES_MAX as usize)),
            batches: 0.into(),
            tally: Mutex::default(),
        })
    }

    pub fn tally(&self) -> SendTally {
        self.counts().clone()
    }

    fn counts(&self) -> MutexGuard<'_, SendTally> {
        self.tally.lock().expect("no holder panics")
    }

    /// Sends all the traffic, and waits for the last answers.
    pub async fn drive(self: &Arc<Self>, live: Live) -> Result<()> {
        let offer = |fixes, due_ms| {
            self.offer(Rows::new(fixes, due_ms as u64));
            anyhow::Ok(())
        };
        let send = async {
            live.drive_into(self.options.batch, offer).await?;
            drop(self.room.acquire_many(BATCHES_MAX).await?);
            anyhow::Ok(())
        };
        tokio::select! {
            sent = send => sent?,
            () = self.show_progress() => {}
        }
        eprintln!("{:#}", self.tally());
        Ok(())
    }

    async fn show_progress(&self) {
        loop {
            sleep(PROGRESS_EVERY).await;
            eprintln!("so far: {}", self.tally());
        }
    }

    fn offer(self: &Arc<Self>, rows: Rows) {
        let Ok(room) = self.room.clone().try_acquire_owned() else {
            self.counts().unsent += rows.len() as u64;
            return;
        };
        let sender = self.clone();
        tokio::spawn(async move {
            sender.insist(Arc::new(rows)).await;
            drop(room);
        });
    }

    async fn insist(&self, mut rows: Arc<Rows>) {
        let first_turn = self.batches.fetch_add(1, Relaxed);
        let mut pause = Duration::ZERO;
        for turn in (first_turn..).take(self.tries as usize) {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            match self.post(turn % self.client.node_count(), &rows).await {
                Ok(answer) => {
                    rows = self.settle(rows, answer);
                    pause = RETRY_PAUSE;
                }
                Err(error) => {
                    let mut tally = self.counts();
                    tally.retries += rows.len() as u64;
                    tally.retry_cause = Some(error.to_string());
                    pause = match error {
                        ClientError::Unavailable { retry_after: Some(told), .. } => told,
                        _ => FAIL_OVER_PAUSE,
                    };
                }
            }
            if rows.is_empty() {
                return;
            }
        }
        self.counts().unsent += rows.len() as u64;
    }

    async fn post(&self, node: usize, rows: &Rows) -> Result<IngestAnswer, ClientError> {
        let format = self.options.body;
        let build = |request: RequestBuilder| {
            let request = request.header("content-type", format.content_type());
            request.body(body::encode(format, rows.fixes())).timeout(TIMEOUT)
        };
        self.client.json_once(node, Method::POST, "/v1/positions", build).await
    }

    /// Counts an answer, and returns the rows that are to go again.
    fn settle(&self, rows: Arc<Rows>, answer: IngestAnswer) -> Arc<Rows> {
        assert!(answer.accounts_for(rows.len()), "a node gives each row one fate");
        let answer = Answer::new(0, answer, |_| 0);
        self.counts().count(&answer);
        let receipt = Receipt { rows, refused: answer.refused };
        let mut again = Rows::default();
        if receipt.refused.iter().any(|refused| refused.is_retry()) {
            for ((vehicle, fix, tag), fate) in receipt.rows.iter().zip(receipt.fates()) {
                if fate.is_some_and(|refused| refused.is_retry()) {
                    again.push(vehicle, &fix, tag);
                }
            }
        }
        (self.observe)(receipt);
        Arc::new(again)
    }
}
