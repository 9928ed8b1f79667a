//! Ledgers: numbered entries that are never changed, and are kept for as long as alerts are.

use std::ops::RangeInclusive;

use bytes::Bytes;
use convoy_core::{Millis, Slice};
use serde::{Deserialize, Serialize};

/// Hours since 1970.
pub type Hour = i64;
pub const HOUR_MS: Millis = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ledger {
    /// What people have done: actions on incidents, changes and exports.
    Actions,
    /// What the coordinator has found out about incidents.
    Assessments,
    /// The members of each alert.
    Meetings,
    /// The rules under which triage took each slice, and whether the cluster was taking fixes.
    Inputs,
    /// What has been decided of each tracker's alarm.
    Alarms,
}

/// An entry is found again by its number, or by its hour and key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEntry {
    /// `None` matches every hour and key. Actions from before release 0.4.0 have none.
    pub hour: Option<Hour>,
    pub key: String,
    pub value: Bytes,
}

impl LedgerEntry {
    /// The key of an action that takes rights away. There is always room for it.
    pub const REVOCATION: &str = "revocation";
    /// With its name after it, the key of a tenant's action. Tenants have a room of their own.
    pub const BY_TENANT: &str = "tenant/";
    /// The first byte of an entry of [`Ledger::Actions`] whose next eight are its time.
    const DATED: u8 = 3;

    /// An entry that the store dates anew as it commits it, so that times follow the entries' order.
    pub fn dated(key: String, at_ms: Millis, body: &[u8]) -> Self {
        let value = [&[Self::DATED][..], &at_ms.to_le_bytes(), body].concat();
        Self { hour: Some(at_ms / HOUR_MS), key, value: value.into() }
    }

    /// The time and the body of such an entry.
    pub fn date_and_body(&self) -> Option<(Millis, &[u8])> {
        let (at_ms, body) = self.value.strip_prefix(&[Self::DATED])?.split_first_chunk()?;
        Some((Millis::from_le_bytes(*at_ms), body))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub ledger: Ledger,
    /// The number that the ledger's last entry must have; 0 if it must never have had one.
    pub if_last: Option<u64>,
    pub entries: Vec<LedgerEntry>,
}

impl Append {
    /// For a store: as it is committed under this stamp.
    pub fn stamped(mut self, stamp_ms: Millis) -> Self {
        if self.ledger != Ledger::Actions {
            return self;
        }
        for entry in &mut self.entries {
            if let Some((_, body)) = entry.date_and_body().filter(|it| it.0 < stamp_ms) {
                *entry = LedgerEntry::dated(entry.key.clone(), stamp_ms, body);
            }
        }
        self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerQuery {
    pub ledger: Ledger,
    /// The number of the last entry read.
    pub after: u64,
    pub hours: RangeInclusive<Hour>,
    /// Sorted. Any key, if it is empty.
    pub keys: Vec<String>,
    pub limit: usize,
    /// Files that were written before this slice was published are left unread.
    pub filed_from: Slice,
}

impl LedgerQuery {
    /// Every entry after a number.
    pub fn after(ledger: Ledger, after: u64) -> Self {
        Self {
            ledger,
            after,
            hours: Hour::MIN..=Hour::MAX,
            keys: Vec::new(),
            limit: usize::MAX,
            filed_from: Slice::MIN,
        }
    }

    pub fn wants_hour(&self, hour: Option<Hour>) -> bool {
        hour.is_none_or(|hour| self.hours.contains(&hour))
    }

    pub fn wants(&self, entry: &LedgerEntry) -> bool {
        let has_key = || self.keys.is_empty() || self.keys.binary_search(&entry.key).is_ok();
        self.wants_hour(entry.hour) && (entry.hour.is_none() || has_key())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LedgerPage {
    /// With their numbers, in order.
    pub entries: Vec<(u64, LedgerEntry)>,
    /// The page has all that was asked for up to this number. It may be short, or even empty.
    pub through: u64,
    /// The entries up to this number have expired.
    pub expired: u64,
    /// The number of the ledger's last entry.
    pub last: u64,
}
