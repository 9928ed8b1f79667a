//! A full model gives up whole districts, and judges nobody by what it knows only in part.

use convoy_core::{Point, RouteInput, Settings};
use convoy_routes::Lesson;

use crate::world::{DETOUR, Drive, ROAD, World};

const DAY_S: f64 = 86_400.0;
/// It leaves the usual road, and runs on through districts that nobody else drives in.
const LONG_ROAD: &[[f64; 2]] = &[[4e3, 0.0], [4e3, -40e3]];
const LONG_DETOUR: &[[f64; 2]] =
    &[[4e3, 0.0], [4e3, -30e3], [6e3, -30e3], [6e3, -33e3], [4e3, -33e3], [4e3, -40e3]];

fn set_memory(world: &mut World, route_memory_mib: u32) {
    let settings = Settings { route_memory_mib, ..Settings::default() };
    world.scorer.knowledge = world.scorer.knowledge.clone().with_settings(settings);
}

/// The alerts about the trucks that were sent since the last time.
fn alerts(world: &mut World) -> Vec<String> {
    let alerts = world.alerts();
    world.tracks.clear();
    world.now_s += 4.0 * 3_600.0;
    alerts
}

/// Teaches several MiB of roads far away, each driven so many times.
fn flood(world: &mut World, trips: usize) {
    let mut lesson = Lesson::default();
    for number in 0..4_000 {
        let point = |step: i32| Point {
            lat_e7: number / 40 * 2_000_000 + step * 30_000,
            lon_e7: number % 40 * 200_000,
        };
        let trip = (0..50).map(|step| (i64::from(step) * 30_000, point(step))).collect();
        let trip = RouteInput::PastTrip(trip);
        (0..trips).for_each(|_| lesson.add_past_trip(&trip));
    }
    world.scorer.knowledge.learn(world.now(), &lesson);
    assert!(world.scorer.knowledge.model().bytes() <= 768 << 10);
}

fn small_world() -> World {
    let mut world = World::with_history();
    set_memory(&mut world, 1);
    world
}

#[test]
fn a_road_that_few_take_becomes_usual_as_soon_though_the_model_fills_between_their_trips() {
    let flagged = |fills: bool| {
        let mut world = small_world();
        [(); 6].map(|()| {
            world.send("x", Drive::new().via(&[[4e3, 0.0], [4e3, 3e3]]));
            let is_flagged = !alerts(&mut world).is_empty();
            flood(&mut world, fills.into());
            is_flagged
        })
    };
    let with_room = flagged(false);
    assert!(with_room[0] && !with_room[5]);
    assert_eq!(flagged(true), with_room);
}

/// The depot's districts are the busiest, and the far end of its long road is the quietest.
fn world_with_a_road_given_up(is_guarded: bool) -> World {
    let mut world = small_world();
    for _ in 0..4 {
        let name = format!("t{}", world.tracks.len());
        if is_guarded {
            world.scorer.add_input(world.now(), RouteInput::Guarded(name.as_str().into()));
        }
        world.send(&name, Drive::new().via(LONG_ROAD));
    }
    alerts(&mut world);
    world.send("x", Drive::new().via(LONG_DETOUR));
    let knowledge = world.scorer.knowledge.clone();
    assert_eq!(alerts(&mut world), ["x route.started detour"]);
    world.scorer.knowledge = knowledge;
    flood(&mut world, 8);
    let far_end = world.point([4e3, -35e3]);
    assert_eq!(world.scorer.knowledge.model().normal_paths(far_end).is_empty(), !is_guarded);
    world
}

#[test]
fn driving_into_a_district_that_was_given_up_is_no_detour() {
    let mut world = world_with_a_road_given_up(false);
    world.send("usual", Drive::new().via(LONG_ROAD));
    world.send("halt", Drive::new().via(&[[4e3, 0.0], [4e3, -35e3]]).wait(600.0));
    world.send_with_a_gap("gap", Drive::new().via(LONG_ROAD), &(300..3_000));
    world.send("x", Drive::new().via(DETOUR));
    world.traffic(1, ROAD);
    assert_eq!(alerts(&mut world), ["x route.started detour"]);
}

#[test]
fn more_memory_lets_a_district_be_learned_again_and_only_then_judged() {
    let mut world = world_with_a_road_given_up(false);
    set_memory(&mut world, 64);
    world.send_many(4, &Drive::new().via(LONG_ROAD));
    assert_eq!(alerts(&mut world), [""; 0]);
    for _ in 0..3 {
        world.now_s += DAY_S;
        world.send_many(2, &Drive::new().via(LONG_ROAD));
        assert_eq!(alerts(&mut world), [""; 0]);
    }
    world.send("x", Drive::new().via(LONG_DETOUR));
    assert_eq!(alerts(&mut world), ["x route.started detour"]);
}

#[test]
fn the_districts_that_guarded_trucks_drive_in_are_the_last_to_go() {
    let mut world = world_with_a_road_given_up(true);
    world.send("x", Drive::new().via(LONG_DETOUR));
    assert_eq!(alerts(&mut world), ["x route.started detour"]);
}
