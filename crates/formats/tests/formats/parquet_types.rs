//! Parquet as other tools write it. `fixtures/README.md` describes the file.

use convoy_core::{Fix, Point};
use convoy_formats::ReadOptions;
use parquet::data_type::{DoubleType, FixedLenByteArrayType, FloatType};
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

/// A file whose rows are a vehicle, a time and a received time, as floats of one type.
fn floats(kind: &str, rows: &[[f64; 3]]) -> Vec<u8> {
    floats_with("received", kind, rows)
}

fn floats_with(third: &str, kind: &str, rows: &[[f64; 3]]) -> Vec<u8> {
    let names = ["vehicle", "time", third, "lat", "lon"];
    let columns = names.map(|name| format!("required {kind} {name};")).concat();
    let schema = parse_message_type(&format!("message fixes {{ {columns} }}")).unwrap().into();
    let mut file = Vec::new();
    let mut writer = SerializedFileWriter::new(&mut file, schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for at in 0..names.len() {
        let values = Vec::from_iter(rows.iter().map(|row| row.get(at).copied().unwrap_or(1.0)));
        let narrow = Vec::from_iter(values.iter().map(|&value| value as f32));
        let mut column = group.next_column().unwrap().unwrap();
        match kind {
            "float" => column.typed::<FloatType>().write_batch(&narrow, None, None).unwrap(),
            _ => column.typed::<DoubleType>().write_batch(&values, None, None).unwrap(),
        };
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    file
}

/// A file of one row, whose values are bytes of these types.
fn of_bytes(columns: &[(&str, &str, &[u8])]) -> Vec<u8> {
    let types = columns.iter().map(|(name, kind, bytes)| {
        format!("required fixed_len_byte_array({}) {name} ({kind});", bytes.len())
    });
    let schema = format!("message fixes {{ {} }}", String::from_iter(types));
    let (schema, mut file) = (parse_message_type(&schema).unwrap().into(), Vec::new());
    let mut writer = SerializedFileWriter::new(&mut file, schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (_, _, bytes) in columns {
        let mut column = group.next_column().unwrap().unwrap();
        let values = [bytes.to_vec().into()];
        column.typed::<FixedLenByteArrayType>().write_batch(&values, None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    file
}

#[test]
fn decimals_and_16_bit_floats_are_read_as_the_numbers_that_they_are() {
    let half = |value| half::f16::from_f32(value).to_le_bytes();
    let read_with = |id: (_, &[u8]), lat: (_, &[u8])| {
        let columns = [
            ("vehicle", id.0, id.1),
            ("time", "DECIMAL(18,3)", &NOON_MS.to_be_bytes()),
            ("lat", lat.0, lat.1),
            ("lon", "DECIMAL(9,7)", &(-500_i32).to_be_bytes()),
            ("speed", "FLOAT16", &half(12.5)),
        ];
        read(of_bytes(&columns), &ReadOptions::default()).map(|it| it.0[0].clone())
    };
    let lat = ("DECIMAL(2,1)", &[15_u8][..]);
    let fix = Fix::new(NOON_MS, Point { lat_e7: 15_000_000, lon_e7: -500 });
    let mut widest = (num_bigint::BigInt::from(10).pow(38) * 120_u8).to_signed_bytes_be();
    widest.splice(..0, vec![0; 32 - widest.len()]);
    let wide = [[0; 16], 1_200_000_000_000_i128.to_be_bytes()].concat();
    for (id, name) in [
        (("DECIMAL(9,2)", &12_000_i32.to_be_bytes()[..]), "120"),
        (("DECIMAL(9,2)", &12_050_i32.to_be_bytes()), "120.5"),
        (("DECIMAL(76,10)", &wide), "120"),
        (("DECIMAL(76,38)", &widest), "120"),
        (("FLOAT16", &half(120.0)), "120"),
    ] {
        let row = read_with(id, lat).unwrap();
        assert_eq!((&*row.0, row.1), (name, Fix { speed_cms: Some(1_250), ..fix }));
    }
    let fault = |id, lat| read_with(id, lat).unwrap_err().to_string();
    let (large, north) = (half(5_001.0), half(52.52));
    assert!(fault(("FLOAT16", &large), lat).contains("vehicle is a 16-bit"));
    assert!(fault(lat, ("FLOAT16", &north)).contains("lat is a 16-bit"));
}

const NOON_S: f64 = (NOON_MS / 1_000) as f64;

#[test]
fn times_that_32_bit_floats_have_rounded_are_not_read() {
    let read_with = |time| read(floats("float", &[[7.0, time, 91.0]]), &ReadOptions::default());
    assert_eq!(read_with(90.5).unwrap().0[0].1.time_ms, 90_500);
    assert!(read_with(NOON_S).unwrap_err().to_string().contains("32-bit"));
}

#[test]
fn ids_and_received_times_that_floats_have_rounded_are_not_read() {
    let read_with = |kind, row| read(floats(kind, &[row]), &ReadOptions::default());
    for (kind, row, cause) in [
        ("float", [100_000_001.0, 90.0, 91.0], "vehicle is a 32-bit"),
        ("float", [7.0, 90.0, NOON_S], "received is a 32-bit"),
        ("double", [8.9e18, 90.0, 91.0], "vehicle is a 64-bit"),
    ] {
        assert!(read_with(kind, row).expect_err(cause).to_string().contains(cause));
    }
}

#[test]
fn a_date_that_32_bit_floats_have_rounded_is_not_read_where_it_counts() {
    let options = ReadOptions { time_zone: Some(jiff::tz::TimeZone::UTC), ..Default::default() };
    let file = |kind| floats_with("date", kind, &[[7.0, 120_000.0, 20_260_613.0]]);
    assert_eq!(read(file("double"), &options).unwrap().0[0].1.time_ms, 1_781_352_000_000);
    assert!(read(file("float"), &options).unwrap_err().to_string().contains("date is a 32-bit"));

    let options = ReadOptions { time_format: "s".parse().ok(), ..options };
    assert_eq!(read(file("float"), &options).unwrap().0[0].1.time_ms, 120_000_000);
}

#[test]
fn floats_are_read_where_their_rounding_changes_nothing() {
    let options = ReadOptions { time_format: "ns".parse().ok(), ..ReadOptions::default() };
    let file = floats("double", &[[356_001_234_567_891.0, NOON_S * 1e9, NOON_S * 1e9]]);
    let (rows, _) = read(file, &options).unwrap();
    assert_eq!((&*rows[0].0, rows[0].1.time_ms), ("356001234567891", NOON_MS));

    let options = ReadOptions { no_received: true, ..ReadOptions::default() };
    assert_eq!(read(floats("float", &[[7.0, 90.0, NOON_S]]), &options).unwrap().0.len(), 1);
}

#[test]
fn a_fill_value_among_exact_floats_costs_only_its_row() {
    let file = floats("float", &[[7.0, 90.0, 91.0], [7.0, 9.97e36, 92.0], [7.0, 92.0, 93.0]]);
    let (rows, tally) = read(file, &ReadOptions::default()).unwrap();
    assert_eq!((rows.len(), tally.refused()), (2, 1));
}

#[test]
fn a_float_that_is_no_number_names_no_vehicle() {
    for (id, cause) in [(f64::INFINITY, "vehicle is a"), (f64::NAN, "empty")] {
        for kind in ["float", "double"] {
            let refusal = read(floats(kind, &[[id, 90.0, 91.0]]), &ReadOptions::default());
            let refusal = refusal.expect_err(cause).to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}

#[test]
fn a_row_whose_place_is_too_coarse_keeps_its_alarm() {
    let place = half::f16::from_f32(52.5).to_le_bytes();
    let row = of_bytes(&[
        ("vehicle", "DECIMAL(2,0)", &[7]),
        ("time", "DECIMAL(18,3)", &NOON_MS.to_be_bytes()),
        ("lat", "FLOAT16", &place),
        ("lon", "FLOAT16", &place),
        ("alarm", "DECIMAL(2,0)", &[1]),
    ]);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, row).unwrap();
    let options = ReadOptions { keeps_unplaced: true, ..ReadOptions::default() };
    let mut reader = convoy_formats::file::open(file.path(), &options).unwrap();
    reader.by_ref().for_each(drop);
    let alarm = Fix::unplaced(Some(NOON_MS), convoy_core::Alarms::OTHER);
    assert_eq!(reader.take_unplaced(), [("7".into(), alarm)]);
}
