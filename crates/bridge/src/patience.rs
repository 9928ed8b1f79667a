//! How long the broker may leave a ping unanswered.
//!
//! The answer queues behind the messages, so on a slow link any packet must count as one. But the
//! MQTT client does not show a packet that is still arriving, so a large one looks like a dead link.
//! After such a silence the bridge reconnects, and the broker begins the same message again. That
//! connection therefore waits four times as long, until the broker has answered a ping.

use rumqttc::Outgoing;
use rumqttc::v5::mqttbytes::v5::Packet;
use rumqttc::v5::{ConnectionError, Event, StateError};

const GROWTH: u32 = 4;

/// Outlasts the connections.
#[derive(Default)]
pub(crate) struct Patience {
    /// How many connections have ended in silence since a ping was answered.
    silences: u32,
    /// The pings since the last packet came.
    pings: u32,
}

impl Patience {
    /// Takes note of an event, and says whether the latest ping needs no answer after it.
    pub fn excuses_ping(&mut self, event: &Result<Event, ConnectionError>) -> bool {
        match event {
            Ok(Event::Incoming(packet)) => {
                if matches!(packet, Packet::PingResp(_)) {
                    self.silences = 0;
                }
                self.pings = 0;
                true
            }
            Ok(Event::Outgoing(Outgoing::PingReq)) => {
                self.pings += 1;
                // The client gives up when the ping after an unexcused one is due.
                self.pings.div_ceil(2) < GROWTH.saturating_pow(self.silences)
            }
            Err(ConnectionError::MqttState(StateError::AwaitPingResp)) => {
                self.silences += 1;
                false
            }
            _ => false,
        }
    }
}
