//! Scores the rule for tails. Followers are put on the paths of generated vehicles, among all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::{Fix, Point, Settings, Vehicle};
use convoy_traffic::{TrafficOptions, World};
use convoy_triage::{Local, Rule};
use rand::prelude::*;

use crate::{START_MS, Watched, seed};

const LENGTH_S: usize = 5_400;
/// A tail is owed an alert if its truck has made this many turns.
const SEVERAL: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Company {
    Tail,
    TwoTails,
    /// From the start until just before the fourth turn.
    FewTurns,
    /// Along the longest stretch without a turn.
    Motorway,
    /// Four lorries, all the way.
    Column,
    /// Only what the generator sends that way.
    Chance,
}

/// Each vehicle's place in every second.
fn paths(vehicles: u32) -> BTreeMap<Vehicle, Vec<Point>> {
    let (none, seed) = (Some(0.0), 500 + seed());
    let options = TrafficOptions {
        vehicles: Some(vehicles),
        seed,
        convoys: Some(0),
        interval_s: Some(1.0),
        noise_m: none,
        late_share: none,
        duplicate_share: none,
        light_share: Some(0.3),
        ..Default::default()
    };
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    for row in
        World::new(&options).unwrap().stream(START_MS..START_MS + 1_000 * LENGTH_S as i64).flatten()
    {
        let path = paths.entry(Vehicle::from_utf8_lossy(row.vehicle.as_bytes())).or_default();
        let second = ((row.fix().time_ms - START_MS).max(0) / 1_000) as usize;
        path.resize(path.len().max(second + 1), row.fix().point);
    }
    paths
}

/// The metres driven by each second, and the seconds of the turns of over 45 degrees that are 250 m apart.
fn survey(path: &[Point]) -> (Vec<f64>, Vec<usize>) {
    let (mut along, mut turns) = (vec![0.0], Vec::<usize>::new());
    path.windows(2).for_each(|it| along.push(along[along.len() - 1] + it[0].distance_m(it[1])));
    for (s, here_m) in along.iter().enumerate() {
        let at =
            |off_m: f64| path[along.partition_point(|it| *it < here_m + off_m).min(path.len() - 1)];
        let ([a, b], [c, d]) = (at(-60.0).offset_m(path[s]), path[s].offset_m(at(60.0)));
        let is_turn = a * c + b * d < 0.707 * a.hypot(b) * c.hypot(d);
        turns.extend(
            (is_turn && turns.last().is_none_or(|it| here_m - along[*it] >= 250.0)).then_some(s),
        );
    }
    (along, turns)
}

/// A tracker with a fix every 1 to 30 s, and a few metres of error.
fn report(local: &mut Local, random: &mut StdRng, id: &str, way: impl Fn(usize) -> Option<Point>) {
    let every_s = *[1, 2, 5, 5, 10, 10, 15, 20, 30].choose(random).unwrap();
    for s in (random.random_range(0..every_s)..LENGTH_S).step_by(every_s) {
        let Some(place) = way(s) else { continue };
        let place = place.moved_m([(); 2].map(|()| random.random_range(-7.0..7.0)));
        let fix = Fix::new(START_MS + 1_000 * s as i64, place);
        local.fixes.add(id.as_bytes(), [(fix, fix.time_ms)]);
    }
}

#[test]
fn tails_are_found_and_fellow_travellers_are_not() {
    use Company::*;
    let vehicles = std::env::var("CORPUS_VEHICLES").map_or(500, |it| it.parse().unwrap());
    let (settings, mut random) = (Settings::default(), StdRng::seed_from_u64(seed()));
    let (mut local, mut trucks) =
        (Local::new(&settings, settings.slice_of(START_MS)), BTreeMap::new());
    for (id, path) in paths(vehicles) {
        report(&mut local, &mut random, &id, |s| path.get(s).copied());
        let (along, turns) = survey(&path);
        let all = [Tail, TwoTails, FewTurns, Motorway, Column, Chance];
        let company = if turns.len() < SEVERAL { continue } else { all[trucks.len() % all.len()] };
        let straight =
            turns.windows(2).max_by_key(|it| (along[it[1]] - along[it[0]]) as u64).unwrap();
        let (count, seconds) = match company {
            Tail => (1, 0..path.len()),
            TwoTails => (2, 0..path.len()),
            FewTurns => (1, 0..turns[3]),
            Motorway => (1, straight[0]..straight[1]),
            Column => (4, 0..path.len()),
            Chance => (0, 0..0),
        };
        for number in 0..count {
            let [near_m, far_m] = [(); 2].map(|()| random.random_range(50.0..500.0));
            let gap_m = |s: usize| near_m + (far_m - near_m) * (s as f64 / 120.0).sin().abs();
            let behind = |s: usize| path[along.partition_point(|it| *it < along[s] - gap_m(s))];
            report(&mut local, &mut random, &format!("{id}+{number}"), |s| {
                seconds.contains(&s).then(|| behind(s))
            });
        }
        trucks.insert(id, company);
    }
    let rules =
        Arc::new(Watched(trucks.keys().cloned().collect(), Default::default(), Default::default()));
    let entries = (0..LENGTH_S / 10).flat_map(|_| local.take(settings, rules.clone(), &[]));
    let tails =
        entries.map(|it| it.assessment.incident).filter(|it| it.subject.rule() == Some(Rule::Tail));
    let raised = BTreeSet::from_iter(tails.map(|it| it.vehicle));
    let share = |kinds: &[Company]| {
        let all = trucks.iter().filter(|it| kinds.contains(it.1));
        let (found, all) = (all.clone().filter(|it| raised.contains(it.0)).count(), all.count());
        println!("{kinds:?}: {found} of {all} are raised");
        [found, all]
    };
    [FewTurns, Motorway, Column, Chance].into_iter().for_each(|it| _ = share(&[it]));
    let [[found, tails], [false_alerts, innocents]] =
        [&[Tail, TwoTails][..], &[FewTurns, Motorway, Column, Chance]].map(share);
    assert!(10 * found >= 9 * tails && 20 * false_alerts < innocents);
    crate::assert_as_stated(&[
        ("tail-missed", tails - found, tails),
        ("false-tail", false_alerts, innocents),
    ]);
}
