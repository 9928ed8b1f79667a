//! Exports from a node that has not heard of the latest moves.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::time::TIME_END_MS;
use convoy_net::Handler;
use convoy_node::Node;
use convoy_service::{ClusterStatus, Order, Service, ServiceError};
use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Row, export, found, rows};
use crate::cluster::{Cluster, SHARDS};
use crate::runner::run_all;
use crate::seconds;

const HELLO_TAG: u8 = 1;
const HEARTBEAT_TAG: u8 = 3;
const STALE: usize = 3;

/// Leaves greetings and one node's heartbeats unanswered until it is `told`.
struct Secretive {
    node: Arc<Node>,
    stale: String,
    told: CancellationToken,
}

#[async_trait]
impl Handler for Secretive {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        let mut parts = head.windows(self.stale.len());
        let is_its_own = parts.any(|it| it == self.stale.as_bytes());
        if head[0] == HELLO_TAG || (head[0] == HEARTBEAT_TAG && is_its_own) {
            self.told.cancelled().await;
        }
        self.node.handle(head, body).await
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.node.hear(head, body);
    }
}

/// Changes the number of shards behind one node's back. Returns every fix, and what lets that node hear.
async fn resize_in_secret(counts: &[usize]) -> (Arc<Cluster>, Vec<Row>, CancellationToken) {
    let (cluster, clients, _) = found(0, 4).await;
    let (stale, told) = (cluster.servers[STALE].address.clone(), CancellationToken::new());
    let node = cluster.node(0).unwrap();
    node.order(Order::Drain { node: stale.clone() }).await.unwrap();
    sleep(seconds(30.0)).await;
    for (server, node) in cluster.servers.iter().zip(cluster.nodes()) {
        let handler = Secretive { node, stale: stale.clone(), told: told.clone() };
        cluster.net.serve(&server.address, Arc::new(handler));
    }
    for &count in counts {
        node.order(Order::Shards { count: Some(count) }).await.unwrap();
        let is_over = |it: &ClusterStatus| it.active_shards == count && it.shards_goal.is_none();
        cluster.until("the ranges have moved", is_over).await;
        sleep(seconds(30.0)).await;
    }
    clients.stop().await;
    sleep(seconds(100.0)).await;
    assert_eq!(cluster.node(STALE).unwrap().map_version(), 0);
    let all = rows(node.export(0, TIME_END_MS).await.unwrap()).await.unwrap();
    (cluster, all, told)
}

/// Begins every vehicle's export while the node is stale. Counts those that a loss refuses.
async fn export_each(cluster: &Cluster, all: &[Row], told: CancellationToken) -> usize {
    let node = cluster.node(STALE).unwrap();
    let export_one = async |vehicle: &Vec<u8>| match node
        .export_vehicle(String::from_utf8_lossy(vehicle).into(), 0, TIME_END_MS)
        .await
    {
        Err(ServiceError::Rejected(_)) => 1,
        begun => {
            let its = rows(begun.unwrap()).await.unwrap();
            assert!(its.iter().eq(all.iter().filter(|row| row.0 == *vehicle)));
            0
        }
    };
    let vehicles = BTreeSet::from_iter(all.iter().map(|row| &row.0));
    let tell = async {
        sleep(seconds(2.0)).await;
        told.cancel();
    };
    tokio::join!(join_all(vehicles.into_iter().map(export_one)), tell).0.into_iter().sum()
}

#[test]
fn a_stale_nodes_exports_are_whole() {
    run_all(0..1, async |_| {
        let (cluster, all, told) = resize_in_secret(&[1, 2, SHARDS + 2]).await;
        let (whole, refused) = tokio::join!(export(&cluster), export_each(&cluster, &all, told));
        assert_eq!((whole.unwrap(), refused), (all, 0));
    });
}

#[test]
fn a_stale_node_refuses_the_exports_that_need_a_lost_file_of_a_new_shard() {
    run_all(0..1, async |_| {
        let (cluster, all, told) = resize_in_secret(&[SHARDS + 1]).await;
        let folder = format!("data/history/{}/", SHARDS + 1);
        for disk in cluster.servers.iter().map(|server| &server.disk) {
            let files = disk.files().into_keys().filter(|path| path.starts_with(&folder));
            files.for_each(|path| disk.flip_bit(&path, 20));
        }
        let node = cluster.node(0).unwrap();
        assert!(rows(node.export(0, TIME_END_MS).await.unwrap()).await.is_err());
        cluster.until("the loss is known", |status| !status.lost_files().is_empty()).await;
        let vehicles = all.chunk_by(|a, b| a.0 == b.0).count();
        assert!((1..vehicles / 2).contains(&export_each(&cluster, &all, told).await));
    });
}
