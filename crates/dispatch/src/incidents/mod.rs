//! `/v1/incidents`: groups and episodes, with what dispatchers have done about them.

pub mod corridors;
pub mod export;
pub mod history;
pub mod period;
pub mod replay;
pub mod search;
pub mod trace;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use convoy_api::{Allowed, ApiError, ErrorBody, List, Params, Tenant, Viewer, page_limit, scope};
use convoy_core::Slice;
use convoy_service::{Phrase, ServiceError};
use serde::Deserialize;

use self::trace::Wanted;
use crate::actions::Action;
use crate::board::incident::Incident;
use crate::board::query::{Detail, Filter, Listing, Page, Section};
use crate::board::{Board, Dossier};
use crate::input::Named;
use crate::tags::Tag;
use crate::{Dispatch, Shared};
use convoy_triage::{IncidentId, IncidentKind};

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

/// Has the board catch up if it lacks a filter's zone, which another node may have just saved.
pub async fn learn_zone(dispatch: &Dispatch, filter: &Filter) -> Result<(), ApiError> {
    let Some(name) = filter.zone.clone() else { return Ok(()) };
    if dispatch.board.read(move |board| board.rules.zone(&name).is_none()).await? {
        crate::board::catch_up(dispatch).await?;
    }
    Ok(())
}

/// List the open incidents, the unhandled alerts, and the alerts of the last hour
#[utoipa::path(get, path = "/v1/incidents", operation_id = "incidents", tag = "incidents",
    params(ListQuery),
    responses(
        (status = 200, description = "One page of one section", body = Page),
        (status = 404, description = "There is no such zone", body = ErrorBody),
    ))]
pub async fn list(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Params(query): Params<ListQuery>,
) -> Result<Json<Arc<Page>>, ApiError> {
    let (offset, limit) = (query.offset.unwrap_or(0), page_limit(query.limit, 100, 1000)?);
    let filter = filter(query.kind, query.zone, query.vehicle, query.tag);
    learn_zone(&dispatch, &filter).await?;
    let section = query.section.unwrap_or_default();
    let listing = Listing { filter, section, offset, limit };
    let viewer = dispatch.viewer(caller.tenant).await?;
    Ok(Json(dispatch.board.read(move |board| board.page_for(viewer.as_ref(), listing)).await??))
}

/// Show an incident's members, timeline and actions
#[utoipa::path(get, path = "/v1/incidents/{id}", operation_id = "incident", tag = "incidents",
    params(("id" = String, Path, description = "The `id` of its events")),
    responses(
        (status = 200, description = "The incident", body = Detail),
        (status = 404, description = "It does not exist, or is not retained", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Named(id): Named,
) -> Result<Json<Detail>, ApiError> {
    find(&dispatch, &id, caller.tenant).await.map(Json)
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
    Ok(dispatch.board.reach(born).await?)
}

pub async fn find(
    dispatch: &Dispatch,
    id: &str,
    tenant: Option<Tenant>,
) -> Result<Detail, ApiError> {
    let viewer = dispatch.viewer(tenant.clone()).await?;
    let id = match viewer.clone() {
        Some(viewer) => stored_id(dispatch, viewer, id).await?.to_string(),
        None => id.to_owned(),
    };
    let ids = prepare(dispatch, &[id].into()).await?;
    let detail = find_all(dispatch, &ids, viewer).await?.pop().ok_or_else(unknown)?;
    Ok(Detail { corridors: corridors::of(dispatch, &detail, tenant.as_ref()).await?, ..detail })
}

/// The ID by which the service's own dispatchers know an incident, in its one spelling.
async fn service_id(
    dispatch: &Dispatch,
    id: &str,
    tenant: Option<Tenant>,
) -> Result<String, ApiError> {
    let id = match dispatch.viewer(tenant).await? {
        Some(viewer) => stored_id(dispatch, viewer, id).await?,
        None => id.parse().map_err(|_| unknown())?,
    };
    Ok(id.to_string())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AliasQuery {
    tenant: Tenant,
}

/// The service's ID of an incident whose link a tenant has passed on.
pub async fn resolve_alias(
    _: Allowed<scope::Read>,
    dispatch: Shared,
    Named(id): Named,
    Params(AliasQuery { tenant }): Params<AliasQuery>,
) -> Result<Json<String>, ApiError> {
    service_id(&dispatch, &id, Some(tenant)).await.map(Json)
}

/// The incident that a tenant knows by an ID. An alias is sought among the groups of the same birth.
async fn stored_id(dispatch: &Dispatch, viewer: Viewer, id: &str) -> Result<IncidentId, ApiError> {
    let id: IncidentId = id.parse().map_err(|_| unknown())?;
    let Some(alias) = id.group() else {
        return Ok(IncidentId { vehicle: viewer.tenant.stored(&id.vehicle)?, ..id });
    };
    await_birth(dispatch, id.born).await?;
    let tenant = viewer.tenant.clone();
    let is_it = move |it: &IncidentId| {
        it.born == alias.born && it.group().is_some_and(|it| viewer.alias(&it) == alias)
    };
    let test = is_it.clone();
    let look = move |board: &Board| board.involving(&tenant).map(|it| it.0.clone()).find(test);
    if let Some(found) = dispatch.board.read(look).await? {
        return Ok(found);
    }
    let page = dispatch.service.feed(Some(id.born.saturating_sub(1)), Duration::ZERO);
    let page = dispatch.history.in_turn(page).await?;
    let look = move || page.slices.first()?.events.iter().map(IncidentId::of).find(is_it);
    dispatch.bulk.run(look).await.ok_or_else(unknown)
}

fn detail_for(
    board: &Board,
    viewer: Option<&Viewer>,
    (id, incident): (&IncidentId, &Incident),
    actions: &[Action],
) -> Option<Detail> {
    let Some(viewer) = viewer else { return Some(board.detail(id, incident, actions)) };
    let view = board.view_of(viewer, [(id, incident)]);
    view.iter().next().map(|(id, incident)| view.detail(id, incident, &[]))
}

/// Reads some IDs, and gives the board a moment to learn all about those that it has.
pub async fn prepare(
    dispatch: &Dispatch,
    ids: &BTreeSet<String>,
) -> Result<Arc<BTreeSet<IncidentId>>, ApiError> {
    let ids = ids.iter().map(|id| id.parse().map_err(|_| unknown()));
    let ids = Arc::new(ids.collect::<Result<BTreeSet<IncidentId>, _>>()?);
    // An alarm is on the boards before its slice is published.
    let is_alarm = |id: &&IncidentId| id.subject.rule() == Some(convoy_triage::Rule::Alarm);
    await_birth(dispatch, ids.iter().rfind(|id| !is_alarm(id)).map_or(0, |id| id.born)).await?;
    // The ledger may decide a press after its slice has been published, so one that the board lacks may be new too.
    let alarms = Vec::from_iter(ids.iter().filter(is_alarm).cloned());
    let may_be_new = move |board: &Board| {
        alarms.iter().any(|id| id.born >= board.published || board.get(id).is_none())
    };
    if dispatch.board.read(may_be_new).await? {
        crate::board::catch_up(dispatch).await?;
    }
    let named = ids.clone();
    dispatch.history.hasten(dispatch, move |id| named.contains(id)).await?;
    Ok(ids)
}

/// Looks on the board, and then in the stored feed.
pub async fn find_all(
    dispatch: &Dispatch,
    ids: &Arc<BTreeSet<IncidentId>>,
    viewer: Option<Viewer>,
) -> Result<Vec<Detail>, ApiError> {
    let (named, asker) = (ids.clone(), viewer.clone());
    let look = move |board: &Board| {
        let (mut found, mut older) = (Vec::new(), Wanted::new());
        for id in named.iter() {
            match board.get(id) {
                Some(incident) => found.extend(detail_for(
                    board,
                    asker.as_ref(),
                    (id, incident),
                    board.actions_on(id),
                )),
                None => _ = older.insert(id.clone(), Slice::MAX),
            }
        }
        (found, older)
    };
    let (mut found, older) = dispatch.board.read(look).await?;
    if !older.is_empty() {
        let olds = dispatch.history.find(dispatch, older).await?;
        let describe = move |board: &Board| {
            let detail = |Dossier { id, incident, actions }| {
                detail_for(board, viewer.as_ref(), (&id, &incident), &actions)
            };
            Vec::from_iter(olds.into_iter().filter_map(detail))
        };
        found.extend(dispatch.board.read(describe).await?);
    }
    (found.len() == ids.len()).then_some(found).ok_or_else(unknown)
}
