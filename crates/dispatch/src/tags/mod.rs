//! What the customer knows of each vehicle: its owner, its cargo, and whether it is watched.
//!
//! Vehicles are dealt by hash to [`BUCKETS`] records, each a compressed table. So two million take
//! a few megabytes of the control log, and a bucket's latest changes are a small record beside it. A head
//! record counts each bucket's changes, so a node fetches only those that it lacks.

mod differences;
pub mod endpoints;
mod patch;
mod replaced;
mod rows;
mod save;
pub mod setters;
#[cfg(test)]
mod tests;
mod undo;

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use convoy_api::{Lane, Tenant};
use convoy_core::Vehicle;
use convoy_service::{Phrase, Result, Service};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use xxhash_rust::xxh3::xxh3_64;

pub use self::undo::Undo;
use crate::store;

const BUCKETS: usize = 256;
const FETCHES_AT_ONCE: usize = 16;
const HEAD_KEY: &str = "tags";
pub const PREFIX: &str = "tags/";
const VEHICLES_MAX: usize = 5_000_000;
/// Each is looked up after every slice.
const WATCHED_MAX: usize = 100_000;
/// Every node holds all the tags, and two sets of them during a change. So one set gets this part of `memory`.
const MEMORY_PARTS: u64 = 6;
/// The records hold 128 MiB, and webhooks, mutes and actions need room there too.
const PACKED_BYTES_MAX: usize = 96 << 20;

/// Picks vehicles: `watched`, `owner:NAME` or `cargo:NAME`. Names match whatever their case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Tag(String, Pick);

impl utoipa::PartialSchema for Tag {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(Type::String);
        text.description(Some("`watched`, `owner:NAME` or `cargo:NAME`")).into()
    }
}

impl ToSchema for Tag {}

/// A tag, however it is spelt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Pick {
    Watched,
    Owner(Phrase),
    Cargo(Phrase),
}

impl Pick {
    /// Those that pick a vehicle.
    pub fn all_of(tags: convoy_triage::Tags) -> impl Iterator<Item = Self> + use<> {
        let words = [Self::owner(tags.owner), Self::cargo(tags.cargo)];
        words.into_iter().flatten().chain(tags.watched.then_some(Self::Watched))
    }

    pub fn owner(word: &str) -> Option<Self> {
        (!word.is_empty()).then(|| Self::Owner(Phrase::new(word)))
    }

    pub fn cargo(word: &str) -> Option<Self> {
        (!word.is_empty()).then(|| Self::Cargo(Phrase::new(word)))
    }
}

impl TryFrom<String> for Tag {
    type Error = &'static str;

    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        let parts =
            text.split_once(':').filter(|it| (1..=rows::WORD_BYTES_MAX).contains(&it.1.len()));
        let pick = match parts {
            None if text == "watched" => Pick::Watched,
            Some(("owner", name)) => Pick::Owner(Phrase::new(name)),
            Some(("cargo", name)) => Pick::Cargo(Phrase::new(name)),
            _ => return Err("a tag is watched, owner:NAME or cargo:NAME"),
        };
        Ok(Self(text, pick))
    }
}

impl From<Tag> for String {
    fn from(tag: Tag) -> Self {
        tag.0
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// One vehicle's tags. A word that is not known is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct Tagged<'a> {
    pub owner: &'a str,
    pub cargo: &'a str,
    pub watched: bool,
    #[serde(skip)]
    pub setters: setters::Setters,
}

impl Tag {
    pub fn pick(&self) -> &Pick {
        &self.1
    }

    pub fn picks(&self, tags: convoy_triage::Tags) -> bool {
        match &self.1 {
            Pick::Watched => tags.watched,
            Pick::Owner(name) => name.is(tags.owner),
            Pick::Cargo(name) => name.is(tags.cargo),
        }
    }
}

impl<'a> From<Tagged<'a>> for convoy_triage::Tags<'a> {
    fn from(Tagged { owner, cargo, watched, .. }: Tagged<'a>) -> Self {
        Self { owner, cargo, watched }
    }
}

impl Tagged<'_> {
    pub fn has(&self, tag: &Tag) -> bool {
        tag.picks((*self).into())
    }
}

/// A table by columns, in the order of the vehicles.
#[derive(Default, Serialize, Deserialize)]
struct Bucket {
    vehicles: Vec<Vehicle>,
    /// Places in `words`.
    owners: Vec<u32>,
    cargoes: Vec<u32>,
    /// Whether each is watched, and who has set its tags.
    flags: Vec<u8>,
    words: Vec<Vehicle>,
    /// The size of its record.
    #[serde(skip)]
    packed_bytes: usize,
    /// How often it had changed when that record was written.
    #[serde(skip)]
    base: u64,
    /// The vehicles that have changed since, in order.
    #[serde(skip)]
    recent: Vec<Vehicle>,
}

impl Bucket {
    fn from_rows<'a>(rows: impl Iterator<Item = (&'a Vehicle, Tagged<'a>)>) -> Self {
        let (mut bucket, mut places) = (Self::default(), std::collections::HashMap::new());
        for (vehicle, tagged) in rows {
            let [owner, cargo] = [tagged.owner, tagged.cargo].map(|word| {
                *places.entry(word).or_insert_with(|| {
                    bucket.words.push(word.into());
                    bucket.words.len() as u32 - 1
                })
            });
            bucket.vehicles.push(vehicle.clone());
            bucket.owners.push(owner);
            bucket.cargoes.push(cargo);
            bucket.flags.push(tagged.flags());
        }
        bucket
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        let text =
            |it: &Vehicle| size_of::<Vehicle>() + if it.is_heap_allocated() { it.len() } else { 0 };
        let columns = self.vehicles.len() * (2 * size_of::<u32>() + size_of::<u8>());
        columns + self.vehicles.iter().chain(&self.words).map(text).sum::<usize>()
    }

    fn row(&self, index: usize) -> Tagged<'_> {
        let [owner, cargo] =
            [&self.owners, &self.cargoes].map(|column| self.words[column[index] as usize].as_str());
        Tagged::new(owner, cargo, self.flags[index])
    }

    fn find(&self, vehicle: &str) -> Option<Tagged<'_>> {
        Some(self.row(self.vehicles.binary_search_by(|it| it.as_str().cmp(vehicle)).ok()?))
    }

    fn get(&self, vehicle: &str) -> Tagged<'_> {
        self.find(vehicle).unwrap_or_default()
    }

    /// Those that have one of some tags.
    fn picked(&self, picks: &HashSet<Pick>) -> Vec<Vehicle> {
        let picks_watched = picks.contains(&Pick::Watched);
        let picks_words = picks.len() > usize::from(picks_watched);
        // Each word is folded once, however many have it.
        let [owners, cargoes] = [Pick::owner, Pick::cargo].map(|pick_of| {
            let is_picked =
                |word| picks_words && pick_of(word).is_some_and(|it| picks.contains(&it));
            Vec::from_iter(self.words.iter().map(|it| is_picked(it)))
        });
        let is_picked = |index: &usize| {
            (picks_watched && self.flags[*index] & setters::WATCHED != 0)
                || owners[self.owners[*index] as usize]
                || cargoes[self.cargoes[*index] as usize]
        };
        (0..self.vehicles.len()).filter(is_picked).map(|it| self.vehicles[it].clone()).collect()
    }

    fn rows(&self) -> impl Iterator<Item = (&Vehicle, Tagged<'_>)> {
        self.vehicles.iter().enumerate().map(|(index, vehicle)| (vehicle, self.row(index)))
    }

    fn watched(&self) -> impl Iterator<Item = &Vehicle> {
        self.vehicles
            .iter()
            .zip(&self.flags)
            .filter(|it| it.1 & setters::WATCHED != 0)
            .map(|it| it.0)
    }

    fn pack(&self) -> Bytes {
        zstd::encode_all(&store::to_bytes(self)[..], 0).expect("a vector has room").into()
    }

    fn unpack(packed: &[u8]) -> Option<Self> {
        let bucket = store::from_bytes(&zstd::decode_all(packed).ok()?)?;
        Some(Self { packed_bytes: packed.len(), ..bucket })
    }
}

fn key(bucket: usize) -> String {
    format!("{PREFIX}{bucket:03}")
}

pub fn bucket_of(vehicle: &str) -> usize {
    (xxh3_64(vehicle.as_bytes()) % BUCKETS as u64) as usize
}

#[derive(Clone, Default)]
pub struct Tags {
    /// That of the head record.
    pub version: u64,
    /// Each with how often it has changed. There are none until a vehicle is tagged.
    buckets: Vec<(u64, Arc<Bucket>)>,
}

impl Tags {
    pub fn of(&self, vehicle: &str) -> Tagged<'_> {
        let bucket = self.buckets.get(bucket_of(vehicle) % self.buckets.len().max(1));
        bucket.map(|(_, bucket)| bucket.get(vehicle)).unwrap_or_default()
    }

    fn bucket(&self, number: usize) -> Arc<Bucket> {
        self.buckets.get(number).map(|it| it.1.clone()).unwrap_or_default()
    }

    fn changes_of(&self, bucket: usize) -> u64 {
        self.buckets.get(bucket).map_or(0, |it| it.0)
    }

    /// Those of some of a tenant's vehicles, under the IDs that it knows. They are only for looking up.
    pub fn of_tenants(&self, tenant: &Tenant, own: BTreeSet<&Vehicle>) -> Self {
        let rows = own.into_iter().filter_map(|it| Some((it, self.of(&tenant.stored(it).ok()?))));
        Self { version: self.version, buckets: vec![(0, Arc::new(Bucket::from_rows(rows)))] }
    }

    pub fn rows(&self) -> impl Iterator<Item = (&Vehicle, Tagged<'_>)> {
        self.buckets.iter().flat_map(|(_, bucket)| bucket.rows())
    }

    pub fn watched(&self) -> impl Iterator<Item = &Vehicle> {
        self.buckets.iter().flat_map(|(_, bucket)| bucket.watched())
    }

    /// Those that have one of some tags.
    pub fn picked(&self, picks: &HashSet<Pick>) -> Vec<Vehicle> {
        self.buckets.iter().flat_map(|(_, bucket)| bucket.picked(picks)).collect()
    }

    /// How many vehicles have any tag, and how many are watched.
    fn counts(&self, tenant: Option<&Tenant>) -> (usize, usize) {
        let Some(tenant) = tenant else { return (self.count(), self.watched().count()) };
        (self.rows_of(tenant).count(), self.watched().filter(|it| tenant.own(it).is_some()).count())
    }

    fn rows_of(&self, tenant: &Tenant) -> impl Iterator<Item = (&Vehicle, Tagged<'_>)> {
        let prefix = tenant.prefix();
        self.buckets.iter().flat_map(move |(_, bucket)| {
            let first = bucket.vehicles.partition_point(|it| it.as_str() <= prefix.as_str());
            let count = bucket.vehicles[first..].partition_point(|it| it.starts_with(&prefix));
            (first..first + count).map(|index| (&bucket.vehicles[index], bucket.row(index)))
        })
    }

    fn count(&self) -> usize {
        self.buckets.iter().map(|(_, bucket)| bucket.vehicles.len()).sum()
    }

    /// Refuses tags that have grown past what a node with so much `memory` can hold, or past a tenant's share of that.
    fn check_size(
        &self,
        before: &Self,
        memory_bytes: u64,
        tenant: Option<&Tenant>,
    ) -> std::result::Result<(), String> {
        let [had, has] = [before, self].map(|tags| {
            let own = tenant.into_iter().flat_map(|it| tags.rows_of(it));
            own.map(|(id, it)| {
                (size_of::<Vehicle>() + id.len() + it.owner.len() + it.cargo.len()) as u64
            })
            .sum::<u64>()
        });
        let check = |size: fn(&Bucket) -> usize, max: u64, of: &str| {
            let [old, new] = [before, self]
                .map(|it| it.buckets.iter().map(|it| size(&it.1) as u64).sum::<u64>());
            if has > had && !convoy_core::tenant::may_hold(has, max.saturating_sub(new), max) {
                return Err(
                    "room for tags is short, and this tenant's are too many or too long".into()
                );
            }
            let [mib, max_mib] = [new.div_ceil(1 << 20), max >> 20];
            let refusal = || format!("the tags would take {mib} MiB; allowed: {max_mib} MiB {of}");
            (new <= max.max(old)).then_some(()).ok_or_else(refusal)
        };
        check(Bucket::bytes, memory_bytes / MEMORY_PARTS, "in memory, a sixth of the node's")?;
        check(|bucket| bucket.packed_bytes, PACKED_BYTES_MAX as u64, "when compressed")
    }

    /// The head's version, which is 0 until a vehicle is tagged, and each bucket's count of changes.
    pub async fn head(service: &dyn Service) -> Result<(u64, Vec<u64>)> {
        store::get_or_default(service, HEAD_KEY).await
    }

    /// The tags as of a head, or `None` if these are as new.
    pub async fn newer(
        &self,
        service: &dyn Service,
        lane: &Lane,
        (version, changes): (u64, Vec<u64>),
    ) -> Result<Option<Self>> {
        if version <= self.version {
            return Ok(None);
        }
        let mut buckets = self.buckets.clone();
        buckets.resize(BUCKETS, Default::default());
        let stale = Vec::from_iter((0..BUCKETS).filter(|&it| buckets[it].0 != changes[it]));
        let fetch = |number: usize| {
            let known = (self.changes_of(number), self.bucket(number));
            Bucket::fetch(service, lane, (number, changes[number]), known)
                .map_ok(move |it| (number, it))
        };
        let mut fetched = stream::iter(stale).map(fetch).buffer_unordered(FETCHES_AT_ONCE);
        while let Some((number, bucket)) = fetched.try_next().await? {
            buckets[number] = (changes[number], Arc::new(bucket));
        }
        Ok(Some(Self { version, buckets }))
    }

    /// From CSV, or from a JSON array.
    pub fn from_file(file: &[u8]) -> std::result::Result<Self, String> {
        let is_json = file.trim_ascii_start().starts_with(b"[");
        let edits = if is_json { rows::read_json(file) } else { rows::read_csv(file) }?;
        Self::default().edited(&edits, 0..BUCKETS)
    }

    #[cfg(test)]
    pub fn from_csv(csv: &str) -> Self {
        Self::from_file(csv.as_bytes()).unwrap()
    }

    /// The changes for a file, in the form that the ledger of inputs has.
    #[cfg(test)]
    pub fn editing(&self, csv: &str) -> Vec<convoy_service::RecordChange> {
        let new = self.edited(&rows::read_csv(csv.as_bytes()).unwrap(), 0..BUCKETS).unwrap();
        let changed = (0..BUCKETS).filter(|it| new.changes_of(*it) != self.changes_of(*it));
        new.changes_since(self).chain(changed.map(|it| self.keeping(it, &new))).collect()
    }

    /// Saves a file as a request does.
    #[cfg(test)]
    pub async fn post(dispatch: &Arc<crate::Dispatch>, csv: &str) {
        let edits = Arc::new(rows::read_csv(csv.as_bytes()).unwrap());
        save::save(dispatch, &edits, None).await.unwrap();
    }

    /// The changes that give these to a cluster which has no tags.
    #[cfg(test)]
    pub fn records(&self) -> Vec<convoy_service::RecordChange> {
        let counts = Vec::from_iter(self.buckets.iter().map(|(count, _)| *count));
        let buckets = self.buckets.iter().enumerate().flat_map(|(number, it)| it.1.records(number));
        buckets.chain([store::put(HEAD_KEY, &counts)]).collect()
    }
}
