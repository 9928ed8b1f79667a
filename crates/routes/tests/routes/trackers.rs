//! Whether a trip is reported depends neither on its tracker's rate, phase and delay, nor on its longitude.

use std::collections::BTreeSet;

use convoy_core::Point;
use rand::prelude::*;

use crate::world::{Drive, ROAD, SPEED_MPS, World, alerts_of_x};

/// A world with history, whose next truck has a tracker of any phase, and a delay of up to 45 s.
fn world_for(rng: &mut StdRng, interval_s: f64) -> World {
    let mut world = World::new();
    world.turn = rng.random_range(0.0..std::f64::consts::TAU);
    world.interval_s = *[10.0, 30.0].choose(rng).unwrap();
    world.traffic(30, ROAD);
    world.interval_s = interval_s;
    world.delay_ms = rng.random_range(0..45_000);
    world.now_s += rng.random_range(0.0..60.0);
    world
}

/// The seeds for which a trial has something to complain of.
fn complaints(seeds: u64, trial: impl Fn(&mut StdRng) -> Option<String>) -> Vec<String> {
    let of = |seed| Some(format!("seed {seed}: {}", trial(&mut StdRng::seed_from_u64(seed))?));
    (0..seeds).filter_map(of).collect()
}

#[test]
fn one_wild_fix_of_any_size_raises_nothing() {
    let found = complaints(600, |rng| {
        let interval_s = *[5.0, 15.0, 20.0, 30.0, 30.0, 30.0, 60.0].choose(rng).unwrap();
        let mut world = world_for(rng, interval_s);
        let (sin, cos) = rng.random_range(0.0..std::f64::consts::TAU).sin_cos();
        let size_m = rng.random_range(200.0..2_200.0);
        let (zero, off) = (world.zero, world.point([size_m * cos, size_m * sin]));
        let fixes = world.send("x", Drive::new().wait(300.0).via(ROAD));
        let at = rng.random_range(0..fixes.len());
        fixes[at].point.lat_e7 += off.lat_e7 - zero.lat_e7;
        fixes[at].point.lon_e7 += off.lon_e7 - zero.lon_e7;
        let (_, event) = world.events().into_iter().find(|(_, it)| it.vehicle == "x")?;
        let (at_s, delay_ms) = (at as f64 * interval_s, world.delay_ms);
        Some(format!(
            "every {interval_s} s, {delay_ms} ms late, {size_m:.0} m at {at_s} s: {}: {}",
            event.reason, event.explanation
        ))
    });
    assert!(found.is_empty(), "{found:#?}");
}

fn assert_reported(drive: &Drive, wanted: &[&str]) {
    let found = complaints(100, |rng| {
        let interval_s = *[1.0, 10.0, 30.0, 30.0, 45.0, 60.0].choose(rng).unwrap();
        let world = world_for(rng, interval_s);
        let (delay_ms, alerts) = (world.delay_ms, alerts_of_x(world, drive.clone()));
        let has_all = wanted.iter().all(|it| alerts.iter().any(|alert| alert.contains(it)));
        (!has_all).then(|| format!("every {interval_s} s, {delay_ms} ms late: {alerts:?}"))
    });
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn a_theft_is_reported_with_any_tracker() {
    assert_reported(&Drive::new().via(&[[3e3, 0.0], [3e3, -5e3]]).wait(240.0), &["detour", "halt"]);
}

fn u_turn() -> Drive {
    Drive::new().via(&[[7e3, 0.0], [2e3, 0.0]]).wait(240.0)
}

#[test]
fn a_u_turn_is_reported_with_any_tracker() {
    assert_reported(&u_turn(), &["route.started", "halt"]);
}

#[test]
fn speeding_is_reported_with_any_tracker() {
    assert_reported(&Drive::new().at_speed(24.0, ROAD), &["fast"]);
}

#[test]
fn a_u_turn_is_reported_wherever_the_180th_meridian_crosses_its_road() {
    for (turn, side) in [(0.0, 1.0), (std::f64::consts::PI, -1.0)] {
        for hundredths in 1..=10 {
            let mut world = World::new();
            let lon = side * (180.0 - f64::from(hundredths) / 100.0);
            (world.zero, world.turn) = (Point::from_degrees(48.0, lon), turn);
            world.traffic(30, ROAD);
            let alerts = alerts_of_x(world, u_turn());
            assert_eq!(alerts, ["x route.started switch", "x pace.started halt"], "from {lon}");
        }
    }
}

/// The phases in which a tracker at 60 s that is 45 s late gets no alert for a U-turn.
fn unjudged_phases(rejudge_slices: u32) -> Vec<i32> {
    let is_unjudged = |&phase_s: &i32| {
        let mut world = World::with_history();
        world.settings.rejudge_slices = rejudge_slices;
        (world.interval_s, world.delay_ms) = (60.0, 45_000);
        world.now_s += f64::from(phase_s);
        alerts_of_x(world, u_turn()).is_empty()
    };
    (0..30).step_by(5).filter(is_unjudged).collect()
}

#[test]
fn a_tracker_at_60_s_that_is_45_s_late_is_judged_in_any_phase() {
    for rejudge_slices in [0, 1, 2] {
        assert_eq!(unjudged_phases(rejudge_slices), [0; 0], "rejudge_slices is {rejudge_slices}");
    }
}

/// A way with a corner about every minute.
const BLOCKS: &[[f64; 2]] = &[
    [1_500.0, 0.0],
    [1_500.0, 700.0],
    [2_200.0, 700.0],
    [2_200.0, 1_500.0],
    [3e3, 1_500.0],
    [3e3, 600.0],
    [4e3, 600.0],
    [4e3, 2e3],
    [7e3, 2e3],
];

#[test]
fn four_in_five_speeders_in_a_town_are_reported_with_two_fixes_in_view() {
    let missed = complaints(30, |rng| {
        let mut world = World::new();
        world.send_many(20, &Drive::new().at_speed(18.0, BLOCKS));
        (world.interval_s, world.delay_ms) = (45.0, 30_000);
        world.now_s += rng.random_range(0.0..30.0);
        let drive = Drive::new().wait(rng.random_range(200.0..245.0)).at_speed(33.0, BLOCKS);
        let alerts = alerts_of_x(world, drive);
        (!alerts.iter().any(|it| it.contains("fast"))).then(|| format!("{alerts:?}"))
    });
    assert!(missed.len() <= 6, "{missed:#?}");
}

#[test]
fn a_fleet_at_60_s_learns_a_way_through_a_town_without_alerts() {
    let found = complaints(20, |rng| {
        let mut world = World::new();
        (world.interval_s, world.delay_ms) = (60.0, rng.random_range(0..30_000));
        for _ in 0..20 {
            let drive = Drive::new().wait(rng.random_range(200.0..260.0));
            world.send_many(1, &drive.at_speed(18.0, BLOCKS));
        }
        world.alerts().into_iter().find(|it| it.contains("detour"))
    });
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
fn a_theft_in_a_town_is_reported_with_a_sparse_tracker() {
    let found = complaints(30, |rng| {
        let mut world = World::new();
        world.interval_s = *[10.0, 60.0].choose(rng).unwrap();
        world.traffic(20, BLOCKS);
        world.interval_s = rng.random_range(40.0..60.0);
        world.delay_ms = rng.random_range(0..35_000);
        let alerts = alerts_of_x(world, Drive::new().via(&BLOCKS[..4]).via(&[[2_200.0, 6e3]]));
        (!alerts.iter().any(|it| it.contains("detour"))).then(|| format!("{alerts:?}"))
    });
    assert!(found.is_empty(), "{found:#?}");
}

/// How many of 40 honest trucks are `fast` on a way through a town, whose corners may have lights.
fn false_speeders(seed: u64, interval_s: f64, delay_ms: i64) -> usize {
    let (mut world, mut rng, mut spot) = (World::new(), StdRng::seed_from_u64(seed), [0.0; 2]);
    (world.interval_s, world.delay_ms) = (interval_s, delay_ms);
    let corners = Vec::from_iter((0..12).map(|leg| {
        let side = if leg % 2 == 1 && rng.random() { -1.0 } else { 1.0 };
        spot[leg % 2] += side * rng.random_range(300.0..1_300.0);
        spot
    }));
    for _ in 0..40 {
        let mps = SPEED_MPS * rng.random_range(0.9..1.1);
        let mut drive = Drive::new().wait(rng.random_range(200.0..260.0));
        for corner in &corners {
            drive = drive.at_speed(mps, &[*corner]);
            if rng.random_bool([0.0, 0.4][seed as usize % 2]) {
                drive = drive.wait(rng.random_range(5.0..45.0));
            }
        }
        world.now_s += rng.random_range(0.0..30.0);
        world.send_many(1, &drive);
    }
    let alerts = world.alerts().into_iter().filter(|it| it.contains("fast"));
    BTreeSet::from_iter(alerts).len()
}

#[test]
fn lateness_makes_no_honest_truck_fast() {
    for seed in 0..16 {
        assert_eq!([0, 45_000].map(|it| false_speeders(seed, 30.0, it)), [0; 2], "seed {seed}");
    }
}

#[test]
fn a_fix_a_minute_makes_as_many_honest_trucks_fast_as_stated() {
    let count = (0..16).map(|seed| false_speeders(seed, 60.0, 30_000)).sum();
    crate::quality::assert_as_stated(&[("sparse-trip-fast", count, 16 * 40)]);
}
