//! The entries of the cluster's log that are not actions on incidents.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::Millis;
use convoy_core::time::rfc3339;
use convoy_service::{Append, HOUR_MS, Ledger, LedgerEntry, LedgerQuery, Service};
use serde::{Deserialize, Serialize};

/// Positions must be readable while the control log is down, so a reader does not wait long for that.
const LOG_TIME_MAX: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(1);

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

/// Enters in the cluster's log that somebody reads positions. If that takes long, it is noted in the
/// node's own log, and entered when it can be.
pub async fn log_read(service: &Arc<dyn Service>, change: Change) {
    let entering = tokio::spawn(enter(service.clone(), change.clone()));
    if tokio::time::timeout(LOG_TIME_MAX, entering).await.is_err() {
        let Change { by, what, subject, detail, .. } = change;
        tracing::warn!(by, what, subject, detail, "a read is not yet in the cluster's log");
    }
}

async fn enter(service: Arc<dyn Service>, mut change: Change) {
    let late = format!("entered late, and made at {}; {}", rfc3339(change.at_ms), change.detail);
    while service.append(Vec::new(), change.append()).await.is_err() {
        // An append that fails may still take effect, so none is tried until the log answers.
        loop {
            tokio::time::sleep(RETRY_GAP).await;
            if service.ledger(LedgerQuery::after(Ledger::Actions, u64::MAX)).await.is_ok() {
                break;
            }
        }
        // The log is searched as if its times were in order.
        (change.at_ms, change.detail) = (service.now_ms(), late.trim_end_matches("; ").into());
    }
}
