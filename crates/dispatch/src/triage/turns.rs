//! Settles in which slice the webhooks take an assessment.
//!
//! Triage can enter one after an endpoint has passed its slice: when it is slow, or when a new
//! coordinator looks at that slice again. That endpoint can take it only in a later slice, so every
//! endpoint must. Each entry therefore names the first slice that none had passed.

use convoy_core::{Settings, Slice};
use convoy_service::{Append, Ledger, LedgerEntry, Result, Service};
use serde::Deserialize;
use tokio::sync::Mutex;

use super::assessment::Assessment;
use crate::ledger::{self, hour_of};

/// An entry in the ledger of assessments. Boards read only its first field.
#[derive(Deserialize)]
pub struct Entered {
    pub assessment: Assessment,
    /// Release 0.4.0 recorded none.
    passed: Slice,
}

impl Entered {
    /// The slice in which webhooks take it.
    pub fn turn(&self) -> Slice {
        self.assessment.due().max(self.passed + 1)
    }
}

/// The last slice that an endpoint has passed. It stays locked during an append.
#[derive(Default)]
pub struct Turns(Mutex<Slice>);

impl Turns {
    /// Once this returns, the ledger has every entry whose turn is in this slice or before.
    pub async fn pass(&self, slice: Slice) {
        let mut passed = self.0.lock().await;
        *passed = slice.max(*passed);
    }

    pub async fn enter(
        &self,
        service: &dyn Service,
        settings: &Settings,
        assessments: &[Assessment],
    ) -> Result<()> {
        let passed = self.0.lock().await;
        let entries = assessments.iter().flat_map(|it| entries(settings, it, *passed)).collect();
        service
            .append(Vec::new(), Append { ledger: Ledger::Assessments, if_last: None, entries })
            .await
    }
}

fn entries(settings: &Settings, assessment: &Assessment, passed: Slice) -> Vec<LedgerEntry> {
    // A webhook reads the hours from where it is.
    let mut hours = [assessment.slice, assessment.due()].map(|it| hour_of(settings, it)).to_vec();
    hours.dedup();
    let entry = |hour| ledger::entry(hour, assessment.incident.to_string(), &(assessment, passed));
    hours.into_iter().map(entry).collect()
}
