//! Posts messages until the receiver has taken each, within a sliding window.
//!
//! The cursor passes a message only when all before it are taken, so a successor repeats at most a
//! window more than it would with one message at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use convoy_service::Result;
use convoy_service::wire::Cursor;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::watch;
use tokio::time::sleep;

use super::lane::{Gate, Post};
use super::message::{Message, Receipt};
use super::send::Sender;
use super::state::State;
use super::timeline::Timeline;
use super::voided::Voiding;

pub const RETRY_GAP_FIRST: Duration = Duration::from_millis(100);
const RETRY_GAP_MAX: Duration = Duration::from_secs(15);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(300);

pub struct Delivery {
    pub sender: Sender,
    pub timeline: Arc<Timeline>,
    /// The size of the window.
    pub parallel: usize,
    pub gate: Arc<Gate>,
}

impl Delivery {
    /// Tries until the receiver has taken the notice that it is owed, from either lane.
    pub async fn void(&self, state: &mut State<'_>, voiding: &Voiding) -> Result<()> {
        let post = |it: Post| async move { self.sender.post(&it.id, &it.body).await };
        let attempt = || async {
            let _turn = self.gate.acquire().await;
            voiding.tell(post).await
        };
        let mut gap = RETRY_GAP_FIRST;
        while let Err(failure) = attempt().await {
            note_failure(state, failure.cause, Vec::new()).await?;
            back_off(&mut gap, failure.retry_after).await;
        }
        note_taken(state, Receipt::default());
        Ok(())
    }

    /// Starts the messages in order, and never two of one incident at once.
    pub async fn deliver(
        &self,
        state: &mut State<'_>,
        messages: &mut (dyn Iterator<Item = Message> + Send),
    ) -> Result<()> {
        let (failures, mut latest_failure) = watch::channel(String::new());
        let (mut window, mut in_flight) =
            (FuturesOrdered::new(), VecDeque::<(_, Option<_>)>::new());
        let mut waiting = messages.peekable();
        loop {
            while window.len() < self.parallel
                && let Some(message) =
                    waiting.next_if(|next| in_flight.iter().all(|it| it.0 != next.incident))
            {
                let released = message.receipt.released;
                if released.is_some_and(|it| state.progress.skipped.contains(&it)) {
                    state.learn(message.receipt.learnt);
                    continue;
                }
                in_flight.push_back((message.incident.clone(), released));
                window.push_back(self.post(message, &failures));
            }
            tokio::select! {
                biased;
                taken = window.next() => {
                    let Some(receipt) = taken else { return Ok(()) };
                    in_flight.pop_front();
                    note_taken(state, receipt);
                    state.save_if_due().await?;
                }
                _ = latest_failure.changed() => {
                    let cause = latest_failure.borrow_and_update().clone();
                    note_failure(state, cause, in_flight.iter().filter_map(|it| it.1).collect()).await?;
                }
            }
        }
    }

    /// Tries until the receiver takes the message.
    async fn post(&self, message: Message, failures: &watch::Sender<String>) -> Receipt {
        let (id, mut gap) = (message.webhook_id(&self.timeline.descent), RETRY_GAP_FIRST);
        let attempt = || async {
            let _turn = self.gate.acquire().await;
            self.sender.post(&id, &message.body).await
        };
        while let Err(failure) = attempt().await {
            failures.send_replace(failure.cause);
            back_off(&mut gap, failure.retry_after).await;
        }
        message.receipt
    }
}

pub async fn back_off(gap: &mut Duration, asked: Option<Duration>) {
    sleep(next_wait(gap, asked)).await;
}

/// About `gap`, or as long as the receiver has asked. It lengthens the gap.
pub fn next_wait(gap: &mut Duration, asked: Option<Duration>) -> Duration {
    let asked = asked.unwrap_or_default().min(RETRY_AFTER_MAX);
    let wait = gap.mul_f64(rand::random_range(0.8..1.0)).max(asked);
    *gap = (*gap * 2).min(RETRY_GAP_MAX);
    wait
}

fn note_taken(state: &mut State, receipt: Receipt) {
    state.progress.delivered += 1;
    state.learn(receipt.learnt);
    if let Some(cursor) = receipt.cursor {
        state.progress.reach(cursor);
    }
    if state.progress.clear_problem() {
        tracing::info!(webhook = state.name, "delivering again");
    }
}

pub(super) async fn note_failure(
    state: &mut State<'_>,
    cause: String,
    releasing: Vec<Cursor>,
) -> Result<()> {
    if state.progress.problem.as_ref() == Some(&cause) && state.progress.releasing == releasing {
        return Ok(());
    }
    tracing::warn!(webhook = state.name, cause, "cannot deliver");
    (state.progress.problem, state.progress.releasing) = (Some(cause), releasing);
    state.save().await
}
