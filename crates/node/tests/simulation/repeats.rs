//! A task that is repeated on a node which has restarted meanwhile.

use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, FixBatch, Point};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::{Clients, deliver};
use crate::{promises, seconds};

/// A third of some vehicles end a long silence, which gives them segments in the slices before.
fn wakers(round: usize, time_ms: i64) -> FixBatch {
    let mut batch = FixBatch::default();
    for vehicle in (0..60).skip(round % 3).step_by(3) {
        let point = Point { lat_e7: 400_000_000 + 100_000 * vehicle, lon_e7: 1 };
        batch.push(format!("waker{vehicle}").as_bytes(), &Fix::new(time_ms, point)).unwrap();
    }
    batch
}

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
        set_clocks(-5_000);
        for (round, &holder) in holders.iter().cycle().take(12).enumerate() {
            sleep(seconds(2.3)).await;
            cluster.crash(holder);
            // The repeated task must find it caught up, and aware that the slice is late.
            cluster.servers[holder].clock_error_ms.store(0, Relaxed);
            control.iter().for_each(|from| cluster.net.cut(from, &cluster.servers[holder].address));
            cluster.start(holder).await;
            let (record, fixes) =
                (clients.record.clone(), wakers(round, cluster.now_ms() - 30_000));
            tokio::spawn(deliver(cluster.clone(), record, fixes, seed));
            sleep(seconds(1.0)).await;
            cluster.net.heal();
            sleep(seconds(0.2)).await;
            set_clocks(-5_000);
        }
        set_clocks(0);
        promises::check(&cluster, clients).await
    });
}
