//! `convoy sim`: generated traffic, to a file or live to a cluster.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use convoy_client::{Clock, ConnectArgs, SendOptions, SendTally, Sender};
use convoy_core::{Millis, ReceivedBatch};
use convoy_formats::write::{Columns, Format, Writer};
use convoy_traffic::{Live, OutageOptions, Report, TrafficOptions, World};

use super::send::{check_delivered, with_progress};

#[derive(clap::Args)]
pub struct Args {
    /// The file to write; a name that ends in .gz is compressed
    #[arg(long, short, value_name = "FILE", default_value = "-", conflicts_with = "urls")]
    output: PathBuf,
    /// The file's format [default: by its name, else csv]
    #[arg(long, conflicts_with = "urls")]
    format: Option<Format>,
    /// The time of the file's first fix
    #[arg(long, value_name = "TIME", default_value = "2026-06-01T08:00:00Z")]
    #[arg(value_parser = crate::detection::parse_time)]
    #[arg(conflicts_with = "urls")]
    start: Millis,
    /// How many seconds of traffic to make [default: the preset's; with --url, until Ctrl-C]
    #[arg(long)]
    duration_s: Option<u32>,
    /// Write what was planted to this file, as JSON Lines
    #[arg(long, value_name = "FILE")]
    planted: Option<PathBuf>,
    /// List the normal trips there too
    #[arg(long, requires = "planted")]
    all_trips: bool,
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    traffic: TrafficOptions,
    #[command(flatten)]
    send: SendOptions,
    #[command(flatten)]
    outage: OutageOptions,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let world = World::new(&args.traffic)?;
    let create = |path: &Path| {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let planted_file = args.planted.as_deref().map(create).transpose()?;
    let (span_ms, tally) = if args.connect.urls.is_empty() {
        ensure!(args.start >= 0, "--start must not be before 1970");
        let duration_s = args.duration_s.unwrap_or(args.traffic.preset.duration_s());
        let span_ms = args.start..args.start + Millis::from(duration_s) * 1_000;
        match to_file(&world, span_ms.clone(), &args) {
            Err(error) if !crate::reader_has_gone(&error) => return Err(error),
            Err(_) if args.output != Path::new("-") => {
                bail!("{} is not whole: its reader has gone", args.output.display())
            }
            _ => (span_ms, SendTally::default()),
        }
    } else {
        tokio::runtime::Runtime::new()?.block_on(to_cluster(&world, &args))?
    };
    if let Some(file) = planted_file {
        // As text, so that a broken pipe is not taken for that of standard output.
        list_planted(&world, span_ms, args.all_trips, file)
            .map_err(|error| anyhow!("cannot write what was planted: {error}"))?;
    }
    check_delivered(&tally)
}

fn list_planted(world: &World, span_ms: Range<Millis>, all: bool, file: File) -> io::Result<()> {
    let mut out = BufWriter::new(file);
    for planted in world.scenes(span_ms.clone()).into_iter().chain(world.trips(span_ms, all)) {
        serde_json::to_writer(&mut out, &planted)?;
        out.write_all(b"\n")?;
    }
    out.flush()
}

fn to_file(world: &World, span_ms: Range<Millis>, args: &Args) -> anyhow::Result<()> {
    let started = Instant::now();
    let columns = Columns::RECEIVED;
    let outage = args.outage.outage(span_ms.start)?;
    let mut writer = Writer::create(&args.output, args.format, columns)?;
    let (made, to_write) = mpsc::sync_channel::<ReceivedBatch>(8);
    let mut points = 0;
    std::thread::scope(|scope| {
        let stream = world.stream(span_ms).with_outage(outage);
        scope.spawn(move || {
            stream.into_iter().try_for_each(|second| made.send(Report::pack(&second)))
        });
        to_write.into_iter().try_for_each(|batch| {
            points += batch.fixes.len();
            writer.write(&batch)
        })
    })?;
    writer.finish()?;
    eprintln!("wrote {points} points in {:.1} s", started.elapsed().as_secs_f64());
    Ok(())
}

async fn to_cluster(world: &World, args: &Args) -> anyhow::Result<(Range<Millis>, SendTally)> {
    let client = args.connect.connect()?;
    let clock = Clock::of(&client.status().await?.charter);
    let live = Live::new(world, clock, args.duration_s);
    let (span_ms, sender) = (live.span_ms(), Sender::new(client, args.send));
    let live = live.with_outage(args.outage.outage(span_ms.start)?);
    with_progress(&sender, async { Ok(live.drive(&sender).await?) }).await?;
    Ok((span_ms.start..span_ms.end.min(clock.now_ms()), sender.tally()))
}
