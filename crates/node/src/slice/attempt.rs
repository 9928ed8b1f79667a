//! One attempt at a slice, as the coordinator runs it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{RouteInput, Slice};
use convoy_detect::cells;
use convoy_detect::chain::Published;
use convoy_service::{FIFTH_VERSION, SliceStatus};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SliceNode;
use super::layout::Layout;
use super::mailbox::Run;
use super::progress::Progress;
use super::suspicion::Suspicion;
use super::task::{Done, Stage};
use crate::codec::{decode, encode, entry};
use crate::control::alerts::pack;
use crate::control::continuity::{AskDigest, AskPublished};
use crate::routes;
use crate::rpc::Result;
use crate::topology::CONTROL;

/// The stages that need nothing from the coordinator.
const SELF_STARTING: [Stage; 7] = {
    use Stage::*;
    [Scatter, Cluster, Nominate, Reduce, Recall, Resume, Report]
};

/// What an attempt has found.
#[derive(Serialize, Deserialize)]
pub struct Detected {
    pub status: SliceStatus,
    /// The slice's events, as the control log takes them.
    pub events: Bytes,
    /// Of all its group events, whichever log has them.
    pub digest: u64,
}

pub struct Attempt<'a> {
    node: &'a SliceNode,
    pub run: Run,
    pub layout: Arc<Layout>,
    /// The declared destinations and past trips that the slice takes with it.
    inputs: Arc<Vec<RouteInput>>,
    /// Whether the slice was published before the attempt began.
    is_rerun: bool,
    pub progress: Progress<'a>,
}

impl<'a> Attempt<'a> {
    pub fn new(
        node: &'a SliceNode,
        suspicion: &'a mut Suspicion,
        run: Run,
        layout: Arc<Layout>,
        inputs: Arc<Vec<RouteInput>>,
        until_close: Duration,
    ) -> Self {
        let close = Instant::now() + until_close;
        let progress = Progress::new(node, suspicion, run, layout.clone(), close);
        let is_rerun =
            node.control.copy().is_ok_and(|it| run.slice <= *it.machine.published.borrow());
        Self { node, run, layout, inputs, is_rerun, progress }
    }

    pub async fn detect(&mut self) -> Result<Detected> {
        let compute = &self.node.env.compute;
        let published = match self.is_rerun && self.layout.version == FIFTH_VERSION {
            true => Some(self.published_groups().await?),
            false => None,
        };
        // A key for each attempt, so that none meets the collision that an earlier one did.
        let key = xxh3_64_with_seed(&encode(&self.run), self.node.env.secret);
        self.progress.start(&SELF_STARTING, |stage, _| match stage {
            Stage::Nominate => encode(&key).into(),
            Stage::Reduce => encode(&published).into(),
            _ => Bytes::new(),
        });
        let cells = self.progress.finish(Stage::Cluster).await?;
        let segments: usize = cells.iter().map(|cell| cell.count).sum();
        let busiest = cells.iter().map(|cell| cell.count).max().unwrap_or(0);

        self.stitch(cells, Stage::Label).await?;
        let mut reduced = self.progress.finish(Stage::Reduce).await?;
        reduced.extend(self.progress.finish(Stage::Resume).await?);
        let reports = self.progress.finish(Stage::Report).await?;
        let (count, bytes) = compute.run(move || routes::conclude(&contents(reports))).await;
        reduced.extend((count > 0).then(|| Done { count, bytes, ..Done::default() }));
        let status = SliceStatus {
            slice: self.run.slice,
            segments: segments as u64,
            busiest_share: busiest as f64 / segments.max(1) as f64,
            events: reduced.iter().map(|part| part.count as u64).sum(),
            stages: std::mem::take(&mut self.progress.laps),
            ..SliceStatus::default()
        };
        let digest = reduced.iter().map(|part| part.digest).fold(0, u64::wrapping_add);
        reduced.retain(|part| !part.bytes.is_empty());
        let bytes = reduced.iter().map(|part| part.bytes.len()).sum();
        let events = self.node.copy(bytes, move || entry(&Bytes::new(), &pack(&contents(reduced))));
        Ok(Detected { status, events: events.await, digest })
    }

    /// Joins the clusters that cross cells, and starts the stage that takes their labels.
    async fn stitch(&mut self, cells: Vec<Done>, label: Stage) -> Result<()> {
        let (settings, compute) = (self.layout.rule.settings, &self.node.env.compute);
        let stitched = compute.run(move || cells::stitch(&settings, &contents(cells))).await;
        self.progress.note("stitch");
        self.progress.start(&[label], |_, parts| encode(&pick(&stitched, parts)).into());
        Ok(())
    }

    /// Has the owners commit their events to the annexes, if there are any, as they find them.
    pub fn start_storing(&mut self) -> Result<()> {
        if self.layout.partitioning.count_at(self.run.slice) > 0 {
            self.progress.start(&[Stage::Store], |_, _| Bytes::new());
        }
        Ok(())
    }

    /// Waits for the storing, and says whether every annex has the slice. Only then may it be published.
    pub async fn stored(&mut self) -> Result<bool> {
        let annexes = self.layout.partitioning.count_at(self.run.slice);
        if annexes == 0 {
            return Ok(true);
        }
        let replies = self.progress.finish(Stage::Store).await?;
        let held: Vec<Vec<Slice>> = replies.iter().map(|done| decode(&done.bytes)).collect();
        let is_whole = |annex: usize| held.iter().any(|held| held[annex] >= self.run.slice);
        Ok((0..annexes).all(is_whole))
    }

    /// The digest of the slice's group events as they are published, by whichever attempts.
    pub async fn published_digest(&mut self) -> Result<u64> {
        let (node, slice, born_from) =
            (self.node, self.run.slice, self.layout.continuity.restart_at);
        let logs = self.layout.partitioning.logs_at(slice).into_iter().chain([CONTROL]);
        let ask =
            |group| async move { node.ask(group, &AskDigest { group, slice, born_from }).await };
        Ok(try_join_all(logs.map(ask)).await?.into_iter().fold(0, u64::wrapping_add))
    }

    /// The groups that the slice's published events start or change.
    async fn published_groups(&mut self) -> Result<Vec<Published>> {
        let (node, slice) = (self.node, self.run.slice);
        let logs = self.layout.partitioning.logs_at(slice).into_iter().chain([CONTROL]);
        let ask = |group| async move { node.ask(group, &AskPublished { group, slice }).await };
        Ok(try_join_all(logs.map(ask)).await?.concat())
    }

    /// Gets the outcome into every shard's log, one shard after another over `spread`. Returns the
    /// slice's lesson.
    pub async fn commit(&mut self, spread: Duration) -> Result<Bytes> {
        // No alert waits for the second judgement, which first counts in the next slice.
        if self.layout.rule.rejudged_at(self.run.slice).is_some() {
            self.progress.start(&[Stage::Rescatter, Stage::Recluster], |_, _| Bytes::new());
            self.progress.allow(spread);
            let cells = self.progress.finish(Stage::Recluster).await?;
            self.stitch(cells, Stage::Relabel).await?;
        }
        let destinations = routes::deal(&self.inputs, &self.layout.map);
        let published = match self.is_rerun {
            true => Some(
                routes::published(&self.node.routes, self.run.slice, self.layout.map.clone())
                    .await?,
            ),
            false => None,
        };
        self.progress.start(&[Stage::Assign, Stage::Commit], |stage, shards| match stage {
            Stage::Commit => {
                let published = published.as_ref().map(|all| encode(&pick(all, shards)));
                entry(&(spread, pick(&destinations, shards)), &published.unwrap_or_default())
            }
            _ => Bytes::new(),
        });
        self.progress.allow(spread);
        let (parts, inputs) = (self.progress.finish(Stage::Commit).await?, self.inputs.clone());
        let to_relay = routes::to_relay(&self.node.routes, self.run.slice).await?;
        Ok(self
            .node
            .env
            .compute
            .run(move || routes::lesson(&contents(parts), &inputs, to_relay))
            .await)
    }
}

fn contents(replies: Vec<Done>) -> Vec<Bytes> {
    replies.into_iter().map(|done| done.bytes).collect()
}

fn pick(all: &[Bytes], indices: &[usize]) -> Vec<Bytes> {
    indices.iter().map(|&index| all[index].clone()).collect()
}
