//! Webhooks at volume, in parallel, and changed in part.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use convoy_core::{Event, GroupChange, GroupEvent, Kind};
use convoy_service::{RecordChange, SECOND_VERSION, Service, VersionChange};
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::fake::{FIRST, Node, started};
use crate::{json, status, until};

const PAGER: &str = "/v1/webhooks/pager";

/// The `data` of each message, as it arrives.
type Messages = Arc<Mutex<Vec<Value>>>;

/// A receiver that answers one message for each permit.
async fn receiver(permits: usize) -> (String, Messages, Arc<Semaphore>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (messages, answers) = (Messages::default(), Arc::new(Semaphore::new(permits)));
    let (seen, turns) = (messages.clone(), answers.clone());
    let take = async move |Json(mut message): Json<Value>| {
        seen.lock().push(message["data"].take());
        turns.acquire().await.unwrap().forget();
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    (url, messages, answers)
}

fn convoy(number: usize) -> Event {
    started(FIRST, &format!("c{number}-"), Kind::Convoy)
}

/// It ends as a standing group, which only an endpoint that remembers it is sent.
fn end(number: usize) -> Event {
    let Event::Group(start) = convoy(number) else { unreachable!() };
    let change = GroupChange::Ended(convoy_core::Ending::Dispersed);
    Event::Group(GroupEvent { kind: Kind::Stationary, change, ..start })
}

async fn listed(node: &Node) -> Value {
    json(node.get("/v1/webhooks"), 200).await["webhooks"][0].take()
}

async fn reach(node: &Node, cursor: impl ToString) {
    while listed(node).await["after"] != cursor.to_string() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// A change makes the endpoint start again from what is saved, as a failover does.
async fn reload(node: &Node, change: Value) {
    json(node.request(Method::PATCH, PAGER).json(&change), 200).await;
}

#[tokio::test]
async fn every_one_of_21_000_open_convoys_has_its_end_sent() {
    const COUNT: usize = 21_000;
    let (node, (url, messages, _)) = (Node::open().await, receiver(usize::MAX >> 4).await);
    json(node.request(Method::PUT, PAGER).json(&json!({ "url": url })), 200).await;
    node.fake.publish((0..COUNT).map(convoy).collect());
    reach(&node, FIRST).await;
    // The next coordinator knows only what was saved.
    node.fake.script.lock().is_follower = true;
    tokio::time::sleep(Duration::from_millis(200)).await;
    node.fake.script.lock().is_follower = false;
    node.fake.publish((0..COUNT).map(end).collect());
    reach(&node, FIRST + 1).await;
    let is_end = |it: &&Value| it["type"] == "group.ended" && it["vehicles"][4].is_string();
    let ends =
        BTreeSet::from_iter(messages.lock().iter().filter(is_end).map(|it| it["id"].to_string()));
    assert_eq!(ends.len(), COUNT);
    assert!(node.fake.script.lock().records.len() < 10, "ended alerts are still remembered");
}

#[tokio::test]
async fn parallel_messages_overlap_but_those_of_one_incident_do_not() {
    let (node, (url, messages, answers)) = (Node::open().await, receiver(0).await);
    json(node.request(Method::PUT, PAGER).json(&json!({ "url": url, "parallel": 4 })), 200).await;
    node.fake.publish((0..6).map(convoy).collect());
    node.fake.publish((0..6).map(end).collect());
    let settle_at = async |count: usize| {
        until(|| messages.lock().len() >= count).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(messages.lock().len(), count);
    };
    settle_at(4).await;
    answers.add_permits(5);
    settle_at(6).await;
    answers.add_permits(7);
    reach(&node, FIRST + 1).await;
    let types: Vec<_> = messages.lock().iter().map(|it| it["type"].clone()).collect();
    assert_eq!(types, [["group.started"; 6], ["group.ended"; 6]].concat());
}

#[tokio::test]
async fn skipping_a_message_keeps_the_ends_of_earlier_alerts() {
    let (node, (url, messages, answers)) = (Node::open().await, receiver(1).await);
    json(node.request(Method::PUT, PAGER).json(&json!({ "url": url })), 200).await;
    node.fake.publish(vec![convoy(0)]);
    reach(&node, FIRST).await;
    node.fake.publish(vec![convoy(1)]);
    until(|| messages.lock().len() == 2).await;
    reload(&node, json!({ "after": format!("{}.0", FIRST + 1) })).await;
    answers.add_permits(9);
    node.fake.publish(vec![end(0)]);
    reach(&node, FIRST + 2).await;
    assert_eq!(messages.lock().last().unwrap()["type"], "group.ended");
}

#[tokio::test]
async fn a_change_keeps_what_it_does_not_name() {
    let node = Node::open().await;
    let patch = |change: Value| node.request(Method::PATCH, PAGER).json(&change);
    assert_eq!(status(patch(json!({}))).await, 404);
    let ca = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap().cert.pem();
    let filter = json!({
        "types": [], "kinds": ["route"], "zones": [], "every_change": true,
        "tags": ["owner:acme"], "min_priority": 7, "warnings": true,
    });
    let new = json!({ "url": "https://localhost/a", "ca": ca, "filter": filter, "parallel": 8 });
    let secret = json(node.request(Method::PUT, PAGER).json(&new), 200).await;

    let mut expected = listed(&node).await;
    assert!(
        expected["has_ca"] == true && expected["filter"] == filter && expected["parallel"] == 8
    );
    assert_eq!(json(patch(json!({ "url": "https://localhost/b" })), 200).await, secret);
    expected["url"] = "https://localhost/b".into();
    assert_eq!(listed(&node).await, expected);

    reload(&node, json!({ "ca": null, "filter": { "kinds": [] } })).await;
    (expected["has_ca"], expected["filter"]["kinds"]) = (false.into(), json!([]));
    for bad in [json!({ "parallel": 0 }), json!({ "ca": "x" }), json!({ "url": "ftp://localhost" })]
    {
        assert_eq!(status(patch(bad)).await, 400);
    }
    assert_eq!(listed(&node).await, expected);
}

#[tokio::test]
async fn an_alert_that_0_3_0_announced_has_its_end_sent() {
    let (node, (url, messages, _)) = (Node::open().await, receiver(9).await);
    node.fake.script.lock().is_follower = true;
    node.fake.publish(vec![convoy(0)]);
    json(node.request(Method::PUT, PAGER).json(&json!({ "url": url })), 200).await;
    // The format's version; one alert told, by its slice, vehicle and subject; none parked or held.
    let value = Some(b"\x01\x01\x80\x98\xe4\xa9\x01\x04c0-0\x00\x00\x00"[..].into());
    let memory = RecordChange { key: "webhook-memory/pager".into(), if_version: None, value };
    node.fake.change_records(vec![memory]).await.unwrap();
    node.fake.script.lock().is_follower = false;
    node.fake.publish(vec![end(0)]);
    reach(&node, FIRST + 1).await;
    assert!(messages.lock().iter().map(|it| &it["type"]).eq([&json!("group.ended")]));
}

#[tokio::test]
async fn an_empty_change_gives_the_secret_whose_answer_was_lost() {
    let node = Node::open().await;
    let second = VersionChange { from_slice: FIRST, version: SECOND_VERSION };
    node.fake.script.lock().versions = vec![second];
    let put = || {
        let request = node.request(Method::PUT, PAGER).header("idempotency-key", "once");
        request.json(&json!({ "url": "https://localhost/a" }))
    };
    let secret = json(put(), 200).await;
    assert_eq!(status(put()).await, 208);
    assert_eq!(json(node.request(Method::PATCH, PAGER).json(&json!({})), 200).await, secret);
}
