//! One machine loses links at random, and then fails wholly. The others must go on without it.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, address, each_seed, ms};
use crate::random_faults::seeds;

async fn assert_goes_on_without(cluster: &Cluster, faulty: usize, dies: bool) {
    if !dies {
        cluster.net.isolate(&address(faulty));
    }
    cluster.crash(faulty);
    let failed = Instant::now();
    cluster.write(1).await;
    assert!(failed.elapsed() < ms(3_000), "the others took {:?}", failed.elapsed());
}

/// The cuts go one way or both, and move. The machine always keeps a majority's worth of links.
async fn storm(seed: u64) {
    let (count, mut random) = ([3, 3, 5][seed as usize % 3], StdRng::seed_from_u64(seed));
    let cluster = Cluster::found(seed, count, count).await;
    cluster.assert_whole(&Vec::from_iter(0..count)).await;
    let faulty =
        if random.random() { cluster.leader().await } else { random.random_range(0..count) };
    for _ in 0..random.random_range(1..4) {
        cluster.net.heal();
        for _ in 0..count / 2 {
            let other = (faulty + random.random_range(1..count)) % count;
            match random.random_range(0..3) {
                0 => cluster.net.cut(&address(faulty), &address(other)),
                1 => cluster.net.cut(&address(other), &address(faulty)),
                _ => cluster.sever(faulty, other),
            }
        }
        cluster.write(20).await;
        sleep(ms(random.random_range(0..25_000))).await;
    }
    assert_goes_on_without(&cluster, faulty, random.random()).await;
    cluster.assert_whole(&Vec::from_iter((0..count).filter(|node| *node != faulty))).await;
}

#[test]
fn a_machine_that_has_lost_links_is_never_indispensable() {
    seeds(0..60).for_each(|seed| convoy_replica::sim::run(seed, storm(seed)));
}

#[test]
fn a_pair_is_lifted_when_the_third_reaches_only_its_follower() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.net.isolate(&address(0));
        sleep(ms(11_000)).await;
        let leader = cluster.leader().await;
        cluster.sever(0, leader);
        cluster.net.rejoin(&address(0));
        sleep(ms(1_500)).await;
        assert_goes_on_without(&cluster, leader, seed % 2 == 0).await;
    });
}
