//! Follows the ledger of assessments in step with one endpoint, however far behind that is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use convoy_core::{Settings, Slice};
use convoy_service::{Hour, Ledger, LedgerQuery, Result, Service};

use crate::board::incident::IncidentId;
use crate::ledger::{self, hour_of};
use crate::triage::assessment::{self, Assessment, Silence};
use crate::triage::turns::Entered;

/// An open alert is assessed anew well within this many slices.
pub const KEPT_SLICES: Slice = 18;
const PAGE_ENTRIES: usize = 5_000;

/// Each alert's latest assessment.
pub type Latest = BTreeMap<IncidentId, Arc<Assessment>>;

/// How many of an incident's assessments in one slice are wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    /// Triage makes that one at once, so even an endpoint that is up to date has it for its events.
    First,
    All,
}

pub struct Assessed {
    /// What to read next.
    query: LedgerQuery,
    /// Those that have been read, but are of later slices.
    ahead: VecDeque<Entered>,
    pub latest: Arc<Latest>,
    /// The turns of those in `latest` that came later than they were due. Their age counts from then.
    late: BTreeMap<IncidentId, Slice>,
    /// The silences that `latest` now has as ended, as they were while open. If only the end shows that
    /// one is out of its mute, it is also here with that ruling.
    pub overtaken: Vec<Arc<Assessment>>,
    /// The bygone gatherings that `latest` has dropped.
    pub dropped: Vec<IncidentId>,
}

impl Assessed {
    /// For an endpoint that has come as far as a slice.
    pub async fn load(service: &dyn Service, settings: Settings, slice: Slice) -> Result<Self> {
        let hours = hour_of(&settings, slice - KEPT_SLICES)..=Hour::MAX;
        let query = LedgerQuery {
            hours,
            limit: PAGE_ENTRIES,
            ..LedgerQuery::after(Ledger::Assessments, 0)
        };
        let (ahead, latest, late, overtaken, dropped) = Default::default();
        let mut assessed = Self { query, ahead, latest, late, overtaken, dropped };
        assessed.reach(service, slice, Depth::All).await?;
        assessed.overtaken.clear();
        Ok(assessed)
    }

    /// Reads a page, and returns whether it was the last.
    async fn read(&mut self, service: &dyn Service) -> Result<bool> {
        let found = ledger::read(service, self.query.clone()).await?;
        let is_last = found.entries.len() < PAGE_ENTRIES;
        self.query.after = found.through;
        self.ahead.extend(found.entries);
        Ok(is_last)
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
    pub async fn reach(&mut self, service: &dyn Service, slice: Slice, depth: Depth) -> Result<()> {
        self.late.retain(|_, turn| *turn > slice - KEPT_SLICES);
        let old = Arc::make_mut(&mut self.latest).extract_if(.., |id, it| {
            it.due() <= slice - KEPT_SLICES && !self.late.contains_key(id)
        });
        self.dropped.extend(old.filter(|(_, it)| it.bygone.is_some()).map(|(id, _)| id));
        let (mut deferred, mut is_read) = (Vec::new(), false);
        loop {
            while let Some(entered) = self.ahead.pop_front_if(|it| it.turn() <= slice) {
                let assessment = &entered.assessment;
                let known = self.latest.get(&assessment.incident).map(|it| it.slice);
                if depth == Depth::First && known == Some(slice) {
                    deferred.push(entered);
                } else if entered.turn() > slice - KEPT_SLICES && known <= Some(assessment.slice) {
                    if entered.turn() > assessment.due() {
                        self.late.insert(assessment.incident.clone(), entered.turn());
                    }
                    self.put(entered.assessment);
                }
            }
            if is_read || !self.ahead.is_empty() {
                break;
            }
            is_read = self.read(service).await?;
        }
        deferred.into_iter().rev().for_each(|entered| self.ahead.push_front(entered));
        Ok(())
    }

    /// Takes in the assessments with which some alerts closed in a slice, and returns those alerts.
    /// They may lie behind those of later slices, if triage has missed some.
    pub async fn fetch_closing(
        &mut self,
        service: &dyn Service,
        settings: &Settings,
        slice: Slice,
        ids: &[IncidentId],
    ) -> Result<Vec<IncidentId>> {
        let (hour, keys) =
            (hour_of(settings, slice), BTreeSet::from_iter(ids.iter().map(ToString::to_string)));
        let found = assessment::read(service, 0, hour..=hour, Vec::from_iter(keys)).await?.entries;
        let closing = found.into_iter().filter(|it| it.slice == slice);
        let closing = Latest::from_iter(closing.map(|it| (it.incident.clone(), Arc::new(it))));
        let ids = closing.keys().cloned().collect();
        Arc::make_mut(&mut self.latest).extend(closing);
        Ok(ids)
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

    fn put(&mut self, assessment: Assessment) {
        let (id, assessment) = (assessment.incident.clone(), Arc::new(assessment));
        let before = Arc::make_mut(&mut self.latest).insert(id, assessment.clone());
        let Some(silence) = assessment.silence.filter(|it| it.ended.is_some()) else { return };
        let is_open = |it: &Arc<Assessment>| it.silence.is_some_and(|it| it.ended.is_none());
        let is_muted = |it: &Arc<Assessment>| it.ruling.as_ref().is_some_and(|it| it.muted);
        let is_unmuted = before.as_ref().is_none_or(is_muted) && !is_muted(&assessment);
        self.overtaken.extend(before.filter(is_open));
        if is_unmuted {
            let silence = Some(Silence { ended: None, ..silence });
            self.overtaken.push(Arc::new(Assessment { silence, ..Assessment::clone(&assessment) }));
        }
    }
}
