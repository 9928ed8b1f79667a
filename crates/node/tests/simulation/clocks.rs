//! Clocks that are far off: most of them ahead, or one behind at a restart.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::{Fix, FixBatch, Millis, Point, RouteInput, Verdict};
use convoy_service::{ClusterStatus, Order, Service};
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};

use crate::cluster::{CLOCK_SPEED, Cluster};
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

pub const DAY_MS: Millis = 86_400_000;

pub fn set_clocks(cluster: &Cluster, servers: std::ops::Range<usize>, error_ms: Millis) {
    cluster.servers[servers].iter().for_each(|it| it.clock_error_ms.store(error_ms, Relaxed));
}

pub async fn restart(cluster: &Cluster, servers: std::ops::Range<usize>, error_ms: Millis) {
    servers.clone().for_each(|server| cluster.crash(server));
    set_clocks(cluster, servers.clone(), error_ms);
    for server in servers {
        cluster.start(server).await;
    }
}

pub fn doubts_the_clocks(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.contains("convoy admin trust-clock"))
}

/// The verdict on a fix from a tracker whose clock has this error.
pub async fn report(cluster: &Cluster, error_ms: Millis) -> Verdict {
    let time_ms = cluster.now_ms() + error_ms * Millis::from(CLOCK_SPEED);
    let mut batch = FixBatch::default();
    batch.push(b"truck", &Fix::new(time_ms, Point { lat_e7: 1, lon_e7: 1 })).unwrap();
    cluster.node(0).unwrap().ingest("", batch).await.verdicts[0]
}

pub async fn keep_reporting(cluster: &Cluster, error_ms: Millis, count: usize) {
    for _ in 0..count {
        // Gateways give way to alerts until just after a backlog of slices has gone.
        if report(cluster, error_ms).await == Verdict::Retry {
            sleep(seconds(0.5)).await;
            assert_eq!(report(cluster, error_ms).await, Verdict::Saved);
        }
        sleep(seconds(1.0)).await;
    }
}

async fn exported(cluster: &Cluster) -> usize {
    let batches = cluster.node(0).unwrap().export(0, Millis::MAX).await.unwrap();
    let batches: Vec<_> = batches.try_collect().await.unwrap();
    batches.iter().map(|batch| batch.received_ms.len()).sum()
}

/// A cluster that keeps an hour of its fast clock, which is 720 s, and has saved 40 fixes.
async fn with_history(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::found(seed, 3).await;
    cluster.node(0).unwrap().order(Order::Retain { seconds: 3_600 }).await.unwrap();
    keep_reporting(&cluster, 0, 40).await;
    cluster
}

#[test]
fn a_jump_of_two_clocks_or_three_is_not_followed_and_costs_nothing() {
    run_all(0..8, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (clients, wrong) = (Clients::start(&cluster, seed), seed as usize % 2..3);
        cluster.node(0).unwrap().order(Order::Retain { seconds: 3_600 }).await.unwrap();
        sleep(seconds(40.0)).await;
        let error_ms = [40 * DAY_MS, 3_600_000][seed as usize / 2 % 2];
        set_clocks(&cluster, wrong.clone(), error_ms);
        sleep(seconds(30.0)).await;
        if seed >= 4 {
            restart(&cluster, 1..3, error_ms).await;
        }
        sleep(seconds(30.0)).await;
        let status = cluster.until("it tells the operator", doubts_the_clocks).await;
        assert!(status.published <= status.charter.settings.closed_at(cluster.now_ms()));
        assert!(status.lag_slices <= 1);
        set_clocks(&cluster, wrong, 0);
        cluster.heal().await;
        promises::check(&cluster, clients).await
    });
}

#[test]
fn a_right_jump_refuses_nothing_for_good_and_is_followed_on_the_operators_word() {
    run_all(0..4, async |seed| {
        let cluster = with_history(seed).await;
        set_clocks(&cluster, 0..3, 300_000);
        cluster.until("it tells the operator", doubts_the_clocks).await;
        assert_eq!(report(&cluster, 300_000).await, Verdict::Retry);
        cluster.node(seed as usize % 3).unwrap().order(Order::TrustClock).await.unwrap();
        cluster.heal().await;
        keep_reporting(&cluster, 300_000, 1).await;
        assert_eq!(exported(&cluster).await, 41);
    });
}

#[test]
fn a_weekend_resumes_by_itself_and_ages_nothing() {
    run_all(0..4, async |seed| {
        let cluster = with_history(seed).await;
        restart(&cluster, 0..3, 3 * DAY_MS).await;
        cluster.heal().await;
        keep_reporting(&cluster, 3 * DAY_MS, 120).await;
        assert_eq!(exported(&cluster).await, 160);
        keep_reporting(&cluster, 3 * DAY_MS, 800).await;
        // Up to a sixteenth and a few minutes more than the period.
        let kept = exported(&cluster).await;
        assert!((700..830).contains(&kept), "{kept} fixes are kept");
    });
}

#[test]
fn a_destination_declared_as_the_cluster_comes_back_is_not_aged_by_its_stop() {
    run_all(0..2, async |seed| {
        let cluster = with_history(seed).await;
        restart(&cluster, 0..3, DAY_MS).await;
        let (node, to) = (cluster.node(0).unwrap(), Some(Point { lat_e7: 1, lon_e7: 1 }));
        let declared = vec![RouteInput::Destination { vehicle: "truck".into(), to }];
        while node.add_route_inputs(declared.clone()).await.is_err() {
            sleep(seconds(0.01)).await;
        }
        let (settings, now_ms) = (cluster.charter().settings, node.now_ms());
        cluster.heal().await;
        sleep(seconds(10.0)).await;
        let (from, _) = node.route_inputs(0).await.unwrap().inputs[0];
        assert!(settings.start_of(from) > now_ms - 3_600_000);
    });
}

#[test]
fn a_start_far_in_the_future_waits_for_the_clocks_or_the_operator() {
    run_all(0..4, async |seed| {
        let cluster = with_history(seed).await;
        restart(&cluster, 0..3, 40 * DAY_MS).await;
        sleep(seconds(30.0)).await;
        cluster.until("it tells the operator", doubts_the_clocks).await;
        assert_eq!(report(&cluster, 0).await, Verdict::Retry);
        let (error_ms, kept) = if seed < 2 { (0, 100) } else { (40 * DAY_MS, 60) };
        set_clocks(&cluster, 0..3, error_ms);
        if error_ms > 0 {
            cluster.node(0).unwrap().order(Order::TrustClock).await.unwrap();
        }
        cluster.heal().await;
        keep_reporting(&cluster, error_ms, 60).await;
        sleep(seconds(60.0)).await;
        assert_eq!(exported(&cluster).await, kept);
    });
}

#[test]
fn status_says_when_slices_have_closed_ahead_of_the_clocks() {
    run_all(0..2, async |seed| {
        let cluster = with_history(seed).await;
        restart(&cluster, 0..3, DAY_MS).await;
        sleep(seconds(60.0)).await;
        set_clocks(&cluster, 0..3, 0);
        let says_so = |problem: &String| problem.contains("positions are late until");
        cluster.until("it says so", |status| status.problems.iter().any(says_so)).await;
        assert_eq!(exported(&cluster).await, 40);
    });
}

#[test]
fn clocks_that_step_back_put_a_good_fix_off_and_do_not_refuse_it() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(20.0)).await;
        set_clocks(&cluster, 0..3, -DAY_MS);
        sleep(seconds(5.0)).await;
        assert_eq!(report(&cluster, 0).await, Verdict::Retry);
        set_clocks(&cluster, 0..3, 0);
        sleep(seconds(5.0)).await;
        assert_eq!(report(&cluster, 0).await, Verdict::Saved);
        assert_eq!(report(&cluster, DAY_MS).await, Verdict::Ahead);
    });
}

/// Until it has heard the other clocks, a new coordinator goes by its own. That one is put right before
/// it would have to hand over.
#[test]
fn a_coordinator_that_starts_with_a_slow_clock_does_not_sleep_by_it() {
    run_all(0..48, async |seed| {
        let (cluster, slow) = (Cluster::found(seed, 3).await, seed as usize % 3);
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0 + 0.1 * seed as f64)).await;
        (0..3).for_each(|server| cluster.crash(server));
        set_clocks(&cluster, slow..slow + 1, -3_600_000);
        for server in 0..3 {
            cluster.start(server).await;
        }
        while cluster.coordinator().is_none() {
            sleep(seconds(0.002)).await;
        }
        sleep(seconds(0.02)).await;
        set_clocks(&cluster, slow..slow + 1, 0);
        assert!(cluster.heal().await.lag_slices <= 1);
        promises::check(&cluster, clients).await
    });
}

#[test]
fn an_answered_order_to_trust_the_clocks_survives_a_power_cut() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        restart(&cluster, 0..3, 40 * DAY_MS).await;
        sleep(seconds(10.0)).await;
        cluster.until("it tells the operator", doubts_the_clocks).await;
        cluster.node(0).unwrap().order(Order::TrustClock).await.unwrap();
        let coordinator = cluster.coordinator().unwrap();
        let victims = if seed % 2 == 0 { 0..3 } else { coordinator..coordinator + 1 };
        restart(&cluster, victims, 40 * DAY_MS).await;
        cluster.heal().await;
    });
}

#[test]
fn a_start_a_few_minutes_before_the_last_stop_waits_for_the_clocks() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(300.0)).await;
        restart(&cluster, 0..3, -180_000).await;
        cluster.within(seconds(20.0), "it tells the operator", doubts_the_clocks).await;
        assert_eq!(report(&cluster, 0).await, Verdict::Retry);
        set_clocks(&cluster, 0..3, 0);
        cluster.heal().await;
    });
}

/// Its times keep rising, as those of a whole fleet would under clocks that are fast.
#[test]
fn a_slow_tracker_does_not_hold_up_a_cluster_after_a_weekend() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(5.0)).await;
        restart(&cluster, 0..3, 3 * DAY_MS).await;
        let began = Instant::now();
        while report(&cluster, 3 * DAY_MS - 300_000).await != Verdict::Kept {
            assert!(began.elapsed() < seconds(5.0));
            sleep(seconds(0.2)).await;
        }
    });
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_does_not_vouch_for_its_time() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.net.isolate(&cluster.servers[2].address);
        restart(&cluster, 2..3, 700 * DAY_MS).await;
        let node = cluster.node(2).unwrap();
        assert!(node.learn_time().await.is_err());
        cluster.net.heal();
        node.learn_time().await.unwrap();
        assert!((node.now_ms() - cluster.now_ms()).abs() < 10_000);
    });
}

#[test]
fn readers_and_the_log_get_the_time_of_the_stop_while_the_clocks_are_doubted() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        sleep(seconds(50.0)).await;
        crate::stories::until_close(&cluster, 1_000).await;
        let (stopped_ms, slice_ms) = (cluster.now_ms(), cluster.charter().settings.slice_ms);
        cluster.crash(3);
        cluster.servers[3].disk.wipe();
        restart(&cluster, 0..4, [-DAY_MS, 40 * DAY_MS][seed as usize]).await;
        cluster.until("it doubts them", doubts_the_clocks).await;
        sleep(seconds(5.0)).await;
        for node in cluster.nodes() {
            assert!((0..=slice_ms).contains(&(node.now_ms() - stopped_ms)));
            let stamp_ms = node.stamp_ms().await.unwrap();
            let clocks_ms = cluster.now_ms() + 40 * DAY_MS * Millis::from(CLOCK_SPEED);
            assert!((stamp_ms - [node.now_ms(), clocks_ms][seed as usize]).abs() < 1_000);
        }
        set_clocks(&cluster, 0..4, 0);
        // They have restarted beside an empty disk.
        for node in &cluster.nodes()[..3] {
            node.order(Order::TrustDisk).await.unwrap();
        }
        cluster.heal().await;
        assert!(cluster.nodes().iter().all(|it| (cluster.now_ms() - it.now_ms()).abs() < 1_000));
    });
}

/// Its clock is a day slow, or goes on from its stop, or is a day fast.
#[test]
fn a_node_that_returns_with_a_wrong_clock_dates_the_log_by_the_coordinators() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(20.0)).await;
        cluster.crash(2);
        sleep(seconds(50.0)).await;
        cluster.net.isolate(&cluster.servers[2].address);
        restart(&cluster, 2..3, [-DAY_MS, -50_000, DAY_MS][seed as usize]).await;
        let node = cluster.node(2).unwrap();
        let mend = async {
            sleep(seconds(1.0)).await;
            cluster.net.heal();
        };
        let (date_ms, ()) = tokio::join!(node.stamp_ms(), mend);
        assert!((date_ms.unwrap() - cluster.now_ms()).abs() < 10_000);
    });
}

#[test]
fn a_coordinator_that_has_just_started_does_not_date_the_log_by_its_own_clock() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        restart(&cluster, 0..3, 0).await;
        while cluster.coordinator().is_none() {
            sleep(seconds(0.001)).await;
        }
        let coordinator = cluster.coordinator().unwrap();
        set_clocks(&cluster, coordinator..coordinator + 1, 40 * DAY_MS);
        let date_ms = cluster.node(coordinator).unwrap().stamp_ms().await.unwrap();
        assert!((date_ms - cluster.now_ms()).abs() < 20_000, "{}", date_ms - cluster.now_ms());
    });
}

/// Its first duties, such as triage and the sweep of receipts, store what they make of that time.
#[test]
fn a_coordinator_that_has_just_started_gives_readers_the_time_of_most_clocks() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        restart(&cluster, 0..3, 0).await;
        while cluster.coordinator().is_none() {
            sleep(seconds(0.001)).await;
        }
        let coordinator = cluster.coordinator().unwrap();
        set_clocks(&cluster, coordinator..coordinator + 1, 3_600_000);
        let off_ms = cluster.node(coordinator).unwrap().now_ms() - cluster.now_ms();
        assert!(off_ms.abs() < 1_000, "{off_ms}");
    });
}

/// That is why triage waits for the time, and the sweep of receipts goes by what is published.
#[test]
fn nodes_whose_clocks_all_differ_elect_a_coordinator_that_neither_learns_the_time_nor_publishes() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        crate::stories::until_close(&cluster, 1_000).await;
        (0..3).for_each(|server| cluster.crash(server));
        for (server, error_ms) in [0, 3_600_000, -3_600_000].into_iter().enumerate() {
            restart(&cluster, server..server + 1, error_ms).await;
        }
        sleep(seconds(5.0)).await;
        let node = cluster.node(cluster.coordinator().unwrap()).unwrap();
        let published = node.published().await.unwrap();
        sleep(seconds(20.0)).await;
        assert!(node.learn_time().await.is_err());
        assert_eq!(node.published().await.unwrap(), published);
        set_clocks(&cluster, 2..3, 0);
        node.learn_time().await.unwrap();
    });
}

#[test]
fn the_time_that_readers_get_waits_out_a_small_step_back_and_follows_a_large_one() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(5.0)).await;
        let times = || Vec::from_iter(cluster.nodes().iter().map(|node| node.now_ms()));
        let mut before = times();
        set_clocks(&cluster, 0..3, -900);
        for _ in 0..300 {
            sleep(seconds(0.01)).await;
            assert!(times().iter().zip(&before).all(|(now, before)| now >= before));
            before = times();
        }
        set_clocks(&cluster, 0..3, -20_000);
        sleep(seconds(3.0)).await;
        let expected_ms = cluster.now_ms() - 20_000 * Millis::from(CLOCK_SPEED);
        assert!(times().iter().all(|now_ms| (now_ms - expected_ms).abs() < 1_000));
    });
}

/// N395. The step ends as the clocks return, or as the kernels vouch for them.
#[test]
fn clocks_that_are_back_before_a_close_date_no_row_and_make_no_later_window_final() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        sleep(seconds(30.0)).await;
        let is_measuring = || cluster.nodes().iter().any(|it| it.measured_ms().is_some());
        set_clocks(&cluster, 3..4, -3_600_000);
        sleep(seconds(3.0)).await;
        assert!(!is_measuring());

        let before_ms = cluster.now_ms() - 2 * cluster.charter().settings.slice_ms;
        set_clocks(&cluster, 0..4, -3_600_000);
        sleep(seconds(20.0)).await;
        for node in cluster.nodes() {
            let until_ms = cluster.now_ms() - 1;
            let refusal = node.export(0, until_ms).await.err().expect("the window is not final");
            assert!(refusal.to_string().contains("have gone back"), "{refusal}");
            assert!((node.measured_ms().unwrap() - until_ms).abs() < 2_000);
            for until_ms in [before_ms, convoy_core::time::TIME_END_MS] {
                node.export(0, until_ms).await.unwrap().try_collect::<Vec<_>>().await.unwrap();
            }
        }

        match seed {
            0 => set_clocks(&cluster, 0..4, 0),
            _ => {
                cluster.servers.iter().for_each(|it| it.kernel.is_synchronized.store(true, Relaxed))
            }
        }
        sleep(seconds(5.0)).await;
        assert!(!is_measuring());
    });
}
