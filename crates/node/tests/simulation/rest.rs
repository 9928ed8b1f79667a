//! A cluster without fixes rests, and is as quick as any other once it is needed.

use std::sync::Arc;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_net::Lane;
use convoy_service::Service;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{faults, promises, seconds};

/// The silence, an election and a commit. Waiting out a rest would take up to 2.3 s.
const FAILOVER_S_MAX: f64 = 0.6;

/// Each seed ends at another point of the rest and of the slice.
async fn resting(seed: u64, machines: usize) -> Arc<Cluster> {
    let cluster = Cluster::found(seed, machines).await;
    sleep(seconds(30.0 + seed as f64 * 0.37 % 2.0)).await;
    cluster
}

async fn bytes_in_four_seconds(cluster: &Cluster) -> u64 {
    let sent = || cluster.net.bytes_sent(Lane::Quick) + cluster.net.bytes_sent(Lane::Slice);
    let before = sent();
    sleep(seconds(4.0)).await;
    sent() - before
}

#[test]
fn a_cluster_without_fixes_says_little_and_publishes_every_slice() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3 + seed as usize).await;
        cluster.heal().await;
        let awake = bytes_in_four_seconds(&cluster).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        promises::check(&cluster, clients).await;
        sleep(seconds(600.0)).await;
        let resting = bytes_in_four_seconds(&cluster).await;
        assert!(3 * resting < awake, "{resting} bytes against {awake}");
        let status = cluster.heal().await;
        let latest = status.slices.iter().rev().take(10).zip((0..=status.published).rev());
        for (slice, number) in latest {
            assert!(slice.slice == number && slice.close_to_alert_ms < 200, "{slice:?}");
        }
    });
}

#[test]
fn a_write_finds_a_silent_leader_of_resting_logs_within_the_usual_silence() {
    run_all(0..24, async |seed| {
        let machines = [3, 6][seed as usize % 2];
        let cluster = resting(seed, machines).await;
        let victim = seed as usize / 2 % machines;
        let gateway = cluster.node((victim + machines / 2) % machines).unwrap();
        let mut batch = FixBatch::default();
        for vehicle in 1..=24 {
            let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 1_000_000 * vehicle, lon_e7: 0 });
            batch.push(format!("probe-{vehicle}").as_bytes(), &fix).unwrap();
        }
        cluster.net.isolate(&cluster.servers[victim].address);
        let began = Instant::now();
        while gateway.ingest("", batch.clone()).await.verdicts.contains(&Verdict::Retry) {
            sleep(seconds(0.01)).await;
        }
        assert!(began.elapsed() < seconds(FAILOVER_S_MAX), "it took {:?}", began.elapsed());
    });
}

#[test]
fn promises_hold_if_faults_begin_during_a_rest() {
    run_all(0..12, async |seed| {
        let cluster = resting(seed, 3 + seed as usize % 4).await;
        faults::inflict_singly(&cluster, seed, 1).await;
        sleep(seconds(30.0)).await;
        let clients = Clients::start(&cluster, seed);
        faults::inflict(&cluster, seed, seconds(20.0)).await;
        promises::check(&cluster, clients).await
    });
}
