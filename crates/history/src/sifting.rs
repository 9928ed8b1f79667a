//! What a shard remembers of its late repeats, for when retention has deleted what they repeat.
//!
//! No late file is changed. The repeats are listed in files of their own, which an export consults
//! only for fixes whose first copy may have expired. `journal/expired-repeats.md` gives the reasons.

use std::collections::BTreeMap;

use convoy_core::{Fix, Millis, Vehicle};
use convoy_formats::archive;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Kind, Segment, cover};

/// How far a shard's late fixes have been searched for repeats. Both instants go by `received`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sifting {
    /// The repeats from before this are listed.
    until_ms: Option<Millis>,
    /// What came before this was kept by a release that did not sift, and has had no chance.
    spared_before_ms: Option<Millis>,
}

impl Sifting {
    /// That of a catalog from release 0.6.1 or earlier. It spares everything until its first step.
    pub const NOT_BEGUN: Self = Self { until_ms: None, spared_before_ms: Some(Millis::MAX) };

    pub fn until_ms(&self) -> Millis {
        self.until_ms.unwrap_or(Millis::MIN)
    }

    /// A fix that was received from here on is taken for a repeat, once its first copy may have expired.
    pub fn doubted_from_ms(&self) -> Millis {
        self.until_ms.max(self.spared_before_ms).unwrap_or(Millis::MIN)
    }

    /// After a step, which was taken at `now_ms`.
    pub fn advanced(self, until_ms: Millis, now_ms: Millis) -> Self {
        let spared_before_ms = self.spared_before_ms.map(|it| it.min(now_ms));
        Self { until_ms: Some(until_ms), spared_before_ms }
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_earlier_release_kept_is_never_doubted() {
        let steps = [(10, 100), (50, 110), (120, 130)];
        let doubted = |mut sifting: Sifting| {
            steps.map(|(until_ms, now_ms)| {
                sifting = sifting.advanced(until_ms, now_ms);
                sifting.doubted_from_ms()
            })
        };
        assert_eq!(Sifting::NOT_BEGUN.doubted_from_ms(), Millis::MAX);
        assert_eq!(doubted(Sifting::NOT_BEGUN), [100, 100, 120]);
        assert_eq!(doubted(Sifting::default()), [10, 50, 120]);
    }
}
