//! A source's looks at one slice, made early and put right after the seal.
//!
//! A look depends on the vehicle's segment and, if it asked for it, on its view. Until the seal a
//! view only grows, so a look still stands if the segment and the length of that view are the same.
//! Whatever a look leaves behind carries its vehicle's hash, so that it can be taken back.
//!
//! No event depends on a trail. So trails grow only in the outcome: once, and after the alerts.

mod abide;
mod brief;

use bytemuck::Zeroable;
use convoy_core::prefetch::prefetch_slice;
use convoy_core::{Slice, TripEvent, hash_prefix};

use super::state::{State, flag, note, write_number};
use super::{Batch, Declared, Entry, Fleet, Note, Outcome, Trips, deal, has_lapsed};
use crate::conditions::{Stretch, Votes};
use crate::format;
use crate::knowledge::Knowledge;
use crate::lesson::{Census, Lesson, Report};
use crate::look::{Look, Scene, Sighting};
use crate::model::Stop;
use crate::quota::Reach;
use crate::trail::Journey;

/// So many vehicles' routes are loaded together.
const PREFETCH_STATES: usize = 64;
/// And so many recorders' views.
const PREFETCH_VIEWS: usize = 32;

/// A vehicle of the slice's batch that has a segment.
#[derive(Clone, Copy)]
struct Due {
    hash: u64,
    key: u32,
    /// The index of its segment.
    at: u32,
    /// All that a look reads of that segment.
    end: Sighting,
    /// How many fixes its view had, if the look asked.
    viewed: Option<u32>,
    /// The index of its state, if its trail is to grow.
    records: Option<u32>,
}

/// What a look made of a vehicle that the shard already had.
#[derive(Clone, Copy, Default)]
struct Looked {
    /// `None` if it is to be forgotten.
    state: Option<State>,
    travelling: bool,
    scorable: bool,
    habitual: bool,
}

#[derive(Default)]
pub struct Assessment {
    slice: Slice,
    /// The keys of all the segments, and the vehicles due, both in key order.
    keys: Vec<u32>,
    due: Vec<Due>,
    /// Aligned with the batch's states.
    looked: Vec<Looked>,
    newcomers: Vec<(u64, State)>,
    events: Vec<(u64, TripEvent)>,
    votes: Vec<(u64, (Stretch, Votes))>,
    journeys: Vec<Journey>,
    stops: Vec<(u64, Stop)>,
    /// By index in the batch.
    notes: Vec<(u32, Note)>,
    /// Its count of vehicles leaves out the newcomers.
    census: Census,
    habitual_looks: u64,
    lost: u64,
    reach: Reach,
    /// Whether it began as another copy's brief, and so can give only the events.
    is_brief: bool,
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
        let mut due = Vec::with_capacity(fleet.keys().len() / self.batches.len() * 9 / 8);
        due.extend((0..fleet.keys().len()).filter_map(|at| self.due(slice, fleet, at)));
        let mut order: Vec<_> = due.iter().zip(0u32..).map(|(due, at)| (due.hash, at)).collect();
        order.sort_unstable_by_key(|(hash, _)| *hash);
        order.dedup_by_key(|(hash, _)| *hash);

        let mut assessment = Assessment {
            slice,
            keys: fleet.keys().to_vec(),
            looked: vec![Looked::default(); batch.states.len()],
            census: Census { declared: batch.declared.len() as u64, ..Census::default() },
            reach: Reach::of(&self.settings),
            ..Assessment::default()
        };
        let (mut order, mut declared) =
            (order.iter().copied().peekable(), batch.declared.iter().peekable());
        for (index, &Entry(hash, _)) in batch.states.iter().enumerate() {
            if index.is_multiple_of(PREFETCH_STATES) {
                let next = order.clone().take(PREFETCH_STATES);
                next.clone().for_each(|(_, at)| prefetch_slice(&due[at as usize..][..1]));
                let moving = next.map(|(_, at)| due[at as usize].end).filter(|end| !end.is_short);
                knowledge.model().prefetch(moving.map(|end| end.point));
            }
            while let Some((_, at)) = order.next_if(|(of, _)| *of < hash) {
                assessment.welcome(&pass, &mut due[at as usize]);
            }
            let keys = super::destinations::keys(hash);
            while declared.next_if(|(of, _)| *of < keys.start()).is_some() {}
            let seen = order.next_if(|(of, _)| *of == hash).map(|(_, at)| &mut due[at as usize]);
            let declared =
                declared.next_if(|(of, _)| keys.contains(of)).map(|(_, declared)| declared);
            assessment.look(&mut pass, index, seen, declared);
        }
        order.for_each(|(_, at)| assessment.welcome(&pass, &mut due[at as usize]));
        assessment.due = due;
        assessment
    }

    #[inline]
    fn due(&self, slice: Slice, fleet: &impl Fleet, at: usize) -> Option<Due> {
        let (hash, batch) = deal(fleet.vehicle(at), self.batches.len());
        let (key, end) = (fleet.keys()[at], end_of(fleet, at));
        (batch == self.batch_of(slice)).then_some(Due {
            hash,
            key,
            at: at as u32,
            end,
            viewed: None,
            records: None,
        })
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
        let (batch, mut due) = (pass.batch, std::mem::take(&mut earlier.due));
        earlier
            .take_back(batch, |hash| stale.binary_search_by_key(&hash, |(hash, _)| *hash).is_ok());
        for &(hash, at) in &stale {
            let seen = at.map(|at| &mut due[at]);
            match (batch.states.binary_search_by_key(&hash, |entry| entry.0), seen) {
                (Ok(index), seen) => earlier.look(&mut pass, index, seen, batch.destination(hash)),
                (Err(_), Some(seen)) => earlier.welcome(&pass, seen),
                (Err(_), None) => {}
            }
        }
        earlier.due = due;
    }

    /// Brings the lists of keys and of vehicles due up to date. Returns the vehicles whose looks no
    /// longer stand, each with its index among those due, if it still is.
    fn restock(&self, earlier: &mut Assessment, fleet: &impl Fleet) -> Vec<(u64, Option<usize>)> {
        let (mut stale, mut due) = (Vec::new(), Vec::with_capacity(earlier.due.len() + 64));
        let (keys, mut known) = (fleet.keys(), &earlier.keys[..]);
        let (mut before, mut at) = (earlier.due.iter().peekable(), 0);
        while at < keys.len() {
            known = &known[known.iter().take_while(|&&key| key < keys[at]).count()..];
            let same = keys[at..].iter().zip(known).take_while(|(a, b)| a == b).count();
            if same == 0 {
                let fresh = self.due(earlier.slice, fleet, at);
                stale.extend(fresh.map(|fresh| (fresh.hash, Some(due.len()))));
                due.extend(fresh);
                at += 1;
                continue;
            }
            // In a run of the same keys, every index has moved alike.
            let run_start = earlier.keys.len() - known.len();
            while let Some(old) = before.next_if(|old| old.key <= keys[at + same - 1]) {
                let Some(offset) = (old.at as usize).checked_sub(run_start) else {
                    stale.push((old.hash, None));
                    continue;
                };
                let (now, end) = (at + offset, end_of(fleet, at + offset));
                if end != old.end || old.viewed.is_some_and(|n| n as usize != fleet.view(now).len())
                {
                    stale.push((old.hash, Some(due.len())));
                }
                due.push(Due { at: now as u32, end, ..*old });
            }
            (at, known) = (at + same, &known[same..]);
        }
        stale.extend(before.map(|old| (old.hash, None)));
        earlier.due = due;
        keys.clone_into(&mut earlier.keys);
        stale
    }

    /// The bytes for [`Self::advance`] on every copy, from an assessment of the sealed slice.
    pub fn outcome(
        &self,
        assessment: &Assessment,
        fleet: &impl Fleet,
        knowledge: &Knowledge,
    ) -> Vec<u8> {
        assert!(!assessment.is_brief, "a brief has no outcome");
        let Pass { batch: Batch { states, trails, .. }, scene, .. } =
            Pass::new(self, assessment.slice, fleet, knowledge);
        let (mut looked, mut notes) = (assessment.looked.clone(), assessment.notes.clone());
        let recorder =
            |due: &Due| due.records.map(|index| (due.at as usize, index, &trails[&due.hash]));
        let recorders: Vec<_> = assessment.due.iter().filter_map(recorder).collect();
        for (done, &(at, index, trail)) in recorders.iter().enumerate() {
            if done.is_multiple_of(PREFETCH_VIEWS) {
                let next = recorders[done..].iter().take(PREFETCH_VIEWS);
                next.clone().for_each(|(_, _, trail)| prefetch_slice(std::slice::from_ref(*trail)));
                fleet.expect_views(next.map(|(at, ..)| *at));
            }
            match scene.steps(trail, at) {
                Some(steps) if steps.is_empty() => {}
                Some(steps) => notes.push((index, Note::TrailGrew(steps))),
                None => {
                    notes.push((index, Note::TrailEnded));
                    let state = looked[index as usize].state.as_mut();
                    state.expect("it records").set(flag::RECORDING, false);
                }
            }
        }
        let (mut changes, mut next, mut removed) = (Vec::new(), 0, Vec::new());
        let mut write = |index: usize, old: &State, new: &State| {
            if old != new {
                write_number((index - next) as u32, &mut changes);
                old.write_change(new, &mut changes);
                next = index + 1;
            }
        };
        for (index, (Entry(_, old), looked)) in states.iter().zip(&looked).enumerate() {
            match &looked.state {
                Some(new) => write(index, old, new),
                None => removed.push(index as u32),
            }
        }
        let mut newcomers = assessment.newcomers.clone();
        newcomers.sort_by_key(|(hash, _)| *hash);
        for (index, (_, new)) in (states.len()..).zip(&newcomers) {
            write(index, &State::zeroed(), new);
        }
        let added = newcomers.iter().map(|(hash, _)| *hash).collect();
        let (slice, changes) = (assessment.slice, changes.into());
        notes.sort_by_key(|(index, _)| *index);
        format::encode(format::OUTCOME, &Outcome { slice, added, changes, removed, notes })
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
        self.notes.retain(|(index, _)| !is_void(batch.states[*index as usize].0));
    }

    /// Notes what has been made of a vehicle, in place of what was before.
    #[inline]
    fn count(&mut self, index: usize, now: Looked) {
        let before = std::mem::replace(&mut self.looked[index], now);
        let recount =
            |count: &mut u64, was: bool, is: bool| *count = *count + u64::from(is) - u64::from(was);
        let is_present = |it: Looked| it.state.is_some_and(|it| it.lost_since_ms().is_none());
        recount(&mut self.census.vehicles, is_present(before), is_present(now));
        let is_lost = |it: Looked| it.state.is_some() && !is_present(it);
        recount(&mut self.lost, is_lost(before), is_lost(now));
        recount(&mut self.census.travelling, before.travelling, now.travelling);
        recount(&mut self.census.scorable, before.scorable, now.scorable);
        recount(&mut self.habitual_looks, before.habitual, now.habitual);
    }

    fn welcome(&mut self, pass: &Pass, due: &mut Due) {
        let state = pass.scene.first_state(due.at as usize, due.end.point);
        let prefix = hash_prefix(pass.fleet.vehicle(due.at as usize));
        self.newcomers.push((due.hash, state.with_prefix(prefix)));
        due.viewed = pass.scene.take_viewed();
    }

    #[inline]
    fn look(
        &mut self,
        pass: &mut Pass,
        index: usize,
        due: Option<&mut Due>,
        declared: Option<&Declared>,
    ) {
        let Entry(hash, old) = pass.batch.states[index];
        let standing = declared.filter(|it| !has_lapsed(&pass.trips.settings, it.from, self.slice));
        let (seen, to) =
            (due.as_ref().map(|due| (due.at as usize, due.end)), standing.map(|it| it.to));
        let prefix = match seen {
            Some((at, _)) if old.prefix == 0 => hash_prefix(pass.fleet.vehicle(at)),
            _ => old.prefix,
        };
        let Pass { scene, report, notes, .. } = pass;
        let state = Look::new(scene, hash, old, seen, to, report, notes).run();
        let state = state.map(|state| state.with_prefix(prefix));
        let viewed = scene.take_viewed();
        let records = std::mem::take(&mut report.records)
            && state.is_some_and(|state| state.has(flag::RECORDING));
        if let Some(due) = due {
            (due.viewed, due.records) = (viewed, records.then_some(index as u32));
        }
        let counted = std::mem::take(&mut report.lesson.census);
        let (travelling, scorable) = (counted.travelling > 0, counted.scorable > 0);
        let habitual = scorable && state.is_some_and(|state| state.is(note::HABITUAL));
        self.count(index, Looked { state, travelling, scorable, habitual });
        if notes.len() + report.events.len() + report.lesson.votes.len() + report.stops.len() > 0 {
            self.notes.extend(notes.drain(..).map(|note| (index as u32, note)));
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
        assert!(!self.is_brief, "a brief has no lesson");
        let votes = self.votes.iter().map(|(_, vote)| *vote).collect();
        let mut lesson = Lesson { votes, journeys: self.journeys.clone(), ..Lesson::default() };
        let vehicles = self.census.vehicles + self.newcomers.len() as u64;
        lesson.census = Census { vehicles, ..self.census };
        lesson.annex.habitual_looks = self.habitual_looks;
        (lesson.annex.lost, lesson.annex.stops) = (self.lost, self.stops.clone());
        lesson.annex.reach = self.reach;
        lesson.settle();
        lesson
    }
}
