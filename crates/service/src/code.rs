//! Why something was refused, for programs. The words beside a code are for people, and may change.

use serde::{Deserialize, Serialize};

use crate::{RefusalStatus, ServiceError};

/// The cause of a row's refusal, or of a whole request's.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// A row's slice has closed. The row is kept, but no event uses it.
    Closed,
    /// A row's slice has closed, and the row is too old to be kept.
    TooOld,
    /// A row's vehicle has been erased since the row's time.
    Erased,
    /// A row or a request cannot be read, or has a value that is not allowed.
    Invalid,
    /// A row's time is too far ahead of the clock.
    Ahead,
    /// A row is invalid, and its alarm is not stored: it names no vehicle, its time needs an option, or it is too old.
    AlarmLost,
    /// A vehicle has another position at that time, or a request does not fit how things stand.
    Conflict,
    /// Retryable: something is full, so send less for a while.
    Overloaded,
    /// Retryable: a node or a shard is down or catching up.
    Unavailable,
    /// Retryable: these rows' vehicles cannot be taken now. Other vehicles' rows are.
    PutOff,
    /// Retryable: these rows are late, and there is no room to keep them now. Timely rows are taken.
    Deferred,
    /// Retryable: the request did not arrive in time.
    Timeout,
    Unauthorized,
    Forbidden,
    NotFound,
    TooLarge,
    /// The body's type or encoding is not one that the path takes.
    Unsupported,
    /// Any other cause, or one of a later release. Go by the status.
    #[default]
    #[serde(other)]
    Other,
}

impl Code {
    /// The status of a row that is refused for this cause.
    pub fn status(self) -> RefusalStatus {
        match self {
            Self::Closed | Self::TooOld | Self::Erased => RefusalStatus::Late,
            Self::Invalid | Self::Ahead | Self::AlarmLost | Self::TooLarge | Self::Unsupported => {
                RefusalStatus::Invalid
            }
            Self::Conflict => RefusalStatus::Conflict,
            _ => RefusalStatus::Retry,
        }
    }
}

impl ServiceError {
    pub fn code(&self) -> Code {
        match self {
            Self::Overloaded(_) => Code::Overloaded,
            Self::Unavailable(_) => Code::Unavailable,
            Self::NotFound(_) => Code::NotFound,
            Self::Rejected(_) => Code::Conflict,
            Self::PutOff => Code::PutOff,
            Self::Deferred => Code::Deferred,
        }
    }
}
