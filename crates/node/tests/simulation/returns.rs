//! Machines that leave and return at awkward times.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use convoy_service::{ClusterStatus, Service};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

#[test]
fn a_machine_that_dies_as_the_shards_are_placed_stops_none() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::unfounded(seed, 5);
        for server in 0..4 {
            cluster.start(server).await;
        }
        cluster.init().await;
        sleep(seconds(5.0)).await;
        cluster.crash(3);
        cluster.start(4).await;
        let has_leaders = |status: &ClusterStatus| {
            status.replicas.iter().all(|set| set.leader.is_some()) && status.replicas.len() > 1
        };
        cluster.within(seconds(10.0), "every log has a leader", has_leaders).await;
        cluster.until("there are three copies", Cluster::is_redundant).await;
    });
}

#[test]
fn a_machine_whose_nodes_return_one_by_one_keeps_its_copies_where_they_are() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_crowded(seed, 3, 3).await;
        sleep(seconds(40.0)).await;
        let wanted =
            |status: ClusterStatus| Vec::from_iter(status.replicas.into_iter().map(|it| it.wanted));
        let before = wanted(cluster.heal().await);
        cluster.on(2).into_iter().for_each(|server| cluster.crash(server));
        sleep(seconds(70.0)).await;
        for server in cluster.on(2) {
            cluster.start(server).await;
            sleep(seconds(2.0)).await;
        }
        assert_eq!(wanted(cluster.heal().await), before);
    });
}

#[test]
fn a_replaced_machine_that_boots_again_displaces_nobody() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.crash(2);
        let old = cluster.servers[2].disk.image();
        cluster.servers[2].disk.wipe();
        cluster.start(2).await;
        let mut ids = BTreeSet::from([cluster.heal().await.nodes.remove(2).id]);
        let _old = cluster.start_unreachable(2, &old).await;
        for round in 0..100 {
            match round {
                40 => cluster.crash(2),
                60 => cluster.start(2).await,
                _ => sleep(seconds(0.23)).await,
            }
            let status = cluster.node(0).unwrap().status().await;
            ids.extend(status.map(|mut status| status.nodes.remove(2).id));
        }
        assert_eq!(ids.len(), 1);
        cluster.heal().await;
    });
}

#[test]
fn status_says_when_alerts_are_late() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let _clients = crate::traffic::Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        cluster.servers.iter().for_each(|server| *server.job_delay.lock() = seconds(1.0));
        let status = cluster.until("alerts are late", |status| status.lag_slices > 6).await;
        assert!(status.problems.iter().any(|it| it.contains("alerts are late")), "{status:?}");
    });
}

#[test]
fn a_node_just_over_its_memory_hands_no_lead_to_one_that_has_just_returned() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 2_400_000).await;
        let small = &cluster.servers[2];
        let leads = |status: &ClusterStatus| {
            status.replicas.iter().filter(|set| set.leader.as_ref() == Some(&small.address)).count()
        };
        for server in 0..2 {
            cluster.crash(server);
            sleep(seconds(1.0)).await;
            cluster.start(server).await;
            sleep(seconds(2.0)).await;
        }
        let before = leads(&cluster.until("it is whole", Cluster::is_whole).await);
        small.memory_bytes.store(2_400_001, Relaxed);
        sleep(seconds(2.0)).await;
        assert!(before > 0);
        assert_eq!(leads(&cluster.until("it answers", |_| true).await), before);
        cluster.until("it leads no log", |status| leads(status) == 0).await;
    });
}
