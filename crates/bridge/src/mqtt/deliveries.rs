//! Tells a message with alarms that the broker sends again from a new one with the same bytes.
//!
//! MQTT gives a message no ID, but it comes again under its packet number, with the flag `dup`. So each
//! first delivery draws a random ID, which is kept under its number until the broker surely has the
//! acknowledgement. A `dup` that matches nothing is new too, since its first try may have been lost.
//!
//! The ID rides in the message's correlation data, which the bridge has no other use for, and so lasts
//! in the spool.

use std::collections::HashMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use bytes::Buf;
use convoy_core::{Alarms, Fix};
use rumqttc::v5::mqttbytes::v5::Publish;
use xxhash_rust::xxh3::xxh3_64;

const RETAINED: &[u8] = b"retained";
const SLOT_BYTES: usize = 16;

/// A message that the broker may send again.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Delivery {
    number: u16,
    /// The hash of its topic and payload.
    content: u64,
    id: u64,
}

impl Delivery {
    fn offset(number: u16) -> u64 {
        u64::from(number) * SLOT_BYTES as u64
    }

    fn read(path: &Path, number: u16) -> io::Result<Self> {
        // A file that cannot be written may be out of date.
        let file = File::options().read(true).write(true).open(path)?;
        let mut slot = [0; SLOT_BYTES];
        file.read_exact_at(&mut slot, Self::offset(number))?;
        let mut rest = &slot[..];
        Ok(Self { number, content: rest.get_u64_le(), id: rest.get_u64_le() })
    }

    /// It does not sync, which would hold up all messages. A power cut may so tell a press twice.
    fn write(self, path: &Path) -> io::Result<()> {
        let folder = path.parent().expect("it is in the spool's folder");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let slot = [self.content, self.id].map(u64::to_le_bytes);
        file.write_all_at(slot.as_flattened(), Self::offset(self.number))
    }
}

pub(crate) struct Deliveries {
    by_number: HashMap<u16, Delivery>,
    /// The same for the next run, with a slot for each number.
    path: Option<PathBuf>,
    is_failing: bool,
}

impl Deliveries {
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { by_number: HashMap::new(), path, is_failing: false }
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
                let earlier = if message.dup { self.recall(number) } else { None };
                let delivery = earlier.filter(|it| it.content == content).unwrap_or_else(|| {
                    Delivery { number, content, id: RandomState::new().hash_one(number) }
                });
                self.by_number.insert(number, delivery);
                self.store(delivery);
                Some(delivery.id.to_string().into())
            }
        };
        message.properties.get_or_insert_default().correlation_data = source.map(Into::into);
    }

    /// What this run has taken under a number, and not yet forgotten.
    pub fn get(&self, number: u16) -> Option<Delivery> {
        self.by_number.get(&number).copied()
    }

    fn recall(&self, number: u16) -> Option<Delivery> {
        self.get(number).or_else(|| Delivery::read(self.path.as_ref()?, number).ok())
    }

    /// The broker has its acknowledgement, and may have used its number again since.
    pub fn forget(&mut self, delivery: Delivery) {
        if self.get(delivery.number) == Some(delivery) {
            self.by_number.remove(&delivery.number);
            self.store(Delivery { content: 0, id: 0, ..delivery });
        }
    }

    /// A new session has nothing to send again.
    pub fn forget_all(&mut self) {
        self.by_number.clear();
        if let Some(path) = &self.path {
            fs::remove_file(path).ok();
        }
    }

    fn store(&mut self, delivery: Delivery) {
        let Some(path) = &self.path else { return };
        let written = delivery.write(path);
        if let Err(error) = &written {
            // The slot may still hold an earlier press, which would hide this one from the next run.
            fs::remove_file(path).ok();
            if !self.is_failing {
                let path = path.display();
                eprintln!("cannot write {path}: {error}; a restart may raise an alarm twice");
            }
        }
        self.is_failing = written.is_err();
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
