//! Triage's place in the ledger of alarms, which gives it each slice's entries.

use std::collections::BTreeMap;

use convoy_core::Slice;
use convoy_service::{RecordChange, Result, Service};
use convoy_triage::ledger::AlarmEntry;

use crate::alarms::{self, Numbered};
use crate::store;

/// It holds a number up to which triage has copied every entry.
const KEY: &str = "triage-alarms";

pub struct Reader {
    stored: u64,
    read: u64,
    /// The slices up to this one were copied before the last checkpoint.
    copied: Slice,
    waiting: BTreeMap<Slice, Vec<Numbered>>,
}

impl Reader {
    /// For triage that has taken the slices up to `copied`.
    pub async fn load(service: &dyn Service, copied: Slice) -> Result<Self> {
        let (_, stored) = store::get_or_default(service, KEY).await?;
        Ok(Self { stored, read: stored, copied, waiting: BTreeMap::new() })
    }

    /// Reads all the entries that have been committed.
    pub async fn catch_up(&mut self, service: &dyn Service) -> Result<()> {
        loop {
            let page = alarms::read(service, self.read).await?;
            let is_last = page.entries.len() < alarms::PAGE_ENTRIES;
            for entry in page.entries.into_iter().filter(|it| it.1.slice > self.copied) {
                self.waiting.entry(entry.1.slice).or_default().push(entry);
            }
            self.read = page.through;
            if is_last {
                return Ok(());
            }
        }
    }

    /// The first slice that has entries to copy.
    pub fn next_slice(&self) -> Option<Slice> {
        self.waiting.keys().next().copied()
    }

    /// Those of a slice, and of any before it that triage has had to skip.
    pub fn take(&mut self, slice: Slice) -> Vec<AlarmEntry> {
        let later = self.waiting.split_off(&(slice + 1));
        std::mem::replace(&mut self.waiting, later).into_values().flatten().map(|it| it.1).collect()
    }

    /// What goes with the next checkpoint.
    pub fn save(&mut self) -> Option<RecordChange> {
        let firsts = self.waiting.values().filter_map(|it| Some(it.first()?.0));
        let cursor = firsts.min().map_or(self.read, |it| it - 1);
        (std::mem::replace(&mut self.stored, cursor) != cursor).then(|| store::put(KEY, &cursor))
    }
}
