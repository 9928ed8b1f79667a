//! Triage on simulated clusters: a fault may delay an alert, but never changes it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use convoy_api::{TriageFeed, Triaged};
use convoy_core::{Alarms, Fix, FixBatch, Millis, Point, Slice, SliceEvents};
use convoy_service::Service;
use convoy_simulation::cluster::Cluster;
use convoy_simulation::{runner, seconds, traffic};
use convoy_triage::{Entry, Local, Rule, Weights};
use futures::TryStreamExt;
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::inputs;
use crate::board::{self, Board};
use crate::input::stamp;
use crate::rules::mutes::Mute;
use crate::tags::Tags;
use crate::{Dispatch, TriageInputs, rules, store};

const TAGS: &str = "vehicle,watched\nlone,true\nroad-0,true\n";
const LENGTH_S: i64 = 600;

/// Each vehicle that reports in a second, with its road and how many metres east it is.
fn places(s: i64) -> Vec<(String, i64, i64)> {
    let mut all = Vec::new();
    let mut row = |name: &str, count: i64, road: i64, east_m: i64| {
        all.extend((0..count).map(|it| (format!("{name}-{it}"), road, east_m + 8 * it)));
    };
    let arrives = |at_s: i64| 15 * (s - at_s).min(0);
    row("field", 5, 0, arrives(40) * 2);
    row("yard", 15, 1, -120);
    row("halt", 5, 1, 15 * ((s - 150).clamp(0, 30) - (s - 320).clamp(0, 30)));
    row("queue", 5, 2, arrives(40) * 2);
    row("tail", 4, 2, arrives(40) * 2 - 200);
    row("road", 5, 3, 20 * s);
    all.extend((!(200..380).contains(&s)).then(|| ("lone".into(), 4, 20 * s)));
    all
}

async fn send(cluster: Arc<Cluster>, zero_ms: Millis) {
    let mut requests = JoinSet::new();
    for s in (0..LENGTH_S).step_by(5) {
        let (mut batch, time_ms) = (FixBatch::default(), zero_ms + 1_000 * s);
        for (vehicle, road, east_m) in places(s) {
            let point = Point::from_degrees(0.1 * road as f64, 1.0 + east_m as f64 / 111_195.0);
            batch.push(vehicle.as_bytes(), &Fix::new(time_ms, point)).unwrap();
        }
        while cluster.now_ms() < time_ms {
            sleep(seconds(0.05)).await;
        }
        requests.spawn(traffic::deliver(cluster.clone(), Arc::default(), batch, s as u64));
    }
    requests.join_all().await;
}

fn start_dispatch(cluster: &Cluster, index: usize) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(Dispatch::new(cluster.node(index).unwrap()).run());
    tasks
}

/// Kills one coordinator after another. For a while no node runs triage, so it needs the archive.
async fn inflict(cluster: &Cluster, duties: &mut [JoinSet<()>], seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let away = random.random_range(0..3);
    for round in 0..4 {
        if round == away {
            duties.iter_mut().for_each(JoinSet::abort_all);
        }
        sleep(seconds(random.random_range(20.0..30.0))).await;
        let index = cluster.coordinator().expect("the last failover is long over");
        duties[index].abort_all();
        cluster.crash(index);
        sleep(seconds(random.random_range(1.0..4.0))).await;
        cluster.start(index).await;
        for other in (0..duties.len()).filter(|it| *it == index || round == away) {
            duties[other] = start_dispatch(cluster, other);
        }
    }
}

/// What one process makes of a cluster's saved fixes and events.
async fn replay(service: &dyn Service, last: Slice) -> Vec<Entry> {
    let (charter, mut told) = (service.charter().unwrap(), TriageInputs::default());
    while told.add(&inputs::page(service, told.after()).await.unwrap()).unwrap() {}
    let settings = charter.settings;
    let mut triage = Local::new(&settings, charter.first_slice - 1);
    let export = service.export(0, settings.close_of(last)).await.unwrap();
    for batch in export.try_collect::<Vec<_>>().await.unwrap() {
        batch.iter().for_each(|(vehicle, fix, at_ms)| triage.fixes.add(vehicle, [(fix, at_ms)]));
    }
    let mut entries = Vec::new();
    for slice in charter.first_slice..=last {
        let page = service.feed(Some(slice - 1), Duration::ZERO).await.unwrap();
        let events: Arc<SliceEvents> =
            page.slices.into_iter().find(|it| it.slice == slice).unwrap_or_default();
        entries.extend(triage.take_under(settings, told.of(slice), &events.events));
    }
    entries
}

/// Each alert with its kind, its concern, and the second of the story at which it was raised.
async fn run(seed: u64) -> BTreeSet<String> {
    let cluster = Cluster::found(seed, 3).await;
    let node = || cluster.node(0).unwrap();
    node().change_records(Tags::from_csv(TAGS).records()).await.unwrap();
    let mut duties = Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
    let (settings, first) = (cluster.charter().settings, cluster.charter().first_slice);
    let zero = settings.slice_of(cluster.now_ms()) + 1;
    let sending = tokio::spawn(send(cluster.clone(), settings.end_of(zero)));
    if seed > 0 {
        inflict(&cluster, &mut duties, seed).await;
    }
    sending.await.unwrap();
    cluster.heal().await;

    let (reader, last) = (Dispatch::new(node()), zero + LENGTH_S / 10 - 3);
    let Triaged { slices: found, through, .. } = reader.page(first - 1, last).await.unwrap();
    assert_eq!(through, last, "triage has not caught up");
    let found = Vec::from_iter(found.into_values().flat_map(|it| it.entries));
    let expected = replay(&*node(), last).await;
    found.iter().zip(&expected).for_each(|(found, expected)| assert_eq!(found, expected));
    assert_eq!(found.len(), expected.len());
    let describe = |Entry { assessment: it, kind, .. }: &Entry| {
        format!("{} {kind} {:?} {}", it.incident.vehicle, it.concern, 10 * (it.raised - zero))
    };
    found.iter().filter(|it| it.raised.is_some()).map(describe).collect()
}

#[test]
fn the_same_alerts_are_raised_with_and_without_failovers() {
    let seeds = std::env::var("SIM_SEEDS").map_or(8, |it| it.parse().unwrap());
    let outcomes = runner::run_all(0..seeds, run);
    for name in ["halt-0 stationary Some(Gathering)", "lone silent", "road-0 convoy"] {
        assert!(outcomes[0].iter().any(|it| it.starts_with(name)), "{name}: {:?}", outcomes[0]);
    }
    for (seed, alerts) in outcomes.iter().enumerate() {
        assert_eq!(*alerts, outcomes[0], "seed {seed}");
    }
}

/// K38. Nothing but `lone` drives, so only the ledger of inputs tells the stop from its silence.
async fn stop_and_mute(seed: u64, stop_s: i64) {
    let cluster = Cluster::found(seed, 3).await;
    let node = || cluster.node(0).unwrap();
    node().change_records(Tags::from_csv(TAGS).records()).await.unwrap();
    let drive = async |span_s: u64| {
        for step in 0..span_s / 5 {
            let (mut batch, time_ms) = (FixBatch::default(), cluster.now_ms());
            let point = Point::from_degrees(0.0, (time_ms % 100_000_000) as f64 * 2e-7);
            batch.push(b"lone", &Fix::new(time_ms, point)).unwrap();
            traffic::deliver(cluster.clone(), Arc::default(), batch, step).await;
            pass(&cluster, 5).await;
        }
    };
    let start = || Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
    let duties = start();
    drive(120).await;
    drop(duties);
    (0..3).for_each(|index| cluster.crash(index));
    pass(&cluster, stop_s).await;
    futures::future::join_all((0..3).map(|index| cluster.start(index))).await;
    let _duties = start();
    drive(120).await;
    let (from, until) = (stamp(cluster.now_ms()), stamp(cluster.now_ms() + 900_000));
    let mute = Mute { vehicles: vec!["lone".into()], from, until, ..Mute::default() };
    let muting = vec![store::put(mute.key(), &mute), store::put(rules::HEAD_KEY, &())];
    node().change_records(muting).await.unwrap();
    pass(&cluster, 200).await;

    let (first, last) = (cluster.charter().first_slice, node().published().await.unwrap() - 2);
    let Triaged { slices: found, .. } = Dispatch::new(node()).page(first - 1, last).await.unwrap();
    let found = Vec::from_iter(found.into_values().flat_map(|it| it.entries));
    let raised = found.iter().filter(|it| it.raised.is_some());
    let muted = raised.map(|it| it.assessment.ruling.as_ref().unwrap().muted);
    assert_eq!(Vec::from_iter(muted), [true]);
    assert_eq!(found, replay(&*node(), last).await);
    let mut told = TriageInputs::default();
    while told.add(&inputs::page(&*node(), told.after()).await.unwrap()).unwrap() {}
    let taken = (first..=last).filter(|it| told.of(*it).intake != convoy_triage::Intake::Stopped);
    assert!(taken.count() < 200, "a long stop is taken slice by slice");
}

async fn pass(cluster: &Cluster, span_s: i64) {
    let until_ms = cluster.now_ms() + 1_000 * span_s;
    while cluster.now_ms() < until_ms {
        sleep(seconds(0.05)).await;
    }
}

#[test]
fn a_replay_finds_the_same_after_a_stop_of_all_nodes_and_with_a_mute() {
    runner::run_all(0..2, async |seed| stop_and_mute(seed, 200).await);
}

#[test]
fn a_long_stop_is_passed_over_with_a_watched_truck_and_a_replay_finds_the_same() {
    runner::run_all(0..1, async |seed| stop_and_mute(seed, 7_200).await);
}

/// Nobody else is guarded, and triage takes the slices after the end of the watch all at once.
#[test]
fn the_last_minute_of_the_last_watch_is_judged_by_triage_that_is_behind() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let node = cluster.node(0).unwrap();
        node.change_records(Tags::from_csv(TAGS).records()).await.unwrap();
        let weights = Weights { risk_zones: ["depot".into()].into(), ..Weights::default() };
        let drawing = vec![
            store::put("zone/depot", &crate::testing::rules(Vec::new()).zones[0].shape),
            store::put(super::weights::KEY, &weights),
            store::put(rules::HEAD_KEY, &()),
        ];
        node.change_records(drawing).await.unwrap();
        let start = || Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
        let mut duties = start();
        for step in 0..60 {
            // It is in the zone from the last fix of its watch on.
            let point = Point::from_degrees(50.5, 10.0 + 1e-3 * (step as f64 - 25.5));
            let mut batch = FixBatch::default();
            batch.push(b"lone", &Fix::new(cluster.now_ms(), point)).unwrap();
            traffic::deliver(cluster.clone(), Arc::default(), batch, step).await;
            pass(&cluster, 5).await;
            if step == 26 {
                duties.clear();
                Tags::post(&Dispatch::new(node.clone()), &TAGS.replace("true", "false")).await;
            }
        }
        duties.extend(start());
        pass(&cluster, 20).await;

        let (first, last) = (cluster.charter().first_slice, node.published().await.unwrap() - 2);
        let found = Dispatch::new(node.clone()).page(first - 1, last).await.unwrap().slices;
        let found = Vec::from_iter(found.into_values().flat_map(|it| it.entries));
        let raised = found.iter().filter(|it| it.raised.is_some());
        let rules = raised.map(|it| it.assessment.incident.subject.rule());
        assert_eq!(Vec::from_iter(rules), [Some(Rule::Entry)]);
        assert_eq!(found, replay(&*node, last).await);
    });
}

#[test]
fn an_alarm_is_on_the_board_before_the_close_and_in_the_feed_after_it_even_if_its_guard_ends() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, settings) = (cluster.node(0).unwrap(), cluster.charter().settings);
        node.change_records(Tags::from_csv(TAGS).records()).await.unwrap();
        let mut duties = Vec::from_iter((1..3).map(|index| start_dispatch(&cluster, index)));
        let desk = Dispatch::new(node.clone());
        duties[0].spawn(desk.clone().run());
        pass(&cluster, 90).await;
        desk.board.read(|_| ()).await.unwrap();
        let slice = settings.closed_at(cluster.now_ms()) + 2;
        pass(&cluster, (settings.close_of(slice - 1) - cluster.now_ms()) / 1_000 + 3).await;

        // With the second seed its position is late.
        let fix = Fix::new(cluster.now_ms() - 600_000 * seed as i64, Point::from_degrees(1.0, 1.0));
        let mut batch = FixBatch::default();
        batch.push(b"lone", &Fix { alarms: Alarms::parse(b"sos"), ..fix }).unwrap();
        node.ingest("", batch).await;
        pass(&cluster, 2).await;
        board::catch_up(&desk).await.unwrap();
        let ids = |it: &Board| Vec::from_iter(it.iter().map(|it| it.0.clone()));
        let shown = desk.board.read(ids).await.unwrap();
        let opened = crate::incidents::find(&desk, &shown[0].to_string(), None).await;
        assert!(opened.is_ok_and(|it| it.published == slice));
        node.change_records(Tags::from_csv("vehicle,watched\nother,true\n").records())
            .await
            .unwrap();
        assert!(shown.len() == 1 && cluster.now_ms() < settings.close_of(slice), "{shown:?}");

        pass(&cluster, 30).await;
        let Triaged { slices: found, .. } = desk.page(slice - 1, slice + 1).await.unwrap();
        let found = found.into_values().flat_map(|it| it.entries).map(|it| it.assessment);
        let found = Vec::from_iter(found.map(|it| (it.is_closed(), it.incident)));
        assert_eq!(found, [false, true].map(|it| (it, shown[0].clone())));
    });
}

#[test]
fn an_alarm_is_told_at_once_if_its_watch_began_since_the_last_close() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, settings) = (cluster.node(0).unwrap(), cluster.charter().settings);
        let desk = Dispatch::new(node.clone());
        let _duties = Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
        pass(&cluster, 90).await;
        let slice = settings.closed_at(cluster.now_ms()) + 2;
        pass(&cluster, (settings.close_of(slice - 1) - cluster.now_ms()) / 1_000 + 3).await;

        node.change_records(Tags::from_csv(TAGS).records()).await.unwrap();
        let mut batch = FixBatch::default();
        batch.push_any(b"lone", &Fix::unplaced(Some(cluster.now_ms()), Alarms::SOS)).unwrap();
        node.keep_alarms(batch).await;
        pass(&cluster, 2).await;
        let told = super::urgent::read(&*node).await.unwrap();
        assert!(told.len() == 1 && cluster.now_ms() < settings.close_of(slice), "{told:?}");

        pass(&cluster, 20).await;
        let found = desk.page(slice - 1, slice).await.unwrap().slices;
        let found = Vec::from_iter(found.into_values().flat_map(|it| it.entries));
        assert_eq!(
            Vec::from_iter(found.iter().map(|it| &it.assessment.incident)),
            [&told[0].incident]
        );
    });
}

#[test]
fn an_alarm_that_comes_before_the_last_slice_is_triaged_is_told_once_it_is() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        pass(&cluster, 90).await;
        let node = cluster.node(cluster.coordinator().unwrap()).unwrap();
        node.change_records(Tags::from_csv(TAGS).records()).await.unwrap();
        let (desk, settings) = (Dispatch::new(node.clone()), cluster.charter().settings);
        let closed = settings.closed_at(cluster.now_ms()) + 1;
        pass(&cluster, (settings.close_of(closed) - cluster.now_ms()) / 1_000 + 2).await;

        let (fix, mut batches) = (
            Fix::new(cluster.now_ms() - 5_000, Point::from_degrees(1.0, 1.0)),
            <[FixBatch; 2]>::default(),
        );
        batches[0].push(b"lone", &fix).unwrap();
        batches[1].push_any(b"lone", &Fix::unplaced(Some(cluster.now_ms()), Alarms::SOS)).unwrap();
        node.ingest("", batches[0].clone()).await;
        node.keep_alarms(batches[1].clone()).await;
        let (mut triage, mut teller) =
            (Local::new(&settings, closed - 2), super::urgent::Teller::default());
        for places in [vec![], vec![fix.point]] {
            triage.take(settings, desk.rules.current(&*node).await.unwrap(), &[]);
            tokio::select! {
                never = teller.run(&desk, triage.machine()) => match never {},
                () = pass(&cluster, 2) => {}
            }
            assert_eq!(
                Vec::from_iter(desk.triage.urgent.borrow().iter().map(|it| it.place)),
                places
            );
        }

        let (mut other, mut successor) = (FixBatch::default(), super::urgent::Teller::default());
        other.push_any(b"road-0", &Fix::unplaced(Some(cluster.now_ms()), Alarms::SOS)).unwrap();
        node.keep_alarms(other).await;
        tokio::select! {
            never = successor.run(&desk, triage.machine()) => match never {},
            () = pass(&cluster, 2) => {}
        }
        assert_eq!(super::urgent::read(&*node).await.unwrap().len(), 2, "a successor keeps it");
    });
}

#[test]
fn a_late_alarm_without_a_position_is_told_and_published_where_it_was() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, settings) = (cluster.node(0).unwrap(), cluster.charter().settings);
        node.change_records(Tags::from_csv(TAGS).records()).await.unwrap();
        let _duties = Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
        let mut track = Vec::new();
        for step in 0..10 {
            // With the second seed its positions are late.
            let place = Point::from_degrees(1.0, 1.0 + 0.005 * f64::from(step));
            let (fix, mut batch) =
                (Fix::new(cluster.now_ms() - 70_000 * seed as i64, place), FixBatch::default());
            batch.push(b"lone", &fix).unwrap();
            node.ingest("", batch).await;
            track.push(fix);
            pass(&cluster, 30).await;
        }
        let slice = settings.closed_at(cluster.now_ms()) + 2;
        pass(&cluster, (settings.close_of(slice - 1) - cluster.now_ms()) / 1_000 + 3).await;
        let mut batch = FixBatch::default();
        batch.push_any(b"lone", &Fix::unplaced(Some(track[3].time_ms + 9), Alarms::SOS)).unwrap();
        node.keep_alarms(batch).await;
        pass(&cluster, 2).await;
        let told = super::urgent::read(&*node).await.unwrap().remove(0);

        pass(&cluster, 20).await;
        let found = Dispatch::new(node).page(slice - 1, slice).await.unwrap().slices;
        let mut found = found.into_values().flat_map(|it| it.entries).map(|it| it.assessment);
        let published = found.find(|it| it.incident == told.incident).unwrap();
        assert_eq!([told.raised_at, published.raised_at], [Some(track[3].point); 2]);
    });
}

/// N365. With the second seed, another driver of triage tells of the second press.
#[test]
fn a_press_is_told_and_published_though_the_one_before_it_has_been_erased() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, settings) = (cluster.node(0).unwrap(), cluster.charter().settings);
        node.change_records(Tags::from_csv(TAGS).records()).await.unwrap();
        let start = || Vec::from_iter((0..3).map(|index| start_dispatch(&cluster, index)));
        let mut duties = start();
        pass(&cluster, 90).await;
        let slice = settings.closed_at(cluster.now_ms()) + 2;
        pass(&cluster, (settings.close_of(slice - 1) - cluster.now_ms()) / 1_000 + 2).await;
        let press = async || {
            let mut batch = FixBatch::default();
            batch.push_any(b"lone", &Fix::unplaced(Some(cluster.now_ms()), Alarms::SOS)).unwrap();
            node.keep_alarms(batch).await;
            pass(&cluster, 2).await;
            super::urgent::read(&*node).await.unwrap()[0].alarms()
        };
        assert_eq!(press().await, 1);
        node.order(convoy_service::Order::Erase { vehicle: "lone".into() }).await.unwrap();
        if seed == 1 {
            duties.clear();
            duties.extend(start());
        }
        pass(&cluster, 2).await;
        assert_eq!(press().await, 2);

        pass(&cluster, 20).await;
        let found = Dispatch::new(node.clone()).page(slice - 1, slice).await.unwrap().slices;
        let found = found.into_values().flat_map(|it| it.entries);
        assert_eq!(Vec::from_iter(found.map(|it| it.assessment.alarms())), [2]);
    });
}
