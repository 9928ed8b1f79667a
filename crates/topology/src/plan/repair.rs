//! Replaces single copies at once: those of lost nodes, and those that share a machine.

use std::cmp::Reverse;

use super::Planner;
use crate::NodeId;

impl Planner<'_> {
    pub(super) fn repair(&mut self, log: usize) {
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
