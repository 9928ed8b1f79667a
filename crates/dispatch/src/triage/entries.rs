//! Triage's entries in the ledger of assessments.

use std::ops::RangeInclusive;

use convoy_core::{Settings, Slice, Vehicle};
use convoy_service::{Hour, Ledger, LedgerEntry, LedgerQuery, Result, Service};
use convoy_triage::{Assessment, Entry, IncidentKind, Visit};
use serde::{Deserialize, Serialize};

use crate::ledger::{self, Found, hour_of};
use crate::store;

/// The first bytes of the other notes, by which the readers of assessments pass over them.
const VISIT: &[u8] = &[2];
const RESTATED: &[u8] = &[3];

/// What the ledger holds.
pub enum Note {
    Entry(Entry),
    Visit(Visit),
    /// An alert that is open after the slice of a reset. Only the feed tells of it.
    Restated(Entry),
}

impl Note {
    pub fn slice(&self) -> Slice {
        match self {
            Self::Entry(entry) | Self::Restated(entry) => entry.assessment.slice,
            Self::Visit(visit) => visit.slice,
        }
    }

    pub fn raises(&self) -> bool {
        matches!(self, Self::Entry(entry) if entry.raised.is_some())
    }

    pub fn encode(self, settings: &Settings) -> LedgerEntry {
        let hour = Some(hour_of(settings, self.slice()));
        let value = match self {
            Self::Entry(entry) => return encode(settings, entry),
            Self::Visit(visit) => [VISIT, &store::to_bytes(&visit)].concat(),
            Self::Restated(entry) => [RESTATED, &store::to_bytes(&entry)].concat(),
        };
        LedgerEntry { hour, key: String::new(), value: value.into() }
    }

    pub fn decode(entry: &LedgerEntry) -> Option<Self> {
        match entry.value.split_at_checked(1)? {
            (VISIT, visit) => store::from_bytes(visit).map(Self::Visit),
            (RESTATED, restated) => store::from_bytes(restated).map(Self::Restated),
            _ => store::from_bytes::<Entered>(&entry.value)?.entry().map(Self::Entry),
        }
    }
}

/// An entry as it is stored. Boards read only its first field.
#[derive(Serialize, Deserialize)]
pub struct Entered {
    pub assessment: Assessment,
    /// Release 0.5.0 could enter one after webhooks had passed its slice, and noted how far they were.
    passed: Slice,
    /// The rest of its [`Entry`], which earlier releases did not record.
    news: Option<(IncidentKind, Option<Vec<Vehicle>>, bool)>,
    has_ended: bool,
}

impl Entered {
    pub fn entry(self) -> Option<Entry> {
        let (kind, raised, is_reranked) = self.news?;
        Some(Entry {
            assessment: self.assessment,
            kind,
            raised,
            is_reranked,
            has_ended: self.has_ended,
        })
    }

    /// The slice in which webhooks take it.
    pub fn turn(&self) -> Slice {
        self.assessment.due().max(self.passed + 1)
    }
}

pub fn encode(settings: &Settings, entry: Entry) -> LedgerEntry {
    let Entry { assessment, kind, raised, is_reranked, has_ended } = entry;
    let (hour, key) = (hour_of(settings, assessment.slice), assessment.incident.to_string());
    let news = Some((kind, raised, is_reranked));
    ledger::entry(hour, key, &Entered { assessment, passed: 0, news, has_ended })
}

/// The assessments after a number that lie in some hours, of some incidents or of all.
pub async fn read(
    service: &dyn Service,
    after: u64,
    hours: RangeInclusive<Hour>,
    keys: Vec<String>,
) -> Result<Found<Assessment>> {
    let query = LedgerQuery { hours, keys, ..LedgerQuery::after(Ledger::Assessments, after) };
    ledger::read(service, query).await
}
