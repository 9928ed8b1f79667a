//! What a change of coordinator shows in status, and what it costs a large cluster (K26).

use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_net::Timing;
use convoy_service::{Order, Service};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

const MACHINES: usize = 6;
const NODES: usize = 72;

async fn found(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::found_crowded(seed, MACHINES, NODES / MACHINES).await;
    sleep(seconds(15.0)).await;
    cluster.heal().await;
    cluster
}

/// Gives the next one.
async fn kill_coordinator(cluster: &Cluster) -> usize {
    cluster.crash(cluster.coordinator().unwrap());
    cluster.until("another coordinates", |_| true).await;
    cluster.coordinator().unwrap()
}

#[test]
fn the_next_coordinator_stays_when_the_dead_ones_copy_is_replaced() {
    run_all(0..2, async |seed| {
        let cluster = found(seed).await;
        let heir = kill_coordinator(&cluster).await;
        for _ in 0..1_000 {
            sleep(seconds(0.1)).await;
            assert_eq!(cluster.coordinator(), Some(heir));
        }
        assert!(Cluster::is_redundant(&cluster.until("it answers", |_| true).await));
    });
}

#[test]
fn a_new_coordinator_calls_no_living_node_down() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        // By then the lead has gone to the preferred node.
        sleep(seconds(25.0)).await;
        let first = cluster.coordinator().unwrap();
        let witness = cluster.node((first + 1) % 3).unwrap();
        let watch = async |span: f64| {
            let end = Instant::now() + seconds(span);
            let mut down = BTreeSet::new();
            while Instant::now() < end {
                let nodes = witness.status().await.into_iter().flat_map(|it| it.nodes);
                down.extend(nodes.filter(|it| !it.up).map(|it| it.address));
                sleep(seconds(0.02)).await;
            }
            down
        };
        cluster.crash(first);
        assert_eq!(watch(3.0).await, BTreeSet::from([cluster.servers[first].address.clone()]));

        cluster.start(first).await;
        cluster.heal().await;
        assert_ne!(cluster.coordinator(), Some(first));
        assert_eq!(watch(25.0).await, BTreeSet::new());
        assert_eq!(cluster.coordinator(), Some(first), "the lead has returned meanwhile");
    });
}

#[test]
fn every_node_stays_connected_to_all_who_may_coordinate_next() {
    run_all(0..1, async |seed| {
        let (cluster, idle) = (found(seed).await, Timing::default().idle);
        let holders = cluster.heal().await.replicas[0].wanted.clone();
        for _ in 0..2 {
            let since = Instant::now();
            sleep(idle / 2).await;
            for node in cluster.servers.iter().filter(|it| !holders.contains(&it.address)) {
                let called = cluster.net.called_by(&node.address, since);
                assert!(holders.iter().all(|it| called.contains(it)), "{called:?} of {holders:?}");
            }
        }
    });
}

#[test]
fn a_new_coordinator_does_not_call_every_node() {
    run_all(0..2, async |seed| {
        let cluster = found(seed).await;
        let since = Instant::now();
        // No heartbeat then reaches it before it first looks for silent nodes.
        let holders = cluster.heal().await.replicas[0].wanted.clone();
        for node in cluster.servers.iter().filter(|it| !holders.contains(&it.address)) {
            let late = convoy_replica::sim::Slowness { backlog: seconds(0.25), ..<_>::default() };
            cluster.net.set_slowness(&node.address, late);
        }
        let heir = kill_coordinator(&cluster).await;
        sleep(seconds(0.3)).await;
        let called = cluster.net.called_by(&cluster.servers[heir].address, since).len();
        assert!(called < NODES * 2 / 3, "it called {called}");
    });
}

#[test]
fn a_change_of_the_topology_costs_the_coordinator_few_bytes_for_each_node() {
    run_all(0..1, async |seed| {
        let cluster = found(seed).await;
        let (status, coordinator) = (cluster.heal().await, cluster.coordinator().unwrap());
        let is_free = |at: &String| !status.replicas.iter().any(|set| set.wanted.contains(at));
        let node = status.nodes.iter().map(|it| it.address.clone()).find(is_free).unwrap();
        let before = cluster.net.bytes_sent_by(&status.coordinator);
        cluster.node(coordinator).unwrap().order(Order::Undrain { node }).await.unwrap();
        sleep(seconds(1.2)).await;
        let bytes = (cluster.net.bytes_sent_by(&status.coordinator) - before) / NODES as u64;
        assert!(bytes < 1_000, "{bytes} bytes for each node");
    });
}

/// Unlike a dead one, it refuses no connection.
#[test]
fn a_coordinator_that_is_cut_off_is_replaced_once_and_delays_no_alert_for_long() {
    run_all(0..2, async |seed| {
        let cluster = found(seed).await;
        let (clients, old) = (Clients::start(&cluster, seed), cluster.coordinator().unwrap());
        sleep(seconds(5.0)).await;
        let cut_ms = cluster.now_ms();
        cluster.net.isolate(&cluster.servers[old].address);
        sleep(seconds(5.0)).await;
        let heir = cluster.coordinator().filter(|it| *it != old).unwrap();
        for _ in 0..200 {
            sleep(seconds(0.1)).await;
            assert_eq!(cluster.coordinator(), Some(heir));
        }
        cluster.net.rejoin(&cluster.servers[old].address);
        let (record, settings) = (clients.record.clone(), cluster.charter().settings);
        promises::check(&cluster, clients).await;
        // The reader began late, so the first slices do not count.
        let seen_ms = record.lock().seen_ms.split_off(&settings.closed_at(cut_ms));
        let waits_ms = seen_ms.iter().map(|(slice, ms)| ms - settings.close_of(*slice));
        let slowest_ms = waits_ms.max().unwrap() / i64::from(cluster.charter().clock_speed);
        assert!(slowest_ms <= 10_000, "an alert took {slowest_ms} ms");
    });
}
