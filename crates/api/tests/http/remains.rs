//! A reader that goes on past a lost file still gets all that other files hold.

use convoy_core::{Ending, Event, GroupChange, GroupEvent, Kind, Slice};
use convoy_service::wire::{Cursor, WAY_ON};
use convoy_service::{Ledger, SECOND_VERSION, VersionChange};
use serde_json::Value;

use crate::fake::{FIRST, Node, started};

const LAST: Slice = FIRST + 16;

/// A watched truck goes silent among slices 6 to 14, in which one convoy ends and another starts.
async fn scene() -> Node {
    let node = Node::open().await;
    node.fake.script.lock().versions.push(VersionChange { from_slice: 0, version: SECOND_VERSION });
    node.drive("truck", 0..=3);
    node.watch("truck", true).await;
    let Event::Group(early) = started(FIRST, "early", Kind::Convoy) else { unreachable!() };
    node.step(vec![Event::Group(early.clone())]).await;
    node.step_to(6).await;
    let change = GroupChange::Ended(Ending::Dispersed);
    node.step(vec![Event::Group(GroupEvent { change, ..early })]).await;
    node.step(vec![started(FIRST + 8, "late", Kind::Convoy)]).await;
    node.step_to(LAST - FIRST).await;
    node
}

/// Follows the feed as the Kafka bridge does. Returns each event's type and ID, and the count of refusals.
async fn follow(node: &Node, limit: usize) -> (Vec<String>, usize) {
    let (mut cursor, mut events, mut refusals) = (Cursor::after_slice(0), Vec::new(), 0);
    while cursor.through() < LAST {
        let path = format!("/v1/alerts?triage=true&limit={limit}&after={cursor}");
        let page: Value = node.get(&path).send().await.unwrap().json().await.unwrap();
        let next = match page["error"].as_str() {
            Some(refusal) => {
                refusals += 1;
                refusal.rsplit_once(WAY_ON).expect(refusal).1
            }
            None => page["next"].as_str().unwrap(),
        };
        assert_ne!(next, cursor.to_string(), "{page}");
        cursor = next.parse().unwrap();
        let name = |it: &Value| format!("{} {}", it["type"], it["id"]).replace('"', "");
        events.extend(page["events"].as_array().into_iter().flatten().map(name));
    }
    events.sort();
    (events, refusals)
}

#[tokio::test]
async fn a_lost_file_of_events_costs_none_of_triages() {
    let node = scene().await;
    let (whole, _) = follow(&node, 100).await;
    assert!(whole.iter().any(|it| it.starts_with("silence.started")), "{whole:?}");
    node.fake.script.lock().lost_events = FIRST + 6..FIRST + 15;
    node.fake.script.lock().lost_groups = FIRST + 6..FIRST + 14;
    for limit in [1, 100] {
        let uncached = Node::over(node.fake.clone(), Node::open_config(), None).await;
        assert_eq!(follow(&uncached, limit).await, (whole.clone(), 1));
    }
}

#[tokio::test]
async fn a_lost_file_of_assessments_costs_no_event_of_detection() {
    let node = scene().await;
    let entered = node.fake.script.lock().ledgers[&Ledger::Assessments].len() as u64;
    node.fake.script.lock().lost_assessments = 1..entered + 1;
    let expected = [
        format!("group.ended {FIRST}-early0"),
        format!("group.started {FIRST}-early0"),
        format!("group.started {}-late0", FIRST + 8),
    ];
    let (events, refusals) = follow(&node, 100).await;
    assert_eq!(events, expected);
    assert!(refusals > 0);
}
