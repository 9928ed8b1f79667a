//! Tells a message with alarms that the broker sends again from a new one with the same bytes.
//!
//! MQTT gives a message no ID, but it comes again under its packet number, with the flag `dup`. A broker
//! may use a number again for a new message, so those are counted. The result rides in the message's
//! correlation data, which the bridge has no other use for, and so lasts in the spool.

use std::collections::HashMap;

use convoy_core::{Alarms, Fix};
use rumqttc::v5::mqttbytes::v5::Publish;
use xxhash_rust::xxh3::xxh3_64;

/// Beyond it the counts start again, which matters only to a broker that uses few numbers.
const COUNTED_MAX: usize = 100_000;
const RETAINED: &[u8] = b"retained";

pub(crate) struct Deliveries {
    client_id: String,
    /// How many new messages there have been, by the hash of their number, topic and payload.
    counts: HashMap<u64, u64>,
}

impl Deliveries {
    pub fn new(client_id: String) -> Self {
        Self { client_id, counts: HashMap::new() }
    }

    /// Takes a message as it comes from the broker.
    pub fn identify(&mut self, message: &mut Publish) {
        let content = xxh3_64(&[&message.topic[..], b"\0", &message.payload].concat());
        let source = match message.pkid {
            // The broker sets this flag only on what it has kept from before the subscription.
            _ if message.retain => Some([RETAINED, &content.to_le_bytes()].concat()),
            // At QoS 0 nothing comes again.
            0 => None,
            number => {
                let key = content.wrapping_add(number.into());
                if self.counts.len() == COUNTED_MAX {
                    self.counts.clear();
                }
                let count = self.counts.entry(key).and_modify(|it| *it += u64::from(!message.dup));
                let count = *count.or_default();
                Some(format!("{key} {count} {}", self.client_id).into())
            }
        };
        message.properties.get_or_insert_default().correlation_data = source.map(Into::into);
    }
}

pub(crate) fn source(message: &Publish) -> Option<&[u8]> {
    message.properties.as_ref()?.correlation_data.as_deref()
}

/// The alarms of a row of a message that has been identified.
pub(crate) fn alarms(source: &[u8], row: usize, fix: &Fix) -> Alarms {
    let alarms = fix.alarms_sent_by(source, row as u64);
    if source.starts_with(RETAINED) { alarms.marked_old() } else { alarms }
}
