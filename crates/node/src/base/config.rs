//! What a node is told, and what it gets from the machine that it runs on.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use convoy_core::{Millis, Settings};
use convoy_net::{Address, Network};
use convoy_replica::{Disk, NodeId, RealDisk};
use convoy_service::ClusterVersion;
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};

use crate::Compute;
use crate::clock::machine::{MachineClock, SystemClock};

#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Where other nodes reach this one.
    pub address: Address,
    /// Where clients reach it.
    pub url: String,
    /// Nodes with the same machine name never hold copies of the same shard.
    pub machine: String,
    /// With three zones or more, none holds a majority of any log.
    pub zone: Option<String>,
    pub cores: usize,
    /// Nodes to ask about the cluster. If they are all empty, an order has them found it.
    pub seeds: Vec<Address>,
    /// Whether the first seed gives that order itself, and a cluster with one copy admits any node. It
    /// spares tests a step. It is off, since emptied seeds would found a second cluster: see
    /// `journal/one-history.md`. Turn it on only where the data does not matter.
    pub auto_init: bool,
    pub founding: Founding,
    /// Whether its `linger_slices` was given, and is not merely this release's default.
    pub names_lingering: bool,
    /// Above this, the node refuses fixes.
    pub memory_bytes_max: u64,
    /// How much of that its shards' vehicles and fixes may reserve.
    pub shard_bytes_max: u64,
    /// How many vehicles it can detect in time. With more, its shards take no new ones.
    pub vehicles_max: usize,
    /// How fast it copies, merges and uploads history, if the operator has said.
    pub history_bytes_per_s: Option<u64>,
    /// How long a leader may be silent before it is replaced.
    pub silence: Duration,
    /// Whether its clock counts as right after a boot, although the kernel does not say so.
    pub trusts_clock_at_boot: bool,
}

/// What is fixed when a cluster is founded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Founding {
    pub settings: Settings,
    /// How many nodes to wait for before the shards are placed.
    pub nodes: usize,
    /// By default twice the nodes, from 12 to 48.
    pub shards: Option<usize>,
    /// The logs that share the group events. By default one for every 12 shards, from 24 shards on.
    pub annexes: Option<usize>,
    pub clock_speed: u32,
}

impl Founding {
    pub(crate) fn shard_count(&self) -> usize {
        self.shards.unwrap_or((2 * self.nodes).clamp(12, 48))
    }

    pub(crate) fn annex_count(&self) -> usize {
        // A single annex would only add a commit to the wait.
        let by_shards = Some(self.shard_count() / 12).filter(|&count| count > 1);
        self.annexes.or(by_shards).unwrap_or(0)
    }
}

impl NodeConfig {
    /// Whether it is its own only seed.
    pub(crate) fn stands_alone(&self) -> bool {
        self.seeds == std::slice::from_ref(&self.address)
    }

    pub fn check(&self) -> anyhow::Result<()> {
        self.founding.settings.check()?;
        check_route_memory(&self.founding.settings, self.memory_bytes_max)?;
        let (shards, speed) = (self.founding.shard_count(), self.founding.clock_speed);
        ensure!((1..=1024).contains(&shards), "shards is {shards}; allowed: 1 to 1024");
        let annexes = self.founding.annex_count();
        ensure!(annexes <= shards, "annexes is {annexes}; allowed: 0 to {shards}");
        ensure!((1..=1000).contains(&speed), "clock speed is {speed}; allowed: 1 to 1000");
        ensure!(self.cores >= 1, "cores is 0; allowed: 1 or more");
        ensure!(!self.seeds.is_empty(), "name at least one seed");
        let (nodes, seeds) = (self.founding.nodes, self.seeds.len());
        ensure!(
            nodes == 1 || self.auto_init || !self.stands_alone(),
            "founding_nodes is {nodes}, but a cluster with {seeds} seed admits no other node"
        );
        Ok(())
    }
}

/// Readings of the process and its disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    pub cpu_s: f64,
    pub memory_bytes: u64,
    pub disk_free_bytes: u64,
    pub disk_total_bytes: u64,
    pub disk_free_inodes: u64,
    /// 0 on a file system that makes them as needed.
    pub disk_total_inodes: u64,
}

/// Everything outside the node.
#[derive(Clone)]
pub struct Env {
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub clock: Arc<dyn MachineClock>,
    pub gauges: Arc<dyn Fn() -> Gauges + Send + Sync>,
    /// Runs the few milliseconds of a slice that acknowledgements wait for, so that they never queue
    /// behind longer work.
    pub urgent: Compute,
    /// Runs detection and checkpoints, by their deadlines.
    pub compute: Compute,
    /// Runs readers' work, with what CPU is left.
    pub background: Compute,
    /// A number that no earlier start has had. It is the ID to take if the disk has none.
    pub fresh_id: NodeId,
    /// A number that nobody outside the process knows.
    pub secret: u64,
    pub history_limits: crate::HistoryLimits,
    /// Where older history goes, if not all is to stay on the disk.
    pub remote: Option<RemoteStore>,
    /// A longer command goes into a log in chunks of this size. Nodes need not agree on it.
    pub chunk_bytes: usize,
    /// The newest cluster version that the node offers. A simulation raises it to try an upgrade.
    pub newest_version: ClusterVersion,
}

impl Env {
    pub fn real(folder: impl Into<PathBuf>, network: Arc<dyn Network>, cores: usize) -> Self {
        let folder = folder.into();
        Self {
            disk: Arc::new(RealDisk::new(&folder)),
            network,
            clock: Arc::new(SystemClock),
            gauges: Arc::new(move || read_gauges(&folder)),
            urgent: Compute::threads("urgent", cores.min(4), 0),
            compute: Compute::by_deadline(cores),
            background: Compute::threads("background", cores.min(4), 15),
            fresh_id: rand::random(),
            secret: rand::random(),
            history_limits: Default::default(),
            remote: None,
            chunk_bytes: crate::chunks::CHUNK_BYTES,
            newest_version: crate::base::version::NEWEST,
        }
    }
}

pub(crate) fn read_gauges(folder: &std::path::Path) -> Gauges {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let disk = rustix::fs::statvfs(folder).ok();
    Gauges {
        cpu_s: cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9,
        memory_bytes: memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem as u64),
        disk_free_bytes: disk.as_ref().map_or(0, |disk| disk.f_bavail * disk.f_frsize),
        disk_total_bytes: disk.as_ref().map_or(0, |disk| disk.f_blocks * disk.f_frsize),
        disk_free_inodes: disk.as_ref().map_or(0, |disk| disk.f_favail),
        disk_total_inodes: disk.as_ref().map_or(0, |disk| disk.f_files),
    }
}

#[derive(Clone)]
pub struct RemoteStore {
    pub objects: Arc<dyn ObjectStore>,
    /// As the operator has named it, without any credentials.
    pub url: String,
    /// How long history stays on the nodes' disks first, on the cluster's clock.
    pub after_ms: Millis,
}

/// Routes never get more than one in so many: positions and group alerts come first.
pub const ROUTE_PARTS_MIN: u64 = 2;

/// Fails if a node with so much memory cannot hold what the settings allow.
pub fn check_route_memory(settings: &Settings, memory_bytes_max: u64) -> anyhow::Result<()> {
    let (has_mib, route_mib) = (memory_bytes_max >> 20, u64::from(settings.route_memory_mib));
    anyhow::ensure!(
        !settings.routes || has_mib >= ROUTE_PARTS_MIN * route_mib,
        "this node's memory is {has_mib} MiB, but the cluster's route_memory_mib is {route_mib}: \
         give it at least {} MiB",
        ROUTE_PARTS_MIN * route_mib
    );
    Ok(())
}
