//! From one slice's groups to the next's: heirs, IDs and events.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{
    Ending, Event, Group, GroupChange, GroupEvent, GroupId, Point, Roster, Settings, Slice, Vehicle,
};
use foldhash::HashMap;
use rayon::prelude::*;

use crate::groups::Found;

/// What the events do not tell of a group.
#[derive(Clone, Copy)]
pub struct Trace {
    /// Where its smallest member was when it was last found.
    place: Point,
    /// For how many slices it has not been found.
    missed: u32,
    /// For how many of the latest of them it has been apart.
    apart: u32,
    /// Whether it was silent since it was last together.
    is_silent: bool,
}

impl Trace {
    fn found_at(place: Point) -> Self {
        Self { place, missed: 0, apart: 0, is_silent: false }
    }

    /// The trace after one more slice without the group.
    fn miss(
        self,
        settings: &Settings,
        group: &Group,
        place: impl Fn(&str) -> Option<Point>,
        is_together: bool,
        has_held_set: bool,
    ) -> Self {
        let present = group.vehicles.iter().filter_map(|vehicle| place(vehicle)).count();
        let is_silent = self.is_silent && !is_together
            || settings.is_silent(group.vehicles.len(), present)
            || has_held_set;
        let apart = if is_together { 0 } else { self.apart + 1 };
        Self { missed: self.missed + 1, apart, is_silent, ..self }
    }
}

/// Each group's trace, by its smallest member.
pub type Traces = HashMap<Vehicle, Trace>;

/// Whether a group was not found in the latest slice.
pub fn lingers(group: &Group, traces: &Traces) -> bool {
    traces.get(&group.vehicles[0]).is_some_and(|it| it.missed > 0)
}

/// Those of the groups that linger.
pub fn lingering(roster: &Roster, traces: &Traces) -> Roster {
    let groups = roster.groups.iter().filter(|(_, group)| lingers(group, traces));
    Roster { groups: groups.map(|(id, group)| (id.clone(), group.clone())).collect() }
}

/// The index of each vehicle's group.
fn homes(found: &[Found]) -> HashMap<&Vehicle, usize> {
    (found.iter().enumerate())
        .flat_map(|(index, group)| group.vehicles.iter().map(move |vehicle| (vehicle, index)))
        .collect()
}

/// The indexes of those `found` that some groups name as their heirs.
pub fn heirs<'a>(groups: impl Iterator<Item = &'a Group>, found: &[Found]) -> BTreeSet<usize> {
    let homes = homes(found);
    groups.filter_map(|group| Some(*heir(&gifts(group, &homes))?.0)).collect()
}

fn heir<'a, 'b>(
    gifts: &'a BTreeMap<usize, Vec<&'b Vehicle>>,
) -> Option<(&'a usize, &'a Vec<&'b Vehicle>)> {
    gifts.iter().min_by_key(|(_, gift)| (Reverse(gift.len()), gift[0]))
}

/// Replaces the groups of the slice before with those `found` and those that linger, and gives the
/// events in ID order. `held` are the sets that cuts hold back. `place` says where a vehicle is, if it has a segment, and `are_together` whether
/// enough of some for a group share a cluster.
pub fn advance(
    settings: &Settings,
    (roster, traces): (&mut Roster, &mut Traces),
    slice: Slice,
    (found, held): (Vec<Found>, Vec<Found>),
    place: impl Fn(&str) -> Option<Point>,
    are_together: impl Fn(&[Vehicle]) -> bool,
) -> Vec<Event> {
    let old_traces = std::mem::take(traces);
    let old: Vec<(GroupId, Group)> = std::mem::take(&mut roster.groups).into_iter().collect();
    let held = homes(&held);
    let homes = homes(&found);
    let gifts: Vec<_> = old.par_iter().map(|(_, group)| gifts(group, &homes)).collect();

    // For each new group, the old groups that gave it members, and those that name it as heir.
    let mut givers = vec![BTreeSet::new(); found.len()];
    let mut claims = vec![Vec::new(); found.len()];
    let mut heirs = Vec::new();
    for ((id, group), gifts) in old.iter().zip(&gifts) {
        for &index in gifts.keys() {
            givers[index].insert(id.clone());
        }
        let heir = heir(gifts);
        if let Some((&index, gift)) = heir {
            claims[index].push((Reverse(gift.len()), id, group));
        }
        heirs.push(heir.map(|(&index, _)| index));
    }

    let (mut events, mut ids) = (Vec::new(), Vec::new());
    for ((Found { vehicles, kind, is_suspect, .. }, claims), givers) in
        found.iter().zip(claims).zip(givers)
    {
        let (vehicles, kind) = (vehicles.clone(), *kind);
        let coincides = || {
            let mut counts = BTreeMap::<_, usize>::new();
            vehicles.iter().for_each(|it| *counts.entry(place(it)).or_default() += 1);
            counts.into_values().any(|count| Settings::is_suspect(vehicles.len(), count))
        };
        let mut place = place(&vehicles[0]).expect("a member is in a cluster");
        traces.insert(vehicles[0].clone(), Trace::found_at(place));
        let (id, change) = match claims.into_iter().min_by_key(|&(gift, id, _)| (gift, id)) {
            None => {
                let id = GroupId { born: slice, vehicle: vehicles[0].clone() };
                let from = givers.into_iter().collect();
                (
                    id,
                    Some(GroupChange::Started {
                        vehicles: vehicles.clone(),
                        from,
                        suspect: *is_suspect || coincides(),
                    }),
                )
            }
            Some((_, id, was)) if was.vehicles == vehicles && was.kind == kind => {
                place = was.place;
                (id.clone(), None)
            }
            Some((_, id, was)) => {
                let (joined, left) =
                    (without(&vehicles, &was.vehicles), without(&was.vehicles, &vehicles));
                (id.clone(), Some(GroupChange::Changed { joined, left, was: was.kind }))
            }
        };
        let size = vehicles.len() as u32;
        events.extend(change.map(|change| GroupEvent {
            id: id.clone(),
            kind,
            size,
            place,
            change,
        }));
        ids.push(id.clone());
        roster.groups.insert(id, Group { kind, vehicles, place });
    }
    for ((id, was), heir) in old.iter().zip(heirs) {
        if roster.groups.contains_key(id) {
            continue;
        }
        // Only a starting roster that the fixes do not bear out has a group with no trace.
        let trace = old_traces.get(&was.vehicles[0]).copied().unwrap_or(Trace::found_at(was.place));
        let is_together = trace.missed > 0 && are_together(&was.vehicles);
        let has_held_set = was.vehicles.iter().any(|it| held.contains_key(it));
        let trace = trace.miss(settings, was, &place, is_together, has_held_set);
        let ending = match heir {
            Some(index) => Ending::Merged(ids[index].clone()),
            None if trace.apart <= settings.linger_slices
                && trace.missed <= settings.linger_slices_max() =>
            {
                roster.groups.insert(id.clone(), was.clone());
                traces.insert(was.vehicles[0].clone(), trace);
                continue;
            }
            None if trace.is_silent => Ending::Silent,
            None => Ending::Dispersed,
        };
        let (size, change) = (was.vehicles.len() as u32, GroupChange::Ended(ending));
        events.push(GroupEvent {
            id: id.clone(),
            kind: was.kind,
            size,
            place: trace.place,
            change,
        });
    }
    events.sort_by(|a, b| a.id.cmp(&b.id));
    events.into_iter().map(Event::Group).collect()
}

/// An old group's members, in order, by the new group that holds them.
fn gifts<'a>(
    old: &'a Group,
    homes: &HashMap<&Vehicle, usize>,
) -> BTreeMap<usize, Vec<&'a Vehicle>> {
    let mut gifts = BTreeMap::<_, Vec<_>>::new();
    for vehicle in &old.vehicles {
        if let Some(&home) = homes.get(vehicle) {
            gifts.entry(home).or_default().push(vehicle);
        }
    }
    gifts
}

fn without(these: &[Vehicle], those: &[Vehicle]) -> Vec<Vehicle> {
    these.iter().filter(|vehicle| those.binary_search(vehicle).is_err()).cloned().collect()
}
