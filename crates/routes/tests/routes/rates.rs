//! How often route and pace alerts err on the generator's traffic.

use std::ops::Range;

use convoy_core::{Millis, Settings};
use convoy_routes::local::Scorer;
use convoy_traffic::{Planted, Preset, TrafficOptions, Trip, World};

use crate::{quality, run};

const HOUR_MS: Millis = 3_600_000;
const START_MS: Millis = 1_780_300_800_000;

/// When each alert began, and whose it is.
type Alerts = Vec<(Millis, String)>;

fn world() -> World {
    let options = TrafficOptions { preset: Preset::Routes, seed: 9_100, ..Default::default() };
    World::new(&options).unwrap()
}

/// Plays the first hours once for each of `shifts_ms`, that much later.
fn alerts(world: &World, hours: i64, shifts_ms: &[Millis]) -> Alerts {
    let shifted = shifts_ms.iter().flat_map(|&shift_ms| {
        world.stream(START_MS..START_MS + hours * HOUR_MS).map(move |mut reports| {
            for report in &mut reports {
                report.time_ms += shift_ms;
                report.received_ms += shift_ms;
            }
            reports
        })
    });
    let settings = Settings::default();
    let mut scorer = Scorer::new(settings, 1);
    let events = run::replay(run::batches(shifted), &mut scorer, |scorer, slice, fleets| {
        scorer.score(slice, fleets)
    });
    let starts = events.into_iter().filter(|(_, it)| it.type_name().ends_with("started"));
    starts.map(|(slice, it)| (settings.end_of(slice), it.vehicle.to_string())).collect()
}

/// Of the trips within a span: the odd ones that have no alert and all of those, and the normal ones that
/// have one and all of those.
fn errors(world: &World, span_ms: Range<Millis>, alerts: &Alerts) -> [[usize; 2]; 2] {
    let [mut missed, mut flagged] = [[0; 2]; 2];
    for planted in world.trips(START_MS..span_ms.end, true) {
        let Planted::Trip(Trip { vehicle, from_ms, until_ms, anomaly, .. }) = planted else {
            continue;
        };
        if from_ms < span_ms.start || until_ms >= span_ms.end {
            continue;
        }
        let is_own = |it: &(Millis, String)| it.1 == vehicle && (from_ms..until_ms).contains(&it.0);
        let counts = if anomaly.is_some() { &mut missed } else { &mut flagged };
        counts[0] += usize::from(alerts.iter().any(is_own) != anomaly.is_some());
        counts[1] += 1;
    }
    [missed, flagged]
}

#[test]
fn generated_trips_are_missed_or_flagged_as_often_as_stated() {
    let world = world();
    let alerts = alerts(&world, 8, &[0]);
    let [_, young] = errors(&world, START_MS..START_MS + 4 * HOUR_MS, &alerts);
    let [missed, flagged] = errors(&world, START_MS + 4 * HOUR_MS..START_MS + 8 * HOUR_MS, &alerts);
    quality::assert_as_stated(&[
        ("odd-trip-missed", missed[0], missed[1]),
        ("trip-flagged", flagged[0], flagged[1]),
        ("early-trip-flagged", young[0], young[1]),
    ]);
}

#[test]
fn trips_that_are_repeated_a_day_later_are_flagged_as_often_as_stated() {
    const DAY_MS: Millis = 24 * HOUR_MS;
    let world = world();
    let mut alerts = alerts(&world, 2, &[0, DAY_MS]);
    alerts.iter_mut().for_each(|(at_ms, _)| *at_ms -= DAY_MS);
    let [_, flagged] = errors(&world, START_MS..START_MS + 2 * HOUR_MS, &alerts);
    quality::assert_as_stated(&[("repeated-trip-flagged", flagged[0], flagged[1])]);
}
