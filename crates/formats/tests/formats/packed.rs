//! A packed archive file gives what a coded one does.

use convoy_core::{Alarms, DeliveryId, Fix, Millis};
use convoy_formats::archive::{self, PackedEncoder};
use proptest::prelude::*;

use crate::round_trip::buffer_of;
use crate::support::{NOON_MS, Row, any_row, sorted, traffic};

/// Each run of one vehicle's rows is given as a track.
pub fn packed(rows: &[Row]) -> Vec<u8> {
    let mut encoder = PackedEncoder::new(NOON_MS, 0);
    for run in rows.chunk_by(|a, b| a.0 == b.0) {
        let fixes = Vec::from_iter(run.iter().map(|row| (row.1, row.2)));
        encoder.push(run[0].0.as_bytes(), &fixes);
    }
    encoder.finish()
}

/// With all the bits of its alarms, which no comparison of fixes sees.
type ExactRow = (Vec<u8>, Fix, u64, Millis);

/// Each block's last vehicle, and its rows.
fn blocks_of(file: &[u8]) -> Vec<(Vec<u8>, Vec<ExactRow>)> {
    let read = |(last, place): (&[u8], _)| {
        let (block, mut rows): (&[u8], _) = (&file[place], Vec::new());
        for (id, track) in archive::decode_block(block).unwrap().iter() {
            rows.extend(track.iter().map(|(fix, at)| (id.to_vec(), *fix, fix.alarms.bits(), *at)));
        }
        let has_alarms = rows.iter().any(|row| !row.1.alarms.is_empty());
        let is_coded = file[4] == 1;
        assert!(archive::has_alarms(block).unwrap() == has_alarms || (is_coded && !has_alarms));
        (last.to_vec(), rows)
    };
    archive::split(file).unwrap().into_iter().map(read).collect()
}

/// Some rows have alarms, or an accuracy.
pub fn any_rich_rows() -> impl Strategy<Value = Vec<Row>> {
    let enrich = |((id, mut fix, received_ms), kind, number): (Row, u8, u16)| {
        match kind {
            0 => fix.alarms = Alarms::parse(b"sos,oilLeak"),
            1 => {
                fix.alarms =
                    Alarms::SOS.delivered_as(DeliveryId::new(b"", number.into())).marked_old()
            }
            2 => fix.state_accuracy(100 * i64::from(number)),
            _ => {}
        }
        (id, fix, received_ms)
    };
    prop::collection::vec((any_row(), 0..8_u8, any::<u16>()).prop_map(enrich), 0..300)
}

proptest! {
    #[test]
    fn any_rows_in_any_order(mut rows in any_rich_rows()) {
        let file = packed(&rows);
        prop_assert_eq!(blocks_of(&file), blocks_of(&buffer_of(&rows).encode()));
        prop_assert_eq!(archive::recode(&file).unwrap(), buffer_of(&rows).encode());
        rows.reverse();
        prop_assert_eq!(&packed(&rows), &file);
        prop_assert_eq!(&packed(&sorted(rows.clone())), &file);
        let latest_ms = rows.iter().map(|row| row.1.time_ms).max().unwrap_or(0);
        let has_from = |from_ms| {
            let mut blocks = archive::decode_tracks(&file, from_ms).unwrap();
            blocks.any(|tracks| tracks.unwrap().get(0).is_some())
        };
        prop_assert_eq!((has_from(latest_ms), has_from(latest_ms + 1)), (!rows.is_empty(), false));
    }
}

#[test]
fn a_fleet_has_the_same_blocks_in_ten_bytes_a_fix() {
    let rows = traffic(10_000, 8);
    let file = packed(&rows);
    assert!(file.len() < 10 * rows.len(), "{} bytes", file.len());
    assert!(blocks_of(&file) == blocks_of(&buffer_of(&rows).encode()));
}

#[test]
fn one_vehicle_may_fill_many_blocks_worth() {
    for rows in [traffic(1, 20_000), vec![traffic(1, 1)[0].clone(); 20_000]] {
        assert!(blocks_of(&packed(&rows)) == blocks_of(&buffer_of(&rows).encode()));
    }
}

/// IDs are sorted by a few bytes at a time, and zeros pad a short one.
#[test]
fn ids_that_differ_only_late_or_in_their_zeros_are_in_order() {
    let mut rows = traffic(600, 2);
    for (number, row) in rows.iter_mut().enumerate() {
        let (head, vehicle) = ("fleet-".repeat(number % 3 * 10), number % 600);
        row.0 = format!("{head}{}{}", vehicle % 5, "\0".repeat(vehicle % 7));
        if vehicle % 2 == 0 {
            row.0 = format!("v{}", "\0".repeat(vehicle % 128));
        }
    }
    assert!(blocks_of(&packed(&rows)) == blocks_of(&buffer_of(&rows).encode()));
}

/// Copies on different machines must write the same file, and later releases read it.
#[test]
fn version_2_of_the_archive_stays_as_it_is() {
    let mut rows = traffic(40, 6);
    rows[7].1.speed_cms = Some(1234);
    rows[8].1.alarms = Alarms::SOS;
    rows[9].1.state_accuracy(9_000);
    let file = include_bytes!("../fixtures/version-2.archive");
    assert!(packed(&rows) == file);
    assert_eq!(blocks_of(file), blocks_of(&buffer_of(&rows).encode()));
}
