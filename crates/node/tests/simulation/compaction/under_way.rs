//! Exports and backups that are under way while the files that they list are struck off.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Point};
use convoy_net::Handler;
use convoy_node::{HistoryLimits, Node};
use convoy_service::{ClusterStatus, Order, Service, ServiceError};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{Row, found, rows};
use crate::cluster::{Cluster, SHARDS};
use crate::runner::run_all;
use crate::seconds;

/// Exports through a node without a copy of the first shard. Once that has merged what the export
/// has listed, its holders are restarted in turn, and `while_down` is given each.
async fn export_across_a_rolling_restart(
    seed: u64,
    while_down: impl Fn(&Cluster, usize, &[String]),
) -> (convoy_service::Result<Vec<Row>>, Vec<Row>) {
    let (cluster, _clients, _) = found(seed, 4).await;
    sleep(seconds(100.0)).await;
    let wanted = cluster.heal().await.replicas.remove(1).wanted;
    let (holders, others): (Vec<_>, Vec<_>) =
        (0..4).partition(|server| wanted.contains(&cluster.servers[*server].address));
    let (node, until_ms) = (cluster.node(others[0]).unwrap(), cluster.now_ms());
    let listed = files_of(&cluster, holders[0]);
    let mut slow = node.export(0, until_ms).await.unwrap();
    let first = slow.next().await;
    let all = rows(node.export(0, until_ms).await.unwrap()).await.unwrap();
    sleep(seconds(200.0)).await;
    for server in holders {
        cluster.stop(server).await;
        while_down(&cluster, server, &listed);
        cluster.start(server).await;
        cluster.until("it is back", Cluster::is_redundant).await;
    }
    sleep(seconds(100.0)).await;
    (rows(stream::iter(first).chain(slow).boxed()).await, all)
}

fn files_of(cluster: &Cluster, server: usize) -> Vec<String> {
    let paths = cluster.servers[server].disk.files().into_keys();
    paths.filter(|path| path.starts_with("data/history/1/")).collect()
}

#[test]
fn a_slow_export_outlasts_a_rolling_restart_of_the_holders_of_its_merged_files() {
    run_all(0..2, async |seed| {
        let (exported, all) = export_across_a_rolling_restart(seed, |_, _, _| {}).await;
        assert_eq!(exported.unwrap(), all);
    });
}

/// Readers go on without a file that is lost, and its fixes are then missing from their comparisons.
#[test]
fn a_merged_file_that_is_gone_is_not_called_lost() {
    let has_failed = run_all(0..6, async |seed| {
        let remove = |cluster: &Cluster, server: usize, listed: &[String]| {
            let disk = cluster.servers[server].disk.mount();
            listed.iter().for_each(|path| disk.remove(path).unwrap());
        };
        let (exported, all) = export_across_a_rolling_restart(seed, remove).await;
        match &exported {
            // It had read that shard's files before they went.
            Ok(rows) => assert_eq!(*rows, all),
            Err(failure) => assert!(matches!(failure, ServiceError::Unavailable(_)), "{failure}"),
        }
        exported.is_err()
    });
    assert!(has_failed.contains(&true), "no export has needed a file that was gone");
}

/// Each of its many files has the fixes of one truck alone.
async fn found_with_one_truck(seed: u64) -> Arc<Cluster> {
    let unmerged = HistoryLimits { adopt_files: 1, first_fan_in: 1_000, fan_in: 1_000 };
    let cluster = Cluster::found_with_history(seed, 3, unmerged, None).await;
    for _ in 0..400 {
        let mut batch = FixBatch::default();
        batch.push(b"truck", &Fix::new(cluster.now_ms(), Point::from_degrees(50.0, 8.0))).unwrap();
        cluster.node(0).unwrap().ingest("", batch).await;
        sleep(seconds(1.0)).await;
    }
    cluster
}

#[test]
fn an_export_outlasts_an_erasure_that_empties_its_files() {
    run_all(0..1, async |seed| {
        let cluster = found_with_one_truck(seed).await;
        let node = cluster.node(0).unwrap();
        let mut slow = node.export(0, TIME_END_MS).await.unwrap();
        slow.next().await.unwrap().unwrap();
        node.order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        sleep(seconds(30.0)).await;
        assert_eq!(rows(slow).await.unwrap(), []);
    });
}

const SAVE_CUT_TAG: u8 = 7;

/// Puts off the call that has a node save its cut.
struct SlowToSave(Arc<Node>);

#[async_trait]
impl Handler for SlowToSave {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        if head[0] == SAVE_CUT_TAG {
            sleep(seconds(25.0)).await;
        }
        self.0.handle(head, body).await
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.0.hear(head, body);
    }
}

#[test]
fn a_backup_has_the_files_that_an_erasure_or_retention_deletes_after_its_cut() {
    run_all(0..2, async |seed| {
        let cluster = found_with_one_truck(seed).await;
        let (node, slow) = (cluster.node(0).unwrap(), &cluster.servers[1]);
        cluster.net.serve(&slow.address, Arc::new(SlowToSave(cluster.node(1).unwrap())));
        let log = 1 + convoy_detect::shard_of(b"truck", SHARDS);
        let files = |status: &ClusterStatus| status.replicas[log].history.files;
        let is_erasure = seed == 0;
        if !is_erasure {
            // From then on, a file expires every few seconds.
            node.order(Order::RetainFixes { seconds: 1_500 }).await.unwrap();
            sleep(seconds(60.0)).await;
        }
        let before = files(&cluster.heal().await);
        let is_of_fixes = |path: &String| path.starts_with(&format!("data/history/{log}/fixes-"));
        let listed = Vec::from_iter(slow.disk.files().into_keys().filter(is_of_fixes));
        let strike_off = async {
            sleep(seconds(3.0)).await;
            if is_erasure {
                node.order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
            }
            cluster.within(seconds(20.0), "files are struck off", |it| files(it) < before).await;
        };
        tokio::join!(node.order(Order::Backup { name: "then".into() }), strike_off).0.unwrap();
        let on_disk = slow.disk.files();
        let lacking =
            listed.iter().find(|path| !on_disk.contains_key(&format!("backups/then/{path}")));
        assert_eq!(lacking, None);

        sleep(seconds(100.0)).await;
        assert!(!slow.disk.files().contains_key(&listed[0]));
    });
}
