//! The name of an attempt at a slice.

use std::time::Duration;

use convoy_core::Slice;
use convoy_replica::NodeId;
use serde::{Deserialize, Serialize};

use crate::rpc::{Fault, unavailable};

/// Names an attempt. Later ones are greater. Annexes store it, so its fields are a disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub slice: Slice,
    /// The control log's term.
    pub term: u64,
    pub number: u64,
    /// The node that runs it, if it is a hedge.
    pub hedger: Option<NodeId>,
    /// How long a step may lag before its node is blamed.
    pub patience: Duration,
}

pub fn superseded() -> Fault {
    unavailable("this attempt has been superseded, or the node has restarted")
}
