//! A webhook receiver with several endpoints: steady ones, some that often fail, and a dead one.
//!
//! It verifies each message's ID and signature, and keeps the first copy of each that it accepts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode};
use base64::prelude::*;
use convoy_core::Slice;
use hmac::{Hmac, Mac};
use reqwest::Method;
use serde_json::{Value, json};
use sha2::Sha256;
use tokio::net::TcpListener;

use super::Recorder;
use super::feed::Place;
use crate::promise::Promise;

const KEY: &[u8] = b"a key that only fault tests use.";
const FLAKY_FAILS_EVERY: u64 = 40;
const ALERTS: &[&str] = &["convoy", "route", "pace", "silent"];

#[derive(Clone, Copy, PartialEq)]
enum Temper {
    Steady,
    Flaky,
    /// It takes nothing until the faults are over.
    Dead,
}

#[derive(Clone, Copy)]
pub struct Endpoint {
    pub name: &'static str,
    pub kinds: &'static [&'static str],
    pub every_change: bool,
    pub warnings: bool,
    parallel: u32,
    temper: Temper,
}

pub const STEADY: Endpoint = Endpoint {
    name: "steady",
    kinds: ALERTS,
    every_change: false,
    warnings: false,
    parallel: 1,
    temper: Temper::Steady,
};
const PARALLEL: Endpoint = Endpoint {
    name: "parallel",
    every_change: true,
    warnings: true,
    parallel: 16,
    temper: Temper::Flaky,
    ..STEADY
};
const ENDPOINTS: [Endpoint; 4] = [
    STEADY,
    Endpoint { name: "flaky", every_change: true, temper: Temper::Flaky, ..STEADY },
    PARALLEL,
    Endpoint { name: "dead", temper: Temper::Dead, ..STEADY },
];
/// One message at a time cannot keep up with all the events of a large fleet.
const EVERYTHING: Endpoint = Endpoint {
    name: "everything",
    kinds: &["convoy", "stationary", "crowd", "route", "pace", "silent"],
    every_change: true,
    ..STEADY
};

#[derive(Clone)]
pub struct Inbox {
    pub endpoint: Endpoint,
    /// It was asked for the slices after this one.
    pub after: Slice,
    /// Each event's `data`, as it first came.
    pub messages: BTreeMap<Place, Value>,
    /// Likewise for the alerts that have no event, by slice and message ID.
    pub asides: BTreeMap<(Slice, String), Value>,
    pub repeats: u64,
    latest: Option<Place>,
    calls: u64,
}

impl Inbox {
    pub fn new(endpoint: Endpoint, after: Slice) -> Self {
        let (messages, asides) = Default::default();
        Self { endpoint, after, messages, asides, repeats: 0, latest: None, calls: 0 }
    }

    pub fn accept(&mut self, place: Place, data: Value) -> Result<()> {
        if let Some(first) = self.messages.get(&place) {
            self.repeats += 1;
            ensure!(event_of(first).eq(event_of(&data)), "{first:.300} came again as {data:.300}");
            return Ok(());
        }
        let (latest, is_released) = (self.latest, data.get("released").is_some());
        self.messages.insert(place, data);
        self.latest = latest.max(Some(place));
        // An incident has at most one event in a slice, so the slices' order is also each incident's.
        let is_in_order = latest.is_none_or(|latest| {
            latest < place || self.endpoint.parallel > 1 && latest.0 == place.0
        });
        ensure!(is_released || is_in_order, "{place:?} first came after {latest:?}");
        Ok(())
    }

    /// Takes a message whose signature is right.
    fn take(&mut self, cluster: &str, id: &str, mut message: Value) -> Result<()> {
        let data = message["data"].take();
        let slice = data["slice"].as_i64().with_context(|| format!("{id} has no slice"))?;
        let rest = id.strip_prefix(&format!("{cluster}_{slice}_"));
        let rest = rest.with_context(|| format!("a message of slice {slice} has the ID {id}"))?;
        if let Some(index) = data["index"].as_u64() {
            ensure!(rest == index.to_string(), "{slice}.{index} has the ID {id}");
            return self.accept((slice, index.try_into()?), data);
        }
        let is_silence = data["type"].as_str().is_some_and(|it| it.starts_with("silence."));
        let is_concern = message["assessment"]["concern"].is_string();
        ensure!(is_silence || is_concern, "{id} has no index, and is no concern: {data:.300}");
        let first = self.asides.entry((slice, id.into())).or_insert_with(|| data.clone());
        ensure!(event_of(first).eq(event_of(&data)), "{first:.300} came again as {data:.300}");
        Ok(())
    }
}

/// A message's fields, but for those that tell of the time of sending.
fn event_of(data: &Value) -> impl Iterator<Item = (&String, &Value)> {
    let fields = data.as_object().into_iter().flatten();
    fields.filter(|(name, _)| !["released", "zones"].contains(&name.as_str()))
}

/// Listens on a host that the nodes can reach, and subscribes.
pub async fn subscribe(recorder: &Arc<Recorder>, host: &str, everything: bool) -> Result<()> {
    let listener = TcpListener::bind((host, 0)).await.context("listening for webhooks")?;
    let (address, after) = (listener.local_addr()?, recorder.published());
    let router = axum::Router::new().route("/{name}", axum::routing::post(receive));
    let router = router.layer(DefaultBodyLimit::disable()).with_state(recorder.clone());
    tokio::spawn(axum::serve(listener, router).into_future());
    for endpoint in ENDPOINTS.into_iter().chain(everything.then_some(EVERYTHING)) {
        let Endpoint { name, kinds, every_change, warnings, parallel, .. } = endpoint;
        recorder.inboxes.lock().push(Inbox::new(endpoint, after));
        let body = json!({
            "url": format!("http://{address}/{name}"),
            "filter": {"kinds": kinds, "every_change": every_change, "warnings": warnings},
            "parallel": parallel,
            "secret": format!("whsec_{}", BASE64_STANDARD.encode(KEY)),
            "allow_plain_http": true,
            "after": after.to_string(),
        });
        recorder.nodes.insist(Method::PUT, &format!("/v1/webhooks/{name}"), &body).await?;
    }
    Ok(())
}

async fn receive(
    State(recorder): State<Arc<Recorder>>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: String,
) -> StatusCode {
    let message = open(&headers, &body);
    let mut inboxes = recorder.inboxes.lock();
    let Some(inbox) = inboxes.iter_mut().find(|inbox| inbox.endpoint.name == name) else {
        return StatusCode::NOT_FOUND;
    };
    inbox.calls += 1;
    match inbox.endpoint.temper {
        Temper::Flaky if inbox.calls % FLAKY_FAILS_EVERY == 1 => StatusCode::INTERNAL_SERVER_ERROR,
        Temper::Dead if !recorder.faults_are_over.load(Relaxed) => StatusCode::SERVICE_UNAVAILABLE,
        _ => {
            if let Err(error) = message.and_then(|(id, it)| inbox.take(&recorder.cluster, id, it)) {
                recorder.findings.add(Promise::Delivered, || format!("{name}: {error:#}"));
            }
            StatusCode::NO_CONTENT
        }
    }
}

fn open<'a>(headers: &'a HeaderMap, body: &str) -> Result<(&'a str, Value)> {
    let header = |name| headers.get(name).and_then(|it| it.to_str().ok()).context(name);
    let (id, timestamp) = (header("webhook-id")?, header("webhook-timestamp")?);
    let mac = Hmac::<Sha256>::new_from_slice(KEY)?.chain_update(format!("{id}.{timestamp}.{body}"));
    let signature = format!("v1,{}", BASE64_STANDARD.encode(mac.finalize().into_bytes()));
    let is_signed = header("webhook-signature")?.split(' ').any(|given| given == signature);
    ensure!(is_signed, "{id} has a wrong signature");
    let message: Value = serde_json::from_str(body)?;
    ensure!(message["data"].is_object(), "{id} has no data");
    Ok((id, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeats_and_released_events_may_come_out_of_order() {
        let mut inbox = Inbox::new(STEADY, 0);
        inbox.accept((1, 0), json!({})).unwrap();
        inbox.accept((3, 0), json!({})).unwrap();
        inbox.accept((1, 0), json!({})).unwrap();
        inbox.accept((2, 0), json!({"released": {}})).unwrap();
        assert!(inbox.accept((2, 1), json!({})).is_err());
    }

    #[test]
    fn parallel_messages_may_overtake_only_within_a_slice() {
        let mut inbox = Inbox::new(PARALLEL, 0);
        inbox.accept((2, 1), json!({})).unwrap();
        inbox.accept((2, 0), json!({})).unwrap();
        assert!(inbox.accept((1, 0), json!({})).is_err());
    }

    #[test]
    fn a_repeat_must_be_the_same_event() {
        let mut inbox = Inbox::new(STEADY, 0);
        inbox.accept((1, 0), json!({"vehicles": ["a"]})).unwrap();
        inbox.accept((1, 0), json!({"vehicles": ["a"], "released": {}})).unwrap();
        assert!(inbox.accept((1, 0), json!({"vehicles": ["a", "b"]})).is_err());
    }
}
