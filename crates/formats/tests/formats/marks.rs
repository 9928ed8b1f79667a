//! Of several marks of a position's quality, none hides another, in any format or order.

use std::sync::Arc;

use convoy_formats::ReadOptions;
use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::support::read;

/// Names with their values. An empty value is a null.
type Members<'a> = [(&'a str, &'a str)];

fn json(members: &Members) -> String {
    let member = |&(name, value): &(&str, &str)| {
        let value = if value.is_empty() { "null" } else { value };
        match name.split_once('.') {
            Some((outer, inner)) => format!(r#""{outer}":{{"{inner}":{value}}}"#),
            None => format!(r#""{name}":{value}"#),
        }
    };
    format!("{{{}}}\n", Vec::from_iter(members.iter().map(member)).join(","))
}

fn csv(members: &Members) -> String {
    let (names, values): (Vec<_>, Vec<_>) = members.iter().copied().unzip();
    format!("{}\n{}\n", names.join(","), values.join(","))
}

fn parquet(members: &Members) -> Vec<u8> {
    let columns = members.iter().map(|(name, _)| format!("optional binary {name} (STRING);"));
    let schema = parse_message_type(&format!("message m {{ {} }}", String::from_iter(columns)));
    let mut file =
        SerializedFileWriter::new(vec![], Arc::new(schema.unwrap()), Arc::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for &(_, value) in members {
        let values =
            Vec::from_iter((!value.is_empty()).then(|| ByteArray::from(value.trim_matches('"'))));
        let mut column = group.next_column().unwrap().unwrap();
        let levels = [values.len() as i16];
        column.typed::<ByteArrayType>().write_batch(&values, Some(&levels), None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    file.into_inner().unwrap()
}

/// One row as JSON, CSV and Parquet.
pub fn files(row: &Members) -> [Vec<u8>; 3] {
    [json(row).into(), csv(row).into(), parquet(row)]
}

/// Whether a row with these marks is saved from JSON, CSV and Parquet.
fn is_saved(marks: &Members) -> [bool; 3] {
    let row =
        [&[("vehicle", "7"), ("time", "1780315200"), ("lat", "50"), ("lon", "8")], marks].concat();
    files(&row).map(|file| {
        let fault = read(file, &ReadOptions::default()).err().map(|it| it.to_string());
        assert!(fault.as_ref().is_none_or(|it| it.contains("read 1 rows, refused 1")), "{fault:?}");
        fault.is_none()
    })
}

#[test]
fn any_mark_against_a_position_refuses_it() {
    for (names, good, bad) in [
        ("valid fix_valid is_valid gps.valid position.valid coords.valid", "true", "false"),
        (
            "accuracy accuracy_m horizontal_accuracy gps.accuracy fix.accuracy coords.accuracy",
            "5",
            "900",
        ),
        ("approximate gps.approximate position.approximate", "false", "true"),
        ("satellites sats gps.sats position.sats", "9", "0"),
    ] {
        for one in names.split(' ') {
            for other in names.split(' ').filter(|&other| other != one) {
                for beside in [good, ""] {
                    for (value, expected) in [(good, true), (bad, false)] {
                        let marks = [(one, value), (other, beside)];
                        assert_eq!(is_saved(&marks), [expected; 3], "{marks:?}");
                        assert_eq!(is_saved(&[marks[1], marks[0]]), [expected; 3], "{marks:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn a_last_resort_counts_where_better_names_have_no_value() {
    assert_eq!(is_saved(&[("accuracy", "5"), ("acc", "900")]), [true; 3]);
    assert_eq!(is_saved(&[("accuracy", ""), ("acc", "900")]), [false; 3]);
    assert_eq!(is_saved(&[("acc", "5"), ("position.accuracy", "900")]), [false; 3]);
}
