//! One action on each open incident, copied into the records without its note.
//!
//! A group can stand for months. From its pin, a new board knows its state at once, and that there
//! are actions to look for in the ledger. Once an incident has been over for an hour no board starts
//! with it, and its pin goes.

use std::collections::BTreeMap;
use std::time::Duration;

use convoy_core::Millis;
use convoy_service::{ClusterVersion, RecordChange, Result, SECOND_VERSION, Service};
use tokio::time::sleep;

use super::Action;
use crate::board::RECENT_MS;
use crate::store;
use convoy_triage::IncidentId;

/// Releases before 0.4.0 kept every action here, so theirs are pins too.
const PREFIX: &str = "action/";
const SWEEP_GAP: Duration = Duration::from_secs(600);
/// No roster lists the route and pace episodes, so their pins go by age.
const EPISODE_MS_MAX: Millis = 12 * RECENT_MS;
const REMOVALS_A_CHANGE: usize = 2_000;

fn key(number: u64) -> String {
    format!("{PREFIX}{number:020}")
}

fn pin(action: &Action) -> RecordChange {
    store::put(key(action.number), &Action { note: String::new(), ..action.clone() }.stored())
}

/// The one of an incident's actions to pin: the last that set its state, or else the first.
pub fn worthy(actions: &[Action]) -> Option<&Action> {
    actions.iter().rfind(|action| !action.note_only).or(actions.first())
}

/// The changes that go with an action on an open incident, whose pin has this number.
pub fn renew(version: ClusterVersion, pinned: Option<u64>, action: &Action) -> Vec<RecordChange> {
    if version < SECOND_VERSION {
        // The nodes of 0.4.0 know an old incident's actions by their pins alone.
        vec![store::put(key(action.number), action)]
    } else if action.note_only && pinned.is_some() {
        Vec::new()
    } else {
        pinned.map(|old| store::remove(key(old))).into_iter().chain([pin(action)]).collect()
    }
}

/// Oldest first.
pub async fn all(service: &dyn Service) -> Result<Vec<Action>> {
    Ok(store::all(service, PREFIX).await?.into_iter().map(|pin| pin.value).collect())
}

/// Run by the coordinator.
pub async fn sweep_for_ever(service: &dyn Service) {
    loop {
        if let Err(error) = sweep(service).await {
            tracing::debug!(%error, "cannot sweep the pinned actions");
        }
        sleep(SWEEP_GAP).await;
    }
}

async fn sweep(service: &dyn Service) -> Result<()> {
    let (charter, published) = (service.charter()?, service.published().await?);
    let settings = charter.settings;
    // No board, however far behind its node is, starts before this slice.
    let start = published - 2 * RECENT_MS / settings.slice_ms;
    let mut incidents = BTreeMap::<_, Vec<Action>>::new();
    for pin in all(service).await? {
        incidents.entry(pin.incident.clone()).or_default().push(pin);
    }
    if incidents.is_empty() {
        return Ok(());
    }
    let rostered = start.max(service.status().await?.retained_from - 1);
    let (_, roster) = service.groups(Some(rostered)).await?;
    let is_over =
        |pin: &Action| match pin.incident.parse().ok().and_then(|id: IncidentId| id.group()) {
            Some(group) => pin.slice < start && !roster.groups.contains_key(&group),
            None => pin.slice < start - EPISODE_MS_MAX / settings.slice_ms,
        };
    let mut changes = Vec::new();
    for pins in incidents.values() {
        let kept = worthy(pins).map(|it| it.number);
        for action in pins {
            let trims = charter.version() >= SECOND_VERSION;
            if is_over(action) || (trims && Some(action.number) != kept) {
                changes.push(store::remove(key(action.number)));
            }
        }
    }
    for removals in changes.chunks(REMOVALS_A_CHANGE) {
        service.change_records(removals.to_vec()).await?;
    }
    Ok(())
}
