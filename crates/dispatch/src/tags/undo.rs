//! The tags that a change replaced in one bucket, as the [past](crate::rules::past) keeps them.

use std::collections::HashSet;

use bytes::Bytes;
use convoy_core::Vehicle;
use convoy_service::RecordChange;

use super::patch::{parse_name, patch_key};
use super::{Bucket, Pick, Tagged, Tags, key};
use crate::store;

pub struct Undo {
    pub bucket: usize,
    rows: Bucket,
    /// If so, it has all the rows from before. Otherwise it is a [patch](super::patch).
    is_whole: bool,
}

impl Undo {
    /// `name` follows [`super::PREFIX`].
    pub fn read(name: &str, record: &[u8]) -> Option<Self> {
        let (bucket, is_patch) = parse_name(name)?;
        let rows = Bucket::unpack(&store::from_bytes::<Bytes>(record)?)?;
        Some(Self { bucket, rows, is_whole: !is_patch })
    }

    /// What a vehicle of its bucket had before, if the change may have touched it.
    pub fn of(&self, vehicle: &str) -> Option<Tagged<'_>> {
        self.rows.find(vehicle).or(self.is_whole.then(Tagged::default))
    }

    /// Those that had one of some tags before.
    pub fn picked(&self, picks: &HashSet<Pick>) -> Vec<Vehicle> {
        self.rows.picked(picks)
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }
}

impl Tags {
    /// Has a commit that brings one of its buckets to other tags keep what that was, in the shorter form.
    pub fn keeping(&self, number: usize, new: &Self) -> RecordChange {
        let (old, new) = (self.bucket(number), new.bucket(number));
        let changed = old.differing(&new);
        let (key, packed) = match changed.len() > old.vehicles.len() {
            true => (key(number), old.pack()),
            false => (patch_key(number), old.patch(changed)),
        };
        RecordChange::keep(&key, store::to_bytes(&packed).into())
    }
}
