//! What a long history costs a node.

use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_core::{Fix, FixBatch, Point};
use convoy_service::{Order, Service};
use tokio::time::sleep;

use crate::cluster::{Cluster, SHARDS};
use crate::runner::run_all;
use crate::seconds;
use crate::traffic::Clients;

fn is_history(path: &str) -> bool {
    ["/fixes-", "/alerts-", "/groups-", "/route-inputs-", "/merged-", "/late-"]
        .iter()
        .any(|kind| path.contains(kind))
}

/// How many files of history a server that has just started has, and their bytes. Merged ones that it
/// keeps for a moment, in case an export holds them, do not count. It takes 36 s.
async fn history(cluster: &Cluster, server: usize) -> (usize, usize) {
    let at_start = cluster.servers[server].disk.files();
    sleep(seconds(36.0)).await;
    let later = cluster.servers[server].disk.files();
    let is_merged = |path: &String| path.starts_with("data/history/") && !later.contains_key(path);
    let files = at_start.into_iter().filter(|it| is_history(&it.0) && !is_merged(&it.0));
    files.fold((0, 0), |(count, sum), (_, bytes)| (count + 1, sum + bytes))
}

/// The room that the first server's history takes. An adopted file is a link to its log's, and has that
/// one's name and checksum, and then a version.
fn room_taken(cluster: &Cluster) -> f64 {
    let files = cluster.servers[0].disk.files().into_iter().filter(|it| is_history(&it.0));
    let identity =
        |path: &str| Vec::from_iter(path.rsplit('/').next().unwrap().split('.').take(2)).join(".");
    let distinct = BTreeSet::from_iter(files.map(|(path, bytes)| (identity(&path), bytes)));
    distinct.iter().map(|(_, bytes)| *bytes as f64).sum()
}

/// What a restart has read by the time that the node is ready.
#[derive(Debug, Default)]
struct Reading {
    history_files: usize,
    log_bytes: usize,
    /// The checkpoints, with the catalogs of history, and the identity.
    other_bytes: usize,
}

async fn restart(cluster: &Cluster) -> Reading {
    let disk = &cluster.servers[0].disk;
    cluster.crash(0);
    disk.take_opened();
    cluster.start(0).await;
    while !cluster.node(0).unwrap().health().ready {
        sleep(seconds(0.01)).await;
    }
    let mut reading = Reading::default();
    for (path, bytes) in disk.take_opened() {
        match path {
            _ if is_history(&path) => reading.history_files += 1,
            _ if path.contains("/wal/") => reading.log_bytes += bytes,
            _ => reading.other_bytes += bytes,
        }
    }
    reading
}

/// Parked vehicles, so that nothing grows but the history: no trips, and no records.
async fn report_for_ever(cluster: Arc<Cluster>) {
    loop {
        let mut batch = FixBatch::default();
        for vehicle in 0..48 {
            let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 1_000 * vehicle, lon_e7: 1 });
            batch.push(format!("v{vehicle}").as_bytes(), &fix).unwrap();
        }
        cluster.node(1).unwrap().ingest("", batch).await;
        sleep(seconds(0.5)).await;
    }
}

#[test]
fn a_restart_reads_no_more_of_a_long_history_than_its_list_of_files() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        tokio::spawn(report_for_ever(cluster.clone()));
        // The control log is cut every 36 s, so both restarts find it about as long.
        sleep(seconds(3.0 * 36.0)).await;
        let (young, (few, little)) = (restart(&cluster).await, history(&cluster, 0).await);
        sleep(seconds(20.0 * 36.0)).await;
        let (old, (many, much)) = (restart(&cluster).await, history(&cluster, 0).await);
        println!("with {few} files: {young:?}; with {many}: {old:?}");
        assert!(much > 3 * little && many < 3 * few, "{little} bytes, then {much}");
        assert!((SHARDS..=4 * SHARDS).contains(&old.history_files), "{old:?}");
        assert!(old.log_bytes < young.log_bytes * 3 / 2, "{young:?} {old:?}");
        assert!(
            old.other_bytes - young.other_bytes < 64 * (many - few).min(few),
            "{young:?} {old:?}"
        );
    });
}

#[test]
fn the_days_of_disk_left_follow_the_growth_of_the_data() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (_clients, node) = (Clients::start(&cluster, seed), cluster.node(0).unwrap());
        let health = async || node.status().await.unwrap().nodes.remove(0).health;
        sleep(seconds(200.0)).await;
        let (bytes_a_day, growing) = (room_taken(&cluster) / 200.0 * 86_400.0, health().await);
        let true_days = growing.disk_free_bytes as f64 / bytes_a_day;
        let share = growing.disk_days_left.unwrap() / true_days;
        assert!((0.95..1.05).contains(&share), "it reports {share} times the days that are left");

        node.order(Order::Retain { seconds: 600 }).await.unwrap();
        sleep(seconds(700.0)).await;
        let days = health().await.disk_days_left.unwrap_or(f64::INFINITY);
        assert!(days > 10.0 * true_days, "the data has stopped growing, yet {days} days are left");
    });
}

#[test]
fn the_days_of_disk_left_hold_while_files_pass_from_the_logs_to_history() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (_clients, node) = (Clients::start(&cluster, seed), cluster.node(0).unwrap());
        let has_adopted =
            || cluster.servers[0].disk.files().iter().any(|it| it.0.contains("history/1/fixes-"));
        sleep(seconds(180.0)).await;
        assert!(!has_adopted());
        for elapsed_s in (181..=280).map(f64::from) {
            sleep(seconds(1.0)).await;
            let (health, bytes_a_day) =
                (node.health(), room_taken(&cluster) / elapsed_s * 86_400.0);
            let share =
                health.disk_days_left.unwrap() * bytes_a_day / health.disk_free_bytes as f64;
            assert!((0.95..1.05).contains(&share), "{share} times the days, after {elapsed_s} s");
        }
        assert!(has_adopted());
    });
}
