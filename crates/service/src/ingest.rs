//! The answer to `POST /v1/positions`.

use serde::{Deserialize, Serialize};

use crate::ServiceError;

/// An outage has the same statuses, so senders go by these words. Released nodes say them too.
const PUT_OFF: &str = "a slice is being closed, or the cluster can take no more vehicles";

impl ServiceError {
    /// Why fixes must be sent again although their shards take others.
    pub fn put_off() -> Self {
        Self::Unavailable(PUT_OFF.into())
    }

    /// Whether a row's reason or a request's error tells of [`Self::put_off`].
    pub fn is_put_off(message: &str) -> bool {
        message.contains(PUT_OFF)
    }
}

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
    pub reason: String,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn putting_off_is_known_from_this_release_and_from_0_4_0() {
        let old = "unavailable: a slice is being closed, or the cluster can take no more vehicles";
        assert!(ServiceError::is_put_off(&ServiceError::put_off().to_string()));
        assert!(ServiceError::is_put_off(old));
        assert!(!ServiceError::is_put_off("unavailable: the shard has no leader"));
    }
}
