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
mod payload;
mod record;
mod topics;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
pub use broker::BrokerOptions;
use convoy_client::Client;
use convoy_core::FixBatch;
use convoy_service::RefusalStatus;
pub use payload::PayloadOptions;
use rumqttc::v5::mqttbytes::v5::Publish;
pub use topics::TopicOptions;

use self::broker::{Fault, Inbox};
use self::record::Recorder;

const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// A round ends with the message that brings it to this many fixes.
const ROUND_FIXES: usize = 20_000;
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
    cluster: Client,
    recorder: Recorder,
    saved: u64,
}

impl Bridge {
    pub fn new(options: BridgeOptions, cluster: Client) -> Result<Self> {
        options.topics.check()?;
        let recorder = Recorder::open(options.refusals.as_deref())?;
        Ok(Self { options, cluster, recorder, saved: 0 })
    }

    pub fn summary(&self) -> String {
        format!("{} fixes saved, {} refused", self.saved, self.recorder.count())
    }

    /// Runs until a fault that no retry can mend, such as a wrong token. It can be dropped at any
    /// moment without loss.
    pub async fn run(&mut self) -> Result<Infallible> {
        let mut last_cause = String::new();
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
                }
            }
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Each round takes the messages that arrived during the round before.
    async fn forward(&mut self, mut inbox: Inbox) -> Result<Infallible, Fault> {
        loop {
            let mut round = Round::default();
            let mut next = Some(inbox.next().await);
            while let Some(message) = next {
                self.add(message, &mut round);
                next = if round.is_full() { None } else { inbox.next_if_any() };
            }
            let refused =
                deliver::deliver(&self.cluster, &round.fixes).await.map_err(Fault::last)?;
            let mut rows = round.fixes.iter().zip(&round.origins).enumerate();
            for refusal in &refused {
                let (_, ((vehicle, fix), &(message, index))) =
                    rows.find(|(at, _)| *at == refusal.index).expect("refusals are in order");
                let (status, reason) = (refusal.status, &refusal.reason);
                let line = record::Line::new(&round.messages[message], index, status, reason);
                self.recorder.add(&line.of_fix(vehicle, &fix));
            }
            self.recorder.commit().map_err(Fault::last)?;
            self.saved += (round.fixes.len() - refused.len()) as u64;
            inbox.acknowledge(round.messages).await?;
        }
    }

    fn add(&mut self, message: Publish, round: &mut Round) {
        let parsed = match self.options.topics.covers(&message.topic) {
            true => self.options.payload.read(&message.topic, &message.payload),
            false => payload::refused(UNWANTED.into()),
        };
        for ((index, reason), vehicle) in parsed.refused.iter().zip(&parsed.refused_vehicles) {
            let line = record::Line::new(&message, *index, RefusalStatus::Invalid, reason);
            self.recorder.add(&line.of_payload(vehicle.as_deref(), &message.payload));
        }
        round.rows += parsed.fixes.len() + parsed.refused.len();
        round.fixes.append(&parsed.fixes);
        round
            .origins
            .extend(parsed.indexes.iter().map(|&row| (round.messages.len(), row as usize)));
        round.messages.push(message);
    }
}

/// Messages that are settled and acknowledged together.
#[derive(Default)]
struct Round {
    messages: Vec<Publish>,
    fixes: FixBatch,
    /// Each fix's message, and its row there.
    origins: Vec<(usize, usize)>,
    rows: usize,
}

impl Round {
    /// Half the window, so that the broker can send the next round meanwhile.
    fn is_full(&self) -> bool {
        self.rows >= ROUND_FIXES || self.messages.len() >= usize::from(broker::WINDOW / 2)
    }
}
