//! The late fixes that a shard has kept since its last checkpoint.
//!
//! They never touch the fleet's state. Applying an entry only holds on to its rows, and the next
//! checkpoint sorts them into a file. The leader has decided beforehand which rows may be kept.

use std::ops::Range;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, Millis};
use convoy_history::{Span, cover, encode_late};
use serde::{Deserialize, Serialize};

use crate::base::account::{Account, Charge};

/// Precedes the late fixes in an entry of the log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LateHeader {
    pub received_ms: Millis,
    /// The bound of the latest erasure that the leader has held the rows against. If there has been
    /// another since, the entry is void.
    pub erased_before_ms: Option<Millis>,
    /// Asks for a checkpoint after the next slice, to make room for more.
    pub wants_room: bool,
}

/// The rows of one entry of the log.
#[derive(Clone)]
pub struct Entry {
    received_ms: Millis,
    /// As a [`FixBatch`] has them.
    pub rows: Bytes,
    has_alarms: bool,
}

/// About what an entry takes besides its rows.
const ENTRY_BYTES: usize = size_of::<Entry>() + size_of::<Charged>();

struct Charged {
    rows: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.rows
    }
}

impl Entry {
    /// Copies the rows, which may be a small part of a large buffer. Their bytes are charged for as long as
    /// anything holds them. The charge that it returns counts them as unentered.
    pub fn new(received_ms: Millis, rows: &[u8], account: &Account) -> (Self, Charge) {
        let (mut count, mut has_alarms) = (0, false);
        for (_, fix) in FixBatch::rows_of(rows) {
            count += 1;
            has_alarms |= !fix.alarms.is_empty();
        }
        let _charge = account.late_bytes.charge(rows.len() + ENTRY_BYTES);
        let rows = Bytes::from_owner(Charged { rows: rows.to_vec(), _charge });
        (Self { received_ms, rows, has_alarms }, account.unentered_rows.charge(count))
    }

    fn rows(&self) -> impl Iterator<Item = (&[u8], Fix, Millis)> {
        FixBatch::rows_of(&self.rows).map(|(id, fix)| (id, fix, self.received_ms))
    }
}

#[derive(Clone, Default)]
pub struct Unfiled {
    entries: Vec<Entry>,
    span: Option<Span>,
    bytes: usize,
    wants_room: bool,
}

impl Unfiled {
    pub fn push(&mut self, entry: Entry, wants_room: bool) {
        let at_ms = entry.received_ms;
        self.span = cover(self.span.into_iter().chain([(at_ms, at_ms)]));
        self.bytes += entry.rows.len() + ENTRY_BYTES;
        self.wants_room |= wants_room;
        self.entries.push(entry);
    }

    pub fn span(&self) -> Option<Span> {
        self.span
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn wants_room(&self) -> bool {
        self.wants_room
    }

    /// The file of the wanted vehicles' fixes that were received in a window.
    pub fn encode(&self, window: &Range<Millis>, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<u8> {
        let batches = Vec::from_iter(self.entries_in(window).map(|it| (it.received_ms, &*it.rows)));
        encode_late(&batches, is_wanted)
    }

    /// The fixes that were received in a window, with their vehicles and `received` times.
    pub fn rows_in(&self, window: &Range<Millis>) -> impl Iterator<Item = (&[u8], Fix, Millis)> {
        self.entries_in(window).flat_map(Entry::rows)
    }

    /// Those of them that have alarms. It does not read a backlog that has none.
    pub fn alarms_in(&self, window: &Range<Millis>) -> impl Iterator<Item = (&[u8], Fix, Millis)> {
        let rows = self.entries_in(window).filter(|it| it.has_alarms).flat_map(Entry::rows);
        rows.filter(|(_, fix, _)| !fix.alarms.is_empty())
    }

    fn entries_in(&self, window: &Range<Millis>) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|it| window.contains(&it.received_ms))
    }
}
