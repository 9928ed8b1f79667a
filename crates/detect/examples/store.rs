//! Times the store: what three copies of every shard do with each fix, on one thread.
//!
//!     cargo run --release -p convoy-detect --example store -- [VEHICLES] [SEED]
//!
//! One copy leads, one makes the segments, and one only follows. Entries come 16 times a second. Segments
//! are made 2 s before the close, and revised after it. A second later come the second judgement and the
//! move to the next slice. Nothing is clustered. Times are the thread's CPU time.
//!
//! | variable | effect |
//! |---|---|
//! | `WILD=0.001` | throws that share of the fixes between 100 m and 100 km off |
//! | `MOTION=1` | gives each fix a speed and a heading |
//! | `LONG_IDS=1` | pads each ID to the length of a UUID |
//! | `OUTAGE=0.4` | has that share of the fleet send 40 s of fixes within 8 s, and times 20 s from then |
//! | `FAILOVER=1` | has the leader and the follower change places at each close |

use std::collections::BTreeMap;

use convoy_core::{FixBatch, Millis, Settings, Verdict, rest};
use convoy_detect::{PackedFixes, Segments, Shard, shard_of};
use convoy_traffic::{Outage, Preset, Report, TrafficOptions, World};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::Xxh3;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: usize = 6;
const WAVES: usize = 16;
const START_MS: Millis = 1_780_300_800_000;
const WARM_UP_MS: Millis = 170_000;

#[derive(Default)]
struct Meter {
    is_on: bool,
    stages_ns: BTreeMap<&'static str, i64>,
    /// Of all verdicts and segments, so that two builds can be compared.
    hash: Xxh3,
}

fn thread_ns() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

impl Meter {
    fn time<T>(&mut self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let (start_ns, result) = (thread_ns(), work());
        if self.is_on {
            *self.stages_ns.entry(stage).or_default() += thread_ns() - start_ns;
        }
        result
    }

    fn witness(&mut self, segments: &Segments) {
        self.hash.update(bytemuck::cast_slice(segments.keys()));
        self.hash.update(bytemuck::cast_slice(segments.segments()));
    }
}

fn variable(name: &str) -> f64 {
    std::env::var(name).map_or(0.0, |text| text.parse().expect("a number"))
}

/// Each wave's batch for each shard.
fn waves_of(second: &[Report], random: &mut StdRng) -> Vec<Vec<FixBatch>> {
    let mut waves = vec![vec![FixBatch::default(); SHARDS]; WAVES];
    let [wild, motion, long_ids] = ["WILD", "MOTION", "LONG_IDS"].map(variable);
    for report in second {
        let (mut vehicle, mut fix) = (report.vehicle.as_bytes().to_vec(), report.fix());
        if random.random_bool(wild) {
            let off_m = 10_f64.powf(random.random_range(2.0..5.0));
            fix.point = fix.point.moved_m([0.6 * off_m, 0.8 * off_m]);
        }
        if motion > 0.0 {
            fix.speed_cms = Some(random.random_range(0..3_000));
            fix.heading_cdeg = Some(random.random_range(0..36_000));
        }
        if long_ids > 0.0 {
            vehicle.resize(36, b'-');
        }
        let wave = &mut waves[report.received_ms as usize % 1_000 * WAVES / 1_000];
        wave[shard_of(&vehicle, SHARDS)].push(&vehicle, &fix).expect("the fix is valid");
    }
    waves
}

struct Copies {
    leader: Shard,
    source: Shard,
    follower: Shard,
    early: Option<Segments>,
}

impl Copies {
    fn ingest(&mut self, batch: &FixBatch, received_ms: Millis, meter: &mut Meter) {
        let mut entry = Vec::new();
        meter.time("pack", || self.leader.pack(batch.as_bytes(), &mut entry));
        let fixes = PackedFixes::open(&entry.into(), received_ms);
        let verdicts = meter.time("judge and append", || self.leader.judge_packed(&fixes));
        meter.hash.update(&[verdicts.iter().filter(|it| **it != Verdict::Saved).count() as u8]);
        for copy in [&mut self.source, &mut self.follower] {
            meter.time("store: append", || copy.take_packed(&fixes));
        }
    }

    fn rehearse(&mut self, meter: &mut Meter) {
        meter.time("store: early merge", || self.source.merge_early());
        self.early = Some(meter.time("segments: first", || self.source.segments()));
    }

    fn close(&mut self, meter: &mut Meter) {
        for copy in [&mut self.leader, &mut self.source, &mut self.follower] {
            copy.seal(copy.next());
        }
        meter.time("store: merge at the seal", || self.source.merge_sealed());
        if let Some(mut segments) = self.early.take() {
            meter.time("segments: revise", || self.source.revise(&mut segments));
            meter.witness(&segments);
        }
        if variable("FAILOVER") > 0.0 {
            std::mem::swap(&mut self.leader, &mut self.follower);
            // A copy keeps what a leader needs for a slice longer, and a reload drops that.
            self.follower.tidy();
        }
    }

    fn advance(&mut self, meter: &mut Meter) {
        let second = meter.time("segments: second", || self.source.second_segments());
        second.inspect(|segments| meter.witness(segments));
        for copy in [&mut self.leader, &mut self.source, &mut self.follower] {
            meter.time("store: merge", || copy.merge_sealed());
            let (next, quiet) = (copy.next(), rest::quiet_slices(copy.settings()));
            meter.time("sleepers", || copy.pausing(next - quiet..next + 1, quiet).count());
            meter.time("eviction", || copy.forget_until(next + 1));
            if next % 6 == 0 {
                meter.time("store: merge", || copy.merge());
                copy.take_unfiled();
            }
        }
    }
}

fn main() {
    let argument = |at| std::env::args().nth(at).map(|text| text.parse().expect("a number"));
    let (vehicles, seed) = (argument(1).unwrap_or(2_000_000), argument(2).unwrap_or(1).into());
    let options = TrafficOptions {
        preset: Preset::Continent,
        vehicles: Some(vehicles),
        seed,
        ..TrafficOptions::default()
    };
    let (settings, timed_from_ms, share) =
        (Settings::default(), START_MS + WARM_UP_MS, variable("OUTAGE"));
    let outage = (share > 0.0).then(|| Outage {
        span_ms: timed_from_ms - 40_000..timed_from_ms,
        share,
        drain_ms: 8_000,
    });
    let end_ms = timed_from_ms + if outage.is_some() { 20_000 } else { 60_000 };
    let stream = World::new(&options).expect("the options are valid").stream(START_MS..end_ms);
    let mut shards = Vec::from_iter((0..SHARDS).map(|number| {
        let copy = || Shard::new(settings, number, SHARDS, settings.closed_at(START_MS) + 1);
        Copies { leader: copy(), source: copy(), follower: copy(), early: None }
    }));
    let (mut meter, mut random) = (Meter::default(), StdRng::seed_from_u64(seed));
    let (mut points, mut bytes) = (0, Vec::new());
    for (now_ms, second) in (START_MS..end_ms).step_by(1_000).zip(stream.with_outage(outage)) {
        meter.is_on = now_ms >= timed_from_ms;
        for (wave, batches) in (0..).zip(waves_of(&second, &mut random)) {
            for (copies, batch) in shards.iter_mut().zip(&batches) {
                copies.ingest(batch, now_ms + wave * 1_000 / WAVES as Millis, &mut meter);
            }
        }
        for copies in &mut shards {
            match now_ms + 1_000 - settings.close_of(copies.source.next()) {
                -2_000 => copies.rehearse(&mut meter),
                0 => copies.close(&mut meter),
                1_000 => copies.advance(&mut meter),
                _ => {}
            }
        }
        if meter.is_on {
            let copies = shards.iter().flat_map(|it| [&it.leader, &it.source, &it.follower]);
            bytes.push(copies.map(Shard::memory_bytes).sum::<usize>() / 3 / vehicles as usize);
            points += second.len();
        }
    }
    println!("ns a point, for all three copies:");
    let all_ns = meter.stages_ns.values().sum();
    for (stage, ns) in meter.stages_ns.into_iter().chain([("all", all_ns)]) {
        println!("{stage:<26}{:>7.1}", ns as f64 / points as f64);
    }
    let (mean, most) = (bytes.iter().sum::<usize>() / bytes.len(), bytes.iter().max().unwrap());
    println!("bytes a vehicle and copy: {mean}, and at most {most}");
    println!("hash: {:016x}", meter.hash.digest());
}
