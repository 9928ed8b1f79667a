//! Tells from the cluster's status whether it was taking fixes.

use std::collections::HashMap;

use convoy_core::Slice;
use convoy_service::ClusterStatus;
use convoy_triage::Intake;

/// Nobody has seen the time of a slice that is more than this many behind the latest to have closed.
const SEEN_SLICES: Slice = 2;

#[derive(Default)]
pub struct Witness {
    /// How many fixes each node has told to retry.
    retries: HashMap<String, u64>,
    closed: Slice,
    /// The first and the last slice of the latest spell of refusals.
    spell: Option<(Slice, Slice)>,
    refusing_through: Option<Slice>,
    unseen_through: Option<Slice>,
}

impl Witness {
    pub fn see(&mut self, status: &ClusterStatus) {
        let settings = &status.charter.settings;
        let closed = status.published + status.lag_slices;
        let seen = std::mem::replace(&mut self.closed, closed);
        let mut has_refused = false;
        for node in &status.nodes {
            let Some(&count) = node.health.fixes.get("retry") else { continue };
            has_refused |= self.retries.insert(node.id.clone(), count).is_some_and(|it| it < count);
        }
        // A tracker may try again only with its next report.
        let pause = settings.gap_ms_max / settings.slice_ms;
        if has_refused {
            let from = self.spell.filter(|(_, last)| seen - last <= pause).map_or(seen, |it| it.0);
            self.spell = Some((from, closed));
            // A fix that is refused for less long, as in a failover, is still in time when it is sent again.
            if (closed - from + 1) * settings.slice_ms > settings.lateness_ms {
                self.refusing_through = Some(closed + pause);
            }
        }
    }

    pub fn has_missed(&self, slice: Slice) -> bool {
        Some(slice) <= self.unseen_through
    }

    /// Takes the slices in order.
    pub fn intake(&mut self, slice: Slice) -> Intake {
        // What has closed by now stays unseen, however soon triage catches up with it.
        if slice + SEEN_SLICES < self.closed {
            self.unseen_through = Some(self.closed);
        }
        if Some(slice) <= self.refusing_through {
            Intake::Refusing
        } else if self.has_missed(slice) {
            Intake::Unknown
        } else {
            Intake::Open
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_slices_of_a_stop_are_as_unseen_as_the_first() {
        let mut witness = Witness { closed: 30, ..Witness::default() };
        assert!((10..=30).all(|slice| witness.intake(slice) == Intake::Unknown));
        witness.closed = 33;
        assert_eq!(witness.intake(31), Intake::Open);
    }
}
