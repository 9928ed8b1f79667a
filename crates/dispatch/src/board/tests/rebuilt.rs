//! A node that builds its board late must answer as one that has been there all along.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_api::Change;
use convoy_core::*;
use convoy_service::Service;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::memory::{FIRST, HOUR, Memory, Node, of_first};
use crate::actions::{Action, NewAction};
use crate::board::query::{Filter, Listing, Section};
use crate::board::{Board, catch_up};
use crate::incidents::{self, search};
use crate::rules::zones;
use crate::testing::*;
use crate::{ledger, store};
use convoy_triage::{Assessment, Silence};

const SECTIONS: [Section; 5] = [
    Section::Attention,
    Section::Acknowledged,
    Section::Standing,
    Section::Muted,
    Section::Resolved,
];

impl Node {
    async fn settle(&self) {
        self.dispatch.board.read(|_| ()).await.unwrap();
        catch_up(&self.dispatch).await.unwrap();
        let is_done = |board: &Board| board.is_complete() && board.lacking().next().is_none();
        for _ in 0..100 {
            if self.dispatch.board.read(is_done).await.unwrap() {
                return;
            }
            sleep(Duration::from_secs(1)).await;
        }
        panic!("the board stays incomplete");
    }

    /// Each incident's section and summary.
    async fn list(&self) -> BTreeMap<String, Value> {
        self.settle().await;
        let mut all = BTreeMap::new();
        for section in SECTIONS {
            let listing = Listing { filter: Filter::default(), section, offset: 0, limit: 10_000 };
            let page = self.dispatch.board.read(move |it| it.page(&listing)).await.unwrap();
            for mut summary in page.unwrap().incidents {
                // Nobody has read where a plain standing group began.
                summary.raised_at = summary.raised_at.filter(|_| summary.alert);
                all.insert(summary.id.clone(), json!({ "section": section, "summary": summary }));
            }
        }
        all
    }

    async fn search(&self, mut query: Value) -> Vec<Value> {
        self.dispatch.board.read(|_| ()).await.unwrap();
        let mut found = Vec::new();
        loop {
            let page = search::page(&self.dispatch, serde_json::from_value(query.clone()).unwrap());
            let page = json!(page.await.unwrap());
            found.extend(page["incidents"].as_array().unwrap().iter().cloned());
            if page["next"].is_null() {
                return found;
            }
            query["after"] = page["next"].clone();
        }
    }

    async fn page(&self, id: &str) -> Value {
        json!(incidents::find(&self.dispatch, id, None).await.unwrap())
    }

    async fn act(&self, ids: &[&str], action: Value) -> Vec<Action> {
        let action: NewAction = serde_json::from_value(action).unwrap();
        let ids = BTreeSet::from_iter(ids.iter().map(|id| id.to_string()));
        action.take(&self.dispatch, None, &ids).await.unwrap()
    }

    async fn mute_depot(&self, slices: std::ops::Range<Slice>) {
        let (shape, mute) = (rules(Vec::new()).zones[0].shape.clone(), mute(slices, Vec::new()));
        let changes = vec![
            store::put(format!("{}depot", zones::PREFIX), &shape),
            store::put(format!("{}{}", mute.key(), mute.from), &mute),
        ];
        let logged = Change::new(None, self.dispatch.service.now_ms(), "mute.started", "");
        crate::rules::change(&self.dispatch, logged, |_| String::new(), |_| Ok(changes.clone()))
            .await
            .unwrap();
    }
}

/// Makes up groups and episodes, of minutes or of many hours.
struct World {
    random: StdRng,
    /// Each with how seldom it changes.
    groups: BTreeMap<GroupId, (Group, u32)>,
    episodes: Vec<(TripEvent, u32)>,
    vehicles: usize,
    ids: Vec<String>,
    alerts: BTreeSet<String>,
}

impl World {
    fn recruit(&mut self, count: usize) -> Vec<Vehicle> {
        self.vehicles += count;
        (self.vehicles - count..self.vehicles).map(|it| format!("v{it:05}").into()).collect()
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.random).unwrap()
    }

    fn change(&mut self, group: &mut Group) -> GroupChange {
        let (was, mut left) = (group.kind, Vec::new());
        let count = self.pick(&[0, 0, 0, 1, 3]);
        let joined = self.recruit(count);
        left.extend(group.vehicles.drain(..count));
        group.vehicles.extend(joined.clone());
        group.kind = self.pick(&[Kind::Convoy, Kind::Stationary, Kind::Stationary]);
        group.place = at(self.pick(&[DEPOT, ROAD]));
        GroupChange::Changed { joined, left, was }
    }

    fn step(&mut self, slice: Slice) -> Vec<Event> {
        let mut events = Vec::new();
        let event = |id: &GroupId, Group { kind, place, .. }: &Group, change| {
            Event::Group(GroupEvent { id: id.clone(), kind: *kind, size: 5, place: *place, change })
        };
        for (id, (mut group, calm)) in std::mem::take(&mut self.groups) {
            if self.random.random_ratio(1, 3 * calm) {
                events.push(event(&id, &group, GroupChange::Ended(Ending::Dispersed)));
                continue;
            } else if self.random.random_ratio(1, calm) {
                let change = self.change(&mut group);
                events.push(event(&id, &group, change));
            }
            self.groups.insert(id, (group, calm));
        }
        for (start, calm) in std::mem::take(&mut self.episodes) {
            if self.random.random_ratio(1, calm) {
                let (event_type, reason) = (TripEventType::RouteEnded, "rejoined".into());
                events.push(Event::Trip(TripEvent { event_type, reason, ..start }));
            } else {
                self.episodes.push((start, calm));
            }
        }
        let (calm, place) = (self.pick(&[3, 20, 60]), at(self.pick(&[DEPOT, ROAD])));
        if self.random.random_ratio(1, 6) {
            let (kind, vehicles) = (self.pick(&[Kind::Convoy, Kind::Stationary]), self.recruit(5));
            let id = GroupId { born: slice, vehicle: vehicles[0].clone() };
            let group = Group { kind, vehicles: vehicles.clone(), place };
            events.push(event(
                &id,
                &group,
                GroupChange::Started { vehicles, from: Vec::new(), suspect: false },
            ));
            self.ids.push(id.to_string());
            self.groups.insert(id, (group, calm));
        } else if self.random.random_ratio(1, 10) {
            let Event::Trip(trip) = trip(TripEventType::RouteStarted, ROAD) else { unreachable!() };
            let start =
                TripEvent { vehicle: self.recruit(1).remove(0), since: slice, place, ..trip };
            self.ids.push(start.id());
            events.push(Event::Trip(start.clone()));
            self.episodes.push((start, calm));
        }
        let calls = |it: &&Event| !matches!(it, Event::Group(it) if it.kind != Kind::Convoy);
        self.alerts.extend(events.iter().filter(calls).map(Event::id));
        events
    }
}

fn assert_same(live: &BTreeMap<String, Value>, late: &BTreeMap<String, Value>, story: &str) {
    for id in live.keys().chain(late.keys()) {
        assert_eq!(live.get(id), late.get(id), "{story}: {id}");
    }
}

async fn compare_through_a_history(seed: u64) {
    let cluster = Memory::new();
    let (random, triages) = (StdRng::seed_from_u64(seed), seed.is_multiple_of(2));
    let (groups, episodes, ids, alerts) = Default::default();
    let mut world = World { random, groups, episodes, vehicles: 0, ids, alerts };
    let live = cluster.node(triages);
    live.mute_depot(FIRST + HOUR..FIRST + 3 * HOUR).await;
    live.mute_depot(FIRST + 5 * HOUR..FIRST + 20 * HOUR).await;
    live.settle().await;
    let mut noted = BTreeMap::<String, usize>::new();
    for step in 1..=320 {
        let slice = cluster.latest() + world.random.random_range(1..24);
        cluster.publish(slice, world.step(slice));
        sleep(Duration::from_secs(2)).await;
        if world.random.random_ratio(1, 4)
            && let Some(id) = world.ids.choose(&mut world.random).cloned()
        {
            let state = world.pick(&[None, Some("new"), Some("acknowledged"), Some("resolved")]);
            let late = world.random.random_ratio(1, 6).then(|| cluster.node(false));
            let node = late.as_ref().unwrap_or(&live);
            node.act(&[&id], json!({ "state": state, "note": "called" })).await;
            catch_up(&live.dispatch).await.unwrap();
            let page = live.page(&id).await;
            assert!(state.is_none_or(|it| page["summary"]["state"] == it), "{seed}: {page}");
            *noted.entry(id).or_default() += 1;
        }
        if step % 64 != 0 {
            continue;
        }
        let story = format!("seed {seed}, step {step}");
        let (listed, late) = (live.list().await, cluster.node(false));
        assert_same(&listed, &late.list().await, &story);
        let by_id = |rows: Vec<Value>| {
            let count = rows.len();
            let rows = rows.into_iter().map(|it| (it["id"].as_str().unwrap().to_owned(), it));
            Some(BTreeMap::from_iter(rows))
                .filter(|it| it.len() == count)
                .expect("one row for each")
        };
        let found = by_id(live.search(json!({})).await);
        assert!(found.keys().eq(&world.alerts), "{story}: the search finds every alert");
        assert_same(&found, &by_id(cluster.node(false).search(json!({})).await), &story);
        for (id, summary) in &found {
            let page = live.page(id).await;
            assert_eq!(page, late.page(id).await, "{story}: {id}");
            assert_eq!(page["summary"], *summary, "{story}: {id}");
            assert_eq!(page["actions"].as_array().unwrap().len(), *noted.get(id).unwrap_or(&0));
            if summary["state"] == "new" && summary["muted"] == false {
                assert_eq!(listed.get(id).map(|it| &it["section"]), Some(&json!("attention")));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_board_equals_one_that_followed_ten_random_hours() {
    let seeds = std::env::var("BOARD_SEEDS").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seeds {
        compare_through_a_history(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_in_the_middle_of_a_life_of_weeks_is_not_skipped() {
    let (cluster, id, day) = (Memory::new(), format!("{}-a0", FIRST + 1), 24 * HOUR);
    cluster.tell(1, starts("a", Kind::Stationary, ROAD));
    let turn = |was, kind| vec![of_first(turns("a", was, kind, ROAD))];
    cluster.publish(FIRST + 6 * day, turn(Kind::Stationary, Kind::Convoy));
    cluster.publish(FIRST + 6 * day + 9, turn(Kind::Convoy, Kind::Stationary));
    cluster.publish(FIRST + 10 * day, Vec::new());
    let listed = cluster.node(false).list().await;
    assert_eq!(listed[&id]["section"], "attention");
    let raised = crate::input::stamp(Settings::default().close_of(FIRST + 6 * day));
    assert_eq!(listed[&id]["summary"]["raised"], json!(raised));
}

fn silence() -> Assessment {
    Assessment {
        incident: format!("silent-{}-t", FIRST + 1).parse().unwrap(),
        slice: FIRST + 1,
        raised: FIRST + 1,
        raised_at: Some(at(ROAD)),
        called: FIRST + 1,
        place: at(ROAD),
        concern: None,
        silence: Some(Silence { last_fix_ms: 0, ended: None }),
        motion: None,
        others_near: None,
        reasons: Vec::new(),
        earlier: Vec::new(),
        ruling: None,
        bygone: None,
    }
}

async fn enter(cluster: &Memory, assessment: &Assessment) {
    let hour = ledger::hour_of(&Settings::default(), assessment.slice);
    let entries = vec![ledger::entry(hour, assessment.incident.to_string(), assessment)];
    let ledger = convoy_service::Ledger::Assessments;
    cluster
        .append(Vec::new(), convoy_service::Append { ledger, if_last: None, entries })
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_open_silence_outlasts_a_stop_of_hours() {
    let cluster = Memory::new();
    enter(&cluster, &silence()).await;
    cluster.publish(FIRST + 4 * HOUR, Vec::new());
    let listed = cluster.node(false).list().await;
    assert_eq!(listed[&silence().incident.to_string()]["section"], "attention");
}

#[tokio::test(start_paused = true)]
async fn an_action_counts_although_its_node_had_not_yet_read_the_alert() {
    let (cluster, id) = (Memory::new(), format!("{}-a0", FIRST + 1));
    let node = cluster.node(false);
    cluster.tell(1, starts("a", Kind::Stationary, ROAD));
    node.settle().await;
    let concern = Some(convoy_triage::Concern::Gathering);
    enter(
        &cluster,
        &Assessment { incident: id.parse().unwrap(), concern, silence: None, ..silence() },
    )
    .await;
    node.act(&[&id], json!({ "state": "acknowledged" })).await;
    let listed = node.list().await;
    assert_eq!(
        (&listed[&id]["section"], &listed[&id]["summary"]["alert"]),
        (&json!("acknowledged"), &json!(true))
    );
}

#[tokio::test(start_paused = true)]
async fn notes_leave_one_small_pin_and_a_late_board_has_them_all() {
    let (cluster, id) = (Memory::new(), format!("{}-a0", FIRST + 1));
    cluster.tell(1, starts("a", Kind::Stationary, ROAD));
    let (node, note) = (cluster.node(false), "n".repeat(1_000));
    for state in [None, Some("resolved"), None, Some("new"), Some("acknowledged"), None] {
        node.act(&[&id], json!({ "state": state, "note": note })).await;
    }
    let pins = cluster.records("action/", None, 10).await.unwrap();
    assert!(matches!(&pins[..], [pin] if pin.value.len() < 100), "{} pins", pins.len());
    cluster.publish(FIRST + 5 * HOUR, Vec::new());
    let page = cluster.node(false).page(&id).await;
    assert_eq!(page["summary"]["decision"]["note"], note);
    assert_eq!(page["actions"].as_array().unwrap().len(), 6);
}

#[tokio::test(start_paused = true)]
async fn acting_on_many_groups_that_have_left_the_board_reads_their_past_once() {
    let (cluster, names) = (Memory::new(), Vec::from_iter((0..300).map(|it| format!("g{it}-"))));
    let all = |make: fn(&str, Kind, f64) -> Event| {
        names.iter().map(|name| of_first(make(name, Kind::Stationary, ROAD))).collect()
    };
    cluster.publish(FIRST + 1, all(starts));
    cluster.publish(FIRST + 2, all(ends));
    cluster.publish(FIRST + 50, Vec::new());
    let node = cluster.node(false);
    assert!(node.list().await.is_empty());
    let before = cluster.stored.lock().pages_read;
    let ids = Vec::from_iter(names.iter().map(|name| format!("{}-{name}0", FIRST + 1)));
    for _ in 0..3 {
        let ids = Vec::from_iter(ids.iter().map(String::as_str));
        assert_eq!(node.act(&ids, json!({ "note": "gone" })).await.len(), 300);
    }
    assert!(cluster.stored.lock().pages_read - before < 5);
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_closed_under_a_mute_stays_muted_when_the_mute_is_forgotten() {
    let (cluster, id) = (Memory::new(), format!("{}-a0", FIRST + 1));
    let node = cluster.node(true);
    node.mute_depot(FIRST..FIRST + 9).await;
    for (slice, event) in
        [(1, starts("a", Kind::Convoy, DEPOT)), (2, ends("a", Kind::Convoy, DEPOT))]
    {
        cluster.tell(slice, event);
        sleep(Duration::from_secs(5)).await;
    }
    cluster.publish(FIRST + 20, Vec::new());
    cluster.stored.lock().records.retain(|key, _| !key.starts_with("mute/"));
    node.mute_depot(FIRST + 30..FIRST + 31).await;
    for node in [node, cluster.node(false)] {
        assert_eq!(node.list().await[&id]["section"], "muted");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_file_holds_up_neither_new_alerts_nor_those_of_other_hours() {
    let cluster = Memory::new();
    cluster.tell(1, starts("old", Kind::Convoy, ROAD));
    cluster.tell(2, ends("old", Kind::Convoy, ROAD));
    cluster.publish(FIRST + 5 * HOUR, Vec::new());
    cluster.stored.lock().lost = Some(FIRST + 5 * HOUR - 9);
    let node = cluster.node(false);
    node.dispatch.board.read(|_| ()).await.unwrap();
    cluster.tell(5 * HOUR + 1, starts("new", Kind::Convoy, ROAD));
    sleep(Duration::from_secs(30)).await;
    let look = |board: &Board| (board.attention().count, board.is_complete());
    assert_eq!(node.dispatch.board.read(look).await, Ok((2, false)));
}

#[tokio::test(start_paused = true)]
async fn an_alert_of_the_same_hour_as_a_lost_file_is_listed_by_a_new_board() {
    let cluster = Memory::new();
    cluster.tell(1, starts("a", Kind::Convoy, ROAD));
    cluster.tell(2, ends("a", Kind::Convoy, ROAD));
    cluster.publish(FIRST + 5 * HOUR, Vec::new());
    cluster.stored.lock().lost = Some(FIRST + HOUR / 2);
    let node = cluster.node(false);
    sleep(Duration::from_secs(30)).await;
    let waiting = node.dispatch.board.read(|board| board.attention().count).await.unwrap();
    assert_eq!(waiting, 1, "the alert is missing");
}

#[tokio::test(start_paused = true)]
async fn alerts_that_began_or_ended_in_a_lost_file_are_listed_and_found() {
    let (cluster, lost) = (Memory::new(), FIRST + 120);
    let born_in_it = |mut event| {
        let Event::Group(group) = &mut event else { unreachable!() };
        group.id.born = lost;
        event
    };
    cluster.tell(1, starts("ended", Kind::Convoy, ROAD));
    cluster.tell(70, ends("ended", Kind::Convoy, ROAD));
    cluster.publish(lost, vec![born_in_it(starts("began", Kind::Convoy, ROAD))]);
    cluster.publish(lost + 9, vec![born_in_it(ends("began", Kind::Convoy, ROAD))]);
    cluster.publish(FIRST + 5 * HOUR, Vec::new());
    cluster.stored.lock().lost = Some(lost);
    cluster.stored.lock().lost_groups = FIRST + 61..lost;
    let node = cluster.node(false);
    sleep(Duration::from_secs(30)).await;
    let look = |board: &Board| {
        let all = board.iter().map(|(id, it)| (id.born, it.ended, it.is_unhandled()));
        (Vec::from_iter(all), board.is_complete())
    };
    let expected = vec![(FIRST + 1, Some(lost), true), (lost, Some(lost + 9), true)];
    assert_eq!(node.dispatch.board.read(look).await, Ok((expected, false)));
    let query = serde_json::from_value(serde_json::json!({})).unwrap();
    let page = crate::incidents::search::page(&node.dispatch, query).await.unwrap();
    assert_eq!(serde_json::json!(page)["incidents"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn a_ledger_is_read_past_its_lost_files() {
    use convoy_service::{Append, Ledger, LedgerQuery, Service};
    let (cluster, ledger) = (Memory::new(), Ledger::Assessments);
    let entries = (1..=40_u64).map(|it| crate::ledger::entry(0, String::new(), &it)).collect();
    cluster.append(Vec::new(), Append { ledger, if_last: None, entries }).await.unwrap();
    cluster.stored.lock().lost_assessments = vec![2..=9, 12..=38];
    let found = crate::ledger::read::<u64>(&*cluster, LedgerQuery::after(ledger, 0)).await;
    assert_eq!(found.unwrap().entries, [1, 10, 11, 39, 40]);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_is_older_than_the_oldest_file_of_groups_outlasts_its_loss() {
    use convoy_core::{GroupChange, GroupEvent};
    use convoy_service::Service;
    let cluster = Memory::new();
    let Event::Group(start) = starts("a", Kind::Convoy, ROAD) else { unreachable!() };
    cluster.tell(1, Event::Group(start.clone()));
    for (slice, name) in [(5, "x"), (15, "y")] {
        let (joined, left, was) = (vec![name.into()], Vec::new(), Kind::Convoy);
        let change = GroupChange::Changed { joined, left, was };
        cluster.tell(slice, Event::Group(GroupEvent { change, ..start.clone() }));
    }
    cluster.publish(FIRST + 30, Vec::new());
    let (_, expected) = cluster.groups(Some(FIRST + 10)).await.unwrap();
    // Retention has deleted its start.
    cluster.stored.lock().slices.remove(&(FIRST + 1));
    cluster.stored.lock().lost_groups = FIRST..FIRST + 20;
    let found = crate::losses::groups(&cluster.node(false).dispatch, FIRST + 10).await;
    assert_eq!(found, Ok(expected));
}

#[tokio::test(start_paused = true)]
async fn a_new_board_lists_new_alerts_while_the_store_hangs_and_all_once_it_is_back() {
    let cluster = Memory::new();
    cluster.tell(1, starts("old", Kind::Convoy, ROAD));
    cluster.tell(2, ends("old", Kind::Convoy, ROAD));
    cluster.tell(HOUR - 9, starts("new", Kind::Convoy, ROAD));
    cluster.stored.lock().hangs_before = Some(FIRST + HOUR / 2);
    let node = cluster.node(false);
    let look = |board: &Board| (board.attention().count, board.is_complete());
    assert_eq!(node.dispatch.board.read(look).await, Ok((1, false)));
    cluster.tell(HOUR - 8, starts("newer", Kind::Convoy, ROAD));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(node.dispatch.board.read(look).await, Ok((2, false)));
    cluster.stored.lock().hangs_before = None;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.dispatch.board.read(look).await, Ok((3, true)));
}
