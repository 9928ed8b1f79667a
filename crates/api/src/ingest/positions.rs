//! `POST /v1/positions`.

use axum::response::Response;
use clap::ValueEnum;
use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat};
use convoy_service::IngestAnswer;

use super::upload::{Upload, unsupported};
use super::{PushBack, for_http, restore_plus, save};
use crate::{Allowed, ApiError, ApiState, Params, scope};

/// The flags of `convoy send`, as query parameters.
#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadQuery {
    /// Once the body has been read, answer 200 with each row's status, even if none is stored.
    #[serde(default)]
    per_row: bool,
    /// The zone of times that name none: `UTC`, `+01:00` or a name such as `Europe/Warsaw`.
    time_zone: Option<String>,
    /// How to read a date such as 01/02/2026.
    #[param(pattern = "^(dmy|mdy)$")]
    date_order: Option<String>,
    #[param(pattern = "^(mps|kmh|mph|knots)$")]
    speed_unit: Option<String>,
    /// `s`, `ms`, `us`, `ns`, or a strftime pattern.
    time_format: Option<String>,
    /// A position whose stated accuracy is worse is refused; 200 by default.
    accuracy_m_max: Option<u32>,
    /// A position that states fewer satellites, and no accuracy or flag, is refused; 1 by default.
    satellites_min: Option<u8>,
    /// The names of the columns, in order and separated by commas, for CSV that has no header.
    columns: Option<String>,
    vehicle_column: Option<String>,
    time_column: Option<String>,
    lat_column: Option<String>,
    lon_column: Option<String>,
    speed_column: Option<String>,
    heading_column: Option<String>,
    valid_column: Option<String>,
    accuracy_column: Option<String>,
    date_column: Option<String>,
    alarm_column: Option<String>,
}

impl ReadQuery {
    fn into_options(self) -> Result<ReadOptions, String> {
        let zone = self.time_zone.as_deref().map(restore_plus);
        Ok(ReadOptions {
            time_zone: zone.as_deref().map(ReadOptions::parse_zone).transpose()?,
            date_order: choice("date_order", self.date_order)?,
            speed_unit: choice("speed_unit", self.speed_unit)?,
            vehicle_column: self.vehicle_column,
            time_column: self.time_column,
            lat_column: self.lat_column,
            lon_column: self.lon_column,
            speed_column: self.speed_column,
            heading_column: self.heading_column,
            valid_column: self.valid_column,
            accuracy_column: self.accuracy_column,
            alarm_column: self.alarm_column,
            date_column: self.date_column,
            time_format: self.time_format.as_deref().map(str::parse).transpose()?,
            accuracy_m_max: self.accuracy_m_max,
            satellites_min: self.satellites_min,
            columns: self.columns,
            ..ReadOptions::default()
        })
    }
}

pub(super) fn choice<T: ValueEnum>(name: &str, text: Option<String>) -> Result<Option<T>, String> {
    let unknown = |_| {
        let values = T::value_variants().iter().filter_map(T::to_possible_value);
        let names: Vec<_> = values.map(|value| value.get_name().to_owned()).collect();
        format!("{name} must be one of {}", names.join(", "))
    };
    text.map(|text| T::from_str(&text, false).map_err(unknown)).transpose()
}

/// A row without its time or place is refused as `invalid`, but its alarm is still kept and raised.
#[derive(utoipa::ToSchema)]
#[expect(dead_code, reason = "it is only described")]
struct Position {
    #[schema(example = "truck-17")]
    vehicle: String,
    time: Option<Instant>,
    #[schema(example = 52.52)]
    lat: Option<f64>,
    #[schema(example = 13.405)]
    lon: Option<f64>,
    /// In m/s.
    speed: Option<f64>,
    /// In degrees from north.
    heading: Option<f64>,
    /// The tracker's alarms, such as `sos` or `powerCut`, with commas between.
    alarm: Option<String>,
    /// In metres. Past `accuracy_m_max`, the position is refused.
    accuracy: Option<f64>,
    /// False refuses the position.
    valid: Option<bool>,
    /// True refuses the position, as one from cell towers.
    approximate: Option<bool>,
    /// Under `satellites_min`, the position is refused, unless it has an `accuracy` or is `valid`.
    satellites: Option<u32>,
}

/// RFC 3339, Unix seconds or Unix milliseconds.
#[derive(utoipa::ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it is only described")]
enum Instant {
    Text(String),
    Number(f64),
}

/// Send positions
///
/// Each row has its own fate, so a bad row is listed in a 200 and costs no other. Sending a row
/// again is always safe, and with the same `Idempotency-Key` its alarm is not raised again. The body may have `Content-Encoding: gzip`.
#[utoipa::path(post, path = "/v1/positions", operation_id = "send", tag = "positions",
    params(ReadQuery),
    request_body(content(
        (Vec<Position> = "application/json"),
        (String = "text/csv", example = "vehicle,time,lat,lon\ntruck-17,1780300800,52.52,13.405\n"),
        (String = "application/x-ndjson"),
        (String = "application/vnd.convoy.fixes"),
    )),
    responses((status = 200, description = "Each row's fate", body = IngestAnswer)))]
pub async fn post(
    _: Allowed<scope::OrTenant<scope::Ingest>>,
    api: ApiState,
    Params(query): Params<ReadQuery>,
    upload: Upload,
) -> Result<Response, ApiError> {
    let push_back = if query.per_row { PushBack::Never } else { PushBack::IfNothingStored };
    let options = query.into_options().map_err(ApiError::bad_request)?;
    let Some(format) = BodyFormat::from_content_type(&upload.media_type) else {
        let known = BodyFormat::ALL.map(BodyFormat::content_type).join(", ");
        return Err(unsupported(&format!("Content-Type must be one of {known}")));
    };
    let body = upload.read(&api, api.gateway.limits.body_bytes_max).await?;
    let parse = move |bytes: &[u8]| {
        body::parse(format, bytes, &options)
            .map_err(|why| ApiError::bad_request(for_http(why.to_string())))
    };
    save(&api, body, push_back, parse).await
}
