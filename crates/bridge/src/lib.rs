//! Joins a cluster to a message broker: MQTT 5 or Kafka.
//!
//! The broker is the bridge's queue. It is told that a message is done only once that is durable. So if
//! the bridge or its connection dies, the rest comes again, and sending a fix twice is harmless.

// A write to standard error could block or panic.
#![deny(clippy::print_stderr)]

mod address;
mod kafka;
mod mqtt;
mod payload;
mod record;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use convoy_client::{Client, Receipt, SendTally, Sender};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use self::address::{Address, BrokerOptions};
use self::payload::PayloadOptions;

const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
const SETTLE_GAP_MAX: Duration = Duration::from_millis(200);
/// Longer than a failover.
const COMPLAIN_AFTER: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct BridgeOptions {
    /// Append refusals to this file, as JSON Lines [default: standard output]
    #[arg(long, value_name = "FILE")]
    refusals: Option<PathBuf>,
    #[command(flatten)]
    broker: BrokerOptions,
    #[command(flatten)]
    topics: mqtt::TopicOptions,
    #[command(flatten)]
    spool: mqtt::SpoolOptions,
    #[command(flatten)]
    kafka: kafka::KafkaOptions,
    #[command(flatten)]
    payload: PayloadOptions,
}

/// Runs until `stop` comes, or until a fault that no retry can mend, such as a wrong token.
pub async fn run(options: BridgeOptions, cluster: Client, stop: impl Future) -> Result<()> {
    let stopping = CancellationToken::new();
    let work = async {
        match options.broker.broker.clone() {
            Address::Kafka { servers, has_tls } => {
                kafka::run(&options, (&servers, has_tls), cluster, &stopping).await
            }
            Address::Mqtt(url) => {
                ensure!(options.kafka.group.is_none(), "--group needs a kafka:// broker");
                let bridge = mqtt::Bridge::new(options, &url, cluster)?;
                let ended = stopping.run_until_cancelled(bridge.run(&url)).await;
                tracing::info!("{}", bridge.summary());
                ended.transpose().map(drop)
            }
        }
    };
    let relay = async {
        stop.await;
        stopping.cancel();
        std::future::pending().await
    };
    tokio::select! {
        ended = work => ended,
        never = relay => never,
    }
}

/// Passes on the sender's receipts, and tells when the cluster takes nothing.
async fn settle(
    sender: &Sender,
    receipts: &mut UnboundedReceiver<Receipt>,
    take: impl Fn(&[Receipt]) -> Result<()>,
) -> Result<Infallible> {
    let (mut progress, mut complain_at, mut come) = (0, Instant::now(), Vec::new());
    loop {
        timeout(SETTLE_GAP_MAX, receipts.recv_many(&mut come, usize::MAX)).await.ok();
        take(&come)?;
        come.clear();
        sender.check()?;
        let tally = sender.tally();
        if tally.waiting == 0 || tally.saved + tally.refused() > progress {
            progress = tally.saved + tally.refused();
            complain_at = complain_at.max(Instant::now() + COMPLAIN_AFTER);
        } else if Instant::now() >= complain_at {
            complain_at = Instant::now() + COMPLAIN_EVERY;
            let cause = tally.hindrance().unwrap_or_else(|| "no answer yet".into());
            tracing::info!("waiting for the cluster: {cause}");
        }
    }
}

fn summary(tally: &SendTally, refused: u64) -> String {
    let kept = format!(", of which {} are late but stored", tally.kept);
    format!(
        "{} fixes saved, {refused} refused{}",
        tally.saved,
        if tally.kept > 0 { &kept } else { "" }
    )
}
