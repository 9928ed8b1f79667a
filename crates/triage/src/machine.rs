//! The steps of one slice: its events, a few questions, and the entries that follow.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use convoy_core::evidence::{Ask, Evidence, Tracks};
use convoy_core::{
    Ending, Event, Group, GroupChange, GroupEvent, GroupId, Kind, Millis, Point, Roster, Settings,
    Slice, SliceEvents, Vehicle, rest,
};

use crate::case::{Alert, Case};
use crate::first_day::{self, Meeting};
use crate::guard::{Inquiry, Patrol};
use crate::ledger::{AlarmEntry, Sheet};
use crate::look::{self, Look};
use crate::places::day_of;
use crate::silence::{Hearing, OPEN_MS_MAX};
use crate::standing::{SETTLED_MS, Stand};
use crate::state::{Changes, Seed, State};
use crate::{
    Assessment, At, Entry, IN_DOUBT_MS, IncidentId, IncidentKind, Intake, Life, Orders, Rules,
    Subject, Visit, change_members, is_end,
};

/// How far before a slice's end its evidence begins. The shards have that in memory for three more slices.
pub const VIEW_MS: Millis = 50_000;
/// How far before a slice's start the watched vehicles' evidence begins, at least.
pub const WATCHED_BEFORE_MS: Millis = 40_000;
/// The most alerts whose members are looked up in a slice.
const CASES_MAX: usize = 4_000;

/// Gives the earlier alerts on most of some vehicles, and notes this one. They decide nothing.
pub type Earlier<'a> =
    &'a mut dyn FnMut(&IncidentId, Slice, &[Vehicle]) -> Vec<(IncidentId, Slice)>;

/// All that a slice depends on, besides the fixes.
pub struct Input<'a> {
    pub events: &'a [Event],
    /// Those in force in the slice.
    pub settings: Settings,
    /// With every change up to its close.
    pub rules: Arc<dyn Rules>,
    pub intake: Intake,
}

/// Triage between two slices.
pub struct Machine {
    state: State,
    roster: Roster,
}

/// What is known within one slice.
pub struct Round {
    pub slice: Slice,
    pub settings: Settings,
    pub rules: Arc<dyn Rules>,
    pub intake: Intake,
    /// The groups after its events, and those that have ended with them.
    pub roster: Roster,
    pub ended: BTreeMap<GroupId, Group>,
    pub tracks: Tracks,
    pub cases: BTreeMap<IncidentId, Case>,
    pub meetings: Vec<Meeting>,
    /// The groups that have ended in what may be a depot, and where they stood.
    pub partings: Vec<(GroupId, Point)>,
    pub hearing: Hearing,
    pub patrol: Patrol,
    /// The ledger's entries for it, until they are copied.
    pub alarms: Vec<AlarmEntry>,
}

/// What an answer is awaited for.
enum Stage {
    /// Some standing groups, each with the members that are looked up, and all the vehicles that
    /// are wanted for anything but their guards.
    Tracks(Vec<(GroupId, Vec<Vehicle>)>, Vec<Vehicle>),
    /// Those around each place: first the standing groups', and then the alerts'.
    Surroundings(Vec<(GroupId, Look)>, Vec<(IncidentId, Point)>),
    Approaches,
    Inquiry(Inquiry),
    Speeds,
}

/// Triage within a slice, waiting for an answer. If that cannot be had, load what was last saved.
pub struct Turn {
    state: State,
    round: Round,
    stage: Stage,
    ask: Ask,
}

pub enum Step {
    Asks(Box<Turn>),
    Done(Box<Machine>, Vec<Entry>),
}

impl Round {
    fn new(slice: Slice, settings: Settings, rules: Arc<dyn Rules>, intake: Intake) -> Self {
        let (roster, ended, tracks, cases, meetings, partings, hearing, patrol) =
            Default::default();
        Self {
            slice,
            settings,
            rules,
            intake,
            roster,
            ended,
            tracks,
            cases,
            meetings,
            partings,
            hearing,
            patrol,
            alarms: Vec::new(),
        }
    }

    pub fn end_ms(&self) -> Millis {
        self.settings.end_of(self.slice)
    }

    pub fn group(&self, id: &GroupId) -> &Group {
        self.roster.groups.get(id).unwrap_or_else(|| &self.ended[id])
    }

    pub fn has_watched(&self, vehicles: &[Vehicle]) -> bool {
        vehicles.iter().any(|it| self.at_close().tags(it).watched)
    }

    pub fn at_close(&self) -> At<'_> {
        self.rules.at(self.settings.close_of(self.slice))
    }

    /// The time whose rules bear on it: from the oldest fix that may still be in doubt through its close.
    pub fn ruled_ms(&self) -> Range<Millis> {
        self.settings.start_of(self.slice) - IN_DOUBT_MS..self.settings.close_of(self.slice) + 1
    }

    /// A vehicle's plans and watches of that time.
    pub fn orders(&self, vehicle: &str) -> Orders {
        self.rules.orders(vehicle, self.ruled_ms())
    }

    fn ask(&self) -> Ask {
        Ask { slice: self.slice, times_ms: self.end_ms() - VIEW_MS..Millis::MAX, ..Ask::default() }
    }
}

impl Machine {
    /// One that begins after a slice which had these groups.
    pub fn new(settings: &Settings, slice: Slice, roster: Roster, seed: Seed) -> Self {
        let mut state = State::default();
        state.head.learning_since_ms = seed.learning_since_ms.unwrap_or(first_day::NOT_BEGUN_MS);
        state.head.unwatched_from_ms = seed.unwatched_from_ms;
        seed.places.into_iter().for_each(|(square, usage)| state.places.put(square, usage));
        for (id, life, last) in seed.alerts {
            state.alerts.put(id, Alert::new(life, last));
        }
        let mut machine = Self { state, roster: Roster::default() };
        machine.skip_to(settings, slice, roster);
        machine
    }

    /// From a whole state and the changes since, and the groups of the last slice that they took.
    pub fn load(saved: impl IntoIterator<Item = Changes>, roster: Roster) -> Self {
        let mut state = State::default();
        saved.into_iter().for_each(|changes| state.load(changes));
        Self { state, roster }
    }

    /// For a machine that has been loaded with other groups than it has taken, since a log has lost events.
    /// It keeps those that are alerts, so that they can end, and forgets the others.
    pub fn mend_roster(&mut self) {
        let (State { alerts, stands, .. }, groups) = (&mut self.state, &mut self.roster.groups);
        for (id, alert) in alerts.iter() {
            if let Some(id) = id.group().filter(|id| !groups.contains_key(id)) {
                groups.extend(alert.life.group().map(|group| (id, group)));
            }
        }
        stands.retain(|id, _| groups.contains_key(id));
    }

    /// For a slice in which all groups restart: adds an end for each group that its events leave open.
    /// Returns those of them that are or were alerts.
    pub fn end_the_rest(&self, slice: &mut SliceEvents) -> Roster {
        let mut rest = self.roster.clone();
        rest.apply(&slice.events);
        rest.groups.retain(|id, _| id.born < slice.slice);
        let as_alert =
            |id: &GroupId| Some((id.clone(), self.state.alerts.get(&id.into())?.life.group()?));
        let alerts = Roster { groups: rest.groups.keys().filter_map(as_alert).collect() };
        let events = std::mem::take(&mut slice.events);
        *slice = SliceEvents::merge(slice.slice, vec![rest.into_ends(), events]);
        alerts
    }

    /// The whole state, or what has changed since the last call.
    pub fn save(&mut self, is_whole: bool) -> Changes {
        self.state.save(is_whole)
    }

    /// The last slice that it has taken.
    pub fn slice(&self) -> Slice {
        self.state.head.slice
    }

    /// Those of that slice.
    pub fn visits(&self) -> &[Visit] {
        &self.state.visits
    }

    /// Entries that raise each open alert once more, in the last slice and at its present place.
    pub fn open_entries(&self) -> impl Iterator<Item = Entry> {
        self.state.alerts.values().filter_map(|alert| {
            let last = alert.last.as_ref().filter(|it| !it.is_closed())?;
            Some(Entry {
                assessment: Assessment { slice: self.slice(), raised_at: None, ..last.clone() },
                kind: alert.life.kind,
                raised: Some(alert.life.vehicles.clone()),
                is_reranked: false,
                has_ended: false,
            })
        })
    }

    /// The slice in which the oldest open group began.
    pub fn oldest_birth(&self) -> Option<Slice> {
        self.roster.groups.keys().map(|it| it.born).min()
    }

    /// Takes word that a vehicle has left a group, in a slice whose [`Visit`]s were not noted.
    pub fn recall_departure(&mut self, group: &GroupId, vehicle: &Vehicle) {
        self.state.recall_departure(&self.roster, group, vehicle);
    }

    /// Whether slices without events and fixes would change nothing.
    pub fn is_idle(&self, settings: &Settings) -> bool {
        self.state.alerts.is_empty()
            && !self.state.guards.values().any(|it| it.is_waiting(settings.end_of(self.slice())))
            && self.state.watches.is_empty()
            && self.state.standing.is_empty()
            && self.roster.groups.is_empty()
    }

    /// Whether it has guarded any vehicle in its last slice. That may go on after its watch or plan is gone.
    pub fn is_guarding(&self) -> bool {
        !self.state.guards.is_empty()
    }

    /// Whether it has heard nothing in its last slice, and no group or call is left to look at.
    pub fn may_pass_over(&self) -> bool {
        self.state.head.deaf_slice == Some(self.slice())
            && self.state.standing.is_empty()
            && self.roster.groups.is_empty()
    }

    /// Goes on after a slice until which the cluster was [stopped](Intake::Stopped). That time is
    /// nobody's silence. What else it does to the open alerts, the next slice finds.
    pub fn pass_over(&mut self, settings: &Settings, last: Slice) {
        self.state.miss_through(settings, last);
        self.state.head.slice = last;
    }

    pub(crate) fn is_in_first_day(&self, now_ms: Millis) -> bool {
        self.state.is_in_first_day(now_ms)
    }

    /// Goes on after a slice which had these groups, if the events before it cannot be read.
    pub fn skip_to(&mut self, settings: &Settings, slice: Slice, roster: Roster) {
        let State { head, alerts, stands, .. } = &mut self.state;
        head.slice = slice;
        stands.retain(|id, _| roster.groups.get(id).is_some_and(|it| it.kind != Kind::Convoy));
        alerts.retain(|id, _| id.group().is_none_or(|it| roster.groups.contains_key(&it)));
        for (id, group @ Group { kind, vehicles, place }) in &roster.groups {
            let life = || Life::new((*kind).into(), vehicles.clone(), id.born, *place);
            let is_open = match alerts.edit(&id.into()) {
                Some(alert) => {
                    alert.life.resume(settings, slice, group);
                    alert.is_open()
                }
                None if *kind == Kind::Convoy => {
                    alerts.put(id.into(), Alert::new(Life { raised_unseen: true, ..life() }, None));
                    true
                }
                None => false,
            };
            if !is_open && !stands.contains_key(id) {
                let is_old = (slice - id.born) * settings.slice_ms > SETTLED_MS;
                let stand = if is_old {
                    Stand::settled(id.born, *place)
                } else {
                    Stand::new(slice, *place)
                };
                stands.put(id.clone(), Box::new(stand));
            }
        }
        self.state.begin_first_day(settings.end_of(slice));
        self.roster = roster;
    }

    /// What a release without a ledger of alarms has left for it.
    pub fn alarm_sheets(&self, settings: &Settings) -> BTreeMap<Vehicle, Sheet> {
        self.state.alarm_sheets(settings)
    }

    /// Begins the next slice.
    pub fn take(self, Input { events, settings, rules, intake }: Input) -> Turn {
        let Self { mut state, roster } = self;
        state.head.slice += 1;
        let slice = state.head.slice;
        let mut round = Round { roster, ..Round::new(slice, settings, rules, intake) };
        state.muster(&mut round);
        if day_of(round.end_ms()) != day_of(settings.start_of(slice)) {
            state.places.forget(round.end_ms());
            state.calls.expire(round.end_ms());
        }
        state.note_visits(&round.roster, events);
        events.iter().for_each(|event| state.apply(&mut round, event));
        state.begin_first_day(round.end_ms());
        state.learn_places(&round);
        let (mut ask, stands) = (round.ask(), state.due_stands(&round));
        let mut vehicles = state.summon(&mut round);
        vehicles.extend(state.callers_due(slice).chain(state.followers()));
        vehicles.extend(stands.iter().flat_map(|it| &it.1).cloned());
        vehicles.extend(round.partings.iter().flat_map(|it| &round.group(&it.0).vehicles).cloned());
        let Patrol { vehicles: guarded, released, leaving, .. } = &round.patrol;
        ask.vehicles =
            vehicles.iter().chain(guarded).chain(released).chain(leaving).cloned().collect();
        ask.with_refused = intake == Intake::Refusing;
        ask.with_alarms = !state.guards.is_empty() || !round.patrol.vehicles.is_empty();
        // A watched vehicle that reported at the last slice's end was not remembered, so its
        // fixes from then must be in this evidence, however long a slice is.
        if !round.patrol.vehicles.is_empty() || !round.patrol.leaving.is_empty() {
            ask.times_ms.start =
                ask.times_ms.start.min(settings.start_of(slice) - WATCHED_BEFORE_MS);
        }
        ask.sleepers = state.sleepers(&round);
        if !ask.sleepers.is_empty() {
            // No fix may lie between a rest and the tracks.
            ask.times_ms.start = ask.times_ms.start.min(rest::silent_at_ms(&settings, slice));
        }
        if let Some(from_ms) = state.head.unwatched_from_ms.take() {
            ask.times_ms.start =
                from_ms.clamp(ask.times_ms.start - OPEN_MS_MAX, ask.times_ms.start);
        }
        Turn { state, round, stage: Stage::Tracks(stands, vehicles), ask }
    }

    /// Takes the next slice, which has no alarms, for a caller that has the fixes at hand.
    pub fn run(self, input: Input, evidence: impl FnMut(&Ask) -> Evidence) -> (Self, Vec<Entry>) {
        self.take(input).run(evidence)
    }
}

impl Turn {
    /// Answers all its questions.
    pub fn run(self, mut evidence: impl FnMut(&Ask) -> Evidence) -> (Machine, Vec<Entry>) {
        let mut turn = Box::new(self);
        loop {
            let answer = if turn.ask.is_empty() { turn.ask.nothing() } else { evidence(&turn.ask) };
            match turn.answer(answer, &mut |_, _, _| Vec::new()) {
                Step::Asks(next) => turn = next,
                Step::Done(machine, entries) => return (*machine, entries),
            }
        }
    }

    /// An empty question is answered by [`Ask::nothing`].
    pub fn ask(&self) -> &Ask {
        &self.ask
    }

    /// Before the first answer, takes the slice's entries in the ledger of alarms.
    pub fn hear(&mut self, alarms: Vec<AlarmEntry>) {
        self.round.alarms = alarms;
    }

    /// Whether the slice can do without the answer if this question is given up.
    pub fn can_be_put_off(&self) -> bool {
        matches!(self.stage, Stage::Inquiry(_))
    }

    pub fn answer(mut self: Box<Self>, evidence: Evidence, earlier: Earlier) -> Step {
        let Self { state, round, stage, ask } = &mut *self;
        (*stage, *ask) = match std::mem::replace(stage, Stage::Speeds) {
            Stage::Tracks(stands, vehicles) => {
                state.confirm_muster(round, &evidence);
                state.keep_watch(round, &evidence);
                state.end_silences(round);
                state.patrol(round, &evidence);
                round.tracks = evidence.tracks_of(&vehicles);
                // Only the watched vehicles may have needed more than the usual view.
                let from_ms = round.end_ms() - VIEW_MS;
                round.tracks.retain(|_, track| {
                    track.retain(|fix| fix.time_ms >= from_ms);
                    !track.is_empty()
                });
                state.confirm_calls(round, &round.tracks);
                state.weigh_partings(round);
                state.see_all(round, stands)
            }
            Stage::Surroundings(stands, alerts) => {
                let (of_stands, of_alerts) = evidence.around.split_at(stands.len());
                state.take_census(round, evidence.census);
                state.follow_tails(round, evidence.behind);
                state.settle_doubts(round, evidence.company);
                for ((id, place), around) in alerts.into_iter().zip(of_alerts) {
                    let Some(mut case) = round.cases.remove(&id) else { continue };
                    case.count_others(round, place, *around);
                    round.cases.insert(id, case);
                }
                for ((id, look), around) in stands.iter().zip(of_stands) {
                    let (seen, members) =
                        ((&round.tracks, round.end_ms()), &round.group(id).vehicles);
                    let others = look::others(*around, look.place, seen, members);
                    state.judge(round, id, look, others.slow);
                }
                (Stage::Approaches, first_day::ask_for_approaches(round))
            }
            Stage::Approaches => {
                state.weigh_approaches(round, &evidence.all_tracks());
                state.inquire(round)
            }
            Stage::Inquiry(inquiry) => {
                state.take_answer(round, inquiry, ask, &evidence);
                state.inquire(round)
            }
            Stage::Speeds => {
                state.raise_silences(round, &evidence.all_tracks());
                let entries = state.conclude(round, earlier);
                let machine = Machine { state: self.state, roster: self.round.roster };
                return Step::Done(Box::new(machine), entries);
            }
        };
        Step::Asks(self)
    }
}

impl State {
    fn apply(&mut self, round: &mut Round, event: &Event) {
        let id = IncidentId::of(event);
        let vehicles = match event {
            Event::Warning(_) => return,
            Event::Trip(trip) => Some(vec![trip.vehicle.clone()]),
            Event::Group(event) => follow(round, event),
        };
        // Only an event that bridges a lost file can be of a group that is not known.
        let Some(vehicles) = vehicles else { return };
        let (kind, place) = (IncidentKind::of(event), event.place());
        let alert = match self.alerts.get(&id).cloned() {
            Some(mut alert) => {
                alert.apply(round, event);
                Some(alert)
            }
            None if !kind.is_alert() => None,
            None if is_end(event) => {
                let life =
                    Life { raised_unseen: true, ..Life::new(kind, vehicles, id.born, place) };
                Some(Alert::new(life, None))
            }
            None => Some(Alert::new(Life::new(kind, vehicles, round.slice, place), None)),
        };
        if let Some(alert) = &alert {
            self.alerts.put(id.clone(), alert.clone());
        }
        if let Some(alert) = alert.filter(Alert::is_open) {
            round.cases.insert(id, Case::after(round, event, alert));
        }
        if let Event::Group(event) = event {
            if let GroupChange::Started { suspect: true, .. } = event.change {
                self.head.suspects.insert(event.id.clone());
            }
            self.apply_to_stand(round, event);
        }
    }

    fn apply_to_stand(&mut self, round: &mut Round, event: &GroupEvent) {
        let GroupEvent { id, place, change, .. } = event;
        let life = self.alerts.get(&id.into()).filter(|it| it.is_open()).map(|it| &it.life);
        let stand = match change {
            // The members of a group that has merged are judged in its heir.
            GroupChange::Ended(Ending::Merged(_)) => return,
            GroupChange::Ended(ending) => return self.depart(round, id, *ending == Ending::Silent),
            _ if event.kind == Kind::Convoy => return self.leave(round, id),
            GroupChange::Started { from, .. } if from.is_empty() => {
                Stand::formed(round.slice, *place)
            }
            GroupChange::Started { .. } => Stand::new(round.slice, *place),
            _ if life.is_some_and(|it| !it.is_taken_over(&round.settings)) => {
                return self.leave(round, id);
            }
            GroupChange::Changed { .. } => {
                let Some(stand) = self.stands.edit(id) else {
                    let stand = Stand::taken_over(round.slice, *place);
                    return self.stands.put(id.clone(), Box::new(stand));
                };
                return stand.change(round, id, change);
            }
        };
        self.stands.put(id.clone(), Box::new(stand));
    }

    /// Adds the open alerts to the round, and names the members of those that are looked at: first
    /// those with an event, and then those that were assessed longest ago.
    fn summon(&self, round: &mut Round) -> Vec<Vehicle> {
        let mut cases = std::mem::take(&mut round.cases);
        let mut turns = Vec::from_iter(cases.keys().map(|id| (None, id.clone())));
        for (id, alert) in self.alerts.iter().filter(|(_, it)| it.is_open()) {
            cases.entry(id.clone()).or_insert_with(|| {
                turns.push((alert.last.as_ref().map(|it| it.slice), id.clone()));
                Case::new(round.slice, id, alert.clone())
            });
        }
        turns.retain(|(_, id)| id.subject != Subject::Silent);
        turns.sort();
        let summon = |(_, id): &(_, IncidentId)| cases.get_mut(id).map(|it| it.summon(round));
        let vehicles = turns.iter().take(CASES_MAX).filter_map(summon).flatten().collect();
        round.cases = cases;
        vehicles
    }

    fn see_all(&mut self, round: &mut Round, stands: Vec<(GroupId, Vec<Vehicle>)>) -> (Stage, Ask) {
        let mut cases = std::mem::take(&mut round.cases);
        let alerts = cases.iter_mut().filter_map(|(id, case)| Some((id.clone(), case.see(round)?)));
        let alerts = Vec::from_iter(alerts);
        round.cases = cases;
        let see = |(id, sample): (GroupId, Vec<Vehicle>)| {
            let is_crowd = round.roster.groups[&id].kind == convoy_core::Kind::Crowd;
            let look_at = if is_crowd { Look::of_crowd } else { Look::of };
            let look = look_at(&round.tracks, &sample, round.end_ms());
            self.see(round, &id, look.as_ref()).and(look).map(|look| (id, look))
        };
        let stands = Vec::from_iter(stands.into_iter().filter_map(see));
        let places = stands.iter().map(|it| it.1.place).chain(alerts.iter().map(|it| it.1));
        let (places, sites) =
            (places.collect(), round.patrol.doubts.iter().map(|it| it.2.point).collect());
        let leads = round.patrol.glances.iter().map(|it| it.1.0).collect();
        let sample = self.sample(round);
        (Stage::Surroundings(stands, alerts), Ask { places, sites, leads, sample, ..round.ask() })
    }

    /// The next question about the guarded vehicles' past.
    fn inquire(&self, round: &mut Round) -> (Stage, Ask) {
        match round.patrol.inquiries.pop() {
            Some((inquiry, ask)) => (Stage::Inquiry(inquiry), ask),
            None => (Stage::Speeds, self.ask_for_speeds(round)),
        }
    }

    fn conclude(&mut self, round: &mut Round, earlier: Earlier) -> Vec<Entry> {
        let cases = std::mem::take(&mut round.cases);
        cases.iter().filter(|it| it.1.has_ended).for_each(|(id, _)| _ = self.alerts.remove(id));
        for id in round.ended.keys() {
            self.alerts.remove(&id.into());
            self.leave(round, id);
        }
        let mut episodes = BTreeMap::new();
        for id in self.alerts.keys().filter(|id| id.is_episode()) {
            *episodes.entry(id.vehicle.clone()).or_default() += 1;
        }
        let mut entries = Vec::new();
        for (id, mut case) in cases {
            let has_ended = case.has_ended;
            case.is_suspect = id.group().is_some_and(|it| self.head.suspects.contains(&it));
            let (alert, entry) = case.conclude(round, &episodes, earlier);
            if let Some(group) = id.group().filter(|_| !has_ended && !alert.is_open()) {
                let known = self.stands.get(&group).cloned();
                let stand = || Stand::settled(alert.life.raised.0, alert.life.place);
                self.stands.put(group, known.unwrap_or_else(|| Box::new(stand())));
            }
            // What only a look has shown is not kept without an entry, or every row would change.
            if !has_ended && entry.is_some() {
                self.alerts.put(id, alert);
            }
            entries.extend(entry);
        }
        self.head.suspects.retain(|id| round.roster.groups.contains_key(id));
        entries
    }
}

/// Brings the roster past an event. Returns the group's members, if it is known.
fn follow(round: &mut Round, event: &GroupEvent) -> Option<Vec<Vehicle>> {
    let (GroupEvent { id, kind, place, .. }, groups) = (event, &mut round.roster.groups);
    let group = match &event.change {
        GroupChange::Started { vehicles, .. } => {
            let group = Group { kind: *kind, vehicles: vehicles.clone(), place: *place };
            groups.entry(id.clone()).or_insert(group)
        }
        GroupChange::Changed { joined, left, .. } => {
            let group = groups.get_mut(id)?;
            (group.kind, group.place) = (*kind, *place);
            change_members(&mut group.vehicles, joined, left);
            group
        }
        GroupChange::Ended(_) => round.ended.entry(id.clone()).or_insert(groups.remove(id)?),
    };
    Some(group.vehicles.clone())
}
