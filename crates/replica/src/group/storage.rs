//! One group's share of the write-ahead log, as the `raft` library wants to see it.
//!
//! The library never waits for the disk: a command that has left memory is handed to it as a mere
//! mark, and is read on its way to the follower. The commit index is not stored. A restarted
//! replica takes entries again at once, and applies its backlog when a leader says how far.

use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::entry::{Entry, LogId, Payload};
use crate::{GroupId, NodeId, Store, wire};

/// The first byte of an entry's context. A blank entry, which the library makes itself, has none.
const COMMAND: &[u8] = &[1];
const COMMAND_ON_DISK: &[u8] = &[2];
const MEMBERSHIP: &[u8] = &[3];

/// The library takes 0 for nobody.
pub(super) fn raft_id(node: NodeId) -> u64 {
    node.wrapping_add(1)
}

pub(super) fn node_id(id: u64) -> Option<NodeId> {
    id.checked_sub(1)
}

pub(super) fn to_raft(Entry { id, payload }: Entry) -> eraftpb::Entry {
    let (context, data) = match payload {
        Payload::Blank => (&[][..], Bytes::new()),
        Payload::Command(command) => (COMMAND, command),
        Payload::Membership(membership) => (MEMBERSHIP, wire::encode(&membership)),
    };
    let context = Bytes::from_static(context);
    eraftpb::Entry { term: id.term, index: id.index, context, data, ..Default::default() }
}

/// `None` if the command is only on disk.
pub(super) fn from_raft(entry: &eraftpb::Entry) -> Option<Entry> {
    let payload = match &entry.context[..] {
        COMMAND => Payload::Command(entry.data.clone()),
        COMMAND_ON_DISK => return None,
        MEMBERSHIP => Payload::Membership(wire::decode(&entry.data).expect("`to_raft` wrote it")),
        _ => Payload::Blank,
    };
    Some(Entry { id: LogId { term: entry.term, index: entry.index }, payload })
}

pub(super) struct Storage {
    pub store: Arc<Store>,
    pub group: GroupId,
}

impl Storage {
    /// The last entry that the checkpoint covers.
    pub fn checkpointed(&self) -> LogId {
        self.store.manifest(self.group).map(|manifest| manifest.meta.last).unwrap_or_default()
    }
}

impl raft::Storage for Storage {
    /// The members are left out, since the group sets them whenever its log changes them.
    fn initial_state(&self) -> raft::Result<RaftState> {
        let head = self.store.wal.head(self.group);
        let (vote, commit) = (head.vote.map_or(0, raft_id), self.checkpointed().index);
        let hard_state = HardState { term: head.term, vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard_state, ConfState::default()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let bytes_max = bytes_max.into().map_or(usize::MAX, |bytes| bytes as usize);
        let convert = |(entry, is_whole): (Entry, bool)| {
            let mut entry = to_raft(entry);
            if !is_whole {
                entry.context = Bytes::from_static(COMMAND_ON_DISK);
            }
            entry
        };
        Ok(self.store.wal.peek(self.group, low..high, bytes_max).into_iter().map(convert).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.store.wal.term_at(self.group, index).ok_or(StorageError::Compacted)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.store.wal.head(self.group).purged.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.store.wal.head(self.group).last)
    }

    /// Only says where the checkpoint is. The follower fetches its files by itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let (mut snapshot, LogId { term, index }) = (Snapshot::default(), self.checkpointed());
        (snapshot.mut_metadata().term, snapshot.mut_metadata().index) = (term, index);
        Ok(snapshot)
    }
}

pub(super) fn is_in_memory(entry: &eraftpb::Entry) -> bool {
    entry.context != COMMAND_ON_DISK
}
