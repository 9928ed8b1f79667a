//! Erasures and revocations that a log's last copy has missed.

use std::sync::Arc;

use convoy_core::time::{TIME_END_MS, rfc3339};
use convoy_core::{Fix, FixBatch, Millis, Point};
use convoy_service::{Append, Ledger, Order, Record, RecordChange, Service};
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

/// This number stands for hundreds of tokens, which are issued and revoked together.
pub const CROWD: u8 = 99;

fn keys(token: u8) -> Vec<String> {
    let half = format!("{token:02}").repeat(16);
    let firsts = match token {
        CROWD => (0..400).map(|it| format!("ff{it:030x}")).collect(),
        _ => vec![half.clone()],
    };
    firsts.iter().map(|first| format!("{}{first}{half}", Record::TOKEN_PREFIX)).collect()
}

pub async fn issue(node: &dyn Service, tokens: &[u8], expires_ms: Option<Millis>) {
    let value = serde_json::json!({ "expires": expires_ms.map(rfc3339) }).to_string();
    let record = |key| RecordChange { key, if_version: None, value: Some(value.clone().into()) };
    node.change_records(tokens.iter().copied().flat_map(keys).map(record).collect()).await.unwrap();
}

pub async fn try_to_revoke(node: &dyn Service, token: u8) -> convoy_service::Result<()> {
    let head = (Record::TOKENS_HEAD.into(), Some("1".into()));
    let changes = keys(token).into_iter().map(|key| (key, None)).chain([head]);
    let changes = changes.map(|(key, value)| RecordChange { key, if_version: None, value });
    let append = Append { ledger: Ledger::Actions, if_last: None, entries: Vec::new() };
    node.append(changes.collect(), append).await
}

pub async fn revoke(node: &dyn Service, token: u8) {
    try_to_revoke(node, token).await.unwrap();
}

/// By the first answer that a node gives.
pub async fn tokens(node: &dyn Service) -> Vec<u8> {
    loop {
        if let Ok(all) = node.records(Record::TOKEN_PREFIX, None, 10).await {
            return all.iter().map(|it| it.key[it.key.len() - 2..].parse().unwrap()).collect();
        }
        sleep(seconds(0.001)).await;
    }
}

/// Likewise.
async fn saved(node: &dyn Service) -> usize {
    loop {
        if let Ok(batches) = node.export(0, TIME_END_MS).await
            && let Ok(count) = batches.try_fold(0, async |sum, it| Ok(sum + it.fixes.len())).await
        {
            return count;
        }
        sleep(seconds(0.001)).await;
    }
}

/// Six machines in two teams, with one fix of each of 20 vehicles, and two tokens. While the first of a
/// team is down, half of each are erased or revoked. Then its two peers lose their disks.
async fn stale_survivor(seed: u64, survivor: usize) -> Arc<Cluster> {
    let cluster = Cluster::found_together(seed, 6).await;
    cluster.heal().await;
    let (node, mut batch) = (cluster.node(4 - survivor).unwrap(), FixBatch::default());
    for vehicle in 0..20 {
        let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 100_000 * vehicle, lon_e7: 1 });
        batch.push(format!("v{vehicle}").as_bytes(), &fix).unwrap();
    }
    node.ingest("", batch).await;
    issue(&*node, &[1, 2], None).await;
    sleep(seconds(20.0)).await;
    cluster.crash(survivor);
    sleep(seconds(5.0)).await;
    for vehicle in 0..10 {
        node.order(Order::Erase { vehicle: format!("v{vehicle}") }).await.unwrap();
    }
    revoke(&*node, 1).await;
    let peers = survivor + 1..survivor + 3;
    peers.clone().for_each(|it| cluster.crash(it));
    peers.for_each(|it| cluster.servers[it].disk.wipe());
    for server in survivor..survivor + 3 {
        cluster.start(server).await;
    }
    sleep(seconds(5.0)).await;
    cluster
}

#[test]
fn a_trusted_disk_brings_back_no_erased_vehicle_and_no_revoked_token() {
    run_all(0..4, async |seed| {
        let survivor = 3 * (seed as usize % 2);
        let cluster = stale_survivor(seed, survivor).await;
        let node = cluster.node(survivor).unwrap();
        node.order(Order::TrustDisk).await.unwrap();
        assert_eq!(tokio::join!(saved(&*node), tokens(&*node)), (10, vec![2]));
        cluster.until("there are three copies", Cluster::is_redundant).await;
        assert_eq!(saved(&*node).await, 10);
    });
}

#[test]
fn nor_does_one_that_restarts_before_it_has_read_the_journals() {
    run_all(0..4, async |seed| {
        let cluster = stale_survivor(seed, 0).await;
        let delay = |it| {
            (3..6).for_each(|at| cluster.servers[at].disk.set_delay(seconds(it)..=seconds(it)))
        };
        delay(1.0);
        cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        sleep(seconds(0.6 + 0.3 * seed as f64)).await;
        cluster.crash(0);
        delay(0.001);
        cluster.start(0).await;
        let node = cluster.node(0).unwrap();
        node.order(Order::TrustDisk).await.unwrap();
        assert_eq!(tokio::join!(saved(&*node), tokens(&*node)), (10, vec![2]));
        cluster.until("there are three copies", Cluster::is_redundant).await;
    });
}

#[test]
fn a_journal_forgets_a_revoked_token_once_it_has_expired() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.heal().await;
        let node = cluster.node(0).unwrap();
        let noted = || {
            let names =
                cluster.servers[1].disk.files().into_keys().filter(|it| it.contains(".revoked."));
            String::from_iter(names.filter_map(|it| it.chars().last()))
        };
        issue(&*node, &[1], Some(cluster.charter().real_ms(cluster.now_ms()) + 10_000)).await;
        issue(&*node, &[2, 3], None).await;
        revoke(&*node, 1).await;
        revoke(&*node, 2).await;
        assert_eq!(noted(), "12");
        sleep(seconds(30.0)).await;
        revoke(&*node, 3).await;
        assert_eq!(noted(), "23");
    });
}

#[test]
fn a_revocation_that_too_few_journals_take_is_in_force_but_gets_an_error_until_they_have_it() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.heal().await;
        let node = cluster.node(0).unwrap();
        issue(&*node, &[1, 2], None).await;
        let refuse = |it| (1..3).for_each(|at| cluster.servers[at].disk.refuse_files_in(it));
        refuse(Some("journal/"));
        let error = try_to_revoke(&*node, 1).await.unwrap_err().to_string();
        assert!(error.contains("too few nodes have it"), "{error}");
        assert_eq!(tokens(&*node).await, [2]);
        let is_told = |it: &String| it.contains("cannot use journal/");
        cluster.until("status tells", |it| it.problems.iter().any(is_told)).await;
        refuse(None);
        cluster.heal().await;
        for server in &cluster.servers {
            assert!(server.disk.files().keys().any(|it| it.contains(".revoked.")));
        }
    });
}
