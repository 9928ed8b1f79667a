//! The answer to `POST /v1/positions`.

use serde::{Deserialize, Serialize};

use crate::Code;

/// Every index that is not listed in `refused` is saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct IngestAnswer {
    pub saved: usize,
    pub refused: Vec<Refusal>,
}

impl IngestAnswer {
    /// Whether it gives each of a body's rows one fate, and lists the refused ones in order.
    pub fn accounts_for(&self, rows: usize) -> bool {
        self.saved.checked_add(self.refused.len()) == Some(rows)
            && self.refused.is_sorted_by(|a, b| a.index < b.index)
            && self.refused.last().is_none_or(|last| last.index < rows)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Refusal {
    /// The row's place among the body's data rows, from 0.
    pub index: usize,
    pub status: RefusalStatus,
    #[serde(default)]
    pub code: Code,
    /// Only beside `late`: the row is stored on a majority of its copies, though no event uses it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub kept: bool,
    /// The cause, in words for people.
    #[schema(value_type = String)]
    pub reason: std::sync::Arc<str>,
}

impl Refusal {
    pub fn new(index: usize, code: Code, reason: String) -> Self {
        Self {
            index,
            status: code.status(),
            code,
            kept: code == Code::Closed,
            reason: reason.into(),
        }
    }

    /// The reason of a refused row whose alarms are not stored either.
    pub fn reason_of_loss(alarms: convoy_core::Alarms, why: &str) -> String {
        format!("the alarm {alarms} is not stored, since {why}")
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum RefusalStatus {
    Late,
    Invalid,
    Conflict,
    /// Not known to be saved: send it again.
    Retry,
}
