//! A cluster's description of itself, and where its copies belong. Nothing here has I/O or a clock.
//!
//! The control log holds the [`Topology`]. The coordinator tells [`Absences`] who is up, has [`plan()`]
//! change a copy of the topology, and logs that. Each node then acts on it by itself.

mod absences;
mod legacy;
mod placement;
mod plan;
mod reboots;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use convoy_core::{ShardMaps, Slice};
use convoy_service::{Charter, ClusterVersion};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::absences::{Absences, OUTAGE_MAX, REPLACE_AFTER};
pub use self::placement::Placement;
pub use self::plan::{Presence, place_first_logs, place_log, plan, shard_holders};
pub use self::reboots::{REBOOT_MS_MAX, Reboots};

/// A node's ID, which is on its disk.
pub type NodeId = u64;
/// A log's number.
pub type GroupId = u32;
pub type Address = String;

/// How many copies a log has, unless the operator asks for more.
pub const USUAL_COPIES: usize = 3;

/// The number of the control log.
pub const CONTROL: GroupId = 0;

/// More than any era has changes.
const ERA_VERSIONS: u64 = 1 << 32;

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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Topology {
    /// 0 at the founding, and one more with each change. It leaps with each [era](Self::era).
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
    /// How many copies each log is to have, once there are machines for them.
    pub copies: usize,
    /// Disjoint sets of nodes. Each log's copies belong within one.
    pub teams: Vec<Vec<NodeId>>,
    /// How long fixes are kept; 0 for ever. The control log goes by its own state, and this tells one that
    /// has lost that. `None` until the first change since release 0.6.1. It is stored after the rest.
    #[serde(skip)]
    pub fixes_retention_s: Option<u64>,
    /// It is stored after the rest too.
    #[serde(skip)]
    pub reboots: Reboots,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            version: 0,
            charter: None,
            nodes: BTreeMap::new(),
            groups: Vec::new(),
            shard_logs: Vec::new(),
            partition_logs: Vec::new(),
            retention_s: 0,
            change_keys: BTreeMap::new(),
            shard_maps: Arc::default(),
            partitions_before: BTreeMap::new(),
            copies: USUAL_COPIES,
            teams: Vec::new(),
            fixes_retention_s: None,
            reboots: Reboots::default(),
        }
    }
}

/// The stored form starts with this, where releases up to 0.5.0 had the topology's version.
const STORED_MARK: u64 = u64::MAX - 1;

/// The fields alone, as serde derives them.
#[derive(Serialize, Deserialize)]
struct Fields(#[serde(with = "Topology")] Topology);

impl Serialize for Topology {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (STORED_MARK, (Fields(self.clone()), self.fixes_retention_s, &self.reboots))
            .serialize(serializer)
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
    pub zone: Option<String>,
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

impl Topology {
    /// It rises whenever the control log may have gone back to an earlier state.
    pub fn era(&self) -> u64 {
        self.version / ERA_VERSIONS
    }

    /// Makes this newer than any topology that the control log may have forgotten.
    pub fn begin_era(&mut self) {
        self.version = (self.era() + 1) * ERA_VERSIONS;
    }

    /// It counts those that hold no range. [`Self::shard_maps`] says where a vehicle is.
    pub fn shard_count(&self) -> usize {
        self.shard_logs.len()
    }

    /// Whether the control log has yet to get its three copies.
    pub fn has_one_copy(&self) -> bool {
        self.groups[CONTROL as usize].wanted.len() == 1
    }

    /// The nodes that neither drain nor have been replaced.
    pub fn active(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let nodes = self.nodes.iter().map(|(id, node)| (*id, node));
        nodes.filter(|(_, node)| node.standing == Standing::Active)
    }

    pub fn is_active(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.standing == Standing::Active)
    }

    /// There is none until the shards are placed.
    pub fn version_in_force(&self) -> Option<ClusterVersion> {
        self.charter.as_ref().map(|charter| charter.version())
    }

    pub fn member_ids(&self) -> impl Iterator<Item = &NodeId> {
        let present = self.nodes.iter().filter(|(_, node)| node.standing != Standing::Replaced);
        present.map(|(id, _)| id)
    }

    pub fn zone_of(&self, id: NodeId) -> Option<&str> {
        self.nodes.get(&id)?.zone.as_deref()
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

    pub fn members(&self, ids: &[NodeId]) -> BTreeMap<NodeId, Address> {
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

    /// Gives a member another address. One that has left that address gets the first one's in exchange,
    /// until it says where it is.
    pub fn relocate(&mut self, id: NodeId, address: Address) {
        let (former, other) = (self.nodes[&id].address.clone(), self.node_at(&address));
        for (id, address) in other.map(|other| (other, former)).into_iter().chain([(id, address)]) {
            self.nodes.entry(id).and_modify(|node| node.address = address);
        }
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
