//! `/v1/tenant-webhooks`: one endpoint for each tenant, which gets that tenant's feed.
//!
//! There may be thousands, so unlike the service's own endpoints they judge nothing and remember nothing
//! but a cursor and the [`parked`] groups. Only admins set them, since a URL makes the coordinator call any address.

mod alarms;
mod parked;
pub mod runner;

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, Tenant, scope};
use convoy_core::Slice;
use convoy_service::wire::Cursor;
use convoy_service::{Service, ServiceError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::change::{CA_BYTES_MAX, WebhookSecret, check_cursor, check_url, unknown};
use super::lane;
use super::send::{Sender, new_secret};
use crate::input::{Named, check_length};
use crate::{Shared, store};

const PREFIX: &str = "tenant-webhook/";
const HEAD_KEY: &str = "tenant-webhooks";
const PROGRESS_KEY: &str = "tenant-webhook-progress";
const ENDPOINTS_MAX: u32 = 20_000;

#[derive(Default, Serialize, Deserialize)]
struct Head {
    count: u32,
    last_serial: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Endpoint {
    url: String,
    secret: String,
    ca: Option<String>,
    /// It gets a new one with each new `start`.
    serial: u64,
    start: Cursor,
    /// The same in the ledger of alarms, and the slices that an admin's `after` leaves out there.
    alarms_start: u64,
    alarms_skipped_through: Option<Slice>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Place {
    after: Cursor,
    problem: Option<String>,
    lost_slices: i64,
}

/// That of all endpoints, in one record that stays small while most keep up.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// It tells of the endpoints up to this serial.
    last_serial: u64,
    /// Where they are, unless they are among the `others`.
    through: Slice,
    others: BTreeMap<u64, Place>,
}

impl Place {
    fn at(after: Cursor) -> Self {
        Self { after, problem: None, lost_slices: 0 }
    }

    /// That of both lanes, to be shown.
    fn with_alarms(self, alarms: &lane::Progress) -> Self {
        Self {
            after: alarms.hold_back(self.after),
            problem: alarms.problem.clone().or(self.problem),
            lost_slices: self.lost_slices + alarms.losses,
        }
    }
}

impl Progress {
    fn of(&self, endpoint: &Endpoint) -> Place {
        match self.others.get(&endpoint.serial) {
            Some(place) => place.clone(),
            None if endpoint.serial > self.last_serial => Place::at(endpoint.start),
            None => Place::at(Cursor::after_slice(self.through)),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTenantWebhook {
    /// HTTPS, or HTTP on loopback.
    #[schema(example = "https://receiver.example/convoy")]
    url: String,
    /// By default the endpoint keeps its secret, and a new one gets a new one.
    secret: Option<String>,
    /// Certificate authorities to trust besides the public ones, in PEM.
    ca: Option<String>,
    #[serde(default)]
    allow_plain_http: bool,
    /// A cursor of the tenant's feed. By default the endpoint keeps its place, and a new one starts now.
    #[schema(value_type = Option<String>)]
    after: Option<Cursor>,
}

async fn read(
    service: &dyn Service,
    key: &str,
) -> convoy_service::Result<(u64, Head, Option<Endpoint>)> {
    let (version, head) = store::get_or_default(service, HEAD_KEY).await?;
    Ok((version, head, store::get(service, key).await?.map(|it| it.value)))
}

/// Create or replace a tenant's webhook
#[utoipa::path(put, path = "/v1/tenant-webhooks/{tenant}", operation_id = "put_tenant_webhook",
    tag = "webhooks", params(("tenant" = String, Path)), request_body = NewTenantWebhook,
    responses(
        (status = 200, description = "It is stored", body = WebhookSecret),
        (status = 404, description = "The cursor is unknown", body = ErrorBody),
        (status = 409, description = "There are too many", body = ErrorBody),
    ))]
pub async fn put(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(tenant): Named,
    JsonBody(new): JsonBody<NewTenantWebhook>,
) -> Result<Json<WebhookSecret>, ApiError> {
    let tenant = Tenant::try_from(tenant).map_err(ApiError::bad_request)?;
    check_url(&new.url, new.allow_plain_http)?;
    check_length("ca", new.ca.as_deref().unwrap_or_default(), CA_BYTES_MAX)?;
    let fresh = new.secret.clone().unwrap_or_else(new_secret);
    Sender::new(&new.url, &fresh, new.ca.as_deref()).map_err(ApiError::bad_request)?;
    let (service, key) = (&*dispatch.service, format!("{PREFIX}{tenant}"));
    let now = Cursor::after_slice(service.published().await?);
    if let Some(after) = new.after {
        check_cursor(service, after, now).await?;
    }
    let alarms_skipped_through = new.after.map(Cursor::through);
    let alarms_start = match alarms_skipped_through {
        Some(slice) => crate::alarms::cursor_after(service, slice).await?,
        None => crate::alarms::last(service).await?,
    };
    let plan = || async {
        let (version, mut head, old) = read(service, &key).await?;
        (head.count, head.last_serial) =
            (head.count + u32::from(old.is_none()), head.last_serial + 1);
        if head.count > ENDPOINTS_MAX {
            let why = format!("a cluster holds {ENDPOINTS_MAX} tenants' webhooks");
            return Err(ServiceError::Rejected(why));
        }
        let kept = old.as_ref().filter(|_| new.secret.is_none());
        let secret = kept.map_or(&fresh, |it| &it.secret).clone();
        let (url, ca) = (new.url.clone(), new.ca.clone());
        let endpoint = match old.filter(|_| new.after.is_none()) {
            Some(old) => Endpoint { url, secret, ca, ..old },
            None => {
                let (serial, start) = (head.last_serial, new.after.unwrap_or(now));
                Endpoint { url, secret, ca, serial, start, alarms_start, alarms_skipped_through }
            }
        };
        let changes = vec![store::swap(HEAD_KEY, version, &head), store::put(&key, &endpoint)];
        Ok((changes, String::new(), WebhookSecret { secret: endpoint.secret }))
    };
    let at_ms = service.stamp_ms().await?;
    let logged = Change::new(caller.name, at_ms, "tenant-webhook.saved", tenant.as_str());
    Ok(Json(store::change(service, &logged, plan).await?))
}

/// Delete a tenant's webhook
#[utoipa::path(delete, path = "/v1/tenant-webhooks/{tenant}", operation_id = "delete_tenant_webhook",
    tag = "webhooks", params(("tenant" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such webhook", body = ErrorBody),
    ))]
pub async fn delete(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    Named(tenant): Named,
) -> Result<StatusCode, ApiError> {
    let (service, key) = (&*dispatch.service, format!("{PREFIX}{tenant}"));
    let plan = || async {
        let (version, mut head, old) = read(service, &key).await?;
        old.ok_or_else(unknown)?;
        head.count -= 1;
        let head = store::swap(HEAD_KEY, version, &head);
        Ok((
            vec![head, store::remove(&key), store::remove(parked::key(&tenant))],
            String::new(),
            (),
        ))
    };
    let logged =
        Change::new(caller.name, service.stamp_ms().await?, "tenant-webhook.deleted", &tenant);
    store::change(service, &logged, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Serialize, ToSchema)]
pub struct TenantWebhook {
    tenant: String,
    url: String,
    /// Everything up to this cursor has been delivered. It is saved every few seconds.
    #[schema(value_type = String)]
    after: Cursor,
    lag_slices: i64,
    /// Why the next message is not getting through.
    problem: Option<String>,
    /// Slices that retention deleted before they could be delivered.
    lost_slices: i64,
}

#[derive(Serialize, ToSchema)]
pub struct TenantWebhooks {
    webhooks: Vec<TenantWebhook>,
}

/// List the tenants' webhooks and their progress
#[utoipa::path(get, path = "/v1/tenant-webhooks", operation_id = "tenant_webhooks", tag = "webhooks",
    responses((status = 200, description = "By tenant, without their secrets", body = TenantWebhooks)))]
pub async fn list(
    _: Allowed<scope::Admin>,
    dispatch: Shared,
) -> Result<Json<TenantWebhooks>, ApiError> {
    let service = &*dispatch.service;
    let (_, progress) = store::get_or_default::<Progress>(service, PROGRESS_KEY).await?;
    let (_, alarms) = store::get_or_default::<alarms::Saved>(service, alarms::PROGRESS_KEY).await?;
    let (endpoints, published) =
        (store::all::<Endpoint>(service, PREFIX).await?, service.published().await?);
    let webhooks = endpoints.into_iter().map(|it| {
        let Place { after, problem, lost_slices } =
            progress.of(&it.value).with_alarms(&alarms.of(&it.value));
        let lag_slices = (published - after.through()).max(0);
        TenantWebhook {
            tenant: it.name,
            url: it.value.url,
            after,
            lag_slices,
            problem,
            lost_slices,
        }
    });
    Ok(Json(TenantWebhooks { webhooks: webhooks.collect() }))
}
