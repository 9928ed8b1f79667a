//! What an endpoint must remember of open incidents.

use std::collections::BTreeMap;

use convoy_core::{GroupId, Point, Slice, TripEvent, Vehicle};
use convoy_service::wire::Cursor;
use serde::{Deserialize, Serialize};

use convoy_triage::IncidentId;
use convoy_triage::alarm::Alarm;

/// An incident that the endpoint has been told of. One that was no alert then stays `Quiet`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Told {
    pub alarm: Alarm,
    /// A convoy's members at that time, which only release 0.5.0 recorded.
    pub members: Vec<Vehicle>,
    /// The slice in which it was told. Release 0.4.0 recorded none.
    pub since: Option<Slice>,
    /// How many of a tracker's alarms it has been told of. Release 0.6.0 recorded none.
    pub alarms: u32,
}

/// A raising event that has been withheld.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldEvent {
    pub slice: Slice,
    pub index: u32,
    pub is_alert: bool,
    pub raised_at: Point,
    /// Where the incident was last seen.
    pub place: Point,
}

impl HeldEvent {
    pub fn cursor(&self) -> Cursor {
        Cursor { slice: self.slice, index: Some(self.index) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub event: HeldEvent,
    /// How the incident has fared since.
    pub alarm: Alarm,
    /// The event itself, if it starts an episode. No roster could tell it once retention has deleted it.
    pub start: Option<Box<TripEvent>>,
    /// The slice from which release 0.5.0 did not know whether a convoy's changes had raised it anew.
    pub doubted_from: Option<Slice>,
    /// If the incident has ended, its end and what is to be sent next. Triage's last ruling decides.
    pub ended: Option<(HeldEvent, Next)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Next {
    Event,
    /// No event has raised it.
    Concern,
    End,
    /// The endpoint was told of an earlier raising, so the end follows whatever the ruling is.
    EventOrEnd,
}

impl Held {
    pub fn new(event: HeldEvent, alarm: Alarm) -> Self {
        Self { event, alarm, start: None, doubted_from: None, ended: None }
    }

    /// An end whose alert the endpoint has just been told of.
    pub fn of_end(end: HeldEvent) -> Self {
        Self { ended: Some((end.clone(), Next::End)), ..Self::new(end, Alarm::Quiet) }
    }

    pub fn next(&self) -> Option<Next> {
        self.ended.as_ref().map(|it| it.1)
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Memory {
    pub told: BTreeMap<IncidentId, Told>,
    pub held: BTreeMap<IncidentId, Held>,
}

/// All that a memory has of one incident.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub id: IncidentId,
    told: Option<Told>,
    held: Option<Held>,
}

impl Memory {
    pub fn entry(&self, id: &IncidentId) -> Entry {
        Entry { id: id.clone(), told: self.told.get(id).cloned(), held: self.held.get(id).cloned() }
    }

    /// Forgets the groups that are still open after the slice in which all of them restarted. Returns
    /// those that the endpoint has been told of.
    pub fn end_groups_before(&mut self, restart: Slice) -> Vec<GroupId> {
        let is_old = |id: &IncidentId| id.born < restart && id.group().is_some();
        self.held.retain(|id, it| !is_old(id) || it.ended.is_some());
        let told = self.told.extract_if(.., |id, _| is_old(id));
        told.filter_map(|(id, _)| id.group()).collect()
    }

    /// Takes out the silences and breaches. None of those is ever held.
    pub fn split_silences(&mut self) -> Self {
        let told = self.told.extract_if(.., |id, _| id.subject.is_of_triage()).collect();
        Self { told, held: BTreeMap::new() }
    }

    pub fn set(&mut self, Entry { id, told, held }: Entry) {
        self.told.remove(&id);
        self.held.remove(&id);
        self.told.extend(told.map(|told| (id.clone(), told)));
        self.held.extend(held.map(|held| (id, held)));
    }
}
