//! Whether erasures and revocations reach each place where a later restore may look for them.

use std::sync::Arc;

use convoy_core::{Fix, FixBatch, Point};
use convoy_detect::shard_of;
use convoy_history::{JournalEntry, Revocation};
use convoy_node::RemoteStore;
use convoy_replica::sim::DiskImage;
use convoy_service::{Order, Service};
use futures::TryStreamExt;
use object_store::ObjectStore;
use tokio::time::sleep;

use super::{Store, export, found};
use crate::cluster::{Cluster, SHARDS};
use crate::losses::{back_up, back_up_first};
use crate::recall::{issue, revoke, tokens};
use crate::runner::run_all;
use crate::seconds;

const TAKE_OVER: Order =
    Order::TakeOver { without_lease: false, without_journal: false, accept_loss: true };

/// A cluster with a store, what [`fill`] gives it, and its backup.
async fn backed_up() -> (Arc<Cluster>, Store, Vec<DiskImage>) {
    let (cluster, clients, store) = found(1, 3).await;
    clients.stop().await;
    let images = fill(&cluster).await;
    (cluster, store, images)
}

/// Gives a cluster the tokens 1 and 2 and a fix of `private`, and backs up its first three servers.
async fn fill(cluster: &Cluster) -> Vec<DiskImage> {
    cluster.heal().await;
    let (node, mut batch) = (cluster.node(0).unwrap(), FixBatch::default());
    batch.push(b"private", &Fix::new(cluster.now_ms(), Point::from_degrees(50.0, 8.0))).unwrap();
    node.ingest("", batch).await;
    issue(&*node, &[1, 2], None).await;
    sleep(seconds(10.0)).await;
    assert!(has_private(cluster).await);
    back_up_first(cluster, 3, "first").await
}

async fn order(cluster: &Cluster, order: Order) {
    cluster.node(0).unwrap().order(order).await.unwrap();
}

async fn erase(cluster: &Cluster) {
    order(cluster, Order::Erase { vehicle: "private".into() }).await;
}

async fn has_private(cluster: &Cluster) -> bool {
    export(cluster).await.unwrap().iter().any(|row| row.0 == b"private")
}

async fn tokens_of(cluster: &Cluster) -> Vec<u8> {
    tokens(&*cluster.node(0).unwrap()).await
}

fn set_silent(store: &Store, is_silent: bool) {
    let wait = seconds(if is_silent { 1e6 } else { 0.0 });
    store.config_mut(|config| (config.wait_list_per_call, config.wait_put_per_call) = (wait, wait));
}

#[derive(Clone, Copy, PartialEq)]
enum Machines {
    Same,
    New,
}

async fn restore(cluster: &Cluster, images: &[DiskImage], machines: Machines) {
    (0..cluster.servers.len()).for_each(|server| cluster.crash(server));
    for (server, image) in images.iter().enumerate() {
        let disk = &cluster.servers[server].disk;
        let kept = disk.files().into_keys().filter(|it| it.starts_with("journal/"));
        disk.roll_back(image);
        let mounted = disk.mount();
        mounted.remove("journal").unwrap();
        mounted.create_folder("journal").unwrap();
        for path in kept.filter(|_| machines == Machines::Same) {
            mounted.create_folder(path.rsplit_once('/').unwrap().0).unwrap();
            mounted.create(&path).unwrap();
        }
        cluster.start(server).await;
    }
    sleep(seconds(20.0)).await;
}

#[test]
fn a_revocation_that_an_owner_has_from_its_backup_of_a_drill_binds_later_restores() {
    run_all(0..1, async |_| {
        let (cluster, _, first) = backed_up().await;
        restore(&cluster, &first, Machines::Same).await;
        revoke(&*cluster.node(0).unwrap(), 1).await;
        restore(&cluster, &back_up(&cluster, "second").await, Machines::Same).await;
        order(&cluster, TAKE_OVER).await;
        restore(&cluster, &first, Machines::New).await;
        assert_eq!(tokens_of(&cluster).await, [2]);
    });
}

#[test]
fn a_revocation_that_a_drill_has_from_the_store_reaches_its_disks() {
    run_all(0..1, async |_| {
        let (cluster, store, first) = backed_up().await;
        restore(&cluster, &first, Machines::New).await;
        let second = back_up(&cluster, "second").await;
        // As its original would, if that ran on.
        let founder = &cluster.charter().cluster;
        let token = Revocation { digest: u128::from_be_bytes([1; 16]), expires_ms: i64::MAX };
        let name =
            JournalEntry::Revoked(token).file_name(u64::from_str_radix(founder, 16).unwrap());
        let path = format!("journal/{founder}-control/{name}").into();
        store.put(&path, Vec::new().into()).await.unwrap();
        sleep(seconds(40.0)).await;
        assert_eq!(tokens_of(&cluster).await, [2]);
        set_silent(&store, true);
        restore(&cluster, &second, Machines::Same).await;
        assert_eq!(tokens_of(&cluster).await, [2]);
    });
}

/// A drill looks for new nodes every 2 s, so each seed starts the last at another phase.
#[test]
fn a_takeover_first_reads_the_journal_of_a_node_that_has_just_joined() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found_without_last(seed, 4).await;
        let first = fill(&cluster).await;
        cluster.start(3).await;
        cluster.until("it has joined", |it| it.nodes.len() == 4).await;
        cluster.heal().await;
        erase(&cluster).await;
        revoke(&*cluster.node(0).unwrap(), 1).await;
        sleep(seconds(5.0)).await;
        restore(&cluster, &first, Machines::New).await;
        sleep(seconds(0.5 * seed as f64)).await;
        cluster.servers[3].disk.mount().remove("data").unwrap();
        cluster.start(3).await;
        cluster.until("it has joined", |it| it.nodes.len() == 4).await;
        order(&cluster, TAKE_OVER).await;
        sleep(seconds(20.0)).await;
        assert_eq!((has_private(&cluster).await, tokens_of(&cluster).await), (false, vec![2]));
    });
}

#[test]
fn a_leader_stores_a_revocation_that_it_has_missed() {
    run_all(0..1, async |_| {
        let (cluster, store, first) = backed_up().await;
        let away = cluster.coordinator().unwrap();
        set_silent(&store, true);
        cluster.net.isolate(&cluster.servers[away].address);
        sleep(seconds(5.0)).await;
        revoke(&*cluster.node((away + 1) % 3).unwrap(), 1).await;
        sleep(seconds(5.0)).await;
        cluster.net.heal();
        sleep(seconds(60.0)).await;
        assert_eq!(cluster.coordinator(), Some(away));
        set_silent(&store, false);
        sleep(seconds(200.0)).await;
        restore(&cluster, &first, Machines::New).await;
        assert_eq!(tokens_of(&cluster).await, [2]);
    });
}

#[test]
fn an_erasure_that_a_restore_has_from_the_disks_reaches_the_store() {
    run_all(0..1, async |_| {
        let (cluster, store, first) = backed_up().await;
        set_silent(&store, true);
        erase(&cluster).await;
        (0..3).for_each(|server| cluster.crash(server));
        set_silent(&store, false);
        restore(&cluster, &first, Machines::Same).await;
        restore(&cluster, &first, Machines::New).await;
        assert!(!has_private(&cluster).await);
    });
}

#[test]
fn an_erasure_reaches_the_store_although_the_coordinator_has_a_typo_in_its_own() {
    run_all(0..1, async |_| {
        let (cluster, store, _) = backed_up().await;
        let coordinator = cluster.coordinator().unwrap();
        cluster.crash(coordinator);
        *cluster.servers[coordinator].other_store.lock() = Some(super::wrong_remote());
        cluster.start(coordinator).await;
        sleep(seconds(60.0)).await;
        let logs = cluster.node(0).unwrap().status().await.unwrap().replicas;
        assert_eq!(cluster.coordinator(), Some(coordinator));
        let is_led_elsewhere =
            |id: &String| logs[1 + shard_of(id.as_bytes(), SHARDS)].leader != logs[0].leader;
        let vehicle = (0..100).map(|it| format!("v{it}")).find(is_led_elsewhere).unwrap();
        order(&cluster, Order::Erase { vehicle }).await;
        sleep(seconds(10.0)).await;
        let stored: Vec<_> = store.list(None).try_collect().await.unwrap();
        assert!(stored.iter().any(|it| it.location.as_ref().contains(".erased.")));
    });
}

/// The coordinator's store is an empty place, or one that never answers. With seed 2, the right one is
/// silent when the orders are given. Otherwise all disks are lost as soon as those are answered.
#[test]
fn a_restore_from_the_store_alone_obeys_the_orders_of_a_coordinator_with_a_mistyped_store() {
    run_all(0..3, async |seed| {
        let (cluster, store, first) = backed_up().await;
        let (coordinator, other) = (cluster.coordinator().unwrap(), super::empty_store());
        set_silent(&other, seed == 1);
        cluster.crash(coordinator);
        let mistyped = RemoteStore { objects: other, ..super::wrong_remote() };
        *cluster.servers[coordinator].other_store.lock() = Some(mistyped);
        cluster.start(coordinator).await;
        sleep(seconds(60.0)).await;
        let logs = cluster.node(0).unwrap().status().await.unwrap().replicas;
        assert_eq!(cluster.coordinator(), Some(coordinator));
        let is_led_there =
            |id: &String| logs[1 + shard_of(id.as_bytes(), SHARDS)].leader == logs[0].leader;
        let vehicle = (0..100).map(|it| format!("v{it}")).find(is_led_there).unwrap();

        set_silent(&store, seed == 2);
        order(&cluster, Order::Erase { vehicle }).await;
        erase(&cluster).await;
        revoke(&*cluster.node(0).unwrap(), 1).await;
        if seed == 2 {
            set_silent(&store, false);
            sleep(seconds(70.0)).await;
        }
        (0..3).for_each(|server| cluster.crash(server));
        let stored: Vec<_> = store.list(None).try_collect().await.unwrap();
        let count = |kind| stored.iter().filter(|it| it.location.as_ref().contains(kind)).count();
        assert_eq!([".erased.", ".revoked."].map(count), [2, 1]);
        *cluster.servers[coordinator].other_store.lock() = None;
        restore(&cluster, &first, Machines::New).await;
        assert_eq!((has_private(&cluster).await, tokens_of(&cluster).await), (false, vec![2]));
    });
}

/// N981 and N982. Each order keeps the right store busy while the earlier ones wait for the other.
#[test]
fn a_followers_mistyped_store_that_hangs_holds_up_no_series_of_orders_and_no_backup() {
    run_all(0..1, async |_| {
        let (cluster, _store, _) = backed_up().await;
        let (follower, other) = ((cluster.coordinator().unwrap() + 1) % 3, super::empty_store());
        set_silent(&other, true);
        cluster.crash(follower);
        // The coordinator asks a node for its store when it has seen that node down.
        sleep(seconds(20.0)).await;
        let mistyped = RemoteStore { objects: other, ..super::wrong_remote() };
        *cluster.servers[follower].other_store.lock() = Some(mistyped);
        cluster.start(follower).await;
        sleep(seconds(150.0)).await;
        let coordinator = cluster.coordinator().unwrap();
        assert_ne!(coordinator, follower);

        let erase_in_turn = async |turn: u32| {
            sleep(seconds(0.5) * turn).await;
            let began = tokio::time::Instant::now();
            order(&cluster, Order::Erase { vehicle: format!("v{turn}") }).await;
            began.elapsed()
        };
        let waits = futures::future::join_all((0..20).map(erase_in_turn)).await;
        assert!(waits.iter().all(|it| *it < seconds(4.0)), "{waits:?}");

        // A backup is refused for any other problem.
        let health = cluster.node(coordinator).unwrap().health();
        let names_it = |it: &String| it.contains("another history_store");
        assert!(health.warnings.iter().any(names_it), "{health:?}");
    });
}

#[test]
fn machines_that_were_drained_from_a_restore_do_not_vouch_for_its_original() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 6, 3).await;
        let first = fill(&cluster).await;
        restore(&cluster, &first, Machines::Same).await;
        order(&cluster, TAKE_OVER).await;
        for server in 3..6 {
            cluster.start(server).await;
        }
        cluster.until("all have joined", |it| it.nodes.len() == 6).await;
        for server in &cluster.servers[..3] {
            order(&cluster, Order::Drain { node: server.address.clone() }).await;
        }
        sleep(seconds(60.0)).await;
        restore(&cluster, &first, Machines::Same).await;
        let warnings = cluster.node(0).unwrap().status().await.unwrap().warnings;
        assert!(warnings.iter().any(|it| it.contains("found no journal")), "{warnings:?}");
    });
}

#[test]
fn a_shards_last_copy_waits_for_no_dead_store_while_the_control_log_is_whole() {
    run_all(0..1, async |_| {
        let (cluster, store) = super::found_quiet(1, 6).await;
        sleep(seconds(60.0)).await;
        let logs = cluster.heal().await.replicas;
        let shard =
            logs.iter().position(|it| it.wanted.iter().all(|at| !logs[0].wanted.contains(at)));
        let (shard, place) = (shard.unwrap() - 1, Point::from_degrees(50.0, 8.0));
        let server_at =
            |at: &String| cluster.servers.iter().position(|it| it.address == *at).unwrap();
        let (team, node) =
            (&logs[shard + 1].wanted, cluster.node(server_at(&logs[0].wanted[0])).unwrap());
        let ids = (0..).map(|it| format!("v{it}"));
        let ids = Vec::from_iter(ids.filter(|it| shard_of(it.as_bytes(), SHARDS) == shard).take(2));
        let mut batch = FixBatch::default();
        ids.iter()
            .for_each(|it| batch.push(it.as_bytes(), &Fix::new(node.now_ms(), place)).unwrap());
        node.ingest("", batch).await;
        sleep(seconds(5.0)).await;

        set_silent(&store, true);
        cluster.crash(server_at(&team[0]));
        sleep(seconds(5.0)).await;
        node.order(Order::Erase { vehicle: ids[0].clone() }).await.unwrap();
        for server in team[1..].iter().map(server_at) {
            cluster.crash(server);
            cluster.servers[server].disk.wipe();
        }
        for server in team.iter().map(server_at) {
            cluster.start(server).await;
        }
        sleep(seconds(5.0)).await;
        cluster.node(server_at(&team[0])).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        let rows = export(&cluster).await.unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| &row.0)), [ids[1].as_bytes()]);
    });
}

#[test]
fn a_takeover_without_the_store_ends_the_shards_wait_and_its_erasures_follow_when_it_is_back() {
    run_all(0..1, async |_| {
        let (cluster, store, first) = backed_up().await;
        erase(&cluster).await;
        set_silent(&store, true);
        restore(&cluster, &first, Machines::New).await;
        assert!(export(&cluster).await.is_err());
        let waiver =
            Order::TakeOver { without_lease: true, without_journal: true, accept_loss: false };
        cluster.node(0).unwrap().order(waiver).await.unwrap_err();
        sleep(seconds(5.0)).await;
        assert!(has_private(&cluster).await);
        let warnings = cluster.node(0).unwrap().status().await.unwrap().warnings;
        assert!(warnings.iter().any(|it| it.contains("found no journal")), "{warnings:?}");
        set_silent(&store, false);
        sleep(seconds(70.0)).await;
        assert!(!has_private(&cluster).await);
    });
}
