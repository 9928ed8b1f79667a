//! Fixes that come just before and just after their slice's close.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::Service;
use futures::TryStreamExt;
use futures::future::{join, join_all, join3};
use tokio::time::{sleep, timeout};

use crate::cluster::{CLOCK_SPEED, Cluster};
use crate::runner::run_all;
use crate::seconds;
use crate::traffic::Clients;

#[test]
fn a_fix_that_is_sent_between_its_slices_close_and_its_alerts_is_late() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let _clients = Clients::start(&cluster, seed);
        let settings = cluster.charter().settings;
        sleep(seconds(20.0)).await;
        let mut before_alerts = 0;
        for _ in 0..5 {
            let slice = settings.closed_at(cluster.now_ms()) + 2;
            let wait_ms = (settings.close_of(slice) - cluster.now_ms()) / Millis::from(CLOCK_SPEED);
            // The times are real milliseconds after the close.
            let send = async |after_ms: Millis| {
                sleep(seconds((wait_ms + after_ms) as f64 / 1e3)).await;
                let node = cluster.node(after_ms.rem_euclid(3) as usize).unwrap();
                let is_out = cluster.nodes().iter().any(|it| it.health().published >= Some(slice));
                let (mut batch, point) = (FixBatch::default(), Point { lat_e7: 1, lon_e7: 1 });
                let fix = Fix::new(settings.end_of(slice) - 1, point);
                batch.push(format!("probe{after_ms}").as_bytes(), &fix).unwrap();
                (after_ms, is_out, node.ingest("", batch).await.verdicts[0])
            };
            for (after_ms, is_out, verdict) in join_all((-150..-100).chain(1..150).map(send)).await
            {
                let expected = if after_ms < 0 { Verdict::Saved } else { Verdict::Kept };
                assert_eq!(verdict, expected, "{after_ms} ms after the close");
                before_alerts += usize::from(after_ms > 0 && !is_out);
            }
        }
        assert!(before_alerts >= 50, "only {before_alerts} were sent before the alerts");
    });
}

/// Sends a fix of the slice in each of the last 600 ms before its close, but for the last 5.
async fn probe_before_close(cluster: &Cluster) {
    let settings = cluster.charter().settings;
    let slice = settings.closed_at(cluster.now_ms()) + 2;
    let wait_ms = (settings.close_of(slice) - cluster.now_ms()) / Millis::from(CLOCK_SPEED);
    let send = async |before_ms: Millis| {
        sleep(seconds((wait_ms - before_ms) as f64 / 1e3)).await;
        let node = cluster.node(before_ms as usize % 3).unwrap();
        let (mut batch, point) = (FixBatch::default(), Point { lat_e7: 1, lon_e7: 1 });
        let fix = Fix::new(settings.end_of(slice) - 1, point);
        batch.push(format!("probe{before_ms}").as_bytes(), &fix).unwrap();
        let verdict = node.ingest("", batch).await.verdicts[0];
        assert_eq!(verdict, Verdict::Saved, "{before_ms} ms before the close");
    };
    join_all((5..600).map(send)).await;
}

/// A call takes 1 or 2 ms. Slow disks make gateways and leaders gather for longer.
#[test]
fn no_batching_carries_a_fix_past_its_close() {
    run_all(0..4, async |seed| {
        let (nodes, sync_s) = [(18, 0.0), (3, 0.0), (18, 0.06), (3, 0.06)][seed as usize];
        let cluster = Cluster::found(seed, nodes).await;
        let _clients = Clients::start(&cluster, seed);
        for server in &cluster.servers {
            server.disk.set_delay(seconds(sync_s)..=seconds(sync_s));
        }
        sleep(seconds(10.0)).await;
        for _ in 0..3 {
            probe_before_close(&cluster).await;
        }
    });
}

/// Just before a close, one machine dies and another pauses, so that the elections come after it.
async fn hold_elections_past_a_close(cluster: &Cluster, seed: u64) {
    let settings = cluster.charter().settings;
    let close_ms = settings.close_of(settings.closed_at(cluster.now_ms()) + 2);
    sleep(seconds(((close_ms - cluster.now_ms()) / Millis::from(CLOCK_SPEED) - 10) as f64 / 1e3))
        .await;
    let paused = &cluster.servers[2].address;
    cluster.crash(1);
    cluster.net.isolate(paused);
    sleep(seconds(0.4 + 0.1 * seed as f64)).await;
    cluster.net.rejoin(paused);
    sleep(seconds(2.0)).await;
    cluster.start(1).await;
}

/// Sends a fix every 5 ms, of the slice that has closed last or of the present. Returns each saved
/// one's vehicle, with the time of its sending.
async fn send_steadily(cluster: &Cluster, for_s: u32, are_late: bool) -> BTreeMap<Vec<u8>, Millis> {
    let (settings, node) = (cluster.charter().settings, cluster.node(0).unwrap());
    let send = async |turn: u32| {
        sleep(seconds(f64::from(turn) * 0.005)).await;
        let (sent_ms, vehicle) = (cluster.now_ms(), format!("v{turn}").into_bytes());
        // The cluster's clocks know each other only to a call's time.
        let closed_ms = settings.end_of(settings.closed_at(sent_ms - 25)) - 1;
        let fix =
            Fix::new(if are_late { closed_ms } else { sent_ms }, Point { lat_e7: 1, lon_e7: 1 });
        let mut batch = FixBatch::default();
        batch.push(&vehicle, &fix).unwrap();
        (node.ingest("", batch).await.verdicts[0] == Verdict::Saved).then_some((vehicle, sent_ms))
    };
    join_all((0..200 * for_s).map(send)).await.into_iter().flatten().collect()
}

#[test]
fn a_fix_that_is_sent_after_its_close_is_not_saved_by_a_new_leader() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(6.0)).await;
        let (saved, ()) =
            join(send_steadily(&cluster, 8, true), hold_elections_past_a_close(&cluster, seed))
                .await;
        assert_eq!(saved, BTreeMap::new());
    });
}

/// Each window ends at the instant at which it is asked for.
#[test]
fn exports_of_consecutive_windows_hold_every_fix() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        // Once the machine in the middle is gone, the agreed time steps back.
        for (server, error_ms) in cluster.servers.iter().zip([0, 0, -400 * (seed as i64 % 2)]) {
            server.clock_error_ms.store(error_ms, Relaxed);
        }
        sleep(seconds(6.0)).await;
        let node = cluster.node(0).unwrap();
        let (mut exported, mut from_ms) = (BTreeSet::new(), 0);
        let read = async {
            for _ in 0..400 {
                let until_ms = cluster.now_ms();
                let window = node.export(from_ms, until_ms).await.unwrap().try_collect::<Vec<_>>();
                if let Ok(Ok(batches)) = timeout(seconds(0.6), window).await {
                    let vehicles =
                        batches.iter().flat_map(|it| it.iter().map(|row| row.0.to_vec()));
                    exported.extend(vehicles);
                    from_ms = until_ms;
                }
                sleep(seconds(0.02)).await;
            }
        };
        let faults = hold_elections_past_a_close(&cluster, seed);
        let (saved, (), ()) = join3(send_steadily(&cluster, 8, false), faults, read).await;
        assert!(saved.len() > 800, "only {} were saved", saved.len());
        let missed = saved.iter().filter(|(vehicle, _)| !exported.contains(*vehicle));
        assert_eq!(missed.count(), 0, "saved fixes are in no window");
    });
}

/// A leader knows the other clocks only as they were when their answers set out, so its time lags by
/// up to a message's way. Only one of the three nodes that get each probe has no way to the leader.
#[test]
fn around_a_close_a_fix_is_saved_only_if_it_is_dated_before_it() {
    const WAY_MS: Millis = 15;
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let way = seconds(WAY_MS as f64 / 1e3);
        cluster.net.set_delay(way..=way);
        let _clients = Clients::start(&cluster, seed);
        sleep(seconds(10.0)).await;
        let settings = cluster.charter().settings;
        let slice = settings.closed_at(cluster.now_ms()) + 2;
        let wait_ms = (settings.close_of(slice) - cluster.now_ms()) / Millis::from(CLOCK_SPEED);
        let send = async |(after_ms, server): (Millis, usize)| {
            sleep(seconds((wait_ms + after_ms) as f64 / 1e3)).await;
            let (mut batch, vehicle) = (FixBatch::default(), format!("probe{after_ms}/{server}"));
            let fix = Fix::new(settings.end_of(slice) - 1, Point { lat_e7: 1, lon_e7: 1 });
            batch.push(vehicle.as_bytes(), &fix).unwrap();
            (vehicle, after_ms, cluster.node(server).unwrap().ingest("", batch).await.verdicts[0])
        };
        let probes = (-40..40).flat_map(|after_ms| (0..3).map(move |server| (after_ms, server)));
        let answers = join_all(probes.map(send)).await;

        let export = cluster.node(0).unwrap().export(0, cluster.now_ms()).await.unwrap();
        let batches: Vec<_> = export.try_collect().await.unwrap();
        let rows = batches.iter().flat_map(|it| it.fixes.iter().zip(&it.received_ms));
        let received = BTreeMap::from_iter(rows.map(|((vehicle, _), at_ms)| (vehicle, *at_ms)));
        for (vehicle, after_ms, verdict) in &answers {
            match (verdict, received.get(vehicle.as_bytes())) {
                (Verdict::Saved, Some(&at_ms)) => {
                    assert!(at_ms < settings.close_of(slice), "{vehicle} is dated after the close");
                    // Timers and clocks are each rounded to a millisecond.
                    assert!(*after_ms <= WAY_MS + 2, "{vehicle} is saved");
                }
                (Verdict::Kept, None) => {}
                other => panic!("{vehicle}: {other:?}"),
            }
        }
        let saved = answers.iter().filter(|(.., verdict)| *verdict == Verdict::Saved);
        let last_ms = saved.map(|(_, after_ms, _)| *after_ms).max();
        println!("seed {seed}: the last saved fix was sent {last_ms:?} ms after the close");
        assert!(last_ms > Some(0), "no probe fell into the leader's lag");
    });
}
