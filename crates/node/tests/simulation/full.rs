//! A fleet that is larger than the nodes can detect in time, or hold.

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
        let mut untimely = FixBatch::default();
        for off_ms in [-600_000, 600_000] {
            let fix = Fix::new(cluster.now_ms() + off_ms, Point::from_degrees(50.0, 10.0));
            untimely.push(b"new", &fix).unwrap();
        }
        let verdicts = cluster.node(0).unwrap().ingest("", untimely).await.verdicts;
        assert_eq!(verdicts, [Verdict::Late, Verdict::Ahead]);

        sleep(seconds(60.0)).await;
        assert!(!is_full());
        assert_eq!(report(&cluster, fleet..fleet + 50).await, [Verdict::Saved; 50]);
    });
}

/// Its cores could take five times as many. The limit is the same whichever node leads a shard.
#[test]
fn a_cluster_takes_no_more_vehicles_than_its_smallest_memory_holds() {
    run_all(0..2, async |seed| {
        let (cluster, room) = (Cluster::found_with_a_small_node(seed, 7_200_000).await, 12_000);
        sleep(seconds(3.0)).await;
        let mut saved = 0;
        for first in (0..2 * room).step_by(400) {
            let verdicts = report(&cluster, first..first + 400).await;
            saved += verdicts.iter().filter(|it| **it == Verdict::Saved).count();
            sleep(seconds(0.05)).await;
        }
        assert!((room..room + 2_000).contains(&saved), "{saved} vehicles were taken");
        assert_eq!(report(&cluster, 0..50).await, [Verdict::Saved; 50]);
        let problems = |node| cluster.node(node).unwrap().health().problems;
        assert_eq!(problems(2), ["it has as many vehicles as its memory holds"]);
        assert!(problems(0).is_empty());
    });
}
