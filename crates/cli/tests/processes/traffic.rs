//! `convoy sim`, `convoy send` and `convoy bench`.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use convoy_client::{ConnectArgs, Receipt, Rows, Sender};
use convoy_core::{Fix, Point};
use convoy_service::Code;
use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Listed, Running, Site, eventually, saved, signal};

/// Each row's vehicle and place, which no shift of time changes.
fn places(csv: &str) -> Vec<String> {
    let place = |row: &str| {
        let fields: Vec<_> = row.split(',').collect();
        [fields[0], fields[2], fields[3]].join(",")
    };
    let mut places: Vec<_> = csv.lines().skip(1).map(place).collect();
    places.sort();
    places
}

#[test]
fn an_old_file_is_late_as_it_is_and_saved_whole_when_moved_to_now() {
    let site = Site::new();
    let url = &site.up("--nodes 1 --clock-speed 4")[0].url;
    site.run("sim --vehicles 200 --duration-s 10 --late-share 0 --duplicate-share 0 -o old.csv");
    site.refuse(&format!("send old.csv --url {url}"), "late and not stored");
    site.run(&format!("send old.csv --url {url} --now --body csv --batch 3"));
    let sent = places(&site.read("old.csv"));
    assert!(sent.len() > 100);
    assert_eq!(places(&site.run(&format!("export --url {url}"))), sent);
}

#[test]
fn the_generator_fails_if_fixes_have_no_answer_and_still_lists_what_it_planted() {
    let site = Site::new();
    let Listed { url, pid, .. } = &site.up("--nodes 1")[0];
    let flags = "--vehicles 200 --duration-s 3600 --planted planted.jsonl";
    let mut command = site.command(&format!("sim --url {url} {flags}"));
    let mut sim = Running(command.stderr(Stdio::piped()).spawn().unwrap());
    eventually("fixes are saved", || saved(&ConnectArgs::of_urls([url])) > 0);
    signal(*pid, Signal::KILL);
    let mut said = BufReader::new(sim.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.contains("waiting")));
    signal(sim.0.id(), Signal::INT);
    let last = said.last().unwrap();
    assert!(!sim.0.wait().unwrap().success() && last.contains("not known to be saved"), "{last}");
    assert!(!site.read("planted.jsonl").is_empty());
}

#[test]
fn the_generator_lists_what_it_planted_though_its_reader_leaves() {
    let site = Site::new();
    let words = "sim --vehicles 200 --duration-s 3600 --planted";
    site.run(&format!("{words} whole.jsonl"));
    let mut sim =
        site.command(&format!("{words} cut.jsonl")).stdout(Stdio::piped()).spawn().unwrap();
    drop(sim.stdout.take());
    assert!(sim.wait().unwrap().success() && !site.read("whole.jsonl").is_empty());
    assert!(site.read("cut.jsonl") == site.read("whole.jsonl"), "the list is cut short");
}

#[test]
fn the_generator_fails_if_the_reader_of_a_named_file_leaves() {
    let site = Site::new();
    for flags in ["-o /dev/stdout", "-o fixes.csv --all-trips --planted /dev/stdout"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut sim = site.command(&format!("sim --vehicles 200 --duration-s 3600 {flags}"));
        let ended = sim.stdout(writer).output().unwrap();
        let said = String::from_utf8(ended.stderr).unwrap();
        assert!(!ended.status.success(), "{flags}: {said}");
        assert!(said.contains("reader has gone") || said.contains("Broken pipe"), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_node_tells_a_sender_which_shards_put_fixes_off() {
    let site = tokio::task::block_in_place(Site::new);
    let url = &site.up("--nodes 1 --cores 1 --memory 256MiB --no-routes")[0].url;
    let (answered, mut receipts) = tokio::sync::mpsc::unbounded_channel();
    let observe = move |receipt: Receipt| _ = answered.send(receipt.refused);
    let client = ConnectArgs::of_urls([url]).connect().unwrap();
    let sender = Sender::observed(client, Default::default(), observe);
    let mut shards = std::collections::BTreeSet::new();
    let fill = async {
        for first in (0..).step_by(5_000) {
            assert!(first < 4_000_000, "{}", sender.tally());
            let (mut rows, now_ms) = (Rows::default(), jiff::Timestamp::now().as_millisecond());
            for number in first..first + 5_000 {
                let [lat, lon] =
                    [number / 2_000, number % 2_000].map(|it| 1.0 + f64::from(it) / 100.0);
                rows.push(
                    number.to_string().as_bytes(),
                    &Fix::new(now_ms, Point::from_degrees(lat, lon)),
                    0,
                );
            }
            sender.send(rows).await.unwrap();
            while sender.tally().waiting > 0 && shards.len() < 2 {
                let refused = receipts.recv().await.unwrap();
                shards
                    .extend(refused.iter().filter(|it| it.code == Code::PutOff).map(|it| it.shard));
            }
            if shards.len() > 1 {
                return;
            }
        }
    };
    let limit = std::time::Duration::from_secs(120);
    tokio::time::timeout(limit, fill).await.expect("two shards put fixes off in time");
}

#[test]
fn the_benchmark_times_every_slice_and_finds_the_convoys_while_a_node_is_killed() {
    let site = Site::new();
    let flags = "--clock-speed 12 --vehicles 300 --convoys 10 --late-share 0 --warm-up-s 220 \
        --duration-s 80 --fault kill --fault-rest-s 100 --verify --json";
    let printed = site.run(&format!("bench --port {} {flags}", site.port));
    let report: Value = serde_json::from_str(&printed).unwrap();
    let slices = report["alerts"]["slices"].as_array().unwrap();
    assert_eq!(slices.len(), 8);
    assert!(slices.iter().all(|slice| slice["arrived"] == true));
    assert!(report["planted"]["convoys"].as_u64().unwrap() > 0);
    assert!(report["fixes"]["saved"].as_u64().unwrap() > 0);
    assert_eq!(report["faults"][0]["was_coordinator"], true);
    assert_eq!(report["verified"], true);
    assert!((0..3).all(|node| crate::support::is_free(site.port + node)));
}

#[test]
fn the_benchmark_reports_a_carriers_backlog_and_a_retry_storm() {
    let site = Site::new();
    let flags = "--nodes 1 --clock-speed 10 --vehicles 800 --warm-up-s 0 --duration-s 70 --json";
    let bench = |surge: &str| -> Value {
        serde_json::from_str(&site.run(&format!("bench --port {} {flags} {surge}", site.port)))
            .unwrap()
    };
    site.refuse(&format!("bench {flags} --outage-s 80"), "needs at least 110");
    let surge = &bench("--outage-s 35")["surge"];
    assert!(surge["kind"] == "outage" && surge["ack_ms"]["p99"].as_f64() > Some(0.0), "{surge}");
    let fixes = &bench("--outage-s 35 --unordered 5")["fixes"];
    assert!(fixes["saved"].as_u64() > Some(5_000) && fixes["unsent"] == 0, "{fixes}");
    // Three quarters of 800 vehicles send about 75 points a second, on a clock ten times as fast.
    let surge = &bench("--storm-s 40")["surge"];
    let [offered, saved] = ["offered_per_s", "saved_per_s"].map(|it| surge[it].as_f64().unwrap());
    assert!((400.0..1_100.0).contains(&offered) && saved > 0.0 && saved <= offered, "{surge}");
}

#[test]
fn a_shortened_silence_still_parts_what_is_on_either_side() {
    let site = Site::new();
    let url = &site.up("--nodes 1 --clock-speed 20")[0].url;
    let rows = "vehicle,time,lat,lon\na,1780300800,48,11\na,1780387200,48,11\n";
    std::fs::write(site.path("days.csv"), rows).unwrap();
    let said = site.command(&format!("send days.csv --url {url} --now")).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    let shift_s = |line: &str| line.split_once("shifted by ")?.1.strip_suffix(" s")?.parse().ok();
    let shifts_s: Vec<i64> = said.lines().filter_map(shift_s).collect();
    let apart_ms = (86_400 + shifts_s[1] - shifts_s[0]) * 1_000;
    let settings = convoy_core::Settings::default();
    assert!(apart_ms > settings.gap_ms_max + settings.lateness_ms, "{said}");
    assert!(apart_ms < 43_200_000, "{said}");
}

#[test]
fn the_rows_of_a_pipe_are_sent_as_they_come() {
    let site = Site::new();
    let url = &site.up("--nodes 1 --lateness-ms 300000")[0].url;
    let (connect, mut count) = (ConnectArgs::of_urls([url]), 0);
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let json = |id| format!(r#"{{"vehicle":"{id}","time":{now_ms},"lat":52,"lon":13}}"#);
    // Each piece ends one row, and most begin the next.
    let streams = [
        [
            format!(
                "A title\nvehicle,time,lat,lon,note\na,{now_ms},52,13,\nb,{now_ms},52,13,\"two\n"
            ),
            "lines\"\n".into(),
            String::new(),
        ],
        [format!("{}\n  ", json("c")), format!("{}\n", json("d")), String::new()],
        [format!("[{},", json("e")), format!("{},", json("f")), format!("{}]", json("f"))],
    ];
    for [first, second, end] in streams {
        let mut command = site.command(&format!("send - --url {url}"));
        let mut send = Running(command.stdin(Stdio::piped()).spawn().unwrap());
        let mut pipe = send.0.stdin.take().unwrap();
        for piece in [first, second] {
            pipe.write_all(piece.as_bytes()).unwrap();
            count += 1;
            eventually("the row is saved", || saved(&connect) == count);
        }
        pipe.write_all(end.as_bytes()).unwrap();
        drop(pipe);
        assert!(send.0.wait().unwrap().success());
    }
}

#[test]
fn a_plain_send_ignores_received_times() {
    let site = Site::new();
    let url = &site.up("--nodes 1 --cores 1 --no-routes")[0].url;
    let now = jiff::Timestamp::now();
    let rows = ["", "0000-00-00 00:00:00", "1.79948E+09", "2026-06-01 08:00:00"]
        .map(|received| format!("v{received},{now},50,8,{received}\n"));
    let text = format!("vehicle,time,lat,lon,server_time\n{}", rows.concat());
    std::fs::write(site.path("a.csv"), text).unwrap();
    site.run(&format!("send a.csv --url {url}"));
    assert_eq!(site.run(&format!("export --late --url {url}")).lines().count(), 1 + rows.len());
}
