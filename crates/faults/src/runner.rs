//! `convoy-faults run`: plays scenarios side by side, each on a cluster of its own.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::lab::disk::SmallDisk;
use crate::lab::{machine, shim};
use crate::player::Outcome;
use crate::postmortem::{self, Failure};
use crate::scenarios::{self, Scenario};

#[derive(Clone, clap::Args)]
pub struct Args {
    /// Run only the scenarios whose names contain one of these. `full-load` runs only if named
    names: Vec<String>,
    /// Print the scenarios' names, and run none
    #[arg(long)]
    list: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many scenarios to run at once [default: two for every three cores]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// Also fail the scenarios of overload if they were slow
    #[arg(long)]
    timed: bool,
    /// Fail no scenario for being slow, which a busy machine can cause
    #[arg(long, conflicts_with = "timed")]
    untimed: bool,
    /// The first of the loopback ports to use, three a scenario
    #[arg(long, default_value_t = 22_100)]
    port: u16,
    /// Where to put the clusters. Those that break a promise stay, with their logs
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Keep every cluster's folder
    #[arg(long)]
    keep: bool,
}

impl Args {
    /// A scenario of overload holds its nodes to a few cores, so any other work there makes it slow.
    fn judges_time(&self, scenario: &Scenario) -> bool {
        self.timed || (!self.untimed && scenario.shape.cores.is_empty())
    }
}

/// Returns whether every scenario passed.
pub async fn run(args: Args, convoy: &Path) -> Result<bool> {
    let mut chosen = scenarios::all();
    chosen.retain(|it| {
        if it.shape.is_large {
            return args.names.contains(&it.name);
        }
        args.names.is_empty() || args.names.iter().any(|name| it.name.contains(name))
    });
    ensure!(!chosen.is_empty(), "no scenario has such a name");
    if args.list {
        chosen.iter().for_each(|scenario| println!("{}", scenario.name));
        return Ok(true);
    }
    std::fs::create_dir_all(&args.scratch)?;
    let scratch = args.scratch.canonicalize()?;
    let tools = tempfile::tempdir_in(&scratch)?;
    let shim = shim::build(tools.path())?;
    // A scenario takes about a core, and must not be short of it.
    let jobs = args
        .jobs
        .map_or((2 * std::thread::available_parallelism()?.get()).div_ceil(3), usize::from);
    let (room, mut playing) = (Arc::new(Semaphore::new(jobs)), JoinSet::new());
    for (scenario, port) in chosen.into_iter().zip((args.port..).step_by(machine::PORTS.into())) {
        let name = &scenario.name;
        if scenario.shape.small_disks && !SmallDisk::is_allowed(&tools.path().join("disk")).await {
            println!("{name} SKIPPED: this machine allows no mount in a user namespace");
            continue;
        }
        let share = room.clone().acquire_many_owned(scenario.weight().min(jobs) as u32).await?;
        let folder = TempDir::with_prefix_in(format!("{name}-"), &scratch)?;
        let mut player = Command::new(std::env::current_exe()?);
        player.args(["play", name, &format!("--seed={}", args.seed), &format!("--port={port}")]);
        player.arg("--convoy").arg(convoy.canonicalize()?).arg("--shim").arg(&shim);
        let player = player.arg("--folder").arg(folder.path()).stdout(Stdio::piped()).spawn()?;
        let args = args.clone();
        playing.spawn(async move {
            let failure = report(&scenario, player, folder, &args).await;
            drop(share);
            failure
        });
    }
    let outcomes = playing.join_all().await;
    let played = outcomes.len();
    let failures: Vec<Failure> = outcomes.into_iter().flatten().collect();
    print!("{}", postmortem::write(&failures));
    println!("{} of {played} scenarios passed", played - failures.len());
    Ok(failures.is_empty())
}

/// Waits for a scenario's end, and prints how it went.
async fn report(
    scenario: &Scenario,
    player: Child,
    mut folder: TempDir,
    args: &Args,
) -> Option<Failure> {
    let started = Instant::now();
    let outcome = Outcome::of(player).await.unwrap_or_else(|error| Outcome::wrecked(&error));
    let passed = outcome.is_clean || (outcome.is_right && !args.judges_time(scenario));
    let mut text = format!(
        "{} (seed {}, {:.0?}) {}",
        scenario.name,
        args.seed,
        started.elapsed(),
        outcome.text
    );
    if args.keep || !outcome.is_clean {
        folder.disable_cleanup(true);
        text += &format!("\n  logs: {}", folder.path().display());
    }
    println!("{text}");
    (!passed).then(|| Failure { report: text, folder: folder.path().into() })
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    #[test]
    fn only_the_scenarios_of_overload_may_be_slow() {
        let given = Args::augment_args(clap::Command::new("run")).get_matches_from(["run"]);
        let (args, all) = (Args::from_arg_matches(&given).unwrap(), scenarios::all());
        let spared = all.iter().filter(|it| !args.judges_time(it)).map(|it| &it.name);
        assert_eq!(Vec::from_iter(spared), ["burst", "overload", "swamped"]);
    }
}
