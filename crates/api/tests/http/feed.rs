use std::time::Duration;

use convoy_api::{Access, ApiConfig};
use convoy_client::{AlertPage, AlertQuery, ConnectArgs, GroupFold};
use convoy_core::*;
use convoy_service::ServiceError;
use convoy_service::wire::Cursor;
use serde_json::Value;

use crate::fake::{FIRST, Node, started};
use crate::reading::large;
use crate::{json, status, until};

/// Eight slices, some of them empty, with every sort of event and awkward IDs.
fn story(node: &Node) {
    let Event::Group(a) = started(FIRST, "a\n\"", Kind::Convoy) else { unreachable!() };
    let (joined, left) = (vec!["z".into()], vec!["a\n\"3".into()]);
    let change = GroupChange::Changed { joined, left, was: Kind::Convoy };
    let changed = GroupEvent { kind: Kind::Stationary, change, ..a.clone() };
    let ended = GroupEvent {
        change: GroupChange::Ended(convoy_core::Ending::Dispersed),
        ..changed.clone()
    };
    let detour = Event::Trip(TripEvent {
        vehicle: "t".into(),
        event_type: TripEventType::RouteStarted,
        since: FIRST,
        reason: "detour".into(),
        explanation: "1.4 km off".into(),
        place: a.place,
        origin: None,
    });
    let others = [("b", Kind::Stationary), ("c&é-.", Kind::Convoy), ("d", Kind::Crowd)];
    let others = others.map(|(name, kind)| started(FIRST, name, kind));
    node.fake.publish([vec![Event::Group(a)], others.into(), vec![detour]].concat());
    node.fake.publish(vec![Event::Group(changed)]);
    (0..4).for_each(|_| node.fake.publish(Vec::new()));
    node.fake.publish(vec![Event::Group(ended), started(FIRST + 6, "e", Kind::Convoy)]);
    node.fake.publish(Vec::new());
}

fn scanned(node: &Node) -> String {
    let mut lines = Vec::new();
    for slice in node.fake.script.lock().slices.values() {
        slice.write_lines(&Settings::default(), &mut lines);
    }
    String::from_utf8(lines).unwrap()
}

fn scanned_events(node: &Node) -> Vec<Value> {
    scanned(node).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn pages(node: &Node, query: &str) -> Vec<Value> {
    let mut pages = vec![json(node.get(&format!("/v1/alerts?{query}")), 200).await];
    loop {
        let next = pages.last().unwrap()["next"].as_str().unwrap();
        if next == (FIRST + 7).to_string() {
            return pages;
        }
        pages.push(json(node.get(&format!("/v1/alerts?{query}&after={next}")), 200).await);
    }
}

#[tokio::test]
async fn every_limit_and_filter_gives_each_event_once_in_order() {
    let node = Node::open().await;
    story(&node);
    type Wanted = fn(&Value) -> bool;
    let filters: [(&str, Wanted); 7] = [
        ("&part=0/2", |event| event["index"].as_u64().unwrap() % 2 == 0),
        ("&part=1/2", |event| event["index"].as_u64().unwrap() % 2 == 1),
        ("&part=1/3&type=group.started", |event| {
            event["index"].as_u64().unwrap() % 3 == 1 && event["type"] == "group.started"
        }),
        ("", |_| true),
        ("&kind=convoy", |event| event["kind"] == "convoy" || event["kind"].is_null()),
        ("&type=group.ended,route.started", |event| event["reason"].is_string()),
        ("&type=group.started&kind=crowd", |event| event["kind"] == "crowd"),
    ];
    for (filter, wanted) in filters {
        let expected: Vec<_> = scanned_events(&node).into_iter().filter(wanted).collect();
        for limit in 1..10 {
            let pages = pages(&node, &format!("limit={limit}{filter}")).await;
            let events = pages.iter().map(|page| page["events"].as_array().unwrap().clone());
            assert!(events.clone().all(|events| events.len() <= limit));
            assert_eq!(events.flatten().collect::<Vec<_>>(), expected, "{limit} {filter}");
        }
    }
}

#[tokio::test]
async fn warnings_go_only_to_readers_who_ask() {
    let node = Node::open().await;
    let id = GroupId { born: FIRST, vehicle: "w".into() };
    let warning =
        Event::Warning(Warning { id, vehicles: vec!["w".into()], place: Point::default() });
    node.fake.publish(vec![started(FIRST, "a", Kind::Convoy), warning.clone()]);
    node.fake.publish(vec![warning]);
    (0..6).for_each(|_| node.fake.publish(Vec::new()));
    let all = scanned_events(&node);
    for (query, expected) in [
        ("limit=1", &all[..1]),
        ("kind=convoy", &all[..1]),
        ("type=group.started", &all[..1]),
        ("limit=1&warnings=true", &all[..]),
        ("type=group.forming", &all[1..]),
    ] {
        let pages = pages(&node, query).await;
        let events = pages.iter().flat_map(|page| page["events"].as_array().unwrap());
        assert!(events.eq(expected), "{query}");
    }
}

#[tokio::test]
async fn the_client_gives_the_bytes_of_scan() {
    let node = Node::open().await;
    story(&node);
    let (client, mut query, mut lines) = (node.client(), AlertQuery::default(), Vec::new());
    loop {
        let page = client.alerts(&mut query, Duration::ZERO).await.unwrap();
        page.write_lines(&mut lines);
        if page.next.through() == page.published {
            break;
        }
    }
    assert_eq!(String::from_utf8(lines).unwrap(), scanned(&node));
}

#[tokio::test]
async fn a_long_page_is_compressed_on_request_and_has_the_same_bytes() {
    let node = Node::open().await;
    for (slice, count) in (FIRST..).zip([3_000, 1, 1_025]) {
        node.fake.publish(Vec::from_iter(
            (0..count).map(|group| started(slice, &format!("v{group:04}"), Kind::Convoy)),
        ));
    }
    let read = async |query: &str, codings: &str| {
        let request = node.get(&format!("/v1/alerts?{query}")).header("accept-encoding", codings);
        let response = request.send().await.unwrap();
        (response.headers().contains_key("content-encoding"), response.bytes().await.unwrap())
    };
    let from = |index| format!("after={FIRST}.{index}");
    for query in ["".into(), "limit=1500".into(), from(0), from(1), from(1024)] {
        let (plain, packed) = (read(&query, "gzip, zstd").await, read(&query, "zstd").await);
        assert!(!plain.0 && packed.0 && 4 * packed.1.len() < plain.1.len(), "{query}");
        assert!(zstd::decode_all(&packed.1[..]).unwrap() == plain.1, "{query}");
    }
    assert!(!read("kind=convoy", "zstd").await.0 && !read("limit=9", "zstd").await.0);

    let page = node.client().alerts(&mut AlertQuery::default(), Duration::ZERO).await.unwrap();
    assert!(page.events().eq(scanned(&node).lines()));
}

#[tokio::test]
async fn folding_pages_gives_the_groups_of_every_slice() {
    let node = Node::open().await;
    story(&node);
    let (mut fold, mut folded) = (GroupFold::new(FIRST - 1, Roster::default()), Vec::new());
    let mut after = Cursor::after_slice(FIRST - 1);
    while after.through() < FIRST + 7 {
        let response = node.get(&format!("/v1/alerts?limit=3&after={after}")).send().await.unwrap();
        let page = AlertPage::split(response.bytes().await.unwrap().into()).unwrap();
        after = page.next;
        let keep = |slice, roster: &Roster| {
            folded.push((slice, roster.clone()));
            Ok(())
        };
        fold.push(&page, keep).unwrap();
    }
    assert_eq!(folded.len(), 8);
    for (slice, got) in (FIRST..).zip(folded) {
        assert_eq!(got, node.client().groups(&Settings::default(), Some(slice)).await.unwrap());
    }

    let page = node.client().alerts(&mut AlertQuery::after_slice(FIRST), Duration::ZERO).await;
    let mut lacking_its_start = GroupFold::new(FIRST, Roster::default());
    assert!(lacking_its_start.push(&page.unwrap(), |_, _| Ok(())).is_err());
}

#[tokio::test]
async fn an_empty_slice_wakes_all_waiting_polls_with_one_call() {
    let node = Node::open().await;
    story(&node);
    let polls = (0..20).map(|_| tokio::spawn(json(node.get("/v1/alerts?after=now&wait=60"), 200)));
    let polls: Vec<_> = polls.collect();
    let metrics = async || node.get("/metrics").send().await.unwrap().text().await.unwrap();
    while !metrics().await.contains("convoy_feed_readers 20") {}
    assert!(node.fake.script.lock().feed_calls < 20);
    node.fake.publish(Vec::new());
    let expected = serde_json::json!({
        "events": [],
        "next": (FIRST + 8).to_string(),
        "published": FIRST + 8,
        "published_slice_end": "2026-06-01T08:01:30Z",
    });
    for poll in polls {
        assert_eq!(poll.await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_reader_from_now_has_caught_up_even_on_a_node_that_is_behind() {
    let node = Node::open().await;
    story(&node);
    node.fake.script.lock().feed_lag = 3;
    let page = json(node.get("/v1/alerts?after=now"), 200).await;
    assert_eq!(page["next"], (FIRST + 7).to_string());
    assert_eq!(page["published"], FIRST + 7);
}

#[tokio::test]
async fn a_node_that_is_behind_leaves_the_cursor_alone() {
    let node = Node::open().await;
    for cursor in [format!("{FIRST}.2"), format!("{}", FIRST + 5), format!("{}.0", FIRST + 5)] {
        let page = json(node.get(&format!("/v1/alerts?after={cursor}&wait=0.01")), 200).await;
        assert_eq!(page["next"], cursor);
    }
}

#[tokio::test]
async fn a_bad_cursor_is_refused_although_the_other_one_is_good() {
    let node = Node::open().await;
    for accept in ["application/json", "text/event-stream"] {
        for (after, last_id) in [("garbage", "0"), ("0", "garbage")] {
            let request = node.get(&format!("/v1/alerts?after={after}")).header("accept", accept);
            assert_eq!(status(request.header("last-event-id", last_id)).await, 400);
        }
    }
}

#[tokio::test]
async fn a_stream_resumes_after_its_last_event_id_and_ends_with_the_server() {
    let node = Node::open().await;
    story(&node);
    let request = node.get("/v1/alerts?after=now&limit=2").header("accept", "text/event-stream");
    let mut response = request.header("last-event-id", format!("{FIRST}.1")).send().await.unwrap();
    node.fake.publish(vec![started(FIRST + 8, "f", Kind::Convoy)]);
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await.unwrap() {
        bytes.extend(chunk);
        if String::from_utf8_lossy(&bytes).contains(&format!("published\nid: {}\n", FIRST + 8)) {
            node.stop.cancel();
        }
    }
    let text = String::from_utf8(bytes).unwrap();
    let events: Vec<_> = text.split("\n\n").filter(|event| event.starts_with("id:")).collect();
    let scanned = scanned(&node);
    let lines = scanned.lines().zip(scanned_events(&node)).skip(2);
    let frame =
        |(line, it): (_, Value)| format!("id: {}.{}\ndata: {line}", it["slice"], it["index"]);
    assert_eq!(events, lines.map(frame).collect::<Vec<_>>());
    assert!(text.contains("event: problem"));
}

#[tokio::test]
async fn a_follower_of_several_nodes_does_not_wait_for_a_stuck_one() {
    let (stuck, failing, well) = (Node::open().await, Node::open().await, Node::open().await);
    stuck.fake.script.lock().feed_hangs = true;
    failing.fake.script.lock().failure = Some(ServiceError::Unavailable("cut off".into()));
    story(&well);
    let client = ConnectArgs::of_urls([&stuck.url, &failing.url, &well.url]).connect().unwrap();
    let page = client.alerts(&mut AlertQuery::after_slice(FIRST), Duration::from_secs(60)).await;
    assert_eq!(page.unwrap().events().len(), 1);
}

#[tokio::test]
async fn refuses_bad_queries_deleted_history_and_too_many_readers() {
    let mut config = ApiConfig::new("node-0".into(), Access::Loopback);
    config.limits.followers_max = 1;
    let node = Node::start(config, None).await;
    story(&node);
    let huge = format!("after={}", i64::MAX);
    for query in
        ["after=x", "after=1.", &huge, "wait=NaN", "wait=61", "limit=0", "kind=x", "kinds=x"]
    {
        json(node.get(&format!("/v1/alerts?{query}")), 400).await;
    }
    node.fake.script.lock().retained_from = FIRST + 4;
    json(node.get(&format!("/v1/alerts?after={FIRST}")), 404).await;

    node.fake.script.lock().feed_calls = 0;
    let waiting = tokio::spawn(status(node.get("/v1/alerts?after=now&wait=60")));
    until(|| node.fake.script.lock().feed_calls > 0).await;
    json(node.get("/v1/alerts"), 429).await;
    waiting.abort();
    while status(node.get("/v1/alerts")).await != 200 {}
}

#[tokio::test]
async fn a_stream_tells_of_a_passing_trouble_in_an_event_and_of_a_lasting_one_by_its_status() {
    let node = Node::open().await;
    story(&node);
    let stream =
        |query| node.get(&format!("/v1/alerts?{query}")).header("accept", "text/event-stream");
    for trouble in [ServiceError::Unavailable, ServiceError::Overloaded].map(|it| it("why".into()))
    {
        node.fake.script.lock().failure = Some(trouble.clone());
        let response = stream("").send().await.unwrap();
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        let data =
            format!(r#"{{"error":"{trouble}","code":{}}}"#, serde_json::json!(trouble.code()));
        let expected = format!("retry: 1000\n\nevent: problem\ndata: {data}\n\n");
        assert_eq!(response.text().await.unwrap(), expected);
        assert!(matches!(status(node.get("/v1/alerts")).await, 429 | 503));
    }
    // A client takes the `id` that holds at the end of each block, and there is none on a new connection.
    let resumed = || stream("").header("last-event-id", FIRST.to_string()).send();
    let refused = resumed().await.unwrap().text().await.unwrap();
    assert!(refused.starts_with(&format!("retry: 1000\nid: {FIRST}\n\n")), "{refused}");
    node.fake.script.lock().failure = None;
    let opening = resumed().await.unwrap().chunk().await.unwrap().unwrap();
    assert!(opening.starts_with(format!("retry: 500\nid: {FIRST}\n\n").as_bytes()));
    node.fake.script.lock().retained_from = FIRST + 4;
    json(stream("after=1"), 404).await;
    json(stream("after=x"), 400).await;
}

#[tokio::test]
async fn events_longer_than_a_block_pass_through_a_filter_whole() {
    let node = Node::open().await;
    let sizes = [("a", 5), ("b", 3_000), ("c", 3_000), ("d", 5), ("e", 1_100), ("f", 5)];
    let kinds = [Kind::Crowd, Kind::Convoy].into_iter().cycle();
    node.fake.publish(Vec::from_iter(
        sizes.iter().zip(kinds).map(|(&(name, size), kind)| large(FIRST, name, kind, size)),
    ));
    for kind in ["crowd", "convoy"] {
        let expected = scanned_events(&node).into_iter().filter(|event| event["kind"] == kind);
        let page = json(node.get(&format!("/v1/alerts?kind={kind}")), 200).await;
        assert!(page["events"].as_array().unwrap().iter().cloned().eq(expected));
    }
}

#[tokio::test]
async fn a_stalled_reader_lets_go_of_its_slice_and_resumes_in_mid_event() {
    let node = Node::open().await;
    node.fake.publish(vec![large(FIRST, "a", Kind::Crowd, 200_000)]);
    let expected = node.get("/v1/alerts").send().await.unwrap().bytes().await.unwrap();
    let stalled = node.get("/v1/alerts").send().await.unwrap();
    // It takes the whole cache.
    node.fake.publish(vec![large(FIRST + 1, "b", Kind::Crowd, 900_000)]);
    assert_eq!(status(node.get(&format!("/v1/alerts?after={FIRST}"))).await, 200);
    tokio::time::sleep(Duration::from_secs(4)).await;
    let calls = node.fake.script.lock().feed_calls;
    assert!(stalled.bytes().await.unwrap() == expected);
    assert!(node.fake.script.lock().feed_calls > calls, "it has kept the slice");
}

/// Whether the last three of 100 slices are read in time, while readers hang from an earlier one on.
async fn is_answered_beside_stuck_readers(from: i64, local_from: Option<i64>) -> bool {
    let node = Node::open().await;
    node.fake.script.lock().local_from = local_from.map(|it| FIRST + it);
    (0..100).for_each(|_| node.fake.publish(Vec::new()));
    let read = |after: i64, seconds| {
        let request = node.get(&format!("/v1/alerts?after={}", FIRST + after));
        tokio::spawn(request.timeout(Duration::from_secs(seconds)).send())
    };
    read(98, 20).await.unwrap().unwrap();
    node.fake.script.lock().feed_hangs = true;
    let _old = [0, 1, 2, 3].map(|after| read(from + after, 60));
    read(from + 4, 1).await.unwrap().unwrap_err();
    node.fake.script.lock().feed_hangs = false;
    read(96, 20).await.unwrap().is_ok_and(|it| it.status() == 200)
}

#[tokio::test]
async fn readers_that_hang_in_old_slices_take_no_turn_from_those_of_new_ones() {
    assert!(is_answered_beside_stuck_readers(0, None).await);
}

#[tokio::test]
async fn readers_that_hang_in_the_store_hold_up_no_other_however_short_history_local_is() {
    assert!(is_answered_beside_stuck_readers(60, Some(70)).await);
}

#[tokio::test]
async fn the_accept_header_is_read_by_its_weights() {
    let node = Node::open().await;
    story(&node);
    let (page, stream) = ("application/json", "text/event-stream");
    for (accept, given) in [
        ("application/json, text/event-stream", page),
        ("text/event-stream;q=0.1, application/json", page),
        ("text/event-stream;q=0, */*", page),
        ("text/event-stream;q=0.1, application/json; charset=utf-8", page),
        ("*/*", page),
        ("text/*", page),
        ("text/html", page),
        ("text/event-stream, application/json", stream),
        ("application/json;q=0.5, text/event-stream", stream),
        ("*/*, text/event-stream", stream),
        ("Text/Event-Stream", stream),
        ("text/event-stream; charset=utf-8", stream),
    ] {
        let answer = node.get("/v1/alerts").header("accept", accept).send().await.unwrap();
        assert_eq!(answer.headers()["content-type"], given, "{accept}");
    }
}
