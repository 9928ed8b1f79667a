//! A shard's side of early warnings: finding the vehicles that may be in a forming set.

use super::Shard;
use super::fleet::Slot;
use super::history::Runner;
use super::nominate::Reserve;
use crate::chain::{Nominations, Prospect};
use crate::track::Outlook;

/// How many vehicles' fixes are fetched together.
const RUN: usize = 32;

impl Shard {
    pub(super) fn nominate_prospects(
        &self,
        reserve: &Reserve,
        runners: &[Runner],
        out: &mut Nominations,
    ) {
        let (settings, window) = (self.settings(), self.window());
        for run in runners.chunks(RUN) {
            self.prefetch_views(run.iter().map(|runner| self.key_of(runner.slot as Slot)));
            for runner in run {
                let slot = runner.slot as Slot;
                let fixes = self.fleet.fixes(slot, &self.rule);
                let view =
                    fixes.smooth_view(&window).unwrap_or_else(|| fixes.cleaned_view(&window));
                out.add_prospect(&Prospect {
                    digest: runner.digest,
                    whole_digest: runner.whole_digest,
                    moving: runner.moving,
                    is_known: self
                        .lingering
                        .get(&slot)
                        .is_some_and(|linger| linger.since < self.next)
                        || self.forming.contains_key(&slot)
                        || self.is_in_a_cut(slot)
                        || self.has_jumped(reserve, slot),
                    vehicle: self.fleet.records[runner.slot].vehicle.as_bytes(),
                    outlook: Outlook::new(settings, self.next, &view),
                });
            }
        }
    }
}
