//! `/v1/zones`: named areas, for filters, mutes and plans.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, scope};
use convoy_service::{RecordChange, ServiceError};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Rules;
use super::mutes::Mute;
use super::shape::{GeoJson, Shape};
use crate::input::{Named, check_name, stamp};
use crate::triage::weights;
use crate::{Shared, store};

pub const PREFIX: &str = "zone/";
/// About 250,000 positions, which with their names fit one change.
const SAVED_BYTES_MAX: usize = 5 << 19;
const ZONES_MAX: usize = 10_000;
const POINTS_IN_ALL_MAX: usize = 500_000;

pub struct Zone {
    /// It is in the record's key, and stays when the zone is renamed or redrawn.
    pub id: String,
    pub name: String,
    pub shape: Shape,
}

impl Zone {
    pub(super) fn read(id: &str, record: &[u8]) -> Option<Self> {
        let (shape, name): (_, String) = store::from_bytes(record)?;
        // Releases up to 0.6.1 stored no name, and had it in the key.
        Some(Self { id: id.into(), name: if name.is_empty() { id.into() } else { name }, shape })
    }
}

pub(super) fn key(id: &str) -> String {
    format!("{PREFIX}{id}")
}

fn storing(id: &str, name: &str, shape: &Shape) -> RecordChange {
    store::put(key(id), &(shape, name))
}

/// A GeoJSON FeatureCollection.
#[derive(Serialize, ToSchema)]
struct Zones {
    r#type: &'static str,
    features: Vec<ZoneFeature>,
}

#[derive(Serialize, ToSchema)]
struct ZoneFeature {
    r#type: &'static str,
    properties: ZoneProperties,
    geometry: GeoJson,
}

#[derive(Serialize, ToSchema)]
struct ZoneProperties {
    name: String,
}

pub fn unknown(name: &str) -> ServiceError {
    ServiceError::NotFound(format!("there is no zone named {name:?}"))
}

/// List the zones
#[utoipa::path(get, path = "/v1/zones", operation_id = "zones", tag = "zones",
    responses((status = 200, description = "By name", body = Zones)))]
pub async fn list(_: Allowed<scope::Read>, dispatch: Shared) -> Result<Response, ApiError> {
    let rules = dispatch.rules.current(&*dispatch.service).await?;
    let render = move || {
        let features = rules.zones.iter().map(|zone| ZoneFeature {
            r#type: "Feature",
            properties: ZoneProperties { name: zone.name.clone() },
            geometry: zone.shape.to_json(),
        });
        Json(Zones { r#type: "FeatureCollection", features: features.collect() }).into_response()
    };
    Ok(dispatch.lane.run(render).await)
}

/// The changes that create or replace some zones.
pub fn save(
    rules: &Rules,
    shapes: &BTreeMap<String, Shape>,
) -> convoy_service::Result<Vec<RecordChange>> {
    let others = rules.zones.iter().filter(|zone| !shapes.contains_key(&zone.name));
    let all = others.map(|zone| &zone.shape).chain(shapes.values());
    if all.clone().count() > ZONES_MAX || all.map(Shape::points).sum::<usize>() > POINTS_IN_ALL_MAX
    {
        return Err(ServiceError::Rejected(format!(
            "a cluster holds {ZONES_MAX} zones with {POINTS_IN_ALL_MAX} positions in all"
        )));
    }
    if shapes.values().map(|it| store::to_bytes(it).len()).sum::<usize>() > SAVED_BYTES_MAX {
        return Err(ServiceError::Rejected("that is too much at once; split the file".into()));
    }
    let save = |(number, (name, shape)): (usize, (&String, _))| {
        // Only one change follows this version. No name holds a tab, so no older zone has such an ID.
        let new_id = || format!("{}\t{number}", rules.version);
        storing(&rules.zone(name).map_or_else(new_id, |it| it.id.clone()), name, shape)
    };
    Ok(shapes.iter().enumerate().map(save).collect())
}

/// For the log: how large an outline is, and where.
fn in_words(shape: &Shape) -> String {
    let [from, to] = shape.bounds.map(|it| format!("{:.5}, {:.5}", it.lat(), it.lon()));
    format!("{} positions, from {from} to {to}", shape.points())
}

/// The same of those of these zones that exist.
pub fn outlines<'a>(rules: &Rules, names: impl IntoIterator<Item = &'a String>) -> String {
    let zones = Vec::from_iter(names.into_iter().filter_map(|name| rules.zone(name)));
    let told = zones.iter().map(|zone| format!("{}: {}", zone.name, in_words(&zone.shape)));
    Change::list(told)
}

/// Create or replace a zone
#[utoipa::path(put, path = "/v1/zones/{name}", operation_id = "put_zone", tag = "zones",
    params(("name" = String, Path)), request_body = GeoJson,
    responses(
        (status = 204, description = "It is stored"),
        (status = 409, description = "The zones are at their limit", body = ErrorBody),
    ))]
pub async fn put(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(json): JsonBody<GeoJson>,
) -> Result<StatusCode, ApiError> {
    check_name(&name)?;
    let shape = Shape::try_from(json).map_err(ApiError::bad_request)?;
    let logged = Change::new(caller.name, 0, "zone.saved", &name).with(in_words(&shape));
    let shapes = BTreeMap::from([(name, shape)]);
    let was = |rules: &Rules| outlines(rules, shapes.keys());
    super::change(&dispatch, logged, was, |rules| save(rules, &shapes)).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ZoneChange {
    name: String,
}

pub(super) fn renaming(
    rules: &Rules,
    old: &str,
    new: &str,
) -> convoy_service::Result<Vec<RecordChange>> {
    let zone = rules.zone(old).ok_or_else(|| unknown(old))?;
    if rules.zone(new).is_some() {
        return Err(ServiceError::Rejected(format!("there is a zone named {new:?}")));
    }
    Ok(vec![storing(&zone.id, new, &zone.shape)])
}

/// Rename a zone
///
/// Its mutes, its plans, the webhooks that filter by it and the zones of risk follow.
#[utoipa::path(patch, path = "/v1/zones/{name}", operation_id = "rename_zone", tag = "zones",
    params(("name" = String, Path)), request_body = ZoneChange,
    responses(
        (status = 204, description = "It is renamed"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "The name is taken", body = ErrorBody),
    ))]
pub async fn patch(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(old): Named,
    JsonBody(ZoneChange { name: new }): JsonBody<ZoneChange>,
) -> Result<StatusCode, ApiError> {
    check_name(&new)?;
    let logged = Change::new(caller.name, 0, "zone.renamed", &old).with(format!("to {new}"));
    super::change(&dispatch, logged, |_| String::new(), |rules| renaming(rules, &old, &new))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) fn deleting(rules: &Rules, name: &str) -> convoy_service::Result<Vec<RecordChange>> {
    let id = rules.zone_id(name)?;
    if let Some(user) = rules.webhook_zones.get(&id) {
        let why = format!("the webhook {user:?} filters by this zone");
        return Err(ServiceError::Rejected(why));
    }
    if let Some((user, _)) = rules.plans.by_name.iter().find(|it| it.1.zones().any(|it| *it == id))
    {
        return Err(ServiceError::Rejected(format!("the plan {user:?} names this zone")));
    }
    let mutes = rules.mutes.iter().filter(|mute| mute.zone.as_ref() == Some(&id));
    let mut changes = Vec::from_iter(mutes.map(Mute::key).chain([key(&id)]).map(store::remove));
    let mut weights = rules.weights.clone();
    if weights.risk_zones.remove(&id) {
        changes.push(store::put(weights::KEY, &weights));
    }
    Ok(changes)
}

/// Delete a zone and its mutes
#[utoipa::path(delete, path = "/v1/zones/{name}", operation_id = "delete_zone", tag = "zones",
    params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "A webhook or a plan names it", body = ErrorBody),
    ))]
pub async fn delete(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<StatusCode, ApiError> {
    let now_ms = dispatch.service.stamp_ms().await?;
    let plan = |rules: &Rules| deleting(rules, &name);
    let logged = Change::new(caller.name, now_ms, "zone.deleted", &name);
    let was = |rules: &Rules| {
        let id = rules.zone_id(&name).unwrap_or_default();
        let holds = |it: &Mute| it.zone.as_ref() == Some(&id) && !it.is_over(stamp(now_ms));
        let muted = if rules.mutes.iter().any(holds) { ", muted" } else { "" };
        let risk = if rules.weights.risk_zones.contains(&id) { ", a zone of risk" } else { "" };
        outlines(rules, [&name]) + muted + risk
    };
    super::change(&dispatch, logged, was, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}
