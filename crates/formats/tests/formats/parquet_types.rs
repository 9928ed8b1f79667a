//! Parquet as other tools write it. `fixtures/README.md` describes the file.

use convoy_core::{Fix, Point};
use convoy_formats::ReadOptions;
use parquet::data_type::FloatType;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::support::{NOON_MS, read};

#[test]
fn integer_ids_local_times_decimals_and_nulls() {
    let file = include_bytes!("../fixtures/pyarrow.parquet");
    assert!(read(file, &ReadOptions::default()).unwrap_err().to_string().contains("--time-zone"));

    let time_zone = ReadOptions::parse_zone("Europe/Warsaw").ok();
    let (rows, tally) = read(file, &ReadOptions { time_zone, ..ReadOptions::default() }).unwrap();
    let fix = Fix::new(NOON_MS + 1, Point { lat_e7: -524_000_000, lon_e7: 134_000_001 });
    assert_eq!(
        rows,
        [("18446744073709551615".into(), Fix { speed_cms: Some(1000), ..fix }, NOON_MS + 2000)]
    );
    let reasons: Vec<_> = tally.reasons().map(|(reason, _)| reason).collect();
    assert_eq!(reasons, ["lat is missing", "the device flagged the position as not valid"]);
}

#[test]
fn times_that_32_bit_floats_have_rounded_are_not_read() {
    let read_with = |time: f32| {
        let schema = "message fixes { required float vehicle; required float time;
                      required float lat; required float lon; }";
        let (schema, mut file) = (parse_message_type(schema).unwrap().into(), Vec::new());
        let mut writer = SerializedFileWriter::new(&mut file, schema, Default::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        for value in [7.0, time, 1.0, 2.0] {
            let mut column = group.next_column().unwrap().unwrap();
            column.typed::<FloatType>().write_batch(&[value], None, None).unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
        writer.close().unwrap();
        read(file, &ReadOptions::default())
    };
    assert_eq!(read_with(90.5).unwrap().0[0].1.time_ms, 90_500);
    assert!(read_with((NOON_MS / 1_000) as f32).unwrap_err().to_string().contains("32-bit"));
}
