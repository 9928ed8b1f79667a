//! How incidents are named, and their kinds.

use std::fmt;
use std::str::FromStr;

use convoy_core::{Event, GroupId, Kind, Slice, TripEventType, Vehicle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Rule;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Group,
    Route,
    Pace,
    Silent,
    Guard(Rule),
}

impl Subject {
    /// Whether its alerts have no event of detection.
    pub fn is_of_triage(self) -> bool {
        matches!(self, Self::Silent | Self::Guard(_))
    }

    pub fn rule(self) -> Option<Rule> {
        if let Self::Guard(rule) = self { Some(rule) } else { None }
    }

    /// The kind of its alerts. A group's can change.
    pub fn kind(self) -> IncidentKind {
        match self {
            Self::Group => IncidentKind::Convoy,
            Self::Route => IncidentKind::Route,
            Self::Pace => IncidentKind::Pace,
            Self::Silent => IncidentKind::Silent,
            Self::Guard(_) => IncidentKind::Guard,
        }
    }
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

    /// Whether it is a route or pace alert.
    pub fn is_episode(&self) -> bool {
        matches!(self.subject, Subject::Route | Subject::Pace)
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
            Subject::Guard(rule) => &format!("{}-", rule.name()),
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
            Some((name, rest)) => match Rule::ALL.into_iter().find(|it| it.name() == name) {
                Some(rule) => (Subject::Guard(rule), rest),
                None => (Subject::Group, text),
            },
            None => (Subject::Group, text),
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
    /// A guarded vehicle has broken a rule.
    Guard,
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

    /// The kind of the group that it is of, if it is of one.
    pub fn of_group(self) -> Option<Kind> {
        [Kind::Convoy, Kind::Stationary, Kind::Crowd].into_iter().find(|it| self == (*it).into())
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

/// Takes `left` out of a sorted list of members, and puts `joined` in.
pub fn change_members(members: &mut Vec<Vehicle>, joined: &[Vehicle], left: &[Vehicle]) {
    members.retain(|vehicle| left.binary_search(vehicle).is_err());
    members.reserve_exact(joined.len());
    members.extend_from_slice(joined);
    members.sort();
}
