//! The model and the trips that release 0.3.0 saved in the middle of a story.

use convoy_routes::{Knowledge, Trips};

use crate::run;
use crate::world::{DETOUR, Drive, ROAD, World};

/// The files in `tests/inputs/0.3.0` are that release's state just before this slice of this story.
fn story() -> (World, i64) {
    let mut world = World::with_history();
    world.now_s += 1_800.0;
    world.send("reported", Drive::new().via(DETOUR));
    world.now_s += 240.0;
    world.send("strays", Drive::new().via(&[[6e3, 0.0], [6e3, -2e3], [8e3, -2e3]]).via(ROAD));
    world.send("usual", Drive::new().via(ROAD));
    let saved_at = world.now();
    world.now_s += 3_600.0;
    world.send("slow", Drive::new().at_speed(5.0, ROAD));
    (world, saved_at)
}

#[test]
fn the_model_the_trips_and_the_open_alerts_of_release_0_3_0_carry_on() {
    let (mut world, saved_at) = story();
    let (mut knowledge, parts) =
        Knowledge::load_head(include_bytes!("../inputs/0.3.0/head")).unwrap();
    assert_eq!(parts, 1);
    knowledge.load_part(include_bytes!("../inputs/0.3.0/part")).unwrap();
    let mut trips = Trips::load(include_bytes!("../inputs/0.3.0/trips")).unwrap();
    // A shard's log may also hold that release's outcomes, and this is the one for the slice.
    trips.advance(include_bytes!("../inputs/0.3.0/outcome"));

    let batches = run::in_order(world.tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..])));
    let events = run::replay(batches, &mut world.scorer, |scorer, slice, fleets| {
        if slice == saved_at {
            (scorer.knowledge, scorer.shards[0]) = (knowledge.clone(), trips.clone());
        }
        if slice > saved_at { scorer.score(slice, fleets) } else { Vec::new() }
    });
    let mut said =
        Vec::from_iter(events.iter().map(|(_, it)| format!("{} {}", it.vehicle, it.reason)));
    said.sort();
    assert_eq!(
        said,
        ["reported rejoined", "slow arrived", "slow slow", "strays detour", "strays rejoined"]
    );
    assert!(events.iter().all(|(_, it)| it.origin.unwrap().distance_m(world.zero) < 50.0));
}
