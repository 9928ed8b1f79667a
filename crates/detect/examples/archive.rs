//! Times what a copy does for a minute's archive file, and what its readers do, on one thread.
//!
//!     cargo run --release -p convoy-detect --example archive -- [VEHICLES] [SEED]
//!
//! The vehicles are those of one shard. With `FEED=rich` they have UUIDs, speeds and headings, and
//! one fix in a thousand is wild. Times are the thread's CPU time, so it needs Linux.

use std::hint::black_box;

use convoy_core::{Fix, FixBatch, Millis, Point, Settings, vehicle_hash};
use convoy_detect::{PackedFixes, Shard};
use convoy_formats::archive::{PackedEncoder, decode_tracks, recode};
use convoy_traffic::{Report, TrafficOptions, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_MS: Millis = 1_780_300_800_000;
/// The file has the last minute, and the tracks have all.
const SECONDS: Millis = 150;
const ROUNDS: usize = 3;

fn cpu_ns() -> f64 {
    // The kernel brings the figure up to date when a thread gives way.
    std::thread::yield_now();
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").expect("it needs Linux");
    figures.split(' ').next().and_then(|it| it.parse().ok()).expect("a number")
}

fn timed<T>(what: &str, fixes: usize, work: impl FnOnce() -> T) -> T {
    let began_ns = cpu_ns();
    let result = black_box(work());
    println!("{what:<32}{:>7.1} ns a fix", (cpu_ns() - began_ns) / fixes as f64);
    result
}

fn enriched(report: &Report) -> (String, Fix) {
    let (hash, mut fix) = (vehicle_hash(report.vehicle.as_bytes()), report.fix());
    let chance = vehicle_hash(&(hash ^ fix.time_ms as u64).to_le_bytes());
    fix.speed_cms = Some((chance % 3_500) as u16);
    fix.heading_cdeg = Some((chance % 360 * 100) as u16);
    if chance.is_multiple_of(1_000) {
        fix.point = Point::from_degrees(1.0, 1.0);
    }
    (format!("{hash:016x}-{:019x}", hash.rotate_left(29)), fix)
}

fn filled_shard(options: &TrafficOptions) -> Shard {
    let (settings, is_rich) =
        (Settings::default(), std::env::var("FEED").is_ok_and(|it| it == "rich"));
    let end_ms = START_MS + SECONDS * 1_000;
    let mut shard = Shard::new(settings, 0, 1, settings.closed_at(START_MS) + 1);
    let seconds = World::new(options).expect("the options are valid").stream(START_MS..end_ms);
    for (now_ms, second) in (START_MS..end_ms).step_by(1_000).zip(seconds) {
        if settings.closed_at(now_ms) > shard.sealed() || (now_ms - START_MS) % 10_000 == 0 {
            shard.merge();
            // This lets old fixes expire, as detecting the slice would.
            shard.forget_until(settings.closed_at(now_ms) + 1);
        }
        if now_ms == end_ms - 60_000 {
            shard.take_unfiled();
        }
        for (wave, reports) in (0..).zip(second.chunks(second.len().div_ceil(16).max(1))) {
            let mut batch = FixBatch::default();
            for report in reports {
                let plain = || (report.vehicle.to_string(), report.fix());
                let (id, fix) = if is_rich { enriched(report) } else { plain() };
                batch.push(id.as_bytes(), &fix).expect("the generator's fixes are valid");
            }
            shard.take_packed(&PackedFixes::named(
                batch.as_bytes().to_vec().into(),
                now_ms + 62 * wave,
            ));
        }
    }
    shard.merge();
    shard
}

fn main() {
    let argument = |at| std::env::args().nth(at).map(|text| text.parse().expect("a number"));
    let options = TrafficOptions {
        vehicles: argument(1).or(Some(670_000)),
        seed: argument(2).unwrap_or(0) as u64,
        ..TrafficOptions::default()
    };
    let shard = filled_shard(&options);
    let fixes = shard.unfiled().count();
    println!("{} vehicles, {fixes} fixes", shard.vehicles());
    let mut filed = shard.clone();
    let before = filed.memory_bytes();
    filed.take_unfiled();
    println!("receipts: {:.2} bytes a fix", (before - filed.memory_bytes()) as f64 / fixes as f64);
    for _ in 0..ROUNDS {
        let unfiled = timed("copy, under the lock", fixes, || shard.unfiled());
        timed("gather", fixes, || unfiled.each_run(|id, rows| _ = black_box((id, rows))));
        let (unfiled, mut encoder) = (shard.unfiled(), PackedEncoder::new(START_MS, fixes));
        timed("gather and pack", fixes, || unfiled.each_run(|id, rows| encoder.push(id, rows)));
        let packed = timed("order by ID", fixes, || encoder.finish());
        let coded = timed("recode, as a first merge does", fixes, || recode(&packed).unwrap());
        let mut restored = Shard::load(&shard.capture().save()).expect("it was just saved");
        timed("reload, as a restart does", fixes, || {
            for tracks in decode_tracks(&packed, restored.floor_ms()).expect("it is a file") {
                restored.reload(tracks.expect("it is whole").iter());
            }
            restored.tidy();
        });
        for (form, file) in [("packed", packed), ("coded", coded)] {
            let blocks = decode_tracks(&file, Millis::MIN).expect("it is a file");
            timed(&format!("decode the {form} file"), fixes, || {
                blocks.for_each(|tracks| drop(black_box(tracks.expect("it is whole"))));
            });
            let (bytes, hash) = (file.len() as f64 / fixes as f64, vehicle_hash(&file));
            println!("{:<32}{bytes:>7.2} bytes a fix, hash {hash:016x}", "");
        }
    }
}
