//! A fleet that is larger than the nodes can detect in time.

use std::ops::Range;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_service::Service;
use tokio::time::sleep;

use crate::cluster::{Cluster, VEHICLES_MAX};
use crate::runner::run_all;
use crate::seconds;

/// Sends a fix for each vehicle. They are too far apart to group.
async fn report(cluster: &Cluster, vehicles: Range<usize>) -> Vec<Verdict> {
    let mut batch = FixBatch::default();
    for number in vehicles {
        let [lat_e7, lon_e7] = [number / 300, number % 300].map(|step| 100_000 * (1 + step as i32));
        let fix = Fix::new(cluster.now_ms(), Point { lat_e7, lon_e7 });
        batch.push(format!("v{number}").as_bytes(), &fix).unwrap();
    }
    cluster.node(0).unwrap().ingest("", batch).await.verdicts
}

#[test]
fn a_full_cluster_serves_its_vehicles_and_takes_others_once_those_have_gone() {
    run_all(0..2, async |seed| {
        let (cluster, fleet) = (Cluster::found(seed, 3).await, 3 * VEHICLES_MAX);
        let is_full = || {
            let problems = cluster.node(1).unwrap().health().problems;
            problems.iter().any(|problem| problem.contains("vehicles"))
        };
        assert!(!is_full());
        assert_eq!(report(&cluster, 0..fleet).await, vec![Verdict::Saved; fleet]);
        sleep(seconds(1.0)).await;
        assert!(is_full());
        let mixed = report(&cluster, fleet - 50..fleet + 50).await;
        assert_eq!(mixed, [[Verdict::Saved; 50], [Verdict::Retry; 50]].concat());
        assert_eq!(report(&cluster, fleet..fleet + 1).await, [Verdict::Retry]);

        sleep(seconds(60.0)).await;
        assert!(!is_full());
        assert_eq!(report(&cluster, fleet..fleet + 50).await, [Verdict::Saved; 50]);
    });
}
