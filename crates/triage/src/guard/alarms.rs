//! A tracker's own alarms. They count in the slice that closes next after they arrive, whatever their time.
//!
//! An alarm is known by its vehicle, its name and the time that its tracker gave. That of an unset
//! clock is known by its place and its arrival too: see [`Fix::is_copy`]. A new one raises the vehicle's
//! open alert anew, or else starts one.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use convoy_core::arrivals::Arrivals;
use convoy_core::evidence::Tracks;
use convoy_core::time::rfc3339;
use convoy_core::{Alarms, Fix, Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};

use super::rule::Rule;
use crate::case::Case;
use crate::machine::Round;
use crate::places::DAY_MS;
use crate::state::State;
use crate::{IncidentId, SilenceEnd, Subject};

/// Those that tell of an attack. The rest, such as hard braking or an open door, are part of a day's work.
static GRAVE: LazyLock<Alarms> = LazyLock::new(|| {
    Alarms::parse(
        b"sos,general,other,accident,tow,powerCut,jamming,gpsAntennaCut,tampering,removing",
    )
});
/// Those that may be a button. The rest are states, which trackers repeat for as long as they last.
static PRESSED: LazyLock<Alarms> = LazyLock::new(|| Alarms::parse(b"sos,general,other"));
/// Reports of a state that are no further apart are one alarm.
const LASTING_MS: Millis = 120_000;
const QUIET_MS: Millis = 600_000;
/// Longer than a cluster takes a row again.
const MEMORY_MS: Millis = 8 * DAY_MS;
/// For each name. Beyond it the two nearest become one, so a repeat is never taken for news.
const SPANS_MAX: usize = 256;
/// Beyond so many rows of an unset clock in two minutes, a copy may be taken for news.
const UNSET_ROWS_MAX: usize = 1_024;
const SUBJECT: Subject = Subject::Guard(Rule::Alarm);

/// A guard's part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    /// Release 0.6.0 had these two in place of an [`AlarmLog`]. They are empty once it is loaded.
    latest_ms: BTreeMap<Alarms, Millis>,
    open: Option<(Alarms, Millis)>,
    /// Those that its plans named at the last close. They count until the next, whatever changes meanwhile.
    pub planned: Alarms,
}

/// A vehicle's recent alarms. It outlasts the guard, so a change of plans makes no repeat news.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AlarmLog {
    /// For each name, the first and the last time of each alarm, in order.
    spans_ms: BTreeMap<Alarms, Vec<[Millis; 2]>>,
    /// Those that its latest alert tells of.
    named: Alarms,
    /// The close by which the last row arrived that was no repeat.
    arrived_ms: Millis,
    /// The presses of an unset clock that may still be sent again, and when each was last received.
    unset: BTreeMap<(Millis, Point, Alarms), Millis>,
    /// Its latest late position, while it is guarded.
    pub(super) last_kept: Option<Fix>,
}

/// One alarm of a row, the row, and when that was received.
type Sent = (Alarms, Fix, Millis);

/// The time under which a log has it. An unset clock does not tell how far apart two reports are.
fn logged_ms((_, fix, at_ms): &Sent) -> Millis {
    if fix.has_unset_clock(*at_ms) { *at_ms } else { fix.time_ms }
}

impl AlarmLog {
    /// Those of a row's alarms that have not been heard before. Rows come in the order of their arrival.
    fn sift(&mut self, (fix, at_ms): (Fix, Millis), heeded: Alarms) -> Vec<Sent> {
        let all = fix.alarms.each().filter(|it| heeded.contains(*it));
        let mut all = Vec::from_iter(all.map(|it| (it, fix, at_ms)));
        if !fix.has_unset_clock(at_ms) {
            all.retain(|it| !self.has_within(0, it));
        } else if all.iter().any(|it| PRESSED.contains(it.0)) {
            let key = (fix.time_ms, fix.point, fix.alarms);
            let mut alike =
                self.unset.range(key..).take_while(|it| (it.0.0, it.0.1) == (key.0, key.1));
            if alike.any(|(it, ms)| fix.is_copy(at_ms, &(Fix { alarms: it.2, ..fix }, *ms))) {
                // A state's copy tells that it goes on.
                all.retain(|it| !PRESSED.contains(it.0));
            }
            self.unset.retain(|_, ms| at_ms - *ms <= Fix::RESENT_WITHIN_MS);
            self.unset.insert(key, at_ms);
            if self.unset.len() > UNSET_ROWS_MAX {
                self.unset.pop_first();
            }
        }
        all
    }

    fn has_within(&self, reach_ms: Millis, sent: &Sent) -> bool {
        let (spans, time_ms) =
            (self.spans_ms.get(&sent.0).map_or(&[][..], |it| it), logged_ms(sent));
        let next = spans.partition_point(|it| it[1] < time_ms - reach_ms);
        spans.get(next).is_some_and(|it| it[0] <= time_ms + reach_ms)
    }

    fn add(&mut self, sent @ (alarm, fix, at_ms): Sent) {
        // `unset` has it, and its arrival may be the time of another press.
        if PRESSED.contains(alarm) && fix.has_unset_clock(at_ms) {
            return;
        }
        let (spans, time_ms) = (self.spans_ms.entry(alarm).or_default(), logged_ms(&sent));
        spans.retain(|it| self.arrived_ms - it[1] < MEMORY_MS);
        spans.insert(spans.partition_point(|it| it[0] < time_ms), [time_ms; 2]);
        let reach_ms = if PRESSED.contains(alarm) { 0 } else { LASTING_MS };
        while let Some((gap_ms, at)) = spans.windows(2).map(|it| it[1][0] - it[0][1]).zip(0..).min()
            && (gap_ms <= reach_ms || spans.len() > SPANS_MAX)
        {
            spans[at][1] = spans[at][1].max(spans.remove(at + 1)[1]);
        }
    }
}

/// When and where an alarm was, as far as that is known, and how it is known.
fn locate(
    round: &Round,
    (_, sent, at_ms): Sent,
    track: impl Iterator<Item = Fix>,
) -> (Fix, String) {
    let since_ms = sent.on_track(at_ms, round.settings.ahead_ms_max).time_ms;
    if !sent.is_unplaced() {
        let whence = match since_ms == sent.time_ms {
            true => format!("with its position of {}", rfc3339(since_ms)),
            false => "with a position, but without a usable time".into(),
        };
        return (Fix { time_ms: since_ms, ..sent }, whence);
    }
    match track.min_by_key(|it| (it.time_ms > since_ms, it.time_ms.abs_diff(since_ms))) {
        Some(near) => (
            Fix::new(since_ms, near.point),
            format!("without a position; this place is that of {}", rfc3339(near.time_ms)),
        ),
        None => (Fix::new(since_ms, sent.point), "without a position; its place is unknown".into()),
    }
}

impl State {
    /// Whether one of these alarms is likely to be news, if it is sent now.
    pub fn heeds(&self, vehicle: &Vehicle, alarms: Alarms, now_ms: Millis) -> bool {
        let Some(guard) = self.guards.get(vehicle) else { return false };
        let (log, fix) = (self.alarm_logs.get(vehicle), Fix::unplaced(Some(now_ms), alarms));
        alarms.each().filter(|it| GRAVE.union(guard.alarms.planned).contains(*it)).any(|alarm| {
            PRESSED.contains(alarm)
                || log.is_none_or(|it| !it.has_within(LASTING_MS, &(alarm, fix, now_ms)))
        })
    }

    /// Raises the alerts of the new ones among some alarms, and gives the logs that change. More rows
    /// never make fewer alarms, so what is foreseen from some of a slice's rows holds.
    pub fn raise_alarms(
        &self,
        round: &mut Round,
        alarms: &Arrivals,
        tracks: &Tracks,
    ) -> Vec<(Vehicle, AlarmLog)> {
        let open = self.alerts.iter().filter(|it| it.0.subject == SUBJECT);
        let open = BTreeMap::from_iter(open.map(|it| (&it.0.vehicle, it)));
        let mut logs = Vec::new();
        for (vehicle, arrived) in &alarms.0 {
            // It may have been told before its guard ended.
            let (guard, plans) = (self.guards.get(vehicle), round.patrol.vehicles.get(vehicle));
            if guard.is_none() && plans.is_none() {
                continue;
            }
            let planned = plans.into_iter().flatten().map(|it| it.alarms);
            let heeded =
                planned.chain(guard.map(|it| it.alarms.planned)).fold(*GRAVE, Alarms::union);
            let mut log = self.alarm_logs.get(vehicle).cloned().unwrap_or_default();
            let mut fresh =
                Vec::from_iter(arrived.alarms.iter().flat_map(|it| log.sift(*it, heeded)));
            let kept = log.last_kept.into_iter().chain(arrived.kept.iter().copied());
            log.last_kept = kept.clone().max_by_key(|it| (it.time_ms, it.point));
            if fresh.is_empty() {
                logs.extend((log != AlarmLog::default()).then(|| (vehicle.clone(), log)));
                continue;
            }
            let alert = open.get(vehicle).copied();
            log.named = alert.map_or(Alarms::NONE, |_| log.named);
            log.arrived_ms = round.settings.close_of(round.slice);

            fresh.sort_by_key(|(alarm, fix, _)| (*alarm, fix.time_ms, fix.is_unplaced()));
            let lasts = |it: &Sent| {
                !PRESSED.contains(it.0)
                    && log.named.contains(it.0)
                    && log.has_within(LASTING_MS + round.settings.slice_ms, it)
            };
            let mut news = Vec::from_iter(fresh.iter().copied().filter(|it| !lasts(it)));
            news.dedup_by(|(alarm, fix, at_ms), first| {
                let is_same = fix.time_ms == first.1.time_ms && !fix.has_unset_clock(*at_ms);
                *alarm == first.0 && (is_same || !PRESSED.contains(*alarm))
            });
            let likely_ms = |it: &&Sent| it.1.on_track(it.2, round.settings.ahead_ms_max).time_ms;
            if let Some(&sent) = news.iter().max_by_key(likely_ms) {
                let track = tracks.get(vehicle).into_iter().flatten().copied();
                let last = guard.and_then(|it| it.contact.last.last().copied());
                let (fix, whence) = locate(round, sent, track.chain(last).chain(kept));
                let new =
                    IncidentId { born: round.slice, vehicle: vehicle.clone(), subject: SUBJECT };
                let id = alert.map_or(new, |it| it.0.clone());
                let mut case = Case::of_silence(round.slice, &id, fix);
                case.alarms = alert.map_or(0, |it| it.1.alarms()) + news.len() as u32;
                let list = |it: Alarms| Vec::from_iter(it.names()).join(", ");
                let names = news.iter().fold(Alarms::NONE, |all, it| all.union(it.0));
                let mut words = format!("its tracker has sent {}, {whence}", list(names));
                log.named = log.named.union(names);
                if case.alarms > 1 {
                    words += &format!(" ({} alarms in all: {})", case.alarms, list(log.named));
                }
                case.alert.breach = Some(words);
                round.cases.insert(id, case);
            }
            fresh.into_iter().for_each(|it| log.add(it));
            logs.push((vehicle.clone(), log));
        }
        logs
    }

    /// Takes a slice's alarms, and ends the alerts that have been quiet.
    pub fn hear_alarms(&mut self, round: &mut Round, alarms: &Arrivals, tracks: &Tracks) {
        for (vehicle, log) in self.raise_alarms(round, alarms, tracks) {
            self.alarm_logs.put(vehicle, log);
        }
        for vehicle in &round.patrol.released {
            self.alarm_logs.edit(vehicle).into_iter().for_each(|it| it.last_kept = None);
        }
        let now_ms = round.settings.close_of(round.slice);
        for id in self.alerts.keys().filter(|it| it.subject == SUBJECT) {
            if self.alarm_logs.get(&id.vehicle).is_none_or(|it| now_ms - it.arrived_ms >= QUIET_MS)
            {
                let last = tracks.get(&id.vehicle).and_then(|it| it.last());
                self.end_breach(round, id, SilenceEnd::Kept(Rule::Alarm), last);
            }
        }
    }

    pub fn forget_alarms(&mut self, now_ms: Millis) {
        self.alarm_logs
            .retain(|_, it| now_ms - it.arrived_ms < MEMORY_MS || it.last_kept.is_some());
    }

    /// Makes logs of what release 0.6.0 saved. It has only each name's latest time, and an earlier
    /// one may be that of a press which it never saw.
    pub fn adopt_old_alarms(&mut self) {
        let old = self.guards.iter().filter(|it| !it.1.alarms.latest_ms.is_empty());
        for vehicle in Vec::from_iter(old.map(|it| it.0.clone())) {
            let Some(guard) = self.guards.edit(&vehicle) else { continue };
            let latest_ms = std::mem::take(&mut guard.alarms.latest_ms);
            let open = guard.alarms.open.take();
            let ended = (Alarms::NONE, latest_ms.values().copied().fold(0, Millis::max));
            let (named, arrived_ms) = open.unwrap_or(ended);
            let spans_ms = latest_ms.into_iter().map(|(it, ms)| (it, vec![[ms; 2]])).collect();
            let log = AlarmLog { spans_ms, named, arrived_ms, ..AlarmLog::default() };
            self.alarm_logs.put(vehicle, log);
        }
    }
}
