//! Where a segment's pieces lie, and their checksums.
//!
//! A merged segment is its pieces, then a version byte and the index in postcard. The catalog has the
//! index's checksum, so every byte that is read is checked, however little is read.

use std::ops::Range;

use convoy_core::{Millis, Vehicle};
use convoy_formats::archive;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Kind, Segment, Span, overlaps};

const VERSION: u8 = 1;

#[derive(Debug, thiserror::Error)]
#[error("a file of history is damaged")]
pub struct Damage;

/// One piece: a block of tracks, or a small file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// The block's last vehicle, whose track may go on in the next; or the file's name.
    pub key: Vec<u8>,
    pub bytes: Range<u64>,
    pub checksum: u64,
    pub span_ms: Span,
}

impl Entry {
    pub fn check(&self, piece: &[u8]) -> Result<(), Damage> {
        (xxh3_64(piece) == self.checksum).then_some(()).ok_or(Damage)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Index {
    pub entries: Vec<Entry>,
}

impl Index {
    /// The bytes that [`Self::read`] needs. A file of fixes that the log wrote is read whole.
    pub fn place_in(segment: &Segment) -> Range<u64> {
        match (segment.index, segment.kind) {
            (Some((length, _)), _) => segment.length - length..segment.length,
            (None, Kind::Fixes | Kind::Late | Kind::Repeats) => 0..segment.length,
            (None, Kind::Pack) => 0..0,
        }
    }

    pub fn read(segment: &Segment, bytes: &[u8]) -> Result<Self, Damage> {
        let (span_ms, checksum) = (segment.span_ms, segment.checksum);
        let entries = match (segment.index, segment.kind) {
            (Some((_, checksum)), _) if checksum == xxh3_64(bytes) => {
                postcard::from_bytes(bytes.strip_prefix(&[VERSION]).ok_or(Damage)?)
                    .or(Err(Damage))?
            }
            (None, Kind::Fixes | Kind::Late | Kind::Repeats) if checksum == xxh3_64(bytes) => {
                let describe = |(last, place): (&[u8], Range<usize>)| Entry {
                    key: last.to_vec(),
                    bytes: place.start as u64..place.end as u64,
                    checksum: xxh3_64(&bytes[place]),
                    span_ms,
                };
                archive::split(bytes).or(Err(Damage))?.into_iter().map(describe).collect()
            }
            (None, Kind::Pack) => {
                let key = segment.name.clone().into_bytes();
                vec![Entry { key, bytes: 0..segment.length, checksum, span_ms }]
            }
            _ => return Err(Damage),
        };
        Ok(Self { entries })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_extend(&self.entries, vec![VERSION]).expect("an index serialises")
    }

    /// The places of the blocks that may hold a vehicle.
    pub(crate) fn places_of(&self, vehicle: &Vehicle) -> Range<usize> {
        let first = self.entries.partition_point(|entry| &entry.key[..] < vehicle.as_bytes());
        let last = self.entries.partition_point(|entry| &entry.key[..] <= vehicle.as_bytes());
        first..self.entries.len().min(last + 1)
    }

    /// The blocks that may hold fixes of a window, of the given vehicles or else of all.
    pub fn blocks(&self, window: &Range<Millis>, vehicles: Option<&[Vehicle]>) -> Vec<Entry> {
        let mut places: Vec<_> = match vehicles {
            Some(vehicles) => vehicles.iter().flat_map(|it| self.places_of(it)).collect(),
            None => (0..self.entries.len()).collect(),
        };
        places.sort_unstable();
        places.dedup();
        let entries = places.into_iter().map(|place| &self.entries[place]);
        entries.filter(|entry| overlaps(entry.span_ms, window)).cloned().collect()
    }

    pub fn file(&self, name: &str) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.key == name.as_bytes())
    }
}
