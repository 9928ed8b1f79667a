//! Gaps, noise, bursts of wild fixes, and crawls.

use convoy_core::{Fix, Settings};
use convoy_triage::{Corridor, Local, Machine};
use rand::prelude::*;

use super::stage::{Orders, Story, Way, in_words, normal, off, place, seeds, way};
use super::{forbidding, halting, motorway, planned, securing, stairs, watched};

fn stop_after(s: i64) -> Orders {
    planned(&[], |it| it.stop_ms_max = Some(1_000 * s))
}

/// The breaches, if all report at just these seconds.
fn reported(story: Story, seconds: impl IntoIterator<Item = i64> + Clone) -> String {
    let mut local = Local::new(&Settings::default(), -1);
    for (number, way) in story.ways.iter().enumerate() {
        let fix = |s: i64| Some((Fix::new(1_000 * s, place(way(s as f64)?)), 1_000 * s));
        local
            .fixes
            .add(format!("v{number}").as_bytes(), seconds.clone().into_iter().filter_map(fix));
    }
    in_words(&Vec::from_iter((0..story.length_s / 10).flat_map(|it| story.take(&mut local, it))))
}

/// It seems so much further east and north in some seconds, and wavers by a few metres in all.
fn thrown(seconds: std::ops::Range<i64>, by_m: [f64; 2], way: Way) -> Way {
    Box::new(move |s| {
        let ([east, north], part) = (way(s)?, f64::from(seconds.contains(&(s as i64))));
        Some([east + part * by_m[0], north + part * by_m[1] + s % 7.0])
    })
}

#[test]
fn a_leap_is_raised_although_the_fix_before_it_followed_a_gap() {
    for (phase, north_m) in (0..10).flat_map(|it| [(it, 6_000.0), (it, 30_000.0)]) {
        let leaps = |s, way| Story::new(480, thrown(s..999, [0.0, north_m], way), watched());
        let waking = (0..361).step_by(120).chain((380..500).step_by(5)).map(|s| s + phase);
        let tunnel = (phase..500).step_by(30).filter(|s| !(130..200).contains(s));
        let found = [
            reported(leaps(375, way(&[(0, 0, 0)])), waking),
            reported(leaps(225, motorway()), tunnel),
        ];
        assert!(found.iter().all(|it| it.starts_with("leap")), "{found:?} {phase} {north_m}");
    }
}

#[test]
fn an_open_leap_hides_no_second_one_and_the_leap_back_is_none() {
    let first = |until_s| thrown(100..until_s, [0.0, 90_000.0], motorway());
    for (second_s, until_s, owed) in [
        (300..999, 999, "leap leap"),
        (300..500, 500, "leap leap /leap /leap"),
        (300..305, 999, "leap"),
    ] {
        Story::new(700, thrown(second_s, [60_000.0, 0.0], first(until_s)), watched()).gives(owed);
    }
}

#[test]
fn a_wild_fix_on_either_side_of_a_gap_is_no_leap() {
    for every_s in [1, 5, 10, 30] {
        // The third takes the first fix after the gap back to where the gap began.
        for by_m in [[2_600.0, 0.0], [5_000.0, 0.0], [-3_300.0, 0.0], [0.0, 5_000.0]] {
            for s in [180, 330] {
                let truck = thrown(s..s + 1, by_m, off(181, 330, motorway()));
                let found = reported(Story::new(600, truck, watched()), (0..700).step_by(every_s));
                assert_eq!(found, "", "every {every_s} s, {by_m:?} at {s} s");
            }
        }
    }
}

#[test]
fn some_seconds_of_wild_fixes_raise_and_end_nothing() {
    let line = [[0.0, 0.0], [44_000.0, 0.0]].map(place);
    let routed = planned(&[], |it| it.corridor = Some(Corridor::new(&line, 400)));
    let parked = || way(&[(0, 0, 0)]);
    for (every_s, wild) in [(1, 604..606), (1, 607..613), (2, 608..612), (3, 600..606)] {
        for (truck, orders, owed) in [
            (halting(), stop_after(900), "stop"),
            (halting(), stop_after(120), "stop"),
            (parked(), securing("yard"), ""),
            (parked(), watched(), ""),
            (parked(), forbidding([-200, 100, 200, 900]), ""),
            (parked(), forbidding(super::YARD), "entry"),
            (motorway(), routed.clone(), ""),
        ] {
            let length_s = if owed == "stop" { 1_300 } else { 1_700 };
            let story = Story::new(length_s, thrown(wild.clone(), [0.0, 300.0], truck), orders);
            assert_eq!(reported(story, (0..1_800).step_by(every_s)), owed, "{every_s} {wild:?}");
        }
    }
}

#[test]
fn a_crawl_is_one_stop_at_most() {
    for crawled_m in [500, 1_000, 2_000, 4_000] {
        let marks = [(0, 0, 0), (100, 1_500, 0), (1_900, 1_500 + crawled_m, 0), (2_200, 9_900, 0)];
        let story = Story::new(2_100, way(&marks), stop_after(120));
        for seed in seeds() {
            let found = in_words(&story.play(seed, false));
            assert!(["", "stop /stop"].contains(&&*found), "{crawled_m} m, seed {seed}: {found}");
        }
    }
}

#[test]
fn a_halt_is_not_lengthened_by_braking_and_setting_off() {
    let halt = |s: i32| {
        let braking = [(0, 0, 0), (100, 1_500, 0), (117, 1_600, 0)];
        let marks = [braking, [(117 + s, 1_600, 0), (134 + s, 1_700, 0), (534 + s, 7_700, 0)]];
        Story::new(950, way(&marks.concat()), stop_after(600))
    };
    halt(570).gives("");
    halt(665).gives("stop /stop");
}

/// It takes so long for its last 400 m.
fn crawling(crawl_s: i32, behind_m: i32) -> Way {
    way(&[(0, 0), (200, 3_000), (200 + crawl_s, 3_400)].map(|(s, x)| (s, x - behind_m, 0)))
}

#[test]
fn vans_that_crawl_in_with_a_truck_are_no_company() {
    for crawl_s in [110, 145, 290] {
        let crawling = |behind_m| crawling(crawl_s, behind_m);
        let truck = || Story::new(1_900, crawling(0), watched());
        let shares = truck().with([20, 40, 60].map(crawling)).shares("stop");
        assert!(shares == truck().shares("stop") && shares[0] >= 0.9, "{crawl_s} s: {shares:?}");
        truck().with([20, 40, 60].map(|it| way(&[(0, 3_400 + it, 0)]))).gives("");
    }
}

#[test]
fn a_queue_that_crawled_there_before_the_truck_came_is_company() {
    let queue = [20, 40, 60].map(|it| way(&[(0, 6_240 + it, 0), (330, 6_900 + it, 0)]));
    Story::new(1_500, halting(), watched()).with(queue).gives("");
}

#[test]
fn a_fix_that_is_thrown_just_over_a_fence_is_no_entry() {
    for (every_s, north_m) in [10, 15, 30].into_iter().flat_map(|it| [(it, 38.0), (it, 55.0)]) {
        let truck = thrown(150..151, [0.0, north_m], motorway());
        let story = Story::new(400, truck, forbidding([2_000, 15, 5_000, 400]));
        assert_eq!(reported(story, (0..500).step_by(every_s)), "", "{every_s} {north_m}");
    }
}

#[test]
fn wild_fixes_that_a_truck_could_reach_only_at_full_speed_are_no_entry() {
    for (every_s, north_m) in [(1, 90.0), (2, 130.0), (3, 200.0), (5, 250.0)] {
        for truck in [way(&[(0, 0, 0)]), motorway()] {
            let truck = thrown(600..606, [0.0, north_m], truck);
            let story = Story::new(800, truck, forbidding([-200, 50, 20_000, 900]));
            assert_eq!(reported(story, (0..900).step_by(every_s)), "", "every {every_s} s");
        }
    }
}

#[test]
fn wild_fixes_just_before_a_crossing_do_not_hide_it() {
    for (every_s, wild) in [(1, 146..147), (1, 142..148), (2, 144..148), (3, 141..147)] {
        let truck = thrown(wild, [0.0, 200.0], motorway());
        let story = Story::new(400, truck, forbidding([3_300, -300, 3_400, 300]));
        assert_eq!(reported(story, (0..500).step_by(every_s)), "entry /entry", "{every_s}");
    }
}

#[test]
fn a_slow_trackers_last_fast_leg_does_not_outpace_the_vans_that_came_with_it() {
    let story = Story::new(1_900, crawling(110, 0), watched());
    let story = story.with([20, 40, 60].map(|it| crawling(110, it)));
    for seed in [174, 236, 262, 287] {
        assert_eq!(in_words(&story.play(seed, false)), "stop", "seed {seed}");
    }
}

#[test]
fn a_jam_that_crawls_to_a_halt_with_a_truck_is_company() {
    let story = Story::new(2_400, crawling(200, 0), watched());
    let story = story.with((1..25).map(|it| crawling(200, 8 * it - 150)));
    (0..10).for_each(|seed| assert_eq!(in_words(&story.play(seed, false)), "", "seed {seed}"));
}

fn stops_hidden_by_creeping_vans(crawl_s: i32) -> usize {
    let truck = Story::new(1_300 + i64::from(crawl_s), crawling(crawl_s, 0), watched());
    let story = truck.with([20, 40, 60].map(|it| crawling(crawl_s, it)));
    seeds().filter(|it| story.play(*it, false).is_empty()).count()
}

#[test]
fn vans_that_creep_in_with_a_truck_at_walking_pace_are_no_company() {
    assert_eq!([600, 1_000].map(stops_hidden_by_creeping_vans), [0; 2]);
}

#[test]
fn vans_that_creep_in_with_a_truck_at_1_kmh_hide_as_many_stops_as_stated() {
    let hidden = stops_hidden_by_creeping_vans(1_500);
    crate::quality::assert_as_stated(&[("stop-hidden-by-vans", hidden, seeds().count())]);
}

#[test]
fn a_queue_that_a_truck_drives_up_to_is_company_however_far_it_creeps() {
    for crawl_s in [600, 1_500] {
        let ahead = |m| way(&[(0, 3_000 + m - 80_000 / crawl_s, 0), (200 + crawl_s, 3_400 + m, 0)]);
        let truck = Story::new(1_300 + i64::from(crawl_s), crawling(crawl_s, 0), watched());
        let story = truck.with([20, 40, 60].map(ahead));
        seeds().for_each(|it| assert_eq!(in_words(&story.play(it, false)), "", "seed {it}"));
    }
}

#[test]
fn a_hop_between_two_halts_is_not_taken_for_full_speed() {
    // It gains and loses two metres a second in each second, and repeats its position once it stands.
    let hop = |cruise_s: f64| -> Way {
        Box::new(move |s| {
            let gone_m = |s: f64| s.clamp(0.0, 10.0).powi(2) + 20.0 * (s - 10.0).max(0.0);
            Some([gone_m(s - 100.0) - gone_m(s - 110.0 - cruise_s), 0.0])
        })
    };
    for (cruise_s, phase) in (2..10).flat_map(|it| (0..30).map(move |s| (5.0 * f64::from(it), s))) {
        let found = reported(Story::new(450, hop(cruise_s), watched()), (phase..500).step_by(30));
        assert_eq!(found, "", "{cruise_s} s, phase {phase}");
    }
}

fn noisy(noise_m: f64, seed: i64, way: Way) -> Way {
    Box::new(move |s| {
        let mut random = StdRng::seed_from_u64(s.to_bits() ^ seed as u64);
        Some(way(s)?.map(|m| m + noise_m * normal(&mut random)))
    })
}

#[test]
fn a_tracker_that_wavers_while_idling_may_repeat_where_it_has_parked() {
    let idling = [(0, 0, 0), (200, 4_000, 0), (330, 4_000, 0)];
    let parking = [(630, 10_600, 0), (640, 10_760, 0), (648, 10_800, 0)];
    let story = Story::new(1_400, way(&[idling, parking].concat()), stop_after(600));
    Story { pinned: Some((649.0, false)), ..story }.gives("stop");
}

#[test]
fn noise_does_not_hide_a_fast_trackers_crossing() {
    // If no fix is ever taken for wild, 39, 29 and 26 are raised.
    let scores = [(1, 12.0, 38), (1, 25.0, 25), (2, 25.0, 25)].map(|(every_s, noise_m, owed)| {
        let is_raised = |seed: &i64| {
            let orders = forbidding([3_000, -900, 3_060, 900]);
            let story = Story::new(200, noisy(noise_m, *seed, motorway()), orders);
            reported(story, (seed % 2..300).step_by(every_s)).starts_with("entry")
        };
        ((0..40).filter(is_raised).count(), owed)
    });
    assert!(scores.iter().all(|(raised, owed)| raised >= owed), "{scores:?}");
}

/// Whether a car that follows through so many turns is raised. `rough` is given each one's number and way.
fn is_tail(turns: i32, every_s: usize, phase: i64, rough: impl Fn(i64, Way) -> Way) -> bool {
    let [x, y] = [(turns + 2) / 2 * 800, (turns + 1) / 2 * 800];
    let road = |lag_s| stairs(turns, lag_s, (58 * (turns + 21) + lag_s, x, y + 16_000));
    assert!(turns % 2 == 1, "it must end by driving north");
    let story = Story::new(1_000, rough(0, road(100)), watched()).with([rough(1, road(115))]);
    reported(story, (100 + phase % every_s as i64..1_100).step_by(every_s)).starts_with("tail")
}

/// How many of 40 such cars are raised if one fix is 360 m off: of the truck, which is 0, or of the car.
fn tails_with_a_wild_fix(turns: i32, every_s: usize, whose: i64) -> usize {
    let is_raised = |it: &i64| {
        let wild = 160 + 7 * it..160 + 7 * it + every_s as i64;
        is_tail(turns, every_s, *it, |who, way| {
            thrown(if who == whose { wild.clone() } else { 0..0 }, [300.0, -200.0], way)
        })
    };
    (0..40).filter(is_raised).count()
}

#[test]
fn one_wild_fix_neither_hides_a_tail_nor_makes_one() {
    for (every_s, wrong_max) in [(2, 0), (10, 0), (30, 4)] {
        for whose in [0, 1] {
            let [long, short] = [5, 3].map(|it| tails_with_a_wild_fix(it, every_s, whose));
            assert!(40 - long + short <= wrong_max, "{every_s} s, {whose}: {long}, {short}");
        }
    }
}

#[test]
fn a_slow_trackers_wild_fix_changes_as_many_verdicts_on_tails_as_stated() {
    crate::quality::assert_as_stated(&[
        ("wild-fix-hides-tail", 40 - tails_with_a_wild_fix(5, 30, 0), 40),
        ("wild-fix-makes-tail", tails_with_a_wild_fix(3, 30, 1), 40),
    ]);
}

#[test]
fn noise_is_no_turn_of_a_tail() {
    let scores =
        [(1, 12.0), (5, 15.0), (10, 15.0), (5, 20.0), (30, 15.0)].map(|(every_s, noise_m)| {
            [3, 7].map(|turns| {
                let is_raised = |it: &i64| {
                    is_tail(turns, every_s, *it, |who, way| noisy(noise_m, 2 * it + who, way))
                };
                (0..40).filter(is_raised).count()
            })
        });
    assert!(scores.iter().all(|[short, long]| *short <= 2 && *long >= 36), "{scores:?}");
}

#[test]
fn a_few_true_fixes_do_not_end_a_leap() {
    for (every_s, true_s) in [(1, 1), (1, 15), (5, 5), (5, 15), (30, 30)] {
        let spoofed = thrown(100..999, [0.0, 90_000.0], motorway());
        let story =
            Story::new(700, thrown(400..400 + true_s, [0.0, -90_000.0], spoofed), watched());
        assert_eq!(reported(story, (0..800).step_by(every_s)), "leap", "{every_s} {true_s}");
    }
}

/// It leaps 30 km north, and five minutes later so far south.
fn leaping_twice(south_m: f64) -> Story {
    let first = thrown(100..999, [0.0, 30_000.0], motorway());
    Story::new(500, thrown(400..999, [0.0, -south_m], first), watched())
}

#[test]
fn a_leap_to_where_no_truck_could_have_driven_meanwhile_is_no_return() {
    leaping_twice(47_000.0).gives("leap leap");
    leaping_twice(30_000.0).gives("leap /leap");
}

#[test]
#[should_panic(expected = "N196")]
#[allow(non_snake_case)]
fn open_N196_a_leap_to_a_false_place_within_the_trucks_reach_is_no_return() {
    assert_eq!(in_words(&leaping_twice(36_000.0).play(0, false)), "leap leap", "N196");
}

/// Release 0.6.0 raised no such crossing, so it counts as it does for a machine without a past.
#[test]
fn a_narrow_zone_that_is_crossed_at_the_upgrade_is_entered() {
    let story = Story::new(300, motorway(), forbidding([2_000, -900, 2_080, 900]));
    let mut count = 0;
    for (seed, last) in seeds().flat_map(|seed| (8..13).map(move |it| (seed, it))) {
        let [fresh, upgraded] = [false, true].map(|is_upgraded| {
            let mut saved =
                postcard::to_stdvec(&Local::new(&Default::default(), last).machine().save(true))
                    .unwrap();
            if is_upgraded {
                saved.splice(saved.len() - 6.., [0; 9]);
            }
            let mut local = story.record(seed, false);
            *local.machine() =
                Machine::load([postcard::from_bytes(&saved).unwrap()], Default::default());
            in_words(&Vec::from_iter((last + 1..30).flat_map(|it| story.take(&mut local, it))))
        });
        assert_eq!(upgraded, fresh, "N356: seed {seed}, slice {last}");
        count += usize::from(!fresh.is_empty());
    }
    assert!(count > 0);
}

#[test]
fn a_second_tracker_raises_one_leap_which_ends_when_only_one_is_left() {
    for every_s in [1, 5, 15] {
        let (parked, leaving) = (way(&[(0, 0, 0)]), way(&[(100, 0, 0), (2_100, 30_000, 0)]));
        let is_second = move |s: f64| s < 900.0 && (s as usize / every_s).is_multiple_of(2);
        let both: Way = Box::new(move |s| if is_second(s) { leaving(s) } else { parked(s) });
        let story = Story::new(1_600, thrown(0..0, [0.0; 2], both), securing("yard"));
        assert_eq!(reported(story, (0..1_700).step_by(every_s)), "leap /leap", "{every_s} s");
    }
}
