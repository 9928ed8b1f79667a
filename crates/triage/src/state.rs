//! All that the machine remembers between slices, in a form that can be saved change by change.
//!
//! The groups and their members are not part of it, since the feed has those.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use convoy_core::{GroupId, Millis, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use crate::case::Alert;
use crate::guard::Guard;
use crate::guard::calls::{Calls, Standing};
use crate::guard::stored::{FirstGuard, SecondGuard, ThirdGuard};
use crate::ledger::legacy::AlarmLog;
use crate::outage::Lapse;
use crate::places::{Square, Usage};
use crate::silence::Watch;
use crate::standing::Stand;
use crate::{Assessment, IncidentId, Life, Visit};

/// A map that knows which of its rows have changed.
pub struct Table<K, V> {
    rows: BTreeMap<K, V>,
    changed: BTreeSet<K>,
}

/// `None` removes a row.
type Rows<K, V> = Vec<(K, Option<V>)>;

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), changed: BTreeSet::new() }
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<K: Clone + Ord, V: Clone + PartialEq> Table<K, V> {
    pub fn put(&mut self, key: K, value: V) {
        if self.rows.get(&key) != Some(&value) {
            self.changed.insert(key.clone());
            self.rows.insert(key, value);
        }
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        let row = self.rows.get_mut(key)?;
        self.changed.insert(key.clone());
        Some(row)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (key, row) = self.rows.remove_entry(key)?;
        self.changed.insert(key);
        Some(row)
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&K, &V) -> bool) {
        self.changed.extend(self.rows.extract_if(.., |key, row| !keeps(key, row)).map(|it| it.0));
    }

    fn save(&mut self, is_whole: bool) -> Rows<K, V> {
        let changed = std::mem::take(&mut self.changed);
        let keys = if is_whole { self.rows.keys().cloned().collect() } else { changed };
        keys.into_iter().map(|key| (key.clone(), self.rows.get(&key).cloned())).collect()
    }

    fn load(&mut self, rows: Rows<K, V>) {
        if self.rows.is_empty() {
            // Built in one go, a map's nodes are full. Rows that are inserted in order leave them half empty.
            self.rows = rows.into_iter().filter_map(|(key, row)| Some((key, row?))).collect();
            return;
        }
        for (key, row) in rows {
            match row {
                Some(row) => self.rows.insert(key, row),
                None => self.rows.remove(&key),
            };
        }
    }
}

impl<K: Clone + Ord, V: Clone + PartialEq> Table<K, Arc<V>> {
    pub fn edit_shared(&mut self, key: &K) -> Option<&mut V> {
        self.edit(key).map(Arc::make_mut)
    }
}

/// Looks up keys that come in order. For most keys of a map, that takes one comparison each.
pub fn walk<'a, K: Ord, V>(map: &'a BTreeMap<K, V>) -> impl FnMut(&K) -> Option<&'a V> {
    let mut rows = map.iter().peekable();
    move |key| loop {
        match rows.peek()?.0.cmp(key) {
            Ordering::Less => _ = rows.next(),
            Ordering::Equal => return rows.next().map(|it| it.1),
            Ordering::Greater => return None,
        }
    }
}

/// The few things that are saved whole each time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// The last slice taken.
    pub slice: Slice,
    /// When it began to learn where vehicles usually stand.
    pub learning_since_ms: Millis,
    /// How many groups were found alone in unknown places, in each of the recent slices that had any.
    pub discoveries: VecDeque<(Slice, usize)>,
    /// The last slice before whose close the cluster took no fixes.
    pub deaf_slice: Option<Slice>,
    /// In its first slice, from when the watched vehicles' fixes have yet to be looked at.
    pub unwatched_from_ms: Option<Millis>,
    /// The groups whose start said that they are made of spoofed positions.
    pub suspects: BTreeSet<GroupId>,
    /// How many vehicles the last census has counted.
    pub fleet: u32,
}

#[derive(Default)]
pub struct State {
    pub head: Head,
    /// The open alerts, and the lapsed ones whose groups live on.
    pub alerts: Table<IncidentId, Alert>,
    /// Boxed, since groups are born in the order of their IDs, which leaves a map's nodes half empty.
    pub stands: Table<GroupId, Box<Stand>>,
    pub watches: Table<Vehicle, Watch>,
    /// The stop that each guarded vehicle has lately come back from.
    pub lapses: Table<Vehicle, Lapse>,
    /// Those that have been heard. A row is large, so a save shares it.
    pub guards: Table<Vehicle, Arc<Guard>>,
    pub places: Table<Square, Usage>,
    pub calls: Table<Square, Calls>,
    /// Those that may be calling, by the slice in which they are looked up again.
    pub standing: Table<Slice, Standing>,
    /// Release 0.6.1's, until the ledger of alarms has adopted them.
    pub alarm_logs: Table<Vehicle, AlarmLog>,
    /// The tenants that have left each open group, and have not come back.
    pub former_tenants: Table<GroupId, BTreeSet<String>>,
    /// The last slice that release 0.6.0 took.
    pub former_slice: Option<Slice>,
    /// Those of the last slice. They are not saved.
    pub visits: Vec<Visit>,
}

type OldSpan = [Option<Millis>; 2];

/// The whole state, or what has changed in it since it was last saved.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    head: Head,
    alerts: Rows<IncidentId, Alert>,
    stands: Rows<GroupId, Box<Stand>>,
    watches: Rows<Vehicle, Watch>,
    /// Only release 0.6.0 saved any.
    first_guards: Rows<Vehicle, FirstGuard>,
    places: Rows<Square, Usage>,
    calls: Rows<Square, Calls>,
    standing: Rows<Slice, Standing>,
    /// Release 0.6.0 saved none.
    alarm_logs: Rows<Vehicle, AlarmLog>,
    /// Only release 0.6.1 saved any.
    second_guards: Rows<Vehicle, SecondGuard>,
    former_tenants: Rows<GroupId, BTreeSet<String>>,
    /// Only release 0.6.1 saved these two, and `watch_spans`. The rules now have their own past.
    tenures: Rows<Vehicle, Vec<(String, OldSpan)>>,
    planned_tags: Rows<String, ()>,
    /// Release 0.6.0 saved none, so its own is the head's.
    former_slice: Option<Option<Slice>>,
    watch_spans: Option<Rows<Vehicle, (OldSpan, bool)>>,
    /// Only cluster version 5 saved any.
    third_guards: Rows<Vehicle, ThirdGuard>,
    lapses: Rows<Vehicle, Lapse>,
    guards: Rows<Vehicle, Arc<Guard>>,
}

fn converted(old: Rows<Vehicle, impl Into<Guard>>) -> Rows<Vehicle, Arc<Guard>> {
    old.into_iter().map(|(vehicle, row)| (vehicle, row.map(|it| Arc::new(it.into())))).collect()
}

impl State {
    pub fn save(&mut self, is_whole: bool) -> Changes {
        Changes {
            head: self.head.clone(),
            former_slice: Some(self.former_slice),
            watch_spans: None,
            alerts: self.alerts.save(is_whole),
            former_tenants: self.former_tenants.save(is_whole),
            tenures: Vec::new(),
            planned_tags: Vec::new(),
            stands: self.stands.save(is_whole),
            watches: self.watches.save(is_whole),
            first_guards: Vec::new(),
            second_guards: Vec::new(),
            third_guards: Vec::new(),
            guards: self.guards.save(is_whole),
            lapses: self.lapses.save(is_whole),
            places: self.places.save(is_whole),
            calls: self.calls.save(is_whole),
            standing: self.standing.save(is_whole),
            alarm_logs: self.alarm_logs.save(is_whole),
        }
    }

    pub fn load(&mut self, changes: Changes) {
        let Changes {
            head,
            alerts,
            stands,
            watches,
            guards,
            lapses,
            places,
            calls,
            standing,
            alarm_logs,
            first_guards,
            second_guards,
            third_guards,
            former_tenants,
            former_slice,
            tenures: _,
            planned_tags: _,
            watch_spans: _,
        } = changes;
        self.former_slice = former_slice.unwrap_or(Some(head.slice));
        self.head = head;
        self.alerts.load(alerts);
        self.former_tenants.load(former_tenants);
        self.stands.load(stands);
        self.watches.load(watches);
        self.lapses.load(lapses);
        self.guards.load(converted(first_guards));
        self.guards.load(converted(second_guards));
        self.guards.load(converted(third_guards));
        self.guards.load(guards);
        self.places.load(places);
        self.calls.load(calls);
        self.standing.load(standing);
        self.alarm_logs.load(alarm_logs);
    }
}

/// What a machine that begins in the middle of a cluster's life is told of the time before.
#[derive(Default)]
pub struct Seed {
    /// The alerts that have not ended, each with its latest assessment.
    pub alerts: Vec<(IncidentId, Life, Option<Assessment>)>,
    pub places: Vec<(Square, Usage)>,
    pub learning_since_ms: Option<Millis>,
    /// From when nobody has looked at the watched vehicles' fixes.
    pub unwatched_from_ms: Option<Millis>,
}
