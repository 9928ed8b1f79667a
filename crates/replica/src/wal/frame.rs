//! The layout of a segment file: a run of frames, each written and synced as one.
//!
//! ```text
//! frame  = header, table (its records), the commands of its entries
//! header = magic: u64, table length: u64, table checksum: u64, header checksum: u64
//! ```
//!
//! The header's checksum is seeded with the node, the segment and the offset, so a header is valid
//! only in the place where it was written, and what a reused file held before is never taken for a
//! frame. After each sync, a header with no table is put where the next frame will go. Any valid
//! header thus proves that all before it was once synced.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Head, Place};
use crate::entry::Entry;
use crate::sealed::damage;
use crate::{DiskFile, GroupId, NodeId, format4};

const MAGIC: [u8; 8] = *b"cnvywal2";
const HEADER_BYTES: usize = 32;
const PAGE_BYTES: usize = 4 << 10;
static PADDING: [u8; HEADER_BYTES + PAGE_BYTES] = [0; _];

#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    /// In the first frame of a segment: where the frames of the segment before it end.
    Start {
        previous_length: u64,
    },
    Head {
        group: GroupId,
        head: Head,
    },
    /// `entry` lacks its command.
    Entry {
        group: GroupId,
        entry: Entry,
        length: usize,
        checksum: u64,
    },
}

pub(super) struct Segment {
    pub node: NodeId,
    pub number: u64,
    pub file: std::sync::Arc<dyn DiskFile>,
    /// How long the file was when this segment took it over.
    pub reused_bytes: u64,
}

/// A frame's records, each with the offset of its command, and the frame's end.
pub(super) struct Frame {
    pub records: Vec<(Record, u64)>,
    pub end: u64,
}

impl Segment {
    pub fn path(number: u64) -> String {
        format!("{}/{number:020}", super::FOLDER)
    }

    fn header(
        &self,
        magic: [u8; 8],
        offset: u64,
        table_length: u64,
        table_checksum: u64,
    ) -> [u8; HEADER_BYTES] {
        let mut words = [magic, table_length.to_le_bytes(), table_checksum.to_le_bytes(), [0; 8]];
        let place = [self.node, self.number, offset].map(u64::to_le_bytes);
        let seed = xxh3_64(place.as_flattened());
        words[3] = xxh3_64_with_seed(words[..3].as_flattened(), seed).to_le_bytes();
        words.as_flattened().try_into().expect("four words make a header")
    }

    /// The table's length and checksum, if a valid header lies at `offset` in the segment.
    fn parse_header(&self, segment: &[u8], offset: usize) -> Option<(usize, u64)> {
        let bytes = segment.get(offset..offset + HEADER_BYTES)?;
        let (words, _) = bytes.as_chunks();
        if ![MAGIC, format4::FRAME_MAGIC].contains(&words[0]) {
            return None;
        }
        let (length, checksum) = (u64::from_le_bytes(words[1]), u64::from_le_bytes(words[2]));
        (self.header(words[0], offset as u64, length, checksum) == bytes)
            .then_some((length as usize, checksum))
    }

    /// Writes and syncs a frame. The records' checksums are filled in here.
    pub fn write(&self, offset: u64, batch: Vec<(Record, Bytes)>) -> io::Result<Frame> {
        let (mut records, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        for (record, command) in records.iter_mut().zip(&commands) {
            if let Record::Entry { checksum, .. } = record {
                *checksum = xxh3_64(command);
            }
        }
        let table = postcard::to_stdvec(&records).map_err(io::Error::other)?;
        let header = self.header(MAGIC, offset, table.len() as u64, xxh3_64(&table));
        let mut pieces = vec![&header[..], &table];
        let mut end = offset + (HEADER_BYTES + table.len()) as u64;
        let mut placed = Vec::with_capacity(records.len());
        for (record, command) in records.into_iter().zip(&commands) {
            placed.push((record, end));
            pieces.push(command);
            end += command.len() as u64;
        }
        // To write over part of a page that has left the cache, the system would first read it.
        let page_end = (end + HEADER_BYTES as u64).next_multiple_of(PAGE_BYTES as u64);
        pieces.push(&PADDING[..page_end.min(self.reused_bytes).saturating_sub(end) as usize]);
        self.file.write_pieces_at(offset, &pieces)?;
        self.file.sync()?;
        self.file.write_at(end, &self.header(MAGIC, end, 0, 0))?;
        Ok(Frame { records: placed, end })
    }

    /// The frame at `offset`, if it is there and whole.
    pub fn parse(&self, segment: &[u8], offset: usize) -> Option<Frame> {
        let (table_length, table_checksum) = self.parse_header(segment, offset)?;
        let table = segment[offset + HEADER_BYTES..].get(..table_length)?;
        if xxh3_64(table) != table_checksum {
            return None;
        }
        let mut end = offset + HEADER_BYTES + table_length;
        let mut records = Vec::new();
        let is_old = segment[offset..].starts_with(&format4::FRAME_MAGIC);
        for record in
            if is_old { format4::records(table) } else { postcard::from_bytes(table) }.ok()?
        {
            let start = end as u64;
            if let Record::Entry { length, checksum, .. } = record {
                if xxh3_64(segment[end..].get(..length)?) != checksum {
                    return None;
                }
                end += length;
            }
            records.push((record, start));
        }
        Some(Frame { records, end: end as u64 })
    }

    /// Whether the frames that end at `offset` are proven to have been synced.
    pub fn has_header_at(&self, segment: &[u8], offset: usize) -> bool {
        self.parse_header(segment, offset).is_some()
    }

    pub fn has_header_after(&self, segment: &[u8], offset: usize) -> bool {
        (offset + 1..segment.len()).any(|at| self.has_header_at(segment, at))
    }
}

impl Place {
    pub(super) fn read(&self, length: usize) -> io::Result<Bytes> {
        let command = self.segment.file.read_at(self.offset, length)?;
        if xxh3_64(&command) != self.checksum {
            return Err(damage(format!("{} is damaged", Segment::path(self.segment.number))));
        }
        Ok(command.into())
    }
}
