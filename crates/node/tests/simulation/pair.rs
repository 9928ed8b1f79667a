//! The two nodes that are left of three.

use tokio::time::sleep;

use crate::cluster::{Cluster, PLAIN_SEEDS};
use crate::runner::run_all;
use crate::stories::until_close;
use crate::traffic::Clients;
use crate::{promises, seconds};

#[test]
fn a_slice_waits_for_the_slower_of_two_nodes_and_does_not_start_again() {
    run_all(0..PLAIN_SEEDS, async |seed| {
        let (cluster, dead) = (Cluster::found(seed, 3).await, seed as usize % 3);
        let clients = Clients::start(&cluster, seed);
        cluster.crash(dead);
        sleep(seconds(15.0)).await;
        let before = cluster.until("there is a status", |_| true).await.published + 1;
        cluster.net.set_delay(seconds(0.005)..=seconds(0.005));
        // Each stage in turn is held up, for longer than a straggler is given and for less than a death.
        for after_ms in (20..100).step_by(8) {
            until_close(&cluster, after_ms).await;
            cluster.net.isolate(&cluster.servers[(dead + 1) % 3].address);
            sleep(seconds(0.26)).await;
            cluster.net.heal();
        }
        sleep(seconds(1.0)).await;
        let mut slices = cluster.until("there is a status", |_| true).await.slices;
        slices.retain(|status| status.slice > before);
        assert!(slices.iter().any(|status| status.close_to_alert_ms > 260), "{slices:?}");
        let attempts = Vec::from_iter(slices.iter().map(|status| status.attempts));
        assert!(attempts.iter().all(|count| *count == 1), "attempts: {attempts:?}");
        cluster.start(dead).await;
        promises::check(&cluster, clients).await
    });
}
