//! What was sent, and everything that was said about it, in 16 bytes a fix.
//!
//! A fix is kept as two hashes, filed under its slice: 64 bits of its vehicle and time, and 32 of
//! its content. So each fix is checked by itself, and half an hour of the full load takes 7 GB.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use convoy_core::{Fix, Slice};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A set of the things below, over all the times that a fix was sent.
pub type Fate = u8;
pub const SAVED: Fate = 1;
/// `invalid`, or `late` at a time when a saved fix must still be recognised.
pub const NEVER_SAVED: Fate = 2;
pub const CONFLICT: Fate = 4;
/// `retry`, or no answer.
pub const UNSURE: Fate = 8;
/// It was sent before its slice was seen to be published.
pub const SENT_IN_TIME: Fate = 16;
pub const KEPT: Fate = 32;

#[derive(Debug)]
pub struct Entry {
    pub key: u64,
    pub content: u32,
    pub fate: Fate,
    /// Milliseconds into the slice, saturating. It helps to find the fix in logs.
    pub offset_ms: u16,
    pub exported: AtomicBool,
}

pub fn fingerprint(vehicle: &[u8], fix: &Fix) -> (u64, u32) {
    let optional = |value: Option<u16>| value.map_or(-1, i32::from);
    let Fix { time_ms, point, speed_cms, heading_cdeg, alarms } = *fix;
    let content = [point.lat_e7, point.lon_e7, optional(speed_cms), optional(heading_cdeg)];
    let content =
        xxh3_64_with_seed(content.map(i32::to_le_bytes).as_flattened(), alarms.bare().bits());
    (xxh3_64_with_seed(vehicle, xxh3_64(&time_ms.to_le_bytes())), content as u32)
}

#[derive(Default)]
pub struct Ledger {
    pub slices: BTreeMap<Slice, Vec<Entry>>,
}

impl Ledger {
    pub fn add(&mut self, slice_ms: i64, vehicle: &[u8], fix: &Fix, fate: Fate) {
        let (key, content) = fingerprint(vehicle, fix);
        let offset_ms = fix.time_ms.rem_euclid(slice_ms).try_into().unwrap_or(u16::MAX);
        let entry = Entry { key, content, fate, offset_ms, exported: false.into() };
        self.slices.entry(fix.time_ms.div_euclid(slice_ms)).or_default().push(entry);
    }

    /// Sorts each slice, and merges the entries of a fix that was sent several times.
    pub fn close(&mut self) {
        self.slices.par_iter_mut().for_each(|(_, entries)| {
            entries.sort_unstable_by_key(|entry| (entry.key, entry.content));
            entries.dedup_by(|next, kept| {
                let same = (next.key, next.content) == (kept.key, kept.content);
                kept.fate |= if same { next.fate } else { 0 };
                same
            });
            entries.shrink_to_fit();
        });
    }

    /// The versions of one vehicle's fix at one time. The ledger must be closed.
    pub fn versions(&self, slice: Slice, key: u64) -> &[Entry] {
        let entries = self.slices.get(&slice).map_or(&[][..], Vec::as_slice);
        let from = &entries[entries.partition_point(|entry| entry.key < key)..];
        &from[..from.iter().take_while(|entry| entry.key == key).count()]
    }
}
