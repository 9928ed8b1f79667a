//! The work that the coordinator asks of a node, one step of one stage at a time.

use std::sync::Arc;

use bytes::Bytes;
use convoy_detect::cells;
use convoy_detect::chain::{Reducer, Scope, Wanted};
use convoy_net::Address;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::layout::Layout;
use super::mailbox::{Post, Run, superseded};
use super::rehearsal::{self, segments};
use crate::Node;
use crate::cluster::topology::group_of;
use crate::codec::{encode, entry};
use crate::control::annex;
use crate::routes::{self, TripsOutcome};
use crate::rpc::{Call, PATIENCE, Result};
use crate::shard::{Command, Propose, State};

/// The stages, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// A source waits for the seal, and sends its segments to the owners.
    Scatter,
    /// An owner clusters its cell, and replies with the boundary.
    Cluster,
    /// An owner takes the stitched boundary, and sends the labels to the sources.
    Label,
    /// A source sends the vehicles that may be in a group to the owners, and replies with its
    /// report on their trips.
    Nominate,
    /// An owner finds groups and IDs, and replies with the events and the blocks that it deferred.
    Reduce,
    /// If any were deferred, a source sends the owners the rest of their vehicles.
    Recall,
    /// An owner then decides those blocks, and replies with their events.
    Resume,
    /// With annexes, an owner has kept its events, and now commits them. It replies with the latest
    /// slice that each annex then had whole.
    Store,
    /// An owner sends the changed IDs to the sources.
    Assign,
    /// A source commits the outcome to its shard's log.
    Commit,
}

impl Layout {
    /// The nodes that run a stage's steps.
    pub fn workers(&self, stage: Stage) -> &[Address] {
        match stage {
            Stage::Scatter | Stage::Nominate | Stage::Recall | Stage::Commit => &self.sources,
            Stage::Cluster
            | Stage::Label
            | Stage::Reduce
            | Stage::Resume
            | Stage::Store
            | Stage::Assign => &self.owners,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub run: Run,
    pub stage: Stage,
    /// The shard or part.
    pub index: usize,
    pub layout: Arc<Layout>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Done {
    /// The segments that an owner clustered, or the events that it found.
    pub count: usize,
    pub bytes: Bytes,
    /// The blocks whose quiet vehicles an owner needs.
    pub wanted: Bytes,
}

impl Call for Task {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = Done;

    async fn serve(self, node: &Arc<Node>, body: Bytes) -> Result<Done> {
        node.mailbox.keep(self.run, |desk| desk.layout.replace(self.layout.clone()))?;
        match self.stage {
            Stage::Scatter => self.scatter(node).await?,
            Stage::Cluster => return self.cluster(node).await,
            Stage::Label => self.label(node, body).await?,
            Stage::Nominate => return self.nominate(node).await,
            Stage::Reduce => return self.reduce(node, Post::Candidates).await,
            Stage::Recall => self.recall(node, body).await?,
            Stage::Resume => return self.reduce(node, Post::Recalled).await,
            Stage::Store => return self.store(node).await,
            Stage::Assign => self.assign(node).await?,
            Stage::Commit => return self.commit(node, body).await,
        }
        Ok(Done::default())
    }
}

impl Task {
    async fn scatter(self, node: &Node) -> Result<()> {
        let Self { run, index: shard, layout, .. } = self;
        let copy = node.shard_copy(shard)?;
        rehearsal::until_sealed(node, &copy, run).await?;
        let machine = &copy.machine;
        let (settings, shared) = (machine.charter.settings, layout.clone());
        let scatter = move |state: &State| {
            let segments = segments(state, run.slice)?;
            Result::Ok(cells::scatter(
                &settings,
                &shared.plan,
                segments.segments(),
                segments.keys(),
            ))
        };
        let (letters, routing) = machine.study(scatter).await?;
        node.mailbox.keep(run, |desk| desk.routings.insert(shard, routing))?;
        node.post(run, Post::Segments, shard, letters, &layout.owners).await
    }

    async fn cluster(self, node: &Node) -> Result<Done> {
        let Self { run, index: part, layout, .. } = self;
        let settings = node.known_charter()?.settings;
        let inputs = node.mailbox.collect(run, Post::Segments, part, layout.sources.len())?;
        let cluster = move || cells::cluster(&settings, &layout.plan, part, &inputs);
        let began = Instant::now();
        let (clustered, bytes) = node.env.compute.run(cluster).await;
        let count = clustered.owned();
        node.pace.record(count, began.elapsed());
        node.mailbox.keep(run, |desk| desk.clusters.insert(part, clustered))?;
        Ok(Done { count, bytes, ..Done::default() })
    }

    async fn label(self, node: &Node, stitched: Bytes) -> Result<()> {
        let Self { run, index: part, layout, .. } = self;
        let clustered = node.mailbox.with(run, |desk| desk.clusters.remove(&part))?;
        let letters = node.env.compute.run(move || clustered.labels(&stitched)).await;
        node.post(run, Post::Labels, part, letters, &layout.sources).await
    }

    async fn nominate(self, node: &Node) -> Result<Done> {
        let Self { run, index: shard, layout, .. } = self;
        let parts = layout.owners.len();
        let scope = Scope::best(layout.sources.len(), parts);
        let replies = node.mailbox.collect(run, Post::Labels, shard, parts)?;
        let routing = node.mailbox.with(run, |desk| desk.routings.remove(&shard))?;
        let knowledge = node.knowledge(run.slice).await?;
        let nominate = move |state: &State| {
            let segments =
                state.segments.lock().clone().filter(|_| state.shard.next() == run.slice)?;
            let report = routes::report(state, &segments, &knowledge);
            let (letters, draft) =
                state.shard.nominate(&segments, routing.gather(&replies), parts, scope);
            Some((letters, draft, report))
        };
        let (letters, draft, report) =
            node.shard_copy(shard)?.machine.study(nominate).await.ok_or_else(superseded)?;
        node.mailbox.keep(run, |desk| desk.drafts.insert(shard, draft))?;
        node.post(run, Post::Candidates, shard, letters, &layout.owners).await?;
        Ok(Done { bytes: report, ..Done::default() })
    }

    async fn reduce(self, node: &Node, post: Post) -> Result<Done> {
        let Self { run, index: part, layout, .. } = self;
        let (settings, shards) = (node.known_charter()?.settings, layout.sources.len());
        let inputs = node.mailbox.collect(run, post, part, shards)?;
        let mut reducer = match post {
            Post::Recalled => node.mailbox.with(run, |desk| desk.reducers.remove(&part))?,
            _ => Reducer::new(settings, run.slice, shards),
        };
        let annexes = node.view()?.topology.annexes;
        let reduce = move || {
            let (events, wanted) = reducer.reduce(&inputs);
            let mut done = Done { count: events.len(), wanted: wanted.into(), ..Done::default() };
            let mut dealt = Vec::new();
            if annexes > 0 {
                dealt = annex::deal(&events, annexes);
            } else if !events.is_empty() {
                done.bytes = encode(&events).into();
            }
            (done, dealt, reducer)
        };
        let (done, dealt, reducer) = node.env.compute.run(reduce).await;
        node.mailbox.keep(run, |desk| {
            desk.events.entry(part).or_default().extend(dealt);
            desk.reducers.insert(part, reducer)
        })?;
        Ok(done)
    }

    async fn store(self, node: &Node) -> Result<Done> {
        let Self { run, index: part, layout, .. } = self;
        let dealt = node.mailbox.with(run, |desk| desk.events.remove(&part))?;
        let share = |annex| {
            let chunks = dealt.iter().filter(|(to, _)| *to == annex).map(|(_, chunk)| chunk);
            encode(&Vec::from_iter(chunks)).into()
        };
        let command = annex::Command::Store { run, part, parts: layout.owners.len() };
        let held = node.tell_annexes(command, share).await?;
        Ok(Done { bytes: encode(&held).into(), ..Done::default() })
    }

    async fn recall(self, node: &Node, wanted: Bytes) -> Result<()> {
        let Self { run, index: shard, layout, .. } = self;
        let parts = layout.owners.len();
        let draft = node.mailbox.with(run, |desk| desk.drafts.get(&shard).cloned())?;
        let recall = move |state: &State| {
            let segments =
                state.segments.lock().clone().filter(|_| state.shard.next() == run.slice)?;
            Some(state.shard.recall(&segments, &draft, &Wanted::read(&wanted), parts))
        };
        let letters = node.shard_copy(shard)?.machine.study(recall).await.ok_or_else(superseded)?;
        node.post(run, Post::Recalled, shard, letters, &layout.owners).await
    }

    async fn assign(self, node: &Node) -> Result<()> {
        let Self { run, index: part, layout, .. } = self;
        let letters = node.mailbox.with(run, |desk| desk.reducers.remove(&part))?.finish();
        node.post(run, Post::Assignments, part, letters, &layout.sources).await
    }

    async fn commit(self, node: &Node, destinations: Bytes) -> Result<Done> {
        let Self { run, index: shard, layout, .. } = self;
        let assignments =
            node.mailbox.collect(run, Post::Assignments, shard, layout.owners.len())?;
        let draft = node.mailbox.with(run, |desk| desk.drafts.remove(&shard))?;
        let (assessed, lesson) = routes::outcome(node, shard, run.slice).await?;
        let finish =
            move || entry(&TripsOutcome { assessed, destinations }, &draft.finish(&assignments));
        let outcome = node.env.compute.run(finish).await;
        let stage = Propose { shard, command: Command::Stage(run.slice) };
        node.call_group(group_of(shard), &stage, outcome, PATIENCE).await?;
        Ok(Done { bytes: lesson, ..Done::default() })
    }
}
