//! F302: one disk runs out of room while the others go on taking fixes.

use std::sync::atomic::Ordering::Relaxed;

use convoy_service::ClusterStatus;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

fn leave_mib(cluster: &Cluster, index: usize, mib: u64) {
    cluster.servers[index].disk_free_bytes.store(mib << 20, Relaxed);
}

#[test]
fn a_full_node_writes_no_more_and_catches_up_once_it_has_room() {
    run_all(0..3, async |seed| {
        let (cluster, full) = (Cluster::found(seed, 3).await, seed as usize % 3);
        let (clients, disk) = (Clients::start(&cluster, seed), &cluster.servers[full].disk);
        sleep(seconds(20.0)).await;
        leave_mib(&cluster, full, 760);
        sleep(seconds(5.0)).await;
        let before: usize = disk.files().values().sum();
        sleep(seconds(40.0)).await;
        assert!(disk.files().values().sum::<usize>() < before + 1_000);
        cluster.crash((full + 1) % 3);
        cluster.start((full + 1) % 3).await;
        sleep(seconds(20.0)).await;
        leave_mib(&cluster, full, 100_000);
        cluster.until("it catches up", Cluster::is_whole).await;
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.slowest_alert_ms < 10_000, "{summary:?}");
    });
}

#[test]
fn a_full_node_takes_part_if_another_is_full_too_or_it_is_restarted() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let _clients = Clients::start(&cluster, seed);
        leave_mib(&cluster, 2, 760);
        sleep(seconds(20.0)).await;
        cluster.until("it withdraws", |it| !Cluster::is_redundant(it)).await;
        if seed % 2 == 0 {
            leave_mib(&cluster, 1, 760);
        } else {
            cluster.stop(2).await;
            cluster.start(2).await;
        }
        sleep(seconds(10.0)).await;
        cluster.until("it is back", Cluster::is_redundant).await;
    });
}

/// N353
#[test]
fn a_full_node_takes_part_for_as_long_as_another_is_down() {
    run_all(0..4, async |seed| {
        let (cluster, away) = (Cluster::found(seed, 3).await, seed as usize / 2 % 2);
        let _clients = Clients::start(&cluster, seed);
        leave_mib(&cluster, 2, 760);
        sleep(seconds(60.0)).await;
        if seed % 2 == 0 {
            cluster.stop(away).await;
        } else {
            cluster.crash(away);
        }
        sleep(seconds(20.0)).await;
        let before = cluster.until("the status is told", |_| true).await.published;
        cluster.until("a slice is published", |it| it.published > before).await;
        cluster.start(away).await;
        sleep(seconds(30.0)).await;
        let bytes = || cluster.servers[2].disk.files().values().sum::<usize>();
        let before = bytes();
        sleep(seconds(40.0)).await;
        assert!(bytes() < before + 1_000, "it has not withdrawn again");
    });
}

#[test]
fn a_spare_machine_takes_over_a_full_nodes_copies() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let _clients = Clients::start(&cluster, seed);
        leave_mib(&cluster, 1, 760);
        let has_none = |status: &ClusterStatus| {
            status.replicas.iter().all(|set| !set.wanted.contains(&cluster.servers[1].address))
        };
        sleep(seconds(60.0)).await;
        cluster.until("its copies move", |it| has_none(it) && Cluster::is_redundant(it)).await;
    });
}
