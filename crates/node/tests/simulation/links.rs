//! Links between some machines are cut or congested, while every log keeps a majority in touch.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_replica::sim::Slowness;
use convoy_service::Service;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::{Answer, Clients};
use crate::{promises, seconds};

const ALERT_MS_MAX: i64 = 5_000;
const STALL: Duration = Duration::from_secs(3);
const LASTING: Duration = Duration::from_secs(25);

/// Each link between the nodes of one machine and those of some others, in both directions.
fn links<'a>(cluster: &'a Cluster, one: usize, others: &[usize]) -> Vec<(&'a str, &'a str)> {
    let on = |machine| cluster.on(machine).into_iter().map(|it| &*cluster.servers[it].address);
    let far = others.iter().flat_map(|other| on(*other));
    far.flat_map(|far| on(one).flat_map(move |near| [(near, far), (far, near)])).collect()
}

/// Fixes for every shard.
fn probes(cluster: &Cluster, index: usize) -> FixBatch {
    let mut batch = FixBatch::default();
    for vehicle in 0..24 {
        let point = Point { lat_e7: 1_000_000 * (vehicle + 1), lon_e7: 1_000_000 * index as i32 };
        let vehicle = format!("probe{index}-{vehicle}");
        batch.push(vehicle.as_bytes(), &Fix::new(cluster.now_ms(), point)).unwrap();
    }
    batch
}

/// The longest that a node saved no whole request.
async fn longest_stall(cluster: &Cluster, clients: &Clients, index: usize) -> Duration {
    let (node, began) = (cluster.node(index).unwrap(), Instant::now());
    let (mut saved_at, mut longest) = (began, Duration::ZERO);
    while began.elapsed() < LASTING {
        let batch = probes(cluster, index);
        let verdicts = node.ingest("", batch.clone()).await.verdicts;
        let answers = batch.iter().zip(&verdicts).map(|((vehicle, fix), &verdict)| Answer {
            vehicle: vehicle.to_vec(),
            fix,
            verdict,
            answered_ms: cluster.now_ms(),
        });
        clients.record.lock().answers.extend(answers);
        longest = longest.max(saved_at.elapsed());
        if !verdicts.contains(&Verdict::Retry) {
            saved_at = Instant::now();
        }
        sleep(seconds(0.2)).await;
    }
    longest
}

/// Alerts and every node's ingest must be on time while `fault` acts, and every answer right.
async fn endure(cluster: Arc<Cluster>, seed: u64, fault: impl AsyncFn(&Cluster, usize)) {
    let clients = Clients::start(&cluster, seed);
    cluster.heal().await;
    sleep(seconds(4.0 + seed as f64 * 0.37 % 2.0)).await;
    let coordinator = cluster.servers[cluster.coordinator().unwrap()].machine;
    let stalls =
        join_all((0..cluster.servers.len()).map(|index| longest_stall(&cluster, &clients, index)));
    let (stalls, ()) = join(stalls, fault(&cluster, coordinator)).await;
    let summary = promises::check(&cluster, clients).await;
    println!("seed {seed}: alert {} ms, stalls {stalls:?}", summary.slowest_alert_ms);
    assert!(summary.slowest_alert_ms <= ALERT_MS_MAX, "{summary:?}");
    assert!(stalls.iter().all(|stall| *stall <= STALL), "ingest stalled for {stalls:?}");
}

async fn cut(cluster: &Cluster, one: usize, others: &[usize]) {
    links(cluster, one, others).into_iter().for_each(|(from, to)| cluster.net.cut(from, to));
    sleep(LASTING).await;
    cluster.net.heal();
}

/// Each pair of the other four machines has its turn.
#[test]
fn a_coordinator_that_is_cut_off_from_two_peers_holds_up_nothing() {
    run_all(0..12, async |seed| {
        let pair = [[1, 2], [1, 3], [1, 4], [2, 3], [2, 4], [3, 4]][seed as usize % 6];
        let fault = async |cluster: &Cluster, coordinator: usize| {
            cut(cluster, coordinator, &pair.map(|step| (coordinator + step) % 5)).await;
        };
        endure(Cluster::found(seed, 5).await, seed, fault).await;
    });
}

/// The two have more nodes than an attempt can do without.
#[test]
fn a_cut_between_two_large_machines_holds_up_nothing() {
    run_all(0..9, async |seed| {
        let small = seed as usize % 3;
        let large = [(small + 1) % 3, (small + 2) % 3];
        let machines = (0..3).chain(large.repeat(3)).collect();
        let fault = async |cluster: &Cluster, _| cut(cluster, large[0], &large[1..]).await;
        endure(Cluster::found_uneven(seed, machines).await, seed, fault).await;
    });
}

/// A queue fills, so that the delay grows and no silence comes. Or the link carries too little.
#[test]
fn a_congested_link_holds_up_nothing() {
    run_all(0..27, async |seed| {
        let (machines, nodes_each) = [(3, 1), (5, 1), (3, 3)][seed as usize % 3];
        let (one, other) = [(0, 1), (0, 2), (1, 2)][seed as usize / 3 % 3];
        let slowness = |step: u32| match seed / 9 {
            0 => Slowness { bytes_per_s: 1_500.0, ..Slowness::default() },
            kind => {
                let delay = Duration::from_millis([0, 10, 40][kind as usize]) * step;
                Slowness { delay: delay..=delay, ..Slowness::default() }
            }
        };
        let fault = async |cluster: &Cluster, coordinator: usize| {
            let ends = [one, other].map(|step| (coordinator + step) % machines);
            let set = |slowness: Slowness| {
                for (from, to) in links(cluster, ends[0], &ends[1..]) {
                    cluster.net.set_link_slowness(from, to, slowness.clone());
                }
            };
            for step in 0..250 {
                set(slowness(step.min(80)));
                sleep(LASTING / 250).await;
            }
            set(Slowness::default());
        };
        endure(Cluster::found_crowded(seed, machines, nodes_each).await, seed, fault).await;
    });
}

/// The slow machine has taken the call, and its answer is on the way for longer than a gateway waits.
#[test]
fn fixes_that_are_stuck_with_a_slow_machine_go_to_its_successors() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (gateway, slow) = (cluster.node(seed as usize % 3).unwrap(), (seed as usize + 1) % 3);
        sleep(seconds(15.0)).await;
        assert_eq!(gateway.ingest("", probes(&cluster, 0)).await.verdicts, [Verdict::Saved; 24]);
        crate::slowness::set(&cluster, slow, Some(crate::slowness::Kind::Delay { ms: 5_000 }));
        assert_eq!(gateway.ingest("", probes(&cluster, 1)).await.verdicts, [Verdict::Saved; 24]);
    });
}

/// A narrow uplink is shared by connection. So the one with the logs' messages and the handover fills,
/// while the machine answers every pulse at once.
#[test]
fn a_leader_whose_own_connections_fill_is_replaced_though_it_answers_promptly() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (gateway, slow) = (cluster.node(seed as usize % 3).unwrap(), (seed as usize + 1) % 3);
        sleep(seconds(15.0)).await;
        // Batches come so often that the leader's messages never pause, however late they are.
        let send = async |step: u32| {
            sleep(seconds(0.01) * step).await;
            let slowness = Slowness { backlog: seconds(0.02) * step, ..Slowness::default() };
            cluster.net.set_slowness(&cluster.servers[slow].address, slowness);
            let (batch, sent) = (probes(&cluster, step as usize), Instant::now());
            while gateway.ingest("", batch.clone()).await.verdicts.contains(&Verdict::Retry) {
                sleep(seconds(0.1)).await;
            }
            sent.elapsed()
        };
        let stall = join_all((0..200).map(send)).await.into_iter().max().unwrap();
        println!("seed {seed}: ingest stalled for {stall:?}");
        assert!(stall <= seconds(1.2));
    });
}

/// The way round takes two long round trips, and yet the coordinator is too near to count as slow.
#[test]
fn a_cut_between_distant_sites_is_gone_round() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 5).await;
        let set = |cluster: &Cluster, one, others: &[usize], ms| {
            let delay = Duration::from_millis(ms)..=Duration::from_millis(ms);
            for (from, to) in links(cluster, one, others) {
                let slowness = Slowness { delay: delay.clone(), ..Slowness::default() };
                cluster.net.set_link_slowness(from, to, slowness);
            }
        };
        (0..5).for_each(|one| set(&cluster, one, &Vec::from_iter(0..one), 48));
        let (node, far) = (cluster.node(0).unwrap(), [3, 4]);
        cluster.heal().await;
        let coordinator = cluster.coordinator().unwrap();
        set(&cluster, coordinator, &Vec::from_iter((0..3).filter(|it| *it != coordinator)), 108);
        let lag = async {
            sleep(LASTING - seconds(1.0)).await;
            let published = node.health().published.unwrap();
            cluster.charter().settings.closed_at(cluster.now_ms()) - published
        };
        let _clients = Clients::start(&cluster, seed);
        let (lag, ()) = join(lag, cut(&cluster, coordinator, &far)).await;
        // Five slices are 10 s, and there is less time for each than on a real clock.
        assert!(lag < 8, "the alerts are {lag} slices behind");
    });
}
