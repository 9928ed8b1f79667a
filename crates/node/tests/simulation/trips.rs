//! Route alerts through restarts, and through changes of their memory.

use convoy_core::{Point, RouteInput};
use convoy_service::{Order, Service};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// A checkpoint is due every 12 s here, so the restarts meet every count of parts.
#[test]
fn route_alerts_are_the_same_whichever_checkpoint_all_copies_restart_from() {
    let summaries = run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        for _ in 0..6 {
            sleep(seconds(13.0)).await;
            (0..3).for_each(|node| cluster.crash(node));
            for node in 0..3 {
                cluster.start(node).await;
            }
        }
        promises::check(&cluster, clients).await
    });
    assert!(summaries.iter().all(|summary| summary.trip_events > 0));
}

/// Roads that take over a MiB, and that are each busier than the roamers'. So a model of one MiB forgets theirs.
fn busy_roads() -> Vec<RouteInput> {
    let road = |number: i32| {
        let point = |step: i32| Point { lat_e7: number * 300_000, lon_e7: -200_000 * (step + 9) };
        RouteInput::PastTrip((0..100).map(|step| (i64::from(step) * 90_000, point(step))).collect())
    };
    (0..33 * 30).map(|trip| road(trip % 30)).collect()
}

/// Two of the five nodes have no copy of the control log, and learn from one that has.
#[test]
fn route_alerts_equal_the_references_while_their_memory_shrinks_and_grows() {
    let summaries = run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 5).await;
        let (clients, node) = (Clients::start(&cluster, seed), cluster.node(4).unwrap());
        let guarded = (0..40).map(|number| RouteInput::Guarded(format!("r{number}").into()));
        node.add_route_inputs(guarded.chain(busy_roads()).collect()).await.unwrap();
        cluster.until("the roads are learned", |it| it.routes.inputs_waiting == 0).await;
        // The first odd trips are reported before the model forgets their roads.
        sleep(seconds(60.0)).await;
        let routes = node.status().await.unwrap().routes;
        assert!(routes.model_bytes > 1 << 20 && routes.districts_given_up == 0, "{routes:?}");
        let set = |mib| {
            let values = [("route_memory_mib".into(), mib)].into();
            node.order(Order::Set { values, from_slice: None })
        };
        set(1.0).await.unwrap();
        cluster.until("the model has shrunk", |it| it.routes.model_bytes <= 768 << 10).await;
        assert!(node.status().await.unwrap().routes.districts_given_up > 0);
        set(2_048.0).await.unwrap();
        let coordinator = cluster.coordinator().unwrap();
        cluster.crash(coordinator);
        sleep(seconds(20.0)).await;
        cluster.start(coordinator).await;
        sleep(seconds(20.0)).await;
        promises::check(&cluster, clients).await
    });
    assert!(summaries.iter().all(|it| it.trip_events > 0 && it.changes == 2), "{summaries:?}");
}
