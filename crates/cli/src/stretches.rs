//! A cluster's saved fixes, a stretch of `received` time after another, each fetched ahead of its use.
//!
//! A node reads every file that a stretch touches in full, and a file covers a minute or more. So
//! stretches are long, and wait compressed in the temporary folder.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use convoy_client::{Client, ClientError};
use convoy_core::{Millis, Settings, Slice};
use convoy_formats::{Epochs, Replay};
use futures::TryStreamExt;
use tokio::runtime::Runtime;
use tokio_util::task::AbortOnDropHandle;

/// A stretch is sized to hold about this many fixes.
const STRETCH_FIXES: u64 = 120_000_000;
const STRETCH_SLICES_MIN: Slice = 6;
const STRETCH_SLICES_MAX: Slice = 360;
const STRETCHES_AHEAD: usize = 2;
/// How often an export may break off.
const ATTEMPTS_MAX: u32 = 5;

#[derive(Debug, thiserror::Error)]
#[error("retention deleted fixes before they could be read; give a later --from")]
pub struct Overtaken;

pub struct Stretch {
    /// It ends at the close of this slice.
    pub through: Slice,
    pub fixes: u64,
    pub epochs: Epochs,
}

pub struct Stretches<'a> {
    client: Client,
    runtime: &'a Runtime,
    settings: Settings,
    /// Where the next one to be asked for starts, and how many slices it gets.
    from_ms: Millis,
    slices: Slice,
    last: Slice,
    /// Each with its number of slices.
    asked: VecDeque<(Slice, AbortOnDropHandle<Result<Stretch>>)>,
}

impl<'a> Stretches<'a> {
    /// From an instant until the close of `last`. The client is moved from node to node.
    pub fn new(
        client: Client,
        runtime: &'a Runtime,
        settings: Settings,
        from_ms: Millis,
        last: Slice,
    ) -> Self {
        Self {
            client,
            runtime,
            settings,
            from_ms,
            slices: STRETCH_SLICES_MIN,
            last,
            asked: VecDeque::new(),
        }
    }

    fn ask_ahead(&mut self) {
        let settings = self.settings;
        while self.asked.len() < STRETCHES_AHEAD && self.from_ms < settings.close_of(self.last) {
            let through = self.last.min(settings.closed_at(self.from_ms) + self.slices);
            let task =
                self.runtime.spawn(fetch(self.client.clone(), settings, self.from_ms, through));
            self.asked.push_back((self.slices, AbortOnDropHandle::new(task)));
            self.from_ms = settings.close_of(through);
        }
    }
}

impl Iterator for Stretches<'_> {
    type Item = Result<Stretch>;

    fn next(&mut self) -> Option<Self::Item> {
        self.ask_ahead();
        let (slices, task) = self.asked.pop_front()?;
        let stretch = self.runtime.block_on(task).expect("an export does not panic");
        Some(stretch.inspect(|stretch| {
            let fitting = (slices as u64 * STRETCH_FIXES / stretch.fixes.max(1)) as Slice;
            // An empty stretch may lie just before a large fleet's first fixes.
            self.slices = fitting.clamp(STRETCH_SLICES_MIN, STRETCH_SLICES_MAX.min(slices * 3 / 2));
            self.ask_ahead();
        }))
    }
}

async fn fetch(
    client: Client,
    settings: Settings,
    from_ms: Millis,
    through: Slice,
) -> Result<Stretch> {
    let mut attempts = 1;
    let outcome = loop {
        let outcome = download(&client, settings, from_ms, through).await;
        match outcome.as_ref().err().and_then(|error| error.downcast_ref::<ClientError>()) {
            Some(error) if error.is_retryable() && attempts < ATTEMPTS_MAX => {
                eprintln!("convoy: {error}; trying again");
            }
            _ => break outcome,
        }
        attempts += 1;
    };
    ensure!(client.status().await?.retains(from_ms), Overtaken);
    outcome
}

async fn download(
    client: &Client,
    settings: Settings,
    from_ms: Millis,
    through: Slice,
) -> Result<Stretch> {
    let (mut replay, mut fixes) = (Replay::frugal(settings), 0);
    let mut batches = client.export(from_ms, settings.close_of(through)).await?;
    // The next stretch comes from another node, and so does this one if it breaks off.
    client.move_on();
    while let Some(batch) = batches.try_next().await? {
        fixes += batch.fixes.len() as u64;
        replay.push(batch)?;
    }
    Ok(Stretch { through, fixes, epochs: replay.finish() })
}
