//! The live map, the search by ID and `nearby`, while shards move or have no leader.

use std::sync::atomic::Ordering::Relaxed;

use convoy_core::nearby::{Centre, Nearby};
use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_detect::shard_of;
use convoy_service::{Area, ClusterStatus, Order, Phrase, Service};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SHARDS};
use crate::runner::run_all;
use crate::seconds;

const VANS: usize = 600;
const DEPOT: Point = Point { lat_e7: 10_000_000, lon_e7: 10_000_000 };
const AROUND: Area = Area {
    south_west: Point { lat_e7: 0, lon_e7: 0 },
    north_east: Point { lat_e7: 20_000_000, lon_e7: 20_000_000 },
};

/// Has every van report, and returns how many were saved.
async fn report(cluster: &Cluster) -> usize {
    let mut batch = FixBatch::default();
    for van in 0..VANS {
        let fix = Fix::new(cluster.now_ms(), DEPOT.moved_m([van as f64, 0.0]));
        batch.push(format!("van-{van}").as_bytes(), &fix).unwrap();
    }
    let verdicts = cluster.nodes()[0].ingest("", batch).await.verdicts;
    verdicts.iter().filter(|it| **it == Verdict::Saved).count()
}

#[test]
fn the_map_and_the_search_count_each_vehicle_once_while_shards_split_and_merge() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let nodes = cluster.nodes();
        for count in [11, 2] {
            assert_eq!(report(&cluster).await, VANS);
            sleep(seconds(1.0)).await;
            nodes[0].order(Order::Shards { count: Some(count) }).await.unwrap();
            let has_moved =
                |it: &ClusterStatus| it.active_shards == count && it.shards_goal.is_none();
            let watch = async {
                for (turn, node) in nodes.iter().cycle().enumerate() {
                    let map = node.sight(AROUND, VANS, "").await.unwrap();
                    let named = node.vehicles_named(Phrase::new("van"), "").await.unwrap();
                    for it in [map, named] {
                        assert_eq!((it.found.total, it.missing_share), (VANS as u64, 0.0));
                    }
                    if turn % 100 == 0 {
                        report(&cluster).await;
                    }
                    sleep(seconds(0.05)).await;
                }
            };
            tokio::select! {
                _ = cluster.until("the ranges have moved", has_moved) => {}
                () = watch => {}
            }
            sleep(seconds(1.0)).await;
        }
    });
}

/// With two of four machines down, some shards have one copy and the others two.
#[test]
fn reads_answer_from_the_shards_that_have_a_leader_and_say_what_is_missing() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        sleep(seconds(30.0)).await;
        cluster.heal().await;
        let from_ms = cluster.now_ms();
        assert_eq!(report(&cluster).await, VANS);
        let down = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)][seed as usize];
        cluster.crash(down.0);
        cluster.crash(down.1);
        sleep(seconds(5.0)).await;
        let (node, saved) = (&cluster.nodes()[0], report(&cluster).await);
        assert!((1..VANS).contains(&saved), "{saved} vans are on shards with a leader");

        let times_ms = from_ms - 1_000..cluster.now_ms();
        let centre = Centre::Place(DEPOT);
        let began = Instant::now();
        let (map, named, near) = tokio::try_join!(
            node.sight(AROUND, VANS, ""),
            node.vehicles_named(Phrase::new("van"), ""),
            node.nearby(Nearby { centre, radius_m: 1_000.0, times_ms, gap_ms_max: 65_000 }),
        )
        .unwrap();
        assert!(began.elapsed() < seconds(2.0), "they took {:?}", began.elapsed());
        let counts = [map.found.total as usize, named.found.total as usize, near.found.len()];
        assert_eq!(counts, [saved; 3]);
        for share in [map.missing_share, named.missing_share, near.missing_share] {
            let unsaved = 1.0 - saved as f64 / VANS as f64;
            assert!((share - unsaved).abs() < 0.07, "{share} is missing, and {unsaved} not saved");
        }

        cluster.start(down.0).await;
        cluster.start(down.1).await;
        cluster.heal().await;
        let whole = node.sight(AROUND, VANS, "").await.unwrap();
        assert_eq!((whole.found.total, whole.missing_share), (VANS as u64, 0.0));
    });
}

/// Even seeds kill two of the shard's holders, and odd ones cut them off.
#[test]
fn the_centre_of_a_search_is_refused_soon_without_a_leader_while_a_replay_waits_for_one() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 6).await;
        sleep(seconds(30.0)).await;
        let logs = cluster.heal().await.replicas;
        let from_ms = cluster.now_ms();
        assert_eq!(report(&cluster).await, VANS);
        let team = &logs[1 + shard_of(b"van-0", SHARDS)].wanted;
        let (down, up): (Vec<_>, Vec<_>) =
            (0..6).partition(|it| team[..2].contains(&cluster.servers[*it].address));
        let (node, until_ms) = (cluster.node(up[seed as usize]).unwrap(), cluster.now_ms() + 1);
        let centre = || node.centre_track("van-0".into(), from_ms, until_ms);
        let track = centre().await.unwrap().tracks;
        assert_eq!(track[0].1.len(), 1);

        for &server in &down {
            match seed % 2 {
                0 => cluster.crash(server),
                _ => cluster.net.isolate(&cluster.servers[server].address),
            }
        }
        sleep(seconds(5.0)).await;
        let began = Instant::now();
        assert!(centre().await.is_err());
        assert!(began.elapsed() < seconds(2.0), "the refusal took {:?}", began.elapsed());

        let slow_failover = async {
            sleep(seconds(15.0)).await;
            cluster.net.heal();
            // A restarted copy votes only once it has heard from both others.
            for &server in down.iter().filter(|_| seed % 2 == 0) {
                cluster.start(server).await;
            }
        };
        let replay = node.whole_tracks(vec!["van-0".into()], from_ms, until_ms);
        assert_eq!(tokio::join!(replay, slow_failover).0.unwrap().tracks, track);
        assert_eq!(centre().await.unwrap().tracks, track);
    });
}

/// Slices wait for the shard that has no leader, and the others hold all their fixes in memory meanwhile.
#[test]
#[should_panic(expected = "H7")]
fn open_h7_shards_with_a_leader_go_on_saving_however_long_another_has_none() {
    let [early, late] = run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        sleep(seconds(30.0)).await;
        cluster.heal().await;
        for server in &cluster.servers {
            // That is two thirds of what a simulated node may use.
            server.memory_bytes.store(u64::MAX / 3 * 2, Relaxed);
        }
        cluster.crash(0);
        cluster.crash(1);
        sleep(seconds(5.0)).await;
        let early = report(&cluster).await;
        assert!(early > 0, "no shard has a leader");
        sleep(seconds(80.0)).await;
        [early, report(&cluster).await]
    })[0];
    assert_eq!(late, early, "H7");
}
