//! `convoy-faults run`: plays scenarios side by side, each on a cluster of its own.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::lab::disk::SmallDisk;
use crate::lab::{machine, shim};
use crate::player::Outcome;
use crate::postmortem::{self, Failure};
use crate::record::figures::Margin;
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
    /// The first of the loopback ports to use, four a scenario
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

/// Decides when each scenario starts.
struct Queue {
    waiting: Vec<Scenario>,
    playing: Vec<Arc<Scenario>>,
    jobs: usize,
}

impl Queue {
    fn new(waiting: Vec<Scenario>, jobs: usize) -> Self {
        Self { waiting, playing: Vec::new(), jobs }
    }

    /// Others pass one that waits for its cores, but not one that waits for room, or it would starve.
    fn start_next(&mut self) -> Option<Arc<Scenario>> {
        let has_cores = |it: &Scenario| !self.playing.iter().any(|other| it.shares_a_core(other));
        let next = self.waiting.iter().position(has_cores)?;
        let taken: usize = self.playing.iter().map(|it| it.weight()).sum();
        if taken + self.waiting[next].weight().min(self.jobs) > self.jobs {
            return None;
        }
        self.playing.push(Arc::new(self.waiting.remove(next)));
        self.playing.last().cloned()
    }

    fn end(&mut self, scenario: &Scenario) {
        self.playing.retain(|it| it.name != scenario.name);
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
    let mut queue = Queue::new(chosen, jobs);
    let (mut playing, mut outcomes, mut port) = (JoinSet::new(), Vec::new(), args.port);
    let mut margins = Vec::new();
    loop {
        let Some(scenario) = queue.start_next() else {
            let Some(ended) = playing.join_next().await else { break };
            let (scenario, (failure, used)): (Arc<Scenario>, (_, Vec<Margin>)) = ended?;
            queue.end(&scenario);
            outcomes.push(failure);
            let nearest = used.into_iter().max_by_key(Margin::percent_used);
            margins.extend(nearest.map(|it| (scenario.name.clone(), it)));
            continue;
        };
        let name = &scenario.name;
        if scenario.shape.small_disks && !SmallDisk::is_allowed(&tools.path().join("disk")).await {
            println!("{name} SKIPPED: this machine allows no mount in a user namespace");
            queue.end(&scenario);
            continue;
        }
        let folder = TempDir::with_prefix_in(format!("{name}-"), &scratch)?;
        let mut player = Command::new(std::env::current_exe()?);
        player.args(["play", name, &format!("--seed={}", args.seed), &format!("--port={port}")]);
        player.arg("--convoy").arg(convoy.canonicalize()?).arg("--shim").arg(&shim);
        let player = player.arg("--folder").arg(folder.path()).stdout(Stdio::piped()).spawn()?;
        let args = args.clone();
        playing.spawn(async move {
            let reported = report(&scenario, player, folder, &args).await;
            (scenario, reported)
        });
        port += machine::PORTS;
    }
    let played = outcomes.len();
    let failures: Vec<Failure> = outcomes.into_iter().flatten().collect();
    print!("{}", postmortem::write(&failures));
    print!("{}", postmortem::near_misses(margins));
    println!("{} of {played} scenarios passed", played - failures.len());
    print!("{}", postmortem::last_lines(&failures));
    Ok(failures.is_empty())
}

/// Waits for a scenario's end, and prints how it went.
async fn report(
    scenario: &Scenario,
    player: Child,
    mut folder: TempDir,
    args: &Args,
) -> (Option<Failure>, Vec<Margin>) {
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
    let (name, first_finding) = (scenario.name.clone(), outcome.first_finding);
    let failure = Failure { name, first_finding, report: text, folder: folder.path().into() };
    ((!passed).then_some(failure), outcome.margins)
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    #[test]
    fn every_scenario_starts_and_one_that_waits_for_its_cores_holds_up_no_other() {
        let (mut queue, mut order) = (Queue::new(scenarios::all(), 14), Vec::new());
        loop {
            order.extend(std::iter::from_fn(|| queue.start_next()).map(|it| it.name.clone()));
            let plays = |name| queue.playing.iter().any(|it| it.name == name);
            assert!(!(plays("burst") && plays("overload")));
            assert!(queue.playing.iter().map(|it| it.weight().min(14)).sum::<usize>() <= 14);
            let Some(oldest) = queue.playing.first().cloned() else { break };
            queue.end(&oldest);
        }
        let place = |name| order.iter().position(|it| it == name).unwrap();
        assert!(order.len() == scenarios::all().len() && place("swamped") < place("overload"));
    }

    #[test]
    fn only_the_scenarios_of_overload_may_be_slow() {
        let given = Args::augment_args(clap::Command::new("run")).get_matches_from(["run"]);
        let (args, all) = (Args::from_arg_matches(&given).unwrap(), scenarios::all());
        let spared = all.iter().filter(|it| !args.judges_time(it)).map(|it| &it.name);
        assert_eq!(Vec::from_iter(spared), ["burst", "overload", "swamped"]);
    }
}
