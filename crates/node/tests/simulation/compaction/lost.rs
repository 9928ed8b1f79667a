//! Files that are damaged, lost, or only fail to be read.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::time::TIME_END_MS;
use convoy_node::RemoteStore;
use convoy_service::{ClusterStatus, Order, Service, ServiceError};
use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::{export, files_with, found, lone_with_fixes, merged, rows, shard_leader, sum};
use crate::cluster::Cluster;
use crate::losses::{back_up, restart_from, says};
use crate::runner::run_all;
use crate::seconds;

#[test]
fn a_damaged_file_never_becomes_an_object() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(70.0)).await;
        clients.stop().await;
        let (all, leader) = (export(&cluster).await.unwrap(), shard_leader(&cluster).await);
        let disk = &cluster.servers[leader].disk;
        let files = disk.files().into_keys().filter(|path| path.starts_with("data/history/1/"));
        files.for_each(|path| disk.flip_bit(&path, 20));
        let folder = cluster.charter().cluster.as_str().into();
        for _ in 0..600 {
            sleep(seconds(0.1)).await;
            for object in store.list(Some(&folder)).try_collect::<Vec<_>>().await.unwrap() {
                let Ok(file) = store.get(&object.location).await else { continue };
                let checksum = format!(".{:016x}.", xxh3_64(&file.bytes().await.unwrap()));
                assert!(object.location.as_ref().contains(&checksum), "{}", object.location);
            }
        }
        assert!(cluster.heal().await.replicas[1].history.remote_bytes > 0);
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

#[test]
fn a_file_that_fails_to_be_read_is_not_left_behind_by_a_move() {
    run_all(0..1, async |seed| {
        let cluster = lone_with_fixes(seed, 4, 300).await;
        let all = export(&cluster).await.unwrap();
        assert!(sum(&cluster.heal().await, |it| it.files) > 0);
        cluster.servers[0].disk.fail_reads_of(Some("/fixes-"));
        for server in 1..4 {
            cluster.start(server).await;
        }
        for _ in 0..40 {
            sleep(seconds(1.0)).await;
            assert!(cluster.until("it answers", |_| true).await.lost_files().is_empty());
        }
        cluster.servers[0].disk.fail_reads_of(None);
        assert!(Cluster::is_redundant(&cluster.heal().await));
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

#[test]
fn the_only_copy_of_a_file_is_kept_if_it_fails_to_be_read_as_history_takes_it_over() {
    run_all(0..1, async |seed| {
        let cluster = lone_with_fixes(seed, 1, 200).await;
        let all = export(&cluster).await.unwrap();
        assert_eq!(cluster.heal().await.replicas[1].history.files, 0);
        cluster.servers[0].disk.fail_reads_of(Some("/fixes-"));
        cluster.until("it is taken over", |status| status.replicas[1].history.files > 0).await;
        sleep(seconds(40.0)).await;
        let status = cluster.until("it answers", |_| true).await;
        assert!(status.problems.iter().any(|it| it.contains("fails to read")), "{status:?}");
        cluster.servers[0].disk.fail_reads_of(None);
        assert!(cluster.heal().await.lost_files().is_empty());
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

#[test]
fn an_object_that_is_missing_or_damaged_is_lost_until_it_is_put_back() {
    run_all(0..3, async |seed| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(90.0)).await;
        clients.stop().await;
        let all = export(&cluster).await.unwrap();
        let objects = store.list(None).try_collect::<Vec<_>>().await.unwrap();
        let is_timely = |path: &str| path.contains("/1/") && !path.contains("/late-");
        let path = &objects.iter().find(|it| is_timely(it.location.as_ref())).unwrap().location;
        let good = store.get(path).await.unwrap().bytes().await.unwrap();
        match seed {
            0 => drop(store.put(path, vec![0; good.len()].into()).await.unwrap()),
            _ => store.delete(path).await.unwrap(),
        }
        // The last is missed although nobody reads it.
        if seed < 2 {
            assert!(export(&cluster).await.is_err());
        }
        let is_named = |status: &ClusterStatus| {
            status.lost_files().iter().any(|file| path.as_ref().ends_with(&file.name))
        };
        cluster.within(seconds(if seed < 2 { 10.0 } else { 610.0 }), "it is named", is_named).await;
        let refused = cluster.node(0).unwrap().export(0, TIME_END_MS).await;
        assert!(matches!(refused, Err(ServiceError::Rejected(_))));

        store.put(path, good.into()).await.unwrap();
        cluster.within(seconds(620.0), "it is back", |status| status.lost_files().is_empty()).await;
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

#[test]
fn a_leader_with_the_wrong_store_loses_no_object_and_ends_no_erasure() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let (mut all, odd) = (export(&cluster).await.unwrap(), shard_leader(&cluster).await);
        let restart_with = async |store| {
            *cluster.servers[odd].other_store.lock() = store;
            cluster.stop(odd).await;
            cluster.start(odd).await;
        };
        restart_with(Some(super::wrong_remote())).await;
        let address = Some(&cluster.servers[odd].address);
        cluster.until("it leads", |status| status.replicas[1].leader.as_ref() == address).await;
        sleep(seconds(10.0)).await;
        let read =
            async |server| rows(cluster.node(server).unwrap().export(0, TIME_END_MS).await?).await;
        assert_eq!(read((odd + 1) % 3).await.unwrap(), all);
        assert!(matches!(read(odd).await, Err(ServiceError::Unavailable(_))));

        let vehicle = super::vehicle_of_shard_0(&all);
        cluster.node(odd).unwrap().order(Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        sleep(seconds(200.0)).await;
        let status = cluster.until("it answers", |_| true).await;
        assert!(status.lost_files().is_empty() && sum(&status, |it| it.erasures_pending) > 0);
        assert!(status.problems.iter().any(|it| it.contains("history_store")), "{status:?}");

        restart_with(None).await;
        let is_done = |status: &ClusterStatus| {
            Cluster::is_whole(status) && sum(status, |it| it.erasures_pending) == 0
        };
        cluster.within(seconds(300.0), "it is erased", is_done).await;
        sleep(seconds(100.0)).await;
        all.retain(|row| row.0 != vehicle.as_bytes());
        assert_eq!(export(&cluster).await.unwrap(), all);
        assert_eq!(files_with(vehicle.as_bytes(), &cluster, &store).await, [""; 0]);
    });
}

/// One file is in history, and the other still in the log's folder.
#[test]
fn lost_files_are_still_named_after_a_restart_and_a_reader_is_told_where_to_go_on() {
    run_all(0..1, async |seed| {
        let cluster = lone_with_fixes(seed, 1, 335).await;
        let (disk, first) = (&cluster.servers[0].disk, cluster.charter().first_slice);
        let find = |folder: &str, name: &str| {
            disk.files()
                .into_keys()
                .rfind(|it| it.starts_with(folder) && it.contains(name))
                .unwrap()
        };
        disk.flip_bit(&find("data/history/1/", "/fixes-"), 20);
        let alerts = find("data/group-0-", "/alerts-");
        disk.flip_bit(&alerts, 0);
        let slice: i64 = alerts.rsplit(['-', '.']).nth(1).unwrap().parse().unwrap();
        assert!(slice >= first && export(&cluster).await.is_err());
        let node = cluster.node(0).unwrap();
        let Err(ServiceError::Rejected(why)) = node.feed(Some(slice - 1), seconds(0.0)).await
        else {
            panic!("the file of alerts is not refused")
        };
        let after = why.rsplit(' ').next().unwrap().parse().unwrap();
        assert!(node.feed(Some(after), seconds(0.0)).await.is_ok(), "{why}");
        cluster.until("they are named", |status| status.lost_files().len() == 2).await;

        sleep(seconds(2.0)).await;
        cluster.crash(0);
        cluster.start(0).await;
        cluster.within(seconds(10.0), "they are named", |it| it.lost_files().len() == 2).await;
    });
}

#[test]
fn an_erasure_ends_without_a_lost_file_and_reaches_it_once_it_is_put_back() {
    run_all(0..1, async |seed| {
        let (cluster, clients, store) = found(seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let (mut all, path) = (export(&cluster).await.unwrap(), merged(&cluster, 0).remove(0));
        let file = cluster.servers[0].disk.mount().open(&path).unwrap();
        let good = file.read_at(0, file.size().unwrap() as usize).unwrap();
        let erased = super::vehicles_in(&good).pop_first().unwrap();
        (0..3).for_each(|server| cluster.servers[server].disk.flip_bit(&path, 20));
        assert!(export(&cluster).await.is_err());
        cluster.until("it is named", |status| status.lost_files().len() == 1).await;
        let (node, vehicle) =
            (cluster.node(1).unwrap(), String::from_utf8(erased.clone()).unwrap());
        let refused = node.export_vehicle(vehicle.as_str().into(), 0, TIME_END_MS).await;
        assert!(matches!(refused, Err(ServiceError::Rejected(_))));
        let is_elsewhere = |id: &[u8]| convoy_detect::shard_of(id, crate::cluster::SHARDS) != 0;
        let other =
            String::from_utf8_lossy(&all.iter().find(|row| is_elsewhere(&row.0)).unwrap().0);
        let its = node.export_vehicle(other.into(), 0, TIME_END_MS).await.unwrap();
        assert!(!rows(its).await.unwrap().is_empty());

        node.order(Order::Erase { vehicle }).await.unwrap();
        let is_done = |status: &ClusterStatus| {
            Cluster::is_whole(status) && sum(status, |it| it.erasures_pending) == 0
        };
        cluster.within(seconds(200.0), "it is erased", is_done).await;

        cluster.servers[1].disk.mount().create(&path).unwrap().write_at(0, &good).unwrap();
        cluster.until("it is back", |status| status.lost_files().is_empty()).await;
        all.retain(|row| row.0 != erased);
        assert_eq!(export(&cluster).await.unwrap(), all);
        sleep(seconds(200.0)).await;
        assert_eq!(files_with(&erased, &cluster, &store).await, [""; 0]);
    });
}

/// Restores a backup whose older part is past its retention by the clocks, and gives the status at the backup.
async fn restore_later(is_store_wrong: bool) -> (Arc<Cluster>, ClusterStatus) {
    let (cluster, clients, _) = found(1, 3).await;
    cluster.node(0).unwrap().order(Order::Retain { seconds: 2_400 }).await.unwrap();
    sleep(seconds(500.0)).await;
    drop(clients);
    let images = back_up(&cluster, "then").await;
    let then = cluster.heal().await;
    if is_store_wrong {
        let wrong = super::wrong_remote();
        for server in 0..3 {
            cluster.crash(server);
            *cluster.servers[server].other_store.lock() = Some(wrong.clone());
        }
        // Even the newest object is then past its period.
        sleep(seconds(300.0)).await;
    }
    sleep(seconds(300.0)).await;
    restart_from(&cluster, &images).await;
    sleep(seconds(90.0)).await;
    (cluster, then)
}

#[test]
fn a_restore_lets_go_of_what_its_originals_retention_has_deleted_and_of_little_more() {
    run_all(0..1, async |_| {
        let (cluster, then) = restore_later(false).await;
        cluster.node(0).unwrap().order(Order::Retain { seconds: 0 }).await.unwrap();
        let status = cluster.heal().await;
        assert!(status.lost_files().is_empty(), "{:?}", status.lost_files());
        // The original ran on for 150 slices, and its retention moves by 18.
        let advance = status.fixes_retained_from - then.fixes_retained_from;
        assert!((100..150 + 25).contains(&advance), "{advance}");
        assert!(!export(&cluster).await.unwrap().is_empty());
    });
}

#[test]
fn a_restore_with_the_wrong_store_deletes_nothing_more() {
    run_all(0..1, async |_| {
        let (cluster, then) = restore_later(true).await;
        let status = cluster.node(0).unwrap().status().await.unwrap();
        assert!(status.fixes_retained_from < then.fixes_retained_from + 75, "{then:?} {status:?}");
        assert!(!status.lost_files().is_empty());
    });
}

async fn restart_all_with(cluster: &Cluster, store: Option<RemoteStore>) {
    for server in 0..3 {
        *cluster.servers[server].other_store.lock() = store.clone();
        cluster.stop(server).await;
        cluster.start(server).await;
    }
}

async fn remote_bytes(cluster: &Cluster) -> u64 {
    super::sum(&cluster.node(0).unwrap().status().await.unwrap(), |it| it.remote_bytes)
}

#[test]
fn no_file_is_lost_once_a_typo_on_all_nodes_is_corrected() {
    run_all(0..1, async |_| {
        let (cluster, _clients, _) = found(1, 3).await;
        sleep(seconds(150.0)).await;
        restart_all_with(&cluster, Some(super::wrong_remote())).await;
        sleep(seconds(150.0)).await;
        let (status, before) =
            (cluster.node(0).unwrap().status().await, remote_bytes(&cluster).await);
        let problems = status.unwrap().problems.concat();
        assert!(problems.contains("is in s3://fleet/history, and none of it"), "{problems}");
        restart_all_with(&cluster, None).await;
        sleep(seconds(45.0)).await;
        assert!(cluster.heal().await.lost_files().is_empty());
        assert!(remote_bytes(&cluster).await > before);
    });
}

/// The first has been emptied, the second moved with its objects, and the third given up.
#[test]
fn uploads_go_on_to_a_store_that_is_the_same_or_has_the_objects_or_is_trusted() {
    run_all(0..3, async |case| {
        let (cluster, _clients, store) = found(1, 3).await;
        sleep(seconds(150.0)).await;
        let (same, wrong) = (super::remote(&store), super::wrong_remote());
        let next = match case {
            0 => RemoteStore { url: same.url, ..wrong },
            1 => RemoteStore { url: wrong.url, ..same },
            _ => wrong,
        };
        restart_all_with(&cluster, Some(next)).await;
        sleep(seconds(10.0)).await;
        let before = remote_bytes(&cluster).await;
        if case == 2 {
            sleep(seconds(60.0)).await;
            assert_eq!(remote_bytes(&cluster).await, before);
            cluster.node(0).unwrap().order(Order::TrustStore).await.unwrap();
        }
        sleep(seconds(60.0)).await;
        assert!(remote_bytes(&cluster).await > before);
    });
}

#[test]
fn a_store_that_is_trusted_once_more_stays_guarded_against_a_typo() {
    run_all(0..1, async |_| {
        let (cluster, _clients, _) = found(1, 3).await;
        sleep(seconds(150.0)).await;
        cluster.node(0).unwrap().order(Order::TrustStore).await.unwrap();
        restart_all_with(&cluster, Some(super::wrong_remote())).await;
        let refuses = |it: &String| it.contains("nothing is uploaded");
        cluster.until("it refuses", |status| status.problems.iter().any(refuses)).await;
    });
}

#[test]
fn a_node_that_lacks_its_clusters_store_says_so() {
    run_all(0..1, async |_| {
        let (cluster, _clients, _) = found(1, 3).await;
        sleep(seconds(150.0)).await;
        cluster.servers[1].lacks_store.store(true, Relaxed);
        cluster.stop(1).await;
        cluster.start(1).await;
        sleep(seconds(10.0)).await;
        assert!(says(&cluster, 1, "no history_store"));
    });
}

#[test]
fn a_node_that_restarts_with_the_wrong_store_is_never_whole() {
    run_all(0..1, async |_| {
        let (cluster, _clients, _) = found(1, 3).await;
        sleep(seconds(150.0)).await;
        let wrong = super::wrong_remote();
        *cluster.servers[1].other_store.lock() = Some(wrong);
        cluster.stop(1).await;
        cluster.start(1).await;
        for _ in 0..500 {
            assert!(!cluster.node(1).unwrap().health().problems.is_empty());
            sleep(seconds(0.01)).await;
        }
        assert!(says(&cluster, 1, "compare their history_store"));
    });
}

#[test]
fn an_upload_that_waits_for_a_node_with_the_wrong_store_is_a_warning() {
    run_all(0..1, async |_| {
        let (cluster, _clients, store) = found(0, 3).await;
        let restart_with = async |server: usize, objects| {
            *cluster.servers[server].other_store.lock() =
                Some(RemoteStore { objects, ..super::wrong_remote() });
            cluster.stop(server).await;
            cluster.start(server).await;
        };
        restart_with(0, store.clone()).await;
        restart_with(1, store.clone()).await;
        restart_with(2, Arc::new(InMemory::new())).await;
        sleep(seconds(150.0)).await;
        let status = cluster.node(0).unwrap().status().await.unwrap();
        let named = format!("by {};", cluster.servers[2].address);
        assert!(status.warnings.iter().any(|it| it.contains(&named)), "{:?}", status.problems);
        assert_eq!(sum(&status, |it| it.remote_bytes), 0);
        cluster.node(0).unwrap().order(Order::Backup { name: "meanwhile".into() }).await.unwrap();
        restart_with(2, store.clone()).await;
        sleep(seconds(30.0)).await;
        assert!(sum(&cluster.heal().await, |it| it.remote_bytes) > 0);
    });
}

#[test]
fn a_store_is_turned_on_node_by_node() {
    run_all(0..1, async |_| {
        let (cluster, _clients, store) = found(0, 3).await;
        sleep(seconds(100.0)).await;
        // As for `status --wait`, warnings do not count.
        let is_whole = |it: &ClusterStatus| it.problems == it.warnings && it.lag_slices <= 1;
        for server in 0..3 {
            let status = cluster.until("it is whole", is_whole).await;
            assert_eq!(sum(&status, |it| it.remote_bytes), 0);
            let remote = RemoteStore { objects: store.clone(), ..super::wrong_remote() };
            *cluster.servers[server].other_store.lock() = Some(remote);
            cluster.stop(server).await;
            cluster.start(server).await;
            sleep(seconds(90.0)).await;
        }
        assert!(sum(&cluster.heal().await, |it| it.remote_bytes) > 0);
    });
}

#[test]
fn a_cluster_with_a_damaged_object_is_whole_soon_after_a_staggered_start() {
    run_all(0..1, async |_| {
        let (cluster, clients, store) = found(1, 3).await;
        sleep(seconds(90.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let objects = store.list(None).try_collect::<Vec<_>>().await.unwrap();
        let object = objects.iter().find(|it| it.location.as_ref().contains("/1/")).unwrap();
        store.put(&object.location, vec![0; object.size as usize].into()).await.unwrap();
        assert!(export(&cluster).await.is_err());
        cluster.until("it is named", |status| !status.lost_files().is_empty()).await;
        sleep(seconds(5.0)).await;
        (0..3).for_each(|server| cluster.crash(server));
        for server in 0..3 {
            cluster.start(server).await;
            sleep(seconds(5.0)).await;
        }
        sleep(seconds(15.0)).await;
        assert!((0..3).all(|server| !says(&cluster, server, "cannot ask")));
    });
}

#[test]
fn a_leader_that_restarts_keeps_the_objects_that_an_export_holds() {
    run_all(0..1, async |_| {
        let (cluster, clients, _) = found(1, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        let (all, leader) = (export(&cluster).await.unwrap(), shard_leader(&cluster).await);
        let (node, vehicle) =
            (cluster.node((leader + 1) % 3).unwrap(), super::vehicle_of_shard_0(&all));
        let mut slow = node.export(0, TIME_END_MS).await.unwrap();
        // Only reading makes it list the first shard's objects.
        let first = slow.try_next().await.unwrap().unwrap();
        let slow = Box::pin(futures::StreamExt::chain(futures::stream::iter([Ok(first)]), slow));
        node.order(Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        sleep(seconds(45.0)).await;
        cluster.stop(leader).await;
        cluster.start(leader).await;
        sleep(seconds(120.0)).await;
        let others = |mut rows: Vec<super::Row>| {
            rows.retain(|row| row.0 != vehicle.as_bytes());
            rows
        };
        assert_eq!(others(rows(slow).await.unwrap()), others(all));
        let is_erased = |status: &ClusterStatus| sum(status, |it| it.erasures_pending) == 0;
        cluster.within(seconds(300.0), "it is erased", is_erased).await;
    });
}

/// With the second seed, the other holders restart after the death, and have only their marks.
#[test]
fn a_lost_file_does_not_keep_a_dead_holder_in_the_cluster() {
    run_all(0..2, async |seed| {
        let (cluster, path, holders) = with_history_and_a_spare(2 * seed).await;
        holders.iter().for_each(|&server| cluster.servers[server].disk.flip_bit(&path, 20));
        assert!(export(&cluster).await.is_err());
        cluster.until("it is named", |status| status.lost_files().len() == 1).await;
        sleep(seconds(5.0)).await;
        cluster.crash(holders[0]);
        sleep(seconds(70.0)).await;
        for &server in holders[1..].iter().filter(|_| seed == 1) {
            cluster.stop(server).await;
            cluster.start(server).await;
            sleep(seconds(20.0)).await;
        }
        sleep(seconds(30.0)).await;
        let remove = Order::Remove { node: cluster.servers[holders[0]].address.clone() };
        cluster.node(holders[1]).unwrap().order(remove).await.unwrap();
        assert_eq!(cluster.heal().await.lost_files().len(), 1);
    });
}

#[test]
fn a_file_that_a_dead_holder_may_have_is_not_lost() {
    run_all(0..1, async |seed| {
        let (cluster, path, holders) = with_history_and_a_spare(seed).await;
        let all = export(&cluster).await.unwrap();
        cluster.crash(holders[0]);
        holders[1..].iter().for_each(|&server| cluster.servers[server].disk.flip_bit(&path, 20));
        sleep(seconds(200.0)).await;
        assert!(cluster.until("it answers", |_| true).await.lost_files().is_empty());
        cluster.start(holders[0]).await;
        cluster.heal().await;
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

/// Four machines at rest, a merged file of the first shard, and the servers that hold it.
async fn with_history_and_a_spare(seed: u64) -> (Arc<Cluster>, String, Vec<usize>) {
    let (cluster, clients, _) = found(seed, 4).await;
    sleep(seconds(100.0)).await;
    clients.stop().await;
    sleep(seconds(150.0)).await;
    let holders = Vec::from_iter((0..4).filter(|&server| !merged(&cluster, server).is_empty()));
    let path = merged(&cluster, holders[0]).remove(0);
    (cluster, path, holders)
}

#[test]
fn a_control_log_that_starts_empty_deletes_no_object_of_its_lost_copies() {
    run_all(0..1, async |_| {
        let (cluster, _clients, store) = found(1, 6).await;
        sleep(seconds(150.0)).await;
        let folder = format!("{}/0", cluster.charter().cluster).into();
        let keys = async || -> Vec<_> {
            store.list(Some(&folder)).map_ok(|it| it.location).try_collect().await.unwrap()
        };
        let holders = cluster.heal().await.replicas.remove(0).wanted;
        let (lost, left): (Vec<_>, Vec<_>) =
            (0..6).partition(|it| holders.contains(&cluster.servers[*it].address));
        lost.iter().for_each(|server| cluster.crash(*server));
        let before = keys().await;
        assert!(!before.is_empty());
        for server in lost {
            cluster.servers[server].disk.wipe();
            cluster.start(server).await;
        }
        sleep(seconds(10.0)).await;
        let node = cluster.node(left[0]).unwrap();
        node.order(Order::StartEmpty { logs: vec!["control".into()] }).await.unwrap();
        sleep(seconds(20.0)).await;
        let mut logs = node.status().await.unwrap().replicas;
        logs.retain(|log| log.leader.is_none());
        if !logs.is_empty() {
            let logs = logs.into_iter().map(|log| log.name).collect();
            node.order(Order::StartEmpty { logs }).await.unwrap();
        }
        // A sweep comes at each restart, once exports have had time to say what they hold.
        sleep(seconds(200.0)).await;
        restart_all_with(&cluster, None).await;
        sleep(seconds(60.0)).await;
        let after = keys().await;
        assert!(after.len() > before.len() && before.iter().all(|key| after.contains(key)));
    });
}
