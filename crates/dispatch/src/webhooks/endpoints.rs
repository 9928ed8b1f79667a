//! `/v1/webhooks`: where alerts go, and how far each endpoint has come. For admins only.

use std::net::IpAddr;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, ErrorBody, JsonBody, scope};
use convoy_service::wire::Cursor;
use convoy_service::{Service, ServiceError};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::policy::Filter;
use super::runner::{self, Progress};
use super::send::{Sender, new_secret};
use crate::Shared;
use crate::input::{Named, check_length, check_name};
use crate::rules::zones;
use crate::store::{self, Stored};

const PREFIX: &str = "webhook/";
const ENDPOINTS_MAX: usize = 32;
const URL_BYTES_MAX: usize = 2_000;
const CA_BYTES_MAX: usize = 16 << 10;
const FILTER_ITEMS_MAX: usize = 100;

#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub secret: String,
    pub ca: Option<String>,
    pub filter: Filter,
}

impl Endpoint {
    pub fn sender(&self) -> Result<Sender, String> {
        Sender::new(&self.url, &self.secret, self.ca.as_deref())
    }
}

pub async fn all(service: &dyn Service) -> convoy_service::Result<Vec<Stored<Endpoint>>> {
    store::all(service, PREFIX).await
}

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
    /// A cursor of the alert feed to go on from. By default the endpoint keeps its place, and a new
    /// one starts now.
    #[schema(value_type = Option<String>)]
    after: Option<Cursor>,
}

impl NewWebhook {
    fn check(&self) -> Result<(), ApiError> {
        check_length("url", &self.url, URL_BYTES_MAX)?;
        check_length("ca", self.ca.as_deref().unwrap_or_default(), CA_BYTES_MAX)?;
        let url =
            Url::parse(&self.url).map_err(|why| ApiError::bad_request(format!("url: {why}")))?;
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let Filter { types, kinds, zones, .. } = &self.filter;
        let problem = match url.scheme() {
            _ if types.len().max(kinds.len()).max(zones.len()) > FILTER_ITEMS_MAX => {
                format!("a filter lists up to {FILTER_ITEMS_MAX} types, kinds and zones")
            }
            "https" => return Ok(()),
            "http" if is_local || self.allow_plain_http => return Ok(()),
            "http" => {
                "alerts would cross the network unencrypted: use https, or set allow_plain_http"
                    .into()
            }
            _ => "url must start with https://".into(),
        };
        Err(ApiError::bad_request(problem))
    }
}

#[derive(Serialize, ToSchema)]
pub struct Webhook {
    name: String,
    url: String,
    filter: Filter,
    /// Everything up to this cursor has been delivered. It is saved about once a second.
    #[schema(value_type = String)]
    after: Cursor,
    /// Published slices that it has not finished.
    lag_slices: i64,
    delivered: u64,
    /// Why the next message is not getting through.
    problem: Option<String>,
    /// Slices that retention deleted before they could be delivered.
    lost_slices: i64,
}

#[derive(Serialize, ToSchema)]
pub struct Webhooks {
    webhooks: Vec<Webhook>,
}

#[derive(Serialize, ToSchema)]
pub struct WebhookSecret {
    /// For the receiver to verify messages with.
    secret: String,
}

/// List the webhooks and their progress
#[utoipa::path(get, path = "/v1/webhooks", operation_id = "webhooks", tag = "webhooks",
    responses((status = 200, description = "By name, without their secrets", body = Webhooks)))]
pub async fn list(_: Allowed<scope::Admin>, dispatch: Shared) -> Result<Json<Webhooks>, ApiError> {
    let service = &*dispatch.service;
    let (endpoints, published) = (all(service).await?, service.published().await?);
    let progress = store::all::<Progress>(service, runner::PROGRESS_PREFIX).await?;
    let webhooks = endpoints.into_iter().filter_map(|Stored { name, value, .. }| {
        let Progress { after, delivered, problem, lost_slices } =
            progress.iter().find(|it| it.name == name)?.value.clone();
        let (url, filter, lag_slices) =
            (value.url, value.filter, (published - after.through()).max(0));
        Some(Webhook { name, url, filter, after, lag_slices, delivered, problem, lost_slices })
    });
    Ok(Json(Webhooks { webhooks: webhooks.collect() }))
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
    _: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(new): JsonBody<NewWebhook>,
) -> Result<Json<WebhookSecret>, ApiError> {
    check_name(&name)?;
    new.check()?;
    let service = &*dispatch.service;
    let secret = new.secret.clone().unwrap_or_else(new_secret);
    let endpoint = Endpoint { url: new.url, secret, ca: new.ca, filter: new.filter };
    endpoint.sender().map_err(ApiError::bad_request)?;
    let rules = dispatch.rules.current(service).await?;
    for zone in &endpoint.filter.zones {
        rules.zone(zone).ok_or_else(|| zones::unknown(zone))?;
    }
    let now = Cursor::after_slice(service.published().await?);
    if let Some(after) = new.after {
        if after.slice > now.slice {
            return Err(ServiceError::NotFound(format!("the feed ends at {now}")).into());
        }
        service.feed(Some(after.through()), Duration::ZERO).await?;
    }
    let plan = || async {
        let (mut others, mut endpoint) = (all(service).await?, endpoint.clone());
        let old = others.iter().position(|it| it.name == name).map(|index| others.remove(index));
        if others.len() >= ENDPOINTS_MAX {
            return Err(ServiceError::Rejected(format!(
                "a cluster holds {ENDPOINTS_MAX} webhooks"
            )));
        }
        if let (None, Some(old)) = (&new.secret, &old) {
            endpoint.secret = old.value.secret.clone();
        }
        let version = old.as_ref().map_or(0, |old| old.version);
        let mut changes = vec![store::swap(format!("{PREFIX}{name}"), version, &endpoint)];
        if let Some(after) = new.after.or(old.is_none().then_some(now)) {
            changes.extend(runner::restart(&name, Some(after)));
        }
        Ok((changes, WebhookSecret { secret: endpoint.secret }))
    };
    Ok(Json(store::change(service, plan).await?))
}

/// Delete a webhook
#[utoipa::path(delete, path = "/v1/webhooks/{name}", operation_id = "delete_webhook",
    tag = "webhooks", params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such webhook", body = ErrorBody),
    ))]
pub async fn delete(
    _: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<StatusCode, ApiError> {
    let (service, key) = (&*dispatch.service, format!("{PREFIX}{name}"));
    let unknown = || ServiceError::NotFound("there is no such webhook".into());
    store::get::<Endpoint>(service, &key).await?.ok_or_else(unknown)?;
    let mut changes = runner::restart(&name, None);
    changes.push(store::remove(key));
    service.change_records(changes).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_beyond_loopback_must_be_asked_for() {
        let passes = |url: &str, allow_plain_http: bool| {
            let json = serde_json::json!({ "url": url, "allow_plain_http": allow_plain_http });
            serde_json::from_value::<NewWebhook>(json).unwrap().check().is_ok()
        };
        assert!(passes("https://receiver.example/", false) && passes("http://[::1]:9/", false));
        assert!(
            !passes("http://receiver.example/", false) && passes("http://receiver.example/", true)
        );
        assert!(!passes("ftp://receiver.example/", true));
    }
}
