//! One cluster has one history, whatever its seeds' disks hold and however often it is restored.

use std::sync::Arc;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_replica::sim::DiskImage;
use convoy_service::{Order, Service};
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::losses::{back_up, export, restart_from, says, under_traffic};
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// Whether a server answers `saved` to a new position.
pub async fn saves(cluster: &Cluster, server: usize) -> bool {
    let node = cluster.node(server).unwrap();
    let mut batch = FixBatch::default();
    batch.push(b"truck", &Fix::new(node.now_ms(), Point { lat_e7: 1, lon_e7: 1 })).unwrap();
    node.ingest("", batch).await.verdicts == [Verdict::Saved]
}

/// A cluster that one seed has founded, and that seed's disk from before the others joined.
async fn grown(seed: u64, machines: usize) -> (Arc<Cluster>, DiskImage) {
    let cluster = Cluster::found_alone(seed, machines).await;
    let old = cluster.servers[0].disk.image();
    cluster.name_seeds(3).await;
    for server in 1..machines {
        cluster.start(server).await;
    }
    cluster.until("there are three copies", Cluster::is_redundant).await;
    cluster.heal().await;
    (cluster, old)
}

#[test]
fn an_emptied_seed_joins_although_its_copies_have_gone_elsewhere() {
    run_all(0..4, async |seed| {
        let (cluster, _) = grown(seed, 4).await;
        cluster.crash(0);
        sleep(seconds(80.0)).await;
        cluster.servers[0].disk.wipe();
        cluster.start(0).await;
        sleep(seconds(5.0)).await;
        assert_eq!(*cluster.node(0).unwrap().charter().unwrap(), *cluster.charter());
    });
}

#[test]
fn an_emptied_seed_joins_a_cluster_that_has_no_coordinator() {
    run_all(0..4, async |seed| {
        let (cluster, _) = grown(seed, 3).await;
        (0..3).for_each(|server| cluster.crash(server));
        cluster.servers[0].disk.wipe();
        for server in (0..3).rev() {
            cluster.start(server).await;
        }
        sleep(seconds(10.0)).await;
        assert_eq!(*cluster.node(0).unwrap().charter().unwrap(), *cluster.charter());
        assert!(cluster.coordinator().is_none() && says(&cluster, 1, "trust-disk"));
        for server in 1..3 {
            cluster.node(server).unwrap().order(Order::TrustDisk).await.unwrap();
        }
        cluster.heal().await;
        assert_eq!(*cluster.node(0).unwrap().charter().unwrap(), *cluster.charter());
    });
}

#[test]
fn empty_seeds_found_nothing_until_they_all_answer_an_order() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::unfounded(seed, 4);
        let init = async |server| cluster.node(server).unwrap().order(Order::Init).await;
        for server in [0, 1, 3] {
            cluster.start(server).await;
        }
        assert!(init(1).await.unwrap_err().to_string().contains("of 3, 2 answer"));
        cluster.start(2).await;
        sleep(seconds(60.0)).await;
        assert!((0..4).all(|server| says(&cluster, server, "convoy admin init")));
        assert!(futures::future::join_all((1..4).map(init)).await.iter().all(Result::is_ok));
        let id = cluster.heal().await.charter.cluster;
        init(0).await.unwrap();
        assert!(cluster.nodes().iter().all(|node| node.timeline().as_ref() == Ok(&id)));
    });
}

#[test]
fn seeds_that_are_all_emptied_found_nothing_while_their_cluster_is_away() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 6).await;
        for retired in &cluster.servers[..3] {
            let drain = Order::Drain { node: retired.address.clone() };
            cluster.node(3).unwrap().order(drain).await.unwrap();
        }
        sleep(seconds(30.0)).await;
        (0..6).for_each(|server| cluster.crash(server));
        for server in 0..3 {
            cluster.servers[server].disk.wipe();
            cluster.start(server).await;
        }
        sleep(seconds(60.0)).await;
        assert!(!saves(&cluster, 0).await);
        for server in 3..6 {
            cluster.start(server).await;
        }
        cluster.heal().await;
        assert_eq!(*cluster.node(0).unwrap().charter().unwrap(), *cluster.charter());
    });
}

#[test]
fn a_cluster_with_one_copy_admits_only_its_seeds() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_alone(seed, 3).await;
        for server in 1..3 {
            cluster.start(server).await;
        }
        sleep(seconds(20.0)).await;
        assert_eq!(cluster.heal().await.nodes.len(), 1);
        assert!(says(&cluster, 1, "admits only the `seeds`"));
        cluster.name_seeds(3).await;
        cluster.until("there are three copies", Cluster::is_redundant).await;
    });
}

#[test]
fn a_seed_on_its_one_copy_disk_waits_for_the_other_seeds() {
    run_all(0..6, async |seed| {
        let (cluster, old) = grown(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        (0..3).for_each(|server| cluster.crash(server));
        cluster.servers[0].disk.roll_back(&old);
        cluster.start(0).await;
        sleep(seconds(10.0)).await;
        assert_eq!(cluster.coordinator(), None);
        assert!(says(&cluster, 0, "the cluster may have grown"));
        for server in 1..3 {
            cluster.start(server).await;
            sleep(seconds(seed as f64)).await;
        }
        promises::check(&cluster, clients).await
    });
}

#[test]
fn a_seed_on_its_one_copy_disk_saves_nothing_while_it_is_cut_off() {
    run_all(0..8, async |seed| {
        let (cluster, old) = grown(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(20.0)).await;
        clients.stop().await;
        let saved = export(&cluster, 0).await;
        cluster.crash(0);
        cluster.servers[0].disk.roll_back(&old);
        cluster.net.isolate(&cluster.servers[1].address);
        cluster.net.isolate(&cluster.servers[2].address);
        cluster.start(0).await;
        sleep(seconds(60.0)).await;
        assert!(!saves(&cluster, 0).await);
        cluster.net.heal();
        for server in (0..3).cycle().skip(seed as usize).take(2) {
            cluster.crash(server);
            cluster.start(server).await;
        }
        cluster.heal().await;
        assert_eq!(export(&cluster, 0).await, saved);
    });
}

/// Takes a backup of three of the machines, and then has the others join.
async fn backed_up_before_growing(seed: u64, machines: usize) -> (Arc<Cluster>, Vec<DiskImage>) {
    let (cluster, clients) = under_traffic(seed, machines).await;
    clients.stop().await;
    for late in 3..machines {
        let node = cluster.servers[late].address.clone();
        cluster.node(0).unwrap().order(Order::Drain { node: node.clone() }).await.unwrap();
        sleep(seconds(20.0)).await;
        cluster.stop(late).await;
        sleep(seconds(3.0)).await;
        cluster.node(0).unwrap().order(Order::Remove { node }).await.unwrap();
        cluster.servers[late].disk.wipe();
        cluster.servers[late].disk.mount().create_folder("backups/early/data").unwrap();
    }
    let images = back_up(&cluster, "early").await;
    (cluster, images)
}

#[test]
fn seeds_that_joined_after_the_backup_join_its_restore() {
    run_all(0..3, async |seed| {
        let (cluster, images) = backed_up_before_growing(seed, 6).await;
        *cluster.seeds.lock() = 3..6;
        restart_from(&cluster, &images).await;
        cluster.until("all have joined", |status| status.nodes.len() == 6).await;
        assert_eq!(*cluster.node(4).unwrap().charter().unwrap(), *cluster.charter());
    });
}

#[test]
fn a_node_of_an_earlier_restore_of_the_same_backup_is_a_stranger() {
    run_all(0..3, async |seed| {
        let (cluster, images) = backed_up_before_growing(seed, 4).await;
        let saved = export(&cluster, 0).await;
        restart_from(&cluster, &images).await;
        cluster.until("the fourth has joined", |status| status.nodes.len() == 4).await;
        let clients = Clients::start(&cluster, seed + 100);
        sleep(seconds(60.0)).await;
        clients.stop().await;

        let left_over = cluster.servers[3].disk.image();
        restart_from(&cluster, images[..3].iter().chain([&left_over])).await;
        assert_eq!(cluster.heal().await.nodes.len(), 3);
        assert_eq!(export(&cluster, 0).await, saved);
        assert!(!cluster.node(3).unwrap().health().ready);
    });
}

#[test]
fn a_restored_folder_without_copies_joins_the_restore() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let node = cluster.servers[seed as usize].address.clone();
        cluster.node(0).unwrap().order(Order::Drain { node }).await.unwrap();
        sleep(seconds(20.0)).await;
        restart_from(&cluster, &back_up(&cluster, "drained").await).await;
        assert_eq!(cluster.heal().await.nodes.len(), 4);
    });
}

#[test]
fn a_holder_that_a_restore_did_without_can_still_join_it() {
    run_all(0..3, async |seed| {
        let (cluster, images) = backed_up_before_growing(seed, 3).await;
        let saved = export(&cluster, 0).await;
        restart_from(&cluster, &images[..1]).await;
        cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        sleep(seconds(5.0)).await;
        for (server, image) in images.iter().enumerate().skip(1) {
            cluster.servers[server].disk.roll_back(image);
            cluster.start(server).await;
            sleep(seconds(seed as f64)).await;
        }
        cluster.heal().await;
        assert_eq!(export(&cluster, 0).await, saved);
    });
}

#[test]
fn a_node_that_cannot_drain_gets_its_copies_back_on_a_new_disk() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let node = cluster.servers[2].address.clone();
        cluster.node(0).unwrap().order(Order::Drain { node }).await.unwrap();
        cluster.crash(2);
        cluster.servers[2].disk.wipe();
        cluster.start(2).await;
        sleep(seconds(5.0)).await;
        cluster.until("there are three copies", Cluster::is_redundant).await;
    });
}

/// The drill runs on machines 0 to 2 and has the live nodes as its seeds. With an odd seed, the live
/// cluster was founded anew after the backup.
#[test]
fn a_restore_drill_does_not_stop_the_live_cluster() {
    run_all(0..4, async |seed| {
        let (cluster, images) = backed_up_before_growing(seed, 6).await;
        if seed % 2 == 0 {
            for server in 3..6 {
                cluster.start(server).await;
            }
            cluster.until("all have joined", |status| status.nodes.len() == 6).await;
            for retired in &cluster.servers[..3] {
                let drain = Order::Drain { node: retired.address.clone() };
                cluster.node(3).unwrap().order(drain).await.unwrap();
            }
            sleep(seconds(60.0)).await;
        }
        (0..3).for_each(|server| cluster.crash(server));
        *cluster.seeds.lock() = 3..6;
        for server in 3..6 {
            cluster.crash(server);
            cluster.start(server).await;
        }
        cluster.init().await;
        sleep(seconds(10.0)).await;
        for retired in cluster.servers[..3].iter().filter(|_| seed % 2 == 0) {
            let remove = Order::Remove { node: retired.address.clone() };
            cluster.node(3).unwrap().order(remove).await.unwrap();
        }
        assert!(saves(&cluster, 4).await);

        for (server, image) in images[..3].iter().enumerate() {
            cluster.servers[server].disk.roll_back(image);
            cluster.start(server).await;
        }
        sleep(seconds(10.0)).await;
        assert_eq!(cluster.node(0).unwrap().status().await.unwrap().nodes.len(), 3);
        assert!((3..6).all(|server| cluster.node(server).unwrap().health().ready));
        assert!(saves(&cluster, 4).await);
    });
}

#[test]
fn a_cluster_that_has_just_become_whole_can_be_backed_up() {
    run_all(0..24, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.node(0).unwrap().order(Order::Backup { name: "first".into() }).await.unwrap();
    });
}

/// The third is gone. The two cannot reach each other when they get the order, and may never have.
#[test]
fn two_survivors_that_lose_touch_do_not_restore_two_clusters() {
    run_all(0..4, async |seed| {
        let (cluster, images) = backed_up_before_growing(seed, 3).await;
        let saved = export(&cluster, 0).await;
        let node = |server| cluster.node(server).unwrap();
        let first = cluster.servers[0].address.clone();
        if seed % 2 == 0 {
            cluster.net.isolate(&first);
        }
        restart_from(&cluster, &images[..2]).await;
        sleep(seconds(5.0)).await;
        cluster.net.isolate(&first);
        for server in 0..2 {
            node(server).order(Order::TrustDisk).await.unwrap();
        }
        sleep(seconds(5.0)).await;
        cluster.net.heal();
        cluster.until("it publishes", |status| status.lag_slices == 0).await;
        assert_eq!(node(0).timeline(), node(1).timeline());
        assert_eq!(export(&cluster, 0).await, saved);
    });
}

/// The fourth machine is gone. The first two cannot reach each other, and each makes a majority with
/// the third, whose folder is empty if the seed is even.
#[test]
fn a_node_in_two_majorities_lets_only_one_begin_a_restore() {
    run_all(0..4, async |seed| {
        let (cluster, clients) = under_traffic(seed, 4).await;
        clients.stop().await;
        let (images, saved) = (back_up(&cluster, "only").await, export(&cluster, 0).await);
        let control = cluster.heal().await.replicas.remove(0).wanted;
        let mut servers =
            Vec::from_iter((0..4).filter(|&it| control.contains(&cluster.servers[it].address)));
        servers.rotate_left(seed as usize / 2);
        let [a, b] = [0, 1].map(|place| &cluster.servers[servers[place]].address);
        (0..4).for_each(|server| cluster.crash(server));
        cluster.net.cut(a, b);
        cluster.net.cut(b, a);
        for &server in &servers {
            cluster.servers[server].disk.roll_back(&images[server]);
        }
        if seed % 2 == 0 {
            cluster.servers[servers[2]].disk.wipe();
        }
        for &server in &servers {
            cluster.start(server).await;
        }
        sleep(seconds(5.0)).await;
        for &server in &servers {
            let is_empty = seed % 2 == 0 && server == servers[2];
            let outcome = cluster.node(server).unwrap().order(Order::TrustDisk).await;
            assert_eq!(outcome.is_err(), is_empty);
        }
        sleep(seconds(5.0)).await;
        cluster.net.heal();
        sleep(seconds(20.0)).await;
        let timelines = Vec::from_iter(cluster.nodes().iter().map(|node| node.timeline()));
        assert!(timelines.iter().all(|it| *it == timelines[0]), "{timelines:?}");
        assert!(cluster.coordinator().is_some());
        if seed % 2 == 1 {
            cluster.until("it publishes", |status| status.lag_slices == 0).await;
            let all = cluster.nodes()[0].export(0, TIME_END_MS).await.unwrap();
            assert_eq!(all.try_fold(0, async |sum, it| Ok(sum + it.fixes.len())).await, saved);
        }
    });
}

#[test]
fn an_emptied_seed_saves_nothing_while_its_cluster_is_out_of_reach() {
    let counts = run_all(0..1, async |seed| {
        let (cluster, _) = grown(seed, 3).await;
        cluster.crash(0);
        cluster.servers[0].disk.wipe();
        cluster.net.isolate(&cluster.servers[1].address);
        cluster.net.isolate(&cluster.servers[2].address);
        cluster.start(0).await;
        sleep(seconds(30.0)).await;
        let saved = usize::from(saves(&cluster, 0).await);
        cluster.net.heal();
        sleep(seconds(30.0)).await;
        let all = cluster.node(1).unwrap().export(0, TIME_END_MS).await.unwrap();
        (saved, all.try_fold(0, async |sum, it| Ok(sum + it.fixes.len())).await.unwrap())
    });
    assert_eq!(counts[0].0, counts[0].1, "a saved position is not in the cluster");
}

#[test]
fn a_restarted_node_and_a_running_one_do_without_a_dead_third() {
    let outcomes = run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.crash(0);
        sleep(seconds(5.0)).await;
        assert!(saves(&cluster, 2).await);
        cluster.crash(1);
        cluster.start(1).await;
        sleep(seconds(60.0)).await;
        saves(&cluster, 2).await
    });
    assert_eq!(outcomes, [true], "two of three machines take no position");
}

#[test]
fn the_survivors_in_an_idle_cluster_pair_up_within_a_second() {
    let outcomes = run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let [dead, restarted, third] = [0, 1, 2].map(|it| (it + seed as usize) % 3);
        // The deaths fall in every part of a period of rest.
        sleep(seconds(30.0 + seed as f64 / 3.0)).await;
        cluster.crash(dead);
        sleep(seconds(1.0)).await;
        cluster.crash(restarted);
        cluster.start(restarted).await;
        sleep(seconds(10.0)).await;
        saves(&cluster, third).await
    });
    assert_eq!(outcomes, [true; 6]);
}
