//! What is posted.

use convoy_api::restart;
use convoy_core::time::rfc3339;
use convoy_core::{
    Ending, Event, Group, GroupChange, GroupEvent, GroupId, Kind, Point, Slice, SliceEvents,
    Vehicle,
};
use convoy_service::wire::{Cursor, Losses};
use convoy_service::{Charter, Descent};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::assessed::Latest;
use super::memory::Entry;
use super::policy::Notice;
use super::restated;
use crate::rules::Rules;
use crate::triage::ranking::Ranking;
use convoy_triage::{Assessment, Bygone, Silence};
use convoy_triage::{IncidentId, is_end};

pub struct Message {
    /// Its `webhook-id` is made of the timeline of `sent_in`, this slice, and this key.
    pub id: (Slice, String),
    /// A later slice if it has been released, since a restore may not have done so.
    pub sent_in: Slice,
    pub incident: IncidentId,
    pub body: Vec<u8>,
    pub receipt: Receipt,
}

impl Message {
    pub fn webhook_id(&self, descent: &Descent) -> String {
        format!("{}_{}_{}", descent.timeline_of(self.sent_in), self.id.0, self.id.1)
    }
}

/// What it means that a message has been taken.
#[derive(Default)]
pub struct Receipt {
    /// Where the endpoint then is, unless the message comes out of the feed's order.
    pub cursor: Option<Cursor>,
    /// Its event's place in the feed, if that was held.
    pub released: Option<Cursor>,
    pub learnt: Vec<Entry>,
}

pub struct Writer<'a> {
    pub charter: &'a Charter,
    pub rules: &'a Rules,
    pub assessed: &'a Latest,
}

/// Where an incident is, and after which slice, when its message is released.
fn release(place: Point, now: Slice) -> Value {
    json!({ "lat": place.lat(), "lon": place.lon(), "slice": now })
}

impl Writer<'_> {
    fn zones(&self, slice: Slice, place: Point) -> Vec<String> {
        self.rules.zones_that_held(place, self.charter.settings.close_of(slice))
    }

    /// An event as the feed has it, with its members and zones.
    fn data(&self, slice: Slice, event: &Event, vehicles: &[Vehicle]) -> Value {
        let mut line = Vec::new();
        SliceEvents { slice, events: vec![event.clone()] }
            .write_lines(&self.charter.settings, &mut line);
        let mut data: Value = serde_json::from_slice(&line).expect("an event's line is JSON");
        data["vehicles"] = json!(vehicles);
        data["zones"] = self.zones(slice, event.place()).into();
        data
    }

    fn ranking(&self, assessment: &Assessment, has_ended: bool) -> Ranking {
        let Assessment { incident, raised, .. } = assessment;
        let settings = self.charter.at(incident.born).settings;
        let mut ranking = Ranking::new(&settings, incident, Some(assessment), *raised);
        ranking.priority /= if has_ended { 2 } else { 1 };
        ranking
    }

    fn message(
        &self,
        incident: IncidentId,
        (slice, key): (Slice, String),
        data: Value,
        ranking: Option<Ranking>,
    ) -> Message {
        // An alarm comes before its slice has closed, and that slice may have ended long before the press.
        let timestamp = match data["type"] == "guard.started" && data["reason"] == "alarm" {
            true => data["since"].clone(),
            false => rfc3339(self.charter.settings.end_of(slice)).into(),
        };
        let sent_in = data["released"]["slice"].as_i64().unwrap_or(slice);
        let mut body = json!({ "type": data["type"], "timestamp": timestamp, "data": data });
        if let Some(ranking) = ranking {
            body["assessment"] = json!(ranking);
        }
        let (id, body) = ((slice, key), body.to_string().into_bytes());
        Message { id, sent_in, incident, body, receipt: Receipt::default() }
    }

    pub fn of_event(&self, event: &Event, notice: Notice) -> Message {
        let Notice { slice, index, vehicles, released_at, learnt } = notice;
        let (incident, mut data) = (IncidentId::of(event), self.data(slice, event, &vehicles));
        data["index"] = index.into();
        let (mut receipt, cursor) =
            (Receipt { learnt, ..Receipt::default() }, Cursor { slice, index: Some(index) });
        match released_at {
            Some((place, now)) => {
                data["released"] = release(place, now);
                receipt.released = Some(cursor);
            }
            None => receipt.cursor = Some(cursor),
        }
        let ranking = self.assessed.get(&incident).map(|it| self.ranking(it, is_end(event)));
        Message { receipt, ..self.message(incident, (slice, index.to_string()), data, ranking) }
    }

    /// A message that has no event in the feed, and so no index. It is sent after the slice `now`.
    fn of_triage(
        &self,
        assessment: &Assessment,
        [slice, now]: [Slice; 2],
        mut data: Value,
    ) -> Message {
        let incident = assessment.incident.clone();
        let has_ended = assessment.silence.is_some_and(|it| it.ended.is_some());
        let released = (!has_ended && now > slice).then(|| Cursor::after_slice(slice));
        if released.is_some() {
            data["released"] = release(assessment.place, now);
        }
        // A silence can end in the slice in which it starts.
        let mark = if has_ended && (slice == incident.born || slice == assessment.raised) {
            'e'
        } else {
            'a'
        };
        let mut key = format!("{mark}{:016x}", xxh3_64(incident.to_string().as_bytes()));
        if !has_ended && assessment.alarms() > 1 {
            key += &format!("x{}", assessment.alarms());
        }
        let (ranking, receipt) =
            (self.ranking(assessment, has_ended), Receipt { released, ..Receipt::default() });
        Message { receipt, ..self.message(incident, (slice, key), data, Some(ranking)) }
    }

    /// A standing group or a crowd has become an alert. It is told as a change of nothing.
    pub fn of_concern(
        &self,
        assessment: &Assessment,
        group: &Group,
        now: Slice,
    ) -> Option<Message> {
        let Assessment { incident, raised, .. } = assessment;
        let place = assessment.raised_at.unwrap_or(assessment.place);
        let change = GroupChange::Changed { joined: Vec::new(), left: Vec::new(), was: group.kind };
        let (id, size) = (incident.group()?, group.vehicles.len() as u32);
        let event = Event::Group(GroupEvent { id, kind: group.kind, size, place, change });
        let mut data = self.data(*raised, &event, &group.vehicles);
        data.as_object_mut()?.remove("index");
        Some(self.of_triage(assessment, [*raised, now], data))
    }

    /// A gathering that release 0.5.0 judged after its end, as its concern and that end.
    /// The end is out of the feed's order, since it had to wait for that verdict, so it is a released event.
    pub fn of_bygone(&self, assessment: &Assessment, bygone: &Bygone) -> Option<[Message; 2]> {
        let (place, vehicles) = (assessment.place, bygone.members.clone());
        let concern = self.of_concern(
            assessment,
            &Group { kind: Kind::Stationary, vehicles, place },
            assessment.raised,
        )?;
        let notice = Notice {
            slice: assessment.slice,
            index: bygone.index,
            vehicles: bygone.last_members.clone(),
            released_at: Some((bygone.end.place, assessment.slice)),
            learnt: Vec::new(),
        };
        let end = self.of_event(&Event::Group(bygone.end.clone()), notice);
        Some([concern, Message { receipt: Receipt::default(), ..end }])
    }

    /// The end of a group whose events are lost. The feed lacks it, so it has no index.
    pub fn of_lost_end(&self, slice: Slice, id: GroupId, group: &Group) -> Message {
        let (incident, Group { kind, vehicles, place }) = (IncidentId::from(&id), group);
        let (size, change) = (vehicles.len() as u32, GroupChange::Ended(Ending::Silent));
        let end = Event::Group(GroupEvent { id, kind: *kind, size, place: *place, change });
        let mut data = self.data(slice, &end, vehicles);
        data.as_object_mut().map(|fields| fields.remove("index"));
        let key = format!("e{:016x}", xxh3_64(incident.to_string().as_bytes()));
        let ranking = self.assessed.get(&incident).map(|it| self.ranking(it, true));
        self.message(incident, (slice, key), data, ranking)
    }

    /// A start that a reset in slice `now` has sent again, for the timeline that begins at `parting`.
    pub fn of_restated(&self, [parting, now]: [Slice; 2], start: &Event) -> Message {
        let mut data = self.data(now, start, &Vec::from_iter(start.vehicles().cloned()));
        let (incident, key) = (IncidentId::of(start), restated::release(&mut data));
        let ranking = self.assessed.get(&incident).map(|it| self.ranking(it, false));
        let message = self.message(incident, (now, key), data, ranking);
        Message { id: (parting, message.id.1), sent_in: parting, ..message }
    }

    pub fn of_restart(&self, losses: &Losses, slice: Slice) -> Message {
        let data = restart::data(&self.charter.settings, losses, slice);
        let incident = IncidentId::from(&GroupId { born: slice, vehicle: Vehicle::default() });
        self.message(incident, (slice, restart::KEY.into()), data, None)
    }

    pub fn of_silence(&self, assessment: &Assessment, silence: Silence, now: Slice) -> Message {
        let Assessment { incident, place, raised, raised_at, .. } = assessment;
        let (slice, name, place) = match silence.ended {
            Some((ended, _)) => (ended, "silence.ended", place),
            None => (*raised, "silence.started", raised_at.as_ref().unwrap_or(place)),
        };
        let explanation = silence.ended.map_or("it went silent while it moved", |it| it.1.words());
        // An alarm is sent before the close, so only its entry tells the same zones at any time.
        let zones = match assessment.ruling.as_ref().filter(|_| assessment.is_from_ledger()) {
            Some(ruling) => ruling.zones.clone(),
            None => self.zones(slice, *place),
        };
        let mut data = json!({
            "type": name, "id": incident.to_string(), "kind": "silent", "explanation": explanation,
            "vehicle": incident.vehicle, "vehicles": [incident.vehicle],
            "last_fix": rfc3339(silence.last_fix_ms), "lat": place.lat(), "lon": place.lon(),
            "zones": zones,
            "slice": slice, "slice_end": rfc3339(self.charter.settings.end_of(slice)),
        });
        if let (Some(rule), Some(fields)) = (incident.subject.rule(), data.as_object_mut()) {
            data["since"] = fields.remove("last_fix").into();
            data["type"] = name.replace("silence", "guard").into();
            data["kind"] = "guard".into();
            data["reason"] = rule.name().into();
            data["explanation"] =
                silence.ended.map(|it| it.1.words()).or(assessment.breach()).into();
        }
        self.of_triage(assessment, [slice, now], data)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use convoy_core::Kind::Convoy;
    use convoy_core::Settings;

    use super::*;
    use crate::testing::*;
    use convoy_triage::Reason;
    use convoy_triage::SilenceEnd;

    fn assessment(incident: &str, silence: Option<Silence>) -> Assessment {
        Assessment {
            incident: incident.parse().unwrap(),
            slice: 1,
            raised: 1,
            raised_at: None,
            called: 1,
            place: at(ROAD),
            concern: None,
            silence,
            motion: None,
            others_near: None,
            reasons: vec![(Reason::EmptyRoad, 50)],
            earlier: Vec::new(),
            ruling: None,
            bygone: None,
        }
    }

    fn write(message: impl Fn(&Writer) -> Message) -> ((Slice, String), Value) {
        let charter = Charter {
            cluster: "c".into(),
            settings: Settings::default(),
            first_slice: 0,
            clock_speed: 1,
            clock_origin_ms: 0,
            changes: Vec::new(),
            versions: Vec::new(),
        };
        let known = assessment("1-a0", None);
        let assessed = &Latest::from([(known.incident.clone(), Arc::new(known))]);
        let message = message(&Writer { charter: &charter, rules: &rules(Vec::new()), assessed });
        let mut body: Value = serde_json::from_slice(&message.body).unwrap();
        (message.id, body["assessment"]["priority"].take())
    }

    #[test]
    fn an_end_has_half_the_priority() {
        let notice = || Notice {
            slice: 1,
            index: 0,
            vehicles: five("a"),
            released_at: None,
            learnt: vec![],
        };
        let events = [starts("a", Convoy, ROAD), ends("a", Convoy, ROAD)];
        assert_eq!(events.map(|event| write(|it| it.of_event(&event, notice())).1), [50, 25]);
    }

    #[test]
    fn a_breach_that_was_held_gives_its_present_place() {
        let silence = Silence { last_fix_ms: 0, ended: None };
        let breach =
            Assessment { raised_at: Some(at(DEPOT)), ..assessment("corridor-1-t", Some(silence)) };
        for (now, released) in [(1, None), (30, Some(at(ROAD).lon()))] {
            write(|writer| {
                let message = writer.of_silence(&breach, silence, now);
                let body: Value = serde_json::from_slice(&message.body).unwrap();
                assert_eq!(body["data"]["released"]["lon"].as_f64(), released);
                message
            });
        }
    }

    #[test]
    fn a_silence_that_ends_in_its_first_slice_has_two_ids() {
        let [start, end] = [None, Some((1, SilenceEnd::Reported))].map(|ended| {
            let silence = Silence { last_fix_ms: 0, ended };
            write(|it| it.of_silence(&assessment("silent-1-t", Some(silence)), silence, 1))
        });
        assert_ne!(start.0, end.0);
        assert_eq!([start.1, end.1], [50, 25]);
    }
}
