//! Fixes that come just before and just after their slice's close.

use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::Service;
use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::{CLOCK_SPEED, Cluster};
use crate::runner::run_all;
use crate::seconds;
use crate::traffic::Clients;

#[test]
fn a_fix_that_is_sent_between_its_slices_close_and_its_alerts_is_late() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let _clients = Clients::start(&cluster, seed);
        let settings = cluster.charter().settings;
        sleep(seconds(20.0)).await;
        let mut before_alerts = 0;
        for _ in 0..5 {
            let slice = settings.closed_at(cluster.now_ms()) + 2;
            let wait_ms = (settings.close_of(slice) - cluster.now_ms()) / Millis::from(CLOCK_SPEED);
            // The times are real milliseconds after the close.
            let send = async |after_ms: Millis| {
                sleep(seconds((wait_ms + after_ms) as f64 / 1e3)).await;
                let node = cluster.node(after_ms.rem_euclid(3) as usize).unwrap();
                let is_out = cluster.nodes().iter().any(|it| it.health().published >= Some(slice));
                let (mut batch, point) = (FixBatch::default(), Point { lat_e7: 1, lon_e7: 1 });
                let fix = Fix::new(settings.end_of(slice) - 1, point);
                batch.push(format!("probe{after_ms}").as_bytes(), &fix).unwrap();
                (after_ms, is_out, node.ingest("", batch).await.verdicts[0])
            };
            for (after_ms, is_out, verdict) in join_all((-150..-100).chain(1..150).map(send)).await
            {
                let expected = if after_ms < 0 { Verdict::Saved } else { Verdict::Late };
                assert_eq!(verdict, expected, "{after_ms} ms after the close");
                before_alerts += usize::from(after_ms > 0 && !is_out);
            }
        }
        assert!(before_alerts >= 50, "only {before_alerts} were sent before the alerts");
    });
}

/// Sends a fix of the slice in each of the last 600 ms before its close, but for the last 5.
async fn probe_before_close(cluster: &Cluster) {
    let settings = cluster.charter().settings;
    let slice = settings.closed_at(cluster.now_ms()) + 2;
    let wait_ms = (settings.close_of(slice) - cluster.now_ms()) / Millis::from(CLOCK_SPEED);
    let send = async |before_ms: Millis| {
        sleep(seconds((wait_ms - before_ms) as f64 / 1e3)).await;
        let node = cluster.node(before_ms as usize % 3).unwrap();
        let (mut batch, point) = (FixBatch::default(), Point { lat_e7: 1, lon_e7: 1 });
        let fix = Fix::new(settings.end_of(slice) - 1, point);
        batch.push(format!("probe{before_ms}").as_bytes(), &fix).unwrap();
        let verdict = node.ingest("", batch).await.verdicts[0];
        assert_eq!(verdict, Verdict::Saved, "{before_ms} ms before the close");
    };
    join_all((5..600).map(send)).await;
}

/// A call takes 1 or 2 ms. Slow disks make gateways and leaders gather for longer.
#[test]
fn no_batching_carries_a_fix_past_its_close() {
    run_all(0..4, async |seed| {
        let (nodes, sync_s) = [(18, 0.0), (3, 0.0), (18, 0.06), (3, 0.06)][seed as usize];
        let cluster = Cluster::found(seed, nodes).await;
        let _clients = Clients::start(&cluster, seed);
        for server in &cluster.servers {
            server.disk.set_delay(seconds(sync_s)..=seconds(sync_s));
        }
        sleep(seconds(10.0)).await;
        for _ in 0..3 {
            probe_before_close(&cluster).await;
        }
    });
}
