//! Thefts of guarded trucks, and honest trips that look like them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::{Alarms, Fix, Point, Settings, Vehicle};
use convoy_traffic::{TrafficOptions, World};
use convoy_triage::{Corridor, Entry, Local, Plan};

use crate::stories::{LENGTH_S, Owed, Story, Way};
use crate::{Plans, START_MS, TRACKERS, Watched, seed, tell, triage};

/// Each story's zones, by the metres east of its start.
pub fn zones_of(place: Point) -> Vec<String> {
    let east_m = (place.lon() - place.lon().round()) * crate::DEGREE_M;
    let zones = [("port", -40_000.0..-38_000.0), ("yard", -50_500.0..-50_000.0)];
    zones.into_iter().filter(|it| it.1.contains(&east_m)).map(|it| it.0.into()).collect()
}

type Planner = fn(Point) -> Plan;

fn corridor(start: Point) -> Plan {
    Plan {
        corridor: Some(Corridor::new(&[start, start.moved_m([40_000.0, 0.0])], 1_000)),
        ..Plan::default()
    }
}

/// Each with its plan, if it has one, and its alerts. A `.` follows one that ends.
fn stories() -> Vec<(Story, Option<Planner>, &'static str)> {
    let story = |name, way: fn(f64) -> Option<[f64; 2]>| Story {
        name,
        owed: Owed::Nothing,
        ways: vec![Box::new(way) as Way],
    };
    let in_company = |mut story: Story| {
        story.ways.extend(
            (1..4).map(|it| Box::new(move |_| Some([3_000.0, 70.0 * f64::from(it)])) as Way),
        );
        story
    };
    let after_callers = |callers: i32, mut story: Story| {
        let calls = |it| move |s: f64| (s < 680.0).then_some([4_000.0, 70.0 * f64::from(it - 1)]);
        story.ways.extend((0..callers).map(|it| Box::new(calls(it)) as Way));
        story
    };
    let (route, secure, brief): (Planner, Planner, Planner) = (
        corridor,
        |_| Plan {
            secure_zones: vec!["yard".into()],
            stop_ms_max: Some(120_000),
            ..Plan::default()
        },
        |_| Plan { stop_ms_max: Some(120_000), dark_ms_max: Some(180_000), ..Plan::default() },
    );
    fn halts(s: f64) -> [f64; 2] {
        [20.0 * s.min(150.0), 0.0]
    }
    fn pauses(s: f64, for_s: f64) -> Option<[f64; 2]> {
        Some([20.0 * (s - (s - 200.0).clamp(0.0, for_s)), 0.0])
    }
    vec![
        (story("on its route", |s| Some([20.0 * s, 480.0 * (s / 90.0).sin()])), Some(route), ""),
        (
            story("4 km off its route", |s| {
                Some([15.0 * s, (4_000.0 - 12.0 * (s - 700.0).abs()).max(0.0)])
            }),
            Some(route),
            "corridor.",
        ),
        (story("parked at the fence", |_| Some([-50_000.0, 0.0])), Some(secure), ""),
        (
            story("out of the yard, and back", |s| {
                Some([-50_100.0 + (2_000.0 - 10.0 * (s - 600.0).abs()).max(0.0), 0.0])
            }),
            Some(secure),
            "exit.",
        ),
        (story("through the port", |s| Some([-45_000.0 + 12.0 * s, 0.0])), None, "entry."),
        (story("a stop of 80 s", |s| pauses(s, 80.0)), Some(brief), ""),
        (story("a stop of 4 min", |s| pauses(s, 240.0)), Some(brief), "stop."),
        (story("a stop of 12 min", |s| pauses(s, 720.0)), None, ""),
        (story("a stop of 17 min", |s| pauses(s, 1_020.0)), None, "stop."),
        (in_company(story("a rest among others", |s| Some(halts(s)))), None, ""),
        (
            after_callers(2, story("17 min where two have called", |s| pauses(s, 1_020.0))),
            None,
            "stop.",
        ),
        (
            after_callers(3, story("17 min where three have called", |s| pauses(s, 1_020.0))),
            None,
            "",
        ),
        (story("parked all along", |_| Some([0.0, 0.0])), None, ""),
        (
            story("stopped, jammed, back 9 km on", |s| {
                (s < 240.0).then(|| halts(s)).or((s > 900.0).then_some([12_000.0, 0.0]))
            }),
            None,
            "dark.",
        ),
        (
            in_company(story("switched off among others", |s| (s < 240.0).then(|| halts(s)))),
            None,
            "",
        ),
        (
            in_company(story("the same with a limit", |s| (s < 240.0).then(|| halts(s)))),
            Some(brief),
            "stopdark",
        ),
        (story("switched off in a yard", |s| (s < 240.0).then_some([-50_200.0, 0.0])), None, ""),
        (story("cut off on the move", |s| (s < 300.0).then_some([20.0 * s, 0.0])), None, "silent"),
        (
            story("leaps 150 km", |s| {
                Some([10.0 * s + if s > 400.0 { 150_000.0 } else { 0.0 }, 0.0])
            }),
            None,
            "leap",
        ),
    ]
}

fn alerts(entries: &[Entry]) -> BTreeMap<Vehicle, String> {
    let mut found = BTreeMap::<_, String>::new();
    for Entry { assessment, raised, .. } in entries {
        let id = &assessment.incident;
        let text = found.entry(id.vehicle.clone()).or_default();
        text.extend(raised.as_ref().map(|_| id.subject.rule().map_or("silent", |it| it.name())));
        text.extend(assessment.is_closed().then_some('.'));
    }
    found
}

#[test]
fn each_theft_raises_its_one_alert_with_every_tracker_and_across_restarts() {
    let (stories, planners, owed): (Vec<_>, Vec<_>, Vec<_>) = stories().into_iter().collect();
    let name = |number, tracker| Vehicle::from(format!("s{number}-{tracker}-00"));
    let [steady, forgetful] = [false, true].map(|forgets| {
        let ((rows, mut rules), mut plans) = (tell(&stories, &TRACKERS), Plans::new());
        for (number, planner) in planners.iter().enumerate() {
            for (tracker, planner) in (0..TRACKERS.len()).filter_map(|it| Some(it).zip(*planner)) {
                let start = Point::from_degrees(0.5 * number as f64 - 8.0, 1.0 + tracker as f64);
                let plan = Plan { span_ms: 0..i64::MAX, ..planner(start) };
                plans.insert(name(number, tracker), vec![Arc::new(plan)]);
            }
        }
        rules.1.risk_zones.insert("port".into());
        triage(rows.into_iter(), LENGTH_S, Watched(rules.0, rules.1, Arc::new(plans)), forgets)
    });
    let (found, mut wrong) = (alerts(&steady), Vec::new());
    for (number, story) in stories.iter().enumerate() {
        for tracker in 0..TRACKERS.len() {
            let found = found.get(&name(number, tracker)).map_or("", |it| it);
            wrong.extend((found != owed[number]).then_some((story.name, tracker, found)));
        }
    }
    assert_eq!(wrong, []);
    assert!(steady == forgetful);
}

/// One watched truck with a fix every 5 s, which `edit` may change, and some kept rows by the second of their arrival.
fn drive(
    watched_from_s: i64,
    edit: impl Fn(i64, Fix) -> Option<Fix>,
    kept: &[(i64, Fix)],
) -> String {
    let (settings, mut entries) = (Settings::default(), Vec::new());
    let mut local = Local::new(&settings, -1);
    let fixes = (0..2_500).step_by(5).filter_map(|s| edit(s, fix_at(s)));
    local.fixes.add(b"t", fixes.map(|it| (it, it.time_ms)));
    kept.iter().for_each(|(s, fix)| local.fixes.add_kept(b"t", *fix, 1_000 * s));
    for slice in 0..240 {
        let watched = BTreeSet::from_iter((10 * slice >= watched_from_s).then(|| "t".into()));
        let rules = Watched(watched, Default::default(), Default::default());
        entries.extend(local.take(settings, Arc::new(rules), &[]));
    }
    alerts(&entries).remove("t").unwrap_or_default()
}

fn fix_at(s: i64) -> Fix {
    Fix::new(1_000 * s, Point::from_degrees(50.0, 8.0).moved_m([20.0 * s as f64, 0.0]))
}

#[test]
fn a_frozen_tracker_is_raised_and_a_few_bad_fixes_are_not() {
    let at = |fix: Fix, s| Some(Fix { point: fix_at(s).point, ..fix });
    assert_eq!(drive(0, |s, fix| at(fix, s.min(200)), &[]), "frozen");
    assert_eq!(
        drive(0, |s, fix| at(fix, if (200..400).contains(&s) { 200 } else { s }), &[]),
        "frozen."
    );
    assert_eq!(
        drive(0, |s, fix| at(fix, if (200..210).contains(&s) { 9_000 + s } else { s }), &[]),
        ""
    );
}

#[test]
fn a_truck_that_is_dark_when_it_comes_to_be_watched_is_raised() {
    for watched_from_s in [260, 380, 2_000] {
        assert_eq!(drive(watched_from_s, |s, fix| (s < 200).then_some(fix), &[]), "dark");
    }
}

#[test]
fn each_grave_alarm_is_raised_once_however_often_and_late_it_is_sent() {
    let with = |s, name: &str| Fix { alarms: Alarms::parse(name.as_bytes()), ..fix_at(s) };
    let sends =
        |name| move |s, fix| Some(if (200..400).contains(&s) { with(s, name) } else { fix });
    assert_eq!(drive(0, sends("hardBraking"), &[]), "");
    assert_eq!(drive(0, sends("tow"), &[(1_500, with(200, "tow"))]), "alarm.");
    assert_eq!(drive(0, sends("jamming"), &[(500, with(100, "sos"))]), "alarmalarm.");
}

#[test]
fn a_truck_that_drives_as_it_should_adds_nothing_to_a_checkpoint() {
    let (settings, mut rules) = (Settings::default(), Watched::default());
    rules.0.insert("a-guarded-truck".into());
    let (mut local, rules) = (Local::new(&settings, -1), Arc::new(rules));
    local.fixes.add(b"a-guarded-truck", (0..900).step_by(10).map(|s| (fix_at(s), 1_000 * s)));
    for slice in 0..60 {
        local.take(settings, rules.clone(), &[]);
        let saved = format!("{:?}", local.machine().save(false));
        assert!(slice < 5 || !saved.contains("a-guarded-truck"), "{saved}");
    }
}

/// A hundred are watched, with no plan and no zone, and no place is known at first.
#[test]
fn a_day_of_honest_trips() {
    let vehicles: u32 = std::env::var("CORPUS_VEHICLES").map_or(300, |it| it.parse().unwrap());
    let hours: i64 = std::env::var("CORPUS_HOURS").map_or(24, |it| it.parse().unwrap());
    let options = TrafficOptions {
        vehicles: Some(vehicles),
        seed: 77 + seed(),
        convoys: Some(0),
        anomaly_share: Some(0.0),
        ..Default::default()
    };
    let world = World::new(&options).unwrap();
    let rows = |span_ms| {
        let reports = world.stream(START_MS..START_MS + span_ms).flatten();
        reports
            .map(|it| (Vehicle::from_utf8_lossy(it.vehicle.as_bytes()), it.fix(), it.received_ms))
    };
    let mut rules = Watched::default();
    rules.0.extend(
        BTreeSet::from_iter(rows(120_000).map(|it| it.0))
            .into_iter()
            .step_by(vehicles as usize / 100),
    );
    let (watched, mut counts) = (rules.0.len(), BTreeMap::<_, u32>::new());
    for entry in triage(rows(3_600_000 * hours + 60_000), 3_600 * hours, rules, false) {
        if let Some(rule) = entry.raised.and(entry.assessment.incident.subject.rule()) {
            *counts.entry(rule).or_default() += 1;
        }
    }
    println!("{watched} watched vehicles in {hours} hours: {counts:?}");
    let alerts = counts.values().sum::<u32>() as usize;
    assert!(alerts * 240 <= watched * hours as usize);
    crate::assert_as_stated(&[("false-breach", alerts, watched * hours as usize)]);
}
