//! Dirty data that only a clock or a history shows, sent to a real node on each way in, and exported.

use convoy_client::{ConnectArgs, Method, RequestBuilder};
use serde_json::{Value, json};

use crate::support::Site;

const DAY_MS: i64 = 86_400_000;

/// The path, content type and body that send one fix, for each way in. The vehicle is named after it.
fn requests(time_ms: i64, lat: f64) -> [(&'static str, &'static str, String); 4] {
    let object = json!({"vehicle": "json", "time": time_ms, "lat": lat, "lon": 13.4});
    let position = json!({"fixTime": time_ms, "latitude": lat, "longitude": 13.4});
    let forwarded = json!({"device": {"uniqueId": "traccar"}, "position": position});
    let form = format!("id=osmand&timestamp={time_ms}&lat={lat}&lon=13.4");
    [
        ("/v1/positions", "text/csv", format!("vehicle,time,lat,lon\ncsv,{time_ms},{lat},13.4")),
        ("/v1/positions", "application/json", object.to_string()),
        ("/v1/osmand", "application/x-www-form-urlencoded", form),
        ("/v1/traccar", "application/json", forwarded.to_string()),
    ]
}

/// Sends a fix on every way in, and checks that each answer, which must be a 200, has these words.
#[tokio::main(flavor = "current_thread")]
async fn expect(url: &str, time_ms: i64, lat: f64, words: &[&str]) {
    let client = ConnectArgs::of_urls([url]).connect().unwrap();
    for (path, content_type, body) in requests(time_ms, lat) {
        let build = |request: RequestBuilder| {
            request.header("content-type", content_type).body(body.clone())
        };
        let answer = loop {
            let answer: Value = client.request_json(Method::POST, path, build).await.unwrap();
            if answer["refused"][0]["status"] != "retry" {
                break answer.to_string();
            }
        };
        assert!(words.iter().all(|word| answer.contains(word)), "{body}: {answer}");
    }
}

#[test]
fn each_fix_is_judged_alone_and_exports_read_back() {
    let site = Site::new();
    let url = site.up("--nodes 1").remove(0).url;
    let now_ms = jiff::Timestamp::now().as_millisecond();
    expect(&url, now_ms + 5 * 365 * DAY_MS, 52.5, &["invalid", "ahead"]);
    expect(&url, now_ms - 1024 * 7 * DAY_MS, 52.5, &["late", "rollover"]);
    expect(&url, now_ms - 70_000, 52.5, &["late"]);
    // A fix, an earlier one, the first again, and a jump of 4,300 km.
    for (after_ms, lat) in [(20_000, 52.5), (15_000, 52.6), (20_000, 52.5), (26_000, 13.8)] {
        expect(&url, now_ms + after_ms, lat, &["\"saved\":1"]);
    }
    expect(&url, now_ms + 20_000, 52.7, &["conflict"]);

    assert_eq!(site.run(&format!("export --url {url}")).lines().count(), 1 + 4 * 3);
    for name in ["all.csv.gz", "all.jsonl", "all.parquet"] {
        site.run(&format!("export --url {url} -o {name}"));
        let said =
            String::from_utf8(site.command(&format!("scan {name}")).output().unwrap().stderr)
                .unwrap();
        assert!(said.contains("read 12 rows, refused 0") && said.contains("12 saved"), "{said}");
    }
    let before = format!("export --url {url} --format jsonl --until {}", now_ms - 60_000);
    assert_eq!(site.run(&before), "");
    site.refuse(&format!("export --url {url} --from 20 --until 10"), "before --until");
}

#[test]
fn a_trackers_backlog_and_its_alarm_are_kept_and_shown() {
    let site = Site::new();
    let url = &site.up("--nodes 1")[0].url;
    let client = ConnectArgs::of_urls([url]).connect().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let get = |path: String| -> Value {
        runtime.block_on(client.request_json(Method::GET, &path, |request| request)).unwrap()
    };
    let then_ms = jiff::Timestamp::now().as_millisecond() - DAY_MS;
    for (after_ms, alarm) in [(0, ""), (1_000, "sos"), (0, "")] {
        let time_ms = then_ms + after_ms;
        let answer =
            get(format!("/v1/osmand?id=t&lat=52&lon=13&timestamp={time_ms}&alarm={alarm}"));
        let row = &answer["refused"][0];
        assert_eq!(
            json!([row["status"], row["code"], row["kept"]]),
            json!(["late", "closed", true])
        );
    }
    assert_eq!(site.run(&format!("export --url {url}")).lines().count(), 1);
    let export = site.run(&format!("export --url {url} --late"));
    let alarms = Vec::from_iter(export.lines().map(|line| line.rsplit(',').next().unwrap()));
    assert_eq!(alarms, ["alarm", "", "sos"]);
    let window = format!("from={}&until={}", then_ms + 1, then_ms + 2_000);
    let only = get(format!("/v1/export?late=true&by=time&format=jsonl&{window}"));
    assert_eq!(only["alarm"], "sos");
    let track = &get(format!("/console/track/id-t?{window}"))["features"][0]["properties"];
    assert_eq!(track["alarms"], json!([{"time_ms": then_ms + 1_000, "alarm": "sos"}]));
}

#[test]
fn an_alarm_outlives_its_refused_row_on_every_way_in() {
    let site = Site::new();
    let url = &site.up("--nodes 1")[0].url;
    let now_ms = jiff::Timestamp::now().as_millisecond();
    let (parked_ms, jammed_ms) = (now_ms - 3 * DAY_MS, now_ms - DAY_MS);
    let csv = format!(
        "vehicle,time,lat,lon,valid,alarm\nparked,{parked_ms},52,13,1,\nparked,{now_ms},0,0,1,tow\n\
         jammed,{jammed_ms},53,13,1,\njammed,{},54,13,0,jamming\njammed,{},55,13,1,\n",
        jammed_ms + 5_000,
        jammed_ms + 10_000
    );
    std::fs::write(site.path("a.csv"), csv).unwrap();
    for flags in ["", "--post --body csv"] {
        site.run(format!("send a.csv --url {url} {flags}").trim());
    }
    let send = |row: Value, words| {
        std::fs::write(site.path("a.jsonl"), row.to_string()).unwrap();
        site.refuse(&format!("send a.jsonl --url {url}"), words);
    };
    send(json!({"vehicle": "parked", "alarm": "sos"}), "the alarm sos is stored");
    send(json!({"vehicle": "unknown", "alarm": "sos"}), "the alarm sos is stored");
    let row = |time_ms: i64, alarm: &str| json!({"vehicle": "parked", "time": time_ms, "lat": 1, "lon": 1, "alarm": alarm});
    send(row(now_ms + DAY_MS, "door"), "the alarm door is stored");
    std::fs::write(site.path("a.jsonl"), row(now_ms - 1024 * 7 * DAY_MS, "shock").to_string())
        .unwrap();
    site.run(&format!("send a.jsonl --url {url}"));
    let export = site.run(&format!("export --url {url} --late --format jsonl"));
    let rows = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let rows =
        rows.filter_map(|it| Some(format!("{} {}", it["alarm"].as_str()?, it["lat"].as_f64()?)));
    let mut rows = Vec::from_iter(rows);
    rows.sort();
    assert_eq!(rows, ["door 1", "jamming 0", "shock 1", "sos 0", "sos 0", "tow 0"]);
}
