//! A tracker's alarms stay with their fix, on every way in.

use convoy_core::Alarms;
use convoy_formats::ReadOptions;
use convoy_formats::trackers::{self, Report};

use crate::round_trip::written;
use crate::support::{NOON_MS, read, traffic};

fn alarms(text: &str, options: &ReadOptions) -> Vec<String> {
    read(text, options).unwrap().0.iter().map(|(_, fix, _)| fix.alarms.to_string()).collect()
}

#[test]
fn written_files_read_back_with_their_alarms() {
    let mut rows = traffic(5, 4);
    rows[7].1.alarms = Alarms::parse(b"sos,powerCut");
    for name in ["a.csv", "a.jsonl", "a.parquet"] {
        assert_eq!(read(written(name, &rows), &ReadOptions::default()).unwrap().0, rows, "{name}");
    }
}

#[test]
fn a_column_or_key_may_say_in_many_ways_that_there_is_none() {
    let (usual, expected) = (ReadOptions::default(), ["", "", "", "", "sos", "other"]);
    let csv = ["", "0", "0.0", "\\N", "SOS", "1"].map(|it| format!("a,1780315200,1,2,{it}\n"));
    assert_eq!(alarms(&format!("vehicle,time,lat,lon,alarm\n{}", csv.concat()), &usual), expected);
    let row =
        |alarm: &str| format!("{{\"vehicle\":1,\"ts\":1780315200,\"lat\":1,\"lon\":2{alarm}}}\n");
    let json = ["null", "false", "0.0", "[]", r#"["sos"]"#, "true"];
    assert_eq!(alarms(&json.map(|it| row(&format!(",\"alarm\":{it}"))).concat(), &usual), expected);
    let named = ReadOptions { alarm_column: Some("io.event".into()), ..usual };
    assert_eq!(alarms(&(row("") + &row(r#","io":{"event":"sos"}"#)), &named), ["", "sos"]);
}

#[test]
fn trackers_give_theirs_wherever_the_protocol_has_them() {
    let options = ReadOptions::default();
    let alarms = |report: &Report| match report {
        Report::Position { fix, .. } => fix.alarms.to_string(),
        other => panic!("{other:?}"),
    };
    let osmand = |query, body: &str| {
        let reports = trackers::osmand(query, None, body.as_bytes(), NOON_MS, &options);
        Vec::from_iter(reports.iter().map(alarms))
    };
    assert_eq!(osmand("id=a&lat=1&lon=2&alarm=sos", "alarm=tow"), ["sos|tow"]);
    let at = r#""coords":{"latitude":1,"longitude":2}"#;
    let batch = format!(
        r#"{{"device_id":"a","location":[{{{at},"extras":{{"alarm":"sos"}}}},{{{at}}},{{{at},"alarm":"tow"}}]}}"#
    );
    assert_eq!(osmand("", &batch), ["sos", "", "tow"]);
    let forwarded = br#"{"device":{"uniqueId":"a"},"position":{"fixTime":"2026-06-01T12:00:00Z",
        "latitude":1,"longitude":2,"attributes":{"alarm":"sos"}}}"#;
    assert_eq!(alarms(&trackers::traccar(forwarded, &options)), "sos");
}
