//! Measures CPU per entry, commit latency and failover, for three nodes in one Linux process.
//!
//! Each node has a runtime of two threads, a folder under `TMPDIR`, and real sockets on loopback.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use clap::Parser;
use convoy_net::{Handler, TcpNetwork};
use convoy_replica::{
    Applied, Checkpoint, Files, Host, Machine, Members, RealDisk, Replica, Store, Timing,
};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 12)]
    groups: u32,
    /// For each group.
    #[arg(long, default_value_t = 100)]
    entries_per_s: u32,
    #[arg(long, default_value_t = 8_000)]
    entry_bytes: usize,
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    /// The first of three.
    #[arg(long, default_value_t = 7_790)]
    port: u16,
}

#[derive(Default)]
struct Counter(AtomicU64);

#[async_trait]
impl Machine for Counter {
    async fn apply(&self, _: Bytes) -> Applied {
        let due = (self.0.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(2_000);
        let checkpoint = due.then(|| Box::pin(async { Checkpoint::default() }) as _);
        Applied { reply: Bytes::new(), checkpoint }
    }

    async fn restore(&self, _: Bytes, _: Files) -> io::Result<()> {
        self.0.store(0, Ordering::Relaxed);
        Ok(())
    }
}

struct Served(Arc<Host>);

#[async_trait]
impl Handler for Served {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        self.0.handle(head, body).await
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.0.hear(head, body);
    }
}

struct Node {
    runtime: Runtime,
    replicas: Vec<Arc<Replica>>,
    _folder: tempfile::TempDir,
}

fn start(id: u64, members: &Members, groups: u32) -> io::Result<Node> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let folder = tempfile::tempdir()?;
    let store = Store::open(Arc::new(RealDisk::new(folder.path())), id)?;
    let replicas = runtime.block_on(async {
        let address = members[&id].clone();
        let listen = address.parse().map_err(io::Error::other)?;
        let network = TcpNetwork::bind(listen, Some(address.clone()), None, Default::default())?;
        let host = Host::new(store, address, network.clone(), Timing::default());
        network.serve(Arc::new(Served(host.clone())));
        let start = |group| host.start(group, Arc::new(Counter::default()), Some(members.clone()));
        futures::future::try_join_all((0..groups).map(start)).await
    })?;
    Ok(Node { runtime, replicas, _folder: folder })
}

fn leaders(nodes: &[Node]) -> Vec<(&Node, &Arc<Replica>)> {
    let replicas =
        nodes.iter().flat_map(|node| node.replicas.iter().map(move |replica| (node, replica)));
    replicas.filter(|(_, replica)| replica.state().leading).collect()
}

fn await_leaders(nodes: &[Node], groups: u32) {
    while leaders(nodes).len() != groups as usize {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The CPU time of this process, which the kernel counts in hundredths of a second.
fn cpu_s() -> io::Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}

/// Proposes at a steady rate, whatever the answers do, and returns the waits of those that succeed.
async fn load(replica: Arc<Replica>, command: Bytes, per_s: u32, count: u32) -> Vec<Duration> {
    let (mut ticks, mut proposals) = (interval(Duration::from_secs(1) / per_s), JoinSet::new());
    for _ in 0..count {
        ticks.tick().await;
        let (replica, command, began) = (replica.clone(), command.clone(), Instant::now());
        proposals
            .spawn(async move { replica.propose_bulk(command).await.map(|_| began.elapsed()) });
    }
    proposals.join_all().await.into_iter().flatten().collect()
}

fn main() -> io::Result<()> {
    let Options { groups, entries_per_s, entry_bytes, duration_s, port } = Options::parse();
    let members: Members =
        (0..3).map(|n| (u64::from(n), format!("127.0.0.1:{}", port + n))).collect();
    let mut nodes = (0..3).map(|id| start(id, &members, groups)).collect::<io::Result<Vec<_>>>()?;
    await_leaders(&nodes, groups);

    let before_s = cpu_s()?;
    std::thread::sleep(Duration::from_secs(4));
    println!("idle: {:.3} cores a node", (cpu_s()? - before_s) / 4.0 / 3.0);

    let (before_s, count) = (cpu_s()?, entries_per_s * duration_s);
    let command = Bytes::from_iter(std::iter::repeat_with(rand::random::<u8>).take(entry_bytes));
    let loads = Vec::from_iter(leaders(&nodes).into_iter().map(|(node, replica)| {
        let load = load(replica.clone(), command.clone(), entries_per_s, count);
        // Groups that tick together would share fsyncs more than real ones do.
        let offset = Duration::from_secs(1).mul_f64(rand::random()) / entries_per_s;
        node.runtime.spawn(async move {
            sleep(offset).await;
            load.await
        })
    }));
    let mut waits = futures::executor::block_on(futures::future::try_join_all(loads))?.concat();
    waits.sort();
    let (node_s, done) = ((cpu_s()? - before_s) / 3.0, waits.len());
    println!("committed: {done} of {}", count * groups);
    println!(
        "cpu: {:.3} cores a node, {:.0} us an entry a node",
        node_s / f64::from(duration_s),
        node_s / done as f64 * 1e6
    );
    println!(
        "wait: median {:.1?}, p99 {:.1?}, most {:.1?}",
        waits[done / 2],
        waits[done * 99 / 100],
        waits[done - 1]
    );

    // Occupying both of a node's threads pauses it, with its sockets open.
    nodes.sort_by_key(|node| leaders(std::slice::from_ref(node)).len());
    let (led, began) = (leaders(&nodes[2..]).len(), Instant::now());
    for _ in 0..2 {
        nodes[2].runtime.spawn(async { std::thread::sleep(Duration::from_secs(2)) });
    }
    await_leaders(&nodes[..2], groups);
    println!("failover: {led} groups had new leaders {:.0?} after a pause", began.elapsed());
    Ok(())
}
