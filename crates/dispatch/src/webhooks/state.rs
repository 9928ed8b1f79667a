//! What is saved of an endpoint's delivery, so that another coordinator can carry on.
//!
//! The cursor is saved together with the memory up to it, so a successor judges no delivered event
//! again. Every save is a compare-and-set, so a deposed coordinator stops at its next one.
//!
//! Each open alert that the endpoint was told of has a record of its own, and so has each held event
//! past the first few thousand, or that has more than release 0.4.0 knew of.
//! So there is no limit to their number.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::Slice;
use convoy_service::wire::Cursor;
use convoy_service::{RecordChange, Result, Service, ServiceError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::lane;
use super::memory::{Entry, Held, HeldEvent, Memory, Told};
use crate::store::{self, Stored};
use convoy_triage::IncidentId;
use convoy_triage::alarm::Alarm;

pub const PROGRESS_PREFIX: &str = "webhook-progress/";
const MEMORY_PREFIX: &str = "webhook-memory/";
const SAVE_GAP: Duration = Duration::from_secs(1);
/// So many held events share one record, where release 0.4.0 looks for them.
const KEPT_MAX: usize = 4_000;
/// Together with that record, this stays within the size of one change.
const BYTES_A_CHANGE: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub after: Cursor,
    pub delivered: u64,
    pub problem: Option<String>,
    pub lost_slices: i64,
    /// How far the memory has come. It differs from `after` once an admin has moved that. Release
    /// 0.4.0 recorded none, and kept the memory of the last whole slice.
    remembered: Option<Cursor>,
    /// The held events whose messages were in flight at the `problem`.
    pub releasing: Vec<Cursor>,
    /// The held events that an admin does not want sent.
    pub skipped: Vec<Cursor>,
}

/// Sorts cursors as the feed does.
pub fn order(cursor: Cursor) -> (Slice, Option<u32>) {
    (cursor.through(), cursor.index)
}

impl Progress {
    fn new(after: Cursor) -> Self {
        let (problem, remembered, releasing, skipped) = Default::default();
        Self { after, delivered: 0, problem, lost_slices: 0, remembered, releasing, skipped }
    }

    pub fn lag_slices(&self, published: Slice) -> i64 {
        (published - self.after.through()).max(0)
    }

    pub fn remembered(&self) -> Cursor {
        self.remembered.unwrap_or(Cursor::after_slice(self.after.through()))
    }

    /// Notes that all up to a cursor is delivered, and in the memory.
    pub fn reach(&mut self, cursor: Cursor) {
        self.after = std::cmp::max_by_key(self.after, cursor, |it| order(*it));
        self.remembered = Some(cursor);
    }

    /// Makes it that of both lanes, to be shown.
    pub fn add_alarms(&mut self, alarms: &lane::Progress) {
        self.after = alarms.hold_back(self.after);
        self.delivered += alarms.delivered;
        self.problem = alarms.problem.clone().or(self.problem.take());
        self.lost_slices += alarms.losses;
    }

    /// Returns whether there was one.
    pub fn clear_problem(&mut self) -> bool {
        self.releasing.clear();
        self.problem.take().is_some()
    }

    /// After an admin has set `after`.
    fn moved(mut self, after: Cursor) -> Self {
        // A released message has its event's cursor, which the endpoint has long passed.
        if let Some(position) = self.releasing.iter().position(|it| *it == after) {
            self.skipped.extend(&self.releasing[..=position]);
            self.clear_problem();
            return self;
        }
        let is_forward = order(after) > order(self.after);
        let skipped = [&self.skipped[..], &self.releasing].concat();
        let skipped = if is_forward { skipped } else { Vec::new() };
        Self { remembered: Some(self.remembered()), skipped, ..Self::new(after) }
    }
}

/// An endpoint's first held events. Up to 0.3.0 this record also had the alerts that it was told of,
/// and those of them that were to be raised anew.
#[derive(Default, Serialize, Deserialize)]
struct Kept {
    told: BTreeSet<IncidentId>,
    parked: BTreeSet<IncidentId>,
    held: BTreeMap<IncidentId, HeldEvent>,
    /// Those of the held events, in the same order. Release 0.4.0 recorded none.
    alarms: Vec<Alarm>,
}

/// An incident's ID follows. No name holds a tab.
fn told_prefix(name: &str) -> String {
    format!("told/{name}\t")
}

fn held_prefix(name: &str) -> String {
    format!("held/{name}\t")
}

pub async fn read_by_id<T: DeserializeOwned>(
    service: &dyn Service,
    prefix: &str,
) -> Result<BTreeMap<IncidentId, T>> {
    let parse = |Stored { name, value, .. }: Stored<T>| {
        Ok((name.parse().map_err(|why: &str| ServiceError::Unavailable(why.into()))?, value))
    };
    store::all(service, prefix).await?.into_iter().map(parse).collect()
}

/// The records to write, and those to remove, that turn one map into another.
pub fn difference<T: PartialEq + Serialize>(
    prefix: &str,
    old: &BTreeMap<IncidentId, T>,
    new: &BTreeMap<IncidentId, T>,
) -> [Vec<RecordChange>; 2] {
    let changed = new.iter().filter(|(id, value)| old.get(id) != Some(value));
    let gone = old.keys().filter(|id| !new.contains_key(id));
    [
        changed.map(|(id, value)| store::put(format!("{prefix}{id}"), value)).collect(),
        gone.map(|id| store::remove(format!("{prefix}{id}"))).collect(),
    ]
}

pub async fn cursor(service: &dyn Service, name: &str) -> Result<Option<Cursor>> {
    let progress = store::get::<Progress>(service, &format!("{PROGRESS_PREFIX}{name}")).await?;
    Ok(progress.map(|it| it.value.after))
}

/// The changes that move an endpoint to a cursor, or with `None` forget it.
pub async fn restart(
    service: &dyn Service,
    name: &str,
    after: Option<Cursor>,
) -> Result<Vec<RecordChange>> {
    let key = format!("{PROGRESS_PREFIX}{name}");
    let old = store::get::<Progress>(service, &key).await?;
    let version = old.as_ref().map_or(0, |old| old.version);
    if let Some((old, after)) = old.zip(after) {
        return Ok(vec![store::swap(key, version, &old.value.moved(after))]);
    }
    let mut changes = vec![match after {
        Some(after) => store::swap(key, version, &Progress::new(after)),
        None => RecordChange { if_version: Some(version), ..store::remove(key) },
    }];
    for prefix in [told_prefix(name), held_prefix(name)] {
        let all = store::all::<()>(service, &prefix).await?;
        changes.extend(all.iter().map(|it| store::remove(format!("{prefix}{}", it.name))));
    }
    changes.push(store::remove(format!("{MEMORY_PREFIX}{name}")));
    Ok(changes)
}

pub struct State<'a> {
    service: &'a dyn Service,
    pub name: &'a str,
    pub progress: Progress,
    /// Of the incidents that have events in the feed. Each slice works on a copy.
    memory: Memory,
    /// Of silences and breaches. An outage opens one for every guarded vehicle, so this is never copied.
    silences: Memory,
    /// Those of them whose records are out of date.
    unsaved: BTreeSet<IncidentId>,
    /// Whether `memory` may differ from what is saved.
    has_learnt: bool,
    saved: Stored<Progress>,
    /// The part of the saved memory that has a record for each incident.
    saved_apart: Memory,
    saved_at: Instant,
}

impl<'a> State<'a> {
    pub async fn load(service: &'a dyn Service, name: &'a str) -> Result<Self> {
        let saved = store::get::<Progress>(service, &format!("{PROGRESS_PREFIX}{name}")).await?;
        let saved = saved.ok_or_else(|| ServiceError::NotFound("it was deleted".into()))?;
        let (_, Kept { told, parked, held, alarms }) =
            store::get_or_default(service, &format!("{MEMORY_PREFIX}{name}")).await?;
        let mut saved_apart = Memory {
            told: read_by_id(service, &told_prefix(name)).await?,
            held: read_by_id(service, &held_prefix(name)).await?,
        };
        let mut silences = saved_apart.split_silences();
        let (mut memory, has_learnt) = (saved_apart.clone(), !told.is_empty());
        for (number, (id, event)) in held.into_iter().enumerate() {
            let unknown = if event.is_alert { Alarm::Calling } else { Alarm::Quiet };
            let alarm = alarms.get(number).copied().unwrap_or(unknown);
            memory.held.insert(id, Held::new(event, alarm));
        }
        for id in told {
            let alarm = if parked.contains(&id) { Alarm::Resting(0) } else { Alarm::Calling };
            memory.told.insert(id, Told { alarm, members: Vec::new(), since: None, alarms: 0 });
        }
        // Release 0.4.0 did not record when it told them, but that was no later than this.
        let remembered = saved.value.remembered().slice;
        let mut unsaved = BTreeSet::new();
        for (id, told) in memory.split_silences().told {
            unsaved.insert(id.clone());
            silences.told.insert(id, told);
        }
        for told in memory.told.values_mut().chain(silences.told.values_mut()) {
            told.since.get_or_insert(remembered);
        }
        let (progress, saved_at) = (saved.value.clone(), Instant::now());
        Ok(Self {
            service,
            name,
            progress,
            memory,
            silences,
            unsaved,
            has_learnt,
            saved,
            saved_apart,
            saved_at,
        })
    }

    pub fn silences(&self) -> &Memory {
        &self.silences
    }

    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    pub fn learn(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            if entry.id.subject.is_of_triage() {
                self.unsaved.insert(entry.id.clone());
                self.silences.set(entry);
            } else {
                self.has_learnt = true;
                self.memory.set(entry);
            }
        }
    }

    /// For a cursor that has been moved.
    pub fn replace_silences(&mut self, silences: Memory) {
        let changed = self.silences.told.iter().filter(|it| silences.told.get(it.0) != Some(it.1));
        self.learn(changed.map(|(id, _)| silences.entry(id)).collect());
    }

    /// Moves to a cursor, with the memory as of there. Everything before it must be delivered.
    pub fn advance(&mut self, memory: &Memory, cursor: Cursor) {
        if *memory != self.memory {
            (self.memory, self.has_learnt) = (memory.clone(), true);
        }
        self.progress.reach(cursor);
        self.progress.clear_problem();
        // Messages without an index are sent after a slice's events.
        self.progress.skipped.retain(|it| match it.index {
            Some(_) => memory.held.values().any(|held| held.event.cursor() == *it),
            None => cursor.index.is_some(),
        });
    }

    /// Many records take several changes, and only the last moves the cursor. A successor that finds
    /// some of them written judges some delivered events again.
    pub async fn save(&mut self) -> Result<()> {
        let prefix = told_prefix(self.name);
        let write = |id| match self.silences.told.get(id) {
            Some(told) => store::put(format!("{prefix}{id}"), told),
            None => store::remove(format!("{prefix}{id}")),
        };
        let mut all = Vec::from_iter(self.unsaved.iter().map(write));
        let apart = self.has_learnt.then(|| self.add_memory(&mut all));
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for change in all {
            if bytes > BYTES_A_CHANGE {
                self.commit(std::mem::take(&mut changes), self.saved.value.clone()).await?;
                bytes = 0;
            }
            bytes += change.key.len() + change.value.as_ref().map_or(0, |it| it.len());
            changes.push(change);
        }
        self.commit(changes, self.progress.clone()).await?;
        self.unsaved.clear();
        if let Some(apart) = apart {
            (self.saved_apart, self.has_learnt) = (apart, false);
        }
        Ok(())
    }

    /// Adds the changes that save `memory`, and returns the part of it that has a record for each incident.
    fn add_memory(&self, changes: &mut Vec<RecordChange>) -> Memory {
        let (mut kept, mut apart) = (Kept::default(), self.memory.clone());
        let is_plain = |_: &_, it: &mut Held| {
            it.start.is_none() && it.doubted_from.is_none() && it.ended.is_none()
        };
        for (id, Held { event, alarm, .. }) in apart.held.extract_if(.., is_plain).take(KEPT_MAX) {
            kept.held.insert(id, event);
            kept.alarms.push(alarm);
        }
        let old = &self.saved_apart;
        let [told, ended] = difference(&told_prefix(self.name), &old.told, &apart.told);
        let [held, let_go] = difference(&held_prefix(self.name), &old.held, &apart.held);
        let kept = store::put(format!("{MEMORY_PREFIX}{}", self.name), &kept);
        changes.extend([told, held, vec![kept], ended, let_go].into_iter().flatten());
        apart
    }

    pub async fn save_if_due(&mut self) -> Result<()> {
        if self.saved_at.elapsed() < SAVE_GAP { Ok(()) } else { self.save().await }
    }

    async fn commit(&mut self, mut changes: Vec<RecordChange>, progress: Progress) -> Result<()> {
        let key = format!("{PROGRESS_PREFIX}{}", self.name);
        changes.push(store::swap(&key, self.saved.version, &progress));
        self.service.change_records(changes).await?;
        // The store does not say which version it gave, and somebody may have written since.
        let saved = store::get::<Progress>(self.service, &key).await?;
        let saved = saved.filter(|it| it.value == progress);
        self.saved = saved.ok_or_else(|| ServiceError::Rejected("it was moved".into()))?;
        self.saved_at = Instant::now();
        Ok(())
    }
}
