//! Nodes that have more work than they can do in time.

use std::time::Duration;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_replica::sim::{Processor, Slowness};
use convoy_service::Service;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// Sends so many fixes a second, whatever the answers. Returns how many were saved.
async fn flood(cluster: &Cluster, fixes_per_s: i32, span_s: i32) -> usize {
    let mut requests = tokio::task::JoinSet::new();
    for node in cluster.nodes().into_iter().cycle().take(10 * span_s as usize) {
        let mut batch = FixBatch::default();
        for row in 0..fixes_per_s / 10 {
            let point = Point { lat_e7: 50_000 * (row / 100), lon_e7: 100_000_000 };
            let fix = Fix::new(cluster.now_ms() - i64::from(row % 100), point);
            batch.push(format!("flood{}", row / 100).as_bytes(), &fix).unwrap();
        }
        requests.spawn(async move { node.ingest("", batch).await.verdicts });
        sleep(seconds(0.1)).await;
    }
    requests.join_all().await.into_iter().flatten().filter(|it| *it == Verdict::Saved).count()
}

/// Batches stay in a shard's queue after their gateways have given up. The hold after a close drains only
/// some of it.
#[test]
#[should_panic(expected = "F221")]
fn open_f221_a_flood_of_slow_shards_leaves_no_queue_for_a_seal_to_wait_behind() {
    let saved = run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.servers.iter().for_each(|it| *it.job_delay.lock() = seconds(0.25));
        (flood(&cluster, 100_000, 8).await, flood(&cluster, 100_000, 8).await)
    });
    let (at_first, later) = saved[0];
    assert!(at_first < 400_000, "it is no overload");
    assert!(
        later > at_first * 9 / 10,
        "F221: {at_first} fixes were saved at first, and then {later}"
    );
}

/// Every reading of a clock is then over half a second wide.
#[test]
fn slices_close_although_no_answer_is_ever_prompt() {
    let published = run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        cluster.net.set_delay(seconds(0.26)..=seconds(0.26));
        sleep(seconds(30.0)).await;
        let before = clients.record.lock().seen_ms.len();
        sleep(seconds(30.0)).await;
        clients.record.lock().seen_ms.len() - before
    });
    assert!(published[0] > 0, "no slice was published in 30 s");
}

/// Three nodes that share too little of a core: every job and every message waits for its turn.
#[test]
#[should_panic(expected = "T10")]
fn open_t10_a_slow_machine_stalls_no_ingest_although_all_nodes_are_starved() {
    let stalls_ms = |more_s: f64| {
        run_all(0..12, async |seed| {
            let cluster = Cluster::found(seed, 3).await;
            let (clients, turn) = (Clients::start(&cluster, seed), seconds(0.25));
            let starve = |turn| {
                cluster.net.set_delay(seconds(0.001)..=seconds(0.001) + turn);
                cluster.servers.iter().for_each(|it| *it.job_delay.lock() = turn);
            };
            starve(turn);
            sleep(seconds(10.0)).await;
            let slow = &cluster.servers[cluster.coordinator().unwrap_or(0)].address;
            let delay = seconds(more_s)..=seconds(more_s);
            cluster.net.set_slowness(slow, Slowness { delay, ..Slowness::default() });
            sleep(seconds(30.0)).await;
            cluster.net.set_slowness(slow, Slowness::default());
            starve(seconds(0.0));
            promises::check(&cluster, clients).await.longest_stall_ms
        })
    };
    let [starved, also_slow] = [0.0, 0.8].map(stalls_ms);
    let held = |all: &[i64]| all.iter().filter(|it| **it <= 3_000).count();
    assert!(held(&starved) >= 6, "starving alone is too much: {starved:?}");
    assert!(
        held(&also_slow) == 12,
        "T10: ingest stalled for {also_slow:?} ms, against {starved:?}"
    );
}

/// Another program takes the processor for `turn_s` in every 2 s. Returns how often the coordinator changed.
async fn crowd(cluster: &Cluster, processor: &Processor, turn_s: f64, turns: usize) -> usize {
    let mut coordinators = Vec::new();
    for _ in 0..turns {
        processor.lend(seconds(turn_s));
        for _ in 0..100 {
            coordinators.extend(cluster.coordinator());
            sleep(seconds(0.02)).await;
        }
    }
    coordinators.chunk_by(usize::eq).count() - 1
}

#[test]
fn elections_stop_while_all_nodes_are_late_and_a_failover_is_quick_again_afterwards() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 6).await;
        let clients = Clients::start(&cluster, seed);
        let processor = Processor::new(Duration::from_micros(100), Duration::ZERO);
        cluster.share(&processor);
        crowd(&cluster, &processor, 0.8, 10).await;
        let changes = crowd(&cluster, &processor, 0.8, 10).await;
        assert!(changes <= 1, "the lead may return to its place, but it moved {changes} times");
        sleep(seconds(15.0)).await;
        let leader = cluster.coordinator().unwrap();
        cluster.net.isolate(&cluster.servers[leader].address);
        sleep(seconds(1.0)).await;
        assert!(cluster.coordinator().is_some_and(|heir| heir != leader));
        cluster.net.heal();
        promises::check(&cluster, clients).await;
    });
}

/// Each suspicion makes messages, which make the next answers later.
#[test]
fn nodes_whose_work_only_just_fits_their_processor_keep_their_time() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 6).await;
        let clients = Clients::start(&cluster, seed);
        cluster.heal().await;
        let processor = Processor::new(Duration::from_micros(600), Duration::ZERO);
        cluster.share(&processor);
        crowd(&cluster, &processor, 0.4, 20).await;
        cluster.share(&Processor::new(Duration::ZERO, Duration::ZERO));
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.slowest_alert_ms < 10_000, "{summary:?}");
    });
}
