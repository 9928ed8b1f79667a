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
use crate::entry::{Membership, Pair, Payload, term_apart};
use crate::{Members, NodeId};

fn change(change_type: ConfChangeType, node: NodeId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() }
}

/// The library's form of a membership, with nothing known of any follower's log.
fn tracker(membership: &Membership, next_index: u64) -> raft::Result<ProgressTracker> {
    let mut tracker = ProgressTracker::new(APPENDS_IN_FLIGHT_MAX);
    let mut sets = membership.quorum_sets();
    let Some(old) = sets.next() else { return Ok(tracker) };
    let learners = membership.nodes.keys().filter(|node| !membership.is_voter(**node));
    let learners = learners.map(|node| change(AddLearnerNode, *node));
    for change in old.iter().map(|node| change(AddNode, *node)).chain(learners) {
        let (config, changes) = Changer::new(&tracker).simple(&[change])?;
        tracker.apply_conf(config, changes, next_index);
    }
    if let Some(new) = sets.next() {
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

    /// The membership that this replica goes by.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Goes by another membership, unless `from` is no longer the one in use. That lasts until the
    /// log has a newer one, and if this replica wins an election meanwhile, it logs this one.
    pub fn overrule(&mut self, from: &Membership, to: Membership) {
        if self.membership == *from {
            self.overruled = Some((self.store.knowledge(self.id).membership, to));
            self.read_membership();
        }
    }

    /// Overrules the voters by some that are no majority of them. The others may have used later
    /// terms, so this goes on in one that they are unlikely to have reached.
    pub fn secede(&mut self, from: &Membership, voters: Members, now: Instant) {
        if self.membership == *from {
            let term = self.raft.term + term_apart(&self.incarnation.life);
            self.raft.become_follower(term, raft::INVALID_ID);
            self.stage(now);
            self.overrule(from, Membership::of(voters));
        }
    }

    pub(super) fn log_overruling(&mut self, now: Instant) {
        if self.overruled.is_some() && self.is_leader() {
            drop(self.propose(Payload::Membership(self.membership.clone()), true, now));
        }
    }

    /// Takes the newest membership that the log or the checkpoint has, unless it is overruled.
    pub(super) fn read_membership(&mut self) {
        let mut known = self.store.knowledge(self.id);
        self.overruled.take_if(|(logged, _)| *logged != known.membership);
        if let Some((_, instead)) = &self.overruled {
            known.membership = instead.clone();
        }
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
        if (&next.configs, &next.nodes) == (&goal.configs, &goal.nodes) {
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
            self.moving_until = now + self.timing.silence;
            next.pair = next.pair.and_then(Pair::loosened);
            if next.pair.is_none() {
                next.configs.extend(goal.configs);
            }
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
