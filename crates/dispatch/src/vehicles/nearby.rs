//! `/v1/nearby`: who came near a vehicle or a place.

use std::cmp::Reverse;
use std::ops::Range;

use axum::Json;
use convoy_api::{Allowed, ApiError, Change, ErrorBody, Params, Time, scope};
use convoy_core::nearby::{Centre, Contact, Nearby, thin};
use convoy_core::time::rfc3339;
use convoy_core::{Fix, Millis, Point, Vehicle};
use convoy_service::{Partial, Service, ServiceError};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Shared;

const HOUR_MS: Millis = 3_600_000;
const HOURS_MAX: Millis = 24;
const RADIUS_M_MAX: u32 = 5_000;
const CONTACTS_MAX: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NearbyQuery {
    /// Give this, or `lat` and `lon`.
    vehicle: Option<String>,
    lat: Option<f64>,
    lon: Option<f64>,
    /// Up to 5,000. By default 100.
    radius_m: Option<u32>,
    /// By default an hour before `until`, and at most 24.
    #[param(value_type = Option<String>)]
    from: Option<Time>,
    /// By default, now.
    #[param(value_type = Option<String>)]
    until: Option<Time>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Contact)]
pub struct ContactFound {
    vehicle: String,
    /// When it was first and last within the radius, and for how long in all.
    first: String,
    last: String,
    together_s: i64,
    /// How near it came, when, and where.
    nearest_m: u32,
    nearest_at: String,
    lat: f64,
    lon: f64,
}

#[derive(Serialize, ToSchema)]
pub struct ContactsFound {
    /// Up to 10,000, those that were near for longest first.
    contacts: Vec<ContactFound>,
    total: usize,
    /// Where the search began. It is later than asked if retention has deleted the time before.
    from: String,
    /// The share of the fleet that was not searched in full, from 0 to 1, since its shards have no leader.
    missing_share: f64,
}

fn shown((vehicle, contact): (Vehicle, Contact)) -> ContactFound {
    ContactFound {
        vehicle: vehicle.into(),
        first: rfc3339(contact.first_ms),
        last: rfc3339(contact.last_ms),
        together_s: (contact.together_ms + 500) / 1_000,
        nearest_m: contact.nearest_m.round() as u32,
        nearest_at: rfc3339(contact.nearest.time_ms),
        lat: contact.nearest.point.lat(),
        lon: contact.nearest.point.lon(),
    }
}

/// What is searched around, and its name in the log.
async fn centre(
    service: &dyn Service,
    query: &NearbyQuery,
    times_ms: Range<Millis>,
) -> Result<(Centre, String), ApiError> {
    match (&query.vehicle, query.lat, query.lon) {
        (None, Some(lat), Some(lon)) => {
            if !(lat.abs() <= 90.0 && lon.abs() <= 180.0) {
                return Err(ApiError::bad_request("lat and lon are degrees, within 90 and 180"));
            }
            Ok((Centre::Place(Point::from_degrees(lat, lon)), format!("{lat}, {lon}")))
        }
        (Some(id), None, None) => {
            let (vehicle, mut track) = (super::checked(id)?, Vec::<Fix>::new());
            for from_ms in times_ms.clone().step_by(HOUR_MS as usize) {
                let until_ms = times_ms.end.min(from_ms + HOUR_MS);
                let found = service.centre_track(vehicle.clone(), from_ms, until_ms).await?;
                track.extend(found.tracks.into_iter().flat_map(|it| thin(&it.1)));
            }
            if track.is_empty() {
                return Err(
                    ServiceError::NotFound(format!("{id} has no position in that time")).into()
                );
            }
            Ok((Centre::Vehicle(vehicle, track), id.clone()))
        }
        _ => Err(ApiError::bad_request("give a vehicle, or lat and lon")),
    }
}

/// Find the vehicles that came near a vehicle or a place
///
/// It reads the whole fleet's history of that time.
#[utoipa::path(get, path = "/v1/nearby", operation_id = "nearby", tag = "vehicles", params(NearbyQuery),
    responses(
        (status = 200, description = "The contacts", body = ContactsFound),
        (status = 404, description = "The vehicle has no position then", body = ErrorBody),
        (status = 409, description = "Too many positions are near, or a file is lost", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::Read>,
    dispatch: Shared,
    Params(query): Params<NearbyQuery>,
) -> Result<Json<ContactsFound>, ApiError> {
    let (service, radius_m) = (&*dispatch.service, query.radius_m.unwrap_or(100));
    let now_ms = service.stamp_ms().await?;
    let until_ms = query.until.map_or(now_ms, |it| it.0);
    let from_ms = query.from.map_or(until_ms.saturating_sub(HOUR_MS), |it| it.0);
    if !(1..=RADIUS_M_MAX).contains(&radius_m) {
        return Err(ApiError::bad_request(format!(
            "radius_m is {radius_m}; allowed: 1 to {RADIUS_M_MAX}"
        )));
    } else if !(1..=HOURS_MAX * HOUR_MS).contains(&until_ms.saturating_sub(from_ms)) {
        return Err(ApiError::bad_request(format!(
            "`until` must lie within {HOURS_MAX} hours after `from`"
        )));
    }
    let (_place, status) = (dispatch.scans.take(1)?, service.status().await?);
    let (settings, gap_ms_max) = (status.charter.settings, status.charter.settings.gap_ms_max);
    let from_ms = if status.retains(from_ms) {
        from_ms
    } else {
        settings.start_of(status.fixes_retained_from)
    };
    if from_ms >= until_ms {
        return Err(ServiceError::NotFound(format!(
            "positions are retained only from {}",
            rfc3339(from_ms)
        ))
        .into());
    }
    let (centre, name) =
        centre(service, &query, from_ms - gap_ms_max..until_ms + gap_ms_max).await?;
    let terms =
        format!("within {radius_m} m, from {} until {}", rfc3339(from_ms), rfc3339(until_ms));
    let logged = Change::new(caller.name, now_ms, "nearby.searched", &name).with(terms);
    service.append(Vec::new(), logged.append()).await?;

    let question =
        Nearby { centre, radius_m: radius_m.into(), times_ms: from_ms..until_ms, gap_ms_max };
    let Partial { found: all, missing_share } = service.nearby(question).await?;
    let mut found = Vec::from_iter(all);
    found.sort_by_key(|it| (Reverse(it.1.together_ms), it.1.nearest_m as u32));
    let (total, contacts) =
        (found.len(), found.into_iter().take(CONTACTS_MAX).map(shown).collect());
    Ok(Json(ContactsFound { contacts, total, from: rfc3339(from_ms), missing_share }))
}

/// The same, for clients that would repeat a slow `GET`
#[utoipa::path(post, path = "/v1/nearby", operation_id = "search_nearby", tag = "vehicles", params(NearbyQuery),
    responses(
        (status = 200, description = "The contacts", body = ContactsFound),
        (status = 404, description = "The vehicle has no position then", body = ErrorBody),
        (status = 409, description = "Too many positions are near, or a file is lost", body = ErrorBody),
    ))]
pub async fn post(
    caller: Allowed<scope::Read>,
    dispatch: Shared,
    query: Params<NearbyQuery>,
) -> Result<Json<ContactsFound>, ApiError> {
    get(caller, dispatch, query).await
}
