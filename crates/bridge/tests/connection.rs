//! The bridge's connection, against a stand-in broker and node on loopback.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use clap::Parser;
use convoy_bridge::{Bridge, BridgeOptions};
use convoy_client::ConnectArgs;
use tokio::time::{sleep, timeout};

const FIX: &[u8] = br#"{"vehicle":"a","time":1780300800,"lat":50,"lon":10}"#;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: BridgeOptions,
}

/// A message on the topic `t`, at QoS 1.
fn message(number: u8) -> Vec<u8> {
    [&[0x32, 6 + FIX.len() as u8, 0, 1, b't', 0, number, 0], FIX].concat()
}

/// Writes so many bytes each 250 ms.
fn trickle(stream: &mut TcpStream, bytes: &[u8], at_once: usize) {
    for piece in bytes.chunks(at_once) {
        stream.write_all(piece).ok();
        thread::sleep(Duration::from_millis(250));
    }
}

/// Runs a bridge until a node that is down has had so many requests, and counts its connections.
/// The broker sets the pace of the pings, and answers none.
async fn connections(ping_s: u8, requests: usize, serve: fn(&mut TcpStream)) -> usize {
    let [connected, asked] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let (broker, count) = (TcpListener::bind("127.0.0.1:0").unwrap(), connected.clone());
    let broker_url = format!("mqtt://{}", broker.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in broker.incoming().flatten() {
            count.fetch_add(1, SeqCst);
            thread::spawn(move || {
                stream.write_all(&[0x20, 6, 0, 0, 3, 0x13, 0, ping_s]).unwrap();
                serve(&mut stream);
                std::io::copy(&mut stream, &mut std::io::sink()).ok();
            });
        }
    });
    let (node, count) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), asked.clone());
    let cluster = ConnectArgs::of_urls([format!("http://{}", node.local_addr().unwrap())]);
    let refuse = async move || {
        count.fetch_add(1, SeqCst);
        StatusCode::SERVICE_UNAVAILABLE
    };
    tokio::spawn(axum::serve(node, Router::new().fallback(refuse)).into_future());
    let Flags { options } = Flags::parse_from(["bridge", "--broker", &broker_url, "--topic", "t"]);
    let mut bridge = Bridge::new(options, cluster.connect().unwrap()).unwrap();
    let enough = async {
        while asked.load(SeqCst) < requests {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        Err(error) = bridge.run() => panic!("{error}"),
        ended = timeout(Duration::from_secs(60), enough) => ended.expect("the fix is sent on"),
    }
    connected.load(SeqCst)
}

#[tokio::test]
async fn a_message_that_takes_longer_than_two_pings_arrives_at_the_first_try() {
    assert_eq!(connections(2, 1, |stream| trickle(stream, &message(1), 2)).await, 1);
}

#[tokio::test]
async fn each_silent_connection_is_given_up_after_two_pings() {
    static PINGS: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    let serve = |stream: &mut TcpStream| {
        if PINGS.lock().unwrap().len() >= 2 {
            return trickle(stream, &message(1), usize::MAX);
        }
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).ok();
        PINGS.lock().unwrap().push(bytes.windows(2).filter(|it| it == &[0xc0, 0]).count());
    };
    connections(1, 1, serve).await;
    assert_eq!(PINGS.lock().unwrap()[..2], [2, 2]);
}

#[tokio::test]
async fn messages_that_keep_coming_stand_for_the_answer_to_a_ping() {
    let serve = |stream: &mut _| (1..250).for_each(|it| trickle(stream, &message(it), usize::MAX));
    assert_eq!(connections(2, 60, serve).await, 1);
}

/// A second one would bring the newest fixes, which take a slow link from the backlog.
#[tokio::test]
async fn a_backlog_opens_no_second_connection() {
    assert_eq!(connections(60, 30, |stream| trickle(stream, &message(1), usize::MAX)).await, 1);
}
