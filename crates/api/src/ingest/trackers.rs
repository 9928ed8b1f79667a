//! `/v1/osmand` and `/v1/traccar`.
//!
//! A tracker resends its oldest point until it gets a 2xx, and reads nothing but the status. So
//! whatever a resend cannot cure is a 200 with the reason in the body, and any doubt about a row
//! fails the whole request.

use std::sync::Arc;

use axum::Json;
use axum::extract::RawQuery;
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use convoy_formats::ReadOptions;
use convoy_formats::body::Parsed;
use convoy_formats::trackers::{self, Report};
use convoy_service::{Code, IngestAnswer, Refusal, ServiceError};

use super::alarms::{Arrival, Rescue};
use super::positions::choice;
use super::upload::Upload;
use super::{PushBack, restore_plus, save};
use crate::{Allowed, Api, ApiError, ApiState, Tenant, scope};

const BODY_BYTES_MAX: usize = 1 << 20;
const QUERY_BYTES_MAX: usize = 8 << 10;
const REASON_BYTES_MAX: usize = 160;

/// Unknown parameters are ignored beside a position, and refused without one.
#[derive(utoipa::IntoParams, utoipa::ToSchema)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it is only described")]
struct OsmandFields {
    /// The vehicle. `deviceid` means the same.
    id: Option<String>,
    lat: Option<f64>,
    lon: Option<f64>,
    /// `LAT,LON`, in place of `lat` and `lon`.
    location: Option<String>,
    /// By default, now.
    timestamp: Option<String>,
    valid: Option<bool>,
    /// In knots, unless `speed_unit` says otherwise.
    speed: Option<f64>,
    /// `mps`, `kmh`, `mph` or `knots`.
    speed_unit: Option<String>,
    /// In metres.
    accuracy: Option<f64>,
    /// A position with a worse accuracy is refused; 200 by default. Only in the query.
    accuracy_m_max: Option<u32>,
    /// In degrees. `heading` means the same.
    bearing: Option<f64>,
    /// An alarm's name, such as `sos`. It is saved with the position.
    alarm: Option<String>,
    /// The zone of a timestamp that names none. Only in the query.
    time_zone: Option<String>,
    /// Which of two different IDs counts: `id`, `deviceid` or `device_id`. Only in the query.
    vehicle_column: Option<String>,
}

/// Send a position in the OsmAnd protocol
#[utoipa::path(get, path = "/v1/osmand", tag = "positions", params(OsmandFields),
    responses((status = 200, description = "Saved, or refused for good", body = IngestAnswer)))]
pub async fn osmand_get(
    allowed: Allowed<scope::OrTenant<scope::Ingest>>,
    api: ApiState,
    query: RawQuery,
    upload: Result<Upload, ApiError>,
) -> Response {
    osmand_post(allowed, api, query, upload).await
}

/// A link checker's `HEAD` must save nothing, and a 2xx would tell a tracker that it had.
pub async fn osmand_head() -> Response {
    let refusal = ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "send positions with GET or POST");
    ([(header::ALLOW, "GET,POST")], refusal).into_response()
}

/// Send positions in the OsmAnd protocol, as a query, a form or JSON
///
/// A sender that can set neither a header nor a query may use `/v1/osmand/TOKEN`.
#[utoipa::path(post, path = "/v1/osmand", tag = "positions", params(OsmandFields),
    request_body(content(
        (Option<OsmandFields> = "application/x-www-form-urlencoded"),
        (Option<Object> = "application/json", example = json!({"device_id": "truck-17", "location": {
            "timestamp": "2026-06-01T08:00:00Z", "coords": {"latitude": 52.52, "longitude": 13.405}
        }})),
    )),
    responses((status = 200, description = "Saved, or refused for good", body = IngestAnswer)))]
pub async fn osmand_post(
    caller: Allowed<scope::OrTenant<scope::Ingest>>,
    api: ApiState,
    RawQuery(query): RawQuery,
    upload: Result<Upload, ApiError>,
) -> Response {
    let arrival = match Arrival::now(&*api.service).await {
        Ok(arrival) => arrival,
        Err(error) => return ApiError::from(error).into_response(),
    };
    let query = query.unwrap_or_default();
    let read = move |media_type: &str, body: &[u8]| {
        within_limits(&query, body, |body, it| {
            let reports = trackers::osmand(&query, Some(media_type), body, arrival.time_ms, it);
            reports.into_iter().map(|it| arrival.spare_alarm(it)).collect()
        })
    };
    answer(&api, caller.tenant, upload, read).await
}

/// Take a position that a Traccar server forwards
#[utoipa::path(post, path = "/v1/traccar", tag = "positions",
    request_body(content = Object, example = json!({"device": {"uniqueId": "truck-17"}, "position": {
        "fixTime": "2026-06-01T08:00:00.000+00:00", "latitude": 52.52, "longitude": 13.405
    }})),
    responses((status = 200, description = "Saved, or refused for good", body = IngestAnswer)))]
pub async fn traccar(
    caller: Allowed<scope::OrTenant<scope::Ingest>>,
    api: ApiState,
    RawQuery(query): RawQuery,
    upload: Result<Upload, ApiError>,
) -> Response {
    let query = query.unwrap_or_default();
    let read = move |_: &str, body: &[u8]| within_limits(&query, body, trackers::traccar);
    answer(&api, caller.tenant, upload, read).await
}

/// The refusal of a position that was sent to `/`, as Traccar's own address would take it. The
/// console's page would come with a 200, which tells a tracker that the position is saved.
pub fn misdirected(uri: &Uri) -> Option<ApiError> {
    let query = uri.query().filter(|_| uri.path() == "/")?;
    let is_of_tracker =
        |name: &str| ["id", "deviceid", "lat", "latitude", "location"].contains(&name);
    form_urlencoded::parse(query.as_bytes()).any(|(name, _)| is_of_tracker(&name)).then(|| {
        ApiError::new(StatusCode::NOT_FOUND, "nothing was saved: send positions to /v1/osmand")
    })
}

fn body_too_large() -> ApiError {
    let message =
        format!("a body may have {BODY_BYTES_MAX} bytes, once unpacked; send smaller ones");
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message)
}

/// Reads a request. One that is too large is read all the same, and then all but its alarms is refused.
fn within_limits(
    query: &str,
    body: &[u8],
    read: impl FnOnce(&[u8], &ReadOptions) -> Vec<Report>,
) -> Result<Vec<Report>, ApiError> {
    let excess = if body.len() > BODY_BYTES_MAX {
        body_too_large()
    } else if query.len() > QUERY_BYTES_MAX {
        ApiError::bad_request(format!("a query may have {QUERY_BYTES_MAX} bytes"))
    } else {
        return Ok(with_options(query, |it| read(body, it)));
    };
    let reports = with_options(query, |it| read(body, it)).into_iter();
    let reports = Vec::from_iter(reports.map(|it| it.refuse(&excess.message)));
    if reports.iter().any(Report::is_unplaced) { Ok(reports) } else { Err(excess) }
}

/// Reads with the query's options. A bad one refuses each report, but the rest still find its alarms.
fn with_options(query: &str, read: impl FnOnce(&ReadOptions) -> Vec<Report>) -> Vec<Report> {
    let (mut options, mut fault) = (ReadOptions::default(), None);
    for (name, value) in form_urlencoded::parse(query.as_bytes()) {
        fault = fault.or(set_option(&mut options, &name, &value).err());
    }
    let reports = read(&options);
    let Some(mut reason) = fault else { return reports };
    // Each row of a batch repeats it.
    reason.truncate(reason.floor_char_boundary(REASON_BYTES_MAX));
    reports.into_iter().map(|it| it.refuse(&reason)).collect()
}

fn set_option(options: &mut ReadOptions, name: &str, value: &str) -> Result<(), String> {
    match name {
        "time_zone" => options.time_zone = Some(ReadOptions::parse_zone(&restore_plus(value))?),
        "accuracy_m_max" => {
            let metres = value.parse().map_err(|_| "accuracy_m_max must be a whole number")?;
            options.accuracy_m_max = Some(metres);
        }
        "satellites_min" | "time_format" | "date_order" if value.is_empty() => {}
        "satellites_min" => {
            let count = value.parse().map_err(|_| "satellites_min must be from 0 to 255")?;
            options.satellites_min = Some(count);
        }
        "time_format" => options.time_format = Some(value.parse()?),
        "date_order" => options.date_order = choice("date_order", Some(value.into()))?,
        "vehicle_column" => options.vehicle_column = Some(value.into()),
        _ => {}
    }
    Ok(())
}

async fn answer(
    api: &Arc<Api>,
    tenant: Option<Tenant>,
    upload: Result<Upload, ApiError>,
    read: impl FnOnce(&str, &[u8]) -> Result<Vec<Report>, ApiError> + Send + 'static,
) -> Response {
    let token = upload.as_ref().map(|it| it.token().to_owned()).unwrap_or_default();
    let received = async {
        let upload = upload?;
        let media_type = upload.media_type.clone();
        // One that is too large is still read for its alarms.
        let bytes_max = api.gateway.limits.body_bytes_max.max(BODY_BYTES_MAX);
        Ok::<_, ApiError>((media_type, upload.read(api, bytes_max).await?))
    };
    let (media_type, body) = match received.await {
        Ok(received) => received,
        Err(error) if error.code == Code::TooLarge => {
            return refuse_unread(api, &body_too_large().message).into_response();
        }
        Err(error) if is_final(error.status) => {
            let of_query = read("", b"").unwrap_or_default();
            return Box::pin(refuse_body(api, (&token, tenant), error, of_query))
                .await
                .into_response();
        }
        Err(error) => return error.into_response(),
    };
    let rows_max = api.gateway.limits.body_rows_max;
    let parse = move |body: &[u8]| {
        let reports = read(&media_type, body)?;
        if reports.len() <= rows_max {
            return Ok(Parsed::from_iter(reports));
        }
        let reason = format!("a body may have {rows_max} rows; send fewer");
        Ok(Parsed::from_iter([Report::in_place_of(&reports, reason)]))
    };
    match save(api, body, PushBack::Always, parse).await {
        Err(error) if is_final(error.status) => {
            api.gateway.unreadable_rows.inc();
            only(Refusal::new(0, error.code, error.message)).into_response()
        }
        answer => answer.into_response(),
    }
}

fn only(refusal: Refusal) -> Json<IngestAnswer> {
    Json(IngestAnswer { saved: 0, refused: vec![refusal] })
}

/// Refuses a body that nobody has looked into, and that may therefore have an alarm.
fn refuse_unread(api: &Api, why: &str) -> Json<IngestAnswer> {
    api.gateway.unreadable_rows.inc();
    api.gateway.lost_alarms.inc();
    only(Refusal::new(0, Code::AlarmLost, format!("any alarm in it is not stored, since {why}")))
}

/// Refuses a body that cannot be unpacked, once the alarm that its query alone may have is stored.
async fn refuse_body(
    api: &Api,
    (token, tenant): (&str, Option<Tenant>),
    error: ApiError,
    of_query: Vec<Report>,
) -> Result<Json<IngestAnswer>, ApiError> {
    let mut parsed = Parsed::from_iter(of_query.into_iter().map(|it| it.refuse(&error.message)));
    if parsed.refused_alarms.is_empty() {
        return Ok(refuse_unread(api, &error.message));
    }
    if let Some(tenant) = tenant {
        parsed = tenant.claim(parsed);
    }
    let rescue = Rescue::run(&*api.service, token, &parsed, &[]).await;
    if !rescue.is_final() {
        return Err(ServiceError::Unavailable("an alarm is not known to be saved".into()).into());
    }
    api.gateway.unreadable_rows.inc();
    api.gateway.lost_alarms.inc_by(rescue.lost() as u64);
    let mut refusal = Refusal::new(0, error.code, error.message);
    rescue.tell(&mut refusal);
    Ok(only(refusal))
}

fn is_final(status: StatusCode) -> bool {
    matches!(
        status,
        StatusCode::BAD_REQUEST
            | StatusCode::PAYLOAD_TOO_LARGE
            | StatusCode::UNSUPPORTED_MEDIA_TYPE
    )
}
