//! Saves the alarms whose own rows cannot be stored, as those of a jammed tracker or of a wrong clock.
//!
//! Each goes with the last fix that its vehicle had by then, which a shard keeps as a repeat that has
//! an alarm. Senders that read rows themselves pass such an alarm on, so its fate is decided only here.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use convoy_core::{Fix, FixBatch, Millis, Vehicle, Verdict};
use convoy_formats::body::Parsed;
use convoy_service::{Code, Refusal, RefusalStatus, Result, Service, Source};
use tokio::time::timeout;

const HOUR_MS: Millis = 3_600_000;
/// How long before an alarm its fix is looked for, step by step. Memory has the first.
const NEAR_MS: [Millis; 4] = [0, 60_000, 600_000, HOUR_MS];
/// A truck may have been switched off for days. No older fix could be kept again.
const FAR_HOURS_MAX: Millis = 7 * 24;
/// Tracks are read for at most six hours at once, and the alarms of one read span up to one.
const FAR_HOURS_STEP: usize = 4;
/// For each of the near and the far steps. The body's answer waits for them.
const TIME_MAX: Duration = Duration::from_secs(3);
const VEHICLES_MAX: usize = 1_000;
/// An earlier date is that of a clock that was never set, or has rolled over.
const CREDIBLE_AGE_MS_MAX: Millis = 10 * 365 * 24 * HOUR_MS;

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Unknown,
    Stored,
    Lost,
}

struct Alarm {
    row: usize,
    vehicle: Option<Vehicle>,
    /// Its position means nothing.
    sent: Fix,
    /// The vehicle's last fix by then or, while none has been found, one just after.
    nearest: Option<Fix>,
    fate: Fate,
}

impl Alarm {
    fn is_placed(&self) -> bool {
        self.nearest.is_some_and(|it| it.time_ms <= self.sent.time_ms)
    }
}

/// Looks for the fixes of alarms, which are in order of time, so long before those.
async fn place(service: &dyn Service, alarms: &mut [Alarm], back_ms: Range<Millis>) -> Result<()> {
    let ahead_ms = service.charter()?.settings.ahead_ms_max;
    let mut open =
        Vec::from_iter(alarms.iter_mut().filter(|it| it.vehicle.is_some() && !it.is_placed()));
    let hours = open.chunk_by_mut(|a, b| a.sent.time_ms / HOUR_MS == b.sent.time_ms / HOUR_MS);
    for some in hours.flat_map(|it| it.chunks_mut(VEHICLES_MAX)) {
        let vehicles = some.iter().filter_map(|it| it.vehicle.clone()).collect();
        let from_ms = some[0].sent.time_ms - back_ms.end;
        let until_ms = some[some.len() - 1].sent.time_ms - back_ms.start + ahead_ms + 1;
        let tracks = BTreeMap::from_iter(service.whole_tracks(vehicles, from_ms, until_ms).await?);
        for alarm in some {
            let track = alarm.vehicle.as_ref().and_then(|it| tracks.get(it));
            let track = track.map_or(&[][..], Vec::as_slice);
            let last = track.iter().rfind(|it| it.time_ms <= alarm.sent.time_ms);
            alarm.nearest = last.or(track.first()).copied().or(alarm.nearest);
        }
    }
    Ok(())
}

/// Marks as lost the alarms that no fix can be found for.
async fn place_all(service: &dyn Service, alarms: &mut [Alarm]) {
    let place_by = async |alarms: &mut [Alarm], steps_ms: Vec<Millis>| -> Result<()> {
        for at in 1..steps_ms.len() {
            place(service, alarms, steps_ms[at - 1]..steps_ms[at]).await?;
        }
        Ok(())
    };
    let Ok(Ok(())) = timeout(TIME_MAX, place_by(alarms, NEAR_MS.into())).await else { return };
    // A far search that fails is not tried again: a tracker sends nothing else until it has an answer.
    let far_ms = Vec::from_iter((1..FAR_HOURS_MAX).step_by(FAR_HOURS_STEP).map(|it| it * HOUR_MS));
    _ = timeout(TIME_MAX, place_by(alarms, far_ms)).await;
    alarms.iter_mut().filter(|it| it.nearest.is_none()).for_each(|it| it.fate = Fate::Lost);
}

/// What has become of the alarms on a body's rows that are not stored.
pub struct Rescue(Vec<Alarm>);

impl Rescue {
    /// `verdicts` are those of the body's fixes, which may so be the ones that its alarms go with.
    pub async fn run(
        service: &dyn Service,
        source: Source<'_>,
        parsed: &Parsed,
        verdicts: &[Verdict],
    ) -> Self {
        let mut alarms = stranded(parsed, verdicts, service.now_ms());
        if alarms.is_empty() {
            return Self(alarms);
        }
        alarms.sort_by_key(|it| it.sent.time_ms);
        place_all(service, &mut alarms).await;
        let (mut fixes, mut placed) = (FixBatch::default(), Vec::new());
        for alarm in &mut alarms {
            if let (Some(vehicle), Some(it)) = (&alarm.vehicle, alarm.nearest) {
                let fix = Fix { alarms: alarm.sent.alarms, ..Fix::new(it.time_ms, it.point) };
                fixes.push(vehicle.as_bytes(), &fix).expect("it has been saved");
                placed.push(alarm);
            }
        }
        if !fixes.is_empty()
            && let Ok(ticket) = service.admit(source, fixes.len()).await
        {
            let verdicts = service.save(ticket, fixes).await.verdicts;
            for (alarm, verdict) in placed.into_iter().zip(verdicts) {
                alarm.fate = match verdict {
                    Verdict::Saved | Verdict::Repeat | Verdict::Kept => Fate::Stored,
                    _ if verdict.must_be_retried() => Fate::Unknown,
                    _ => Fate::Lost,
                };
            }
        }
        alarms.sort_by_key(|it| it.row);
        Self(alarms)
    }

    /// Whether none of the rows must be sent again.
    pub fn is_final(&self) -> bool {
        self.0.iter().all(|it| it.fate != Fate::Unknown)
    }

    pub fn lost(&self) -> usize {
        self.0.iter().filter(|it| it.fate == Fate::Lost).count()
    }

    /// Has a refusal say what became of its row's alarm.
    pub fn tell(&self, refusal: &mut Refusal) {
        let Ok(at) = self.0.binary_search_by_key(&refusal.index, |it| it.row) else { return };
        let (alarms, why) = (self.0[at].sent.alarms, &refusal.reason);
        let (code, reason) = match self.0[at].fate {
            Fate::Stored => (
                refusal.code,
                format!("{why}; the alarm {alarms} is stored with the vehicle's last position"),
            ),
            Fate::Lost => (
                if refusal.status == RefusalStatus::Invalid {
                    Code::AlarmLost
                } else {
                    refusal.code
                },
                format!("the alarm {alarms} is not stored, since {why}"),
            ),
            Fate::Unknown => {
                (Code::Deferred, format!("the alarm {alarms} is not known to be stored"))
            }
        };
        *refusal = Refusal::new(refusal.index, code, reason);
    }
}

/// The alarms of the rows that could not be read, or that are refused for their time.
fn stranded(parsed: &Parsed, verdicts: &[Verdict], now_ms: Millis) -> Vec<Alarm> {
    let alarm = |row, vehicle: Option<Vehicle>, mut sent: Fix| {
        if !(now_ms - CREDIBLE_AGE_MS_MAX..now_ms).contains(&sent.time_ms) {
            sent.time_ms = now_ms;
        }
        let fate = if vehicle.is_some() { Fate::Unknown } else { Fate::Lost };
        Alarm { row, vehicle, sent, nearest: None, fate }
    };
    let unread = parsed.unplaced().map(|(row, vehicle, fix)| alarm(row, vehicle.cloned(), fix));
    let mut alarms = Vec::from_iter(unread);
    let is_mistimed = |it: &Verdict| matches!(it, Verdict::Ahead | Verdict::Late);
    if verdicts.iter().any(is_mistimed) {
        for (((id, fix), &row), verdict) in parsed.fixes.iter().zip(&parsed.indexes).zip(verdicts) {
            if is_mistimed(verdict) && !fix.alarms.is_empty() {
                alarms.push(alarm(row as usize, Some(Vehicle::from_utf8_lossy(id)), fix));
            }
        }
    }
    alarms
}
