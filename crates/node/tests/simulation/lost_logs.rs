//! Logs that have lost two of their disks, or all.

use std::collections::BTreeSet;

use convoy_core::time::TIME_END_MS;
use convoy_service::{Order, Service, ServiceError};
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SHARDS};
use crate::losses::{export, under_traffic};
use crate::runner::run_all;
use crate::seconds;
use crate::timelines::saves;
use crate::traffic::Clients;

async fn replace_disks(cluster: &Cluster, servers: &[usize]) {
    servers.iter().for_each(|&server| cluster.crash(server));
    for &server in servers {
        cluster.servers[server].disk.wipe();
        cluster.start(server).await;
    }
    sleep(seconds(10.0)).await;
}

/// Six machines under traffic, of which the last three share logs with no other, and those logs' names.
async fn two_teams(seed: u64) -> (std::sync::Arc<Cluster>, Clients, Vec<String>) {
    let cluster = Cluster::found_together(seed, 6).await;
    let clients = Clients::start(&cluster, seed);
    sleep(seconds(40.0)).await;
    let team = BTreeSet::from_iter(cluster.servers[3..].iter().map(|server| &server.address));
    let mut logs = cluster.heal().await.replicas;
    logs.retain(|log| BTreeSet::from_iter(&log.wanted) == team);
    assert!(!logs.is_empty());
    (cluster, clients, logs.into_iter().map(|log| log.name).collect())
}

async fn saved_by_shard(cluster: &Cluster) -> [usize; SHARDS] {
    let batches = cluster.node(0).unwrap().export(0, TIME_END_MS).await.unwrap();
    let count = async |mut counts: [usize; SHARDS], batch: convoy_core::ReceivedBatch| {
        batch.fixes.iter().for_each(|(id, _)| counts[convoy_detect::shard_of(id, SHARDS)] += 1);
        Ok(counts)
    };
    batches.try_fold([0; SHARDS], count).await.unwrap()
}

#[test]
fn every_log_goes_on_from_its_last_copy() {
    run_all(0..8, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        clients.stop().await;
        cluster.heal().await;
        let saved = export(&cluster, 0).await;
        let last = seed as usize % 3;
        replace_disks(&cluster, &[(last + 1) % 3, (last + 2) % 3]).await;
        assert_eq!(cluster.coordinator(), None);
        assert!(export(&cluster, 0).await.unwrap_err().to_string().contains("shard-3"));
        cluster.node(last).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        cluster.heal().await;
        assert_eq!(export(&cluster, 0).await, saved);
        assert!(saves(&cluster, 0).await);
    });
}

#[test]
fn exports_and_backups_name_the_logs_that_they_lack() {
    run_all(0..2, async |seed| {
        let (cluster, _clients, logs) = two_teams(seed).await;
        replace_disks(&cluster, &[3, 4]).await;
        let (node, began) = (cluster.node(0).unwrap(), Instant::now());
        let backup = node.order(Order::Backup { name: "none".into() }).await;
        for error in [export(&cluster, 0).await.unwrap_err(), backup.unwrap_err()] {
            let ServiceError::Rejected(why) = error else { panic!("{error}") };
            assert!(why.starts_with(&format!("no leader for {};", logs.join(", "))), "{why}");
        }
        assert!(began.elapsed() < seconds(10.0));
        let problems = node.status().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains("start-empty")), "{problems:?}");
        let refusal = node.order(Order::StartEmpty { logs }).await.unwrap_err();
        assert!(refusal.to_string().contains("machine5:1 has a copy"), "{refusal}");
    });
}

/// It has missed whole slices, which the other logs have settled.
#[test]
fn a_stale_last_copy_loses_only_what_it_missed() {
    run_all(0..8, async |seed| {
        let (cluster, _clients, _) = two_teams(seed).await;
        let before = saved_by_shard(&cluster).await;
        cluster.crash(5);
        sleep(seconds(3.0 + 4.0 * seed as f64)).await;
        replace_disks(&cluster, &[3, 4]).await;
        cluster.start(5).await;
        cluster.node(5).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(60.0)).await;
        cluster.heal().await;
        let after = saved_by_shard(&cluster).await;
        assert!(before.iter().zip(after).all(|(before, after)| after > *before));
    });
}

#[test]
fn a_wholly_lost_shard_starts_empty_by_order() {
    let story = async |seed: u64| {
        let (cluster, _clients, logs) = two_teams(seed).await;
        let before = saved_by_shard(&cluster).await;
        let (node, order) = (cluster.node(0).unwrap(), Order::StartEmpty { logs: logs.clone() });
        cluster.crash(5);
        replace_disks(&cluster, &[3, 4]).await;
        let refusal = node.order(order.clone()).await.unwrap_err();
        assert!(refusal.to_string().contains("machine5:1 may have a copy"), "{refusal}");
        replace_disks(&cluster, &[5]).await;
        node.order(order).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(60.0)).await;
        cluster.heal().await;
        assert!(saves(&cluster, 0).await);
        for (shard, after) in saved_by_shard(&cluster).await.into_iter().enumerate() {
            let is_lost = logs.contains(&format!("shard-{shard}"));
            assert!(after > if is_lost { 0 } else { before[shard] });
        }
    };
    run_all(0..8, story);
    // Here a group changes that the feed has never started.
    run_all(42..43, story);
}
