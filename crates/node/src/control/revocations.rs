//! Keeps a token revoked when the control log goes back, by a restore or to a stale copy.
//!
//! Each revocation is also written to the [journal], as an erasure is.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{JournalEntry, Revocation};
use convoy_service::{FOURTH_VERSION, Record, RecordChange};
use jiff::Timestamp;
use serde::Deserialize;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::records::{ChangeRecords, Records};
use super::{Command, ControlCopy, ControlNode};
use crate::history::journal;
pub use crate::history::logs::RevokeAgain;
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

/// A silent node holds up a revocation no longer. The journals are written all the same.
const JOURNAL_WAIT_MAX: Duration = Duration::from_millis(250);
/// Likewise a silent store, which leaves the call time to be logged.
const STORE_WAIT_MAX: Duration = Duration::from_secs(1);
/// So many hex digits of a token's hash name it in the journal.
const DIGITS: usize = 32;

#[derive(Deserialize)]
struct Token {
    expires: Option<Timestamp>,
}

/// Those that some changes make. Expired tokens are cleared away without a change of the head.
fn among(changes: &[RecordChange], records: &Records) -> Vec<Revocation> {
    if changes.iter().all(|it| it.key != Record::TOKENS_HEAD) {
        return Vec::new();
    }
    let revocation = |change: &RecordChange| {
        let hash = change.key.strip_prefix(Record::TOKEN_PREFIX)?;
        let digest = u128::from_str_radix(hash.get(..DIGITS)?, 16).ok()?;
        let token = serde_json::from_slice(&records.under(&change.key, None).next()?.value);
        let expires = token.ok().and_then(|it: Token| it.expires);
        Some(Revocation {
            digest,
            expires_ms: expires.map_or(Millis::MAX, |it| it.as_millisecond()),
        })
    };
    changes.iter().filter(|it| it.value.is_none()).filter_map(revocation).collect()
}

/// It comes before the changes are logged, since a repeat of those is not looked at.
pub(super) async fn write_down(
    node: &ControlNode,
    control: &ControlCopy,
    changes: &[RecordChange],
) {
    let revoked = among(changes, &control.machine.state.lock().records);
    let charter = node.known_charter().ok().filter(|it| it.version() >= FOURTH_VERSION);
    let Some(charter) = charter.filter(|_| !revoked.is_empty()) else { return };
    // No one clock can close a slice early.
    let passed_ms = charter.real_ms(charter.settings.close_of(*control.machine.published.borrow()));
    let entries = Vec::from_iter(revoked.iter().copied().map(JournalEntry::Revoked));
    let store = async {
        for entry in entries {
            journal::try_to_store(&node.histories, CONTROL, entry).await;
        }
    };
    let (histories, (done, is_done)) = (node.histories.clone(), oneshot::channel());
    node.spawn(async move {
        if let Err(fault) = journal::spread_revocations(&histories, revoked, passed_ms).await {
            tracing::warn!(%fault, "a restore may undo a token's revocation");
        }
        done.send(()).ok();
    });
    _ = tokio::join!(timeout(JOURNAL_WAIT_MAX, is_done), timeout(STORE_WAIT_MAX, store));
}

impl Call for RevokeAgain {
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<()> {
        let control = node.leading()?;
        let removal = |digest| {
            let prefix = format!("{}{digest:0DIGITS$x}", Record::TOKEN_PREFIX);
            let key = control.machine.state.lock().records.under(&prefix, None).next()?.key;
            Some(RecordChange { key, if_version: None, value: None })
        };
        let mut changes = Vec::from_iter(self.0.into_iter().filter_map(removal));
        if changes.is_empty() {
            return Ok(());
        }
        tracing::warn!(tokens = changes.len(), "revoking again what the journals have");
        let (key, value) = (Record::TOKENS_HEAD.into(), Some("1".into()));
        changes.push(RecordChange { key, if_version: None, value });
        write_down(node, &control, &changes).await;
        control.propose(&Command::Change(ChangeRecords::new(node, changes)?, None), &[]).await
    }
}
