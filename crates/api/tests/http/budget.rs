//! Clients that hold on to what they were given cannot shut out those that work.

use std::net::SocketAddr;
use std::time::Duration;

use axum::body::Body;
use axum::extract::ConnectInfo;
use axum::http::Request;
use convoy_api::Limits;
use convoy_core::Kind;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::fake::{FIRST, NOW_MS, Node, started};
use crate::ingest::{begin, limited, status_line};
use crate::{json, status, until};

const PATIENCE: Duration = Duration::from_millis(100);

impl Node {
    /// Sends these bytes, and takes next to nothing of the answer.
    pub async fn send(&self, request: &str) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let address = self.url.trim_start_matches("http://").parse().unwrap();
        let mut socket = socket.connect(address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        socket
    }

    async fn ask(&self, path: &str) -> TcpStream {
        self.send(&format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n")).await
    }

    pub async fn send_fix(&self) -> u16 {
        let row = format!("vehicle,time,lat,lon\na,{NOW_MS},52.5,13.4\n");
        status(self.post("/v1/positions", "text/csv", row)).await
    }

    /// Publishes about 2 MB of groups.
    fn publish_much(&self) {
        let group = |number| started(FIRST, &format!("{number:0400}"), Kind::Convoy);
        self.fake.publish((0..1000).map(group).collect());
    }
}

/// Returns once the node has closed the connection.
async fn closed(mut socket: TcpStream) {
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.ok();
}

#[tokio::test]
async fn a_reader_that_does_not_read_gives_way_to_one_that_does() {
    // Every answer overdraws this budget, so the one who reads must never be kept waiting for so long.
    let patience = Duration::from_secs(3);
    for path in ["/v1/groups", "/v1/alerts"] {
        let limits =
            Limits { alert_bytes_max: 1000, other_bytes_max: 1000, patience, ..Limits::default() };
        let node = limited(limits).await;
        node.publish_much();
        let stuck = node.ask(path).await;
        stuck.readable().await.unwrap();
        sleep(2 * patience).await;
        assert!(json(node.get(path), 200).await.to_string().len() > 2_000_000);
        let (mut stuck, mut received) = (stuck, Vec::new());
        stuck.read_to_end(&mut received).await.ok();
        assert!(received.len() < 1_000_000, "{path} was kept for its stuck reader");
    }
}

#[tokio::test]
async fn unread_answers_take_nothing_from_positions_or_alerts() {
    let patience = Duration::from_secs(3600);
    let node = limited(Limits { other_bytes_max: 1000, patience, ..Limits::default() }).await;
    node.publish_much();
    let stuck = node.ask("/v1/groups").await;
    stuck.readable().await.unwrap();
    assert_eq!(node.send_fix().await, 200);
    assert_eq!(status(node.get("/healthz")).await, 200);
    assert_eq!(json(node.get("/v1/alerts?limit=1"), 200).await["events"][0]["size"], 5);
}

#[tokio::test]
async fn an_unfinished_upload_gives_way_to_a_sender() {
    let limits = Limits { unparsed_bytes_max: 10_000, patience: PATIENCE, ..Limits::default() };
    let node = limited(limits).await;
    let unfinished = begin(&node, 20_000, &[b'x'; 9999]).await;
    let metrics = async || node.get("/metrics").send().await.unwrap().text().await.unwrap();
    while !metrics().await.contains("convoy_ingest_bytes 9999") {}
    sleep(PATIENCE).await;
    assert_eq!(node.send_fix().await, 200);
    closed(unfinished).await;
}

fn content_length(head: &str) -> usize {
    head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap().parse().unwrap()
}

/// The status and the body of the next answer.
async fn whole_answer(socket: &mut BufReader<TcpStream>) -> (u16, serde_json::Value) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(socket.read_line(&mut head).await.unwrap() > 0, "there is no answer");
    }
    let mut body = vec![0; content_length(&head)];
    socket.read_exact(&mut body).await.expect("the answer was cut short");
    (head["HTTP/1.1 ".len()..][..3].parse().unwrap(), serde_json::from_slice(&body).unwrap())
}

/// A request whose rows are all refused, each with about 100 bytes of the answer, and its body's length.
fn refused_rows(count: usize) -> (String, usize) {
    let rows = format!("busy,{NOW_MS},52.5,13.4\n").repeat(count);
    let body = format!("vehicle,time,lat,lon\n{rows}");
    let request = format!(
        "POST /v1/positions?per_row=true HTTP/1.1\r\nhost: localhost\r\n\
         content-type: text/csv\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    (request, body.len())
}

/// Senders of so many rows take a node's only place in turn. Says whether the last, which reads once
/// it has given way too, gets its whole answer.
async fn is_last_answer_whole(counts: &[usize]) -> bool {
    let node = limited(Limits { connections_max: 1, ..Limits::default() }).await;
    let mut senders = Vec::new();
    for &count in counts {
        let sender = node.send(&refused_rows(count).0).await;
        sender.peek(&mut [0]).await.unwrap();
        senders.push(sender);
    }
    assert_eq!(node.send_fix().await, 200);
    let mut received = Vec::new();
    senders.pop().unwrap().read_to_end(&mut received).await.ok();
    let received = String::from_utf8(received).unwrap();
    let (head, rest) = received.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 200"), "{head}");
    rest.len() >= content_length(head)
}

#[tokio::test]
#[should_panic(expected = "N441")]
async fn open_n441_a_sender_that_gives_way_gets_an_answer_larger_than_the_kernel_takes() {
    assert!(is_last_answer_whole(&[120_000]).await, "N441: the answer was cut short");
}

#[tokio::test]
async fn unread_large_answers_do_not_pile_up_in_the_kernel() {
    assert!(!is_last_answer_whole(&[36_000, 20_000]).await);
}

#[tokio::test]
async fn a_sender_that_reads_late_gives_way_and_still_gets_its_whole_answer() {
    const ROWS: usize = 3_000;
    let (request, body_bytes) = refused_rows(ROWS);
    // Each has room for this request alone.
    let bytes_in_flight_max = body_bytes + 128 * ROWS;
    for limits in [
        Limits { bytes_in_flight_max, patience: PATIENCE, ..Limits::default() },
        Limits { connections_max: 1, ..Limits::default() },
    ] {
        let node = limited(limits).await;
        let late = node.send(&request).await;
        late.readable().await.unwrap();
        sleep(PATIENCE).await;
        assert_eq!(node.send_fix().await, 200);
        // The node has closed the connection by now.
        sleep(3 * PATIENCE).await;
        let mut late = BufReader::new(late);
        let (status, answer) = whole_answer(&mut late).await;
        assert_eq!((status, answer["refused"].as_array().unwrap().len()), (200, ROWS));
        assert_eq!(whole_answer(&mut late).await.0, 429, "the next request is refused in advance");
    }
}

#[tokio::test]
async fn an_upload_that_gives_way_is_told_to_retry() {
    let limits = Limits { unparsed_bytes_max: 10_000, patience: PATIENCE, ..Limits::default() };
    let node = limited(limits).await;
    let mut stalled = BufReader::new(begin(&node, 20_000, &[b'x'; 9999]).await);
    let metrics = async || node.get("/metrics").send().await.unwrap().text().await.unwrap();
    while !metrics().await.contains("convoy_ingest_bytes 9999") {}
    sleep(PATIENCE).await;
    assert_eq!(node.send_fix().await, 200);
    let (status, answer) = whole_answer(&mut stalled).await;
    assert_eq!((status, answer["code"].as_str()), (429, Some("overloaded")));
}

/// The node shares this test's thread, so it stands still as an overloaded one does.
#[tokio::test]
async fn a_sender_is_not_dropped_for_the_nodes_own_delay() {
    let limits = Limits { unparsed_bytes_max: 10_000, patience: PATIENCE, ..Limits::default() };
    let node = limited(limits).await;
    let mut rival = begin(&node, 100, b"x").await;
    let mut sender = begin(&node, 9991, &[b'x'; 9990]).await;
    let metrics = async || node.get("/metrics").send().await.unwrap().text().await.unwrap();
    while !metrics().await.contains("convoy_ingest_bytes 9991") {}
    rival.write_all(&[b'x'; 99]).await.unwrap();
    sender.write_all(b"x").await.unwrap();
    std::thread::sleep(2 * PATIENCE);
    assert_eq!(status_line(sender).await, "HTTP/1.1 400");
    assert_eq!(status_line(rival).await, "HTTP/1.1 429");
}

#[tokio::test]
async fn an_unfinished_body_of_json_gives_way_too() {
    let limits = Limits { other_bytes_max: 2000, patience: PATIENCE, ..Limits::default() };
    let node = limited(limits).await;
    let head = "POST /v1/mutes HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
                content-length: 1000\r\nexpect: 100-continue\r\n\r\n";
    let mut unfinished = node.send(head).await;
    unfinished.read_u8().await.unwrap();
    json(node.post("/v1/destinations", "application/json", "[]"), 200).await;
    let mut rest = String::new();
    unfinished.read_to_string(&mut rest).await.ok();
    assert!(!rest.contains("408"), "it was kept until its time was up");
}

#[tokio::test]
async fn idle_connections_give_way_and_long_polls_leave_room_for_senders() {
    let node = limited(Limits { connections_max: 8, ..Limits::default() }).await;
    let poll = format!("/v1/alerts?after={FIRST}&wait=60");
    let mut polls = Vec::new();
    for _ in 0..5 {
        polls.push(node.ask(&poll).await);
    }
    until(|| node.fake.script.lock().feed_calls > 0).await;
    let mut idle = Vec::new();
    for _ in 0..8 {
        idle.push(node.send("GET /healthz HTT").await);
    }
    assert_eq!(node.send_fix().await, 200);
    closed(idle.remove(0)).await;

    node.fake.publish(Vec::new());
    node.fake.publish(Vec::new());
    let mut lines = futures::future::join_all(polls.into_iter().map(status_line)).await;
    lines.sort();
    assert_eq!(lines[..4], ["HTTP/1.1 200"; 4]);
    assert_eq!(lines[4], "HTTP/1.1 429");
}

#[tokio::test]
async fn a_request_that_crosses_the_close_of_its_idle_connection_is_refused() {
    let node = limited(Limits { connections_max: 1, ..Limits::default() }).await;
    let mut idle = node.send("").await;
    assert_eq!(node.send_fix().await, 200);
    idle.write_all(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
    assert_eq!(status_line(idle).await, "HTTP/1.1 429");
}

#[tokio::test]
async fn long_headers_are_charged_to_their_connection() {
    let node = limited(Limits { connections_max: 3, ..Limits::default() }).await;
    closed(node.send(&format!("GET /healthz HTTP/1.1\r\nlong: {}", "x".repeat(60_000))).await)
        .await;
    assert_eq!(status(node.get("/healthz").header("long", "x".repeat(30_000))).await, 200);
}

#[tokio::test]
async fn an_event_stream_that_finds_no_room_is_told_so_inside_a_200() {
    let node = limited(Limits { connections_max: 1, ..Limits::default() }).await;
    json(node.get("/v1/alerts"), 429).await;
    let stream = node.get("/v1/alerts").header("accept", "text/event-stream").send().await.unwrap();
    assert_eq!(stream.status(), 200);
    assert!(stream.text().await.unwrap().contains("event: problem"));
}

/// The busy client is as a load balancer: each of its requests is answered too.
#[tokio::test]
async fn an_address_that_keeps_every_connection_busy_gives_way_to_a_new_one() {
    let node = limited(Limits { connections_max: 4, ..Limits::default() }).await;
    let (answers, is_done) = (std::cell::Cell::new(0), std::cell::Cell::new(false));
    let (node, answers, is_done) = (&node, &answers, &is_done);
    let keep_busy = |_| async move {
        let mut socket = BufReader::new(node.send("").await);
        let (mut is_closing, mut line) = (false, String::new());
        while !is_closing && !is_done.get() {
            socket.write_all(b"HEAD /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
            line.clear();
            while !line.ends_with("\r\n\r\n") {
                assert!(socket.read_line(&mut line).await.unwrap() > 0, "it was cut off");
            }
            is_closing = line.contains("connection: close");
            answers.set(answers.get() + 1);
        }
        is_closing
    };
    let newcomer = async {
        until(|| answers.get() > 100).await;
        let status = timeout(Duration::from_secs(30), node.send_fix()).await;
        is_done.set(true);
        status
    };
    let (closed, status) = tokio::join!(futures::future::join_all((0..4).map(keep_busy)), newcomer);
    assert_eq!(status, Ok(200));
    assert!(closed.contains(&true));
}

#[tokio::test]
async fn an_idle_connection_is_closed_after_100_s_though_there_is_room() {
    let node = limited(Limits::default()).await;
    let mut idle = node.ask("/healthz").await;
    idle.read_u8().await.unwrap();
    let mut closing = Box::pin(closed(idle));
    let mut is_closed_after = async |seconds, wait| {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(seconds)).await;
        tokio::time::resume();
        timeout(wait, &mut closing).await.is_ok()
    };
    assert!(!is_closed_after(60, PATIENCE).await);
    assert!(is_closed_after(41, Duration::from_secs(30)).await);
}

/// Without sockets, of which a test may not have so many.
#[tokio::test]
async fn a_node_holds_the_polls_of_1024_consoles_and_refuses_one_more() {
    let node = limited(Limits::default()).await;
    let mut seen = json(node.get("/console/pulse"), 200).await["revision"].take();
    let router = TowerToHyperService::new(node.router.clone());
    tokio::time::pause();
    let poll = async |seen: &serde_json::Value| {
        let request = Request::get(format!("/console/pulse?seen={seen}"))
            .header("host", "localhost")
            .extension(ConnectInfo(SocketAddr::from(([127, 0, 0, 1], 1))));
        router.call(request.body(Body::empty()).unwrap()).await.unwrap()
    };
    // The board may still change while it is first built.
    for _ in 0..3 {
        let pulse = axum::body::to_bytes(poll(&seen).await.into_body(), usize::MAX).await.unwrap();
        seen = serde_json::from_slice::<serde_json::Value>(&pulse).unwrap()["revision"].take();
    }
    let answers = futures::future::join_all((0..1_025).map(|_| poll(&seen))).await;
    let count = |status| answers.iter().filter(|answer| answer.status() == status).count();
    assert_eq!([count(200), count(429)], [1_024, 1]);
    assert_eq!(poll(&seen).await.status(), 200);
}
