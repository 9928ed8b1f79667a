//! Each fix is judged by the outline, the name and the risk that a zone had at its time.

use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_core::{Fix, Millis, Point, Settings};
use convoy_triage::{Local, Machine, Weights};
use serde::Deserialize;
use serde_json::{Value, json};

use super::mutes::Mute;
use super::plan_form::PlanForm;
use super::shape::{GeoJson, POINTS_MAX, Shape};
use super::{Rules, plans, room, zones};
use crate::input::stamp;
use crate::store;
use crate::testing::mute;
use crate::triage::weights;

/// The truck drives east along the equator at 80 km/h. This is its longitude at some second.
pub fn lon_at(s: f64) -> f64 {
    1.0 + 2e-4 * s
}

fn polygon(ring: impl Iterator<Item = [f64; 2]>) -> Shape {
    Shape::try_from(GeoJson::Polygon { coordinates: vec![ring.map(Vec::from).collect()] }).unwrap()
}

/// A zone that the truck is in between two seconds.
pub fn passed(seconds: [i32; 2]) -> Shape {
    let [west, east] = seconds.map(|it| lon_at(it.into()));
    polygon([[west, -0.1], [east, -0.1], [east, 0.1], [west, 0.1], [west, -0.1]].into_iter())
}

const AWAY: [i32; 2] = [5_000, 5_020];

fn drawn(rules: &Rules, name: &str, shape: Shape, now_ms: Millis) -> Rules {
    rules.after(zones::save(rules, &[(name.into(), shape)].into()).unwrap(), now_ms)
}

fn planned(rules: &Rules, mut plan: Value) -> Rules {
    (plan["vehicles"], plan["from"]) = (json!(["truck"]), json!(stamp(0)));
    let plan = PlanForm::deserialize(&plan).unwrap().try_into().unwrap();
    rules.after(plans::saving(rules, "run", plan, 0).unwrap(), 0)
}

/// The starts and ends of breaches, if the rules change at some second. They are the same for every
/// tracker, whether triage is on time, or has the last rules throughout and restarts after each slice.
fn breaches([before, later]: [&Rules; 2], changed_s: i64) -> BTreeSet<String> {
    let (settings, rules) = (Settings::default(), [before, later].map(|it| Arc::new(it.clone())));
    let play = |every_s: i64, phase_s: i64, is_behind: bool| {
        let (mut local, mut found) = (Local::new(&settings, -1), Vec::new());
        let fix = |s: i64| Fix::new(1_000 * s, Point::from_degrees(0.0, lon_at(s as f64)));
        let seconds = (phase_s..700).step_by(every_s as usize);
        local.fixes.add(b"truck", seconds.map(|s| (fix(s), 1_000 * s)));
        for slice in 0..60 {
            let is_changed = is_behind || settings.close_of(slice) > 1_000 * changed_s;
            for entry in local.take(settings, rules[usize::from(is_changed)].clone(), &[]) {
                let name = entry.assessment.incident.subject.rule().unwrap().name();
                found.extend(entry.raised.map(|_| name.to_owned()));
                found.extend(entry.assessment.is_closed().then(|| format!("/{name}")));
            }
            if is_behind {
                *local.machine() = Machine::load([local.machine().save(true)], Default::default());
            }
        }
        found.join(" ")
    };
    let trackers =
        [1, 5, 10, 20, 30].into_iter().flat_map(|it| (0..it).step_by(3).map(move |s| (it, s)));
    trackers
        .flat_map(|(every_s, phase_s)| [false, true].map(|it| play(every_s, phase_s, it)))
        .collect()
}

#[track_caller]
fn check(kind: &str, [old, new]: [[i32; 2]; 2], seconds: impl Iterator<Item = i64>, owed: &str) {
    let rules = planned(&drawn(&Rules::default(), "zone", passed(old), 0), json!({kind: ["zone"]}));
    for s in seconds {
        let later = drawn(&rules, "zone", passed(new), 1_000 * s);
        assert_eq!(Vec::from_iter(breaches([&rules, &later], s)), [owed], "redrawn at {s} s");
    }
}

#[test]
fn a_zone_that_is_moved_away_has_been_entered_once() {
    check("forbidden_zones", [[200, 220], AWAY], (222..300).step_by(7), "entry /entry");
    check("forbidden_zones", [[200, 400], AWAY], (240..460).step_by(7), "entry /entry");
    check("forbidden_zones", [[200, 220], AWAY], (140..200).step_by(7), "");
}

#[test]
fn a_zone_that_is_moved_to_where_a_truck_has_been_has_not_been_entered() {
    check("forbidden_zones", [AWAY, [200, 220]], (222..340).step_by(7), "");
    check("forbidden_zones", [AWAY, [200, 220]], (140..200).step_by(7), "entry /entry");
    check("forbidden_zones", [AWAY, [200, 400]], (200..340).step_by(7), "entry /entry");
}

#[test]
fn a_zone_that_is_redrawn_around_a_truck_keeps_its_alert() {
    check("forbidden_zones", [[200, 400], [190, 410]], (150..460).step_by(7), "entry /entry");
}

#[test]
fn a_secure_zone_is_left_by_its_outline_of_that_time() {
    check("secure_zones", [[-9, 200], [-9, 900]], (270..330).step_by(7), "exit /exit");
    check("secure_zones", [[-9, 200], [-9, 900]], (140..200).step_by(7), "");
    check("secure_zones", [AWAY, [-9, 200]], (240..300).step_by(7), "");
}

fn of_risk(rules: &Rules, zones: &[&str], now_ms: Millis) -> Rules {
    let risk_zones = zones.iter().map(|it| it.to_string()).collect();
    let weights = Weights { risk_zones, ..Weights::default() };
    rules.after(weights::saving(rules, &weights).unwrap(), now_ms)
}

#[test]
fn a_zone_is_of_risk_for_the_fixes_from_while_it_was() {
    let safe = planned(&drawn(&Rules::default(), "zone", passed([200, 220]), 0), json!({}));
    let risky = of_risk(&safe, &["zone"], 0);
    for s in [222, 235, 250, 265] {
        let deleted = risky.after(zones::deleting(&risky, "zone").unwrap(), 1_000 * s);
        for later in [deleted, of_risk(&risky, &[], 1_000 * s)] {
            assert_eq!(Vec::from_iter(breaches([&risky, &later], s)), ["entry /entry"], "{s}");
        }
        let later = of_risk(&safe, &["zone"], 1_000 * s);
        assert_eq!(Vec::from_iter(breaches([&safe, &later], s)), [""], "{s}");
    }
}

#[test]
fn no_rename_changes_an_alert_whoever_gets_the_old_name() {
    let rules = drawn(&Rules::default(), "gate-1", passed([200, 400]), 0);
    let rules = drawn(&rules, "gate-2", passed(AWAY), 0);
    let rules = planned(&rules, json!({"forbidden_zones": ["gate-1", "gate-2"]}));
    for s in [190, 250, 300, 420, 460] {
        let rename = |rules: &Rules, old, new| {
            let changes = zones::renaming(rules, old, new).unwrap();
            assert_eq!(changes.len(), 1);
            rules.after(changes, 1_000 * s)
        };
        let renamed = rename(&rules, "gate-1", "gate-0");
        let around = drawn(&renamed, "gate-1", passed([100, 500]), 1_000 * s);
        for later in [rename(&renamed, "gate-2", "gate-1"), around, renamed] {
            assert_eq!(Vec::from_iter(breaches([&rules, &later], s)), ["entry /entry"], "{s}");
        }
    }
}

#[test]
fn a_zone_that_takes_the_name_of_a_deleted_one_keeps_its_own_past() {
    let rules = drawn(&Rules::default(), "depot", passed([0, 20]), 0);
    let rules = drawn(&rules, "yard", passed([100, 120]), 0);
    let mute = Mute { zone: rules.zone_id("depot").ok(), ..mute(0..9, Vec::new()) };
    let rules = rules.after(vec![store::put(mute.key(), &mute)], 0);
    let rules = rules.after(zones::deleting(&rules, "yard").unwrap(), 900_000);
    let rules = rules.after(zones::renaming(&rules, "depot", "yard").unwrap(), 900_000);
    let places = [10.0, 110.0].map(|s| Point::from_degrees(0.0, lon_at(s)));
    assert_eq!(places.map(|it| rules.mutes_places(it, it, 100_000)), [true, false]);
}

#[test]
fn other_outlines_push_out_no_muted_one_and_none_that_triage_needs() {
    let large = |number: i64| {
        let edge = (1..POINTS_MAX - 1).map(|it| [9.0 + it as f64 / 1e4, 50.0]);
        let tip = [[9.0, 51.0 + number as f64 / 1e3]];
        polygon(tip.into_iter().chain(edge).chain(tip))
    };
    let rules = drawn(&Rules::default(), "depot", passed(AWAY), 0);
    let mute = Mute { zone: rules.zone_id("depot").ok(), ..mute(0..9, Vec::new()) };
    let rules = rules.after(vec![store::put(mute.key(), &mute)], 0);
    let mut rules = drawn(&rules, "depot", passed([0, 20]), 900_000);
    for number in 1..150 {
        rules = drawn(&rules, "port", large(number), 900_000 + number);
    }
    let depot = zones::key(&rules.zone_id("depot").unwrap());
    let forgotten = |needed_ms, retained_ms| {
        let surplus = room::surplus(&rules, needed_ms, retained_ms);
        assert!(surplus.iter().all(|it| it.until_ms <= needed_ms));
        (surplus.iter().any(|it| it.key.ends_with(&depot)), surplus.len())
    };
    assert!(matches!(forgotten(999_999, 0), (false, 50..100)));
    assert!(matches!(forgotten(900_040, 0), (false, 40..50)));
    assert_eq!(forgotten(899_999, 0), (false, 0));
    assert_eq!(forgotten(Millis::MAX, 9_000_000), (true, rules.past.all().len()));
}
