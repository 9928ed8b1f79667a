//! Where vehicles fell silent, as the shards tell it after moves, faults, restarts and erasures.

use convoy_core::evidence::{Ask, Evidence, Recording};
use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Point, Slice, Vehicle, Verdict};
use convoy_service::{ClusterStatus, Order, Service};
use futures::TryStreamExt;
use rand::prelude::*;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::{faults, seconds};

fn fleet() -> Vec<Vehicle> {
    (0..40).map(|number| format!("truck-{number}").into()).collect()
}

async fn send(cluster: &Cluster, vehicles: &[Vehicle], ago_ms: i64) -> Vec<Verdict> {
    let (now_ms, mut batch) = (cluster.now_ms(), FixBatch::default());
    for (number, vehicle) in (0..).zip(vehicles) {
        let place = Point::from_degrees(1.0 + f64::from(number), 1.0);
        batch.push(vehicle.as_bytes(), &Fix::new(now_ms - ago_ms, place)).unwrap();
    }
    let Some(node) = cluster.nodes().pop() else { return Vec::new() };
    node.ingest("", batch).await.verdicts
}

fn ask(slice: Slice) -> Ask {
    Ask { slice, sleepers: fleet().into_iter().collect(), ..Ask::default() }
}

async fn look_up(cluster: &Cluster) -> Option<(Slice, Evidence)> {
    let node = cluster.nodes().pop()?;
    let slice = node.published().await.ok()?;
    Some((slice, node.evidence(ask(slice)).await.ok()?))
}

async fn resize(cluster: &Cluster, count: usize) {
    cluster.nodes()[0].order(Order::Shards { count: Some(count) }).await.unwrap();
    let is_over = |it: &ClusterStatus| it.active_shards == count && it.shards_goal.is_none();
    cluster.until("the ranges have moved", is_over).await;
}

#[test]
fn rests_are_those_of_the_export_through_moves_faults_and_a_power_cut() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (mut random, mut answers) = (StdRng::seed_from_u64(seed), Vec::new());
        let drive = async {
            let mut awake = fleet();
            loop {
                awake.retain(|_| random.random_ratio(9, 10));
                awake.extend(fleet().choose(&mut random).filter(|it| !awake.contains(it)).cloned());
                send(&cluster, &awake, 0).await;
                send(&cluster, &[fleet().choose(&mut random).unwrap().clone()], 600_000).await;
                sleep(seconds(1.5)).await;
            }
        };
        let read = async {
            loop {
                answers.extend(look_up(&cluster).await);
                sleep(seconds(2.0)).await;
            }
        };
        let upset = async {
            for count in [7, 2] {
                sleep(seconds(30.0)).await;
                resize(&cluster, count).await;
            }
            faults::inflict_singly(&cluster, seed, 3).await;
            cluster.heal().await;
            sleep(seconds(30.0)).await;
            faults::power_cut(&cluster, &[0, 1, 2], seconds(2.0)).await;
            cluster.heal().await;
            sleep(seconds(15.0)).await;
        };
        tokio::select! { biased; () = upset => {} () = drive => {} () = read => {} }

        let (node, mut recording) = (&cluster.nodes()[0], Recording::default());
        let timely = node.export(0, TIME_END_MS).await.unwrap();
        for batch in timely.try_collect::<Vec<_>>().await.unwrap() {
            batch.iter().for_each(|(vehicle, fix, at_ms)| recording.add(vehicle, [(fix, at_ms)]));
        }
        let late = node.export_late(None, 0, TIME_END_MS).await.unwrap();
        for batch in late.try_collect::<Vec<_>>().await.unwrap() {
            batch.iter().for_each(|(vehicle, fix, at_ms)| recording.add_kept(vehicle, fix, at_ms));
        }
        let (_, last) = answers.last().unwrap();
        assert!(answers.len() > 40 && last.rests.len() > 15 && last.last_late.len() > 15);
        for (slice, found) in answers {
            let owed = recording.answer(&cluster.charter().settings, &ask(slice));
            assert_eq!(found.rests, owed.rests, "slice {slice}");
            assert_eq!(found.last_late, owed.last_late, "slice {slice}");
        }
    });
}

#[test]
fn an_erased_vehicle_has_no_rest_after_a_move_or_a_restart() {
    run_all(0..2, async |seed| {
        let (cluster, fleet) = (Cluster::found(seed, 3).await, fleet());
        let erase = async |vehicle: &Vehicle| {
            cluster.nodes()[0].order(Order::Erase { vehicle: vehicle.to_string() }).await.unwrap();
        };
        assert_eq!(send(&cluster, &fleet, 0).await, [Verdict::Saved; 40]);
        assert_eq!(send(&cluster, &fleet, 600_000).await, [Verdict::Kept; 40]);
        erase(&fleet[0]).await;
        sleep(seconds(40.0)).await;
        erase(&fleet[1]).await;
        resize(&cluster, 7).await;
        erase(&fleet[2]).await;
        for pause_s in [0.0, 20.0] {
            sleep(seconds(pause_s)).await;
            faults::power_cut(&cluster, &[0, 1, 2], seconds(1.0)).await;
            cluster.heal().await;
            let (_, found) = look_up(&cluster).await.unwrap();
            for (number, vehicle) in fleet.iter().enumerate() {
                let known =
                    [found.rests.contains_key(vehicle), found.last_late.contains_key(vehicle)];
                assert_eq!(known, [number > 2; 2], "{vehicle}");
            }
        }
    });
}
