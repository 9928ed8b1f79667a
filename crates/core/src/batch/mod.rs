//! Many fixes in one buffer: the form that they have between readers, nodes and the log.
//!
//! A row is the vehicle ID's length (1 byte), the ID, and then, little-endian: the time (6 bytes),
//! flags (1), lat (4) and lon (4), and speed (2), heading (2) and alarms (8)
//! where the flags say so. A poor accuracy takes the place of the alarms.

mod winners;

use serde::{Deserialize, Serialize};

use crate::{Alarms, Fix, Invalid, Millis, Point, VEHICLE_BYTES_MAX, check_vehicle};

const HAS_SPEED: u8 = 1;
const HAS_HEADING: u8 = 2;
const HAS_ALARMS: u8 = 4;
const FIXED_BYTES: usize = 15;
const FIX_BYTES_MAX: usize = FIXED_BYTES + 12;
const ROW_BYTES_MAX: usize = 1 + VEHICLE_BYTES_MAX + FIX_BYTES_MAX;
/// Nearly every ID fits, a tenant's UUID too.
const USUAL_VEHICLE_BYTES: usize = 64;
/// Nearly every row fits. To copy so much and cut it back is cheaper than a copy of any length.
const USUAL_ROW_BYTES: usize = 64;

/// Fixes with their vehicles, every one of which has passed [`Fix::check`]. A sender's batch, and
/// one of kept rows, may also have [unplaced](Fix::unplaced) alarms.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FixBatch {
    bytes: Vec<u8>,
    summary: BatchSummary,
}

/// What a batch knows of its rows. It may travel with them, so that they need not be read again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSummary {
    len: usize,
    span_ms: Option<(Millis, Millis)>,
    has_alarms: bool,
    has_accuracies: bool,
}

impl BatchSummary {
    /// Adds that of further rows.
    pub fn add(&mut self, other: Self) {
        self.has_alarms |= other.has_alarms;
        self.has_accuracies |= other.has_accuracies;
        other.span_ms.inspect(|&span_ms| self.count(other.len, span_ms));
    }

    #[inline]
    fn count(&mut self, rows: usize, (first_ms, last_ms): (Millis, Millis)) {
        let known = self.span_ms.unwrap_or((first_ms, last_ms));
        self.span_ms = Some((known.0.min(first_ms), known.1.max(last_ms)));
        self.len += rows;
    }

    #[inline(always)]
    fn note_extras(&mut self, fix: &Fix) {
        if fix.alarms.bits() != 0 {
            self.has_alarms |= !fix.alarms.is_empty();
            self.has_accuracies |= fix.alarms.is_empty();
        }
    }

    #[inline(always)]
    fn note(&mut self, fix: &Fix) {
        self.count(1, (fix.time_ms, fix.time_ms));
        self.note_extras(fix);
    }
}

/// Fixes with the time at which each was received.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReceivedBatch {
    pub fixes: FixBatch,
    /// One entry for each fix.
    pub received_ms: Vec<Millis>,
}

/// Bytes that are not a batch.
#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    #[error("row {0} is cut short or has unknown flags")]
    Malformed(usize),
    #[error("row {0}: {1}")]
    Invalid(usize, Invalid),
}

impl FixBatch {
    pub fn len(&self) -> usize {
        self.summary.len
    }

    pub fn is_empty(&self) -> bool {
        self.summary.len == 0
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The bytes that it holds, used or not.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.summary = BatchSummary::default();
    }

    /// The earliest and the latest time of its fixes.
    pub fn span_ms(&self) -> Option<(Millis, Millis)> {
        self.summary.span_ms
    }

    pub fn has_alarms(&self) -> bool {
        self.summary.has_alarms
    }

    pub fn summary(&self) -> BatchSummary {
        self.summary
    }

    /// Leaves the rows as readers of the binary export know them.
    pub fn forget_accuracies(&mut self) {
        if self.summary.has_accuracies {
            for (vehicle, mut fix) in std::mem::take(self).iter() {
                fix.alarms = if fix.alarms.is_empty() { Alarms::NONE } else { fix.alarms };
                self.write_row(vehicle, &fix);
            }
        }
    }

    /// Gives each row that has alarms those that `change` makes of its place, vehicle and fix.
    pub fn change_alarms(&mut self, mut change: impl FnMut(usize, &[u8], &Fix) -> Alarms) {
        let mut end = 0;
        for place in 0..if self.summary.has_alarms { self.summary.len } else { 0 } {
            let mut rest = &self.bytes[end..];
            let (vehicle, fix) = Self::read_row(&mut rest).expect("it has so many rows");
            end = self.bytes.len() - rest.len();
            if !fix.alarms.is_empty() {
                let changed = change(place, vehicle, &fix);
                assert!(!changed.is_empty(), "a row keeps its length");
                let bytes = changed.bits().to_le_bytes();
                self.bytes[end - bytes.len()..end].copy_from_slice(&bytes);
            }
        }
    }

    /// Checks a fix and adds it.
    #[inline(always)]
    pub fn push(&mut self, vehicle: &[u8], fix: &Fix) -> Result<(), Invalid> {
        check_vehicle(vehicle)?;
        fix.check()?;
        self.write_row(vehicle, fix);
        Ok(())
    }

    /// The same, where it may be an [unplaced](Fix::unplaced) alarm.
    #[inline(always)]
    pub fn push_any(&mut self, vehicle: &[u8], fix: &Fix) -> Result<(), Invalid> {
        check_vehicle(vehicle).and(fix.check_any()).map(|()| self.write_row(vehicle, fix))
    }

    #[inline(always)]
    fn write_row(&mut self, vehicle: &[u8], fix: &Fix) {
        self.bytes.push(vehicle.len() as u8);
        match vehicle.len() {
            8..=24 => extend_by_words(&mut self.bytes, vehicle),
            _ => self.bytes.extend_from_slice(vehicle),
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; FIX_BYTES_MAX]);
        let length = write_fix(fix, self.bytes.last_chunk_mut().expect("it was just added"));
        self.bytes.truncate(start + length);
        self.summary.note(fix);
    }

    /// Adds fixes up to the first that [`Self::push`] would refuse, and gives their count. Each comes with
    /// a text that starts with its ID, and the ID's length. The ID is checked and copied with what follows
    /// it there, which takes no branch on that length.
    #[inline(always)]
    pub fn extend_from_texts<'a>(
        &mut self,
        rows: impl ExactSizeIterator<Item = (&'a [u8], usize, &'a Fix)>,
    ) -> usize {
        let (mut end, room_bytes) =
            (self.bytes.len(), rows.len() * USUAL_ROW_BYTES + ROW_BYTES_MAX);
        let (mut count, mut first_ms, mut last_ms) = (0, Millis::MAX, Millis::MIN);
        for (text, id_bytes, fix) in rows {
            if self.bytes.len() < end + ROW_BYTES_MAX {
                self.bytes.resize(end + room_bytes, 0);
            }
            let row = &mut self.bytes[end..end + ROW_BYTES_MAX];
            if let Some(usual) = text.first_chunk::<USUAL_VEHICLE_BYTES>()
                && (1..=USUAL_VEHICLE_BYTES).contains(&id_bytes)
                && usual.is_ascii()
            {
                row[1..][..USUAL_VEHICLE_BYTES].copy_from_slice(usual);
            } else if !copy_unusual_vehicle(&text[..id_bytes], &mut row[1..]) {
                break;
            }
            if fix.check().is_err() {
                break;
            }
            row[0] = id_bytes as u8;
            let behind = row[1 + id_bytes..].first_chunk_mut().expect("no row is longer");
            end += 1 + id_bytes + write_fix(fix, behind);
            (count, first_ms, last_ms) =
                (count + 1, first_ms.min(fix.time_ms), last_ms.max(fix.time_ms));
            self.summary.note_extras(fix);
        }
        self.bytes.truncate(end);
        if count > 0 {
            self.summary.count(count, (first_ms, last_ms));
        }
        count
    }

    pub fn append(&mut self, other: &Self) {
        self.bytes.extend_from_slice(&other.bytes);
        self.summary.add(other.summary);
    }

    /// Each fix with its vehicle's ID, which is UTF-8.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Fix)> {
        Self::rows_of(&self.bytes)
    }

    /// [`Self::iter`] for bytes that are known to be a batch.
    #[inline]
    pub fn rows_of(mut bytes: &[u8]) -> impl Iterator<Item = (&[u8], Fix)> {
        std::iter::from_fn(move || Self::read_row(&mut bytes))
    }

    /// Deals the fixes out to `count` batches, keeping their order.
    pub fn split(&self, count: usize, mut choose: impl FnMut(&[u8]) -> usize) -> Vec<Self> {
        // The parts may be of any sizes, so those are found first.
        let mut sizes = vec![(0, BatchSummary::default()); count];
        let (mut rows, mut rest) = (Vec::with_capacity(self.len()), self.as_bytes());
        let mut left = rest.len();
        while let Some((vehicle, fix)) = Self::read_row(&mut rest) {
            let (part, length) = (choose(vehicle), left - rest.len());
            let (bytes, summary) = &mut sizes[part];
            *bytes += length;
            summary.note(&fix);
            rows.push((part as u32, length as u32));
            left = rest.len();
        }

        let with_room = |(bytes, summary): (usize, BatchSummary)| {
            let capacity = if bytes == 0 { 0 } else { bytes + USUAL_ROW_BYTES };
            Self { bytes: Vec::with_capacity(capacity), summary }
        };
        let (mut parts, mut rest) =
            (Vec::from_iter(sizes.into_iter().map(with_room)), self.as_bytes());
        for (part, length) in rows {
            parts[part as usize].copy_row(rest, length as usize);
            rest = &rest[length as usize..];
        }
        parts
    }

    /// Adds the bytes of the row with which some bytes of another batch start.
    #[inline(always)]
    fn copy_row(&mut self, from: &[u8], length: usize) {
        let end = self.bytes.len() + length;
        match from.first_chunk::<USUAL_ROW_BYTES>().filter(|_| length <= USUAL_ROW_BYTES) {
            Some(usual) => self.bytes.extend_from_slice(usual),
            None => extend_by_any(&mut self.bytes, &from[..length]),
        }
        self.bytes.truncate(end);
    }

    /// The fixes whose places are marked.
    pub fn select(&self, is_chosen: &[bool]) -> Self {
        let (mut chosen, mut rest) = (Self::default(), self.as_bytes());
        let rows = is_chosen.iter().filter(|it| **it).count();
        chosen.reserve(rows * (self.bytes.len() / self.len().max(1) + 1));
        for &is_chosen in is_chosen {
            let row = rest;
            let Some((_, fix)) = Self::read_row(&mut rest) else { break };
            if is_chosen {
                chosen.copy_row(row, row.len() - rest.len());
                chosen.summary.note(&fix);
            }
        }
        chosen
    }

    /// Puts a batch together again from its bytes and its summary, without a look at the rows.
    pub fn from_parts(bytes: Vec<u8>, summary: BatchSummary) -> Self {
        let batch = Self { bytes, summary };
        debug_assert_eq!(Self::from_bytes(batch.bytes.clone()).ok().as_ref(), Some(&batch));
        batch
    }

    /// Reads back what [`Self::as_bytes`] gave, checking every row.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, BatchError> {
        let (mut rest, mut batch) = (bytes.as_slice(), Self::default());
        while !rest.is_empty() {
            let len = batch.summary.len;
            let (vehicle, fix) = Self::read_row(&mut rest).ok_or(BatchError::Malformed(len))?;
            check_vehicle(vehicle)
                .and(fix.check_any())
                .map_err(|why| BatchError::Invalid(len, why))?;
            batch.summary.note(&fix);
        }
        Ok(Self { bytes, ..batch })
    }

    /// Takes one row, unchecked, off the front of `rest`; `None` if no whole row is there.
    #[inline(always)]
    pub fn read_row<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], Fix)> {
        let (&length, tail) = rest.split_first()?;
        let (vehicle, tail) = tail.split_at_checked(usize::from(length))?;
        let (fixed, mut tail) = tail.split_first_chunk::<FIXED_BYTES>()?;
        let time_ms = i64::from_le_bytes(*fixed.first_chunk()?) & ((1 << 48) - 1);
        let lat_e7 = i32::from_le_bytes(*fixed[7..].first_chunk()?);
        let lon_e7 = i32::from_le_bytes(*fixed.last_chunk()?);
        let mut fix = Fix::new(time_ms, Point { lat_e7, lon_e7 });
        let flags = fixed[6];
        if flags > HAS_SPEED | HAS_HEADING | HAS_ALARMS {
            return None;
        }
        for (flag, extra) in [(HAS_SPEED, &mut fix.speed_cms), (HAS_HEADING, &mut fix.heading_cdeg)]
        {
            if flags & flag != 0 {
                let (value, after) = tail.split_first_chunk()?;
                (*extra, tail) = (Some(u16::from_le_bytes(*value)), after);
            }
        }
        if flags & HAS_ALARMS != 0 {
            let (bits, after) = tail.split_first_chunk()?;
            (fix.alarms, tail) = (Alarms::from_bits(u64::from_le_bytes(*bits))?, after);
        }
        *rest = tail;
        Some((vehicle, fix))
    }
}

/// Writes what follows a row's ID, and gives its length.
#[inline(always)]
fn write_fix(fix: &Fix, to: &mut [u8; FIX_BYTES_MAX]) -> usize {
    to[..8].copy_from_slice(&fix.time_ms.to_le_bytes());
    to[7..11].copy_from_slice(&fix.point.lat_e7.to_le_bytes());
    to[11..15].copy_from_slice(&fix.point.lon_e7.to_le_bytes());
    let (mut flags, mut length) = (0, FIXED_BYTES);
    for (flag, extra) in [(HAS_SPEED, fix.speed_cms), (HAS_HEADING, fix.heading_cdeg)] {
        if let Some(value) = extra {
            to[length..][..2].copy_from_slice(&value.to_le_bytes());
            (flags, length) = (flags | flag, length + 2);
        }
    }
    if fix.alarms.bits() != 0 {
        to[length..][..8].copy_from_slice(&fix.alarms.bits().to_le_bytes());
        (flags, length) = (flags | HAS_ALARMS, length + 8);
    }
    to[6] = flags;
    length
}

/// It stands apart, or the compiler would join it and a copy of a fixed length into one call.
#[cold]
#[inline(never)]
fn extend_by_any(bytes: &mut Vec<u8>, source: &[u8]) {
    bytes.extend_from_slice(source);
}

#[cold]
fn copy_unusual_vehicle(vehicle: &[u8], to: &mut [u8]) -> bool {
    check_vehicle(vehicle).map(|()| to[..vehicle.len()].copy_from_slice(vehicle)).is_ok()
}

/// Appends 8 to 24 bytes as three words that may overlap, which takes no branch on their number.
#[inline(always)]
fn extend_by_words(bytes: &mut Vec<u8>, source: &[u8]) {
    let (start, last) = (bytes.len(), source.len() - 8);
    bytes.extend_from_slice(&[0; 24]);
    let target = &mut bytes[start..][..source.len()];
    for at in [0, last / 2, last] {
        target[at..at + 8].copy_from_slice(&source[at..at + 8]);
    }
    bytes.truncate(start + source.len());
}

impl ReceivedBatch {
    /// Checks a fix, or an [unplaced](Fix::unplaced) alarm, and adds it.
    #[inline(always)]
    pub fn push(&mut self, vehicle: &[u8], fix: &Fix, received_ms: Millis) -> Result<(), Invalid> {
        self.fixes.push_any(vehicle, fix)?;
        self.received_ms.push(received_ms);
        Ok(())
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Fix, Millis)> {
        let rows = self.fixes.iter().zip(&self.received_ms);
        rows.map(|((vehicle, fix), &received_ms)| (vehicle, fix, received_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_every_length_are_written_and_dealt_whole() {
        let rows = Vec::from_iter((1..=128_u8).flat_map(|length| {
            let fix = Fix::new(length.into(), Point { lat_e7: -1, lon_e7: length.into() });
            let full =
                Fix { speed_cms: Some(1), heading_cdeg: Some(2), alarms: Alarms::SOS, ..fix };
            [fix, full].map(|fix| (Vec::from_iter(0..length), fix))
        }));
        let owned = |it: &FixBatch| Vec::from_iter(it.iter().map(|(id, fix)| (id.to_vec(), fix)));
        let mut batch = FixBatch::default();
        rows.iter().for_each(|(id, fix)| batch.push(id, fix).unwrap());
        assert_eq!(owned(&batch), rows);
        for (at, part) in batch.split(3, |id| id.len() % 3).iter().enumerate() {
            let is_own = |row: &(Vec<u8>, Fix)| row.0.len() % 3 == at;
            assert_eq!(owned(part), Vec::from_iter(rows.iter().filter(|it| is_own(it)).cloned()));
            assert_eq!(*part, batch.select(&Vec::from_iter(rows.iter().map(is_own))));
            assert_eq!(*part, FixBatch::from_bytes(part.as_bytes().into()).unwrap());
        }
    }
}
