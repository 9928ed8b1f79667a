//! A tracker's alarms, from its request to the export, the board and a webhook.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc;
use std::time::Duration;

use convoy_client::{ConnectArgs, Method, RequestBuilder};
use serde_json::{Value, json};

use crate::support::{Site, eventually, status};

#[tokio::main(flavor = "current_thread")]
async fn call(url: &str, method: Method, path: &str, body: Value) -> Value {
    let client = ConnectArgs::of_urls([url]).connect().unwrap();
    let with_body = |it: RequestBuilder| if body.is_null() { it } else { it.json(&body) };
    client.request(method, path, with_body).await.unwrap().json().await.unwrap_or_default()
}

/// A receiver's URL, and each message's ID and data.
fn receiver() -> (String, mpsc::Receiver<(String, Value)>) {
    let (listener, (taken, messages)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}/", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let lines = stream.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
            let header = |name| head.iter().find_map(|it| it.strip_prefix(name)).unwrap();
            let mut body = vec![0; header("content-length: ").parse().unwrap()];
            stream.read_exact(&mut body).unwrap();
            stream.get_mut().write_all(b"HTTP/1.1 204 OK\r\nconnection: close\r\n\r\n").unwrap();
            let data = serde_json::from_slice::<Value>(&body).unwrap()["data"].take();
            taken.send((header("webhook-id: ").into(), data)).ok();
        }
    });
    (url, messages)
}

/// Slices are long, so that most presses share one.
#[test]
fn each_press_reaches_the_webhook_and_undoes_a_resolve() {
    let (site, (hook, messages)) = (Site::new(), receiver());
    let url = &site.up("--nodes 1 --clock-speed 10 --slice-ms 60000")[0].url;
    call(url, Method::PUT, "/v1/webhooks/pager", json!({"url": hook}));
    call(url, Method::POST, "/v1/tags", json!([{"vehicle": "t", "watched": true}]));
    let (now_ms, mut ids) = (status(&ConnectArgs::of_urls([url])).now_ms, Vec::new());
    for press in 0..4 {
        let path = format!("/v1/osmand?id=t&lat=0&lon=0&alarm=sos&timestamp={}", now_ms - press);
        (0..2).for_each(|_| _ = call(url, Method::GET, &path, Value::Null));
        let mut sent = std::iter::from_fn(|| messages.recv_timeout(Duration::from_secs(50)).ok());
        let (id, data) = sent.find(|it| !ids.contains(&it.0)).expect("the webhook is told");
        ids.push(id);
        let words = data["explanation"].as_str().unwrap();
        assert!(press == 0 || words.contains(&format!("({} alarms", press + 1)), "{words}");
        let path = format!("/v1/incidents/{}", data["id"].as_str().unwrap());
        let list = || call(url, Method::GET, "/v1/incidents", Value::Null).to_string();
        eventually("it is in New", || list().contains(words));
        call(
            url,
            Method::POST,
            &format!("{path}/actions"),
            json!({"state": "resolved", "by": "a"}),
        );
        assert_eq!(call(url, Method::GET, &path, Value::Null)["summary"]["state"], "resolved");
    }
    assert_eq!(site.run(&format!("export --url {url} --late")).matches(",sos").count(), 4);
}

#[test]
fn a_second_press_on_a_trackers_last_fix_is_told_and_verified_but_exported_once() {
    press_twice(0);
}

/// N347
#[test]
fn a_second_press_of_a_clock_that_stands_ahead_is_told_and_verified_but_exported_once() {
    press_twice(86_400_000);
}

fn press_twice(ahead_ms: i64) {
    let (site, (hook, messages)) = (Site::new(), receiver());
    let url = &site.up("--nodes 1 --clock-speed 50")[0].url;
    call(url, Method::PUT, "/v1/webhooks/pager", json!({"url": hook}));
    call(url, Method::POST, "/v1/tags", json!([{"vehicle": "t", "watched": true}]));
    let now_ms = || status(&ConnectArgs::of_urls([url])).now_ms;
    let path = format!("/v1/osmand?id=t&lat=50&lon=8&alarm=sos&timestamp={}", now_ms() + ahead_ms);
    for (words, pause_ms) in [("has sent sos", 130_000), ("(2 alarms", 30_000)] {
        call(url, Method::GET, &path, Value::Null);
        let until_ms = now_ms() + pause_ms;
        let mut sent = std::iter::from_fn(|| messages.recv_timeout(Duration::from_secs(50)).ok());
        assert!(sent.any(|it| it.1["explanation"].to_string().contains(words)), "{words}");
        eventually("time passes", || now_ms() > until_ms);
    }
    site.run(&format!("verify --url {url} --triage"));
    assert_eq!(site.run(&format!("export --url {url} --late")).matches(",sos").count(), 1);
}

#[test]
fn a_row_with_a_wrong_clock_is_stored_once() {
    let site = Site::new();
    let url = &site.up("--nodes 1")[0].url;
    let send =
        |query: &str| call(url, Method::GET, &format!("/v1/osmand?id=t&{query}"), Value::Null);
    for lat in 50..53 {
        send(&format!("lat={lat}&lon=13"));
        for time in ["1980-01-06T00:00:19Z", "2099-01-01T00:00:00Z", "2026-13-45"] {
            send(&format!("lat=1&lon=1&alarm=powerCut&timestamp={time}"));
        }
    }
    let export = site.run(&format!("export --url {url} --late"));
    assert_eq!(export.matches(",powerCut").count(), 3, "{export}");
    assert!(export.contains("t,315964819.000,1.0000000,1.0000000,"), "{export}");
}

#[test]
fn a_live_alarm_whose_time_lacks_its_zone_is_raised_at_its_place() {
    let (site, (hook, messages)) = (Site::new(), receiver());
    let url = &site.up("--nodes 1 --clock-speed 10")[0].url;
    call(url, Method::PUT, "/v1/webhooks/pager", json!({"url": hook}));
    call(url, Method::POST, "/v1/tags", json!([{"vehicle": "t", "watched": true}]));
    let now_ms = status(&ConnectArgs::of_urls([url])).now_ms;
    let local =
        |hours: i64| convoy_core::time::rfc3339(now_ms + hours * 3_600_000).replace('Z', "");
    for (vehicle, hours) in [("t", -8), ("t", -8), ("east", 9)] {
        let row =
            json!({"vehicle": vehicle, "time": local(hours), "lat": 48, "lon": 11, "alarm": "sos"});
        assert_eq!(call(url, Method::POST, "/v1/positions", row)["refused"][0]["code"], "invalid");
    }
    assert_eq!(site.run(&format!("export --url {url} --late")).matches(",sos").count(), 2);
    let (_, data) = messages.recv_timeout(Duration::from_secs(50)).expect("the webhook is told");
    assert_eq!(data["lat"], 48.0, "{data}");
    let stand_in_ms = convoy_core::Fix::zoneless_ms(now_ms + 9 * 3_600_000);
    let export = site.run(&format!("export --url {url} --late"));
    assert!(export.contains(&format!("east,{}.", stand_in_ms / 1_000)), "{export}");
}

#[test]
fn a_log_whose_times_cannot_be_read_stores_no_alarm() {
    let site = Site::new();
    let url = &site.up("--nodes 1")[0].url;
    call(url, Method::GET, "/v1/osmand?id=t&lat=52&lon=13", Value::Null);
    for time in ["2026-06-01 10:00:00", "the 1st of June"] {
        let csv = format!("vehicle,time,lat,lon,alarm\nt,{time},48,11,\nt,{time},48,11,sos\n");
        std::fs::write(site.path("a.csv"), csv).unwrap();
        site.refuse(&format!("send a.csv --url {url}"), "refused 2");
    }
    let row = json!({"vehicle": "t", "time": "2026-06-01 10:00:00", "lat": 48, "lon": 11, "alarm": "sos"});
    assert_eq!(call(url, Method::POST, "/v1/positions", row)["refused"][0]["code"], "alarm_lost");
    assert!(!site.run(&format!("export --url {url} --late")).contains("sos"));
}

#[test]
fn a_recent_log_of_alarms_that_lacks_its_zone_stores_none_until_that_is_given() {
    let site = Site::new();
    let url = &site.up("--nodes 1")[0].url;
    let time_ms = status(&ConnectArgs::of_urls([url])).now_ms - 36_000_000;
    let time = convoy_core::time::rfc3339(time_ms).replace('Z', "");
    let csv = format!("vehicle,time,lat,lon,alarm\nt,{time},48,11,sos\n");
    std::fs::write(site.path("a.csv"), csv).unwrap();
    let stored = || site.run(&format!("export --url {url} --late")).matches(",sos").count();
    site.refuse(&format!("send a.csv --url {url}"), "--time-zone");
    assert_eq!(stored(), 0);
    site.run(&format!("send a.csv --url {url} --time-zone UTC"));
    assert_eq!(stored(), 1);
}

/// N360
#[test]
fn a_bad_option_costs_a_trackers_position_but_not_its_alarm() {
    let site = Site::new();
    let url = &site.up("--nodes 1")[0].url;
    let send = |query: String| {
        let path = format!("/v1/osmand?lat=52&lon=13&alarm=sos&{query}");
        let mut answer = call(url, Method::GET, &path, Value::Null);
        assert_eq!(answer["saved"], 0, "{answer}");
        answer["refused"][0].take()
    };
    let now = convoy_core::time::rfc3339(status(&ConnectArgs::of_urls([url])).now_ms);
    for query in [
        "id=a&time_zone=Nowhere".into(),
        format!("id=b&time_zone=Nowhere&timestamp={now}"),
        format!("id=c&time_zone=Nowhere&timestamp={}", now.replace('Z', "")),
        "accuracy_m_max=far&id=d&deviceid=e&vehicle_column=id".into(),
    ] {
        let refusal = send(query);
        assert!(refusal["reason"].to_string().contains("stored all the same"), "{refusal}");
    }
    let old = send("id=f&time_zone=Nowhere&timestamp=2026-06-01T10:00:00".into());
    assert!(old["code"] == "alarm_lost" && old.to_string().contains("Nowhere"), "{old}");
    assert_eq!(site.run(&format!("export --url {url} --late")).matches(",sos").count(), 4);
}

#[test]
fn a_file_that_is_sent_again_raises_nothing_again_even_if_it_has_grown() {
    let (site, (hook, messages)) = (Site::new(), receiver());
    let url = &site.up("--nodes 1 --clock-speed 10")[0].url;
    call(url, Method::PUT, "/v1/webhooks/pager", json!({"url": hook}));
    let now_ms = status(&ConnectArgs::of_urls([url])).now_ms;
    let others =
        String::from_iter((0..200).map(|it| format!("v{it},{now_ms},{},8,\n", 10 + it % 70)));
    let mut csv = format!("vehicle,time,lat,lon,alarm\n{others}timely,{now_ms},1,1,sos\n");
    // The same press of a clock that was never set, one without a time, and one more of each every time.
    for body in ["binary", "csv", "json-lines"] {
        csv += "t,2000-01-01T00:00:00Z,48,11,sos\nt,,,,sos\n";
        std::fs::write(site.path("a.csv"), &csv).unwrap();
        (0..2).for_each(|_| _ = site.run(&format!("send a.csv --url {url} --body {body}")));
    }
    let sent = status(&ConnectArgs::of_urls([url])).published;
    let listed = || call(url, Method::GET, "/v1/webhooks", Value::Null)["webhooks"][0].take();
    let through = || listed()["after"].as_str().and_then(|it| it.parse::<i64>().ok());
    eventually("the webhook has passed those slices", || through() > Some(sent + 2));
    let ids = std::collections::BTreeSet::from_iter(messages.try_iter().map(|it| it.0));
    assert_eq!(ids.len(), 7, "{ids:?}");
    site.run(&format!("verify --url {url} --triage"));
}
