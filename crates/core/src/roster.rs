//! The groups alive in a slice, which follow from the events up to it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Ending, Event, GroupChange, GroupEvent, GroupId, Kind, Point, Vehicle};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub kind: Kind,
    /// Sorted.
    pub vehicles: Vec<Vehicle>,
    /// The place of the group's latest event.
    pub place: Point,
}

/// Groups in ID order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub groups: BTreeMap<GroupId, Group>,
}

impl Roster {
    /// Moves on by one slice's events. It logs those that do not [follow](Self::follow).
    /// A panic would stop a log or a reader for good, and a log that has lost events can hold such ones.
    pub fn apply(&mut self, events: &[Event]) {
        let count = events.iter().filter(|event| !self.follow(event)).count();
        if count > 0 {
            tracing::warn!(count, "group events do not follow from those before");
        }
    }

    /// Takes in one event. Returns false if it starts a group that is open, or changes or ends one that is not.
    pub fn follow(&mut self, event: &Event) -> bool {
        let Event::Group(event) = event else { return true };
        match &event.change {
            GroupChange::Started { vehicles, .. } => {
                let group =
                    Group { kind: event.kind, vehicles: vehicles.clone(), place: event.place };
                self.groups.insert(event.id.clone(), group).is_none()
            }
            GroupChange::Changed { joined, left, .. } => {
                let Some(group) = self.groups.get_mut(&event.id) else { return false };
                (group.kind, group.place) = (event.kind, event.place);
                group.vehicles.retain(|vehicle| left.binary_search(vehicle).is_err());
                group.vehicles.reserve_exact(joined.len());
                group.vehicles.extend_from_slice(joined);
                group.vehicles.sort();
                true
            }
            GroupChange::Ended { .. } => self.groups.remove(&event.id).is_some(),
        }
    }

    /// The events that end every group, for lack of its members' positions.
    pub fn into_ends(self) -> Vec<Event> {
        let end = |(id, Group { kind, vehicles, place })| {
            let change = GroupChange::Ended(Ending::Silent);
            Event::Group(GroupEvent { id, kind, size: vehicles.len() as u32, place, change })
        };
        self.groups.into_iter().map(end).collect()
    }

    /// Events that make this roster from an empty one.
    pub fn into_starts(self) -> Vec<Event> {
        let start = |(id, Group { kind, vehicles, place })| {
            let size = Vec::len(&vehicles) as u32;
            let change = GroupChange::Started { vehicles, from: Vec::new(), suspect: false };
            Event::Group(GroupEvent { id, kind, size, place, change })
        };
        self.groups.into_iter().map(start).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_an_unknown_group_is_skipped_and_the_rest_apply() {
        let (kind, place) = (Kind::Convoy, Point { lat_e7: 1, lon_e7: 1 });
        let id = |vehicle: &str| GroupId { born: 7, vehicle: vehicle.into() };
        let list = |vehicles: &str| Vec::from_iter(vehicles.split(' ').map(Vehicle::from));
        let event = |id, change| Event::Group(GroupEvent { id, kind, size: 3, place, change });
        let start = GroupChange::Started { vehicles: list("b c d"), from: vec![], suspect: false };
        let swap = |joined, left| GroupChange::Changed {
            joined: list(joined),
            left: list(left),
            was: kind,
        };

        let mut roster = Roster::default();
        roster.apply(&[event(id("b"), start)]);
        roster.apply(&[event(id("a"), swap("x", "y")), event(id("b"), swap("e", "c"))]);
        assert!(!roster.follow(&event(id("a"), swap("x", "y"))));
        let known = Group { kind, vehicles: list("b d e"), place };
        assert_eq!(roster.groups, BTreeMap::from([(id("b"), known)]));
    }
}
