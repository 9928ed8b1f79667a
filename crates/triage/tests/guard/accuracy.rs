//! Fixes that state their accuracy, in and around a secure yard.

use convoy_core::Fix;
use convoy_triage::{Corridor, Entry, Local};

use super::stage::{Orders, Story, breaches, in_words, place};
use super::{forbidding, motorway, planned, securing};

/// A truck in a square yard, whose fixes from 300 s on lie where `drift` says, with that accuracy.
fn play(half_m: i32, every_s: usize, drift: impl Fn(i64) -> ([f64; 2], i64)) -> Vec<Entry> {
    let yard = ("yard", [-half_m, -half_m, half_m, half_m]);
    play_under(planned(&[yard], |it| it.secure_zones = vec!["yard".into()]), every_s, drift)
}

fn play_under(
    orders: Orders,
    every_s: usize,
    drift: impl Fn(i64) -> ([f64; 2], i64),
) -> Vec<Entry> {
    let story = Story::new(0, motorway(), orders);
    let row = |s: i64| {
        let (at, accuracy_m) = if s < 300 { ([0.0; 2], 5) } else { drift(s - 300) };
        let mut fix = Fix::new(1_000 * s, place(at.map(|m| m + (s % 7) as f64 / 10.0)));
        fix.state_accuracy(100 * accuracy_m);
        (fix, fix.time_ms)
    };
    let mut local = Local::new(&Default::default(), -1);
    local.fixes.add(b"v0", (0..700).step_by(every_s).map(row));
    (0..60).flat_map(|slice| story.take(&mut local, slice)).collect()
}

#[test]
fn a_drift_raises_an_exit_only_if_its_accuracy_does_not_reach_the_yard() {
    for (every_s, degrees) in
        [1, 10, 30].into_iter().flat_map(|it| (0..360).step_by(25).map(move |d| (it, d)))
    {
        let (north, east) = f64::from(degrees).to_radians().sin_cos();
        for (half_m, off_m, accuracy_m, owed) in [
            (50, 110.0, 150, ""),
            (50, 110.0, 6, "exit /exit"),
            (50, 170.0, 150, ""),
            (50, 240.0, 150, "exit /exit"),
            (8, 140.0, 190, ""),
            (400, 500.0, 150, ""),
        ] {
            let drift = |s| {
                if s < 70 { ([off_m * east, off_m * north], accuracy_m) } else { ([0.0; 2], 5) }
            };
            let found = in_words(&play(half_m, every_s, drift));
            assert_eq!(found, owed, "every {every_s} s, {off_m} m at {degrees} degrees");
        }
    }
}

#[test]
fn a_truck_that_drives_off_with_poor_fixes_is_raised_once_it_is_beyond_them() {
    for every_s in [1, 5, 10] {
        let [sharp, poor] = [5, 150].map(|accuracy_m| {
            let found = breaches(&play(50, every_s, |s| ([10.0 * s as f64, 0.0], accuracy_m)));
            assert_eq!(Vec::from_iter(found.iter().map(|it| &it.1[..])), ["exit"]);
            found[0].0
        });
        assert!((1..=2).contains(&(poor - sharp)), "every {every_s} s: {sharp} and {poor}");
    }
}

#[test]
fn an_exit_whose_fixes_state_an_accuracy_is_raised_though_its_plan_ends_in_the_same_slice() {
    let mut orders = securing("yard");
    orders.plan.as_mut().unwrap().span_ms.end = 309_500;
    let story = Story::new(0, motorway(), orders);
    let row = |s: i64| {
        let mut fix =
            Fix::new(1_000 * s, place([if s < 300 { 0.0 } else { 500.0 }, s as f64 / 9.0]));
        fix.state_accuracy(5_000);
        (fix, fix.time_ms)
    };
    let mut local = Local::new(&Default::default(), -1);
    local.fixes.add(b"v0", (0..500).map(row));
    let entries = Vec::from_iter((0..40).flat_map(|slice| story.take(&mut local, slice)));
    assert_eq!(in_words(&entries), "exit /exit");
}

/// Its fixes lie so far north for 70 s.
fn after_a_drift(orders: &Orders, every_s: usize, north_m: f64, accuracy_m: i64) -> String {
    let drift = |s| if s < 70 { ([0.0, north_m], accuracy_m) } else { ([0.0; 2], 5) };
    in_words(&play_under(orders.clone(), every_s, drift))
}

#[test]
fn a_drift_leaves_the_corridor_only_if_its_accuracy_reaches_neither_that_nor_a_stop_zone() {
    let along = |north_m| {
        let line = [[-900.0, north_m], [900.0, north_m]].map(place);
        planned(&[("customer", [-40, -40, 40, 40])], |it| {
            (it.corridor, it.stop_zones) =
                (Some(Corridor::new(&line, 200)), vec!["customer".into()]);
        })
    };
    for every_s in [1, 10, 30] {
        for (route_m, north_m, accuracy_m, owed) in [
            (0.0, 180.0, 150, ""),
            (0.0, 180.0, 6, "corridor /corridor"),
            (0.0, 280.0, 150, "corridor /corridor"),
            (-5_000.0, 150.0, 150, ""),
            (-5_000.0, 150.0, 50, "corridor /corridor"),
        ] {
            let found = after_a_drift(&along(route_m), every_s, north_m, accuracy_m);
            assert_eq!(found, owed, "every {every_s} s, {north_m} m, {accuracy_m} m");
        }
    }
}

/// A truck that is taken into a shed beside its place gives the same fixes.
#[test]
#[should_panic(expected = "N1072")]
fn open_n1072_a_drift_into_a_forbidden_zone_within_its_accuracy_is_no_entry() {
    assert_eq!(after_a_drift(&forbidding([-50, 60, 50, 160]), 10, 110.0, 150), "", "N1072");
}
