//! `convoy bench`: drives a cluster with generated traffic and measures it from a client's side.
//!
//! Every wait starts when something was due, not when it happened: an acknowledgement's at the
//! batch's scheduled send, an alert's at the slice's end plus the lateness. So a cluster that holds
//! up its senders, or closes slices late, cannot hide the delay.

mod acks;
mod fault;
mod feed;
mod planted;
mod report;
mod storm;
mod surge;
mod unordered;
mod usage;

use std::ops::Range;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use convoy_client::{Client, Clock, ConnectArgs, Receipt, SendOptions, SendTally, Sender};
use convoy_core::{Millis, Settings};
use convoy_traffic::{Live, Outage, TrafficOptions, World};
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::sleep_until;

use self::acks::Acks;
use self::fault::{FaultArgs, Local};
use self::feed::Feed;
use self::planted::Check;
use self::report::Report;
use self::storm::Storm;
use self::surge::{Surge, SurgeArgs};
use self::unordered::Unordered;
use super::send::with_progress;
use crate::local_cluster::Layout;
use crate::process::{StopSignals, raise_open_file_limit};

/// How long after the load ends its last slices may take.
const LAST_SLICE_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "The full load: convoy bench --preset peak")]
#[command(mut_arg("body", |body| body.default_value_ifs(["peak", "continent"].map(|it| ("preset", it, "csv")))))]
pub struct Args {
    /// Seconds of load to leave out of the figures. Groups begin to be reported after about 250
    #[arg(long, default_value_t = 290)]
    warm_up_s: u32,
    /// Seconds of load to measure
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..=604_800))]
    duration_s: u32,
    /// When the warm-up begins, so that several parts or a script can agree on it [default: at once]
    #[arg(long, value_name = "TIME", value_parser = crate::detection::parse_time)]
    start: Option<Millis>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Also write the report as JSON to this file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Run `convoy verify` afterwards
    #[arg(long)]
    verify: bool,
    /// Extra readers of the alert feed, as load
    #[arg(long, default_value_t = 0)]
    followers: u16,
    /// POST over at least this many connections, as with --batch 1 for single trackers
    #[arg(long, default_value_t = 1)]
    connections: u16,
    /// POST each batch as it arises, as other programs do, and give a fix up after so many tries
    // It is off because `send` and `sim` put a backlog in order. Turn it on to see what the cluster
    // does without that help, or to go on offering more than it takes. See journal/beyond-capacity.md.
    #[arg(long, value_name = "TRIES", value_parser = clap::value_parser!(u32).range(1..))]
    unordered: Option<u32>,
    /// Measure the cluster at --url. Without it, a local one is started
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    traffic: TrafficOptions,
    #[command(flatten)]
    send: SendOptions,
    #[command(flatten)]
    faults: FaultArgs,
    #[command(flatten)]
    surges: SurgeArgs,
    /// Keep the local cluster's data and logs in this new folder [default: a temporary one]
    #[arg(long, value_name = "DIR", conflicts_with = "urls", help_heading = "Local cluster")]
    data: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Local cluster")]
    layout: Layout,
}

/// What the measuring tasks share.
#[derive(Clone)]
struct Run {
    client: Client,
    clock: Clock,
    settings: Settings,
    /// The measured time, on the cluster's clock.
    window_ms: Range<Millis>,
}

enum AnySender {
    Ordering(Sender),
    Unordered(Arc<Unordered>),
}

impl AnySender {
    fn tally(&self) -> SendTally {
        match self {
            Self::Ordering(sender) => sender.tally(),
            Self::Unordered(sender) => sender.tally(),
        }
    }

    /// Says whether it sent all the traffic, and was not interrupted.
    async fn drive(&self, live: Live) -> Result<bool> {
        match self {
            Self::Ordering(sender) => {
                with_progress(sender, async { Ok(live.drive(sender).await?) }).await
            }
            Self::Unordered(sender) => sender.drive(live).await.map(|()| true),
        }
    }
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    raise_open_file_limit();
    let mut signals = StopSignals::catch()?;
    let report = tokio::select! {
        report = bench(&args) => report?,
        () = signals.next() => bail!("interrupted"),
    };
    let json = serde_json::to_string(&report)?;
    let text = if args.json { json.clone() + "\n" } else { report.to_string() };
    std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes())?;
    if let Some(path) = &args.report {
        std::fs::write(path, json + "\n").with_context(|| path.display().to_string())?;
    }
    let failures = report.failures();
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(())
}

async fn bench(args: &Args) -> Result<Report> {
    args.surges.check(args.duration_s)?;
    let mut storming = if args.surges.has_storm() {
        storm::quarters(&args.traffic)?
    } else {
        vec![World::new(&args.traffic)?]
    };
    let world = storming.remove(0);
    let mut connect = args.connect.clone();
    let mut local = None;
    if connect.urls.is_empty() {
        let cluster = local.insert(Local::start(args.layout.clone(), args.data.as_deref()).await?);
        connect = cluster.connect(connect);
    } else {
        ensure!(args.faults.fault.is_none(), "--fault needs a local cluster: leave out --url");
        ensure!(args.layout.nodes.is_none(), "--nodes is for a local cluster: leave out --url");
    }
    args.faults.check(connect.urls.len())?;
    let mut report = measure(args, &world, storming, &connect, local.as_mut()).await?;
    if args.verify {
        report.verified = Some(verify(&connect).await?);
    }
    Ok(report)
}

async fn measure(
    args: &Args,
    world: &World,
    storming: Vec<World>,
    connect: &ConnectArgs,
    local: Option<&mut Local>,
) -> Result<Report> {
    let client = connect.connect()?;
    let status = client.status().await?;
    let (clock, settings) = (Clock::of(&status.charter), status.charter.settings);
    let clock_offset_ms = (clock.now_ms() - status.now_ms) / Millis::from(clock.speed());
    let spread = connect.connect_over(args.connections.into())?;
    let live = schedule(args, world, clock)?;
    let span_ms = live.span_ms();
    let window_ms = span_ms.start + Millis::from(args.warm_up_s) * 1_000..span_ms.end;
    let run = Run { client, clock, settings, window_ms };
    eprintln!("warming up for {} s, then measuring for {} s", args.warm_up_s, args.duration_s);

    let (outage, storm_ms) =
        (args.surges.outage.outage(run.window_ms.start)?, args.surges.storm_ms(&run.window_ms));
    let surge_ms = outage.as_ref().map(Outage::backlog_ms).or(storm_ms.clone());
    let options = SendOptions { post: args.send.post || args.connections > 1, ..args.send };
    let (observe, acks) = observer(&run, surge_ms);
    let sender = match args.unordered {
        Some(tries) => AnySender::Unordered(Unordered::new(spread, options, tries, observe)),
        None => AnySender::Ordering(Sender::observed(spread, options, observe)),
    };
    let live = live.with_outage(outage);
    // Of several parts, one watches the cluster, and the others only send.
    let watches = world.part().index == 0;
    let check = || Check::new(world.scenes(span_ms.clone()), settings);
    let feed = watches.then(|| Feed::follow(&run, status.published, args.followers, check()));
    let load = sender.drive(live);
    let warm_up = async {
        sleep_until(clock.instant_of(run.window_ms.start)).await;
        Ok(sender.tally())
    };
    let usage = async { Ok(if watches { Some(usage::watch(&run).await) } else { None }) };
    let faults = args.faults.inject(&run, local);
    let storm =
        OptionFuture::from(storm_ms.map(|span| Storm::rage(&run, storming, args.send, span)));
    let (whole, warm_up, usage, faults, storm) =
        tokio::try_join!(load, warm_up, usage, faults, storm.map(Option::transpose))?;
    ensure!(whole, "interrupted");

    let (mut alerts, mut planted) = (None, None);
    if let Some(feed) = feed {
        let (seen, check) = feed.finish(&run, LAST_SLICE_PATIENCE).await;
        (alerts, planted) = (Some(seen), check);
    }
    Ok(Report {
        version: report::VERSION,
        vehicles: world.vehicles(),
        part: format!("{}/{}", world.part().index, world.part().count),
        warm_up_s: args.warm_up_s,
        duration_s: args.duration_s,
        clock_speed: clock.speed(),
        clock_offset_ms,
        ingest: acks[0].summary(),
        fixes: sender.tally().since(&warm_up),
        alerts,
        cluster: usage,
        planted,
        faults,
        surge: acks.get(1).map(|acks| Surge::of(acks, storm)),
        verified: None,
    })
}

fn schedule(args: &Args, world: &World, clock: Clock) -> Result<Live> {
    let length_s = args.warm_up_s.saturating_add(args.duration_s);
    let Some(start_ms) = args.start else { return Ok(Live::new(world, clock, Some(length_s))) };
    let live = Live::during(world, clock, start_ms..start_ms + Millis::from(length_s) * 1_000);
    let behind_ms = clock.now_ms() - start_ms;
    ensure!(behind_ms <= 0, "--start had passed by {behind_ms} ms when the traffic was ready");
    Ok(live)
}

/// What notes a sender's answers, and where: for the measured time, and then for any surge.
fn observer(run: &Run, surge_ms: Option<Range<Millis>>) -> (impl Fn(Receipt) + use<>, Arc<[Acks]>) {
    let windows_ms = std::iter::once(run.window_ms.clone()).chain(surge_ms);
    let acks: Arc<[Acks]> = windows_ms.map(|window_ms| Acks::new(run, window_ms)).collect();
    let (run, observers) = (run.clone(), acks.clone());
    let observe = move |answer: Receipt| {
        for receipt in acks::Receipt::all_of(&answer, run.clock) {
            observers.iter().for_each(|acks| acks.record(&run, &receipt));
        }
    };
    (observe, acks)
}

/// Runs in a process of its own, since the reference takes much memory.
async fn verify(connect: &ConnectArgs) -> Result<bool> {
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    command.arg("verify").arg("--url").arg(connect.urls.join(","));
    command.envs(connect.token.iter().map(|token| ("CONVOY_TOKEN", token)));
    command.envs(connect.ca.iter().map(|ca| ("CONVOY_CA", ca)));
    command.stdin(Stdio::null()).stdout(std::io::stderr()).kill_on_drop(true);
    Ok(command.status().await?.success())
}
