//! The log of a node or a bridge, on standard error.
//!
//! A thread of its own writes it. So a reader that has stalled, or a full disk, costs lines and
//! holds up no other work.

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::config::LogFormat;

/// So many lines wait for a slow reader. Later ones are dropped.
const WAITING_LINES_MAX: usize = 10_000;
/// So long an exit waits for the last lines.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(1);

static WRITER: Mutex<Option<(NonBlocking, WorkerGuard)>> = Mutex::new(None);

pub fn start(filter: &str, format: LogFormat) -> Result<()> {
    let filter = EnvFilter::try_new(filter).with_context(|| format!("--log {filter}"))?;
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(open());
    match format {
        LogFormat::Text => log.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    Ok(())
}

/// A log of bare sentences.
pub fn start_plain(filter: &str) -> Result<()> {
    let filter = EnvFilter::try_new(filter).with_context(|| format!("the log filter {filter}"))?;
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(open());
    log.without_time().with_level(false).with_target(false).with_ansi(false).init();
    Ok(())
}

fn open() -> NonBlocking {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES_MAX);
    let (writer, guard) = builder.thread_name("log").finish(io::stderr());
    *WRITER.lock() = Some((writer.clone(), guard));
    writer
}

/// Writes a line on standard error, behind the log's own if there is a log.
pub fn say(line: &str) {
    let line = format!("{line}\n");
    // There is nobody left to tell of a failure.
    let _ = match &mut *WRITER.lock() {
        Some((writer, _)) => writer.write_all(line.as_bytes()),
        None => io::stderr().write_all(line.as_bytes()),
    };
}

/// Ends the log before an exit.
pub fn flush() {
    // The lock is kept, so that a second thread that exits does not cut the first one's lines short.
    let mut writer = WRITER.lock();
    let Some((_, guard)) = writer.take() else { return };
    let (done, wait) = mpsc::channel::<()>();
    // A guard that gives up says so on standard output, which may be the same stalled pipe.
    let _ = std::thread::Builder::new().spawn(move || drop((guard, done)));
    let _ = wait.recv_timeout(FLUSH_TIME_MAX);
}
