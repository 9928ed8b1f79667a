//! One vehicle's part of the ledger: its open alert, and what tells a repeat from news.

use convoy_core::{Alarms, Fix, Millis, Point, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use super::repeats::{MEMORY_MS, Repeats, Verdict};
use super::{AlarmEntry, AlarmNews, AlarmRow, Press, Presses, Whence};
use crate::priority::{self, Signs};
use crate::{
    Assessment, IncidentId, Life, Reason, Rule, Rules, Ruling, Silence, SilenceEnd, Subject, slices,
};

/// An alert ends after so long without an alarm.
const QUIET_MS: Millis = 600_000;
/// A press that has no earlier position is shown at a later one, up to this long after it.
pub const PLACE_AHEAD_MS: Millis = 3_600_000;

/// What an entry depends on besides its vehicle.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub settings: &'a Settings,
    pub rules: &'a dyn Rules,
    /// The first slice that can still take entries. Triage may have copied those of the earlier ones.
    pub open_from: Slice,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// That of its latest entry.
    pub(super) slice: Slice,
    /// The slice of the last row that was no repeat.
    pub(super) heard: Slice,
    pub(super) open: Option<Assessment>,
    pub(super) repeats: Repeats,
}

/// The position at which to show a press that has none: the last before it, or else the next.
fn nearest(track: &[Fix], time_ms: Millis) -> Option<Fix> {
    let in_reach = track.iter().filter(|it| it.time_ms <= time_ms + PLACE_AHEAD_MS);
    in_reach.min_by_key(|it| (it.time_ms > time_ms, it.time_ms.abs_diff(time_ms))).copied()
}

/// Gives an open alert the priority and the ruling that it has at some time.
fn rank(alert: &mut Assessment, presses: Presses, rules: &dyn Rules, time_ms: Millis) {
    let IncidentId { vehicle, subject, .. } = &alert.incident;
    let life = Life::new(subject.kind(), vec![vehicle.clone()], alert.raised, alert.place);
    let muted = presses.is_muted(rules, vehicle, time_ms);
    let pressed_ms = alert.silence.map_or(time_ms, |it| it.last_fix_ms);
    let signs = Signs {
        members: &life.vehicles,
        zones: &rules.at(time_ms).zones_of(alert.place),
        silent: None,
        on_trip_alert: None,
        age_ms: Some(if alert.slice == alert.raised { 0 } else { time_ms - pressed_ms }),
        together_ms: 0,
        others_near: None,
        excuse: None,
        breach: Some(Reason::Presses(presses)),
    };
    alert.reasons = priority::reasons(signs, rules.at(time_ms));
    alert.ruling = Some(Ruling { muted, ..Ruling::new(rules, &life, time_ms) });
}

impl Sheet {
    pub fn open(&self) -> Option<&Assessment> {
        self.open.as_ref()
    }

    /// That of its latest entry, or of a later row that made none.
    pub fn slice(&self) -> Slice {
        self.slice.max(self.heard)
    }

    /// Whether it has nothing left that bears on a row of a later slice.
    pub fn is_spent(&self, settings: &Settings, slice: Slice) -> bool {
        self.open.is_none() && slice - self.slice() >= slices(settings, MEMORY_MS)
    }

    /// The slice in which its open alert ends, unless another alarm comes by then.
    pub fn ends_in(&self, settings: &Settings) -> Option<Slice> {
        self.open.as_ref().map(|_| self.slice.max(self.heard + slices(settings, QUIET_MS)))
    }

    /// The alarms of the alert that is open when a row comes.
    fn named(&self, settings: &Settings, row: &AlarmRow) -> Alarms {
        let open = self.open().filter(|_| self.ends_in(settings) >= Some(row.slice(settings)));
        open.and_then(Assessment::presses).map_or(Alarms::NONE, |it| it.names)
    }

    /// Whether [`Self::hear`] needs the vehicle's positions, to place the row.
    pub fn needs_track(&self, settings: &Settings, row: &AlarmRow, heeded: Alarms) -> bool {
        let named = self.named(settings, row);
        row.fix.is_unplaced()
            && !self.repeats.clone().judge(settings, row, [heeded, named]).news.is_empty()
    }

    /// Whether some alarms of the present are only states that its open alert tells of already.
    pub fn knows(&self, settings: &Settings, row: &AlarmRow, heeded: Alarms) -> bool {
        self.named(settings, row).contains(heeded) && self.repeats.are_lasting(row, heeded)
    }

    /// Decides a stored row, of whose alarms these are [heeded](super::heeded()). Give it each row once.
    pub fn hear(
        &mut self,
        terms: Terms,
        (vehicle, row): (&Vehicle, &AlarmRow),
        heeded: Alarms,
        track: &[Fix],
    ) -> Vec<AlarmEntry> {
        let settings = terms.settings;
        // A vehicle's rows may lie on two shards, of which one is read late.
        let slice = row.slice(settings).max(self.slice()).max(terms.open_from);
        // That end may have waited for some other shard.
        let overdue = self.ends_in(settings).filter(|it| *it < slice);
        let mut entries = Vec::from_iter(overdue.and_then(|it| self.end(terms, it, None)));
        let named = self.named(settings, row);
        let Verdict { news, is_fresh, has_press } =
            self.repeats.judge(settings, row, [heeded, named]);
        if is_fresh {
            self.heard = slice;
        }
        let news = match news.is_empty() {
            true if !has_press => return entries,
            true => AlarmNews::Repeated(*row),
            false => {
                AlarmNews::Raised(*row, self.raise(terms, (vehicle, row), (slice, news), track))
            }
        };
        self.slice = slice;
        entries.push(AlarmEntry { vehicle: vehicle.clone(), slice, news, sender: None });
        entries
    }

    fn raise(
        &mut self,
        terms: Terms,
        (vehicle, row): (&Vehicle, &AlarmRow),
        (slice, alarms): (Slice, Alarms),
        track: &[Fix],
    ) -> Assessment {
        let time_ms = row.time_ms(terms.settings);
        let (place, whence) = match (row.fix.is_unplaced(), nearest(track, time_ms)) {
            (false, _) if time_ms == row.fix.time_ms => (row.fix.point, Whence::Own),
            (false, _) => (row.fix.point, Whence::Undated),
            (true, Some(near)) => (near.point, Whence::Borrowed(near.time_ms)),
            (true, None) => (Point::default(), Whence::Unknown),
        };
        let mut presses =
            self.open().and_then(Assessment::presses).unwrap_or_default().into_owned();
        presses.add(Press { alarms, time_ms, whence });
        let subject = Subject::Guard(Rule::Alarm);
        let new = || IncidentId { born: slice, vehicle: vehicle.clone(), subject };
        let incident = self.open.take().map_or_else(new, |it| it.incident);
        let first = Fix::new(time_ms, place);
        let mut alert = crate::case::Case::of_silence(slice, &incident, first).assessment;
        rank(&mut alert, presses, terms.rules, row.received_ms);
        self.open.insert(alert).clone()
    }

    /// The time of the latest press, if its alert is open and it had no position of its own.
    pub fn unplaced_ms(&self) -> Option<Millis> {
        let latest = *self.open()?.presses()?.listed.last()?;
        matches!(latest.whence, Whence::Borrowed(_) | Whence::Unknown).then_some(latest.time_ms)
    }

    /// Takes more of the vehicle's positions, of which one may place that press better.
    pub fn place(&mut self, terms: Terms, track: &[Fix], now_ms: Millis) -> Option<AlarmEntry> {
        let (time_ms, mut alert) = (self.unplaced_ms()?, self.open.clone()?);
        let mut presses = alert.presses()?.into_owned();
        let known = match presses.listed.last()?.whence {
            Whence::Borrowed(known_ms) => Some(Fix::new(known_ms, alert.place)),
            _ => None,
        };
        let all = Vec::from_iter(known.into_iter().chain(track.iter().copied()));
        let better = nearest(&all, time_ms).filter(|it| Some(*it) != known)?;
        alert.place = presses.place_at(better);
        alert.raised_at = Some(alert.place);
        alert.slice = self.slice.max(terms.open_from);
        rank(&mut alert, presses, terms.rules, now_ms);
        Some(self.change(alert))
    }

    /// Holds the open alert against the present rules, which may let somebody hear of it at last.
    pub fn review(&mut self, terms: Terms, now_ms: Millis) -> Option<AlarmEntry> {
        let before = self.open()?;
        let mut alert = Assessment { slice: self.slice.max(terms.open_from), ..before.clone() };
        rank(&mut alert, before.presses()?.into_owned(), terms.rules, now_ms);
        let is_news = alert.ruling != before.ruling || alert.priority() > before.priority();
        is_news.then(|| self.change(alert))
    }

    fn change(&mut self, alert: Assessment) -> AlarmEntry {
        let (vehicle, slice) = (alert.incident.vehicle.clone(), alert.slice);
        (self.slice, self.open) = (slice, Some(alert.clone()));
        AlarmEntry { vehicle, slice, news: AlarmNews::Changed(alert), sender: None }
    }

    /// Ends the open alert. `last` is the vehicle's latest position, if that is known.
    pub fn end(&mut self, terms: Terms, slice: Slice, last: Option<Point>) -> Option<AlarmEntry> {
        let mut alert = self.open.take()?;
        self.slice = slice.max(self.slice).max(terms.open_from);
        (alert.slice, alert.place) = (self.slice, last.unwrap_or(alert.place));
        let presses = alert.presses().unwrap_or_default().into_owned();
        rank(&mut alert, presses, terms.rules, terms.settings.close_of(self.slice));
        let ended = Some((self.slice, SilenceEnd::Kept(Rule::Alarm)));
        alert.silence = alert.silence.map(|it| Silence { ended, ..it });
        alert.ruling = alert.ruling.map(|it| Ruling { closed: true, ..it });
        let vehicle = alert.incident.vehicle.clone();
        Some(AlarmEntry { vehicle, slice: self.slice, news: AlarmNews::Ended(alert), sender: None })
    }
}
