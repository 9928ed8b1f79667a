//! What waits for the second cluster version.

use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_service::{Order, SECOND_VERSION, Service};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

#[test]
fn the_drawer_takes_nothing_until_the_upgrade_is_over() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_old(seed, 3, Default::default(), None).await;
        let put = async || cluster.node(0).unwrap().drawer().unwrap().put("a".into()).await;
        for server in 0..3 {
            assert!(put().await.is_err());
            cluster.servers[server].is_old.store(false, Relaxed);
            cluster.stop(server).await;
            cluster.start(server).await;
            cluster.heal().await;
        }
        cluster.until("it has risen", |status| status.charter.version() == SECOND_VERSION).await;
        put().await.unwrap();
    });
}

#[test]
fn at_the_first_version_an_erasures_bound_depends_only_on_the_fixes() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_old(seed, 3, Default::default(), None).await;
        let (node, mut batch) = (cluster.node(0).unwrap(), FixBatch::default());
        batch.push(b"a", &Fix::new(cluster.now_ms(), Point::from_degrees(50.0, 8.0))).unwrap();
        assert_eq!(node.ingest("", batch).await.verdicts, [Verdict::Saved]);
        let erase = async || {
            node.order(Order::Erase { vehicle: "a".into() }).await.unwrap();
            sleep(seconds(1.0)).await;
            node.status().await.unwrap().erased_before_ms().unwrap()
        };
        assert_eq!(erase().await, erase().await);
    });
}
