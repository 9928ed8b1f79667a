//! Making a file of fixes that come in no order.

use std::collections::BTreeMap;

use convoy_core::{Fix, Millis};

#[derive(Clone, Default)]
pub struct Buffer(BTreeMap<Vec<u8>, Vec<(Fix, Millis)>>);

impl Buffer {
    /// Adds a fix that has passed [`Fix::check`] and [`convoy_core::check_vehicle`].
    pub fn push(&mut self, vehicle: &[u8], fix: &Fix, received_ms: Millis) {
        self.0.entry(vehicle.to_vec()).or_default().push((*fix, received_ms));
    }

    pub fn len(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn encode(&self) -> Vec<u8> {
        super::encode(self.0.iter().map(|(vehicle, rows)| (&vehicle[..], &rows[..])))
    }
}
