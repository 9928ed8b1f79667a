//! Rows that replace some of a bucket's, so that a small edit stores little.
//!
//! A patch is a table like a bucket, in which a row without tags removes its vehicle. It has three uses:
//! a bucket's recent rows are a record beside it, the past keeps the rows that an edit replaced, and the
//! ledger of inputs holds the rows that have changed between two slices.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_api::Lane;
use convoy_core::Vehicle;
use convoy_service::{RecordChange, Result, Service, ServiceError};
use serde::{Deserialize, Serialize};

use super::{BUCKETS, Bucket, Pick, Tag, Tagged, Tags, bucket_of, key};
use crate::store;

/// Follows the bucket's number in the key of a patch.
const MARK: char = '+';
/// The base of a bucket that differs from its record in more than the recent rows.
const NO_BASE: u64 = u64::MAX;

/// The rows that have changed since a bucket's record was written.
#[derive(Serialize, Deserialize)]
struct Recent {
    base: u64,
    packed: Bytes,
}

pub(super) fn patch_key(number: usize) -> String {
    format!("{}{MARK}", key(number))
}

/// The bucket's number in what follows [`super::PREFIX`], and whether the record is a patch.
pub(super) fn parse_name(name: &str) -> Option<(usize, bool)> {
    let number = name.split(MARK).next()?.parse().ok().filter(|it| *it < BUCKETS)?;
    Some((number, name.contains(MARK)))
}

impl Bucket {
    pub(super) fn patch<'a>(&'a self, vehicles: impl IntoIterator<Item = &'a Vehicle>) -> Bytes {
        Self::from_rows(vehicles.into_iter().map(|it| (it, self.get(it)))).pack()
    }

    fn patched(&self, patch: &Self) -> Self {
        let mut rows = BTreeMap::from_iter(self.rows());
        rows.extend(patch.rows());
        Self::from_rows(rows.into_iter().filter(|it| it.1 != Tagged::default()))
    }

    /// The vehicles whose tags are not the same in both, in order.
    pub(super) fn differing<'a>(&'a self, other: &'a Self) -> Vec<&'a Vehicle> {
        let (mut found, mut others) = (Vec::new(), other.rows().peekable());
        for row in self.rows() {
            found.extend(std::iter::from_fn(|| Some(others.next_if(|it| it.0 < row.0)?.0)));
            found.extend((others.next_if(|it| it.0 == row.0) != Some(row)).then_some(row.0));
        }
        found.extend(others.map(|it| it.0));
        found
    }

    /// The changes that store it after an edit.
    pub(super) fn records(&self, number: usize) -> Vec<RecordChange> {
        if self.recent.is_empty() {
            return vec![store::put(key(number), &self.pack()), store::remove(patch_key(number))];
        }
        let recent = Recent { base: self.base, packed: self.patch(&self.recent) };
        vec![store::put(patch_key(number), &recent)]
    }

    fn with_recent(&self, Recent { base, packed }: Recent) -> Option<Self> {
        let (patch, packed_bytes) = (Self::unpack(&packed)?, self.packed_bytes);
        let patched = self.patched(&patch);
        Some(Self { base, recent: patch.vehicles, packed_bytes, ..patched })
    }

    /// Reads one that has changed at least `count` times, of which an earlier state is known.
    pub(super) async fn fetch(
        service: &dyn Service,
        lane: &Lane,
        (number, count): (usize, u64),
        (known_count, known): (u64, Arc<Self>),
    ) -> Result<Self> {
        let recent = store::get::<Recent>(service, &patch_key(number)).await?.map(|it| it.value);
        let bucket = if let Some(recent) = recent.filter(|it| it.base <= known_count) {
            lane.run(move || known.with_recent(recent)).await
        } else {
            // One read gives both records as of one instant.
            let records = service.records(&key(number), None, 2).await?;
            let unpack = move || {
                let whole = Self::unpack(&store::from_bytes::<Bytes>(&records.first()?.value)?)?;
                match records.get(1) {
                    Some(recent) => whole.with_recent(store::from_bytes(&recent.value)?),
                    None => Some(Self { base: count, ..whole }),
                }
            };
            lane.run(unpack).await
        };
        bucket.ok_or_else(|| ServiceError::Unavailable("this version cannot read the tags".into()))
    }
}

impl Tags {
    /// Takes a whole bucket or a patch, by the name that follows [`super::PREFIX`].
    pub fn put_back(&mut self, name: &str, record: Option<&[u8]>) {
        let packed = record.and_then(store::from_bytes::<Bytes>);
        let rows = packed.and_then(|it| Bucket::unpack(&it)).unwrap_or_default();
        self.buckets.resize(BUCKETS, Default::default());
        let Some((number, is_patch)) = parse_name(name) else { return };
        let bucket = &mut self.buckets[number].1;
        *bucket = Arc::new(if is_patch {
            let is_recent = rows.vehicles.iter().all(|it| bucket.recent.binary_search(it).is_ok());
            let base = if is_recent { bucket.base } else { NO_BASE };
            Bucket { base, recent: bucket.recent.clone(), ..bucket.patched(&rows) }
        } else {
            Bucket { base: NO_BASE, ..rows }
        });
    }

    /// These tags, but with some vehicles having or lacking some tags.
    pub fn with(&self, edits: Vec<(&Vehicle, &Tag, bool)>) -> Self {
        let mut patches = BTreeMap::<usize, BTreeMap<_, _>>::new();
        for (vehicle, tag, has) in edits {
            let rows = patches.entry(bucket_of(vehicle)).or_default();
            let row = rows.entry(vehicle).or_insert_with(|| self.of(vehicle));
            let word = tag.0.split_once(':').filter(|_| has).map_or("", |it| it.1);
            match tag.pick() {
                _ if row.has(tag) == has => {}
                Pick::Watched => row.watched = has,
                Pick::Owner(_) => row.owner = word,
                Pick::Cargo(_) => row.cargo = word,
            }
        }
        let mut tags = self.clone();
        tags.buckets.resize(BUCKETS, Default::default());
        for (number, rows) in patches {
            let patch = Bucket::from_rows(rows.into_iter());
            tags.buckets[number].1 = Arc::new(self.bucket(number).patched(&patch));
        }
        tags
    }

    /// The patches that lead from other tags to these.
    pub fn changes_since(&self, old: &Self) -> impl Iterator<Item = RecordChange> {
        (0..BUCKETS).filter_map(move |number| {
            let [old, new] = [old, self].map(|it| it.bucket(number));
            let changed = if Arc::ptr_eq(&old, &new) { Vec::new() } else { new.differing(&old) };
            (!changed.is_empty()).then(|| store::put(patch_key(number), &new.patch(changed)))
        })
    }

    /// Of two sets of tags, the buckets with the same base differ only in their recent rows.
    pub fn bases(&self) -> Vec<u64> {
        self.buckets.iter().map(|(_, bucket)| bucket.base).collect()
    }

    /// What leads to these from earlier tags, of which only the bases are known, or some of them.
    pub fn changes_since_bases(&self, bases: &[u64]) -> impl Iterator<Item = RecordChange> {
        bases.iter().enumerate().filter_map(|(number, base)| {
            let bucket = self.bucket(number);
            if *base == NO_BASE || *base != bucket.base {
                return Some(store::put(key(number), &bucket.pack()));
            }
            let patch = || store::put(patch_key(number), &bucket.patch(&bucket.recent));
            (!bucket.recent.is_empty()).then(patch)
        })
    }

    /// The bases that hold all the way from some to others.
    pub fn bases_between(old: &[u64], new: &[u64]) -> Vec<u64> {
        old.iter().zip(new).map(|(old, new)| if old == new { *old } else { NO_BASE }).collect()
    }
}
