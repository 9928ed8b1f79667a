//! Follows the ledger of assessments in step with one endpoint, however far behind that is.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use convoy_core::{Settings, Slice};
use convoy_service::{Hour, Ledger, LedgerEntry, LedgerQuery, Result, Service};
use convoy_triage::{Assessment, IncidentId};
use parking_lot::Mutex;

use crate::ledger::{self, hour_of};
use crate::store;
use crate::triage::entries::Entered;

/// An open alert is assessed anew well within this many slices.
pub const KEPT_SLICES: Slice = 18;
const PAGE_ENTRIES: usize = 5_000;

/// Each alert's latest assessment.
pub type Latest = BTreeMap<IncidentId, Arc<Assessment>>;

/// An assessment, and the slice in which webhooks take it.
type Turn = (Slice, Arc<Assessment>);

/// The assessments that any endpoint holds, by their numbers in the ledger. So each is in memory once.
#[derive(Default)]
pub struct Interned(Mutex<Held>);

#[derive(Default)]
struct Held {
    by_number: HashMap<u64, (Slice, Weak<Assessment>)>,
    /// How many the last sweep left.
    kept: usize,
}

impl Interned {
    fn decode(&self, number: u64, entry: &LedgerEntry) -> Option<Turn> {
        let Held { by_number, kept } = &mut *self.0.lock();
        if let Some(known) = by_number.get(&number).and_then(|it| Some((it.0, it.1.upgrade()?))) {
            return Some(known);
        }
        if by_number.len() > *kept + *kept / 2 {
            by_number.retain(|_, it| it.1.strong_count() > 0);
            *kept = by_number.len();
        }
        let entered: Entered = store::from_bytes(&entry.value)?;
        let (turn, assessment) = (entered.turn(), Arc::new(entered.assessment));
        by_number.insert(number, (turn, Arc::downgrade(&assessment)));
        Some((turn, assessment))
    }
}

pub struct Assessed {
    interned: Arc<Interned>,
    /// What to read next.
    query: LedgerQuery,
    /// Those that have been read, but are of later slices.
    ahead: VecDeque<Turn>,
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
    pub async fn load(
        service: &dyn Service,
        interned: Arc<Interned>,
        settings: Settings,
        slice: Slice,
    ) -> Result<Self> {
        let hours = hour_of(&settings, slice - KEPT_SLICES)..=Hour::MAX;
        let query = LedgerQuery {
            hours,
            limit: PAGE_ENTRIES,
            filed_from: slice - KEPT_SLICES,
            ..LedgerQuery::after(Ledger::Assessments, 0)
        };
        let (ahead, latest, dropped, lost) = Default::default();
        let mut assessed =
            Self { interned, query, ahead, latest, dropped, last_turn: Slice::MIN, lost };
        assessed.reach(service, slice).await?;
        Ok(assessed)
    }

    /// Reads a page, and returns whether it was the last.
    async fn read(&mut self, service: &dyn Service) -> Result<bool> {
        let decode = |number, entry: &_| self.interned.decode(number, entry);
        let found = ledger::scan_past_losses(service, self.query.clone(), decode).await?;
        let is_last = found.entries.len() < PAGE_ENTRIES;
        let turn_of = |read: &[Turn]| read.last().map_or(self.last_turn, |it| it.0);
        for (position, _) in found.losses {
            let (before, after) = found.entries.split_at(position);
            let last = match after.first() {
                Some(next) => next.0,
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
        Ok(self.ahead.front().map(|it| it.0))
    }

    /// Takes in what has been entered of the slices up to this one, and drops the alerts that have
    /// long closed.
    pub async fn reach(&mut self, service: &dyn Service, slice: Slice) -> Result<()> {
        let old =
            Arc::make_mut(&mut self.latest).extract_if(.., |_, it| it.due() <= slice - KEPT_SLICES);
        self.dropped.extend(old.filter(|(_, it)| it.bygone.is_some()).map(|(id, _)| id));
        let mut is_read = false;
        loop {
            while let Some((turn, new)) = self.ahead.pop_front_if(|it| it.0 <= slice) {
                let is_newer =
                    self.latest.get(&new.incident).is_none_or(|it| it.slice <= new.slice);
                if is_newer && turn > slice - KEPT_SLICES {
                    Arc::make_mut(&mut self.latest).insert(new.incident.clone(), new);
                }
            }
            if is_read || !self.ahead.is_empty() {
                let ahead = self.ahead.iter().map(|it| &*it.1);
                date_back(Arc::make_mut(&mut self.latest), ahead, slice);
                return Ok(());
            }
            is_read = self.read(service).await?;
            tokio::task::yield_now().await;
        }
    }

    /// The alerts that were open in the slice that has been reached. Each is assessed again and again,
    /// so a later assessment tells where retention has deleted the earlier ones.
    pub fn open_at(&self, slice: Slice) -> BTreeSet<&IncidentId> {
        let is_open = |it: &&Assessment| it.ruling.as_ref().is_some_and(|it| !it.closed);
        let ahead = self.ahead.iter().map(|it| &*it.1);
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
    fn endpoints_hold_one_copy_of_an_assessment_between_them_and_none_once_they_drop_it() {
        let stored = (assessment("a", 9, DEPOT, DEPOT), 0 as Slice, None::<()>, false);
        let (interned, entry) = (Interned::default(), ledger::entry(0, String::new(), &stored));
        let [first, second] = [1, 1].map(|number| interned.decode(number, &entry).unwrap().1);
        assert!(Arc::ptr_eq(&first, &second));
        (2..1_000).for_each(|number| drop(interned.decode(number, &entry)));
        assert!(interned.0.lock().by_number.len() < 10);
    }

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
