//! Zones, five copies, blackouts and new addresses, on machines in three zones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_service::{ClusterStatus, Order, Service};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::stories::until_close;
use crate::traffic::Clients;
use crate::{promises, seconds};

const ALERT_MS_MAX: i64 = 2_000;
/// A fix that is sent longer before its close counts as timely.
const STALL_MS_MAX: i64 = 3_000;

async fn nine(seed: u64, count: usize) -> (Arc<Cluster>, Clients) {
    let cluster = Cluster::found_in_zones(seed, 9, 9).await;
    let clients = Clients::start(&cluster, seed);
    cluster.node(0).unwrap().order(Order::Copies { count }).await.unwrap();
    assert!(cluster.heal().await.replicas.iter().all(|set| set.current.len() == count));
    (cluster, clients)
}

async fn check_in_time(cluster: &Cluster, clients: Clients) {
    let summary = promises::check(cluster, clients).await;
    let (alert_ms, stall_ms) = (summary.slowest_alert_ms, summary.longest_stall_ms);
    println!("slowest alert {alert_ms} ms, longest stall {stall_ms} ms");
    assert!(alert_ms < ALERT_MS_MAX && stall_ms < STALL_MS_MAX);
}

fn survives_any_zone(status: &ClusterStatus) -> bool {
    status.zones.len() == 3 && status.zones.iter().all(|zone| zone.loss_would_stop.is_empty())
}

fn wanted(status: ClusterStatus) -> Vec<BTreeSet<String>> {
    status.replicas.into_iter().map(|set| BTreeSet::from_iter(set.wanted)).collect()
}

#[test]
fn alerts_go_on_while_the_coordinators_zone_is_dead_paused_or_cut_off() {
    run_all(6..12, async |seed| {
        let (cluster, clients) = nine(seed, [3, 5][seed as usize % 2]).await;
        let before = cluster.heal().await;
        assert!(survives_any_zone(&before));
        let zone = cluster.coordinator().unwrap() % 3;
        let (inside, outside): (Vec<_>, Vec<_>) = (0..9).partition(|server| server % 3 == zone);
        let address = |server: usize| &cluster.servers[server].address;
        until_close(&cluster, 0).await;
        for &server in &inside {
            match seed % 3 {
                0 => cluster.crash(server),
                1 => cluster.net.isolate(address(server)),
                _ => outside.iter().for_each(|&other| {
                    cluster.net.cut(address(server), address(other));
                    cluster.net.cut(address(other), address(server));
                }),
            }
        }
        sleep(seconds(if seed % 3 == 0 { 70.0 } else { 15.0 })).await;
        let during = cluster.node(outside[0]).unwrap().status().await.unwrap();
        assert_eq!(during.zones.iter().filter(|it| it.loss_would_stop.is_empty()).count(), 1);
        assert_eq!(wanted(during), wanted(before), "nothing is copied");
        cluster.net.heal();
        for server in inside.into_iter().filter(|_| seed % 3 == 0) {
            cluster.start(server).await;
        }
        check_in_time(&cluster, clients).await;
    });
}

#[test]
fn labels_on_a_running_cluster_part_the_copies() {
    run_all(6..8, async |seed| {
        let cluster = Cluster::found_together(seed, 9).await;
        let clients = Clients::start(&cluster, seed);
        // By their names, these are the teams.
        for (server, machine) in cluster.servers.iter().enumerate() {
            *machine.zone.lock() = Some(format!("zone-{}", server % 3));
            cluster.stop(server).await;
            cluster.start(server).await;
            cluster.heal().await;
        }
        assert!(survives_any_zone(&cluster.heal().await));
        check_in_time(&cluster, clients).await;
    });
}

#[test]
fn with_five_copies_any_two_may_die_pause_or_lose_their_disks() {
    run_all(6..12, async |seed| {
        let (cluster, clients) = nine(seed, 5).await;
        for log in 0..2 {
            let holders = cluster.heal().await.replicas.remove(log).wanted;
            let find =
                |rank: usize| cluster.servers.iter().position(|it| it.address == holders[rank]);
            let pair = [0, 1 + seed as usize % 4].map(|rank| find(rank).unwrap());
            until_close(&cluster, 0).await;
            if seed % 3 == 0 {
                pair.iter().for_each(|at| cluster.net.isolate(&cluster.servers[*at].address));
                sleep(seconds(6.0)).await;
                cluster.net.heal();
                continue;
            }
            // As when one dies during a rolling restart.
            cluster.stop(pair[1]).await;
            cluster.crash(pair[0]);
            for server in pair.into_iter().rev() {
                sleep(seconds(4.0)).await;
                if seed % 3 == 1 {
                    cluster.servers[server].disk.wipe();
                }
                cluster.start(server).await;
            }
        }
        cluster.heal().await;
        cluster.node(0).unwrap().order(Order::Copies { count: 3 }).await.unwrap();
        assert!(Cluster::is_redundant(&cluster.heal().await));
        check_in_time(&cluster, clients).await;
    });
}

#[test]
fn five_copies_need_five_machines() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        for (count, why) in [(5, "need 5 machines"), (4, "allowed: 3 or 5")] {
            let refusal =
                cluster.node(0).unwrap().order(Order::Copies { count }).await.unwrap_err();
            assert!(refusal.to_string().contains(why), "{refusal}");
        }
    });
}

#[test]
fn a_blackout_that_costs_a_machine_needs_one_order_and_with_five_copies_none() {
    run_all(6..12, async |seed| {
        let copies = [3, 5][seed as usize % 2];
        let (cluster, clients) = nine(seed, copies).await;
        let dead = cluster.coordinator().unwrap();
        sleep(seconds(10.0 + 0.3 * seed as f64)).await;
        (0..9).for_each(|server| cluster.crash(server));
        cluster.net.isolate(&cluster.servers[dead].address);
        sleep(seconds(10.0)).await;
        for server in (0..9).filter(|server| *server != dead) {
            cluster.start(server).await;
        }
        if copies == 3 {
            sleep(seconds(5.0)).await;
            let problems = cluster.nodes().into_iter().flat_map(|node| node.health().problems);
            assert!(String::from_iter(problems).contains("trust-disk --all --accept-loss"));
            cluster.node(8).unwrap().order(Order::TrustDisks).await.unwrap();
        }
        let began = Instant::now();
        cluster.within(seconds(10.0), "alerts are up to date", |it| it.lag_slices == 0).await;
        println!("{copies} copies: up to date after {:?}", began.elapsed());
        cluster.net.heal();
        cluster.start(dead).await;
        promises::check(&cluster, clients).await
    });
}

/// How many of 40 vehicles can save a fix now.
async fn count_saved(cluster: &Cluster) -> usize {
    let mut batch = FixBatch::default();
    for number in 0..40 {
        let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 100_000 * number, lon_e7: 1 });
        batch.push(format!("probe{number}").as_bytes(), &fix).unwrap();
    }
    let verdicts = cluster.node(0).unwrap().ingest("", batch).await.verdicts;
    verdicts.iter().filter(|verdict| **verdict == Verdict::Saved).count()
}

#[test]
fn healthy_shards_go_on_saving_beside_a_stuck_one_while_memory_allows() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 6, 6).await;
        [3, 4].into_iter().for_each(|server| cluster.kill(server));
        let at_first = count_saved(&cluster).await;
        assert!((1..40).contains(&at_first));
        sleep(seconds(80.0)).await;
        assert_eq!(count_saved(&cluster).await, at_first);
        cluster.servers.iter().for_each(|it| it.memory_bytes.store(u64::MAX / 4 * 3, Relaxed));
        sleep(seconds(10.0)).await;
        assert_eq!(count_saved(&cluster).await, 0);
    });
}

#[test]
fn the_slices_that_a_stuck_shard_has_held_back_are_worked_off_quickly() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 6, 6).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(30.0)).await;
        [3, 4].into_iter().for_each(|server| cluster.kill(server));
        sleep(seconds(200.0)).await;
        cluster.until("100 slices are overdue", |it| it.lag_slices >= 100).await;
        // A healthy shard's copy must read all of them back.
        cluster.kill(2);
        for server in 2..5 {
            cluster.start(server).await;
        }
        let began = Instant::now();
        cluster.within(seconds(20.0), "alerts are up to date", |it| it.lag_slices == 0).await;
        println!("worked off in {:?}", began.elapsed());
        promises::check(&cluster, clients).await
    });
}

/// Stops the nodes on some servers, and starts each with its disk on another.
async fn relocate(cluster: &Cluster, moves: &[(usize, usize)]) {
    moves.iter().for_each(|(from, _)| cluster.crash(*from));
    let images = Vec::from_iter(moves.iter().map(|(from, _)| cluster.servers[*from].disk.image()));
    for ((_, to), image) in moves.iter().zip(images) {
        cluster.servers[*to].disk.roll_back(&image);
        cluster.start(*to).await;
        sleep(seconds(2.0)).await;
    }
}

fn ids(status: ClusterStatus) -> BTreeSet<String> {
    status.nodes.into_iter().map(|node| node.id).collect()
}

#[test]
fn each_node_in_turn_takes_the_address_that_the_last_has_left() {
    run_all(6..9, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 7, 6).await;
        let (clients, before) = (Clients::start(&cluster, seed), ids(cluster.heal().await));
        for step in [(0, 6), (3, 0), (6, 3)] {
            relocate(&cluster, &[step]).await;
            assert_eq!(
                ids(cluster.within(seconds(10.0), "it is whole", Cluster::is_whole).await),
                before
            );
        }
        check_in_time(&cluster, clients).await;
    });
}

#[test]
fn all_nodes_return_under_each_others_addresses_or_under_new_ones() {
    run_all(6..12, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 12, 6).await;
        let (clients, before) = (Clients::start(&cluster, seed), ids(cluster.heal().await));
        let (first, turn) = (6 * (seed as usize % 2), seed as usize / 2);
        *cluster.seeds.lock() = first..first + 3;
        relocate(&cluster, &Vec::from_iter((0..6).map(|at| (at, first + (at + turn) % 6)))).await;
        cluster.within(seconds(10.0), "alerts are up to date", |it| it.lag_slices == 0).await;
        assert_eq!(ids(cluster.heal().await), before);
        promises::check(&cluster, clients).await
    });
}

#[test]
fn a_copy_of_a_running_nodes_disk_does_not_start() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 4, 3).await;
        let before = wanted(cluster.heal().await);
        cluster.servers[3].disk.roll_back(&cluster.servers[0].disk.image());
        cluster.start(3).await;
        cluster.doom(3, u32::MAX);
        assert!(cluster.node(3).unwrap().failed().await.contains("is a copy of"));
        assert_eq!(wanted(cluster.heal().await), before);
    });
}
