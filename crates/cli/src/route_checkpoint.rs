//! The cluster's own checkpoint of routes, from which `verify` goes on if it cannot start earlier.

use anyhow::{Context, Result, ensure};
use convoy_client::Client;
use convoy_core::{Millis, Slice};
use convoy_routes::Checkpoint;
use convoy_routes::local::Scorer;
use convoy_service::{Charter, ClusterStatus};

/// The earliest `received` time of a fix that trips look at in a slice. They need no warm-up, as
/// groups do.
pub fn viewed_from_ms(charter: &Charter, slice: Slice) -> Millis {
    let settings = charter.settings;
    let look_back_ms = settings.longest_look_back_ms(&charter.changes);
    settings.start_of(slice) - look_back_ms - settings.ahead_ms_max
}

/// Whether the cluster still has the fixes for a check of routes that starts at a slice, and has judged
/// them by its latest rules.
pub fn can_start_at(status: &ClusterStatus, slice: Slice) -> bool {
    let charter = &status.charter;
    let viewed_ms = viewed_from_ms(charter, slice);
    status.retains(viewed_ms)
        && status.erased_before_ms() <= Some(viewed_ms)
        && charter.version_at(slice) == charter.version()
}

/// The checkpoint's slice, and a scorer that goes on from there, if that can be done by slice `last`.
pub async fn fetch(
    client: &Client,
    status: &ClusterStatus,
    last: Slice,
) -> Result<Option<(Slice, Scorer)>> {
    const DAMAGED: &str = "the cluster's checkpoint of routes is damaged";
    const REPLACED: &str = "the cluster has just replaced its checkpoint of routes; try again";
    let head = client.route_checkpoint(0).await?;
    if head.is_empty() {
        return Ok(None);
    }
    let (checkpoint, saved) = Checkpoint::unwrap(&head).context(DAMAGED)?;
    if checkpoint.slice > last || !can_start_at(status, checkpoint.slice) {
        return Ok(None);
    }
    let mut scorer = Scorer::new(status.charter.settings, 1);
    checkpoint.load(0, saved, &mut scorer).context(DAMAGED)?;
    for number in 1..checkpoint.parts {
        let part = client.route_checkpoint(number).await?;
        ensure!(!part.is_empty(), REPLACED);
        let (of, saved) = Checkpoint::unwrap(&part).context(DAMAGED)?;
        ensure!(of == checkpoint, REPLACED);
        checkpoint.load(number, saved, &mut scorer).context(DAMAGED)?;
    }
    Ok(Some((checkpoint.slice, scorer)))
}
