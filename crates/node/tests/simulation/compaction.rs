//! History that is adopted, merged, copied, uploaded and erased, at a pace that a short run can show.

mod expired;
mod going_back;
mod journals;
mod kept;
mod lost;
mod moved;
mod old_disk;
mod reboots;
mod restored;
mod room;
mod stale_map;
mod under_way;
mod waits;

use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Millis, Point, ReceivedBatch};
use convoy_node::{HistoryLimits, RemoteStore};
use convoy_service::{ClusterStatus, HistoryStatus, Order, Service, ServiceError};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::time::sleep;

use crate::cluster::{Cluster, SHARDS};
use crate::losses::{back_up, restart_from};
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{faults, promises, seconds};

/// The vehicle, the fix's time, and when it was received.
type Row = (Vec<u8>, Millis, Millis);
type Store = Arc<ThrottledStore<InMemory>>;

const EAGER: HistoryLimits = HistoryLimits { adopt_files: 1, first_fan_in: 2, fan_in: 2 };

/// Five minutes, which is 60 s of the simulation.
const LOCAL_MS: Millis = 300_000;

fn empty_store() -> Store {
    Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()))
}

/// The store that a cluster is founded with.
fn remote(store: &Store) -> RemoteStore {
    RemoteStore { objects: store.clone(), url: "s3://fleet/history".into(), after_ms: LOCAL_MS }
}

/// An empty place, as a typo gives.
fn wrong_remote() -> RemoteStore {
    let (objects, url) = (Arc::new(InMemory::new()), "s3://fleet/histroy".into());
    RemoteStore { objects, url, after_ms: LOCAL_MS }
}

/// Odd seeds move history to the store.
async fn found_quiet(seed: u64, machines: usize) -> (Arc<Cluster>, Store) {
    let store = empty_store();
    let remote = (seed % 2 == 1).then(|| remote(&store));
    (Cluster::found_with_history(seed, machines, EAGER, remote).await, store)
}

/// Likewise, with traffic.
async fn found(seed: u64, machines: usize) -> (Arc<Cluster>, Clients, Store) {
    let (cluster, store) = found_quiet(seed, machines).await;
    let clients = Clients::start(&cluster, seed);
    (cluster, clients, store)
}

/// One node, which has saved the fixes of parked vehicles for so many seconds.
async fn lone_with_fixes(seed: u64, machines: usize, duration_s: u32) -> Arc<Cluster> {
    let cluster = Cluster::found_alone_and_open(seed, machines).await;
    for _ in 0..duration_s {
        let mut batch = FixBatch::default();
        for vehicle in 0..24 {
            let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 100_000 * vehicle, lon_e7: 1 });
            batch.push(format!("v{vehicle}").as_bytes(), &fix).unwrap();
        }
        cluster.node(0).unwrap().ingest("", batch).await;
        sleep(seconds(1.0)).await;
    }
    cluster
}

async fn shard_leader(cluster: &Cluster) -> usize {
    let leader = cluster.heal().await.replicas.remove(1).leader.unwrap();
    cluster.servers.iter().position(|server| server.address == leader).unwrap()
}

/// The one that has been heard from most.
fn vehicle_of_shard_0(rows: &[Row]) -> String {
    let tracks = rows.chunk_by(|a, b| a.0 == b.0);
    let of_shard = tracks.filter(|track| convoy_detect::shard_of(&track[0].0, SHARDS) == 0);
    String::from_utf8(of_shard.max_by_key(|track| track.len()).unwrap()[0].0.clone()).unwrap()
}

fn sum(status: &ClusterStatus, figure: impl Fn(&HistoryStatus) -> u64) -> u64 {
    status.replicas.iter().map(|set| figure(&set.history)).sum()
}

async fn rows(
    batches: BoxStream<'_, convoy_service::Result<ReceivedBatch>>,
) -> convoy_service::Result<Vec<Row>> {
    let batches: Vec<_> = batches.try_collect().await?;
    let all = batches.iter().flat_map(ReceivedBatch::iter);
    let mut rows = Vec::from_iter(all.map(|(id, fix, at_ms)| (id.to_vec(), fix.time_ms, at_ms)));
    rows.sort();
    Ok(rows)
}

async fn export(cluster: &Cluster) -> convoy_service::Result<Vec<Row>> {
    rows(cluster.nodes().pop().unwrap().export(0, TIME_END_MS).await?).await
}

/// The merged files of one shard on a server.
fn merged(cluster: &Cluster, server: usize) -> Vec<String> {
    let paths = cluster.servers[server].disk.files().into_keys();
    paths.filter(|path| path.starts_with("data/history/1/merged-")).collect()
}

#[test]
fn promises_hold_under_random_faults_while_history_is_rewritten() {
    let seeds =
        crate::seeds().start..crate::seeds().start + (crate::seeds().count() as u64).div_ceil(10);
    run_all(seeds, async |seed| {
        let (cluster, clients, _) = found(seed, 3 + seed as usize / 2 % 2).await;
        sleep(seconds(40.0)).await;
        faults::inflict(&cluster, seed, seconds(80.0)).await;
        let status = cluster.heal().await;
        assert!(sum(&status, |it| it.files) > 0);
        assert!(status.lost_files().is_empty(), "{:?}", status.lost_files());
        promises::check(&cluster, clients).await
    });
}

#[test]
fn one_vehicles_export_is_its_part_of_the_whole_and_a_slow_export_outlasts_merges() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(seed, 4).await;
        sleep(seconds(100.0)).await;
        let until_ms = cluster.now_ms() - 20_000;
        let node = cluster.node(3).unwrap();
        let all = rows(node.export(0, until_ms).await.unwrap()).await.unwrap();
        let mut slow = node.export(0, until_ms).await.unwrap();
        let first = slow.next().await;
        sleep(seconds(150.0)).await;
        assert_eq!(rows(futures::stream::iter(first).chain(slow).boxed()).await.unwrap(), all);

        clients.stop().await;
        let from_ms = until_ms - 200_000;
        for vehicle in BTreeSet::from_iter(all.iter().map(|row| &row.0)) {
            let id = String::from_utf8_lossy(vehicle).into();
            let its =
                rows(node.export_vehicle(id, from_ms, until_ms).await.unwrap()).await.unwrap();
            assert!(its.iter().eq(all.iter().filter(|row| row.0 == *vehicle && row.2 >= from_ms)));
        }
    });
}

/// The emptied disk has no room for history at first.
#[test]
fn an_emptied_node_votes_before_it_has_the_history_and_status_counts_the_copies() {
    run_all(0..1, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        sleep(seconds(90.0)).await;
        cluster.crash(2);
        cluster.servers[2].disk.wipe();
        cluster.servers[2].disk.refuse_files_in(Some("data/history/"));
        cluster.start(2).await;
        let is_short = |status: &ClusterStatus| {
            Cluster::is_redundant(status) && sum(status, |it| it.missing_bytes) > 0
        };
        let status = cluster.until("it votes, and lacks history", is_short).await;
        assert!(status.problems.iter().any(|problem| problem.contains("still copying history")));
        assert!(status.replicas.iter().any(|set| set.history.complete.len() == 2));
        cluster.crash(0);
        sleep(seconds(20.0)).await;
        assert!(
            cluster.until("it goes on", |status| status.lag_slices == 0).await.published
                > status.published + 5
        );
        cluster.start(0).await;
        cluster.servers[2].disk.refuse_files_in(None);
        promises::check(&cluster, clients).await
    });
}

#[test]
fn a_prefix_is_found_on_the_map_and_in_timely_and_late_history() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(seed, 4).await;
        let node = cluster.node(3).unwrap();
        let mut batch = FixBatch::default();
        for (id, age_ms) in [("old::truck", 0), ("late::truck", 3_600_000)] {
            let fix = Fix::new(cluster.now_ms() - age_ms, Point::from_degrees(50.0, 8.0));
            batch.push(id.as_bytes(), &fix).unwrap();
        }
        node.ingest("", batch).await;
        sleep(seconds(2.0)).await;
        let find = async |prefix| node.vehicle_with_prefix(prefix).await.unwrap();
        assert_eq!(find("old::").await, Some("old::truck".into()));

        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(900.0)).await;
        let on_map = node.vehicles_named(convoy_service::Phrase::new(""), "old::").await.unwrap();
        assert_eq!(on_map.found.total, 0);
        assert_eq!(find("old::").await, Some("old::truck".into()));
        assert_eq!(find("late::").await, Some("late::truck".into()));
        for unused in ["a::", "ol::", "zz::"] {
            assert_eq!(find(unused).await, None);
        }
    });
}

#[test]
fn history_survives_the_move_of_every_copy() {
    run_all(0..4, async |seed| {
        let (cluster, clients, _) = found(2 * seed, 6).await;
        sleep(seconds(80.0)).await;
        for server in &cluster.servers[3..] {
            server.disk.set_delay(seconds(0.01)..=seconds(0.05));
        }
        for server in &cluster.servers[..3] {
            let order = Order::Drain { node: server.address.clone() };
            cluster.node(5).unwrap().order(order).await.unwrap();
        }
        let has_history = |server: &crate::cluster::Server| {
            server.disk.files().keys().any(|path| path.starts_with("data/history/"))
        };
        cluster.until("they are empty", |_| !cluster.servers[..3].iter().any(has_history)).await;
        promises::check(&cluster, clients).await
    });
}

#[test]
fn a_damaged_file_is_repaired_and_a_lost_one_is_named_and_can_be_put_back() {
    run_all(0..1, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let (all, path) = (export(&cluster).await.unwrap(), merged(&cluster, 0).remove(0));
        let read = |server: usize| {
            let file = cluster.servers[server].disk.mount().open(&path).unwrap();
            file.read_at(0, file.size().unwrap() as usize).unwrap()
        };
        let good = read(0);
        (1..3).for_each(|server| cluster.servers[server].disk.flip_bit(&path, 20));
        assert_eq!(export(&cluster).await.unwrap(), all);
        sleep(seconds(70.0)).await;
        assert!(read(1) == good && read(2) == good);

        (0..3).for_each(|server| cluster.servers[server].disk.flip_bit(&path, 20));
        assert!(matches!(export(&cluster).await, Err(ServiceError::Rejected(_))));
        let status = cluster.until("it is named", |status| status.lost_files().len() == 1).await;
        assert!(path.ends_with(&status.lost_files()[0].name));
        cluster.servers[1].disk.mount().create(&path).unwrap().write_at(0, &good).unwrap();
        cluster.until("it is back", |status| status.lost_files().is_empty()).await;
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

#[test]
fn a_backup_has_the_history_and_its_restore_deletes_nothing_from_the_store() {
    run_all(0..4, async |seed| {
        let (cluster, clients, store) = found(seed, 3).await;
        sleep(seconds(100.0 + seed as f64)).await;
        clients.stop().await;
        let (images, all) = (back_up(&cluster, "then").await, export(&cluster).await.unwrap());
        let folder = cluster.charter().cluster.as_str().into();
        let objects = async || store.list(Some(&folder)).count().await;
        restart_from(&cluster, &images).await;
        let before = objects().await;
        cluster.heal().await;
        assert_eq!(export(&cluster).await.unwrap(), all);
        cluster.node(0).unwrap().order(Order::Retain { seconds: 600 }).await.unwrap();
        sleep(seconds(250.0)).await;
        assert_eq!(export(&cluster).await.unwrap(), []);
        assert!(objects().await >= before && (before > 0) == (seed % 2 == 1));
    });
}

#[test]
fn a_dead_store_shows_in_status_and_holds_up_nothing_else() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(40.0)).await;
        store.config_mut(|config| config.wait_put_per_call = seconds(1e6));
        let complains =
            |status: &ClusterStatus| status.problems.iter().any(|it| it.contains("object store"));
        let status = cluster.within(seconds(150.0), "it says so", complains).await;
        assert_eq!(sum(&status, |it| it.remote_bytes), 0);
        store.config_mut(|config| config.wait_put_per_call = seconds(0.0));
        let has_moved = |status: &ClusterStatus| {
            sum(status, |it| it.remote_bytes) > sum(status, |it| it.local_bytes) / 2
        };
        cluster.until("it has uploaded", |status| has_moved(status) && !complains(status)).await;
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.slowest_alert_ms < 500 && summary.retries == 0, "{summary:?}");
    });
}

#[test]
fn uploads_that_take_minutes_get_through_in_turn() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(40.0)).await;
        store.config_mut(|config| config.wait_put_per_call = seconds(100.0));
        clients.stop().await;
        // The store's throttle delays the holders' checks too, so the files stay listed as local.
        let folder = cluster.charter().cluster.as_str().into();
        let count = async || store.list(Some(&folder)).count().await;
        for _ in 0..300 {
            if count().await == 0 {
                sleep(seconds(1.0)).await;
            }
        }
        sleep(seconds(90.0)).await;
        let uploaded = count().await;
        assert!((1..=3).contains(&uploaded), "each node has sent one at a time: {uploaded}");
    });
}

/// The vehicles that a file of fixes holds. Its blocks come first, after a header if the log wrote it.
fn vehicles_in(file: &[u8]) -> BTreeSet<Vec<u8>> {
    let mut rest = file.strip_prefix(b"CVAR\x01").unwrap_or(file);
    let mut vehicles = BTreeSet::new();
    while let Ok(tracks) = convoy_formats::archive::decode_block(rest) {
        vehicles.extend(tracks.iter().map(|(id, _)| id.to_vec()));
        let head = 1 + usize::from(rest[0]);
        rest =
            &rest[head + 8 + u64::from_le_bytes(*rest[head..].first_chunk().unwrap()) as usize..];
    }
    vehicles
}

/// The files that hold fixes of a vehicle, on every disk and in the store.
async fn files_with(vehicle: &[u8], cluster: &Cluster, store: &Store) -> Vec<String> {
    // The docs list the log and data that was set aside among what remains.
    let is_covered = |path: &str| path.starts_with("data/") && !path.contains("/wal/");
    let mut files = Vec::new();
    for server in &cluster.servers {
        for (path, length) in server.disk.files().into_iter().filter(|it| is_covered(&it.0)) {
            let file = server.disk.mount().open(&path).unwrap().read_at(0, length).unwrap();
            files.push((format!("{} {path}", server.address), file));
        }
    }
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let file = store.get(&object.location).await.unwrap().bytes().await.unwrap();
        files.push((object.location.to_string(), file.into()));
    }
    files.retain(|(_, file)| vehicles_in(file).contains(vehicle));
    files.into_iter().map(|(name, _)| name).collect()
}

#[test]
fn an_erased_vehicle_is_hidden_at_once_and_leaves_every_file_through_faults() {
    run_all(0..6, async |seed| {
        let (cluster, clients, store) = found(seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        let mut all = export(&cluster).await.unwrap();
        let erased = all[all.len() * seed as usize / 6].0.clone();
        assert!(files_with(&erased, &cluster, &store).await.len() >= 3);
        let vehicle = String::from_utf8(erased.clone()).unwrap();
        cluster.node(1).unwrap().order(Order::Erase { vehicle }).await.unwrap();
        all.retain(|row| row.0 != erased);
        assert_eq!(export(&cluster).await.unwrap(), all);

        faults::inflict(&cluster, seed, seconds(30.0)).await;
        cluster.heal().await;
        let is_done = |status: &ClusterStatus| {
            Cluster::is_whole(status) && sum(status, |it| it.erasures_pending) == 0
        };
        let status = cluster.within(seconds(200.0), "it is erased", is_done).await;
        assert!(status.erased_before_ms().is_some());
        sleep(seconds(100.0)).await;
        assert_eq!(export(&cluster).await.unwrap(), all);
        assert_eq!(files_with(&erased, &cluster, &store).await, [""; 0]);
    });
}

#[test]
fn fixes_and_alerts_are_each_kept_for_their_own_period() {
    run_all(0..2, async |seed| {
        let (cluster, _clients, _) = found(seed, 3).await;
        let (node, first) = (cluster.node(0).unwrap(), cluster.charter().first_slice);
        let short = [Order::RetainFixes { seconds: 600 }, Order::RetainAlerts { seconds: 600 }];
        node.order(short[seed as usize].clone()).await.unwrap();
        sleep(seconds(250.0)).await;
        let status = node.status().await.unwrap();
        let oldest_ms = export(&cluster).await.unwrap().iter().map(|row| row.2).min().unwrap();
        let has_old_fixes = cluster.now_ms() - oldest_ms > 1_000_000;
        assert!(cluster.now_ms() - oldest_ms >= 600_000);
        assert_eq!((has_old_fixes, status.retains(0)), (seed == 1, seed == 1));
        assert_eq!(node.feed(Some(first), seconds(0.0)).await.is_ok(), seed == 0);
    });
}
