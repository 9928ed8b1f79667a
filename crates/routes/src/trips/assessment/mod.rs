//! A source's looks at one slice, made early and put right after the seal.
//!
//! A look depends on the vehicle's segment and, if it asked for it, on its view. Until the seal a
//! view only grows, so a look still stands if the segment and the length of that view are the same.
//! Whatever a look leaves behind carries its vehicle's hash, so that it can be taken back.
//!
//! No event depends on a trail. So trails grow only in the outcome: once, and after the alerts.

mod abide;
mod due;
mod outcome;

use convoy_core::prefetch::prefetch;
use convoy_core::{Slice, TripEvent, hash_prefix};

use self::due::{Due, Seen};
use super::state::{State, flag, note};
use super::{Batch, Fleet, Note, Trips, has_lapsed};
use crate::conditions::{Stretch, Votes};
use crate::knowledge::Knowledge;
use crate::lesson::{Census, Lesson, Report};
use crate::look::{Look, Needs, Scene, still_parked};
use crate::model::Stop;
use crate::quota::Reach;
use crate::trail::Journey;

/// What so many looks read is loaded together.
const PREFETCH_LOOKS: usize = 64;
/// And so many views that are read alone.
const PREFETCH_VIEWS: usize = 32;

/// The bits of [`Looked::marks`].
mod mark {
    /// It is not forgotten. It is present too, unless its trip is lost.
    pub const KEPT: u8 = 1;
    pub const PRESENT: u8 = 1 << 1;
    /// As the census counts it.
    pub const TRAVELLING: u8 = 1 << 2;
    pub const SCORABLE: u8 = 1 << 3;
    pub const HABITUAL: u8 = 1 << 4;
}

/// What a look made of a vehicle that the shard already had.
#[derive(Clone, Copy, Default)]
struct Looked {
    /// Where the change to its state begins among the assessment's, and how long it is.
    change_at: u32,
    change_bytes: u8,
    marks: u8,
}

impl Looked {
    fn has(self, mark: u8) -> bool {
        self.marks & mark != 0
    }
}

/// A vehicle to look at: its index in the batch, and where it is seen if it is due.
type Turn = (u32, Option<Seen>);

#[derive(Default)]
pub struct Assessment {
    slice: Slice,
    /// The keys of all the segments, and the vehicles due, both in key order.
    keys: Vec<u32>,
    due: Vec<Due>,
    /// Aligned with the batch's states.
    looked: Vec<Looked>,
    /// As [`State::write_change`] has them. A second look at a vehicle adds another.
    changes: Vec<u8>,
    newcomers: Vec<(u64, State)>,
    events: Vec<(u64, TripEvent)>,
    votes: Vec<(u64, (Stretch, Votes))>,
    journeys: Vec<Journey>,
    stops: Vec<(u64, Stop)>,
    /// By index in the batch.
    notes: Vec<(u32, Note)>,
    declared: u64,
    reach: Reach,
}

/// What one pass of looks shares.
struct Pass<'a> {
    trips: &'a Trips,
    batch: &'a Batch,
    fleet: &'a dyn Fleet,
    scene: Scene<'a>,
    report: Report,
    notes: Vec<Note>,
}

impl<'a> Pass<'a> {
    fn new(trips: &'a Trips, slice: Slice, fleet: &'a dyn Fleet, knowledge: &'a Knowledge) -> Self {
        let batch = &trips.batches[trips.batch_of(slice)];
        let scene = Scene::new(&trips.settings, slice, fleet, knowledge, batch);
        Self { trips, batch, fleet, scene, report: Report::default(), notes: Vec::new() }
    }
}

impl Trips {
    /// Looks at the vehicles due in a slice, given the knowledge from every slice before it. The
    /// slice may still be open, if [`Self::revise`] follows once it is sealed.
    pub fn assess(&self, slice: Slice, fleet: &impl Fleet, knowledge: &Knowledge) -> Assessment {
        if !self.settings.routes {
            return Assessment { slice, ..Assessment::default() };
        }
        let mut pass = Pass::new(self, slice, fleet, knowledge);
        let batch = pass.batch;
        let due = self.all_due(slice, fleet);
        let order = due::by_hash(&due);
        let mut assessment = Assessment {
            slice,
            keys: fleet.keys().to_vec(),
            due,
            looked: vec![Looked::default(); batch.states.len()],
            changes: Vec::with_capacity(3 * batch.states.len()),
            declared: batch.declared.len() as u64,
            reach: Reach::of(knowledge.settings()),
            ..Assessment::default()
        };
        let (mut order, mut newcomers) = (order.into_iter().peekable(), Vec::new());
        let turns = (0..).zip(batch.states.hashes()).map(|(index, &hash)| {
            while let Some(seen) = order.next_if(|it| it.hash < hash) {
                newcomers.push(seen.due);
            }
            (index, order.next_if(|it| it.hash == hash))
        });
        assessment.look_at(&mut pass, turns);
        newcomers.extend(order.map(|seen| seen.due));
        assessment.welcome(&pass, &newcomers);
        assessment
    }

    /// Makes an earlier assessment equal to a fresh one, by looking again only at the vehicles
    /// whose new fixes can matter.
    pub fn revise(&self, earlier: &mut Assessment, fleet: &impl Fleet, knowledge: &Knowledge) {
        if !self.settings.routes {
            return;
        }
        let mut stale = self.restock(earlier, fleet);
        if stale.is_empty() {
            return;
        }
        stale.sort_unstable();
        stale.dedup_by_key(|(hash, _)| *hash);
        let mut pass = Pass::new(self, earlier.slice, fleet, knowledge);
        let batch = pass.batch;
        earlier
            .take_back(batch, |hash| stale.binary_search_by_key(&hash, |(hash, _)| *hash).is_ok());
        let (mut turns, mut newcomers, mut from) = (Vec::new(), Vec::new(), 0);
        for (hash, due) in stale {
            let seen = due.map(|index| {
                let due = &mut earlier.due[index as usize];
                due.set_viewed(None);
                due.seen(index)
            });
            from = batch.states.first_from(from, hash);
            if batch.states.hashes().get(from) == Some(&hash) {
                turns.push((from as u32, seen));
            } else {
                newcomers.extend(due);
            }
        }
        earlier.look_at(&mut pass, turns.into_iter());
        earlier.welcome(&pass, &newcomers);
    }
}

impl Assessment {
    /// Drops what the looks at some vehicles have left behind, by their hashes.
    fn take_back(&mut self, batch: &Batch, is_void: impl Fn(u64) -> bool) {
        // Of two vehicles with one hash, the next look may be at the other, and only that may then grow the trail.
        let recorders = self.due.iter_mut().filter(|due| due.records().is_some());
        recorders.filter(|due| is_void(due.hash)).for_each(|due| due.set_records(None));
        self.newcomers.retain(|(hash, _)| !is_void(*hash));
        self.events.retain(|(hash, _)| !is_void(*hash));
        self.votes.retain(|(hash, _)| !is_void(*hash));
        self.stops.retain(|(hash, _)| !is_void(*hash));
        self.journeys.retain(|journey| !is_void(journey.vehicle));
        self.notes.retain(|(index, _)| !is_void(batch.states.hashes()[*index as usize]));
    }

    /// Notes what has been made of a vehicle, in place of what was before. `None` forgets it.
    #[inline]
    fn note(&mut self, index: u32, old: &State, new: Option<State>, marks: u8) {
        let change_at = self.changes.len();
        let mut looked = Looked { change_at: change_at as u32, marks, ..Looked::default() };
        if let Some(new) = new {
            if new != *old {
                old.write_change(&new, &mut self.changes);
            }
            looked.change_bytes = (self.changes.len() - change_at) as u8;
            looked.marks |= mark::KEPT;
            looked.marks |= if new.lost_since_ms().is_none() { mark::PRESENT } else { 0 };
        }
        self.looked[index as usize] = looked;
    }

    /// Takes in new vehicles, by their indices among those due.
    fn welcome(&mut self, pass: &Pass, newcomers: &[u32]) {
        for some in newcomers.chunks(PREFETCH_VIEWS) {
            let ats = Vec::from_iter(some.iter().map(|&index| self.due[index as usize].at));
            pass.fleet.expect_views(&ats);
            for &index in some {
                let due = &mut self.due[index as usize];
                let state = pass.scene.first_state(due.at as usize, due.end.point);
                let prefix = hash_prefix(pass.fleet.vehicle(due.at as usize));
                self.newcomers.push((due.hash, state.with_prefix(prefix)));
                due.set_viewed(pass.scene.take_viewed());
            }
        }
    }

    /// Looks at vehicles of the batch, which come in its order.
    fn look_at(&mut self, pass: &mut Pass, turns: impl Iterator<Item = Turn>) {
        let mut states = pass.batch.states.reader();
        let (mut alone, mut waiting, mut needs) = (Vec::new(), Vec::new(), Needs::default());
        for (index, seen) in turns {
            let old = states.read(index as usize);
            match seen.filter(|_| old.prefix != 0 && pass.scene.takes_short_cuts) {
                Some(seen) if let new @ Some(_) = still_parked(old, seen.end) => {
                    self.note(index, &old, new, 0);
                    continue;
                }
                Some(seen)
                    if pass.scene.is_alone(seen.hash, &old, seen.end)
                        && let Some(new) = pass.scene.drive_on(old, seen.end) =>
                {
                    if pass.scene.is_far_from_company(&old, &new, seen.end) {
                        self.note_alone(index, seen, &old, new);
                        continue;
                    }
                    alone.push((index, seen, old, new));
                }
                _ => waiting.push(((index, seen), old)),
            }
            if alone.len() == PREFETCH_LOOKS {
                self.seek_company(pass, &mut alone, &mut waiting);
            }
            if waiting.len() >= PREFETCH_LOOKS {
                self.look_in_full(pass, &mut waiting, &mut needs);
            }
        }
        self.seek_company(pass, &mut alone, &mut waiting);
        self.look_in_full(pass, &mut waiting, &mut needs);
    }

    #[inline]
    fn note_alone(&mut self, index: u32, seen: Seen, old: &State, new: State) {
        self.note(index, old, Some(new), mark::TRAVELLING);
        if old.has(flag::RECORDING) {
            self.due[seen.due as usize].set_records(Some(index));
        }
    }

    /// Notes the moves of the vehicles that stay alone, and leaves the others waiting for a whole look.
    fn seek_company(
        &mut self,
        pass: &Pass,
        alone: &mut Vec<(u32, Seen, State, State)>,
        waiting: &mut Vec<(Turn, State)>,
    ) {
        let moves = alone.iter().map(|(_, seen, old, new)| (old, new, seen.end));
        for (stays, (index, seen, old, new)) in
            pass.scene.stay_alone(moves).into_iter().zip(alone.drain(..))
        {
            if stays {
                self.note_alone(index, seen, &old, new);
            } else {
                waiting.push(((index, Some(seen)), old));
            }
        }
    }

    fn look_in_full(
        &mut self,
        pass: &mut Pass,
        waiting: &mut Vec<(Turn, State)>,
        needs: &mut Needs,
    ) {
        let seen = || waiting.iter().filter_map(|((_, seen), old)| Some((seen.as_ref()?, old)));
        seen().for_each(|(seen, _)| prefetch(&raw const self.due[seen.due as usize]));
        for (seen, old) in seen() {
            needs.add(&pass.scene, old, self.due[seen.due as usize].at, seen.end);
        }
        needs.load(&pass.scene);
        waiting.drain(..).for_each(|(turn, old)| self.look(pass, turn, old));
    }

    #[inline]
    fn look(&mut self, pass: &mut Pass, (index, seen): Turn, old: State) {
        let Pass { trips, batch, fleet, scene, report, notes } = pass;
        let hash = batch.states.hashes()[index as usize];
        let due = seen.map(|seen| &mut self.due[seen.due as usize]);
        let seen = due.as_ref().map(|due| (due.at as usize, due.end));
        let declared = batch.destination(hash);
        let to = declared.filter(|it| !has_lapsed(&trips.settings, it.from, self.slice));
        let prefix = match seen {
            Some((at, _)) if old.prefix == 0 => hash_prefix(fleet.vehicle(at)),
            _ => old.prefix,
        };
        let new = Look::new(scene, hash, old, seen, to.map(|it| it.to), report, notes).run();
        let new = new.map(|state| state.with_prefix(prefix));
        let viewed = scene.take_viewed();
        let counted = std::mem::take(&mut report.lesson.census);
        let records = std::mem::take(&mut report.records)
            && new.is_some_and(|state| state.has(flag::RECORDING));
        if let Some(due) = due {
            due.set_viewed(viewed);
            due.set_records(records.then_some(index));
        }
        let is_habitual = counted.scorable > 0 && new.is_some_and(|state| state.is(note::HABITUAL));
        let marks = [
            (counted.travelling > 0, mark::TRAVELLING),
            (counted.scorable > 0, mark::SCORABLE),
            (is_habitual, mark::HABITUAL),
        ];
        self.note(index, &old, new, marks.iter().map(|&(is, mark)| u8::from(is) * mark).sum());
        if notes.len() + report.events.len() + report.lesson.votes.len() + report.stops.len() > 0 {
            self.notes.extend(notes.drain(..).map(|note| (index, note)));
            self.events.extend(report.events.drain(..).map(|event| (hash, event)));
            self.votes.extend(report.lesson.votes.drain(..).map(|vote| (hash, vote)));
            self.stops.extend(report.stops.drain(..).map(|stop| (hash, stop)));
            // A journey always comes with a note that its trail has ended.
            self.journeys.append(&mut report.lesson.journeys);
        }
    }

    /// The shard's part for [`merge_events`](crate::merge_events).
    pub fn events(&self) -> Vec<TripEvent> {
        let mut events = self.events.clone();
        events.sort_by_key(|(hash, _)| *hash);
        events.into_iter().map(|(_, event)| event).collect()
    }

    /// The shard's part for [`Lesson::merge`].
    pub fn lesson(&self) -> Lesson {
        let votes = self.votes.iter().map(|(_, vote)| *vote).collect();
        let mut lesson = Lesson { votes, journeys: self.journeys.clone(), ..Lesson::default() };
        let count = |mark| self.looked.iter().filter(|it| it.has(mark)).count() as u64;
        lesson.census = Census {
            vehicles: count(mark::PRESENT) + self.newcomers.len() as u64,
            travelling: count(mark::TRAVELLING),
            scorable: count(mark::SCORABLE),
            declared: self.declared,
        };
        lesson.annex.habitual_looks = count(mark::HABITUAL);
        lesson.annex.lost = count(mark::KEPT) - count(mark::PRESENT);
        lesson.annex.stops = self.stops.clone();
        lesson.annex.reach = self.reach;
        lesson.settle();
        lesson
    }
}
