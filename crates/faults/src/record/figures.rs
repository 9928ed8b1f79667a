//! What a run measured. Waits are in real time, whatever the cluster's clock speed.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use convoy_core::{Millis, Slice};
use serde::{Deserialize, Serialize};

use super::answer::Said;
use super::desk::Kind;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// Rows by what was said of them, counting each time that they were sent.
    pub answers: BTreeMap<Said, u64>,
    /// Why the latest request of fixes that had no answer had none.
    pub last_silence: String,
    /// From each slice's close until a reader had all its events from some node.
    pub close_to_alert_ms: BTreeMap<Slice, i64>,
    /// The longest of those, by the Unix second of the close.
    pub alert_wait_ms: BTreeMap<i64, i64>,
    /// By the Unix second in which batches left, the longest wait for a whole batch's statuses.
    pub ingest_wait_ms: BTreeMap<i64, i64>,
    /// By the same second, the fixes that ended as `late` though they left over 3 s before their close.
    pub timely_but_late: BTreeMap<i64, u64>,
    /// The longest wait of a batch, with the requests that it was spent on.
    pub longest_stall: (i64, String),
    /// The worst value under each limit that was judged.
    pub margins: Vec<Margin>,
    /// How far the load fell behind its schedule.
    pub load_behind_ms_max: i64,
    pub memory_bytes_max: u64,
    /// The status that showed the most overdue slices, to explain a delay.
    pub worst_status: serde_json::Value,
    /// What a scenario measured beside these.
    pub remarks: Vec<String>,
    /// Stretches of Unix seconds that the verdict reports one by one, each under its name.
    pub windows: Vec<(String, Range<i64>)>,
    pub exported: u64,
    pub events: usize,
    /// How many events came to the reader that changes node with every page.
    pub events_roamed: usize,
    /// How many of its pages were compressed.
    pub pages_packed: u64,
    /// How many of the events were about a generated vehicle's route or pace.
    pub trip_events: usize,
    /// Route and pace episodes, the scripted ones included.
    pub episodes: usize,
    /// The scripted convoys that were judged.
    pub convoys: usize,
    pub guarded: usize,
    /// The dispatcher's requests, by HTTP status.
    pub write_answers: BTreeMap<u16, u64>,
    pub writes_kept: BTreeMap<Kind, u64>,
    /// Distinct webhook messages, over all endpoints.
    pub messages: usize,
    /// How many more were about alerts that have no event.
    pub messages_aside: usize,
    pub messages_released: usize,
    pub messages_repeated: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Margin {
    pub what: String,
    pub worst: i64,
    pub limit: i64,
    pub unit: String,
}

impl Margin {
    pub fn percent_used(&self) -> i64 {
        100 * self.worst / self.limit
    }
}

impl fmt::Display for Margin {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {} of {} {}", self.what, self.worst, self.limit, self.unit)
    }
}

impl Figures {
    pub fn note_margin(&mut self, what: &str, worst_ms: i64, limit_ms: i64) {
        self.margins.push(Margin {
            what: what.into(),
            worst: worst_ms,
            limit: limit_ms,
            unit: "ms".into(),
        });
    }

    /// Notes the margin, and says whether the limit was passed.
    pub fn exceeds(&mut self, what: &str, took: Duration, limit: Duration) -> bool {
        self.note_margin(what, took.as_millis() as i64, limit.as_millis() as i64);
        took > limit
    }

    pub fn heard(&mut self, said: &[Said]) {
        for run in said.chunk_by(|a, b| a == b) {
            *self.answers.entry(run[0]).or_default() += run.len() as u64;
        }
    }

    pub fn waited(&mut self, from_real_ms: Millis, wait_ms: i64, story: String) {
        keep_longest(&mut self.ingest_wait_ms, from_real_ms, wait_ms);
        if wait_ms > self.longest_stall.0 {
            self.longest_stall = (wait_ms, story);
        }
    }

    pub fn alerted(&mut self, slice: Slice, close_real_ms: Millis, wait_ms: i64) {
        self.close_to_alert_ms.insert(slice, wait_ms);
        keep_longest(&mut self.alert_wait_ms, close_real_ms, wait_ms);
    }

    pub fn ended_late(&mut self, from_real_ms: Millis, timely_fixes: u64) {
        if timely_fixes > 0 {
            *self.timely_but_late.entry(from_real_ms / 1_000).or_default() += timely_fixes;
        }
    }

    /// The worst that befell the slices that closed, and the batches that left, in some Unix seconds.
    pub fn during(&self, seconds: Range<i64>) -> Worst {
        let longest = |waits: &BTreeMap<_, i64>| waits.range(seconds.clone()).map(|it| *it.1).max();
        Worst {
            alert_ms: longest(&self.alert_wait_ms),
            stall_ms: longest(&self.ingest_wait_ms),
            timely_but_late: self.timely_but_late.range(seconds).map(|(_, count)| count).sum(),
        }
    }

    pub fn sent_behind(&mut self, behind_ms: i64) {
        self.load_behind_ms_max = self.load_behind_ms_max.max(behind_ms);
    }

    pub fn saw_memory(&mut self, bytes: u64) {
        self.memory_bytes_max = self.memory_bytes_max.max(bytes);
    }

    pub fn count(&self, said: Said) -> u64 {
        self.answers.get(&said).copied().unwrap_or(0)
    }
}

fn keep_longest(waits_ms: &mut BTreeMap<i64, i64>, from_real_ms: Millis, wait_ms: i64) {
    let longest_ms = waits_ms.entry(from_real_ms / 1_000).or_insert(wait_ms);
    *longest_ms = wait_ms.max(*longest_ms);
}

#[derive(Debug, PartialEq, Eq)]
pub struct Worst {
    alert_ms: Option<i64>,
    stall_ms: Option<i64>,
    timely_but_late: u64,
}

impl fmt::Display for Worst {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [alert, stall] = [self.alert_ms, self.stall_ms]
            .map(|ms| ms.map_or("none".into(), |ms| format!("{ms} ms")));
        write!(out, "slowest alert {alert}, longest stall {stall}, ")?;
        write!(out, "{} timely fixes late", self.timely_but_late)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut alerts_ms: Vec<i64> = self.close_to_alert_ms.values().copied().collect();
        alerts_ms.sort_unstable();
        let median_ms = alerts_ms.get(alerts_ms.len() / 2).unwrap_or(&0);
        let slowest_ms = alerts_ms.last().unwrap_or(&0);
        let stall_ms = self.ingest_wait_ms.values().max().unwrap_or(&0);
        write!(out, "{} slices, close to alert {median_ms} ms median, ", alerts_ms.len())?;
        write!(out, "{slowest_ms} ms slowest; stall {stall_ms} ms; ")?;
        write!(
            out,
            "{} MiB; load {} ms behind;",
            self.memory_bytes_max >> 20,
            self.load_behind_ms_max
        )?;
        self.answers.iter().try_for_each(|(said, count)| write!(out, " {said:?} {count}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_in_the_window_in_which_it_began() {
        let mut figures = Figures::default();
        figures.alerted(1, 9_999, 22_000);
        figures.alerted(2, 10_000, 300);
        figures.alerted(3, 10_500, 200);
        figures.waited(9_000, 4_000, String::new());
        figures.ended_late(9_000, 7);
        let worst =
            |alert_ms, stall_ms, timely_but_late| Worst { alert_ms, stall_ms, timely_but_late };
        assert_eq!(figures.during(0..10), worst(Some(22_000), Some(4_000), 7));
        assert_eq!(figures.during(10..20), worst(Some(300), None, 0));
    }
}
