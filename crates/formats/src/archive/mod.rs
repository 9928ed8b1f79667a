//! The archive: saved fixes, exactly, in a few bytes each.
//!
//! A file is `CVAR`, a version byte and a run of blocks. A block holds the tracks of a range of
//! vehicle IDs, and starts with its length and its last ID, so that a reader who wants a few
//! vehicles can step over the rest. A block has one of two forms, and readers take either:
//!
//! - In a *coded* one, each value is its difference from a prediction ([`track`]), in a code fitted
//!   to the block ([`entropy`]). It is the smaller, and history keeps it.
//! - A [`packed`] one is the quicker, and is for a shard's young files.
//!
//! The bytes depend only on the set of fixes, not on their order, the machine or any library, so
//! every replica writes the same file. There is no checksum here: the store keeps one for each file.

mod bits;
mod block;
mod buffer;
mod entropy;
mod packed;
mod packed_track;
mod track;

use std::ops::Range;

pub use block::ROWS as BLOCK_ROWS;
use block::{BlockDecoder, BlockEncoder};
pub use buffer::Buffer;
use convoy_core::{Fix, Millis, ReceivedBatch};
use packed::PackedDecoder;
pub use packed::PackedEncoder;

use crate::{Error, Result};

const MAGIC: &[u8; 4] = b"CVAR";
const CODED_VERSION: u8 = 1;
const PACKED_VERSION: u8 = 2;
/// An empty ID, which no vehicle has, marks a file's end.
const END: u8 = 0;

/// A vehicle, and its fixes with their `received` times.
pub type Track<'a> = (&'a [u8], &'a [(Fix, Millis)]);

/// The contents of one block.
#[derive(Default)]
pub struct Tracks {
    ids: Vec<u8>,
    rows: Vec<(Fix, Millis)>,
    /// Where each track ends in those two.
    ends: Vec<(usize, usize)>,
}

impl Tracks {
    /// Each vehicle, with its fixes in time order and their `received` times.
    pub fn iter(&self) -> impl Iterator<Item = Track<'_>> {
        (0..).map_while(|place| self.get(place))
    }

    /// The vehicle and the fixes of the track at a place.
    pub fn get(&self, place: usize) -> Option<Track<'_>> {
        let to = self.ends.get(place)?;
        let from = place.checked_sub(1).map_or((0, 0), |before| self.ends[before]);
        Some((&self.ids[from.0..to.0], &self.rows[from.1..to.1]))
    }

    fn add_to(&self, batch: &mut ReceivedBatch) {
        for (vehicle, track) in self.iter() {
            for (fix, received_ms) in track {
                batch.push(vehicle, fix, *received_ms).expect("decoding has checked it");
            }
        }
    }
}

/// A coded file of tracks that come in the order of their vehicles.
pub fn encode<'a>(tracks: impl Iterator<Item = Track<'a>>) -> Vec<u8> {
    let mut encoder = BlockEncoder::new();
    tracks.for_each(|(id, rows)| encoder.add_track(id, rows));
    encoder.into_file()
}

/// The same, for tracks that are made one at a time.
pub struct FileEncoder(BlockEncoder);

impl Default for FileEncoder {
    fn default() -> Self {
        Self(BlockEncoder::new())
    }
}

impl FileEncoder {
    pub fn push(&mut self, id: &[u8], rows: &[(Fix, Millis)]) {
        self.0.add_track(id, rows);
    }

    pub fn finish(self) -> Vec<u8> {
        self.0.into_file()
    }
}

/// The coded file of the same fixes as another.
pub fn recode(file: &[u8]) -> Result<Vec<u8>> {
    let mut encoder = BlockEncoder::new();
    for tracks in decode_tracks(file, Millis::MIN)? {
        tracks?.iter().for_each(|(id, rows)| encoder.add_track(id, rows));
    }
    Ok(encoder.into_file())
}

/// The last vehicle of a block from [`split`] or from an [`Encoder`].
pub fn last_vehicle(mut block: &[u8]) -> Result<&[u8]> {
    Ok(Block::take(&mut block).ok_or_else(damaged)?.last)
}

/// Every fix in a file, by vehicle and then time.
pub fn decode(file: &[u8]) -> Result<ReceivedBatch> {
    let mut batch = ReceivedBatch::default();
    for tracks in decode_tracks(file, Millis::MIN)? {
        tracks?.add_to(&mut batch);
    }
    Ok(batch)
}

/// The fixes of a file a block at a time, which takes far less memory. A block whose fixes are all
/// earlier than `from_ms` may come back empty, for a fraction of the work.
pub fn decode_tracks(file: &[u8], from_ms: Millis) -> Result<impl Iterator<Item = Result<Tracks>>> {
    let tracks = move |block: Block| {
        if block.may_reach(from_ms)? { block.decode() } else { Some(Tracks::default()) }
    };
    Ok(blocks(file)?.into_iter().map(move |block| tracks(block).ok_or_else(damaged)))
}

/// The last vehicle of each block of a file, and where the block lies.
pub fn split(file: &[u8]) -> Result<Vec<(&[u8], Range<usize>)>> {
    let mut end = MAGIC.len() + 1;
    let mut place = |length| {
        end += length;
        end - length..end
    };
    Ok(blocks(file)?.iter().map(|block| (block.last, place(block.length()))).collect())
}

/// The contents of a block from [`split`] or from an [`Encoder`].
pub fn decode_block(mut block: &[u8]) -> Result<Tracks> {
    Block::take(&mut block).and_then(|block| block.decode()).ok_or_else(damaged)
}

/// Whether a block has a fix with an alarm, or is a coded one and has a fix with an accuracy. It decodes no row.
pub fn has_alarms(mut block: &[u8]) -> Result<bool> {
    Block::take(&mut block).and_then(|block| block.has_alarms()).ok_or_else(damaged)
}

/// Makes coded blocks of tracks that come in the order of their vehicles.
#[derive(Default)]
pub struct Encoder(BlockEncoder);

impl Encoder {
    /// Returns a block and its last vehicle, if this track has filled one. A track may come in
    /// several parts, if each but the last has [`BLOCK_ROWS`] rows or more.
    pub fn push(&mut self, id: &[u8], rows: &[(Fix, Millis)]) -> Option<(Vec<u8>, Vec<u8>)> {
        self.0.add_track(id, rows);
        self.take()
    }

    /// Ends the block, if it has anything.
    pub fn flush(&mut self) -> Option<(Vec<u8>, Vec<u8>)> {
        self.0.flush();
        self.take()
    }

    fn take(&mut self) -> Option<(Vec<u8>, Vec<u8>)> {
        let block = std::mem::take(&mut self.0.file);
        Some((Block::take(&mut &block[..])?.last.to_vec(), block))
    }
}

struct Block<'a> {
    last: &'a [u8],
    body: &'a [u8],
}

impl<'a> Block<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let length = *rest.split_off_first()?;
        let last = rest.split_off(..usize::from(length))?;
        let length = u64::from_le_bytes(*rest.split_off(..8)?.first_chunk()?);
        Some(Self { last, body: rest.split_off(..usize::try_from(length).ok()?)? })
    }

    /// Appends one, whose body `write` appends.
    fn put(last: &[u8], out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        out.push(last.len() as u8);
        out.extend_from_slice(last);
        out.extend_from_slice(&[0; 8]);
        let start = out.len();
        write(out);
        let length = (out.len() - start) as u64;
        out[start - 8..start].copy_from_slice(&length.to_le_bytes());
    }

    /// This and the next two give `None` if the block is damaged.
    fn decode(&self) -> Option<Tracks> {
        match PackedDecoder::new(self.body) {
            Some(packed) => packed.decode(),
            None => BlockDecoder::new(self.body)?.decode(),
        }
    }

    /// Whether a fix may be at or after an instant.
    fn may_reach(&self, from_ms: Millis) -> Option<bool> {
        match PackedDecoder::new(self.body) {
            Some(packed) => Some(packed.may_reach(from_ms)),
            None => BlockDecoder::new(self.body)?.reaches(from_ms),
        }
    }

    fn has_alarms(&self) -> Option<bool> {
        match PackedDecoder::new(self.body) {
            Some(packed) => Some(packed.has_alarms()),
            None => Some(BlockDecoder::new(self.body)?.has_alarms()),
        }
    }

    fn length(&self) -> usize {
        1 + self.last.len() + 8 + self.body.len()
    }
}

fn blocks(file: &[u8]) -> Result<Vec<Block<'_>>> {
    let mut rest = match file.strip_prefix(MAGIC) {
        Some([CODED_VERSION | PACKED_VERSION, rest @ ..]) => rest,
        Some([version, ..]) => {
            return Err(Error::unreadable(format!(
                "archive version {version} needs a newer convoy"
            )));
        }
        _ => return Err(Error::unreadable("this is not an archive file")),
    };
    let mut blocks = Vec::new();
    while rest != [END] {
        blocks.push(Block::take(&mut rest).ok_or_else(damaged)?);
    }
    Ok(blocks)
}

fn damaged() -> Error {
    Error::unreadable("the archive file is damaged")
}
