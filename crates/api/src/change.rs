//! The entries of the cluster's log that are not actions on incidents.

use convoy_core::Millis;
use convoy_service::{Append, HOUR_MS, Ledger, LedgerEntry};
use serde::{Deserialize, Serialize};

/// Somebody has changed a setting, or exported data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub by: String,
    pub at_ms: Millis,
    /// Such as `zone.deleted`.
    pub what: String,
    /// The name of what was changed.
    pub subject: String,
    /// In words. It never holds a secret.
    pub detail: String,
}

impl Change {
    /// The first byte of its entry. That of an action on an incident is 1.
    const FORMAT: u8 = 2;

    /// `by` is the token's name, if there is a token.
    pub fn new(by: Option<String>, at_ms: Millis, what: &str, subject: &str) -> Self {
        let by = by.unwrap_or_else(|| "local".into());
        Self { by, at_ms, what: what.into(), subject: subject.into(), detail: String::new() }
    }

    pub fn with(self, detail: impl Into<String>) -> Self {
        Self { detail: detail.into(), ..self }
    }

    pub fn append(&self) -> Append {
        let mut value = vec![Self::FORMAT];
        serde_json::to_writer(&mut value, self).expect("a vector has room");
        let hour = Some(self.at_ms / HOUR_MS);
        let entry = LedgerEntry { hour, key: String::new(), value: value.into() };
        Append { ledger: Ledger::Actions, if_last: None, entries: vec![entry] }
    }

    /// `None` if the entry is something else.
    pub fn read(entry: &LedgerEntry) -> Option<Self> {
        serde_json::from_slice(entry.value.strip_prefix(&[Self::FORMAT])?).ok()
    }
}
