//! The random faults again, on hosts with several groups, and with what those seeds never draw:
//! entries too large for the stream, slow senders and machines, blackouts, and groups of one or two
//! voters.

use std::sync::Arc;

use convoy_replica::sim::Slowness;
use rand::Rng;
use rand::seq::index::sample;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{BULK_BYTES, Cluster, address, ms};
use crate::random_faults::{NODES, Storm, client, seeds};

const GROUPS: u32 = 3;
const LARGE_BYTES: usize = 300 << 10;

async fn fault(storm: &mut Storm) {
    let Storm { cluster, random, .. } = storm;
    match random.random_range(0..11) {
        0 | 1 => {
            let slowness = Slowness {
                delay: ms(0)..=ms(random.random_range(1..400)),
                resends: [0.0, 0.1][random.random_range(0..2)],
                bytes_per_s: [f64::INFINITY, 1e6][random.random_range(0..2)],
                ..Slowness::default()
            };
            cluster.net.set_slowness(&address(random.random_range(0..NODES)), slowness);
        }
        2 => {
            let order = sample(random, NODES, NODES);
            (0..NODES).for_each(|node| cluster.crash(node));
            for node in order {
                storm.restart(node).await;
            }
        }
        3 => {
            if let Some(process) = cluster.running(random.random_range(0..NODES)) {
                *process.ledger.apply_delay.lock() = ms(random.random_range(0..40));
            }
        }
        _ => storm.passing_fault().await,
    }
}

/// Begins to move every group, and goes on with that for a while behind the next faults.
fn begin_moving(storm: &mut Storm, groups: &[Arc<Cluster>], count: usize) -> JoinSet<()> {
    storm.voters = sample(&mut storm.random, NODES, count).into_vec();
    let mut moves = JoinSet::new();
    for group in groups {
        let Some(leader) = group.leading() else { continue };
        let (replica, voters) = (group.replica(leader), group.members(&storm.voters));
        let patience = ms(storm.random.random_range(0..3_000));
        moves.spawn(async move { drop(timeout(patience, replica.reconfigure(voters)).await) });
    }
    moves
}

/// Fewer than three voters cannot outlive a disk, so a seed has either those or losses.
async fn storm(seed: u64) {
    let is_small = seed % 2 == 1;
    let (founders, counts) = if is_small { (1, 1..=3) } else { (3, 3..=5) };
    let cluster = Cluster::found_groups(seed, founders, NODES, GROUPS).await;
    let groups = [std::slice::from_ref(&cluster), &cluster.siblings].concat();
    let mut storm = Storm::new(cluster.clone(), seed, (0..founders).collect());
    let mut clients = JoinSet::new();
    for (group, node) in groups.iter().flat_map(|it| (0..NODES).map(move |node| (it, node))) {
        clients.spawn(client(group.clone(), node, &[BULK_BYTES, 8], ms(30)));
        clients.spawn(client(group.clone(), node, &[LARGE_BYTES], ms(1_500)));
    }
    for _ in 0..3 {
        let (loss_step, move_step) =
            (storm.random.random_range(0..12), storm.random.random_range(0..8));
        let mut moves = JoinSet::new();
        for step in 0..10 {
            if step == move_step {
                let count = storm.random.random_range(counts.clone());
                moves = begin_moving(&mut storm, &groups, count);
            } else if step == loss_step && !is_small {
                storm.lose_data().await;
            } else {
                fault(&mut storm).await;
            }
            sleep(ms(storm.random.random_range(0..900))).await;
        }
        moves.shutdown().await;
        (0..NODES).for_each(|node| cluster.net.set_slowness(&address(node), Slowness::default()));
        for process in (0..NODES).filter_map(|node| cluster.running(node)) {
            *process.ledger.apply_delay.lock() = ms(0);
        }
        storm.heal().await;
        for sibling in &cluster.siblings {
            sibling.reconfigure(&storm.voters).await;
            sibling.assert_whole(&storm.voters).await;
        }
    }
    assert!(clients.try_join_next().is_none(), "a client saw something wrong");
}

#[test]
fn groups_that_share_hosts_lose_nothing_and_agree() {
    for seed in seeds(0..20) {
        convoy_replica::sim::run(seed, storm(seed));
    }
}
