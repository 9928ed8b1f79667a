//! The guarded vehicles, which no [quota](crate::quota) turns away.
//!
//! The coordinator names each one again before that lapses, so nothing has to say when a guard ends.

use convoy_core::{Settings, Slice, hash_prefix};
use serde::{Deserialize, Serialize};

use super::{Batch, Trips, deal, has_lapsed};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Guarded {
    /// The first slice that its latest naming applied to.
    pub from: Slice,
    /// As [`State::prefix`](super::State::prefix).
    pub prefix: u32,
}

impl Trips {
    /// Takes a vehicle for guarded. `from` follows the last slice assessed.
    pub fn guard(&mut self, vehicle: &[u8], from: Slice) {
        let (hash, batch) = deal(vehicle, self.batches.len());
        self.batches[batch].guarded.insert(hash, Guarded { from, prefix: hash_prefix(vehicle) });
    }
}

impl Batch {
    pub fn is_guarded(&self, settings: &Settings, hash: u64, slice: Slice) -> bool {
        self.guarded.get(&hash).is_some_and(|it| !has_lapsed(settings, it.from, slice))
    }
}
