//! The moments at which a cluster has stopped agreeing with what its users were told.

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

/// A stretch of a cluster's life, as its control log records it. The first, from the founding on, has
/// no record. Field order is the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// It is random, since two restores of one backup would count alike.
    pub id: u64,
    pub cause: EpochCause,
    /// The first slice that the control log had not published. Others may have published it otherwise.
    pub lost_from: Slice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochCause {
    /// The epoch's ID is then that of the restore.
    Restore,
    /// The control log has lost its majority, and gone on from a copy that may be stale.
    StaleCopy,
    /// The cluster has taken the place of another, whose readers now come to it. It has forgotten nothing.
    TakeOver,
}
