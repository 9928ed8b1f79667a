//! A vehicle may have two declared destinations: a [firm](convoy_core::RouteInput::FirmDestination) one,
//! and a plain one that waits behind it. The plain one has the vehicle's hash as its key, and the firm one
//! the number before. So the first of the two that exists is in force.

use std::ops::RangeInclusive;

use convoy_core::{Point, Slice, hash_prefix};

use super::{Batch, Declared, Trips, deal};
use crate::look::DELIVERY_M;

pub fn keys(hash: u64) -> RangeInclusive<u64> {
    hash.saturating_sub(1)..=hash
}

impl Trips {
    /// Declares a vehicle's destination, or withdraws it. `from` follows the last slice assessed.
    pub fn declare(&mut self, vehicle: &[u8], to: Option<Point>, is_firm: bool, from: Slice) {
        let (hash, batch) = deal(vehicle, self.batches.len());
        let declared = &mut self.batches[batch].declared;
        let key = if is_firm { *keys(hash).start() } else { hash };
        declared.remove(&hash);
        match to {
            Some(to) => declared.insert(key, Declared { to, from, prefix: hash_prefix(vehicle) }),
            None => declared.remove(&key),
        };
    }

    /// The destination in force.
    pub fn destination(&self, vehicle: &[u8]) -> Option<Point> {
        let (hash, batch) = deal(vehicle, self.batches.len());
        self.batches[batch].destination(hash).map(|it| it.to)
    }
}

impl Batch {
    #[inline]
    pub(crate) fn destination(&self, hash: u64) -> Option<&Declared> {
        if self.declared.is_empty() {
            return None;
        }
        self.declared.range(keys(hash)).next().map(|it| it.1)
    }

    /// Ends the destination in force, and one behind it that means the same place.
    pub(super) fn deliver(&mut self, hash: u64) {
        if let Some(&Declared { to, .. }) = self.destination(hash) {
            let is_reached = |_: &u64, it: &mut Declared| it.to.distance_m(to) <= DELIVERY_M;
            self.declared.extract_if(keys(hash), is_reached).for_each(drop);
        }
    }
}
