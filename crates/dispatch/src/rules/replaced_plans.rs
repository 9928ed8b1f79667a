//! A plan that is replaced or deleted goes on holding for the fixes from before that.
//!
//! Those are judged up to a minute later. Without it, they would have no plan, and its alerts would
//! end. The new plan will not do for them either: a new route begins where the vehicle is now.

use convoy_core::{Alarms, Millis, Vehicle};
use convoy_service::ServiceError;
use convoy_triage::{IN_DOUBT_MS, Plan};
use serde::{Deserialize, Serialize};

use super::plans::Assignment;
use super::tenant_plans::Author;
use crate::store;
use crate::tags::Tag;

const REPLACED_MAX: usize = 100;
/// So many of the latest may have any size. The earlier ones share these bytes.
const LARGE_MAX: usize = 4;
const BYTES_MAX: usize = 256 << 10;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Replaced {
    pub vehicles: Vec<Vehicle>,
    pub tag: Option<Tag>,
    pub plan: Plan,
    pub author: Author,
}

impl Replaced {
    /// Takes the span of the next, if that goes on from it unchanged.
    fn absorb(&mut self, next: &Self) -> bool {
        let (span_ms, next_ms) = (self.plan.span_ms.clone(), &next.plan.span_ms);
        let is_same = span_ms.end == next_ms.start
            && *self == Self { plan: Plan { span_ms, ..next.plan.clone() }, ..next.clone() };
        if is_same {
            self.plan.span_ms.end = next_ms.end;
        }
        is_same
    }
}

/// Puts a save off until some of these are spent. To drop one would misjudge its fixes.
pub fn check_room(replaced: &[Replaced]) -> convoy_service::Result<()> {
    let earlier = &replaced[..replaced.len().saturating_sub(LARGE_MAX)];
    let has_room = replaced.len() <= REPLACED_MAX && store::to_bytes(&earlier).len() <= BYTES_MAX;
    let why = "this plan has been changed too often in the last minutes";
    has_room.then_some(()).ok_or_else(|| ServiceError::Overloaded(why.into()))
}

impl Assignment {
    /// Its plan, without the time that belongs to those before it.
    pub fn in_effect(&self) -> Plan {
        let start_ms = self.plan.span_ms.start.max(self.replaced_ms.unwrap_or(Millis::MIN));
        Plan { span_ms: start_ms..self.plan.span_ms.end, ..self.plan.clone() }
    }

    /// A corridor that goes on without a break keeps its start, by which an alert's page knows it.
    pub fn keep_start(&mut self, old: &Self, now_ms: Millis) {
        if self.plan.corridor.is_some()
            && (&self.plan.corridor, &self.vehicles, &self.tag)
                == (&old.plan.corridor, &old.vehicles, &old.tag)
            && self.plan.span_ms.start == now_ms
            && old.plan.span_ms.contains(&now_ms)
        {
            self.plan.span_ms.start = old.plan.span_ms.start;
        }
    }

    pub fn deleted(&self, judged_ms: Millis, now_ms: Millis) -> Self {
        let (vehicles, tag, note, plan) = Default::default();
        let replaced = self.rest(judged_ms, now_ms);
        Self { vehicles, tag, note, plan, replaced, is_deleted: true, ..self.clone() }
    }

    /// Whether no fix is left to be judged by the plans that it has replaced.
    pub fn is_spent(&self, judged_ms: Millis) -> bool {
        self.replaced.iter().all(|it| it.plan.span_ms.end <= judged_ms - IN_DOUBT_MS)
    }

    /// What is left of it when it ends early, if all fixes before `judged_ms` have their rules.
    pub fn rest(&self, judged_ms: Millis, end_ms: Millis) -> Vec<Replaced> {
        let Self { vehicles, tag, author, mut replaced, .. } = self.clone();
        // Alarms count when they arrive, whatever their time.
        replaced.push(Replaced {
            vehicles,
            tag,
            plan: Plan { alarms: Alarms::NONE, ..self.in_effect() },
            author,
        });
        replaced.retain_mut(|Replaced { plan: Plan { span_ms, corridor, .. }, .. }| {
            span_ms.end = span_ms.end.min(end_ms);
            // Only its zones can still be in doubt.
            corridor.take_if(|_| span_ms.end <= judged_ms);
            span_ms.end > span_ms.start.max(judged_ms - IN_DOUBT_MS)
        });
        replaced.dedup_by(|next, it| it.absorb(next));
        replaced
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use convoy_core::{Fix, Point, Settings};
    use convoy_service::RecordChange;
    use convoy_triage::Local;
    use serde_json::{Value, json};

    use super::super::plan_form::PlanForm;
    use super::super::shape::{GeoJson, POINTS_MAX, Shape};
    use super::super::{Rules, plans, zones};
    use super::*;
    use crate::input::stamp;
    use crate::tags::Tags;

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
            let (judged_ms, now_ms) = (settings.start_of(slice), settings.close_of(slice) - 1);
            form.from.get_or_insert(stamp(now_ms));
            plans::saving(rules, name, &form.try_into().unwrap(), judged_ms, now_ms).unwrap()
        }
    }

    fn delete(rules: &Rules, slice: i64) -> Vec<RecordChange> {
        let settings = Settings::default();
        plans::deleting(rules, "night", settings.start_of(slice), settings.close_of(slice) - 1)
    }

    /// The truck stands in its yard, and drives east at 80 km/h from 100 s on.
    fn breaches(edits: &[Edit]) -> String {
        let ring =
            [[0.998, -0.002], [1.002, -0.002], [1.002, 0.002], [0.998, 0.002], [0.998, -0.002]];
        let yard = GeoJson::Polygon { coordinates: vec![ring.map(Vec::from).into()] };
        let (yard, mut rules) = (("yard".into(), Shape::try_from(yard).unwrap()), Rules::default());
        let draw = |rules: &Rules, _| zones::save(rules, &[yard.clone()].into(), 0).unwrap();
        let (mut local, mut found) = (Local::new(&Settings::default(), -1), Vec::new());
        let fix = |s: i64| {
            Fix::new(1_000 * s, Point::from_degrees(0.0, 1.0 + 2e-4 * (s - 100).max(0) as f64))
        };
        local.fixes.add(b"truck", (0..700).step_by(5).map(|s| (fix(s), 1_000 * s)));
        for slice in 0..60 {
            for (_, edit) in [(0, &draw as _)].iter().chain(edits).filter(|it| it.0 == slice) {
                rules = rules.changed(edit(&rules, slice).into_iter().map(|it| (it.key, it.value)));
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
        let again =
            save(json!({"secure_zones": ["yard"], "route": route([[1.0, 0.0], [1.0, 1.0]])}));
        let rename = |rules: &Rules, _| zones::renaming(rules, "yard", &"depot".into()).unwrap();
        for slice in 1..30 {
            assert_eq!(breaches(&[(0, &again), (slice, &again)]), "exit corridor", "{slice}");
            assert_eq!(
                breaches(&[(0, &again), (slice, &again), (slice, &rename)]),
                "exit corridor"
            );
        }
        assert_eq!(
            breaches(&Vec::from_iter((0..90).map(|it| (it / 3, &again as _)))),
            "exit corridor"
        );
    }

    #[test]
    fn a_replaced_plan_keeps_a_zone_that_is_deleted() {
        let erase = |rules: &Rules, slice| {
            zones::deleting(rules, &"yard".into(), Settings::default().close_of(slice) - 1).unwrap()
        };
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
        let draw = |rules: &Rules, _| zones::save(rules, &[port.clone()].into(), 0).unwrap();
        let [old, new] = [json!({"forbidden_zones": ["port"]}), json!({})].map(save);
        let erase = |rules: &Rules, slice| {
            zones::deleting(rules, &port.0, Settings::default().close_of(slice) - 1).unwrap()
        };
        let rename = |rules: &Rules, _| zones::renaming(rules, "yard", &port.0).unwrap();
        for slice in 1..15 {
            let edits: [Edit; 5] =
                [(0, &draw), (0, &old), (slice, &new), (slice, &erase), (slice, &rename)];
            assert_eq!(breaches(&edits), "", "{slice}");
        }
    }

    #[test]
    fn handing_over_to_a_plan_of_another_name_changes_no_alert() {
        let [night, day] =
            ["night", "day"].map(|it| save_as(it, json!({"secure_zones": ["yard"]})));
        for (saved, later) in (1..20).flat_map(|it| [0, 2, 9].map(|later| (it, later))) {
            let found = breaches(&[(0, &night), (saved, &day), (saved + later, &delete)]);
            assert_eq!(found, "exit", "{saved} {later}");
        }
        assert_eq!(breaches(&[(0, &night), (30, &delete)]), "exit /exit");
    }

    #[test]
    fn a_plan_that_is_deleted_first_holds_for_the_fixes_from_before() {
        let [night, day] =
            ["night", "day"].map(|it| save_as(it, json!({"secure_zones": ["yard"]})));
        for (slice, next) in (1..20).flat_map(|it| [(it, &day), (it, &night)]) {
            assert_eq!(
                breaches(&[(0, &night), (slice, &delete), (slice, next)]),
                "exit",
                "{slice}"
            );
        }
    }

    #[test]
    fn a_deleted_plan_is_not_listed_and_a_later_change_removes_its_record() {
        let after = |rules: &Rules, changes: Vec<RecordChange>| {
            rules.changed(changes.into_iter().map(|it| (it.key, it.value)))
        };
        let [night, day] = ["night", "day"].map(|it| save_as(it, json!({"stop_s_max": 600})));
        let rules = after(&Rules::default(), night(&Rules::default(), 0));
        let rules = after(&rules, delete(&rules, 5));
        assert_eq!((rules.plans.by_name.len(), rules.records.len()), (0, 1));
        assert_eq!(Vec::from_iter(after(&rules, day(&rules, 30)).records.keys()), ["plan/day"]);
    }

    /// Two plans, the slice at whose close the second takes over, and what is owed.
    fn handovers() -> [([Value; 2], i64, &'static str); 4] {
        let along =
            |lons: [f64; 2]| json!({"route": route(lons.map(|it| [it, 0.0])), "width_m": 200});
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
            let tags = Tags::from_csv(&format!("vehicle,cargo\ntruck,{cargo}\n"));
            move |rules: &Rules, _| Vec::from_iter(tags.changes_since(&rules.tags))
        });
        for ([mut old, mut new], slice, owed) in handovers() {
            (old["tag"], new["tag"]) = (json!("cargo:wire"), json!("cargo:sand"));
            let (old, new) = (save_as("old", old), save_as("new", new));
            assert_eq!(breaches(&[(0, &old), (0, &new), (0, &wire), (slice, &sand)]), owed);
        }
    }

    #[test]
    fn only_a_corridor_that_is_saved_unchanged_keeps_its_start() {
        let along = |lon| save(json!({"route": route([[1.0, 0.0], [lon, 0.0]])}));
        let mut rules = Rules::default();
        for (slice, lon, since) in [(0, 2.0, 0), (10, 2.0, 0), (20, 3.0, 20)] {
            rules =
                rules.changed(along(lon)(&rules, slice).into_iter().map(|it| (it.key, it.value)));
            let start_ms = rules.plans.by_name["run"].plan.span_ms.start;
            assert_eq!(start_ms, Settings::default().close_of(since) - 1);
        }
    }

    fn saved_at(rules: &Rules, mut plan: Value, now_ms: Millis) -> convoy_service::Result<Rules> {
        (plan["vehicles"], plan["from"]) = (json!(["truck"]), json!(stamp(now_ms)));
        let new = PlanForm::deserialize(&plan).unwrap().try_into().unwrap();
        let changes = plans::saving(rules, "run", &new, now_ms - 55_000, now_ms)?;
        Ok(rules.changed(changes.into_iter().map(|it| (it.key, it.value))))
    }

    #[test]
    fn however_often_a_plan_is_saved_each_fix_keeps_its_own() {
        let mut rules = Rules::default();
        for s in 0..400 {
            let plan = json!({"route": route([[1.0, 0.0], [2.0, 0.0]]), "width_m": 200 + s});
            rules = saved_at(&rules, plan, 1_000 * s).unwrap();
            let plans = &convoy_triage::Rules::plans(&rules)["truck"];
            for fix_s in (s - 55).max(0)..=s {
                let held = plans.iter().filter(|it| it.span_ms.contains(&(1_000 * fix_s)));
                let widths = held.map(|it| i64::from(it.corridor.as_ref().unwrap().width_m));
                assert_eq!(Vec::from_iter(widths), [200 + fix_s]);
            }
        }
    }

    #[test]
    fn a_save_waits_if_there_is_no_room_for_the_plan_that_it_replaces() {
        let line = Vec::from_iter((0..POINTS_MAX).map(|it| [9.0 + it as f64 / 1e3, 50.0]));
        let long = |width_m: i64| json!({"route": {"type": "LineString", "coordinates": line}, "width_m": width_m});
        let refusals = |every_ms: Millis, wider_m: i64| {
            let (mut rules, mut refusals) = (Rules::default(), 0);
            for it in 0..20 {
                match saved_at(&rules, long(200 + it * wider_m), it * every_ms) {
                    Ok(next) => rules = next,
                    Err(ServiceError::Overloaded(_)) => refusals += 1,
                    Err(error) => panic!("{error}"),
                }
            }
            saved_at(&rules, long(100), 19 * every_ms + 60_000).unwrap();
            refusals
        };
        assert_eq!([refusals(100, 0), refusals(15_000, 1)], [0, 0]);
        assert!(refusals(100, 1) > 0);
    }

    #[test]
    fn a_new_route_does_not_hold_for_the_fixes_from_before_it() {
        // In slice 30 it is at 1.051 degrees east.
        let [first, next] = [[1.0, 1.052], [1.051, 2.0]]
            .map(|it| save(json!({"route": route(it.map(|lon| [lon, 0.0])), "width_m": 200})));
        assert_eq!(breaches(&[(0, &first), (30, &next)]), "");
    }
}
