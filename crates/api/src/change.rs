//! The entries of the cluster's log that are not actions on incidents.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::Millis;
use convoy_core::time::rfc3339;
use convoy_service::{Append, Ledger, LedgerEntry, LedgerQuery, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::access::quota::ASKING;

/// Positions must be readable while the control log is down, so a reader does not wait long for that.
const LOG_TIME_MAX: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Longer words go on in further entries, so that a page of the log stays small.
const WORDS_BYTES_MAX: usize = 15_000;
/// The first byte of an entry of the releases up to 0.6.1, which is plain JSON.
const PLAIN: u8 = 2;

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
    /// What the change replaced, likewise.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub was: String,
    /// Whether its words go on from those of the entry before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub continues: bool,
}

/// Cuts words into pieces that each fit an entry, between the items of a list where it can.
fn pieces(mut words: &str) -> Vec<&str> {
    let mut pieces = Vec::new();
    while words.len() > WORDS_BYTES_MAX {
        let most = &words[..words.floor_char_boundary(WORDS_BYTES_MAX)];
        let (piece, rest) = words.split_at(most.rfind("; ").map_or(most.len(), |at| at + 2));
        pieces.push(piece);
        words = rest;
    }
    pieces.push(words);
    pieces
}

impl Change {
    /// `by` is the token's name, if there is a token.
    pub fn new(by: Option<String>, at_ms: Millis, what: &str, subject: &str) -> Self {
        let by = by.unwrap_or_else(|| "local".into());
        let (detail, was) = Default::default();
        Self {
            by,
            at_ms,
            what: what.into(),
            subject: subject.into(),
            detail,
            was,
            continues: false,
        }
    }

    pub fn replacing(self, was: String) -> Self {
        Self { was, ..self }
    }

    /// The words for a list.
    pub fn list(items: impl IntoIterator<Item = String>) -> String {
        Vec::from_iter(items).join("; ")
    }

    pub fn with(self, detail: impl Into<String>) -> Self {
        Self { detail: detail.into(), ..self }
    }

    /// Within a tenant's request, the entry counts towards that tenant's share of the log.
    pub fn append(&self) -> Append {
        let key = ASKING.try_with(|it| format!("{}{it}", LedgerEntry::BY_TENANT));
        let key = key.unwrap_or_default();
        let (details, wases) = (pieces(&self.detail), pieces(&self.was));
        let entry = |number: usize| {
            let piece = |all: &[&str]| all.get(number).copied().unwrap_or_default().to_owned();
            let head = Self::new(Some(self.by.clone()), self.at_ms, &self.what, &self.subject);
            let part =
                Self { detail: piece(&details), was: piece(&wases), continues: number > 0, ..head };
            let json = serde_json::to_vec(&part).expect("a vector has room");
            // The words of an import of millions of tags would not fit the log's room otherwise.
            let body = zstd::bulk::compress(&json, 1).expect("a vector has room");
            LedgerEntry::dated(key.clone(), self.at_ms, &body)
        };
        let entries = (0..details.len().max(wases.len())).map(entry).collect();
        Append { ledger: Ledger::Actions, if_last: None, entries }
    }

    /// `None` if the entry is something else.
    pub fn read(entry: &LedgerEntry) -> Option<Self> {
        let Some((at_ms, body)) = entry.date_and_body() else {
            return serde_json::from_slice(entry.value.strip_prefix(&[PLAIN])?).ok();
        };
        let change = serde_json::from_slice(&zstd::decode_all(body).ok()?).ok()?;
        Some(Self { at_ms, ..change })
    }
}

/// Enters in the cluster's log that somebody reads positions. If that takes long, it is kept on this
/// node's disk, and entered when it can be.
pub async fn log_read(service: &Arc<dyn Service>, change: Change) {
    let (kept, is_kept) = oneshot::channel();
    tokio::spawn(enter_or_keep(service.clone(), change, kept));
    // A disk that hangs must not stop a reader either.
    timeout(2 * LOG_TIME_MAX, is_kept).await.ok();
}

/// Drops `kept` once the change is in the log or on the disk.
async fn enter_or_keep(service: Arc<dyn Service>, change: Change, kept: oneshot::Sender<()>) {
    let mut entering = tokio::spawn({
        let (service, change) = (service.clone(), change.clone());
        async move {
            if enter(&*service, change.clone()).await.is_err() {
                enter_late(&*service, change).await;
            }
        }
    });
    if timeout(LOG_TIME_MAX, &mut entering).await.is_ok() {
        return;
    }
    let Change { by, what, subject, detail, .. } = &change;
    tracing::warn!(by, what, subject, detail, "a read is not yet in the cluster's log");
    let Some(drawer) = service.drawer() else { return };
    let keep = async {
        let name = drawer.put(change.append().entries.remove(0).value).await?;
        drop(kept);
        entering.await?;
        drawer.remove(name).await
    };
    keep.await.unwrap_or_else(|error| tracing::warn!(%error, "cannot keep a read on the disk"));
}

/// Enters the reads that the node had not entered when it last stopped.
pub(crate) async fn enter_left_over(service: Arc<dyn Service>) {
    let Some(drawer) = service.drawer() else { return };
    let enter_all = async {
        for (name, value) in drawer.left_over().await? {
            if let Some(change) =
                Change::read(&LedgerEntry { hour: None, key: name.clone(), value })
            {
                enter_late(&*service, change).await;
            }
            drawer.remove(name).await?;
        }
        std::io::Result::Ok(())
    };
    enter_all.await.unwrap_or_else(|error| tracing::warn!(%error, "cannot enter earlier reads"));
}

/// Dates a change anew, since the log is searched as if its times were in order.
async fn enter(service: &dyn Service, change: Change) -> convoy_service::Result<()> {
    let at_ms = service.stamp_ms().await?;
    service.append(Vec::new(), Change { at_ms, ..change }.append()).await
}

async fn enter_late(service: &dyn Service, mut change: Change) {
    let late = format!("entered late, and made at {}; {}", rfc3339(change.at_ms), change.detail);
    change.detail = late.trim_end_matches("; ").into();
    loop {
        // An append that fails may still take effect, so none is tried until the log answers.
        let is_up = service.ledger(LedgerQuery::after(Ledger::Actions, u64::MAX)).await.is_ok();
        if is_up && enter(service, change.clone()).await.is_ok() {
            return;
        }
        sleep(RETRY_GAP).await;
    }
}
