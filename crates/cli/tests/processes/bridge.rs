//! The bridge between a real broker and a real cluster. These need Mosquitto and its clients:
//! `cargo test --release -p convoy --test processes bridge -- --ignored`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use convoy_client::ConnectArgs;
use convoy_formats::body::{self, BodyFormat};
use convoy_service::{Code, IngestAnswer, Refusal};
use rustix::process::Signal;

use crate::support::{Listed, Running, Site, eventually, signal, status};

fn broker_port(site: &Site) -> u16 {
    site.port + 40
}

fn start_broker(site: &Site) -> Running {
    start_broker_with(site, "")
}

fn start_broker_with(site: &Site, setting: &str) -> Running {
    let port = broker_port(site);
    let config = format!(
        "listener {port} 127.0.0.1\nallow_anonymous true\nmax_queued_messages 1000000\n{setting}\n"
    );
    fs::write(site.path("mosquitto.conf"), config).unwrap();
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
    let mut command = Command::new("mosquitto");
    command.env("PATH", path).arg("-c").arg(site.path("mosquitto.conf")).stderr(Stdio::null());
    let broker = Running(command.spawn().expect("mosquitto is installed"));
    eventually("the broker listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
    broker
}

fn urls(nodes: &[Listed]) -> String {
    nodes.iter().map(|node| node.url.as_str()).collect::<Vec<_>>().join(",")
}

fn start_bridge(site: &Site, nodes: &[Listed]) -> Running {
    start_named(site, nodes, "bridge.log", "--topic fleet/#")
}

fn start_named(site: &Site, nodes: &[Listed], log_name: &str, flags: &str) -> Running {
    let (port, urls) = (broker_port(site), urls(nodes));
    let flags =
        format!("--broker mqtt://127.0.0.1:{port} {flags} --refusals refusals.jsonl --spool spool");
    let log = File::create(site.path(log_name)).unwrap();
    let bridge =
        Running(site.command(&format!("bridge --url {urls} {flags}")).stderr(log).spawn().unwrap());
    eventually("the bridge subscribes", || site.read(log_name).contains("subscribed"));
    bridge
}

/// Publishes each line as a message, and waits until the broker has them all.
fn publish(site: &Site, lines: &str) {
    publish_with(site, "-t fleet/all", lines);
}

fn publish_with(site: &Site, flags: &str, lines: &str) {
    let flags = format!("-h 127.0.0.1 -p {} -q 1 {flags} -l", broker_port(site));
    let mut child =
        Command::new("mosquitto_pub").args(flags.split(' ')).stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
    assert!(child.wait().unwrap().success());
}

fn positions(vehicles: Range<u32>) -> String {
    let time_ms = jiff::Timestamp::now().as_millisecond() + 20_000;
    vehicles
        .map(|id| format!("{{\"vehicle\":{id},\"time\":{time_ms},\"lat\":52.{id},\"lon\":13.4}}\n"))
        .collect()
}

fn await_saved(site: &Site, nodes: &[Listed], count: u32) {
    eventually("every fix is saved", || {
        let export = site.command(&format!("export --url {}", urls(nodes))).output().unwrap();
        let csv = String::from_utf8(export.stdout).unwrap();
        let ids: Vec<u32> = csv
            .lines()
            .skip(1)
            .map(|row| row.split(',').next().unwrap().parse().unwrap())
            .collect();
        let distinct = BTreeSet::from_iter(ids.iter().copied());
        assert_eq!(ids.len(), distinct.len(), "a fix is stored twice");
        distinct.into_iter().eq(0..count)
    });
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn an_alarm_without_a_position_is_stored_or_recorded_as_lost() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    let _bridge = start_bridge(&site, &nodes);
    publish(&site, &positions(0..1));
    await_saved(&site, &nodes, 1);
    publish(
        &site,
        "{\"vehicle\":0,\"alarm\":\"sos\"}\n{\"vehicle\":1,\"time\":1780315200,\"alarm\":\"tow\"}\n",
    );
    let export = format!("export --late --url {}", urls(&nodes));
    eventually("the alarm is stored", || site.run(&export).contains(",sos"));
    let is_recorded = || site.read("refusals.jsonl").contains("the alarm tow is not stored");
    eventually("the other is recorded", is_recorded);
    assert_eq!(site.read("refusals.jsonl").lines().count(), 3);
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn nothing_is_lost_when_a_node_is_killed() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 3"), start_broker(&site));
    let _bridge = start_bridge(&site, &nodes);
    publish(&site, &positions(0..5000));
    signal(nodes[0].pid, Signal::KILL);
    publish(&site, &positions(5000..10_000));
    await_saved(&site, &nodes, 10_000);
    assert_eq!(site.read("refusals.jsonl"), "");
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn nothing_is_lost_when_the_bridge_is_killed_with_messages_in_hand() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    let bridge = start_bridge(&site, &nodes);
    publish(&site, &positions(0..1000));
    await_saved(&site, &nodes, 1000);

    // With no cluster, the bridge takes these and can save none.
    signal(nodes[0].pid, Signal::KILL);
    publish(&site, &positions(1000..3000));
    eventually("the bridge waits", || site.read("bridge.log").contains("waiting for the cluster"));
    drop(bridge);
    publish(&site, &positions(3000..4000));

    let nodes = site.up("");
    let _bridge = start_bridge(&site, &nodes);
    await_saved(&site, &nodes, 4000);
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn refusals_are_recorded_and_block_nothing() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    let bridge = start_bridge(&site, &nodes);
    let late = r#"{"vehicle":"old","time":1700000000,"lat":52,"lon":13}"#;
    publish(&site, &format!("online\n{late}\n{}", positions(0..10)));
    await_saved(&site, &nodes, 10);
    // The bridge takes these only after it has acknowledged the first.
    publish(&site, &positions(10..20));
    await_saved(&site, &nodes, 20);
    drop(bridge);

    let _bridge = start_bridge(&site, &nodes);
    publish(&site, &positions(20..30));
    await_saved(&site, &nodes, 30);
    let record = site.read("refusals.jsonl");
    let lines: Vec<serde_json::Value> = record.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(lines.len(), 2, "{record}");
    assert!(lines[0]["status"] == "invalid" && lines[0]["payload"] == "online", "{record}");
    assert!(lines[1]["status"] == "late" && lines[1]["vehicle"] == "old", "{record}");
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn a_dead_bridge_takes_no_share_from_a_living_one() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    let flags = |id| format!("--topic $share/convoy/fleet/# --client-id {id}");
    let _living = start_named(&site, &nodes, "a.log", &flags("a"));
    drop(start_named(&site, &nodes, "b.log", &flags("b")));
    publish(&site, &positions(0..100));
    await_saved(&site, &nodes, 100);
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn a_filter_of_an_earlier_run_saves_nothing_and_can_be_removed() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    drop(start_named(&site, &nodes, "bridge.log", "--topic test/#"));
    let bridge = start_bridge(&site, &nodes);
    publish_with(&site, "-t test/all", &positions(900..901));
    eventually("it is refused", || !site.read("refusals.jsonl").is_empty());
    // The second round shows that the first has been acknowledged.
    for count in [10, 20] {
        publish(&site, &positions(count - 10..count));
        await_saved(&site, &nodes, count);
    }
    drop(bridge);

    let _bridge = start_named(&site, &nodes, "bridge.log", "--topic fleet/# --unsubscribe test/#");
    publish(&site, &positions(20..30));
    await_saved(&site, &nodes, 30);
    publish_with(&site, "-t test/all", &positions(901..902));
    publish(&site, &positions(30..40));
    await_saved(&site, &nodes, 40);
    // Longer than a connection's probation, after which that message would be refused.
    std::thread::sleep(std::time::Duration::from_secs(11));
    let record = site.read("refusals.jsonl");
    assert!(record.lines().count() == 1 && record.contains("--unsubscribe"), "{record}");
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn a_retained_message_is_taken_once() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    publish_with(&site, "-t fleet/state -r", "online\n");
    for first in [0, 20] {
        let _bridge = start_bridge(&site, &nodes);
        for count in [first + 10, first + 20] {
            publish(&site, &positions(count - 10..count));
            await_saved(&site, &nodes, count);
        }
    }
    assert_eq!(site.read("refusals.jsonl").lines().count(), 1);
}

/// The broker delivers it as it would one that was published a moment before the bridge began.
#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
#[should_panic(expected = "N332")]
fn open_n332_an_old_retained_alarm_without_a_time_is_not_dated_now() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1 --clock-speed 50"), start_broker(&site));
    let url = &nodes[0].url;
    let now_ms = || status(&ConnectArgs::of_urls([url])).now_ms;
    publish_with(&site, "-t fleet/t -r", "{\"vehicle\":\"t\",\"alarm\":\"sos\"}\n");
    let published_ms = now_ms();
    eventually("time passes", || now_ms() > published_ms + 180_000);
    let _bridge = start_bridge(&site, &nodes);
    let stored_s = || {
        let export = site.run(&format!("export --url {url} --late"));
        export.lines().find_map(|it| it.strip_prefix("t,")?.split(',').next()?.parse::<f64>().ok())
    };
    eventually("it is stored", || stored_s().is_some());
    assert!(stored_s().unwrap() * 1e3 < (published_ms + 120_000) as f64, "N332");
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn bridges_that_evict_each_other_name_the_cause() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1"), start_broker(&site));
    let logs = ["a.log", "b.log"];
    let _bridges = logs.map(|log| start_named(&site, &nodes, log, "--topic fleet/#"));
    eventually("both say so", || logs.iter().all(|log| site.read(log).contains("--client-id")));
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn a_second_bridge_with_one_id_stops_and_refuses_none_of_the_others_messages() {
    let site = Site::new();
    let (nodes, _broker) = (site.up("--nodes 1 --lateness-ms 300000"), start_broker(&site));
    let [_vans, mut buses] = ["vans", "buses"]
        .map(|name| start_named(&site, &nodes, &format!("{name}.log"), &format!("--topic {name}")));
    publish_with(&site, "-t vans", &positions(0..20));
    eventually("the second fails", || buses.0.try_wait().unwrap().is_some_and(|it| !it.success()));
    assert!(site.read("buses.log").contains("--client-id"));
    await_saved(&site, &nodes, 20);
    assert_eq!(site.read("refusals.jsonl"), "");
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn a_broker_that_assigns_client_ids_keeps_the_session_through_a_stall() {
    let site = Site::new();
    let nodes = site.up("--nodes 1");
    let _broker = start_broker_with(&site, "use_username_as_clientid true");
    let _bridge = start_named(&site, &nodes, "bridge.log", "--topic fleet/# --broker-user bridge");
    signal(nodes[0].pid, Signal::STOP);
    // For well over the time after which the bridge takes a message for stuck.
    for step in 0..25 {
        publish_with(&site, "-t fleet/all -u tracker", &positions(4 * step..4 * step + 4));
        std::thread::sleep(std::time::Duration::from_millis(250));
    }
    signal(nodes[0].pid, Signal::CONT);
    await_saved(&site, &nodes, 100);
}

/// What a stand-in node has saved, and whether it takes vehicle 0.
#[derive(Default)]
struct Choosy {
    saved: BTreeSet<Vec<u8>>,
    takes_all: bool,
}

#[test]
#[ignore = "needs mosquitto and mosquitto_pub"]
fn a_fix_that_must_wait_holds_up_no_other_and_outlasts_the_bridge() {
    let (site, node) = (Site::new(), Arc::new(Mutex::new(Choosy::default())));
    let shared = node.clone();
    let answer = async move |body: axum::body::Bytes| {
        let parsed = body::parse(BodyFormat::Binary, &body, &Default::default()).unwrap();
        let (mut node, mut answer) = (shared.lock().unwrap(), IngestAnswer::default());
        for (index, (vehicle, _)) in parsed.fixes.iter().enumerate() {
            if vehicle == b"0" && !node.takes_all {
                answer.refused.push(Refusal::new(index, Code::Unavailable, "".into()));
            } else {
                node.saved.insert(vehicle.into());
                answer.saved += 1;
            }
        }
        axum::Json(answer)
    };
    let (runtime, _broker) = (tokio::runtime::Runtime::new().unwrap(), start_broker(&site));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(
        axum::serve(
            listener,
            axum::Router::new().route("/v1/positions", axum::routing::post(answer)),
        )
        .into_future(),
    );
    let nodes = [Listed { url, pid: 0, folder: site.path("") }];

    let bridge = start_bridge(&site, &nodes);
    // More than the broker sends ahead of an acknowledgement.
    publish(&site, &positions(0..20_000));
    eventually("the others are saved", || node.lock().unwrap().saved.len() == 19_999);
    drop(bridge);
    let _bridge = start_bridge(&site, &nodes);
    node.lock().unwrap().takes_all = true;
    eventually("it is sent again", || node.lock().unwrap().saved.len() == 20_000);
}
