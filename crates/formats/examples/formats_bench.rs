//! Times every reader and writer on a file of fixes: `formats_bench FILE [THREADS]`.
//!
//! The whole file is read and replayed. Its first million rows time the bodies and writers, and its
//! minute from 30 s on, dealt out to 12 shards as a node sees it, times the archive. Every result is checked.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::time::Instant;

use convoy_core::{Fix, ReceivedBatch, Settings};
use convoy_formats::body::{self, BodyFormat};
use convoy_formats::write::{Columns, Writer};
use convoy_formats::{ReadOptions, Replay, archive, file};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const SHARDS: usize = 12;

fn main() -> Result {
    let mut args = std::env::args().skip(1);
    let path = args.next().ok_or("usage: formats_bench FILE [THREADS]")?;
    let threads = args.next().map_or(Ok(1), |threads| threads.parse())?;
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    rayon::scope(|_| run(Path::new(&path)).map_err(|error| error.to_string()))?;
    Ok(())
}

fn run(path: &Path) -> Result {
    let options = ReadOptions::default();
    let start = Instant::now();
    let rows = count_rows(path)?;
    report("read", start, rows, "");

    let start = Instant::now();
    let (epochs, _) = Replay::read(path, &options, Settings::default())?;
    let (mut replayed, mut minute) = (0, Vec::new());
    for (at, epoch) in epochs.enumerate() {
        let batches = epoch?.batches;
        replayed += count(&batches);
        if (3..9).contains(&at) {
            minute.extend(batches);
        }
    }
    assert_eq!(replayed, rows);
    report("read and replay", start, rows, "");

    archives(&minute)?;
    let mut sample = Vec::new();
    for batch in file::open(path, &options)? {
        sample.push(batch?);
        if count(&sample) >= 1_000_000 {
            break;
        }
    }
    bodies(&sample)?;
    files(&sample)
}

fn count(batches: &[ReceivedBatch]) -> usize {
    batches.iter().map(|batch| batch.fixes.len()).sum()
}

fn count_rows(path: &Path) -> Result<usize> {
    file::open(path, &ReadOptions::default())?.map(|batch| Ok(batch?.fixes.len())).sum()
}

fn report(what: &str, start: Instant, rows: usize, note: &str) {
    println!("{what:<24}{:>7.1} ns a row  {note}", start.elapsed().as_nanos() as f64 / rows as f64);
}

fn size(bytes: usize, rows: usize) -> String {
    format!("{:.2} bytes a row", bytes as f64 / rows as f64)
}

fn hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// A sum that does not depend on the order of the rows.
fn digest(batches: &[ReceivedBatch]) -> u64 {
    let row = |(id, fix, received_ms): (&[u8], Fix, i64)| {
        hash((id, fix.time_ms, fix.point, fix.speed_cms, fix.heading_cdeg, received_ms))
    };
    batches.iter().flat_map(ReceivedBatch::iter).map(row).fold(0, u64::wrapping_add)
}

fn archives(minute: &[ReceivedBatch]) -> Result {
    let mut entries = Vec::new();
    for batch in minute {
        let mut parts = vec![ReceivedBatch::default(); SHARDS];
        for (vehicle, fix, received_ms) in batch.iter() {
            parts[hash(vehicle) as usize % SHARDS].push(vehicle, &fix, received_ms)?;
        }
        entries.extend(parts);
    }
    let rows = count(minute);
    let mut buffers = vec![archive::Buffer::default(); SHARDS];
    for (at, entry) in entries.iter().enumerate() {
        entry
            .iter()
            .for_each(|(id, fix, received_ms)| buffers[at % SHARDS].push(id, &fix, received_ms));
    }
    let start = Instant::now();
    let files: Vec<_> = buffers.iter().map(archive::Buffer::encode).collect();
    report("archive encode", start, rows, &size(files.iter().map(Vec::len).sum(), rows));
    let start = Instant::now();
    for file in &files {
        archive::decode_tracks(file, i64::MIN)?.try_for_each(|batch| batch.map(drop))?;
    }
    report("archive decode", start, rows, "");
    let back = files.iter().map(|file| Ok(archive::decode(file)?)).collect::<Result<Vec<_>>>()?;
    assert_eq!(digest(&back), digest(minute));
    Ok(())
}

fn bodies(sample: &[ReceivedBatch]) -> Result {
    for format in BodyFormat::ALL {
        let start = Instant::now();
        let bodies: Vec<_> =
            sample.iter().map(|batch| body::encode(format, &batch.fixes)).collect();
        let size = size(bodies.iter().map(Vec::len).sum(), count(sample));
        report(&format!("encode {format:?}"), start, count(sample), &size);
        let start = Instant::now();
        for (body, batch) in bodies.iter().zip(sample) {
            assert!(body::parse(format, body, &ReadOptions::default())?.fixes == batch.fixes);
        }
        report(&format!("parse {format:?}"), start, count(sample), "");
    }
    Ok(())
}

fn files(sample: &[ReceivedBatch]) -> Result {
    let folder = tempfile::tempdir()?;
    for name in ["a.csv", "a.csv.gz", "a.jsonl", "a.parquet"] {
        let (path, rows) = (folder.path().join(name), count(sample));
        let start = Instant::now();
        let mut writer = Writer::create(&path, None, Columns::ALL)?;
        sample.iter().try_for_each(|batch| writer.write(batch))?;
        writer.finish()?;
        report(&format!("write {name}"), start, rows, &size(path.metadata()?.len() as usize, rows));
        let start = Instant::now();
        let back = file::open(&path, &ReadOptions::default())?.map(|batch| Ok(batch?));
        let back = back.collect::<Result<Vec<_>>>()?;
        report(&format!("read {name}"), start, rows, "");
        assert_eq!(digest(&back), digest(sample));
    }
    Ok(())
}
