//! One look at one vehicle: has it left, moved on, stopped or gone silent?
//!
//! The usual look needs only the segment's end, and the one flow that the vehicle follows. That
//! position may be reckoned past a corner, so before anything is recorded or raised, the look
//! fetches the vehicle's real fixes. `tracker` judges those, `route` the way and `pace`
//! the time, `silence` a long gap and `stranded` a halt with no end, and `alert` speaks.

mod ahead;
mod alert;
mod alone;
mod closure;
mod company;
mod members;
mod pace;
mod route;
mod silence;
mod stranded;
mod tracker;

use std::cell::{Cell, OnceCell};

use convoy_core::{Fix, Millis, Point, Settings, Slice};
use convoy_detect::{Edition, track};

pub(crate) use self::ahead::Needs;
use self::alert::Ending;
pub(crate) use self::alert::UNOBSERVED;
pub(crate) use self::company::log2;
pub use self::silence::LOST_MS_MAX;
pub(crate) use self::tracker::{Sighting, still_parked};
use crate::conditions::{Conditions, Stretch, Trouble, Votes, tide};
use crate::knowledge::{Knowledge, round_slices};
use crate::lesson::Report;
use crate::model::{HABIT_TRIPS, Model, Stop, heading, headings, kind};
use crate::plane;
use crate::quota::Quota;
use crate::trail::{Ends, Journey, Mark, Steps, Tip, Trail};
use crate::trips::state::{State, flag, note};
use crate::trips::{Batch, Episodes, Fleet, Note};

/// A parked vehicle has left once it is this far away. Parked trackers drift.
const DEPARTURE_M: f32 = 200.0;
/// A travelling vehicle is still until it is this far from its anchor.
const MOVE_M: f32 = 100.0;
/// A stop this long is more than a traffic light.
pub(crate) const PAUSE_S: u16 = 60;
/// A stop this long ends a trip, or is a halt.
const STOP_S: u16 = 240;
/// Even a halt or a queue ends the trip after this long.
const HALT_S_MAX: u16 = 3_600;
const SILENCE_S: u16 = 300;
/// A look reads one fix for each such span.
const FIX_MS_MIN: Millis = 500;
/// What standing adds to the surprise, since vehicles have far fewer stops than turns to choose from.
const HALT_BITS: f32 = 1.5;
/// Until so many trips have left an origin, those from there are taught in pieces of about this length.
/// A bus may not end its trip for hours, but only a whole trip ties its origin to its destination.
const FAMILIAR_TRIPS: u32 = 12;
const PIECE_S: u64 = 1_200;
/// A stop this near a declared destination, or the origin, is at it.
pub(crate) const DELIVERY_M: f64 = 400.0;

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
    /// Among the vehicles from an origin without habits, and among the others.
    novelty_bits: [f32; 2],
    waits_for_ends: bool,
    pub takes_short_cuts: bool,
    has_outage: bool,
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
        let round = slice.div_euclid(round_slices(settings));
        Self {
            settings,
            slice,
            now_ms: settings.end_of(slice),
            round,
            look_s: (round_slices(settings) * settings.slice_ms / 1_000) as u16,
            fleet,
            model: knowledge.model(),
            conditions: &knowledge.conditions,
            sample_looks: tide::sample_looks(knowledge.census().travelling),
            quota: Quota::new(
                knowledge.settings(),
                knowledge.census(),
                knowledge.lost_trips(),
                slice,
            ),
            novelty_bits: knowledge.novelty_bits(),
            waits_for_ends: knowledge.waits_for_ends,
            takes_short_cuts: !knowledge.looks_in_full,
            has_outage: knowledge.conditions.has_outage(knowledge.census().travelling, round),
            batch,
            viewed: Cell::new(None),
        }
    }

    /// Not yet in a slice of cluster version 4, which may have been published before an upgrade.
    fn times_between_fixes(&self) -> bool {
        self.fleet.edition() >= Edition::Fifth
    }

    /// How far from its anchor a vehicle can be.
    #[inline]
    fn reach_m(&self, state: &State) -> f32 {
        let unseen_s = state.still_s.saturating_add(state.missed_s) as f32;
        1_000.0 + self.settings.speed_mps_max as f32 * (unseen_s + f32::from(self.look_s))
    }

    fn is_turn_for_a_piece(&self, hash: u64) -> bool {
        let turn = (hash >> 32).wrapping_add(self.round as u64);
        turn.is_multiple_of(PIECE_S / u64::from(self.look_s))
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
    pub fn steps(&self, tip: Tip, at: usize) -> Option<Steps> {
        let fixes = self.sound_fixes(at);
        let so_far = fixes.partition_point(|fix| fix.time_ms <= self.now_ms);
        tip.steps_through(&fixes[..so_far])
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
    /// Whether its segment ends more than a few seconds from a fix.
    is_vague: bool,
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
    /// And that time in full.
    whole_s: u16,
    /// The stretches that it started and ended on.
    stretches: [Stretch; 2],
    /// The headings of the move before, and of this one.
    headings: [u8; 2],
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
            state: state.upgraded(scene.model),
            seen,
            is_doubted: false,
            is_vague: sighted.is_some_and(|(_, sighting)| sighting.is_vague),
            destination,
            fixes,
            episodes: None,
            report,
            notes,
        };
        if state.lost_since_ms().is_none() {
            look.seen = sighted.and_then(|(at, sighting)| look.believe(at, sighting));
        }
        look.is_doubted = sighted.is_some() && look.seen.is_none();
        look
    }

    /// Returns the vehicle's new state, or `None` to forget it.
    pub fn run(mut self) -> Option<State> {
        self.end_unobserved();
        let state = match self.state.lost_since_ms() {
            Some(seen_ms) => self.seek(seen_ms),
            None => self.track(),
        };
        self.notes.extend(self.episodes.map(Note::Episodes));
        state.map(State::without_idle_fork)
    }

    fn track(&mut self) -> Option<State> {
        let reach_m = self.scene.reach_m(&self.state);
        let anchor = self.state.anchor();
        let offset = self.seen.map(|(_, point)| (point, plane::spot(anchor, point)));
        match offset.map(|(to, offset)| (to, offset, plane::length_m(offset))) {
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
        let mut lost = None;
        if self.state.has(flag::TRAVELLING) {
            if is_silent {
                lost = self.lose_trip();
                self.note_stranding();
                self.end_trip(Ending::Silent);
            } else {
                self.foretell_silence();
                let is_scorable = self.has_company() && self.state.is(note::SCORABLE);
                self.report.lesson.census.travelling += 1;
                self.report.lesson.census.scorable += u64::from(is_scorable);
            }
        }
        if is_silent { lost } else { Some(self.state) }
    }

    fn observe(&mut self, to: Point, offset: plane::Spot, length_m: f32) {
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
            return self.stand(self.state.still_s);
        }
        if self.state.has(flag::HALT_ALERT) {
            self.tell_of_halt();
        }
        let still_s = std::mem::take(&mut self.state.still_s);
        let (from, left) = (self.state.anchor(), self.stretch());
        let headings = [self.state.headings(), headings(offset)];
        self.state.set_anchor(to);
        self.state.set_headings(heading(offset), headings[1]);
        let span_s = still_s.min(pace::STILL_S_MAX) + missed_s + self.scene.look_s;
        let whole_s = still_s.saturating_add(missed_s + self.scene.look_s);
        let step = Move {
            from,
            to,
            length_m,
            span_s,
            whole_s,
            stretches: [left, self.stretch()],
            headings,
        };
        if self.state.has(flag::HALT_ALERT) {
            self.end_pace_alert(Ending::Moving);
        }
        if self.state.has(flag::SCORED) {
            // It may have stood at a usual stop while it was out of sight.
            let was_hidden = missed_s > PAUSE_S;
            let usual = self.follow(&step, was_hidden);
            let (step, usual) = if still_s == 0 { self.timed(step, usual) } else { (step, usual) };
            self.keep_pace(&step, usual.filter(|_| !was_hidden));
        }
        self.teach_piece();
    }

    /// Hands in the trail so far, now and then, and starts the next piece at its end.
    fn teach_piece(&mut self) {
        if self.state.has(flag::PIECEWISE)
            && self.scene.is_turn_for_a_piece(self.hash)
            && self.state.has(flag::RECORDING)
            && let Some(trail) = self.scene.batch.trails.find(self.hash)
            && let (first, last) = (trail.first(), trail.tip().last)
            && (last.time_ms - first.time_ms) as u64 >= PIECE_S * 750
        {
            self.finish_trail();
            self.notes.push(Note::TrailStarted(Trail::new(last)));
            self.state.set(flag::RECORDING, true);
            self.report.records = false;
        }
    }

    fn depart(&mut self, moved_m: f32) {
        let (scene, anchor) = (self.scene, self.state.anchor());
        let has_rested = self.state.has(flag::RESTED);
        self.state.flags = flag::TRAVELLING | self.state.flags & (flag::JITTERS | flag::PINS);
        self.state.streak = 0;
        self.state.set_out(anchor);
        if self.has_leapt(moved_m) {
            return;
        }
        self.state.set(flag::SCORED, true);
        let has_habits = scene.model.has_habits(anchor);
        self.state.note(note::HABITUAL, has_habits);
        self.state.note(note::UNDER_WAY, self.state.is(note::UNDER_WAY) && !has_rested);
        self.start_trail(anchor, has_rested);
    }

    /// Records its way from a point on, if the quota allows.
    fn start_trail(&mut self, anchor: Point, has_rested: bool) {
        let scene = self.scene;
        let left_ms = scene.now_ms - i64::from(scene.look_s) * 1_000;
        if !self.is_guarded() && !scene.quota.records(self.hash, anchor, scene.model, has_rested) {
            return;
        }
        let is_familiar = scene.model.starts(anchor).1 >= FAMILIAR_TRIPS;
        self.state.set(flag::PIECEWISE, !is_familiar && !scene.waits_for_ends);
        let fixes = self.fixes_so_far();
        let at_anchor = fixes.iter().rfind(|fix| fix.point.distance_m(anchor) < f64::from(MOVE_M));
        let before_any = fixes.first().map_or(left_ms, |fix| left_ms.min(fix.time_ms - 1_000));
        let time_ms = at_anchor.map_or(before_any, |fix| fix.time_ms);
        let mut trail = Trail::new(Mark { time_ms, point: anchor });
        if let Some(steps) = trail.tip().steps_through(fixes) {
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

    /// Teaches that it has called where it is, if it has been seen to stand.
    fn note_call(&mut self) {
        if self.state.has(flag::RECORDING) && self.state.still_s >= PAUSE_S {
            let (origin, place) = (self.state.origin(), self.state.anchor());
            let mps = self.scene.batch.trails.of(self.hash).unpack().mps();
            self.report.stops.push(Stop::Call { origin, place, mps });
        }
    }

    /// Hands in the trail, if there is one.
    fn finish_trail(&mut self) {
        if self.state.has(flag::RECORDING) {
            let trail = self.scene.batch.trails.of(self.hash).unpack();
            let held_up = self.state.has(flag::HELD_UP);
            let is_resumed = trail.first.point != self.state.origin();
            let ends = Ends::new(is_resumed, self.state.still_s >= PAUSE_S)
                .with_report(self.state.is(note::REPORTED))
                .with_guard(self.is_guarded());
            self.state.note(
                note::REPORTED,
                self.state.is(note::REPORTED) && self.state.has(flag::ROUTE_ALERT),
            );
            self.report.lesson.journeys.push(Journey { vehicle: self.hash, trail, held_up, ends });
            self.drop_trail();
        }
    }

    /// Deals with a vehicle that has been at its anchor for a while.
    fn stand(&mut self, stopped_s: u16) {
        if stopped_s < PAUSE_S {
            return;
        }
        if stopped_s >= HALT_S_MAX {
            self.note_stranding();
            return self.end_trip(Ending::Parked);
        }
        if self.state.has(flag::HALT_ALERT) {
            return;
        }
        let (model, anchor) = (self.scene.model, self.state.anchor());
        let ends_here = |(flow, _)| model.find(flow, HABIT_TRIPS, anchor, 1 << kind::STAY);
        if self.state.guide().is_some_and(ends_here) && !self.is_among_stranded(anchor) {
            return self.end_trip(Ending::Arrived);
        }
        if self.is_near_declared() || anchor.distance_m(self.state.origin()) <= DELIVERY_M {
            if stopped_s >= STOP_S {
                self.end_trip(Ending::Arrived);
            }
            return;
        }
        if stopped_s < STOP_S {
            // So far it only matters whether the vehicle counts as queueing.
            let may_queue = self.has_company()
                || self.scene.conditions.get(self.stretch(), self.scene.now_ms).is_some();
            if may_queue && !(self.state.has(flag::SCORED) && self.is_at_usual_stop()) {
                self.queue(self.has_company());
            }
            return;
        }
        let verdict =
            if self.state.has(flag::SCORED) { self.judge_stop() } else { Default::default() };
        if !verdict.is_usual() && self.queue(self.has_company()) {
            return;
        }
        let is_news = self.is_news(verdict, HALT_BITS + self.retreat_bits());
        // Only an open alert's end says how its trip ended.
        let may_tell = is_news || self.state.has(flag::ROUTE_ALERT | flag::PACE_ALERT);
        // Some trackers die on any busy road, so as many must have fallen silent as have driven on.
        if may_tell && model.silences_trackers(anchor, DEPARTURE_M.into(), verdict.trips) {
            self.end_trip(Ending::Arrived);
        } else if !is_news {
            self.end_trip(if verdict.is_known { Ending::Arrived } else { Ending::Parked });
        } else if !self.fixes().is_empty() {
            if self.state.excused != 0 {
                // Its way round was no diversion after all.
                self.state.note(note::REPORTED, true);
            }
            self.raise_halt(stopped_s, verdict);
            // It may have stopped nearly a move from its anchor, and noise would then do the rest.
            let fixes = self.fixes();
            self.state.set_anchor(fixes[fixes.len() / 2].point);
        }
    }

    /// Lets a reported halt excuse others, now that it is over. Until then, whoever stands with the vehicle
    /// may share its fate. The model hears of it, so that one that recurs becomes usual.
    fn tell_of_halt(&mut self) {
        if self.state.streak == 0 {
            // It may be a jam, so it is no call. Once such stops are usual, they end trips and teach one.
            self.finish_trail();
            self.vote_report(self.stretch(), Trouble::Standing);
        } else {
            // Away from its company's roads, it is no sign of a jam, and is learned with the trip.
            self.note_call();
        }
    }

    fn is_guarded(&self) -> bool {
        self.scene.batch.is_guarded(self.scene.settings, self.hash, self.scene.slice)
    }

    fn is_near_declared(&self) -> bool {
        self.destination.is_some_and(|to| to.distance_m(self.state.anchor()) <= DELIVERY_M)
    }

    fn end_trip(&mut self, ending: Ending) {
        self.note_call();
        self.finish_trail();
        self.end_route_alert(ending);
        self.end_pace_alert(ending);
        if self.is_near_declared() {
            self.notes.push(Note::Delivered);
        }
        let missed_s = self.state.missed_s;
        self.state = State::parked_at(self.position());
        self.state.missed_s = missed_s;
    }

    /// Whether earlier trips have come its way, so that leaving them could be noticed.
    fn has_company(&self) -> bool {
        self.state.guide().is_some() || self.state.streak > 0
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

    /// Lets others in the same trouble on a stretch know that it has been reported.
    fn vote_report(&mut self, stretch: Stretch, trouble: Trouble) {
        self.vote(stretch, Votes::of_report(trouble));
    }

    /// Whether vehicles that share a trouble on a stretch may excuse each other.
    fn is_old_news(&self, stretch: Stretch, trouble: Trouble) -> bool {
        self.scene.conditions.is_old_news(stretch, trouble, self.scene.now_ms)
    }

    /// The vehicle's sound fixes, which may run past the slice's end.
    fn fixes(&self) -> &[Fix] {
        let fetch = || self.seen.map_or_else(Vec::new, |(at, _)| self.scene.sound_fixes(at));
        self.fixes.get_or_init(fetch)
    }

    fn fixes_so_far(&self) -> &[Fix] {
        let fixes = self.fixes();
        &fixes[..fixes.partition_point(|fix| fix.time_ms <= self.scene.now_ms)]
    }
}
