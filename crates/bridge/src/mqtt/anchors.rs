//! Each vehicle's *anchor*: the latest time that it has told, and cannot have told before this connection began.

use convoy_core::{Fix, Millis, vehicle_hash};

/// How far a tracker's clock may be ahead of the bridge's, and still pass for right.
pub(super) const SKEW_MS: Millis = 2_000;
/// Vehicles that share a place borrow each other's anchors, which at worst sets two bridges apart.
const PLACES: usize = 1 << 20;

/// A time, and in the lowest bit whether a vehicle has told it in time. They sort by their times.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Anchor(pub u64);

impl Anchor {
    fn new(time_ms: Millis, is_told: bool) -> Self {
        Self((time_ms as u64) << 1 | u64::from(is_told))
    }

    /// One that goes by a bridge's own clock.
    pub fn at(time_ms: Millis) -> Self {
        Self::new(time_ms, false)
    }
}

pub(crate) struct Anchors(Vec<u64>);

impl Default for Anchors {
    fn default() -> Self {
        Self(vec![0; PLACES])
    }
}

fn place_of(vehicle: &[u8]) -> usize {
    vehicle_hash(vehicle) as usize % PLACES
}

impl Anchors {
    pub fn get(&self, vehicle: &[u8]) -> Option<Anchor> {
        Some(Anchor(self.0[place_of(vehicle)])).filter(|it| it.0 % 2 == 1)
    }

    /// Takes a row's time from a connection that has had every message since some instant.
    pub fn note(&mut self, vehicle: &[u8], time_ms: Millis, since_ms: Millis, now_ms: Millis) {
        let word = &mut self.0[place_of(vehicle)];
        // A fast clock that has stopped comes to seem right, so a time is judged only when it is first told.
        if time_ms <= since_ms || *word >> 1 == time_ms as u64 {
            return;
        }
        let is_right = Fix::is_credible(time_ms, now_ms + SKEW_MS);
        if is_right || word.is_multiple_of(2) {
            *word = Anchor::new(time_ms, is_right).0;
        }
    }
}
