//! The board as a tenant sees it.
//!
//! A tenant's request is answered from a small board of its own, whose incidents are built anew from what
//! it may know. No filter, count, order or export can then tell of a stranger, and a field that is added
//! elsewhere reaches no tenant until it is added here.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use convoy_api::{Tenant, Viewer};
use convoy_core::{Point, Roster, Slice, TripEvent, Vehicle};
use convoy_service::Result;
use convoy_triage::alarm::Alarm;
use convoy_triage::{Assessment, IncidentId, IncidentKind, Life, Reason, Rule, Subject, Such};

use super::Board;
use super::incident::{Happening, Incident, Names};
use super::query::{Listing, Page};
use crate::rules::Rules;

/// What is worked out once for all tenants, after each change of the board.
pub struct Shares {
    incidents: HashMap<String, Vec<IncidentId>>,
    is_complete: bool,
}

/// By tenant. One that has been in a group from its start until now has none.
#[derive(Clone, Debug, Default)]
pub struct Stays(BTreeMap<Box<str>, Stay>);

#[derive(Clone, Debug, Default)]
struct Stay {
    joined: Slice,
    /// When its last vehicles left, and the group then. What the others do afterwards is not its business.
    left: Option<(Slice, Box<Standing>)>,
}

/// What a tenant knows of an incident at one time.
#[derive(Clone, Debug)]
struct Standing {
    own: Vec<Vehicle>,
    size: usize,
    kind: IncidentKind,
    place: Point,
    alarm: Alarm,
    raised: Slice,
}

impl Standing {
    fn of(life: &Life, tenant: &str) -> Self {
        let own = life.vehicles.iter().filter(|it| Tenant::name_in(it) == Some(tenant));
        let Life { kind, place, alarm, raised: (raised, _), .. } = *life;
        Self { own: own.cloned().collect(), size: life.vehicles.len(), kind, place, alarm, raised }
    }
}

fn tenants_of<'a>(vehicles: impl IntoIterator<Item = &'a Vehicle>) -> BTreeSet<&'a str> {
    vehicles.into_iter().filter_map(|it| Tenant::name_in(it)).collect()
}

impl Stays {
    /// Takes a change of members, before the group does.
    pub fn note(
        &mut self,
        before: &Life,
        (slice, place): (Slice, Point),
        joined: &[Vehicle],
        left: &[Vehicle],
    ) {
        let (coming, going) = (tenants_of(joined), tenants_of(left));
        if coming.is_empty() && going.is_empty() {
            return;
        }
        let staying =
            tenants_of(before.vehicles.iter().filter(|it| left.binary_search(it).is_err()));
        for &tenant in coming.symmetric_difference(&going).filter(|it| !staying.contains(*it)) {
            let stay = self.0.entry(tenant.into()).or_default();
            if going.contains(tenant) {
                stay.left =
                    Some((slice, Box::new(Standing { place, ..Standing::of(before, tenant) })));
            } else {
                *stay = Stay { joined: slice, left: None };
            }
        }
    }
}

fn id_for(viewer: &Viewer, id: &IncidentId) -> Option<IncidentId> {
    Some(match id.group() {
        Some(group) => (&viewer.alias(&group)).into(),
        None => IncidentId { vehicle: viewer.tenant.own(&id.vehicle)?.into(), ..*id },
    })
}

fn happening_for(viewer: &Viewer, what: &Happening) -> Option<Happening> {
    let own = |all: &Names| Names { count: all.count, names: viewer.tenant.among(&all.names) };
    Some(match *what {
        Happening::Started { kind, size, .. } => {
            Happening::Started { kind, size, from: Names::default() }
        }
        Happening::Changed { kind, was, size, ref joined, ref left } => {
            Happening::Changed { kind, was, size, joined: own(joined), left: own(left) }
        }
        Happening::Ended { ref reason, ref into } => {
            let into =
                into.as_ref().and_then(|it| Some(viewer.alias(&it.parse().ok()?).to_string()));
            Happening::Ended { reason: reason.clone(), into }
        }
        Happening::Alarm { ref explanation } => {
            Happening::Alarm { explanation: explanation.clone() }
        }
        Happening::Split { .. } | Happening::Absorbed { .. } => return None,
    })
}

/// A reason that rests on nothing but the tenant's own vehicles, or on how the group drives.
fn reason_for(reason: &Reason, id: &IncidentId, watched: Option<Such>) -> Option<Reason> {
    match reason {
        Reason::Watched(_) => watched.map(Reason::Watched),
        Reason::NewlyWatched => watched.and(Some(Reason::NewlyWatched)),
        Reason::Silent(_) if id.group().is_none() => {
            Such::of([&id.vehicle].into_iter()).map(Reason::Silent)
        }
        Reason::Breach(_) if !Tenant::may_hear_why(id.subject) => {
            let words = match id.subject {
                Subject::Guard(Rule::Tail) => "it is being followed",
                Subject::Guard(Rule::Entry) => "it has entered a forbidden zone",
                Subject::Guard(Rule::Exit) => "it has left a secure zone",
                _ => "it has broken a rule",
            };
            Some(Reason::Breach(words.into()))
        }
        Reason::Breach(_)
        | Reason::Alarms(..)
        | Reason::Presses(_)
        | Reason::Together { .. }
        | Reason::EmptyRoad
        | Reason::Refused
        | Reason::MayBeParked
        | Reason::Jumped
        | Reason::Suspect => Some(reason.clone()),
        _ => None,
    }
}

fn assessment_for(whole: &Assessment, id: &IncidentId, watched: Option<Such>) -> Assessment {
    let Assessment { slice, raised, called, place, concern, silence, motion, .. } = *whole;
    let told =
        |(why, points): &(Reason, u32)| Some((reason_for(why, id, watched.clone())?, *points));
    let (incident, reasons) = (id.clone(), whole.reasons.iter().filter_map(told).collect());
    let (raised_at, others_near, earlier, ruling, bygone) = Default::default();
    Assessment {
        incident,
        slice,
        raised,
        raised_at,
        called,
        place,
        concern,
        silence,
        motion,
        others_near,
        reasons,
        earlier,
        ruling,
        bygone,
    }
}

impl Board {
    fn shares(&self) -> &Shares {
        self.shares.get_or_init(|| {
            let mut incidents = HashMap::<_, Vec<_>>::new();
            for (id, incident) in self.iter() {
                let mut tenants = tenants_of(&incident.vehicles);
                tenants.extend(incident.stays.0.keys().map(|it| &**it));
                for tenant in tenants {
                    incidents.entry(tenant.into()).or_default().push(id.clone());
                }
            }
            Shares { incidents, is_complete: self.is_complete() }
        })
    }

    /// The incidents in which a tenant has, or has had, a vehicle.
    pub fn involving(&self, tenant: &Tenant) -> impl Iterator<Item = (&IncidentId, &Incident)> {
        let ids = self.shares().incidents.get(tenant.as_str()).into_iter().flatten();
        ids.filter_map(|id| self.incidents.get_key_value(id))
    }

    fn incident_for(
        &self,
        viewer: &Viewer,
        id: &IncidentId,
        whole: &Incident,
    ) -> Option<(IncidentId, Incident)> {
        let tenant = &viewer.tenant;
        let Stay { joined, left } = whole.stays.0.get(tenant.as_str()).cloned().unwrap_or_default();
        let (left, then) = left.unzip();
        let Standing { own, size, kind, place, alarm, raised } =
            then.map_or_else(|| Standing::of(whole, tenant.as_str()), |it| *it);
        let id = own.first().and_then(|_| id_for(viewer, id))?;
        let mut seen = Incident::new(kind, tenant.among(&own), raised.max(joined), place);
        (seen.alarm, seen.unnamed, seen.ended) = (alarm, size - own.len(), left.or(whole.ended));
        (seen.state, seen.muted, seen.abridged) = (whole.state, whole.muted, whole.abridged);
        seen.former = tenant.among(&whole.former).into_iter().collect();
        seen.raised_unseen = whole.raised_unseen || seen.raised.0 != whole.raised.0;
        if !seen.raised_unseen {
            seen.raised = whole.raised;
        }
        let own_trip = |it: &TripEvent| TripEvent { vehicle: id.vehicle.clone(), ..it.clone() };
        seen.trip = whole.trip.as_deref().map(own_trip).map(Box::new);
        let stay = joined..=left.unwrap_or(Slice::MAX);
        for (slice, what) in whole.timeline.iter().filter(|it| stay.contains(&it.0)) {
            seen.timeline.extend(happening_for(viewer, what).map(|it| (*slice, it)));
        }
        if let Some(left) = left {
            let reason = "your vehicles have left it".into();
            seen.timeline.push_back((left, Happening::Ended { reason, into: None }));
        } else {
            let watched = tenant.among(own.iter().filter(|it| self.rules.tags.of(it).watched));
            let assess = |it| Arc::new(assessment_for(it, &id, Such::of(watched.iter())));
            seen.assessment = whole.assessment.as_deref().map(assess);
            seen.surfaced = whole.surfaced.max(joined);
        }
        Some((id, seen))
    }

    /// A board with what a tenant may know of some incidents, which need not be on this one.
    pub fn view_of<'a>(
        &self,
        viewer: &Viewer,
        incidents: impl IntoIterator<Item = (&'a IncidentId, &'a Incident)>,
    ) -> Self {
        let seen = incidents.into_iter().filter_map(|(id, it)| self.incident_for(viewer, id, it));
        let (incidents, mut rules) = (BTreeMap::from_iter(seen), Rules::default());
        let cast = incidents.values().flat_map(Incident::cast).collect();
        rules.tags = Arc::new(self.rules.tags.of_tenants(&viewer.tenant, cast));
        let empty = Self::new(self.settings, self.published, &Roster::default(), Arc::new(rules));
        Self { incidents, changes: self.changes.clone(), ..empty }
    }

    /// Looks at this board, or at a tenant's view of it.
    pub fn seen_by<T>(&self, viewer: Option<&Viewer>, look: impl FnOnce(&Self) -> T) -> T {
        match viewer {
            Some(viewer) => look(&self.view_of(viewer, self.involving(&viewer.tenant))),
            None => look(self),
        }
    }

    pub fn page_for(&self, viewer: Option<&Viewer>, listing: Listing) -> Result<Arc<Page>> {
        if viewer.is_none() {
            return self.shared_page(listing);
        }
        let page = self.seen_by(viewer, |view| view.page(&listing))?;
        Ok(Arc::new(Page { complete: self.shares().is_complete, ..page }))
    }
}

impl Incident {
    pub fn involves(&self, tenant: &Tenant) -> bool {
        self.stays.0.contains_key(tenant.as_str())
            || self.vehicles.iter().any(|it| tenant.own(it).is_some())
    }
}
