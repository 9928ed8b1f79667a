//! `/v1/tags`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use convoy_api::{Allowed, ApiError, Change, ErrorBody, Tenant, scope};
use convoy_service::{RecordChange, ServiceError};
use futures::StreamExt;
use serde::Serialize;
use utoipa::ToSchema;

use super::former::{self, Changes};
use super::rows::{self, Edits, Row};
use super::{BUCKETS, Bucket, HEAD_KEY, Tags, differences};
use crate::console::writes;
use crate::input::Upload;
use crate::{Dispatch, Shared, board, store};

pub const BODY_BYTES_MAX: usize = 96 << 20;
/// A commit ends with the bucket that takes it past this, so that no alert waits long behind it.
const COMMIT_BYTES: usize = 256 << 10;
/// A fiftieth of the cluster's.
const TENANTS_TAGGED_MAX: usize = 100_000;
const TENANTS_WATCHED_MAX: usize = 2_000;

#[derive(Serialize, ToSchema)]
pub struct TagsSaved {
    /// The rows of this request.
    rows: usize,
    /// The vehicles that now have any tag.
    tagged: usize,
    watched: usize,
}

/// The changes that bring the next few buckets from `old` to `new`, their entry in the log, the
/// tags after them, and the first bucket that is left.
fn step(
    old: &Tags,
    new: &Tags,
    mut next: usize,
    mut former: Changes,
    logged: Change,
) -> (Vec<RecordChange>, Change, Tags, usize) {
    let mut changed = Vec::new();
    let (mut changes, mut bytes, mut reached) = (Vec::new(), 0, old.clone());
    reached.buckets.resize(BUCKETS, Default::default());
    while next < BUCKETS && bytes < COMMIT_BYTES {
        if new.buckets[next].0 != reached.buckets[next].0 {
            reached.buckets[next] = new.buckets[next].clone();
            let record = new.buckets[next].1.record(next);
            bytes += record.value.as_ref().map_or(0, |value| value.len());
            bytes += former.add(old, new, next);
            changes.push(record);
            changed.push(next);
        }
        next += 1;
    }
    changes.extend(former.record(old.version));
    let counts = Vec::from_iter(reached.buckets.iter().map(|(count, _)| *count));
    changes.push(store::swap(HEAD_KEY, old.version, &counts));
    (changes, differences::tell(logged, old, new, changed.into_iter()), reached, next)
}

/// Commits all the edits. If another writer comes between, the inner result says so.
async fn save(
    dispatch: &Dispatch,
    edits: &Arc<Edits>,
    (by, tenant): (&Option<String>, Option<Tenant>),
) -> convoy_service::Result<convoy_service::Result<Arc<Tags>>> {
    let service = &*dispatch.service;
    let rules = dispatch.rules.current(service).await?;
    let (needed, mut old) = (former::needed(service, &rules).await?, rules.tags.clone());
    drop(rules);
    writes::check_seen(old.version)?;
    let (before, edits) = (old.clone(), edits.clone());
    let memory_bytes = dispatch.memory_bytes.load(Ordering::Relaxed);
    let edit = move || {
        let new = before.edited(&edits, 0..BUCKETS)?;
        tenant.iter().try_for_each(|it| check_quota(it, &before, &new))?;
        new.check_size(&before, memory_bytes).map(|()| new)
    };
    let new = dispatch.bulk.run(edit).await;
    let (new, mut next) = (Arc::new(new.map_err(ServiceError::Rejected)?), 0);
    while next < BUCKETS {
        let (from, to) = (old.clone(), new.clone());
        let now_ms = service.stamp_ms().await?;
        let former = Changes::new(&needed, now_ms);
        let logged = Change::new(by.clone(), now_ms, "tags.saved", "");
        let (changes, logged, mut reached, left) =
            dispatch.bulk.run(move || step(&from, &to, next, former, logged)).await;
        let changes = crate::triage::pins::with_pins(service, changes).await?;
        let changes = if left == BUCKETS { writes::bind(changes)? } else { changes };
        if let Err(refusal) = service.append(changes, logged.append()).await {
            return Ok(Err(refusal));
        }
        let (version, counts) = Tags::head(service).await?;
        if !reached.buckets.iter().map(|(count, _)| count).eq(&counts) {
            // To repeat a save that is complete would undo the one that has followed it.
            if left == BUCKETS {
                return Ok(Ok(new));
            }
            return Ok(Err(ServiceError::Rejected("the tags have changed meanwhile".into())));
        }
        reached.version = version;
        (old, next) = (Arc::new(reached), left);
    }
    dispatch.rules.adopt_tags(old.clone()).await;
    Ok(Ok(old))
}

/// Set the tags of some vehicles
///
/// The body is checked as a whole first. It is then saved in parts, so repeat a request that fails.
#[utoipa::path(post, path = "/v1/tags", operation_id = "tag", tag = "vehicles",
    request_body(content((Vec<Row> = "application/json"), (String = "text/csv"))),
    responses(
        (status = 200, description = "All rows are stored", body = TagsSaved),
        (status = 409, description = "The tags would pass their limit", body = ErrorBody),
    ))]
pub async fn post(
    caller: Allowed<scope::OrTenant<scope::Dispatch>>,
    dispatch: Shared,
    headers: HeaderMap,
    upload: Upload,
) -> Result<Json<TagsSaved>, ApiError> {
    let _turn = dispatch.tagging.lock().await;
    let media_type = headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
    let is_json = media_type.is_some_and(|it| it.starts_with("application/json"));
    let (body, tenant) = (upload.bytes.clone(), caller.tenant.clone());
    let read = move || {
        let edits = if is_json { rows::read_json(&body) } else { rows::read_csv(&body) };
        if let Some(tenant) = tenant { edits?.of_tenant(&tenant) } else { edits }
    };
    let edits = Arc::new(dispatch.bulk.run(read).await.map_err(ApiError::bad_request)?);
    let tags =
        store::retry(|| save(&dispatch, &edits, (&caller.name, caller.tenant.clone()))).await?;
    let count = move || {
        let (tagged, watched) = counts(&tags, caller.tenant.as_ref());
        TagsSaved { rows: edits.count(), tagged, watched }
    };
    let saved = dispatch.bulk.run(count).await;
    dispatch.triage.want();
    board::show_own_change(&dispatch).await;
    Ok(Json(saved))
}

/// The service's own tokens may have taken a tenant past its quota. It may then stay there.
fn check_quota(tenant: &Tenant, old: &Tags, new: &Tags) -> Result<(), String> {
    let [old, new] = [old, new].map(|it| counts(it, Some(tenant)));
    if new.0 > old.0.max(TENANTS_TAGGED_MAX) || new.1 > old.1.max(TENANTS_WATCHED_MAX) {
        return Err(format!(
            "a tenant may tag {TENANTS_TAGGED_MAX} vehicles, and watch {TENANTS_WATCHED_MAX}"
        ));
    }
    Ok(())
}

/// How many vehicles have any tag, and how many are watched.
fn counts(tags: &Tags, tenant: Option<&Tenant>) -> (usize, usize) {
    let Some(tenant) = tenant else { return (tags.count(), tags.watched().count()) };
    let rows = tags.buckets.iter().flat_map(|(_, bucket)| bucket.rows());
    let own = rows.filter(|(vehicle, _)| tenant.own(vehicle).is_some());
    own.fold((0, 0), |(tagged, watched), row| (tagged + 1, watched + usize::from(row.1.watched)))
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
