//! Five voters, where a majority can form without some that a restarted replica has heard.

use std::sync::Arc;

use rand::Rng;
use rand::seq::index::sample;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{BULK_BYTES, Cluster, address, each_seed, ms};
use crate::random_faults::{NODES, Storm, client, seeds};

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

/// Five voters, led by node 0.
async fn five(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::found(seed, 5, 5).await;
    cluster.assert_whole(&ALL).await;
    cluster.replica(cluster.leader().await).hand_over(cluster.id(0)).await;
    cluster.assert_whole(&ALL).await;
    assert_eq!(cluster.leader().await, 0);
    cluster
}

fn part(cluster: &Cluster, node: usize, others: &[usize]) {
    for &other in others {
        cluster.net.cut(&address(node), &address(other));
        cluster.net.cut(&address(other), &address(node));
    }
}

#[test]
fn four_go_on_after_a_blackout_although_one_has_an_old_disk() {
    each_seed(async |seed| {
        let cluster = five(seed).await;
        let old = cluster.disks[1].image();
        [3, 4].into_iter().for_each(|node| cluster.crash(node));
        cluster.write(30).await;
        (0..3).for_each(|node| cluster.crash(node));
        cluster.net.isolate(&address(0));
        cluster.disks[1].roll_back(&old);
        for node in [1, 3, 4] {
            cluster.start(node).await;
        }
        cluster.assert_leaderless().await;
        let began = Instant::now();
        cluster.start(2).await;
        cluster.assert_whole(&[1, 2, 3, 4]).await;
        assert!(began.elapsed() < ms(3_000), "{:?}", began.elapsed());
    });
}

/// Node 1 votes for node 4, forgets that, and recovers from node 0. Only then does node 3 vote.
#[test]
fn a_forgotten_vote_elects_nobody() {
    each_seed(async |seed| {
        let cluster = five(seed).await;
        let (old, term) = (cluster.disks[1].image(), cluster.replica(0).state().term);
        part(&cluster, 4, &[2, 3]);
        part(&cluster, 1, &[0, 2, 3]);
        cluster.disks[4].set_delay(ms(10)..=ms(10));
        let (leader, heir) = (cluster.replica(0), cluster.id(4));
        tokio::spawn(async move { leader.hand_over(heir).await });
        cluster.until("it stands", || (cluster.replica(4).state().term > term).then_some(())).await;
        part(&cluster, 4, &[0]);
        sleep(ms(50)).await;
        assert_eq!(cluster.replica(1).state().term, term + 1);
        cluster.crash(1);
        cluster.disks[1].roll_back(&old);
        cluster.net.heal();
        part(&cluster, 4, &[0, 1, 2, 3]);
        cluster.start(1).await;
        sleep(ms(100)).await;
        let state = cluster.replica(1).state();
        assert_eq!((state.recovering, state.term), (false, term));
        cluster.net.heal();
        [3, 4].into_iter().for_each(|node| part(&cluster, node, &[0, 1, 2]));
        sleep(ms(700)).await;
        cluster.write(5).await;
        cluster.net.heal();
        [0, 2].into_iter().for_each(|node| cluster.net.isolate(&address(node)));
        sleep(ms(2_000)).await;
        cluster.assert_whole(&[1, 3, 4]).await;
    });
}

/// Node 1 acknowledges an entry, forgets that, and recovers without the leader. Only then does the
/// entry reach node 2, which would make a majority.
#[test]
fn a_forgotten_acknowledgement_commits_nothing() {
    each_seed(async |seed| {
        let cluster = five(seed).await;
        let old = cluster.disks[1].image();
        part(&cluster, 0, &[2, 3, 4]);
        part(&cluster, 2, &[3, 4]);
        assert!(timeout(ms(50), cluster.propose(&cluster.replica(0), 8)).await.is_err());
        cluster.crash(1);
        cluster.disks[1].roll_back(&old);
        part(&cluster, 0, &[1]);
        cluster.start(1).await;
        cluster
            .until("it recovers", || (!cluster.replica(1).state().recovering).then_some(()))
            .await;
        part(&cluster, 2, &[1]);
        cluster.write(5).await;
        cluster.net.heal();
        [0, 2].into_iter().for_each(|node| part(&cluster, node, &[1, 3, 4]));
        sleep(ms(2_000)).await;
        cluster.net.heal();
        cluster.assert_whole(&ALL).await;
    });
}

/// Each round has one old disk, and ends with a blackout from which only four return.
async fn storm(seed: u64) {
    let cluster = five(seed).await;
    let mut storm = Storm::new(cluster.clone(), seed, ALL.into());
    let client = |node| client(cluster.clone(), node, &[BULK_BYTES, 8], ms(40));
    let mut clients = JoinSet::from_iter((0..NODES).map(client));
    for _ in 0..2 {
        let [victim, absent] = [(); 2].map(|()| storm.random.random_range(0..NODES));
        let (old_step, mut images) = (storm.random.random_range(2..16), Vec::new());
        for step in 0..16 {
            images.push(cluster.disks[victim].image());
            match storm.random.random_range(0..8) {
                _ if step == old_step => {
                    cluster.crash(victim);
                    cluster.disks[victim].roll_back(&images[storm.random.random_range(0..=step)]);
                    cluster.start(victim).await;
                }
                0 | 1 => {
                    let order = sample(&mut storm.random, NODES, NODES).into_vec();
                    cluster.net.heal();
                    part(&cluster, order[0], &order[2..]);
                    part(&cluster, order[1], &order[storm.random.random_range(2..=NODES)..]);
                }
                _ => storm.passing_fault().await,
            }
            let longest_ms = [30, 300, 1_500][storm.random.random_range(0..3)];
            sleep(ms(storm.random.random_range(0..longest_ms))).await;
        }
        ALL.into_iter().for_each(|node| cluster.crash(node));
        cluster.net.heal();
        cluster.net.set_loss(0.0);
        let others = Vec::from_iter(ALL.into_iter().filter(|node| *node != absent));
        for &node in &others {
            cluster.disks[node].fail_after(u32::MAX);
            cluster.start(node).await;
        }
        cluster.assert_whole(&others).await;
        storm.heal().await;
    }
    assert!(clients.try_join_next().is_none(), "a client saw something wrong");
}

#[test]
fn five_voters_lose_nothing_and_need_no_operator() {
    seeds(0..40).for_each(|seed| convoy_replica::sim::run(seed, storm(seed)));
}
