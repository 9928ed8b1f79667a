//! Carries a stored roster over a volume's events, from bytes to bytes.
//!
//! It gives the bytes that [`convoy_core::Roster::apply`] would. But the log and a detection thread
//! wait for it, and it has every group of the log and three minutes of their events. So it goes
//! through the groups once, in ID order, with one in hand, and leaves each name where it is stored.
//!
//! The types here are `convoy_core`'s with borrowed names, and are encoded alike.

use convoy_core::{Kind, Point, Slice, TripEvent};
use serde::de::Deserialize as Decode;
use serde::{Deserialize, Serialize};

use super::alerts::Packed;
use crate::codec::encode;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Id<'a> {
    born: Slice,
    vehicle: &'a str,
}

#[derive(Serialize, Deserialize)]
struct Group<'a> {
    kind: Kind,
    #[serde(borrow)]
    vehicles: Vec<&'a str>,
    place: Point,
}

#[derive(Deserialize)]
enum Event<'a> {
    Group {
        #[serde(borrow)]
        id: Id<'a>,
        kind: Kind,
        _size: u32,
        place: Point,
        change: Change<'a>,
    },
    Trip {
        _event: TripEvent,
    },
}

#[derive(Deserialize)]
enum Change<'a> {
    Started {
        #[serde(borrow)]
        vehicles: Vec<&'a str>,
        _from: Vec<Id<'a>>,
    },
    Changed {
        joined: Vec<&'a str>,
        left: Vec<&'a str>,
        _was: Kind,
    },
    Ended {
        _into: Option<Id<'a>>,
    },
}

/// Decodes what comes first in `bytes`, and moves past it.
fn take<'a, T: Decode<'a>>(bytes: &mut &'a [u8]) -> T {
    let (value, rest) = postcard::take_from_bytes(bytes).expect("our own bytes decode");
    *bytes = rest;
    value
}

/// Each item of an encoded list, with the bytes that start at it.
fn items<'a, T: Decode<'a>>(mut list: &'a [u8]) -> impl Iterator<Item = (&'a [u8], T)> {
    (0..take::<usize>(&mut list)).map(move |_| (list, take(&mut list)))
}

/// Where each group event starts, by ID and then by slice.
fn index(slices: &[Packed]) -> Vec<(Id<'_>, &[u8])> {
    let chunks = slices.iter().flat_map(|packed| items::<&[u8]>(&packed.chunks));
    let chunks: Vec<_> = chunks.map(|(_, chunk)| chunk).collect();
    let mut index = Vec::with_capacity(chunks.iter().map(|&(mut it)| take::<usize>(&mut it)).sum());
    for (start, event) in chunks.into_iter().flat_map(items) {
        if let Event::Group { id, .. } = event {
            index.push((id, start));
        }
    }
    // The sort is stable, and merges the chunks, each of which is in order already.
    index.sort_by_key(|(id, _)| *id);
    index
}

/// The encoded roster after some more slices.
pub fn fold(roster: &[u8], slices: &[Packed]) -> Vec<u8> {
    let mut stored = items::<(Id, Group)>(roster).map(|(_, entry)| entry).peekable();
    let mut events = index(slices).into_iter().peekable();
    let (mut count, mut entries) = (0_usize, Vec::with_capacity(roster.len()));
    loop {
        let next = [stored.peek().map(|(id, _)| *id), events.peek().map(|(id, _)| *id)];
        let Some(id) = next.into_iter().flatten().min() else { break };
        let mut group = stored.next_if(|(of, _)| *of == id).map(|(_, group)| group);
        while let Some((_, mut start)) = events.next_if(|(of, _)| *of == id) {
            group = apply(group, take(&mut start));
        }
        if let Some(group) = group {
            entries = postcard::to_extend(&(id, group), entries).expect("our own types serialise");
            count += 1;
        }
    }
    drop(events);
    entries.splice(..0, encode(&count));
    entries
}

fn apply<'a>(group: Option<Group<'a>>, event: Event<'a>) -> Option<Group<'a>> {
    let Event::Group { kind, place, change, .. } = event else { return group };
    let vehicles = match change {
        Change::Started { vehicles, .. } => vehicles,
        Change::Changed { joined, left, .. } => {
            let members = group.expect("a changed group has started").vehicles;
            set_members(set_members(members, &left, false), &joined, true)
        }
        Change::Ended { .. } => return None,
    };
    Some(Group { kind, vehicles, place })
}

/// Puts names in or takes them out. Both lists are sorted, and so is the result.
fn set_members<'a>(members: Vec<&'a str>, names: &[&'a str], are_in: bool) -> Vec<&'a str> {
    if names.is_empty() {
        return members;
    }
    let (mut changed, mut rest) = (Vec::with_capacity(members.len() + names.len()), &members[..]);
    for &name in names {
        let (before, after) = rest.split_at(rest.partition_point(|&member| member < name));
        changed.extend_from_slice(before);
        changed.extend(are_in.then_some(name));
        rest = after.strip_prefix(&[name]).unwrap_or(after);
    }
    changed.extend_from_slice(rest);
    changed
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use bytes::Bytes;
    use convoy_core::{Event, GroupChange, GroupEvent, GroupId, Roster, TripEventType, Vehicle};
    use proptest::collection::{btree_map, btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::control::alerts::{carry, pack};

    /// What one slice makes of some groups: their members, if any, and a number for all else.
    type Fates = BTreeMap<(Slice, String), (BTreeSet<String>, u8)>;

    fn fates() -> impl Strategy<Value = Fates> {
        let members = btree_set("[abé]{1,2}|x{30}", 0..8);
        btree_map((-1..2_i64, "[ab]{1,2}"), (members, any::<u8>()), 0..12)
    }

    fn events(roster: &Roster, fates: Fates) -> Vec<Event> {
        let event = |((born, name), (members, draw)): ((_, String), (BTreeSet<String>, u8))| {
            let id = GroupId { born, vehicle: name.into() };
            let now: Vec<_> = members.into_iter().map(Vehicle::from).collect();
            let less = |all: &[Vehicle], some: &[Vehicle]| {
                all.iter().filter(|name| !some.contains(name)).cloned().collect()
            };
            let change = match roster.groups.get(&id) {
                None => GroupChange::Started { vehicles: now, from: vec![id.clone()] },
                Some(_) if now.len() < 2 => GroupChange::Ended { into: Some(id.clone()) },
                Some(old) => GroupChange::Changed {
                    joined: less(&now, &old.vehicles),
                    left: less(&old.vehicles, &now),
                    was: old.kind,
                },
            };
            let kind = [Kind::Convoy, Kind::Stationary, Kind::Crowd][usize::from(draw % 3)];
            let place = Point::from_degrees(f64::from(draw) / 4.0, -1.0);
            Event::Group(GroupEvent { id, kind, size: u32::from(draw), place, change })
        };
        let trip = Event::Trip(TripEvent {
            vehicle: "a".into(),
            event_type: TripEventType::PaceStarted,
            since: 1,
            reason: "slow".into(),
            explanation: "It is slow.".into(),
            place: Point::from_degrees(1.0, 1.0),
            origin: None,
        });
        fates.into_iter().map(event).chain([trip]).collect()
    }

    proptest! {
        #[test]
        fn it_gives_the_bytes_of_the_plain_roster(volumes in vec(vec(fates(), 0..6), 1..4)) {
            let mut roster = Roster::default();
            for volume in volumes {
                let (stored, mut slices) = (encode(&roster), Vec::new());
                for (slice, fates) in (0..).zip(volume) {
                    let events = events(&roster, fates);
                    let chunks = events.rchunks(3).map(|chunk| Bytes::from(encode(&chunk)));
                    let packed = Packed { slice, chunks: pack(&Vec::from_iter(chunks)).into() };
                    roster = carry(roster, std::slice::from_ref(&packed));
                    slices.push(packed);
                }
                prop_assert_eq!(fold(&stored, &slices), encode(&roster));
            }
        }
    }
}
