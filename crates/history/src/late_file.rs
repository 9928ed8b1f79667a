//! Makes an archive file of late fixes, which come in any order.

use convoy_core::{Fix, FixBatch, Millis};
use convoy_formats::archive::FileEncoder;

use crate::late::drop_repeats;

const PREFIX_BYTES: usize = 16;

/// Where a row lies. These are sorted in place of the rows, and nearly always without a look at those.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// The start of its vehicle's ID, padded with zeros, as numbers in the same order.
    prefix: [u64; 2],
    batch: u32,
    offset: u32,
}

fn prefix_of(vehicle: &[u8]) -> [u64; 2] {
    let (mut bytes, length) = ([0; PREFIX_BYTES], vehicle.len().min(PREFIX_BYTES));
    bytes[..length].copy_from_slice(&vehicle[..length]);
    let number = u128::from_be_bytes(bytes);
    [(number >> 64) as u64, number as u64]
}

/// The file of the wanted vehicles' fixes, without repeats. Each batch is the rows of a [`FixBatch`], with
/// the time at which they were received.
pub fn encode_late(batches: &[(Millis, &[u8])], is_wanted: impl Fn(&[u8]) -> bool) -> Vec<u8> {
    let mut places = Vec::new();
    for (batch, (_, rows)) in (0..).zip(batches) {
        let (mut rest, mut offset) = (*rows, 0);
        while let Some((vehicle, _)) = FixBatch::read_row(&mut rest) {
            if is_wanted(vehicle) {
                places.push(Place { prefix: prefix_of(vehicle), batch, offset });
            }
            offset = (rows.len() - rest.len()) as u32;
        }
    }
    places.sort_unstable();

    let row_at = |place: &Place| -> (&[u8], Fix, Millis) {
        let (received_ms, rows) = batches[place.batch as usize];
        let row = FixBatch::read_row(&mut &rows[place.offset as usize..]);
        let (vehicle, fix) = row.expect("it has been read before");
        (vehicle, fix, received_ms)
    };
    let (mut encoder, mut track) = (FileEncoder::default(), Vec::new());
    for alike in places.chunk_by_mut(|a, b| a.prefix == b.prefix) {
        alike.sort_unstable_by_key(|place| (row_at(place).0, *place));
        for own in alike.chunk_by(|a, b| row_at(a).0 == row_at(b).0) {
            track.clear();
            track.extend(own.iter().map(row_at).map(|(_, fix, received_ms)| (fix, received_ms)));
            drop_repeats(&mut track);
            encoder.push(row_at(&own[0]).0, &track);
        }
    }
    encoder.finish()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use convoy_core::Point;
    use convoy_formats::archive;

    use super::*;

    /// Every copy must make the same file, whichever release it runs.
    #[test]
    fn the_file_is_that_of_the_tracks_in_the_order_of_their_ids() {
        let starts =
            ["", "a", "a\0", "fifteen-bytes-i", "sixteen-bytes-id", "a-tenant-with-a-long-name/"];
        let (mut batches, mut tracks) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for received_ms in 0..40_u32 {
            let mut batch = FixBatch::default();
            for row in 0..500 {
                let draw = (received_ms * 500 + row).wrapping_mul(0x9e37_79b9) as usize >> 8;
                let vehicle =
                    format!("{}{}", starts[draw % 6], ["\0", "7", "70", "é", "x"][draw / 6 % 5]);
                let fix = Fix::new((draw / 30 % 400) as Millis, Point::from_degrees(50.0, 8.0));
                let fix = Fix { speed_cms: Some(row as u16), ..fix };
                batch.push(vehicle.as_bytes(), &fix).unwrap();
                if !vehicle.ends_with('x') {
                    tracks.entry(vehicle).or_default().push((fix, Millis::from(received_ms / 2)));
                }
            }
            batches.push((Millis::from(received_ms / 2), batch));
        }
        tracks.values_mut().for_each(drop_repeats);
        let plain = archive::encode(tracks.iter().map(|(id, track)| (id.as_bytes(), &track[..])));
        let batches = Vec::from_iter(batches.iter().map(|(at_ms, it)| (*at_ms, it.as_bytes())));
        assert!(encode_late(&batches, |id| !id.ends_with(b"x")) == plain);
    }
}
