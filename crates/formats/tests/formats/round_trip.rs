//! Whatever is written reads back exactly.

use convoy_formats::body::{self, BodyFormat};
use convoy_formats::write::{Columns, Writer};
use convoy_formats::{ReadOptions, archive};
use proptest::prelude::*;

use crate::support::{Row, any_rows, batch_of, read, rows_of, sorted, traffic};

const FILE_NAMES: [&str; 5] = ["a.csv", "a.jsonl", "a.csv.gz", "a.parquet", "a.parquet.gz"];

pub fn written(name: &str, rows: &[Row]) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(name);
    let mut writer = Writer::create(&path, None, Columns::ALL).unwrap();
    rows.chunks(5000).for_each(|rows| writer.write(&batch_of(rows)).unwrap());
    writer.finish().unwrap();
    std::fs::read(path).unwrap()
}

pub fn buffer_of(rows: &[Row]) -> archive::Buffer {
    let mut buffer = archive::Buffer::default();
    rows.iter().for_each(|(id, fix, received_ms)| buffer.push(id.as_bytes(), fix, *received_ms));
    buffer
}

proptest! {
    #[test]
    fn files(rows in any_rows()) {
        for name in FILE_NAMES {
            let (back, _) = read(written(name, &rows), &ReadOptions::default()).unwrap();
            prop_assert_eq!(&back, &rows, "{}", name);
        }
    }

    #[test]
    fn bodies(rows in any_rows()) {
        let fixes = batch_of(&rows).fixes;
        for format in BodyFormat::ALL {
            let body = body::encode(format, &fixes);
            let parsed = body::parse(format, &body, &ReadOptions::default()).unwrap();
            prop_assert_eq!(&parsed.fixes, &fixes, "{:?}", format);
            prop_assert_eq!(parsed.indexes, (0..rows.len() as u32).collect::<Vec<_>>());
        }
    }

    #[test]
    fn archives_in_any_order(mut rows in any_rows()) {
        let file = buffer_of(&rows).encode();
        rows.reverse();
        prop_assert_eq!(&buffer_of(&rows).encode(), &file);
        let latest_ms = rows.iter().map(|row| row.1.time_ms).max().unwrap_or(0);
        let count_from = |from_ms| -> usize {
            let blocks = archive::decode_tracks(&file, from_ms).unwrap().map(Result::unwrap);
            blocks.map(|tracks| tracks.iter().map(|(_, track)| track.len()).sum::<usize>()).sum()
        };
        prop_assert_eq!((count_from(latest_ms), count_from(latest_ms + 1)), (rows.len(), 0));
        prop_assert_eq!(rows_of(&archive::decode(&file).unwrap()), sorted(rows));
    }
}

#[test]
fn files_of_many_blocks() {
    let mut rows = traffic(5000, 8);
    rows.iter_mut().step_by(7).for_each(|row| row.0 += "\n\"two lines\"");
    for name in FILE_NAMES {
        assert!(read(written(name, &rows), &ReadOptions::default()).unwrap().0 == rows, "{name}");
    }
}

#[test]
fn an_archive_of_many_blocks_is_small_and_can_be_split() {
    let rows = traffic(10_000, 8);
    let buffer = buffer_of(&rows);
    assert_eq!(buffer.len(), rows.len());
    let file = buffer.encode();
    assert!(file.len() < 8 * rows.len(), "{} bytes", file.len());
    let rows = sorted(rows);
    assert!(rows_of(&archive::decode(&file).unwrap()) == rows);

    let blocks = archive::split(&file).unwrap();
    let tracks =
        blocks.iter().map(|(_, place)| archive::decode_block(&file[place.clone()]).unwrap());
    let ends = tracks.map(|tracks| tracks.iter().last().unwrap().0.to_vec());
    assert!(blocks.len() > 1 && ends.eq(blocks.iter().map(|(last, _)| last.to_vec())));
}

#[test]
fn an_archive_keeps_coarse_values_and_a_vehicle_that_never_changes() {
    let mut rows = traffic(50, 8);
    for (_, fix, _) in &mut rows {
        fix.time_ms -= fix.time_ms % 1000;
        fix.point.lat_e7 = -fix.point.lat_e7 / 100 * 100;
        fix.point.lon_e7 = fix.point.lon_e7 / 100 * 100;
        fix.speed_cms = Some((fix.point.lon_e7 % 3000) as u16).filter(|&speed| speed != 100);
        fix.heading_cdeg = Some((fix.point.lon_e7 % 36_000) as u16);
    }
    for rows in [vec![rows[0].clone(); 20_000], rows] {
        assert!(rows_of(&archive::decode(&buffer_of(&rows).encode()).unwrap()) == sorted(rows));
    }
}

/// Replicas of different releases must write the same file, and read each other's.
#[test]
fn version_1_of_the_archive_stays_as_it_is() {
    let mut rows = traffic(40, 6);
    rows[7].1.speed_cms = Some(1234);
    let file = include_bytes!("../fixtures/version-1.archive");
    assert!(buffer_of(&rows).encode() == file);
    assert_eq!(rows_of(&archive::decode(file).unwrap()), sorted(rows));
}

#[test]
fn the_archive_keeps_alarms_with_their_fixes() {
    use convoy_core::{Alarms, Fix, Point};
    let row = |number: i64| {
        let mut fix = Fix::new(1_000_000 - number, Point::from_degrees(50.0, 10.0));
        fix.heading_cdeg = (number % 2 == 0).then_some(35_900);
        fix.alarms = Alarms::parse(if number % 1_001 == 0 { b"sos,oilLeak" } else { b"" });
        (format!("v{}", number % 300), fix, 1_000_000)
    };
    let (rows, mut buffer) = (Vec::from_iter((0..20_000).map(row)), archive::Buffer::default());
    rows.iter().for_each(|(id, fix, at_ms)| buffer.push(id.as_bytes(), fix, *at_ms));
    assert_eq!(sorted(rows_of(&archive::decode(&buffer.encode()).unwrap())), sorted(rows));
}
