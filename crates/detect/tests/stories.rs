//! The stories in `tests/cases`, under several counts of shards, parts and reducers.

use std::fs;
use std::path::Path;

use convoy_core::{Fix, Point, ReceivedBatch, Roster, Settings};
use convoy_detect::local::Local;
use serde_json::Value;

fn groups(csv: &str, shards: usize, parts: usize) -> Vec<u8> {
    let settings = Settings::default().with_first_rule();
    let row = |line| {
        let fields: Vec<&str> = str::split(line, ',').collect();
        let number = |at: usize| fields.get(at).unwrap_or(&fields[1]).parse::<f64>().unwrap();
        let millis = |at| (number(at) * 1e3).round() as i64;
        (millis(4), Point::from_degrees(number(2), number(3)), millis(1), fields[0])
    };
    let mut rows: Vec<_> = csv.lines().skip(1).map(row).collect();
    rows.sort();
    let mut local = Local::new(settings, shards, settings.closed_at(rows[0].0) + 1);
    for (received_ms, point, time_ms, vehicle) in rows {
        let mut batch = ReceivedBatch::default();
        if batch.push(vehicle.as_bytes(), &Fix::new(time_ms, point), received_ms).is_ok() {
            local.seal(settings.closed_at(received_ms));
            local.ingest(&[batch]);
        }
    }
    let (mut roster, mut lines) = (Roster::default(), Vec::new());
    for slice in local.next()..local.latest_saved_ms().map_or(0, |ms| settings.slice_of(ms)) {
        local.seal(slice);
        roster.apply(&local.detect_under(&local.plan(parts), parts, |_| {}).events);
        roster.write_lines(&settings, slice, &mut lines);
    }
    lines
}

fn values(lines: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
}

#[test]
fn every_story_gives_its_groups() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/cases");
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let stories: Vec<_> = paths.filter(|path| path.extension() == Some("csv".as_ref())).collect();
    assert!(stories.len() >= 17);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    for story in stories {
        let expected = values(&fs::read(story.with_extension("groups.jsonl")).unwrap());
        let csv = fs::read_to_string(&story).unwrap();
        for (shards, parts) in [(1, 1), (3, 2), (12, 7), (70, 2)] {
            let found = values(&pool.install(|| groups(&csv, shards, parts)));
            assert_eq!(found, expected, "{} on {shards} shards", story.display());
        }
    }
}
