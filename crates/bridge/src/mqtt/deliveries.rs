//! Tells a message with alarms that the broker sends again from a new one with the same bytes.
//!
//! MQTT gives a message no ID, but it comes again under its packet number, with the flag `dup`. So each
//! first delivery gets an ID, which is kept under its number until the broker surely has the
//! acknowledgement. A `dup` that matches nothing is new too, since its first try may have been lost.
//! Where it can be, the ID is the [one that other bridges give](super::sightings).
//!
//! The ID, and the [time](super::bursts) of a press that has none, ride in the message's correlation
//! data. The bridge has no other use for that, and it lasts in the spool.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use convoy_core::{Dating, Fix, RelayTime};
use convoy_formats::body::Parsed;
use jiff::Timestamp;
use rumqttc::v5::mqttbytes::v5::Publish;
use xxhash_rust::xxh3::xxh3_64;

use super::bursts::Bursts;
use super::sightings::Sightings;
use super::slots::SlotFile;
use crate::BridgeOptions;

const RETAINED: &[u8] = b"retained";

/// The wall clock, which tests replace.
pub(crate) type Clock = Box<dyn Fn() -> Timestamp + Send>;

/// A message that the broker may send again.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Delivery {
    number: u16,
    /// The hash of its topic and payload.
    content: u64,
    id: u64,
}

pub(crate) struct Deliveries {
    by_number: HashMap<u16, Delivery>,
    /// The same for the next run. It is not synced, so a power cut may tell a press twice.
    file: SlotFile<2>,
    /// The numbers from earlier connections that this one has not brought again.
    awaited: HashSet<u16>,
    sightings: Sightings,
    bursts: Bursts,
    clock: Clock,
    client_id: String,
    /// How many IDs it has made up.
    count: u64,
}

impl Deliveries {
    /// Its files are named `stem`, with their own extensions.
    pub fn new(options: &BridgeOptions, stem: Option<PathBuf>, clock: Clock) -> Self {
        Self {
            by_number: HashMap::new(),
            file: SlotFile::new(stem.as_ref().map(|it| it.with_extension("deliveries"))),
            awaited: HashSet::new(),
            sightings: Sightings::new(&options.topics, stem.as_deref()),
            bursts: Bursts::default(),
            clock,
            client_id: options.broker.client_id.clone(),
            count: 0,
        }
    }

    pub fn connect(&mut self, is_resumed: bool) {
        if is_resumed {
            for (number, [content, id]) in self.file.load() {
                self.by_number.insert(number, Delivery { number, content, id });
            }
        } else {
            // A new session has nothing to send again.
            self.by_number.clear();
            self.file.clear();
        }
        self.awaited = self.by_number.keys().copied().collect();
        self.sightings.connect(is_resumed);
        self.bursts.connect();
    }

    /// The broker has granted the filters.
    pub fn subscribe(&mut self) {
        let now_ms = (self.clock)().as_millisecond();
        self.sightings.subscribe(now_ms);
        self.bursts.subscribe(now_ms);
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
        let mut alarmed = parsed.to_send().filter(|it| !it.1.alarms.is_empty());
        let Some((vehicle, fix, _)) = alarmed.next() else { return };
        let is_timeless_press =
            fix.time_ms == 0 && fix.alarms.has_press() && alarmed.next().is_none();
        let content = xxh3_64(&[&message.topic[..], b"\0", &message.payload].concat());
        // The broker sets this flag only on what it has kept from before the subscription.
        let source = if message.retain {
            [RETAINED, &content.to_le_bytes()].concat()
        } else {
            let earlier = self.get(message.pkid).filter(|it| message.dup && it.content == content);
            let id = earlier.map_or_else(|| self.new_id(content, vehicle, now), |it| it.id);
            // At QoS 0 it has no number, and never comes again.
            if message.pkid != 0 {
                self.remember(Delivery { number: message.pkid, content, id });
            }
            let is_to_date = is_timeless_press && earlier.is_none() && self.sightings.are_shared();
            match is_to_date.then(|| self.bursts.date(vehicle, now.as_millisecond())).flatten() {
                Some(RelayTime(time_ms)) => format!("{id}@{time_ms}").into(),
                None => id.to_string().into(),
            }
        };
        message.properties.get_or_insert_default().correlation_data = Some(source.into());
    }

    fn new_id(&mut self, content: u64, vehicle: &[u8], now: Timestamp) -> u64 {
        self.sightings.name(content, vehicle, now.as_millisecond()).unwrap_or_else(|| {
            self.count += 1;
            xxh3_64(format!("{} {now} {}", self.client_id, self.count).as_bytes())
        })
    }

    fn remember(&mut self, delivery: Delivery) {
        self.awaited.remove(&delivery.number);
        self.by_number.insert(delivery.number, delivery);
        self.file.store(delivery.number, [delivery.content, delivery.id]);
    }

    /// What has been taken under a number, and not yet forgotten.
    pub fn get(&self, number: u16) -> Option<Delivery> {
        self.by_number.get(&number).copied()
    }

    /// The broker has its acknowledgement, and may have used its number again since.
    pub fn forget(&mut self, delivery: Delivery) {
        if self.get(delivery.number) == Some(delivery) {
            self.by_number.remove(&delivery.number);
            self.file.store(delivery.number, [0; 2]);
        }
    }

    /// A resumed session begins with all that lacks an acknowledgement, so the broker has the others'.
    /// Should it send one later still, that is told twice.
    pub fn end_resending(&mut self) {
        for number in std::mem::take(&mut self.awaited) {
            if let Some(delivery) = self.get(number) {
                self.forget(delivery);
            }
        }
    }

    /// It must come before any acknowledgement.
    pub fn sync(&mut self) {
        self.sightings.sync();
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
    let sent_by = |source| fix.alarms_sent_by(source, row.into());
    if source.starts_with(RETAINED) {
        return Fix { alarms: sent_by(source).marked_old(), ..fix };
    }
    let dated = str::from_utf8(source).ok().and_then(|it| it.split_once('@'));
    match dated.and_then(|(id, time_ms)| Some((id, time_ms.parse().ok()?))) {
        Some((id, time_ms)) => {
            Fix { time_ms, alarms: sent_by(id.as_bytes()).dated_by(Dating::Bridge), ..fix }
        }
        None => Fix { alarms: sent_by(source), ..fix },
    }
}
