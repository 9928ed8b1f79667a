//! The tags, plans and weights that held when a slice closed, for triage that is behind.
//!
//! A change that is made while closed slices wait for triage first pins the record as it was, or
//! of tags the rows. Usually none waits, and nothing is pinned. Mutes and zones keep their own past.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_service::{RecordChange, Result, Service};

use super::{checkpoint, weights};
use crate::rules::{Rules, plans, zones};
use crate::store;

const PREFIX: &str = "triage-pin/";

/// A record as it was up to a slice. `None` if there was none.
#[derive(serde::Serialize, serde::Deserialize)]
struct Pin {
    through: Slice,
    key: String,
    value: Option<Bytes>,
}

fn key(through: Slice, key: &str) -> String {
    format!("{PREFIX}{through:020}/{key}")
}

/// A shard that is down keeps it from being published.
async fn last_closed(service: &dyn Service) -> Result<Slice> {
    let (published, now_ms) = tokio::try_join!(service.published(), service.stamp_ms())?;
    Ok(published.max(service.charter()?.settings.closed_at(now_ms)))
}

/// The last closed slice, if triage has yet to take it.
async fn last_waiting(service: &dyn Service) -> Result<Option<Slice>> {
    let (span, through) = tokio::try_join!(checkpoint::span(service), last_closed(service))?;
    Ok(span.is_some_and(|it| *it.end() < through).then_some(through))
}

/// The pins for an edit of the tags of this version, from the patches that undo it.
pub async fn of_tags(
    service: &dyn Service,
    version: u64,
    undoing: &[RecordChange],
) -> Result<Vec<RecordChange>> {
    let Some(through) = last_waiting(service).await? else { return Ok(Vec::new()) };
    let pin = |patch: &RecordChange| {
        let name = format!("{}{version:020}", patch.key);
        store::put(key(through, &name), &Pin { through, value: patch.value.clone(), key: name })
    };
    Ok(undoing.iter().map(pin).collect())
}

/// The changes together with the pins that they need.
pub async fn with_pins(
    service: &dyn Service,
    mut changes: Vec<RecordChange>,
) -> Result<Vec<RecordChange>> {
    // Zones are not pinned, so plans and weights must follow the new name of one at once.
    let renames = changes.iter().any(|it| it.key.starts_with(zones::PREFIX) && it.value.is_some());
    let is_rule =
        |key: &&String| (*key == weights::KEY || key.starts_with(plans::PREFIX)) && !renames;
    let keys = Vec::from_iter(changes.iter().map(|it| &it.key).filter(is_rule).cloned());
    if keys.is_empty() {
        return Ok(changes);
    }
    let Some(through) = last_waiting(service).await? else { return Ok(changes) };
    for name in keys {
        if store::get::<()>(service, &key(through, &name)).await?.is_none() {
            let value = service.records(&name, None, 1).await?.pop().filter(|it| it.key == name);
            let pin = Pin { through, value: value.map(|it| it.value), key: name };
            changes.push(store::put(key(through, &pin.key), &pin));
        }
    }
    Ok(changes)
}

pub struct Pins {
    /// Oldest first.
    held: Vec<Pin>,
    /// Those for slices that have not closed. They were stamped by wrong clocks, while the cluster had no time.
    void: Vec<Pin>,
}

impl Pins {
    /// Read the rules first.
    pub async fn load(service: &dyn Service) -> Result<Self> {
        let all = store::all::<Pin>(service, PREFIX).await?;
        let closed = if all.is_empty() { Slice::MAX } else { last_closed(service).await? };
        let (held, void) = all.into_iter().map(|it| it.value).partition(|it| it.through <= closed);
        Ok(Self { held, void })
    }

    /// The last slice that has the same rules as this one.
    pub fn hold_through(&self, slice: Slice) -> Slice {
        self.held.iter().map(|it| it.through).find(|it| *it >= slice).unwrap_or(Slice::MAX)
    }

    pub fn rules_of(&self, slice: Slice, today: Arc<Rules>) -> Arc<Rules> {
        let later = self.held.iter().rev().filter(|it| it.through >= slice);
        let edits = Vec::from_iter(later.map(|it| (it.key.clone(), it.value.clone())));
        if edits.is_empty() { today } else { Arc::new(today.changed(edits)) }
    }

    /// The changes that remove those which no slice after this one needs.
    pub fn release(&self, slice: Slice) -> impl Iterator<Item = RecordChange> {
        let over = self.held.iter().filter(move |it| it.through <= slice).chain(&self.void);
        over.map(|it| store::remove(key(it.through, &it.key)))
    }
}
