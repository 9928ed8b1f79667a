//! What the model takes for normal.

use convoy_routes::{Census, Lesson};

use crate::run;
use crate::world::{DETOUR, Drive, ROAD, SPEED_MPS, World};

const DAY_S: f64 = 86_400.0;
const STOP: [f64; 2] = [2e3, 0.0];

#[test]
fn too_little_history_gives_no_alert() {
    let mut world = World::new();
    world.traffic(8, ROAD);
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
fn past_trips_seed_another_model_whatever_their_age() {
    let (mut past, mut trips) = (World::with_history(), Vec::new());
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
fn a_depot_beside_the_road_borrows_only_for_a_destination_that_passing_trips_reach() {
    let mut world = world_with_a_stop(4, &[[2e3, 5e3]]);
    world.declare("declared", Some(ROAD[1]));
    world.send("declared", Drive::from(STOP).via(DETOUR));
    world.send("undeclared", Drive::from(STOP).via(&[[2e3, -5e3]]));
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

/// The way from the stop with a loop to the north, from 4 km to 5 km.
fn by_a_side_street(north_m: f64) -> Drive {
    Drive::from(STOP).via(&[[4e3, 0.0], [4e3, north_m], [5e3, north_m], [5e3, 0.0]]).via(ROAD)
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
fn among_many_borrowed_routes_an_unknown_street_is_an_alert_though_it_is_near() {
    for (mut world, alerts) in [(world_with_buses(), 1), (world_with_a_stop(2, ROAD), 0)] {
        world.send("usual", Drive::from(STOP).via(ROAD));
        world.send("x", by_a_side_street(225.0));
        let mut events = world.events();
        events.retain(|(_, event)| {
            event.type_name() == "route.started" && !event.vehicle.starts_with('t')
        });
        assert_eq!(events.len(), alerts, "{events:?}");
        assert!(
            events
                .iter()
                .all(|(_, event)| event.vehicle == "x"
                    && event.explanation.starts_with("on a street"))
        );
    }
}

#[test]
fn among_many_borrowed_routes_one_detour_makes_no_known_street() {
    let mut world = world_with_buses();
    for name in ["first", "second"] {
        world.send(name, by_a_side_street(900.0));
        world.now_s += 3_600.0;
    }
    let mut alerts = world.alerts();
    alerts.retain(|line| !line.starts_with('t'));
    assert_eq!(alerts, ["first route.started detour", "second route.started detour"]);
}

#[test]
fn no_trip_is_scored_beyond_the_bound() {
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
    assert_eq!([2_000_000, 2_200_000].map(alerts), [1, 0]);
}
