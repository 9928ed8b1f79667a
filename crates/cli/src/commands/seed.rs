//! `convoy seed`: finds the trips in a history file, and teaches them to a cluster's route model.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use convoy_client::{Client, ConnectArgs};
use convoy_core::RouteInput;
use convoy_detect::local::Local;
use convoy_formats::{ReadOptions, Replay};
use convoy_routes::local::{Replayer, Scorer};
use tokio::runtime::Runtime;

/// The points in one request, which keeps it under the interface's 2 MiB.
const REQUEST_POINTS: usize = 16_384;
/// A full queue makes room at the next slice.
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
pub struct Args {
    /// Past positions, in any form that scan reads
    file: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    read: ReadOptions,
}

struct Courier {
    client: Client,
    runtime: Runtime,
    waiting: Vec<RouteInput>,
    sent: usize,
}

impl Courier {
    fn push(&mut self, trips: impl Iterator<Item = RouteInput>) -> Result<()> {
        for trip in trips {
            self.waiting.push(trip);
            if self.waiting.iter().map(RouteInput::points).sum::<usize>() >= REQUEST_POINTS {
                self.send()?;
                eprintln!("so far: {} trips", self.sent);
            }
        }
        Ok(())
    }

    fn send(&mut self) -> Result<()> {
        if !self.waiting.is_empty() {
            self.runtime.block_on(self.client.add_route_inputs(&self.waiting))?;
        }
        self.sent += std::mem::take(&mut self.waiting).len();
        Ok(())
    }
}

pub fn run(args: Args) -> Result<()> {
    let (client, runtime) = (args.connect.connect()?, Runtime::new()?);
    let settings = runtime.block_on(client.status())?.charter.settings;
    let (epochs, tally) = Replay::read(&args.file, &args.read, settings)?;
    let client = client.with_patience(PATIENCE);
    let mut courier = Courier { client, runtime, waiting: Vec::new(), sent: 0 };
    let mut scorer =
        Scorer::new(settings, Local::best_shards(tally.accepted as usize / epochs.len().max(1)));
    scorer.knowledge.waits_for_ends = true;
    let mut replayer = Replayer::new(settings, &mut scorer, |scorer, slice, fleets| {
        let (_, lesson) = scorer.score_only(slice, fleets);
        scorer.knowledge.learn(slice, &lesson);
        lesson.trips().collect()
    });
    for epoch in epochs {
        let epoch = epoch?;
        courier.push(replayer.push(epoch.epoch, &epoch.batches).into_iter())?;
    }
    courier.push(replayer.finish().into_iter())?;
    courier.send()?;
    eprintln!("{tally}");
    eprintln!(
        "saved {} trips; status counts those that are still waiting to be learned",
        courier.sent
    );
    Ok(())
}
