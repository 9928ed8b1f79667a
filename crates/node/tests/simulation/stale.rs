//! What a copy must not take for granted when it is behind, or has restarted.

use std::sync::atomic::Ordering::Relaxed;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_replica::sim::Slowness;
use convoy_service::{Order, Service, ServiceError};
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::cluster::{Cluster, SHARDS};
use crate::losses::under_traffic;
use crate::runner::run_all;
use crate::seconds;
use crate::stories::until_close;

async fn save(cluster: &Cluster, server: usize, vehicle: &str, time_ms: Millis) {
    let mut batch = FixBatch::default();
    batch.push(vehicle.as_bytes(), &Fix::new(time_ms, Point::from_degrees(50.0, 8.0))).unwrap();
    assert_eq!(cluster.node(server).unwrap().ingest("", batch).await.verdicts, [Verdict::Saved]);
}

async fn received_times(cluster: &Cluster, until_ms: Millis) -> Vec<Millis> {
    let export = cluster.node(0).unwrap().export(0, until_ms).await.unwrap();
    let batches: Vec<_> = export.try_collect().await.unwrap();
    batches.iter().flat_map(|batch| batch.iter().map(|row| row.2)).collect()
}

/// The copy hears its leader all the time, but seconds late, as one does that reads its sockets after
/// a pause. Then it cannot call the others, so that it asks itself. From the third seed on it is
/// only a little behind, and the fix comes late for a window that has ended. From the fifth on it
/// has missed no close, and is asked for a whole track.
#[test]
fn a_copy_that_is_behind_shows_no_vehicle_as_silent() {
    run_all(0..6, async |seed| {
        let cases = [(60, 0, -200), (15, 14_000, -200), (12, 0, -1_600)];
        let ((steps, age_ms, after_close_ms), turn) = (cases[seed as usize / 2], seed % 2);
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(10.0)).await;
        let set = cluster.heal().await.replicas.remove(1 + convoy_detect::shard_of(b"a", SHARDS));
        let address = |server: usize| &cluster.servers[server].address;
        let leader = (0..3).find(|&it| Some(address(it)) == set.leader.as_ref()).unwrap();
        let (behind, other) = ((leader + 1 + turn as usize) % 3, (leader + 2 - turn as usize) % 3);
        for step in 1..=steps {
            let delay = seconds(0.1 * f64::from(step));
            let slowness = Slowness { delay: delay..=delay, ..Slowness::default() };
            cluster.net.set_link_slowness(address(leader), address(behind), slowness);
            sleep(seconds(0.2)).await;
        }
        until_close(&cluster, after_close_ms).await;
        let time_ms = cluster.now_ms() - age_ms;
        save(&cluster, leader, "a", time_ms).await;
        sleep(seconds(0.5)).await;
        cluster.net.cut(address(behind), address(leader));
        cluster.net.cut(address(behind), address(other));
        let node = cluster.node(behind).unwrap();
        let (vehicles, from_ms) = (vec!["a".into()], time_ms - 1_000);
        let read = match seed < 4 {
            true => node.tracks(vehicles, from_ms, time_ms + 1).await,
            false => node.whole_tracks(vehicles, from_ms, time_ms + 1).await.map(|it| it.tracks),
        };
        match read {
            Ok(tracks) => assert_eq!(tracks[0].1.len(), 1, "the saved fix is left out"),
            Err(error) => assert!(matches!(error, ServiceError::Unavailable(_)), "{error}"),
        }
    });
}

/// The window ends between a close and the checkpoints that follow it, which shards take in turn.
#[test]
fn no_fix_is_dated_into_an_exported_window_after_a_restart_with_slower_clocks() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(20.0 + 6.0 * seed as f64)).await;
        cluster.servers.iter().for_each(|server| *server.job_delay.lock() = seconds(0.03));
        until_close(&cluster, 20).await;
        let until_ms = cluster.now_ms();
        assert!(received_times(&cluster, until_ms).await.is_empty());
        sleep(seconds(1.5)).await;
        for (index, server) in cluster.servers.iter().enumerate() {
            cluster.crash(index);
            server.clock_error_ms.store(-10_000, Relaxed);
        }
        for server in 0..3 {
            cluster.start(server).await;
        }
        sleep(seconds(4.0)).await;
        for vehicle in 0..20 {
            save(&cluster, 0, &format!("v{vehicle}"), until_ms).await;
        }
        let times_ms = received_times(&cluster, TIME_END_MS).await;
        assert!(times_ms.len() == 20 && times_ms.iter().all(|it| *it >= until_ms), "{times_ms:?}");
    });
}

#[test]
fn an_export_whose_leases_have_lapsed_fails_although_the_holders_have_restarted() {
    run_all(0..2, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        clients.stop().await;
        let unread = cluster.node(0).unwrap().export(0, TIME_END_MS).await.unwrap();
        cluster.node(1).unwrap().order(Order::RetainFixes { seconds: 600 }).await.unwrap();
        cluster.net.isolate(&cluster.servers[0].address);
        sleep(seconds(300.0)).await;
        (1..3).for_each(|server| cluster.crash(server));
        cluster.net.heal();
        for server in 1..3 {
            cluster.start(server).await;
        }
        cluster.heal().await;
        let answer = unread.try_fold(0, async |sum, batch| Ok(sum + batch.fixes.len())).await;
        assert!(matches!(answer, Err(ServiceError::Rejected(_))), "{answer:?}");
    });
}

/// One machine is dead, and another's clock is too slow to agree for a moment.
#[test]
fn an_export_waits_for_a_shard_that_has_lost_the_time_for_a_moment() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.crash(2);
        sleep(seconds(10.0)).await;
        until_close(&cluster, 200).await;
        let slow = &cluster.servers[1].clock_error_ms;
        slow.store(-1_100, Relaxed);
        sleep(seconds(0.5)).await;
        let until_ms = cluster.now_ms();
        let recover = async {
            sleep(seconds(0.2)).await;
            slow.store(-950, Relaxed);
            sleep(seconds(0.3)).await;
            save(&cluster, 0, "truck", until_ms).await;
        };
        // It is this shard's turn at once.
        let export = async {
            let export = cluster.node(0).unwrap().export_vehicle("truck".into(), 0, until_ms).await;
            export.unwrap().try_fold(0, async |sum, it| Ok(sum + it.fixes.len())).await.unwrap()
        };
        let (exported, ()) = tokio::join!(export, recover);
        assert_eq!(exported, received_times(&cluster, until_ms).await.len());
    });
}

/// It has heard the others a moment ago, as it seems to one that is back from a pause.
#[test]
fn a_coordinator_gives_no_status_that_no_majority_stands_behind() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let server = cluster.coordinator().unwrap();
        cluster.net.isolate(&cluster.servers[server].address);
        let node = cluster.node(server).unwrap();
        assert!(node.is_coordinator() && node.status().await.is_err());
        cluster.net.heal();
        cluster.heal().await;
    });
}
