//! What shards report of a slice, and what every node learns from it for the next.

use std::sync::Arc;

use convoy_core::{Millis, Point, RouteInput, Settings, Slice, TripEvent, TripEventType};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::conditions::{self, Conditions, Stretch, Votes};
use crate::format::{self, FormatError};
use crate::former::{self, Format2Knowledge};
use crate::model::{Model, Part};
use crate::novelty::Novelty;
use crate::relay::{Baton, Relay};
use crate::rules::Rules;
use crate::trail::{Ends, Journey, Trail};

/// Every vehicle is looked at this often, rounded up to whole slices.
pub(crate) const LOOK_MS: Millis = 30_000;
/// The most that one slice teaches. 2M vehicles finish about 10,000 trips of 30 points in 10 s.
const JOURNEYS_MAX: usize = 1 << 14;
const POINTS_MAX: usize = 1 << 19;
const VOTES_MAX: usize = 1 << 16;
/// How much of the model's memory is saved in one part.
const PART_BYTES: usize = 8 << 20;

/// What a declared destination takes, with the copy of it that a checkpoint may hold.
const DESTINATION_BYTES: usize = 64;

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
    /// Those on a trip that at least two earlier trips came the way of.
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
    /// [`Self::to_bytes`] appends it, unless the rules are the first.
    #[serde(skip)]
    pub(crate) annex: LessonAnnex,
}

/// What a lesson has gained since the first rules.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LessonAnnex {
    /// Those that it was made by, and is learned by.
    pub rules: Rules,
    /// Those of the scorable trips that are from an origin with habits.
    pub habitual_looks: u64,
    baton: Option<Baton>,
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
    /// One that teaches nothing yet.
    pub fn new(rules: Rules) -> Self {
        Self { annex: LessonAnnex { rules, ..LessonAnnex::default() }, ..Self::default() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let annex = Some(&self.annex).filter(|annex| !annex.rules.are_first());
        format::annexed(self, annex)
    }

    /// # Panics
    /// If the bytes are not a lesson's: a copy must stop rather than diverge.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (lesson, annex) = format::with_annex(bytes).expect("a lesson is whole");
        Self { annex, ..lesson }
    }

    /// Joins every shard's part, in any order.
    pub fn merge(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut lesson = Self::default();
        for mut part in parts {
            lesson.journeys.append(&mut part.journeys);
            lesson.votes.append(&mut part.votes);
            lesson.census = lesson.census.plus(&part.census);
            lesson.annex.rules = lesson.annex.rules.max(part.annex.rules);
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

    /// Has the lesson carry the next share of the knowledge for its slice to all other copies, if any is due.
    pub fn relay(&mut self, knowledge: &Knowledge) {
        let due = knowledge.annex.relay.due(knowledge.model.bytes());
        let Some((number, count)) = due.filter(|_| !self.annex.rules.are_first()) else { return };
        let head = (number + 1 == count).then(|| knowledge.save_head());
        self.annex.baton = Some(Baton { share: knowledge.model.share(number, count), head });
        if knowledge.model.bytes() > knowledge.model_bytes_max() {
            self.journeys.clear();
        }
    }

    /// Brings it into the one form that does not depend on the order of its parts. Each bound keeps
    /// the start of a fixed order, so a part that is cut short loses nothing that the whole keeps.
    pub(crate) fn settle(&mut self) {
        self.journeys.sort_unstable_by_key(|journey| journey.vehicle);
        self.journeys.truncate(JOURNEYS_MAX);
        let mut points = 0;
        self.journeys.retain(|journey| {
            let before = points;
            points += journey.trail.points();
            before < POINTS_MAX
        });
        conditions::tally(&mut self.votes);
        if self.votes.len() > VOTES_MAX {
            // By a hash, so that no part of the map is always the one left out.
            let hash = |stretch: &Stretch| xxh3_64(&format::encode(format::KNOWLEDGE, stretch));
            self.votes.sort_by_cached_key(|(stretch, _)| hash(stretch));
            self.votes.truncate(VOTES_MAX);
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

/// Everything that scoring knows beyond the vehicle itself. A clone is a cheap, immutable version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Knowledge {
    settings: Settings,
    model: Arc<Model>,
    pub(crate) conditions: Arc<Conditions>,
    /// The latest count in each slice of the round.
    censuses: Vec<Census>,
    novelty: Novelty,
    /// [`Self::save_head`] adds it, unless the rules are the first.
    #[serde(skip)]
    annex: KnowledgeAnnex,
    /// While an earlier release's model is being loaded, the memory that it took.
    #[serde(skip)]
    former_bytes: usize,
    /// Whether no trip is handed in before its end, as when trips are sought to seed another model.
    #[serde(skip)]
    pub waits_for_ends: bool,
}

/// What the knowledge has gained since the first rules.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct KnowledgeAnnex {
    /// The newest that it has learned by.
    rules: Rules,
    habitual_novelty: Novelty,
    relay: Relay,
}

impl Knowledge {
    pub fn new(settings: Settings) -> Self {
        let censuses = vec![Census::default(); round_slices(&settings) as usize];
        Self::untaught(settings, Conditions::default(), censuses)
    }

    fn untaught(settings: Settings, conditions: Conditions, censuses: Vec<Census>) -> Self {
        let (model, conditions) = (Arc::default(), conditions.into());
        Self {
            settings,
            model,
            conditions,
            censuses,
            novelty: Novelty::default(),
            annex: KnowledgeAnnex::default(),
            former_bytes: 0,
            waits_for_ends: false,
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The same under other settings, which may make it forget.
    pub fn with_settings(mut self, settings: Settings) -> Self {
        if std::mem::replace(&mut self.settings, settings) != settings
            && self.annex.relay.is_under_way()
        {
            self.annex.relay = Relay::NotBegun;
        }
        if self.model.bytes() > self.model_bytes_max() && !self.annex.relay.is_under_way() {
            let bytes_max = self.model_bytes_max();
            Arc::make_mut(&mut self.model).fit(bytes_max);
            // What is left lies scattered over all the pages that the model had.
            let parts = Vec::from_iter((0..self.parts()).map(|number| self.save_part(number)));
            (self, _) = Self::load_head(&self.save_head()).expect("it was just saved");
            parts.into_iter().for_each(|part| self.load_part(&part).expect("it was just saved"));
        }
        self
    }

    fn model_bytes_max(&self) -> usize {
        self.settings.route_bytes_max() / 4 * 3
    }

    /// How many more destinations may be declared.
    pub fn room_for_destinations(&self) -> u64 {
        let most = (self.settings.route_bytes_max() - self.model_bytes_max()) / DESTINATION_BYTES;
        (most as u64).saturating_sub(self.census().declared)
    }

    pub fn model(&self) -> &Model {
        &self.model
    }

    /// The whole fleet, as of the latest round.
    pub fn census(&self) -> Census {
        self.censuses.iter().fold(Census::default(), Census::plus)
    }

    /// How much more surprise an alert needs if its trip's origin has no habits, and if it has. The
    /// regularity of the rest of the fleet may lower the second, but nothing there raises it.
    pub(crate) fn novelty_bits(&self) -> [f32; 2] {
        let (loose, habitual) = (self.novelty, self.annex.habitual_novelty);
        [loose.bits(), habitual.bits().min(habitual.plus(loose).bits())]
    }

    fn count_strays(&mut self, lesson: &Lesson) {
        let strays = |is_habitual| {
            let votes = lesson.votes.iter().filter(|(at, _)| *at == Stretch::strays(is_habitual));
            votes.map(|(_, votes)| votes.heads).sum()
        };
        let habitual = lesson.annex.habitual_looks;
        self.novelty.count(strays(false), lesson.census.scorable - habitual);
        self.annex.habitual_novelty.count(strays(true), habitual);
    }

    /// Takes a slice's lesson. Slices come in order; those in which every shard was idle may be
    /// left out.
    pub fn learn(&mut self, slice: Slice, lesson: &Lesson) {
        let (rules, round_slices) = (lesson.annex.rules, round_slices(&self.settings));
        if let Some(baton) = &lesson.annex.baton {
            self.take_baton(baton);
        }
        self.annex.rules = self.annex.rules.max(rules);
        self.censuses[slice.rem_euclid(round_slices) as usize] = lesson.census;
        if !lesson.votes.is_empty() {
            let (now_ms, round) = (self.settings.end_of(slice), slice.div_euclid(round_slices));
            Arc::make_mut(&mut self.conditions).learn(&lesson.votes, now_ms, round, rules);
        }
        self.count_strays(lesson);
        lesson.journeys.iter().for_each(|journey| self.learn_journey(slice, rules, journey));
        lesson.past_trips.iter().for_each(|points| self.learn_past_trip(slice, rules, points));
    }

    fn learn_journey(&mut self, slice: Slice, rules: Rules, journey: &Journey) {
        self.annex.rules = self.annex.rules.max(rules);
        let (bytes_max, model) = (self.model_bytes_max(), Arc::make_mut(&mut self.model));
        model.age(self.settings.end_of(slice));
        model.learn(journey, rules);
        if !self.annex.relay.is_under_way() {
            model.fit(bytes_max);
        }
    }

    fn take_baton(&mut self, Baton { share, head }: &Baton) {
        let Some(relay) = self.annex.relay.after(share) else { return };
        let model = Arc::make_mut(&mut self.model);
        model.replace(share.clone());
        if let Some(head) = head {
            let (mut sent, _) = Self::load_head(head).expect("a lesson is whole");
            Arc::make_mut(&mut sent.model).take_tiles(model);
            *self = Self { settings: self.settings, ..sent };
        }
        self.annex.relay = relay;
    }

    /// Whether lessons have [carried](Lesson::relay) all of one copy to the others.
    pub fn is_relayed(&self) -> bool {
        self.annex.relay == Relay::Done
    }

    /// Learns a trip as if it had ended in a slice. Its own times give only its pace.
    pub(crate) fn learn_past_trip(
        &mut self,
        slice: Slice,
        rules: Rules,
        points: &[(Millis, Point)],
    ) {
        if let Some(trail) = Trail::through(points) {
            let journey =
                Journey { vehicle: 0, trail, held_up: false, ends: Ends::new(false, true) };
            self.learn_journey(slice, rules, &journey);
        }
    }

    /// In how many parts the model's tiles are saved. No part is large.
    pub fn parts(&self) -> usize {
        self.model.bytes().div_ceil(PART_BYTES)
    }

    /// All but the parts.
    pub fn save_head(&self) -> Vec<u8> {
        match self.annex.rules {
            Rules::First => format::encode(format::KNOWLEDGE, &(self, self.parts())),
            Rules::Second => {
                format::encode(format::SECOND_KNOWLEDGE, &(self, &self.annex, self.parts()))
            }
        }
    }

    pub fn save_part(&self, number: usize) -> Vec<u8> {
        let part = self.model.part(number, self.parts());
        match self.annex.rules {
            Rules::First => format::encode(format::KNOWLEDGE, &part.tiles),
            Rules::Second => format::encode(format::SECOND_KNOWLEDGE, &part),
        }
    }

    /// Returns knowledge that is not whole until so many parts have been loaded into it.
    pub fn load_head(bytes: &[u8]) -> Result<(Self, usize), FormatError> {
        if bytes.first() == Some(&format::SECOND_KNOWLEDGE) {
            let (knowledge, annex, parts) = format::decode(format::SECOND_KNOWLEDGE, bytes)?;
            return Ok((Self { annex, ..knowledge }, parts));
        }
        if bytes.first() != Some(&former::KNOWLEDGE) {
            return format::decode(format::KNOWLEDGE, bytes);
        }
        let ((settings, _, conditions, censuses), parts): former::Head =
            format::decode(former::KNOWLEDGE, bytes)?;
        let former_bytes = parts * PART_BYTES;
        Ok((Self { former_bytes, ..Self::untaught(settings, conditions, censuses) }, parts))
    }

    pub fn load_part(&mut self, bytes: &[u8]) -> Result<(), FormatError> {
        let model = Arc::make_mut(&mut self.model);
        if !self.annex.rules.are_first() {
            model.add_part(format::decode(format::SECOND_KNOWLEDGE, bytes)?);
        } else if self.former_bytes == 0 {
            model.add_part(Part {
                tiles: format::decode(format::KNOWLEDGE, bytes)?,
                pairs: Vec::new(),
            });
        } else {
            // The cluster has no bound yet, and the node is known to have held so much.
            let places: former::Part = format::decode(former::KNOWLEDGE, bytes)?;
            former::teach(model, places, self.former_bytes);
        }
        Ok(())
    }
}

impl From<Format2Knowledge> for Knowledge {
    fn from(
        Format2Knowledge { settings, places, conditions, censuses, .. }: Format2Knowledge,
    ) -> Self {
        let mut knowledge = Self::untaught(settings, conditions, censuses);
        let bytes_max = knowledge.model_bytes_max();
        former::teach(Arc::make_mut(&mut knowledge.model), places, bytes_max);
        knowledge
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::conditions::Trouble;

    /// The lesson of a slice in which every vehicle ends a trip and votes, merged from some shards.
    fn lesson(vehicles: u64, shards: usize) -> Lesson {
        let mut parts = vec![Lesson::default(); shards];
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
}
