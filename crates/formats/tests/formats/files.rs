//! Files as people have them give the clean file's rows, or a message that names the cause.

use convoy_formats::{DateOrder, ReadOptions};

use crate::round_trip::written;
use crate::support::{read, traffic};

const CLEAN: &str =
    "vehicle,time,lat,lon,speed\na,1780315200,52.5,13.25,10\nb,1780315201.5,-1,2,\n";

fn message(text: impl AsRef<[u8]>, options: &ReadOptions) -> String {
    read(text, options).unwrap_err().to_string()
}

#[test]
fn other_spellings_give_the_same_rows() {
    let options = ReadOptions {
        time_zone: ReadOptions::parse_zone("America/New_York").ok(),
        date_order: Some(DateOrder::Mdy),
        ..ReadOptions::default()
    };
    let utf16 = format!("\u{feff}{}", CLEAN.replace(',', "\t"));
    let texts = [
        format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
        CLEAN.replace('\n', "\r"),
        CLEAN.trim_end().replace(',', " , "),
        CLEAN.replace(',', ";").replace('.', ","),
        format!("sep=,\nThe \"fleet\", June\n\n{}", CLEAN.replace('\n', "\n,,,,\n\n")),
        CLEAN.replace("\nb", "\nvehicle,time,lat,lon,speed\nb"),
        "ID,Longitude,Latitude,Note,Device ID,Date,Time,Speed (km/h)\n\
         1,13.25,52.5,\"two\nlines\",a,6/1/2026,8:00:00 AM,36\n2,2,-1,,b,6/1/2026,8:00:01.5 AM,n/a".into(),
        CLEAN.replace("1780315200", "01-JUN-2026 08:00").replace("1780315201.5", "1 June 2026 8:00:01.5"),
        CLEAN.replace("1780315200", "\"Jun 1, 2026, 8:00 AM\""),
        r#"[ {"Lat": 52.5, "lng": "13.25", "unit_id": "a", "ts": 1.7803152e9, "speed": 10, "x": {"y": "},"}},
             {"unit_id": "b", "ts": 1780315201500, "lat": -1, "lng": 2, "speed": -1} ]"#.into(),
    ];
    let files = texts.map(String::into_bytes).into_iter();
    let clean = read(CLEAN, &options).unwrap().0;
    assert_eq!(clean.len(), 2);
    for file in files.chain([utf16.encode_utf16().flat_map(u16::to_le_bytes).collect()]) {
        let (rows, tally) = read(&file, &options).unwrap();
        assert_eq!((&rows, tally.refused()), (&clean, 0), "{}", String::from_utf8_lossy(&file));
    }
}

#[test]
fn doubtful_headers_name_the_flag_that_settles_them() {
    let plain = ReadOptions::default();
    let text = "bus,gps_time,timestamp,lat,lon\na,100,200,1,2\n";
    assert!(message(text, &plain).contains("--vehicle-column"));
    let mut options = ReadOptions { vehicle_column: Some("Bus".into()), ..plain };
    assert!(message(text, &options).contains("both \"gps_time\" and \"timestamp\""));
    options.time_column = Some("timestamp".into());
    assert_eq!(read(text, &options).unwrap().0[0].1.time_ms, 200_000);
    options.received_column = Some("seen".into());
    assert!(message(text, &options).contains("no column is named \"seen\""));
}

#[test]
fn a_file_that_cannot_be_used_is_an_error() {
    let plain = ReadOptions::default();
    assert!(
        message("vehicle,time,lat,lon\na,2026-06-01 08:00,1,2\n", &plain).contains("--time-zone")
    );
    let days = "vehicle,time,lat,lon\na,46174.5,1,2\na,46174.50001,1,2\na,46174.50002,1,2\n";
    assert!(message(days, &plain).contains("count of days"));
    assert!(message("vehicle,time,lat,lon\na,1,0,0\n", &plain).contains("no row could be used"));
    assert!(message("vehicle,time,lat,lon\na,01-OCT-26 8:00Z,1,2\n", &plain).contains("such as"));
    assert!(message("// June\n{\"id\":1}\n", &plain).contains("JSON seems to start at line 2"));
    assert!(message("PK\x03\x04", &plain).contains("workbook"));
    assert!(message("[{\"id\":1}", &plain).contains("cut short"));
    let zipped = written("a.csv.gz", &traffic(100, 10));
    assert!(message(&zipped[..zipped.len() - 9], &plain).contains("to its end"));
}

#[test]
fn refusals_have_their_lines_far_into_a_file() {
    let rows = traffic(4000, 8);
    let text = String::from_utf8(written("a.csv", &rows)).unwrap();
    let mut lines: Vec<&str> = text.lines().collect();
    lines.insert(4, "\"stray,1780315200,1,2,,,");
    lines.insert(29_999, "cut,1780315200");
    let (back, tally) = read(lines.join("\r\n"), &ReadOptions::default()).unwrap();
    assert!(back == rows);
    let summary = tally.to_string();
    for part in ["read 32002 rows, refused 2", "not closed", "line 5: ", "line 30000: \"cut,"] {
        assert!(summary.contains(part), "{summary}");
    }
}

#[test]
fn a_json_array_may_span_blocks() {
    let rows = traffic(2000, 8);
    let lines = String::from_utf8(written("a.jsonl", &rows)).unwrap();
    let array = format!("[{}]", lines.trim_end().replace('\n', ","));
    assert!(read(array, &ReadOptions::default()).unwrap().0 == rows);
}

#[test]
fn an_id_is_never_written_as_a_formula() {
    let mut rows = traffic(1, 1);
    rows[0].0 = "=1+1".into();
    assert!(String::from_utf8(written("a.csv", &rows)).unwrap().contains("\n\"'=1+1\","));
}

#[test]
fn an_exported_id_that_looks_rounded_reads_back() {
    let mut rows = traffic(1, 1);
    rows[0].0 = "3.56001E+14".into();
    assert_eq!(read(written("a.csv", &rows), &ReadOptions::default()).unwrap().0, rows);
}

#[test]
fn a_small_number_beside_a_date_is_no_unix_time() {
    let text =
        |time| format!("vehicle,date,time,lat,lon,note\na,2026-06-01,{time},1,2,long enough\n");
    let options =
        ReadOptions { time_zone: ReadOptions::parse_zone("UTC").ok(), ..Default::default() };
    for time in ["120000", "120000.000", "1780315200"] {
        assert_eq!(read(text(time), &options).unwrap().0[0].1.time_ms, 1_780_315_200_000);
    }
    for time in ["43200", "120000000"] {
        assert!(message(text(time), &options).contains("time of day"));
    }
}
