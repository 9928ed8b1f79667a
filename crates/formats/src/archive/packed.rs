//! Packed files: the same blocks of tracks as coded ones have, in a form that is larger and far quicker.
//!
//! Every copy of a shard writes one each minute, and history's first merge replaces them. A shard has its
//! vehicles in the order of their slots. So each track is [packed by itself](super::packed_track), while it is
//! in the cache, and only those few bytes are put in the order of the IDs. See `journal/the-young-archive.md`.
//!
//! A block's body is four zeros, where a coded one has its row count; its [`Head`]; and for each vehicle, how
//! many bytes its ID shares with the one before, how many follow, those bytes, and its track.

use bytes::{Buf, BufMut};
use convoy_core::prefetch::prefetch_far;
use convoy_core::{Fix, Millis, VEHICLE_BYTES_MAX, check_vehicle};

use super::track::Row;
use super::{BLOCK_ROWS, Block, END, MAGIC, PACKED_VERSION, Tracks, packed_track};

const MARK: [u8; 4] = [0; 4];
/// A [`Key`] has so many bytes of an ID.
const KEY_BYTES: usize = 11;
const PLACE_BITS: u32 = u128::BITS - 8 * KEY_BYTES as u32;
/// So few IDs are sorted by comparing them whole.
const COMPARED_MAX: usize = 8;
/// So many tracks are fetched together, which lets the translations of their addresses overlap.
const PREFETCH_RUN: usize = 16;
const LINE_BYTES: usize = 64;
/// The lengths of an ID and its track take so many.
const LENGTHS_BYTES: usize = 5;
/// The room for tracks is cleared in steps that stay in the nearest cache until they are filled.
const GROWTH_BYTES: usize = 4 << 10;

/// Some bytes of a track's ID, above its place among the [`PackedEncoder::tracks`]. These sort several
/// times as fast as the IDs would, which lie far apart.
type Key = u128;

#[derive(Clone, Copy)]
struct Head {
    has_alarms: bool,
    base_ms: Millis,
    /// No fix of the block is later.
    latest_ms: Millis,
}

impl Head {
    fn put(self, out: &mut Vec<u8>) {
        out.put_slice(&MARK);
        out.put_u8(self.has_alarms.into());
        out.put_i64_le(self.base_ms);
        out.put_i64_le(self.latest_ms);
    }

    fn take(body: &mut &[u8]) -> Option<Self> {
        *body = body.strip_prefix(&MARK)?;
        Some(Self {
            has_alarms: body.try_get_u8().ok()? != 0,
            base_ms: body.try_get_i64_le().ok()?,
            latest_ms: body.try_get_i64_le().ok()?,
        })
    }
}

/// Makes a packed file of tracks that come in any order.
pub struct PackedEncoder {
    base_ms: Millis,
    latest_ms: Millis,
    /// For each, its ID's length in a byte and its track's in four, and then the two.
    tracks: Vec<u8>,
    /// How many of those bytes are in use. The next track is packed straight into the others.
    filled: usize,
    keys: Vec<Key>,
}

impl PackedEncoder {
    /// For about so many rows, whose times are near `base_ms`. The file's bytes depend on that instant.
    pub fn new(base_ms: Millis, rows: usize) -> Self {
        let (tracks, keys) = (Vec::with_capacity(rows * 12 + GROWTH_BYTES), Vec::new());
        Self { base_ms, latest_ms: Millis::MIN, tracks, filled: 0, keys }
    }

    /// It is quickest if each vehicle comes once, with its fixes in time order.
    #[inline]
    pub fn push(&mut self, id: &[u8], rows: &[(Fix, Millis)]) {
        let Some((last, _)) = rows.last() else { return };
        let start = self.filled + LENGTHS_BYTES + id.len();
        let room_end = start + packed_track::room_for(rows.len());
        if self.tracks.len() < room_end {
            self.tracks.resize(room_end + GROWTH_BYTES, 0);
        }
        let (mut head, room) = self.tracks[self.filled..].split_at_mut(start - self.filled);
        let (latest_ms, length) = match packed_track::pack(rows, self.base_ms, false, room) {
            Some(length) => (last.time_ms, length),
            None => {
                let latest_ms = rows.iter().fold(last.time_ms, |ms, row| ms.max(row.0.time_ms));
                (latest_ms, pack_unsorted(rows.to_vec(), self.base_ms, room))
            }
        };
        head.put_u8(id.len() as u8);
        head.put_u32_le(length.try_into().expect("a track is shorter"));
        head.copy_from_slice(id);
        self.latest_ms = self.latest_ms.max(latest_ms);
        self.keys.push(key_of(id, self.filled));
        self.filled = start + length;
    }

    pub fn finish(self) -> Vec<u8> {
        let Self { base_ms, latest_ms, mut tracks, filled, mut keys } = self;
        tracks.truncate(filled);
        sort_by_id(&tracks, &mut keys, 0);
        let mut file =
            FileWriter::new(Head { has_alarms: false, base_ms, latest_ms }, tracks.len());
        let mut next = 0;
        while let Some(&key) = keys.get(next) {
            if next % PREFETCH_RUN == 0 {
                prefetch_tracks(&tracks, &keys[next..]);
            }
            let (id, track) = track_at(&tracks, key);
            let is_same = |other: &&Key| {
                **other >> PLACE_BITS == key >> PLACE_BITS && track_at(&tracks, **other).0 == id
            };
            let parts = &keys[next..][..1 + keys[next + 1..].iter().take_while(is_same).count()];
            match parts {
                [_] => file.add(id, track),
                _ => file.add(id, &join(&tracks, parts, base_ms)),
            }
            next += parts.len();
        }
        file.finish()
    }
}

/// Starts to load the heads of the third run of keys, and the rest of the second, whose heads tell their lengths.
#[inline]
fn prefetch_tracks(tracks: &[u8], keys: &[Key]) {
    for &key in keys.iter().skip(2 * PREFETCH_RUN).take(PREFETCH_RUN) {
        let start = tracks.as_ptr().wrapping_add(place_of(key));
        prefetch_far(start);
        prefetch_far(start.wrapping_add(LINE_BYTES));
    }
    for &key in keys.iter().skip(PREFETCH_RUN).take(PREFETCH_RUN) {
        let track = track_at(tracks, key).1;
        let last = track.len().saturating_sub(1);
        for line in 1..=4 {
            prefetch_far(track.as_ptr().wrapping_add(last.min(line * LINE_BYTES)));
        }
    }
}

/// They are sorted fully, as in a coded file, so that their order does not show.
#[cold]
fn pack_unsorted(mut rows: Vec<(Fix, Millis)>, base_ms: Millis, room: &mut [u8]) -> usize {
    rows.sort_unstable_by_key(|(fix, received_ms)| Row::new(fix, *received_ms).values());
    packed_track::pack(&rows, base_ms, true, room).expect("it has rows")
}

/// Makes one track of a vehicle's several.
#[cold]
fn join(tracks: &[u8], parts: &[Key], base_ms: Millis) -> Vec<u8> {
    let mut rows = Vec::new();
    for &part in parts {
        packed_track::unpack(&mut track_at(tracks, part).1, base_ms, &mut rows)
            .expect("it was just packed");
    }
    let mut track = vec![0; packed_track::room_for(rows.len())];
    let length = pack_unsorted(rows, base_ms, &mut track);
    track.truncate(length);
    track
}

#[inline]
fn key_of(id_from_depth: &[u8], place: usize) -> Key {
    // Two words that overlap spare a copy of any length, and the wait for it.
    let own = &id_from_depth[..id_from_depth.len().min(KEY_BYTES)];
    let bits = match (own.first_chunk(), own.last_chunk()) {
        (Some(&first), Some(&last)) => {
            let [first, last] = [first, last].map(|word| Key::from(u64::from_be_bytes(word)));
            first << u64::BITS | last << (Key::BITS as usize - 8 * own.len())
        }
        _ => own.iter().rfold(0, |bits, &byte| bits >> 8 | Key::from(byte) << (Key::BITS - 8)),
    };
    bits | place as Key
}

#[inline]
fn place_of(key: Key) -> usize {
    (key & ((1 << PLACE_BITS) - 1)) as usize
}

/// The ID and the track that a key stands for.
#[inline]
fn track_at(tracks: &[u8], key: Key) -> (&[u8], &[u8]) {
    let mut rest = &tracks[place_of(key)..];
    let (id_length, track_length) = (rest.get_u8(), rest.get_u32_le());
    let (id, rest) = rest.split_at(id_length.into());
    (id, &rest[..track_length as usize])
}

/// Sorts the keys of IDs that begin with the same `depth` bytes. They have the bytes from there on.
fn sort_by_id(tracks: &[u8], keys: &mut [Key], depth: usize) {
    keys.sort_unstable();
    let deeper = depth + KEY_BYTES;
    for alike in keys.chunk_by_mut(|a, b| a >> PLACE_BITS == b >> PLACE_BITS) {
        if alike.len() <= COMPARED_MAX || deeper >= VEHICLE_BYTES_MAX {
            alike.sort_unstable_by_key(|&key| track_at(tracks, key).0);
            continue;
        }
        for key in &mut *alike {
            let (id, _) = track_at(tracks, *key);
            *key = key_of(id.get(deeper..).unwrap_or_default(), place_of(*key));
        }
        sort_by_id(tracks, alike, deeper);
    }
}

/// How many bytes at their starts two IDs have in common.
#[inline]
fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    // Where neighbours differ cannot be predicted, so the usual case takes no loop.
    let in_keys = ((key_of(one, 0) ^ key_of(other, 0)).leading_zeros() / 8) as usize;
    if in_keys < KEY_BYTES {
        return in_keys.min(one.len()).min(other.len());
    }
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}

/// Puts packed tracks in blocks. They come in the order of their vehicles.
struct FileWriter<'a> {
    file: Vec<u8>,
    head: Head,
    /// The open block's tracks, their number of rows, and the last one's vehicle.
    body: Vec<u8>,
    rows: usize,
    last_id: &'a [u8],
}

impl<'a> FileWriter<'a> {
    fn new(head: Head, bytes: usize) -> Self {
        let mut file = Vec::with_capacity(bytes);
        file.extend_from_slice(MAGIC);
        file.push(PACKED_VERSION);
        Self { file, head, body: Vec::new(), rows: 0, last_id: &[] }
    }

    #[inline]
    fn add(&mut self, id: &'a [u8], track: &[u8]) {
        let shared = shared_bytes(id, self.last_id);
        self.body.extend_from_slice(&[shared as u8, (id.len() - shared) as u8]);
        self.body.extend_from_slice(&id[shared..]);
        self.body.extend_from_slice(track);
        let packed_track::Head { count, has_alarms, .. } = packed_track::Head::of(track);
        self.head.has_alarms |= has_alarms;
        (self.rows, self.last_id) = (self.rows + count, id);
        if self.rows >= BLOCK_ROWS {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        Block::put(self.last_id, &mut self.file, |out| {
            self.head.put(out);
            out.append(&mut self.body);
        });
        (self.rows, self.last_id, self.head.has_alarms) = (0, &[], false);
    }

    fn finish(mut self) -> Vec<u8> {
        if self.rows > 0 {
            self.end_block();
        }
        self.file.push(END);
        self.file
    }
}

/// A block whose head has been read.
pub(super) struct PackedDecoder<'a> {
    head: Head,
    rest: &'a [u8],
}

impl<'a> PackedDecoder<'a> {
    /// `None` for a body that does not begin as a packed block's does.
    pub fn new(mut body: &'a [u8]) -> Option<Self> {
        Some(Self { head: Head::take(&mut body)?, rest: body })
    }

    pub fn has_alarms(&self) -> bool {
        self.head.has_alarms
    }

    /// Whether a fix may be at or after an instant.
    pub fn may_reach(&self, from_ms: Millis) -> bool {
        self.head.latest_ms >= from_ms
    }

    /// `None` if the block is damaged.
    pub fn decode(self) -> Option<Tracks> {
        let Self { head, mut rest } = self;
        let mut tracks = Tracks::default();
        // A block ends with the track that fills it.
        tracks.rows.reserve((rest.len() / 4).min(BLOCK_ROWS + BLOCK_ROWS / 8));
        let mut id_before = 0..0;
        while let Some(&[shared, own]) = rest.split_off(..2) {
            let (start, shared) = (tracks.ids.len(), usize::from(shared));
            if shared > id_before.len() {
                return None;
            }
            tracks.ids.extend_from_within(id_before.start..id_before.start + shared);
            tracks.ids.extend_from_slice(rest.split_off(..usize::from(own))?);
            id_before = start..tracks.ids.len();
            check_vehicle(&tracks.ids[start..]).ok()?;
            packed_track::unpack(&mut rest, head.base_ms, &mut tracks.rows)?;
            tracks.ends.push((tracks.ids.len(), tracks.rows.len()));
        }
        let are_valid = tracks.rows.iter().all(|(fix, _)| fix.check_any().is_ok());
        (are_valid && rest.is_empty()).then_some(tracks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_and_shared_starts_are_right_for_ids_of_any_length_with_zeros_in_them() {
        let mut ids = Vec::new();
        for length in 0..=KEY_BYTES + 3 {
            for (filler, odd) in [(0, 0xff), (b'a', 0), (b'a', b'b')] {
                let id =
                    |odd_at| (0..length).map(move |at| if at == odd_at { odd } else { filler });
                ids.extend((0..=length).map(|odd_at| Vec::from_iter(id(odd_at))));
            }
        }
        for one in &ids {
            let (mut bytes, length) = ([0; size_of::<Key>()], one.len().min(KEY_BYTES));
            bytes[..length].copy_from_slice(&one[..length]);
            assert_eq!(key_of(one, 7), Key::from_be_bytes(bytes) | 7);
            for other in &ids {
                let shared = one.iter().zip(other).take_while(|(a, b)| a == b).count();
                assert_eq!(shared_bytes(one, other), shared, "{one:?} and {other:?}");
            }
        }
    }
}
