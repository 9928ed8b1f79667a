//! The ledger of trackers' alarms, and how boards, webhooks and triage read it.

mod book;
mod decided;
mod keeper;
mod places;
#[cfg(test)]
pub mod simulated;
pub mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_api::Lane;
use convoy_core::Slice;
use convoy_service::{Hour, Ledger, LedgerEntry, LedgerQuery, Result, Service};
use convoy_triage::ledger::{AlarmEntry, AlarmNews};
use tokio::sync::watch;
use tokio::time::timeout;

pub use self::keeper::run;
use crate::ledger::{self, Found, hour_of};
use crate::{Dispatch, store};

pub const PAGE_ENTRIES: usize = 1_000;
/// How often a node that is not the coordinator looks for new entries, while somebody waits for them.
const POLL_GAP: Duration = Duration::from_millis(250);

/// An entry with its number, which is the cursor after it.
pub type Numbered = (u64, AlarmEntry);

pub struct Shared {
    /// On the coordinator, it changes after each commit.
    pub grown: watch::Sender<()>,
    /// The ledger has all the entries of the slices up to this one.
    finished: watch::Sender<Slice>,
    lane: Lane,
}

impl Default for Shared {
    fn default() -> Self {
        let (grown, finished) = (watch::Sender::default(), watch::Sender::new(Slice::MIN));
        Self { grown, finished, lane: Lane::new(1) }
    }
}

impl Shared {
    /// On the coordinator, waits until the ledger has all of a slice's entries. Returns the last such slice.
    pub async fn reach(&self, slice: Slice) -> Slice {
        *self.finished.subscribe().wait_for(|it| *it >= slice).await.expect("the sender is here")
    }
}

fn numbered(number: u64, entry: &LedgerEntry) -> Option<Numbered> {
    Some((number, store::from_bytes(&entry.value)?))
}

/// Those that a query of this ledger asks for, but for any in a lost file.
pub async fn find(service: &dyn Service, query: LedgerQuery) -> Result<Found<Numbered>> {
    ledger::scan_past_losses(service, query, numbered).await
}

/// A page of the entries after a cursor, which is 0 at first. Read on from its `through`.
pub async fn read(service: &dyn Service, after: u64) -> Result<Found<Numbered>> {
    let query = LedgerQuery { limit: PAGE_ENTRIES, ..LedgerQuery::after(Ledger::Alarms, after) };
    find(service, query).await
}

/// The same, once the ledger has grown past the cursor. It may be dropped at any time.
pub async fn wait(dispatch: &Dispatch, after: u64) -> Result<Found<Numbered>> {
    let mut grown = dispatch.alarms.grown.subscribe();
    loop {
        let found = read(&*dispatch.service, after).await?;
        if found.through > after {
            return Ok(found);
        }
        timeout(POLL_GAP, grown.changed()).await.ok();
    }
}

/// The cursor after all entries so far.
pub async fn last(service: &dyn Service) -> Result<u64> {
    Ok(service.ledger(LedgerQuery::after(Ledger::Alarms, u64::MAX)).await?.last)
}

/// A cursor that precedes all entries of the slices after this one. Entries of earlier slices may
/// follow it too, where one shard was read later than another.
pub async fn cursor_after(service: &dyn Service, slice: Slice) -> Result<u64> {
    let hours = hour_of(&service.charter()?.settings, slice + 1)..=Hour::MAX;
    let query = LedgerQuery { hours, limit: 1, ..LedgerQuery::after(Ledger::Alarms, 0) };
    let later = |number, entry: &_| numbered(number, entry).filter(|it| it.1.slice > slice);
    let found = ledger::scan_past_losses(service, query, later).await?;
    Ok(found.entries.first().map_or(found.through, |(number, _)| number - 1))
}

/// Which of the open alerts to read.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// Those that have an entry in this hour or the last.
    Recent,
    /// A state that lasts makes no entry, so its last one may be of any age, and in an object store.
    All,
}

/// The latest entry of each open alert, in order, as of the cursor `through`.
pub async fn open(service: &dyn Service, reach: Reach) -> Result<Found<Numbered>> {
    let (settings, published) = (service.charter()?.settings, service.published().await?);
    let of_hours = |hours| LedgerQuery { hours, ..LedgerQuery::after(Ledger::Alarms, 0) };
    let (recent_from, mut older) = (hour_of(&settings, published) - 1, Vec::new());
    if reach == Reach::All {
        let open = book::open_alerts(service).await?;
        let hours = BTreeSet::from_iter(open.values().map(|it| hour_of(&settings, *it)));
        for &hour in hours.range(..recent_from) {
            let entries = find(service, of_hours(hour..=hour)).await?.entries.into_iter();
            older.extend(entries.filter(|(_, it)| open.get(&it.vehicle) == Some(&it.slice)));
        }
    }
    // Last, so that it has the end of any that has ended meanwhile.
    let mut found = find(service, of_hours(recent_from..=Hour::MAX)).await?;
    let of_alerts = older.into_iter().chain(found.entries).filter(|it| it.1.alert().is_some());
    let latest = BTreeMap::from_iter(of_alerts.map(|it| (it.1.vehicle.clone(), it)));
    found.entries =
        latest.into_values().filter(|it| !matches!(it.1.news, AlarmNews::Ended(_))).collect();
    found.entries.sort_by_key(|it| it.0);
    Ok(found)
}
