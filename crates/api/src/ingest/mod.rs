//! Taking positions: admit, read, parse, save, answer.
//!
//! Every way in ends in [`save`], so a row has the same fate and the same reason on each. A node
//! that cannot take a body says so before it reads any of it.

mod alarms;
mod deferrals;
pub mod positions;
pub mod refusals;
mod repeats;
pub mod stream;
pub mod trackers;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use convoy_core::{Millis, Verdict};
use convoy_formats::body::Parsed;
use convoy_service::{Code, IngestAnswer, Ingested, Refusal, ServiceError};
use futures::TryFutureExt;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use crate::{Api, ApiError, Lane, Limits, Places};
use alarms::Rescue;
use upload::Received;

/// A body of this size is parsed in a millisecond or two, which saves two wake-ups of other threads.
const INLINE_BYTES_MAX: usize = 512 << 10;
const INLINE_REFUSALS_MAX: usize = 64;
/// About what a row takes in an answer, should it be refused.
const ANSWER_BYTES_PER_ROW: usize = 128;

pub struct Gateway {
    limits: Limits,
    pub bytes: Places,
    unparsed: Places,
    parsers: Lane,
    deferrals: deferrals::Deferrals,
    refusals: refusals::Memory,
    pub unreadable_rows: Counter,
    pub lost_alarms: Counter,
}

impl Gateway {
    pub fn new(limits: Limits) -> Self {
        let places = |count, what| Places::with_patience(count, what, limits.patience);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            bytes: places(limits.bytes_in_flight_max, "bytes of positions"),
            unparsed: places(limits.unparsed_bytes_max, "bytes of unparsed positions"),
            parsers: Lane::new(cores),
            deferrals: deferrals::Deferrals::new(cores),
            refusals: refusals::Memory::default(),
            unreadable_rows: Counter::default(),
            lost_alarms: Counter::default(),
            limits,
        }
    }
}

/// Whether requests to this path bring positions.
pub fn is_upload(path: &str) -> bool {
    matches!(
        path.trim_start_matches("/v1").split('/').nth(1),
        Some("positions" | "osmand" | "traccar")
    )
}

/// When a row that must be sent again fails the whole request.
#[derive(Clone, Copy, PartialEq)]
enum PushBack {
    /// For senders that ask for each row's status.
    Never,
    IfNothingStored,
    /// For senders that read only the status code.
    Always,
}

/// Parses a body with `parse`, saves its fixes and answers.
fn save(
    api: &Arc<Api>,
    received: Received,
    push_back: PushBack,
    parse: impl FnOnce(&[u8]) -> Result<Parsed, ApiError> + Send + 'static,
) -> impl Future<Output = Result<Response, ApiError>> {
    let render =
        |answer, _: &_| serde_json::to_vec(&answer).expect("it has only text and integers");
    let json = [(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))];
    save_as(api, received, push_back, parse, render).map_ok(|answer| (json, answer).into_response())
}

/// The same, with the answer in the form that `render` gives it.
async fn save_as(
    api: &Arc<Api>,
    Received { ticket, body, mut charge, origin }: Received,
    push_back: PushBack,
    parse: impl FnOnce(&[u8]) -> Result<Parsed, ApiError> + Send + 'static,
    render: impl FnOnce(IngestAnswer, &Parsed) -> Vec<u8> + Send + 'static,
) -> Result<Bytes, ApiError> {
    let (gateway, started, token) =
        (&api.gateway, Instant::now(), origin.source().token.to_owned());
    let bytes = body.len();
    let parse = move || {
        let mut parsed = parse(&body)?;
        if let Some(tenant) = &origin.tenant {
            parsed = tenant.claim(parsed);
        }
        if parsed.has_alarms() {
            origin.request_key.iter().for_each(|key| repeats::identify(&mut parsed, key, &body));
            repeats::mark_backlogs(&mut parsed);
        }
        parsed.put_winners_first();
        Ok::<_, ApiError>(parsed)
    };
    let parsed = match bytes <= INLINE_BYTES_MAX {
        true => parse()?,
        false => gateway.parsers.run(parse).await?,
    };
    charge.note_parsed();
    let (rows, rows_max) =
        (parsed.fixes.len() + parsed.refused.len(), gateway.limits.body_rows_max);
    if rows > rows_max {
        let message = format!("a body may have {rows_max} rows, and this has {rows}");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    charge.add(rows * ANSWER_BYTES_PER_ROW)?;

    let ingested = match parsed.fixes.is_empty() {
        true => {
            drop(ticket);
            Ingested::default()
        }
        false => api.service.save(ticket, &parsed.fixes).await,
    };
    assert_eq!(ingested.verdicts.len(), parsed.fixes.len(), "each fix has one verdict");
    api.metrics.note_ack(started);
    let rescue = match parsed.has_alarms() {
        true => Box::pin(Rescue::run(&*api.service, &token, &parsed, &ingested.verdicts)).await,
        false => Rescue::default(),
    };
    gateway.lost_alarms.inc_by(rescue.lost() as u64);
    let is_saved = |verdict: &&Verdict| matches!(verdict, Verdict::Saved | Verdict::Repeat);
    let saved = ingested.verdicts.iter().filter(is_saved).count();
    let fails_whole = match push_back {
        PushBack::Never => false,
        PushBack::IfNothingStored => saved == 0 && !Verdict::Kept.is_among(&ingested.verdicts),
        PushBack::Always => true,
    };
    if fails_whole && Verdict::Retry.is_among(&ingested.verdicts) {
        let unexplained =
            || ServiceError::Unavailable("the fixes are not known to be saved".into());
        return Err(ingested.retry_cause.unwrap_or_else(unexplained).into());
    }
    if fails_whole && Verdict::Deferred.is_among(&ingested.verdicts) {
        let mut error = ApiError::from(ServiceError::Deferred);
        if !parsed.has_alarms() {
            error.retry_after_s = gateway.deferrals.book(&token, rows, Instant::now());
        }
        return Err(error);
    }
    if fails_whole && !rescue.is_final() {
        return Err(ServiceError::Unavailable("an alarm is not known to be saved".into()).into());
    }

    let shared = api.clone();
    let answer = move || {
        let refused = match saved == rows {
            true => Vec::new(),
            false => {
                list_refusals(&shared.gateway, &parsed, &ingested, &rescue, shared.service.now_ms())
            }
        };
        render(IngestAnswer { saved, refused }, &parsed)
    };
    let is_short = rows - saved <= INLINE_REFUSALS_MAX;
    let answer = if is_short { answer() } else { gateway.parsers.run(answer).await };
    Ok(charge.attach(answer))
}

/// A `+` that a sender did not escape arrives as a space, as in `?time_zone=+02:00`.
fn restore_plus(zone: &str) -> String {
    zone.replace(' ', "+")
}

/// The reader's advice names a command's flags, which are query parameters here.
fn for_http(reason: String) -> String {
    let Some((advice, rest)) = reason.split_once("with --") else { return reason };
    let end = rest.find(|c: char| !c.is_ascii_lowercase() && c != '-').unwrap_or(rest.len());
    format!("{advice}with ?{}={}", rest[..end].replace('-', "_"), &rest[end..])
}

/// The rows that are not saved, in order. Each is also remembered under its vehicle.
fn list_refusals(
    gateway: &Gateway,
    parsed: &Parsed,
    ingested: &Ingested,
    rescue: &Rescue,
    now_ms: Millis,
) -> Vec<Refusal> {
    gateway.unreadable_rows.inc_by(parsed.refused.len() as u64);
    let unreadable = parsed.refused.iter().cloned().zip(&parsed.refused_vehicles);
    let unreadable = unreadable.map(|((index, reason), vehicle)| {
        let vehicle = vehicle.as_ref().map(|vehicle| vehicle.as_bytes());
        (vehicle, Refusal::new(index, Code::Invalid, for_http(reason)))
    });
    let judged = parsed.fixes.iter().zip(parsed.indexes.iter().copied()).zip(&ingested.verdicts);
    // A backlog brings many refusals just when the processors are short, so each reason is worded once.
    let mut wordings = BTreeMap::new();
    let judged = judged.filter(|(_, verdict)| **verdict != Verdict::Saved);
    let judged = judged.filter_map(|(((vehicle, fix), index), &verdict)| {
        let age_s = (now_ms - fix.time_ms) / 1_000 * Millis::from(!verdict.must_be_retried());
        let wording = wordings.entry((verdict as u8, age_s)).or_insert_with(|| {
            let worded = refusals::word(verdict, &fix, now_ms, ingested.retry_cause.as_ref());
            worded.map(|(code, reason)| Refusal::new(0, code, reason))
        });
        Some((Some(vehicle), Refusal { index: index as usize, ..wording.clone()? }))
    });
    let mut refused: Vec<_> = unreadable.chain(judged).collect();
    refused.sort_by_key(|(_, refusal)| refusal.index);
    refused.iter_mut().for_each(|(_, refusal)| rescue.tell(refusal));
    gateway.refusals.note(&refused, now_ms);
    refused.into_iter().map(|(_, refusal)| refusal).collect()
}
