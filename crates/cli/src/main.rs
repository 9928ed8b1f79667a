//! The `convoy` command. Data goes to standard output, everything else to standard error.

mod allocator;
mod certificate;
mod cgroup;
mod commands;
mod config;
mod detection;
mod history_store;
mod key_folder;
mod local_cluster;
mod log;
mod node_feeds;
mod process;
mod route_checkpoint;
mod starting_points;
mod stretches;
mod triage;
mod triage_check;
mod whole_file;

use std::io;
use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(name = "convoy", version, about)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let code = match Cli::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if reader_has_gone(&error) => ExitCode::SUCCESS,
        Err(error) => {
            log::say(&format!("convoy: {error:#}"));
            ExitCode::FAILURE
        }
    };
    log::flush();
    code
}

/// Whether standard output was closed early, as by `| head`.
fn reader_has_gone(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
