//! One vehicle's past, and its erasure, through the commands.

use convoy_client::ConnectArgs;
use convoy_service::{ClusterStatus, TIMELINE_HEADER};
use serde_json::Value;

use crate::support::{Site, eventually, status};

fn sorted_rows(csv: &str) -> Vec<String> {
    let mut rows: Vec<_> = csv.lines().skip(1).map(String::from).collect();
    rows.sort();
    rows
}

#[test]
fn one_vehicle_is_exported_found_in_the_alerts_and_erased() {
    let site = Site::new();
    let url = site.up("--nodes 1 --shards 2 --clock-speed 25 --duration-ms 30000").remove(0).url;
    let connect = ConnectArgs::of_urls([&url]);
    let run = |words: &str| site.run(&format!("{words} --url {url}"));
    run("sim --vehicles 300 --duration-s 150");
    let ended = status(&connect);
    let quiet = ended.charter.settings.slice_of(ended.now_ms) + 10;
    eventually("every group has ended", || status(&connect).published >= quiet);

    let alerts = run("alerts --type group.started,group.changed,group.ended");
    let first: Value = alerts.lines().next().unwrap().parse().unwrap();
    let vehicle = first["vehicles"][1].as_str().unwrap();
    let naming = alerts.lines().filter(|line| line.contains(&format!("\"{vehicle}\"")));
    let found = run(&format!("alerts --vehicle {vehicle}"));
    assert!(found.lines().eq(naming) && found.len() < alerts.len(), "{found}");

    let is_its = |row: &String| row.starts_with(&format!("{vehicle},"));
    let (its, others): (Vec<_>, Vec<_>) = sorted_rows(&run("export")).into_iter().partition(is_its);
    assert!(!its.is_empty());
    assert_eq!(sorted_rows(&run(&format!("export --vehicle {vehicle}"))), its);
    site.refuse(&format!("export --url {url} --vehicle {}", "x".repeat(300)), "vehicle");

    run(&format!("admin erase {vehicle}"));
    site.refuse(&format!("admin erase mistyped-{vehicle} --url {url}"), "had no fix");
    assert_eq!(sorted_rows(&run("export")), others);
    assert_eq!(sorted_rows(&run(&format!("export --vehicle {vehicle}"))), [""; 0]);
    site.refuse(&format!("verify --url {url} --from 0"), "have been erased");

    run("admin retain 30d --only fixes");
    assert!(run("status").contains("fixes for 720h"));
}

/// What a command prints for a restored cluster with this status.
fn said_of(site: &Site, status: &ClusterStatus, words: &str) -> String {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let words = format!("{words} --url http://{}", listener.local_addr().unwrap());
    let answer = ([(TIMELINE_HEADER, "restored")], serde_json::to_string(status).unwrap());
    let routes = axum::Router::new().fallback(async move || answer);
    runtime.spawn(axum::serve(listener, routes).into_future());
    let output = site.command(&words).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn status_names_a_drill_and_never_says_too_soon_that_an_erasure_is_over() {
    let site = Site::new();
    let url = site.up("--nodes 1 --shards 1").remove(0).url;
    site.run(&format!("status --url {url} --wait 100"));
    let mut cluster = status(&ConnectArgs::of_urls([&url]));
    assert!(!said_of(&site, &cluster, "status").contains("drill"));
    cluster.replicas[0].history.is_drill = true;
    assert!(said_of(&site, &cluster, "status").contains("as a drill"));

    for set in &mut cluster.replicas {
        set.current.clone_from(&set.wanted);
    }
    assert!(!said_of(&site, &cluster, "status").contains("erasing"));
    cluster.replicas[1].current.clear();
    assert!(said_of(&site, &cluster, "status").contains("erasing"));
}
