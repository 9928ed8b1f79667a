//! `/v1/incidents`: groups and episodes, with what dispatchers have done about them.

pub mod export;
pub mod history;
pub mod period;
pub mod replay;
pub mod search;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use convoy_api::{Allowed, ApiError, ErrorBody, List, Params, page_limit, scope};
use convoy_core::Slice;
use convoy_service::{Hour, Phrase, ServiceError};
use serde::Deserialize;

use crate::board::Board;
use crate::board::incident::{IncidentId, IncidentKind};
use crate::board::query::{Detail, Filter, Listing, Page, Section};
use crate::input::Named;
use crate::ledger::hour_of;
use crate::tags::Tag;
use crate::{Dispatch, Shared, actions};

/// How long to wait for an incident's first slice, which another node may have shown already.
const BIRTH_WAIT: Duration = Duration::from_secs(2);

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListQuery {
    /// By default, `attention`.
    #[param(inline)]
    section: Option<Section>,
    /// Only these kinds. `convoy` includes any other group that is an alert.
    #[param(value_type = Option<Vec<IncidentKind>>, explode = false, min_items = 1)]
    kind: Option<List<IncidentKind>>,
    /// Only those that are in this zone.
    zone: Option<String>,
    /// Only those with a member whose ID contains this, in either case.
    vehicle: Option<String>,
    /// Only those with a member that has this tag.
    tag: Option<Tag>,
    offset: Option<usize>,
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
}

pub fn filter(
    kind: Option<List<IncidentKind>>,
    zone: Option<String>,
    vehicle: Option<String>,
    tag: Option<Tag>,
) -> Filter {
    let (kinds, vehicle) =
        (kind.map(|list| list.0).unwrap_or_default(), vehicle.as_deref().map(Phrase::new));
    Filter { kinds, zone, vehicle, tag, ..Filter::default() }
}

/// List the open incidents, the unhandled alerts, and the alerts of the last hour
#[utoipa::path(get, path = "/v1/incidents", operation_id = "incidents", tag = "incidents",
    params(ListQuery),
    responses(
        (status = 200, description = "One page of one section", body = Page),
        (status = 404, description = "There is no such zone", body = ErrorBody),
    ))]
pub async fn list(
    _: Allowed<scope::Read>,
    dispatch: Shared,
    Params(query): Params<ListQuery>,
) -> Result<Json<Arc<Page>>, ApiError> {
    let (offset, limit) = (query.offset.unwrap_or(0), page_limit(query.limit, 100, 1000)?);
    let filter = filter(query.kind, query.zone, query.vehicle, query.tag);
    dispatch.triage.want();
    let section = query.section.unwrap_or_default();
    let listing = Listing { filter, section, offset, limit };
    Ok(Json(dispatch.board.read(move |board| board.shared_page(listing)).await??))
}

/// Show an incident's members, timeline and actions
#[utoipa::path(get, path = "/v1/incidents/{id}", operation_id = "incident", tag = "incidents",
    params(("id" = String, Path, description = "The `id` of its events")),
    responses(
        (status = 200, description = "The incident", body = Detail),
        (status = 404, description = "It does not exist, or is not retained", body = ErrorBody),
    ))]
pub async fn get(
    _: Allowed<scope::Read>,
    dispatch: Shared,
    Named(id): Named,
) -> Result<Json<Detail>, ApiError> {
    find(&dispatch, &id).await.map(Json)
}

fn unknown() -> ApiError {
    ServiceError::NotFound("there is no such incident".into()).into()
}

/// Waits until the board has read a slice, which another node may have served already.
async fn await_birth(dispatch: &Dispatch, born: Slice) -> Result<(), ApiError> {
    if born <= dispatch.board.beat(Duration::ZERO, |_| true).await?.published {
        return Ok(());
    }
    if born > dispatch.service.published().await? {
        return Err(unknown());
    }
    if born > dispatch.board.beat(BIRTH_WAIT, |beat| born <= beat.published).await?.published {
        return Err(ServiceError::Unavailable("this node has yet to see that slice".into()).into());
    }
    Ok(())
}

pub async fn find(dispatch: &Arc<Dispatch>, id: &str) -> Result<Detail, ApiError> {
    find_all(dispatch, &[id.to_owned()].into()).await?.pop().ok_or_else(unknown)
}

/// Looks on the board, and then in the stored feed.
pub async fn find_all(
    dispatch: &Arc<Dispatch>,
    ids: &BTreeSet<String>,
) -> Result<Vec<Detail>, ApiError> {
    let ids = ids.iter().map(|id| id.parse().map_err(|_| unknown()));
    let ids = ids.collect::<Result<BTreeSet<IncidentId>, _>>()?;
    await_birth(dispatch, ids.last().map_or(0, |id| id.born)).await?;
    let look = move |board: &Board| {
        let (mut found, mut older) = (Vec::new(), Vec::new());
        for id in ids {
            match board.get(&id) {
                Some(incident) => found.push(board.detail(&id, incident, board.actions_on(&id))),
                None => older.push(id),
            }
        }
        (found, older)
    };
    let (mut found, older) = dispatch.board.read(look).await?;
    let (service, settings) = (&*dispatch.service, dispatch.service.charter()?.settings);
    let mut olds = Vec::new();
    for id in older {
        let old = match dispatch.periods.recall(&id) {
            Some(old) => old,
            None => dispatch.history.incident(dispatch, &id).await?.ok_or_else(unknown)?,
        };
        olds.push((id, old));
    }
    let Some(first) = olds.first().map(|(id, _)| hour_of(&settings, id.born)) else {
        return Ok(found);
    };
    let ends = olds.iter().map(|(_, old)| old.ended.map_or(Hour::MAX, |it| hour_of(&settings, it)));
    let hours = first..=ends.max().unwrap_or(first);
    let olds = actions::join(service, olds, hours).await?;
    let describe = move |board: &Board| {
        let details = olds.into_iter().map(|(id, mut old, actions)| {
            board.recall(&id, &mut old, &actions);
            board.detail(&id, &old, &actions)
        });
        Vec::from_iter(details)
    };
    found.extend(dispatch.board.read(describe).await?);
    Ok(found)
}
