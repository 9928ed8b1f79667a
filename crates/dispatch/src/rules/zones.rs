//! `/v1/zones`: named areas, for filters and mutes. A zone raises nothing by itself.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, ErrorBody, JsonBody, scope};
use convoy_service::ServiceError;
use serde::Serialize;
use utoipa::ToSchema;

use super::Rules;
use super::shape::{GeoJson, Shape};
use crate::input::{Named, check_name};
use crate::{Shared, store};

pub const PREFIX: &str = "zone/";
const ZONES_MAX: usize = 10_000;
const POINTS_IN_ALL_MAX: usize = 500_000;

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

/// Create or replace a zone
#[utoipa::path(put, path = "/v1/zones/{name}", operation_id = "put_zone", tag = "zones",
    params(("name" = String, Path)), request_body = GeoJson,
    responses(
        (status = 204, description = "It is stored"),
        (status = 409, description = "The zones are at their limit", body = ErrorBody),
    ))]
pub async fn put(
    _: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(name): Named,
    JsonBody(json): JsonBody<GeoJson>,
) -> Result<StatusCode, ApiError> {
    check_name(&name)?;
    let shape = Shape::try_from(json).map_err(ApiError::bad_request)?;
    let plan = |rules: &Rules| {
        let others = rules.zones.iter().filter(|zone| zone.name != name);
        let points: usize = others.clone().map(|zone| zone.shape.points()).sum();
        if others.count() >= ZONES_MAX || points + shape.points() > POINTS_IN_ALL_MAX {
            return Err(ServiceError::Rejected(format!(
                "a cluster holds {ZONES_MAX} zones with {POINTS_IN_ALL_MAX} positions in all"
            )));
        }
        Ok(vec![store::put(format!("{PREFIX}{name}"), &shape)])
    };
    super::change(&dispatch, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Delete a zone and its mutes
#[utoipa::path(delete, path = "/v1/zones/{name}", operation_id = "delete_zone", tag = "zones",
    params(("name" = String, Path)),
    responses(
        (status = 204, description = "It is gone"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
        (status = 409, description = "A webhook filters by it", body = ErrorBody),
    ))]
pub async fn delete(
    _: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(name): Named,
) -> Result<StatusCode, ApiError> {
    let plan = |rules: &Rules| {
        rules.zone(&name).ok_or_else(|| unknown(&name))?;
        if let Some(user) = rules.webhook_zones.get(&name) {
            let why = format!("the webhook {user:?} filters by this zone");
            return Err(ServiceError::Rejected(why));
        }
        let mutes = rules.mutes.iter().filter(|mute| mute.zone.as_ref() == Some(&name));
        let keys = mutes.map(|mute| mute.key()).chain([format!("{PREFIX}{name}")]);
        Ok(keys.map(store::remove).collect())
    };
    super::change(&dispatch, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}
