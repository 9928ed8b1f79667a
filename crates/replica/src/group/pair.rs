//! Two of three voters record that they are on their own, so that each can vouch for the other.
//!
//! While the third is away, a restarted voter could not otherwise rule out that it has committed
//! something with that third, and forgotten it. A [`Pair`] comes and goes in two steps, each
//! committed before the next:
//!
//! ```text
//! no pair  <->  bound: every decision needs both  <->  recorded: recovery relies on that
//! ```
//!
//! So whoever finds a recorded pair at the end of both members' logs knows that no other majority
//! has decided anything since. The third keeps its vote and gets entries, and is missed by no
//! majority. The price is that it cannot stand in for a member until the pair has been lifted.
//!
//! Hence there is a pair only while *both* members miss the third. A leader that has merely lost a link
//! is the likeliest to fail next, and the other two must then go on without it.

use std::collections::BTreeSet;
use std::time::Duration;

use convoy_net::Address;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Group;
use crate::NodeId;
use crate::entry::{Membership, Pair, Payload};

/// How long a voter may be silent before the others pair up. It may only be paused or cut off, and
/// could then make a majority with either of them as soon as it is back.
const PAIR_AFTER: Duration = Duration::from_secs(10);

/// What is known of the one voter that does not answer the leader. The leader tells its followers, so
/// that the wait does not begin again when the lead moves.
#[derive(Clone, Copy)]
pub(super) struct Absence {
    node: NodeId,
    pair_at: Instant,
    /// What this replica has found, as a follower.
    finding: Option<Finding>,
}

/// What a call to a missed voter shows.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Finding {
    Answers,
    Silent,
    /// Its replica does not run. It will need both others to recover, so a pair costs nothing.
    Stopped,
}

impl Group {
    /// The voter that this follower's leader misses.
    pub fn missed_voter(&self) -> Option<(NodeId, Address)> {
        let node = self.absence.filter(|_| !self.is_leader())?.node;
        Some((node, self.voters.get(&node)?.clone()))
    }

    /// The voter that is missed, and for how much longer it is waited for.
    pub(super) fn awaited(&self, now: Instant) -> Option<(NodeId, Duration)> {
        self.absence.map(|it| (it.node, it.pair_at.saturating_duration_since(now)))
    }

    /// Takes the leader's word on [`Self::awaited`].
    pub(super) fn note_awaited(&mut self, awaited: Option<(NodeId, Duration)>, now: Instant) {
        let found = self.found();
        self.absence = awaited.filter(|(node, _)| *node != self.node).map(|(node, left)| Absence {
            node,
            pair_at: now + left.clamp(self.timing.silence.min(PAIR_AFTER), PAIR_AFTER),
            finding: found.filter(|it| it.0 == node).map(|it| it.1),
        });
    }

    pub fn note_finding(&mut self, node: NodeId, finding: Finding) {
        self.absence
            .iter_mut()
            .filter(|it| it.node == node)
            .for_each(|it| it.finding = Some(finding));
    }

    pub(super) fn found(&self) -> Option<(NodeId, Finding)> {
        self.absence.and_then(|it| Some((it.node, it.finding?)))
    }

    /// A follower that rests may be quiet for long, but not once its leader has woken.
    fn misses(&self, node: NodeId, now: Instant) -> bool {
        let is_overdue = |at| now > at + self.timing.silence && !self.has_answered_since(node, at);
        !self.has_answered(node, now) || self.woke_at.is_some_and(is_overdue)
    }

    /// What the other follower says of the one that this leader misses.
    fn second_opinion(&self, absent: NodeId) -> Option<Finding> {
        let partner = self.voters.keys().find(|it| ![self.node, absent].contains(it))?;
        let (node, finding) = self.peers.get(partner)?.said.found?;
        (node == absent).then_some(finding)
    }

    /// Whether nothing can have been committed that this replica lacks, although it may not lead.
    pub fn is_indispensable(&self) -> bool {
        let pair = self.membership.pair.as_ref();
        self.floor.is_some_and(|floor| self.last() >= floor.last)
            && pair.is_some_and(|pair| pair.is_recorded && pair.nodes.contains(&self.node))
    }

    /// Takes the next step, if one is due, towards a pair or away from it.
    pub(super) fn review_pair(&mut self, now: Instant) {
        if !self.is_leading(now) {
            // The voter may return unseen, so it will get the time to answer this replica itself.
            return self.note_awaited(self.awaited(now), now);
        }
        let absent = match &self.membership.configs[..] {
            [voters] if voters.len() == 3 => {
                voters.iter().copied().find(|it| *it != self.node && self.misses(*it, now))
            }
            _ => return self.absence = None,
        };
        let finding = absent.and_then(|node| self.second_opinion(node));
        let is_there = absent.is_none() || finding == Some(Finding::Answers);
        self.absence = absent.map(|node| {
            let known = self.absence.filter(|it| it.node == node && !is_there);
            Absence {
                node,
                pair_at: known.map_or(now + PAIR_AFTER, |it| it.pair_at),
                finding: None,
            }
        });
        if self.is_joint() || now < self.moving_until {
            return;
        }
        let pair = match (self.membership.pair.clone(), self.absence.zip(finding)) {
            (Some(pair), _) if is_there => pair.loosened(),
            (None, Some((it, finding))) if finding == Finding::Stopped || now > it.pair_at => {
                let nodes = &self.membership.configs[0] - &BTreeSet::from([it.node]);
                Some(Pair { nodes, is_recorded: false })
            }
            (Some(pair), Some(_)) if !pair.is_recorded => Some(Pair { is_recorded: true, ..pair }),
            _ => return,
        };
        let next = Membership { pair, ..self.membership.clone() };
        drop(self.propose(Payload::Membership(next), true, now));
    }
}
