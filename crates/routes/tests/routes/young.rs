//! New roads, where history is too thin to have shown every usual one.

use crate::world::{DETOUR, Drive, ROAD, SPEED_MPS, World, alerts_of_x};

/// As short a way to the customer as the usual road.
const OTHER_ROAD: &[[f64; 2]] = &[[3e3, 0.0], [3e3, 3e3], [8e3, 3e3]];
/// A little longer, and for a while it leads back towards its fork.
const HOOK: &[[f64; 2]] = &[[3e3, 0.0], [3e3, 2.5e3], [4e3, 1.5e3], [8e3, 3e3]];
const NONE: &[&str] = &[];
const DETOURED: &[&str] = &["x route.started detour"];

/// So many trips have gone by the road, after these others.
fn world_with(trips: usize, others: &[Drive]) -> World {
    let mut world = World::new();
    others.iter().for_each(|drive| world.send_many(1, drive));
    world.traffic(trips, ROAD);
    world.now_s += 7_200.0;
    world
}

#[test]
fn a_new_road_that_leads_onward_is_a_detour_only_after_twenty_trips() {
    for (trips, alerts) in [(19, NONE), (20, DETOURED)] {
        let found = alerts_of_x(world_with(trips, &[]), Drive::new().via(OTHER_ROAD));
        assert_eq!(found, alerts, "after {trips} trips");
    }
}

#[test]
fn a_declared_trip_is_held_to_its_routes_however_few_took_them() {
    let mut world = world_with(8, &[]);
    world.declare("x", Some(ROAD[1]));
    assert_eq!(alerts_of_x(world, Drive::new().via(OTHER_ROAD)), DETOURED);
}

#[test]
fn trips_that_end_while_it_is_on_the_new_road_do_not_count_against_it() {
    let mut world = world_with(17, &[]);
    world.traffic(5, ROAD);
    let drive = Drive::new().via(&OTHER_ROAD[..1]).at_speed(0.5 * SPEED_MPS, &OTHER_ROAD[1..]);
    assert_eq!(alerts_of_x(world, drive), NONE);
}

#[test]
fn thin_history_hides_neither_turning_back_nor_a_halt() {
    let towards_home = Drive::new().via(&[[5e3, 0.0], [5e3, -1e3], [3e3, -1e3]]).via(ROAD);
    let halts = Drive::new().via(&OTHER_ROAD[..2]).wait(400.0).via(&OTHER_ROAD[2..]);
    for (drive, first) in [
        (Drive::new().via(DETOUR), DETOURED[0]),
        (towards_home, DETOURED[0]),
        (halts, "x pace.started halt"),
    ] {
        assert_eq!(alerts_of_x(world_with(14, &[]), drive)[0], first);
    }
}

#[test]
fn a_rare_customer_makes_history_thin_only_if_a_tenth_of_the_trips_go_there() {
    let further = Drive::new().via(&[[12e3, 0.0]]);
    for (usual, alerts) in [(25, NONE), (50, DETOURED)] {
        let world = world_with(usual, &vec![further.clone(); 4]);
        assert_eq!(alerts_of_x(world, Drive::new().via(OTHER_ROAD)), alerts, "among {usual}");
    }
}

#[test]
fn thirty_trips_are_enough_if_each_customer_has_had_twelve() {
    let further = Drive::new().via(&[[12e3, 0.0]]);
    for (others, usual, alerts) in [(12, 18, DETOURED), (11, 19, NONE), (12, 15, NONE)] {
        let world = world_with(usual, &vec![further.clone(); others]);
        let found = alerts_of_x(world, Drive::new().via(OTHER_ROAD));
        assert_eq!(found, alerts, "after {others} and {usual} trips");
    }
}

#[test]
fn two_hundred_trips_along_a_road_are_enough_wherever_they_went() {
    for (customers, alerts) in [(19, false), (21, true)] {
        let mut world = World::new();
        for customer in 0..customers {
            world.traffic(10, &[[8e3, 0.0], [8e3, 1e3 * f64::from(customer + 1)]]);
        }
        world.now_s += 7_200.0;
        let found = alerts_of_x(world, Drive::new().via(&[[3e3, 0.0], [3e3, -3e3], [8e3, -3e3]]));
        assert_eq!(found.contains(&DETOURED[0].to_owned()), alerts, "{found:?}");
    }
}

#[test]
fn a_direct_road_that_one_trip_took_either_way_is_no_detour_until_forty_trips() {
    let back = Drive::from(ROAD[1]).via(&[OTHER_ROAD[1], OTHER_ROAD[0], [0.0; 2]]);
    for precedent in [Drive::new().via(OTHER_ROAD), back] {
        for (trips, alerts) in [(30, NONE), (41, DETOURED)] {
            let world = world_with(trips, std::slice::from_ref(&precedent));
            assert_eq!(alerts_of_x(world, Drive::new().via(OTHER_ROAD)), alerts, "after {trips}");
        }
    }
}

#[test]
fn one_trip_excuses_turning_back_only_until_twenty_trips_and_never_a_long_way_round() {
    for (way, trips, alerts) in [(HOOK, 14, NONE), (HOOK, 25, DETOURED), (DETOUR, 14, DETOURED)] {
        let world = world_with(trips, &[Drive::new().via(way)]);
        assert_eq!(alerts_of_x(world, Drive::new().via(way)), alerts, "{way:?} after {trips}");
    }
}

#[test]
fn trips_that_only_fell_silent_do_not_make_history_thin() {
    let mut world = World::new();
    for number in 0..14 {
        let fixes = world.send(&format!("t{number}"), Drive::new().via(ROAD));
        fixes.truncate(fixes.len() - 72);
    }
    world.now_s += 7_200.0;
    assert_eq!(alerts_of_x(world, Drive::new().via(OTHER_ROAD)), DETOURED);
}

#[test]
fn a_stop_just_outside_the_gate_of_a_depot_is_no_halt() {
    let home = Drive::from(ROAD[1]).via(&[ROAD[0], [0.0; 2]]);
    for (east_m, alerts) in [(380.0, NONE), (700.0, &["x pace.started halt"])] {
        let world = world_with(20, std::slice::from_ref(&home));
        assert_eq!(alerts_of_x(world, Drive::new().via(&[[east_m, 0.0]])), alerts);
    }
}
