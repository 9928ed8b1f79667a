//! One look at one vehicle: has it left, moved on, stopped or gone silent?
//!
//! The usual look needs only the segment's end, and the one route that the vehicle follows. That
//! position may be reckoned past a corner, so before anything is recorded or raised, the look
//! fetches the vehicle's real fixes. `tracker` judges those, `path` and `stray` the way and `pace`
//! the time, and `alert` speaks.

mod alert;
mod candidates;
mod closure;
mod pace;
mod path;
mod returns;
mod stray;
mod streets;
mod tracker;
mod young;

use std::cell::{Cell, OnceCell};

use convoy_core::{Fix, Millis, Point, Settings, Slice};
use convoy_detect::track;

use self::alert::Ending;
pub(crate) use self::tracker::Sighting;
use crate::conditions::{Conditions, Stretch, Votes, heading, tide};
use crate::knowledge::{Knowledge, Report, round_slices};
use crate::line;
use crate::model::{DELIVERY_M, Model, PLACE_M, Place};
use crate::quota::Quota;
use crate::trail::{Journey, Mark, Step, Trail};
use crate::trips::state::{State, flag};
use crate::trips::{Batch, Episodes, Fleet, Note};

/// A parked vehicle has left once it is this far away. Parked trackers drift.
const DEPARTURE_M: f32 = 200.0;
/// A travelling vehicle is still until it is this far from its anchor.
const MOVE_M: f32 = 100.0;
/// A stop this long is more than a traffic light.
const PAUSE_S: u16 = 60;
/// A stop this long ends a trip, or is a halt.
const STOP_S: u16 = 240;
/// Even a halt or a queue ends the trip after this long.
const HALT_S_MAX: u16 = 3_600;
const SILENCE_S: u16 = 300;
/// A look reads one fix for each such span.
const FIX_MS_MIN: Millis = 500;
/// So many arrivals make a place anyone's destination.
const PUBLIC_ARRIVALS: f32 = 8.0;

/// What all the looks of one shard and slice share.
pub(crate) struct Scene<'a> {
    settings: &'a Settings,
    slice: Slice,
    now_ms: Millis,
    round: i64,
    /// The time from one look at a vehicle to the next.
    look_s: u16,
    fleet: &'a dyn Fleet,
    model: &'a Model,
    conditions: &'a Conditions,
    /// One look in so many at a vehicle that is on time counts it, for all of them.
    sample_looks: u32,
    quota: Quota,
    batch: &'a Batch,
    /// The length of the view that the latest look asked for, if it did.
    viewed: Cell<Option<u32>>,
}

impl<'a> Scene<'a> {
    pub fn new(
        settings: &'a Settings,
        slice: Slice,
        fleet: &'a dyn Fleet,
        knowledge: &'a Knowledge,
        batch: &'a Batch,
    ) -> Self {
        Self {
            settings,
            slice,
            now_ms: settings.end_of(slice),
            round: slice.div_euclid(round_slices(settings)),
            look_s: (round_slices(settings) * settings.slice_ms / 1_000) as u16,
            fleet,
            model: knowledge.model(),
            conditions: &knowledge.conditions,
            sample_looks: tide::sample_looks(knowledge.census().travelling),
            quota: Quota::new(knowledge.census(), slice, settings.end_of(slice)),
            batch,
            viewed: Cell::new(None),
        }
    }

    fn view(&self, at: usize) -> Vec<Fix> {
        self.read(self.fleet.view(at))
    }

    /// Notes a view's length, and thins it so that no tracker can make a look slow.
    fn read(&self, mut view: Vec<Fix>) -> Vec<Fix> {
        self.viewed.set(Some(view.len() as u32));
        view.dedup_by_key(|fix| fix.time_ms / FIX_MS_MIN);
        view
    }

    pub fn take_viewed(&self) -> Option<u32> {
        self.viewed.take()
    }

    /// The steps that take a vehicle's trail to the slice's end, or `None` if it cannot hold them.
    pub fn steps(&self, trail: &Trail, at: usize) -> Option<Vec<Step>> {
        let fixes = self.sound_fixes(at);
        let so_far = fixes.partition_point(|fix| fix.time_ms <= self.now_ms);
        trail.steps_through(&fixes[..so_far])
    }

    /// A new vehicle is parked where its track begins.
    pub fn first_state(&self, at: usize, point: Point) -> State {
        let fixes = track::clean(self.settings, &self.view(at));
        let leg = fixes.windows(2).find(|two| track::is_leg(self.settings, &two[0], &two[1]));
        State::parked_at(leg.map_or(point, |two| two[0].point))
    }
}

pub(crate) struct Look<'a> {
    scene: &'a Scene<'a>,
    hash: u64,
    state: State,
    /// The index of its segment, and where that ends.
    seen: Option<(usize, Point)>,
    /// Whether it has a segment that is not to be believed.
    is_doubted: bool,
    destination: Option<Point>,
    fixes: OnceCell<Vec<Fix>>,
    /// Its open alerts, once this look has changed them.
    episodes: Option<Episodes>,
    report: &'a mut Report,
    notes: &'a mut Vec<Note>,
}

/// A move from one anchor to the next.
#[derive(Clone, Copy)]
struct Move {
    from: Point,
    to: Point,
    length_m: f32,
    /// The time that it took, counting only the start of a long stop.
    span_s: u16,
    /// The stretches that it started and ended on.
    stretches: [Stretch; 2],
}

impl<'a> Look<'a> {
    pub fn new(
        scene: &'a Scene<'a>,
        hash: u64,
        state: State,
        seen: Option<(usize, Sighting)>,
        destination: Option<Point>,
        report: &'a mut Report,
        notes: &'a mut Vec<Note>,
    ) -> Self {
        let fixes = OnceCell::new();
        let (sighted, seen) = (seen, seen.map(|(at, sighting)| (at, sighting.point)));
        let mut look = Self {
            scene,
            hash,
            state,
            seen,
            is_doubted: false,
            destination,
            fixes,
            episodes: None,
            report,
            notes,
        };
        look.seen = sighted.and_then(|(at, sighting)| look.believe(at, sighting));
        look.is_doubted = sighted.is_some() && look.seen.is_none();
        look
    }

    /// Returns the vehicle's new state, or `None` to forget it.
    pub fn run(mut self) -> Option<State> {
        let unseen_s = self.state.still_s.saturating_add(self.state.missed_s) as f32;
        let reach_m = 1_000.0
            + self.scene.settings.speed_mps_max as f32 * (unseen_s + f32::from(self.scene.look_s));
        let anchor = self.state.anchor();
        let offset = self.seen.map(|(_, point)| (point, line::spot(anchor, point)));
        match offset.map(|(to, offset)| (to, offset, line::distance_m(offset, [0.0; 2]))) {
            Some((to, offset, length_m)) if length_m <= reach_m => {
                self.observe(to, offset, length_m)
            }
            _ => self.state.missed_s += self.scene.look_s,
        }
        if self.is_doubted && self.state.missed_s >= SILENCE_S {
            // Were it forgotten, it would seem to set out afresh from wherever it comes unstuck.
            self.end_trip(Ending::Silent);
            (self.state.flags, self.state.missed_s) = (flag::TRAVELLING, 0);
        }
        let is_silent = self.state.missed_s >= SILENCE_S;
        if self.state.has(flag::TRAVELLING) {
            if is_silent {
                self.end_trip(Ending::Silent);
            } else {
                let is_scorable = self.origin().is_some_and(|origin| self.is_scorable(origin));
                self.report.lesson.census.travelling += 1;
                self.report.lesson.census.scorable += u64::from(is_scorable);
            }
        }
        self.notes.extend(self.episodes.map(Note::Episodes));
        (!is_silent).then_some(self.state)
    }

    fn observe(&mut self, to: Point, offset: line::Spot, length_m: f32) {
        let missed_s = std::mem::take(&mut self.state.missed_s);
        if !self.state.has(flag::TRAVELLING) {
            if length_m < DEPARTURE_M {
                return self.state.set(flag::RESTED, true);
            }

            self.depart(length_m);
        } else {
            self.report.records = true;
        }
        if length_m < MOVE_M {
            self.state.still_s = self.state.still_s.saturating_add(self.scene.look_s + missed_s);
            self.suspect_again(to);
            return self.stand(self.state.still_s);
        }
        let still_s = std::mem::take(&mut self.state.still_s);
        let (from, left) = (self.state.anchor(), self.stretch());
        self.state.set_anchor(to);
        self.state.flags = self.state.flags & !flag::HEADING | u16::from(heading(offset));
        let span_s = still_s.min(pace::STILL_S_MAX) + missed_s + self.scene.look_s;
        let step = Move { from, to, length_m, span_s, stretches: [left, self.stretch()] };
        if self.state.has(flag::HALT_ALERT) {
            self.end_pace_alert(Ending::Moving);
        }
        if self.state.origin == 0 {
            self.join_passing_trips();
        }
        let progress = self.origin().and_then(|origin| self.follow(origin, &step));
        // It may have stood at a usual stop while it was out of sight.
        self.keep_pace(&step, progress.filter(|_| missed_s <= PAUSE_S));
    }

    fn depart(&mut self, moved_m: f32) {
        let (scene, anchor) = (self.scene, self.state.anchor());
        let left_ms = scene.now_ms - i64::from(scene.look_s) * 1_000;
        let has_rested = self.state.has(flag::RESTED);
        self.state.flags = flag::TRAVELLING | self.state.flags & (flag::JITTERS | flag::PINS);
        self.state.streak = 0;
        self.state.departed_s = (left_ms / 1_000) as u32;
        let origin = scene.model.place_at(anchor, scene.now_ms);
        let guiding = origin
            .filter(|_| scene.quota.scores)
            .map(|(id, place)| place.guide_for(id, self.destination));
        let guiding =
            guiding.filter(|(_, place)| place.routes.iter().any(|route| route.normal_m > 0.0));
        let records =
            scene.quota.records(self.hash, anchor, origin.map(|(_, place)| place), has_rested);
        if (guiding.is_some() || records) && self.has_leapt(moved_m) {
            return;
        }
        self.state.origin = guiding.map_or(0, |(id, _)| id);
        if !records {
            return;
        }
        let fixes = self.fixes_so_far();
        let at_anchor = fixes.iter().rfind(|fix| fix.point.distance_m(anchor) < f64::from(MOVE_M));
        let before_any = fixes.first().map_or(left_ms, |fix| left_ms.min(fix.time_ms - 1_000));
        let time_ms = at_anchor.map_or(before_any, |fix| fix.time_ms);
        let mut trail = Trail::new(Mark { time_ms, point: anchor });
        if let Some(steps) = trail.steps_through(fixes) {
            trail.extend(&steps);
            self.notes.push(Note::TrailStarted(trail));
            self.state.set(flag::RECORDING, true);
        }
    }

    fn drop_trail(&mut self) {
        if self.state.has(flag::RECORDING) {
            self.notes.push(Note::TrailEnded);
            self.state.set(flag::RECORDING, false);
        }
    }

    /// Hands in the trail, if there is one.
    fn finish_trail(&mut self) {
        if self.state.has(flag::RECORDING) {
            let trail = self.scene.batch.trails[&self.hash].clone();
            let held_up = self.state.has(flag::HELD_UP);
            let stayed = self.state.still_s >= PAUSE_S;
            self.report.lesson.journeys.push(Journey {
                vehicle: self.hash,
                trail,
                held_up,
                stayed,
            });
            self.drop_trail();
        }
    }

    /// Deals with a vehicle that has been at its anchor for a while.
    fn stand(&mut self, stopped_s: u16) {
        if stopped_s < PAUSE_S {
            return;
        }
        if stopped_s >= HALT_S_MAX {
            return self.end_trip(Ending::Parked);
        }
        if self.state.has(flag::HALT_ALERT) {
            return;
        }
        let origin = self.origin();
        if self.is_at_declared() || origin.is_some_and(|origin| self.is_at_usual_stop(origin)) {
            if stopped_s >= STOP_S || origin.is_some_and(|origin| self.has_run_out(origin)) {
                self.end_trip(Ending::Arrived);
            }
            return;
        }
        let is_queueing = self.queue(origin.is_some());
        if stopped_s < STOP_S {
            return;
        }
        if (is_queueing || origin.is_some()) && self.is_at_public_place() {
            return self.end_trip(Ending::Arrived);
        }
        if is_queueing {
            return;
        }
        match origin.and_then(|origin| self.trips_passing(origin)) {
            Some(_) if self.fixes().is_empty() => {}
            Some(trips) => {
                // The model still hears of the stop, so that one that recurs becomes a place.
                self.finish_trail();
                self.raise_halt(stopped_s, trips);
            }
            None => self.end_trip(Ending::Parked),
        }
    }

    fn is_at_declared(&self) -> bool {
        let anchor = self.state.anchor();
        self.destination.is_some_and(|to| to.distance_m(anchor) <= f64::from(DELIVERY_M))
    }

    fn is_at_usual_stop(&self, origin: &'a Place) -> bool {
        let spot = line::spot(origin.zero, self.state.anchor());
        line::distance_m(spot, origin.centre) <= PLACE_M
            || self.is_at_usual_end(origin, spot)
            || self.is_at_return_start(origin)
    }

    fn is_at_public_place(&self) -> bool {
        // On its usual road, a vehicle passes other people's places without being at them.
        let is_passing = self.state.origin != 0 && !self.state.has(flag::ASTRAY);
        let anchor = self.state.anchor();
        self.scene.model.place_at(anchor, self.scene.now_ms).is_some_and(|(_, place)| {
            let off_m = line::distance_m(line::spot(place.zero, anchor), place.centre);
            place.arrivals >= PUBLIC_ARRIVALS
                && (!is_passing
                    || place.has_stays && (off_m <= MOVE_M || self.state.origin & 1 == 1))
        })
    }

    fn end_trip(&mut self, ending: Ending) {
        self.finish_trail();
        self.end_route_alert(ending);
        self.end_pace_alert(ending);
        if self.is_at_declared() {
            self.notes.push(Note::Delivered);
        }
        let missed_s = self.state.missed_s;
        self.state = State::parked_at(self.position());
        self.state.missed_s = missed_s;
    }

    fn origin(&self) -> Option<&'a Place> {
        if self.state.origin == 0 { None } else { self.scene.model.place(self.state.origin) }
    }

    /// Whether there is enough history, and regular enough, for an alert.
    fn is_scorable(&self, origin: &Place) -> bool {
        origin.regular || self.state.has(flag::REGULAR_PAIR)
    }

    /// Whether its origin is a stop along other trips' roads, as a bus's is.
    fn shares_roads(&self, origin: &Place) -> bool {
        self.state.origin & 1 == 1 || origin.is_on_the_way()
    }

    fn position(&self) -> Point {
        match self.seen {
            Some((_, point)) if self.state.missed_s == 0 => point,
            _ => self.state.anchor(),
        }
    }

    fn stretch(&self) -> Stretch {
        Stretch::new(self.state.anchor(), self.state.heading())
    }

    fn vote(&mut self, stretch: Stretch, votes: Votes) {
        self.report.lesson.votes.push((stretch, votes));
    }

    /// How long the trip has lasted.
    fn elapsed_s(&self) -> u32 {
        ((self.scene.now_ms / 1_000) as u32).wrapping_sub(self.state.departed_s)
    }

    /// The vehicle's sound fixes, which may run past the slice's end.
    fn fixes(&self) -> &[Fix] {
        let fetch = || self.seen.map_or_else(Vec::new, |(at, _)| self.scene.sound_fixes(at));
        self.fixes.get_or_init(fetch)
    }

    /// At least two fixes, or none. They run on past the slice's end.
    fn fixes_since_last_look(&self) -> &[Fix] {
        let (scene, fixes) = (self.scene, self.fixes());
        let since_ms = scene.now_ms - i64::from(scene.look_s) * 1_000;
        let first = fixes.partition_point(|fix| fix.time_ms < since_ms);
        fixes.len().checked_sub(2).map_or(&[], |latest| &fixes[first.min(latest)..])
    }

    fn fixes_so_far(&self) -> &[Fix] {
        let fixes = self.fixes();
        &fixes[..fixes.partition_point(|fix| fix.time_ms <= self.scene.now_ms)]
    }
}
