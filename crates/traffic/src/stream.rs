//! The reports of a run, second by second, in the order in which they are received.
//!
//! Every few seconds it sweeps one array of due times for each troop. The sweep visits vehicles in the order
//! of their paths in memory, which a priority queue would not.

use std::collections::VecDeque;

use convoy_core::{Millis, Point};
use rayon::prelude::*;

use crate::Outage;
use crate::dice::Dice;
use crate::tracker::{Make, Name, Report, Tracker};

const SECOND_MS: Millis = 1_000;
/// How much time one sweep covers. A troop's paths are loaded into the cache once a sweep.
const SWEEP_MS: Millis = 4_000;
/// How many troops one thread takes at a time.
const TROOPS_A_TASK: usize = 256;

/// Some vehicles that move by one rule.
pub trait Mover: Send {
    /// Who and where a member is; `None` while its tracker is off.
    fn locate(&mut self, member: usize, time_ms: Millis) -> Option<(Name, Point)>;

    /// When the position that a member's tracker reports was taken: earlier, if it is stuck.
    fn taken_ms(&mut self, _member: usize, time_ms: Millis) -> Millis {
        time_ms
    }
}

/// A mover's vehicles with their trackers.
pub struct Troop {
    mover: Box<dyn Mover>,
    make: Make,
    dice: Dice,
    /// Each member's next fix.
    due_ms: Vec<Millis>,
}

impl Troop {
    pub fn new(
        mover: Box<dyn Mover>,
        size: usize,
        make: Make,
        dice: Dice,
        from_ms: Millis,
    ) -> Self {
        let dice = dice.about("tracker");
        let first = |member| Tracker::new(&make, dice.branch(member)).first_from(from_ms);
        Self { mover, make, dice, due_ms: (0..size as u64).map(first).collect() }
    }

    fn report_until(&mut self, until_ms: Millis, out: &mut Vec<Report>) {
        for (member, due_ms) in self.due_ms.iter_mut().enumerate() {
            while *due_ms < until_ms {
                let tracker = Tracker::new(&self.make, self.dice.branch(member as u64));
                let taken_ms = self.mover.taken_ms(member, *due_ms);
                if let Some((name, truth)) = self.mover.locate(member, taken_ms) {
                    tracker.report(name, [taken_ms, *due_ms], truth, out);
                }
                *due_ms = tracker.next_after(*due_ms);
            }
        }
    }
}

/// Yields the reports received in each second from the start, in order. After the last fix it goes
/// on until the late ones are in. It works on the current rayon pool, whose size changes nothing.
pub struct Stream {
    troops: Vec<Troop>,
    now_ms: Millis,
    /// Every fix before this time has been made.
    swept_ms: Millis,
    until_ms: Millis,
    /// The reports under way, by the second from now in which they arrive.
    under_way: VecDeque<Vec<Report>>,
    /// One buffer for each task.
    made: Vec<Vec<Report>>,
    outage: Option<Outage>,
}

impl Stream {
    pub(crate) fn new(troops: Vec<Troop>, from_ms: Millis, until_ms: Millis) -> Self {
        let made = vec![Vec::new(); troops.len().div_ceil(TROOPS_A_TASK)];
        Self {
            troops,
            now_ms: from_ms,
            swept_ms: from_ms,
            until_ms,
            under_way: VecDeque::new(),
            made,
            outage: None,
        }
    }

    pub fn with_outage(self, outage: Option<Outage>) -> Self {
        Self { outage, ..self }
    }

    fn make_fixes(&mut self) {
        let until_ms = self.until_ms.min(self.now_ms + SWEEP_MS);
        self.swept_ms = until_ms;
        self.troops.par_chunks_mut(TROOPS_A_TASK).zip(&mut self.made).for_each(|(troops, out)| {
            troops.iter_mut().for_each(|troop| troop.report_until(until_ms, out));
            if let Some(outage) = &self.outage {
                out.iter_mut().for_each(|report| outage.delay(report));
            }
        });
        for report in self.made.iter_mut().flat_map(|made| made.drain(..)) {
            let second = ((report.received_ms - self.now_ms) / SECOND_MS) as usize;
            if second >= self.under_way.len() {
                self.under_way.resize(second + 1, Vec::new());
            }
            self.under_way[second].push(report);
        }
    }

    /// A stable counting sort by the millisecond.
    fn in_order(&self, reports: &[Report]) -> Vec<Report> {
        let slot = |report: &Report| (report.received_ms - self.now_ms) as usize;
        let mut starts = [0; SECOND_MS as usize + 1];
        reports.iter().for_each(|report| starts[slot(report) + 1] += 1);
        (1..starts.len()).for_each(|slot| starts[slot] += starts[slot - 1]);
        let mut sorted = vec![Report::default(); reports.len()];
        for report in reports {
            sorted[starts[slot(report)]] = *report;
            starts[slot(report)] += 1;
        }
        sorted
    }
}

impl Iterator for Stream {
    type Item = Vec<Report>;

    fn next(&mut self) -> Option<Vec<Report>> {
        if self.now_ms < self.until_ms {
            if self.now_ms >= self.swept_ms {
                self.make_fixes();
            }
        } else if self.under_way.is_empty() {
            return None;
        }
        let arrived = self.under_way.pop_front().unwrap_or_default();
        let sorted = self.in_order(&arrived);
        self.now_ms += SECOND_MS;
        Some(sorted)
    }
}
