//! Entries as the feed and `scan` give them.

use convoy_core::time::rfc3339;
use convoy_core::{Settings, Slice, Vehicle};
use serde::Serialize;

use crate::{Assessment, Concern, Entry, IncidentKind, Motion};

#[derive(Serialize)]
struct Reason {
    points: u32,
    text: String,
}

/// One event. It begins and ends like those of detection.
#[derive(Serialize)]
pub struct Line<'a> {
    slice_end: String,
    r#type: &'static str,
    id: String,
    kind: IncidentKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    concern: Option<Concern>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vehicle: Option<&'a Vehicle>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    vehicles: &'a [Vehicle],
    #[serde(skip_serializing_if = "Option::is_none")]
    last_fix: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    since: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    explanation: Option<&'a str>,
    lat: f64,
    lon: f64,
    zones: &'a [String],
    priority: u32,
    reasons: Vec<Reason>,
    motion: Option<Motion>,
    pub muted: bool,
    slice: Slice,
    index: usize,
}

impl Line<'_> {
    /// The vehicles that it lists.
    pub fn vehicles(&self) -> impl Iterator<Item = &Vehicle> {
        self.vehicle.into_iter().chain(self.vehicles)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        serde_json::to_writer(out, self).expect("it has only text and finite numbers");
    }
}

/// The types of the events that an entry makes. A renewal makes none.
fn types(entry: &Entry) -> impl Iterator<Item = &'static str> {
    let (is_raised, is_closed) = (entry.raised.is_some(), entry.assessment.is_closed());
    let [start, end] = match entry.kind {
        IncidentKind::Silent => ["silence.started", "silence.ended"],
        IncidentKind::Guard => ["guard.started", "guard.ended"],
        _ => ["alert.raised", "alert.closed"],
    };
    let is_ranked = entry.is_reranked && !is_raised && !is_closed;
    let all = [(is_raised, start), (is_ranked, "alert.ranked"), (is_closed, end)];
    all.into_iter().filter(|it| it.0).map(|it| it.1)
}

/// The events of one slice's entries, which follow so many of detection.
pub fn lines<'a>(settings: &Settings, entries: &'a [Entry], after: usize) -> Vec<Line<'a>> {
    let events = entries.iter().flat_map(|entry| types(entry).map(move |name| (entry, name)));
    let line = |(index, (entry, name)): (usize, (&'a Entry, &'static str))| {
        let Assessment { incident, slice, concern, silence, motion, ruling, .. } =
            &entry.assessment;
        let members = entry
            .raised
            .as_deref()
            .filter(|_| name == "alert.raised" && incident.group().is_some());
        let (rule, began) = (incident.subject.rule(), silence.map(|it| rfc3339(it.last_fix_ms)));
        let place = entry.assessment.raised_at.filter(|_| name == "alert.raised");
        let place = place.unwrap_or(entry.assessment.place);
        let is_end = entry.has_ended && types(entry).last() == Some(name);
        let reason = |(why, points): &(crate::Reason, u32)| Reason {
            points: *points,
            text: why.to_string(),
        };
        Line {
            slice_end: rfc3339(settings.end_of(*slice)),
            r#type: name,
            id: incident.to_string(),
            kind: entry.kind,
            concern: *concern,
            vehicle: incident.group().is_none().then_some(&incident.vehicle),
            vehicles: members.unwrap_or_default(),
            last_fix: began.clone().filter(|_| rule.is_none()),
            reason: rule.map(|it| it.name()),
            since: rule.and(began),
            explanation: silence
                .and_then(|it| it.ended)
                .map(|it| it.1.words())
                .or(entry.assessment.breach()),
            lat: place.lat(),
            lon: place.lon(),
            zones: ruling.as_ref().map_or(&[], |it| &it.zones),
            priority: entry.assessment.priority() / if is_end { 2 } else { 1 },
            reasons: entry.assessment.reasons.iter().map(reason).collect(),
            motion: *motion,
            muted: ruling.as_ref().is_some_and(|it| it.muted),
            slice: *slice,
            index,
        }
    };
    (after..).zip(events).map(line).collect()
}
