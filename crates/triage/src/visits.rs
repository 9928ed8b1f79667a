//! What the tenants' feeds need to know of the past when a tenant comes to a group or leaves it.
//!
//! Any node deals out any slice, from the groups of the slice before. Those tell neither who has been in
//! a group earlier, nor whether it is an alert. So triage notes both, with the slice that needs them.

use std::collections::BTreeSet;

use convoy_core::{Event, GroupChange, GroupEvent, GroupId, Roster, Slice, Vehicle, tenant};
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{Assessment, IncidentKind};

/// A tenant's first vehicles have joined a group, or its last have left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Visit {
    pub slice: Slice,
    pub group: GroupId,
    /// Those who come, and have been in it before.
    pub returned: BTreeSet<String>,
    /// The alert that was open before the slice, dated and placed by the change.
    pub alert: Option<(IncidentKind, Assessment)>,
}

fn tenants<'a>(vehicles: impl IntoIterator<Item = &'a Vehicle>) -> BTreeSet<&'a str> {
    vehicles.into_iter().filter_map(|it| Some(tenant::split(it)?.0)).collect()
}

impl State {
    /// Takes a slice's events, before the alerts do.
    pub fn note_visits(&mut self, before: &Roster, events: &[Event]) {
        self.former_tenants.retain(|id, _| before.groups.contains_key(id));
        self.visits = events.iter().filter_map(|it| self.visit(before, it)).collect();
    }

    pub fn recall_departure(&mut self, roster: &Roster, id: &GroupId, vehicle: &Vehicle) {
        let Some((group, (name, own))) = roster.groups.get(id).zip(tenant::split(vehicle)) else {
            return;
        };
        let prefix = &vehicle[..vehicle.len() - own.len()];
        let next = group.vehicles.partition_point(|it| it.as_str() <= prefix);
        if !group.vehicles.get(next).is_some_and(|it| it.starts_with(prefix)) {
            let mut former = self.former_tenants.remove(id).unwrap_or_default();
            former.insert(name.into());
            self.former_tenants.put(id.clone(), former);
        }
    }

    fn visit(&mut self, before: &Roster, event: &Event) -> Option<Visit> {
        let Event::Group(GroupEvent { id, kind, place, change, .. }) = event else { return None };
        let GroupChange::Changed { joined, left, .. } = change else { return None };
        let (coming, going) = (tenants(joined), tenants(left));
        let members = &before.groups.get(id).filter(|_| coming != going)?.vehicles;
        let staying = tenants(members.iter().filter(|it| left.binary_search(it).is_err()));
        let moving = &(&coming ^ &going) - &staying;
        let mut former = self.former_tenants.remove(id).unwrap_or_default();
        let returned = BTreeSet::from_iter(coming.iter().filter_map(|it| former.take(*it)));
        former.extend(moving.intersection(&going).map(|it| it.to_string()));
        if !former.is_empty() {
            self.former_tenants.put(id.clone(), former);
        }
        let (slice, place) = (self.head.slice, *place);
        let last = self.alerts.get(&id.into()).and_then(|it| it.last.as_ref());
        let alert = last
            .filter(|it| !it.is_closed() && !moving.is_empty())
            .map(|it| ((*kind).into(), Assessment { slice, place, raised_at: None, ..it.clone() }));
        let is_needed = alert.is_some() || !returned.is_empty();
        is_needed.then(|| Visit { slice, group: id.clone(), returned, alert })
    }
}
