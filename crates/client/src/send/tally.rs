//! What became of the fixes that were sent.

use std::collections::BTreeMap;
use std::fmt;

use convoy_service::stream::Answer;
use convoy_service::{Code, RefusalStatus};
use serde::Serialize;

/// Each fix is in exactly one of the first six counts.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SendTally {
    pub saved: u64,
    pub late: u64,
    pub invalid: u64,
    pub conflict: u64,
    /// Offered when there was no room for it, or discarded.
    pub unsent: u64,
    /// Not yet settled.
    #[serde(skip)]
    pub waiting: u64,
    /// The late ones that are stored all the same.
    pub kept: u64,
    /// How many times a fix had to be sent again.
    pub retries: u64,
    /// Why a node last asked for that.
    #[serde(skip)]
    pub retry_cause: Option<String>,
    /// Why a connection last failed.
    #[serde(skip)]
    pub connection_fault: Option<String>,
    /// A count and an example for each kind of final refusal.
    #[serde(skip)]
    reasons: BTreeMap<(&'static str, Code), (u64, String)>,
}

impl SendTally {
    pub fn refused(&self) -> u64 {
        self.late + self.invalid + self.conflict
    }

    /// The invalid rows whose alarms are not stored either.
    pub fn alarms_lost(&self) -> u64 {
        self.reasons.get(&("invalid", Code::AlarmLost)).map_or(0, |it| it.0)
    }

    /// What has kept fixes waiting. A node's answer says more than another's dead connection.
    pub fn hindrance(&self) -> Option<String> {
        self.retry_cause.clone().or_else(|| self.connection_fault.clone())
    }

    /// The counts that have been added since an earlier tally of the same sender.
    pub fn since(&self, before: &Self) -> Self {
        Self {
            saved: self.saved - before.saved,
            late: self.late - before.late,
            invalid: self.invalid - before.invalid,
            conflict: self.conflict - before.conflict,
            unsent: self.unsent - before.unsent,
            kept: self.kept - before.kept,
            retries: self.retries - before.retries,
            ..Self::default()
        }
    }

    pub fn count(&mut self, answer: &Answer) {
        self.saved += answer.saved as u64;
        for refused in &answer.refused {
            let rows = refused.rows.len() as u64;
            let (status, count) = match refused.status {
                RefusalStatus::Late if refused.kept => {
                    self.kept += rows;
                    ("late but stored", &mut self.late)
                }
                RefusalStatus::Late => ("late and not stored", &mut self.late),
                RefusalStatus::Invalid => ("invalid", &mut self.invalid),
                RefusalStatus::Conflict => ("conflict", &mut self.conflict),
                RefusalStatus::Retry => {
                    self.retries += rows;
                    self.retry_cause = Some(refused.reason.clone());
                    continue;
                }
            };
            *count += rows;
            let example = || (0, refused.reason.clone());
            self.reasons.entry((status, refused.code)).or_insert_with(example).0 += rows;
        }
    }
}

/// One line of counts. The alternate form, `{:#}`, adds a line for each reason.
impl fmt::Display for SendTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} saved", self.saved)?;
        let counts = [
            (self.late, "late"),
            (self.kept, "of those stored"),
            (self.invalid, "invalid"),
            (self.conflict, "in conflict"),
            (self.unsent, "unsent"),
            (self.waiting, "waiting"),
            (self.retries, "retries"),
        ];
        for (count, name) in counts.into_iter().filter(|(count, _)| *count > 0) {
            write!(f, ", {count} {name}")?;
        }
        if f.alternate() {
            for ((status, _), (count, example)) in &self.reasons {
                write!(f, "\n  {count} {status}, such as: {example}")?;
            }
            if let Some(cause) = self.hindrance().filter(|_| self.retries + self.waiting > 0) {
                write!(f, "\n  the last retry was for: {cause}")?;
            }
        }
        Ok(())
    }
}
