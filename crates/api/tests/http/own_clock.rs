//! What a node does while it has only its own clock.

use std::time::Duration;

use convoy_service::{Ledger, SECOND_VERSION, VersionChange};
use reqwest::Method;
use serde_json::json;

use crate::fake::{FIRST, NOW_MS, Node};
use crate::{json, status, until};

const HOUR_MS: i64 = 3_600_000;

impl Node {
    /// Elects it anew, with a clock that is this far off and that no other confirms.
    async fn elect_alone(&self, error_ms: i64) {
        self.depose().await;
        self.fake.script.lock().lacks_the_time = true;
        self.fake.script.lock().elapsed_ms += error_ms;
        self.elect();
        settle().await;
    }

    fn tell_the_time(&self, error_ms: i64) {
        let mut script = self.fake.script.lock();
        script.elapsed_ms -= error_ms;
        script.lacks_the_time = false;
    }

    fn has_receipts(&self) -> bool {
        self.fake.script.lock().records.keys().any(|key| key.starts_with("receipt/"))
    }
}

/// Lets the duties do all that they would in ten seconds.
async fn settle() {
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(10)).await;
    tokio::time::resume();
}

async fn with_triage() -> Node {
    let node = Node::open().await;
    node.watch("truck", true).await;
    node.step_to(3).await;
    settle().await;
    node
}

#[tokio::test]
async fn receipts_age_by_the_slices_that_are_published() {
    let node = Node::open().await;
    let second = VersionChange { from_slice: FIRST, version: SECOND_VERSION };
    node.fake.script.lock().versions = vec![second];
    let mute = json!({"vehicles": ["a"], "duration_s": 60});
    let post =
        || node.request(Method::POST, "/v1/mutes").header("idempotency-key", "once").json(&mute);
    json(post(), 200).await;
    node.elect_alone(HOUR_MS).await;
    node.tell_the_time(HOUR_MS);
    assert_eq!(status(post()).await, 208);

    for _ in 0..60 {
        node.close(Vec::new()).await;
    }
    node.elect_alone(0).await;
    assert!(!node.has_receipts());
}

#[tokio::test]
async fn triage_finds_the_same_whatever_its_clock_says() {
    for error_ms in [-HOUR_MS, HOUR_MS] {
        let node = with_triage().await;
        node.drive("truck", 0..=8);
        node.elect_alone(error_ms).await;
        for slice in FIRST + 4..=FIRST + 14 {
            assert!(node.fake.script.lock().ledgers[&Ledger::Assessments].is_empty(), "{slice}");
            node.fake.publish(Vec::new());
            until(|| node.triaged() == Some(slice)).await;
        }
        let entries = node.fake.script.lock().ledgers[&Ledger::Assessments].clone();
        let keys = Vec::from_iter(entries.into_iter().map(|it| it.key));
        assert_eq!(keys, [format!("silent-{}-truck", FIRST + 14)]);
    }
}

#[tokio::test]
async fn a_vehicles_last_fix_is_sought_by_the_clusters_time() {
    let node = Node::open().await;
    node.drive("truck", -20..=0);
    let last_fix = async || json(node.get("/v1/vehicles/truck"), 200).await["last_fix"].take();
    let expected = last_fix().await;
    node.depose().await;
    node.fake.script.lock().untold_error_ms = -150_000;
    assert_eq!(last_fix().await, expected);
    node.fake.script.lock().lacks_the_time = true;
    assert_eq!(last_fix().await, expected);
}

/// The step back stands for a second node, whose time trails the first one's.
#[tokio::test]
async fn a_mute_that_one_node_has_ended_is_over_on_a_node_whose_time_trails() {
    let node = Node::open().await;
    let mute = json!({"vehicles": ["a"], "duration_s": 60});
    let made = json(node.request(Method::POST, "/v1/mutes").json(&mute), 200).await;
    node.fake.script.lock().elapsed_ms += 10_000;
    let path = format!("/v1/mutes/{}", made["id"].as_str().unwrap());
    assert_eq!(status(node.request(Method::DELETE, &path)).await, 204);
    assert_eq!(json(node.get("/v1/mutes"), 200).await["mutes"], json!([]));

    node.fake.script.lock().elapsed_ms -= 500;
    let listed = json(node.get("/v1/mutes"), 200).await;
    assert_eq!(listed["mutes"], json!([]), "the ended mute is listed");
    assert_eq!(status(node.request(Method::DELETE, &path)).await, 404);
}

#[tokio::test]
async fn what_is_stored_is_dated_by_a_stamp_and_not_by_the_nodes_time() {
    let node = Node::open().await;
    node.fake.script.lock().stamp_lead_ms = 987;
    let ring = [[10.0, 50.0], [11.0, 50.0], [11.0, 51.0], [10.0, 50.0]];
    for (method, path, body) in [
        (Method::POST, "/v1/mutes", json!({"vehicles": ["a"], "duration_s": 60})),
        (Method::PUT, "/v1/zones/yard", json!({"type": "Polygon", "coordinates": [ring]})),
        (Method::DELETE, "/v1/zones/yard", json!(null)),
        (Method::POST, "/v1/tags", json!([{"vehicle": "a", "cargo": "cold"}])),
        (Method::GET, "/v1/export", json!(null)),
    ] {
        assert!(status(node.request(method, path).json(&body)).await < 300, "{path}");
    }
    let log = json(node.get("/v1/log"), 200).await;
    let time = |entry: &serde_json::Value| entry["at"].as_str().unwrap().to_owned();
    let times = Vec::from_iter(log["entries"].as_array().unwrap().iter().map(time));
    assert_eq!(times, vec![convoy_core::time::rfc3339(NOW_MS + 987); 5]);
}

/// N395
#[tokio::test]
async fn an_alarm_without_a_time_waits_until_the_node_has_learnt_the_clusters() {
    let node = Node::open().await;
    let rows = format!("vehicle,time,lat,lon,alarm\na,,50,8,sos\nb,{},,,sos\n", NOW_MS / 1_000);
    let post = || node.post("/v1/positions?per_row=true", "text/csv", rows.clone());
    let take_kept = || {
        let kept = std::mem::take(&mut node.fake.script.lock().kept_alarms);
        Vec::from_iter(kept.iter().map(|(id, fix)| (id[0], fix.time_ms)))
    };
    node.fake.script.lock().untold_error_ms = HOUR_MS;
    node.fake.script.lock().lacks_the_time = true;
    let refused = json(post(), 200).await["refused"].take();
    assert_eq!([&refused[0]["status"], &refused[1]["status"]], ["retry", "invalid"]);
    assert_eq!(take_kept(), [(b'b', NOW_MS)]);

    node.fake.script.lock().lacks_the_time = false;
    json(post(), 200).await;
    assert_eq!(take_kept(), [(b'a', NOW_MS), (b'b', NOW_MS)]);
}

/// N395
#[tokio::test]
async fn while_the_clocks_are_back_an_alarm_without_a_time_is_stored_at_once_by_the_measured_one() {
    let node = Node::open().await;
    node.fake.script.lock().elapsed_ms = -HOUR_MS;
    node.fake.script.lock().measured_ms = Some(NOW_MS);
    json(node.get("/v1/osmand?id=a&lat=50&lon=8&alarm=sos"), 200).await;
    json(node.get("/v1/osmand?id=b&alarm=sos"), 200).await;
    json(node.post("/v1/positions", "text/csv", "vehicle,time,lat,lon,alarm\nc,,,,sos\n"), 200)
        .await;
    let kept = node.fake.script.lock().kept_alarms.clone();
    let kept = Vec::from_iter(kept.iter().map(|(_, fix)| (fix.time_ms, fix.point.lat())));
    assert_eq!(kept, [(NOW_MS, 50.0), (NOW_MS, 0.0), (NOW_MS, 0.0)]);
}
