//! What shards report of a slice: its events, and the lesson that every node learns for the next.

use convoy_core::{Millis, Point, RouteInput, TripEvent, TripEventType};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::conditions::{self, Stretch, Votes};
use crate::format;
use crate::legacy::{self, Rules};
use crate::model::Stop;
use crate::quota::Reach;
use crate::relay::Baton;
use crate::trail::{Journey, Trail};

/// The most that one slice teaches, at the usual [`Reach`]. 2M vehicles finish about 10,000 trips of 30 points in 10 s.
const JOURNEYS_MAX: usize = 1 << 14;
const POINTS_MAX: usize = 1 << 19;
const VOTES_MAX: usize = 1 << 16;

/// Counts of vehicles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub vehicles: u64,
    /// Those on a trip.
    pub travelling: u64,
    /// Those on a trip that at least two earlier trips came the way of.
    pub scorable: u64,
    /// Declared destinations that are yet to be reached.
    pub declared: u64,
}

impl Census {
    pub(crate) fn plus(self, other: &Self) -> Self {
        Self {
            vehicles: self.vehicles + other.vehicles,
            travelling: self.travelling + other.travelling,
            scorable: self.scorable + other.scorable,
            declared: self.declared + other.declared,
        }
    }
}

/// What one slice adds to the [`Knowledge`](crate::Knowledge). Its size is bounded, whatever the fleet's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lesson {
    pub(crate) journeys: Vec<Journey>,
    pub(crate) votes: Vec<(Stretch, Votes)>,
    pub(crate) census: Census,
    pub(crate) past_trips: Vec<Vec<(Millis, Point)>>,
    /// [`Self::to_bytes`] appends it.
    #[serde(skip)]
    pub(crate) annex: LessonAnnex,
}

/// What a lesson has gained since release 0.4.0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LessonAnnex {
    pub rules: Rules,
    /// Those of the scorable trips that are from an origin with habits.
    pub habitual_looks: u64,
    pub baton: Option<Baton>,
    /// The trips that are kept for silent vehicles.
    pub lost: u64,
    /// Each with its vehicle's hash.
    pub stops: Vec<(u64, Stop)>,
    pub reach: Reach,
}

/// What a look has to tell.
#[derive(Default)]
pub(crate) struct Report {
    pub events: Vec<TripEvent>,
    pub lesson: Lesson,
    pub stops: Vec<Stop>,
    /// Whether the vehicle's trail is to take in its latest fixes.
    pub records: bool,
}

impl Lesson {
    /// The part of shards that have so many vehicles and nothing to teach.
    pub fn of_census(census: Census) -> Self {
        Self { census, ..Self::default() }
    }

    pub fn census(&self) -> Census {
        self.census
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, &self.annex)).expect("a vector takes any length")
    }

    /// # Panics
    /// If the bytes are not a lesson's: a copy must stop rather than diverge.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (lesson, rest) = postcard::take_from_bytes(bytes).expect("a lesson is whole");
        let annex = match postcard::from_bytes(rest) {
            Ok(Rules::Third | Rules::Current) => postcard::from_bytes(rest).map_err(Into::into),
            _ => legacy::lesson_annex(rest),
        };
        Self { annex: annex.expect("a lesson is whole"), ..lesson }
    }

    /// Joins every shard's part, in any order.
    pub fn merge(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut lesson = Self::default();
        for mut part in parts {
            lesson.journeys.append(&mut part.journeys);
            lesson.votes.append(&mut part.votes);
            lesson.census = lesson.census.plus(&part.census);
            lesson.annex.stops.append(&mut part.annex.stops);
            lesson.annex.reach = lesson.annex.reach.max(part.annex.reach);
            lesson.annex.lost += part.annex.lost;
            lesson.annex.habitual_looks += part.annex.habitual_looks;
        }
        lesson.settle();
        lesson
    }

    /// The trips that ended in the slice, in the form in which another model can be taught them.
    pub fn trips(&self) -> impl Iterator<Item = RouteInput> {
        let points =
            |trail: &Trail| trail.marks().map(|mark| (mark.time_ms.max(0), mark.point)).collect();
        let moved =
            self.journeys.iter().filter(|journey| journey.trail.first != journey.trail.last);
        moved.map(move |journey| RouteInput::PastTrip(points(&journey.trail)))
    }

    /// Has the lesson also teach an input, if that is a trip.
    pub fn add_past_trip(&mut self, input: &RouteInput) {
        if let RouteInput::PastTrip(points) = input {
            self.past_trips.push(points.clone());
        }
    }

    /// Brings it into the one form that does not depend on the order of its parts. Each bound keeps
    /// the start of a fixed order, so a part that is cut short loses nothing that the whole keeps.
    pub(crate) fn settle(&mut self) {
        let [journeys_max, points_max, votes_max] =
            [JOURNEYS_MAX, POINTS_MAX, VOTES_MAX].map(|it| self.annex.reach.times(it));
        self.journeys.sort_unstable_by_key(|journey| (!journey.ends.is_guarded(), journey.vehicle));
        self.journeys.truncate(journeys_max);
        let mut points = 0;
        self.journeys.retain(|journey| {
            let before = points;
            points += journey.trail.points();
            before < points_max
        });
        // A vehicle's own keep their order.
        self.annex.stops.sort_by_key(|(vehicle, _)| *vehicle);
        self.annex.stops.truncate(journeys_max);
        conditions::tally(&mut self.votes);
        if self.votes.len() > votes_max {
            // By a hash, so that no part of the map is always the one left out.
            let hash = |stretch: &Stretch| xxh3_64(&format::encode(format::KNOWLEDGE, stretch));
            self.votes.sort_by_cached_key(|(stretch, _)| hash(stretch));
            self.votes.truncate(votes_max);
            conditions::tally(&mut self.votes);
        }
    }
}

/// Joins every shard's events, in any order.
pub fn merge_events(parts: impl IntoIterator<Item = Vec<TripEvent>>) -> Vec<TripEvent> {
    let mut events: Vec<_> = parts.into_iter().flatten().collect();
    // An episode that replaces another starts after that has ended, as the look gave them.
    let is_pace = |it: &TripEvent| it.event_type >= TripEventType::PaceStarted;
    events.sort_by(|a, b| (&a.vehicle, is_pace(a)).cmp(&(&b.vehicle, is_pace(b))));
    events
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conditions::Trouble;
    use crate::trail::Ends;

    /// The lesson of a slice in which every vehicle ends a trip and votes, merged from some shards.
    fn lesson(vehicles: u64, shards: usize) -> Lesson {
        lesson_within(0, vehicles, shards)
    }

    fn lesson_within(route_memory_mib: u32, vehicles: u64, shards: usize) -> Lesson {
        let mut part = Lesson::default();
        part.annex.reach = Reach::of(&convoy_core::Settings { route_memory_mib, ..<_>::default() });
        let mut parts = vec![part; shards];
        for number in 0..vehicles {
            let vehicle = xxh3_64(&number.to_le_bytes());
            let point = |step: i64| Point { lat_e7: step as i32 * 30_000, lon_e7: 0 };
            let steps = if vehicle.is_multiple_of(16) { 600 } else { 2 };
            let points: Vec<_> = (0..steps).map(|step| (step * 30_000, point(step))).collect();
            let trail = Trail::through(&points).unwrap();
            let part = &mut parts[(vehicle >> 8) as usize % shards];
            part.journeys.push(Journey {
                vehicle,
                trail,
                held_up: false,
                ends: Ends::new(false, true),
            });
            for road in [number, number / 2, number + vehicles, number + 2 * vehicles] {
                let [lat_e7, lon_e7] = [road / 1_000, road % 1_000].map(|at| at as i32 * 100_000);
                let stretch = Stretch::new(Point { lat_e7, lon_e7 }, 0);
                part.votes.push((stretch, Votes::of(Trouble::Slow, 1)));
            }
        }
        parts.iter_mut().for_each(Lesson::settle);
        Lesson::merge(parts)
    }

    #[test]
    fn a_lesson_stops_growing_with_the_fleet_and_is_cut_alike_for_any_shards() {
        let bytes = |lesson: &Lesson| format::encode(format::KNOWLEDGE, lesson).len();
        let (full, overfull) = (lesson(25_000, 1), lesson(75_000, 1));
        assert_eq!((full.votes.len(), overfull.votes.len()), (VOTES_MAX, VOTES_MAX));
        assert!(bytes(&overfull) < bytes(&full) * 21 / 20 && bytes(&overfull) < 5 << 20);
        assert!(overfull == lesson(75_000, 2) && overfull == lesson(75_000, 50));
    }

    #[test]
    fn a_full_lesson_keeps_the_trips_of_guarded_vehicles() {
        let mut full = lesson(25_000, 1);
        let last = Journey { vehicle: u64::MAX, ..full.journeys[0].clone() };
        for is_guarded in [false, true] {
            full.journeys.push(Journey { ends: last.ends.with_guard(is_guarded), ..last.clone() });
            full.settle();
            assert_eq!(full.journeys.iter().any(|it| it.vehicle == u64::MAX), is_guarded);
        }
    }

    #[test]
    fn twice_the_memory_doubles_a_full_lesson() {
        let (usual, double) = (lesson(50_000, 1), lesson_within(2_048, 50_000, 1));
        assert_eq!(double.votes.len(), 2 * VOTES_MAX);
        assert!(double.journeys.len() > usual.journeys.len() * 19 / 10);
        assert!(double == Lesson::from_bytes(&lesson_within(2_048, 50_000, 3).to_bytes()));
    }
}
