//! Creating, changing and deleting an endpoint. For admins only.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, scope};
use convoy_core::EventType;
use convoy_service::wire::Cursor;
use convoy_service::{Service, ServiceError};
use reqwest::Url;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::endpoints::{self, Endpoint, PARALLEL_PREFIX, PREFIX};
use super::policy::Filter;
use super::send::{Sender, is_loopback, new_secret};
use super::{lane, state, trial};
use crate::input::{Named, check_length, check_name};
use crate::rules::Rules;
use crate::tags::Tag;
use crate::{Dispatch, Shared, store};
use convoy_triage::IncidentKind;

const ENDPOINTS_MAX: usize = 32;
const URL_BYTES_MAX: usize = 2_000;
pub(super) const CA_BYTES_MAX: usize = 16 << 10;
const FILTER_ITEMS_MAX: usize = 100;
/// Each message in flight takes a connection.
const PARALLEL_MAX: u8 = 64;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWebhook {
    /// HTTPS, or HTTP on loopback.
    #[schema(example = "https://receiver.example/convoy")]
    url: String,
    #[serde(default)]
    filter: Filter,
    /// `whsec_` and base64. By default the endpoint keeps its secret, and a new one gets a new one.
    secret: Option<String>,
    /// Certificate authorities to trust besides the public ones, in PEM.
    ca: Option<String>,
    /// Allows HTTP beyond loopback, where anybody on the path can read the alerts.
    #[serde(default)]
    allow_plain_http: bool,
    /// How many messages may be in flight at once. Those of one incident still come in order.
    // It multiplies the rate. It is 1 by default, since a receiver may rely on the order of the whole
    // feed; raise it when an endpoint lags. See journal/dispatch-mutes-and-webhooks.md.
    #[schema(minimum = 1, maximum = 64, default = 1)]
    parallel: Option<u8>,
    /// A cursor of the alert feed to go on from. By default the endpoint keeps its place, and a new
    /// one starts now.
    #[schema(value_type = Option<String>)]
    after: Option<Cursor>,
}

/// The fields of a new webhook. Whatever is left out stays as it is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WebhookChange {
    #[schema(example = "https://receiver.example/convoy")]
    url: Option<String>,
    #[serde(default)]
    filter: WebhookFilterChange,
    secret: Option<String>,
    /// `null` removes the authorities.
    #[serde(default, deserialize_with = "present")]
    #[schema(value_type = Option<String>)]
    ca: Option<Option<String>>,
    /// It applies to the `url` that is given with it.
    #[serde(default)]
    allow_plain_http: bool,
    #[schema(minimum = 1, maximum = 64)]
    parallel: Option<u8>,
    #[schema(value_type = Option<String>)]
    after: Option<Cursor>,
}

#[derive(Clone, Default, PartialEq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct WebhookFilterChange {
    types: Option<Vec<EventType>>,
    kinds: Option<Vec<IncidentKind>>,
    zones: Option<Vec<String>>,
    every_change: Option<bool>,
    tags: Option<Vec<Tag>>,
    min_priority: Option<u32>,
    warnings: Option<bool>,
}

/// Tells a field that is `null` from one that is left out.
fn present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Option<String>>, D::Error> {
    Option::deserialize(field).map(Some)
}

impl From<NewWebhook> for WebhookChange {
    fn from(new: NewWebhook) -> Self {
        let Filter { types, kinds, zones, every_change, tags, min_priority, warnings } = new.filter;
        Self {
            url: Some(new.url),
            filter: WebhookFilterChange {
                types: Some(types),
                kinds: Some(kinds),
                zones: Some(zones),
                every_change: Some(every_change),
                tags: Some(tags),
                min_priority: Some(min_priority),
                warnings: Some(warnings),
            },
            secret: new.secret,
            ca: Some(new.ca),
            allow_plain_http: new.allow_plain_http,
            parallel: new.parallel.or(Some(1)),
            after: new.after,
        }
    }
}

impl WebhookChange {
    fn check(&self) -> Result<(), ApiError> {
        let ca = self.ca.as_ref().and_then(Option::as_deref);
        check_length("ca", ca.unwrap_or_default(), CA_BYTES_MAX)?;
        let WebhookFilterChange { types, kinds, zones, tags, .. } = &self.filter;
        let lengths = [
            types.as_ref().map(Vec::len),
            kinds.as_ref().map(Vec::len),
            zones.as_ref().map(Vec::len),
            tags.as_ref().map(Vec::len),
        ];
        if lengths.into_iter().flatten().any(|length| length > FILTER_ITEMS_MAX) {
            let why =
                format!("a filter lists up to {FILTER_ITEMS_MAX} types, kinds, zones and tags");
            return Err(ApiError::bad_request(why));
        }
        if self.parallel.is_some_and(|it| !(1..=PARALLEL_MAX).contains(&it)) {
            return Err(ApiError::bad_request(format!("parallel is 1 to {PARALLEL_MAX}")));
        }
        let secret = self.secret.clone().unwrap_or_else(new_secret);
        Sender::new("", &secret, ca).map_err(ApiError::bad_request)?;
        self.url.as_ref().map_or(Ok(()), |url| check_url(url, self.allow_plain_http))
    }

    /// Names what it sets. Anybody may read the log, and a URL may hold a secret.
    fn fields(&self) -> String {
        let fields = [
            ("url", self.url.is_some()),
            ("filter", self.filter != WebhookFilterChange::default()),
            ("secret", self.secret.is_some()),
            ("ca", self.ca.is_some()),
            ("parallel", self.parallel.is_some()),
            ("after", self.after.is_some()),
        ];
        Vec::from_iter(fields.iter().filter(|it| it.1).map(|it| it.0)).join(", ")
    }

    fn applied_to(&self, old: Endpoint) -> Endpoint {
        let (new, filter) = (self.filter.clone(), old.filter);
        Endpoint {
            url: self.url.clone().unwrap_or(old.url),
            secret: self.secret.clone().unwrap_or(old.secret),
            ca: self.ca.clone().unwrap_or(old.ca),
            filter: Filter {
                types: new.types.unwrap_or(filter.types),
                kinds: new.kinds.unwrap_or(filter.kinds),
                zones: new.zones.unwrap_or(filter.zones),
                every_change: new.every_change.unwrap_or(filter.every_change),
                tags: new.tags.unwrap_or(filter.tags),
                min_priority: new.min_priority.unwrap_or(filter.min_priority),
                warnings: new.warnings.unwrap_or(filter.warnings),
            },
        }
    }
}

/// For the log, which gets neither the URL nor the secret.
fn in_words(endpoint: &Endpoint, rules: &Rules) -> String {
    format!("filter {}", serde_json::json!(endpoint.filter.shown(rules)))
}

pub(super) fn check_url(url: &str, allow_plain_http: bool) -> Result<(), ApiError> {
    check_length("url", url, URL_BYTES_MAX)?;
    let url = Url::parse(url).map_err(|why| ApiError::bad_request(format!("url: {why}")))?;
    Err(ApiError::bad_request(match url.scheme() {
        "https" => return Ok(()),
        "http" if is_loopback(&url) || allow_plain_http => return Ok(()),
        "http" => "alerts would cross the network unencrypted: use https, or set allow_plain_http",
        _ => "url must start with https://",
    }))
}

#[derive(Serialize, ToSchema)]
pub struct WebhookSecret {
    /// For the receiver to verify messages with.
    pub secret: String,
}

/// Create or replace a webhook
#[utoipa::path(put, path = "/v1/webhooks/{name}", operation_id = "put_webhook", tag = "webhooks",
    params(("name" = String, Path)), request_body = NewWebhook,
    responses(
        (status = 200, description = "It is stored", body = WebhookSecret),
        (status = 404, description = "A zone or the cursor is unknown", body = ErrorBody),
        (status = 409, description = "There are too many", body = ErrorBody),
    ))]
pub async fn put(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(new): JsonBody<NewWebhook>,
) -> Result<Json<WebhookSecret>, ApiError> {
    check_name(&name)?;
    let blank =
        Endpoint { url: String::new(), secret: new_secret(), ca: None, filter: Filter::default() };
    commit(&dispatch, caller.name, &name, new.into(), Some(blank)).await
}

/// Change some fields of a webhook
#[utoipa::path(patch, path = "/v1/webhooks/{name}", operation_id = "change_webhook",
    tag = "webhooks", params(("name" = String, Path)), request_body = WebhookChange,
    responses(
        (status = 200, description = "It is stored", body = WebhookSecret),
        (status = 404, description = "It, a zone or the cursor is unknown", body = ErrorBody),
    ))]
pub async fn patch(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(change): JsonBody<WebhookChange>,
) -> Result<Json<WebhookSecret>, ApiError> {
    commit(&dispatch, caller.name, &name, change, None).await
}

/// Applies a change to the endpoint of this name, or to `blank` if there is none.
async fn commit(
    dispatch: &Dispatch,
    by: Option<String>,
    name: &str,
    change: WebhookChange,
    blank: Option<Endpoint>,
) -> Result<Json<WebhookSecret>, ApiError> {
    change.check()?;
    let service = &*dispatch.service;
    let now = Cursor::after_slice(service.published().await?);
    if let Some(after) = change.after {
        check_cursor(service, after, now).await?;
    }
    let plan = || async {
        // First, so that its guard covers the endpoints too.
        let rules = dispatch.rules.current(service).await?;
        let mut others = endpoints::all(service).await?;
        let old = others.iter().position(|it| it.name == name).map(|at| others.remove(at).value);
        let was = old.as_ref().map(|it| in_words(it, &rules)).unwrap_or_default();
        let after = change.after.or(old.is_none().then_some(now));
        let mut endpoint = change.applied_to(old.or(blank.clone()).ok_or_else(unknown)?);
        if others.len() >= ENDPOINTS_MAX {
            let why = format!("a cluster holds {ENDPOINTS_MAX} webhooks");
            return Err(ServiceError::Rejected(why));
        }
        if let Some(names) = &change.filter.zones {
            endpoint.filter.zones =
                names.iter().map(|it| rules.zone_id(it)).collect::<Result<_, _>>()?;
        }
        let mut changes = vec![rules.guard(), store::put(format!("{PREFIX}{name}"), &endpoint)];
        let parallel_key = format!("{PARALLEL_PREFIX}{name}");
        changes.extend(change.parallel.map(|parallel| store::put(parallel_key, &parallel)));
        if after.is_some() {
            let was = state::cursor(service, name).await?;
            let (of_alarms, skips_only_alarms) =
                lane::own::moving(service, name, was, change.after).await?;
            changes.push(of_alarms);
            if !skips_only_alarms {
                changes.extend(state::restart(service, name, after).await?);
            }
        }
        Ok((changes, was, WebhookSecret { secret: endpoint.secret }))
    };
    let logged = Change::new(by, service.stamp_ms().await?, "webhook.saved", name);
    Ok(Json(store::change(service, &logged.with(change.fields()), plan).await?))
}

pub(super) async fn check_cursor(
    service: &dyn Service,
    after: Cursor,
    now: Cursor,
) -> Result<(), ApiError> {
    if after.slice > now.slice {
        return Err(ServiceError::NotFound(format!("the feed ends at {now}")).into());
    }
    match service.feed(Some(after.through()), Duration::ZERO).await {
        Err(ServiceError::Rejected(_)) if after.is_in_remains() => Ok(()),
        page => Ok(page.map(drop)?),
    }
}

pub(super) fn unknown() -> ServiceError {
    ServiceError::NotFound("there is no such webhook".into())
}

#[derive(Serialize, ToSchema)]
pub struct WebhookTrial {
    /// Why the receiver did not take the message, if it did not.
    problem: Option<String>,
}

/// Send a webhook one signed message of the type `test`
#[utoipa::path(post, path = "/v1/webhooks/{name}/test", operation_id = "test_webhook",
    tag = "webhooks", params(("name" = String, Path)),
    responses(
        (status = 200, description = "It has been tried once, from this node", body = WebhookTrial),
        (status = 404, description = "There is no such webhook", body = ErrorBody),
    ))]
pub async fn test(
    _: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<Json<WebhookTrial>, ApiError> {
    let service = &*dispatch.service;
    let endpoint = store::get::<Endpoint>(service, &format!("{PREFIX}{name}")).await?;
    let endpoint = endpoint.ok_or_else(unknown)?.value;
    let sender = endpoint.sender().map_err(ApiError::bad_request)?;
    if service.descent().await?.is_drill {
        let problem = "this cluster is a drill, and sends nothing until `convoy admin take-over`";
        return Ok(Json(WebhookTrial { problem: Some(problem.into()) }));
    }
    let id = format!("{}_test_{:016x}", service.charter()?.cluster, rand::random::<u64>());
    let timestamp = convoy_core::time::rfc3339(service.now_ms());
    let body =
        serde_json::json!({ "type": "test", "timestamp": timestamp, "data": { "webhook": name } });
    let failure = sender.post(&id, body.to_string().as_bytes()).await.err();
    let problem = failure.map(|failure| failure.cause);
    trial::note(service, &name, endpoint.url, problem.clone()).await?;
    Ok(Json(WebhookTrial { problem }))
}

/// Delete a webhook
#[utoipa::path(delete, path = "/v1/webhooks/{name}", operation_id = "delete_webhook",
    tag = "webhooks", params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such webhook", body = ErrorBody),
    ))]
pub async fn delete(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<StatusCode, ApiError> {
    let service = &*dispatch.service;
    let plan = || async {
        let rules = dispatch.rules.current(service).await?;
        let old = store::get(service, &format!("{PREFIX}{name}")).await?.ok_or_else(unknown)?;
        let mut changes = state::restart(service, &name, None).await?;
        changes.extend(lane::own::forgetting(service, &name).await?);
        changes.extend([PREFIX, PARALLEL_PREFIX].map(|it| store::remove(format!("{it}{name}"))));
        changes.extend([trial::forget(&name), rules.guard()]);
        Ok((changes, in_words(&old.value, &rules), ()))
    };
    let logged = Change::new(caller.name, service.stamp_ms().await?, "webhook.deleted", &name);
    store::change(service, &logged, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_beyond_loopback_must_be_asked_for() {
        let passes = |url: &str, allow_plain_http: bool| {
            let json = serde_json::json!({ "url": url, "allow_plain_http": allow_plain_http });
            WebhookChange::from(serde_json::from_value::<NewWebhook>(json).unwrap()).check().is_ok()
        };
        assert!(passes("https://receiver.example/", false) && passes("http://[::1]:9/", false));
        assert!(
            !passes("http://receiver.example/", false) && passes("http://receiver.example/", true)
        );
        assert!(!passes("ftp://receiver.example/", true));
    }
}
