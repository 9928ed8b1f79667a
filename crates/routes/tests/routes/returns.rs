//! What the trips that come back say of those that go out.

use crate::world::{DETOUR, Drive, ROAD, World, alerts_of_x};

const DEPOT: [f64; 2] = [0.0; 2];
const CUSTOMER: [f64; 2] = ROAD[1];

/// A way out of the depot, driven from its end.
fn back(way: &[[f64; 2]]) -> Drive {
    let mut spots = Vec::from_iter(way.iter().rev().copied());
    spots.push(DEPOT);
    Drive::from(spots[0]).via(&spots[1..])
}

/// So many trips have gone out by the road, and some have come back by each way.
fn world_with(out: usize, returns: &[(usize, &[[f64; 2]])]) -> World {
    let mut world = World::new();
    returns.iter().for_each(|&(count, way)| world.send_many(count, &back(way)));
    world.traffic(out, ROAD);
    // Long enough for the marks of any reported vehicle to fade.
    world.now_s += 7_200.0;
    world
}

#[test]
fn a_usual_way_back_is_no_detour_while_the_pair_is_young() {
    for (out, alerts) in [(20, &[][..]), (100, &["x route.started detour"])] {
        let world = world_with(out, &[(4, DETOUR), (8, ROAD)]);
        assert_eq!(alerts_of_x(world, Drive::new().via(DETOUR)), alerts, "after {out} trips");
    }
}

#[test]
fn one_detour_on_the_way_back_counts_only_for_a_new_pair() {
    for (returns, alerts) in [(0, &[][..]), (15, &["x route.started switch"])] {
        let world = world_with(14, &[(1, DETOUR), (returns, ROAD)]);
        assert_eq!(alerts_of_x(world, Drive::new().via(DETOUR)), alerts, "with {returns} others");
    }
}

#[test]
fn a_vehicle_that_leaves_the_way_back_or_turns_round_on_it_is_reported() {
    for onward in [&[[4e3, -1.5e3], [4e3, -5e3]], &[[4.9e3, -1.5e3], [3e3, -1.5e3]]] {
        let world = world_with(20, &[(4, DETOUR), (8, ROAD)]);
        let drive = Drive::new().via(&DETOUR[..2]).via(onward);
        // It ends its drive where no trip stops.
        let expected = ["x route.started detour", "x pace.started halt"];
        assert_eq!(alerts_of_x(world, drive), expected, "{onward:?}");
    }
}

#[test]
fn a_customer_that_has_only_sent_trips_back_is_no_detour_unless_another_is_declared() {
    const SIDE_ROAD: &[[f64; 2]] = &[[3e3, 0.0], [3e3, 4e3]];
    for (declared, alerts) in [(None, &[][..]), (Some(CUSTOMER), &["x route.started detour"])] {
        let mut world = world_with(20, &[(3, SIDE_ROAD)]);
        world.declare("x", declared);
        let mut found = alerts_of_x(world, Drive::new().via(SIDE_ROAD));
        found.truncate(1);
        assert_eq!(found, alerts);
    }
}

#[test]
fn a_stop_that_three_trips_came_back_from_is_no_halt() {
    const STOP: &[[f64; 2]] = &[[5e3, 0.0]];
    for (returns, alerts) in [(3, &[][..]), (2, &["x pace.started halt"])] {
        let world = world_with(20, &[(returns, STOP)]);
        assert_eq!(alerts_of_x(world, Drive::new().via(STOP)), alerts, "after {returns} trips");
    }
}
