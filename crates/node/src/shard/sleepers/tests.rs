use convoy_core::evidence::{Ask, Recording};
use convoy_core::{Point, Verdict};
use rand::prelude::*;

use super::*;

const FIRST: Slice = 1_000;

/// A shard with its sleepers, and all that it has been sent.
struct Bench {
    settings: Settings,
    shard: Shard,
    sleepers: Sleepers,
    parts: Vec<Bytes>,
    recording: Recording,
}

fn fix(time_ms: Millis) -> Fix {
    Fix::new(time_ms, Point::from_degrees(50.0, 8.0 + (time_ms % 100_000) as f64 / 1e7))
}

impl Bench {
    fn new(settings: Settings) -> Self {
        let (shard, sleepers) = (Shard::new(settings, 0, 1, FIRST), Sleepers::new(settings));
        let (parts, recording) = Default::default();
        Self { settings, shard, sleepers, parts, recording }
    }

    /// It arrives just before the next close.
    fn send(&mut self, vehicle: &str, fix: Fix) {
        let received_ms = self.settings.close_of(self.shard.sealed() + 1) - 1;
        let (mut batch, mut verdict) = (FixBatch::default(), Verdict::Retry);
        batch.push(vehicle.as_bytes(), &fix).unwrap();
        self.shard.ingest(&batch, received_ms, |_, _, it| verdict = it);
        if verdict == Verdict::Saved {
            self.recording.add(vehicle.as_bytes(), [(fix, received_ms)]);
        } else if verdict == Verdict::Late {
            self.recording.add_kept(vehicle.as_bytes(), fix, received_ms);
            self.sleepers.hear_late(batch.as_bytes().to_vec().into(), received_ms);
        }
    }

    fn seal(&mut self, slice: Slice) {
        self.shard.seal(slice);
        self.sleepers.seal(self.shard.next());
    }

    fn advance(&mut self, next: Slice) {
        self.seal(next - 1);
        self.sleepers.follow(&self.shard, next);
        self.shard.forget_until(next);
    }

    /// Takes a checkpoint, and goes on from it.
    fn restart(&mut self, keep_from_ms: Millis) {
        let (next, is_whole) =
            (self.shard.next(), self.sleepers.wants_whole() || self.parts.len() == 5);
        self.parts.retain(|_| !is_whole);
        let save = self.sleepers.capture((next, keep_from_ms), is_whole);
        self.parts.push(save().into());
        self.sleepers = Sleepers::restore(self.settings, self.parts.clone(), next).unwrap();
    }

    fn rest(&self, vehicle: &str) -> Vec<Fix> {
        self.sleepers.look_up(&self.shard, &vehicle.into(), self.shard.sealed()).0
    }

    /// Has some vehicles report twice in the first open slice.
    fn park(&mut self, vehicles: &[&str]) {
        let start_ms = self.settings.start_of(self.shard.sealed() + 1);
        for vehicle in vehicles {
            [0, 9_000].into_iter().for_each(|ms| self.send(vehicle, fix(start_ms + ms)));
        }
        self.advance(self.shard.next() + 30);
    }
}

#[test]
fn the_table_gives_what_the_whole_tracks_do_at_any_rate_lag_and_settings() {
    let mut found = [0; 2];
    for seed in 0..24 {
        let mut random = StdRng::seed_from_u64(seed);
        let (slice_ms, look_back_ms) =
            [(10_000, 70_000), (10_000, 70_000), (5_000, 40_000), (60_000, 70_000)]
                [seed as usize % 4];
        let settings = Settings { slice_ms, look_back_ms, ..Settings::default() };
        let (mut bench, fleet) =
            (Bench::new(settings), Vec::from_iter((0..12).map(|it| format!("v{it}"))));
        let mut next_ms = vec![settings.start_of(FIRST); fleet.len()];
        for slice in FIRST..FIRST + 300 {
            for (number, vehicle) in fleet.iter().enumerate() {
                let every_ms = [1_000, 7_000, 19_000, 30_000, 37_000, 61_000][number % 6];
                let delay_ms = if number < 6 { 0 } else { settings.lateness_ms };
                while next_ms[number] + delay_ms < settings.close_of(slice) {
                    bench.send(vehicle, fix(next_ms[number]));
                    let sleeps = random.random_ratio(every_ms as u32, 150_000);
                    next_ms[number] +=
                        if sleeps { random.random_range(1..400_000) } else { every_ms };
                }
                if random.random_ratio(1, 20) {
                    bench.send(
                        vehicle,
                        fix(settings.start_of(slice) - random.random_range(300_000..900_000)),
                    );
                }
            }
            bench.seal(slice);
            if random.random_ratio(2, 3) {
                bench.advance(slice + 1);
                if slice % 6 == 0 {
                    bench.restart(Millis::MIN);
                }
            }
            let behind = random.random_range(0..=(100_000 / slice_ms));
            let slice = slice - behind;
            let ask = Ask {
                slice,
                sleepers: fleet.iter().map(Vehicle::from).collect(),
                ..Ask::default()
            };
            let owed = bench.recording.answer(&settings, &ask);
            for vehicle in &ask.sleepers {
                let rest = owed.rests.get(vehicle).cloned().unwrap_or_default();
                let late = owed.last_late.get(vehicle).copied();
                let given = bench.sleepers.look_up(&bench.shard, vehicle, slice);
                assert_eq!(given.0, rest, "seed {seed}, slice {slice}, {vehicle}");
                // A late position may be overtaken in each slice, and only the latest four are sure to stay.
                assert!(given.1 == late || behind > 3, "seed {seed}, slice {slice}, {vehicle}");
            }
            found = [found[0] + owed.rests.len(), found[1] + owed.last_late.len()];
        }
    }
    assert!(found.iter().all(|count| *count > 20_000), "{found:?}");
}

#[test]
fn late_positions_give_the_same_answers_in_whatever_order_they_are_entered() {
    let (settings, mut random) = (Settings::default(), StdRng::seed_from_u64(1));
    for _ in 0..2_000 {
        let mut heard = Vec::from_iter((0..5).map(|_| {
            let received_ms = settings.close_of(FIRST + random.random_range(0..6)) - 1;
            (fix(settings.start_of(FIRST) - random.random_range(1..8) * 100_000), received_ms)
        }));
        let mut table = Table::new(settings, Faults::default());
        heard.iter().for_each(|&(fix, at_ms)| table.hear_late(b"truck", fix, at_ms, FIRST));
        for slice in (FIRST - 1..FIRST + 7).rev() {
            heard.retain(|(_, received_ms)| *received_ms < settings.close_of(slice));
            let owed = heard.iter().map(|it| it.0).max_by_key(rest::recency);
            assert_eq!(table.look_up("truck", slice).1, owed, "{heard:?}");
        }
    }
}

#[test]
fn a_rest_lasts_four_days_unless_retention_is_shorter() {
    let mut bench = Bench::new(Settings::default());
    bench.park(&["early"]);
    let between_ms = bench.settings.start_of(bench.shard.next());
    bench.park(&["late"]);
    bench.advance(FIRST + rest::KEPT_MS / 10_000 - 1);
    bench.restart(Millis::MIN);
    assert_eq!([bench.rest("early").len(), bench.rest("late").len()], [2, 2]);
    bench.restart(between_ms);
    assert_eq!([bench.rest("early").len(), bench.rest("late").len()], [0, 2]);
    bench.advance(bench.shard.next() + 400);
    bench.restart(Millis::MIN);
    assert_eq!(bench.sleepers.table.bytes(), 0);
}

#[test]
fn an_erased_vehicle_leaves_no_rest_even_if_its_fixes_are_still_in_memory() {
    let mut bench = Bench::new(Settings::default());
    bench.park(&["asleep", "spared"]);
    bench.restart(Millis::MIN);
    let (next, now_ms) = (bench.shard.next(), bench.settings.close_of(bench.shard.sealed()));
    bench.send("awake", fix(now_ms));
    for vehicle in ["asleep", "awake"] {
        bench.sleepers.erase(Erasure { vehicle: vehicle.into(), before_ms: now_ms + 1 }, next);
    }
    for next in next + 1..next + 30 {
        bench.advance(next);
        bench.restart(Millis::MIN);
    }
    assert_eq!(["asleep", "awake", "spared"].map(|it| bench.rest(it).len()), [0, 0, 2]);
    bench.park(&["asleep"]);
    assert_eq!(bench.rest("asleep").len(), 2);
}

#[test]
fn a_full_table_forgets_the_awake_first_and_then_the_longest_asleep() {
    let mut bench = Bench::new(Settings::default());
    ["first", "second", "awake"].into_iter().for_each(|it| bench.park(&[it]));
    bench.send("awake", fix(bench.settings.start_of(bench.shard.next())));
    bench.advance(bench.shard.next() + 1);
    let mut kept = Vec::new();
    for _ in 0..3 {
        bench.restart(Millis::MIN);
        kept.push(["first", "second", "awake"].map(|it| bench.sleepers.table.has_rest(it)));
        bench.sleepers.room.bytes_max = bench.sleepers.table.bytes() - 1;
    }
    assert_eq!(kept, [[true; 3], [true, true, false], [false, true, false]]);
}

#[test]
fn a_full_table_forgets_the_earlier_rests_of_slow_trackers_before_any_sleeper() {
    let mut bench = Bench::new(Settings::default());
    bench.park(&["asleep"]);
    (0..6).for_each(|_| bench.park(&["slow"]));
    bench.sleepers.room.bytes_max = bench.sleepers.table.bytes() - 1;
    bench.restart(Millis::MIN);
    assert_eq!([bench.rest("asleep").len(), bench.rest("slow").len()], [2, 3]);
}

#[test]
fn late_fixes_of_ever_new_vehicles_push_out_no_sleeper() {
    let mut bench = Bench::new(Settings::default());
    bench.park(&["asleep"]);
    bench.sleepers.room.bytes_max = 1_000;
    let late = fix(bench.settings.start_of(bench.shard.next() - 20));
    (0..100).for_each(|number| bench.send(&format!("trip-{number}"), late));
    bench.advance(bench.shard.next() + 1);
    bench.restart(Millis::MIN);
    assert!((900..=1_000).contains(&bench.sleepers.table.bytes()));
    assert_eq!(bench.rest("asleep").len(), 2);
}

#[test]
fn a_panic_costs_one_row_or_the_table_and_is_counted() {
    let mut bench = Bench::new(Settings::default());
    bench.park(&["sound", "broken"]);
    let mut rows = PairsWriter::default();
    rows.push((b"broken", &[0xff]));
    let extract = decode(&encode_large(&(rows.finish(), Vec::<Erasure>::new())));
    bench.sleepers.defer(|table| table.load(extract));
    assert_eq!((bench.rest("broken").len(), bench.sleepers.faults()), (0, 1));
    bench.restart(Millis::MIN);
    assert!(bench.sleepers.table.has_row(b"sound") && !bench.sleepers.table.has_row(b"broken"));

    bench.sleepers.defer(|_| panic!("a fault"));
    bench.park(&["later"]);
    assert_eq!([bench.rest("sound").len(), bench.rest("later").len()], [0, 2]);
    assert_eq!(bench.sleepers.faults(), 1);
}

/// N25.
#[test]
fn a_full_shard_notes_late_positions_only_of_the_vehicles_that_it_knows() {
    let mut bench = Bench::new(Settings::default());
    bench.park(&["asleep"]);
    (0..20).for_each(|_| bench.advance(bench.shard.next() + 1));
    let (next, mut batch) = (bench.shard.next(), FixBatch::default());
    let now_ms = bench.settings.start_of(next);
    bench.send("held", fix(now_ms));
    let vehicles = ["asleep", "held", "refused"];
    vehicles.iter().for_each(|it| batch.push(it.as_bytes(), &fix(now_ms - 100_000)).unwrap());
    assert_eq!(bench.shard.holds_each(&batch), [false, true, false]);
    bench.sleepers.hear_late_when_full(&bench.shard, &batch, bench.settings.close_of(next) - 1);
    bench.advance(next + 1);
    let has_late = |vehicle| bench.sleepers.table.look_up(vehicle, next + 1).1.is_some();
    assert_eq!(vehicles.map(has_late), [true, true, false]);
}

#[test]
fn most_checkpoints_have_only_the_rows_that_have_changed() {
    let mut bench = Bench::new(Settings::default());
    let fleet = Vec::from_iter((0..1_000).map(|it| format!("truck-{it}")));
    bench.park(&Vec::from_iter(fleet.iter().map(|it| &it[..])));
    bench.restart(Millis::MIN);
    assert!(bench.sleepers.table.bytes() < 60 * fleet.len());
    bench.park(&["another"]);
    bench.restart(Millis::MIN);
    assert!(
        bench.parts[0].len() < 50 * fleet.len() && bench.parts[1].len() < 60 + size_of::<Room>()
    );
    assert_eq!([bench.rest("truck-7").len(), bench.rest("another").len()], [2, 2]);
}

/// `cargo test --release -p convoy-node --lib what_the_table_costs -- --ignored --nocapture`
#[test]
#[ignore = "a benchmark"]
fn what_the_table_costs() {
    const VEHICLES: usize = 500_000;
    let mut bench = Bench::new(Settings::default());
    let fleet = Vec::from_iter((0..VEHICLES).map(|it| format!("v{}", it * 7_919 % 10_000_019)));
    let mut timed = |what: &str, work: &mut dyn FnMut(&mut Bench)| {
        let cpu = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let began = cpu();
        work(&mut bench);
        bench.sleepers.settler()();
        let ns = std::time::Duration::try_from(cpu() - began).unwrap().as_nanos() as usize;
        let bytes = bench.sleepers.table.bytes();
        println!(
            "{what:<24}{:>6} ns, and then {} bytes a vehicle",
            ns / VEHICLES,
            bytes / VEHICLES
        );
    };
    let batch_at = |time_ms| {
        let mut batch = FixBatch::default();
        fleet.iter().for_each(|id| batch.push(id.as_bytes(), &fix(time_ms)).unwrap());
        batch
    };
    for _ in 0..2 {
        timed("(storing)", &mut |bench| {
            let sealed = bench.shard.sealed();
            for ms in [0, 3_000, 6_000, 9_000] {
                let batch = batch_at(bench.settings.start_of(sealed + 1) + ms);
                bench.shard.ingest(&batch, bench.settings.close_of(sealed), |_, _, _| {});
            }
        });
        timed("waking and pausing", &mut |bench| {
            (0..5).for_each(|_| bench.advance(bench.shard.next() + 1))
        });
    }
    let (late, now_ms) = (batch_at(5), Settings::default().close_of(FIRST + 10));
    timed("a late position", &mut |bench| {
        bench.sleepers.hear_late(late.as_bytes().to_vec().into(), now_ms);
        bench.sleepers.seal(bench.shard.next());
    });
    timed("a whole checkpoint", &mut |bench| {
        let bounds = (bench.shard.next(), Millis::MIN);
        bench.parts = vec![bench.sleepers.capture(bounds, true)().into()];
    });
    timed("a restore", &mut |bench| {
        bench.sleepers =
            Sleepers::restore(bench.settings, bench.parts.clone(), bench.shard.next()).unwrap();
    });
}
