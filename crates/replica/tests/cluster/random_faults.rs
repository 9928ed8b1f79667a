//! Faults drawn from a seed, under load, followed by healing and a demand for everything back.
//!
//! At most one disk at a time has lost data. Anything else may happen to any number of nodes.
//! Only an emptied disk beside a restarted copy may leave the group in need of an operator.
//! `CONVOY_SEEDS=100..2000` chooses other seeds.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_replica::sim::DiskImage;
use futures::FutureExt;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{BULK_BYTES, Cluster, address, ms};

pub const NODES: usize = 5;

/// Proposes at every node that believes it leads, and checks that reads there are never stale.
pub async fn client(cluster: Arc<Cluster>, node: usize, sizes: &[usize], pause: Duration) {
    for &bytes in sizes.iter().cycle() {
        sleep(pause).await;
        let Some(process) = cluster.running(node) else { continue };
        if cluster.propose(&process.replica, bytes).await.is_ok() {
            sleep(ms(20)).await;
        }
        let committed = cluster.history.commands.lock().len();
        if process.replica.read_barrier().await.is_ok() {
            assert!(process.ledger.commands.lock().len() >= committed, "a stale read");
        }
    }
}

pub struct Storm {
    pub cluster: Arc<Cluster>,
    pub random: StdRng,
    pub voters: Vec<usize>,
    images: Vec<DiskImage>,
    /// The voters at the last healing.
    former: Vec<usize>,
    /// The node whose disk has been emptied since then, and those that have restarted.
    emptied: Option<usize>,
    restarted: Vec<usize>,
}

impl Storm {
    pub fn new(cluster: Arc<Cluster>, seed: u64, voters: Vec<usize>) -> Self {
        let images = cluster.disks.iter().map(|disk| disk.image()).collect();
        let (random, former) = (StdRng::seed_from_u64(seed), voters.clone());
        Self { cluster, random, voters, images, former, emptied: None, restarted: Vec::new() }
    }

    pub async fn passing_fault(&mut self) {
        let Self { cluster, random, .. } = self;
        let leader = cluster.leading().filter(|_| random.random());
        let node = leader.unwrap_or_else(|| random.random_range(0..NODES));
        let other = random.random_range(0..NODES);
        match random.random_range(0..14) {
            0 => cluster.crash(node),
            1 | 2 => self.restart(node).await,
            3 => cluster.net.isolate(&address(node)),
            4 | 5 => cluster.net.cut(&address(node), &address(other)),
            6 | 7 => cluster.net.heal(),
            8 => cluster.net.set_loss([0.0, 0.02, 0.2][random.random_range(0..3)]),
            9 => cluster.net.set_delay(ms(1)..=ms(random.random_range(1..120))),
            10 => cluster.disks[node].set_delay(ms(1)..=ms(random.random_range(1..300))),
            11 => cluster.disks[node].fail_after(random.random_range(0..40)),
            12 => {
                if let Some(process) = cluster.running(node) {
                    process.replica.hand_over(cluster.id(other)).await;
                }
            }
            _ => self.images[node] = cluster.disks[node].image(),
        }
    }

    pub async fn restart(&mut self, node: usize) {
        self.restarted.push(node);
        let id = self.cluster.id(node);
        self.cluster.restart(node).await;
        assert_eq!(self.cluster.id(node), id, "a torn write is not damage");
    }

    pub async fn lose_data(&mut self) {
        let node = self.voters[self.random.random_range(0..self.voters.len())];
        let disk = &self.cluster.disks[node];
        self.cluster.crash(node);
        match self.random.random_range(0..4) {
            0 => disk.wipe(),
            1 => {
                let files = Vec::from_iter(disk.files().into_iter().filter(|(_, size)| *size > 0));
                let (path, size) = &files[self.random.random_range(0..files.len())];
                disk.flip_bit(path, self.random.random_range(0..*size));
            }
            _ => disk.roll_back(&self.images[node]),
        }
        let id = self.cluster.id(node);
        self.cluster.start(node).await;
        if self.cluster.id(node) != id {
            (self.images[node], self.emptied) = (disk.image(), Some(node));
        }
    }

    /// Trusts the disks, as the runbook says to if a group stays without a leader beside an empty one.
    async fn call_the_operator(&self) {
        let groups = [std::slice::from_ref(&self.cluster), &self.cluster.siblings].concat();
        // Answers from before the faults may keep a leader in office for a moment.
        sleep(ms(1_000)).await;
        for _ in 0..100 {
            if groups.iter().all(|group| group.leading().is_some()) {
                return;
            }
            sleep(ms(100)).await;
        }
        println!("an operator was needed");
        (0..NODES).for_each(|node| self.cluster.process(node).host.trust_disk());
    }

    pub async fn begin_moving_to(&mut self, count: usize) {
        self.voters = sample(&mut self.random, NODES, count).into_vec();
        let Some(leader) = self.cluster.leading() else { return };
        let (replica, voters) = (self.cluster.replica(leader), self.cluster.members(&self.voters));
        drop(timeout(ms(self.random.random_range(0..600)), replica.reconfigure(voters)).await);
    }

    /// Ends every fault, and starts every node.
    pub async fn calm(&mut self) {
        let cluster = self.cluster.clone();
        cluster.net.heal();
        cluster.net.set_loss(0.0);
        cluster.net.set_delay(ms(1)..=ms(2));
        for node in 0..NODES {
            cluster.disks[node].set_delay(ms(1)..=ms(3));
            cluster.disks[node].fail_after(u32::MAX);
        }
        sleep(ms(400)).await;
        for node in 0..NODES {
            let failure = cluster.running(node).map(|process| process.host.failed().now_or_never());
            if let Some(Some(cause)) = &failure {
                assert!(cause.contains("input/output error"), "{cause}");
            }
            if failure != Some(None) {
                self.restart(node).await;
            }
        }
    }

    pub async fn heal(&mut self) {
        self.calm().await;
        let former = std::mem::replace(&mut self.former, self.voters.clone());
        let mut restarted = std::mem::take(&mut self.restarted);
        restarted.retain(|node| former.contains(node) || self.voters.contains(node));
        if self.emptied.take().is_some_and(|emptied| restarted.iter().any(|it| *it != emptied)) {
            self.call_the_operator().await;
        }
        let cluster = &self.cluster;
        cluster.reconfigure(&self.voters).await;
        cluster.assert_whole(&self.voters).await;
        for node in (0..NODES).filter(|node| !self.voters.contains(node)) {
            if self.random.random() {
                let host = cluster.process(node).host;
                host.discard(cluster.group).await;
                cluster.start_replica(node, host).await;
            }
        }
    }
}

async fn storm(seed: u64) -> Vec<u64> {
    let cluster = Cluster::found(seed, 3, NODES).await;
    let mut storm = Storm::new(cluster.clone(), seed, vec![0, 1, 2]);
    let client = |node| client(cluster.clone(), node, &[BULK_BYTES, BULK_BYTES, 8], ms(10));
    let mut clients = JoinSet::from_iter((0..NODES).map(client));
    for _ in 0..4 {
        let (loss_step, move_step) =
            (storm.random.random_range(0..16), storm.random.random_range(0..20));
        for step in 0..12 {
            if step == loss_step {
                storm.lose_data().await;
            } else if step == move_step {
                let count = [3, 3, 4, 5][storm.random.random_range(0..4)];
                storm.begin_moving_to(count).await;
            } else {
                storm.passing_fault().await;
            }
            sleep(ms(storm.random.random_range(0..900))).await;
        }
        storm.heal().await;
    }
    assert!(clients.try_join_next().is_none(), "a client saw something wrong");
    cluster.history.commands.lock().clone()
}

pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("CONVOY_SEEDS") else { return usual };
    let (first, end) = seeds.split_once("..").expect("CONVOY_SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn nothing_applied_is_ever_lost_and_replicas_agree() {
    for seed in seeds(0..60) {
        convoy_replica::sim::run(seed, storm(seed));
    }
}

#[test]
#[cfg(tokio_unstable)]
fn a_seed_replays() {
    for seed in 0..5 {
        let history = || convoy_replica::sim::run(seed, storm(seed));
        assert_eq!(history(), history());
    }
}
