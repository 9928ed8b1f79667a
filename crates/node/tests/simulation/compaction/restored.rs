//! What a restored cluster does with the objects that it inherits.

use std::sync::Arc;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_node::RemoteStore;
use convoy_service::{ClusterStatus, Order, Service};
use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use tokio::time::sleep;

use super::{Clients, EAGER, export, files_with, found, sum};
use crate::cluster::{Cluster, SHARDS};
use crate::losses::{back_up, restart_from};
use crate::runner::run_all;
use crate::seconds;

/// The vehicle is in only one of its shard's objects.
#[test]
fn after_an_erasure_the_originals_folder_of_that_shard_can_be_deleted() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        let mut batch = FixBatch::default();
        batch.push(b"brief", &Fix::new(cluster.now_ms(), Point::from_degrees(50.0, 8.0))).unwrap();
        assert_eq!(cluster.node(0).unwrap().ingest("", batch).await.verdicts, [Verdict::Saved]);
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let (images, mut all) = (back_up(&cluster, "then").await, export(&cluster).await.unwrap());
        restart_from(&cluster, &images).await;
        cluster.heal().await;
        let group = convoy_detect::shard_of(b"brief", SHARDS) + 1;
        let folder = format!("{}/{group}", cluster.charter().cluster);
        let inherited = async || store.list(Some(&folder.as_str().into())).try_collect().await;
        let before: Vec<_> = inherited().await.unwrap();

        cluster.node(0).unwrap().order(Order::Erase { vehicle: "brief".into() }).await.unwrap();
        let is_done = |status: &ClusterStatus| {
            Cluster::is_whole(status) && sum(status, |it| it.erasures_pending) == 0
        };
        cluster.within(seconds(300.0), "it is erased", is_done).await;
        all.retain(|row| row.0 != b"brief");
        assert_eq!(export(&cluster).await.unwrap(), all);
        let left = files_with(b"brief", &cluster, &store).await;
        assert!(left.len() == 1 && left[0].starts_with(&folder), "{left:?}");
        assert!(before.len() > 1 && inherited().await.unwrap() == before);

        for object in before {
            store.delete(&object.location).await.unwrap();
        }
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

/// The vehicle is in none of the objects.
#[test]
fn at_the_first_version_an_erasure_copies_no_object_without_need() {
    run_all(0..1, async |seed| {
        let store = Arc::new(InMemory::new());
        let remote = RemoteStore { objects: store.clone(), after_ms: 300_000 };
        let cluster = Cluster::found_old(seed, 3, EAGER, Some(remote)).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        cluster.heal().await;
        let objects = async || store.list(None).try_collect::<Vec<_>>().await.unwrap();
        let (before, node) = (objects().await, cluster.node(0).unwrap());
        node.order(Order::Erase { vehicle: "unknown".into() }).await.unwrap();
        sleep(seconds(150.0)).await;
        assert_eq!(sum(&cluster.heal().await, |it| it.erasures_pending), 0);
        let group = format!("/{}/", convoy_detect::shard_of(b"unknown", SHARDS) + 1);
        let count = |all: &[object_store::ObjectMeta]| {
            all.iter().filter(|it| it.location.as_ref().contains(&group)).count()
        };
        assert!(count(&before) > 0);
        assert_eq!(count(&objects().await), count(&before));
    });
}
