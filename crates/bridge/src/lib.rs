//! Feeds a cluster from an MQTT 5 broker.
//!
//! The bridge keeps nothing: the broker's session is its queue. A message is acknowledged only when
//! each of its fixes is saved, or is refused for good and recorded. So if the bridge or its
//! connection dies, the broker sends the rest again, and sending a fix twice is harmless.
//!
//! Each connection has its own MQTT client. Packet numbers are reused, so an acknowledgement that
//! crossed from one connection to the next could release a message that was never saved.

mod broker;
mod deliver;
mod held;
mod payload;
mod pulse;
mod record;
mod topics;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
pub use broker::BrokerOptions;
use convoy_client::{Client, SendOptions, Sender};
use convoy_service::{Refusal, RefusalStatus};
pub use payload::PayloadOptions;
use rumqttc::v5::mqttbytes::v5::Publish;
use tokio::time::{Instant, MissedTickBehavior, interval};
pub use topics::TopicOptions;

use self::broker::{Fault, Inbox};
use self::deliver::{Delivery, Row};
use self::held::{Held, Serial};
use self::record::Recorder;

const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// Bridges that keep evicting each other each get this long, which is enough to acknowledge past
/// the other's messages.
const RIVALS_TURN: Duration = held::ORDER_TIME_MAX.saturating_mul(2);
/// A connection that has lasted this long has no rival.
const PROBATION: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(50);
const UNWANTED: &str = "no --topic covers it; remove the session's old filter with --unsubscribe";

#[derive(clap::Args)]
pub struct BridgeOptions {
    /// Append refusals to this file, as JSON Lines [default: standard output]
    #[arg(long, value_name = "FILE")]
    pub refusals: Option<PathBuf>,
    #[command(flatten)]
    pub broker: BrokerOptions,
    #[command(flatten)]
    pub topics: TopicOptions,
    #[command(flatten)]
    pub payload: PayloadOptions,
}

pub struct Bridge {
    options: BridgeOptions,
    sender: Sender,
    node_count: usize,
    recorder: Recorder,
    saved: u64,
}

impl Bridge {
    pub fn new(options: BridgeOptions, cluster: Client) -> Result<Self> {
        options.topics.check()?;
        let recorder = Recorder::open(options.refusals.as_deref())?;
        let node_count = cluster.node_count();
        let sender = Sender::new(cluster, SendOptions::default());
        Ok(Self { options, sender, node_count, recorder, saved: 0 })
    }

    pub fn summary(&self) -> String {
        format!("{} fixes saved, {} refused", self.saved, self.recorder.count())
    }

    /// Runs until a fault that no retry can mend, such as a wrong token. It can be dropped at any
    /// moment without loss.
    pub async fn run(&mut self) -> Result<Infallible> {
        let (mut last_cause, mut evictions) = (String::new(), 0);
        loop {
            let (connection, inbox) = self.options.broker.connect(&self.options.topics)?;
            let Err(fault) = tokio::select! {
                ended = connection.run() => ended,
                ended = self.forward(inbox) => ended,
            };
            match fault {
                Fault::Final(error) => return Err(error),
                Fault::Passing { cause, was_connected, may_be_evicted } => {
                    if was_connected || cause != last_cause {
                        eprintln!("no connection to the broker ({cause}); retrying");
                    }
                    if may_be_evicted {
                        let id = &self.options.broker.client_id;
                        eprintln!(
                            "is another bridge connected as {id:?}? Each needs its own --client-id"
                        );
                    }
                    last_cause = cause;
                    evictions = if may_be_evicted { evictions + 1 } else { 0 };
                }
            }
            tokio::time::sleep(if evictions > 1 { RIVALS_TURN } else { RECONNECT_PAUSE }).await;
        }
    }

    async fn forward(&mut self, mut inbox: Inbox) -> Result<Infallible, Fault> {
        let mut delivery = Delivery::new(self.sender.clone(), self.node_count);
        let (mut held, mut unwanted) = (Held::default(), Vec::new());
        let (began, mut ticks) = (Instant::now(), interval(TICK));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            delivery.start();
            let has_room = delivery.has_room();
            tokio::select! {
                message = inbox.next(), if has_room => {
                    let mut next = Some(message);
                    while let Some(message) = next {
                        match self.options.topics.covers(&message.topic) {
                            true => self.add(message, &mut held, &mut delivery),
                            false => unwanted.push(held.add(message, 1)),
                        }
                        next = delivery.has_room().then(|| inbox.next_if_any()).flatten();
                    }
                    continue;
                }
                settled = delivery.settled() => {
                    for (row, refusal) in settled.map_err(Fault::last)? {
                        self.settle(&row, refusal, held.settle(row.message));
                    }
                }
                _ = ticks.tick() => {}
            }
            // Until then they may be for another bridge with this ID, which will take the session back.
            if began.elapsed() >= PROBATION {
                self.refuse_unwanted(unwanted.drain(..), &mut held);
            }
            self.recorder.commit().map_err(Fault::last)?;
            inbox.acknowledge(held.release()).await?;
        }
    }

    fn add(&mut self, message: Publish, held: &mut Held, delivery: &mut Delivery) {
        let parsed = self.options.payload.read(&message.topic, &message.payload);
        for ((index, reason), vehicle) in parsed.refused.iter().zip(&parsed.refused_vehicles) {
            let line = record::Line::new(&message, *index, RefusalStatus::Invalid, reason);
            self.recorder.add(&line.of_payload(vehicle.as_deref(), &message.payload));
        }
        let message = held.add(message, parsed.fixes.len());
        for ((vehicle, fix), &index) in parsed.fixes.iter().zip(&parsed.indexes) {
            delivery.push(Row { message, index: index as usize, vehicle: vehicle.into(), fix });
        }
    }

    fn settle(&mut self, row: &Row, refusal: Option<Refusal>, message: &Publish) {
        match refusal {
            Some(Refusal { status, reason, .. }) => {
                let line = record::Line::new(message, row.index, status, &reason);
                self.recorder.add(&line.of_fix(&row.vehicle, &row.fix));
            }
            None => self.saved += 1,
        }
    }

    fn refuse_unwanted(&mut self, unwanted: impl Iterator<Item = Serial>, held: &mut Held) {
        for serial in unwanted {
            let message = held.settle(serial);
            let line = record::Line::new(message, 0, RefusalStatus::Invalid, UNWANTED);
            self.recorder.add(&line.of_payload(None, &message.payload));
        }
    }
}
