//! No input makes scoring slow or large, or an alert contradict itself.

use std::collections::BTreeMap;

use convoy_core::{Fix, Point, RouteInput, Settings};
use convoy_routes::local::Scorer;
use convoy_routes::{Knowledge, Lesson};

use crate::world::{DETOUR, Drive, ROAD, World};

/// Work that is quadratic in a view's fixes takes many minutes here, or overflows the stack.
#[test]
fn a_vehicle_that_zigzags_with_a_fix_every_millisecond_holds_up_no_other() {
    let mut world = World::with_history();
    world.interval_s = 0.001;
    let zigzag = Drive::new().via(&[[4e3, 0.0]]);
    let fixes = world.send("zigzag", zigzag);
    fixes.truncate(400_000);
    for (at, fix) in fixes.iter_mut().enumerate().skip(100_000) {
        fix.point.lat_e7 += if at % 2 == 0 { 0 } else { 8_000 };
    }
    world.interval_s = 5.0;
    world.traffic(3, ROAD);
    world.send("x", Drive::new().via(DETOUR));
    assert!(world.alerts().contains(&"x route.started detour".into()));
}

/// A trip of its own, far from all others.
fn add_rare_trip(lesson: &mut Lesson, number: i32) {
    let point = |step: i32| Point {
        lat_e7: number / 40 * 2_000_000 + step * 30_000,
        lon_e7: number % 40 * 200_000 + step / 2 % 2 * 30_000,
    };
    let trip = (0..50).map(|step| (i64::from(step) * 30_000, point(step))).collect();
    lesson.add_past_trip(&RouteInput::PastTrip(trip));
}

fn assert_knows_the_road(mut world: World, knowledge: Knowledge) {
    world.tracks.clear();
    world.scorer = Scorer::new(Settings::default(), 1);
    world.scorer.knowledge = knowledge;
    world.send("x", Drive::new().via(DETOUR));
    assert_eq!(world.alerts(), ["x route.started detour"]);
}

#[test]
fn a_model_that_is_given_less_room_keeps_its_busy_roads() {
    let mut world = World::with_history();
    world.events();
    let mut knowledge = world.scorer.knowledge.clone();
    let mut lesson = Lesson::default();
    (0..4_000).for_each(|number| add_rare_trip(&mut lesson, number));
    world.now_s += 3_600.0;
    knowledge.learn(world.now(), &lesson);
    assert!(knowledge.model().bytes() > 1 << 20);
    let knowledge: Knowledge =
        knowledge.with_settings(Settings { route_memory_mib: 1, ..Settings::default() });
    assert!(knowledge.model().bytes() <= 768 << 10);
    assert_knows_the_road(world, knowledge);
}

#[test]
fn a_full_model_stays_in_its_bound_as_it_learns_and_keeps_a_busy_district_whole() {
    let mut world = World::with_history();
    world.send("stray", Drive::new().via(&[[-4e3, 0.0]]));
    world.events();
    world.now_s += 3_600.0;
    let settings = Settings { route_memory_mib: 1, ..Settings::default() };
    let mut knowledge = world.scorer.knowledge.clone().with_settings(settings);
    let knows = |knowledge: &Knowledge, at| !knowledge.model().normal_paths(at).is_empty();
    let mut most_bytes = 0;
    for number in 0..4_000 {
        let mut lesson = Lesson::default();
        add_rare_trip(&mut lesson, number);
        knowledge.learn(world.now(), &lesson);
        world.now_s += 10.0;
        most_bytes = most_bytes.max(knowledge.model().bytes());
        assert!(number > 0 || knows(&knowledge, Point::default()));
        assert!(number > 0 || knowledge.model().districts_given_up() == 0);
    }
    assert!(knows(&knowledge, world.point([-2e3, 0.0])));
    let start_of =
        |number| Point { lat_e7: number / 40 * 2_000_000, lon_e7: number % 40 * 200_000 };
    assert!((0..4_000).filter(|&number| knows(&knowledge, start_of(number))).count() < 1_000);
    assert!((700 << 10..=768 << 10).contains(&most_bytes), "{most_bytes} bytes");
    assert!(knowledge.model().districts_given_up() > 0);

    let (mut copy, parts) = Knowledge::load_head(&knowledge.save_head()).unwrap();
    (0..parts).for_each(|part| copy.load_part(&knowledge.save_part(part)).unwrap());
    assert!(copy == knowledge);
    assert_eq!(copy.model().bytes(), knowledge.model().bytes());
    assert_knows_the_road(world, copy);
}

/// The file has 24 trips of a bus that waits at some of its stops.
#[test]
fn no_pace_alert_gives_a_time_within_its_own_usual_range() {
    let mut tracks = BTreeMap::<_, Vec<_>>::new();
    for row in include_str!("../inputs/pace-inside-range.csv").lines().skip(1) {
        let [vehicle, time, lat, lon] = row.split(',').collect::<Vec<_>>()[..] else { panic!() };
        let point = Point::from_degrees(lat.parse().unwrap(), lon.parse().unwrap());
        let fix = Fix::new(time.parse::<i64>().unwrap() * 1_000, point);
        tracks.entry(vehicle.to_owned()).or_default().push(fix);
    }
    let mut world = World::new();
    world.tracks = tracks.into_iter().collect();
    let events = world.events();
    assert!(world.scorer.knowledge.model().bytes() > 0);
    for (_, event) in events.iter().filter(|(_, event)| event.explanation.contains("usually")) {
        let numbers = event.explanation.split([' ', ',']).filter_map(|word| word.parse().ok());
        let [took, least, most, trips]: [f32; 4] = Vec::from_iter(numbers).try_into().unwrap();
        assert!(!(least..=most).contains(&took) && trips >= 4.0, "{}", event.explanation);
    }
}

/// So many trips between far places have shared the first 5 km of the depot's road.
fn world_on_a_trunk_road(trips: i32) -> World {
    let mut world = World::with_history();
    for number in 0..trips {
        let aside_m = |step: i32| 1e3 * f64::from(step - 100);
        let far = [[-20e3, aside_m(number % 200)], [40e3, aside_m(number / 200)]];
        let way = [far[0], [-1e3, 0.0], [1e3, 0.0], [3e3, 0.0], [5e3, 0.0], far[1]];
        let trip = (0..).step_by(167_000).zip(way.map(|spot| world.point(spot))).collect();
        world.scorer.add_input(0, RouteInput::PastTrip(trip));
    }
    world
}

/// A look's work follows the size of the company that it weighs, which its alert gives.
#[test]
fn a_look_reads_a_sample_of_a_trunk_roads_flows_and_still_finds_its_own() {
    let mut world = world_on_a_trunk_road(20_000);
    world.send("halt", Drive::new().via(&[[2e3, 0.0]]).wait(600.0).via(ROAD));
    world.send("detour", Drive::new().via(DETOUR));
    let mut events = world.events();
    events.retain(|(_, event)| {
        event.type_name().ends_with("started") && !event.vehicle.starts_with('t')
    });
    assert_eq!(events.len(), 2, "{events:?}");
    for (_, event) in events {
        assert_eq!(event.vehicle, event.reason);
        let trips = event.explanation.split(" trips").next().unwrap().rsplit(' ').next().unwrap();
        assert!(trips.parse::<u32>().unwrap() < 1_000, "{}", event.explanation);
    }
}
