//! The key-value store behind zones, mutes, tags and webhooks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_replica::NodeId;
use convoy_service::{PastKey, Record, RecordChange, ServiceError};
use serde::{Deserialize, Serialize};

use super::Command;
use super::ControlNode;
use crate::base::Token;
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

/// People's changes stop here.
pub const STORE_BYTES_MAX: usize = 128 << 20;
/// The cluster's own go on, so that no setting leaves triage or a webhook without room for its state.
pub const OWN_BYTES_MAX: usize = 224 << 20;
const PAGE_RECORDS_MAX: usize = 10_000;
/// How many changes are remembered, so that a repeat after a failover is not made twice.
const TOKENS_KEPT: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Records {
    entries: BTreeMap<String, (u64, Bytes)>,
    version: u64,
    bytes: usize,
    made: VecDeque<Token>,
    /// For each node, the latest of its tokens that this copy has seen leave `made`.
    #[serde(skip)]
    forgotten: BTreeMap<NodeId, (i64, u64)>,
}

/// The past has a limit of its own, so that a deletion always makes room.
fn bytes_counted(key: &str, value: &Bytes) -> usize {
    let is_apart = key.starts_with(PastKey::PREFIX) || key.starts_with(Record::TRIAGE_PREFIX);
    if is_apart { 0 } else { key.len() + value.len() }
}

fn bytes_added(changes: &[RecordChange]) -> usize {
    changes.iter().filter_map(|it| Some(bytes_counted(&it.key, it.value.as_ref()?))).sum()
}

impl Records {
    pub fn has_made(&self, request: &ChangeRecords) -> bool {
        self.made.contains(&request.token)
    }

    /// Whether a request is still to be logged. One that so many others have overtaken that it may
    /// have been made and forgotten is refused: its sender has long since been answered, or given up.
    pub fn is_new(&self, request: &ChangeRecords) -> convoy_service::Result<bool> {
        let (node, start, count) = request.token;
        if self.has_made(request) {
            Ok(false)
        } else if self.forgotten.get(&node).is_some_and(|it| it.0 == start && it.1 >= count) {
            Err(ServiceError::Unavailable("the change was too long under way".into()))
        } else {
            Ok(true)
        }
    }

    /// The records whose keys start with `prefix` and sort after `after`.
    pub fn under(&self, prefix: &str, after: Option<String>) -> impl Iterator<Item = Record> {
        let from = match after.filter(|after| after.as_str() >= prefix) {
            Some(after) => Bound::Excluded(after),
            None => Bound::Included(prefix.to_owned()),
        };
        let entries = self.entries.range((from, Bound::Unbounded));
        entries.take_while(move |(key, _)| key.starts_with(prefix)).map(
            |(key, (version, value))| Record {
                key: key.clone(),
                version: *version,
                value: value.clone(),
            },
        )
    }

    /// The request with what it asks to be kept, if it is made next and has this stamp.
    pub fn with_past(&self, request: ChangeRecords, stamp_ms: Millis) -> ChangeRecords {
        let stored = |key: &str| Some(self.entries.get(key)?.1.clone());
        let changes = RecordChange::with_past(request.changes, self.version + 1, stamp_ms, stored);
        ChangeRecords { changes, ..request }
    }

    /// By the rule of the entries that releases up to 0.6.0 have logged. Those never pass the limit.
    pub fn change(&mut self, request: ChangeRecords) -> convoy_service::Result<()> {
        self.change_within(request, STORE_BYTES_MAX)
    }

    /// A change that frees as much as it adds is made even beyond the limit.
    pub fn change_within(
        &mut self,
        request: ChangeRecords,
        bytes_max: usize,
    ) -> convoy_service::Result<()> {
        if self.has_made(&request) {
            return Ok(());
        }
        let ChangeRecords { token, changes } = request;
        let mut bytes_freed = 0;
        for change in &changes {
            let known = self.entries.get(&change.key);
            if change.if_version.is_some_and(|version| version != known.map_or(0, |known| known.0))
            {
                return Err(ServiceError::Rejected(format!(
                    "{} has changed meanwhile",
                    change.key
                )));
            }
            bytes_freed += known.map_or(0, |(_, value)| bytes_counted(&change.key, value));
        }
        if self.bytes + bytes_added(&changes) > bytes_max.max(self.bytes) + bytes_freed {
            let limit = bytes_max >> 20;
            return Err(ServiceError::Rejected(format!(
                "the records fill their {limit} MiB; delete some"
            )));
        }
        self.version += 1;
        self.bytes += bytes_added(&changes);
        for RecordChange { key, value, .. } in changes {
            let old = match value {
                Some(value) => self.entries.insert(key.clone(), (self.version, value)),
                None => self.entries.remove(&key),
            };
            self.bytes -= old.map_or(0, |(_, value)| bytes_counted(&key, &value));
        }
        for (node, start, count) in self.made.drain(TOKENS_KEPT.min(self.made.len())..) {
            let known = self.forgotten.get(&node).filter(|known| known.0 == start);
            self.forgotten.insert(node, (start, known.map_or(count, |known| known.1.max(count))));
        }
        self.made.push_front(token);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct ReadRecords {
    pub prefix: String,
    pub after: Option<String>,
    pub limit: usize,
}

impl Call for ReadRecords {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = Vec<Record>;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Vec<Record>> {
        let control = node.leading()?;
        if self.prefix.starts_with(Record::TOKEN_PREFIX) && node.known_charter().is_ok() {
            node.histories.of(CONTROL)?.require_revocations(&node.histories)?;
        }
        control.replica.read_barrier().await?;
        let state = control.machine.state.lock();
        let found = state.records.under(&self.prefix, self.after);
        Ok(found.take(self.limit.min(PAGE_RECORDS_MAX)).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub struct ChangeRecords {
    token: Token,
    pub(super) changes: Vec<RecordChange>,
}

impl ChangeRecords {
    pub fn new(node: &ControlNode, changes: Vec<RecordChange>) -> Self {
        Self { token: node.token(), changes }
    }

    /// With those that take no room.
    pub fn payload_bytes(&self) -> usize {
        self.changes.iter().filter_map(|it| it.value.as_ref()).map(Bytes::len).sum()
    }

    /// The room that it takes.
    pub fn bytes(&self) -> usize {
        bytes_added(&self.changes)
    }

    #[cfg(test)]
    pub fn numbered(request: u64, changes: Vec<RecordChange>) -> Self {
        Self { token: (1, 1, request), changes }
    }
}

impl Call for ChangeRecords {
    type Reply = ();

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<()> {
        let control = node.leading()?;
        let is_new = control.machine.state.lock().records.is_new(&self)?;
        if is_new { control.propose(&Command::Change(self, None), &[]).await } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create(request: u64) -> ChangeRecords {
        let change =
            RecordChange { key: "zone".into(), if_version: Some(0), value: Some("x".into()) };
        ChangeRecords::numbered(request, vec![change])
    }

    #[test]
    fn a_request_that_is_no_longer_remembered_is_not_taken_for_a_new_one() {
        let (mut records, last) = (Records::default(), TOKENS_KEPT as u64 + 2);
        let request = |number| ChangeRecords::numbered(number, Vec::new());
        (1..=last).for_each(|number| records.change(request(number)).unwrap());
        assert!(records.is_new(&request(1)).is_err());
        assert_eq!([2, last + 1].map(|it| records.is_new(&request(it))), [Ok(false), Ok(true)]);
        let after_restart = ChangeRecords { token: (1, 2, 1), changes: Vec::new() };
        assert_eq!(records.is_new(&after_restart), Ok(true));
    }

    #[test]
    fn what_a_change_replaces_is_kept_under_its_stamp_and_takes_no_room() {
        let mut records = Records::default();
        for (number, value) in [(1, Some("a")), (2, Some("a")), (3, Some("b")), (4, None)] {
            let value = value.map(Bytes::from);
            let change = RecordChange { key: "zone/yard".into(), if_version: None, value };
            let changes = vec![change, RecordChange::keep_replaced("zone/")];
            let request = ChangeRecords::numbered(number, changes);
            records.change(records.with_past(request, 10 * number as Millis)).unwrap();
        }
        let kept = |it: Record| (PastKey::parse(&it.key).unwrap().until_ms, it.value);
        let expected = [(10, "".into()), (30, "a".into()), (40, "b".into())];
        assert_eq!(Vec::from_iter(records.under("", None).map(kept)), expected);
        assert_eq!(records.bytes, 0);
    }

    #[test]
    fn triage_can_save_its_state_in_a_full_store() {
        let (mut records, value) = (Records::default(), Some(Bytes::from("1234")));
        let mut put = |number, key: &str| {
            let change = RecordChange { key: key.into(), if_version: None, value: value.clone() };
            records.change_within(ChangeRecords::numbered(number, vec![change]), 5).is_ok()
        };
        assert_eq!([put(1, "a"), put(2, "b"), put(3, "triage-state/1-1")], [true, false, true]);
    }

    #[test]
    fn a_repeated_request_succeeds_but_a_second_one_does_not() {
        let mut records = Records::default();
        assert_eq!(records.change(create(1)), Ok(()));
        assert_eq!(records.change(create(1)), Ok(()));
        assert!(matches!(records.change(create(2)), Err(ServiceError::Rejected(_))));
        assert_eq!((records.version, records.bytes), (1, 5));
    }
}
