//! Tenants, and the tokens that are made on a running cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use convoy_api::tokens::List;
use convoy_api::{Access, ApiConfig};
use convoy_core::{Ending, Event, GroupChange, GroupEvent, GroupId, Kind, Point, Vehicle};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::access::with_tokens;
use crate::fake::{FIRST, Fake, NOW_MS, Node};
use crate::{json, status};

pub const PATIENCE: Duration = Duration::from_secs(30);

pub async fn issue(node: &Node, admin: &str, new: Value) -> String {
    let made =
        json(node.request(Method::POST, "/v1/tokens").bearer_auth(admin).json(&new), 200).await;
    made["token"].as_str().unwrap().into()
}

pub async fn tenant(node: &Node, admin: &str, name: &str) -> String {
    let scopes = ["ingest", "dispatch"];
    issue(node, admin, json!({"name": name, "scopes": scopes, "tenant": name, "adopt": true})).await
}

pub async fn other_node(fake: &Arc<Fake>) -> Node {
    Node::over(
        fake.clone(),
        ApiConfig::new("n".into(), Access::Tokens(List::new(Vec::new()))),
        None,
    )
    .await
}

async fn text(request: RequestBuilder) -> String {
    request.send().await.unwrap().text().await.unwrap()
}

fn ids(text: &str) -> Vec<Vehicle> {
    text.split_whitespace().map(Into::into).collect()
}

/// A rival's convoy, which one of Bee's trucks joins. It ends in the third slice.
fn story() -> [Vec<Event>; 3] {
    let id = GroupId { born: FIRST, vehicle: "a-secret::SECRET0".into() };
    let vehicles =
        ids("a-secret::SECRET0 a-secret::SECRET1 a-secret::truck beeSECRET bees::SECRET");
    let changes = [
        (5, GroupChange::Started { vehicles, from: Vec::new(), suspect: false }),
        (
            6,
            GroupChange::Changed {
                joined: ids("bee::truck c::SECRET"),
                left: ids("beeSECRET"),
                was: Kind::Convoy,
            },
        ),
        (6, GroupChange::Ended(Ending::Merged(GroupId { born: 1, vehicle: "SECRET".into() }))),
    ];
    let (kind, place) = (Kind::Convoy, Point::from_degrees(52.0, 13.0));
    changes.map(|(size, change)| {
        vec![Event::Group(GroupEvent { id: id.clone(), kind, size, place, change })]
    })
}

#[tokio::test]
async fn no_route_shows_a_tenant_anything_of_another() {
    let (node, [.., admin]) = with_tokens().await;
    let (rival, bee) =
        (tenant(&node, &admin, "a-secret").await, tenant(&node, &admin, "bee").await);
    for (token, vehicle, lat, cargo) in [
        (&rival, "SECRET0", 41.5, "SECRET"),
        (&rival, "truck", 41.5, "SECRET"),
        (&bee, "truck", 52.5, "honey"),
    ] {
        let post =
            |path, body| json(node.request(Method::POST, path).bearer_auth(token).json(&body), 200);
        let fix = |time, lat| json!({"vehicle": vehicle, "time": time, "lat": lat, "lon": 13});
        post("/v1/positions", json!([fix(NOW_MS, json!(lat)), fix(NOW_MS, json!(cargo))])).await;
        let saved =
            post("/v1/tags", json!([{"vehicle": vehicle, "cargo": cargo, "watched": true}])).await;
        assert!(token != &bee || saved == json!({"rows": 1, "tagged": 1, "watched": 1}), "{saved}");
    }
    for (token, plan) in [(&rival, "SECRET"), (&bee, "run")] {
        let request = node.request(Method::PUT, &format!("/v1/plans/{plan}")).bearer_auth(token);
        assert_eq!(status(request.json(&json!({"vehicles": ["truck"], "note": plan}))).await, 204);
    }
    let ring = json!([[[12, 51], [14, 51], [13, 54], [12, 51]]]);
    let zone = node.request(Method::PUT, "/v1/zones/SECRET").bearer_auth(&admin);
    assert!(status(zone.json(&json!({"type": "Polygon", "coordinates": ring}))).await < 300);
    story().into_iter().for_each(|events| node.fake.publish(events));
    let triaged = format!("/v1/alerts?triage=true&wait=30&after={}", FIRST + 1);
    assert!(text(node.get(&triaged).bearer_auth(&bee)).await.contains("alert.closed"));

    let (document, mut open) = (json(node.get("/v1/openapi.json"), 200).await, BTreeSet::new());
    let (incident, mut seen) = (format!("{FIRST}-a-secret::SECRET0"), String::new());
    let action = node.request(Method::POST, &format!("/v1/incidents/{incident}/actions"));
    assert!(status(action.bearer_auth(&admin).json(&json!({"note": "SECRET"}))).await < 300);
    let listed = json(node.get("/v1/incidents").bearer_auth(&bee), 200).await;
    let alias = listed["incidents"][0]["id"].as_str().unwrap();
    let of_console = "pulse status nodes map settings rules-version alias/{id} replay/{id} vehicle/id-{id} track/id-{id}";
    let mut paths = document["paths"].as_object().unwrap().clone();
    paths.extend(of_console.split(' ').map(|it| (format!("/console/{it}"), json!({"get": 0}))));
    for (path, operations) in &paths {
        for method in operations.as_object().unwrap().keys().map(|it| it.to_uppercase()) {
            let tries = [
                ("truck", ""),
                ("a-secret::truck", ""),
                (&incident, ""),
                (alias, ""),
                (alias, "?format=csv"),
                ("truck", "?triage=true"),
            ];
            for (id, query) in tries
                .into_iter()
                .chain([("truck", "?vehicle={id}"), ("a-secret::truck", "?vehicle={id}")])
            {
                let url = format!("{path}{query}").replace("{id}", id);
                let answer = node
                    .request(method.parse().unwrap(), &url)
                    .bearer_auth(&bee)
                    .send()
                    .await
                    .unwrap();
                open.extend((answer.status() != 403).then_some(path.as_str()));
                let said =
                    format!("{:?} {}", answer.headers().clone(), answer.text().await.unwrap());
                let said = said.replace(&format!(r#""vehicle":"{id}""#), "");
                assert!(
                    !said.to_lowercase().contains("secret") && !said.contains("41.5"),
                    "{url}: {said}"
                );
                seen += &said;
            }
        }
    }
    assert!(
        [
            "\ntruck,,honey,true",
            "52.5",
            "group.started",
            r#""members":["truck"]"#,
            r#""note":"run""#
        ]
        .iter()
        .all(|it| seen.contains(it)),
        "{seen}"
    );
    let confined = "/healthz /readyz /v1/alerts /v1/destinations /v1/export /v1/osmand /v1/positions \
        /v1/positions/stream /v1/refusals /v1/tags /v1/traccar /v1/vehicles/{id} /v1/whoami \
        /v1/groups /v1/incidents /v1/incidents/{id} /v1/incidents/{id}/tracks /v1/search /v1/vehicles \
        /v1/plans /v1/plans/{name} /console/pulse /console/map /console/settings \
        /console/rules-version /console/replay/{id} /console/vehicle/id-{id} /console/track/id-{id}";
    assert_eq!(open, confined.split(' ').collect());
    let whole = text(node.get("/v1/export").bearer_auth(&admin)).await;
    assert!(whole.contains("a-secret::truck,") && whole.contains("bee::truck,"), "{whole}");
}

#[tokio::test]
async fn a_tenant_hears_of_a_group_from_when_it_joins_and_how_many_strangers_are_in_it() {
    let (node, [.., admin]) = with_tokens().await;
    let bee = tenant(&node, &admin, "bee").await;
    story().into_iter().for_each(|events| node.fake.publish(events));
    let events = json(node.get("/v1/alerts").bearer_auth(&bee), 200).await["events"].take();
    let told = |at: usize| {
        json!(["type", "vehicles", "size", "strangers", "index"].map(|it| &events[at][it]))
    };
    assert_eq!(told(0), json!(["group.started", ["truck"], 6, 5, 0]));
    assert_eq!(told(1), json!(["group.ended", null, 6, 5, 0]));
    assert_eq!(events[0]["id"], events[1]["id"]);
    let elsewhere = other_node(&node.fake).await.get(&format!("/v1/alerts?after={}", FIRST + 1));
    assert_eq!(json(elsewhere.bearer_auth(&bee), 200).await["events"], json!([events[1]]));
}

#[tokio::test]
async fn no_filter_tells_a_tenant_of_strangers_and_its_incident_ends_when_it_leaves() {
    let (node, [.., admin]) = with_tokens().await;
    let (bee, idle) = (tenant(&node, &admin, "bee").await, tenant(&node, &admin, "be").await);
    let tags = json!([{"vehicle": "c::SECRET", "cargo": "gold"}, {"vehicle": "bee::truck", "cargo": "honey"}]);
    json(node.request(Method::POST, "/v1/tags").bearer_auth(&admin).json(&tags), 200).await;
    story().into_iter().take(2).for_each(|events| node.fake.publish(events));
    let get = async |path: &str| json(node.get(path).bearer_auth(&bee), 200).await;
    let group = get("/v1/groups").await["groups"][0].take();
    assert!(group["vehicles"] == json!(["truck"]) && group["strangers"] == 5, "{group}");
    for list in ["/v1/search", "/v1/incidents"] {
        let filters = [
            ("vehicle=truck", 1),
            ("vehicle=secret", 0),
            ("tag=cargo:honey", 1),
            ("tag=cargo:gold", 0),
        ];
        for (filter, count) in filters {
            let found = get(&format!("{list}?{filter}")).await;
            assert_eq!(found["incidents"].as_array().unwrap().len(), count, "{list}?{filter}");
        }
        assert_eq!(json(node.get(list).bearer_auth(&idle), 200).await["incidents"], json!([]));
    }
    let page = format!("/v1/incidents/{}", group["id"].as_str().unwrap());
    assert_eq!(status(node.get(&page).bearer_auth(&idle)).await, 404);

    let [Event::Group(started)] = &story()[0][..] else { unreachable!() };
    for (size, left, lat) in [(5, "bee::truck", 52.1), (4, "c::SECRET", 41.5)] {
        let change =
            GroupChange::Changed { joined: Vec::new(), left: ids(left), was: Kind::Convoy };
        let place = Point::from_degrees(lat, 13.0);
        node.fake.publish(vec![Event::Group(GroupEvent {
            size,
            place,
            change,
            ..started.clone()
        })]);
    }
    let found = get("/v1/search?member=truck").await["incidents"][0].take();
    assert!(
        found["ended"].is_string() && found["lat"] == 52.1 && found["strangers"] == 5,
        "{found}"
    );
    let timeline = get(&page).await["timeline"].take();
    let sizes = Vec::from_iter(timeline.as_array().unwrap().iter().map(|it| &it["what"]["size"]));
    assert_eq!(json!(sizes), json!([6, 5, null]));
}

#[tokio::test]
async fn the_services_watches_take_none_of_the_tenants_room() {
    let (node, [.., admin]) = with_tokens().await;
    let rows = String::from_iter((0..75_000).map(|it| format!("t{}::{it},true\n", it % 40)));
    for (token, rows) in [(&admin, &*rows), (&tenant(&node, &admin, "bee").await, "1,true\n")] {
        let watch = node.post("/v1/tags", "text/csv", format!("vehicle,watched\n{rows}"));
        json(watch.bearer_auth(token), 200).await;
    }
}

#[tokio::test]
async fn a_tenant_at_its_quotas_leaves_room_for_another() {
    let (node, [.., admin]) = with_tokens().await;
    let (hog, bee) = (tenant(&node, &admin, "hog").await, tenant(&node, &admin, "bee").await);
    let mut streams = Vec::new();
    for _ in 0..16 {
        let request =
            node.get("/v1/alerts").bearer_auth(&hog).header("accept", "text/event-stream");
        streams.push(request.send().await.unwrap());
    }
    let watch = |token, numbers: std::ops::Range<u32>| {
        let rows =
            Vec::from_iter(numbers.map(|it| json!({"vehicle": it.to_string(), "watched": true})));
        status(node.request(Method::POST, "/v1/tags").bearer_auth(token).json(&rows))
    };
    let plan = |token, name: u32| {
        let vehicles = Vec::from_iter((0..100).map(|it| format!("{name}-{it}")));
        let request = node.request(Method::PUT, &format!("/v1/plans/{name}")).bearer_auth(token);
        status(request.json(&json!({"vehicles": vehicles})))
    };
    assert_eq!(watch(&hog, 0..2_000).await, 200);
    for name in 0..20 {
        assert_eq!(plan(&hog, name).await, 204);
    }
    for (token, expected) in [(&hog, [429, 409, 409]), (&bee, [200, 200, 204])] {
        let read = status(node.get("/v1/alerts").bearer_auth(token)).await;
        assert_eq!([read, watch(token, 2_000..2_001).await, plan(token, 20).await], expected);
    }
    let mut held = 2_000;
    while held < 73_000 {
        let count = ((74_999 - held) / 8).min(2_000).min(73_000 - held);
        let rows = String::from_iter((0..count).map(|it| format!("{it},true\n")));
        let many = node.post("/v1/tags", "text/csv", format!("vehicle,watched\n{rows}"));
        json(many.bearer_auth(tenant(&node, &admin, &format!("t{held}")).await), 200).await;
        held += count;
    }
    assert_eq!([watch(&bee, 0..1_000).await, watch(&bee, 0..200).await], [409, 200]);
    let wide = node.request(Method::PUT, "/v1/plans/all").json(&json!({"tag": "watched"}));
    assert_eq!(status(wide.bearer_auth(&bee)).await, 400);
}

#[tokio::test]
async fn a_plan_of_the_services_is_not_a_tenants_whatever_its_name() {
    let (node, [.., admin]) = with_tokens().await;
    let bee = tenant(&node, &admin, "bee").await;
    let plan = |method, token, name: &str| {
        let request = node.request(method, &format!("/v1/plans/{name}")).bearer_auth(token);
        status(request.json(&json!({"vehicles": [name]})))
    };
    let list = |token| json(node.get("/v1/plans").bearer_auth(token), 200);
    assert_eq!(plan(Method::PUT, &admin, "bee::truck").await, 204);
    let before = list(&admin).await;
    assert_eq!(list(&bee).await, json!({"plans": {}}));
    assert_eq!(plan(Method::DELETE, &bee, "truck").await, 404);
    assert_eq!(plan(Method::PUT, &bee, "truck").await, 409);
    for method in [Method::PUT, Method::PUT, Method::DELETE] {
        assert_eq!(plan(method, &bee, "van").await, 204);
    }
    assert_eq!(list(&admin).await, before);
}

#[tokio::test]
async fn a_tenant_changes_only_the_tags_that_the_service_has_not_set() {
    let (node, [.., admin]) = with_tokens().await;
    let (bee, other) = (tenant(&node, &admin, "bee").await, other_node(&node.fake).await);
    let [copper, none] = ["copper", ""].map(Value::from);
    for (field, on, off) in [
        ("watched", &json!(true), &json!(false)),
        ("cargo", &copper, &none),
        ("owner", &copper, &none),
    ] {
        let set = |node: &Node, token, vehicle, value| {
            let request = node.request(Method::POST, "/v1/tags").bearer_auth(token);
            status(request.json(&json!([{"vehicle": vehicle, field: value}])))
        };
        let by_tenant = |value| set(&other, &bee, "truck", value);
        let by_service = |value| set(&node, &admin, "bee::truck", value);
        assert_eq!([by_tenant(on).await, by_tenant(off).await], [200, 200]);
        assert_eq!([by_service(on).await, by_tenant(on).await], [200, 200]);
        assert_eq!(by_tenant(off).await, 409, "{field}");
        assert!(text(node.get("/v1/tags").bearer_auth(&admin)).await.contains("bee::truck"));
        assert_eq!([by_service(off).await, by_tenant(on).await, by_tenant(off).await], [200; 3]);
    }
}

#[tokio::test]
async fn the_log_is_told_which_entries_are_a_tenants_and_which_are_revocations() {
    let (node, [.., admin]) = with_tokens().await;
    let tags = node.post("/v1/tags", "text/csv", "vehicle,cargo\ntruck,honey\n");
    json(tags.bearer_auth(tenant(&node, &admin, "bee").await), 200).await;
    status(node.request(Method::DELETE, "/v1/tokens/bee").bearer_auth(&admin)).await;
    let entries = node.fake.script.lock().ledgers[&convoy_service::Ledger::Actions].clone();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| &it.key)), ["", "tenant/bee", "revocation"]);
}

#[tokio::test]
async fn a_node_with_a_fast_clock_deletes_no_token_and_accepts_its_new_ones() {
    let (node, [.., admin]) = with_tokens().await;
    // Each new token looks at those whose hashes follow its own, and these come last.
    let keys = [("fe", NOW_MS - 3_600_000), ("ff", NOW_MS + 3_600_000)].map(|(end, expires_ms)| {
        let (sha256, expires) = ("ff".repeat(31) + end, convoy_core::time::rfc3339(expires_ms));
        let entry = json!({"name": "a", "scopes": ["read"], "sha256": sha256, "expires": expires});
        let (key, value) = (format!("token/{sha256}"), entry.to_string().into());
        let record = convoy_service::Record { key: key.clone(), version: 1, value };
        node.fake.script.lock().records.insert(key.clone(), record);
        key
    });
    let new = json!({"name": "b", "scopes": ["read"], "expires_in_s": 60});
    let made = json(node.request(Method::POST, "/v1/tokens").bearer_auth(admin).json(&new), 200);
    let made = made.await;
    assert_eq!(keys.map(|it| node.fake.script.lock().records.contains_key(&it)), [false, true]);
    let token = made["token"].as_str().unwrap();
    assert_eq!(status(node.get("/v1/whoami").bearer_auth(token)).await, 200);
}

#[tokio::test]
#[should_panic(expected = "N139")]
async fn open_n139_a_token_from_a_node_with_a_fast_clock_lasts_only_as_long_as_was_asked() {
    let (node, [.., admin]) = with_tokens().await;
    let true_ms = jiff::Timestamp::now().as_millisecond() - 86_400_000;
    node.fake.script.lock().elapsed_ms = true_ms - NOW_MS;
    let new = json!({"name": "b", "scopes": ["read"], "expires_in_s": 60});
    let made = json(node.request(Method::POST, "/v1/tokens").bearer_auth(admin).json(&new), 200);
    let expires: jiff::Timestamp = made.await["expires"].as_str().unwrap().parse().unwrap();
    assert!(expires.as_millisecond() <= true_ms + 60_000, "N139");
}

#[tokio::test]
async fn a_node_that_has_slept_takes_no_token_that_was_revoked_meanwhile() {
    let (node, [.., admin]) = with_tokens().await;
    let (revoked, kept) = (tenant(&node, &admin, "bee").await, tenant(&node, &admin, "wasp").await);
    let sleeper = other_node(&node.fake).await;
    let ask = |token| status(sleeper.get("/v1/whoami").bearer_auth(token));
    assert_eq!([ask(&revoked).await, ask(&kept).await], [200, 200]);
    assert_eq!(
        status(node.request(Method::DELETE, "/v1/tokens/bee").bearer_auth(&admin)).await,
        204
    );
    node.fake.script.lock().elapsed_ms += 25_000;
    assert_eq!([ask(&revoked).await, ask(&kept).await], [401, 200]);
}

#[tokio::test]
async fn revoking_a_name_does_not_succeed_while_a_folders_token_has_it() {
    let (node, [_, of_folder, _, admin]) = with_tokens().await;
    let issued = issue(&node, &admin, json!({"name": "read", "scopes": ["read"]})).await;
    for expected in [409, 404] {
        let revoke = node.request(Method::DELETE, "/v1/tokens/read").bearer_auth(&admin);
        let refusal = json(revoke, expected).await.to_string();
        assert!(refusal.contains("convoy keys --revoke"), "{refusal}");
        assert_eq!(status(node.get("/v1/whoami").bearer_auth(&issued)).await, 401);
        assert_eq!(status(node.get("/v1/whoami").bearer_auth(&of_folder)).await, 200);
    }
}

#[tokio::test]
async fn an_id_that_leaves_no_room_for_its_tenant_costs_only_its_row() {
    let (node, [.., admin]) = with_tokens().await;
    let rows = ["x".repeat(124), "y".repeat(123)]
        .map(|id| json!({"vehicle": id, "time": NOW_MS, "lat": 1, "lon": 2}));
    let request = node.request(Method::POST, "/v1/positions").json(&rows);
    let answer = json(request.bearer_auth(tenant(&node, &admin, "bee").await), 200).await;
    assert!(answer["saved"] == 1 && answer["refused"][0]["index"] == 0, "{answer}");
}

#[tokio::test]
async fn a_token_holds_on_every_node_until_it_is_revoked_or_expires_and_then_its_streams_end() {
    let (node, [.., admin]) = with_tokens().await;
    let (other, mut streams) = (other_node(&node.fake).await, Vec::new());
    for (name, life) in [("ana", None), ("ben", Some(4))] {
        let token =
            issue(&node, &admin, json!({"name": name, "scopes": ["read"], "expires_in_s": life}))
                .await;
        let request =
            other.get("/v1/alerts").bearer_auth(&token).header("accept", "text/event-stream");
        streams.push((request.send().await.unwrap().error_for_status().unwrap(), token));
    }
    assert_eq!(
        status(node.request(Method::DELETE, "/v1/tokens/ana").bearer_auth(&admin)).await,
        204
    );
    for (stream, token) in streams {
        timeout(PATIENCE, stream.bytes()).await.unwrap().unwrap_err();
        assert_eq!(status(other.get("/v1/whoami").bearer_auth(&token)).await, 401);
    }
}

#[tokio::test]
async fn a_known_token_outlasts_an_outage_of_the_records_and_an_unknown_one_may_be_tried_again() {
    let (node, [.., admin]) = with_tokens().await;
    let token = issue(&node, &admin, json!({"name": "prometheus", "scopes": ["metrics"]})).await;
    node.fake.script.lock().stalled = Some("token");
    assert_eq!(status(other_node(&node.fake).await.get("/metrics").bearer_auth(&token)).await, 503);
    assert_eq!(status(node.get("/metrics").bearer_auth(&token)).await, 200);
    assert_eq!(status(node.get("/v1/export").bearer_auth(&token)).await, 403);
}

#[tokio::test]
async fn a_node_whose_last_read_failed_long_ago_refuses_a_token_that_was_revoked_since() {
    let (node, [.., admin]) = with_tokens().await;
    let token = issue(&node, &admin, json!({"name": "ana", "scopes": ["ingest"]})).await;
    let other = other_node(&node.fake).await;
    let ask = || status(other.get("/v1/whoami").bearer_auth(&token));
    let idle = async || {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(10)).await;
        tokio::time::resume();
    };
    assert_eq!(ask().await, 200);
    node.fake.script.lock().stalled = Some("token");
    idle().await;
    assert_eq!(ask().await, 503);
    idle().await;
    node.fake.script.lock().stalled = None;
    let revoke = node.request(Method::DELETE, "/v1/tokens/ana").bearer_auth(&admin);
    assert_eq!(status(revoke).await, 204);
    idle().await;
    node.fake.script.lock().stalled = Some("token");
    let before = node.fake.script.lock().calls_stalled;
    let slow_read = async {
        crate::until(|| node.fake.script.lock().calls_stalled > before).await;
        sleep(Duration::from_millis(10)).await;
        node.fake.script.lock().stalled = None;
    };
    assert_eq!(tokio::join!(ask(), slow_read).0, 401);
}

/// What a node that knew a token, and is cut off, answers 10 s after its revocation.
async fn answer_to_a_revoked_token(was_cut_off_meanwhile: bool) -> u16 {
    let (node, [.., admin]) = with_tokens().await;
    let token = issue(&node, &admin, json!({"name": "ana", "scopes": ["admin"]})).await;
    let ask = || status(node.get("/v1/whoami").bearer_auth(&token));
    assert_eq!(ask().await, 200);
    {
        // As another node revokes it.
        let mut script = node.fake.script.lock();
        script.records.retain(|key, _| !key.starts_with("token/"));
        let head = convoy_service::Record { key: "tokens".into(), version: 99, value: "1".into() };
        script.records.insert(head.key.clone(), head);
        script.stalled = was_cut_off_meanwhile.then_some("token");
    }
    tokio::time::pause();
    sleep(Duration::from_secs(10)).await;
    tokio::time::resume();
    node.fake.script.lock().stalled = Some("token");
    ask().await
}

#[tokio::test]
async fn an_idle_node_hears_of_a_revocation_that_comes_before_an_outage() {
    assert_eq!(answer_to_a_revoked_token(false).await, 503);
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_a_token_that_is_revoked_meanwhile() {
    assert_eq!(answer_to_a_revoked_token(true).await, 503);
}

#[tokio::test]
async fn a_node_that_is_cut_off_ends_streams_takes_the_folders_tokens_and_recovers() {
    let (node, [.., admin]) = with_tokens().await;
    let token = issue(&node, &admin, json!({"name": "ana", "scopes": ["read"]})).await;
    let ask = |token| status(node.get("/v1/whoami").bearer_auth(token));
    let stream = node.get("/v1/alerts").bearer_auth(&token).header("accept", "text/event-stream");
    let stream = stream.send().await.unwrap();
    for (stalled, seconds, answer) in
        [(Some("token"), 5, 200), (Some("token"), 10, 503), (None, 3, 200)]
    {
        node.fake.script.lock().stalled = stalled;
        tokio::time::pause();
        sleep(Duration::from_secs(seconds)).await;
        tokio::time::resume();
        assert_eq!([ask(&token).await, ask(&admin).await], [answer, 200]);
    }
    timeout(PATIENCE, stream.bytes()).await.unwrap().unwrap_err();
}

#[tokio::test]
async fn a_node_that_is_cut_off_tells_an_event_stream_to_come_back() {
    let (node, [.., admin]) = with_tokens().await;
    let token = issue(&node, &admin, json!({"name": "ana", "scopes": ["read"]})).await;
    let follow =
        |token| node.get("/v1/alerts").bearer_auth(token).header("accept", "text/event-stream");
    assert_eq!(status(follow("unknown")).await, 401);
    node.fake.script.lock().stalled = Some("token");
    tokio::time::pause();
    sleep(Duration::from_secs(15)).await;
    tokio::time::resume();
    let stream = follow(&token).send().await.unwrap();
    assert_eq!(stream.status(), 200);
    let text = timeout(PATIENCE, stream.text()).await.unwrap().unwrap();
    assert!(text.starts_with("retry: 1000\n\nevent: problem\n"), "{text}");
    assert_eq!(text.matches("data:").count(), 1, "{text}");
}

#[tokio::test]
async fn a_dead_endpoint_delays_no_other_tenant_and_catches_up_after_a_failover() {
    let ((node, [.., admin]), (taken, mut messages)) =
        (with_tokens().await, mpsc::unbounded_channel());
    let (mend, is_mended) = tokio::sync::watch::channel(false);
    let receive = async move |uri: axum::http::Uri, axum::Json(body): axum::Json<Value>| {
        if uri.path() == "/c" && !*is_mended.borrow() {
            return StatusCode::BAD_GATEWAY;
        }
        taken.send(format!("{} {}", uri.path(), body["type"].as_str().unwrap())).unwrap();
        StatusCode::OK
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
    for name in ["bee", "c"] {
        let request =
            node.request(Method::PUT, &format!("/v1/tenant-webhooks/{name}")).bearer_auth(&admin);
        json(request.json(&json!({"url": format!("http://{address}/{name}")})), 200).await;
    }
    story().into_iter().for_each(|events| node.fake.publish(events));
    let mut expect = async |name| {
        for event in ["group.started", "alert.raised", "group.ended", "alert.closed"] {
            assert_eq!(
                timeout(PATIENCE, messages.recv()).await.unwrap().unwrap(),
                format!("/{name} {event}")
            );
        }
    };
    expect("bee").await;
    let is_saved = async || {
        let list = json(node.get("/v1/tenant-webhooks").bearer_auth(&admin), 200).await;
        list["webhooks"][0]["lag_slices"] == 0 && list["webhooks"][1]["problem"].is_string()
    };
    timeout(PATIENCE, async {
        while !is_saved().await {
            sleep(PATIENCE / 300).await
        }
    })
    .await
    .unwrap();
    node.duties.abort();
    crate::until(|| node.duties.is_finished()).await;
    mend.send_replace(true);
    let _successor = other_node(&node.fake).await;
    expect("c").await;
}

#[tokio::test]
async fn a_session_that_names_no_issuer_ends_with_its_provider_and_other_tokens_stay() {
    let (node, [.., admin]) = with_tokens().await;
    let new = json!({"name": "ana", "scopes": ["read"], "expires_in_s": 600});
    let (session, token) =
        (issue(&node, &admin, new.clone()).await, issue(&node, &admin, new).await);
    {
        // As release 0.6.0 has left it.
        let mut script = node.fake.script.lock();
        let entry = &mut script.ledgers.get_mut(&convoy_service::Ledger::Actions).unwrap()[0];
        let made = convoy_api::Change::read(entry).unwrap();
        let signed_in = json!(convoy_api::Change { what: "person.signed-in".into(), ..made });
        entry.value = format!("\x02{signed_in}").into();
        let value =
            json!({"issuer": "https://login.example", "client_id": "c", "roles": {"a": "read"}})
                .to_string()
                .into();
        script.records.insert(
            "sign-in".into(),
            convoy_service::Record { key: "sign-in".into(), version: 1, value },
        );
    }
    assert_eq!(status(node.request(Method::DELETE, "/v1/sign-in").bearer_auth(&admin)).await, 204);
    let ask = |token| status(node.get("/v1/whoami").bearer_auth(token));
    assert_eq!([ask(session).await, ask(token).await], [401, 200]);
}

#[tokio::test]
async fn only_the_services_destination_for_a_tenants_vehicle_is_firm() {
    let (node, [.., admin]) = with_tokens().await;
    let bee = tenant(&node, &admin, "bee").await;
    for (token, vehicle, is_firm) in
        [(&admin, "bee::truck", true), (&bee, "truck", false), (&admin, "truck", false)]
    {
        let request = node.request(Method::POST, "/v1/destinations").bearer_auth(token);
        let body = json!([{"vehicle": vehicle, "lat": 52, "lon": 13, "firm": !is_firm}]);
        assert_eq!(status(request.json(&body)).await, 200);
        assert_eq!(node.fake.script.lock().route_inputs.pop().unwrap().is_firm(), is_firm);
    }
}

#[tokio::test]
async fn a_tenant_still_sees_its_plan_after_the_service_has_edited_it_but_no_secret() {
    let (node, [.., admin]) = with_tokens().await;
    let bee = tenant(&node, &admin, "bee").await;
    let plan = |method, token, name, body| {
        status(node.request(method, &format!("/v1/plans/{name}")).bearer_auth(token).json(body))
    };
    let own = json!({"vehicles": ["truck"]});
    let edited = json!({
        "vehicles": ["bee::truck", "SECRET"], "note": "SECRET", "stop_s_max": 300,
        "route": {"type": "LineString", "coordinates": [[13, 52], [14, 52]]},
    });
    assert_eq!(plan(Method::PUT, &bee, "run", &own).await, 204);
    for _ in 0..2 {
        assert_eq!(plan(Method::PUT, &admin, "bee::run", &edited).await, 204);
    }
    let seen = json(node.get("/v1/plans").bearer_auth(&bee), 200).await["plans"]["run"].take();
    let fields = ["vehicles", "stop_s_max", "note", "route"].map(|it| &seen[it]);
    assert_eq!(json!(fields), json!([["truck"], 300, "", null]));
    for method in [Method::PUT, Method::DELETE] {
        assert_eq!(plan(method, &bee, "run", &own).await, 409);
    }
    assert_eq!(plan(Method::DELETE, &admin, "bee::run", &own).await, 204);
    assert_eq!(plan(Method::PUT, &admin, "bee::run", &edited).await, 204);
    assert_eq!(json(node.get("/v1/plans").bearer_auth(&bee), 200).await, json!({"plans": {}}));
}

#[tokio::test]
async fn the_log_tells_whose_a_plan_without_an_author_is() {
    let (node, [.., admin]) = with_tokens().await;
    let former = tenant(&node, &admin, "bee").await;
    for (token, name) in
        [(&former, "own"), (&former, "edited"), (&admin, "bee::edited"), (&admin, "bee::secret")]
    {
        let vehicle = if token == &admin { "bee::truck" } else { "truck" };
        let request = node.request(Method::PUT, &format!("/v1/plans/{name}")).bearer_auth(token);
        assert_eq!(status(request.json(&json!({"vehicles": [vehicle]}))).await, 204);
    }
    status(node.request(Method::DELETE, "/v1/tokens/bee").bearer_auth(&admin)).await;
    let bee = issue(
        &node,
        &admin,
        json!({"name": "new", "scopes": ["dispatch"], "tenant": "bee", "adopt": true}),
    )
    .await;
    for plan in
        node.fake.script.lock().records.values_mut().filter(|it| it.key.starts_with("plan/"))
    {
        // Release 0.6.0 lacked the last field.
        plan.value.truncate(plan.value.len() - 1);
    }
    let delete = |node: &Node, name| {
        status(node.request(Method::DELETE, &format!("/v1/plans/{name}")).bearer_auth(&bee))
    };
    let lose_log = |is_lost: bool| {
        node.fake.script.lock().unreadable = is_lost.then_some(convoy_service::Ledger::Actions);
    };
    lose_log(true);
    let upgraded = other_node(&node.fake).await;
    assert_eq!(delete(&upgraded, "secret").await, 503);
    lose_log(false);
    assert_eq!(delete(&upgraded, "secret").await, 404);
    lose_log(true);
    let next = other_node(&node.fake).await;
    assert_eq!([delete(&next, "edited").await, delete(&next, "own").await], [409, 204]);
}

#[tokio::test]
async fn a_plan_that_no_drive_could_keep_to_is_refused() {
    let node = Node::open().await;
    for plan in [
        json!({"vehicles": ["a"], "route": {"type": "LineString", "coordinates": [[13, 52], [13, 52]]}}),
        json!({"vehicles": ["a"], "secure_zones": ["yard"], "forbidden_zones": ["yard"]}),
    ] {
        assert_eq!(status(node.request(Method::PUT, "/v1/plans/a").json(&plan)).await, 400);
    }
}

#[tokio::test]
#[should_panic(expected = "S5")]
async fn open_s5_a_tenant_does_not_learn_when_the_group_that_it_joins_began() {
    let (node, [.., admin]) = with_tokens().await;
    let bee = tenant(&node, &admin, "bee").await;
    story().into_iter().for_each(|events| node.fake.publish(events));
    let events = json(node.get("/v1/alerts").bearer_auth(&bee), 200).await["events"].take();
    assert!(!events[0]["id"].as_str().unwrap().starts_with(&FIRST.to_string()), "S5");
}

#[tokio::test]
async fn a_new_tenant_gets_the_vehicles_that_have_its_prefix_only_if_it_is_to_adopt_them() {
    let (node, [ingest, .., admin]) = with_tokens().await;
    let fix = node.get("/v1/osmand?id=bee::truck&lat=52.5&lon=13.4");
    assert_eq!(status(fix.bearer_auth(ingest)).await, 200);
    let plainly = |tenant: &str| {
        let new = json!({"name": "office", "scopes": ["read"], "tenant": tenant});
        node.request(Method::POST, "/v1/tokens").bearer_auth(&admin).json(&new)
    };
    assert!(json(plainly("bee"), 409).await.to_string().contains("bee::truck"));
    assert_eq!(status(plainly("be")).await, 200);

    let export = node.get("/v1/export").bearer_auth(tenant(&node, &admin, "bee").await);
    assert!(text(export).await.contains("truck"));
    assert_eq!(status(plainly("bee")).await, 200);
}

#[tokio::test]
async fn a_tenants_export_says_if_retention_has_cut_into_its_window() {
    let (node, [.., admin]) = with_tokens().await;
    let bee = tenant(&node, &admin, "bee").await;
    node.fake.script.lock().retained_from_ms = Some(NOW_MS);
    for (from_ms, is_cut) in [(NOW_MS - 1, true), (NOW_MS, false)] {
        let export = node.get(&format!("/v1/export?from={from_ms}")).bearer_auth(&bee);
        let answer = export.send().await.unwrap();
        assert_eq!(answer.headers().contains_key("convoy-retained-from"), is_cut);
    }
}
