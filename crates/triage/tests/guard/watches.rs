//! A watch holds for the fixes from its own time.

use convoy_core::{Alarms, Fix};
use convoy_triage::{Entry, Local, Subject};

use super::stage::{Orders, Story, Way, in_words, off, place, seeds};
use super::{NEVER, motorway, watched};

/// The zone is of risk. The truck is in it between these seconds.
fn risky(is_watched: bool, [from_s, until_s]: [i32; 2]) -> Orders {
    let zones = vec![("port", [22 * from_s, -5_000, 22 * until_s, 5_000])];
    let mut orders = Orders { is_watched, zones, ..Orders::default() };
    orders.weights.risk_zones.insert("port".into());
    orders
}

fn crossing(is_watched_first: bool, changed_s: i64, inside_s: [i32; 2]) -> Story {
    let story = Story::new(500, motorway(), risky(is_watched_first, inside_s));
    story.then(changed_s, risky(!is_watched_first, inside_s))
}

/// It leaps at 200 s, which any tracker has shown by 260 s.
fn leaping() -> Way {
    Box::new(|s| Some([20.0 * s, if s > 200.0 { 9_000.0 } else { 0.0 }]))
}

#[test]
fn the_last_minute_of_a_watch_is_judged() {
    crossing(true, 240, [200, 400]).gives("entry /entry");
    crossing(true, 250, [200, 220]).gives("entry /entry");
    Story::new(500, leaping(), watched()).then(270, Orders::default()).gives("leap /leap");
}

#[test]
fn the_time_after_a_watch_is_not() {
    for ended_s in [150, 170, 190] {
        crossing(true, ended_s, [200, 400]).gives("");
        Story::new(500, leaping(), watched()).then(ended_s, Orders::default()).gives("");
    }
}

#[test]
fn nor_is_the_minute_before_a_watch() {
    for began_s in [235, 250, 270] {
        crossing(false, began_s, [200, 220]).gives("");
    }
    Story::new(500, leaping(), Orders::default()).then(270, watched()).gives("");
}

#[test]
fn a_watch_is_judged_from_its_start() {
    crossing(false, 195, [200, 220]).gives("entry /entry");
    crossing(false, 260, [200, 400]).gives("entry /entry");
}

/// Its tracker reports once a minute, so the leap at 120 s is borne out at 180 s.
#[test]
fn a_leap_counts_by_the_watch_at_its_own_time_and_carries_that_watch() {
    for (first, then, owed) in
        [(watched(), Orders::default(), "leap /leap"), (Orders::default(), watched(), "")]
    {
        let story = Story::new(0, motorway(), first).then(147, then);
        let mut local = Local::new(&Default::default(), -1);
        let east_m = |s: i64| 20.0 * s as f64 + if s >= 120 { 30_000.0 } else { 0.0 };
        let fix = |s: i64| (Fix::new(1_000 * s, place([east_m(s), 0.0])), 1_000 * s);
        local.fixes.add(b"v0", (0..500).step_by(60).map(fix));
        let entries = Vec::from_iter((0..40).flat_map(|it| story.take(&mut local, it)));
        assert_eq!(in_words(&entries), owed);
        assert!(entries.iter().take(1).all(|it| it.assessment.ruling.as_ref().unwrap().watched));
    }
}

#[test]
fn a_truck_that_is_watched_again_in_a_zone_of_risk_enters_it_again() {
    let orders = |is_watched| risky(is_watched, [100, 450]);
    for again_s in [290, 400] {
        let story = Story::new(600, motorway(), orders(true)).then(200, orders(false));
        story.then(again_s, orders(true)).gives("entry /entry entry /entry");
    }
}

#[test]
fn a_leap_before_a_watch_hides_none_within_it() {
    let there_and_back = || -> Way {
        Box::new(|s| Some([20.0 * s, if (200.0..330.0).contains(&s) { 30_000.0 } else { 0.0 }]))
    };
    for began_s in [265, 280] {
        Story::new(460, there_and_back(), Orders::default()).then(began_s, watched()).gives("leap");
    }
}

#[test]
fn a_watch_that_is_soon_renewed_keeps_its_alert() {
    let orders = |is_watched| risky(is_watched, [200, 400]);
    crossing(true, 300, [200, 400]).then(320, orders(true)).gives("entry /entry");
}

fn silences(entries: &[Entry]) -> Vec<bool> {
    let silent = entries.iter().filter(|it| it.assessment.incident.subject == Subject::Silent);
    let told = silent.filter(|it| it.raised.is_some() || it.assessment.is_closed());
    told.map(|it| it.assessment.is_closed()).collect()
}

#[test]
fn a_silence_within_a_watch_is_raised_once_and_ends_with_it() {
    for (ended_s, owed) in [(105, &[][..]), (215, &[false, true]), (700, &[false, true])] {
        let story = Story::new(900, off(150, NEVER, motorway()), watched());
        let story = story.then(ended_s + 50, Orders::default());
        for seed in seeds() {
            let entries = story.play(seed, seed % 2 == 1);
            assert_eq!(
                (&*silences(&entries), &*in_words(&entries)),
                (owed, ""),
                "{ended_s} {seed}"
            );
        }
    }
}

#[test]
fn a_tow_counts_only_during_its_watch_and_its_alert_outlasts_that() {
    for sent_s in (280..400).step_by(5) {
        let story = Story::new(500, motorway(), watched()).then(300, Orders::default());
        let (mut local, at_ms) = (story.record(0, false), 1_000 * sent_s + 1);
        let fix = Fix {
            alarms: Alarms::parse(b"tow"),
            ..Fix::new(at_ms, place([22.0 * sent_s as f64, 0.0]))
        };
        local.fixes.add(b"v0", [(fix, at_ms)]);
        let entries = Vec::from_iter((0..50).flat_map(|it| story.take(&mut local, it)));
        assert_eq!(in_words(&entries), if sent_s < 300 { "alarm" } else { "" }, "{sent_s}");
    }
}
