//! A connection's messages that are not yet acknowledged, and which of them may be.
//!
//! MQTT wants acknowledgements in the order of the messages. But a broker sends only so many ahead,
//! so those that the cluster cannot take would stop the whole fleet. Once a message has waited too
//! long, others therefore pass it, and it moves to the spool.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::Result;
use rumqttc::v5::mqttbytes::v5::Publish;
use tokio::time::Instant;

use super::intake::{Intake, Serial};
use super::session::WINDOW;

/// Longer than a failover.
pub(crate) const WAIT_MAX: Duration = Duration::from_secs(2);
/// Past this, the bridge stops reading from the broker.
const BYTES_MAX: usize = 64 << 20;

struct Entry {
    message: Publish,
    came: Instant,
    /// `None` while it is held because no `--topic` covers it.
    serial: Option<Serial>,
}

impl Entry {
    fn bytes(&self) -> usize {
        self.message.topic.len() + self.message.payload.len() + 256
    }

    fn is_overdue(&self) -> bool {
        self.came.elapsed() >= WAIT_MAX
    }

    fn is_durable(&self, intake: &Intake) -> bool {
        self.serial.is_some_and(|serial| intake.is_durable(serial))
    }
}

#[derive(Default)]
pub(crate) struct Window {
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.bytes < BYTES_MAX
    }

    pub fn add(&mut self, message: Publish, serial: Option<Serial>) {
        let entry = Entry { message, came: Instant::now(), serial };
        self.bytes += entry.bytes();
        self.entries.push_back(entry);
    }

    /// The packet numbers to acknowledge now. It looks past the first message only if it `may_pass`.
    /// Unless it `is_sure` to have no rival, an unwanted message may be another bridge's.
    pub fn release(
        &mut self,
        intake: &mut Intake,
        may_pass: bool,
        is_sure: bool,
    ) -> Result<Vec<u16>> {
        let mut released = Vec::new();
        if may_pass && (intake.is_spooling() || self.entries.front().is_some_and(Entry::is_overdue))
        {
            self.unblock(intake, is_sure);
            // Mosquitto reuses a number that is still in flight, and then takes its
            // acknowledgement for the older message's.
            let mut numbers = BTreeSet::new();
            for entry in std::mem::take(&mut self.entries) {
                if entry.is_durable(intake) && !numbers.contains(&entry.message.pkid) {
                    released.push(entry);
                } else {
                    numbers.extend(Some(entry.message.pkid).filter(|&number| number != 0));
                    self.entries.push_back(entry);
                }
            }
        }
        released
            .extend(std::iter::from_fn(|| self.entries.pop_front_if(|it| it.is_durable(intake))));
        self.bytes -= released.iter().map(Entry::bytes).sum::<usize>();
        intake.flush()?;
        Ok(released.iter().map(|it| it.message.pkid).filter(|&number| number != 0).collect())
    }

    /// The spool is one copy, so the broker keeps what holds up nothing: a few messages for a
    /// cluster that does not answer at all.
    fn unblock(&mut self, intake: &mut Intake, is_sure: bool) {
        let is_crowded = 2 * self.entries.len() >= WINDOW.into() || 2 * self.bytes >= BYTES_MAX;
        let mut stuck = Vec::new();
        for entry in self.entries.iter_mut().take_while(|it| it.is_overdue()) {
            match entry.serial {
                None if is_sure => entry.serial = Some(intake.refuse_unwanted(&entry.message)),
                Some(serial)
                    if !intake.is_durable(serial) && (is_crowded || intake.is_put_off(serial)) =>
                {
                    stuck.push((serial, &entry.message));
                }
                _ => {}
            }
        }
        intake.spool(&stuck);
    }
}
