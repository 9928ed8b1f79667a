//! What is copied when a node is away for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_service::{ClusterStatus, Order, Service};
use tokio::time::sleep;

use super::{Row, export, found, sum, vehicles_in};
use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::{promises, seconds};

/// Six machines with history that changes no more, of which one has just stopped.
struct Absence {
    cluster: Arc<Cluster>,
    away: usize,
    all: Vec<Row>,
    before: Vec<BTreeSet<String>>,
}

fn history_of(cluster: &Cluster, server: usize) -> BTreeSet<String> {
    let paths = cluster.servers[server].disk.files().into_keys();
    paths.filter(|it| it.starts_with("data/history/") && it.contains("/merged-")).collect()
}

fn wants(status: &ClusterStatus, address: &String) -> bool {
    status.replicas.iter().any(|it| it.wanted.contains(address))
}

impl Absence {
    /// Even seeds stop the coordinator.
    async fn begin(seed: u64, announced_s: Option<u64>) -> Self {
        let (cluster, clients, _) = found(2 * seed, 6).await;
        sleep(seconds(100.0)).await;
        clients.stop().await;
        sleep(seconds(150.0)).await;
        cluster.heal().await;
        let (away, all) =
            ((cluster.coordinator().unwrap() + 3 * seed as usize) % 6, export(&cluster).await);
        let before = Vec::from_iter((0..6).map(|server| history_of(&cluster, server)));
        assert!(!before[away].is_empty());
        let absence = Self { cluster, away, all: all.unwrap(), before };
        if let Some(seconds) = announced_s {
            absence.announce(seconds).await;
        }
        absence.cluster.stop(away).await;
        sleep(seconds(75.0)).await;
        let has_votes = |it: &_| Cluster::is_redundant(it) && !wants(it, absence.address());
        absence.cluster.within(seconds(15.0), "the votes are restored", has_votes).await;
        absence
    }

    fn address(&self) -> &String {
        &self.cluster.servers[self.away].address
    }

    async fn announce(&self, seconds: u64) {
        let order = Order::Maintenance { node: self.address().clone(), seconds };
        self.cluster.node((self.away + 1) % 6).unwrap().order(order).await.unwrap();
    }

    /// Whether any node has one of the old files that it did not have.
    fn has_copied(&self) -> bool {
        let gains = |server: usize| &history_of(&self.cluster, server) - &self.before[server];
        (0..6).any(|server| !gains(server).is_disjoint(&self.before[self.away]))
    }

    async fn copies_nothing_for(&self, duration_s: u32) {
        for _ in 0..duration_s {
            assert!(!self.has_copied());
            sleep(seconds(1.0)).await;
        }
    }

    async fn until_copied(&self, within_s: f64) {
        let is_done = |it: &_| self.has_copied() && sum(it, |it| it.missing_bytes) == 0;
        self.cluster.within(seconds(within_s), "the history has followed", is_done).await;
    }

    /// Its shards' old files must stay on its disk throughout.
    async fn end(&self) {
        let of_a_shard = |it: &&String| !it.starts_with("data/history/0/");
        let kept = BTreeSet::from_iter(self.before[self.away].iter().filter(of_a_shard).cloned());
        self.cluster.start(self.away).await;
        for _ in 0..200 {
            assert!(history_of(&self.cluster, self.away).is_superset(&kept));
            sleep(seconds(0.1)).await;
        }
        assert!(wants(&self.cluster.heal().await, self.address()));
        assert_eq!(export(&self.cluster).await.unwrap(), self.all);
    }
}

#[test]
fn a_reboot_of_five_minutes_moves_the_votes_and_no_old_history() {
    run_all(0..2, async |seed| {
        let absence = Absence::begin(seed, None).await;
        absence.copies_nothing_for(225).await;
        tokio::join!(absence.end(), absence.copies_nothing_for(60));
    });
}

/// A new coordinator does not wait anew.
#[test]
fn history_follows_after_ten_minutes_and_a_node_that_returns_later_keeps_its_files() {
    run_all(1..2, async |seed| {
        let absence = Absence::begin(seed, None).await;
        absence.copies_nothing_for(300).await;
        let coordinator = absence.cluster.coordinator().unwrap();
        absence.cluster.stop(coordinator).await;
        absence.cluster.start(coordinator).await;
        absence.copies_nothing_for(200).await;
        absence.until_copied(45.0).await;
        sleep(seconds(30.0)).await;
        absence.end().await;
    });
}

/// The files of history on a server that have fixes, each with their vehicles.
fn fixes_on(cluster: &Cluster, server: usize) -> BTreeMap<String, BTreeSet<Vec<u8>>> {
    let disk = &cluster.servers[server].disk;
    let files = disk.files().into_iter().filter(|(path, _)| path.starts_with("data/history/"));
    let read = |(path, length): (String, usize)| {
        let vehicles = vehicles_in(&disk.mount().open(&path).unwrap().read_at(0, length).unwrap());
        (!vehicles.is_empty()).then_some((path, vehicles))
    };
    files.filter_map(read).collect()
}

/// The wait for a second node keeps moves open, so that some logs do not come back. Seed 0 erases
/// before the return, and seed 1 after it.
#[test]
fn a_late_returner_deletes_the_files_that_an_erasure_has_rewritten_and_keeps_the_others() {
    run_all(0..2, async |seed| {
        let absence = Absence::begin(1, None).await;
        let (cluster, away) = (&absence.cluster, absence.away);
        absence.announce(0).await;
        absence.until_copied(30.0).await;
        sleep(seconds(30.0)).await;
        let (second, node) = ((away + 2) % 6, cluster.node((away + 1) % 6).unwrap());
        let address = cluster.servers[second].address.clone();
        node.order(Order::Maintenance { node: address, seconds: 7200 }).await.unwrap();
        cluster.crash(second);
        sleep(seconds(90.0)).await;

        let before = fixes_on(cluster, away);
        let erased = before.values().flatten().next().unwrap();
        let erase = async || {
            let vehicle = String::from_utf8(erased.clone()).unwrap();
            node.order(Order::Erase { vehicle }).await.unwrap();
            let is_done = |it: &_| sum(it, |it| it.erasures_pending) == 0;
            cluster.within(seconds(200.0), "it is erased", is_done).await;
        };
        if seed == 0 {
            erase().await;
        }
        cluster.start(away).await;
        sleep(seconds(10.0)).await;
        if seed == 1 {
            erase().await;
        }
        let after = fixes_on(cluster, away);
        let leaks = after.iter().filter(|(_, vehicles)| vehicles.contains(erased));
        assert_eq!(Vec::from_iter(leaks.map(|(path, _)| path)), [""; 0]);
        let is_spared = |(path, vehicles): &(&String, &BTreeSet<_>)| {
            absence.before[away].contains(*path) && !vehicles.contains(erased)
        };
        let spared = Vec::from_iter(before.iter().filter(is_spared).map(|(path, _)| path));
        assert!(!spared.is_empty() && spared.iter().all(|path| after.contains_key(*path)));
    });
}

#[test]
fn announced_maintenance_keeps_history_back_for_as_long_as_was_asked_and_no_longer() {
    run_all(0..2, async |seed| {
        let announced_s = [900, 120][seed as usize];
        let absence = Absence::begin(seed, Some(announced_s)).await;
        absence.copies_nothing_for(announced_s as u32 - 100).await;
        absence.until_copied(40.0).await;
    });
}

#[test]
fn the_wait_ends_on_an_order_or_when_a_second_copy_is_lost() {
    run_all(0..2, async |seed| {
        let absence = Absence::begin(1, Some(3600)).await;
        let cluster = &absence.cluster;
        if seed == 0 {
            absence.announce(0).await;
        } else {
            let shares =
                |it: &usize| !absence.before[*it].is_disjoint(&absence.before[absence.away]);
            let mate = (0..6).filter(|it| *it != absence.away).find(shares).unwrap();
            cluster.crash(mate);
            cluster.servers[mate].disk.wipe();
            cluster.start(mate).await;
        }
        absence.until_copied(30.0).await;
    });
}

#[test]
fn promises_hold_while_nodes_reboot_under_load_and_return_at_any_stage() {
    run_all(0..4, async |seed| {
        let (cluster, clients, _) = found(seed, 4 + seed as usize / 2 * 2).await;
        sleep(seconds(60.0)).await;
        for (server, away_s) in [(0, 61.0 + seed as f64), (3, 75.0)] {
            cluster.heal().await;
            cluster.crash(server);
            sleep(seconds(away_s)).await;
            cluster.start(server).await;
        }
        promises::check(&cluster, clients).await
    });
}
