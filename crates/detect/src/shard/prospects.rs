//! A shard's side of early warnings: sending the outlooks of the sets that may be forming.

use super::Shard;
use super::nominate::Reserve;
use crate::chain::{Nominations, Prospect, Wanted};
use crate::track::Outlook;

/// How many vehicles' fixes are fetched together.
const RUN: usize = 32;

impl Shard {
    pub(super) fn send_prospects(&self, reserve: &Reserve, wanted: &Wanted, out: &mut Nominations) {
        let (settings, window) = (self.settings(), self.window());
        let runners =
            Vec::from_iter(reserve.runners.iter().filter(|(_, it)| wanted.has(it.digest)));
        for run in runners.chunks(RUN) {
            self.prefetch_views(run.iter().map(|(slot, _)| self.key_of(*slot)));
            for &&(slot, runner) in run {
                let fixes = self.fleet.fixes(slot, &self.rule);
                let view =
                    fixes.smooth_view(&window).unwrap_or_else(|| fixes.cleaned_view(&window));
                out.add_prospect(&Prospect {
                    digest: runner.digest,
                    key: self.key_of(slot),
                    is_known: self
                        .lingering
                        .get(&slot)
                        .is_some_and(|linger| linger.since < self.next)
                        || self.forming.contains_key(&slot)
                        || self.is_in_a_cut(slot)
                        || self.has_jumped(reserve, slot),
                    vehicle: self.fleet.records[slot as usize].vehicle.as_bytes(),
                    outlook: Outlook::new(settings, self.next, &view),
                });
            }
        }
    }
}
