//! Plans that begin or change while a breach goes on, and those of a tenant beside the service's guard.

use convoy_core::Fix;
use convoy_triage::{Corridor, Local, Plan};

use super::stage::{Orders, Story, in_words, off, place, way};
use super::{
    NEVER, YARD, dark_after, forbidding, halting, motorway, planned, securing, vans, watched,
};

fn of_tenant(orders: Orders) -> Orders {
    Orders { tenants_plan: orders.plan, ..Orders::default() }
}

#[test]
fn a_tenants_longer_limits_leave_the_services_guard_as_it_is() {
    let limits =
        |s: i64| planned(&[], |it| [it.stop_ms_max, it.dark_ms_max] = [Some(1_000 * s); 2]);
    let stop = |orders| Story::new(1_400, halting(), orders);
    let dark = |orders| Story::new(900, off(500, NEVER, halting()), orders);
    let beside = |service, s| Orders { tenants_plan: limits(s).plan, ..service };
    for service in [watched(), planned(&[], |_| {})] {
        stop(beside(service.clone(), 604_800)).gives("stop");
        dark(beside(service, 604_800)).gives("dark");
    }
    stop(beside(watched(), 604_800)).with(vans(3, 100, NEVER)).gives("");
    stop(beside(watched(), 960)).with(vans(3, 100, NEVER)).gives("stop");
    stop(beside(watched(), 960)).gives("stop");
    dark(Orders { tenants_plan: dark_after(120).plan, ..watched() }).gives("dark");
    stop(of_tenant(limits(604_800))).gives("");
    dark(beside(Orders { is_watched: true, ..dark_after(3_600) }, 604_800)).gives("");
}

#[test]
fn a_tenants_short_limit_hides_no_breach_of_the_services() {
    let found = |orders: Orders, times_s: &[i64]| {
        let story = Story::new(0, motorway(), orders);
        let mut local = Local::new(&Default::default(), -1);
        // It stands, so no silence takes the place of the service's `dark`.
        let fix = |s: i64| Fix::new(1_000 * s, place([0.0, 0.0]));
        local.fixes.add(b"v0", times_s.iter().map(|s| (fix(*s), 1_000 * s)));
        in_words(&Vec::from_iter((0..130).flat_map(|it| story.take(&mut local, it))))
    };
    let beside = |service| Orders { tenants_plan: dark_after(60).plan, ..service };
    for service in [dark_after(300), planned(&[], |_| {})] {
        assert_eq!(found(beside(service.clone()), &[0, 90, 180, 270, 360]), "dark /dark dark");
        assert_eq!(found(beside(service.clone()), &[0, 20, 40]), "dark");
        assert_eq!(found(beside(service), &[0, 20, 40, 500]), "dark");
    }
    assert_eq!(found(beside(Orders::default()), &[0, 90, 180, 270, 360]), "dark");
    let tagged = |service| found(declared(service, dark_after(60)), &[0, 90, 180, 270, 360]);
    assert_eq!([dark_after(300), Orders::default()].map(tagged), ["dark /dark dark", "dark"]);
}

/// Its tenant has tagged it, and the service has a plan for that tag.
fn declared(service: Orders, of_tag: Orders) -> Orders {
    let mut zones = [service.zones.clone(), of_tag.zones].concat();
    zones.sort();
    zones.dedup();
    Orders { declared_plan: of_tag.plan, zones, ..service }
}

fn routed(end_m: f64) -> Orders {
    planned(&[], |it| {
        it.corridor = Some(Corridor::new(&[[0.0, 0.0], [end_m, 0.0]].map(place), 400))
    })
}

fn stopping_anywhere() -> Orders {
    let county = ("county", [-50_000, -50_000, 50_000, 50_000]);
    planned(&[county], |it| (it.stop_zones, it.stop_ms_max) = (vec!["county".into()], Some(60_000)))
}

#[test]
fn a_tenants_tag_lifts_none_of_the_services_corridors_and_stops() {
    let drive = |service, of_tag| Story::new(300, motorway(), declared(service, of_tag));
    drive(routed(900.0), routed(44_000.0)).gives("corridor");
    drive(routed(900.0), stopping_anywhere()).gives("corridor");
    drive(routed(44_000.0), routed(900.0)).gives("");
    drive(watched(), routed(900.0)).gives("corridor");
    let stop = |service| Story::new(700, halting(), declared(service, stopping_anywhere()));
    stop(planned(&[], |it| it.stop_ms_max = Some(120_000))).gives("stop");
    stop(watched()).gives("");
    stop(Orders::default()).gives("");
}

#[test]
fn a_tenants_tag_lifts_none_of_the_services_limits() {
    let week = || planned(&[], |it| [it.stop_ms_max, it.dark_ms_max] = [Some(604_800_000); 2]);
    for (service, owed) in [(watched(), ["stop", "dark"]), (Orders::default(), ["", ""])] {
        let orders = declared(service, week());
        Story::new(1_400, halting(), orders.clone()).gives(owed[0]);
        Story::new(900, off(500, NEVER, halting()), orders).gives(owed[1]);
    }
}

#[test]
fn a_tenants_tag_lifts_none_of_the_services_zones() {
    let mut leave = planned(&[("port", PORT)], |it| it.stop_zones = vec!["port".into()]);
    leave.weights.risk_zones.insert("port".into());
    for (is_watched, owed) in [(true, "entry /entry"), (false, "")] {
        let service = Orders { is_watched, plan: None, ..leave.clone() };
        Story::new(300, motorway(), declared(service, leave.clone())).gives(owed);
    }
    let leaving = |service, edges| {
        let of_tag = planned(&[("site", edges)], |it| it.secure_zones = vec!["site".into()]);
        Story::new(400, way(&[(100, 0, 0), (1_100, 20_000, 0)]), declared(service, of_tag))
    };
    leaving(securing("yard"), [-900, -900, 30_000, 900]).gives("exit");
    leaving(watched(), YARD).gives("exit");
    leaving(watched(), [-900, -900, 30_000, 900]).gives("");
}

#[test]
fn the_secure_zone_of_a_tenants_tag_ends_no_exit_of_the_services() {
    let mill =
        planned(&[("mill", [3_800, -200, 4_200, 200])], |it| it.secure_zones = vec!["mill".into()]);
    let marks = [(100, 0, 0), (300, 4_000, 0), (520, 4_000, 0), (920, 14_000, 0)];
    let tagged = declared(securing("yard"), mill);
    let untagged = Orders { declared_plan: None, ..tagged.clone() };
    for tagged_s in [0, 200, 350] {
        let story = Story::new(700, way(&marks), untagged.clone()).then(tagged_s, tagged.clone());
        story.then(450, untagged.clone()).gives("exit");
    }
}

#[test]
fn an_exit_goes_on_when_its_zone_changes_sides() {
    let (own, of_tag) = (securing("yard"), declared(watched(), securing("yard")));
    for (first, then) in [(&own, &of_tag), (&of_tag, &own)] {
        for changed_s in [60, 115, 300] {
            let story = Story::new(500, way(&[(100, 0, 0), (1_100, 20_000, 0)]), first.clone());
            story.then(changed_s, then.clone()).gives("exit");
        }
    }
}

#[test]
fn a_corridors_alert_goes_on_when_its_plan_changes_sides() {
    let line = [[0.0, 0.0], [900.0, 0.0]].map(place);
    let service = planned(&[], |it| it.corridor = Some(Corridor::new(&line, 400)));
    let tenant = of_tenant(service.clone());
    for (first, then) in [(&service, &tenant), (&tenant, &service)] {
        Story::new(400, motorway(), first.clone()).then(300, then.clone()).gives("corridor");
    }
}

#[test]
fn a_deleted_corridors_alert_ends_though_the_truck_is_near_the_edge_of_another() {
    let along = |line: [[f64; 2]; 2]| {
        planned(&[], |it| it.corridor = Some(Corridor::new(&line.map(place), 400)))
    };
    let service = along([[-1_000.0, 185.0], [8_000.0, 185.0]]);
    let tenants_plan = along([[0.0, 0.0], [900.0, 0.0]]).plan;
    let both = Orders { tenants_plan, ..service.clone() };
    Story::new(600, motorway(), both).then(200, service).gives("corridor /corridor corridor");
}

/// The truck is in it from 100 to 120 s.
const PORT: [i32; 4] = [2_200, -5_000, 2_640, 5_000];

#[test]
fn a_crossing_is_raised_though_its_plan_is_gone_when_later_fixes_bear_it_out() {
    let unplanned = Orders { plan: None, ..forbidding(PORT) };
    for later in [Orders { is_watched: true, ..unplanned.clone() }, unplanned] {
        for from_s in [121, 135, 150] {
            let story = Story::new(400, motorway(), forbidding(PORT));
            story.then(from_s, later.clone()).gives("entry /entry");
        }
    }
}

#[test]
fn a_zone_of_risk_is_not_entered_before_the_plan_that_guards_the_truck() {
    let mut orders = planned(&[("port", PORT)], |it| it.span_ms.start = 125_000);
    orders.weights.risk_zones.insert("port".into());
    Story::new(300, motorway(), orders).gives("");
}

#[test]
fn a_gap_between_two_plans_leaves_one_entry_for_one_pass() {
    // It is in the zone from 100 to 190 s.
    let orders = Orders { is_watched: true, ..forbidding([2_200, -5_000, 4_180, 5_000]) };
    let during = |span_ms| orders.plan.clone().map(|it| Plan { span_ms, ..it });
    for (until_ms, from_ms) in [(175_000, 195_000), (188_000, 200_000)] {
        let (plan, tenants_plan) = (during(0..until_ms), during(from_ms..i64::MAX));
        let orders = Orders { plan, tenants_plan, ..orders.clone() };
        Story::new(400, motorway(), orders).gives("entry /entry");
    }
}

#[test]
fn an_entry_is_raised_though_its_plan_ends_in_the_same_slice() {
    let mut orders = Orders { is_watched: true, ..forbidding(PORT) };
    orders.plan.as_mut().unwrap().span_ms.end = 117_000;
    let story = Story::new(200, motorway(), orders);
    let mut local = Local::new(&Default::default(), -1);
    let fix = |s: i64| Fix::new(1_000 * s, place([22.0 * (s - 12) as f64, 0.0]));
    local.fixes.add(b"v0", (0..300).map(|s| (fix(s), 1_000 * s)));
    let entries = Vec::from_iter((0..20).flat_map(|it| story.take(&mut local, it)));
    assert_eq!(in_words(&entries), "entry /entry");
}

/// How many of some trucks are raised, that went dark on the road so long before their watch began.
fn raised_of_dark(trucks: usize, before_s: i64) -> usize {
    let colleagues = Vec::from_iter((0..trucks).map(|it| format!("t{it:04}").into()));
    let watch = Orders { colleagues, ..Orders::default() };
    let mut local = Local::new(&Default::default(), -1);
    for (number, truck) in watch.colleagues.iter().enumerate() {
        let fix = |s: i64| Fix::new(1_000 * s, place([20.0 * s as f64, 500.0 * number as f64]));
        local.fixes.add(truck.as_bytes(), (0..=60).step_by(10).map(|s| (fix(s), 1_000 * s)));
    }
    let story = Story::new(0, motorway(), Orders::default()).then(60 + before_s, watch);
    let entries =
        Vec::from_iter((0..before_s / 10 + 100).flat_map(|it| story.take(&mut local, it)));
    in_words(&entries).split(' ').filter(|it| *it == "dark").count()
}

#[test]
fn hundreds_that_are_dark_when_their_guard_begins_are_all_raised() {
    assert_eq!(raised_of_dark(700, 400), 700);
}

#[test]
fn so_are_those_whose_last_fix_is_nearly_an_hour_old() {
    assert_eq!(raised_of_dark(700, 3_400), 700);
}

#[test]
fn a_parked_truck_that_wakes_outside_has_left_its_yard_however_many_share_its_guard() {
    // It is dark from 100 s on, gets its plan at 900 s, and is next heard two minutes later.
    let beside = |trucks: usize| {
        let stolen = off(100, 1_020, way(&[(960, 0, 0), (1_960, 10_000, 0)]));
        let colleagues = Vec::from_iter((0..trucks).map(|it| format!("t{it:04}").into()));
        let guarded = Orders { colleagues, ..securing("yard") };
        in_words(&Story::new(1_600, stolen, Orders::default()).then(900, guarded).play(0, false))
    };
    assert_eq!(beside(0), "exit");
    assert_eq!(beside(700), "exit");
}
