//! Changing a group's voters, by joint consensus (Ongaro, 2014, section 4.3).
//!
//! A membership counts from when it is in the log, so the longest log always names the newest one,
//! which recovery relies on. Newcomers join as learners, and get a vote only once they hold the log
//! and the files. Each step is chosen from the membership as it stands, so a change can be
//! abandoned, or taken up by another leader. A leader never removes itself: it hands over first.

use std::collections::BTreeSet;
use std::sync::Arc;

use raft::eraftpb::ConfChangeSingle;
use raft::eraftpb::ConfChangeType::{self, AddLearnerNode, AddNode, RemoveNode};
use raft::{Changer, ProgressTracker};
use tokio::time::Instant;

use super::storage::raft_id;
use super::{APPENDS_IN_FLIGHT_MAX, Group};
use crate::entry::{Membership, Payload};
use crate::{Members, NodeId};

fn change(change_type: ConfChangeType, node: NodeId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() }
}

/// The library's form of a membership, with nothing known of any follower's log.
fn tracker(membership: &Membership, next_index: u64) -> raft::Result<ProgressTracker> {
    let mut tracker = ProgressTracker::new(APPENDS_IN_FLIGHT_MAX);
    let Some((old, new)) = membership.configs.split_first() else { return Ok(tracker) };
    let learners = membership.nodes.keys().filter(|node| !membership.is_voter(**node));
    let learners = learners.map(|node| change(AddLearnerNode, *node));
    for change in old.iter().map(|node| change(AddNode, *node)).chain(learners) {
        let (config, changes) = Changer::new(&tracker).simple(&[change])?;
        tracker.apply_conf(config, changes, next_index);
    }
    if let [new] = new {
        let added = new.difference(old).map(|node| change(AddNode, *node));
        let removed = old.difference(new).map(|node| change(RemoveNode, *node));
        let changes = Vec::from_iter(added.chain(removed));
        let (config, changes) = Changer::new(&tracker).enter_joint(false, &changes)?;
        tracker.apply_conf(config, changes, next_index);
    }
    Ok(tracker)
}

impl Group {
    /// During a change of members, the old and the new voters together.
    pub fn voters(&self) -> Arc<Members> {
        self.voters.clone()
    }

    /// This replica if it votes, and the voters that have said that they have applied an index.
    pub fn voters_at(&self, index: u64) -> Vec<NodeId> {
        let is_there = |node: &NodeId| {
            *node == self.node || self.peers.get(node).is_some_and(|it| it.said.applied >= index)
        };
        self.voters.keys().copied().filter(is_there).collect()
    }

    /// Whether a change of members is halfway, or is not known here to be committed.
    pub fn is_joint(&self) -> bool {
        self.membership.configs.len() > 1 || self.membership_index > self.committed()
    }

    /// Takes the newest membership that the log or the checkpoint has.
    pub(super) fn read_membership(&mut self) {
        let known = self.store.knowledge(self.id);
        let mut tracker = tracker(&known.membership, self.last().index.max(1))
            .expect("every membership has voters");
        for (id, progress) in tracker.iter_mut() {
            self.raft.prs().get(*id).inspect(|kept| progress.clone_from(kept));
        }
        *self.raft.mut_prs() = tracker;
        self.raft.post_conf_change();
        self.voters = Arc::new(known.membership.voters());
        self.store.wal.set_only_copy(self.id, self.voters.keys().eq([&self.node]));
        (self.membership, self.membership_index) = (known.membership, known.membership_index);
        for (node, address) in self.membership.nodes.clone() {
            self.meet(node, &address);
        }
    }

    /// Takes the next step, if one is due, towards having just `wanted` as members. Returns whether
    /// the group has got there. This replica must be leading.
    pub fn move_towards(&mut self, wanted: &Members, now: Instant) -> bool {
        if self.is_joint() {
            self.leave_joint_membership(now);
            return false;
        }
        let (goal, mut next) = (Membership::of(wanted.clone()), self.membership.clone());
        if next == goal {
            return true;
        }
        next.nodes.retain(|node, _| self.membership.is_voter(*node));
        next.nodes.extend(wanted.clone());
        if next == self.membership {
            let is_ready = |node: &NodeId| {
                let said = self.peers.get(node).map(|peer| peer.said).unwrap_or_default();
                self.has_answered(*node, now)
                    && said.current
                    && said.applied >= self.membership_index
            };
            if !wanted.keys().filter(|node| !self.membership.is_voter(**node)).all(is_ready) {
                return false;
            }
            next.configs.extend(goal.configs);
        }
        drop(self.propose(Payload::Membership(next), true, now));
        false
    }

    /// Completes a change that is halfway, whoever began it.
    pub(super) fn leave_joint_membership(&mut self, now: Instant) {
        let [_, new] = &self.membership.configs[..] else { return };
        if !self.is_leading(now) || self.membership_index > self.committed() {
            return;
        }
        if new.contains(&self.node) {
            let mut nodes = self.membership.nodes.clone();
            nodes.retain(|node, _| new.contains(node));
            drop(self.propose(Payload::Membership(Membership::of(nodes)), true, now));
        } else if let Some(heir) = self.best_of(new, now) {
            self.hand_over(heir, now);
        }
    }

    fn best_of(&self, nodes: &BTreeSet<NodeId>, now: Instant) -> Option<NodeId> {
        let answering = nodes.iter().copied().filter(|node| self.has_answered(*node, now));
        answering.max_by_key(|node| self.peers[node].said.applied)
    }
}
