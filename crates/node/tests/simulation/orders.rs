//! Orders and destinations whose call or answer is held up between a gateway and the coordinator.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_core::{Point, RouteInput};
use convoy_net::Handler;
use convoy_node::Node;
use convoy_service::{Append, Ledger, LedgerEntry, LedgerQuery, Order, Service, ServiceError};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

const ORDER_TAG: u8 = 4;

/// A coordinator that carries out the first order about `address`, and holds the answer back.
struct Mute {
    node: Arc<Node>,
    address: String,
    has_obeyed: AtomicBool,
}

#[async_trait]
impl Handler for Mute {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        let is_order = head[0] == ORDER_TAG
            && head.windows(self.address.len()).any(|it| it == self.address.as_bytes());
        let reply = self.node.handle(head, body).await;
        if is_order && !self.has_obeyed.swap(true, Relaxed) {
            sleep(seconds(60.0)).await;
        }
        reply
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.node.hear(head, body);
    }
}

/// Gives an order about the fourth server through a node that is not the coordinator. Once it has been
/// carried out, `mishap` is called with the coordinator and that node. It is mended after the answer.
async fn order_unanswered(
    cluster: &Cluster,
    order: Order,
    mishap: impl AsyncFnOnce(usize, usize),
) -> Result<(), ServiceError> {
    let coordinator = cluster.coordinator().unwrap();
    let gateway = (coordinator + 1) % 3;
    let (node, address) = (cluster.node(coordinator).unwrap(), cluster.servers[3].address.clone());
    let mute = Arc::new(Mute { node, address, has_obeyed: AtomicBool::new(false) });
    cluster.net.serve(&cluster.servers[coordinator].address, mute.clone());
    let befall = async {
        while !mute.has_obeyed.load(Relaxed) {
            sleep(seconds(0.01)).await;
        }
        mishap(coordinator, gateway).await;
    };
    let node = cluster.node(gateway).unwrap();
    let (answer, ()) = tokio::join!(node.order(order), befall);
    cluster.net.heal();
    if cluster.node(coordinator).is_none() {
        cluster.start(coordinator).await;
    }
    answer
}

#[test]
fn a_removal_whose_answer_is_lost_is_not_refused() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        let (node, address) = (cluster.node(0).unwrap(), |at: usize| &cluster.servers[at].address);
        node.order(Order::Drain { node: address(3).clone() }).await.unwrap();
        sleep(seconds(30.0)).await;
        cluster.stop(3).await;
        sleep(seconds(10.0)).await;
        let remove = || Order::Remove { node: address(3).clone() };
        let mishap = async |coordinator, gateway| match seed % 2 {
            0 => cluster.net.cut(address(coordinator), address(gateway)),
            _ => cluster.crash(coordinator),
        };
        order_unanswered(&cluster, remove(), mishap).await.unwrap();
        assert_eq!(cluster.heal().await.nodes.len(), 3);
        let again = cluster.node(0).unwrap().order(remove()).await;
        assert!(matches!(again, Err(ServiceError::NotFound(_))), "{again:?}");
    });
}

#[test]
fn an_order_whose_answer_is_lost_does_not_undo_a_later_one() {
    drain_after_unanswered_undrain(false);
}

#[test]
fn an_order_whose_coordinator_dies_does_not_undo_a_later_one() {
    drain_after_unanswered_undrain(true);
}

fn drain_after_unanswered_undrain(coordinator_dies: bool) {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        sleep(seconds(30.0)).await;
        let address = |at: usize| cluster.servers[at].address.clone();
        let mishap = async |coordinator, gateway| {
            let drain = Order::Drain { node: address(3) };
            cluster.node(coordinator).unwrap().order(drain).await.unwrap();
            if coordinator_dies {
                cluster.crash(coordinator);
            } else {
                cluster.net.cut(&address(coordinator), &address(gateway));
            }
        };
        order_unanswered(&cluster, Order::Undrain { node: address(3) }, mishap).await.unwrap();
        cluster.heal().await;
        sleep(seconds(30.0)).await;
        let replicas = cluster.heal().await.replicas;
        assert!(replicas.iter().all(|group| !group.wanted.contains(&address(3))));
    });
}

#[test]
fn an_order_that_its_client_repeats_through_another_node_does_not_undo_a_later_one() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let retain = async |server, seconds, key: &[u8]| {
            cluster.node(server).unwrap().order_once(Order::Retain { seconds }, key).await.unwrap();
            cluster.heal().await.retention_s
        };
        assert_eq!(retain(0, 600, b"first").await, 600);
        assert_eq!(retain(1, 0, b"second").await, 0);
        // Long enough for a checkpoint.
        sleep(seconds(150.0)).await;
        (0..3).for_each(|server| cluster.crash(server));
        for server in 0..3 {
            cluster.start(server).await;
        }
        cluster.heal().await;
        assert_eq!(retain(2, 600, b"first").await, 0);
        assert_eq!(retain(2, 900, b"first").await, 900);
    });
}

/// It does so when a node with a right clock dies, and leaves one that is a little slow.
#[test]
fn a_setting_is_kept_by_the_next_order_although_the_time_steps_back() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(30.0)).await;
        let node = cluster.node(cluster.coordinator().unwrap()).unwrap();
        let set = async |name: &str, value| {
            let order = Order::Set { values: [(name.into(), value)].into(), from_slice: None };
            node.order(order).await.unwrap();
        };
        // A slice that is settled would show that it has closed.
        cluster.servers.iter().for_each(|it| *it.job_delay.lock() = seconds(0.5));
        let closed = || cluster.charter().settings.closed_at(node.now_ms());
        let before = closed();
        while closed() == before {
            sleep(seconds(0.01)).await;
        }
        sleep(seconds(0.03)).await;
        set("radius_m", 80.0).await;
        cluster.servers.iter().for_each(|it| it.clock_error_ms.store(-950, Relaxed));
        sleep(seconds(0.6)).await;
        set("group_size", 7.0).await;
        cluster.servers.iter().for_each(|it| *it.job_delay.lock() = seconds(0.0));
        let settings = cluster.heal().await.charter.at(before + 4).settings;
        assert_eq!((settings.radius_m, settings.group_size), (80.0, 7));
    });
}

/// The first order's slice is one that it gets by itself if the clocks then step back.
#[test]
fn a_setting_that_is_due_later_is_kept_by_an_order_without_a_slice() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let node = cluster.node(0).unwrap();
        let set = async |values: &[(&str, f64)], from_slice| {
            let values = values.iter().map(|&(name, value)| (name.into(), value)).collect();
            node.order(Order::Set { values, from_slice }).await.unwrap();
        };
        let later = cluster.charter().settings.closed_at(cluster.now_ms()) + 10;
        set(&[("radius_m", 80.0), ("group_size", 6.0)], Some(later)).await;
        set(&[("group_size", 7.0)], None).await;
        let charter = cluster.heal().await.charter;
        let held = [later - 1, later].map(|slice| charter.at(slice).settings);
        assert_eq!(held.map(|it| (it.radius_m, it.group_size)), [(60.0, 7), (80.0, 7)]);
    });
}

#[test]
fn a_coordinator_that_has_just_started_does_not_date_a_setting_by_its_own_clock() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        (0..3).for_each(|server| cluster.crash(server));
        for server in 0..3 {
            cluster.start(server).await;
        }
        while cluster.coordinator().is_none() {
            sleep(seconds(0.001)).await;
        }
        let coordinator = cluster.coordinator().unwrap();
        cluster.servers[coordinator].clock_error_ms.store(3_600_000, Relaxed);
        let order = Order::Set { values: [("radius_m".into(), 80.0)].into(), from_slice: None };
        cluster.node(coordinator).unwrap().order(order).await.unwrap();
        let closed = cluster.charter().settings.closed_at(cluster.now_ms());
        cluster.servers[coordinator].clock_error_ms.store(0, Relaxed);
        assert_eq!(cluster.heal().await.charter.at(closed + 3).settings.radius_m, 80.0);
    });
}

/// A coordinator that is handed the first call about `truck` only 20 s after it came.
struct Tardy {
    node: Arc<Node>,
    has_held: AtomicBool,
}

#[async_trait]
impl Handler for Tardy {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        let is_it = head[0] != convoy_replica::CALL_TAG && body.windows(5).any(|it| it == b"truck");
        if !is_it || self.has_held.swap(true, Relaxed) {
            return self.node.handle(head, body).await;
        }
        let node = self.node.clone();
        let late = async move {
            sleep(seconds(20.0)).await;
            node.handle(head, body).await
        };
        tokio::spawn(late).await.unwrap()
    }

    fn hear(&self, head: Bytes, body: Bytes) {
        self.node.hear(head, body);
    }
}

#[test]
fn a_destination_that_comes_late_does_not_undo_a_later_one() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(30.0)).await;
        let coordinator = cluster.coordinator().unwrap();
        let tardy = Tardy { node: cluster.node(coordinator).unwrap(), has_held: false.into() };
        cluster.net.serve(&cluster.servers[coordinator].address, Arc::new(tardy));
        let to = |lat_e7| RouteInput::Destination {
            vehicle: "truck".into(),
            to: Some(Point { lat_e7, lon_e7: 1 }),
        };
        let node = |offset| cluster.node((coordinator + offset) % 3).unwrap();
        node(1).add_route_inputs(vec![to(1)]).await.unwrap_err();
        node(2).add_route_inputs(vec![to(1)]).await.unwrap();
        node(2).add_route_inputs(vec![to(2)]).await.unwrap();
        sleep(seconds(30.0)).await;
        let taken = node(0).route_inputs(0).await.unwrap();
        assert_eq!(Vec::from_iter(taken.inputs.into_iter().map(|it| it.1)), [to(1), to(2)]);
        if let Some(next) = taken.next {
            assert!(node(0).route_inputs(next).await.unwrap().inputs.is_empty());
        }
        // Those that are still awaited all get their turns.
        let rivals = (0..9).map(async |n| node(n).add_route_inputs(vec![to(n as i32)]).await);
        futures::future::try_join_all(rivals).await.unwrap();
    });
}

#[test]
fn a_tenant_that_floods_the_destinations_leaves_the_queue_to_others() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(30.0)).await;
        let declare = async |prefix: &str, count: u32, is_firm| {
            let to = Some(Point { lat_e7: 1, lon_e7: 1 });
            let all = (0..count)
                .map(|it| RouteInput::declaring(format!("{prefix}{it}").into(), to, is_firm));
            cluster.node(0).unwrap().add_route_inputs(all.collect()).await
        };
        while declare("hog::", 32_768, false).await.is_ok() {}
        for (prefix, is_firm) in [("bee::", false), ("hog::", true), ("", false)] {
            declare(prefix, 100, is_firm).await.unwrap();
        }
    });
}

/// An entry for the log of changes, which its author dates at the start of time.
fn entry(words: &str) -> Append {
    let entries = vec![LedgerEntry::dated(String::new(), 0, words.as_bytes())];
    Append { ledger: Ledger::Actions, if_last: None, entries }
}

#[test]
fn the_log_has_each_change_that_was_made_once_and_dated_in_order_and_no_other() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(30.0)).await;
        let coordinator = cluster.coordinator().unwrap();
        let tardy = Tardy { node: cluster.node(coordinator).unwrap(), has_held: false.into() };
        cluster.net.serve(&cluster.servers[coordinator].address, Arc::new(tardy));
        let node = |offset| cluster.node((coordinator + offset) % 3).unwrap();
        let declare = async |offset, words| {
            let to = Some(Point { lat_e7: offset as i32, lon_e7: 1 });
            let input = RouteInput::Destination { vehicle: "truck".into(), to };
            node(offset).add_logged_route_inputs(vec![input], entry(words)).await
        };
        let began_ms = node(0).stamp_ms().await.unwrap();
        declare(1, "overtaken").await.unwrap_err();
        declare(2, "declared").await.unwrap();
        // Each of two racing orders tells of what the other has left, and a repeat of nothing.
        let retain = async |offset, seconds, key: &[u8]| {
            let was = |it: &convoy_service::ClusterStatus| entry(&format!("{}", it.retention_s));
            node(offset).order_logged(Order::Retain { seconds }, key, &was).await.unwrap()
        };
        let before_s = node(0).status().await.unwrap().retention_s;
        tokio::join!(retain(1, 7_000, b"first"), retain(2, 7_000, b"second"));
        retain(2, 7_000, b"first").await;
        let refused = Order::Set { values: [("slice_ms".into(), 1.0)].into(), from_slice: None };
        node(1).order_logged(refused, &[], &|_| entry("refused")).await.unwrap_err();
        node(1).append(Vec::new(), entry("slow")).await.unwrap();
        sleep(seconds(30.0)).await;

        let page = node(0).ledger(LedgerQuery::after(Ledger::Actions, 0)).await.unwrap();
        let (times_ms, words): (Vec<_>, Vec<_>) =
            page.entries.iter().filter_map(|it| it.1.date_and_body()).unzip();
        assert_eq!(words, ["declared", &before_s.to_string(), "7000", "slow"].map(str::as_bytes));
        assert!(times_ms.is_sorted() && times_ms[0] >= began_ms, "{times_ms:?}");
    });
}

#[test]
fn a_destination_is_known_at_every_moment_from_its_declaration_to_its_withdrawal() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(30.0)).await;
        let node = cluster.node(1).unwrap();
        for to in [Some(Point { lat_e7: 1, lon_e7: 1 }), Some(Point::default()), None] {
            let input = RouteInput::Destination { vehicle: "truck".into(), to };
            node.add_route_inputs(vec![input]).await.unwrap();
            for _ in 0..120 {
                let found = node.destinations(vec!["other".into(), "truck".into()]).await.unwrap();
                assert_eq!(found, Vec::from_iter(to.map(|to| ("truck".into(), to))));
                sleep(seconds(0.25)).await;
            }
        }
    });
}
