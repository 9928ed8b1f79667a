//! The archive: saved fixes, exactly, in a few bytes each.
//!
//! A file is `CVAR`, a version byte and a run of blocks. A block holds the tracks of a range of
//! vehicle IDs, and starts with its length and its last ID, so that a reader who wants a few
//! vehicles can step over the rest. Within a track, each value is stored as its difference from a
//! prediction ([`track`]), in a code fitted to the block ([`entropy`]).
//!
//! The bytes depend only on the set of fixes, not on their order, the machine or any library, so
//! every replica writes the same file. There is no checksum here: the store keeps one for each file.

mod block;
mod buffer;
mod entropy;
mod track;

use std::ops::Range;

pub use block::ROWS as BLOCK_ROWS;
use block::{BlockDecoder, BlockEncoder};
pub use buffer::Buffer;
use convoy_core::{Fix, Millis, ReceivedBatch};

use crate::{Error, Result};

const MAGIC: &[u8; 4] = b"CVAR";
const VERSION: u8 = 1;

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

/// A file of tracks that come in the order of their vehicles.
pub fn encode<'a>(tracks: impl Iterator<Item = Track<'a>>) -> Vec<u8> {
    let mut encoder = FileEncoder::new(0);
    tracks.for_each(|(id, rows)| encoder.push(id, rows));
    encoder.finish()
}

/// [`encode`], a track at a time.
pub struct FileEncoder(BlockEncoder);

impl FileEncoder {
    /// For about so many rows.
    pub fn new(rows: usize) -> Self {
        Self(BlockEncoder::new(rows))
    }

    #[inline]
    pub fn push(&mut self, id: &[u8], rows: &[(Fix, Millis)]) {
        self.0.add_track(id, rows.iter().map(|(fix, at_ms)| track::Row::new(fix, *at_ms)));
    }

    pub fn finish(self) -> Vec<u8> {
        self.0.into_file()
    }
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
/// earlier than `from_ms` comes back empty, for a fraction of the work.
pub fn decode_tracks(file: &[u8], from_ms: Millis) -> Result<impl Iterator<Item = Result<Tracks>>> {
    let tracks = move |block: Block| {
        let decoder = BlockDecoder::new(block.body)?;
        if decoder.reaches(from_ms)? { decoder.decode() } else { Some(Tracks::default()) }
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
    let block = Block::take(&mut block).ok_or_else(damaged)?;
    BlockDecoder::new(block.body).and_then(|decoder| decoder.decode()).ok_or_else(damaged)
}

/// Whether a block has a fix with an alarm, or with an accuracy. It decodes no row.
pub fn has_alarms(mut block: &[u8]) -> Result<bool> {
    let block = Block::take(&mut block).ok_or_else(damaged)?;
    BlockDecoder::new(block.body).map(|decoder| decoder.has_alarms()).ok_or_else(damaged)
}

/// Makes blocks of tracks that come in the order of their vehicles.
#[derive(Default)]
pub struct Encoder(BlockEncoder);

impl Encoder {
    /// Returns a block and its last vehicle, if this track has filled one. A track may come in
    /// several parts, if each but the last has [`BLOCK_ROWS`] rows or more.
    pub fn push(&mut self, id: &[u8], rows: &[(Fix, Millis)]) -> Option<(Vec<u8>, Vec<u8>)> {
        self.0.add_track(id, rows.iter().map(|(fix, at_ms)| track::Row::new(fix, *at_ms)));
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

    fn length(&self) -> usize {
        1 + self.last.len() + 8 + self.body.len()
    }
}

fn blocks(file: &[u8]) -> Result<Vec<Block<'_>>> {
    let mut rest = match file.strip_prefix(MAGIC) {
        Some([VERSION, rest @ ..]) => rest,
        Some([version, ..]) => {
            return Err(Error::unreadable(format!(
                "archive version {version} needs a newer convoy"
            )));
        }
        _ => return Err(Error::unreadable("this is not an archive file")),
    };
    let mut blocks = Vec::new();
    while rest != [0] {
        blocks.push(Block::take(&mut rest).ok_or_else(damaged)?);
    }
    Ok(blocks)
}

fn damaged() -> Error {
    Error::unreadable("the archive file is damaged")
}
