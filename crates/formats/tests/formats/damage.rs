//! Damaged input gives errors or refusals, never a panic. `fuzz/` searches for longer.

use convoy_formats::body::{self, BodyFormat};
use convoy_formats::{ReadOptions, archive, trackers};
use parquet::data_type::ByteArrayType;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::packed::{any_rich_rows, packed};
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
    fn a_damaged_packed_block_panics_nobody(
        rows in any_rich_rows(),
        edits in prop::collection::vec(any::<(Index, u8)>(), 1..4),
    ) {
        // The lengths stay right, so that the block is reached. Its counts are near its start.
        for reach in [200, usize::MAX] {
            let mut file = packed(&rows);
            for (place, byte) in &edits {
                let at = place.index(file.len().min(reach));
                file[at] = *byte;
            }
            let _ = archive::decode(&file);
        }
    }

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
    for file in [file, packed(&rows)] {
        assert!((0..file.len()).all(|length| archive::decode(&file[..length]).is_err()));
    }
    let parse = |length| body::parse(BodyFormat::Binary, &body[..length], &ReadOptions::default());
    assert!((0..body.len()).all(|length| parse(length).is_err()));
}

#[test]
fn a_later_version_is_named() {
    let mut file = buffer_of(&[]).encode();
    file[4] = 3;
    assert!(archive::decode(&file).unwrap_err().to_string().contains("version 3"));
}

#[test]
fn joined_parquet_files_are_not_taken_for_one() {
    let (file, options) = (written("a.parquet", &traffic(5, 4)), ReadOptions::default());
    assert_eq!(read(&file, &options).unwrap().0.len(), 20);
    for second in [file.clone(), written("b.parquet", &[])] {
        let cut_short = &file[..file.len() - 20];
        for (first, between) in
            [(&file[..], ""), (&file, "\n"), (&file, "\n==> b <==\n"), (cut_short, "")]
        {
            let error = read([first, between.as_bytes(), &second].concat(), &options).unwrap_err();
            assert!(error.to_string().contains("several Parquet files"), "{error}");
        }
    }
}

#[test]
fn a_value_that_looks_like_the_seam_of_two_parquet_files_is_read() {
    let schema = "message fixes { required binary vehicle (UTF8); required binary time (UTF8);
                  required binary lat (UTF8); required binary lon (UTF8); }";
    let (schema, mut file) = (parse_message_type(schema).unwrap().into(), Vec::new());
    let mut writer = SerializedFileWriter::new(&mut file, schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for value in ["PAR1PAR1", "1780315200", "1", "2"] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<ByteArrayType>().write_batch(&[value.into()], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    // A writer may leave bytes before the footer that nothing points to.
    let length = u32::from_le_bytes(file[file.len() - 8..][..4].try_into().unwrap());
    let (pages, footer) = file.split_at(file.len() - 8 - length as usize);
    for gap in [0, 1_000] {
        let file = [pages, &vec![0; gap], footer].concat();
        assert_eq!(read(file, &ReadOptions::default()).unwrap().0[0].0, "PAR1PAR1");
    }
}
