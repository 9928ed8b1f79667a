//! Forgets the fixes of a guarded vehicle that has been erased. Its guard goes on, with no past.

use std::collections::BTreeSet;

use convoy_core::evidence::Evidence;
use convoy_core::{Fix, Vehicle};

use super::Guard;
use crate::machine::Round;
use crate::state::State;

impl State {
    /// Returns those whose guard begins anew. That waits until the evidence has none of their fixes.
    pub(super) fn forget_erased<'a>(
        &mut self,
        round: &Round,
        evidence: &'a Evidence,
    ) -> BTreeSet<&'a Vehicle> {
        let mut renewed = BTreeSet::new();
        for (vehicle, erased_ms) in &evidence.erased_ms {
            // An erasure goes by when a fix was received, which may be before its time.
            let is_erased = |it: &Fix| it.time_ms < erased_ms + round.settings.ahead_ms_max;
            let is_silent = !evidence.tracks.contains_key(vehicle);
            let watched = self.watches.get(vehicle).and_then(|it| it.last());
            if is_silent && watched.as_ref().is_some_and(is_erased) {
                self.watches.remove(vehicle);
            }
            let Some(mut guard) = self.guards.get(vehicle).map(|it| Guard::clone(it)) else {
                continue;
            };
            guard.trace.departure.take_if(|it| is_erased(it));
            guard.late.take_if(|it| is_erased(it));
            if is_silent && guard.contact.last.last().is_some_and(is_erased) {
                guard = Guard { limited: guard.limited, ..Guard::default() };
                renewed.insert(vehicle);
            }
            // What is left of its rest may secure it again.
            if is_silent && !guard.has_past {
                guard.exits = Default::default();
            }
            self.guards.put(vehicle.clone(), guard.into());
        }
        renewed
    }
}
