//! Many trucks that sleep for minutes or days, and get their plan meanwhile.

use std::collections::BTreeMap;

use convoy_core::{Fix, Millis, Settings, Slice, SliceEvents, Vehicle};
use convoy_triage::{Conditions, Local, Rule};
use rand::prelude::*;

use super::stage::{Orders, Story, normal, place, way};
use super::{YARD, securing};

const TRUCKS: usize = 400;
const DAY_MS: Millis = 86_400_000;

/// Each truck reports in the yard or beside it, and sleeps through an instant. It wakes there or has been driven off.
fn record(random: &mut StdRng, asleep_ms: Millis) -> (Local, Vec<Vehicle>) {
    let (mut local, mut stolen) = (Local::new(&Settings::default(), -1), Vec::new());
    for number in 1..=TRUCKS {
        let truck = Vehicle::from(format!("t{number:04}"));
        let every_ms = 1_000 * *[1, 5, 10, 20, 30, 30].choose(random).unwrap();
        // As many sleep for seconds, minutes, hours and days.
        let slept_ms = (asleep_ms as f64 - 150e3).powf(random.random_range(0.4..1.0)) as Millis;
        let off_ms = asleep_ms - slept_ms;
        let on_ms = asleep_ms + random.random_range(10_000..200_000);
        let (is_in_yard, is_stolen) = (random.random_ratio(3, 4), random.random());
        let parked_m = if is_in_yard { random.random_range(-150.0..150.0) } else { 600.0 };
        let delay_ms = random.random_range(0..=45_000);
        let parked = (off_ms - 120_000..off_ms).step_by(every_ms);
        for time_ms in parked.chain((on_ms..on_ms + 100_000).step_by(every_ms)) {
            let has_left = is_stolen && time_ms >= on_ms;
            let east_m = if has_left { 700.0 + (time_ms - on_ms) as f64 / 100.0 } else { parked_m };
            let point = place([east_m, 0.0].map(|m| m + 3.0 * normal(random)));
            local.fixes.add(truck.as_bytes(), [(Fix::new(time_ms, point), time_ms + delay_ms)]);
        }
        stolen.extend((is_in_yard && is_stolen).then_some(truck));
    }
    (local, stolen)
}

/// Each truck's `exit`, by its slice and the time of its first fix outside, if the plan comes with a slice.
fn exits(mut local: Local, planned: Slice, last: Slice) -> BTreeMap<Vehicle, (Slice, Millis)> {
    let sharers = (1..=TRUCKS).map(|number| format!("t{number:04}").into()).collect();
    let story = Story::new(0, way(&[]), Orders::default())
        .then(10 * planned, Orders { sharers, ..securing("yard") });
    let mut exits = BTreeMap::new();
    for slice in 0..=last {
        let conditions = |_| Conditions::open(story.rules.clone());
        let events = SliceEvents { slice, ..SliceEvents::default() };
        for entry in local.reach(Settings::default(), conditions, &events).into_values().flatten() {
            let it = &entry.assessment;
            if entry.raised.is_some() && it.incident.subject.rule() == Some(Rule::Exit) {
                let exit = (it.slice, it.silence.unwrap().last_fix_ms);
                assert_eq!(exits.insert(it.incident.vehicle.clone(), exit), None);
            }
        }
    }
    exits
}

#[test]
fn a_plan_that_is_saved_during_a_sleep_raises_the_same_exit_as_one_saved_before_it() {
    for (seed, asleep_ms) in (0..).zip([600_000, 1_800_000, 4_000_000, 9_000_000]) {
        let record = || record(&mut StdRng::seed_from_u64(seed), asleep_ms);
        let (planned, stolen) = (asleep_ms / 10_000, record().1);
        let [before, during] = [0, planned].map(|it| exits(record().0, it, planned + 35));
        assert_eq!(during, before, "seed {seed}");
        assert_eq!(Vec::from_iter(during.into_keys()), stolen, "seed {seed}");
    }
}

#[test]
fn a_sleep_may_last_a_long_weekend() {
    let (local, stolen) = record(&mut StdRng::seed_from_u64(0), 4 * DAY_MS - 60_000);
    let planned = 4 * DAY_MS / 10_000 - 6;
    assert_eq!(Vec::from_iter(exits(local, planned, planned + 35).into_keys()), stolen);
}

/// How many trucks raise `exit` that sleep so far inside the yard's fence, get their plan, and are driven off.
fn exits_from_the_fence(inside_m: f64) -> usize {
    let mut random = StdRng::seed_from_u64(0);
    let mut local = Local::new(&Settings::default(), -1);
    for number in 1..=TRUCKS {
        let every_ms = 1_000 * *[1, 5, 10, 30].choose(&mut random).unwrap();
        for time_ms in (0..120_000).step_by(every_ms).chain((605_000..700_000).step_by(every_ms)) {
            let east_m = if time_ms < 120_000 { f64::from(YARD[2]) - inside_m } else { 900.0 };
            let point = place([east_m, 0.0].map(|m| m + 5.0 * normal(&mut random)));
            let truck = format!("t{number:04}");
            local.fixes.add(truck.as_bytes(), [(Fix::new(time_ms, point), time_ms)]);
        }
    }
    exits(local, 60, 75).len()
}

/// Each fix has an error of 5 m. So one in 18 lies outside, and both of a slow tracker's one time in 330.
#[test]
fn a_truck_that_sleeps_by_the_fence_is_in_its_yard_though_a_last_fix_lies_outside() {
    let raised = exits_from_the_fence(8.0);
    assert!(raised >= TRUCKS * 99 / 100, "{raised}");
    assert_eq!(exits_from_the_fence(-25.0), 0);
}

/// How many trucks raise `exit` whose trackers report so often from where `east_m` puts them, so many
/// fixes before their last; and that wake at `woke_m`. The plan comes before the sleep, and during it.
fn exits_after(every_s: Millis, east_m: impl Fn(Millis) -> f64, woke_m: f64) -> [usize; 2] {
    [0, 100].map(|planned| {
        let (mut random, mut local) =
            (StdRng::seed_from_u64(0), Local::new(&Settings::default(), -1));
        for number in 1..=10 {
            let off_ms = 300_000 + 1_000 * number;
            let before =
                (0..300 / every_s).rev().map(|n| (off_ms - 1_000 * every_s * n, east_m(n)));
            let after = (0..=120 / every_s).map(|n| (1_200_000 + 1_000 * every_s * n, woke_m));
            for (time_ms, east_m) in before.chain(after) {
                let point = place([east_m, 0.0].map(|m| m + 3.0 * normal(&mut random)));
                let truck = format!("t{number:04}");
                local.fixes.add(truck.as_bytes(), [(Fix::new(time_ms, point), time_ms)]);
            }
        }
        exits(local, planned, 140).len()
    })
}

#[test]
fn a_sleeper_is_in_its_yard_though_one_of_its_last_two_fixes_is_wild() {
    for (every_s, wild) in [1, 5, 30, 60].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let east_m = |n| if n == wild { 360.0 } else { 100.0 };
        assert_eq!(exits_after(every_s, east_m, 3_000.0), [10; 2], "{every_s} s, fix {wild}");
        assert_eq!(exits_after(every_s, east_m, 100.0), [0; 2], "{every_s} s, fix {wild}");
    }
}

#[test]
fn a_sleeper_is_in_its_yard_though_its_last_fix_is_further_off_than_it_could_have_got() {
    for (every_s, thrown_m) in [(5, 330.0), (10, 350.0), (10, 650.0), (15, 500.0), (15, 1_000.0)] {
        let east_m = |n| if n == 0 { 100.0 + thrown_m } else { 100.0 };
        assert_eq!(exits_after(every_s, east_m, 3_000.0), [10; 2], "{every_s} s, {thrown_m} m");
    }
}

#[test]
fn a_truck_that_drives_in_and_is_switched_off_at_once_is_in_its_yard() {
    for (every_s, inside) in [(1, 6), (5, 1), (5, 2), (30, 1), (60, 1)] {
        let step_m = 8.0 * every_s as f64;
        let east_m = |n| 195.0 + step_m * (n + 1 - inside) as f64;
        assert_eq!(exits_after(every_s, east_m, 3_000.0), [10; 2], "{every_s} s, {inside} inside");
    }
}

#[test]
fn a_wild_fix_in_the_yard_does_not_secure_a_truck_that_sleeps_outside() {
    for (every_s, wild) in [1, 5, 30, 60].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let east_m = |n| if n == wild { 100.0 } else { 360.0 };
        assert_eq!(exits_after(every_s, east_m, 360.0), [0; 2], "{every_s} s, fix {wild}");
        // Of a slow tracker, a last fix inside looks like an arrival, and a rest has only two.
        let [before, during] = exits_after(every_s, east_m, 3_000.0);
        assert!(before == 0 || (every_s >= 30 && wild == 0), "{every_s} s, fix {wild}");
        assert!(during == 0 || every_s >= 30, "{every_s} s, fix {wild}");
    }
}

#[test]
fn a_truck_that_had_driven_off_before_its_sleep_and_its_plan_raises_no_exit() {
    for (every_s, last_m) in [(5, 900.0), (10, 900.0), (15, 900.0), (30, 900.0), (60, 1_800.0)] {
        let east_m = |n| (last_m - 15.0 * (every_s * n) as f64).max(100.0);
        assert_eq!(exits_after(every_s, east_m, 3_000.0)[1], 0, "{every_s} s");
    }
}

/// N663. A truck that has driven off, and falls silent after one fix outside, gives the same.
#[test]
fn a_slow_trackers_last_fix_that_is_thrown_far_hides_no_theft() {
    for (every_s, thrown_m) in [(30, 350.0), (30, 700.0), (60, 800.0), (60, 1_900.0)] {
        let east_m = |n| if n == 0 { 100.0 + thrown_m } else { 100.0 };
        assert_eq!(exits_after(every_s, east_m, 5_000.0), [10; 2], "{every_s} s, {thrown_m} m");
    }
}

/// How many of the trucks raise `exit` that report so often, sleep, get their plan, and wake far away. `draw` gives
/// each one's place in metres, so many seconds before its last fix. The yard's four sides take turns.
fn exits_on_ways<Way: Fn(f64) -> [f64; 2]>(
    every_s: Millis,
    draw: impl Fn(&mut StdRng) -> Way,
) -> usize {
    let mut random = StdRng::seed_from_u64(every_s as u64);
    let mut local = Local::new(&Settings::default(), -1);
    for number in 1..=100 {
        let (way, off_ms) = (draw(&mut random), random.random_range(300_000..310_000));
        let before = (0..=180 / every_s).rev().map(|n| n * every_s);
        let before = before.map(|s| (off_ms - 1_000 * s, way(s as f64)));
        let after = (0..=120 / every_s).map(|n| (1_200_000 + 1_000 * every_s * n, [5e3, 0.0]));
        for (time_ms, place_m) in before.chain(after) {
            let turned_m = (0..number % 4).fold(place_m, |[east, north], _| [-north, east]);
            let point = place(turned_m.map(|m| m + 3.0 * normal(&mut random)));
            let truck = format!("t{number:04}");
            local.fixes.add(truck.as_bytes(), [(Fix::new(time_ms, point), time_ms)]);
        }
    }
    exits(local, 100, 140).len()
}

/// A rest has three fixes or more of trackers that report so often.
const QUICK_S: [Millis; 5] = [1, 2, 5, 10, 15];

#[test]
fn a_truck_that_falls_silent_just_after_driving_through_its_yard_raises_no_exit() {
    let through = |random: &mut StdRng| {
        let (last_m, mps) = (random.random_range(245.0..500.0), random.random_range(6.0..15.0));
        move |s: f64| [last_m - mps * s, 0.0]
    };
    assert_eq!(QUICK_S.map(|it| exits_on_ways(it, through)), [0; 5]);
}

#[test]
fn a_truck_that_falls_silent_just_after_driving_out_of_its_yard_raises_no_exit() {
    let out = |random: &mut StdRng| {
        let (parked_m, last_m): (f64, f64) =
            (random.random_range(-180.0..0.0), random.random_range(245.0..600.0));
        let (mps, pull_mps2): (f64, f64) =
            (random.random_range(6.0..14.0), random.random_range(0.5..1.2));
        let pull_s = mps / pull_mps2;
        let driven_s = (last_m - parked_m) / mps + pull_s / 2.0;
        move |s: f64| {
            let since_s = (driven_s - s).max(0.0);
            let pulled_s = since_s.min(pull_s);
            [parked_m + pull_mps2 * pulled_s * pulled_s / 2.0 + mps * (since_s - pulled_s), 0.0]
        }
    };
    assert_eq!(QUICK_S.map(|it| exits_on_ways(it, out)), [0; 5]);
}

/// A slower tracker leaves a truck the time to turn in.
#[test]
fn a_last_fix_that_is_thrown_into_the_yard_does_not_secure_a_truck_that_cannot_have_turned_in() {
    for (wild_s, mps) in [(0.0, 14.0), (1.0, 14.0), (2.0, 14.0), (0.0, 0.0)] {
        let passing = |random: &mut StdRng| {
            let (road_m, last_m) =
                (random.random_range(245.0..320.0), random.random_range(-99.0..99.0));
            let thrown_m = random.random_range(120.0..180.0);
            move |s: f64| [if s == wild_s { thrown_m } else { road_m }, last_m - mps * s]
        };
        assert_eq!([1, 2].map(|it| exits_on_ways(it, passing)), [0; 2], "{wild_s} s, {mps} m/s");
    }
}

#[test]
fn a_truck_that_turns_in_sharply_and_is_switched_off_at_once_is_in_its_yard() {
    let turning = |random: &mut StdRng| {
        // It brakes from 14 to 5 m/s in 4 s, and takes the corner at once.
        let (road_m, last_m) =
            (random.random_range(205.0..260.0), random.random_range(165.0..185.0));
        let turned_s = (road_m - last_m) / 5.0;
        move |s: f64| {
            let before_s = (s - turned_s).max(0.0);
            let braked_s = before_s.min(4.0);
            let back_m = (5.0 + 1.125 * braked_s) * braked_s + 14.0 * (before_s - braked_s);
            [last_m + 5.0 * s.min(turned_s), -back_m]
        }
    };
    assert_eq!([1, 2, 5, 10, 15, 30].map(|it| exits_on_ways(it, turning)), [100; 6]);
}

#[test]
fn a_parked_truck_is_in_its_yard_though_a_reflection_throws_all_its_last_fixes_out() {
    let parked = |random: &mut StdRng| {
        let parked_m = [random.random_range(100.0..170.0), 0.0];
        let thrown_m = [random.random_range(245.0..350.0), random.random_range(-99.0..99.0)];
        let thrown_s = random.random_range(0.0..7.0);
        move |s: f64| if s <= thrown_s { thrown_m } else { parked_m }
    };
    assert_eq!([1, 2, 5, 10, 15, 30].map(|it| exits_on_ways(it, parked)), [100; 6]);
}

/// N853. Its rest has only its last two fixes inside, and one from the road.
#[test]
fn a_truck_that_has_just_parked_is_in_its_yard_though_its_last_fix_is_thrown_out_of_reach() {
    let arriving = |random: &mut StdRng| {
        let (parked_s, thrown_m) =
            (random.random_range(15.0..25.0), random.random_range(150.0..280.0));
        move |s: f64| match s {
            0.0 => [170.0 + thrown_m, 0.0],
            _ => [170.0 + 6.0 * (s - parked_s).max(0.0), 0.0],
        }
    };
    assert_eq!([3, 4, 5, 6].map(|it| exits_on_ways(it, arriving)), [100; 4]);
}

/// N855. Ten seconds before its last fix it had hardly moved.
#[test]
fn a_truck_that_pulls_away_and_falls_silent_just_outside_seldom_raises_exit() {
    let pulling = |random: &mut StdRng| {
        let (parked_m, pulled_s): (f64, f64) =
            (random.random_range(150.0..180.0), random.random_range(15.0..17.0));
        move |s: f64| [parked_m + (pulled_s - s).max(0.0).powi(2) / 2.0, 0.0]
    };
    // A few have no fix that is a fix's error away from both ends of their last 10 s.
    let raised = [1, 2, 5].map(|it| exits_on_ways(it, pulling));
    assert!(raised.iter().sum::<usize>() <= 6, "{raised:?}");
}

/// N855. It was on the road 40 s before its last fix.
#[test]
fn a_truck_that_has_just_parked_is_in_its_yard_though_a_reflection_throws_some_fixes_out() {
    for thrown_s in [0.0..=2.0, 0.0..=5.0, 0.0..=7.0, 10.0..=10.0] {
        let arriving = |random: &mut StdRng| {
            let (parked_s, thrown_s) = (random.random_range(15.0..25.0), thrown_s.clone());
            let thrown_m = [random.random_range(320.0..420.0), random.random_range(-99.0..99.0)];
            move |s: f64| {
                let true_m = [170.0 + 6.0 * (s - parked_s).max(0.0), 0.0];
                if thrown_s.contains(&s) { thrown_m } else { true_m }
            }
        };
        assert_eq!([1, 2, 5].map(|it| exits_on_ways(it, arriving)), [100; 3], "{thrown_s:?}");
    }
}

/// The fixes of 12 and 10 s before its last point away from the yard.
#[test]
fn noise_gives_no_course_to_a_truck_that_rolls_in() {
    let rolling = |_: &mut StdRng| {
        |s: f64| match s {
            ..=8.0 => [168.0 + 2.0 * s, 20.0],
            ..=10.0 => [242.0, 0.0],
            _ => [222.0, 8.0 * s - 62.0],
        }
    };
    assert_eq!(exits_on_ways(2, rolling), 100);
}
