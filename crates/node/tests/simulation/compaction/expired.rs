//! Late repeats stay out of exports when retention takes their firsts, and nothing else is left out.

use std::collections::BTreeMap;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Alarms, Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::{ClusterStatus, Order, Service};
use object_store::ObjectStore;
use tokio::time::sleep;

use super::{files_with, found_quiet, rows, sum};
use crate::cluster::Cluster;
use crate::losses::{back_up, restart_from};
use crate::runner::run_all;
use crate::{faults, seconds};

/// 240 s of the simulation.
const RETENTION_S: u64 = 1_200;

fn fix_at(time_ms: Millis) -> Fix {
    Fix::new(time_ms, Point::from_degrees(50.0, 8.0))
}

async fn offer(cluster: &Cluster, vehicle: &str, fix: Fix) -> Verdict {
    let mut batch = FixBatch::default();
    batch.push(vehicle.as_bytes(), &fix).unwrap();
    cluster.nodes()[0].ingest("", batch).await.verdicts[0]
}

async fn retain(cluster: &Cluster) {
    cluster.node(0).unwrap().order(Order::RetainFixes { seconds: RETENTION_S }).await.unwrap();
}

fn retained_from_ms(status: &ClusterStatus) -> Millis {
    status.charter.settings.start_of(status.fixes_retained_from)
}

async fn until_expired(cluster: &Cluster, time_ms: Millis) {
    cluster.within(seconds(400.0), "it has expired", |it| retained_from_ms(it) > time_ms).await;
}

/// The vehicles of the late export's rows.
async fn exported(cluster: &Cluster) -> Vec<String> {
    let export = cluster.nodes()[0].export_late(None, 0, TIME_END_MS).await.unwrap();
    let rows = rows(export).await.unwrap().into_iter();
    rows.map(|row| String::from_utf8(row.0).unwrap()).collect()
}

/// Each round saves a fix, keeps a new late one, and repeats both of an earlier round, between faults.
/// The model is the first arrival of each late fix: it is exported while that is retained, and no other.
#[test]
fn exports_have_each_retained_first_arrival_and_no_repeat_under_faults() {
    run_all(0..4, async |seed| {
        let (cluster, _) = found_quiet(seed, 3).await;
        retain(&cluster).await;
        let (mut sent, mut firsts) = (Vec::new(), BTreeMap::new());
        for round in 0..14_usize {
            let (now_ms, vehicle) = (cluster.now_ms(), format!("v{}", round % 5));
            let alarms = if round % 3 == 0 { Alarms::SOS } else { Alarms::default() };
            let [timely, late] = [0, 400_000].map(|age| Fix { alarms, ..fix_at(now_ms - age) });
            assert_eq!(offer(&cluster, &vehicle, timely).await, Verdict::Saved);
            assert_eq!(offer(&cluster, &vehicle, late).await, Verdict::Kept);
            firsts.insert((vehicle.clone().into_bytes(), late.time_ms), now_ms..cluster.now_ms());
            sent.push((vehicle, [timely, late]));
            if let Some((vehicle, fixes)) = round.checked_sub(2).map(|it| &sent[it]) {
                for fix in fixes {
                    let verdict = offer(&cluster, vehicle, *fix).await;
                    assert!(matches!(verdict, Verdict::Kept | Verdict::Late), "{verdict:?}");
                }
            }
            sleep(seconds(15.0)).await;
            faults::inflict(&cluster, seed + round as u64, seconds(10.0)).await;
            cluster.heal().await;

            let node = cluster.node(0).unwrap();
            let export = node.export_late(None, 0, TIME_END_MS).await.unwrap();
            let exported = rows(export).await.unwrap();
            let from_ms = retained_from_ms(&node.status().await.unwrap());
            for (vehicle, time_ms, received_ms) in &exported {
                let first = firsts.get(&(vehicle.clone(), *time_ms));
                let is_first = first.is_some_and(|sent| *received_ms < sent.end + 10_000);
                assert!(is_first, "round {round}: a repeat of {time_ms} has come back");
            }
            for (key, _) in firsts.iter().filter(|(_, sent)| sent.start > from_ms + 10_000) {
                let copies = exported.iter().filter(|row| (&row.0, row.1) == (&key.0, key.1));
                assert_eq!(copies.count(), 1, "round {round}: {key:?}");
            }
        }
        let status = cluster.heal().await;
        assert!(retained_from_ms(&status) > sent[2].1[0].time_ms, "too little has expired");
    });
}

#[test]
fn a_repeat_that_comes_just_before_its_first_expires_is_never_exported() {
    run_all(0..1, async |seed| {
        let (cluster, _) = found_quiet(seed, 3).await;
        retain(&cluster).await;
        sleep(seconds(20.0)).await;
        let fix = fix_at(cluster.now_ms());
        assert_eq!(offer(&cluster, "truck", fix).await, Verdict::Saved);
        until_expired(&cluster, fix.time_ms - 10_000).await;
        assert_eq!(offer(&cluster, "truck", fix).await, Verdict::Kept);
        for _ in 0..60 {
            assert_eq!(exported(&cluster).await, [""; 0]);
            sleep(seconds(1.0)).await;
        }
    });
}

#[test]
fn what_is_known_of_repeats_outlasts_a_restore_and_goes_with_an_erasure() {
    run_all(0..2, async |seed| {
        let (cluster, store) = found_quiet(seed, 3).await;
        retain(&cluster).await;
        let sos = Fix { alarms: Alarms::SOS, ..fix_at(cluster.now_ms()) };
        assert_eq!(offer(&cluster, "truck", sos).await, Verdict::Saved);
        sleep(seconds(200.0)).await;
        assert_eq!(offer(&cluster, "truck", sos).await, Verdict::Kept);
        assert_eq!(offer(&cluster, "van", fix_at(sos.time_ms)).await, Verdict::Kept);
        until_expired(&cluster, sos.time_ms + 200_000).await;
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        cluster.until("it is back", Cluster::is_redundant).await;
        retain(&cluster).await;
        cluster.heal().await;
        assert_eq!(exported(&cluster).await, ["van"]);
        let node = cluster.node(0).unwrap();
        let arrivals = node.export_late_with_repeats(None, 0, TIME_END_MS).await.unwrap();
        assert_eq!(rows(arrivals).await.unwrap().len(), 2);

        // A restore leaves the original's objects alone.
        if futures::StreamExt::count(store.list(None)).await == 0 {
            node.order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
            let is_done = |it: &ClusterStatus| sum(it, |it| it.erasures_pending) == 0;
            sleep(seconds(100.0)).await;
            cluster.within(seconds(200.0), "it is erased", is_done).await;
            sleep(seconds(100.0)).await;
            assert_eq!(files_with(b"truck", &cluster, &store).await, [""; 0]);
        }
    });
}

/// The first copy is in the store, so the repeat cannot be judged until after that has expired.
#[test]
fn a_dead_store_holds_up_no_retention_and_brings_no_repeat_back() {
    run_all(1..2, async |seed| {
        let (cluster, store) = found_quiet(seed, 3).await;
        retain(&cluster).await;
        let old = fix_at(cluster.now_ms());
        assert_eq!(offer(&cluster, "truck", old).await, Verdict::Saved);
        sleep(seconds(200.0)).await;
        store.config_mut(|it| it.wait_get_per_call = seconds(1e6));
        assert_eq!(offer(&cluster, "truck", old).await, Verdict::Kept);
        let newer = fix_at(cluster.now_ms() - 200_000);
        assert_eq!(offer(&cluster, "van", newer).await, Verdict::Kept);
        sleep(seconds(80.0)).await;
        assert_eq!(offer(&cluster, "truck", old).await, Verdict::Late, "retention has waited");
        assert_eq!(exported(&cluster).await, ["van"]);
        store.config_mut(|it| it.wait_get_per_call = seconds(0.0));
        until_expired(&cluster, newer.time_ms + 60_000).await;
        assert_eq!(exported(&cluster).await, ["van"]);
    });
}
