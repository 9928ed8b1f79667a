//! What a restored cluster learns from the journals, and does with the objects that it inherits.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::evidence::Ask;
use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_history::{Erasure, JournalEntry, Statement};
use convoy_node::RemoteStore;
use convoy_replica::sim::DiskImage;
use convoy_service::{ClusterStatus, EpochCause, FormerRetention, Order, Service, ServiceError};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::throttle::ThrottledStore;
use object_store::{ObjectMeta, ObjectStore};
use tokio::time::{Instant, sleep, timeout};

use super::{EAGER, Row, Store, export, files_with, found, remote, rows, sum};
use crate::cluster::{Cluster, SHARDS};
use crate::losses::{back_up, back_up_first, restart_from};
use crate::recall::{issue, revoke, tokens};
use crate::runner::run_all;
use crate::seconds;
use crate::traffic::Clients;

const TAKE_OVER: Order =
    Order::TakeOver { without_lease: false, without_journal: false, accept_loss: false };
const TAKE_OVER_AT_A_LOSS: Order =
    Order::TakeOver { without_lease: false, without_journal: false, accept_loss: true };
const WITHOUT_LEASE: Order =
    Order::TakeOver { without_lease: true, without_journal: false, accept_loss: false };

/// A cluster that has been backed up. The vehicle `brief` is in only one of its shard's files.
struct Story {
    original: Arc<Cluster>,
    began: Instant,
    store: Store,
    images: Vec<DiskImage>,
    all: Vec<Row>,
    brief: FixBatch,
}

impl Story {
    /// Odd seeds have a store.
    async fn new(seed: u64) -> Self {
        let began = Instant::now();
        Self::of(began, found(seed, 3).await).await
    }

    async fn of(
        began: Instant,
        (original, clients, store): (Arc<Cluster>, Clients, Store),
    ) -> Self {
        let (mut brief, place) = (FixBatch::default(), Point::from_degrees(50.0, 8.0));
        brief.push(b"brief", &Fix::new(original.now_ms(), place)).unwrap();
        let answer = original.node(0).unwrap().ingest("", brief.clone()).await;
        assert_eq!(answer.verdicts, [Verdict::Saved]);
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let (images, all) = (back_up(&original, "then").await, export(&original).await.unwrap());
        Self { original, began, store, images, all, brief }
    }

    fn others(&self) -> Vec<Row> {
        self.all.iter().filter(|row| row.0 != b"brief").cloned().collect()
    }

    /// Replaces each node's `data/`, as the runbook does.
    async fn restore_in_place(&self) {
        self.restore_from(&self.images).await;
    }

    async fn restore_from(&self, images: &[DiskImage]) {
        (0..3).for_each(|server| self.original.crash(server));
        for (index, image) in images.iter().enumerate() {
            let kept = replace_data(&self.original, index, image);
            assert!(!kept.is_empty() && !kept.concat().contains("brief"));
            self.original.start(index).await;
        }
    }

    /// Restores onto new machines, on a network of their own.
    async fn restore_elsewhere(&self, seed: u64, has_store: bool) -> Arc<Cluster> {
        let cluster = Cluster::unfounded(seed, 3);
        let store = remote(&self.store);
        for (server, image) in cluster.servers.iter().zip(&self.images) {
            server.clock_error_ms.store(self.began.elapsed().as_millis() as i64, Relaxed);
            server.kernel.is_synchronized.store(true, Relaxed);
            *server.other_store.lock() = has_store.then(|| store.clone());
            server.disk.roll_back(image);
            server.disk.mount().remove("journal").unwrap();
        }
        for server in 0..3 {
            cluster.start(server).await;
        }
        cluster
    }

    /// Restarts each node of a restore with the store.
    async fn set_store(&self, cluster: &Arc<Cluster>) {
        for (index, server) in cluster.servers.iter().enumerate() {
            cluster.stop(index).await;
            let store = remote(&self.store);
            *server.other_store.lock() = Some(store);
            cluster.start(index).await;
        }
    }

    /// The keys of a timeline's objects.
    async fn keys_of(&self, timeline: &str) -> Vec<String> {
        let all = self.store.list(Some(&timeline.into()));
        all.map_ok(|it| it.location.to_string()).try_collect().await.unwrap()
    }

    /// The original's objects of the shard of `brief`.
    async fn inherited(&self) -> Vec<ObjectMeta> {
        let group = convoy_detect::shard_of(b"brief", SHARDS) + 1;
        let folder = Path::from(format!("{}/{group}", self.original.charter().cluster));
        self.store.list(Some(&folder)).try_collect().await.unwrap()
    }
}

/// Puts a backup's `data/` on a disk, and leaves its journal as it is. Returns that one's files.
pub(super) fn replace_data(cluster: &Cluster, server: usize, image: &DiskImage) -> Vec<String> {
    let disk = &cluster.servers[server].disk;
    let journal =
        || Vec::from_iter(disk.files().into_keys().filter(|it| it.starts_with("journal/")));
    let kept = journal();
    disk.roll_back(image);
    let mounted = disk.mount();
    journal().iter().for_each(|path| mounted.remove(path).unwrap());
    for path in &kept {
        mounted.create_folder(path.rsplit_once('/').unwrap().0).unwrap();
        mounted.create(path).unwrap();
    }
    kept
}

/// Leaves an entry of the first timeline on an empty disk.
fn write_in_journal(cluster: &Cluster, server: usize, log: &str, entry: JournalEntry) {
    let founder = &cluster.charter().cluster;
    let name = entry.file_name(u64::from_str_radix(founder, 16).unwrap());
    let (disk, folder) = (cluster.servers[server].disk.mount(), format!("journal/{founder}-{log}"));
    ["journal", &folder].iter().for_each(|it| disk.create_folder(it).unwrap());
    disk.create(&format!("{folder}/{name}")).unwrap();
}

async fn order(cluster: &Cluster, order: Order) -> Result<(), String> {
    cluster.node(0).unwrap().order(order).await.map_err(|error| error.to_string())
}

async fn erase(cluster: &Cluster) -> ClusterStatus {
    order(cluster, Order::Erase { vehicle: "brief".into() }).await.unwrap();
    erased(cluster).await
}

async fn erased(cluster: &Cluster) -> ClusterStatus {
    let is_done = |status: &ClusterStatus| {
        let is_begun = status.erased_before_ms().is_some() && status.problems == status.warnings;
        is_begun && status.lag_slices <= 1 && sum(status, |it| it.erasures_pending) == 0
    };
    cluster.within(seconds(400.0), "it is erased", is_done).await
}

fn unusual(mut problems: Vec<String>) -> Vec<String> {
    problems.retain(|it| !Cluster::is_usual_warning(it));
    problems
}

async fn until_it_says(cluster: &Cluster, words: &str) -> ClusterStatus {
    let says = |status: &ClusterStatus| status.problems.iter().any(|it| it.contains(words));
    cluster.within(seconds(200.0), words, says).await
}

/// Saves fixes in every shard, and waits until they are in the store.
async fn upload_more(cluster: &Cluster) {
    let (mut fixes, place) = (FixBatch::default(), Point::from_degrees(50.0, 8.0));
    for vehicle in 0..60 {
        let id = format!("later-{vehicle}");
        fixes.push(id.as_bytes(), &Fix::new(cluster.node(0).unwrap().now_ms(), place)).unwrap();
    }
    assert_eq!(cluster.node(0).unwrap().ingest("", fixes).await.verdicts, [Verdict::Saved; 60]);
    sleep(seconds(150.0)).await;
}

/// The first export that succeeds.
async fn first_export(cluster: &Cluster) -> Vec<Row> {
    for _ in 0..10_000 {
        match export(cluster).await {
            Ok(rows) => return rows,
            Err(_) => sleep(seconds(0.01)).await,
        }
    }
    panic!("{:?}", export(cluster).await);
}

#[test]
fn an_erasure_that_has_been_answered_outlasts_a_restore_on_the_same_machines() {
    run_all(0..2, async |seed| {
        let story = Story::new(seed).await;
        let cluster = &story.original;
        order(cluster, Order::Erase { vehicle: "brief".into() }).await.unwrap();
        story.restore_in_place().await;
        assert_eq!(first_export(cluster).await, story.others());
        cluster.heal().await;
        let again = cluster.node(0).unwrap().ingest("", story.brief.clone()).await;
        assert_eq!(again.verdicts, [Verdict::Erased]);
        if seed == 1 {
            order(cluster, TAKE_OVER).await.unwrap();
        }
        assert_eq!(unusual(erased(cluster).await.problems), [""; 0]);
        sleep(seconds(40.0)).await;
        assert_eq!(files_with(b"brief", cluster, &story.store).await, [""; 0]);
        assert_eq!(export(cluster).await.unwrap(), story.others());
    });
}

#[test]
fn triage_is_told_of_an_erasure_and_of_one_that_a_restore_repeats() {
    run_all(0..1, async |_| {
        let story = Story::new(0).await;
        let cluster = &story.original;
        let is_told = async |slice| {
            let times_ms = cluster.charter().settings.start_of(slice)..i64::MAX;
            let vehicles = ["brief".into(), "other".into()].into();
            let ask = Ask { slice, times_ms, vehicles, with_alarms: true, ..Ask::default() };
            let evidence = cluster.node(0).unwrap().evidence(ask).await.unwrap();
            evidence.erased_ms.into_keys().eq(["brief"])
        };
        assert!(is_told(erase(cluster).await.published).await);
        story.restore_in_place().await;
        let last = erased(cluster).await.published;
        assert!(futures::future::join_all((last - 31..=last).map(is_told)).await.contains(&true));
    });
}

/// The original has deleted an object that the backup lists, and that had other vehicles too.
#[test]
fn a_restore_on_new_machines_waits_for_the_store_and_takes_the_erasure_and_its_objects_from_it() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        erase(&story.original).await;
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(2, true).await;
        until_it_says(&cluster, "looking for erasures").await;
        sleep(seconds(20.0)).await;
        assert!(export(&cluster).await.is_err());
        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        assert_eq!(first_export(&cluster).await, story.others());
        assert_eq!(erased(&cluster).await.problems, [""; 0]);
    });
}

/// The vehicle is in every object of its shard. A node that cannot find the uploads keeps them
/// from being listed, and so the later ones from being made.
#[test]
fn a_backup_outlasts_the_loss_of_its_cluster_before_an_erasures_objects_are_uploaded() {
    run_all(0..2, async |seed| {
        let story = Story::new(1).await;
        let (original, vehicle) = (&story.original, super::vehicle_of_shard_0(&story.all));
        let follower = (super::shard_leader(original).await + 1) % 3;
        let restart_with = async |objects: Arc<dyn ObjectStore>| {
            original.stop(follower).await;
            let store = RemoteStore { objects, ..remote(&story.store) };
            *original.servers[follower].other_store.lock() = Some(store);
            original.start(follower).await;
        };
        restart_with(Arc::new(InMemory::new())).await;
        sleep(seconds(5.0)).await;
        order(original, Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        sleep(seconds(100.0)).await;
        if seed == 1 {
            restart_with(story.store.clone()).await;
            erased(original).await;
            sleep(seconds(40.0)).await;
            assert_eq!(files_with(vehicle.as_bytes(), original, &story.store).await, [""; 0]);
        }
        (0..3).for_each(|server| original.crash(server));

        let restored = story.restore_elsewhere(2, true).await;
        let others = story.all.iter().filter(|row| row.0 != vehicle.as_bytes());
        assert!(first_export(&restored).await.iter().eq(others));
    });
}

#[test]
fn a_restore_that_finds_no_journal_says_so_until_it_is_told_to_take_over() {
    run_all(0..1, async |_| {
        let story = Story::new(0).await;
        erase(&story.original).await;
        let cluster = story.restore_elsewhere(2, false).await;
        sleep(seconds(30.0)).await;
        let status = until_it_says(&cluster, "has found no journal").await;
        assert_eq!(status.problems, status.warnings);
        assert_eq!(export(&cluster).await.unwrap(), story.all);
        order(&cluster, TAKE_OVER).await.unwrap();
        cluster.heal().await;
    });
}

#[test]
fn a_takeover_deletes_erased_fixes_from_the_originals_objects() {
    run_all(0..2, async |seed| {
        let story = Story::new(1).await;
        let cluster = &story.original;
        restart_from(cluster, &story.images).await;
        cluster.heal().await;
        if seed == 0 {
            erase(cluster).await;
            until_it_says(cluster, "erased fixes remain").await;
            assert_eq!(files_with(b"brief", cluster, &story.store).await.len(), 1);
            order(cluster, TAKE_OVER).await.unwrap();
            sleep(seconds(10.0)).await;
        } else {
            order(cluster, TAKE_OVER).await.unwrap();
            erase(cluster).await;
            assert!(!story.inherited().await.is_empty(), "it copies only what it must");
        }
        assert_eq!(files_with(b"brief", cluster, &story.store).await, [""; 0]);
        cluster.heal().await;
        assert_eq!(export(cluster).await.unwrap(), story.others());
    });
}

/// The first restore has rewritten an object of the backup, which had other vehicles too.
#[test]
fn a_backup_can_be_restored_again_after_its_first_restore_has_taken_over_and_erased() {
    run_all(0..2, async |seed| {
        let (story, repeats_it) = (Story::new(1).await, seed == 0);
        if repeats_it {
            erase(&story.original).await;
        }
        (0..3).for_each(|server| story.original.crash(server));
        let first = story.restore_elsewhere(2, true).await;
        first_export(&first).await;
        order(&first, TAKE_OVER_AT_A_LOSS).await.unwrap();
        if !repeats_it {
            erase(&first).await;
        }
        sleep(seconds(60.0)).await;
        (0..3).for_each(|server| first.crash(server));

        let second = story.restore_elsewhere(3, true).await;
        assert_eq!(first_export(&second).await, story.others());
        order(&second, TAKE_OVER_AT_A_LOSS).await.unwrap();
        sleep(seconds(60.0)).await;
        assert_eq!(export(&second).await.unwrap(), story.others());
    });
}

#[test]
fn after_a_drills_erasure_the_originals_folder_of_that_shard_can_be_deleted() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let cluster = &story.original;
        restart_from(cluster, &story.images).await;
        cluster.heal().await;
        let before = story.inherited().await;
        erase(cluster).await;
        assert!(before.len() > 1 && story.inherited().await == before);
        for object in before {
            story.store.delete(&object.location).await.unwrap();
        }
        assert_eq!(export(cluster).await.unwrap(), story.others());
    });
}

#[test]
fn a_drill_harms_neither_its_running_original_nor_a_later_restore_and_cannot_take_over() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let (before, drill) = (story.inherited().await, story.restore_elsewhere(2, true).await);
        drill.heal().await;
        erase(&drill).await;
        assert!(order(&drill, TAKE_OVER).await.unwrap_err().contains("still running"));
        sleep(seconds(30.0)).await;
        assert_eq!(story.inherited().await, before);
        story.original.heal().await;
        assert_eq!(export(&story.original).await.unwrap(), story.all);
        let later = story.restore_elsewhere(3, true).await;
        later.heal().await;
        assert_eq!(export(&later).await.unwrap(), story.all);
    });
}

#[test]
fn an_original_that_starts_again_after_a_takeover_is_named_and_neither_side_deletes() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        let (before, heir) = (story.inherited().await, story.restore_elsewhere(2, true).await);
        heir.heal().await;
        order(&heir, TAKE_OVER).await.unwrap();
        for server in 0..3 {
            story.original.start(server).await;
        }
        until_it_says(&story.original, "has taken over").await;
        for cluster in [&heir, &story.original] {
            order(cluster, Order::Erase { vehicle: "brief".into() }).await.unwrap();
        }
        until_it_says(&heir, "has run since").await;
        sleep(seconds(100.0)).await;
        let after = story.inherited().await;
        assert!(before.iter().all(|object| after.contains(object)));

        (0..3).for_each(|server| story.original.crash(server));
        order(&heir, TAKE_OVER_AT_A_LOSS).await.unwrap();
        erased(&heir).await;
        assert_eq!(files_with(b"brief", &heir, &story.store).await, [""; 0]);
        assert_eq!(export(&heir).await.unwrap(), story.others());
    });
}

#[test]
fn an_owner_with_nothing_to_delete_names_an_original_that_has_run_until_it_takes_over_again() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        let heir = story.restore_elsewhere(2, true).await;
        heir.heal().await;
        order(&heir, TAKE_OVER).await.unwrap();
        sleep(seconds(60.0)).await;
        assert_eq!(heir.heal().await.problems, [""; 0]);
        for server in 0..3 {
            story.original.start(server).await;
        }
        until_it_says(&heir, "has run since").await;
        (0..3).for_each(|server| story.original.crash(server));
        order(&heir, TAKE_OVER_AT_A_LOSS).await.unwrap();
        assert_eq!(heir.heal().await.problems, [""; 0]);
    });
}

#[test]
fn an_owner_does_not_take_a_missing_lease_for_an_original_that_has_run() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        let heir = story.restore_elsewhere(2, true).await;
        heir.heal().await;
        order(&heir, TAKE_OVER).await.unwrap();
        sleep(seconds(60.0)).await;
        let lease = format!("journal/leases/{}", story.original.charter().cluster);
        story.store.delete(&lease.into()).await.unwrap();
        sleep(seconds(30.0)).await;
        assert_eq!(heir.node(0).unwrap().status().await.unwrap().problems, [""; 0]);
    });
}

#[test]
fn a_takeover_needs_the_originals_lease_or_the_operators_word() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let cluster = &story.original;
        restart_from(cluster, &story.images).await;
        cluster.heal().await;
        let lease = format!("journal/leases/{}", cluster.charter().cluster);
        story.store.delete(&lease.into()).await.unwrap();
        assert!(order(cluster, TAKE_OVER).await.unwrap_err().contains("--without-lease"));
        order(cluster, WITHOUT_LEASE).await.unwrap();
    });
}

#[test]
fn no_takeover_deletes_what_only_the_other_cluster_has_unless_the_loss_is_accepted() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let refuses = async |taker: &Cluster, other: &str| {
            let before = story.keys_of(other).await;
            assert!(order(taker, TAKE_OVER).await.unwrap_err().contains("--accept-loss"));
            sleep(seconds(40.0)).await;
            assert_eq!(story.keys_of(other).await, before);
            order(taker, TAKE_OVER_AT_A_LOSS).await.unwrap();
            sleep(seconds(10.0)).await;
            assert!(story.keys_of(other).await.len() < before.len());
        };
        let (original, founder) = (&story.original, story.original.charter().cluster.clone());
        upload_more(original).await;
        (0..3).for_each(|server| original.crash(server));
        let heir = story.restore_elsewhere(2, true).await;
        heir.heal().await;
        refuses(&heir, &founder).await;

        upload_more(&heir).await;
        let timeline = heir.node(0).unwrap().timeline().unwrap();
        (0..3).for_each(|server| heir.crash(server));
        for server in 0..3 {
            original.start(server).await;
        }
        until_it_says(original, "has taken over").await;
        refuses(original, &timeline).await;
    });
}

#[test]
fn a_takeover_deletes_the_objects_of_shards_that_were_split_off_after_the_backup() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let (original, founder) = (&story.original, story.original.charter().cluster.clone());
        order(original, Order::Shards { count: Some(SHARDS + 2) }).await.unwrap();
        let is_split = |status: &ClusterStatus| status.active_shards == SHARDS + 2;
        let logs = original.within(seconds(200.0), "it has split", is_split).await.replicas.len();
        upload_more(original).await;
        (0..3).for_each(|server| original.crash(server));
        let newest = format!("{founder}/{}", logs - 1);
        assert!(!story.keys_of(&newest).await.is_empty());
        let heir = story.restore_elsewhere(2, true).await;
        heir.heal().await;
        order(&heir, TAKE_OVER_AT_A_LOSS).await.unwrap();
        assert_eq!(story.keys_of(&newest).await, [""; 0]);
        assert_eq!(export(&heir).await.unwrap(), story.all);
    });
}

#[test]
fn a_deletion_that_is_under_way_stops_when_the_original_returns() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let founder = story.original.charter().cluster.clone();
        for _ in 0..3 {
            upload_more(&story.original).await;
        }
        (0..3).for_each(|server| story.original.crash(server));
        let (before, heir) = (story.inherited().await, story.restore_elsewhere(2, true).await);
        heir.heal().await;
        story.store.config_mut(|config| config.wait_delete_per_call = seconds(20.0));
        order(&heir, TAKE_OVER_AT_A_LOSS).await.unwrap();
        sleep(seconds(10.0)).await;
        story.store.put(&format!("journal/leases/{founder}").into(), "new".into()).await.unwrap();
        sleep(seconds(100.0)).await;
        assert_eq!(story.inherited().await.len(), before.len() - 1);
    });
}

#[test]
fn the_journal_in_the_store_names_no_erased_vehicle() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        erase(&story.original).await;
        let keys = story.keys_of("journal").await;
        let read =
            async |key: &str| story.store.get(&key.into()).await.unwrap().bytes().await.unwrap();
        for key in &keys {
            assert!(!read(key).await.windows(5).any(|it| it == b"brief"), "{key}");
        }

        // Release 0.6.0 wrote the statement with the erasure in it.
        let key = keys.iter().find(|key| key.ends_with(".statement")).unwrap();
        let clean = read(key).await;
        let (version, mut old): (u8, Statement) = postcard::from_bytes(&clean[8..]).unwrap();
        old.catalog.erasures.push(Erasure { vehicle: "brief".into(), before_ms: 1 });
        let old = postcard::to_allocvec(&(version, old)).unwrap();
        let old = [&xxhash_rust::xxh3::xxh3_64(&old).to_le_bytes()[..], &old].concat();
        story.store.put(&key.as_str().into(), old.into()).await.unwrap();
        sleep(seconds(610.0)).await;
        assert_eq!(read(key).await, clean);
    });
}

#[test]
fn a_dead_store_keeps_no_restore_a_drill() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let cluster = &story.original;
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        story.restore_in_place().await;
        first_export(cluster).await;
        for without_lease in [false, true] {
            order(
                cluster,
                Order::TakeOver { without_lease, without_journal: false, accept_loss: false },
            )
            .await
            .unwrap_err();
            assert_eq!(cluster.node(1).unwrap().descent().await.unwrap().is_drill, !without_lease);
        }
    });
}

#[test]
fn an_erasure_after_a_takeover_with_a_dead_store_binds_later_restores_and_no_running_original() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let first = story.restore_elsewhere(2, true).await;
        first.heal().await;
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let blindly =
            Order::TakeOver { without_lease: true, without_journal: true, accept_loss: false };
        assert!(order(&first, blindly).await.unwrap_err().contains("delivers webhooks"));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        erase(&first).await;
        (0..3).for_each(|server| first.crash(server));
        let second = story.restore_elsewhere(3, true).await;
        assert_eq!(first_export(&second).await.len(), story.others().len());
        // Its leaders read the store's journals when they start.
        (0..3).for_each(|server| story.original.crash(server));
        for server in 0..3 {
            story.original.start(server).await;
        }
        sleep(seconds(20.0)).await;
        assert_eq!(first_export(&story.original).await.len(), story.all.len());
    });
}

#[test]
fn a_restore_turns_retention_off_and_status_names_the_orders_that_bring_it_back() {
    run_all(0..2, async |seed| {
        let mut story = Story::new(seed).await;
        order(&story.original, Order::RetainFixes { seconds: 864_000 }).await.unwrap();
        order(&story.original, Order::RetainAlerts { seconds: 90_000 }).await.unwrap();
        story.images = back_up(&story.original, "with-periods").await;
        let restored = if seed == 0 {
            story.restore_in_place().await;
            story.original
        } else {
            story.restore_elsewhere(seed + 100, true).await
        };
        assert_eq!(periods_s(&restored).await, [0, 0]);
        let orders =
            "`convoy admin retain 10d --only fixes` and `convoy admin retain 25h --only alerts`";
        let status = until_it_says(&restored, orders).await;
        assert_eq!(status.problems, status.warnings);
        order(&restored, Order::Retain { seconds: 0 }).await.unwrap();
        assert_eq!(restored.heal().await.former_retention, FormerRetention::default());
    });
}

async fn periods_s(cluster: &Cluster) -> [u64; 2] {
    sleep(seconds(20.0)).await;
    let status = cluster.node(0).unwrap().status().await.unwrap();
    [status.fixes_retention_s, status.retention_s]
}

/// The backup's period has yet to reach its fixes, and does so 200 s after a restore.
async fn story_of_a_short_period(seed: u64) -> Story {
    let mut story = Story::new(seed).await;
    order(&story.original, Order::Retain { seconds: 1_800 }).await.unwrap();
    sleep(seconds(10.0)).await;
    story.images = back_up(&story.original, "with-a-period").await;
    story
}

#[test]
fn no_period_of_a_drill_outlasts_the_next_restore_and_a_takeover_keeps_the_restores_own() {
    run_all(0..1, async |_| {
        let story = story_of_a_short_period(1).await;
        let cluster = &story.original;
        story.restore_in_place().await;
        assert_eq!(periods_s(cluster).await, [0, 0]);
        order(cluster, Order::Retain { seconds: 90_000 }).await.unwrap();
        story.restore_in_place().await;
        assert_eq!(periods_s(cluster).await, [0, 0]);
        order(cluster, Order::Retain { seconds: 9_000 }).await.unwrap();
        order(cluster, TAKE_OVER_AT_A_LOSS).await.unwrap();
        assert_eq!(periods_s(cluster).await, [9_000, 9_000]);
    });
}

/// The first restore's store is dead, and the second's is not set.
#[test]
fn nothing_expires_in_a_restore_that_does_without_its_store_until_its_own_order() {
    run_all(0..2, async |seed| {
        let story = story_of_a_short_period(1).await;
        order(&story.original, Order::Retain { seconds: 0 }).await.unwrap();
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(2, seed == 0).await;
        sleep(seconds(20.0)).await;
        let blindly =
            Order::TakeOver { without_lease: true, without_journal: true, accept_loss: false };
        assert!(order(&cluster, blindly).await.unwrap_err().contains("delivers webhooks"));
        sleep(seconds(280.0)).await;
        order(&cluster, Order::TrustClock).await.unwrap();
        order(&cluster, Order::RetainAlerts { seconds: 90_000 }).await.unwrap();
        sleep(seconds(60.0)).await;
        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        if seed == 1 {
            story.set_store(&cluster).await;
        }
        assert_eq!(first_export(&cluster).await.len(), story.all.len());
        assert_eq!(periods_s(&cluster).await, [0, 90_000]);

        order(&cluster, Order::RetainFixes { seconds: 600 }).await.unwrap();
        sleep(seconds(100.0)).await;
        assert_eq!(periods_s(&cluster).await, [600, 90_000]);
        assert_eq!(export(&cluster).await.unwrap(), []);
    });
}

/// Alerts expire before they would be uploaded.
#[test]
fn nothing_expires_in_a_drill_without_its_store_if_only_shards_have_objects() {
    run_all(0..1, async |seed| {
        let (began, store) =
            (Instant::now(), Store::new(ThrottledStore::new(InMemory::new(), Default::default())));
        let remote = RemoteStore { after_ms: 1_200_000, ..remote(&store) };
        let original = Cluster::found_with_history(seed, 3, EAGER, Some(remote)).await;
        order(&original, Order::RetainFixes { seconds: 3_600 }).await.unwrap();
        order(&original, Order::RetainAlerts { seconds: 600 }).await.unwrap();
        let clients = Clients::start(&original, seed);
        let mut story = Story::of(began, (original.clone(), clients, store)).await;
        sleep(seconds(200.0)).await;
        let status = original.heal().await;
        assert_eq!(status.replicas[0].history.remote_bytes, 0);
        assert!(sum(&status, |it| it.remote_bytes) > 0);
        story.images = back_up(&original, "with-objects").await;
        order(&original, Order::Retain { seconds: 0 }).await.unwrap();
        (0..3).for_each(|server| original.crash(server));

        let drill = story.restore_elsewhere(2, false).await;
        sleep(seconds(450.0)).await;
        story.set_store(&drill).await;
        assert_eq!(first_export(&drill).await.len(), story.all.len());
        assert_eq!(periods_s(&drill).await, [0, 0]);
    });
}

#[test]
fn the_repeat_of_an_order_from_before_the_backup_turns_no_retention_on() {
    run_all(0..1, async |_| {
        let mut story = Story::new(0).await;
        let cluster = story.original.clone();
        let retain = async || {
            let order = Order::Retain { seconds: 1_800 };
            cluster.node(0).unwrap().order_once(order, b"key").await.unwrap();
        };
        retain().await;
        story.images = back_up(&cluster, "with-a-period").await;
        story.restore_in_place().await;
        first_export(&cluster).await;
        retain().await;
        assert_eq!(periods_s(&cluster).await, [0, 0]);
    });
}

/// The order may come before the restore's first step, and must not be undone by it.
#[test]
fn a_period_that_is_ordered_in_a_restores_first_moment_stands() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        order(&cluster, Order::Retain { seconds: 3_600 }).await.unwrap();
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        while order(&cluster, Order::Retain { seconds: 1_200 }).await.is_err() {
            sleep(seconds(0.001)).await;
        }
        assert_eq!(periods_s(&cluster).await, [1_200, 1_200]);
    });
}

#[test]
fn a_restore_lists_as_lost_what_a_period_that_was_shortened_after_its_backup_has_deleted() {
    run_all(0..1, async |_| {
        let (story, then) = restore_after_an_expiry(90_000).await;
        let now = story.original.node(0).unwrap().status().await.unwrap();
        assert_eq!(now.fixes_retained_from, then.fixes_retained_from);
        assert_eq!(now.retained_from, then.retained_from);
        assert!(!now.lost_files().is_empty());
    });
}

#[test]
fn a_restore_misses_nothing_that_its_backups_period_has_expired_and_reads_all_the_rest() {
    run_all(0..1, async |_| {
        let (story, then) = restore_after_an_expiry(1_800).await;
        let (cluster, node) = (&story.original, story.original.node(0).unwrap());
        let now = node.status().await.unwrap();
        assert!(now.lost_files().is_empty(), "{:?}", now.lost_files());
        assert!(now.fixes_retained_from > then.fixes_retained_from);
        assert!(now.retained_from > then.retained_from);

        let from_ms = now.charter.settings.start_of(now.fixes_retained_from);
        let rows = export(cluster).await.unwrap();
        let is_retained = |row: &&Row| row.2 >= from_ms;
        assert!(rows.iter().filter(is_retained).eq(story.all.iter().filter(is_retained)));
        assert!(rows.iter().any(|row| is_retained(&row)));

        let expired = node.feed(Some(then.retained_from - 1), seconds(0.0)).await;
        assert!(matches!(expired, Err(ServiceError::NotFound(_))));
        let mut after = None;
        while after < Some(now.published) {
            after = Some(node.feed(after, seconds(1.0)).await.unwrap().through);
        }
        node.groups(Some(now.retained_from - 1)).await.unwrap();
    });
}

/// The backup has this period, and the original lets objects expire after 1,800 s. Returns the status
/// at the backup too.
async fn restore_after_an_expiry(period_s: u64) -> (Story, ClusterStatus) {
    let mut story = Story::new(1).await;
    let original = story.original.clone();
    order(&original, Order::Retain { seconds: period_s }).await.unwrap();
    sleep(seconds(10.0)).await;
    story.images = back_up(&original, "with-a-period").await;
    let then = original.node(0).unwrap().status().await.unwrap();
    let founder = &original.charter().cluster;
    let listed = story.keys_of(founder).await;
    order(&original, Order::Retain { seconds: 1_800 }).await.unwrap();
    for log in ["/0/", "/1/"] {
        let has_all = |keys: Vec<_>| listed.iter().all(|it| !it.contains(log) || keys.contains(it));
        assert!(listed.iter().any(|it| it.contains(log)));
        while has_all(story.keys_of(founder).await) {
            sleep(seconds(1.0)).await;
        }
    }
    order(&original, Order::Retain { seconds: 0 }).await.unwrap();
    sleep(seconds(30.0)).await;
    story.restore_in_place().await;
    assert_eq!(periods_s(&original).await, [0, 0]);
    sleep(seconds(100.0)).await;
    (story, then)
}

/// The original's retention may have been lengthened after the backup.
#[test]
fn no_plain_takeover_deletes_what_only_the_restores_retention_has_let_go() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let cluster = &story.original;
        restart_from(cluster, &story.images).await;
        cluster.heal().await;
        let before = story.inherited().await;
        order(cluster, Order::RetainFixes { seconds: 600 }).await.unwrap();
        sleep(seconds(100.0)).await;
        assert_eq!(export(cluster).await.unwrap(), []);
        assert!(order(cluster, TAKE_OVER).await.unwrap_err().contains("--accept-loss"));
        assert_eq!(story.inherited().await, before);
    });
}

/// That owner's takeover was partial, so only the control log's journal names it.
#[test]
fn a_drill_repeats_the_erasure_of_another_owner_that_it_finds_in_the_store_after_its_start() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let cluster = &story.original;
        story.restore_in_place().await;
        assert_eq!(first_export(cluster).await, story.all);
        let shard = format!("shard-{}", convoy_detect::shard_of(b"brief", SHARDS));
        let record = Erasure { vehicle: "brief".into(), before_ms: cluster.now_ms() }.record();
        let entries = [("control", JournalEntry::Owner), (&shard, JournalEntry::Erased(record))];
        for (log, entry) in entries {
            let key = format!("journal/{}-{log}/{}", cluster.charter().cluster, entry.file_name(7));
            story.store.put(&key.into(), Default::default()).await.unwrap();
        }
        sleep(seconds(60.0)).await;
        assert_eq!(export(cluster).await.unwrap(), story.others());
    });
}

#[test]
fn a_takeover_needs_the_store_that_the_backup_refers_to() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        let cluster = story.restore_elsewhere(2, false).await;
        sleep(seconds(30.0)).await;
        assert!(order(&cluster, TAKE_OVER).await.unwrap_err().contains("history_store"));
    });
}

/// The backup refers to no object, so nothing tells the restore that there is a store.
#[test]
fn a_store_that_is_set_after_the_takeover_has_status_ask_for_another() {
    run_all(0..1, async |_| {
        let began = Instant::now();
        let (original, clients, store) = found(1, 3).await;
        sleep(seconds(20.0)).await;
        clients.stop().await;
        let (images, all) = (back_up(&original, "then").await, export(&original).await.unwrap());
        sleep(seconds(150.0)).await;
        (0..3).for_each(|server| original.crash(server));
        let vehicle = super::vehicle_of_shard_0(&all);
        let story = Story { original, began, store, images, all, brief: FixBatch::default() };
        let cluster = story.restore_elsewhere(2, false).await;
        first_export(&cluster).await;
        order(&cluster, TAKE_OVER).await.unwrap();
        story.set_store(&cluster).await;
        cluster.heal().await;
        order(&cluster, Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        assert!(erased(&cluster).await.problems.concat().contains("erased fixes remain"));
        order(&cluster, TAKE_OVER_AT_A_LOSS).await.unwrap();
        sleep(seconds(40.0)).await;
        assert_eq!(story.keys_of(&story.original.charter().cluster).await, [""; 0]);
        assert_eq!(erased(&cluster).await.problems, [""; 0]);
    });
}

#[test]
fn a_split_waits_for_a_restores_dead_store_and_alerts_do_not() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(2, true).await;
        until_it_says(&cluster, "looking for erasures").await;
        order(&cluster, Order::Shards { count: Some(SHARDS + 2) }).await.unwrap();
        sleep(seconds(60.0)).await;
        assert!(cluster.node(0).unwrap().status().await.unwrap().lag_slices <= 1);
        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        cluster.within(seconds(200.0), "it has split", |it| it.active_shards == SHARDS + 2).await;
    });
}

#[test]
fn an_erasure_in_a_drill_is_not_repeated_by_a_later_restore_on_its_machines() {
    run_all(0..1, async |_| {
        let story = Story::new(0).await;
        story.restore_in_place().await;
        story.original.heal().await;
        erase(&story.original).await;
        story.restore_in_place().await;
        assert_eq!(first_export(&story.original).await.len(), story.all.len());
        until_it_says(&story.original, "an earlier drill").await;
    });
}

/// Release 0.6.0 noted a takeover only in the catalogs and in the store.
#[test]
fn an_owner_that_the_disks_do_not_name_enters_itself_when_it_starts() {
    run_all(0..1, async |_| {
        let story = Story::new(0).await;
        let cluster = &story.original;
        story.restore_in_place().await;
        cluster.heal().await;
        order(cluster, TAKE_OVER).await.unwrap();
        erase(cluster).await;
        (0..3).for_each(|server| cluster.crash(server));
        for (index, server) in cluster.servers.iter().enumerate() {
            let note = server.disk.files().into_keys().find(|it| it.ends_with(".owner"));
            let (disk, note) = (server.disk.mount(), note.unwrap());
            disk.remove(&note).unwrap();
            disk.sync_folder(note.rsplit_once('/').unwrap().0).unwrap();
            cluster.start(index).await;
        }
        cluster.heal().await;
        story.restore_in_place().await;
        assert_eq!(first_export(cluster).await.len(), story.others().len());
    });
}

#[test]
fn an_owners_erasure_binds_a_restore_that_has_other_shards() {
    run_all(0..1, async |_| {
        let story = Story::new(0).await;
        let cluster = &story.original;
        order(cluster, Order::Shards { count: Some(2 * SHARDS) }).await.unwrap();
        cluster.within(seconds(200.0), "it has split", |it| it.active_shards == 2 * SHARDS).await;
        upload_more(cluster).await;
        let later = back_up(cluster, "later").await;
        story.restore_in_place().await;
        cluster.heal().await;
        order(cluster, TAKE_OVER).await.unwrap();
        for vehicle in 0..10 {
            order(cluster, Order::Erase { vehicle: format!("later-{vehicle}") }).await.unwrap();
        }
        story.restore_from(&later).await;
        let rows = first_export(cluster).await;
        assert_eq!(rows.iter().filter(|row| row.0.starts_with(b"later-")).count(), 50);
    });
}

#[test]
fn a_restore_repeats_an_erasure_that_only_a_node_which_joins_later_knows_of() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_without_last(seed, 4).await;
        upload_more(&cluster).await;
        restart_from(&cluster, &back_up_first(&cluster, 3, "then").await).await;
        assert_eq!(first_export(&cluster).await.len(), 60);
        let log = format!("shard-{}", convoy_detect::shard_of(b"later-0", SHARDS));
        let record = Erasure { vehicle: "later-0".into(), before_ms: cluster.now_ms() }.record();
        write_in_journal(&cluster, 3, &log, JournalEntry::Erased(record));
        cluster.start(3).await;
        sleep(seconds(20.0)).await;
        assert_eq!(first_export(&cluster).await.len(), 59);
    });
}

/// The first is restored in place, and the second on new machines, from its store.
#[test]
fn a_restore_brings_no_revoked_token_back() {
    run_all(0..2, async |seed| {
        let story = story_of_a_revocation(seed).await;
        let restored = if seed == 0 {
            story.restore_in_place().await;
            story.original
        } else {
            story.restore_elsewhere(seed + 100, true).await
        };
        assert_eq!(tokens(&*restored.node(0).unwrap()).await, [2]);
    });
}

/// Of the backup's tokens 1 and 2, the first has been revoked since.
async fn story_of_a_revocation(seed: u64) -> Story {
    let mut story = Story::new(seed).await;
    let node = story.original.node(0).unwrap();
    issue(&*node, &[1, 2], None).await;
    story.images = back_up(&story.original, "with-tokens").await;
    revoke(&*node, 1).await;
    sleep(seconds(10.0)).await;
    story
}

/// The second has a store, which is dead and need not be waited for.
#[test]
fn a_revocation_outlasts_the_replacement_of_each_disk_and_a_restore() {
    run_all(0..2, async |seed| {
        let story = story_of_a_revocation(seed).await;
        let cluster = &story.original;
        for server in 0..3 {
            cluster.crash(server);
            cluster.servers[server].disk.wipe();
            cluster.start(server).await;
            sleep(seconds(5.0)).await;
            cluster.until("there are three copies", Cluster::is_redundant).await;
        }
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        story.restore_in_place().await;
        assert_eq!(tokens(&*cluster.node(0).unwrap()).await, [2]);
    });
}

#[test]
fn tokens_wait_for_the_store_of_a_restore_on_new_machines_or_for_a_takeover() {
    run_all(0..2, async |seed| {
        let story = story_of_a_revocation(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(seed + 100, true).await;
        let node = cluster.node(0).unwrap();
        assert_eq!(timeout(seconds(30.0), tokens(&*node)).await.ok(), None);
        let warnings = node.status().await.unwrap().warnings;
        assert!(warnings.iter().any(|it| it.contains("takes no issued token")), "{warnings:?}");
        if seed == 0 {
            story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
            assert_eq!(tokens(&*node).await, [2]);
        } else {
            let waiver =
                Order::TakeOver { without_lease: true, without_journal: true, accept_loss: false };
            order(&cluster, waiver).await.unwrap_err();
            assert!(tokens(&*node).await.contains(&2));
        }
    });
}

#[test]
fn a_takeover_without_a_lease_brings_back_nothing_that_a_dead_store_knows_to_be_gone() {
    run_all(0..2, async |seed| {
        let story = story_of_a_revocation(1).await;
        order(&story.original, Order::Erase { vehicle: "brief".into() }).await.unwrap();
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(seed + 100, true).await;
        until_it_says(&cluster, "takes no issued token").await;
        let said = order(&cluster, WITHOUT_LEASE).await.unwrap_err();
        sleep(seconds(30.0)).await;
        let node = cluster.node(0).unwrap();
        assert!(!node.descent().await.unwrap().is_drill);
        assert_eq!(timeout(seconds(30.0), tokens(&*node)).await.ok(), None);
        assert!(export(&cluster).await.is_err());
        assert!(said.contains("--without-journal"), "{said}");

        if seed == 0 {
            story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
            assert_eq!(tokens(&*node).await, [2]);
            assert_eq!(first_export(&cluster).await, story.others());
        } else {
            let waiver =
                Order::TakeOver { without_lease: false, without_journal: true, accept_loss: false };
            order(&cluster, waiver).await.unwrap_err();
            assert!(tokens(&*node).await.contains(&2));
            first_export(&cluster).await;
        }
    });
}

#[test]
fn a_revocation_is_in_the_store_by_its_answer_unless_that_is_silent() {
    run_all(1..2, async |seed| {
        let story = Story::new(seed).await;
        let node = story.original.node(0).unwrap();
        issue(&*node, &[1, 2, 3, 4], None).await;
        for count in 1..=3 {
            revoke(&*node, count).await;
            let keys = story.keys_of("journal").await;
            assert_eq!(keys.iter().filter(|it| it.contains(".revoked.")).count(), count as usize);
        }
        story.store.config_mut(|config| config.wait_put_per_call = seconds(1e6));
        revoke(&*node, 4).await;
        assert!(tokens(&*node).await.is_empty());
    });
}

#[test]
fn a_token_that_a_drill_has_revoked_stays_revoked_in_the_next_restore_on_its_machines() {
    run_all(0..2, async |seed| {
        let story = story_of_a_revocation(seed).await;
        story.restore_in_place().await;
        assert_eq!(unusual(story.original.heal().await.warnings), [""; 0]);
        revoke(&*story.original.node(0).unwrap(), 2).await;
        story.restore_in_place().await;
        assert!(tokens(&*story.original.node(0).unwrap()).await.is_empty());
        assert_eq!(unusual(story.original.heal().await.warnings), [""; 0]);
    });
}

/// The last copy has missed an erasure and a revocation, which only the store has.
async fn story_of_a_last_copy() -> Story {
    leave_a_last_copy(Story::new(1).await).await
}

async fn leave_a_last_copy(story: Story) -> Story {
    let cluster = &story.original;
    issue(&*cluster.node(0).unwrap(), &[1, 2], None).await;
    sleep(seconds(5.0)).await;
    cluster.crash(0);
    sleep(seconds(5.0)).await;
    cluster.node(1).unwrap().order(Order::Erase { vehicle: "brief".into() }).await.unwrap();
    revoke(&*cluster.node(1).unwrap(), 1).await;
    (1..3).for_each(|server| cluster.crash(server));
    (1..3).for_each(|server| cluster.servers[server].disk.wipe());
    story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
    for server in 0..3 {
        cluster.start(server).await;
    }
    sleep(seconds(5.0)).await;
    let at_an_empty_node = cluster.node(1).unwrap().order(Order::TrustDisk).await;
    assert!(matches!(at_an_empty_node, Err(ServiceError::Rejected(_))));
    order(cluster, Order::TrustDisk).await.unwrap();
    cluster.until("there are three copies", Cluster::is_redundant).await;
    story
}

/// The copy that is left lists objects which the others have rewritten and deleted. Returns what must
/// stay, and the new objects.
async fn rewrite_behind_a_copy(story: &Story) -> (Vec<Row>, Vec<String>) {
    let (cluster, vehicle) = (&story.original, super::vehicle_of_shard_0(&story.all));
    let folder = format!("{}/1", cluster.charter().cluster);
    let old = story.keys_of(&folder).await;
    cluster.crash(0);
    sleep(seconds(5.0)).await;
    cluster.node(1).unwrap().order(Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
    sleep(seconds(200.0)).await;
    let mut new = story.keys_of(&folder).await;
    assert!(old.iter().any(|key| !new.contains(key)), "{old:?} {new:?}");
    new.retain(|key| !old.contains(key));
    assert!(!new.is_empty());
    (1..3).for_each(|server| cluster.crash(server));
    (1..3).for_each(|server| cluster.servers[server].disk.wipe());
    (story.all.iter().filter(|row| row.0 != vehicle.as_bytes()).cloned().collect(), new)
}

async fn trust_the_copy(cluster: &Arc<Cluster>) {
    for server in 0..3 {
        cluster.start(server).await;
    }
    sleep(seconds(5.0)).await;
    order(cluster, Order::TrustDisk).await.unwrap();
    sleep(seconds(60.0)).await;
}

#[test]
fn a_last_copy_reports_no_loss_while_it_learns_which_objects_were_rewritten_without_it() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let (cluster, (others, _)) = (&story.original, rewrite_behind_a_copy(&story).await);
        story.store.config_mut(|config| config.wait_get_per_call = seconds(0.7));
        for server in 0..3 {
            cluster.start(server).await;
        }
        sleep(seconds(5.0)).await;
        order(cluster, Order::TrustDisk).await.unwrap();
        let node = cluster.node(0).unwrap();
        let watch = async {
            for _ in 0..200 {
                let health = node.health();
                assert!(health.lost_files.is_empty(), "{:?}", health.lost_files);
                sleep(seconds(0.1)).await;
            }
        };
        let read = async {
            loop {
                match export(cluster).await {
                    Ok(rows) => return assert_eq!(rows, others),
                    Err(ServiceError::Rejected(why)) => panic!("{why}"),
                    Err(_) => sleep(seconds(0.01)).await,
                }
            }
        };
        tokio::join!(watch, read);
    });
}

#[test]
fn an_erasure_that_a_last_copy_repeats_reaches_the_objects_that_were_uploaded_without_it() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(20.0)).await;
        let vehicle = super::vehicle_of_shard_0(&export(&cluster).await.unwrap());
        cluster.crash(0);
        sleep(seconds(300.0)).await;
        clients.stop().await;
        cluster.node(1).unwrap().order(Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        (1..3).for_each(|server| cluster.crash(server));
        (1..3).for_each(|server| cluster.servers[server].disk.wipe());
        trust_the_copy(&cluster).await;
        erased(&cluster).await;
        let mut left = files_with(vehicle.as_bytes(), &cluster, &store).await;
        left.retain(|it| it.starts_with(&cluster.charter().cluster));
        assert_eq!(left, [""; 0]);
    });
}

/// The other team's logs have let history expire since the control log's last copy stopped.
#[test]
fn a_last_copy_turns_retention_off_and_tells_from_when_on_history_is_whole() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_together(seed, 6).await;
        let _clients = Clients::start(&cluster, seed);
        order(&cluster, Order::Retain { seconds: 600 }).await.unwrap();
        sleep(seconds(180.0)).await;
        let node = cluster.node(4).unwrap();
        let known = node.status().await.unwrap().fixes_retained_from;
        cluster.crash(0);
        // A little longer, and its copies would be made again elsewhere.
        sleep(seconds(55.0)).await;
        (1..3).for_each(|server| cluster.crash(server));
        (1..3).for_each(|server| cluster.servers[server].disk.wipe());
        trust_the_copy(&cluster).await;
        let now = until_it_says(&cluster, "`convoy admin retain 10min`").await;
        assert_eq!([now.fixes_retention_s, now.retention_s], [0, 0]);
        assert!(now.fixes_retained_from > known);
        node.feed(None, seconds(1.0)).await.unwrap();
    });
}

#[test]
fn a_last_copy_lists_the_objects_that_were_rewritten_without_it_and_can_erase_from_them() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let (cluster, (mut others, _)) = (&story.original, rewrite_behind_a_copy(&story).await);
        trust_the_copy(cluster).await;
        assert_eq!(export(cluster).await.unwrap(), others);
        assert_eq!(erased(cluster).await.problems, [""; 0]);

        let vehicle = super::vehicle_of_shard_0(&others);
        order(cluster, Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        sleep(seconds(10.0)).await;
        erased(cluster).await;
        sleep(seconds(40.0)).await;
        assert_eq!(files_with(vehicle.as_bytes(), cluster, &story.store).await, [""; 0]);
        others.retain(|row| row.0 != vehicle.as_bytes());
        assert_eq!(export(cluster).await.unwrap(), others);
    });
}

#[test]
fn a_last_copy_that_finds_no_statement_deletes_no_later_form_of_an_object_that_it_misses() {
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        let (cluster, (others, new)) = (&story.original, rewrite_behind_a_copy(&story).await);
        for key in story.keys_of("journal").await.iter().filter(|it| it.ends_with("statement")) {
            story.store.delete(&key.as_str().into()).await.unwrap();
        }
        trust_the_copy(cluster).await;
        let vehicle = super::vehicle_of_shard_0(&others);
        order(cluster, Order::Erase { vehicle }).await.unwrap();
        upload_more(cluster).await;
        let left = story.keys_of(&cluster.charter().cluster).await;
        assert!(new.iter().all(|key| left.contains(key)), "{new:?} {left:?}");
    });
}

#[test]
fn an_erased_fix_that_is_sent_again_while_a_last_copy_waits_goes_and_a_later_one_stays() {
    run_all(0..2, async |seed| {
        let story = story_of_a_last_copy().await;
        let (cluster, mut backlog) = (&story.original, story.brief.clone());
        let later = Fix::new(cluster.now_ms(), Point::from_degrees(51.0, 8.0));
        // No stored fix strikes this one out as its repeat.
        let erased = Fix::new(story.brief.iter().next().unwrap().1.time_ms + 1_000, later.point);
        [erased, later].iter().for_each(|fix| backlog.push(b"brief", fix).unwrap());
        sleep(seconds(60.0)).await;
        let node = cluster.node(1).unwrap();
        assert_eq!(node.ingest("", backlog).await.verdicts, [Verdict::Kept; 3]);
        // They are in the log's memory, or else in files of history.
        sleep(seconds(200.0 * seed as f64)).await;

        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        first_export(cluster).await;
        let late_times = async || {
            let export = node.export_late_with_repeats(Some("brief".into()), 0, TIME_END_MS);
            Vec::from_iter(rows(export.await.unwrap()).await.unwrap().iter().map(|row| row.1))
        };
        assert_eq!(late_times().await, [later.time_ms]);
        let read =
            node.whole_tracks(vec!["brief".into()], erased.time_ms - 1_000, later.time_ms + 1);
        assert_eq!(read.await.unwrap().tracks[0].1, [later]);
        // No reader leaves anything out once the files have been rewritten.
        self::erased(cluster).await;
        assert_eq!(late_times().await, [later.time_ms]);
    });
}

#[test]
fn a_last_copy_waits_for_a_dead_store_with_what_it_may_have_missed_and_with_nothing_else() {
    run_all(0..2, async |seed| {
        let story = story_of_a_last_copy().await;
        let cluster = &story.original;
        // The wait outlasts the copy that began it.
        cluster.crash(0);
        sleep(seconds(30.0)).await;
        cluster.start(0).await;
        sleep(seconds(30.0)).await;

        let node = cluster.node(1).unwrap();
        assert_eq!(timeout(seconds(10.0), tokens(&*node)).await.ok(), None);
        assert!(export(cluster).await.is_err());
        let (mut fresh, now_ms) = (FixBatch::default(), node.now_ms());
        fresh.push(b"fresh", &Fix::new(now_ms, Point::from_degrees(50.0, 8.0))).unwrap();
        assert_eq!(node.ingest("", fresh.clone()).await.verdicts, [Verdict::Saved]);
        assert_eq!(node.ingest("", fresh).await.verdicts, [Verdict::Repeat]);
        assert_eq!(node.tracks(vec!["fresh".into()], now_ms, now_ms + 1).await.unwrap().len(), 1);
        let status = until_it_says(cluster, "tells which were erased").await;
        assert!(status.lag_slices <= 1);

        if seed == 1 {
            let waiver =
                Order::TakeOver { without_lease: true, without_journal: true, accept_loss: false };
            order(cluster, waiver).await.unwrap();
            assert_eq!(tokens(&*node).await, [1, 2]);
            first_export(cluster).await;
        }
        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        if seed == 1 {
            erased(cluster).await;
        }
        assert!(first_export(cluster).await.iter().all(|row| row.0 != b"brief"));
        assert_eq!(tokens(&*node).await, [2]);
    });
}

/// The first has taken its original's objects over, and the second has yet to.
#[test]
fn the_order_that_ends_a_restored_last_copys_wait_fails_only_if_objects_are_left_to_take() {
    run_all(0..2, async |seed| {
        let story = Story::new(1).await;
        let waiver =
            || Order::TakeOver { without_lease: true, without_journal: true, accept_loss: false };
        story.restore_in_place().await;
        story.original.heal().await;
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6 * seed as f64));
        assert_eq!(order(&story.original, waiver()).await.is_ok(), seed == 0);
        story.store.config_mut(|config| config.wait_list_per_call = seconds(0.0));
        let cluster = leave_a_last_copy(story).await.original;
        until_it_says(&cluster, "tells which were erased").await;
        match order(&cluster, waiver()).await {
            Ok(()) => assert_eq!(seed, 0),
            Err(why) => assert!(seed == 1 && why.contains("no longer waits"), "{why}"),
        }
        assert_eq!(tokens(&*cluster.node(0).unwrap()).await, [1, 2]);
    });
}

async fn warns_of_no_journal(cluster: &Cluster) -> bool {
    sleep(seconds(20.0)).await;
    let warnings = cluster.node(0).unwrap().status().await.unwrap().warnings;
    warnings.iter().any(|it| it.contains("found no journal"))
}

#[test]
fn a_restore_on_machines_that_were_drained_since_warns_of_erasures_that_they_may_have_missed() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 6, 3).await;
        let images = back_up_first(&cluster, 3, "then").await;
        for server in 3..6 {
            cluster.start(server).await;
        }
        cluster.until("all have joined", |it| it.nodes.len() == 6).await;
        for server in &cluster.servers[..3] {
            order(&cluster, Order::Drain { node: server.address.clone() }).await.unwrap();
        }
        sleep(seconds(60.0)).await;
        (0..6).for_each(|server| cluster.crash(server));
        for (server, image) in images.iter().enumerate() {
            replace_data(&cluster, server, image);
            cluster.start(server).await;
        }
        assert!(warns_of_no_journal(&cluster).await);
    });
}

/// Their disks are as they would be had they died at the backup, and others taken the erasure.
#[test]
fn a_restore_without_a_store_warns_of_orders_that_its_machines_may_have_missed() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        upload_more(&cluster).await;
        let images = back_up(&cluster, "then").await;
        order(&cluster, Order::Erase { vehicle: "later-0".into() }).await.unwrap();
        restart_from(&cluster, &images).await;
        let status = until_it_says(&cluster, "erase and revoke again").await;
        assert!(status.warnings.iter().any(|it| it.contains("has no object store")));
        cluster.heal().await;
        order(&cluster, TAKE_OVER).await.unwrap();
        cluster.until("it warns no more", |status| status.problems.is_empty()).await;
    });
}

#[test]
fn an_erasure_is_in_the_store_by_its_answer() {
    run_all(1..2, async |seed| {
        let story = Story::new(seed).await;
        for count in 1..=5 {
            order(&story.original, Order::Erase { vehicle: format!("v{count}") }).await.unwrap();
            let keys = story.keys_of("journal").await;
            assert_eq!(keys.iter().filter(|it| it.contains(".erased.")).count(), count);
        }
    });
}

#[test]
fn a_restore_a_takeover_and_a_last_copy_each_begin_one_epoch_and_a_restart_none() {
    use EpochCause::{Restore, StaleCopy, TakeOver};
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let causes = async || {
            cluster.until("there are three copies", Cluster::is_redundant).await;
            let epochs = cluster.node(1).unwrap().epochs().await.unwrap();
            Vec::from_iter(epochs.iter().map(|it| it.cause))
        };
        let images = back_up(&cluster, "then").await;
        let last = cluster.node(0).unwrap().published().await.unwrap();
        sleep(seconds(20.0)).await;
        assert_eq!(causes().await, []);

        restart_from(&cluster, &images).await;
        assert_eq!(causes().await, [Restore]);
        let lost_from = cluster.node(0).unwrap().epochs().await.unwrap()[0].lost_from;
        assert!((last..=last + 1).contains(&lost_from), "{lost_from} {last}");
        cluster.heal().await;
        for _ in 0..2 {
            order(&cluster, TAKE_OVER).await.unwrap();
        }
        (0..3).for_each(|server| cluster.crash(server));
        for server in 0..3 {
            cluster.start(server).await;
        }
        assert_eq!(causes().await, [Restore, TakeOver]);

        for server in 1..3 {
            cluster.crash(server);
            cluster.servers[server].disk.wipe();
            cluster.start(server).await;
        }
        sleep(seconds(10.0)).await;
        order(&cluster, Order::TrustDisk).await.unwrap();
        assert_eq!(causes().await, [Restore, TakeOver, StaleCopy]);
    });
}

#[test]
fn no_log_that_begins_after_a_takeover_is_a_drill() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        cluster.heal().await;
        order(&cluster, TAKE_OVER).await.unwrap();
        let annexes = |status: &ClusterStatus| {
            status.replicas.iter().filter(|it| it.name.starts_with("annex")).count()
        };
        let before = annexes(&cluster.heal().await);
        order(&cluster, Order::Shards { count: Some(48) }).await.unwrap();
        cluster.within(seconds(200.0), "it has more partitions", |it| annexes(it) > before).await;
        sleep(seconds(10.0)).await;
        assert_eq!(sum(&cluster.heal().await, |it| it.is_drill.into()), 0);
    });
}

#[test]
fn a_restores_dead_store_delays_no_alarm_without_a_position() {
    use convoy_core::{Alarms, Fix, FixBatch};
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(2, true).await;
        until_it_says(&cluster, "looking for erasures").await;
        sleep(seconds(20.0)).await;
        let node = cluster.node(0).unwrap();
        let now_ms = node.now_ms();
        let mut alarms = FixBatch::default();
        for time_ms in [now_ms, now_ms - 600_000] {
            alarms.push_any(b"t", &Fix::unplaced(Some(time_ms), Alarms::SOS)).unwrap();
        }
        assert_eq!(node.keep_alarms("", alarms).await.verdicts, [Verdict::Kept, Verdict::Deferred]);
    });
}

#[test]
#[should_panic(expected = "N133")]
#[allow(non_snake_case)]
fn open_N133_a_restores_dead_store_delays_no_late_position() {
    let is_kept = std::sync::atomic::AtomicBool::new(false);
    run_all(0..1, async |_| {
        let story = Story::new(1).await;
        (0..3).for_each(|server| story.original.crash(server));
        story.store.config_mut(|config| config.wait_list_per_call = seconds(1e6));
        let cluster = story.restore_elsewhere(2, true).await;
        until_it_says(&cluster, "looking for erasures").await;
        sleep(seconds(20.0)).await;
        let answer = cluster.node(0).unwrap().ingest("", story.brief.clone()).await;
        is_kept.store(answer.verdicts == [Verdict::Kept], Relaxed);
    });
    assert!(is_kept.into_inner(), "N133");
}
