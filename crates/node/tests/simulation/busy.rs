//! Nodes that share a processor which is too small for them.

use std::time::Duration;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_replica::sim::Processor;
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

#[test]
fn a_flood_of_slow_shards_leaves_no_queue_for_a_seal_to_wait_behind() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.servers.iter().for_each(|it| *it.job_delay.lock() = seconds(0.25));
        let at_first = flood(&cluster, 100_000, 8).await;
        let later = flood(&cluster, 100_000, 8).await;
        sleep(seconds(4.0)).await;
        let afterwards = flood(&cluster, 1_000, 1).await;
        assert!(at_first < 400_000, "it is no overload");
        assert!(later > at_first / 2, "{at_first} fixes were saved at first, and then {later}");
        assert_eq!(afterwards, 1_000);
    });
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
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, [3, 6][seed as usize % 2]).await;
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

#[test]
fn nodes_whose_work_only_just_fits_their_processor_keep_their_time() {
    run_all(0..4, async |seed| {
        let (machines, message_us) = [(3, 1_200), (6, 600)][seed as usize % 2];
        let cluster = Cluster::found(seed, machines).await;
        let clients = Clients::start(&cluster, seed);
        cluster.heal().await;
        let processor = Processor::new(Duration::from_micros(message_us), Duration::ZERO);
        cluster.share(&processor);
        crowd(&cluster, &processor, 0.4, 20).await;
        cluster.share(&Processor::new(Duration::ZERO, Duration::ZERO));
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.slowest_alert_ms < 10_000, "{summary:?}");
    });
}

/// Every reading of a clock then takes too long to count.
#[test]
#[should_panic(expected = "K45")]
fn open_k45_slices_close_although_no_answer_is_ever_prompt() {
    let published = run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        cluster.net.set_delay(seconds(0.26)..=seconds(0.26));
        sleep(seconds(30.0)).await;
        let before = clients.record.lock().seen_ms.len();
        sleep(seconds(30.0)).await;
        clients.record.lock().seen_ms.len() - before
    });
    assert!(published[0] > 0, "K45: no slice was published in 30 s");
}
