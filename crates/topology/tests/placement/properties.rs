//! What holds after any history, on any machines.

use std::collections::BTreeSet;

use proptest::prelude::*;

use crate::model::*;

/// Goes through some events, brings every node back, and lets the moves end.
fn live(
    model: &mut Model,
    mut nodes: u64,
    events: &[(u8, u64)],
    member: impl Fn(u64) -> convoy_topology::Member,
) {
    for &(kind, pick) in events {
        let node = pick % nodes;
        match kind {
            0 | 1 => {
                model.start(nodes, member(nodes));
                nodes += 1;
            }
            2 => model.stop([node]),
            3 => model.start(node, member(node)),
            4 if node >= 6 => model.drain(node),
            5 => model.topology.copies = 8 - model.topology.copies,
            6 => model.wait(4000),
            _ => model.wait(61),
        }
        assert_eq!(model.most_in(|node| node.machine.clone()), 1);
    }
    (0..nodes).for_each(|node| model.start(node, member(node)));
    model.rest();
    let Model { topology, .. } = &model;
    assert_eq!(model.most_in(|node| node.machine.clone()), 1);
    let members = Vec::from_iter(topology.active().map(|(id, _)| id));
    let mut in_teams = topology.teams.concat();
    in_teams.sort();
    assert_eq!(in_teams, members);
    for holders in model.holders() {
        assert_eq!(holders.len(), topology.copies);
        assert!(topology.teams.iter().any(|team| holders.iter().all(|id| team.contains(id))));
    }
}

fn events() -> impl Strategy<Value = Vec<(u8, u64)>> {
    prop::collection::vec((0..9u8, any::<u64>()), 0..30)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(256))]

    #[test]
    fn no_zone_of_three_or_more_holds_a_majority(
        zones in (3..6u64).prop_flat_map(|zones| prop::collection::vec(0..zones, 70)),
        nodes in 6..40u64,
        shards in 1..60usize,
        events in events(),
    ) {
        let member = |node| member(node, node, Some(if node < 6 { node / 2 } else { zones[node as usize] }));
        let mut model = Model::found(nodes, shards, member);
        prop_assert_eq!(model.most_in_a_zone(), 1);
        live(&mut model, nodes, &events, member);
        let topology = &model.topology;
        prop_assert!(model.most_in_a_zone() <= topology.copies / 2);
        for placement in &topology.groups {
            let appliers = &placement.wanted[..=topology.copies / 2];
            let zones = BTreeSet::from_iter(appliers.iter().map(|id| topology.zone_of(*id)));
            prop_assert_eq!(zones.len(), appliers.len());
        }
    }

    #[test]
    fn like_machines_get_like_loads(nodes in 6..25u64, shards in 20..60usize, events in events()) {
        let mut model = Model::found(nodes, shards, plain);
        live(&mut model, nodes, &events, plain);
        let (leads, copies, teams) = (model.range(1), model.range(5), &model.topology.teams);
        prop_assert!(leads.0 + 1 >= copies.0 / model.topology.copies, "{copies:?} {leads:?}");
        prop_assert!(leads.1 <= copies.1.div_ceil(model.topology.copies) + 1, "{leads:?}");
        prop_assert!(copies.1 <= shards.div_ceil(teams.len()) + 1, "{copies:?}");
        if teams.iter().all(|team| team.len() == model.topology.copies) {
            prop_assert!(copies.1 - copies.0 <= 1 && leads.1 - leads.0 <= 1, "{copies:?} {leads:?}");
        }
    }

    #[test]
    fn copies_stay_apart_and_even(machines in 4..20u64, each in 1..5u64, shards in 1..60usize) {
        let nodes = machines * each;
        let mut model = Model::found(nodes, shards, |node| member(node, node % machines, None));
        prop_assert_eq!(model.most_in(|node| node.machine.clone()), 1);
        let topology = &model.topology;
        let spared = topology.teams.iter().find(|it| nodes >= 48 && it.contains(&topology.groups[0].wanted[0]));
        let others = topology.nodes.keys().filter(|id| spared.is_none_or(|it| !it.contains(id)));
        let loads = BTreeSet::from_iter(others.map(|id| {
            topology.shard_placements().filter(|it| it.wanted.contains(id)).count()
        }));
        prop_assert!(loads.last().unwrap() - loads.first().unwrap() <= 2, "{loads:?}");

        model.stop((0..nodes).filter(|node| node % machines == 1));
        model.wait(61);
        prop_assert_eq!(model.most_in(|node| node.machine.clone()), 1);
        prop_assert!(model.holders().iter().all(|holders| holders.is_subset(&model.up)));
    }
}
