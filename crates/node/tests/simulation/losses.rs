//! What three copies cannot mend: files that no copy has, and restores from backups.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use convoy_core::Vehicle;
use convoy_core::time::TIME_END_MS;
use convoy_service::{Order, Service, ServiceError};
pub use convoy_simulation::backups::*;
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

pub async fn under_traffic(seed: u64, machines: usize) -> (Arc<Cluster>, Clients) {
    let cluster = Cluster::found(seed, machines).await;
    let clients = Clients::start(&cluster, seed);
    sleep(seconds(40.0)).await;
    (cluster, clients)
}

pub fn says(cluster: &Cluster, server: usize, words: &str) -> bool {
    cluster.node(server).unwrap().health().problems.iter().any(|problem| problem.contains(words))
}

pub async fn export(cluster: &Cluster, from_ms: i64) -> convoy_service::Result<usize> {
    let batches = cluster.node(0).unwrap().export(from_ms, TIME_END_MS).await?;
    batches.try_fold(0, async |sum, batch| Ok(sum + batch.fixes.len())).await
}

#[test]
fn a_restore_waits_until_every_folder_is_of_one_backup() {
    run_all(0..3, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        let older = back_up(&cluster, "older").await;
        sleep(seconds(10.0)).await;
        clients.stop().await;
        let (wanted, saved) = (back_up(&cluster, "wanted").await, export(&cluster, 0).await);
        let (stray, complaint) = match seed {
            0 => (older[2].clone(), "machine2:1 has a folder from another backup, older"),
            1 => (cluster.servers[2].disk.image(), "machine2:1 was not restored"),
            // It is of the right backup, but from an earlier restore, and has run since.
            _ => {
                restart_from(&cluster, &wanted).await;
                cluster.heal().await;
                (cluster.servers[2].disk.image(), "machine2:1 was not restored")
            }
        };
        restart_from(&cluster, [&wanted[0], &wanted[1], &stray]).await;
        sleep(seconds(20.0)).await;
        assert_eq!(cluster.coordinator(), None);
        assert!(says(&cluster, 0, complaint) && says(&cluster, 1, complaint));

        cluster.crash(2);
        cluster.servers[2].disk.roll_back(&wanted[2]);
        cluster.start(2).await;
        cluster.heal().await;
        assert_eq!(export(&cluster, 0).await, saved);
        // The check is made once: a later restart needs no more nodes than any other.
        cluster.crash(0);
        cluster.start(0).await;
        cluster.heal().await;
    });
}

#[test]
fn a_restore_can_do_without_one_folder() {
    run_all(0..2, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        clients.stop().await;
        let (images, saved) = (back_up(&cluster, "only").await, export(&cluster, 0).await);
        restart_from(&cluster, &images[..2]).await;
        sleep(seconds(5.0)).await;
        if seed == 1 {
            for node in cluster.nodes() {
                node.order(Order::TrustDisk).await.unwrap();
            }
            cluster.until("it publishes", |status| status.lag_slices == 0).await;
        }
        cluster.servers[2].disk.wipe();
        cluster.start(2).await;
        sleep(seconds(5.0)).await;
        for server in (0..2).filter(|_| seed == 0) {
            assert!(says(&cluster, server, "trust-disk"));
            cluster.node(server).unwrap().order(Order::TrustDisk).await.unwrap();
        }
        cluster.heal().await;
        assert_eq!(export(&cluster, 0).await, saved);
    });
}

#[test]
fn a_node_that_joined_after_the_backup_cannot_bring_its_data_into_the_restore() {
    run_all(0..3, async |seed| {
        let (cluster, clients) = under_traffic(seed, 4).await;
        let (node, late) = (cluster.node(0).unwrap(), cluster.servers[3].address.clone());
        node.order(Order::Drain { node: late.clone() }).await.unwrap();
        sleep(seconds(20.0)).await;
        cluster.stop(3).await;
        sleep(seconds(3.0)).await;
        node.order(Order::Remove { node: late }).await.unwrap();
        clients.stop().await;
        cluster.servers[3].disk.wipe();
        cluster.servers[3].disk.mount().create_folder("backups/before/data").unwrap();
        let (images, saved) = (back_up(&cluster, "before").await, export(&cluster, 0).await);
        cluster.start(3).await;
        let clients = Clients::start(&cluster, seed + 100);
        sleep(seconds(60.0)).await;
        clients.stop().await;

        let unrestored = cluster.servers[3].disk.image();
        restart_from(&cluster, images[..3].iter().chain([&unrestored])).await;
        assert_eq!(cluster.heal().await.nodes.len(), 3);
        assert_eq!(export(&cluster, 0).await, saved);
        assert!(!cluster.node(3).unwrap().health().ready);
    });
}

/// The paths of shard 0's files of fixes on a server, oldest first.
fn archive(cluster: &Cluster, server: usize) -> Vec<String> {
    let paths = cluster.servers[server].disk.files().into_keys();
    paths.filter(|path| path.starts_with("data/group-1-") && path.contains("fixes-")).collect()
}

fn damage_everywhere(cluster: &Cluster, path: &str) {
    cluster.servers.iter().for_each(|server| server.disk.flip_bit(path, 20));
}

/// The first reads leave each node knowing where the files' blocks lie.
#[test]
fn a_young_file_that_is_damaged_after_a_read_gives_the_same_track_and_is_repaired() {
    run_all(0..2, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        clients.stop().await;
        let node = cluster.node(0).unwrap();
        let first = node.export(0, TIME_END_MS).await.unwrap().try_next().await.unwrap().unwrap();
        let vehicle = Vehicle::from_utf8_lossy(first.iter().next().unwrap().0);
        let track = async || {
            let batches = node.export_vehicle(vehicle.clone(), 0, TIME_END_MS).await.unwrap();
            let batches: Vec<_> = batches.try_collect().await.unwrap();
            Vec::from_iter(batches.iter().flat_map(|it| it.iter().map(|row| (row.1, row.2))))
        };
        let (whole, disk) = (track().await, &cluster.servers[0].disk);
        let read = |path: &String| {
            let file = disk.mount().open(path).unwrap();
            file.read_at(0, file.size().unwrap() as usize).unwrap()
        };
        disk.take_opened();
        assert_eq!(track().await, whole);
        let young =
            Vec::from_iter(disk.take_opened().into_iter().filter(|it| it.0.contains("/fixes-")));
        let good = Vec::from_iter(young.iter().map(|it| read(&it.0)));
        assert!(!young.is_empty());
        young.iter().for_each(|(path, length)| disk.flip_bit(path, length / 2));
        assert_eq!(track().await, whole);
        assert!(young.iter().map(|it| read(&it.0)).eq(good));
    });
}

#[test]
fn a_copy_whose_damaged_file_has_expired_elsewhere_is_rebuilt() {
    run_all(0..3, async |seed| {
        let (cluster, _clients) = under_traffic(seed, 3).await;
        cluster.node(0).unwrap().order(Order::Retain { seconds: 600 }).await.unwrap();
        cluster.crash(2);
        let damaged = archive(&cluster, 2).pop().unwrap();
        cluster.servers[2].disk.flip_bit(&damaged, 20);
        sleep(seconds(200.0)).await;
        assert!(!archive(&cluster, 0).contains(&damaged));
        cluster.start(2).await;
        let status = cluster.heal().await;
        assert!(Cluster::is_redundant(&status) && status.lost_files().is_empty(), "{status:?}");
    });
}

#[test]
fn a_file_that_every_copy_has_lost_is_named_and_holds_up_no_alert() {
    run_all(0..4, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        let lost = archive(&cluster, 0).pop().unwrap();
        damage_everywhere(&cluster, &lost);
        cluster.crash(2);
        // With a new disk, it is the leader's checkpoint that needs the file.
        if seed % 2 == 1 {
            cluster.servers[2].disk.wipe();
        }
        cluster.start(2).await;
        assert!(Cluster::is_redundant(&cluster.heal().await));
        let record = clients.stop().await;
        let settings = cluster.charter().settings;
        let waits = record.lock().seen_ms.clone().into_iter();
        assert!(waits.map(|(slice, ms)| ms - settings.close_of(slice)).max() < Some(10_000));

        let Err(ServiceError::Rejected(why)) = export(&cluster, 0).await else { panic!() };
        assert!(why.contains("shard-0") && why.contains("fixes received from 20"), "{why}");
        let status = cluster.heal().await;
        let [file] = status.lost_files()[..] else { panic!("{status:?}") };
        assert!(lost.ends_with(&file.name));
        assert!(export(&cluster, file.received_ms.unwrap().1 + 1).await.unwrap() > 0);
    });
}

#[test]
fn copies_that_all_need_a_lost_file_say_so_and_go_on_once_it_is_put_back() {
    run_all(0..3, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        (0..3).for_each(|server| cluster.crash(server));
        let lost = archive(&cluster, 0).pop().unwrap();
        let disk = cluster.servers[0].disk.mount();
        disk.link(&lost, "spare").unwrap();
        for server in 0..3 {
            if archive(&cluster, server).contains(&lost) {
                cluster.servers[server].disk.flip_bit(&lost, 20);
            }
            cluster.start(server).await;
        }
        sleep(seconds(30.0)).await;
        let name = lost.rsplit('/').next().unwrap();
        assert!(says(&cluster, 0, name) && says(&cluster, 0, "fixes received from 20"));

        disk.rename("spare", &lost).unwrap();
        assert!(cluster.heal().await.lost_files().is_empty());
        promises::check(&cluster, clients).await;
    });
}

#[test]
#[should_panic(expected = "H14")]
fn open_h14_an_operator_can_give_up_a_recent_file_that_all_copies_need() {
    static GOES_ON: AtomicBool = AtomicBool::new(false);
    run_all(0..1, async |seed| {
        let (cluster, _clients) = under_traffic(seed, 3).await;
        (0..3).for_each(|server| cluster.crash(server));
        damage_everywhere(&cluster, &archive(&cluster, 0).pop().unwrap());
        for server in 0..3 {
            cluster.start(server).await;
            cluster.node(server).unwrap().order(Order::TrustDisk).await.unwrap();
        }
        sleep(seconds(30.0)).await;
        GOES_ON.store(cluster.node(0).unwrap().status().await.unwrap().lag_slices < 3, Relaxed);
    });
    assert!(GOES_ON.load(Relaxed), "H14: no slice is published");
}

/// The first to give up answers its leader while it holds nothing, and so seems to make a majority.
#[test]
fn only_one_copy_at_a_time_gives_up_its_log_for_a_lost_file() {
    run_all(0..8, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        let leader = cluster.heal().await.replicas.remove(1).leader.unwrap();
        let leader = cluster.servers.iter().position(|server| server.address == leader).unwrap();
        let (first, second) = ((leader + 1) % 3, (leader + 2) % 3);
        let has_its_log = |server: usize| {
            cluster.servers[server].disk.files().contains_key("data/group-1-0/manifest")
        };
        let lost = archive(&cluster, leader).pop().unwrap();
        let disk = cluster.servers[leader].disk.mount();
        disk.link(&lost, "spare").unwrap();
        damage_everywhere(&cluster, &lost);
        cluster.crash(first);
        cluster.start(first).await;
        while has_its_log(first) {
            sleep(seconds(0.001)).await;
        }
        // It is slow to take the leader's checkpoint, as it would be with a long history.
        cluster.servers[first].disk.set_delay(seconds(0.2)..=seconds(0.2));
        sleep(seconds(10.0 + seed as f64)).await;
        cluster.crash(second);
        cluster.start(second).await;
        for _ in 0..6_000 {
            sleep(seconds(0.01)).await;
            assert!(has_its_log(second) || has_its_log(first));
        }

        cluster.servers[first].disk.set_delay(seconds(0.001)..=seconds(0.003));
        disk.rename("spare", &lost).unwrap();
        sleep(seconds(15.0)).await;
        promises::check(&cluster, clients).await;
    });
}
