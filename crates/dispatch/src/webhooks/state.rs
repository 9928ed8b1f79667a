//! What is saved of an endpoint's delivery, so that another coordinator can carry on.
//!
//! The saved cursor may lie inside a slice, but the saved memory is that of the last whole slice. A
//! successor judges the slice again and skips what lies behind the cursor. Every save is a
//! compare-and-set, so a deposed coordinator stops at its next one.
//!
//! Each open alert that the endpoint was told of has a record of its own. So there is no limit to
//! their number, and a slice writes only those that it changed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::Slice;
use convoy_service::wire::Cursor;
use convoy_service::{RecordChange, Result, Service, ServiceError};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::policy::{Held, Memory};
use crate::board::alarm::Alarm;
use crate::board::incident::IncidentId;
use crate::store::{self, Stored};

pub const PROGRESS_PREFIX: &str = "webhook-progress/";
const MEMORY_PREFIX: &str = "webhook-memory/";
const SAVE_GAP: Duration = Duration::from_secs(1);
/// With the longest names, these and the held events stay within the size of one change.
const RECORDS_A_CHANGE: usize = 5_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub after: Cursor,
    pub delivered: u64,
    pub problem: Option<String>,
    pub lost_slices: i64,
}

impl Progress {
    pub fn lag_slices(&self, published: Slice) -> i64 {
        (published - self.after.through()).max(0)
    }
}

/// An endpoint's held events. Up to 0.3.0 this record also had the alerts that it was told of, and
/// those of them that were to be raised anew.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    told: BTreeSet<IncidentId>,
    parked: BTreeSet<IncidentId>,
    held: BTreeMap<IncidentId, Held>,
}

/// An incident's ID follows, and the value is its alarm. No name holds a tab.
fn told_prefix(name: &str) -> String {
    format!("told/{name}\t")
}

/// The changes that move an endpoint to a cursor, or with `None` forget it.
pub async fn restart(
    service: &dyn Service,
    name: &str,
    after: Option<Cursor>,
) -> Result<Vec<RecordChange>> {
    let key = format!("{PROGRESS_PREFIX}{name}");
    let old = store::get::<Progress>(service, &key).await?;
    let if_version = Some(old.as_ref().map_or(0, |old| old.version));
    let progress = match after {
        Some(after) => {
            store::put(key, &Progress { after, delivered: 0, problem: None, lost_slices: 0 })
        }
        None => store::remove(key),
    };
    let mut changes = vec![RecordChange { if_version, ..progress }];
    // The memory still holds after a move within a slice, such as past one refused message.
    if old.map(|old| old.value.after.through()) != after.map(Cursor::through) {
        let prefix = told_prefix(name);
        let told = store::all::<Alarm>(service, &prefix).await?;
        changes.extend(told.iter().map(|it| store::remove(format!("{prefix}{}", it.name))));
        changes.push(store::remove(format!("{MEMORY_PREFIX}{name}")));
    }
    Ok(changes)
}

pub struct State<'a> {
    service: &'a dyn Service,
    pub name: &'a str,
    pub progress: Progress,
    /// As saved, and as of `progress.after.through()`.
    memory: Memory,
    version: u64,
    saved_at: Instant,
}

impl<'a> State<'a> {
    pub async fn load(service: &'a dyn Service, name: &'a str) -> Result<Self> {
        let progress = store::get(service, &format!("{PROGRESS_PREFIX}{name}")).await?;
        let Stored { version, value: progress, .. } =
            progress.ok_or_else(|| ServiceError::NotFound("it was deleted".into()))?;
        let (_, kept): (_, Kept) =
            store::get_or_default(service, &format!("{MEMORY_PREFIX}{name}")).await?;
        let mut memory = Memory { held: kept.held.clone(), ..Memory::default() };
        for told in store::all::<Alarm>(service, &told_prefix(name)).await? {
            let id: IncidentId =
                told.name.parse().map_err(|why: &str| ServiceError::Unavailable(why.into()))?;
            memory.told.insert(id, told.value);
        }
        let mut state = Self { service, name, progress, memory, version, saved_at: Instant::now() };
        if !kept.told.is_empty() {
            let alarm =
                |id| if kept.parked.contains(id) { Alarm::Resting(0) } else { Alarm::Calling };
            let told = kept.told.iter().map(|id| (id.clone(), alarm(id))).collect();
            state.commit(Memory { told, held: kept.held }, state.progress.after).await?;
        }
        Ok(state)
    }

    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// Moves to a cursor, with the memory as of there. Everything before it must be delivered.
    pub async fn advance(&mut self, memory: Memory, after: Cursor) -> Result<()> {
        if memory != self.memory {
            return self.commit(memory, after).await;
        }
        self.progress.after = after;
        Ok(())
    }

    /// Many records take several changes, and only the last moves past the slice. A successor that
    /// finds some of them written judges the slice again, with the same memory as its result.
    async fn commit(&mut self, memory: Memory, after: Cursor) -> Result<()> {
        let prefix = told_prefix(self.name);
        let ended = self.memory.told.keys().filter(|id| !memory.told.contains_key(id));
        let changed =
            memory.told.iter().filter(|(id, alarm)| self.memory.told.get(id) != Some(alarm));
        let mut changes: Vec<_> = ended.map(|id| store::remove(format!("{prefix}{id}"))).collect();
        changes.extend(changed.map(|(id, alarm)| store::put(format!("{prefix}{id}"), alarm)));
        while changes.len() > RECORDS_A_CHANGE {
            self.save_with(changes.split_off(changes.len() - RECORDS_A_CHANGE)).await?;
        }
        let held = Kept { held: memory.held.clone(), ..Kept::default() };
        changes.push(store::put(format!("{MEMORY_PREFIX}{}", self.name), &held));
        (self.memory, self.progress.after) = (memory, after);
        self.save_with(changes).await
    }

    pub async fn save(&mut self) -> Result<()> {
        self.save_with(Vec::new()).await
    }

    pub async fn save_if_due(&mut self) -> Result<()> {
        if self.saved_at.elapsed() < SAVE_GAP { Ok(()) } else { self.save().await }
    }

    async fn save_with(&mut self, mut changes: Vec<RecordChange>) -> Result<()> {
        let key = format!("{PROGRESS_PREFIX}{}", self.name);
        changes.push(store::swap(&key, self.version, &self.progress));
        self.service.change_records(changes).await?;
        // The store does not say which version it gave, and somebody may have written since.
        let saved = store::get::<Progress>(self.service, &key).await?;
        let saved = saved.filter(|it| it.value == self.progress);
        self.version = saved.ok_or_else(|| ServiceError::Rejected("it was moved".into()))?.version;
        self.saved_at = Instant::now();
        Ok(())
    }
}
