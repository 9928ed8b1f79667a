//! When and by which way Raft's messages leave.
//!
//! A message that promises something waits until that is on disk. All others leave at once, so a
//! slow disk is never taken for silence, and a leader writes while its followers do.
//!
//! Most go in the one stream to their node. An append that is large, or must be read from the disk,
//! would hold up every group there. It goes by its follower's [`Backlog`], and so do the appends
//! after it until that is empty.

use std::collections::VecDeque;
use std::ops::Range;

use convoy_net::Address;
use raft::ProgressState;
use raft::eraftpb::{self, MessageType::*};
use tokio::time::Instant;

use super::message::{Message, Sender, local};
use super::storage::{is_in_memory, node_id, raft_id};
use super::{APPENDS_IN_FLIGHT_MAX, Group, Write};
use crate::NodeId;

/// Larger appends leave the stream to heartbeats, votes and small entries.
const STREAMED_BYTES_MAX: usize = 256 << 10;

/// Appends that wait to be sent one by one, each without its entries and with their indexes.
#[derive(Default)]
pub(super) struct Backlog {
    appends: VecDeque<(eraftpb::Message, Range<u64>)>,
    has_errand: bool,
}

impl Backlog {
    pub fn clear(&mut self) {
        self.appends.clear();
    }
}

/// Slow work for one follower, which is done beside the engine.
pub(crate) enum Errand {
    /// Send what [`Group::next_of_backlog`] gives, until it gives nothing.
    Backlog,
    /// Have it install the checkpoint, then call [`Group::note_snapshot`].
    Snapshot { term: u64 },
}

#[derive(Default)]
pub(crate) struct Output {
    pub messages: Vec<(NodeId, Address, Message)>,
    pub errands: Vec<(NodeId, Address, Errand)>,
    /// Whether the log must be synced, under the number that `flush` was given.
    pub needs_sync: bool,
}

fn is_promise(message: &eraftpb::Message) -> bool {
    let kind = message.msg_type;
    !message.reject && matches!(kind, MsgAppendResponse | MsgRequestVote | MsgRequestVoteResponse)
}

impl Group {
    /// Gives out what may leave now. `synced` is the number of the latest sync that has ended, and
    /// `next_sync` that of the one which the caller will start if it is needed.
    pub fn flush(&mut self, synced: u64, next_sync: u64, now: Instant) -> Output {
        let mut ready = self.note_synced(synced, now);
        self.settle_requests();
        let mut output =
            Output { needs_sync: std::mem::take(&mut self.is_staged), ..<_>::default() };
        if output.needs_sync {
            self.writes.push_back(Write { sync: next_sync, last: self.last(), held: Vec::new() });
        }
        for message in self.raft.msgs.drain(..) {
            match self.writes.back_mut().filter(|_| is_promise(&message)) {
                Some(write) => write.held.push(message),
                None => ready.push(message),
            }
        }
        if !ready.is_empty() {
            let sender = self.introduce(now);
            ready.into_iter().for_each(|message| self.route(message, sender, &mut output));
        }
        output
    }

    fn introduce(&self, now: Instant) -> Sender {
        Sender {
            life: self.life,
            in_touch: self.is_leader() && self.is_in_touch(now),
            committed: self.cluster_committed(),
            current: self.current,
            applied: self.applied.index,
        }
    }

    fn route(&mut self, mut message: eraftpb::Message, sender: Sender, output: &mut Output) {
        let state = self.raft.prs().get(message.to).map(|progress| progress.state);
        let is_outdated = message.term != self.raft.term;
        let Some((node, peer)) =
            node_id(message.to).and_then(|to| Some((to, self.peers.get_mut(&to)?)))
        else {
            return;
        };
        let address = peer.address.clone();
        match message.msg_type {
            // What these say may rest on a life of the follower that has since been found over.
            MsgAppend | MsgHeartbeat | MsgSnapshot if is_outdated => return,
            MsgSnapshot => {
                let errand = Errand::Snapshot { term: message.term };
                return output.errands.push((node, address, errand));
            }
            MsgHeartbeat => {
                let progress = self.raft.prs().get(message.to);
                message.commit = message.commit.min(progress.map_or(0, |it| it.matched));
            }
            MsgTimeoutNow => message.index = self.raft.raft_log.last_index(),
            MsgAppend => {
                let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
                let is_heavy =
                    bytes > STREAMED_BYTES_MAX || !message.entries.iter().all(is_in_memory);
                if state != Some(ProgressState::Replicate) {
                    // A probe is repeated with every heartbeat, and may well be refused.
                    peer.backlog.clear();
                    if is_heavy {
                        message.entries.clear();
                    }
                } else if is_heavy || peer.backlog.has_errand {
                    peer.backlog.push(message);
                    if !std::mem::replace(&mut peer.backlog.has_errand, true) {
                        output.errands.push((node, address, Errand::Backlog));
                    }
                    return;
                }
            }
            _ => {}
        }
        output.messages.push((
            node,
            address,
            Message::new(self.id, sender, peer.said.life, message),
        ));
    }

    /// The next append of a follower's backlog, and the indexes of the entries to put in it.
    pub fn next_of_backlog(&mut self, node: NodeId, now: Instant) -> Option<(Message, Range<u64>)> {
        let sender = self.introduce(now);
        let peer = self.peers.get_mut(&node)?;
        let next = peer.backlog.appends.pop_front();
        peer.backlog.has_errand = next.is_some();
        next.map(|(append, range)| (Message::new(self.id, sender, peer.said.life, append), range))
    }

    /// Takes note that messages to a peer were lost.
    pub fn note_unreachable(&mut self, node: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.backlog.clear();
        }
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

impl Backlog {
    /// Past its limit an append is dropped, which the follower notices and Raft mends.
    fn push(&mut self, mut append: eraftpb::Message) {
        self.appends.pop_back_if(|(_, range)| range.is_empty());
        let (first, entries) = (append.index + 1, append.take_entries());
        if self.appends.len() < 2 * APPENDS_IN_FLIGHT_MAX {
            self.appends.push_back((append, first..first + entries.len() as u64));
        }
    }
}
