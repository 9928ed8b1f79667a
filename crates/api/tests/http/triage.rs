//! What triage raises, through failovers and faults.

use std::time::Duration;

use convoy_api::{Access, ApiConfig};
use convoy_core::{Event, Fix, Kind, Point, Settings, Slice};
use convoy_service::{Ledger, Service};
use serde_json::json;

use crate::fake::{FIRST, Node, started};
use crate::{json, until};

impl Node {
    /// The version of the record that triage writes last in a round.
    pub fn rounds(&self) -> u64 {
        self.fake.script.lock().records.get("lookout-from").map_or(0, |it| it.version)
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
        let before = self.rounds();
        self.close(events).await;
        let round = until(|| self.rounds() > before);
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
        until(|| self.rounds() > 0).await;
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

    /// Leaves the duties to a new node, and waits until that has looked at the latest slice.
    pub async fn fail_over(&self) {
        self.duties.abort();
        until(|| self.duties.is_finished()).await;
        let (before, config) = (self.rounds(), ApiConfig::new("node-1".into(), Access::Loopback));
        Self::over(self.fake.clone(), config, None).await;
        until(|| self.rounds() > before).await;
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
async fn the_status_says_so_for_as_long_as_triage_has_stopped() {
    let (node, _) = with_truck().await;
    let is_stopped = || node.fake.script.lock().triage_stopped.is_some();
    node.step_to(8).await;
    node.fake.script.lock().refuses_appends = true;
    for _ in 0..5 {
        node.close(Vec::new()).await;
    }
    tokio::time::pause();
    tokio::time::timeout(Duration::from_secs(60), until(is_stopped)).await.unwrap();
    node.fake.script.lock().refuses_appends = false;
    tokio::time::timeout(Duration::from_secs(60), until(|| !is_stopped())).await.unwrap();
}
