//! Webhooks on a real node.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, Uri};
use convoy_client::ConnectArgs;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Running, Site, eventually, status};

#[tokio::main(flavor = "current_thread")]
async fn call(method: Method, url: &str, body: &Value) -> (u16, String) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = client.request(method, url).json(body).send().await.unwrap();
    (answer.status().as_u16(), answer.text().await.unwrap())
}

/// Five vehicles that stand together from the cluster's present, for half a minute.
fn standing_group(connect: &ConnectArgs) -> Value {
    let now_ms = status(connect).now_ms;
    let fix = |at: i64| json!({ "vehicle": at % 5, "time": now_ms + at / 5 * 8_000, "lat": 52.5, "lon": 13.4 });
    (0..20).map(fix).collect()
}

#[test]
fn a_loopback_receiver_is_called_directly_and_its_lag_is_a_problem() {
    let site = Site::new();
    let [receiver, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut node = site.command(&format!("node --clock-speed 20 {}", site.node_flags(0)));
    node.env("http_proxy", format!("http://{}", proxy.local_addr().unwrap()));
    node.env_remove("HTTP_PROXY").env_remove("no_proxy").env_remove("NO_PROXY");
    let _node = Running(node.stderr(Stdio::null()).spawn().unwrap());
    let url = format!("http://127.0.0.1:{}", site.port);
    let connect = ConnectArgs::of_urls([&url]);
    site.run(&format!("status --url {url} --wait 120"));
    let hook = format!("http://{}/hook", receiver.local_addr().unwrap());
    let hook = json!({ "url": hook, "filter": { "kinds": ["stationary"] } });
    assert_eq!(call(Method::PUT, &format!("{url}/v1/webhooks/pager"), &hook).0, 200);

    [&receiver, &proxy].iter().for_each(|it| it.set_nonblocking(true).unwrap());
    eventually("the receiver is called", || {
        assert!(proxy.accept().is_err(), "the proxy was called");
        call(Method::POST, &format!("{url}/v1/positions"), &standing_group(&connect));
        receiver.accept().is_ok_and(|(stream, _)| {
            BufReader::new(stream).lines().next().unwrap().unwrap().starts_with("POST /hook ")
        })
    });

    let is_lag = |problem: &String| problem.starts_with("the webhook \"pager\" is");
    eventually("status names it", || status(&connect).problems.iter().any(is_lag));
    let metrics = call(Method::GET, &format!("{url}/metrics"), &Value::Null).1;
    let series = "convoy_cluster_webhook_lag_seconds{webhook=\"pager\"} ";
    let lag_s = metrics.lines().find_map(|line| line.strip_prefix(series)).unwrap();
    assert!(lag_s.parse::<f64>().unwrap() > 60.0, "{metrics}");
    // It does not hold up a rolling restart.
    assert!(site.run(&format!("status --url {url} --wait 120")).contains("PROBLEM: the webhook"));
}

#[test]
fn a_zone_is_never_deleted_from_under_a_new_webhook() {
    let site = Site::new();
    let url = site.up("--nodes 1").remove(0).url;
    let (zone, hook) = (format!("{url}/v1/zones/depot"), format!("{url}/v1/webhooks/pager"));
    let ring = [[10, 50], [11, 50], [11, 51], [10, 50]];
    let shape = json!({ "type": "Polygon", "coordinates": [ring] });
    let new = json!({ "url": format!("{url}/unused"), "filter": { "zones": ["depot"] } });
    for _ in 0..30 {
        assert_eq!(call(Method::PUT, &zone, &shape).0, 204);
        let outcome = std::thread::scope(|scope| {
            let created = scope.spawn(|| call(Method::PUT, &hook, &new).0);
            (call(Method::DELETE, &zone, &Value::Null).0, created.join().unwrap())
        });
        assert!(matches!(outcome, (204, 404) | (409, 200)), "{outcome:?}");
        call(Method::DELETE, &hook, &Value::Null);
    }
}

/// The convoy belongs to a tenant, and ends after the backup, in the original and in its restore.
#[test]
fn a_restore_posts_nothing_until_it_takes_over_and_then_has_its_own_ids_for_later_slices() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    let node = site.up("--nodes 1 --clock-speed 20 --duration-ms 30000").remove(0);
    let (connect, url) = (ConnectArgs::of_urls([&node.url]), &node.url);
    let posted = Arc::new(Mutex::new(Vec::<[String; 3]>::new()));
    let seen = posted.clone();
    let take = async move |uri: Uri, head: HeaderMap, axum::Json(body): axum::Json<Value>| {
        let (kind, id) = (body["type"].as_str().unwrap(), head["webhook-id"].to_str().unwrap());
        seen.lock().unwrap().push([uri.path(), kind, id].map(String::from));
    };
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let receiver = listener.local_addr().unwrap();
    runtime.spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    let hooks = ["/v1/webhooks/pager", "/v1/tenant-webhooks/acme"];
    let ids_of = |kind: &str| {
        let posted = posted.lock().unwrap();
        let of = |hook| posted.iter().find(|it| it[..2] == [hook, kind]).map(|it| it[2].clone());
        Option::<Vec<String>>::from_iter(hooks.map(of))
    };
    site.run(&format!("status --url {url} --wait 120"));
    for hook in hooks {
        let endpoint = json!({ "url": format!("http://{receiver}{hook}") });
        assert_eq!(call(Method::PUT, &format!("{url}{hook}"), &endpoint).0, 200);
    }
    let (began_ms, first) = (status(&connect).now_ms, status(&connect).published);
    let drive = || {
        let now_ms = status(&connect).now_ms;
        let fix = |at: i64| {
            let time_ms = now_ms + at / 5 * 8_000;
            let lon = 13.4 + (time_ms - began_ms) as f64 * 2e-7;
            json!({ "vehicle": format!("acme::{}", at % 5), "time": time_ms, "lat": 52.5, "lon": lon })
        };
        call(Method::POST, &format!("{url}/v1/positions"), &(0..20).map(fix).collect());
    };
    eventually("the convoy is posted", || {
        drive();
        ids_of("group.started").is_some()
    });
    site.run(&format!("admin --url {url} backup then"));
    eventually("its end is posted", || ids_of("group.ended").is_some());
    let [starts, ends] = ["group.started", "group.ended"].map(|kind| ids_of(kind).unwrap());

    site.run("up --stop --data cluster");
    let originals = Vec::from_iter(posted.lock().unwrap().drain(..).map(|[.., id]| id));
    std::fs::remove_dir_all(node.folder.join("data")).unwrap();
    std::fs::rename(node.folder.join("backups/then/data"), node.folder.join("data")).unwrap();
    site.up("");
    site.run(&format!("status --url {url} --wait 120"));
    let goal = status(&connect).published + 7;
    eventually("the drill publishes", || status(&connect).published >= goal);
    call(Method::POST, &format!("{url}{}/test", hooks[0]), &Value::Null);
    assert_eq!(*posted.lock().unwrap(), [[""; 3]; 0]);
    let says_why = |it: &String| it.ends_with("waits for `convoy admin take-over`");
    eventually("status says why", || status(&connect).warnings.iter().any(says_why));

    site.run(&format!("admin --url {url} take-over"));
    let replay = json!({ "after": first.to_string() });
    assert_eq!(call(Method::PATCH, &format!("{url}{}", hooks[0]), &replay).0, 200);
    let has_start = || posted.lock().unwrap().iter().any(|it| it[2] == starts[0]);
    eventually("an event from before the backup has its old ID", has_start);
    eventually("another convoy is posted", || {
        drive();
        posted.lock().unwrap().retain(|it| !originals.contains(&it[2]));
        ids_of("group.started").is_some()
    });
    let founder = &status(&connect).charter.cluster;
    assert!(ends.iter().all(|id| id.starts_with(founder)));
    assert!(ids_of("group.started").unwrap().iter().all(|id| !id.starts_with(founder)));
}
