//! One group, one route or pace episode, or one silence of a watched vehicle, from its start to its end.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use convoy_core::{
    Event, Group, GroupChange, GroupEvent, GroupId, Millis, Point, Settings, Slice, TripEvent,
    Vehicle,
};
use convoy_triage::alarm::Alarm;
use convoy_triage::{Assessment, IncidentId, IncidentKind, Life, Subject, is_end};
use serde::Serialize;
use utoipa::ToSchema;

use super::tenants::Stays;
use crate::actions::State;
use crate::rules::Rules;

/// A timeline keeps its first entry and its latest.
const TIMELINE_MAX: usize = 48;
/// An entry names this many vehicles or groups, and counts the rest.
const NAMES_MAX: usize = 20;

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
    /// A tracker's alarm has raised it anew.
    Alarm {
        explanation: String,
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
    pub life: Life,
    /// Those that have left while it was an alert. The timeline may not name them all.
    pub(super) former: BTreeSet<Vehicle>,
    pub(super) stays: Stays,
    /// In a tenant's view, how many members it has besides its `vehicles`.
    pub unnamed: usize,
    /// Whether nobody had handled its raising in `shown_since`, so that no zone covers this one either.
    pub owed: bool,
    /// When it was raised, or later was found to be an alert or came out from under a mute.
    pub surfaced: Slice,
    pub ended: Option<Slice>,
    pub muted: bool,
    /// Whether it was muted when it closed. It then stays so.
    pub closed_muted: bool,
    /// Whether this board has learnt where it has gone since its last event.
    pub(super) is_located: bool,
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

impl Deref for Incident {
    type Target = Life;

    fn deref(&self) -> &Life {
        &self.life
    }
}

impl DerefMut for Incident {
    fn deref_mut(&mut self) -> &mut Life {
        &mut self.life
    }
}

impl Incident {
    pub(super) fn new(
        kind: IncidentKind,
        vehicles: Vec<Vehicle>,
        born: Slice,
        place: Point,
    ) -> Self {
        Self {
            life: Life::new(kind, vehicles, born, place),
            former: BTreeSet::new(),
            stays: Stays::default(),
            unnamed: 0,
            owed: false,
            surfaced: born,
            ended: None,
            muted: false,
            closed_muted: false,
            is_located: false,
            state: State::New,
            assessment: None,
            trip: None,
            timeline: VecDeque::new(),
            abridged: false,
            partial: false,
            resumed_after: Slice::MIN,
        }
    }

    fn begun_earlier(mut self) -> Self {
        self.raised_unseen = true;
        Self { abridged: true, partial: true, ..self }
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
    pub fn resumed(mut self, slice: Slice, Group { kind, vehicles, place }: &Group) -> Self {
        (self.kind, self.place, self.event_place) = ((*kind).into(), *place, *place);
        (self.as_raised, self.vehicles) = (vehicles.clone(), vehicles.clone());
        self.alarm = if self.kind.is_alert() { Alarm::Calling } else { self.alarm };
        Self { resumed_after: slice, ..self }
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
            Subject::Silent | Subject::Guard(_) => {
                let kind = subject.kind();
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
                change: GroupChange::Started { vehicles, from, .. },
                ..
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

    /// The slice in which it ended, or in which its alert lapses if that is sooner.
    pub fn closes(&self, settings: &Settings) -> Option<Slice> {
        self.ended.into_iter().chain(self.alarm.lapses(settings)).min()
    }

    /// Whether it is an alert that somebody has yet to look at.
    pub fn is_unhandled(&self) -> bool {
        self.is_alert() && self.state == State::New && !self.closed_muted
    }

    pub fn is_muted_by(&self, rules: &Rules, time_ms: Millis) -> bool {
        if let Some(alert) = &self.assessment
            && let Some(presses) = alert.presses()
        {
            return presses.is_muted(rules, &alert.incident.vehicle, time_ms);
        }
        (!self.owed && self.is_in_muted_zone(rules, time_ms))
            || self.has_muted_members(rules, time_ms)
    }

    /// Whether it is an SOS that nobody has acknowledged. That comes before all else, however old it is.
    pub fn is_waiting_sos(&self) -> bool {
        self.state == State::New && self.assessment.as_ref().is_some_and(|it| it.has_sos())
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

    /// How many of a tracker's alarms it tells of.
    pub fn alarms(&self) -> u32 {
        self.assessment.as_ref().map_or(0, |it| it.alarms())
    }

    /// Takes the latest alarms. The timeline has one entry for each slice.
    fn hear_alarms(&mut self, assessment: &Assessment) {
        let Assessment { slice, raised, raised_at, place, .. } = *assessment;
        self.raised.1 = raised_at.unwrap_or(place);
        if slice == raised {
            self.place = place;
        }
        if raised > assessment.incident.born && self.ended.is_none() {
            self.timeline.pop_back_if(|it| it.0 == raised);
            let explanation = assessment.breach().unwrap_or_default().into();
            self.note(raised, Happening::Alarm { explanation });
        }
    }

    /// Triage may know of an alert that this board does not, or that it was raised earlier.
    pub fn assess(&mut self, settings: &Settings, rules: &Rules, assessment: Arc<Assessment>) {
        if self.assessment.as_ref().is_some_and(|known| known.slice > assessment.slice) {
            return;
        }
        let Assessment { slice, raised, raised_at, called, place, .. } = *assessment;
        let knows_better = slice >= self.raised.0 && (raised_at.is_some() || self.raised_unseen);
        if !self.is_alert() || raised > self.raised.0 {
            self.raise_anew(settings, rules, (raised, raised_at.unwrap_or(place)));
            (self.raised_unseen, self.surfaced) = (raised_at.is_none(), self.surfaced.max(raised));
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
        if assessment.alarms() > 0 {
            self.hear_alarms(&assessment);
        }
        if let Some(bygone) = &assessment.bygone {
            self.surfaced = self.surfaced.max(bygone.found);
        }
        self.alarm.hear(called, assessment.concern.is_some());
        if let Some((ended, why)) = assessment.silence.and_then(|it| it.ended)
            && self.ended.replace(ended).is_none()
        {
            self.place = place;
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
        let was_open = self.is_alert() && !self.alarm.has_lapsed(settings, slice);
        if let Event::Group(GroupEvent { change, place, .. }) = event
            && let GroupChange::Changed { joined, left, .. } = change
        {
            self.stays.note(&self.life, (slice, *place), joined, left);
        }
        self.life.apply(settings, rules, heeds_members, slice, event);
        self.surfaced = self.surfaced.max(self.raised.0);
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
                    self.former.extend(left.iter().filter(|_| was_open).cloned());
                    let (joined, left) = (Names::of(joined), Names::of(left));
                    let (kind, was, size) = (self.kind, (*was).into(), event.size);
                    Happening::Changed { kind, was, size, joined, left }
                }
            },
        };
        self.ended = is_end(event).then_some(slice);
        self.note(slice, happening);
    }
}
