//! A fleet that is larger than the nodes can detect in time, or hold.

mod backlog;
mod busy;
mod disk;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use convoy_core::evidence::Ask;
use convoy_core::{Alarms, Fix, FixBatch, Point, Verdict};
use convoy_node::BYTES_A_VEHICLE;
use convoy_service::{Ingested, Service, ServiceError};
use tokio::time::sleep;

use crate::cluster::{Cluster, VEHICLES_MAX};
use crate::runner::run_all;
use crate::seconds;

/// Sends a fix for each vehicle. They are too far apart to group.
async fn report(cluster: &Cluster, vehicles: Range<usize>) -> Vec<Verdict> {
    report_with(cluster, "", vehicles).await
}

async fn report_with(cluster: &Cluster, token: &str, vehicles: Range<usize>) -> Vec<Verdict> {
    ingest(cluster, token, vehicles).await.verdicts
}

async fn ingest(cluster: &Cluster, token: &str, vehicles: Range<usize>) -> Ingested {
    let mut batch = FixBatch::default();
    for number in vehicles {
        let [lat_e7, lon_e7] = [number / 300, number % 300].map(|step| 100_000 * (1 + step as i32));
        let fix = Fix::new(cluster.now_ms(), Point { lat_e7, lon_e7 });
        batch.push(format!("v{number}").as_bytes(), &fix).unwrap();
    }
    cluster.node(0).unwrap().ingest(token, batch).await
}

#[test]
fn a_full_cluster_serves_its_vehicles_and_takes_others_once_those_have_gone() {
    run_all(0..2, async |seed| {
        let (cluster, fleet) = (Cluster::found(seed, 3).await, 3 * VEHICLES_MAX);
        let is_full = || {
            let problems = cluster.node(1).unwrap().health().problems;
            problems.iter().any(|problem| problem.contains("vehicles"))
        };
        assert!(!is_full());
        assert_eq!(report(&cluster, 0..fleet).await, vec![Verdict::Saved; fleet]);
        sleep(seconds(1.0)).await;
        assert!(is_full());
        let mixed = report(&cluster, fleet - 50..fleet + 50).await;
        assert_eq!(mixed, [[Verdict::Saved; 50], [Verdict::Retry; 50]].concat());
        let Ingested { verdicts, retry_cause } = ingest(&cluster, "", fleet..fleet + 1).await;
        assert_eq!(verdicts, [Verdict::Retry]);
        assert_eq!(retry_cause, Some(ServiceError::PutOff));
        let mut untimely = FixBatch::default();
        for off_ms in [-600_000, 600_000] {
            let fix = Fix::new(cluster.now_ms() + off_ms, Point::from_degrees(50.0, 10.0));
            untimely.push(b"new", &fix).unwrap();
        }
        let verdicts = cluster.node(0).unwrap().ingest("", untimely).await.verdicts;
        assert_eq!(verdicts, [Verdict::Kept, Verdict::Ahead]);

        sleep(seconds(60.0)).await;
        assert!(!is_full());
        assert_eq!(report(&cluster, fleet..fleet + 50).await, [Verdict::Saved; 50]);
    });
}

#[test]
fn a_full_cluster_takes_the_sos_of_a_vehicle_that_it_does_not_hold() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        report(&cluster, 0..3 * VEHICLES_MAX).await;
        sleep(seconds(1.0)).await;
        let fix = Fix::new(cluster.now_ms(), Point::from_degrees(50.0, 10.0));
        let mut batch = FixBatch::default();
        batch.push(b"calm", &fix).unwrap();
        batch.push(b"pressed", &Fix { alarms: Alarms::SOS, ..fix }).unwrap();
        let verdicts = cluster.node(0).unwrap().ingest("", batch).await.verdicts;
        assert_eq!(verdicts, [Verdict::Retry, Verdict::Saved]);
    });
}

/// N25. A shard has room for some 2,000 late fixes, which each checkpoint frees. The usual one comes
/// once a minute.
#[test]
fn late_fixes_cost_a_full_shard_no_further_checkpoints_and_are_still_kept() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 8 << 20).await;
        sleep(seconds(3.0)).await;
        let (from_ms, mut kept) = (cluster.now_ms() - 86_400_000, 0);
        while cluster.now_ms() < from_ms + 86_400_000 + 120_000 {
            report(&cluster, 0..16_000).await;
            let mut late = FixBatch::default();
            for second in kept..kept + 1_000 {
                let fix = Fix::new(from_ms + 1_000 * second, Point::from_degrees(50.0, 8.0));
                late.push(b"refused", &fix).unwrap();
            }
            if cluster.node(0).unwrap().ingest("", late).await.verdicts[0] == Verdict::Kept {
                kept += 1_000;
            }
            sleep(seconds(0.6)).await;
        }
        assert!((4_000..=9_000).contains(&kept), "{kept} were kept in two minutes");
    });
}

/// N983. Trackers send an SOS with the time of their last fix.
#[test]
fn a_late_sos_is_kept_at_once_by_a_full_shard_whose_room_for_late_fixes_is_taken() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 8 << 20).await;
        sleep(seconds(3.0)).await;
        let (mut time_ms, mut deferred) = (cluster.now_ms() - 86_400_000, 0);
        for _ in 0..20 {
            report(&cluster, 0..16_000).await;
            let mut late = FixBatch::default();
            for row in 0..500 {
                time_ms += 1_000;
                let alarms = if row == 0 { Alarms::SOS } else { Alarms::default() };
                let fix = Fix { alarms, ..Fix::new(time_ms, Point::from_degrees(50.0, 8.0)) };
                late.push(b"refused", &fix).unwrap();
            }
            let verdicts = cluster.node(0).unwrap().ingest("", late).await.verdicts;
            assert_eq!(verdicts[0], Verdict::Kept);
            deferred += usize::from(verdicts[1] == Verdict::Deferred);
            sleep(seconds(0.6)).await;
        }
        assert!(deferred > 0, "the room was never taken");
    });
}

/// Its cores could take five times as many. The limit is the same whichever node leads a shard.
#[test]
fn a_cluster_takes_no_more_vehicles_than_its_smallest_memory_holds() {
    run_all(0..2, async |seed| {
        let (cluster, room) = (Cluster::found_with_a_small_node(seed, 7_200_000).await, 12_000);
        sleep(seconds(3.0)).await;
        let mut saved = 0;
        for first in (0..2 * room).step_by(400) {
            let verdicts = report(&cluster, first..first + 400).await;
            saved += verdicts.iter().filter(|it| **it == Verdict::Saved).count();
            sleep(seconds(0.05)).await;
        }
        assert!((room..room + 2_000).contains(&saved), "{saved} vehicles were taken");
        assert_eq!(report(&cluster, 0..50).await, [Verdict::Saved; 50]);
        let problems = |node| cluster.node(node).unwrap().health().problems;
        assert_eq!(problems(2), ["it has as many vehicles as its memory holds"]);
        assert!(problems(0).is_empty());
    });
}

/// Its gauge stays over the limit throughout, which by itself must stop nothing.
#[test]
fn a_small_node_that_is_over_its_memory_is_sent_no_more_fixes_than_that_holds() {
    run_all(0..2, async |seed| {
        let (cluster, fleet) = (Cluster::found_with_a_small_node(seed, 2_400_000).await, 2_000);
        cluster.servers[2].memory_bytes.store(u64::MAX, Relaxed);
        sleep(seconds(3.0)).await;
        let (mut saved, room) = (0, 2_400_000 / 30);
        for _ in 0..100 {
            let verdicts = report(&cluster, 0..fleet).await;
            saved += verdicts.iter().filter(|it| **it == Verdict::Saved).count();
            sleep(seconds(0.05)).await;
        }
        assert!((room..room + 2 * fleet).contains(&saved), "{saved} fixes were taken");
        sleep(seconds(40.0)).await;
        assert_eq!(report(&cluster, 0..fleet).await, vec![Verdict::Saved; fleet]);
    });
}

/// Sends the same fleet so many times, and none of its fixes expires meanwhile.
async fn saves_all(cluster: &Cluster, fleet: usize, times: usize) {
    for time in 0..times {
        let verdicts = report(cluster, 0..fleet).await;
        assert!(verdicts.iter().all(|it| *it == Verdict::Saved), "report {time} was refused");
        sleep(seconds(0.05)).await;
    }
}

/// It has room for 4,000 vehicles, and the shards are not quite of a size.
#[test]
fn a_fleet_that_fits_a_small_node_is_served_whatever_that_nodes_gauge_says() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 2_400_000).await;
        cluster.servers[2].memory_bytes.store(u64::MAX, Relaxed);
        sleep(seconds(3.0)).await;
        saves_all(&cluster, 3_600, 19).await;
    });
}

#[test]
fn one_node_that_is_well_within_its_headroom_stops_no_fixes() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 2_400_000).await;
        cluster.servers[2].memory_bytes.store(2_400_000 + (128 << 20), Relaxed);
        sleep(seconds(3.0)).await;
        saves_all(&cluster, 2_000, 44).await;
    });
}

/// Release 0.5.0 saved all 50 reports.
#[test]
#[should_panic(expected = "H13")]
fn open_h13_a_small_node_stops_no_fixes_that_its_two_peers_have_room_for() {
    let refused = run_all(0..1, async |seed| {
        let (cluster, mut refused) = (Cluster::found_with_a_small_node(seed, 2_400_000).await, 0);
        cluster.servers[2].memory_bytes.store(2_400_000 + (128 << 20), Relaxed);
        sleep(seconds(3.0)).await;
        for _ in 0..50 {
            let verdicts = report(&cluster, 0..2_000).await;
            refused += verdicts.iter().filter(|it| **it != Verdict::Saved).count();
            sleep(seconds(0.05)).await;
        }
        refused
    });
    assert_eq!(refused, [0], "H13");
}

/// The gateway is over its memory with both peers, or only they are.
#[test]
fn a_light_token_is_served_while_memory_is_full_and_a_flood_is_not() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(3.0)).await;
        let full = &cluster.servers[seed as usize..];
        full.iter().for_each(|server| server.memory_bytes.store(u64::MAX, Relaxed));
        sleep(seconds(2.0)).await;
        for _ in 0..5 {
            let flood = report_with(&cluster, "flood", 0..20_000).await;
            assert!(flood.iter().all(|it| *it == Verdict::Retry));
            assert_eq!(report_with(&cluster, "light", 0..50).await, [Verdict::Saved; 50]);
            assert_eq!(report(&cluster, 50..100).await, [Verdict::Retry; 50]);
            sleep(seconds(0.5)).await;
        }
        cluster.servers.iter().for_each(|server| server.disk_nearly_full.store(true, Relaxed));
        sleep(seconds(2.0)).await;
        assert_eq!(report_with(&cluster, "light", 0..50).await, [Verdict::Retry; 50]);
    });
}

/// The flood has too many vehicles, and too many fixes for each. No gauge ever shows it.
#[test]
fn a_flood_is_refused_before_memory_is_full_and_costs_another_token_nothing() {
    run_all(0..2, async |seed| {
        let (cluster, mut saved) = (Cluster::found_with_a_small_node(seed, 2_400_000).await, 0);
        sleep(seconds(3.0)).await;
        for time in 0..60 {
            for first in (1_000..7_000).step_by(3_000) {
                let verdicts =
                    report_with(&cluster, "flood", first..first + 1_000 + 40 * time).await;
                saved += verdicts.iter().filter(|it| **it == Verdict::Saved).count();
            }
            let fleet = 20 + time / 2;
            let verdicts = report_with(&cluster, "fleet", 0..fleet).await;
            assert_eq!(verdicts, vec![Verdict::Saved; fleet], "report {time}");
            sleep(seconds(0.2)).await;
        }
        assert!((70_000..95_000).contains(&saved), "{saved} of the flood's fixes were taken");
    });
}

/// K27.
#[test]
fn a_new_leader_tells_a_large_steady_token_from_a_flood() {
    run_all(0..1, async |seed| {
        let (cluster, mut refused) = (Cluster::found_with_a_small_node(seed, 2_400_000).await, 0);
        for second in 0..150 {
            match second {
                125 => cluster.kill(1),
                130 => cluster.start(1).await,
                140 => cluster.kill(2),
                _ => {}
            }
            for _ in 0..if second < 110 { 0 } else { 12 } {
                let verdicts = report_with(&cluster, "flood", 3_000..4_000).await;
                sleep(seconds(0.002)).await;
                refused += usize::from(second < 125 && verdicts.contains(&Verdict::Retry));
            }
            let verdicts = report_with(&cluster, "fleet", 0..850).await;
            assert!(verdicts == [Verdict::Saved; 850], "it was refused after {second} s");
            sleep(seconds(1.0)).await;
        }
        assert!(refused > 0, "the flood has not filled the shards");
    });
}

/// N781.
#[test]
fn a_large_steady_token_is_still_told_from_a_flood_after_all_nodes_restart() {
    run_all(0..1, async |seed| {
        let (cluster, mut refused) = (Cluster::found_with_a_small_node(seed, 2_400_000).await, 0);
        for second in 0..140 {
            if second == 125 {
                (0..3).for_each(|node| cluster.crash(node));
                for node in 0..3 {
                    cluster.start(node).await;
                }
                cluster.until("it is whole", Cluster::is_whole).await;
            }
            for _ in 0..if (110..122).contains(&second) { 12 } else { 0 } {
                let verdicts = report_with(&cluster, "flood", 3_000..4_000).await;
                sleep(seconds(0.002)).await;
                refused += usize::from(verdicts.contains(&Verdict::Retry));
            }
            let verdicts = report_with(&cluster, "fleet", 0..1_200).await;
            assert!(verdicts == [Verdict::Saved; 1_200], "it was refused after {second} s");
            sleep(seconds(1.0)).await;
        }
        assert!(refused > 0, "the flood has not filled the shards");
    });
}

#[test]
fn long_ids_count_against_the_room_for_vehicles_until_they_are_gone() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found_with_a_small_node(seed, 7_200_000).await;
        // Once they are gone, where they fell silent takes only what is set aside for that.
        let beside_long_ids = 12_000 * BYTES_A_VEHICLE / (BYTES_A_VEHICLE + 8 * 128);
        for (id_bytes, room) in [(128, beside_long_ids), (24, 12_000)] {
            sleep(seconds(60.0)).await;
            let mut saved = 0;
            for row in 0..75 {
                let mut batch = FixBatch::default();
                for column in 0..200 {
                    let point = Point { lat_e7: 100_000 * (1 + row), lon_e7: 100_000 * column };
                    let id = format!("{:id_bytes$}", format!("{row}-{column}")).replace(' ', "x");
                    batch.push(id.as_bytes(), &Fix::new(cluster.now_ms(), point)).unwrap();
                }
                let verdicts = cluster.node(0).unwrap().ingest("", batch).await.verdicts;
                saved += verdicts.iter().filter(|it| **it == Verdict::Saved).count();
                sleep(seconds(0.02)).await;
            }
            assert!(
                (room - 50..room + 400).contains(&saved),
                "{saved} with IDs of {id_bytes} bytes"
            );
        }
    });
}

#[test]
fn triage_is_told_which_vehicles_any_gateway_has_lately_refused() {
    run_all(0..2, async |seed| {
        let (cluster, fleet) = (Cluster::found(seed, 3).await, 3 * VEHICLES_MAX);
        let [held, refused, jammed] = [0, fleet, fleet + 1].map(|number| format!("v{number}"));
        // Each gateway is asked, whichever node has the question.
        let unreached = async || {
            let node = cluster.node(1).unwrap();
            let slice = node.published().await.unwrap();
            let times_ms = cluster.charter().settings.start_of(slice)..i64::MAX;
            let vehicles = [&held, &refused, &jammed].map(Into::into).into();
            let ask = Ask { slice, times_ms, vehicles, with_refused: true, ..Ask::default() };
            Vec::from_iter(node.evidence(ask).await.unwrap().unreached)
        };
        let report_for = async |rounds, vehicles: Range<usize>| {
            for _ in 0..rounds {
                report(&cluster, vehicles.clone()).await;
                sleep(seconds(1.0)).await;
            }
        };
        report_for(5, 0..fleet).await;
        assert!(unreached().await.is_empty());
        report_for(3, 0..fleet + 1).await;
        assert_eq!(unreached().await, [&refused[..]]);
        report_for(18, 0..fleet).await;
        assert!(unreached().await.is_empty());
    });
}
