//! `GET /v1/export`.
//!
//! The status goes out before the data, so a later failure can only be told by not finishing. The
//! connection is cut without HTTP's last chunk, which every client reports as an error, and the
//! binary form also lacks its end frame.

use std::ops::Range;

use axum::body::Body;
use axum::http::{StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use convoy_core::time::{TIME_END_MS, rfc3339};
use convoy_core::{Millis, ReceivedBatch, Vehicle};
use convoy_formats::write::{self, Columns, TextFormat};
use convoy_service::wire::export as binary;
use convoy_service::{RETAINED_FROM_HEADER, Service};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::extract::vehicle_id;
use crate::limits::Lane;
use crate::{Allowed, ApiError, ApiState, Change, ErrorBody, Params, Time, log_read, scope};

#[derive(Clone, Copy, Default, PartialEq, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
enum ExportFormat {
    #[default]
    Csv,
    Jsonl,
    Binary,
}

impl ExportFormat {
    fn text(self) -> Option<TextFormat> {
        match self {
            Self::Csv => Some(TextFormat::Csv),
            Self::Jsonl => Some(TextFormat::JsonLines),
            Self::Binary => None,
        }
    }

    fn media_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv; charset=utf-8",
            Self::Jsonl => "application/x-ndjson",
            Self::Binary => binary::MEDIA_TYPE,
        }
    }

    fn start(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self.text() {
            Some(text) => write::header(text, Columns::ALL, &mut bytes),
            None => bytes.extend(binary::MAGIC),
        }
        bytes
    }

    fn rows(self, batch: &ReceivedBatch) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self.text() {
            Some(text) => write::rows(text, Columns::ALL, batch, &mut bytes),
            None => binary::write_batch(batch, &mut bytes),
        }
        bytes
    }

    fn end(self, rows: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        if self == Self::Binary {
            binary::write_end(rows, &mut bytes);
        }
        bytes
    }
}

/// Which of a fix's times the window bounds.
#[derive(Clone, Copy, Default, PartialEq, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
enum By {
    #[default]
    Received,
    Time,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// Only fixes received at or after this instant.
    #[param(value_type = Option<String>, example = "2026-06-01T08:00:00Z")]
    from: Option<Time>,
    /// Only fixes received before this instant.
    #[param(value_type = Option<String>, example = "2026-06-01T09:00:00Z")]
    until: Option<Time>,
    /// Only this vehicle's fixes.
    #[param(min_length = 1)]
    vehicle: Option<String>,
    /// With `time`, `from` and `until` bound the fixes' own times instead.
    #[serde(default)]
    #[param(inline)]
    by: By,
    /// Also the late fixes that were kept. No event uses those.
    #[serde(default)]
    late: bool,
    /// With `late`, also the stored repeats, among them every arrival of an alarm.
    #[serde(default)]
    repeats: bool,
    #[serde(default)]
    #[param(inline)]
    format: ExportFormat,
}

/// Enters an export in the cluster's log.
async fn log(
    api: &ApiState,
    by: Option<String>,
    vehicle: &str,
    window: [Option<Time>; 2],
    bound: By,
) {
    let [from, until] = window.map(|end| end.map_or("any time".into(), |it| rfc3339(it.0)));
    let what = if bound == By::Time { "positions" } else { "received" };
    let change = Change::new(by, api.service.now_ms(), "positions.exported", vehicle)
        .with(format!("{what} from {from} until {until}"));
    log_read(&api.service, change).await;
}

type Batches = BoxStream<'static, convoy_service::Result<ReceivedBatch>>;

async fn read(
    service: &dyn Service,
    vehicle: Option<Vehicle>,
    window: Range<Millis>,
    (by, with_late, with_repeats): (By, bool, bool),
) -> convoy_service::Result<Batches> {
    let (mut from_ms, mut until_ms, mut late_until_ms) = (window.start, window.end, window.end);
    if by == By::Time {
        let settings = service.charter()?.settings;
        from_ms = (from_ms - settings.ahead_ms_max).max(0);
        until_ms += settings.slice_ms + settings.lateness_ms;
        if until_ms > service.now_ms() {
            until_ms = TIME_END_MS;
        }
        late_until_ms = TIME_END_MS;
    }
    // Opened first, so that it strikes the repeats of every timely fix, should retention move on.
    let late = match (with_late, with_repeats) {
        (false, _) => stream::empty().boxed(),
        (true, false) => service.export_late(vehicle.clone(), from_ms, late_until_ms).await?,
        (true, true) => {
            service.export_late_with_repeats(vehicle.clone(), from_ms, late_until_ms).await?
        }
    };
    let timely = match vehicle {
        Some(id) => service.export_vehicle(id, from_ms, until_ms).await?,
        None => service.export(from_ms, until_ms).await?,
    };
    let batches = timely.chain(late).boxed();
    let trim = move |batch: ReceivedBatch| {
        let mut inside = ReceivedBatch::default();
        for (id, fix, received_ms) in batch.iter().filter(|row| window.contains(&row.1.time_ms)) {
            inside.push(id, &fix, received_ms).expect("it was in a batch");
        }
        inside
    };
    Ok(if by == By::Time { batches.map_ok(trim).boxed() } else { batches })
}

/// Read every saved fix
///
/// Rows come in no particular order. If the export fails midway, the connection is cut.
#[utoipa::path(get, path = "/v1/export", operation_id = "export", tag = "positions",
    params(ExportQuery),
    responses(
        (status = 200, description = "The fixes, with `received`", content(
            (String = "text/csv"),
            (String = "application/x-ndjson"),
            (String = "application/vnd.convoy.export"),
        )),
        (status = 409, description = "Fixes of the window are lost on every copy", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    api: ApiState,
    version: Version,
    Params(ExportQuery { from, until, vehicle, by, late, repeats, format }): Params<ExportQuery>,
) -> Result<Response, ApiError> {
    if version < Version::HTTP_11 && format != ExportFormat::Binary {
        let why = "an export needs HTTP/1.1: over HTTP/1.0, one that broke off would look whole";
        return Err(ApiError::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, why));
    }
    let (from_ms, until_ms) = (from.map_or(0, |it| it.0), until.map_or(TIME_END_MS, |it| it.0));
    if from_ms > until_ms {
        return Err(ApiError::bad_request("`from` is later than `until`"));
    }
    let place = api.exports.take(1)?;
    let stored =
        |id: &str| caller.tenant.as_ref().map_or_else(|| vehicle_id(id), |it| it.stored(id));
    let id = vehicle.as_deref().map(stored).transpose()?;
    let batches = read(&*api.service, id.clone(), from_ms..until_ms, (by, late, repeats)).await?;
    let batches = match caller.tenant {
        Some(tenant) => {
            let own = batches.map_ok(move |batch| tenant.select(&batch));
            own.try_filter(|it| std::future::ready(!it.fixes.is_empty())).boxed()
        }
        None => batches,
    };
    log(&api, caller.name, &id.unwrap_or_default(), [from, until], by).await;
    let start = Some((batches, 0, Lane::new(1), place));
    let rest = stream::try_unfold(start, move |state| async move {
        let Some((mut batches, rows, lane, place)) = state else { return Ok(None) };
        let Some(mut batch) = batches.try_next().await? else {
            return Ok(Some((format.end(rows), None)));
        };
        let rows = rows + batch.fixes.len() as u64;
        let write = move || {
            // Only `verify` needs to know how an alarm was sent, and how accurate a fix was.
            if !(repeats && format == ExportFormat::Binary) {
                batch.fixes.change_alarms(|_, _, fix| fix.alarms.bare());
                batch.fixes.forget_accuracies();
            }
            format.rows(&batch)
        };
        let bytes = lane.run(write).await;
        convoy_service::Result::Ok(Some((bytes, Some((batches, rows, lane, place)))))
    });
    let chunks = stream::iter([Ok(format.start())])
        .chain(rest)
        .inspect_err(|error| tracing::warn!(%error, "an export broke off"));
    let cut_ms = api.service.retained_from_ms().filter(|it| *it > from_ms);
    let cut = cut_ms.map(|it| [(RETAINED_FROM_HEADER, rfc3339(it))]);
    Ok(([(header::CONTENT_TYPE, format.media_type())], cut, Body::from_stream(chunks))
        .into_response())
}
