//! Guards the vehicles that are watched or have a plan. `docs/guard.md` is the manual.
//!
//! Each rule makes a [`Finding`] of a slice, which raises or ends that rule's alert. A vehicle's row is
//! saved only when it changes, and it does not while the vehicle drives and reports as it should.
//! Without a limit from a plan, a stop or a dark tracker is raised only in a lonely place.

pub mod alarms;
pub mod calls;
pub mod plan;
pub mod rule;
mod tail;
mod track;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::evidence::{Around, Ask, Evidence, Tracks};
use convoy_core::{Alarms, Fix, Millis, Point, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use self::plan::{Plan, Plans};
use self::rule::Finding::{self, Broken, Kept};
use self::rule::Rule;
use self::track::{Scene, Trace};
use crate::case::Case;
use crate::machine::{Round, WATCHED_BEFORE_MS};
use crate::standing::COMPANY_MIN;
use crate::state::{State, walk};
use crate::{IncidentId, Intake, Rules, SilenceEnd, Subject, last_leg, look};

const STOP_MS_DEFAULT: Millis = 900_000;
const DARK_MS_DEFAULT: Millis = 300_000;
/// How far back the last fix is looked for of a vehicle that is dark when its guard begins.
pub const LOOK_BACK_MS: Millis = 3_600_000;
/// That takes the archive, so it is done for so many in a slice, the latest first, and for so many slices.
const LOOK_BACKS_MAX: usize = 16;
const LOOK_BACK_SLICES: Slice = 30;
/// The most stops and dark trackers that are raised or looked at in a slice. The rest wait.
const WAITS_MAX: usize = 1_000;

/// What is known of one guarded vehicle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Guard {
    /// When its guard began, while it has neither been heard nor looked for.
    unheard_since: Option<Slice>,
    /// Its last fix and whether it was driving then, if the next slice's evidence may lack that.
    last: Option<(Fix, bool)>,
    /// For how long since then the cluster could not have heard it.
    deaf_ms: Millis,
    /// Whether it has gone dark among parked vehicles.
    is_parked: bool,
    trace: Trace,
    alarms: alarms::Heard,
    tail: tail::Tail,
}

/// The guard's part of one slice.
#[derive(Default)]
pub struct Patrol {
    /// The guarded vehicles, each with its plans that are in force or about to be.
    pub vehicles: Plans,
    /// Those whose guard ends with this slice.
    pub released: Vec<Vehicle>,
    /// The open alerts of single vehicles.
    open: BTreeMap<Vehicle, Vec<IncidentId>>,
    /// What is raised unless the vehicle has company.
    pub doubts: Vec<Breach>,
    waits: usize,
    pub glances: Vec<(Vehicle, tail::Glance)>,
    pub inquiries: Vec<(Inquiry, Ask)>,
}

/// A followed vehicle, where it is, where it set off, and a follower that may have set off with it.
pub struct Inquiry {
    vehicle: Vehicle,
    place: Point,
    departure: Fix,
    follower: Vehicle,
}

impl Patrol {
    pub fn new(settings: &Settings, slice: Slice, rules: &dyn Rules, watched: &[Vehicle]) -> Self {
        let mut vehicles = Plans::from_iter(watched.iter().map(|it| (it.clone(), Vec::new())));
        let (end_ms, close_ms) = (settings.end_of(slice), settings.close_of(slice));
        for (vehicle, plans) in rules.plans().iter() {
            for plan in
                plans.iter().filter(|it| it.span_ms.start < close_ms && end_ms < it.span_ms.end)
            {
                vehicles.entry(vehicle.clone()).or_default().push(plan.clone());
            }
        }
        Self { vehicles, ..Self::default() }
    }

    fn open(&self, vehicle: &Vehicle, subject: Subject) -> impl Iterator<Item = &IncidentId> {
        self.open.get(vehicle).into_iter().flatten().filter(move |it| it.subject == subject)
    }
}

/// A broken rule, with the fix and the words of its [`Finding`].
type Breach = (Vehicle, Rule, Fix, String);

/// A finding, and whether it holds only in a lonely place.
type Wait = (Option<Finding>, bool);

fn in_words(span_ms: Millis) -> String {
    match span_ms / 1_000 {
        s if s % 60 == 0 => format!("{} min", s / 60),
        s => format!("{s} s"),
    }
}

impl Guard {
    /// Whether time alone can raise it. After a week, every limit has passed.
    pub fn is_waiting(&self, now_ms: Millis) -> bool {
        self.last.is_some_and(|it| now_ms - it.0.time_ms <= 8 * crate::places::DAY_MS)
    }

    fn stop(&mut self, scene: &Scene) -> Wait {
        self.trace.follow_stand(scene);
        let stand = self.trace.stand.filter(|it| !scene.may_stand_at(it.point));
        let Some((stand, last)) = stand.zip(scene.track.last()) else { return (Some(Kept), false) };
        let planned_ms = scene.plans.iter().filter_map(|it| it.stop_ms_max).min();
        let limit_ms = planned_ms.or(self.trace.has_driven.then_some(STOP_MS_DEFAULT));
        let passed_ms = limit_ms.filter(|it| last.time_ms - stand.time_ms > *it);
        let words = |it| format!("it has stood for over {}", in_words(it));
        (passed_ms.map(|it| Broken(stand, words(it))), planned_ms.is_none())
    }

    fn dark(&self, scene: &Scene) -> Wait {
        let (Some((last, was_driving)), Some(newest)) = (self.last, scene.track.last()) else {
            // A lone fix that gets past a jammer ends nothing.
            return (
                matches!(scene.track, [.., a, b] if b.time_ms - a.time_ms <= WATCHED_BEFORE_MS)
                    .then_some(Kept),
                false,
            );
        };
        let planned_ms = scene.plans.iter().filter_map(|it| it.dark_ms_max).min();
        let limit_ms = planned_ms.unwrap_or(DARK_MS_DEFAULT).max(scene.round.settings.gap_ms_max);
        if newest.time_ms > last.time_ms {
            return ((newest.time_ms - last.time_ms <= limit_ms).then_some(Kept), false);
        }
        let is_strict = planned_ms.is_some() || was_driving;
        let is_due = scene.round.end_ms() - last.time_ms - self.deaf_ms > limit_ms;
        let words = || format!("it has sent nothing for over {}", in_words(limit_ms));
        ((is_due && (is_strict || !self.is_parked)).then(|| Broken(last, words())), !is_strict)
    }

    /// Keeps the last fix before the slice's end once the vehicle falters, and until it reports briskly again.
    fn remember(&mut self, round: &Round, track: &[Fix], is_deaf: bool) {
        let past = &track[..track.partition_point(|it| it.time_ms < round.end_ms())];
        self.unheard_since.take_if(|_| !track.is_empty());
        let Some(&last) = past.last() else { return };
        if self.last.is_none_or(|it| it.0 != last) {
            let is_brisk = track
                .get(past.len())
                .is_some_and(|it| it.time_ms - last.time_ms <= WATCHED_BEFORE_MS);
            self.last = (!is_brisk).then(|| (last, last_leg::was_driving(past)));
            (self.deaf_ms, self.is_parked) = (0, false);
        }
        if is_deaf && self.last.is_some() {
            self.deaf_ms += round.settings.slice_ms;
        }
    }
}

impl State {
    /// Takes the guarded vehicles' fixes and alarms.
    pub fn patrol(&mut self, round: &mut Round, evidence: &Evidence) {
        self.hear_alarms(round, &evidence.alarms, &evidence.tracks);
        let vehicles = std::mem::take(&mut round.patrol.vehicles);
        round.patrol.released.iter().for_each(|it| _ = self.guards.remove(it));
        for id in self.alerts.keys().filter(|it| it.subject.is_of_triage()) {
            round.patrol.open.entry(id.vehicle.clone()).or_default().push(id.clone());
            let is_raised =
                round.cases.get(id).is_some_and(|it| it.assessment.raised == round.slice);
            if id.subject != Subject::Silent && !is_raised && !vehicles.contains_key(&id.vehicle) {
                self.end_breach(round, id, SilenceEnd::Unguarded, None);
            }
        }
        let (mut known, mut changed) = (walk(&self.guards), Vec::new());
        let mut tracks = walk(&evidence.tracks);
        for (vehicle, plans) in vehicles {
            let new = || Guard { unheard_since: Some(round.slice), ..Guard::default() };
            let before = known(&vehicle);
            let mut guard = before.cloned().unwrap_or_else(new);
            let seen = tracks(&vehicle).map_or(&[][..], |it| it);
            self.check(round, seen, &evidence.unreached, (&vehicle, plans), &mut guard);
            if before != Some(&guard) {
                changed.push((vehicle, guard));
            }
        }
        drop(known);
        changed.into_iter().for_each(|(vehicle, guard)| self.guards.put(vehicle, guard));
    }

    fn check(
        &self,
        round: &mut Round,
        seen: &[Fix],
        unreached: &BTreeSet<Vehicle>,
        (vehicle, mut plans): (&Vehicle, Vec<Arc<Plan>>),
        guard: &mut Guard,
    ) {
        guard.alarms.planned = plans.iter().fold(Alarms::NONE, |all, it| all.union(it.alarms));
        plans.retain(|it| it.span_ms.start <= round.end_ms());

        let count = seen.partition_point(|it| it.time_ms < round.end_ms()) + 1;
        let older = guard
            .last
            .map(|it| it.0)
            .filter(|it| seen.first().is_none_or(|first| it.time_ms < first.time_ms));
        let track = Vec::from_iter(older.into_iter().chain(seen.iter().copied().take(count)));
        // A flood that is refused must not hide the vehicles of a quiet shard for good.
        let is_turned_away = round.intake == Intake::Refusing
            && guard.deaf_ms < DARK_MS_DEFAULT
            && unreached.contains(vehicle);
        guard.remember(round, &track, self.head.deaf_slice == Some(round.slice) || is_turned_away);
        round
            .patrol
            .glances
            .extend(guard.tail.glance(seen, round.end_ms()).map(|it| (vehicle.clone(), it)));
        let scene = Scene { round, plans: &plans, track: &track };
        let findings = [
            (Rule::Corridor, (scene.corridor(), false)),
            (Rule::Entry, (scene.entry(), false)),
            (Rule::Exit, (guard.trace.exit(&scene), false)),
            (Rule::Leap, (guard.trace.leap(&scene), false)),
            (Rule::Frozen, (guard.trace.frozen(&scene), false)),
            (Rule::Stop, guard.stop(&scene)),
            (Rule::Dark, guard.dark(&scene)),
        ];
        for (rule, (finding, if_lonely)) in findings {
            match finding {
                Some(Broken(fix, words)) => {
                    self.weigh(round, (vehicle.clone(), rule, fix, words), if_lonely)
                }
                Some(Kept) => self.clear(round, vehicle, rule, track.last()),
                None => {}
            }
        }
    }

    fn clear(&self, round: &mut Round, vehicle: &Vehicle, rule: Rule, at: Option<&Fix>) {
        for id in Vec::from_iter(round.patrol.open(vehicle, Subject::Guard(rule)).cloned()) {
            self.end_breach(round, &id, SilenceEnd::Kept(rule), at);
        }
    }

    fn is_known_place(&self, round: &Round, place: Point, vehicle: &Vehicle) -> bool {
        let zones = round.rules.zones_of(place, round.settings.close_of(round.slice));
        let is_of_risk = |zone| round.rules.weights().risk_zones.contains(zone);
        self.places.is_usual(place, round.end_ms())
            || (!zones.iter().any(is_of_risk)
                && (!zones.is_empty() || self.calls.is_frequented(place, vehicle, round.end_ms())))
    }

    /// Raises a breach, unless an open alert tells of it or its place may excuse it.
    fn weigh(&self, round: &mut Round, breach: Breach, if_lonely: bool) {
        let (vehicle, rule, fix, _) = &breach;
        let is_open = |subject| round.patrol.open(vehicle, subject).next().is_some();
        let is_told = match rule {
            Rule::Dark if is_open(Subject::Silent) || self.awaits_silence(vehicle) => true,
            Rule::Stop if is_open(Subject::Guard(Rule::Frozen)) => true,
            _ => is_open(Subject::Guard(*rule)),
        };
        if is_told || (if_lonely && self.is_known_place(round, fix.point, vehicle)) {
            return;
        } else if matches!(rule, Rule::Stop | Rule::Dark) {
            round.patrol.waits += 1;
            if round.patrol.waits > WAITS_MAX {
                return;
            }
        }
        if if_lonely { round.patrol.doubts.push(breach) } else { raise(round, breach) }
    }

    /// Takes the vehicles around each doubt's place.
    pub fn settle_doubts(&mut self, round: &mut Round, around: &[Around]) {
        for (breach, around) in std::mem::take(&mut round.patrol.doubts).into_iter().zip(around) {
            let ((vehicle, rule, fix, _), now_ms) = (&breach, round.end_ms());
            let own = std::slice::from_ref(vehicle);
            if look::others(*around, fix.point, (&round.tracks, now_ms), own).slow < COMPANY_MIN {
                raise(round, breach);
            } else if let Some(guard) = self.guards.edit(vehicle) {
                match rule {
                    Rule::Stop => guard.trace.stand = Some(Fix::new(now_ms, fix.point)),
                    _ => guard.is_parked = true,
                }
            }
        }
    }

    /// Takes the vehicles behind each one that has turned. Those on one plan by name are its escorts.
    pub fn follow_tails(&mut self, round: &mut Round, behind: Vec<Vec<Vehicle>>) {
        let (plans, now_ms) = (round.rules.plans(), round.end_ms());
        let teams = |it: &Vehicle| {
            plans
                .get(it)
                .into_iter()
                .flatten()
                .filter(|it| it.is_team && it.span_ms.contains(&now_ms))
        };
        for ((vehicle, glance), mut behind) in
            std::mem::take(&mut round.patrol.glances).into_iter().zip(behind)
        {
            behind
                .retain(|other| !teams(other).any(|a| teams(&vehicle).any(|b| Arc::ptr_eq(a, b))));
            let mut guard = self.guards[&vehicle].clone();
            guard.tail.take(glance, &behind, guard.trace.departure, now_ms);
            // The rest wait for their next turn.
            let (place, room) = (glance.0.place, LOOK_BACKS_MAX - round.patrol.inquiries.len());
            for (follower, departure) in guard.tail.unexamined().take(room) {
                let (times_ms, vehicles) = (tail::before(&departure), [follower.clone()].into());
                let ask = Ask { slice: round.slice, times_ms, vehicles, ..Ask::default() };
                let (vehicle, follower) = (vehicle.clone(), follower.clone());
                round.patrol.inquiries.push((Inquiry { vehicle, place, departure, follower }, ask));
            }
            self.guards.put(vehicle.clone(), guard);
            self.judge_tail(round, vehicle, place);
        }
    }

    /// Takes a follower's fixes from before a vehicle set off.
    pub fn take_departure(&mut self, round: &mut Round, inquiry: Inquiry, tracks: &Tracks) {
        let Inquiry { vehicle, place, departure, follower } = inquiry;
        let track = tracks.get(&follower).map_or(&[][..], |it| it);
        let bay = tail::parked_near(track, departure.point);
        let was_parked = bay.is_some_and(|it| self.is_known_place(round, it, &follower));
        if let Some(guard) = self.guards.edit(&vehicle) {
            guard.tail.examine(&follower, track, was_parked);
        }
        self.judge_tail(round, vehicle, place);
    }

    fn judge_tail(&self, round: &mut Round, vehicle: Vehicle, place: Point) {
        match self.guards[&vehicle].tail.finding(place) {
            Some(Broken(fix, words)) => self.weigh(round, (vehicle, Rule::Tail, fix, words), false),
            Some(Kept) => self.clear(round, &vehicle, Rule::Tail, None),
            None => {}
        }
    }

    fn end_breach(&self, round: &mut Round, id: &IncidentId, why: SilenceEnd, at: Option<&Fix>) {
        let mut case = Case::new(round.slice, id, self.alerts[id].clone());
        case.end_silence(round, why, at.map(|it| it.point));
        round.cases.insert(id.clone(), case);
    }

    /// Asks for the past of some vehicles that have not been heard since their guard began.
    pub fn ask_for_last_fixes(&self, round: &Round) -> Ask {
        let unheard =
            self.guards.iter().filter_map(|(id, it)| Some((Reverse(it.unheard_since?), id)));
        let mut unheard =
            Vec::from_iter(unheard.filter(|it| it.0.0 > round.slice - LOOK_BACK_SLICES));
        unheard.sort();
        let vehicles = unheard.iter().take(LOOK_BACKS_MAX).map(|it| it.1.clone()).collect();
        let times_ms = round.end_ms() - LOOK_BACK_MS..round.end_ms();
        Ask { slice: round.slice, times_ms, vehicles, ..Ask::default() }
    }

    pub fn take_last_fixes(&mut self, ask: &Ask, tracks: &Tracks) {
        for vehicle in &ask.vehicles {
            let Some(guard) = self.guards.edit(vehicle) else { continue };
            guard.unheard_since = None;
            if let Some(track @ [.., last]) = tracks.get(vehicle).map(|it| &it[..]) {
                let stale =
                    track.partition_point(|it| it.time_ms < last.time_ms - 2 * WATCHED_BEFORE_MS);
                guard.last = Some((*last, last_leg::was_driving(&track[stale..])));
            }
        }
    }
}

fn raise(round: &mut Round, (vehicle, rule, fix, words): Breach) {
    let id = IncidentId { born: round.slice, vehicle, subject: Subject::Guard(rule) };
    let mut case = Case::of_silence(round.slice, &id, fix);
    case.alert.breach = Some(words);
    round.cases.insert(id, case);
}
