//! A shard's side of early warnings: finding the vehicles that may be in a forming set.

use super::Shard;
use super::fleet::Slot;
use super::history::{Digests, Mark};
use crate::chain::{Nominations, Prospect};
use crate::track::{self, Outlook};

/// How many vehicles' fixes are fetched together.
const RUN: usize = 32;

impl Shard {
    /// `marks` has each slot's for slice [`Self::next`].
    pub(super) fn nominate_prospects(
        &self,
        marks: &[Mark],
        digests: Option<&Digests>,
        out: &mut Nominations,
    ) {
        let (settings, window) = (self.settings(), self.window());
        let mut runners = self.history.runners(self.next, marks, settings.warning_lead());
        if let Some(digests) = digests {
            for runner in &mut runners {
                digests.rekey(runner, &self.history.pasts[runner.slot], marks[runner.slot]);
            }
        }
        for run in runners.chunks(RUN) {
            self.prefetch_views(run.iter().map(|runner| self.key_of(runner.slot as Slot)));
            for runner in run {
                let slot = runner.slot as Slot;
                let fixes = self.fleet.fixes(slot, &self.rule);
                let clean = || track::clean(settings, &fixes.view(&window));
                let view = fixes.smooth_view(&window).unwrap_or_else(clean);
                out.add_prospect(&Prospect {
                    digest: runner.digest,
                    whole_digest: runner.whole_digest,
                    moving: runner.moving,
                    is_known: self
                        .lingering
                        .get(&slot)
                        .is_some_and(|linger| linger.since < self.next)
                        || self.forming.contains_key(&slot),
                    vehicle: self.fleet.records[runner.slot].vehicle.as_bytes(),
                    outlook: Outlook::new(settings, self.next, &view),
                });
            }
        }
    }
}
