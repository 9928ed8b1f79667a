//! What dispatchers did over hours, and what a node that has restarted then tells them over HTTP.

use std::sync::Arc;
use std::time::Duration;

use convoy_api::{Access, ApiConfig};
use convoy_core::Kind::{Convoy, Stationary};
use convoy_core::TripEventType::{RouteEnded, RouteStarted};
use convoy_core::*;
use serde_json::{Value, json};

use super::memory::{FIRST, HOUR, Memory, Node};
use crate::testing::*;

const CONVOY: &str = "/v1/incidents/180000001-a0";
const EPISODE: &str = "/v1/incidents/route-180000001-t-1";

struct Console {
    url: String,
    client: reqwest::Client,
    node: Node,
    _server: tokio::task::JoinSet<()>,
}

impl Console {
    /// On a node that has just started.
    async fn open(cluster: &Arc<Memory>) -> Self {
        let (node, mut server) = (cluster.node(false), tokio::task::JoinSet::new());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let config = ApiConfig::new(url.clone(), Access::Loopback);
        let router = convoy_api::router(cluster.clone(), config, node.dispatch.routes());
        server.spawn(async move {
            convoy_api::serve(listener, router, None, 64, std::future::pending()).await;
        });
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let console = Self { url, client, node, _server: server };
        for _ in 0..3_000 {
            // A request waits only briefly for these, which a loaded machine may not make.
            let is_traced = console.node.dispatch.board.read(|it| it.lacking().next().is_none());
            if is_traced.await == Ok(true) && console.get("/v1/incidents").await["complete"] == true
            {
                return console;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("the list stays incomplete");
    }

    async fn ask(&self, request: reqwest::RequestBuilder) -> Value {
        for _ in 0..100 {
            let response = request.try_clone().unwrap().send().await.unwrap();
            let (status, body) = (response.status(), response.bytes().await.unwrap());
            if status != 503 {
                assert_eq!(status, 200, "{body:?}");
                return serde_json::from_slice(&body).unwrap();
            }
        }
        panic!("the node stays unavailable");
    }

    async fn get(&self, target: &str) -> Value {
        self.ask(self.client.get(format!("{}{target}", self.url))).await
    }

    async fn act(&self, incident: &str, state: &str, note: &str) {
        let request = self.client.post(format!("{}{incident}/actions", self.url));
        let body = json!({ "state": state, "note": note }).to_string();
        self.ask(request.header("content-type", "application/json").body(body)).await;
    }

    /// A field of each alert that a search finds.
    async fn search(&self, query: &str, field: &str) -> Vec<Value> {
        let (mut found, mut after) = (Vec::new(), String::new());
        loop {
            let page = self.get(&format!("/v1/search?{query}{after}")).await;
            found.extend(page["incidents"].as_array().unwrap().iter().map(|it| it[field].clone()));
            let Some(next) = page["next"].as_str() else { return found };
            after = format!("&after={next}");
        }
    }

    async fn count(&self, section: &str) -> Value {
        self.get("/v1/incidents").await["counts"][section].clone()
    }
}

fn fields(list: &Value, name: &str) -> Vec<Value> {
    list.as_array().unwrap().iter().map(|it| it[name].clone()).collect()
}

/// A convoy that drives for eight minutes, and parks.
fn parked() -> Arc<Memory> {
    let cluster = Memory::new();
    cluster.tell(1, starts("a", Convoy, ROAD));
    cluster.tell(49, turns("a", Convoy, Stationary, ROAD));
    cluster
}

#[tokio::test]
async fn an_open_route_alert_of_hours_is_listed_and_found() {
    let cluster = Memory::new();
    cluster.tell(1, trip(RouteStarted, ROAD));
    cluster.publish(FIRST + 3 * HOUR, Vec::new());
    let console = Console::open(&cluster).await;
    assert_eq!(console.count("attention").await, 1);
    assert_eq!(console.search("vehicle=t-1", "reason").await, ["detour"]);
}

#[tokio::test]
async fn a_long_episode_keeps_its_cause_and_its_state_when_it_ends() {
    let cluster = Memory::new();
    cluster.tell(1, trip(RouteStarted, ROAD));
    Console::open(&cluster).await.act(EPISODE, "resolved", "known").await;
    let Event::Trip(end) = trip(RouteEnded, ROAD) else { unreachable!() };
    cluster.tell(15 * HOUR, Event::Trip(TripEvent { reason: "rejoined".into(), ..end }));
    let page = Console::open(&cluster).await.get(EPISODE).await;
    assert_eq!([&page["summary"]["reason"], &page["summary"]["state"]], ["detour", "resolved"]);
    assert_eq!(fields(&json!(fields(&page["timeline"], "what")), "type"), ["started", "ended"]);
}

#[tokio::test]
async fn a_convoy_that_was_resolved_on_its_second_drive_stays_so_with_its_notes() {
    let cluster = parked();
    cluster.tell(2 * HOUR + 49, turns("a", Stationary, Convoy, ROAD));
    let console = Console::open(&cluster).await;
    console.act(CONVOY, "acknowledged", "calling").await;
    console.act(CONVOY, "resolved", "ours").await;
    cluster.tell(2 * HOUR + 99, ends("a", Convoy, ROAD));
    cluster.publish(FIRST + 4 * HOUR, Vec::new());
    let console = Console::open(&cluster).await;
    let page = console.get(CONVOY).await;
    assert_eq!(page["summary"]["state"], "resolved");
    assert_eq!(fields(&page["actions"], "note"), ["calling", "ours"]);
    assert_eq!(fields(&page["timeline"], "at").len(), 4);
    assert_eq!(console.count("attention").await, 0);
}

#[tokio::test]
async fn a_search_finds_a_convoy_once_as_it_was_last_raised() {
    let cluster = parked();
    Console::open(&cluster).await.act(CONVOY, "acknowledged", "").await;
    cluster.tell(3 * HOUR, turns("a", Stationary, Convoy, ROAD));
    cluster.tell(3 * HOUR + 9, ends("a", Convoy, ROAD));
    assert_eq!(Console::open(&cluster).await.search("vehicle=a3", "state").await, ["new"]);
}

#[tokio::test]
async fn a_search_finds_a_member_that_left_hours_ago() {
    let cluster = Memory::new();
    cluster.tell(1, starts("a", Convoy, ROAD));
    let swap =
        GroupChange::Changed { joined: vec!["b".into()], left: vec!["a4".into()], was: Convoy };
    cluster.tell(60, event("a", Convoy, ROAD, swap));
    cluster.publish(FIRST + 3 * HOUR, Vec::new());
    let console = Console::open(&cluster).await;
    assert_eq!(console.search("vehicle=a4", "size").await, [5]);
}

#[tokio::test]
async fn a_convoy_that_has_parked_for_hours_is_resolved_and_reopened_everywhere() {
    let cluster = parked();
    Console::open(&cluster).await.act(CONVOY, "acknowledged", "").await;
    cluster.publish(FIRST + 4 * HOUR, Vec::new());
    let console = Console::open(&cluster).await;
    console.act(CONVOY, "resolved", "").await;
    assert_eq!(console.search("", "state").await, ["resolved"]);
    console.act(CONVOY, "new", "").await;
    for console in [console, Console::open(&cluster).await] {
        assert_eq!(console.count("attention").await, 1);
    }
}

#[tokio::test]
async fn a_convoy_that_ends_after_its_alert_has_lapsed_ends_when_the_feed_says() {
    let cluster = parked();
    cluster.tell(2 * HOUR, ends("a", Stationary, ROAD));
    cluster.publish(FIRST + 4 * HOUR, Vec::new());
    let ended = crate::input::stamp(Settings::default().end_of(FIRST + 2 * HOUR));
    assert_eq!(Console::open(&cluster).await.get(CONVOY).await["summary"]["ended"], json!(ended));
}

#[tokio::test]
async fn an_old_alert_is_listed_for_an_hour_after_an_action() {
    let cluster = Memory::new();
    cluster.tell(1, starts("a", Convoy, ROAD));
    cluster.tell(9, ends("a", Convoy, ROAD));
    cluster.publish(FIRST + 4 * HOUR, Vec::new());
    Console::open(&cluster).await.act(CONVOY, "acknowledged", "").await;
    assert_eq!(Console::open(&cluster).await.count("acknowledged").await, 1);
}

#[tokio::test]
async fn an_export_is_logged_under_the_id_as_the_feed_spells_it() {
    let console = Console::open(&parked()).await;
    console.get(&format!("/v1/incidents/{}180000001-a0/tracks", "0".repeat(5_000))).await;
    assert_eq!(fields(&console.get("/v1/log").await["entries"], "subject"), ["180000001-a0"]);
}

#[tokio::test]
async fn tags_that_would_not_fit_in_memory_are_refused_and_can_still_be_removed() {
    let console = Console::open(&Memory::new()).await;
    let post = async |vehicles: std::ops::Range<usize>, owner: &str| {
        let row = |it| format!("{it:036},{}\n", owner.replace('#', &format!("{it:0100}")));
        let body = format!("vehicle,owner\n{}", String::from_iter(vehicles.map(row)));
        let request = console.client.post(format!("{}/v1/tags", console.url));
        request.body(body).send().await.unwrap().status()
    };
    console.node.dispatch.keep_within(12 << 20);
    assert_eq!(post(0..8_000, "#").await, 200);
    assert_eq!(post(8_000..16_000, "#").await, 409);
    assert_eq!(console.get(&format!("/v1/vehicles/{:036}", 9_000)).await["tags"]["owner"], "");
    console.node.dispatch.keep_within(1 << 20);
    assert_eq!(post(0..1_000, "").await, 200);
}

#[tokio::test]
async fn a_vehicle_is_where_it_was_last_seen_until_that_fix_is_erased() {
    let cluster = Memory::new();
    let fixes = [1, 2 * HOUR].map(|it| Fix::new(Settings::default().end_of(FIRST + it), at(ROAD)));
    cluster.stored.lock().fixes.insert("t".into(), fixes.into());
    cluster.publish(FIRST + 100 * HOUR, Vec::new());
    let console = Console::open(&cluster).await;
    let last_seen = async || loop {
        let detail = console.get("/v1/vehicles/t").await;
        if detail["unseen_since"].is_null() {
            break detail["last_fix"]["time"].clone();
        }
    };
    for _ in 0..2 {
        assert_eq!(last_seen().await, json!(crate::input::stamp(fixes[1].time_ms)));
    }
    cluster.stored.lock().fixes.clear();
    assert_eq!(last_seen().await, Value::Null);
}
