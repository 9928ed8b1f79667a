//! The messages that are not yet acknowledged, and which of them may be.
//!
//! MQTT wants acknowledgements in the order of the messages. But a broker sends only so many
//! messages ahead, so one that the cluster cannot take would then stop the whole fleet. The order
//! is therefore kept only until a message has waited too long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumqttc::v5::mqttbytes::v5::Publish;
use tokio::time::Instant;

/// Longer than a failover.
pub(crate) const ORDER_TIME_MAX: Duration = Duration::from_secs(2);

/// Counts a connection's messages.
pub(crate) type Serial = u64;

struct Entry {
    message: Publish,
    came: Instant,
    /// How many of its parts are neither saved nor refused.
    unsettled: usize,
}

#[derive(Default)]
pub(crate) struct Held {
    entries: BTreeMap<Serial, Entry>,
    count: Serial,
}

impl Held {
    pub fn add(&mut self, message: Publish, unsettled: usize) -> Serial {
        self.count += 1;
        self.entries.insert(self.count, Entry { message, came: Instant::now(), unsettled });
        self.count
    }

    /// Settles one part of a message.
    pub fn settle(&mut self, serial: Serial) -> &Publish {
        let entry = self.entries.get_mut(&serial).expect("an unsettled message is held");
        entry.unsettled -= 1;
        &entry.message
    }

    /// Gives up the messages that are to be acknowledged now, in that order.
    pub fn release(&mut self) -> Vec<Publish> {
        let mut released = Vec::new();
        while let Some(first) = self.entries.first_entry().filter(|it| it.get().unsettled == 0) {
            released.push(first.remove().message);
        }
        if self.entries.values().next().is_some_and(|it| it.came.elapsed() >= ORDER_TIME_MAX) {
            // Mosquitto reuses a number that is still in flight, and then takes its
            // acknowledgement for the older message's.
            let mut numbers = BTreeSet::new();
            let is_free = |_: &Serial, entry: &mut Entry| {
                let is_free = entry.unsettled == 0 && !numbers.contains(&entry.message.pkid);
                if !is_free && entry.message.pkid != 0 {
                    numbers.insert(entry.message.pkid);
                }
                is_free
            };
            released.extend(self.entries.extract_if(.., is_free).map(|(_, entry)| entry.message));
        }
        released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn released(held: &mut Held) -> Vec<u16> {
        held.release().iter().map(|message| message.pkid).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_settled_messages_are_released_and_in_order_until_one_has_waited_too_long() {
        let mut held = Held::default();
        let [_, stuck, _, _, slow] = [(1, 0), (2, 2), (3, 0), (2, 0), (4, 1)]
            .map(|(pkid, parts)| held.add(Publish { pkid, ..Publish::default() }, parts));
        held.settle(stuck);
        assert_eq!(released(&mut held), [1]);
        tokio::time::advance(ORDER_TIME_MAX).await;
        assert_eq!(released(&mut held), [3], "the second 2 would release the first");
        held.settle(slow);
        assert_eq!(released(&mut held), [4]);
        held.settle(stuck);
        assert_eq!(released(&mut held), [2, 2]);
    }
}
