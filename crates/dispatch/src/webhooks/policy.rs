//! Which events an endpoint is told of. It does no I/O.
//!
//! An event *raises* an incident if it starts it, or if the [`Alarm`] says so. Such an event passes
//! by kind and zone, unless it is withheld: by a mute, or for want of a tag or of priority. If the
//! incident can move, its event is then held, and is sent late if the cause goes. Whoever was told of
//! an alert is also told of its end, wherever that is and whatever its kind has become.

use std::collections::BTreeMap;

use convoy_core::{
    Event, EventType, GroupChange, GroupEvent, Millis, Point, Roster, Settings, Slice, SliceEvents,
    Vehicle, Warning,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::assessed::Latest;
use crate::board::alarm::Alarm;
use crate::board::incident::{IncidentId, IncidentKind, change_members, is_end};
use crate::rules::Rules;
use crate::tags::Tag;
use crate::triage::assessment::Assessment;

/// This keeps an endpoint's held events within one record. Past it an endpoint hears more, not less:
/// a muted event is sent at once.
const HELD_MAX: usize = 4_000;

/// An empty list of types or zones allows all.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[schema(as = WebhookFilter)]
pub struct Filter {
    pub types: Vec<EventType>,
    /// If empty, all alerts. A large fleet has more standing groups than an
    /// endpoint can take, and its alerts would queue behind them.
    pub kinds: Vec<IncidentKind>,
    pub zones: Vec<String>,
    /// Also send each change of members or kind.
    pub every_change: bool,
    /// Only incidents with a member that has one of these tags.
    pub tags: Vec<Tag>,
    /// An alert is sent once its priority reaches this.
    pub min_priority: u32,
    /// Also send the early warnings, `group.forming`, which count as convoys. Listing that type does
    /// the same.
    pub warnings: bool,
}

/// A raising event that has been withheld.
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
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Memory {
    /// The alerts that it has been told of.
    pub told: BTreeMap<IncidentId, Alarm>,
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
    pub settings: &'a Settings,
    pub slice: Slice,
    pub assessed: &'a Latest,
    /// The groups of the slice before.
    pub before: &'a Roster,
}

/// An incident's members in a roster.
pub fn members_in(roster: &Roster, id: &IncidentId) -> Vec<Vehicle> {
    let Some(group) = id.group() else { return vec![id.vehicle.clone()] };
    roster.groups.get(&group).map(|group| group.vehicles.clone()).unwrap_or_default()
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

    fn time_ms(&self) -> Millis {
        self.settings.close_of(self.slice)
    }

    fn withholds(
        &self,
        id: &IncidentId,
        [raised_at, place]: [Point; 2],
        members: &[Vehicle],
    ) -> bool {
        let Filter { tags, min_priority, .. } = self.filter;
        self.rules.mutes_places(raised_at, place, self.time_ms())
            || self.rules.mutes_vehicles(members, self.time_ms())
            || !(tags.is_empty() || tags.iter().any(|tag| self.rules.tags.any_has(members, tag)))
            || self.assessed.get(id).map_or(0, |it| it.priority()) < *min_priority
    }

    fn selects(&self, kind: IncidentKind, is_alert: bool, place: Point) -> bool {
        let Filter { kinds, zones, .. } = self.filter;
        let holds =
            |name: &String| self.rules.zone(name).is_some_and(|it| it.shape.contains(place));
        (kind.is_among(kinds, is_alert) || (kinds.is_empty() && is_alert))
            && (zones.is_empty() || zones.iter().any(holds))
    }

    /// Whether a group was in a muted zone at its event before.
    fn rested_muted(&self, id: &IncidentId) -> bool {
        let group = id.group().and_then(|group| self.before.groups.get(&group));
        group.is_some_and(|group| self.rules.mutes_place(group.place, self.time_ms()))
    }

    pub fn wants_type(&self, event: &Event) -> bool {
        let Filter { types, warnings, .. } = self.filter;
        let event_type = event.event_type();
        types.is_empty()
            || types.contains(&event_type)
            || (*warnings && event_type == EventType::GroupForming)
    }
}

impl Memory {
    /// Notes that a raising event is sent. A crowd is not an alert, and may yet become a convoy.
    fn tell(&mut self, id: IncidentId, is_alert: bool) {
        self.held.remove(&id);
        if is_alert {
            self.told.insert(id, Alarm::Calling);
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
        if let Event::Warning(Warning { vehicles, place, .. }) = event {
            // It would be stale by the end of a mute, so it is not held.
            let is_asked = judge.filter.warnings || !judge.filter.types.is_empty();
            let passes = is_asked
                && judge.selects(IncidentKind::Convoy, true, *place)
                && !judge.withholds(&IncidentId::of(event), [*place; 2], vehicles);
            return passes.then(|| vehicles.clone());
        }
        let (id, kind, place) = (IncidentId::of(event), IncidentKind::of(event), event.place());
        let (known, is_end) = (self.told.get(&id).copied(), is_end(event));
        let (was_told, mut raises) = (known.is_some(), false);
        if is_end {
            self.told.remove(&id);
            if self.held.remove(&id).is_some() && !was_told {
                return None;
            }
        } else if let Event::Group(GroupEvent {
            change: GroupChange::Changed { was, .. }, ..
        }) = event
        {
            let untold =
                if IncidentKind::from(*was).is_alert() { Alarm::Calling } else { Alarm::Quiet };
            let mut alarm = known.unwrap_or(untold);
            raises = alarm.turn(judge.settings, slice, kind.is_alert(), || judge.rested_muted(&id));
            self.told.entry(id.clone()).and_modify(|told| *told = alarm);
            // Setting off again will raise it, so one that stands need not be watched meanwhile.
            if kind == IncidentKind::Stationary && judge.rules.mutes_place(place, judge.time_ms()) {
                self.held.remove(&id);
            }
        } else {
            raises = true;
        }
        let is_news =
            raises || is_end || (judge.filter.every_change && !self.held.contains_key(&id));
        if !is_news || !(was_told || judge.selects(kind, kind.is_alert(), place)) {
            return None;
        }
        let members = judge.members(&id, event);
        if !(was_told && is_end) && judge.withholds(&id, [place; 2], &members) {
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

    /// Takes the latest assessment of an alert that triage has raised, which is of this kind and has
    /// these members now. Returns whether the endpoint is to be told of its start, or of its end.
    pub fn hear(
        &mut self,
        judge: &Judge,
        assessment: &Assessment,
        kind: IncidentKind,
        members: &[Vehicle],
    ) -> bool {
        let Assessment { incident: id, place, called, .. } = assessment;
        if assessment.silence.is_some_and(|silence| silence.ended.is_some()) {
            return self.told.remove(id).is_some();
        }
        let told =
            self.told.get_mut(id).filter(|it| !it.has_lapsed(judge.settings, assessment.raised));
        if let Some(alarm) = told {
            alarm.hear(*called, true);
            return false;
        }
        let alarm = if kind.is_alert() { Alarm::Calling } else { Alarm::Concerned(*called) };
        let is_due = !alarm.has_lapsed(judge.settings, judge.slice)
            && judge.selects(kind, true, *place)
            && !judge.withholds(id, [assessment.raised_at.unwrap_or(*place), *place], members);
        if is_due {
            self.held.remove(id);
            self.told.insert(id.clone(), alarm);
        }
        is_due
    }

    /// Lets a held event go if its incident, with these members and at this place, is no longer withheld.
    pub fn release(
        &mut self,
        judge: &Judge,
        id: &IncidentId,
        vehicles: &[Vehicle],
        seen_at: Option<Point>,
    ) -> Option<Held> {
        let held = self.held.get_mut(id)?;
        held.place = seen_at.unwrap_or(held.place);
        if judge.withholds(id, [held.raised_at, held.place], vehicles) {
            return None;
        }
        let held = held.clone();
        self.tell(id.clone(), held.is_alert);
        Some(held)
    }
}
