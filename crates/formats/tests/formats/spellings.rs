//! Values as other programs write them.

use convoy_core::{Fix, Point};
use convoy_formats::body::{self, BodyFormat};
use convoy_formats::trackers::{Report, osmand};
use convoy_formats::{Arrival, ReadOptions};

use crate::marks::files;
use crate::support::{NOON_MS, batch_of, read};

/// A row's fix, which must be the same from JSON, CSV, Parquet and the OsmAnd protocol.
fn fate(row: &[(&str, &str)], options: &ReadOptions) -> Option<Fix> {
    let quoted = Vec::from_iter(row.iter().map(|(_, value)| format!("\"{value}\"")));
    let members = row.iter().zip(&quoted).map(|((name, _), value)| (*name, &**value));
    let members = Vec::from_iter([("vehicle", "7")].into_iter().chain(members));
    let query = form_urlencoded::Serializer::new("id=7".to_owned()).extend_pairs(row).finish();
    let fix = match osmand(&query, None, b"", NOON_MS, options)[..] {
        [Report::Position { fix, .. }] => Some(fix),
        _ => None,
    };
    let of_files = files(&members).map(|file| Some(read(file, options).ok()?.0[0].1));
    assert_eq!(of_files, [fix; 3], "{row:?}");
    fix
}

fn is_saved(lat: &str, marks: &[(&str, &str)]) -> bool {
    let row = [&[("time", "1780315200"), ("lat", lat), ("lon", "8")], marks].concat();
    fate(&row, &ReadOptions::default()).is_some()
}

fn time_of(time: (&str, &str), options: &ReadOptions) -> Option<i64> {
    fate(&[time, ("lat", "50"), ("lon", "8")], options).map(|fix| fix.time_ms)
}

fn vehicles(text: &str, options: &ReadOptions) -> (Vec<String>, u64) {
    let (rows, tally) = read(text, options).unwrap();
    (rows.into_iter().map(|row| row.0).collect(), tally.refused())
}

#[test]
fn a_poor_accuracy_refuses_its_row_however_it_is_written() {
    let anywhere =
        "1.500,0|1,500.0|1 500|1\u{a0}500,0|1'500|1’500|1500 meters|±1500m|1.5 km|660 ft|1.000.000";
    for (lat, poor, good) in [
        ("50", anywhere, "1.500|1,500|200 Metres|650 ft|1500 cm|high|3D|-1|1e2"),
        ("50,5", anywhere, "1,500|1.5|12.25"),
        ("50.5", anywhere, "1.500|1,5|200.004"),
        ("50,5", "1.500|1.500 m", "150"),
        ("50.5", "1,500|200.005", "150"),
    ] {
        for (texts, expected) in [(poor, false), (good, true)] {
            for text in texts.split('|') {
                assert_eq!(is_saved(lat, &[("accuracy", text)]), expected, "{text} beside {lat}");
            }
        }
    }
}

#[test]
fn no_satellites_refuse_a_position_that_nothing_vouches_for() {
    assert!(!is_saved("50", &[("satellites", "0")]) && is_saved("50", &[("satellites", "4")]));
    for voucher in [("gps_valid", "true"), ("accuracy_m", "20")] {
        assert!(is_saved("50", &[("sats", "0"), voucher]));
    }
}

#[test]
fn a_time_that_has_lost_its_seconds_to_an_exponent_is_refused() {
    let time = |text, unit: &str| {
        time_of(
            ("time", text),
            &ReadOptions { time_format: unit.parse().ok(), ..Default::default() },
        )
    };
    for text in ["1.780315E+12", "1.780315e+12", "1.78032e+09", "1,7803152E+12"] {
        assert_eq!(time(text, ""), None, "{text}");
    }
    assert_eq!(time("1.78032E+15", "us"), None);
    for (text, unit) in [("1.780315200e+09", ""), ("1.7803152E9", ""), ("1.7803152e+09", "s")] {
        assert_eq!(time(text, unit), Some(NOON_MS), "{text}");
    }
}

#[test]
fn a_time_that_is_named_for_utc_is_read_in_no_other_zone() {
    let time_zone = ReadOptions::parse_zone("+02:00").ok();
    let options = ReadOptions { time_zone, ..Default::default() };
    for (name, early_ms) in [("time_utc", 0), ("UtcTime", 0), ("time", 7_200_000)] {
        assert_eq!(time_of((name, "2026-06-01 12:00:00"), &options), Some(NOON_MS - early_ms));
    }
    let rows = "a,2026-06-01 12:00:00,50,8,2026-06-01 14:00:02\n".repeat(3);
    let (rows, _) =
        read(format!("vehicle,time_utc,lat,lon,server_time\n{rows}"), &options).unwrap();
    assert!(rows.iter().map(|it| (it.1.time_ms, it.2)).eq([(NOON_MS, NOON_MS + 2_000); 3]));
}

#[test]
fn a_speed_has_the_unit_in_its_name() {
    for (name, cms) in [("speed_kmph", 1000), ("km/hr", 1000), ("v_mph", 1609), ("v_kts", 1852)] {
        let options = ReadOptions { speed_column: Some(name.into()), ..Default::default() };
        let text = format!("vehicle,time,lat,lon,{name}\na,1780315200,50,8,36\n");
        assert_eq!(read(text, &options).unwrap().0[0].1.speed_cms, Some(cms), "{name}");
    }
}

#[test]
fn the_byte_order_marks_of_joined_files_change_no_row() {
    let options =
        ReadOptions { columns: Some("vehicle,time,lat,lon".into()), ..Default::default() };
    let json = r#"{"vehicle":"a","time":1780315200,"lat":50,"lon":8}"#;
    for row in ["a,1780315200,50,8", "\"a\",1780315200,50,8", json] {
        let text = format!("\u{feff}{row}\r\n").repeat(3) + "\u{feff}";
        assert_eq!(vehicles(&text.repeat(2), &options), (vec!["a".into(); 6], 0), "{row}");
    }
}

#[test]
fn a_word_for_nothing_is_no_vehicle_in_csv() {
    let ids = ["NULL", "\\N", "#N/A", "\"NaN\"", "nancy", "t1"];
    let rows = ids.map(|id| format!("{id},1780315200,50,8\n")).concat();
    let found = vehicles(&format!("vehicle,time,lat,lon\n{rows}"), &ReadOptions::default());
    assert_eq!(found, (vec!["nancy".into(), "t1".into()], 4));
}

#[test]
fn ids_that_look_like_nothing_or_start_with_a_mark_are_written_so_that_they_read_back() {
    let fix = Fix::new(NOON_MS, Point::from_degrees(50.0, 8.0));
    let ids = ["NULL", "'NULL", "\\N", "-", "'", "\u{feff}a", "\u{feff}"];
    let fixes = batch_of(&ids.map(|id| (id.into(), fix, NOON_MS))).fixes;
    let text = body::encode(BodyFormat::Csv, &fixes);
    let parsed = body::parse(BodyFormat::Csv, &text, &ReadOptions::default()).unwrap();
    assert!(parsed.fixes.iter().eq(fixes.iter()));
}

#[test]
fn received_times_that_are_ignored_refuse_no_row_even_if_their_column_is_named() {
    let received_column = Some("timestamp".into());
    let options = ReadOptions { no_received: true, received_column, ..Default::default() };
    let place = [("vehicle", "7"), ("lat", "50"), ("lon", "8")];
    for file in files(&[&place[..], &[("gps_time", "1780315200"), ("timestamp", "-1")]].concat()) {
        assert_eq!(read(file, &options).unwrap().0[0].1.time_ms, NOON_MS);
    }
}

/// How many of so many seconds in a row are read rightly, in the form that Go prints floats in.
fn shortest_floats_read(seconds: i64, per_second: i64) -> usize {
    let times = (0..seconds).map(|it| NOON_MS / 1000 + it);
    let row = |time| {
        let text = format!("{:e}", time * per_second);
        let (digits, exponent) = text.split_once('e').unwrap();
        format!("a,{digits}e+{exponent:0>2},50,8\n")
    };
    let text = format!("vehicle,time,lat,lon\n{}", String::from_iter(times.clone().map(row)));
    let (rows, _) = read(text, &ReadOptions::default()).unwrap();
    times.filter(|time| rows.iter().any(|it| it.1.time_ms == time * 1000)).count()
}

#[test]
fn an_exact_time_may_lack_its_last_two_zeros() {
    assert_eq!([1, 1000].map(|unit| shortest_floats_read(200, unit)), [200; 2]);
    assert_eq!(time_of(("time", "1.7803150e+09"), &ReadOptions::default()), None);
    let seconds = ReadOptions { time_format: "s".parse().ok(), ..Default::default() };
    assert_eq!(time_of(("time", "1.78e+09"), &seconds), Some(1_780_000_000_000));
}

#[test]
fn an_exact_time_may_lack_any_number_of_zeros_beside_a_longer_one() {
    assert_eq!([1, 1000].map(|unit| shortest_floats_read(1000, unit)), [1000; 2]);
    let fixes_of = |times: &[&str]| {
        let rows = String::from_iter(times.iter().map(|it| format!("a,{it},50,8\n")));
        let text = format!("vehicle,time,lat,lon\n{rows}");
        body::parse(BodyFormat::Csv, text.as_bytes(), &ReadOptions::default()).unwrap().fixes.len()
    };
    assert_eq!(fixes_of(&["1.780316e+09", "1.780316001e+09"]), 2);
    assert_eq!(fixes_of(&["1.780316e+09", "1.780317e+09"]), 0);
    assert_eq!(fixes_of(&["1.780316E+09", "1.780316001e+09"]), 1);
}

#[test]
fn an_exact_column_does_not_vouch_for_a_rounded_one() {
    let rows = "a,1.78032e+09,50,8,1.780315202e+09\na,1.78032e+09,50,8,1.780315212e+09\n";
    let text = format!("vehicle,time,lat,lon,received\n{rows}");
    let options = ReadOptions::default();
    assert!(body::parse(BodyFormat::Csv, text.as_bytes(), &options).unwrap().fixes.is_empty());
    assert!(read(text, &options).is_err());
}

#[test]
fn a_repeated_local_time_is_settled_by_when_it_arrived() {
    const HOUR_MS: i64 = 3_600_000;
    // Berlin's clocks showed this time at 00:10 and at 01:10 UTC.
    let (local, first_ms) = ("2026-10-25 02:10:00", 1_792_887_000_000);
    let time_zone = ReadOptions::parse_zone("Europe/Berlin").ok();
    let options = ReadOptions { time_zone, ..Default::default() };
    for (delay_ms, expected) in [
        (-HOUR_MS, None),
        (-5_000, Some(first_ms)),
        (2_000, Some(first_ms)),
        (HOUR_MS * 3 / 4, Some(first_ms)),
        (HOUR_MS + 2_000, Some(first_ms + HOUR_MS)),
        (HOUR_MS * 3 / 2, None),
    ] {
        let arrived_ms = first_ms + delay_ms;
        let text = format!("vehicle,time,lat,lon,received\na,{local},50,8,{arrived_ms}\n");
        let of_file = read(&text, &options).ok().map(|it| it.0[0].1.time_ms);
        let live = ReadOptions { arrival: Arrival::At(arrived_ms), ..options.clone() };
        let parsed = body::parse(BodyFormat::Csv, text.as_bytes(), &live).unwrap();
        let of_body = parsed.fixes.iter().next().map(|it| it.1.time_ms);
        assert_eq!([of_file, of_body], [expected; 2], "{delay_ms}");
    }
    assert!(read(format!("vehicle,time,lat,lon\na,{local},50,8\n"), &options).is_err());
}

#[test]
fn a_time_whose_name_has_an_offset_from_utc_is_local() {
    let time_zone = ReadOptions::parse_zone("-05:00").ok();
    let options = ReadOptions { time_zone, ..Default::default() };
    let local =
        "Time (-05:00 UTC)|time -5 GMT|utc_minus_5|UTC time -5h|gmt_minus_five|utc_to_local";
    for (names, hour) in [(local, "07"), ("time_iso8601_utc|Time (GMT)", "12")] {
        for name in names.split('|') {
            let options = ReadOptions { time_column: Some(name.into()), ..options.clone() };
            let text = format!("vehicle,{name},lat,lon\na,2026-06-01 {hour}:00:00,50,8\n");
            assert_eq!(read(text, &options).unwrap().0[0].1.time_ms, NOON_MS, "{name}");
        }
    }
}

#[test]
fn a_received_time_that_is_named_for_utc_is_read_in_no_other_zone() {
    let options = ReadOptions {
        time_zone: ReadOptions::parse_zone("+02:00").ok(),
        received_column: Some("received_utc".into()),
        ..Default::default()
    };
    let received = ("received_utc", "\"2026-06-01 12:00:02\"");
    for time in [("time_utc", "\"2026-06-01 12:00:00\""), ("time", "\"2026-06-01 14:00:00\"")] {
        for file in files(&[("vehicle", "7"), time, ("lat", "50"), ("lon", "8"), received]) {
            let (rows, _) = read(file, &options).unwrap();
            assert_eq!((rows[0].1.time_ms, rows[0].2), (NOON_MS, NOON_MS + 2_000));
        }
    }
}

#[test]
fn two_numbers_in_an_accuracy_are_not_joined() {
    let good = "5–10 m|25 ± 5 m|5~10|100–150|50 ~ 100|5 10|5, 100|5 - 100|300–500 cm";
    for (texts, expected) in [
        (good, true),
        (
            "500-1000 m|500 - 1000 m|1-2 km|900 +/- 50 m|500–900 m|1 500 ± 5|1–2 km|1\u{202f}500",
            false,
        ),
    ] {
        for text in texts.split('|') {
            assert_eq!(is_saved("50.5", &[("accuracy", text)]), expected, "{text}");
        }
    }
}

#[test]
fn minutes_after_a_hyphen_are_no_offset_from_utc() {
    let read = |text| time_of(("time", text), &ReadOptions::default());
    assert_eq!(["2026-06-01 07-05", "2026-06-01T07-05"].map(read), [None; 2]);
    assert_eq!(["2026-06-01 07:00-05", "20260601T070000-05"].map(read), [Some(NOON_MS); 2]);
}

/// The vehicles that are saved, of one that is accurate to 100 m and one to 1 km, in a unit of so many metres.
fn accurate_by(header: &str, unit_m: f64) -> Vec<String> {
    let rows = [("near", 100.0), ("far", 1e3)]
        .map(|(id, m)| format!("{id},1780315200,50,8,{}\n", m / unit_m));
    vehicles(&format!("vehicle,time,lat,lon,{header}\n{}", rows.concat()), &ReadOptions::default())
        .0
}

#[test]
fn an_accuracys_header_may_spell_out_its_metres() {
    for header in
        ["accuracy (meters)", "Accuracy_Metres", "horizontal_accuracy_m", "GPS accuracy (m)"]
    {
        assert_eq!(accurate_by(header, 1.0), ["near"], "{header}");
    }
}

#[test]
fn an_accuracys_header_may_name_another_unit() {
    for (header, unit_m) in
        [("Accuracy (ft)", 0.3048), ("Accuracy (km)", 1e3), ("horizontal_accuracy_cm", 0.01)]
    {
        assert_eq!(accurate_by(header, unit_m), ["near"], "{header}");
    }
}

#[test]
fn each_accuracy_has_the_unit_of_its_own_text_or_else_of_its_own_name() {
    let rows = [("a", "150,0.15"), ("b", "150,0.25"), ("c", "250,0.15"), ("d", ",150 m")]
        .map(|(id, accuracies)| format!("{id},1780315200,50,8,{accuracies}\n"));
    let csv = format!("vehicle,time,lat,lon,accuracy,gps_accuracy_km\n{}", rows.concat());
    assert_eq!(vehicles(&csv, &ReadOptions::default()).0, ["a", "d"]);
    let lines = [("a", 600), ("b", 700), ("c", 600)].map(|(id, ft)| {
        format!(r#"{{"vehicle":"{id}","time":1780315200,"lat":50,"lon":8,"accuracy_ft":{ft}}}"#)
    });
    assert_eq!(vehicles(&lines.join("\n"), &ReadOptions::default()).0, ["a", "c"]);
}
