//! Each rule for guarded loads, with trackers of any rate, phase, noise and delay.
//!
//! `GUARD_SEEDS` is how many trackers each story gets.

mod accuracy;
mod costs;
mod crowds;
mod edits;
mod erased;
#[path = "../../../../tests/quality.rs"]
mod quality;
mod rough_tracks;
mod silences;
mod sleepers;
mod stage;
mod thefts;
mod towns;
mod watches;

use convoy_core::Fix;
use convoy_core::evidence::Evidence;
use convoy_triage::{Corridor, Input, Local, Machine, Plan};
use stage::{Orders, Story, Way, in_words, off, place, way};

const YARD: [i32; 4] = [-200, -200, 200, 200];
const NEVER: i32 = 99_999;

fn watched() -> Orders {
    Orders { is_watched: true, ..Orders::default() }
}

fn planned(zones: &[(&'static str, [i32; 4])], fill: impl Fn(&mut Plan)) -> Orders {
    let mut plan = Plan { span_ms: 0..i64::MAX, ..Plan::default() };
    fill(&mut plan);
    Orders { plan: Some(plan), zones: zones.to_vec(), ..Orders::default() }
}

fn forbidding(edges: [i32; 4]) -> Orders {
    planned(&[("port", edges)], |it| it.forbidden_zones = vec!["port".into()])
}

fn securing(name: &'static str) -> Orders {
    planned(&[(name, YARD)], |it| it.secure_zones = vec![name.into()])
}

fn dark_after(s: i64) -> Orders {
    planned(&[], |it| it.dark_ms_max = Some(1_000 * s))
}

/// East at 80 km/h.
fn motorway() -> Way {
    way(&[(0, 0, 0), (2_000, 44_000, 0)])
}

/// It drives for five minutes, brakes, and stands at 6,900 m east.
fn halting() -> Way {
    way(&[(0, 0, 0), (300, 6_600, 0), (310, 6_780, 0), (320, 6_875, 0), (330, 6_900, 0)])
}

/// So many vans that stand beside that place, from one second to another.
fn vans(count: i32, from_s: i32, until_s: i32) -> impl Iterator<Item = Way> {
    (1..=count).map(move |it| {
        let x = 6_900 + 15 * it;
        way(&[(from_s - 400, x, 6_000), (from_s, x, 0), (until_s, x, 0), (until_s + 900, x, 9_000)])
    })
}

#[test]
fn crossing_a_forbidden_zone_is_an_entry_with_or_without_a_fix_inside() {
    for width_m in [50, 80, 150, 1_000] {
        let orders = forbidding([3_000, -300, 3_000 + width_m, 300]);
        Story::new(400, motorway(), orders).gives("entry /entry");
    }
}

#[test]
fn driving_past_or_round_a_forbidden_zone_is_none() {
    Story::new(400, motorway(), forbidding([1_000, 15, 6_000, 900])).gives("");
    for s in [120, 150, 250, 400] {
        let corner = way(&[(0, 0, 0), (s, 2_000, 0), (2 * s, 2_000, 2_000)]);
        Story::new(2 * i64::from(s), corner, forbidding([500, 15, 1_985, 1_500])).gives("");
    }
}

#[test]
fn one_wild_fix_breaks_no_rule() {
    let orders = planned(&[("port", [2_000, 100, 9_000, 900]), ("yard", YARD)], |it| {
        it.corridor = Some(Corridor::new(&[[0.0, 0.0], [44_000.0, 0.0]].map(place), 400));
        it.forbidden_zones = vec!["port".into()];
    });
    let mut parked = orders.clone();
    parked.plan.as_mut().unwrap().secure_zones = vec!["yard".into()];
    for north_m in [300.0, 1_500.0, 2_300.0, 3_900.0, 90_000.0] {
        let wild = Some([3_000.0, north_m]);
        Story { wild, ..Story::new(300, motorway(), orders.clone()) }.gives("");
        Story { wild, ..Story::new(300, way(&[(0, 0, 0)]), parked.clone()) }.gives("");
    }
}

#[test]
fn a_forbidden_zone_within_a_zone_of_risk_has_its_own_alert() {
    let mut orders = forbidding([5_000, -300, 5_600, 300]);
    orders.zones.insert(0, ("district", [2_000, -3_000, 12_000, 3_000]));
    orders.weights.risk_zones.insert("district".into());
    Story::new(750, motorway(), orders).gives("entry entry /entry /entry");
}

#[test]
fn another_secure_zone_in_the_same_place_takes_over_from_the_first() {
    let leaving = || way(&[(100, 0, 0), (1_100, 20_000, 0)]);
    for renamed_s in [120, 160, 170, 400] {
        Story::new(600, leaving(), securing("yard"))
            .then(renamed_s, securing("depot"))
            .gives("exit");
    }
}

/// N852.
#[test]
fn a_part_of_the_yard_takes_over_only_if_the_truck_last_stood_there() {
    let zones = [("yard", YARD), ("west", [-200, -200, 0, 200]), ("east", [0, -200, 200, 200])];
    let securing = |name: &str| planned(&zones, |it| it.secure_zones = vec![name.into()]);
    let shunted = [(100, -120, 0), (160, 120, 0), (400, 120, 0)];
    Story::new(600, way(&shunted), securing("yard")).then(300, securing("west")).gives("");
    let stolen = || way(&[&shunted[..], &[(1_400, 20_000, 0)]].concat());
    for changed_s in [300, 410, 420, 500] {
        Story::new(700, stolen(), securing("yard")).then(changed_s, securing("east")).gives("exit");
    }
}

/// A story in a yard of two halves, whose plan comes to name only one.
fn narrowed(truck: Way, changed_s: i64, half: &str) -> Story {
    let zones = [
        ("yard", [-300, -200, 300, 200]),
        ("west", [-300, -200, 0, 200]),
        ("east", [0, -200, 300, 200]),
    ];
    let securing = |name: &str| planned(&zones, |it| it.secure_zones = vec![name.into()]);
    Story::new(1_200, truck, securing("yard")).then(changed_s, securing(half))
}

/// N911.
#[test]
fn a_part_of_the_yard_does_not_take_over_a_truck_that_sleeps_in_another() {
    let shunted = [(100, -100, 0), (170, 250, 0), (900, 250, 0)];
    let leaving = || way(&[&shunted[..], &[(1_900, 20_000, 0)]].concat());
    for (changed_s, woke_s) in [(240, 700), (600, 700), (240, 865)] {
        narrowed(off(172, woke_s, way(&shunted)), changed_s, "west").gives("");
        narrowed(off(172, woke_s, leaving()), changed_s, "west").gives("");
        narrowed(off(172, woke_s, way(&shunted)), changed_s, "east").gives("");
        narrowed(off(172, woke_s, leaving()), changed_s, "east").gives("exit");
    }
}

/// One is shunted, sleeps, and leaves under its new plan. The other is jammed as it is driven out under its old one.
#[test]
fn a_part_of_the_yard_takes_over_a_truck_that_vanishes_on_the_move_and_wakes_outside() {
    let truck = |mark| {
        let marks = [(100, -200, 0), (150, 200, 0), mark, (900, 5_000, 0)];
        narrowed(off(150, 900, way(&marks)), 240, "west")
    };
    let [shunted, stolen] = [(600, 200, 0), (750, 5_000, 0)].map(truck);
    for second in (0..1_260).map(f64::from) {
        assert_eq!(shunted.ways[0](second), stolen.ways[0](second));
    }
    stolen.gives("exit");
}

/// N911.
#[test]
fn a_part_of_the_yard_does_not_take_over_a_truck_that_drives_about_in_another() {
    let corners = [(60, -100), (260, -100), (260, 100), (60, 100)].into_iter().cycle();
    let laps = (0..16).zip(corners).map(|(leg, (east, north))| (140 + 40 * leg, east, north));
    let marks = Vec::from_iter([(100, -100, 0)].into_iter().chain(laps));
    let leaving = [&marks[..], &[(1_000, 60, 100), (2_000, 20_000, 100)]].concat();
    for changed_s in [220, 400] {
        narrowed(way(&marks), changed_s, "west").gives("");
        narrowed(way(&leaving), changed_s, "west").gives("");
    }
}

/// Until it is out of the yard, its fixes are those of a truck that is shunted.
#[test]
fn a_part_of_the_yard_takes_over_a_truck_that_is_on_its_way_out_through_another() {
    let stolen = || way(&[(100, -200, 0), (175, 400, 0), (1_175, 20_000, 0)]);
    for changed_s in [90, 120, 135, 150, 165, 180, 230, 400] {
        narrowed(stolen(), changed_s, "west").gives("exit");
    }
    let held_up = way(&[(100, -200, 0), (160, 280, 0), (220, 280, 0), (1_220, 20_000, 0)]);
    narrowed(held_up, 150, "west").gives("exit");
}

#[test]
fn a_truck_that_gets_its_plan_while_it_sleeps_may_not_leave() {
    for (before, planned_s) in [Orders::default(), watched()]
        .into_iter()
        .flat_map(|it| [150, 180, 300, 630].map(|s| (it.clone(), s)))
    {
        let stolen = off(100, 640, way(&[(600, 0, 0), (1_600, 10_000, 0)]));
        let before = Orders { zones: vec![("yard", YARD)], ..before };
        Story::new(800, stolen, before).then(planned_s, securing("yard")).gives("exit");
    }
}

#[test]
fn a_detour_leaves_the_corridor_and_comes_back() {
    let line = [[0.0, 0.0], [44_000.0, 0.0]].map(place);
    let orders = planned(&[], |it| it.corridor = Some(Corridor::new(&line, 400)));
    let detour = [(0, 0, 0), (100, 2_000, 0), (160, 2_000, 700), (220, 2_500, 0), (900, 9_000, 0)];
    Story::new(400, way(&detour), orders).gives("corridor /corridor");
}

#[test]
fn the_corridors_of_the_service_and_of_a_tenant_each_have_their_alert() {
    let along = |north_m| {
        let line = [[0.0, north_m], [44_000.0, north_m]].map(place);
        planned(&[], |it| it.corridor = Some(Corridor::new(&line, 400)))
    };
    let detour = [(0, 0, 0), (100, 2_000, 0), (160, 2_000, 700), (220, 2_500, 0), (900, 9_000, 0)];
    for (of_service, of_tenant, owed) in [
        (0.0, -9_000.0, "corridor corridor /corridor"),
        (-9_000.0, 0.0, "corridor corridor /corridor"),
        (0.0, 0.0, "corridor /corridor"),
    ] {
        let orders = Orders { tenants_plan: along(of_tenant).plan, ..along(of_service) };
        Story::new(400, way(&detour), orders).gives(owed);
    }
    let both = Orders { tenants_plan: along(900.0).plan, ..along(900.0) };
    Story::new(400, motorway(), both).then(200, along(900.0)).gives("corridor");
}

#[test]
fn a_lonely_stop_is_raised_unless_the_truck_has_never_driven() {
    Story::new(1_400, halting(), watched()).gives("stop");
    let parked = Story::new(1_100, way(&[(0, 0, 0)]), watched());
    Story { wild: Some([900.0, 0.0]), ..parked }.gives("");
}

#[test]
fn only_those_that_stood_there_first_are_company() {
    let stop = |vans| Story::new(1_500, halting(), watched()).with(vans);
    let dark = |vans| Story::new(900, off(500, NEVER, halting()), watched()).with(vans);
    for (count, from_s) in [(3, 330), (3, 390)] {
        stop(vans(count, from_s, NEVER)).gives("stop");
        dark(vans(count, from_s, NEVER)).gives("dark");
    }
    Story { length_s: 2_250, ..stop(vans(8, 345, NEVER)) }.gives("stop");
    Story { length_s: 2_250, ..stop(vans(16, 345, NEVER)) }.gives("stop");
    let one_by_one = [100, 500, 800].into_iter().flat_map(|it| vans(1, it, NEVER));
    Story::new(1_400, halting(), watched()).with(one_by_one).gives("stop");
    stop(vans(3, 360, 1_100)).gives("stop");
    stop(vans(3, 200, NEVER)).gives("");
    dark(vans(3, 200, NEVER)).gives("");
}

#[test]
fn each_blackout_over_the_limit_is_raised_and_ends() {
    let twice = off(100, 350, off(950, NEVER, motorway()));
    Story::new(1_200, twice, dark_after(120)).gives("dark /dark dark");
    Story::new(400, off(100, 221, motorway()), dark_after(120)).gives("dark /dark");
    Story::new(400, off(100, 161, motorway()), dark_after(60)).gives("dark /dark");
    Story::new(400, off(100, 159, motorway()), dark_after(120)).gives("");
}

#[test]
fn the_time_in_which_the_cluster_is_down_is_no_blackout() {
    for outage_s in [100..170, 103..232, 109..601] {
        let story = Story { outage_s, ..Story::new(900, motorway(), dark_after(70)) };
        assert_eq!(story.shares(""), [1.0; 2]);
        let story = Story { ways: vec![off(100, NEVER, motorway())], ..story };
        assert_eq!(story.shares("dark"), [1.0; 2]);
    }
}

#[test]
fn the_time_in_which_the_cluster_is_down_makes_no_stop_of_a_short_halt() {
    let halt = way(&[(0, 0, 0), (100, 1_500, 0), (200, 1_500, 0), (900, 12_000, 0)]);
    let orders = planned(&[], |it| it.stop_ms_max = Some(200_000));
    assert_eq!(Story { outage_s: 190..600, ..Story::new(800, halt, orders) }.shares(""), [1.0; 2]);
}

#[test]
fn the_stop_of_a_truck_that_is_already_silent_counts_from_the_start_of_its_guard() {
    let orders =
        planned(&[("depot", [6_000, -500, 7_500, 500])], |it| it.stop_ms_max = Some(300_000));
    for (length_s, owed) in [(1_290, ""), (1_320, "stop")] {
        let story = Story::new(length_s, off(400, NEVER, halting()), Orders::default());
        story.then(1_000, orders.clone()).gives(owed);
    }
}

#[test]
fn a_silence_stands_in_for_dark_only_without_a_limit() {
    let both = Orders { is_watched: true, ..dark_after(120) };
    Story::new(400, off(100, NEVER, motorway()), both).gives("dark");
    for until_s in [380, 420, 700] {
        Story::new(900, off(100, until_s, motorway()), watched()).gives("");
    }
}

#[test]
fn a_stop_and_a_blackout_end_with_the_limit_that_raised_them() {
    let customer = [("customer", [6_000, -500, 7_500, 500])];
    for (zones, count) in [(&customer[..], 0), (&[], 3)] {
        let limits = |s: i64| Orders {
            is_watched: true,
            ..planned(zones, |it| [it.stop_ms_max, it.dark_ms_max] = [Some(1_000 * s); 2])
        };
        for later in [limits(86_400), Orders { plan: None, ..limits(0) }] {
            let story = |truck| {
                let story = Story::new(1_500, truck, limits(200)).with(vans(count, 200, NEVER));
                story.then(1_400, later.clone())
            };
            story(halting()).gives("stop /stop");
            let dark = story(off(450, NEVER, halting()));
            dark.gives("stop dark /stop /dark");
            let end = dark.play(0, false).pop().unwrap().assessment.silence.unwrap().ended;
            assert_eq!(end.unwrap().1.words(), "it may now be dark there for that long");
        }
    }
}

#[test]
fn a_lasting_leap_over_the_limit_is_raised() {
    let leaping = Box::new(|s| Some([20.0 * s, if s > 100.0 { 4_300.0 } else { 0.0 }]));
    Story::new(400, leaping, watched()).gives("leap /leap");
}

#[test]
fn a_tracker_that_freezes_at_speed_is_told_from_one_that_repeats_where_it_has_parked() {
    let pinned = |way, pinned| Story { pinned: Some(pinned), ..Story::new(600, way, watched()) };
    pinned(motorway(), (300.0, true)).gives("frozen");
    for (parked_s, has_speed) in [(331.0, false), (331.0, true), (400.0, false)] {
        pinned(halting(), (parked_s, has_speed)).gives("");
    }
    // It repeats the last fix that it had, and gives no speed.
    for every_s in [1, 2, 5, 10, 15, 20, 30] {
        let story = Story::new(600, off(0, NEVER, motorway()), watched());
        let fix = |s: i64| Fix::new(1_000 * s, place([22.0 * s.min(300) as f64, 0.0]));
        let mut local = story.record(0, false);
        local.fixes.add(b"v0", (0..700).step_by(every_s).map(|s| (fix(s), 1_000 * s + 44_000)));
        let entries = Vec::from_iter((0..60).flat_map(|it| story.take(&mut local, it)));
        assert_eq!(in_words(&entries), "frozen", "every {every_s} s");
    }
}

#[test]
fn a_truck_that_has_slept_for_hours_before_its_plan_may_not_leave() {
    for (last_s, plan_s) in [(100, 4_000), (3_603, 8_000), (3_625, 20_000)] {
        for (seed, (from_m, to_m, owed)) in (0..8).flat_map(|seed| {
            [(0, 10_000, "exit"), (0, 0, ""), (900, 10_000, "")].map(|it| (seed, it))
        }) {
            let way = way(&[(plan_s + 600, from_m, 0), (plan_s + 1_600, to_m, 0)]);
            let story = Story::new(
                i64::from(plan_s) + 800,
                off(last_s, plan_s + 640, way),
                Orders::default(),
            );
            let found = story.then(plan_s.into(), securing("yard")).play(seed, seed % 2 == 1);
            assert_eq!(in_words(&found), owed, "{last_s} s, seed {seed}");
        }
    }
}

/// It sleeps in the yard from 100 s on, which is secured at 9,000 s, and wakes outside.
fn stolen_asleep(from_8_000_s: Orders) -> Story {
    let stolen = off(100, 9_640, way(&[(9_600, 0, 0), (10_600, 10_000, 0)]));
    let story = Story::new(9_800, stolen, Orders::default());
    story.then(8_000, from_8_000_s).then(9_000, securing("yard"))
}

#[test]
fn the_secure_zone_of_a_tenants_tag_is_guarded_after_the_services_own() {
    let mill = ("mill", [3_800, -200, 4_200, 200]);
    let mut orders = securing("yard");
    orders.declared_plan = planned(&[], |it| it.secure_zones = vec!["mill".into()]).plan;
    orders.zones.insert(0, mill);
    let marks = [(100, 0, 0), (300, 4_000, 0), (420, 4_000, 0), (920, 14_000, 0)];
    Story::new(640, way(&marks), orders).gives("exit exit");
}

fn securing_another_yard() -> Orders {
    planned(&[("port", [-900, 0, -800, 90])], |it| it.secure_zones = vec!["port".into()])
}

#[test]
fn a_sleeper_may_not_leave_whatever_guarded_it_before() {
    for seed in 0..6 {
        let play = |before| in_words(&stolen_asleep(before).play(seed, seed % 2 == 1));
        assert_eq!([watched(), securing_another_yard()].map(play), ["exit"; 2], "seed {seed}");
    }
}

fn stolen_asleep_with(before: Orders, seed: u64, add: impl Fn(&mut Local)) -> String {
    let story = stolen_asleep(before);
    let mut local = story.record(seed, true);
    add(&mut local);
    in_words(&Vec::from_iter((0..980).flat_map(|it| story.take(&mut local, it))))
}

#[test]
fn a_lone_fix_long_before_a_sleepers_plan_raises_nothing_else() {
    for (seed, (east_m, owed)) in
        (0..6).flat_map(|seed| [(0.0, "exit"), (3_000.0, "")].map(|it| (seed, it)))
    {
        let fix = Fix::new(4_000_000, place([east_m, 0.0]));
        let add = |it: &mut Local| it.fixes.add(b"v0", [(fix, fix.time_ms)]);
        assert_eq!(stolen_asleep_with(Orders::default(), seed, add), owed, "seed {seed}");
    }
}

#[test]
fn a_sleepers_lone_fix_counts_with_those_before_it() {
    let mut wrong = Vec::new();
    for (case, before) in [Orders::default(), watched(), securing_another_yard()].iter().enumerate()
    {
        for at_s in [4_000, 4_500, 5_500, 7_000, 7_950, 8_010, 8_500, 8_930] {
            for (seed, (east_m, owed)) in (0..6).zip([(0.0, 1), (3_000.0, 0)].into_iter().cycle()) {
                let fix = Fix::new(1_000 * at_s, place([east_m, 0.0]));
                let add = |it: &mut Local| it.fixes.add(b"v0", [(fix, fix.time_ms)]);
                let found = stolen_asleep_with(before.clone(), seed, add);
                // One that is heard while it is guarded, or shortly before, goes dark too.
                if found.replace("/dark", "").replace("dark", "").trim() != "exit".repeat(owed) {
                    wrong.push(format!("case {case}, at {at_s} s, seed {seed}: {found}"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// N984.
#[test]
fn a_truck_that_left_before_its_plan_stays_free_when_its_shard_forgets_the_late_position() {
    let story = stolen_asleep(watched());
    for seed in 0..6 {
        let mut local = story.record(seed, true);
        local.fixes.add_kept(b"v0", Fix::new(700_000, place([0.0, 20_000.0])), 900_000);
        let mut entries = Vec::from_iter((0..930).flat_map(|it| story.take(&mut local, it)));
        local.fixes = story.record(seed, true).fixes;
        entries.extend((930..980).flat_map(|it| story.take(&mut local, it)));
        assert!(!in_words(&entries).contains("exit"), "seed {seed}");
    }
}

/// N663. A tracker that wakes for one fix has just had a cold start.
#[test]
fn one_position_near_the_yard_frees_a_sleeper_only_if_it_wakes_there() {
    let fix = Fix::new(700_000, place([0.0, 900.0]));
    for (seed, (north_m, owed)) in
        (0..6).flat_map(|it| [(900, false), (-900, true)].map(|end| (it, end)))
    {
        let marks = [(100, 0, 0), (600, 0, north_m), (9_700, 0, north_m), (9_900, 3_000, north_m)];
        let story = Story { ways: vec![off(100, 9_640, way(&marks))], ..stolen_asleep(watched()) };
        for is_late in [false, true] {
            let mut local = story.record(seed, false);
            match is_late {
                true => local.fixes.add_kept(b"v0", fix, 900_000),
                false => local.fixes.add(b"v0", [(fix, fix.time_ms)]),
            }
            let entries = Vec::from_iter((0..990).flat_map(|it| story.take(&mut local, it)));
            assert_eq!(in_words(&entries).contains("exit"), owed, "seed {seed}, late: {is_late}");
        }
    }
}

#[test]
fn a_sleeper_may_not_leave_just_after_it_gets_its_plan() {
    let play = |after_s: i32| {
        let off_s = 43_200 + after_s;
        let stolen = off(100, off_s + 40, way(&[(off_s, 0, 0), (off_s + 1_000, 10_000, 0)]));
        let story = Story::new(44_000, stolen, Orders::default());
        in_words(&story.then(43_200, securing("yard")).play(0, false))
    };
    assert_eq!(play(300), "exit");
    assert_eq!(play(5), "exit");
}

#[test]
fn late_fixes_show_that_a_sleeper_had_left_before_its_plan() {
    let fixes = [700_000, 710_000].map(|it| Fix::new(it, place([400.0, 0.0])));
    let add =
        |local: &mut Local| fixes.iter().for_each(|it| local.fixes.add_kept(b"v0", *it, 900_000));
    for before in [Orders::default(), watched()] {
        assert_eq!(stolen_asleep_with(before, 0, add), "");
    }
    let inside = Fix::new(700_000, place([40.0, 0.0]));
    let add = |local: &mut Local| local.fixes.add_kept(b"v0", inside, 900_000);
    assert_eq!(stolen_asleep_with(Orders::default(), 0, add), "exit");
}

#[test]
#[should_panic(expected = "W6")]
#[allow(non_snake_case)]
fn open_W6_a_slow_tracker_without_speeds_that_freezes_between_two_fixes_is_raised() {
    let story = Story { pinned: Some((300.0, false)), ..Story::new(600, motorway(), watched()) };
    assert_eq!(story.shares("frozen"), [1.0; 2], "W6");
}

/// Right angles that are 800 m apart, at 50 km/h, and then a last mark.
fn stairs(turns: i32, lag_s: i32, last: (i32, i32, i32)) -> Way {
    let marks = (0..turns + 2).map(|it| (58 * it + lag_s, (it + 1) / 2 * 800, it / 2 * 800));
    way(&Vec::from_iter(marks.chain([last])))
}

#[test]
fn a_tail_is_found_however_late_the_fixes_are() {
    let [truck, van] = [0, 15].map(|lag_s| stairs(12, lag_s, (1_500 + lag_s, 16_000, 4_800)));
    let story = Story::new(860, truck, watched()).with([van]);
    let is_raised = |seed, is_late| in_words(&story.play(seed, is_late)).starts_with("tail");
    let missed =
        [false, true].map(|late| Vec::from_iter((0..200).filter(|it| !is_raised(*it, late))));
    assert_eq!(missed, [[0; 0]; 2]);
}

#[test]
fn a_parked_trucks_tail_ends_when_it_drives_on_but_not_while_it_waits() {
    for (last, owed) in [((2_522, 32_000, 3_200), "tail /tail"), ((545, 4_000, 3_210), "tail")] {
        let truck = stairs(8, 0, (545, 4_000, 3_350));
        let story = Story::new(1_000, truck, watched()).with([stairs(8, 15, last)]);
        assert!(story.shares(owed).iter().all(|it| *it >= 0.9), "{:?}", story.shares(owed));
    }
}

/// A truck that leaves its yard and its route, enters a forbidden zone, stops there and goes dark.
fn breaking_every_rule() -> Story {
    let orders = planned(&[("port", [3_000, -900, 9_000, 900]), ("yard", YARD)], |it| {
        it.corridor = Some(Corridor::new(&[[0.0, 0.0], [0.0, 9_000.0]].map(place), 1_000));
        (it.secure_zones, it.forbidden_zones) = (vec!["yard".into()], vec!["port".into()]);
        [it.stop_ms_max, it.dark_ms_max] = [Some(120_000); 2];
    });
    let marks = [(100, 0, 0), (400, 4_000, 0), (1_000, 4_000, 0), (1_300, 0, 0)];
    Story::new(1_500, off(600, 950, way(&marks)), orders)
}

#[test]
#[should_panic(expected = "N311")]
fn open_n311_a_zone_that_was_left_just_before_the_upgrade_is_not_entered_again() {
    let story = Story::new(300, motorway(), forbidding([600, -900, 1_200, 900]));
    for seed in stage::seeds() {
        let (mut local, ended) =
            (story.record(seed, false), stage::breaches(&story.play(seed, false))[1].0);
        // Release 0.6.0 saved nothing of that zone, and none of the last five fields.
        let mut saved =
            postcard::to_stdvec(&Local::new(&Default::default(), ended).machine().save(true))
                .unwrap();
        saved.splice(saved.len() - 6.., [0; 9]);
        *local.machine() =
            Machine::load([postcard::from_bytes(&saved).unwrap()], Default::default());
        let entries = Vec::from_iter((ended + 1..30).flat_map(|it| story.take(&mut local, it)));
        assert_eq!(in_words(&entries), "", "N311: seed {seed}");
    }
}

/// Its rest is in the shard's checkpoint, and in no file of history.
#[test]
fn a_truck_that_is_dark_in_a_lonely_place_is_raised_though_its_files_are_lost() {
    let story =
        Story::new(1_200, off(400, NEVER, halting()), Orders::default()).then(700, watched());
    let [whole, lost] = [false, true].map(|is_lost| {
        let (settings, fixes) = (Default::default(), story.record(0, false).fixes);
        let mut machine = Machine::new(&settings, -1, Default::default(), Default::default());
        let (mut all, mut entries);
        all = Vec::new();
        for _ in 0..120 {
            let rules = story.rules.clone();
            let input = Input { events: &[], settings, rules, intake: Default::default() };
            (machine, entries) = machine.run(input, |ask| match is_lost {
                true => Evidence { rests: fixes.answer(&settings, ask).rests, ..ask.nothing() },
                false => fixes.answer(&settings, ask),
            });
            all.append(&mut entries);
        }
        in_words(&all)
    });
    assert_eq!(whole, "dark");
    assert_eq!(lost, "dark");
}

/// A colleague with the same customer sends the same fixes.
#[test]
fn a_tail_that_set_off_from_the_trucks_yard_is_missed_as_often_as_stated() {
    let [stranger, neighbour] = [440, 0].map(|heard_s| {
        let [truck, van] = [400, 415].map(|lag_s| stairs(8, lag_s, (1_400 + lag_s, 16_000, 3_200)));
        let orders = Orders { zones: vec![("yard", YARD)], ..watched() };
        in_words(&Story::new(1_200, truck, orders).with([off(0, heard_s, van)]).play(0, false))
    });
    assert_eq!(stranger, "tail");
    quality::assert_as_stated(&[("tail-from-the-yard", usize::from(neighbour != "tail"), 1)]);
}

/// Each file is what an earlier machine saved after 80 slices of this story, with seed 0.
#[test]
fn the_alerts_that_earlier_releases_left_open_go_on_and_end() {
    let story = breaking_every_rule();
    for bytes in
        [&include_bytes!("saved-by-0.6.0.bin")[..], include_bytes!("saved-by-version-5.bin")]
    {
        let saved = postcard::from_bytes(&[bytes, &[0; 32]].concat()).unwrap();
        let mut local = story.record(0, false);
        *local.machine() = convoy_triage::Machine::load([saved], Default::default());
        let entries = Vec::from_iter((80..150).flat_map(|it| story.take(&mut local, it)));
        assert_eq!(in_words(&entries), "/dark /stop /entry /corridor /exit");
        assert_eq!(stage::breaches(&entries), stage::breaches(&story.play(0, false))[5..]);
    }
}
