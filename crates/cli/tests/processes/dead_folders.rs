//! Data folders that a release died on at every start, which every later one must open whole.
//!
//! Each archive in `tests/dead-folders` has the nodes' folders, and the positions that they had `confirmed`.
//! Never write one again. `journal/experiments/write-dead-folders.sh` shows how they came about.

use std::collections::BTreeSet;
use std::process::Command;

use convoy_client::ConnectArgs;
use convoy_core::time::rfc3339;

use crate::support::{Running, Site, eventually, status};

/// The last position came before so many slices had passed.
const SLICES: i64 = 2_500;

fn opens_whole(name: &str, nodes: u16, flags: &str) {
    let site = Site::new();
    let archive = format!("{}/tests/dead-folders/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["-xzf", &archive]).current_dir(site.path("")).status();
    assert!(unpacked.unwrap().success());
    let seeds =
        Vec::from_iter((0..nodes.min(3)).map(|it| format!("127.0.0.1:{}", site.port + 50 + it)));
    let start = |node| {
        let (own, seeds) = (site.node_flags(node), seeds.join(","));
        let words = format!(
            "node {own} --machine m{node} --seeds {seeds} --cores 1 --clock-speed 100 --log warn {flags}"
        );
        Running(site.command(&words).spawn().unwrap())
    };
    let mut processes = Vec::from_iter((0..nodes).map(start));
    let mut all_live =
        || assert!(processes.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()));

    let url = format!("http://127.0.0.1:{}", site.port);
    let mut trust = site.command(&format!("admin trust-clock --url {url}"));
    eventually("the clock is trusted after so long a stop", || {
        all_live();
        trust.output().unwrap().status.success()
    });
    let connect = ConnectArgs::of_urls([&url]);
    let charter = status(&connect).charter;
    let last = charter.first_slice + SLICES;
    eventually("the cluster catches up", || {
        all_live();
        status(&connect).published >= last
    });
    site.run(&format!("status --wait 100 --url {url}"));
    site.run(&format!("verify --until {} --url {url}", rfc3339(charter.settings.end_of(last))));
    let export = site.run(&format!("export --late --url {url}"));
    let stored = BTreeSet::from_iter(export.lines().filter_map(|row| {
        let (vehicle, rest) = row.split_once(',')?;
        let time_s: f64 = rest.split(',').next()?.parse().ok()?;
        Some(format!("{vehicle},{}", (time_s * 1e3).round()))
    }));
    let confirmed = BTreeSet::from_iter(site.read("confirmed").lines().map(String::from));
    assert!(confirmed.len() > 3 && stored.is_superset(&confirmed), "{export}");
    all_live();
}

#[test]
fn an_upgrade_that_died_on_late_fixes_out_of_order_goes_on() {
    opens_whole("upgrade", 1, "--shards 1");
}

#[test]
fn a_cluster_that_overflowed_its_stacks_after_a_long_outage_catches_up() {
    opens_whole("outage", 4, "--shards 4 --founding-nodes 4");
}
