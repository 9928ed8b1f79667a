//! Gives a live press without a time the [`RelayTime`] that every other bridge gives it.

use std::collections::HashMap;

use convoy_core::{Millis, RelayTime, vehicle_hash};

struct Burst {
    last_ms: Millis,
    /// `None` if it may have begun before this connection did.
    presses: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Bursts {
    /// When the broker granted this connection's filters.
    subscribed_ms: Option<Millis>,
    by_vehicle: HashMap<u64, Burst>,
    pruned_ms: Millis,
}

impl Bursts {
    pub fn connect(&mut self) {
        self.subscribed_ms = None;
    }

    pub fn subscribe(&mut self, now_ms: Millis) {
        self.subscribed_ms = Some(now_ms);
    }

    /// Counts a new press. What has waited for this connection comes at its start, and so gets no time.
    pub fn date(&mut self, vehicle: &[u8], now_ms: Millis) -> Option<RelayTime> {
        let is_past = |at_ms: Millis| now_ms - at_ms >= RelayTime::BURST_GAP_MS;
        if is_past(self.pruned_ms) {
            self.by_vehicle.retain(|_, it| !is_past(it.last_ms));
            self.pruned_ms = now_ms;
        }
        let new = || Burst {
            last_ms: now_ms,
            presses: self.subscribed_ms.is_some_and(is_past).then_some(0),
        };
        let burst = self.by_vehicle.entry(vehicle_hash(vehicle)).or_insert_with(new);
        if is_past(burst.last_ms) {
            *burst = new();
        }
        let earlier = burst.presses;
        *burst = Burst {
            last_ms: now_ms.max(burst.last_ms),
            presses: earlier.map(|it| it.saturating_add(1)),
        };
        RelayTime::new(now_ms, earlier?)
    }
}
