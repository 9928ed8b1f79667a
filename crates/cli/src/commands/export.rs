//! `convoy export`: a cluster's saved fixes, in a form that `scan` and `reference` read back exactly.

use std::cell::Cell;
use std::convert::Infallible;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use convoy_client::{Client, ConnectArgs, Export};
use convoy_core::Millis;
use convoy_core::time::TIME_END_MS;
use convoy_formats::write::{Columns, Format, Writer};
use futures::TryStreamExt;
use tokio::time::{sleep, timeout};

use crate::detection::parse_time;
use crate::process::StopSignals;
use crate::whole_file;

const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const ATTEMPTS_MAX: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("the export is not whole; run it again")]
struct BrokeOff;

#[derive(clap::Args)]
pub struct Args {
    /// Only fixes received at or after this time: RFC 3339, or Unix seconds or milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<Millis>,
    /// Only fixes received before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Millis>,
    /// Only this vehicle's fixes
    #[arg(long, value_name = "ID")]
    vehicle: Option<String>,
    /// Also the late fixes that were kept. No event uses those
    #[arg(long)]
    late: bool,
    /// The file to write, which appears only once it is whole. A name in .gz is gzipped
    #[arg(long, short, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// [default: by the file's name, or else csv]
    #[arg(long)]
    format: Option<Format>,
    /// Print the declared destinations and past trips instead, as JSON Lines
    #[arg(long, conflicts_with_all = ["from", "until", "vehicle", "late", "output", "format"])]
    route_inputs: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let window = args.from.unwrap_or(0)..args.until.unwrap_or(TIME_END_MS);
    ensure!(!window.is_empty(), "--from must be before --until");
    let client = args.connect.connect()?;
    let done = match args.route_inputs {
        true => print_route_inputs(&client).await,
        false => export_whole(&client, window, &args).await,
    };
    // Other commands end in silence when their reader goes, but a part of an export is no export.
    done.map_err(|error| match crate::reader_has_gone(&error) {
        true => anyhow!("the export is not whole: its reader has gone"),
        false => error,
    })
}

/// A file is replaced only by a whole export.
async fn export_whole(client: &Client, window: Range<Millis>, args: &Args) -> Result<()> {
    let unwritable = || format!("cannot write {}", args.output.display());
    let file = match args.output == Path::new("-") {
        true => None,
        false => whole_file::replaceable(&args.output).with_context(unwritable)?,
    };
    let Some(file) = file else { return export(client, window, &args.output, args).await };
    let mut signals = StopSignals::catch()?;
    // A folder, so that the unfinished file has the name that gives its format.
    let name = args.output.file_name().context("--output must name a file")?;
    let folder = tempfile::Builder::new().prefix(".export-").tempdir_in(file.with_file_name("."));
    let folder = folder.with_context(unwritable)?;
    let unfinished = folder.path().join(name);
    if let Ok(earlier) = file.metadata() {
        whole_file::create_like(&unfinished, &earlier).with_context(unwritable)?;
    }
    // An export cannot resume, but unlike a stream, a file can be begun again.
    let on_some_node = async {
        for _ in 1..client.node_count().min(ATTEMPTS_MAX) {
            match export(client, window.clone(), &unfinished, args).await {
                Err(error) if error.is::<BrokeOff>() => {
                    eprintln!("{}; starting again", error.root_cause())
                }
                exported => return exported,
            }
            client.move_on();
        }
        export(client, window, &unfinished, args).await
    };
    tokio::select! {
        exported = on_some_node => exported?,
        () = signals.next() => anyhow::bail!("interrupted"),
    }
    whole_file::put_in_place(&unfinished, &file).with_context(unwritable)
}

async fn print_route_inputs(client: &Client) -> Result<()> {
    let mut next = Some(0);
    while let Some(from) = next {
        let page = client.route_inputs(from).await?;
        for line in &page.inputs {
            writeln!(std::io::stdout(), "{}", serde_json::to_string(line)?)?;
        }
        next = page.next;
    }
    Ok(())
}

async fn export(client: &Client, window: Range<Millis>, path: &Path, args: &Args) -> Result<()> {
    let count = Cell::new(0);
    let download = async {
        let vehicle = args.vehicle.as_deref();
        let Export { mut batches, retained_from } =
            client.export_of(vehicle, args.late, window.start, window.end).await?;
        let mut writer = Writer::create(path, args.format, Columns::ALL)?;
        while let Some(batch) = batches.try_next().await.context(BrokeOff)? {
            writer.write(&batch)?;
            count.set(count.get() + batch.fixes.len());
        }
        writer.finish()?;
        anyhow::Ok(retained_from)
    };
    let retained_from = tokio::select! {
        done = download => done?,
        never = report_progress(client, &count) => match never {},
    };
    eprintln!("exported {} fixes", count.get());
    if let Some(kept) = retained_from {
        eprintln!("retention has deleted fixes that were received before {kept}");
    }
    Ok(())
}

/// A node waits out a failure in silence, so the cluster's status has to say what an export stands still for.
async fn report_progress(client: &Client, count: &Cell<usize>) -> Infallible {
    let client = client.clone().with_patience(Duration::ZERO);
    loop {
        let before = count.get();
        sleep(PROGRESS_EVERY).await;
        if count.get() > before {
            eprintln!("so far: {} fixes", count.get());
            continue;
        }
        let problems = match timeout(PROGRESS_EVERY, client.status()).await {
            Ok(Ok(status)) if status.problems.is_empty() => "no problems".to_owned(),
            Ok(Ok(status)) => status.problems.join("; "),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".to_owned(),
        };
        eprintln!("waiting for the cluster, after {before} fixes. Its status: {problems}");
    }
}
