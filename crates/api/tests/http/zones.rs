//! Zones that change while they are read.

use std::collections::BTreeMap;

use convoy_service::{Record, RecordChange, Service};
use reqwest::Method;
use serde_json::{Value, json};

use crate::fake::Node;
use crate::{json, status, until};

/// A square that holds the place of the scripted groups, or one that does not.
pub fn square(holds_groups: bool) -> Value {
    let [west, east] = if holds_groups { [13, 14] } else { [3, 4] };
    let ring = [[west, 52], [east, 52], [east, 53], [west, 53], [west, 52]];
    json!({ "type": "Polygon", "coordinates": [ring] })
}

impl Node {
    pub async fn draw(&self, name: &str, outline: Value) {
        let put = self.request(Method::PUT, &format!("/v1/zones/{name}")).json(&outline);
        assert_eq!(status(put).await, 204);
    }

    pub async fn rename(&self, old: &str, new: &str) {
        let patch = self.request(Method::PATCH, &format!("/v1/zones/{old}"));
        assert_eq!(status(patch.json(&json!({ "name": new }))).await, 204);
    }

    /// Makes the records as another node has left them.
    async fn restore(&self, records: BTreeMap<String, Record>) {
        self.fake.script.lock().records.clear();
        let put =
            |(key, it): (_, Record)| RecordChange { key, if_version: None, value: Some(it.value) };
        self.fake.change_records(records.into_iter().map(put).collect()).await.unwrap();
    }
}

#[tokio::test]
async fn of_two_imports_of_one_name_only_one_succeeds() {
    let node = Node::open().await;
    json(node.get("/v1/zones"), 200).await;
    node.fake.script.lock().stalled = Some("keep/zone/");
    let import =
        |it| status(node.post("/v1/zones?name=depot", "application/json", square(it).to_string()));
    let release = async {
        until(|| node.fake.script.lock().calls_stalled == 2).await;
        node.fake.script.lock().stalled = None;
    };
    let (first, second, ()) = tokio::join!(import(true), import(false), release);
    assert_eq!([first.min(second), first.max(second)], [200, 412]);
}

#[tokio::test]
async fn rules_that_change_while_they_are_read_are_read_again() {
    let node = Node::open().await;
    node.depose().await;
    node.draw("old", square(true)).await;
    let before = node.fake.script.lock().records.clone();
    node.rename("old", "new").await;
    let after = node.fake.script.lock().records.clone();
    node.restore(before).await;

    node.fake.script.lock().stalled = Some("mute/");
    let rename = async {
        until(|| node.fake.script.lock().calls_stalled == 1).await;
        node.restore(after).await;
        node.fake.script.lock().stalled = None;
    };
    let (zones, ()) = tokio::join!(json(node.get("/v1/zones"), 200), rename);
    assert_eq!(zones["features"][0]["properties"]["name"], "new", "its mutes have that name");
}

#[tokio::test]
async fn the_list_knows_a_zone_that_another_node_has_just_saved() {
    let (node, other) = (Node::open().await, Node::open().await);
    other.draw("depot", square(true)).await;
    json(node.get("/v1/incidents"), 200).await;
    let records = other.fake.script.lock().records.clone();
    node.restore(records).await;
    json(node.get("/v1/incidents?zone=depot"), 200).await;
    assert_eq!(status(node.get("/v1/incidents?zone=port")).await, 404);
}
