//! Copies that move away from a node, and back before it has deleted them.

use convoy_service::{ClusterStatus, Order, ReplicaSetStatus, Service};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// The replica sets that count on a node's disk. A copy that missed its own removal calls itself
/// current too, but is then a fourth.
fn counting_on(status: &ClusterStatus, address: &String) -> Vec<String> {
    let is_whole = |set: &&ReplicaSetStatus| {
        set.current.len() == 3 && set.wanted.iter().all(|at| set.current.contains(at))
    };
    let sets = status.replicas.iter().filter(is_whole).filter(|set| set.wanted.contains(address));
    sets.map(|set| set.name.clone()).collect()
}

fn has_copy(status: &ClusterStatus, name: &str, address: &String) -> bool {
    status.replicas.iter().any(|set| set.name == name && set.current.contains(address))
}

/// A slow disk delays the deletion, and the old copy runs on meanwhile.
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
        let has_left = |status: &ClusterStatus| {
            status.replicas.iter().all(|set| !set.current.contains(address))
        };
        cluster.until("it has left", has_left).await;
        sleep(seconds(1.0)).await;
        other.order(Order::Undrain { node: address.clone() }).await.unwrap();

        let (until, mut counting) = (Instant::now() + seconds(30.0), Vec::<String>::new());
        while Instant::now() < until {
            let status = cluster.until("it answers", |_| true).await;
            for name in &counting {
                assert!(has_copy(&status, name, address), "{name} has lost a voter's copy");
            }
            counting = counting_on(&status, address);
            sleep(seconds(0.05)).await;
        }
        victim.disk.set_delay(seconds(0.001)..=seconds(0.003));
        assert!(!counting_on(&cluster.heal().await, address).is_empty());
        promises::check(&cluster, clients).await
    });
}
