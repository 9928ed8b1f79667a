//! What a console says about a write, in its headers.
//!
//! `Idempotency-Key` names the write. A console that gets no answer sends it to the next node, so a
//! receipt is committed with the change, and a write whose receipt exists is answered 208.
//!
//! `Convoy-If-Rules` is the latest version of the rules or the tags that the console had seen before
//! it read what it now changes. If those that it changes are newer, the answer is 412, and the console reads again.

use std::time::Duration;

use axum::Json;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, scope};
use convoy_core::Millis;
use convoy_service::{RecordChange, Result, SECOND_VERSION, Service, ServiceError};
use xxhash_rust::xxh3::xxh3_128;

use crate::tags::Tags;
use crate::{Shared, rules, store};

const PREFIX: &str = "receipt/";
/// Far longer than a console takes to try every node.
const KEPT: Duration = Duration::from_secs(600);
const REMOVALS_A_CHANGE: usize = 2_000;

#[derive(Clone, Default)]
struct Terms {
    /// It can be committed only once.
    receipt: Option<RecordChange>,
    if_rules: Option<u64>,
}

tokio::task_local! {
    static TERMS: Terms;
}

/// Refuses a write to a record of this version, if the console has not seen it. All records draw
/// their versions from one rising sequence.
pub fn check_seen(version: u64) -> Result<()> {
    match TERMS.try_with(|terms| terms.if_rules).unwrap_or_default() {
        Some(seen) if seen < version => {
            Err(ServiceError::Rejected("somebody else has just changed this".into()))
        }
        _ => Ok(()),
    }
}

/// Binds the changes of the present request to its terms, if it has any.
pub fn bind(mut changes: Vec<RecordChange>) -> Result<Vec<RecordChange>> {
    let guard = changes.iter().find(|change| change.key == rules::HEAD_KEY);
    check_seen(guard.and_then(|guard| guard.if_version).unwrap_or(0))?;
    changes.extend(TERMS.try_with(|terms| terms.receipt.clone()).unwrap_or_default());
    Ok(changes)
}

/// For each commit before the last, of a write that has several: it fails once another try is complete.
pub fn unless_done() -> Option<RecordChange> {
    let receipt = TERMS.try_with(|terms| terms.receipt.clone()).unwrap_or_default()?;
    Some(RecordChange { value: None, ..receipt })
}

async fn rules_version(service: &dyn Service) -> Result<u64> {
    let rules = store::get_or_default::<()>(service, rules::HEAD_KEY);
    let (rules, tags) = tokio::try_join!(rules, Tags::head(service))?;
    Ok(rules.0.max(tags.0))
}

pub async fn version(
    _: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
) -> std::result::Result<Json<u64>, ApiError> {
    Ok(Json(rules_version(&*dispatch.service).await?))
}

fn terms(service: &dyn Service, request: &Request) -> std::result::Result<Terms, ApiError> {
    let headers = request.headers();
    let if_rules = headers.get("convoy-if-rules").map(|value| {
        let version = value.to_str().ok().and_then(|text| text.parse().ok());
        version.ok_or_else(|| ApiError::bad_request("Convoy-If-Rules is a number"))
    });
    // A coordinator of 0.4.0 would never sweep them.
    let has_receipts = service.charter()?.version() >= SECOND_VERSION;
    let receipt = headers.get("idempotency-key").filter(|_| has_receipts).map(|key| {
        let token = headers.get("authorization");
        let name = format!("{} {} {key:?} {token:?}", request.method(), request.uri());
        store::swap(format!("{PREFIX}{:032x}", xxh3_128(name.as_bytes())), 0, &service.now_ms())
    });
    Ok(Terms { receipt, if_rules: if_rules.transpose()? })
}

pub async fn heed(
    dispatch: Shared,
    request: Request,
    next: Next,
) -> std::result::Result<Response, ApiError> {
    if request.method().is_safe() {
        return Ok(next.run(request).await);
    }
    let service = &*dispatch.service;
    // A webhook stores no time, and a restored one must be stopped before its cluster runs.
    if !request.uri().path().starts_with("/v1/webhooks/") {
        service.learn_time().await?;
    }
    let terms = terms(service, &request)?;
    let is_done = async || match &terms.receipt {
        Some(receipt) => store::get::<Millis>(service, &receipt.key).await.map(|it| it.is_some()),
        None => Ok(false),
    };
    if is_done().await? {
        return Ok(StatusCode::ALREADY_REPORTED.into_response());
    }
    let response = TERMS.scope(terms.clone(), next.run(request)).await;
    // The first try may have been committed meanwhile, through another node.
    if !response.status().is_success() && is_done().await? {
        return Ok(StatusCode::ALREADY_REPORTED.into_response());
    }
    if response.status() == StatusCode::CONFLICT
        && let Some(seen) = terms.if_rules
        && seen != rules_version(service).await?
    {
        let why = "somebody else has just changed the settings; try again";
        return Err(ApiError::new(StatusCode::PRECONDITION_FAILED, why));
    }
    Ok(response)
}

/// Run by the coordinator.
pub async fn sweep_for_ever(service: &dyn Service) {
    loop {
        if let Err(error) = sweep(service).await {
            tracing::debug!(%error, "cannot sweep the receipts");
        }
        tokio::time::sleep(KEPT / 2).await;
    }
}

async fn sweep(service: &dyn Service) -> Result<()> {
    let (charter, published) = (service.charter()?, service.published().await?);
    let kept_ms = KEPT.as_millis() as Millis * Millis::from(charter.clock_speed);
    // This node may have only its own clock, but no one clock can close a slice early.
    let now_ms = service.now_ms().min(charter.settings.close_of(published));
    let mut receipts = store::all::<Millis>(service, PREFIX).await?;
    receipts.retain(|receipt| receipt.value < now_ms - kept_ms);
    for old in receipts.chunks(REMOVALS_A_CHANGE) {
        let removals = old.iter().map(|it| store::remove(format!("{PREFIX}{}", it.name)));
        service.change_records(removals.collect()).await?;
    }
    Ok(())
}
