//! Tells a failure of the feed, in which most guarded vehicles fall silent at once, from a jammer.
//!
//! A tracker stopped at some instant between its last fix and the one that it then missed. So those of
//! any rates and phases are compared by these spans, and not by when their silences fall due.

use std::cell::OnceCell;

use convoy_core::{Millis, Point};
use rstar::RTree;
use rstar::primitives::GeomWithData;

/// It takes more than this many to make an outage. One whose so many nearest all report is not in it.
const VEHICLES_MIN: usize = 20;

/// The last that was heard of a vehicle that reports steadily.
#[derive(Clone, Copy)]
pub struct Pulse {
    pub heard_ms: Millis,
    /// When its next fix was to come.
    pub expected_ms: Millis,
    /// Whether that fix is clearly missing.
    pub has_stopped: bool,
    pub place: Point,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Others have gone on reporting.
    Own,
    /// That turns on slow trackers whose next fixes are not due yet.
    Undecided,
    Outage,
}

/// The pulses of one slice.
pub struct Feed {
    pulses: Vec<Pulse>,
    /// How far apart the instants may be at which two vehicles stop at once.
    slack_ms: Millis,
    /// Each of these is in order.
    stopped_heard_ms: Vec<Millis>,
    stopped_expected_ms: Vec<Millis>,
    others_heard_ms: Vec<Millis>,
    /// The places of the pulses, with their indices. Only an outage needs them.
    map: OnceCell<RTree<GeomWithData<[f64; 2], usize>>>,
}

fn on_map(place: Point) -> [f64; 2] {
    [place.lat(), place.lon()]
}

impl Feed {
    pub fn new(pulses: Vec<Pulse>, slack_ms: Millis) -> Self {
        let sorted = |has_stopped: bool, time_ms: fn(&Pulse) -> Millis| {
            let chosen = pulses.iter().filter(|pulse| pulse.has_stopped == has_stopped);
            let mut times_ms = Vec::from_iter(chosen.map(time_ms));
            times_ms.sort_unstable();
            times_ms
        };
        Self {
            stopped_heard_ms: sorted(true, |pulse| pulse.heard_ms),
            stopped_expected_ms: sorted(true, |pulse| pulse.expected_ms),
            others_heard_ms: sorted(false, |pulse| pulse.heard_ms),
            pulses,
            slack_ms,
            map: OnceCell::new(),
        }
    }

    /// Why one of the pulses has stopped.
    pub fn cause(&self, pulse: &Pulse) -> Cause {
        match self.cause_by_time(pulse) {
            Cause::Own => Cause::Own,
            cause => cause.min(self.cause_by_place(pulse)),
        }
    }

    fn cause_by_time(&self, pulse: &Pulse) -> Cause {
        let count_through = |times_ms: &[Millis], ms| times_ms.partition_point(|it| *it <= ms);
        let not_later = count_through(&self.stopped_heard_ms, pulse.expected_ms + self.slack_ms);
        let earlier = count_through(&self.stopped_expected_ms, pulse.heard_ms - self.slack_ms);
        let with_it = not_later - earlier;
        let undecided = count_through(&self.others_heard_ms, pulse.expected_ms);
        let heard_since = self.pulses.len() - not_later - undecided;
        if with_it > VEHICLES_MIN.max(heard_since + undecided) {
            Cause::Outage
        } else if with_it + undecided > VEHICLES_MIN.max(heard_since) {
            Cause::Undecided
        } else {
            Cause::Own
        }
    }

    fn cause_by_place(&self, pulse: &Pulse) -> Cause {
        let map = self.map.get_or_init(|| {
            let mark =
                |(index, pulse): (usize, &Pulse)| GeomWithData::new(on_map(pulse.place), index);
            RTree::bulk_load(self.pulses.iter().enumerate().map(mark).collect())
        });
        // It is among the nearest itself.
        let nearest = map.nearest_neighbor_iter(&on_map(pulse.place)).take(VEHICLES_MIN + 1);
        let nearest = Vec::from_iter(nearest.map(|mark| self.pulses[mark.data]));
        let unheard =
            nearest.iter().filter(|it| it.has_stopped || it.heard_ms <= pulse.expected_ms);
        if nearest.iter().filter(|it| it.has_stopped).count() > 1 {
            Cause::Outage
        } else if unheard.count() > 1 {
            Cause::Undecided
        } else {
            Cause::Own
        }
    }
}
