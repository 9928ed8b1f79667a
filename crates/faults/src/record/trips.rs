//! Scripted trips, which give route and pace alerts within minutes in a fleet of any size.
//!
//! Far from the generated traffic stand some depots. From each, a road goes east to a fork, and the
//! seeded history goes on east or north. A new vehicle leaves one of them every ten seconds.

use std::sync::Arc;

use convoy_core::{Fix, Millis, Point};
use convoy_formats::body::BodyFormat;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::Recorder;
use super::row::Row;

pub const PREFIX: &str = "trip-";
pub const PAST_TRIPS: usize = 30 * DEPOTS as usize;
/// Odd, so that each depot sees every script in turn.
const DEPOTS: i64 = 31;
const LEAVE_EVERY_MS: Millis = 10_000;
const REPORT_EVERY_MS: Millis = 5_000;
const DRIVE_MS: Millis = 260_000;
const HALT_AT_MS: Millis = 60_000;
const HALT_MS: Millis = 300_000;
const FORK_M: f64 = 1_200.0;
pub const SPEED_MPS: f64 = 15.0;
pub const DEGREE_M: f64 = 111e3;

#[derive(Clone, Copy)]
enum Script {
    East,
    North,
    South,
    EastWithHalt,
}

/// Live trips by number. Those that go north are meant to be declared as going east.
const SCRIPTS: [Script; 4] = [Script::North, Script::South, Script::EastWithHalt, Script::East];

/// The latitude and longitude on a trip, until it is over.
fn place(depot: i64, script: Script, age_ms: Millis) -> Option<[f64; 2]> {
    let halt_ms = if matches!(script, Script::EastWithHalt) { HALT_MS } else { 0 };
    let driven_ms = age_ms - (age_ms - HALT_AT_MS).clamp(0, halt_ms);
    let driven_m = SPEED_MPS * driven_ms as f64 / 1e3;
    let (east_m, north_m) = match script {
        Script::East | Script::EastWithHalt => (driven_m, 0.0),
        Script::North => (driven_m.min(FORK_M), (driven_m - FORK_M).max(0.0)),
        Script::South => (driven_m.min(FORK_M), (FORK_M - driven_m).min(0.0)),
    };
    let lon = 1.0 + 0.2 * (depot % DEPOTS) as f64 + east_m / DEGREE_M;
    (0..=DRIVE_MS).contains(&driven_ms).then_some([1.0 + north_m / DEGREE_M, lon])
}

/// The items for `POST /v1/history`.
pub fn history() -> Vec<Value> {
    let trip = |number: i64| {
        let script = if number % 2 == 0 { Script::East } else { Script::North };
        let point = |step| {
            let age_ms = step * REPORT_EVERY_MS;
            let [lat, lon] = place(number, script, age_ms)?;
            Some(json!([1_600_000_000_000 + number * 100_000 + age_ms, lat, lon]))
        };
        json!({"trip": (0..).map_while(point).collect::<Vec<_>>()})
    };
    (0..PAST_TRIPS as i64).map(trip).collect()
}

/// The next vehicle that will go north, and the eastern end of its road.
pub fn next_to_declare(now_ms: Millis) -> (String, [f64; 2]) {
    let scripts = SCRIPTS.len() as i64;
    let number = (now_ms / LEAVE_EVERY_MS / scripts + 1) * scripts;
    (format!("{PREFIX}{number}"), place(number, Script::East, DRIVE_MS).expect("it is on the way"))
}

/// Sends the trips' fixes until stopped.
pub async fn drive(recorder: &Arc<Recorder>, stop: &CancellationToken, under_way: &TaskTracker) {
    let mut time_ms = recorder.clock.now_ms() / REPORT_EVERY_MS * REPORT_EVERY_MS;
    let first = time_ms / LEAVE_EVERY_MS + 1;
    while stop.run_until_cancelled(recorder.clock.sleep_until(time_ms)).await.is_some() {
        let row = |number: i64| {
            let script = SCRIPTS[number as usize % SCRIPTS.len()];
            let [lat, lon] = place(number, script, time_ms - number * LEAVE_EVERY_MS)?;
            let fix = Fix::new(time_ms, Point::from_degrees(lat, lon));
            Some(Row::new(format!("{PREFIX}{number}"), fix))
        };
        let oldest = first.max((time_ms - DRIVE_MS - HALT_MS) / LEAVE_EVERY_MS);
        let rows = (oldest..=time_ms / LEAVE_EVERY_MS).filter_map(row).collect();
        let recorder = recorder.clone();
        under_way.spawn(async move {
            recorder.ended.run_until_cancelled(recorder.deliver(rows, BodyFormat::Binary)).await
        });
        time_ms += REPORT_EVERY_MS;
    }
}
