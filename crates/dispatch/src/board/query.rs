//! What the board answers: a page of a section, one incident, and the marks on a map.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use convoy_core::{Point, Slice, Vehicle};
use convoy_service::{Phrase, Result};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use xxhash_rust::xxh3::xxh3_64;

use super::forming::Forming;
use super::incident::{Happening, Incident};
use super::raising::Raising;
use super::verdict::decision;
use super::{ACTIONS_MAX, Board, presses};
use crate::actions::{Action, State, pins};
use crate::input::stamp;
use crate::rules::{Rules, zones};
use crate::tags::{Tag, Tagged};
use crate::triage::ranking::Ranking;
use convoy_triage::Concern;
use convoy_triage::{IncidentId, IncidentKind};

const SUMMARY_VEHICLES: usize = 8;
const MEMBERS_MAX: usize = 1_000;
const PAGES_KEPT: usize = 32;
const SURFACED_MAX: usize = 256;

/// Every incident is in one section.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Section {
    /// Alerts that nobody has acknowledged.
    #[default]
    Attention,
    Acknowledged,
    /// Open standing groups and crowds.
    Standing,
    Muted,
    Resolved,
}

impl Section {
    fn of(incident: &Incident) -> Option<Self> {
        match incident.state {
            State::Resolved => Some(Self::Resolved),
            State::Acknowledged => Some(Self::Acknowledged),
            State::New if incident.ended.is_some() && !incident.is_alert() => None,
            State::New if incident.muted => Some(Self::Muted),
            State::New if incident.is_alert() => Some(Self::Attention),
            State::New => Some(Self::Standing),
        }
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Filter {
    /// Any, if empty.
    pub kinds: Vec<IncidentKind>,
    pub zone: Option<String>,
    /// Part of a member's ID.
    pub vehicle: Option<Phrase>,
    /// Whether that must be the whole ID.
    pub whole_id: bool,
    /// Only those with a member whose ID is exactly this.
    pub member: Option<Vehicle>,
    /// Whether a member that has left will do.
    pub former_members: bool,
    pub tag: Option<Tag>,
}

impl Filter {
    /// Fails if the zone is unknown.
    pub fn test(&self, rules: &Arc<Rules>) -> Result<impl Fn(&Incident) -> bool + use<>> {
        let zone =
            self.zone.as_ref().map(|name| rules.zone(name).ok_or_else(|| zones::unknown(name)));
        let shape = zone.transpose()?.map(|zone| zone.shape.clone());
        let (Self { kinds, vehicle, whole_id, member, former_members, tag, .. }, tags) =
            (self.clone(), rules.tags.clone());
        Ok(move |incident: &Incident| {
            let count = if former_members { usize::MAX } else { incident.vehicles.len() };
            let has = |phrase: &Phrase| {
                incident
                    .cast()
                    .take(count)
                    .any(|it| if whole_id { phrase.is(it) } else { phrase.is_in(it) })
            };
            (kinds.is_empty() || incident.kind.is_among(&kinds, incident.is_alert()))
                && shape.as_ref().is_none_or(|shape| shape.contains(incident.place))
                && vehicle.as_ref().is_none_or(has)
                && member.as_ref().is_none_or(|id| incident.cast().take(count).any(|it| it == id))
                && tag
                    .as_ref()
                    .is_none_or(|tag| incident.cast().take(count).any(|it| tags.of(it).has(tag)))
        })
    }
}

/// Asks for one page.
#[derive(Clone, PartialEq)]
pub struct Listing {
    pub filter: Filter,
    pub section: Section,
    pub offset: usize,
    pub limit: usize,
}

#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub struct Place {
    pub lat: f64,
    pub lon: f64,
}

impl From<Point> for Place {
    fn from(point: Point) -> Self {
        Self { lat: point.lat(), lon: point.lon() }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = IncidentSummary)]
pub struct Summary {
    pub id: String,
    pub kind: IncidentKind,
    /// Whether it calls for a dispatcher, or once did.
    pub alert: bool,
    pub state: State,
    pub muted: bool,
    pub size: usize,
    /// For a tenant, how many of the members are not its own, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub strangers: Option<usize>,
    /// The first 8 members.
    #[schema(value_type = Vec<String>)]
    pub vehicles: Vec<Vehicle>,
    pub lat: f64,
    pub lon: f64,
    pub zones: Vec<String>,
    /// The end of the slice that started it, or the time of a tracker's first alarm.
    #[schema(value_type = String)]
    pub started: Timestamp,
    /// When its latest alert came: the close of that slice, or the time of a tracker's latest alarm.
    #[schema(value_type = String)]
    pub raised: Timestamp,
    /// Changes whenever it is raised again, as by another alarm. It is for an action's `if_raising`.
    #[schema(value_type = String)]
    pub raising: Raising,
    #[schema(value_type = Option<String>)]
    pub ended: Option<Timestamp>,
    /// Of a route or pace episode or a breach, as in its first event.
    pub reason: Option<String>,
    pub explanation: Option<String>,
    #[serde(flatten)]
    pub ranking: Ranking,
    /// Whether it began as a part of another group, so that its members may have met before `since`.
    pub split_off: bool,
    /// The first 8 owners of its members, and of their cargoes.
    pub owners: Vec<String>,
    pub cargoes: Vec<String>,
    /// Where it was raised, if that is known.
    pub raised_at: Option<Place>,
    /// The action that put it in its state.
    pub decision: Option<Action>,
    /// That, or a later note.
    pub last_action: Option<Action>,
    /// The latest action that has a note.
    pub last_note: Option<Action>,
}

/// How many incidents of each section pass the filter.
#[derive(Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = IncidentCounts)]
pub struct Counts {
    pub attention: usize,
    pub acknowledged: usize,
    pub standing: usize,
    pub muted: usize,
    pub resolved: usize,
}

#[derive(Serialize, ToSchema)]
#[schema(as = IncidentsPage)]
pub struct Page {
    pub counts: Counts,
    /// False while some old alerts that nobody has handled are found only by `/v1/search`.
    pub complete: bool,
    /// How many new alerts with an SOS the filters leave out.
    pub hidden_sos: usize,
    /// Vehicles that are likely to be a convoy within a minute.
    pub forming: Forming,
    /// Each SOS that nobody has acknowledged, and then the highest priority first. Among equals, open ones first, and then the newest.
    pub incidents: Vec<Summary>,
}

#[derive(Serialize, ToSchema)]
pub struct TimelineEntry {
    #[schema(value_type = String)]
    pub at: Timestamp,
    pub what: Happening,
    /// The `number` of the latest action that came before it. Times do not tell, since an alarm may arrive late.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_action: Option<u64>,
}

impl TimelineEntry {
    /// One that follows the actions which are older.
    pub(super) fn dated(at: Timestamp, what: Happening, actions: &[Action]) -> Self {
        let after_action = actions.iter().rfind(|it| it.at < at).map(|it| it.number);
        Self { at, what, after_action }
    }
}

#[derive(Serialize, ToSchema)]
#[schema(as = Incident)]
pub struct Detail {
    pub summary: Summary,
    /// The first 1,000 members.
    #[schema(value_type = Vec<String>)]
    pub members: Vec<Vehicle>,
    pub timeline: Vec<TimelineEntry>,
    /// Whether the timeline lacks some events. The alert feed has them all.
    pub abridged: bool,
    /// The latest 200, oldest first.
    pub actions: Vec<Action>,
    /// For a `corridor` alert, those that its vehicle left, as they were then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub corridors: Option<crate::incidents::corridors::Corridors>,
    /// The latest slice published, or that of an alarm which is ahead of it.
    pub published: i64,
    /// The end of that slice.
    #[serde(skip)]
    pub shown_until: Timestamp,
    /// The hour under which an action on it is entered.
    #[serde(skip)]
    pub hour: convoy_service::Hour,
    /// The slice in which it was last raised.
    #[serde(skip)]
    pub raised_in: Slice,
    #[serde(skip)]
    pub alarms: u32,
    /// The number of the action on it that is pinned.
    #[serde(skip)]
    pub pinned: Option<u64>,
    #[serde(skip)]
    pub origin: Option<Point>,
}

/// An incident on the map: ID, section, kind, size, lat, lon, whether it is an alert, and its concern.
#[derive(Serialize)]
pub struct Mark(String, Section, IncidentKind, usize, f64, f64, bool, Option<Concern>);

/// The incidents that need attention, as far as a console's count and its sound need them.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Waiting {
    #[serde(rename = "attention")]
    pub count: usize,
    /// The last slice in which one surfaced.
    pub surfaced: Slice,
    /// For the latest, the slice in which each surfaced, and a hash of its ID and its raising.
    pub marks: Vec<(Slice, u32)>,
}

type Entry<'a> = (&'a IncidentId, &'a Incident);

impl Board {
    fn matching<'a>(
        &'a self,
        filter: &'a Filter,
    ) -> Result<impl Iterator<Item = (Section, Entry<'a>)>> {
        let passes = filter.test(&self.rules)?;
        let passing = self.incidents.iter().filter(move |(_, incident)| passes(incident));
        Ok(passing.filter_map(|entry| Some((Section::of(entry.1)?, entry))))
    }

    /// Most consoles ask for the same page after each change, so one pass serves them all.
    pub fn shared_page(&self, listing: Listing) -> Result<Arc<Page>> {
        let mut pages = self.pages.borrow_mut();
        if let Some((_, page)) = pages.iter().find(|(kept, _)| *kept == listing) {
            return Ok(page.clone());
        }
        let page = Arc::new(self.page(&listing)?);
        pages.push_front((listing, page.clone()));
        pages.truncate(PAGES_KEPT);
        Ok(page)
    }

    pub fn page(&self, &Listing { ref filter, section, offset, limit }: &Listing) -> Result<Page> {
        let (mut counts, mut found) = (Counts::default(), Vec::new());
        let is_new_sos =
            |it: &Incident| it.is_waiting_sos() && Section::of(it) == Some(Section::Attention);
        let mut hidden_sos = self.incidents.values().filter(|it| is_new_sos(it)).count();
        for (of, entry) in self.matching(filter)? {
            hidden_sos -= usize::from(is_new_sos(entry.1));
            *match of {
                Section::Attention => &mut counts.attention,
                Section::Acknowledged => &mut counts.acknowledged,
                Section::Standing => &mut counts.standing,
                Section::Muted => &mut counts.muted,
                Section::Resolved => &mut counts.resolved,
            } += 1;
            found.extend((of == section).then_some(entry));
        }
        let shown = first(found, offset.saturating_add(limit)).into_iter().skip(offset);
        let incidents = shown.map(|(id, it)| self.summary(id, it, self.actions_on(id))).collect();
        let (complete, forming) = (self.is_complete(), self.forming(filter)?);
        Ok(Page { counts, complete, hidden_sos, forming, incidents })
    }

    /// The open incidents in view: the first `limit` that somebody has to deal with, and the rest
    /// too if there are no more than `limit` of them.
    pub fn marks(
        &self,
        filter: &Filter,
        in_view: impl Fn(Point) -> bool,
        limit: usize,
    ) -> Result<Vec<Mark>> {
        let (mut loud, mut quiet) = (Vec::new(), Vec::new());
        for (section, (id, incident)) in self.matching(filter)? {
            let is_loud = matches!(section, Section::Attention | Section::Acknowledged);
            if incident.ended.is_none() && in_view(incident.place) {
                if is_loud { &mut loud } else { &mut quiet }.push((id, incident));
            }
        }
        if quiet.len() > limit {
            quiet.clear();
        }
        let marks = first(loud, limit).into_iter().chain(quiet).filter_map(|(id, it)| {
            let (lat, lon, raised) = (it.place.lat(), it.place.lon(), it.raised.0);
            let (section, size) = (Section::of(it)?, it.vehicles.len() + it.unnamed);
            let concern =
                it.assessment.as_ref().filter(|it| it.slice >= raised).and_then(|it| it.concern);
            Some(Mark(id.to_string(), section, it.kind, size, lat, lon, it.is_alert(), concern))
        });
        Ok(marks.collect())
    }

    pub fn attention(&self) -> Waiting {
        let mut waiting =
            Vec::from_iter(self.iter().filter(|it| Section::of(it.1) == Some(Section::Attention)));
        let (count, surfaced) =
            (waiting.len(), waiting.iter().map(|it| it.1.surfaced).fold(0, Slice::max));
        // An alarm surfaces ahead of the published slice, in which others may yet do so.
        waiting.retain(|it| it.1.surfaced >= self.published.min(surfaced - 1));
        waiting.sort_by_key(|it| Reverse(it.1.surfaced));
        let mark = |(id, it): Entry| {
            let name = format!("{id} {}", String::from(it.raising()));
            (it.surfaced, xxh3_64(name.as_bytes()) as u32)
        };
        Waiting {
            count,
            surfaced,
            marks: waiting.into_iter().take(SURFACED_MAX).map(mark).collect(),
        }
    }

    pub fn actions_on(&self, id: &IncidentId) -> &[Action] {
        self.actions.get(id).map_or(&[], Vec::as_slice)
    }

    pub fn summary(&self, id: &IncidentId, incident: &Incident, actions: &[Action]) -> Summary {
        let end_of = |slice| stamp(self.settings.end_of(slice));
        let close = stamp(self.settings.close_of(incident.raised.0));
        let decision = decision(incident, actions);
        let tagged = incident.vehicles.iter().take(MEMBERS_MAX).map(|it| self.rules.tags.of(it));
        let words = |of: fn(Tagged) -> &str| {
            let all = BTreeSet::from_iter(tagged.clone().map(of).filter(|word| !word.is_empty()));
            all.into_iter().take(SUMMARY_VEHICLES).map(String::from).collect()
        };
        let assessment = incident.assessment.as_deref();
        let ranking = Ranking::new(&self.settings_at(id.born), id, assessment, incident.raised.0);
        let stopped_ms = incident.trip.as_ref().and_then(|trip| trip.stopped_ms());
        let since =
            stopped_ms.map_or(ranking.since, |ms| stamp(self.settings.end_of(id.born) - ms));
        // A group's motion is kept from when it was one. A lone vehicle's is only that of its last
        // moment, by when it has stopped doing what it was raised for.
        let motion = ranking.motion.filter(|_| id.group().is_some() || incident.ended.is_none());
        let first = incident.timeline.front().map(|(_, what)| what);
        Summary {
            ranking: Ranking { priority: incident.priority(), since, motion, ..ranking },
            split_off: matches!(first, Some(Happening::Started { from, .. }) if from.count > 0),
            owners: words(|it| it.owner),
            cargoes: words(|it| it.cargo),
            id: id.to_string(),
            kind: incident.kind,
            alert: incident.is_alert(),
            state: incident.state,
            muted: incident.muted,
            size: incident.vehicles.len() + incident.unnamed,
            strangers: (incident.unnamed > 0).then_some(incident.unnamed),
            vehicles: incident.vehicles.iter().take(SUMMARY_VEHICLES).cloned().collect(),
            lat: incident.place.lat(),
            lon: incident.place.lon(),
            zones: self.rules.zones_at(incident.place),
            started: presses::first_ms(incident).map_or(end_of(id.born), stamp),
            raised: presses::latest_ms(incident).map_or(close, stamp),
            raising: incident.raising(),
            ended: incident.ended.map(end_of),
            reason: incident
                .trip
                .as_ref()
                .map(|trip| trip.reason.clone())
                .or(id.subject.rule().map(|it| it.name().into())),
            explanation: incident
                .trip
                .as_ref()
                .map(|trip| trip.explanation.clone())
                .or_else(|| Some(incident.assessment.as_ref()?.breach()?.into())),
            raised_at: (!incident.raised_unseen && incident.raised.1 != Point::default())
                .then(|| incident.raised.1.into()),
            decision: decision.cloned(),
            last_action: actions.last().cloned(),
            last_note: actions.iter().rfind(|it| !it.note.is_empty()).cloned(),
        }
    }

    /// Describes an incident, which need not be on the board.
    pub fn detail(&self, id: &IncidentId, incident: &Incident, actions: &[Action]) -> Detail {
        let entry = |(slice, what): &(Slice, Happening)| {
            TimelineEntry::dated(stamp(self.settings.end_of(*slice)), what.clone(), actions)
        };
        let published = self.published.max(incident.raised.0).max(id.born);
        // Triage may be behind, and end one of its own alerts before the published slice.
        let assessed = incident.assessment.as_ref().filter(|_| id.subject.is_of_triage());
        let open_in = assessed.map_or(published, |it| it.slice);
        Detail {
            corridors: None,
            summary: self.summary(id, incident, actions),
            members: incident.vehicles.iter().take(MEMBERS_MAX).cloned().collect(),
            timeline: presses::timeline(incident, actions, entry),
            abridged: presses::is_abridged(incident),
            actions: actions[actions.len().saturating_sub(ACTIONS_MAX)..].to_vec(),
            published,
            raised_in: incident.raised.0,
            alarms: incident.alarms(),
            shown_until: stamp(self.settings.end_of(self.published)),
            hour: crate::ledger::hour_of(&self.settings, self.closed(incident).unwrap_or(open_in)),
            pinned: pins::worthy(actions).map(|action| action.number),
            origin: incident.trip.as_ref().and_then(|trip| trip.origin),
        }
    }
}

/// The first `count` in the list's order, without sorting the rest.
fn first<'a>(mut entries: Vec<Entry<'a>>, count: usize) -> Vec<Entry<'a>> {
    let order = |&(id, it): &Entry<'a>| {
        (!it.is_waiting_sos(), Reverse(it.priority()), it.ended.is_some(), Reverse(it.surfaced), id)
    };
    if count < entries.len() {
        entries.select_nth_unstable_by_key(count, order);
        entries.truncate(count);
    }
    entries.sort_unstable_by_key(order);
    entries
}
