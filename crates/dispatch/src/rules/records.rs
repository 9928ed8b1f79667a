//! The rules as a set of records, which can be compared, logged and put back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_service::{PastKey, RecordChange, ServiceError};
use convoy_triage::Weights;

use super::assignments::Assignments;
use super::mutes::Mute;
use super::muting::Muting;
use super::outlines::Outlines;
use super::past::{Past, Undo, spans};
use super::plans::Assignment;
use super::zones::Zone;
use super::{Rules, mutes, plans, zones};
use crate::triage::{legacy, weights};
use crate::{store, tags};

/// Those of all the rules' records, but for the tags.
pub const PREFIXES: [&str; 4] = [plans::PREFIX, zones::PREFIX, mutes::PREFIX, weights::KEY];

pub type Records = BTreeMap<String, Bytes>;

/// A key and its new value. `None` removes it.
pub type Edit = (String, Option<Bytes>);

pub fn unreadable(key: &str) -> ServiceError {
    ServiceError::Unavailable(format!("this version cannot read the record {key}"))
}

/// Some changes to the rules, and the request to keep what they replace.
pub fn keeping_the_past(mut changes: Vec<RecordChange>) -> Vec<RecordChange> {
    changes.extend(PREFIXES.map(RecordChange::keep_replaced));
    changes
}

/// What one record says, under the rest of its key. `None` if it does not exist.
#[derive(Clone)]
pub enum Rule {
    Zone(String, Option<Arc<Zone>>),
    Plan(String, Option<Arc<Assignment>>),
    Mute(String, Option<Arc<Mute>>),
    Weights(Arc<Weights>),
}

impl Rule {
    pub fn read(key: &str, value: Option<&Bytes>) -> Option<Self> {
        fn read<T>(
            value: Option<&Bytes>,
            decode: impl Fn(&[u8]) -> Option<T>,
        ) -> Option<Option<Arc<T>>> {
            value.map_or(Some(None), |it| Some(Some(decode(it)?.into())))
        }
        Some(match key.split_at(key.find('/').map_or(key.len(), |it| it + 1)) {
            (zones::PREFIX, id) => Self::Zone(id.into(), read(value, |it| Zone::read(id, it))?),
            (plans::PREFIX, name) => {
                let plan = read(value, store::from_bytes::<Assignment>)?;
                // Release 0.6.1 kept a deleted plan for a while, as one for nobody.
                Self::Plan(
                    name.into(),
                    plan.filter(|it| !it.vehicles.is_empty() || it.tag.is_some()),
                )
            }
            (mutes::PREFIX, id) => Self::Mute(id.into(), read(value, store::from_bytes)?),
            (weights::KEY, "") => Self::Weights(read(value, legacy::weights)?.unwrap_or_default()),
            _ => return None,
        })
    }
}

/// What a record was until each change, and then what it is today.
type History<T> = Vec<(Millis, Option<Arc<T>>)>;

/// Those of all records of one kind.
struct Histories<T>(BTreeMap<String, History<T>>);

impl<T> Default for Histories<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Histories<T> {
    fn push(&mut self, name: String, until_ms: Millis, value: Option<Arc<T>>) {
        self.0.entry(name).or_default().push((until_ms, value));
    }

    /// Each with its name and its time. Today's last for ever.
    fn versions(self) -> Vec<(String, Range<Millis>, Arc<T>)> {
        let mut versions = Vec::new();
        for (name, history) in self.0 {
            for (span_ms, value) in spans(history, None) {
                versions.extend(value.map(|it| (name.clone(), span_ms, it)));
            }
        }
        versions
    }
}

impl Rules {
    /// Without tags.
    pub(super) fn from_rules(version: u64, today: Vec<Rule>, past: Arc<Past>) -> Self {
        let (mut zones, mut plans, mut mutes): (Histories<_>, Histories<_>, Histories<_>) =
            Default::default();
        let mut rules = Self { version, ..Self::default() };
        let former = past.rules().map(|(until_ms, rule)| (until_ms, rule.clone()));
        for (until_ms, rule) in former.chain(today.into_iter().map(|it| (Millis::MAX, it))) {
            match rule {
                Rule::Zone(id, zone) => zones.push(id, until_ms, zone),
                Rule::Plan(name, plan) => plans.push(name, until_ms, plan),
                Rule::Mute(id, mute) => mutes.push(id, until_ms, mute),
                Rule::Weights(it) if until_ms == Millis::MAX => rules.weights = Weights::clone(&it),
                Rule::Weights(it) => rules.former_weights.push((until_ms, it)),
            }
        }
        let (zones, mutes) = (zones.versions(), mutes.versions());
        rules
            .zones
            .extend(zones.iter().filter(|it| it.1.end == Millis::MAX).map(|it| it.2.clone()));
        rules.zones.sort_by(|a, b| a.name.cmp(&b.name));
        let todays_mutes = mutes.iter().filter(|it| it.1.end == Millis::MAX);
        rules.mutes.extend(todays_mutes.map(|it| Mute::clone(&it.2)));
        Self {
            outlines: Arc::new(Outlines::new(zones.into_iter().map(|it| (it.1, it.2)))),
            muting: Arc::new(Muting::new(mutes.iter().map(|it| (&it.1, &*it.2)))),
            plans: Arc::new(Assignments::new(plans.versions())),
            past,
            ..rules
        }
    }

    /// Also gives the key of a record that it has had to leave out.
    pub(super) fn from_records(
        version: u64,
        records: Arc<Records>,
        past: Arc<Past>,
    ) -> (Self, Option<String>) {
        let (mut today, mut unreadable) = (Vec::new(), None);
        for (key, value) in records.iter() {
            match Rule::read(key, Some(value)) {
                Some(rule) => today.push(rule),
                None => unreadable = Some(key.clone()),
            }
        }
        (Self { records, ..Self::from_rules(version, today, past) }, unreadable)
    }

    /// What leads from other rules to these, but for the tags and the past.
    pub fn changes_since(&self, old: &Self) -> Vec<Edit> {
        let removed = old.records.keys().filter(|key| !self.records.contains_key(*key));
        let put = self.records.iter().filter(|(key, value)| old.records.get(*key) != Some(value));
        let put = put.map(|(key, value)| (key.clone(), Some(value.clone())));
        removed.map(|key| (key.clone(), None)).chain(put).collect()
    }

    /// These rules after some edits, which are made in order.
    pub fn changed(&self, edits: impl IntoIterator<Item = Edit>) -> Self {
        let Self { mut tags, mut records, mut past, .. } = self.clone();
        let mut undos = BTreeMap::new();
        for (key, value) in edits {
            match (key.strip_prefix(tags::PREFIX), value) {
                (Some(bucket), value) => {
                    Arc::make_mut(&mut tags).put_back(bucket, value.as_deref())
                }
                (None, Some(value)) if key.starts_with(PastKey::PREFIX) => {
                    undos.insert(key, value);
                }
                (None, Some(value)) => _ = Arc::make_mut(&mut records).insert(key, value),
                (None, None) => _ = Arc::make_mut(&mut records).remove(&key),
            }
        }
        let undos = undos.into_iter().filter_map(|(key, value)| Undo::read(key, value));
        Arc::make_mut(&mut past).extend(undos.map(Arc::new));
        if Arc::ptr_eq(&records, &self.records) && past.rules().count() == self.past.rules().count()
        {
            return Self { tags, past, ..self.clone() };
        }
        Self { tags, ..Self::from_records(self.version, records, past).0 }
    }

    /// These rules with nothing left of today's but the tags.
    pub fn cleared(&self) -> Self {
        Self { tags: self.tags.clone(), ..Self::from_rules(0, Vec::new(), self.past.clone()) }
    }

    /// These rules once the past up to an instant has been swept.
    #[cfg(test)]
    pub fn forgetting(&self, time_ms: Millis) -> Self {
        let mut past = Past::default();
        past.extend(self.past.after(time_ms).iter().cloned());
        let rules = Self::from_records(self.version, self.records.clone(), past.into()).0;
        Self { tags: self.tags.clone(), ..rules }
    }

    /// These rules after a commit that gets this stamp.
    #[cfg(test)]
    pub fn after(&self, changes: Vec<RecordChange>, stamp_ms: Millis) -> Self {
        let (version, stored) = (self.version + 1, |key: &str| self.records.get(key).cloned());
        let changes = RecordChange::with_past(keeping_the_past(changes), version, stamp_ms, stored);
        Self { version, ..self.changed(changes.into_iter().map(|it| (it.key, it.value))) }
    }
}
