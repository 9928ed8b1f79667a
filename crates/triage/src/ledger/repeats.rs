//! Tells a repeat from a new alarm. `journal/repeated-alarms.md` has the reasons.
//!
//! An alarm is known by its vehicle, its name and the time that its tracker gave, and a press by its
//! place too. A clock that stands still gives a new alarm the bytes of an old one. So known bytes count
//! again, unless they have a known delivery ID, come within two minutes of their first arrival, or
//! come [from a backlog](Alarms::is_old). If the clock is not even set, or the row had no time, only the
//! ID makes a repeat.

use std::collections::{BTreeMap, VecDeque};

use convoy_core::{Alarms, Dating, Fix, Millis, Point, Settings, vehicle_hash};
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
/// Of rows with a press, and of the others. A state that lasts has a row in every report. A row may take two.
const DELIVERIES_MAX: [usize; 2] = [2 * PRESSES_MAX, 32];
/// By how many quarters of an hour a zone may be ahead of UTC.
const ZONE_QUARTERS: std::ops::RangeInclusive<i64> = -48..=56;

/// A press's time, its name and the [`mark`] of its place.
pub type PressKey = (Millis, Alarms, Option<u32>);

/// A vehicle's recent alarms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeats {
    /// For each name, the first and the last time of each alarm, in order.
    pub spans_ms: BTreeMap<Alarms, Vec<[Millis; 2]>>,
    /// When each first came.
    pub presses: BTreeMap<PressKey, Millis>,
    /// Those without a usable time, and when each came. One may come again with its zone.
    pub undated: BTreeMap<PressKey, Millis>,
    /// When each state last came in a row that was no repeat.
    pub heard_ms: BTreeMap<Alarms, Millis>,
    /// Of rows with a press, and of the others, in the order of their arrival.
    pub deliveries: [VecDeque<Delivery>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    id: u32,
    /// The [`dated_mark`] of its row, or only the [`mark`] if a copy may have another time.
    mark: Option<u32>,
    day: u16,
}

/// What a row's heeded alarms are.
pub struct Verdict {
    /// Those that raise an alert.
    pub news: Alarms,
    /// Whether any is no repeat, so that it keeps the alert open. A state that lasts is no news, but fresh.
    pub is_fresh: bool,
    pub has_press: bool,
}

pub fn is_press(alarm: Alarms) -> bool {
    Alarms::PRESSED.contains(alarm)
}

/// One alarm of a row.
#[derive(Clone, Copy)]
struct Sent {
    alarm: Alarms,
    fix: Fix,
    received_ms: Millis,
}

impl Sent {
    fn has_unset_clock(&self) -> bool {
        self.fix.has_unset_clock(self.received_ms)
    }

    /// The time under which a log has it. An unset clock does not tell how far apart two reports are.
    fn logged_ms(&self) -> Millis {
        if self.has_unset_clock() { self.received_ms } else { self.fix.time_ms }
    }
}

/// Tells places apart, and keeps nothing that an erasure would have to take.
fn mark(fix: &Fix) -> Option<u32> {
    let Point { lat_e7, lon_e7 } = fix.point;
    let bytes = [lat_e7, lon_e7].map(i32::to_le_bytes);
    (!fix.is_unplaced()).then(|| vehicle_hash(bytes.as_flattened()) as u32)
}

/// The same for a place at a time.
fn dated_mark(fix: &Fix) -> u32 {
    let bytes = [fix.time_ms, mark(fix).map_or(-1, i64::from)].map(i64::to_le_bytes);
    vehicle_hash(bytes.as_flattened()) as u32
}

fn had_no_time(fix: &Fix) -> bool {
    matches!(fix.alarms.dating(), Dating::Arrival | Dating::Bridge)
}

impl Repeats {
    /// Judges a row's `heeded` alarms, and remembers them. The open alert tells of the `named` ones.
    pub fn judge(
        &mut self,
        settings: &Settings,
        row: &AlarmRow,
        [heeded, named]: [Alarms; 2],
    ) -> Verdict {
        let (AlarmRow { fix, received_ms }, has_press) = (*row, heeded.each().any(is_press));
        let mut verdict = Verdict { news: Alarms::NONE, is_fresh: false, has_press };
        if self.is_delivered_again(row) {
            return verdict;
        }
        for alarm in fix.alarms.each().filter(|it| heeded.contains(*it)) {
            let sent = Sent { alarm, fix, received_ms };
            let is_fresh = match is_press(alarm) {
                true => self.counts(settings, &sent),
                false => !self.is_past_report(&sent),
            };
            if !is_fresh {
                continue;
            }
            let reach_ms = LASTING_MS + settings.slice_ms;
            if is_press(alarm) || !(named.contains(alarm) && self.lasts(reach_ms, &sent)) {
                verdict.news = verdict.news.union(alarm);
            }
            verdict.is_fresh = true;
            self.add(sent);
        }
        for presses in [&mut self.presses, &mut self.undated] {
            while presses.len() > PRESSES_MAX {
                presses.pop_first();
            }
        }
        verdict
    }

    /// Whether all of some alarms of a row are states that were reported a short while before it.
    pub fn are_lasting(&self, row: &AlarmRow, alarms: Alarms) -> bool {
        let AlarmRow { fix, received_ms } = *row;
        alarms.each().all(|alarm| {
            let sent = Sent { alarm, fix, received_ms };
            !is_press(alarm) && (self.is_recent(LASTING_MS, &sent) || self.lasts(LASTING_MS, &sent))
        })
    }

    /// Whether a row's delivery ID has come before. It notes a new one.
    fn is_delivered_again(&mut self, AlarmRow { fix, received_ms }: &AlarmRow) -> bool {
        let Some(id) = fix.alarms.delivery() else { return false };
        let (undated, dated) = (mark(fix), Some(dated_mark(fix)));
        // Two times are two rows. But a row with no usable time may come again with one, as from a Kafka bridge.
        let (sought, noted): (&[_], &[_]) = match fix.has_unset_clock(*received_ms) {
            _ if had_no_time(fix) => (&[undated], &[undated]),
            true => (&[dated], &[dated, undated]),
            false => (&[dated, undated], &[dated]),
        };
        let (id, day) = (id.number(), (received_ms / DAY_MS) as u16);
        let kind = usize::from(!fix.alarms.each().any(is_press));
        let earliest_ms = self.presses.first_key_value().map(|it| it.0.0);
        let known = &mut self.deliveries[kind];
        known.retain(|it| Millis::from(day.saturating_sub(it.day)) * DAY_MS <= MEMORY_MS);
        if known.iter().any(|it| it.id == id && sought.contains(&it.mark)) {
            return true;
        }
        // A long replay's first presses are known by their times, and must not push out the IDs of its last.
        let is_forgotten = self.presses.len() == PRESSES_MAX
            && Some(fix.time_ms) < earliest_ms
            && !fix.has_unset_clock(*received_ms);
        if !is_forgotten {
            known.extend(noted.iter().map(|&mark| Delivery { id, mark, day }));
        }
        known.drain(..known.len().saturating_sub(DELIVERIES_MAX[kind]));
        false
    }

    /// Whether a press is to be told. It notes the press.
    fn counts(&mut self, settings: &Settings, sent: &Sent) -> bool {
        let Sent { alarm, fix, received_ms } = *sent;
        let key = |place| (fix.time_ms, alarm, place);
        if had_no_time(&fix) {
            return true;
        }
        if sent.has_unset_clock() {
            self.undated.insert(key(mark(&fix)), received_ms);
            return true;
        }
        if let Some(first_ms) = self.presses.get(&key(mark(&fix))) {
            return received_ms - first_ms > Fix::RESENT_WITHIN_MS && !fix.alarms.is_old();
        }
        let is_first = match self.presses.range(key(None)..=key(Some(u32::MAX))).next_back() {
            // A row whose position was refused may have been mended.
            Some(((.., place), _)) => place.is_some(),
            None => self.span_within(0, sent).is_none(),
        };
        self.presses.insert(key(mark(&fix)), received_ms);
        is_first && !self.gets_its_zone(settings, sent)
    }

    /// Whether a state's report has been heard before, and from a clock that has run on since.
    fn is_past_report(&self, sent: &Sent) -> bool {
        let has_run_on =
            |[_, last_ms]: [Millis; 2]| sent.fix.time_ms < last_ms || sent.fix.alarms.is_old();
        !sent.has_unset_clock() && self.span_within(0, sent).is_some_and(has_run_on)
    }

    /// Whether a state's report goes on from an earlier one. If its time is known, only its arrival tells.
    fn lasts(&self, reach_ms: Millis, sent: &Sent) -> bool {
        match !sent.has_unset_clock() && self.span_within(0, sent).is_some() {
            true => self.is_recent(reach_ms, sent),
            false => self.span_within(reach_ms, sent).is_some(),
        }
    }

    fn is_recent(&self, reach_ms: Millis, sent: &Sent) -> bool {
        self.heard_ms.get(&sent.alarm).is_some_and(|it| sent.received_ms - it <= reach_ms)
    }

    /// Whether a press has been told whose time was this one's, but lacked its zone. Each excuses only one.
    fn gets_its_zone(&mut self, settings: &Settings, Sent { alarm, fix, .. }: &Sent) -> bool {
        ZONE_QUARTERS.into_iter().any(|quarters| {
            let key = (Fix::zoneless_ms(fix.time_ms + quarters * 900_000), *alarm, mark(fix));
            self.undated.get(&key).is_some_and(|it| fix.time_ms <= it + settings.ahead_ms_max)
                && self.undated.remove(&key).is_some()
        })
    }

    fn span_within(&self, reach_ms: Millis, sent: &Sent) -> Option<[Millis; 2]> {
        let (spans, time_ms) = (self.spans_ms.get(&sent.alarm)?, sent.logged_ms());
        let next = spans.partition_point(|it| it[1] < time_ms - reach_ms);
        spans.get(next).copied().filter(|it| it[0] <= time_ms + reach_ms)
    }

    fn add(&mut self, sent @ Sent { alarm, received_ms, .. }: Sent) {
        if !is_press(alarm) {
            self.heard_ms.insert(alarm, received_ms);
        } else if sent.has_unset_clock() || had_no_time(&sent.fix) {
            // Its arrival may be the time of another press.
            return;
        }
        let (spans, time_ms) = (self.spans_ms.entry(alarm).or_default(), sent.logged_ms());
        spans.retain(|it| received_ms - it[1] < MEMORY_MS);
        spans.insert(spans.partition_point(|it| it[0] < time_ms), [time_ms; 2]);
        let reach_ms = if is_press(alarm) { 0 } else { LASTING_MS };
        while let Some((gap_ms, at)) = spans.windows(2).map(|it| it[1][0] - it[0][1]).zip(0..).min()
            && (gap_ms <= reach_ms || spans.len() > SPANS_MAX)
        {
            spans[at][1] = spans[at][1].max(spans.remove(at + 1)[1]);
        }
    }
}
