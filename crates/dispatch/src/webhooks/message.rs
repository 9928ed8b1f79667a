//! What is posted.

use convoy_core::time::rfc3339;
use convoy_core::{Event, Group, GroupChange, GroupEvent, Slice, SliceEvents, Vehicle};
use convoy_service::Charter;
use convoy_service::wire::Cursor;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::assessed::Latest;
use super::policy::Notice;
use crate::board::incident::IncidentId;
use crate::rules::Rules;
use crate::triage::assessment::{Assessment, Silence};
use crate::triage::ranking::Ranking;

pub struct Message {
    /// Its `webhook-id`.
    pub id: String,
    pub incident: IncidentId,
    pub body: Vec<u8>,
    /// Where the endpoint is once it has taken this, unless it comes out of the feed's order.
    pub cursor: Option<Cursor>,
}

pub struct Writer<'a> {
    pub charter: &'a Charter,
    pub rules: &'a Rules,
    pub assessed: &'a Latest,
}

impl Writer<'_> {
    /// An event as the feed has it, with its members and zones.
    fn data(&self, slice: Slice, event: &Event, vehicles: &[Vehicle]) -> Value {
        let mut line = Vec::new();
        SliceEvents { slice, events: vec![event.clone()] }
            .write_lines(&self.charter.settings, &mut line);
        let mut data: Value = serde_json::from_slice(&line).expect("an event's line is JSON");
        data["vehicles"] = json!(vehicles);
        data["zones"] = self.rules.zones_at(event.place()).into();
        data
    }

    fn message(&self, incident: IncidentId, slice: Slice, key: String, data: Value) -> Message {
        let settings = &self.charter.settings;
        let timestamp = rfc3339(settings.end_of(slice));
        let mut body = json!({ "type": data["type"], "timestamp": timestamp, "data": data });
        if let Some(assessment) = self.assessed.get(&incident) {
            body["assessment"] =
                json!(Ranking::new(settings, &incident, Some(assessment), assessment.raised));
        }
        let id = format!("{}_{slice}_{key}", self.charter.cluster);
        Message { id, incident, body: body.to_string().into_bytes(), cursor: None }
    }

    pub fn of_event(&self, event: &Event, notice: &Notice) -> Message {
        let Notice { slice, index, ref vehicles, released_at } = *notice;
        let mut data = self.data(slice, event, vehicles);
        data["index"] = index.into();
        if let Some(place) = released_at {
            data["released"] = json!({ "lat": place.lat(), "lon": place.lon() });
        }
        let cursor = released_at.is_none().then_some(Cursor { slice, index: Some(index) });
        Message { cursor, ..self.message(IncidentId::of(event), slice, index.to_string(), data) }
    }

    /// A message that has no event in the feed, and so no index.
    fn of_triage(&self, incident: &IncidentId, slice: Slice, data: Value) -> Message {
        let key = format!("a{:016x}", xxh3_64(incident.to_string().as_bytes()));
        self.message(incident.clone(), slice, key, data)
    }

    /// A standing group or a crowd has become an alert. It is told as a change of nothing.
    pub fn of_concern(&self, assessment: &Assessment, group: &Group) -> Option<Message> {
        let Assessment { incident, raised, .. } = assessment;
        let place = assessment.raised_at.unwrap_or(assessment.place);
        let change = GroupChange::Changed { joined: Vec::new(), left: Vec::new(), was: group.kind };
        let (id, size) = (incident.group()?, group.vehicles.len() as u32);
        let event = Event::Group(GroupEvent { id, kind: group.kind, size, place, change });
        let mut data = self.data(*raised, &event, &group.vehicles);
        data.as_object_mut()?.remove("index");
        Some(self.of_triage(incident, *raised, data))
    }

    pub fn of_silence(&self, assessment: &Assessment, silence: Silence) -> Message {
        let Assessment { incident, place, .. } = assessment;
        let (slice, name) = match silence.ended {
            Some((ended, _)) => (ended, "silence.ended"),
            None => (incident.born, "silence.started"),
        };
        let explanation = silence.ended.map_or("it went silent while it moved", |it| it.1.words());
        let data = json!({
            "type": name, "id": incident.to_string(), "kind": "silent", "explanation": explanation,
            "vehicle": incident.vehicle, "vehicles": [incident.vehicle],
            "last_fix": rfc3339(silence.last_fix_ms), "lat": place.lat(), "lon": place.lon(),
            "zones": self.rules.zones_at(*place),
            "slice": slice, "slice_end": rfc3339(self.charter.settings.end_of(slice)),
        });
        self.of_triage(incident, slice, data)
    }
}
