//! Machines that run several nodes each.

use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

#[test]
fn a_cut_between_two_machines_holds_back_no_alert() {
    run_all(0..12, async |seed| {
        let cluster = Cluster::found_crowded(seed, 3, 2 + seed as usize / 6).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(15.0)).await;
        let [from, to] = [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]][seed as usize % 6];
        for from in cluster.on(from) {
            for to in cluster.on(to) {
                cluster.net.cut(&cluster.servers[from].address, &cluster.servers[to].address);
            }
        }
        sleep(seconds(40.0)).await;
        cluster.net.heal();
        let summary = promises::check(&cluster, clients).await;
        assert!(summary.slowest_alert_ms <= 5_000, "{summary:?}");
        summary
    });
}
