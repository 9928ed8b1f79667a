//! What became of the fixes that were sent.

use std::collections::BTreeMap;
use std::fmt;

use convoy_service::{IngestAnswer, RefusalStatus};
use serde::Serialize;

/// Further reasons are counted under their status alone.
const REASONS_MAX: usize = 32;

/// Once every batch has ended, each fix is in exactly one of the first five counts.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SendTally {
    pub saved: u64,
    pub late: u64,
    pub invalid: u64,
    pub conflict: u64,
    /// Given up on, and not known to be saved.
    pub unsent: u64,
    /// How many times a fix had to be sent again.
    pub retries: u64,
    /// Requests repeated to another node because the first was silent.
    pub hedges: u64,
    /// Why the latest retry was needed.
    #[serde(skip)]
    pub retry_cause: Option<String>,
    /// A count and an example for each kind of final refusal.
    #[serde(skip)]
    reasons: BTreeMap<(&'static str, String), (u64, String)>,
}

impl SendTally {
    pub fn refused(&self) -> u64 {
        self.late + self.invalid + self.conflict
    }

    /// The counts that have been added since an earlier tally of the same sender.
    pub fn since(&self, before: &Self) -> Self {
        Self {
            saved: self.saved - before.saved,
            late: self.late - before.late,
            invalid: self.invalid - before.invalid,
            conflict: self.conflict - before.conflict,
            unsent: self.unsent - before.unsent,
            retries: self.retries - before.retries,
            hedges: self.hedges - before.hedges,
            ..Self::default()
        }
    }

    pub(super) fn retry(&mut self, fixes: usize, cause: String) {
        self.retries += fixes as u64;
        self.retry_cause = Some(cause);
    }

    pub(super) fn count(&mut self, answer: &IngestAnswer) {
        self.saved += answer.saved as u64;
        for run in answer.refused.chunk_by(|a, b| (a.status, &a.reason) == (b.status, &b.reason)) {
            let reason = &run[0].reason;
            let (status, count) = match run[0].status {
                RefusalStatus::Late => ("late", &mut self.late),
                RefusalStatus::Invalid => ("invalid", &mut self.invalid),
                RefusalStatus::Conflict => ("conflict", &mut self.conflict),
                RefusalStatus::Retry => {
                    self.retry(run.len(), reason.clone());
                    continue;
                }
            };
            *count += run.len() as u64;
            // Reasons that differ only in their numbers are one kind.
            let kind = (status, reason.replace(|c: char| c.is_ascii_digit() || c == '.', ""));
            if self.reasons.len() < REASONS_MAX || self.reasons.contains_key(&kind) {
                self.reasons.entry(kind).or_insert_with(|| (0, reason.clone())).0 +=
                    run.len() as u64;
            }
        }
    }
}

/// One line of counts. The alternate form, `{:#}`, adds a line for each reason.
impl fmt::Display for SendTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} saved", self.saved)?;
        let counts = [
            (self.late, "late"),
            (self.invalid, "invalid"),
            (self.conflict, "in conflict"),
            (self.unsent, "unsent"),
            (self.retries, "retries"),
        ];
        for (count, name) in counts.into_iter().filter(|(count, _)| *count > 0) {
            write!(f, ", {count} {name}")?;
        }
        if f.alternate() {
            for ((status, _), (count, example)) in &self.reasons {
                write!(f, "\n  {count} {status}, such as: {example}")?;
            }
            if let Some(cause) = &self.retry_cause {
                write!(f, "\n  the last retry was for: {cause}")?;
            }
        }
        Ok(())
    }
}
