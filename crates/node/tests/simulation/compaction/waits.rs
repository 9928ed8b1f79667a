//! Slow stores, hung disks, slow readers and late calls.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_net::Handler;
use convoy_node::Node;
use convoy_service::{Append, Ledger, LedgerEntry, LedgerQuery, Order, Service, ServiceError};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{export, found, rows, sum, vehicle_of_shard_0};
use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

/// A node, with every call that it has been sent.
struct Overheard(Arc<Node>, Mutex<Vec<(Bytes, Bytes)>>);

#[async_trait]
impl Handler for Overheard {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        self.1.lock().push((head.clone(), body.clone()));
        self.0.handle(head, body).await
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.0.hear(head, body);
    }
}

#[test]
fn calls_that_arrive_again_long_after_an_erasure_change_no_export() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(2 * seed, 3).await;
        sleep(seconds(30.0)).await;
        let vehicle = vehicle_of_shard_0(&export(&cluster).await.unwrap());
        let nodes =
            cluster.nodes().into_iter().map(|node| Arc::new(Overheard(node, <_>::default())));
        let nodes = Vec::from_iter(nodes);
        for (server, node) in cluster.servers.iter().zip(&nodes) {
            cluster.net.serve(&server.address, node.clone());
        }
        nodes[0].0.order(Order::Erase { vehicle: vehicle.clone() }).await.unwrap();
        sleep(seconds(2.0)).await;
        let calls = Vec::from_iter(nodes.iter().map(|node| node.1.lock().clone()));
        sleep(seconds(10.0)).await;
        clients.stop().await;
        let all = export(&cluster).await.unwrap();
        assert!(all.iter().any(|row| row.0 == vehicle.as_bytes()));
        for (node, calls) in nodes.iter().zip(calls) {
            let again = calls.into_iter().map(|(head, body)| node.0.handle(head, body));
            timeout(seconds(10.0), futures::future::join_all(again)).await.ok();
        }
        cluster.heal().await;
        assert_eq!(export(&cluster).await.unwrap(), all);
    });
}

#[test]
fn one_hung_disk_holds_up_no_export_and_no_retention_elsewhere() {
    run_all(0..1, async |seed| {
        let (cluster, _clients, _) = found(seed, 5).await;
        sleep(seconds(100.0)).await;
        let (until_ms, status) = (cluster.now_ms() - 20_000, cluster.heal().await);
        let read = async |node: &Node| rows(node.export(0, until_ms).await?).await;
        let all = read(&cluster.node(0).unwrap()).await.unwrap();
        let first = &status.replicas[1].wanted[0];
        let hung = cluster.servers.iter().position(|server| server.address == *first).unwrap();
        cluster.servers[hung].disk.set_delay(seconds(1e6)..=seconds(1e6));
        let healthy = Vec::from_iter((0..5).filter(|server| *server != hung));
        for &server in &healthy {
            let node = cluster.node(server).unwrap();
            assert_eq!(timeout(seconds(30.0), read(&node)).await.unwrap().unwrap(), all);
        }
        cluster.node(healthy[0]).unwrap().order(Order::Retain { seconds: 600 }).await.unwrap();
        let old = super::merged(&cluster, hung).remove(0);
        sleep(seconds(250.0)).await;
        assert!(healthy.iter().all(|server| !super::merged(&cluster, *server).contains(&old)));
    });
}

#[test]
fn a_silent_store_holds_up_no_live_groups() {
    run_all(0..1, async |_| {
        let (cluster, _clients, store) = found(1, 3).await;
        sleep(seconds(200.0)).await;
        assert!(cluster.heal().await.replicas[0].history.remote_bytes > 0);
        store.config_mut(|config| config.wait_get_per_call = seconds(1e6));
        let (node, first) = (cluster.node(0).unwrap(), cluster.charter().first_slice);
        let live = async {
            sleep(seconds(1.0)).await;
            timeout(seconds(0.5), node.groups(None)).await.unwrap().unwrap();
        };
        assert!(tokio::join!(node.groups(Some(first + 1)), live).0.is_err());
    });
}

#[test]
fn a_ledger_in_a_slow_store_is_read_whole_in_short_pages() {
    run_all(0..1, async |_| {
        let (cluster, _clients, store) = found(1, 3).await;
        let node = cluster.node(0).unwrap();
        for _ in 0..12 {
            let entries = vec![LedgerEntry { hour: Some(1), key: "a".into(), value: "b".into() }];
            let append = Append { ledger: Ledger::Meetings, if_last: None, entries };
            node.append(Vec::new(), append).await.unwrap();
            sleep(seconds(36.0)).await;
        }
        store.config_mut(|config| config.wait_get_per_call = seconds(0.4));
        let (mut numbers, mut after) = (Vec::new(), 0);
        while after < 12 {
            let page = node.ledger(LedgerQuery::after(Ledger::Meetings, after)).await.unwrap();
            assert!(page.through > after);
            numbers.extend(page.entries.iter().map(|(number, _)| *number));
            after = page.through;
        }
        assert_eq!(numbers, Vec::from_iter(1..=12));
    });
}

#[test]
fn retention_waits_for_an_export_that_is_under_way_and_no_longer() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(seed, 4).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        let (all, node) = (export(&cluster).await.unwrap(), cluster.node(3).unwrap());
        let mut slow = node.export(0, TIME_END_MS).await.unwrap();
        let first = slow.next().await;
        node.order(Order::RetainFixes { seconds: 600 }).await.unwrap();
        sleep(seconds(250.0)).await;
        assert_eq!(export(&cluster).await.unwrap(), []);
        assert_eq!(rows(futures::stream::iter(first).chain(slow).boxed()).await.unwrap(), all);
        let is_gone = |status: &convoy_service::ClusterStatus| {
            sum(status, |it| it.files) == status.replicas[0].history.files
        };
        cluster.within(seconds(30.0), "they are deleted", is_gone).await;
    });
}

/// An export with late fixes opens two streams, and has repeats twice if the second begins earlier.
#[test]
fn an_export_that_cannot_ask_the_coordinator_begins_no_earlier_than_the_one_before() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        let own = (cluster.coordinator().unwrap() + 1) % 3;
        let node = cluster.node(own).unwrap();
        let mut keeps_expired_files = node.export(0, TIME_END_MS).await.unwrap();
        keeps_expired_files.next().await;
        node.order(Order::RetainFixes { seconds: 600 }).await.unwrap();
        sleep(seconds(250.0)).await;
        assert_eq!(rows(node.export(0, TIME_END_MS).await.unwrap()).await.unwrap(), []);
        let address = |at: usize| &cluster.servers[at].address;
        (0..3).filter(|at| *at != own).for_each(|at| cluster.net.cut(address(own), address(at)));
        let mend = async {
            sleep(seconds(1.5)).await;
            cluster.net.heal();
        };
        let (unadvised, ()) = tokio::join!(node.export(0, TIME_END_MS), mend);
        assert_eq!(rows(unadvised.unwrap()).await.unwrap().len(), 0);
    });
}

/// With an odd seed, the exporter is cut off for the order.
#[test]
fn an_export_that_is_under_way_gives_no_fix_once_its_erasure_is_answered() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(2 * seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        let all = export(&cluster).await.unwrap();
        let mut slow = cluster.node(2).unwrap().export(0, TIME_END_MS).await.unwrap();
        let first = rows(futures::stream::iter(slow.next().await).boxed()).await.unwrap();
        let mut rest =
            Vec::from_iter(all.into_iter().filter(|it| first.binary_search(it).is_err()));
        let vehicle = vehicle_of_shard_0(&rest);
        rest.retain(|row| row.0 != vehicle.as_bytes());
        if seed == 1 {
            cluster.net.isolate(&cluster.servers[2].address);
            sleep(seconds(10.0)).await;
        }
        cluster.node(0).unwrap().order(Order::Erase { vehicle }).await.unwrap();
        cluster.net.heal();
        let given = rows(slow).await.unwrap();
        assert!(given == rest, "{} rows for {}", given.len(), rest.len());
    });
}

#[test]
fn an_export_whose_leases_have_lapsed_fails_instead_of_ending_short() {
    run_all(0..2, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        let leader = super::shard_leader(&cluster).await;
        let (exporter, other) = ((leader + 1) % 3, (leader + 2) % 3);
        let unread = cluster.node(exporter).unwrap().export(0, TIME_END_MS).await.unwrap();
        let order = Order::RetainFixes { seconds: 600 };
        cluster.node(other).unwrap().order(order).await.unwrap();
        cluster.net.isolate(&cluster.servers[exporter].address);
        sleep(seconds(300.0)).await;
        cluster.net.heal();
        cluster.heal().await;
        if seed == 1 {
            cluster.stop(leader).await;
            cluster.start(leader).await;
            sleep(seconds(20.0)).await;
        }
        let answer = rows(unread).await.map(|rows| rows.len());
        assert!(matches!(answer, Err(ServiceError::Rejected(_))), "{answer:?}");
        assert_eq!(export(&cluster).await.unwrap(), []);
    });
}

#[test]
fn an_export_holds_retention_back_through_restarts_of_a_shards_leader() {
    run_all(0..1, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        let (all, leader) = (export(&cluster).await.unwrap(), super::shard_leader(&cluster).await);
        let node = cluster.node((leader + 1) % 3).unwrap();
        let unread = node.export(0, TIME_END_MS).await.unwrap();
        node.order(Order::RetainFixes { seconds: 600 }).await.unwrap();
        sleep(seconds(150.0)).await;
        // Expiry takes effect at a checkpoint, which only some of the restarts come just before.
        for _ in 0..8 {
            cluster.stop(leader).await;
            cluster.start(leader).await;
            sleep(seconds(23.0)).await;
        }
        assert_eq!(rows(unread).await.unwrap(), all);
    });
}

#[test]
fn the_groups_of_the_oldest_slice_are_found_as_retention_moves_on() {
    run_all(0..1, async |seed| {
        let (cluster, _clients, _) = found(seed, 3).await;
        let node = cluster.node(0).unwrap();
        node.order(Order::Retain { seconds: 600 }).await.unwrap();
        let mut oldest = cluster.charter().first_slice;
        for _ in 0..3 {
            let moved = cluster.within(seconds(250.0), "it moves", |it| it.retained_from > oldest);
            oldest = moved.await.retained_from;
            node.groups(Some(oldest)).await.unwrap();
        }
    });
}

#[test]
fn no_cache_outlasts_the_retention_of_alerts() {
    run_all(0..1, async |seed| {
        let (cluster, clients, _) = found(seed, 3).await;
        let (node, first) = (cluster.node(0).unwrap(), cluster.charter().first_slice);
        node.order(Order::Retain { seconds: 600 }).await.unwrap();
        let (mut after, mut last_with_events) = (first, first);
        let mut follow_until = async |until_ms| {
            while cluster.now_ms() < until_ms {
                let page = node.feed(Some(after), seconds(5.0)).await.unwrap();
                last_with_events = page.slices.last().map_or(last_with_events, |it| it.slice);
                after = page.through;
            }
            last_with_events
        };
        let slice = follow_until(cluster.now_ms() + 300_000).await;
        node.groups(Some(slice)).await.unwrap();
        let stopped = tokio::spawn(clients.stop());
        let last = follow_until(cluster.now_ms() + 3_000_000).await;
        stopped.await.unwrap();
        assert!(last > first && cluster.heal().await.retained_from > last);
        let feed = node.feed(Some(last - 1), seconds(0.0)).await.map(drop);
        for answer in [feed, node.groups(Some(slice)).await.map(drop)] {
            assert!(matches!(answer, Err(ServiceError::NotFound(_))), "{answer:?}");
        }
    });
}

#[test]
fn an_erasure_after_the_clocks_have_stepped_back_takes_no_later_fix() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let node = cluster.node(0).unwrap();
        let set_clocks = |error_ms| {
            cluster.servers.iter().for_each(|it| it.clock_error_ms.store(error_ms, Relaxed));
            sleep(seconds(1.0))
        };
        let save = async || {
            let (mut batch, time_ms) = (FixBatch::default(), node.now_ms());
            batch.push(b"truck", &Fix::new(time_ms, Point::from_degrees(50.0, 8.0))).unwrap();
            assert_eq!(node.ingest("", batch).await.verdicts, [Verdict::Saved]);
            time_ms
        };
        cluster.servers.iter().for_each(|it| it.kernel.is_synchronized.store(true, Relaxed));
        set_clocks(2_500).await;
        save().await;
        set_clocks(0).await;
        node.order(Order::Erase { vehicle: "truck".into() }).await.unwrap();
        let later_ms = save().await;
        let times_ms = export(&cluster).await.unwrap().into_iter().map(|row| row.1);
        assert_eq!(Vec::from_iter(times_ms), [later_ms]);
    });
}

/// No fix comes between the orders, and two of the five must be for one shard.
#[test]
fn status_shows_each_erasure_as_soon_as_it_is_answered() {
    run_all(0..1, async |seed| {
        let cluster = super::lone_with_fixes(seed, 1, 30).await;
        let node = cluster.node(0).unwrap();
        let pending =
            |status: &convoy_service::ClusterStatus| sum(status, |it| it.erasures_pending);
        for vehicle in 0..5 {
            node.order(Order::Erase { vehicle: format!("v{vehicle}") }).await.unwrap();
            assert_eq!(pending(&node.status().await.unwrap()), 1, "v{vehicle}");
            cluster.within(seconds(300.0), "it is erased", |status| pending(status) == 0).await;
        }
    });
}
