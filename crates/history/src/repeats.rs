//! What a shard remembers of its late repeats, for when retention has deleted what they repeat.
//!
//! No late file is changed. The repeats are listed in files of their own, which an export consults
//! only for fixes whose first copy may have expired. `journal/expired-repeats.md` gives the reasons.

use convoy_core::{Fix, Millis, Vehicle};
use convoy_formats::archive::FileEncoder;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Kind, Segment, cover};

/// Late fixes that repeat others, each with its own `received` time.
#[derive(Default)]
pub struct Repeats {
    rows: Vec<(Vehicle, Fix, Millis)>,
    long_id_bytes: usize,
}

impl Repeats {
    pub(crate) fn push(&mut self, vehicle: &Vehicle, (fix, received_ms): (Fix, Millis)) {
        self.rows.push((vehicle.clone(), fix, received_ms));
        self.long_id_bytes += if vehicle.is_heap_allocated() { vehicle.len() } else { 0 };
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + self.long_id_bytes
    }

    /// Their file and its description, if there are any.
    pub fn into_file(mut self, born: u64) -> Option<(Vec<u8>, Segment)> {
        let span_ms = cover(self.rows.iter().map(|row| (row.2, row.2)))?;
        self.rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let mut encoder = FileEncoder::default();
        for own in self.rows.chunk_by(|a, b| a.0 == b.0) {
            encoder.push(own[0].0.as_bytes(), &Vec::from_iter(own.iter().map(|it| (it.1, it.2))));
        }
        let file = encoder.finish();
        let (name, size) = (format!("late-repeats-{born}"), (file.len() as u64, xxh3_64(&file)));
        Some((file, Segment::of_log(Kind::Repeats, &name, size, span_ms, born)))
    }
}
