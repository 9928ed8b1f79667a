//! Tells a repeat from a new alarm.
//!
//! An alarm is known by its vehicle, its name and the time that its tracker gave, and a press by its
//! place too. A clock that stands still gives a new alarm the bytes of an old one, so a row is a repeat
//! only if its clock is known to run, or if it is a prompt retry from a clock that is set.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{Alarms, Fix, Millis, Point, Settings, vehicle_hash};
use serde::{Deserialize, Serialize};

use super::AlarmRow;
use crate::places::DAY_MS;

/// Reports of a state that are no further apart are one alarm.
const LASTING_MS: Millis = 120_000;
/// Longer than a cluster takes a row again.
pub const MEMORY_MS: Millis = 8 * DAY_MS;
/// For each name. Beyond it the two nearest become one, so a repeat is never taken for news.
const SPANS_MAX: usize = 256;
/// Earlier presses are known by their times alone.
const PRESSES_MAX: usize = 256;
/// Only times that are ahead and go backwards make more than two.
const HALTS_MAX: usize = 16;
/// By how many quarters of an hour a zone may be ahead of UTC.
const ZONE_QUARTERS: std::ops::RangeInclusive<i64> = -48..=56;

/// A press's time, its name and the [`mark`] of its place.
pub type PressKey = (Millis, Alarms, Option<u32>);

/// A vehicle's recent alarms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeats {
    /// For each name, the first and the last time of each alarm, in order.
    pub spans_ms: BTreeMap<Alarms, Vec<[Millis; 2]>>,
    pub presses: BTreeSet<PressKey>,
    /// Those without a usable time, and when each came. One may come again with its zone.
    pub undated: BTreeMap<PressKey, Millis>,
    /// One that is credible, and those that came ahead of their time, in the order of their arrival.
    pub halts: Vec<Halt>,
}

/// What a row's heeded alarms are.
pub struct Verdict {
    /// Those that raise an alert.
    pub news: Alarms,
    /// Whether any is no repeat, so that it keeps the alert open. A state that lasts is no news, but fresh.
    pub is_fresh: bool,
    pub has_press: bool,
    /// Whether a later position of the vehicle would show some of the news to be a repeat.
    pub is_in_doubt: bool,
}

pub fn is_press(alarm: Alarms) -> bool {
    Alarms::PRESSED.contains(alarm)
}

/// The time of an alarm, while its vehicle has sent no later one. Its clock may have stopped there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halt {
    pub time_ms: Millis,
    /// When that time was first received.
    pub since_ms: Millis,
    /// When each name last came with it.
    pub heard_ms: BTreeMap<Alarms, Millis>,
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
        is_press(self.alarm)
    }

    /// The time under which a log has it. An unset clock does not tell how far apart two reports are.
    fn logged_ms(&self) -> Millis {
        if self.fix.has_unset_clock(self.received_ms) { self.received_ms } else { self.fix.time_ms }
    }
}

/// Tells places apart, and keeps nothing that an erasure would have to take.
fn mark(fix: &Fix) -> Option<u32> {
    let Point { lat_e7, lon_e7 } = fix.point;
    let bytes = [lat_e7, lon_e7].map(i32::to_le_bytes);
    (!fix.is_unplaced()).then(|| vehicle_hash(bytes.as_flattened()) as u32)
}

impl Repeats {
    /// Judges a row's `heeded` alarms, and remembers them. The open alert tells of the `named` ones.
    /// `track` has those of the vehicle's positions that are known, which may be none.
    pub fn judge(
        &mut self,
        settings: &Settings,
        row: &AlarmRow,
        [heeded, named]: [Alarms; 2],
        track: &[Fix],
    ) -> Verdict {
        let latest_ms = track.iter().map(|it| it.time_ms).max();
        self.halts.retain(|it| Some(it.time_ms) >= latest_ms);
        let fresh = self.sift(settings, (row.fix, row.received_ms), heeded);
        let reach_ms = LASTING_MS + settings.slice_ms;
        let lasts = |it: &Sent| {
            !it.is_press()
                && named.contains(it.alarm)
                && it.pause_ms.map_or_else(|| self.has_within(reach_ms, it), |ms| ms <= reach_ms)
        };
        let news = Vec::from_iter(fresh.iter().filter(|it| !lasts(it)));
        let verdict = Verdict {
            news: news.iter().fold(Alarms::NONE, |all, it| all.union(it.alarm)),
            is_fresh: !fresh.is_empty(),
            has_press: heeded.each().any(is_press),
            is_in_doubt: news.iter().any(|it| it.pause_ms.is_some()),
        };
        fresh.into_iter().for_each(|it| self.add(it));
        while self.undated.len() > PRESSES_MAX {
            self.undated.pop_first();
        }
        while self.presses.len() > PRESSES_MAX {
            self.presses.pop_first();
        }
        verdict
    }

    /// Whether all of some alarms of a row are states that were reported a short while before it.
    pub fn are_lasting(&self, row: &AlarmRow, alarms: Alarms) -> bool {
        let AlarmRow { fix, received_ms } = *row;
        alarms.each().all(|alarm| {
            let sent = Sent { alarm, fix, received_ms, pause_ms: None };
            let heard_ms = self.halts.iter().filter_map(|it| it.heard_ms.get(&alarm)).max();
            let is_recent = heard_ms.is_some_and(|it| received_ms - it <= LASTING_MS);
            !sent.is_press() && (is_recent || self.has_within(LASTING_MS, &sent))
        })
    }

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
        spans.retain(|it| received_ms - it[1] < MEMORY_MS);
        spans.insert(spans.partition_point(|it| it[0] < time_ms), [time_ms; 2]);
        let reach_ms = if sent.is_press() { 0 } else { LASTING_MS };
        while let Some((gap_ms, at)) = spans.windows(2).map(|it| it[1][0] - it[0][1]).zip(0..).min()
            && (gap_ms <= reach_ms || spans.len() > SPANS_MAX)
        {
            spans[at][1] = spans[at][1].max(spans.remove(at + 1)[1]);
        }
    }
}
