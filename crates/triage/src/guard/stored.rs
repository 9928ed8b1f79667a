//! A guarded vehicle's row as earlier releases stored it.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::{Fix, Millis, Point, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use super::dark::Contact;
use super::exit::{Exits, Secured, Stay};
use super::fence::Visits;
use super::lonely::Site;
use super::rule::Rule;
use super::sides::Sides;
use super::track::Trace;
use super::{Guard, tail};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstGuard {
    unheard_since: Option<Slice>,
    last: Option<(Fix, bool)>,
    deaf_ms: Millis,
    is_parked: bool,
    secured_in: Option<String>,
    stand: Option<Fix>,
    has_driven: bool,
    departure: Option<Fix>,
    frozen: Option<Fix>,
    leap: Option<[Fix; 2]>,
    alarms: crate::ledger::legacy::Heard,
    tail: FirstTail,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct FirstTail {
    suspects: BTreeMap<Vehicle, FirstSuspect>,
    looked_at: Option<Point>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct FirstSuspect {
    since_ms: Millis,
    turns: u8,
    trip_turns: u8,
    was_missed: bool,
    trip: Option<Fix>,
    is_companion: Option<bool>,
}

/// That release counted every turn at which a vehicle was seen behind.
impl From<FirstTail> for tail::Tail {
    fn from(old: FirstTail) -> Self {
        let mut tail = Self::default();
        for (vehicle, it) in old.suspects {
            tail.suspect(vehicle, it.since_ms, it.turns, (it.trip, it.is_companion));
        }
        tail
    }
}

impl From<FirstGuard> for Guard {
    fn from(old: FirstGuard) -> Self {
        let FirstGuard { unheard_since, stand, has_driven, departure, alarms, tail, .. } = old;
        let (last, was_driving) = old.last.unzip();
        let contact = Contact {
            last: Vec::from_iter(last),
            was_driving: was_driving == Some(true),
            deaf: (old.deaf_ms > 0).then_some((old.deaf_ms, 0)),
            // Its next slice finds out, unless the gap is over.
            is_silence: last.is_some(),
        };
        let (repeats, step) = (old.frozen.map(|it| (it, Some(true))), old.leap);
        let trace = Trace { stand, has_driven, departure, repeats, step, ..Trace::default() };
        let secured = Secured(old.secured_in.map(|zone| Stay { zone, place: None, alibi: None }));
        let mut guard = Self {
            has_past: unheard_since.is_none(),
            contact,
            exits: secured.into(),
            trace,
            alarms,
            tail: tail.into(),
            ..Self::default()
        };
        let parked = guard.arrival().zip(last).filter(|_| old.is_parked);
        guard.site = parked.map(|(arrival, last)| Site::parked(arrival, last));
        guard
    }
}

/// Release 0.6.1 searched history for a sleeper, and kept how far that had come.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct SecondGuard {
    unheard_since: Option<Slice>,
    unsought_ms: Option<Millis>,
    rest: Vec<Fix>,
    has_past: bool,
    contact: Contact,
    lost_ms: Option<Millis>,
    clues: Vec<Fix>,
    detours: Sides,
    secured: SecondSecured,
    visits: Visits,
    trace: Trace,
    site: Option<Site>,
    limited: BTreeSet<Rule>,
    alarms: crate::ledger::legacy::Heard,
    tail: tail::Tail,
    before_turn: Option<Fix>,
}

impl From<SecondGuard> for Guard {
    fn from(old: SecondGuard) -> Self {
        Self {
            has_past: old.has_past,
            contact: old.contact,
            clues: old.clues,
            detours: old.detours,
            exits: Secured::from(old.secured).into(),
            visits: old.visits,
            trace: old.trace,
            site: old.site,
            limited: old.limited,
            alarms: old.alarms,
            tail: old.tail,
            before_turn: old.before_turn,
            ..Self::default()
        }
    }
}

/// A stay's zone and place.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct SecondSecured(Option<(String, Option<Point>)>);

impl From<SecondSecured> for Secured {
    fn from(old: SecondSecured) -> Self {
        Self(old.0.map(|(zone, place)| Stay { zone, place, alibi: None }))
    }
}

/// That of cluster version 5.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ThirdGuard {
    has_past: bool,
    contact: Contact,
    clues: Vec<Fix>,
    detours: Sides,
    exits: (SecondSecured, Option<SecondSecured>, Sides),
    visits: Visits,
    trace: Trace,
    site: Option<Site>,
    limited: BTreeSet<Rule>,
    alarms: crate::ledger::legacy::Heard,
    tail: tail::Tail,
    before_turn: Option<Fix>,
}

impl From<ThirdGuard> for Guard {
    fn from(old: ThirdGuard) -> Self {
        let (own, with_declared, alerts) = old.exits;
        Self {
            has_past: old.has_past,
            contact: old.contact,
            clues: old.clues,
            detours: old.detours,
            exits: Exits { own: own.into(), with_declared: with_declared.map(Into::into), alerts },
            visits: old.visits,
            trace: old.trace,
            site: old.site,
            limited: old.limited,
            alarms: old.alarms,
            tail: old.tail,
            before_turn: old.before_turn,
            ..Self::default()
        }
    }
}
