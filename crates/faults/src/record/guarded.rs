//! Scripted alerts that the feed does not have, so that only a webhook can show them.
//!
//! Once a minute, far from other traffic, five vehicles drive to a new place and stand there, and a
//! watched one drives off and falls silent. A dispatcher is owed one gathering and one silence.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use convoy_core::{Fix, Millis, Point};
use convoy_formats::body::BodyFormat;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::Recorder;
use super::hooks::Inbox;
use super::row::Row;
use super::trips::{DEGREE_M, SPEED_MPS};

const STORIES_MAX: usize = 500;
const MEMBERS: usize = 5;
const BEGIN_EVERY_MS: Millis = 60_000;
const REPORT_EVERY_MS: Millis = 5_000;
const DRIVE_MS: Millis = 60_000;
/// Beyond what the settings ask for, the slices that it takes to notice a group or a silence.
const MARGIN_MS: Millis = 40_000;

fn member(story: usize, member: usize) -> String {
    format!("guarded-{story}-{member}")
}

fn runner(story: usize) -> String {
    format!("guarded-{story}-runner")
}

/// The latitude and longitude at which a story's group meets.
pub fn place(story: usize) -> [f64; 2] {
    [-3.0, 1.0 + 0.1 * story as f64]
}

/// The body for `POST /v1/tags`. A watched member spares a gathering the first day's longer wait.
pub fn tags() -> Value {
    let watched = (0..STORIES_MAX).flat_map(|story| [runner(story), member(story, 0)]);
    watched.map(|vehicle| json!({"vehicle": vehicle, "watched": true})).collect()
}

#[derive(Clone, Default)]
pub struct Stories {
    begun: usize,
    /// Those that were sent for long enough, or that had a fix refused, and whether all was saved.
    told: BTreeMap<usize, bool>,
}

impl Stories {
    pub fn owed(&self) -> impl Iterator<Item = usize> {
        self.told.iter().filter(|(_, is_whole)| **is_whole).map(|(story, _)| *story)
    }
}

/// Checks that an endpoint was told of a story's silence and gathering, under one ID each.
pub fn check(inbox: &Inbox, story: usize) -> Result<()> {
    let count =
        |is_it: &dyn Fn(&Value) -> bool| inbox.asides.values().filter(|it| is_it(it)).count();
    let silences = count(&|it| it["type"] == "silence.started" && it["vehicle"] == runner(story));
    ensure!(silences == 1, "{} raised {silences} silences", runner(story));
    let members: Vec<_> = (0..MEMBERS).map(|number| member(story, number)).collect();
    let gatherings = count(&|it| it["vehicles"] == json!(members));
    ensure!(gatherings == 1, "{members:?} raised {gatherings} gatherings");
    Ok(())
}

fn rows(story: usize, age_ms: Millis, time_ms: Millis) -> Vec<Row> {
    let [lat, lon] = place(story);
    let row = |vehicle, east_m: f64, north_m: f64| {
        let point = Point::from_degrees(lat + north_m / DEGREE_M, lon + east_m / DEGREE_M);
        Row::new(vehicle, Fix::new(time_ms, point))
    };
    let ahead_m = SPEED_MPS * (DRIVE_MS - age_ms).max(0) as f64 / 1e3;
    let arriving = |number| {
        let (sin, cos) = (72.0 * number as f64).to_radians().sin_cos();
        row(member(story, number), (ahead_m + 10.0) * sin, (ahead_m + 10.0) * cos)
    };
    let running = (age_ms <= DRIVE_MS).then(|| row(runner(story), ahead_m, 20_000.0));
    (0..MEMBERS).map(arriving).chain(running).collect()
}

/// Sends the stories' fixes until stopped.
pub async fn drive(recorder: &Arc<Recorder>, stop: &CancellationToken, under_way: &TaskTracker) {
    let settings = recorder.settings;
    let noticed_ms = settings.duration_ms.max(settings.gap_ms_max) + 2 * settings.slice_ms;
    let length_ms = DRIVE_MS + noticed_ms + settings.lateness_ms + MARGIN_MS;
    let from_ms = recorder.clock.now_ms() / REPORT_EVERY_MS * REPORT_EVERY_MS;
    let mut running: Vec<(usize, Millis)> = Vec::new();
    for time_ms in (from_ms..).step_by(REPORT_EVERY_MS as usize) {
        if stop.run_until_cancelled(recorder.clock.sleep_until(time_ms)).await.is_none() {
            return;
        }
        let mut stories = recorder.guarded.lock();
        if (time_ms - from_ms) % BEGIN_EVERY_MS == 0 && stories.begun < STORIES_MAX {
            running.push((stories.begun, time_ms));
            stories.begun += 1;
        }
        for (story, _) in running.extract_if(.., |(_, began_ms)| time_ms - *began_ms > length_ms) {
            stories.told.entry(story).or_insert(true);
        }
        let sent = running.iter().flat_map(|&(it, began_ms)| rows(it, time_ms - began_ms, time_ms));
        let (sent, running, recorder) = (sent.collect(), running.clone(), recorder.clone());
        under_way.spawn(async move {
            let delivered = recorder.deliver(sent, BodyFormat::Csv);
            if recorder.ended.run_until_cancelled(delivered).await != Some(true) {
                recorder.guarded.lock().told.extend(running.iter().map(|it| (it.0, false)));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::hooks::STEADY;

    #[test]
    fn a_missing_or_doubled_alert_is_caught() {
        let silence = json!({"type": "silence.started", "vehicle": runner(3)});
        let members: Vec<_> = (0..MEMBERS).map(|number| member(3, number)).collect();
        let gathering = json!({"type": "group.changed", "vehicles": members});
        let holds = |messages: &[&Value]| {
            let mut inbox = Inbox::new(STEADY, 0);
            let sent =
                (0..).zip(messages).map(|(slice, it)| ((slice, String::new()), (*it).clone()));
            inbox.asides.extend(sent);
            check(&inbox, 3).is_ok()
        };
        assert!(holds(&[&silence, &gathering]));
        assert!(!holds(&[&silence]) && !holds(&[&gathering]));
        assert!(!holds(&[&silence, &gathering, &silence]));
        assert!(!holds(&[&silence, &gathering, &gathering]));
    }
}
