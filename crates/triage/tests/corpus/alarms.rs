//! A tracker's alarms: each new one is raised, and no repeat is.

use std::sync::Arc;

use convoy_core::{Alarms, Dating, DeliveryId, Fix, Point, Settings};
use convoy_triage::{Entry, Local, Machine, Plan, Rule};

use crate::{START_MS, Watched};

fn fix_at(s: i64) -> Fix {
    Fix::new(START_MS + 1_000 * s, Point::from_degrees(50.0, 8.0).moved_m([20.0 * s as f64, 0.0]))
}

fn placed(s: i64, name: &str) -> Fix {
    Fix { alarms: Alarms::parse(name.as_bytes()), ..fix_at(s) }
}

fn unplaced(s: i64, name: &str) -> Fix {
    Fix { point: Point::default(), ..placed(s, name) }
}

/// As one of convoy's senders passes it on.
fn sent(fix: Fix, number: i64) -> Fix {
    Fix { alarms: fix.alarms.delivered_as(DeliveryId::new(b"", number as u64)), ..fix }
}

/// As it is stored if it came with its vehicle's next positions.
fn old(fix: Fix) -> Fix {
    Fix { alarms: fix.alarms.marked_old(), ..fix }
}

/// A truck that has GPS for so many seconds, and its alarms by the second of their arrival.
fn truck(gps_s: i64, alarms: impl IntoIterator<Item = (i64, Fix)>) -> Local {
    let settings = Settings::default();
    let mut local = Local::new(&settings, settings.closed_at(START_MS));
    local.fixes.add(b"t", (0..gps_s).step_by(5).map(fix_at).map(|it| (it, it.time_ms)));
    alarms.into_iter().for_each(|(s, fix)| local.fixes.add_kept(b"t", fix, START_MS + 1_000 * s));
    local
}

/// The entries of `alarm` alerts, from the closes before a second.
fn run(local: &mut Local, until_s: i64, is_watched: bool) -> Vec<Entry> {
    let (settings, mut entries) = (Settings::default(), Vec::new());
    let watched = is_watched.then(|| "t".into()).into_iter().collect();
    let rules = Arc::new(Watched(watched, Default::default(), Default::default()));
    while local.machine().slice() < settings.closed_at(START_MS + 1_000 * until_s) {
        entries.extend(local.take(settings, rules.clone(), &[]));
    }
    entries.retain(|it| it.assessment.incident.subject.rule() == Some(Rule::Alarm));
    entries
}

/// `A` starts an alert, `+` raises it anew, and `.` ends it.
fn course(entries: &[Entry]) -> String {
    let mark = |Entry { assessment: it, raised, .. }: &Entry| match raised {
        Some(_) => Some(if it.raised == it.incident.born { 'A' } else { '+' }),
        None => it.is_closed().then_some('.'),
    };
    entries.iter().filter_map(mark).collect()
}

fn heard(alarms: impl IntoIterator<Item = (i64, Fix)>) -> String {
    course(&run(&mut truck(3_100, alarms), 3_000, true))
}

#[test]
fn each_press_raises_the_open_alert_anew() {
    assert_eq!(heard([100, 120, 460, 790].map(|s| (s, placed(s, "sos")))), "A+++.");
}

#[test]
fn a_press_in_a_backlog_is_raised_after_a_later_one() {
    assert_eq!(heard([(200, placed(200, "sos")), (1_000, placed(100, "sos"))]), "A.A.");
}

#[test]
fn no_repeat_is_raised_however_many_came_between() {
    for copy in [sent, |fix, _| old(fix)] {
        let presses = |at_s| (0..600).map(move |s| (at_s, copy(placed(s - 600, "sos"), s)));
        assert_eq!(heard([100, 200, 2_000].into_iter().flat_map(presses)), "A.");
    }
    let in_1980 = Fix { time_ms: 315_964_819_000, ..unplaced(0, "powerCut") };
    assert_eq!(heard((100..2_000).step_by(100).map(|s| (s, in_1980))), "A.");
    assert_eq!(heard([(100, unplaced(160, "sos")), (200, placed(160, "sos"))]), "A.");
}

#[test]
fn each_press_of_an_unset_clock_counts() {
    for time_ms in [946_684_800_000, 4_070_908_800_000] {
        let blind = Fix { time_ms, ..unplaced(0, "sos") };
        assert_eq!(heard([100, 101, 160, 400, 410, 2_000].map(|s| (s, blind))), "A+++.A.");
        let from = |s| Fix { time_ms, ..placed(s, "general") };
        assert_eq!(heard([(100, from(100)), (120, from(120)), (140, from(100))]), "A++.");
        let cut = |s| (s, Fix { time_ms, ..placed(s, "powerCut") });
        assert_eq!(heard((100..400).step_by(10).chain([2_000]).map(cut)), "A.A.");
    }
}

/// How many alarms these rows raise in all.
fn count(rows: impl IntoIterator<Item = (i64, Fix)>) -> u32 {
    run(&mut truck(0, rows), 3_000, true).last().unwrap().assessment.alarms()
}

#[test]
fn presses_with_different_times_count_though_they_share_an_id_and_a_place() {
    for (row, first_ms) in [(placed(0, "sos"), START_MS), (unplaced(0, "sos"), 946_684_800_000)] {
        let press = |s: i64| sent(Fix { time_ms: first_ms + 1_000 * s, ..row }, 1);
        assert_eq!(count([(100, press(90)), (101, press(91)), (400, press(90))]), 2);
    }
}

/// A Kafka bridge that reads a record again, minutes later, gives it the broker's time.
#[test]
fn a_press_without_a_usable_time_is_known_by_its_id_if_it_comes_again_with_one() {
    let press = Fix::unplaced(Some(fix_at(100).time_ms), Alarms::SOS.dated_by(Dating::Arrival));
    assert_eq!(count([(100, sent(press, 1)), (400, sent(unplaced(99, "sos"), 1))]), 1);
    let unset = Fix { time_ms: 946_684_800_000, ..placed(99, "sos") };
    assert_eq!(count([(100, sent(unset, 1)), (400, sent(placed(99, "sos"), 1))]), 1);
}

/// N671.
#[test]
fn presses_without_a_time_count_by_their_ids_though_they_arrive_in_one_millisecond() {
    let press = Fix::unplaced(Some(fix_at(100).time_ms), Alarms::SOS.dated_by(Dating::Arrival));
    assert_eq!(count([1, 2, 1].map(|number| (100, sent(press, number)))), 2);
    assert_eq!(count([(100, press), (100, press), (101, unplaced(100, "sos"))]), 3);
}

/// N910. Each bridge has got one of two presses.
#[test]
fn a_time_that_a_bridge_made_up_hides_no_press() {
    let press = Fix::unplaced(Some(fix_at(100).time_ms), Alarms::SOS.dated_by(Dating::Bridge));
    assert_eq!(count([1, 2, 1].map(|number| (100 + number, sent(press, number)))), 2);
}

#[test]
#[should_panic(expected = "N161")]
#[expect(non_snake_case, reason = "it names a bug")]
fn open_N161_a_stuck_clocks_second_press_within_two_minutes_counts() {
    assert_eq!(count([300, 360].map(|s| (s, placed(100, "sos")))), 2, "N161");
}

#[test]
fn a_press_of_a_clock_that_is_ahead_is_raised_once_at_its_own_place() {
    let sos = Fix { time_ms: fix_at(7_300).time_ms, ..placed(100, "sos") };
    let entries = run(&mut truck(50, [(100, sos), (130, sos), (219, sos)]), 3_000, true);
    let first = &entries[0].assessment;
    assert_eq!((&*course(&entries), first.raised_at), ("A.", Some(sos.point)));
    assert_eq!(first.silence.unwrap().last_fix_ms, fix_at(100).time_ms);
}

#[test]
fn a_press_without_gps_is_raised_at_a_place_that_came_late() {
    for (gps_s, (at_s, sos_s), place_s) in [
        (0, (400, 400), 300),
        (100, (2_000, 2_000), 300),
        (100, (400, 255), 250),
        (500, (600, 600), 495),
    ] {
        let backlog = (200..=300).step_by(10).map(|s| (400, fix_at(s)));
        let rows = backlog.chain([(900, fix_at(150)), (at_s, unplaced(sos_s, "sos"))]);
        let entries = run(&mut truck(gps_s, rows), 3_000, true);
        assert_eq!(entries[0].assessment.raised_at, Some(fix_at(place_s).point), "{sos_s}");
    }
}

#[test]
fn a_state_is_one_alarm_while_every_report_has_it() {
    for (every_s, late_s) in [(1, 1), (5, 45), (30, 1), (30, 45)] {
        let seconds = (100..1_000).chain(1_300..1_400).step_by(every_s);
        let rows = seconds.map(|s| (s + s * 7 % late_s, unplaced(s, "jamming")));
        assert_eq!(heard(rows), "A+.", "every {every_s} s, up to {late_s} s late");
    }
}

#[test]
fn a_state_without_a_usable_time_lasts_by_its_arrivals() {
    let stand_in: fn(i64) -> i64 = |s| 1 + s * 7_654_321 % 29_999_999;
    for time_ms in [stand_in, |_| 315_964_800_000, |_| 4_070_908_800_000] {
        for (every_s, late_s) in [(1, 1), (5, 45), (30, 1), (30, 45)] {
            for row in [placed, unplaced] {
                let sent = |s| (s + s * 7 % late_s, Fix { time_ms: time_ms(s), ..row(s, "tow") });
                let seconds = (100..1_000).chain(1_300..1_400).step_by(every_s);
                assert_eq!(heard(seconds.map(sent)), "A+.", "every {every_s} s, {late_s} s late");
            }
        }
    }
}

#[test]
fn each_accident_of_a_stuck_clock_is_raised() {
    let accident = |s| (s, Fix { time_ms: 315_964_800_000, ..placed(s, "accident") });
    assert_eq!(heard([30, 270, 510].map(accident)), "A++.");
}

#[test]
fn a_press_without_gps_is_raised_at_the_last_place_or_at_none() {
    for (gps_s, place) in [(100, fix_at(95).point), (0, Point::default())] {
        let presses = [110, 1_500].map(|s| (s, unplaced(s, "sos")));
        let entries = run(&mut truck(gps_s, presses), 3_000, true);
        assert_eq!(course(&entries), "A.A.");
        assert!(entries.iter().all(|it| it.assessment.raised_at == Some(place)));
    }
}

#[test]
fn an_alert_ends_and_no_repeat_is_raised_though_its_truck_was_unguarded_at_one_close() {
    let mut local = truck(3_100, [101, 1_500].map(|s| (s, sent(placed(101, "sos"), 0))));
    let parts = [(100, true), (110, false), (690, true), (3_000, true)];
    assert_eq!(parts.map(|(s, is)| course(&run(&mut local, s, is))), ["", "A", "", "."]);
}

#[test]
fn a_replay_skips_no_slice_that_has_only_an_alarm() {
    let (settings, mut local) = (Settings::default(), truck(0, [(500, unplaced(500, "sos"))]));
    let rules = Arc::new(Watched(["t".into()].into(), Default::default(), Default::default()));
    let slice = settings.closed_at(START_MS) + 300;
    let last = convoy_core::SliceEvents { slice, events: Vec::new() };
    let found = local.reach(settings, |_| convoy_triage::Conditions::open(rules.clone()), &last);
    assert_eq!(course(&Vec::from_iter(found.into_values().flatten())), "A.");
}

/// A truck whose SOS of 100 s release 0.6.0 has told, by that release's state at 200 s.
fn upgraded(alarms: impl IntoIterator<Item = (i64, Fix)>) -> Local {
    // Stored values are read as if zeros followed.
    let saved = [&include_bytes!("alarm-0.6.0.state")[..], &[0; 32]].concat();
    let machine = Machine::load([postcard::from_bytes(&saved).unwrap()], Default::default());
    let mut local = Local::resume(&Settings::default(), machine);
    local.fixes = truck(3_100, alarms).fixes;
    local
}

#[test]
fn what_release_0_6_0_has_told_stays_told() {
    let sos = |at_s, s| (at_s, placed(s, "sos"));
    let mut local = upgraded([sos(300, 100), sos(400, 400)]);
    assert_eq!([390, 3_000].map(|s| course(&run(&mut local, s, true))), ["", "+."]);
}

#[test]
fn a_slow_trackers_leap_in_the_first_slice_after_the_upgrade_is_raised() {
    let (settings, mut local) = (Settings::default(), upgraded([]));
    let first_s = (settings.end_of(local.machine().slice()) - START_MS) / 1_000;
    let fix =
        |s| Fix::new(fix_at(s).time_ms, fix_at(if s < first_s { s } else { s + 2_000 }).point);
    local.fixes = Default::default();
    local.fixes.add(b"t", (first_s - 89..400).step_by(30).map(fix).map(|it| (it, it.time_ms)));
    let rules = Arc::new(Watched(["t".into()].into(), Default::default(), Default::default()));
    let mut entries = (0..9).flat_map(|_| local.take(settings, rules.clone(), &[]));
    assert!(entries.any(|it| it.assessment.incident.subject.rule() == Some(Rule::Leap)));
}

#[test]
fn an_end_that_release_0_6_0_has_published_keeps_its_words() {
    let end = convoy_triage::SilenceEnd::Kept(Rule::Entry);
    assert_eq!(end.words(), "it is no longer in a forbidden zone");
}

#[test]
fn a_press_without_gps_just_after_one_that_release_0_6_0_has_told_is_raised() {
    assert_eq!(course(&run(&mut upgraded([(300, unplaced(104, "sos"))]), 3_000, true)), "+.");
}

#[test]
fn a_press_from_before_one_that_release_0_6_0_has_told_is_raised() {
    assert_eq!(course(&run(&mut upgraded([(300, placed(50, "sos"))]), 3_000, true)), "+.");
}

#[test]
fn an_end_in_the_feed_has_half_the_priority() {
    let entries = run(&mut truck(3_100, [(100, placed(100, "sos"))]), 3_000, true);
    let end = &entries[entries.len() - 1..];
    let line = serde_json::json!(convoy_triage::lines(&Settings::default(), end, 0)[0]);
    assert_eq!(line["type"], "guard.ended");
    assert_eq!(line["priority"], end[0].assessment.priority() / 2);
}

#[test]
fn an_old_press_without_gps_is_raised_where_the_truck_was_then() {
    let entries = run(&mut truck(3_100, [(1_000, unplaced(100, "sos"))]), 1_100, true);
    assert_eq!(entries[0].assessment.raised_at, Some(fix_at(100).point));
}

/// The two are the same to the cluster as one press and its retry.
#[test]
fn two_presses_of_an_unset_clock_within_a_minute_both_count() {
    let blind = Fix { time_ms: 946_684_800_000, ..unplaced(0, "sos") };
    assert_eq!(heard([(100, blind), (160, blind)]), "A+.");
}

/// N161. Without IDs, these are the same to the cluster as so many presses.
#[test]
fn a_senders_retries_raise_nothing_whatever_the_trackers_clock() {
    let blind = Fix { time_ms: 946_684_800_000, ..unplaced(0, "sos") };
    let tries = [(100, 1), (101, 1), (160, 1), (400, 2), (410, 2), (2_000, 3)];
    assert_eq!(heard(tries.map(|(s, number)| (s, sent(blind, number)))), "A+.A.");
    let ahead = Fix { time_ms: fix_at(7_300).time_ms, ..placed(100, "sos") };
    let in_1980 = Fix { time_ms: 315_964_819_000, ..unplaced(0, "powerCut") };
    for row in [placed(100, "sos"), placed(100, "accident"), ahead, in_1980] {
        let rows = [100, 400, 2_000].map(|s| (s, sent(row, 0)));
        assert_eq!(course(&run(&mut truck(101, rows), 3_000, true)), "A.");
    }
}

/// A tracker's own resend is a new message to its broker.
#[test]
fn a_press_with_the_same_bytes_is_a_resend_for_two_minutes_whatever_its_id() {
    let presses = |again_s| heard([100, again_s].map(|s| (s, sent(placed(100, "sos"), s))));
    assert_eq!([160, 220, 221].map(presses), ["A.", "A.", "A+."]);
}

/// N161
#[test]
fn a_second_press_counts_if_its_clock_sticks_before_the_latest_position() {
    let rows = [300, 2_000].map(|s| (s, placed(100, "sos")));
    assert_eq!(course(&run(&mut truck(200, rows), 3_000, true)), "A.A.");
}

#[test]
fn any_copies_that_a_sender_makes_leave_the_count_of_presses_unchanged() {
    for seed in 0..300_u64 {
        let mut rolls =
            (0..).map(|it| convoy_core::vehicle_hash(format!("{seed} {it}").as_bytes()));
        let mut roll = |sides: u64| (rolls.next().unwrap() % sides) as i64;
        let (clock, row) = (roll(5), [placed, unplaced][roll(2) as usize]);
        let (presses, mut rows, mut pressed_s) = (1 + roll(8), Vec::new(), 0);
        for number in 0..presses {
            // A clock that is set, and stands still, has a press within two minutes taken for a resend.
            pressed_s += if clock < 2 { 121 } else { 1 } + roll(150);
            let arrivals_s =
                [pressed_s].into_iter().chain((0..roll(4)).map(|_| pressed_s + roll(1_500)));
            for arrival_s in Vec::from_iter(arrivals_s) {
                let [stuck, ahead, running, on_arrival] =
                    [0, 90_000, pressed_s, arrival_s].map(|s| fix_at(s).time_ms);
                let time_ms = [stuck, ahead, running, on_arrival, 946_684_800_000][clock as usize];
                let dating = if clock == 3 { Dating::Arrival } else { Dating::Tracker };
                let alarms = Alarms::SOS.dated_by(dating);
                rows.push((arrival_s, sent(Fix { time_ms, alarms, ..row(0, "sos") }, number)));
            }
        }
        rows.sort_by_key(|it| it.0);
        let entries = run(&mut truck(0, rows), 5_000, true);
        let ends = entries.iter().filter(|it| it.assessment.is_closed());
        let counted: u32 = ends.map(|it| it.assessment.alarms()).sum();
        assert_eq!(i64::from(counted), presses, "seed {seed}");
    }
}

/// That release saved the same for it as for a press with GPS at 100 s.
#[test]
#[should_panic(expected = "N164")]
#[expect(non_snake_case, reason = "it names a bug")]
fn open_N164_a_press_that_release_0_6_0_has_told_by_a_borrowed_fix_stays_told() {
    let sos = |at_s, s| (at_s, unplaced(s, "sos"));
    let mut local = upgraded([sos(300, 102), sos(350, 102), sos(400, 103)]);
    assert_eq!([390, 3_000].map(|s| course(&run(&mut local, s, true))), ["", "+."], "N164");
}

/// The same, once its alert has ended.
#[test]
#[should_panic(expected = "N194")]
#[expect(non_snake_case, reason = "it names a bug")]
fn open_N194_a_press_whose_alert_of_release_0_6_0_has_ended_starts_no_other() {
    let mut local = upgraded([(1_500, unplaced(102, "sos"))]);
    assert_eq!(course(&run(&mut local, 3_000, true)), ".", "N194");
}

/// The first has a stand-in for its time.
#[test]
fn a_press_that_is_sent_again_with_its_zone_raises_nothing_but_any_other_does() {
    for (row, zone_ms) in [placed, unplaced]
        .into_iter()
        .flat_map(|it| [0, -28_800_000, 20_700_000].map(|ms| (it, ms)))
    {
        let sos = row(100, "sos");
        let first = (100, Fix { time_ms: Fix::zoneless_ms(sos.time_ms + zone_ms), ..sos });
        let moved = |s: i64| (1_000, Fix { time_ms: sos.time_ms + 1_000 * s, ..sos });
        assert_eq!(heard([first, (130, sent(sos, 0)), (900, sent(sos, 0))]), "A.");
        assert_eq!([-1, 900].map(|s| heard([first, moved(s)])), ["A.A."; 2]);
    }
}

#[test]
fn a_press_from_elsewhere_with_the_same_credible_time_is_raised() {
    let sos = |(at_s, s)| (at_s, Fix { time_ms: fix_at(100).time_ms, ..placed(s, "sos") });
    let rows = [(100, 100), (120, 120), (130, 100), (2_000, 2_000), (2_100, 2_000)];
    assert_eq!(heard(rows.map(sos)), "A+.A.");
    assert_eq!(heard([(100, placed(100, "sos")), (130, unplaced(100, "sos"))]), "A+.");
}

#[test]
fn a_tracker_that_repeats_its_last_fix_has_each_alarm_raised_but_no_prompt_retry() {
    for row in [placed, unplaced] {
        let heard = |name, seconds: Vec<i64>| {
            let rows = seconds.into_iter().map(|s| (s, row(100, name)));
            course(&run(&mut truck(101, rows), 3_000, true))
        };
        assert_eq!(heard("sos", vec![400, 401, 510, 560, 600, 2_000]), "A++.A.");
        assert_eq!(heard("accident", vec![100, 130, 400, 2_000]), "A+.A.");
        for every_s in [1, 30, 60] {
            let seconds = (400..1_500).chain(1_800..2_000).step_by(every_s);
            assert_eq!(heard("jamming", seconds.collect()), "A+.", "every {every_s} s");
        }
    }
}

#[test]
fn a_state_that_is_sent_again_is_a_repeat_once_a_later_report_shows_that_its_clock_runs() {
    let reports = |at_s| [100, 110].map(|s| (at_s + s, placed(s, "tow")));
    let [first, last] = reports(1_000);
    assert_eq!(heard(reports(0).into_iter().chain([first])), "A.");
    assert_eq!(heard(reports(0).into_iter().chain([(last.0, old(last.1))])), "A.");
    assert_eq!(heard(reports(0).into_iter().chain([last])), "A.A.");
}

#[test]
fn a_late_press_without_gps_is_not_shown_at_a_later_place() {
    for at_s in (110..300).step_by(7).chain([600, 3_600]) {
        let entries = run(&mut truck(4_000, [(at_s, unplaced(102, "sos"))]), at_s + 20, true);
        assert_eq!(entries[0].assessment.raised_at, Some(fix_at(100).point), "{at_s}");
    }
    let entries = run(&mut truck(4_100, [(4_000, unplaced(102, "sos"))]), 4_020, true);
    let place = entries[0].assessment.raised_at.unwrap();
    assert!([fix_at(100).point, Point::default()].contains(&place));
}

#[test]
fn a_backlog_places_a_press_whenever_it_came_and_the_guard_began() {
    for (guarded_s, sos_s, place_s) in
        [(0, 255, 250), (500, 255, 250), (500, 900, 300), (900, 900, 300)]
    {
        let backlog = (200..=300).step_by(10).map(|s| (400, fix_at(s)));
        let mut local = truck(100, backlog.chain([(900, unplaced(sos_s, "sos"))]));
        run(&mut local, guarded_s, false);
        let place = run(&mut local, 1_000, true)[0].assessment.raised_at;
        assert_eq!(place, Some(fix_at(place_s).point), "{guarded_s} {sos_s}");
    }
}

#[test]
fn a_press_that_is_sent_again_with_later_fixes_is_a_repeat() {
    let sos = placed(100, "sos");
    let backlog = (110..280).step_by(10).map(|s| (281, fix_at(s)));
    let rows = [(100, sos), (281, old(sos))].into_iter().chain(backlog);
    assert_eq!(course(&run(&mut truck(101, rows), 3_000, true)), "A.", "N345");
}

#[test]
fn a_press_from_before_any_position_is_shown_at_one_that_came_with_it() {
    let rows = [unplaced(100, "sos"), fix_at(200)].map(|it| (300, it));
    let entries = run(&mut truck(0, rows), 400, true);
    assert_eq!(entries[0].assessment.raised_at, Some(fix_at(200).point));
}

/// The course of a tracker whose only rows are these, each with its arrival and its time.
fn of_rows(name: &str, rows: impl IntoIterator<Item = (i64, i64)>) -> String {
    let row = |(at_s, s)| (at_s, Fix { time_ms: fix_at(s).time_ms, ..placed(100, name) });
    course(&run(&mut truck(0, rows.into_iter().map(row)), 3_000, true))
}

/// N347. The true time passes the first two of these clocks.
#[test]
fn each_alarm_of_a_clock_that_stands_ahead_is_raised_but_no_prompt_retry() {
    for s in [200, 1_000, 3_700, 500_000] {
        assert_eq!(of_rows("sos", [(100, s), (1_000, s)]), "A.A.", "{s}");
        assert_eq!(of_rows("sos", [100, 101, 210, 400, 2_000].map(|it| (it, s))), "A+.A.", "{s}");
        assert_eq!(of_rows("accident", [100, 130, 400, 2_000].map(|it| (it, s))), "A+.A.", "{s}");
    }
}

#[test]
fn a_state_of_a_clock_that_stands_ahead_keeps_its_alert_open() {
    for s in [200, 1_000, 3_700] {
        for every_s in [1, 30, 60] {
            let rows = (100..1_500).chain(1_800..2_000).step_by(every_s).map(|it| (it, s));
            assert_eq!(of_rows("jamming", rows), "A+.", "{s}, every {every_s} s");
        }
    }
}

#[test]
fn a_time_that_is_ahead_neither_hides_a_stuck_clock_nor_doubles_a_running_one() {
    for s in [100, 3_700] {
        assert_eq!(of_rows("sos", [(100, 9_000), (120, s), (1_000, s)]), "A+.A.", "{s}");
    }
    assert_eq!(of_rows("sos", [(100, 100), (200, 9_000), (1_000, 100)]), "A+.A.");
    assert_eq!(of_rows("sos", [(100, 3_700), (200, 3_800), (210, 3_700)]), "A+.");
    let sos = placed(200, "sos");
    assert_eq!(heard([(100, sos), (1_000, old(sos))]), "A.");
}

/// N367
#[test]
fn a_plans_own_alarm_counts_if_it_is_from_before_the_plans_end() {
    let (settings, alarms) = (Settings::default(), Alarms::parse(b"door"));
    for end_s in [200, 203, 207] {
        let plan = Plan { span_ms: 0..fix_at(end_s).time_ms, alarms, ..Plan::default() };
        let plans = Arc::new([("t".into(), vec![Arc::new(plan)])].into());
        let rules = Arc::new(Watched(["t".into()].into(), Default::default(), plans));
        let is_raised = |name, s: i64, late_s: i64| {
            let mut local = truck(400, [(end_s + s + late_s, placed(end_s + s, name))]);
            let mut entries = (0..40).flat_map(|_| local.take(settings, rules.clone(), &[]));
            entries.any(|it| it.assessment.alarms() > 0)
        };
        assert!([0, 20, 45].into_iter().all(|late_s| is_raised("door", -1, late_s)));
        assert!((10..90).all(|s| !is_raised("door", s, 0)) && is_raised("sos", 40, 0));
    }
}

/// N420. The truck is unheard until 1,400 s, from the start or from 100 s on.
#[test]
fn a_late_press_with_no_earlier_position_is_shown_at_the_next_and_not_at_the_latest() {
    let shown = |(gps_s, at_s)| {
        let mut local = truck(gps_s, [(at_s, unplaced(1_300, "sos"))]);
        local.fixes.add(b"t", (1_400..4_100).step_by(10).map(fix_at).map(|it| (it, it.time_ms)));
        run(&mut local, at_s + 20, true)[0].assessment.raised_at.unwrap()
    };
    let shown = [(100, 2_800), (100, 4_000), (0, 2_800), (0, 4_000)].map(shown);
    assert_eq!(shown, [95, 95, 1_400, 1_400].map(|it| fix_at(it).point));
}
