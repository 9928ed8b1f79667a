//! Faulty trackers on ordinary trips.

use convoy_core::{Fix, Point};

use crate::world::{Drive, ROAD, World};

/// Spoils an ordinary trip in each way given, at each report interval.
fn assert_quiet<T: Copy + std::fmt::Debug>(
    ways: &[T],
    spoil: impl Fn(T, &mut Vec<Fix>, [Point; 3]),
) {
    let mut world = World::with_history();
    let spots = [[4e3, 700.0], [5e3, 30e3], [0.0, -4_300e3]].map(|spot| world.point(spot));
    for interval_s in [1.0, 10.0, 30.0] {
        for &way in ways {
            world.interval_s = interval_s;
            spoil(way, world.send(&format!("{way:?}@{interval_s}"), Drive::new().via(ROAD)), spots);
            world.interval_s = 5.0;
            world.traffic(2, ROAD);
        }
    }
    assert_eq!(world.alerts(), [""; 0]);
}

#[test]
fn a_spike_raises_nothing() {
    let ways = [(0, 0), (2, 0), (0, 30), (1, 30), (2, 30), (0, 45), (2, 99)];
    assert_quiet(&ways, |(spot, percent), fixes, spots| {
        let at = fixes.len() * percent / 100;
        fixes[at].point = spots[spot];
    });
}

#[test]
fn alternating_with_a_stuck_position_raises_nothing() {
    let ways = [(0, 2), (1, 2), (2, 2), (0, 3), (1, 3)];
    assert_quiet(&ways, |(spot, every), fixes, spots| {
        let count = fixes.len();
        fixes[count / 5..count * 3 / 5]
            .iter_mut()
            .step_by(every)
            .for_each(|fix| fix.point = spots[spot]);
    });
}

/// Repeats the first fix from so long into a track.
fn freeze(fixes: &mut [Fix], after_s: i64, span_s: i64) {
    let from_ms = fixes[0].time_ms + after_s * 1_000;
    let frozen = *fixes.iter().find(|fix| fix.time_ms >= from_ms).unwrap();
    let during = |fix: &&mut Fix| (0..span_s * 1_000).contains(&(fix.time_ms - frozen.time_ms));
    fixes.iter_mut().filter(during).for_each(|fix| fix.point = frozen.point);
}

#[test]
fn a_position_that_sticks_raises_nothing_wherever_and_for_however_long() {
    let spans_s = [60, 120, 180, 240, 300, 420, 600, 2_000];
    let ways = [0, 80, 150, 350, 700, 900].map(|after_s| spans_s.map(|span_s| (after_s, span_s)));
    assert_quiet(ways.as_flattened(), |(after_s, span_s), fixes, _| freeze(fixes, after_s, span_s));
}

#[test]
fn a_position_that_sticks_at_speed_raises_nothing_from_a_tracker_never_seen_parked() {
    let mut world = World::with_history();
    for interval_s in [1.0, 5.0, 10.0] {
        world.interval_s = interval_s;
        let fixes = world.send(&format!("x{interval_s}"), Drive::new().via(ROAD));
        fixes.drain(..(90.0 / interval_s) as usize);
        freeze(fixes, 200, 500);
        world.traffic(3, ROAD);
    }
    assert_eq!(world.alerts(), [""; 0]);
}

#[test]
fn a_tracker_that_pins_its_position_when_standing_still_shows_a_halt() {
    // Seen pinned in the yard; seen to brake; seen to stand before it pins.
    for (name, pinned_after_s) in [("yard", 0), ("brakes", 0), ("stands", 180)] {
        let mut world = World::with_history();
        let drive = Drive::new().via(&[[2_400.0, 0.0]]).at_speed(3.0, &[[2_430.0, 0.0]]);
        let fixes = world.send(name, drive.wait(600.0).via(ROAD));
        freeze(fixes, 300 + pinned_after_s, 600 - pinned_after_s);
        match name {
            "yard" => freeze(fixes, 0, 90),
            "brakes" => drop(fixes.drain(..18)),
            _ => {}
        }
        assert_eq!(world.alerts(), [format!("{name} pace.started halt")]);
    }
}

#[test]
fn a_tracker_that_pins_is_stuck_if_it_shows_no_braking_and_reports_often_enough_to_show_it() {
    let mut world = World::with_history();
    for interval_s in [1.0, 5.0, 15.0, 30.0] {
        world.interval_s = interval_s;
        let fixes = world.send(&format!("x{interval_s}"), Drive::new().wait(300.0).via(ROAD));
        freeze(fixes, 0, 390);
        freeze(fixes, 600, 500);
        world.traffic(3, ROAD);
    }
    assert_eq!(world.alerts(), ["x30 pace.started halt"]);
}

#[test]
fn a_gap_raises_nothing() {
    assert_quiet(&[70_000, 200_000, 400_000], |span_ms, fixes, _| {
        // It starts just before the corner, so dead reckoning runs off the road.
        let from_ms = fixes[0].time_ms + 750_000;
        fixes.retain(|fix| !(from_ms..from_ms + span_ms).contains(&fix.time_ms));
    });
}

#[test]
fn sparse_reports_raise_nothing() {
    let mut world = World::with_history();
    for interval_s in [45.0, 60.0, 64.0, 90.0, 120.0, 300.0] {
        world.interval_s = interval_s;
        world.traffic(3, ROAD);
    }
    assert_eq!(world.alerts(), [""; 0]);
}

#[test]
fn a_position_that_stuck_in_the_yard_and_came_free_is_not_taken_for_pinned() {
    let mut world = World::with_history();
    let fixes = world.send("x", Drive::new().wait(400.0).via(ROAD));
    freeze(fixes, 60, 120);
    freeze(fixes, 700, 500);
    assert_eq!(world.alerts(), [""; 0]);
}

/// The alerts of a truck whose tracker is out for some seconds of its drive.
fn alerts_with_a_gap(drive: Drive, gap_s: std::ops::Range<i64>) -> Vec<String> {
    let mut world = World::with_history();
    let fixes = world.send("x", drive);
    let start_ms = fixes[0].time_ms;
    fixes.retain(|fix| !gap_s.contains(&((fix.time_ms - start_ms) / 1_000)));
    world.alerts()
}

#[test]
fn a_gap_at_the_turn_hides_neither_a_detour_nor_its_halt() {
    let away = Drive::new().via(&[[3e3, 0.0]]).at_speed(20.0, &[[3e3, -9e3]]);
    for gap_s in [280..400, 200..440, 330..570] {
        let alerts = alerts_with_a_gap(away.clone(), gap_s.clone());
        assert_eq!(alerts, ["x route.started detour", "x pace.started halt"], "{gap_s:?}");
    }
}

#[test]
fn a_gap_that_hides_the_call_at_a_customer_does_not_make_the_next_trip_a_detour() {
    let onward = Drive::new().via(ROAD).wait(130.0).via(&[[8e3, 9e3]]);
    let mut alerts = alerts_with_a_gap(onward, 960..1_190);
    alerts.retain(|line| line.contains("route."));
    assert_eq!(alerts, [""; 0]);
}

/// Some of the trucks stop just short of a move's length from where they were last looked at.
#[test]
fn a_halted_truck_whose_position_drifts_is_not_moving_again() {
    for east_m in (0..12).map(|step| 4e3 + 30.0 * f64::from(step)) {
        let mut world = World::new();
        world.traffic(15, ROAD);
        world.now_s += 1_200.0;
        let halts = Drive::new().via(&[[east_m, 0.0]]).wait(480.0);
        world.send("x", halts.at_speed(1.0, &[[east_m + 35.0, 0.0]]).wait(480.0).via(ROAD));
        let [(_, started), (_, ended)] = &world.events()[..] else { panic!("not one episode") };
        assert_eq!([&started.reason, &ended.reason], ["halt", "moving"]);
        assert!(started.place.distance_m(ended.place) > 60.0, "it still stood at {east_m} m");
    }
}
