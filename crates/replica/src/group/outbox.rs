//! When and by which way Raft's messages leave.
//!
//! A message that promises something waits until that is on disk. All others leave at once, so a
//! slow disk is never taken for silence, and a leader writes while its followers do.
//!
//! Most go in the one stream to their node. An append that is large, or must be read from the disk,
//! would hold up every group there, so it goes as an [`Errand`]. That follower gets no other append
//! until it has arrived, and then gets all that has gathered at once.

use std::ops::Range;

use convoy_net::Address;
use raft::ProgressState;
use raft::eraftpb::{self, MessageType::*};
use tokio::time::Instant;

use super::message::{Message, Sender, local};
use super::storage::{is_in_memory, node_id, raft_id};
use super::{Group, Write};
use crate::NodeId;

/// Larger appends leave the stream to heartbeats, votes and small entries.
const STREAMED_BYTES_MAX: usize = 256 << 10;

/// Slow work for one follower, which is done beside the engine.
pub(crate) enum Errand {
    /// Send this, with the entries of these indexes, then call [`Group::note_append`].
    Append(Box<Message>, Range<u64>),
    /// Have it install the checkpoint, then call [`Group::note_snapshot`].
    Snapshot { term: u64 },
}

#[derive(Default)]
pub(crate) struct Output {
    pub messages: Vec<(NodeId, Address, Message)>,
    pub errands: Vec<(NodeId, Address, Errand)>,
    /// Whether the log must be synced, under the number that `flush` was given.
    pub needs_sync: bool,
    /// The leader, if that sync is only for its bulk.
    pub bulk_of: Option<NodeId>,
}

fn is_promise(message: &eraftpb::Message, synced_term: u64) -> bool {
    match message.msg_type {
        MsgAppendResponse | MsgRequestVote | MsgRequestVoteResponse => !message.reject,
        // The only voter leads before its disk knows the term. After a crash it would lead that
        // term again, and give its learners other entries under the same names.
        MsgAppend => message.term > synced_term,
        _ => false,
    }
}

impl Group {
    /// Gives out what may leave now. `synced` is the number of the latest sync that has ended, and
    /// `next_sync` that of the one which the caller will start if it is needed.
    pub fn flush(&mut self, synced: u64, next_sync: u64, now: Instant) -> Output {
        self.log_overruling(now);
        let mut ready = self.note_synced(synced, now);
        self.settle_requests();
        let mut output =
            Output { needs_sync: std::mem::take(&mut self.is_staged), ..<_>::default() };
        if output.needs_sync {
            let (term, last) = (self.raft.term, self.last());
            self.writes.push_back(Write { sync: next_sync, term, last, held: Vec::new() });
            let is_bulk =
                if self.is_leader() { self.requests.are_bulk() } else { self.is_sent_bulk };
            output.bulk_of = node_id(self.raft.leader_id).filter(|_| is_bulk);
        }
        for message in self.raft.msgs.drain(..) {
            match self.writes.back_mut().filter(|_| is_promise(&message, self.synced_term)) {
                Some(write) => write.held.push(message),
                None => ready.push(message),
            }
        }
        if !ready.is_empty() {
            let sender = self.introduce(now);
            ready.into_iter().for_each(|message| self.route(message, sender, now, &mut output));
        }
        output
    }

    fn introduce(&self, now: Instant) -> Sender {
        Sender {
            incarnation: self.incarnation,
            roll_digest: self.store.incarnations.digest(self.id),
            in_touch: self.is_leader() && self.is_in_touch(now),
            committed: self.cluster_committed(),
            is_bulk: self.requests.are_bulk(),
            current: self.current,
            is_resting: self.is_resting,
            slack: self.slack,
            applied: self.applied.index,
            awaited: self.awaited(now).filter(|_| self.is_leader()),
            found: self.found(),
        }
    }

    fn route(
        &mut self,
        mut message: eraftpb::Message,
        sender: Sender,
        now: Instant,
        output: &mut Output,
    ) {
        let state = self.raft.prs().get(message.to).map(|progress| progress.state);
        let is_outdated = message.term != self.raft.term;
        let Some((node, peer)) =
            node_id(message.to).and_then(|to| Some((to, self.peers.get_mut(&to)?)))
        else {
            return;
        };
        let address = peer.address.clone();
        let roll =
            (peer.roll_digest != sender.roll_digest).then(|| self.store.incarnations.roll(self.id));
        let for_peer = (peer.said.incarnation.life, roll.unwrap_or_default());
        match message.msg_type {
            // What these say may rest on a life of the follower that has since been found over.
            MsgAppend | MsgHeartbeat | MsgSnapshot if is_outdated => return,
            MsgSnapshot => {
                let errand = Errand::Snapshot { term: message.term };
                return output.errands.push((node, address, errand));
            }
            MsgHeartbeat => {
                // An append says all that a heartbeat does. But its answer waits for the disk, so a
                // follower that has not answered the last one gets both.
                let is_append = |(to, _, it): &(_, _, Message)| *to == node && it.is(MsgAppend);
                if message.context.is_empty()
                    && state == Some(ProgressState::Replicate)
                    && peer.answered.is_some_and(|at| now < at + self.timing.heartbeat * 3 / 2)
                    && output.messages.iter().any(is_append)
                {
                    return;
                }
                let progress = self.raft.prs().get(message.to);
                message.commit = message.commit.min(progress.map_or(0, |it| it.matched));
            }
            MsgTimeoutNow => {
                let log = &self.raft.raft_log;
                (message.log_term, message.index) = (log.last_term(), log.last_index());
            }
            MsgAppend => {
                let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
                let is_heavy =
                    bytes > STREAMED_BYTES_MAX || !message.entries.iter().all(is_in_memory);
                if state != Some(ProgressState::Replicate) {
                    // A probe is repeated with every heartbeat, and may well be refused.
                    if is_heavy {
                        message.entries.clear();
                    }
                } else if peer.has_errand {
                    return;
                } else if is_heavy {
                    peer.has_errand = true;
                    let (first, count) = (message.index + 1, message.take_entries().len() as u64);
                    let append = Message::new(self.id, sender, for_peer, message);
                    let errand = Errand::Append(append.into(), first..first + count);
                    return output.errands.push((node, address, errand));
                }
            }
            _ => {}
        }
        output.messages.push((node, address, Message::new(self.id, sender, for_peer, message)));
    }

    /// Ends an errand. `next` is the index after its entries, if they were delivered.
    pub fn note_append(&mut self, node: NodeId, term: u64, next: Option<u64>, now: Instant) {
        self.peers.entry(node).and_modify(|peer| peer.has_errand = false);
        let Some(next) = next.filter(|_| term == self.raft.term && self.is_leader()) else {
            return self.note_unreachable(node, now);
        };
        let progress = self.raft.mut_prs().get_mut(raft_id(node));
        if let Some(progress) = progress.filter(|it| it.state == ProgressState::Replicate) {
            progress.ins.reset();
            progress.next_idx = next.max(progress.matched + 1);
            self.raft.send_append(raft_id(node));
        }
    }

    /// Takes note that messages to a peer were lost.
    pub fn note_unreachable(&mut self, node: NodeId, now: Instant) {
        self.step(local(MsgUnreachable, Some(node)), now);
    }

    /// Whether a follower still waits for the snapshot that was called for in `term`.
    pub fn awaits_snapshot(&self, node: NodeId, term: u64) -> bool {
        let progress = self.raft.prs().get(raft_id(node));
        term == self.raft.term && progress.is_some_and(|it| it.state == ProgressState::Snapshot)
    }

    pub fn note_snapshot(&mut self, node: NodeId, term: u64, is_installed: bool, now: Instant) {
        if term == self.raft.term {
            let status = local(MsgSnapStatus, Some(node));
            self.step(eraftpb::Message { reject: !is_installed, ..status }, now);
        }
    }
}
