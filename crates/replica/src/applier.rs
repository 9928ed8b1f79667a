//! Feeds committed entries to the [`Machine`], and saves its checkpoints behind it.
//!
//! `openraft` runs this on a task of its own, so a slow command holds up neither heartbeats nor
//! log writes. Its "snapshot" is just the manifest of the last checkpoint that reached the disk.

use std::collections::VecDeque;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::files::Pending;
use crate::manifest::Manifest;
use crate::raft::{LogId, Raft, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::replica::Context;
use crate::{Checkpoint, Machine};

/// How many checkpoints' worth of log is kept for a peer that is fetching a snapshot.
const CHECKPOINTS_KEPT_MAX: usize = 4;
/// How long the log outlives its checkpoint, so that a follower briefly away needs no snapshot.
const CUT_DELAY: Duration = Duration::from_secs(15);

pub(crate) struct Job {
    meta: SnapshotMeta,
    checkpoint: BoxFuture<'static, Checkpoint>,
    _pending: Pending,
}

pub(crate) struct Applier {
    context: Arc<Context>,
    machine: Arc<dyn Machine>,
    membership: StoredMembership,
    jobs: mpsc::Sender<Job>,
    /// Makes stopping the replica wait until the machine has been let go.
    _running: TaskTrackerToken,
}

impl Applier {
    /// Applying waits if a checkpoint is being saved and another is queued already.
    pub fn new(context: Arc<Context>, machine: Arc<dyn Machine>) -> (Self, mpsc::Receiver<Job>) {
        let (jobs, queue) = mpsc::channel(1);
        let _running = context.tasks.token();
        (Self { context, machine, membership: StoredMembership::default(), jobs, _running }, queue)
    }

    async fn apply_command(&mut self, id: LogId, command: Bytes) -> io::Result<Bytes> {
        let _pending = self.context.files.pending();
        let applied = guard(&self.context, self.machine.apply(command)).await?;
        if let Some(checkpoint) = applied.checkpoint {
            let meta =
                SnapshotMeta { last_log_id: Some(id), last_membership: self.membership.clone() };
            let sent = self.jobs.send(Job { meta, checkpoint, _pending }).await;
            sent.map_err(|_| io::Error::other("checkpoints are no longer saved"))?;
        }
        Ok(applied.reply)
    }

    fn snapshot(&self) -> Option<Snapshot> {
        let manifest = self.context.files.manifest()?;
        Some(Snapshot { meta: manifest.meta.clone(), snapshot: manifest })
    }
}

/// Runs the machine's code until the replica stops. A panic in it is the node's failure.
async fn guard<T>(context: &Context, work: impl Future<Output = T>) -> io::Result<T> {
    match context.stop.run_until_cancelled(AssertUnwindSafe(work).catch_unwind()).await {
        Some(Ok(value)) => return Ok(value),
        Some(Err(_)) => context.fail("its state machine panicked"),
        None => (),
    }
    Err(io::Error::other("the replica has stopped"))
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Arc<Manifest>;
    type SnapshotBuilder = Built;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.context.applied(), self.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut is_backlog = false;
        while let Some((entry, responder)) = entries.try_next().await? {
            // A command may hold the thread for milliseconds, so heartbeats go between any two.
            if std::mem::replace(&mut is_backlog, true) {
                tokio::task::yield_now().await;
            }
            let is_command = matches!(entry.payload, EntryPayload::Normal(_));
            let reply = match entry.payload {
                EntryPayload::Normal(command) => {
                    self.apply_command(entry.log_id, command.bytes).await?
                }
                EntryPayload::Membership(membership) => {
                    self.membership = StoredMembership::new(Some(entry.log_id), membership);
                    Bytes::new()
                }
                EntryPayload::Blank => Bytes::new(),
            };
            self.context.set_applied(Some(entry.log_id));
            if !is_command {
                self.context.look_again.notify_one();
            }
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Built {
        Built(self.snapshot())
    }

    /// Also called at the start, with the replica's own checkpoint.
    async fn install_snapshot(
        &mut self,
        _: &SnapshotMeta,
        manifest: Arc<Manifest>,
    ) -> io::Result<()> {
        let files = &self.context.files;
        guard(&self.context, files.settled()).await?;
        if !files.manifest().is_some_and(|own| Arc::ptr_eq(&own, &manifest)) {
            files.adopt(manifest.clone()).await?;
        }
        let state = files.read_blob(&manifest.state).await?;
        let restored = guard(&self.context, self.machine.restore(state, files.clone())).await?;
        if files.has_given_up() {
            // Stopping first keeps the error from being the node's failure.
            self.context.stop.cancel();
        }
        restored?;
        self.membership = manifest.meta.last_membership.clone();
        self.context.set_applied(manifest.meta.last_log_id);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshot())
    }
}

pub(crate) struct Built(Option<Snapshot>);

impl RaftSnapshotBuilder<Types> for Built {
    type SnapshotData = Arc<Manifest>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.0.take().ok_or_else(|| io::Error::other("there is no checkpoint"))
    }
}

/// Saves checkpoints in order, and cuts the log behind them, until the replica stops.
pub(crate) async fn save_checkpoints(
    context: Arc<Context>,
    raft: Raft,
    mut jobs: mpsc::Receiver<Job>,
) -> io::Result<()> {
    let files = &context.files;
    // The indexes of the latest checkpoints, oldest first.
    let mut saved = VecDeque::from_iter(files.manifest().map(|manifest| manifest.index()));
    loop {
        // Until the newest checkpoint has aged, the log goes back to the one before it.
        let wanted = match guard(&context, timeout(CUT_DELAY, jobs.recv())).await? {
            Ok(None) => return Ok(()),
            Ok(Some(job)) => {
                let previous = saved.back().copied();
                if saved.len() == CHECKPOINTS_KEPT_MAX {
                    saved.pop_front();
                }
                saved.extend(job.meta.last_log_id.map(|id| id.index));
                files.save(job.meta, guard(&context, job.checkpoint).await?).await?;
                drop(job._pending);
                raft.trigger().snapshot().await.map_err(io::Error::other)?;
                previous
            }
            Err(_) => saved.back().copied(),
        };
        let Some(wanted) = wanted else { continue };
        let mut cut = files.oldest_sending().map_or(wanted, |sending| sending.min(wanted));
        if saved.len() == CHECKPOINTS_KEPT_MAX {
            cut = cut.max(saved[0]);
        }
        raft.trigger().purge_log(cut).await.map_err(io::Error::other)?;
    }
}
