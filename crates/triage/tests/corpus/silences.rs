//! Silences among outages and refusals, which only a cluster knows of.

use std::ops::Range;
use std::sync::Arc;

use convoy_core::evidence::{Evidence, Recording};
use convoy_core::{Fix, Point, Settings, Slice, Vehicle};
use convoy_triage::{Entry, Input, Intake, Machine, Reason, Seed};

use crate::Watched;

/// A shard's vehicles. Each drives at 80 km/h, and is heard at the start of the slices that it names.
/// Whenever the gateways are asked, they say that they have refused one that is called `named`.
type Shard<'a> = Vec<(String, &'a dyn Fn(Slice) -> bool)>;

fn play(shards: &[Shard], intake: impl Fn(Slice) -> Intake) -> Vec<Entry> {
    let (settings, mut watched) = (Settings::default(), Watched::default());
    let record = |shard: &Shard| {
        let mut recording = Recording::default();
        for (vehicle, is_heard) in shard {
            let fix =
                |it| Fix::new(settings.start_of(it), Point::from_degrees(0.0, 0.002 * it as f64));
            let track = (0..130).filter(|it| is_heard(*it)).map(fix);
            recording.add(vehicle.as_bytes(), track.map(|it| (it, it.time_ms)));
            watched.0.insert(vehicle.into());
        }
        recording
    };
    let recordings = Vec::from_iter(shards.iter().map(record));
    let (rules, mut all) = (Arc::new(watched), Vec::new());
    let mut machine = Machine::new(&settings, -1, Default::default(), Seed::default());
    for slice in 0..120 {
        let input = Input { events: &[], settings, rules: rules.clone(), intake: intake(slice) };
        let entries;
        (machine, entries) = machine.run(input, |ask| {
            let answer = |(shard, recording): (&Shard, &Recording)| {
                let mut ask = ask.clone();
                ask.vehicles.retain(|vehicle| shard.iter().any(|it| it.0 == *vehicle));
                recording.answer(&settings, &ask)
            };
            let mut evidence =
                shards.iter().zip(&recordings).map(answer).reduce(Evidence::merge).unwrap();
            evidence
                .unreached
                .extend(ask.vehicles.get("named").filter(|_| ask.with_refused).cloned());
            evidence
        });
        all.extend(entries);
    }
    all
}

/// Each silence's vehicle, the slice that its ID names, and the one in which it is raised.
fn raised(entries: &[Entry]) -> Vec<(Vehicle, Slice, Slice)> {
    let raised = entries.iter().filter(|it| it.raised.is_some()).map(|it| &it.assessment);
    raised.map(|it| (it.incident.vehicle.clone(), it.incident.born, it.slice)).collect()
}

fn during(slices: Range<Slice>, intake: Intake) -> impl Fn(Slice) -> Intake {
    move |slice| if slices.contains(&slice) { intake } else { Intake::Open }
}

#[test]
fn a_time_in_which_the_cluster_took_no_fixes_is_nobodys_silence() {
    let (back, gone) = (|it: Slice| !(15..55).contains(&it), |it: Slice| it <= 10);
    let shards = [vec![("back".into(), &back as _), ("gone".into(), &gone as _)]];
    for intake in [Intake::Unknown, Intake::Refusing] {
        // The fix at the start of slice 55 is saved before slice 50 closes. Of the closes
        // after that one, the first that is 65 s later is that of slice 57.
        assert_eq!(raised(&play(&shards, during(10..50, intake))), [("gone".into(), 16, 57)]);
    }
    assert_eq!(raised(&play(&shards, |_| Intake::Open)).len(), 2);
}

#[test]
fn trucks_whose_shard_refuses_while_others_save_get_time_to_report_again() {
    let (refused, gone, steady) =
        (|it: Slice| !(15..40).contains(&it), |it: Slice| it <= 10, |_| true);
    let turned_away = vec![("refused".into(), &refused as _)];
    let saving = vec![("gone".into(), &gone as _), ("steady".into(), &steady as _)];
    let entries = play(&[turned_away, saving], during(14..42, Intake::Refusing));
    assert_eq!(raised(&entries), [("gone".into(), 16, 16)]);
    // Its sender may be one that is refused, so it ranks lower until the refusals are over.
    let priority_in = |slice| {
        let last = &entries.iter().rfind(|it| it.assessment.slice <= slice).unwrap().assessment;
        (last.priority(), last.reasons.iter().any(|it| it.0 == Reason::Refused))
    };
    assert_eq!([16, 41, 42].map(priority_in), [(50, true), (50, true), (70, false)]);
}

#[test]
fn a_truck_that_a_gateway_names_as_refused_is_not_silent_although_its_shard_saves_others() {
    let (unheard, steady) = (|it: Slice| !(15..40).contains(&it), |_| true);
    let shard = vec![
        ("jammed".into(), &unheard as _),
        ("named".into(), &unheard as _),
        ("steady".into(), &steady as _),
    ];
    let entries = play(&[shard], during(10..42, Intake::Refusing));
    assert_eq!(raised(&entries), [("jammed".into(), 20, 20)]);
}

#[test]
fn endless_refusals_hide_a_quiet_shards_silence_for_minutes_at_most() {
    let (gone, steady) = (|it: Slice| it <= 10, |_| true);
    let shards = [vec![("gone".into(), &gone as _)], vec![("steady".into(), &steady as _)]];
    assert_eq!(raised(&play(&shards, |_| Intake::Refusing)), [("gone".into(), 16, 53)]);
}

#[test]
fn a_lone_fix_neither_ends_a_silence_nor_begins_another() {
    for (later, end) in [(&[30][..], None), (&[25, 40], None), (&[30, 31], Some(26))] {
        let is_heard = |it| it <= 10 || later.contains(&it);
        let entries = play(&[vec![("v".into(), &is_heard)]], |_| Intake::Open);
        let ended = entries.iter().find_map(|it| it.assessment.silence?.ended);
        assert_eq!(ended.map(|it| it.0), end, "{later:?}");
        assert_eq!(raised(&entries).len(), 1 + usize::from(end.is_some()), "{later:?}");
    }
}

#[test]
fn a_failure_of_the_feed_delays_its_silences_and_raises_only_those_that_last() {
    let (back, gone) = (|it: Slice| it <= 10 || it >= 30, |it: Slice| it <= 10);
    let vehicle =
        |number| (format!("v{number}"), if number < 250 { &gone as _ } else { &back as _ });
    let found = raised(&play(&[(0..300).map(vehicle).collect()], |_| Intake::Open));
    let slices = found.chunk_by(|a, b| a.2 == b.2).map(|it| (it[0].2, it.len()));
    assert_eq!(Vec::from_iter(slices), [(46, 250)]);
}

#[test]
fn a_silence_is_raised_wherever_in_a_slice_of_any_length_it_begins() {
    for slice_ms in [5_000, 10_000, 30_000, 60_000] {
        let settings = Settings { slice_ms, ..Settings::default() };
        let (mut watched, mut recording) = (Watched::default(), Recording::default());
        for last in 60..72 {
            let vehicle = Vehicle::from(format!("v{last}"));
            let fix = |it: i64| Fix::new(5_000 * it, Point::from_degrees(0.0, 0.001 * it as f64));
            recording.add(vehicle.as_bytes(), (0..=last).map(fix).map(|it| (it, it.time_ms)));
            watched.0.insert(vehicle);
        }
        let (rules, mut silences) = (Arc::new(watched), 0);
        let mut machine = Machine::new(&settings, -1, Default::default(), Seed::default());
        for _ in 0..900_000 / slice_ms {
            let input = Input { events: &[], settings, rules: rules.clone(), intake: Intake::Open };
            let entries;
            (machine, entries) = machine.run(input, |ask| recording.answer(&settings, ask));
            silences += raised(&entries).len();
        }
        assert_eq!(silences, 12, "slices of {slice_ms} ms");
    }
}
