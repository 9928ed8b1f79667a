//! The cluster's description of itself.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use convoy_core::{ShardMaps, Slice};
use convoy_net::Address;
use convoy_replica::{GroupId, Members, NodeId};
use convoy_service::Charter;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Founding, legacy};

/// The number of the control log.
pub const CONTROL: GroupId = 0;

/// What a log is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Control,
    Shard(usize),
    /// An event partition.
    Partition(usize),
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Control => f.write_str("control"),
            Self::Shard(shard) => write!(f, "shard-{shard}"),
            Self::Partition(partition) => write!(f, "annex-{partition}"),
        }
    }
}

/// What a node remembers of its cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub cluster: u64,
    pub founding: Founding,
    pub topology: Topology,
}

impl View {
    /// How many nodes there are, counting those that the founding still waits for.
    pub fn size(&self) -> usize {
        let awaited = if self.topology.charter.is_none() { self.founding.nodes } else { 0 };
        self.topology.nodes.len().max(awaited)
    }

    /// With more nodes, one that lags for a moment is common, and doing without it makes work for all.
    pub fn is_small(&self) -> bool {
        self.size() <= 16
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Topology {
    /// 0 at the founding, and one more with each change.
    pub version: u64,
    /// Set when the shards are placed.
    pub charter: Option<Arc<Charter>>,
    pub nodes: BTreeMap<NodeId, Member>,
    /// The table of logs, by number. Folders and objects are named by that, so rows are only ever
    /// added, and no number is used again.
    pub groups: Vec<Placement>,
    /// Each shard's log, in rising order.
    pub shard_logs: Vec<GroupId>,
    /// Each event partition's, likewise. With none, the control log has all the events.
    pub partition_logs: Vec<GroupId>,
    /// How long alerts are kept, and fixes unless they have a period of their own; 0 for ever.
    pub retention_s: u64,
    /// The secret that shards take digests under at each change of the settings, by its first slice.
    pub change_keys: BTreeMap<Slice, u64>,
    /// Which shard holds each vehicle.
    pub shard_maps: Arc<ShardMaps>,
    /// Each change in the count of event partitions: the groups that begin before that slice have so many.
    pub partitions_before: BTreeMap<Slice, usize>,
}

/// The stored form starts with this, where releases up to 0.5.0 had the topology's version.
pub const STORED_MARK: u64 = u64::MAX;

/// The fields alone, as serde derives them.
#[derive(Serialize, Deserialize)]
pub struct Fields(#[serde(with = "Topology")] pub Topology);

impl Serialize for Topology {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (STORED_MARK, Fields(self.clone())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Topology {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, legacy::AnyTopology)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub address: Address,
    pub url: String,
    pub machine: String,
    pub cores: usize,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Active,
    Draining,
    /// Another disk now answers at its address.
    Replaced,
}

/// Where one group's copies are, and where they are going.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// The voters to be, the preferred leader first.
    pub wanted: Vec<NodeId>,
    /// Every node that may be a voter now, and so must keep its copy. It includes `wanted`.
    pub holders: Vec<NodeId>,
    /// The first voters, until the group is known to have started.
    pub founders: Vec<NodeId>,
    /// Grows whenever `wanted` changes.
    pub epoch: u64,
}

impl Placement {
    pub fn new(voters: Vec<NodeId>) -> Self {
        Self { wanted: voters.clone(), holders: voters.clone(), founders: voters, epoch: 0 }
    }

    pub fn is_settled(&self) -> bool {
        self.founders.is_empty() && self.holders.len() == self.wanted.len()
    }

    /// Whether the node has become a holder since the group was last settled.
    pub fn is_moving_to(&self, id: NodeId) -> bool {
        self.holders[self.wanted.len()..].contains(&id)
    }

    /// Records that the voters are now the wanted ones.
    pub fn settle(&mut self) {
        self.holders.clone_from(&self.wanted);
        self.founders.clear();
    }

    /// Wants more voters, among them all the present holders.
    pub fn widen(&mut self, wanted: Vec<NodeId>) {
        let newcomers = Vec::from_iter(wanted.iter().filter(|id| !self.holders.contains(id)));
        self.holders.extend(newcomers);
        self.wanted = wanted;
        self.epoch += 1;
    }

    pub fn replace(&mut self, old: NodeId, new: NodeId) {
        self.wanted.iter_mut().filter(|id| **id == old).for_each(|id| *id = new);
        if !self.holders.contains(&new) {
            self.holders.push(new);
        }
        self.epoch += 1;
    }
}

impl Topology {
    /// It counts those that hold no range. [`Self::shard_maps`] says where a vehicle is.
    pub fn shard_count(&self) -> usize {
        self.shard_logs.len()
    }

    /// Whether the control log has yet to get its three copies.
    pub fn has_one_copy(&self) -> bool {
        self.groups[CONTROL as usize].wanted.len() == 1
    }

    /// Once there is a charter, a new shard starts with no range.
    pub fn add_shard(&mut self, placement: Placement) {
        self.shard_logs.push(self.groups.len() as GroupId);
        self.groups.push(placement);
        if self.charter.is_none() {
            self.shard_maps = ShardMaps::new(self.shard_count()).into();
        }
    }

    pub fn add_partition(&mut self, placement: Placement) {
        self.partition_logs.push(self.groups.len() as GroupId);
        self.groups.push(placement);
    }

    /// `None` for a log that only a newer topology has.
    pub fn role(&self, log: GroupId) -> Option<Role> {
        let place = |logs: &[GroupId]| logs.binary_search(&log).ok();
        (log == CONTROL)
            .then_some(Role::Control)
            .or_else(|| place(&self.shard_logs).map(Role::Shard))
            .or_else(|| place(&self.partition_logs).map(Role::Partition))
    }

    pub fn name(&self, log: GroupId) -> String {
        self.role(log).map_or_else(|| format!("log-{log}"), |role| role.to_string())
    }

    /// Where each shard's copies are.
    pub fn shard_placements(&self) -> impl Iterator<Item = &Placement> + Clone {
        self.shard_logs.iter().map(|log| &self.groups[*log as usize])
    }

    pub fn members(&self, ids: &[NodeId]) -> Members {
        ids.iter().map(|id| (*id, self.nodes[id].address.clone())).collect()
    }

    /// The holders of a group that may answer, the preferred leader first.
    pub fn holders(&self, group: GroupId) -> Vec<(NodeId, Address)> {
        let ids = self.groups.get(group as usize).into_iter().flat_map(|group| &group.holders);
        let present = ids.filter(|id| self.nodes[id].standing != Standing::Replaced);
        present.map(|id| (*id, self.nodes[id].address.clone())).collect()
    }

    pub fn held_by(&self, id: NodeId) -> impl Iterator<Item = (GroupId, &Placement)> {
        (0..).zip(&self.groups).filter(move |(_, placement)| placement.holders.contains(&id))
    }

    /// The node that now answers at an address.
    pub fn node_at(&self, address: &str) -> Option<NodeId> {
        let mut present = self.nodes.iter().filter(|(_, node)| node.standing != Standing::Replaced);
        present.find(|(_, node)| node.address == address).map(|(id, _)| *id)
    }

    /// The same, for every address.
    pub fn by_address(&self) -> BTreeMap<&Address, NodeId> {
        let present = self.nodes.iter().filter(|(_, node)| node.standing != Standing::Replaced);
        present.map(|(id, node)| (&node.address, *id)).collect()
    }

    /// Adds a node, or updates what it says of itself. It replaces any other at its address.
    pub fn admit(&mut self, id: NodeId, mut member: Member) {
        if let Some(known) = self.node_at(&member.address).and_then(|id| self.nodes.get_mut(&id)) {
            member.standing = known.standing;
            known.standing = Standing::Replaced;
        }
        self.nodes.insert(id, member);
    }
}
