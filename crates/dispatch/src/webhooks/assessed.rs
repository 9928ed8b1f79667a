//! Follows the ledger of assessments in step with one endpoint, however far behind that is.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use convoy_core::{Settings, Slice};
use convoy_service::{Hour, Ledger, LedgerQuery, Result, Service};

use crate::board::incident::IncidentId;
use crate::ledger::{self, hour_of};
use crate::triage::assessment::Assessment;

/// An open alert is assessed anew well within this many slices.
const KEPT_SLICES: Slice = 18;
const PAGE_ENTRIES: usize = 5_000;

/// Each alert's latest assessment.
pub type Latest = BTreeMap<IncidentId, Arc<Assessment>>;

pub struct Assessed {
    /// What to read next.
    query: LedgerQuery,
    /// Those that have been read, but are of later slices.
    ahead: VecDeque<Assessment>,
    pub latest: Arc<Latest>,
}

impl Assessed {
    /// For an endpoint that has come as far as a slice.
    pub fn new(settings: Settings, slice: Slice) -> Self {
        let hours = hour_of(&settings, slice - KEPT_SLICES)..=Hour::MAX;
        let query = LedgerQuery {
            hours,
            limit: PAGE_ENTRIES,
            ..LedgerQuery::after(Ledger::Assessments, 0)
        };
        Self { query, ahead: VecDeque::new(), latest: Arc::default() }
    }

    /// Takes in all that has been entered of the slices up to this one.
    pub async fn reach(&mut self, service: &dyn Service, slice: Slice) -> Result<()> {
        let (latest, mut is_read) = (Arc::make_mut(&mut self.latest), false);
        loop {
            while let Some(assessment) = self.ahead.pop_front_if(|it| it.slice <= slice) {
                if assessment.slice > slice - KEPT_SLICES {
                    latest.insert(assessment.incident.clone(), Arc::new(assessment));
                }
            }
            if is_read || !self.ahead.is_empty() {
                return Ok(());
            }
            let found = ledger::read(service, self.query.clone()).await?;
            (is_read, self.query.after) = (found.entries.len() < PAGE_ENTRIES, found.through);
            self.ahead.extend(found.entries);
        }
    }

    /// Drops those of alerts that have closed. Call it once a slice is delivered.
    pub fn forget(&mut self, slice: Slice) {
        Arc::make_mut(&mut self.latest).retain(|_, it| it.slice > slice - KEPT_SLICES);
    }
}
