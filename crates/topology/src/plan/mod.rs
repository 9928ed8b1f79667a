//! Where copies belong: plain functions of the topology and of who is up.
//!
//! Any shard without a majority stops every alert, so few sets of failures should be able to take one.
//! The nodes are therefore divided into [`teams`] across failure [`domains`], and each log lives within
//! one team, as with copysets (Cidon et al., 2013).
//!
//! A lost copy is [`repair`]ed at once, on whichever node can take it. All else is done a few logs at a
//! time, and only while no node's fate is open: [`balance`] moves logs, and [`leads`] orders their copies.

mod balance;
mod domains;
mod leads;
mod repair;
mod teams;

use std::collections::{BTreeMap, BTreeSet};

use self::domains::Domains;
use crate::{CONTROL, NodeId, Placement, Topology};

/// By default a shard takes a checkpoint once in this many slices, and its number says in which.
const CHECKPOINT_TURNS: usize = 6;
/// With this many teams, the control log's holds no shards. The others then get at most 1/15 more.
const LARGE_TEAMS_MIN: usize = 16;
/// What the control log then counts for, in shards.
const CONTROL_LOAD: usize = 1 << 16;
/// One log moves at a time, and one more for each so many nodes.
const NODES_PER_MOVE: usize = 12;

/// What the coordinator knows of the nodes. One that is in neither set is silent, and may return.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Presence {
    pub up: BTreeSet<NodeId>,
    /// Those whose copies are to go elsewhere: they drain, are replaced, or were silent for too long.
    pub lost: BTreeSet<NodeId>,
}

/// Takes the next steps towards where the copies belong. Once the moves that it has begun are settled,
/// another call takes further steps, until one changes nothing.
pub fn plan(topology: &mut Topology, presence: &Presence) {
    let is_known = |id| presence.up.contains(id) || presence.lost.contains(id);
    let is_calm = topology.nodes.keys().all(is_known) && topology.shard_count() > 0;
    let mut planner = Planner::new(topology, presence, is_calm);
    planner.leading_logs().into_iter().for_each(|log| planner.repair(log));
    if is_calm {
        let is_only_copy =
            |it: &Placement| matches!(&it.holders[..], [id] if presence.up.contains(id));
        while planner.balance(|it| it.is_settled() && is_only_copy(it)) {}
        while planner.moving() <= planner.usable.len() / NODES_PER_MOVE
            && planner.balance(Placement::is_settled)
        {}
        if planner.moving() == 0 {
            planner.even_leads();
        }
    }
    planner.follow_shards();
    topology.reboots.note_returns(&presence.up);
}

/// Places a new cluster's shards and event partitions. `None` if the nodes span too few machines.
pub fn place_first_logs(
    topology: &mut Topology,
    up: &BTreeSet<NodeId>,
    shards: usize,
    partitions: usize,
) -> Option<()> {
    let lost = topology.nodes.keys().copied().filter(|id| !up.contains(id)).collect();
    let presence = Presence { up: up.clone(), lost };
    let mut planner = Planner::new(topology, &presence, true);
    planner.spare_coordinator(shards);
    let seats = |planner: &Planner, team| planner.seats(team, |id| planner.load(id));
    let mut teams = Vec::from_iter(0..planner.topology.teams.len());
    teams.retain(|team| seats(&planner, *team).is_some());
    let coordinator = planner.topology.groups[CONTROL as usize].wanted[0];
    teams.sort_by_key(|team| planner.team_of.get(&coordinator) == Some(team));
    teams.truncate(teams.len() - usize::from(planner.spares_coordinator && teams.len() > 1));
    teams.first()?;
    for shard in 0..shards {
        let mut nodes = seats(&planner, teams[team_of(shard, teams.len())])?;
        planner.rank(None, &mut nodes);
        nodes.iter().for_each(|id| *planner.shards_held.entry(*id).or_default() += 1);
        planner.busy_logs.insert(planner.topology.groups.len());
        planner.topology.add_shard(Placement::new(nodes));
    }
    while planner.balance(|_| true) {}
    planner.even_leads();
    for placement in &mut topology.groups[1..] {
        *placement = Placement::new(placement.wanted.clone());
    }
    for placement in Vec::from_iter(topology.shard_placements().take(partitions).cloned()) {
        topology.add_partition(placement);
    }
    Some(())
}

/// Where one more shard should begin. `None` while no team has enough members up to hold it safely.
pub fn place_log(topology: &Topology, up: &BTreeSet<NodeId>) -> Option<Placement> {
    let (mut topology, presence) =
        (topology.clone(), Presence { up: up.clone(), ..<_>::default() });
    let mut planner = Planner::new(&mut topology, &presence, true);
    planner.spare_coordinator(planner.busy_logs.len() + 1);
    let mut nodes = planner.vacancy()?;
    planner.rank(None, &mut nodes);
    Some(Placement::new(nodes))
}

/// How many nodes hold shards, if there are shards enough.
pub fn shard_holders(topology: &Topology) -> usize {
    let spared = if topology.teams.len() >= LARGE_TEAMS_MIN { topology.copies } else { 0 };
    topology.active().count().saturating_sub(spared)
}

/// Deals shards out to the teams in rounds. The deal moves on by one team whenever a team would get
/// the same turn for a checkpoint again, since checkpoints that fall together hold up a slice.
fn team_of(shard: usize, teams: usize) -> usize {
    let rounds = (1..CHECKPOINT_TURNS).find(|n| (n * teams).is_multiple_of(CHECKPOINT_TURNS));
    (shard + shard / (teams * rounds.unwrap_or(CHECKPOINT_TURNS))) % teams
}

struct Planner<'a> {
    topology: &'a mut Topology,
    presence: &'a Presence,
    domains: Domains,
    /// The nodes that may be given copies.
    usable: BTreeSet<NodeId>,
    team_of: BTreeMap<NodeId, usize>,
    /// The logs of the shards that hold vehicles. Only they count as load.
    busy_logs: BTreeSet<usize>,
    shards_held: BTreeMap<NodeId, usize>,
    spares_coordinator: bool,
}

impl<'a> Planner<'a> {
    fn new(topology: &'a mut Topology, presence: &'a Presence, may_regroup: bool) -> Self {
        let domains = Domains::of(topology);
        if may_regroup {
            topology.teams = teams::regroup(topology, &domains, &presence.lost);
        }
        let teams = topology.teams.iter().enumerate();
        let team_of = teams.flat_map(|(at, team)| team.iter().map(move |id| (*id, at))).collect();
        let usable = presence.up.iter().copied().filter(|id| topology.is_active(*id)).collect();
        // A shard that has never had a range is about to get one.
        let maps = &topology.shard_maps;
        let in_use =
            (0..topology.shard_count()).filter(|it| *it >= maps.extent() || maps.is_in_use(*it));
        let busy_logs =
            BTreeSet::from_iter(in_use.map(|shard| topology.shard_logs[shard] as usize));
        let mut shards_held = BTreeMap::new();
        for id in busy_logs.iter().flat_map(|log| &topology.groups[*log].wanted) {
            *shards_held.entry(*id).or_default() += 1;
        }
        let mut planner = Self {
            topology,
            presence,
            domains,
            usable,
            team_of,
            busy_logs,
            shards_held,
            spares_coordinator: false,
        };
        planner.spare_coordinator(planner.busy_logs.len());
        planner
    }

    /// Keeps so many shards off the control log's nodes, if the cluster can do without those.
    fn spare_coordinator(&mut self, shards: usize) {
        let teams = self.topology.teams.len();
        self.spares_coordinator = teams >= LARGE_TEAMS_MIN || teams > shards;
    }

    fn load(&self, id: NodeId) -> usize {
        let control = &self.topology.groups[CONTROL as usize].wanted;
        let is_spared = self.spares_coordinator && control.contains(&id);
        self.shards_held.get(&id).unwrap_or(&0) + CONTROL_LOAD * usize::from(is_spared)
    }

    /// The logs that have a place of their own. Event partitions follow the shards.
    fn leading_logs(&self) -> Vec<usize> {
        [CONTROL].iter().chain(&self.topology.shard_logs).map(|log| *log as usize).collect()
    }

    fn moving(&self) -> usize {
        self.topology.groups.iter().filter(|placement| !placement.is_settled()).count()
    }

    fn want(&mut self, log: usize, nodes: Vec<NodeId>) {
        if self.busy_logs.contains(&log) {
            let former = self.topology.groups[log].wanted.iter();
            former.for_each(|id| *self.shards_held.entry(*id).or_default() -= 1);
            nodes.iter().for_each(|id| *self.shards_held.entry(*id).or_default() += 1);
        }
        self.topology.groups[log].want(nodes);
    }

    /// Each event partition goes where the shard with its number is.
    fn follow_shards(&mut self) {
        let Topology { shard_logs, partition_logs, .. } = &*self.topology;
        for (shard, log) in shard_logs.clone().into_iter().zip(partition_logs.clone()) {
            let [from, to] = [log, shard].map(|it| &self.topology.groups[it as usize].wanted);
            if to.iter().all(|id| from.contains(id) || self.usable.contains(id)) {
                self.want(log as usize, to.clone());
            }
            self.repair(log as usize);
        }
    }
}
