//! Names a message with alarms as every other bridge on its topic does, without a word between them.
//!
//! Subscribers get a vehicle's messages in the same order. So all can say "the second message with
//! these bytes since the vehicle told this time", if all have had every message since that time, the
//! *anchor*. A bridge that may have missed one gives no name, since its count could be another press's.
//! `journal/repeated-alarms.md` has the reasons.

use std::collections::HashMap;
use std::path::PathBuf;

use convoy_core::{Fix, Millis, vehicle_hash};
use convoy_formats::body::Parsed;
use xxhash_rust::xxh3::xxh3_64;

use super::TopicOptions;
use super::slots::SlotFile;

/// How far a tracker's clock may be ahead of the bridge's, and still give anchors.
const SKEW_MS: Millis = 2_000;
/// A vehicle that tells no usable time has the bridge's own clock as its anchor, in steps of this.
const PERIOD_MS: Millis = 10_000;
/// For so long after connecting, a message may be from the bridge's absence. Later it trusts only what
/// this connection has seen, in case a bridge with another spool has had the session meanwhile.
const CATCHING_UP_MS: Millis = 120_000;
/// Vehicles that share a place borrow each other's times, which at worst sets two bridges apart.
const VEHICLE_PLACES: usize = 1 << 20;
/// This slot has the hash of the filters, and since when the session has had their messages.
const HEAD: u16 = 0;

/// The latest message with some bytes. Those of other bytes may take its slot.
#[derive(Clone, Copy, Default)]
struct Sighting {
    content: u64,
    anchor_ms: Millis,
    /// How many came before it since the anchor.
    count: u64,
}

impl Sighting {
    fn words(self) -> [u64; 3] {
        [self.content, self.anchor_ms as u64, self.count]
    }
}

pub(crate) struct Sightings {
    /// The hash of the filters. There is none if the broker deals their messages among bridges.
    filters: Option<u64>,
    /// Every message that was published since then is counted, or is yet to come.
    complete_since_ms: Option<Millis>,
    connected_ms: Millis,
    /// The last credible time that each vehicle has told.
    told_ms: Vec<Millis>,
    latest: HashMap<u16, Sighting>,
    file: SlotFile<3>,
}

fn place(vehicle: &[u8]) -> usize {
    vehicle_hash(vehicle) as usize % VEHICLE_PLACES
}

impl Sightings {
    pub fn new(topics: &TopicOptions, path: Option<PathBuf>) -> Self {
        let is_dealt = topics.wanted().any(|filter| filter.starts_with('$'));
        let filters = xxh3_64(Vec::from_iter(topics.wanted()).join("\0").as_bytes());
        Self {
            filters: (!is_dealt).then_some(filters),
            complete_since_ms: None,
            connected_ms: 0,
            told_ms: vec![0; VEHICLE_PLACES],
            latest: HashMap::new(),
            file: SlotFile::new(path),
        }
    }

    pub fn connect(&mut self, is_resumed: bool, now_ms: Millis) {
        (self.complete_since_ms, self.connected_ms) = (None, now_ms);
        let slots = self.file.load();
        match slots.split_first() {
            Some((&(HEAD, [filters, since_ms, _]), sightings))
                if is_resumed && Some(filters) == self.filters =>
            {
                self.complete_since_ms = Some(since_ms as Millis);
                for &(slot, [content, anchor_ms, count]) in sightings {
                    let anchor_ms = anchor_ms as Millis;
                    self.latest.insert(slot, Sighting { content, anchor_ms, count });
                }
            }
            _ => self.file.clear(),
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
        for (vehicle, fix, _) in parsed.to_send() {
            if Fix::is_credible(fix.time_ms, now_ms + SKEW_MS) {
                self.told_ms[place(vehicle)] = fix.time_ms;
            }
        }
    }

    /// Counts a new message with an alarm of this vehicle, whose times have been noted.
    pub fn name(&mut self, content: u64, vehicle: &[u8], now_ms: Millis) -> Option<u64> {
        let mut since_ms = self.complete_since_ms.unwrap_or(Millis::MAX);
        if now_ms - self.connected_ms > CATCHING_UP_MS {
            since_ms = since_ms.max(self.connected_ms);
        }
        let told_ms = self.told_ms[place(vehicle)];
        let period_ms = now_ms - now_ms.rem_euclid(PERIOD_MS);
        // A period goes by its last instant, so no time within it can start the count again.
        let (counted_from_ms, anchor_ms) = match told_ms > since_ms {
            true => (told_ms, told_ms),
            false => (period_ms, period_ms + PERIOD_MS - 1),
        };

        let slot = (content as u16).max(HEAD + 1);
        let latest = self.latest.entry(slot).or_default();
        if anchor_ms > latest.anchor_ms {
            *latest = Sighting { content, anchor_ms, count: 0 };
        } else if (content, anchor_ms) == (latest.content, latest.anchor_ms) {
            latest.count += 1;
        } else {
            return None;
        }
        self.file.store(slot, latest.words());
        let name = xxh3_64(latest.words().map(u64::to_le_bytes).as_flattened());
        (counted_from_ms > since_ms).then_some(name)
    }

    /// It must come before a counted message is acknowledged, or a power cut could hide the next press.
    pub fn sync(&mut self) {
        self.file.sync();
    }
}
