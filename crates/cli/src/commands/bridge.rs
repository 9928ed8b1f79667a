//! `convoy bridge`: joins a cluster to MQTT or Kafka until it is stopped.

use convoy_bridge::BridgeOptions;
use convoy_client::ConnectArgs;

use crate::process::StopSignals;

/// The Kafka client tells of records that the topic's retention has deleted unread, and of a log
/// that an election has cut back.
const LIBRARIES_LOG: &str = "error,krafka::consumer::fetcher=warn,\
    krafka::consumer::offsets::validate=warn,krafka::consumer::rebalance=warn";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    bridge: BridgeOptions,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let libraries = std::env::var("CONVOY_LOG").unwrap_or(LIBRARIES_LOG.into());
    crate::log::start_plain(&format!("convoy_bridge=info,{libraries}"))?;
    let (cluster, mut signals) = (args.connect.connect()?, StopSignals::catch()?);
    convoy_bridge::run(args.bridge, cluster, signals.next()).await
}
