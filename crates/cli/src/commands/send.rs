//! `convoy send`: sends a file's positions to a cluster, as they are or moved to the present.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use convoy_client::{ClientError, Clock, ConnectArgs, Rows, SendOptions, SendTally, Sender};
use convoy_core::time::rfc3339;
use convoy_core::{Fix, FixBatch, Millis, Settings, Vehicle};
use convoy_detect::track::is_possible;
use convoy_formats::{Census, ReadOptions, Replay, file};
use convoy_service::Charter;
use tokio::time::{Instant, interval_at, sleep_until, timeout};

use crate::process::StopSignals;

pub const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// After a signal, how long the fixes that are under way may take.
const LAST_ANSWERS: Duration = Duration::from_secs(3);
/// Fixes that are due within this much real time share a request.
const TICK_MS: Millis = 20;
/// A longer silence in the file is shortened, so that one stray date does not stall the rest.
const SILENCE_MS_MAX: Millis = 600_000;

/// A file is known by so many of its first bytes, so it stays the same one when it grows or is copied.
const FINGERPRINT_BYTES: u64 = 4_096;

#[derive(clap::Args)]
pub struct Args {
    /// CSV, JSON Lines or Parquet, plain or .gz; - for standard input
    file: PathBuf,
    /// Shift the times so that the file starts now, and send at the file's own pace. It is for
    /// replaying a recording, never for a real backlog, which is stored with its own times
    #[arg(long)]
    now: bool,
    /// The time in the file that becomes now. Earlier rows are sent at once [default: its earliest]
    #[arg(long, value_name = "TIME", requires = "now")]
    start: Option<String>,
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    send: SendOptions,
    #[command(flatten)]
    read: ReadOptions,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connect.connect()?;
    let sender = Sender::new(client.clone(), args.send);
    let work = async {
        if !args.now {
            return as_it_is(&args, &sender).await;
        }
        let charter = client.status().await?.charter;
        at_its_pace(&args, &sender, &charter).await
    };
    let whole = with_progress(&sender, work).await?;
    let tally = sender.tally();
    ensure!(whole, "interrupted before the end of the file");
    check_delivered(&tally)?;
    let dropped = tally.late - tally.kept;
    ensure!(dropped == 0, "{dropped} late fixes are not stored");
    check_alarms(tally.alarms_lost())
}

fn check_alarms(lost: u64) -> anyhow::Result<()> {
    ensure!(lost == 0, "the alarms of {lost} invalid rows are not stored");
    Ok(())
}

/// Fails if a fix has no answer, or if none was stored.
pub fn check_delivered(tally: &SendTally) -> anyhow::Result<()> {
    let unknown = tally.unsent + tally.waiting;
    ensure!(unknown == 0, "{unknown} fixes are not known to be saved");
    ensure!(tally.saved + tally.kept > 0 || tally.refused() == 0, "every fix was refused");
    Ok(())
}

/// Runs `work` and waits for the last answers, printing the tally as it goes and at the end.
/// Returns `false` if a signal cut it short.
pub async fn with_progress(
    sender: &Sender,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<bool> {
    let (mut signals, watched) = (StopSignals::catch()?, sender.clone());
    let progress = tokio::spawn(async move {
        let mut ticks = interval_at(Instant::now() + PROGRESS_EVERY, PROGRESS_EVERY);
        loop {
            ticks.tick().await;
            eprintln!("so far: {}", watched.tally());
        }
    });
    let finished = async {
        let worked = work.await;
        if worked.as_ref().is_err_and(|error| error.is::<ClientError>()) {
            return worked;
        }
        let finished = sender.finish().await;
        worked.and(finished.map_err(Into::into))
    };
    let result = tokio::select! {
        result = finished => result.map(|()| true),
        () = signals.next() => {
            timeout(LAST_ANSWERS, sender.finish()).await.ok();
            Ok(false)
        }
    };
    progress.abort();
    eprintln!("{:#}", sender.tally());
    result
}

/// Runs blocking work on its own thread, so that Ctrl-C ends the command even while it reads.
async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()).is_ok());
    result.await.expect("the reader does not panic")
}

/// What tells a file from others, so that its alarms are not raised again if it is sent again. A pipe has
/// nothing of the kind. A short file may be written anew for each press of a tracker whose clock stands
/// still, so it is known by its time too.
fn fingerprint(path: &Path) -> Option<u64> {
    let about = path.metadata().ok().filter(|it| it.is_file() && path != Path::new("-"))?;
    let mut start = Vec::new();
    File::open(path).ok()?.take(FINGERPRINT_BYTES).read_to_end(&mut start).ok()?;
    let written = about.modified().ok().filter(|_| about.len() < FINGERPRINT_BYTES);
    start.extend(format!("{written:?}").bytes());
    Some(convoy_core::vehicle_hash(&start))
}

async fn as_it_is(args: &Args, sender: &Sender) -> anyhow::Result<()> {
    let path = args.file.clone();
    let options = ReadOptions { no_received: true, keeps_unplaced: true, ..args.read.clone() };
    let mut reader = off_thread(move || file::open_live(&path, &options)).await?;
    if let Some(fingerprint) = fingerprint(&args.file) {
        reader = reader.numbered(fingerprint);
    }
    let mut census = Census::default();
    let (mut told_at, mut told_refused) = (Instant::now(), 0);
    loop {
        let chunk;
        (chunk, reader) = off_thread(move || (reader.next(), reader)).await;
        let (mut unplaced, is_last) = (reader.take_unplaced(), chunk.is_none());
        let (chunk, read) = match chunk.transpose() {
            Ok(chunk) => (chunk.unwrap_or_default(), Ok(())),
            Err(error) => (Default::default(), Err(error)),
        };
        // A pipe may never end.
        if reader.tally().refused() > told_refused && told_at.elapsed() >= PROGRESS_EVERY {
            (told_at, told_refused) = (Instant::now(), reader.tally().refused());
            eprintln!("so far: {}", reader.tally());
        }
        if !chunk.fixes.is_empty() {
            census.add(std::slice::from_ref(&chunk));
            sender.send_winners_first(chunk.fixes).await?;
        }
        // A log whose times cannot be read may be of any age.
        if read.is_err() && (unplaced.len() as u64) < reader.tally().refused() {
            unplaced.retain(|(_, fix)| fix.time_ms >= convoy_formats::UNDATED_UNTIL_MS);
        }
        pass_on(sender, unplaced).await?;
        read?;
        if is_last {
            break;
        }
    }
    eprintln!("{}\n{census}", reader.tally());
    check_alarms(reader.tally().alarms_lost)
}

/// Sends the alarms of refused rows.
async fn pass_on(sender: &Sender, unplaced: Vec<(Vehicle, Fix)>) -> Result<(), ClientError> {
    if unplaced.is_empty() {
        return Ok(());
    }
    let mut rows = Rows::default();
    unplaced.iter().for_each(|(vehicle, fix)| rows.push(vehicle.as_bytes(), fix, 0));
    sender.send(rows).await
}

/// A silence in `received` time that no track, and no group, reaches across.
fn parting_silence_ms(settings: &Settings) -> Millis {
    let lingering_ms =
        settings.reckon_ms_max + Millis::from(settings.linger_slices) * settings.slice_ms;
    let reach_ms = lingering_ms.max(settings.gap_ms_max).max(settings.look_back_ms);
    reach_ms + settings.ahead_ms_max + settings.lateness_ms + 3 * settings.slice_ms
}

async fn at_its_pace(args: &Args, sender: &Sender, charter: &Charter) -> anyhow::Result<()> {
    let (clock, settings) = (Clock::of(charter), charter.settings);
    let parting_ms = parting_silence_ms(&settings.longest(&charter.changes));
    let (path, options) =
        (args.file.clone(), ReadOptions { keeps_unplaced: true, ..args.read.clone() });
    let start_ms = args.start.as_deref().map(|text| options.parse_time(text)).transpose();
    let start_ms = start_ms.map_err(|why| anyhow!("--start: {why}"))?;
    let (epochs, tally) = off_thread(move || Replay::read(&path, &options, settings)).await?;
    eprintln!("{tally}");
    let tick_ms = TICK_MS * Millis::from(clock.speed());
    let mut unplaced = tally.unplaced;
    // One without a time comes last.
    let due_ms = |fix: &Fix| if fix.time_ms == 0 { Millis::MAX } else { fix.time_ms };
    unplaced.sort_by_key(|(_, fix)| due_ms(fix));
    // The file's time is shifted by `shift_ms`, and its alarms are due through `through_ms`.
    let mut offer = async |fixes: &mut FixBatch, [last_ms, shift_ms, through_ms]: [Millis; 3]| {
        sleep_until(clock.instant_of(last_ms + shift_ms)).await;
        let due = unplaced.partition_point(|(_, fix)| due_ms(fix) <= through_ms);
        for (vehicle, fix) in unplaced.drain(..due) {
            let time_ms = (fix.time_ms != 0).then_some(fix.time_ms + shift_ms);
            let shifted = Fix::unplaced(time_ms, fix.alarms);
            fixes.push_any(vehicle.as_bytes(), &shifted).expect("its vehicle is checked");
        }
        sender.send_winners_first(std::mem::take(fixes)).await
    };
    let (mut fixes, mut shift_ms, mut last_ms) = (FixBatch::default(), 0, None::<Millis>);
    let mut census = Census::judging(settings, is_possible);
    for epoch in epochs {
        let batches = epoch?.batches;
        census.add(&batches);
        for (vehicle, fix, received_ms) in batches.iter().flat_map(|batch| batch.iter()) {
            let received_ms = received_ms.max(start_ms.unwrap_or(Millis::MIN));
            if let Some(last_ms) = last_ms
                && (last_ms / tick_ms != received_ms / tick_ms
                    || fixes.len() == args.send.batch as usize)
            {
                offer(&mut fixes, [last_ms, shift_ms, last_ms]).await?;
            }
            if last_ms.is_none_or(|last_ms| received_ms - last_ms > SILENCE_MS_MAX.max(parting_ms))
            {
                let due_ms = last_ms.map_or(0, |last_ms| last_ms + shift_ms + parting_ms);
                // A whole number of slices, so that the groups are the same as in the file.
                shift_ms =
                    settings.end_of(settings.slice_of(due_ms.max(clock.now_ms()) - received_ms));
                let from = rfc3339(received_ms);
                eprintln!("playing from {from}, shifted by {} s", shift_ms / 1_000);
                if last_ms.is_some() && start_ms.is_none() {
                    eprintln!(
                        "shortened a long silence to {} s; --start TIME passes over stray old dates",
                        parting_ms / 1_000
                    );
                }
            }
            // A time that the shift takes out of range is sent as it is, and refused.
            let shifted = Fix { time_ms: fix.time_ms + shift_ms, ..fix };
            fixes.push(vehicle, &shifted).or_else(|_| fixes.push(vehicle, &fix))?;
            last_ms = Some(received_ms);
        }
    }
    if let Some(last_ms) = last_ms {
        offer(&mut fixes, [last_ms, shift_ms, Millis::MAX]).await?;
    }
    eprintln!("{census}");
    check_alarms(tally.alarms_lost)
}
