//! `GET /v1/search`: the alerts of any retained time.
//!
//! The last hour's alerts come from the board, and older ones from [`super::period`]s, the newest first. A
//! request stops after a while and says where to go on, so a search of a year holds nothing for long.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use convoy_api::{Allowed, ApiError, ErrorBody, List, Params, Time, Viewer, page_limit, scope};
use convoy_core::Slice;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::period;
use crate::actions::State;
use crate::board::incident::Incident;
use crate::board::query::{Filter, Summary};
use crate::board::{Board, Dossier};
use crate::input::stamp;
use crate::ledger::hour_of;
use crate::tags::Tag;
use crate::{Dispatch, Shared};
use convoy_triage::{IncidentId, IncidentKind};

/// No further hour is begun after this long.
const TIME_MAX: Duration = Duration::from_secs(1);
/// How long a new board is given to find the open episodes that triage has not told of.
const BACKLOG_WAIT: Duration = Duration::from_secs(2);
const OPEN: Slice = Slice::MAX;

/// The slice in which an alert closed, and its ID. Results come in falling order of these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct Position(Slice, Option<IncidentId>);

impl TryFrom<String> for Position {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        const FORM: &str = "after is the `next` of an earlier answer";
        let (slice, id) = text.split_once('.').ok_or(FORM)?;
        let id =
            (!id.is_empty()).then(|| IncidentId::from_str(id)).transpose().map_err(|_| FORM)?;
        Ok(Self(slice.parse::<u64>().ok().and_then(|it| it.try_into().ok()).ok_or(FORM)?, id))
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.", self.0)?;
        self.1.as_ref().map_or(Ok(()), |id| id.fmt(f))
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SearchQuery {
    /// Only those with a member, or a former one, whose ID contains this, in either case.
    vehicle: Option<String>,
    /// Whether `vehicle` must be the whole ID.
    whole_id: Option<bool>,
    /// Only those with a member, or a former one, whose ID is exactly this.
    member: Option<String>,
    #[param(inline)]
    state: Option<State>,
    #[param(value_type = Option<Vec<IncidentKind>>, explode = false, min_items = 1)]
    kind: Option<List<IncidentKind>>,
    zone: Option<String>,
    /// Only those with a member, or a former one, that has this tag.
    tag: Option<Tag>,
    /// Only those that were open at this instant or later.
    #[param(value_type = Option<String>)]
    from: Option<Time>,
    /// Only those that had closed before this instant.
    #[param(value_type = Option<String>)]
    until: Option<Time>,
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    after: Option<Position>,
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
    #[serde(skip)]
    viewer: Option<Viewer>,
}

#[derive(Serialize, ToSchema)]
pub struct SearchPage {
    /// Open ones first, and then those that closed last.
    incidents: Vec<Summary>,
    /// Pass it as `after` to go on. A page may be short or empty although more follows.
    next: Option<String>,
    /// How far back the search has come.
    #[schema(value_type = String)]
    reached: Timestamp,
}

/// What one request looks for.
#[derive(Clone)]
struct Search {
    viewer: Option<Viewer>,
    filter: Arc<Filter>,
    state: Option<State>,
    /// Only those that closed in this slice or later.
    first: Slice,
    /// Only those before this.
    after: Position,
}

impl Search {
    fn keep(&self, mut found: Vec<(Position, Summary)>) -> Vec<(Position, Summary)> {
        found.retain(|(at, summary)| {
            (at.0 >= self.first && *at < self.after)
                && self.state.is_none_or(|it| it == summary.state)
        });
        found.sort_unstable_by(|a, b| b.0.cmp(&a.0));
        found
    }

    /// A tenant's view of an incident that closed in a slice, if that is an alert which passes the filter.
    fn seen(
        &self,
        board: &Board,
        closed: Slice,
        whole: (&IncidentId, &Incident),
    ) -> Option<(Position, Summary)> {
        let view = board.view_of(self.viewer.as_ref()?, [whole]);
        let passes = self.filter.test(&view.rules).ok()?;
        let (id, incident) = view.iter().find(|(_, it)| it.is_alert() && passes(it))?;
        Some((Position(closed, Some(id.clone())), view.summary(id, incident, &[])))
    }

    /// The alerts that are open or have closed lately, and the slice after which they have.
    fn on_board(&self, board: &Board) -> convoy_service::Result<(Vec<(Position, Summary)>, Slice)> {
        let after = board.whole_after();
        if let Some(viewer) = &self.viewer {
            let found = board.involving(&viewer.tenant).filter_map(|it| {
                self.seen(board, board.closed(it.1).unwrap_or(OPEN), it).filter(|it| it.0.0 > after)
            });
            return Ok((self.keep(found.collect()), after));
        }
        let passes = self.filter.test(&board.rules)?;
        let alerts = board.iter().filter(|(_, it)| it.is_alert() && passes(it));
        let found = alerts.filter_map(|(id, incident)| {
            let at = Position(board.closed(incident).unwrap_or(OPEN), Some(id.clone()));
            (at.0 > after && at < self.after)
                .then(|| (at, board.summary(id, incident, board.actions_on(id))))
        });
        Ok((self.keep(found.collect()), after))
    }

    async fn closed_in(
        &self,
        dispatch: &Dispatch,
        period: Arc<period::Period>,
    ) -> Result<Vec<(Position, Summary)>, ApiError> {
        let rules = dispatch.rules.current(&*dispatch.service).await?;
        let alerts = match self.viewer.clone() {
            Some(Viewer { tenant, .. }) => {
                period::alerts(dispatch, period, move |it| it.involves(&tenant)).await?
            }
            None => period::alerts(dispatch, period, self.filter.test(&rules)?).await?,
        };
        let search = self.clone();
        let describe = move |board: &Board| {
            let found = alerts.into_iter().filter_map(|Dossier { id, incident, actions }| {
                let closed = incident.closes(&board.settings)?;
                if search.viewer.is_some() {
                    return search.seen(board, closed, (&id, &incident));
                }
                let summary = board.summary(&id, &incident, &actions);
                Some((Position(closed, Some(id)), summary))
            });
            search.keep(found.collect())
        };
        Ok(dispatch.board.read(describe).await?)
    }
}

/// Search all retained alerts
#[utoipa::path(get, path = "/v1/search", operation_id = "search", tag = "incidents", params(SearchQuery),
    responses(
        (status = 200, description = "One page", body = SearchPage),
        (status = 404, description = "There is no such zone", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    Params(query): Params<SearchQuery>,
) -> Result<Json<SearchPage>, ApiError> {
    let viewer = dispatch.viewer(caller.tenant).await?;
    page(&dispatch, SearchQuery { viewer, ..query }).await.map(Json)
}

pub async fn page(dispatch: &Dispatch, query: SearchQuery) -> Result<SearchPage, ApiError> {
    let (limit, began) = (page_limit(query.limit, 100, 1000)?, Instant::now());
    let _place = dispatch.searches.take(1)?;
    let status = dispatch.service.status().await?;
    let (settings, published, retained) =
        (status.charter.settings, status.published, status.retained_from - 1);
    dispatch.board.reach(published).await?;
    crate::board::catch_up(dispatch).await?;
    if query.after.is_none() {
        dispatch.board.beat(BACKLOG_WAIT, |beat| !beat.is_filling).await?;
    }
    dispatch.history.hasten(dispatch, |_| true).await?;
    let ending_at = |time: Time| settings.slice_of(time.0 - 1).max(0);
    let until = query.until.map(|until| Position(ending_at(until), None));
    let filter = Filter {
        former_members: true,
        member: query.member.map(Into::into),
        whole_id: query.whole_id == Some(true),
        ..super::filter(query.kind, query.zone, query.vehicle, query.tag)
    };
    let everything = Position(OPEN, Some(IncidentId::last()));
    let mut search = Search {
        viewer: query.viewer,
        filter: Arc::new(filter),
        state: query.state,
        first: query.from.map_or(0, ending_at).max(retained + 1),
        after: query.after.into_iter().chain(until).min().unwrap_or(everything),
    };
    let of_board = search.clone();
    let (mut found, whole_after) =
        dispatch.board.read(move |board| of_board.on_board(board)).await??;
    // The first page ends with the board, so that it comes at once.
    let is_first = search.after.0 == OPEN && !found.is_empty();
    search.after = search.after.min(Position(whole_after + 1, None));
    // Every slice after this one has been searched.
    let mut left = published.min(search.after.0 - Slice::from(search.after.1.is_none()));
    while !is_first && found.len() <= limit && left >= search.first {
        let hour = hour_of(&settings, left);
        let period = dispatch.periods.get(dispatch, hour, [retained, published]).await?;
        found.extend(search.closed_in(dispatch, period).await?);
        left = period::before(&settings, hour);
        if began.elapsed() > TIME_MAX {
            break;
        }
    }
    let next = match found.len() > limit {
        true => Some(found[limit - 1].0.clone()),
        false => (left >= search.first).then_some(Position(left + 1, None)),
    };
    let reached = next.as_ref().map_or(search.first, |next| next.0).min(published);
    Ok(SearchPage {
        incidents: found.into_iter().take(limit).map(|(_, summary)| summary).collect(),
        next: next.map(|next| next.to_string()),
        reached: stamp(settings.end_of(reached)),
    })
}
