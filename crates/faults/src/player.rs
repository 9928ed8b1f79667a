//! Plays one scenario for the runner, in a process of its own. So no other scenario's load delays
//! its proxies, and no other's flood of connections uses up its open files.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use tokio::process::Child;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::check::Verdict;
use crate::lab::{Lab, Site};
use crate::record::figures::Margin;
use crate::scenarios::{self, Scenario};

/// Until the first slices close, a fault would have little to break.
const WARM_UP: Duration = Duration::from_secs(7);

#[derive(clap::Args)]
pub struct Args {
    name: String,
    #[arg(long)]
    seed: u64,
    #[arg(long)]
    port: u16,
    #[arg(long)]
    shim: PathBuf,
    #[arg(long)]
    folder: PathBuf,
    #[arg(long, value_delimiter = ',')]
    held_cores: Vec<usize>,
}

/// What a player prints, as JSON.
#[derive(Default, Deserialize, Serialize)]
pub struct Outcome {
    pub text: String,
    /// Whether every promise held, the timed ones aside.
    pub is_right: bool,
    /// Whether those held too.
    pub is_clean: bool,
    /// Empty if there is none.
    pub first_finding: String,
    pub margins: Vec<Margin>,
}

impl Outcome {
    pub async fn of(player: Child) -> Result<Self> {
        let output = player.wait_with_output().await?;
        ensure!(output.status.success(), "its process ended with {}", output.status);
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    pub fn wrecked(error: &anyhow::Error) -> Self {
        let first_finding = format!("{error:#}");
        Self { text: format!("FAILED: {first_finding}"), first_finding, ..Self::default() }
    }
}

pub fn run(args: Args, convoy: PathBuf) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let scenario = scenarios::all().into_iter().find(|it| it.name == args.name);
    let scenario = scenario.context("no scenario has this name")?;
    // The shim ends a node when the thread that started it ends, so no thread may retire.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(if scenario.shape.is_large { 12 } else { 4 })
        .thread_keep_alive(Duration::from_secs(86_400))
        .enable_all()
        .build()?;
    let outcome = match runtime.block_on(play(&scenario, &args, convoy)) {
        Ok(verdict) => Outcome {
            text: verdict.to_string(),
            is_right: verdict.is_right(),
            is_clean: verdict.broken.is_empty(),
            first_finding: verdict.first_finding().unwrap_or_default(),
            margins: verdict.figures.margins,
        },
        Err(error) => Outcome::wrecked(&error),
    };
    println!("{}", serde_json::to_string(&outcome)?);
    Ok(())
}

async fn play(scenario: &Scenario, args: &Args, convoy: PathBuf) -> Result<Verdict> {
    let site = Site {
        convoy,
        shim: args.shim.clone(),
        first_port: args.port,
        held_cores: args.held_cores.clone(),
    };
    let seed = xxh3_64_with_seed(scenario.name.as_bytes(), args.seed);
    let mut lab = Lab::open(site, scenario.shape, &args.folder, seed).await?;
    sleep(WARM_UP).await;
    let played = async {
        (scenario.story)(&mut lab).await?;
        lab.check().await
    };
    let verdict = played.await.unwrap_or_else(|error| Verdict::of_wreck(&lab.recorder, &error));
    lab.close().await;
    std::fs::write(args.folder.join("verdict.json"), serde_json::to_vec(&verdict)?)?;
    Ok(verdict)
}
