//! Failure domains: which nodes may fail together, and so should not share a log.
//!
//! A machine holds at most one copy of a log, and a zone at most a minority if the zones allow that.
//! The second rule leaves out nodes without a zone, so that labelling a cluster node by node
//! moves only the copies that must move.
//!
//! Until all nodes have zones, neighbours in the order of names, such as `rack-a-01` and `rack-a-02`, are taken
//! to fail together. So a log's machines lie far apart in that order, unless they are known to span two zones.

use std::collections::{BTreeMap, BTreeSet};

use crate::{CONTROL, NodeId, Topology, USUAL_COPIES};

/// Fewer machines have too few teams to choose from.
const SPREAD_MACHINES_MIN: usize = 9;

/// A node's zone and machine, each by its place in the order of names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Site {
    zone: Option<usize>,
    machine: usize,
}

/// How far some copies break the rules, the gravest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Risk {
    pub on_one_machine: usize,
    in_one_zone: usize,
    pub is_close: bool,
}

pub struct Domains {
    sites: BTreeMap<NodeId, Site>,
    /// How many copies each log is to have, on the machines that there are.
    pub copies: usize,
    zone_copies_max: usize,
    /// How far apart a log's first and last machine must be.
    span_min: usize,
}

fn places<'a>(names: impl Iterator<Item = &'a String>) -> BTreeMap<&'a String, usize> {
    BTreeSet::from_iter(names).into_iter().zip(0..).collect()
}

impl Domains {
    pub fn of(topology: &Topology) -> Self {
        let machines = places(topology.nodes.values().map(|node| &node.machine));
        let zones = places(topology.nodes.values().flat_map(|node| &node.zone));
        let sites = BTreeMap::from_iter(topology.nodes.iter().map(|(id, node)| {
            let zone = node.zone.as_ref().map(|zone| zones[zone]);
            (*id, Site { zone, machine: machines[&node.machine] })
        }));
        let active = Vec::from_iter(topology.active().map(|(id, _)| id));
        let machines = BTreeSet::from_iter(active.iter().map(|id| sites[id].machine)).len();
        // Two or four copies would need more machines for a write, and survive no more failures.
        let possible = [topology.copies, USUAL_COPIES].into_iter().find(|it| *it <= machines);
        let present = topology.groups[CONTROL as usize].wanted.len().min(topology.copies);
        let copies = possible.unwrap_or(1).max(present);
        let lacks_zones = zones.len() < 2 || active.iter().any(|id| sites[id].zone.is_none());
        let goes_by_names = lacks_zones && machines >= SPREAD_MACHINES_MIN && copies > 1;
        let span_min = if goes_by_names { machines / 2 } else { 0 };
        let mut domains = Self { sites, copies, zone_copies_max: (copies / 2).max(1), span_min };
        while domains.zone_copies_max < copies && !domains.has_room(&active, 1) {
            domains.zone_copies_max += 1;
        }
        domains
    }

    pub fn share_machine(&self, a: NodeId, b: NodeId) -> bool {
        self.sites[&a].machine == self.sites[&b].machine
    }

    /// How many of `others` are in a node's zone.
    pub fn zone_mates(&self, id: NodeId, others: &[NodeId]) -> usize {
        let zone = self.sites[&id].zone;
        others.iter().filter(|it| zone.is_some() && self.sites[it].zone == zone).count()
    }

    pub fn risk(&self, copies: &[NodeId]) -> Risk {
        let mut risk = Risk::default();
        for (rank, &id) in copies.iter().enumerate() {
            let earlier = &copies[..rank];
            risk.on_one_machine +=
                usize::from(earlier.iter().any(|it| self.share_machine(*it, id)));
            risk.in_one_zone += usize::from(self.zone_mates(id, earlier) >= self.zone_copies_max);
        }
        let machines = copies.iter().map(|id| self.sites[id].machine);
        let span = machines.clone().max().unwrap_or(0) - machines.min().unwrap_or(0);
        let mut zones = copies.iter().filter_map(|id| self.sites[id].zone);
        let mut spans_zones = || zones.next().is_some_and(|first| zones.any(|it| it != first));
        Risk {
            is_close: copies.len() >= self.copies && span < self.span_min && !spans_zones(),
            ..risk
        }
    }

    pub fn risk_with(&self, copies: &[NodeId], id: NodeId) -> Risk {
        self.risk(&[copies, &[id]].concat())
    }

    /// Nodes for one log, with as little risk as can be, and otherwise the earliest of `choice`.
    /// `None` if they are on too few machines.
    pub fn pick(&self, choice: &[NodeId]) -> Option<Vec<NodeId>> {
        let complete = |first: &NodeId| {
            let mut picked = vec![*first];
            while picked.len() < self.copies {
                let others = choice.iter().filter(|id| !picked.contains(id));
                picked.push(*others.min_by_key(|id| self.risk_with(&picked, **id))?);
            }
            Some(picked).filter(|it| self.risk(it).on_one_machine == 0)
        };
        // From the middle of the names, no machine may be far enough.
        let firsts = [choice.first()?, choice.iter().min_by_key(|id| self.sites[id].machine)?];
        firsts.into_iter().filter_map(complete).min_by_key(|it| self.risk(it))
    }

    /// Like [`Self::pick`], but only with no risk at all.
    pub fn pick_safe(&self, choice: &[NodeId]) -> Option<Vec<NodeId>> {
        self.pick(choice).filter(|it| self.risk(it) == Risk::default())
    }

    /// The nodes in the order of their sites, without those that a zone or a machine has beyond its
    /// share of so many teams. Dealt out in turn, they give no team more than its share.
    pub fn deck(&self, nodes: &[NodeId], teams: usize) -> Vec<NodeId> {
        let mut deck = nodes.to_vec();
        deck.sort_by_key(|id| self.sites[id]);
        let (mut on_machine, mut in_zone) = (BTreeMap::new(), BTreeMap::new());
        deck.retain(|id| {
            let Site { zone, machine } = self.sites[id];
            let on_machine: &mut usize = on_machine.entry(machine).or_default();
            let in_zone: &mut usize = in_zone.entry(zone).or_default();
            let fits = *on_machine < teams && *in_zone < teams * self.zone_copies_max;
            *on_machine += usize::from(fits);
            *in_zone += usize::from(fits && zone.is_some());
            fits
        });
        deck
    }

    /// Whether the nodes are enough for so many teams.
    pub fn has_room(&self, nodes: &[NodeId], teams: usize) -> bool {
        self.deck(nodes, teams).len() >= teams * self.copies
    }

    pub fn teams_max(&self, nodes: &[NodeId]) -> usize {
        let counts = Vec::from_iter(1..=nodes.len() / self.copies);
        counts.partition_point(|teams| self.has_room(nodes, *teams))
    }
}
