//! Fixes that state their accuracy, in and around a secure yard.

use convoy_core::Fix;
use convoy_triage::{Entry, Local};

use super::stage::{Story, breaches, in_words, place};
use super::{motorway, planned, securing};

/// A truck in a square yard, whose fixes from 300 s on lie where `drift` says, with that accuracy.
fn play(half_m: i32, every_s: usize, drift: impl Fn(i64) -> ([f64; 2], i64)) -> Vec<Entry> {
    let yard = ("yard", [-half_m, -half_m, half_m, half_m]);
    let story =
        Story::new(0, motorway(), planned(&[yard], |it| it.secure_zones = vec!["yard".into()]));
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
