//! What the model takes for normal.

use convoy_routes::{Census, Lesson};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::run;
use crate::world::{DETOUR, Drive, HEADWAY_S, ROAD, SPEED_MPS, World, alerts_of_x};

const DAY_S: f64 = 86_400.0;
const STOP: [f64; 2] = [2e3, 0.0];

#[test]
fn too_little_history_gives_no_alert() {
    let mut world = World::new();
    world.traffic(1, ROAD);
    world.now_s += 1_500.0;
    world.send("detour", Drive::new().via(DETOUR));
    world.send("slow", Drive::new().at_speed(5.0, ROAD));
    world.send("halt", Drive::new().via(&[[2e3, 0.0]]).wait(600.0));
    assert_eq!(world.alerts(), [""; 0]);
}

#[test]
fn a_depot_whose_trucks_go_anywhere_gives_alerts_only_for_declared_trips() {
    let mut world = World::new();
    for customer in 0..30 {
        world.traffic(1, ROAD);
        world.traffic(
            1,
            &[
                [-1e3, 0.0],
                [-1e3, 900.0 * f64::from(customer - 15)],
                [-4e3, 900.0 * f64::from(customer - 15)],
            ],
        );
    }
    world.declare("declared", Some(ROAD[1]));
    world.send("declared", Drive::new().via(DETOUR));
    world.send("undeclared", Drive::new().via(DETOUR));
    assert_eq!(world.alerts(), ["declared route.started detour"]);
}

#[test]
fn a_detour_is_normal_only_once_it_is_a_habit() {
    let mut world = World::with_history();
    for name in ["first", "second", "third", "fourth", "fifth", "sixth", "seventh"] {
        world.send(name, Drive::new().via(DETOUR));
        world.traffic(4, ROAD);
        world.now_s += 3_600.0;
    }
    let alerts = world.alerts();
    assert_eq!(
        alerts,
        ["first", "second", "third"].map(|name| format!("{name} route.started detour"))
    );
}

#[test]
fn a_route_that_is_no_longer_driven_is_forgotten() {
    let mut world = World::new();
    world.traffic(20, DETOUR);
    world.now_s += 70.0 * DAY_S;
    world.traffic(30, ROAD);
    world.now_s += 70.0 * DAY_S;
    world.traffic(20, ROAD);
    world.send("x", Drive::new().via(DETOUR));
    assert_eq!(world.alerts().last().unwrap(), "x route.started detour");
}

#[test]
fn a_run_of_red_lights_is_slow_only_where_others_seldom_wait() {
    let through = |waits: [bool; 8]| {
        let at_light = |drive: Drive, (at, waits): (u8, bool)| {
            drive.via(&[[2e3 + 400.0 * f64::from(at), 0.0]]).wait(if waits { 50.0 } else { 0.1 })
        };
        (0..).zip(waits).fold(Drive::new(), at_light).via(ROAD)
    };
    for (has_lights, alerts) in [(true, &[][..]), (false, &["x pace.started slow"])] {
        let mut world = World::new();
        for number in 0..40u32 {
            let luck = number.wrapping_mul(0x9e37_79b9) >> 24;
            world.send_many(
                1,
                &through(std::array::from_fn(|at| has_lights && luck >> at & 1 == 1)),
            );
        }
        world.now_s += 3_600.0;
        assert_eq!(alerts_of_x(world, through([true; 8])), alerts);
    }
}

#[test]
fn a_road_that_trips_come_back_by_is_less_of_a_surprise() {
    const OTHER_ROAD: &[[f64; 2]] = &[[3e3, 0.0], [3e3, 3e3], [8e3, 3e3]];
    let back = Drive::from(ROAD[1]).via(&[OTHER_ROAD[1], OTHER_ROAD[0], [0.0; 2]]);
    for (returns, alerts) in [(3, &[][..]), (0, &["x route.started detour"])] {
        let mut world = World::new();
        world.send_many(returns, &back);
        world.traffic(10, ROAD);
        world.now_s += 3_600.0;
        assert_eq!(alerts_of_x(world, Drive::new().via(OTHER_ROAD)), alerts);
    }
}

#[test]
fn buses_that_never_end_a_trip_teach_their_line_to_one_from_anywhere() {
    const LOOP: [[f64; 2]; 4] = [[8e3, 0.0], [8e3, 3e3], [0.0, 3e3], [0.0, 0.0]];
    let mut world = World::new();
    for bus in 0..6 {
        let drive = Drive::from([1e3 * f64::from(bus), 0.0]).via(&LOOP.repeat(4));
        world.send_many(1, &drive);
    }
    world.now_s = 4_000.0;
    for (name, way) in [("usual", ROAD), ("x", DETOUR)] {
        world.send(name, Drive::from([0.0, 1.5e3]).via(&[[0.0; 2]]).via(way).via(&LOOP[2..3]));
    }
    let mut alerts = world.alerts();
    alerts.retain(|line| line.contains("route.") && !line.starts_with('t'));
    assert_eq!(alerts, ["x route.started detour"]);
}

#[test]
fn a_fleet_that_often_takes_new_roads_needs_more_evidence() {
    for (strays, alerts) in [(0, &["x route.started detour"][..]), (12, &[])] {
        let mut world = World::new();
        for yard in 0..12 {
            let from = [0.0, 5e3 * f64::from(yard + 1)];
            let road = Drive::from(from).via(&[[4e3, from[1]]]);
            world.send_many(3, &road.clone().via(&[[6e3, from[1]]]));
            world.now_s += 1_200.0;
            let aside_m = if yard < strays { 2e3 } else { 0.0 };
            world.send_many(1, &road.via(&[[4e3, from[1] + aside_m], [6e3, from[1] + aside_m]]));
        }
        world.traffic(3, ROAD);
        world.now_s += 3_600.0;
        assert_eq!(
            alerts_of_x(world, Drive::new().via(&[[3e3, 0.0], [3e3, 3e3], [8e3, 3e3]])),
            alerts
        );
    }
}

/// Each van drives by a shortest way to any corner of a grid far from the depot, stops, and so on.
fn send_vans(world: &mut World, vans: usize, trips: usize) {
    let (now_s, mut rng) = (std::mem::take(&mut world.now_s), StdRng::seed_from_u64(2));
    for van in 0..vans {
        let mut corner =
            || [100e3, 0.0].map(|least| least + 500.0 * f64::from(rng.random_range(0..12)));
        let mut here = corner();
        let mut drive = Drive::from(here);
        for _ in 0..trips {
            let to = corner();
            drive = drive.via(&[[to[0], here[1] + 1.0], to]).wait(400.0);
            here = to;
        }
        world.send(&format!("van{van}"), drive);
    }
    world.now_s = now_s;
}

#[test]
fn vans_that_go_anywhere_do_not_silence_a_depot_with_few_trips_or_many() {
    for trips in [15, 100] {
        let mut world = World::new();
        world.interval_s = 15.0;
        world.now_s = 14_000.0 - HEADWAY_S * trips as f64;
        world.traffic(trips, ROAD);
        world.now_s += 1_500.0;
        send_vans(&mut world, 30, 20);
        world.send("x1", Drive::new().via(&[[3e3, 0.0], [3e3, -4e3]]));
        world.send("x2", Drive::new().via(&[[5e3, 0.0]]));
        let (mut trucks, vans): (Vec<_>, Vec<_>) =
            world.alerts().into_iter().partition(|line| line.starts_with('x'));
        trucks.sort();
        let expected = ["x1 pace.started halt", "x1 route.started detour", "x2 pace.started halt"];
        assert_eq!(trucks, expected, "after {trips} trips");
        assert!(vans.len() <= 6, "one in a hundred of the vans' trips, at most: {vans:?}");
    }
}

#[test]
fn trucks_in_a_column_on_a_new_road_do_not_leave_each_others_route() {
    for (trucks, headway_s) in [(40, 2.0), (60, 5.0), (25, 20.0)] {
        let mut world = World::new();
        world.interval_s = 10.0;
        for truck in 0..trucks {
            let drive = Drive::from([-40.0 * f64::from(truck), 0.0]);
            world.send_many(1, &drive.at_speed(20.0, &[[30e3, 0.0], [30e3, 10e3]]));
            world.now_s += headway_s - HEADWAY_S;
        }
        assert_eq!(world.alerts(), [""; 0], "{trucks} trucks");
    }
}

#[test]
fn a_road_with_hairpins_is_learned_whole() {
    let bends = (0..5).map(|bend| 2e3 + 200.0 * f64::from(bend));
    let bends = bends.flat_map(|x| [[x, 0.0], [x, 900.0], [x + 100.0, 900.0], [x + 100.0, 0.0]]);
    let mut world = World::new();
    world.traffic(60, &Vec::from_iter(bends.chain([[7e3, 0.0]])));
    assert_eq!(world.alerts(), [""; 0]);
}

#[test]
fn a_pace_that_is_usual_at_one_hour_is_an_alert_at_another() {
    let (mut world, slow) = (World::new(), Drive::new().at_speed(0.55 * SPEED_MPS, ROAD));
    world.now_s = 8.0 * 3_600.0;
    world.send_many(8, &slow);
    world.now_s = 12.0 * 3_600.0;
    world.traffic(30, ROAD);
    for (name, hour) in [("morning", 8.2), ("noon", 12.2)] {
        world.now_s = DAY_S + hour * 3_600.0;
        world.send(name, slow.clone());
    }
    let mut alerts = world.alerts();
    alerts.retain(|line| !line.starts_with('t'));
    assert_eq!(alerts, ["noon pace.started slow"]);
}

#[test]
fn a_motorway_and_the_street_beside_it_each_have_their_own_pace() {
    for (aside_m, one_in) in [(60.0, 10), (60.0, 2), (-45.0, 3), (150.0, 5), (260.0, 3)] {
        let motorway = |speed_mps| Drive::new().at_speed(speed_mps, &[[14e3, 0.0]]);
        let street = [[0.0, aside_m], [9e3, aside_m], [9e3, 3e3]];
        let street = |speed_mps| Drive::from([0.0, 3e3]).at_speed(speed_mps, &street);
        let mut world = World::new();
        for trip in 0..80 {
            world.send_many(1, &if trip % one_in == 0 { motorway(24.0) } else { street(12.0) });
        }
        let street_beside =
            Drive::from([0.0, 3e3]).via(&[[0.0, aside_m]]).at_speed(24.0, &[[9e3, aside_m]]);
        let slow = Drive::new().at_speed(12.0, &[[9e3, 0.0]]).at_speed(24.0, &[[14e3, 0.0]]);
        for (name, drive) in [
            ("motorway", motorway(24.0)),
            ("street", street(12.0)),
            ("fast", street_beside.via(&[[9e3, 3e3]])),
            ("slow", slow),
        ] {
            world.now_s += 1_800.0;
            world.send(name, drive);
        }
        let mut alerts = world.alerts();
        alerts.retain(|line| !line.starts_with('t'));
        let expected = ["fast pace.started fast", "slow pace.started slow"];
        assert_eq!(
            alerts, expected,
            "{aside_m} m aside, with one trip in {one_in} on the motorway"
        );
    }
}

#[test]
fn leaving_by_another_depots_road_does_not_excuse_a_halt_where_nobody_stops() {
    let mut world = World::new();
    world.traffic(25, ROAD);
    world.send_many(20, &Drive::from([3e3, 5e3]).via(&[[3e3, -9e3]]));
    world.now_s += 3_600.0;
    let drive = Drive::new().via(&[[3e3, 0.0], [3e3, -6e3]]);
    assert_eq!(alerts_of_x(world, drive).last().unwrap(), "x pace.started halt");
}

#[test]
fn past_trips_seed_another_model_whatever_their_age() {
    let (mut past, mut trips) = (World::with_history(), Vec::new());
    past.scorer.knowledge.waits_for_ends = true;
    let batches = run::in_order(past.tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..])));
    run::replay(batches, &mut past.scorer, |scorer, slice, fleets| {
        trips.extend(scorer.score_only(slice, fleets).1.trips());
        Vec::new()
    });
    assert_eq!(trips.len(), 30);

    let mut world = World::new();
    world.now_s = 400.0 * DAY_S;
    trips.into_iter().for_each(|trip| world.scorer.add_input(world.now(), trip));
    world.send("x", Drive::new().via(DETOUR));
    world.send("y", Drive::new().at_speed(5.0, ROAD));
    assert_eq!(world.alerts(), ["x route.started detour", "y pace.started slow"]);
    assert!(
        world
            .scorer
            .knowledge
            .clone()
            .load_part(&world.scorer.knowledge.save_part(0)[..100])
            .is_err()
    );
}

/// Trucks of no interest pass a stop at 2 km, where one trip has ended and so many have started.
fn world_with_a_stop(departures: usize, way: &[[f64; 2]]) -> World {
    let mut world = World::new();
    world.traffic(1, &[STOP]);
    world.traffic(20, ROAD);
    world.send_many(departures, &Drive::from(STOP).via(way));
    world.now_s += 1_800.0;
    world
}

#[test]
fn a_stop_on_the_way_borrows_the_trips_that_pass_it() {
    let mut world = world_with_a_stop(2, ROAD);
    world.send("usual", Drive::from(STOP).via(ROAD));
    world.send("detour", Drive::from(STOP).via(DETOUR));
    world.send("slow", Drive::from(STOP).at_speed(5.0, ROAD));
    assert_eq!(world.alerts(), ["detour route.started detour", "slow pace.started slow"]);
}

#[test]
fn a_depot_beside_the_road_is_held_to_the_passing_trips_that_reach_its_destination() {
    let mut world = world_with_a_stop(4, &[[2e3, 5e3]]);
    world.declare("declared", Some(ROAD[1]));
    world.send("declared", Drive::from(STOP).via(DETOUR));
    assert_eq!(world.alerts(), ["declared route.started detour"]);
}

#[test]
fn a_declared_trip_from_nowhere_is_scored_from_the_first_place_that_it_passes() {
    let mut world = world_with_a_stop(0, ROAD);
    for (name, way) in [("usual", ROAD), ("detour", DETOUR)] {
        world.declare(name, Some(ROAD[1]));
        world.send(name, Drive::from([1e3, 2e3]).via(&[[1e3, 0.0]]).via(way));
    }
    assert_eq!(world.alerts(), ["detour route.started detour"]);
}

#[test]
fn a_place_where_trackers_now_and_then_fall_silent_is_no_usual_stop() {
    for (is_silent, alerts) in [(true, &["x pace.started halt"][..]), (false, &[])] {
        let mut world = World::new();
        for _ in 0..4 {
            let fixes = world.send(&format!("t{}", world.tracks.len()), Drive::new().via(&[STOP]));
            fixes.truncate(fixes.len() - if is_silent { 72 } else { 0 });
        }
        world.traffic(30, ROAD);
        world.send("x", Drive::new().via(&[STOP]).wait(600.0).via(ROAD));
        assert_eq!(world.alerts(), alerts);
    }
}

#[test]
fn a_street_that_nobody_drives_is_a_detour_though_it_is_near() {
    let side_street = [[4e3, 0.0], [4e3, 225.0], [5e3, 225.0], [5e3, 0.0]];
    let drive = Drive::new().via(&side_street).via(ROAD);
    assert_eq!(alerts_of_x(World::with_history(), drive), ["x route.started detour"]);
}

/// A stop that is passed by buses, whose trips end all along the road.
fn world_with_buses() -> World {
    let mut world = world_with_a_stop(0, ROAD);
    for step in 0..36 {
        let along_m = 3.5e3 + 500.0 * f64::from(step % 12);
        let end = [along_m.min(8e3), (along_m - 8e3).max(0.0)];
        world.traffic(1, &[[end[0], 0.0], end]);
    }
    world.send_many(3, &Drive::from(STOP).via(ROAD));
    world.now_s += 1_800.0;
    world
}

#[test]
fn among_many_borrowed_routes_an_unknown_street_is_an_alert_near_or_far() {
    for north_m in [225.0, 900.0] {
        let mut world = world_with_buses();
        world.send("usual", Drive::from(STOP).via(ROAD));
        let side_street = [[4e3, 0.0], [4e3, north_m], [5e3, north_m], [5e3, 0.0]];
        world.send("x", Drive::from(STOP).via(&side_street).via(ROAD));
        let mut alerts = world.alerts();
        alerts.retain(|line| !line.starts_with('t'));
        assert_eq!(alerts, ["x route.started detour"], "{north_m} m aside");
    }
}

#[test]
fn a_trip_is_scored_however_many_others_are() {
    let alerts = |others: u64| {
        let mut world = World::with_history();
        world.now_s += 1_500.0;
        world.send("x", Drive::new().via(DETOUR));
        // A lesson with no journeys, votes or past trips. It counts a third of the fleet.
        let census = Census { scorable: others / 3, ..Census::default() };
        let lesson = postcard::to_stdvec(&(0u8, 0u8, census, 0u8)).unwrap();
        let lesson: Lesson = postcard::from_bytes(&lesson).unwrap();
        let tracks = world.tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..]));
        let events =
            run::replay(run::in_order(tracks), &mut world.scorer, |scorer, slice, fleets| {
                let events = scorer.score(slice, fleets);
                scorer.knowledge.learn(slice, &lesson);
                events
            });
        events.iter().filter(|(_, event)| event.reason == "detour").count()
    };
    assert_eq!([2_000_000, 2_200_000, 12_000_000].map(alerts), [1; 3]);
}

#[test]
fn a_wait_that_everyone_makes_is_not_fast() {
    let mut world = World::new();
    for (road, gate_m) in (0..8).map(|it| (5e3 * f64::from(it), 4e3 + 35.0 * f64::from(it))) {
        for trip in 0..60 {
            let to_the_gate = Drive::from([0.0, road]).via(&[[gate_m, road]]);
            let drive = to_the_gate.wait(150.0 + f64::from(trip * 7 % 50)).via(&[[9e3, road]]);
            world.send_many(1, &drive);
            world.now_s += 7.0;
        }
    }
    let mut alerts = world.alerts();
    alerts.retain(|line| line.ends_with("fast"));
    assert_eq!(alerts, [""; 0]);
}
