//! What operators do, and what happens to them.

use std::collections::BTreeSet;

use convoy_topology::{Placement, place_log};

use crate::model::*;

fn most_in_a_rack(model: &Model, size: u64) -> usize {
    model.most_in(|node| node.machine["machine-".len()..].parse::<u64>().unwrap() / size)
}

#[test]
fn twelve_machines_make_four_teams_with_even_leaders() {
    let mut model = Model::found(12, 24, plain);
    assert_eq!((model.pairs(), model.range(1), model.range(2)), (12, (2, 2), (4, 4)));
    assert!(!model.step());
}

#[test]
fn three_racks_with_a_seed_each_hold_one_copy_each() {
    for size in 2..12 {
        let seeds = [size - 1, size, 2 * size + 1];
        let model = Model::found_by(&seeds, 3 * size, 6 * size as usize, plain);
        assert_eq!(most_in_a_rack(&model, size), 1, "racks of {size}");
    }
}

#[test]
fn no_rack_holds_a_whole_log_after_a_founding_a_growth_or_a_repair() {
    for (racks, size) in [(2, 5), (2, 9), (3, 3), (3, 6), (4, 5), (7, 4)] {
        for founders in [3, racks * size] {
            let mut model = Model::found(founders, 24, plain);
            (founders..racks * size).for_each(|node| model.start(node, plain(node)));
            model.rest();
            assert!(most_in_a_rack(&model, size) < 3, "{racks} racks of {size}");
            model.stop([size]);
            model.wait(61);
            assert_eq!(model.topology.held_by(id(size)).count(), 0);
            assert!(most_in_a_rack(&model, size) < 3, "{racks} racks of {size}");
        }
    }
}

#[test]
fn a_nodes_checkpoints_are_spread_over_the_slices() {
    for nodes in (6..=99).step_by(3) {
        let holders = if nodes < 48 { nodes } else { nodes - 3 };
        let topology = Model::found(nodes, 2 * holders as usize, plain).topology;
        let turns = |node| {
            let shards = topology.shard_placements().enumerate();
            let held = shards.filter(|(_, it)| it.wanted.contains(&id(node)));
            BTreeSet::from_iter(held.map(|(shard, _)| shard % 6)).len()
        };
        assert_eq!((0..nodes).filter(|node| turns(*node) == 6).count() as u64, holders);
    }
}

#[test]
fn growth_keeps_teams_and_copies_no_more_than_it_must() {
    let mut model = Model::found(3, 12, zoned);
    (3..12).for_each(|node| model.start(node, zoned(node)));
    model.rest();
    assert_eq!((model.pairs(), model.range(1), model.range(3)), (12, (1, 1), (3, 3)));
    assert_eq!((model.copied, model.most_in_a_zone()), (27, 1));
}

#[test]
fn growth_by_single_machines_ends_in_teams_and_a_shrink_in_even_leads() {
    for member in [plain, zoned] {
        let mut model = Model::found(3, 24, member);
        for node in 3..12 {
            model.start(node, member(node));
            model.rest();
        }
        assert_eq!((model.pairs(), model.range(1), model.range(3)), (12, (2, 2), (6, 6)));
        assert_eq!(model.holders()[25..], model.holders()[1..3], "partitions follow shards");
        (3..12).for_each(|node| model.drain(node));
        model.rest();
        assert_eq!((model.range(1), model.range(2)), ((8, 8), (16, 16)));
    }
}

/// A node that restores many shards at once holds up the slices.
#[test]
#[should_panic(expected = "K43")]
fn open_k43_a_drain_sends_each_node_few_shards_at_a_time() {
    let (mut model, mut most) = (Model::found(30, 30, plain), 0);
    (3..30).for_each(|node| model.drain(node));
    while model.step() {
        let topology = &model.topology;
        let arrivals = |id| topology.shard_placements().filter(|it| it.is_moving_to(id)).count();
        most = topology.active().map(|it| arrivals(it.0)).fold(most, usize::max);
        model.topology.groups.iter_mut().for_each(Placement::settle);
    }
    assert_eq!(model.range(3), (30, 30));
    assert!(most <= 2, "K43: a node restores {most} shards at once");
}

#[test]
fn a_fourth_machine_gets_its_share() {
    let mut model = Model::found(3, 12, plain);
    model.start(3, plain(3));
    model.rest();
    assert_eq!((model.range(1), model.range(3)), ((3, 3), (9, 9)));
}

#[test]
fn a_new_disk_takes_over_from_the_old_one_at_its_address() {
    let mut model = Model::found(6, 12, plain);
    let held = model.topology.held_by(id(4)).count();
    model.stop([4]);
    model.start(99, plain(4));
    model.rest();
    assert_eq!((model.topology.held_by(id(99)).count(), model.copied), (held, held));
}

#[test]
fn a_single_copy_becomes_three_at_once_when_there_are_three_machines() {
    let mut model = Model::found_by(&[0], 1, 12, plain);
    (1..4).for_each(|node| model.start(node, member(node, node % 2, None)));
    model.rest();
    assert_eq!(model.copied, 0);
    model.start(4, member(4, 2, None));
    model.step();
    assert!(model.topology.groups.iter().all(|it| it.wanted.len() == 3 && it.holders[0] == id(0)));
    assert_eq!(model.most_in(|node| node.machine.clone()), 1);
    assert!(
        matches!(model.range(1), (1.., ..=3)),
        "before any move has ended: {:?}",
        model.range(1)
    );
    model.topology.groups.iter_mut().for_each(Placement::settle);
    model.rest();
    assert!(model.range(1).0 >= 2);
}

#[test]
fn a_team_borrows_for_a_lost_member_and_gathers_when_it_or_another_comes() {
    for member in [plain, zoned] {
        for (lost, next) in (0..9).flat_map(|lost| [(lost, lost), (lost, lost + 9)]) {
            let mut model = Model::found(9, 18, member);
            let held = model.topology.held_by(id(lost)).count();
            model.stop([lost]);
            model.wait(60);
            assert_eq!(model.copied, 0);
            model.wait(1);
            assert_eq!(model.copied, held);
            model.start(next, member(next));
            if next != lost && member(next).zone.is_none() {
                // The new name may be too close to the team's others, and then all teams are dealt anew.
                model.drain(lost);
            }
            model.rest();
            assert!(model.pairs() <= 9, "{lost}, {next}: {}", model.pairs());
            if next == lost {
                assert_eq!((model.copied, model.range(1)), (2 * held, (2, 2)));
            }
        }
    }
}

#[test]
fn a_lost_zone_or_rack_is_waited_for_while_it_returns_machine_by_machine() {
    for (nodes, copies) in [(9, 3), (9, 5), (30, 3), (30, 5)] {
        for member in [plain, zoned] {
            let mut model = Model::found(nodes, 2 * nodes as usize, member);
            model.topology.copies = copies;
            model.rest();
            let before = model.topology.clone();
            model.stop((0..nodes).step_by(3));
            model.wait(3000);
            for node in (0..nodes).step_by(3) {
                model.start(node, member(node));
                model.wait(5);
            }
            assert_eq!(model.topology, before);
        }
    }
}

#[test]
fn a_zone_that_stays_away_is_made_up_for_and_gets_its_copies_back() {
    let mut model = Model::found(9, 18, zoned);
    let before = model.holders();
    model.stop([0, 3, 6]);
    model.wait(3601);
    assert!(model.holders().iter().all(|holders| holders.is_subset(&model.up)));
    [0, 3, 6].into_iter().for_each(|node| model.start(node, zoned(node)));
    model.rest();
    assert_eq!((model.pairs(), model.range(3), model.most_in_a_zone()), (9, (6, 6), 1));
    assert_eq!(model.holders(), before);
}

#[test]
fn labels_can_be_added_node_by_node() {
    let mut model = Model::found(9, 18, plain);
    // The worst case: each team is a zone.
    let teams = model.topology.teams.clone();
    for node in 0..9 {
        let zone = teams.iter().position(|team| team.contains(&id(node))).unwrap();
        model.start(node, member(node, node, Some(zone as u64)));
        model.rest();
        assert!(model.range(3).1 <= 9, "no node is swamped meanwhile");
    }
    assert_eq!((model.pairs(), model.range(3), model.most_in_a_zone()), (9, (6, 6), 1));
}

#[test]
fn two_labels_leave_the_other_machines_spread_by_their_names() {
    for founders in [3, 18] {
        let labelled = |node| member(node, node, [0, 6].contains(&node).then_some(node / 6));
        let mut model = Model::found(founders, 36, labelled);
        (founders..18).for_each(|node| model.start(node, labelled(node)));
        model.rest();
        assert!(most_in_a_rack(&model, 6) < 3, "{founders} founders");
    }
}

#[test]
fn five_copies_come_and_go_a_log_at_a_time() {
    let mut model = Model::found(9, 11, zoned);
    model.topology.copies = 5;
    model.step();
    model.step();
    assert_eq!((model.copied, model.topology.groups[0].wanted.len()), (2, 5));
    model.topology.groups.iter_mut().for_each(Placement::settle);
    model.rest();
    assert!(model.holders().iter().all(|it| it.len() == 5) && model.most_in_a_zone() == 2);
    model.topology.copies = 3;
    model.rest();
    assert_eq!((model.pairs(), model.most_in_a_zone()), (9, 1));
}

#[test]
fn a_large_clusters_coordinator_holds_no_shard() {
    for (founders, nodes, shards) in [(1000, 1000, 200), (60, 60, 120), (3, 60, 120), (3, 42, 12)] {
        let mut model = Model::found(founders, shards, zoned);
        (founders..nodes).for_each(|node| model.start(node, zoned(node)));
        model.rest();
        for id in &model.topology.groups[0].wanted {
            assert_eq!(model.topology.held_by(*id).count(), 1, "{nodes} nodes");
        }
    }
}

#[test]
fn new_logs_begin_where_they_can_stay() {
    let mut model = Model::found(12, 5, zoned);
    for _ in 5..24 {
        let placement = place_log(&model.topology, &model.up).unwrap();
        model.topology.add_shard(placement);
    }
    model.topology.groups.iter_mut().for_each(Placement::settle);
    model.rest();
    assert_eq!((model.copied, model.range(1), model.range(3)), (0, (2, 2), (6, 6)));
}
