//! One group, one route or pace episode, or one silence of a watched vehicle, from its start to its end.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use convoy_core::{
    Event, Group, GroupChange, GroupEvent, GroupId, Kind, Point, Settings, Slice, TripEvent,
    TripEventType, Vehicle,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::alarm::Alarm;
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
    pub place: Point,
    pub alarm: Alarm,
    /// When and where it last began to call for a dispatcher, or else its birth.
    pub raised: (Slice, Point),
    /// Whether that was before the events that have been read, so that `raised` is a guess.
    pub raised_unseen: bool,
    /// When it was raised, or later came out from under a mute.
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
}

impl Incident {
    fn new(kind: IncidentKind, vehicles: Vec<Vehicle>, born: Slice, place: Point) -> Self {
        Self {
            kind,
            vehicles,
            place,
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
        }
    }

    /// A group whose earlier events have not been read.
    pub fn under_way(born: Slice, group: &Group) -> Self {
        let known = Self::new(group.kind.into(), group.vehicles.clone(), born, group.place);
        Self { abridged: true, raised_unseen: true, ..known }
    }

    /// An episode of which only the end has been read. Apply that next.
    pub fn ending(event: &Event) -> Option<Self> {
        let Event::Trip(trip) = event else { return None };
        let vehicles = vec![trip.vehicle.clone()];
        let known = Self::new(IncidentKind::of(event), vehicles, trip.since, trip.place);
        Some(Self {
            abridged: true,
            raised_unseen: true,
            trip: Some(Box::new(trip.clone())),
            ..known
        })
    }

    /// The incident that an assessment starts, if it is of a silence. Assess it next.
    pub fn of_silence(assessment: &Assessment) -> Option<Self> {
        let (IncidentId { born, vehicle, .. }, kind) = (&assessment.incident, IncidentKind::Silent);
        assessment.silence?;
        let started = Happening::Started { kind, size: 1, from: Names::default() };
        let known = Self::new(kind, vec![vehicle.clone()], *born, assessment.place);
        Some(Self { timeline: VecDeque::from([(*born, started)]), ..known })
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

    /// Makes it a plain standing group or crowd again.
    pub fn calm(&mut self) {
        (self.alarm, self.assessment) = (Alarm::Quiet, None);
    }

    /// An alert that is over can wait, so it counts half.
    pub fn priority(&self) -> u32 {
        let assessed = self.assessment.as_ref().map_or(0, |it| it.priority());
        if self.ended.is_some() { assessed / 2 } else { assessed }
    }

    /// Triage may know of an alert that this board does not, or that it was raised earlier.
    pub fn assess(&mut self, assessment: Arc<Assessment>) {
        if self.assessment.as_ref().is_some_and(|known| known.slice > assessment.slice) {
            return;
        }
        let Assessment { slice, raised, raised_at, called, .. } = *assessment;
        let knows_better = slice >= self.raised.0 && (raised_at.is_some() || self.raised_unseen);
        if !self.is_alert() || knows_better {
            self.raised = (raised, raised_at.unwrap_or(self.raised.1));
            (self.raised_unseen, self.surfaced) = (raised_at.is_none(), self.surfaced.max(raised));
        }
        self.alarm.hear(called, assessment.concern.is_some());
        if let Some((ended, why)) = assessment.silence.and_then(|it| it.ended)
            && self.ended.replace(ended).is_none()
        {
            self.note(ended, Happening::Ended { reason: why.words().into(), into: None });
        }
        self.assessment = Some(assessment);
    }

    /// The members, and then those who have left.
    pub fn cast(&self) -> impl Iterator<Item = &Vehicle> {
        self.vehicles.iter().chain(self.timeline.iter().rev().flat_map(|(_, what)| what.left()))
    }

    /// Whether it is open, and may be somewhere else than at its last event.
    pub fn may_move(&self) -> bool {
        self.ended.is_none()
            && match self.kind {
                IncidentKind::Stationary => matches!(self.alarm, Alarm::Concerned(_)),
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

    /// Takes a change or an end.
    pub fn apply(&mut self, settings: &Settings, rules: &Rules, slice: Slice, event: &Event) {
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
                    self.kind = event.kind.into();
                    let rested_muted = || rules.mutes_place(self.place, settings.close_of(slice));
                    if self.alarm.turn(settings, slice, self.kind.is_alert(), rested_muted) {
                        (self.raised, self.surfaced) = ((slice, event.place), slice);
                        self.raised_unseen = false;
                    }
                    let (joined, left) = (Names::of(joined), Names::of(left));
                    let (kind, was, size) = (self.kind, (*was).into(), event.size);
                    Happening::Changed { kind, was, size, joined, left }
                }
            },
        };
        self.place = event.place();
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
