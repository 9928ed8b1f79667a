//! The receiving side of the calls in `wire`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use bytes::Bytes;
use convoy_net::Address;
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::disk::offload;
use crate::group::Message;
use crate::manifest::{Blob, Manifest};
use crate::recovery::Report;
use crate::wire::{self, CHUNK_BYTES, Call, Progress, Refusal, Request};
use crate::{GroupId, Host, NodeId, Replica};

type Answer = Result<Bytes, Refusal>;

fn answer(value: impl Serialize) -> Answer {
    Ok(wire::encode(&Ok::<_, Refusal>(value)))
}

impl Host {
    /// Answers a call whose head starts with [`crate::CALL_TAG`].
    pub async fn handle(&self, head: Bytes, body: Bytes) -> Bytes {
        let answer = self.dispatch(&head, body).await;
        answer.unwrap_or_else(|refusal| wire::encode(&Err::<(), _>(refusal)))
    }

    /// Takes a note whose head starts with [`crate::CALL_TAG`].
    pub fn hear(&self, head: Bytes, body: Bytes) {
        if let Ok(Call { from, request: Request::Messages(messages, lengths), .. }) =
            self.accept(&head)
        {
            // Raft sends again whatever is lost.
            drop(self.deliver(&from, messages, &lengths, body));
        }
    }

    fn accept(&self, head: &[u8]) -> Result<Call, Refusal> {
        let call = wire::decode_call(head)?;
        if matches!(call.request, Request::Identify) {
            return Ok(call);
        }
        let cluster = self.cluster.load(Acquire);
        let is_kin = call.cluster == cluster;
        // Until it has found its cluster, this node cannot say what became of another.
        if !is_kin && cluster == 0 {
            return Err(Refusal::NotRunning);
        }
        if call.to != self.store.node_id() {
            return Err(Refusal::OtherNode);
        }
        if self.stop.is_cancelled() || !is_kin {
            return Err(Refusal::NotRunning);
        }
        Ok(call)
    }

    fn deliver(
        &self,
        from: &(NodeId, Address),
        mut messages: Vec<Message>,
        lengths: &[usize],
        body: Bytes,
    ) -> Result<(), Refusal> {
        wire::unpack(&mut messages, lengths, body)?;
        let (now, is_shunned) = (Instant::now(), self.shunned.lock().contains(&from.1));
        for message in messages {
            let Some(replica) = self.replica(message.group).filter(|it| !it.is_withdrawn()) else {
                continue;
            };
            let mut group = replica.group.lock();
            if group.floor.is_none() {
                replica.context.callers.note(from);
            } else if !replica.context.stop.is_cancelled() {
                group.receive(from, is_shunned, message, now);
            }
        }
        self.engine.nudge.notify_one();
        Ok(())
    }

    async fn dispatch(&self, head: &[u8], body: Bytes) -> Answer {
        let Call { group, from, request, .. } = self.accept(head)?;
        match request {
            Request::Messages(messages, lengths) => {
                answer(self.deliver(&from, messages, &lengths, body)?)
            }
            Request::Identify => answer((self.store.node_id(), &self.address)),
            Request::Survey { roll, fence_term } => {
                // First, so that the report covers all that the caller's predecessor has done here.
                self.store.incarnations.learn(group, roll);
                if let Some((replica, term)) = self.replica(group).zip(fence_term) {
                    replica.fence(term);
                }
                let (report, saved) =
                    futures::join!(self.report(group, &from), self.store.save_incarnations());
                saved.map_err(|_| Refusal::NotRunning)?;
                answer((report?, self.store.incarnations.roll(group)))
            }
            Request::Chunk(blob, offset) => answer(self.chunk(group, blob, offset).await?),
            request => {
                // If the others missed a withdrawn replica they would pair up, and it could stand in for neither.
                let is_probe = matches!(request, Request::Progress);
                let replica = self.replica(group).filter(|it| is_probe || !it.is_withdrawn());
                let replica = replica.ok_or(Refusal::NotRunning)?;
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
            if replica.admit(from).is_ok() && replica.state().leading {
                confirmed = replica.confirm().await.ok().map(|id| id.term);
            }
        }
        let replica = self.replica(group);
        let (is_indispensable, known) = {
            let locked = replica.as_ref().map(|replica| replica.group.lock());
            (locked.as_ref().is_some_and(|it| it.is_indispensable()), self.store.knowledge(group))
        };
        self.store.wal.synced().await.map_err(|_| Refusal::NotRunning)?;
        let has_all = is_indispensable || confirmed == Some(known.term);
        Ok(if has_all { Report::HasAll(known) } else { Report::Knows(known) })
    }

    /// The caller checks the whole blob.
    async fn chunk(&self, group: GroupId, blob: Blob, offset: u64) -> Result<Bytes, Refusal> {
        // It has left the group, so its lack of a file does not show that the file is lost.
        let is_absent = self.replica(group).is_none() && self.store.manifest(group).is_none();
        if is_absent && self.store.knowledge(group).forgotten.index > 0 {
            return Err(Refusal::NotRunning);
        }
        let path = blob.path(&self.store.folder(group)).map_err(|_| Refusal::Unreadable)?;
        let length = blob.length.saturating_sub(offset).min(CHUNK_BYTES) as usize;
        let read = offload(&self.store.disk, move |disk| disk.open(&path)?.read_at(offset, length));
        // A read that fails does not show that either.
        let refusal =
            |error| if crate::is_damage(&error) { Refusal::NoFile } else { Refusal::NotRunning };
        read.await.map(Bytes::from).map_err(refusal)
    }
}

impl Replica {
    async fn serve(&self, from: (NodeId, Address), request: Request, body: Bytes) -> Answer {
        self.admit(&from)?;
        match request {
            Request::Progress => {
                answer(Progress { current: self.state().current && !self.is_withdrawn() })
            }
            Request::Prepare => answer(self.pull(from, &body, false).await.map(drop)?),
            Request::Install => {
                let (done, installed) = oneshot::channel();
                let install = (self.pull(from, &body, true).await?, done);
                self.installs.send(install).await.map_err(|_| Refusal::NotRunning)?;
                answer(installed.await.map_err(|_| Refusal::NotRunning)?)
            }
            Request::Messages(..)
            | Request::Survey { .. }
            | Request::Chunk(..)
            | Request::Identify => {
                unreachable!("the host answers these")
            }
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
