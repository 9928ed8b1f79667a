//! A source's looks at one slice, made early and put right after the seal.
//!
//! A look depends on the vehicle's segment and, if it asked for it, on its view. Until the seal a
//! view only grows, so a look still stands if the segment and the length of that view are the same.
//! Whatever a look leaves behind carries its vehicle's hash, so that it can be taken back.
//!
//! No event depends on a trail. So trails grow only in the outcome: once, and after the alerts.

mod abide;
mod outcome;

use convoy_core::prefetch::load_together;
use convoy_core::{Slice, TripEvent, hash_prefix};
use smallvec::SmallVec;

use super::state::{State, flag, note};
use super::{Batch, Fleet, Note, Trips, deal, has_lapsed};
use crate::conditions::{Stretch, Votes};
use crate::knowledge::Knowledge;
use crate::lesson::{Census, Lesson, Report};
use crate::look::{Look, Needs, Scene, Sighting, still_parked};
use crate::model::Stop;
use crate::quota::Reach;
use crate::trail::Journey;

/// What so many looks read is loaded together.
const PREFETCH_LOOKS: usize = 64;
/// And so many views that are read alone.
const PREFETCH_VIEWS: usize = 32;

/// A vehicle of the slice's batch that has a segment.
#[derive(Clone, Copy)]
struct Due {
    hash: u64,
    /// The index of its segment.
    at: u32,
    /// All that a look reads of that segment.
    end: Sighting,
    /// How many fixes its view had, if the look asked.
    viewed: Option<u32>,
    /// The index of its state, if its trail is to grow.
    records: Option<u32>,
}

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

/// A vehicle to look at: its index in the batch, and among those due if it is.
type Turn = (u32, Option<u32>);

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
        let mut due = Vec::with_capacity(fleet.keys().len() / self.batches.len() * 17 / 16);
        due.extend((0..fleet.keys().len()).filter_map(|at| self.due(slice, fleet, at)));
        let mut order = Vec::from_iter(due.iter().zip(0u32..).map(|(due, at)| (due.hash, at)));
        order.sort_unstable_by_key(|(hash, _)| *hash);
        order.dedup_by_key(|(hash, _)| *hash);

        let mut assessment = Assessment {
            slice,
            keys: fleet.keys().to_vec(),
            due,
            looked: vec![Looked::default(); batch.states.len()],
            changes: Vec::with_capacity(8 * batch.states.len()),
            declared: batch.declared.len() as u64,
            reach: Reach::of(knowledge.settings()),
            ..Assessment::default()
        };
        let (mut order, mut newcomers) = (order.into_iter().peekable(), Vec::new());
        let turns = (0..).zip(batch.states.hashes()).map(|(index, &hash)| {
            while let Some((_, due)) = order.next_if(|(of, _)| *of < hash) {
                newcomers.push(due);
            }
            (index, order.next_if(|(of, _)| *of == hash).map(|(_, due)| due))
        });
        assessment.look_at(&mut pass, turns);
        newcomers.extend(order.map(|(_, due)| due));
        assessment.welcome(&pass, &newcomers);
        assessment
    }

    #[inline]
    fn due(&self, slice: Slice, fleet: &impl Fleet, at: usize) -> Option<Due> {
        let (hash, batch) = deal(fleet.vehicle(at), self.batches.len());
        let due =
            || Due { hash, at: at as u32, end: end_of(fleet, at), viewed: None, records: None };
        (batch == self.batch_of(slice)).then(due)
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
        let mut newcomers = Vec::new();
        let turns = stale.iter().filter_map(|&(hash, due)| {
            let index = batch.states.find(hash);
            newcomers.extend(due.filter(|_| index.is_none()));
            Some((index? as u32, due))
        });
        earlier.look_at(&mut pass, turns);
        earlier.welcome(&pass, &newcomers);
    }

    /// Brings the lists of keys and of vehicles due up to date. Returns the vehicles whose looks no
    /// longer stand, each with its index among those due, if it still is.
    fn restock(&self, earlier: &mut Assessment, fleet: &impl Fleet) -> Vec<(u64, Option<u32>)> {
        let mut stale = Vec::new();
        if earlier.keys != fleet.keys() {
            self.match_keys(earlier, fleet, &mut stale);
        }
        let mut viewers = Vec::new();
        for (index, due) in (0..).zip(&mut earlier.due) {
            let end = end_of(fleet, due.at as usize);
            if std::mem::replace(&mut due.end, end) != end {
                stale.push((due.hash, Some(index)));
            } else if due.viewed.is_some() {
                viewers.push(index);
            }
        }
        for some in viewers.chunks(PREFETCH_VIEWS) {
            let due = |index: &u32| earlier.due[*index as usize];
            fleet.expect_views(&Vec::from_iter(some.iter().map(|index| due(index).at)));
            let has_grown = |index: &&u32| {
                due(index).viewed != Some(fleet.view_len(due(index).at as usize) as u32)
            };
            stale.extend(some.iter().filter(has_grown).map(|it| (due(it).hash, Some(*it))));
        }
        stale
    }

    /// Takes in the vehicles that have gained a segment, and drops those that have lost theirs.
    fn match_keys(
        &self,
        earlier: &mut Assessment,
        fleet: &impl Fleet,
        stale: &mut Vec<(u64, Option<u32>)>,
    ) {
        let mut due = Vec::with_capacity(earlier.due.len() + 64);
        let (keys, mut known) = (fleet.keys(), &earlier.keys[..]);
        let (mut before, mut at) = (earlier.due.iter().peekable(), 0);
        while at < keys.len() {
            known = &known[known.iter().take_while(|&&key| key < keys[at]).count()..];
            let same = keys[at..].iter().zip(known).take_while(|(a, b)| a == b).count();
            if same == 0 {
                let fresh = self.due(earlier.slice, fleet, at);
                stale.extend(fresh.map(|fresh| (fresh.hash, Some(due.len() as u32))));
                due.extend(fresh);
                at += 1;
                continue;
            }
            // In a run of the same keys, every index has moved alike.
            let run_start = earlier.keys.len() - known.len();
            while let Some(old) = before.next_if(|old| (old.at as usize) < run_start + same) {
                match (old.at as usize).checked_sub(run_start) {
                    Some(offset) => due.push(Due { at: (at + offset) as u32, ..*old }),
                    None => stale.push((old.hash, None)),
                }
            }
            (at, known) = (at + same, &known[same..]);
        }
        stale.extend(before.map(|old| (old.hash, None)));
        earlier.due = due;
        keys.clone_into(&mut earlier.keys);
    }
}

#[inline]
fn end_of(fleet: &impl Fleet, at: usize) -> Sighting {
    Sighting::of(&fleet.segments()[at], fleet.is_straggler(at))
}

impl Assessment {
    /// Drops what the looks at some vehicles have left behind, by their hashes.
    fn take_back(&mut self, batch: &Batch, is_void: impl Fn(u64) -> bool) {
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
                due.viewed = pass.scene.take_viewed();
            }
        }
    }

    /// Looks at vehicles of the batch, which come in its order.
    fn look_at(&mut self, pass: &mut Pass, mut turns: impl Iterator<Item = Turn>) {
        let (mut states, mut needs) = (pass.batch.states.reader(), Needs::default());
        let (mut some, mut waiting) = (Vec::new(), Vec::new());
        loop {
            some.extend(turns.by_ref().take(PREFETCH_LOOKS));
            if some.is_empty() {
                return;
            }
            let dues = some.iter().filter_map(|(_, due)| Some(&self.due[(*due)? as usize].at));
            load_together(&SmallVec::<[_; PREFETCH_LOOKS]>::from_iter(dues));
            for turn @ (index, due) in some.drain(..) {
                let old = states.read(index as usize);
                if let Some(due) = due.map(|due| &mut self.due[due as usize]) {
                    if let new @ Some(_) = still_parked(old, due.end).filter(|it| it.prefix != 0) {
                        (due.viewed, due.records) = (None, None);
                        self.note(index, &old, new, 0);
                        continue;
                    }
                    needs.add(&pass.scene, &old, due.at, due.end);
                }
                waiting.push((turn, old));
            }
            needs.load(&pass.scene);
            waiting.drain(..).for_each(|(turn, old)| self.look(pass, turn, old));
        }
    }

    #[inline]
    fn look(&mut self, pass: &mut Pass, (index, due): Turn, old: State) {
        let Pass { trips, batch, fleet, scene, report, notes } = pass;
        let hash = batch.states.hashes()[index as usize];
        let due = due.map(|due| &mut self.due[due as usize]);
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
            (due.viewed, due.records) = (viewed, records.then_some(index));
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
