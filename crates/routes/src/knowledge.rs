//! What every node has learned from the lessons so far, and how it is saved.

use std::collections::BTreeMap;
use std::sync::Arc;

use convoy_core::{Millis, Point, Settings, Slice};
use serde::{Deserialize, Serialize};

use crate::conditions::{Conditions, Stretch};
use crate::format::{self, FormatError};
use crate::legacy::{self, Rules};
use crate::lesson::{Census, Lesson};
use crate::model::{Model, Stop};
use crate::novelty::Novelty;
use crate::relay::{Baton, Relay};
use crate::trail::{Ends, Journey, Trail};

/// Every vehicle is looked at this often, rounded up to whole slices.
pub(crate) const LOOK_MS: Millis = 30_000;
/// How much of the model's memory is saved in one part.
pub(crate) const PART_BYTES: usize = 8 << 20;

/// So many stops' tiles are loaded together.
const PREFETCH_STOPS: usize = 32;

/// What a declared destination takes, with the copy of it that a checkpoint may hold.
const DESTINATION_BYTES: usize = 64;

/// How many slices it takes to look at every vehicle once.
pub(crate) fn round_slices(settings: &Settings) -> i64 {
    (LOOK_MS + settings.slice_ms - 1) / settings.slice_ms
}

/// Everything that scoring knows beyond the vehicle itself. A clone is a cheap, immutable version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Knowledge {
    settings: Settings,
    pub(crate) model: Arc<Model>,
    pub(crate) conditions: Arc<Conditions>,
    /// The latest count in each slice of the round.
    censuses: Vec<Census>,
    novelty: Novelty,
    /// [`Self::save_head`] adds it.
    #[serde(skip)]
    pub(crate) annex: KnowledgeAnnex,
    /// While an earlier release's model is being loaded, the memory that it took.
    #[serde(skip)]
    pub(crate) former_bytes: usize,
    /// Whether no trip is handed in before its end, as when trips are sought to seed another model.
    #[serde(skip)]
    pub waits_for_ends: bool,
    /// Whether no look takes a short cut. That only costs time, and lets tests show that it changes nothing.
    #[serde(skip)]
    pub looks_in_full: bool,
}

/// What the knowledge has gained since format 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KnowledgeAnnex {
    pub habitual_novelty: Novelty,
    pub relay: Relay,
    /// The latest count of lost trips in each slice of the round, unless that is 0.
    pub lost: BTreeMap<usize, u64>,
    /// [`Rules::thin_out`], by the latest lesson.
    pub thins_out: bool,
}

impl Knowledge {
    pub fn new(settings: Settings) -> Self {
        let censuses = vec![Census::default(); round_slices(&settings) as usize];
        Self::untaught(settings, Conditions::default(), censuses)
    }

    pub(crate) fn untaught(
        settings: Settings,
        conditions: Conditions,
        censuses: Vec<Census>,
    ) -> Self {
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
            looks_in_full: false,
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The same under other settings, which may make it forget.
    pub fn with_settings(mut self, settings: Settings) -> Self {
        let before = std::mem::replace(&mut self.settings, settings);
        if before != settings && self.annex.relay.is_under_way() {
            self.annex.relay = Relay::NotBegun;
        }
        if before.route_bytes_max() < settings.route_bytes_max() {
            Arc::make_mut(&mut self.model).districts.reopen();
        }
        if self.model.bytes() > self.model_bytes_max() && !self.annex.relay.is_under_way() {
            self.fit();
            // What is left lies scattered over all the pages that the model had.
            let parts = Vec::from_iter((0..self.parts()).map(|number| self.save_part(number)));
            (self, _) = Self::load_head(&self.save_head()).expect("it was just saved");
            parts.into_iter().for_each(|part| self.load_part(&part).expect("it was just saved"));
        }
        self
    }

    /// The same within another bound.
    pub fn with_memory(self, route_memory_mib: u32) -> Self {
        let settings = Settings { route_memory_mib, ..self.settings };
        if settings == self.settings { self } else { self.with_settings(settings) }
    }

    pub(crate) fn model_bytes_max(&self) -> usize {
        self.settings.route_bytes_max() / 4 * 3
    }

    /// How many more destinations may be declared.
    pub fn room_for_destinations(&self) -> u64 {
        self.destinations_max().saturating_sub(self.census().declared)
    }

    pub fn destinations_max(&self) -> u64 {
        ((self.settings.route_bytes_max() - self.model_bytes_max()) / DESTINATION_BYTES) as u64
    }

    pub fn model(&self) -> &Model {
        &self.model
    }

    /// The whole fleet, as of the latest round.
    pub fn census(&self) -> Census {
        self.censuses.iter().fold(Census::default(), Census::plus)
    }

    /// How many trips are kept for vehicles that have fallen silent, as of the latest round.
    pub(crate) fn lost_trips(&self) -> u64 {
        self.annex.lost.values().sum()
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
        self.annex.thins_out = rules.thin_out();
        let turn = slice.rem_euclid(round_slices) as usize;
        self.censuses[turn] = lesson.census;
        self.annex.lost.insert(turn, lesson.annex.lost);
        self.annex.lost.retain(|_, lost| *lost > 0);
        if !lesson.votes.is_empty() {
            let (now_ms, round) = (self.settings.end_of(slice), slice.div_euclid(round_slices));
            Arc::make_mut(&mut self.conditions).learn(lesson, now_ms, round);
        }
        self.count_strays(lesson);
        for journey in &lesson.journeys {
            self.teach(slice, |model| model.learn(journey, rules));
        }
        for stops in lesson.annex.stops.chunks(PREFETCH_STOPS) {
            self.model.prefetch(&Vec::from_iter(stops.iter().map(|(_, stop)| stop.listed_at())));
            for &(_, stop) in stops {
                self.teach(slice, |model| model.learn_stop(stop));
            }
        }
        lesson.past_trips.iter().for_each(|points| self.learn_past_trip(slice, rules, points));
    }

    /// Ages the model, teaches it something, and keeps it within its bound.
    fn teach(&mut self, slice: Slice, teach: impl FnOnce(&mut Model)) {
        let model = Arc::make_mut(&mut self.model);
        model.age(self.settings.end_of(slice));
        teach(model);
        if !self.annex.relay.is_under_way() {
            self.fit();
        }
    }

    fn fit(&mut self) {
        let bytes_max = self.model_bytes_max();
        let model = Arc::make_mut(&mut self.model);
        if self.annex.thins_out { model.thin_out(bytes_max) } else { model.fit(bytes_max) }
    }

    /// Has its slice's lesson carry the next share of it to all other copies, if any is due.
    pub fn relay(&self, lesson: &mut Lesson) {
        let Some((number, count)) = self.annex.relay.due(self.model.bytes()) else { return };
        let head = (number + 1 == count).then(|| self.save_head());
        lesson.annex.baton = Some(Baton { share: self.model.share(number, count), head });
        if self.model.bytes() > self.model_bytes_max() {
            lesson.journeys.clear();
            lesson.annex.stops.clear();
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

    /// Whether lessons have [carried](Self::relay) all of one copy to the others.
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
            let (origin, place, mps) = (trail.first.point, trail.last.point, trail.mps());
            let journey =
                Journey { vehicle: 0, trail, held_up: false, ends: Ends::new(false, true) };
            self.teach(slice, |model| model.learn(&journey, rules));
            if rules.teach_calls() {
                self.teach(slice, |model| model.learn_stop(Stop::Call { origin, place, mps }));
            }
        }
    }

    /// In how many parts the model's tiles are saved. No part is large.
    pub fn parts(&self) -> usize {
        self.model.bytes().div_ceil(PART_BYTES)
    }

    /// All but the parts.
    pub fn save_head(&self) -> Vec<u8> {
        format::encode(format::HEAD, &(self, &self.annex, &self.model.districts, self.parts()))
    }

    pub fn save_part(&self, number: usize) -> Vec<u8> {
        format::encode(format::KNOWLEDGE, &self.model.part(number, self.parts()))
    }

    /// Returns knowledge that is not whole until so many parts have been loaded into it.
    pub fn load_head(bytes: &[u8]) -> Result<(Self, usize), FormatError> {
        if bytes.first() != Some(&format::HEAD) {
            return legacy::load_head(bytes);
        }
        let (mut knowledge, annex, districts, parts): (Self, _, _, _) =
            format::decode(format::HEAD, bytes)?;
        Arc::make_mut(&mut knowledge.model).districts = districts;
        Ok((Self { annex, ..knowledge }, parts))
    }

    pub fn load_part(&mut self, bytes: &[u8]) -> Result<(), FormatError> {
        let model = Arc::make_mut(&mut self.model);
        if bytes.first() != Some(&format::KNOWLEDGE) {
            return legacy::load_part(model, bytes, self.former_bytes);
        }
        format::decode(format::KNOWLEDGE, bytes).map(|part| model.add_part(part))
    }
}
