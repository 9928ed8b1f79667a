//! Every row that is sent is read or refused, unless the whole input fails.

use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat};
use proptest::prelude::*;

use crate::support::read;

const HEADER: &str = "vehicle,time,lat,lon,note";

/// How many rows were read and refused, as a body and as a file.
fn counts(format: BodyFormat, text: &str) -> [Result<(usize, usize), String>; 2] {
    let options = ReadOptions::default();
    let body = body::parse(format, text.as_bytes(), &options);
    [
        body.map(|parsed| (parsed.fixes.len(), parsed.refused.len())),
        read(text, &options).map(|(rows, tally)| (rows.len(), tally.refused() as usize)),
    ]
    .map(|count| count.map_err(|why| why.to_string()))
}

#[track_caller]
fn assert_accounted(format: BodyFormat, text: &str, sent: usize) {
    for (read, refused) in counts(format, text).into_iter().flatten() {
        assert!(read + refused >= sent, "{read} read and {refused} refused of {sent}:\n{text}");
    }
}

fn line(at: usize, note: &str) -> String {
    format!("v{at},{},52.5,13.4,{note}", 1_780_315_200 + at)
}

fn object(at: usize, note: &str) -> String {
    format!(r#"{{"vehicle":"v{at}","time":1780315200,"lat":52.5,"lon":13.4,"note":{note}}}"#)
}

fn json_notes() -> impl Strategy<Value = Vec<&'static str>> {
    let odd =
        [r#""22" rims""#, r#"["x"]"#, r#"{"a":[{},{}]}"#, "[", "{", "]", "}", r#""\""#, "", "NaN"];
    prop::collection::vec(
        prop_oneof![6 => Just("1"), 1 => prop::sample::select(odd.to_vec())],
        1..12,
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn csv_with_its_header_anywhere_and_stray_quotes(
        notes in prop::collection::vec(prop_oneof![2 => Just(String::new()), 1 => "[\"a,]{1,3}"], 1..12),
        header_at in prop_oneof![Just(0), 0..12usize],
        header_end in "(,\"x)?",
        end in "\n|\r\n|\r",
    ) {
        let mut lines: Vec<_> = notes.iter().enumerate().map(|(at, note)| line(at, note)).collect();
        let header = if header_end.is_empty() { HEADER.into() } else { HEADER.replace(",note", &header_end) };
        lines.insert(header_at.min(notes.len()), header);
        assert_accounted(BodyFormat::Csv, &lines.join(&end), notes.len());
    }

    #[test]
    fn a_json_array_with_flaws(
        notes in json_notes(),
        seams in prop::collection::vec(prop_oneof![8 => Just(",".to_owned()), 1 => "|\n|\\]\n\\[|,\\[|\\],|,,"], 12),
        cut in prop::option::weighted(0.2, any::<prop::sample::Index>()),
    ) {
        let mut text = format!("[{}", object(0, notes[0]));
        for (at, note) in notes.iter().enumerate().skip(1) {
            text += &(seams[at].clone() + &object(at, note));
        }
        text += "]";
        // A cut takes at least the last row's closing brace, and leaves some of the first row.
        text.truncate(cut.map_or(text.len(), |cut| 3 + cut.index(text.len() - 4)));
        assert_accounted(BodyFormat::JsonArray, &text, text.matches("vehicle").count());
    }

    #[test]
    fn json_lines_with_flaws_and_lost_line_ends(
        notes in json_notes(),
        seams in prop::collection::vec(prop_oneof![4 => Just("\n".to_owned()), 1 => "|,| |\r"], 12),
    ) {
        // Only whole objects can be counted, so a broken one ends its line.
        let is_whole = |note: &str| serde_json::from_str::<serde_json::Value>(note).is_ok();
        let row = |(at, note): (usize, &&str)| object(at, note) + if is_whole(note) { &seams[at] } else { "\n" };
        let text: String = notes.iter().enumerate().map(row).collect();
        assert_accounted(BodyFormat::JsonLines, &text, notes.len());
    }
}

#[test]
fn rows_above_the_header_are_refused_and_titles_are_not() {
    let [a, b, c] = [0, 1, 2].map(|at| line(at, ""));
    let text = format!("Fleet 7, June 2026,,,\n{a}\n{b}\n{HEADER}\n{c}\n");
    assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 2)), Ok((1, 2))]);
    let options = ReadOptions::default();
    assert_eq!(body::parse(BodyFormat::Csv, text.as_bytes(), &options).unwrap().indexes, [2]);
    let summary = read(text + "short\n", &options).unwrap().1.to_string();
    for part in ["above the header", "line 2: \"v0,", "line 6: \"short"] {
        assert!(summary.contains(part), "{summary}");
    }
}

#[test]
fn fifty_lines_of_titles_may_precede_the_header() {
    let text = format!("{}{HEADER}\n{}\n", "Fleet 7\n".repeat(50), line(0, ""));
    assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 0)), Ok((1, 0))]);
}

#[test]
fn rows_between_stray_quotes_are_counted_whatever_their_width() {
    let [a, b] = [0, 1].map(|at| line(at, "\""));
    let text = format!("{HEADER},more\n{a}\n{b},\n{},\n", line(2, ""));
    assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 2)), Ok((1, 2))]);
}

#[test]
fn a_row_inside_stray_quotes_is_counted_if_it_is_narrower_than_the_header() {
    let text = format!("{HEADER},a,b\n{}\n{}\n{},,\n", line(0, ",,\""), line(1, "\""), line(2, ""));
    assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 2)), Ok((1, 2))]);
}

#[test]
fn a_note_of_several_lines_is_one_row() {
    let text = format!("{HEADER}\n{}\n", line(0, "\"Gate 4,\n12, High Street\""));
    assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 0)), Ok((1, 0))]);
}

#[test]
fn a_file_that_has_lost_its_line_ends_fails() {
    let text = format!("{HEADER}{}{}", line(0, "x"), line(1, "x"));
    for count in counts(BodyFormat::Csv, &text) {
        assert!(count.unwrap_err().contains("single line"));
    }
}

#[test]
fn a_broken_array_fails_at_its_element_unless_the_flaw_stays_there() {
    let file = |note| {
        let text = format!("[{},{},{}]", object(0, "1"), object(1, note), object(2, "1"));
        counts(BodyFormat::JsonArray, &text)[1].clone()
    };
    assert_eq!(file("oops"), Ok((2, 1)));
    assert!(file(r#""22" rims""#).unwrap_err().starts_with("element 2: the JSON array is broken"));
    let nested = format!("[{0},[{0},{0}]]", object(0, "1"));
    assert!(counts(BodyFormat::JsonArray, &nested).iter().all(Result::is_err));
    let cut = format!("[{},{}", object(0, "1"), object(1, "[1]").trim_end_matches('}'));
    assert!(read(cut, &ReadOptions::default()).unwrap_err().to_string().contains("cut short"));
}

#[test]
fn joined_files_must_have_the_same_columns() {
    let joined = |seam: &str, header: &str| {
        let text = format!("{HEADER}\n{}{seam}{header}\n{}\n", line(0, "x"), line(1, "x"));
        counts(BodyFormat::Csv, &text)
    };
    assert_eq!(joined("\n", "\u{feff}Vehicle,Time,Lat,Lon,Note"), [Ok((2, 0)), Ok((2, 0))]);
    assert_eq!(joined("", HEADER), [Ok((1, 1)), Ok((1, 1))]);
    let synonyms = joined("\n", "Vehicle ID,Timestamp,Latitude,Longitude,Heading");
    assert_eq!(synonyms, [Ok((2, 1)), Ok((2, 1))]);
    for header in ["vehicle,time,lon,lat,note", "id,time,lon,lat", "n,vehicle,time,lat,lon,note"] {
        for count in [joined("\n", header), joined("", header)].concat() {
            assert!(count.unwrap_err().contains("second header"), "{header}");
        }
    }
}

#[test]
fn a_second_header_may_put_nothing_else_in_a_column_that_is_read() {
    for header in [
        "driver,time,lat,lon,speed",
        "trip_id,time,lat,lon,speed",
        "vehicle,time,lat,lon,battery",
        "vehicle,time,lat,lon,speed_kmh",
        "Wagen,Zeit,lon,lat,speed",
    ] {
        let text =
            format!("vehicle,time,lat,lon,speed\n{}\n{header}\n{}\n", line(0, "1"), line(1, "1"));
        for count in counts(BodyFormat::Csv, &text) {
            assert!(count.unwrap_err().contains("second header"), "{header}");
        }
    }
    for header in ["vehicle,time,lon,lat,note", "note,time,lat,lon,registration"] {
        let text = format!("{HEADER}\n{header}\n{}\n", line(0, "x"));
        assert!(counts(BodyFormat::Csv, &text).iter().all(Result::is_err), "{header}");
    }
}

#[test]
fn labels_under_the_header_cost_no_row() {
    for (last, labels) in [
        ("speed", "Vehicle ID,Timestamp,Latitude,Longitude,Speed (km/h)"),
        ("hdg", "Vehicle ID,Timestamp,Latitude,Longitude,Heading"),
        ("note", "Name of truck,Timestamp,Latitude,Longitude,Remarks"),
        ("trip", "Registration,Seen at,Latitude,Longitude,Trip"),
    ] {
        let file = format!("vehicle,time,lat,lon,{last}\n{labels}\n{}\n", line(0, "3"));
        assert_eq!(counts(BodyFormat::Csv, &file.repeat(2)), [Ok((2, 2)), Ok((2, 2))], "{labels}");
    }
}

#[test]
fn a_bad_row_with_words_for_lat_and_lon_is_no_header() {
    for bad in ["b,1780315200,,,LAT,LNG", "truck,1780315200,,,LAT,LNG", "b,,,,LAT,LNG"] {
        let text = format!("{HEADER},fuel\n{0}\n{bad}\n{0}\n", line(0, "GER,diesel"));
        assert_eq!(counts(BodyFormat::Csv, &text), [Ok((2, 1)), Ok((2, 1))], "{bad}");
    }
}

#[test]
fn an_address_of_two_lines_is_one_row_whatever_follows_it() {
    for (names, rest) in [
        (",speed,heading", "\"Hauptstr. 5\nBerlin\",12.5,90"),
        (",speed,heading,satellites", "\"Hauptstr. 5\nBerlin\",12,45,7"),
        ("", "\"Depot\nUnit 4, 12 High St, 10115, Berlin, Germany\""),
    ] {
        let text = format!("{HEADER}{names}\n{}\n", line(0, rest));
        assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 0)), Ok((1, 0))], "{rest}");
    }
}

#[test]
fn rows_with_quoted_decimal_commas_are_counted() {
    let row = r#"a,2026-06-01T12:00:00Z,"52,11","13,41","#;
    for text in
        [format!("{row}\n{row}\n{HEADER}\n{row}\n"), format!("{HEADER}\n{row}\"\n{row}\"\n{row}\n")]
    {
        assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 2)), Ok((1, 2))], "{text}");
    }
}

#[test]
fn ditto_marks_for_the_vehicle_are_counted() {
    let rest = ",1780315200,52.5,13.4,\n";
    let text = format!("{HEADER}\na{rest}\"{rest}\"{rest}");
    assert_eq!(counts(BodyFormat::Csv, &text), [Ok((1, 2)), Ok((1, 2))]);
}

#[test]
fn rows_between_stray_quotes_are_counted_whichever_of_them_lack_a_time() {
    let last = |time, note| format!("v,{time},52.5,13.4,{note}\n");
    let first = |time, note| format!("{note},v,{time},52.5,13.4\n");
    let layouts: [(_, &dyn Fn(_, _) -> _); 2] =
        [(HEADER, &last), ("note,vehicle,time,lat,lon", &first)];
    for (header, row) in layouts {
        for notes in [&["\"open", "17\""][..], &["\"open", "ok", "17\""]] {
            for timeless in 0..1 << notes.len() {
                let time = |at| if timeless >> at & 1 == 1 { "" } else { "1780315200" };
                let rows = notes.iter().enumerate().map(|(at, &note)| row(time(at), note));
                let text = format!("{header}\n{}{}", String::from_iter(rows), row(time(9), ""));
                let expected = Ok((1, notes.len()));
                assert_eq!(counts(BodyFormat::Csv, &text), [expected.clone(), expected], "{text}");
            }
        }
    }
}

#[test]
fn a_note_of_several_lines_is_one_row_in_any_column_and_without_a_time() {
    for at in 0..5 {
        for (time, expected) in [("1780315200", (2, 0)), ("", (1, 1))] {
            let mut names = vec!["vehicle", "time", "lat", "lon"];
            let mut row = vec!["v", time, "52.5", "13.4"];
            names.insert(at, "note");
            row.insert(at, "\"Gate 4\r\nHigh Street\nBerlin\"");
            let mut good = vec!["w", "1780315200", "52.5", "13.4"];
            good.insert(at, "");
            let text = [names, row, good].map(|cells| cells.join(",") + "\n").concat();
            assert_eq!(counts(BodyFormat::Csv, &text), [Ok(expected), Ok(expected)], "{text}");
        }
    }
}

/// It has the very text of a note's second line.
#[test]
fn an_unreadable_row_between_stray_quotes_is_told_of_as_a_quoted_line() {
    let text =
        format!("{HEADER}\n{}\nv,noon,north,east,17\"\n{}\n", line(0, "\"open"), line(1, ""));
    let (_, tally) = read(text, &ReadOptions::default()).unwrap();
    assert!(tally.to_string().contains("1 lines were read as part of a quoted field"), "{tally}");
}
