//! Tells a message with alarms that the broker sends again from a new one with the same bytes.
//!
//! MQTT gives a message no ID, but it comes again under its packet number, with the flag `dup`. So each
//! first delivery gets an ID, which is kept under its number until it is acknowledged. From then on the broker
//! may use that number for an identical press, whose first try may be lost. So a `dup` that matches nothing is new.
//! Where it can be, the ID is the [one that other bridges give](super::sightings).
//!
//! The ID rides in the message's correlation data. The bridge has no other use for that, and it lasts in the spool.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use convoy_core::Fix;
use convoy_formats::body::Parsed;
use jiff::Timestamp;
use rumqttc::v5::mqttbytes::v5::Publish;
use xxhash_rust::xxh3::xxh3_64;

use super::sightings::Sightings;
use super::slots::SlotFile;
use crate::BridgeOptions;

const RETAINED: &[u8] = b"retained";

/// The wall clock, which tests replace.
pub(crate) type Clock = Box<dyn Fn() -> Timestamp + Send>;

/// A message that the broker may send again.
#[derive(Clone, Copy)]
struct Delivery {
    /// The hash of its topic and payload.
    content: u64,
    id: u64,
}

pub(crate) struct Deliveries {
    by_number: HashMap<u16, Delivery>,
    /// The same for the next run. Only what is forgotten is synced, so a power cut may tell a press twice.
    file: SlotFile<2>,
    /// The numbers from earlier connections that this one has not brought again.
    awaited: HashSet<u16>,
    sightings: Sightings,
    clock: Clock,
    client_id: String,
    /// How many IDs it has made up.
    count: u64,
}

impl Deliveries {
    /// Its file is named `stem`, with its own extension.
    pub fn new(options: &BridgeOptions, stem: Option<PathBuf>, clock: Clock) -> Self {
        Self {
            by_number: HashMap::new(),
            file: SlotFile::new(stem.as_ref().map(|it| it.with_extension("deliveries"))),
            awaited: HashSet::new(),
            sightings: Sightings::new(&options.topics),
            clock,
            client_id: options.broker.client_id.clone(),
            count: 0,
        }
    }

    pub fn connect(&mut self, is_resumed: bool) {
        if is_resumed {
            for (number, [content, id]) in self.file.load() {
                self.by_number.insert(number, Delivery { content, id });
            }
        } else {
            // A new session has nothing to send again.
            self.by_number.clear();
            self.file.clear();
        }
        self.awaited = self.by_number.keys().copied().collect();
        self.sightings.connect();
    }

    /// The broker has granted the filters.
    pub fn subscribe(&mut self) {
        self.sightings.subscribe((self.clock)().as_millisecond());
    }

    /// Takes each message as it comes from the broker, and gives one with alarms its [`source`].
    pub fn identify(&mut self, message: &mut Publish, parsed: &Parsed) {
        let now = (self.clock)();
        if !message.retain {
            self.sightings.note_times(parsed, now.as_millisecond());
        }
        if message.pkid != 0 && !message.dup {
            self.end_resending();
        }
        let Some((vehicle, ..)) = parsed.to_send().find(|it| !it.1.alarms.is_empty()) else {
            return;
        };
        let content = xxh3_64(&[&message.topic[..], b"\0", &message.payload].concat());
        // The broker sets this flag only on what it has kept from before the subscription.
        let source = if message.retain {
            [RETAINED, &content.to_le_bytes()].concat()
        } else {
            let earlier = self.by_number.get(&message.pkid).copied();
            let earlier = earlier.filter(|it| message.dup && it.content == content);
            let id = earlier.map_or_else(|| self.new_id(content, vehicle, now), |it| it.id);
            // At QoS 0 it has no number, and never comes again.
            if message.pkid != 0 {
                self.remember(message.pkid, Delivery { content, id });
            }
            id.to_string().into()
        };
        message.properties.get_or_insert_default().correlation_data = Some(source.into());
    }

    fn new_id(&mut self, content: u64, vehicle: &[u8], now: Timestamp) -> u64 {
        self.sightings.name(content, vehicle, now.as_millisecond()).unwrap_or_else(|| {
            self.count += 1;
            xxh3_64(format!("{} {now} {}", self.client_id, self.count).as_bytes())
        })
    }

    fn remember(&mut self, number: u16, delivery: Delivery) {
        self.awaited.remove(&number);
        self.by_number.insert(number, delivery);
        self.file.store(number, [delivery.content, delivery.id]);
    }

    /// It must come before these numbers are acknowledged, which frees them for other messages.
    pub fn forget(&mut self, numbers: impl IntoIterator<Item = u16>) {
        let mut has_changed = false;
        for number in numbers.into_iter().filter(|it| self.by_number.remove(it).is_some()) {
            self.file.store(number, [0; 2]);
            has_changed = true;
        }
        if has_changed {
            self.file.sync();
        }
    }

    /// A resumed session begins with all that lacks an acknowledgement, so the broker is done with the others.
    /// Should it send one later still, that is told twice.
    pub fn end_resending(&mut self) {
        let awaited = std::mem::take(&mut self.awaited);
        self.forget(awaited);
    }
}

pub(crate) fn source(message: &Publish) -> Option<&[u8]> {
    message.properties.as_ref()?.correlation_data.as_deref()
}

/// A row of a message that has been identified, as the cluster is to get it.
pub(crate) fn stamp(source: &[u8], row: u32, fix: Fix) -> Fix {
    if fix.alarms.is_empty() {
        return fix;
    }
    let alarms = fix.alarms_sent_by(source, row.into());
    Fix { alarms: if source.starts_with(RETAINED) { alarms.marked_old() } else { alarms }, ..fix }
}
