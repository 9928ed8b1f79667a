//! Keeps a token revoked when the control log goes back, by a restore or to a stale copy.
//!
//! Each revocation is also written to the [journal](crate::history::keeper), as an erasure is.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{JournalEntry, Revocation};
use convoy_service::{FOURTH_VERSION, Record, RecordChange};
use jiff::Timestamp;
use serde::Deserialize;

use super::records::{ChangeRecords, Records};
use super::{Command, ControlCopy, ControlNode};
use crate::history::keeper::Recording;
pub use crate::history::logs::RevokeAgain;
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

/// So many hex digits of a token's hash name it in the journal.
const DIGITS: usize = 32;

#[derive(Deserialize)]
struct Token {
    expires: Option<Timestamp>,
}

/// Those that some changes make. Expired tokens are cleared away without a change of the head.
fn among(changes: &[RecordChange], records: &Records) -> Option<Vec<Revocation>> {
    let removes_a_token =
        |it: &RecordChange| it.value.is_none() && it.key.starts_with(Record::TOKEN_PREFIX);
    if changes.iter().all(|it| it.key != Record::TOKENS_HEAD)
        || !changes.iter().any(removes_a_token)
    {
        return None;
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
    Some(changes.iter().filter(|it| removes_a_token(it)).filter_map(revocation).collect())
}

/// Begins to journal the revocations among some changes, if they have any. A repeat of changes that have
/// been made adds nothing, but waits as the first try did.
pub(super) fn write_down(
    node: &ControlNode,
    control: &ControlCopy,
    changes: &[RecordChange],
) -> Result<Option<Recording>> {
    let revoked = among(changes, &control.machine.state.lock().records);
    let charter = node.known_charter().ok().filter(|it| it.version() >= FOURTH_VERSION);
    let Some((revoked, charter)) = revoked.zip(charter) else { return Ok(None) };
    // No one clock can close a slice early.
    let passed_ms = charter.real_ms(charter.settings.close_of(*control.machine.published.borrow()));
    let entries = revoked.into_iter().map(JournalEntry::Revoked).collect();
    Recording::begin(&node.histories, CONTROL, entries, Some(passed_ms)).map(Some)
}

/// Makes a change once the disks have its revocations, since the log will not know of them afterwards.
/// Disks that fail do not keep a token valid, but the answer is then an error.
pub(super) async fn after_journal(
    node: &ControlNode,
    recording: Option<Recording>,
    change: impl Future<Output = Result<()>>,
) -> Result<()> {
    let Some(mut recording) = recording else { return change.await };
    let journaled = recording.until_on_disks(&node.histories, CONTROL).await;
    change.await?;
    recording.until_in_store(&node.histories).await;
    journaled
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
        control.propose(&Command::Change(ChangeRecords::new(node, changes), None), &[]).await
    }
}
