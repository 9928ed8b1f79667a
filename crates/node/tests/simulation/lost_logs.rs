//! Logs that have lost two of their disks, or all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Event, Fix, FixBatch, GroupChange, GroupId, Point, Roster, Slice, SliceEvents};
use convoy_service::wire::Losses;
use convoy_service::{ClusterStatus, Order, Service, ServiceError};
use futures::TryStreamExt;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SHARDS};
use crate::losses::{back_up, export, restart_from, under_traffic};
use crate::runner::run_all;
use crate::seconds;
use crate::timelines::saves;
use crate::traffic::{Clients, deliver};

/// Returns the latest slice that had closed by the loss.
async fn replace_disks(cluster: &Cluster, servers: &[usize]) -> Slice {
    let lost_at = cluster.charter().settings.closed_at(cluster.now_ms());
    servers.iter().for_each(|&server| cluster.crash(server));
    for &server in servers {
        cluster.servers[server].disk.wipe();
        cluster.start(server).await;
    }
    sleep(seconds(10.0)).await;
    lost_at
}

/// Six machines under traffic, of which the last three share logs with no other, and those logs' names.
async fn two_teams(seed: u64) -> (Arc<Cluster>, Clients, Vec<String>) {
    let cluster = Cluster::found_together(seed, 6).await;
    let clients = Clients::start(&cluster, seed);
    sleep(seconds(40.0)).await;
    let team = BTreeSet::from_iter(cluster.servers[3..].iter().map(|server| &server.address));
    let mut logs = cluster.heal().await.replicas;
    logs.retain(|log| BTreeSet::from_iter(&log.wanted) == team);
    assert!(!logs.is_empty());
    (cluster, clients, logs.into_iter().map(|log| log.name).collect())
}

async fn saved_by_shard(cluster: &Cluster) -> [usize; SHARDS] {
    let batches = cluster.node(0).unwrap().export(0, TIME_END_MS).await.unwrap();
    let count = async |mut counts: [usize; SHARDS], batch: convoy_core::ReceivedBatch| {
        batch.fixes.iter().for_each(|(id, _)| counts[convoy_detect::shard_of(id, SHARDS)] += 1);
        Ok(counts)
    };
    batches.try_fold([0; SHARDS], count).await.unwrap()
}

/// Requires that groups are found again, that each event follows from those before, that no vehicle is
/// in two groups after the slice of the loss, and that all groups and episodes end once the traffic does.
/// A reader that was there all along must have been told of what has changed or ended behind its back.
async fn check_feed(cluster: &Cluster, clients: Clients, lost_at: Slice) {
    let node = cluster.node(0).unwrap();
    let record = clients.stop().await;
    // A trip ends after five minutes of silence.
    sleep(seconds(90.0)).await;
    let mut episodes = BTreeSet::new();
    let (last, listed) = node.groups(None).await.unwrap();
    let (mut roster, mut after, mut last_start) = (Roster::default(), None, 0);
    let (mut stored, mut losses) = (BTreeMap::new(), Losses::default());
    while after < Some(last) {
        let page = node.feed(after, seconds(1.0)).await.unwrap();
        stored.extend(page.slices.iter().map(|it| (it.slice, it.events.clone())));
        for slice in &page.slices {
            for event in &slice.events {
                assert!(roster.follow(event), "{event:?} does not follow");
                if let Event::Trip(trip) = event {
                    let follows = match trip.type_name().ends_with("started") {
                        true => episodes.insert(trip.id()),
                        false => episodes.remove(&trip.id()),
                    };
                    assert!(follows, "{trip:?} does not follow");
                }
                let Event::Group(event) = event else { continue };
                if !matches!(event.change, GroupChange::Ended(_)) {
                    assert_eq!(roster.groups[&event.id].vehicles.len(), event.size as usize);
                    last_start = slice.slice;
                }
            }
            let members = Vec::from_iter(roster.groups.values().flat_map(|it| &it.vehicles));
            let is_twice = BTreeSet::from_iter(&members).len() < members.len();
            assert!(!is_twice || slice.slice <= lost_at, "{roster:?}");
        }
        (after, losses) = (Some(page.through), page.losses);
    }
    assert!(last_start > lost_at, "no group has been found since the loss");
    assert_eq!([&roster, &*listed], [&Roster::default(); 2]);
    assert_eq!(episodes, BTreeSet::new());
    for seen in &record.lock().feed {
        let is_same = stored.get(&seen.slice) == Some(&seen.events);
        assert!(is_same || losses.first_index(seen.slice) > 0, "a slice has changed untold");
        roster.apply(&seen.events);
    }
    let reset = losses.resets.last().map(|reset| reset.slice);
    assert!(reset >= losses.restarts.last().copied() && reset <= Some(last), "{losses:?}");
    // What a reset restates has ended since, as the stored feed has shown.
    let is_closed = |id: &GroupId| Some(id.born) <= reset && losses.restarts.is_empty();
    let is_ended = |id: &GroupId| Some(id.born) < losses.restart_by(last) || is_closed(id);
    assert!(roster.groups.keys().all(is_ended), "a reader is left with {roster:?}");
}

#[test]
fn every_log_goes_on_from_its_last_copy() {
    run_all(0..8, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        clients.stop().await;
        cluster.heal().await;
        let saved = export(&cluster, 0).await;
        let last = seed as usize % 3;
        replace_disks(&cluster, &[(last + 1) % 3, (last + 2) % 3]).await;
        assert_eq!(cluster.coordinator(), None);
        assert!(export(&cluster, 0).await.unwrap_err().to_string().contains("shard-3"));
        cluster.node(last).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        cluster.heal().await;
        assert_eq!(export(&cluster, 0).await, saved);
        assert!(saves(&cluster, 0).await);
    });
}

#[test]
fn an_order_to_trust_all_disks_reaches_a_node_that_is_silent_for_a_moment() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        (0..3).for_each(|server| cluster.crash(server));
        cluster.start(0).await;
        cluster.start(1).await;
        sleep(seconds(2.0)).await;
        cluster.net.set_loss(1.0);
        cluster.node(0).unwrap().order(Order::TrustDisks).await.unwrap();
        sleep(seconds(1.0)).await;
        cluster.net.set_loss(0.0);
        cluster.within(seconds(3.0), "alerts are up to date", |it| it.lag_slices == 0).await;
    });
}

#[test]
fn exports_and_backups_name_the_logs_that_they_lack() {
    run_all(0..2, async |seed| {
        let (cluster, _clients, logs) = two_teams(seed).await;
        replace_disks(&cluster, &[3, 4]).await;
        let (node, began) = (cluster.node(0).unwrap(), Instant::now());
        let backup = node.order(Order::Backup { name: "none".into() }).await;
        for error in [export(&cluster, 0).await.unwrap_err(), backup.unwrap_err()] {
            let ServiceError::Rejected(why) = error else { panic!("{error}") };
            assert!(why.starts_with(&format!("no leader for {};", logs.join(", "))), "{why}");
        }
        assert!(began.elapsed() < seconds(10.0));
        let problems = node.status().await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains("start-empty")), "{problems:?}");
        let refusal = node.order(Order::StartEmpty { logs }).await.unwrap_err();
        assert!(refusal.to_string().contains("machine5:1 has a copy"), "{refusal}");
    });
}

/// It has missed whole slices, which the other logs have settled.
#[test]
fn a_stale_last_copy_loses_only_what_it_missed() {
    run_all(0..8, async |seed| {
        let (cluster, clients, _) = two_teams(seed).await;
        let before = saved_by_shard(&cluster).await;
        cluster.crash(5);
        sleep(seconds(3.0 + 4.0 * seed as f64)).await;
        let lost_at = replace_disks(&cluster, &[3, 4]).await;
        cluster.start(5).await;
        cluster.node(5).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(60.0)).await;
        cluster.heal().await;
        let after = saved_by_shard(&cluster).await;
        assert!(before.iter().zip(after).all(|(before, after)| after > *before));
        check_feed(&cluster, clients, lost_at).await;
    });
}

#[test]
fn a_wholly_lost_shard_starts_empty_by_order() {
    let story = async |seed: u64| {
        let (cluster, clients, logs) = two_teams(seed).await;
        let before = saved_by_shard(&cluster).await;
        let (node, order) = (cluster.node(0).unwrap(), Order::StartEmpty { logs: logs.clone() });
        cluster.crash(5);
        let lost_at = replace_disks(&cluster, &[3, 4]).await;
        let refusal = node.order(order.clone()).await.unwrap_err();
        assert!(refusal.to_string().contains("machine5:1 may have a copy"), "{refusal}");
        replace_disks(&cluster, &[5]).await;
        node.order(order).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(60.0)).await;
        cluster.heal().await;
        assert!(saves(&cluster, 0).await);
        for (shard, after) in saved_by_shard(&cluster).await.into_iter().enumerate() {
            let is_lost = logs.contains(&format!("shard-{shard}"));
            assert!(after > if is_lost { 0 } else { before[shard] });
        }
        check_feed(&cluster, clients, lost_at).await;
    };
    run_all(0..8, story);
    // Here an event partition is lost, and one of its groups would change afterwards.
    run_all(42..43, story);
}

/// The other team's shards have gone on, by part of a slice or by many, and its nodes know of later orders.
#[test]
fn a_stale_control_log_publishes_and_takes_orders_again() {
    run_all(0..6, async |seed| {
        let (cluster, clients, _) = two_teams(seed).await;
        let other = cluster.node(4).unwrap();
        let set = |radius_m| Order::Set {
            values: [("radius_m".into(), radius_m)].into(),
            from_slice: None,
        };
        cluster.crash(0);
        if seed % 2 == 1 {
            cluster.until("another node coordinates", |it| it.lag_slices == 0).await;
            other.order(set(70.0)).await.unwrap();
            other.order(Order::Shards { count: Some(7) }).await.unwrap();
        }
        sleep(seconds([1.0, 3.0, 15.0][seed as usize / 2])).await;
        let changes = other.charter().unwrap().changes.clone();
        let lost_at = replace_disks(&cluster, &[1, 2]).await;
        cluster.start(0).await;
        cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        assert_eq!(cluster.node(1).unwrap().charter().unwrap().changes, changes);
        other.order(set(65.0)).await.unwrap();
        sleep(seconds(60.0)).await;
        cluster.heal().await;
        assert!(saves(&cluster, 0).await);
        check_feed(&cluster, clients, lost_at).await;
    });
}

/// The last of three copies has missed slices, which it then publishes with other events. Returns what a
/// reader has had all along.
async fn publish_twice(seed: u64) -> (Vec<Arc<SliceEvents>>, Arc<Cluster>) {
    let (cluster, clients) = under_traffic(seed, 3).await;
    cluster.crash(0);
    sleep(seconds(30.0)).await;
    replace_disks(&cluster, &[1, 2]).await;
    cluster.start(0).await;
    cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
    cluster.until("there are three copies", Cluster::is_redundant).await;
    cluster.heal().await;
    sleep(seconds(5.0)).await;
    let feed = clients.stop().await.lock().feed.clone();
    (feed, cluster)
}

#[test]
fn a_slice_that_is_published_twice_uses_no_index_twice() {
    run_all(0..1, async |seed| {
        let (feed, cluster) = publish_twice(seed).await;
        let (node, mut changed) = (cluster.node(0).unwrap(), 0);
        for seen in feed {
            let page = node.feed(Some(seen.slice - 1), seconds(1.0)).await.unwrap();
            if page.slices.first() != Some(&seen) {
                changed += 1;
                assert!(page.losses.first_index(seen.slice) > 0);
            }
            assert_eq!(page.losses.first_index(page.published), 0);
        }
        assert!(changed > 0);
    });
}

/// `dispatch/src/reset_tests.rs` checks what a reset restates.
#[test]
fn a_reader_that_has_passed_slices_which_are_published_anew_is_warned_until_a_later_reset() {
    run_all(0..4, async |seed| {
        let (feed, cluster) = publish_twice(seed).await;
        let (node, mut changed) = (cluster.node(0).unwrap(), 0);
        for seen in feed {
            let page = node.feed(Some(seen.slice - 1), seconds(1.0)).await.unwrap();
            if page.slices.first() != Some(&seen) {
                changed += 1;
                assert!(page.losses.unmended_from(seen.slice, seen.slice).is_some());
                assert!(page.losses.reset_after(seen.slice).unwrap() <= page.published);
            }
        }
        assert!(changed > 0);
    });
}

/// The copy has missed so many seconds, and goes on alone.
#[test]
fn the_events_of_a_last_copy_follow_from_each_other_however_stale_it_is() {
    run_all(0..8, async |seed| {
        let (cluster, clients) = under_traffic(seed, 3).await;
        cluster.crash(0);
        sleep(seconds(0.7 * (seed * seed) as f64 / 2.0)).await;
        let lost_at = replace_disks(&cluster, &[1, 2]).await;
        cluster.start(0).await;
        cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(40.0)).await;
        check_feed(&cluster, clients, lost_at).await;
    });
}

/// The delays strike the advance, the release, the adoption and the record of it.
#[test]
fn shards_start_empty_in_the_middle_of_a_handover() {
    run_all(0..12, async |seed| {
        let (cluster, clients, _) = two_teams(seed).await;
        let (node, count) =
            (cluster.node(cluster.coordinator().unwrap()).unwrap(), [7, 1][seed as usize % 2]);
        node.order(Order::Shards { count: Some(count) }).await.unwrap();
        while !node.is_handing_over() {
            sleep(seconds(0.001)).await;
        }
        sleep(seconds(0.004 * seed as f64)).await;
        let lost_at = replace_disks(&cluster, &[3, 4, 5]).await;
        let lost =
            node.status().await.unwrap().replicas.into_iter().filter(|it| it.leader.is_none());
        let logs = Vec::from_iter(lost.map(|it| it.name));
        assert!(!logs.is_empty());
        node.order(Order::StartEmpty { logs }).await.unwrap();
        cluster
            .until("the ranges have moved", |it| {
                it.active_shards == count && it.shards_goal.is_none()
            })
            .await;
        sleep(seconds(20.0)).await;
        cluster.heal().await;
        assert!(saves(&cluster, 0).await);
        check_feed(&cluster, clients, lost_at).await;
    });
}

/// The last copy lacks no outcome, but only the last fixes of a slice that is published and not settled.
#[test]
fn a_slice_that_is_run_again_on_fewer_fixes_leaves_no_group_open() {
    run_all(5..8, async |seed| {
        let (cluster, clients, _) = two_teams(seed).await;
        let (node, settings) =
            (cluster.node(cluster.coordinator().unwrap()).unwrap(), cluster.charter().settings);
        let first = settings.closed_at(cluster.now_ms()) + 2;
        let last = first + 12;
        // Each slice starts another convoy, whose fixes come just before the close.
        for slice in first..=last {
            while cluster.now_ms() < settings.close_of(slice) - 2_500 {
                sleep(seconds(0.01)).await;
            }
            if slice == last {
                cluster.stop(5).await;
            }
            let mut batch = FixBatch::default();
            for (convoy, member) in
                (first..=slice).flat_map(|it| (0..12).map(move |member| (it, member)))
            {
                let strays = slice == last && member % 2 == 1;
                let lat_e7 = (1 + convoy - first) as i32 * 1_000_000 + i32::from(strays) * 30_000;
                let point =
                    Point { lat_e7, lon_e7: (slice - first) as i32 * 10_000 + 500 * member };
                let vehicle = format!("c{convoy}.{member}");
                batch
                    .push(vehicle.as_bytes(), &Fix::new(settings.end_of(slice) - 1, point))
                    .unwrap();
            }
            node.ingest("", batch).await;
        }
        let page = node.feed(Some(last - 1), seconds(5.0)).await.unwrap();
        assert!(page.slices[0].events.iter().any(|it| it.vehicles().any(|it| it.starts_with('c'))));
        let lost_at = replace_disks(&cluster, &[3, 4]).await;
        cluster.start(5).await;
        cluster.node(5).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(20.0)).await;
        check_feed(&cluster, clients, lost_at).await;
    });
}

#[test]
fn an_order_to_trust_all_disks_fails_if_nobody_obeys_it() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(5.0)).await;
        let refusal = async || cluster.node(0).unwrap().order(Order::TrustDisks).await.unwrap_err();
        assert!(refusal().await.to_string().ends_with("every log has a leader"));
        cluster.crash(2);
        sleep(seconds(5.0)).await;
        assert!(refusal().await.to_string().ends_with("did not answer"));
    });
}

#[test]
fn an_order_to_start_no_log_empty_fails() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.heal().await;
        let order = Order::StartEmpty { logs: Vec::new() };
        let refusal = cluster.node(0).unwrap().order(order).await.unwrap_err();
        assert!(refusal.to_string().contains("name the logs"), "{refusal}");
    });
}

#[test]
fn an_export_under_way_names_a_lost_log_without_a_long_wait() {
    run_all(0..1, async |seed| {
        let (cluster, _clients, _) = two_teams(seed).await;
        let batches = cluster.node(0).unwrap().export(0, TIME_END_MS).await.unwrap();
        replace_disks(&cluster, &[3, 4]).await;
        let began = Instant::now();
        let error = batches.try_for_each(async |_| Ok(())).await.unwrap_err();
        assert!(error.to_string().contains("start-empty"), "{error}");
        assert!(began.elapsed() < seconds(10.0));
    });
}

/// All lose their power. One disk survives, or two.
#[test]
fn a_convoy_keeps_its_id_if_the_trusted_disks_have_lost_no_slice() {
    run_all(0..4, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        cluster.heal().await;
        let (sender, began_ms) = (cluster.clone(), cluster.now_ms());
        tokio::spawn(async move {
            for step in 0.. {
                let (mut batch, now_ms) = (FixBatch::default(), sender.now_ms());
                for member in 0..6 {
                    let lon_e7 = 2 * (now_ms - began_ms) as i32 + 500 * member;
                    let fix = Fix::new(now_ms, Point { lat_e7: 1_000_000, lon_e7 });
                    batch.push(format!("truck{member}").as_bytes(), &fix).unwrap();
                }
                tokio::spawn(deliver(sender.clone(), Arc::default(), batch, step));
                sleep(seconds(0.5)).await;
            }
        });
        let ids = async || {
            sleep(seconds(40.0)).await;
            let roster = cluster.node(0).unwrap().groups(None).await.unwrap().1;
            Vec::from_iter(roster.groups.keys().cloned())
        };
        let before = ids().await;
        assert_eq!(before.len(), 1);
        (0..3).for_each(|server| cluster.crash(server));
        (1 + seed as usize % 2..3).for_each(|server| cluster.servers[server].disk.wipe());
        for server in 0..3 {
            cluster.start(server).await;
        }
        sleep(seconds(1.0)).await;
        cluster.node(0).unwrap().order(Order::TrustDisks).await.unwrap();
        assert_eq!(ids().await, before);
    });
}

fn start_control() -> Order {
    Order::StartEmpty { logs: vec!["control".into()] }
}

/// Starts the control log empty, and then the other logs that status names as lost.
async fn start_first_team_empty(cluster: &Cluster, spared: &[String]) {
    let node = cluster.node(4).unwrap();
    node.order(start_control()).await.unwrap();
    let is_named = |it: &ClusterStatus| it.problems.concat().contains("start-empty");
    let mut logs = cluster.until("it names the lost logs", is_named).await.replicas;
    logs.retain(|log| log.name != "control" && !spared.contains(&log.name));
    sleep(seconds(5.0)).await;
    let logs = logs.into_iter().map(|log| log.name).collect();
    node.order(Order::StartEmpty { logs }).await.unwrap();
    cluster.until("there are three copies", Cluster::is_redundant).await;
}

/// The control log's holders are the seeds too, and share their other logs with no other node.
#[test]
fn the_shards_go_on_with_their_fixes_without_any_copy_of_the_control_log() {
    run_all(4..8, async |seed| {
        let (cluster, clients, spared) = two_teams(seed).await;
        let before = saved_by_shard(&cluster).await;
        let lost_at = replace_disks(&cluster, &[0, 1, 2]).await;
        start_first_team_empty(&cluster, &spared).await;
        sleep(seconds(60.0)).await;
        cluster.heal().await;
        assert!(saves(&cluster, 0).await);
        for (shard, after) in saved_by_shard(&cluster).await.into_iter().enumerate() {
            let is_spared = spared.contains(&format!("shard-{shard}"));
            assert!(after > if is_spared { before[shard] } else { 0 });
        }
        check_feed(&cluster, clients, lost_at).await;
    });
}

/// N590
#[test]
fn an_empty_control_log_asks_for_each_period_that_was_in_force() {
    run_all(4..7, async |seed| {
        let seconds = 7_200;
        let (order, fixes_s, alerts_s) = match seed {
            4 => (Order::Retain { seconds }, Some(seconds), Some(seconds)),
            5 => (Order::RetainFixes { seconds }, Some(seconds), None),
            _ => (Order::RetainAlerts { seconds }, None, Some(seconds)),
        };
        let (cluster, _clients, spared) = two_teams(seed).await;
        cluster.node(4).unwrap().order(order).await.unwrap();
        sleep(crate::seconds(10.0)).await;
        replace_disks(&cluster, &[0, 1, 2]).await;
        start_first_team_empty(&cluster, &spared).await;
        let status = cluster.node(4).unwrap().status().await.unwrap();
        assert_eq!(status.former_retention, convoy_service::FormerRetention { fixes_s, alerts_s });
        assert_eq!([status.fixes_retention_s, status.retention_s], [0, 0]);
    });
}

#[test]
fn a_restored_cluster_goes_on_without_any_copy_of_the_control_log() {
    run_all(0..1, async |seed| {
        let (cluster, clients, spared) = two_teams(seed).await;
        clients.stop().await;
        restart_from(&cluster, &back_up(&cluster, "then").await).await;
        let (mut logs, node) = (cluster.heal().await.replicas, cluster.node(4).unwrap());
        let before = saved_by_shard(&cluster).await;
        replace_disks(&cluster, &[0, 1, 2]).await;
        node.order(start_control()).await.unwrap();
        sleep(seconds(10.0)).await;
        logs.retain(|log| log.name != "control" && !spared.contains(&log.name));
        let logs = logs.into_iter().map(|log| log.name).collect();
        node.order(Order::StartEmpty { logs }).await.unwrap();
        cluster.until("it runs", |it| Cluster::is_redundant(it) && it.lag_slices == 0).await;
        for (shard, after) in saved_by_shard(&cluster).await.into_iter().enumerate() {
            let is_spared = spared.contains(&format!("shard-{shard}"));
            assert_eq!(after, if is_spared { before[shard] } else { 0 });
        }
        let epochs = node.epochs().await.unwrap();
        assert!(
            epochs.iter().all(|it| it.lost_from >= cluster.charter().first_slice),
            "{epochs:?}"
        );
    });
}

#[test]
fn the_control_log_does_not_start_empty_while_a_copy_may_be_left() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_together(seed, 6).await;
        let node = cluster.node(4).unwrap();
        let refusal = async || node.order(start_control()).await.unwrap_err().to_string();
        assert!(refusal().await.contains("has a copy"));
        replace_disks(&cluster, &[0, 1]).await;
        assert!(refusal().await.contains("machine2:1 has a copy"));
        cluster.crash(2);
        assert!(refusal().await.contains("machine2:1 may have a copy"));
    });
}
