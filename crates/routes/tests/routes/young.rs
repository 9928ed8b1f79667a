//! New roads, where history is too thin to have shown every usual one.

use crate::world::{DETOUR, Drive, ROAD, World, alerts_of_x};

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
fn a_new_road_that_leads_onward_is_a_detour_after_twenty_trips_or_among_two_customers() {
    let further = Drive::new().via(&[[12e3, 0.0]]);
    for (others, usual) in [(0, 20), (4, 50), (12, 18)] {
        let world = world_with(usual, &vec![further.clone(); others]);
        let found = alerts_of_x(world, Drive::new().via(OTHER_ROAD));
        assert_eq!(found, DETOURED, "after {others} and {usual} trips");
    }
}

#[test]
fn a_declared_trip_is_held_to_its_routes_however_few_took_them() {
    let mut world = world_with(8, &[]);
    world.declare("x", Some(ROAD[1]));
    assert_eq!(alerts_of_x(world, Drive::new().via(OTHER_ROAD)), DETOURED);
}

#[test]
fn thin_history_hides_neither_turning_back_nor_a_halt() {
    let towards_home = Drive::new().via(&[[5e3, 0.0], [5e3, -1e3], [3e3, -1e3]]).via(ROAD);
    let halts = Drive::new().via(&OTHER_ROAD[..2]).wait(400.0).via(&OTHER_ROAD[2..]);
    for (drive, alerts) in [
        (Drive::new().via(DETOUR), DETOURED),
        (towards_home, DETOURED),
        (halts, &[DETOURED[0], "x pace.started halt"]),
    ] {
        assert_eq!(alerts_of_x(world_with(14, &[]), drive), alerts);
    }
}

#[test]
fn two_hundred_trips_along_a_road_are_enough_wherever_they_went() {
    let mut world = World::new();
    for customer in 0..21 {
        world.traffic(10, &[[8e3, 0.0], [8e3, 1e3 * f64::from(customer + 1)]]);
    }
    world.now_s += 7_200.0;
    let found = alerts_of_x(world, Drive::new().via(&[[3e3, 0.0], [3e3, -3e3], [8e3, -3e3]]));
    assert!(found.contains(&DETOURED[0].to_owned()), "{found:?}");
}

#[test]
fn one_trip_back_does_not_excuse_a_road_after_forty_trips() {
    let back = Drive::from(ROAD[1]).via(&[OTHER_ROAD[1], OTHER_ROAD[0], [0.0; 2]]);
    assert_eq!(alerts_of_x(world_with(41, &[back]), Drive::new().via(OTHER_ROAD)), DETOURED);
}

#[test]
fn one_trip_out_excuses_no_road_for_good() {
    for (way, trips) in [(DETOUR, 25), (HOOK, 41), (OTHER_ROAD, 64)] {
        let world = world_with(trips, &[Drive::new().via(way)]);
        assert_eq!(alerts_of_x(world, Drive::new().via(way)), DETOURED, "{way:?} after {trips}");
    }
}

#[test]
fn one_trip_out_excuses_a_road_while_history_is_thin() {
    for (way, trips) in [(OTHER_ROAD, 30), (HOOK, 14)] {
        let world = world_with(trips, &[Drive::new().via(way)]);
        assert_eq!(alerts_of_x(world, Drive::new().via(way)), NONE, "{way:?} after {trips}");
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

/// Half of the depot's trucks take each road, but by chance the first twenty all took one.
/// The first trips by the other road are then the very input of a detour.
#[test]
fn a_usual_road_that_a_young_model_has_not_seen_is_reported_only_until_it_is_learned() {
    let mut world = world_with(20, &[]);
    for way in [OTHER_ROAD, ROAD].repeat(20) {
        world.traffic(1, way);
    }
    let alerts = world.events().into_iter().filter(|(_, it)| it.type_name().ends_with("started"));
    let said = Vec::from_iter(alerts.map(|(_, it)| it.explanation));
    assert!((1..=3).contains(&said.len()) && said[0].contains("of 20 trips"), "{said:?}");
}

#[test]
fn a_young_model_errs_as_often_as_stated() {
    const HISTORIES: [usize; 6] = [8, 14, 20, 32, 64, 100];
    let count =
        |is_wrong: fn(usize) -> bool| HISTORIES.into_iter().filter(|&it| is_wrong(it)).count();
    let second_trips = count(|trips| {
        let world = world_with(trips, &[Drive::new().via(OTHER_ROAD)]);
        alerts_of_x(world, Drive::new().via(OTHER_ROAD)) != NONE
    });
    let small_detours = count(|trips| {
        let drive = Drive::new().via(&[[3e3, 0.0], [3e3, -150.0], [3.2e3, -150.0], [3.2e3, 0.0]]);
        alerts_of_x(world_with(trips, &[]), drive.via(ROAD)) != DETOURED
    });
    let new_destinations = count(|trips| {
        let mut world = world_with(trips, &[]);
        world.declare("x", Some([8e3, 5e3]));
        alerts_of_x(world, Drive::new().via(OTHER_ROAD)) != DETOURED
    });
    crate::quality::assert_as_stated(&[
        ("second-trip-flagged", second_trips, HISTORIES.len()),
        ("small-detour-missed", small_detours, HISTORIES.len()),
        ("new-destination-missed", new_destinations, HISTORIES.len()),
    ]);
}
