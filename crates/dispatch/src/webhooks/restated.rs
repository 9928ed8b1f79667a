//! The starts that an endpoint is sent again after the cluster has gone back.
//!
//! `alerts.voided` closes what began in the lost slices. But those may also have ended what is open now.
//! So at the feed's reset, each alert that is older than they are starts again, as released.

use convoy_api::TenantEvent;
use convoy_core::{Event, Roster, Slice, TripEvent};
use convoy_service::Descent;
use convoy_triage::IncidentId;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::memory::Memory;
use super::voided;

/// The slice in which the cluster last went on by itself, before a reset that may serve several times.
/// The starts from there on are sent anyway.
pub fn parting(descent: &Descent, lost_from: Slice, reset: Slice) -> Slice {
    voided::among(descent, lost_from..=reset).into_iter().fold(lost_from, Slice::max)
}

/// Those of the open groups and episodes that an endpoint was told of before the lost slices.
pub fn starts(
    memory: &Memory,
    parting: Slice,
    roster: &Roster,
    episodes: Vec<TripEvent>,
) -> Vec<Event> {
    let is_needed = |id: &IncidentId| id.born < parting && memory.told.contains_key(id);
    let groups = roster.groups.iter().filter(|(id, _)| is_needed(&IncidentId::from(*id)));
    let groups = Roster { groups: groups.map(|(id, group)| (id.clone(), group.clone())).collect() };
    let episodes = episodes.into_iter().map(Event::Trip);
    let mut starts = groups.into_starts();
    starts.extend(episodes.filter(|start| is_needed(&IncidentId::of(start))));
    starts
}

/// Leaves out the restated starts that a tenant's endpoint gets anyway.
pub fn is_news_or_needed(descent: &Descent, event: &TenantEvent) -> bool {
    let Some(lost_from) = event.lost_from else { return true };
    let data: Value = serde_json::from_slice(&event.json).expect("the feed has made it");
    let id = data["id"].as_str().and_then(|id| id.parse::<IncidentId>().ok());
    let parting = parting(descent, lost_from, event.cursor.slice);
    id.is_none_or(|id| id.born < parting)
}

/// Turns a restated start into a released message. Returns the end of its `webhook-id`, which is the same
/// at the two resets of a drill and its takeover.
pub fn release(data: &mut Value) -> String {
    data["released"] = json!({ "lat": data["lat"], "lon": data["lon"], "slice": data["slice"] });
    if let Some(fields) = data.as_object_mut() {
        fields.retain(|key, _| key != "index" && key != "restated");
    }
    format!("r{:016x}", xxh3_64(format!("{}{}", data["type"], data["id"]).as_bytes()))
}
