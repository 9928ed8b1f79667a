//! Raft's messages, as they pass between replicas. Field order is the wire format.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use super::Finding;
use super::storage::{from_raft, raft_id, to_raft};
use crate::entry::Entry;
use crate::incarnations::{Incarnation, Roll};
use crate::{GroupId, NodeId, REST_PERIOD, Timing};

/// A message that only carries the roll. Raft itself sends none of this kind.
pub(super) const ROLL_CALL: MessageType = MessageType::MsgUnreachable;

/// The kinds that may come from a peer. A message carries its kind's place in this list.
const KINDS: [MessageType; 10] = {
    use MessageType::*;
    [
        MsgAppend,
        MsgAppendResponse,
        MsgHeartbeat,
        MsgHeartbeatResponse,
        MsgRequestPreVote,
        MsgRequestPreVoteResponse,
        MsgRequestVote,
        MsgRequestVoteResponse,
        MsgTimeoutNow,
        ROLL_CALL,
    ]
};

/// What every message says of its sender.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Sender {
    /// Differs for each start of a replica, since any start may have lost the end of the log.
    pub incarnation: Incarnation,
    pub roll_digest: u64,
    /// From a leader: whether it has lately heard from a majority.
    pub in_touch: bool,
    /// From a leader: its commit index, once that is in its own term. Otherwise 0.
    pub committed: u64,
    /// From a leader: whether all that it has yet to commit is bulk, whose sync may wait for more.
    pub is_bulk: bool,
    pub current: bool,
    pub is_resting: bool,
    /// From a leader: how much longer a silence its heartbeats are paced for.
    pub slack: Duration,
    pub applied: u64,
    /// From a leader: the voter that it misses, and how long it is until the others pair up.
    pub awaited: Option<(NodeId, Duration)>,
    /// From a follower: what it has found of that voter.
    pub found: Option<(NodeId, Finding)>,
}

impl Sender {
    /// How long it may be quiet from now on, without being taken for gone.
    pub fn silence_max(&self, timing: Timing) -> Duration {
        timing.silence + REST_PERIOD * u32::from(self.is_resting)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    pub group: GroupId,
    pub(super) sender: Sender,
    /// The recipient's life, as the sender last heard of it.
    pub(super) for_life: u64,
    /// Empty if the recipient is known to have the same.
    pub(super) roll: Roll,
    kind: u8,
    pub term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    pub entries: Vec<Entry>,
}

impl Message {
    /// Its entries must all be in memory.
    pub(super) fn new(
        group: GroupId,
        sender: Sender,
        (for_life, roll): (u64, Roll),
        message: eraftpb::Message,
    ) -> Self {
        let kind = KINDS.iter().position(|kind| *kind == message.msg_type);
        let entries: Option<_> = message.entries.iter().map(from_raft).collect();
        Self {
            group,
            sender,
            for_life,
            roll,
            kind: kind.expect("nothing is forwarded to a leader") as u8,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            entries: entries.expect("commands on disk go as errands"),
        }
    }

    pub(super) fn is(&self, kind: MessageType) -> bool {
        KINDS.get(usize::from(self.kind)) == Some(&kind)
    }

    /// Whether it only shows that a follower is there. No read waits for it.
    pub fn is_routine_answer(&self) -> bool {
        self.is(MessageType::MsgHeartbeatResponse) && !self.reject && self.context.is_empty()
    }

    pub(super) fn into_raft(self, from: NodeId, to: NodeId) -> Option<eraftpb::Message> {
        Some(eraftpb::Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            from: raft_id(from),
            to: raft_id(to),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(to_raft).collect(),
            ..Default::default()
        })
    }
}

/// A message from a replica to its own Raft, about a peer or about nobody.
pub(super) fn local(kind: MessageType, about: Option<NodeId>) -> eraftpb::Message {
    eraftpb::Message { msg_type: kind, from: about.map_or(0, raft_id), ..Default::default() }
}
