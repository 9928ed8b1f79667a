//! Shards that split and merge under load.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::evidence::{Ask, Recording};
use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Point, Vehicle, Verdict};
use convoy_service::{ClusterStatus, Order, Service};
use futures::TryStreamExt;
use rand::prelude::*;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::losses::{back_up, restart_from};
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{faults, promises, seconds};

async fn order_shards(cluster: &Cluster, count: usize) {
    cluster.nodes()[0].order(Order::Shards { count: Some(count) }).await.unwrap();
}

async fn until_there_are(cluster: &Cluster, count: usize) {
    let is_over = |it: &ClusterStatus| it.active_shards == count && it.shards_goal.is_none();
    cluster.until("the ranges have moved", is_over).await;
}

async fn resize(cluster: &Cluster, count: usize) {
    order_shards(cluster, count).await;
    until_there_are(cluster, count).await
}

#[test]
fn shards_split_and_merge_without_a_retry_or_a_late_alert() {
    run_all(0..8, async |seed| {
        let cluster = crate::found(seed).await;
        let clients = Clients::start(&cluster, seed);
        for count in [9, 2, 6, 1, 4] {
            sleep(seconds(6.0)).await;
            resize(&cluster, count).await;
            let sets = cluster.heal().await.replicas;
            let holding = sets.iter().filter(|set| set.vehicles > 0).count();
            assert!((count * 3 / 4..=count).contains(&holding), "{holding} of {count}");
        }
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.retries == 0 && summary.slowest_alert_ms < 300, "{summary:?}");
        assert!(summary.events > 5 && summary.longest_stall_ms < 900, "{summary:?}");
    });
}

/// Copies merge their fixes at different moments, and one that restarts makes its last file from the log.
/// A file's name on the disk ends with its checksum.
#[test]
fn all_copies_write_the_same_files_through_restarts_and_handovers() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        let mut checksums = BTreeMap::new();
        for (server, count) in [7, 2, 4].into_iter().enumerate() {
            sleep(seconds(5.0)).await;
            cluster.crash(server);
            sleep(seconds(1.0)).await;
            cluster.start(server).await;
            cluster.heal().await;
            resize(&cluster, count).await;
            for path in cluster.servers.iter().flat_map(|it| it.disk.files().into_keys()) {
                if let Some((name, checksum)) =
                    path.split_once("/fixes-").and_then(|it| it.1.split_once('.'))
                    && !path.contains("/history/")
                {
                    let key = (log_in(&path), name.to_owned());
                    checksums.entry(key).or_insert_with(Vec::new).push(checksum.to_owned());
                }
            }
        }
        assert!(checksums.values().filter(|it| it.len() >= 3).count() > 10, "{checksums:?}");
        for (file, all) in checksums {
            assert!(all.iter().all(|it| *it == all[0]), "{file:?} has the checksums {all:?}");
        }
        promises::check(&cluster, clients).await;
    });
}

/// The number of the log in whose folder a file lies.
fn log_in(path: &str) -> String {
    let folder = path.rsplit('/').nth(1).unwrap();
    folder.split('-').nth(1).unwrap().to_owned()
}

/// The handover follows its slice's settling by a few milliseconds, and lasts a few dozen. So the seeds'
/// delays strike every step: the advance, the release, the adoption and the record of it.
#[test]
fn a_handover_survives_a_power_cut_at_any_step() {
    let struck = run_all(0..64, async |seed| {
        let cluster =
            Cluster::found_chunking(seed, 3, 1, [usize::MAX, 700][seed as usize / 4 % 2]).await;
        let clients = Clients::start(&cluster, seed);
        let mut struck = 0;
        for count in [7, 2] {
            sleep(seconds(16.0)).await;
            cluster.heal().await;
            order_shards(&cluster, count).await;
            let coordinator = cluster.node(cluster.coordinator().unwrap()).unwrap();
            while !coordinator.is_handing_over() {
                sleep(seconds(0.001)).await;
            }
            sleep(seconds(0.001 * seed as f64)).await;
            struck += usize::from(coordinator.is_handing_over());
            let victims = [&[0][..], &[1], &[2], &[0, 1, 2]][seed as usize % 4];
            faults::power_cut(&cluster, victims, seconds(1.5)).await;
            until_there_are(&cluster, count).await;
        }
        sleep(seconds(seed as f64 % 15.0)).await;
        faults::power_cut(&cluster, &[0, 1, 2], seconds(0.5)).await;
        promises::check(&cluster, clients).await;
        struck
    });
    assert!(struck[..8] == [2; 8] && struck.contains(&0), "the delays miss a step: {struck:?}");
}

/// Takes a fifth of the seeds.
#[test]
fn promises_hold_while_ranges_move_among_random_faults() {
    let seeds = crate::seeds();
    let seeds = seeds.start..seeds.start + (seeds.count() as u64).div_ceil(5);
    let versions = run_all(seeds, async |seed| {
        let cluster = crate::found(seed).await;
        let (clients, mut random) = (Clients::start(&cluster, seed), StdRng::seed_from_u64(seed));
        let orders = async {
            loop {
                sleep(seconds(random.random_range(0.0..6.0))).await;
                let count = random.random_range(1..12);

                if let Some(node) = cluster.coordinator().and_then(|it| cluster.node(it)) {
                    tokio::time::timeout(
                        seconds(2.0),
                        node.order(Order::Shards { count: Some(count) }),
                    )
                    .await
                    .ok();
                }
            }
        };
        tokio::select! {
            biased;
            () = faults::inflict(&cluster, seed, seconds(45.0)) => {}
            () = orders => {}
        }
        promises::check(&cluster, clients).await;
        cluster.nodes()[0].map_version() as usize
    });
    println!("{} seeds: {} handovers", versions.len(), versions.iter().sum::<usize>());
    assert!(versions.iter().sum::<usize>() >= 3 * versions.len(), "too few moves: {versions:?}");
}

/// Tracks and evidence are read all the time, and afterwards held against the export.
#[test]
fn reads_follow_the_vehicles() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let (clients, settings) = (Clients::start(&cluster, seed), cluster.charter().settings);
        let fleet = Vec::from_iter((0..48).map(|number| Vehicle::from(format!("v{number}"))));
        let (node, mut random) = (cluster.node(3).unwrap(), StdRng::seed_from_u64(seed));
        let (mut answers, mut tracks) = (Vec::new(), Vec::new());
        let read = async {
            loop {
                let back = *[0, 0, 2, 25].choose(&mut random).unwrap();
                let slice = node.published().await.unwrap() - back;
                let times_ms = settings.start_of(slice - 3)..settings.end_of(slice);
                let found = node.tracks(fleet.clone(), times_ms.start, times_ms.end).await.unwrap();
                let places =
                    found.iter().filter_map(|it| Some(it.1.last()?.point)).take(3).collect();
                let vehicles = fleet.iter().cloned().collect();
                let ask = Ask { slice, times_ms, vehicles, places, ..Ask::default() };
                answers.push((node.evidence(ask.clone()).await.unwrap(), ask));
                tracks.push(found);
            }
        };
        let moves = async {
            for count in [9, 2, 5] {
                sleep(seconds(15.0)).await;
                resize(&cluster, count).await;
            }
        };
        tokio::select! { biased; () = moves => {} () = read => {} }
        let (mut recording, mut exported) = (Recording::default(), BTreeMap::new());
        let export = node.export(0, TIME_END_MS).await.unwrap();
        for batch in export.try_collect::<Vec<_>>().await.unwrap() {
            for (vehicle, fix, at_ms) in batch.iter() {
                recording.add(vehicle, [(fix, at_ms)]);
                exported.insert((Vehicle::from_utf8_lossy(vehicle), fix.time_ms), fix);
            }
        }
        assert!(answers.iter().filter(|it| it.0.tracks.len() == fleet.len()).count() > 100);
        for ((found, ask), mut tracks) in answers.into_iter().zip(tracks) {
            let expected = recording.answer(&settings, &ask);
            tracks.retain(|(_, track)| !track.is_empty());
            // Evidence is thinned, and tracks are not.
            let mut expected_tracks = BTreeMap::<_, Vec<_>>::new();
            for ((vehicle, time_ms), fix) in &exported {
                if fleet.contains(vehicle) && ask.times_ms.contains(time_ms) {
                    expected_tracks.entry(vehicle.clone()).or_default().push(*fix);
                }
            }
            assert_eq!((&found.tracks, found.around), (&expected.tracks, expected.around));
            assert_eq!(tracks, Vec::from_iter(expected_tracks));
        }
        promises::check(&cluster, clients).await;
    });
}

async fn offer(cluster: &Cluster, fleet: &[Vehicle], fix: Fix) -> Vec<Verdict> {
    let mut batch = FixBatch::default();
    fleet.iter().for_each(|vehicle| batch.push(vehicle.as_bytes(), &fix).unwrap());
    cluster.nodes()[0].ingest("", batch).await.verdicts
}

/// How many fixes the export, the late export and the whole track have.
async fn counts(cluster: &Arc<Cluster>, vehicle: &Vehicle) -> [usize; 3] {
    let (node, now_ms) = (&cluster.nodes()[0], cluster.now_ms());
    let exports = [
        node.export_vehicle(vehicle.clone(), 0, TIME_END_MS).await.unwrap(),
        node.export_late(Some(vehicle.clone()), 0, TIME_END_MS).await.unwrap(),
    ];
    let [timely, late] = exports.map(|it| it.try_fold(0, async |sum, it| Ok(sum + it.fixes.len())));
    let track = node.whole_tracks(vec![vehicle.clone()], now_ms - 3_600_000, now_ms + 1).await;
    [timely.await.unwrap(), late.await.unwrap(), track.unwrap().tracks[0].1.len()]
}

#[test]
fn an_erasure_holds_whether_it_comes_before_a_move_or_after() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let fleet = Vec::from_iter((0..18).map(|number| Vehicle::from(format!("truck-{number}"))));
        let fix = |ago_ms: i64| Fix::new(cluster.now_ms() - ago_ms, Point::from_degrees(1.0, 1.0));
        let erase = async |vehicles: &[Vehicle]| {
            let orders = vehicles.iter().map(async |it| {
                cluster.nodes()[0].order(Order::Erase { vehicle: it.to_string() }).await.unwrap();
            });
            futures::future::join_all(orders).await;
        };
        let (first, old) = (fix(0), fix(600_000));
        assert_eq!(offer(&cluster, &fleet, first).await, [Verdict::Saved; 18]);
        assert_eq!(offer(&cluster, &fleet, old).await, [Verdict::Kept; 18]);
        erase(&fleet[..6]).await;
        resize(&cluster, 11).await;
        assert_eq!(offer(&cluster, &fleet[6..], first).await, [Verdict::Repeat; 12]);
        assert_eq!(offer(&cluster, &fleet[6..], fix(0)).await, [Verdict::Saved; 12]);
        erase(&fleet[6..12]).await;
        for pause_s in [0.0, 3.0, 60.0] {
            sleep(seconds(pause_s)).await;
            assert_eq!(offer(&cluster, &fleet[..12], old).await, [Verdict::Erased; 12]);
            offer(&cluster, &fleet[12..], first).await;
            for (number, vehicle) in fleet.iter().enumerate() {
                let expected = if number < 12 { [0; 3] } else { [2, 1, 3] };
                assert_eq!(
                    counts(&cluster, vehicle).await,
                    expected,
                    "{vehicle} after {pause_s} s"
                );
            }
        }
        resize(&cluster, 2).await;
        erase(&fleet[12..]).await;
        let is_done =
            |it: &ClusterStatus| it.replicas.iter().all(|set| set.history.erasures_pending == 0);
        cluster.within(seconds(400.0), "the shards that have retired erase too", is_done).await;
        for vehicle in &fleet {
            assert_eq!(counts(&cluster, vehicle).await, [0; 3]);
        }
    });
}

#[test]
fn event_partitions_are_added_while_groups_last() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let clients = Clients::start(&cluster, seed);
        for (shards, partitions) in [(24, 2), (36, 3)] {
            sleep(seconds(20.0)).await;
            resize(&cluster, shards).await;
            faults::power_cut(&cluster, &[seed as usize], seconds(1.0)).await;
            let has_them = |it: &ClusterStatus| it.replicas.len() == 1 + shards + partitions;
            cluster.until("there are more partitions", has_them).await;
        }
        sleep(seconds(30.0)).await;
        assert!(promises::check(&cluster, clients).await.events > 20);
    });
}

/// The backup is ordered just as a handover begins. The restored cluster then adds shards of its own.
#[test]
fn a_backup_among_moves_restores_whole_and_splits_again() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        resize(&cluster, 7).await;
        clients.stop().await;
        let truck = Vehicle::from("v1");
        let before = counts(&cluster, &truck).await;
        order_shards(&cluster, 3).await;
        sleep(seconds(0.4 * seed as f64)).await;
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        until_there_are(&cluster, 3).await;
        resize(&cluster, 10).await;
        cluster.heal().await;
        assert!(before[0] > 20 && counts(&cluster, &truck).await == before);
    });
}

/// The node is still taken for up when the new logs are placed, so some of them never hear from it.
#[test]
fn a_split_ends_although_a_founder_of_its_logs_has_died_for_good() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found_in_zones(seed, 6, 3).await;
        let clients = Clients::start(&cluster, seed);
        for server in 3..6 {
            cluster.start(server).await;
        }
        sleep(seconds(20.0)).await;
        cluster.heal().await;
        let victim = 3 + seed as usize % 3;
        cluster.crash(victim);
        resize(&cluster, 9).await;
        cluster.until("every log has three copies", Cluster::is_redundant).await;
        cluster.start(victim).await;
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.slowest_alert_ms < 2_000, "{summary:?}");
    });
}

#[test]
fn a_stated_accuracy_is_read_back_before_and_after_its_fix_is_filed_or_moved() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, settings) = (cluster.node(0).unwrap(), cluster.charter().settings);
        let fleet = Vec::from_iter((0..12).map(|number| Vehicle::from(format!("truck-{number}"))));
        let (from_ms, stated_m) = (cluster.now_ms(), [150, 5, 31, 0, 2_000]);
        for accuracy_m in stated_m {
            let mut fix = Fix::new(cluster.now_ms(), Point::from_degrees(1.0, 1.0));
            fix.state_accuracy(100 * accuracy_m);
            assert_eq!(offer(&cluster, &fleet, fix).await, [Verdict::Saved; 12]);
            // Evidence has about one fix a second.
            sleep(seconds(1.1)).await;
        }
        let slice = settings.slice_of(cluster.now_ms());
        let (times_ms, vehicles) =
            (from_ms..settings.end_of(slice), fleet.iter().cloned().collect());
        let ask = Ask { slice, times_ms, vehicles, with_speeds: true, ..Ask::default() };
        cluster.until("the slice is out", |it| it.published >= slice).await;
        for count in [3, 7, 2] {
            resize(&cluster, count).await;
            let tracks = node.evidence(ask.clone()).await.unwrap().all_tracks();
            let found = Vec::from_iter(
                tracks.values().map(|it| Vec::from_iter(it.iter().map(Fix::accuracy_m))),
            );
            assert_eq!(found, [[Some(150), None, Some(31), None, Some(2_000)]; 12]);
            sleep(seconds(15.0)).await;
        }
    });
}
