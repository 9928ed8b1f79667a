//! What a slice costs at the limits, in counted work, and that no breach is lost for it.

use std::sync::Arc;

use convoy_core::evidence::{Ask, Evidence, Recording};
use convoy_core::{Fix, Millis, Settings};
use convoy_triage::{Corridor, Entry, Input, Intake, Machine, Rules, Seed};

use crate::stage::{Orders, Story, Way, ZONE_QUESTIONS, in_words, off, place, way};
use crate::{YARD, forbidding, motorway, planned, securing, stairs, watched};

fn record(fixes: &mut Recording, name: &str, way: &Way, every_ms: Millis, length_s: i64) {
    let fix = |ms: Millis| Some((Fix::new(ms, place(way(ms as f64 / 1e3)?)), ms));
    let times_ms = (0..1_000 * (length_s + 45)).step_by(every_ms as usize);
    fixes.add(name.as_bytes(), times_ms.filter_map(fix));
}

/// `see` gets each question with its answer.
fn play(
    fixes: &Recording,
    rules: Arc<dyn Rules>,
    length_s: i64,
    mut see: impl FnMut(&Ask, &Evidence),
) -> (Machine, Vec<Entry>) {
    let settings = Settings::default();
    let mut machine = Machine::new(&settings, -1, Default::default(), Seed::default());
    let mut all = Vec::new();
    for _ in 0..length_s / 10 {
        let input = Input { events: &[], settings, rules: rules.clone(), intake: Intake::Open };
        let entries;
        (machine, entries) = machine.run(input, |ask| {
            let evidence = fixes.answer(&settings, ask);
            see(ask, &evidence);
            evidence
        });
        all.extend(entries);
    }
    (machine, all)
}

/// One truck's breaches in 200 s, how often its zones were asked, and the most fixes in an answer.
fn judge(truck: &Way, orders: &Orders, every_ms: Millis) -> (String, usize, usize) {
    let (mut fixes, mut most) = (Recording::default(), 0);
    record(&mut fixes, "v0", truck, every_ms, 200);
    record(&mut fixes, "heard", &way(&[(0, 0, -9_000)]), 10_000, 200);
    ZONE_QUESTIONS.set(0);
    let rules = Story::new(0, way(&[]), orders.clone()).rules;
    let see = |_: &Ask, it: &Evidence| most = it.track(&"v0".into()).len().max(most);
    let (_, entries) = play(&fixes, rules, 200, see);
    (in_words(&entries), ZONE_QUESTIONS.get(), most)
}

#[test]
fn a_fast_tracker_costs_what_one_of_a_fix_a_second_does_and_breaks_the_same_rules() {
    let leaves = || way(&[(60, 0, 0), (200, 2_800, 0)]);
    let line = [[0.0, 0.0], [0.0, 9_000.0]].map(place);
    for (owed, truck, orders) in [
        ("exit", leaves(), securing("yard")),
        // It is jammed 8.5 s after it is clear of the yard.
        ("exit", Box::new(move |s| leaves()(s).filter(|_| s < 80.2)), securing("yard")),
        ("entry /entry", motorway(), forbidding([2_000, -900, 2_080, 900])),
        ("corridor", leaves(), planned(&[], |it| it.corridor = Some(Corridor::new(&line, 400)))),
        ("leap", Box::new(|s| Some([20.0 * s, if s < 70.3 { 0.0 } else { 9e4 }])), watched()),
        ("dark /dark", off(50, 130, motorway()), crate::dark_after(60)),
    ] {
        let [(_, usual, _), (found, asked, fixes)] =
            [1_000, 5].map(|it| judge(&truck, &orders, it));
        assert_eq!(found, owed);
        assert!(fixes <= 100 && asked <= 2 * usual, "{owed}: {fixes} fixes, {asked} for {usual}");
    }
}

/// With an odd count of fixes in a second, they take turns to begin one.
#[test]
fn two_fast_trackers_with_one_id_are_told_apart() {
    for every_ms in [200, 40, 5] {
        let is_second = move |s: f64| (s * 1e3 / every_ms as f64).round() % 2.0;
        let both: Way = Box::new(move |s| Some([20.0 * s * is_second(s), 0.0]));
        let (found, _, fixes) = judge(&both, &watched(), every_ms);
        assert!(found == "leap" && fixes <= 3 * 95, "{every_ms}: {found:?} in {fixes} fixes");
    }
}

#[test]
fn a_zone_is_asked_about_a_fix_once_and_not_at_all_far_from_its_edge() {
    let shunts = |east_m: f64| -> Way { Box::new(move |s| Some([east_m, 50.0 * (s / 9.0).sin()])) };
    let [middle, fence] =
        [0, YARD[2] - 25].map(|it| judge(&shunts(it.into()), &securing("yard"), 1_000));
    assert_eq!((&*middle.0, middle.1), ("", 0));
    // Five places for each of a slice's fixes, and for those of the 8 s before it.
    assert!(fence.0.is_empty() && (1..=20 * 5 * 20).contains(&fence.1), "{fence:?}");
}

#[test]
fn a_question_in_parts_has_the_same_answer() {
    let ((fixes, orders), settings) = (columns(1, 20, 3, 100), Settings::default());
    play(&fixes, Story::new(0, way(&[]), orders).rules, 100, |ask, whole| {
        let parts = ask.parts(6).map(|it| fixes.answer(&settings, &it));
        assert_eq!(parts.reduce(Evidence::merge).as_ref(), Some(whole));
    });
}

#[test]
fn guarded_vehicles_that_never_report_are_not_remembered() {
    let [alone, beside] = [0, 1_000].map(|absent| {
        let (fixes, mut orders) = columns(1, 1, 0, 60);
        orders.colleagues.extend((0..absent).map(|it| format!("absent-{it}").into()));
        play(&fixes, Story::new(0, way(&[]), orders).rules, 60, |_, _| ()).0.save(true)
    });
    assert!(alone == beside);
}

#[test]
fn a_truck_whose_watch_is_yet_to_begin_is_not_guarded_beside_one_that_never_reports() {
    let (mut fixes, absent) = (Recording::default(), vec!["absent".into()]);
    record(&mut fixes, "v0", &motorway(), 5_000, 60);
    let orders = Orders { colleagues: absent, ..Orders::default() };
    let rules = Story::new(0, way(&[]), orders.clone())
        .then(900, Orders { is_watched: true, ..orders })
        .rules;
    let saved = postcard::to_stdvec(&play(&fixes, rules, 60, |_, _| ()).0.save(true)).unwrap();
    assert!(!saved.windows(2).any(|it| it == b"v0"));
}

/// Trucks and vans that all take the same turns, in places 20 km apart. The trucks are watched.
fn columns(places: i32, trucks: i32, vans: i32, length_s: i64) -> (Recording, Orders) {
    let (mut fixes, mut orders) = (Recording::default(), watched());
    for (at, number) in (1..=places).flat_map(|at| (0..trucks + vans).map(move |it| (at, it))) {
        let name = format!("{}-{at}-{number}", if number < trucks { "truck" } else { "van" });
        let lag_s = if number < trucks { 0 } else { 15 };
        let (stairs, north_m) = (stairs(12, lag_s, (1_500, 16_000, 4_800)), f64::from(at) * 2e4);
        let way: Way = Box::new(move |s| stairs(s).map(|[x, y]| [x, y + north_m]));
        record(&mut fixes, &name, &way, 10_000, length_s);
        orders.colleagues.extend((number < trucks).then(|| name.into()));
    }
    (fixes, orders)
}

#[test]
fn a_crowd_of_watched_trucks_gets_few_looks_behind_and_hides_no_tail_elsewhere() {
    let (mut fixes, orders) = columns(1, 300, 0, 860);
    for (name, lag_s) in [("v0", 0), ("follower", 15)] {
        record(&mut fixes, name, &stairs(12, lag_s, (1_500 + lag_s, 16_000, 4_800)), 5_000, 860);
    }
    let (rules, mut most) = (Story::new(0, way(&[]), orders).rules, 0);
    let (_, entries) = play(&fixes, rules, 860, |ask, _| most = ask.leads.len().max(most));
    assert!((16..=17).contains(&most), "{most}");
    let of_truck =
        Vec::from_iter(entries.into_iter().filter(|it| it.assessment.incident.vehicle == "v0"));
    assert_eq!(in_words(&of_truck), "tail");
}

#[test]
fn the_suspects_of_all_trucks_together_are_bounded() {
    let (fixes, orders) = columns(260, 16, 64, 100);
    let (rules, mut seen) = (Story::new(0, way(&[]), orders).rules, 0);
    let see =
        |_: &Ask, it: &Evidence| seen = it.behind.iter().map(Vec::len).sum::<usize>().max(seen);
    let saved = postcard::to_stdvec(&play(&fixes, rules, 100, see).0.save(true)).unwrap();
    let kept = saved.windows(4).filter(|it| it == b"van-").count();
    assert!(seen > 250_000 && (100_000..=200_000).contains(&kept), "{kept} of {seen}");
}
