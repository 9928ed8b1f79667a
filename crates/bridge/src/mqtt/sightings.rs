//! Names a message with alarms as every other bridge on its topic does, without a word between them.
//!
//! Subscribers get a vehicle's messages in the same order. So all can say "the second message with
//! these bytes since the vehicle told this time", if all have had every message since that time, the
//! [anchor](super::anchors). A bridge that may have missed one gives no name, since its count could be another press's.
//! `journal/repeated-alarms.md` has the reasons.

use std::collections::HashMap;
use std::path::Path;

use convoy_core::Millis;
use convoy_formats::body::Parsed;
use xxhash_rust::xxh3::xxh3_64;

use super::TopicOptions;
use super::anchors::{Anchor, Anchors, SKEW_MS};
use super::slots::SlotFile;

/// A vehicle that tells no usable time has the bridge's own clock as its anchor, in steps of this.
const PERIOD_MS: Millis = 10_000;
/// This slot has the hash of the filters, and since when the session has had their messages.
const HEAD: u16 = 0;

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
    /// The hash of the filters. There is none if the broker deals their messages among bridges.
    filters: Option<u64>,
    /// Every message that was published since then is counted, or is yet to come.
    complete_since_ms: Option<Millis>,
    anchors: Anchors,
    latest: HashMap<u16, Sighting>,
    file: SlotFile<3>,
}

impl Sightings {
    /// Its files are named `stem`, with their own extensions.
    pub fn new(topics: &TopicOptions, stem: Option<&Path>) -> Self {
        let is_dealt = topics.wanted().any(|filter| filter.starts_with('$'));
        let filters = xxh3_64(Vec::from_iter(topics.wanted()).join("\0").as_bytes());
        let path = |extension| stem.map(|it| it.with_extension(extension));
        Self {
            filters: (!is_dealt).then_some(filters),
            complete_since_ms: None,
            anchors: Anchors::new(path("anchors")),
            latest: HashMap::new(),
            file: SlotFile::new(path("sightings")),
        }
    }

    /// Whether the broker gives each message to all bridges.
    pub fn are_shared(&self) -> bool {
        self.filters.is_some()
    }

    pub fn connect(&mut self, is_resumed: bool) {
        let slots = self.file.load();
        match slots.split_first() {
            Some((&(HEAD, [filters, since_ms, _]), sightings))
                if is_resumed && Some(filters) == self.filters =>
            {
                self.complete_since_ms = Some(since_ms as Millis);
                for &(slot, [content, anchor, count]) in sightings {
                    let anchor = Anchor(anchor);
                    self.latest.insert(slot, Sighting { content, anchor, count });
                }
                self.anchors.load();
            }
            // This run has had the session so far, and needs no file to go on.
            _ if is_resumed && self.complete_since_ms.is_some() => self.file.clear(),
            _ => {
                self.complete_since_ms = None;
                self.file.clear();
                self.anchors.clear();
            }
        }
    }

    /// The broker has granted the filters.
    pub fn subscribe(&mut self, now_ms: Millis) {
        if let (Some(filters), None) = (self.filters, self.complete_since_ms) {
            let since_ms = now_ms + SKEW_MS;
            self.complete_since_ms = Some(since_ms);
            self.file.store(HEAD, [filters, since_ms as u64, 0]);
        }
    }

    /// Takes every message that is not a retained one.
    pub fn note_times(&mut self, parsed: &Parsed, now_ms: Millis) {
        let Some(since_ms) = self.complete_since_ms else { return };
        for (vehicle, fix, _) in parsed.to_send() {
            self.anchors.note((vehicle, &fix), since_ms, now_ms);
        }
    }

    /// Counts a new message with an alarm of this vehicle, whose times have been noted.
    pub fn name(&mut self, content: u64, vehicle: &[u8], now_ms: Millis) -> Option<u64> {
        let slot = (content as u16).max(HEAD + 1);
        let latest = self.latest.entry(slot).or_default();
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
        self.file.store(slot, latest.words());
        let is_complete = told.is_some() || self.complete_since_ms.is_some_and(|it| it < period_ms);
        is_complete.then(|| xxh3_64(latest.words().map(u64::to_le_bytes).as_flattened()))
    }

    /// It must come before a counted message is acknowledged, or a power cut could hide the next press.
    pub fn sync(&mut self) {
        self.file.sync();
        if self.complete_since_ms.is_some() {
            self.anchors.save();
            self.anchors.open();
        }
    }
}
