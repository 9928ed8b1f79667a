//! One truck does something odd.

use convoy_core::{Point, RouteInput, Settings};
use convoy_routes::local::Scorer;

use crate::world::{DETOUR, Drive, ROAD, SPEED_MPS, World, alerts_of_x};

/// To another customer, by a fork after 3 km.
const SIDE_ROAD: &[[f64; 2]] = &[[3e3, 0.0], [3e3, 4e3]];

fn story_of(drive: Drive) -> Vec<String> {
    let mut world = World::with_history();
    world.send("x", drive);
    world.traffic(10, ROAD);
    world.story()
}

#[test]
fn a_detour_is_one_episode_that_starts_in_time_and_explains_itself() {
    for interval_s in [1.0, 30.0] {
        let mut world = World::new();
        world.interval_s = interval_s;
        world.traffic(30, ROAD);
        let start_ms = world.send("x", Drive::new().via(DETOUR))[0].time_ms;
        let [(slice, started), (_, ended)] = &world.events()[..] else { panic!("not one episode") };
        let off_500_m_ms = start_ms + ((90.0 + 3_500.0 / SPEED_MPS) * 1e3) as i64;
        assert!(Settings::default().end_of(*slice) <= off_500_m_ms + 60_000);
        assert_eq!((&started.reason[..], &ended.reason[..]), ("detour", "rejoined"));
        assert_eq!(started.id(), ended.id());
        assert!(
            started.explanation.contains("m from where it left the route of 2"),
            "{}",
            started.explanation
        );
        let paths = world.scorer.knowledge.model().normal_paths(started.origin.unwrap());
        assert_eq!(paths.len(), 1);
        assert!(paths[0].last().unwrap().distance_m(world.point(ROAD[1])) < 100.0);
    }
}

#[test]
fn slow_and_fast_trips_are_one_episode_each() {
    let slow = story_of(Drive::new().at_speed(0.5 * SPEED_MPS, ROAD));
    assert_eq!(slow, ["x pace.started slow", "x pace.ended arrived"]);
    let fast = story_of(Drive::new().at_speed(1.8 * SPEED_MPS, ROAD));
    assert_eq!(fast, ["x pace.started fast", "x pace.ended arrived"]);
}

#[test]
fn a_slow_stretch_ends_when_the_pace_is_usual_again() {
    let drive = Drive::new().via(&[[1e3, 0.0]]).at_speed(4.0, &[[2.5e3, 0.0]]).via(ROAD);
    assert_eq!(story_of(drive), ["x pace.started slow", "x pace.ended recovered"]);
}

#[test]
fn a_halt_is_no_destination_and_the_trip_goes_on() {
    let halting = Drive::new().via(&[[2e3, 0.0]]).wait(600.0);
    let story = story_of(halting.via(DETOUR));
    let expected =
        ["pace.started halt", "pace.ended moving", "route.started detour", "route.ended rejoined"];
    assert_eq!(story, expected.map(|line| format!("x {line}")));
}

#[test]
fn an_episode_that_replaces_another_starts_after_that_has_ended() {
    let drive = Drive::new().at_speed(4.0, &[[3e3, 0.0]]).wait(600.0).via(ROAD);
    let expected = ["started slow", "ended replaced", "started halt", "ended moving"];
    assert_eq!(story_of(drive), expected.map(|line| format!("x pace.{line}")));
}

#[test]
fn a_short_stop_is_nothing() {
    assert_eq!(story_of(Drive::new().via(&[[4e3, 0.0]]).wait(170.0).via(ROAD)), [""; 0]);
}

#[test]
fn a_hijacking_raises_both_alerts_and_silence_ends_them() {
    let story = story_of(Drive::new().via(&[[3e3, 0.0], [3e3, -3e3]]));
    let expected =
        ["route.started detour", "pace.started halt", "route.ended silent", "pace.ended silent"];
    assert_eq!(story, expected.map(|line| format!("x {line}")));
}

#[test]
fn turning_back_and_driving_past_the_destination_are_alerts() {
    assert_eq!(story_of(Drive::new().via(&[[6e3, 0.0], [0.0, 0.0]]))[0], "x route.started switch");
    assert_eq!(story_of(Drive::new().via(ROAD).via(&[[8e3, 6e3]]))[0], "x route.started detour");
}

#[test]
fn backing_up_a_little_is_not_slowness() {
    let drive = Drive::new().via(&[[4e3, 0.0]]).at_speed(5.0, &[[3.2e3, 0.0]]).via(ROAD);
    assert_eq!(story_of(drive), [""; 0]);
}

#[test]
fn a_brief_call_at_the_destination_ends_the_trip() {
    assert_eq!(story_of(Drive::new().via(ROAD).wait(130.0).via(&[[8e3, 6e3]])), [""; 0]);
}

#[test]
fn another_customers_road_is_an_alert_only_against_a_declared_destination() {
    let mut world = World::new();
    for _ in 0..15 {
        world.traffic(1, ROAD);
        world.traffic(1, SIDE_ROAD);
    }
    world.declare("wrong", Some(ROAD[1]));
    world.declare("right", Some(SIDE_ROAD[1]));
    world.declare("withdrawn", Some(ROAD[1]));
    world.declare("withdrawn", None);
    world.declare("new", Some([3e3, -3e3]));
    for name in ["undeclared", "wrong", "right", "withdrawn"] {
        world.send(name, Drive::new().via(SIDE_ROAD));
    }
    world.send("new", Drive::new().via(&[[3e3, 0.0], [3e3, -3e3]]));
    assert_eq!(world.alerts(), ["wrong route.started detour"]);
}

#[test]
fn a_destination_that_no_trip_has_reached_switches_no_alert_off() {
    let stolen = Drive::new().via(&[[3e3, 0.0], [3e3, -4e3]]);
    let held_up = Drive::new().via(&[[3e3, 0.0]]).wait(600.0).via(ROAD).via(&[[8e3, 5e3]]);
    let held_up_later = Drive::new().via(ROAD).via(&[[8e3, 4.2e3]]);
    let (detour, halt) = ("x route.started detour", "x pace.started halt");
    for (drive, alerts) in
        [(stolen, &[detour, halt][..]), (held_up, &[halt]), (held_up_later, &[halt])]
    {
        let mut world = World::with_history();
        world.declare("x", Some([8e3, 5e3]));
        assert_eq!(alerts_of_x(world, drive), alerts);
    }
}

#[test]
fn a_tenants_destination_waits_until_the_services_has_ended() {
    let [main, side] = [ROAD[1], SIDE_ROAD[1]].map(Some);
    // What is declared and whether firmly, a first trip, and whether the side road is then a detour.
    for (declared, first_trip, is_astray) in [
        (&[(main, true), (side, false)][..], None, true),
        (&[(main, true), (None, false)], None, true),
        (&[(main, true), (main, false), (None, true)], None, false),
        (&[(main, true), (main, false)], Some(ROAD), false),
        (&[(side, true), (main, false)], Some(SIDE_ROAD), true),
    ] {
        let mut world = World::new();
        for _ in 0..15 {
            world.traffic(1, ROAD);
            world.traffic(1, SIDE_ROAD);
        }
        for &(spot, is_firm) in declared {
            let input = RouteInput::declaring("x".into(), spot.map(|it| world.point(it)), is_firm);
            world.scorer.add_input(world.now(), input);
        }
        first_trip.map(|way| world.send("x", Drive::new().via(way)));
        world.now_s += 8.0 * 3_600.0;
        let expected = Vec::from_iter(is_astray.then_some("x route.started detour"));
        assert_eq!(alerts_of_x(world, Drive::new().via(SIDE_ROAD)), expected, "{declared:?}");
    }
}

#[test]
fn a_declared_destination_lapses_after_a_day() {
    let mut world = World::new();
    for _ in 0..15 {
        world.traffic(1, ROAD);
        world.traffic(1, SIDE_ROAD);
    }
    world.declare("sooner", Some(ROAD[1]));
    world.declare("later", Some(ROAD[1]));
    for (name, after_h) in [("sooner", 23.0), ("later", 2.0)] {
        world.now_s += after_h * 3_600.0;
        world.send(name, Drive::new().via(SIDE_ROAD));
    }
    assert_eq!(world.alerts(), ["sooner route.started detour"]);
}

#[test]
fn a_scattered_yard_is_one_place_anywhere_on_the_map() {
    for (lat, lon) in [(0.0, 0.01), (-41.0, 180.0), (84.0, -179.9)] {
        let mut world = World::new();
        world.zero = Point::from_degrees(lat, lon);
        for bay in 0..24 {
            let bay = [[-90.0, -90.0], [90.0, 90.0], [-90.0, 90.0], [90.0, -90.0]][bay % 4];
            world.send_many(1, &Drive::from(bay).via(&[[200.0, 0.0]]).via(ROAD));
        }
        world.send("x", Drive::new().via(DETOUR));
        assert_eq!(world.alerts(), ["x route.started detour"]);
    }
}

#[test]
fn a_detour_that_is_over_by_the_close_of_its_slice_is_still_an_alert() {
    let dash = [[3e3, -520.0], [3.4e3, -520.0], [3.4e3, 0.0]];
    let drive = Drive::new().via(&[[3e3, 0.0]]).at_speed(16.0, &dash).via(ROAD);
    assert_eq!(story_of(drive), ["x route.started detour", "x route.ended rejoined"]);
}

#[test]
fn with_routes_off_there_are_no_trips() {
    let mut world = World::with_history();
    world.scorer = Scorer::new(Settings { routes: false, ..Settings::default() }, 1);
    world.send("x", Drive::new().via(DETOUR));
    assert_eq!(world.alerts(), [""; 0]);
    assert_eq!(world.scorer.knowledge.model().places(), 0);
}

#[test]
fn creeping_is_slow_though_it_is_neither_a_halt_nor_a_drive() {
    let drive = Drive::new().via(&[[3e3, 0.0]]).at_speed(0.5, &[[4e3, 0.0]]).via(ROAD);
    let mut world = World::with_history();
    let creeps_from_ms = world.send("x", drive)[0].time_ms + 340_000;
    let [(slice, started), _] = &world.events()[..] else { panic!("not one episode") };
    assert_eq!(started.reason, "slow");
    assert!(Settings::default().end_of(*slice) < creeps_from_ms + 600_000);
}
