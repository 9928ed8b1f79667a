//! Acknowledging, resolving and reopening incidents, and notes on them.
//!
//! Actions are entries of one numbered ledger, so a node learns of new ones by asking for what
//! follows its last. An action is appended only if the ledger has not grown since its author looked
//! at the incident, so it never undoes one that it has not seen.
//!
//! Each is entered under the hour in which it was taken, or in which its incident was last known
//! to be open if that is earlier. So an incident's actions lie in the hours of its life, however late they come.

pub mod log;
pub mod pins;

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use convoy_api::{Allowed, ApiError, ErrorBody, JsonBody, scope};
use convoy_service::{
    Append, ClusterVersion, Hour, Ledger, LedgerQuery, RecordChange, Result, Service, ServiceError,
};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::log::ActionsPage;
use crate::board::Dossier;
use crate::board::incident::Incident;
use crate::board::query::Detail;
use crate::board::raising::Raising;
use crate::console::writes;
use crate::input::{NOTE_BYTES_MAX, Named, author, check_length, stamp};
use crate::{Dispatch, Shared, board, incidents, ledger, store};
use convoy_triage::IncidentId;

const INCIDENTS_MAX: usize = 1_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
#[schema(as = IncidentState)]
pub enum State {
    #[default]
    New,
    Acknowledged,
    Resolved,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Action {
    /// Its place in the cluster's log, from 1.
    pub number: u64,
    pub incident: String,
    /// The incident's state afterwards.
    pub state: State,
    pub by: String,
    #[schema(value_type = String)]
    pub at: Timestamp,
    pub note: String,
    /// The latest slice published then. An alert raised after it needs a new acknowledgement.
    pub slice: i64,
    /// Whether the incident was an alert then, rather than a standing group or a crowd.
    pub of_alert: bool,
    /// Present, and true, if it left the state as it was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub note_only: bool,
    /// How many of a tracker's alarms the incident told of then. Release 0.6.0 recorded none.
    #[serde(default, skip_serializing)]
    pub alarms: u32,
}

impl Action {
    /// Its stored form, which goes on with the fields that JSON leaves out.
    pub fn stored(&self) -> impl Serialize {
        #[derive(Serialize)]
        struct Rest {
            #[serde(skip_serializing_if = "Clone::clone")]
            note_only: bool,
            alarms: u32,
        }
        (self, Rest { note_only: self.note_only, alarms: self.alarms })
    }
}

/// Gives each of some incidents its actions.
pub async fn join(
    service: &dyn Service,
    incidents: Vec<(IncidentId, Incident)>,
) -> Result<Vec<Dossier>> {
    let settings = service.charter()?.settings;
    let hour_of = |slice| ledger::hour_of(&settings, slice);
    // Release 0.6.0 entered an action on a foreseen alarm under the slice before its birth.
    let first = incidents.iter().map(|(id, _)| hour_of(id.born - 1)).min();
    let last = incidents.iter().map(|(_, it)| it.ended.map_or(Hour::MAX, hour_of)).max();
    let Some(hours) = first.zip(last).map(|(first, last)| first..=last) else {
        return Ok(Vec::new());
    };
    let mut actions =
        BTreeMap::from_iter(incidents.iter().map(|(id, _)| (id.to_string(), Vec::new())));
    let keys = actions.keys().cloned().collect();
    let query = LedgerQuery { hours, keys, ..LedgerQuery::after(Ledger::Actions, 0) };
    for action in ledger::read::<Action>(service, query).await?.entries {
        actions.entry(action.incident.clone()).or_default().push(action);
    }
    let join = |(id, incident): (IncidentId, _)| {
        let actions = actions.remove(&id.to_string()).unwrap_or_default();
        Dossier { id, incident, actions }
    };
    Ok(incidents.into_iter().map(join).collect())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAction {
    /// `new` reopens the incident. Leave it out to add only a note.
    state: Option<State>,
    /// The state in which you saw the incident. The action is refused if somebody has since put it
    /// in a state that is neither this one nor `state`.
    if_state: Option<State>,
    /// By ID, the `raising` with which you saw each incident. The action is refused on one that has
    /// since been raised again, unless that is in `state` already.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    if_raising: BTreeMap<String, Raising>,
    /// Up to 1,000 bytes.
    #[serde(default)]
    note: String,
    /// Who is acting, on a node without tokens. Otherwise the token's name is used.
    by: Option<String>,
}

/// A checked [`NewAction`].
struct Decision {
    state: Option<State>,
    if_state: Option<State>,
    if_raising: BTreeMap<String, Raising>,
    note: String,
    by: String,
}

impl NewAction {
    /// Returns the actions that were stored. `token` is the name of the caller's.
    pub async fn take(
        self,
        dispatch: &Dispatch,
        token: Option<String>,
        ids: &BTreeSet<String>,
    ) -> std::result::Result<Vec<Action>, ApiError> {
        if !self.if_raising.keys().all(|id| ids.contains(id)) {
            return Err(ApiError::bad_request("if_raising names an incident that is not acted on"));
        }
        self.check(token)?.commit(dispatch, ids).await
    }

    fn check(self, token: Option<String>) -> std::result::Result<Decision, ApiError> {
        let Self { state, if_state, if_raising, note, by } = self;
        check_length("note", &note, NOTE_BYTES_MAX)?;
        if state.is_none() && note.is_empty() {
            return Err(ApiError::bad_request("give a state, a note, or both"));
        }
        Ok(Decision { state, if_state, if_raising, note, by: author(token, by)? })
    }
}

impl Decision {
    /// `None` if somebody else, or another raising, has come first.
    fn on(&self, found: &Detail, number: u64, at: Timestamp) -> Option<Action> {
        let present = found.summary.state;
        let is_as_seen = self.if_state.is_none_or(|seen| seen == present)
            && self
                .if_raising
                .get(&found.summary.id)
                .is_none_or(|seen| *seen >= found.summary.raising);
        (is_as_seen || self.state == Some(present)).then(|| Action {
            number,
            incident: found.summary.id.clone(),
            state: self.state.unwrap_or(present),
            by: self.by.clone(),
            at,
            note: self.note.clone(),
            slice: found.published,
            of_alert: found.summary.alert,
            note_only: self.state.is_none_or(|state| state == present),
            alarms: found.alarms,
        })
    }

    /// What to commit if these incidents are as they were when the ledger ended at `last`.
    fn plan(&self, found: &[Detail], last: u64, at: Timestamp, version: ClusterVersion) -> Plan {
        let append = Append { ledger: Ledger::Actions, if_last: Some(last), entries: Vec::new() };
        let mut plan = Plan { changes: Vec::new(), append, actions: Vec::new() };
        for found in found {
            let number = last + 1 + plan.actions.len() as u64;
            let Some(action) = self.on(found, number, at) else { continue };
            plan.append.entries.push(ledger::entry(
                found.hour,
                action.incident.clone(),
                &action.stored(),
            ));
            if found.summary.ended.is_none() {
                plan.changes.extend(pins::renew(version, found.pinned, &action));
            }
            plan.actions.push(action);
        }
        plan
    }

    async fn commit(
        &self,
        dispatch: &Dispatch,
        ids: &BTreeSet<String>,
    ) -> std::result::Result<Vec<Action>, ApiError> {
        let service = &*dispatch.service;
        // An old incident takes long to find the first time, and others must not wait for that.
        let ids = &incidents::prepare(dispatch, ids).await?;
        incidents::find_all(dispatch, ids, None).await?;
        let turn = dispatch.acting.lock().await;
        let attempt = || async {
            let last = board::catch_up(dispatch).await?;
            let found = incidents::find_all(dispatch, ids, None).await?;
            let Plan { mut changes, append, actions } = self.plan(
                &found,
                last,
                stamp(service.stamp_ms().await?),
                service.charter()?.version(),
            );
            if self.state == Some(State::New) {
                let hours = found.iter().map(|found| found.hour).collect();
                changes.push(board::backlog::reopen(service, &hours).await?);
            }
            // A receipt would pass a refusal off as done.
            if !actions.is_empty() {
                changes = writes::bind(changes)?;
            }
            Ok::<_, ApiError>(service.append(changes, append).await.map(|()| actions))
        };
        let actions = store::retry(attempt).await?;
        drop(turn);
        board::show_own_change(dispatch).await;
        Ok(actions)
    }
}

struct Plan {
    changes: Vec<RecordChange>,
    append: Append,
    actions: Vec<Action>,
}

/// Acknowledge, resolve or reopen an incident, or add a note
#[utoipa::path(post, path = "/v1/incidents/{id}/actions", operation_id = "act", tag = "incidents",
    params(("id" = String, Path)), request_body = NewAction,
    responses(
        (status = 200, description = "It is stored on a majority of nodes", body = Action),
        (status = 404, description = "There is no such incident", body = ErrorBody),
        (status = 409, description = "It is no longer as `if_state` or `if_raising` says", body = ErrorBody),
    ))]
pub async fn post(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    Named(id): Named,
    JsonBody(new): JsonBody<NewAction>,
) -> std::result::Result<Json<Action>, ApiError> {
    let seen = new.if_raising.get(&id).copied();
    if let Some(action) = new.take(&dispatch, caller.name, &[id.clone()].into()).await?.pop() {
        return Ok(Json(action));
    }
    let present = incidents::find(&dispatch, &id, None).await?.summary.raising;
    let why = match seen.is_some_and(|seen| seen < present) {
        true => "it has just been raised again, so look at it once more",
        false => "somebody else has just acted on it",
    };
    Err(ServiceError::Rejected(why.into()).into())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewActions {
    /// Up to 1,000 IDs.
    #[schema(value_type = Vec<String>)]
    incidents: BTreeSet<String>,
    action: NewAction,
}

/// Act on many incidents at once
///
/// Those that are no longer as `if_state` or `if_raising` says are left as they are.
#[utoipa::path(post, path = "/v1/actions", operation_id = "act_on_many", tag = "incidents",
    request_body = NewActions,
    responses(
        (status = 200, description = "The actions that were stored", body = ActionsPage),
        (status = 404, description = "An incident is unknown; nothing is stored", body = ErrorBody),
    ))]
pub async fn post_many(
    caller: Allowed<scope::Dispatch>,
    dispatch: Shared,
    JsonBody(NewActions { incidents, action }): JsonBody<NewActions>,
) -> std::result::Result<Json<ActionsPage>, ApiError> {
    if !(1..=INCIDENTS_MAX).contains(&incidents.len()) {
        return Err(ApiError::bad_request(format!("name 1 to {INCIDENTS_MAX} incidents")));
    }
    let actions = action.take(&dispatch, caller.name, &incidents).await?;
    Ok(Json(ActionsPage { actions }))
}
