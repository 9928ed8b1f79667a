//! Moves whole logs to where they cost less.
//!
//! One [`Cost`] ranks every reason to move. A move lowers that of its log, and thereby the sum of the
//! risks, or else the greatest of the loads that it changes. So the moves come to an end, and none is ever undone.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Planner;
use super::domains::Risk;
use crate::{CONTROL, NodeId};

/// What is wrong with having a log on some nodes, the gravest first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    has_wrong_count: bool,
    risk: Risk,
    spans_teams: bool,
    /// The other shards that each of those nodes holds, the most first.
    loads: Vec<usize>,
}

impl Planner<'_> {
    /// A node's load without a shard that is now on the nodes `from`.
    fn other_load(&self, id: NodeId, from: &[NodeId]) -> usize {
        self.load(id).saturating_sub(from.contains(&id).into())
    }

    fn cost(&self, nodes: &[NodeId], load: impl Fn(NodeId) -> usize) -> Cost {
        let team = self.team_of.get(&nodes[0]);
        let mut loads = Vec::from_iter(nodes.iter().map(|id| load(*id)));
        loads.sort_by_key(|load| Reverse(*load));
        Cost {
            has_wrong_count: nodes.len() != self.domains.copies,
            risk: self.domains.risk(nodes),
            spans_teams: nodes.iter().any(|id| self.team_of.get(id) != team),
            loads,
        }
    }

    /// The members of a team that would take a log, if enough are up.
    pub(super) fn seats<K: Ord>(
        &self,
        team: usize,
        key: impl Fn(NodeId) -> K,
    ) -> Option<Vec<NodeId>> {
        let mut members = self.topology.teams[team].clone();
        members.retain(|id| self.usable.contains(id));
        members.sort_by_key(|id| (key(*id), &self.topology.nodes[id].machine));
        self.domains.pick(&members)
    }

    /// Where in any one team a further shard would cost least.
    pub(super) fn vacancy(&self) -> Option<Vec<NodeId>> {
        let teams = 0..self.topology.teams.len();
        let offers = teams.filter_map(|team| self.seats(team, |id| self.load(id)));
        offers.min_by_key(|nodes| self.cost(nodes, |id| self.load(id)))
    }

    /// Where a log would cost less, if anywhere, and how much that move is worth.
    fn better_place(
        &self,
        log: usize,
        vacancy: &[NodeId],
    ) -> Option<(impl Ord + use<>, Vec<NodeId>)> {
        let from = &self.topology.groups[log].wanted;
        // Only busy shards move for load. They make way for the control log too.
        let load = |id| if self.busy_logs.contains(&log) { self.other_load(id, from) } else { 0 };
        let copied = |to: &[NodeId]| to.iter().filter(|id| !from.contains(id)).count();
        let own_teams = BTreeSet::from_iter(from.iter().filter_map(|id| self.team_of.get(id)));
        let seats = |team: &usize| self.seats(*team, |id| (load(id), !from.contains(&id)));
        let offers = Vec::from_iter(own_teams.into_iter().map(seats));
        let is_fit = |to: &Vec<_>| self.domains.risk(to) <= self.domains.risk(vacancy);
        let awaits_member = !offers.iter().all(|offer| offer.as_ref().is_some_and(is_fit));
        let offers = offers.into_iter().flatten().chain([vacancy.to_vec()]);
        let to = offers.min_by_key(|to| (self.cost(to, load), copied(to)))?;
        let (now, then) = (self.cost(from, load), self.cost(&to, load));
        // A team that lacks a member borrows one. To send its logs away would idle the others.
        let is_safer = (then.has_wrong_count, then.risk) < (now.has_wrong_count, now.risk);
        let is_due = is_safer || (then < now && !awaits_member);
        let flaws = (now.has_wrong_count, now.risk, now.spans_teams, log == CONTROL as usize);
        is_due.then_some(((flaws, now.loads, Reverse((then.loads, copied(&to)))), to))
    }

    /// Makes the move that is worth most, and says whether there was one.
    pub(super) fn balance(&mut self, may_move: impl Fn(&crate::Placement) -> bool) -> bool {
        // An only copy stays, or each further machine would be one more that can lose data.
        let Some(vacancy) = self.vacancy().filter(|it| it.len() > 1) else { return false };
        let logs =
            self.leading_logs().into_iter().filter(|log| may_move(&self.topology.groups[*log]));
        let moves = logs.filter_map(|log| Some((self.better_place(log, &vacancy)?, log)));
        let Some(((_, mut to), log)) = moves.max_by(|(a, _), (b, _)| a.0.cmp(&b.0)) else {
            return false;
        };
        let from = &self.topology.groups[log].wanted;
        to.sort_by_key(|id| from.iter().position(|it| it == id).unwrap_or(usize::MAX));
        if log != CONTROL as usize {
            self.rank(Some(log), &mut to);
        }
        self.want(log, to);
        true
    }
}
