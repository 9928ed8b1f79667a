//! Typed entries in the service's ledgers.

use convoy_core::{Settings, Slice};
use convoy_service::{HOUR_MS, Hour, LedgerEntry, LedgerPage, LedgerQuery, Result, Service};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::store;

pub fn hour_of(settings: &Settings, slice: Slice) -> Hour {
    settings.end_of(slice) / HOUR_MS
}

pub fn entry(hour: Hour, key: String, value: &impl Serialize) -> LedgerEntry {
    LedgerEntry { hour: Some(hour), key, value: store::to_bytes(value).into() }
}

/// What a query has found.
pub struct Found<T> {
    pub entries: Vec<T>,
    /// They are all that it asks for up to this number.
    pub through: u64,
    /// The entries up to this number have expired.
    pub expired: u64,
}

/// Reads until `query.limit` entries have passed `keep`, or the ledger ends.
pub async fn scan<T>(
    service: &dyn Service,
    mut query: LedgerQuery,
    keep: impl Fn(u64, &LedgerEntry) -> Option<T>,
) -> Result<Found<T>> {
    let mut entries = Vec::new();
    loop {
        let LedgerPage { entries: page, through, expired, last } =
            service.ledger(query.clone()).await?;
        let before = entries.len();
        entries.extend(page.iter().filter_map(|(number, entry)| keep(*number, entry)));
        (query.after, query.limit) = (through, query.limit - (entries.len() - before));
        if through >= last || query.limit == 0 {
            return Ok(Found { entries, through, expired });
        }
    }
}

/// The entries that [`entry`] has made.
pub async fn read<T: DeserializeOwned>(
    service: &dyn Service,
    query: LedgerQuery,
) -> Result<Found<T>> {
    scan(service, query, |_, entry| store::from_bytes(&entry.value)).await
}
