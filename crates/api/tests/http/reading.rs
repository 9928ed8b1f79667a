use convoy_core::{Event, Fix, GroupChange, Kind, Millis, Point, Slice};
use convoy_service::Order;
use convoy_service::wire::GroupsPage;
use futures::TryStreamExt;

use crate::fake::{FIRST, NOW_MS, Node, started};
use crate::json;

#[tokio::test]
async fn pages_of_groups_stay_on_one_slice() {
    let node = Node::open().await;
    let kinds = [("a&.", Kind::Convoy), ("b", Kind::Crowd), ("c", Kind::Convoy)];
    node.fake.publish(kinds.map(|(name, kind)| started(FIRST, name, kind)).into());
    let first = json(node.get("/v1/groups?limit=1&kind=convoy"), 200).await;
    assert_eq!(first["groups"][0]["id"], format!("{FIRST}-a&.0"));
    node.fake.publish(vec![started(FIRST + 1, "d", Kind::Convoy)]);

    let next = format!("/v1/groups?limit=1&kind=convoy&after={}", first["next"].as_str().unwrap());
    let second = json(node.get(&next), 200).await;
    assert_eq!(second["groups"][0]["id"], format!("{FIRST}-c0"));
    assert_eq!((&second["total"], &second["next"]), (&2.into(), &().into()));
    assert_eq!(json(node.get("/v1/groups"), 200).await["total"], 4);
    assert_eq!(json(node.get("/v1/groups?slice_end=2026-06-01T08:00:10Z"), 200).await["total"], 3);
    json(node.get(&format!("{next}&slice_end=2026-06-01T08:00:20Z")), 400).await;
    json(node.get("/v1/groups?slice_end=2026-06-01T08:00:11Z"), 400).await;
    json(node.get("/v1/groups?slice_end=2026-06-01T09:00:00Z"), 404).await;
}

/// The start of a group whose vehicles have IDs of 128 bytes.
pub fn large(born: Slice, name: &str, kind: Kind, size: u32) -> Event {
    let Event::Group(mut event) = started(born, name, kind) else { unreachable!() };
    let vehicles = (0..size).map(|member| format!("{name}\"{member:0126}").into()).collect();
    (event.size, event.change) =
        (size, GroupChange::Started { vehicles, from: Vec::new(), suspect: false });
    Event::Group(event)
}

#[tokio::test]
async fn a_page_of_groups_is_made_while_it_is_sent() {
    let node = Node::open().await;
    let small = (0..300).map(|group| started(FIRST, &format!("b{group:03}"), Kind::Convoy));
    node.fake.publish([large(FIRST, "a", Kind::Crowd, 150_000)].into_iter().chain(small).collect());
    let stalled = node.get("/v1/groups").send().await.unwrap();
    assert_eq!(stalled.content_length(), None);
    // Its roster leaves the cache.
    for _ in 0..2 {
        node.fake.publish(Vec::new());
        json(node.get("/v1/groups?kind=convoy"), 200).await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let bytes = stalled.bytes().await.unwrap();
    let page: GroupsPage = serde_json::from_slice(&bytes).unwrap();
    assert!(serde_json::to_vec(&page).unwrap() == bytes);
    let (_, roster) = convoy_service::Service::groups(&*node.fake, Some(FIRST)).await.unwrap();
    let listed = page.groups.iter().map(|group| &group.vehicles);
    assert!(listed.eq(roster.groups.values().map(|group| &group.vehicles)));
    assert_eq!((page.slice, page.total, page.next), (FIRST, 301, None));
}

#[tokio::test]
async fn an_export_is_whole_or_fails() {
    let node = Node::open().await;
    let fix = Fix::new(NOW_MS - 1500, Point::from_degrees(52.5, 13.4));
    node.fake.script.lock().saved.push(b"a,0", &fix, NOW_MS).unwrap();
    let saved = node.fake.script.lock().saved.clone();
    let binary = async |from_ms, until_ms| {
        node.client().export(from_ms, until_ms).await?.try_collect::<Vec<_>>().await
    };
    let csv = async || node.get("/v1/export").send().await?.error_for_status()?.text().await;

    assert_eq!(binary(Millis::MIN, Millis::MAX).await.unwrap(), [saved]);
    assert_eq!(binary(0, NOW_MS).await.unwrap(), []);
    let text = csv().await.unwrap();
    assert!(text.starts_with("vehicle,time,lat,lon,received"), "{text}");
    assert!(text.lines().nth(1).unwrap().starts_with("\"a,0\","), "{text}");

    node.fake.script.lock().export_breaks = true;
    assert!(csv().await.is_err());
    let impatient = node.client().with_patience(std::time::Duration::ZERO);
    assert!(
        async { impatient.export(0, Millis::MAX).await?.try_collect::<Vec<_>>().await }
            .await
            .is_err()
    );
}

/// N462.
#[tokio::test]
async fn a_fix_that_expires_while_an_export_opens_is_not_there_twice() {
    let node = Node::open().await;
    let fix = Fix::new(NOW_MS, Point { lat_e7: 1, lon_e7: 1 });
    node.fake.script.lock().saved.push(b"truck", &fix, NOW_MS).unwrap();
    node.fake.script.lock().is_repeated_and_expiring = true;
    for rows in [0, 1] {
        let text = node.get("/v1/export?late=true").send().await.unwrap().text().await.unwrap();
        assert_eq!(text.matches("truck").count(), rows, "{text}");
    }
}

#[tokio::test]
async fn a_fifth_export_is_refused_until_one_ends() {
    let node = Node::open().await;
    node.fake.script.lock().export_hangs = true;
    let mut open = Vec::new();
    for _ in 0..4 {
        open.push(node.get("/v1/export").send().await.unwrap().error_for_status().unwrap());
    }
    json(node.get("/v1/export"), 429).await;
    open.pop();
    while node.get("/v1/export").send().await.unwrap().status() != 200 {}
}

#[tokio::test]
async fn orders_reach_the_service() {
    let node = Node::open().await;
    node.client().order(&Order::Retain { seconds: 60 }).await.unwrap();
    json(node.post("/v1/admin", "application/json", r#"{"retain":{}}"#), 400).await;
    assert!(node.client().order(&Order::Retain { seconds: u64::MAX }).await.is_err());
    assert!(matches!(node.fake.script.lock().orders[..], [Order::Retain { seconds: 60 }]));
}

#[tokio::test]
async fn the_example_rules_and_dashboard_use_only_metrics_that_exist() {
    let node = Node::open().await;
    json(node.get("/v1/alerts?limit=0"), 400).await;
    let metrics = node.get("/metrics").send().await.unwrap().text().await.unwrap();
    assert!(metrics.contains(r#"convoy_http_requests_total{route="/v1/alerts",code="400"} 1"#));
    assert!(metrics.contains("convoy_cluster_close_to_alert_seconds 0.25"));
    let rules = include_str!("../../../../deploy/prometheus/rules.yml");
    let dashboard = include_str!("../../../../deploy/grafana/convoy.json");
    let is_gap = |letter: char| !letter.is_alphanumeric() && letter != '_';
    let words = rules.split(is_gap).chain(dashboard.split(is_gap));
    for name in words.filter(|word| word.starts_with("convoy_")) {
        assert!(metrics.contains(&format!("\n{name}")), "{name}");
    }
}
