//! Divides the nodes into as many teams as can each hold a log safely.
//!
//! A team that is still safe stays together. The other nodes are dealt into new teams, and those that
//! are left over join one. A silent node keeps its place, so its team's logs gather when it returns.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::domains::Domains;
use crate::{CONTROL, NodeId, Topology};

type Team = Vec<NodeId>;

pub fn regroup(topology: &Topology, domains: &Domains, lost: &BTreeSet<NodeId>) -> Vec<Team> {
    let active = Vec::from_iter(topology.active().map(|(id, _)| id));
    let former = former_teams(topology, lost);
    // Lost nodes keep teams alive, but give rise to none.
    let count = (domains.teams_max(&without(&active, lost)))
        .max(domains.teams_max(&active).min(former.len()));
    let mut kept = keep(domains, &former, &active, count);
    let mut teams = loop {
        let dealt = deal(domains, &without(&active, kept.iter().flatten()), count - kept.len());
        if dealt.iter().all(|team| domains.pick_safe(team).is_some()) || kept.pop().is_none() {
            break [kept, dealt].concat();
        }
    };
    let left_over = without(&active, teams.iter().flatten());
    let mates = |id| former.iter().find(|team| team.contains(&id)).map_or(&[][..], |team| team);
    let (newcomers, members): (Vec<_>, _) = left_over.iter().partition(|id| mates(**id).is_empty());
    for id in members.into_iter().chain(newcomers) {
        let mates = mates(id);
        let best = teams.iter_mut().min_by_key(|team| {
            let (is_own, present) = (team.iter().any(|it| mates.contains(it)), without(team, lost));
            (!is_own, domains.zone_mates(id, &present), present.len())
        });
        best.into_iter().for_each(|team| team.push(id));
    }
    teams.iter_mut().for_each(|team| team.sort());
    teams.sort();
    teams
}

fn without<'a>(nodes: &[NodeId], others: impl IntoIterator<Item = &'a NodeId>) -> Vec<NodeId> {
    let others = BTreeSet::from_iter(others);
    nodes.iter().copied().filter(|id| !others.contains(id)).collect()
}

/// What is left of the teams so far. Teams and members that would cost most to move come first.
fn former_teams(topology: &Topology, lost: &BTreeSet<NodeId>) -> Vec<Team> {
    let (mut held, mut shared) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for placement in &topology.groups {
        placement.wanted.iter().for_each(|id| *held.entry(*id).or_default() += 1);
        *shared.entry(BTreeSet::from_iter(placement.wanted.clone())).or_default() += 1;
    }
    let mut teams = topology.teams.clone();
    if teams.is_empty() {
        teams = shared.keys().map(|nodes| Vec::from_iter(nodes.clone())).collect();
    }
    let (control, heirs) = (&topology.groups[CONTROL as usize].wanted, topology.by_address());
    for team in &mut teams {
        let present = |id: &NodeId| match topology.is_active(*id) {
            true => Some(*id),
            false => heirs.get(&topology.nodes.get(id)?.address).copied(),
        };
        let members = team.iter().filter_map(present).filter(|id| topology.is_active(*id));
        *team = Vec::from_iter(BTreeSet::from_iter(members));
        team.sort_by_key(|id| (lost.contains(id), !control.contains(id), Reverse(held.get(id))));
    }
    teams.sort_by_cached_key(|team| {
        let logs = shared.get(&BTreeSet::from_iter(team.clone()));
        Reverse((logs, team.iter().filter_map(|id| held.get(id)).sum::<usize>()))
    });
    teams
}

/// Just enough members of each former team that leaves room for `count` teams in all.
fn keep(domains: &Domains, former: &[Team], active: &[NodeId], count: usize) -> Vec<Team> {
    let whole = Vec::from_iter(former.iter().filter_map(|team| domains.pick_safe(team)));
    let members = BTreeSet::from_iter(whole.iter().flatten()).len();
    if whole.len() == count && members == count * domains.copies {
        return whole;
    }
    let (mut kept, mut free) = (Vec::<Team>::new(), active.to_vec());
    for may_recruit in [false, true] {
        for team in former {
            let mut choice = Vec::from_iter(team.iter().copied().filter(|id| free.contains(id)));
            if choice.is_empty() || kept.len() == count {
                continue;
            }
            // Neighbours that took in one stranger would still lose their majority with their rack.
            if may_recruit && !domains.risk(&choice).is_close {
                // Of the other broken teams, the least costly gives up its members first.
                let mut recruits = without(&free, &choice);
                recruits
                    .sort_by_cached_key(|id| former.iter().rev().position(|it| it.contains(id)));
                choice.extend(recruits);
            }
            let Some(picked) = domains.pick_safe(&choice) else { continue };
            let rest = without(&free, &picked);
            if domains.has_room(&rest, count - kept.len() - 1) {
                kept.push(picked);
                free = rest;
            }
        }
    }
    kept
}

fn deal(domains: &Domains, nodes: &[NodeId], count: usize) -> Vec<Team> {
    let deck = domains.deck(nodes, count);
    (0..count).map(|team| deck.iter().copied().skip(team).step_by(count).collect()).collect()
}
