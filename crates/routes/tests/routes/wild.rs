//! Valid input that no sane fleet would send. Every copy and every attempt would meet a panic again,
//! so one such vehicle or past trip would stop all alerts for good.

use std::collections::BTreeSet;

use convoy_core::geo::{LAT_E7_MAX, wrap_lon};
use convoy_core::{Fix, Millis, Point, RouteInput, Settings, TripEventType};
use convoy_routes::local::Scorer;
use rand::prelude::*;

use crate::run;

const START_MS: Millis = 1_780_300_800_000;
const VEHICLES: usize = 60;
const SPAN_MS: Millis = 90 * 60_000;

fn moved(from: Point, north_e7: i64, east_e7: i64) -> Point {
    let edge = i64::from(LAT_E7_MAX);
    Point {
        lat_e7: (i64::from(from.lat_e7) + north_e7).clamp(-edge, edge) as i32,
        lon_e7: wrap_lon(i64::from(from.lon_e7) + east_e7) as i32,
    }
}

fn near(rng: &mut StdRng, from: Point, reach_e7: i64) -> Point {
    moved(from, rng.random_range(-reach_e7..=reach_e7), rng.random_range(-reach_e7..=reach_e7))
}

fn towards(from: Point, to: Point, step_m: f64) -> Point {
    let share = (step_m / from.distance_m(to).max(1.0)).min(1.0);
    let part = |e7: i64| (e7 as f64 * share) as i64;
    let east_e7 = wrap_lon(i64::from(to.lon_e7) - i64::from(from.lon_e7));
    moved(from, part(i64::from(to.lat_e7) - i64::from(from.lat_e7)), part(east_e7))
}

/// A drive from place to place, on which something odd happens at so many of the fixes.
fn track(rng: &mut StdRng, places: &[Point], odds: f64) -> Vec<Fix> {
    let mut goal = rng.random_range(0..places.len());
    let (mut at, mut to, mut time_ms) = (places[goal], places[goal], START_MS);
    let (mut step_m, mut stays, mut noise_e7, mut fixes) = (150.0, 0, 100, Vec::new());
    while time_ms < START_MS + SPAN_MS {
        match rng.random_bool(odds).then(|| rng.random_range(0..8)) {
            Some(0) => stays = rng.random_range(0..60),
            Some(1) => time_ms += rng.random_range(0..400_000),
            Some(2) => at = [1_000, 100_000, 8_000_000].map(|e7| near(rng, at, e7))[goal % 3],
            Some(3) => to = near(rng, at, 200_000),
            Some(4) => to = *places.choose(rng).unwrap(),
            Some(5) => step_m = *[1.0, 30.0, 150.0, 400.0, 900.0].choose(rng).unwrap(),
            Some(6) => noise_e7 = *[0, 100, 30_000].choose(rng).unwrap(),
            Some(_) => time_ms -= 9_999,
            None => {}
        }
        if stays > 0 {
            stays -= 1;
        } else if at.distance_m(to) < 5.0 {
            goal = (goal + rng.random_range(1..=2)) % places.len();
            (to, stays, step_m) = (places[goal], rng.random_range(10..40), 150.0);
        } else {
            at = towards(at, to, step_m);
        }
        time_ms += 10_000;
        fixes.push(Fix::new(time_ms, near(rng, at, noise_e7)));
    }
    fixes
}

/// It may take no time or days, and come back on itself.
fn past_trip(rng: &mut StdRng, places: &[Point], is_odd: bool) -> RouteInput {
    let from = rng.random_range(0..places.len());
    let (mut at, mut to) = (places[from], places[(from + rng.random_range(1..=2)) % places.len()]);
    let (mut step_ms, mut step_m, mut points) = (10_000, 150.0, vec![(0, at)]);
    while at.distance_m(to) > 5.0 && points.len() < 1_000 {
        match (is_odd && rng.random_bool(0.1)).then(|| rng.random_range(0..5)) {
            Some(0) => step_ms = *[0, 1, 1_000, 600_000, 65_000_000].choose(rng).unwrap(),
            Some(1) => step_m = *[0.0, 70.0, 5_000.0, 90_000.0].choose(rng).unwrap(),
            Some(2) => to = *places.choose(rng).unwrap(),
            Some(3) => at = near(rng, at, 8_000_000),
            Some(_) => at = points.choose(rng).unwrap().1,
            None => at = towards(at, to, step_m),
        }
        points.push((points[points.len() - 1].0 + step_ms, at));
    }
    RouteInput::PastTrip(points)
}

/// Returns how many events there were.
fn survive(seed: u64) -> usize {
    let (rng, settings) = (&mut StdRng::seed_from_u64(seed), Settings::default());
    let (lat, lon) =
        [(52.0, 13.0), (84.99, 0.0), (0.0, 179.99), (-84.9, -180.0)][seed as usize % 4];
    let reach_e7 = *[100_000, 300_000, 2_000_000].choose(rng).unwrap();
    let places = [(); 4].map(|()| near(rng, Point::from_degrees(lat, lon), reach_e7));
    let odds = *[0.003, 0.03, 0.3].choose(rng).unwrap();
    let tracks = Vec::from_iter(
        (0..VEHICLES).map(|number| (format!("v{number}"), track(rng, &places, odds))),
    );
    let mut scorers = [1, 3].map(|shards| Scorer::new(settings, shards));
    let first = START_MS / settings.slice_ms;
    for number in 0..600 {
        let later = first + rng.random_range(0..SPAN_MS / settings.slice_ms);
        let (from, input) = match number % 3 {
            0 => (first, past_trip(rng, &places, false)),
            1 => (later, past_trip(rng, &places, true)),
            _ => {
                let vehicle = tracks.choose(rng).unwrap().0.as_str().into();
                let to = places.get(rng.random_range(0..=places.len())).copied();
                (later, RouteInput::Destination { vehicle, to })
            }
        };
        scorers.iter_mut().for_each(|scorer| scorer.add_input(from, input.clone()));
    }
    let [events, dealt] = scorers.each_mut().map(|scorer| {
        let fixes = run::in_order(tracks.iter().map(|(name, fixes)| (&name[..], &fixes[..])));
        run::replay(fixes, scorer, |scorer, slice, fleets| scorer.score(slice, fleets))
    });
    // A NaN anywhere in the model would also make the two unequal.
    assert!(events == dealt && scorers[0].knowledge == scorers[1].knowledge, "seed {seed}");

    let mut open = BTreeSet::new();
    for (_, event) in &events {
        use TripEventType::{PaceEnded, PaceStarted, RouteStarted};
        let is_pace = matches!(event.event_type, PaceStarted | PaceEnded);
        let episode = (&event.vehicle, is_pace, event.since);
        let starts = matches!(event.event_type, RouteStarted | PaceStarted);
        let is_in_turn = if starts { open.insert(episode) } else { open.remove(&episode) };
        assert!(is_in_turn, "seed {seed}: {event:?}");
    }
    assert!(open.is_empty(), "seed {seed}: {open:?}");
    events.len()
}

#[test]
fn wild_tracks_and_past_trips_stop_nothing_and_every_episode_ends_once() {
    assert!((0..8).map(survive).sum::<usize>() > 100);
}
