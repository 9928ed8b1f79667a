//! Folds the feed into incidents, and holds the lists of groups and the webhooks against them.
//!
//! The manual does not say to the second when a mute applies. So of an incident that touched the
//! muted zone, only the start is owed, and only if the incident outlasted the mutes by a margin.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use convoy_core::Slice;
use serde::Deserialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::writes::is_within;
use crate::promise::Promise;
use crate::record::feed::Place;
use crate::record::hooks::Inbox;
use crate::record::{Recorder, trips};

/// An event without its lists of vehicles, which are most of a large feed.
struct Event {
    place: Place,
    /// `started`, `changed` or `ended`.
    step: String,
    kind: String,
    /// A hash of the members after it.
    members: u64,
    rest: Value,
}

#[derive(Default)]
pub struct Incidents {
    by_id: HashMap<String, Vec<Event>>,
    /// The open episode of each kind and vehicle.
    episodes: HashMap<(String, String), String>,
    warnings: BTreeMap<Place, Value>,
    /// All the events of each scripted convoy, by the vehicle that their IDs end in.
    scripted: HashMap<String, Vec<Value>>,
    last: Slice,
}

/// A hash of a set of vehicles, which joining and leaving toggle.
fn members(list: &Value) -> u64 {
    let names = list.as_array().into_iter().flatten().filter_map(Value::as_str);
    names.fold(0, |hash, name| hash ^ xxh3_64(name.as_bytes()))
}

fn text(object: &Value, name: &str) -> String {
    object[name].as_str().unwrap_or_default().into()
}

impl Incidents {
    pub async fn read(recorder: &Recorder, node: usize, last: Slice) -> Result<Self> {
        let mut all = Self { last, ..Self::default() };
        let mut after = (recorder.first_slice - 1).to_string();
        loop {
            let path = format!("/v1/alerts?after={after}&warnings=true");
            let mut page = recorder.nodes.json(node, &path).await?;
            for event in serde_json::from_value::<Vec<Value>>(page["events"].take())? {
                if event["slice"].as_i64() > Some(last) {
                    return Ok(all);
                }
                if let Err(error) = all.take(event) {
                    recorder.findings.add(Promise::Once, || format!("{error:#}"));
                }
            }
            after = text(&page, "next");
            if after.parse().is_ok_and(|slice: Slice| slice >= last) {
                return Ok(all);
            }
        }
    }

    fn take(&mut self, mut rest: Value) -> Result<()> {
        let place = (Slice::deserialize(&rest["slice"])?, u32::deserialize(&rest["index"])?);
        let (id, r#type) = (text(&rest, "id"), text(&rest, "type"));
        let (family, step) = r#type.split_once('.').context("an event has no type")?;
        if let Some(at) = id.find(trips::PREFIX).filter(|_| family == "group") {
            self.scripted.entry(id[at..].into()).or_default().push(rest.clone());
        }
        if step == "forming" {
            self.warnings.insert(place, rest);
            return Ok(());
        }
        let events = self.by_id.entry(id.clone()).or_default();
        let mut hash = events.last().map_or(0, |event| event.members);
        for list in ["vehicles", "joined", "left"] {
            let list = rest.as_object_mut().and_then(|fields| fields.remove(list));
            hash ^= members(&list.unwrap_or_default());
        }
        let is_in_turn = match events.last() {
            None => step == "started",
            Some(before) => step != "started" && before.step != "ended",
        };
        let kind = if family == "group" { text(&rest, "kind") } else { family.into() };
        let episode = (kind.clone(), text(&rest, "vehicle"));
        events.push(Event { place, step: step.into(), kind, members: hash, rest });
        ensure!(is_in_turn, "{id} has {step} out of turn at {place:?}");
        match step {
            _ if family == "group" => {}
            "started" => ensure!(self.episodes.insert(episode, id).is_none(), "{place:?} overlaps"),
            _ => ensure!(self.episodes.remove(&episode) == Some(id), "{place:?} ends another's"),
        }
        Ok(())
    }

    pub fn episodes(&self) -> usize {
        self.by_id.values().filter(|events| events[0].rest.get("vehicle").is_some()).count()
    }

    /// Checks that a scripted convoy had these events and no others.
    pub fn check_convoy(&self, vehicle: &str, expected: &[Value]) -> Result<()> {
        let found = self.scripted.get(vehicle).map_or(&[][..], Vec::as_slice);
        let same =
            expected.iter().zip(found).take_while(|(it, found)| is_within(it, found)).count();
        let (expected, found) = (expected.get(same), found.get(same));
        ensure!(expected.or(found).is_none(), "{} should be {}", json!(found), json!(expected));
        Ok(())
    }

    /// Checks the alerts that have no event, and returns the slice from which each such group is one.
    fn concerns<'a>(&self, inbox: &'a Inbox) -> Result<HashMap<&'a str, Slice>> {
        let mut concerns = HashMap::new();
        for ((slice, _), data) in inbox.asides.iter().filter(|((slice, _), _)| *slice <= self.last)
        {
            let Some(id) = data["id"].as_str().filter(|_| data["type"] == "group.changed") else {
                continue;
            };
            let events = self.by_id.get(id).map_or(&[][..], Vec::as_slice);
            let then = events.iter().rfind(|event| event.place.0 <= *slice);
            let is_true =
                |it: &Event| it.step != "ended" && it.members == members(&data["vehicles"]);
            ensure!(then.is_some_and(is_true), "the feed has no such group as {data:.600}");
            concerns.entry(id).or_insert(*slice);
        }
        Ok(concerns)
    }

    /// Checks that a node lists the groups that the feed leaves open.
    pub async fn check_groups(&self, recorder: &Recorder, node: usize) -> Result<()> {
        let open = self.by_id.iter().filter_map(|(id, events)| {
            let event = events.last().filter(|event| event.step != "ended")?;
            event.rest.get("kind").map(|_| (id.clone(), (event.kind.clone(), event.members)))
        });
        let mut open: BTreeMap<_, _> = open.collect();
        let end_ms = (self.last + 1) * recorder.settings.slice_ms;
        let mut path = format!("/v1/groups?slice_end={end_ms}");
        loop {
            let page = recorder.nodes.json(node, &path).await?;
            for group in page["groups"].as_array().context("no groups")? {
                let listed = (text(group, "kind"), members(&group["vehicles"]));
                let id = text(group, "id");
                ensure!(open.remove(&id) == Some(listed), "{id} is not listed as the feed has it");
            }
            let Some(next) = page["next"].as_str() else { break };
            path = format!("/v1/groups?after={next}");
        }
        ensure!(open.is_empty(), "{} groups are not listed", open.len());
        Ok(())
    }

    /// Checks that an endpoint got what it is owed, and nothing else.
    pub fn check_inbox(&self, inbox: &Inbox, mutes: &Mutes) -> Result<()> {
        let (endpoint, mut explained, mut missing) = (inbox.endpoint, 0, Vec::new());
        for (place, warning) in self.warnings.iter().filter(|_| endpoint.warnings) {
            if let Some(data) = inbox.messages.get(place) {
                explained += 1;
                ensure!(is_within(warning, data), "{warning} came as {data:.600}");
            } else if place.0 > inbox.after && !(mutes.covers)(warning) {
                missing.push((place, warning));
            }
        }
        let concerns = self.concerns(inbox)?;
        for (id, events) in &self.by_id {
            let concern_from = concerns.get(id.as_str()).copied().unwrap_or(Slice::MAX);
            let is_mutable = events.iter().any(|event| (mutes.covers)(&event.rest));
            let end = events.last().filter(|event| event.step == "ended");
            let may_be_silent = (mutes.spans)(end.map_or(self.last, |end| end.place.0));
            let (mut was_alert, mut was_wanted) = (false, false);
            for Event { place, step, kind, members: hash, rest } in events {
                let is_alert = ["convoy", "route", "pace"].contains(&kind.as_str());
                let is_wanted = endpoint.kinds.contains(&kind.as_str());
                let is_concern = concern_from < place.0;
                let is_owed = match step.as_str() {
                    "started" => is_wanted && !(is_mutable && (may_be_silent || !is_alert)),
                    _ if is_mutable => false,
                    "changed" => is_wanted && (endpoint.every_change || is_alert && !was_alert),
                    _ => is_wanted || was_alert || is_concern,
                };
                (was_alert, was_wanted) = (was_alert | is_alert, was_wanted | is_wanted);
                if let Some(data) = inbox.messages.get(place) {
                    explained += 1;
                    ensure!(was_wanted || is_concern, "{rest} passed the filter");
                    let has_members = *hash == 0 || *hash == members(&data["vehicles"]);
                    ensure!(is_within(rest, data) && has_members, "{rest} came as {data:.600}");
                } else if is_owed && events[0].place.0 > inbox.after {
                    missing.push((place, rest));
                }
            }
        }
        if let Some((_, first)) = missing.iter().min_by_key(|(place, _)| place) {
            anyhow::bail!("{} events never came, the first being {first}", missing.len());
        }
        let came = inbox.messages.range(..(self.last + 1, 0)).count();
        ensure!(came == explained, "{} messages are not in the feed", came - explained);
        Ok(())
    }
}

pub struct Mutes<'a> {
    /// Whether an event's place is in the muted zone.
    pub covers: &'a (dyn Fn(&Value) -> bool + Sync),
    /// Whether a mute may have been in force at a slice.
    pub spans: &'a (dyn Fn(Slice) -> bool + Sync),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::hooks::STEADY;

    fn event(slice: Slice, r#type: &str, kind: &str) -> Value {
        json!({"slice": slice, "index": 0, "id": "a", "type": r#type, "kind": kind})
    }

    #[test]
    fn missing_unwanted_altered_and_invented_messages_are_caught() {
        let feed = [
            event(1, "group.started", "stationary"),
            event(2, "group.changed", "convoy"),
            event(3, "group.ended", "stationary"),
        ];
        let mut incidents = Incidents { last: 9, ..Incidents::default() };
        feed.iter().for_each(|event| incidents.take(event.clone()).unwrap());
        let holds = |messages: &[&Value]| {
            let mut inbox = Inbox::new(STEADY, 0);
            for &data in messages {
                inbox.accept((data["slice"].as_i64().unwrap(), 0), data.clone()).unwrap();
            }
            incidents.check_inbox(&inbox, &Mutes { covers: &|_| false, spans: &|_| false }).is_ok()
        };
        let [started, changed, ended] = &feed;
        assert!(holds(&[changed, ended]));
        assert!(!holds(&[changed]) && !holds(&[ended]) && !holds(&[started, changed, ended]));
        assert!(!holds(&[changed, &event(3, "group.ended", "convoy")]));
        assert!(!holds(&[changed, ended, &event(4, "group.started", "convoy")]));
        assert!(incidents.take(event(4, "group.changed", "convoy")).is_err());
    }
}
