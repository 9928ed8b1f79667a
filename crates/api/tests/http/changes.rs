//! No save is lost in silence, and the log says who changed what, and from what.

use convoy_api::{Access, ApiConfig};
use convoy_service::Ledger;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::fake::Node;
use crate::{json, status, until};

fn write(node: &Node, method: Method, path: &str, body: Value) -> RequestBuilder {
    node.request(method, path).header("convoy-name", "ana").json(&body)
}

fn post(node: &Node, path: &str, body: Value) -> RequestBuilder {
    write(node, Method::POST, path, body)
}

fn set_owner(node: &Node, owner: &str) -> RequestBuilder {
    post(node, "/v1/tags", json!([{ "vehicle": "load-7", "owner": owner }]))
}

async fn tags(node: &Node) -> String {
    node.get("/v1/tags").send().await.unwrap().text().await.unwrap()
}

/// The `what`, `subject`, `detail` and `was` of the one entry that a request adds.
async fn entry_of(node: &Node, request: RequestBuilder) -> [String; 4] {
    let last = json(node.get("/v1/log"), 200).await["last"].take();
    request.send().await.unwrap().error_for_status().unwrap();
    let log = json(node.get(&format!("/v1/log?after={last}")), 200).await;
    let [entry] = &log["entries"].as_array().unwrap()[..] else { panic!("{log}") };
    assert_eq!(entry["by"], "ana");
    ["what", "subject", "detail", "was"].map(|field| entry[field].as_str().unwrap().into())
}

#[tokio::test]
async fn of_two_saves_of_tags_from_the_same_reading_the_second_is_refused() {
    let node = Node::open().await;
    let seen = json(node.get("/console/rules-version"), 200).await.to_string();
    json(set_owner(&node, "first").header("convoy-if-rules", &seen), 200).await;
    json(set_owner(&node, "second").header("convoy-if-rules", &seen), 412).await;
    assert!(tags(&node).await.contains("load-7,first"));
    // The tags are no concern of a save of the rules.
    let weights = write(&node, Method::PUT, "/v1/priorities", json!({}));
    assert_eq!(status(weights.header("convoy-if-rules", &seen)).await, 204);
    let seen = json(node.get("/console/rules-version"), 200).await.to_string();
    json(set_owner(&node, "second").header("convoy-if-rules", &seen), 200).await;
}

#[tokio::test]
async fn a_slow_save_of_tags_does_not_undo_the_one_after_it() {
    let node = Node::open().await;
    let config = ApiConfig::new("node-1".into(), Access::Loopback);
    let other = Node::over(node.fake.clone(), config, None).await;
    node.fake.script.lock().holds_next_answer = true;
    let slow = tokio::spawn(status(set_owner(&node, "first")));
    until(|| node.fake.script.lock().is_holding_answer).await;
    json(set_owner(&other, "second"), 200).await;
    node.fake.script.lock().is_holding_answer = false;
    assert_eq!(slow.await.unwrap(), 200);
    assert!(tags(&node).await.contains("load-7,second"));
}

/// Tags so many vehicles with cargoes that hardly compress.
fn import(node: &Node, count: usize, edition: u8) -> RequestBuilder {
    let cargo = |it| hex::encode(Sha256::digest(format!("{edition} {it}")));
    let rows = String::from_iter((0..count).map(|it| format!("v{it},{}\n", cargo(it))));
    node.post("/v1/tags", "text/csv", format!("vehicle,cargo\n{rows}"))
}

#[tokio::test]
async fn a_small_edit_of_many_tags_stores_little() {
    let node = Node::open().await;
    json(import(&node, 100_000, 0), 200).await;
    node.step_to(1).await;
    let inputs = || -> usize {
        node.fake.script.lock().ledgers[&Ledger::Inputs].iter().map(|it| it.value.len()).sum()
    };
    for (edition, fails_over) in [(1, false), (2, true)] {
        if fails_over {
            // Triage falls behind, and its successor enters the edit.
            node.depose().await;
            node.close(Vec::new()).await;
        }
        let entered = inputs();
        let before = node.fake.script.lock().records.clone();
        json(import(&node, 100, edition), 200).await;
        let mut written = node.fake.script.lock().records.clone();
        written.retain(|key, new| before.get(key).is_none_or(|old| old.version != new.version));
        let written: usize = written.values().map(|it| it.value.len()).sum();
        node.elect();
        node.step(Vec::new()).await;
        let entered = inputs() - entered;
        assert!(written < 50_000 && entered < 50_000, "{edition}: {written}, {entered}");
    }
}

#[tokio::test]
async fn an_import_is_saved_though_an_edit_comes_after_each_of_its_parts() {
    let node = Node::open().await;
    node.depose().await;
    let config = ApiConfig::new("node-1".into(), Access::Loopback);
    let other = Node::over(node.fake.clone(), config, None).await;
    node.fake.script.lock().holds_next_answer = true;
    let (saving, mut edits) = (tokio::spawn(status(import(&node, 250_000, 0))), 0);
    loop {
        until(|| node.fake.script.lock().is_holding_answer || saving.is_finished()).await;
        if saving.is_finished() {
            break;
        }
        let row = json!([{ "vehicle": format!("v{edits}"), "owner": "between" }]);
        json(post(&other, "/v1/tags", row), 200).await;
        edits += 1;
        let mut script = node.fake.script.lock();
        (script.holds_next_answer, script.is_holding_answer) = (true, false);
    }
    node.fake.script.lock().holds_next_answer = false;
    assert_eq!(saving.await.unwrap(), 200);
    for node in [&node, &other] {
        let tags = tags(node).await;
        assert_eq!([tags.lines().count(), tags.matches("between").count()], [250_001, edits]);
        assert!(!tags.contains(",,false"), "each has its cargo");
    }
}

#[tokio::test]
async fn an_entry_of_tags_names_the_vehicle_the_field_and_both_values() {
    let node = Node::open().await;
    let watch = post(&node, "/v1/tags", json!([{ "vehicle": "load-7", "watched": true }]));
    let entry = entry_of(&node, watch).await;
    assert_eq!(entry, ["tags.saved", "load-7", "load-7: watched false to true", ""]);

    let others = (0..2_000).map(|it| json!({ "vehicle": format!("v{it}"), "cargo": "sand" }));
    let rows = others.chain([json!({ "vehicle": "load-7", "watched": false })]);
    json(post(&node, "/v1/tags", rows.collect()), 200).await;
    let log = json(node.get("/v1/log?after=1"), 200).await;
    let entries = log["entries"].as_array().unwrap();
    let detail = String::from_iter(entries.iter().map(|it| it["detail"].as_str().unwrap()));
    assert!(detail.starts_with("load-7: watched true to false; v"), "{detail}");
    assert_eq!(detail.split("; ").count(), 2_001);
    assert!(entries.iter().all(|it| it.to_string().len() < 20_000));
    assert!(entries.len() > 1 && entries[1..].iter().all(|it| it["continues"] == true));
}

#[tokio::test]
async fn destinations_past_trips_settings_and_retention_are_entered() {
    let node = Node::open().await;
    let to = json!([{ "vehicle": "load-7", "lat": 51.4, "lon": 10.13 }, { "vehicle": "b" }]);
    let entry = entry_of(&node, post(&node, "/v1/destinations", to)).await;
    let detail = "load-7: to 51.40000, 10.13000; b: withdrawn";
    assert_eq!(entry, ["destinations.declared", "", detail, ""]);
    let to = json!([{ "vehicle": "load-7" }]);
    let [.., was] = entry_of(&node, post(&node, "/v1/destinations", to)).await;
    assert_eq!(was, "load-7: to 51.40000, 10.13000");

    let trip = json!([{ "trip": [[1700000000000_i64, 50, 10], [1700000900000_i64, 50.1, 10]] }]);
    let entry = entry_of(&node, post(&node, "/v1/history", trip)).await;
    assert_eq!(entry, ["trips.seeded", "", "from 50.000, 10.000 to 50.100, 10.000", ""]);

    let set = json!({ "set": { "values": { "group_size": 40 } } });
    let entry = entry_of(&node, post(&node, "/v1/admin", set)).await;
    assert_eq!(entry, ["settings.ordered", "", "group_size 40", "group_size 5"]);

    let retain = json!({ "retain_alerts": { "seconds": 600 } });
    let entry = entry_of(&node, post(&node, "/v1/admin", retain)).await;
    assert_eq!(entry[..3], ["retention.set", "alerts", "600 s"]);
}

#[tokio::test]
async fn nothing_changes_while_the_log_takes_no_entry() {
    let node = Node::open().await;
    node.fake.script.lock().refuses_appends = true;
    json(set_owner(&node, "unseen"), 503).await;
    json(post(&node, "/v1/destinations", json!([{ "vehicle": "b" }])), 503).await;
    json(post(&node, "/v1/admin", json!({ "set": { "values": { "group_size": 40 } } })), 503).await;
    node.fake.script.lock().refuses_appends = false;
    assert!(!tags(&node).await.contains("unseen"));
    assert!(node.fake.script.lock().orders.is_empty());
}

#[tokio::test]
async fn entries_say_what_a_mute_a_zone_a_weight_or_a_filter_was() {
    let node = Node::open().await;
    let was = async |method, path: &str, body| {
        let [.., was] = entry_of(&node, write(&node, method, path, body)).await;
        was
    };
    let mute = json!({ "vehicles": ["load-7"], "duration_s": 60 });
    let mute = json(post(&node, "/v1/mutes", mute), 200).await;
    let path = format!("/v1/mutes/{}", mute["id"].as_str().unwrap());
    assert!(was(Method::DELETE, &path, json!({})).await.starts_with("load-7, until "));

    let zone =
        |east| json!({ "type": "Polygon", "coordinates": [[[1, 2], [east, 2], [1, 3], [1, 2]]] });
    assert_eq!(was(Method::PUT, "/v1/zones/yard", zone(2)).await, "");
    assert!(was(Method::PUT, "/v1/zones/yard", zone(9)).await.ends_with("to 3.00000, 2.00000"));
    assert!(was(Method::DELETE, "/v1/zones/yard", json!({})).await.ends_with("3.00000, 9.00000"));

    let weights = was(Method::PUT, "/v1/priorities", json!({ "watched": 0 })).await;
    assert!(weights.contains(r#""watched":50"#), "{weights}");

    let url = format!("{}/secret-path", node.url);
    was(Method::PUT, "/v1/webhooks/a", json!({ "url": url, "filter": { "tags": ["watched"] } }))
        .await;
    let filter = was(Method::PATCH, "/v1/webhooks/a", json!({ "filter": { "tags": [] } })).await;
    assert!(filter.contains(r#""tags":["watched"]"#) && !filter.contains("secret"), "{filter}");
}

#[tokio::test]
async fn the_log_names_every_tag_of_an_import() {
    let node = Node::open().await;
    json(import(&node, 200, 0), 200).await;
    let log = json(node.get("/v1/log"), 200).await.to_string();
    assert!((0..200).all(|it| log.contains(&format!("v{it}: "))));
}

#[tokio::test]
async fn the_log_has_no_change_that_never_happened() {
    use convoy_service::ServiceError::{Overloaded, Unavailable};
    let node = Node::open().await;
    for (failure, code) in [(Overloaded("full".into()), 429), (Unavailable("down".into()), 503)] {
        node.fake.script.lock().failure = Some(failure);
        assert_eq!(status(post(&node, "/v1/destinations", json!([{"vehicle": "a"}]))).await, code);
        node.fake.script.lock().failure = None;
        assert_eq!(json(node.get("/v1/log"), 200).await["entries"], json!([]));
    }
}
