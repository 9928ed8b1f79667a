//! The ledger on simulated clusters: each stored alarm has one entry, soon, whatever else fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_api::TriageFeed;
use convoy_core::{Alarms, Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::{Order, ReplicaSetStatus, Service};
use convoy_simulation::cluster::{Cluster, PLAIN_SEEDS};
use convoy_simulation::traffic::Clients;
use convoy_simulation::{runner, seconds};
use convoy_triage::ledger::{AlarmEntry, AlarmNews};
use convoy_triage::{Assessment, Entry, Rule};
use futures::TryStreamExt;
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::board::Board;
use crate::board::query::{Detail, Listing, Section};
use crate::input::stamp;
use crate::rules::mutes::Mute;
use crate::tags::Tags;
use crate::triage::simulated::{pass, replay, start_dispatch};
use crate::{Dispatch, rules, store};

const WATCHED: &str = "vehicle,watched\nlone,true\n";

fn start_all(cluster: &Cluster) -> Vec<JoinSet<()>> {
    (0..cluster.nodes().len()).map(|index| start_dispatch(cluster, index)).collect()
}

fn sos_at(time_ms: Millis) -> Fix {
    Fix { alarms: Alarms::SOS, ..Fix::new(time_ms, Point::from_degrees(1.0, 1.0)) }
}

/// Says whether the row is confirmed as stored.
async fn send(node: &dyn Service, vehicle: &str, fix: Fix) -> bool {
    let mut batch = FixBatch::default();
    batch.push_any(vehicle.as_bytes(), &fix).unwrap();
    let ingested = match fix.is_unplaced() {
        true => node.keep_alarms("", batch).await,
        false => node.ingest("", batch).await,
    };
    matches!(ingested.verdicts[..], [Verdict::Saved | Verdict::Kept | Verdict::Repeat])
}

pub async fn entries(service: &dyn Service) -> Vec<AlarmEntry> {
    let all = convoy_service::LedgerQuery::after(convoy_service::Ledger::Alarms, 0);
    super::find(service, all).await.unwrap().entries.into_iter().map(|it| it.1).collect()
}

async fn alerts(service: &dyn Service) -> Vec<Assessment> {
    entries(service).await.iter().filter_map(AlarmEntry::alert).cloned().collect()
}

/// All of triage's entries so far, once they have been held against a replay of the stored rows.
async fn verified_feed(node: Arc<dyn Service>) -> Vec<Entry> {
    let (first, last) = (node.charter().unwrap().first_slice, node.published().await.unwrap() - 1);
    let page = Dispatch::new(node.clone()).page(first - 1, last).await.unwrap();
    assert_eq!(page.through, last, "triage has not caught up");
    let found = Vec::from_iter(page.slices.into_values().flat_map(|it| it.entries));
    assert_eq!(found, replay(&*node, last).await);
    found
}

/// A node's board, which is being kept current.
async fn desk(cluster: &Cluster, index: usize) -> (Arc<Dispatch>, JoinSet<()>) {
    let (desk, mut tasks) = (Dispatch::new(cluster.node(index).unwrap()), JoinSet::new());
    tasks.spawn(crate::board::follow(desk.clone()));
    desk.board.read(|_| ()).await.unwrap();
    (desk, tasks)
}

async fn shown(desk: &Dispatch, section: Section) -> Vec<Detail> {
    let look = move |board: &Board| {
        let listing = Listing { filter: Default::default(), section, offset: 0, limit: 1_000 };
        let ids = board.page(&listing).unwrap().incidents.into_iter();
        let ids = ids.map(|it| it.id.parse().unwrap());
        ids.map(|id| board.detail(&id, board.get(&id).unwrap(), &[])).collect()
    };
    desk.board.read(look).await.unwrap()
}

/// Waits until a slice has just opened, and returns it.
async fn next_slice(cluster: &Cluster) -> i64 {
    let settings = cluster.charter().settings;
    let slice = settings.closed_at(cluster.now_ms()) + 2;
    pass(cluster, (settings.close_of(slice - 1) - cluster.now_ms()) / 1_000 + 2).await;
    slice
}

/// N401, fault E and C32. With the second seed the presses come late.
#[test]
fn each_press_is_on_the_board_at_its_own_time_before_the_close_and_in_the_feed_after_it() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, _duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        pass(&cluster, 90).await;
        let (desk, _board) = desk(&cluster, 0).await;
        let slice = next_slice(&cluster).await;

        // Only a guarded vehicle's `general` counts, and its guard is over by the close.
        node.change_records(Tags::from_csv(WATCHED).records()).await.unwrap();
        pass(&cluster, 1).await;
        let times_ms = [-700, 0].map(|it| cluster.now_ms() + it - 600_000 * seed as i64);
        for time_ms in times_ms {
            let general = Fix { alarms: Alarms::parse(b"general"), ..sos_at(time_ms) };
            assert!(send(&*node, "lone", general).await && send(&*node, "other", general).await);
        }
        pass(&cluster, 4).await;
        let early = shown(&desk, Section::Attention).await;
        Tags::post(&desk, &WATCHED.replace("true", "false")).await;
        assert!(cluster.now_ms() < cluster.charter().settings.close_of(slice));

        pass(&cluster, 90).await;
        let (rebuilt, _board) = self::desk(&cluster, 1).await;
        let later =
            [shown(&desk, Section::Attention).await, shown(&rebuilt, Section::Attention).await];
        for shown in later.iter().chain([&early]) {
            let [Detail { summary, timeline, .. }] = &shown[..] else { panic!("{}", shown.len()) };
            let [first, second] = times_ms.map(stamp);
            assert_eq!(summary.id, format!("alarm-{slice}-lone"));
            assert_eq!(
                [summary.started, summary.raised, summary.ranking.since],
                [first, second, second]
            );
            assert_eq!(Vec::from_iter(timeline.iter().map(|it| it.at)), [first, second]);
        }
        let raised = verified_feed(node).await.into_iter().filter(|it| it.raised.is_some());
        let raised = Vec::from_iter(raised.map(|it| (it.assessment.slice, it.assessment.alarms())));
        assert_eq!(raised, [(slice, 2)]);
    });
}

#[test]
fn an_sos_of_any_vehicle_is_hidden_only_by_a_mute_that_names_it_and_only_while_that_lasts() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, _duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        let (from, until) = (stamp(cluster.now_ms()), stamp(cluster.now_ms() + 120_000));
        let mute = |(vehicle, alarms): (&str, &[&str])| {
            let (vehicles, alarms) = (vec![vehicle.into()], alarms.iter().map(|it| it.to_string()));
            let id = vehicle.into();
            let mute =
                Mute { id, vehicles, from, until, alarms: alarms.collect(), ..Mute::default() };
            store::put(mute.key(), &mute)
        };
        let mutes = [("platoon", &[][..]), ("jammed", &["jamming"]), ("drill", &["sos"])].map(mute);
        let head = store::put(rules::HEAD_KEY, &());
        node.change_records(mutes.into_iter().chain([head]).collect()).await.unwrap();
        pass(&cluster, 60).await;
        for vehicle in ["drill", "jammed", "plain", "platoon"] {
            assert!(send(&*node, vehicle, sos_at(cluster.now_ms())).await);
        }
        pass(&cluster, 5).await;
        let (desk, _board) = desk(&cluster, 0).await;
        let names = async |section| {
            let mut names =
                Vec::from_iter(shown(&desk, section).await.into_iter().flat_map(|it| it.members));
            names.sort();
            names
        };
        assert_eq!(names(Section::Attention).await, ["jammed", "plain", "platoon"]);
        assert_eq!(names(Section::Muted).await, ["drill"]);

        pass(&cluster, 90).await;
        assert_eq!(names(Section::Attention).await.len(), 4);
        let of_drill = alerts(&*node).await.into_iter().filter(|it| it.incident.vehicle == "drill");
        assert_eq!(Vec::from_iter(of_drill.map(|it| it.ruling.unwrap().muted)), [true, false]);
        let raised = verified_feed(node).await.into_iter().filter(|it| it.raised.is_some());
        assert_eq!(raised.filter(|it| it.assessment.ruling.as_ref().unwrap().muted).count(), 1);
    });
}

/// With the second seed its positions are late. With the third the press is two hours late (N162),
/// and with the fourth its vehicle has been silent for nine hours. With the fifth it is late, and from
/// amid a long silence, so that its place is found only after its entry.
#[test]
fn a_press_without_a_position_is_entered_and_published_where_its_vehicle_was() {
    runner::run_all(0..5, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, _duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        let late_ms = [0, 70_000, 7_200_000, 32_400_000, 18_000_000][seed as usize];
        let mut track = Vec::new();
        for step in 0..6 {
            let place = Point::from_degrees(1.0, 1.0 + 0.005 * f64::from(step));
            track.push(Fix::new(cluster.now_ms() - late_ms, place));
            assert!(send(&*node, "lone", track[step as usize]).await);
            pass(&cluster, 30).await;
        }
        let (time_ms, last) = match seed {
            3 => (cluster.now_ms(), track[5]),
            4 => (cluster.now_ms() - 7_200_000, track[5]),
            _ => (track[2].time_ms + 9, track[2]),
        };
        if seed == 4 {
            assert!(
                send(&*node, "lone", Fix::new(cluster.now_ms() - 70_000, track[0].point)).await
            );
            pass(&cluster, 30).await;
        }
        assert!(send(&*node, "lone", Fix::unplaced(Some(time_ms), Alarms::SOS)).await);
        pass(&cluster, 40).await;

        let entered = Vec::from_iter(alerts(&*node).await.iter().map(|it| it.place));
        let unplaced = (seed == 4).then_some(Point::default());
        assert_eq!(entered, Vec::from_iter(unplaced.into_iter().chain([last.point])));
        let published = verified_feed(node).await.pop().unwrap().assessment;
        assert_eq!(published.raised_at, Some(last.point));
    });
}

/// N365. With the second seed, another keeper enters the second press.
#[test]
fn a_press_is_entered_and_published_though_the_one_before_it_has_been_erased() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, mut duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        pass(&cluster, 90).await;
        let slice = next_slice(&cluster).await;
        let press = async || {
            assert!(send(&*node, "lone", sos_at(cluster.now_ms())).await);
            pass(&cluster, 2).await;
            alerts(&*node).await.pop().unwrap().alarms()
        };
        assert_eq!(press().await, 1);
        node.order(Order::Erase { vehicle: "lone".into() }).await.unwrap();
        if seed == 1 {
            duties.clear();
            duties.extend(start_all(&cluster));
        }
        pass(&cluster, 2).await;
        assert!(send(&*node, "lone", Fix::unplaced(Some(cluster.now_ms()), Alarms::SOS)).await);

        pass(&cluster, 30).await;
        let found = Dispatch::new(node.clone()).page(slice - 1, slice + 1).await.unwrap().slices;
        let last = found.into_values().flat_map(|it| it.entries).next_back().unwrap();
        assert_eq!((last.assessment.incident.born, last.assessment.alarms()), (slice, 2));
        assert_eq!(
            last.assessment.raised_at,
            Some(Point::default()),
            "an erased fix has placed it"
        );
    });
}

#[test]
fn a_flood_gets_retry_and_delays_neither_its_own_positions_nor_another_tokens_sos() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, _duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        pass(&cluster, 60).await;
        let fleet = |fix: Fix| {
            let mut batch = FixBatch::default();
            for number in 0..5_000 {
                let point = Point::from_degrees(1.0, 0.01 * f64::from(number));
                batch.push(format!("v{number}").as_bytes(), &Fix { point, ..fix }).unwrap();
            }
            batch
        };
        // A cluster takes only so many new vehicles at a time.
        let plain = || fleet(Fix::new(cluster.now_ms(), Point::default()));
        while node.ingest("fleet", plain()).await.retry_cause.is_some() {
            pass(&cluster, 5).await;
        }
        pass(&cluster, 5).await;
        let from_ms = cluster.now_ms();
        let flood = fleet(sos_at(from_ms));
        let verdicts = node.ingest("fleet", flood.clone()).await.verdicts;
        let is_deferred = Vec::from_iter(verdicts.iter().map(|it| *it == Verdict::Deferred));
        assert_eq!(verdicts.iter().filter(|it| **it == Verdict::Saved).count(), 2_000);
        assert_eq!(is_deferred.iter().filter(|it| **it).count(), 3_000);
        assert!(send(&*node, "lone", sos_at(cluster.now_ms())).await);
        sleep(seconds(1.0)).await;
        let entered = entries(&*node).await;
        assert!(entered.len() == 2_001 && entered.iter().any(|it| it.vehicle == "lone"));

        // A leader stamps by the earliest time that its clock may mean.
        let saved = node.export(from_ms - 2_000, cluster.now_ms()).await.unwrap();
        let saved = saved.try_collect::<Vec<_>>().await.unwrap();
        assert_eq!(saved.iter().flat_map(|it| it.iter()).count(), 5_001);
        let again = node.ingest("fleet", flood.select(&is_deferred)).await.verdicts;
        let taken = again.iter().filter(|it| !it.must_be_retried()).count();
        assert!((50..200).contains(&taken), "{taken}");
        pass(&cluster, 20).await;
        assert_eq!(alerts(&*node).await.len(), 2_001 + taken);
    });
}

#[test]
fn a_flood_gives_no_final_refusal_to_an_sos_from_an_unset_clock() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        pass(&cluster, 60).await;
        let mut flood = FixBatch::default();
        for number in 0..=2_000 {
            flood.push_any(format!("v{number}").as_bytes(), &sos_at(946_684_800_000)).unwrap();
        }
        let verdicts = cluster.node(0).unwrap().ingest("fleet", flood).await.verdicts;
        assert_eq!([verdicts[0], verdicts[2_000]], [Verdict::Kept, Verdict::Deferred]);
    });
}

/// With the second seed, another keeper takes over amid the backlog.
#[test]
fn long_backlogs_of_a_state_are_decided_once_and_stop_no_sos() {
    runner::run_all(0..2, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, mut duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        let shard_of = |name: &String| node.alarm_shards_of(name.as_bytes());
        pass(&cluster, 60).await;
        let names = (0..).map(|it| format!("t{it}"));
        let trucks =
            Vec::from_iter(names.filter(|it| shard_of(it) == shard_of(&"t0".into())).take(64));
        let tags = String::from_iter(trucks.iter().map(|it| format!("{it},true\n")));
        node.change_records(Tags::from_csv(&format!("vehicle,watched\n{tags}")).records())
            .await
            .unwrap();
        next_slice(&cluster).await;

        let (now_ms, alarms) = (cluster.now_ms(), Alarms::parse(b"powerCut"));
        for gateway in 0..3 {
            let mut backlog = FixBatch::default();
            for row in 2_000 * gateway..2_000 * (gateway + 1) {
                let fix = Fix { alarms, ..sos_at(now_ms - 200_000 - (6_000 - row) * 5_000) };
                trucks.iter().for_each(|it| backlog.push(it.as_bytes(), &fix).unwrap());
            }
            let kept = cluster.node(gateway as usize).unwrap().ingest("fleet", backlog).await;
            assert!(kept.verdicts.iter().all(|it| *it == Verdict::Kept));
        }
        while seed == 1 && store::raw(&*node, "alarm-rows/").await.unwrap().len() < 3 {
            sleep(seconds(0.001)).await;
        }
        if seed == 1 {
            duties.clear();
            duties.extend(start_all(&cluster));
        }
        pass(&cluster, 30).await;
        assert!(send(&*node, "lone", sos_at(cluster.now_ms())).await);
        pass(&cluster, 60).await;

        let mut raised =
            Vec::from_iter(alerts(&*node).await.into_iter().map(|it| it.incident.vehicle));
        assert_eq!(raised.pop().unwrap(), "lone");
        assert_eq!(raised.len(), trucks.len());
        assert_eq!(
            verified_feed(node.clone()).await.iter().filter(|it| it.raised.is_some()).count(),
            65
        );
        assert_eq!(store::raw(&*node, "alarm-rows/").await.unwrap(), []);
    });
}

#[test]
fn an_sos_that_nobody_has_acknowledged_stays_first_after_its_end() {
    runner::run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, _duties) = (cluster.node(0).unwrap(), start_all(&cluster));
        node.change_records(Tags::from_csv(WATCHED).records()).await.unwrap();
        assert!(send(&*node, "plain", sos_at(cluster.now_ms())).await);
        pass(&cluster, 700).await;
        let tow = Fix { alarms: Alarms::parse(b"tow"), ..sos_at(cluster.now_ms()) };
        assert!(send(&*node, "lone", tow).await);
        pass(&cluster, 5).await;
        let (desk, _board) = desk(&cluster, 0).await;
        let shown = shown(&desk, Section::Attention).await.into_iter().map(|it| it.summary);
        let shown =
            shown.map(|it| (it.vehicles[0].to_string(), it.ranking.priority, it.ended.is_some()));
        assert_eq!(
            Vec::from_iter(shown),
            [("plain".into(), 20, true), ("lone".into(), 120, false)]
        );
    });
}

/// When each confirmed press was answered, by its vehicle and its time.
type Confirmed = Mutex<BTreeMap<(String, Millis), Instant>>;

/// Presses of a few vehicles, timely, late and without a position. Each is sent until it is confirmed.
async fn press_at_random(cluster: &Cluster, seed: u64, confirmed: &Confirmed, span_s: f64) {
    let (mut random, until) = (StdRng::seed_from_u64(seed), Instant::now() + seconds(span_s));
    let mut presses = Vec::new();
    let mut start_s = 0.0;
    while Instant::now() + seconds(start_s) < until {
        start_s += random.random_range(0.05..1.5);
        let vehicle = format!("v{}", random.random_range(0..40));
        let (form, turn) = (random.random_range(0..4), random.random_range(0..100));
        presses.push(async move {
            sleep(seconds(start_s)).await;
            let fix = match form {
                0 => Fix::unplaced(Some(cluster.now_ms()), Alarms::SOS),
                1 => sos_at(cluster.now_ms() - 300_000),
                _ => sos_at(cluster.now_ms()),
            };
            for attempt in turn..turn + 3 {
                let nodes = cluster.nodes();
                let sending = send(&*nodes[attempt % nodes.len()], &vehicle, fix);
                if timeout(seconds(3.0), sending).await == Ok(true) {
                    confirmed.lock().insert((vehicle, fix.time_ms), Instant::now());
                    return;
                }
            }
        });
    }
    futures::future::join_all(presses).await;
}

/// Notes when each press can first be read in the ledger.
async fn watch_ledger(cluster: &Cluster, seen: &Confirmed) {
    let mut after = 0;
    loop {
        sleep(seconds(0.05)).await;
        let Some(node) = cluster.coordinator().and_then(|it| cluster.node(it)) else { continue };
        let Ok(Ok(page)) = timeout(seconds(0.3), super::read(&*node, after)).await else {
            continue;
        };
        after = page.through;
        for (_, AlarmEntry { vehicle, news, .. }) in page.entries {
            let AlarmNews::Raised(row, _) = news else { continue };
            let earlier =
                seen.lock().insert((vehicle.to_string(), row.fix.time_ms), Instant::now());
            assert_eq!(earlier, None, "a press of {vehicle} is raised twice");
        }
    }
}

/// Crashes nodes, and changes rules. Two at once may take a shard's majority, so that no slice is
/// published. Gives the spans in which a log may have been changing its leader, or the control log had none.
async fn inflict(cluster: &Cluster, duties: &mut [JoinSet<()>], seed: u64) -> Vec<[Instant; 2]> {
    let (mut random, mut outages) = (StdRng::seed_from_u64(!seed), Vec::new());
    for round in 0..4 {
        sleep(seconds(random.random_range(4.0..8.0))).await;
        let coordinator = cluster.coordinator().expect("the last failover is long over");
        let node = cluster.node(coordinator).unwrap();
        let tags = format!("vehicle,watched\nv{},{}\n", random.random_range(0..40), round % 2 == 0);
        Tags::post(&Dispatch::new(node.clone()), &tags).await;
        let status = node.status().await.unwrap();
        let control = &status.replicas.iter().find(|it| it.name == "control").unwrap().wanted;
        let has_control = |it: &usize| control.contains(&cluster.servers[*it].address);
        let mut spare = Vec::from_iter((0..duties.len()).filter(|it| !has_control(it)));
        spare.shuffle(&mut random);
        let victims = if (round + seed).is_multiple_of(2) { &[coordinator] } else { &spare[..2] };
        drop(node);
        for &index in victims {
            duties[index].abort_all();
            cluster.crash(index);
        }
        outages.push([Instant::now(), Instant::now() + seconds(ELECTION_S)]);
        sleep(seconds(random.random_range(8.0..16.0))).await;
        // A board that somebody opens only now has every alert.
        let index = cluster.coordinator().expect("the control log has kept its majority");
        let entered = alerts(&*cluster.node(index).unwrap()).await;
        let (desk, _board) = desk(cluster, index).await;
        let has_all =
            move |board: &Board| entered.iter().all(|it| board.get(&it.incident).is_some());
        assert!(desk.board.read(has_all).await.unwrap());
        for &index in victims {
            cluster.start(index).await;
            duties[index] = start_dispatch(cluster, index);
        }
    }
    outages
}

#[test]
fn a_new_board_shows_an_sos_while_an_event_partition_has_no_leader() {
    // This seed has event partitions.
    runner::run_all(PLAIN_SEEDS..PLAIN_SEEDS + 1, async |seed| {
        let cluster = Cluster::found_together(seed, 6).await;
        let (mut duties, _traffic) = (start_all(&cluster), Clients::start(&cluster, seed));
        pass(&cluster, 300).await;
        let logs = cluster.node(0).unwrap().status().await.unwrap().replicas;
        let holders = |log: &ReplicaSetStatus| {
            Vec::from_iter((0..6).filter(|it| log.wanted.contains(&cluster.servers[*it].address)))
        };
        let control = holders(&logs[0]);
        let others =
            |log| Vec::from_iter(holders(log).into_iter().filter(|it| !control.contains(it)));
        let partitions = logs.iter().filter(|it| it.name.starts_with("annex-"));
        let victims = partitions.map(others).find(|it| it.len() >= 2).unwrap()[..2].to_vec();
        for &index in &victims {
            duties[index].abort_all();
            cluster.crash(index);
        }
        sleep(seconds(5.0)).await;
        let node = cluster.node(control[0]).unwrap();
        let mut names = (0..).map(|it| format!("truck-{it}"));
        let truck = loop {
            let name = names.next().unwrap();
            if send(&*node, &name, sos_at(cluster.now_ms())).await {
                break name;
            }
        };
        let (desk, _board) = desk(&cluster, control[0]).await;
        sleep(seconds(2.0)).await;
        assert!(shown(&desk, Section::Attention).await.iter().any(|it| it.members == [&*truck]));
        assert!(!desk.board.read(Board::is_complete).await.unwrap());

        for index in victims {
            cluster.start(index).await;
        }
        sleep(seconds(60.0)).await;
        let has_groups = |board: &Board| board.iter().any(|it| it.0.group().is_some());
        assert!(desk.board.read(has_groups).await.unwrap());
    });
}

/// How long a simulated log may take to get a new leader.
const ELECTION_S: f64 = 2.0;

/// The property of the ledger. It returns how many presses were entered while no slice was published.
async fn run(seed: u64) -> usize {
    let cluster = Cluster::found_together(seed, 6).await;
    let mut duties = start_all(&cluster);
    let (confirmed, seen) = (Confirmed::default(), Confirmed::default());
    let story = async {
        let presses = press_at_random(&cluster, seed, &confirmed, 75.0);
        let ((), outages) = tokio::join!(presses, inflict(&cluster, &mut duties, seed));
        cluster.heal().await;
        pass(&cluster, 700).await;
        outages
    };
    let mut stalled = Vec::new();
    let note_stalls = async {
        loop {
            sleep(seconds(0.5)).await;
            let closed = cluster.charter().settings.closed_at(cluster.now_ms());
            let published = cluster.nodes().iter().filter_map(|it| it.health().published).max();
            stalled.extend((published < Some(closed - 1)).then(Instant::now));
        }
    };
    let outages = tokio::select! {
        outages = story => outages,
        () = watch_ledger(&cluster, &seen) => unreachable!(),
        () = note_stalls => unreachable!(),
    };
    let (confirmed, seen) = (confirmed.into_inner(), seen.into_inner());
    assert!(confirmed.len() > 40, "only {} presses were confirmed", confirmed.len());
    for (press, &at) in &confirmed {
        let entered = *seen.get(press).unwrap_or_else(|| panic!("{press:?} has no entry"));
        let is_met = |[began, ended]: &&[Instant; 2]| *began < at + seconds(2.0) && at < *ended;
        let from = outages.iter().filter(is_met).map(|it| it[1]).fold(at, Instant::max);
        assert!(entered < from + seconds(2.0), "{press:?} took {:?}", entered - at);
    }

    // The replay holds each entry against the stored rows, and each row against the entries.
    let node = cluster.node(0).unwrap();
    let feed = verified_feed(node.clone()).await;
    let of_alarms =
        feed.iter().filter(|it| it.assessment.incident.subject.rule() == Some(Rule::Alarm));
    let last_words = |all: Vec<&Assessment>| {
        BTreeMap::from_iter(
            all.iter().map(|it| (it.incident.clone(), (it.alarms(), it.is_closed()))),
        )
    };
    let published = last_words(of_alarms.map(|it| &it.assessment).collect());
    assert_eq!(published, last_words(alerts(&*node).await.iter().collect()));
    assert!(published.values().all(|it| it.1), "an alert has not ended");
    assert_eq!(published.values().map(|it| it.0 as usize).sum::<usize>(), seen.len());
    let is_stalled =
        |at: &&Instant| stalled.iter().any(|it| (*it..*it + seconds(0.5)).contains(at));
    seen.values().filter(is_stalled).count()
}

#[test]
fn each_confirmed_press_has_one_entry_within_two_seconds_whatever_is_stalled() {
    let seeds = std::env::var("SIM_SEEDS").map_or(4, |it| it.parse().unwrap());
    let during_stalls: usize = runner::run_all(0..seeds, run).into_iter().sum();
    assert!(during_stalls > 0, "no seed has stalled the slices");
}
