//! What a log is made of. Field order is the format, on disk and on the wire.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Members, NodeId, wire};

/// Names an entry. Of two logs, the one whose last ID is greater is the more up to date. The first
/// entry has index 1, so the default comes before all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

/// A step in terms that no run of elections is likely to make, nor a step for another `seed`.
pub(crate) fn term_apart(seed: &impl Serialize) -> u64 {
    1 + (xxh3_64(&wire::encode(seed)) >> 40)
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
#[serde(from = "StoredMembership", into = "StoredMembership")]
pub(crate) struct Membership {
    /// The voters. Halfway through a change there are two sets, the old and the new, and every
    /// decision needs a majority of each.
    pub configs: Vec<BTreeSet<NodeId>>,
    /// The voters and the learners.
    pub nodes: Members,
    /// Only beside a single set of three voters.
    pub pair: Option<Pair>,
}

/// Two voters that every decision needs, because the third is away.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Pair {
    pub nodes: BTreeSet<NodeId>,
    /// Whether an earlier, committed entry has bound them already.
    pub is_recorded: bool,
}

impl Pair {
    /// One step towards no pair.
    pub fn loosened(self) -> Option<Self> {
        self.is_recorded.then_some(Self { is_recorded: false, ..self })
    }
}

/// A pair is a third set after the voters. The second repeats it if it is recorded, and is
/// otherwise empty. So memberships that were stored before there were pairs read as they are.
#[derive(Serialize, Deserialize)]
struct StoredMembership {
    sets: Vec<BTreeSet<NodeId>>,
    nodes: Members,
}

impl From<Membership> for StoredMembership {
    fn from(Membership { configs: mut sets, nodes, pair }: Membership) -> Self {
        if let Some(Pair { nodes, is_recorded }) = pair {
            sets.extend([if is_recorded { nodes.clone() } else { BTreeSet::new() }, nodes]);
        }
        Self { sets, nodes }
    }
}

impl From<StoredMembership> for Membership {
    fn from(StoredMembership { sets, nodes }: StoredMembership) -> Self {
        let [voters, record, pair] = &sets[..] else {
            return Self { configs: sets, nodes, pair: None };
        };
        let pair = Pair { nodes: pair.clone(), is_recorded: record == pair };
        Self { configs: vec![voters.clone()], nodes, pair: Some(pair) }
    }
}

impl Membership {
    pub fn of(voters: Members) -> Self {
        Self { configs: vec![voters.keys().copied().collect()], nodes: voters, pair: None }
    }

    /// The sets of which every decision needs a majority.
    pub fn quorum_sets(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        self.configs.iter().chain(self.pair.iter().map(|pair| &pair.nodes))
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.configs.iter().any(|voters| voters.contains(&node))
    }

    pub fn voters(&self) -> Members {
        let mut voters = self.nodes.clone();
        voters.retain(|node, _| self.is_voter(*node));
        voters
    }

    /// Whether every majority of the voters has two nodes that `count`.
    pub fn meets_every_majority_twice(&self, counts: impl Fn(&NodeId) -> bool) -> bool {
        let meets = |voters: &BTreeSet<NodeId>| {
            voters.iter().filter(|node| !counts(node)).count() < voters.len() / 2
        };
        self.configs.iter().all(meets)
    }

    /// Whether the nodes that `count` can decide for the group.
    pub fn is_quorum(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let is_majority = |voters: &BTreeSet<NodeId>| {
            voters.iter().filter(|node| counts(**node)).count() > voters.len() / 2
        };
        self.quorum_sets().all(is_majority)
    }
}

/// Where in the log a checkpoint was taken.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotMeta {
    pub last: LogId,
    pub membership: Membership,
}
