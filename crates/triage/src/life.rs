//! An incident as its events leave it: its members, its place, and when it was last raised.

use convoy_core::{Event, Group, GroupChange, GroupEvent, Millis, Point, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use crate::alarm::{self, Alarm};
use crate::{IncidentKind, Rules, change_members};

const STRANGERS_MAX: usize = 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Life {
    pub kind: IncidentKind,
    /// Sorted. After the end, the last members.
    pub vehicles: Vec<Vehicle>,
    pub place: Point,
    /// The place of its last event.
    pub event_place: Point,
    pub alarm: Alarm,
    /// When and where it last began to call for a dispatcher, or else its birth.
    pub raised: (Slice, Point),
    /// Whether that was before the events that have been read, so that `raised` is a guess.
    pub raised_unseen: bool,
    /// Its members when it was raised.
    pub as_raised: Vec<Vehicle>,
    /// Whether it has since been seen outside the muted zone in which it was raised.
    pub escaped: bool,
    /// Those who kept a mute of its other members from covering it, and have left. They still do.
    pub strangers: Vec<Vehicle>,
    /// If it was raised again in a muted zone, the earlier raising that no zone covered.
    pub shown_since: Option<Slice>,
}

impl Life {
    pub fn new(kind: IncidentKind, vehicles: Vec<Vehicle>, slice: Slice, place: Point) -> Self {
        Self {
            kind,
            as_raised: if kind.is_alert() { vehicles.clone() } else { Vec::new() },
            vehicles,
            place,
            event_place: place,
            alarm: if kind.is_alert() { Alarm::Calling } else { Alarm::Quiet },
            raised: (slice, place),
            raised_unseen: false,
            escaped: false,
            strangers: Vec::new(),
            shown_since: None,
        }
    }

    /// Takes the group as a later slice has it, if the events between cannot be read.
    pub fn resume(&mut self, settings: &Settings, slice: Slice, group: &Group) {
        (self.kind, self.vehicles) = (group.kind.into(), group.vehicles.clone());
        self.alarm.turn(settings, slice, self.kind.is_alert(), || false);
    }

    /// Its group as a roster would list it.
    pub fn group(&self) -> Option<Group> {
        let kind = self.kind.of_group()?;
        Some(Group { kind, vehicles: self.vehicles.clone(), place: self.event_place })
    }

    pub fn is_alert(&self) -> bool {
        self.alarm != Alarm::Quiet
    }

    /// A muted zone covers it while it holds both this place and its present one. Zones are muted
    /// against chance groups, so none covers a breach: an SOS in a depot is an SOS.
    pub fn zone_anchor(&self) -> Option<Point> {
        (!self.escaped && self.kind != IncidentKind::Guard).then_some(if self.is_alert() {
            self.raised.1
        } else {
            self.place
        })
    }

    pub fn is_in_muted_zone(&self, rules: &dyn Rules, time_ms: Millis) -> bool {
        self.zone_anchor().is_some_and(|anchor| rules.mutes_places(anchor, self.place, time_ms))
    }

    pub fn has_muted_members(&self, rules: &dyn Rules, time_ms: Millis) -> bool {
        rules.mutes_all(self.vehicles.iter().chain(&self.strangers), time_ms)
    }

    /// Whether it is an alert whose members are no longer those that were raised.
    pub fn is_taken_over(&self, settings: &Settings) -> bool {
        self.is_alert() && alarm::is_taken_over(settings, &self.as_raised, &self.vehicles)
    }

    /// Takes a place at which it has been since it was raised.
    pub fn pass(&mut self, rules: &dyn Rules, place: Point, time_ms: Millis) {
        self.escaped = self.escaped
            || (self.is_alert()
                && !self.raised_unseen
                && rules.mutes_place(self.raised.1, time_ms)
                && !rules.mutes_places(self.raised.1, place, time_ms));
    }

    /// Makes it a new alert. `before` is its alarm until now.
    fn raise(&mut self, settings: &Settings, rules: &dyn Rules, before: Alarm, to: (Slice, Point)) {
        let until_ms = settings.close_of(before.lapses(settings).map_or(to.0, |it| it.min(to.0)));
        let was_shown = before != Alarm::Quiet
            && (self.escaped || !rules.mutes_places(self.raised.1, self.event_place, until_ms));
        let shown_since = was_shown.then_some(self.raised.0).or(self.shown_since);
        self.shown_since = shown_since.filter(|_| rules.mutes_place(to.1, settings.close_of(to.0)));
        (self.raised, self.raised_unseen, self.escaped) = (to, false, false);
        self.as_raised = self.vehicles.clone();
        self.strangers.clear();
    }

    /// Makes it a new alert without an event. Unless it is one by its kind, have its alarm hear why.
    pub fn raise_anew(&mut self, settings: &Settings, rules: &dyn Rules, to: (Slice, Point)) {
        self.raise(settings, rules, self.alarm, to);
        self.alarm = if self.kind.is_alert() { Alarm::Calling } else { Alarm::Quiet };
    }

    /// Takes a change or an end. `heeds_members` says whether new members can raise it anew, which
    /// they could not before release 0.5.0.
    pub fn apply(
        &mut self,
        settings: &Settings,
        rules: &dyn Rules,
        heeds_members: bool,
        slice: Slice,
        event: &Event,
    ) {
        let (time_ms, place) = (settings.close_of(slice), event.place());
        if !self.alarm.has_lapsed(settings, slice) {
            // A mute may have begun while it was away.
            self.pass(rules, self.event_place, time_ms);
        }
        if let Event::Group(GroupEvent {
            change: GroupChange::Changed { joined, left, .. }, ..
        }) = event
        {
            change_members(&mut self.vehicles, joined, left);
            if self.is_alert() && rules.mutes_all(&self.vehicles, time_ms) {
                let strangers = left.iter().filter(|it| !rules.mutes_vehicle(it, time_ms));
                self.strangers.extend(strangers.cloned());
                self.strangers.truncate(STRANGERS_MAX);
            }
            // The few that are left of a crowd are not the queue that somebody may have resolved.
            let is_a_remnant =
                self.kind == IncidentKind::Crowd && 2 * self.vehicles.len() <= self.as_raised.len();
            self.kind = IncidentKind::of(event);
            let (before, calls) = (self.alarm, self.kind.is_alert());
            let rested_muted = || rules.mutes_place(self.event_place, time_ms);
            if self.alarm.turn(settings, slice, calls, rested_muted)
                || (calls && heeds_members && (is_a_remnant || self.is_taken_over(settings)))
            {
                self.raise(settings, rules, before, (slice, place));
            }
        }
        (self.place, self.event_place) = (place, place);
        if !self.alarm.has_lapsed(settings, slice) {
            self.pass(rules, place, time_ms);
        }
    }
}
