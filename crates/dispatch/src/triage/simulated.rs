//! Triage on simulated clusters: a fault may delay an alert, but never changes it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use convoy_api::{TriageFeed, Triaged};
use convoy_core::{Fix, FixBatch, Millis, Point, Slice, SliceEvents};
use convoy_service::{Ledger, LedgerEntry, LedgerQuery, Service};
use convoy_simulation::cluster::Cluster;
use convoy_simulation::{runner, seconds, traffic};
use convoy_triage::{Entry, Local, Rule, Weights};
use futures::TryStreamExt;
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::checkpoint::{Checkpoint, Save};
use super::inputs;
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

pub fn start_dispatch(cluster: &Cluster, index: usize) -> JoinSet<()> {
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
pub async fn replay(service: &dyn Service, last: Slice) -> Vec<Entry> {
    replay_by(service, last, None).await
}

/// The same by other rules than its own, if they are given.
pub async fn replay_by(
    service: &dyn Service,
    last: Slice,
    rules: Option<Arc<dyn convoy_triage::Rules>>,
) -> Vec<Entry> {
    let (charter, mut told) = (service.charter().unwrap(), TriageInputs::default());
    while told.add(&inputs::page(service, told.after()).await.unwrap()).unwrap() {}
    let settings = charter.settings;
    let mut triage = Local::new(&settings, charter.first_slice - 1);
    let export = service.export(0, settings.close_of(last)).await.unwrap();
    for batch in export.try_collect::<Vec<_>>().await.unwrap() {
        batch.iter().for_each(|(vehicle, fix, at_ms)| triage.fixes.add(vehicle, [(fix, at_ms)]));
    }
    let kept = service.export_late_with_repeats(None, 0, settings.close_of(last)).await.unwrap();
    for batch in kept.try_collect::<Vec<_>>().await.unwrap() {
        batch.iter().for_each(|(vehicle, fix, at_ms)| triage.fixes.add_kept(vehicle, fix, at_ms));
    }
    triage.follow_alarms(&settings, crate::alarms::simulated::entries(service).await);
    let mut entries = Vec::new();
    for slice in charter.first_slice..=last {
        let page = service.feed(Some(slice - 1), Duration::ZERO).await.unwrap();
        let events: Arc<SliceEvents> =
            page.slices.into_iter().find(|it| it.slice == slice).unwrap_or_default();
        let mut conditions = told.of(slice);
        conditions.rules = rules.clone().unwrap_or(conditions.rules);
        entries.extend(triage.take_under(settings, conditions, &events.events));
    }
    assert_eq!(triage.alarm_fault(), None);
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

pub async fn pass(cluster: &Cluster, span_s: i64) {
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

/// A crowd's alert names all its members, and an input all the watched vehicles that were refused.
#[test]
fn entries_of_any_size_are_committed_and_outlast_a_restart() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let node = cluster.node(0).unwrap();
        let entry = |mib: u8| LedgerEntry {
            hour: Some(0),
            key: String::new(),
            value: vec![mib; usize::from(mib) << 20].into(),
        };
        let (mut checkpoint, _) = Checkpoint::take_over(&*node).await.unwrap();
        checkpoint.enter(&*node, vec![entry(5)], Default::default()).await.unwrap();
        let mut machine = Local::new(&cluster.charter().settings, 0);
        let save = (1, Save::of(machine.machine(), true));
        checkpoint.commit(&*node, save, vec![entry(5), entry(9)], Vec::new()).await.unwrap();

        (0..3).for_each(|index| cluster.crash(index));
        futures::future::join_all((0..3).map(|index| cluster.start(index))).await;
        cluster.heal().await;
        for (ledger, mibs) in [(Ledger::Inputs, &[5][..]), (Ledger::Assessments, &[5, 9])] {
            let (node, query) = (cluster.node(0).unwrap(), LedgerQuery::after(ledger, 0));
            let found = crate::ledger::scan(&*node, query, |_, it| Some(it.value.clone()));
            let expected = mibs.iter().map(|it| entry(*it).value);
            assert!(found.await.unwrap().entries.into_iter().eq(expected), "{ledger:?}");
        }
    });
}
