//! Webhooks on a real node.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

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
