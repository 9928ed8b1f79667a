//! Which events an endpoint is told of. It does no I/O.
//!
//! An event *raises* an incident if it starts it, or makes it a convoy for the first time. Such an
//! event passes by kind and zone, unless it is muted. If a muted incident can move, its event is
//! held, and is sent late if the incident leaves the zone or outlasts the mute. Whoever was told of
//! an alert is also told of its end, wherever that is and whatever its kind has become.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{
    Event, EventType, GroupChange, GroupEvent, GroupId, Millis, Point, Roster, Slice, SliceEvents,
    Vehicle,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::board::incident::{IncidentId, IncidentKind, Subject, change_members, is_end};
use crate::rules::Rules;

/// This keeps an endpoint's held events within one record. Past it an endpoint hears more, not less:
/// a muted event is sent at once.
const HELD_MAX: usize = 4_000;

/// An empty list of types or zones allows all.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[schema(as = WebhookFilter)]
pub struct Filter {
    pub types: Vec<EventType>,
    /// If empty, the alerts: convoy, route and pace. A large fleet has more standing groups than an
    /// endpoint can take, and its alerts would queue behind them.
    pub kinds: Vec<IncidentKind>,
    pub zones: Vec<String>,
    /// Also send each change of members or kind.
    pub every_change: bool,
}

/// A raising event that a mute has held back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub slice: Slice,
    pub index: u32,
    is_alert: bool,
    raised_at: Point,
    /// Where the incident was last seen.
    pub place: Point,
}

/// What an endpoint must remember of open incidents. Standing groups need nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    /// The alerts that it has been told of.
    pub told: BTreeSet<IncidentId>,
    /// Those of them that have stopped in a muted zone, and are raised anew when they set off.
    pub parked: BTreeSet<IncidentId>,
    pub held: BTreeMap<IncidentId, Held>,
}

/// An event to send.
#[derive(Debug, PartialEq)]
pub struct Notice {
    pub slice: Slice,
    pub index: u32,
    pub vehicles: Vec<Vehicle>,
    /// Where the incident is, if its event was held.
    pub released_at: Option<Point>,
}

/// What an event is judged by.
pub struct Judge<'a> {
    pub filter: &'a Filter,
    pub rules: &'a Rules,
    /// When the slice closed.
    pub time_ms: Millis,
    /// The groups of the slice before.
    pub before: &'a Roster,
}

/// An incident's members in a roster.
pub fn members_in(roster: &Roster, id: &IncidentId) -> Vec<Vehicle> {
    if id.subject != Subject::Group {
        return vec![id.vehicle.clone()];
    }
    let group = roster.groups.get(&GroupId { born: id.born, vehicle: id.vehicle.clone() });
    group.map(|group| group.vehicles.clone()).unwrap_or_default()
}

/// The kind that a group has changed from, if the event is a change.
fn kind_before(event: &Event) -> Option<IncidentKind> {
    match event {
        Event::Group(GroupEvent { change: GroupChange::Changed { was, .. }, .. }) => {
            Some((*was).into())
        }
        _ => None,
    }
}

impl Judge<'_> {
    /// The members after an event; for an end, before it.
    pub fn members(&self, id: &IncidentId, event: &Event) -> Vec<Vehicle> {
        let mut members = members_in(self.before, id);
        if let Event::Group(event) = event {
            match &event.change {
                GroupChange::Started { vehicles, .. } => return vehicles.clone(),
                GroupChange::Changed { joined, left, .. } => {
                    change_members(&mut members, joined, left)
                }
                GroupChange::Ended { .. } => {}
            }
        }
        members
    }

    fn is_muted(&self, raised_at: Point, place: Point, members: &[Vehicle]) -> bool {
        self.rules.mutes_places(raised_at, place, self.time_ms)
            || self.rules.mutes_vehicles(members, self.time_ms)
    }

    fn selects(&self, event: &Event) -> bool {
        let Filter { kinds, zones, .. } = self.filter;
        let holds = |name: &String| {
            self.rules.zone(name).is_some_and(|it| it.shape.contains(event.place()))
        };
        let kind = IncidentKind::of(event);
        (kinds.contains(&kind) || (kinds.is_empty() && kind.is_alert()))
            && (zones.is_empty() || zones.iter().any(holds))
    }

    pub fn wants_type(&self, event: &Event) -> bool {
        self.filter.types.is_empty() || self.filter.types.contains(&event.event_type())
    }
}

impl Memory {
    /// Notes that a raising event is sent. A crowd is not an alert, and may yet become a convoy.
    fn tell(&mut self, id: IncidentId, is_alert: bool) {
        self.held.remove(&id);
        if is_alert {
            self.parked.remove(&id);
            self.told.insert(id);
        }
    }

    /// Takes a slice, and returns the events to send, in order.
    pub fn take(
        &mut self,
        judge: &Judge,
        SliceEvents { slice, events }: &SliceEvents,
    ) -> Vec<Notice> {
        let notices = (0..).zip(events).filter_map(|(index, event)| {
            let vehicles = self.judge(judge, *slice, index, event)?;
            judge.wants_type(event).then_some(Notice {
                slice: *slice,
                index,
                vehicles,
                released_at: None,
            })
        });
        notices.collect()
    }

    /// Returns the incident's members if the event is to be sent.
    fn judge(
        &mut self,
        judge: &Judge,
        slice: Slice,
        index: u32,
        event: &Event,
    ) -> Option<Vec<Vehicle>> {
        let (id, kind, place) = (IncidentId::of(event), IncidentKind::of(event), event.place());
        let was_told = self.told.contains(&id);
        let is_end = is_end(event);
        if is_end {
            self.told.remove(&id);
            self.parked.remove(&id);
            if self.held.remove(&id).is_some() && !was_told {
                return None;
            }
        } else if !kind.is_alert() && judge.rules.mutes_places(place, place, judge.time_ms) {
            self.park(&id, kind);
        }
        let is_unannounced = !was_told || self.parked.contains(&id);
        let sets_off = |was: IncidentKind| kind.is_alert() && !was.is_alert() && is_unannounced;
        let raises = !is_end && kind_before(event).is_none_or(sets_off);
        let is_news =
            raises || is_end || (judge.filter.every_change && !self.held.contains_key(&id));
        if !is_news || !(was_told || judge.selects(event)) {
            return None;
        }
        let members = judge.members(&id, event);
        if !(was_told && is_end) && judge.is_muted(place, place, &members) {
            if !raises || kind == IncidentKind::Stationary {
                return None;
            }
            if self.held.len() < HELD_MAX {
                let is_alert = kind.is_alert();
                self.held.insert(id, Held { slice, index, is_alert, raised_at: place, place });
                return None;
            }
        }
        if raises {
            self.tell(id, kind.is_alert());
        }
        Some(members)
    }

    /// A group has stopped being a convoy in a muted zone. Setting off again will raise it, so one
    /// that stands need not be watched meanwhile.
    fn park(&mut self, id: &IncidentId, kind: IncidentKind) {
        if self.told.contains(id) {
            self.parked.insert(id.clone());
        }
        if kind == IncidentKind::Stationary {
            self.held.remove(id);
        }
    }

    /// Lets a held event go if its incident, with these members and at this place, is no longer muted.
    pub fn release(
        &mut self,
        judge: &Judge,
        id: &IncidentId,
        vehicles: &[Vehicle],
        seen_at: Option<Point>,
    ) -> Option<Held> {
        let held = self.held.get_mut(id)?;
        held.place = seen_at.unwrap_or(held.place);
        if judge.is_muted(held.raised_at, held.place, vehicles) {
            return None;
        }
        let held = held.clone();
        self.tell(id.clone(), held.is_alert);
        Some(held)
    }
}
