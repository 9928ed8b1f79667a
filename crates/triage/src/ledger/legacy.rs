//! What releases up to 0.6.1 kept of alarms in triage's state, and the sheets that are made of it.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{Alarms, Fix, Millis, Settings, Vehicle};
use serde::{Deserialize, Serialize};

use super::repeats::{PressKey, Repeats};
use super::{Press, Presses, Sheet, Whence};
use crate::state::State;
use crate::{Assessment, Rule};

/// A guard's part. Only release 0.6.0 saved the first two.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    latest_ms: BTreeMap<Alarms, Millis>,
    open: Option<(Alarms, Millis)>,
    planned: Alarms,
}

/// Release 0.6.1's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AlarmLog {
    spans_ms: BTreeMap<Alarms, Vec<[Millis; 2]>>,
    named: Alarms,
    /// The close by which the last row arrived that was no repeat.
    arrived_ms: Millis,
    presses: BTreeSet<PressKey>,
    undated: BTreeMap<PressKey, Millis>,
    halts: Vec<Halt>,
    last_kept: Option<Fix>,
}

/// The time of an alarm, while its vehicle had sent no later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Halt {
    time_ms: Millis,
    since_ms: Millis,
    /// When each name last came with it.
    heard_ms: BTreeMap<Alarms, Millis>,
}

impl Heard {
    /// It has only each name's latest time, and an earlier one may be that of a press which it never saw.
    fn log(&self, last: Option<&Fix>) -> Option<AlarmLog> {
        let time_ms = self.latest_ms.values().copied().max()?;
        let (named, arrived_ms) = self.open.unwrap_or((Alarms::NONE, time_ms));
        let heard_ms = self.latest_ms.keys().map(|it| (*it, arrived_ms)).collect();
        let halt = Halt { time_ms, since_ms: arrived_ms, heard_ms };
        let halts = Vec::from_iter(last.is_some_and(|it| it.time_ms <= time_ms).then_some(halt));
        let spans_ms = self.latest_ms.iter().map(|(it, ms)| (*it, vec![[*ms; 2]])).collect();
        Some(AlarmLog { spans_ms, named, arrived_ms, halts, ..AlarmLog::default() })
    }
}

impl Presses {
    /// Those of an alert that has only words for them, and the time of the latest.
    pub(crate) fn of_words(alert: &Assessment, words: &str, count: u32) -> Self {
        let names = Alarms::named_in(words.replace([' ', '(', ')'], ",").as_bytes());
        let names = if names.is_empty() { Alarms::OTHER } else { names };
        let only = alert.silence.filter(|_| count == 1);
        let press = |time_ms| Press { alarms: names, time_ms, whence: Whence::Own };
        let listed = Vec::from_iter(only.map(|it| press(it.last_fix_ms)));
        Self { words: words.into(), count, names, began_unlisted: listed.is_empty(), listed }
    }
}

impl State {
    /// Open alerts keep their IDs and their counts, and what has been told stays a repeat.
    pub(crate) fn alarm_sheets(&self, settings: &Settings) -> BTreeMap<Vehicle, Sheet> {
        let of_guards = self.guards.iter().filter_map(|(vehicle, guard)| {
            Some((vehicle.clone(), guard.alarms.log(guard.contact.last.last())?))
        });
        let logs = of_guards.chain(self.alarm_logs.iter().map(|it| (it.0.clone(), it.1.clone())));
        let sheet = |log: AlarmLog| {
            let AlarmLog { spans_ms, arrived_ms, presses, undated, halts, .. } = log;
            let heard = settings.closed_at(arrived_ms);
            // When each press came was not kept. Its own time is no later, which errs towards telling.
            let presses = presses.into_iter().map(|it| (it, it.0.min(arrived_ms))).collect();
            let heard_ms = halts.into_iter().flat_map(|it| it.heard_ms).collect();
            let repeats = Repeats { spans_ms, presses, undated, heard_ms, ..Repeats::default() };
            Sheet { slice: heard, heard, open: None, repeats }
        };
        let mut sheets = BTreeMap::from_iter(logs.map(|(vehicle, log)| (vehicle, sheet(log))));
        let open = self.alerts.iter().filter(|it| it.0.subject.rule() == Some(Rule::Alarm));
        for (id, alert) in open {
            let sheet = sheets.entry(id.vehicle.clone()).or_default();
            sheet.heard = sheet.heard.max(alert.life.raised.0);
            (sheet.slice, sheet.open) = (self.head.slice, alert.last.clone());
        }
        sheets
    }
}
