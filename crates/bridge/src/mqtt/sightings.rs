//! Names a message with alarms as every other bridge on its topic does, without a word between them.
//!
//! Subscribers get a vehicle's messages in the same order. So all can say "the second message with
//! these bytes since the vehicle told this time", if all have had every message since that time, the
//! [anchor](super::anchors). A bridge that may have missed one gives no name, since its count could be another press's.
//! A broker drops messages for an absent bridge without a word, so each connection counts anew.
//! `journal/repeated-alarms.md` has the reasons.

use std::collections::HashMap;

use convoy_core::Millis;
use convoy_formats::body::Parsed;
use xxhash_rust::xxh3::xxh3_64;

use super::TopicOptions;
use super::anchors::{Anchor, Anchors, SKEW_MS};

/// A vehicle that tells no usable time has the bridge's own clock as its anchor, in steps of this.
const PERIOD_MS: Millis = 10_000;

/// The latest message with some bytes. Those of other bytes may take its slot.
#[derive(Clone, Copy, Default)]
struct Sighting {
    content: u64,
    anchor: Anchor,
    /// How many came before it since the anchor.
    count: u64,
}

impl Sighting {
    fn words(self) -> [u64; 3] {
        [self.content, self.anchor.0, self.count]
    }
}

pub(crate) struct Sightings {
    /// Whether the broker gives each message to all bridges, and does not deal them out.
    are_shared: bool,
    /// Every message that was published since then is counted, or is yet to come.
    complete_since_ms: Option<Millis>,
    anchors: Anchors,
    latest: HashMap<u16, Sighting>,
}

impl Sightings {
    pub fn new(topics: &TopicOptions) -> Self {
        let are_shared = !topics.wanted().any(|filter| filter.starts_with('$'));
        let (complete_since_ms, anchors, latest) = Default::default();
        Self { are_shared, complete_since_ms, anchors, latest }
    }

    pub fn connect(&mut self) {
        (self.complete_since_ms, self.anchors) = Default::default();
    }

    /// The broker has granted the filters.
    pub fn subscribe(&mut self, now_ms: Millis) {
        self.complete_since_ms = self.are_shared.then_some(now_ms + SKEW_MS);
    }

    /// Takes every message that is not a retained one.
    pub fn note_times(&mut self, parsed: &Parsed, now_ms: Millis) {
        let Some(since_ms) = self.complete_since_ms else { return };
        for (vehicle, fix, _) in parsed.to_send() {
            self.anchors.note(vehicle, fix.time_ms, since_ms, now_ms);
        }
    }

    /// Counts a new message with an alarm of this vehicle, whose times have been noted.
    pub fn name(&mut self, content: u64, vehicle: &[u8], now_ms: Millis) -> Option<u64> {
        let latest = self.latest.entry(content as u16).or_default();
        // A slot's anchors only rise, so that no name is given twice.
        let counted_from = |anchor| match anchor > latest.anchor {
            true => Some(Sighting { content, anchor, count: 0 }),
            false => ((content, anchor) == (latest.content, latest.anchor))
                .then_some(Sighting { count: latest.count + 1, ..*latest }),
        };
        let period_ms = now_ms - now_ms.rem_euclid(PERIOD_MS);
        let told = self.anchors.get(vehicle).and_then(counted_from);
        // A period goes by its last instant, so no time within it can start the count again.
        *latest = told.or_else(|| counted_from(Anchor::at(period_ms + PERIOD_MS - 1)))?;
        let is_complete = told.is_some() || self.complete_since_ms.is_some_and(|it| it < period_ms);
        is_complete.then(|| xxh3_64(latest.words().map(u64::to_le_bytes).as_flattened()))
    }
}
