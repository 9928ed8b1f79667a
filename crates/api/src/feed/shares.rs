//! Each tenant's share of a slice: the events of its own vehicles, with nothing that names another's.
//!
//! Events are built anew from what may be told, or cut down to listed keys. So a field that is added
//! elsewhere reaches no tenant until it is added here. This does no I/O.

use std::collections::{BTreeMap, HashMap};

use convoy_core::tenant::split;
use convoy_core::{
    Ending, Event, EventWriter, GroupChange, GroupEvent, GroupId, Roster, Settings, SliceEvents,
    TripEvent, Vehicle, Warning,
};
use convoy_triage::{Assessment, Entry, IncidentId, Visit, is_end};
use serde_json::json;

use super::rendered::{Class, Name};
use super::source::Notes;
use crate::Tenant;
use crate::access::alias::alias;

/// Those of triage's events that say nothing of other vehicles, or of the service's zones.
const TRIAGE_KEYS: &str =
    "slice_end type kind concern last_fix reason since lat lon motion muted slice";

/// One tenant's events, in order.
pub type Lines = Vec<(Class, Vec<u8>)>;

pub struct Dealer<'a> {
    settings: &'a Settings,
    secret: &'a [u8],
    first_index: usize,
    visits: BTreeMap<&'a GroupId, &'a Visit>,
    shares: HashMap<String, Lines>,
}

/// Sorted vehicles by their tenants, under the IDs that those know.
fn by_tenant(vehicles: &[Vehicle]) -> BTreeMap<&str, Vec<Vehicle>> {
    let mut owned = BTreeMap::<_, Vec<_>>::new();
    for (tenant, own) in vehicles.iter().filter_map(|it| split(it)) {
        owned.entry(tenant).or_default().push(own.into());
    }
    owned
}

fn members<'a>(roster: &'a Roster, id: &GroupId) -> &'a [Vehicle] {
    roster.groups.get(id).map_or(&[], |it| &it.vehicles)
}

impl<'a> Dealer<'a> {
    /// Deals out a slice, and carries the roster of the slice before past it.
    pub fn deal(
        (settings, secret, first_index): (&'a Settings, &'a [u8], u32),
        events: &SliceEvents,
        Notes { entries, visits, .. }: &'a Notes,
        roster: &mut Roster,
    ) -> HashMap<String, Lines> {
        let visits = visits.iter().map(|it| (&it.group, it)).collect();
        let mut dealer = Self {
            settings,
            secret,
            first_index: first_index as usize,
            visits,
            shares: HashMap::new(),
        };
        let writer = EventWriter::new(settings, events.slice);
        for event in &events.events {
            for (tenant, event, strangers) in dealer.views(event, roster) {
                let (lines, mut line) =
                    (dealer.shares.entry(tenant.into()).or_default(), Vec::new());
                writer.write(dealer.first_index + lines.len(), &event, &mut line);
                line.pop();
                line.extend(format!(r#","strangers":{strangers}}}"#).bytes());
                let is_last = matches!(&event, Event::Group(it) if is_end(&event) || it.size as usize == strangers);
                lines.push((Class { is_last, ..Class::of(&event) }, line));
            }
        }
        let assessed = entries.iter().filter_map(|it| it.assessment.incident.group());
        let visited = dealer.visits.keys().map(|&id| id.clone());
        let before = BTreeMap::from_iter(
            assessed.chain(visited).map(|id| (id.clone(), members(roster, &id).to_vec())),
        );
        roster.apply(&events.events);
        for entry in entries {
            let incident = &entry.assessment.incident;
            match incident.group() {
                Some(id) => dealer.add_alert(&id, Some(entry), &before[&id], members(roster, &id)),
                None => dealer.add_entry(entry, std::slice::from_ref(&incident.vehicle), |_| true),
            }
        }
        while let Some(&id) = dealer.visits.keys().next() {
            dealer.add_alert(id, None, &before[id], members(roster, id));
        }
        dealer.shares
    }

    /// Tells of a group's alert, and uses up its visit. An open one is raised for each tenant that comes,
    /// and closed for each that leaves.
    fn add_alert(
        &mut self,
        id: &GroupId,
        entry: Option<&Entry>,
        before: &[Vehicle],
        after: &[Vehicle],
    ) {
        let Some((kind, assessment)) = self.visits.remove(id).and_then(|it| it.alert.clone())
        else {
            let Some(entry) = entry else { return };
            let known = [after, before, entry.raised.as_deref().unwrap_or_default()];
            let members = known.into_iter().find(|it| !it.is_empty()).unwrap_or_default();
            return self.add_entry(entry, members, |_| true);
        };
        let mut open =
            Entry { assessment, kind, raised: None, is_reranked: false, has_ended: false };
        let [had, has] = [before, after].map(by_tenant);
        if let Some(entry) = entry {
            self.add_entry(entry, after, |tenant| had.contains_key(tenant));
        }
        let now = entry.unwrap_or(&open).clone();
        if !now.assessment.is_closed() {
            // Where it was raised is not a newcomer's business.
            let assessment = Assessment { raised_at: None, ..now.assessment };
            let raised = Entry { assessment, raised: Some(Vec::new()), ..now };
            self.add_entry(&raised, after, |tenant| !had.contains_key(tenant));
        }
        open.assessment.ruling.get_or_insert_default().closed = true;
        self.add_entry(&open, before, |tenant| !has.contains_key(tenant));
    }

    fn alias(&self, tenant: &str, id: &GroupId) -> GroupId {
        alias(self.secret, tenant, id)
    }

    /// An event as each tenant sees it, with the count of others' vehicles in it.
    fn views<'e>(&self, event: &'e Event, before: &'e Roster) -> Vec<(&'e str, Event, usize)> {
        match event {
            Event::Group(group) => self.group_views(group, before),
            Event::Trip(TripEvent {
                vehicle,
                event_type,
                since,
                reason,
                explanation,
                place,
                origin,
            }) => {
                let Some((tenant, own)) = split(vehicle) else { return Vec::new() };
                let (vehicle, reason, explanation) =
                    (own.into(), reason.clone(), explanation.clone());
                let (event_type, since, place, origin) = (*event_type, *since, *place, *origin);
                let trip =
                    TripEvent { vehicle, event_type, since, reason, explanation, place, origin };
                vec![(tenant, Event::Trip(trip), 0)]
            }
            Event::Warning(Warning { id, vehicles: all, place }) => {
                let view = |(tenant, vehicles): (&'e str, Vec<_>)| {
                    let (id, strangers) = (self.alias(tenant, id), all.len() - vehicles.len());
                    (tenant, Event::Warning(Warning { id, vehicles, place: *place }), strangers)
                };
                by_tenant(all).into_iter().map(view).collect()
            }
        }
    }

    /// For a tenant, a group starts when its first vehicle joins for the first time.
    fn group_views<'e>(
        &self,
        event: &'e GroupEvent,
        before: &'e Roster,
    ) -> Vec<(&'e str, Event, usize)> {
        let (joined, left, from): (&[_], &[_], &[_]) = match &event.change {
            GroupChange::Started { vehicles, from, .. } => (vehicles, &[], from),
            GroupChange::Changed { joined, left, .. } => (joined, left, &[]),
            GroupChange::Ended(_) => Default::default(),
        };
        let [mut had, mut joined, mut left] =
            [members(before, &event.id), joined, left].map(by_tenant);
        joined.keys().for_each(|tenant| _ = had.entry(tenant).or_default());
        let from = Vec::from_iter(from.iter().map(|id| (id, by_tenant(members(before, id)))));
        let view = |(tenant, had): (&'e str, Vec<_>)| {
            let [joined, left] =
                [&mut joined, &mut left].map(|it| it.remove(tenant).unwrap_or_default());
            let strangers =
                (event.size as usize).saturating_sub(had.len() + joined.len() - left.len());
            let is_back = self.visits.get(&event.id).is_some_and(|it| it.returned.contains(tenant));
            let change = match &event.change {
                GroupChange::Ended(Ending::Merged(heir)) => {
                    GroupChange::Ended(Ending::Merged(self.alias(tenant, heir)))
                }
                GroupChange::Ended(Ending::Dispersed | Ending::Silent) => event.change.clone(),
                &GroupChange::Changed { was, .. } if is_back || !had.is_empty() => {
                    GroupChange::Changed { joined, left, was }
                }
                change => {
                    let known = from.iter().filter(|(_, owners)| owners.contains_key(tenant));
                    let from = known.map(|(id, _)| self.alias(tenant, id)).collect();
                    let suspect = matches!(change, GroupChange::Started { suspect: true, .. });
                    GroupChange::Started { vehicles: joined, from, suspect }
                }
            };
            let (id, &GroupEvent { kind, size, place, .. }) =
                (self.alias(tenant, &event.id), event);
            (tenant, Event::Group(GroupEvent { id, kind, size, place, change }), strangers)
        };
        had.into_iter().map(view).collect()
    }

    /// A priority rests on the members' tags, so it is told only of a tenant's own.
    fn add_entry(&mut self, entry: &Entry, members: &[Vehicle], is_for: impl Fn(&str) -> bool) {
        let (incident, mut owners) = (&entry.assessment.incident, by_tenant(members));
        owners.retain(|tenant, _| is_for(tenant));
        if owners.is_empty() {
            return;
        }
        for line in convoy_triage::lines(self.settings, std::slice::from_ref(entry), 0) {
            let line = json!(line);
            for (tenant, own) in &owners {
                let strangers = members.len() - own.len();
                if strangers > 0 && line["type"] == "alert.ranked" {
                    continue;
                }
                let (vehicle, whose) = match incident.group() {
                    Some(group) => (self.alias(tenant, &group).vehicle, ("vehicles", json!(own))),
                    None => (own[0].clone(), ("vehicle", json!(own[0]))),
                };
                let id = IncidentId { vehicle, ..incident.clone() }.to_string();
                let lines = self.shares.entry(tenant.to_string()).or_default();
                let keys = (TRIAGE_KEYS.split(' '))
                    .chain((strangers == 0).then_some("priority"))
                    .chain(Tenant::may_hear_why(incident.subject).then_some("explanation"));
                let told = keys.filter_map(|key| Some((key, line.get(key)?.clone())));
                let more = [
                    ("id", json!(id)),
                    whose,
                    ("index", json!(self.first_index + lines.len())),
                    ("strangers", json!(strangers)),
                ];
                let fields =
                    Vec::from_iter(told.chain(more).map(|(key, it)| format!(r#""{key}":{it}"#)));
                let vehicles = own.iter().map(|it| Name::of(it)).collect();
                // Its `alert.ranked` too, which could come before its start or after its end.
                let is_in_alarm_lane = entry.assessment.is_from_ledger();
                let class = Class { vehicles, is_in_alarm_lane, ..Class::default() };
                lines.push((class, format!("{{{}}}", fields.join(",")).into()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::Point;
    use convoy_triage::{Assessment, IncidentKind, Reason, Rule, Silence, Subject};

    use super::*;

    /// The first line of a tenant's share.
    fn dealt(rule: Rule, reason: Reason, is_raised: bool) -> (Class, serde_json::Value) {
        let assessment = Assessment {
            incident: IncidentId { born: 9, vehicle: "a::1".into(), subject: Subject::Guard(rule) },
            slice: 9,
            raised: 9,
            raised_at: None,
            called: 9,
            place: Point::from_degrees(1.0, 2.0),
            concern: None,
            silence: Some(Silence { last_fix_ms: 0, ended: None }),
            motion: None,
            others_near: None,
            reasons: vec![(reason, 40)],
            earlier: Vec::new(),
            ruling: None,
            bygone: None,
        };
        let raised = is_raised.then(|| vec!["a::1".into()]);
        let entry = Entry {
            assessment,
            kind: IncidentKind::Guard,
            raised,
            is_reranked: !is_raised,
            has_ended: false,
        };
        let events = SliceEvents { slice: 9, events: Vec::new() };
        let mut shares = Dealer::deal(
            (&Settings::default(), b"", 0),
            &events,
            &Notes { entries: vec![entry], ..Notes::default() },
            &mut Roster::default(),
        );
        let (class, line) = shares.get_mut("a").unwrap().remove(0);
        (class, serde_json::from_slice(&line).unwrap())
    }

    fn told_of(rule: Rule, words: &str) -> serde_json::Value {
        dealt(rule, Reason::Breach(words.into()), true).1
    }

    #[test]
    fn no_line_of_an_alarm_goes_to_a_webhook_by_the_feed() {
        for (is_raised, wanted) in [(true, "guard.started"), (false, "alert.ranked")] {
            let (class, line) = dealt(Rule::Alarm, Reason::Presses(Default::default()), is_raised);
            assert!(class.is_in_alarm_lane && line["type"] == wanted, "{line}");
        }
    }

    #[test]
    fn a_tenant_is_told_which_rule_was_broken_but_of_no_follower_or_zone() {
        let alarm = told_of(Rule::Alarm, "its tracker has sent sos");
        assert!(alarm["reason"] == "alarm" && alarm["since"].is_string(), "{alarm}");
        assert_eq!(alarm["explanation"], "its tracker has sent sos");
        for rule in [Rule::Tail, Rule::Entry, Rule::Exit] {
            let told = told_of(rule, "SECRET");
            assert!(
                told["reason"] == rule.name() && !told.to_string().contains("SECRET"),
                "{told}"
            );
        }
    }
}
