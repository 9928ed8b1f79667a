//! What a leader is asked for: proposals, reads and handovers, and who waits for each.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::ProgressState;
use raft::eraftpb::{self, MessageType};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Group;
use super::message::local;
use super::storage::{node_id, raft_id, to_raft};
use crate::entry::{Entry, LogId, Payload};
use crate::{NodeId, ProposeError};

/// A follower with more committed entries than this still to apply would be slow to start leading.
const HEIR_BACKLOG_MAX: u64 = 8;

/// Dropping a sender says that the outcome is unknown.
#[derive(Default)]
pub(super) struct Requests {
    /// By index, each with its term.
    proposals: BTreeMap<u64, (u64, oneshot::Sender<Bytes>)>,
    /// By number. Each gets the commit index, once a majority has confirmed the leader.
    reads: BTreeMap<u64, oneshot::Sender<LogId>>,
    read_count: u64,
    /// The entries whose commit the followers should hear of at once.
    urgent: Vec<u64>,
    /// Since when this replica has not been a leader with a majority.
    lost_at: Option<Instant>,
    handover_ends: Option<Instant>,
}

impl Requests {
    pub fn end_term(&mut self) {
        self.reads.clear();
        self.urgent.clear();
    }

    /// Whether proposals are under way, and none is urgent.
    pub fn are_bulk(&self) -> bool {
        self.urgent.is_empty() && !self.proposals.is_empty()
    }
}

impl Group {
    /// The error for a request that this replica cannot take.
    pub fn not_leader(&self, now: Instant) -> ProposeError {
        let leader = self.raft.lead_transferee.and_then(node_id).or(self.leader(now));
        ProposeError::NotLeader(leader.filter(|node| *node != self.node))
    }

    /// Puts an entry in the log. The answer is the machine's reply.
    pub fn propose(
        &mut self,
        payload: Payload,
        is_urgent: bool,
        now: Instant,
    ) -> Result<oneshot::Receiver<Bytes>, ProposeError> {
        if self.leader(now) != Some(self.node) || self.raft.lead_transferee.is_some() {
            return Err(self.not_leader(now));
        }
        let entry = to_raft(Entry { id: LogId::default(), payload });
        assert!(self.raft.append_entry(&mut [entry]), "the library has no limit on proposals");
        // Staging comes first, so that a node which a change of members removes never gets it. It
        // could then neither stand nor vote for a shorter log.
        self.stage(now);
        self.raft.bcast_append();
        let (LogId { term, index }, (sender, receiver)) = (self.last(), oneshot::channel());
        self.requests.proposals.insert(index, (term, sender));
        self.requests.urgent.extend(is_urgent.then_some(index));
        self.requests.lost_at = None;
        Ok(receiver)
    }

    /// Takes note that the machine has applied an entry, and answers whoever proposed it here.
    pub fn note_applied(&mut self, id: LogId, reply: Bytes) {
        (self.applied, self.has_news) = (id, true);
        while let Some(first) =
            self.requests.proposals.first_entry().filter(|it| *it.key() <= id.index)
        {
            let (index, (term, proposer)) = first.remove_entry();
            if id == (LogId { term, index }) {
                drop(proposer.send(reply.clone()));
            }
        }
    }

    /// Asks a majority whether this replica still leads.
    pub fn confirm(&mut self, now: Instant) -> Result<oneshot::Receiver<LogId>, ProposeError> {
        if self.leader(now) != Some(self.node) || !self.raft.commit_to_current_term() {
            return Err(self.not_leader(now));
        }
        let (requests, (sender, receiver)) = (&mut self.requests, oneshot::channel());
        requests.read_count += 1;
        requests.reads.insert(requests.read_count, sender);
        requests.lost_at = None;
        let data = Bytes::copy_from_slice(&requests.read_count.to_le_bytes());
        let mut read = local(MessageType::MsgReadIndex, None);
        read.entries.push(eraftpb::Entry { data, ..Default::default() });
        self.step(read, now);
        Ok(receiver)
    }

    /// Answers the reads that are confirmed, and announces urgent commits.
    pub(super) fn settle_requests(&mut self) {
        let (term, committed) = (self.raft.term, self.committed());
        for read in self.raft.r.read_states.drain(..) {
            let number = read.request_ctx.try_into().map(u64::from_le_bytes);
            if let Some(reader) = number.ok().and_then(|it| self.requests.reads.remove(&it)) {
                reader.send(LogId { term, index: read.index }).ok();
            }
        }
        if self.requests.urgent.first().is_some_and(|index| *index <= committed) {
            self.requests.urgent.retain(|index| *index > committed);
            self.raft.bcast_append();
        }
    }

    /// Gives up on requests after two heartbeats without the lead. That grace lets commands that
    /// were committed just before a handover be answered.
    pub(super) fn review_requests(&mut self, now: Instant) {
        let leads = self.leader(now) == Some(self.node);
        let requests = &mut self.requests;
        if leads {
            requests.lost_at = None;
        } else if now >= *requests.lost_at.get_or_insert(now) + 2 * self.timing.heartbeat {
            requests.proposals.clear();
            requests.reads.clear();
        }
        if requests.handover_ends.take_if(|ends| now >= *ends).is_some() {
            self.raft.abort_leader_transfer();
        }
    }

    /// Whether a follower is current, takes entries as they come, and applies them.
    pub fn keeps_up(&self, node: NodeId, now: Instant) -> bool {
        let (Some(peer), Some(progress)) =
            (self.peers.get(&node), self.raft.prs().get(raft_id(node)))
        else {
            return false;
        };
        self.has_answered(node, now)
            && progress.state == ProgressState::Replicate
            && peer.said.current
            && peer.said.applied + HEIR_BACKLOG_MAX >= progress.committed_index
    }

    pub fn has_answered_since(&self, node: NodeId, since: Instant) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.answered > Some(since))
    }

    pub fn send_heartbeats(&mut self) {
        self.raft.ping();
    }

    /// Tells a voter to stand at once, and takes no proposals meanwhile. The order follows the last
    /// entry in the stream, so a slow leader need not wait for a round trip.
    pub fn hand_over(&mut self, heir: NodeId, now: Instant) {
        let may = self.is_leader() && heir != self.node && self.membership.is_voter(heir);
        if may && self.raft.lead_transferee.is_none() {
            self.raft.lead_transferee = Some(raft_id(heir));
            self.raft.send_timeout_now(raft_id(heir));
            self.requests.handover_ends = Some(now + 2 * self.timing.silence);
        }
    }
}
