//! Copies of a fleet against a plain model of what they must hold, on dirty traffic. They take the same
//! entries, but lead, store and restart each at their own times, and ranges move between their shards.

#[path = "common/moves.rs"]
mod moves;

use std::collections::BTreeMap;

use convoy_core::evidence::{Ask, Collector, Lead, Sample};
use convoy_core::geo::{LAT_E7_MAX, LON_E7_MAX};
use convoy_core::{
    Alarms, Fix, FixBatch, Millis, Point, Segment, Settings, Slice, Vehicle, Verdict,
};
use convoy_detect::local::Local;
use convoy_detect::track::{self, Judgement};
use convoy_detect::{PackedFixes, Segments, Shard, Unfiled};
use fearless_simd::Level;
use rand::prelude::*;

const START_MS: Millis = 1_000_000;
const COPIES: usize = 3;

/// A fix, after its vehicle and before its `received` time.
type Row = (Vehicle, Fix, Millis);

fn settings(rng: &mut StdRng) -> Settings {
    let slice_ms = *[1_000, 7_001, 10_000, 25_000].choose(rng).unwrap();
    let drawn = Settings {
        slice_ms,
        lateness_ms: rng.random_range(0..90_000),
        duration_ms: slice_ms * rng.random_range(2..8),
        gap_ms_max: rng.random_range(15_000..90_000),
        reckon_ms_max: rng.random_range(0..60_000),
        look_back_ms: rng.random_range(0..150_000),
        ahead_ms_max: rng.random_range(0..60_000),
        rejudge_slices: rng.random_range(0..4),
        ..Settings::default()
    };
    if rng.random() { Settings::default() } else { drawn }
}

/// One vehicle's rows. It may drive over the antimeridian or towards a pole, and falls silent at times.
fn drive(vehicle: Vehicle, intervals_ms: &[Millis], rng: &mut StdRng, rows: &mut Vec<Row>) {
    let starts = [(520_000_000, 0), (-1, LON_E7_MAX - 50_000), (LAT_E7_MAX - 100_000, 7)];
    let (lat_e7, lon_e7) = *starts.choose(rng).unwrap();
    let start = Point { lat_e7: lat_e7 - rng.random_range(0..9_000_000), lon_e7 };
    let (interval_ms, mps) = (*intervals_ms.choose(rng).unwrap(), rng.random_range(0.0..60.0));
    let (late_ms, wild) =
        (*[1, 2_000, 60_000].choose(rng).unwrap(), [0.0, 0.03].choose(rng).unwrap());
    let has_motion = rng.random_bool(0.3);
    let mut time_ms = START_MS + rng.random_range(0..150_000);
    let end_ms = time_ms + rng.random_range(0..300_000).min(2_000 * interval_ms);
    while time_ms < end_ms {
        let wild_m = [100.0, 900.0, 50e3].choose(rng).unwrap() * f64::from(rng.random_bool(*wild));
        let east_m = mps * (time_ms - START_MS) as f64 / 1e3 + rng.random_range(-4.0..4.0);
        let mut fix = Fix::new(time_ms, start.moved_m([east_m, -wild_m]));
        fix.speed_cms = has_motion.then(|| *[0, 7, u16::MAX].choose(rng).unwrap());
        fix.heading_cdeg = (has_motion && rng.random()).then(|| rng.random_range(0..36_000));
        match rng.random_range(0..60) {
            0 => fix.alarms = Alarms::parse(b"sos"),
            1 => fix.state_accuracy(9_000),
            _ => {}
        }
        let early_ms = 40_000 * Millis::from(rng.random_bool(0.02));
        rows.push((vehicle.clone(), fix, time_ms + rng.random_range(0..late_ms) - early_ms));
        if rng.random_bool(0.1) {
            let lat_e7 = fix.point.lat_e7 - rng.random_range(0..2);
            let again = Fix { point: Point { lat_e7, ..fix.point }, speed_cms: Some(1), ..fix };
            let after_ms = *[500, 12_000, 150_000].choose(rng).unwrap();
            rows.push((vehicle.clone(), again, time_ms + rng.random_range(0..after_ms)));
        }
        let pause_ms = *[40_000, 70_000, 170_000].choose(rng).unwrap();
        time_ms += match rng.random_ratio(interval_ms.min(10_000) as u32, 300_000) {
            true => pause_ms,
            false => interval_ms * rng.random_range(1..=4) / 2,
        };
    }
}

/// In the order in which they are received.
fn traffic(vehicles: usize, intervals_ms: &[Millis], rng: &mut StdRng) -> Vec<Row> {
    let mut rows = Vec::new();
    for number in 0..vehicles {
        let vehicle = format!("{number:0width$}", width = 1 + number % 40);
        drive(vehicle.into(), intervals_ms, rng, &mut rows);
    }
    rows.sort_by_key(|row| row.2);
    rows
}

/// Every saved fix with its `received` time, by vehicle and time. It forgets nothing.
#[derive(Default)]
struct Model(BTreeMap<Vehicle, BTreeMap<Millis, (Fix, Millis)>>);

impl Model {
    fn judge(&mut self, settings: &Settings, (vehicle, fix, received_ms): &Row) -> Verdict {
        let (sealed, track) =
            (settings.closed_at(*received_ms), self.0.entry(vehicle.clone()).or_default());
        match track.get(&fix.time_ms) {
            _ if fix.time_ms > received_ms + settings.ahead_ms_max => Verdict::Ahead,
            _ if fix.time_ms < Shard::late_before_ms(settings, sealed) => Verdict::Late,
            Some((known, _)) if known.point == fix.point => Verdict::Repeat,
            Some(_) => Verdict::Conflict,
            None if settings.slice_of(fix.time_ms) <= sealed => Verdict::Late,
            None => {
                track.insert(fix.time_ms, (*fix, *received_ms));
                Verdict::Saved
            }
        }
    }

    /// A vehicle's bare fixes from one instant on, as received before another.
    fn view(&self, vehicle: &str, from_ms: Millis, close_ms: Millis) -> Vec<Fix> {
        let seen = self.0[vehicle].range(from_ms..).filter(|(_, row)| row.1 < close_ms);
        seen.map(|(&time_ms, row)| Fix::new(time_ms, row.0.point)).collect()
    }

    fn vehicles_of<'a>(&'a self, shard: &Shard) -> impl Iterator<Item = &'a Vehicle> {
        self.0.keys().filter(|it| shard.ranges().has(it.as_bytes()))
    }

    fn check_segments(&self, shard: &Shard, found: &Segments, judgement: Judgement) -> usize {
        let (settings, slice) = (shard.settings(), found.slice());
        let from_ms = settings.start_of(slice) - settings.look_back_ms;
        let plain = self.vehicles_of(shard).filter_map(|vehicle| {
            let view = self.view(vehicle, from_ms, settings.close_of(shard.next()));
            Some((vehicle.as_bytes(), track::segment(settings, slice, judgement, &view)?))
        });
        let vehicles = found.keys().iter().map(|&key| shard.vehicle_of(key));
        let found: BTreeMap<&[u8], Segment> =
            vehicles.zip(found.segments().iter().copied()).collect();
        assert!(found == plain.collect(), "{judgement:?} judgement of slice {slice}");
        found.len()
    }

    fn check_latest(&self, shard: &Shard) {
        let mut latest = BTreeMap::from_iter(shard.latest(0..shard.slots()));
        for (number, vehicle) in self.vehicles_of(shard).enumerate() {
            let track = self.view(vehicle, shard.floor_ms(), Millis::MAX);
            assert_eq!(latest.remove(vehicle.as_bytes()), track.last().copied());
            assert!(number > 200 || shard.track(vehicle.as_bytes()) == track);
        }
        assert!(latest.is_empty());
    }

    /// Those that have a fix in the last four slices, but none in the first or the last three of those.
    fn check_pausing(&self, shard: &Shard) {
        let (settings, next) = (shard.settings(), shard.next());
        let from_ms = settings.start_of(next - 3).max(shard.floor_ms());
        let pauses = |vehicle: &&Vehicle| {
            let track = self.view(vehicle, from_ms, Millis::MAX);
            let heard = [3, 2, 1, 0]
                .map(|ago| track.iter().any(|it| settings.slice_of(it.time_ms) == next - ago));
            matches!(heard, [true, false, false, false] | [false, false, false, true])
        };
        let mut pausing = Vec::from_iter(shard.pausing(next - 3..next + 1, 3).map(|it| it.0));
        pausing.sort();
        assert!(pausing.iter().eq(self.vehicles_of(shard).filter(pauses)));
    }

    /// Asks about the places of the first few vehicles, and takes a census.
    fn check_counts(&self, shard: &Shard) {
        let (settings, slice) = (shard.settings(), shard.next());
        let (from_ms, end_ms) = (shard.floor_ms() + 3_000, settings.end_of(slice));
        let times_ms = from_ms..end_ms + [-4_000, 0, 9_000][slice as usize % 3];
        let view = |vehicle: &Vehicle| {
            let mut view = self.view(vehicle, from_ms, settings.close_of(slice));
            view.retain(|fix| fix.time_ms < times_ms.end);
            view
        };
        let few = Vec::from_iter(self.vehicles_of(shard).take(8).map(view));
        let places = Vec::from_iter(few.iter().filter_map(|view| Some(view.last()?.point)));
        let leads = few.iter().rev().take(3).filter_map(|view| Lead::new(view, end_ms)).collect();
        let (sites, sample) = (places.clone(), Some(Sample { one_in: 5, part: 1 }));
        let ask = Ask {
            slice,
            times_ms: times_ms.clone(),
            places,
            sites,
            leads,
            sample,
            ..Ask::default()
        };
        let [mut plain, mut found] = [(); 2].map(|()| Collector::new(settings, ask.clone()));
        self.vehicles_of(shard).for_each(|vehicle| plain.count(vehicle, &view(vehicle)));
        for vehicle in shard.count_those_aside(0..shard.slots(), &mut found) {
            found.count(&vehicle, &shard.track_for(&vehicle, &ask));
        }
        assert_eq!(found.finish(true), plain.finish(true));
    }

    fn rows(&self) -> impl Iterator<Item = Row> {
        self.0.iter().flat_map(|(id, track)| track.values().map(|row| (id.clone(), row.0, row.1)))
    }
}

fn rows_of(unfiled: Unfiled) -> Vec<Row> {
    let mut rows = Vec::new();
    unfiled.each_run(|id, track| {
        rows.extend(track.iter().map(|row| (Vehicle::from_utf8_lossy(id), row.0, row.1)));
    });
    rows
}

fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_by(|a, b| (&a.0, a.1.time_ms).cmp(&(&b.0, b.1.time_ms)));
    rows
}

/// All that this processor has.
fn levels() -> Vec<Level> {
    let mut levels = vec![Level::baseline(), Level::new()];
    #[cfg(target_arch = "x86_64")]
    {
        levels.extend(Level::new().as_sse4_2().map(Level::Sse4_2));
        levels.extend(Level::new().as_avx2().map(Level::Avx2));
    }
    levels
}

/// One copy of every shard, and what it has beside each.
struct Copy {
    local: Local,
    /// The files that each shard has cut.
    files: BTreeMap<usize, Vec<Vec<Row>>>,
    /// Segments that were made before the seal.
    early: BTreeMap<usize, Segments>,
}

impl Copy {
    fn shard_count(&self) -> usize {
        self.local.shards().len()
    }

    fn shard(&mut self, number: usize) -> &mut Shard {
        self.local.shards_mut().nth(number).unwrap()
    }

    fn cut(&mut self, number: usize) {
        let file = rows_of(self.shard(number).take_unfiled());
        self.files.entry(number).or_default().push(file);
    }

    fn restart(&mut self, number: usize) {
        self.cut(number);
        let mut shard = Shard::load(&self.shard(number).capture().save()).unwrap();
        for file in &self.files[&number] {
            for rows in file.chunk_by(|a, b| a.0 == b.0) {
                let track = Vec::from_iter(rows.iter().map(|row| (row.1, row.2)));
                shard.reload([(rows[0].0.as_bytes(), &track[..])].into_iter());
            }
        }
        shard.tidy();
        *self.shard(number) = shard;
    }

    /// Does what a node may do between any two entries. None of it may show.
    fn fidget(&mut self, number: usize, model: &Model, rng: &mut StdRng) {
        match rng.random_range(0..60) {
            0 => self.restart(number),
            1..=3 => self.shard(number).merge(),
            26..=31 => self.shard(number).merge_early(),
            4..=6 => self.shard(number).merge_sealed(),
            7..=9 => model.check_latest(self.shard(number)),
            10..=15 => {
                self.shard(number).merge_sealed();
                let early = self.shard(number).segments();
                self.early.insert(number, early);
            }
            16..=25 => self.shard(number).set_vector_level(*levels().choose(rng).unwrap()),
            _ => {}
        }
    }

    /// Returns how many segments it has compared.
    fn detect(&mut self, model: &Model, is_checked: bool) -> usize {
        let mut compared = 0;
        for (number, shard) in self.local.shards_mut().enumerate() {
            shard.merge_sealed();
            if !is_checked {
                continue;
            }
            let mut first = self.early.remove(&number).unwrap_or_else(|| shard.segments());
            shard.revise(&mut first);
            compared += model.check_segments(shard, &first, Judgement::First);
            if let Some(second) = shard.second_segments() {
                compared += model.check_segments(shard, &second, Judgement::Second);
            }
            model.check_pausing(shard);
            model.check_counts(shard);
        }
        self.local.detect_under(&self.local.plan(1), 1, |_| {});
        compared
    }
}

struct Run {
    rng: StdRng,
    settings: Settings,
    model: Model,
    copies: [Copy; COPIES],
    leader: usize,
    compared: usize,
}

impl Run {
    fn new(rng: StdRng, settings: Settings, first: Slice) -> Self {
        let copy = |_| Copy {
            local: Local::new(settings, 1, first),
            files: BTreeMap::new(),
            early: BTreeMap::new(),
        };
        let copies = std::array::from_fn(copy);
        Self { rng, settings, model: Model::default(), copies, leader: 0, compared: 0 }
    }

    /// Has the leader make an entry of some rows for each shard, and every copy take those.
    fn offer(&mut self, rows: &[Row]) {
        let received_ms = rows[rows.len() - 1].2;
        for number in 0..self.copies[0].shard_count() {
            let (mut batch, mut verdicts) = (FixBatch::default(), Vec::new());
            for (vehicle, fix, _) in rows {
                if self.copies[0].local.map().shard_of(vehicle.as_bytes()) == number {
                    batch.push(vehicle.as_bytes(), fix).unwrap();
                    verdicts.push(
                        self.model.judge(&self.settings, &(vehicle.clone(), *fix, received_ms)),
                    );
                }
            }
            // A leader that is about to be deposed packs what never enters the log.
            let deposed = self.rng.random_range(0..COPIES);
            self.copies[deposed].shard(number).pack(batch.as_bytes(), &mut Vec::new());
            let mut entry = Vec::new();
            let named = self.copies[self.leader].shard(number).pack(batch.as_bytes(), &mut entry);
            let fixes = PackedFixes::open(&entry.into(), received_ms);
            if self.rng.random_bool(0.05) {
                self.leader = self.rng.random_range(0..COPIES);
            }
            for (index, copy) in self.copies.iter_mut().enumerate() {
                if index == self.leader {
                    let given = copy.shard(number).judge_packed(&fixes);
                    assert_eq!(PackedFixes::reorder(given, &named), verdicts);
                } else {
                    copy.shard(number).take_packed(&fixes);
                }
                copy.fidget(number, &self.model, &mut self.rng);
            }
        }
    }

    fn detect_through(&mut self, slice: Slice) {
        while self.copies[0].local.next() <= slice {
            let checked = self.rng.random_range(0..COPIES);
            for (index, copy) in self.copies.iter_mut().enumerate() {
                self.compared += copy.detect(&self.model, index == checked);
            }
        }
    }

    fn seal(&mut self, slice: Slice) {
        self.copies.iter_mut().for_each(|copy| copy.local.seal(slice));
    }

    /// The copies must have the same checkpoints, and must have filed just what was saved.
    fn check_checkpoints(&mut self) {
        let mut saved = Vec::new();
        for copy in &mut self.copies {
            let alarms = copy.local.shards().flat_map(Shard::unfiled_alarms);
            let filed =
                copy.files.values().flatten().flatten().filter(|it| !it.1.alarms.is_empty());
            let expected = self.model.rows().filter(|it| !it.1.alarms.is_empty());
            assert!(expected.eq(sorted(alarms.chain(filed.cloned()).collect())));
            (0..copy.shard_count()).for_each(|number| copy.cut(number));
            assert!(
                self.model
                    .rows()
                    .eq(sorted(copy.files.values().flatten().flatten().cloned().collect()))
            );
            saved.push(Vec::from_iter(copy.local.shards().map(|shard| shard.capture().save())));
        }
        assert!(saved.iter().all(|it| *it == saved[0]));
    }
}

/// Returns how many segments it has compared. `moves` is the chance of a handover in a slice.
fn run(mut rng: StdRng, settings: Settings, rows: &[Row], moves: f64) -> usize {
    let lags = rng.random_bool(0.3);
    let mut run = Run::new(rng, settings, settings.closed_at(rows[0].2) + 1);
    for rows in rows.chunk_by(|a, b| settings.closed_at(a.2) == settings.closed_at(b.2)) {
        let sealed = settings.closed_at(rows[0].2);
        run.seal(sealed);
        // Fixes go on coming while a slice is detected.
        let entries = Vec::from_iter(rows.chunks(rows.len().div_ceil(run.rng.random_range(1..12))));
        let (before, after) = entries.split_at(run.rng.random_range(0..=entries.len()));
        before.iter().for_each(|rows| run.offer(rows));
        if !lags || run.rng.random_bool(0.1) {
            run.detect_through(sealed);
        }
        if run.rng.random_bool(moves) {
            let moves = moves::random_moves(run.copies[0].local.map(), &mut run.rng);
            run.copies.iter_mut().for_each(|copy| copy.local.move_ranges(&moves));
        }
        after.iter().for_each(|rows| run.offer(rows));
        if run.rng.random_bool(0.1) {
            run.check_checkpoints();
        }
    }
    run.check_checkpoints();
    run.compared
}

fn on_one_thread(work: impl FnOnce() -> usize + Send) -> usize {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(work)
}

#[test]
fn copies_hold_what_was_saved_whoever_leads_and_whenever_they_store_restart_or_hand_over() {
    let check = |seed| {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        let settings = settings(&mut rng);
        let rows = traffic(40, &[100, 1_000, 5_000, 10_000, 30_000], &mut rng);
        run(rng, settings, &rows, 0.05)
    };
    assert!(on_one_thread(|| (0..24).map(check).sum()) > 5_000);
}

#[test]
fn so_do_those_of_a_large_shard() {
    let mut rng = StdRng::seed_from_u64(0);
    let rows = traffic(10_000, &[8_000, 30_000, 30_000], &mut rng);
    assert!(on_one_thread(|| run(rng, Settings::default(), &rows, 0.0)) > 50_000);
}

/// A vehicle that drives east at 1 m/s, and is 900 m off its road whenever `is_wild` says so.
fn steady(
    vehicle: &str,
    times_ms: impl Iterator<Item = Millis>,
    is_wild: fn(Millis) -> bool,
) -> Vec<Row> {
    let row = |after_ms: Millis| {
        let way_m = [after_ms as f64 / 1e3, 900.0 * f64::from(is_wild(after_ms))];
        let fix = Fix::new(START_MS + after_ms, Point::from_degrees(52.0, 0.0).moved_m(way_m));
        (vehicle.into(), fix, fix.time_ms)
    };
    times_ms.map(row).collect()
}

#[test]
fn so_do_those_of_a_track_with_more_fixes_than_a_narrow_one_can_count() {
    let mut rows = steady("flood", (0..70_000).chain((70_000..260_000).step_by(5_000)), |_| false);
    rows.extend(steady("beside it", (0..260_000).step_by(3_000), |_| false));
    rows.sort_by_key(|row| row.2);
    assert!(on_one_thread(|| run(StdRng::seed_from_u64(1), Settings::default(), &rows, 0.0)) > 40);
}

#[test]
fn wild_fixes_are_dropped_when_detection_is_hours_behind() {
    const HOUR_MS: Millis = 3_600_000;
    let rows =
        steady("truck", (0..5 * HOUR_MS).step_by(10_000), |ms| ms % HOUR_MS == HOUR_MS - 300_000);
    let detect_at_the_end = || {
        let settings = Settings::default();
        let mut run =
            Run::new(StdRng::seed_from_u64(0), settings, settings.closed_at(START_MS) + 1);
        for row in rows.chunks(1) {
            run.seal(settings.closed_at(row[0].2));
            run.offer(row);
        }
        run.detect_through(settings.closed_at(rows[rows.len() - 1].2));
        run.compared
    };
    assert!(on_one_thread(detect_at_the_end) > 3_000);
}
