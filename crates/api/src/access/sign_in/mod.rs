//! Sign-in with OpenID Connect.
//!
//! The console trades a sign-in for one of the cluster's own tokens, so a shift outlasts an outage of
//! the provider. Programs show the provider's token with each request, which is checked against its
//! last known keys.

mod jwt;
mod provider;
mod settings;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use convoy_service::{HOUR_MS, Hour, Ledger, LedgerQuery, RecordChange, Service, ServiceError};
use jiff::Timestamp;
use openidconnect::{Nonce, RedirectUrl};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use self::provider::Attempt;
pub(super) use self::provider::Provider;
use self::settings::Settings;
use super::issued::{self, Issued, NewToken, Token};
use super::tokens::{Entry, Grant};
use super::{Allowed, Revocation, scope};
use crate::{Api, ApiError, ApiState, Change, ErrorBody, JsonBody};

pub(super) const KEY: &str = "sign-in";
const LOG_TIME_MAX: Duration = Duration::from_secs(10);

fn forbidden(why: String) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, why)
}

async fn provider(api: &Api) -> Result<Arc<Provider>, ApiError> {
    let none = || ServiceError::NotFound("the cluster has no identity provider".into()).into();
    api.issued.provider().await?.ok_or_else(none)
}

/// What one of the provider's tokens grants, until it expires.
pub(super) async fn find(issued: &Arc<Issued>, token: &[u8]) -> Result<Option<Grant>, ApiError> {
    let Some(provider) = issued.provider().await? else { return Ok(None) };
    let token = String::from_utf8_lossy(token);
    let claims = provider.claims(&token, |_: Option<&Nonce>| Ok(())).await?;
    let NewToken { name, scopes, tenant, .. } =
        provider.settings.grant(&claims).map_err(forbidden)?;
    let expiry = claims["exp"].as_f64().and_then(|it| Timestamp::from_second(it as i64).ok());
    let expires = Some(expiry.unwrap_or(Timestamp::MIN));
    let entry = Entry { name, scopes, sha256: [0; 32], tenant, expires, issuer: None };
    Ok(Some((entry, Default::default())))
}

/// Show the identity provider's settings
#[utoipa::path(get, path = "/v1/sign-in", operation_id = "sign_in", tag = "cluster",
    responses((status = 200, description = "Null if there is none", body = Option<Settings>)))]
pub(crate) async fn get(
    _: Allowed<scope::Admin>,
    api: ApiState,
) -> Result<Json<Option<Settings>>, ApiError> {
    api.issued.read_since(Instant::now()).await;
    let mut settings = api.issued.provider().await?.map(|it| it.settings.clone());
    settings.iter_mut().for_each(|it| it.client_secret = None);
    Ok(Json(settings))
}

/// Set the identity provider
///
/// This node first fetches the provider's keys, and answers 503 if it cannot.
#[utoipa::path(put, path = "/v1/sign-in", operation_id = "put_sign_in", tag = "cluster",
    request_body = Settings,
    responses(
        (status = 204, description = "It holds on every node within seconds"),
        (status = 409, description = "The cluster has no keys", body = ErrorBody),
    ))]
pub(crate) async fn put(
    caller: Allowed<scope::Admin>,
    api: ApiState,
    JsonBody(mut settings): JsonBody<Settings>,
) -> Result<StatusCode, ApiError> {
    issued::require_keys(&api)?;
    Provider::new(settings.clone()).map_err(ApiError::bad_request)?.fetch().await?;
    let value = Some(json!(settings).to_string().into());
    (settings.client_secret, settings.ca) = (None, None);
    let logged = Change::new(caller.name, api.service.stamp_ms().await?, "sign-in.saved", "");
    replace(&api, Some(&settings), value, logged.with(json!(settings).to_string())).await
}

/// Adds the IDs of the sign-ins that may still last. Only the log tells those of release 0.6.0 from other tokens.
async fn list_sessions(
    api: &Api,
    settings: &Settings,
    now_ms: i64,
    ids: &mut BTreeSet<String>,
) -> convoy_service::Result<()> {
    // They may have been made when `session_s` was longer.
    let life_ms = (i64::from(settings.session_s.unwrap_or(0)) * 1000).max(6 * 24 * HOUR_MS);
    let hours = (now_ms - life_ms) / HOUR_MS..=Hour::MAX;
    let mut query = LedgerQuery { hours, ..LedgerQuery::after(Ledger::Actions, 0) };
    loop {
        let page = api.service.ledger(query.clone()).await?;
        let changes = page.entries.iter().filter_map(|it| Change::read(&it.1));
        ids.extend(changes.filter(|it| it.what == "person.signed-in").filter_map(|it| {
            Some(
                serde_json::from_str::<serde_json::Value>(&it.detail).ok()?["id"]
                    .as_str()?
                    .to_owned(),
            )
        }));
        query.after = page.through;
        if page.through >= page.last {
            return Ok(());
        }
    }
}

pub(super) async fn stored(service: &dyn Service) -> convoy_service::Result<Option<Settings>> {
    let record = service.records(KEY, None, 1).await?.pop();
    Ok(record.and_then(|it| serde_json::from_slice(&it.value).ok()))
}

/// Stores a provider's settings, or none, and ends the sessions that they might not have granted.
async fn replace(
    api: &Api,
    new: Option<&Settings>,
    value: Option<bytes::Bytes>,
    logged: Change,
) -> Result<StatusCode, ApiError> {
    let (issuer, before) = (new.map(|it| &it.issuer), stored(&*api.service).await?);
    let mut sessions = BTreeSet::new();
    if let Some(before) = &before {
        let listing = list_sessions(api, before, logged.at_ms, &mut sessions);
        // A dead store must not keep the provider.
        if !matches!(timeout(LOG_TIME_MAX, listing).await, Ok(Ok(()))) {
            tracing::warn!("the log cannot be read, so sign-ins from release 0.6.0 may be left");
        }
    }
    let is_orphan = |it: &Entry| {
        let of_old = before.as_ref().filter(|_| sessions.contains(&it.id())).map(|it| &it.issuer);
        it.issuer.as_ref().or(of_old).is_some_and(|its| {
            Some(its) != issuer || before.iter().zip(new).any(|(old, new)| new.may_deny(old, it))
        })
    };
    let mut changes = issued::removals(api, is_orphan).await?;
    changes.push(RecordChange { key: KEY.into(), if_version: None, value });
    issued::commit(api, changes, logged).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Stop accepting the identity provider
#[utoipa::path(delete, path = "/v1/sign-in", operation_id = "delete_sign_in", tag = "cluster",
    responses((status = 204, description = "Its sessions end within seconds")))]
pub(crate) async fn delete(
    caller: Allowed<scope::Admin>,
    api: ApiState,
) -> Result<StatusCode, ApiError> {
    let logged = Change::new(caller.name, api.service.stamp_ms().await?, "sign-in.deleted", "");
    replace(&api, None, None, logged).await
}

pub(crate) async fn is_offered(api: ApiState) -> Json<bool> {
    Json(provider(&api).await.is_ok())
}

#[derive(Deserialize)]
pub(crate) struct Begin {
    redirect: RedirectUrl,
}

pub(crate) async fn begin(
    api: ApiState,
    JsonBody(Begin { redirect }): JsonBody<Begin>,
) -> Result<Json<Value>, ApiError> {
    let (url, attempt) = provider(&api).await?.begin(redirect).await?;
    Ok(Json(json!({ "url": url, "attempt": attempt })))
}

#[derive(Deserialize)]
pub(crate) struct Finish {
    attempt: Attempt,
    code: String,
    state: String,
}

pub(crate) async fn finish(
    api: ApiState,
    JsonBody(Finish { attempt, code, state }): JsonBody<Finish>,
) -> Result<Json<Token>, ApiError> {
    let provider = provider(&api).await?;
    let claims = provider.finish(attempt, code, &state).await?;
    let session = provider.settings.grant(&claims).map_err(forbidden)?;
    let by = Some(session.name.clone());
    issued::make(&api, session, Some(provider.settings.issuer.clone()), by, "person.signed-in")
        .await
        .map(Json)
}

/// Revokes the caller's own token, if that is one that expires.
pub(crate) async fn sign_out(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    held: Revocation,
    api: ApiState,
) -> Result<StatusCode, ApiError> {
    let is_own = |it: &Entry| it.expires.is_some() && held.entry() == Some(it);
    let name = caller.name.clone().unwrap_or_default();
    let logged =
        Change::new(caller.name, api.service.stamp_ms().await?, "person.signed-out", &name);
    issued::revoke(&api, logged, is_own).await?;
    Ok(StatusCode::NO_CONTENT)
}
