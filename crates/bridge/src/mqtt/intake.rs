//! Each message from its arrival until all its fixes are settled, whichever connection brought it.

use std::collections::BTreeMap;

use convoy_client::{Receipt, Rows, Sender};
use convoy_formats::body::Parsed;
use convoy_formats::trackers::Report;
use rumqttc::v5::mqttbytes::v5::Publish;
use tokio::sync::watch;

use super::TopicOptions;
use super::deliveries::{self, Clock, Deliveries};
use super::spool::{Segment, Spool};
use crate::BridgeOptions;
use crate::payload::{INDEX_BITS, PayloadOptions};
use crate::record::{Line, Recorder, is_news};

/// Counts the messages. A row's tag is its message's serial, and then its index.
pub(crate) type Serial = u64;

const UNWANTED: &str = "no --topic covers it; remove the session's old filter with --unsubscribe";

struct Unsettled {
    topic: Box<[u8]>,
    rows: usize,
    /// A node has answered `retry` for one of them.
    is_put_off: bool,
    segment: Option<Segment>,
}

pub(crate) struct Intake {
    pub sender: Sender,
    pub recorder: Recorder,
    payload: PayloadOptions,
    spool: Spool,
    pub deliveries: Deliveries,
    messages: BTreeMap<Serial, Unsettled>,
    count: Serial,
    /// Those that the sender has yet to get.
    rows: Rows,
    settled: watch::Sender<()>,
}

impl Intake {
    pub fn new(
        sender: Sender,
        options: &BridgeOptions,
        recorder: Recorder,
        spool: Spool,
        clock: Clock,
    ) -> Self {
        let (messages, count, rows, settled) = Default::default();
        let payload = options.payload.clone();
        let deliveries = Deliveries::new(options, spool.session_stem.clone(), clock);
        Self { sender, recorder, payload, spool, deliveries, messages, count, rows, settled }
    }

    /// Takes up what an earlier run has left in the spool.
    pub fn resume(&mut self, topics: &TopicOptions) -> anyhow::Result<()> {
        for path in self.spool.left_over()? {
            let Some((segment, messages)) = self.spool.adopt(&path, topics)? else { continue };
            for message in &messages {
                let parsed = self.payload.read(&message.topic, &message.payload);
                self.add(message, parsed, Some(segment));
            }
            self.flush()?;
        }
        Ok(())
    }

    pub fn watch(&self) -> watch::Receiver<()> {
        self.settled.subscribe()
    }

    /// Takes a message from the broker.
    pub fn take(&mut self, message: &mut Publish) -> Serial {
        let parsed = self.payload.read(&message.topic, &message.payload);
        self.deliveries.identify(message, &parsed);
        self.add(message, parsed, None)
    }

    fn add(&mut self, message: &Publish, parsed: Parsed, segment: Option<Segment>) -> Serial {
        self.count += 1;
        for line in Line::all_unread((&message.topic, &message.payload), &parsed) {
            self.recorder.add(&line);
        }
        for (vehicle, fix, index) in parsed.to_send() {
            let fix =
                deliveries::source(message).map_or(fix, |it| deliveries::stamp(it, index, fix));
            self.rows.push(vehicle, &fix, self.count << INDEX_BITS | u64::from(index));
        }
        let (topic, rows) = (message.topic[..].into(), parsed.to_send().count());
        match rows {
            0 => self.spool.release(segment),
            _ => {
                _ = self
                    .messages
                    .insert(self.count, Unsettled { topic, rows, is_put_off: false, segment })
            }
        }
        self.count
    }

    pub fn refuse_unwanted(&mut self, message: &Publish) -> Serial {
        let parsed = Parsed::from_iter([Report::unread(&message.payload, UNWANTED.into())]);
        for line in Line::all_unread((&message.topic, &message.payload), &parsed) {
            self.recorder.add(&line);
        }
        self.count += 1;
        self.count
    }

    /// Hands new rows to the sender, makes refusals durable, and only then frees the spool.
    pub fn flush(&mut self) -> anyhow::Result<()> {
        if !self.rows.is_empty() {
            self.sender.add(std::mem::take(&mut self.rows))?;
        }
        self.recorder.commit()?;
        self.spool.sweep();
        Ok(())
    }

    pub fn settle(&mut self, receipt: &Receipt) {
        for ((vehicle, fix, tag), fate) in receipt.rows.iter().zip(receipt.fates()) {
            let (serial, index) = (tag >> INDEX_BITS, tag % (1 << INDEX_BITS));
            let message = self.messages.get_mut(&serial).expect("a row is settled once");
            if fate.is_some_and(|it| it.is_retry()) {
                message.is_put_off = true;
                continue;
            }
            if let Some(refused) = fate.filter(|it| is_news(&fix, it)) {
                self.recorder.add(&Line::refused(
                    &message.topic,
                    index as usize,
                    vehicle,
                    &fix,
                    refused,
                ));
            }
            message.rows -= 1;
            if message.rows == 0 {
                self.spool.release(message.segment);
                self.messages.remove(&serial);
            }
        }
        self.settled.send_replace(());
    }

    /// Whether a message outlasts this process, after the next [`Self::flush`].
    pub fn is_durable(&self, serial: Serial) -> bool {
        self.messages.get(&serial).is_none_or(|message| message.segment.is_some())
    }

    pub fn is_put_off(&self, serial: Serial) -> bool {
        self.messages.get(&serial).is_some_and(|message| message.is_put_off)
    }

    pub fn is_spooling(&self) -> bool {
        !self.spool.is_empty()
    }

    /// Makes unsettled messages durable, if the spool takes them.
    pub fn spool(&mut self, messages: &[(Serial, &Publish)]) {
        let segment = self.spool.append(messages.iter().map(|(_, message)| *message));
        for (serial, _) in messages {
            self.messages.get_mut(serial).expect("it is unsettled").segment = segment;
        }
    }
}
