//! Trouble that hits everyone. The first trucks into it cannot be told from odd ones.

use crate::world::{DETOUR, Drive, HEADWAY_S, ROAD, SPEED_MPS, World, alerts_of_x};

const TRUCKS: usize = 40;

/// How many alerts there are when every truck drives so, and after the road has cleared.
fn alerts_if_all(drive: &Drive, headway_s: f64) -> usize {
    let mut world = World::with_history();
    for _ in 0..TRUCKS {
        world.send_many(1, drive);
        world.now_s += headway_s - HEADWAY_S;
    }
    world.now_s += 900.0;
    world.traffic(15, ROAD);
    let alerts = world.alerts();
    println!("one truck in {headway_s} s: {alerts:?}");
    alerts.len()
}

fn assert_no_flood(drive: &Drive) {
    let alerts = [10.0, 60.0, 300.0].map(|headway_s| alerts_if_all(drive, headway_s));
    assert!(alerts.iter().all(|&count| count <= 3), "{alerts:?} of {TRUCKS} trucks");
}

#[test]
fn a_crawl() {
    assert_no_flood(&Drive::new().via(&[[3e3, 0.0]]).at_speed(2.0, &[[4.5e3, 0.0]]).via(ROAD));
}

#[test]
fn a_standstill() {
    assert_no_flood(&Drive::new().via(&[[3e3, 0.0]]).wait(700.0).via(ROAD));
}

#[test]
fn a_rush_hour() {
    assert_no_flood(&Drive::new().at_speed(0.55 * SPEED_MPS, ROAD));
}

#[test]
fn a_closure() {
    assert_no_flood(&Drive::new().via(DETOUR));
}

#[test]
fn trucks_that_stray_together_are_not_a_closure_while_others_get_through() {
    let mut world = World::with_history();
    for truck in 0..40 {
        if (20..23).contains(&truck) {
            world.send(&format!("x{truck}"), Drive::new().via(DETOUR));
        } else {
            world.traffic(1, ROAD);
        }
        world.now_s += 10.0 - HEADWAY_S;
    }
    let mut alerts = world.alerts();
    alerts.sort();
    assert_eq!(alerts, ["x20", "x21", "x22"].map(|name| format!("{name} route.started detour")));
}

#[test]
fn a_truck_that_stays_when_the_jam_clears_is_a_halt() {
    let mut world = World::with_history();
    let to_the_jam = Drive::new().via(&[[3e3, 0.0]]);
    for truck in 0..8 {
        world.send_many(1, &to_the_jam.clone().wait(500.0 - 10.0 * f64::from(truck)).via(ROAD));
        world.now_s += 10.0 - HEADWAY_S;
    }
    world.send("x", to_the_jam.wait(2_400.0).via(ROAD));
    world.now_s += 400.0;
    world.traffic(15, ROAD);
    assert_eq!(world.alerts(), ["x pace.started halt"]);
}

/// Six yards, each of which sends a truck down its own road every five minutes. After fifteen rounds
/// so many of the yards' trucks are slow, for so many rounds.
fn quiet_roads(slow_yards: u8, rounds: u8) -> World {
    let mut world = World::new();
    for round in 0..15 + rounds {
        for yard in 0..6 {
            let share = if round >= 15 && yard < slow_yards { 0.55 } else { 1.0 };
            let north_m = 800.0 * f64::from(yard);
            let drive = Drive::from([0.0, north_m]).at_speed(share * SPEED_MPS, &[[8e3, north_m]]);
            world.send_many(1, &drive);
            world.now_s += 50.0 - HEADWAY_S;
        }
    }
    world
}

#[test]
fn a_rush_hour_on_many_quiet_roads_of_a_district() {
    assert!(quiet_roads(6, 2).alerts().len() <= 3);
    assert_eq!(quiet_roads(1, 2).alerts().len(), 2, "slow trucks among others at their usual pace");
}

#[test]
fn a_rush_hour_hides_neither_a_halt_nor_a_truck_that_is_slower_still() {
    let mut world = quiet_roads(6, 14);
    world.now_s -= 3_000.0;
    let in_the_rush = |drive: Drive, east_m| drive.at_speed(0.55 * SPEED_MPS, &[[east_m, 0.0]]);
    world.send("crawls", Drive::new().at_speed(0.3 * SPEED_MPS, &[[8e3, 0.0]]));
    world.send("halts", in_the_rush(in_the_rush(Drive::new(), 5e3).wait(500.0), 8e3));
    let mut alerts = world.alerts();
    alerts.retain(|line| !line.starts_with('t'));
    assert_eq!(alerts, ["crawls pace.started slow", "halts pace.started halt"]);
}

/// The same way, from its end back to the depot.
fn homeward(way: &[[f64; 2]]) -> Drive {
    let back: Vec<_> = way.iter().rev().copied().chain([[0.0; 2]]).collect();
    Drive::from(back[0]).via(&back[1..])
}

/// The alerts of a truck that sets out so long after another took the detour.
fn alerts_after_a_detour(drive: Drive, later_s: f64) -> Vec<String> {
    let mut world = World::with_history();
    world.send_many(20, &homeward(ROAD));
    world.now_s += 1_200.0;
    world.send("first", Drive::new().via(DETOUR));
    world.now_s += later_s;
    world.send("x", drive);
    let mut alerts = world.alerts();
    assert_eq!(alerts.remove(0), "first route.started detour");
    alerts
}

#[test]
fn on_a_quiet_road_one_alert_stands_for_a_closure_in_both_directions() {
    for drive in [Drive::new().via(DETOUR), homeward(DETOUR)] {
        assert_eq!(alerts_after_a_detour(drive.clone(), 1_500.0), [""; 0]);
        assert_eq!(alerts_after_a_detour(drive, 4_000.0), ["x route.started detour"]);
    }
}

#[test]
fn a_hijacker_cannot_hide_behind_another_trucks_detour() {
    let follows = Drive::new().via(&DETOUR[..2]);
    let leaves = follows.clone().via(&[[3e3, -3e3], [5e3, -3e3]]).via(&DETOUR[3..]);
    assert_eq!(alerts_after_a_detour(leaves, 600.0), ["x route.started detour"]);
    let halts = follows.clone().wait(400.0).via(&DETOUR[2..]);
    assert_eq!(alerts_after_a_detour(halts, 600.0), ["x pace.started halt"]);
    let lingers = follows.via(&[DETOUR[2], DETOUR[1]].repeat(6)).via(&DETOUR[2..]);
    assert_eq!(alerts_after_a_detour(lingers, 600.0), ["x route.started detour"]);
}

/// The alerts when some trucks make one drive nose to tail, with nobody else on the road.
fn alerts_of_a_column(trucks: usize, drive: &Drive) -> Vec<String> {
    alerts_of_a_file(trucks, drive, 2.0)
}

fn alerts_of_a_file(trucks: usize, drive: &Drive, headway_s: f64) -> Vec<String> {
    let mut world = World::with_history();
    world.now_s += 1_200.0;
    for truck in 0..trucks {
        world.send(&format!("x{truck}"), drive.clone());
        world.now_s += headway_s - HEADWAY_S;
    }
    world.alerts()
}

#[test]
fn three_or_four_trucks_that_are_stopped_together_are_each_reported() {
    for way in [&[[4e3, 0.0]][..], &[[3e3, 0.0], [3e3, -4e3]]] {
        for trucks in [3, 4] {
            let alerts = alerts_of_a_column(trucks, &Drive::new().via(way).wait(900.0));
            let halts = alerts.iter().filter(|line| line.ends_with("halt"));
            assert_eq!(halts.count(), trucks, "{alerts:?}");
        }
    }
}

#[test]
fn a_halt_that_still_lasts_excuses_nobody() {
    for way in [&[[4e3, 0.0]][..], &[[3e3, 0.0], [3e3, -4e3], [6e3, -4e3]]] {
        for headway_s in [60.0, 150.0, 400.0] {
            let alerts = alerts_of_a_file(4, &Drive::new().via(way).wait(1_500.0), headway_s);
            let halts = alerts.iter().filter(|line| line.ends_with("halt"));
            assert_eq!(halts.count(), 4, "{headway_s} s apart: {alerts:?}");
        }
    }
}

#[test]
fn three_or_four_trucks_do_not_excuse_each_others_detour_or_pace_without_an_alert() {
    let crawl = Drive::new().via(&[[3e3, 0.0]]).at_speed(3.0, &[[5e3, 0.0]]).via(ROAD);
    for (drive, reason) in [(Drive::new().via(DETOUR), "detour"), (crawl, "slow")] {
        for trucks in [3, 4] {
            let alerts = alerts_of_a_column(trucks, &drive);
            assert!(alerts.iter().any(|line| line.ends_with(reason)), "{trucks} trucks: {reason}");
        }
    }
}

fn assert_each_is_reported(drive: &Drive, headway_s: f64) {
    let alerts = alerts_of_a_file(4, drive, headway_s);
    let is_reported = |truck| alerts.iter().any(|line| line.starts_with(&format!("x{truck} ")));
    assert!((0..4).all(is_reported), "a truck raises nothing: {alerts:?}");
}

#[test]
fn a_halted_truck_that_is_moved_a_little_excuses_nobody() {
    let to_a_field = Drive::new().via(&[[3e3, 0.0], [3e3, -4e3], [6e3, -4e3]]);
    assert_each_is_reported(
        &to_a_field.wait(330.0).at_speed(4.0, &[[6e3, -4.15e3]]).wait(1_380.0),
        300.0,
    );
}

#[test]
fn a_truck_that_has_stood_for_over_an_hour_excuses_nobody() {
    let to_a_field = Drive::new().via(&[[3e3, 0.0], [3e3, -4e3], [6e3, -4e3]]);
    assert_each_is_reported(&to_a_field.wait(9_000.0), 2_400.0);
}

#[test]
fn a_truck_whose_tracker_is_switched_off_excuses_no_halt_beside_it() {
    for way in [&[[4e3, 0.0]][..], &[[3e3, 0.0], [3e3, -4e3], [6e3, -4e3]]] {
        // Each of the others is switched off after its halt has been reported, or before.
        for (others, stood_s) in [(2, 360), (3, 360), (2, 150), (3, 150), (3, 15)] {
            let mut world = World::with_history();
            for truck in 0..others {
                world.now_s += 1_200.0;
                let fixes = world.send(&format!("off{truck}"), Drive::new().via(way));
                fixes.truncate(fixes.len() - (360 - stood_s) / 5);
            }
            world.now_s += 6.0 * 3_600.0;
            let alerts = alerts_of_x(world, Drive::new().via(way));
            assert!(
                alerts.contains(&"x pace.started halt".into()),
                "{others}, {stood_s} s: {way:?}"
            );
        }
    }
}

#[test]
fn a_new_yard_becomes_usual_once_two_trucks_have_left_it_or_four_have_stayed() {
    let way = [[3e3, 0.0], [3e3, -4e3], [6e3, -4e3]];
    let stays = Drive::new().via(&way).wait(4_000.0);
    let leaves = stays.clone().via(&[way[1], way[0], [0.0; 2]]);
    for (drive, halts) in [(stays, 4), (leaves, 2)] {
        let mut alerts = alerts_of_a_file(8, &drive, 7_200.0);
        alerts.retain(|line| line.ends_with("halt"));
        let expected = (0..halts).map(|truck| format!("x{truck} pace.started halt"));
        assert_eq!(alerts, Vec::from_iter(expected));
    }
}

#[test]
fn trucks_that_stay_in_a_new_yard_are_counted_whatever_their_origin() {
    let mut world = World::with_history();
    world.traffic(30, ROAD);
    for truck in 0..7 {
        world.now_s += 3_000.0;
        let calls = Drive::new().via(&[[4e3, 0.0], [4e3, -4e3]]).wait(400.0);
        world.send(&format!("x{truck}"), calls.via(&[[4e3, -8e3]]));
    }
    let alerts = world.alerts();
    assert!(!alerts.contains(&"x6 pace.started halt".into()), "{alerts:?}");
}
