//! Which events an endpoint is told of. It does no I/O.
//!
//! An event *raises* an incident if it starts it, or if triage says so. Such an event passes
//! by kind and zone, unless it is withheld: by a mute, or for want of a tag or of priority. If the
//! incident can move, its event is then held, and is sent late if the cause goes, even if only
//! its last ruling shows that. Whoever was told of an incident is also told of its end, wherever that is and whatever its kind has become.
//!
//! An alert is judged by triage's [`Ruling`] on it, where there is one. So an endpoint that is behind
//! decides as it would have at the time.

use std::collections::BTreeSet;

use convoy_core::{
    Event, EventType, GroupChange, GroupEvent, Millis, Point, Roster, Settings, Slice, SliceEvents,
    Vehicle, Warning,
};
use convoy_service::Charter;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::assessed::{KEPT_SLICES, Latest};
use super::memory::{Entry, Held, HeldEvent, Memory, Next, Told};
use crate::rules::Rules;
use crate::tags::{Tag, Tagged};
use convoy_triage::Ruling;
use convoy_triage::alarm::Alarm;
use convoy_triage::{Assessment, Concern};
use convoy_triage::{IncidentId, IncidentKind, change_members, is_end};
use convoy_triage::{RENEW_SLICES, Subject};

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

impl Filter {
    pub fn wants_ends(&self) -> bool {
        let ends = [EventType::GroupEnded, EventType::RouteEnded, EventType::PaceEnded];
        self.types.is_empty() || ends.iter().any(|it| self.types.contains(it))
    }

    /// A stored one has its zones' IDs. This has their names.
    pub fn shown(&self, rules: &Rules) -> Self {
        Self { zones: self.zones.iter().map(|it| rules.name_of(it)).collect(), ..self.clone() }
    }
}

/// An event to send.
#[derive(Debug, PartialEq)]
pub struct Notice {
    pub slice: Slice,
    pub index: u32,
    pub vehicles: Vec<Vehicle>,
    /// Where the incident is, and after which slice, if its event was held.
    pub released_at: Option<(Point, Slice)>,
    /// What has changed in the memory since the notice before, up to and with this event.
    pub learnt: Vec<Entry>,
}

/// What an event is judged by.
pub struct Judge<'a> {
    pub filter: &'a Filter,
    pub rules: &'a Rules,
    pub settings: Settings,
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

/// Whether a ruling records that a member had a tag.
pub fn lists(ruling: &Ruling, tag: &Tag) -> bool {
    let none = Tagged::default();
    Tagged { watched: ruling.watched, ..none }.has(tag)
        || ruling.owners.iter().any(|owner| Tagged { owner, ..none }.has(tag))
        || ruling.cargoes.iter().any(|cargo| Tagged { cargo, ..none }.has(tag))
}

impl<'a> Judge<'a> {
    pub fn new(
        charter: &Charter,
        (filter, rules): (&'a Filter, &'a Rules),
        slice: Slice,
        assessed: &'a Latest,
        before: &'a Roster,
    ) -> Self {
        let settings = charter.at(slice).settings;
        Self { filter, rules, settings, slice, assessed, before }
    }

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

    /// Whether an incident lacks the tag or the priority that the filter asks for.
    fn falls_short(&self, assessment: Option<&Assessment>, members: &[Vehicle]) -> bool {
        let (Filter { tags, min_priority, .. }, then) =
            (self.filter, self.rules.at(self.time_ms()));
        let had = |tag: &Tag| members.iter().any(|it| tag.picks(then.tags(it)));
        // Triage does not follow an episode of which a new board finds nothing retained.
        let current = assessment.filter(|it| it.due() + RENEW_SLICES >= self.slice);
        let has = |tag| match current.and_then(|it| it.ruling.as_ref()) {
            Some(ruling) => lists(ruling, tag) || (ruling.is_abridged() && had(tag)),
            None => had(tag),
        };
        !(tags.is_empty() || tags.iter().any(has))
            || assessment.map_or(0, Assessment::priority) < *min_priority
    }

    fn mutes(&self, ruling: Option<&Ruling>, places: [Point; 2], members: &[Vehicle]) -> bool {
        let by_rules = || {
            self.rules.mutes_places(places[0], places[1], self.time_ms())
                || self.rules.mutes_all(members, self.time_ms())
        };
        ruling.map_or_else(by_rules, |it| it.muted)
    }

    /// An incident's latest assessment, unless that is of an alert which closed in an earlier slice.
    fn assessment(&self, id: &IncidentId) -> Option<&Assessment> {
        self.assessed.get(id).map(|it| &**it).filter(|it| it.slice == self.slice || !it.is_closed())
    }

    /// Triage's ruling on an incident and its place then, if that is from this slice or later.
    fn ruling_since(&self, id: &IncidentId, slice: Slice) -> Option<(&Ruling, Point)> {
        let assessment = self.assessment(id).filter(|it| it.slice >= slice)?;
        Some((assessment.ruling.as_ref()?, assessment.place))
    }

    /// The assessment with which an alert closed at its end, and whether that lets it be sent.
    fn last_word(&self, id: &IncidentId, end: &HeldEvent) -> Option<(&Assessment, bool)> {
        let last = self.assessed.get(id).filter(|it| it.slice == end.slice)?;
        let ruling = last.ruling.as_ref().filter(|it| it.closed)?;
        Some((last, !ruling.muted && !self.falls_short(Some(last), &[])))
    }

    /// Whether the filter, which may have been changed since, selects an event that was held.
    fn still_selects(&self, id: &IncidentId, event: &HeldEvent) -> bool {
        let kind = match id.subject {
            Subject::Route => IncidentKind::Route,
            Subject::Pace => IncidentKind::Pace,
            _ if event.is_alert => IncidentKind::Convoy,
            _ => IncidentKind::Crowd,
        };
        Self { slice: event.slice, ..*self }.selects(kind, event.is_alert, event.raised_at)
    }

    pub fn selects(&self, kind: IncidentKind, is_alert: bool, place: Point) -> bool {
        let Filter { kinds, zones, .. } = self.filter;
        let holds = |zone: &String| self.rules.zone_held(zone, place, self.time_ms());
        (kind.is_among(kinds, is_alert) || (kinds.is_empty() && is_alert))
            && (zones.is_empty() || zones.iter().any(holds))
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
    /// Notes that an incident's first or raising event is sent. A crowd is not an alert, and may yet become a convoy.
    fn tell(&mut self, judge: &Judge, id: &IncidentId, alarm: Alarm) {
        self.held.remove(id);
        let told = Told { alarm, members: Vec::new(), since: Some(judge.slice), alarms: 0 };
        self.told.insert(id.clone(), told);
    }

    /// What the endpoint was told of an incident, if that was as an alert.
    fn alerted(&mut self, id: &IncidentId) -> Option<&mut Told> {
        self.told.get_mut(id).filter(|it| it.alarm != Alarm::Quiet)
    }

    /// Takes the events of a slice that follow an index, and returns those to send, in order.
    pub fn take(
        &mut self,
        judge: &Judge,
        events: &SliceEvents,
        first_index: u32,
        after: Option<u32>,
    ) -> Vec<Notice> {
        let (slice, mut notices, mut learnt) = (events.slice, Vec::new(), Vec::new());
        for (index, event) in (first_index..).zip(&events.events).filter(|it| Some(it.0) > after) {
            let id = IncidentId::of(event);
            // The slice has been numbered anew since the endpoint was told of this event.
            if after.is_some_and(|it| it < first_index)
                && self.told.get(&id).is_some_and(|it| it.since == Some(slice))
            {
                continue;
            }
            let before = self.entry(&id);
            let vehicles = self.judge(judge, &id, index, event);
            learnt.extend(Some(self.entry(&id)).filter(|entry| *entry != before));
            if let Some(vehicles) = vehicles.filter(|_| judge.wants_type(event)) {
                let learnt = std::mem::take(&mut learnt);
                notices.push(Notice { slice, index, vehicles, released_at: None, learnt });
            }
        }
        notices
    }

    /// Takes a change of a group that was of this kind, and returns whether it raises an alert.
    fn turn(&mut self, judge: &Judge, id: &IncidentId, event: &Event, was: IncidentKind) -> bool {
        let (kind, told) = (IncidentKind::of(event), self.alerted(id).map(|it| it.alarm));
        let known = self.held.get(id).map(|it| it.alarm).or(told);
        let mut alarm = known.unwrap_or(if was.is_alert() { Alarm::Calling } else { Alarm::Quiet });
        let turns = alarm.turn(&judge.settings, judge.slice, kind.is_alert(), || false);
        self.alerted(id).into_iter().for_each(|told| told.alarm = alarm);
        self.held
            .entry(id.clone())
            .and_modify(|it| (it.alarm, it.event.place) = (alarm, event.place()));
        // Only a slice from before triage began has no word of it.
        kind.is_alert() && judge.assessment(id).map_or(turns, |it| it.raised == judge.slice)
    }

    fn hold_concern(&mut self, id: &IncidentId, end: HeldEvent) {
        let ended = Some((end.clone(), Next::Concern));
        self.held.insert(id.clone(), Held { ended, ..Held::new(end, Alarm::Quiet) });
    }

    /// Returns the incident's members if the event is to be sent.
    fn judge(
        &mut self,
        judge: &Judge,
        id: &IncidentId,
        index: u32,
        event: &Event,
    ) -> Option<Vec<Vehicle>> {
        let (kind, place, slice) = (IncidentKind::of(event), event.place(), judge.slice);
        let withholds = |ruling, members: &[Vehicle]| {
            judge.mutes(ruling, [place; 2], members)
                || judge.falls_short(judge.assessment(id), members)
        };
        if let Event::Warning(Warning { vehicles, .. }) = event {
            // It would be stale by the end of a mute, so it is not held.
            let is_asked = judge.filter.warnings || !judge.filter.types.is_empty();
            let passes = is_asked
                && judge.selects(IncidentKind::Convoy, true, place)
                && !withholds(None, vehicles);
            return passes.then(|| vehicles.clone());
        }
        let (was_alerted, is_end) = (self.alerted(id).is_some(), is_end(event));
        let was_told = was_alerted || (is_end && self.told.contains_key(id));
        let here = HeldEvent { slice, index, is_alert: kind.is_alert(), raised_at: place, place };
        let is_untold_concern = is_end
            && !was_alerted
            && judge.assessment(id).is_some_and(|it| it.concern.is_some() && it.bygone.is_none());
        if is_untold_concern && was_told && !self.held.contains_key(id) {
            // It stays told until its end has followed the concern, or has been sent without.
            self.hold_concern(id, here);
            return None;
        } else if is_end {
            self.told.remove(id);
            if let Some(held) = self.held.remove(id).filter(|it| it.doubted_from.is_none()) {
                if held.alarm != Alarm::Quiet {
                    let next = if was_told { Next::EventOrEnd } else { Next::Event };
                    self.held.insert(id.clone(), Held { ended: Some((here, next)), ..held });
                    return None;
                } else if !was_told {
                    if is_untold_concern {
                        self.hold_concern(id, here);
                    }
                    return None;
                }
            }
        }
        let raises = match event {
            Event::Group(GroupEvent { change: GroupChange::Changed { was, .. }, .. }) => {
                self.turn(judge, id, event, (*was).into())
            }
            _ => !is_end,
        };
        let is_news =
            raises || is_end || (judge.filter.every_change && !self.held.contains_key(id));
        if !is_news || !(was_told || judge.selects(kind, kind.is_alert(), place)) {
            if is_untold_concern {
                self.hold_concern(id, here);
            }
            return None;
        }
        let members = judge.members(id, event);
        let alarm = if kind.is_alert() { Alarm::Calling } else { Alarm::Quiet };
        let ruling = judge.ruling_since(id, slice).filter(|_| raises).map(|it| it.0);
        if !(was_told && is_end) && withholds(ruling, &members) {
            if raises && kind != IncidentKind::Stationary {
                let start = match event {
                    Event::Trip(start) => Some(Box::new(start.clone())),
                    _ => None,
                };
                self.held.insert(id.clone(), Held { start, ..Held::new(here, alarm) });
            } else if is_untold_concern {
                self.hold_concern(id, here);
            }
            return None;
        }
        if raises {
            self.tell(judge, id, alarm);
        } else if !is_end && judge.wants_type(event) && !self.told.contains_key(id) {
            self.tell(judge, id, Alarm::Quiet);
        }
        Some(members)
    }

    /// Takes an assessment of an alert that triage has raised, which is of this kind and has these
    /// members now. Returns whether the endpoint is to be told of its start, or of its end.
    pub fn hear(
        &mut self,
        judge: &Judge,
        assessment: &Assessment,
        kind: IncidentKind,
        members: &[Vehicle],
    ) -> bool {
        let Assessment { incident: id, place, called, raised, ruling, .. } = assessment;
        if assessment.silence.is_some_and(|silence| silence.ended.is_some()) {
            return self.told.remove(id).is_some();
        }
        let is_same = |it: &&mut Told| {
            !it.alarm.has_lapsed(&judge.settings, *raised)
                && it.since.is_none_or(|since| *raised <= since)
                && assessment.alarms() <= it.alarms
        };
        let told = self.alerted(id).filter(is_same);
        if let Some(told) = told {
            told.alarm.hear(*called, true);
            return false;
        }
        let alarm = if kind.is_alert() { Alarm::Calling } else { Alarm::Concerned(*called) };
        let places = [assessment.raised_at.unwrap_or(*place), *place];
        let is_due = (assessment.bygone.is_some()
            || !alarm.has_lapsed(&judge.settings, judge.slice))
            && judge.selects(kind, true, places[0])
            && !judge.mutes(ruling.as_ref(), places, members)
            && !judge.falls_short(Some(assessment), members);
        if is_due {
            self.tell(judge, id, alarm);
            self.told.entry(id.clone()).and_modify(|it| it.alarms = assessment.alarms());
        }
        is_due
    }

    /// Returns whether to send a concern that was withheld until its group ended. The end is then next.
    pub fn hear_last(&mut self, judge: &Judge, id: &IncidentId) -> bool {
        let ended = self.held.get(id).and_then(|it| it.ended.clone());
        let Some((end, Next::Concern)) = ended else { return false };
        let Some((last, passes)) = judge.last_word(id, &end) else { return false };
        let raised_at = last.raised_at.unwrap_or(last.place);
        let is_crowd = last.concern == Some(Concern::MovingCrowd);
        let kind = if is_crowd { IncidentKind::Crowd } else { IncidentKind::Stationary };
        let is_due = passes && judge.selects(kind, true, raised_at);
        self.held.remove(id);
        let is_known = self.told.remove(id).is_some() || is_due;
        self.held.extend(is_known.then(|| (id.clone(), Held::of_end(end))));
        is_due
    }

    /// [`Self::release`] for an incident that has ended.
    fn release_ended(&mut self, judge: &Judge, id: &IncidentId) -> Option<HeldEvent> {
        let held = self.held.remove(id)?;
        let (end, next) = held.ended.clone()?;
        match (next, judge.last_word(id, &end)) {
            (Next::End, _) => return Some(end),
            (Next::Event, _) if !judge.still_selects(id, &held.event) => {}
            (Next::Event | Next::EventOrEnd, Some((last, true))) => {
                self.held.insert(id.clone(), Held::of_end(end));
                return Some(HeldEvent { place: last.place, ..held.event });
            }
            (_, None | Some((_, true))) if judge.slice < end.slice + KEPT_SLICES => {
                self.held.insert(id.clone(), held);
            }
            (Next::EventOrEnd, _) => return Some(end),
            _ if self.told.remove(id).is_some() => return Some(end),
            _ => {}
        }
        None
    }

    /// Lets a held event go if its incident, which has these members, is no longer withheld.
    pub fn release(
        &mut self,
        judge: &Judge,
        id: &IncidentId,
        members: &[Vehicle],
    ) -> Option<HeldEvent> {
        if self.held.get(id)?.ended.is_some() {
            return self.release_ended(judge, id);
        }
        let was_alerted = self.alerted(id).is_some();
        let Held { event, alarm, doubted_from, .. } = self.held.get_mut(id)?;
        let assessment = judge.assessment(id);
        doubted_from.take_if(|first| assessment.is_some_and(|it| it.raised >= *first));
        let is_refuted =
            doubted_from.is_some() && assessment.is_some_and(|it| it.slice >= event.slice);
        if is_refuted || alarm.has_lapsed(&judge.settings, judge.slice) {
            self.held.remove(id);
            return None;
        } else if doubted_from.is_some() {
            return None;
        }
        let (ruling, ruled_at) = judge.ruling_since(id, event.slice).unzip();
        let place = ruled_at.unwrap_or(event.place);
        if judge.mutes(ruling, [event.raised_at, place], members)
            || judge.falls_short(judge.assessment(id), members)
            || !(was_alerted || judge.still_selects(id, event))
        {
            return None;
        }
        let (event, alarm) = (HeldEvent { place, ..event.clone() }, *alarm);
        self.tell(judge, id, alarm);
        // It tells nothing of a concern for which the group has been raised anew since.
        self.told.entry(id.clone()).and_modify(|told| told.since = Some(event.slice));
        Some(event)
    }

    /// Keeps what still holds once the cursor has been moved to the judge's slice, whose groups it has.
    /// `open` has the other alerts that were open then.
    pub fn move_to(&mut self, judge: &Judge, open: &BTreeSet<&IncidentId>, is_forward: bool) {
        let alarm_there = |id: &IncidentId, alarm: Alarm| {
            let Some(group) = id.group() else { return open.contains(id).then_some(alarm) };
            let calls = IncidentKind::from(judge.before.groups.get(&group)?.kind).is_alert();
            match alarm {
                Alarm::Quiet => (!calls).then_some(alarm),
                _ if calls => Some(Alarm::Calling),
                Alarm::Calling => is_forward.then_some(Alarm::Resting(judge.slice)),
                _ => (alarm.rests_since() <= Some(judge.slice)).then_some(alarm),
            }
        };
        let keeps = |id: &IncidentId, alarm: &mut Alarm| {
            alarm_there(id, *alarm).map(|there| *alarm = there).is_some()
        };
        let lives =
            |id: &IncidentId| id.group().is_some_and(|it| judge.before.groups.contains_key(&it));
        self.told.retain(|id, told| {
            (told.alarm == Alarm::Quiet && lives(id)) || keeps(id, &mut told.alarm)
        });
        self.held.retain(|id, held| held.event.slice <= judge.slice && keeps(id, &mut held.alarm));
        if !is_forward {
            for (id, told) in &mut self.told {
                told.alarms = told.alarms.min(judge.assessed.get(id).map_or(0, |it| it.alarms()));
            }
            for told in self.told.iter_mut().filter(|it| it.0.group().is_some()).map(|it| it.1) {
                told.since = told.since.min(Some(judge.slice));
            }
        }
    }
}
