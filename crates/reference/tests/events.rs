//! The partitioned path gives the reference's bytes, under random settings, traffic, shard counts,
//! cell plans and arrival orders. A failure names its seed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use convoy_core::{
    Event, Fix, Millis, Point, ReceivedBatch, Roster, Settings, SettingsChange, Slice, SliceEvents,
    Verdict,
};
use convoy_detect::Shard;
use convoy_detect::cells::Plan;
use convoy_detect::local::Local;
use convoy_reference::{Reference, Report};
use convoy_routes::local::{Scorer, fleets};
use rand::prelude::*;
use rayon::prelude::*;

mod common;
#[path = "../../detect/tests/common/moves.rs"]
mod moves;
use common::{moved, random_origin, seeds};

const START_MS: Millis = 1_780_300_800_000;

/// A file of vehicles that swings to and fro along a line.
struct Column {
    centre_m: [f64; 2],
    heading: [f64; 2],
    swing_m: f64,
    phase: f64,
    spacing_m: f64,
}

impl Column {
    fn new(rng: &mut StdRng, radius_m: f64) -> Self {
        Self {
            centre_m: [0; 2].map(|_| rng.random_range(-6.0..6.0) * radius_m),
            heading: rng.random_range(0.0..7.0_f64).sin_cos().into(),
            swing_m: *[0.0, 0.0, 150.0, 900.0].choose(rng).unwrap(),
            phase: rng.random_range(0.0..7.0),
            spacing_m: radius_m * [0.0, 0.05, 0.2, 0.5].choose(rng).unwrap(),
        }
    }

    fn place_m(&self, rank: u32, time_ms: Millis) -> [f64; 2] {
        let swing = (self.phase + (time_ms - START_MS) as f64 / 60_000.0).sin();
        let along_m = swing * self.swing_m + f64::from(rank) * self.spacing_m;
        [0, 1].map(|axis| self.centre_m[axis] + self.heading[axis] * along_m)
    }
}

struct Case {
    seed: u64,
    settings: Settings,
    changes: Vec<SettingsChange>,
    /// By `received`. The order of rows received together is part of the case.
    rows: Vec<(Millis, String, Fix)>,
    first: Slice,
    last: Slice,
}

fn random_settings(rng: &mut StdRng) -> Settings {
    if rng.random_bool(0.2) {
        return Settings::default();
    }
    let slice_ms = *[2_000, 7_000, 10_000, 30_000].choose(rng).unwrap();
    let mut pick = |choices: &[i64]| *choices.choose(rng).unwrap();
    Settings {
        slice_ms,
        lateness_ms: pick(&[0, 5_000, 45_000, 120_000]),
        radius_m: pick(&[10, 60, 60, 400]) as f64,
        group_size: pick(&[2, 3, 5, 8]) as u32,
        duration_ms: slice_ms * pick(&[2, 3, 4, 6, 8, 18]),
        density: pick(&[2, 3, 3, 4, 7]) as u32,
        gap_ms_max: pick(&[15_000, 65_000, 200_000]),
        reckon_ms_max: pick(&[0, 35_000, 90_000]),
        look_back_ms: pick(&[10_000, 70_000, 200_000]),
        ahead_ms_max: pick(&[0, 30_000, 90_000]),
        crowd_above: pick(&[6, 20, 50]) as u32,
        speed_mps_max: pick(&[20, 70]) as f64,
        rejudge_slices: pick(&[0, 1, 2, 2, 4]) as u32,
        linger_slices: pick(&[0, 1, 3, 3, 8]) as u32,
        warning_slices: pick(&[0, 1, 4, 4]) as u32,
        ..Settings::default()
    }
}

/// Other values for about half of the settings that can change.
fn changed(rng: &mut StdRng, settings: Settings) -> Settings {
    let other = random_settings(rng);
    let values = [
        ("radius_m", settings.radius_m * rng.random_range(0.5..2.0)),
        ("group_size", other.group_size.into()),
        ("duration_ms", other.duration_slices() as f64 * settings.slice_ms as f64),
        ("density", other.density.into()),
        ("crowd_above", other.crowd_above.into()),
        ("rejudge_slices", other.rejudge_slices.into()),
        ("linger_slices", other.linger_slices.into()),
        ("warning_slices", other.warning_slices.into()),
    ];
    let values = values.into_iter().filter(|_| rng.random_bool(0.5));
    settings.with_values(&values.map(|(name, value)| (name.into(), value)).collect()).unwrap()
}

impl Case {
    fn new(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (settings, origin) = (random_settings(rng), random_origin(rng));
        let columns: Vec<_> =
            (0..rng.random_range(1..6)).map(|_| Column::new(rng, settings.radius_m)).collect();
        let end_ms = START_MS + 70 * settings.slice_ms;
        // Sometimes the whole fleet falls silent for long enough to be forgotten.
        let pause_ms = *[0, 0, 0, 3_600_000].choose(rng).unwrap();
        let dirt = *[0.0, 0.01, 0.05].choose(rng).unwrap();
        let mut rows = Vec::new();
        for number in 0..rng.random_range(5..150) {
            let vehicle = format!("{}{number}", ["a", "B", "é-", ""].choose(rng).unwrap());
            let interval_ms = settings.slice_ms * [2, 5, 10, 25].choose(rng).unwrap() / 10;
            let delay_ms = *[0, 1_000, settings.lateness_ms + 3_000].choose(rng).unwrap();
            let (mut column, mut rank) = (columns.choose(rng).unwrap(), rng.random_range(0..40));
            let mut time_ms = START_MS + rng.random_range(0..10) * 500;
            while time_ms < end_ms {
                if rng.random_bool(0.005) {
                    (column, rank) = (columns.choose(rng).unwrap(), rng.random_range(0..40));
                    time_ms += [0, 0, 300_000].choose(rng).unwrap();
                }
                let point = moved(
                    origin,
                    column.place_m(rank, time_ms).map(|m| m + rng.random_range(-3.0..3.0)),
                );
                let paused_ms = if time_ms > START_MS.midpoint(end_ms) { pause_ms } else { 0 };
                let fix = Fix::new(time_ms + paused_ms, point);
                let mut reports = vec![(fix.time_ms + rng.random_range(0..=delay_ms), fix)];
                if rng.random_bool(dirt) {
                    soil(rng, &settings, &mut reports);
                }
                rows.extend(
                    reports
                        .into_iter()
                        .map(|(received_ms, fix)| (received_ms, vehicle.clone(), fix)),
                );
                time_ms += interval_ms;
            }
        }
        Self::of(seed, settings, rows, end_ms + pause_ms, rng)
    }

    /// A car park that is just dense enough to chain. So it splits whenever a tracker stops or a vehicle
    /// drives to another space, and its pieces mix members of cuts with quiet vehicles that came later.
    /// With an even seed, four carriers also fail once each.
    fn car_park(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let settings = Settings {
            group_size: rng.random_range(2..6),
            duration_ms: rng.random_range(3..9) * 10_000,
            crowd_above: rng.random_range(6..30),
            rejudge_slices: rng.random_range(0..3),
            linger_slices: *[0, 1, 8].choose(rng).unwrap(),
            reckon_ms_max: *[0, 35_000].choose(rng).unwrap(),
            routes: false,
            ..Settings::default()
        };
        let origin = random_origin(rng);
        let vehicles = rng.random_range(20..120);
        let length_m = f64::from(vehicles) * rng.random_range(6.0..25.0);
        let odds_of_silence = rng.random_range(0.001..0.02);
        let odds_of_a_drive = rng.random_range(0.001..0.02);
        let end_ms = START_MS + 100 * settings.slice_ms;
        let carriers = &mut StdRng::seed_from_u64(!seed);
        let outage = |_| {
            let start_ms = carriers.random_range(START_MS..end_ms);
            start_ms..start_ms + carriers.random_range(70_000..300_000)
        };
        let outages = Vec::from_iter((0..4).map(outage));
        let mut rows = Vec::new();
        for number in 0..vehicles {
            let outage = outages.choose(carriers).filter(|_| seed.is_multiple_of(2));
            let delay_ms = *[0, 0, 40_000].choose(rng).unwrap();
            let mut space_m = rng.random_range(0.0..length_m);
            let mut east_m = space_m;
            let mut time_ms = START_MS + rng.random_range(0..settings.slice_ms);
            while time_ms < end_ms {
                if rng.random_bool(odds_of_silence) {
                    time_ms += rng.random_range(70_000..400_000);
                }
                if rng.random_bool(odds_of_a_drive) {
                    space_m = rng.random_range(0.0..length_m);
                }
                east_m += (space_m - east_m).clamp(-200.0, 200.0);
                let fix = Fix::new(time_ms, moved(origin, [east_m, rng.random_range(-3.0..3.0)]));
                if outage.is_none_or(|it| !it.contains(&time_ms)) {
                    rows.push((time_ms + delay_ms, format!("v{number}"), fix));
                }
                time_ms += settings.slice_ms;
            }
        }
        Self::of(seed, settings, rows, end_ms, rng)
    }

    /// Puts the rows in the order of their arrival, and draws the changes of the settings.
    fn of(
        seed: u64,
        settings: Settings,
        mut rows: Vec<(Millis, String, Fix)>,
        end_ms: Millis,
        rng: &mut StdRng,
    ) -> Self {
        rows.retain(|(_, _, fix)| fix.check().is_ok());
        rows.shuffle(rng);
        rows.sort_by_key(|(received_ms, ..)| *received_ms);
        let (first, last) = (settings.closed_at(rows[0].0) + 1, settings.slice_of(end_ms) + 20);
        let mut from_slice = first;
        let change = |_| {
            from_slice += [1, 2, 5, 15, 25].choose(rng).unwrap();
            SettingsChange { from_slice, settings: changed(rng, settings) }
        };
        let changes = (0..seed % 3 * 3).map(change).collect();
        Self { seed, settings, changes, rows, first, last }
    }

    /// The reference's events from slice `first`, and how many fixes it saved.
    fn reference(&self, first: Slice, roster: Roster) -> (Vec<SliceEvents>, u64) {
        let (mut followed, mut slices, mut saved) = (roster.clone(), Vec::new(), 0);
        let mut reference =
            Reference::new(self.settings, first, roster).with_changes(self.changes.clone());
        let each = &mut |report: Report| {
            followed.apply(&report.events.events);
            assert_eq!(&followed, report.roster, "seed {}", self.seed);
            slices.extend(Some(report.events).filter(|slice| !slice.events.is_empty()));
            Ok::<_, Infallible>(())
        };
        let from_ms = Reference::cuts_from_ms(&self.settings.longest(&self.changes), first);
        let rows = self.rows.iter().filter(|row| row.0 >= from_ms);
        let rows: Vec<_> = rows.map(|(ms, vehicle, fix)| (vehicle.as_bytes(), *fix, *ms)).collect();
        let epoch = |row: &(_, _, Millis)| self.settings.closed_at(row.2);
        for rows in rows.chunk_by(|a, b| epoch(a) == epoch(b)) {
            let Ok(()) = reference.close(epoch(&rows[0]).min(self.last), each);
            let verdicts = reference.ingest(rows).into_iter();
            saved += verdicts.filter(|&verdict| verdict == Verdict::Saved).count() as u64;
        }
        let Ok(()) = reference.close(self.last, each).and_then(|()| reference.flush(each));
        (slices, saved)
    }

    /// The same from shards and cells, with a fresh plan for each slice and detection lagging.
    fn partitioned(&self, halo_factor: f64) -> (Vec<SliceEvents>, u64) {
        self.with_moves(halo_factor, 0.0)
    }

    /// Before that share of the slices, ranges move, and before as many a shard restarts.
    fn with_moves(&self, halo_factor: f64, share: f64) -> (Vec<SliceEvents>, u64) {
        let (mut archives, upsets) = (Vec::new(), &mut StdRng::seed_from_u64(self.seed));
        let (settings, rng) = (&self.settings, &mut StdRng::seed_from_u64(!self.seed));
        let mut local = Local::new(*settings, *[1, 2, 5, 12].choose(rng).unwrap(), self.first);
        local.schedule(&self.changes);
        let mut scorer = Scorer::new(*settings, local.shards().len());
        let mut epochs = BTreeMap::<Slice, ReceivedBatch>::new();
        for (received_ms, vehicle, fix) in &self.rows {
            let batch = epochs.entry(settings.closed_at(*received_ms)).or_default();
            batch.push(vehicle.as_bytes(), fix, *received_ms).unwrap();
        }
        let end = epochs.keys().fold(self.last, |last, &epoch| last.max(epoch)) + 1;
        epochs.insert(end, ReceivedBatch::default());
        let (mut slices, lag) = (Vec::new(), *[0.0, 0.5, 0.95].choose(rng).unwrap());
        for (epoch, batch) in epochs {
            local.seal(epoch);
            while local.next() <= epoch.min(self.last) && (epoch == end || !rng.random_bool(lag)) {
                if upsets.random_bool(share) {
                    let moves = moves::random_moves(local.map(), upsets);
                    local.move_ranges(&moves);
                    scorer.move_ranges(&moves);
                    assert!(
                        local.shards().all(|it| it.map_version() == Some(local.map().version()))
                    );
                }
                if upsets.random_bool(share)
                    && let Some((shard, archive)) = local.shards_mut().zip(&archives).choose(upsets)
                {
                    restart(shard, archive);
                    local.schedule(&self.changes);
                }
                let count = rng.random_range(0..40);
                let sample: Vec<Point> =
                    self.rows.choose_multiple(rng, count).map(|row| row.2.point).collect();
                let plan = Plan::balance(local.settings(), &sample, rng.random_range(1..20))
                    .with_halo_scaled(halo_factor);
                let segments = local.segments();
                let trips = scorer.score(local.next(), &fleets(local.shards(), &segments));
                let slice = local.detect_from(segments, &plan, rng.random_range(1..5), |_| {});
                let trips = trips.into_iter().map(Event::Trip).collect();
                let slice = SliceEvents::merge(slice.slice, vec![slice.events, trips]);
                slices.extend(Some(slice).filter(|slice| !slice.events.is_empty()));
                if scorer.idle() {
                    local.skip_idle(epoch + 1);
                }
            }
            archives.resize(local.shards().len(), Archive::new());
            local.ingest_with(&[batch], &mut archives, |archive, vehicle, fix, at_ms| {
                archive.entry(vehicle.to_vec()).or_default().push((*fix, at_ms));
            });
        }
        (slices, local.verdicts().count(Verdict::Saved))
    }

    fn lines(&self, slices: &[SliceEvents]) -> Vec<String> {
        let mut bytes = Vec::new();
        slices.iter().for_each(|slice| slice.write_lines(&self.settings, &mut bytes));
        String::from_utf8(bytes).unwrap().lines().map(String::from).collect()
    }

    fn assert_same(&self, found: &[SliceEvents], expected: &[SliceEvents]) {
        let (found, expected) = (self.lines(found), self.lines(expected));
        for at in 0..found.len().max(expected.len()) {
            assert_eq!(found.get(at), expected.get(at), "seed {}, {:?}", self.seed, self.settings);
        }
    }
}

/// What one shard has saved of each vehicle.
type Archive = BTreeMap<Vec<u8>, Vec<(Fix, Millis)>>;

fn restart(shard: &mut Shard, archive: &Archive) {
    *shard = Shard::load(&shard.capture().save()).unwrap();
    shard.reload(archive.iter().map(|(vehicle, track)| (&vehicle[..], &track[..])));
    shard.tidy();
}

/// Spoils the one report in `reports`, or adds a spoilt copy.
fn soil(rng: &mut StdRng, settings: &Settings, reports: &mut Vec<(Millis, Fix)>) {
    let (received_ms, fix) = reports[0];
    let astray = |metres: f64| Fix { point: moved(fix.point, [metres, 0.0]), ..fix };
    match rng.random_range(0..6) {
        0 => reports[0].1 = astray(20_000.0),
        1 => reports[0].1 = astray(250.0),
        2 => {
            reports[0].0 =
                settings.close_of(settings.slice_of(fix.time_ms)) - rng.random_range(0..2)
        }
        3 => reports[0].0 = fix.time_ms - settings.ahead_ms_max - rng.random_range(0..2),
        4 => reports.push((received_ms + rng.random_range(0..100_000), fix)),
        _ => reports.push((received_ms + rng.random_range(0..2), astray(90.0))),
    }
}

#[test]
fn shards_and_cells_give_the_references_events() {
    compare_with_the_reference(0.0);
}

#[test]
fn moving_ranges_changes_no_event() {
    compare_with_the_reference(0.4);
}

fn compare_with_the_reference(moves_share: f64) {
    const MARKS: [&str; 9] = [
        "changed",
        "merged",
        "dispersed",
        "silent",
        "forming",
        "convoy",
        "stationary",
        "crowd",
        "\"from\":[\"",
    ];
    let run = |seed| {
        let case = Case::new(seed);
        let (expected, expected_saved) = case.reference(case.first, Roster::default());
        let (found, saved) = case.with_moves(1.0, moves_share);
        case.assert_same(&found, &expected);
        assert_eq!(saved, expected_saved, "seed {seed}");
        let text = case.lines(&expected).concat();
        MARKS.into_iter().filter(move |mark| text.contains(mark))
    };
    let seen: BTreeSet<_> = seeds(200).into_par_iter().flat_map_iter(run).collect();
    assert_eq!(seen, MARKS.into(), "the traffic makes every sort of event");
}

#[test]
fn the_pieces_of_a_car_park_are_held_back_as_the_reference_holds_them() {
    // Each fault that this has found showed on about one seed in 500. These are some of those seeds.
    const TELLING: [u64; 6] = [259, 343, 653, 1_335, 2_109, 3_599];
    seeds(40).into_par_iter().chain(TELLING).map(Case::car_park).for_each(|case| {
        let (expected, _) = case.reference(case.first, Roster::default());
        case.assert_same(&case.with_moves(1.0, 0.05).0, &expected);
    });
}

#[test]
fn a_narrowed_halo_is_caught() {
    assert!((0..200).into_par_iter().map(Case::new).any(|case| {
        case.partitioned(0.4).0 != case.reference(case.first, Roster::default()).0
    }));
}

#[test]
fn the_reference_resumes_from_a_roster() {
    // A roster holds groups alone: route and pace events depend on every trip before them.
    let group_events = |(mut slices, _): (Vec<SliceEvents>, u64)| {
        slices.retain_mut(|slice| {
            slice.events.retain(|event| !matches!(event, Event::Trip(_)));
            !slice.events.is_empty()
        });
        slices
    };
    seeds(60).into_par_iter().map(Case::new).for_each(|case| {
        let whole = group_events(case.reference(case.first, Roster::default()));
        let (before, after) = whole.split_at(whole.len() / 2);
        let mut roster = Roster::default();
        before.iter().for_each(|slice| assert!(slice.events.iter().all(|it| roster.follow(it))));
        let first = after.first().map_or(case.first, |slice| slice.slice);
        case.assert_same(&group_events(case.reference(first, roster)), after);
    });
}
