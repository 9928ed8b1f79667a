//! A node that returns on a disk from before its fellow holders left.

use convoy_service::{Order, Service};
use tokio::time::sleep;

use super::found;
use crate::runner::run_all;
use crate::seconds;

#[test]
fn former_holders_do_not_prove_that_a_file_is_lost() {
    run_all(0..1, async |seed| {
        let (cluster, clients, _) = found(seed, 8).await;
        let status = cluster.heal().await;
        let (control, shard) = (&status.replicas[0].wanted, &status.replicas[1].wanted);
        let address = shard.iter().find(|it| !control.contains(it)).unwrap();
        let victim = cluster.servers.iter().position(|it| it.address == *address).unwrap();
        let old = cluster.servers[victim].disk.image();
        let others = control.iter().chain(shard).filter(|it| *it != address);
        for node in others.clone() {
            let order = Order::Drain { node: node.clone() };
            cluster.node(victim).unwrap().order(order).await.unwrap();
        }
        sleep(seconds(70.0)).await;
        clients.stop().await;
        assert!(cluster.heal().await.replicas[1].history.files > 0);

        // Its copy catches up before it learns the topology, since the control log has moved too.
        cluster.crash(victim);
        cluster.servers[victim].disk.roll_back(&old);
        cluster.start(victim).await;
        for _ in 0..100 {
            sleep(seconds(0.1)).await;
            let lost = cluster.until("it answers", |_| true).await.lost_files().len();
            assert_eq!(lost, 0);
        }
        cluster.heal().await;
    });
}
