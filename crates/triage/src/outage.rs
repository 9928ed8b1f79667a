//! Tells a failure of the feed, in which most guarded vehicles fall silent at once, from a jammer.
//!
//! A tracker stopped at some instant between its last fix and the one that it then missed. So those of
//! any rates and phases are compared by these spans, and not by when their silences fall due.
//! After a short outage the fast trackers are back before the slow ones are missed, so they still count.

use std::cell::OnceCell;

use convoy_core::{Millis, Point};
use rstar::RTree;
use rstar::primitives::GeomWithData;
use serde::{Deserialize, Serialize};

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
    /// The stop that it has lately come back from.
    pub lapse: Option<Lapse>,
}

/// A stop that is over.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lapse {
    pub heard_ms: Millis,
    pub expected_ms: Millis,
    pub back_ms: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Others have gone on reporting.
    Own,
    /// That turns on slow trackers whose next fixes are not due yet.
    Undecided,
    Outage,
}

/// What the others did when one vehicle stopped.
struct Count {
    /// Those that were reporting until then.
    all: usize,
    /// Those of them that stopped too.
    with_it: usize,
    /// Those that may yet turn out to have.
    undecided: usize,
}

impl Count {
    fn cause(&self) -> Cause {
        let are_most = |count: usize| count > VEHICLES_MIN && 2 * count > self.all;
        if are_most(self.with_it) {
            Cause::Outage
        } else if are_most(self.with_it + self.undecided) {
            Cause::Undecided
        } else {
            Cause::Own
        }
    }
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
    /// From and until when a vehicle that stops may share the lapse of each that is back.
    lapses_from_ms: Vec<Millis>,
    lapses_until_ms: Vec<Millis>,
    /// The places of the pulses, with their indices. Only an outage needs them.
    map: OnceCell<RTree<GeomWithData<[f64; 2], usize>>>,
}

fn on_map(place: Point) -> [f64; 2] {
    [place.lat(), place.lon()]
}

fn in_order(times_ms: impl Iterator<Item = Millis>) -> Vec<Millis> {
    let mut times_ms = Vec::from_iter(times_ms);
    times_ms.sort_unstable();
    times_ms
}

fn count_through(times_ms: &[Millis], last_ms: Millis) -> usize {
    times_ms.partition_point(|it| *it <= last_ms)
}

impl Feed {
    pub fn new(pulses: Vec<Pulse>, slack_ms: Millis) -> Self {
        let sorted = |has_stopped: bool, time_ms: fn(&Pulse) -> Millis| {
            let chosen = pulses.iter().filter(|pulse| pulse.has_stopped == has_stopped);
            in_order(chosen.map(time_ms))
        };
        let lapses = pulses.iter().filter(|it| !it.has_stopped).filter_map(|it| it.lapse);
        // One that stops as the others come back is not with them.
        let until_ms = |it: Lapse| (it.expected_ms + slack_ms).min(it.back_ms - slack_ms);
        Self {
            stopped_heard_ms: sorted(true, |pulse| pulse.heard_ms),
            stopped_expected_ms: sorted(true, |pulse| pulse.expected_ms),
            others_heard_ms: sorted(false, |pulse| pulse.heard_ms),
            lapses_from_ms: in_order(lapses.clone().map(|it| it.heard_ms - slack_ms)),
            lapses_until_ms: in_order(lapses.map(until_ms)),
            pulses,
            slack_ms,
            map: OnceCell::new(),
        }
    }

    /// Why one of the pulses has stopped.
    pub fn cause(&self, pulse: &Pulse) -> Cause {
        let by_time = self.count_with_lapses(pulse).cause();
        if by_time == Cause::Own {
            return Cause::Own;
        }
        match self.cause_by_place(pulse) {
            // Nobody near it has stopped so far, so it waits only for an outage that is plainly under way.
            Cause::Undecided => self.count(pulse).cause().min(Cause::Undecided),
            by_place => by_place.min(by_time),
        }
    }

    /// Goes by those that are silent now.
    fn count(&self, pulse: &Pulse) -> Count {
        let not_later = count_through(&self.stopped_heard_ms, pulse.expected_ms + self.slack_ms);
        let earlier = count_through(&self.stopped_expected_ms, pulse.heard_ms - self.slack_ms);
        Count {
            all: self.pulses.len() - earlier,
            with_it: not_later - earlier,
            undecided: count_through(&self.others_heard_ms, pulse.expected_ms),
        }
    }

    fn count_with_lapses(&self, pulse: &Pulse) -> Count {
        let mut count = self.count(pulse);
        count.with_it += count_through(&self.lapses_from_ms, pulse.expected_ms)
            - count_through(&self.lapses_until_ms, pulse.heard_ms);
        if count.with_it > VEHICLES_MIN {
            // An outage reaches its victims one after another, so a fix just after its start proves nothing.
            count.undecided =
                count_through(&self.others_heard_ms, pulse.expected_ms + self.slack_ms);
        }
        count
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
