//! The rows that have been decided beyond their shards' cursors, so that none is decided twice.
//!
//! A row can be stamped before a read and commit after it, so a cursor moves only to a seal. Each commit
//! stores the names of its own rows, in new records. So a row costs the same however many came before it.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::Slice;
use convoy_service::{RecordChange, Result, Service, ServiceError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store;

const PREFIX: &str = "alarm-rows/";
/// That of a hash, as it is stored.
const ROW_BYTES: usize = 10;
/// A record's key, at most.
const KEY_BYTES: usize = 64;
/// The rest wait for the next commit.
const REMOVALS_MAX: usize = 2_000;

/// Names one of a vehicle's stored rows, for as long as it may be read again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RowId {
    pub shard: usize,
    pub slice: Slice,
    pub hash: u64,
}

impl RowId {
    fn among_all(&self, vehicle: &str) -> ((usize, Slice), u64) {
        ((self.shard, self.slice), xxh3_64_with_seed(vehicle.as_bytes(), self.hash))
    }
}

/// One commit's rows of one shard and slice.
#[derive(Serialize, Deserialize)]
struct Record {
    of: (usize, Slice),
    hashes: Vec<u64>,
}

/// The rows of one shard and slice, and the keys of their records.
#[derive(Default)]
struct Rows {
    hashes: BTreeSet<u64>,
    keys: Vec<String>,
}

#[derive(Default)]
pub struct Decided {
    rows: BTreeMap<(usize, Slice), Rows>,
    unsaved: BTreeMap<(usize, Slice), Vec<u64>>,
    unsaved_bytes: usize,
    /// The keys of the records whose slices have been passed.
    spent: Vec<String>,
}

impl Decided {
    pub async fn load(service: &dyn Service) -> Result<Self> {
        let mut decided = Self::default();
        for (key, value) in store::raw(service, PREFIX).await? {
            let unreadable = || format!("this version cannot read the record {key}");
            let Record { of, hashes } =
                store::from_bytes(&value).ok_or_else(|| ServiceError::Unavailable(unreadable()))?;
            let rows = decided.rows.entry(of).or_default();
            rows.hashes.extend(hashes);
            rows.keys.push(key);
        }
        Ok(decided)
    }

    pub fn contains(&self, vehicle: &str, id: &RowId) -> bool {
        let (of, hash) = id.among_all(vehicle);
        self.rows.get(&of).is_some_and(|it| it.hashes.contains(&hash))
    }

    pub fn insert(&mut self, vehicle: &str, id: &RowId) {
        let (of, hash) = id.among_all(vehicle);
        if self.rows.entry(of).or_default().hashes.insert(hash) {
            let unsaved = self.unsaved.entry(of).or_default();
            self.unsaved_bytes += ROW_BYTES + if unsaved.is_empty() { KEY_BYTES } else { 0 };
            unsaved.push(hash);
        }
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    /// The changes for a commit that also stores these cursors.
    pub fn take_unsaved(&mut self, cursor: impl Fn(usize) -> Slice) -> Vec<RecordChange> {
        let passed = self.rows.extract_if(.., |&(shard, slice), _| slice <= cursor(shard));
        self.spent.extend(passed.flat_map(|it| it.1.keys));
        let removed = self.spent.split_off(self.spent.len().saturating_sub(REMOVALS_MAX));
        let mut changes = Vec::from_iter(removed.into_iter().map(store::remove));
        self.unsaved_bytes = 0;
        for (of @ (shard, slice), hashes) in std::mem::take(&mut self.unsaved) {
            let Some(Rows { keys, .. }) = self.rows.get_mut(&of) else { continue };
            let key = format!("{PREFIX}{shard}/{slice}/{}", keys.len());
            changes.push(store::put(&key, &Record { of, hashes }));
            keys.push(key);
        }
        changes
    }
}
