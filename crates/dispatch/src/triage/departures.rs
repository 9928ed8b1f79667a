//! The tenants that left open groups before triage noted that: before it began, or under release 0.6.0.
//!
//! Only the feed has them. It is read backwards, since a vehicle that left lately is the likeliest to return.

use std::time::Duration;

use convoy_core::{Event, GroupChange, GroupEvent, GroupId, Slice, Vehicle, tenant};
use convoy_service::{Result, Service};
use convoy_triage::Machine;
use tokio::time::timeout;

/// Alerts wait meanwhile, and a depot's group may be older than all that is retained.
const TIME_MAX: Duration = Duration::from_secs(2);
const STEP_SLICES: usize = 60;

pub async fn recall(service: &dyn Service, machine: &mut Machine) {
    let Some(born) = machine.oldest_birth() else { return };
    let mut found = Vec::new();
    let outcome = timeout(TIME_MAX, read(service, born, machine.slice(), &mut found)).await;
    if !matches!(outcome, Ok(Ok(()))) {
        tracing::info!(?outcome, "triage has not read the whole past of the open groups");
    }
    found.iter().for_each(|(group, vehicle)| machine.recall_departure(group, vehicle));
}

async fn read(
    service: &dyn Service,
    born: Slice,
    last: Slice,
    found: &mut Vec<(GroupId, Vehicle)>,
) -> Result<()> {
    let first = service.status().await?.retained_from.max(born + 1);
    for through in (first..=last).rev().step_by(STEP_SLICES) {
        let mut after = (through - STEP_SLICES as Slice).max(first - 1);
        while after < through {
            let page = service.feed(Some(after), TIME_MAX).await?;
            let slices = page.slices.iter().filter(|it| it.slice <= through);
            for event in slices.flat_map(|it| &it.events) {
                if let Event::Group(GroupEvent { id, change, .. }) = event
                    && let GroupChange::Changed { left, .. } = change
                {
                    let of_tenants = left.iter().filter(|it| tenant::split(it).is_some());
                    found.extend(of_tenants.map(|it| (id.clone(), it.clone())));
                }
            }
            after = page.through;
        }
    }
    Ok(())
}
