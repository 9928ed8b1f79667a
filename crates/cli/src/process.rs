//! What a long-running process needs from the operating system: signals, limits, threads.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

const HTTP_THREAD_NAME: &str = "http";
const OWN_FILES_MIN: usize = 512;
/// Calls and requests are light; the heavy work has threads of its own.
const RUNTIME_THREADS_MAX: usize = 8;

/// Makes a panic stop the process, unless it only concerns one HTTP request, or advice that the node drops.
/// A node that has lost one of its tasks would answer pings for ever; its peers make up for a dead one at once.
pub fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::capture();
        tracing::error!(%panic, %backtrace, "panicked");
        let is_of_a_request = std::thread::current().name() == Some(HTTP_THREAD_NAME);
        if !is_of_a_request && !convoy_node::is_panic_contained() {
            crate::log::flush();
            std::process::exit(101);
        }
    }));
}

pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// How many open files clients' sockets may take. The rest are for the log, the archive and peers,
/// which the node cannot do without.
pub fn sockets_for_clients() -> usize {
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    files - (files / 4).max(OWN_FILES_MIN).min(files / 2)
}

/// For the node and its network. Its tasks are short, and a thread that has two ready wakes another
/// for the second, which costs more than the task. So it has a thread for every two cores.
pub fn node_runtime(cores: usize) -> io::Result<Runtime> {
    runtime("node", cores.div_ceil(2)).build()
}

/// For clients' requests. Its threads must not give way to the node's: on a full core they could
/// no longer refuse a flood in time. See `journal/bugs/refusals-starve-on-a-slow-core.md`.
pub fn http_runtime(cores: usize) -> io::Result<Runtime> {
    runtime(HTTP_THREAD_NAME, cores).build()
}

fn runtime(name: &str, threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.enable_all().thread_name(name).worker_threads(threads.min(RUNTIME_THREADS_MAX));
    builder
}

/// SIGTERM and SIGINT, which no longer end the process once this exists.
pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

/// Ends this process when standard input closes, as a pipe does however its writer dies.
pub fn exit_with_stdin() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1);
    });
}
