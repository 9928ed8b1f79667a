//! What route scoring is told beside the fixes: declared destinations and past trips. And its checkpoint.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use convoy_core::{Millis, Point, RouteInput, RouteInputLine, Vehicle};
use convoy_service::Service;
use convoy_service::wire::{RouteInputs, RouteInputsSaved};
use tokio::time::timeout;

use crate::seeded::Seed;
use crate::{
    Allowed, ApiError, ApiState, Change, ErrorBody, JsonBody, Params, Tenant, log_read, scope,
};

/// Destinations are taken while a shard is down, so they do not wait long to learn the former ones.
const FORMER_TIME_MAX: Duration = Duration::from_secs(2);

fn bound_for(vehicle: &Vehicle, to: Point) -> String {
    format!("{vehicle}: to {:.5}, {:.5}", to.lat(), to.lon())
}

/// In words, the destinations that some inputs replace.
async fn former(service: &dyn Service, inputs: &[RouteInput]) -> String {
    let vehicles = inputs.iter().filter_map(|it| Some(it.destination()?.0.clone()));
    let vehicles = Vec::from_iter(vehicles);
    if vehicles.is_empty() {
        return String::new();
    }
    match timeout(FORMER_TIME_MAX, service.destinations(vehicles)).await {
        Ok(Ok(found)) => Change::list(found.iter().map(|(vehicle, to)| bound_for(vehicle, *to))),
        _ => "unknown, since a shard did not answer".into(),
    }
}

/// The entry of some inputs, which are all of one sort.
fn entry(by: Option<String>, at_ms: Millis, inputs: &[RouteInput]) -> Change {
    let told = inputs.iter().filter_map(|input| match input {
        RouteInput::PastTrip(points) => {
            let ((_, from), (_, to)) = (points.first()?, points.last()?);
            let [from, to] = [from, to].map(|it| format!("{:.3}, {:.3}", it.lat(), it.lon()));
            Some(format!("from {from} to {to}"))
        }
        _ => input.destination().map(|(vehicle, to)| match to {
            Some(to) => bound_for(vehicle, to),
            None => format!("{vehicle}: withdrawn"),
        }),
    });
    let (what, subject) = match inputs {
        [only] if let Some((vehicle, _)) = only.destination() => {
            ("destinations.declared", vehicle.as_str())
        }
        [RouteInput::PastTrip(_), ..] => ("trips.seeded", ""),
        _ => ("destinations.declared", ""),
    };
    Change::new(by, at_ms, what, subject).with(Change::list(told))
}

async fn add(
    service: &dyn Service,
    by: Option<String>,
    inputs: Vec<RouteInput>,
) -> convoy_service::Result<()> {
    let was = former(service, &inputs).await;
    let change = entry(by, service.stamp_ms().await?, &inputs).replacing(was);
    service.add_logged_route_inputs(inputs, change.append()).await
}

/// Checks every line, and saves them all or none.
async fn save<N>(
    api: ApiState,
    Allowed { name: by, tenant, .. }: Allowed<N>,
    lines: &[RouteInputLine],
    are_trips: bool,
) -> Result<Json<RouteInputsSaved>, ApiError> {
    let check = |(index, line): (usize, &RouteInputLine)| {
        let input = line.check().and_then(|input| match input.destination() {
            _ if line.guarded => Err("a vehicle is guarded by a watch or a plan".into()),
            None if are_trips => Ok(input),
            None => Err("trips go to /v1/history".into()),
            Some(_) if are_trips => Err("expected a trip".into()),
            Some((own, to)) if let Some(tenant) = &tenant => {
                let vehicle = tenant.stored(own).map_err(|error| error.message)?;
                Ok(RouteInput::Destination { vehicle, to })
            }
            Some((vehicle, to)) => {
                Ok(RouteInput::declaring(vehicle.clone(), to, Tenant::name_in(vehicle).is_some()))
            }
        });
        input.map_err(|why| ApiError::bad_request(format!("item {index}: {why}")))
    };
    let inputs: Vec<_> = lines.iter().enumerate().map(check).collect::<Result<_, _>>()?;
    let service = &*api.service;
    if inputs.is_empty() {
        service.add_route_inputs(inputs).await?;
    } else if are_trips {
        let seed = Seed::of(lines);
        if !seed.has_taught(service).await? {
            add(service, by, inputs).await?;
            seed.note_as_taught(service).await?;
        }
    } else {
        add(service, by, inputs).await?;
    }
    Ok(Json(RouteInputsSaved { saved: lines.len() }))
}

/// Declare where vehicles are going
///
/// Each item has `vehicle`, `lat` and `lon`. One with only `vehicle` withdraws its declaration.
#[utoipa::path(post, path = "/v1/destinations", operation_id = "declare", tag = "routes",
    request_body = Vec<RouteInputLine>,
    responses(
        (status = 200, description = "All are saved", body = RouteInputsSaved),
        (status = 409, description = "Route alerts are off", body = ErrorBody),
    ))]
pub async fn declare(
    caller: Allowed<scope::OrTenant<scope::Dispatch>>,
    api: ApiState,
    JsonBody(lines): JsonBody<Vec<RouteInputLine>>,
) -> Result<Json<RouteInputsSaved>, ApiError> {
    save(api, caller, &lines, false).await
}

/// Teach the route model past trips
///
/// Each item has a `trip`. `convoy seed` makes them from a file of positions.
#[utoipa::path(post, path = "/v1/history", operation_id = "seed", tag = "routes",
    request_body = Vec<RouteInputLine>,
    responses(
        (status = 200, description = "All are saved", body = RouteInputsSaved),
        (status = 409, description = "They have too many points, or route alerts are off", body = ErrorBody),
    ))]
pub async fn seed(
    caller: Allowed<scope::Admin>,
    api: ApiState,
    JsonBody(lines): JsonBody<Vec<RouteInputLine>>,
) -> Result<Json<RouteInputsSaved>, ApiError> {
    save(api, caller, &lines, true).await
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Query {
    /// Only those that apply from this slice or a later one
    from: Option<i64>,
}

/// Export declared destinations, past trips and a large fleet's guarded vehicles, each with the first slice that it applied to
#[utoipa::path(get, path = "/v1/route-inputs", operation_id = "route_inputs", tag = "routes",
    params(Query),
    responses((status = 200, description = "One page", body = RouteInputs)))]
pub async fn list(
    _: Allowed<scope::Read>,
    api: ApiState,
    Params(query): Params<Query>,
) -> Result<Json<RouteInputs>, ApiError> {
    let page = api.service.route_inputs(query.from.unwrap_or(0)).await?;
    let inputs = page.inputs.iter().map(|(slice, input)| RouteInputLine::new(Some(*slice), input));
    Ok(Json(RouteInputs { inputs: inputs.collect(), next: page.next }))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PartQuery {
    /// From 0 on
    part: usize,
}

/// Read a part of the checkpoint from which `convoy verify` checks routes
///
/// Only `verify` of the same release can read it.
#[utoipa::path(get, path = "/v1/route-checkpoint", operation_id = "route_checkpoint", tag = "routes",
    params(PartQuery),
    responses((status = 200, description = "The part, or nothing if there is none",
        body = String, content_type = "application/octet-stream")))]
pub async fn checkpoint(
    caller: Allowed<scope::Read>,
    api: ApiState,
    Params(PartQuery { part }): Params<PartQuery>,
) -> Result<Bytes, ApiError> {
    let bytes = api.service.route_checkpoint(part).await?;
    if part > 0 && !bytes.is_empty() {
        // It may hold the paths of the trips that were under way.
        let change = Change::new(caller.name, api.service.now_ms(), "positions.exported", "");
        log_read(&api.service, change.with(format!("part {part} of the checkpoint of routes")))
            .await;
    }
    Ok(bytes)
}
