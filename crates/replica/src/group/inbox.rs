//! What is checked before a peer's message reaches Raft.
//!
//! Raft assumes that a disk remembers. Here any restart may have lost the end of the log, so a
//! leader forgets what a follower's earlier life acknowledged, a follower believes no commit that
//! rests on it, and a [`Floor`](crate::recovery::Floor) stands in for forgotten votes.

use convoy_net::Address;
use raft::eraftpb::{self, MessageType::*};
use raft::{Progress, ProgressState};
use tokio::time::Instant;

use super::message::{Message, ROLL_CALL, Sender};
use super::rest::asks_for_heartbeat;
use super::storage::raft_id;
use super::{APPENDS_IN_FLIGHT_MAX, Group, Peer};
use crate::NodeId;
use crate::entry::LogId;

/// A follower whose disk is further behind takes no entries, so that they do not fill its memory.
const UNSYNCED_BYTES_MAX: usize = 64 << 20;
/// How many peers are remembered that are not members.
const STRANGERS_MAX: usize = 16;

impl Group {
    /// A leader that `is_shunned` is obeyed, but gets no loyalty.
    pub fn receive(
        &mut self,
        (from, address): &(NodeId, Address),
        is_shunned: bool,
        mut message: Message,
        now: Instant,
    ) {
        self.has_news = true;
        let (from, sender, for_life) = (*from, message.sender, message.for_life);
        let roll = std::mem::take(&mut message.roll);
        let (Some(floor), Some(mut message)) = (self.floor, message.into_raft(from, self.node))
        else {
            return;
        };
        // Such a caller is from a past in which the group grew, and its terms mean other entries.
        if self.is_leader() && self.voters.len() == 1 && !self.membership.nodes.contains_key(&from)
        {
            return;
        }
        self.store
            .incarnations
            .learn(self.id, roll.into_iter().chain([(from, sender.incarnation)]));
        if self.is_superseded() {
            return self.give_way(now);
        }
        let is_outdated = sender.incarnation < self.store.incarnations.latest(self.id, from);
        if !is_outdated || !self.peers.contains_key(&from) {
            self.meet(from, address);
        }
        self.peers.entry(from).and_modify(|peer| peer.roll_digest = sender.roll_digest);
        if message.msg_type == ROLL_CALL {
            return;
        }
        if is_outdated {
            // Its successor may be long dead, if a disk has gone back in time.
            let (msg_type, to) = (ROLL_CALL, message.from);
            return self.raft.msgs.push(eraftpb::Message { msg_type, to, ..Default::default() });
        }
        if !self.recount(from, &message, now) {
            return;
        }
        let (kind, term) = (message.msg_type, message.term);
        let senders_last = LogId { term: message.log_term, index: message.index };
        match kind {
            MsgAppend
                if self.is_installing || self.store.wal.unsynced_bytes() > UNSYNCED_BYTES_MAX =>
            {
                return;
            }
            MsgHeartbeat if for_life != self.incarnation.life => message.commit = 0,
            MsgAppendResponse | MsgHeartbeatResponse | MsgRequestVoteResponse
                if term == self.raft.term =>
            {
                self.note_answer(from, sender, &message, now);
            }
            MsgRequestPreVote if self.leader(now).is_some() => {
                self.rouse(self.timing.silence / 2, now);
                return;
            }
            MsgRequestPreVote | MsgRequestVote
                if term <= floor.term || senders_last < floor.last =>
            {
                return self.veto(&message);
            }
            MsgRequestPreVote if term > self.raft.term && senders_last >= self.last() => {
                self.yield_to(from, now);
            }
            // The order may have overtaken the last entries. It comes again once they are answered.
            // And the heir votes for itself, so it too must be above its floor.
            MsgTimeoutNow if self.is_installing || self.last() < senders_last.max(floor.last) => {
                return;
            }
            _ => {}
        }
        if matches!(kind, MsgRequestPreVote | MsgRequestVote)
            && self.last_as_member().is_some_and(|last| (last..self.last()).contains(&senders_last))
        {
            (message.log_term, message.index) = (self.last().term, self.last().index);
        }
        if asks_for_heartbeat(&message) {
            self.send_heartbeats();
        }
        let state = self.raft.prs().get(message.from).map(|progress| progress.state);
        if kind == MsgHeartbeatResponse && state == Some(ProgressState::Probe) {
            self.probe_again(message, now);
        } else {
            self.step(message, now);
        }
        if matches!(kind, MsgAppend | MsgHeartbeat) && term == self.raft.term {
            self.cluster_committed = self.cluster_committed.max(sender.committed);
            self.is_sent_bulk = sender.is_bulk;
            self.note_awaited(sender.awaited, now);
            (self.is_resting, self.leaders_slack) = (sender.is_resting, sender.slack);
            match sender.in_touch && !is_shunned {
                true => self.election.follow(from, now + sender.silence_max(self.timing)),
                false => self.election.desert(now),
            }
        }
    }

    /// Takes an answer to a heartbeat, for which Raft repeats its probe. The repeat gets no entries:
    /// every read is a heartbeat, so a distant follower would get its backlog hundreds of times.
    fn probe_again(&mut self, answer: eraftpb::Message, now: Instant) {
        // The library still reads one entry, without which it would not pause the probing.
        let (bytes_max, queued) =
            (std::mem::take(&mut self.raft.max_msg_size), self.raft.msgs.len());
        self.step(answer, now);
        self.raft.max_msg_size = bytes_max;
        self.raft.msgs[queued..].iter_mut().for_each(|probe| probe.entries.clear());
    }

    /// If the log ends in this replica's own removal, which may not be committed: the entry before it.
    /// No later one is committed on this replica's word, so a candidate need not have it. And a candidate
    /// that lacks it needs this vote, while this replica cannot stand.
    fn last_as_member(&self) -> Option<LogId> {
        let is_removed = !self.membership.nodes.contains_key(&self.node);
        if !is_removed || self.membership_index <= self.committed() {
            return None;
        }
        let index = self.membership_index - 1;
        Some(LogId { term: self.store.wal.term_at(self.id, index)?, index })
    }

    pub(super) fn meet(&mut self, node: NodeId, address: &Address) {
        if let Some(peer) = self.peers.get_mut(&node) {
            return peer.address.clone_from(address);
        }
        if self.peers.len() >= self.membership.nodes.len() + STRANGERS_MAX {
            self.peers.retain(|node, _| self.membership.nodes.contains_key(node));
        }
        let (said, roll_digest, has_errand) = Default::default();
        self.peers.insert(
            node,
            Peer { address: address.clone(), said, answered: None, roll_digest, has_errand },
        );
    }

    fn note_answer(&mut self, from: NodeId, said: Sender, answer: &eraftpb::Message, now: Instant) {
        let (last, is_leader) = (self.last().index, self.is_leader());
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let is_reborn = std::mem::replace(&mut peer.said, said).incarnation != said.incarnation;
        peer.answered = Some(now);
        let progress = self.raft.mut_prs().get_mut(raft_id(from));
        let Some(progress) = progress.filter(|_| is_leader) else { return };
        if is_reborn && progress.matched > 0 {
            *progress = Progress::new(last + 1, APPENDS_IN_FLIGHT_MAX);
        }
        // The library leaves a probe only for news, and one without entries may bring none.
        let confirms = answer.msg_type == MsgAppendResponse && !answer.reject;
        if confirms && progress.state == ProgressState::Probe && answer.index == progress.matched {
            progress.become_replicate();
            self.raft.send_append(raft_id(from));
        }
    }

    /// Refuses a candidate below the floor. The answer names the spent term, or a candidate with
    /// the longest log might ask for that term for ever.
    fn veto(&mut self, request: &eraftpb::Message) {
        self.raft.msgs.push(eraftpb::Message {
            msg_type: raft::vote_resp_msg_type(request.msg_type),
            to: request.from,
            term: self.raft.r.term,
            reject: true,
            ..Default::default()
        });
    }
}
