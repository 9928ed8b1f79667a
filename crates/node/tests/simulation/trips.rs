//! Trips come back from a checkpoint whose parts are a whole state and the outcomes since.

use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// A checkpoint is due every 12 s here, so the restarts meet every count of parts.
#[test]
fn route_alerts_are_the_same_whichever_checkpoint_all_copies_restart_from() {
    let summaries = run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        for _ in 0..6 {
            sleep(seconds(13.0)).await;
            (0..3).for_each(|node| cluster.crash(node));
            for node in 0..3 {
                cluster.start(node).await;
            }
        }
        promises::check(&cluster, clients).await
    });
    assert!(summaries.iter().all(|summary| summary.trip_events > 0));
}
