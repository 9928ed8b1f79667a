//! A simulated cluster loses an event partition, or the end of its control log.

use std::sync::Arc;

use convoy_api::TriageFeed;
use convoy_core::{Fix, FixBatch, Point};
use convoy_service::{Order, Service};
use convoy_simulation::cluster::Cluster;
use convoy_simulation::{runner, seconds, traffic};
use convoy_triage::IncidentId;
use tokio::time::sleep;

use crate::Dispatch;
use crate::board::Board;
use crate::tags::Tags;

const CONVOYS: usize = 12;

async fn drive(cluster: Arc<Cluster>) {
    let began_ms = cluster.now_ms();
    for step in 0.. {
        let (mut batch, time_ms) = (FixBatch::default(), cluster.now_ms());
        for (convoy, member) in (0..CONVOYS).flat_map(|it| (0..5).map(move |member| (it, member))) {
            let east_m = (time_ms - began_ms) / 50 + 8 * member;
            let point = Point::from_degrees(0.1 * convoy as f64, 1.0 + east_m as f64 / 111_195.0);
            batch
                .push(format!("c{convoy}-{member}").as_bytes(), &Fix::new(time_ms, point))
                .unwrap();
        }
        tokio::spawn(traffic::deliver(cluster.clone(), Arc::default(), batch, step));
        sleep(seconds(1.0)).await;
    }
}

/// With the second seed, triage is loaded anew after the loss.
#[test]
fn a_lost_partitions_groups_end_on_the_board_in_triage_and_in_the_list() {
    runner::run_all(6..8, async |seed| {
        let cluster = Cluster::found_together(seed, 6).await;
        let node = cluster.node(0).unwrap();
        let start = |index| tokio::spawn(Dispatch::new(cluster.node(index).unwrap()).run());
        let (mut duties, desk) = ([0, 1, 2].map(start), Dispatch::new(node.clone()));
        tokio::spawn(crate::board::follow(desk.clone()));
        tokio::spawn(drive(cluster.clone()));
        sleep(seconds(40.0)).await;
        let open = |board: &Board| {
            Vec::from_iter(
                board.iter().filter(|it| it.1.ended.is_none()).filter_map(|it| it.0.group()),
            )
        };
        let before = desk.board.read(open).await.unwrap();
        let (lost_at, listed) = node.groups(None).await.unwrap();
        assert_eq!((before.len(), listed.groups.len()), (CONVOYS, CONVOYS));

        (3..6).for_each(|index| cluster.crash(index));
        for index in 3..6 {
            cluster.servers[index].disk.wipe();
            cluster.start(index).await;
        }
        duties.iter().filter(|_| seed == 7).for_each(|it| it.abort());
        sleep(seconds(10.0)).await;
        let logs = node.status().await.unwrap().replicas.into_iter();
        let logs = logs.filter(|it| it.leader.is_none()).map(|it| it.name).collect();
        node.order(Order::StartEmpty { logs }).await.unwrap();
        sleep(seconds(10.0)).await;
        let listed = node.groups(None).await.unwrap().1;
        assert!(before.iter().all(|id| !listed.groups.contains_key(id)), "{listed:?}");
        let stored = cluster.node(4).unwrap().groups(Some(lost_at)).await.unwrap().1;
        assert!(stored.groups.len() < CONVOYS, "no start was lost");
        if seed == 7 {
            duties = [0, 1, 2].map(start);
        }
        sleep(seconds(40.0)).await;

        let after = desk.board.read(open).await.unwrap();
        assert!(after.len() == CONVOYS && after.iter().all(|id| id.born > lost_at), "{after:?}");
        let entries = desk.page(lost_at, node.published().await.unwrap() - 2).await.unwrap().slices;
        let assessed = entries.into_values().flat_map(|it| it.entries).map(|it| it.assessment);
        let closed = Vec::from_iter(assessed.filter(|it| it.is_closed()).map(|it| it.incident));
        assert!(before.iter().all(|id| closed.contains(&IncidentId::from(id))), "{closed:?}");
        let losses = node.feed(Some(lost_at), seconds(1.0)).await.unwrap().losses;
        let lost = desk.lost_groups(losses.restarts[0]).await.unwrap().groups;
        assert_eq!(lost.len() + stored.groups.len(), CONVOYS);
        assert!(lost.values().all(|it| it.vehicles.len() == 5), "{lost:?}");
        drop(duties);
    });
}

#[test]
fn a_node_forgets_the_tags_that_the_control_log_has_lost() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found_together(seed, 6).await;
        cluster.heal().await;
        let node = cluster.node(4).unwrap();
        let desk = Dispatch::new(node.clone());
        let watched = async || desk.rules.current(&*node).await.unwrap().tags.watched().count();
        cluster.crash(0);
        sleep(seconds(3.0)).await;
        node.change_records(Tags::from_csv("vehicle,watched\nv,true\n").records()).await.unwrap();
        assert_eq!(watched().await, 1);

        (1..3).for_each(|index| cluster.crash(index));
        (1..3).for_each(|index| cluster.servers[index].disk.wipe());
        for index in 0..3 {
            cluster.start(index).await;
        }
        sleep(seconds(5.0)).await;
        cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        assert_eq!(watched().await, 0);
    });
}
