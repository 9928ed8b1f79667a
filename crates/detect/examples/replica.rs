//! Times what one copy of every shard does in a slice, on one thread, at the generator's peak.
//!
//!     cargo run --release -p convoy-detect --example replica -- [VEHICLES] [JAM]
//!
//! Fixes come in batches of 25 ms, as from a log. Segments are made a second before the close and
//! revised after it. The slices that fill the history run on all threads, and are not timed.
//! The example `store` times the way in more closely.
//! With `ALL=1`, every candidate is nominated in one round.
//! Resident memory means something only with `RAYON_NUM_THREADS=1 MIMALLOC_PURGE_DELAY=0`.

#![allow(clippy::disallowed_methods, reason = "it times the work")]

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use convoy_core::{FixBatch, Millis, Settings};
use convoy_detect::cells::Plan;
use convoy_detect::chain::{Reducer, Scope, Wanted};
use convoy_detect::{PackedFixes, Segments, Shard, local, shard_of};
use convoy_traffic::{Report, TrafficOptions, World};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: usize = 12;
const KEY: u64 = 1;
const REDUCERS: usize = 6;
const START_MS: Millis = 1_780_300_800_000;
const WARM_UP_MS: Millis = 275_000;
const TIMED_SLICES: u32 = 5;

#[derive(Default)]
struct Meter {
    on: bool,
    times: BTreeMap<&'static str, Duration>,
    bytes: BTreeMap<&'static str, usize>,
}

impl Meter {
    fn map<T: Send, R: Send>(
        &mut self,
        stage: &'static str,
        items: impl IntoIterator<Item = T>,
        work: impl Fn(T) -> R + Send + Sync,
    ) -> Vec<R> {
        let items: Vec<T> = items.into_iter().collect();
        if !self.on {
            return items.into_par_iter().map(work).collect();
        }
        let start = Instant::now();
        let results = items.into_iter().map(work).collect();
        *self.times.entry(stage).or_default() += start.elapsed();
        results
    }

    fn weigh<'a>(&mut self, name: &'static str, messages: impl IntoIterator<Item = &'a Bytes>) {
        if self.on {
            *self.bytes.entry(name).or_default() +=
                messages.into_iter().map(Bytes::len).sum::<usize>();
        }
    }
}

fn batches_of(second: &[Report]) -> Vec<Vec<(FixBatch, Millis)>> {
    let mut batches = vec![vec![(FixBatch::default(), 0); 40]; SHARDS];
    for report in second {
        let vehicle = report.vehicle.as_bytes();
        let tick = (report.received_ms % 1_000 / 25) as usize;
        let (batch, received_ms) = &mut batches[shard_of(vehicle, SHARDS)][tick];
        batch.push(vehicle, &report.fix()).expect("the generator's fixes are valid");
        *received_ms = report.received_ms;
    }
    batches
}

fn ingest(shards: &mut [Shard], second: &[Report], meter: &mut Meter) {
    let batches = batches_of(second);
    for tick in 0..batches[0].len() {
        let batches = batches.iter().map(|batches| &batches[tick]);
        let entries = meter.map("0 pack", shards.iter().zip(batches), |(shard, (batch, at_ms))| {
            let mut entry = Vec::new();
            shard.pack(batch.as_bytes(), &mut entry);
            (Bytes::from(entry), *at_ms)
        });
        meter.weigh("entries", entries.iter().map(|entry| &entry.0));
        meter.map("0 judge", shards.iter_mut().zip(entries), |(shard, (entry, at_ms))| {
            shard.judge_packed(&PackedFixes::open(&entry, at_ms));
        });
    }
}

fn detect(shards: &mut [Shard], mut segments: Vec<Segments>, meter: &mut Meter) {
    let (settings, slice) = (*shards[0].settings(), shards[0].next());
    meter.map("3 revise", shards.iter().zip(&mut segments), |(shard, early)| shard.revise(early));
    let sample: Vec<_> = shards.iter().flat_map(|shard| shard.sample(500)).collect();
    let labels = local::label(&settings, &Plan::balance(&settings, &sample, 16), &segments);
    let inputs = shards.iter().zip(&segments).zip(labels);
    let scope = if std::env::var_os("ALL").is_some() { Scope::All } else { Scope::Restless };
    let nominated = meter.map("4 nominate", inputs, |((shard, segments), labels)| {
        shard.nominate(segments, labels, REDUCERS, scope, KEY)
    });
    let (nominations, drafts): (Vec<_>, Vec<_>) = nominated.into_iter().unzip();
    let mut reducers: Vec<_> =
        (0..REDUCERS).map(|_| Reducer::new(settings, slice, SHARDS)).collect();
    let mut reduce = |meter: &mut Meter, stage, nominations: Vec<Vec<Bytes>>| {
        meter.weigh(stage, nominations.iter().flatten());
        let inputs = reducers.iter_mut().zip(local::exchange(nominations));
        meter.map(stage, inputs, |(reducer, inputs)| reducer.reduce(&inputs).unwrap().1).concat()
    };
    let requests = reduce(meter, "5a reduce", nominations);
    if !requests.is_empty() {
        let inputs = shards.iter().zip(&segments).zip(&drafts);
        let recalled = meter.map("5b recall", inputs, |((shard, segments), draft)| {
            shard.recall(segments, draft, &Wanted::read(&requests), REDUCERS)
        });
        reduce(meter, "5c reduce", recalled);
    }
    let answers = local::exchange(reducers.into_iter().map(Reducer::finish).collect());
    let outcomes = meter.map("6 finish", drafts.into_iter().zip(answers), |(d, a)| d.finish(&a));
    meter.weigh("outcomes", &outcomes);
    meter.map("7 advance", shards.iter_mut().zip(&outcomes), |(shard, o)| {
        shard.advance(o);
    });
    if slice % 6 == 0 {
        meter.map("9 unfiled", &mut *shards, |shard| shard.take_unfiled().each_run(|_, _| {}));
    }
    if meter.on {
        let saved = meter.map("8 save", &*shards, |shard| Bytes::from(shard.capture().save()));
        meter.weigh("saved state", &saved);
    }
}

fn resident_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<usize>().ok()? * 4096)
}

fn main() {
    let argument = |at| std::env::args().nth(at).map(|text| text.parse().expect("a count"));
    let options = TrafficOptions {
        vehicles: argument(1).or(Some(2_000_000)),
        jam: argument(2),
        ..TrafficOptions::default()
    };
    let settings = Settings::default();
    let end_ms = START_MS + WARM_UP_MS + Millis::from(TIMED_SLICES) * settings.slice_ms;
    let stream = World::new(&options).expect("the options are valid").stream(START_MS..end_ms);
    let first = settings.closed_at(START_MS) + 1;
    let mut shards: Vec<_> =
        (0..SHARDS).map(|at| Shard::new(settings, at, SHARDS, first)).collect();
    let (mut meter, mut early) = (Meter::default(), Vec::new());
    for (now_ms, second) in (START_MS..end_ms).step_by(1_000).zip(stream) {
        meter.on = now_ms >= START_MS + WARM_UP_MS;
        let closes = settings.closed_at(now_ms + 1_000) == shards[0].next();
        if closes {
            meter.map("1 merge", &mut shards, Shard::merge);
            early = meter.map("2 segments", &shards, Shard::segments);
        }
        ingest(&mut shards, &second, &mut meter);
        if closes {
            meter.map("1 merge", &mut shards, Shard::merge);
            shards.iter_mut().for_each(|shard| shard.seal(shard.next()));
            detect(&mut shards, std::mem::take(&mut early), &mut meter);
        }
    }
    let vehicles: usize = shards.iter().map(Shard::vehicles).sum();
    println!("{vehicles} vehicles; for each slice:");
    for (stage, time) in meter.times {
        println!("{stage:<12}{:>8.1} ms", (time / TIMED_SLICES).as_secs_f64() * 1e3);
    }
    for (name, bytes) in meter.bytes {
        println!("{name:<12}{:>8.1} MB", bytes as f64 / f64::from(TIMED_SLICES) / 1e6);
    }
    let allocated: usize = shards.iter().map(Shard::memory_bytes).sum();
    println!("{:<12}{:>8} bytes a vehicle", "allocated", allocated / vehicles);
    let fixes = |shard: &Shard| {
        shard.latest(0..shard.slots()).map(|(id, _)| shard.track(id).len()).sum::<usize>()
    };
    let fixes = shards.iter().map(fixes).sum::<usize>() as f64;
    println!("{:<12}{:>8.1} a vehicle", "recent fixes", fixes / vehicles as f64);
    let before = resident_bytes();
    drop(shards);
    if let Some((before, after)) = before.zip(resident_bytes()) {
        let (before, after) = (before / vehicles, after / vehicles);
        println!("{:<12}{before:>8} bytes a vehicle; {after} without the shards", "resident");
    }
}
