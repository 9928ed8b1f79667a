//! `/v1/vehicles`: finding a vehicle, and where it is and has been.

pub mod last_seen;
pub mod nearby;

use std::ops::Range;

use axum::Json;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Params, Time, scope};
use convoy_core::{Fix, Millis, VEHICLE_BYTES_MAX, Vehicle, check_vehicle};
use convoy_service::{Partial, Phrase};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::last_seen::{Fixes, LastSeen};
use crate::Shared;
use crate::incidents::{export, replay};
use crate::input::{Named, check_length, stamp};
use crate::tags::Tagged;
use crate::tags::setters::Watcher;
use convoy_core::evidence::Tracks;
use convoy_triage::{Motion, motion};

#[derive(Serialize, ToSchema)]
pub struct LastFix {
    #[schema(value_type = String)]
    time: Timestamp,
    lat: f64,
    lon: f64,
}

impl From<Fix> for LastFix {
    fn from(fix: Fix) -> Self {
        Self { time: stamp(fix.time_ms), lat: fix.point.lat(), lon: fix.point.lon() }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VehiclesQuery {
    /// Part of the ID, in either case.
    search: String,
}

#[derive(Serialize, ToSchema)]
pub struct VehicleFound {
    #[schema(value_type = String)]
    vehicle: Vehicle,
    last_fix: LastFix,
}

#[derive(Serialize, ToSchema)]
pub struct VehiclesFound {
    /// Up to 24, the shortest IDs first.
    vehicles: Vec<VehicleFound>,
    total: u64,
    /// The share of the fleet that was not searched, from 0 to 1, since its shards have no leader.
    missing_share: f64,
}

/// Find the vehicles that are reporting, by part of their ID
#[utoipa::path(get, path = "/v1/vehicles", operation_id = "vehicles", tag = "vehicles",
    params(VehiclesQuery), responses((status = 200, description = "Some of them", body = VehiclesFound)))]
pub async fn search(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Params(VehiclesQuery { search }): Params<VehiclesQuery>,
) -> Result<Json<VehiclesFound>, ApiError> {
    check_length("search", &search, VEHICLE_BYTES_MAX)?;
    let (service, phrase) = (&*dispatch.service, Phrase::new(&search));
    let prefix = caller.tenant.as_ref().map(|it| it.prefix()).unwrap_or_default();
    let Partial { mut found, missing_share } =
        dispatch.history.in_turn(service.vehicles_named(phrase, &prefix)).await?;
    if let Some(tenant) = &caller.tenant {
        found.vehicles = tenant.rows(found.vehicles);
    }
    let vehicles = found.vehicles.into_iter();
    let vehicles = vehicles.map(|(vehicle, fix)| VehicleFound { vehicle, last_fix: fix.into() });
    Ok(Json(VehiclesFound { vehicles: vehicles.collect(), total: found.total, missing_share }))
}

#[derive(Serialize, ToSchema)]
pub struct VehicleDetail<'a> {
    vehicle: &'a str,
    tags: Tagged<'a>,
    /// Of a tenant's watched vehicle. The tenant can end only its own watch.
    #[serde(skip_serializing_if = "Option::is_none")]
    watched_by: Option<Watcher>,
    /// None if no fix of it is retained, or if `unseen_since` is given.
    last_fix: Option<LastFix>,
    /// How far back its last fix has been looked for, if that is unfinished. Ask again to go on.
    #[schema(value_type = Option<String>)]
    unseen_since: Option<Timestamp>,
    /// At that fix.
    motion: Option<Motion>,
    zones: Vec<String>,
}

fn checked(vehicle: &str) -> Result<Vehicle, ApiError> {
    check_vehicle(vehicle.as_bytes()).map(|()| vehicle.into()).map_err(ApiError::bad_request)
}

/// Show a vehicle's tags and where it is
#[utoipa::path(get, path = "/v1/vehicles/{id}", operation_id = "vehicle", tag = "vehicles",
    params(("id" = String, Path)),
    responses((status = 200, description = "What is known of it", body = VehicleDetail)))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Named(id): Named,
) -> Result<Response, ApiError> {
    let stored = caller.tenant.as_ref().map_or_else(|| checked(&id), |it| it.stored(&id))?;
    let (service, vehicles) = (&*dispatch.service, [stored]);
    let (tracks, unseen_since) =
        match last_seen::find(&dispatch, &vehicles[0], Fixes::LateToo).await? {
            LastSeen::At(tracks) => (tracks, None),
            LastSeen::NotSince(time_ms) => (Tracks::new(), Some(stamp(time_ms))),
            LastSeen::Never => (Tracks::new(), None),
        };
    let (rules, last) =
        (dispatch.rules.current(service).await?, tracks.values().flatten().last().copied());
    let tags = rules.tags.of(&vehicles[0]);
    let detail = VehicleDetail {
        vehicle: &id,
        tags,
        watched_by: tags.watcher(&vehicles[0]),
        last_fix: last.map(LastFix::from),
        unseen_since,
        motion: last.and_then(|fix| motion(&tracks, &vehicles, fix.time_ms)),
        zones: last
            .filter(|_| caller.tenant.is_none())
            .map(|fix| rules.zones_at(fix.point))
            .unwrap_or_default(),
    };
    Ok(Json(detail).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrackQuery {
    from: Time,
    until: Time,
}

/// A vehicle's track, in the form of an incident's replay.
pub async fn track(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Named(id): Named,
    Params(TrackQuery { from, until }): Params<TrackQuery>,
) -> Result<Json<serde_json::Value>, ApiError> {
    let window: Range<Millis> = from.0..until.0;
    let tracks =
        replay::tracks(&dispatch, vec![checked(&id)?], &window, caller.tenant.as_ref()).await?;
    let id = caller.tenant.map_or_else(|| checked(&id), |it| it.stored(&id))?;
    crate::console::replays::log(&dispatch, caller.name, "vehicle.replayed", &id).await;
    Ok(Json(serde_json::json!({ "features": Vec::from_iter(export::track_features(&tracks)) })))
}
