//! Damaged input gives errors or refusals, never a panic. `fuzz/` searches for longer.

use convoy_formats::body::{self, BodyFormat};
use convoy_formats::{ReadOptions, archive, trackers};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::round_trip::{buffer_of, written};
use crate::support::{NOON_MS, any_rows, batch_of, read, traffic};

fn damaged(mut bytes: Vec<u8>, edits: &[(Index, Option<u8>)]) -> Vec<u8> {
    for (place, byte) in edits {
        let at = place.index(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + 1), *byte);
    }
    bytes
}

proptest! {
    #[test]
    fn no_decoder_panics(rows in any_rows(), edits in prop::collection::vec(any::<(Index, Option<u8>)>(), 1..4)) {
        let options = ReadOptions::default();
        for format in BodyFormat::ALL {
            let bytes = damaged(body::encode(format, &batch_of(&rows).fixes), &edits);
            if let Ok(parsed) = body::parse(format, &bytes, &options) {
                let mut all: Vec<usize> = parsed.refused.iter().map(|(index, _)| *index).collect();
                all.extend(parsed.indexes.iter().map(|&index| index as usize));
                all.sort_unstable();
                prop_assert!(all.into_iter().eq(0..parsed.fixes.len() + parsed.refused.len()));
            }
            trackers::osmand("", None, &bytes, NOON_MS, &options);
            trackers::traccar(&bytes, &ReadOptions::default());
            let _ = read(bytes, &options);
        }
        let _ = archive::decode(&damaged(buffer_of(&rows).encode(), &edits));
        let _ = read(damaged(written("a.parquet", &rows), &edits), &options);
    }
}

#[test]
fn what_is_cut_short_is_never_taken_for_whole() {
    let rows = traffic(5, 4);
    let (file, body) = (buffer_of(&rows).encode(), body::encode_binary(&batch_of(&rows).fixes));
    assert!((0..file.len()).all(|length| archive::decode(&file[..length]).is_err()));
    let parse = |length| body::parse(BodyFormat::Binary, &body[..length], &ReadOptions::default());
    assert!((0..body.len()).all(|length| parse(length).is_err()));
}

#[test]
fn a_later_version_is_named() {
    let mut file = buffer_of(&[]).encode();
    file[4] = 2;
    assert!(archive::decode(&file).unwrap_err().to_string().contains("version 2"));
}
