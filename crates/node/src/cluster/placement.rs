//! Where copies belong: plain functions from nodes to placements.
//!
//! A group's copies are on different machines. Any shard without a majority stops every alert, so
//! groups share as few distinct teams of nodes as an even load allows.
//!
//! Neighbours in the order of names, such as `rack-a-01` and `rack-a-02`, often fail together. So a
//! team's machines lie far apart in that order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use convoy_replica::NodeId;

use crate::topology::{CONTROL, Placement, Topology};

pub(super) const COPIES: usize = 3;
/// By default a shard takes a checkpoint once in this many slices, and its number says in which.
const CHECKPOINT_TURNS: usize = 6;

/// Fewer machines have too few teams to choose from.
const SPREAD_MACHINES_MIN: usize = COPIES * COPIES;

/// Each node's place in the order of the machines' names.
struct NameOrder {
    places: BTreeMap<NodeId, usize>,
    machines: usize,
}

impl NameOrder {
    fn of(topology: &Topology) -> Self {
        let names = BTreeSet::from_iter(topology.nodes.values().map(|node| &node.machine));
        let names = BTreeMap::from_iter(names.into_iter().zip(0..));
        let places = topology.nodes.iter().map(|(id, node)| (*id, names[&node.machine])).collect();
        Self { places, machines: names.len() }
    }

    /// Whether a rack with up to half of the machines could hold the whole team.
    fn is_close<'a>(&self, team: impl IntoIterator<Item = &'a NodeId>) -> bool {
        let places = BTreeSet::from_iter(team.into_iter().map(|id| self.places[id]));
        let span = places.last().zip(places.first()).map_or(0, |(last, first)| last - first);
        self.machines >= SPREAD_MACHINES_MIN && places.len() > 1 && span < self.machines / 2
    }

    fn would_be_close(&self, team: &[NodeId], old: NodeId, new: NodeId) -> bool {
        self.is_close(team.iter().map(|id| if *id == old { &new } else { id }))
    }
}

/// Places `shards` new shards on the given nodes. `None` if they span too few machines.
pub fn place_shards(
    topology: &mut Topology,
    nodes: &BTreeSet<NodeId>,
    shards: usize,
) -> Option<()> {
    let teams = form_teams(topology, nodes);
    let (last, control) = (teams.last()?, topology.groups[0].wanted.clone());
    if NameOrder::of(topology).is_close(&control) {
        let newcomers = last.iter().filter(|id| !control.contains(id));
        for (old, new) in control.iter().filter(|id| !last.contains(id)).zip(newcomers) {
            topology.groups[0].replace(*old, *new);
        }
    }
    for shard in 0..shards {
        // Each order of a team in turn, so that leaders spread evenly, also after a failure.
        let (mut team, round) = (teams[team_of(shard, teams.len())].clone(), shard / teams.len());
        let size = team.len();
        team.rotate_left(round % size);
        if round / size % 2 == 1 {
            team[1..].reverse();
        }
        topology.add_shard(Placement::new(team));
    }
    while balance(topology, nodes) {}
    for placement in &mut topology.groups[1..] {
        *placement = Placement::new(placement.wanted.clone());
    }
    Some(())
}

/// Deals shards out to the teams in rounds. The deal moves on by one team whenever a team would get
/// the same turn for a checkpoint again, since checkpoints that fall together hold up a slice.
fn team_of(shard: usize, teams: usize) -> usize {
    let rounds = (1..CHECKPOINT_TURNS).find(|n| (n * teams).is_multiple_of(CHECKPOINT_TURNS));
    (shard + shard / (teams * rounds.unwrap_or(CHECKPOINT_TURNS))) % teams
}

/// Adds annexes. Each has the team of the shard with its number, and neighbours' teams differ.
pub fn place_annexes(topology: &mut Topology, annexes: usize) {
    for placement in Vec::from_iter(topology.shard_placements().take(annexes).cloned()) {
        topology.add_partition(placement);
    }
}

/// Moves one copy of each annex to where its shard has gone, if there is such a move.
pub fn follow_shards(topology: &mut Topology, usable: &BTreeSet<NodeId>) {
    let pairs = topology.shard_logs.clone().into_iter().zip(topology.partition_logs.clone());
    for (shard_group, annex) in pairs.map(|(shard, annex)| (shard as usize, annex as usize)) {
        let [from, to] = [annex, shard_group].map(|group| topology.groups[group].wanted.clone());
        for &old in from.iter().filter(|id| !to.contains(id)) {
            let mut missing = to.iter().filter(|id| usable.contains(id) && !from.contains(id));
            if let Some(&new) = missing.find(|new| fits(topology, annex, old, **new)) {
                topology.groups[annex].replace(old, new);
                break;
            }
        }
    }
}

/// Disjoint teams, each across different machines. The control log's nodes come last, and stay together
/// unless they are close.
fn form_teams(topology: &Topology, nodes: &BTreeSet<NodeId>) -> Vec<Vec<NodeId>> {
    let control = &topology.groups[0].wanted;
    let mut machines = BTreeMap::<&str, Vec<NodeId>>::new();
    for id in control
        .iter()
        .filter(|id| nodes.contains(id))
        .chain(nodes.iter().filter(|id| !control.contains(id)))
    {
        machines.entry(&topology.nodes[id].machine).or_default().push(*id);
    }
    let has_control = |ids: &Vec<NodeId>| ids.iter().any(|id| control.contains(id));
    let is_control_apart = !NameOrder::of(topology).is_close(control);
    let is_reserved = |free: &Vec<NodeId>| is_control_apart && has_control(free);
    let (last, first): (Vec<_>, Vec<_>) = machines.into_values().partition(is_reserved);
    // A team takes one machine from each third.
    let (third, mut first) = (first.len() / COPIES, Vec::from_iter((0..).zip(first)));
    first.sort_by_key(|&(place, _)| if place < third * COPIES { place % third } else { third });
    let mut machines = Vec::from_iter(first.into_iter().map(|(_, free)| free).chain(last));
    let mut teams = Vec::new();
    loop {
        machines.retain(|free| !free.is_empty());
        if machines.len() < control.len() {
            teams.sort_by_key(has_control);
            return teams;
        }
        machines.sort_by_key(|free| (Reverse(free.len()), is_reserved(free)));
        teams.push(machines[..control.len()].iter_mut().filter_map(Vec::pop).collect());
    }
}

/// How many shards each of the nodes is wanted for.
fn loads(topology: &Topology, nodes: &BTreeSet<NodeId>) -> BTreeMap<NodeId, usize> {
    let mut loads: BTreeMap<_, _> = nodes.iter().map(|id| (*id, 0)).collect();
    for id in topology.shard_placements().flat_map(|placement| &placement.wanted) {
        loads.entry(*id).and_modify(|load| *load += 1);
    }
    loads
}

/// How many shards prefer the node as their leader.
fn leads(topology: &Topology, id: NodeId) -> usize {
    let shards = Vec::from_iter(topology.shard_placements());
    shards.iter().filter(|placement| placement.wanted[0] == id).count()
}

/// Whether `new` could stand in for `old` in a group.
fn fits(topology: &Topology, group: usize, old: NodeId, new: NodeId) -> bool {
    let mut others = topology.groups[group].wanted.iter().filter(|id| **id != old);
    new != old && others.all(|id| topology.nodes[id].machine != topology.nodes[&new].machine)
}

/// Whether that swap gives a team that some group already has.
fn gives_known_team(topology: &Topology, group: usize, old: NodeId, new: NodeId) -> bool {
    let team = topology.groups[group].wanted.iter().map(|id| if *id == old { &new } else { id });
    topology.groups.iter().any(|other| team.clone().all(|id| other.wanted.contains(id)))
}

/// Replaces wanted nodes that are `lost` by `usable` ones, and parts copies that share a machine.
pub fn repair(topology: &mut Topology, usable: &BTreeSet<NodeId>, lost: &BTreeSet<NodeId>) {
    let order = NameOrder::of(topology);
    for group in 0..topology.groups.len() {
        for (rank, old) in topology.groups[group].wanted.clone().into_iter().enumerate() {
            let earlier = &topology.groups[group].wanted[..rank];
            let crowded =
                earlier.iter().any(|id| topology.nodes[id].machine == topology.nodes[&old].machine);
            if !lost.contains(&old) && !crowded {
                continue;
            }
            let loads = loads(topology, usable);
            let candidates = usable.iter().copied().filter(|new| fits(topology, group, old, *new));
            let best = candidates.min_by_key(|new| {
                let elsewhere = topology.nodes[new].address != topology.nodes[&old].address;
                let is_close = order.would_be_close(&topology.groups[group].wanted, old, *new);
                (elsewhere, is_close, loads[new], !gives_known_team(topology, group, old, *new))
            });
            if let Some(new) = best {
                topology.groups[group].replace(old, new);
            }
        }
    }
}

/// Gives a draining node's new disk those copies of its old one that no other machine could take.
pub fn refill(topology: &mut Topology, up: &BTreeSet<NodeId>) {
    for group in 0..topology.groups.len() {
        for old in topology.groups[group].wanted.clone() {
            let heir = topology.node_at(&topology.nodes[&old].address);
            if let Some(new) =
                heir.filter(|new| up.contains(new) && fits(topology, group, old, *new))
            {
                topology.groups[group].replace(old, new);
            }
        }
    }
}

/// Raises each group that has a single copy to three, if there are machines for them. It never
/// stops at two, which would need both machines for every write.
pub fn replicate(topology: &mut Topology, usable: &BTreeSet<NodeId>) {
    for group in 0..topology.groups.len() {
        let placement = &topology.groups[group];
        let (&[only], true) = (&placement.wanted[..], placement.is_settled()) else { continue };
        let (loads, mut team) = (loads(topology, usable), vec![only]);
        while team.len() < COPIES {
            let machine = |id: &NodeId| &topology.nodes[id].machine;
            let apart =
                usable.iter().filter(|new| team.iter().all(|id| machine(id) != machine(new)));
            let is_known = |new| {
                let holds = |other: &Placement| {
                    team.iter().chain([new]).all(|id| other.wanted.contains(id))
                };
                topology.groups.iter().any(holds)
            };
            let Some(&new) = apart.min_by_key(|new| (loads[new], !is_known(new))) else { break };
            team.push(new);
        }
        if team.len() == COPIES && usable.contains(&only) {
            team.rotate_left(group % COPIES);
            topology.groups[group].widen(team);
        }
    }
}

/// Makes one move that parts close copies or else evens out the load, if there is one.
pub fn balance(topology: &mut Topology, usable: &BTreeSet<NodeId>) -> bool {
    let order = NameOrder::of(topology);
    spread(topology, usable, &order) || even_out(topology, usable, &order)
}

fn spread(topology: &mut Topology, usable: &BTreeSet<NodeId>, order: &NameOrder) -> bool {
    for group in [CONTROL].iter().chain(&topology.shard_logs).map(|log| *log as usize) {
        let team = &topology.groups[group].wanted;
        if !order.is_close(team) {
            continue;
        }
        let loads = loads(topology, usable);
        // The first leads, and stays.
        let swaps = team[1..].iter().flat_map(|&old| usable.iter().map(move |&new| (old, new)));
        let best = swaps
            .filter(|&(old, new)| fits(topology, group, old, new))
            .filter(|&(old, new)| !order.would_be_close(team, old, new))
            .min_by_key(|&(old, new)| (loads[&new], !gives_known_team(topology, group, old, new)));
        if let Some((old, new)) = best {
            topology.groups[group].replace(old, new);
            return true;
        }
    }
    false
}

/// Moves one shard copy from a busy node to one with at least two fewer, if there is such a move.
fn even_out(topology: &mut Topology, usable: &BTreeSet<NodeId>, order: &NameOrder) -> bool {
    let mut by_load: Vec<_> = loads(topology, usable).into_iter().collect();
    by_load.sort_by_key(|(_, load)| *load);
    for &(new, least) in &by_load {
        for &(old, _) in by_load.iter().rev().take_while(|(_, load)| *load >= least + 2) {
            let movable = topology.shard_logs.iter().map(|log| *log as usize).filter(|&group| {
                // An only copy stays, or each further machine would be one more that can lose data.
                let wanted = &topology.groups[group].wanted;
                wanted.len() > 1
                    && wanted.contains(&old)
                    && fits(topology, group, old, new)
                    && !order.would_be_close(wanted, old, new)
            });
            // The new holder takes the old one's rank, so the choice also moves a lead or does not.
            let moves_lead = leads(topology, old) >= leads(topology, new) + 2;
            let merit = |&group: &usize| {
                let is_led = topology.groups[group].wanted[0] == old;
                (gives_known_team(topology, group, old, new), is_led == moves_lead)
            };
            if let Some(group) = movable.max_by_key(merit) {
                topology.groups[group].replace(old, new);
                return true;
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::topology::{Member, Standing};

    fn member(id: NodeId, machine: u64) -> Member {
        Member {
            address: format!("node-{id}"),
            url: String::new(),
            machine: format!("machine-{machine:02}"),
            cores: 2,
            standing: Standing::Active,
        }
    }

    fn placed(nodes: u64, machines: u64, shards: usize) -> (Topology, BTreeSet<NodeId>) {
        let mut topology = Topology {
            nodes: (0..nodes).map(|id| (id, member(id, id % machines))).collect(),
            groups: vec![Placement::new(vec![0, 1, 2])],
            ..Topology::default()
        };
        let all = (0..nodes).collect();
        place_shards(&mut topology, &all, shards).unwrap();
        (topology, all)
    }

    fn assert_apart(topology: &Topology) {
        for placement in &topology.groups {
            let machines: BTreeSet<_> =
                placement.wanted.iter().map(|id| &topology.nodes[id].machine).collect();
            assert_eq!(machines.len(), 3, "{placement:?}");
        }
    }

    #[test]
    fn twelve_machines_make_four_teams_with_even_leaders() {
        let (topology, _) = placed(12, 12, 24);
        let shards = &topology.groups[1..];
        let teams: BTreeSet<BTreeSet<_>> =
            shards.iter().map(|shard| shard.wanted.iter().collect()).collect();
        assert_eq!(teams.len(), 4);
        for id in 0..12 {
            assert_eq!(shards.iter().filter(|shard| shard.wanted[0] == id).count(), 2);
        }
    }

    /// The most copies of one log that a rack has, if each rack has so many machines.
    fn most_in_a_rack(topology: &Topology, size: u64) -> usize {
        let racks = |it: &Placement| BTreeSet::from_iter(it.wanted.iter().map(|id| id / size));
        COPIES + 1 - topology.groups.iter().map(|it| racks(it).len()).min().unwrap()
    }

    #[test]
    fn three_racks_with_a_seed_each_hold_one_copy_each() {
        for size in 2..12 {
            let mut topology = Topology {
                nodes: (0..3 * size).map(|id| (id, member(id, id))).collect(),
                groups: vec![Placement::new(vec![size - 1, size, 2 * size + 1])],
                ..Topology::default()
            };
            place_shards(&mut topology, &(0..3 * size).collect(), 6 * size as usize).unwrap();
            assert_eq!(most_in_a_rack(&topology, size), 1, "racks of {size}");
        }
    }

    #[test]
    fn no_rack_holds_a_whole_log_after_a_founding_a_growth_or_a_repair() {
        for (racks, size) in [(2, 5), (2, 9), (3, 3), (3, 6), (4, 5), (7, 4)] {
            for founders in [3, racks * size] {
                let (mut topology, _) = placed(founders, founders, 24);
                (founders..racks * size).for_each(|id| topology.admit(id, member(id, id)));
                let mut usable = BTreeSet::from_iter(0..racks * size);
                while balance(&mut topology, &usable) {}
                assert!(most_in_a_rack(&topology, size) < 3, "{racks} racks of {size}");
                usable.remove(&size);
                repair(&mut topology, &usable, &[size].into());
                assert!(most_in_a_rack(&topology, size) < 3, "{racks} racks of {size}");
            }
        }
    }

    #[test]
    fn each_node_has_one_checkpoint_in_each_slice() {
        for nodes in (6..=99).step_by(3) {
            let (topology, all) = placed(nodes, nodes, 2 * nodes as usize);
            for id in all {
                let shards = topology.held_by(id).filter_map(|(group, _)| group.checked_sub(1));
                let mut turns = Vec::from_iter(shards.map(|shard| shard % 6));
                turns.sort();
                assert_eq!(turns, [0, 1, 2, 3, 4, 5], "{nodes} nodes");
            }
        }
    }

    #[test]
    fn annexes_spread_out_with_their_shards_as_a_cluster_grows() {
        let (mut topology, _) = placed(3, 3, 24);
        place_annexes(&mut topology, 2);
        (3..12).for_each(|id| topology.admit(id, member(id, id)));
        let all = (0..12).collect();
        while balance(&mut topology, &all) {
            follow_shards(&mut topology, &all);
        }
        assert_apart(&topology);
        let team = |group: usize| BTreeSet::from_iter(&topology.groups[group].wanted);
        assert_eq!([team(25), team(26)], [team(1), team(2)]);
        assert!(loads(&topology, &all).values().all(|&load| load == 6));
    }

    #[test]
    fn a_fourth_machine_gets_its_share_of_the_leads() {
        // Ties between nodes go by ID, and IDs are random.
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let (mut topology, _) = placed(3, 3, 12);
            for placement in &mut topology.groups {
                let wanted = placement.wanted.iter().map(|&id| order[id as usize]);
                *placement = Placement::new(wanted.collect());
            }
            topology.admit(3, member(3, 3));
            while balance(&mut topology, &(0..4).collect()) {}
            let leads = [0, 1, 2, 3].map(|id| leads(&topology, id));
            assert!(leads.iter().all(|count| (2..=4).contains(count)), "{order:?}: {leads:?}");
        }
    }

    #[test]
    fn a_new_disk_takes_over_from_the_old_one_at_its_address() {
        let (mut topology, mut usable) = placed(6, 6, 12);
        let before = topology.held_by(4).count();
        topology.admit(99, member(4, 4));
        usable.remove(&4);
        usable.insert(99);
        repair(&mut topology, &usable, &[4].into());
        assert_eq!(topology.held_by(99).count(), before);
    }

    #[test]
    fn a_single_copy_becomes_three_at_once_when_there_are_three_machines() {
        let groups = vec![Placement::new(vec![0]); 13];
        let mut topology =
            Topology { groups, shard_logs: (1..13).collect(), ..Topology::default() };
        topology.groups.iter_mut().for_each(Placement::settle);
        (0..4).for_each(|id| topology.admit(id, member(id, id % 2)));
        replicate(&mut topology, &(0..4).collect());
        assert!(topology.groups.iter().all(|placement| placement.wanted == [0]));
        topology.admit(4, member(4, 2));
        replicate(&mut topology, &(0..5).collect());
        assert_apart(&topology);
        assert!(topology.groups.iter().all(|placement| placement.holders[0] == 0));
        assert_eq!([0, 4].map(|id| leads(&topology, id)).map(|count| count >= 3), [true; 2]);
    }

    #[test]
    fn a_second_node_takes_no_only_copy() {
        let groups = vec![Placement::new(vec![0]); 13];
        let mut topology =
            Topology { groups, shard_logs: (1..13).collect(), ..Topology::default() };
        (0..2).for_each(|id| topology.admit(id, member(id, id)));
        assert!(!balance(&mut topology, &(0..2).collect()));
    }

    proptest! {
        #[test]
        fn copies_stay_apart_and_even(machines in 4..20u64, each in 1..5u64, shards in 1..60usize) {
            let (mut topology, all) = placed(machines * each, machines, shards);
            assert_apart(&topology);
            let load = loads(&topology, &all);
            prop_assert!(load.values().max().unwrap() - load.values().min().unwrap() <= 2);

            let (lost, usable) = all.iter().partition(|id| *id % machines == 1);
            repair(&mut topology, &usable, &lost);
            while balance(&mut topology, &usable) {}
            assert_apart(&topology);
            for placement in &topology.groups {
                prop_assert!(placement.wanted.iter().all(|id| usable.contains(id) && placement.holders.contains(id)));
            }
        }
    }
}
