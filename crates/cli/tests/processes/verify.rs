//! `convoy verify` on a real cluster, directly and through a proxy that tells lies.

use std::sync::Arc;

use axum::extract::Request;
use convoy_client::{ConnectArgs, Method};
use convoy_core::time::rfc3339;
use convoy_service::Order;
use tokio::runtime::Runtime;
use tokio::sync::OnceCell;

use crate::support::{Site, eventually, status};

/// Serves a node's answers with one piece of text replaced in those from one path.
pub fn proxy(runtime: &Runtime, node: &str, path: &'static str, truth: &str, lie: &str) -> String {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let [node, truth, lie] = [node, truth, lie].map(String::from);
    let forward = move |request: Request| async move {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let answer = client.get(format!("{node}{}", request.uri())).send().await.unwrap();
        let (status, mut body) = (answer.status(), answer.bytes().await.unwrap());
        if request.uri().path() == path {
            body = str::from_utf8(&body).unwrap().replace(&truth, &lie).into();
        }
        (status, body)
    };
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    url
}

#[test]
fn verify_passes_the_truth_and_names_a_lie() {
    let site = Site::new();
    let url =
        site.up("--nodes 1 --clock-speed 25 --duration-ms 30000 --linger-slices 3").remove(0).url;
    let connect = ConnectArgs::of_urls([&url]);
    site.run(&format!("sim --url {url} --vehicles 500 --duration-s 250"));
    let ended = status(&connect);
    let (settings, first) = (ended.charter.settings, ended.charter.first_slice);
    let last = settings.slice_of(ended.now_ms);
    eventually("the traffic is published", || status(&connect).published >= last);
    let until = format!("--until {}", rfc3339(settings.end_of(last)));
    let verify = |url: &str, flags: &str| format!("verify --url {url} {until} {flags}");

    let alerts = site.run(&format!("alerts --url {url}"));
    let slice_of =
        |line: &str| serde_json::from_str::<serde_json::Value>(line).unwrap()["slice"].as_i64();
    let events: Vec<_> = alerts.lines().filter(|line| slice_of(line) <= Some(last)).collect();
    assert!(events.len() > 10);
    let summary = site.run(&verify(&url, ""));
    assert!(summary.contains(&format!("the cluster's {} events", events.len())), "{summary}");
    let from = format!("--from {}", rfc3339(settings.end_of(last - 5)));
    assert!(site.run(&verify(&url, &from)).starts_with("verified 6 slices"));

    let runtime = Runtime::new().unwrap();
    let event = *events.iter().rfind(|line| line.ends_with("\"index\":1}")).unwrap();
    let named = format!("the first difference is in slice {}", slice_of(event).unwrap());
    let changed = event.replace("\"lat\":", "\"lat\":1");
    for (truth, lie) in
        [(event, &*changed), (event, &format!("{event},{event}")), (&format!(",{event}"), "")]
    {
        let liar = proxy(&runtime, &url, "/v1/alerts", truth, lie);
        site.refuse(&verify(&liar, ""), &named);
        let slice = format!("in slice {}", slice_of(event).unwrap());
        site.refuse(&verify(&format!("{url},{liar}"), ""), &slice);
    }
    let dead = format!("http://127.0.0.1:{}", site.port + 40);
    let summary = site.run(&verify(&format!("{url},{url},{dead}"), ""));
    assert_eq!(summary.matches("NOT compared").count(), 1, "{summary}");
    assert!(summary.contains(&format!("{dead} was NOT compared")), "{summary}");

    let [truth, lie] = [first, first + 2].map(|slice| format!("\"retained_from\":{slice}"));
    let pruned = proxy(&runtime, &url, "/v1/status", &truth, &lie);
    let warmed_up = first + 2 + 19;
    let summary = site.run(&verify(&pruned, ""));
    assert!(summary.starts_with(&format!("verified {} slices", last + 1 - warmed_up)));
    assert!(summary.contains("NOT compared: they depend on every fix since"), "{summary}");
    let from = format!("--from {}", rfc3339(settings.end_of(warmed_up - 1)));
    site.refuse(&verify(&pruned, &from), "no longer retained");
}

#[test]
fn settings_change_in_a_running_cluster_and_every_check_follows() {
    let site = Site::new();
    let url = site.up("--nodes 1 --clock-speed 25 --duration-ms 80000").remove(0).url;
    let connect = ConnectArgs::of_urls([&url]);
    site.refuse(&format!("admin set slice_ms=5000 --url {url}"), "slice_ms cannot be set");
    site.refuse(&format!("admin set density=4 --from-slice 7 --url {url}"), "from_slice is 7");
    let began = status(&connect);
    let settings = began.charter.settings;
    let from = settings.slice_of(began.now_ms) + 25;
    site.run(&format!("admin set radius-m=45 duration_ms=100000 --from-slice {from} --url {url}"));
    site.run(&format!("sim --url {url} --vehicles 500 --duration-s 400"));
    let last = from + 10;
    eventually("the traffic is published", || status(&connect).published >= last);

    let until = rfc3339(settings.end_of(last));
    for first in [from - 20, from, from + 2] {
        site.run(&format!(
            "verify --url {url} --from {} --until {until}",
            rfc3339(settings.end_of(first))
        ));
    }
    std::fs::write(site.path("status.json"), site.run(&format!("status --json --url {url}")))
        .unwrap();
    std::fs::write(site.path("fixes.csv"), site.run(&format!("export --url {url}"))).unwrap();
    let file = format!("fixes.csv --warnings --last-slice {last}");
    let scanned = site.run(&format!("scan {file} --settings status.json"));
    assert!(site.run(&format!("alerts --warnings --url {url}")).starts_with(&scanned));
    assert_eq!(site.run(&format!("reference {file} --settings status.json")), scanned);
    assert_ne!(site.run(&format!("scan {file} --duration-ms 80000")), scanned);
    let warning = scanned.lines().find(|line| line.contains("group.forming")).unwrap();
    let (runtime, lie) = (Runtime::new().unwrap(), warning.replace("\"lat\":", "\"lat\":1"));
    let liar = proxy(&runtime, &url, "/v1/alerts", warning, &lie);
    site.refuse(&format!("verify --url {liar} --until {until}"), "the first difference");

    let groups = site.run(&format!("alerts --groups --url {url}"));
    let ids = |slice| {
        let end = rfc3339(settings.end_of(slice));
        let lines = groups.lines().filter(move |line| line.contains(&end));
        lines.map(|line| line.parse::<serde_json::Value>().unwrap()["id"].clone())
    };
    let kept = ids(from + 5).filter(|id| ids(from - 1).any(|old| old == *id)).count();
    assert!(2 * kept > ids(from - 1).count(), "only {kept} groups have kept their IDs");
}

#[test]
fn an_erasure_during_the_check_is_no_difference() {
    let site = Site::new();
    let url = site.up("--nodes 1 --clock-speed 25 --duration-ms 30000").remove(0).url;
    site.run(&format!("sim --url {url} --vehicles 300 --duration-s 150"));
    let started = || site.run(&format!("alerts --url {url} --type group.started"));
    eventually("a group starts", || !started().is_empty());
    let event: serde_json::Value = started().lines().next().unwrap().parse().unwrap();
    let order = Order::Erase { vehicle: event["vehicles"][0].as_str().unwrap().into() };

    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let eraser = format!("http://{}", listener.local_addr().unwrap());
    let client = ConnectArgs::of_urls([url]).connect().unwrap();
    let erased = Arc::new(OnceCell::new());
    let forward = move |request: Request| async move {
        if request.uri().path() == "/v1/export" {
            erased.get_or_init(async || client.order(&order).await.unwrap()).await;
        }
        let answer = client.request(Method::GET, &request.uri().to_string(), |it| it).await;
        answer.unwrap().bytes().await.unwrap()
    };
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    let said = site.command(&format!("verify --url {eraser}")).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("erased during the check") && !said.contains("difference"), "{said}");
}

/// The model that judged the trip has learned from fixes that are gone.
#[test]
fn verify_names_a_false_route_event_after_an_erasure() {
    let (site, runtime) = (Site::new(), Runtime::new().unwrap());
    let url = site.up("--nodes 1 --clock-speed 25 --duration-ms 60000").remove(0).url;
    let connect = ConnectArgs::of_urls([&url]);
    // Too short for a group, so the feed stays empty.
    site.run(&format!("sim --url {url} --vehicles 100 --duration-s 20"));
    let export = || site.run(&format!("export --url {url}"));
    eventually("a fix is exported", || export().lines().count() > 1);
    let vehicle = export().lines().nth(1).unwrap().split(',').next().unwrap().into();
    let erase = Order::Erase { vehicle };
    runtime.block_on(connect.connect().unwrap().order(&erase)).unwrap();
    eventually("it is erased", || status(&connect).erased_before_ms().is_some());
    let verify = |url: &str| site.command(&format!("verify --url {url}")).output().unwrap();
    eventually("there are slices to check", || verify(&url).status.success());
    let slice = status(&connect).published;
    let lie = format!(r#""events":[{{"slice_end":"","vehicle":"a","slice":{slice},"index":0}}]"#);
    let checked = verify(&proxy(&runtime, &url, "/v1/alerts", r#""events":[]"#, &lie));
    let said = String::from_utf8(checked.stderr).unwrap();
    assert!(said.contains(&format!("the first difference is in slice {slice}")), "{said}");
    assert!(site.run(&format!("verify --url {url}")).contains("the cluster's own checkpoint"));
}
