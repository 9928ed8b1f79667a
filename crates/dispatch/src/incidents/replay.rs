//! `GET /v1/incidents/{id}/tracks`: where the members drove, from before the incident began.

use std::ops::Range;
use std::sync::Arc;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, Params, Tenant, Time, scope};
use convoy_core::time::rfc3339;
use convoy_core::{Millis, Point, Settings, Vehicle};
use convoy_service::WholeTracks;
use serde::Deserialize;

use super::export::Replay;
use crate::board::query::{Detail, Summary};
use crate::console::replays;
use crate::input::Named;
use crate::{Dispatch, Shared};
use convoy_triage::{IncidentKind, followers_named};

const VEHICLES_MAX: usize = 100;
const SPAN_MS_MAX: Millis = 3_600_000;
const SPAN_MS_DEFAULT: Millis = 1_800_000;
/// How long before a group's members first met its replay starts.
const GROUP_LEAD_MS: Millis = 120_000;
const TRIP_LEAD_MS: Millis = 900_000;
const TAIL_MS: Millis = 120_000;
/// A normal path has a point in each cell of 250 m, so one that passes a place has a point this near.
const ON_PATH_M: f64 = 250.0;

#[derive(Clone, Copy, Default, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
enum TracksFormat {
    #[default]
    GeoJson,
    Csv,
}

#[derive(Default, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TracksQuery {
    #[param(inline)]
    format: Option<TracksFormat>,
    /// By default, a while before the alert's cause began.
    #[param(value_type = Option<String>)]
    from: Option<Time>,
    /// At most an hour after `from`. By default half an hour, or until just after the end.
    #[param(value_type = Option<String>)]
    until: Option<Time>,
}

pub fn window(
    query: &TracksQuery,
    detail: &Detail,
    settings: &Settings,
    now_ms: Millis,
) -> Range<Millis> {
    let found_ms = settings.end_of(detail.raised_in).min(detail.summary.raised.as_millisecond());
    let lead_ms = match detail.summary.kind {
        IncidentKind::Route | IncidentKind::Pace | IncidentKind::Silent | IncidentKind::Guard => {
            TRIP_LEAD_MS
        }
        _ => {
            // One that has been raised anew is shown from its start, unless that is long ago.
            let age_ms = found_ms - detail.summary.started.as_millisecond();
            let lead_ms = settings.duration_ms + GROUP_LEAD_MS;
            if lead_ms + age_ms <= TRIP_LEAD_MS { lead_ms + age_ms } else { lead_ms }
        }
    };
    let from_ms = query.from.map_or(found_ms - lead_ms, |it| it.0);
    let over_ms = detail.summary.ended.map_or(now_ms, |end| end.as_millisecond() + TAIL_MS);
    let default_ms = from_ms.saturating_add(SPAN_MS_DEFAULT).min(over_ms).min(now_ms).max(from_ms);
    from_ms..query.until.map_or(default_ms, |it| it.0)
}

/// The members, and then those who have left.
fn cast(detail: &Detail) -> Vec<Vehicle> {
    let former = detail.timeline.iter().rev().flat_map(|entry| entry.what.left());
    let mut cast = Vec::new();
    for vehicle in detail.members.iter().chain(former) {
        if cast.len() < VEHICLES_MAX && !cast.contains(vehicle) {
            cast.push(vehicle.clone());
        }
    }
    cast
}

/// Those whom a tail's alert names. A tenant is told of none.
fn followers(summary: &Summary) -> Vec<Vehicle> {
    let words = summary.explanation.as_ref().filter(|_| summary.reason.as_deref() == Some("tail"));
    words.map_or(Vec::new(), |it| followers_named(it))
}

/// Takes out the paths that may have been learned since a detour. The model is today's, and a path
/// near the place of the alert is either the detour itself, or the route that was left, close by.
fn take_doubtful(paths: &mut Vec<Vec<Point>>, summary: &Summary) -> Vec<Vec<Point>> {
    let (Some("detour"), Some(place)) = (summary.reason.as_deref(), &summary.raised_at) else {
        return Vec::new();
    };
    let place = Point::from_degrees(place.lat, place.lon);
    paths.extract_if(.., |path| path.iter().any(|it| it.distance_m(place) <= ON_PATH_M)).collect()
}

/// Export an incident with the tracks of up to 100 members
#[utoipa::path(get, path = "/v1/incidents/{id}/tracks", operation_id = "tracks", tag = "incidents",
    params(("id" = String, Path), TracksQuery),
    responses(
        (status = 200, description = "The incident, its tracks and a trip's normal paths",
            content((Object = "application/geo+json"), (String = "text/csv"))),
        (status = 404, description = "It does not exist, or is not retained", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Named(id): Named,
    Params(query): Params<TracksQuery>,
) -> Result<Response, ApiError> {
    let replay = read(&dispatch, &id, &query, caller.tenant.clone()).await?;
    let (service, Range { start, end }) = (&*dispatch.service, &replay.window);
    let id = &super::service_id(&dispatch, &id, caller.tenant).await?;
    let logged = Change::new(caller.name, service.stamp_ms().await?, "incident.exported", id);
    let window = format!("from {} until {}", rfc3339(*start), rfc3339(*end));
    service.append(Vec::new(), logged.with(window).append()).await?;
    Ok(render(&dispatch, replay, query.format).await)
}

/// The same for the console's replay.
pub async fn show(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Named(id): Named,
    Params(query): Params<TracksQuery>,
) -> Result<Response, ApiError> {
    let replay = read(&dispatch, &id, &query, caller.tenant.clone()).await?;
    let id = super::service_id(&dispatch, &id, caller.tenant).await?;
    replays::log(&dispatch, caller.name, "incident.replayed", &id).await;
    Ok(render(&dispatch, replay, None).await)
}

pub async fn tracks(
    dispatch: &Dispatch,
    mut vehicles: Vec<Vehicle>,
    window: &Range<Millis>,
    tenant: Option<&Tenant>,
) -> Result<WholeTracks, ApiError> {
    if !(0..=SPAN_MS_MAX).contains(&window.end.saturating_sub(window.start)) {
        return Err(ApiError::bad_request("`until` must lie within the hour after `from`"));
    }
    if let Some(tenant) = tenant {
        vehicles = vehicles.iter().map(|it| tenant.stored(it)).collect::<Result<_, _>>()?;
    }
    let read = dispatch.service.whole_tracks(vehicles, window.start, window.end);
    let whole = dispatch.history.in_turn(read).await?;
    let Some(tenant) = tenant else { return Ok(whole) };
    Ok(WholeTracks { tracks: tenant.rows(whole.tracks), ..whole })
}

async fn read(
    dispatch: &Arc<Dispatch>,
    id: &str,
    query: &TracksQuery,
    tenant: Option<Tenant>,
) -> Result<Replay, ApiError> {
    let (service, detail) = (&*dispatch.service, super::find(dispatch, id, tenant.clone()).await?);
    let charter = service.charter()?;
    let window = window(query, &detail, &charter.at(detail.raised_in).settings, service.now_ms());
    let cast = cast(&detail);
    let wanted = [cast.clone(), followers(&detail.summary)].concat();
    let mut whole = tracks(dispatch, wanted, &window, tenant.as_ref()).await?;
    whole.tracks.retain(|(vehicle, fixes)| !fixes.is_empty() || cast.contains(vehicle));
    // They are learned from the whole fleet's trips.
    let mut normal_paths = match detail.origin.filter(|_| tenant.is_none()) {
        Some(origin) => service.normal_paths(origin).await?,
        None => Vec::new(),
    };
    let doubtful_paths = take_doubtful(&mut normal_paths, &detail.summary);
    Ok(Replay { detail, window, whole, normal_paths, doubtful_paths })
}

async fn render(dispatch: &Dispatch, replay: Replay, format: Option<TracksFormat>) -> Response {
    let render = move || match format.unwrap_or_default() {
        TracksFormat::GeoJson => ("application/geo+json", replay.geojson()),
        TracksFormat::Csv => ("text/csv; charset=utf-8", replay.csv()),
    };
    let (content_type, body) = dispatch.lane.run(render).await;
    ([(header::CONTENT_TYPE, content_type)], body).into_response()
}
