//! Copies of the actions on open incidents, kept in the records.
//!
//! A group can stand for months, and a new board must know its state without reading months of the
//! ledger. Once an incident has been over for an hour no board starts with it, and its pins go.

use std::time::Duration;

use convoy_core::Millis;
use convoy_service::{RecordChange, Result, Service};
use tokio::time::sleep;

use super::Action;
use crate::board::RECENT_MS;
use crate::board::incident::IncidentId;
use crate::store::{self, Stored};

/// Releases before 0.4.0 kept every action here, so theirs are pins too.
const PREFIX: &str = "action/";
const SWEEP_GAP: Duration = Duration::from_secs(600);
/// No roster lists the route and pace episodes, so their pins go by age.
const EPISODE_MS_MAX: Millis = 12 * RECENT_MS;
const REMOVALS_A_CHANGE: usize = 2_000;

pub fn pin(action: &Action) -> RecordChange {
    store::put(format!("{PREFIX}{:020}", action.number), action)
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
    let (settings, published) = (service.charter()?.settings, service.published().await?);
    // No board, however far behind its node is, starts before this slice.
    let start = published - 2 * RECENT_MS / settings.slice_ms;
    let mut pins = store::all::<Action>(service, PREFIX).await?;
    pins.retain(|pin| pin.value.slice < start);
    if pins.is_empty() {
        return Ok(());
    }
    let start = start.max(service.status().await?.retained_from - 1);
    let (_, roster) = service.groups(Some(start)).await?;
    let is_over = |pin: &&Stored<Action>| match pin
        .value
        .incident
        .parse()
        .ok()
        .and_then(|id: IncidentId| id.group())
    {
        Some(group) => !roster.groups.contains_key(&group),
        _ => pin.value.slice < start - EPISODE_MS_MAX / settings.slice_ms,
    };
    let over =
        pins.iter().filter(is_over).map(|pin| store::remove(format!("{PREFIX}{}", pin.name)));
    for removals in Vec::from_iter(over).chunks(REMOVALS_A_CHANGE) {
        service.change_records(removals.to_vec()).await?;
    }
    Ok(())
}
