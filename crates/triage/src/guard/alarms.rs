//! A tracker's own alarms. They count in the slice that closes next after they arrive, whatever their time.
//!
//! An alarm is known by its vehicle, its name and the time that its tracker gave, and a press by its
//! place too. A clock that stands still gives a new alarm the bytes of an old one, so a row is a repeat
//! only if its clock is known to run, or if it is a prompt retry from a clock that is set. A new alarm
//! raises the vehicle's open alert anew, or else starts one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use convoy_core::arrivals::Arrivals;
use convoy_core::evidence::Tracks;
use convoy_core::{Alarms, Fix, Millis, Point, Settings, Vehicle, vehicle_hash};
use serde::{Deserialize, Serialize};

use super::alarm_place::Telling;
use super::plan::{Plan, Plans};
use super::rule::Rule;
use crate::case::Case;
use crate::machine::Round;
use crate::places::DAY_MS;
use crate::state::State;
use crate::{Assessment, IncidentId, Reason, SilenceEnd, Subject};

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
/// Earlier presses are known by their times alone.
const PRESSES_MAX: usize = 256;
/// Only times that are ahead and go backwards make more than two.
const HALTS_MAX: usize = 16;
/// By how many quarters of an hour a zone may be ahead of UTC.
const ZONE_QUARTERS: std::ops::RangeInclusive<i64> = -48..=56;
const SUBJECT: Subject = Subject::Guard(Rule::Alarm);

/// The alarms of one slice that each vehicle's alert has counted, by [`Sent::key`].
pub type Counted = BTreeMap<Vehicle, Vec<(Alarms, Millis)>>;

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
    /// The latest presses, each with its time and the [`mark`] of its place.
    presses: BTreeSet<(Millis, Alarms, Option<u32>)>,
    /// The same of those without a usable time, and when each came. One may come again with its zone.
    undated: BTreeMap<(Millis, Alarms, Option<u32>), Millis>,
    /// One that is credible, and those that came ahead of their time, in the order of their arrival.
    halts: Vec<Halt>,
    /// Its latest late position, while it is guarded.
    pub(super) last_kept: Option<Fix>,
}

/// The time of an alarm, while its vehicle has sent no later one. Its clock may have stopped there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Halt {
    time_ms: Millis,
    /// When that time was first received.
    since_ms: Millis,
    /// When each name last came with it.
    heard_ms: BTreeMap<Alarms, Millis>,
}

/// One alarm of a row.
#[derive(Clone, Copy)]
struct Sent {
    alarm: Alarms,
    fix: Fix,
    received_ms: Millis,
    /// If its clock is set and may have stopped, how long before it the same name came.
    pause_ms: Option<Millis>,
}

impl Sent {
    fn is_press(&self) -> bool {
        PRESSED.contains(self.alarm)
    }

    /// The time under which a log has it. An unset clock does not tell how far apart two reports are.
    fn logged_ms(&self) -> Millis {
        if self.fix.has_unset_clock(self.received_ms) { self.received_ms } else { self.fix.time_ms }
    }

    /// Tells it from the other news of its slice, in which a state is one alarm.
    fn key(&self) -> (Alarms, Millis) {
        (self.alarm, if self.is_press() { self.logged_ms() } else { 0 })
    }
}

/// Adds the news to those that were told. Those stay even if their rows or their plans are gone, for a
/// count that fell would hide the next alarm.
fn count(counted: &mut Vec<(Alarms, Millis)>, news: &[Sent]) {
    let mut unmatched = BTreeMap::<_, u32>::new();
    counted.iter().for_each(|it| *unmatched.entry(*it).or_default() += 1);
    for key in news.iter().map(Sent::key) {
        match unmatched.get_mut(&key) {
            Some(left @ 1..) => *left -= 1,
            _ => counted.push(key),
        }
    }
}

/// Tells places apart, and keeps nothing that an erasure would have to take.
fn mark(fix: &Fix) -> Option<u32> {
    let Point { lat_e7, lon_e7 } = fix.point;
    let bytes = [lat_e7, lon_e7].map(i32::to_le_bytes);
    (!fix.is_unplaced()).then(|| vehicle_hash(bytes.as_flattened()) as u32)
}

impl AlarmLog {
    /// Those of a row's alarms that are not known to be repeats. Rows come in the order of their arrival.
    fn sift(&mut self, settings: &Settings, row: (Fix, Millis), heeded: Alarms) -> Vec<Sent> {
        let (fix, received_ms) = row;
        if !fix.has_unset_clock(received_ms) {
            self.note_time(settings, fix.time_ms, received_ms);
        }
        let sift = |alarm| {
            let halt = self.halts.iter_mut().find(|it| it.time_ms == fix.time_ms);
            let pause_ms = halt.and_then(|it| {
                let pause_ms = received_ms - it.heard_ms.insert(alarm, received_ms)?;
                (received_ms - it.since_ms > Fix::RESENT_WITHIN_MS).then_some(pause_ms)
            });
            let sent = Sent { alarm, fix, received_ms, pause_ms };
            if fix.has_unset_clock(received_ms) {
                let press = ((fix.time_ms, alarm, mark(&fix)), received_ms);
                self.undated.extend(sent.is_press().then_some(press));
                return Some(sent);
            }
            let is_new = self.is_first(&sent) && !self.gets_its_zone(settings, &sent);
            (is_new || pause_ms.is_some()).then_some(sent)
        };
        fix.alarms.each().filter(|it| heeded.contains(*it)).filter_map(sift).collect()
    }

    /// A time that is ahead may be a slip. So it does not show that a credible one has passed, nor any
    /// that comes after it.
    fn note_time(&mut self, settings: &Settings, time_ms: Millis, received_ms: Millis) {
        let new = Halt { time_ms, since_ms: received_ms, heard_ms: BTreeMap::new() };
        let is_ahead = |it: &Halt| it.time_ms > it.since_ms + settings.ahead_ms_max;
        self.halts.retain(|it| it.time_ms >= time_ms || (is_ahead(&new) && !is_ahead(it)));
        let covers = |it: &Halt| it.time_ms == time_ms || !(is_ahead(it) || is_ahead(&new));
        if !self.halts.iter().any(covers) {
            self.halts.push(new);
        }
        if self.halts.len() > HALTS_MAX {
            self.halts.remove(0);
        }
    }

    /// Whether a press has been told whose time was this one's, but lacked its zone. Each excuses only one.
    fn gets_its_zone(&mut self, settings: &Settings, Sent { alarm, fix, .. }: &Sent) -> bool {
        ZONE_QUARTERS.into_iter().any(|quarters| {
            let key = (Fix::zoneless_ms(fix.time_ms + quarters * 900_000), *alarm, mark(fix));
            self.undated.get(&key).is_some_and(|it| fix.time_ms <= it + settings.ahead_ms_max)
                && self.undated.remove(&key).is_some()
        })
    }

    /// Whether no alarm like it has come. It notes a press's place.
    fn is_first(&mut self, sent: &Sent) -> bool {
        if sent.is_press() {
            let key = |mark| (sent.fix.time_ms, sent.alarm, mark);
            let alike = self.presses.range(key(None)..=key(Some(u32::MAX))).next_back().copied();
            let is_elsewhere = self.presses.insert(key(mark(&sent.fix)));
            // A row whose position was refused may have been mended.
            if let Some((.., place)) = alike {
                return is_elsewhere && place.is_some();
            }
        }
        !self.has_within(0, sent)
    }

    fn has_within(&self, reach_ms: Millis, sent: &Sent) -> bool {
        let (spans, time_ms) =
            (self.spans_ms.get(&sent.alarm).map_or(&[][..], |it| it), sent.logged_ms());
        let next = spans.partition_point(|it| it[1] < time_ms - reach_ms);
        spans.get(next).is_some_and(|it| it[0] <= time_ms + reach_ms)
    }

    fn add(&mut self, sent @ Sent { alarm, fix, received_ms, .. }: Sent) {
        // Its arrival may be the time of another press.
        if sent.is_press() && fix.has_unset_clock(received_ms) {
            return;
        }
        let (spans, time_ms) = (self.spans_ms.entry(alarm).or_default(), sent.logged_ms());
        spans.retain(|it| self.arrived_ms - it[1] < MEMORY_MS);
        spans.insert(spans.partition_point(|it| it[0] < time_ms), [time_ms; 2]);
        let reach_ms = if sent.is_press() { 0 } else { LASTING_MS };
        while let Some((gap_ms, at)) = spans.windows(2).map(|it| it[1][0] - it[0][1]).zip(0..).min()
            && (gap_ms <= reach_ms || spans.len() > SPANS_MAX)
        {
            spans[at][1] = spans[at][1].max(spans.remove(at + 1)[1]);
        }
    }
}

/// The alarms of those plans that have not ended by some time.
pub(super) fn planned_after(plans: &[Arc<Plan>], time_ms: Millis) -> Alarms {
    let running = plans.iter().filter(|it| time_ms < it.span_ms.end);
    running.fold(Alarms::NONE, |all, it| all.union(it.alarms))
}

impl State {
    /// The alarms of some time that count for a vehicle, if it was guarded in the last slice or is in the next.
    fn heeded(&self, vehicle: &Vehicle, guarded: &Plans, time_ms: Millis) -> Option<Alarms> {
        // It may have been told before its guard ended.
        let guard = self.guards.get(vehicle).filter(|_| !self.was_leaving(vehicle));
        let plans = guarded.get(vehicle);
        let planned = plans.map(|it| planned_after(it, time_ms));
        let all = planned.into_iter().chain(guard.map(|it| it.alarms.planned));
        let all = all.fold(*GRAVE, Alarms::union);
        (guard.is_some() || plans.is_some()).then_some(all)
    }

    /// Whether one of these alarms is likely to be news, if it is sent now.
    pub fn heeds(
        &self,
        guarded: &Plans,
        vehicle: &Vehicle,
        alarms: Alarms,
        now_ms: Millis,
    ) -> bool {
        // They may be from before a plan's end.
        let Some(heeded) = self.heeded(vehicle, guarded, Millis::MIN) else { return false };
        let (log, fix) = (self.alarm_logs.get(vehicle), Fix::unplaced(Some(now_ms), alarms));
        alarms.each().filter(|it| heeded.contains(*it)).any(|alarm| {
            let sent = Sent { alarm, fix, received_ms: now_ms, pause_ms: None };
            let lasts = |log: &AlarmLog| {
                let heard_ms = log.halts.iter().filter_map(|it| it.heard_ms.get(&alarm)).max();
                log.has_within(LASTING_MS, &sent)
                    || heard_ms.is_some_and(|it| now_ms - it <= LASTING_MS)
            };
            sent.is_press() || !log.is_some_and(lasts)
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
            let heeded = |time_ms| self.heeded(vehicle, &round.patrol.vehicles, time_ms);
            if heeded(Millis::MAX).is_none() {
                continue;
            }
            let guard = self.guards.get(vehicle);
            let mut log = self.alarm_logs.get(vehicle).cloned().unwrap_or_default();
            let mut fresh = Vec::new();
            for &row @ (fix, received_ms) in &arrived.alarms {
                let time_ms = fix.on_track(received_ms, round.settings.ahead_ms_max).time_ms;
                let heeded = heeded(time_ms.min(received_ms)).unwrap_or_default();
                fresh.extend(log.sift(&round.settings, row, heeded));
            }
            while log.undated.len() > PRESSES_MAX {
                log.undated.pop_first();
            }
            while log.presses.len() > PRESSES_MAX {
                log.presses.pop_first();
            }
            let kept = log.last_kept.into_iter().chain(arrived.kept.iter().copied());
            log.last_kept = kept.clone().max_by_key(|it| (it.time_ms, it.point));
            if fresh.is_empty() {
                logs.extend((log != AlarmLog::default()).then(|| (vehicle.clone(), log)));
                continue;
            }
            let alert = open.get(vehicle).copied();
            log.named = alert.map_or(Alarms::NONE, |_| log.named);
            log.arrived_ms = round.settings.close_of(round.slice);

            fresh.sort_by_key(|it| (it.alarm, it.fix.time_ms, it.fix.is_unplaced()));
            let reach_ms = LASTING_MS + round.settings.slice_ms;
            let lasts = |it: &Sent| {
                !it.is_press()
                    && log.named.contains(it.alarm)
                    && it.pause_ms.map_or_else(|| log.has_within(reach_ms, it), |ms| ms <= reach_ms)
            };
            let mut news = Vec::from_iter(fresh.iter().copied().filter(|it| !lasts(it)));
            news.dedup_by(|it, first| it.alarm == first.alarm && !it.is_press());
            let likely_ms =
                |it: &&Sent| it.fix.on_track(it.received_ms, round.settings.ahead_ms_max).time_ms;
            if let Some(sent) = news.iter().max_by_key(likely_ms) {
                let new =
                    IncidentId { born: round.slice, vehicle: vehicle.clone(), subject: SUBJECT };
                let names = news.iter().fold(Alarms::NONE, |all, it| all.union(it.alarm));
                let time_ms = likely_ms(&sent);
                // Release 0.6.0 gave each new name its own alert, and may have told of this one.
                let is_foreseen =
                    self.former_slice == Some(round.slice - 1) && !log.named.contains(names);
                let alert = alert.filter(|_| !is_foreseen);
                let counted = round.counted.entry(vehicle.clone()).or_default();
                count(counted, &news);
                log.named = counted.iter().fold(log.named, |all, it| all.union(it.0));
                let mut telling = Telling {
                    id: alert.map_or(new, |it| it.0.clone()),
                    fix: Fix { time_ms, ..sent.fix },
                    has_own_time: time_ms == sent.fix.time_ms,
                    has_press: news.iter().any(Sent::is_press),
                    names,
                    total: (alert.map_or(0, |it| it.1.alarms()) + counted.len() as u32, log.named),
                    near: None,
                };
                let track = tracks.get(vehicle).map_or(&[][..], |it| it);
                let last = guard.and_then(|it| it.contact.last.last().copied());
                let mut known = track.iter().copied().chain(last).chain(kept);
                telling.raise(round, known.clone());
                // The guard has only a vehicle's last positions, and none from before it began.
                let may_lack_one = guard.is_none_or(|it| it.unheard_since.is_some())
                    || known.any(|it| it.time_ms > time_ms);
                if sent.fix.is_unplaced()
                    && may_lack_one
                    && track.first().is_none_or(|it| it.time_ms > time_ms)
                {
                    round.patrol.unplaced.push(telling);
                }
            }
            fresh.into_iter().for_each(|it| log.add(it));
            logs.push((vehicle.clone(), log));
        }
        logs
    }

    /// The slice's own finding replaces this one.
    pub fn uphold_alarm(&mut self, round: &mut Round, told: &Assessment, counted: &Counted) {
        let (id, Some(silence)) = (&told.incident, told.silence) else { return };
        let is_known = self.alerts.get(id).is_some_and(|it| it.alarms() >= told.alarms());
        if told.slice != round.slice || is_known {
            return;
        }
        round.counted.extend(counted.get(&id.vehicle).map(|it| (id.vehicle.clone(), it.clone())));
        let mut case = Case::of_silence(round.slice, id, Fix::new(silence.last_fix_ms, told.place));
        case.alarms = told.alarms();
        case.alert.breach = told.reasons.iter().find_map(|(reason, _)| match reason {
            Reason::Alarms(words, _) | Reason::Breach(words) => Some(words.clone()),
            _ => None,
        });
        round.cases.insert(id.clone(), case);
        let mut log = self.alarm_logs.get(&id.vehicle).cloned().unwrap_or_default();
        log.arrived_ms = round.settings.close_of(round.slice);
        self.alarm_logs.put(id.vehicle.clone(), log);
    }

    /// Takes a slice's alarms, and ends the alerts that have been quiet.
    pub fn hear_alarms(&mut self, round: &mut Round, alarms: &Arrivals, tracks: &Tracks) {
        for (vehicle, log) in self.raise_alarms(round, alarms, tracks) {
            self.alarm_logs.put(vehicle, log);
        }
        round.inquire_into_places();
        let passed = |(vehicle, log): (&Vehicle, &AlarmLog)| {
            let halt_ms = log.halts.iter().map(|it| it.time_ms).min()?;
            let seen = tracks.get(vehicle).and_then(|it| it.last());
            let last = self.guards.get(vehicle).and_then(|it| it.contact.last.last());
            let known = [seen, last, log.last_kept.as_ref()].into_iter().flatten();
            let latest_ms = known.map(|it| it.time_ms).max()?;
            (latest_ms > halt_ms).then(|| (vehicle.clone(), latest_ms))
        };
        for (vehicle, latest_ms) in Vec::from_iter(self.alarm_logs.iter().filter_map(passed)) {
            if let Some(log) = self.alarm_logs.edit(&vehicle) {
                log.halts.retain(|it| it.time_ms >= latest_ms);
            }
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

    /// Takes a late position from before a vehicle's guard began.
    pub(super) fn note_kept(&mut self, vehicle: &Vehicle, fix: Fix) {
        let mut log = self.alarm_logs.get(vehicle).cloned().unwrap_or_default();
        log.last_kept = log.last_kept.filter(|it| it.time_ms > fix.time_ms).or(Some(fix));
        self.alarm_logs.put(vehicle.clone(), log);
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
            let time_ms = ended.1;
            let heard_ms = latest_ms.keys().map(|it| (*it, arrived_ms)).collect();
            let last = guard.contact.last.last().filter(|it| it.time_ms <= time_ms);
            let halts =
                Vec::from_iter(last.map(|_| Halt { time_ms, since_ms: arrived_ms, heard_ms }));
            let spans_ms = latest_ms.into_iter().map(|(it, ms)| (it, vec![[ms; 2]])).collect();
            let log = AlarmLog { spans_ms, named, arrived_ms, halts, ..AlarmLog::default() };
            self.alarm_logs.put(vehicle, log);
        }
    }
}
