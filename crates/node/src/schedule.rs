//! The order of a node's long jobs: a state machine that takes jobs and the time, and names the next.
//!
//! Each job has a time by which it should start, and the earliest goes first. A slice's work is
//! *pressing* from then on: it starts beside whatever else runs, and takes the cores from that. All
//! other work is *ahead* of time. It gives way to ingest, and until its own time it does not start
//! near a close, or while pressing work has every core. `journal/alerts-first.md` has the reasons.

use std::collections::BTreeMap;

use convoy_core::Millis;

/// What waits for a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    /// The readers of the slice that was published last.
    LastAlerts,
    /// The alerts of the first slice that is not published. They also wait for the rest of the slice
    /// before: its second judgement, its outcome and its lesson.
    NextAlerts,
    /// The same alerts, but no other node's work. It fills the gaps in which a node waits for letters.
    NextAlertsAlone,
    /// Nothing that cannot wait for the length of a slice.
    Upkeep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Pressing,
    Ahead,
}

/// Where the slices stand, on the cluster's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calendar {
    pub now_ms: Millis,
    pub slice_ms: Millis,
    /// That of the first slice that is not published. It may have passed.
    pub close_ms: Millis,
    pub is_close_near: bool,
}

impl Calendar {
    fn start_by_ms(&self, due: Due) -> Millis {
        // This leaves half a slice for the work that comes before a close.
        let next_ms = self.close_ms - self.slice_ms / 2;
        match due {
            Due::LastAlerts => next_ms.min(self.now_ms) - self.slice_ms,
            Due::NextAlerts => next_ms,
            Due::NextAlertsAlone => next_ms + 1,
            Due::Upkeep => self.now_ms + self.slice_ms,
        }
    }
}

/// `W` stands for whoever waits for a job's turn.
pub struct Schedule<W> {
    /// How many jobs of each pace may run at once.
    cores: usize,
    pressing: usize,
    ahead: usize,
    /// By the time to start, and then by arrival.
    waiting: BTreeMap<(Millis, u64), (Due, W)>,
    arrivals: u64,
}

impl<W> Schedule<W> {
    pub fn new(cores: usize) -> Self {
        Self { cores, pressing: 0, ahead: 0, waiting: BTreeMap::new(), arrivals: 0 }
    }

    pub fn is_busy(&self) -> bool {
        self.pressing + self.ahead > 0
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn push(&mut self, due: Due, calendar: &Calendar, waiter: W) {
        self.arrivals += 1;
        self.waiting.insert((calendar.start_by_ms(due), self.arrivals), (due, waiter));
    }

    /// Takes the next job that may start, if there is one. It runs until [`Self::finish`].
    pub fn start_next(
        &mut self,
        calendar: &Calendar,
        has_given_up: impl Fn(&W) -> bool,
    ) -> Option<(W, Pace)> {
        self.waiting.retain(|_, (_, waiter)| !has_given_up(waiter));
        let (key, pace) = self.waiting.iter().find_map(|(&key @ (start_by_ms, _), (due, _))| {
            Some((key, self.pace_to_start(*due, start_by_ms, calendar)?))
        })?;
        *self.running(pace) += 1;
        self.waiting.remove(&key).map(|(_, waiter)| (waiter, pace))
    }

    pub fn finish(&mut self, pace: Pace) {
        *self.running(pace) -= 1;
    }

    fn pace_to_start(&self, due: Due, start_by_ms: Millis, calendar: &Calendar) -> Option<Pace> {
        let is_time = start_by_ms <= calendar.now_ms;
        let has_spare_core = self.pressing < self.cores;
        if is_time && due != Due::Upkeep {
            return has_spare_core.then_some(Pace::Pressing);
        }
        // Between two stages the cores may be idle, but the next stage would meet the job.
        let is_calm = has_spare_core && !calendar.is_close_near;
        (self.ahead < self.cores && (is_time || is_calm)).then_some(Pace::Ahead)
    }

    fn running(&mut self, pace: Pace) -> &mut usize {
        match pace {
            Pace::Pressing => &mut self.pressing,
            Pace::Ahead => &mut self.ahead,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Pace::{Ahead, Pressing};
    use super::*;

    /// The next slice closes at 10 s.
    fn at(now_ms: Millis) -> Calendar {
        let is_close_near = (9_700..11_700).contains(&now_ms);
        Calendar { now_ms, slice_ms: 10_000, close_ms: 10_000, is_close_near }
    }

    fn started(schedule: &mut Schedule<&'static str>, now_ms: Millis) -> Vec<(&'static str, Pace)> {
        Vec::from_iter(std::iter::from_fn(|| schedule.start_next(&at(now_ms), |it| *it == "gone")))
    }

    #[test]
    fn a_stage_waits_for_no_upkeep_whether_that_runs_or_queues() {
        let mut schedule = Schedule::new(1);
        schedule.push(Due::Upkeep, &at(9_000), "checkpoint");
        schedule.push(Due::Upkeep, &at(9_000), "storing");
        assert_eq!(started(&mut schedule, 9_000), [("checkpoint", Ahead)]);
        schedule.push(Due::NextAlerts, &at(10_100), "stitch");
        assert_eq!(started(&mut schedule, 10_100), [("stitch", Pressing)]);

        schedule.finish(Ahead);
        schedule.finish(Pressing);
        assert_eq!(started(&mut schedule, 10_200), [], "the alerts are not out");
        assert_eq!(started(&mut schedule, 11_700), [("storing", Ahead)]);
    }

    #[test]
    fn readers_of_fresh_alerts_go_before_the_work_for_the_next_however_late_that_is() {
        for now_ms in [500, 60_000] {
            let mut schedule = Schedule::new(1);
            schedule.push(Due::NextAlerts, &at(now_ms), "second judgement");
            schedule.push(Due::LastAlerts, &at(now_ms), "feed");
            assert_eq!(started(&mut schedule, now_ms), [("feed", Pressing)]);
        }
    }

    #[test]
    fn a_slices_work_gives_way_to_ingest_only_while_it_has_time() {
        let mut schedule = Schedule::new(1);
        schedule.push(Due::NextAlerts, &at(1_000), "first");
        schedule.push(Due::NextAlerts, &at(1_000), "second");
        assert_eq!(started(&mut schedule, 4_999), [("first", Ahead)]);
        assert_eq!(started(&mut schedule, 5_000), [("second", Pressing)]);
    }

    #[test]
    fn work_that_no_other_node_awaits_fills_the_gaps_between_stages() {
        let mut schedule = Schedule::new(1);
        schedule.push(Due::NextAlertsAlone, &at(10_100), "routes");
        schedule.push(Due::NextAlertsAlone, &at(10_100), "more routes");
        assert_eq!(started(&mut schedule, 10_100), [("routes", Pressing)]);
        schedule.push(Due::NextAlerts, &at(10_150), "cluster");
        schedule.finish(Pressing);
        assert_eq!(started(&mut schedule, 10_200), [("cluster", Pressing)]);
    }

    #[test]
    fn upkeep_is_not_starved_by_slices_that_never_end() {
        let mut schedule = Schedule::new(1);
        schedule.push(Due::NextAlerts, &at(20_000), "cluster");
        schedule.push(Due::Upkeep, &at(20_000), "checkpoint");
        assert_eq!(started(&mut schedule, 29_999), [("cluster", Pressing)]);
        assert_eq!(started(&mut schedule, 30_000), [("checkpoint", Ahead)]);
    }

    #[test]
    fn a_job_whose_caller_has_given_up_never_starts() {
        let mut schedule = Schedule::new(2);
        schedule.push(Due::NextAlerts, &at(10_000), "gone");
        assert_eq!(started(&mut schedule, 10_000), []);
        assert!(!schedule.has_waiting() && !schedule.is_busy());
    }
}
