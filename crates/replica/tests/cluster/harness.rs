//! A simulated cluster running one group, and the moves that tests make on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_net::Handler;
use convoy_replica::sim::{SimDisk, SimNet};
use convoy_replica::{GroupId, Host, Members, NodeId, ProposeError, Replica, Store, Timing};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::ledger::{COMMANDS_PER_FILE, History, Ledger, file_bytes, file_name};

/// Commands of this size and up are proposed as bulk.
pub const BULK_BYTES: usize = 500;
const PATIENCE: Duration = Duration::from_secs(30);

pub fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

pub fn address(node: usize) -> String {
    format!("node{node}:1")
}

/// The two others, among nodes 0 to 2.
pub fn others(node: usize) -> (usize, usize) {
    ((node + 1) % 3, (node + 2) % 3)
}

/// Runs a story under several seeds.
pub fn each_seed(story: impl AsyncFn(u64)) {
    for seed in 0..6 {
        convoy_replica::sim::run(seed, story(seed));
    }
}

struct Served(Arc<Host>, Arc<AtomicU64>);

#[async_trait]
impl Handler for Served {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        self.0.handle(head, body).await
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.hear(head, body);
    }
}

#[derive(Clone)]
pub struct Process {
    pub host: Arc<Host>,
    pub replica: Arc<Replica>,
    pub ledger: Arc<Ledger>,
}

pub struct Cluster {
    pub group: GroupId,
    pub net: SimNet,
    pub disks: Vec<SimDisk>,
    pub history: Arc<History>,
    /// Other groups on the same hosts, which start and crash with this one.
    pub siblings: Vec<Arc<Cluster>>,
    /// How many notes the hosts have heard.
    pub notes: Arc<AtomicU64>,
    founders: Members,
    processes: Mutex<Vec<Option<Process>>>,
    ids: Mutex<Vec<NodeId>>,
    counter: AtomicU64,
}

impl Cluster {
    /// Starts `nodes` nodes, of which the first `founders` found the group.
    pub async fn found(seed: u64, founders: usize, nodes: usize) -> Arc<Self> {
        Self::found_groups(seed, founders, nodes, 1).await
    }

    pub async fn found_groups(seed: u64, founders: usize, nodes: usize, groups: u32) -> Arc<Self> {
        let net = SimNet::new(seed);
        let disks = Vec::from_iter((0..nodes).map(|node| SimDisk::new(seed << 8 | node as u64)));
        let group = |number, siblings| {
            Arc::new(Self {
                group: seed as GroupId + number,
                net: net.clone(),
                disks: disks.clone(),
                history: Arc::default(),
                siblings,
                notes: Arc::default(),
                founders: (0..founders).map(|node| (node as NodeId, address(node))).collect(),
                processes: Mutex::new(vec![None; nodes]),
                ids: Mutex::new(vec![0; nodes]),
                counter: AtomicU64::new(nodes as u64),
            })
        };
        let cluster = group(0, (1..groups).map(|number| group(number, Vec::new())).collect());
        for (node, disk) in cluster.disks.iter().enumerate() {
            Store::open(disk.mount(), node as NodeId).unwrap();
            cluster.start(node).await;
        }
        cluster.leader().await;
        cluster
    }

    /// Every start offers the founders again, as a careless caller might.
    pub async fn start(&self, node: usize) {
        let store = Store::open(self.disks[node].mount(), self.unique()).unwrap();
        self.ids.lock()[node] = store.node_id();
        let address = address(node);
        let host = Host::new(store, address.clone(), self.net.attach(&address), Timing::default());
        self.net.serve(&address, Arc::new(Served(host.clone(), self.notes.clone())));
        for sibling in &self.siblings {
            sibling.ids.lock()[node] = self.id(node);
            sibling.start_replica(node, host.clone()).await;
        }
        self.start_replica(node, host).await;
    }

    pub async fn start_replica(&self, node: usize, host: Arc<Host>) {
        let ledger = Arc::new(Ledger { history: self.history.clone(), ..Ledger::default() });
        let founders = Some(self.founders.clone());
        let replica = host.start(self.group, ledger.clone(), founders).await.unwrap();
        self.processes.lock()[node] = Some(Process { host, replica, ledger });
    }

    pub fn crash(&self, node: usize) {
        self.net.crash(&address(node));
        self.disks[node].power_loss();
        self.processes.lock()[node] = None;
        self.siblings.iter().for_each(|sibling| sibling.processes.lock()[node] = None);
    }

    /// Cuts one link, both ways.
    pub fn sever(&self, one: usize, other: usize) {
        self.net.cut(&address(one), &address(other));
        self.net.cut(&address(other), &address(one));
    }

    /// Has the address of a node that is down lead to another.
    pub fn misdirect(&self, from: usize, to: usize) {
        self.net.attach(&address(from));
        self.net.serve(&address(from), Arc::new(Served(self.process(to).host, self.notes.clone())));
    }

    pub async fn restart(&self, node: usize) {
        self.crash(node);
        self.start(node).await;
    }

    /// Starts a node again on an empty disk.
    pub async fn replace_disk(&self, node: usize) {
        self.crash(node);
        self.disks[node].wipe();
        self.start(node).await;
    }

    fn unique(&self) -> u64 {
        self.counter.fetch_add(1, Ordering::Relaxed)
    }

    pub fn id(&self, node: usize) -> NodeId {
        self.ids.lock()[node]
    }

    pub fn running(&self, node: usize) -> Option<Process> {
        self.processes.lock()[node].clone()
    }

    pub fn process(&self, node: usize) -> Process {
        self.running(node).expect("the node is running")
    }

    pub fn replica(&self, node: usize) -> Arc<Replica> {
        self.process(node).replica
    }

    pub fn members(&self, nodes: &[usize]) -> Members {
        nodes.iter().map(|&node| (self.id(node), address(node))).collect()
    }

    pub fn leading(&self) -> Option<usize> {
        let states =
            (0..self.disks.len()).filter_map(|n| Some((n, self.running(n)?.replica.state())));
        states
            .filter(|(_, state)| state.leading)
            .max_by_key(|(_, state)| state.term)
            .map(|(n, _)| n)
    }

    pub async fn until<T>(&self, what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + PATIENCE;
        loop {
            assert_eq!(*self.history.disagreement.lock(), None);
            if let Some(value) = probe() {
                return value;
            }
            assert!(Instant::now() < deadline, "waited in vain for {what}: {}", self.describe());
            sleep(ms(2)).await;
        }
    }

    fn describe(&self) -> String {
        let line = |node| match self.running(node) {
            Some(Process { host, replica, .. }) => {
                let failure = futures::FutureExt::now_or_never(host.failed());
                format!("\n{node} as {}: {:?} {failure:?}", self.id(node), replica.state())
            }
            None => format!("\n{node} is down"),
        };
        (0..self.disks.len()).map(line).collect()
    }

    pub async fn leader(&self) -> usize {
        self.until("a leader", || self.leading()).await
    }

    pub async fn assert_leaderless(&self) {
        for _ in 0..500 {
            sleep(ms(10)).await;
            assert_eq!(self.leading(), None, "{}", self.describe());
        }
    }

    /// Proposes a new command of about `bytes`, and checks the answer against the history.
    pub async fn propose(&self, replica: &Replica, bytes: usize) -> Result<(), ProposeError> {
        let command = self.unique();
        let body = command.to_le_bytes().repeat(bytes.div_ceil(8)).into();
        let reply = if bytes >= BULK_BYTES {
            replica.propose_bulk(body).await?
        } else {
            replica.propose(body).await?
        };
        let position = usize::from_le_bytes(reply[..].try_into().unwrap());
        assert_eq!(self.history.commands.lock()[position], command);
        Ok(())
    }

    /// Returns once `count` more commands have been acknowledged.
    pub async fn write(&self, count: usize) {
        for _ in 0..count {
            let retried = async {
                while self.propose(&self.replica(self.leader().await), 400).await.is_err() {
                    sleep(ms(10)).await;
                }
            };
            timeout(PATIENCE, retried).await.expect("a command is acknowledged");
        }
    }

    pub async fn reconfigure(&self, nodes: &[usize]) {
        let retried = async {
            while self.replica(self.leader().await).reconfigure(self.members(nodes)).await.is_err()
            {
                sleep(ms(10)).await;
            }
        };
        assert!(
            timeout(PATIENCE, retried).await.is_ok(),
            "no change of members: {}",
            self.describe()
        );
    }

    /// Checks that the group takes writes, and that `nodes` hold every command and every file.
    pub async fn assert_whole(&self, nodes: &[usize]) {
        self.write(1).await;
        for &node in nodes {
            let Process { replica, ledger, .. } = self.process(node);
            let whole = || *ledger.commands.lock() == *self.history.commands.lock();
            self.until("every command", || (whole() && replica.state().current).then_some(()))
                .await;
            let commands = ledger.commands.lock().clone();
            for number in 1..commands.len() / COMMANDS_PER_FILE {
                let bytes = replica.files().read(&file_name(number)).await.unwrap();
                assert_eq!(bytes, file_bytes(&commands, number));
            }
        }
    }

    /// The path of the first file on a node's disk whose path contains `part`.
    pub fn path(&self, node: usize, part: &str) -> Option<String> {
        self.disks[node]
            .files()
            .into_keys()
            .find(|path| path.starts_with("data") && path.contains(part))
    }
}
