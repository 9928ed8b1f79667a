//! The late fixes that a shard has kept since its last checkpoint.
//!
//! They never touch the fleet's state. Applying an entry only holds on to its rows, and the next
//! checkpoint sorts them into a file. The leader has decided beforehand which rows may be kept.

use std::ops::Range;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, Millis};
use convoy_history::{Span, cover, encode_late};
use serde::{Deserialize, Serialize};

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

#[derive(Clone, Default)]
pub struct Unfiled {
    /// Each entry's `received` time, and its rows as a [`FixBatch`] has them.
    entries: Vec<(Millis, Bytes)>,
    span: Option<Span>,
    bytes: usize,
    wants_room: bool,
}

impl Unfiled {
    pub fn push(&mut self, header: LateHeader, rows: Bytes) {
        let at_ms = header.received_ms;
        self.span = cover(self.span.into_iter().chain([(at_ms, at_ms)]));
        self.bytes += rows.len() + size_of::<(Millis, Bytes)>();
        self.wants_room |= header.wants_room;
        self.entries.push((at_ms, rows));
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

    /// The file of all its fixes.
    pub fn encode(&self) -> Vec<u8> {
        encode_late(self.rows_in(&(Millis::MIN..Millis::MAX)))
    }

    /// The fixes that were received in a window, with their vehicles and `received` times.
    pub fn rows_in(&self, window: &Range<Millis>) -> impl Iterator<Item = (&[u8], Fix, Millis)> {
        let entries = self.entries.iter().filter(|(at_ms, _)| window.contains(at_ms));
        entries.flat_map(|(at_ms, rows)| FixBatch::rows_of(rows).map(|(id, fix)| (id, fix, *at_ms)))
    }
}
