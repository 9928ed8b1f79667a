//! Where alerts go, and how far each endpoint has come.

use std::collections::BTreeMap;

use axum::Json;
use convoy_api::{Allowed, ApiError, scope};
use convoy_service::wire::Cursor;
use convoy_service::{Result, Service, WebhookStatus};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::lane::own;
use super::policy::Filter;
use super::send::Sender;
use super::state::{PROGRESS_PREFIX, Progress};
use super::trial::{self, FailedTrial};
use crate::Shared;
use crate::store::{self, Stored};

pub const PREFIX: &str = "webhook/";
pub const PARALLEL_PREFIX: &str = "webhook-parallel/";

#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub secret: String,
    pub ca: Option<String>,
    pub filter: Filter,
}

impl Endpoint {
    pub fn sender(&self) -> std::result::Result<Sender, String> {
        Sender::new(&self.url, &self.secret, self.ca.as_deref())
    }
}

pub async fn all(service: &dyn Service) -> Result<Vec<Stored<Endpoint>>> {
    store::all(service, PREFIX).await
}

/// How many messages an endpoint may have in flight.
pub async fn parallel(service: &dyn Service, name: &str) -> Result<u8> {
    let stored = store::get(service, &format!("{PARALLEL_PREFIX}{name}")).await?;
    Ok(stored.map_or(1, |it| it.value))
}

/// Each zone that a filter names, and one endpoint that names it.
pub async fn by_zone(service: &dyn Service) -> Result<BTreeMap<String, String>> {
    let uses = all(service).await?.into_iter().flat_map(|Stored { name, value, .. }| {
        value.filter.zones.into_iter().map(move |zone| (zone, name.clone()))
    });
    Ok(uses.collect())
}

/// That of both lanes together.
async fn progress_of_all(service: &dyn Service) -> Result<Vec<Stored<Progress>>> {
    let mut all = store::all::<Progress>(service, PROGRESS_PREFIX).await?;
    for lane in store::all::<own::Saved>(service, own::PREFIX).await? {
        if let Some(both) = all.iter_mut().find(|it| it.name == lane.name) {
            both.value.add_alarms(&lane.value.progress);
        }
    }
    Ok(all)
}

/// What any reader of the cluster's status may know of the endpoints.
pub async fn statuses(service: &dyn Service) -> Result<Vec<WebhookStatus>> {
    let progress = progress_of_all(service).await?;
    let published = service.published().await?;
    let statuses = progress.into_iter().map(|Stored { name, value, .. }| WebhookStatus {
        name,
        lag_slices: value.lag_slices(published),
        is_failing: value.problem.is_some(),
        lost_slices: value.lost_slices,
    });
    Ok(statuses.collect())
}

#[derive(Serialize, ToSchema)]
pub struct Webhook {
    name: String,
    url: String,
    filter: Filter,
    /// Whether it trusts certificate authorities of its own.
    has_ca: bool,
    /// How many messages may be in flight at once.
    parallel: u8,
    /// Everything up to this cursor has been delivered. It is saved about once a second.
    #[schema(value_type = String)]
    after: Cursor,
    /// Published slices that it has not finished.
    lag_slices: i64,
    delivered: u64,
    /// Why the next message is not getting through.
    problem: Option<String>,
    /// Why its latest test failed, until its URL changes or a message gets through.
    test_problem: Option<String>,
    /// Slices that retention deleted before they could be delivered.
    lost_slices: i64,
}

#[derive(Serialize, ToSchema)]
pub struct Webhooks {
    webhooks: Vec<Webhook>,
}

/// List the webhooks and their progress
#[utoipa::path(get, path = "/v1/webhooks", operation_id = "webhooks", tag = "webhooks",
    responses((status = 200, description = "By name, without their secrets", body = Webhooks)))]
pub async fn list(
    _: Allowed<scope::Admin>,
    dispatch: Shared,
) -> std::result::Result<Json<Webhooks>, ApiError> {
    let service = &*dispatch.service;
    let (endpoints, published) = (all(service).await?, service.published().await?);
    let progress = progress_of_all(service).await?;
    let parallel = store::all::<u8>(service, PARALLEL_PREFIX).await?;
    let trials = store::all::<FailedTrial>(service, trial::PREFIX).await?;
    let rules = dispatch.rules.current(service).await?;
    let webhooks = endpoints.into_iter().filter_map(|Stored { name, value, .. }| {
        let progress = &progress.iter().find(|it| it.name == name)?.value;
        let trial = trials.iter().find(|it| it.name == name);
        Some(Webhook {
            test_problem: trial.and_then(|it| it.value.problem(&value.url, progress)),
            url: value.url,
            filter: value.filter.shown(&rules),
            has_ca: value.ca.is_some(),
            parallel: parallel.iter().find(|it| it.name == name).map_or(1, |it| it.value),
            after: progress.after,
            lag_slices: progress.lag_slices(published),
            delivered: progress.delivered,
            problem: progress.problem.clone(),
            lost_slices: progress.lost_slices,
            name,
        })
    });
    Ok(Json(Webhooks { webhooks: webhooks.collect() }))
}
