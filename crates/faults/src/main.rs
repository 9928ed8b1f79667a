//! Breaks clusters, and checks from outside that they keep their promises.
//!
//! `record` holds the clients and `check` judges what they saw. Both are written from the manual,
//! and share no code with the nodes but the plain types, the body encoders and the traffic generator.
//! `lab` runs real nodes and breaks them, as the `scenarios` tell it.

mod check;
mod clock;
mod http;
mod lab;
mod observe;
mod player;
mod postmortem;
mod promise;
mod record;
mod runner;
mod scenarios;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

#[derive(Parser)]
#[command(about)]
struct Cli {
    /// The binary under test [default: the convoy beside this program]
    #[arg(long, global = true, value_name = "FILE")]
    convoy: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Load a running cluster that has no other sender, and check every promise
    Record(Box<observe::Args>),
    /// Start local clusters, break them, and check every promise
    Run(runner::Args),
    #[command(hide = true)]
    Play(player::Args),
}

fn main() -> Result<ExitCode> {
    let cli = Cli::parse();
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let convoy = cli.convoy.unwrap_or(std::env::current_exe()?.with_file_name("convoy"));
    ensure!(convoy.is_file(), "{} is missing: run cargo build --release", convoy.display());
    let passed = match cli.command {
        Command::Record(args) => Runtime::new()?.block_on(observe::run(*args, &convoy))?,
        Command::Run(args) => Runtime::new()?.block_on(runner::run(args, &convoy))?,
        Command::Play(args) => player::run(args, convoy).map(|()| true)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
