//! Scripted convoys, whose events are worked out by hand from the definition.
//!
//! The reference shares the cluster's reading of the rule, so it cannot show that both misread it.
//! Far from other traffic, five vehicles set off east every 30 s, and each convoy follows one script.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Fix, Millis, Point, Slice};
use convoy_formats::body::BodyFormat;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::row::Row;
use super::trips::DEGREE_M;
use super::{Recorder, trips};

const MEMBERS: i64 = 5;
const LANES: i64 = 31;
const SLICE_MS: Millis = 10_000;
const LEAVE_EVERY_MS: Millis = 30_000;
const REPORT_EVERY_MS: Millis = 2_000;
const TURN_AT_MS: Millis = 200_000;
/// The straggler's first fix after the turn.
const STRAGGLER_BACK_MS: Millis = 220_000;
/// Just after the turn's slice has closed, and 9 s before the next one does.
const STRAGGLER_SENDS_MS: Millis = 256_000;
const PART_AT_MS: Millis = 240_000;
const DRIVE_MS: Millis = 320_000;
/// A fix that takes longer to be saved may change its convoy's events.
const SAVED_WITHIN_MS: Millis = 8_000;

#[derive(Clone, Copy, PartialEq)]
enum Script {
    FallSilent,
    Disperse,
    /// It turns north while one member is unheard, who is reckoned to go straight on. So it keeps
    /// its ID only if it lingers until that slice is judged again. It then falls silent.
    Straggle,
}

fn script(convoy: i64) -> Script {
    [Script::FallSilent, Script::Disperse, Script::Straggle][convoy as usize % 3]
}

fn name(convoy: i64, member: i64) -> String {
    format!("{}convoy-{convoy}-{member}", trips::PREFIX)
}

/// The convoys that were driven, and those whose fixes were not all saved in time.
#[derive(Clone, Default)]
pub struct Driven {
    whole: Vec<Range<i64>>,
    hindered: BTreeSet<i64>,
}

impl Driven {
    /// Each convoy's first vehicle and its events, for those that have ended by a slice.
    pub fn expected(&self, last: Slice) -> impl Iterator<Item = (String, [Value; 3])> {
        let convoys = self.whole.iter().cloned().flatten();
        let judged = convoys.filter(|convoy| !self.hindered.contains(convoy));
        let expected = judged.map(|convoy| (name(convoy, 0), events(convoy)));
        expected.filter(move |(_, [.., end])| end["slice"].as_i64() <= Some(last))
    }
}

fn events(convoy: i64) -> [Value; 3] {
    let (first, leader) = (convoy * LEAVE_EVERY_MS / SLICE_MS, name(convoy, 0));
    let vehicles: Vec<_> = (0..MEMBERS).map(|member| name(convoy, member)).collect();
    // It parts in slice 24, or dead reckoning carries it through slice 26. It lingers for eight more.
    let (end, reason) = match script(convoy) {
        Script::Disperse => (first + 32, "dispersed"),
        Script::FallSilent | Script::Straggle => (first + 35, "silent"),
    };
    let (warned, started) = (first + 13, first + 17);
    let (warning, id) = (format!("forming-{warned}-{leader}"), format!("{started}-{leader}"));
    [
        json!({"type": "group.forming", "id": warning, "slice": warned, "vehicles": vehicles}),
        json!({"type": "group.started", "id": id, "slice": started, "vehicles": vehicles, "kind": "convoy"}),
        json!({"type": "group.ended", "id": id, "slice": end, "reason": reason, "size": MEMBERS}),
    ]
}

fn fix(convoy: i64, member: i64, age_ms: Millis) -> Option<Row> {
    let (script, metres) = (script(convoy), |ms: Millis| trips::SPEED_MPS * ms as f64 / 1e3);
    let (bend_ms, bearing_deg, until_ms) = match script {
        Script::FallSilent => (PART_AT_MS, 0, PART_AT_MS),
        Script::Disperse => (PART_AT_MS, 72 * member, DRIVE_MS),
        Script::Straggle => (TURN_AT_MS, 0, PART_AT_MS),
    };
    let (sin, cos) = (bearing_deg as f64).to_radians().sin_cos();
    let beyond_m = metres((age_ms - bend_ms).max(0));
    let east_m = 10.0 * member as f64 + metres(age_ms.min(bend_ms)) + beyond_m * sin;
    let lat = 5.0 + 0.2 * (convoy % LANES) as f64 + beyond_m * cos / DEGREE_M;
    let point = Point::from_degrees(lat, 5.0 + east_m / DEGREE_M);
    let fix = Fix::new(convoy * LEAVE_EVERY_MS + age_ms, point);
    (0..=until_ms).contains(&age_ms).then(|| Row::new(name(convoy, member), fix))
}

/// What a convoy sends at an age.
fn rows(convoy: i64, age_ms: Millis) -> Vec<Row> {
    let ages_ms = |member| match age_ms {
        _ if member > 0 || script(convoy) != Script::Straggle => age_ms..age_ms + 1,
        ..=TURN_AT_MS => age_ms..age_ms + 1,
        STRAGGLER_SENDS_MS => STRAGGLER_BACK_MS..age_ms,
        _ => 0..0,
    };
    let sent = |member| {
        let ages_ms = ages_ms(member).step_by(REPORT_EVERY_MS as usize);
        ages_ms.filter_map(move |age_ms| fix(convoy, member, age_ms))
    };
    (0..MEMBERS).flat_map(sent).collect()
}

/// Whether the cluster has the settings that the events were worked out for.
pub fn apply(recorder: &Recorder) -> bool {
    let assumed = json!({
        "slice_ms": SLICE_MS, "lateness_ms": 45_000, "duration_ms": 180_000, "radius_m": 60,
        "group_size": MEMBERS, "rejudge_slices": 2, "linger_slices": 8, "warning_slices": 4,
    });
    let mut assumed = assumed.as_object().into_iter().flatten();
    assumed.all(|(name, value)| recorder.settings_json[name].as_f64() == value.as_f64())
}

/// Sends the convoys' fixes until stopped.
pub async fn drive(recorder: &Arc<Recorder>, stop: &CancellationToken, under_way: &TaskTracker) {
    if !apply(recorder) {
        return;
    }
    let mut time_ms = recorder.clock.now_ms() / REPORT_EVERY_MS * REPORT_EVERY_MS;
    let first = time_ms / LEAVE_EVERY_MS + 1;
    let oldest_at = |time_ms| first.max((time_ms - DRIVE_MS) / LEAVE_EVERY_MS + 1);
    while stop.run_until_cancelled(recorder.clock.sleep_until(time_ms)).await.is_some() {
        let convoys = oldest_at(time_ms)..=time_ms / LEAVE_EVERY_MS;
        let sent = convoys.clone().flat_map(|it| rows(it, time_ms - it * LEAVE_EVERY_MS)).collect();
        let recorder = recorder.clone();
        under_way.spawn(async move {
            recorder.ended.run_until_cancelled(recorder.deliver(sent, BodyFormat::Csv)).await;
            if recorder.clock.now_ms() > time_ms + SAVED_WITHIN_MS {
                recorder.convoys.lock().hindered.extend(convoys);
            }
        });
        time_ms += REPORT_EVERY_MS;
    }
    recorder.convoys.lock().whole.push(first..oldest_at(time_ms));
}
