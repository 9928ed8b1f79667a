use convoy_api::tokens::{List, Scope, generate};
use convoy_api::{Access, ApiConfig, Limits};
use convoy_client::{ConnectArgs, Rows, SendOptions, Sender};
use convoy_core::{Fix, HashRange, Point};
use convoy_formats::body::BodyFormat;
use convoy_service::ServiceError;
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::fake::{NOW_MS, Node};
use crate::ingest::limited;

pub struct Stream(WebSocketStream<TcpStream>);

impl Stream {
    pub async fn open(node: &Node, token: &str) -> Self {
        let address = node.url.trim_start_matches("http://");
        let mut request =
            format!("ws://{address}/v1/positions/stream?body=csv").into_client_request().unwrap();
        request.headers_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        Self(client_async(request, TcpStream::connect(address).await.unwrap()).await.unwrap().0)
    }

    /// The next notice of a kind, unless the stream ends first.
    pub async fn next(&mut self, kind: &str) -> Option<Value> {
        loop {
            let Message::Text(text) = self.0.next().await?.ok()? else { continue };
            if let Some(notice) = text.parse::<Value>().unwrap().get(kind) {
                return Some(notice.clone());
            }
        }
    }

    pub async fn send(&mut self, vehicles: &[&str]) {
        let rows = vehicles.iter().map(|vehicle| format!("{vehicle},{NOW_MS},52.5,13.4\n"));
        let body = format!("vehicle,time,lat,lon\n{}", rows.collect::<String>());
        self.0.send(body.into()).await.unwrap();
    }
}

#[tokio::test]
async fn a_stream_tells_the_time_and_each_rows_fate_and_is_never_silent() {
    let node = Node::open().await;
    let mut stream = Stream::open(&node, "").await;
    let schedule = json!({"now_ms": NOW_MS, "speed": 1, "slice_ms": 10_000, "lateness_ms": 45_000});
    assert_eq!(stream.next("state").await.unwrap()["schedule"], schedule);
    assert_eq!(
        [stream.next("received").await.unwrap(), stream.next("received").await.unwrap()],
        [0, 0]
    );
    stream.send(&["busy", "a", "twin", "busy"]).await;
    let answer = stream.next("answer").await.unwrap();
    let fates =
        answer["refused"].as_array().unwrap().iter().map(|it| json!([it["status"], it["rows"]]));
    assert_eq!(Value::from_iter(fates), json!([["conflict", [2]], ["retry", [0, 3]]]));
    assert_eq!((&answer["frame"], &answer["saved"]), (&json!(0), &json!(1)));
    assert_eq!(stream.next("received").await.unwrap(), 1);
}

#[tokio::test]
async fn a_stream_tells_a_change_of_leads_at_once_and_a_tenant_its_prefix() {
    let (node, [.., admin]) = crate::access::with_tokens().await;
    let tenant = crate::tenants::tenant(&node, &admin, "bee").await;
    for (token, prefix) in [(&admin, ""), (&tenant, "bee::")] {
        node.fake.script.lock().led_hashes = Default::default();
        let mut stream = Stream::open(&node, token).await;
        assert_eq!(
            stream.next("state").await.unwrap()["leads"],
            json!({"prefix": prefix, "keys": []})
        );
        node.fake.script.lock().led_hashes.insert(HashRange::equal(1, 2));
        let told =
            tokio::time::timeout(convoy_service::stream::STATE_EVERY / 2, stream.next("state"));
        assert_eq!(told.await.unwrap().unwrap()["leads"]["keys"], json!([[1_u32 << 31, u32::MAX]]));
    }
}

#[tokio::test]
async fn a_frame_is_turned_away_for_now_or_for_good_and_costs_no_other() {
    let node = Node::open().await;
    let mut stream = Stream::open(&node, "").await;
    stream.0.send("no,header".into()).await.unwrap();
    assert_eq!(stream.next("turned_away").await.unwrap()["retry_after_ms"], Value::Null);
    node.fake.script.lock().failure = Some(ServiceError::Overloaded("full".into()));
    stream.send(&["a"]).await;
    assert_eq!(stream.next("turned_away").await.unwrap()["retry_after_ms"], 1_000);
    node.fake.script.lock().failure = None;
    stream.send(&["a"]).await;
    assert_eq!(
        stream.next("answer").await.unwrap(),
        json!({"frame": 2, "saved": 1, "refused": []})
    );
    stream.0.send(vec![b' '; 5 << 20].into()).await.ok();
    assert_eq!(stream.next("answer").await, None, "a frame has at most 4 MiB");
}

#[tokio::test]
async fn a_stream_ends_with_its_token_or_its_node() {
    let [(revoked, first), (kept, second)] =
        ["a", "b"].map(|name| generate(name, &[Scope::Ingest]));
    let list = List::new(vec![first, second.clone()]);
    let node = Node::start(ApiConfig::new("n".into(), Access::Tokens(list.clone())), None).await;
    let (mut cut, mut spared) =
        (Stream::open(&node, &revoked).await, Stream::open(&node, &kept).await);
    list.replace(vec![second]);
    assert_eq!(cut.next("answer").await, None);
    spared.send(&["a"]).await;
    assert_eq!(spared.next("answer").await.unwrap()["saved"], 1);
    assert_eq!(node.fake.script.lock().senders, ["b"]);
    node.stop.cancel();
    assert_eq!(spared.next("answer").await, None);
}

#[tokio::test]
async fn the_sender_delivers_in_every_format_over_a_stream_and_by_post() {
    for (body, post) in BodyFormat::ALL.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (node, mut rows) = (Node::open().await, Rows::default());
        for vehicle in (0..30_000).map(|it| it.to_string()).chain(["twin".into()]) {
            rows.push(vehicle.as_bytes(), &Fix::new(NOW_MS, Point::from_degrees(52.5, 13.4)), 0);
        }
        let client = ConnectArgs::of_urls([&node.url]).connect().unwrap();
        let sender = Sender::new(client, SendOptions { body, post, ..SendOptions::default() });
        sender.send(rows).await.unwrap();
        sender.finish().await.unwrap();
        assert_eq!((sender.tally().saved, sender.tally().conflict), (30_000, 1));
        let metrics = node.get("/metrics").send().await.unwrap().text().await.unwrap();
        assert_eq!(metrics.contains(r#""/v1/positions""#), post);
    }
}

/// A client's frame that announces a length, with a mask that changes nothing.
fn frame(first_byte: u8, length: usize, payload: &[u8]) -> Vec<u8> {
    [&[first_byte, 0xFF][..], &(length as u64).to_be_bytes(), &[0; 4], payload].concat()
}

#[tokio::test]
async fn pongs_between_fragments_do_not_hide_them_from_the_budget() {
    for (fragments, is_taken) in [(10, true), (400, false)] {
        let node = limited(Limits { connections_max: 32, ..Limits::default() }).await;
        let mut stream = Stream::open(&node, "").await;
        let fragment = |first_byte| {
            [frame(first_byte, 8_000, &[b' '; 8_000]), vec![0x8A, 0x80, 0, 0, 0, 0]].concat()
        };
        let message = [fragment(0x02), fragment(0).repeat(fragments), fragment(0x80)].concat();
        stream.0.get_mut().write_all(&message).await.ok();
        let mut count = stream.next("received").await;
        while count == Some(json!(0)) {
            count = stream.next("received").await;
        }
        assert_eq!(count.is_some(), is_taken, "{fragments} fragments, with 1 MiB for connections");
    }
}

/// Text is checked fragment by fragment. So a stream that ends at once has not set aside the whole frame.
#[tokio::test]
async fn a_large_frame_is_taken_in_as_it_comes() {
    let node = Node::open().await;
    let mut stream = Stream::open(&node, "").await;
    stream.0.get_mut().write_all(&frame(0x81, 4_000_000, &[0xFF; 20_000])).await.unwrap();
    let ended = tokio::time::timeout(std::time::Duration::from_secs(60), stream.next("answer"));
    assert_eq!(ended.await, Ok(None));
}

#[tokio::test]
async fn a_ping_is_answered_and_is_no_frame_of_positions() {
    let node = Node::open().await;
    let mut stream = Stream::open(&node, "").await;
    stream.0.send(Message::Ping("x".into())).await.unwrap();
    while stream.0.next().await.unwrap().unwrap() != Message::Pong("x".into()) {}
    stream.send(&["a"]).await;
    assert_eq!(stream.next("answer").await.unwrap()["frame"], 0);
}

#[tokio::test]
async fn a_silent_connection_gives_way_before_a_stream() {
    let node = limited(Limits { connections_max: 2, ..Limits::default() }).await;
    let _silent = node.send("").await;
    let mut stream = Stream::open(&node, "").await;
    stream.next("state").await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(node.send_fix().await, 200);
    stream.send(&["a"]).await;
    assert_eq!(stream.next("answer").await.expect("the stream was cut")["saved"], 1);
}
