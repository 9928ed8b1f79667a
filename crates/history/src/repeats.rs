//! What a shard remembers of its late repeats, for when retention has deleted what they repeat.
//!
//! No late file is changed. The repeats are listed in files of their own, which an export consults
//! only for fixes whose first copy may have expired. `journal/expired-repeats.md` gives the reasons.

use std::collections::BTreeMap;

use convoy_core::{Fix, Millis, Vehicle};
use convoy_formats::archive;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Kind, Segment, cover};

/// Late fixes that repeat others, each with its own `received` time.
#[derive(Default)]
pub struct Repeats(BTreeMap<Vehicle, Vec<(Fix, Millis)>>);

impl Repeats {
    pub(crate) fn push(&mut self, vehicle: &Vehicle, row: (Fix, Millis)) {
        self.0.entry(vehicle.clone()).or_default().push(row);
    }

    pub fn count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Their file and its description, if there are any.
    pub fn into_file(mut self, born: u64) -> Option<(Vec<u8>, Segment)> {
        let span_ms = cover(self.0.values().flatten().map(|row| (row.1, row.1)))?;
        for track in self.0.values_mut() {
            track.sort_by_key(|(fix, received_ms)| (fix.time_ms, fix.point, *received_ms));
        }
        let file = archive::encode(self.0.iter().map(|(id, track)| (id.as_bytes(), &track[..])));
        let (name, size) = (format!("late-repeats-{born}"), (file.len() as u64, xxh3_64(&file)));
        Some((file, Segment::of_log(Kind::Repeats, &name, size, span_ms, born)))
    }
}
