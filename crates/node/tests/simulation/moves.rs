//! Copies that move away from a node, and back before it has deleted them.

mod nearby;
mod ranges;

use convoy_service::{ClusterStatus, Order, ReplicaSetStatus, Service};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// The replica sets that have a current copy on a node, and so count on its disk.
fn counting_on(status: &ClusterStatus, address: &String) -> Vec<String> {
    let sets = status.replicas.iter().filter(|set| set.current.contains(address));
    sets.map(|set| set.name.clone()).collect()
}

fn has_leaders(status: &ClusterStatus) -> bool {
    status.replicas.iter().all(|set| set.leader.is_some())
}

/// A slow disk delays the deletion, and the old copy runs on meanwhile. Status must not count it.
#[test]
fn a_copy_that_is_wanted_again_is_not_deleted_once_it_votes() {
    run_all(0..48, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let clients = Clients::start(&cluster, seed);
        let (victim, other) = (&cluster.servers[3], cluster.node(0).unwrap());
        let address = &victim.address;
        sleep(seconds(10.0)).await;
        cluster.heal().await;
        victim.disk.set_delay(seconds(0.05)..=seconds(2.0));
        other.order(Order::Drain { node: address.clone() }).await.unwrap();
        cluster.until("it has left", |status| counting_on(status, address).is_empty()).await;
        sleep(seconds(1.0)).await;
        other.order(Order::Undrain { node: address.clone() }).await.unwrap();

        let (until, mut before) = (Instant::now() + seconds(30.0), Vec::new());
        while Instant::now() < until {
            let status = cluster.until("every set has a leader", has_leaders).await;
            let now = counting_on(&status, address);
            assert!(before.iter().all(|set| now.contains(set)), "had {before:?}, has {now:?}");
            before = now;
            sleep(seconds(0.05)).await;
        }
        victim.disk.set_delay(seconds(0.001)..=seconds(0.003));
        assert!(!counting_on(&cluster.heal().await, address).is_empty());
        promises::check(&cluster, clients).await
    });
}

/// The leader and the newcomer cannot tell whether they have both missed a later placement.
#[test]
fn no_copy_moves_by_a_placement_that_the_coordinator_cannot_confirm() {
    let outcomes = run_all(0..6, async |seed| {
        let cluster = Cluster::found_without_last(seed, 5).await;
        let _clients = Clients::start(&cluster, seed);
        sleep(seconds(60.0)).await;
        let newcomer = &cluster.servers[4];
        newcomer.disk.set_delay(seconds(2.0)..=seconds(2.0));
        cluster.start(4).await;
        let is_moving = |set: &ReplicaSetStatus| set.wanted.contains(&newcomer.address);
        let status = cluster.until("it is wanted", |it| it.replicas.iter().any(is_moving)).await;
        let moving = status.replicas.iter().find(|set| is_moving(set)).unwrap();
        // Only if the control log can lose its majority while the shard keeps its own.
        let spare = (0..3).find(|&at| !moving.current.contains(&cluster.servers[at].address))?;
        sleep(seconds(0.5)).await;
        cluster.crash(spare);
        cluster.crash((spare + 1) % 3);
        newcomer.disk.set_delay(seconds(0.001)..=seconds(0.003));
        sleep(seconds(20.0)).await;
        Some(newcomer.disk.files().keys().any(|path| path.ends_with("/manifest")))
    });
    assert!(outcomes.contains(&Some(false)) && !outcomes.contains(&Some(true)), "{outcomes:?}");
}

/// Their copies are to be made again elsewhere, which cannot happen until one of them is back.
#[test]
fn status_names_the_dead_nodes_that_a_log_without_a_leader_needs() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 6).await;
        sleep(seconds(60.0)).await;
        let sets = cluster.heal().await.replicas;
        let (number, dead) = (1..sets.len())
            .find_map(|number| {
                let others = sets[number].wanted.iter().filter(|at| !sets[0].wanted.contains(at));
                let dead = Vec::from_iter(others.take(2));
                (dead.len() == 2).then_some((number, dead))
            })
            .unwrap();
        (0..6)
            .filter(|at| dead.contains(&&cluster.servers[*at].address))
            .for_each(|at| cluster.crash(at));
        sleep(seconds(80.0)).await;
        let status = cluster.until("it answers", |_| true).await;
        let set = &status.replicas[number];
        for address in dead {
            assert!(set.leader.is_none() && set.wanted.contains(address), "{set:?}");
            let is_it = |it: &String| it.starts_with(address) && it.contains(&set.name);
            assert!(status.problems.iter().any(is_it), "{:?}", status.problems);
        }
    });
}
