//! The bridge between a scripted broker and a scripted cluster, in simulated time.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};

use bytes::BytesMut;
use clap::Parser;
use convoy_client::{ClientError, Event, Line};
use convoy_core::Fix;
use convoy_service::stream::{Answer, BEAT, NodeState, Notice};
use convoy_service::{Code, IngestAnswer, Refusal};
use futures::FutureExt;
use futures::future::BoxFuture;
use jiff::Timestamp;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{Packet, Publish};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

mod two_bridges;

const ACCEPTED: &[u8] = &[0x20, 3, 0, 0, 0];
const RESUMED: &[u8] = &[0x20, 3, 1, 0, 0];

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: BridgeOptions,
}

/// It answers `retry` for vehicles whose ID begins with `stuck`, unless its URL is `sound`.
#[derive(Clone, Default)]
struct Cluster {
    urls: &'static [&'static str],
    /// When the wall clock was first read.
    began: Arc<OnceLock<Instant>>,
    saved: Arc<Mutex<BTreeSet<Vec<u8>>>>,
    /// Each alarm that it has been sent, whatever it answered.
    deliveries: Arc<Mutex<Vec<Fix>>>,
}

impl Cluster {
    /// The wall clock of the bridges and the trackers.
    fn now(&self) -> Timestamp {
        Timestamp::from_second(1_780_300_800).unwrap()
            + self.began.get_or_init(Instant::now).elapsed()
    }

    /// How many delivery IDs it has been sent. Each pages, unless its press has a right time.
    fn pages(&self) -> usize {
        let deliveries = self.deliveries.lock().unwrap();
        let id = |fix: &Fix| fix.alarms.delivery().expect("each alarm has an ID");
        BTreeSet::from_iter(deliveries.iter().map(id)).len()
    }
}

impl Transport for Cluster {
    fn urls(&self) -> Vec<String> {
        self.urls.iter().map(|&it| it.into()).collect()
    }

    fn dial(&self, _: usize, _: SendOptions, mut line: Line) -> BoxFuture<'static, ClientError> {
        let (Self { urls, saved, deliveries, .. }, mut frame) = (self.clone(), 0);
        let serve = async move {
            if urls == ["down"] {
                return ClientError::unanswered("down", "connection refused");
            }
            let state = NodeState { ready: true, schedule: None, leads: Default::default() };
            (line.report)(Event::Opened { is_stream: true, state });
            loop {
                (line.report)(Event::Notice(Notice::Received(frame)));
                let Ok(Some(rows)) = timeout(BEAT, line.frames.recv()).await else { continue };
                let mut answer = IngestAnswer::default();
                for (index, (vehicle, fix, _)) in rows.iter().enumerate() {
                    if !fix.alarms.is_empty() {
                        deliveries.lock().unwrap().push(fix);
                    }
                    if vehicle.starts_with(b"stuck") && !urls.contains(&"sound") {
                        answer.refused.push(Refusal::new(index, Code::PutOff, String::new()));
                    } else {
                        answer.saved += 1;
                        saved.lock().unwrap().insert(vehicle.into());
                    }
                }
                (line.report)(Event::Notice(Notice::Answer(Answer::new(frame, answer, |_| 0))));
                frame += 1;
            }
        };
        serve.boxed()
    }
}

/// The broker's end of a connection, whose way to the broker holds 1 kB.
struct Peer {
    socket: DuplexStream,
    bytes: BytesMut,
}

impl Peer {
    async fn next(&mut self) -> Option<Packet> {
        loop {
            if let Ok(packet) = Packet::read(&mut self.bytes, None) {
                return Some(packet);
            }
            self.socket.read_buf(&mut self.bytes).await.ok().filter(|&count| count > 0)?;
        }
    }

    async fn publish(&mut self, numbers: impl IntoIterator<Item = u16>, vehicle: &str) {
        for number in numbers {
            self.socket.write_all(&message(number, vehicle)).await.unwrap();
        }
    }

    /// The acknowledgements of so many seconds. It answers pings, and takes `pause` for each packet.
    async fn acknowledged(&mut self, seconds: u64, pause: Duration) -> Vec<u16> {
        let mut numbers = Vec::new();
        let read = async {
            loop {
                match self.next().await.expect("the bridge keeps the connection") {
                    Packet::PubAck(it) => numbers.push(it.pkid),
                    Packet::PingReq(_) => self.socket.write_all(&[0xd0, 0]).await.unwrap(),
                    _ => {}
                }
                if !pause.is_zero() {
                    sleep(pause).await;
                }
            }
        };
        timeout(Duration::from_secs(seconds), read).await.ok();
        numbers
    }
}

fn message(pkid: u16, vehicle: &str) -> BytesMut {
    let fix = format!(r#"{{"vehicle":"{vehicle}{pkid}","time":1780300800,"lat":50,"lon":10}}"#);
    let mut bytes = BytesMut::new();
    Publish { pkid, ..Publish::new("t", QoS::AtLeastOnce, fix, None) }.write(&mut bytes).unwrap();
    bytes
}

struct Listener(mpsc::UnboundedReceiver<DuplexStream>);

impl Listener {
    async fn accept(&mut self, answer: &[u8]) -> Peer {
        let socket = self.0.recv().await.unwrap();
        let mut peer = Peer { socket, bytes: BytesMut::new() };
        let Some(Packet::Connect(connect, ..)) = peer.next().await else { panic!("no CONNECT") };
        assert!(!connect.clean_start);
        peer.socket.write_all(answer).await.unwrap();
        peer
    }
}

/// Runs a bridge until the broker's script ends, and gives how many vehicles were saved.
async fn run(
    urls: &'static [&'static str],
    spool: Option<&Path>,
    script: impl AsyncFnOnce(Listener),
) -> Result<usize> {
    run_on(Cluster { urls, ..Cluster::default() }, spool, script).await
}

async fn run_on(
    cluster: Cluster,
    spool: Option<&Path>,
    script: impl AsyncFnOnce(Listener),
) -> Result<usize> {
    let spool = spool.map_or("--no-spool".into(), |it| format!("--spool={}", it.display()));
    run_with(cluster, &["--topic=t", &spool], script).await
}

async fn run_with(
    cluster: Cluster,
    flags: &[&str],
    script: impl AsyncFnOnce(Listener),
) -> Result<usize> {
    let flags = Flags::parse_from(["bridge", "--broker=mqtt://broker"].iter().chain(flags));
    let (dialled, sockets) = mpsc::unbounded_channel();
    let world = cluster.clone();
    let clock = Box::new(move || world.now());
    let bridge =
        Bridge::with_clock(flags.options, &"mqtt://broker".parse()?, cluster.clone(), clock)?;
    let dial = async || {
        let (near, far) = duplex(1 << 10);
        dialled.send(far).unwrap();
        Ok(near)
    };
    tokio::select! {
        biased;
        Err(error) = bridge.run_over(dial) => Err(error),
        ended = timeout(Duration::from_secs(3_600), script(Listener(sockets))) => {
            ended?;
            Ok(cluster.saved.lock().unwrap().len())
        }
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_spool_a_stuck_message_is_passed_after_a_while_and_never_acknowledged() {
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        peer.publish([1], "a").await;
        peer.publish([2], "stuck").await;
        peer.publish([3, 2], "a").await;
        assert_eq!(peer.acknowledged(1, Duration::ZERO).await, [1]);
        assert_eq!(
            peer.acknowledged(99, Duration::ZERO).await,
            [3],
            "the second 2 would release the first"
        );
    };
    run(&["full"], None, script).await.unwrap();
}

/// F71.
#[tokio::test(start_paused = true)]
async fn stuck_messages_leave_the_window_for_the_spool_and_outlast_a_crash() {
    let folder = tempfile::tempdir().unwrap();
    let files = || Vec::from_iter(std::fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()));
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        peer.publish(1..=100, "stuck").await;
        assert!(peer.acknowledged(1, Duration::ZERO).await.is_empty() && files().is_empty());
        assert_eq!(peer.acknowledged(2, Duration::ZERO).await, Vec::from_iter(1..=100));
        let beside = run(&["sound"], Some(folder.path()), async |_| sleep(RECONNECT_PAUSE).await);
        assert_eq!(beside.await.unwrap(), 0, "a running bridge's files are its own");
    };
    assert_eq!(run(&["full"], Some(folder.path()), script).await.unwrap(), 0);
    let torn = [std::fs::read(&files()[0]).unwrap(), vec![9, 0, 0]].concat();
    std::fs::write(&files()[0], torn).unwrap();
    for (urls, saved) in [(&["full"], 0), (&["sound"], 100), (&["sound"], 0)] {
        let resumed = run(urls, Some(folder.path()), async |_| sleep(RECONNECT_PAUSE).await);
        assert_eq!(resumed.await.unwrap(), saved);
    }
}

#[tokio::test(start_paused = true)]
async fn the_broker_keeps_the_messages_for_a_cluster_that_is_down_until_they_crowd_its_window() {
    let folder = tempfile::tempdir().unwrap();
    for (spool, count) in [(folder.path(), 9_000), (Path::new("/dev/null/spool"), 0)] {
        let script = async |mut listener: Listener| {
            let mut peer = listener.accept(ACCEPTED).await;
            peer.publish(1..=1_000, "a").await;
            assert!(peer.acknowledged(10, Duration::ZERO).await.is_empty());
            peer.publish(1_001..=9_000, "a").await;
            let acknowledged = peer.acknowledged(5, Duration::ZERO).await.len();
            assert!(acknowledged <= count && (acknowledged > 0) == (count > 0), "{acknowledged}");
        };
        run(&["down"], Some(spool), script).await.unwrap();
    }
}

/// F600.
#[tokio::test(start_paused = true)]
async fn an_uplink_that_takes_few_bytes_is_kept() {
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        peer.publish(1..=15_000, "a").await;
        assert_eq!(peer.acknowledged(200, Duration::from_millis(10)).await.len(), 15_000);
    };
    run(&["sound"], None, script).await.unwrap();
}

/// F511, F570.
#[tokio::test(start_paused = true)]
async fn each_silent_link_is_given_up_as_soon_though_acknowledgements_block_it() {
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        for count in [0, 5_000, 0] {
            peer.publish(1..=count, "a").await;
            let silent_since = Instant::now();
            peer = listener.accept(ACCEPTED).await;
            assert_eq!(silent_since.elapsed().as_secs(), 16);
        }
    };
    run(&["sound"], None, script).await.unwrap();
}

/// F450.
#[tokio::test(start_paused = true)]
async fn a_message_may_take_any_time_while_its_bytes_come() {
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        for byte in message(1, "a") {
            peer.socket.write_all(&[byte]).await.unwrap();
            sleep(Duration::from_secs(3)).await;
        }
        assert!(listener.0.is_empty(), "it has connected again");
    };
    assert_eq!(run(&["sound"], None, script).await.unwrap(), 1);
}

/// N10.
#[tokio::test(start_paused = true)]
async fn a_broker_may_need_no_pings_but_must_speak_mqtt_5() {
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(&[0x20, 6, 0, 0, 3, 0x13, 0, 0]).await;
        peer.publish([1], "a").await;
        assert_eq!(peer.acknowledged(60, Duration::ZERO).await, [1]);
        drop(peer);
        listener.accept(&[0x20, 2, 0, 1]).await;
        std::future::pending().await
    };
    let error = run(&["sound"], None, script).await.unwrap_err();
    assert!(error.to_string().contains("MQTT 5"), "{error}");
}

/// K21.
#[tokio::test(start_paused = true)]
async fn a_newcomer_to_a_session_in_use_takes_no_message_from_it_and_stops() {
    let script = async |mut listener: Listener| {
        loop {
            let mut peer = listener.accept(RESUMED).await;
            peer.publish([1], "a").await;
            assert!(peer.acknowledged(2, Duration::ZERO).await.is_empty());
        }
    };
    let error = run(&["sound"], None, script).await.unwrap_err();
    assert!(error.to_string().contains("--client-id"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn the_holder_of_a_session_takes_it_back_before_a_newcomer_may_acknowledge() {
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(RESUMED).await;
        peer.publish([1], "a").await;
        assert_eq!(peer.acknowledged(4, Duration::ZERO).await, [1]);
        for number in 2..10 {
            drop(peer);
            peer = timeout(2 * RECONNECT_PAUSE, listener.accept(RESUMED)).await.unwrap();
            peer.publish([number], "a").await;
            assert_eq!(peer.acknowledged(1, Duration::ZERO).await, [number]);
        }
    };
    assert_eq!(run(&["sound"], None, script).await.unwrap(), 9);
}

#[tokio::test(start_paused = true)]
async fn a_bridge_sends_the_spool_of_one_that_stops_after_it_has_started() {
    let folder = tempfile::tempdir().unwrap();
    let old = run(&["full"], Some(folder.path()), async |mut listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        peer.publish(1..=100, "stuck").await;
        assert_eq!(peer.acknowledged(5, Duration::ZERO).await.len(), 100);
    });
    let new = run(&["sound"], Some(folder.path()), async |_waiting| {
        sleep(Duration::from_secs(9)).await;
    });
    assert_eq!(tokio::try_join!(old, new).unwrap(), (0, 100));
}

/// One vehicle in four is stuck. The broker has five seconds' messages of 10,000 that report every 10 s.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "T15")]
async fn open_t15_a_stuck_shard_makes_no_others_fix_late_behind_a_window_of_32() {
    let (folder, mut sent) = (tempfile::tempdir().unwrap(), 0);
    let script = async |mut listener: Listener| {
        let (mut peer, mut room) = (listener.accept(ACCEPTED).await, 32);
        let deliver = async {
            while sent < 5_000 {
                while room == 0 {
                    match peer.next().await.unwrap() {
                        Packet::PubAck(_) => room += 1,
                        Packet::PingReq(_) => peer.socket.write_all(&[0xd0, 0]).await.unwrap(),
                        _ => {}
                    }
                }
                (sent, room) = (sent + 1, room - 1);
                peer.publish([sent], if sent % 4 == 0 { "stuck" } else { "a" }).await;
            }
        };
        timeout(Duration::from_secs(45), deliver).await.ok();
    };
    run(&["full"], Some(folder.path()), script).await.unwrap();
    assert!(sent > 1_000, "the bridge has stopped after {sent}");
    assert_eq!(sent, 5_000, "T15");
}

#[tokio::test(start_paused = true)]
async fn a_running_bridge_outlasts_a_spool_that_cannot_be_listed() {
    let folder = tempfile::tempdir().unwrap();
    let spool = folder.path().join("spool");
    let script = async |mut listener: Listener| {
        let mut peer = listener.accept(ACCEPTED).await;
        std::fs::write(&spool, "no folder").unwrap();
        sleep(3 * RECONNECT_PAUSE).await;
        peer.publish([1], "a").await;
        assert_eq!(peer.acknowledged(1, Duration::ZERO).await, [1]);
    };
    assert_eq!(run(&["sound"], Some(&spool), script).await.unwrap(), 1);
}

/// A parked tracker whose clock was never set sends the same bytes for each press.
fn press(pkid: u16, dup: bool, retain: bool) -> BytesMut {
    let payload = r#"{"vehicle":"stuck","time":946684800,"lat":50,"lon":10,"alarm":"sos"}"#;
    let mut bytes = BytesMut::new();
    let message = Publish::new("t", QoS::AtLeastOnce, payload, None);
    Publish { pkid, dup, retain, ..message }.write(&mut bytes).unwrap();
    bytes
}

#[tokio::test(start_paused = true)]
async fn a_press_has_one_delivery_id_through_any_faults_but_a_lost_acknowledgement() {
    for seed in 0..40_u64 {
        let mut rolls = (0_u64..).map(|it| xxh3_64(format!("{seed} {it}").as_bytes()));
        let mut roll = |sides: u64| rolls.next().unwrap() % sides;
        let (folder, cluster) = (tempfile::tempdir().unwrap(), Cluster::default());
        let (mut presses, mut lost, mut unacknowledged) = (0, 0, BTreeSet::new());
        for is_last in [false, false, false, true] {
            let urls: &[_] = if is_last || roll(2) == 0 { &["sound"] } else { &["full"] };
            let script = async |mut listener: Listener| {
                for cuts_left in (0..=roll(3)).rev() {
                    let is_sound = is_last && cuts_left == 0;
                    let mut peer = listener.accept(RESUMED).await;
                    for &pkid in &unacknowledged {
                        peer.socket.write_all(&press(pkid, true, false)).await.unwrap();
                    }
                    for _ in 0..roll(4) {
                        // This broker uses each number again as soon as it may.
                        let pkid = (1..).find(|it| !unacknowledged.contains(it)).unwrap();
                        unacknowledged.insert(pkid);
                        presses += 1;
                        // A first try may be lost.
                        if is_sound || roll(4) > 0 {
                            peer.socket.write_all(&press(pkid, false, false)).await.unwrap();
                        }
                    }
                    let seconds = if is_sound { 60 } else { roll(15) };
                    let mut on_the_way = Vec::new();
                    let listen = async {
                        loop {
                            match peer.next().await.unwrap() {
                                Packet::PubAck(it) => on_the_way.push(it.pkid),
                                // The link fails, and the last acknowledgements are lost.
                                Packet::PingReq(_) if !is_sound && roll(3) == 0 => break,
                                Packet::PingReq(_) => {
                                    unacknowledged.retain(|it| !on_the_way.contains(it));
                                    on_the_way.clear();
                                    peer.socket.write_all(&[0xd0, 0]).await.unwrap();
                                }
                                _ => {}
                            }
                        }
                    };
                    timeout(Duration::from_secs(seconds), listen).await.ok();
                    // Two quick cuts in a row would look like a rival for its client ID.
                    sleep(if cuts_left > 0 { Duration::from_secs(11) } else { TICK }).await;
                    while let Ok(Some(packet)) = timeout(Duration::ZERO, peer.next()).await {
                        lost += usize::from(matches!(packet, Packet::PubAck(_)));
                    }
                    lost += on_the_way.len();
                }
            };
            run_on(Cluster { urls, ..cluster.clone() }, Some(folder.path()), script).await.unwrap();
        }
        assert_eq!(cluster.pages(), presses + lost, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_number_that_is_used_again_is_a_new_press_and_a_retained_message_is_not() {
    for (retain, expected) in [(false, 3), (true, 1)] {
        let cluster = Cluster { urls: &["sound"], ..Cluster::default() };
        let script = async |mut listener: Listener| {
            let mut peer = listener.accept(ACCEPTED).await;
            for _ in 0..3 {
                peer.socket.write_all(&press(1, false, retain)).await.unwrap();
                assert_eq!(peer.acknowledged(1, Duration::ZERO).await, [1]);
            }
        };
        run_on(cluster.clone(), None, script).await.unwrap();
        assert_eq!(cluster.pages(), expected);
    }
}

/// N501. Each run gets one press, and ends before it is saved and acknowledged.
#[tokio::test(start_paused = true)]
async fn a_restarted_bridge_takes_a_press_for_new_unless_it_knows_better() {
    let folder = tempfile::tempdir().unwrap();
    let (sound, unwritable) = (Some(folder.path()), Some(Path::new("/dev/null/spool")));
    let runs = [
        (sound, ACCEPTED, false, 1),
        (sound, RESUMED, true, 1),
        (sound, RESUMED, false, 2),
        (sound, RESUMED, true, 2),
        (sound, ACCEPTED, true, 3),
        (None, RESUMED, false, 4),
        (None, RESUMED, true, 5),
        (unwritable, RESUMED, false, 6),
        (unwritable, RESUMED, true, 7),
    ];
    let cluster = Cluster { urls: &["full"], ..Cluster::default() };
    for (spool, answer, dup, expected) in runs {
        let script = async |mut listener: Listener| {
            let mut peer = listener.accept(answer).await;
            peer.socket.write_all(&press(1, dup, false)).await.unwrap();
            assert_eq!(peer.acknowledged(1, Duration::ZERO).await, [0; 0]);
        };
        run_on(cluster.clone(), spool, script).await.unwrap();
        assert_eq!(cluster.pages(), expected, "{spool:?}, dup {dup}");
    }
}

/// N640. The broker has the acknowledgement, and sends the next press into a link that has just failed.
#[tokio::test(start_paused = true)]
async fn a_press_under_a_number_that_was_acknowledged_counts() {
    let cluster = Cluster { urls: &["sound"], ..Cluster::default() };
    let script = async |mut listener: Listener| {
        for (answer, dup) in [(ACCEPTED, false), (RESUMED, true)] {
            let mut peer = listener.accept(answer).await;
            peer.socket.write_all(&press(1, dup, false)).await.unwrap();
            while !matches!(peer.next().await, Some(Packet::PubAck(_))) {}
        }
    };
    run_on(cluster.clone(), None, script).await.unwrap();
    assert_eq!(cluster.pages(), 2);
}

/// The first press is not acknowledged, but the broker is done with it, as when another run has taken it.
#[tokio::test(start_paused = true)]
async fn a_press_that_a_resumed_session_has_not_brought_again_hides_no_later_one() {
    for (has_traffic, seconds) in [(true, 4), (false, 6)] {
        let cluster = Cluster { urls: &["full"], ..Cluster::default() };
        let script = async |mut listener: Listener| {
            let mut peer = listener.accept(ACCEPTED).await;
            peer.socket.write_all(&press(1, false, false)).await.unwrap();
            assert_eq!(peer.acknowledged(1, Duration::ZERO).await, [0; 0]);
            peer = listener.accept(RESUMED).await;
            peer.publish(has_traffic.then_some(2), "a").await;
            peer.acknowledged(seconds, Duration::ZERO).await;
            // The second press is sent into a link that has failed.
            peer = listener.accept(RESUMED).await;
            peer.socket.write_all(&press(1, true, false)).await.unwrap();
            peer.acknowledged(4, Duration::ZERO).await;
        };
        run_on(cluster.clone(), None, script).await.unwrap();
        assert_eq!(cluster.pages(), 2, "traffic: {has_traffic}");
    }
}
