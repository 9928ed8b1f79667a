//! Faults that real trackers have, each tried on every way in.
//!
//! Faults that only a history of fixes shows, such as repeats and jumps, pass the reader unchanged
//! and are tested where verdicts and tracks are.

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_formats::body::{self, BodyFormat, Parsed};
use convoy_formats::{ReadOptions, explain, trackers};
use serde_json::json;

use crate::support::{NOON_MS, read};

/// Vehicle, time, lat, lon and valid.
type Texts<'a> = [&'a str; 5];
type Outcome = Result<(String, Fix), String>;

const GOOD: Texts = ["good", "1780315200", "52.5", "13.4", "true"];

fn first(parsed: &Parsed) -> Outcome {
    match parsed.refused.first() {
        Some((_, reason)) => Err(reason.clone()),
        None => Ok(parsed
            .fixes
            .iter()
            .map(|(id, fix)| (String::from_utf8_lossy(id).into(), fix))
            .next()
            .unwrap()),
    }
}

/// The row's fate on each way in. In a batch, a good row follows it and must be kept.
fn outcomes(row: Texts, options: &ReadOptions) -> Vec<(String, Outcome)> {
    let object = |[id, time, lat, lon, valid]: Texts| json!({"vehicle": id, "time": time, "lat": lat, "lon": lon, "valid": valid});
    let texts = [
        (
            BodyFormat::Csv,
            format!("vehicle,time,lat,lon,valid\n\"{}\"\n{}\n", row.join("\",\""), GOOD.join(",")),
        ),
        (
            BodyFormat::Csv,
            format!("vehicle;time;lat;lon;valid\n{}\n{}\n", row.join(";"), GOOD.join(";")),
        ),
        (BodyFormat::JsonLines, format!("{}\n{}\n", object(row), object(GOOD))),
        (BodyFormat::JsonArray, json!([object(row), object(GOOD)]).to_string()),
    ];
    let mut all = Vec::new();
    for (format, text) in texts {
        let parsed = body::parse(format, text.as_bytes(), options).unwrap();
        assert_eq!(parsed.indexes.last(), Some(&1), "{text}");
        all.push((format!("body {text}"), first(&parsed)));
        let (rows, tally) = read(&text, options).unwrap();
        assert_eq!(rows.last().unwrap().0, "good");
        let reason = tally.reasons().next().map(|(reason, _)| Err(reason.to_owned()));
        all.push((format!("file {text}"), reason.unwrap_or(Ok((rows[0].0.clone(), rows[0].1)))));
    }
    let [id, time, lat, lon, valid] = row;
    let form = format!("id={id}&timestamp={time}&lat={lat}&lon={lon}&valid={valid}");
    let app = json!({"device_id": id, "location": {"timestamp": time, "coords": {"latitude": lat, "longitude": lon}}});
    let osmand =
        |query: &str, body: &str| trackers::osmand(query, None, body.as_bytes(), NOON_MS, options);
    let mut reports = vec![("query", osmand(&form, "")), ("form", osmand("", &form))];
    if valid == "true" {
        reports.push(("app", osmand("", &app.to_string())));
    }
    // Traccar always gives a zone, so its endpoint takes none.
    if options.time_zone.is_none() {
        let position = json!({"fixTime": time, "latitude": lat, "longitude": lon, "valid": valid});
        let forwarded = json!({"device": {"uniqueId": id}, "position": position});
        reports.push((
            "traccar",
            trackers::traccar(forwarded.to_string().as_bytes(), &ReadOptions::default()),
        ));
    }
    all.extend(
        reports.into_iter().map(|(way, reports)| (way.into(), first(&Parsed::from_iter(reports)))),
    );
    all
}

fn assert_refused(row: Texts, cause: &str) {
    for (way, outcome) in outcomes(row, &ReadOptions::default()) {
        assert!(outcome.as_ref().is_err_and(|reason| reason.contains(cause)), "{way}: {outcome:?}");
    }
}

fn assert_read(row: Texts, options: &ReadOptions, time_ms: i64, [lat_e7, lon_e7]: [i32; 2]) {
    let expected = Ok((row[0].to_owned(), Fix::new(time_ms, Point { lat_e7, lon_e7 })));
    for (way, outcome) in outcomes(row, options) {
        assert_eq!(outcome, expected, "{way}");
    }
}

fn assert_time(text: &str, options: &ReadOptions, time_ms: i64) {
    assert_read(["a", text, "1", "2", "true"], options, time_ms, [10_000_000, 20_000_000]);
}

#[test]
fn positions_that_cannot_be() {
    assert_refused(["a", "1780315200", "0", "0.0", "true"], "(0, 0)");
    assert_refused(["a", "1780315200", "-122.4", "37.8", "true"], "swapped");
    assert_refused(["a", "1780315200", "300", "13.4", "true"], "off the map");
    assert_refused(["a", "1780315200", "1e300", "13.4", "true"], "off the map");
    assert_refused(["a", "1780315200", "NaN", "13.4", "true"], "lat is missing");
    assert_refused(["a", "1780315200", "52.5", "13.4E", "true"], "lon is not a number");
    assert_refused(["a", "1780315200", "52.5", "13.4", "false"], "flagged");
}

#[test]
fn times_that_cannot_be() {
    for (time, cause) in [
        ("20224-02-19 15:58:20", "outside the years"),
        ("1780315200000000", "outside the years"),
        ("-1", "outside the years"),
        ("2026-02-30T08:00:00Z", "is not Unix seconds"),
        ("2026-06-01", "is not Unix seconds"),
        ("2026-06-01 12:00:00", "--time-zone"),
        ("20260601120000", "--time-zone"),
        ("01/06/2026 12:00:00Z", "--date-order"),
        ("46174.50001157", "count of days"),
    ] {
        assert_refused(["a", time, "52.5", "13.4", "true"], cause);
    }
    assert!(ReadOptions::default().parse_time("1.78032E+12").unwrap_err().contains("lost digits"));
}

#[test]
fn times_in_each_form() {
    let plain = ReadOptions::default();
    assert_time("1447792969000", &plain, 1_447_792_969_000);
    assert_time("1447792969.0005", &plain, 1_447_792_969_001);
    assert_time("1447792969.00049999999999", &plain, 1_447_792_969_000);
    for text in ["2026-06-01T14:00:00+02:00", "2026-06-01T11:59:59.9995Z", "1.6.2026 12:00 PM UTC"]
    {
        assert_time(text, &plain, NOON_MS);
    }
    for zone in ["Europe/Warsaw", "+02:00"] {
        let options =
            ReadOptions { time_zone: ReadOptions::parse_zone(zone).ok(), ..plain.clone() };
        assert_time("2026-06-01 14:00:00", &options, NOON_MS);
        assert_time("20260601140000", &options, NOON_MS);
        assert_time("2026-06-01T12:00:00Z", &options, NOON_MS);
        let repeated = options.parse_time("2026-10-25 02:30:00");
        assert_eq!(repeated.is_err(), zone == "Europe/Warsaw");
    }
}

#[test]
fn a_decimal_comma_is_read_whole_or_refused() {
    let plain = ReadOptions::default();
    assert_read(
        ["a", "1780315200", "46,07", "-11,12345675", "true"],
        &plain,
        NOON_MS,
        [460_700_000, -111_234_568],
    );
    for text in [
        "vehicle,time,lat,lon\na,1780315200,46,07,11.1\n",
        "vehicle,time,lat,lon,speed\na,1780315200,46,07,11.1,\n",
    ] {
        let parsed = body::parse(BodyFormat::Csv, text.as_bytes(), &plain).unwrap();
        assert!(first(&parsed).unwrap_err().contains("decimal comma"));
    }
    let reports = trackers::osmand("id=a&location=46,07,11,1", None, b"", NOON_MS, &plain);
    assert!(first(&Parsed::from_iter(reports)).unwrap_err().contains("two numbers"));
}

#[test]
fn ids_are_text() {
    let plain = ReadOptions::default();
    assert_read(
        ["0123", "1780315200", "1", "2", "true"],
        &plain,
        NOON_MS,
        [10_000_000, 20_000_000],
    );
    let row = |id| format!("{{\"vehicle\":{id},\"time\":1780315200,\"lat\":1,\"lon\":2}}\n");
    let text =
        ["\"0123\"", "\"123\"", "123", "123456789012345678901", "1.23e2", "true"].map(row).concat();
    let (rows, tally) = read(text, &plain).unwrap();
    let ids: Vec<_> = rows.iter().map(|row| &row.0).collect();
    assert_eq!(ids, ["0123", "123", "123", "123456789012345678901"]);
    assert_eq!(tally.refused(), 2);
}

#[test]
fn a_date_from_before_the_week_counter_wrapped_is_explained() {
    let reason =
        |age_ms| explain(Verdict::Late, &Fix::new(NOON_MS - age_ms, Point::default()), NOON_MS);
    assert!(reason(1024 * 7 * 86_400_000 + 3000).contains("GPS week rollover"));
    assert_eq!(reason(70_000), "its slice has closed: the fix is 70 s old");
}

#[test]
fn a_bad_binary_row_costs_no_other() {
    let mut fixes = FixBatch::default();
    for id in [b"a", b"b"] {
        fixes.push(id, &Fix::new(NOON_MS, Point { lat_e7: 1, lon_e7: 0 })).unwrap();
    }
    let mut bytes = body::encode_binary(&fixes);
    // The header, the ID and its length, and the time and flags come before the latitude.
    bytes[9 + 2 + 7] = 0;
    let parsed = body::parse(BodyFormat::Binary, &bytes, &ReadOptions::default()).unwrap();
    assert!(first(&parsed).unwrap_err().contains("(0, 0)"));
    assert_eq!(parsed.indexes, [1]);
}

#[test]
fn a_body_cannot_set_its_received_time() {
    let text = b"vehicle,time,lat,lon,received\na,1780315200,1,2,never\n";
    assert_eq!(body::parse(BodyFormat::Csv, text, &ReadOptions::default()).unwrap().indexes, [0]);
}

#[test]
fn a_body_whose_lines_curl_has_joined_is_refused_whole() {
    let parse = |format, text: &str| body::parse(format, text.as_bytes(), &ReadOptions::default());
    let csv = include_str!("../../../../tests/inputs/curl-d.csv");
    let lines = "{\"vehicle\":1,\"time\":1780315200,\"lat\":1,\"lon\":2}\n".repeat(2);
    for (format, text) in [
        (BodyFormat::Csv, csv),
        (BodyFormat::Csv, "vehicle,time,lat,lon\na,1780315200,1,2\n"),
        (BodyFormat::JsonLines, &lines),
    ] {
        assert!(!parse(format, text).unwrap().fixes.is_empty());
        let refusal = parse(format, &text.replace('\n', "")).unwrap_err();
        assert!(refusal.to_string().contains("--data-binary"), "{refusal}");
    }
    assert_eq!(parse(BodyFormat::Csv, "vehicle,time,lat,lon,speed").unwrap(), Parsed::default());
}

#[test]
fn accuracy_counts_on_the_fast_paths_too() {
    let row = |metres| {
        format!("{{\"vehicle\":1,\"time\":1780315200,\"lat\":1,\"lon\":2,\"accuracy\":{metres}}}\n")
    };
    let (rows, tally) = read([5, 200, 201, 5].map(row).concat(), &ReadOptions::default()).unwrap();
    assert_eq!((rows.len(), tally.refused()), (3, 1));
}
