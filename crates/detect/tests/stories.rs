//! The stories in `tests/cases`, under several counts of shards, parts and reducers, and roads that a slow tracker
//! does not show.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use convoy_core::{Fix, Point, ReceivedBatch, Roster, Settings};
use convoy_detect::local::Local;
use serde_json::Value;

fn groups(settings: Settings, csv: &str, shards: usize, parts: usize) -> Vec<u8> {
    run(settings, csv, shards, parts).0
}

/// The lines of groups, and those of events.
fn run(settings: Settings, csv: &str, shards: usize, parts: usize) -> (Vec<u8>, Vec<u8>) {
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
    let (mut roster, mut lines, mut told) = (Roster::default(), Vec::new(), Vec::new());
    for slice in local.next()..local.latest_saved_ms().map_or(0, |ms| settings.slice_of(ms)) {
        local.seal(slice);
        let events = local.detect_under(&local.plan(parts), parts, |_| {});
        events.write_lines(&settings, &mut told);
        assert!(events.events.iter().all(|it| roster.follow(it)));
        roster.write_lines(&settings, slice, &mut lines);
    }
    (lines, told)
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
    let settings = Settings::default().with_first_rule();
    for story in stories {
        let expected = values(&fs::read(story.with_extension("groups.jsonl")).unwrap());
        let csv = fs::read_to_string(&story).unwrap();
        for (shards, parts) in [(1, 1), (3, 2), (12, 7), (70, 2)] {
            let found = values(&pool.install(|| groups(settings, &csv, shards, parts)));
            assert_eq!(found, expected, "{} on {shards} shards", story.display());
        }
    }
}

/// The IDs of a convoy that drives for 15 minutes at 22 m/s, on a road that swings 70° to either side and
/// back every 1.1 km. Four of its trackers report every 3 s.
fn ids_on_a_winding_road(fifth_interval_s: usize) -> usize {
    let step = |at: &mut [f64; 2], metre: u32| {
        let heading = 70_f64.to_radians() * (f64::from(metre) / 175.0).sin();
        *at = [at[0] + heading.sin() / 111_000.0, at[1] + heading.cos() / 111_000.0];
        Some(*at)
    };
    let road = Vec::from_iter((0..20_000).scan([1.0; 2], step));
    let mut csv = String::from("vehicle,time,lat,lon\n");
    for (member, interval_s) in [3, 3, 3, 3, fifth_interval_s].into_iter().enumerate() {
        for time_s in (member..900).step_by(interval_s) {
            let [lat, lon] = road[22 * time_s + 15 * member];
            csv += &format!("m{member},{},{lat},{lon}\n", 1_780_000_000 + time_s);
        }
    }
    let found = values(&groups(Settings::default(), &csv, 1, 1));
    BTreeSet::from_iter(found.iter().map(|group| group["id"].to_string())).len()
}

#[test]
fn a_convoy_has_one_id_on_a_winding_road_though_one_tracker_is_slow() {
    assert_eq!(ids_on_a_winding_road(10), 1);
    assert_eq!(ids_on_a_winding_road(30), 1, "one slow tracker splits or hides it");
}

/// How many of twenty convoys are reported, and under how many IDs. Each has five trucks, 40 m apart, on
/// a straight road. They reach 22 m/s at 1 m/s², and stop for 5 to 40 s every 500 to 1,500 m.
/// Four trackers report every 3 s.
fn reported_despite_stops(middle_interval_s: usize) -> [usize; 2] {
    let mut csv = String::from("vehicle,time,lat,lon\n");
    for convoy in 0..20 {
        let speeds_mps = (0..).flat_map(|stop: usize| {
            let draw = 7 * convoy + 11 * stop * stop;
            let (cruise, wait) = (vec![22; draw % 46], vec![0; 5 + 5 * draw % 36]);
            (1..22).chain(cruise).chain((1..22).rev()).chain(wait)
        });
        let mut gone_m = 0;
        for (time_s, speed_mps) in speeds_mps.take(900).enumerate() {
            gone_m += speed_mps;
            for (member, interval_s) in [3, 3, middle_interval_s, 3, 3].into_iter().enumerate() {
                if (time_s + convoy + member).is_multiple_of(interval_s) {
                    let (lat, lon) = (convoy as f64 / 10.0, (gone_m + 40 * member) as f64 / 111e3);
                    csv += &format!("c{convoy}m{member},{},{lat},{lon}\n", 1_780_000_000 + time_s);
                }
            }
        }
    }
    let found = values(&groups(Settings::default(), &csv, 1, 1));
    let count = |field| BTreeSet::from_iter(found.iter().map(|it| it[field].to_string())).len();
    [count("vehicles"), count("id")]
}

#[test]
fn convoys_that_stop_at_lights_are_reported_though_one_tracker_is_slow() {
    assert_eq!(reported_despite_stops(15), [20, 20]);
    assert_eq!(reported_despite_stops(30), [20, 20], "one slow tracker splits them");
}

/// The seconds at which groups start, when two columns of three drive north at 20 m/s, `aside_m` apart at each
/// time. Their fixes are 45 s apart, as if some were lost, so that their slack links them throughout.
fn starts_on_two_roads(aside_m: impl Fn(usize) -> f64, shards: usize) -> Vec<i64> {
    let mut csv = String::from("vehicle,time,lat,lon\n");
    for member in 0..6 {
        for time_s in (7 * member..900).step_by(45) {
            let north_m = (20 * time_s + 30 * (member % 3)) as f64;
            let (lat, lon) = (1.0 + north_m / 111e3, (member / 3) as f64 * aside_m(time_s) / 111e3);
            csv += &format!("m{member},{},{lat},{lon}\n", 1_780_000_000 + time_s);
        }
    }
    let told = values(&run(Settings::default(), &csv, shards, shards).1);
    let starts = told.iter().filter(|event| event["type"] == "group.started");
    starts.map(|event| 10 * event["slice"].as_i64().unwrap() + 10 - 1_780_000_000).collect()
}

#[test]
fn columns_on_parallel_roads_are_no_convoy_until_they_meet() {
    for shards in [1, 4] {
        assert_eq!(starts_on_two_roads(|_| 50.0, shards), [210]);
        assert_eq!(starts_on_two_roads(|_| 100.0, shards), [0; 0]);
        let met = starts_on_two_roads(|time_s| if time_s < 400 { 100.0 } else { 5.0 }, shards);
        assert!(matches!(met[..], [400..=460]), "{met:?}");
    }
}

/// Vehicles 30 m apart that drive north at 20 m/s for six minutes. Each is `apart_m` east of
/// the road for the first minute.
fn column(vehicles: usize, apart_m: impl Fn(usize) -> f64) -> String {
    let mut csv = String::from("vehicle,time,lat,lon\n");
    for (time_s, member) in (0..360).step_by(5).flat_map(|it| (0..vehicles).map(move |m| (it, m))) {
        let north_m = (20 * time_s + 30 * member) as f64;
        let east_m = if time_s < 60 { apart_m(member) } else { 0.0 };
        let (lat, lon) = (1.0 + north_m / 111e3, east_m / 111e3);
        csv += &format!("m{member},{},{lat},{lon}\n", 1_780_000_000 + time_s);
    }
    csv
}

#[test]
fn a_group_size_of_two_finds_a_pair() {
    let pairs = Settings { group_size: 2, ..Settings::default() };
    let found = values(&groups(pairs, &column(2, |_| 0.0), 1, 1));
    assert_eq!(found[0]["vehicles"], serde_json::json!(["m0", "m1"]));
}

#[test]
fn a_group_is_suspect_if_most_members_jumped_there() {
    for (jumpers, is_suspect) in [(0, false), (2, false), (3, true), (5, true)] {
        let apart_m = |member| if member < jumpers { 3e3 * (1 + member) as f64 } else { 0.0 };
        let told = values(&run(Settings::default(), &column(5, apart_m), 3, 2).1);
        let types = Vec::from_iter(told.iter().map(|event| event["type"].as_str().unwrap()));
        assert_eq!(types, ["group.forming", "group.started"][usize::from(jumpers > 0)..]);
        assert_eq!(told.last().unwrap()["suspect"] == true, is_suspect, "{jumpers} jumped");
    }
}

#[test]
fn a_convoy_is_moving_and_parked_trucks_are_not_however_short_the_slices() {
    for (slice_ms, speed_mps, kind) in [
        (2_000, 8.0, "convoy"),
        (2_000, 0.0, "stationary"),
        (5_000, 2.5, "convoy"),
        (5_000, 1.5, "stationary"),
        (10_000, 2.5, "convoy"),
        (10_000, 1.5, "stationary"),
    ] {
        let mut csv = String::from("vehicle,time,lat,lon\n");
        for (member, time_s) in (0..5).flat_map(|it| (0..300).step_by(2).map(move |at| (it, at))) {
            let noise_m = f64::from((time_s * time_s + member) % 7 - 3);
            let lon = (speed_mps * f64::from(time_s) + 30.0 * f64::from(member) + noise_m) / 111e3;
            csv += &format!("m{member},{},1,{lon}\n", 1_780_000_000 + time_s);
        }
        let found = values(&groups(Settings { slice_ms, ..Settings::default() }, &csv, 2, 2));
        let kinds = BTreeSet::from_iter(found.iter().filter_map(|group| group["kind"].as_str()));
        assert_eq!(kinds, [kind].into(), "at {speed_mps} m/s, in slices of {slice_ms} ms");
    }
}
