use std::io::Write;
use std::time::Duration;

use convoy_api::{Access, ApiConfig, Limits};
use convoy_service::{ServiceError, Source};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fake::{NOW_MS, Node};
use crate::{json, status};

const PATH: &str = "/v1/positions";
const NOW_S: i64 = NOW_MS / 1000;
const ROLLOVER_S: i64 = 1024 * 7 * 86_400;
/// No sender counts as stuck, however slow the machine.
const EVER: Duration = Duration::from_secs(3600);

fn csv(rows: &[(&str, i64, f64)]) -> String {
    let rows = rows.iter().map(|(vehicle, time_s, lat)| format!("{vehicle},{time_s},{lat},13.4\n"));
    format!("vehicle,time,lat,lon\n{}", rows.collect::<String>())
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

pub async fn limited(limits: Limits) -> Node {
    Node::start(ApiConfig { limits, ..ApiConfig::new("n".into(), Access::Loopback) }, None).await
}

/// Sends the head of a request and the start of its body.
pub async fn begin(node: &Node, length: usize, start: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(node.url.trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "POST {PATH} HTTP/1.1\r\nhost: localhost\r\ncontent-type: text/csv\r\n\
         content-length: {length}\r\n\r\n"
    );
    socket.write_all(&[head.as_bytes(), start].concat()).await.unwrap();
    socket
}

pub async fn status_line(mut socket: TcpStream) -> String {
    let mut line = [0; "HTTP/1.1 200".len()];
    socket.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line).into()
}

#[tokio::test]
async fn each_row_gets_its_own_status_in_every_format() {
    let rows = [
        ("a0", NOW_S, 52.5),
        ("off", NOW_S, 300.0),
        ("old", NOW_S - ROLLOVER_S, 52.5),
        ("twin", NOW_S, 52.5),
        ("zoned", NOW_S + 7200, 52.5),
        ("busy", NOW_S, 52.5),
        ("a1", NOW_S, 52.5),
    ];
    let objects =
        rows.map(|(id, time, lat)| json!({"vehicle": id, "time": time, "lat": lat, "lon": 13.4}));
    let lines = objects.iter().map(|object| format!("{object}\n")).collect();
    let bodies = [
        ("text/csv; charset=utf-8", csv(&rows)),
        ("application/x-ndjson", lines),
        ("application/json", json!(objects).to_string()),
    ];
    for (media_type, body) in bodies {
        let node = Node::open().await;
        let packed = node.post(PATH, media_type, gzip(body.as_bytes()));
        let answer = json(node.post(PATH, media_type, body), 200).await;
        assert_eq!(json(packed.header("content-encoding", "gzip"), 200).await, answer);
        assert_eq!(answer["saved"], 2);
        let refused = answer["refused"].as_array().unwrap();
        let expected = [
            ("invalid", "lat"),
            ("late", "GPS week rollover"),
            ("conflict", "another position"),
            ("invalid", "time zone"),
            ("retry", "no leader"),
        ];
        assert_eq!(refused.len(), expected.len());
        for ((index, refusal), (status, hint)) in (1..).zip(refused).zip(expected) {
            assert_eq!((&refusal["index"], &refusal["status"]), (&json!(index), &json!(status)));
            assert!(refusal["reason"].as_str().unwrap().contains(hint), "{refusal}");
        }
        let lookup = node.client().refusals("old").await.remove(0).unwrap();
        assert_eq!(lookup.node, "node-0");
        assert_eq!(lookup.last.unwrap().reason, refused[1]["reason"]);
        assert!(json(node.get("/v1/refusals?vehicle=busy"), 200).await["last"].is_null());
    }
}

#[tokio::test]
async fn pushes_back_when_nothing_can_be_taken() {
    let node = Node::open().await;
    let busy = || csv(&[("busy", NOW_S, 52.5), ("twin", NOW_S, 52.5)]);
    assert_eq!(json(node.post(PATH, "text/csv", busy()), 503).await["code"], "unavailable");
    let per_row = json(node.post("/v1/positions?per_row=true", "text/csv", busy()), 200).await;
    let rows = per_row["refused"].as_array().unwrap();
    let fates = Vec::from_iter(rows.iter().map(|it| format!("{} {}", it["status"], it["code"])));
    assert_eq!(fates, [r#""retry" "unavailable""#, r#""conflict" "conflict""#]);
    json(node.get("/v1/osmand?id=busy&lat=52.5&lon=13.4"), 503).await;
    let only_late = json(node.post(PATH, "text/csv", csv(&[("a", NOW_S - 99, 52.5)])), 200).await;
    assert_eq!(only_late["refused"][0]["status"], "late");

    node.fake.script.lock().failure = Some(ServiceError::Overloaded("lagging".into()));
    assert_eq!(status_line(begin(&node, 1000, b"").await).await, "HTTP/1.1 429");
    // This client writes all of a body before it reads.
    let body = vec![b'x'; 12 << 20];
    assert_eq!(status_line(begin(&node, body.len(), &body).await).await, "HTTP/1.1 429");
}

#[tokio::test]
async fn a_late_row_gets_a_200_only_once_it_is_kept_or_has_its_own_status() {
    let node = Node::open().await;
    let tracker = |id: &str| node.get(&format!("/v1/osmand?id={id}&lat=52.5&lon=13.4"));
    assert_eq!(json(tracker("deferred"), 429).await["code"], "deferred");
    assert_eq!(json(tracker("kept"), 200).await["refused"][0]["kept"], true);
    let both = csv(&[("kept", NOW_S, 52.5), ("deferred", NOW_S, 52.5)]);
    let row = &json(node.post(PATH, "text/csv", both), 200).await["refused"][1];
    assert_eq!(
        json!([row["status"], row["code"], row["kept"]]),
        json!(["retry", "deferred", null])
    );
}

#[tokio::test]
async fn refuses_bodies_past_the_limits() {
    let node =
        limited(Limits { body_bytes_max: 9000, body_rows_max: 3, ..Limits::default() }).await;
    assert_eq!(status_line(begin(&node, 9001, b"").await).await, "HTTP/1.1 413");
    let chunks = futures::stream::repeat_with(|| std::io::Result::Ok(vec![b'x'; 1000]));
    let unannounced = reqwest::Body::wrap_stream(futures::StreamExt::take(chunks, 10));
    json(node.post(PATH, "text/csv", unannounced), 413).await;
    let packed = |body| node.post(PATH, "text/csv", body).header("content-encoding", "gzip");
    json(packed(gzip(&[b'x'; 500_000])), 413).await;
    json(node.post(PATH, "text/csv", csv(&[("a", NOW_S, 52.5); 4])), 413).await;
    let whole = gzip(csv(&[("a", NOW_S, 52.5)]).as_bytes());
    json(packed(whole[..whole.len() - 3].to_vec()), 400).await;
    json(node.post(PATH, "text/plain", "x"), 415).await;
    assert_eq!(status(node.get("/healthz").header("long", "x".repeat(66_000))).await, 431);
    assert!(node.fake.script.lock().saved.fixes.is_empty());
    json(node.post(PATH, "text/csv", csv(&[("a", NOW_S, 52.5); 3])), 200).await;
}

#[tokio::test]
async fn slow_senders_hold_only_what_they_sent_and_not_for_long() {
    let node =
        limited(Limits { bytes_in_flight_max: 10_000, patience: EVER, ..Limits::default() }).await;
    let small = || status(node.post(PATH, "text/csv", csv(&[("a", NOW_S, 52.5)])));
    let mut slow = begin(&node, 20_000, b"v").await;
    assert_eq!(small().await, 200);
    slow.write_all(&[b'x'; 9990]).await.unwrap();
    let metrics = async || node.get("/metrics").send().await.unwrap().text().await.unwrap();
    while !metrics().await.contains("convoy_ingest_bytes 9991") {}
    assert_eq!(small().await, 429);
    drop(slow);
    while small().await != 200 {}

    let node =
        limited(Limits { body_time_max: Duration::from_millis(20), ..Limits::default() }).await;
    assert_eq!(status_line(begin(&node, 100, b"v").await).await, "HTTP/1.1 408");
}

#[tokio::test]
async fn a_body_is_asked_for_only_once_the_admission_window_has_room() {
    let node = Node::open().await;
    let head = format!(
        "POST {PATH} HTTP/1.1\r\nhost: localhost\r\ncontent-type: text/csv\r\n\
         content-length: 1000000\r\nexpect: 100-continue\r\n\r\n"
    );
    let full = node.fake.admission.admit(Source::default(), 10_000).await.unwrap();
    assert_eq!(status_line(node.send(&head).await).await, "HTTP/1.1 429");
    drop(full);
    // This body would fill the window too, but never comes.
    let mut stalled = node.send(&head).await;
    let mut line = [0; "HTTP/1.1 100".len()];
    stalled.read_exact(&mut line).await.unwrap();
    assert_eq!(&line, b"HTTP/1.1 100");
    assert_eq!(node.send_fix().await, 200);
}

#[tokio::test]
async fn unparsed_bodies_have_a_smaller_budget_of_their_own() {
    let node =
        limited(Limits { unparsed_bytes_max: 10_000, patience: EVER, ..Limits::default() }).await;
    // The room for this body's answer is over the budget, and so are two such bodies together.
    let body = csv(&[("a", NOW_S, 52.5); 300]);
    let post = || status(node.post(PATH, "text/csv", body.clone()));
    assert_eq!([post().await, post().await], [200; 2]);
    let packed = node.post(PATH, "text/csv", gzip(body.repeat(2).as_bytes()));
    assert_eq!(status(packed.header("content-encoding", "gzip")).await, 429);

    let unfinished = begin(&node, 20_000, &[b'x'; 5000]).await;
    let metrics = async || node.get("/metrics").send().await.unwrap().text().await.unwrap();
    while !metrics().await.contains("convoy_ingest_bytes 5000") {}
    assert_eq!(post().await, 429);
    drop(unfinished);
    while post().await != 200 {}
}

#[tokio::test]
async fn takes_binary_bodies_and_the_flags_of_send() {
    let node = Node::open().await;
    let local = "Bus;Zeit;lat;lon\na0;2026-06-01 10:00:00;52,5;13,4\n";
    let path = format!("{PATH}?time_zone=%2B02:00&vehicle_column=Bus&time_column=Zeit");
    assert_eq!(json(node.post(&path, "text/csv", local), 200).await["saved"], 1);
    let advice = json(node.post(PATH, "text/csv", local), 400).await.to_string();
    assert!(advice.contains("name the column with ?vehicle_column="), "{advice}");
    let unzoned = node.post(&path.replace("time_zone=%2B02:00&", ""), "text/csv", local);
    assert!(json(unzoned, 200).await.to_string().contains("name one with ?time_zone=, or"));
    json(node.post(&format!("{PATH}?speed_unit=fast"), "text/csv", local), 400).await;

    let first = node.fake.script.lock().saved.fixes.clone();
    assert_eq!(first.iter().next().unwrap().1.time_ms, NOW_MS);
    let body = convoy_formats::body::encode_binary(&first);
    assert_eq!(json(node.post(PATH, "application/vnd.convoy.fixes", body), 200).await["saved"], 1);
    assert_eq!(node.fake.script.lock().saved.fixes.as_bytes(), first.as_bytes().repeat(2));
}

#[tokio::test]
async fn takes_every_form_that_trackers_send() {
    let node = Node::open().await;
    let (time, form) = ("2026-06-01T08:00:00Z", "application/x-www-form-urlencoded");
    let coords = json!({"latitude": 52.5, "longitude": 13.4});
    let app = json!({"device_id": "a0", "location": {"timestamp": time, "coords": coords}});
    let position = json!({"fixTime": time, "latitude": 52.5, "longitude": 13.4, "valid": true});
    let forwarded = json!({"device": {"uniqueId": "a0"}, "position": position});
    let zoned = "/v1/osmand?id=a0&location=52.5,13.4&timestamp=2026-06-01+08:00:00&time_zone=UTC";
    let requests = [
        node.get("/v1/osmand?id=a0&lat=52.5&lon=13.4"),
        node.request(reqwest::Method::POST, zoned),
        node.post("/v1/osmand", form, format!("id=a0&lat=52.5&lon=13.4&timestamp={NOW_S}")),
        node.post("/v1/osmand", "application/json", app.to_string()),
        node.post("/v1/traccar", "application/json", forwarded.to_string()),
    ];
    for request in requests {
        assert_eq!(json(request, 200).await, json!({"saved": 1, "refused": []}));
    }
    assert_eq!(json(node.get("/v1/osmand?id=a0"), 200).await, json!({"saved": 0, "refused": []}));
    let saved = node.fake.script.lock().saved.fixes.clone();
    assert_eq!(saved.iter().filter(|row| Some(*row) == saved.iter().next()).count(), 5);
}

#[tokio::test]
async fn a_final_refusal_never_blocks_a_tracker() {
    let node = Node::open().await;
    let traccar = |body: Vec<u8>| node.post("/v1/traccar", "application/json", body);
    let requests = [
        (node.get(&format!("/v1/osmand?id=a0&lat=52&lon=13&timestamp={}", NOW_S - 99)), "late"),
        (node.get("/v1/osmand?id=twin&lat=52&lon=13"), "conflict"),
        (node.get("/v1/osmand?id=a0&lat=52&lon=13&time_zone=Nowhere"), "invalid"),
        (node.get("/v1/osmand?id=a0&lat=0&lon=0"), "invalid"),
        (traccar(b"{".into()), "invalid"),
        (traccar(vec![b' '; 2 << 20]), "invalid"),
        (traccar(b"{}".into()).header("content-encoding", "br"), "invalid"),
    ];
    for (request, status) in requests {
        assert_eq!(json(request, 200).await["refused"][0]["status"], status);
    }
    let lookup = json(node.get("/v1/refusals?vehicle=a0"), 200).await;
    assert!(lookup["last"]["reason"].as_str().unwrap().contains("(0, 0)"));
}

/// An overloaded node is as slow to read a refused body as this client is to send it.
#[tokio::test]
async fn a_connection_outlives_a_refusal_whose_body_is_slow() {
    let node = Node::open().await;
    node.fake.script.lock().failure = Some(ServiceError::Overloaded("lagging".into()));
    let mut socket = begin(&node, 4, b"ab").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let next = "GET /healthz HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n";
    socket.write_all(format!("cd{next}").as_bytes()).await.unwrap();
    let mut answers = String::new();
    socket.read_to_string(&mut answers).await.unwrap();
    assert!(answers.starts_with("HTTP/1.1 429") && answers.contains("HTTP/1.1 200"), "{answers}");
}

#[tokio::test]
async fn of_conflicting_rows_in_one_body_the_smallest_goes_first() {
    let node = Node::open().await;
    let rows = [("a", NOW_S, 52.3), ("b", NOW_S, 52.4), ("a", NOW_S, 52.1), ("a", NOW_S, 52.2)];
    json(node.post(PATH, "text/csv", csv(&rows)), 200).await;
    let saved = node.fake.script.lock().saved.clone();
    let lats: Vec<_> = saved.iter().map(|(_, fix, _)| fix.point.lat_e7 / 1_000_000).collect();
    assert_eq!(lats, [521, 524, 523, 522]);
    // Each status stays with its row.
    let rows =
        [("twin", NOW_S, 52.3), ("off", NOW_S, 300.0), ("a", NOW_S, 52.5), ("twin", NOW_S, 52.1)];
    let answer = json(node.post(PATH, "text/csv", csv(&rows)), 200).await;
    let indexes: Vec<_> =
        answer["refused"].as_array().unwrap().iter().map(|it| &it["index"]).collect();
    assert_eq!(json!(indexes), json!([0, 1, 3]));
}

#[tokio::test]
async fn a_zone_may_have_a_bare_plus() {
    let node = Node::open().await;
    let path = "/v1/osmand?id=a&lat=1&lon=2&timestamp=2026-06-01T10:00:00&time_zone=+02:00";
    assert_eq!(json(node.get(path), 200).await["saved"], 1);
}

/// Sends a request and shuts the sending side, both before the node's task can run, and reads
/// until the node closes too.
async fn half_closed(node: &Node, request: &str) -> String {
    let mut socket = std::net::TcpStream::connect(node.url.trim_start_matches("http://")).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut answer = String::new();
    TcpStream::from_std(socket).unwrap().read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn a_sender_that_shuts_its_sending_side_is_answered_but_never_queued() {
    let node = Node::open().await;
    // The clock stands still while a blocking task runs, so no timeout has a say.
    let (_frozen, thaw) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || thaw.recv());
    tokio::time::pause();
    let get = "GET /v1/osmand?id=a&lat=1&lon=2 HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let body = csv(&[("a", NOW_S, 52.5); 1000]);
    let post = format!(
        "POST {PATH} HTTP/1.1\r\nhost: localhost\r\ncontent-type: text/csv\r\n\
         content-length: {}\r\n\r\n{body}",
        body.len()
    );
    assert!(half_closed(&node, get).await.ends_with(r#"{"saved":1,"refused":[]}"#));
    assert!(half_closed(&node, &post).await.ends_with(r#"{"saved":1000,"refused":[]}"#));
    assert!(half_closed(&node, &post[..post.len() - 1]).await.starts_with("HTTP/1.1 408"));
    let _full = node.fake.admission.admit(Source::default(), 10_000).await.unwrap();
    assert!(half_closed(&node, get).await.starts_with("HTTP/1.1 429"));
    assert_eq!(node.fake.script.lock().saved.fixes.len(), 1001);
    // A long poll is not kept for a client that may have gone.
    assert_eq!(
        half_closed(&node, "GET /v1/alerts?wait=60 HTTP/1.1\r\nhost: localhost\r\n\r\n").await,
        ""
    );
}

#[tokio::test]
async fn a_trackers_address_takes_the_options_that_its_refusals_name() {
    let node = Node::open().await;
    for (fault, option) in [
        (format!("timestamp={NOW_S}&satellites=0"), "satellites_min=0"),
        (format!("timestamp={NOW_S}001000"), "time_format=us"),
    ] {
        let path = format!("/v1/osmand?id=a&lat=52.5&lon=13.4&{fault}");
        let saved = || node.fake.script.lock().saved.fixes.len();
        let before = saved();
        json(node.get(&path), 200).await;
        assert_eq!(saved(), before, "{fault}");
        json(node.get(&format!("{path}&{option}")), 200).await;
        assert_eq!(saved(), before + 1, "{option}");
    }
}
