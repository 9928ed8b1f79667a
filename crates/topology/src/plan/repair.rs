//! Replaces single copies at once: those of lost nodes, and those that share a machine.
//! A lost node that returns before its stand-in has all the history takes its place back.

use std::cmp::Reverse;

use super::Planner;
use crate::NodeId;

impl Planner<'_> {
    pub(super) fn repair(&mut self, log: usize) {
        self.call_off(log);
        for rank in 0..self.topology.groups[log].wanted.len() {
            let mut wanted = self.topology.groups[log].wanted.clone();
            let old = wanted.remove(rank);
            let is_crowded = wanted[..rank].iter().any(|id| self.domains.share_machine(*id, old));
            if (is_crowded || self.presence.lost.contains(&old))
                && let Some(new) = self.stand_in(old, &wanted)
            {
                wanted.insert(rank, new);
                self.want(log, wanted);
            }
        }
    }

    fn call_off(&mut self, log: usize) {
        for (rank, old) in self.topology.groups[log].settled().to_vec().into_iter().enumerate() {
            let placement = &self.topology.groups[log];
            let has_returned = self.topology.reboots.is_away(old) && self.usable.contains(&old);
            let mut wanted = placement.wanted.clone();
            // A stand-in took the rank of the node that it replaced, unless a move was under way.
            let newcomers = (0..wanted.len()).filter(|it| placement.is_moving_to(wanted[*it]));
            if let Some(at) = newcomers.min_by_key(|it| *it != rank).filter(|_| has_returned) {
                wanted.remove(at);
                if !wanted.iter().any(|id| self.domains.share_machine(*id, old)) {
                    wanted.insert(at, old);
                    self.want(log, wanted);
                }
            }
        }
    }

    /// A new disk at the old one's address comes first. If that node drains, it comes last.
    fn stand_in(&self, old: NodeId, others: &[NodeId]) -> Option<NodeId> {
        let heir = self.topology.node_at(&self.topology.nodes[&old].address);
        let heir = heir.filter(|id| self.presence.up.contains(id));
        let is_apart =
            |new: &NodeId| !others.iter().any(|id| self.domains.share_machine(*id, *new));
        let candidates = self.usable.iter().copied().chain(heir).filter(|new| *new != old);
        candidates.filter(is_apart).min_by_key(|new| {
            let team = self.team_of.get(new);
            let mates = others.iter().filter(|id| self.team_of.get(id) == team).count();
            let (drains, risk) = (!self.usable.contains(new), self.domains.risk_with(others, *new));
            (drains, Some(*new) != heir, risk, Reverse(mates), self.load(*new))
        })
    }
}
