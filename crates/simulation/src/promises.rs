//! One check for each promise, against what the clients recorded.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::time::TIME_END_MS;
use convoy_core::{
    Event, Fix, Millis, Point, Roster, RouteInput, SettingsChange, Slice, SliceEvents, Verdict,
};
use convoy_detect::shard_of;
use convoy_reference::{Reference, Report};
use convoy_service::{Service, ServiceError};
use futures::TryStreamExt;
use tokio::time::sleep;

use crate::cluster::{Cluster, SHARDS};
use crate::seconds;
use crate::traffic::{Answer, Clients, Record};

/// Each saved fix and its `received`, by vehicle and time.
type Export = BTreeMap<(Vec<u8>, Millis), (Fix, Millis)>;

/// Each late fix that was kept, by vehicle, time and place.
type Kept = BTreeSet<(Vec<u8>, Millis, Point)>;

/// A vehicle whose late fixes a test may send without recording them.
pub const PROBE: &[u8] = b"probe";

#[derive(Debug, PartialEq)]
pub struct Summary {
    pub saved: usize,
    pub events: usize,
    pub trip_events: usize,
    pub warnings: usize,
    /// How many changes of the settings took effect.
    pub changes: usize,
    /// The longest wait for a slice's alerts, in real time.
    pub slowest_alert_ms: Millis,
    /// The longest that any shard gave no verdicts, in real time.
    pub longest_stall_ms: Millis,
    /// How many answers were `retry`.
    pub retries: usize,
    /// Differs between any two runs that went differently.
    fingerprint: Millis,
}

/// Lets the cluster heal and catch up, then checks everything.
pub async fn check(cluster: &Cluster, clients: Clients) -> Summary {
    cluster.heal().await;
    let record = clients.stop().await;
    sleep(seconds(3.0)).await;
    let node = cluster.nodes().pop().unwrap();
    let (last, roster) = node.groups(None).await.unwrap();
    let settings = cluster.charter().settings;
    assert!(settings.closed_at(cluster.now_ms()) - last <= 1, "the alerts have not caught up");
    let mut export = Export::new();
    for batch in node.export(0, TIME_END_MS).await.unwrap().try_collect::<Vec<_>>().await.unwrap() {
        for (vehicle, fix, received_ms) in batch.iter() {
            let twice = export.insert((vehicle.to_vec(), fix.time_ms), (fix, received_ms));
            assert_eq!(twice, None, "a fix is saved twice");
        }
    }
    let kept = read_kept(&*node, &export).await;
    let (inputs, changes) = (read_inputs(&*node).await, node.charter().unwrap().changes.clone());
    let (expected, expected_roster) = reference(cluster, &export, inputs, changes.clone(), last);
    assert_eq!(*roster, expected_roster, "the groups differ from the reference");
    for node in cluster.nodes() {
        assert_eq!(
            read_feed(&*node, last).await,
            expected,
            "a node's feed differs from the reference"
        );
    }
    sleep(seconds(1.0)).await;
    let stored = node.records("", None, usize::MAX).await.unwrap();

    let record = record.lock();
    check_records(&record, &stored);
    record.answers.iter().for_each(|answer| check_answer(cluster, answer, &export));
    check_nothing_is_invented(&record, &export);
    check_kept(&record, &export, &kept);
    let followed = record.feed.iter().filter(|events| events.slice <= last).map(|events| &**events);
    assert!(followed.eq(&expected), "the live feed differs from the reference");
    let waits =
        || record.seen_ms.iter().map(|(&slice, &seen_ms)| seen_ms - settings.close_of(slice));
    assert!(waits().all(|wait_ms| wait_ms >= 0), "a slice was published before it closed");
    Summary {
        saved: export.len(),
        events: expected.iter().map(|slice| slice.events.len()).sum(),
        trip_events: expected
            .iter()
            .flat_map(|slice| &slice.events)
            .filter(|event| matches!(event, Event::Trip(_)))
            .count(),
        warnings: expected.iter().map(|it| it.events.len() - it.without_warnings().len()).sum(),
        changes: changes.iter().filter(|change| change.from_slice <= last).count(),
        slowest_alert_ms: waits().max().unwrap() / Millis::from(cluster.charter().clock_speed),
        longest_stall_ms: longest_stall_ms(&record) / Millis::from(cluster.charter().clock_speed),
        retries: record.answers.iter().filter(|answer| answer.verdict.must_be_retried()).count(),
        fingerprint: waits()
            .chain(record.answers.iter().map(|answer| answer.answered_ms))
            .fold(0, Millis::wrapping_add),
    }
}

fn longest_stall_ms(record: &Record) -> Millis {
    let mut last_ms = BTreeMap::new();
    let decided = record.answers.iter().filter(|answer| !answer.verdict.must_be_retried());
    let gaps_ms = decided.filter_map(|Answer { vehicle, answered_ms, .. }| {
        Some(answered_ms - last_ms.insert(shard_of(vehicle, SHARDS), answered_ms)?)
    });
    gaps_ms.max().unwrap()
}

fn check_answer(cluster: &Cluster, answer: &Answer, export: &Export) {
    let Answer { vehicle, fix, verdict, answered_ms } = answer;
    let (settings, stored) =
        (cluster.charter().settings, export.get(&(vehicle.clone(), fix.time_ms)));
    let stored = stored.map(|(stored, _)| stored);
    match verdict {
        Verdict::Saved | Verdict::Repeat => {
            assert_eq!(stored, Some(fix), "an acknowledged fix is lost")
        }
        Verdict::Conflict => {
            assert!(stored.is_some_and(|stored| stored != fix), "a conflict with nothing")
        }
        Verdict::Late | Verdict::Erased => panic!("a late fix is not kept"),
        Verdict::Kept | Verdict::Deferred => {
            let close_ms = settings.close_of(settings.slice_of(fix.time_ms));
            assert!(*answered_ms >= close_ms, "a fix is late before its slice has closed");
        }
        Verdict::Ahead => panic!("a good fix is refused as ahead of the clock"),
        Verdict::Retry => {}
        Verdict::Moved => panic!("a gateway has not dealt a fix out again"),
    }
}

/// Each key was created once, so a refusal can only mean that a change was made twice.
fn check_records(record: &Record, stored: &[convoy_service::Record]) {
    for (key, outcome) in &record.creations {
        assert!(!matches!(outcome, Err(ServiceError::Rejected(_))), "a change was made twice");
        let is_stored = stored.iter().any(|record| record.key == *key);
        assert!(is_stored || outcome.is_err(), "an acknowledged record is lost");
    }
}

fn check_nothing_is_invented(record: &Record, export: &Export) {
    let mut unclaimed = export.clone();
    for Answer { vehicle, fix, verdict, .. } in &record.answers {
        let key = (vehicle.clone(), fix.time_ms);
        if matches!(verdict, Verdict::Saved | Verdict::Repeat | Verdict::Retry)
            && export.get(&key).is_some_and(|(stored, _)| stored == fix)
        {
            unclaimed.remove(&key);
        }
    }
    assert!(unclaimed.is_empty(), "fixes are saved that were refused or never sent: {unclaimed:?}");
}

async fn read_kept(node: &dyn Service, export: &Export) -> Kept {
    let (batches, mut kept) = (node.export_late(None, 0, TIME_END_MS).await.unwrap(), Kept::new());
    for batch in batches.try_collect::<Vec<_>>().await.unwrap() {
        for (vehicle, fix, _) in batch.iter() {
            let timely = export.get(&(vehicle.to_vec(), fix.time_ms));
            assert!(timely.is_none_or(|(timely, _)| *timely != fix), "a saved fix is kept as well");
            assert!(kept.insert((vehicle.to_vec(), fix.time_ms, fix.point)), "a fix is kept twice");
        }
    }
    kept
}

/// Each fix that was answered `kept` is stored, and none that was refused for good or never sent.
fn check_kept(record: &Record, export: &Export, kept: &Kept) {
    let mut unclaimed = kept.clone();
    unclaimed.retain(|(vehicle, ..)| vehicle != PROBE);
    for Answer { vehicle, fix, verdict, .. } in &record.answers {
        let key = (vehicle.clone(), fix.time_ms, fix.point);
        let is_saved = export.get(&(vehicle.clone(), fix.time_ms)).is_some_and(|it| it.0 == *fix);
        assert!(*verdict != Verdict::Kept || is_saved || kept.contains(&key), "a kept fix is lost");
        if *verdict == Verdict::Kept || verdict.must_be_retried() {
            unclaimed.remove(&key);
        }
    }
    assert!(unclaimed.is_empty(), "fixes are kept that were refused or never sent: {unclaimed:?}");
}

async fn read_feed(node: &dyn Service, last: Slice) -> Vec<SliceEvents> {
    let (mut slices, mut after) = (Vec::new(), None);
    while after < Some(last) {
        let page = node.feed(after, seconds(1.0)).await.unwrap();
        slices.extend(
            page.slices
                .iter()
                .filter(|events| events.slice <= last)
                .map(|events| (**events).clone()),
        );
        after = Some(page.through);
    }
    slices
}

async fn read_inputs(node: &dyn Service) -> Vec<(Slice, RouteInput)> {
    let (mut inputs, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let page = node.route_inputs(from).await.unwrap();
        inputs.extend(page.inputs);
        next = page.next;
    }
    inputs
}

fn reference(
    cluster: &Cluster,
    export: &Export,
    inputs: Vec<(Slice, RouteInput)>,
    changes: Vec<SettingsChange>,
    last: Slice,
) -> (Vec<SliceEvents>, Roster) {
    let (settings, first) = (cluster.charter().settings, cluster.charter().first_slice);
    let rows = export.iter().map(|((vehicle, _), row)| (vehicle.as_slice(), row.0, row.1));
    let mut rows: Vec<_> = rows.collect();
    rows.sort_by_key(|(.., received_ms)| *received_ms);
    let (mut reference, mut slices) =
        (Reference::new(settings, first, Roster::default()).with_changes(changes), Vec::new());
    inputs.into_iter().for_each(|(from, input)| reference.add_route_input(from, input));
    let mut keep = |Report { events, .. }: Report<'_>| {
        slices.extend((!events.events.is_empty()).then(|| events.clone()));
        Ok::<_, ()>(())
    };
    for rows in rows.chunk_by(|a, b| settings.closed_at(a.2) == settings.closed_at(b.2)) {
        reference.close(settings.closed_at(rows[0].2).min(last), &mut keep).unwrap();
        assert_eq!(reference.ingest(rows), vec![Verdict::Saved; rows.len()]);
    }
    reference.close(last, &mut keep).unwrap();
    reference.flush(&mut keep).unwrap();
    let mut roster = Roster::default();
    slices.iter().for_each(|slice| assert!(slice.events.iter().all(|it| roster.follow(it))));
    (slices, roster)
}
