//! `/v1/tags`.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, Params, Tenant, scope};
use convoy_service::ServiceError;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Bucket;
use super::replaced::Replaced;
use super::rows::{self, Row};
use super::save::save;
use crate::input::Upload;
use crate::{Shared, board};

pub const BODY_BYTES_MAX: usize = 96 << 20;

#[derive(Serialize, ToSchema)]
pub struct TagsSaved {
    /// The rows of this request.
    rows: usize,
    /// The vehicles that now have any tag.
    tagged: usize,
    watched: usize,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TagsQuery {
    /// With `none`, nothing is saved if a watch would end, or an owner or cargo would be replaced.
    /// The answer then lists those, and has the `digest` to give here if you agree.
    if_replaces: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct TagsTaken {
    #[serde(flatten)]
    cause: ErrorBody,
    replaced: Replaced,
}

/// Set the tags of some vehicles
///
/// The body is checked as a whole first. It is then saved in parts, so repeat a request that fails.
#[utoipa::path(post, path = "/v1/tags", operation_id = "tag", tag = "vehicles",
    params(TagsQuery), request_body(content((Vec<Row> = "application/json"), (String = "text/csv"))),
    responses(
        (status = 200, description = "All rows are stored", body = TagsSaved),
        (status = 409, description = "The tags would pass their limit, or a tenant would change one that the service has set", body = ErrorBody),
        (status = 412, description = "It would replace other tags than `if_replaces` says; none is stored", body = TagsTaken),
    ))]
pub async fn post(
    caller: Allowed<scope::OrTenant<scope::Dispatch>>,
    dispatch: Shared,
    headers: HeaderMap,
    Params(TagsQuery { if_replaces }): Params<TagsQuery>,
    upload: Upload,
) -> Result<Response, ApiError> {
    let _turn = dispatch.tagging.lock().await;
    let media_type = headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let is_json = media_type.is_some_and(|it| it.starts_with("application/json"));
    let (body, tenant) = (upload.bytes.clone(), caller.tenant.clone());
    let read = move || {
        let edits = if is_json { rows::read_json(&body) } else { rows::read_csv(&body) };
        if let Some(tenant) = tenant { edits?.of_tenant(&tenant) } else { edits }
    };
    let mut edits = dispatch.bulk.run(read).await.map_err(ApiError::bad_request)?;
    if let Some(digest) = if_replaces {
        let tags = dispatch.rules.current(&*dispatch.service).await?.tags.clone();
        edits.agreed = Some(tags.clone());
        let replaced;
        (replaced, edits) = dispatch.bulk.run(move || (Replaced::of(&edits, &tags), edits)).await;
        if replaced.digest != digest {
            let status = StatusCode::PRECONDITION_FAILED;
            let cause = ApiError::new(status, "this would replace other tags than were agreed to");
            return Ok((status, Json(TagsTaken { cause: cause.into(), replaced })).into_response());
        }
    }
    let edits = Arc::new(edits);
    let tags = save(&dispatch, &edits, caller.name).await?;
    let count = move || {
        let (tagged, watched) = tags.counts(caller.tenant.as_ref());
        TagsSaved { rows: edits.count(), tagged, watched }
    };
    let saved = dispatch.bulk.run(count).await;
    board::show_own_change(&dispatch).await;
    Ok(Json(saved).into_response())
}

pub(super) fn to_csv(bucket: &Bucket, tenant: Option<&Tenant>) -> Vec<u8> {
    let mut out = csv::Writer::from_writer(Vec::new());
    for (vehicle, tagged) in bucket.rows() {
        let Some(vehicle) = tenant.map_or(Some(vehicle.as_str()), |it| it.own(vehicle)) else {
            continue;
        };
        let watched = if tagged.watched { "true" } else { "false" };
        let cells = [vehicle, tagged.owner, tagged.cargo, watched].map(rows::to_cell);
        out.write_record(cells.iter().map(|cell| cell.as_bytes())).expect("a vector has room");
    }
    out.into_inner().expect("a vector has room")
}

/// Read all tags, as CSV
#[utoipa::path(get, path = "/v1/tags", operation_id = "tags", tag = "vehicles",
    responses((status = 200, description = "In no order", content((String = "text/csv")))))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
) -> Result<Response, ApiError> {
    let service = &*dispatch.service;
    let buckets = dispatch.rules.current(service).await?.tags.buckets.clone();
    let logged = Change::new(caller.name, service.stamp_ms().await?, "tags.exported", "");
    service.append(Vec::new(), logged.append()).await?;
    let rows = futures::stream::iter(buckets).then(move |(_, bucket)| {
        let (dispatch, tenant) = (dispatch.clone(), caller.tenant.clone());
        async move { dispatch.bulk.run(move || to_csv(&bucket, tenant.as_ref())).await }
    });
    let chunks = futures::stream::iter([b"vehicle,owner,cargo,watched\n".to_vec()]).chain(rows);
    let body = Body::from_stream(chunks.map(Ok::<_, ServiceError>));
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}
