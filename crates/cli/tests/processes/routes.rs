//! Route and pace alerts on a real cluster: seeded, declared to, failed over, and verified.

use std::fmt::Write;
use std::process::Stdio;

use convoy_client::{ConnectArgs, Method};
use convoy_core::time::rfc3339;
use convoy_core::{Millis, Point, RouteInput};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::support::{Running, Site, eventually, signal, status};

pub const HEADER: &str = "vehicle,time,lat,lon\n";
pub const EAST: [f64; 2] = [1.0, 0.0];
const NORTH: [f64; 2] = [0.0, 1.0];
pub const SOUTH: [f64; 2] = [0.0, -1.0];
const FORK_M: f64 = 1_200.0;

/// A trip that goes east to the fork, and then on in a direction at 15 m/s.
pub fn trip(csv: &mut String, vehicle: &str, start_ms: Millis, onward: [f64; 2], halt_s: i64) {
    for time_s in (0..260 + halt_s).step_by(5) {
        let driven_m = 15.0 * (time_s - (time_s - 60).clamp(0, halt_s)) as f64;
        let beyond_m = (driven_m - FORK_M).max(0.0);
        let (east_m, north_m) = (driven_m.min(FORK_M) + onward[0] * beyond_m, onward[1] * beyond_m);
        let (lat, lon) = (1.0 + north_m / 111e3, 1.0 + east_m / 111e3);
        writeln!(csv, "{vehicle},{},{lat:.6},{lon:.6}", start_ms + time_s * 1_000).unwrap();
    }
}

/// Thirty trips from one place, half to the east and half to the north.
pub fn history() -> String {
    let mut csv = HEADER.to_owned();
    for number in 0..30 {
        let onward = if number % 2 == 0 { EAST } else { NORTH };
        trip(&mut csv, &format!("old{number}"), 1_600_000_000_000 + number * 100_000, onward, 0);
    }
    csv
}

/// The model is seeded before the erasure, so only the checkpoint can give the reference its roads.
#[test]
fn route_alerts_after_an_erasure_and_a_failover_are_verified_from_a_checkpoint() {
    let (site, runtime) = (Site::new(), Runtime::new().unwrap());
    let mut live = HEADER.to_owned();
    trip(&mut live, "detour", 1_700_000_000_000, SOUTH, 0);
    std::fs::write(site.path("history.csv"), history()).unwrap();
    std::fs::write(site.path("live.csv"), live).unwrap();
    std::fs::write(site.path("gone.csv"), format!("{HEADER}gone,1700000000000,5,5\n")).unwrap();
    let nodes = site.up("--nodes 3 --clock-speed 15 --duration-ms 30000 --linger-slices 3");
    let urls: Vec<_> = nodes.iter().map(|node| node.url.clone()).collect();
    let (connect, url) = (ConnectArgs::of_urls(&urls), format!("--url {}", urls.join(",")));
    let client = connect.connect().unwrap();
    site.run(&format!("seed history.csv {url}"));
    site.run(&format!("send gone.csv --now {url}"));
    eventually("the model is seeded", || status(&connect).routes.places > 0);
    let has_checkpoint = || !runtime.block_on(client.route_checkpoint(0)).unwrap().is_empty();
    assert!(!has_checkpoint(), "a whole history needs none");
    site.run(&format!("admin erase gone {url}"));
    eventually("a checkpoint is taken", has_checkpoint);

    site.run(&format!("send live.csv --now {url}"));
    let before = status(&connect);
    let coordinator = before.nodes.iter().find(|node| node.address == before.coordinator).unwrap();
    let last = before.charter.settings.slice_of(before.now_ms);
    signal(nodes.iter().find(|node| node.url == coordinator.url).unwrap().pid, Signal::KILL);
    eventually("the trip is published", || status(&connect).published >= last);
    let summary = site.run(&format!("verify {url}"));
    assert!(summary.contains("from the cluster's own checkpoint"), "{summary}");
    assert!(summary.contains("of them are route") && !summary.contains("\n0 of them"), "{summary}");
}

/// Fixes expire three minutes at a time, so these steps take the retained ones up to the first
/// checkpoint and past it. Detours are under way throughout.
#[test]
fn route_alerts_are_verified_however_near_retention_has_come_to_the_checkpoint() {
    let site = Site::new();
    let mut live = HEADER.to_owned();
    for number in 0..120 {
        let (vehicle, angle) = (format!("detour{number}"), -0.8 - 0.02 * number as f64);
        let start_ms = 1_700_000_000_000 + number * 60_000;
        trip(&mut live, &vehicle, start_ms, [angle.cos(), angle.sin()], 200);
    }
    let mut rows = Vec::from_iter(live.lines().skip(1));
    rows.sort_by_key(|row| row.split(',').nth(1));
    std::fs::write(site.path("live.csv"), format!("{HEADER}{}\n", rows.join("\n"))).unwrap();
    std::fs::write(site.path("history.csv"), history()).unwrap();
    let url = site.up("--nodes 1 --clock-speed 50").remove(0).url;
    let connect = ConnectArgs::of_urls([&url]);
    site.run(&format!("seed history.csv --url {url}"));
    let mut send = site.command(&format!("send live.csv --now --url {url}"));
    let _sending = Running(send.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());

    let mut has_compared_routes = false;
    for _ in 0..4 {
        let retained_from = status(&connect).fixes_retained_from;
        site.run(&format!("admin retain 10min --only fixes --url {url}"));
        eventually("fixes expire", || status(&connect).fixes_retained_from > retained_from);
        site.run(&format!("admin retain forever --url {url}"));
        eventually("routes are checked", || {
            let summary = site.run(&format!("verify --url {url}"));
            has_compared_routes |=
                summary.contains("of them are route") && !summary.contains("\n0 of them");
            summary.contains("from the cluster's own checkpoint")
        });
    }
    assert!(has_compared_routes);
}

#[test]
fn route_alerts_survive_a_failover_and_verify() {
    let (site, runtime) = (Site::new(), Runtime::new().unwrap());
    let mut live = HEADER.to_owned();
    let trips =
        [("usual", NORTH, 0), ("a::declared", NORTH, 0), ("detour", SOUTH, 0), ("halt", EAST, 300)];
    for (number, (vehicle, onward, halt_s)) in (0..).zip(trips) {
        trip(&mut live, vehicle, 1_700_000_000_000 + number * 40_000, onward, halt_s);
    }
    std::fs::write(site.path("history.csv"), history()).unwrap();
    std::fs::write(site.path("live.csv"), live).unwrap();

    // Of six nodes, some hold shards and no copy of the control log.
    let nodes = site.up("--nodes 6 --clock-speed 15");
    let urls: Vec<_> = nodes.iter().map(|node| node.url.clone()).collect();
    let (connect, url) = (ConnectArgs::of_urls(&urls), format!("--url {}", urls.join(",")));
    let client = connect.connect().unwrap();
    site.run(&format!("seed history.csv {url}"));
    site.run(&format!("seed history.csv {url}"));
    let to = Some(Point::from_degrees(1.0, 1.0 + 3_800.0 / 111e3));
    let declared = [RouteInput::Destination { vehicle: "a::declared".into(), to }];
    runtime.block_on(client.add_route_inputs(&declared)).unwrap();
    let half = serde_json::json!([{"vehicle": "usual", "lat": 1.0}]);
    let refusal =
        runtime.block_on(client.request(Method::POST, "/v1/destinations", |r| r.json(&half)));
    assert!(refusal.unwrap_err().to_string().contains("item 0"));
    eventually("the model is seeded", || status(&connect).routes.places > 0);

    let mut sender = site.command(&format!("send live.csv --now {url}")).spawn().unwrap();
    eventually("trips are scored", || status(&connect).routes.scorable_share > 0.9);
    let before = status(&connect);
    let coordinator = before.nodes.iter().find(|node| node.address == before.coordinator).unwrap();
    signal(nodes.iter().find(|node| node.url == coordinator.url).unwrap().pid, Signal::KILL);
    assert!(sender.wait().unwrap().success());
    let settings = before.charter.settings;
    let last = settings.slice_of(status(&connect).now_ms);
    eventually("the trips are published", || status(&connect).published >= last);

    let alerts = site.run(&format!("alerts {url}"));
    let field =
        |line: &str, name| serde_json::from_str::<serde_json::Value>(line).unwrap()[name].clone();
    let started = alerts.lines().filter(|line| line.contains(".started"));
    let started: Vec<_> =
        started.map(|line| [field(line, "vehicle"), field(line, "reason")]).collect();
    assert_eq!(
        started,
        [["a::declared", "detour"], ["detour", "detour"], ["halt", "halt"]],
        "{alerts}"
    );
    // A window that starts at the halt's alert needs the seeded model, and the trip before it.
    let slice_of = |line: &str| field(line, "slice").as_i64().unwrap();
    let halted = slice_of(alerts.lines().find(|line| line.contains("pace.started")).unwrap());
    for (from, flag, words) in [
        (0, "", "of them are route"),
        (halted, "", "of them are route"),
        (halted, "--no-routes", "route and pace events were NOT compared"),
    ] {
        let count = alerts.lines().filter(|line| (from..=last).contains(&slice_of(line))).count();
        let [from, until] = [from.max(before.charter.first_slice), last]
            .map(|slice| rfc3339(settings.end_of(slice)));
        let summary = site.run(&format!("verify {url} --from {from} --until {until} {flag}"));
        assert!(summary.contains(&format!("\n{count} {words}")), "{summary}");
    }

    let detour = alerts.lines().find(|line| line.contains("route.started")).unwrap();
    let coordinator = status(&connect).coordinator;
    let living =
        status(&connect).nodes.into_iter().find(|it| it.address == coordinator).unwrap().url;
    for lie in
        [detour.replace(r#""reason":"detour""#, r#""reason":"halt""#), format!("{detour},{detour}")]
    {
        let liar = crate::verify::proxy(&runtime, &living, "/v1/alerts", detour, &lie);
        site.refuse(&format!("verify --url {liar}"), "the first difference");
    }

    // The second run starts in mid-trip, with nothing but what the first has saved.
    let [before_halt, until] = [halted - 3, last].map(|slice| rfc3339(settings.end_of(slice)));
    site.run(&format!("verify {url} --starting-points points --until {before_halt}"));
    let resumed = site
        .command(&format!("verify {url} --starting-points points --until {until}"))
        .output()
        .unwrap();
    let [summary, notes] =
        [resumed.stdout, resumed.stderr].map(|it| String::from_utf8(it).unwrap());
    let count = alerts.lines().filter(|line| (halted - 2..=last).contains(&slice_of(line))).count();
    assert!(
        summary.starts_with(&format!("verified {} slices", last - halted + 3)),
        "{summary}{notes}"
    );
    assert!(
        summary.contains(&format!("\n{count} of them are route")) && notes.is_empty(),
        "{summary}{notes}"
    );

    let inputs = site.run(&format!("export --route-inputs {url}"));
    assert_eq!(inputs.lines().count(), 31, "seeding twice must teach once");
    std::fs::write(site.path("inputs.jsonl"), inputs).unwrap();
    site.run(&format!("export -o fixes.csv {url}"));
    for command in ["scan", "reference"] {
        let events = site
            .run(&format!("{command} fixes.csv --route-inputs inputs.jsonl --last-slice {last}"));
        assert!(events.lines().count() >= 4 && alerts.starts_with(&events), "{command}: {events}");
    }
}

/// Trips of 100 points that wind about, each from a place of its own.
fn scattered_trips(numbers: std::ops::Range<i32>) -> Vec<RouteInput> {
    let trip = |number: i32| {
        let point = |step: i32| Point {
            lat_e7: 10_000_000 + number / 40 * 4_000_000 + step * 30_000,
            lon_e7: 10_000_000 + number % 40 * 200_000 + step / 2 % 2 * 30_000,
        };
        let timed = |step: i32| (1_600_000_000_000 + i64::from(step) * 30_000, point(step));
        RouteInput::PastTrip((0..100).map(timed).collect())
    };
    numbers.map(trip).collect()
}

#[test]
fn the_route_model_keeps_within_the_clusters_bound() {
    let (site, runtime) = (Site::new(), Runtime::new().unwrap());
    let nodes = site.up("--nodes 1 --clock-speed 50 --route-memory-mib 1");
    let connect = ConnectArgs::of_urls([&nodes[0].url]);
    let client = connect.connect().unwrap();
    for first in (0..2_000).step_by(250) {
        runtime.block_on(client.add_route_inputs(&scattered_trips(first..first + 250))).unwrap();
    }
    eventually("all is taken", || status(&connect).routes.inputs_waiting == 0);
    let taken = status(&connect).published;
    eventually("all is learned", || status(&connect).published > taken + 2);
    let model_bytes = status(&connect).routes.model_bytes;
    assert!((256 << 10..=768 << 10).contains(&model_bytes), "{model_bytes}");
}

#[test]
fn a_running_clusters_model_shrinks_and_grows_with_its_bound() {
    let (site, runtime) = (Site::new(), Runtime::new().unwrap());
    let nodes = site.up("--nodes 1 --memory 512MiB --clock-speed 20");
    let connect = ConnectArgs::of_urls([&nodes[0].url]);
    let client = connect.connect().unwrap();
    let settle = || {
        eventually("all is taken", || status(&connect).routes.inputs_waiting == 0);
        let now = status(&connect);
        let due = now.charter.changes.last().map_or(0, |it| it.from_slice).max(now.published);
        eventually("all is learned", || status(&connect).published > due + 2);
        status(&connect).routes.model_bytes
    };
    let teach = |firsts: std::ops::Range<_>| {
        for first in firsts.step_by(250) {
            let trips = scattered_trips(first..first + 250);
            runtime.block_on(client.add_route_inputs(&trips)).unwrap();
        }
        settle()
    };
    let set = |mib: u32| format!("admin --url {} set route_memory_mib={mib}", nodes[0].url);
    let order = |mib| assert!(site.command(&set(mib)).output().unwrap().status.success());
    assert!(teach(0..1_000) > 768 << 10);
    order(1);
    let shrunk_bytes = settle();
    assert!(shrunk_bytes <= 768 << 10, "{shrunk_bytes}");
    site.refuse(&set(257), "give every node at least 514 MiB");
    order(256);
    settle();
    assert!(teach(1_000..2_000) > 768 << 10);
}

#[test]
fn a_cluster_without_routes_refuses_destinations_and_past_trips() {
    let (site, runtime) = (Site::new(), Runtime::new().unwrap());
    let nodes = site.up("--nodes 1 --no-routes");
    let client = ConnectArgs::of_urls([&nodes[0].url]).connect().unwrap();
    let declared =
        RouteInput::Destination { vehicle: "a".into(), to: Some(Point::from_degrees(1.0, 1.0)) };
    for inputs in [vec![declared], scattered_trips(0..1)] {
        let refusal = runtime.block_on(client.add_route_inputs(&inputs)).unwrap_err();
        assert!(refusal.to_string().contains("--no-routes"), "{refusal}");
    }
}

#[test]
fn routes_get_a_quarter_of_the_memory_and_a_node_that_is_too_small_is_told() {
    let site = Site::new();
    let nodes = site.up("--nodes 1 --memory 512MiB");
    let cluster = status(&ConnectArgs::of_urls([&nodes[0].url]));
    assert_eq!(cluster.charter.settings.route_memory_mib, 128);
    let joining = format!("node {} --seeds {}", site.node_flags(5), cluster.coordinator);
    site.refuse(&format!("{joining} --memory 200MiB"), "give it at least 256 MiB");
}

#[test]
fn scan_says_what_share_of_trips_it_could_score() {
    let site = Site::new();
    std::fs::write(site.path("history.csv"), history()).unwrap();
    let said =
        String::from_utf8(site.command("scan history.csv").output().unwrap().stderr).unwrap();
    let line = said.lines().find_map(|line| line.strip_prefix("routes: ")).expect(&said);
    let percent: u32 = line.split_once('%').unwrap().0.parse().unwrap();
    // The first trips have no others before them.
    assert!((50..90).contains(&percent), "{line}");
}
