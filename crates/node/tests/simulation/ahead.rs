//! Fixes near the limit of how far ahead they may be. A refusal for good must be true, and stay true.

use std::sync::atomic::Ordering::Relaxed;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::{Order, Service};
use futures::TryStreamExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

/// Fixes for every shard, this far beyond the limit as it stands now.
fn beyond_limit(cluster: &Cluster, by_ms: Millis) -> FixBatch {
    let time_ms = cluster.now_ms() + cluster.charter().settings.ahead_ms_max + by_ms;
    let (mut batch, fix) = (FixBatch::default(), Fix::new(time_ms, Point { lat_e7: 1, lon_e7: 1 }));
    (0..32).for_each(|number| batch.push(format!("v{number}").as_bytes(), &fix).unwrap());
    batch
}

/// A cluster in which every node has had time to get its share of the leads.
async fn settled(seed: u64) -> std::sync::Arc<Cluster> {
    let cluster = Cluster::found(seed, 3).await;
    sleep(seconds(15.0)).await;
    cluster
}

#[test]
fn late_readings_of_the_other_clocks_refuse_no_good_fix() {
    run_all(0..6, async |seed| {
        let (cluster, deaf) = (settled(seed).await, seed as usize % 3);
        for other in &cluster.servers {
            cluster.net.cut(&other.address, &cluster.servers[deaf].address);
        }
        sleep(seconds(0.17)).await;
        cluster.net.heal();
        let mut requests = JoinSet::new();
        for _ in 0..40 {
            let (node, batch) = (cluster.node(deaf).unwrap(), beyond_limit(&cluster, 0));
            requests.spawn(async move { node.ingest("", batch).await.verdicts });
            sleep(seconds(0.005)).await;
        }
        let verdicts = requests.join_all().await.concat();
        assert!(verdicts.contains(&Verdict::Saved) && !verdicts.contains(&Verdict::Ahead));

        sleep(seconds(1.0)).await;
        let refused = cluster.node(deaf).unwrap().ingest("", beyond_limit(&cluster, 500)).await;
        assert_eq!(refused.verdicts, [Verdict::Ahead; 32]);
    });
}

/// The first sending waits in a cut link, and arrives when its fixes are no longer ahead. The sender
/// tries again meanwhile, through the same node or another. A fourth node is drained, and has no copies.
#[test]
fn a_fix_that_is_refused_for_good_is_not_saved_by_an_earlier_sending() {
    run_all(0..12, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let address = |at: usize| &cluster.servers[at].address;
        cluster.node(0).unwrap().order(Order::Drain { node: address(3).clone() }).await.unwrap();
        sleep(seconds(40.0)).await;
        let from = seed as usize % 4;
        let (node, to) = (cluster.node(from).unwrap(), (from + 1 + seed as usize / 4 % 2) % 3);
        // This teaches the gateway who leads.
        node.ingest("", beyond_limit(&cluster, -1_000_000)).await;
        cluster.net.cut(address(from), address(to));
        let batch = beyond_limit(&cluster, 20_000);
        let first = node.ingest("", batch.clone()).await.verdicts;
        let other = if seed < 8 { cluster.node(to).unwrap() } else { node.clone() };
        let second = other.ingest("", batch.clone()).await.verdicts;
        assert!(second.contains(&Verdict::Ahead), "{second:?}");
        sleep(seconds(5.0)).await;
        cluster.net.heal();
        sleep(seconds(3.0)).await;

        let export: Vec<_> =
            node.export(0, TIME_END_MS).await.unwrap().try_collect().await.unwrap();
        let saved: Vec<_> = export.iter().flat_map(|rows| rows.iter()).map(|row| row.0).collect();
        for (row, (vehicle, _)) in batch.iter().enumerate() {
            let is_refused = [first[row], second[row]].contains(&Verdict::Ahead);
            assert!(!(is_refused && saved.contains(&vehicle)), "a refused fix is saved");
        }
    });
}

#[test]
fn a_gateway_with_a_wrong_clock_judges_by_the_clusters() {
    run_all(0..4, async |seed| {
        let cluster = settled(seed).await;
        let error_ms = if seed % 2 == 0 { 3_600_000 } else { -3_600_000 };
        cluster.servers[0].clock_error_ms.store(error_ms, Relaxed);
        sleep(seconds(5.0)).await;
        let mut batch = FixBatch::default();
        for by_ms in [5_000, -5_000] {
            beyond_limit(&cluster, by_ms)
                .iter()
                .for_each(|(id, fix)| batch.push(id, &fix).unwrap());
        }
        let verdicts = cluster.node(0).unwrap().ingest("", batch).await.verdicts;
        assert_eq!(verdicts, [[Verdict::Ahead; 32], [Verdict::Saved; 32]].concat());
    });
}

const ASLEEP_MS: Millis = 35_000;

/// Lets time pass on these machines' wall and boot clocks, but not on the clock that carries readings.
/// Returns how much that is on the cluster's clock.
fn pass_unnoticed(cluster: &Cluster, servers: impl Iterator<Item = usize>) -> Millis {
    for server in servers.map(|at| &cluster.servers[at]) {
        server.kernel.suspended_ms.store(ASLEEP_MS, Relaxed);
        server.clock_error_ms.store(ASLEEP_MS, Relaxed);
    }
    ASLEEP_MS * Millis::from(cluster.charter().clock_speed)
}

/// A suspended machine's own clocks show the sleep, and those of a paused VM do not. A fourth node is
/// drained, and is told the time by a node that has slept.
#[test]
fn a_node_that_has_slept_refuses_no_good_fix() {
    run_all(0..8, async |seed| {
        let (cluster, woken) = (Cluster::found(seed, 4).await, seed as usize % 4);
        let spare = cluster.servers[3].address.clone();
        cluster.node(0).unwrap().order(Order::Drain { node: spare }).await.unwrap();
        sleep(seconds(40.0)).await;
        let is_paused = seed >= 4;
        let passed_ms = pass_unnoticed(&cluster, (0..4).filter(|at| !is_paused || *at != woken));
        let node = cluster.node(woken).unwrap();
        let by_ms = passed_ms - cluster.charter().settings.ahead_ms_max;
        let verdicts = node.ingest("", beyond_limit(&cluster, by_ms)).await.verdicts;
        assert!(!verdicts.contains(&Verdict::Ahead), "{verdicts:?}");

        sleep(seconds(5.0)).await;
        let refused = node.ingest("", beyond_limit(&cluster, passed_ms + 5_000)).await;
        assert_eq!(refused.verdicts, [Verdict::Ahead; 32]);
    });
}

#[test]
fn a_silent_peer_does_not_delay_a_refusal() {
    run_all(0..4, async |seed| {
        let (cluster, silent) = (settled(seed).await, 1 + seed as usize % 2);
        cluster.net.cut(&cluster.servers[0].address, &cluster.servers[silent].address);
        let (node, began_ms) = (cluster.node(0).unwrap(), cluster.now_ms());
        let refused = node.ingest("", beyond_limit(&cluster, 500)).await;
        assert_eq!(refused.verdicts, [Verdict::Ahead; 32]);
        assert!(cluster.now_ms() - began_ms < 100);
    });
}

/// Rows without a time are dated by this clock.
#[test]
fn a_node_that_has_slept_knows_the_time() {
    let behind_ms = run_all(0..1, async |seed| {
        let cluster = settled(seed).await;
        let (passed_ms, node) = (pass_unnoticed(&cluster, 0..3), cluster.node(0).unwrap());
        node.learn_time().await.unwrap();
        let mut behind_ms = 0;
        // The coordinator has slept too, and must not tell it the old time.
        for _ in 0..300 {
            behind_ms = behind_ms.max(cluster.now_ms() + passed_ms - node.now_ms());
            sleep(seconds(0.01)).await;
        }
        behind_ms
    });
    assert!(behind_ms[0] < 10_000, "it is {behind_ms:?} ms behind");
}

/// Its lease on the tokens goes by the same clocks.
#[test]
#[should_panic(expected = "N457")]
fn open_n457_a_vm_that_has_been_paused_knows_the_time() {
    let behind_ms = run_all(0..1, async |seed| {
        let cluster = settled(seed).await;
        let (passed_ms, node) = (pass_unnoticed(&cluster, 0..2), cluster.node(2).unwrap());
        node.learn_time().await.unwrap();
        cluster.now_ms() + passed_ms - node.now_ms()
    });
    assert!(behind_ms[0] < 10_000, "N457: it is {behind_ms:?} ms behind");
}
