//! Reads the logs and manifests of data folder 4, which releases 0.2.0 and 0.3.0 wrote.
//!
//! They are converted as they are read, and nothing is rewritten, so a crash at any moment leaves
//! a folder that opens. Old frames and manifests go as checkpoints replace them.
//!
//! That format counts entries from 0, and lets a term have several leaders, ordered by their IDs.
//! Each such leader becomes a term of its own, in the same order and the same on every node.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::entry::{self, Membership, Payload};
use crate::manifest::{self, Blob};
use crate::wal;
use crate::{GroupId, NodeId};

pub(crate) const VERSION: u8 = 4;
pub(crate) const FRAME_MAGIC: [u8; 8] = *b"cnvywal1";

#[derive(Clone, Copy, Deserialize)]
struct Leader {
    term: u64,
    node: NodeId,
}

impl Leader {
    /// Node IDs are random, so their upper halves tell them apart.
    fn own_term(self) -> u64 {
        (self.term << 32 | self.node >> 32).max(1)
    }
}

#[derive(Deserialize)]
struct LogId(Leader, u64);

fn log_id(id: Option<LogId>) -> entry::LogId {
    let convert = |LogId(leader, index)| entry::LogId { term: leader.own_term(), index: index + 1 };
    id.map(convert).unwrap_or_default()
}

#[derive(Deserialize)]
struct Head {
    vote: Option<Leader>,
    purged: Option<LogId>,
    /// The index after the last entry.
    end: u64,
    life: u32,
    forgotten: Option<LogId>,
}

#[derive(Deserialize)]
enum Record {
    Start { previous_length: u64 },
    Head { group: GroupId, head: Head },
    Entry { group: GroupId, id: LogId, payload: Payload, length: usize, checksum: u64 },
}

/// The records of a frame of the write-ahead log.
pub(crate) fn records(table: &[u8]) -> postcard::Result<Vec<wal::Record>> {
    let convert = |record| match record {
        Record::Start { previous_length } => wal::Record::Start { previous_length },
        Record::Head { group, head } => {
            let head = wal::Head {
                term: head.vote.map_or(0, Leader::own_term),
                vote: head.vote.map(|leader| leader.node),
                purged: log_id(head.purged),
                last: head.end,
                life: head.life,
                forgotten: log_id(head.forgotten),
            };
            wal::Record::Head { group, head }
        }
        Record::Entry { group, id, payload, length, checksum } => {
            let entry = entry::Entry { id: log_id(Some(id)), payload };
            wal::Record::Entry { group, entry, length, checksum }
        }
    };
    Ok(postcard::from_bytes::<Vec<Record>>(table)?.into_iter().map(convert).collect())
}

#[derive(Deserialize)]
struct Manifest {
    last: Option<LogId>,
    _membership_id: Option<LogId>,
    membership: Membership,
    _snapshot_id: String,
    state: Blob,
    files: BTreeMap<String, Blob>,
}

pub(crate) fn manifest(bytes: &[u8]) -> postcard::Result<manifest::Manifest> {
    let Manifest { last, membership, state, files, .. } = postcard::from_bytes(bytes)?;
    let meta = entry::SnapshotMeta { last: log_id(last), membership };
    Ok(manifest::Manifest { meta, state, files })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaders_keep_their_order_as_terms() {
        let leaders = [(0, 0), (0, u64::MAX), (1, 5 << 40), (1, 6 << 40), (2, 1 << 32)];
        let terms = leaders.map(|(term, node)| Leader { term, node }.own_term());
        assert!(terms[0] > 0 && terms.is_sorted_by(|a, b| a < b), "{terms:?}");
    }
}
