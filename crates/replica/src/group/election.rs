//! Who leads, and when to stand for election.
//!
//! A follower is loyal while it hears from a leader that says it hears from a majority. Both are
//! judged by when messages arrive, never by how long they took. When its loyalty ends, a voter
//! stands, each after the other in an order that all agree on. The order turns with the group, so a
//! dead node's groups spread over the survivors. Standing begins with a pre-vote, which changes
//! nothing unless a majority has lost the leader too.
//!
//! A candidate that needs several votes counts them twice. Otherwise one voter could forget its vote on
//! an old disk, and recover from the old leader, before the next voter has left that leader. A vote that
//! is confirmed after a majority has voted can be forgotten only when no old leader has a majority.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use tokio::time::Instant;

use super::Group;
use super::message::local;
use super::storage::{node_id, raft_id};
use crate::{NodeId, Timing};

/// Lets the loyalty run out on peers that heard the leader's last word a moment later.
const MARGIN: Duration = Duration::from_millis(5);
/// Each election that fails doubles the time given to the next, this many times at most.
const DOUBLINGS_MAX: u32 = 4;
/// The context of a request to confirm a vote, and of its answer.
const RECOUNT: &[u8] = b"recount";

pub(super) struct Election {
    /// The leader that was last followed, and until when.
    followed: Option<NodeId>,
    loyal_until: Instant,
    /// From when the lead may be taken for vacant.
    vacant_at: Instant,
    /// Since when a vote of this replica's has been on its way to the disk.
    voted_at: Option<Instant>,
    failures: u32,
    /// When it last gave up a pre-vote for a rival's.
    yielded_at: Option<Instant>,
    /// Who has voted for it in this term, by the first count.
    backers: BTreeSet<NodeId>,
}

impl Election {
    pub fn new(now: Instant) -> Self {
        let (followed, voted_at, yielded_at, backers) = Default::default();
        Self {
            followed,
            loyal_until: now,
            vacant_at: now,
            voted_at,
            failures: 0,
            yielded_at,
            backers,
        }
    }

    pub fn follow(&mut self, leader: NodeId, until: Instant) {
        (self.followed, self.voted_at, self.failures) = (Some(leader), None, 0);
        (self.loyal_until, self.vacant_at) = (until, until);
    }

    /// Gives up on the leader at that instant, without waiting for its silence.
    pub fn desert(&mut self, now: Instant) {
        if self.loyal_until > now {
            (self.loyal_until, self.vacant_at) = (now, now);
        }
    }

    /// Takes note of a new term or vote. Whoever stands gets time to win.
    pub fn note_vote(&mut self, has_voted: bool, now: Instant, timing: Timing) {
        self.loyal_until = now;
        self.backers.clear();
        self.voted_at = has_voted.then_some(now);
        self.vacant_at = self.vacant_at.max(now + timing.stagger);
    }

    pub fn note_synced(&mut self, now: Instant, timing: Timing) {
        let Some(voted_at) = self.voted_at.take() else { return };
        // The voters' disks may be as slow as this one has just been.
        let syncs = (3 * (now - voted_at)).min(timing.silence * (1 << DOUBLINGS_MAX));
        self.vacant_at = now + timing.silence * (1 << self.failures) + syncs;
        self.failures = DOUBLINGS_MAX.min(self.failures + 1);
    }
}

impl Group {
    /// A follower has at least its leader's slack, by which the heartbeats come. More slack also
    /// counts for the loyalty that is running.
    pub fn set_slack(&mut self, usual: Timing, slack: Duration, now: Instant) {
        self.slack = slack;
        if self.election.loyal_until <= now {
            self.leaders_slack = Duration::ZERO;
        }
        let timing = usual.with_slack(slack.max(self.leaders_slack));
        let before = std::mem::replace(&mut self.timing, timing);
        if self.election.loyal_until > now {
            let more = timing.silence.saturating_sub(before.silence);
            self.election.loyal_until += more;
            self.election.vacant_at += more;
        }
    }

    /// The leader, while it is heard from and hears from a majority.
    pub fn leader(&self, now: Instant) -> Option<NodeId> {
        let is_live =
            if self.is_leader() { self.is_in_touch(now) } else { now < self.election.loyal_until };
        node_id(self.raft.leader_id).filter(|_| is_live)
    }

    /// Whether it leads, and has applied all that earlier leaders committed.
    pub fn is_leading(&self, now: Instant) -> bool {
        self.is_leader() && self.applied.term == self.raft.term && self.is_in_touch(now)
    }

    pub(super) fn has_answered(&self, node: NodeId, now: Instant) -> bool {
        let Some(peer) = self.peers.get(&node) else { return false };
        peer.answered.is_some_and(|at| now < at + peer.said.silence_max(self.timing))
    }

    pub(super) fn is_in_touch(&self, now: Instant) -> bool {
        self.membership.is_quorum(|node| node == self.node || self.has_answered(node, now))
    }

    /// Gives up on a leader that has been quiet for the slack and a third of the usual silence, and says if it has.
    pub fn desert_quiet_leader(&mut self, now: Instant) -> bool {
        let left = self.election.loyal_until.saturating_duration_since(now);
        let usual = self.timing.silence.saturating_sub(self.slack.max(self.leaders_slack));
        let is_quiet = !left.is_zero() && left <= usual * 2 / 3;
        if is_quiet {
            self.election.desert(now);
        }
        is_quiet
    }

    /// How many voters stand before this one.
    fn rank(&self, node: NodeId) -> u32 {
        let candidates = || self.voters.keys().filter(|id| Some(**id) != self.election.followed);
        let (place, count) = (candidates().position(|id| *id == node), candidates().count());
        place.map_or(count, |at| (at + self.id as usize) % count) as u32
    }

    /// When this replica will stand, unless it hears from a leader first.
    pub fn election_due(&self, is_reluctant: bool) -> Option<Instant> {
        let may_stand = !self.is_leader()
            && self.raft.promotable()
            && !self.is_installing
            && self.election.voted_at.is_none();
        self.floor.filter(|floor| may_stand && self.last() >= floor.last)?;
        // With a backlog to apply, it would be slow to start leading.
        let is_keen = self.current && !is_reluctant;
        let deference = if is_keen { Duration::ZERO } else { self.timing.silence / 2 };
        let turn = self.timing.stagger * self.rank(self.node);
        Some(self.election.vacant_at + MARGIN + turn + deference)
    }

    pub fn stand(&mut self, now: Instant, is_reluctant: bool) {
        let due = self.election_due(is_reluctant).unwrap_or(now);
        let round = self.timing.stagger * self.voters.len() as u32;
        self.election.vacant_at += now.saturating_duration_since(due) + round;
        // The only voter wins at once, and the library wants a leader's whole log on disk.
        if self.voters.len() > 1 || self.raft.raft_log.persisted == self.last().index {
            self.step(local(MessageType::MsgHup, None), now);
        }
    }

    /// Sees to the second count of votes. Returns whether Raft is to get the message.
    pub(super) fn recount(
        &mut self,
        from: NodeId,
        message: &eraftpb::Message,
        now: Instant,
    ) -> bool {
        let (term, is_recount) = (self.raft.term, message.context == RECOUNT);
        let recount = |msg_type, to| {
            let context = Bytes::from_static(RECOUNT);
            eraftpb::Message { msg_type, to: raft_id(to), term, context, ..Default::default() }
        };
        match message.msg_type {
            MessageType::MsgRequestVote if is_recount => {
                if (term, self.raft.vote) == (message.term, message.from) {
                    self.raft.msgs.push(recount(MessageType::MsgRequestVoteResponse, from));
                }
                false
            }
            MessageType::MsgRequestVoteResponse
                if !is_recount
                    && !message.reject
                    && (term, self.raft.state) == (message.term, StateRole::Candidate)
                    && !self.membership.is_quorum(|node| node == self.node || node == from) =>
            {
                self.election.backers.extend([self.node, from]);
                if self.membership.is_quorum(|node| self.election.backers.contains(&node)) {
                    let others = self.election.backers.iter().filter(|node| **node != self.node);
                    self.raft
                        .msgs
                        .extend(others.map(|to| recount(MessageType::MsgRequestVote, *to)));
                    self.election.vacant_at =
                        self.election.vacant_at.max(now + self.timing.silence);
                }
                false
            }
            _ => true,
        }
    }

    /// Moves on to a term, unless it is there or further already.
    pub fn enter_term(&mut self, term: u64, now: Instant) {
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
            self.stage(now);
        }
    }

    /// Over long links, two pre-votes can cross and both succeed, which splits the vote. So the
    /// later in rank gives up, but only now and then: its rival may be unable to win.
    pub(super) fn yield_to(&mut self, rival: NodeId, now: Instant) {
        let has_yielded =
            self.election.yielded_at.is_some_and(|at| now < at + 4 * self.timing.silence);
        if has_yielded || self.rank(rival) > self.rank(self.node) {
            return;
        }
        if self.raft.state == StateRole::PreCandidate {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        self.election.yielded_at = Some(now);
        self.election.vacant_at = self.election.vacant_at.max(now + self.timing.silence / 2);
    }

    /// Sends a leader's heartbeats. `lost` is how long this process has just been kept from running,
    /// which says nothing about its peers. `is_down` tells whether an address is known to be dead.
    pub fn tick(&mut self, now: Instant, lost: Duration, is_down: impl Fn(&str) -> bool) {
        let Self { election, timing, peers, .. } = self;
        if !lost.is_zero() {
            for at in peers.values_mut().filter_map(|peer| peer.answered.as_mut()) {
                *at = now.min(*at + lost);
            }
            if election.loyal_until + lost > now {
                election.loyal_until =
                    (now + timing.silence).clamp(election.loyal_until, election.loyal_until + lost);
                election.vacant_at = election.vacant_at.max(election.loyal_until);
            }
        }
        let is_quiet = election.loyal_until + timing.heartbeat < now + timing.silence;
        let leader = election.followed.and_then(|leader| peers.get(&leader));
        if is_quiet && leader.is_some_and(|leader| is_down(&leader.address)) {
            election.desert(now);
        }
        if !self.is_still() {
            self.send_heartbeats();
        }
        self.review_requests(now);
        self.leave_joint_membership(now);
        self.review_pair(now);
    }
}
