//! What a webhook is sent depends neither on its lag, nor on restarts, nor on later changes.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use convoy_api::{Access, ApiConfig};
use convoy_core::{
    Ending, Event, Fix, GroupChange, GroupEvent, Kind, Point, Settings, Slice, TripEvent,
    TripEventType, Warning,
};
use convoy_service::wire::Cursor;
use convoy_service::{SECOND_VERSION, Service, VersionChange};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::fake::{FIRST, Node, started};
use crate::zones::square;
use crate::{json, status};

#[derive(Default)]
struct Inbox {
    /// Each `webhook-id` once, with its message.
    taken: Vec<(String, Value)>,
    /// It refuses new messages once it has so many.
    room: usize,
    /// It always refuses the start of this incident.
    unwanted: Option<String>,
}

struct Endpoint<'a> {
    node: &'a Node,
    name: String,
    inbox: Arc<Mutex<Inbox>>,
}

async fn receiver(room: usize) -> (String, Arc<Mutex<Inbox>>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let inbox = Arc::new(Mutex::new(Inbox { room, ..Inbox::default() }));
    let shared = inbox.clone();
    let take = async move |headers: HeaderMap, Json(message): Json<Value>| {
        let (mut inbox, id) = (shared.lock(), headers["webhook-id"].to_str().unwrap().to_owned());
        if inbox.taken.iter().all(|it| it.0 != id) {
            if inbox.taken.len() >= inbox.room || Some(summary(&message)) == inbox.unwanted {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            inbox.taken.push((id, message));
        }
        StatusCode::OK
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    (url, inbox)
}

/// The type, and the first vehicle.
fn summary(message: &Value) -> String {
    let vehicle = message["data"].get("vehicle").unwrap_or(&message["data"]["vehicles"][0]);
    let [kind, vehicle] = [&message["type"], vehicle].map(Value::as_str);
    format!("{} {}", kind.unwrap(), vehicle.unwrap())
}

impl<'a> Endpoint<'a> {
    async fn new(node: &'a Node, name: &str, filter: &Value, room: usize) -> Self {
        let (url, inbox) = receiver(room).await;
        let put = node.request(Method::PUT, &format!("/v1/webhooks/{name}"));
        json(put.json(&json!({ "url": url, "filter": filter })), 200).await;
        Self { node, name: name.into(), inbox }
    }

    async fn patch(&self, change: Value) {
        let patch = self.node.request(Method::PATCH, &format!("/v1/webhooks/{}", self.name));
        json(patch.json(&change), 200).await;
    }

    async fn listed(&self) -> Value {
        let all = json(self.node.get("/v1/webhooks"), 200).await["webhooks"].take();
        all.as_array().unwrap().iter().find(|it| it["name"] == *self.name).unwrap().clone()
    }

    async fn wait_for(&self, test: impl Fn(&Value) -> bool) {
        let passed = async {
            while !test(&self.listed().await) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), passed).await.expect("the endpoint is stuck")
    }

    async fn catch_up(&self) {
        self.wait_for(|it| it["lag_slices"] == 0).await
    }

    async fn fail(&self) {
        self.wait_for(|it| it["problem"].is_string()).await
    }

    fn heard(&self) -> Vec<String> {
        self.inbox.lock().taken.iter().map(|it| summary(&it.1)).collect()
    }

    /// All that does not depend on how quick triage was.
    fn facts(&self) -> Vec<String> {
        let facts = |(id, message): &(String, Value)| {
            let mut data = message["data"].clone();
            data.as_object_mut().unwrap().remove("released");
            format!("{id} {data}")
        };
        sorted(self.inbox.lock().taken.iter().map(facts).collect())
    }
}

fn sorted<T: Ord>(mut all: Vec<T>) -> Vec<T> {
    all.sort();
    all
}

fn start(born: Slice, name: &str) -> Event {
    started(FIRST + born, name, Kind::Convoy)
}

fn change(born: Slice, name: &str, kind: Kind, change: GroupChange) -> Event {
    let Event::Group(start) = start(born, name) else { unreachable!() };
    Event::Group(GroupEvent { kind, change, ..start })
}

/// It ends as a standing group, which only an endpoint that remembers it is sent.
fn end(born: Slice, name: &str) -> Event {
    change(born, name, Kind::Stationary, GroupChange::Ended(Ending::Dispersed))
}

async fn open() -> Node {
    let node = Node::open().await;
    node.fake.script.lock().versions.push(VersionChange { from_slice: 0, version: SECOND_VERSION });
    node.watch("first0", true).await;
    node
}

/// Has five vehicles drive up, and stand where [`started`] puts their group.
fn meet(node: &Node, name: &str) {
    let place = start(0, name).place();
    for vehicle in (0..5).map(|member| format!("{name}{member}")) {
        node.drive(&vehicle, -50..-25);
        let stands = |slice| Fix::new(Settings::default().start_of(FIRST + slice), place);
        node.fake.script.lock().tracks.get_mut(&*vehicle).unwrap().extend((-18..20).map(stands));
    }
}

async fn mute(node: &Node, name: &str, duration_s: u32) {
    let vehicles = Vec::from_iter((0..5).map(|member| format!("{name}{member}")));
    let mute = json!({ "vehicles": vehicles, "duration_s": duration_s });
    json(node.request(Method::POST, "/v1/mutes").json(&mute), 200).await;
}

#[tokio::test]
async fn an_endpoint_that_was_down_restarted_and_failed_over_gets_the_same_as_one_that_never_was() {
    let node = open().await;
    node.drive("truck", (0..=3).chain(20..99));
    node.watch("truck", true).await;
    node.watch("theft0", true).await;
    node.draw("port", square(true)).await;
    mute(&node, "muted", 270).await;
    let filters = [
        json!({}),
        json!({ "tags": ["watched"] }),
        json!({ "min_priority": 50 }),
        json!({ "zones": ["port"] }),
    ];
    let mut pairs = Vec::new();
    for (number, filter) in filters.iter().enumerate() {
        let steady = Endpoint::new(&node, &format!("steady{number}"), filter, usize::MAX).await;
        pairs.push((steady, Endpoint::new(&node, &format!("flaky{number}"), filter, 0).await));
    }
    for slice in 0..50 {
        let events = match slice {
            0 => vec![start(0, "first")],
            2 => vec![start(2, "muted"), start(2, "rising"), start(2, "theft")],
            6 => vec![end(2, "theft")],
            24 => vec![end(2, "muted")],
            30 => vec![end(2, "rising")],
            _ => Vec::new(),
        };
        node.step(events).await;
        for (steady, _) in &pairs {
            steady.catch_up().await;
        }
        if slice == 27 {
            node.watch("rising0", true).await;
        }
    }
    for vehicle in ["first0", "truck", "theft0", "rising0"] {
        node.watch(vehicle, false).await;
    }
    node.draw("port", square(false)).await;

    let groups = |names: &[&str]| {
        let both = names
            .iter()
            .flat_map(|it| [format!("group.started {it}0"), format!("group.ended {it}0")]);
        Vec::from_iter(both.chain(["group.started first0".into()]))
    };
    let silence = ["silence.started truck", "silence.ended truck"].map(String::from).to_vec();
    let all = groups(&["muted", "rising", "theft"]);
    let watched = [groups(&["rising", "theft"]), silence.clone()].concat();
    let expected = [[all.clone(), silence].concat(), watched.clone(), watched, all];
    for ((steady, _), expected) in pairs.iter().zip(expected) {
        assert_eq!(sorted(steady.heard()), sorted(expected), "{}", steady.name);
    }

    // The receivers take one more message after each restart or failover.
    for room in 1..=9 {
        node.depose().await;
        pairs.iter().for_each(|(_, flaky)| flaky.inbox.lock().room = room);
        node.elect();
        for (steady, flaky) in &pairs {
            if room % 4 == 0 {
                flaky.patch(json!({ "parallel": 1 })).await;
            }
            let due = room.min(steady.heard().len());
            flaky.wait_for(|it| it["lag_slices"] == 0 || flaky.heard().len() == due).await;
        }
    }
    for (steady, flaky) in &pairs {
        flaky.catch_up().await;
        assert_eq!(flaky.facts(), steady.facts(), "{}", flaky.name);
    }
}

#[tokio::test]
async fn a_new_filter_does_not_judge_again_what_has_been_held_or_delivered() {
    let node = open().await;
    let owners = "vehicle,owner\na0,x\nb0,y\nc0,y\nc1,x";
    json(node.post("/v1/tags", "text/csv", owners), 200).await;
    let pager = Endpoint::new(&node, "pager", &json!({ "tags": ["owner:y"] }), 1).await;
    node.step(["a", "b", "c"].map(|name| start(0, name)).into()).await;
    pager.fail().await;
    node.depose().await;
    pager.patch(json!({ "filter": { "tags": ["owner:x"] } })).await;
    pager.inbox.lock().room = usize::MAX;
    node.elect();
    node.step(vec![end(0, "b")]).await;
    pager.catch_up().await;
    let expected = ["group.started b0", "group.started c0", "group.started a0", "group.ended b0"];
    assert_eq!(pager.heard(), expected);
}

#[tokio::test]
async fn a_change_holds_from_the_next_slice_however_soon_that_comes() {
    let node = open().await;
    node.draw("old", square(true)).await;
    let pager = Endpoint::new(&node, "pager", &json!({ "zones": ["old"] }), usize::MAX).await;
    node.step(vec![start(0, "a")]).await;
    pager.catch_up().await;
    node.rename("old", "new").await;
    node.step(vec![start(1, "b")]).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started a0", "group.started b0"]);

    let (url, inbox) = receiver(usize::MAX).await;
    pager.patch(json!({ "url": url, "after": (FIRST - 1).to_string() })).await;
    node.step(vec![start(2, "c")]).await;
    pager.catch_up().await;
    assert_eq!((pager.heard().len(), inbox.lock().taken.len()), (2, 3));
}

#[tokio::test]
async fn a_released_message_can_be_skipped() {
    let node = open().await;
    mute(&node, "bad", 90).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    pager.inbox.lock().unwanted = Some("group.started bad0".into());
    node.step(vec![start(0, "bad")]).await;
    node.step_to(5).await;
    node.step(vec![start(6, "later")]).await;
    pager.fail().await;
    pager.patch(json!({ "after": format!("{FIRST}.0") })).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started later0"]);
}

#[tokio::test]
async fn a_released_message_without_an_index_can_be_skipped() {
    let node = open().await;
    node.drive("truck0", 0..=3);
    node.watch("truck0", true).await;
    let witness = Endpoint::new(&node, "witness", &json!({}), usize::MAX).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    pager.inbox.lock().unwanted = Some("silence.started truck0".into());
    mute(&node, "truck", 300).await;
    node.step_to(40).await;
    node.step(vec![start(41, "later")]).await;
    witness.catch_up().await;
    pager.fail().await;
    let slice = witness.inbox.lock().taken[0].1["data"]["slice"].to_string();
    pager.patch(json!({ "after": slice })).await;
    let after = pager.listed().await["after"].take();
    assert_ne!(after, slice, "it has been moved back");
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started later0"]);
}

#[tokio::test]
async fn a_failure_is_no_longer_shown_once_its_message_is_not_due() {
    let node = open().await;
    let pager = Endpoint::new(&node, "pager", &json!({}), 0).await;
    node.step(vec![start(0, "a")]).await;
    pager.fail().await;
    pager.patch(json!({ "filter": { "kinds": ["route"] } })).await;
    pager.catch_up().await;
    assert_eq!(pager.listed().await["problem"], Value::Null);
}

#[tokio::test]
async fn any_number_of_events_are_held_and_stay_so_when_the_cursor_moves() {
    let node = open().await;
    let pager = Endpoint::new(&node, "pager", &json!({ "tags": ["watched"] }), 1).await;
    let many = (0..4_100).map(|number| start(0, &format!("c{number:04}-")));
    node.step(many.chain([start(0, "first")]).collect()).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started first0"]);

    node.watch("bad0", true).await;
    node.step(vec![start(1, "bad")]).await;
    node.step(vec![end(0, "c4098-")]).await;
    pager.fail().await;
    node.depose().await;
    pager.patch(json!({ "after": (FIRST + 2).to_string() })).await;
    pager.inbox.lock().room = usize::MAX;
    node.elect();
    node.watch("c4098-0", true).await;
    node.watch("c4099-0", true).await;
    node.step_to(5).await;
    node.step(vec![end(0, "first")]).await;
    pager.catch_up().await;
    let expected = ["group.started first0", "group.started c4099-0", "group.ended first0"];
    assert_eq!(pager.heard(), expected);

    assert_eq!(status(node.request(Method::DELETE, "/v1/webhooks/pager")).await, 204);
    assert!(node.fake.script.lock().records.keys().all(|key| !key.contains("pager")));
}

#[tokio::test]
async fn a_late_endpoint_judges_a_standing_group_by_its_tags_of_then() {
    let node = open().await;
    node.watch("parked0", true).await;
    let filter = json!({ "tags": ["watched"], "kinds": ["convoy", "stationary"] });
    let pager = Endpoint::new(&node, "pager", &filter, 0).await;
    node.step(vec![start(0, "first")]).await;
    pager.fail().await;
    node.step(vec![started(FIRST + 1, "parked", Kind::Stationary)]).await;
    node.watch("parked0", false).await;
    pager.inbox.lock().room = usize::MAX;
    pager.catch_up().await;
    assert_eq!(pager.heard().len(), 2, "it was judged by today's tags");
}

#[tokio::test]
async fn an_endpoint_that_retention_has_passed_goes_on_and_is_told_of_later_ends() {
    for feed_outlasts_groups in [false, true] {
        let node = open().await;
        node.fake.script.lock().feed_outlasts_groups = feed_outlasts_groups;
        let pager = Endpoint::new(&node, "pager", &json!({}), 1).await;
        node.step(vec![start(0, "told"), start(0, "lost")]).await;
        pager.fail().await;
        node.step(vec![end(0, "lost")]).await;
        node.step_to(4).await;
        node.fake.script.lock().retained_from = FIRST + 3;
        pager.inbox.lock().room = usize::MAX;
        node.step(vec![end(0, "told")]).await;
        pager.catch_up().await;
        assert_eq!(pager.heard().last().unwrap(), "group.ended told0");
        assert_eq!(pager.listed().await["lost_slices"], 2);
    }
}

#[tokio::test]
async fn a_held_event_is_released_although_retention_has_deleted_it() {
    let node = open().await;
    let pager = Endpoint::new(&node, "pager", &json!({ "tags": ["watched"] }), usize::MAX).await;
    node.step(vec![start(0, "old")]).await;
    node.step_to(4).await;
    pager.catch_up().await;
    node.fake.script.lock().retained_from = FIRST + 3;
    node.watch("old0", true).await;
    node.step_to(7).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started old0"]);
    assert_eq!(pager.inbox.lock().taken[0].0, format!("fake_{FIRST}_0"));
}

#[test]
fn a_held_episode_that_retention_has_deleted_is_released_after_a_restart() {
    for restarts in [false, true] {
        let (first, second) = (Runtime::new().unwrap(), Runtime::new().unwrap());
        let (url, inbox) = second.block_on(receiver(usize::MAX));
        let mut node = first.block_on(open());
        first.block_on(async {
            let filter = json!({ "tags": ["watched"] });
            let put = node.request(Method::PUT, "/v1/webhooks/pager");
            json(put.json(&json!({ "url": url, "filter": filter })), 200).await;
            let detour = TripEvent {
                vehicle: "truck".into(),
                event_type: TripEventType::RouteStarted,
                since: FIRST,
                reason: "detour".into(),
                explanation: "1.4 km off".into(),
                place: Point::from_degrees(0.0, 0.0),
                origin: None,
            };
            node.step(vec![Event::Trip(detour)]).await;
            node.step_to(4).await;
            Endpoint { node: &node, name: "pager".into(), inbox: inbox.clone() }.catch_up().await;
        });
        node.fake.script.lock().retained_from = FIRST + 3;
        if restarts {
            drop(first);
            let config = ApiConfig::new("node-0".into(), Access::Loopback);
            node = second.block_on(Node::over(node.fake.clone(), config, None));
        }
        second.block_on(async {
            let pager = Endpoint { node: &node, name: "pager".into(), inbox };
            assert!(pager.heard().is_empty());
            node.watch("truck", true).await;
            node.step_to(7).await;
            pager.catch_up().await;
            assert_eq!(
                pager.heard(),
                ["route.started truck"],
                "it was not sent (restarted: {restarts})"
            );
        });
    }
}

#[tokio::test]
async fn a_late_endpoint_judges_early_warnings_by_their_tags_of_then() {
    let node = open().await;
    node.watch("was0", true).await;
    let filter = json!({ "tags": ["watched"], "warnings": true });
    let pager = Endpoint::new(&node, "pager", &filter, 0).await;
    node.step(vec![start(0, "first")]).await;
    pager.fail().await;
    let warning = |name| {
        let Event::Group(GroupEvent {
            id,
            place,
            change: GroupChange::Started { vehicles, .. },
            ..
        }) = start(1, name)
        else {
            unreachable!()
        };
        Event::Warning(Warning { id, vehicles, place })
    };
    node.step(vec![warning("is"), warning("was")]).await;
    node.watch("was0", false).await;
    node.watch("is0", true).await;
    node.depose().await;
    pager.inbox.lock().room = usize::MAX;
    node.elect();
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started first0", "group.forming was0"]);
}

#[tokio::test]
async fn an_alert_that_ends_before_it_is_assessed_is_judged_by_its_priority() {
    let node = open().await;
    node.watch("brief0", true).await;
    let pager = Endpoint::new(&node, "pager", &json!({ "min_priority": 40 }), usize::MAX).await;
    node.step(Vec::new()).await;
    node.depose().await;
    node.close(vec![start(1, "brief"), start(1, "dull")]).await;
    node.close(vec![end(1, "brief"), end(1, "dull"), start(2, "later")]).await;
    node.close(Vec::new()).await;
    node.elect();
    node.step_to(6).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started brief0", "group.ended brief0"]);
}

#[tokio::test]
async fn a_takeover_is_sent_however_late_its_assessment_is_and_a_lesser_change_is_not() {
    let node = open().await;
    node.step(vec![start(0, "kept"), start(0, "taken")]).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.depose().await;
    let grows = |name, count| {
        let joined = (0..count).map(|it| format!("z{name}{it}").into()).collect();
        change(
            0,
            name,
            Kind::Convoy,
            GroupChange::Changed { joined, left: vec![], was: Kind::Convoy },
        )
    };
    node.close(vec![grows("kept", 1), grows("taken", 5)]).await;
    node.close(Vec::new()).await;
    node.elect();
    node.step_to(12).await;
    node.step(vec![change(0, "kept", Kind::Convoy, GroupChange::Ended(Ending::Dispersed))]).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.changed taken0", "group.ended kept0"]);
}

#[tokio::test]
async fn a_gathering_that_ended_without_a_coordinator_is_sent_once_with_its_end() {
    let node = open().await;
    meet(&node, "field");
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step(Vec::new()).await;
    node.depose().await;
    node.close(vec![started(FIRST + 1, "field", Kind::Stationary)]).await;
    let Event::Group(dwindled) = end(1, "field") else { unreachable!() };
    let (left, was) = (vec!["field4".into()], Kind::Stationary);
    let leaves = GroupChange::Changed { joined: Vec::new(), left, was };
    node.close(vec![change(1, "field", was, leaves)]).await;
    node.close(vec![Event::Group(GroupEvent { size: 4, ..dwindled })]).await;
    for _ in 0..30 {
        node.close(Vec::new()).await;
    }
    node.elect();
    let deadline = FIRST + 400;
    while pager.heard().len() < 2 && node.fake.published().await.unwrap() < deadline {
        node.step(Vec::new()).await;
    }
    for _ in 0..20 {
        node.step(Vec::new()).await;
    }
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.changed field0", "group.ended field0"]);
    let end = pager.inbox.lock().taken[1].1["data"].clone();
    assert!(end["released"].is_null() && end["index"] == 0 && end["size"] == 4, "{end}");
    assert_eq!(end["vehicles"].as_array().unwrap().len(), 4);
    assert_eq!(pager.listed().await["delivered"], 2);
    assert!(node.fake.script.lock().records.keys().all(|key| !key.starts_with("told/")));
}

#[tokio::test]
async fn replays_are_logged_once_and_an_export_when_the_log_is_back() {
    let node = open().await;
    node.step(vec![start(0, "a")]).await;
    for path in [
        format!("/console/replay/{FIRST}-a0"),
        "/console/track/id-a1?from=1700000000000&until=1700000001000".into(),
    ] {
        for _ in 0..2 {
            assert_eq!(status(node.get(&path)).await, 200);
        }
    }
    node.fake.script.lock().refuses_appends = true;
    assert_eq!(status(node.get("/v1/export")).await, 200);
    node.fake.script.lock().refuses_appends = false;
    let logged = async {
        loop {
            let log = json(node.get("/v1/log"), 200).await;
            let all = log["entries"].as_array().unwrap().iter().skip(1);
            let all = Vec::from_iter(all.map(|it| it["what"].as_str().unwrap().to_owned()));
            if all.iter().any(|it| it == "positions.exported") {
                return all;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let logged = tokio::time::timeout(Duration::from_secs(60), logged).await.expect("no export");
    assert_eq!(logged, ["incident.replayed", "vehicle.replayed", "positions.exported"]);
}

#[tokio::test]
async fn a_convoy_that_strangers_make_a_moving_crowd_is_sent_again_once() {
    for was_told_by_0_4_0 in [false, true] {
        strangers_make_a_crowd(was_told_by_0_4_0).await;
    }
}

async fn strangers_make_a_crowd(was_told_by_0_4_0: bool) {
    let node = open().await;
    let joined = Vec::from_iter((0..50).map(|it| format!("z{it:02}")));
    joined.iter().for_each(|vehicle| node.drive(vehicle, -9..30));
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step(vec![start(0, "a")]).await;
    if was_told_by_0_4_0 {
        pager.catch_up().await;
        node.depose().await;
        // The format, and the alarm of a convoy.
        let key = format!("told/pager\t{FIRST}-a0");
        node.fake.script.lock().records.get_mut(&key).unwrap().value = vec![1, 1].into();
        node.elect();
    }
    let joined = joined.into_iter().map(Into::into).collect();
    let grows = GroupChange::Changed { joined, left: Vec::new(), was: Kind::Convoy };
    node.step(vec![change(0, "a", Kind::Crowd, grows)]).await;
    node.step_to(15).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started a0", "group.changed a0"]);
    assert_eq!(pager.listed().await["delivered"], 2);
}

#[tokio::test]
async fn a_mute_does_not_take_back_an_alert_when_its_stranger_leaves_unless_it_is_newer() {
    let node = open().await;
    let with_stranger = |name| {
        let (joined, left) = (vec![format!("z{name}").into()], Vec::new());
        change(0, name, Kind::Convoy, GroupChange::Changed { joined, left, was: Kind::Convoy })
    };
    let without = |name| {
        let (joined, left) = (Vec::new(), vec![format!("z{name}").into()]);
        change(0, name, Kind::Convoy, GroupChange::Changed { joined, left, was: Kind::Convoy })
    };
    mute(&node, "before", 3_600).await;
    node.step(vec![start(0, "after"), start(0, "before")]).await;
    node.step(vec![with_stranger("after"), with_stranger("before")]).await;
    node.step(vec![without("after"), without("before")]).await;
    node.fake.script.lock().elapsed_ms += 1;
    mute(&node, "after", 3_600).await;
    node.step(vec![end(0, "after"), end(0, "before")]).await;
    let new = json(node.get("/v1/incidents"), 200).await["incidents"].take();
    let ids = Vec::from_iter(new.as_array().unwrap().iter().map(|it| it["id"].clone()));
    assert_eq!(ids, [format!("{FIRST}-before0")]);
}

#[tokio::test]
async fn a_successors_second_look_at_a_slice_does_not_part_a_late_endpoint_from_a_live_one() {
    for filter in [json!({ "tags": ["watched"] }), json!({ "min_priority": 50 })] {
        let node = open().await;
        let live = Endpoint::new(&node, "live", &filter, usize::MAX).await;
        let late = Endpoint::new(&node, "late", &filter, 0).await;
        node.step(["dropped", "first", "going", "staying"].map(|it| start(0, it)).into()).await;
        live.catch_up().await;
        node.watch("dropped0", true).await;
        node.step(Vec::new()).await;
        live.catch_up().await;
        for (vehicle, watched) in [("dropped0", false), ("going0", true), ("staying0", true)] {
            node.watch(vehicle, watched).await;
        }
        node.fail_over().await;
        node.step(vec![end(0, "dropped"), end(0, "going")]).await;
        node.step(Vec::new()).await;
        late.inbox.lock().room = usize::MAX;
        tokio::join!(live.catch_up(), late.catch_up());
        let expected = [
            "group.started first0",
            "group.started dropped0",
            "group.ended dropped0",
            "group.started going0",
            "group.started staying0",
            "group.ended going0",
        ];
        assert_eq!([live.heard(), late.heard()], [expected; 2], "{filter}");
    }
}

#[tokio::test]
async fn a_slice_is_judged_by_the_tags_and_weights_of_then_however_late_triage_is() {
    let (node, filter) = (open().await, json!({ "min_priority": 50 }));
    let pager = Endpoint::new(&node, "pager", &filter, usize::MAX).await;
    node.step(["first", "going", "never"].map(|name| start(0, name)).into()).await;
    node.watch("going0", true).await;
    node.depose().await;
    node.close(Vec::new()).await;
    node.watch("going0", false).await;
    node.close(vec![end(0, "never")]).await;
    node.watch("never0", true).await;
    let weights = node.request(Method::PUT, "/v1/priorities").json(&json!({ "watched": 1 }));
    assert_eq!(status(weights).await, 204);
    node.elect();
    node.step(vec![end(0, "going")]).await;
    pager.catch_up().await;
    let expected = ["group.started first0", "group.started going0", "group.ended going0"];
    assert_eq!(pager.heard(), expected);
}

#[tokio::test]
async fn an_alert_that_only_its_last_ruling_unmutes_is_sent_with_its_end_however_late_that_is() {
    for is_slow in [false, true] {
        let node = open().await;
        node.draw("port", square(true)).await;
        let mute = json!({ "zone": "port", "duration_s": 3_600 });
        json(node.request(Method::POST, "/v1/mutes").json(&mute), 200).await;
        let live = Endpoint::new(&node, "live", &json!({}), usize::MAX).await;
        let late = Endpoint::new(&node, "late", &json!({}), 0).await;
        node.step(Vec::new()).await;
        meet(&node, "met");
        let met = started(FIRST + 1, "met", Kind::Stationary);
        node.step(vec![start(1, "in"), met, start(1, "out")]).await;
        node.step_to(4).await;
        let outside = |name| {
            let Event::Group(end) = end(1, name) else { unreachable!() };
            Event::Group(GroupEvent { place: Point::from_degrees(52.5, 14.1), ..end })
        };
        live.catch_up().await;
        assert_eq!(live.heard(), [""; 0]);
        node.fake.script.lock().refuses_appends = is_slow;
        node.close(vec![end(1, "in"), outside("met"), outside("out")]).await;
        crate::until(|| !is_slow || node.fake.script.lock().appends_refused > 0).await;
        node.fake.script.lock().refuses_appends = false;
        node.step_to(8).await;
        live.catch_up().await;
        let expected =
            ["group.started out0", "group.changed met0", "group.ended met0", "group.ended out0"];
        assert_eq!(live.heard(), expected, "{is_slow}");
        assert_eq!(live.listed().await["delivered"], 4);
        for room in 1..=4 {
            node.depose().await;
            late.inbox.lock().room = room;
            node.elect();
            crate::until(|| late.heard().len() == room).await;
        }
        late.catch_up().await;
        assert_eq!(late.facts(), live.facts());
        assert!(node.fake.script.lock().records.keys().all(|key| !key.starts_with("held/")));
    }
}

#[tokio::test]
async fn a_silence_ends_where_and_when_the_fixes_say_however_late_its_slices_are_published() {
    let node = open().await;
    node.drive("truck", (0..=3).chain(50..99));
    node.watch("truck", true).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step_to(15).await;
    node.fake.script.lock().elapsed_ms += 400_000;
    while pager.heard().len() < 2 && node.fake.published().await.unwrap() < FIRST + 55 {
        node.fake.publish(Vec::new());
        pager.catch_up().await;
    }
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["silence.started truck", "silence.ended truck"]);
    assert_eq!(pager.inbox.lock().taken[1].1["data"]["slice"], FIRST + 46);
    let places = pager.inbox.lock().taken.iter().map(|it| it.1["data"]["lon"].clone()).collect();
    let lon = |slice: f64| json!(Point::from_degrees(0.0, slice * 200.0 / 111_195.0).lon());
    assert_eq!(Value::Array(places), json!([lon(3.0), lon(50.0)]), "it came back elsewhere");
    node.step_to(60).await;
    pager.catch_up().await;
    assert_eq!(pager.listed().await["delivered"], 2);
}

#[tokio::test]
async fn a_silence_has_its_end_sent_although_triage_is_far_behind() {
    let node = open().await;
    node.drive("truck", 0..=3);
    node.watch("truck", true).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step_to(15).await;
    node.drive("truck", 12..99);
    node.fake.script.lock().refuses_appends = true;
    node.close(Vec::new()).await;
    crate::until(|| node.fake.script.lock().appends_refused > 0).await;
    for _ in 0..25 {
        node.close(Vec::new()).await;
    }
    node.fake.script.lock().refuses_appends = false;
    node.step_to(45).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["silence.started truck", "silence.ended truck"]);
}

#[tokio::test]
async fn a_held_convoy_is_sent_as_its_takeover_however_late_triage_tells_of_that() {
    let node = open().await;
    node.watch("z0", true).await;
    let pager = Endpoint::new(&node, "pager", &json!({ "min_priority": 40 }), usize::MAX).await;
    node.step(vec![start(0, "a")]).await;
    let joined = (0..6).map(|it| format!("z{it}").into()).collect();
    let grows = GroupChange::Changed { joined, left: Vec::new(), was: Kind::Convoy };
    node.fake.script.lock().refuses_appends = true;
    node.close(vec![change(0, "a", Kind::Convoy, grows)]).await;
    crate::until(|| node.fake.script.lock().appends_refused > 0).await;
    node.fake.script.lock().refuses_appends = false;
    node.step_to(5).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.changed a0"]);
    assert_eq!(pager.inbox.lock().taken[0].1["data"]["vehicles"][5], "z0");
}

#[tokio::test]
async fn a_second_raising_that_was_muted_is_sent_if_its_end_is_outside_and_the_end_in_any_case() {
    let node = open().await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step(vec![start(0, "in"), start(0, "out")]).await;
    let turn = |was, kind| {
        let turns = GroupChange::Changed { joined: Vec::new(), left: Vec::new(), was };
        Vec::from(["in", "out"].map(|name| change(0, name, kind, turns.clone())))
    };
    node.step(turn(Kind::Convoy, Kind::Stationary)).await;
    let all = ["in", "out"].map(|it| format!("/v1/incidents/{FIRST}-{it}0/actions"));
    for path in all {
        json(node.request(Method::POST, &path).json(&json!({ "state": "resolved" })), 200).await;
    }
    node.draw("yard", square(true)).await;
    let mute = json!({ "zone": "yard", "duration_s": 3_600 });
    json(node.request(Method::POST, "/v1/mutes").json(&mute), 200).await;
    node.step_to(3).await;
    node.step(turn(Kind::Stationary, Kind::Convoy)).await;
    pager.catch_up().await;
    let Event::Group(out) = end(0, "out") else { unreachable!() };
    let out = Event::Group(GroupEvent { place: Point::from_degrees(52.5, 14.1), ..out });
    node.step(vec![end(0, "in"), out]).await;
    node.step_to(7).await;
    pager.catch_up().await;
    assert_eq!(pager.heard()[2..], ["group.changed out0", "group.ended in0", "group.ended out0"]);
}

#[tokio::test]
async fn a_silence_whose_mute_expires_while_triage_is_away_is_sent_with_its_end() {
    let node = open().await;
    node.drive("truck0", (0..=3).chain(30..99));
    node.watch("truck0", true).await;
    mute(&node, "truck", 300).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step_to(15).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), [""; 0]);
    node.depose().await;
    for _ in 0..25 {
        node.close(Vec::new()).await;
    }
    node.elect();
    node.step_to(50).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["silence.started truck0", "silence.ended truck0"]);
    assert_eq!(pager.listed().await["delivered"], 2);
}

#[tokio::test]
async fn a_takeover_outside_an_endpoints_zones_is_not_sent_in_place_of_the_held_start() {
    let node = open().await;
    node.watch("z0", true).await;
    node.draw("port", square(true)).await;
    let filter = json!({ "zones": ["port"], "tags": ["watched"] });
    let pager = Endpoint::new(&node, "pager", &filter, usize::MAX).await;
    node.step(vec![start(0, "a")]).await;
    let joined = (0..6).map(|it| format!("z{it}").into()).collect();
    let grows = GroupChange::Changed { joined, left: Vec::new(), was: Kind::Convoy };
    let Event::Group(grows) = change(0, "a", Kind::Convoy, grows) else { unreachable!() };
    let outside = Point::from_degrees(52.5, 14.1);
    node.step(vec![Event::Group(GroupEvent { place: outside, ..grows })]).await;
    node.step_to(5).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started a0"]);
}

#[tokio::test]
async fn two_changes_of_a_zone_in_one_instant_keep_the_outline_that_held_until_then() {
    let node = open().await;
    node.draw("port", square(true)).await;
    let pager = Endpoint::new(&node, "pager", &json!({ "zones": ["port"] }), usize::MAX).await;
    node.depose().await;
    node.close(vec![start(0, "a")]).await;
    node.close(Vec::new()).await;
    node.draw("port", square(false)).await;
    let far = json!({"type": "Polygon", "coordinates": [[[1, 1], [2, 1], [2, 2], [1, 1]]]});
    node.draw("port", far).await;
    node.elect();
    node.step_to(5).await;
    pager.catch_up().await;
    assert_eq!(pager.heard(), ["group.started a0"]);
}

#[tokio::test]
async fn an_endpoint_gets_past_a_lost_file_of_groups() {
    for (retained_from, lost_slices) in [(FIRST, 0), (FIRST + 1, 3)] {
        let node = open().await;
        let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
        node.step(vec![start(0, "early"), start(0, "late")]).await;
        pager.catch_up().await;
        node.depose().await;
        node.close(vec![end(0, "early")]).await;
        node.close(Vec::new()).await;
        node.close(Vec::new()).await;
        node.fake.script.lock().lost_groups = FIRST..FIRST + 3;
        node.fake.script.lock().retained_from = retained_from;
        node.elect();
        node.step(vec![end(0, "late")]).await;
        pager.catch_up().await;
        let heard = pager.heard();
        assert_eq!(heard.contains(&"group.ended early0".into()), lost_slices == 0, "{heard:?}");
        assert_eq!(heard.last().unwrap(), "group.ended late0");
        assert_eq!(pager.listed().await["lost_slices"], lost_slices);
    }
}

#[tokio::test]
async fn a_lost_file_of_assessments_is_counted_by_endpoints_and_its_refusal_names_a_cursor() {
    for is_last_file in [false, true] {
        let node = open().await;
        node.drive("truck", 0..=3);
        node.watch("truck", true).await;
        let pager = Endpoint::new(&node, "pager", &json!({}), 0).await;
        node.step(vec![start(0, "early")]).await;
        pager.fail().await;
        node.step(vec![end(0, "early")]).await;
        node.step_to(8).await;
        let entered =
            || node.fake.script.lock().ledgers[&convoy_service::Ledger::Assessments].len() as u64;
        let before = entered();
        node.step_to(12).await;
        let lost = before + 1..entered() + 1;
        assert!(!lost.is_empty(), "no silence was raised");
        if !is_last_file {
            node.step(vec![start(13, "late")]).await;
        }
        node.depose().await;
        node.fake.script.lock().lost_assessments = lost;
        pager.inbox.lock().room = usize::MAX;
        node.elect();
        pager.catch_up().await;
        assert!(!pager.heard().contains(&"silence.started truck".into()));
        let lost_slices = pager.listed().await["lost_slices"].as_i64().unwrap();
        assert!((4..=13).contains(&lost_slices), "{lost_slices}");

        let after = |slice| node.get(&format!("/v1/alerts?triage=true&after={slice}"));
        let way_on = FIRST + if is_last_file { 12 } else { 13 };
        let refusal = json(after(FIRST + 8), 409).await.to_string();
        let remains = Cursor::before_remains(FIRST + 9);
        assert!(refusal.contains(&format!("read on after slice {remains}")), "{refusal}");
        node.step(Vec::new()).await;
        json(node.get(&format!("/v1/alerts?triage=true&after={remains}")), 200).await;
        json(after(way_on), 200).await;
    }
}

#[tokio::test]
async fn an_endpoint_that_is_led_past_a_lost_file_of_events_gets_what_is_left() {
    let node = open().await;
    node.drive("truck", (0..=3).chain(12..20));
    node.watch("truck", true).await;
    let pager = Endpoint::new(&node, "pager", &json!({}), usize::MAX).await;
    node.step(vec![start(0, "early")]).await;
    pager.catch_up().await;
    pager.inbox.lock().room = 1;
    node.step(vec![start(1, "stuck")]).await;
    pager.fail().await;
    node.step_to(6).await;
    node.step(vec![end(0, "early")]).await;
    node.step(vec![start(8, "late")]).await;
    node.step_to(16).await;
    node.depose().await;
    node.fake.script.lock().lost_events = FIRST + 6..FIRST + 15;
    node.fake.script.lock().lost_groups = FIRST + 6..FIRST + 14;
    pager.inbox.lock().room = usize::MAX;
    node.elect();

    let way_on = Cursor::before_remains(FIRST + 6).to_string();
    pager.wait_for(|it| it["problem"].as_str().is_some_and(|it| it.ends_with(&way_on))).await;
    pager.patch(json!({ "after": way_on })).await;
    pager.catch_up().await;
    let left = [
        "group.ended early0",
        "group.started late0",
        "silence.ended truck",
        "silence.started truck",
    ];
    assert_eq!(sorted(pager.heard().split_off(2)), left);
    assert_eq!(pager.listed().await["lost_slices"], 9);
}
