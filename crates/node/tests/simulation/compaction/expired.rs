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

/// Each round repeats the oldest saved fix that retention has not passed, and keeps a new one of its time.
/// The tracker's clock is right in one run, and 25 s ahead in the other.
#[test]
fn of_late_fixes_that_come_just_before_their_time_expires_only_the_new_are_exported() {
    run_all(0..2, async |seed| {
        let (cluster, _) = found_quiet(seed, 3).await;
        retain(&cluster).await;
        let mut saved = Vec::new();
        for _ in 0..60 {
            saved.push(fix_at(cluster.now_ms() + 25_000 * seed as Millis));
            assert_eq!(offer(&cluster, "truck", saved[saved.len() - 1]).await, Verdict::Saved);
            sleep(seconds(1.0)).await;
        }
        until_expired(&cluster, saved[0].time_ms).await;
        let mut new_count = 0;
        for _ in 0..80 {
            let from_ms = retained_from_ms(&cluster.nodes()[0].status().await.unwrap());
            if let Some(&fix) = saved.iter().find(|it| it.time_ms >= from_ms) {
                offer(&cluster, "truck", fix).await;
                let vehicle = format!("van-{new_count}");
                new_count += usize::from(offer(&cluster, &vehicle, fix).await == Verdict::Kept);
            }
            let vehicles = exported(&cluster).await;
            assert!(!vehicles.contains(&"truck".into()), "a repeat has come back");
            assert_eq!(vehicles.len(), new_count);
            sleep(seconds(1.0)).await;
        }
        assert!(new_count > 30, "only {new_count} were kept");
    });
}

/// N650. Every shard gets repeats and new late fixes all the time, some of them about to expire.
#[test]
fn with_a_node_down_every_new_late_fix_stays_in_the_export_and_no_repeat_enters_it() {
    run_all(0..1, async |seed| {
        let (cluster, _) = found_quiet(seed, 3).await;
        retain(&cluster).await;
        let (mut saved, mut kept) = (Vec::new(), Vec::new());
        for round in 0..170 {
            if round == 110 {
                cluster.crash(2);
                sleep(seconds(10.0)).await;
            }
            let from_ms = retained_from_ms(&cluster.nodes()[0].status().await.unwrap());
            let (now_ms, mut batch) = (cluster.now_ms(), FixBatch::default());
            saved.push(fix_at(now_ms));
            let new = fix_at(from_ms + 40_000 + 60_000 * (round % 10));
            let repeat = saved[(round as usize).saturating_sub(20 + 10 * (round as usize % 10))];
            for number in 0..8 {
                batch.push(format!("van-{round}-{number}").as_bytes(), &new).unwrap();
                batch.push(format!("truck-{number}").as_bytes(), &fix_at(now_ms)).unwrap();
                batch.push(format!("truck-{number}").as_bytes(), &repeat).unwrap();
            }
            let verdicts = cluster.nodes()[0].ingest("", batch).await.verdicts;
            for (number, three) in verdicts.chunks(3).enumerate() {
                assert_eq!(three[1], Verdict::Saved);
                if three[0] == Verdict::Kept && round >= 110 {
                    kept.push(format!("van-{round}-{number}"));
                }
            }
            if round % 10 == 9 {
                let vehicles = exported(&cluster).await;
                assert!(vehicles.iter().all(|it| it.starts_with("van")), "a repeat has come back");
                let hidden = Vec::from_iter(kept.iter().filter(|it| !vehicles.contains(it)));
                assert!(hidden.is_empty(), "round {round}: {hidden:?} are hidden");
            }
            sleep(seconds(2.0)).await;
        }
        assert!(kept.len() > 300, "only {} were kept", kept.len());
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

/// The first copy is in the store, so the repeat cannot be judged until that answers.
#[test]
fn deletion_waits_for_a_dead_store_only_for_a_while_and_no_new_late_fix_is_hidden() {
    for (outage_s, is_borne) in [(100.0, true), (400.0, false)] {
        run_all(1..2, async move |seed| {
            let (cluster, store) = found_quiet(seed, 3).await;
            retain(&cluster).await;
            let old = fix_at(cluster.now_ms());
            assert_eq!(offer(&cluster, "truck", old).await, Verdict::Saved);
            sleep(seconds(200.0)).await;
            store.config_mut(|it| it.wait_get_per_call = seconds(1e6));
            assert_eq!(offer(&cluster, "truck", old).await, Verdict::Kept);
            sleep(seconds(outage_s)).await;
            assert_eq!(offer(&cluster, "truck", old).await, Verdict::Late);
            let new = fix_at(cluster.now_ms() - 1_100_000);
            assert_eq!(offer(&cluster, "van", new).await, Verdict::Kept);
            let status = cluster.nodes()[0].status().await.unwrap();
            let shards = status.replicas.iter().filter(|it| it.name.starts_with("shard"));
            let stored_bytes: u64 = shards.map(|it| it.history.remote_bytes).sum();
            assert_eq!(stored_bytes > 0, is_borne);
            store.config_mut(|it| it.wait_get_per_call = seconds(0.0));
            sleep(seconds(90.0)).await;
            assert_eq!(exported(&cluster).await, ["van"]);
        });
    }
}
