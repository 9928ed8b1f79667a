//! What moves the cluster's time ahead: measured time, most kernels' word, or the operator's.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use convoy_core::time::TIME_END_MS;
use convoy_core::{Millis, Verdict};
use convoy_service::{Order, Service, ServiceError};
use tokio::time::sleep;

use crate::clocks::{DAY_MS, doubts_the_clocks, keep_reporting, report, restart, set_clocks};
use crate::cluster::{CLOCK_SPEED, Cluster};
use crate::runner::run_all;
use crate::seconds;

const HOUR_MS: Millis = 3_600_000;

/// Three hosts that take no clock for right, and whose kernels say nothing yet.
async fn wary_cluster(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::found(seed, 3).await;
    cluster.servers.iter().for_each(|it| it.trusts_clock_at_boot.store(false, Relaxed));
    sleep(seconds(2.0)).await;
    cluster
}

fn synchronize(cluster: &Cluster, servers: Range<usize>) {
    cluster.servers[servers].iter().for_each(|it| it.kernel.is_synchronized.store(true, Relaxed));
}

async fn restart_processes(cluster: &Cluster, error_ms: Millis) {
    (0..3).for_each(|server| cluster.kill(server));
    set_clocks(cluster, 0..3, error_ms);
    for server in 0..3 {
        cluster.start(server).await;
    }
}

/// Lets so much time pass at once, as the boot clocks see too. The clocks were right before.
fn let_pass(cluster: &Cluster, span_ms: Millis) {
    cluster.servers.iter().for_each(|it| it.kernel.suspended_ms.store(span_ms, Relaxed));
    set_clocks(cluster, 0..3, span_ms);
}

/// The clocks are ahead: it says so and closes nothing early, and it goes on once they are right.
async fn assert_it_holds(cluster: &Cluster) {
    sleep(seconds(20.0)).await;
    let status = cluster.until("it tells the operator", doubts_the_clocks).await;
    assert!(status.published <= status.charter.settings.closed_at(cluster.now_ms() + 1_000));
    set_clocks(cluster, 0..3, 0);
    synchronize(cluster, 0..3);
    assert_it_follows(cluster, 0).await;
}

async fn assert_it_follows(cluster: &Cluster, error_ms: Millis) {
    cluster.heal().await;
    keep_reporting(cluster, error_ms, 3).await;
    assert_eq!(report(cluster, error_ms).await, Verdict::Saved);
}

#[test]
fn a_restart_of_the_processes_under_fast_clocks_is_measured() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(2.0)).await;
        // One machine that has not booted is enough.
        cluster.servers[..seed as usize % 2 * 2].iter().for_each(|it| it.kernel.reboot());
        restart_processes(&cluster, [HOUR_MS, 30_000][seed as usize / 2]).await;
        sleep(seconds(10.0)).await;
        assert_eq!(report(&cluster, 0).await, Verdict::Saved);
        assert_it_holds(&cluster).await;
    });
}

#[test]
fn no_window_is_exported_as_final_whose_end_only_the_clocks_have_passed() {
    run_all(0..3, async |seed| {
        let cluster = wary_cluster(seed).await;
        let node = cluster.node(seed as usize).unwrap();
        set_clocks(&cluster, 0..2, HOUR_MS);
        cluster.until("it tells the operator", doubts_the_clocks).await;
        let now_ms = cluster.now_ms();
        let refused = node.export(0, now_ms + HOUR_MS / 2).await.err();
        assert!(matches!(refused, Some(ServiceError::Unavailable(_))), "{refused:?}");
        for until_ms in [now_ms, TIME_END_MS] {
            assert!(node.export(0, until_ms).await.is_ok());
        }
    });
}

#[test]
fn a_measured_stop_or_sleep_of_any_length_needs_no_evidence() {
    run_all(0..4, async |seed| {
        let (cluster, span_ms) =
            (wary_cluster(seed).await, [HOUR_MS, 40 * DAY_MS][seed as usize / 2]);
        let_pass(&cluster, span_ms);
        if seed % 2 == 0 {
            restart_processes(&cluster, span_ms).await;
        }
        sleep(seconds(2.0)).await;
        assert_it_follows(&cluster, span_ms).await;
    });
}

#[test]
fn small_steps_do_not_add_up_even_across_restarts() {
    run_all(0..4, async |seed| {
        let (cluster, step_ms) =
            (Cluster::found(seed, 3).await, [50_000, 1_500][seed as usize / 2]);
        for step in 1..=12 {
            sleep(seconds(3.0)).await;
            set_clocks(&cluster, 0..3, step * step_ms);
            if seed % 2 == 1 {
                restart_processes(&cluster, step * step_ms).await;
            }
        }
        sleep(seconds(10.0)).await;
        let early_ms = cluster.node(0).unwrap().now_ms() - cluster.now_ms();
        assert!(early_ms < 2_100 * Millis::from(CLOCK_SPEED), "{early_ms}");
        set_clocks(&cluster, 0..3, 0);
        assert_it_follows(&cluster, 0).await;
    });
}

#[test]
fn booted_hosts_wait_although_one_kernel_vouches_for_their_fast_clocks() {
    run_all(0..2, async |seed| {
        let cluster = wary_cluster(seed).await;
        restart(&cluster, 0..3, HOUR_MS).await;
        synchronize(&cluster, 0..1);
        sleep(seconds(5.0)).await;
        assert_eq!(report(&cluster, 0).await, Verdict::Retry);
        assert_it_holds(&cluster).await;
    });
}

#[test]
fn booted_hosts_go_on_at_the_word_of_most_kernels_or_of_the_operator() {
    run_all(0..4, async |seed| {
        let cluster = wary_cluster(seed).await;
        restart(&cluster, 0..3, 9 * HOUR_MS).await;
        cluster.until("it tells the operator", doubts_the_clocks).await;
        if seed < 2 {
            synchronize(&cluster, 1..3);
        } else {
            cluster.node(0).unwrap().order(Order::TrustClock).await.unwrap();
            restart_processes(&cluster, 9 * HOUR_MS).await;
        }
        assert_it_follows(&cluster, 9 * HOUR_MS).await;
    });
}

#[test]
fn hosts_that_boot_in_turn_need_no_evidence() {
    run_all(0..2, async |seed| {
        let cluster = wary_cluster(seed).await;
        for server in 0..3 {
            restart(&cluster, server..server + 1, 0).await;
            assert_it_follows(&cluster, 0).await;
        }
    });
}

#[test]
fn a_step_that_most_kernels_vouch_for_is_followed_up_to_a_week() {
    run_all(0..3, async |seed| {
        let cluster = wary_cluster(seed).await;
        let (vouching, step_ms) = [(2, HOUR_MS), (1, HOUR_MS), (3, 8 * DAY_MS)][seed as usize];
        synchronize(&cluster, 0..vouching);
        set_clocks(&cluster, 0..3, step_ms);
        sleep(seconds(2.0)).await;
        match seed {
            0 => assert_it_follows(&cluster, step_ms).await,
            _ => assert_it_holds(&cluster).await,
        }
    });
}

#[test]
fn stamps_never_go_back_across_nodes_coordinators_and_restarts() {
    run_all(0..4, async |seed| {
        let (cluster, mut last_ms) = (Cluster::found(seed, 3).await, 0);
        for round in 1..=12 {
            for node in cluster.nodes() {
                let stamp_ms = node.stamp_ms().await.unwrap();
                assert!(stamp_ms >= last_ms && stamp_ms <= cluster.now_ms());
                last_ms = stamp_ms;
            }
            let coordinator = cluster.coordinator().unwrap();
            set_clocks(&cluster, 0..3, round * -4_000);
            let victims = [0..0, coordinator..coordinator + 1, 0..3][round as usize % 3].clone();
            restart(&cluster, victims, round * -4_000).await;
            sleep(seconds(3.0)).await;
        }
    });
}

#[test]
fn a_coordinator_whose_clock_no_other_confirms_stamps_by_the_stop() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(5.0)).await;
        (0..3).for_each(|server| cluster.crash(server));
        let stopped_ms = cluster.now_ms();
        for server in 0..3 {
            restart(&cluster, server..server + 1, (1 + server as Millis) * HOUR_MS).await;
        }
        sleep(seconds(5.0)).await;
        for node in cluster.nodes() {
            let age_ms = stopped_ms - node.stamp_ms().await.unwrap();
            assert!((0..=20_000).contains(&age_ms), "{age_ms}");
        }
    });
}

#[test]
#[should_panic(expected = "W16")]
fn open_w16_a_lying_time_service_makes_no_good_fix_late() {
    static IS_LATE: AtomicBool = AtomicBool::new(false);
    run_all(0..1, async |seed| {
        let cluster = wary_cluster(seed).await;
        restart(&cluster, 0..3, HOUR_MS).await;
        synchronize(&cluster, 0..3);
        cluster.heal().await;
        set_clocks(&cluster, 0..3, 0);
        sleep(seconds(10.0)).await;
        IS_LATE.store(report(&cluster, 0).await != Verdict::Saved, Relaxed);
    });
    assert!(!IS_LATE.load(Relaxed), "W16: the fix's slice was closed early");
}
