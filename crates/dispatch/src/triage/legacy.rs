//! What the triage of releases up to 0.5.0 has left in the records.

use convoy_core::{Millis, Slice};
use convoy_service::{RecordChange, Result, Service};
use convoy_triage::{Seed, Square, Usage};

use crate::store;

const PLACES_PREFIX: &str = "standing-places/";
/// It begins with two slices, of which the second is the first that had not been looked at.
const HANDOVER_KEY: &str = "standing-unjudged";
const WATCH_KEY: &str = "lookout-from";
const UNJUDGED_KEY: &str = "lookout-unjudged";

/// The last slice that it looked at, if that is known; what it had learnt; and the changes that
/// remove its records.
pub async fn read(service: &dyn Service) -> Result<(Option<Slice>, Seed, Vec<RecordChange>)> {
    let parts = store::all::<(Millis, Vec<(Square, Usage)>)>(service, PLACES_PREFIX).await?;
    let handover = store::get::<(Slice, Slice)>(service, HANDOVER_KEY).await?;
    let keys = parts.iter().map(|it| format!("{PLACES_PREFIX}{}", it.name));
    let keys = keys.chain([HANDOVER_KEY, WATCH_KEY, UNJUDGED_KEY].map(String::from));
    let removals = keys.map(store::remove).collect();
    let seed = Seed {
        alerts: Vec::new(),
        learning_since_ms: parts.iter().map(|it| it.value.0).min(),
        places: parts.into_iter().flat_map(|it| it.value.1).collect(),
        unwatched_from_ms: store::get(service, WATCH_KEY).await?.map(|it| it.value),
    };
    Ok((handover.map(|it| it.value.1 - 1), seed, removals))
}

/// Weights that release 0.5.0 saved end before `breach`, which then has its default.
pub fn weights(stored: &[u8]) -> Option<convoy_triage::Weights> {
    let breach = convoy_triage::Weights::default().breach;
    store::from_bytes(&postcard::to_extend(&breach, stored.to_vec()).ok()?)
}
