//! One group, one route or pace episode, or one silence of a watched vehicle, from its start to its end.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use convoy_core::{
    Event, Group, GroupChange, GroupEvent, GroupId, Kind, Millis, Point, Settings, Slice,
    TripEvent, TripEventType, Vehicle,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::alarm::{self, Alarm};
use crate::actions::State;
use crate::rules::Rules;
use crate::triage::assessment::Assessment;

/// A timeline keeps its first entry and its latest.
const TIMELINE_MAX: usize = 48;
/// An entry names this many vehicles or groups, and counts the rest.
const NAMES_MAX: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Group,
    Route,
    Pace,
    Silent,
}

/// The `id` of the incident's events.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncidentId {
    pub born: Slice,
    pub vehicle: Vehicle,
    pub subject: Subject,
}

impl IncidentId {
    /// One that sorts after every real one.
    pub fn last() -> Self {
        Self { born: Slice::MAX, vehicle: Vehicle::default(), subject: Subject::Group }
    }

    pub fn group(&self) -> Option<GroupId> {
        let id = || GroupId { born: self.born, vehicle: self.vehicle.clone() };
        (self.subject == Subject::Group).then(id)
    }

    pub fn of(event: &Event) -> Self {
        use TripEventType::{RouteEnded, RouteStarted};
        match event {
            Event::Group(event) => Self::from(&event.id),
            Event::Warning(warning) => Self::from(&warning.id),
            Event::Trip(event) => {
                let is_route = matches!(event.event_type, RouteStarted | RouteEnded);
                let subject = if is_route { Subject::Route } else { Subject::Pace };
                Self { born: event.since, vehicle: event.vehicle.clone(), subject }
            }
        }
    }
}

impl From<&GroupId> for IncidentId {
    fn from(id: &GroupId) -> Self {
        Self { born: id.born, vehicle: id.vehicle.clone(), subject: Subject::Group }
    }
}

impl fmt::Display for IncidentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = match self.subject {
            Subject::Group => "",
            Subject::Route => "route-",
            Subject::Pace => "pace-",
            Subject::Silent => "silent-",
        };
        write!(f, "{prefix}{}-{}", self.born, self.vehicle)
    }
}

impl FromStr for IncidentId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (subject, rest) = match text.split_once('-') {
            Some(("route", rest)) => (Subject::Route, rest),
            Some(("pace", rest)) => (Subject::Pace, rest),
            Some(("silent", rest)) => (Subject::Silent, rest),
            _ => (Subject::Group, text),
        };
        Ok(Self { subject, ..Self::from(&rest.parse::<GroupId>()?) })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum IncidentKind {
    Convoy,
    Stationary,
    Crowd,
    Route,
    Pace,
    /// A watched vehicle has gone silent while it moved.
    Silent,
}

impl IncidentKind {
    pub fn of(event: &Event) -> Self {
        match (event, IncidentId::of(event).subject) {
            (Event::Group(event), _) => event.kind.into(),
            (Event::Warning(_), _) => Self::Convoy,
            (_, Subject::Route) => Self::Route,
            _ => Self::Pace,
        }
    }

    /// A standing group or a crowd that is an alert also counts as a convoy.
    pub fn is_among(self, kinds: &[Self], is_alert: bool) -> bool {
        kinds.contains(&self) || (is_alert && !self.is_alert() && kinds.contains(&Self::Convoy))
    }

    /// Whether it calls for a dispatcher by its kind alone.
    pub fn is_alert(self) -> bool {
        !matches!(self, Self::Stationary | Self::Crowd)
    }
}

impl fmt::Display for IncidentKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl From<Kind> for IncidentKind {
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Convoy => Self::Convoy,
            Kind::Stationary => Self::Stationary,
            Kind::Crowd => Self::Crowd,
        }
    }
}

pub fn is_end(event: &Event) -> bool {
    event.type_name().ends_with(".ended")
}

/// Some names, and how many there were.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Names {
    pub count: usize,
    /// The first 20.
    #[schema(value_type = Vec<String>)]
    pub names: Vec<Vehicle>,
}

impl Names {
    fn of(all: &[impl fmt::Display]) -> Self {
        let names = all.iter().take(NAMES_MAX).map(|name| name.to_string().into());
        Self { count: all.len(), names: names.collect() }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Happening {
    /// `from` holds the groups that it split from.
    Started {
        kind: IncidentKind,
        size: u32,
        from: Names,
    },
    Changed {
        kind: IncidentKind,
        was: IncidentKind,
        size: u32,
        joined: Names,
        left: Names,
    },
    /// Some members became another group.
    Split {
        into: String,
    },
    /// Another group merged into this one.
    Absorbed {
        group: String,
    },
    Ended {
        reason: String,
        into: Option<String>,
    },
}

impl Happening {
    /// The first of the members that have joined.
    pub fn joined(&self) -> &[Vehicle] {
        match self {
            Self::Changed { joined, .. } => &joined.names,
            _ => &[],
        }
    }

    /// The first of the members that have left.
    pub fn left(&self) -> &[Vehicle] {
        match self {
            Self::Changed { left, .. } => &left.names,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug)]
pub struct Incident {
    pub kind: IncidentKind,
    /// Sorted. After the end, the last members.
    pub vehicles: Vec<Vehicle>,
    /// Those that have left while it was an alert. The timeline may not name them all.
    former: BTreeSet<Vehicle>,
    pub place: Point,
    /// The place of its last event, which is the same on every board.
    event_place: Point,
    pub alarm: Alarm,
    /// When and where it last began to call for a dispatcher, or else its birth.
    pub raised: (Slice, Point),
    /// Whether that was before the events that have been read, so that `raised` is a guess.
    pub raised_unseen: bool,
    /// Its members when it was raised.
    as_raised: Vec<Vehicle>,
    /// Whether it has since been seen outside the muted zone in which it was raised.
    escaped: bool,
    /// Those who kept a mute of its other members from covering it, and have left. They still do.
    pub strangers: Vec<Vehicle>,
    /// If it was raised again in a muted zone, the earlier raising that no zone covered.
    pub shown_since: Option<Slice>,
    /// Whether nobody had handled that one, so that no zone covers this one either.
    pub owed: bool,
    /// When it was raised, or later was found to be an alert or came out from under a mute.
    pub surfaced: Slice,
    pub ended: Option<Slice>,
    pub muted: bool,
    /// Whether it was muted when it closed. It then stays so.
    pub closed_muted: bool,
    pub state: State,
    pub assessment: Option<Arc<Assessment>>,
    /// The start of a route or pace episode.
    pub trip: Option<Box<TripEvent>>,
    pub timeline: VecDeque<(Slice, Happening)>,
    /// Whether the timeline lacks some events.
    pub abridged: bool,
    /// Whether it began before the events that have been read, and has yet to be traced.
    pub partial: bool,
    /// The slice after which it has been read again, if the middle of its life was skipped.
    resumed_after: Slice,
}

impl Incident {
    fn new(kind: IncidentKind, vehicles: Vec<Vehicle>, born: Slice, place: Point) -> Self {
        Self {
            kind,
            as_raised: if kind.is_alert() { vehicles.clone() } else { Vec::new() },
            vehicles,
            place,
            former: BTreeSet::new(),
            event_place: place,
            escaped: false,
            strangers: Vec::new(),
            shown_since: None,
            owed: false,
            alarm: if kind.is_alert() { Alarm::Calling } else { Alarm::Quiet },
            raised: (born, place),
            raised_unseen: false,
            surfaced: born,
            ended: None,
            muted: false,
            closed_muted: false,
            state: State::New,
            assessment: None,
            trip: None,
            timeline: VecDeque::new(),
            abridged: false,
            partial: false,
            resumed_after: Slice::MIN,
        }
    }

    fn begun_earlier(self) -> Self {
        Self { abridged: true, raised_unseen: true, partial: true, ..self }
    }

    /// A group whose earlier events have not been read.
    pub fn under_way(born: Slice, group: &Group) -> Self {
        Self::new(group.kind.into(), group.vehicles.clone(), born, group.place).begun_earlier()
    }

    /// A group whose events after this slice are skipped.
    pub fn set_aside(mut self, settings: &Settings, slice: Slice) -> Self {
        self.alarm.turn(settings, slice, false, || false);
        Self { abridged: true, ..self }
    }

    /// The same group, as a later slice has it.
    pub fn resumed(self, slice: Slice, Group { kind, vehicles, place }: &Group) -> Self {
        let (kind, place) = (IncidentKind::from(*kind), *place);
        let alarm = if kind.is_alert() { Alarm::Calling } else { self.alarm };
        let (as_raised, vehicles) = (vehicles.clone(), vehicles.clone());
        let event_place = place;
        Self { kind, vehicles, as_raised, place, event_place, alarm, resumed_after: slice, ..self }
    }

    /// All of its past has been read that can be.
    pub fn traced(self) -> Self {
        Self { partial: false, ..self }
    }

    /// Whether its past has been read, with nothing skipped from a slice on.
    pub fn is_whole_from(&self, slice: Slice) -> bool {
        !self.partial && self.resumed_after < slice
    }

    /// An episode of which only the end has been read. Apply that next.
    pub fn ending(event: &Event) -> Option<Self> {
        let Event::Trip(trip) = event else { return None };
        let vehicles = vec![trip.vehicle.clone()];
        Some(Self::new(IncidentKind::of(event), vehicles, trip.since, trip.place).begun_earlier())
    }

    /// The silence, the episode or the bygone gathering that an assessment tells of, to a board that has read the slices
    /// after `began`. Assess it next.
    pub fn assessed(assessment: &Assessment, began: Slice) -> Option<Self> {
        let IncidentId { born, vehicle, subject } = &assessment.incident;
        let new = |kind| Self::new(kind, vec![vehicle.clone()], *born, assessment.place);
        match subject {
            Subject::Group => assessment.bygone.as_ref().map(|it| {
                let (kind, members) = (IncidentKind::Stationary, it.last_members.clone());
                let ended = Some(assessment.slice);
                Self { ended, ..Self::new(kind, members, *born, assessment.place).begun_earlier() }
            }),
            Subject::Route => Some(new(IncidentKind::Route).begun_earlier()),
            Subject::Pace => Some(new(IncidentKind::Pace).begun_earlier()),
            Subject::Silent => {
                let kind = IncidentKind::Silent;
                let started = Happening::Started { kind, size: 1, from: Names::default() };
                let timeline = VecDeque::from([(*born, started)]);
                Some(Self { timeline, partial: *born <= began, ..new(kind) })
            }
        }
    }

    /// The incident that an event starts, if it starts one.
    pub fn started_by(slice: Slice, event: &Event) -> Option<Self> {
        let kind = IncidentKind::of(event);
        let (vehicles, from, trip) = match event {
            Event::Group(GroupEvent {
                change: GroupChange::Started { vehicles, from }, ..
            }) => (vehicles.clone(), Names::of(from), None),
            Event::Trip(trip) if !is_end(event) => {
                (vec![trip.vehicle.clone()], Names::default(), Some(Box::new(trip.clone())))
            }
            _ => return None,
        };
        let started = Happening::Started { kind, size: vehicles.len() as u32, from };
        let timeline = VecDeque::from([(slice, started)]);
        Some(Self { trip, timeline, ..Self::new(kind, vehicles, slice, event.place()) })
    }

    pub fn is_alert(&self) -> bool {
        self.alarm != Alarm::Quiet
    }

    /// The slice in which it ended, or in which its alert lapses if that is sooner.
    pub fn closes(&self, settings: &Settings) -> Option<Slice> {
        self.ended.into_iter().chain(self.alarm.lapses(settings)).min()
    }

    /// Whether it is an alert that somebody has yet to look at.
    pub fn is_unhandled(&self) -> bool {
        self.is_alert() && self.state == State::New && !self.closed_muted
    }

    /// A muted zone covers it while it holds both this place and its present one.
    pub fn zone_anchor(&self) -> Option<Point> {
        let anchor = if self.is_alert() { self.raised.1 } else { self.place };
        (!self.escaped && !self.owed).then_some(anchor)
    }

    pub fn is_muted_by(&self, rules: &Rules, time_ms: Millis) -> bool {
        self.zone_anchor().is_some_and(|anchor| rules.mutes_places(anchor, self.place, time_ms))
            || rules.mutes_vehicles(self.vehicles.iter().chain(&self.strangers), time_ms)
    }

    /// Whether it is an alert whose members are no longer those that were raised.
    pub fn is_taken_over(&self, settings: &Settings) -> bool {
        self.is_alert() && alarm::is_taken_over(settings, &self.as_raised, &self.vehicles)
    }

    /// Takes a place at which it has been since it was raised.
    pub fn pass(&mut self, rules: &Rules, place: Point, time_ms: Millis) {
        self.escaped = self.escaped
            || (self.is_alert()
                && !self.raised_unseen
                && rules.mutes_place(self.raised.1, time_ms)
                && !rules.mutes_places(self.raised.1, place, time_ms));
    }

    /// Makes it a new alert. `before` is its alarm until now.
    fn raise(&mut self, settings: &Settings, rules: &Rules, before: Alarm, to: (Slice, Point)) {
        let until_ms = settings.close_of(before.lapses(settings).map_or(to.0, |it| it.min(to.0)));
        let was_shown = before != Alarm::Quiet
            && (self.escaped || !rules.mutes_places(self.raised.1, self.event_place, until_ms));
        let shown_since = was_shown.then_some(self.raised.0).or(self.shown_since);
        self.shown_since = shown_since.filter(|_| rules.mutes_place(to.1, settings.close_of(to.0)));
        (self.raised, self.surfaced) = (to, self.surfaced.max(to.0));
        (self.raised_unseen, self.escaped, self.as_raised) = (false, false, self.vehicles.clone());
        self.strangers.clear();
    }

    /// Takes what a board has seen of it that the stored past lacks: its place, and its latest assessment.
    pub fn inherit(&mut self, settings: &Settings, rules: &Rules, known: &Self) {
        if let Some(assessment) = &known.assessment {
            self.assess(settings, rules, assessment.clone());
        }
        if self.may_move() && known.may_move() {
            self.place = known.place;
        }
        if self.raised == known.raised {
            self.escaped |= known.escaped;
            self.surfaced = self.surfaced.max(known.surfaced);
        }
    }

    /// An alert that is over can wait, so it counts half.
    pub fn priority(&self) -> u32 {
        let assessed = self.assessment.as_ref().map_or(0, |it| it.priority());
        if self.ended.is_some() { assessed / 2 } else { assessed }
    }

    /// Triage may know of an alert that this board does not, or that it was raised earlier.
    pub fn assess(&mut self, settings: &Settings, rules: &Rules, assessment: Arc<Assessment>) {
        if self.assessment.as_ref().is_some_and(|known| known.slice > assessment.slice) {
            return;
        }
        let Assessment { slice, raised, raised_at, called, place, .. } = *assessment;
        let knows_better = slice >= self.raised.0 && (raised_at.is_some() || self.raised_unseen);
        if !self.is_alert() || raised > self.raised.0 {
            let at = raised_at.unwrap_or(place);
            self.raise(settings, rules, self.alarm, (raised, at));
            self.raised_unseen = raised_at.is_none();
            self.alarm = if self.kind.is_alert() { Alarm::Calling } else { Alarm::Quiet };
        } else if knows_better && (self.partial || self.raised_unseen) {
            self.escaped &= raised == self.raised.0;
            self.raised = (raised, raised_at.unwrap_or(self.raised.1));
            self.raised_unseen = raised_at.is_none();
        }
        if raised == self.raised.0 {
            let time_ms = settings.close_of(slice);
            self.pass(rules, place, time_ms);
            // Only the ruling may tell that it was outside between two assessments.
            self.escaped |= assessment.ruling.as_ref().is_some_and(|it| it.out_of_zones)
                && raised_at.is_some_and(|at| rules.mutes_places(at, place, time_ms));
        }
        if let Some(bygone) = &assessment.bygone {
            self.surfaced = self.surfaced.max(bygone.found);
        }
        self.alarm.hear(called, assessment.concern.is_some());
        if let Some((ended, why)) = assessment.silence.and_then(|it| it.ended)
            && self.ended.replace(ended).is_none()
        {
            self.note(ended, Happening::Ended { reason: why.words().into(), into: None });
        }
        let is_episode = matches!(self.kind, IncidentKind::Route | IncidentKind::Pace);
        if is_episode
            && self.ended.is_none()
            && assessment.ruling.as_ref().is_some_and(|it| it.closed)
        {
            self.ended = Some(slice);
            self.note(
                slice,
                Happening::Ended { reason: "its end is in a lost file".into(), into: None },
            );
        }
        self.assessment = Some(assessment);
    }

    /// The members, and then those who have left.
    pub fn cast(&self) -> impl Iterator<Item = &Vehicle> {
        self.vehicles
            .iter()
            .chain(self.timeline.iter().rev().flat_map(|(_, what)| what.left()))
            .chain(&self.former)
    }

    /// Whether it is open, and may be somewhere else than at its last event.
    pub fn may_move(&self) -> bool {
        self.ended.is_none()
            && match self.kind {
                IncidentKind::Stationary => self.is_alert(),
                kind => kind != IncidentKind::Silent,
            }
    }

    pub fn note(&mut self, slice: Slice, happening: Happening) {
        if self.timeline.len() == TIMELINE_MAX {
            self.timeline.remove(1);
            self.abridged = true;
        }
        self.timeline.push_back((slice, happening));
    }

    /// Takes a change or an end. `heeds_members` says whether new members can raise it anew.
    pub fn apply(
        &mut self,
        settings: &Settings,
        rules: &Rules,
        heeds_members: bool,
        slice: Slice,
        event: &Event,
    ) {
        let time_ms = settings.close_of(slice);
        if !self.alarm.has_lapsed(settings, slice) {
            // A mute may have begun while it was away.
            self.pass(rules, self.event_place, time_ms);
        }
        let happening = match event {
            Event::Warning(_) => return,
            Event::Trip(trip) => Happening::Ended { reason: trip.explanation.clone(), into: None },
            Event::Group(event) => match &event.change {
                GroupChange::Started { .. } => return,
                GroupChange::Ended(ending) => Happening::Ended {
                    reason: ending.name().into(),
                    into: ending.heir().map(GroupId::to_string),
                },
                GroupChange::Changed { joined, left, was } => {
                    change_members(&mut self.vehicles, joined, left);
                    if self.is_alert() && !self.alarm.has_lapsed(settings, slice) {
                        self.former.extend(left.iter().cloned());
                    }
                    if self.is_alert() && rules.mutes_vehicles(&self.vehicles, time_ms) {
                        let is_stranger = |it: &&Vehicle| !rules.mutes_vehicles([*it], time_ms);
                        self.strangers.extend(left.iter().filter(is_stranger).cloned());
                        self.strangers.truncate(NAMES_MAX);
                    }
                    self.kind = event.kind.into();
                    let (before, calls) = (self.alarm, self.kind.is_alert());
                    let rested_muted = || rules.mutes_place(self.event_place, time_ms);
                    if self.alarm.turn(settings, slice, calls, rested_muted)
                        || (calls && heeds_members && self.is_taken_over(settings))
                    {
                        self.raise(settings, rules, before, (slice, event.place));
                    }
                    let (joined, left) = (Names::of(joined), Names::of(left));
                    let (kind, was, size) = (self.kind, (*was).into(), event.size);
                    Happening::Changed { kind, was, size, joined, left }
                }
            },
        };
        (self.place, self.event_place) = (event.place(), event.place());
        if !self.alarm.has_lapsed(settings, slice) {
            self.pass(rules, self.place, time_ms);
        }
        self.ended = is_end(event).then_some(slice);
        self.note(slice, happening);
    }
}

/// Takes `left` out of a sorted list of members, and puts `joined` in.
pub fn change_members(members: &mut Vec<Vehicle>, joined: &[Vehicle], left: &[Vehicle]) {
    members.retain(|vehicle| left.binary_search(vehicle).is_err());
    members.extend_from_slice(joined);
    members.sort();
}
