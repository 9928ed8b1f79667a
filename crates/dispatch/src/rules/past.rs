//! The one past of all rules.
//!
//! The commit that changes a zone, plan, mute, weight or tag has the control log keep what it
//! replaces, under the stamp that the commit gets when it is applied. Today's rules and those records
//! give the rules of any earlier instant. `journal/one-past-for-all-rules.md` has the reasons.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use convoy_api::Lane;
use convoy_core::Millis;
use convoy_service::{PastKey, Result, Service};
use serde::{Deserialize, Serialize};

use super::records::{Rule, unreadable};
use crate::store;
use crate::tags::{self, Tagged, Tags};

/// It changes whenever records of the past have been removed.
pub const SWEPT_KEY: &str = "past-swept";

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Swept {
    /// Before this, it is no longer known which plans a vehicle had.
    pub plans_known_from_ms: Option<Millis>,
}

pub enum Was {
    Rule(Rule),
    Tags(tags::Undo),
}

/// What one record was until a change.
pub struct Undo {
    /// A [`PastKey`].
    pub key: String,
    pub value: Bytes,
    /// The change's version and stamp.
    pub version: u64,
    pub until_ms: Millis,
    pub was: Was,
}

impl Undo {
    pub fn read(key: String, value: Bytes) -> Option<Self> {
        let PastKey { version, until_ms, of } = PastKey::parse(&key)?;
        let was = match of.strip_prefix(tags::PREFIX) {
            Some(name) => Was::Tags(tags::Undo::read(name, &value)?),
            None => Was::Rule(Rule::read(of, Some(&value).filter(|it| !it.is_empty()))?),
        };
        Some(Self { key, value, version, until_ms, was })
    }
}

#[derive(Clone, Default)]
pub struct Past {
    /// In the order of their changes, which is that of their keys and of their stamps.
    all: Vec<Arc<Undo>>,
    /// The same of each bucket of tags.
    of_tags: HashMap<usize, Vec<Arc<Undo>>>,
    /// The version of the record that tells of the sweeps, and its value.
    pub swept: (u64, Swept),
}

/// Those of some changes that were made after an instant.
fn after(all: &[Arc<Undo>], time_ms: Millis) -> &[Arc<Undo>] {
    &all[all.partition_point(|it| it.until_ms <= time_ms)..]
}

impl Past {
    pub fn all(&self) -> &[Arc<Undo>] {
        &self.all
    }

    pub fn after(&self, time_ms: Millis) -> &[Arc<Undo>] {
        after(&self.all, time_ms)
    }

    /// The key of the latest, or else the start of all keys.
    pub fn last_key(&self) -> &str {
        self.all.last().map_or(PastKey::PREFIX, |it| &it.key)
    }

    /// Takes those that are later than all that it has.
    pub fn extend(&mut self, undos: impl IntoIterator<Item = Arc<Undo>>) {
        for undo in undos {
            if undo.key.as_str() <= self.last_key() {
                continue;
            }
            if let Was::Tags(tags) = &undo.was {
                self.of_tags.entry(tags.bucket).or_default().push(undo.clone());
            }
            self.all.push(undo);
        }
    }

    /// The past with all that has been kept since, and without what has been swept.
    pub async fn newer(
        self: &Arc<Self>,
        service: &dyn Service,
        lane: &Lane,
        swept: (u64, Swept),
    ) -> Result<Arc<Self>> {
        let mut past = if swept == self.swept { Self::clone(self) } else { Self::default() };
        past.swept = swept;
        let found = store::raw_after(service, PastKey::PREFIX, Some(past.last_key())).await?;
        let known = self.clone();
        let read = move || {
            for (key, value) in found {
                let undo = match known.all.binary_search_by(|it| it.key.cmp(&key)) {
                    Ok(index) => known.all[index].clone(),
                    Err(_) => Arc::new(Undo::read(key.clone(), value).ok_or(unreadable(&key))?),
                };
                past.extend([undo]);
            }
            Ok(Arc::new(past))
        };
        lane.run(read).await
    }

    /// The changes to rules other than tags, each with its stamp.
    pub fn rules(&self) -> impl Iterator<Item = (Millis, &Rule)> {
        self.all.iter().filter_map(|undo| match &undo.was {
            Was::Rule(rule) => Some((undo.until_ms, rule)),
            Was::Tags(_) => None,
        })
    }

    /// The tags that a vehicle had before each change to them after an instant, with its stamp.
    fn former_tags<'a>(
        &'a self,
        vehicle: &str,
        time_ms: Millis,
    ) -> impl Iterator<Item = (Millis, Tagged<'a>)> {
        let of_bucket = self.of_tags.get(&tags::bucket_of(vehicle)).map_or(&[][..], |it| it);
        after(of_bucket, time_ms).iter().filter_map(move |undo| match &undo.was {
            Was::Tags(tags) => Some((undo.until_ms, tags.of(vehicle)?)),
            Was::Rule(_) => None,
        })
    }

    pub fn tags_at<'a>(&'a self, today: &'a Tags, vehicle: &str, time_ms: Millis) -> Tagged<'a> {
        self.former_tags(vehicle, time_ms).next().map_or_else(|| today.of(vehicle), |it| it.1)
    }

    /// Each set of tags that a vehicle has had from an instant on, with its time.
    pub fn tags_from<'a>(
        &'a self,
        today: &'a Tags,
        vehicle: &str,
        time_ms: Millis,
    ) -> impl Iterator<Item = (Range<Millis>, Tagged<'a>)> {
        spans(self.former_tags(vehicle, time_ms), today.of(vehicle))
    }
}

/// Gives each version of a record its time, from what it was until each change and what it is today.
pub fn spans<T>(
    former: impl IntoIterator<Item = (Millis, T)>,
    today: T,
) -> impl Iterator<Item = (Range<Millis>, T)> {
    let mut from_ms = Millis::MIN;
    former.into_iter().chain([(Millis::MAX, today)]).filter_map(move |(until_ms, value)| {
        let span_ms = std::mem::replace(&mut from_ms, until_ms)..until_ms;
        (!span_ms.is_empty()).then_some((span_ms, value))
    })
}
