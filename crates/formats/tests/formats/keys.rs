//! Which keys a JSON row is read from: its own and the options decide, and nothing else.

use clap::Parser;
use convoy_core::Fix;
use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat};
use proptest::prelude::*;
use proptest::sample::{select, subsequence};

use crate::support::read;

type Fate = Result<(String, Fix), String>;

fn options(flags: &str) -> ReadOptions {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        read: ReadOptions,
    }
    Command::parse_from(["scan"].into_iter().chain(flags.split_whitespace())).read
}

fn fates(format: BodyFormat, text: &str, options: &ReadOptions) -> Vec<Fate> {
    let parsed = body::parse(format, text.as_bytes(), options).unwrap();
    let read = parsed.indexes.iter().zip(parsed.fixes.iter());
    let read = read.map(|(&at, (id, fix))| (at as usize, Ok((id.escape_ascii().to_string(), fix))));
    let mut all: Vec<_> = parsed.refused.iter().map(|(at, why)| (*at, Err(why.clone()))).collect();
    all.extend(read);
    all.sort_by_key(|&(at, _)| at);
    all.into_iter().map(|(_, fate)| fate).collect()
}

fn fate(row: &str, flags: &str) -> Fate {
    let [fate] = fates(BodyFormat::JsonLines, row, &options(flags)).try_into().unwrap();
    fate
}

/// The fate of a good row that has these members too.
fn fate_with(members: &str, flags: &str) -> Fate {
    fate(&format!(r#"{{"vehicle":"a","time":1780315200,"lat":1,"lon":2,{members}}}"#), flags)
}

#[track_caller]
fn assert_refused(fate: Fate, parts: &[&str]) {
    let reason = fate.unwrap_err();
    assert!(parts.iter().all(|part| reason.contains(part)), "{reason}");
}

/// Rows of many sources, which leave keys out, and have rivals and keys too many.
fn any_object() -> impl Strategy<Value = String> {
    let ids = r#""vehicle":"a" "vehicle":null "vehicle_id":"b" "device_id":3 "imei":"i" "imei":"j"
        "id":7 "id":"c" "id":null "trip_id":"t" "track_id":"k" "device":{"id":"d"}"#;
    let times = r#""time":1780315200 "gps_time":1780315201 "ts":1780315202 "t":"1780315203""#;
    let rest = r#""valid":true "valid":false "gps":{"valid":false} "gps":{"valid":true} "gps":null
        "gps.valid":true "satellites":0 "satellites":9 "accuracy":900 "speed":3 "tags":[1,[2]]"#;
    let some =
        |all: &'static str, counts| subsequence(Vec::from_iter(all.split_whitespace()), counts);
    let members = (some(ids, 1..=2), some(times, 1..=2), some(rest, 0..=2));
    members
        .prop_map(|(ids, times, rest)| [ids, times, rest, vec![r#""lat":1,"lon":2"#]].concat())
        .prop_shuffle()
        .prop_map(|members| format!("{{{}}}", members.join(",")))
}

fn any_line() -> impl Strategy<Value = String> {
    let cells = ("a|b|", "178031520[01]|soon|", "1|99|", "true|1|0|", "0|9|", "|,x");
    cells.prop_map(|(id, time, lat, valid, satellites, more)| {
        format!("{id},{time},{lat},2,{valid},{satellites}{more}")
    })
}

/// Some rows, and a company of them in any order and number.
fn company(row: impl Strategy<Value = String>) -> impl Strategy<Value = Vec<String>> {
    prop::collection::vec(row, 1..24)
        .prop_flat_map(|rows| prop::collection::vec(select(rows), 1..80))
}

const FLAGS: [&str; 5] = [
    "",
    "--vehicle-column trip_id",
    "--vehicle-column vehicle_id,device.id,imei",
    "--valid-column gps.valid",
    "--time-column ts --satellites-min 0",
];

proptest! {
    #[test]
    fn an_object_has_the_same_fate_alone_and_in_any_company(
        rows in company(any_object()),
        flags in prop_oneof![Just(""), select(&FLAGS[..])],
    ) {
        let options = options(flags);
        let alone: Vec<_> = rows.iter().flat_map(|row| fates(BodyFormat::JsonLines, row, &options)).collect();
        let (lines, array) = (rows.join("\n") + "\n\n{}", format!("[{}]", rows.join(",")));
        prop_assert_eq!(&fates(BodyFormat::JsonLines, &lines, &options)[..rows.len()], &alone);
        prop_assert_eq!(&fates(BodyFormat::JsonArray, &array, &options), &alone);
        let good: Vec<_> = alone.into_iter().flatten().collect();
        for text in [lines, array] {
            let rows = read(text, &options).map_or(vec![], |(rows, _)| rows);
            prop_assert_eq!(&Vec::from_iter(rows.into_iter().map(|(id, fix, _)| (id, fix))), &good);
        }
    }

    /// F75.
    #[test]
    fn no_key_that_a_row_leaves_out_gives_it_another_vehicle(
        keys in subsequence(vec!["vehicle", "vehicle_id", "device_id", "imei", "id", "trip_id"], 2..=3),
        lost in 0..2usize,
    ) {
        let vehicle = |keys: &[&str]| {
            let ids = String::from_iter(keys.iter().map(|key| format!(r#""{key}":"{key}","#)));
            fate(&format!(r#"{{{ids}"time":1780315200,"lat":1,"lon":2}}"#), "").map(|(id, _)| id)
        };
        let rest = [&keys[..lost], &keys[lost + 1..]].concat();
        if let (Ok(whole), Ok(part)) = (vehicle(&keys), vehicle(&rest)) {
            prop_assert_eq!(whole, part);
        }
    }

    #[test]
    fn a_csv_row_has_the_same_fate_alone_and_in_any_company(rows in company(any_line())) {
        let fates = |rows: &[String]| {
            let text = format!("id,time,lat,lon,gps_valid,satellites\n{}\n", rows.join("\n"));
            fates(BodyFormat::Csv, &text, &ReadOptions::default())
        };
        prop_assert_eq!(fates(&rows), Vec::from_iter(rows.chunks(1).flat_map(fates)));
    }
}

#[test]
fn only_the_named_keys_name_the_vehicle_and_in_their_order() {
    let vehicle = |ids: &str, flags| {
        fate(&format!(r#"{{{ids},"time":1780315200,"lat":1,"lon":2}}"#), flags).map(|(id, _)| id)
    };
    let list = "--vehicle-column plate,imei";
    assert_eq!(vehicle(r#""imei":"i","plate":"p","vehicle":"v""#, list).unwrap(), "p");
    assert_eq!(vehicle(r#""imei":"i","vehicle":"v""#, list).unwrap(), "i");
    assert!(vehicle(r#""vehicle":"v""#, list).is_err());
    assert!(vehicle(r#""imei":"i""#, "--vehicle-column vehicle_id").is_err());
    assert_eq!(vehicle(r#""trip_id":"t""#, "--vehicle-column trip_id").unwrap(), "t");
    assert!(vehicle(r#""track_id":"t""#, "").unwrap_err().contains("--vehicle-column"));
}

#[test]
fn the_summary_tells_of_rows_with_other_keys() {
    let row = |ids| format!("{{{ids},\"time\":1780315200,\"lat\":1,\"lon\":2}}\n");
    let text = row(r#""vehicle_id":"a","imei":"i""#).repeat(30_000) + &row(r#""imei":"i""#);
    let said = read(text, &options("--speed-column velocity --vehicle-column vehicle_id,imei"))
        .unwrap()
        .1
        .to_string();
    assert!(said.contains(r#"different keys: {"imei": 1, "vehicle_id": 30000}"#), "{said}");
    assert!(said.contains(r#"no row has the key "velocity""#), "{said}");
}

#[test]
fn nested_keys_and_elements_are_named_with_dots() {
    let feature =
        r#"{"geometry":{"coordinates":[2,1]},"properties":{"a.b":{"ID":"a"},"at":1780315200}}"#;
    let flags = "--vehicle-column properties.a.b.id --time-column properties.at \
        --lon-column geometry.coordinates.0 --lat-column geometry.coordinates.1";
    let expected = fate_with(r#""x":0"#, "");
    assert_eq!(fate(feature, flags), Ok(expected.clone().unwrap()));
    assert_eq!(read(feature, &options(flags)).unwrap().0.len(), 1);
    let keys = "geometry.coordinates.0, geometry.coordinates.1, properties.a.b.ID, properties.at";
    assert_refused(fate(feature, ""), &["vehicle is missing", "--vehicle-column", keys]);
    assert_refused(
        fate_with(r#""p":[1,2]"#, "--lat-column p"),
        &["object or an array", "p.0, p.1"],
    );
    assert_eq!(fate_with(r#""p":{"at":"1, 2"}"#, "--lat-column p.at --lon-column p.at"), expected);
    assert_eq!(fate_with(r#""gps":{"time":5,"lat":3},"device":{"id":1}"#, ""), expected);
}

#[test]
fn a_list_of_keys_is_short_whatever_the_row() {
    let deep = format!("{}0{}", r#"{"a":"#.repeat(5_000), "}".repeat(5_000));
    let wide = format!(r#"{{"{}":[{}0]}}"#, "é".repeat(10_000), "0,".repeat(10_000));
    let many = format!(r#"{{"gps":{{{}"z":0}}}}"#, r#""valid":0,"#.repeat(5_000));
    for row in [deep, wide, many] {
        assert!(fate(&row, "").unwrap_err().len() < 500);
    }
    let sensors = String::from_iter((0..60).map(|at| format!(r#""can.sensor.{at}":0,"#)));
    assert_refused(
        fate(&format!(r#"{{{sensors}"position.latitude":1}}"#), ""),
        &["position.latitude"],
    );
}

#[test]
fn flags_of_validity_are_honoured_wherever_telematics_puts_them() {
    for flag in [
        r#""position.valid":FLAG"#,
        r#""gps_valid":FLAG"#,
        r#""isValid":FLAG"#,
        r#""location":{"valid":FLAG}"#,
        r#""valid":true,"gps":{"fix_valid":FLAG}"#,
    ] {
        assert!(fate_with(&flag.replace("FLAG", "true"), "").is_ok(), "{flag}");
        assert_refused(fate_with(&flag.replace("FLAG", "false"), ""), &["not valid"]);
    }
    let beside = |mark| fate_with(&format!(r#""after":{{"y":1,{mark}}}"#), "--lat-column after.y");
    assert_refused(beside(r#""valid":0"#), &["not valid"]);
    assert_refused(beside(r#""accuracy":900"#), &["too poor"]);
    assert!(fate_with(r#""licence":{"valid":false},"is_valid":"maybe""#, "").is_ok());
    assert!(fate_with(r#""is_valid":false,"ok":1"#, "--valid-column ok").is_ok());
}

#[test]
fn a_position_without_satellites_needs_another_warrant() {
    assert_refused(fate_with(r#""satellites":0"#, ""), &["--satellites-min"]);
    assert_refused(fate_with(r#""satellites":3"#, "--satellites-min 4"), &["satellites"]);
    assert!(fate_with(r#""satellites":0"#, "--satellites-min 0").is_ok());
    for good in [r#"0,"valid":true"#, r#"0,"accuracy":20"#, "-1", "null", "1"] {
        assert!(fate_with(&format!(r#""satellites":{good}"#), "").is_ok(), "{good}");
    }
}

#[test]
fn a_misspelt_name_is_refused() {
    for (key, slip) in
        [("valid", "vaild"), ("accuracy", "hacc"), ("date", "day"), ("speed", "sped")]
    {
        let (members, flag) = (format!(r#""{key}":null"#), format!("--{key}-column"));
        assert_refused(fate_with(&members, &format!("{flag} {slip}")), &[&flag, slip, "lat, lon"]);
        assert!(fate_with(&members, &format!("{flag} {key}")).is_ok());
    }
    assert!(fate_with(r#""speed":3"#, "--speed-column gps_speed --heading-column dir").is_ok());
}

/// N421
#[test]
fn an_old_alarm_whose_time_is_beside_its_nested_position_is_not_dated_now() {
    let now_s = jiff::Timestamp::now().as_second();
    let old_s = now_s - 30 * 86_400;
    let (lat_column, lon_column) = (Some("gps.at.lat".into()), Some("gps.at.lon".into()));
    let options = ReadOptions { lat_column, lon_column, ..ReadOptions::default() };
    for (inner, outer, elsewhere, is_kept) in [
        (old_s, 0, 0, false),
        (0, old_s, 0, false),
        (now_s, 0, old_s, true),
        (0, 0, old_s, true),
        (old_s, 0, now_s, true),
    ] {
        let gps = format!(r#"{{"at":{{"lat":1,"lon":2,"seen_at":{inner}}},"seen_at":{outer}}}"#);
        let row = format!(
            r#"{{"vehicle":"a","alarm":"sos","gps":{gps},"sim":{{"seen_at":{elsewhere}}}}}"#
        );
        let parsed = body::parse(BodyFormat::JsonLines, row.as_bytes(), &options).unwrap();
        assert_eq!(Vec::from_iter(parsed.unplaced().map(|it| it.2.is_ok())), [is_kept], "{row}");
    }
}

/// Whether the alarm of a row with a nested position and no time that is read would be dated now.
fn is_dated_now(beside_position: &str, meta: &str) -> bool {
    let (lat_column, lon_column) = (Some("gps.lat".into()), Some("gps.lon".into()));
    let options = ReadOptions { lat_column, lon_column, ..ReadOptions::default() };
    let gps = format!(r#"{{{beside_position}"lat":1,"lon":2}}"#);
    let row = format!(r#"{{"vehicle":"a","alarm":"sos","gps":{gps},"meta":{{{meta}}}}}"#);
    let parsed = body::parse(BodyFormat::JsonLines, row.as_bytes(), &options).unwrap();
    parsed.unplaced().next().unwrap().2.is_ok_and(|it| it.time_ms == 0)
}

#[test]
#[should_panic(expected = "N421")]
fn open_n421_an_old_alarm_whose_time_is_in_another_object_is_not_dated_now() {
    assert!(!is_dated_now(r#""time":1600000000,"#, ""));
    assert!(!is_dated_now("", r#""time":1600000000"#), "N421");
}

#[test]
#[should_panic(expected = "N332")]
fn open_n332_an_old_alarm_with_some_other_current_time_is_not_dated_now() {
    let exported = |time_s| format!(r#""exported_at":{time_s}"#);
    let (old, now_s) = (r#""time":1600000000,"#, jiff::Timestamp::now().as_second());
    assert!(!is_dated_now(old, &exported(1_700_000_000)));
    assert!(!is_dated_now(old, &exported(now_s)), "N332");
}
