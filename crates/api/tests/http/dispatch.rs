//! The routes that `convoy-dispatch` adds, and its webhooks, over the same scripted service.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use convoy_core::{Ending, Event, GroupChange, GroupEvent, Kind};
use convoy_service::ServiceError;
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fake::{FIRST, Node, started};
use crate::{json, until};

/// When each message came, and its ID.
type Calls = Arc<Mutex<Vec<(Instant, String)>>>;

/// A receiver that refuses its first message, asking for a second's rest.
async fn receiver() -> (String, Calls) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, calls) = (format!("http://{}", listener.local_addr().unwrap()), Calls::default());
    let seen = calls.clone();
    let take = async move |headers: HeaderMap| {
        let mut seen = seen.lock();
        seen.push((Instant::now(), headers["webhook-id"].to_str().unwrap().to_owned()));
        let status = if seen.len() == 1 { StatusCode::TOO_MANY_REQUESTS } else { StatusCode::OK };
        (status, [("retry-after", "1")])
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    (url, calls)
}

async fn add_webhook(node: &Node, url: &str) {
    json(node.request(Method::PUT, "/v1/webhooks/pager").json(&json!({ "url": url })), 200).await;
}

/// The webhook, once it has delivered so many messages.
async fn after_delivering(node: &Node, count: u64) -> Value {
    loop {
        let webhook = json(node.get("/v1/webhooks"), 200).await["webhooks"][0].take();
        if webhook["delivered"].as_u64() >= Some(count) {
            return webhook;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_node_that_has_only_its_own_clock_stores_no_time() {
    let node = Node::open().await;
    for (lacks_the_time, code) in [(true, 503), (false, 200)] {
        node.fake.script.lock().lacks_the_time = lacks_the_time;
        let mute = json!({"vehicles": ["a"], "duration_s": 60});
        json(node.request(Method::POST, "/v1/mutes").json(&mute), code).await;
        json(node.get("/v1/osmand?id=a&lat=1&lon=2"), code).await;
        let set = json!({"set": {"values": {"group_size": 4}}});
        json(node.request(Method::POST, "/v1/admin").json(&set), code).await;
        add_webhook(&node, &receiver().await.0).await;
    }
    node.fake.script.lock().lacks_the_time = true;
    node.fake.script.lock().elapsed_ms = 86_400_000;
    assert_eq!(json(node.get("/v1/mutes"), 200).await["mutes"].as_array().unwrap().len(), 1);
    assert_eq!(node.fake.script.lock().saved.fixes.len(), 1);
}

#[tokio::test]
async fn triage_begins_unasked_and_the_list_needs_no_time() {
    let node = Node::open().await;
    node.fake.script.lock().lacks_the_time = true;
    until(|| node.triaged().is_some()).await;
    json(node.get("/v1/incidents"), 200).await;
}

#[tokio::test]
async fn a_webhook_names_the_refusal_of_the_feed_as_its_problem() {
    let node = Node::open().await;
    add_webhook(&node, &receiver().await.0).await;
    node.fake.script.lock().failure = Some(ServiceError::Rejected("a file is lost".into()));
    node.fake.publish(vec![started(FIRST, "a", Kind::Convoy)]);
    let is_named = |value: &[u8]| String::from_utf8_lossy(value).contains("a file is lost");
    until(|| node.fake.script.lock().records.values().any(|it| is_named(&it.value))).await;
}

/// It sets only a least wait, which a slow machine cannot break. Unasked, the wait is 0.1 s.
#[tokio::test]
async fn a_webhook_waits_as_long_as_its_receiver_asks() {
    let (node, (url, calls)) = (Node::open().await, receiver().await);
    add_webhook(&node, &url).await;
    node.fake.publish(vec![started(FIRST, "a", Kind::Convoy)]);
    assert_eq!(after_delivering(&node, 1).await["problem"], Value::Null);
    let [(refused, id), (repeated, same_id)] = &calls.lock().clone()[..] else { panic!() };
    assert_eq!(id, same_id);
    assert!(*repeated - *refused >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_webhook_counts_the_slices_that_expired_undelivered_and_goes_on() {
    let (node, (url, calls)) = (Node::open().await, receiver().await);
    node.fake.script.lock().is_follower = true;
    add_webhook(&node, &url).await;
    for slice in FIRST..FIRST + 5 {
        node.fake.publish(vec![started(slice, "a", Kind::Convoy)]);
    }
    node.fake.script.lock().retained_from = FIRST + 3;
    node.fake.script.lock().is_follower = false;
    until(|| calls.lock().len() == 3).await;
    assert_eq!(after_delivering(&node, 2).await["lost_slices"], 3);
    let ids: Vec<_> = calls.lock().iter().map(|(_, id)| id.clone()).collect();
    assert_eq!(ids, [3, 3, 4].map(|later| format!("fake_{}_0", FIRST + later)));
}

const HOUR_SLICES: i64 = 360;

/// Publishes a change to the group that `started` gives for `name`, and then some empty hours.
fn change(node: &Node, name: &str, kind: Kind, change: GroupChange, hours: i64) {
    let Event::Group(start) = started(FIRST, name, kind) else { unreachable!() };
    node.fake.publish(vec![Event::Group(GroupEvent { change, ..start })]);
    (1..hours * HOUR_SLICES).for_each(|_| node.fake.publish(Vec::new()));
}

#[tokio::test]
async fn an_old_convoy_is_found_although_its_group_had_stood_for_a_day() {
    let node = Node::open().await;
    node.fake.publish(vec![started(FIRST, "a", Kind::Stationary)]);
    let grown = |joined: &str| GroupChange::Changed {
        joined: vec![joined.into()],
        left: Vec::new(),
        was: Kind::Stationary,
    };
    change(&node, "a", Kind::Stationary, grown("x"), 24);
    change(&node, "a", Kind::Convoy, grown("y"), 0);
    change(&node, "a", Kind::Convoy, GroupChange::Ended(Ending::Dispersed), 10);

    let found = &json(node.get(&format!("/v1/incidents/{FIRST}-a0")), 200).await["summary"];
    assert_eq!((&found["alert"], &found["size"]), (&json!(true), &json!(7)));
    assert_eq!(
        [&found["raised"], &found["ended"]],
        ["2026-06-02T08:01:05Z", "2026-06-02T08:00:30Z"]
    );
}

#[tokio::test]
async fn only_the_actions_on_open_groups_stay_in_memory() {
    let node = Node::open().await;
    node.fake.publish(["a", "b"].map(|name| started(FIRST, name, Kind::Stationary)).into());
    let incidents = ["a", "b"].map(|name| format!("{FIRST}-{name}0"));
    let both = json!({ "incidents": incidents, "action": { "state": "acknowledged" } });
    json(node.request(Method::POST, "/v1/actions").json(&both), 200).await;
    change(&node, "b", Kind::Stationary, GroupChange::Ended(Ending::Dispersed), 3);

    // A node sweeps when it becomes the coordinator.
    let pins =
        || node.fake.script.lock().records.keys().filter(|it| it.starts_with("action/")).count();
    let began = Instant::now();
    while pins() != 1 {
        assert!(began.elapsed() < Duration::from_secs(60), "{} pins", pins());
        let is_follower = node.fake.script.lock().is_follower;
        node.fake.script.lock().is_follower = !is_follower;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for id in incidents {
        let found = json(node.get(&format!("/v1/incidents/{id}")), 200).await;
        assert_eq!(found["summary"]["state"], "acknowledged");
    }
}

#[tokio::test]
async fn a_list_does_not_pass_for_an_orders_fields() {
    let node = Node::open().await;
    for fields in [json!([]), json!([true, true])] {
        json(node.request(Method::POST, "/v1/admin").json(&json!({"take_over": fields})), 400)
            .await;
    }
}

#[tokio::test]
async fn a_list_does_not_pass_for_a_bodys_fields() {
    let node = Node::open().await;
    json(node.request(Method::PUT, "/v1/priorities").json(&json!([])), 400).await;
}

#[tokio::test]
async fn a_list_does_not_pass_for_nested_fields() {
    let node = Node::open().await;
    let ring = json!([[[1, 2], [2, 2], [1, 3], [1, 2]]]);
    let feature = |geometry| json!({"type": "Feature", "geometry": geometry});
    let (mut taken, put, post) = (Vec::new(), Method::PUT, Method::POST);
    for (method, path, body) in [
        (&put, "webhooks/a", json!({"url": node.url, "filter": []})),
        (&post, "actions", json!({"incidents": ["1-1"], "action": ["resolved", null]})),
        (&post, "destinations", json!([[null, "truck", 1, 2, false, null]])),
        (&post, "tags", json!([["truck", "acme", "tea", true]])),
        (&put, "zones/a", json!(["Polygon", ring])),
        (&put, "zones/b", feature(json!(["Polygon", ring]))),
        (&put, "zones/c", feature(json!({"type": 0, "coordinates": ring}))),
        (&post, "zones", feature(json!(["Polygon", [], [], null, ring, null, null]))),
    ] {
        let answer = node.request(method.clone(), &format!("/v1/{path}")).json(&body).send().await;
        let text = answer.unwrap().text().await.unwrap();
        if !text.contains("invalid type") {
            taken.push(format!("{path}: {text}"));
        }
    }
    assert!(taken.is_empty(), "{taken:#?}");
}

#[tokio::test]
async fn an_order_is_a_name_alone_or_one_name_with_its_fields() {
    let node = Node::open().await;
    let order = |body| node.request(Method::POST, "/v1/admin").json(&body);
    json(order(json!("trust_disk")), 200).await;
    json(order(json!({"take_over": {}})), 200).await;
    let two = json!({"take_over": {}, "shards": {}});
    for body in [json!({"trust_disk": null}), json!("take_over"), json!({}), two] {
        json(order(body), 400).await;
    }
}
