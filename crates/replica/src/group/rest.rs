//! A log with nothing to do rests: it has one heartbeat in each [`REST_PERIOD`], and no tick between.
//!
//! A leader begins the rest once its host allows that and every member has the whole log. Its messages
//! say so, and each side then bears that much more of the other's silence. A proposal ends the rest.
//!
//! Whoever needs the log while its leader is silent *rouses* the followers. Each asks the leader for a
//! heartbeat, and stands if none comes. Resting changes only when elections begin, and so no guarantee.

use std::time::Duration;

use raft::eraftpb::{self, MessageType::MsgHeartbeatResponse};
use tokio::time::Instant;

use super::Group;
use super::storage::raft_id;
use crate::NodeId;

/// A replica that has had no turn for 3 s takes itself to have been paused, so this must be shorter.
pub const REST_PERIOD: Duration = Duration::from_secs(2);

/// Raft itself never rejects a heartbeat.
pub(super) fn asks_for_heartbeat(message: &eraftpb::Message) -> bool {
    message.msg_type == MsgHeartbeatResponse && message.reject
}

impl Group {
    /// Begins or ends a leader's rest. `is_due` is set once a period.
    pub fn review_rest(&mut self, may_rest: bool, is_due: bool, now: Instant) {
        if !self.is_leader() {
            self.is_resting &= self.leader(now).is_some();
            return;
        }
        let rests = may_rest && self.is_level(now);
        let has_changed = std::mem::replace(&mut self.is_resting, rests) != rests;
        if has_changed && !rests {
            self.woke_at = Some(now);
        }
        // An entry that ends the rest says so itself.
        if (rests && (has_changed || is_due)) || (has_changed && !may_rest) {
            self.send_heartbeats();
        }
    }

    /// Whether it rests, and needs no tick, since all whom it must tell have heard so.
    pub fn is_still(&self) -> bool {
        let knows = |node| self.peers.get(&node).is_some_and(|peer| peer.said.is_resting);
        self.is_resting && self.current && (!self.is_leader() || self.other_members().all(knows))
    }

    /// Gives a resting leader `patience` to show that it is there. Returns whether there was one.
    pub fn rouse(&mut self, patience: Duration, now: Instant) -> bool {
        if self.is_leader() || !std::mem::take(&mut self.is_resting) {
            return false;
        }
        self.election.desert(now + patience);
        self.raft.msgs.push(eraftpb::Message {
            msg_type: MsgHeartbeatResponse,
            to: self.raft.r.leader_id,
            term: self.raft.r.term,
            reject: true,
            ..Default::default()
        });
        true
    }

    fn other_members(&self) -> impl Iterator<Item = NodeId> {
        self.membership.nodes.keys().copied().filter(|node| *node != self.node)
    }

    fn is_level(&self, now: Instant) -> bool {
        let last = self.last().index;
        let has_all =
            |node| self.raft.prs().get(raft_id(node)).is_some_and(|it| it.matched == last);
        self.committed() == last
            && self.raft.lead_transferee.is_none()
            && self.membership.pair.is_none()
            && !self.is_joint()
            && self.other_members().all(|node| has_all(node) && self.keeps_up(node, now))
    }
}
