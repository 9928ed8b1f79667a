//! Requests that trackers, and those who check links to them, write a little differently.

use reqwest::Method;
use serde_json::json;
use tokio::io::AsyncReadExt;

use crate::access::with_tokens;
use crate::fake::Node;
use crate::{json, status};

const QUERY: &str = "id=a0&lat=52.5&lon=13.4";

#[tokio::test]
async fn head_saves_nothing() {
    let node = Node::open().await;
    for path in ["/v1/osmand", "/v1/osmand/", "/v1/osmand/token"] {
        assert_eq!(status(node.request(Method::HEAD, &format!("{path}?{QUERY}"))).await, 405);
    }
    assert!(node.fake.script.lock().saved.fixes.is_empty());
}

#[tokio::test]
async fn a_path_may_end_in_a_slash() {
    let (node, [token, ..]) = with_tokens().await;
    for path in [format!("/v1/osmand/?token={token}&"), format!("/v1/osmand/{token}/?")] {
        assert_eq!(json(node.get(&format!("{path}{QUERY}")), 200).await["saved"], 1);
    }
    json(node.get(&format!("/v1/osmand/?{QUERY}")), 401).await;
    json(node.post(&format!("/v1/traccar/?token={token}"), "application/json", "{}"), 200).await;
    assert!(json(node.get("/v1/osmnad"), 404).await["error"].is_string());
}

#[tokio::test]
async fn of_two_vehicles_the_query_may_choose_one() {
    let node = Node::open().await;
    let path = format!("/v1/osmand?{QUERY}&deviceid=b0");
    let refused = json(node.get(&path), 200).await;
    assert!(refused["refused"][0]["reason"].as_str().unwrap().contains("?vehicle_column="));
    assert_eq!(json(node.get(&format!("{path}&vehicle_column=id")), 200).await["saved"], 1);
    assert_eq!(node.fake.script.lock().saved.fixes.iter().next().unwrap().0, b"a0");
}

#[tokio::test]
async fn a_request_that_is_not_http_is_told_why() {
    let node = Node::open().await;
    let request = format!("GET /v1/osmand?{QUERY}&timestamp=2026-06-01 08:00 HTTP/1.1\r\n\r\n");
    let mut answer = String::new();
    node.send(&request).await.read_to_string(&mut answer).await.unwrap();
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 400") && body.contains("%20"), "{answer}");
    assert!(head.contains(&format!("content-length: {}", body.len())), "{answer}");
    json(node.get("/healthz").header("long", "x".repeat(66_000)), 431).await;
}

/// N437, N479
#[tokio::test]
async fn the_alarm_of_a_request_that_is_too_large_is_stored_or_said_to_be_lost() {
    let node = Node::open().await;
    let fate = async |path: &str, body: String, encoding| {
        let request =
            node.post(path, "application/json", body).header("content-encoding", encoding);
        let answer = json(request, 200).await;
        assert_eq!(answer["saved"], 0);
        let kept = std::mem::take(&mut node.fake.script.lock().kept_alarms);
        let codes = answer["refused"].as_array().unwrap().iter();
        let codes = Vec::from_iter(codes.map(|it| it["code"].as_str().unwrap()));
        format!("{} kept, {}", kept.len(), codes.join(" "))
    };
    let (long, blank) = (format!("token={}", "x".repeat(9 << 10)), " ".repeat(1 << 20));
    let location =
        |alarm| json!({"coords": {"latitude": 50, "longitude": 8}, "extras": {"alarm": alarm}});
    let batch = json!({"device_id": "a", "location": [location(""), location("sos")]}).to_string();
    let many = json!({"device_id": "a", "location": vec![0; 200_001]}).to_string();
    let forwarded =
        json!({"device": {"uniqueId": "a"}, "position": {"attributes": {"alarm": "sos"}}});
    let (pressed, mut wrong) = ("/v1/osmand?id=a&lat=50&lon=8&alarm=sos", Vec::new());
    for (path, body, encoding, expected) in [
        (&*format!("{pressed}&{long}"), String::new(), "", "1 kept, invalid"),
        (&format!("/v1/osmand?{long}"), batch.clone(), "", "1 kept, invalid invalid"),
        (&format!("/v1/traccar?{long}"), forwarded.to_string(), "", "1 kept, invalid"),
        (
            &format!("/v1/osmand?{long}"),
            batch.clone() + &blank[..600_000],
            "",
            "1 kept, invalid invalid",
        ),
        ("/v1/osmand", batch.clone() + &blank, "", "1 kept, invalid invalid"),
        ("/v1/traccar", forwarded.to_string() + &blank, "", "1 kept, invalid"),
        ("/v1/osmand?id=other&alarm=sos", batch.clone() + &blank, "", "0 kept, invalid alarm_lost"),
        ("/v1/osmand", "{}".into(), "gzip", "0 kept, alarm_lost"),
        (pressed, many, "", "0 kept, alarm_lost"),
        (pressed, "{}".into(), "gzip", "1 kept, invalid"),
        (pressed, "{}".into(), "br", "1 kept, unsupported"),
        ("/v1/osmand", batch.replace("sos", "") + &blank, "", "0 kept, too_large"),
    ] {
        let found = fate(path, body, encoding).await;
        wrong.extend((found != expected).then(|| format!("{path:.40}: {found}, not {expected}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[tokio::test]
async fn a_body_that_is_too_large_to_read_stores_nothing_and_may_have_lost_an_alarm() {
    let node = Node::open().await;
    let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut packer, &vec![b' '; 17 << 20]).unwrap();
    let request = node.post("/v1/osmand?id=a&alarm=sos", "text/plain", packer.finish().unwrap());
    let answer = json(request.header("content-encoding", "gzip"), 200).await;
    assert_eq!(answer["refused"][0]["code"], "alarm_lost");
    assert!(node.fake.script.lock().kept_alarms.is_empty());
}

#[tokio::test]
async fn wherever_a_request_has_an_alarm_it_is_stored_or_said_to_be_lost() {
    let node = Node::open().await;
    let (sos, coords) = (json!({"alarm": "sos"}), json!({"latitude": 50, "longitude": 8}));
    let (quiet, pressed) = (json!({"coords": coords}), json!({"coords": coords, "extras": sos}));
    let row = |key: &str, value| json!({"vehicle": "a", "time": 1_780_300_800, "lat": 50, "lon": 8, key: value});
    for (path, body, is_stored) in [
        ("osmand", json!({"device_id": "a", "locations": [quiet, pressed]}), true),
        ("osmand", json!({"device_id": "a", "points": [quiet, pressed]}), false),
        ("osmand", json!({"device_id": "a", "location": quiet, "state": sos}), false),
        ("osmand", json!({"device_id": "a", "location": [quiet, [pressed]]}), false),
        ("osmand", json!({"device_id": "a", "event": sos}), false),
        ("osmand", json!([{"device_id": "a", "location": pressed}]), false),
        ("traccar", json!({"device": {"uniqueId": "a"}, "event": {"attributes": sos}}), false),
        ("positions", row("attributes", sos.clone()), true),
        ("positions", row("position", json!({"attributes": sos})), true),
    ] {
        let request = node.post(&format!("/v1/{path}"), "application/json", body.to_string());
        let answer = json(request, 200).await.to_string();
        let saved = std::mem::take(&mut node.fake.script.lock().saved);
        let has_sos = saved.fixes.iter().any(|(_, fix)| !fix.alarms.is_empty());
        let fate = (has_sos, answer.contains("alarm_lost"));
        assert_eq!(fate, (is_stored, !is_stored), "{body}: {answer}");
    }
}

#[tokio::test]
async fn the_tries_of_one_request_give_its_alarm_one_id_and_a_backlog_marks_it_old() {
    let node = Node::open().await;
    let send = async |key: &str, rows: &[(i64, &str)]| {
        let line =
            |(after_s, alarm): &(i64, _)| format!("a,{},50,8,{alarm}\n", 1_780_300_800 + after_s);
        let body =
            "vehicle,time,lat,lon,alarm\n".to_owned() + &String::from_iter(rows.iter().map(line));
        json(node.post("/v1/positions", "text/csv", body).header("idempotency-key", key), 200)
            .await;
        let saved = std::mem::take(&mut node.fake.script.lock().saved);
        saved.fixes.iter().map(|it| it.1.alarms).find(|it| !it.is_empty()).unwrap()
    };
    let (first, again) = (send("k", &[(0, "sos")]).await, send("k", &[(0, "sos")]).await);
    assert!(first.delivery().is_some() && first.delivery() == again.delivery() && !first.is_old());
    assert_ne!(send("other", &[(0, "sos")]).await.delivery(), first.delivery());
    assert_ne!(send("k", &[(1, "sos")]).await.delivery(), first.delivery());
    assert_eq!(send("", &[(0, "sos")]).await.delivery(), None);
    assert!(send("", &[(0, "sos"), (10, ""), (600, "")]).await.is_old());
    assert!(!send("", &[(-10, ""), (0, "sos"), (600, "")]).await.is_old());
}

/// N671. A bridge sends its backlog so.
#[tokio::test]
async fn presses_without_a_time_in_one_request_are_not_copies_of_each_other() {
    let node = Node::open().await;
    let rows = ["sos|@1", "sos|@2", "sos"].map(|it| json!({ "vehicle": "a", "alarm": it }));
    json(node.post("/v1/positions", "application/json", json!(rows).to_string()), 200).await;
    let times = Vec::from_iter(node.fake.script.lock().kept_alarms.iter().map(|it| it.1.time_ms));
    assert_eq!(times, [0, 1, 2].map(|later_ms| times[0] + later_ms));
    json(node.get("/v1/osmand?id=a&lat=50&lon=8&alarm=sos"), 200).await;
    json(node.get("/v1/osmand?id=without-gps&alarm=sos"), 200).await;
    let script = node.fake.script.lock();
    let stored = script.kept_alarms.iter().chain(script.saved.fixes.iter());
    let datings = Vec::from_iter(stored.map(|it| it.1.alarms.dating()));
    assert_eq!(datings, [convoy_core::Dating::Arrival; 5]);
}
