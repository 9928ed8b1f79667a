//! A task that is repeated on a node which has restarted meanwhile.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// One shard's clocks are all slow, so its source sends segments and then waits long for the seal.
/// The slice is late by then, and its attempt outlasts a quick restart.
#[test]
fn a_source_that_restarts_before_the_seal_changes_no_answer() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 12).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        let status = cluster.heal().await;
        let control = &status.replicas[0].wanted;
        let mut shards = status.replicas[1..].iter().rev().map(|shard| &shard.wanted);
        let apart = shards.find(|held| held.iter().all(|node| !control.contains(node))).unwrap();
        let index = |address| cluster.servers.iter().position(|it| it.address == address).unwrap();
        let holders: Vec<_> = apart.iter().map(|address| index(address.clone())).collect();
        let set_clocks = |error_ms| {
            holders
                .iter()
                .for_each(|&it| cluster.servers[it].clock_error_ms.store(error_ms, Relaxed))
        };
        set_clocks(-2_500);
        for &holder in holders.iter().cycle().take(12) {
            sleep(seconds(2.3)).await;
            cluster.crash(holder);
            sleep(seconds(0.05)).await;
            cluster.start(holder).await;
        }
        set_clocks(0);
        promises::check(&cluster, clients).await
    });
}
