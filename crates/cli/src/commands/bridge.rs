//! `convoy bridge`: joins a cluster to MQTT or Kafka until it is stopped.

use convoy_bridge::BridgeOptions;
use convoy_client::ConnectArgs;

use crate::process::{StopSignals, start_logging};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    bridge: BridgeOptions,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    // The Kafka client tells of records that the topic's retention has deleted unread.
    start_logging(
        &std::env::var("CONVOY_LOG").unwrap_or(
            "error,krafka::consumer::fetcher=warn,krafka::consumer::rebalance=warn".into(),
        ),
        Default::default(),
    )?;
    let (cluster, mut signals) = (args.connect.connect()?, StopSignals::catch()?);
    convoy_bridge::run(args.bridge, cluster, signals.next()).await
}
