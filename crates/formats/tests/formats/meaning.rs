//! What is read is what was sent, as a file and as a body.

use convoy_core::{Fix, Point};
use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat};

use crate::support::{NOON_MS, read};

const FIX: Fix = Fix {
    time_ms: NOON_MS,
    point: Point { lat_e7: 525_000_000, lon_e7: 134_000_000 },
    speed_cms: None,
    heading_cdeg: None,
    alarms: convoy_core::Alarms::NONE,
};

/// The vehicles that were read, each with [`FIX`], and the reasons for the rest.
#[track_caller]
fn outcome(format: BodyFormat, bytes: impl AsRef<[u8]>) -> (Vec<String>, String) {
    let options =
        ReadOptions { time_zone: ReadOptions::parse_zone("UTC").ok(), ..Default::default() };
    let parsed = body::parse(format, bytes.as_ref(), &options).unwrap();
    let fixes: Vec<_> = parsed
        .fixes
        .iter()
        .map(|(id, fix)| (String::from_utf8_lossy(id).into_owned(), fix))
        .collect();
    let rows = read(bytes, &options).map_or(vec![], |(rows, _)| rows);
    assert_eq!(rows.into_iter().map(|(id, fix, _)| (id, fix)).collect::<Vec<_>>(), fixes);
    assert!(fixes.iter().all(|(_, fix)| *fix == FIX), "{fixes:?}");
    let reasons: Vec<_> = parsed.refused.into_iter().map(|(_, reason)| reason).collect();
    (fixes.into_iter().map(|(id, _)| id).collect(), reasons.join("\n"))
}

/// The outcome for rows with these members beside a position, as lines and as an array.
#[track_caller]
fn objects(members: &[&str]) -> (Vec<String>, String) {
    let rows: Vec<_> =
        members.iter().map(|it| format!(r#"{{"lat":52.5,"lon":13.4,{it}}}"#)).collect();
    let lines = outcome(BodyFormat::JsonLines, rows.join("\n"));
    assert_eq!(outcome(BodyFormat::JsonArray, format!("[{}]", rows.join(","))), lines);
    lines
}

fn with_column(name: &str, value: &str) -> (Vec<String>, String) {
    outcome(
        BodyFormat::Csv,
        format!("vehicle,time,lat,lon,{name}\na,1780315200,52.5,13.4,{value}\n"),
    )
}

fn only_a() -> (Vec<String>, String) {
    (vec!["a".into()], String::new())
}

#[test]
fn no_trip_stands_in_for_a_vehicle_that_a_row_leaves_out() {
    let whole = r#""vehicle_id":"a","trip_id":"t","time":1780315200"#;
    let short = r#""trip_id":"t","time":1780315200"#;
    for rows in [[whole, short, short, whole], [short, short, whole, whole]] {
        let (vehicles, reasons) = objects(&rows);
        assert_eq!(vehicles, ["a", "a"]);
        assert_eq!(reasons.matches("name it with --vehicle-column").count(), 2);
    }
    assert_eq!(objects(&[whole, r#""VehicleID":"b","timestamp":1780315200"#]).0, ["a", "b"]);
}

fn assert_key_holds_after(named: usize) {
    let row = |id| format!("{{{id}\"trip_id\":\"t\",\"time\":1780315200,\"lat\":1,\"lon\":2}}\n");
    let text = row("") + &row("\"vehicle_id\":\"a\",").repeat(named) + &row("").repeat(30_000);
    let (rows, tally) = read(text, &ReadOptions::default()).unwrap();
    assert_eq!((rows.len(), tally.refused()), (named, 30_001), "saved under its trip");
    assert!(tally.to_string().contains("vehicle=\"vehicle_id\""));
}

#[test]
fn the_vehicles_key_holds_through_a_long_file() {
    assert_key_holds_after(10_000);
}

#[test]
fn the_vehicles_key_holds_through_a_file_in_which_one_row_has_it() {
    assert_key_holds_after(1);
}

#[test]
fn an_odd_row_costs_no_other() {
    let good = r#""device_id":"a","ts":1780315200"#;
    for bad in [
        r#""vehicle":null"#,
        r#""vehicle":{"make":"MAN"}"#,
        r#""time":null"#,
        r#""vehicle":"Volvo FH""#,
    ] {
        let bad = format!("{good},{bad}");
        assert_eq!(objects(&[&bad, &bad, good]).0, ["a"], "{bad}");
    }
    assert_eq!(objects(&[&format!(r#"{good},"timestamp":1780315200"#), good, good]).1, "");
}

#[test]
fn sources_with_different_keys_may_be_mixed() {
    let rows = [
        r#""vehicle":"a","timestamp":1780315200"#,
        r#""device_id":"b","ts":1780315200"#,
        r#""unit_id":"c","tst":1780315200"#,
    ];
    assert_eq!(objects(&rows).0, ["a", "b", "c"]);
}

/// F215, F249 and F250 with the keys declared, and F75 without.
#[test]
fn sources_that_share_a_lesser_key_may_be_mixed_once_it_is_declared() {
    let rows = |ids: &str, count| {
        format!("{{{ids},\"time\":1780315200,\"lat\":1,\"lon\":2}}\n").repeat(count)
    };
    let text = rows(r#""vehicle":"a","imei":"x","id":7"#, 2)
        + &rows(r#""id":"c""#, 1)
        + &rows(r#""vehicle":"a""#, 12_000)
        + &rows(r#""imei":"j""#, 30_000);
    let counts = |vehicle_column| {
        let (rows, _) = read(&text, &ReadOptions { vehicle_column, ..Default::default() }).unwrap();
        ["a", "c", "j"].map(|id| rows.iter().filter(|row| row.0 == id).count())
    };
    assert_eq!(counts(Some("vehicle,imei,id".into())), [12_002, 1, 30_000]);
    assert_eq!(counts(None), [12_002, 0, 0]);
}

#[test]
fn no_key_stands_in_for_one_that_most_rows_leave_out() {
    let short = r#""trip_id":"t","time":1780315200"#;
    let vehicles = objects(&[&format!(r#""vehicle_id":"a",{short}"#), short, short]).0;
    assert_eq!(vehicles, ["a"], "saved under its trip");
}

#[test]
fn owntracks_messages() {
    let message = |kind, acc| {
        objects(&[&*format!(r#""_type":"{kind}","vehicle":"a","tst":1780315200,"acc":{acc}"#); 2])
    };
    assert_eq!(message("location", 20).0, ["a", "a"]);
    for (kind, acc, cause) in
        [("location", 2500, "too poor"), ("transition", 20, "region"), ("waypoint", 20, "region")]
    {
        assert_eq!(message(kind, acc).1.matches(cause).count(), 2);
    }
    assert_eq!(with_column("type", "waypoint"), only_a());
    assert_eq!(with_column("acc", "ON"), only_a());
    assert_eq!(with_column("ACC,acc", "1,20"), only_a());
    assert!(with_column("ACC,acc", "1,2500").1.contains("too poor"));
    assert_eq!(with_column("accuracy,acc", "5,90000"), only_a());
}

#[test]
fn an_accuracy_may_have_a_unit_or_thousands() {
    for poor in ["1500 m", "1.5km", "\"1,500\"", "\"1,500.5 m\""] {
        assert!(with_column("accuracy", poor).1.contains("too poor"), "{poor}");
    }
    assert_eq!(with_column("accuracy", "15 m"), only_a());
    let commas = "vehicle;time;lat;lon;accuracy\na;1780315200;52,5;13,4;1,500\n";
    assert_eq!(outcome(BodyFormat::Csv, commas), only_a());
}

#[test]
fn an_unreadable_speed_or_heading_costs_no_position() {
    for (name, value) in
        [("heading", "NE"), ("speed", "45 km/h"), ("speed_kmh", "fast"), ("valid", "1.0")]
    {
        assert_eq!(with_column(name, value), only_a(), "{name}");
    }
    assert!(with_column("valid", "0.0").1.contains("flagged"));
    assert!(with_column("valid", "0.5").1.contains("neither"));
    assert!(with_column("approximate", "1.0").1.contains("approximate"));
}

#[test]
fn pythons_bare_words_are_read_outside_strings_only() {
    let row = r#""vehicle":"\\\"NaN\\","time":1780315200,"speed":NaN,"heading":-Infinity"#;
    assert_eq!(objects(&[row]), (vec![r#"\"NaN\"#.into()], String::new()));
    assert!(
        objects(&[r#""vehicle":1,"time":1780315200,"accuracy":Infinity"#]).1.contains("too poor")
    );
}

#[test]
fn a_time_of_day_finds_its_day() {
    let table = |names, values| {
        outcome(BodyFormat::Csv, format!("id,{names},lat,lon\na,{values},52.5,13.4\n"))
    };
    for day in [
        "2026-06-01 00:00:00",
        "2026-06-01T00:00:00.000Z",
        "1.6.2026 0:00",
        "1 Jun 2026 12:00:00 AM",
    ] {
        assert_eq!(table("date,time", format!("{day},12:00:00")), only_a(), "{day}");
    }
    assert_eq!(table("date,time", "2026-06-01 00:30:00,12:00:00".into()).0, [""; 0]);
    assert_eq!(table("gps_date,gps_time", "2026-06-01,120000".into()), only_a());
    assert_eq!(table("date,gps_date,gps_time", "2026-06-01,,12:00:00".into()), only_a());
    assert_eq!(table("date,date_utc,time_utc", "2026-06-02,2026-06-01,120000".into()), only_a());
}

#[test]
fn utf_16_needs_only_its_mark() {
    let row = r#"{"vehicle":"a","time":1780315200,"lat":52.5,"lon":13.4}"#;
    let csv = "id,time,lat,lon\r\na,1780315200,52.5,13.4\r\n";
    for (format, text) in
        [(BodyFormat::Csv, csv), (BodyFormat::JsonLines, row), (BodyFormat::JsonArray, row)]
    {
        for order in [u16::to_le_bytes, u16::to_be_bytes] {
            let bytes: Vec<_> = format!("\u{feff}{text}").encode_utf16().flat_map(order).collect();
            assert_eq!(outcome(format, bytes), only_a());
        }
    }
    let bare: Vec<_> = csv.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let refusal = body::parse(BodyFormat::Csv, &bare, &ReadOptions::default()).unwrap_err();
    assert!(refusal.to_string().contains("byte order mark"));
}
