//! Saves the alarms that come without a usable position, as those of a jammed tracker do.
//!
//! Each is sent on with its vehicle's last saved fix, which a shard keeps as a repeat that has an alarm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use convoy_core::{Alarms, Fix, FixBatch, Millis, Vehicle, Verdict};
use convoy_formats::body::Parsed;
use convoy_service::{Ingested, Result, Service};
use tokio::time::timeout;

/// How far back the last fix is looked for, step by step. Memory has the first.
const LOOK_BACKS_MS: [Millis; 3] = [60_000, 600_000, 3_600_000];
/// The body's other rows wait for that.
const TIME_MAX: Duration = Duration::from_secs(5);
const VEHICLES_MAX: usize = 1_000;

/// Gives each vehicle its last fix, or `None` if it has none. Those that were not reached are left out.
async fn look_up(
    service: &dyn Service,
    mut wanted: BTreeSet<Vehicle>,
    found: &mut BTreeMap<Vehicle, Option<Fix>>,
) -> Result<()> {
    let (now_ms, ahead_ms) = (service.now_ms(), service.charter()?.settings.ahead_ms_max);
    for back_ms in LOOK_BACKS_MS {
        let mut tracks = Vec::new();
        for some in Vec::from_iter(wanted.iter().cloned()).chunks(VEHICLES_MAX) {
            tracks
                .extend(service.tracks(some.to_vec(), now_ms - back_ms, now_ms + ahead_ms).await?);
        }
        for (vehicle, track) in tracks {
            if let Some(last) = track.last().filter(|_| wanted.remove(&vehicle)) {
                found.insert(vehicle, Some(Fix::new(last.time_ms, last.point)));
            }
        }
    }
    found.extend(wanted.into_iter().map(|it| (it, None)));
    Ok(())
}

/// The refused rows that have alarms: each one's place among the refused, its alarms, and whether it has
/// been added to the fixes. `None` if that could not be told in time.
#[derive(Default)]
pub struct Rescue(Vec<(usize, Alarms, Option<bool>)>);

impl Rescue {
    /// Adds a row to `fixes` for each alarm that can be saved.
    pub async fn begin(service: &dyn Service, parsed: &Parsed, fixes: &mut FixBatch) -> Self {
        let named = |&(row, alarms): &(usize, Alarms)| {
            let at = parsed.refused.binary_search_by_key(&row, |it| it.0).ok()?;
            Some((at, alarms, parsed.refused_vehicles[at].clone()?))
        };
        let rows = Vec::from_iter(parsed.refused_alarms.iter().filter_map(named));
        if rows.is_empty() {
            return Self::default();
        }
        let (wanted, mut found) = (rows.iter().map(|it| it.2.clone()).collect(), BTreeMap::new());
        _ = timeout(TIME_MAX, look_up(service, wanted, &mut found)).await;
        let add = |(at, alarms, vehicle): (_, _, Vehicle)| {
            let mut push = |last| fixes.push(vehicle.as_bytes(), &Fix { alarms, ..last }).is_ok();
            (at, alarms, found.get(&vehicle).map(|last| last.is_some_and(&mut push)))
        };
        Self(rows.into_iter().map(add).collect())
    }

    /// Takes the added rows' verdicts away, and has each refusal say what became of its alarm.
    /// Returns whether all are final. If not, the body must be sent again.
    pub fn finish(self, parsed: &mut Parsed, ingested: &mut Ingested) -> bool {
        let (mut verdicts, mut is_final) = (ingested.verdicts.drain(parsed.fixes.len()..), true);
        for (at, alarms, is_added) in self.0 {
            let (_, reason) = &mut parsed.refused[at];
            let verdict = is_added.filter(|it| *it).and_then(|_| verdicts.next());
            if matches!(verdict, Some(Verdict::Saved | Verdict::Repeat | Verdict::Kept)) {
                *reason +=
                    &format!("; the alarm {alarms} is stored with the vehicle's last position");
                continue;
            }
            *reason = format!("the alarm {alarms} is not stored, since {reason}");
            is_final &= is_added.is_some() && !verdict.is_some_and(|it| it.must_be_retried());
        }
        is_final
    }
}
