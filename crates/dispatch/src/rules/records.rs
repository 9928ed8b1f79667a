//! The rules as a set of records, which can be compared, logged and put back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::{Rules, former, mutes, plans, zones};
use crate::triage::{legacy, weights};
use crate::{store, tags};

/// Those of all the rules' records, but for the tags.
pub const PREFIXES: [&str; 5] =
    [plans::PREFIX, zones::PREFIX, mutes::PREFIX, former::PREFIX, weights::KEY];

pub type Records = BTreeMap<String, Bytes>;

/// A key and its new value. `None` removes it.
pub type Edit = (String, Option<Bytes>);

impl Rules {
    /// Also gives the key of a record that it has had to leave out.
    pub(super) fn from_records(version: u64, records: Records) -> (Self, Option<String>) {
        let (mut shapes, mut mutes, mut former) = (BTreeMap::new(), Vec::new(), Vec::new());
        let (mut weights, mut unreadable) = Default::default();
        let mut plans = BTreeMap::new();
        for (key, value) in &records {
            let read = match key.split_at(key.find('/').map_or(key.len(), |it| it + 1)) {
                (zones::PREFIX, name) => {
                    store::from_bytes(value).map(|it| _ = shapes.insert(name.to_owned(), it))
                }
                (plans::PREFIX, name) => {
                    store::from_bytes(value).map(|it| _ = plans.insert(name.to_owned(), it))
                }
                (mutes::PREFIX, _) => store::from_bytes(value).map(|it| mutes.push(it)),
                (former::PREFIX, _) => store::from_bytes(value).map(|it| former.push(it)),
                (weights::KEY, _) => legacy::weights(value).map(|it| weights = it),
                _ => Some(()),
            };
            if read.is_none() {
                unreadable = Some(key.clone());
            }
        }
        let rules = Self::new(version, shapes, mutes).with_former(former);
        (
            Self {
                weights,
                plans: plans::Assignments::new(plans),
                records: Arc::new(records),
                ..rules
            },
            unreadable,
        )
    }

    /// What leads from other rules to these, but for the tags.
    pub fn changes_since(&self, old: &Self) -> Vec<Edit> {
        let removed = old.records.keys().filter(|key| !self.records.contains_key(*key));
        let put = self.records.iter().filter(|(key, value)| old.records.get(*key) != Some(value));
        let put = put.map(|(key, value)| (key.clone(), Some(value.clone())));
        removed.map(|key| (key.clone(), None)).chain(put).collect()
    }

    /// These rules after some edits, which are made in order.
    pub fn changed(&self, edits: impl IntoIterator<Item = Edit>) -> Self {
        let (mut tags, mut records) = (self.tags.clone(), self.records.clone());
        for (key, value) in edits {
            match (key.strip_prefix(tags::PREFIX), value) {
                (Some(bucket), value) => {
                    Arc::make_mut(&mut tags).put_back(bucket, value.as_deref())
                }
                (None, Some(value)) => _ = Arc::make_mut(&mut records).insert(key, value),
                (None, None) => _ = Arc::make_mut(&mut records).remove(&key),
            }
        }
        match Arc::into_inner(records) {
            Some(records) => Self { tags, ..Self::from_records(self.version, records).0 },
            None => Self { tags, ..self.clone() },
        }
    }
}
