//! Each fix is judged by the plans that its vehicle had at its time.

use std::sync::Arc;

use convoy_core::{Fix, Millis, Point, Settings};
use convoy_service::{RecordChange, ServiceError};
use convoy_triage::Local;
use serde::Deserialize;
use serde_json::{Value, json};

use super::plan_form::PlanForm;
use super::shape::{GeoJson, Shape};
use super::{Rules, plans, zones};
use crate::input::stamp;
use crate::store;

/// Changes to the rules, at the close of a slice.
type Edit<'a> = (i64, &'a dyn Fn(&Rules, i64) -> Vec<RecordChange>);

fn save(plan: Value) -> impl Fn(&Rules, i64) -> Vec<RecordChange> {
    save_as("run", plan)
}

fn save_as(name: &str, mut plan: Value) -> impl Fn(&Rules, i64) -> Vec<RecordChange> {
    if plan["tag"].is_null() {
        plan["vehicles"] = json!(["truck"]);
    }
    move |rules, slice| {
        let (settings, mut form) = (Settings::default(), PlanForm::deserialize(&plan).unwrap());
        let now_ms = settings.close_of(slice) - 1;
        form.from.get_or_insert(stamp(now_ms));
        plans::saving(rules, name, form.try_into().unwrap(), now_ms).unwrap()
    }
}

fn delete(_: &Rules, _: i64) -> Vec<RecordChange> {
    vec![store::remove(plans::key("night"))]
}

/// The truck stands in its yard, and drives east at 80 km/h from 100 s on.
fn breaches(edits: &[Edit]) -> String {
    let ring = [[0.998, -0.002], [1.002, -0.002], [1.002, 0.002], [0.998, 0.002], [0.998, -0.002]];
    let yard = GeoJson::Polygon { coordinates: vec![ring.map(Vec::from).into()] };
    let (yard, mut rules) = (("yard".into(), Shape::try_from(yard).unwrap()), Rules::default());
    let draw = |rules: &Rules, _| zones::save(rules, &[yard.clone()].into()).unwrap();
    let (mut local, mut found) = (Local::new(&Settings::default(), -1), Vec::new());
    let fix = |s: i64| {
        Fix::new(1_000 * s, Point::from_degrees(0.0, 1.0 + 2e-4 * (s - 100).max(0) as f64))
    };
    local.fixes.add(b"truck", (0..700).step_by(5).map(|s| (fix(s), 1_000 * s)));
    for slice in 0..60 {
        for (_, edit) in [(0, &draw as _)].iter().chain(edits).filter(|it| it.0 == slice) {
            rules = rules.after(edit(&rules, slice), Settings::default().close_of(slice) - 1);
        }
        for entry in local.take(Settings::default(), Arc::new(rules.clone()), &[]) {
            let name = entry.assessment.incident.subject.rule().unwrap().name();
            found.extend(entry.raised.map(|_| name.to_owned()));
            found.extend(entry.assessment.is_closed().then(|| format!("/{name}")));
        }
    }
    found.join(" ")
}

fn route(line: [[f64; 2]; 2]) -> Value {
    json!({"type": "LineString", "coordinates": line})
}

#[test]
fn saving_a_plan_again_or_renaming_its_zone_changes_no_alert() {
    let again = save(json!({"secure_zones": ["yard"], "route": route([[1.0, 0.0], [1.0, 1.0]])}));
    let rename = |rules: &Rules, _| zones::renaming(rules, "yard", "depot").unwrap();
    for slice in 1..30 {
        assert_eq!(breaches(&[(0, &again), (slice, &again)]), "exit corridor", "{slice}");
        assert_eq!(breaches(&[(0, &again), (slice, &again), (slice, &rename)]), "exit corridor");
    }
    assert_eq!(breaches(&Vec::from_iter((0..90).map(|it| (it / 3, &again as _)))), "exit corridor");
}

#[test]
fn a_replaced_plan_keeps_a_zone_that_is_deleted() {
    let erase = |rules: &Rules, _| zones::deleting(rules, "yard").unwrap();
    let north = route([[1.0, 0.0], [1.0, 1.0]]);
    let [astray, routed] =
        [json!(["yard"]), json!([])].map(|it| json!({"stop_zones": it, "route": north}));
    for (old, new, slices, owed) in [
        (astray, routed, 1..30, "corridor"),
        (json!({"stop_zones": ["yard"], "stop_s_max": 60}), json!({}), 1..30, ""),
        (json!({"secure_zones": ["yard"]}), json!({}), 9..30, "exit /exit"),
    ] {
        let [old, new] = [old, new].map(save);
        for slice in slices {
            assert_eq!(breaches(&[(0, &old), (slice, &new), (slice, &erase)]), owed, "{slice}");
        }
    }
}

#[test]
fn a_replaced_plan_does_not_forbid_a_zone_that_takes_the_name_of_its_deleted_one() {
    let ring = [[5.0, 0.0], [5.1, 0.0], [5.1, 0.1], [5.0, 0.0]];
    let port = GeoJson::Polygon { coordinates: vec![ring.map(Vec::from).into()] };
    let port = ("port".to_owned(), Shape::try_from(port).unwrap());
    let draw = |rules: &Rules, _| zones::save(rules, &[port.clone()].into()).unwrap();
    let [old, new] = [json!({"forbidden_zones": ["port"]}), json!({})].map(save);
    let erase = |rules: &Rules, _| zones::deleting(rules, &port.0).unwrap();
    let rename = |rules: &Rules, _| zones::renaming(rules, "yard", &port.0).unwrap();
    for slice in 1..15 {
        let edits: [Edit; 5] =
            [(0, &draw), (0, &old), (slice, &new), (slice, &erase), (slice, &rename)];
        assert_eq!(breaches(&edits), "", "{slice}");
    }
}

#[test]
fn handing_over_to_a_plan_of_another_name_changes_no_alert() {
    let [night, day] = ["night", "day"].map(|it| save_as(it, json!({"secure_zones": ["yard"]})));
    for (saved, later) in (1..20).flat_map(|it| [0, 2, 9].map(|later| (it, later))) {
        let found = breaches(&[(0, &night), (saved, &day), (saved + later, &delete)]);
        assert_eq!(found, "exit", "{saved} {later}");
    }
    assert_eq!(breaches(&[(0, &night), (30, &delete)]), "exit /exit");
}

#[test]
fn a_plan_that_is_deleted_first_holds_for_the_fixes_from_before() {
    let [night, day] = ["night", "day"].map(|it| save_as(it, json!({"secure_zones": ["yard"]})));
    for (slice, next) in (1..20).flat_map(|it| [(it, &day), (it, &night)]) {
        assert_eq!(breaches(&[(0, &night), (slice, &delete), (slice, next)]), "exit", "{slice}");
    }
}

/// Two plans, the slice at whose close the second takes over, and what is owed.
fn handovers() -> [([Value; 2], i64, &'static str); 4] {
    let along = |lons: [f64; 2]| json!({"route": route(lons.map(|it| [it, 0.0])), "width_m": 200});
    let secured = || json!({"secure_zones": ["yard"]});
    [
        ([along([1.0, 1.052]), along([1.051, 2.0])], 30, ""),
        ([secured(), json!({})], 9, "exit /exit"),
        ([json!({}), json!({"forbidden_zones": ["yard"]})], 9, ""),
        ([secured(), secured()], 20, "exit"),
    ]
}

#[test]
fn an_edit_that_keeps_the_start_does_not_hold_for_the_fixes_from_before_it() {
    for (mut plans, slice, owed) in handovers() {
        plans.iter_mut().for_each(|it| it["from"] = json!(stamp(0)));
        let [old, new] = plans.map(save);
        assert_eq!(breaches(&[(0, &old), (slice, &new)]), owed);
        assert_eq!(breaches(&[(0, &old), (slice, &new), (slice + 1, &new)]), owed);
    }
}

#[test]
fn a_tags_plan_holds_for_the_fixes_from_while_the_truck_had_that_tag() {
    let [wire, sand] = ["wire", "sand"].map(|cargo| {
        move |rules: &Rules, _| rules.tags.editing(&format!("vehicle,cargo\ntruck,{cargo}\n"))
    });
    for ([mut old, mut new], slice, owed) in handovers() {
        (old["tag"], new["tag"]) = (json!("cargo:wire"), json!("cargo:sand"));
        let (old, new) = (save_as("old", old), save_as("new", new));
        assert_eq!(breaches(&[(0, &old), (0, &new), (0, &wire), (slice, &sand)]), owed);
    }
}

fn saved_at(rules: &Rules, mut plan: Value, now_ms: Millis) -> convoy_service::Result<Rules> {
    (plan["vehicles"], plan["from"]) = (json!(["truck"]), json!(stamp(now_ms)));
    let new = PlanForm::deserialize(&plan).unwrap().try_into().unwrap();
    let changes = plans::saving(rules, "run", new, now_ms)?;
    Ok(rules.after(changes, now_ms))
}

#[test]
fn however_often_a_plan_is_saved_each_fix_keeps_its_own() {
    let mut rules = Rules::default();
    for s in (0..400).step_by(2) {
        let plan = json!({"route": route([[1.0, 0.0], [2.0, 0.0]]), "width_m": 200 + s});
        rules = saved_at(&rules, plan, 1_000 * s).unwrap();
        for fix_s in (s - 55).max(0)..=s {
            let held = rules.at(1_000 * fix_s).plans("truck").into_iter();
            let widths = held.map(|it| i64::from(it.corridor.as_ref().unwrap().width_m));
            assert_eq!(Vec::from_iter(widths), [200 + fix_s / 2 * 2]);
        }
    }
}

#[test]
fn a_save_waits_after_a_hundred_changes_of_its_plan_within_three_minutes() {
    let mut rules = Rules::default();
    for ms in 0..=100 {
        rules = saved_at(&rules, json!({}), ms).unwrap();
    }
    assert!(matches!(saved_at(&rules, json!({}), 101), Err(ServiceError::Overloaded(_))));
    assert!(saved_at(&rules, json!({}), 180_000).is_ok());
}

#[test]
fn a_new_route_does_not_hold_for_the_fixes_from_before_it() {
    // In slice 30 it is at 1.051 degrees east.
    let [first, next] = [[1.0, 1.052], [1.051, 2.0]]
        .map(|it| save(json!({"route": route(it.map(|lon| [lon, 0.0])), "width_m": 200})));
    assert_eq!(breaches(&[(0, &first), (30, &next)]), "");
}
