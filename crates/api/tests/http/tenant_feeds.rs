//! Each tenant's feed and webhook, against the service's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::{
    Ending, Event, GroupChange, GroupEvent, GroupId, Kind, Point, Roster, Slice, Vehicle,
};
use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::access::with_tokens;
use crate::fake::{FIRST, Node, started};
use crate::json;
use crate::tenants::{PATIENCE, other_node, tenant};

const TENANTS: [&str; 3] = ["a", "b", "c"];

/// Four groups in turn start, change and end, each with vehicles of its own.
fn random_slice(random: &mut StdRng, slice: Slice, roster: &Roster) -> Vec<Event> {
    let event = |site| {
        let kind = *[Kind::Convoy, Kind::Stationary, Kind::Crowd].choose(random).unwrap();
        let guests = (0..6).map(|it| format!("{}::{site}-{it}", TENANTS[it % 3]));
        let guests = guests.filter(|_| random.random_bool(0.35));
        let all = (0..5).map(|it| format!("{site}-{it}")).chain(guests);
        let now = BTreeSet::from_iter(all.map(Vehicle::from));
        let (vehicle, mut size) = (now.first().unwrap().clone(), now.len());
        let (id, change) = match roster.groups.iter().find(|it| it.0.vehicle == vehicle) {
            _ if random.random_bool(0.4) => return None,
            None => {
                let (vehicles, from) = (Vec::from_iter(now), Vec::new());
                (
                    GroupId { born: slice, vehicle },
                    GroupChange::Started { vehicles, from, suspect: false },
                )
            }
            Some((id, group)) if random.random_bool(0.1) => {
                size = group.vehicles.len();
                (id.clone(), GroupChange::Ended(Ending::Dispersed))
            }
            Some((id, group)) => {
                let before = BTreeSet::from_iter(group.vehicles.clone());
                let [joined, left] = [&now - &before, &before - &now].map(Vec::from_iter);
                (id.clone(), GroupChange::Changed { joined, left, was: group.kind })
            }
        };
        // Its place tells a group in every feed, whatever its ID is there.
        let place = Point::from_degrees(f64::from(site), (id.born - FIRST) as f64);
        Some(Event::Group(GroupEvent { id, kind, size: size as u32, place, change }))
    };
    (0..4).filter_map(event).collect()
}

async fn feed(
    node: &Node,
    token: &str,
    triage: bool,
    (mut after, last): (Slice, Slice),
) -> Vec<Value> {
    let mut events = Vec::new();
    while after < last {
        let request = node.get(&format!("/v1/alerts?triage={triage}&wait=30&after={after}"));
        let page = json(request.bearer_auth(token), 200).await;
        events.extend_from_slice(page["events"].as_array().unwrap());
        let next = page["next"].as_str().unwrap().parse().unwrap();
        assert!(std::mem::replace(&mut after, next) < next, "the feed has stopped");
    }
    events
}

/// After each slice, by their places, the groups that have members with a prefix: those, and whether it is an alert.
fn fold(
    events: &[Value],
    prefix: &str,
    last: Slice,
) -> Vec<BTreeMap<String, (BTreeSet<String>, bool)>> {
    let (mut ids, mut groups) = (BTreeMap::new(), BTreeMap::<_, (BTreeSet<_>, _)>::new());
    let after = |slice| {
        let mut ended = Vec::new();
        for event in events.iter().filter(|it| it["slice"] == slice) {
            let names = |key: &str| {
                let all = event[key].as_array().into_iter().flatten();
                BTreeSet::from_iter(
                    all.filter_map(|it| Some(it.as_str()?.strip_prefix(prefix)?.to_owned())),
                )
            };
            let place = format!("{} {}", event["lat"], event["lon"]);
            let known = ids.insert(place.clone(), &event["id"]);
            assert_eq!(
                known,
                (event["type"] != "group.started").then_some(&event["id"]),
                "{event}"
            );
            let (members, is_alert) = groups.entry(place.clone()).or_default();
            match event["type"].as_str().unwrap() {
                "group.started" => *members = names("vehicles"),
                "group.changed" => *members = &(&*members - &names("left")) | &names("joined"),
                "group.ended" => ended.push(place),
                "alert.raised" => *is_alert = true,
                "alert.closed" => assert!(std::mem::take(is_alert), "{event}"),
                _ => assert!(*is_alert, "{event}"),
            }
        }
        ended.iter().for_each(|it| assert!(!groups.remove(it).unwrap().1, "{it} stays an alert"));
        let shown = groups.clone().into_iter();
        shown.filter(|(_, it)| !it.0.is_empty() || (it.1 && prefix.is_empty())).collect()
    };
    (FIRST..=last).map(after).collect()
}

#[tokio::test]
async fn each_tenant_knows_after_every_slice_what_the_service_knows_of_its_vehicles() {
    for seed in 0..4 {
        let (mut node, [.., admin]) = with_tokens().await;
        let admin =
            crate::tenants::issue(&node, &admin, json!({"name": "all", "scopes": ["admin"]})).await;
        let (mut random, mut roster, last) =
            (StdRng::seed_from_u64(seed), Roster::default(), FIRST + 59);
        for slice in FIRST..=last {
            let events = random_slice(&mut random, slice, &roster);
            assert!(events.iter().all(|it| roster.follow(it)));
            node.fake.publish(events);
            if (slice - FIRST) % 20 == 0 {
                feed(&node, &admin, true, (slice - 1, slice)).await;
                node.duties.abort();
                node = other_node(&node.fake).await;
            }
        }
        let whole = feed(&node, &admin, true, (FIRST - 1, last)).await;
        for name in TENANTS {
            let token = tenant(&node, &admin, name).await;
            let mut own = feed(&node, &token, true, (FIRST - 1, last)).await;
            let expected = fold(&whole, &format!("{name}::"), last);
            for (slice, both) in fold(&own, "", last).iter().zip(&expected).enumerate() {
                assert_eq!(both.0, both.1, "seed {seed}, tenant {name}, slice {slice}");
            }
            let after = random.random_range(FIRST..last);
            own.retain(|it| it["slice"].as_i64() > Some(after) && it["size"].is_number());
            assert_eq!(feed(&node, &token, false, (after, last)).await, own);
        }
    }
}

#[tokio::test]
async fn a_tenants_webhook_gets_past_lost_files_of_groups_and_assessments() {
    let (node, [.., admin]) = with_tokens().await;
    for slice in FIRST..FIRST + 4 {
        node.fake.publish(vec![started(slice, &format!("a::{slice}"), Kind::Convoy)]);
    }
    feed(&node, &admin, true, (FIRST - 1, FIRST + 3)).await;
    node.fake.script.lock().lost_groups = FIRST..FIRST + 2;
    node.fake.script.lock().lost_assessments = 2..3;
    let (taken, mut messages) = tokio::sync::mpsc::unbounded_channel();
    let receive = async move |axum::Json(body): axum::Json<Value>| taken.send(body).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let new = json!({"url": format!("http://{}", listener.local_addr().unwrap()), "after": FIRST.to_string()});
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
    json(node.request(Method::PUT, "/v1/tenant-webhooks/a").bearer_auth(&admin).json(&new), 200)
        .await;
    let caught_up = async {
        loop {
            let hook =
                json(node.get("/v1/tenant-webhooks").bearer_auth(&admin), 200).await["webhooks"][0]
                    .take();
            if hook["lag_slices"] == 0 {
                return hook;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    assert_ne!(timeout(PATIENCE, caught_up).await.unwrap()["lost_slices"], 0);
    let messages = Vec::from_iter(std::iter::from_fn(|| messages.try_recv().ok()));
    assert_eq!(messages.iter().filter(|it| it["type"] == "group.started").count(), 3);
    assert_eq!(messages.last().unwrap()["type"], "alert.raised");
}

#[tokio::test]
async fn new_alerts_reach_feeds_and_webhooks_while_the_hours_first_file_is_in_a_dead_store() {
    let (old, [.., admin]) = with_tokens().await;
    let admin =
        crate::tenants::issue(&old, &admin, json!({"name": "all", "scopes": ["admin"]})).await;
    let (token, head) = (tenant(&old, &admin, "a").await, FIRST + 30);
    let Event::Group(group) = started(FIRST, "x", Kind::Convoy) else { unreachable!() };
    old.fake.publish(vec![Event::Group(group.clone())]);
    (FIRST..head).for_each(|_| old.fake.publish(Vec::new()));
    feed(&old, &admin, true, (FIRST - 1, head)).await;
    old.duties.abort();
    old.fake.script.lock().stored_assessments = (1, FIRST);

    let node = other_node(&old.fake).await;
    let (taken, mut messages) = tokio::sync::mpsc::unbounded_channel();
    let receive = async move |axum::Json(body): axum::Json<Value>| _ = taken.send(body);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let new = json!({"url": format!("http://{}", listener.local_addr().unwrap())});
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
    let hook = node.request(Method::PUT, "/v1/webhooks/pager").bearer_auth(&admin).json(&new);
    assert!(crate::status(hook).await < 300);
    let change =
        GroupChange::Changed { joined: vec!["a::1".into()], left: Vec::new(), was: group.kind };
    let joined = Event::Group(GroupEvent { change, size: group.size + 1, ..group });
    node.fake.publish(vec![joined, started(head + 1, "y", Kind::Convoy)]);
    for (token, triage) in [(&token, false), (&admin, true)] {
        assert!(!feed(&node, token, triage, (head, head + 1)).await.is_empty());
    }
    let message = timeout(PATIENCE, messages.recv()).await.unwrap().unwrap();
    assert_eq!(message["data"]["slice"], head + 1);
}

/// A change of the group that [`started`] has made of `name` in the first slice.
fn then(name: &str, kind: Kind, size: u32, change: GroupChange) -> Event {
    let Event::Group(group) = started(FIRST, name, kind) else { unreachable!() };
    Event::Group(GroupEvent { size, change, ..group })
}

/// The vehicle `a::guest` joins or leaves such a group.
fn guest(name: &str, kind: Kind, joins: bool) -> Event {
    let [joined, left] = [joins, !joins].map(|it| Vec::from_iter(it.then(|| "a::guest".into())));
    then(name, kind, 5 + u32::from(joins), GroupChange::Changed { joined, left, was: kind })
}

#[tokio::test]
async fn a_tenants_webhook_gets_the_end_of_a_group_that_has_parked_even_after_a_failover() {
    use Kind::{Convoy, Stationary};
    let (node, [.., admin]) = with_tokens().await;
    let (taken, mut messages) = tokio::sync::mpsc::unbounded_channel();
    let receive = async move |axum::Json(body): axum::Json<Value>| _ = taken.send(body);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let new = json!({"url": format!("http://{}", listener.local_addr().unwrap())});
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
    json(node.request(Method::PUT, "/v1/tenant-webhooks/a").bearer_auth(&admin).json(&new), 200)
        .await;
    let parks = |name, size| {
        then(
            name,
            Stationary,
            size,
            GroupChange::Changed { joined: Vec::new(), left: Vec::new(), was: Convoy },
        )
    };
    let ends = |name| then(name, Stationary, 5, GroupChange::Ended(Ending::Dispersed));
    let groups = [("a::depot", Stationary), ("a::own", Convoy), ("mixed", Convoy)];
    node.fake.publish(groups.map(|(name, kind)| started(FIRST, name, kind)).into());
    node.fake.publish(vec![guest("mixed", Convoy, true)]);
    node.fake.publish(vec![parks("a::own", 5), parks("mixed", 6)]);
    let is_saved = async {
        let list = || json(node.get("/v1/tenant-webhooks").bearer_auth(&admin), 200);
        while list().await["webhooks"][0]["lag_slices"] != 0 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, is_saved).await.unwrap();
    node.duties.abort();
    let _successor = other_node(&node.fake).await;
    node.fake.publish(vec![ends("a::depot"), ends("a::own"), guest("mixed", Stationary, false)]);
    node.fake.publish(vec![started(FIRST + 4, "a::last", Convoy)]);
    let mut told = Vec::new();
    loop {
        let event = timeout(PATIENCE, messages.recv()).await.unwrap().unwrap()["data"].take();
        if event["slice"] == FIRST + 4 {
            break;
        }
        told.extend(event["size"].is_number().then_some(event));
    }
    let types = Vec::from_iter(told.iter().map(|it| &it["type"]));
    assert_eq!(types, ["group.started", "group.started", "group.ended", "group.changed"]);
    assert_eq!([&told[0]["id"], &told[1]["id"]], [&told[2]["id"], &told[3]["id"]]);
}

/// What a tenant is told of a vehicle's return to a group that it left long before triage began.
async fn return_after_triage_began(retained_from: Slice) -> Value {
    let (node, [.., admin]) = with_tokens().await;
    let last = FIRST + 200;
    node.fake.publish(vec![started(FIRST, "x", Kind::Convoy)]);
    [true, false].into_iter().for_each(|it| node.fake.publish(vec![guest("x", Kind::Convoy, it)]));
    (FIRST + 3..last).for_each(|_| node.fake.publish(Vec::new()));
    node.fake.publish(vec![guest("x", Kind::Convoy, true)]);
    node.fake.script.lock().retained_from = retained_from;
    feed(&node, &tenant(&node, &admin, "a").await, true, (last - 1, last)).await[0]["type"].take()
}

#[tokio::test]
async fn a_group_that_a_tenant_left_before_triage_began_does_not_start_again() {
    assert_eq!(return_after_triage_began(FIRST).await, "group.changed");
}

#[tokio::test]
#[should_panic(expected = "N241")]
async fn open_n241_nor_does_it_if_triage_cannot_read_back_to_that() {
    assert_eq!(return_after_triage_began(FIRST + 100).await, "group.changed", "N241");
}
