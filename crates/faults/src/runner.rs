//! `convoy-faults run`: plays scenarios side by side, each on a cluster and cores of its own.
//!
//! It deals out the cores that it may use, so `taskset` limits how many play at once.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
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
    /// Fail no scenario for being slow, which a busy machine can cause
    #[arg(long)]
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

/// Decides when each scenario starts, and on which cores.
struct Queue {
    waiting: Vec<Scenario>,
    free: Vec<usize>,
    all_cores: usize,
}

/// A scenario with its cores.
struct Turn {
    scenario: Scenario,
    cores: Vec<usize>,
}

impl Queue {
    fn new(waiting: Vec<Scenario>, cores: Vec<usize>) -> Self {
        Self { waiting, all_cores: cores.len(), free: cores }
    }

    /// The first for which enough cores are free. So none idles while a large one waits.
    fn start_next(&mut self) -> Option<Turn> {
        let wanted = |it: &Scenario| it.cores().min(self.all_cores);
        let next = self.waiting.iter().position(|it| wanted(it) <= self.free.len())?;
        let scenario = self.waiting.remove(next);
        let cores = self.free.split_off(self.free.len() - wanted(&scenario));
        Some(Turn { scenario, cores })
    }

    fn end(&mut self, turn: Turn) {
        self.free.extend(turn.cores);
    }
}

impl Turn {
    /// The player's process. It keeps off the cores that its nodes are held to, if there are others.
    fn player(&self) -> Result<Command> {
        let list = |cores: &[usize]| Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
        let (held, others) = self.cores.split_at(self.scenario.held_cores().min(self.cores.len()));
        let mut player = Command::new("taskset");
        player.args(["--cpu-list", &list(if others.is_empty() { held } else { others })]);
        player.arg(std::env::current_exe()?).args(["play", &self.scenario.name]);
        player.args(held.iter().map(|core| format!("--held-cores={core}")));
        Ok(player)
    }
}

fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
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
    let mut queue = Queue::new(chosen, allowed_cores()?);
    let (mut playing, mut outcomes, mut port) = (JoinSet::new(), Vec::new(), args.port);
    let mut margins = Vec::new();
    loop {
        let Some(turn) = queue.start_next() else {
            let Some(ended) = playing.join_next().await else { break };
            let (turn, (failure, used)): (Turn, (_, Vec<Margin>)) = ended?;
            outcomes.push(failure);
            let nearest = used.into_iter().max_by_key(Margin::percent_used);
            margins.extend(nearest.map(|it| (turn.scenario.name.clone(), it)));
            queue.end(turn);
            continue;
        };
        let Scenario { name, shape, .. } = &turn.scenario;
        if shape.small_disks && !SmallDisk::is_allowed(&tools.path().join("disk")).await {
            println!("{name} SKIPPED: this machine allows no mount in a user namespace");
            queue.end(turn);
            continue;
        }
        let folder = TempDir::with_prefix_in(format!("{name}-"), &scratch)?;
        let mut player = turn.player()?;
        player.args([format!("--seed={}", args.seed), format!("--port={port}")]);
        player.arg("--convoy").arg(convoy.canonicalize()?).arg("--shim").arg(&shim);
        let player = player.arg("--folder").arg(folder.path()).stdout(Stdio::piped()).spawn()?;
        let args = args.clone();
        playing.spawn(async move {
            let reported = report(&turn.scenario, player, folder, &args).await;
            (turn, reported)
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
    let is_only_slow = outcome.is_right && !outcome.is_clean;
    let open_bug = scenario.shape.slow_by.filter(|_| is_only_slow);
    let passed = outcome.is_clean || open_bug.is_some() || (is_only_slow && args.untimed);
    let mut text = format!(
        "{} (seed {}, {:.0?}) {}",
        scenario.name,
        args.seed,
        started.elapsed(),
        outcome.text
    );
    if let Some(bug) = open_bug {
        text += &format!("\n  an expected failure: {bug} is open");
    }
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
    use std::collections::{BTreeSet, VecDeque};

    use super::*;

    #[test]
    fn every_scenario_starts_and_no_two_share_a_core() {
        for cores in [1, 2, 24] {
            let mut queue = Queue::new(scenarios::all(), (0..cores).collect());
            let (mut playing, mut ended) = (VecDeque::new(), 0);
            loop {
                playing.extend(std::iter::from_fn(|| queue.start_next()));
                let taken = Vec::from_iter(playing.iter().flat_map(|it| it.cores.clone()));
                assert_eq!(BTreeSet::from_iter(&taken).len(), taken.len());
                let Some(oldest) = playing.pop_front() else { break };
                assert_eq!(oldest.cores.len(), oldest.scenario.cores().min(cores));
                queue.end(oldest);
                ended += 1;
            }
            assert_eq!(ended, scenarios::all().len());
        }
    }

    #[test]
    fn only_one_scenario_may_be_slow() {
        let spared = scenarios::all().into_iter().filter(|it| it.shape.slow_by.is_some());
        assert_eq!(Vec::from_iter(spared.map(|it| it.name)), ["swamped"]);
    }
}
