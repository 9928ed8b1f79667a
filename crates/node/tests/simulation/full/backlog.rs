//! A backlog of late fixes beside a fleet.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::Service;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::report;
use crate::cluster::{Cluster, SHARDS};
use crate::runner::run_all;
use crate::seconds;

const MEMORY_BYTES: u64 = 8 << 20;
const DAY_MS: Millis = 86_400_000;

/// One fix of each of so many vehicles.
fn fixes_at(time_ms: Millis, vehicles: usize) -> FixBatch {
    let mut batch = FixBatch::default();
    for number in 0..vehicles {
        let [lat_e7, lon_e7] = [number / 300, number % 300].map(|step| 100_000 * (1 + step as i32));
        let fix = Fix::new(time_ms, Point { lat_e7, lon_e7 });
        batch.push(format!("v{number}").as_bytes(), &fix).unwrap();
    }
    batch
}

async fn offer(cluster: &Cluster, batch: FixBatch) -> Vec<Verdict> {
    cluster.node(0).unwrap().ingest("", batch).await.verdicts
}

/// Offers so many fixes of yesterday, and counts those that are kept.
async fn kept_of(cluster: &Cluster, vehicles: usize) -> usize {
    let verdicts = offer(cluster, fixes_at(cluster.now_ms() - DAY_MS, vehicles)).await;
    verdicts.iter().filter(|it| **it == Verdict::Kept).count()
}

/// Each checkpoint copies the fleet, so one in every slice would take twice the memory.
#[test]
fn a_backlog_brings_a_large_fleet_no_further_checkpoints() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, MEMORY_BYTES).await;
        sleep(seconds(3.0)).await;
        let (began_ms, mut kept, mut files) = (cluster.now_ms(), 0, BTreeSet::new());
        while cluster.now_ms() < began_ms + 120_000 {
            assert_eq!(report(&cluster, 0..9_000).await, [Verdict::Saved; 9_000]);
            kept += kept_of(&cluster, 9_000).await;
            let paths = cluster.servers[0].disk.files().into_keys();
            files.extend(paths.filter(|it| it.contains("late-") && !it.contains("history")));
            sleep(seconds(0.6)).await;
        }
        assert!(kept > 50_000, "{kept} were kept");
        assert!((SHARDS..=3 * SHARDS).contains(&files.len()), "{files:?}");
    });
}

#[test]
fn late_fixes_wait_for_a_copy_that_is_nearly_full_but_not_for_one_that_is_down() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, MEMORY_BYTES).await;
        sleep(seconds(15.0)).await;
        report(&cluster, 0..9_000).await;
        // They are more than its own share, and less than it takes while it has room.
        assert_eq!(kept_of(&cluster, 20_000).await, 20_000);
        assert_eq!(kept_of(&cluster, 100).await, 100);
        cluster.servers[2].memory_bytes.store(MEMORY_BYTES / 16 * 15, Relaxed);
        sleep(seconds(0.5)).await;
        assert_eq!(kept_of(&cluster, 100).await, 0);
        assert_eq!(report(&cluster, 0..100).await, [Verdict::Saved; 100]);
        cluster.crash(2);
        sleep(seconds(6.0)).await;
        assert_eq!(kept_of(&cluster, 100).await, 100);
    });
}

/// A sender has only so many connections, and its timely fixes wait for them.
#[test]
fn most_requests_of_a_backlog_are_answered_at_once() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(3.0)).await;
        let (began, batch) = (Instant::now(), fixes_at(cluster.now_ms() - DAY_MS, 1_000));
        let send = async |_| (offer(&cluster, batch.clone()).await[0], began.elapsed());
        let answers = join_all((0..150).map(send)).await;
        let at_once = answers.iter().filter(|it| it.0 == Verdict::Deferred && it.1.is_zero());
        assert!(at_once.count() >= 100, "{answers:?}");
        assert!(answers.iter().any(|it| it.0 == Verdict::Kept));
    });
}

#[test]
fn a_repeat_of_a_saved_fix_is_not_called_late_while_late_fixes_are_deferred() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (settings, time_ms) = (cluster.charter().settings, cluster.now_ms());
        let saved = fixes_at(time_ms, 3_000);
        assert_eq!(offer(&cluster, saved.clone()).await, [Verdict::Saved; 3_000]);
        while cluster.now_ms() < settings.close_of(settings.slice_of(time_ms)) + 5_000 {
            sleep(seconds(0.1)).await;
        }
        let backlog = fixes_at(time_ms - DAY_MS, 10_000);
        let flood = join_all((0..20).map(|_| offer(&cluster, backlog.clone())));
        let (_, verdicts) = tokio::join!(biased; flood, offer(&cluster, saved.clone()));
        assert_eq!(verdicts, [Verdict::Deferred; 3_000]);
        assert_eq!(offer(&cluster, saved).await, [Verdict::Repeat; 3_000]);
    });
}
