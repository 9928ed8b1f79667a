//! Follows the ledger of assessments in step with one endpoint, however far behind that is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use convoy_core::{Settings, Slice};
use convoy_service::{Hour, Ledger, LedgerQuery, Result, Service};
use convoy_triage::{Assessment, IncidentId};

use crate::ledger::{self, hour_of};
use crate::triage::entries::Entered;

/// An open alert is assessed anew well within this many slices.
pub const KEPT_SLICES: Slice = 18;
const PAGE_ENTRIES: usize = 5_000;

/// Each alert's latest assessment.
pub type Latest = BTreeMap<IncidentId, Arc<Assessment>>;

pub struct Assessed {
    /// What to read next.
    query: LedgerQuery,
    /// Those that have been read, but are of later slices.
    ahead: VecDeque<Entered>,
    pub latest: Arc<Latest>,
    /// The bygone gatherings that `latest` has dropped.
    pub dropped: Vec<IncidentId>,
    /// The slice of the last entry read.
    last_turn: Slice,
    /// The slices that may have had entries in each lost file.
    lost: Vec<RangeInclusive<Slice>>,
}

/// Release 0.5.0 skipped slices when it was behind, so only a later assessment may say that a convoy was
/// raised anew in this one. Without it, the one from before would say that it was not.
fn date_back<'a>(latest: &mut Latest, ahead: impl Iterator<Item = &'a Assessment>, slice: Slice) {
    let near = ahead.take_while(|it| it.slice <= slice + KEPT_SLICES);
    for later in near.filter(|it| it.raised == slice && it.concern.is_none()) {
        if let Some(stale) = latest.get_mut(&later.incident).filter(|it| it.raised < slice) {
            *stale = Arc::new(Assessment { slice, called: slice, ruling: None, ..later.clone() });
        }
    }
}

impl Assessed {
    /// For an endpoint that has come as far as a slice.
    pub async fn load(service: &dyn Service, settings: Settings, slice: Slice) -> Result<Self> {
        let hours = hour_of(&settings, slice - KEPT_SLICES)..=Hour::MAX;
        let query = LedgerQuery {
            hours,
            limit: PAGE_ENTRIES,
            filed_from: slice - KEPT_SLICES,
            ..LedgerQuery::after(Ledger::Assessments, 0)
        };
        let (ahead, latest, dropped, lost) = Default::default();
        let mut assessed = Self { query, ahead, latest, dropped, last_turn: Slice::MIN, lost };
        assessed.reach(service, slice).await?;
        Ok(assessed)
    }

    /// Reads a page, and returns whether it was the last.
    async fn read(&mut self, service: &dyn Service) -> Result<bool> {
        let found = ledger::read::<Entered>(service, self.query.clone()).await?;
        let is_last = found.entries.len() < PAGE_ENTRIES;
        let turn_of = |read: &[Entered]| read.last().map_or(self.last_turn, Entered::turn);
        for (position, _) in found.losses {
            let (before, after) = found.entries.split_at(position);
            let last = match after.first() {
                Some(next) => next.turn(),
                None => service.status().await?.published,
            };
            self.lost.push(turn_of(before)..=last);
        }
        (self.query.after, self.last_turn) = (found.through, turn_of(&found.entries));
        self.ahead.extend(found.entries);
        Ok(is_last)
    }

    /// How many of these slices, which have been reached, may have had entries in a lost file.
    pub fn lost_among(&self, slices: RangeInclusive<Slice>) -> i64 {
        slices.filter(|slice| self.lost.iter().any(|it| it.contains(slice))).count() as i64
    }

    /// The slice of the next assessment, if there is one yet.
    pub async fn next_slice(&mut self, service: &dyn Service) -> Result<Option<Slice>> {
        if self.ahead.is_empty() {
            self.read(service).await?;
        }
        Ok(self.ahead.front().map(Entered::turn))
    }

    /// Takes in what has been entered of the slices up to this one, and drops the alerts that have
    /// long closed.
    pub async fn reach(&mut self, service: &dyn Service, slice: Slice) -> Result<()> {
        let old =
            Arc::make_mut(&mut self.latest).extract_if(.., |_, it| it.due() <= slice - KEPT_SLICES);
        self.dropped.extend(old.filter(|(_, it)| it.bygone.is_some()).map(|(id, _)| id));
        let mut is_read = false;
        loop {
            while let Some(entered) = self.ahead.pop_front_if(|it| it.turn() <= slice) {
                let Assessment { incident, slice: of, .. } = &entered.assessment;
                let is_newer = self.latest.get(incident).is_none_or(|it| it.slice <= *of);
                if is_newer && entered.turn() > slice - KEPT_SLICES {
                    Arc::make_mut(&mut self.latest)
                        .insert(incident.clone(), entered.assessment.into());
                }
            }
            if is_read || !self.ahead.is_empty() {
                let ahead = self.ahead.iter().map(|it| &it.assessment);
                date_back(Arc::make_mut(&mut self.latest), ahead, slice);
                return Ok(());
            }
            is_read = self.read(service).await?;
        }
    }

    /// The alerts that were open in the slice that has been reached. Each is assessed again and again,
    /// so a later assessment tells where retention has deleted the earlier ones.
    pub fn open_at(&self, slice: Slice) -> BTreeSet<&IncidentId> {
        let is_open = |it: &&Assessment| it.ruling.as_ref().is_some_and(|it| !it.closed);
        let ahead = self.ahead.iter().map(|it| &it.assessment);
        let later = ahead.filter(|it| it.incident.born <= slice && it.slice > slice);
        self.latest
            .values()
            .map(|it| &**it)
            .filter(is_open)
            .chain(later)
            .map(|it| &it.incident)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::Kind::{Convoy, Stationary};
    use convoy_core::{Roster, SliceEvents};

    use super::super::memory::Memory;
    use super::super::policy::Judge;
    use super::*;
    use crate::testing::*;

    #[test]
    fn a_convoy_that_set_off_again_in_a_slice_which_release_0_5_0_skipped_is_sent() {
        let mut assessed =
            Latest::from([((&id("a")).into(), assessment("a", 9, DEPOT, DEPOT).into())]);
        let later = Assessment { raised: 10, ..assessment("a", 12, ROAD, ROAD) };
        date_back(&mut assessed, [&later].into_iter(), 10);
        let (filter, settings) = Default::default();
        let (filter, rules, assessed) = (&filter, &rules(Vec::new()), &assessed);
        let judge =
            Judge { filter, rules, settings, slice: 10, assessed, before: &Roster::default() };
        let events = SliceEvents { slice: 10, events: vec![turns("a", Stationary, Convoy, ROAD)] };
        assert_eq!(Memory::default().take(&judge, &events, 0, None).len(), 1);
    }
}
