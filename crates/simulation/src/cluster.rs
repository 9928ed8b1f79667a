//! Simulated machines, each running one node or several.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use convoy_core::{Millis, Settings};
use convoy_node::{Compute, Env, Founding, Gauges, HistoryLimits, Node, NodeConfig, RemoteStore};
use convoy_replica::sim::{DiskImage, Processor, SimDisk, SimNet};
use convoy_service::{CLUSTER_VERSIONS, Charter, ClusterStatus, Order, Service, ServiceError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::clock::{EPOCH_MS, Kernel, SimClock};
use crate::seconds;

/// A slice lasts two seconds, so that a short run has checkpoints and whole lives of groups.
pub const CLOCK_SPEED: u32 = 5;
pub const SHARDS: usize = 4;
pub const VEHICLES_MAX: usize = 20_000;
/// The next two seeds have annexes, and so do two in every five from then on.
pub const PLAIN_SEEDS: u64 = 6;

/// A place where a node runs.
pub struct Server {
    pub address: String,
    pub machine: usize,
    /// The zone that its next node names.
    pub zone: Mutex<Option<String>>,
    pub disk: SimDisk,
    memory_bytes_max: u64,
    /// What its node's gauge shows.
    pub memory_bytes: Arc<AtomicU64>,
    pub clock_error_ms: Arc<AtomicI64>,
    pub kernel: Arc<Kernel>,
    /// Whether its next node takes the clock for right after a boot, as one on loopback does.
    pub trusts_clock_at_boot: AtomicBool,
    pub disk_nearly_full: Arc<AtomicBool>,
    /// What its gauge shows otherwise.
    pub disk_free_bytes: Arc<AtomicU64>,
    /// How long each piece of work waits for a processor.
    pub job_delay: Arc<Mutex<Duration>>,
    processor: Arc<Mutex<Option<Processor>>>,
    /// The store that its next node is given in place of the cluster's.
    pub other_store: Mutex<Option<RemoteStore>>,
    pub lacks_store: AtomicBool,
    /// Whether it starts as a build that also speaks the next cluster version.
    pub is_next: AtomicBool,
    /// Whether its node has ended since lost data was last made good.
    pub(crate) has_ended: AtomicBool,
    /// Whether the disk has been made to fail, so that the node may stop.
    doomed: Arc<AtomicBool>,
    node: Mutex<Option<(Arc<Node>, AbortOnDropHandle<()>)>>,
}

pub struct Cluster {
    pub net: SimNet,
    pub servers: Vec<Server>,
    pub machines: usize,
    /// The servers that nodes are given as seeds when they start.
    pub seeds: Mutex<Range<usize>>,
    settings: Settings,
    founding_nodes: usize,
    auto_init: bool,
    history_limits: HistoryLimits,
    remote: Option<RemoteStore>,
    annexes: usize,
    chunk_bytes: usize,
    began: Instant,
    ids: AtomicU64,
    charter: std::sync::OnceLock<Arc<Charter>>,
}

impl Cluster {
    /// Founds a cluster on three machines, and has the others join it.
    pub async fn found(seed: u64, machines: usize) -> Arc<Self> {
        Self::found_crowded(seed, machines, 1).await
    }

    pub async fn found_crowded(seed: u64, machines: usize, nodes_each: usize) -> Arc<Self> {
        Self::found_chunking(seed, machines, nodes_each, usize::MAX).await
    }

    pub async fn found_chunking(
        seed: u64,
        machines: usize,
        nodes_each: usize,
        chunk_bytes: usize,
    ) -> Arc<Self> {
        let cluster = Self::new(seed, machines, nodes_each, chunk_bytes);
        cluster.found_on(machines * nodes_each).await
    }

    /// Founds a cluster with a node on each of these machines. The first three must be 0, 1 and 2.
    pub async fn found_uneven(seed: u64, machines: Vec<usize>) -> Arc<Self> {
        let mut cluster = Self { machines: 3, ..Self::new(seed, machines.len(), 1, usize::MAX) };
        for (index, (server, &machine)) in cluster.servers.iter_mut().zip(&machines).enumerate() {
            (server.address, server.machine) = (format!("machine{machine}:{index}"), machine);
        }
        cluster.found_on(machines.len()).await
    }

    /// Founds a cluster on three machines, of which the last has only so much memory.
    pub async fn found_with_a_small_node(seed: u64, memory_bytes_max: u64) -> Arc<Self> {
        let mut cluster = Self::new(seed, 3, 1, usize::MAX);
        cluster.servers[2].memory_bytes_max = memory_bytes_max;
        cluster.found_on(3).await
    }

    /// Founds a cluster on three machines, with other settings than those that keep a run short.
    pub async fn found_with_settings(seed: u64, settings: Settings) -> Arc<Self> {
        Self { settings, ..Self::new(seed, 3, 1, usize::MAX) }.found_on(3).await
    }

    /// Founds a cluster on the first machine alone. The others are not started.
    pub async fn found_alone(seed: u64, machines: usize) -> Arc<Self> {
        Self::alone(seed, machines).found_on(1).await
    }

    /// Likewise, with `auto_init`, so that the others can join without being seeds.
    pub async fn found_alone_and_open(seed: u64, machines: usize) -> Arc<Self> {
        Self { auto_init: true, ..Self::alone(seed, machines) }.found_on(1).await
    }

    fn alone(seed: u64, machines: usize) -> Self {
        let seeds = Mutex::new(0..1);
        Self { seeds, founding_nodes: 1, ..Self::new(seed, machines, 1, usize::MAX) }
    }

    pub async fn found_without_last(seed: u64, machines: usize) -> Arc<Self> {
        Self::new(seed, machines, 1, usize::MAX).found_on(machines - 1).await
    }

    /// Founds a cluster that places its shards on all the machines at once, in teams of three.
    pub async fn found_together(seed: u64, machines: usize) -> Arc<Self> {
        let cluster = Self::new(seed, machines, 1, usize::MAX);
        Self { founding_nodes: machines, ..cluster }.found_on(machines).await
    }

    /// Likewise, on the first `founders` of machines that lie in three zones, by turns.
    pub async fn found_in_zones(seed: u64, machines: usize, founders: usize) -> Arc<Self> {
        let cluster = Self::new(seed, machines, 1, usize::MAX);
        for server in &cluster.servers {
            *server.zone.lock() = Some(format!("zone-{}", server.machine % 3));
        }
        Self { founding_nodes: founders, ..cluster }.found_on(founders).await
    }

    /// A cluster that waits for all its machines before it places the shards. None is started.
    pub fn unfounded(seed: u64, machines: usize) -> Arc<Self> {
        Arc::new(Self { founding_nodes: machines, ..Self::new(seed, machines, 1, usize::MAX) })
    }

    pub async fn found_with_history(
        seed: u64,
        machines: usize,
        history_limits: HistoryLimits,
        remote: Option<RemoteStore>,
    ) -> Arc<Self> {
        Self { history_limits, remote, ..Self::new(seed, machines, 1, usize::MAX) }
            .found_on(machines)
            .await
    }

    /// Likewise on three machines. A fourth is not started.
    pub async fn found_with_history_and_a_spare(
        seed: u64,
        history_limits: HistoryLimits,
        remote: Option<RemoteStore>,
    ) -> Arc<Self> {
        Self { history_limits, remote, ..Self::new(seed, 4, 1, usize::MAX) }.found_on(3).await
    }

    fn new(seed: u64, machines: usize, nodes_each: usize, chunk_bytes: usize) -> Self {
        let server = |index| Server {
            address: format!("machine{}:{}", index % machines, 1 + index / machines),
            machine: index % machines,
            zone: Mutex::default(),
            doomed: Arc::default(),
            memory_bytes_max: u64::MAX - 1,
            disk: SimDisk::new(seed << 8 | index as u64),
            memory_bytes: Arc::default(),
            clock_error_ms: Arc::default(),
            kernel: Arc::default(),
            trusts_clock_at_boot: true.into(),
            disk_nearly_full: Arc::default(),
            disk_free_bytes: Arc::new(AtomicU64::new(1 << 39)),
            job_delay: Arc::default(),
            processor: Arc::default(),
            other_store: Mutex::default(),
            lacks_store: false.into(),
            is_next: false.into(),
            has_ended: false.into(),
            node: Mutex::default(),
        };
        // The longest lingering with which so short a duration is still shared between reducers.
        let settings = Settings {
            lateness_ms: 15_000,
            duration_ms: 80_000,
            linger_slices: 3,
            ..Settings::default()
        };
        Self {
            seeds: Mutex::new(0..3),
            settings,
            founding_nodes: 3,
            auto_init: false,
            history_limits: HistoryLimits::default(),
            remote: None,
            net: SimNet::new(seed),
            servers: (0..machines * nodes_each).map(server).collect(),
            machines,
            annexes: if seed < PLAIN_SEEDS { 0 } else { [0, 3, 2, 0, 0][seed as usize % 5] },
            chunk_bytes,
            began: Instant::now(),
            ids: AtomicU64::new(seed << 16),
            charter: Default::default(),
        }
    }

    async fn found_on(self, servers: usize) -> Arc<Self> {
        let cluster = Arc::new(self);
        for index in 0..servers {
            cluster.start(index).await;
        }
        cluster.init().await;
        let status = cluster.until("it is founded", Self::is_whole).await;
        cluster.charter.get_or_init(|| Arc::new(status.charter));
        cluster
    }

    /// Gives the order to found the cluster, on the first seed.
    pub async fn init(&self) {
        let first = self.node(self.seeds.lock().start).unwrap();
        first.order(Order::Init).await.unwrap();
    }

    /// Makes seeds of the first servers, as a cluster of one needs in order to grow, and restarts the first.
    pub async fn name_seeds(&self, count: usize) {
        *self.seeds.lock() = 0..count;
        self.stop(0).await;
        self.start(0).await;
    }

    pub fn charter(&self) -> &Charter {
        self.charter.get().unwrap()
    }

    /// The true time, on the cluster's fast clock.
    pub fn now_ms(&self) -> Millis {
        self.charter().clock_ms(EPOCH_MS + self.began.elapsed().as_millis() as Millis)
    }

    /// A node with a server's options.
    async fn launch(&self, server: &Server, disk: &SimDisk, calling_from: &str) -> Arc<Node> {
        let config = NodeConfig {
            address: server.address.clone(),
            url: String::new(),
            machine: server.machine.to_string(),
            zone: server.zone.lock().clone(),
            cores: 2,
            seeds: self.servers[self.seeds.lock().clone()]
                .iter()
                .map(|seed| seed.address.clone())
                .collect(),
            auto_init: self.auto_init,
            founding: Founding {
                settings: self.settings,
                nodes: self.founding_nodes,
                shards: Some(SHARDS),
                annexes: Some(self.annexes),
                clock_speed: CLOCK_SPEED,
            },
            names_lingering: true,
            memory_bytes_max: server.memory_bytes_max,
            // As a real node does, it sets some aside. So it takes a vehicle for each 600 bytes.
            shard_bytes_max: server.memory_bytes_max / 600
                * (convoy_node::BYTES_A_VEHICLE + convoy_node::SLEEPER_BYTES) as u64,
            vehicles_max: VEHICLES_MAX,
            history_bytes_per_s: None,
            silence: convoy_net::Timing::default().silence,
            trusts_clock_at_boot: server.trusts_clock_at_boot.load(Relaxed),
        };
        let (began, error_ms, full) =
            (self.began, server.clock_error_ms.clone(), server.disk_nearly_full.clone());
        let (job_delay, memory_bytes) = (server.job_delay.clone(), server.memory_bytes.clone());
        let free_bytes = server.disk_free_bytes.clone();
        let processor = server.processor.clone();
        let compute = Compute::inline(move || {
            *job_delay.lock() + processor.lock().as_ref().map_or(Duration::ZERO, Processor::run_job)
        });
        let env = Env {
            disk: disk.mount(),
            network: self.net.attach(calling_from),
            clock: Arc::new(SimClock { began, error_ms, kernel: server.kernel.clone() }),
            gauges: Arc::new(move || Gauges {
                memory_bytes: memory_bytes.load(Relaxed),
                disk_total_bytes: 1 << 40,
                disk_free_bytes: if full.load(Relaxed) {
                    (1 << 30) - 1
                } else {
                    free_bytes.load(Relaxed)
                },
                ..Gauges::default()
            }),
            compute: compute.clone(),
            urgent: compute.clone(),
            background: compute.clone(),
            secret: 1,
            fresh_id: xxhash_rust::xxh3::xxh3_64(&self.ids.fetch_add(1, Relaxed).to_le_bytes()),
            chunk_bytes: self.chunk_bytes,
            newest_version: CLUSTER_VERSIONS.end() + u8::from(server.is_next.load(Relaxed)),
            history_limits: self.history_limits,
            remote: server
                .other_store
                .lock()
                .clone()
                .or(self.remote.clone())
                .filter(|_| !server.lacks_store.load(Relaxed)),
        };
        Node::start(config, env).await.unwrap()
    }

    /// Starts a second node under a server's name, which can call out but is never called.
    pub async fn start_unreachable(&self, index: usize, image: &DiskImage) -> Arc<Node> {
        let disk = SimDisk::new(0);
        disk.roll_back(image);
        self.launch(&self.servers[index], &disk, "elsewhere:1").await
    }

    /// Starts a node that answers calls, but whose own go nowhere. It is none of [`Self::nodes`].
    pub async fn start_without_egress(&self, index: usize) -> Arc<Node> {
        let server = &self.servers[index];
        let node = self.launch(server, &server.disk, "nowhere:1").await;
        self.net.isolate("nowhere:1");
        self.net.attach(&server.address);
        self.net.serve(&server.address, node.clone());
        node
    }

    pub async fn start(&self, index: usize) {
        let server = &self.servers[index];
        let node = self.launch(server, &server.disk, &server.address).await;
        self.net.serve(&server.address, node.clone());
        server.doomed.store(false, Relaxed);
        let (watched, doomed) = (node.clone(), server.doomed.clone());
        let watch = tokio::spawn(async move {
            let cause = watched.failed().await;
            assert!(doomed.load(Relaxed), "a node has stopped by itself: {cause}");
        });
        *server.node.lock() = Some((node, AbortOnDropHandle::new(watch)));
    }

    /// From now on, all nodes' messages and jobs wait for this one processor.
    pub fn share(&self, processor: &Processor) {
        for server in &self.servers {
            self.net.set_processor(&server.address, processor.clone());
            *server.processor.lock() = Some(processor.clone());
        }
    }

    /// Makes a disk fail in the middle of its work, a few changes from now.
    pub fn doom(&self, index: usize, changes: u32) {
        self.servers[index].doomed.store(true, Relaxed);
        self.servers[index].disk.fail_after(changes);
    }

    /// Stops a node as an operator would.
    pub async fn stop(&self, index: usize) {
        if let Some(node) = self.node(index) {
            node.shutdown().await;
        }
        self.crash(index);
    }

    /// Cuts the node's power.
    pub fn crash(&self, index: usize) {
        self.servers[index].kernel.reboot();
        self.kill(index);
    }

    /// Ends the node while its machine runs on. Even so, its disk loses what was not synced.
    pub fn kill(&self, index: usize) {
        let server = &self.servers[index];
        self.net.crash(&server.address);
        server.disk.power_loss();
        server.has_ended.store(true, Relaxed);
        if let Some((node, _)) = server.node.lock().take() {
            tokio::spawn(async move { node.halt().await });
        }
    }

    pub fn node(&self, index: usize) -> Option<Arc<Node>> {
        self.servers[index].node.lock().as_ref().map(|(node, _)| node.clone())
    }

    /// The servers on a machine.
    pub fn on(&self, machine: usize) -> Vec<usize> {
        (0..self.servers.len()).filter(|&index| self.servers[index].machine == machine).collect()
    }

    pub fn nodes(&self) -> Vec<Arc<Node>> {
        (0..self.servers.len()).filter_map(|index| self.node(index)).collect()
    }

    pub fn coordinator(&self) -> Option<usize> {
        (0..self.servers.len())
            .find(|&index| self.node(index).is_some_and(|node| node.is_coordinator()))
    }

    /// Whether every copy is in place and current, and the alerts are on time.
    pub fn is_whole(status: &ClusterStatus) -> bool {
        status.problems.iter().all(|it| Self::is_usual_warning(it)) && status.lag_slices <= 1
    }

    /// Every drill without a store has this one.
    pub fn is_usual_warning(problem: &str) -> bool {
        problem.contains("this restore has no object store")
    }

    /// Whether every replica set has three current copies, and no others.
    pub fn is_redundant(status: &ClusterStatus) -> bool {
        status.replicas.iter().all(|set| {
            set.leader.is_some()
                && set.current.len() == 3
                && set.wanted.iter().all(|at| set.current.contains(at))
        })
    }

    /// Waits for the status to show something, for longer than any repair takes.
    pub async fn until(&self, what: &str, holds: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        self.within(seconds(90.0), what, holds).await
    }

    pub async fn within(
        &self,
        patience: Duration,
        what: &str,
        holds: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let deadline = Instant::now() + patience;
        loop {
            let node = self.coordinator().and_then(|index| self.node(index));
            let status = match node.or_else(|| self.nodes().pop()) {
                Some(node) => node.status().await,
                None => Err(ServiceError::Unavailable("no node runs".into())),
            };
            match status {
                Ok(status) if holds(&status) => return status,
                _ if Instant::now() < deadline => sleep(seconds(0.1)).await,
                Ok(status) => panic!(
                    "waited in vain until {what}: lag {}, {:?}, {:?}",
                    status.lag_slices, status.problems, status.replicas
                ),
                Err(error) => panic!("waited in vain until {what}: {error}"),
            }
        }
    }

    /// Waits until the cluster is whole, by heartbeats that were all sent after the call.
    pub async fn heal(&self) -> ClusterStatus {
        sleep(seconds(2.0)).await;
        self.until("it is whole", Self::is_whole).await
    }
}
