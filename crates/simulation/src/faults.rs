//! Random faults, from several sources at once, so that they overlap.
//!
//! Any number of machines may be down or cut off. But only one machine at a time has a wrong
//! clock, and only one loses data before the cluster has made it good: that is all that three
//! copies promise to survive.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use convoy_service::{Order, Service};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::seconds;

/// One source of faults. It undoes each before the next.
struct Nemesis<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    until: Instant,
    /// The longest rest between faults. It varies with the seed, from frantic to nearly idle.
    rest_s_max: f64,
    /// Whether each fault is confined to one machine.
    is_mild: bool,
}

pub async fn inflict(cluster: &Cluster, seed: u64, duration: Duration) {
    let mut seeds = StdRng::seed_from_u64(seed);
    let [network, processes, disks, clocks, operator, tuner] = std::array::from_fn(|_| Nemesis {
        cluster,
        random: StdRng::from_rng(&mut seeds),
        until: Instant::now() + duration,
        rest_s_max: [2.0, 8.0, 40.0][seeds.random_range(0..3)],
        is_mild: false,
    });
    futures::join!(
        network.repeat(Nemesis::break_network),
        processes.repeat(Nemesis::stop_nodes),
        disks.repeat(Nemesis::hamper_disk),
        clocks.repeat(Nemesis::bend_clock),
        operator.repeat(Nemesis::drain),
        tuner.repeat(Nemesis::change_settings),
    );
}

/// Faults of one machine at a time, with the cluster whole in between.
pub async fn inflict_singly(cluster: &Cluster, seed: u64, count: usize) {
    let random = StdRng::seed_from_u64(seed);
    let mut nemesis =
        Nemesis { cluster, random, until: Instant::now(), rest_s_max: 2.0, is_mild: true };
    for _ in 0..count {
        sleep(seconds(nemesis.random.random_range(0.0..nemesis.rest_s_max))).await;
        match nemesis.random.random_range(0..8) {
            0..3 => nemesis.break_network().await,
            3..6 => nemesis.stop_nodes().await,
            6 => nemesis.hamper_disk().await,
            _ => nemesis.bend_clock().await,
        }
        cluster.heal().await;
    }
}

pub async fn power_cut(cluster: &Cluster, victims: &[usize], lasting: Duration) {
    victims.iter().for_each(|&victim| cluster.crash(victim));
    sleep(lasting).await;
    for &victim in victims {
        cluster.start(victim).await;
    }
}

/// Does what the runbook says to when nodes have restarted beside an emptied disk, and keep waiting.
/// If no other has restarted, none may wait for that.
async fn vouch_for_others(cluster: &Cluster, victims: &[usize]) {
    loop {
        sleep(seconds(30.0)).await;
        let others = (0..cluster.servers.len()).filter(|server| !victims.contains(server));
        if !others.clone().any(|server| cluster.servers[server].has_ended.load(Relaxed)) {
            continue;
        }
        for node in Vec::from_iter(others.filter_map(|server| cluster.node(server))) {
            if node.health().problems.iter().any(|problem| problem.contains("trust-disk")) {
                node.order(Order::TrustDisk).await.unwrap();
            }
        }
    }
}

impl Nemesis<'_> {
    async fn repeat(mut self, fault: impl AsyncFn(&mut Self)) {
        loop {
            let next = Instant::now() + seconds(self.random.random_range(0.0..self.rest_s_max));
            if next > self.until {
                return;
            }
            tokio::time::sleep_until(next).await;
            fault(&mut self).await;
        }
    }

    /// The order may be lost with its node, or be taken although its answer is lost.
    async fn change_settings(&mut self) {
        let choices: [(&str, &[f64]); 7] = [
            ("radius_m", &[40.0, 60.0, 130.0]),
            ("group_size", &[3.0, 5.0]),
            ("duration_ms", &[3e4, 5e4, 8e4, 1e5]),
            ("crowd_above", &[6.0, 50.0]),
            ("rejudge_slices", &[0.0, 1.0, 2.0]),
            ("linger_slices", &[0.0, 1.0, 3.0]),
            ("warning_slices", &[0.0, 4.0]),
        ];
        let chosen = Vec::from_iter(choices.choose_multiple(&mut self.random, 2));
        let values = chosen
            .iter()
            .map(|(name, of)| (name.to_string(), *of.choose(&mut self.random).unwrap()));
        let order = Order::Set { values: values.collect(), from_slice: None };
        if let Some(node) = self.cluster.nodes().choose(&mut self.random) {
            tokio::time::timeout(seconds(2.0), node.order(order)).await.ok();
        }
    }

    /// Most faults are brief. A few outlast the log, and a very few the steward's patience.
    fn lasting(&mut self) -> Duration {
        let longest_s = match self.random.random_range(0..100) {
            0..35 => 0.5,
            35..85 => 4.0,
            85..98 => 30.0,
            _ => 90.0,
        };
        seconds(self.random.random_range(0.0..longest_s))
    }

    /// Any server, but most often the coordinator's.
    fn victim(&mut self) -> usize {
        let any = self.random.random_range(0..self.cluster.servers.len());
        self.cluster.coordinator().filter(|_| self.random.random_bool(0.3)).unwrap_or(any)
    }

    /// The servers of one machine.
    fn victims(&mut self) -> Vec<usize> {
        self.cluster.on(self.cluster.servers[self.victim()].machine)
    }

    async fn break_network(&mut self) {
        let (net, servers) = (&self.cluster.net, &self.cluster.servers);
        let cut = |from: &[usize], to: &[usize]| {
            for (from, to) in from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to))) {
                net.cut(&servers[from].address, &servers[to].address);
            }
        };
        let (one, two) = (self.victims(), self.victims());
        let rest: Vec<_> = (0..servers.len()).filter(|index| !one.contains(index)).collect();
        match self.random.random_range(0..if self.is_mild { 5 } else { 8 }) {
            0 | 1 => one.iter().for_each(|&index| net.isolate(&servers[index].address)),
            2 => cut(&one, &two),
            3 => cut(&one, &rest),
            4 => cut(&rest, &one),
            5 => {
                let (left, right): (Vec<_>, Vec<_>) =
                    (0..servers.len()).partition(|_| self.random.random());
                cut(&left, &right);
                cut(&right, &left);
            }
            6 => net.set_loss(0.05),
            _ => net.set_delay(seconds(0.001)..=seconds(0.12)),
        }
        sleep(self.lasting()).await;
        net.heal();
        net.set_loss(0.0);
        net.set_delay(seconds(0.001)..=seconds(0.002));
    }

    async fn stop_nodes(&mut self) {
        let (cluster, lasting) = (self.cluster, self.lasting());
        let mut victims = self.victims();
        match self.random.random_range(0..9) {
            0 => victims = vec![self.victim()],
            1 => (),
            2 | 3 if self.is_mild => (),
            2 => victims.extend(self.victims()),
            3 => victims = (0..cluster.servers.len()).collect(),
            4 => drop(futures::future::join_all(victims.iter().map(|&at| cluster.stop(at))).await),
            5 => {
                victims.iter().for_each(|&at| cluster.doom(at, self.random.random_range(0..200)));
                sleep(seconds(1.0)).await;
            }
            _ => return self.lose_data(&victims, lasting).await,
        }
        victims.sort_unstable();
        victims.dedup();
        power_cut(cluster, &victims, lasting).await;
    }

    /// Brings a machine back with empty, old or damaged disks, and waits for it to be made good.
    async fn lose_data(&mut self, victims: &[usize], lasting: Duration) {
        let (cluster, random) = (self.cluster, &mut self.random);
        let old: Vec<_> = victims.iter().map(|&at| cluster.servers[at].disk.image()).collect();
        sleep(lasting).await;
        let mut is_emptied = false;
        for (&victim, old) in victims.iter().zip(&old) {
            cluster.crash(victim);
            let disk = &cluster.servers[victim].disk;
            let kind = random.random_range(0..3);
            is_emptied |= kind != 1;
            match kind {
                0 => disk.wipe(),
                1 => disk.roll_back(old),
                _ => {
                    let files = disk.files().into_iter().filter(|(_, size)| *size > 0);
                    let (path, size) = files.choose(random).unwrap();
                    disk.flip_bit(&path, random.random_range(0..size));
                }
            }
            cluster.start(victim).await;
        }
        sleep(seconds(2.0)).await;
        // The other faults may keep it from healing for as long as they go on.
        let patience = self.until.saturating_duration_since(Instant::now())
            + seconds(if self.is_mild { 90.0 } else { 180.0 });
        tokio::select! {
            biased;
            _ = cluster.within(patience, "the lost data is made good", Cluster::is_redundant) => {}
            () = vouch_for_others(cluster, victims), if is_emptied && !self.is_mild => {}
        }
        cluster.servers.iter().for_each(|server| server.has_ended.store(false, Relaxed));
    }

    async fn hamper_disk(&mut self) {
        let server = &self.cluster.servers[self.victim()];
        match self.random.random_range(0..3) {
            0 => server.disk.set_delay(seconds(0.001)..=seconds(0.2)),
            1 => server.disk.set_delay(seconds(0.05)..=seconds(2.0)),
            _ => server.disk_nearly_full.store(true, Relaxed),
        }
        sleep(self.lasting()).await;
        server.disk.set_delay(seconds(0.001)..=seconds(0.003));
        server.disk_nearly_full.store(false, Relaxed);
    }

    async fn bend_clock(&mut self) {
        let (cluster, victims) = (self.cluster, self.victims());
        let set = |error_ms| {
            victims
                .iter()
                .for_each(|&at| cluster.servers[at].clock_error_ms.store(error_ms, Relaxed));
        };
        for _ in 0..self.random.random_range(1..3) {
            set(*[-3_600_000, -2_000, -700, 700, 20_000, 3_600_000]
                .choose(&mut self.random)
                .unwrap());
            sleep(self.lasting()).await;
        }
        set(0);
        if !self.is_mild {
            // A peer that is cut off carries a reading forward for five seconds, still wrong.
            sleep(seconds(6.0)).await;
        }
    }

    /// Keeps copies on the move, where there is a node to take them.
    async fn drain(&mut self) {
        let address = self.cluster.servers[self.victim()].address.clone();
        self.order(Order::Drain { node: address.clone() }).await;
        sleep(self.lasting()).await;
        self.order(Order::Undrain { node: address }).await;
    }

    async fn order(&mut self, order: Order) {
        for _ in 0..600 {
            if let Some(node) = self.cluster.nodes().choose(&mut self.random)
                && node.order(order.clone()).await.is_ok()
            {
                return;
            }
            sleep(seconds(0.5)).await;
        }
        panic!("the cluster never took {order:?}");
    }
}
