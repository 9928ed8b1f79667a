//! In a fleet that is too large for the model, guarded vehicles still teach it.

use convoy_core::{RouteInput, Settings};
use convoy_routes::local::{Replayer, Scorer};
use convoy_routes::{Census, Lesson};
use rand::prelude::*;

use crate::moves::random::random_moves;
use crate::run;
use crate::world::{DETOUR, Drive, ROAD, World};

/// What shards with a billion more vehicles would add to a slice's lesson.
fn rest_of_the_fleet() -> Lesson {
    Lesson::of_census(Census { vehicles: 1 << 30, ..Census::default() })
}

/// The alerts about a detour, after thirty usual trips by trucks that were named as guarded so long before.
fn alerts(named_before_h: Option<i64>) -> Vec<String> {
    let (settings, mut world) = (Settings::default(), World::new());
    let (first, mut scorer) = (world.now(), Scorer::new(settings, 3));
    world.traffic(30, ROAD);
    for ((name, _), hours) in world.tracks.iter().zip(named_before_h.iter().cycle()) {
        scorer.add_input(first - hours * 360, RouteInput::Guarded(name.as_str().into()));
    }
    world.send("x", Drive::new().via(DETOUR));
    let mut replayer = Replayer::new(settings, &mut scorer, |scorer, slice, fleets| {
        let (events, lesson) = scorer.score_only(slice, fleets);
        scorer.knowledge.learn(slice, &Lesson::merge([lesson, rest_of_the_fleet()]));
        events
    });
    let tracks = world.tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..]));
    let (batches, rng) = (Vec::from_iter(run::in_order(tracks)), &mut StdRng::seed_from_u64(1));
    let mut events = Vec::new();
    for some in batches.chunks(100) {
        events.extend(run::push_all(settings, some.to_vec(), &mut replayer));
        replayer.move_ranges(|map| random_moves(map, rng));
    }
    events.extend(replayer.finish());
    events.iter().map(|it| format!("{} {}", it.vehicle, it.reason)).collect()
}

#[test]
fn guarded_trucks_teach_their_road_for_a_day_wherever_their_shards_move() {
    assert_eq!(alerts(Some(1)), ["x detour", "x rejoined"]);
    assert_eq!([alerts(None), alerts(Some(25))], [[""; 0]; 2]);
}
