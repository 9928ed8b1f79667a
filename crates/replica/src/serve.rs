//! The receiving side of the calls in `wire`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use convoy_net::Address;
use openraft::ReadPolicy;
use serde::Serialize;

use crate::disk::offload;
use crate::manifest::{Blob, Manifest};
use crate::raft::Snapshot;
use crate::recovery::Report;
use crate::wire::{self, Appended, CHUNK_BYTES, Call, Progress, Refusal, Request};
use crate::{GroupId, Host, NodeId, Replica};

type Answer = Result<Bytes, Refusal>;

fn answer(value: impl Serialize) -> Answer {
    Ok(wire::encode(&Ok::<_, Refusal>(value)))
}

/// Raft fails a call only when it has stopped.
fn relay<E>(result: Result<impl Serialize, E>) -> Answer {
    answer(result.map_err(|_| Refusal::NotRunning)?)
}

impl Host {
    /// Answers a call whose head starts with [`crate::CALL_TAG`].
    pub async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        let answer = self.dispatch(&head, body).await;
        answer.unwrap_or_else(|refusal| wire::encode(&Err::<(), _>(refusal)))
    }

    async fn dispatch(&self, head: &[u8], body: Bytes) -> Answer {
        let Call { to, cluster, group, from, request } = wire::decode_call(head)?;
        if to != self.store.node_id() {
            return Err(Refusal::OtherNode);
        }
        if self.stop.is_cancelled() || cluster != self.cluster.load(Relaxed) {
            return Err(Refusal::NotRunning);
        }
        match request {
            Request::Survey => answer(self.report(group, &from).await?),
            Request::Chunk(blob, offset) => answer(self.chunk(group, blob, offset).await?),
            request => {
                let replica = self.replica(group).ok_or(Refusal::NotRunning)?;
                let work = replica.serve(from, request, body);
                let answer = replica.context.stop.run_until_cancelled(work).await;
                answer.unwrap_or(Err(Refusal::NotRunning))
            }
        }
    }

    /// Reports only what is durable, so that nobody waits for a log that a power cut can erase.
    async fn report(&self, group: GroupId, from: &(NodeId, Address)) -> Result<Report, Refusal> {
        let mut confirmed = None;
        if let Some(replica) = self.replica(group) {
            // A replica that is itself recovering learns of a peer this way.
            if replica.context.recovery.admit(from).is_ok() && replica.state().leading {
                let majority = replica.raft.get_read_linearizer(ReadPolicy::ReadIndex).await;
                confirmed = majority.ok().map(|read| *read.read_log_id().committed_leader_id());
            }
        }
        let known = self.store.knowledge(group);

        self.store.wal.synced().await.map_err(|_| Refusal::NotRunning)?;
        let leads = confirmed.is_some() && confirmed == known.vote;
        Ok(if leads { Report::Leads(known) } else { Report::Knows(known) })
    }

    /// The caller checks the whole blob.
    async fn chunk(&self, group: GroupId, blob: Blob, offset: u64) -> Result<Bytes, Refusal> {
        // It has left the group, so its lack of a file does not show that the file is lost.
        let is_absent = self.replica(group).is_none() && self.store.manifest(group).is_none();
        if is_absent && self.store.knowledge(group).forgotten.is_some() {
            return Err(Refusal::NotRunning);
        }
        let path = blob.path(&self.store.folder(group)).map_err(|_| Refusal::Unreadable)?;
        let length = blob.length.saturating_sub(offset).min(CHUNK_BYTES) as usize;
        let read = offload(&self.store.disk, move |disk| disk.open(&path)?.read_at(offset, length));
        read.await.map(Bytes::from).map_err(|_| Refusal::NoFile)
    }
}

impl Replica {
    async fn serve(&self, from: (NodeId, Address), request: Request, body: Bytes) -> Answer {
        let floor = self.context.recovery.admit(&from)?;
        match request {
            Request::Progress => {
                let state = self.state();
                answer(Progress { current: state.current, applied: state.applied })
            }
            Request::Append(append, lengths) => {
                let append = wire::unpack_append(append, &lengths, body)?;
                let (context, appended) = (&self.context, self.raft.append_entries(append));
                let appended = context.debts.pay(context.timing.silence / 2, appended).await;
                relay(appended.map(Appended::from))
            }
            Request::PreVote(vote) => match floor.veto(&vote) {
                Some(veto) => answer(veto),
                None => relay(self.raft.pre_vote(vote).await),
            },
            Request::Vote(vote) => match floor.veto(&vote) {
                Some(veto) => answer(veto),
                None => relay(self.raft.vote(vote).await),
            },
            // The heir stands only once it holds the leader's whole log.
            Request::Transfer(transfer) => relay(self.raft.handle_transfer_leader(transfer).await),
            Request::Prepare => answer(self.pull(from, &body, false).await.map(drop)?),
            Request::Install(vote) => {
                let manifest = self.pull(from, &body, true).await?;
                let snapshot = Snapshot { meta: manifest.meta.clone(), snapshot: manifest };
                relay(self.raft.install_full_snapshot(vote, snapshot).await)
            }
            Request::Survey | Request::Chunk(..) => unreachable!("the host answers these"),
        }
    }

    async fn pull(
        &self,
        leader: (NodeId, Address),
        manifest: &[u8],
        with_state: bool,
    ) -> Result<Arc<Manifest>, Refusal> {
        let manifest = Arc::new(wire::decode(manifest)?);
        match self.context.files.pull(&manifest, leader, with_state).await {
            Ok(()) => Ok(manifest),
            Err(error) => {
                tracing::warn!(group = self.context.group, %error, "cannot fetch a snapshot");
                // The leader would otherwise try again at once.
                tokio::time::sleep(self.context.timing.silence).await;
                Err(Refusal::NoFile)
            }
        }
    }
}
