//! A tracker's alarms stay with their fix, on every way in.

use convoy_core::Alarms;
use convoy_formats::ReadOptions;
use convoy_formats::body::{BodyFormat, parse};
use convoy_formats::trackers::{self, Report};
use parquet::data_type::{ByteArrayType, Int64Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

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
    assert_eq!(osmand("id=a&lat=1&lon=2&alarms=sos&Alarm=tow", ""), ["sos|tow"]);
    assert_eq!(
        osmand("", r#"{"device_id":"a","lat":1,"lon":2,"alarms":["sos","tow"]}"#),
        ["sos|tow"]
    );
    let at = r#""coords":{"latitude":1,"longitude":2}"#;
    let batch = format!(
        r#"{{"device_id":"a","location":[{{{at},"extras":{{"alarm":"sos"}}}},{{{at}}},{{{at},"alarm":"tow"}}]}}"#
    );
    assert_eq!(osmand("", &batch), ["sos", "", "tow"]);
    let forwarded = br#"{"device":{"uniqueId":"a"},"position":{"fixTime":"2026-06-01T12:00:00Z",
        "latitude":1,"longitude":2,"attributes":{"alarm":"sos"}}}"#;
    assert_eq!(alarms(&trackers::traccar(forwarded, &options)[0]), "sos");
}

#[test]
fn a_parquet_column_may_be_a_list_of_them() {
    let columns =
        ["vehicle", "time", "lat", "lon"].map(|it| format!("required int64 {it};")).concat();
    let list = "optional group alarms (LIST) { repeated group list { optional binary element (STRING); } }";
    let schema = parse_message_type(&format!("message fixes {{ {columns} {list} }}")).unwrap();
    let mut file = Vec::new();
    let mut writer =
        SerializedFileWriter::new(&mut file, schema.into(), Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for value in [7, NOON_MS, 1, 2] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[value; 4], None, None).unwrap();
        column.close().unwrap();
    }
    // ["tow", null, "door"], null, [] and ["sos"].
    let (mut column, names) =
        (group.next_column().unwrap().unwrap(), ["tow", "door", "sos"].map(Into::into));
    let (levels, repeats) = ([3, 2, 3, 0, 1, 3], [0, 1, 1, 0, 0, 0]);
    column.typed::<ByteArrayType>().write_batch(&names, Some(&levels), Some(&repeats)).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.close().unwrap();
    let rows = read(file, &ReadOptions::default()).unwrap().0;
    assert_eq!(
        Vec::from_iter(rows.iter().map(|it| it.1.alarms.to_string())),
        ["door|tow", "", "", "sos"]
    );
}

/// A Parquet file of one row. Each leaf of `fields` is required or repeated, and has one text.
fn nested(fields: &str, leaves: &[&str]) -> Vec<u8> {
    let usual = ["vehicle", "time", "lat", "lon"].map(|it| format!("required binary {it};"));
    let schema = parse_message_type(&format!("message fixes {{ {} {fields} }}", usual.concat()));
    let mut file = Vec::new();
    let mut writer =
        SerializedFileWriter::new(&mut file, schema.unwrap().into(), Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for text in ["a", "1780315200", "1", "2"].iter().chain(leaves) {
        let mut column = group.next_column().unwrap().unwrap();
        let typed = column.typed::<ByteArrayType>();
        let level = typed.get_descriptor().max_def_level();
        typed.write_batch(&[(*text).into()], Some(&[level]), Some(&[0])).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    file
}

#[test]
fn a_parquet_struct_of_alarms_means_what_a_json_object_does() {
    let flags = "{ required binary sos; required binary tow; }";
    let (one, many) =
        (format!("required group alarm {flags}"), format!("repeated group alarms {flags}"));
    let keyed = "repeated group alarms { required binary key; required binary level; }";
    let both = "required binary alarm; required group alarms { repeated binary element; }";
    let named = ReadOptions { alarm_column: Some("alarm".into()), ..ReadOptions::default() };
    for (fields, leaves, options, expected) in [
        (&*one, ["true", "false"], &ReadOptions::default(), "sos"),
        (&one, ["0", "0"], &ReadOptions::default(), ""),
        (&one, ["1", "0"], &named, "sos"),
        (&many, ["false", "true"], &ReadOptions::default(), "tow"),
        (keyed, ["sos", "0"], &ReadOptions::default(), "sos"),
        (both, ["door", "sos"], &ReadOptions::default(), "sos|door"),
    ] {
        let rows = read(nested(fields, &leaves), options).unwrap().0;
        assert_eq!(rows[0].1.alarms, Alarms::parse(expected.as_bytes()), "{fields}");
    }
    let map = "required group alarm (MAP) { repeated group key_value { required binary key; required binary value; } }";
    let refusal = read(nested(map, &["tow", "false"]), &ReadOptions::default()).unwrap_err();
    assert!(refusal.to_string().contains("alarm holds a map"), "{refusal}");
}

#[test]
fn the_alarm_of_a_misshapen_row_is_kept_if_its_vehicle_is_sure_and_else_said_to_be_lost() {
    let fate = |format, body: &str| {
        let parsed = parse(format, body.as_bytes(), &ReadOptions::default()).unwrap();
        assert_eq!(parsed.refused.len(), 1, "{body}");
        parsed.unplaced().next().map(|(_, id, sent)| (id.cloned(), sent))
    };
    let csv = |row: &str| {
        let row = row.replace('T', &NOON_MS.to_string());
        fate(BodyFormat::Csv, &format!("vehicle,time,lat,lon,alarm,note\n{row}\n"))
    };
    let kept = Some((Some("a".into()), Ok(convoy_core::Fix::unplaced(Some(NOON_MS), Alarms::SOS))));
    for row in ["a,T,1,2,sos", "a,T,sos,", "a,T,1,5,2,5,sos,", "a,T,1,2,sos,x,y", "a,T,1,2,sos,\"x"]
    {
        assert_eq!(csv(row), kept, "{row}");
    }
    let lost = Some((None, Err(Alarms::SOS)));
    for row in ["a,7,T,1,2,sos,", "T,1,2,sos,"] {
        assert_eq!(csv(row), lost, "{row}");
    }
    assert_eq!(csv("a,T,1,5,2,5,,"), None);
    assert_eq!(fate(BodyFormat::JsonLines, r#"{"vehicle":"a","alarm": "sos","lat":}"#), lost);
    assert_eq!(fate(BodyFormat::JsonLines, r#"{"alarm":null,"door":}"#), None);
}

#[test]
fn a_misshapen_row_takes_no_word_of_another_column_for_its_alarm() {
    let (kept, lost) = (|it| Some(Ok(Alarms::parse(it))), |it| Some(Err(Alarms::parse(it))));
    for (names, cells, fate) in [
        ("cargo,alarm", "general", lost(b"general")),
        ("cargo,alarm,note", "general,", lost(b"general")),
        ("alarm,note", ",A7 closed,accident", None),
        ("alarm,note", ",accident, A7 closed", lost(b"accident")),
        ("alarm,note", "0,accident, A7 closed", lost(b"accident")),
        ("alarm,note", ",\"accident, A7 closed", lost(b"accident")),
        ("note,alarm", "A7 closed,accident,", lost(b"accident")),
        ("cargo,alarm,note", "bulk,general,,", lost(b"general")),
        ("alarm", ",general", lost(b"general")),
        ("alarm,note", "panic", lost(b"other")),
        ("alarm,note", "sos,accident, A7 closed", kept(b"sos")),
        ("note,alarm", "A7 closed,accident,sos", kept(b"sos")),
        ("cargo,alarm,note", "general,sos", kept(b"sos")),
        ("alarm", "door,sos", kept(b"door,sos")),
        ("alarm,speed", "door,tow,sos,12", kept(b"door,tow,sos")),
        ("alarm,note", "door,sos,hello", kept(b"door,sos")),
        ("note,alarm", "hello,sos,door", kept(b"door,sos")),
    ] {
        let body = format!("vehicle,time,lat,lon,{names}\na,{NOON_MS},51,9.5,{cells}\n");
        let parsed = parse(BodyFormat::Csv, body.as_bytes(), &ReadOptions::default()).unwrap();
        assert_eq!(parsed.refused.len(), 1, "{body}");
        assert_eq!(parsed.unplaced().next().map(|it| it.2.map(|it| it.alarms)), fate, "{body}");
    }
}

#[test]
fn a_spreadsheets_false_is_read_in_its_language() {
    let flags = ["WAHR,FALSCH", "FALSCH,FALSCH", "PRAWDA,Fałsz", "VRAI,VRAI"];
    let rows = flags.map(|it| format!("a,1780315200,1,2,{it}\n")).concat();
    let csv = format!("vehicle,time,lat,lon,gps_valid,alarm\n{rows}");
    assert_eq!(alarms(&csv, &ReadOptions::default()), ["", "", "other"]);
}

#[test]
fn an_alarm_on_a_position_that_traccar_has_copied_keeps_its_own_time() {
    let read = |valid: bool, second: u8| {
        let body = format!(
            r#"{{"device":{{"uniqueId":"a"}},"position":{{"fixTime":"2026-06-01T12:00:00Z","valid":{valid},
            "deviceTime":"2026-06-01T12:00:{second:02}Z","latitude":1,"longitude":2,"attributes":{{"alarm":"sos"}}}}}}"#
        );
        let describe = |report| match report {
            Report::Position { fix, .. } | Report::Unplaced { fix: Ok(fix), .. } => {
                format!("{} {} {}", fix.time_ms - NOON_MS, fix.point.lat(), fix.alarms)
            }
            other => panic!("{other:?}"),
        };
        Vec::from_iter(
            trackers::traccar(body.as_bytes(), &ReadOptions::default()).into_iter().map(describe),
        )
    };
    assert_eq!(read(true, 1), ["0 1 sos"]);
    assert_eq!(read(true, 40), ["0 1 ", "40000 0 sos"]);
    assert_eq!(read(false, 40), ["40000 0 sos"]);
}

#[test]
fn a_switch_that_is_off_or_a_no_in_another_language_is_no_alarm() {
    let rows =
        ["OFF", "Nein", "non", "Não", "on", "ja"].map(|it| format!("a,1780315200,1,2,{it}\n"));
    let csv = format!("vehicle,time,lat,lon,alarm\n{}", rows.concat());
    assert_eq!(alarms(&csv, &ReadOptions::default()), ["", "", "", "", "other", "other"]);
}

#[test]
fn each_item_of_a_list_may_say_that_there_is_none() {
    let rows = [r#"["off"]"#, r#"["FALSCH", "0.0"]"#, r#""off;off""#, r#"["off", "sos"]"#]
        .map(|it| format!(r#"{{"vehicle":1,"ts":1780315200,"lat":1,"lon":2,"alarms":{it}}}"#));
    assert_eq!(alarms(&rows.join("\n"), &ReadOptions::default()), ["", "", "", "sos"]);
}

#[test]
fn the_alarms_of_two_columns_add_up() {
    let usual = ReadOptions::default();
    let rows = [",sos", "tow,sos", "sos,"].map(|it| format!("a,1780315200,1,2,{it}\n"));
    let csv = format!("vehicle,time,lat,lon,alarm,alarms\n{}", rows.concat());
    assert_eq!(alarms(&csv, &usual), ["sos", "sos|tow", "sos"]);
    let json = r#"{"vehicle":1,"ts":1780315200,"lat":1,"lon":2,"alarm":null,"alarms":["sos"]}"#;
    assert_eq!(alarms(&[json; 3].join("\n"), &usual), ["sos"; 3]);
}

/// For each refused row that has an alarm, whether that is kept.
fn are_kept(format: BodyFormat, body: &str) -> Vec<bool> {
    let parsed = parse(format, body.as_bytes(), &ReadOptions::default()).unwrap();
    parsed.unplaced().map(|it| it.2.is_ok()).collect()
}

#[test]
fn an_alarm_between_stray_quotes_is_kept_and_one_above_the_header_is_said_to_be_lost() {
    let header = "vehicle,time,lat,lon,alarm,note\n";
    let row = |rest| format!("a,1780315200,50.1,8.1,{rest}\n");
    let enclosed = header.to_owned() + &[",", ",\"", "sos,", ",\""].map(row).concat();
    assert_eq!(are_kept(BodyFormat::Csv, &enclosed), [true]);
    assert_eq!(are_kept(BodyFormat::Csv, &(row("sos,") + header + &row(","))), [false]);
}

#[test]
fn an_old_alarm_whose_time_has_an_unknown_key_is_not_dated_now() {
    let now_s = jiff::Timestamp::now().as_second();
    let (old_s, at) = (now_s - 30 * 86_400, r#""lat":1,"lon":2"#);
    for (members, is_kept) in [
        (format!(r#"{at},"seen_at":{old_s}"#), false),
        (format!(r#"{at},"seen_at":"2020-06-01 12:00:00","odometer":120500"#), false),
        (format!(r#"{at},"seen_at":{now_s},"installed":{old_s}"#), true),
        (format!(r#"{at},"odometer":120500,"sim":4915112345678"#), true),
        (format!(r#"{at},"phone":"01701234567","installed":{old_s}"#), true),
        (format!(r#""installed_at":{old_s}"#), true),
    ] {
        let body = format!(r#"[{{"vehicle":"a","alarm":"sos",{members}}}]"#);
        assert_eq!(are_kept(BodyFormat::JsonArray, &body), [is_kept], "{body}");
    }
}

#[test]
fn the_alarm_of_a_request_that_names_two_vehicles_is_given_to_neither() {
    let query = "id=truck-17&deviceid=42&lat=50&lon=8&alarm=sos";
    let reports = trackers::osmand(query, None, b"", NOON_MS, &ReadOptions::default());
    assert!(matches!(reports[..], [Report::Unplaced { fix: Err(_), .. }]), "{reports:?}");
}

#[test]
fn a_row_without_a_header_is_read_alone_as_it_is_beside_others() {
    let read = |columns: &str, row: &str| {
        let options = ReadOptions { columns: Some(columns.into()), ..ReadOptions::default() };
        let parsed = parse(BodyFormat::Csv, row.as_bytes(), &options).ok()?;
        Some((parsed.refused.len(), parsed.unplaced().filter(|it| it.2.is_ok()).count()))
    };
    let rows = ["t,1780315200,,sos", "t,1780315200,50,1,8,1,sos", "t,1780315200,50.1"];
    let fates = rows.map(|it| read("vehicle,time,lat,lon,alarm", it));
    let with_commas = read("vehicle,time,lat,lon", "t;1780315200,5;50,1;8,1");
    assert_eq!((fates, with_commas), ([Some((1, 1)), Some((1, 1)), None], Some((0, 0))));
}

#[test]
fn a_lone_row_without_gps_is_not_cut_at_as_many_commas_as_it_has_delimiters() {
    let columns = Some("vehicle,time,lat,lon,alarm".into());
    let options = ReadOptions { columns, ..ReadOptions::default() };
    let read = |text: &str| {
        let parsed = parse(BodyFormat::Csv, text.as_bytes(), &options).unwrap();
        let first = parsed.to_send().find(|it| it.2 == 0);
        first.map(|(id, fix, _)| (String::from_utf8_lossy(id).into_owned(), fix))
    };
    for row in ["t;1780315200,5;0,0;0,0;sos,jamming", "t;;0,0;0,0;sos,jamming,tow"] {
        let in_company = read(&format!("{row}\nother;1780315200,5;50,1;8,1;\n"));
        assert_eq!(in_company.as_ref().unwrap().0, "t");
        assert_eq!(read(row), in_company, "{row}");
    }
}

#[test]
fn a_request_without_a_time_is_dated_now_whatever_the_format_of_times() {
    for format in ["s", "us", "%y%m%d%H%M%S"] {
        let options =
            ReadOptions { time_format: Some(format.parse().unwrap()), ..Default::default() };
        let reports = trackers::osmand("id=t&lat=50&lon=8&alarm=sos", None, b"", NOON_MS, &options);
        assert!(
            matches!(reports[..], [Report::Position { fix, .. }] if fix.time_ms == NOON_MS),
            "{reports:?}"
        );
    }
}

/// N361
#[test]
fn an_object_has_the_alarms_that_it_does_not_deny() {
    for (value, expected) in [
        (r#"{"sos":false}"#, ""),
        (r#"{"sos": 0, "tow": "off", "panic": null, "door": {"open": false}}"#, ""),
        (r#"[{"sos":false},{"tow":false}]"#, ""),
        (r#"{"sos":true,"tow":false}"#, "sos"),
        (r#"{"sos":false,"door":1}"#, "door"),
        (r#"{"sos":false,"panic":true}"#, "other"),
        (r#"[{"type":"sos"},"tow"]"#, "sos|tow"),
        (r#"{"type":"panic"}"#, "other"),
    ] {
        let (usual, rest) =
            (ReadOptions::default(), format!(r#""lat":1,"lon":2,"alarms":{value}"#));
        let row = format!(r#"{{"vehicle":"a","ts":1780315200,{rest}}}"#);
        assert_eq!(alarms(&row, &usual), [expected], "{value}");
        assert_eq!(of_osmand("id=a", &format!("{{{rest}}}")), [expected], "{value}");
    }
}

/// Each report's alarms, and what becomes of those that have no position.
fn of_osmand(query: &str, body: &str) -> Vec<String> {
    let describe = |report| match report {
        Report::Position { fix, .. } => fix.alarms.to_string(),
        Report::Unplaced { vehicle: Some(_), fix: Ok(fix), .. } => format!("kept {}", fix.alarms),
        Report::Unplaced { fix, .. } => {
            format!("lost {}", fix.map_or_else(|it| it, |it| it.alarms))
        }
        Report::Refused { .. } | Report::Heartbeat => "-".into(),
    };
    let reports = trackers::osmand(query, None, body.as_bytes(), NOON_MS, &ReadOptions::default());
    reports.into_iter().map(describe).collect()
}

/// N362
#[test]
fn the_alarm_of_a_batch_belongs_to_its_latest_location() {
    let at = |(age_s, lat): (i64, i32)| {
        let time_ms = NOON_MS - 1_000 * age_s;
        format!(r#"{{"timestamp":{time_ms},"coords":{{"latitude":{lat},"longitude":2}}}}"#)
    };
    for (locations, expected) in [
        ([(30, 1), (20, 1), (10, 1)].map(at), ["", "", "sos"]),
        ([(10, 1), (20, 1), (30, 1)].map(at), ["sos", "", ""]),
        ([(30, 99), (10, 99), (20, 1)].map(at), ["-", "kept sos", ""]),
        ([at((20, 1)), at((10, 1)), "{}".into()], ["", "sos", "-"]),
        (["{}"; 3].map(String::from), ["-", "-", "kept sos"]),
    ] {
        let rest = format!(r#""device_id":"a","location":[{}]"#, locations.join(","));
        assert_eq!(of_osmand("alarm=sos", &format!("{{{rest}}}")), expected);
        assert_eq!(of_osmand("", &format!(r#"{{"alarm":"sos",{rest}}}"#)), expected);
    }
}

/// N364
#[test]
fn the_alarm_of_a_request_that_cannot_be_read_is_kept_or_said_to_be_lost() {
    let cut = r#"{"device_id":"a","location":{"extras":{"alarm":"sos"},"coo"#;
    assert_eq!(of_osmand("id=a&alarm=sos", "{broken"), ["kept sos"]);
    assert_eq!(of_osmand("id=a&alarm=sos", cut), ["kept sos"]);
    assert_eq!(of_osmand("id=a", cut), ["lost sos"]);
    assert_eq!(of_osmand("", r#"{"location":{"extras":{"alarm":"sos"}}}"#), ["lost sos"]);
    assert_eq!(of_osmand("id=a&lat=1&lon=2", "{broken"), ["-"]);
    let reports = trackers::traccar(cut.as_bytes(), &ReadOptions::default());
    assert!(
        matches!(reports[..], [Report::Unplaced { fix: Err(lost), .. }] if lost == Alarms::SOS)
    );
}

#[test]
fn how_an_alarm_was_sent_survives_every_body_and_the_archive() {
    use convoy_core::{Alarms, Dating, DeliveryId, Fix, FixBatch, Point};
    use convoy_formats::{archive, body};
    let last = DeliveryId::from_number((1 << 21) - 1).unwrap();
    let sent = [
        Alarms::SOS.delivered_as(DeliveryId::new(b"topic", 7)),
        Alarms::parse(b"other,oilLeak").delivered_as(last).marked_old(),
        Alarms::SOS.marked_old(),
        Alarms::SOS.dated_by(Dating::Arrival),
        Alarms::SOS.delivered_as(last).dated_by(Dating::Bridge),
        Alarms::NONE,
    ];
    let (mut fixes, mut track) = (FixBatch::default(), Vec::new());
    for (time_ms, alarms) in (1_780_300_800_000..).zip(sent) {
        let plain = Fix::new(time_ms, Point::from_degrees(50.0, 8.0));
        let fix = Fix { alarms, speed_cms: Some(u16::MAX), ..plain };
        fixes.push(b"a", &fix).unwrap();
        track.push((fix, time_ms));
    }
    fixes.push_any(b"a", &Fix::unplaced(None, sent[0])).unwrap();
    fixes.push_any(b"a", &Fix::unplaced(Some(1_780_300_900_001), sent[4])).unwrap();
    let bits = |fix: Fix| fix.alarms.bits();
    let expected = Vec::from_iter(fixes.iter().map(|it| bits(it.1)));
    for format in body::BodyFormat::ALL {
        let read = body::parse(format, &body::encode(format, &fixes), &Default::default()).unwrap();
        assert_eq!(Vec::from_iter(read.to_send().map(|it| bits(it.1))), expected, "{format:?}");
    }
    let filed = archive::decode(&archive::encode([(&b"a"[..], &track[..])].into_iter())).unwrap();
    assert_eq!(Vec::from_iter(filed.iter().map(|it| (it.1, it.2))), track);
    assert_eq!(Vec::from_iter(filed.iter().map(|it| bits(it.1))), expected[..sent.len()]);
}

#[test]
fn a_stated_accuracy_survives_every_body() {
    use convoy_core::{Fix, FixBatch, Point};
    let mut fixes = FixBatch::default();
    for (time_ms, accuracy_m) in (NOON_MS..).zip([150, 0, 31, 200]) {
        let mut fix = Fix::new(time_ms, Point::from_degrees(50.0, 8.0));
        fix.state_accuracy(100 * accuracy_m);
        fixes.push(b"a", &fix).unwrap();
    }
    for format in BodyFormat::ALL {
        let body = convoy_formats::body::encode(format, &fixes);
        let read = parse(format, &body, &Default::default()).unwrap();
        let stated = Vec::from_iter(read.to_send().map(|it| it.1.accuracy_m()));
        assert_eq!(stated, [Some(150), None, Some(31), Some(200)], "{format:?}");
    }
}

#[test]
fn a_binary_row_has_its_delivery_id_where_the_manual_says() {
    let manual = include_str!("../../../../docs/files.md");
    let number_after = |words: &str| -> u32 {
        let (_, rest) = manual.split_once(words).unwrap();
        rest.split(' ').next().unwrap().parse().unwrap()
    };
    let (backlog_bit, id_bit) = (number_after("the lowest. Bit "), number_after("bits from bit "));
    for (id, is_old) in [(1, false), (2, true), (3, false), ((1 << 21) - 1, true)] {
        let alarms = 1 << 1 | u64::from(is_old) << backlog_bit | u64::from(id) << id_bit;
        let place = [500_000_000, 80_000_000].map(i32::to_le_bytes).concat();
        let row = [&b"\x01a"[..], &NOON_MS.to_le_bytes()[..6], &[4], &place, &alarms.to_le_bytes()];
        let body = [&b"CVFX\x01\x01\0\0\0"[..], &row.concat()].concat();
        let read = parse(BodyFormat::Binary, &body, &Default::default()).unwrap();
        let sent = read.to_send().next().unwrap().1.alarms;
        let dating =
            [convoy_core::Dating::Tracker, convoy_core::Dating::Backlog][usize::from(is_old)];
        assert_eq!((sent, sent.dating()), (Alarms::SOS, dating));
        assert_eq!(sent.delivery().map(|it| it.number()), Some(id));
    }
}

#[test]
fn an_alarm_keeps_its_id_when_its_file_grows_and_has_another_after_other_rows() {
    let folder = tempfile::tempdir().unwrap();
    let ids = |rows: usize, last_lon: u8, tail: &str| {
        let row =
            |it| format!("v{it},1780300800,50,{},\n", if it + 1 == rows { last_lon } else { 8 });
        let presses = "t,,,,sos\nt,1780300800,50,8,sos\nt,,,,sos\nt,1780300800,50,8,sos\n";
        let (others, path) = (String::from_iter((0..rows).map(row)), folder.path().join("a.csv"));
        std::fs::write(&path, format!("vehicle,time,lat,lon,alarm\n{others}{presses}{tail}"))
            .unwrap();
        let options = ReadOptions { keeps_unplaced: true, ..Default::default() };
        let mut reader = convoy_formats::file::open(&path, &options).unwrap().numbered(7);
        let mut ids = Vec::new();
        for batch in reader.by_ref() {
            ids.extend(batch.unwrap().fixes.iter().filter_map(|it| it.1.alarms.delivery()));
        }
        ids.extend(reader.take_unplaced().iter().filter_map(|it| it.1.alarms.delivery()));
        ids
    };
    let first = ids(100_000, 8, "");
    assert_eq!(ids(100_000, 8, &"w,1780300801,50,8,\n".repeat(100_000)), first);
    let all = [first, ids(100_000, 9, ""), ids(100_001, 8, "")].concat();
    assert_eq!(std::collections::BTreeSet::from_iter(all).len(), 12);
}
