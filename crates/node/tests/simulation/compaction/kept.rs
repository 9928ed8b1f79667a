//! Late fixes: kept once, in every kind of file, and never against an erasure.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Alarms, Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::{ClusterStatus, Order, Service, ServiceError};
use futures::TryStreamExt;
use object_store::ObjectStore;
use tokio::time::sleep;

use super::{Row, export, files_with, found, rows, sum};
use crate::cluster::Cluster;
use crate::losses::{back_up, restart_from};
use crate::runner::run_all;
use crate::{faults, seconds};

const HOUR_MS: Millis = 3_600_000;

fn fix_at(time_ms: Millis) -> Fix {
    Fix::new(time_ms, Point::from_degrees(50.0, 8.0))
}

/// A fix of the truck in each of these seconds, counted from an instant.
fn backlog(from_ms: Millis, seconds: Range<Millis>) -> Vec<Fix> {
    seconds.map(|second| fix_at(from_ms + 1_000 * second)).collect()
}

async fn offer(cluster: &Cluster, fixes: &[Fix]) -> Vec<Verdict> {
    let mut batch = FixBatch::default();
    fixes.iter().for_each(|fix| batch.push(b"truck", fix).unwrap());
    cluster.nodes()[0].ingest("", batch).await.verdicts
}

async fn keep(cluster: &Cluster, fixes: &[Fix]) {
    assert_eq!(offer(cluster, fixes).await, vec![Verdict::Kept; fixes.len()]);
}

async fn late_rows(cluster: &Cluster, window: Range<Millis>) -> convoy_service::Result<Vec<Row>> {
    let node = cluster.nodes().pop().unwrap();
    let mut all = rows(node.export_late(None, window.start, window.end).await?).await?;
    all.retain(|row| row.0 == b"truck");
    let its = node.export_late(Some("truck".into()), window.start, window.end).await?;
    assert_eq!(rows(its).await?, all);
    Ok(all)
}

async fn late_times(cluster: &Cluster) -> Vec<Millis> {
    late_rows(cluster, 0..TIME_END_MS).await.unwrap().iter().map(|row| row.1).collect()
}

fn times(fixes: &[Fix]) -> Vec<Millis> {
    fixes.iter().map(|fix| fix.time_ms).collect()
}

async fn track(cluster: &Cluster, from_ms: Millis) -> Vec<Fix> {
    let node = cluster.nodes().pop().unwrap();
    node.whole_tracks(vec!["truck".into()], from_ms, cluster.now_ms() + 1)
        .await
        .unwrap()
        .tracks
        .remove(0)
        .1
}

/// Each round repeats all earlier ones, which are by then unfiled, filed, merged or uploaded.
#[test]
fn a_late_fix_is_read_once_however_often_it_is_sent_and_a_timely_one_wins() {
    run_all(0..4, async |seed| {
        let (cluster, _clients, store) = found(seed, 3).await;
        let (from_ms, timely) = (cluster.now_ms() - HOUR_MS, fix_at(cluster.now_ms()));
        assert_eq!(offer(&cluster, &[timely]).await, [Verdict::Saved]);
        sleep(seconds(21.0)).await;
        let mut windows = Vec::new();
        for (round, rest_s) in (1..).zip([0.1, 1.0, 13.0, 30.0, 13.0, 90.0, 1.0]) {
            let (began_ms, sent) = (cluster.now_ms(), backlog(from_ms, 0..10 * round));
            keep(&cluster, &[&sent[..], &[timely]].concat()).await;
            sleep(seconds(rest_s)).await;
            windows.push(began_ms - 50..cluster.now_ms() - 50);
            assert_eq!(late_times(&cluster).await, times(&sent));
            assert_eq!(track(&cluster, from_ms).await, [&sent[..], &[timely]].concat());
        }
        for window in windows {
            assert_eq!(late_rows(&cluster, window).await.unwrap().len(), 10);
        }
        let plain = export(&cluster).await.unwrap();
        assert_eq!(plain.iter().filter(|row| row.0 == b"truck").count(), 1);
        let node = cluster.node(0).unwrap();
        let tracks = node.tracks(vec!["truck".into()], from_ms, cluster.now_ms()).await.unwrap();
        assert_eq!(tracks[0].1, [timely]);
        let objects: Vec<_> = store.list(None).try_collect().await.unwrap();
        assert_eq!(objects.iter().any(|it| it.location.as_ref().contains("/late-")), seed % 2 == 1);
    });
}

#[test]
fn late_fixes_outlast_faults_an_emptied_disk_and_a_restore() {
    run_all(0..6, async |seed| {
        let (cluster, _clients, _) = found(seed, 3).await;
        let from_ms = cluster.now_ms() - HOUR_MS;
        for round in 0..4 {
            keep(&cluster, &backlog(from_ms, 10 * round..10 * round + 10)).await;
            faults::inflict(&cluster, seed + round as u64, seconds(10.0)).await;
            cluster.heal().await;
        }
        for server in 0..3 {
            cluster.crash(server);
            cluster.servers[server].disk.wipe();
            cluster.start(server).await;
            cluster.heal().await;
        }
        keep(&cluster, &backlog(from_ms, 40..50)).await;
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        cluster.heal().await;
        assert_eq!(late_times(&cluster).await, times(&backlog(from_ms, 0..50)));
    });
}

#[test]
fn an_erasure_takes_late_fixes_too_and_no_repeat_undoes_it() {
    run_all(0..4, async |seed| {
        let (cluster, _clients, store) = found(seed, 3).await;
        let (from_ms, timely) = (cluster.now_ms() - HOUR_MS, fix_at(cluster.now_ms()));
        assert_eq!(offer(&cluster, &[timely]).await, [Verdict::Saved]);
        for (round, rest_s) in (0..).zip([80.0, 13.0, 0.0]) {
            keep(&cluster, &backlog(from_ms, 10 * round..10 * round + 10)).await;
            sleep(seconds(rest_s)).await;
        }
        cluster.node(1).unwrap().order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        let again = [fix_at(from_ms), timely];
        assert_eq!(offer(&cluster, &again).await, [Verdict::Erased; 2]);
        assert!(late_times(&cluster).await.is_empty() && track(&cluster, from_ms).await.is_empty());

        let is_done = |status: &ClusterStatus| {
            Cluster::is_whole(status) && sum(status, |it| it.erasures_pending) == 0
        };
        cluster.within(seconds(200.0), "it is erased", is_done).await;
        sleep(seconds(100.0)).await;
        assert_eq!(files_with(b"truck", &cluster, &store).await, [""; 0]);
        (0..3).for_each(|server| cluster.crash(server));
        for server in 0..3 {
            cluster.start(server).await;
        }
        cluster.heal().await;
        assert_eq!(offer(&cluster, &again).await, [Verdict::Erased; 2]);
        keep(&cluster, &[fix_at(cluster.now_ms() - 200_000)]).await;
    });
}

#[test]
fn after_an_erasure_a_timely_fix_is_called_saved_only_if_it_is_stored() {
    run_all(0..2, async |seed| {
        use Verdict::{Conflict, Erased, Repeat, Saved};
        let cluster = Cluster::found(seed, 3).await;
        let [past, new, ahead] = [-1_000, 20_000, 25_000].map(|it| fix_at(cluster.now_ms() + it));
        let moved = |fix| Fix { point: Point::from_degrees(51.0, 8.0), ..fix };
        assert_eq!(offer(&cluster, &[past, ahead]).await, [Saved; 2]);
        cluster.node(1).unwrap().order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        let old = [past, moved(past), ahead, moved(ahead)];
        assert_eq!(offer(&cluster, &old).await, [Erased; 4]);
        assert_eq!(offer(&cluster, &[new, new, moved(new)]).await, [Saved, Repeat, Conflict]);
        let stored = Vec::from_iter(export(&cluster).await.unwrap().iter().map(|row| row.1));
        assert_eq!(stored, [new.time_ms]);
    });
}

#[test]
fn an_alarm_on_a_fix_from_just_after_an_erasure_is_kept() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.node(1).unwrap().order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        let fix = fix_at(cluster.now_ms() + 5_000);
        assert_eq!(offer(&cluster, &[fix]).await, [Verdict::Saved]);
        let (rest_s, verdict) = [(0.0, Verdict::Repeat), (60.0, Verdict::Kept)][seed as usize];
        sleep(seconds(2.0 + rest_s)).await;
        let sos = Fix { alarms: Alarms::SOS, ..fix };
        assert_eq!(offer(&cluster, &[sos]).await, [verdict]);
        assert_eq!(track(&cluster, fix.time_ms).await, [sos]);
    });
}

#[test]
fn an_erased_fix_from_a_fast_clock_stays_erased_though_it_has_an_alarm() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let sos = Fix { alarms: Alarms::SOS, ..fix_at(cluster.now_ms() + 25_000) };
        assert_eq!(offer(&cluster, &[sos]).await, [Verdict::Saved]);
        cluster.node(1).unwrap().order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        for rest_s in [0.0, 60.0] {
            sleep(seconds(rest_s)).await;
            assert_eq!(offer(&cluster, &[sos]).await, [Verdict::Erased]);
        }
        assert!(late_times(&cluster).await.is_empty());
    });
}

#[test]
fn an_erased_alarm_of_an_unset_clock_does_not_bring_its_place_back() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, sos) = (cluster.node(1).unwrap(), Fix { alarms: Alarms::SOS, ..fix_at(1) });
        for place in [sos.point, Point::default()] {
            keep(&cluster, &[sos]).await;
            let export = node.export_late(None, 0, TIME_END_MS).await.unwrap();
            let batches: Vec<_> = export.try_collect().await.unwrap();
            let stored = batches.iter().flat_map(|it| it.iter().map(|row| row.1.point));
            assert_eq!(Vec::from_iter(stored), [place]);
            node.order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
            sleep(seconds(5.0)).await;
        }
    });
}

#[test]
fn an_erasure_goes_by_the_time_of_its_order_on_a_quiet_or_empty_shard() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let from_ms = cluster.now_ms();
        if seed == 0 {
            assert_eq!(offer(&cluster, &[fix_at(from_ms)]).await, [Verdict::Saved]);
        }
        sleep(seconds(60.0)).await;
        cluster.node(1).unwrap().order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        assert_eq!(offer(&cluster, &backlog(from_ms, 0..240)).await, [Verdict::Erased; 240]);
        assert_eq!(track(&cluster, from_ms).await, []);
    });
}

#[test]
fn status_counts_a_vehicle_once_however_many_shards_and_orders_erase_it() {
    run_all(0..1, async |seed| {
        let (cluster, _clients, _) = found(seed, 3).await;
        let node = cluster.node(0).unwrap();
        sleep(seconds(10.0)).await;
        node.order(Order::Shards { count: Some(1) }).await.unwrap();
        cluster.within(seconds(200.0), "they have merged", |it| it.active_shards == 1).await;
        for number in (0..12).chain([0]) {
            node.order(Order::Erase { vehicle: format!("truck-{number}") }).await.unwrap();
        }
        let status = node.status().await.unwrap();
        assert!(sum(&status, |it| it.erasures_pending) > 13);
        assert_eq!(sum(&status, |it| it.vehicles_erasing), 12);
    });
}

/// Some repeats are kept between the order's two steps, and some are screened before the second and
/// committed after it.
#[test]
fn a_repeat_that_races_an_erasure_does_not_undo_it() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.servers.iter().for_each(|it| it.disk.set_delay(seconds(0.02)..=seconds(0.03)));
        let sent = backlog(cluster.now_ms() - HOUR_MS, 0..200);
        keep(&cluster, &sent).await;
        // Within one file, a repeat would be dropped with its original.
        sleep(seconds(13.0)).await;
        let repeat = async |turn: u32| {
            sleep(seconds(0.005) * turn).await;
            offer(&cluster, &[sent[turn as usize]]).await
        };
        let node = cluster.node(1).unwrap();
        let order = async {
            sleep(seconds(0.3)).await;
            node.order(Order::Erase { vehicle: "truck".into() }).await
        };
        let (erased, _) = tokio::join!(order, futures::future::join_all((0..200).map(repeat)));
        erased.unwrap();
        assert_eq!(late_times(&cluster).await, [0; 0]);
    });
}

#[test]
fn retention_deletes_late_fixes_and_bounds_their_age() {
    run_all(0..2, async |seed| {
        let (cluster, _clients, store) = found(seed, 3).await;
        let days_ago = |days: Millis| fix_at(cluster.now_ms() - days * 24 * HOUR_MS + 60_000);
        assert_eq!(offer(&cluster, &[7, 8].map(days_ago)).await, [Verdict::Kept, Verdict::Late]);
        cluster.node(0).unwrap().order(Order::RetainFixes { seconds: 600 }).await.unwrap();
        sleep(seconds(300.0)).await;
        assert_eq!(files_with(b"truck", &cluster, &store).await, [""; 0]);
        let old = [500_000, HOUR_MS].map(|age_ms| fix_at(cluster.now_ms() - age_ms));
        assert_eq!(offer(&cluster, &old).await, [Verdict::Kept, Verdict::Late]);
    });
}

#[test]
fn a_damaged_file_of_late_fixes_is_repaired_and_a_lost_one_spoils_no_plain_export() {
    run_all(0..1, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        let sent = backlog(cluster.now_ms() - HOUR_MS, 0..10);
        keep(&cluster, &sent).await;
        sleep(seconds(50.0)).await;
        let is_it = |path: &String| path.starts_with("data/history/") && path.contains("/late-");
        let of_truck =
            format!("/{}/", convoy_detect::shard_of(b"truck", crate::cluster::SHARDS) + 1);
        let paths = || cluster.servers[0].disk.files().into_keys().filter(is_it);
        let damage = |servers: Range<usize>| {
            for path in paths().filter(|path| path.contains(&of_truck)) {
                servers.clone().for_each(|server| cluster.servers[server].disk.flip_bit(&path, 20));
            }
        };
        clients.stop().await;
        sleep(seconds(100.0)).await;
        damage(1..3);
        assert_eq!(late_times(&cluster).await, times(&sent));
        sleep(seconds(70.0)).await;
        damage(0..1);
        assert_eq!(late_times(&cluster).await, times(&sent));
        sleep(seconds(70.0)).await;
        damage(1..3);
        damage(0..1);
        let lost = late_rows(&cluster, 0..TIME_END_MS).await;
        assert!(matches!(lost, Err(ServiceError::Rejected(_))), "{lost:?}");
        cluster.until("it is named", |status| !status.lost_files().is_empty()).await;
        export(&cluster).await.unwrap();
        assert_eq!(track(&cluster, sent[0].time_ms).await, []);
        let (node, now_ms) = (cluster.node(0).unwrap(), cluster.now_ms());
        for (from_ms, may_lack) in [(sent[0].time_ms, true), (now_ms - 1_000, false)] {
            let whole = node.whole_tracks(vec!["truck".into()], from_ms, now_ms).await.unwrap();
            assert_eq!(whole.may_lack_late, may_lack);
        }
    });
}

/// A shard has room for 64 KiB of them, which is some 3,000.
#[test]
fn late_fixes_without_room_are_deferred_until_the_next_slice_and_timely_ones_go_on() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 8 << 20).await;
        sleep(seconds(3.0)).await;
        let from_ms = cluster.now_ms() - 24 * HOUR_MS;
        let (mut next, mut deferrals, began_ms) = (0, 0, cluster.now_ms());
        while next < 20_000 {
            let mut fixes = backlog(from_ms, next..next + 1_000);
            fixes.push(fix_at(cluster.now_ms()));
            let verdicts = offer(&cluster, &fixes).await;
            assert_eq!(verdicts[1_000], Verdict::Saved);
            match verdicts[0] {
                Verdict::Kept => next += 1_000,
                Verdict::Deferred => deferrals += 1,
                other => panic!("{other:?}"),
            }
        }
        let took_ms = cluster.now_ms() - began_ms;
        assert!(deferrals > 0 && took_ms < 90_000, "{deferrals} deferrals in {took_ms} ms");
        assert_eq!(late_times(&cluster).await, times(&backlog(from_ms, 0..20_000)));

        cluster.servers[..2].iter().for_each(|it| it.disk_nearly_full.store(true, Relaxed));
        sleep(seconds(15.0)).await;
        assert_eq!(offer(&cluster, &[fix_at(from_ms - 1)]).await, [Verdict::Deferred]);
    });
}

#[test]
fn an_alarm_stays_with_its_fix_whether_that_is_timely_late_or_a_repeat() {
    run_all(0..2, async |seed| {
        let (cluster, _clients, _) = found(seed, 3).await;
        let (now_ms, sos) = (cluster.now_ms(), |fix| Fix { alarms: Alarms::SOS, ..fix });
        let [late, quiet, timely] = [HOUR_MS, 2_000, 1_000].map(|age_ms| fix_at(now_ms - age_ms));
        assert_eq!(offer(&cluster, &[quiet]).await, [Verdict::Saved]);
        let sent = [late, quiet, timely].map(sos);
        assert_eq!(offer(&cluster, &sent).await, [Verdict::Kept, Verdict::Repeat, Verdict::Saved]);
        assert_eq!(track(&cluster, timely.time_ms).await, sent[2..]);
        assert_eq!(offer(&cluster, &sent[2..]).await, [Verdict::Repeat]);
        for rest_s in [0.0, 13.0, 100.0] {
            sleep(seconds(rest_s)).await;
            assert_eq!(track(&cluster, late.time_ms).await, sent);
            assert_eq!(track(&cluster, timely.time_ms).await, sent[2..]);
            assert_eq!(late_times(&cluster).await, times(&sent[..2]));
        }
    });
}

/// A shard lets fixes gather in proportion to its vehicles, so this takes a fleet.
#[test]
fn a_timely_alarm_is_read_as_soon_as_it_is_saved() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, settings) = (&cluster.nodes()[0], cluster.charter().settings);
        let fleet = Vec::from_iter((0..500).map(|it| format!("truck-{it}")));
        let save = async |vehicles: &[String], fix| {
            let mut batch = FixBatch::default();
            vehicles.iter().for_each(|it| batch.push(it.as_bytes(), &fix).unwrap());
            assert_eq!(node.ingest("", batch).await.verdicts, vec![Verdict::Saved; vehicles.len()]);
        };
        save(&fleet, fix_at(cluster.now_ms() - 1_000)).await;
        for caller in fleet.chunks(1).take(10) {
            let sent_ms = cluster.now_ms();
            save(caller, Fix { alarms: Alarms::SOS, ..fix_at(sent_ms) }).await;
            let mut heard = 0;
            for shard in
                std::collections::BTreeSet::from_iter(node.alarm_shards_of(caller[0].as_bytes()))
            {
                let (after, wanted) =
                    (settings.closed_at(sent_ms) - 1, convoy_service::WantedAlarms::RecentSos);
                let found = node
                    .alarm_rows(convoy_service::AlarmQuery { shard, after, wanted })
                    .await
                    .unwrap();
                heard += found.rows.iter().filter(|it| it.0 == caller[0]).count();
            }
            assert_eq!(heard, 1, "{caller:?}");
        }
    });
}

#[test]
fn a_backlog_waits_for_the_alerts_of_a_close_that_is_near_and_a_trickle_does_not() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let settings = cluster.charter().settings;
        let close_ms = settings.close_of(settings.closed_at(cluster.now_ms()) + 2);
        let left_ms = close_ms - 150 - cluster.now_ms();
        sleep(seconds(left_ms as f64 / 1e3) / crate::cluster::CLOCK_SPEED).await;
        let answered_ms = async |rows| {
            keep(&cluster, &backlog(close_ms - 24 * HOUR_MS, 0..rows)).await;
            cluster.now_ms() - close_ms
        };
        let (trickle_ms, backlog_ms) = tokio::join!(answered_ms(10), answered_ms(3_000));
        // Either takes a batch interval of 100 ms on this clock, once it may go.
        assert!(trickle_ms < 100 && backlog_ms >= 100, "{trickle_ms} and {backlog_ms} ms");
    });
}
