//! What triage raises, through failovers and faults.

use std::time::Duration;

use convoy_api::{Access, ApiConfig};
use convoy_core::{Event, Fix, Kind, Point, Settings, Slice};
use convoy_service::{Ledger, Service};
use serde_json::json;

use crate::fake::{FIRST, Node, started};
use crate::{json, until};

impl Node {
    /// The last slice that triage has taken, by the head of its checkpoint.
    pub fn triaged(&self) -> Option<Slice> {
        let head = self.fake.script.lock().records.get("triage")?.value.clone();
        let (_format, _began, slice): (u8, Slice, Slice) = postcard::from_bytes(&head).unwrap();
        (slice > 0).then_some(slice)
    }

    /// Publishes the next slice at its close.
    pub async fn close(&self, events: Vec<Event>) {
        let close_ms = Settings::default().close_of(self.fake.published().await.unwrap() + 1);
        let ahead_ms = close_ms - self.fake.now_ms();
        self.fake.script.lock().elapsed_ms += ahead_ms;
        self.fake.publish(events);
    }

    /// The same, and waits for triage.
    pub async fn step(&self, events: Vec<Event>) {
        self.close(events).await;
        let published = self.fake.published().await.ok();
        let round = until(|| self.triaged() == published);
        tokio::time::timeout(Duration::from_secs(120), round).await.expect("triage has stopped");
    }

    /// Steps through empty slices, up to one that is counted from the first.
    pub async fn step_to(&self, slice: Slice) {
        while self.fake.published().await.unwrap() < FIRST + slice {
            self.step(Vec::new()).await;
        }
    }

    pub async fn watch(&self, vehicle: &str, watched: bool) {
        let row = json!([{ "vehicle": vehicle, "watched": watched }]).to_string();
        json(self.post("/v1/tags", "application/json", row), 200).await;
        until(|| self.triaged().is_some()).await;
    }

    /// Gives a vehicle a fix at the start of each of these slices, at 72 km/h.
    pub fn drive(&self, vehicle: &str, slices: impl Iterator<Item = Slice>) {
        let fix = |slice: Slice| {
            let place = Point::from_degrees(0.0, slice as f64 * 200.0 / 111_195.0);
            Fix::new(Settings::default().start_of(FIRST + slice), place)
        };
        self.fake.script.lock().tracks.insert(vehicle.into(), slices.map(fix).collect());
    }

    /// Ends the coordinator's duties, and all that they hold in memory.
    pub async fn depose(&self) {
        self.fake.script.lock().is_follower = true;
        let asked = self.fake.script.lock().role_calls;
        until(|| self.fake.script.lock().role_calls > asked + 1).await;
    }

    pub fn elect(&self) {
        self.fake.script.lock().is_follower = false;
    }

    /// Leaves the duties to a new node, and waits until that has taken triage over.
    pub async fn fail_over(&self) {
        self.duties.abort();
        until(|| self.duties.is_finished()).await;
        let version = || self.fake.script.lock().records["triage"].version;
        let (before, config) = (version(), ApiConfig::new("node-1".into(), Access::Loopback));
        Self::over(self.fake.clone(), config, None).await;
        until(|| version() > before).await;
    }

    /// The IDs of the silences, once there is one.
    async fn silences(&self) -> Vec<String> {
        let some = async {
            loop {
                let page = json(self.get("/v1/incidents?kind=silent"), 200).await;
                let all = page["incidents"].as_array().unwrap().iter();
                let ids = Vec::from_iter(all.map(|it| it["id"].as_str().unwrap().to_owned()));
                if !ids.is_empty() {
                    return ids;
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), some).await.expect("no silence was raised")
    }
}

/// A watched truck whose last fix is in slice 3, so that it is silent after slice 9.
async fn with_truck() -> (Node, [String; 1]) {
    let node = Node::open().await;
    node.drive("truck", 0..=3);
    node.watch("truck", true).await;
    (node, [format!("silent-{}-truck", FIRST + 9)])
}

#[tokio::test]
async fn a_silence_is_raised_once_whenever_the_coordinator_changes() {
    for (last_seen, unseen) in [(4, 0), (8, 0), (9, 0), (10, 0), (0, 40), (8, 400)] {
        let (node, expected) = with_truck().await;
        node.step_to(last_seen).await;
        node.depose().await;
        for _ in 0..unseen {
            node.close(Vec::new()).await;
        }
        node.elect();
        node.step_to(last_seen + unseen + 10).await;
        assert_eq!(node.silences().await, expected, "after {last_seen} and {unseen} slices");
    }
}

#[tokio::test]
async fn slices_that_are_held_up_are_judged_by_the_tags_at_their_close() {
    let (node, expected) = with_truck().await;
    node.drive("van", 0..=2);
    node.drive("other", 0..20);
    node.step_to(1).await;
    node.fake.script.lock().elapsed_ms += 100_000;
    node.watch("truck", false).await;
    node.watch("van", true).await;
    (0..10).for_each(|_| node.fake.publish(Vec::new()));
    until(|| node.triaged() == Some(FIRST + 11)).await;
    assert_eq!(node.silences().await, expected);
}

#[tokio::test]
async fn a_watch_that_wrong_clocks_have_stamped_does_not_wait_for_their_time() {
    let node = Node::open().await;
    node.drive("truck", 0..=3);
    node.watch("other", true).await;
    node.step_to(1).await;
    node.fake.script.lock().stamp_lead_ms = 86_400_000;
    node.watch("truck", true).await;
    node.fake.script.lock().stamp_lead_ms = 0;
    node.step_to(10).await;
    assert_eq!(node.silences().await, [format!("silent-{}-truck", FIRST + 9)]);
}

#[tokio::test]
async fn a_new_coordinator_raises_silences_although_the_old_meetings_cannot_be_read() {
    let (node, expected) = with_truck().await;
    node.step(vec![started(FIRST, "a", Kind::Convoy)]).await;
    node.depose().await;
    assert_eq!(node.fake.script.lock().ledgers[&Ledger::Meetings].len(), 1);
    node.fake.script.lock().unreadable = Some(Ledger::Meetings);
    node.elect();
    node.step_to(10).await;
    assert_eq!(node.silences().await, expected);
}

#[tokio::test]
async fn a_silence_that_cannot_be_recorded_at_once_is_not_lost() {
    let (node, expected) = with_truck().await;
    node.step_to(8).await;
    node.fake.script.lock().refuses_appends = true;
    node.close(Vec::new()).await;
    until(|| node.fake.script.lock().appends_refused > 0).await;
    node.fake.script.lock().refuses_appends = false;
    assert_eq!(node.silences().await, expected);
}

#[tokio::test]
async fn the_status_says_so_for_as_long_as_triage_is_over_a_slice_behind() {
    let (node, _) = with_truck().await;
    let lag = || node.fake.script.lock().triage.clone();
    node.step_to(8).await;
    node.fake.script.lock().refuses_appends = true;
    for _ in 0..2 {
        node.close(Vec::new()).await;
    }
    tokio::time::pause();
    tokio::time::timeout(Duration::from_secs(60), until(|| lag().problem.is_some())).await.unwrap();
    assert_eq!(lag().slices, 2);
    node.fake.script.lock().refuses_appends = false;
    let has_caught_up = || lag().problem.is_none() && lag().slices == 0;
    tokio::time::timeout(Duration::from_secs(60), until(has_caught_up)).await.unwrap();
}

#[tokio::test]
async fn the_feed_has_the_events_of_triage_only_for_those_who_ask() {
    let node = Node::open().await;
    node.drive("truck", (0..=3).chain(15..30));
    node.watch("truck", true).await;
    node.step(vec![started(FIRST, "a", Kind::Convoy)]).await;
    node.watch("a0", true).await;
    node.step_to(11).await;
    let read = async |query: &str| {
        let (mut found, mut after) = (Vec::new(), (FIRST - 1).to_string());
        while after != (FIRST + 11).to_string() {
            let page = json(node.get(&format!("/v1/alerts?after={after}&{query}")), 200).await;
            let describe = |it: &serde_json::Value| {
                let slice = it["slice"].as_i64().unwrap() - FIRST;
                format!(
                    "{slice}.{} {} {}",
                    it["index"],
                    it["type"].as_str().unwrap(),
                    it["priority"]
                )
            };
            found.extend(page["events"].as_array().unwrap().iter().map(describe));
            after = page["next"].as_str().unwrap().into();
        }
        found
    };
    let all = read("triage=true").await;
    assert_eq!(all[..3], ["0.0 group.started null", "0.1 alert.raised 21", "1.0 alert.ranked 101"]);
    assert_eq!(read("triage=true&limit=1").await, all);
    assert_eq!(read("").await, all[..1]);
    let silence = ["9.0 silence.started 100", "11.0 silence.ended 35"];
    assert_eq!(read("triage=true&vehicle=truck").await, silence);

    // A reader who asks gets a slice only whole.
    node.depose().await;
    node.close(vec![started(FIRST + 12, "b", Kind::Convoy)]).await;
    let next = async |query| {
        json(node.get(&format!("/v1/alerts?after={}&{query}", FIRST + 11)), 200).await
    };
    assert_eq!(next("").await["events"].as_array().unwrap().len(), 1);
    assert_eq!(next("triage=true").await["next"], (FIRST + 11).to_string());
    node.elect();
    let page = next("triage=true&wait=30").await;
    assert!(page["events"].as_array().unwrap().iter().any(|it| it["type"] == "alert.raised"));
}
