//! One group, or one route or pace episode, from its start to its end.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;

use convoy_core::{
    Event, Group, GroupChange, GroupEvent, GroupId, Kind, Point, Slice, TripEvent, TripEventType,
    Vehicle,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::actions::State;

/// A timeline keeps its first entry and its latest.
const TIMELINE_MAX: usize = 48;
/// An entry names this many vehicles or groups, and counts the rest.
const NAMES_MAX: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Group,
    Route,
    Pace,
}

/// The `id` of the incident's events.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncidentId {
    pub born: Slice,
    pub vehicle: Vehicle,
    pub subject: Subject,
}

impl IncidentId {
    pub fn of(event: &Event) -> Self {
        use TripEventType::{RouteEnded, RouteStarted};
        match event {
            Event::Group(event) => Self::from(&event.id),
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
}

impl IncidentKind {
    pub fn of(event: &Event) -> Self {
        match (event, IncidentId::of(event).subject) {
            (Event::Group(event), _) => event.kind.into(),
            (_, Subject::Route) => Self::Route,
            _ => Self::Pace,
        }
    }

    /// Whether it calls for a dispatcher.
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

#[derive(Clone, Debug)]
pub struct Incident {
    pub kind: IncidentKind,
    /// Sorted. After the end, the last members.
    pub vehicles: Vec<Vehicle>,
    pub place: Point,
    /// The last slice in which it was of a kind that is an alert, or `Slice::MAX` while it is.
    pub alert_until: Option<Slice>,
    /// When and where it last began to call for a dispatcher, or else its birth.
    pub raised: (Slice, Point),
    /// Whether that was before the events that have been read, so that `raised` is a guess.
    pub raised_unseen: bool,
    /// When it was raised, or later came out from under a mute.
    pub surfaced: Slice,
    pub ended: Option<Slice>,
    pub muted: bool,
    pub state: State,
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
            alert_until: kind.is_alert().then_some(Slice::MAX),
            raised: (born, place),
            raised_unseen: false,
            surfaced: born,
            ended: None,
            muted: false,
            state: State::New,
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
        self.alert_until.is_some()
    }

    /// Whether it is open, and may be somewhere else than at its last event.
    pub fn may_move(&self) -> bool {
        self.ended.is_none() && self.kind != IncidentKind::Stationary
    }

    pub fn note(&mut self, slice: Slice, happening: Happening) {
        if self.timeline.len() == TIMELINE_MAX {
            self.timeline.remove(1);
            self.abridged = true;
        }
        self.timeline.push_back((slice, happening));
    }

    /// Takes a change or an end. `rested_muted` says whether its last place was in a muted zone.
    pub fn apply(&mut self, slice: Slice, event: &Event, rested_muted: bool) {
        let happening = match event {
            Event::Trip(trip) => Happening::Ended { reason: trip.explanation.clone(), into: None },
            Event::Group(event) => match &event.change {
                GroupChange::Started { .. } => return,
                GroupChange::Ended(ending) => Happening::Ended {
                    reason: ending.name().into(),
                    into: ending.heir().map(GroupId::to_string),
                },
                GroupChange::Changed { joined, left, was } => {
                    change_members(&mut self.vehicles, joined, left);
                    self.become_kind(slice, event, rested_muted);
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

    /// A convoy that waits at a junction stays one alert. One that sets off from a muted depot, or
    /// after a long rest, is raised anew.
    fn become_kind(&mut self, slice: Slice, event: &GroupEvent, rested_muted: bool) {
        let was = std::mem::replace(&mut self.kind, event.kind.into());
        if self.kind.is_alert() && !was.is_alert() {
            if !self.is_alert() || rested_muted {
                (self.raised, self.surfaced) = ((slice, event.place), slice);
                self.raised_unseen = false;
            }
            self.alert_until = Some(Slice::MAX);
        } else if was.is_alert() && !self.kind.is_alert() {
            self.alert_until = Some(slice - 1);
        }
    }
}

/// Takes `left` out of a sorted list of members, and puts `joined` in.
pub fn change_members(members: &mut Vec<Vehicle>, joined: &[Vehicle], left: &[Vehicle]) {
    members.retain(|vehicle| left.binary_search(vehicle).is_err());
    members.extend_from_slice(joined);
    members.sort();
}
