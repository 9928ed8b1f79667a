//! Posts messages until the receiver has taken each, within a sliding window.
//!
//! The cursor passes a message only when all before it are taken, so a successor repeats at most a
//! window more than it would with one message at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::time::rfc3339;
use convoy_core::{Event, SliceEvents};
use convoy_service::wire::Cursor;
use convoy_service::{Charter, Result};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::sleep;

use super::policy::Notice;
use super::send::Sender;
use super::state::State;
use crate::board::incident::IncidentId;
use crate::rules::Rules;

const RETRY_GAP_FIRST: Duration = Duration::from_millis(100);
const RETRY_GAP_MAX: Duration = Duration::from_secs(15);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(300);

pub struct Delivery {
    pub charter: Arc<Charter>,
    pub sender: Sender,
    /// The size of the window.
    pub parallel: usize,
}

impl Delivery {
    /// Starts the messages in order, and never two of one incident at once.
    pub async fn deliver(
        &self,
        state: &mut State<'_>,
        rules: &Rules,
        messages: Vec<(&Event, Notice)>,
    ) -> Result<()> {
        let (failures, mut latest_failure) = watch::channel(String::new());
        let (mut window, mut incidents) = (FuturesOrdered::new(), VecDeque::new());
        let mut waiting = messages.into_iter().peekable();
        loop {
            while window.len() < self.parallel
                && let Some((event, notice)) =
                    waiting.next_if(|it| !incidents.contains(&IncidentId::of(it.0)))
            {
                incidents.push_back(IncidentId::of(event));
                window.push_back(self.post(self.body(rules, event, &notice), notice, &failures));
            }
            tokio::select! {
                biased;
                taken = window.next() => {
                    let Some(notice) = taken else { return Ok(()) };
                    incidents.pop_front();
                    note_taken(state, &notice);
                    state.save_if_due().await?;
                }
                _ = latest_failure.changed() => {
                    let cause = latest_failure.borrow_and_update().clone();
                    note_failure(state, cause).await?;
                }
            }
        }
    }

    fn body(&self, rules: &Rules, event: &Event, notice: &Notice) -> Vec<u8> {
        let (settings, mut line) = (&self.charter.settings, Vec::new());
        SliceEvents { slice: notice.slice, events: vec![event.clone()] }
            .write_lines(settings, &mut line);
        let mut data: Value = serde_json::from_slice(&line).expect("an event's line is JSON");
        data["index"] = notice.index.into();
        data["vehicles"] = json!(notice.vehicles);
        data["zones"] = rules.zones_at(event.place()).into();
        if let Some(place) = notice.released_at {
            data["released"] = json!({ "lat": place.lat(), "lon": place.lon() });
        }
        let timestamp = rfc3339(settings.end_of(notice.slice));
        json!({ "type": event.type_name(), "timestamp": timestamp, "data": data })
            .to_string()
            .into_bytes()
    }

    /// Tries until the receiver takes the message.
    async fn post(
        &self,
        body: Vec<u8>,
        notice: Notice,
        failures: &watch::Sender<String>,
    ) -> Notice {
        let id = format!("{}_{}_{}", self.charter.cluster, notice.slice, notice.index);
        let mut gap = RETRY_GAP_FIRST;
        while let Err(failure) = self.sender.post(&id, &body).await {
            failures.send_replace(failure.cause);
            let asked = failure.retry_after.unwrap_or_default().min(RETRY_AFTER_MAX);
            sleep(gap.mul_f64(rand::random_range(0.8..1.0)).max(asked)).await;
            gap = (gap * 2).min(RETRY_GAP_MAX);
        }
        notice
    }
}

fn note_taken(state: &mut State, notice: &Notice) {
    state.progress.delivered += 1;
    if notice.released_at.is_none() {
        state.progress.after = Cursor { slice: notice.slice, index: Some(notice.index) };
    }
    if state.progress.problem.take().is_some() {
        tracing::info!(webhook = state.name, "delivering again");
    }
}

async fn note_failure(state: &mut State<'_>, cause: String) -> Result<()> {
    if state.progress.problem.as_ref() == Some(&cause) {
        return Ok(());
    }
    tracing::warn!(webhook = state.name, cause, "cannot deliver");
    state.progress.problem = Some(cause);
    state.save().await
}
