//! What a log is made of. Field order is the format, on disk and on the wire.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Members, NodeId};

/// Names an entry. Of two logs, the one whose last ID is greater is the more up to date. The first
/// entry has index 1, so the default comes before all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// A leader's first entry.
    Blank,
    Command(Bytes),
    /// It takes effect as soon as it is in a replica's log.
    Membership(Membership),
}

impl Entry {
    /// Swaps the command, so that its bytes can be stored and sent without being serialized.
    /// Raft's own entries have none.
    pub fn swap_command(&mut self, bytes: Bytes) -> Bytes {
        match &mut self.payload {
            Payload::Command(command) => std::mem::replace(command, bytes),
            _ => Bytes::new(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The voters. Halfway through a change there are two sets, the old and the new, and every
    /// decision needs a majority of each.
    pub configs: Vec<BTreeSet<NodeId>>,
    /// The voters and the learners.
    pub nodes: Members,
}

impl Membership {
    pub fn of(voters: Members) -> Self {
        Self { configs: vec![voters.keys().copied().collect()], nodes: voters }
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.configs.iter().any(|voters| voters.contains(&node))
    }

    pub fn voters(&self) -> Members {
        let mut voters = self.nodes.clone();
        voters.retain(|node, _| self.is_voter(*node));
        voters
    }

    /// Whether the nodes that `count` can decide for the group.
    pub fn is_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let is_majority = |voters: &BTreeSet<NodeId>| {
            voters.iter().filter(|node| counts(**node)).count() > voters.len() / 2
        };
        self.configs.iter().all(is_majority)
    }
}

/// Where in the log a checkpoint was taken.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotMeta {
    pub last: LogId,
    pub membership: Membership,
}
