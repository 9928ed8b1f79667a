//! `/v1/actions` and `/v1/log`: reading what people have done.

use axum::Json;
use convoy_api::{Allowed, ApiError, Change, Params, Time, page_limit, scope};
use convoy_service::{HOUR_MS, Hour, Ledger, LedgerEntry, LedgerQuery};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Action, State};
use crate::input::stamp;
use crate::{Shared, ledger, store};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActionsQuery {
    /// The `number` of the last entry read.
    after: Option<usize>,
    #[param(minimum = 1, maximum = 1000, default = 1000)]
    limit: Option<usize>,
}

impl ActionsQuery {
    fn of_ledger(&self) -> Result<LedgerQuery, ApiError> {
        let all = LedgerQuery::after(Ledger::Actions, self.after.unwrap_or(0) as u64);
        Ok(LedgerQuery { limit: page_limit(self.limit, 1000, 1000)?, ..all })
    }
}

#[derive(Serialize, ToSchema)]
pub struct ActionsPage {
    pub actions: Vec<Action>,
}

/// List the actions on incidents, oldest first
#[utoipa::path(get, path = "/v1/actions", operation_id = "actions", tag = "incidents",
    params(ActionsQuery),
    responses((status = 200, description = "One page; empty after the last", body = ActionsPage)))]
pub async fn actions(
    _: Allowed<scope::Read>,
    dispatch: Shared,
    Params(query): Params<ActionsQuery>,
) -> Result<Json<ActionsPage>, ApiError> {
    let read = |_, entry: &LedgerEntry| store::from_bytes(&entry.value);
    let actions = ledger::scan(&*dispatch.service, query.of_ledger()?, read).await?.entries;
    Ok(Json(ActionsPage { actions }))
}

#[derive(Serialize, ToSchema)]
pub struct LogEntry {
    number: u64,
    #[schema(value_type = String)]
    at: Timestamp,
    by: String,
    /// Such as `incident.resolved`, `zone.deleted` or `positions.exported`.
    what: String,
    /// The ID of the incident, or the name of what was changed.
    subject: String,
    /// A note, or the change in words.
    detail: String,
    /// What a change replaced, if anything.
    was: String,
    /// Whether `detail` and `was` go on from those of the entry before, which had no more room.
    continues: bool,
}

impl LogEntry {
    fn read(number: u64, entry: &LedgerEntry) -> Option<Self> {
        if let Some(Change { by, at_ms, what, subject, detail, was, continues }) =
            Change::read(entry)
        {
            return Some(Self {
                number,
                at: stamp(at_ms),
                by,
                what,
                subject,
                detail,
                was,
                continues,
            });
        }
        let Action { incident, state, by, at, note, note_only, .. } =
            store::from_bytes(&entry.value)?;
        let what = match state {
            _ if note_only => "incident.noted",
            State::New => "incident.reopened",
            State::Acknowledged => "incident.acknowledged",
            State::Resolved => "incident.resolved",
        };
        Some(Self {
            number,
            at,
            by,
            what: what.into(),
            subject: incident,
            detail: note,
            was: String::new(),
            continues: false,
        })
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// The `number` of the last entry read.
    after: Option<usize>,
    #[param(minimum = 1, maximum = 1000, default = 1000)]
    limit: Option<usize>,
    /// Only entries from this instant on.
    #[param(value_type = Option<String>)]
    from: Option<Time>,
}

#[derive(Serialize, ToSchema)]
pub struct LogPage {
    entries: Vec<LogEntry>,
    /// The number of the log's latest entry.
    last: u64,
}

/// List what people have done, oldest first
///
/// The log has the actions on incidents, the changes to zones, mutes, tags, priorities,
/// webhooks, settings, destinations and past trips, and the exports and replays.
#[utoipa::path(get, path = "/v1/log", operation_id = "log", tag = "incidents", params(LogQuery),
    responses((status = 200, description = "One page; empty after the last", body = LogPage)))]
pub async fn log(
    _: Allowed<scope::Read>,
    dispatch: Shared,
    Params(LogQuery { after, limit, from }): Params<LogQuery>,
) -> Result<Json<LogPage>, ApiError> {
    let (service, mut query) = (&*dispatch.service, ActionsQuery { after, limit }.of_ledger()?);
    let from_ms = from.map_or(0, |from| from.0);
    let is_due = |entry: &LogEntry| entry.at.as_millisecond() >= from_ms;
    let read = |number, entry: &LedgerEntry| LogEntry::read(number, entry).filter(is_due);
    if from.is_some() {
        query.after = query.after.max(last_before(service, from_ms / HOUR_MS).await?);
    }
    let entries = ledger::scan(service, query, read).await?.entries;
    let last = service.ledger(LedgerQuery::after(Ledger::Actions, u64::MAX)).await?.last;
    Ok(Json(LogPage { entries, last }))
}

/// The number of the last entry made before an hour, by bisection.
pub async fn last_before(
    service: &dyn convoy_service::Service,
    hour: Hour,
) -> convoy_service::Result<u64> {
    let ends = service.ledger(LedgerQuery::after(Ledger::Actions, u64::MAX)).await?;
    let (mut low, mut high) = (ends.expired, ends.last);
    while low < high {
        let middle = low.midpoint(high);
        let query = LedgerQuery { limit: 1, ..LedgerQuery::after(Ledger::Actions, middle) };
        match ledger::scan(service, query, LogEntry::read).await?.entries.pop() {
            Some(entry) if entry.at.as_millisecond() / HOUR_MS < hour => low = entry.number,
            _ => high = middle,
        }
    }
    Ok(low)
}
