//! `convoy-faults record`: loads and checks a cluster whose faults come from elsewhere.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use convoy_formats::body::BodyFormat;
use convoy_traffic::{TrafficOptions, World};
use tokio::time::{Instant, sleep_until};

use crate::check::{Checks, Verdict};
use crate::clock::real_now_ms;
use crate::http::{Nodes, Target};
use crate::promise::Promise;
use crate::record::carrier::Carrier;
use crate::record::load::Load;
use crate::record::{Recorder, convoys};

const PROGRESS_EVERY_S: usize = 10;
const SMALL_FLEET_MAX: u32 = 20_000;
/// Long enough for the scripted trips to raise alerts, in the cluster's time.
const EPISODES_AFTER_S: u64 = 240;
/// Likewise, for a scripted convoy to end.
const CONVOYS_AFTER_S: u64 = 360;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// How long to send, in real seconds. Every node must be back within two minutes of the end
    #[arg(long, default_value_t = 300)]
    duration_s: u64,
    /// Report the slowest alert and the longest stall for each stretch of so many seconds, by its
    /// start in UTC. Stretches start at multiples of this in Unix time
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    window_s: u32,
    /// Send every body format in turn, and not only the binary one
    #[arg(long)]
    all_formats: bool,
    /// So many seconds into the run, 91% of the fleet falls silent for 35 s, and then sends its backlog in 4 s
    #[arg(long, value_name = "SECONDS", value_delimiter = ',')]
    outage_at_s: Vec<u32>,
    /// How far the nodes' right clocks may be from this machine's
    #[arg(long, default_value_t = 100)]
    clock_tolerance_ms: i64,
    /// Fail if a node uses more memory than this
    #[arg(long)]
    memory_mib_max: Option<u64>,
    /// How many nodes to take a whole export from
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    exports: u16,
    /// The name or address by which the nodes reach this machine, to deliver webhooks
    #[arg(long, value_name = "HOST")]
    webhook_host: String,
    /// Write the verdict here as JSON, with every slice's and every second's wait
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    traffic: TrafficOptions,
}

/// Returns whether every promise held.
pub async fn run(args: Args, convoy: &Path) -> Result<bool> {
    let recorder = Recorder::start(Nodes::new(args.target)?, args.clock_tolerance_ms).await?;
    let is_small_fleet = World::new(&args.traffic)?.vehicles() <= SMALL_FLEET_MAX;
    recorder.prepare(&args.webhook_host, is_small_fleet).await?;
    let formats = if args.all_formats { &BodyFormat::ALL[..] } else { &[BodyFormat::Binary] };
    let save = |verdict: &Verdict| match &args.report {
        Some(path) => std::fs::write(path, serde_json::to_vec(verdict)?),
        None => Ok(()),
    };
    let after = |&s: &u32| recorder.clock.now_ms() + i64::from(s) * 1_000 * recorder.clock.speed();
    let carrier = Carrier::failing_at(args.outage_at_s.iter().map(after));
    let (load, started) =
        (Load::start(&recorder, &args.traffic, formats, carrier)?, Instant::now());
    recorder.figures.lock().windows =
        windows(real_now_ms() / 1_000, args.duration_s, args.window_s)?;
    for second in (0..args.duration_s).step_by(PROGRESS_EVERY_S).chain([args.duration_s]) {
        sleep_until(started + Duration::from_secs(second)).await;
        let so_far = Verdict::of(&recorder);
        let broken: Vec<_> = so_far.broken.keys().collect();
        eprintln!("{second} s: {}; broken: {broken:?}", so_far.figures);
        save(&so_far)?;
    }
    load.finish().await?;
    eprintln!("waiting for the last slice, then checking the feed, the export and the reference");
    let checks = Checks {
        convoy: convoy.into(),
        serving: (0..recorder.nodes.count()).collect(),
        exports: args.exports.into(),
        timed: Promise::TIMED.into(),
        memory_bytes_max: args.memory_mib_max.map(|mib| mib << 20),
    };
    let mut verdict = checks.run(&recorder).await;
    let driven_s = args.duration_s * recorder.clock.speed() as u64;
    if verdict.figures.episodes == 0 && driven_s >= EPISODES_AFTER_S {
        recorder.findings.add(Promise::Exercised, || "no route or pace event came".into());
        verdict = Verdict::of(&recorder);
    }
    if verdict.figures.convoys == 0 && driven_s >= CONVOYS_AFTER_S && convoys::apply(&recorder) {
        recorder.findings.add(Promise::Exercised, || "no scripted convoy was judged".into());
        verdict = Verdict::of(&recorder);
    }
    println!("{verdict}");
    save(&verdict)?;
    Ok(verdict.broken.is_empty())
}

fn windows(from_s: i64, duration_s: u64, window_s: u32) -> Result<Vec<(String, Range<i64>)>> {
    let (until_s, length_s) = (from_s + duration_s as i64, i64::from(window_s));
    let window = |start_s| {
        let name = format!("{} ({start_s})", jiff::Timestamp::from_second(start_s)?);
        Ok((name, start_s..start_s + length_s))
    };
    (from_s - from_s % length_s..=until_s).step_by(window_s as usize).map(window).collect()
}
