//! Data folders that releases have written, which every later release must open whole.
//!
//! Each of `tests/releases/VERSION` holds one node's folder, and what the node must give from it.
//! It was stopped with a group and a pace episode open, so their ends show that it kept its state.
//! Never write one again. A release adds its own with `scripts/write-release-folder`.
//! `0.7.0-preview` is of commit `dd199e02`.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use convoy_client::{ConnectArgs, Method};
use convoy_core::time::rfc3339;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::routes::{EAST, HEADER, SOUTH, history, trip};
use crate::support::{Running, Site, eventually, signal, status};

/// The release that has this build's cluster version. The folder of any earlier one must rise to it.
const RELEASE_OF_THIS_VERSION: &str = "0.7.0";
/// A folder is tied to its advertised address. A lone node never calls it, so it need not be free.
const FLAGS: &str = "--advertise 127.0.0.1:11999 --machine fixture --cores 1 --shards 2 \
                     --clock-speed 30 --log warn";
/// So many slices after the founding, every group and episode has ended.
const QUIET_AFTER_SLICES: i64 = 150;
/// A new cluster has its release's version by then, and no folder was stopped so early.
const FOUNDING_SLICES: i64 = 30;

fn releases() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

struct Lone<'a> {
    site: &'a Site,
    process: Running,
    url: String,
}

impl<'a> Lone<'a> {
    fn start(site: &'a Site) -> Self {
        let mut command = site.command(&format!("node {} {FLAGS}", site.node_flags(0)));
        let url = format!("http://127.0.0.1:{}", site.port);
        Self { site, process: Running(command.spawn().unwrap()), url }
    }

    /// Only a node with keys knows tokens. Its admin's token is returned too.
    fn start_with_keys(site: &'a Site) -> (Self, String) {
        site.run("keys --out keys");
        let words = format!("node {} {FLAGS} --keys keys/hosts/localhost", site.node_flags(0));
        let url = format!("https://127.0.0.1:{}", site.port);
        let node = Self { site, process: Running(site.command(&words).spawn().unwrap()), url };
        let admin = fs::read_to_string(site.path("keys/tokens/admin")).unwrap();
        let words = format!("token --ca keys/ca.pem --token {admin} --url {} list", node.url);
        eventually("the node answers", || site.command(&words).output().unwrap().status.success());
        (node, admin)
    }

    fn stop(mut self) {
        signal(self.process.0.id(), Signal::TERM);
        assert!(self.process.0.wait().unwrap().success());
    }

    fn run_as(&self, token: &str, words: &str) -> String {
        let (command, rest) = words.split_once(' ').unwrap();
        self.site
            .run(&format!("{command} --url {} --ca keys/ca.pem --token {token} {rest}", self.url))
    }

    fn run(&self, words: &str) -> String {
        self.site.run(&format!("{words} --url {}", self.url))
    }

    #[tokio::main(flavor = "current_thread")]
    async fn ask(&self, method: Method, path: &str, body: Option<Value>) -> String {
        let client = ConnectArgs::of_urls([&self.url]).connect().unwrap();
        let response = client.request(method, path, |request| match &body {
            Some(body) => request.json(body),
            None => request,
        });
        response.await.unwrap().text().await.unwrap() + "\n"
    }

    /// Waits until the last event is out, and checks all of them against the reference.
    fn settle(&self) {
        let connect = ConnectArgs::of_urls([&self.url]);
        let charter = status(&connect).charter;
        let last = charter.first_slice + QUIET_AFTER_SLICES;
        eventually("the node catches up", || status(&connect).published >= last);
        self.run(&format!("verify --until {}", rfc3339(charter.settings.end_of(last))));
    }

    /// The rules that judged its first trips are gone, so `verify` starts from a checkpoint.
    fn check_routes(&self) {
        let (connect, runtime) =
            (ConnectArgs::of_urls([&self.url]), tokio::runtime::Runtime::new().unwrap());
        let client = connect.connect().unwrap();
        let head = || runtime.block_on(client.route_checkpoint(0)).unwrap();
        eventually("a checkpoint of routes is taken", || !head().is_empty());
        let taken = convoy_routes::Checkpoint::unwrap(&head()).unwrap().0.slice;
        // Groups are compared only once the earlier rule no longer bears on them.
        let charter = status(&connect).charter;
        let (settings, upgrade) = (charter.settings, charter.versions.last().unwrap().from_slice);
        let first = taken.max(convoy_reference::Reference::first_after(&settings, upgrade));
        eventually("later slices are published", || status(&connect).published > first + 5);
        let [from, until] = [first, first + 5].map(|slice| rfc3339(settings.end_of(slice)));
        let summary = self.run(&format!("verify --from {from} --until {until}"));
        assert!(summary.contains("the cluster's own checkpoint") && !summary.contains("NOT"));
    }

    /// All that the node has stored, by the name of the file that holds the expectation.
    fn contents(&self) -> BTreeMap<&'static str, String> {
        // The releases up to 0.5.0 had no last column `alarm`. A value in it would be left here.
        let export = self.run("export").replacen(",alarm\n", ",\n", 1).replace(",\n", "\n");
        let mut fixes: Vec<_> = export.split_inclusive('\n').map(String::from).collect();
        fixes[1..].sort();
        let records = ["/v1/zones", "/v1/actions"].map(|path| self.ask(Method::GET, path, None));
        BTreeMap::from([
            ("fixes.csv", fixes.concat()),
            ("alerts.jsonl", self.run("alerts")),
            ("route-inputs.jsonl", self.run("export --route-inputs")),
            ("records.jsonl", records.concat()),
        ])
    }

    /// The same for what releases store from 0.6.0 on.
    fn newer_contents(&self) -> BTreeMap<&'static str, String> {
        let export = self.run("export --late --vehicle acme::truck");
        BTreeMap::from([
            ("late.csv", export),
            ("plans.json", self.ask(Method::GET, "/v1/plans", None)),
            ("tags.csv", self.ask(Method::GET, "/v1/tags", None)),
            ("shards", format!("{}\n", status(&ConnectArgs::of_urls([&self.url])).active_shards)),
        ])
    }
}

#[test]
fn the_folder_of_every_release_opens_whole() {
    let folders: Vec<_> = fs::read_dir(releases()).unwrap().map(|it| it.unwrap().path()).collect();
    assert!(!folders.is_empty());
    for release in folders {
        let site = Site::new();
        copy(&release.join("node"), &site.path("node0"));
        let node = Lone::start(&site);
        // What triage says after the stop follows the rules of the release that opens the folder.
        if let Ok(said) = fs::read_to_string(release.join("triage-before-the-stop.jsonl")) {
            status(&ConnectArgs::of_urls([&node.url]));
            assert_eq!(node.run("alerts --triage").get(..said.len()), Some(&*said));
        }
        // Later releases note when they last ran, and doubt so long a stop.
        if !release.ends_with("0.2.0") && !release.ends_with("0.3.0") {
            let mut trust = site.command(&format!("admin trust-clock --url {}", node.url));
            eventually("the clock is trusted", || trust.output().unwrap().status.success());
        }
        node.settle();
        for (name, mut found) in node.contents() {
            let path = release.join(name);
            // The upgrade forgets the preview's cuts, so the queue's second piece starts and ends as a group.
            if path.ends_with("0.7.0-preview/alerts.jsonl") {
                let (piece, rest): (Vec<_>, Vec<_>) =
                    found.split_inclusive('\n').partition(|line| line.contains("-q16\","));
                assert_eq!(piece.len(), 2, "{found}");
                found = rest.concat();
            }
            // Convoy b ends after the upgrade, and releases up to 0.3.0 knew no silent groups.
            let is_b = |line: &str| line.contains("-b0\",");
            let today = |line: &str| {
                line.replace("dispersed", if is_b(line) { "silent" } else { "dispersed" })
            };
            let stored = fs::read_to_string(&path).unwrap();
            assert_eq!(
                found,
                String::from_iter(stored.split_inclusive('\n').map(today)),
                "{}",
                path.display()
            );
        }
        let charter = status(&ConnectArgs::of_urls([&node.url])).charter;
        let rise = charter.versions.last().unwrap().from_slice;
        let has_risen = rise > charter.first_slice + FOUNDING_SLICES;
        assert_eq!(has_risen, !release.ends_with(RELEASE_OF_THIS_VERSION), "the version's rise");
        // Otherwise `settle` has checked its routes from the start.
        if has_risen {
            node.check_routes();
        }
        if let Ok(token) = fs::read_to_string(release.join("tenant-token")) {
            for (name, found) in node.newer_contents() {
                assert_eq!(found, fs::read_to_string(release.join(name)).unwrap(), "{name}");
            }
            eventually("triage goes on from its state", || {
                let taken: Value = node.ask(Method::GET, "/v1/triage", None).parse().unwrap();
                taken["last_slice"].as_i64() > Some(charter.first_slice + QUIET_AFTER_SLICES)
            });
            node.stop();
            let export = Lone::start_with_keys(&site).0.run_as(&token, "export --late");
            let rows = Vec::from_iter(export.lines().skip(1));
            assert!(matches!(rows[..], [row] if row.starts_with("truck,")), "{export}");
        }
    }
}

/// Ten minutes: a detour, a halt, a convoy that disperses, one that drives on to the end, and a queue
/// whose middle falls silent shortly before that.
fn traffic() -> String {
    const START_MS: i64 = 1_700_000_000_000;
    let mut csv = HEADER.to_owned();
    trip(&mut csv, "detour", START_MS, SOUTH, 0);
    trip(&mut csv, "halt", START_MS + 100_000, EAST, 900);
    for (convoy, lat, until_s) in [("a", 2.0, 300), ("b", 3.0, 600)] {
        for (member, time_s) in (0..5).flat_map(|m| (0..until_s).step_by(10).map(move |t| (m, t))) {
            let lon = 1.0 + f64::from(15 * time_s + 20 * member) / 111e3;
            let time_ms = START_MS + i64::from(time_s) * 1_000;
            writeln!(csv, "{convoy}{member},{time_ms},{lat},{lon:.6}").unwrap();
        }
    }
    for (member, time_s) in (0..24).flat_map(|m| (0..600).step_by(10).map(move |t| (m, t))) {
        if time_s < 470 || !(10..16).contains(&member) {
            let (lon, time_ms) = (1.0 + f64::from(15 * member) / 111e3, START_MS + time_s * 1_000);
            writeln!(csv, "q{member},{time_ms},4,{lon:.6}").unwrap();
        }
    }
    let is_kept = |row: &&str| {
        row.split(',').nth(1).unwrap().parse().map_or(true, |ms: i64| ms < START_MS + 600_000)
    };
    csv.split_inclusive('\n').filter(is_kept).collect()
}

#[test]
#[ignore = "writes into the source tree, once for each release"]
fn write_this_release() {
    let (site, release) = (Site::new(), releases().join(env!("CARGO_PKG_VERSION")));
    assert!(!release.exists(), "this release has its folder");
    fs::write(site.path("history.csv"), history()).unwrap();
    fs::write(site.path("live.csv"), traffic()).unwrap();

    let (node, admin) = Lone::start_with_keys(&site);
    let token = node.run_as(&admin, "token add office ingest,dispatch --tenant acme");
    let late_s = jiff::Timestamp::now().as_second() - 2_000;
    let late = format!("vehicle,time,lat,lon,alarm\ntruck,{late_s},5,5,sos\n");
    fs::write(site.path("late.csv"), late).unwrap();
    node.run_as(&token, "send late.csv");
    node.stop();

    let node = Lone::start(&site);
    let connect = ConnectArgs::of_urls([&node.url]);
    status(&connect);
    node.run("seed history.csv");
    let ring = [[0.9, 1.9], [1.1, 1.9], [1.1, 2.1], [0.9, 1.9]];
    let zone = json!({"type": "Polygon", "coordinates": [ring]});
    node.ask(Method::PUT, "/v1/zones/depot", Some(zone));
    eventually("the model is seeded", || status(&connect).routes.places > 0);
    let plan = json!({"vehicles": ["halt", "a0"], "stop_s_max": 120, "dark_s_max": 120});
    node.ask(Method::PUT, "/v1/plans/run", Some(plan));
    let tags = json!([{"vehicle": "a1", "owner": "north", "cargo": "copper", "watched": true}]);
    node.ask(Method::POST, "/v1/tags", Some(tags));
    std::thread::scope(|scope| {
        scope.spawn(|| node.run("send live.csv --now"));
        eventually("an alert is open", || !node.run("alerts").is_empty());
        node.run("admin shards 3");
    });
    eventually("a shard splits", || {
        let status = status(&connect);
        status.active_shards == 3 && status.shards_goal.is_none()
    });
    let alerts = node.run("alerts");
    let first: Value = alerts.lines().next().unwrap().parse().unwrap();
    let path = format!("/v1/incidents/{}/actions", first["id"].as_str().unwrap());
    let action = json!({"state": "acknowledged", "by": "dispatcher", "note": "calling the driver"});
    node.ask(Method::POST, &path, Some(action));
    let (before, said) = (node.contents(), node.run("alerts --triage"));
    assert!(said.contains("guard.started"), "{said}");
    node.stop();
    copy(&site.path("node0"), &site.path("stopped"));

    let node = Lone::start(&site);
    node.settle();
    let after = node.contents();
    assert!(before.iter().all(|(name, text)| after[name].starts_with(text)));
    let later = &after["alerts.jsonl"][before["alerts.jsonl"].len()..];
    assert!(later.contains("group.ended") && later.contains("pace.ended"), "{later}");
    let newer = node.newer_contents();
    assert!(newer["late.csv"].ends_with(",sos\n"));
    fs::create_dir_all(&release).unwrap();
    fs::write(release.join("triage-before-the-stop.jsonl"), said).unwrap();
    fs::write(release.join("tenant-token"), token).unwrap();
    // It holds no data, and a node makes it again.
    fs::remove_file(site.path("stopped/ballast")).unwrap();
    copy(&site.path("stopped"), &release.join("node"));
    after
        .iter()
        .chain(&newer)
        .for_each(|(name, text)| fs::write(release.join(name), text).unwrap());
}
