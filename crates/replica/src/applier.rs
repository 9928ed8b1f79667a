//! Feeds committed entries to the [`Machine`], and saves its checkpoints behind it.
//!
//! Each replica does this on a task of its own, so a slow command holds up neither heartbeats nor
//! log writes. A snapshot is just the manifest of the last checkpoint that reached the disk.

use std::collections::VecDeque;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::entry::{Entry, Membership, Payload, SnapshotMeta};
use crate::files::Pending;
use crate::manifest::Manifest;
use crate::replica::Context;
use crate::{Checkpoint, Machine, Replica, ReplicaState};

/// How many checkpoints' worth of log is kept for a peer that is fetching a snapshot.
const CHECKPOINTS_KEPT_MAX: usize = 4;
/// How long the log outlives its checkpoint, so that a follower briefly away needs no snapshot.
const CUT_DELAY: Duration = Duration::from_secs(15);
/// How much of a backlog is read at once.
const READ_BYTES_MAX: usize = 1 << 20;
/// About how many times its saved size a state takes, once it is restored beside the old one.
const RESTORED_TIMES: u64 = 8;

pub(crate) struct Job {
    meta: SnapshotMeta,
    checkpoint: BoxFuture<'static, Checkpoint>,
    _pending: Pending,
}

/// A leader's manifest, whose blobs are on disk here, and who waits for it to be in use.
pub(crate) type Install = (Arc<Manifest>, oneshot::Sender<()>);

pub(crate) struct Applier {
    replica: Arc<Replica>,
    machine: Arc<dyn Machine>,
    membership: Membership,
    jobs: mpsc::Sender<Job>,
}

/// Runs the machine's code. A panic in it is an error.
async fn guard<T>(work: impl Future<Output = T>) -> io::Result<T> {
    let outcome = AssertUnwindSafe(work).catch_unwind().await;
    outcome.map_err(|_| io::Error::other("its state machine panicked"))
}

impl Applier {
    /// Applying waits if a checkpoint is being saved and another is queued already.
    pub fn new(replica: Arc<Replica>, machine: Arc<dyn Machine>) -> (Self, mpsc::Receiver<Job>) {
        let (jobs, queue) = mpsc::channel(1);
        (Self { replica, machine, membership: Membership::default(), jobs }, queue)
    }

    pub async fn run(mut self, mut installs: mpsc::Receiver<Install>) -> io::Result<()> {
        let replica = self.replica.clone();
        let Context { store, group, .. } = &*replica.context;
        loop {
            let due = {
                let group = replica.group.lock();
                group.applied.index + 1..group.committed() + 1
            };
            if due.is_empty() {
                tokio::select! {
                    biased;
                    () = replica.committed.notified() => {}
                    Some((manifest, done)) = installs.recv() => {
                        if replica.group.lock().needs_snapshot(manifest.meta.last) {
                            let bytes = RESTORED_TIMES * manifest.state.length;
                            store.installs.take(bytes, self.install(manifest)).await?;
                        }
                        done.send(()).ok();
                    }
                }
                continue;
            }
            let end = due.end;
            for entry in store.wal.read(*group, due, READ_BYTES_MAX).await? {
                let is_backlog = entry.id.index + 1 < end;
                self.apply(entry).await?;
                // A command may hold the thread for a while, so heartbeats go between any two.
                if is_backlog {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    async fn apply(&mut self, Entry { id, payload }: Entry) -> io::Result<()> {
        let context = &self.replica.context;
        let command = match payload {
            Payload::Command(command) => command,
            other => {
                if let Payload::Membership(membership) = other {
                    self.membership = membership;
                }
                self.replica.note_applied(id, Bytes::new());
                context.wake.notify_one();
                return Ok(());
            }
        };
        let (is_disk_idle, _pending) = (context.files.is_settled(), context.files.pending());
        let applied = guard(self.machine.apply(command)).await?;
        let mut unmade = None;
        if let Some(checkpoint) = applied.checkpoint {
            let meta = SnapshotMeta { last: id, membership: self.membership.clone() };
            let (making, made) = oneshot::channel::<()>();
            unmade = is_disk_idle.then_some(made);
            let checkpoint = checkpoint.inspect(|_| drop(making)).boxed();
            let sent = self.jobs.send(Job { meta, checkpoint, _pending }).await;
            sent.map_err(|_| io::Error::other("checkpoints are no longer saved"))?;
        }
        self.replica.note_applied(id, applied.reply);
        // A checkpoint holds the old version of all that changes until it is made. Copies that catch
        // up come to theirs all at once, and would run on far ahead of them. But one that also waited for
        // a slow disk might never catch up.
        let is_behind = |state: ReplicaState| !state.current && !state.leading;
        if let Some(made) = unmade.filter(|_| is_behind(self.replica.state())) {
            made.await.ok();
        }
        Ok(())
    }

    /// No entry is taken until the machine is restored, since the replica may yet give up.
    async fn install(&mut self, manifest: Arc<Manifest>) -> io::Result<()> {
        let replica = self.replica.clone();
        replica.context.files.settled().await;
        {
            let mut group = replica.group.lock();
            if !group.needs_snapshot(manifest.meta.last) {
                return Ok(());
            }
            group.is_installing = true;
        }
        // A vote or an acknowledgement may rest on the log that is about to be dropped.
        replica.context.store.wal.synced().await?;
        replica.context.files.adopt(manifest.clone()).await?;
        replica.group.lock().restart_from_checkpoint();
        replica.context.wake.notify_one();
        self.restore(&manifest).await?;
        replica.group.lock().is_installing = false;
        Ok(())
    }

    /// Gives the machine the state of the replica's checkpoint.
    pub async fn restore(&mut self, manifest: &Manifest) -> io::Result<()> {
        let context = &self.replica.context;
        let state = context.files.read_blob(&manifest.state).await?;
        let restored = guard(self.machine.restore(state, context.files.clone())).await?;
        if context.files.has_given_up() {
            // Stopping first keeps the error from being the node's failure.
            context.stop.cancel();
        }
        restored?;
        self.membership = manifest.meta.membership.clone();
        self.replica.note_applied(manifest.meta.last, Bytes::new());
        Ok(())
    }
}

/// Saves checkpoints in order, and cuts the log behind them.
pub(crate) async fn save_checkpoints(
    replica: Arc<Replica>,
    mut jobs: mpsc::Receiver<Job>,
) -> io::Result<()> {
    let Context { files, store, wake, .. } = &*replica.context;
    // The indexes of the latest checkpoints, oldest first.
    let mut saved = VecDeque::from_iter(files.manifest().map(|manifest| manifest.index()));
    loop {
        // Until the newest checkpoint has aged, the log goes back to the one before it.
        let wanted = match timeout(CUT_DELAY, jobs.recv()).await {
            Ok(None) => return Ok(()),
            Ok(Some(job)) => {
                let previous = saved.back().copied();
                if saved.len() == CHECKPOINTS_KEPT_MAX {
                    saved.pop_front();
                }
                saved.push_back(job.meta.last.index);
                let checkpoint = guard(job.checkpoint).await?;
                // An entry can be applied before this disk has it, or the term that it is from.
                store.wal.synced().await?;
                guard(files.save(job.meta, checkpoint)).await??;
                previous
            }
            Err(_) => saved.back().copied(),
        };
        let Some(wanted) = wanted else { continue };
        let mut cut = files.oldest_sending().map_or(wanted, |sending| sending.min(wanted));
        if saved.len() == CHECKPOINTS_KEPT_MAX {
            cut = cut.max(saved[0]);
        }
        replica.group.lock().purge(cut);
        wake.notify_one();
    }
}
