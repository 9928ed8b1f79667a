//! What shards report of a slice, and what every node learns from it for the next.

use std::sync::Arc;

use convoy_core::{Millis, Point, RouteInput, Settings, Slice, TripEvent};
use serde::{Deserialize, Serialize};

use crate::conditions::{self, Conditions, Stretch, Votes};
use crate::format::{self, FormatError};
use crate::model::Model;
use crate::trail::{Journey, Trail};

/// Every vehicle is looked at this often, rounded up to whole slices.
pub(crate) const LOOK_MS: Millis = 30_000;
/// About so many vehicles record their trips at once. In a larger fleet they are a sample.
const RECORDERS: u64 = 1 << 17;
/// The most journeys that one slice teaches.
const JOURNEYS_MAX: usize = 1_024;

/// How many slices it takes to look at every vehicle once.
pub(crate) fn round_slices(settings: &Settings) -> i64 {
    (LOOK_MS + settings.slice_ms - 1) / settings.slice_ms
}

/// Counts of vehicles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub vehicles: u64,
    /// Those on a trip.
    pub travelling: u64,
    /// Those on a trip with enough history behind it to raise an alert.
    pub scorable: u64,
    /// Declared destinations that are yet to be reached.
    pub declared: u64,
}

impl Census {
    fn plus(self, other: &Self) -> Self {
        Self {
            vehicles: self.vehicles + other.vehicles,
            travelling: self.travelling + other.travelling,
            scorable: self.scorable + other.scorable,
            declared: self.declared + other.declared,
        }
    }
}

/// What one slice adds to the [`Knowledge`]. Its size is bounded, whatever the fleet's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lesson {
    pub(crate) journeys: Vec<Journey>,
    pub(crate) votes: Vec<(Stretch, Votes)>,
    pub(crate) census: Census,
    past_trips: Vec<Vec<(Millis, Point)>>,
}

/// What a look has to tell.
#[derive(Default)]
pub(crate) struct Report {
    pub events: Vec<TripEvent>,
    pub lesson: Lesson,
    /// Whether the vehicle's trail is to take in its latest fixes.
    pub records: bool,
}

impl Lesson {
    /// Joins every shard's part, in any order.
    pub fn merge(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut lesson = Self::default();
        for mut part in parts {
            lesson.journeys.append(&mut part.journeys);
            lesson.votes.append(&mut part.votes);
            lesson.census = lesson.census.plus(&part.census);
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

    /// Brings it into the one form that does not depend on the order of its parts.
    pub(crate) fn settle(&mut self) {
        self.journeys.sort_unstable_by_key(|journey| journey.vehicle);
        self.journeys.truncate(JOURNEYS_MAX);
        conditions::tally(&mut self.votes);
    }
}

/// Joins every shard's events, in any order.
pub fn merge_events(parts: impl IntoIterator<Item = Vec<TripEvent>>) -> Vec<TripEvent> {
    let mut events: Vec<_> = parts.into_iter().flatten().collect();
    events.sort_by(|a, b| (&a.vehicle, a.event_type).cmp(&(&b.vehicle, b.event_type)));
    events
}

/// Everything that scoring knows beyond the vehicle itself. A clone is a cheap, immutable version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Knowledge {
    settings: Settings,
    model: Arc<Model>,
    pub(crate) conditions: Arc<Conditions>,
    /// The latest count in each slice of the round.
    censuses: Vec<Census>,
}

impl Knowledge {
    pub fn new(settings: Settings) -> Self {
        let censuses = vec![Census::default(); round_slices(&settings) as usize];
        Self { settings, model: Arc::default(), conditions: Arc::default(), censuses }
    }

    pub fn model(&self) -> &Model {
        &self.model
    }

    /// The whole fleet, as of the latest round.
    pub fn census(&self) -> Census {
        self.censuses.iter().fold(Census::default(), Census::plus)
    }

    /// Out of 2^32, how many of the trips that start now are recorded.
    pub(crate) fn recording_odds(&self) -> u64 {
        (RECORDERS << 32) / self.census().vehicles.max(RECORDERS)
    }

    /// Takes a slice's lesson. Slices come in order; those in which every shard was idle may be
    /// left out.
    pub fn learn(&mut self, slice: Slice, lesson: &Lesson) {
        let round_slices = round_slices(&self.settings);
        self.censuses[slice.rem_euclid(round_slices) as usize] = lesson.census;
        if !lesson.votes.is_empty() {
            let (now_ms, round) = (self.settings.end_of(slice), slice.div_euclid(round_slices));
            Arc::make_mut(&mut self.conditions).learn(&lesson.votes, now_ms, round);
        }
        for journey in &lesson.journeys {
            Arc::make_mut(&mut self.model).learn(journey, self.settings.end_of(slice));
        }
        lesson.past_trips.iter().for_each(|points| self.learn_past_trip(slice, points));
    }

    /// Learns a trip as if it had ended in a slice. Its own times give only its pace and its hour.
    pub(crate) fn learn_past_trip(&mut self, slice: Slice, points: &[(Millis, Point)]) {
        if let Some(trail) = Trail::through(points) {
            let journey = Journey { vehicle: 0, trail, held_up: false, stayed: true };
            Arc::make_mut(&mut self.model).learn(&journey, self.settings.end_of(slice));
        }
    }

    pub fn save(&self) -> Vec<u8> {
        format::encode(self)
    }

    pub fn load(bytes: &[u8]) -> Result<Self, FormatError> {
        format::decode(bytes)
    }
}
